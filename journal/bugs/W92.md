# W92: a junk line passes for a current signer

**Status:** fixed

**Found by** an independent test of the fix of [K43](K43.md), by a model.

**How it shows.** A list has the keys from before and after a restore. Retired machines sign a false receipt, and add a line of zeros in the name of a key from before the restore. The Rust verifier accepts it.

**Cause.** Only the signatures by the checkpoint's own log's keys are verified. The search for a current signer took them all to be verified, and looked at every log's keys.

**Fix.** It looks only at the keys of the checkpoint's log. Receipts, checkpoints and proofs of new keys share that function. The Java, Python and Go verifiers already did so.

**Test.** The shared vector "four retired keys, and a line of another log's current key".

**Cost.** None.
