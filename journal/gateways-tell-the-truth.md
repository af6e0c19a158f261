# The gateways tell their banks only what the ledger did

## The problem

Fourteen scripts made the example gateways misreport amounts, pay twice, lose messages or exit (Q1 to Q9, U3 and U9). Most had one of three causes: a lenient parser,
trust in the ledger's memory of IDs, and one cursor doing two jobs. The options that lost were reasoned about, and not built. No rate was measured.

## Ambiguous messages

| Option | Verdict |
|---|---|
| The official schemas | The library does not ship them, so they would have to be copied into the repository |
| Deliver a message written from the checked fields | Loses names and remittance data, which the payee's bank needs |
| Count the elements that the gateway reads | Each new field needs a new check, and `1<x/>2` still passes |
| **A schema that JAXB generates from the library's model** | Chosen. It has the order, number and type of every element. It lacks patterns, lengths and choices, so the fields that the gateways use have checks of their own |

## One message for each ID

| Option | Verdict |
|---|---|
| Store the first date, and send every later message with it | The ledger then decides. But a mended message would inherit a deadline that has passed |
| Look for an answer in `out/` | The bank may remove those files |
| Rely on the ledger keeping the ID | That depends on its level and on the operator's choice for the bank |
| **Store the first message, before sending it** | Chosen. It is also what a bank needs after a restore. It is removed only if its first attempt is known not to have run |

To tell a repeated result from a new one, `told/` compares the entry's position and reason, and not the file's bytes. A refusal's pacs.002 has the time of
writing in it, and a new release of the library could lay a pacs.004 out differently. Either would have been delivered twice.

## Restores

| Option | Verdict |
|---|---|
| Stop whenever the incarnation changes | Stops every gateway after a restore that gave up nothing of theirs |
| Keep a message until the feed shows it | Cures Q5, but not U9 |
| Let senders store their receipts' positions | A receipt has no incarnation, so its position cannot be checked later |
| **Store each page's end before handling it, and have senders wait for that** | Chosen. If the incarnation changes while a sender waits, it sends again, which is harmless |

## The step after a restore

Keeping both places in the one file that the bank edits was a mistake: the edit lost credits ([U12](bugs/U12.md)).

| Option | Verdict |
|---|---|
| Tell the bank to write the lesser of two numbers | A slip, or an old runbook, still loses credits with no sign |
| A new file or command for "reconciled to here" | Safe, but a bank that follows an old runbook still edits `cursor` |
| **Move the place to resume from to a file that the bank never edits** | Chosen. The old step stays right, and the gateway takes the lesser itself |

## Names after a restore

Comparing position and reason in `told/` was a wrong guess too, since a restore uses positions again ([U15](bugs/U15.md)).

| Option | Verdict |
|---|---|
| Put the incarnation in the name | A page has the log's present incarnation, and not its entries'. An entry that stands and is handled again after a restore would get a second name, and be credited twice |
| Have the bank forget the names that it undid | Leaves the loss to a runbook |
| **Compare the entry's position and time** | Chosen. Both belong to the entry, so they survive a replay. Names stay as they were, unless one is taken |

That still failed when a restore was undone, since the very entry came back ([W113](bugs/W113.md)). Retiring every name after a cursor that has been moved back is simplest, but a bank that
moves it too far would then credit twice. Retiring a name as soon as its entry is gone credits twice if the restore is undone before the bank has reconciled. So a name is retired only when both have happened.

## Signing off

| Option | Verdict |
|---|---|
| A sign-off for each account in the ledger | Exact, but it is a new kind of control |
| A running gateway undoes any sign-off | Overrules the bank and the operator |
| Gateways mark their sign-offs, and undo each other's | Payments are still refused in between |
| A setting | Wrong by default for somebody |
| **Sign off only for a bank's only open account** | Chosen. When in doubt, the payer waits for its deadline, and no payment that could settle is refused |
