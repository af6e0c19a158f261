# S772: a replica that is far behind takes the turn to upload the log

**Status:** fixed

**Found by** samples of each link's queue and each socket's backlog, while a site returned in the production benchmark.

**How it showed.** Every few seconds of the catch-up, up to four replicas uploaded to the store at once, the primary among them. Their links queued for 30 to 80 ms, and the p99 of those seconds was two to seven times the usual one.

**Cause.** The first backup that is fit uploads the log. A replica that has only been cut off stays trusted, so it called itself fit as soon as it reached the store, 20 s of log behind.
It could upload nothing, and the others had to take over from it again and again, each after its own timeout.

**Fix.** A replica is not fit while it lacks over 16 MiB of the committed log, nor again until it lacks under 1 MiB.

**Test.** `a_backup_that_is_far_behind_leaves_its_turn_at_the_archive_to_the_next`.

**Cost.** None known. A replica that is not fit still uploads what it has, after the others.
