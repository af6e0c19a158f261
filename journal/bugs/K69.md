# K69: a disk that a recovery left out is written to

**Status:** fixed

**Found by** a test of `recover` under load, by a model.

**How it showed.** The left-out disk's files had changed when its replica stopped.

**Cause.** A replica that hears no peer for the joining timeout starts alone, and then wrote its superblock. A starved machine can take that long to connect.

**Fix.** Such a replica now only loads its state. It writes no superblock, note or checkpoint, and deletes nothing, until two peers have shown its founding, it takes part in a view change, or the operator asks for a scrub.
It still mends a damaged block that loading needs, and writes the tables without which its replay would stall.

Waiting for peers without loading was rejected: the addresses of successors, and the denied certificates, are in the state. Letting the test allow the write hid the bug, and was taken back.

**Test.** `a_disk_that_was_left_out_is_not_written_to_before_a_peer_is_heard`

**Cost.** A replica that is alone makes no checkpoint, and does not scrub in the background.
