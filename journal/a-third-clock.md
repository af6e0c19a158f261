# A third clock in the primary's site was not built

**The problem.** A hold or a post that enters at the primary's site waits one round trip for a distant clock, and another for its commit. The gate wants the upper bounds of three replicas
([why](readings-with-requests.md)), and the site has two. A prototype that took the third bound from another machine in the site brought p50 from 46 to 25 ms, with the sites 20 ms apart.
A standby could be that machine with no new process or message, since it already has a clock and is sent gossip. The condition was that no guarantee may weaken.

**It would weaken one.** The promise is that no hold expires early, and no late post is accepted, while at most two of the six voters' clocks are wrong. A standby's clock counts for nothing, so it may be wrong as well.

1. The primary's whole site is suspended with its clocks stopped: the primary, its neighbour and the standby. That is two wrong voters, and so within the promise.
2. A bank sends a post after its hold's deadline. It waits in a socket.
3. The machines wake. All three upper bounds are from before the deadline, and agree.
4. The post is stamped before its deadline and sealed. Whichever view commits it, it is accepted.

`a_standbys_upper_bound_cannot_stand_in_for_a_voters` in `arrival_model.rs` finds this by trying every order of faults and readings. It also shows that the gate is safe if it ignores the standby.

**No rule can do better.** Until a message arrives from outside, a site that has been suspended whole looks exactly like one that has not. So any rule that stamps a request without such a message stamps it early in that case,
however many local clocks it asks. Nor is the case remote. Machines in one site are the likeliest to share a hypervisor, a storage network or a maintenance window.

| Option | A hold's round trips through the primary's site | What it costs |
|---|--:|---|
| **Three voters' bounds, as now** | 2 | |
| A standby's bound counts | 1 | The promise becomes "at most two of all members' clocks", which one suspended site breaks |
| The same, behind a flag | 1 | An operator cannot easily know that three machines never pause together, and the failure is a wrong answer that nothing reports |
| Read the distant clock during replication | 1 | [Unsafe](readings-with-requests.md#what-any-rule-must-pay): the next view keeps a batch whose stamp was found to be stale |
| [Firm holds](firm-holds.md), which exist | 1 for the hold, and 2 for its post | The bank sends a deadline in place of a timeout |
| Three voters in the primary's site | 1 | The cluster no longer survives the loss of that site |

A request that enters at another site crosses twice in any case, so the prototype's gain was only for clients that prefer the primary's site. That preference was not built either, since by itself it gains nothing for holds.
