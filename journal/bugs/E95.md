# E95: three replicas give up their unreadable superblocks together

**Status:** fixed

**How it showed.** Three replicas could not read their superblocks for ten seconds, and a fourth restarted before any had caught up. The cluster needed `recover`, although the sectors then came back.

**Cause.** Each saw that the other three could do without it, and overwrote its superblock at the same moment. That made a passing fault into [E73](E73.md).

**Fix.** While fewer than a majority are up with their logs, a replica waits five seconds more for each lower-numbered one that is not. If the first takes longer than that to catch up, the next still gives up.

**Test.** `three_replicas_do_not_give_up_their_superblocks_together`

**Cost.** If two replicas are down and a third has bad sectors in every slot, the outage can be ten seconds longer.

**Review.** 54 runs varied the three replicas, the gaps between their starts and the time of the fourth's restart. 51 recovered. In the rest the three had started five seconds apart, highest first,
so that their turns fell together, and the fourth restarted just then. That is [E73](E73.md).
