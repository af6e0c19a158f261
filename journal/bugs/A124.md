# A124: one of `recover`'s refusals hides another, and `--no-archive` then gives up both

**Status:** fixed

**How it showed.** In the review of [A120](A120.md). The store had payments from two incarnations that the disks had missed. The refusal named the first, and advised
`--no-archive` if that one's entries were to be given up. That also gave up the second's, which had never been mentioned.

**Cause.** The check stopped at its first refusal, but the flag overrides them all. The same went for a store that ends in pruned history or on another branch.

**Fix.** A refusal gives every distinct reason. For a store that does not match, it advises leaving that store out, and `--no-archive` only if there is no other.

**Test.** `a_refusal_for_an_abandoned_recovery_does_not_hide_one_that_was_missed` (deleted in 6033abcc)

**Cost.** None.

**Review.** The plan's own incarnation gave no refusal at all: [A186](A186.md). A random disaster has no copy and no missed recovery, so two reasons still fail it.
