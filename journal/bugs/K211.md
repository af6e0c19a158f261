# K211: under the two-person rule, one operator can still run the cluster

**Status:** open

**Found by** a model that compared the manual with the code.

**How it shows.** With the rule in force, one operator can change the members and the stores, open a restored ledger, end a start's wait, and deny access. A wrong answer to a wait can lose entries.

**Cause.** The rule covers only the entries that move money or change limits.

**Why it is open.** No fix has been attempted. Members, stores and `open` are logged, so they could need an approval from a later level. A wait is ended while nothing can be logged, so that needs another mechanism.
A denial must stay quick.

**Test.** `known_bug_k211_a_change_of_members_needs_two_operators`. It shows only the change of members.
