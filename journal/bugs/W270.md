# W270: an ID that the operator lost at its limit stays free for the rest of the request

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** The operator was at its limit of undated IDs, and one request had an ID twice, on the accounts of different banks. The first lost to that bank's use, and got `DUPLICATE_ID`.
The second got `TOO_MANY_UNDATED_IDS`, which says that the ID is unused, although the first had taken it. In a request of its own it would have been a duplicate. If the ID was dated, and the first was chained to an undated transfer, the second was paid.
No paid transfer was reported as refused, and none was paid twice: a transfer for the bank that owns the ID always found that bank's key.

**Cause.** A request made all the claims among its sender's own IDs, and then all the shared ones. At the limit a loser takes its own key only in the second pass ([W70](W70.md)), when the later transfers had already been judged.
A bank's transfer from an account that the operator debited before it was open went the same way.

**Fix.** The two kinds of claim are made in turn, a transfer at a time. The checker's model was right.

**Test.** `an_id_that_an_operator_at_its_limit_loses_is_taken_for_the_rest_of_that_request`

**Cost.** None on a bank's path. Outcomes change only at level 5.
