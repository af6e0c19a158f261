# H11: `archive verify` fails on a fork that was given up on purpose

**Status:** fixed

**How it showed.** One store had two logs under incarnation 0. After a restore with `--branch`, the ledger opened, but `archive verify` exited with 1 and "different logs".
It stops there, so it reports nothing of later stores, or of entries that the ledger lacks. It passed when the plan had uploaded the kept log again under the new incarnation.

**Cause.** `Chain::follow` reads the inherited log forward, and fails at a block with two successors without asking what the log records. From the code, that should end once
the new incarnation has archived an epoch. That was not run.

**Fix.** If following the log forward meets two logs, the check follows it back from the origin's fork instead, or in a replay from the epoch's end. An ancestor's record of a fork no longer fails the check if that walk reaches the newest checkpoint. A fork that nobody gave up still fails it, as an unrecorded loss.
The replay and the ancestor's record have no test. If the newest inherited checkpoint is the other log's, the check still fails until the new cluster has archived an epoch.

**Test.** `a_store_passes_its_check_once_its_other_log_is_given_up`
