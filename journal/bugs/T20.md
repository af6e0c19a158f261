# T20: an approval that searches the archive outlasts five seconds, and may never end

**Status:** fixed

**Found by** an independent record of requests under faults, by a model.

**How it showed.** On a ledger that had forgotten random IDs, `Approve` failed only after up to 11.6 s. A proposal of 9,000 new transfers from three banks was still not approved after 15 calls. 0.4.0, which makes no search, approved it in 0.1 s. Nothing was lost or paid twice.

**Cause.** The search that keeps an approval from paying twice makes two reads for each sender in turn, and only each read has a deadline. A search that has ended is not kept, so a retry begins again with the first sender. By reading, the denial guard and the check before `open` also chain reads.

**Fix.** The search is gone. From level 6 [the ledger refuses an ID that it cannot check](../old-ids.md), whoever sends or approves it. Level 5 has a new search, which keeps its progress ([S62](S62.md)).

**Test.** `an_id_that_was_forgotten_before_the_upgrade_is_not_paid_again` covers the rule that replaced it.
