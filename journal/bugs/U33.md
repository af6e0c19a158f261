# U33: after a restore, a spreadsheet's save revives a refused line

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A restore kept a refused line and its record. The file was run again with `417` for `000417`, and the line was paid, although another file had paid it meanwhile.

**Cause.** The plan drops the name's marker, and an import read no records under a name that seemed new. The test of [U17](U17.md) after a restore first ran another file under the name, which put the marker back.

**Fix.** On a restored ledger an import always reads the records. Keeping the marker was rejected, since a plan cannot tell it from a turn. With no marker only the ID window is searched, so the file must be run again within it, as for any retry after a restore.

**Test.** `a_refused_line_is_not_paid_under_a_rewritten_reference_after_a_restore`

**Cost.** On a restored ledger, one more look-up for each 2,000 lines of a new name.
