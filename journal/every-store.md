# A cold start waits for every store

**The problem.** Two promises met in [K201](bugs/K201.md). 0.5.0 said that no number of old disks loses an entry that has reached a store. 0.6.0 said that with three anchors a start does without any one of them.
It kept the second by weakening the first.

## Why both cannot be kept with what the anchors hold

The stores are A and B, and C is the third anchor. Every machine has its state from moment T, and B is down.

| | Could serve | Loses a payment |
|---|---|---|
| At T | The power fails | A goes down, or lags |
| Then | Nothing | A payment is answered and reaches B. Later every machine is rolled back to T |

The machines, A and C have the same bytes in both. T can be any moment, so only something that is written to A or C *before each upload to B* can tell them apart.

| Option | Verdict |
|---|---|
| Write the log's head to the third anchor now and then | It narrows the window to that period, and only while C is up. The promise stays broken |
| Record in the anchors that a store lags, and wait only if the answering store was lagging | It covers a long outage, but not the seconds before that record, nor the ordinary gap between two uploads |
| Write the head to a second anchor before each upload | The only one that keeps both promises. But B must then take no uploads while A and C are down, which is when a disaster would need B most. It also puts a round trip before every upload, and adds an object that is never deleted for each. Uploaders of 0.6.0 write none, so it needs a level |
| A setting for the unattended start | A loss behind an option is still a loss, and the operator's command is the same decision, made with the facts in hand |
| **Wait, until the store answers or the operator drops it** | Chosen. It is what 0.5.0 did, and what two anchors already do |

None of the others was built, so there are no numbers for them. The third is the one to build if a start with a site and its store down must need nobody.

## What still starts unaided

- The third anchor is down, emptied or damaged.
- A store is full, or its last anchor record is damaged, but its log can be read. The first version of the test expected a full store to hold up the start. It does not, and that is right.
- A silent store that the anchors do not name. It is new and has taken no uploads, or the operator has dropped it.

With three anchors the operator's word covers less than with two. The other two anchors are a majority, so a drop cannot make a second ledger. It says only that the machines have not been rolled back.

## What is left

A dropped store that returns takes uploads as soon as it has agreed with the log, which is a moment before the anchors name it again, or longer if most of them are down. Until then a start does not wait for it.
