# H11: `archive verify` fails on a fork that was given up on purpose

**Status:** open, untouched

**How it showed.** One store had two logs under incarnation 0. After a restore with `--branch`, the ledger opened, but `archive verify` exited with 1 and "different logs".
It stops there, so it reports nothing of later stores, or of entries that the ledger lacks. It passed when the plan had uploaded the kept log again under the new incarnation.

**Cause.** `Chain::follow` reads the inherited log forward, and fails at a block with two successors without asking what the log records. From the code, that should end once
the new incarnation has archived an epoch. That was not run.

**Options, none built.** Follow the inherited part backward from the origin's fork, as a plan does.

**Test.** `known_bug_h11_a_store_passes_its_check_once_its_other_log_is_given_up`
