# W144: a late repeat gets the refusal of a later use of its ID

**Status:** fixed

**Found by** an independent test of the fixes, by a model. Its report was lost, so [a table of histories](../shared-ids.md#a-table-of-histories) was written to find the bugs again. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** A bank with `id-with-date` paid a UETR. After the window the operator sent it with another date, and was refused. The bank's unchanged repeat got that refusal, so it could pay under a new ID. If the later transfer differed, it got a conflict. One sender could do this alone.

**Cause.** The clients stopped at the first entry that the ID had, and ignore dates when they compare.

**Fix.** If the ledger has forgotten random IDs, and the transfer's date is before the window, the three clients search from that date. They need not if an entry has that date, or is the same transfer and paid. Among refusals they prefer the one with that date.

The ledger could not just say `TOO_OLD`: a transfer that was dated nearly a window before it ran would lose its first outcome at once. Nor can the replica search, since a look-up has no date. A client of 0.4.0 still has this bug.

**Test.** `every_history_of_an_id_with_several_dates_is_told_truly`, and the conformance case "a late repeat is not given the outcome of a later use of its ID".

**Cost.** Such a repeat needs the archive.
