# B7: `--to-time` beyond a lagging archive's end drops earlier payments

**Status:** fixed

**How it showed.** The log had 222 entries at the target. `--yes` kept 22 and printed "as you asked".

**Cause.** Nothing checked that the log had been followed as far as the time.

**Fix.** The plan warns unless it has found an entry after the target, or salvaged disks prove where the log ended.

**Test.** `a_time_beyond_the_end_of_the_archive_is_a_warning_unless_disks_prove_the_end`

**Cost.** A time after an idle ledger's last entry needs `--confirm`, also in a rehearsal.

**Review.** The code was read, and the scripts were run again. Nothing was found.
