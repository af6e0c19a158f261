# C32: `lookup` with a range of time says that there is no such transfer

**Status:** fixed

**How it showed.** A payment was made on a machine whose clock was 30 s fast. `lookup ID --since` with its date said "there is no transfer", and so did
`--since` and `--until` with the same day, which is a range of one instant. A bank is told to run that command before it pays under a new ID.

**Cause.** The error did not mention the range, and the advice after `TOO_OLD` did not say which time to give.

**Fix.** The error gives the range that was searched, and says that it does not show that the transfer never ran. The advice says to search from an hour before the date,
as docs/clients.md does. The libraries return a list, and make no such claim.

**Test.** `each_kind_of_failure_has_its_own_exit_code`

**Cost.** None.

**Review.** Ran with `--until` alone, after the ID window. Nothing was found.
