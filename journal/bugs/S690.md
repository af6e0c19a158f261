# S690: `mendlog dev --tls` said that it was ready before a bank could see the primary

**Status:** fixed

**Found by** two models, for each of which `dev_with_tls_gives_each_bank_only_its_real_rights` failed once, with no primary just after a restart.

**How it showed.** The test's last step is a bank's `mendlog status`, which exits with 5 if no replica says that it is the primary.

**Cause.** A replica shows a bank a minimal status, with the role `recovering`, until its denials are fresh. That takes gossip from a majority that has caught up, which can come up to 100 ms after the view begins.
`dev` waited only for the operator's status and one read.

The test's own failure was not reproduced, in 60 runs of its steps on two busy cores. A probe that polled as a bank and as the operator showed the gap instead. The bank saw the primary up to 43 ms after the operator did,
and as little as 8 ms before `dev` said that it was ready. In 2 of 53 starts a backup still showed it `recovering` after that. No start had a second view change, which was the first guess.

**Fix.** `dev --tls` also waits until each replica shows its role to the monitor's certificate. Sending gossip when a replica catches up would shorten the gap, but not close it.

**Test.** The same test, unchanged. It fails without the fix only by chance.
