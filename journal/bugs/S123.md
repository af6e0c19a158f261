# S123: the runbook lets a successor have the dead member's address

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** `member replace 2=3@HOST:7500`, with the dead member's own address, was refused because member 2 is there.

**Fix.** The command allows the address of the member that is being replaced, if that one is silent. Its peers go on dialling the dead member there until it is removed, and the successor's hello refuses them.

**Test.** `a_successor_takes_the_address_of_a_dead_member_and_of_no_other`
