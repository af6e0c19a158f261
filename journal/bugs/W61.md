# W61: machines that go back in place of their spares exit

**Status:** fixed

**Found by** an independent test of moves on real processes, by a model.

**How it showed.** Spares stood in for a site's two machines. When those came back together, or while a store was down, they exited as if the cluster had left them.

**Cause.** A replica that found a later home than its own guessed from its peers' first gossip whether they were the real cluster. The guess was made once, and often too early.

**Fix.** It asks them. It claims its member back if a witness set is at home in that store, since no rival majority can be. It exits if a majority is overtaken too, or if nobody has vouched for it in 30 s.

**Test.** `a_member_that_goes_back_to_its_earlier_machine_while_the_store_is_away_stays` (deleted in 6a218109)

**Cost.** Two kinds of news in wire version 13. Left machines that serve under a waiver, beside one or two that never moved, run for 30 s after the store returns.
