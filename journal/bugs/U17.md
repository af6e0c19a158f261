# U17: a spreadsheet's save revives a refused line

**Status:** fixed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A refused line was paid from a new file, as the import advises. A spreadsheet then turned its `000417` into `417` in the first file, and a rerun paid it again.

**Cause.** Altered lines were looked for in statements, which have no refusals.

**Fix.** Before an import reports a refusal, it logs a marker under all that the line says but its reference. A new line stops the run if such a marker names a line that the file lacks. Other corrections still run. Reading the feed since the name's first run was rejected, since nothing bounds its length.

A refusal by an earlier release's command gets its marker only when the unaltered file is run again.

**Test.** `a_rewritten_reference_does_not_revive_a_refused_line`

**Cost.** One entry for each refused line that has no `id` ([U35](U35.md)), and one more look-up for each unpaid line of a name that has run.

# U17 (0.6.0): 0.5.0's client takes a paid transfer for a refused one

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** The operator had paid for a bank at level 4. At level 6 the bank's repeat got `ID_UNVERIFIABLE`, with a repeat that named the payment. 0.5.0's client reads no repeats, and takes an outcome that it does not know for a refusal.

**Cause.** Level 6 gave a new outcome where level 5 gave `DUPLICATE_ID`.

**Fix.** The log keeps its outcome. The answer says `DUPLICATE_ID` if the transfer was paid, or if the search has not finished. An old client then looks the ID up, and gets the first outcome or an unknown one.

**Test.** `an_unverifiable_id_is_called_a_duplicate_unless_no_payment_was_found`, and `a_bank_is_told_the_first_outcome_of_what_was_paid_before_the_cluster_had_tls`.

**Cost, and what is left.** An answer's outcome can differ from the entry's in this one way. A transfer for which no payment was found still gets `ID_UNVERIFIABLE`, because nothing in a request says that its client is old, and 0.6.0's programs need that outcome. So an old client still takes it for a refusal if a lower level forgot its payment and no date leads there. Level 5 paid that transfer again outright.
