# S625: a bank's import took any payment of the operator's for a line of its own name

**Status:** fixed

**Found by** an independent test of 0.6.0's clients, by a model.

**How it showed.** The operator had run a name, and then made an unrelated payment. The bank added a line with the same accounts and amount, and was told that it resembled a paid line that the file no longer had.

**Cause.** A bank is not shown the operator's client IDs, so every later payment of the operator's matched the name's marker.

**Fix.** From level 4 an import claims each line that gives its own ID, and the bank can read those claims. A payment with no claim is in no file. A claim does not name its import, so a line of the operator's other files still counts, which only stops the run.

**Tests.** `a_banks_import_suspects_only_those_of_the_operators_payments_that_it_imported`
