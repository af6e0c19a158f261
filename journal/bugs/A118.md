# A118: a lost payment can be returned if a recovery kept another entry in its position

**Status:** fixed

**How it showed.** In a fresh review of `recover`. It is what [A11](A11.md) left. A recovery or a salvage without a proof kept a deposed primary's entry, where the
cluster had committed a payment. A return of that payment, with the seal from before, was accepted and moved money, although the ledger has no such payment.

**Cause.** A seal covers the incarnation in which its position was logged. That changed only for positions after the kept log, and not for the doubted ones within it.

**Fix.** From level 3, the seals of the doubted positions cover the new incarnation. Its number has their count, now also after a salvage with an archive.
An inverted checksum marks the numbers to which the rule applies, so what earlier builds of level 3 logged replays as before.

**Test.** `a_lost_payment_cannot_be_returned_although_another_was_kept_in_its_place`,
`the_flags_of_the_first_builds_of_level_3_are_read_and_void_no_seal`,
`the_seals_that_a_recovery_voids_change_only_with_the_raise_to_level_3` (deleted in 5f67beb5)

**Cost.** It changes an outcome, so it holds only from level 3. A seal that was looked up before the recovery, or before a later raise, is refused for a doubted payment even if
that is genuine, and must be looked up again. An older release's number is twice as likely to seem to have flags: 1 in 131,072. Earlier builds of level 3 see no flags in the new numbers,
so they must not run beside this one after such a recovery.

One restore in 262,144 by an earlier build has a number that seems to be marked. Cursors from before it are then refused. At level 2 nothing else changes, and after the raise
old seals must be looked up again. If an earlier build of level 3 had accepted a return with such a seal, this one would refuse it in a replay. Only a new field in the entry and
the snapshot could rule that out, and `recover`, which does not know the ledger's level, could not write one.

**Review.** A raise from level 2 held, and now has a test. On real processes, three replicas of the level 2 release ran beside three of this one after such a recovery.
An old seal was accepted, and the state hashes agreed.
