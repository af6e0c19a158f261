# A22: one bad slot and a power cut, on three disks, stop the cluster

**Status:** fixed

**How it showed.** Three replicas each had one destroyed slot in the next pair, and a power cut tore their appends or destroyed their
spare pairs. They started as unsure or empty, and no view formed, although every entry was intact.

**Cause.** The fix of A16. A lost superblock write, a destroyed twin and a damaged batch left the very same bytes, and then the batch
was acknowledged. Two writes for each version cannot tell the two apart.

**Fix.** A third write, the *stamp*, which has only the version's number. One older slot and a stamp that is not newer are proof again.
The stamp is in the spare file, because a truncation or a long misdirected write could take both a slot and anything else in the main
file. It is no copy, so it changes nothing about whose directory this is. A newer stamp that has been misdirected raises a doubt.
Random simulations no longer avoid the combination.

**Test.** `one_bad_slot_and_a_torn_append_stop_nothing`, `one_bad_slot_and_a_destroyed_spare_pair_stop_nothing`,
`one_stale_slot_beside_a_misdirected_stamp_loses_no_entry`, `the_stamp_stands_in_for_a_destroyed_slot_only_if_it_is_recent_and_not_newer`

**Cost.** Speed, not measured: 4 KiB more in each commit. io_uring writes it beside the two slots, and `--io thread` needs a third flush.
Format: one block at every level, which the level 2 release ignores. A disk has no stamp until this release has run on it,
and that first start waits while the disk has no free block at all.

**Review.** Three real replicas went to each earlier release and back, with two slots destroyed at each step, and none became empty.
Each of io_uring's three writes is synchronous, and all are awaited. The enumeration of three faults found [A46](A46.md).
The wait on a disk with no free block follows an upgrade from level 2, where [E5](E5.md) is a known issue.
