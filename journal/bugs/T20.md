# T20: an approval that searches the archive outlasts five seconds, and may never end

**Status:** open

**Found by** an independent record of requests under faults, by a model.

**How it showed.** On a ledger that had forgotten random IDs, `Approve` failed only after up to 11.6 s. A proposal of 9,000 new transfers from three banks was still not approved after 15 calls. 0.4.0, which makes no search, approved it in 0.1 s. Nothing was lost or paid twice.

**Cause.** The search that keeps an approval from paying twice makes two reads for each sender in turn, and only each read has a deadline. A search that has ended is not kept, so a retry begins again with the first sender. By reading, the denial guard and the check before `open` also chain reads.

**Fix.** None. A deadline for the whole call was rejected, since approvals that now take one long call would then never end. Skipping version 7 IDs with recent dates was rejected too: one that was dated far ahead can have been forgotten, under `id-with-date`. The search should outlive its call, as the check before `open` does.

**Test.** `known_bug_t20_a_check_whose_search_gets_no_answer_ends_in_time`, which shows only the missing deadline
