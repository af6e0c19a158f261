# T4: an unreadable receipt key is never mended

**Status:** fixed

**Found by** an independent test of disk faults, by a model.

**How it showed.** Without TLS, the three sectors of `receipt-key` gave `EIO`. The replica never signed again, and `status --wait` kept failing.

**Cause.** A copy that cannot be read may be intact, so the key was never replaced. Unlike the superblock's wait, this one had no end.

**Fix.** At the third failed load, ten seconds on, the replica writes and reads an unused page of the file. If that works and the copies still do not, it makes a new key.

**Test.** `a_receipt_key_whose_sectors_stay_unreadable_is_replaced`

**Cost.** Sectors that would have recovered later cost a new key, which must be published.
