# V17: `scrub` passes a cluster that has halted on old disks

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** All disks were rolled back, and only the stores showed it. Nothing was served, and `scrub` exited with 0.

**Cause.** The fix of [V12](V12.md) took a primary or a backup for a replica that serves. A view that is not cleared has those too.

**Fix.** `scrub` also needs the answer to a read. Going by the status's trouble was rejected, since that is empty for the first moments of a start, and is set on replicas that do serve.

**Test.** `old_disks_stay_halted_through_a_rolling_restart_until_a_plan_gives_up_the_entries`.

**Cost.** One read. On a halted cluster the command fails only at `--deadline`.
