# C34: `return --position` ignores `--sender`

**Status:** fixed

**How it showed.** `return --position P --sender 3` paid back a payment that another sender had made, with exit code 0. The ID does not
guard against a wrong position if two senders have used it, as along a chain of banks.

**Cause.** `--sender` was used only to find a payment by its ID, and to compare a return that had already run.

**Fix.** With a position, the command also checks that the named sender made that payment, and otherwise sends nothing. The libraries take only a position.

**Test.** `a_return_by_position_is_refused_if_it_names_another_sender`

**Cost.** One more look-up when both flags are given.

**Review.** Ran with TLS, as the payee and the operator, with each kind of sender, repeated under one `--id`, and after the ID window. Nothing was found.
