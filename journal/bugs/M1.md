# M1: a replacement store stays "dropped"

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** After `archive drop`, a new store at the same URL, or a copy at a new one, took every upload while the log called it dropped. A restore did not ask for it, and a cold start did not wait for it, so payments that only it held were lost.

**Cause.** A bucket was paired with a record by ID or by name, and the record kept its state when the other one changed.

**Fix.** A name alone no longer pairs a bucket with a record that is dropped or being dropped: a new ID there gets a record of its own, in use. A dropped ID at a URL where the process never saw it in use is a copy, and is put in use.
A cold start waits for a dropped store that is still in the settings, and `mendlog status` names it. That covers the records that the previous release got wrong.

**Test.** `a_new_store_at_a_dropped_ones_url_is_in_use`, `a_copy_of_a_dropped_store_at_a_new_url_is_in_use` and `a_cold_start_waits_for_a_dropped_store_that_still_takes_uploads` (deleted in 6a218109).

**Cost.** Nothing tells a copy from a second URL of the dropped store. If a replica with such a URL restarts after the drop and leads while all still have the store, it is put in use again, and must be dropped again.
