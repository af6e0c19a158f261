# E16: an unreadable receipt key, or a typo in the deny list, keeps a replica down

**Status:** fixed

**How it showed.** Running replicas put up with both. After a power cut they all refused to start.

**Cause.** The start was stricter than the running replica.

**Fix.** A replica starts without its key, and tries the file every five seconds. Starting with only the valid lines of a deny
list would let a caller back in whose line had been mistyped. So a replica that has joined a view keeps the list that is in force
in its data directory, with a hash, and starts from that and the valid lines. `status --wait` fails while
any of these files is unusable. With no intact copy it still refuses to start, since
nothing says who was meant. That is so on a new disk, and at the first start of this release.

**Test.** `a_replica_starts_and_pays_without_its_supplied_key_and_signs_once_that_arrives`,
`a_replica_restarts_with_an_unusable_deny_list_and_lets_nobody_back_in` (deleted in 7cce5244)

**Cost.** A new file, `last-deny-list`, which earlier releases ignore. A mistyped `--receipt-key` now shows in the status, and no
longer as an error at the start.

**Review.** The script passes. The copy of the deny list could be stale, which is fixed ([E43](E43.md)) except on a disk that is rolled back while no peer has the entry ([E44](E44.md)).
