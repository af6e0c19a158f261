# S694: the operator cannot repeat a file of posts that the payee and then the payer have imported

**Status:** open

**Found by** the model that fixed [U10](U10.md).

**How it shows.** The payee's bank imports a file of posts, and the payer's bank repeats it. The operator's run then exits with 2, and says of each paid line that "it had not run". It sends none of them.

**Cause.** `import` claims a file before it asks the replica about posts, and its look-ups do not cover the payee's IDs. So the payer's run claimed lines that had already run, and the operator's run takes that claim for an unfinished run.

**Why it is open.** The fix is to ask about posts before the claim, and to leave out those that have run. That reorders the steps which keep two senders from paying one line, so it needs a test of its own against concurrent runs.

**Test.** `known_bug_s694_the_operator_repeats_a_file_of_posts_that_both_banks_have_run`
