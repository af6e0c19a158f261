//! The timeouts and limits that are derived from the settings in [`Tuning`].

use std::time::Duration;

use mendlog_ledger::IdWindow;
use mendlog_state::index::IndexFootprint;

use super::Tuning;

/// Timeouts for failure detection. See `docs/design/protocol.md#failure-detection`.
impl Tuning {
    /// How often a replica sends gossip to every peer.
    pub fn gossip_period(&self) -> Duration {
        self.heartbeat * 4
    }

    /// The longest normal gap between a healthy peer's messages: one gossip period, with a margin
    /// for scheduling.
    pub fn gossip_overdue(&self) -> Duration {
        self.gossip_period() + self.heartbeat
    }

    /// A peer that has been silent this long is unreachable, and its last gossip is stale. The
    /// value allows for two lost gossip messages and a stall.
    pub fn peer_timeout(&self) -> Duration {
        self.gossip_period() * 3 + self.timeout
    }

    /// A peer that has been silent this long is reported as down in metrics. The period is long so
    /// that alerts do not flap.
    pub fn peer_down_after(&self) -> Duration {
        self.timeout * 10
    }

    /// A heartbeat or timer that is later than this was delayed by more than ordinary scheduling.
    pub fn tolerated_lateness(&self) -> Duration {
        self.heartbeat / 2
    }

    /// A primary that has been silent this long has missed a heartbeat.
    pub fn heartbeat_overdue(&self) -> Duration {
        self.heartbeat + self.tolerated_lateness()
    }

    /// A gap this long between a peer's messages counts as a stall. The threshold exceeds the
    /// gossip period, so that a healthy peer which sends only gossip does not appear to stall.
    pub fn stall_threshold(&self) -> Duration {
        self.gossip_period() + self.timeout / 2
    }

    /// A gap this long between a peer's messages is an outage rather than a stall, and is not used
    /// to adapt the timeout. For the same reason, a peer's requested timeouts and clock readings
    /// are discarded once they are this old.
    pub fn outage_threshold(&self) -> Duration {
        self.timeout * 16
    }

    /// How long the failure detector remembers a stall or a false alarm. It is about half a minute
    /// by default.
    pub fn silence_memory(&self) -> Duration {
        self.timeout * 256
    }

    /// The most that recurring stalls may add to the timeout. With this much added, the total is
    /// eight times the configured timeout.
    pub fn max_extra_timeout(&self) -> Duration {
        self.timeout * 7
    }

    /// The lower limit on the suspicion timeout, which is how long a primary must be silent before
    /// a backup tries to replace it. The value lets a heartbeat be a whole period late, and rises
    /// if an operator raises the timeout.
    pub fn min_suspicion_timeout(&self) -> Duration {
        (self.heartbeat * 2).max(self.timeout / 3)
    }

    /// For this long after a view starts, backups wait the full timeout for a silent primary, and
    /// not the shorter suspicion timeout. A new primary is busy with the backlog from the view
    /// change, and replacing it would cause another backlog.
    pub fn new_view_period(&self) -> Duration {
        self.timeout * 8
    }

    /// After a peer lets a request for blocks time out, other peers are asked in preference to it
    /// for this long.
    pub fn slow_peer_memory(&self) -> Duration {
        self.timeout * 32
    }

    /// The longest that a view change or cold start normally takes. After that, the status reports
    /// why no view has formed.
    pub fn normal_view_change(&self) -> Duration {
        self.grace + self.timeout * 2
    }

    /// How long a replica keeps joining if it hears from no peer that holds a ledger.
    /// The wait is long enough for running peers to connect. If the peers are down, the wait costs
    /// little, since no view could form anyway.
    pub fn joining_timeout(&self) -> Duration {
        self.grace * 4
    }

    /// How long the commit point of a voter that cannot be called back holds up a cold start, once
    /// that voter is silent. It outlasts a pause or a restart, and a stopped copy still frees the start.
    pub fn caller_memory(&self) -> Duration {
        self.grace * 60
    }

    /// How long a majority of replicas must appear to hold another ledger before this replica
    /// stops. That majority could be a second cluster that was given this replica's address, so the
    /// delay gives this replica's real peers time to connect.
    pub fn foreign_majority_timeout(&self) -> Duration {
        self.grace * 4
    }
}

/// Thresholds for when a primary should resign, and for low disk space.
impl Tuning {
    /// The log or the state machine counts as stuck if it has not caught up with a commit point
    /// this long after learning of it.
    pub fn lag_timeout(&self) -> Duration {
        self.timeout * 4
    }

    /// The state machine counts as stalled if none of its jobs has finished for this long. A job
    /// normally takes far less time.
    pub fn apply_stall_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// If the primary's state machine is stuck and some backup reports that its own is not, the
    /// primary resigns after this long. The delay gives the backups time to report that they are
    /// stuck too, in which case resigning would not help.
    pub fn outpaced_settle(&self) -> Duration {
        self.gossip_period() * 2
    }

    /// How long a primary that works, but slowly, keeps leading before it resigns. Under overload
    /// any replica would be slow as primary, and frequent view changes would add to the load.
    pub fn slow_primary_tenure(&self) -> Duration {
        self.timeout * 16
    }

    /// A replica that has resigned for its slow batches, only for the others' to be as slow, does not
    /// do so again for this long. It is nine minutes by default.
    pub fn vain_resignation_memory(&self) -> Duration {
        self.timeout * 4096
    }

    /// How long a primary waits, after its disk fills, before it resigns. The backups store the
    /// same data, so their disks are probably full too. The wait gives them time to report that in
    /// their gossip.
    pub fn disk_full_settle(&self) -> Duration {
        self.gossip_period() * 3
    }

    /// The least time between batches, given the round trip to a majority. It is a quarter of what that
    /// exceeds a site's by, up to three lingers: zero within a site, and 4 ms between sites 20 ms apart.
    pub fn distant_batch_gap(&self, round_trip: Duration) -> Duration {
        let beyond_a_site = round_trip.saturating_sub(self.protocol_timing().far);
        (beyond_a_site / 4).min(self.linger * 3)
    }

    /// A disk is busy while a write of its log or superblock takes longer than this. The few quicker
    /// writes that a step of a view change needs fit in one timeout.
    pub fn slow_write_time(&self) -> Duration {
        self.heartbeat
    }

    /// The status names a disk whose writes usually take longer than this.
    pub fn reported_write_time(&self) -> Duration {
        self.timeout * 2
    }

    /// A write that has taken this long is not expected to finish.
    pub fn hung_write_time(&self) -> Duration {
        self.call_timeout * 2
    }

    /// A batch that takes longer than this to be answered has used too much of its callers'
    /// deadline, and counts as slow.
    pub fn slow_batch_latency(&self) -> Duration {
        self.call_timeout / 3
    }

    /// A primary keeps a score of the time that it has spent on slow batches, and is unfit to lead
    /// once the score exceeds `call_timeout` (see `cluster/fitness.rs`). This is the most that one
    /// slow batch adds to the score. With this cap, at least three slow batches are needed.
    pub fn max_slow_batch_penalty(&self) -> Duration {
        self.call_timeout / 2
    }

    /// The cap on a primary's slow-batch score, so that the score falls again soon after the
    /// slowness ends.
    pub fn max_slow_batch_score(&self) -> Duration {
        self.call_timeout * 2
    }

    /// How often free space is measured.
    pub fn free_space_probe_period(&self) -> Duration {
        self.gossip_period() * 2
    }

    /// The time that deleting files may take to show in the measured free space.
    pub fn free_space_settle(&self) -> Duration {
        self.free_space_probe_period() + self.gossip_period()
    }

    /// Free space is also measured after this many bytes have been written, so that a burst cannot
    /// use up the reserve between two measurements.
    pub fn free_space_probe_bytes(&self) -> u64 {
        (self.reserve_bytes / 8).max(64 << 10)
    }

    /// With less free space than this, the log and the tables stop growing. The rest is kept for
    /// repairs and view changes.
    pub fn hard_reserve_bytes(&self) -> u64 {
        self.reserve_bytes / 2
    }

    /// With less free space than this, the log does not even take the entry that lets history be
    /// pruned. A batch that cannot be written would block reads after the next view change.
    pub fn last_reserve_bytes(&self) -> u64 {
        self.reserve_bytes / 32
    }

    /// How long a replica's disk may complete no write, or its primary may not hear it, before its
    /// status says that it acknowledges nothing.
    pub fn ack_trouble_delay(&self) -> Duration {
        self.outage_threshold()
    }
}

/// Timeouts for the archive. See `docs/design/archive.md`.
impl Tuning {
    /// How long a replica waits, for each replica ahead of it in the turn order, before it starts
    /// uploading or reading back an epoch. A replica that is ahead needs this time to hear of the
    /// work, list the bucket and announce that it has begun.
    pub fn pass_takeover(&self) -> Duration {
        self.gossip_period() * 8
    }

    /// The shortest time between two checks of the archive for a block that a read or a peer could
    /// not find there.
    pub fn archive_inspection_period(&self) -> Duration {
        self.gossip_period() * 4
    }

    /// How long the repair of a log block waits for the archive's buckets before it tries to splice
    /// the block from damaged copies.
    pub fn archive_wait_for_log(&self) -> Duration {
        self.timeout * 4
    }

    /// How long the repair of a table's block waits for the archive's buckets. The wait is shorter
    /// than for a log block, since a table can be recomputed.
    pub fn archive_wait_for_table(&self) -> Duration {
        self.timeout
    }

    /// How long after a start the archive's scrub begins. Its first pass downloads a whole epoch, so
    /// the delay grows with a scrub period of over a day, which an operator sets to download less.
    pub fn first_archive_scrub_delay(&self) -> Duration {
        self.first_scrub_delay().max(self.scrub_period / (24 * 60))
    }

    /// How long a replica pauses after scrubbing the fraction `share` (0 to 1) of the archive. With
    /// this pause, the replicas together cover the archive about once per scrub period, provided
    /// that the scrubbing itself is quick.
    pub fn archive_scrub_rest(&self, share: f64, replicas: usize) -> Duration {
        self.scrub_period.mul_f64(share * replicas as f64)
    }
}

/// Timeouts and batching intervals for clients' requests. See `docs/design/write-path.md#flow-control`.
impl Tuning {
    /// During a slow start, the replication window widens only if batches are applied within this
    /// long of being sealed. The value is well below the call timeout, since a call also waits in
    /// queues before it is sealed.
    pub fn prompt_batch_latency(&self) -> Duration {
        self.call_timeout / 8
    }

    /// If a replica's state machine has fallen a whole call timeout behind, then for this long
    /// afterwards, any view that the replica leads begins with a small replication window (a slow
    /// start). The period must be longer than the short views of an overloaded cluster.
    pub fn overdue_memory(&self) -> Duration {
        self.call_timeout * 4
    }

    /// The size, in transfers, of a congestion window that has yet to measure its path. The default
    /// takes 10 ms on a link of 65 Mbit/s.
    pub fn initial_window(&self) -> usize {
        self.usual_window_transfers.div_ceil(16)
    }

    /// The longest queue that the replication window lets build up at links, disks and the state
    /// machine.
    pub fn replication_queueing(&self) -> Duration {
        self.max_queue_delay / 3
    }

    /// The longest queue that the admission limit lets build up. It exceeds `replication_queueing`, so
    /// that every busy bank has requests in the primary's fair queue. It is below `max_queue_delay`,
    /// so that excess load is refused before it has been forwarded.
    pub fn admission_queueing(&self) -> Duration {
        self.max_queue_delay * 2 / 3
    }

    /// The longest that the primary delays a batch because its own log is still being written. The
    /// backups can commit without the primary's disk, so a stall of that disk must not hold up new
    /// batches for long.
    pub fn busy_linger(&self) -> Duration {
        self.linger.max(self.heartbeat / 3)
    }

    /// The shortest time between two messages that forward writes to the primary, which limits how
    /// many messages the primary receives. Where a write takes `latency` anyway, as between distant
    /// sites, the interval is a twentieth of that, up to a millisecond by default.
    pub fn forward_interval(&self, latency: Duration) -> Duration {
        (latency / 20).clamp(self.linger / 6, self.linger * 2 / 3)
    }

    /// A forwarded write is sent again after this long without an answer, by which time the
    /// primary's queue would have served or rejected it. The delay is capped at a third of the
    /// call's deadline, which leaves time for two more tries.
    pub fn resend_after(&self) -> Duration {
        (self.max_queue_delay + self.timeout).min(self.call_timeout / 3)
    }

    /// The bytes of memory that are left beside this many accounts and open holds and the `index`, by
    /// the budget in `docs/performance.md`. It is negative if they do not fit.
    pub fn spare_memory(&self, accounts_and_holds: u64, index: IndexFootprint) -> i64 {
        // The tenth leaves room for the directories' own tables, and for a compaction.
        let used = (512 << 20) + 128 * accounts_and_holds + index.bytes + index.bytes / 10;
        self.memory_bytes.min(1 << 60) as i64 - used as i64
    }

    /// The most entries that may be in an ID window whose minimum size is `policy`, beside this many
    /// accounts and open holds.
    ///
    /// By default it is what the memory has room for, by the budget in `docs/performance.md`, if every
    /// entry that is not in the `index` yet has a random ID.
    /// It is at least 10 billion, which the planned 32 GiB hold. It is also well above the
    /// policy, since a window that cannot outgrow its minimum never moves.
    pub fn window_capacity(
        &self,
        policy: IdWindow,
        accounts_and_holds: u64,
        index: IndexFootprint,
    ) -> u64 {
        let spare = self.spare_memory(accounts_and_holds, index);
        let affordable = index.entries.saturating_add_signed(spare * 2 / 5);
        let least = (policy.entries / 2).saturating_mul(5).max(10_000_000_000);
        let default = affordable.max(least);
        self.max_window_entries.unwrap_or(default)
    }

    /// Holds are refused once the replicas' clocks have disagreed, or been unknown, for this long.
    /// Until then they wait, since the cause may only be that a peer's clock has not been heard
    /// yet. Separate periods of disagreement add up, and the total is reset once the clocks have
    /// agreed for this long.
    pub fn clock_doubt_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// How long a [`Call::Tail`](crate::Call::Tail) waits for new entries. The wait must be
    /// bounded, since the caller may have disconnected.
    pub fn tail_wait(&self) -> Duration {
        self.call_timeout.min(Duration::from_secs(1))
    }
}

/// Limits and timeouts for replicating the log.
impl Tuning {
    /// The most blocks that a replica buffers ahead of its disk or its state machine. A backup that
    /// is further behind must pull the log, and is unfit to lead. As many applied blocks may wait
    /// to be added to the receipt tree.
    pub fn max_lag_blocks(&self) -> u64 {
        self.window_blocks * 2
    }

    /// A backup that is more than this many blocks behind pulls the log from other backups, to
    /// reduce the load on the primary.
    pub fn long_pull_blocks(&self) -> u64 {
        self.window_blocks / 4
    }

    /// How long to wait for the response to a pull. The wait grows with `failures`, the number of
    /// pulls in a row that have failed.
    pub fn pull_timeout(&self, is_long: bool, failures: u32) -> Duration {
        let base = if is_long {
            self.timeout
        } else {
            self.heartbeat
        };
        base * 2 * (1 + failures.min(4))
    }

    /// How long a replica that is catching up waits for a working bucket, before it reports that no
    /// replica has the block.
    pub fn archive_wait_for_alarm(&self) -> Duration {
        self.log_loss_timeout() * 8
    }

    /// How long a replica may get nothing from a primary that serves its peers, before it turns its
    /// callers away.
    pub fn stalled_line_timeout(&self) -> Duration {
        self.gossip_period() * 5 / 2
    }

    /// How long a state machine may apply nothing while its peers go on, before reads are refused. A large
    /// batch is applied in one step, so each of the `unapplied` entries adds some time.
    pub fn stalled_reads_timeout(&self, unapplied: u64) -> Duration {
        self.lag_timeout()
            + self.gossip_period()
            + Duration::from_micros(unapplied.saturating_mul(200))
    }

    /// How far a working replica may lag its peers before it refuses calls instead of holding them.
    pub fn longest_awaited_lag(&self) -> Duration {
        self.call_timeout / 2
    }

    /// How long to wait before the next pull, when a peer has answered that it has nothing.
    pub fn empty_pull_backoff(&self, failures: u32) -> Duration {
        self.heartbeat / 4 * failures.min(16)
    }

    /// Small batches go directly to each backup at another site while it lacks fewer than this many
    /// blocks, counting the batch itself. The default is about 6,500 transfers, which is twice what
    /// the peak load keeps in flight between sites that are 10 ms apart.
    pub fn far_direct_blocks(&self) -> u64 {
        self.relay_blocks.saturating_mul(5)
    }

    /// How long to wait for a relayed batch before pulling it. `usual` is how long recent relayed
    /// batches took to arrive.
    pub fn relay_timeout(&self, usual: Duration) -> Duration {
        (usual * 2).max(self.heartbeat * 2).min(self.timeout * 2)
    }

    /// If nobody waits for what has changed, as for the scrubber's place or a commit that others have
    /// recorded, the next superblock write waits until this long after the previous one.
    pub fn hint_write_period(&self) -> Duration {
        self.heartbeat * 2
    }

    /// How often a note is written while it keeps changing or its writes fail, and how often a
    /// replica in a working view repeats its environment.
    pub fn note_period(&self) -> Duration {
        self.gossip_period() * 10
    }
}

/// Timeouts for repair and scrubbing.
impl Tuning {
    /// How long a peer has to answer a request for blocks. The timeout doubles with each failed
    /// round of the repair, to allow for slow links.
    pub fn block_request_timeout(&self, size: RequestSize, rounds: u32) -> Duration {
        let timeouts: u32 = match size {
            RequestSize::Urgent => 1,
            RequestSize::Small => 2,
            RequestSize::Large => 4,
        };
        self.timeout * (timeouts << rounds.min(3)).min(8)
    }

    /// The pause before a repair tries again, after `rounds` rounds in which no peer had the block.
    pub fn repair_backoff(&self, rounds: u32) -> Duration {
        self.gossip_period() * rounds.clamp(1, 4)
    }

    /// A reachable peer that does not answer for this long is assumed to lack the requested log
    /// block. The timeout is long because declaring an entry lost halts all writes.
    pub fn log_loss_timeout(&self) -> Duration {
        self.timeout * 28
    }

    /// A reachable peer that does not answer for this long is assumed to lack the requested block
    /// of a table. The timeout is shorter than for a log block, because a lost table only has to be
    /// recomputed.
    pub fn table_loss_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// While a block is lost, writes are halted, and each round of its repair rereads the local
    /// disk before asking the peers again. If that read has not finished after this long, the
    /// repair goes on without it, so that a hung disk cannot keep writes halted.
    pub fn local_reread_timeout(&self) -> Duration {
        self.timeout * 8
    }

    /// For this long after startup, a repair waits for more peers to connect, since one may have an
    /// intact copy of the block. Only afterwards does it try to rebuild the block by splicing
    /// damaged copies.
    pub fn startup_splice_delay(&self) -> Duration {
        self.gossip_period() * 2
    }

    /// How long rewriting a lost account table from memory may take before the replica recomputes
    /// it from the log.
    pub fn table_rewrite_timeout(&self) -> Duration {
        self.timeout * 4
    }

    /// How long a replica with no working state machine waits for a peer to recompute a lost table,
    /// before recomputing the table itself.
    pub fn max_wait_for_peer_recompute(&self) -> Duration {
        self.timeout * 4
    }

    /// How long a replica waits before it recomputes a lost table, if `turn` other replicas come
    /// before it. Successive turns are far enough apart for the first replica to gossip that it has
    /// begun, so that only one replica does the work.
    pub fn recompute_delay(&self, turn: u32) -> Duration {
        self.gossip_period() * (6 + 3 * turn)
    }

    /// How long a peer's checkpoints count as different after they were last seen to be.
    pub fn split_memory(&self) -> Duration {
        self.gossip_period() * 50
    }

    /// The delay between startup and the first background scrub, so that the scrub does not slow
    /// the loading of the state machine.
    pub fn first_scrub_delay(&self) -> Duration {
        self.min_scrub_interval().min(Duration::from_secs(60))
    }

    /// The shortest time between the starts of two background scrubs. This matters only on a nearly
    /// empty disk, where a scrub finishes quickly.
    pub fn min_scrub_interval(&self) -> Duration {
        self.scrub_period / 16
    }

    /// How many seconds a background scrub aims to take. The rest of the scrub period is a margin
    /// for scrubbing data that is written meanwhile.
    pub fn scrub_target_seconds(&self) -> f64 {
        self.scrub_period.as_secs_f64() * 0.8
    }
}

/// The size of a request for blocks, which decides its timeout.
#[derive(Clone, Copy)]
pub enum RequestSize {
    /// A few blocks that a client may be waiting for.
    Urgent,
    /// A few blocks for background work.
    Small,
    /// A request with a response of up to a few megabytes.
    Large,
}
