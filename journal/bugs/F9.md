# F9: the sizes of a transfer on disk leave out its date

**Status:** fixed

**How it showed.** `checks/figures.py` measured 88 bytes for each of 110 million transfers in full batches. docs/sizing.md gave 85, and 1 for receipts.

**Cause.** Its table was measured before transfers had dates, which our clients now add. The log takes 49.7 bytes for such a transfer and not 46, as it does at 2245b39e.

**Fix.** The page now allows for the date, and a 2 TB disk holds 15 or 22 billion transfers, and not 16 or 24. The product has not changed.

**Test.** `checks/figures.py`, whose limit follows the page, and so has risen by 4 bytes. It has not been run since.

**Cost.** None.
