# S125: `--gone` for a dead member speaks for its successor

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** Members 6 and 7 had replaced the burnt 4 and 5, and were paying beyond a cut. `--gone 4,5` was true of those machines, and let a restore go ahead.

**Cause.** `--gone` took seats, while every other command takes members' numbers.

**Fix.** It takes members' numbers, by the latest roster in any source, and the refusal says who holds each seat.

**Test.** `a_restore_takes_no_retired_disk_for_a_stopped_replica_and_begins_with_founders`
