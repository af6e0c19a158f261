# H55: a loopback client address shows that an unreachable replica has stopped

**Status:** fixed

**How it showed.** Every peer address timed out, and a restore still needed no `--gone`. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** A refusal at either address counted, although one at a loopback address comes from the machine that runs the command.

**Fix.** A loopback client address is still asked, but its refusal does not count.

**Test.** `a_refusal_at_a_loopback_client_address_does_not_stand_for_an_unreachable_machine` (deleted in 4205b15d)
