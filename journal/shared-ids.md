# Finding an ID that a bank and the operator share

**The problem.** From level 5 [the operator also takes the debited bank's ID](one-id-one-payment.md). That stops the second payment, but whoever is told "duplicate" or "too old" must then find the
first one, or it pays under a new ID. A look-up names only an ID, and the operator's does not say which bank it means. Three fixes followed the operator's own duplicate to the bank's entry, and an
independent test by a model broke each.

**Why that kept failing.** The duplicate's key had two jobs: it owned the ID, and it pointed to a bank. As a pointer it had to last for good ([W120](bugs/W120.md), [W121](bugs/W121.md)), and there had to be one
for each bank ([U23](bugs/U23.md)). As an owner it had to be unique, and be forgotten with the bank's ([W125](bugs/W125.md)). No rule for keeping it could do both.

**Only the chosen designs were built, and nothing was timed.**

## The operator's look-up

| Option | Against it |
|---|---|
| Give it every bank's use of the ID | Another bank's penny, or the next leg of a UETR, would look like the operator's own payment, which may never have arrived |
| Add the debit account to the request | Existing programs and `mendlog lookup ID` would stay wrong |
| Key the operator's transfers by the bank alone | One ID with a changed debit account would be paid twice, where every release has refused it |
| **A separate repeat key, of ID and bank, that owns nothing** | 2.5 bytes of memory for good for each such repeat, under no limit. Only the operator can make one, and repeating its own payment in the window makes none |

The look-up then runs the bank's own look-up over the same history. It no longer asks which entry came before which, and no duplicate points to a bank. Keeping none at all was a mistake ([W140](bugs/W140.md)). Each of the operator's transfers over TLS
now looks up three keys on the apply thread instead of one. An ID can give several entries, so the clients match by the transfer. A client of an earlier release calls the second leg a conflict.

## A bank that loses to the operator

The blank entry of [W93](bugs/W93.md) answered a question that the bank had not asked ([W123](bugs/W123.md)), and ended the clients' search ([W122](bugs/W122.md)). Now the bank's duplicate takes the bank's key for the window, as the operator's does.
That proves that the bank sent the ID, says from which account, and is a true entry to show when the winner is not the bank's business.

Having the clients search on after any mismatch was rejected: every true conflict would read the whole archive. The replica searches instead, only for such a duplicate, and only the epochs that can have forgotten the ID.

## An account that is not open

| Option | Against it |
|---|---|
| Let the refusal use no ID | The operator was told "refused", and may have paid under a new ID |
| Take the ID at every bank | Refuses a UETR that another bank sends rightly, and every payment pays for the probe |
| List those IDs in the ledger's state | A file imported too early puts a million rows in every snapshot |
| **A key of account and ID, and a set of such accounts** | That account's payments make a second look-up on the apply thread, for good |

## The payee's standing

The operator's `ACCOUNT_FROZEN` does not say whose account. Hiding it always blames the payee for the bank's own freeze, and judging by today's standing gives an answer that changes.
A refusal's record had ten spare bytes, so one now holds what the bank would have been told. Entries from before the raise lack it, and hide the reason unless both accounts are the bank's.

## A saving that was given up

Version 7 IDs skipped the look-up of the operator's old keys once the raise had left the window ([U27](bugs/U27.md)). A level 4 state does not say whether any kept ID is of version 7, so no
cheap test can bring the skip back. On a raised ledger every bank's payment now makes two look-ups, in the parallel stage.

## A table of histories

Each fix had come with a test of its own case, and each was broken by a neighbouring one. `crates/cli/tests/cli/transfer_ids/histories.rs` runs 4,960 sequences of three attempts, for six ways of dating an ID, against one rule.
It found [W143](bugs/W143.md), [W144](bugs/W144.md), [W145](bugs/W145.md) and [W149](bugs/W149.md). It has no holds, chains or unopened accounts.

The first rule was "paid, if any attempt was". That was wrong below level 5, where two senders made two payments: it would have had the raise turn a final refusal into a payment. A sender's own outcome now comes first.

One change would have met the rule everywhere: a look-up that gives every use of the ID, at any age. It was not built, since every retry by a bank with `id-with-date` would then search all its history.
The fixes search only where something shows that an older use is meant: a repeat key, or an old date.
