# S694: the operator cannot repeat a file of posts that the payee and then the payer have imported

**Status:** fixed

**Found by** the model that fixed [U10](U10.md).

**How it shows.** The payee's bank imports a file of posts, and the payer's bank repeats it. The operator's run then exits with 2, and says of each paid line that "it had not run". It sends none of them.

**Cause.** `import` claims a file before it asks the replica about posts, and its look-ups do not cover the payee's IDs. So the payer's run claimed lines that had already run, and the operator's run takes that claim for an unfinished run.

**Fix.** Before its claims, a run asks the replica about the posts and voids that it would claim, and leaves out those that were accepted. An acceptance is permanent, so such a line is never sent, whatever another run does meanwhile.
Every other line is claimed as before, and is asked about again before it is sent.

**Test.** `the_operator_repeats_a_file_of_posts_that_both_banks_have_run`, which was the expected failure.

**Cost.** With TLS, one more call for each 2,000 lines that have a new post or void.
