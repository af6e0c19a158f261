# K2: a reboot onto the old volumes loses payments

**Status:** fixed, with TLS

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Each replica was moved to a larger volume during a store's outage. A reboot mounted the old volumes, and 20 of 30 payments were gone.

**Cause.** Only a store could show that all six disks were old, and it had never had those payments.

**Fix.** Each machine keeps a [watermark](../watermarks.md) off its data disk, and no cold start chooses a log that lacks one.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`

**Cost.** See [the design](../watermarks.md#cost).

**What is left.** Without a founding file, or if the whole machines were put back, nothing shows that the disks are old.
