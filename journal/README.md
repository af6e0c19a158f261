# The journal

A file for each decision: the problem, the options that were tried, their numbers, and the wrong guesses. Each tells
how things stood when it was written; [docs/](../docs/design/architecture.md) tells how they are. Most figures are from a
machine that was shared with other work, so compare them within a table only.

[bugs/](bugs/README.md) has a page for each bug that reviews have found, and [results/](results/README.md) has dated runs and reviews. Models made all the reviews.
[suspicions/server.md](suspicions/server.md) says what became of their suspicions about the server, its operation and its tests.

Many things have since been renamed. [names.md](names.md) has the old and new names, and how the comments were tested on readers.

| Replication, and testing it | |
|---|---|
| [one-record.md](one-record.md) | Telling a torn write from damage, with one record for the whole log |
| [superblock-room.md](superblock-room.md) | Giving the superblock room without hiding it from the previous release, and why the notes stay |
| [upgrades.md](upgrades.md) | The first stable release, wire versions, levels, and how an old binary is kept out |
| [old-releases.md](old-releases.md) | Deleting the code for old releases, and moving the offline tools out of `replica` |
| [checking-at-the-peak.md](checking-at-the-peak.md) | Replaying 90 million entries in the black-box checker, and checking receipts and restores from outside |
| [foundings.md](foundings.md) | Telling a disk of a rehearsal, a copy or a mistaken `format` from the cluster's own |
| [judging-a-disk.md](judging-a-disk.md) | Failed reads, stray sectors, missing files and destroyed writes, as a start sees them |
| [mixed-disks.md](mixed-disks.md) | A review of those rules against restored files, copied clusters and faults in pairs |
| [duplicate-processes.md](duplicate-processes.md) | Cloned replicas and copied clusters: what can be survived, and what no protocol can |
| [log-choice.md](log-choice.md) | One rule for choosing a view's log, and the model that tests it |
| [cold-start.md](cold-start.md) | Which starts wait for their stores, what counts as an answer, and `Permits` |
| [anchors.md](anchors.md) | The register that a cold start and a plan write, and the one function that decides who may serve |
| [replica-structure.md](replica-structure.md) | One place for timeouts, one failure detector, no import cycles, and invariants in release builds |
| [owners.md](owners.md) | Dividing the replica into a life cycle and six owners, and membership as a value |
| [replica-crates.md](replica-crates.md) | Moving the replica's lower layers into crates of their own |
| [quick-ci.md](quick-ci.md) | Halving `make test` |
| [level-6.md](level-6.md) | What level 6 and wire version 14 contain |
| [planted-bugs-in-one-build.md](planted-bugs-in-one-build.md) | Compiling every planted bug behind a switch, and the tests that had stopped catching theirs |
| [seats-model.md](seats-model.md) | The model of replacing members, and what each rule prevents |
| [operating-members.md](operating-members.md) | Members' addresses, clients, receipt keys and recovery, outside the core |
| [seats.md](seats.md) | Standbys, and replacing a member as a seat that restarts, without joint quorums |
| [state-machine-handles.md](state-machine-handles.md) | A writer, a reader and a maintainer, and a summary that needs no lock |
| [one-way-to-mend.md](one-way-to-mend.md) | Repair, catch-up and recomputing as one mechanism |
| [archive-upload.md](archive-upload.md) | Uploading to the archive without electing an uploader, and who reads it back |
| [store-costs.md](store-costs.md) | A store's requests when idle, and why each byte is still downloaded three times |
| [store-outage.md](store-outage.md) | Keeping room for ten hours without a store, and how many copies pruning needs |
| [restore-downloads.md](restore-downloads.md) | A restore that downloads its checkpoint once, and where its time goes |
| [stores-in-the-log.md](stores-in-the-log.md) | Recording the stores, finding lost history, dropping a store, and downloading less |
| [restore.md](restore.md) | Making one ledger, and only one, from the archive and any disks that are left |
| [pruning.md](pruning.md) | Deleting archived history from the disks, old statements, and what the soak test found |
| [recover.md](recover.md) | A way out when too few disks can vouch for the log |
| [one-planner.md](one-planner.md) | Rebuilding `recover` and `restore` as one planner |
| [loss-checker.md](loss-checker.md) | Listing all that a plan gives up, without reading a year's archive |
| [census.md](census.md) | Listing the clusters and stores that a plan did not read |
| [plan-fence.md](plan-fence.md) | Seals, and the order in which a plan asks, fences and reads again |
| [plan-nonce.md](plan-nonce.md) | Giving each plan an incarnation of its own, on which six machines agree |
| [export.md](export.md) | Exporting a cycle as of one position; funding; headroom |
| [positive-evidence.md](positive-evidence.md) | What shows that an old cluster has stopped, or is accounted for |
| [commit-path.md](commit-path.md) | Making commit records cheap, and why two rounds on the disk are unsafe |
| [slow-disks.md](slow-disks.md) | Waiting for a slow disk that every majority needs, instead of changing views |
| [who-answers.md](who-answers.md) | Who answers a write, and why a short pause made a long wait |
| [copies-on-the-wire.md](copies-on-the-wire.md) | Getting a batch to five backups without sending it five times |
| [cluster-clock.md](cluster-clock.md) | How erring low expired holds early, and why the time is now two bounds |
| [late-posts.md](late-posts.md) | Refusing a post after its hold's deadline, and clocks that are days fast at a start |
| [leaps-of-time.md](leaps-of-time.md) | One rule for clocks that move on by over a day, at a start or later |
| [readings-with-requests.md](readings-with-requests.md) | What holds and posts must wait for when the primary may have been suspended |
| [reads-in-one-round-trip.md](reads-in-one-round-trip.md) | Why a distant reader asks every replica for its record |
| [storms-of-reads.md](storms-of-reads.md) | Cold look-ups and statements against the limits of the disk |
| [simulator.md](simulator.md) | What makes a random run worth running |
| [simulator-bugs.md](simulator-bugs.md) | The bugs that it found |
| [review.md](review.md) | What a reading with fresh eyes found, and what fuzzing did |
| [witness.md](witness.md) | Checking the promises from outside, with real power cuts |

| The ledger and the books | |
|---|---|
| [where-the-time-goes.md](where-the-time-goes.md) | The main job at full size after each big change, beside the limits |
| [the-log-goes-first.md](the-log-goes-first.md) | Fewer bytes for each entry, and maintenance that is paced by deadlines and yields within a bound |
| [a-third-clock.md](a-third-clock.md) | Why a standby's clock cannot save holds a round trip |
| [the-shared-disk.md](the-shared-disk.md) | A disk with two speeds, a round trip that duplicates cost, and merges that read from the page cache |
| [the-drivers-turns.md](the-drivers-turns.md) | The driver's cost is for each message and each turn; fewer forwards, and what is left |
| [pacing-the-chores.md](pacing-the-chores.md) | The tail at a million a second was bursts of flushes, compactions and checkpoints |
| [short-of-cores.md](short-of-cores.md) | Why the rate collapsed on a busy host, and where an entry's processor time goes |
| [the-slowest-hundredth.md](the-slowest-hundredth.md) | The target's floor of two round trips, and what its slowest requests wait for beyond that |
| [early-claims.md](early-claims.md) | Claiming IDs on another thread, as a guess that applying checks |
| [apply-pipeline.md](apply-pipeline.md) | Taking work off the applying thread, and hiding its cache misses |
| [the-centre-of-the-pipeline.md](the-centre-of-the-pipeline.md) | One decoding, the ring of recent holds, and cheaper rules and checkpoints |
| [prefetching.md](prefetching.md) | Which cache to prefetch into |
| [expiry-queues.md](expiry-queues.md) | Closing a hold without a search, and expiring millions between distant sites |
| [accounts-in-memory.md](accounts-in-memory.md) | Finding, growing and saving 40 million accounts without stopping payments |
| [id-index.md](id-index.md) | Recognizing any transfer ID at any age, in under 2 bytes of memory each |
| [id-window.md](id-window.md) | Forgetting old transfer IDs and idle clients, without paying twice |
| [aged-index.md](aged-index.md) | An ID look-up that costs the same at any age |
| [short-runs.md](short-runs.md) | Writing each key of the ID index once, and packing the segment indexes |
| [compact-entries.md](compact-entries.md) | What each field of an entry costs, the form that stands by itself, and the one that refers to holds |
| [undated-ids.md](undated-ids.md) | Forgetting an ID only if a date will refuse it |
| [transfer-id-ownership.md](transfer-id-ownership.md) | Giving each bank its own IDs, and a payment sent again its first outcome |
| [settlement.md](settlement.md) | Returns that need no history, and cycles that take no memory |
| [firm-holds.md](firm-holds.md) | Letting the payee decide by a hard deadline, with no reading of clocks and no broken client |
| [incoming-holds.md](incoming-holds.md) | Listing the holds in a bank's favour, at no cost to banks that never ask |
| [returns-by-first-id.md](returns-by-first-id.md) | Finding a payment's returns, and a period that can change although totals are forgotten |
| [gateways.md](gateways.md) | Two ISO 20022 gateways that agree after any crash |
| [receipt-tree.md](receipt-tree.md) | A Merkle tree for one byte an entry, and why replicas compare roots before they sign |
| [receipt-keys.md](receipt-keys.md) | What a verified receipt means, and keeping a copy of the disks from signing |
| [what-a-bank-sees.md](what-a-bank-sees.md) | Hiding another bank's refusals in feeds and receipts |
| [retries.md](retries.md) | Giving a late retry its first answer, with no sessions |
| [statements.md](statements.md) | A page of an account's history, for the cost of that page |
| [statement-index.md](statement-index.md) | A local copy of history, sorted by account, for cold statements |
| [enquiries.md](enquiries.md) | What became of a hold, running balances and lists, for under a byte a transfer |
| [feeds.md](feeds.md) | 900 banks following their feeds, and catching up on them |
| [checkpoints.md](checkpoints.md) | Identical checkpoints from replicas that work at their own pace |
| [reading-beside-apply.md](reading-beside-apply.md) | Answers at exactly one position, while payments go on |

| At size, and under strain | |
|---|---|
| [restart.md](restart.md) | Restarting with 40 million accounts, and staying within memory |
| [incremental-checkpoints.md](incremental-checkpoints.md) | Checkpoints that hold only what has changed, and load in parallel |
| [rosters.md](rosters.md) | Not writing 40 million accounts' terms again at every checkpoint |
| [bulk-rate.md](bulk-rate.md) | What bounds full batches, and the bytes that each transfer costs |
| [catch-up-budget.md](catch-up-budget.md) | How fast a late replica may fetch |
| [overload.md](overload.md) | Too much work, greedy neighbours and slow replicas |
| [flow-control.md](flow-control.md) | Sharing throughput between banks, and keeping the pipeline full for any mix of sizes |
| [traffic-cliffs.md](traffic-cliffs.md) | Unary calls on few connections, small requests behind large ones, and the relay between sites |
| [bank-limits.md](bank-limits.md) | One bank's holds, which could exhaust memory and delay everyone's expiries |
| [hold-floods.md](hold-floods.md) | Why floods of holds delayed honest banks, and cheaper expiry queues |
| [large-reads.md](large-reads.md) | A flood of large look-ups, and the statement that waited behind it |
| [stalls.md](stalls.md) | A starved cluster that kept changing its primary |
| [one-window.md](one-window.md) | One congestion window for admission and replication, so that no outage sustains itself |
| [relays-by-site.md](relays-by-site.md) | Sending a batch once over each line between sites, and two storms of copies |
| [slow-state-machines.md](slow-state-machines.md) | Inherited backlogs and a slow start, when no replica can apply what is offered |
| [gray-failures.md](gray-failures.md) | A connection for heartbeats, BBR's pauses, the best placed primary, and leaving a slow replica |
| [failover.md](failover.md) | Noticing a failed primary sooner, counting a restarted replica sooner, and a cold start in one view |
| [skipping-ahead.md](skipping-ahead.md) | A failover that needs a replica which is still catching up |
| [failing-at-the-peak.md](failing-at-the-peak.md) | A returning site, storms, failovers and rebuilds at the peak |
| [backlog.md](backlog.md) | Why the largest bank never caught up after a storm of faults |

| The server and the clients | |
|---|---|
| [baseline.md](baseline.md) | The first version that did the main job, and its figures |
| [peak-latency.md](peak-latency.md) | Where the time goes at the peak, and how long to wait for a batch |
| [home-cores.md](home-cores.md) | Keeping a commit's threads on a few cores, which has since been removed |
| [side-records.md](side-records.md) | Writing commit records and superblocks beside the log's appends, and the gaps that remain at the peak |
| [timeline-of-a-payment.md](timeline-of-a-payment.md) | Every stage of a payment at the peak, and why no variant halved its wait |
| [left-behind.md](left-behind.md) | Which calls a replica that lags should refuse |
| [remaining-stalls.md](remaining-stalls.md) | Every known stall: fixed, the only safe answer, or open |
| [unreproduced-stalls.md](unreproduced-stalls.md) | Stalls that were seen and never explained |
| [the-commit-thread.md](the-commit-thread.md) | Where the driver's time goes, moving the peer links off it, and what did not shorten the wait |
| [feeds-at-the-target.md](feeds-at-the-target.md) | How much of the log the feeds keep in memory, and what that gains and costs |
| [nine-thousand-banks.md](nine-thousand-banks.md) | Threads, memory and connections that follow the machine, and feeds that wait for answers |
| [wake-ups.md](wake-ups.md) | What a transfer costs in processor time, and which tuning for one machine was removed or kept |
| [allocator.md](allocator.md) | Pauses of a tenth of a second, and why mimalloc replaced trimming the heap |
| [where-a-payment-waits.md](where-a-payment-waits.md) | The profile of a payment's wait at the peak, and what did and did not shorten it |
| [page-cache.md](page-cache.md) | Why statements and duplicate IDs are read through the kernel's cache |
| [sharing-a-disk.md](sharing-a-disk.md) | Discards, chores and reads, on a device that does one thing at a time |
| [write-path.md](write-path.md) | Writing through io_uring, and when to seal a batch |
| [files.md](files.md) | Appending to real files, and what a flush promises |
| [power-cut-tests.md](power-cut-tests.md) | Testing that the real disk layer flushes, when killing a process loses nothing |
| [threads.md](threads.md) | Which work shares a thread, when waking one costs more than the work |
| [own-http2.md](own-http2.md) | An HTTP/2 server of our own: what it gains, and why it is only a patch |
| [binary-ids.md](binary-ids.md) | Binary IDs and the compact feed, and how clients use them during an upgrade |
| [encoding-once.md](encoding-once.md) | The cost of leaves and of feeds' pages, and why followers that fell behind never caught up |
| [each-entry.md](each-entry.md) | A second pass over the work for each entry, what sets its limit, and what fat LTO gains and costs |
| [the-flat-profile.md](the-flat-profile.md) | What was left to gain in processor time, and how to measure gains of 2% on a noisy machine |
| [the-primarys-driver.md](the-primarys-driver.md) | What the primary's driver does, what each way of relieving it gains, and how to compare variants within one run |
| [single-transfers.md](single-transfers.md) | Where `peak` and `mixed` stand against the reference server, and eleven variants that did not close the gap |
| [rpc.md](rpc.md) | The RPC library, and the one call that goes around it |
| [identity.md](identity.md) | Who is calling: certificates, permissions, and shutting out |
| [roles.md](roles.md) | Holders with less than total power, the authors of entries, and the two-person rule |
| [renewals.md](renewals.md) | Which renewals of its certificate a replica refuses, and which expiry it reports |
| [denials.md](denials.md) | Putting denials in the log, and where to enforce them |
| [listed-only.md](listed-only.md) | Risks that the manual admitted, and which were fixed or kept |
| [console-access.md](console-access.md) | Showing the banks to the operator alone, without giving Prometheus a key that moves money |
| [hostile-callers.md](hostile-callers.md) | Counting all that a bank can make a replica hold or do, and handshakes from strangers |
| [receipt-format.md](receipt-format.md) | What a receipt's leaf holds, what it hides, and how a verifier knows how many must sign |
| [attachments.md](attachments.md) | Where 4 KiB goes in a log of 4 KiB blocks, who sees it, and how answers stay small |
| [java-client.md](java-client.md) | A Java client, and one list of cases for three clients |
| [client.md](client.md) | When to leave a replica, how to merge requests, and what an error may claim |
| [import-once.md](import-once.md) | Paying each line of a file once, whoever runs it and however it was saved |
| [reading-files.md](reading-files.md) | Which forms of a file to accept, and which to refuse |
| [packets.md](packets.md) | Why waits were seconds long on separate machines, and after the loss of a site |
| [checked-stores.md](checked-stores.md) | A store is its ID, and is unchecked until it has been compared |
| [gateways-tell-the-truth.md](gateways-tell-the-truth.md) | The gateways tell their banks only what the ledger did |
| [import-after-edits.md](import-after-edits.md) | An import after edits and kills |
| [id-budget.md](id-budget.md) | One budget for the IDs that are kept for good |
| [old-ids.md](old-ids.md) | IDs that were indexed under older rules |
| [final-duplicates.md](final-duplicates.md) | Making a duplicate final |
| [one-owner.md](one-owner.md) | One owner for a payment's ID, whoever sends it |
| [named-by-date.md](named-by-date.md) | Naming a payment by its ID and its date |
| [first-outcomes.md](first-outcomes.md) | A repeat gets its first answer from the replica |
| [one-id-one-payment.md](one-id-one-payment.md) | One ID, one payment |
| [only-a-plan-gives-up.md](only-a-plan-gives-up.md) | Only a plan gives up archived entries |
| [parsing-checkpoints.md](parsing-checkpoints.md) | Parsing a checkpoint before relying on it |
| [watermarks.md](watermarks.md) | Watermarks: a floor for the log, off the data disk |
| [fault-model.md](fault-model.md) | For each loss that no design can prevent, the two histories that nothing tells apart |
| [known-by-addresses.md](known-by-addresses.md) | How the anchors stop a copy of a cluster that has no founding files |
| [one-machine.md](one-machine.md) | One machine for each member |
| [numbered-moves.md](numbered-moves.md) | Numbered moves |
| [unsettled-cycles.md](unsettled-cycles.md) | Counting a closed cycle against the cap until it is settled |
| [sweeps.md](sweeps.md) | Moving up to an amount, and passing a freeze |
| [finding-payments.md](finding-payments.md) | Finding payments without an index, and the balances at a moment |
| [forged-returns.md](forged-returns.md) | Where a return is checked against its payment |
| [kept-refusals.md](kept-refusals.md) | Keeping refusals through a restore |
| [restore-fence.md](restore-fence.md) | Fencing the retries that are older than a restore |
| [denying-replicas.md](denying-replicas.md) | Denying the replicas' own certificates |
| [limits-of-knowledge.md](limits-of-knowledge.md) | Five things that cannot be known, and what it would take |
| [retired-keys.md](retired-keys.md) | Retired receipt keys |
| [loss-notes.md](loss-notes.md) | Consent to a loss names its blocks |
| [checks-of-waits.md](checks-of-waits.md) | Making the tests of waits strict again |
| [contradictions.md](contradictions.md) | Settling the documents' contradictions |
| [shared-ids.md](shared-ids.md) | Finding an ID that a bank and the operator share |
| [weakened-tests.md](weakened-tests.md) | Putting back the tests that were weakened |
| [verdict.md](verdict.md) | The verdict, comparing a copy with a busy cluster, and noticing a load balancer |
| [init.md](init.md) | One command for each machine, which founds a cluster only once |
| [no-service-below-level-5.md](no-service-below-level-5.md) | Serving only from level 5, and migrating older ledgers with a plan |
| [the-manual.md](the-manual.md) | Halving the manual, and where each kind of fact went |
| [release-notes.md](release-notes.md) | The full notes of each release |
| [go-client.md](go-client.md) | A thin client in Go |
| [loading.md](loading.md) | Loading another system's history with its times |
| [bank-shares.md](bank-shares.md) | A bank's share of holds, IDs, dates and disk |
| [checkpoints-that-differ.md](checkpoints-that-differ.md) | Checkpoints that differ |
| [every-store.md](every-store.md) | A cold start waits for every store |
| [final-times.md](final-times.md) | When a time is final |
| [gateways-after-a-restore.md](gateways-after-a-restore.md) | The gateways after a restore |
| [level-7.md](level-7.md) | Moving to level 7 |
| [one-verdict.md](one-verdict.md) | One verdict on every repeat |
| [plans-at-size.md](plans-at-size.md) | Plans at the real size |
| [relaying-the-verdict.md](relaying-the-verdict.md) | Relaying the verdict |
| [restore-order.md](restore-order.md) | Making the ledger enforce the order of a bank's steps after a restore |
| [undoing-an-opened-restore.md](undoing-an-opened-restore.md) | Knowing that a restore was opened |
| [what-stays.md](what-stays.md) | The losses that stay, and the promises that 0.6.0 weakened |
| [a-crowded-replica.md](a-crowded-replica.md) | A crowded replica, and a site that goes silent |
| [a-site-returns.md](a-site-returns.md) | A site that returns slows nobody |
| [commits-first-on-the-link.md](commits-first-on-the-link.md) | Commits go first on the link, and feeds catch up |
| [the-drivers-pace.md](the-drivers-pace.md) | The driver's pace: polling within a site, and pausing between sites |
