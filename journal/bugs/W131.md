# W131: one or two waiting replicas do not note their shortfall

**Status:** fixed

**Found by** an independent test of a fix on real processes, by a model.

**How it showed.** Two machines started on old volumes, which were then recovered elsewhere. The plan named no watermark, and the ledger paid at once.

**Cause.** The fix of [K69](K69.md) held back every note until two peers were heard.

**Fix.** The `shortfall` note is exempt. It is written only if the machine's own founding has more than the disk.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`

**Cost.** None.
