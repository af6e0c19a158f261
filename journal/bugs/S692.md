# S692: a retry can name another earlier use of its ID

**Status:** open

**Found by** the property test that a model wrote for [U6](U6.md). It is what is left of that bug.

**How it showed.** A repeat is told which entry first used its ID. A retry of the same request was later told of another entry. The logged outcome is the same, and no answer has been seen to deny a payment of that transfer. But the promise is that every retry gets the first answer.

**Cause.** Repeats are not logged, so a retry works them out again from today's accounts and today's horizon.

**What is fixed.** The horizon no longer matters. A retry searches from an hour before the transfer's date, and the first answer had searched only if that date had left the ID window.
Earlier attempts made the retry drop what it found, which would have hidden a payment. Now the first answer makes the same search, if nothing in the window settles it and that hour reaches back before the window.
The search for a forgotten owner also keeps nothing under another name from behind that owner, since how far its steps reach depends on the horizon.

Tests: `a_retry_gets_its_first_answer_after_an_account_is_opened` and `a_retry_gets_its_first_answer_behind_an_entry_that_was_too_old`, which were the expected failures. The property test's oracle has lost its exemption for this, and passed 124 runs without it.
The cost is a search of the archive for a conflict whose date is within an hour of the window's start.

**What is left.** The operator uses an ID on an account that does not exist, and that account is opened later. The use then becomes that bank's, also for the retry of a repeat from before the opening.
With the oracle's other exemption removed too, the first 16 runs passed, and five later ones failed. All five were of this kind, and had a refusal or a conflict both before and after. They had four causes:

| Seed | The retry |
|---|---|
| 8 | Takes the account's bank for the ID's owner, since a duplicate does not mark its account as debited early |
| 10, 35 | Does not find an early use that was too old, once that is forgotten |
| 34 | Finds an early use that was not yet the bank's |
| 70 | Finds an early use that the bank's own key had hidden |

Each needs the account's owner as of an old position, in code that banks' look-ups share. Four patches there were judged riskier than the bug. Logging the repeats would end it, but needs a level, and puts a search on the write path.

**Test.** `known_bug_s692_a_banks_duplicate_of_a_use_from_before_its_account_keeps_its_answer`
