# K69: a disk that a recovery left out is written to

**Status:** open

**Found by** a test of `recover` under load, by a model.

**How it showed.** The left-out disk's files had changed when its replica stopped.

**Cause.** A replica that hears no peer for the joining timeout starts alone, and writes its superblock. A starved machine can take that long to connect.

**Fix.** None yet. Waiting for a peer without limit would keep a lone replica from loading its state, and was not tried. Letting the test allow the write hid the bug, and was taken back.

**Test.** `known_bug_k69_a_disk_that_was_left_out_is_not_written_to_before_a_peer_is_heard`.

**Cost.** The test of real processes can still fail on a starved machine.
