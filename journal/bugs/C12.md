# C12: after a restore, `return --position` returns another bank's payment

**Status:** fixed

**How it showed.** A command that had returned 25 to one bank was run again after a restore, and returned 7,000 to another.

**Cause.** A restore uses positions again, and the command took a bare position.

**Fix.** `return` takes the payment's ID together with `--position`, and checks it. On a ledger that has ever been restored it
requires the ID, unless `--id` shows that the return has already run.

**Test.** `a_position_alone_names_no_payment_to_return_after_a_restore`

**Cost.** One more read. After any restore, even old positions need the ID.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
