# S690: `mendlog dev --tls` said that it was ready before a bank could see the primary

**Status:** fixed

**Found by** two models, for each of which `dev_with_tls_gives_each_bank_only_its_real_rights` failed once, with no primary just after a restart.

**How it showed.** The test's last step is a bank's `mendlog status`, which exits with 5 if no replica says that it is the primary.

**Cause.** A replica shows a bank a minimal status, with the role `recovering`, until its denials are fresh. That takes gossip from a majority that has caught up, which can come up to 100 ms after the view begins.
`dev` waited only for the operator's status and one read.

Load and a second view change were the first guesses, and both were wrong. On two busy cores the test's steps passed 60 times of 60, because its commands were slower than the gossip. It fails on a fast machine.

| With spare cores | Before | After |
|---|--:|--:|
| The test's steps fail | 2 of 25 | 0 of 25 |
| A polling bank sees the primary only after `dev` is ready, by up to 48 ms | 29 of 47 | 0 of 54 |

**Fix.** `dev --tls` also waits until each replica shows its role to the monitor's certificate. Sending gossip when a replica catches up would shorten the gap, but not close it.

**Test.** The same test, unchanged. It fails without the fix only by chance.

**Also seen.** For a replica that gives the minimal status, `mendlog status` prints an empty version, and says that it was started without `--archive`. That is [S740](S740.md).
