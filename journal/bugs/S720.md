# S720: `import` would not cancel a line that another sender had claimed

**Status:** fixed

**Found by** an independent test of the steps after a restore, by a model, on the real programs.

**How it showed.** The operator and a bank had the same file. A restore lost the operator's refusal, and the payment that replaced it. The bank ran its import first. Its line waited for the operator's mark, but its claim was logged, since a void never waits.
The operator's `import cancellations.csv` then cancelled nothing, and advised taking the line out. An operator who did so and marked itself had an invoice of 100 paid twice.

**Cause.** `import` took every line for one that it might pay, and so yielded to the earlier claim.

**Fix.** On a restored ledger, `announce` leaves out each chain that begins with a void of a hold which is neither in the file nor among the IDs in use. Such a chain fails, so it logs no claim and yields to none. That covers a bank's cancellations too, and the claim on a whole file.
A `--cancel` flag was the other choice. It would have been a new feature, and a file without the flag would still have got the harmful advice.

**Test.** `an_import_cancels_a_line_that_another_sender_has_claimed`. It also checks that a line behind the void of an open hold still yields.

**Cost.** Two look-ups for each bank and 2,000 such chains. A hold that the look-up misses, as when it is placed just afterwards, lets its chain run with no claim. From level 6 a bank and the operator share IDs, so the line still runs only once.
