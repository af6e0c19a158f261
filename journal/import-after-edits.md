# An import after edits and kills

## The problem

[The first design](import-once.md) worked everything out from the payments. Three bugs each needed a fact that no payment holds: which name sent a line
that gives its own ID (N10), how many identical lines a killed run had left (N11), and which release is calling (K27). The options that lost were reasoned about, and not built.

## Which name sent a given ID

| Option | Extra entries for a million lines | Verdict |
|---|---|---|
| Mark the name, and suspect every similar payment | 1 | An unrelated payment would stop the rerun of an unchanged file |
| A marker for each line | 1,000,000 | Exact, but uses up the bank's undated IDs |
| A numbered marker in each request | 500 | A killed run's late request can take another's number |
| **A marker of the run's client ID** | 1 | Chosen. Every entry already has its client ID. The name's marker has one too, so an earlier release's first run is covered |

## Identical lines that were not sent

| Option | Verdict |
|---|---|
| After `--take-over`, refuse any line that has run | Stops the commonest repair: correct one line, and run the whole file again |
| List those lines, and ask | Nobody checks 60,000 lines, and a flag that says yes stays in the script |
| A marker for each repeat | Doubles a file of fees |
| One count for each group | A second killed version with more repeats could not raise it |
| **Numbered counts for each group, each higher than the last** | Chosen |

## Old commands

| Option | Verdict |
|---|---|
| The ledger refuses version 8 IDs that no marker has announced | An ID cannot be traced to its name, so each line would need a marker. It would also stop the level 4 command, and any program with such IDs |
| The client names its release | The level 4 command does not, so it would be stopped too |
| **Refuse the look-up that only the level 3 command makes** | Chosen. It costs a payment nothing, and needs no new level. It does not reach older commands |

## The property test

Its model knows which payment each line is meant to be. It adds, removes, shuffles and rewrites lines, drops and replaces IDs, and kills runs between two requests.
After each run, the statement must hold exactly the model's payments. Its first failure was the model's own: it put a new line above two identical paid ones,
killed the run below it, and expected a third payment. A killed run promises no such thing, so the model now counts the first of identical lines as the paid ones.
It never adds a line like one that was paid and removed, since that file cannot be told from a rerun.
