# A look-up that costs the same at any age

**The problem.** Every new ID probed the ribbon filter of every run, and no run is longer than an epoch of 300 million entries. A review gave one replica filters of the real
number and size. Its rate in full batches fell from 1.55 million a second to 365,000 with 5.9 billion IDs in the window, 214,000 with 13 billion, and 67,000 with 50 billion.
Even on a young ledger, the index took 23% of all processor time.
