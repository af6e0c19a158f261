# One verdict on every repeat

## The problem

Independent tests, by models, found seven ways in which 0.6.0's replica said "refused" or "never ran" of a transfer that was paid, or later was:
[U4](bugs/U4.md), [U5](bugs/U5.md), [U6](bugs/U6.md), [U8](bugs/U8.md), [U13](bugs/U13.md), [U16](bugs/U16.md) and [U17](bugs/U17.md). Such cases had been fixed one at a time, and each fix left the next.
The logged outcomes were right in all of them. The wrong answers came from reads, which guessed.

The rule now is: say "refused" or "never ran" only if the committed ledger refuses that exact transfer for ever, whoever sends it, and a finished search shows no payment under its name.
`withhold_unless_final` applies it, and no logged outcome or stored byte has changed.

## The test came first

`crates/state/tests/state/verdicts/` has an oracle that knows only the log and what each sender was told. The older test of histories had excused a check's answer about a forgotten use, which is exactly U4.

A run is one seed at one founding level, with eight rounds. It stops at its first breach, so the counts hide each other.

| First breach, in 400 runs of 0.6.0's code | Runs |
|---|--:|
| A retry gets another answer | 121 |
| Another sender's entry is shown | 63 |
| A check calls a post refused while its hold is open | 56 |
| A paid transfer is safe to send | 43 |
| A payment is denied | 33 |
| A conflict hides a payment | 28 |
| A paid name is denied | 27 |
| Paid after a final answer | 12 |
| Another date's payment is given | 4 |
| Paid, and provisional | 2 |
| None | 11 |

Some of the first row are the two cases that the test now allows, and a few of the third were a mistake in the oracle. After the planned fixes, 116 of 160 runs still failed.
That led to [S610](bugs/S610.md), [S611](bugs/S611.md) and [S612](bugs/S612.md), and to the rules for retries below. The final code passed 240 runs of 240.
It has no approvals, receipts or certificates, since those need a server. Tests with real processes cover them.

## A forgotten use

| A check could say | Why not |
|---|---|
| The first outcome | That was the bug |
| `PROVISIONAL` | Clients then send the transfer, and it is paid |
| A conflict | That frees the sender too |
| A new kind of repeat | It is not needed. Old clients already neither send nor free on `UNKNOWN` |
| **`UNKNOWN`, with the earlier position and outcome** | Chosen. New clients can say what to do |

This applies at level 5 too, although no refusal is promised to last there. A command that met a forgotten different transfer used to exit with 6, and now exits with 5.

## Posts

A post can be sent by three parties under any ID, so no index of IDs can make its refusal final.

| Option | Verdict |
|---|---|
| Share posts' IDs among the three | It needs a level, and the payee could still post under another ID |
| Add an `UNKNOWN` repeat to each refused post while its hold is open | 0.6.0's Rust client would report an unknown outcome until the hold expired, so its program could never void. Each refused post would cost a read |
| Do that only for repeats | A resend after a crash would hang in the same way, and would differ from the first answer |
| **No answer about a post frees its payer. A check leaves a refused post in doubt while its hold is open** | Chosen. Clients say so for every refused post, and the commands do not send it again |

So a program that uses the bare API learns this from the API's rule and the outcome, and not from a field.

## Look-ups

The operator's look-up used to follow its repeat keys into banks' IDs. It now fails and asks for the bank, which deleted four functions and most of a fifth.
An empty answer would have been simpler, but would tell an old program to pay again.

A first attempt kept a hidden search for the duplicates that hold the operator's own keys, so that a conflict always had evidence. Those entries could not be found again after the window, and retries became unknown.
Now the operator's duplicate with no use among its owner's IDs is a conflict that names no entry. That briefly hid a payment on a ledger that had given up TLS, where the frontend does not know that the primary shares the IDs. The debited bank's IDs are therefore always searched.

## Retries

Repeats are not logged, so a retry works them out again, with another horizon. A later search covers more history than the window did, and meets older uses of the ID.

- Dropping every use that a later holder of the ID had superseded left 9 of 160 runs with a changed answer.
- Most of those had a holder that was itself too old. Dropping the uses behind such a holder would have hidden a payment that the search had found, so it was not done. That needs an ID under two dates, within an hour of the window's start.
- The operator's use of an ID on an account that is opened later becomes that bank's. A retry may then name that refusal.

The first kind was later ended by having the first answer make the retry's search. The test allows only the last change ([S692](bugs/S692.md)).

## Old clients and `ID_UNVERIFIABLE`

Nothing in a request tells 0.5.0's clients from a program that follows 0.6.0's API. Giving everyone an unknown outcome would break the second, which needs that outcome to know when to set `id_checked`.
So the answer says `DUPLICATE_ID` whenever the transfer was paid or the search is unfinished, and keeps the outcome otherwise.

## Older reports of the same kind

- **[K41](bugs/K41.md) stays.** Letting `id_checked` exempt an ID that looks too old changes a logged outcome, so it needs a level. It would also break this rule: `TOO_OLD` is what makes most refusals final, and a copy with that flag could then be paid. The present answer is true, and final.
- **[S433](bugs/S433.md)'s remainder** needs a standby that still runs 0.5.0. Nothing in this release can change what that one says.
- **K208,** an `ID_UNVERIFIABLE` answer that gave a conflict for a paid transfer, was seen once and never reproduced. Such an answer can now only name the payment, or promise nothing.
- **K234,** two seeds in which a final refusal would have been paid, cannot be replayed, since their builds are lost. The property test attacks the same promise, and found no logged refusal that was later paid.
