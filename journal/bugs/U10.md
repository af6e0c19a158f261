# U10: after the window, the operator's own look-up misses a bank's payment

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** After `TOO_OLD` the search found no payment, so the operator paid under a new ID. `resolve` reported a conflict. A bank's search by time likewise misses what the operator paid for it before the raise (W94).

**Cause.** The bank's entry replaces only a duplicate that is in the window.

**Fix.** A search of the operator's own IDs follows its duplicate, or its `TOO_OLD` while that is remembered, to the debited bank's entry. A duplicate with a random ID is kept for good, so that it can be followed at any age. A bank's search also reads the operator's keys from before the raise. Giving the operator every bank's use of an ID was rejected, since that would bring back [N17](N17.md). So an operator that has never sent an ID must still name the bank, or no sender.

**Test.** `the_operators_own_look_up_finds_a_shared_id_after_the_window`

**Cost.** A second probe of the archive in each epoch, for such an ID of the operator's, and for a bank's search of the history before the raise. Kept duplicates count toward no limit, but each matches an ID of a bank's.

**Later.** This fix had bugs of its own, and [was replaced](../shared-ids.md).

---

# U10 of 0.6.0: `import` paid a refused post, and called a paid one refused

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and commands, by a model.

**How it showed.** A bank and the operator imported one file of posts under one name. If the first run's post had been refused, the second run paid it. If it had been paid, the second run exited with 3, and advised new IDs.

**Cause.** `import` had found the other sender's entry, but took its answer from `CheckTransfers`, which looked at nobody else's posts. It did not ask at all about a post that the payee's bank had sent, because it searched only the IDs of the debited bank.

**Fix.** The replica now searches both banks and the operator. `import` asks it about every chain that has a post or a void, and about every chain with an ID that any of its look-ups has met, even on another account. `mendlog post` asks too if another sender closed the hold under the same `--id` before the ID window. See [Relaying the verdict](../relaying-the-verdict.md).

**Tests.** `an_import_of_posts_reports_what_any_other_sender_of_them_got`, `a_post_that_another_sender_paid_before_the_window_is_reported_as_paid`, and `clients/conformance/finality.py`.

**Cost.** One more read for each request that has posts or voids. For a derived ID that only the payee's bank has sent, or only the payer's if the payee imports, the search stops at the ID window, since one bank cannot read another's markers. An older post is then sent, which is safe, because a hold closes once and [a refused post frees nobody](U13.md). If it had been paid, it was expected to get "the hold is not open".
That did not show at level 5 or 6, whose index keeps a derived ID for good: `an_import_finds_the_other_banks_post_after_the_id_window`. It can apply only to an ID that an earlier level forgot, which was not tried.
If the payee and then the payer have run a file of posts, the operator's run of it stops with exit code 2, because the payer has claimed the file ([S694](S694.md)).
