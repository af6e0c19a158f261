# D23: five more attacks raise an honest bank's p99 above 50 ms

**Status:** open, untouched

**How it showed.** In [one run of nine rows](../../results/2027-01-02-after-the-first-fixes.md#attacks) of `make attacks`, an honest bank's p99 was 61 to 167 ms under
`stalled_connections`, `unread_errors_of_health_checks`, `unread_errors_of_unknown_methods`, `expiry_flood` and `duplicate_flood`. No honest call failed,
and no replica passed 510 MiB.

**Cause.** Not known, and it may be the machine. In most of these rows only a few seconds were slow. `stalled_connections`, the only one that was run again, then passed.

**Fix.** None yet. The same page compares three rows with the previous release. Do that for all of `make attacks`, to see which rows the fixes have made worse.

**Test.** `known_bug_d23_unread_errors_do_not_delay_an_honest_bank`. It needs an idle machine, so CI does not run it.

**Cost.** None yet.
