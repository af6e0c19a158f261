# S221: a forgotten version 7 ID that had two uses is paid again

**Status:** fixed

**Found by** an independent test of level 6 on real processes, by a model.

**How it showed.** At level 3, two senders used one version 7 ID that was dated 15 minutes ahead. Both uses left the window, and `mendlog level raise 6` made [its pass](S60.md) and reported success. The second sender's retry was then paid again. The first use may even be a refusal.

**Cause.** The pass logs both legs as the operator, who has one key for each ID. The second is a duplicate, and takes no key among its bank's IDs. The fix of [S201](S201.md) takes that key only at level 6, and not for a transfer that is dated before the window, as those of the pass are.

**Fix.** At level 6 every duplicate [takes its owner's key](../one-owner.md) if that is free. Level 5's outcomes cannot change, but there the second leg leaves a repeat key. Level 6 refuses that bank the ID as unverifiable.

**Test.** `neither_use_of_a_forgotten_id_is_paid_again_once_both_have_been_logged_as_too_old`
