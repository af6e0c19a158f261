# K44: a copy from before level 4 holds a receipt key that is in use

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** A data directory is copied at level 3. After the raise, the key is gone from the directory, but the replica still signs with the one in the copy.

**Cause.** The key is moved and not replaced, so that the published list stays valid.

**Fix.** From level 4, a replica whose key is the one in its data directory makes a new key before it erases that. The old key is then [retired](../retired-keys.md) in each list that gets the new one.

**Test.** `a_copy_from_before_level_4_has_no_key_that_is_in_use_after_a_start`

**Cost.** After a raise past level 3, or when TLS is turned on, banks verify no new receipt until they have the new keys.
If the previous release has already erased the old file, nothing records where the key came from, and the operator must replace it: [W212](W212.md).
