# Relaying the verdict

**The problem.** The replica decided what had become of a repeated transfer, but the layers above it added to that, or dropped it. The Rust client invented a refusal for the rest of a chain ([U12](bugs/U12.md)).
All four libraries ignored the verdict in an approval ([U11](bugs/U11.md)). `import` asked only about some lines ([U10](bugs/U10.md)), and `approval grant` had its own idea of which outcomes are final ([S620](bugs/S620.md)).
Each was right in the case that its author had in mind. No test sent one ID through two of these doors.

The rule is now that a client says "refused" or "never ran" only where the replica has. Anything else is *paid*, *not sent* or *in doubt*.

## How to say "in doubt"

The replica gives `UNKNOWN` with a position when it has found an ID's earlier use, and the ledger has forgotten that use and could still pay the transfer.

| Option | Against it |
|---|---|
| Fail the whole call, as an unfinished search does | Asking again changes nothing, so one line would stop a file for ever, and hide the other receipts of a write |
| Report a conflict, with exit code 6 | `TooOld` has that code too, and frees its sender |
| Send the transfer, to have a final answer logged | That pays it |
| **An outcome of its own, and exit code 5** | A script that repeats a command after 5 repeats this one for ever. It pays nothing twice |

Only the Rust client checks before it sends, so only it has `InDoubt` and `NotSent`. A write can get the same repeat. Three of the libraries use the API's own outcomes, so all four report that as `ID_UNVERIFIABLE`,
which programs already treat as not final. A new outcome in the API would have been one that no ledger logs.

`import` lists such lines under `undecided`. Leaving them under `refused` with a new outcome would have kept the JSON's shape, but a program that pays the `refused` lines again under new IDs is doing what the manual said.

## A refused post

The guarantee read: "once an answer allows you to pay under a new ID, the first transfer has not been paid and never will be, whether its bank or the operator sends it." Every refusal counted as such an answer. It now goes on:

> No answer to a post allows that, because either of its hold's banks, or the operator, can still post the hold. Only its void or its expiry does.

**No ledger could keep the old sentence in any useful sense.** Take a hold of 500, and a post of it by the payer that is refused because the payee is frozen. The payer pays 500 in another way. The freeze ends.
The payee, which has seen only an open hold in its favour, posts it under an ID of its own. The ledger must accept that, since it is the same request, on the same accounts and hold, as in a history in which the payer did not pay again.
The payee has 1,000, and no transfer ID was used twice. So no rule about IDs can make a post's refusal free the payer.

| Option | Against it |
|---|---|
| Share posts' IDs between the banks and the operator | It needs a level, and the history above still pays twice |
| Let a refused post close its hold | A payee's mistyped amount, or a short freeze, would lose it the money. It also changes outcomes that programs rely on |
| Give a new error, and not `Refused` | A gateway that voids or posts again after `Refused` would stop instead |
| **Keep the refusal, and say that the hold must be closed** | The payer needs one more request |

**The new sentence is enough.** Money moves under a hold only by an accepted post. The ledger accepts a post only while the hold is open, and an accepted void or expiry closes it for good.
So a payer that has seen either knows that nothing has been paid under that hold, or will be. If the void is refused because the hold has been posted, it has paid.

## Naming the operator

The operator's look-up of its "own" IDs followed its repeats into the banks' IDs, and so had to guess a bank. It now fails for such an ID, which would have failed an import's whole look-up.
The commands and the libraries name the operator instead, and `import` already searched each debited bank. That costs one read of the limits, to learn who the caller is.

## The test

`clients/conformance/finality.py` reads only what a program would: exit codes, exceptions and receipts. It has no model of the ledger's rules, and the log is its only judge.
A model would have to predict each answer, and so would repeat the author's assumptions. It retries only a quarter of the refusals at once, because a retry inside the window logs a duplicate, which can make a provisional answer final and hide the bug.

With 0.6.0's replica, command and Rust and Go clients, seed 1 gave 1,185 answers, and 25 of its 60 families of IDs failed. They showed a forgotten refusal that was later paid, an approval that called a payment too old,
and posts that were paid after a refusal or called refused after their payment.

On the fixed replica it then failed 5 of 60 families, for two mistakes in the fixes themselves, which no written case had. `import` searched only from the first use of an ID that it had seen, and so missed the other bank's earlier post.
And a post whose ID a different, refused transfer had used got the same answer as a post that was itself refused, so the commands gave it that transfer's refusal. The replica now gives `DUPLICATE_ID` as the first outcome there.

The test first demanded that no command pays a post that any answer had called refused. Three more seeds each broke that once, in one way. A post was refused under a date, and asked about with none, which got that refusal.
After the ID window, another sender's check of the undated post did not find the dated one, and the command paid it. Each refusal had said that the hold could still be posted, so the test asked for more than the guarantee.
It now demands that only of a post whose refusal is in the log with the same date.

## What was deleted

`approval grant` had its own search for earlier uses of a proposal's IDs, with its own rule for which of them the ledger would refuse. The replica now makes that search at every level, so only its refusal is relayed.
The libraries' retry with `several_legs` went with the look-up that needed it.

The clients still recognize one refusal by its words: that of a field which a replica does not know ([S433](bugs/S433.md)). Deleting that was planned, and dropped. A replica of 0.5.0 gives the refusal before it asks any peer,
so nothing in a later release can stop an old process at a listed address from giving it. Without the match, a client whose first answer was lost would again say that a payment which ran was invalid.
