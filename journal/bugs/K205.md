# K205: a consent to a loss also covers later losses

**Status:** fixed

**Found by** an independent review of the known bugs, by a model, in [the design's own list](../loss-notes.md#what-it-costs-and-what-is-left).

**How it showed.** The operator accepted one loss while the stores were down. A second block of those epochs was then lost. It was given up too, and writes went on.

**Cause.** The consent counts epochs, and its blocks were found by a pass that *followed* it. Until that pass had left an epoch, any loss there was excused.

**Fix.** The search comes first. A replica that meets a loss goes through every archived epoch, and remembers the indexes of the missing blocks as ranges. A consent covers only those. The pass after it writes the notes as before,
and any other missing block stops writes.

| Also considered | Why not |
|---|---|
| Log the blocks, or their digest | It needs a new control, and changes to the receipts and four clients |
| Have the command write the notes | It would need the stores and a key that can write, and would break the documented command |
| Cover only the block that the status shows | An emptied archive would take one command for each part of the log |

The first version let steps that had failed before the consent report the same loss again, once the short naming pass had ended. They are now tried again at once.

**Test.** `a_block_that_is_lost_just_after_a_consent_is_not_covered_by_it`, `one_consent_covers_an_earlier_loss_that_no_read_has_met`. The test of [M7](M7.md) gave its first consent before any replica had found the loss, and now waits for that.

**Cost.** Each replica that meets a loss lists every archived epoch once in each store, and downloads those with gaps. If the consent comes before that search has ended, or an object is damaged but listed in another epoch, writes stop again and need a second consent.

**What is left.** The operator still names epochs. A block that is lost and found between `archive verify` and the consent is covered. Where an epoch's index is lost too, a second loss between two accepted gaps is not seen, except by `archive verify`.
