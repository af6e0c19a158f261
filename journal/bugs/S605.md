# S605: three tests depended on what fixes had removed

**Status:** fixed

**Found by** the first run of CI after the fixes had been merged.

**The test of finality** judged answers by the payee's feed, and told a sweep from a payment by its terms. [U38](U38.md)'s fix hides terms from a payee, so every sweep that another sender made seemed to be missing from the log.
The test now reads the operator's feed. Its rules are the same.

**The random runs that change releases** had to withhold a message from an older release at least once. Wire version 15 adds one message, which is sent only while checkpoints differ, and no random run makes them differ.
That demand moved to `replicas_whose_indexes_differ_serve_beside_the_previous_release_and_agree_once_upgraded`, which also checks what the cluster does without the message.

**The test of `accept-time`** ended with a hold on a ledger that had no account, to show that the clock was trusted. Such a ledger now logs no transfer, since a load could still begin. The test opens the two accounts first.
