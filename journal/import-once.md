# An import pays each line once

## The problem

Three scripts each made bd276b04 pay a line twice, with exit code 0 (G1 and G2):

1. A bank and the operator ran one file. Each sender has its own IDs.
2. A spreadsheet turned the reference `000417` into `417`, which changed the derived ID.
3. `--new` looked for eight sampled lines for ten seconds, and missed one old line in twenty.

Any fix also had to recognise every file that bd276b04 had paid. [The design page](../docs/design/transfer-ids.md#imports) has the result.
The options that lost were reasoned about, and not built.

## The IDs stay as they are

| Option | Verdict |
|---|---|
| Version 7 IDs, dated from the name's marker | The ledger would refuse old lines by itself. But the released command would not recognise them, and would pay the file again from a second machine or after a rollback |
| Undated IDs, which level 4 keeps for good | One large file would use up the bank's whole allowance |
| A normalised reference in the hash | Changes old IDs, and no normalisation undoes `02-Jan` or `1.23457E+11` |
| **The same IDs, dated, behind an undated marker** | Chosen. bd276b04 already logged that marker |

The cost: dated IDs that are not version 7 widen the stretch of the archive in which the sender may have forgotten IDs. A bank that imports by name
therefore makes its own `pay --id` with a random ID slower, and in the end refused. Keeping a separate stretch for version 8 would cure that.

On a ledger with a long history from before level 4, every new name needs a search of that history: by the client's estimate of 25 ms for an ID in an
epoch, 164 s for a year of 80-minute epochs. That is repeated for the first line, and for each other sender. It is refused at once, with the deadline that it needs.
`--new` used to skip it, and no safe way to skip it was found. Files with version 7 IDs and no name avoid it.

## Two senders

| Option | Verdict |
|---|---|
| The ledger gives the operator's transfer an ID in the debited bank's space | Atomic, but it changes who owns every ID, for every client, and does nothing for old entries |
| Look under both senders' IDs | Needed, but two runs that start together both find nothing |
| A lease, so that the operator can finish a bank's run | Nothing bounds how late a request can arrive |
| The first sender owns the name | The operator's `2027-01` would block every bank's unrelated `2027-01` |
| **Look under both, and the first claim on the file wins** | Chosen |

A first sketch overlooked that a bank cannot see the operator's marker, which names no real account. After the window, the bank would have taken the name
for new. Hence the operator's marker for each bank.

## Altered lines

The import must list what a name has paid, and derived IDs cannot be listed. A marker in each request would do it cheaply, but not for bd276b04's runs.
Statements do it for any release, because an entry's ID can be derived again from its contents.

Only paid lines that are missing from the file count. Otherwise a payroll with two equal salaries to one account could not be resumed. The rule still
stops an honest edit: taking out a paid line and adding another with the same accounts and amount. One of our own tests did that, and now uses a second name.

Running generated variants of a paid file showed a fault in the order of the checks. An altered line in a chain was reported as a mixed chain, and that
message advises a new name, which would have paid the chain again. The check for resemblance now comes first.

## A million lines

One replica with TLS, an unoptimized build, 50,000 debit accounts, a machine with a load of about 16, and one run each. These show only that it works at that size.

| Run | Time | Peak memory so far |
|---|---|---|
| `--dry-run` | 7.5 s | 418 MB |
| Resumed with half paid, so reading 50,000 statements | 60 s | 723 MB |
| Again by the operator, with all paid | 50 s | 938 MB |
| With every reference rewritten, and refused | 116 s | 1,612 MB |
| Under a new name | 24 s | |

## Two versions at once

A review found that this needs no exact coincidence. The second version only has to start before the first reaches the altered line, which is many seconds in a large file.

| Option | Verdict |
|---|---|
| A claim for each line's accounts and amount | Doubles every import's entries |
| Numbered turns, read until the first gap | The ledger forgets turn 1 while turn 2 is open, which then goes unseen |
| No end marker: a turn names its last line | A last line that gets `TOO_OLD` leaves no trace, so the turn would never end |
| `--take-over` as a switch | It could be left in a settings file. It takes a position instead |
| **A turn in one of 500 slots, and its end** | Chosen. It adds two refused voids and up to seven look-ups for each bank |

The cost: a file that is edited after an interrupted run is refused until the old version is finished or taken over. A dead run and a slow one look the same.

## A debit account that was cut off

The check read only the new account's statement. It now asks which accounts exist that a spreadsheet would save as that number, and reads theirs too.
That is 14 candidates for 16 digits, and 150,000, or 75 calls, for 20. Refusing every long account that ends in 0 would have been simpler, but would bar a tenth of them.

## Later fixes

[G11](bugs/G11.md) replaced the operator's marker for each bank, by letting banks look up the name's own. [G10](bugs/G10.md) was closed by a claim for each line that gives its ID. [The review](results/2027-01-08-imports-files-and-clocks.md) lists what else was tried.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Markers and claims

Both are voids of holds that cannot exist, so the ledger refuses them and only their IDs matter. They are logged before the first line.
A restore can undo them. So a run asks for the log's incarnation on each new connection, before it sends anything there, and stops if that has changed.

| Entry | Its ID is made from | Sent by | Dated | It tells a reader |
|---|---|---|---|---|
| The name's marker | The name | Whoever imports | No | When this sender first used the name. Any bank may look up the operator's |
| A trial of the date | Nothing: it is new | A run with a name | Yes | Only its sender: whether the ledger takes its clock's date, and its own client ID |
| A run's marker | The name and the client ID | A run with a name, if a line gives its own ID | No | That this client's entries are the name's |
| A count of repeats | The identical lines' contents, and how many such counts came before | A run with identical lines | Yes | By its amount, how many of them a run meant to send. A restore keeps it |
| A claim | The highest ID among the lines that debit one bank | Whoever imports, with TLS | As that line is | Who may send those lines |
| A claim on a line | The ID that the line gives, and its debit account | Whoever imports, with TLS | As that line is | Who may send it, from whichever file |

From level 4 the ledger keeps an undated ID for good. So a name with no marker is new, and one look-up on the replica's disk proves it.
A marker from before the raise may have been forgotten, so that history is searched for it in the archive. Lines with derived IDs are always
dated, so they do not count against the limit on undated IDs.

Releases before level 3 logged no marker. Their runs lie in the history from below level 4, which a ledger that was founded at level 4 lacks.
The import searches that history for every line if that fits in the deadline, and otherwise for the first. It then reads its statements, as below,
which show a paid line whether or not it has been altered.

The operator and a bank each log their claim and then read the other's. Reads are linearizable, so at least the later one sees both, and it stops.
A claim is never taken over, because nothing can show that its owner has no request on the way.
A line is not sent with a later date than its claim has, since the ledger would forget the claim first.

### Altered lines

If the file has lines that have not run, the import reads the statements of their debit accounts: from the name's first run on, and from below level 4.
For an account of over 15 digits, it also reads those of the accounts that a spreadsheet would have saved as that number.
It keeps the entries that resemble a new line and are not in the file. For each, it derives the IDs that the name would give to the entry's contents.
If the entry has one of them, the name paid it, and the import stops. This needs no record beyond the payments, so it covers every release's runs.

An entry with an ID of its own is the name's if its client logged the name's marker or a run's marker. A bank is not shown the operator's client IDs,
so if the operator has used the name, the bank counts each similar payment of the operator's whose ID is not derived.

### Turns

That check proves nothing while another version of the file may still send lines. So a run with a name logs a *turn* before its first line, and the turn's end
after its last. Both are dated markers, one for each bank that the file debits. A turn's ID is made from the name, the bank and the first unused of 500 slots,
and its hold's ID is the XOR of the lines' IDs, or of their hashes if they are given, which names the version. An end's ID is made from its turn's position.

A run reads both senders' turns and ends before the check, and their turns again after logging its own. It goes on only if the earliest turn that had not ended
before the check is of its own version. A run that resumes a file shares that file's turn, and ends it. `--take-over` ends other versions' turns up to a position,
and only in the incarnation that it names, so leaving it in a script does no harm.
