# A52: a replica whose machine has just come up can miss the grace period through its peers' redial

**Status:** fixed

**How it showed.** By reading. It was not shown with real machines. A peer's attempt to connect gets no answer while the machine is off, and lasts a second.
The replica cannot report until it hears that peer, and a cold start waits only half a second for it. With two or more old disks, it may be the only witness.

**Cause.** An incoming connection cut short the pause between attempts, but not an attempt.

**Fix.** It now starts a second attempt beside the first.

**Test.** `a_peer_that_connects_to_us_is_dialled_without_waiting_for_an_unanswered_attempt`

**Cost.** Sometimes one connection that is closed unused.

**Review.** By reading only. Nothing found.
A second review dropped SYNs to a real replica until it restarted. In five runs, all its peers had connected within 80 ms of the first.
