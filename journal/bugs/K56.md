# K56: an empty successor cannot be the fourth voter

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** Three voters run on, and a successor returns with an empty disk. Nothing is served, although an empty founder would do.

**Cause.** A successor takes its seat only while a view is running, or if its own log has the change.

**A fix, not yet tried.** Take the seat on the word of three running voters.

**Test.** `known_bug_k56_an_empty_successor_is_the_fourth_beside_three_running_voters`
