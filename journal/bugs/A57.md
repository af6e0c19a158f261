# A57: earlier builds of wire version 11 keep closing their connections from a newer one

**Status:** fixed

**How it showed.** In the review of [A30](A30.md), with real processes of a407ea2a beside newer ones. Views formed, but the links broke again and again, and a payment failed.

**Cause.** Several kinds of message were added to wire version 11. Those builds close a connection that brings one, and `Environment` is sent all the time.

**Fix.** Those kinds travel in a new kind of frame, which earlier builds skip. A candidate still doubts such a build's longer log, since it never says where it
ran, so a cold start may wait for that replica's own turn to lead.

**Test.** `an_environment_is_sent_in_a_frame_that_earlier_builds_skip` (deleted in 4ade8d25)

**Cost.** One kind of frame.

**Review.** Three real replicas of a407ea2a ran beside three of 8f46f221 under ten seconds of payments. None logged anything, and their state hashes agreed.
