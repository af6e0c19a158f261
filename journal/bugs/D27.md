# D27: no handshake from an address finishes while that address keeps the queue full

**Status:** fixed

**How it showed.** The row `idle_connections` of `make attacks` failed once on an idle machine, because the metrics showed no refusal for one hostile bank.
This bug was found while looking for the cause, and a test shows it every time. The row has failed again since the fix: that is [D28](D28.md).
Honest banks behind one proxy could meet it too, if over 2,048 of their connections came at once.

**Cause.** A full queue evicts the oldest connection of its largest group, and that was also the connection whose turn had come. If connections arrived
fast enough, each was evicted just before its handshake would have begun.

**Fix.** A connection counts as the newest of its group once its turn has come.

**Test.** `handshakes_finish_while_their_own_source_keeps_the_queue_full`. Without the fix, none finishes.

**Cost.** None.

**Review.** By reading, a connection becomes the newest only once, one at a time in each group, and keeps its timeout. So it gains nothing over other addresses.
The test passed 300 times of 300 on a saturated machine.
