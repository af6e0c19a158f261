# K24: a random ID is paid again under a new date

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** A UETR that was sent again after the window, dated now, moved money twice.

**Cause.** The ledger forgot any ID that came with a date, and trusted the sender to repeat that date.

**Fix.** From level 5 it keeps every random ID, unless the operator sets `id-with-date` for the bank. [The design](../one-id-one-payment.md) has the options.

**Test.** `a_random_id_is_kept_whatever_its_date_unless_the_operator_has_chosen_otherwise`, and a conformance case.

**Cost, and what is left.** About 2.5 bytes of memory and 23 of disk for each ID, for good. A bank is refused at a million unless the operator acts. The lines and markers of `import` have random IDs, so they count too, and an import's turns are no longer forgotten. The status and the raise name each bank that is affected.
