# K211: under the two-person rule, one operator can still run the cluster

**Status:** fixed

**Found by** a model that compared the manual with the code.

**How it shows.** With the rule in force, one operator can change the members and the stores, open a restored ledger, end a start's wait, and deny access. A wrong answer to a wait can lose entries.

**Cause.** The rule covers only the entries that move money or change limits.

**Fix.** Changing members, logging a member's address or receipt key, dropping a store, accepting the archive's loss and opening a restored ledger all need a second operator's *consent*: an open proposal of theirs to lift the rule.
A start's wait is ended only once two names have sent the same decision within an hour, since nothing can be logged then.

| Option | Why not |
|---|---|
| Propose and approve these controls | Members, stores and plans act on such entries without their outcomes, so a proposal would take effect. A replacement is also many steps, and its key is known only at the end |
| Refuse them until the rule is lifted | One operator could then move money for the hours that a replacement takes |
| A new control that permits changes for a day | It needs a level, new state and a new command, and says no more |
| **An open proposal to lift the rule** | Chosen. It gives the other operator nothing that granting it would not. It lapses, can be withdrawn, and ends with its proposer's denial |

**Tests.** `a_change_of_members_needs_two_operators`, `giving_up_a_store_or_its_entries_needs_two_operators`, `opening_a_restored_ledger_needs_two_operators` and `ending_a_starts_wait_needs_two_operators`.
The first was the expected failure, which had guessed that the advice would be `--propose`. `a_grant_from_before_a_restore_runs_no_later_proposal` now gets consent for its `open`.

**Cost.** Each such call with TLS takes one more read. An emergency needs two people.

**What stays.** A denial needs one operator, since it must be quick. The check is made where the call arrives, so a replica of 0.6.0 makes none, and a call that is on its way can follow a withdrawal.
A replica whose disk is older than the rule ends a wait for one operator. Whoever can reach the machines or the CA's key was never bound.
