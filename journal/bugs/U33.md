# U33: after a restore, a spreadsheet's save revives a refused line

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A restore kept a refused line and its record. The file was run again with `417` for `000417`, and the line was paid, although another file had paid it meanwhile.

**Cause.** The plan drops the name's marker, and an import read no records under a name that seemed new. The test of [U17](U17.md) after a restore first ran another file under the name, which put the marker back.

**Fix.** On a restored ledger an import always reads the records. Keeping the marker was rejected, since a plan cannot tell it from a turn. With no marker only the ID window is searched, so the file must be run again within it, as for any retry after a restore.

**Test.** `a_refused_line_is_not_paid_under_a_rewritten_reference_after_a_restore`

**Cost.** On a restored ledger, one more look-up for each 2,000 lines of a new name.

# U33 (0.6.0): the operator's open hold is not found under its bank after the window

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** `post ID --sender 1` failed for a loaded hold of bank 1, once the hold had left the ID window.

**Cause.** The look-up asked the ledger only for the bank's own open holds, and a loaded hold is the operator's.

**Fix.** It also takes the operator's open hold, if that debits one of the bank's accounts.

**Test.** `the_operators_open_hold_is_found_under_its_bank_at_any_age`.

**Cost, and what is left.** One more probe of the table of holds for each ID.
