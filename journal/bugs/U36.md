# U36: banks' reads of attachments took a replica to 3 GB

**Status:** fixed

**Found by** an independent test of 0.6.0's guards, by a model.

**How it showed.** Eight banks each kept 1,000 statements of 256 payments with attachments open, within every limit. On four cores the replica passed 2.5 GiB in seconds, while the banks were charged under 400 MiB.

**Cause.** A read was charged for its entries, and not for the megabyte of attachments that was added later. The answers waited, uncharged, for a client thread. The same was true of look-ups, searches, holds, returns, receipts and pages of feeds,
of an auditor's lists of all banks, and of a look-up whose IDs several senders had used. A response also lost its charge between the offload thread and its client thread.

**Fix.** `Query::size` gives the most that each kind of read can take, and that is reserved first. Every answer is measured on the driver as soon as it is made, and dropped if it has outgrown its reservation and does not fit. The reservation lasts until HTTP has the response.

**Why both.** No useful bound is known in advance for a look-up, since each of 900 banks may have used the ID. And reserving for attachments in every read would hurt ledgers that have none. By calculation, at 2,500 statements of 100 lines a second,
the reads that wait out a failover of two seconds would reserve 375 MB of each replica's 512 MiB, at which banks are disconnected. So a caller reserves for attachments only once one of its answers has outgrown its reservation by 16 KiB.

**Test.** `answers_with_attachments_do_not_fill_the_memory`, and four new attacks in `make attacks`.

**Cost.** The driver takes one more lock for each read, and walks its entries. A bank that reads attachments can have about 100 statements of 100 lines open at one replica, where it could have 2,000.
