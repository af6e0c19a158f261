# A22: one bad slot and a power cut, on three disks, stop the cluster

**Status:** open, untouched

**How it showed.** Three replicas each had one destroyed slot in the next pair, and a power cut tore their appends. They started as
unsure or empty, and no view formed, although every entry was intact. The level 2 release serves in this case. A power cut that
destroys the spare pair has the same effect. Smaller clusters stop with fewer such disks.

**Cause.** The fix of A16. A lost superblock write, a destroyed twin and a damaged batch leave the very same bytes, and then the batch
was acknowledged. No rule at startup can tell the two apart, so the replica stalls rather than forget. That fix stays, because the bug
that it replaced lost payments.

**Fix.** None yet. `mendlog recover` gets the cluster going. What to try: a third slot for each version, in the unused blocks of
`superblock`, which is believed only after a superblock that this release wrote. Two older slots would then be proof again. It costs one
more write in each commit. Random simulations avoid the combination (`Medium::hides_end_of_log`), and should stop doing so then.

**Test.** `known_bug_a22_one_bad_slot_and_a_torn_append_stop_nothing`

**Cost.** None.
