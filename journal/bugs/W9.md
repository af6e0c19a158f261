# W9: emptying a dropped store puts it back in use

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** A store was dropped and emptied, and then taken out of the settings. It was in use again, so pruning stopped, and a start after a power cut waited for a waiver.

**Cause.** Running replicas take an empty store at a URL in their settings for a new one.

**Fix.** None yet. It looks exactly like a store that was replaced in place, which must be recorded, or a restore passes over its payments. A wait is safer than that. The runbook now deletes last.

**Test.** `known_bug_w9_a_dropped_store_that_is_emptied_and_left_out_holds_up_no_start`

**Cost.** None.
