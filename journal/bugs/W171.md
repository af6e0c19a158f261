# W171: a lost entry cannot be put back behind two headers that agree on a wrong hash

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** [T18](T18.md)'s damage was on all six replicas. Putting the lost entry back repaired nothing, although it did in 0.4.0.

**Cause.** The replay asked for the earlier block by its guessed hash. The splicer took that request as knowledge of the lost block's parent, and so tried no other.

**Fix.** A guessed hash is never given to the splicer, which then computes the parent from the earlier block's entries. Until the entry is back, the status gives the right position but can name the block before it.

**Test.** `writes_resume_although_every_replicas_headers_agreed_on_a_wrong_hash`
