# S701: a void is told that an open hold was released

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** A hold that was named by a UETR and a date was voided under an undated ID. After the ID window the UETR was held again, and its void under that ID got "already released". The payer paid in another way, the payee posted, and an invoice of 500 got 1,000. A post got "already posted" in the same way.

**Cause.** A closing names its hold only by ID and accounts, so the two voids were the same transfer. Only refusals were checked before they were promised, although an accepted void frees a payer too.

**Fix.** The replica answers in doubt if a hold with that ID and those accounts is open, or was placed in the ID window after the first closing. Looking only for an open hold would miss one that the payee has just posted. A copy with the first closing's own date keeps its answer.
A conflict was rejected, because it would tell a late retry of the first post that it had not run. No outcome in the log changes. [S706](S706.md) is what is left.

A review by reading then found that the advice for an answer in doubt, to ask again with the first date, led back to the earlier hold's success. The commands and the manual now say to give such a closing a new ID. No test covers that wording.

**Test.** `an_earlier_holds_closing_is_not_reported_as_that_of_a_later_one`

**Cost.** A true late retry of an undated closing is in doubt while the later hold is open or in the window. Its repeat takes two more look-ups if the hold has a random ID.
