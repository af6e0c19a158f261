# E75: with a `--reserve` below 32 MiB, reads stopped on full disks

**Status:** open, partly fixed

**How it showed.** Six real replicas ran with `--reserve 1MiB`. Three stopped during writes, another program filled every disk, and they restarted. No read was answered.

**Cause.** The overflow area ([E5](E5.md)) was not allocated with such a reserve. Nor was it on a disk that had less than 32 MiB above its reserve when this release first ran.

**Fix.** It is allocated as soon as it fits, whatever the reserve is, and even out of it. A sixteenth of the reserve is left, for the entry that lets history be pruned.
A disk that has never had that much free since the upgrade has nowhere to put the area, and gets it when room is made.

What is left is a file system of under 96 MiB with a reserve under 32 MiB. Allocating the area there was tried: on the 80 MiB disks of `testing/black-box/checks/room.py`
no epoch could end, so nothing was pruned and writes stopped for good. Refusing that setting would fail the same check. What to try next is a smaller area, with a replication
window that shrinks to the smallest area in the cluster. That changes the area's format.

A larger ballast was tried too, by hand, on real replicas with 80 MiB. With 17 MiB of it, which holds a whole window, reads went on where they had stopped. But any room that is held
is missing when an epoch must end. With that much less, `room.py` took its million entries on disks of 80 MiB, and on disks of 64 MiB its writes stopped.
That is worse than reads which wait for room, so it was not kept.

**Test.** `the_overflow_area_is_allocated_whatever_the_reserve_and_even_out_of_it`. Still failing: `known_bug_e75_a_disk_of_80_mib_with_a_small_reserve_has_an_overflow_area`

**Cost.** A small disk with a small reserve fills 32 MiB sooner.

**Review.** The first test fails without the fix. No way was found to close the rest: 16 MiB can be uncommitted in any geometry, so a smaller area needs a smaller window
on every primary. A real replica had its area 0.4 s after its first start on this release. A disk that fills sooner is like one that was full before.
