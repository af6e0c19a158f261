# N17: `post --sender` settles another sender's hold

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The named bank's hold had been refused, and the operator's hold with that ID was closed instead.

**Cause.** A post names only an ID and two accounts, and the command never checked that the hold which it had found was the open one.

**Fix.** It sends nothing for a hold that was refused, or that was closed and has a successor. From level 5 the two senders cannot share such an ID ([K26](K26.md)).

**Test.** `a_post_or_void_of_one_senders_hold_never_closes_anothers`.

**Cost, and what is left.** One more read for each `post` or `void`. For a refused hold the exit code is 4 instead of 3.
