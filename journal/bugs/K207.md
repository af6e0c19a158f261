# K207: `import` reported as paid a line that repeated a payment under a later date

**Status:** open, for a file with no name whose IDs have changed

**Found by** a model that compared the manual with the journal.

**How it showed.** A line that was named by its date had been paid. With the same ID and a later date, `import` said "accepted earlier", where it stops for any other line whose date has moved. The user may have meant a new payment.

**Cause.** The test of dates left every such line to the ledger, so that the ledger would log a final answer. A repeat of a payment is never logged, so nothing was gained for it.

**Fix.** The import stops with exit code 2 if the same payment has been accepted under the ID, and none under the line's own date.

The same report had two more items, which stay as they are. In each, two histories give the command the same file and the same ledger, and need opposite results.

| The command sees | One history | The other |
|---|---|---|
| No `--name`, and new IDs on lines like earlier payments | A program made the IDs again | It is next month's rent |
| A line that is identical to one that this name has paid | The file is unchanged | That line was removed, and a new one added |

Only a name tells the first pair apart. Demanding one was rejected: it would break every program that imports files with IDs, as the manual allows, and each name costs an undated ID for ever. A program that makes new IDs for a retry is as likely to make a new name.

**Tests.** `a_line_that_repeats_a_named_payment_under_a_later_date_is_not_called_paid`.
`known_bug_k207_a_file_with_no_name_is_not_paid_again_under_new_ids` shows the first pair, which a demand for a name would end.
The second pair can have no such test: the file and the name are the same in both histories, and a repeat of an unchanged file must not pay.
