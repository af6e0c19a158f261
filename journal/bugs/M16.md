# M16: old disks serve beside a store whose listings lag

**Status:** fixed

**Found by** an independent test of stores' behaviour, by a model.

**How it showed.** The disks were rolled back before the store had listed a payment. The cluster served without it.

**Cause.** Absence from a listing was taken as proof.

**Fix.** Each process writes one new object. A store agrees only if it lists that at once, or in a comparison that began after it was listed. Until then a warning names the store. If the write is refused, the start goes on, and the store stays unchecked.

**Test.** `store_states`, in the state `Lagging`.

**Cost.** A cold start makes three more round trips to each store, and waits for as long as the listings lag. This assumes that a store lists objects in the order in which they were written.
