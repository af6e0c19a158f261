# K207: `import` reported as paid a line that repeated a payment under a later date

**Status:** fixed, within the ID window for a file with no name whose IDs have changed

**Found by** a model that compared the manual with the journal.

**How it showed.** A line that was named by its date had been paid. With the same ID and a later date, `import` said "accepted earlier", where it stops for any other line whose date has moved. The user may have meant a new payment.

**Cause.** The test of dates left every such line to the ledger, so that the ledger would log a final answer. A repeat of a payment is never logged, so nothing was gained for it.

**Fix.** The import stops with exit code 2 if the same payment has been accepted under the ID, and none under the line's own date.

**Test.** `a_line_that_repeats_a_named_payment_under_a_later_date_is_not_called_paid`.

## A file with no name, whose IDs have changed

The same report found that such a file was paid again. A program that makes its file again for a retry may make the IDs again too. The same input can be next month's rent, so the command cannot know, and now stops and asks for a name.

**Fix.** A run logs a record for each of up to 32 sampled lines. Its ID is a hash of what the line says, and it names the line's ID. A later file stops if half its own sample is recorded under other IDs (`import/copies.rs`).

| Option | Why not |
|---|---|
| Demand a name | It breaks every program that imports files with IDs. A program that makes new IDs for a retry may well make a new name too |
| One hash of the whole file | The likeliest retry has a corrected line, or more lines |
| A record of every line, and stop at any repeat | It doubles the entries of a file without TLS. Large honest files would stop at random, on two payments of one amount between two accounts |
| Read the debited accounts' statements, as for a name | With no name nothing says from when. A bank's main account has millions of entries in one window |
| Keep the records for good | Each would use up an undated ID, and every month's rent would need a name |

The sample was the first 16 different payments, which survive additions, and the 16 with the lowest hashes, which survive a change of order. That missed other edits, so [S800](S800.md) and [S802](S802.md) replaced the comparison of two samples.

**Tests.** `a_file_with_no_name_is_not_paid_again_under_new_ids`, which was the expected failure, `a_file_with_no_name_is_known_although_it_was_edited_but_may_share_a_few_lines`,
`a_refused_line_is_paid_once_under_a_new_id` and `copies_of_a_file_that_run_at_once_pay_once`.
`a_file_that_a_bank_and_the_operator_both_run_is_paid_once` imported two files that differed only in their IDs, so they now have different references.

**Cost.** Up to 32 entries, one write and a few look-ups for each file with no name. An honest file that repeats a recent one needs a name.

**What stays.** Each of these gives the command the same file and the same remembered state as a history in which it must pay, or must not:

| The command sees | One history | The other |
|---|---|---|
| No name, and lines that were paid before the ID window, or that include [too few recorded ones](S800.md) | A program made the IDs again | It is next month's rent, or chance |
| A line that is identical to one that this name has paid | The file is unchanged | That line was removed, and a new one added |

A ledger below level 6 gets no records, since it cannot name them by their dates. Nor did 0.6.0's command log any.
