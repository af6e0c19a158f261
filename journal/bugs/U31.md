# U31: a grant that is retried after a restore runs another proposal

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** An operator read a proposal of 1,250, and got no answer to the grant. After a restore, one of 9,000,000 had that position, and the retry paid it.

**Cause.** The command named a proposal by its position alone. The libraries also send its time.

**Fix.** `grant` takes the incarnation, which is 0 by default, and refuses another. `show` prints the whole command. The refusal does not, so that the proposal is read again.

**Test.** `a_grant_from_before_a_restore_runs_no_later_proposal`

**Cost.** Scripts that grant on a restored ledger need one more flag.

# U31 (0.6.0): `load` trimmed a quoted reference, so the bank's repeat was a conflict

**Status:** fixed

An independent test of 0.6.0 found it. `"Invoice 88 "` was loaded as `Invoice 88`.

The reader that `load` shares with `import` trims every field. It now also keeps what was between the quotes, and `load` takes that for the reference. Derived IDs still hash the trimmed text, so no line is loaded or paid twice.
PostgreSQL does not quote a trailing space by itself, so the recipe has `FORCE_QUOTE`.

**Limit.** `import` still trims, or a file that 0.6.0 had imported would conflict with itself. So the replica ignores the spaces around a reference when it compares a repeat with a loaded entry.

It also ignores what no file can give: the attachment, the link, the timeout, `firm` and the terms. A hold or a return matches a loaded payment. `a_loaded_transfer_is_the_same_whatever_its_file_could_not_give` tests that.

`an_import_repeats_a_loaded_payment_whose_reference_has_spaces_around_it` shows that through the commands.

Test: `a_quoted_reference_is_kept_as_it_is_and_its_derived_id_is_that_of_the_trimmed_one`.
