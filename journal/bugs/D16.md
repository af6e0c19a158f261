# D16: holding back bulk requests cost throughput under overload

**Status:** fixed

**How it showed.** After the fix for D7, a simulated cluster that was offered twice its peak served 0.86 of it, and must serve 0.9.
It passed again with the holding back turned off.

**Cause.** Every bank's bulk requests waited for the last quarter of a segment whenever the flushes were behind, which under overload
they often are.

**Fix.** The size of a request no longer matters. Each bank has a share of that quarter ([D13](D13.md)).

**Test.** `twice_the_peak_throughput_is_shared_fairly_and_small_banks_are_not_refused`, unchanged

**Cost.** None.
