# Bugs that the simulator found

## In random runs

None of these first ones gave a wrong answer or lost an acknowledged entry. Most stopped a cluster that the contract
says must serve. Each has a test in `crates/sim/tests/cluster/found.rs`, named below, that fails without its fix.
Where a rate is given, it is of six-replica seeds at the time.

**Entries that survived could not be spliced** (70 in 1,500). A block's header holds its parent's hash.
With the header gone from every copy, that was guessed from the replica's own copy of the block before, and
if that needed splicing too, a log whose every entry was intact somewhere was called lost. Peers now give the
remains of earlier blocks as well, further back each time, and the row is spliced forward (`store/src/lineage.rs`).
The limit is a row of 4,000 blocks with no header on any replica.
The first fix kept sixteen guesses in the
order they came, and an abandoned view's blocks beside the row doubled the wrong ones at each step; a parent
of the same view now goes first.
`entries_survive_with_no_header_left_on_their_block_or_the_blocks_before`,
`a_lone_replica_splices_a_row_longer_than_a_donor_would_give`, and two tests of the store.

**A new primary could not give out its own starting log.** It had spliced a damaged, uncommitted block in
memory, and then found that its log "already had" it. Backups pulled it from the damaged disk for ever, as
only committed blocks are mended. It now writes again whatever it had to borrow.
`a_new_primary_rewrites_the_uncommitted_blocks_that_it_had_to_splice`

**A catch-up trusted blocks that were never flushed.** Killed between a write and its flush, a replica found
the blocks in place at its next start, closed its gap, and lost them, part of its checkpoint among them, at
the next power cut. A catch-up now flushes what it finds. This showed only by luck, so every run now ends with a
power cut and a `verify`.
`a_catch_up_flushes_what_a_killed_process_had_fetched`

**The recorded gap could skip a chapter.** Steps that had to be made again went back on the queue out of
order, and the gap was taken to start at the first in the queue. A crash just then turned a gap into damage.
`the_gap_on_the_disk_never_leaves_out_a_chapter_that_is_still_to_be_fetched`

**Recomputing turned a gap into damage** too, when it went back to a checkpoint from before the gap.
`a_gap_is_still_a_gap_after_going_back_past_it_to_recompute`

**A late replica was outrun for ever.** Peers dropped each checkpoint before it had been fetched. They now
keep one that they have just offered, or that a peer says it is fetching.
`a_checkpoint_is_kept_for_a_peer_that_is_slow_to_fetch_it`

**Remedies went round in a circle.** A replica went back a checkpoint to recompute a lost block, met another
loss there, took its peers' newer checkpoint to be rid of that, and met the first again. One that is
recomputing now only goes further back.
`a_replica_that_is_recomputing_goes_further_back_rather_than_adopt_what_is_lost`

**Everyone waited for a replica that was recomputing on a full or a hung disk**, and a full replica put away books that
could still answer reads, to begin what it could not finish.
`nobody_waits_for_a_replica_that_has_no_room_to_recompute`,
`nobody_waits_for_a_replica_whose_recomputing_has_hung`,
`a_full_replica_goes_on_answering_reads_rather_than_begin_to_recompute`

**A scrub answered with damage still unread.** It passed over a volume whose tree was lost everywhere. The
tree was recomputed a moment later, and the leaves beneath it were never looked at. It now waits for what can
be recomputed. (It then counted that block as not repaired, which a test of another bug noticed.)
`a_scrub_waits_for_a_lost_tree_to_be_recomputed_and_then_checks_its_leaves`

**A block cut short in its padding passed one scrub**, if an unreadable neighbour made it be read alone,
because that path padded short reads with zeros.
`a_block_cut_short_in_its_padding_is_mended_even_beside_an_unreadable_one`

**One replica's bad link halted the cluster.** It could not reach the last copy of an entry, and said that
the entry was lost. The others could reach it, but had no reason to look. Now they look.
`a_peer_fetches_a_lost_entry_for_a_replica_that_cannot_reach_its_last_copy`

**A primary that heard too few disks with room stayed for ever**, since full disks are not a lack of
progress, while four others with room were in touch.
`a_primary_that_hears_too_few_disks_with_room_gives_way_to_one_that_hears_enough`

**A primary that could not get confirmed stayed for ever.** Its disk hung as it took office. It ordered
nothing, so nothing was waiting to commit, and it judged itself idle.
`a_new_primary_whose_disk_hangs_before_it_is_confirmed_gives_way`

**View changes that never ended, or took 25 s.** Round two gave a distant replica less time than round one
had. A candidate that kept failing stood again at once, and each time deposed one that it could not hear and
that would have succeeded. A candidate whose own reads hung kept the voters for sixteen timeouts.
`round_two_waits_for_a_distant_replica_as_long_as_round_one_did`,
`a_candidate_that_keeps_failing_stands_back_for_one_that_it_cannot_hear`,
`a_candidate_whose_own_reads_hang_soon_leaves_the_view_change_to_another`

**An alarm outlived its cause** (1 in 20,000). Over a flapping link the primary heard a backup's acks, but
never the gossip that its lost entry had been found. Gossip now lapses by its own age.
`an_alarm_lapses_if_only_other_messages_arrive_from_its_sender`

**A hung disk kept an entry lost** (1 in 20,000). Its replica waited for ever to look at its own copy, and so
never asked again of the peers that had it by then.
`a_replica_whose_disk_hangs_stops_calling_an_entry_lost_once_a_peer_has_it`

**A deaf donor was asked again and again.** Its gossip arrived, so it looked lively, and every few repairs
cost a timeout. A donor that lets a request run out now goes last for a while.
`a_donor_that_is_heard_but_deaf_costs_one_timeout_and_not_one_in_every_few_repairs`

**The wrong reason for a refusal.** With every disk full, each replica let the others stand first, and writes
meanwhile got UNAVAILABLE. With an entry lost, a queue full of waiting writes said that it was overloaded.
`when_every_disk_fills_writes_are_told_why_and_a_fail_over_is_no_slower`,
`a_queue_that_is_full_of_halted_writes_tells_of_the_loss_and_not_of_overload`

**One failed flush stopped a start**, if the record was being rebuilt from the log.
`a_failed_flush_while_a_record_is_rebuilt_does_not_stop_the_start`

## In scripted stories

These came from writing down, for each rule, what would go wrong without it. The tests are in
`crates/sim/tests/cluster/rules/` and `survival/`.

**A rolled-back primary led the same view twice, and an acknowledged entry was lost.** To show that promises
must be strict, a story needs a primary to ask again for a view that it has led. The pre-vote makes that
hard: it takes a second old disk, and the two replicas that missed the view answering first. The two that
were still following the view should then have refused. They took the proposal for an echo and kept silent,
so the grace ran out and the view started again, empty. A backup now refuses. Reading the code found the same
hole within the same minutes (`review.md`).
`rule_5_a_rolled_back_primary_is_refused_the_view_that_it_has_led`

**A resignation was undone by the last heartbeat.** A deaf primary sent its heartbeat, and in the same poll
found that it should go. Where the heartbeat arrived second, the backup began a new timeout, and the fail-over
took 320 ms rather than about 170. One TCP connection would keep them in order, but nothing else relies on
that. The primary now judges first.
`case_12_a_primary_that_can_send_but_not_receive_is_replaced`

**One bad block was found twice and mended twice.** A read that meets damage sets off a look at the blocks
around it, which reads the bad one again. If the repair ended before that look reported, it began anew, and an
operator would have seen two bad blocks. The mender now remembers what it has just mended.
`a_block_that_a_read_and_the_look_around_it_both_find_is_mended_once`

**`inspect` gave a ruined entry its neighbour's bytes too**, if that neighbour was the last of the block, and
so had nothing to be chained to on either side. `cargo-mutants` showed that the function had no test. The first
fix took any entry followed by zeros for the last, and so believed a damaged length; another story caught that.
`an_entrys_place_is_found_in_a_damaged_copy_even_if_it_or_a_neighbour_is_what_is_ruined`, in the store.

## Three in a hundred thousand

The first run of 100,000 seeds, at f0b3f09, had three failures. None was a wrong answer. Each is told by a story in
`hindered.rs`. They were first replayed by their seeds, which tell another story as soon as any timing changes.

**A checkpoint went backward.** Two were finished close together, and their jobs reported in the wrong order. The older
became the current one after its manifest had been removed as spent. Only a newer one is now kept.

**A primary that heard everything half a second late stayed in office.** Acks kept coming, so it saw progress, but every
call ran out of patience first. A primary whose batches keep taking a third of that patience now counts itself slow, and steps aside.

**A twin of the record that had missed a write was never renewed**, since each of its copies was sound. The periodic check now compares twins.

At the same time the outside audit showed mending cost 8.3 KiB a block in one run of five, against 8 allowed. Just after a
start, the one peer with an intact copy was not yet in touch, so the others' remains were fetched for splicing in vain. For
its first 200 ms a replica now waits for the rest.
`a_replica_that_has_just_started_waits_a_moment_for_an_intact_copy_before_it_splices`

## One in a hundred thousand, and rarer

The second 100,000 seeds had three more failures, so we ran 2.6 million, on separate machines, mending as we went. The first 336,000 had seven
failures. The last 238,000 had none, with every fix below; nearly every run between them had found something new, so more is surely there.
Much of what follows never failed a seed: it came from reading the slowest recoveries of those that passed, which
is where the next failure comes from. The tests are in `hindered.rs` and `found.rs`, and each was seen to fail without its fix.

### Two that lost an acknowledged entry

**A candidate set the one witness aside without asking it.** Three disks of six had been rolled back in a power cut, which the
contract covers. A late hint that the fourth holder's *old* connection had closed made it look out of touch for a few
milliseconds, just as the candidate went round for its block. Hints were meant to bear on nothing that is safe. A candidate now
asks all that it has lately heard.
`a_candidate_asks_the_only_holder_of_a_block_even_if_told_that_it_has_disconnected`

**A disk that had lost its newest record and its whole log counted as one with a shorter log.** Nothing lay beyond the older
record's head, so the log seemed to end there. With one other disk rolled back, that was two old disks, which `protocol.md` owned up to.
But this one could tell: the head's own block was gone too. It now counts as empty. A log cut off exactly beyond that head still cannot be told.
`a_disk_that_has_lost_its_newest_record_and_its_log_is_not_taken_for_one_with_a_shorter_log`

### Four that left a disk worse than it said

**Blocks were acknowledged that had never been flushed.** Those that fill a hole lie within the record's head before they are written. Killed between the
write and the flush, a replica found them sound at its next start. It now flushes the uncommitted blocks that it finds. The first fix made a hole of them all if that flush failed once.
`blocks_that_a_killed_process_wrote_into_a_hole_are_flushed_before_they_are_acknowledged`, `one_failed_flush_at_a_start_makes_no_hole_of_sound_blocks`

**A catch-up wrote history over dead blocks that the record still spoke of,** if the record was slow, so a crash just then left what looked like damage. It now waits for the record.
`a_catch_up_overwrites_nothing_that_the_record_still_speaks_of`

**Blocks that came with another were not written again** when their flush failed, if the next donor did not give them too. They were still in the cache, so nothing missed them.
`the_ancestors_that_came_with_a_block_are_written_again_with_it_if_the_flush_failed`

**A spare record that missed a write in both twins was never renewed.** They agreed with each other. They are now compared with what was written.
`a_spare_record_whose_twins_both_missed_a_write_is_written_anew`

### A donor that is heard but gives nothing

This was the cause of all three open seeds. A replica whose reads hang, or which cannot hear us, still gossips.

**Every round waited for it,** in each pass, for each block, and twice as long each time. Once a majority has said no, such a *mute* donor is still
asked but is not waited for. Only a candidate waits for it once more, before it sets a report aside. The first fix let an entry be called lost within a second, and
an older test objected; that patience is now counted in time, not in rounds.
`a_mute_donor_costs_one_timeout_and_not_one_in_each_pass_for_each_block`,
`a_mute_donor_does_not_put_off_for_long_the_recomputing_of_a_checkpoint`,
`a_mute_donor_is_not_waited_for_all_over_again_for_each_derived_block_that_is_lost`,
`a_candidate_waits_for_a_donor_that_was_mute_before_it_sets_a_report_aside`

**Five replicas chased its checkpoints for ever.** It was the only one with books, so it always had a newer one to offer. Its offers are now ignored.
`nobody_chases_the_checkpoints_of_a_peer_that_gives_nothing`

**One lost request cost up to 32 timeouts,** which was most of the slowest recoveries. None gets more than eight, one whose donor falls out of touch is over, and small ones are repeated.
`a_request_for_history_that_a_partition_swallowed_is_not_waited_for_when_it_is_over`,
`a_lost_request_for_a_lost_entry_does_not_keep_the_cluster_halted_for_long`

**Two such donors used up a primary's patience** with a backup that it needed, and each new view tried them in the same order. The primary is now asked second.
`a_backup_that_is_far_behind_does_not_spend_the_primarys_patience_on_donors_that_give_nothing`

### A leader that is half alive

**A primary whose reads hung stayed,** as it still committed, though it could answer no retry. Measuring free space is a read, and now serves as a probe.
`a_primary_whose_reads_hang_gives_way_though_it_still_commits`

**A new primary that had lost an entry stayed,** as a halt is no lack of progress. But the backups needed that entry to join it, and could have spliced it among themselves.
A halt now excuses only a view that is established.
`a_new_primary_that_has_lost_what_the_backups_need_of_its_log_gives_way`

**Primaries on slow or flapping links, or with stopped books, stayed too long.** The rule for slow links first made a cluster whose links are all slow change view for ever.
`a_primary_that_is_more_than_a_timeout_away_from_the_rest_gives_way`, `if_every_link_is_that_slow_each_replica_gives_way_only_once`,
`a_primary_whose_acks_come_in_bursts_between_long_stalls_gives_way`, `a_new_primary_whose_books_do_not_move_at_all_is_given_no_long_trial`

**A candidate on bad links kept the voters** through its whole fetch, and two of them could hand the view change back and forth. One that three peers leave unanswered
now gives up, and lets others stand first. That rule then caught sound candidates, whose donors took too long to read a long row block by block. A row is now one read.
`a_candidate_whose_requests_go_astray_soon_leaves_the_view_change_to_another`,
`two_candidates_with_bad_links_do_not_hand_the_view_change_back_and_forth`, `a_long_row_with_no_header_is_given_in_time_by_disks_that_are_slow`

**So could two whose records hung,** while the one replica that could lead heard of each failure a little later. One whose disk is behind now stands last.
`two_candidates_whose_records_hang_do_not_hand_the_view_change_back_and_forth`

**Everyone waited for a recomputer that got nowhere,** since it still resolved new batches; or for one that was merely slow, though their own books were closed and they had nothing to lose.
`nobody_waits_for_a_replica_that_goes_on_resolving_but_never_applies_what_it_recomputes`,
`a_replica_with_no_books_does_not_wait_long_for_a_peer_that_is_slow_to_recompute`

### The rest

**A rush of writes used up the reserve** between two looks at the free space. It is now measured again after each eighth of the reserve is written.
`a_rush_of_writes_does_not_use_up_the_reserve_between_two_looks_at_it`

**Full replicas kept books that had stopped** at a lost block, for the sake of reads that those could no longer answer.
`a_full_replica_whose_books_wait_for_a_lost_block_recomputes_it`

**A scrub passed over blocks that a catch-up had just fetched.** It now lets the catch-up end first, if that can.
`a_scrub_during_a_catch_up_reads_what_has_been_fetched`

**A row of 600 blocks with no header was called lost.** Donors now give a row in parts, up to 4,000 blocks. And one entry that was really lost
took with it all the later blocks of such a row, though its block's hash was known.
`a_row_with_no_header_is_spliced_though_it_is_longer_than_a_donor_gives_at_once`,
`a_lost_entry_does_not_take_with_it_the_later_blocks_that_have_no_header`

## A primary that looked busy

Seed 7708008790, at 8ae4ed5, came up once in two million. The primary's links went and came every 56 ms, far faster than a timeout. The cluster served 750
writes in 27 s, but slowly enough to keep each door's queue of 2 KiB full, so one patient client was told for 30 s that it was overloaded. At first nothing
seemed to tell such a primary from a busy one. But a busy primary's batches arrive, and this one's had to be pulled. A primary from which three backups
keep pulling now gives way, and waits four times as long before it does so again, in case all links are as bad (`replica/src/log/misses.rs`).
The test is `a_primary_whose_batches_must_all_be_pulled_gives_way`.

## A hole that was not there

Seed 1798827793890, at 8809c0e. As a replica started, one read of its log went astray and came back short. The store asked again after every flaw but that one, so the replica took its uncommitted blocks for
damaged. It was killed while it filled them in, and `verify` then found damage on a disk that had had none. Nothing was lost. The store now reads again before it believes that nothing is there.
The test is `a_read_that_finds_nothing_once_is_not_believed`. Two stray reads in a row could still do it.

Three seeds of the same 200,000 expired a hold early: see [cluster-clock.md](cluster-clock.md#a-pause-that-a-step-back-hid).

## A doubt that flickered

Seeds 1798830695958 and 1798830752730, at 4401d77. Two replicas were down and two clocks were 2 s slow, which is just where doubt begins. For its first eight timeouts a doubt leaves holds waiting, and only then refuses them.
This one kept starting afresh, so holds filled the doors' queues of 2 KiB, and plain payments were refused as overloaded for 30 s. A doubt is now forgotten only when it has not been felt for as long.
The test is `case_13_a_doubt_that_comes_and_goes_does_not_leave_holds_to_fill_the_doors`.

## Four healthy replicas behind a halted primary

Seed 7340022051702, at e84d691. Four replicas acked a block. One of them was rolled back, and the block was zeroed on the primary and on a second. The fourth had the only intact
copy, was cut off from those two, and had not heard that the block was committed. The primary declared the block lost and halted. Three backups followed it, and lacked the block. They reached
the holder, but did not pull from it, because its commit point was short of the block. And they did not join the primary's search, because only replicas with a damaged copy did.

Three fixes were considered:

- **Let a starved backup pull from any peer.** That is one line, but a holder that has restarted no longer knows that its block is in the view's log, and must not give it for a pull.
- **Let starved backups give up on the primary.** A candidate fetches by hash, so this works. But if the block is really lost, no new view can start, and the reads that the old view served would stop.
- **Let a peer that never had the block search for it by hash,** and send the result to the replica that lost it. This reuses the repair rounds, splicing included, and writes nothing on the peer's disk. It was chosen.

The test is `peers_that_never_had_a_lost_entry_fetch_it_for_a_primary_that_cannot_reach_its_last_copy`.

## A false alarm from the durability checker

One seed in 300,000 reported a commit that only three flushed records covered. The fourth replica had flushed such a record before it was
confirmed. A later flush failed and dropped a write, and the simulated disk then reported that slot's old contents as the last flushed record.
The disk now reports only slots that were written since the last flush or failure. That change has no regression test of its own.

## New blocks that were only in a repair file

Seed 1003089378009166, at e9eb9f7. A backup rewrote two uncommitted blocks that it could not read, and appended 65 new ones in the same write. The log file could not be opened, so all 67 were
saved in a repair file and went no further. After a power cut, `verify` took the head from that file and reported the new blocks as missing. Nothing was lost, and a start would have put them in place.
A write now either repairs or appends. The test is `an_interrupted_repair_of_an_uncommitted_block_leaves_no_new_damage_after_it`.

## State transfer with hundreds of epochs

Seeds 1532369505001261 and 234561197009804, at e9eb9f7. Each epoch adds to the manifest and leaves an index run. State transfer fetched the manifest one block to a round trip, and the runs one after another.
One replica needed 32 s for its checkpoint. Two others never finished: a lag of 13 blocks started a new transfer, although the manifest alone cost about as much to fetch again.
The manifest's blocks are now requested together, small tables are fetched in groups, and the manifest counts in the cost of a transfer. With 200 epochs, a checkpoint takes 117 round trips instead of 441.
The tests are `a_long_manifest_and_many_small_runs_do_not_cost_a_round_trip_each` and `a_lag_that_is_shorter_than_the_manifest_does_not_restart_a_state_transfer`.

Seed 1003089378002944, in which `inspect` could not find an entry, was a prune floor that had been inferred from missing files and not reported. It passes now that such a floor is logged as `Pruned`.

## Three in 212,600, and a near miss

These were at 7cfc409. None lost an entry or gave a wrong answer.

**Every backup was asked for history that only the primary had.** Seed 4100005000173. After a restore, three backups kept the old history only in
the archive. Two empty replicas asked those backups and each other for every block before they asked the primary, and had not finished after 60 s. Gossip already
carried each peer's prune floor, so a peer that has pruned a block is now asked last.
The test is `history_that_only_the_primary_still_has_is_not_requested_from_each_backup_first`.

**A requested scrub left out the seals that were not yet verified.** Seed 4100005003225. A bucket had been emptied and refilled, and an object was corrupted after the
read-backs had checked it but before they finished. The scrub took those epochs to be covered by the read-backs, and the next scrub was a day away.
The test is `a_requested_scrub_covers_an_epoch_that_only_one_replica_has_read_back`.

**A crash left a head that named a block which had never been written.** Seed 4100017003929. A replica could not open its log at startup, so its uncommitted blocks became a hole.
The next view had other blocks there. The replica accepted them into the hole, recorded the shorter head, and lost power before it wrote them. `verify` then found damage on a disk that had had none.

- Rereading the hole later would have fixed this seed, but not an outage that lasts until the view starts.
- Writing the blocks before the head only moves the mismatch to the other end of the hole.
- Each block names the view that wrote it, and a replica acknowledges no block of a view later than its log view. So the hole can be truncated at such a block, as at any mismatch. This was chosen.

A hole can still be overwritten with different blocks of a view no later than the log view, so a rarer form of this false alarm remains.
A review left it so. The replica learns that such blocks differ only at the end of the hole, and not where they began to differ, so truncating the whole hole could drop an acknowledged block.
The tests are `a_crash_while_a_later_views_blocks_replace_a_hole_leaves_no_damage` and `a_hole_that_may_have_been_acknowledged_stays_in_the_log_until_it_is_rewritten`.

**An empty candidate fetched the pruned log from the archive.** This failed no seed, but seeds 4100010103120 and 4100011103486 took 18 and 15 s to recover, of 30 allowed. Each such candidate kept
the voters for 11 s. A replica whose peers have pruned past its checkpoint now campaigns only if its log reaches their commit points. The server's epochs are far longer than
the lag that a candidate is allowed, so only small geometries were affected.
The test is `a_replica_that_lacks_history_which_its_peers_have_pruned_leaves_the_view_change_to_them`.

**A candidate whose disk hung was not always seen to hang.** This failed no seed either, but 4160000009259, 4160000011696 and 4160000012402, at e628539, took 19 to 23 s to recover.
Before it fetches the log, a candidate compares each voter's commit point with its own log, and that may need a disk job. Only the fetch's own reads were timed, so a hung job kept the voters
for 16 timeouts instead of two. Those jobs are now timed too. The test is `a_candidate_whose_disk_hangs_while_it_checks_the_voters_commit_points_soon_gives_up`.

## Three more, with receipts

These were found on a merge of the receipts work, before it reached the main branch.

**A replica started from another ledger's superblock.** Seed 4200013005833. A disk had been formatted by mistake, and one of its superblock's slots then got the contents of an earlier founding's.
During an outage of reads, that slot was the only one that could be read. It named the right cluster and replica, and no other slot was there to disagree, so the replica started with the earlier
ledger's commit point. Its peers would have ignored it, but it would have overwritten its own superblock. A start now waits while only one slot is readable, as it does when slots disagree.
The test is `a_slot_from_an_earlier_founding_is_not_believed_while_it_is_the_only_one_that_can_be_read`.

**A restore was planned from an incarnation that an earlier restore had replaced.** Seed 4200001005700. Every listing during the planning was stale. The check before publishing then saw the newer
incarnation and refused, which was safe. But had those listings been stale too, the restore would have dropped all that the newer incarnation had committed. The plan now also reads each
incarnation's `superseded` marker, which needs no listing. The test is `a_stale_listing_does_not_hide_an_earlier_restore_from_the_next_plan`.
A review found two more ways to the same wrong plan: a failed read of the marker was taken for its absence, and an incarnation that had lost its origin object was passed over.
The first is now an error. For the second, the plan is refused if a store has blocks from a view that a later incarnation started. Restoring such an incarnation was not attempted, because only its origin says where it forked.

**An emptied bucket took too long to fill.** Seed 4180000006284 had 275 epochs in objects of one block. The upload took 98 s, and the read-back had not finished when the 120 s allowed were over.
Each pass had three jobs, and the other pass's three were idle. A pass that runs alone now uses all six. In the scripted test, that cut the upload from 656 round trips to 386.
The time still grows with the history, so a longer run could miss the same limit. The test is `a_pass_that_runs_alone_fills_an_emptied_bucket_with_all_the_jobs_that_passes_may_use`.

## A raise that the superblock had forgotten

Seed 4300009005689. A replica logged a raise of the level, but its disk lost the superblock writes that required the new level. It was then started as an old release, found the raise
in its log, and applied it. A build that does not know the level would have stopped at an unknown entry, but a newer build that offers a lower level did not. Each batch is now checked
before it is applied. The test is `rule_18_an_old_release_does_not_apply_a_raise_that_its_superblock_has_forgotten`.

## What the slowest passing seeds still show

- A candidate whose links lose or delay messages asks its peers one after another, and may keep the voters for 16 timeouts. If its requests are answered after being repeated, none times out, and
  it does not suspect its links. Seed 4200002003543 took 19 s of the 30 allowed. Asking all peers at once would shorten this, and was not tried.
- A primary whose log writes fail is kept for 16 timeouts while its state machine works. Seed 4200014000040 took 15 s.
- With segments of two blocks and distant sites, fetching a long history took 32 s in seed 4200007002912, where 60 are allowed.

## One tiny segment in each round trip

Seed 5000015100465 was the only failure in 281,300 at c39347c. It lost no entry and gave no wrong answer. After a restore, two empty replicas had to fetch about 860 segments of two log blocks each.
Both got them from one backup, with a round trip of 96 ms. They advanced by one segment in each round trip, and each still lacked about 1,650 blocks when the 60 s allowed were over.
Seed 4200007002912, above, had been a warning of this. Two limits caused it, and both were chosen for the server's large segments:

- A transfer ran six steps at once, however few blocks a step covered. A step of at most 16 blocks now does not count while it waits for its blocks. The existing limit of four times as many steps in all still applies.
- A peer has at most two urgent and two other requests outstanding, and only adjacent blocks of equal urgency shared a request. The two kinds alternate within each segment's index, so a segment took four requests.
  The waiting blocks are now sorted by urgency first.

The test is `small_segments_that_come_from_one_distant_peer_do_not_cost_a_round_trip_each`. It counts the round trips for 200 segments:

| Blocks in a step | Before | With more steps | With the sorting too |
|--:|--:|--:|--:|
| 2 | 296 | 146 | 119 |
| 9 | 204 | 112 | 63 |
| 252 | 204 | 121 | 69 |

The fix changes the seed's run long before the restore, so a plain replay proves nothing. In a temporary build that turned the fix on only at the restore, the two transfers took 24 and 25 s.
More requests for each peer were not tried, because a slow peer would then hold up more blocks in every repair. The time still grows with the history, so a run with far more segments could miss the same limit.

The six slowest recoveries of that batch took 14.7 to 19.7 s, of 30 allowed. Their traces show two patterns:

- In seeds 5000003101845 and 5000000000205, one candidate kept the voters for 8 s or more while it fetched the log. In the second, it asked its peers one after another for each damaged block, including a slow peer outside the core.
- In seeds 5000017101015, 5000011002410, 5000017003822 and 5000008004117, a table had no intact copy in reach, and the replicas recomputed it at different times, seconds apart.
  In the first three, a primary that committed nothing meanwhile was replaced, once or twice.

Neither was changed. A fix would alter when a candidate gives up or when a replica recomputes, and no such change was small enough to make without a large batch of seeds of its own.

## The only block to splice from was in the archive

Seed 6000013501222 was the only failure in about 470,000 at 7dc0136. It lost no entry and gave no wrong answer, but four replicas could not form a view.
Blocks 232 to 248 had lost their headers on all four, and each of their entries survived on some disk. The archive ended with block 231. The one replica that had pruned to there, and so knew its hash, was outside the four.

A header is rebuilt from the previous block's hash, so splicing has to start at an intact block. The buckets were asked only for the wanted blocks, by hash, and lacked them. Nobody asked for block 231, because no header was left to name it.
The trace pointed the wrong way at first. It said that the archive was not answering, which was true only of a bucket that had been emptied and could not show whose it was.

Now, once a round of repair has failed, a bucket that lacks a log block also returns its last block before that one. The splicer treats it as one more copy, and the wanted block's hash still verifies the result.
Using it as a known head, like the prune floor, was rejected: a block from another incarnation would then override the right candidates. With the fix the same seed recovers in 2.2 s.
The test is `blocks_with_no_header_left_are_spliced_from_the_last_block_in_the_archive`.

## A scrub that had to wait for the archive

Seed 7000018100140, at d8a18c0. The simulator's check was wrong. One block of an old segment index was damaged on all six disks, and the log before it was pruned, so it could be neither copied from a peer
nor recomputed from local files. One bucket refused every call, and the other hung for three replicas. The simulator asked one of those three to scrub, to mend its superblock, and required an answer in 120 s without ending the outage.
The replica did what [the design](../docs/design/archive.md#pruning) says: it reported that it was waiting for the archive, and went on committing. A scrub has no deadline, and does not end during such a wait.
The backups were one commit behind in the report only because payments were still going on.

The wait for catch-up, just before that scrub, already healed the buckets in this situation. The scrub now does too, after 10 s, and only if that replica's status says that it is waiting for the archive, and not for a block of a segment index that a peer could supply. The limit is still 120 s.
The simulator's other awaited scrubs come after the buckets are healed. The test is `a_random_run_heals_the_buckets_for_a_scrub_only_if_the_scrub_needs_them`.

Three peers could reach a bucket, but had not yet read their own damaged copies. A replica checks its copy at a peer's request only if the peer lacks log entries. Doing that for tables too would have ended this wait,
but not one in which no replica reaches a bucket, so the check had to change anyway. It was not done: payments do not need the block, and each peer's background scrub finds it.

## A restore that could not splice what its plan had spliced

Seeds 7000021401093 and 7000009001122, at d8a18c0. Each made a plan from salvaged disks, and then could not carry it out, because a log block had "no intact copy". Nothing was lost, but every retry of that plan failed.
The block had to be spliced, starting from an earlier block in the archive. A restore looked for that block in one bucket only, the one that its reader preferred.
Bucket 0 had been emptied. The planner leaves out an empty bucket, so it asked bucket 1. Publishing claims the empty bucket and reads from both, so it asked bucket 0.
Had bucket 0 only been behind, the planner would have missed the block too, and reported a hole before entries that could be saved.

Splicing now tries each bucket in turn, with a splicer of its own, so that a block from another incarnation cannot spoil the next attempt.
Reading whole parts with `log_part` was rejected: it follows origins, and a cluster that was recovered and has uploaded nothing has no origin.

The second seed passes at 7dc0136, which cast suspicion on 49b5254. That commit only shifted the run's timing: it does not touch restores, and the first seed fails before it too.
With the fix, both runs are unchanged up to the restore, and pass. The test is `salvage_splices_from_a_block_that_only_one_store_has`.

## A write that was acknowledged during the final read

Seed 7000006500190 reported that the log ended before position 257. The check was wrong, and nothing was lost. The last read of the log began at 6.931 s and was answered as of position 256 at 6.94096 s.
Entry 257 was proposed at 6.9402 s and acknowledged at 6.94088 s. The two calls overlapped, so either order is linearizable. But `read_log` compared its result with the highest position seen when the read *ended*.

The write was a request to raise the level, and the final checks do not wait for those. It was 3 s old, which at first looked like a stuck queue. The primary keeps only one waiting raise, and a second replaces it.
That happened twice to this one, and its frontend sent it again each time, within the call's timeout.

An empty page must now reach what was seen before its read began. If more has been seen since, `read_log` reads again, and that page must have it. So the returned log still covers every answer, and a run that passed before is unchanged.
Waiting for the raises to be answered was rejected, because any other late answer would have caused the same false alarm.
The test is `a_write_that_is_acknowledged_during_the_last_read_of_the_log_is_not_taken_for_lost`.

## A scrub never returned to the blocks that it had skipped

Seed 7000023000076 lost no entry and gave no wrong answer. Replica 1 still kept an epoch that its peers had pruned, and lacked one of its log blocks and two of its segment indexes.
Its bucket had just been hanging, so the repairs did not wait for it. For 3 ms the log block counted as awaited from the archive, and in that state a scrub goes past whatever no peer has.
It went past the root block of each index, and so past the leaves whose hashes the root holds. The roots arrived 9 ms later. Nothing then looked at the leaves, and the replica reported no damage.
The next background pass would have found them, by default within a day. It looked as if the files were wholly absent, but each had its root.

The scrubber now remembers each such block of hashes, whichever sweep met it. When its repair ends, the scrubber checks the table again, with the segment's log blocks if it is a segment index.
The status shows at least one damaged block until that is done. The same holds when the scrub went on because of a lost entry or a full disk. After a restart it scrubs everything ([E71](bugs/E71.md)).

Making the scrub wait for the archive was rejected: an outage would stop the search for other damage, and the other two cases would remain.
The test is `blocks_that_a_scrub_skipped_are_checked_once_the_archive_supplies_their_hashes`.

## A check that remembered another disk's superblock

Seed 7000010501206 at d8a18c0 reported that a replica wrote a raise before its superblock required the level. The check was wrong, and the replica was right.
An image of the disk was taken while its superblock required level 2 and the raise was written but not flushed. The machine then ran on an older image, and flushed superblocks that required level 1.
When the first image was put back, the start flushed the raise. The check compared it with the last superblock that the *machine* had flushed, although both slots on that disk required level 2.

The check now reads the level from the disk at each start, and follows the flushes from there. That is also stricter: a wiped or rolled-back disk no longer inherits the higher level of the disk before it. The check now runs in scripted tests too.
Keeping the remembered level with the disk image was rejected, because it would miss an unflushed superblock that survives a power cut.

The first guess was that a repair or a state transfer had written the block, since neither goes through the log's guard. But a repair rewrites only what was in the log already, and a transfer waits for the superblock that names its checkpoint and that checkpoint's level.
The test is `rule_18_an_unflushed_raise_in_a_disk_image_is_checked_against_that_images_superblock`.

## One stray slot on a disk with no log

Seed 8000026700778, at 45c16c2. A wiped replica had begun to rebuild, and a power cut let its first superblock reach only the two spare slots. A block from an earlier founding was then misdirected onto one of them.
At the next start each directory ID had eight sectors, and the tie went to the stray. The log normally settles that, but this disk had none. So the replica took the earlier founding, and its commit point, for its own.
The checker stopped the run there, before any message was sent. By the rules for foundings its peers would have refused it, so one stray block would have cost a replica until an operator came.

On a disk with no log file, a superblock that fills only one slot is now ignored, whoever wrote it. Such a disk has no entries to lose, and counting as empty is always safe.
Breaking only ties was rejected, because the same stray on a blank disk has no rival. Using the sample of the log's blocks as the test was rejected too: a damaged log can give an empty sample.
The test is `a_stray_block_from_an_earlier_founding_is_not_believed_on_a_disk_that_has_no_log`.

## Pruned history came back one block at a time

Seed 8000014301073, at 45c16c2, lost no entry and gave no wrong answer. An index run was lost everywhere, so the replicas replayed the log from its start, and its first 208 blocks were only in the archive.
A replay learns the log's hashes from the newest block backward, and asks for the preceding blocks along with each missing one. But the archive supplied only those in the same part, and this run's parts held one block.
So each block cost a search of its own: a read of the local disk, five peers in turn, and then the buckets. That took about 130 ms a block, or 28 s, and the replay had just begun when the 30 s were over.

The read-ahead now crosses parts, and reads up to 32 of them concurrently, so a job takes about as long as before. The log check also no longer reads ahead below the prune floor.
In the scripted test, the searches fell from 235 to 30. The seed's run is unchanged until the replays have begun, and it now recovers in 9.4 s. The time still grows with the history.

- Reading the parts one after another was rejected. A long job would outlast the repair's wait for the bucket, and the block would be reported as waiting for the archive.
- Asking the archive before the peers that have pruned the block would have saved only about half of each search.

The report suggested a slow replay, or the earlier near miss in which replicas recomputed at different times. It was neither: the replay reached entry 9,218 in under half a second once it had the log.
The test is `a_replay_of_pruned_history_does_not_search_for_each_part_of_the_archive_separately`.

## Disks that filled while the write was in progress

Seed 8000032101380 at 45c16c2 reported that full disks took a write. The check was wrong. It looked at the disks only when the answer came, and assumed that they had been full for three seconds.
But pruning and removed checkpoints had freed space, and the clients were filling it again. Five disks had the whole reserve of 1,024 KiB free within the second before the call.
At the call they had 920 to 944 KiB: below the reserve, but within the eighth of it that may be written between two measurements, and above the check's own limit of 900 KiB.
The primary logged the write at once. A checkpoint then took all five below that limit, and the replicas reported it, before the answer came 48 ms later.

The check now watches the disks during the call and for ten heartbeats before it, the time that a measurement and its gossip may take. If a quorum had the whole reserve free in that time, an accepted write
decides nothing, so the disks are filled again and another write is made. The third such attempt fails the run. Every other case is judged as before.

The first guess was that the primary had ignored its backups' alarms, but only two were raised when it logged the write. Looking at the disks at the call as well was rejected: they can fill a moment before it, while the gossip is on its way.
Measuring before every batch was rejected too: the reserve exists so that writes in progress can finish.
The tests are `a_random_run_tries_again_if_the_disks_fill_only_during_its_write` and `a_random_run_fails_if_disks_that_stayed_full_take_a_write`.
