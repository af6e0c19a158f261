# Halving the manual

## The problem

A model's review of 0.5.0 found that the manual could not be read by a newcomer. The README, the changelog and the users' pages had 66,500 words in 30 files, without the reference.
Half of the README was a list of rare stalls in undefined terms. `operations.md` mixed routine work with emergencies, and the figures were spread over four pages.

The cause was a habit: each fix added a sentence where it landed, and each attempt to keep a page short dropped words instead of facts.

## Options

| Option | Why not, or why |
|---|---|
| Compress each page to the review's budget | That is how the pages had become unreadable |
| Delete the corner cases | Most are true, and somebody will meet each of them once |
| Move them to the design pages | Those were being cut at the same time, and a bank's programmer does not read them |
| **Give each kind of fact one home** | Chosen |

| Kind of fact | Home |
|---|---|
| The rule, and the usual steps | The page for that task |
| What to do about a message of the status | `docs/troubleshooting.md`, in the status's own words, so that a search finds it |
| Tables that are only looked up, and corner cases that a user can meet | The part of `docs/reference.md` that is not generated |
| Steps for upgrades between old releases | [release-notes.md](release-notes.md) |
| Secondary figures and calculations | [A page of results](results/2027-01-10-figures-of-the-manual.md) |

The same pages now have about 34,000 words in 20 files, and the reference has grown by 7,700. So about 8,000 of the 33,000 words that left are still in the manual, and 13,000 are in this journal.
The rest was repetition, mechanisms that the design pages explain, and details that the commands' own messages give. The last commit with the old pages is 4da75748.

## The budgets

`scripts/check-docs.py` has a budget for each page. Most are the review's, or lower. Five pages are above the review's budget:

| Page | Review | Words | Why |
|---|--:|--:|---|
| troubleshooting | 3,000 | 3,450 | It also took the archive's states, and its tables quote every message |
| deploying | 1,000 | 1,580 | `init`, containers and Kubernetes came after the review |
| disaster-recovery | 1,800 | 2,060 | Seals came after the review |
| changelog | 1,500 | 1,630 | Level 6 alone needs 900 words of steps |
| guarantees | 1,200 | 1,280 | It keeps the table of what no design can survive |

`wc -w` counts each `|` of a table as a word, so pages with many tables are shorter than their counts.

## Checking it

A throwaway script compared every command and flag on the pages with `--help`, and every quoted message, metric and identifier with the source. It found no mismatch in the new pages.
Reading the code that builds the status found several messages that the old runbook lacked, such as `members have changed` and `has fallen behind the others`.
The old runbook also paraphrased several messages, so searching it for the status's words failed.

No newcomer has read the result, so it is not known how much easier it is.
