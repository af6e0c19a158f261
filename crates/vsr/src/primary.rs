//! The primary's role: sending heartbeats, counting acks, and granting read indexes (rule 12).
//!
//! A primary also checks its own progress (rule 15). If it cannot hear a majority, or nothing
//! commits, it resigns. So a primary that can send but not receive is replaced as quickly as a dead
//! one.
//!
//! A backup may apply entries before the primary has committed them: a distant one counts the
//! records itself, and one that restarts applies its own record. A read index must cover such
//! entries too, which is the purpose of `Primary::backup_may_be_ahead`.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::candidate::Election;
use crate::commit::{CommitTracker, Reached};
use crate::common::Common;
use crate::config::{MAX_CATCH_UP_BACKOFFS, MAX_PENDING_READS, NO_PROGRESS_STEPS};
use crate::quorum_rtt::QuorumRtt;
use crate::{BootId, Effect, LogState, Message, Progress, ReadId, Reason};

/// The state of the primary of one view.
pub(crate) struct Primary {
    pub view: View,
    /// The log that the view started from.
    pub start: Head,
    pub commit: Head,
    /// The boot IDs of the replicas that took part in the view change. Each of these processes has
    /// caught up, and so counts in quorums, as soon as it installs the view (rule 10).
    counted: Vec<BootId>,
    peers: [Peer; ReplicaId::LIMIT as usize],
    pub commits: CommitTracker,
    /// What the primary last told the backups of its own progress.
    shared: Reached,
    pub quorum_rtt: QuorumRtt,
    /// The number of the last heartbeat. Backups echo the number, which shows that they were still
    /// in this view when that heartbeat arrived.
    round: u64,
    round_began: Instant,
    /// When the backups that lag are next told how much has been sent.
    sent_due_at: Instant,
    /// The value of [`is_isolated`](Self::is_isolated) that was sent in the last heartbeat.
    isolated: bool,
    reads: VecDeque<WaitingRead>,
    /// The commit point at which a read last had to wait for answers to `CheckRecord`.
    checks_records_at: Option<Head>,
    /// When the view last committed something, or last had a good reason not to commit, such as
    /// being idle or halted.
    progressed_at: Instant,
    /// The last time at which the view was held up by a slow disk that any primary would need.
    awaited_disk_at: Instant,
    /// The last time at which the view had gone without progress for over a timeout.
    overdue_at: Option<Instant>,
    /// Whether a majority has acked the starting log in this view, and recorded it as committed.
    pub established: bool,
    /// See [`Election::late_promises`].
    pub late_promises: Option<Duration>,
}

/// What the primary knows about one backup.
#[derive(Clone, Copy)]
struct Peer {
    heard_at: Instant,
    /// How many blocks of the view's log the backup has, flushed or not.
    received: u64,
    /// Whether the backup's acks count in quorums now, or will count as soon as it has stored the
    /// log that the view started from.
    counts: bool,
    /// The latest heartbeat round that the backup has answered, whether or not it was suspect.
    answered: u64,
    /// The latest heartbeat round that the backup has answered while it was not suspect.
    confirmed_round: u64,
    /// The most blocks that the backup has ever acked in this view. Unlike the backup's entry in
    /// `commits`, this is kept when the backup restarts.
    acked: u64,
    /// How many blocks the backup has been asked to record together with its ack.
    offered: u64,
    /// The latest round in which the backup answered `CheckRecord`, and the blocks that it had recorded.
    checked_record: (u64, u64),
}

/// A request for a read index that has not been answered.
struct WaitingRead {
    from: ReplicaId,
    asker: BootId,
    read: ReadId,
    /// The first round of heartbeats that began after the request arrived.
    round: u64,
    /// How many blocks a backup may already have applied when the request arrived.
    blocks: u64,
}

impl Primary {
    /// Starts a view after a successful view change.
    pub fn become_primary(common: &mut Common, view: View, election: Election) -> Self {
        let Election {
            start,
            commit,
            counted,
            cold_start,
            lineage,
            late_promises,
        } = election;
        common.request_install(view, start, &counted, Some(lineage));
        common.effects.extend([
            Effect::Commit(commit),
            Effect::Leading {
                view,
                start,
                cold_start,
            },
        ]);
        let peer = Peer {
            heard_at: common.now,
            received: start.blocks,
            counts: true,
            answered: 0,
            confirmed_round: 0,
            acked: 0,
            offered: 0,
            checked_record: (0, 0),
        };
        Self {
            view,
            start,
            commit,
            counted,
            peers: [peer; ReplicaId::LIMIT as usize],
            commits: CommitTracker::new(common.members, start, None),
            shared: Reached::default(),
            quorum_rtt: QuorumRtt::new(common),
            round: 0,
            round_began: common.now,
            sent_due_at: common.now,
            isolated: false,
            reads: VecDeque::new(),
            checks_records_at: None,
            progressed_at: common.now,
            awaited_disk_at: common.now,
            overdue_at: None,
            established: false,
            late_promises,
        }
    }

    /// Records a backup's progress.
    pub fn on_prepare_ok(
        &mut self,
        common: &Common,
        from: ReplicaId,
        received: u64,
        progress: Progress,
    ) {
        let peer = &mut self.peers[from.index()];
        // If a backup that is behind the commit point has received more blocks, treat that as
        // progress, so that the primary does not resign. The next commit may be waiting for that
        // backup's ack.
        if received > peer.received && peer.received < self.commit.blocks {
            self.progressed_at = common.now;
        }
        peer.heard_at = common.now;
        peer.received = received;
        match progress {
            Progress::Suspect { boot, round } => {
                peer.counts = self.counted.contains(&boot);
                peer.answered = peer.answered.max(round);
                self.commits.forget_ack(from);
            }
            Progress::CaughtUp { round, ack } => {
                peer.counts = true;
                peer.answered = peer.answered.max(round);
                peer.confirmed_round = peer.confirmed_round.max(round);
                if let Some(ack) = ack {
                    peer.acked = peer.acked.max(ack.blocks);
                    self.commits.on_ack(from, ack);
                }
            }
        }
    }

    /// Records a backup's answer to `CheckRecord`.
    pub fn on_record_checked(&mut self, from: ReplicaId, round: u64, blocks: u64) {
        let checked = &mut self.peers[from.index()].checked_record;
        *checked = (round, blocks).max(*checked);
    }

    /// Queues a request for a read index until the next round of heartbeats has been answered. If
    /// the queue is full, its oldest request is dropped.
    pub fn on_read(&mut self, from: ReplicaId, asker: BootId, read: ReadId) {
        if self.reads.len() == MAX_PENDING_READS {
            self.reads.pop_front();
        }
        let shared = self.shared.ack.map_or(0, |head| head.blocks);
        self.reads.push_back(WaitingRead {
            from,
            asker,
            read,
            round: self.round + 1,
            blocks: self.acked_blocks().max(shared),
        });
    }

    /// Advances the commit point, sends a heartbeat if one is due, and grants reads. An error is a
    /// reason to resign.
    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) -> Result<(), Reason> {
        common.install(self.view, self.start, log_state);
        common.mark_caught_up(self.view, self.start, log_state);
        self.count_acks(common, log_state);
        let head = self.head(log_state);
        // Count the reachable replicas, including this one, that have caught up since their last
        // restart. A view with nothing to commit is healthy only if there are enough of them to
        // confirm a read.
        let in_reach = self.in_reach(common, |_| true).iter();
        let caught_up: ReplicaSet = in_reach
            .filter(|&id| self.commits.ack_of(id).is_some())
            .collect();
        let is_idle = self.established && common.caught_up && head == self.commit;
        let blocks_a_read = self
            .reads
            .front()
            .is_some_and(|read| read.blocks > self.commit.blocks);
        // Do not resign for a lack of commits while writes are halted, unless the view is not yet
        // established or a read is waiting for a commit. In those cases reads are blocked too, and
        // another primary might do better.
        if log_state.halted && self.established && !blocks_a_read
            || is_idle && common.members.is_witness_set(caught_up.with(common.me))
        {
            self.progressed_at = common.now;
        }
        if common.busy_disks.are_needed {
            self.awaited_disk_at = common.now;
        }
        if common.now - self.progressed_at > common.timing.timeout {
            self.overdue_at = Some(common.now);
        }
        // Check progress before sending a heartbeat. A heartbeat sent just before resigning could
        // arrive after the `Resign` message, and the backups would then wait for this primary
        // again.
        self.check_progress(common)?;
        let isolated = self.is_isolated(common);
        if self.round == 0 || common.now >= self.deadline(common) || isolated != self.isolated {
            self.isolated = isolated;
            self.round += 1;
            self.round_began = common.now;
            self.quorum_rtt.on_round(common, self.round);
            let Self {
                view,
                start,
                commit,
                round,
                ..
            } = *self;
            let counted = self.counted.clone();
            common.broadcast(
                common.peers().union(common.members.standbys()),
                Message::Heartbeat {
                    view,
                    start,
                    counted,
                    head,
                    commit,
                    round,
                    isolated,
                },
            );
            self.mark_sent(common, head.blocks);
            if self.checks_records_at == Some(commit) && !self.reads.is_empty() {
                let asker = common.boot;
                common.broadcast(common.peers(), Message::CheckRecord { asker, view, round });
            }
        }
        self.time_round(common);
        self.grant_reads(common, log_state);
        Ok(())
    }

    /// Tells the backups that lack some of the log that they should have it, at most once in a
    /// heartbeat period.
    fn mark_sent(&mut self, common: &mut Common, blocks: u64) {
        let lagging = common.peers().minus(self.backups_with(common, blocks));
        if common.now >= self.sent_due_at && !lagging.is_empty() {
            self.sent_due_at = common.now + common.timing.heartbeat;
            let view = self.view;
            common.broadcast(lagging, Message::Sent { view, blocks });
        }
    }

    /// Panics if the primary's state is inconsistent.
    pub fn check_invariants(&self, common: &Common) {
        assert_eq!(
            self.view, common.hard_state.view,
            "a primary is in another view"
        );
        assert!(
            !self.established || self.commit.blocks >= self.start.blocks,
            "a view is established before its starting log is committed"
        );
        assert!(
            common.caught_up || self.commits.ack_of(common.me).is_none(),
            "a suspect primary counts its own ack"
        );
        assert!(
            self.reads.len() <= MAX_PENDING_READS,
            "too many reads are queued"
        );
    }

    /// When the next heartbeat is due. It is due sooner if a request for a read index has arrived
    /// since the last heartbeat.
    pub fn deadline(&self, common: &Common) -> Instant {
        let reads_wait = self
            .reads
            .back()
            .is_some_and(|read| read.round > self.round);
        self.round_began
            + if reads_wait {
                common.timing.read_gap.min(common.timing.heartbeat)
            } else {
                common.timing.heartbeat
            }
    }

    /// The end of the view's log.
    pub fn head(&self, log_state: &LogState) -> Head {
        log_state
            .matched_in(self.view)
            .map_or(self.start, |matched| matched.head.max(self.start))
    }

    /// The backups that had at least `blocks` log blocks when they last reported. Backups that are
    /// silent are included, since after a brief silence they would otherwise have missed batches
    /// and have to pull them.
    pub fn backups_with(&self, common: &Common, blocks: u64) -> ReplicaSet {
        common
            .peers()
            .iter()
            .filter(|peer| self.peers[peer.index()].received >= blocks)
            .collect()
    }

    /// How many blocks a backup has received, and the last heartbeat round that it has answered.
    pub fn progress_of(&self, backup: ReplicaId) -> [u64; 2] {
        let peer = &self.peers[backup.index()];
        [peer.received, peer.answered]
    }

    /// Commits what a majority has acked and then recorded.
    fn count_acks(&mut self, common: &mut Common, log_state: &LogState) {
        let own = common.reached(self.view, log_state);
        if own.ack.is_some() {
            self.commits.on_reached(common.me, own);
            self.share(common, own.recorded);
        }
        let was_recording = self.acked_blocks() > self.commit.blocks;
        if self.commits.advance() {
            self.offer_records(common);
        }
        // Recording a commit is a step of its own, so on slow disks it gets its own time.
        if !was_recording && self.acked_blocks() > self.commit.blocks {
            self.progressed_at = common.now;
        }
        if let Some(head) = self.commits.committed()
            && (!self.established || head.blocks > self.commit.blocks)
        {
            // The starting log is often on every disk already, so it shows nothing about new batches.
            let usual = common.timeout_for_steps(NO_PROGRESS_STEPS);
            let is_prompt = self.overdue_at.is_none_or(|at| common.now - at > usual);
            if is_prompt && head.blocks > self.start.blocks {
                common.stalled_views = 0;
            }
            self.established = true;
            self.commit = self.commit.max(head);
            self.progressed_at = common.now;
            common.failed_view_changes = 0;
            common.effects.push(Effect::Commit(head));
        }
    }

    /// Sends the primary's ack and record to distant backups, so that they count for themselves. In
    /// one site that would save less than its messages cost.
    fn share(&mut self, common: &mut Common, recorded: u64) {
        let ack = self.commits.ack_of(common.me);
        let own = Reached { ack, recorded };
        if own != self.shared && self.quorum_rtt.is_far(common) {
            self.shared = own;
            common.tell_backups(self.view, own);
        }
    }

    /// Tells each backup whose ack would complete a majority. The slowest disk that a commit needs
    /// then writes one superblock for it, and not two.
    fn offer_records(&mut self, common: &mut Common) {
        let acked = self.acked_blocks();
        for backup in common.peers().iter() {
            let offered = &mut self.peers[backup.index()].offered;
            if self.commits.ack_of(backup).is_some()
                && let Some(head) = self.commits.lacks_only_ack_of(backup)
                && head.blocks > acked.max(*offered)
            {
                *offered = head.blocks;
                let view = self.view;
                common.send(backup, Message::RecordWithAck { view, head });
            }
        }
    }

    fn acked_blocks(&self) -> u64 {
        self.commits.acked().map_or(0, |head| head.blocks)
    }

    /// Updates the measured round trip to a majority.
    fn time_round(&mut self, common: &Common) {
        self.quorum_rtt.observe(common, |round| {
            let confirming = select(&self.peers, common, |peer| peer.confirmed_round >= round);
            common.members.is_majority(confirming.with(common.me))
        });
    }

    /// Answers requests for a read index with the commit point (rule 12).
    ///
    /// If a quorum was still in this view after a request arrived, no later view had committed
    /// anything by then. So the commit point covers every acknowledged write, with one exception:
    /// a backup that has recorded a commit point and restarted may have applied more. A request
    /// therefore also waits until the primary has committed as far as any backup could have, or has
    /// shown that no backup is ahead of it.
    fn grant_reads(&mut self, common: &mut Common, log_state: &LogState) {
        while let Some(&WaitingRead {
            from,
            asker,
            read,
            round,
            blocks,
        }) = self.reads.front()
        {
            if !self.established || !common.caught_up || !self.has_read_quorum(common, round) {
                return;
            }
            if self.commit.blocks < blocks && self.backup_may_be_ahead(common, round) {
                return;
            }
            if self.commit.blocks < blocks && self.clone_may_be_ahead(common, round) {
                self.checks_records_at = Some(self.commit);
                return;
            }
            if log_state.halted {
                self.progressed_at = common.now;
            }
            common.send(
                from,
                Message::ReadIndexOk {
                    asker,
                    read,
                    view: self.view,
                    commit: self.commit,
                },
            );
            self.reads.pop_front();
        }
    }

    /// Whether enough replicas have answered heartbeat `round` to show that no later view had
    /// started before that round.
    ///
    /// In a cluster of six, answers from three caught-up replicas would be enough if each replica
    /// were only one process. But those three may have only one replica in common with a later
    /// view's majority. If that replica had been cloned, one copy could answer here while the other
    /// joined the later view. So a majority must also answer.
    fn has_read_quorum(&self, common: &Common, round: u64) -> bool {
        let caught_up = select(&self.peers, common, |peer| peer.confirmed_round >= round);
        let answered = select(&self.peers, common, |peer| peer.answered >= round);
        common.members.is_witness_set(caught_up.with(common.me))
            && common.members.is_majority(answered.with(common.me))
    }

    /// Whether a backup may have shown more than the primary has committed, by the time that
    /// heartbeat `round` began.
    ///
    /// None can have if every majority includes a replica that had recorded no more. That is so of a
    /// backup that answered the round and had acked no more, and of the primary if it knows of no
    /// more acks by a majority. This check lets reads continue when full disks have left a batch
    /// uncommitted.
    fn backup_may_be_ahead(&self, common: &Common, round: u64) -> bool {
        !common
            .members
            .is_witness_set(self.short_of_acks(common, round))
    }

    /// The same, if one replica has a running clone, which may have completed a majority of records
    /// unknown to the primary. To rule that out, a majority must have recorded no more.
    fn clone_may_be_ahead(&self, common: &Common, round: u64) -> bool {
        let checked = select(&self.peers, common, |peer| {
            let (checked_in, recorded) = peer.checked_record;
            checked_in >= round && recorded <= self.commit.blocks
        });
        let short = self.short_of_acks(common, round).union(checked);
        !common.members.is_majority(short)
    }

    /// The replicas whose acks show that they had recorded nothing beyond the commit point by `round`.
    fn short_of_acks(&self, common: &Common, round: u64) -> ReplicaSet {
        let short = |peer: &Peer| peer.confirmed_round >= round && peer.acked <= self.commit.blocks;
        let mut short = select(&self.peers, common, short);
        if self.acked_blocks().max(self.shared.recorded) <= self.commit.blocks {
            short.insert(common.me);
        }
        short
    }

    /// Returns a reason to resign, if there is one (rule 15).
    fn check_progress(&self, common: &Common) -> Result<(), Reason> {
        if !common.members.is_majority(self.in_reach(common, |_| true)) {
            Err(Reason::QuorumLost)
        } else if !common
            .members
            .is_witness_set(self.in_reach(common, |peer| peer.counts))
        {
            Err(Reason::TooFewCaughtUp)
        } else if common.now - self.progressed_at.max(self.awaited_disk_at)
            > self.progress_timeout(common)
        {
            Err(Reason::NoProgress)
        } else {
            Ok(())
        }
    }

    /// Whether no majority is in reach without a backup that has yet to receive the committed log.
    pub fn awaits_catch_up(&self, common: &Common) -> bool {
        let current = self.in_reach(common, |peer| peer.received >= self.commit.blocks);
        !common.members.is_majority(current)
    }

    /// How long the view may go without progress. It grows once this replica has resigned in vain.
    ///
    /// It grows furthest for a backup that is catching up. A backup reports progress only when a whole answer to a pull has arrived, which on a slow
    /// link takes seconds. A view change discards the answers that are on their way, so if every view
    /// were shorter than that, the backup would never catch up. The first wait is still short,
    /// because another primary may reach a majority that does not need the backup.
    fn progress_timeout(&self, common: &Common) -> Duration {
        let usual = common.timeout_for_steps(NO_PROGRESS_STEPS);
        let most_backoffs = match common.stalled_views {
            0 => return usual,
            _ if self.awaits_catch_up(common) => MAX_CATCH_UP_BACKOFFS,
            _ => 1,
        };
        let factor = 4_u32.pow(common.stalled_views.min(most_backoffs));
        usual.max(common.timing.timeout * NO_PROGRESS_STEPS * factor)
    }

    /// Whether the primary has not heard from a majority for the suspicion timeout.
    ///
    /// An isolated primary only reports the fact in its heartbeats, and does not resign. If every
    /// link has just become slow, a view change would cost more than waiting. The backups' pre-vote
    /// decides instead. The pre-vote can finish before the primary's next heartbeat only if the
    /// links between the backups are fast, which is when a view change would help.
    fn is_isolated(&self, common: &Common) -> bool {
        common.suspicion_timeout.is_some_and(|timeout| {
            let heard = self.in_reach(common, |peer| common.now - peer.heard_at < timeout);
            !common.members.is_majority(heard)
        })
    }

    /// The backups that have been heard within [`Common::step_timeout`].
    fn reachable(&self, common: &Common) -> impl Iterator<Item = (ReplicaId, Peer)> {
        let now = common.now;
        let step_timeout = common.step_timeout();
        let peers = common.peers().iter().map(|id| (id, self.peers[id.index()]));
        peers.filter(move |(_, peer)| now - peer.heard_at < step_timeout)
    }

    /// The primary, and those of its reachable backups that pass `test`.
    fn in_reach(&self, common: &Common, test: impl Fn(&Peer) -> bool) -> ReplicaSet {
        let backups = self.reachable(common).filter(|(_, peer)| test(peer));
        backups.map(|(id, _)| id).chain([common.me]).collect()
    }
}

/// The backups whose entries in `peers` pass `test`.
fn select(peers: &[Peer], common: &Common, test: impl Fn(&Peer) -> bool) -> ReplicaSet {
    let backups = common.peers().iter();
    backups.filter(|id| test(&peers[id.index()])).collect()
}
