# S701: a void is told that an open hold was released

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** A hold that was named by a UETR and a date was voided under an undated ID. After the ID window the UETR was held again, and its void under that ID got "already released". The payer paid in another way, the payee posted, and an invoice of 500 got 1,000. A post got "already posted" in the same way.

**Cause.** A closing names its hold only by ID and accounts, so the two voids were the same transfer. Only refusals were checked before they were promised, although an accepted void frees a payer too.

**Fix.** The replica answers in doubt if a hold with that ID and those accounts is open, or was placed in the ID window after the first closing. Looking only for an open hold would miss one that the payee has just posted.
A conflict was rejected, because it would tell a late retry of the first post that it had not run. No outcome in the log changes. [S706](S706.md) extends this to the archive.

At first, a copy with the first closing's own date kept its answer. A review by reading found that the advice for an answer in doubt, to ask again with the first date, then led back to the earlier hold's success.
Changing the advice was no fix. Such a copy is now in doubt too, while a later hold is open or remembered: `the_first_closings_date_does_not_release_a_later_hold`.

It gets its first answer again once the later hold has closed and left the ID window. By then its date is more than a window older than anything that the caller can be waiting for.
Searching the archive for it too was rejected: every late retry of a dated closing would read all history since, where it now reads the seconds around its date.

**Test.** `an_earlier_holds_closing_is_not_reported_as_that_of_a_later_one`

**Cost.** A true late retry of a closing is in doubt while the later hold is open or in the window. Its repeat takes two more look-ups if the hold has a random ID.
