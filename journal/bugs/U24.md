# U24: `receipt get --keys` accuses an honest replica

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator had paid for a bank. With that bank as `--sender`, the receipt was called another entry's.

**Cause.** The command's check did not know of shared IDs.

**Fix.** It accepts the operator in a bank's place, and the reverse, unless the transfer is a post or a void.

**Test.** `the_receipt_of_a_shared_id_is_accepted_whichever_sender_is_named`

**Cost.** A leaf does not say whose the debit account is, so the reader must check the accounts, as for any receipt.
