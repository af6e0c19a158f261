# W193: `open` misses a silent member's unidentified store

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** [W174](W174.md) remains if the member's store was never identified, and it has no more stores than the others. Plain `open` needed no token, and the ledger opened without that store's 20 payments.

**Fix.** None was tried, and it has no test.
