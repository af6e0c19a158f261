# W272: a replica that is catching up refuses calls for longer than the lab allows

**Status:** open

**Found by** the black-box lab, by a model.

**How it showed.** Two replicas had been down for 14 s, and the others had pruned what they lacked. They refused calls as "fallen behind" until 5.1 and 6.4 s after the network healed. *History* allows 5 s.
Each would have answered within the call's deadline. No answer was wrong.

**Cause.** They were behind, and a replica that has started refuses until it has drawn level. Connecting took 0.9 s, choosing a state transfer 0.9 s, and the transfer 3.4 s, during which the primary was muted and changed twice.
Replaying took the rest. Eight replicas and the load shared six cores of a busy machine.

**Fix.** None. The replica cannot tell how long it has to go. Holding calls meanwhile would cost callers up to 2 s at every restart, and would still refuse in a longer transfer.
The lab gives an old or empty disk 30 s to catch up. It does not give that to a replica that was merely down, and was not changed to.

**Test.** `known_bug_w272_a_replica_that_is_catching_up_refuses_no_read_that_it_could_answer_in_time`
