# A136: damage to both the header and the padding still hid a block of an overflow area

**Status:** fixed

**How it showed.** In the review of [A131](A131.md). With three replicas, an old disk and a lost superblock, the last block of the area had one flipped bit in its header
and one in its padding. Running replicas lost the batch with no error, although its entries were intact.

**Cause.** Each kind of damage was mended only if the other was absent.

**Fix.** The search for the header's bit clears the padding first. If the superblock is lost and the last block's hash or entries are beyond mending, nothing
names the batch, as in the log ([A31](A31.md)).

**Test.** `damaged_padding_and_any_flipped_byte_of_a_header_do_not_hide_an_overflow_area`

**Cost.** None.

**Review.** Eight kinds of damage to a header were tried in the log and in the area, on running replicas, `recover` and a salvage. With the superblock, nothing was lost. Without it, they found [E106](E106.md).
