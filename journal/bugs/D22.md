# D22: floods from several banks still stalled every bank

**Status:** fixed

**How it showed.** Found in review of [D13](D13.md), in the simulator. With the flushes behind, eight banks filled the open segment, and another bank's
payment failed.

**Cause.** Each bank's share was a fixed quarter of the room.

**Fix.** A bank also waits once it would have used more than it leaves, going by the blocks that are really left. So the shares shrink as more banks
flood.

**Test.** `floods_from_eight_banks_do_not_stop_another_banks_payments`

**Cost.** Under overload, busy banks wait a little sooner.

**Review.** Floods were run with many requests in flight at once, and not one at a time. They still stalled every bank, which is fixed ([D26](D26.md)).
