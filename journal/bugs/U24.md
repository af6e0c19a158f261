# U24: `receipt get --keys` accuses an honest replica

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator had paid for a bank. With that bank as `--sender`, the receipt was called another entry's.

**Cause.** The command's check did not know of shared IDs.

**Fix.** It accepts the operator in a bank's place, and the reverse, unless the transfer is a post or a void.

**Test.** `the_receipt_of_a_shared_id_is_accepted_whichever_sender_is_named`

**Cost.** A leaf does not say whose the debit account is, so the reader must check the accounts, as for any receipt.

---

# U24 of 0.6.0: the undo of an opened restore was not refused

**Status:** fixed

**Found by** an independent review of the design, by a model, with a script for the real binary.

**How it showed.** A mistaken restore was opened, and refused a resent payment. The store had the opening but not the refusal. The undo needed no `--bring-back`, and brought the payment back, so its bank's replacement paid the invoice a second time.

**Cause.** The guard looked for a transfer in the later incarnation's log, which is the very thing that a lagging store lacks.

**Fix.** An `Open` entry counts as having served. A replica also writes a note to a store before it logs that entry, and a plan that cannot be sure that it would see the note is refused. See [Knowing that a restore was opened](../undoing-an-opened-restore.md), which also has the one case that is left.

**Tests.** `an_undo_is_refused_once_the_ledger_has_been_opened_although_it_has_logged_no_payment`, `an_undo_is_refused_although_the_opening_never_reached_the_store`, `a_ledger_stays_closed_until_one_store_has_taken_the_note_of_its_opening` and `an_undo_is_refused_if_the_later_cluster_could_have_been_opened_on_other_stores`. Three older tests went back over an opened ledger without the flag, and now give it.

**Cost.** An opening takes one more write to a store, and waits if the stores answer but none takes it. An undo needs `--bring-back` although the ledger was never opened, if that restore had no archive or `--history all`, was made by 0.6.0 and started, or if a store has gone since it started.
