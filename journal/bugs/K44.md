# K44: a copy from before level 4 holds a receipt key that is in use

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A data directory is copied at level 3. After the raise, the key is gone from the directory, but the replica still signs with the one in the copy.

**Cause.** The key is moved and not replaced, so that the published list stays valid.

**A fix, not yet tried.** Replace the keys at the raise, with proofs for the banks.

**Test.** `known_bug_k44_a_copy_from_before_level_4_has_no_key_that_is_in_use_after_the_raise`
