# A160: a bank's feed never gets past a first page that takes longer than the deadline

**Status:** fixed

**How it showed.** [A53](A53.md)'s fix changed the timing of a test whose disks take 10 ms a read and whose calls may take 1 s. The subscriber asked for the same 32 entries for half a minute.

**Cause.** Later pages shrink to what the disk can read in time, but a feed that is opened again starts with the full first page, and that one only just fitted.

**Fix.** The first page has 24 entries, which only moved the limit. Now a replica also remembers that a feed's page outlasted its call, and halves that feed's pages, down to one entry.
They double again with each page that takes under a third of a call. The late page itself stays short, so that a second reader of the feed cannot undo the halving.
This covers the operator's feed and a slow archive too. Returning the entries read so far would have needed a clock inside the job.

**Test.** `a_subscriber_gets_through_history_on_disks_too_slow_for_a_full_page`, `a_subscriber_gets_through_history_on_disks_too_slow_for_a_first_page`,
`a_first_page_is_halved_until_it_fits_and_pages_grow_again_when_the_disk_recovers`

**Cost.** Each replica learns this for itself, from up to four failed calls for a bank and eight for the operator. After a stall, a feed reads up to twelve small pages.

**Review.** A short page leaves no gap, since a feed goes on from where the page says that it ended. But halving did not help a bank with few entries: [E102](E102.md).
