# Ten bugs planted by a reviewer

A reviewer who had written none of the code chose ten bugs from the code and [the guarantees](../../docs/guarantees.md), before reading
any test. The code was that of ffe89f2. **The tests caught six. Four survived,** and each of those now has a test.

| | Where | The bug | What it breaks | At first |
|---|---|---|---|---|
| 1 | Server | A feed's `since` leaves out entries of exactly that time | A feed has no gaps | Caught by a real-process test, and by a conformance case |
| 2 | Server | `GetReceipt` treats `sender_bank = 0`, the operator, as unset | A bank gets the receipt of another payment with the same ID | **Survived** |
| 3 | Rust client | Of several uses of one ID, the earliest is reported, although a later one was accepted | A bank is told of a refusal when money moved, and pays again | **Survived** |
| 4 | Python client | A feed reports progress before it gives the page's entries | A consumer that crashes loses entries | Caught by the client's own tests |
| 5 | Java client | A chain of resent transfers is taken to start one transfer early | A payment that was made is reported as a conflict | Caught by a conformance case |
| 6 | Ledger | A position's incarnation is taken from the first restore before it, instead of the last | A payment that a second restore gave up can be returned | **Survived** |
| 7 | Archive | A grandparent's log is inherited up to its own fork, past an earlier second fork | A restore gives a prefix of the log | Caught only by one of the fixed random seeds. It now has a test of its own |
| 8 | State | The entry that comes with a receipt is not redacted | A bank sees only what is its own | Caught by a scripted simulation, and by five random ones |
| 9 | Replica | After a restart, a disk no longer requires the level of an uncommitted raise in its log | An older release refuses such a disk | **Survived** |
| 10 | State | A proposed start of the ID window is checked by position, but not by time | A dated transfer is paid at most once | Caught by a test of the state machine |

## The tests that were missing

Three of the four survivors need an event to happen twice: a second use of an ID, a second restore, or a second restart.

| Bug | New test |
|---|---|
| 2 | `a_receipt_that_is_asked_for_by_id_is_of_the_named_senders_transfer` |
| 3 | `of_several_earlier_outcomes_an_acceptance_is_reported_first_and_too_old_last` |
| 6 | `after_several_restores_only_the_payments_that_were_kept_can_be_returned` |
| 7 | `after_two_restores_only_the_history_that_both_kept_is_inherited` |
| 9 | `rule_18_a_disk_with_an_uncommitted_raise_requires_its_level_through_restarts` |

Each fails with its bug, passes without it, and takes under a second. The eight Rust bugs are in
[testing/planted-bugs/](../../testing/planted-bugs/README.md). No real bug was found.

## Method

The bugs were planted together, with a switch for each Rust bug, and each failure was traced to its bug by its message or by
running it again with one switch on. The survivors went through every scripted and fixed-seed simulation, every real-process test that is not
ignored, and the tests of the archive, client, fuzz, ledger, replica, server and state crates. Of the Python and Java tests, only four Python tests
and four conformance cases were run. Fresh seeds and the black-box checker were not run.

The test of 200 fixed seeds also failed its check that every outcome occurs. That failure was there without the bugs, so it does not count as a catch.
