# Bugs

A page for each bug that the reviews of the level 2 release (2245b39e) and of its fixes found: how it showed, what caused it, how it was fixed,
which test shows it, and what the fix costs. The first reviews found A1 to A16, B1 to B22, C1 to C20, D1 to D7 and E1 to E31. Higher numbers were
found while those were being fixed, and some were caused by a fix. The numbering has gaps. Models made all the reviews.
A test that is marked as deleted went with the mechanism or the level that it covered, or gave way to another. The commit says which.

The reviews of the level 3 release found G1 to G9 and H1 to H5. Those have no pages here: [the journal](../README.md) has the design that answers each kind.

| Bug | Disks, forks and `recover` | Status |
|---|---|---|
| [A1](A1.md) | Two misdirected superblock writes lose a payment | fixed |
| [A2](A2.md) | Zeroed sectors on two disks lose payments | fixed |
| [A3](A3.md) | With three or five replicas, one old disk loses payments | fixed |
| [A4](A4.md) | One disk from a copy that has pruned replaces the real ledger | fixed |
| [A5](A5.md) | One staging disk commits its test payment in an idle cluster | fixed |
| [A6](A6.md) | `recover` gives up payments that the archive holds | fixed |
| [A7](A7.md) | `recover` keeps a pruned staging disk's log against five real disks | fixed |
| [A8](A8.md) | `recover` drops a payment whose bytes are intact on all six disks | fixed |
| [A9](A9.md) | `recover` does not report a lost entry if a deposed primary has a stale block there | fixed |
| [A10](A10.md) | A second recovery overwrites a disk of the first | fixed |
| [A11](A11.md) | After a recovery that gave up entries, feeds skip payments and a lost payment can be returned | fixed |
| [A12](A12.md) | Stray sectors in two slots give a replica another identity | fixed |
| [A13](A13.md) | Replicas with every entry intact become unsure, and no view forms | fixed |
| [A14](A14.md) | One staging disk keeps five healthy replicas from forming a view | fixed by a change of the promise; the start still waits |
| [A15](A15.md) | A replica that joined after a recovery exits when its superblock is damaged | fixed |
| [A16](A16.md) | One stale slot loses a payment, and a lost log write with a power cut stops the cluster | fixed |
| [A20](A20.md) | An empty replica joins a founding that a recovery has replaced | fixed |
| [A21](A21.md) | Two power cuts make a replica with no log give up its disk | fixed |
| [A22](A22.md) | One bad slot and a power cut, on three disks, stop the cluster | fixed |
| [A23](A23.md) | Two power cuts empty a replica that changed view while it checked its superblock | fixed |
| [A30](A30.md) | In a cold start, a copy that extends an idle cluster's log wins the view change | fixed |
| [A31](A31.md) | With three or five replicas, an old disk beside a fault on every other holder loses payments with no error | fixed |
| [A32](A32.md) | After the fix for A4, a replica that was merely away waits for the archive | fixed |
| [A40](A40.md) | Below level 3, the `Restored` entry says too little | fixed |
| [A41](A41.md) | Retries keep a slow state machine overloaded for ever | fixed |
| [A42](A42.md) | An end mark overwrites an entry that has been put back | fixed |
| [A43](A43.md) | A slow disk stretches the ten seconds for unreadable sectors | fixed |
| [A44](A44.md) | One flipped bit hides a payment on a disk that has lost its superblock | fixed |
| [A45](A45.md) | A damaged directory of another founding is taken for blank | fixed |
| [A46](A46.md) | A replica forgets a promise that its stamp shows | fixed |
| [A50](A50.md) | `recover` keeps the payment of a copy that extends an idle cluster's log | fixed |
| [A51](A51.md) | Another cluster's disk is written to, if that cluster sends to its address | fixed |
| [A52](A52.md) | A replica whose machine has just come up can miss the grace period through its peers' redial | fixed |
| [A53](A53.md) | A copy at the same addresses drops a payment that no disk yet shows to be committed | fixed |
| [A54](A54.md) | Replacing the CA counts as two changes of environment | fixed |
| [A55](A55.md) | After one change of addresses, a replica that crashed before it wrote its note is taken for a copy | fixed |
| [A56](A56.md) | After two changes of addresses, four replicas with their own disks may not start | **open, tried and failed** |
| [A57](A57.md) | Earlier builds of wire version 11 keep closing their connections from a newer one | fixed |
| [A58](A58.md) | One sector from another founding makes a real disk look like a copy's | fixed |
| [A60](A60.md) | A recovery inherits the views of an abandoned plan, and the next one refuses sound disks | fixed |
| [A61](A61.md) | A restore to a point vouches for entries that an earlier recovery could not | fixed |
| [A62](A62.md) | A salvage of replaced disks says that nothing is lost, if its store missed the restore | fixed |
| [A63](A63.md) | A disk with no superblock cannot be salvaged once a recovery has been abandoned on it | fixed |
| [A64](A64.md) | Two restores from different stores make two clusters that never notice each other | fixed |
| [A65](A65.md) | Two restores of the same log from different stores share an incarnation | fixed |
| [A66](A66.md) | A cluster that an older release restored can be stopped by its own restore | fixed |
| [A67](A67.md) | A recovery without a proof closes an open ledger that has been idle since an earlier recovery | fixed |
| [A85](A85.md) | `recover` and a salvage drop a payment that only a copy's later view lacks, and claim a proof | fixed |
| [A95](A95.md) | After one change of addresses, a rolled-back note makes a real disk look like a copy's | fixed |
| [A96](A96.md) | `recover` and salvage kept an abandoned payment in place of a committed one in the overflow area | fixed |
| [A97](A97.md) | `recover` refused a disk whose superblock remembers trouble with the archive | fixed |
| [A98](A98.md) | A crash while the directory's mark changes lets stray sectors claim the directory | fixed |
| [A100](A100.md) | `recover` overwrites an abandoned block with no report and no copy | fixed |
| [A101](A101.md) | An overflow area from before a recovery made a second recovery lose all that followed the first | fixed |
| [A102](A102.md) | Running the level 2 release erases the superblock's record of a change of addresses | fixed |
| [A103](A103.md) | A copy with no payment of its own drops a real one if fewer than three holders start | fixed |
| [A104](A104.md) | With three replicas, an old disk beside an empty one can start a view a second time | fixed |
| [A105](A105.md) | Keeping a lone tail commits a payment that only a copy took | fixed |
| [A106](A106.md) | A read misses a payment that a restarted backup has already shown | fixed |
| [A107](A107.md) | A replica that stayed up does not report the commit point that it has recorded | fixed |
| [A108](A108.md) | A dropped tail on a silent replica holds up a view beside an empty disk | fixed |
| [A109](A109.md) | A refused raise comes back, and stops the replicas that went back a release | fixed |
| [A115](A115.md) | A second recovery vouches for entries that the first could not | fixed |
| [A116](A116.md) | `recover` gives up all that an earlier recovery's cluster has archived, and can say PROVEN | fixed |
| [A117](A117.md) | `recover` gives up archived payments if the disks have committed as many others | fixed |
| [A118](A118.md) | A lost payment can be returned if a recovery kept another entry in its position | fixed |
| [A119](A119.md) | Giving the CA a new key under the same name counts as two changes of environment | fixed |
| [A120](A120.md) | `recover` still gives up what an earlier recovery's cluster has archived, if that log is not the longer | fixed |
| [A121](A121.md) | `recover` gives up archived payments if a copy's disks have pruned their place | fixed |
| [A122](A122.md) | A stale block in the overflow area hides a damaged one that `recover` could have spliced | fixed |
| [A123](A123.md) | `recover` gives up archived payments, and says PROVEN, if it cannot read the disks' hash | fixed |
| [A124](A124.md) | One of `recover`'s refusals hides another, and `--no-archive` then gives up both | fixed |
| [A125](A125.md) | `recover` overwrites a damaged block with no report and no copy | fixed |
| [A130](A130.md) | One flipped bit in an overflow area hid the payments in its block | fixed |
| [A131](A131.md) | One flipped bit in a header still hid a block of an overflow area | fixed |
| [A132](A132.md) | An abandoned block in the log hid a damaged one of the overflow area | fixed |
| [A133](A133.md) | The offline tools left out vouched blocks whose headers were destroyed | fixed |
| [A134](A134.md) | Two flipped bits in an overflow area made `recover` write at an offset of petabytes | fixed |
| [A135](A135.md) | The offline tools lost a block that was misdirected within an overflow area | fixed |
| [A136](A136.md) | Damage to both the header and the padding still hid a block of an overflow area | fixed |
| [A145](A145.md) | A voter with a full disk can keep every view from forming | fixed |
| [A146](A146.md) | An empty replica that has skipped to a checkpoint holds up a cold start | fixed |
| [A147](A147.md) | One change of addresses holds up a cold start beside a rebuilt replica | fixed |
| [A148](A148.md) | A voter with a full disk never counts once its log ends in pruned history | fixed |
| [A149](A149.md) | A rebuilt replica counts before it has heard of the old addresses | fixed |
| [A160](A160.md) | A bank's feed never gets past a first page that takes longer than the deadline | fixed |
| [A161](A161.md) | A payment is shown when fewer than four disks have recorded its commit | fixed |
| [A162](A162.md) | A copy's payment replaces one that full disks have vouched for | fixed |
| [A163](A163.md) | A copy's payment replaces one that an earlier release has acknowledged | fixed |
| [A164](A164.md) | Below level 3, reads stop if a backup dies beside two full disks | fixed |
| [A165](A165.md) | On slow disks, one primary after another resigns while its commit is being recorded | fixed |
| [A166](A166.md) | A superblock can have no room for the commit point that it vouches for | fixed |
| [A170](A170.md) | On slow disks, recording every commit breaks flow control's limits | fixed |
| [A171](A171.md) | One bank no longer fills the pipeline between distant sites | fixed |
| [A175](A175.md) | A peer's checkpoint shows a payment that too few have recorded | fixed |
| [A176](A176.md) | The simulator took a disk for sound while faults were waiting for its superblock | fixed |
| [A177](A177.md) | Four replicas wait if three faults on one disk may hide a superblock | **open, proved impossible** |
| [A178](A178.md) | A note from before a rebuild makes a real disk look like a copy's | **open, untouched** |
| [A179](A179.md) | The simulator's start after a disaster does not count a disk that may hide a superblock | fixed |
| [A180](A180.md) | A payment between sites takes two round trips, or three, where it took one | fixed |
| [A181](A181.md) | A cold start of four waits if one of them has an idle copy's disk | fixed by a change of the promise; the start still waits |
| [A182](A182.md) | A copy's disk that has lost its superblock is overwritten | fixed |
| [A185](A185.md) | `recover` gives up archived payments for the disks of a copy that was itself recovered | fixed |
| [A186](A186.md) | `recover` gives up its own cluster's archived payments if it is run again on snapshots | fixed |
| [A187](A187.md) | With `--unchecked`, `recover` compares the archive with a disk whose log it does not keep | fixed |
| [A188](A188.md) | `recover` drops a payment that full disks have recorded as committed | fixed |
| [A189](A189.md) | After `recover`, a refused raise still stops the replicas that went back a release | fixed |
| [A190](A190.md) | A second recovery stops for good if a407ea2a ran the first one's cluster | fixed |
| [A191](A191.md) | `recover` gives up archived payments for a recovered copy that wrote to the real store | fixed |
| [A192](A192.md) | One disk that has run lets `recover` give its plan to snapshots of the others | fixed |
| [A193](A193.md) | After `recover`, a damaged raise still stops the replicas that went back a release | fixed |
| [A194](A194.md) | `recover` keeps a copy's log if it is the longer of two in the real store | fixed |
| [A195](A195.md) | `recover` gives up payments that the archive has only in a checkpoint | fixed |
| [A196](A196.md) | `recover` leaves a store unread, and does not say so | fixed |

| Bug | The archive and restoring | Status |
|---|---|---|
| [B1](B1.md) | A superseded cluster acknowledges payments each time it is restarted | fixed |
| [B2](B2.md) | `recover` revives a superseded cluster beside the restored one | fixed |
| [B3](B3.md) | `restore --yes` stops a running cluster with no warning | fixed |
| [B4](B4.md) | A replica never compares the store's log with its own | fixed |
| [B5](B5.md) | A restore that once failed leaves a plan that is later carried out unasked | fixed |
| [B6](B6.md) | `archive verify` passes a damaged store, and `restore --yes` drops whole epochs | fixed |
| [B7](B7.md) | `--to-time` beyond a lagging archive's end drops earlier payments | fixed |
| [B8](B8.md) | The time that `mendlog log` prints for an entry misses that entry | fixed |
| [B9](B9.md) | A restore runs out of descriptors, and takes files that it cannot open for lost data | fixed |
| [B10](B10.md) | A restore takes an abandoned recovery for the ledger | fixed |
| [B11](B11.md) | A restore soon after `recover` drops archived entries | fixed |
| [B12](B12.md) | A restore that is run again makes old disks | fixed |
| [B13](B13.md) | A salvage restores a payment that was never committed, in an acknowledged one's position | fixed |
| [B14](B14.md) | A salvage fills a hole, and then drops the archived log after it | fixed |
| [B15](B15.md) | History is deleted on the strength of an old read-back | fixed |
| [B16](B16.md) | A store that is emptied at the end of a read-back counts as verified | fixed |
| [B17](B17.md) | A new store is called verified without an epoch's log | fixed |
| [B18](B18.md) | Six private directories are reported as one healthy store | fixed |
| [B19](B19.md) | A store that began as a copy is credited with the other's log | fixed |
| [B20](B20.md) | `--history all` leaves out old ID indexes | fixed |
| [B21](B21.md) | One lost origin object hides intact history | fixed |
| [B22](B22.md) | A restart forgets that an archived entry is lost | fixed |
| [B30](B30.md) | A cluster that was replaced while it was down takes payments until its store answers | fixed |
| [B31](B31.md) | Replaced disks that are recovered twice without the archive are not stopped | fixed |
| [B32](B32.md) | A restore accepts a recovered cluster's cursors among entries that the recovery gave up | fixed |
| [B33](B33.md) | A plan says that nothing is lost although old history has no copy | fixed |
| [B34](B34.md) | An interrupted restore hides the real log from the next plan | fixed |
| [B35](B35.md) | A directory that has run brings back the plan that once restored it | fixed |
| [B36](B36.md) | A rehearsal that is recovered without its superblocks becomes a real incarnation | fixed |
| [B40](B40.md) | Old disks take payments until the store first answers | fixed |
| [B41](B41.md) | A fork inside one of a copy's objects is hidden from a restore | fixed |
| [B42](B42.md) | A restore begins from a copy's checkpoint | fixed |
| [B43](B43.md) | A cluster on old disks goes on taking payments | fixed |
| [B44](B44.md) | A cluster that knows that its disks may be old answers reads | fixed |
| [B45](B45.md) | One replica's memory of a mended loss stops a healthy cluster | fixed |
| [B46](B46.md) | The way out of the halt on old disks does not work for a lone replica | fixed |
| [B50](B50.md) | A start deletes a directory named `replay`, wherever `--data` points | fixed |
| [B51](B51.md) | A warning about a lost index never ends, and says that no entry is lost | fixed |
| [B52](B52.md) | Two tests of the archive fail on an overloaded machine | fixed |
| [B60](B60.md) | Restores that run at once and are cut short make a cluster that never forms a view | fixed |
| [B61](B61.md) | A restore to a point takes an abandoned recovery for the ledger, with no warning | fixed |
| [B62](B62.md) | A restore to a point keeps a copy's log, although the real disks were given | fixed |
| [B63](B63.md) | A salvage of replaced disks says that nothing is lost | fixed |
| [B64](B64.md) | Disks that missed a restore make a second cluster if they are salvaged without the archive | fixed |
| [B65](B65.md) | An entry that is intact in a damaged archived block is called lost | fixed |
| [B67](B67.md) | Intact entries are called lost after 4,000 blocks with no header | fixed |
| [B68](B68.md) | A replay from position 1 needs room for the whole log | fixed |
| [B69](B69.md) | Payments wait for the archive if every replica has lost its checkpoints | **open, proved impossible** |
| [B70](B70.md) | A scripted restore reads all history, unasked | fixed |
| [B71](B71.md) | Old disks are never noticed if they start from a block that the real cluster dropped | fixed |
| [B72](B72.md) | A replica that misses the cold start lets old disks take payments | fixed |
| [B73](B73.md) | Two replicas that start together beside a forked store halt a running cluster | fixed by a change of the promise; the start still waits |
| [B74](B74.md) | A restore from two stores that hold different logs takes the first, with no warning | fixed |
| [B75](B75.md) | A restore drops whole epochs with no warning if their manifest is all that is left | fixed |
| [B76](B76.md) | `archive verify` passes a store from which the ledger cannot be restored | fixed |
| [B77](B77.md) | A salvage gives up intact entries after 24 blocks with no header | fixed |
| [B78](B78.md) | A restore stops at a block that both stores have damaged, although its entries are intact | fixed |
| [B79](B79.md) | One damaged object or one wrong read hides that two stores hold different logs | fixed |
| [B80](B80.md) | A restore drops, with no warning, payments in a store that an earlier restore never saw | fixed |
| [B81](B81.md) | `archive verify` passes two stores that two clusters are writing under different incarnations | fixed |
| [B82](B82.md) | One wrong answer from a store makes a replica with no manifest replay the whole log | fixed |
| [B83](B83.md) | Two small lost objects make a whole store of intact payments unrestorable | fixed |
| [B84](B84.md) | One lost origin makes a restore drop another incarnation's payments with no warning | fixed |
| [B85](B85.md) | `archive identify` with the wrong geometry makes a restore short, with no warning | fixed |
| [B90](B90.md) | A restore to a point keeps a copy's entry in the place of an acknowledged payment, with no warning | fixed |
| [B91](B91.md) | One lost object makes a restore keep a copy's log, with no warning | fixed |
| [B92](B92.md) | A copy that wrote to the store and was then recovered hides the real log | fixed |
| [B93](B93.md) | Damage just at the target hides another log from a restore to a point | fixed |
| [B94](B94.md) | One damaged object makes `archive verify` pass a store whose newest incarnation was abandoned | fixed |
| [B95](B95.md) | `--from-incarnation` drops a later incarnation's payments with no warning if its origin is lost | fixed |
| [B96](B96.md) | A restore from two stores trusts the first one's geometry | fixed |
| [B97](B97.md) | A store that garbles markers or manifests for a while makes a replica replay the whole log | fixed |
| [B98](B98.md) | A salvage says that nothing is lost, and leaves history on the old disks alone | fixed |
| [B99](B99.md) | A recovered copy hides the real log if the fork has no record | fixed |
| [B100](B100.md) | A restore to an early point misses a fork just before it | fixed |
| [B101](B101.md) | A larger new cluster's `--peers` hide that the old one cannot be reached | fixed |
| [B102](B102.md) | A restore that leaves the history unread can keep a copy's log | fixed |
| [B103](B103.md) | `restore --yes` takes a stopped replica for unreachable if its name has an IPv6 address too | fixed |
| [B104](B104.md) | A restore to a point says nothing of disks that it could not compare | fixed |
| [B105](B105.md) | A restore cannot skip a search that takes days | fixed |
| [B106](B106.md) | A restore to a point does not compare the disks if the archive has lost one block | fixed |
| [B107](B107.md) | A rebuilt replica downloads the whole archive before it prunes again | fixed |

| Bug | Wrong answers | Status |
|---|---|---|
| [C1](C1.md) | A hold carries a bank past its net debit cap | fixed |
| [C2](C2.md) | Python's `close()` reports payments that moved money as never sent | fixed |
| [C3](C3.md) | `import` pays one of two identical lines twice, and never runs some new lines | fixed |
| [C4](C4.md) | `import` pays a line that was cut short, and an unclosed quote swallows lines | fixed |
| [C5](C5.md) | After the ID window, `import`'s advice pays the whole file again | fixed |
| [C6](C6.md) | A time with a fraction and an offset is read as UTC | fixed |
| [C7](C7.md) | `post` settles an intermediary's outgoing hold instead of asking which | fixed |
| [C8](C8.md) | `post`, `void` and `return` with `--id`, run again, say that there is nothing to act on | fixed |
| [C9](C9.md) | `resubmit`, `--id` and `import` report a paid payment as refused | fixed |
| [C10](C10.md) | Exit codes 1 and 3 say that nothing moved, after it did | fixed |
| [C11](C11.md) | The Rust client takes a broken TLS session for proof that a control did not run | fixed |
| [C12](C12.md) | After a restore, `return --position` returns another bank's payment | fixed |
| [C13](C13.md) | The advice to send every payment again after a restore pays an invoice twice | fixed |
| [C14](C14.md) | After a restore is redone, banks are told to undo everything that they have ever read | fixed |
| [C15](C15.md) | `log --follow` advises going on from a position that was given up | fixed |
| [C16](C16.md) | A large read of accounts shows half a request | fixed |
| [C17](C17.md) | A raise of the level is reported as not logged, and takes effect | fixed |
| [C18](C18.md) | A stopped replica's old clock reading counted for ever | fixed |
| [C19](C19.md) | A hold expires early after the primary is suspended | fixed |
| [C20](C20.md) | Three clocks that were wrong for four seconds stopped the ledger's time for weeks | fixed |
| [C30](C30.md) | Python says that nothing ran after a final error, although an earlier attempt may have | fixed |
| [C31](C31.md) | Python reads a query's time in seconds as 1970, and finds nothing | fixed |
| [C32](C32.md) | `lookup` with a range of time says that there is no such transfer | fixed |
| [C33](C33.md) | One bank's expiring holds still stall every bank | fixed |
| [C34](C34.md) | `return --position` ignores `--sender` | fixed |
| [C35](C35.md) | Near a stall, one bank's expiries make another bank's late | fixed |

| Bug | One bank against the others | Status |
|---|---|---|
| [D1](D1.md) | Errors that are not read use up a replica's memory | fixed |
| [D2](D2.md) | A bank opens another bank's account numbers | fixed |
| [D3](D3.md) | The hash seed follows from the logged boot ID | fixed |
| [D4](D4.md) | One bank's transfers outgrow every replica's memory | fixed |
| [D5](D5.md) | One bank's old transfer IDs delay every payment | fixed |
| [D6](D6.md) | One dishonest replica can collect a quorum of receipt keys | fixed |
| [D7](D7.md) | A flood of holds raises an honest bank's p99 | fixed |
| [D8](D8.md) | `GetStatus` shows banks the archive's addresses and errors | fixed |
| [D11](D11.md) | The bound on the ID window refused loads that the sizing guide supports | fixed |
| [D12](D12.md) | One bank could block rolling restarts for a day | fixed |
| [D13](D13.md) | A flood of requests with 999 transfers still stalled every bank | fixed |
| [D14](D14.md) | Machines that slept together refused holds until they were restarted | fixed |
| [D15](D15.md) | One broken link made a replica point to `recover` | fixed |
| [D16](D16.md) | Holding back bulk requests cost throughput under overload | fixed |
| [D17](D17.md) | A retry waited while all its old IDs were looked up again | fixed |
| [D20](D20.md) | One bank's flood gets the busiest honest bank refused | fixed |
| [D21](D21.md) | A primary with more memory let banks outgrow the other replicas' | fixed |
| [D22](D22.md) | Floods from several banks still stalled every bank | fixed |
| [D23](D23.md) | Five more attacks raise an honest bank's p99 above 50 ms | fixed |
| [D24](D24.md) | The status of a cluster on old disks shows banks a store's address | fixed |
| [D25](D25.md) | One bank's one-line statements delay other banks' reads | fixed |
| [D26](D26.md) | Floods that are in flight together still stall every bank | fixed |
| [D27](D27.md) | No handshake from an address finishes while that address keeps the queue full | fixed |
| [D28](D28.md) | The metrics do not name every bank in a flood of idle connections | fixed |

| Bug | Outages, and what the operator is told | Status |
|---|---|---|
| [E1](E1.md) | One replica with an unmounted store stops all payments | fixed |
| [E2](E2.md) | Abandoned searches of the archive block all old reads | fixed |
| [E3](E3.md) | Disks that filled during an outage of the archive stayed full after it ended | fixed |
| [E4](E4.md) | After a restart on full disks, reads stopped | fixed |
| [E5](E5.md) | Reads stopped with two full disks and a dead primary, or when three restarted on full disks | fixed |
| [E6](E6.md) | Running out of inodes stops reads | fixed |
| [E7](E7.md) | A restored cluster refuses writes for good after one bad archived block | fixed |
| [E8](E8.md) | Lost manifests beside one empty or dead store keep the cluster down | fixed |
| [E9](E9.md) | One bad archived index block hides intact entries | fixed |
| [E10](E10.md) | A store that refuses writes is never read | fixed |
| [E11](E11.md) | Two answers that are on the local disk wait for the archive | fixed |
| [E12](E12.md) | Four replicas never serve if one is behind on a slow link | fixed |
| [E13](E13.md) | With io_uring on ext4, a stalled device blocks the driver | fixed |
| [E14](E14.md) | `status --wait` said that a replica could be spared when two could not acknowledge | fixed |
| [E15](E15.md) | An outage during a rebuild paged nobody, and an idle replica silenced the page for a lagging archive | fixed |
| [E16](E16.md) | An unreadable receipt key, or a typo in the deny list, keeps a replica down | fixed |
| [E17](E17.md) | A disk that is mounted under a running replica is not noticed | fixed |
| [E18](E18.md) | A wrong disk is blamed on the archive, and the advice is to restore | fixed |
| [E19](E19.md) | With four replicas and two slow clocks, dated payments are refused and holds do not expire | fixed where the time can be known; otherwise the expiry waits, and the status says why |
| [E20](E20.md) | With a low limit on open files, all six replicas hang | fixed |
| [E21](E21.md) | A long `--linger` makes every read depose the primary | fixed |
| [E22](E22.md) | At the limit on threads, one request aborts replicas | fixed |
| [E23](E23.md) | One stray object stops pruning, or exhausts the memory of a restore | fixed |
| [E24](E24.md) | The Java client can get a second thread, and then stops for good | fixed |
| [E25](E25.md) | One mistyped address stops the Java client's failover | fixed |
| [E26](E26.md) | Two ordinary Python programs hang | fixed |
| [E27](E27.md) | A stalled name server outlasts Python's deadline | fixed |
| [E28](E28.md) | `resolve` never ends once an ID has left the window | fixed |
| [E29](E29.md) | In Rust, one caller's malformed return fails other callers' payments | fixed |
| [E30](E30.md) | As JSON, 10,000 controls or returns are refused as too many | fixed |
| [E31](E31.md) | `bench` cannot finish its closing look-ups, and calls correct refusals a bug | fixed |
| [E40](E40.md) | A read of the log that is refused slowly outlasts its deadline | fixed |
| [E41](E41.md) | A search that finds many pruned entries inside the ID window never finishes | fixed |
| [E42](E42.md) | A flood of invalid calls is read at full speed | fixed |
| [E43](E43.md) | A stale copy of the deny list lets a denied bank back in | fixed |
| [E44](E44.md) | A rolled-back disk and an unusable deny list let a denied bank back in | fixed |
| [E45](E45.md) | A replica overwrites the copy of the deny list in another ledger's directory | fixed |
| [E46](E46.md) | `recover` and salvage dropped a committed payment that was intact in an overflow area | fixed |
| [E47](E47.md) | A replica ignored its own overflow area in a view change | fixed |
| [E48](E48.md) | A disk that had vouched in a copy of the cluster brought in the copy's payments | fixed |
| [E55](E55.md) | A file whose read hangs stops every revocation and expiry | fixed |
| [E56](E56.md) | A limit on the size of files kills a replica | fixed |
| [E57](E57.md) | A panic leaves a replica running without one thread, if nobody reads its log | fixed |
| [E58](E58.md) | At the limit on threads, a replica aborts when it first catches up | fixed |
| [E59](E59.md) | A file that claims a huge length takes minutes to delete | fixed |
| [E60](E60.md) | An unusable `ca=` file of a store keeps a replica down | fixed |
| [E61](E61.md) | `mendlog scrub` passes a replica whose rebuild is stuck | fixed |
| [E62](E62.md) | A replica that waits for its peers reports a full disk | fixed |
| [E63](E63.md) | The status names `recover` whenever there is no view | fixed |
| [E64](E64.md) | A lost index that cannot be recomputed stops the archive's scrub, and hides lost entries | fixed |
| [E65](E65.md) | After one read of the deny list hangs, no later list takes effect | fixed |
| [E66](E66.md) | A deny list or a store's `ca=` file whose read hangs keeps a replica down | fixed |
| [E67](E67.md) | `mendlog scrub` passes an empty replica that has no view to rebuild from | fixed |
| [E68](E68.md) | Two machines whose monotonic and wall clocks both gain expire a hold early | fixed |
| [E69](E69.md) | A store's credentials file whose read hangs stops its archiving until a restart | fixed |
| [E70](E70.md) | A first start fails if the deny list takes five seconds to read | fixed |
| [E71](E71.md) | A restart forgets the blocks that a scrub skipped | fixed |
| [E72](E72.md) | A primary whose monotonic clock gains expires a hold early | fixed |
| [E73](E73.md) | Three replicas cannot mend their superblocks if a fourth restarts | **open, proved impossible** |
| [E74](E74.md) | A look-up of an old hold gets `UNAVAILABLE` although the archive answers | **open, partly fixed** |
| [E75](E75.md) | With a `--reserve` below 32 MiB, reads stopped on full disks | **open, partly fixed** |
| [E76](E76.md) | Full disks that missed the raise stopped reads at level 3 | fixed |
| [E77](E77.md) | Disks that filled during a state transfer never counted after a restart | fixed |
| [E78](E78.md) | Reads stopped beside two full disks if the primary died as it acknowledged the raise | fixed |
| [E95](E95.md) | Three replicas give up their unreadable superblocks together | fixed |
| [E100](E100.md) | A look-up of many pruned IDs in the window never finishes | fixed |
| [E101](E101.md) | A caller's unfinished statements make the replica forget its search | fixed |
| [E102](E102.md) | A quiet bank's feed does not get past its first page on slow disks | fixed |
| [E105](E105.md) | A full replica that had fallen behind held each read for four seconds | fixed |
| [E106](E106.md) | A damaged byte in a header still hid the last block of an overflow area | fixed |
| [E107](E107.md) | An overflow area that could not be read was taken for an empty one | fixed |
| [E108](E108.md) | A panic still left the first process of a container running, if nobody read its log | fixed |
| [E109](E109.md) | The offline tools dropped a last block whose header had only its hash left | fixed |
| [E110](E110.md) | With no superblock, a damaged hash lost the last batch although its entries were intact | fixed |
| [E111](E111.md) | A recovery's backup lacked a dropped block of the overflow area | fixed |
| [E112](E112.md) | The offline tools ignored an intact overflow area on a disk with no superblock and no log | fixed |
| [E113](E113.md) | An unproven recovery joined a dropped block to a log that it never followed | fixed |
| [E114](E114.md) | Three replicas stayed stopped after a lost entry's bytes were put back | fixed |
| [E115](E115.md) | One old disk of three stopped the cluster, and the status blamed a sound replica | fixed; the start still waits, and one command ends that |
| [E116](E116.md) | Reads stop on a full disk that has lost the only checkpoint | **open, partly fixed** |
| [E117](E117.md) | Payments wait for the archive if they need a replica whose last hash nobody has kept | **open, tried and failed** |
| [E118](E118.md) | A slow founding advises `mendlog recover` | fixed |
| [E119](E119.md) | Reads can stop when all six disks fill under load | fixed |

| Bug | Found by checking the promises | Status |
|---|---|---|
| [F1](F1.md) | Ordinary reads of old history overload a replica, although the archive is healthy | fixed |
| [F2](F2.md) | With TLS, the Java client's failover delayed its own deadlines | fixed |
| [F3](F3.md) | A replica that restarted with no room at all never pruned | fixed |
| [F4](F4.md) | `recover` does not report abandoned blocks from before the furthest commit point | fixed |
| [F5](F5.md) | A burst of old reads is told that the archive is out of reach | fixed |
| [F6](F6.md) | Full batches take more memory than the budget allows | fixed |
| [F7](F7.md) | A late retry is refused while writes are, if its client has been idle for an ID window | fixed |
| [F8](F8.md) | Returning memory to the system silences the primary for as long as its backups wait | fixed |
| [F9](F9.md) | The sizes of a transfer on disk leave out its date | fixed |
| [F10](F10.md) | Every replica refuses a late retry if only the primary cannot use the archive | **open, partly fixed** |
| [F11](F11.md) | A store that is emptied slowly counts as verified without its old history | fixed |
| [F12](F12.md) | One bank's flood of holds raises an honest bank's p99 above 50 ms | fixed |
| [F25](F25.md) | The process tests starve each other when the machine's host is busy | fixed |

| Bug | Found by reviewing imports and clocks | Status |
|---|---|---|
| [G10](G10.md) | A bank and the operator who run different files at once can both pay a shared ID | fixed |
| [G11](G11.md) | An altered file is paid again if its first run left no visible marker | fixed |
| [G12](G12.md) | Fast clocks that join a cold start late expire holds without a wait | fixed |
| [G20](G20.md) | A version 7 ID that was dated ahead below level 4 is paid twice by `pay` | fixed |
| [G21](G21.md) | An ID that was dated over 15 hours ahead below level 4 can be paid again around that date | fixed |
| [G22](G22.md) | A refused repeat hides its payment from `lookup` | fixed |
| [G23](G23.md) | `lookup` misses a version 7 ID whose date was let in by `AllowDates` | fixed |
| [G24](G24.md) | A download from a copy of a store lets every replica prune history that the store has damaged | fixed |
| [G25](G25.md) | An old statement is empty if it is asked to end at a note | fixed |

| Bug | Found by seeds at level 4 | Status |
|---|---|---|
| [H30](H30.md) | One unreadable table stops a restore | fixed |
| [H31](H31.md) | After a cold start, a write is told of an overload instead of a lost entry | fixed |
| [H32](H32.md) | `recover` refuses a sound disk that stopped just after a checkpoint | fixed |
| [H33](H33.md) | A full disk that has vouched for a view can panic after a restart | fixed |
| [H35](H35.md) | `recover` can ask for `--branch` although there is one log | fixed |
| [H36](H36.md) | A plan from disks of just after a recovery can omit a store that was left out | fixed |

| Bug | Found by reviews of the planner and of cold starts | Status |
|---|---|---|
| [H10](H10.md) | A cursor from a fork of an earlier incarnation is accepted | fixed |
| [H11](H11.md) | `archive verify` fails on a fork that was given up on purpose | fixed |
| [H12](H12.md) | A restore from pruned disks keeps nothing without their store | fixed |
| [H13](H13.md) | A restore that joins two sites ignores the other's recovery in place | fixed |
| [H14](H14.md) | An undo without an archive silently loses the undone cluster's payments | fixed |
| [H15](H15.md) | A restore takes a copy of a store for the store | fixed |
| [H16](H16.md) | An earlier cluster's addresses pass for those of a running one | fixed |
| [H17](H17.md) | A plan can show the wrong "from incarnation" | fixed |
| [H18](H18.md) | A second recovery, from copies made before the first, gives no warning | fixed |
| [H20](H20.md) | A restart ends a wait for a log, and loses the payments of a holder that is down | fixed |
| [H21](H21.md) | A replica that missed a cold start can make the running cluster wait for a store | **open, untouched** |
| [H50](H50.md) | A plan that is resumed without its disks still calls them witnesses | fixed |
| [H51](H51.md) | An unfinished restore takes the old cluster off the next list | fixed |
| [H52](H52.md) | A replaced cluster stays off the list although its disk has gone on | fixed |
| [H53](H53.md) | A restore from a mirror at the same URL leaves the old cluster free to start | fixed |
| [H54](H54.md) | Addresses that a running cluster has left show that it has stopped | fixed |
| [H55](H55.md) | A loopback client address shows that an unreachable replica has stopped | fixed |
| [H56](H56.md) | After a hole, a plan keeps one cluster's log under another's name | fixed |
| [H57](H57.md) | A plan that stops at a hole gives up payments that it does not list | fixed |

| Bug | Found in the level 4 release | Status |
|---|---|---|
| [K1](K1.md) | Two old disks start before the holders | fixed |
| [K2](K2.md) | A reboot onto the old volumes loses payments | fixed |
| [K3](K3.md) | Machines that a cluster has left form a second ledger | fixed |
| [K4](K4.md) | `restore --yes` from directories that the cluster has left loses payments | fixed |
| [K5](K5.md) | A waived store returns after a recovery, and its payments stay lost | fixed |
| [K6](K6.md) | A store that is added after a recovery has payments that stay lost | fixed |
| [K7](K7.md) | A restored ledger opens without a store's payments | fixed |
| [K8](K8.md) | A store without its incarnations' keys hides payments | fixed |
| [K9](K9.md) | A store's backup vouches for old disks | fixed |
| [K10](K10.md) | An unmounted store passes for a new one | fixed |
| [K11](K11.md) | Standbys with a copy's disks serve its ledger | fixed |
| [K12](K12.md) | Retired machines form a second cluster | fixed |
| [K13](K13.md) | Four disks of another ledger serve it | fixed |
| [K14](K14.md) | A wrong waiver or `--gone` leaves two ledgers | fixed |
| [K15](K15.md) | A plan cannot know of a cluster that left no trace in its sources | fixed |
| [K16](K16.md) | Two sites fill one plan, and both pay | fixed |
| [K17](K17.md) | An unmounted disk ends a wait | fixed |
| [K18](K18.md) | A restore from pruned disks beside a new store keeps nothing | fixed |
| [K19](K19.md) | A restore from the archive alone lacks what the stores lagged | a limit |
| [K20](K20.md) | Clones of two replicas form a second majority | fixed |
| [K21](K21.md) | A plan does not list a standby that only a checkpoint names | fixed |
| [K22](K22.md) | A recovery that may have lost payments takes new ones at once | fixed |
| [K23](K23.md) | Below level 4, a cold start does not know of a store that its settings leave out | fixed |
| [K24](K24.md) | A random ID is paid again under a new date | fixed |
| [K25](K25.md) | An ID from before a raise is paid again | fixed |
| [K26](K26.md) | A bank and the operator each pay one ID | fixed |
| [K27](K27.md) | An earlier release's `import`, or a false `--never-imported`, pays an altered line again | fixed |
| [K28](K28.md) | A ledger that has not been raised pays an ID again | fixed |
| [K29](K29.md) | The receipt of a payment that was given up verifies | fixed |
| [K30](K30.md) | A refusal that a restore gave up no longer holds its ID | open |
| [K31](K31.md) | A restore undoes a denial in silence | fixed |
| [K32](K32.md) | Clocks that are hours fast at a restart expire holds | open |
| [K33](K33.md) | One running clone makes a read between distant sites stale | fixed |
| [K35](K35.md) | A store that fills gets a hole, and is called damaged | fixed |
| [K36](K36.md) | `archive verify` fails after `--branch` | fixed |
| [K37](K37.md) | `archive verify` fails for good if entries turn up after `open` | fixed |
| [K38](K38.md) | `DATA_LOSS` shows while the only copy's replica waits for its superblock | fixed |
| [K39](K39.md) | `archive verify` calls sound log blocks damaged if their index is lost | fixed |
| [K40](K40.md) | An older replica says that a posted hold is not found | fixed |
| [K41](K41.md) | An ID of 128 random bits can be refused as too old | a limit that was chosen |
| [K42](K42.md) | Just after a raise from level 3, an operator's transfer has no author | fixed |
| [K43](K43.md) | Retired members' keys can sign a false receipt | fixed |
| [K44](K44.md) | A copy from before level 4 holds a receipt key that is in use | fixed |
| [K45](K45.md) | Clients believe a replica's certificate after it is denied | open |
| [K46](K46.md) | A starting replica knows no logged denial | a limit of the design |
| [K47](K47.md) | A deny list in another encoding denies nobody | fixed |
| [K48](K48.md) | Whoever can read the log can forge a return | fixed |
| [K49](K49.md) | Within the default limits, a bank could use up what all banks share | fixed |
| [K51](K51.md) | Banks' caps are shown without a certificate | fixed |
| [K52](K52.md) | A connection outlives its intermediate certificate | fixed |
| [K54](K54.md) | Replicas with no fault refuse calls | fixed |
| [K55](K55.md) | A member that missed replacements cannot find the successors | fixed |
| [K56](K56.md) | An empty successor cannot be the fourth voter | fixed |
| [K57](K57.md) | A copy's disk on a standby holds up a cold start | open |
| [K58](K58.md) | One replica with the wrong store halts a cold start | open |
| [K59](K59.md) | `open` is refused until a restart if a peer with other stores has gone | fixed |
| [K60](K60.md) | A hold that wrong clocks refuse delays its client's payments | fixed |
| [K61](K61.md) | Ten banks' overdue holds stop payments while the flushes have stopped | fixed |
| [K62](K62.md) | A renewal that drops a host raises no alert | fixed |
| [K63](K63.md) | On an upgraded ledger, a payment with a given ID needs the archive | fixed |
| [K64](K64.md) | IDs that are kept for good can keep a small disk full | fixed |
| [K65](K65.md) | A Rust payment panics its caller if the client's runtime shuts down | fixed |
| [K66](K66.md) | A clock before 1970 aborts a replica that has TLS | fixed |
| [K67](K67.md) | A crowded primary keeps the lead | fixed |
| [K68](K68.md) | An export writes nothing during faults | fixed |
| [K69](K69.md) | A disk that a recovery left out is written to | fixed |
| [K75](K75.md) | Primaries lose their quorum with no fault | fixed |
| [K102](K102.md) | A restarted replica acks before it holds the committed log | fixed |
| [K106](K106.md) | `accept-disks` gives up a store that nobody read | fixed |
| [K108](K108.md) | An approval's hash leaves out attachments | fixed |
| [K110](K110.md) | Without watermarks, too many old disks lose payments | a limit |
| [K111](K111.md) | Below level 5, a consent to a loss covers later losses | fixed |
| [K130](K130.md) | A replica that is catching up reports blocks as lost | fixed |
| [L1](L1.md) | A standby and one proposal make every later checkpoint unloadable | fixed |
| [L2](L2.md) | Three replicas drop acknowledged payments beside one old disk | fixed |
| [L3](L3.md) | Reads stop under a primary that has a gap and a full disk | fixed |
| [L4](L4.md) | One full disk makes a start of four wait for a healthy store | fixed |
| [L5](L5.md) | The retry of a paid request is refused as "the disks are full" | fixed |
| [M1](M1.md) | A replacement store stays "dropped" | fixed |
| [M2](M2.md) | `open` passes over a store that is unmounted | fixed |
| [M4](M4.md) | `archive drop` reports success before its proof | fixed |
| [M5](M5.md) | After the last store is dropped, a transfer is paid twice | fixed |
| [M6](M6.md) | A waived store that was unmounted never halts the cluster | fixed |
| [M7](M7.md) | After any `accept-loss`, a drop proves nothing about those epochs | fixed |
| [M8](M8.md) | `archive verify` passes a store that has lost all of a restored log | fixed |
| [M9](M9.md) | `archive repair` exits with 0 and leaves a run missing | fixed |
| [M10](M10.md) | The last store is dropped although standbys have pruned | fixed |
| [M11](M11.md) | After `accept-disks`, a feed skips payments | fixed |
| [M12](M12.md) | After `accept-disks`, two receipts verify at one position | fixed |
| [M13](M13.md) | A waived store at a new URL never halts the cluster | fixed |
| [M14](M14.md) | Folder objects make a bucket impossible to restore | fixed |
| [M15](M15.md) | A linked directory in a store hides its payments | fixed |
| [M16](M16.md) | Old disks serve beside a store whose listings lag | fixed |
| [M17](M17.md) | `lost+found` in a new store stops the cluster | fixed |
| [M18](M18.md) | The status calls a dead store current | fixed |
| [M19](M19.md) | A restart resets a dead store's lag | fixed |
| [N1](N1.md) | A proposal pays a forgotten ID again | fixed |
| [N2](N2.md) | An older replica drops the fields that it does not know | fixed |
| [N3](N3.md) | Another bank's penny hides an old payment | fixed |
| [N4](N4.md) | A refusal for a date too far ahead is forgotten, and then paid | fixed |
| [N5](N5.md) | A denied operator's proposal can be granted | fixed |
| [N6](N6.md) | `approval show` hides terms of what is being approved | fixed |
| [N7](N7.md) | The list of a payment's returns lacks their attachments | fixed |
| [N8](N8.md) | A receipt gives a false reason for a missing approval | fixed |
| [N9](N9.md) | Adding a `fund` line pays a `pay` line twice | fixed |
| [N10](N10.md) | Dropping the `id` column pays a file again under the same name | fixed |
| [N11](N11.md) | A repeated line is never paid after a killed import | fixed |
| [N12](N12.md) | `25,000 GBP` pays 25 | fixed |
| [N13](N13.md) | A fast clock uses up every line of an undated file | fixed |
| [N14](N14.md) | A closed quote is called open | fixed |
| [N15](N15.md) | One caller's payment fails those merged with it | fixed |
| [N16](N16.md) | A large request is unknown for ever | fixed |
| [N17](N17.md) | `post --sender` settles another sender's hold | fixed |
| [N18](N18.md) | The post of a listed hold has no reference | fixed |
| [N19](N19.md) | An open hold is called expired | fixed |
| [Q1](Q1.md) | A gateway pays a rejected UETR and hides the result, or pays a return twice | fixed |
| [Q2](Q2.md) | The payee's bank is told to credit EUR 999.99 for one cent | fixed |
| [Q3](Q3.md) | A return in yen is reported in euros | fixed |
| [Q4](Q4.md) | A pacs.004 names a UETR that the payer never used | fixed |
| [Q5](Q5.md) | Messages vanish in a restore | fixed |
| [Q6](Q6.md) | A running payee stays signed off | fixed |
| [Q7](Q7.md) | A settled payment's pacs.002 is not XML | fixed |
| [Q8](Q8.md) | Two inputs end a gateway's process | fixed |
| [Q9](Q9.md) | A pacs.008 for XDR 1000 moves 100 | fixed |
| [R1](R1.md) | `member replace` reports a replacement that never happened | fixed |
| [R2](R2.md) | `member add` takes the number of a voter that is down | fixed |
| [R3](R3.md) | A retired founder stops serving, and cannot be removed | fixed |
| [R4](R4.md) | No proof of a key is saved after a recovery has finished a replacement | fixed |
| [R5](R5.md) | `scrub` passes a replica that lacks committed payments | fixed |
| [T1](T1.md) | A failed flush, a restart and a power cut lose a payment | fixed |
| [T2](T2.md) | `scrub` reports a repair that the disk dropped | fixed |
| [T3](T3.md) | After a restart, requests before a lost entry get no first answer | fixed with an archive, and without one by a change of the promise |
| [T4](T4.md) | An unreadable receipt key is never mended | fixed |
| [T5](T5.md) | Passing read errors beside one old disk drop acknowledged payments | fixed |
| [T6](T6.md) | One failed listing ends a starting replica | fixed |
| [T7](T7.md) | One operator can deny so many replicas that nobody can undo it | fixed |
| [T8](T8.md) | One bad sector in a watermark file keeps its replica down | fixed |
| [T9](T9.md) | Objects count as archived although their flush failed | fixed |
| [T10](T10.md) | A watermark whose write hangs stops with no warning | fixed |
| [T11](T11.md) | A standby whose disk takes no writes is called whole | fixed |
| [T12](T12.md) | Nothing checks or mends the notes | fixed |
| [S121](S121.md) | Dropping a store strands the third anchor | fixed |
| [S122](S122.md) | A cluster that has lost both stores and kept its third anchor cannot start | fixed |
| [S31](S31.md) | The simulated operator gives a store another ledger's identity | fixed |
| [S71](S71.md) | A replica can panic when it gives up loading a damaged snapshot | fixed |
| [S70](S70.md) | Two crashes can destroy both copies of a note | fixed |
| [Z4](Z4.md) | `scrub` passes a note that cannot be read | fixed |
| [Z3](Z3.md) | A start that waits blames a start that never happened | fixed |
| [Y4](Y4.md) | A store's new CA is never read | fixed |
| [Y5](Y5.md) | A key that ends with a newline is called unreachable | fixed |
| [Y6](Y6.md) | A credentials file of environment variables is misread | fixed |
| [Y9](Y9.md) | A store with no hard links blames permissions | fixed |
| [Y10](Y10.md) | A file system that reports no size is called full | fixed |
| [Y3](Y3.md) | A store that throttles is called damaged | fixed |
| [T13](T13.md) | A store that has gone read-only is healthy, and lacks payments | fixed |
| [T14](T14.md) | A failed flush of a store's root is never repeated | fixed |
| [T15](T15.md) | The retry of a denial that ran is told that nothing was denied | fixed |
| [T16](T16.md) | One flipped bit makes a replica sign with another key | fixed |
| [T17](T17.md) | A restart ends the wait for a watermark | fixed |
| [T18](T18.md) | Writes stay refused after a lost entry has been repaired | fixed |
| [T20](T20.md) | An approval that searches the archive outlasts five seconds, and may never end | fixed |
| [U1](U1.md) | A return by ID pays back another payment | fixed |
| [U2](U2.md) | A late retry turns a paid payment's receipt into a refusal | fixed |
| [U3](U3.md) | A malformed UETR is paid under another, so the mended message pays again | fixed |
| [U4](U4.md) | An unchanged chain is called a conflict | fixed |
| [U5](U5.md) | A closed account is reported as already open | fixed |
| [U6](U6.md) | Python's feed swallows a callback's gRPC error | fixed |
| [U7](U7.md) | The commands deny transfers that exist | fixed |
| [U8](U8.md) | JSON takes points and exponents in some integers | fixed |
| [U9](U9.md) | A gateway runs on after a restore gave up payments that it reported as settled | fixed |
| [U10](U10.md) | After the window, the operator's own look-up misses a bank's payment | fixed |
| [U11](U11.md) | A bank's repeat of the operator's refused payment gets another answer | fixed |
| [U12](U12.md) | The gateways' step after a restore skips payments that still stand | fixed |
| [U14](U14.md) | The payee's gateway cannot return a weekend's payment after the ID window | fixed |
| [U15](U15.md) | After a restore, a gateway gives a new credit the name of one that was given up | fixed |
| [U16](U16.md) | Level 5 forgets the ID of an old hold that was open at the raise | fixed |
| [U17](U17.md) | A spreadsheet's save revives a refused line | fixed |
| [U18](U18.md) | The operator's transfer from an unopened account does not share its ID | fixed |
| [U19](U19.md) | An import calls the limit of undated IDs final | fixed |
| [U21](U21.md) | The console shows a paid payment only as "too old", and hangs on a note | fixed |
| [U22](U22.md) | Kept refusals block or misreport what a bank sends again | fixed |
| [U23](U23.md) | The operator's repeat of a passed-on UETR hides its second leg | fixed |
| [U24](U24.md) | `receipt get --keys` accuses an honest replica | fixed |
| [U25](U25.md) | The payee's gateway settles for an IBAN that is commented out | fixed |
| [U26](U26.md) | An imported post does not get its hold's reference | fixed |
| [U27](U27.md) | A bank pays again the operator's future-dated ID from before the raise | fixed |
| [U29](U29.md) | An upgraded gateway drops a result whose name the old one had used | fixed |
| [U30](U30.md) | A payee's gateway accepts after a restore what it had rejected as malformed | fixed |
| [U31](U31.md) | A grant that is retried after a restore runs another proposal | fixed |
| [U32](U32.md) | A gateway delivers a credit under a name that the bank was told to undo | fixed |
| [U33](U33.md) | After a restore, a spreadsheet's save revives a refused line | fixed |
| [U34](U34.md) | An import that outlasts a restore reports undone lines as paid | fixed |
| [U35](U35.md) | A refused line is paid once it is given a reference | fixed |
| [V1](V1.md) | A restore to a position keeps the payments of a restore that was undone | fixed |
| [V2](V2.md) | A log that was cut off hides the intact payments before a hole | fixed |
| [V3](V3.md) | `recover` leaves the only intact copy on a salvaged disk | fixed |
| [V4](V4.md) | A pruned proposal cannot be approved while the archive is down | open |
| [V5](V5.md) | A restore to a position calls a store that it has read not read | fixed |
| [V6](V6.md) | A second restore undoes a denial, and nothing asks | fixed |
| [V7](V7.md) | Markers of inherited epochs are false losses, which change as the log grows | fixed |
| [V8](V8.md) | Five seats with two down cannot replace either | fixed |
| [V9](V9.md) | `member replace` keeps another incarnation's proof | fixed |
| [V10](V10.md) | `certs --issue` names one CA and signs with another | fixed |
| [V11](V11.md) | `status` misreports the upgrade to level 5 | fixed |
| [V12](V12.md) | `scrub` passes disks that are known to lack committed entries | fixed |
| [V13](V13.md) | Left machines serve after a move, if each site mostly reaches a different store | fixed |
| [V14](V14.md) | A plan takes directories that the cluster has left for witnesses | fixed |
| [V15](V15.md) | A kept refusal meets the restored limit of undated IDs | fixed |
| [V16](V16.md) | An abandoned restore outranks the real log for good | fixed |
| [V17](V17.md) | `scrub` passes a cluster that has halted on old disks | fixed |
| [V18](V18.md) | `status --wait` spares a replica while the backups cannot reach each other | fixed |
| [V19](V19.md) | A default restore makes one store the only copy of history | fixed |
| [V20](V20.md) | A kept refusal is not shared with its bank if the restore also cuts off the debit account | fixed |
| [V21](V21.md) | A plan that keeps over 8 MiB of refusals cannot be stored | fixed |
| [V22](V22.md) | A restore to a position says that current disks are old | fixed |
| [V24](V24.md) | A restore undoes a bank's sign-off in silence | fixed |
| [V25](V25.md) | Machines enforce a denial that a restore has undone, so no view forms | fixed |
| [W1](W1.md) | A payee's look-up of a new payment searches the archive | open |
| [W2](W2.md) | The clients cannot list open holds while the archive is down | fixed |
| [W3](W3.md) | Granting a new payment needs the archive | fixed |
| [W4](W4.md) | During the upgrade to level 5, a listed hold's post loses its reference | fixed |
| [W7](W7.md) | `lost+found` deep in a store stops a cold start and a restore | fixed |
| [W9](W9.md) | Emptying a dropped store puts it back in use | open |
| [W10](W10.md) | A proposed post settles another sender's hold | fixed |
| [W11](W11.md) | `open` takes a filled mount point for the store | fixed |
| [W21](W21.md) | `recover` does not mend a holder whose manifests are lost | fixed |
| [W23](W23.md) | Retries get `DATA_LOSS` if two adjacent blocks each lose an entry | fixed |
| [W25](W25.md) | A wait for a log ends if its notes cannot be read for over ten seconds | fixed |
| [W26](W26.md) | A chain whose root CA has expired is let in | fixed |
| [W27](W27.md) | An ASCII line that is appended to a UTF-16 deny list denies nobody | fixed |
| [W40](W40.md) | `pay --id` by the other sender pays a forgotten ID again | fixed |
| [W41](W41.md) | A paid pacs.008 gets no answer if the operator sent it first | fixed |
| [W42](W42.md) | At level 5, imports stop after a sender's millionth line | fixed |
| [W43](W43.md) | `25,000F` pays 25, and `1250,500` pays 1250 | fixed |
| [W44](W44.md) | A plan does not hear of the watermarks | fixed |
| [W45](W45.md) | A read-only key directory stalls an upgrade | fixed |
| [W50](W50.md) | A cold start trusts a plan's mark on an earlier incarnation | fixed |
| [W51](W51.md) | A store that returns after epochs have been archived never halts the cluster | fixed |
| [W52](W52.md) | A voter with an empty disk takes a copy's log from standbys | fixed |
| [W53](W53.md) | One replaced or lagging machine lets a clone's disk win a cold start | fixed |
| [W54](W54.md) | An older copy of a branch that was given up halts the cluster | fixed |
| [W55](W55.md) | A store that was declared gone halts the cluster at a new URL | fixed |
| [W56](W56.md) | A store answers for its copy, under another URL | fixed |
| [W57](W57.md) | Payments that reach a store after `open` never halt a cold start | fixed |
| [W58](W58.md) | Nothing checks that an S3 store refuses to overwrite | fixed |
| [W59](W59.md) | The return of a pruned payment needs the archive | open |
| [W60](W60.md) | Beside a store that lists late or is slow, a copy displaces a serving cluster | fixed |
| [W61](W61.md) | Machines that go back in place of their spares exit | fixed |
| [W62](W62.md) | A moved replica that reaches one of two stores claims in neither | fixed |
| [W63](W63.md) | A machine that was replaced during one store's outage holds up a start of four | fixed |
| [W64](W64.md) | Machines that joined while no store recorded them are left behind in a cold start | fixed |
| [W65](W65.md) | Two sites with one plan both start if their only store is new | fixed |
| [W70](W70.md) | An operator at its limit is told that a bank's paid ID is unused | fixed |
| [W73](W73.md) | `--id` pays again if the other sender's ID is forgotten before the write arrives | fixed |
| [W74](W74.md) | Fast clocks are believed at a restart before the first time note | fixed |
| [W80](W80.md) | One lost object of a branch that was given up halts a cold start | fixed |
| [W81](W81.md) | A zeroed `watermark-path` stops every plan | fixed |
| [W82](W82.md) | Entries that `open` gave up at level 3 halt the ledger after the raise | fixed |
| [W83](W83.md) | A store that takes its backup's place unseen does not halt a running cluster | fixed |
| [W84](W84.md) | A plan ignores the watermark of a later incarnation | fixed |
| [W85](W85.md) | Adding an old store again halts a running cluster, for a branch that a plan gave up | fixed |
| [W89](W89.md) | A true receipt is refused once all its signers are replaced | a limit of the design |
| [W90](W90.md) | A restore keeps only the refusals of its target's epoch | fixed |
| [W91](W91.md) | A corrected deny list keeps the cluster down | fixed |
| [W92](W92.md) | A junk line passes for a current signer | fixed |
| [W93](W93.md) | An ID that the operator used for other banks before the raise never gets an answer | fixed |
| [W95](W95.md) | An import that a restore has undone blocks the corrected file | fixed |
| [W96](W96.md) | An old proof makes a retired key its seat's current one | fixed |
| [W100](W100.md) | A copy that starts on the real archive displaces the real cluster | fixed |
| [W101](W101.md) | A cluster that is restored onto a copy of its store waits for the original | fixed |
| [W102](W102.md) | A restored founder whose certificate is denied does not say so | fixed |
| [W103](W103.md) | Two uploads to a store that is filling can leave a hole | fixed |
| [W104](W104.md) | A running cluster misses a plan's roll call if its store lists late | fixed |
| [W110](W110.md) | After a restore, an import that had a refused line cannot be run again | fixed |
| [W111](W111.md) | No plan can be carried out on a store that ignores `If-None-Match` | open |
| [W112](W112.md) | A hole after a refusal makes a plan forget that refusal | fixed |
| [W113](W113.md) | After a restore is undone, a gateway delivers a credit under a name that the bank has undone | fixed |
| [W114](W114.md) | A restore keeps a late retry's `TOO_OLD`, and gives up the acceptance | fixed |
| [W115](W115.md) | A plan does not name a later incarnation's watermark if that log is the shorter | fixed |
| [W116](W116.md) | The payee's gateway never repeats a post that a restore gave up | fixed |
| [W120](W120.md) | The operator's TOO_OLD leads to the bank's payment for only one window | fixed |
| [W121](W121.md) | The operator's late repeat of a dated UETR is forgotten | fixed |
| [W122](W122.md) | A blank entry hides a bank's own payment | fixed |
| [W123](W123.md) | A look-up shows any bank when other banks paid | fixed |
| [W124](W124.md) | A look-up shows a bank another bank's standing | fixed |
| [W125](W125.md) | The operator's kept duplicate gives an older use's refusal | fixed |
| [W126](W126.md) | An old open hold is not carried if its ID's date is far ahead | fixed |
| [W127](W127.md) | A bank's own look-up misses a dated UETR that the operator paid before the raise | fixed |
| [W130](W130.md) | Three disks of a copy outvote the real successors | fixed |
| [W131](W131.md) | One or two waiting replicas do not note their shortfall | fixed |
| [W140](W140.md) | The operator's unchanged repeat is paid after the window | fixed |
| [W141](W141.md) | `post --sender own` posts another bank's hold | fixed |
| [W142](W142.md) | `return --sender operator` returns a bank's payment | fixed |
| [W143](W143.md) | The operator's late repeat of a second leg is called a conflict | fixed |
| [W144](W144.md) | A late repeat gets the refusal of a later use of its ID | fixed |
| [W145](W145.md) | The raise to level 5 gives the operator's transfer the bank's outcome | fixed |
| [W146](W146.md) | A bank's look-up misses an old refusal for an account that was not open | fixed |
| [W147](W147.md) | The upgrade does not say that the operator's clients must be new at level 5 | fixed from level 6 |
| [W148](W148.md) | A recent use of a shared ID needs the archive if the ID has an old use too | fixed |
| [W149](W149.md) | A look-up can show only one of two different transfers under one ID | fixed by a change of the promise |
| [W192](W192.md) | Another bank's paid leg lets the operator's command pay a forgotten leg again | fixed |
| [W210](W210.md) | No bank can pay under an ID that the operator used before the raise | fixed by a change of the promise |
| [S100](S100.md) | The operator's check misses a bank's payment that is named by its date | fixed |
| [S102](S102.md) | A paid leg is said never to have run | fixed |
| [S103](S103.md) | A retry with a rounded date is told that it was paid, and later that it never ran | fixed |
| [S104](S104.md) | Two slow clocks date a restore's fence too early | fixed |
| [S105](S105.md) | One slow clock fences new payments after a restore | fixed |
| [S60](S60.md) | A version 7 ID that was paid far ahead of its date below level 4 is paid again | fixed |
| [S61](S61.md) | A duplicate under a later date is paid once its owner is forgotten | fixed |
| [S62](S62.md) | At level 5, a library's approval pays a forgotten ID again | fixed |
| [S101](S101.md) | A date that is too old makes a new date a duplicate, which is paid later | fixed |
| [Z5](Z5.md) | The limit of undated IDs strikes late | fixed |
| [Z9](Z9.md) | The manual's UETR is not a valid one | fixed |
| [W211](W211.md) | The Java client's payments wait behind a hold that wrong clocks refuse | fixed |
| [W212](W212.md) | A copy of a data directory has a receipt key that is in use, if 0.4.0 made the raise to level 4 | fixed |
| [W132](W132.md) | Three old machines start without the successors that are calling them | fixed |
| [W160](W160.md) | The runbook's cure for a copy's watermark does not end the wait | fixed |
| [W161](W161.md) | A restart of a replica that lagged lets a clone's disk win | fixed |
| [W162](W162.md) | Dropping a host from every certificate holds up a rolling restart | fixed |
| [W170](W170.md) | Old disks start without successors that they know as standbys | fixed |
| [W171](W171.md) | A lost entry cannot be put back behind two headers that agree on a wrong hash | fixed |
| [W220](W220.md) | A restore logs a chain's `TOO_OLD` members again as `CHAIN_FAILED` | fixed |
| [W152](W152.md) | A site passes over the payments of a rival restore | fixed |
| [W153](W153.md) | A restore onto an incomplete copy of a store relies on the original | fixed |
| [W150](W150.md) | A restore from one store fails if an old index is lost | fixed |
| [W172](W172.md) | The retry of an `Open` with a token logs entries, and does not get its first answer | fixed |
| [W173](W173.md) | The retry of a denial is refused if its answer is not in memory | fixed |
| [W174](W174.md) | A restarted replica opens the ledger without a silent member's store | fixed |
| [W151](W151.md) | An abandoned restore to a position halts the old cluster | fixed |
| [W154](W154.md) | A plan takes a current disk for a left one, on the word of a dropped store | fixed |
| [V23](V23.md) | A restore to a position still calls a refilled store not read | fixed |
| [V26](V26.md) | A replica that missed the end of a denial does not rejoin while that replica leads | fixed |
| [W183](W183.md) | Old machines start without voters that they cannot call back | fixed |
| [W200](W200.md) | A running copy that is given the real archive displaces an idle cluster | fixed |
| [W201](W201.md) | Payments that are merged into a store in use only raise an alarm | fixed |
| [W221](W221.md) | One unreadable object of a given-up log keeps a store out of use | fixed |
| [W222](W222.md) | `accept-time` does nothing while the log's time is ahead of a doubted clock | fixed |
| [W181](W181.md) | A restore onto a backup that is epochs behind relies on the original | fixed |
| [W182](W182.md) | A site passes over a rival restore of a lower generation | fixed |
| [W190](W190.md) | An imported post of another sender's old hold gets no reference | fixed |
| [W191](W191.md) | A late repeat is called a conflict after another transfer was too old | fixed |
| [approval-of-a-forgotten-id](approval-of-a-forgotten-id.md) | A library's approval pays a forgotten ID again | fixed |
| [chain-at-the-limit](chain-at-the-limit.md) | A chain that meets the limit of undated IDs uses up its other IDs | fixed |
| [cursor-past-the-end](cursor-past-the-end.md) | A feed accepts a cursor beyond the end of the log | fixed |
| [gateway-signs-off-another](gateway-signs-off-another.md) | Stopping one of a bank's two payee gateways signs both off | fixed |
| [gateway-signs-on-when-stale](gateway-signs-on-when-stale.md) | A gateway signs on before it checks for a stale cursor | fixed |
| [late-lineage-note](late-lineage-note.md) | Late-lineage-note: a replica with a healthy disk never catches up | fixed |
| [merged-deadlines](merged-deadlines.md) | Merged Rust payments can get the shortest of their deadlines | fixed |
| [posts-attachments](posts-attachments.md) | A look-up of many holds leaves out their posts' attachments | fixed |
| [unflushed-names](unflushed-names.md) | Unflushed-names: commands report files that a power cut can lose | fixed |
| [unreadable-notes](unreadable-notes.md) | Unreadable-notes: a note that cannot be read is taken for absent | fixed |
| [W223](W223.md) | Two power cuts and a damaged slot make a disk count as empty | open |
| [W224](W224.md) | The simulator confuses two superblocks with one sequence number | fixed |
| [W230](W230.md) | A right disk takes a copy's commit point, and is then refused as a copy's | open |
| [W240](W240.md) | An altered `pay --id` pays a forgotten leg again | fixed |
| [W241](W241.md) | An empty machine enforces a denial that a restore has undone | open |
| [W242](W242.md) | A withdrawal that is repeated after a restore closes another proposal | fixed |
| [W231](W231.md) | A lone replica's read is stale after its state is rebuilt | fixed |
| [W260](W260.md) | Replicas compute different checkpoints after the raise to level 5 | fixed |
| [W261](W261.md) | A damaged log block stops the search for a base checkpoint | fixed |
| [W262](W262.md) | The simulator wants a spare of a superblock whose write was given up | fixed |
| [W263](W263.md) | The simulated operator cannot restore across a hole in every store | fixed |
| [W264](W264.md) | The simulator excuses a restored cluster's halt too readily | fixed |
| [W265](W265.md) | The simulated operator accepts the time on a baseless warning | fixed |
| [W193](W193.md) | `open` misses a silent member's unidentified store | fixed |
| [W243](W243.md) | An import's pending request pays again in a restored ledger | fixed |
| [W244](W244.md) | An import exits with 0 if a restore falls on its last write | fixed |
| [W245](W245.md) | An import's pending request runs before the lines that a restore undid | fixed |
| [W246](W246.md) | The payee's own use of an old hold's ID hides its reference | fixed |
| [W266](W266.md) | A recovery asks which log to keep, although one includes the other | fixed |
| [W270](W270.md) | An ID that the operator lost at its limit stays free for the rest of the request | fixed |
| [W271](W271.md) | A primary that loses packets makes healthy backups refuse calls | fixed |
| [W272](W272.md) | A replica that is catching up refuses calls for longer than the lab allows | open |
| [V27](V27.md) | Old backups cannot restore a ledger that was restored onto them | fixed |
| [V28](V28.md) | A warning stays for good after a restore onto old backups | fixed |
| [V29](V29.md) | One lost index makes a restore give up an intact checkpoint | fixed |
| [W250](W250.md) | A restore of all history stops at an old epoch that has lost an index and some log | fixed |
| [W267](W267.md) | The simulator rejects the commit point of a replica with a full disk | fixed |
| [W268](W268.md) | A restore in the simulator makes no plan | fixed |
| [W269](W269.md) | A new cluster waits for good beside two disks with unreadable sectors | fixed |
| [W273](W273.md) | The lab rejects the receipt of a transfer that the operator has repeated | fixed |
| [W274](W274.md) | The lab rejects the receipt of an account that was refused at the bank's limit | fixed |
| [W275](W275.md) | A plan from old copies still passes for current beside a lone replica's right disk | fixed |
| [Z1](Z1.md) | One slow disk among four stops every payment | fixed |
| [W276](W276.md) | Some clients are never served by a cluster that looks healthy | fixed |
| [W277](W277.md) | A lagging replica turns a payment away during a cold start | fixed |
| [W282](W282.md) | A start on old machines offers no way on, if a standby was added since | fixed |
| [W290](W290.md) | An old `--take-over` ends a live run's turn after a restore | fixed |
| [W291](W291.md) | A restore to a refused line drops the record of its refusal | fixed |
| [W280](W280.md) | Naming a silent member's store for a while makes `open` forget it | fixed |
| [W281](W281.md) | A pause of the callers ends the wait of old machines | fixed |
| [W301](W301.md) | A restore drops the count of lines that are like an earlier refused one | fixed |
| [W302](W302.md) | An outdated note of a member's stores hides a later one | fixed |
| [S20](S20.md) | Old machines start without a payment just as they reach its holders | fixed |
| [S21](S21.md) | A cold start still waits after a copy's pruned disk has stopped | fixed |
| [Y1](Y1.md) | A copy serves if its file system has no birth times | fixed |
| [Y2](Y2.md) | New pod addresses stop a cold start | fixed |
| [Z2](Z2.md) | `member replace` beside two failed disks stops the cluster | fixed |
| [Y7](Y7.md) | A gateway takes a BIC with `XXX` for another bank | fixed |
| [Y8](Y8.md) | A gateway says that fields which are present are missing | fixed |
| [Z6](Z6.md) | A statement for a past time shows today's balance | fixed |
| [Z11](Z11.md) | A cap in a misspelt currency is confirmed | fixed |
| [Z10](Z10.md) | An import blames an unchanged file | fixed |
| [W310](W310.md) | An older note of a member's stores replaces a newer one | fixed |
| [S120](S120.md) | One token of a restore with all history makes two ledgers | fixed |
| [S124](S124.md) | A copy of directories that were restored with all history serves too | fixed |
| [S125](S125.md) | `--gone` for a dead member speaks for its successor | fixed |
| [S109](S109.md) | The runbook promises the replacement of a serving member of three | fixed |
| [S106](S106.md) | An import reports a payable line as refused, if no source has its last run | fixed |
| [S107](S107.md) | A payment that a restore kept is fenced, and gets no first outcome | fixed |
| [S108](S108.md) | `limits set` and `access deny` confirm a bank that does not exist | fixed |
| [S126](S126.md) | A third anchor whose puts hang delays a cold start by a minute | fixed |
| [S127](S127.md) | `mendlog dev` never pays on the data of 0.5.0, or after a rename | fixed |
| [S140](S140.md) | A copy of a cluster with an archive and no founding files serves | fixed |
| [S141](S141.md) | A copy that is made just after the raise to level 6 serves | fixed |
| [S142](S142.md) | A plan asks for `--gone` for a cluster that an earlier plan found sealed | fixed |
| [S143](S143.md) | `verify` calls a torn superblock damaged if it is longer than a sector | fixed |
| [S144](S144.md) | The simulated operator overlooks an anchor whose last record was garbled | fixed |
| [S145](S145.md) | A start offers to drop the only store that the log records, and then waits on | fixed |
| [S123](S123.md) | The runbook lets a successor have the dead member's address | fixed |
| [S180](S180.md) | A backup on a slow link flooded it a second time with repeated pulls | fixed |
| [S200](S200.md) | The commands report as final a refusal that the ledger would later pay | fixed |
| [S201](S201.md) | The operator is told of a conflict, and the bank's copy is then paid | fixed |
| [S202](S202.md) | A duplicate that is not final stays unknown for ever | fixed |
| [S203](S203.md) | A duplicate is paid when it is sent again with `named_by_date` | fixed |
| [S220](S220.md) | The operator's repeat of a payment that its bank made is told that it never ran | fixed |
| [S221](S221.md) | A forgotten version 7 ID that had two uses is paid again | fixed |
| [S222](S222.md) | The operator's duplicate from an account that is not open yet is paid by that account's bank | fixed |
| [S250](S250.md) | A transfer that was told that it never ran is paid under another date | fixed |
| [S251](S251.md) | The operator's duplicate of an ID with the date 0 is paid by its bank | fixed |
| [S252](S252.md) | A new write beside a lost entry is told only that the replica is reloading | fixed |
| [S253](S253.md) | A bank's retry is paid again after TLS has been turned off | fixed |
| [S254](S254.md) | A start whose backups restart while it waits is taken for a copy | fixed, unless a voter dies unheard |
| [S255](S255.md) | The operator's duplicates stall applying on a slow disk | fixed |
| [S240](S240.md) | A recovery overwrites a stale block that it gives up, and keeps no copy | fixed |
| [S280](S280.md) | The raise to level 6 trusts a verdict on the anchors that is a second old | fixed |
| [S281](S281.md) | Every base checkpoint stays on the disk while a store is down | fixed |
| [S340](S340.md) | `init` without its old directory makes a new CA, and its script locks every bank out | fixed |
| [S342](S342.md) | `compare` gives up after two seconds, whatever its deadline | fixed |
| [S320](S320.md) | A bank that repeats a loaded post is told that it never ran | fixed |
| [S321](S321.md) | A look-up in a range of time misses a loaded transfer | fixed |
| [S341](S341.md) | A file with no IDs is loaded twice | fixed |
| [S370](S370.md) | A repeat of a loaded hold of over 30 days is called invalid | fixed |
| [S460](S460.md) | The checker asks for a block beyond the end of the kept log | fixed |
| [S371](S371.md) | `init`'s files found a second ledger after the loss of every machine and store | fixed |
| [S390](S390.md) | Slow disks that are not reported keep the lead moving | fixed |
| [S391](S391.md) | The operator's unshared use of an ID hides a bank's forgotten payment | fixed |
| [S392](S392.md) | A new ledger at level 5 waits for good at its next start | fixed |
| [S393](S393.md) | One lost message keeps a cold start waiting for a copy's pruned disk | fixed |
| [S394](S394.md) | A cold start with an archive waits for repairs of old history | fixed |
| [S395](S395.md) | The simulator puts a lost entry back on a member that has been removed | fixed |
| [S396](S396.md) | The simulator times a disk's first reading from its process's start | fixed |
| [S431](S431.md) | A restore's check of the history cannot be resumed once its cluster runs | fixed |
| [S432](S432.md) | A plan that is killed between its first objects leaves a cluster that never existed | fixed |
| [S397](S397.md) | A cold start of five waits for good beside one renamed replica | fixed |
| [S398](S398.md) | The model doubts a final refusal at level 5 | fixed |
| [S399](S399.md) | A restore blames a start when its only anchor has lost its record | fixed |
| [S400](S400.md) | The simulated operator leaves down the only store that the log records | fixed |
| [S401](S401.md) | Small banks wait too long in an overload on slow disks | fixed |
| [S402](S402.md) | The simulated operator keeps to a plan that missed the last start | fixed |
| [S350](S350.md) | A backlog holds the primary to a million transfers a second, or half that | fixed |
| [S351](S351.md) | A busy bank's Rust client cannot catch up while answers are slow | fixed |
| [S352](S352.md) | A Rust client whose own thread is behind moves from replica to replica | fixed |
| [S430](S430.md) | Undoing a restore brings back a payment that was finally refused | fixed |
| [S520](S520.md) | Undoing a restore brings back the post of a hold that has since expired | fixed |
| [S521](S521.md) | Undoing an undo brings back a transfer that was finally refused | fixed |
| [S433](S433.md) | A client calls a payment invalid, although the same call has paid it | fixed |
| [S480](S480.md) | `init` keeps certificates that its CA has not signed | fixed |
| [S481](S481.md) | A refused `found` leaves its permission, and a later restart founds a second ledger | fixed |
| [S410](S410.md) | A search with a range of time outlasts the limit of five seconds | fixed |
| [S522](S522.md) | `last_kept_position` covers answers of an incarnation on another branch | fixed |
| [S411](S411.md) | The operator's receipt of its own ID can be that of a bank's other payment | fixed |
| [S500](S500.md) | `mendlog open` gives up after two seconds of silence, whatever its deadline | fixed |
| [S523](S523.md) | The rule against undoing a restore misses a damaged log, and stops an ordinary recovery | fixed |
| [S540](S540.md) | The banks' recipe pays an invoice twice if a restore loses a void and the payee posts first | fixed |
| [S541](S541.md) | After an undo is itself undone, the recipe misses a payment that the bank had left out | fixed |
| [S524](S524.md) | A bank is told of a conflict with the operator, although its own forgotten transfer was paid | fixed |
| [S525](S525.md) | The simulator takes a retry with another certificate for other contents | fixed |
| [S412](S412.md) | At level 5, the operator's receipt of an ID can be that of a bank's later transfer | fixed |

The tests of 0.6.0 used the numbers from U1 again. A page with such a number has the older bug first.

| Bug | Found in 0.6.0, or while it was being fixed | Status |
|---|---|---|
| [U1](U1.md) | One bank's repeated hold gives other banks each other's answers | fixed |
| [U2](U2.md) | The same hold crashes replicas until there is no quorum | fixed |
| [U3](U3.md) | Replicas write different checkpoints for one log | fixed |
| [U4](U4.md) | A transfer is paid after a check called its refusal final | fixed |
| [U5](U5.md) | An ID that has moved money is said never to have run | fixed |
| [U6](U6.md) | A retry gets other repeats than its first answer | fixed |
| [U7](U7.md) | A search by time misses a payment that was made while the clocks disagreed | fixed |
| [U8](U8.md) | The operator's look-up and receipt give a bank's later payment | fixed |
| [U9](U9.md) | The operator's look-up adds another bank's entry to its own | fixed |
| [U10](U10.md) | # U10 of 0.6.0: `import` paid a refused post, and called a paid one refused | fixed |
| [U11](U11.md) | # U11 of 0.6.0: `approve` said that a paid transfer had never run | fixed |
| [U12](U12.md) | # U12 of 0.6.0: `import` reported a refusal that it never logged, and later paid that line | fixed |
| [U13](U13.md) | The operator paid a post that had been refused for the bank | fixed |
| [U14](U14.md) | # U14 of 0.6.0: Java said that a payment had never been made, if it was logged over a day after its date | fixed |
| [U15](U15.md) | # U15 of 0.6.0: the Go example forgot an unknown outcome | fixed |
| [U16](U16.md) | An auditor's check gives a false final answer | fixed |
| [U17](U17.md) | 0.5.0's client takes a paid transfer for a refused one | fixed |
| [U18](U18.md) | A retry that came before the load was refused for good, and the invoice was paid twice | fixed |
| [U19](U19.md) | A recovery pays a transfer that was finally refused | fixed |
| [U20](U20.md) | The recipe pays twice if a voided hold stands after the last kept position | fixed |
| [U21](U21.md) | A replacement that is made after a restore is paid beside the post of its hold | fixed |
| [U22](U22.md) | The operator sends again a transfer that was refused for its bank | fixed |
| [U23](U23.md) | A second restore during the recipe hides a lost payment | fixed |
| [U24](U24.md) | # U24 of 0.6.0: the undo of an opened restore was not refused | fixed |
| [U25](U25.md) | The recipe misses a lost payment if the bank's feed had not reached it | fixed |
| [U26](U26.md) | # U26 of 0.6.0: above 2 GiB, a restore to a position kept no refusal | fixed |
| [U27](U27.md) | Two banks' legs of one UETR could not both be loaded, so one was paid again | fixed |
| [U28](U28.md) | Reads by time left out payments from before that time | fixed |
| [U29](U29.md) | `load` exited with 0 although the ledger had transfers that the files lacked | fixed |
| [U30](U30.md) | A longer period for returns never applied to loaded payments | fixed |
| [U31](U31.md) | `load` trimmed a quoted reference, so the bank's repeat was a conflict | fixed |
| [U32](U32.md) | After a load, searches and feeds did not keep to their range of time | fixed |
| [U33](U33.md) | The operator's open hold is not found under its bank after the window | fixed |
| [U34](U34.md) | Holds expire early after a step of clocks that were once set back | fixed |
| [U35](U35.md) | A cursor beyond the log was not always refused | fixed |
| [U36](U36.md) | Banks' reads of attachments took a replica to 3 GB | fixed |
| [U37](U37.md) | A bank reads the attachment of the operator's refused transfer | fixed |
| [U38](U38.md) | A payee's bank learned that another bank's account was frozen, and its balance | fixed |
| [U39](U39.md) | A bank took a hundred times its limit of undated IDs | fixed |
| [U40](U40.md) | `--json` sent a bank's control codes to the terminal | fixed |
| [U56](U56.md) | One bank's followers slow another bank's feed tenfold | fixed |
| [U61](U61.md) | Against a replica of level 3, `hold --firm` logged an ordinary hold | fixed |
| [U62](U62.md) | Python and Java do not say that a replica's Ed25519 key is why the handshake fails | fixed |
| [K110](K110.md) | A backup's watermark lags, even at a clean stop | fixed |
| [K201](K201.md) | Rolled-back machines pay without a silent store's payments | fixed |
| [K205](K205.md) | A consent to a loss also covers later losses | fixed |
| [K206](K206.md) | A plan missed a second log in old history | fixed |
| [K207](K207.md) | `import` reported as paid a line that repeated a payment under a later date | fixed |
| [K208](K208.md) | `archive verify` called a store damaged that only denied access to the log | fixed |
| [K209](K209.md) | Three messages gave a false reason | fixed |
| [K211](K211.md) | Under the two-person rule, one operator can still run the cluster | fixed |
| [K215](K215.md) | An import exited with 2 and paid nothing, in two long runs with faults | fixed |
| [S413](S413.md) | The signed leaf of a refused close of a cycle blames a counterparty | fixed |
| [S414](S414.md) | The operator's look-up with no sender also gives a bank's refusal | fixed |
| [S600](S600.md) | Freezing one side of an account lifts a freeze of the other | fixed |
| [S601](S601.md) | A mistyped bank looks like one with nothing to show | fixed |
| [S602](S602.md) | A spreadsheet retypes the references of `cycle export` | fixed |
| [S603](S603.md) | A failed read says that a write may or may not have run | fixed |
| [S604](S604.md) | Two freezes at once lift each other | fixed |
| [S605](S605.md) | Three tests depended on what fixes had removed | fixed |
| [S606](S606.md) | An old undo makes the first restore at level 7 stop new payments | open |
| [S607](S607.md) | A payment is refused for good just as a load becomes possible | fixed |
| [S608](S608.md) | A test of a restore under load set no marks | fixed |
| [S610](S610.md) | A paid version 7 ID is said never to have run | fixed |
| [S611](S611.md) | A transfer that was paid in another chain is called provisional | fixed |
| [S612](S612.md) | A repeat is given the position of another date's payment | fixed |
| [S613](S613.md) | A refused payment's retry is told of a later payment | fixed |
| [S614](S614.md) | An approval pays an ID that was named by its date and forgotten | fixed |
| [S615](S615.md) | A check misses a post that was paid below level 4 | fixed |
| [S620](S620.md) | `approval grant` exited with 3 for an outcome that is not final | fixed |
| [S621](S621.md) | One caller's `resolve` paid another caller's payment, which had been told that nothing ran | fixed |
| [S622](S622.md) | `resolve` stayed unknown for ever after a restore | fixed |
| [S623](S623.md) | `returnable_by_id` gave another payment than the one with the given date | fixed |
| [S624](S624.md) | `import` paid part of a file that could never finish | fixed |
| [S625](S625.md) | A bank's import took any payment of the operator's for a line of its own name | fixed |
| [S626](S626.md) | The manual's sample rejected the true receipt of a sweep | fixed |
| [S630](S630.md) | A version 7 ID that is over an hour ahead passes the fence | fixed |
| [S640](S640.md) | `level raise` never printed its notes, and advice named the wrong level | fixed |
| [S641](S641.md) | A plan did not list a lost settlement | fixed |
| [S642](S642.md) | A restore to the middle of a load was opened without a word | fixed |
| [S643](S643.md) | A plan's report and memory grew with every control that it read | fixed |
| [S644](S644.md) | A resumed `archive verify` skipped the second store | fixed |
| [S645](S645.md) | A rehearsal could not be compared once the shared operator was denied | fixed |
| [S646](S646.md) | The status said that a restore would end at position 0, and a plan did not say what was already given up | fixed |
| [S647](S647.md) | A restored cluster deleted old indexes that its new stores lacked | fixed |
| [S650](S650.md) | `open` after an unfinished load succeeded, and could not be undone | fixed |
| [S651](S651.md) | The repeated post of a long loaded hold was called a conflict | fixed |
| [S652](S652.md) | The Python and Java clients give a position for a time that has not come | fixed |
| [S660](S660.md) | IDs with a date far ahead passed the primary's bound on IDs that are kept for good | fixed |
| [S670](S670.md) | A restart makes a missing directory store again | fixed |
| [S680](S680.md) | A gateway paid a pacs.008 after its deadline | fixed |
| [S681](S681.md) | The payee's gateway said nothing when the operator took money back | fixed |
| [S682](S682.md) | A message that was never sent got another hold's `ACSC` | fixed |
| [S683](S683.md) | The gateways paid a queued retry of a lost refusal, and failed when they were fenced | fixed |
| [S684](S684.md) | A test of the gateways failed now and then | fixed |
| [S690](S690.md) | `mendlog dev --tls` said that it was ready before a bank could see the primary | fixed |
| [S691](S691.md) | The undo of a restore is not refused if its ledger was opened with every store given up | fixed |
| [S692](S692.md) | A retry can name another earlier use of its ID | open |
| [S694](S694.md) | The operator cannot repeat a file of posts that the payee and then the payer have imported | fixed |
| [S695](S695.md) | A recovery that loses nothing closes the ledger if an earlier restore gave up entries | fixed |
| [S696](S696.md) | A restore keeps only about 780,000 of the refusals that it cuts off | open |
| [S697](S697.md) | Just after a recovery, `archive verify` said that the kept log was not in the ledger | fixed |
| [S698](S698.md) | `import` accepted an empty name | fixed |
| [S700](S700.md) | The simulator takes a forgotten, dated hold for the payment of an undated transfer | fixed |
| [S701](S701.md) | A void is told that an open hold was released | fixed |
| [S702](S702.md) | `import` exits with "refused" for a file that was paid | fixed |
| [S703](S703.md) | `post` and `void` report the fate of another sender's old hold | fixed |
| [S704](S704.md) | The advice for a loaded leg returns the wrong leg | fixed |
| [S705](S705.md) | `TooOld` does not say that a post's hold is open | fixed |
| [S706](S706.md) | A closing gets an earlier hold's success once the later hold has left the window too | fixed |
| [S710](S710.md) | `open` succeeded after a load that failed while it checked its files | fixed |
| [S711](S711.md) | 0.6.0's searches get loaded payments from before their range | fixed |
| [S712](S712.md) | Reads by time waited beside a primary of 0.6.0, and `position-at` called a past time a future one | fixed |
| [S713](S713.md) | A load that 0.6.0 began could not be repeated if a quoted reference had padding | fixed |
| [S720](S720.md) | `import` would not cancel a line that another sender had claimed | fixed |
| [S721](S721.md) | The steps after a restore brought back a hold that the other sender had voided | fixed |
| [S722](S722.md) | One silent bank stopped all the operator's resends | fixed |
| [S723](S723.md) | The retry of a load is told that its number was used for other contents | fixed |
| [S724](S724.md) | Flow control misses its bounds on the fastest simulated hardware | open |
| [S730](S730.md) | A bank on 0.6.0's recipe misses a lost payment if it starts over a week late | open |
| [S740](S740.md) | `status` took a minimal status for a full one | fixed |
| [S750](S750.md) | One replica that is short of cores slows every bank | fixed |
| [S751](S751.md) | A large bank that moves at a fail-over waits for several round trips | fixed |
| [S752](S752.md) | The Go, Python and Java clients wait out both replicas of a silent site | fixed |
| [S753](S753.md) | Without a privilege, background work has the priority of commits | fixed |
| [S760](S760.md) | Feeds that catch up fill a replica's link, and every payment waits for seconds | fixed |
| [S761](S761.md) | Followers at several places in the log never catch up | fixed |
| [S770](S770.md) | A site that returns from a cut takes itself for needed, and applies nothing for half a minute | fixed |
| [S771](S771.md) | A returning site fills the links of the replicas that commit | fixed |
| [S772](S772.md) | A replica that is far behind takes the turn to upload the log | fixed |
| [S773](S773.md) | A state transfer keeps its lowest speed on links that cannot carry it | fixed |
| [S800](S800.md) | An edited copy of a file with no name was paid twice | fixed |
| [S801](S801.md) | `mendlog dev` did not start after a run with `--no-archive` | fixed |
| [S802](S802.md) | Eight refusals of a line switched off the check for copies | fixed |
| [S803](S803.md) | An operator's second `anchor drop` erased the first | fixed |
| [S804](S804.md) | A lost void from a fast clock was not remembered, so its hold came back | fixed |
| [S805](S805.md) | A recovery from saved surveys missed a fast clock | fixed |
| [S806](S806.md) | A bank's use of an ID hid the operator's payment from a repeat that had lost its date | fixed |
| [S820](S820.md) | The simulator counts a standby among the disks that can rule out an acknowledgment | fixed |
| [S821](S821.md) | The simulated operator never declares a first store new | fixed |
| [S822](S822.md) | The tests of real processes use up their ports | fixed |
| [S823](S823.md) | A transfer from before a restore passes the fence if the log's time is ahead of the clocks | fixed |
| [S824](S824.md) | A test's payers do not wait for the marks after a restore | fixed |
| [S840](S840.md) | A narrow path within a site limits the whole cluster | fixed |
