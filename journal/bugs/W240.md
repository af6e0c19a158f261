# W240: an altered `pay --id` pays a forgotten leg again

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** After [W192](W192.md)'s history, the operator gave `pay --id` the first leg's ID with another amount or reference. It was paid again, where it should have been a conflict.

**Cause.** W192's fix has the replica give forgotten uses beside a remembered leg. The client took all that a replica gave for remembered, and left the conflict to a ledger that had forgotten the ID. The check before an approval made the same mistake.

**Fix.** The client reports the conflict itself for any use of the same ID and debit account that is older than the window, or that was paid. The second case also covers a ledger that forgets the ID between the look-up and the write.

**Test.** `a_paid_leg_does_not_let_a_command_pay_a_forgotten_leg_again`. It does not cover that race, or the approval, which the server also refuses.

**Cost.** None on the payment's path. Such a conflict is no longer logged.
