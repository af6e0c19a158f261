# B97: a store that garbles markers or manifests for a while makes a replica replay the whole log

**Status:** fixed

**How it showed.** Found in review of [B82](B82.md). Every replica had lost its manifests, and for 15 s the store gave empty epoch markers, or no tables. They began a replay from position 1.

**Cause.** The search was repeated only if no marker was listed, or a log block was missing. An unreadable marker was final, and so was a base whose manifest was missing.

**Fix.** If either is met and no older base is found, the search is repeated in the same way.

**Test.** `a_store_that_hides_or_garbles_objects_for_a_while_does_not_cause_a_replay_of_the_whole_log`

**Cost.** If those objects really are lost, the replay begins half a minute later. A store that hides only a base's other tables is still believed.

**Review.** Read, and its test run. What it still believes costs a longer replay, and loses nothing.
