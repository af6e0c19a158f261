# S723: the retry of a load is told that its number was used for other contents

**Status:** fixed

**Found by** the simulator, with seed 7310017 and six replicas on c3732912. No release has the bug.

**How it showed.** A request of four loaded transfers ran, and its answer was lost. The same request was then refused with `NumberUsed`.

**Cause.** A retry finds its request through the key of its first transfer's ID. A request whose first transfer does not take that key gets a key of its own.
Since [U27](U27.md), the second leg of a payment is accepted although the operator's key stays with the first leg. But a request that began with such a leg still counted as owning the key, so nothing led to it.

**Fix.** A loaded request counts as found through its first transfer only if that transfer took the operator's key. No other kind of transfer is accepted without its key.

**Test.** `a_retry_of_a_load_that_begins_with_a_second_leg_gets_its_first_answer`, which failed without the fix. The seed was not run again with the fix.

**Cost.** One more key in the index for such a request, at level 7.
