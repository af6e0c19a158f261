# D2: a bank opens another bank's account numbers

**Status:** fixed

**How it showed.** Bank 1 opened the free numbers after bank 2's last account. It read an earlier, refused payment to
one of them, and was paid when that was sent again.

**Cause.** Nothing tied a number to a bank. A look-up asked who owns an account now, and not who did when the entry was
logged.

**Fix.** From level 3, a bank may open only numbers in its range, and has none until the operator sets one with the new
control `SetAccountRange` (`mendlog bank range`). Each bank has one range, and ranges cannot overlap. A frontend does
not forward the control below level 3, and reads the level linearizably before it says that nothing ran. At every level,
a look-up of a refused entry consults the bank index, as feeds and receipts do.

**Test.** `from_level_3_a_bank_opens_only_the_numbers_in_its_range`,
`a_bank_cannot_look_up_a_payment_that_was_refused_before_its_account_was_opened`,
`a_control_of_a_higher_level_is_refused_only_if_no_copy_of_it_has_run`

**Cost.** A new control and a longer snapshot record at level 3. After the raise, banks cannot open accounts until they
are given ranges. Below level 3 a bank can still open any number. A look-up of another sender's refused transfer reads
about two more blocks.

**Review.** The script was run again, and the test of look-ups fails with the check removed. It held.
