# W73: `--id` pays again if the other sender's ID is forgotten before the write arrives

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator repeated a bank's payment, and a relay delayed the write until the window had moved. A repeat of the other's old open hold was also called a conflict (W72).

**Cause.** The search left to the ledger whatever the ledger still remembered.

**Fix.** It counts every use by the other sender. With TLS, each given ID now costs three more reads.

**Test.** `the_search_before_a_write_finds_what_the_other_sender_has_paid_within_the_window`
