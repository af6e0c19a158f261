# F9: the sizes of a transfer on disk leave out its date

**Status:** fixed

**How it showed.** `checks/figures.py` failed. It measured 88 bytes for each of 110 million transfers in full batches, where docs/sizing.md gave 85, and 1 for receipts.

**Cause.** The page's table was written before transfers had dates, and was not measured again when our clients began to add one. A dated transfer takes 49.7 bytes of log, at 2245b39e too,
and one with no date 45.6. So the figure is true of transfers with no date, and was never true of dated ones, for which it promised about 4% too many to a disk.

**Fix.** The page was corrected, and the product was not changed: a transfer is no smaller than it was. The page now adds 4 bytes for a date, and gives 15 or 22 billion
dated transfers for a 2 TB disk, where it gave 16 or 24. The date is what keeps a late retry from being paid twice, and is part of the log's format.

**Test.** The limit in `checks/figures.py` was **raised by those 4 bytes after it failed,** since `mendlog bench` sends only dated transfers. That script has not been run since.
The new `checks/sizes.py` holds transfers with no date to the old 85 and 1, and measured 84.0 for 40 million on one replica.

**Cost.** A disk that was sized from the old page fills about 4% sooner than planned.

**Review.** Added `sizes.py`. Its first run gave 94, since it counted the inputs of a compaction, which the page allows for apart. `figures.py` still counts any that it finds. A second review had `sizes.py` require every transfer to be accepted, and took away its allowance for accounts, which was larger than in `figures.py`.
