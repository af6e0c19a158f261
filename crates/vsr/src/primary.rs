//! The primary's role: sending heartbeats, counting acks, and granting read indexes (rule 12).
//!
//! A primary also checks its own progress (rule 15). If it cannot hear a majority, or nothing
//! commits, it resigns. So a primary that can send but not receive is replaced as quickly as a dead
//! one.

use std::collections::VecDeque;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::ack_tracker::{AckTracker, QuorumRtt};
use crate::candidate::Election;
use crate::common::Common;
use crate::config::{MAX_PENDING_READS, NO_PROGRESS_STEPS};
use crate::{BootId, Effect, LogState, Message, Progress, ReadId, Reason};

/// The state of the primary of one view.
pub(crate) struct Primary {
    pub view: View,
    /// The log that the view started from.
    pub start: Head,
    pub commit: Head,
    /// The processes that took part in the view change. They are confirmed by installing the view
    /// (rule 10).
    counted: Vec<BootId>,
    peers: [Peer; ReplicaId::LIMIT as usize],
    ack_tracker: AckTracker,
    pub quorum_rtt: QuorumRtt,
    /// The last ack that the primary broadcast. A backup that counts acks may have committed this
    /// far before the primary knows.
    shared: Head,
    /// The number of the last heartbeat. Backups echo it, which shows when they were last in this
    /// view.
    round: u64,
    round_began: Instant,
    /// What the last heartbeat said about [`is_isolated`](Self::is_isolated).
    isolated: bool,
    reads: VecDeque<WaitingRead>,
    /// When the view last made progress, or had a good reason not to.
    progressed_at: Instant,
    /// Whether a majority has acked the starting log in this view.
    pub established: bool,
}

/// What the primary knows about one backup.
#[derive(Clone, Copy)]
struct Peer {
    heard_at: Instant,
    /// How many blocks of the view's log it has, flushed or not.
    received: u64,
    /// Whether it is confirmed, or will be once it has the starting log.
    counts: bool,
    /// The latest round that it has answered, whether confirmed or not.
    answered: u64,
    /// The latest round that it has answered while confirmed.
    confirmed_round: u64,
    /// The most blocks that it has ever acked. Unlike `ack_tracker`, this survives its restart.
    acked: u64,
}

/// A request for a read index that has not been answered.
struct WaitingRead {
    from: ReplicaId,
    asker: BootId,
    read: ReadId,
    /// The first round of heartbeats that began after the request arrived.
    round: u64,
    /// The length of `shared` when the request arrived.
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
        } = election;
        common.request_install(view, start);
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
        };
        Self {
            view,
            start,
            commit,
            counted,
            peers: [peer; ReplicaId::LIMIT as usize],
            ack_tracker: AckTracker::default(),
            quorum_rtt: QuorumRtt::new(common),
            shared: Head::GENESIS,
            round: 0,
            round_began: common.now,
            isolated: false,
            reads: VecDeque::new(),
            progressed_at: common.now,
            established: false,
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
        // A backup that is catching up counts as progress, since the next commit may need its ack.
        if received > peer.received && peer.received < self.commit.blocks {
            self.progressed_at = common.now;
        }
        peer.heard_at = common.now;
        peer.received = received;
        match progress {
            Progress::Suspect { boot, round } => {
                peer.counts = self.counted.contains(&boot);
                peer.answered = peer.answered.max(round);
                self.ack_tracker.forget(from);
            }
            Progress::Confirmed { round, ack } => {
                peer.counts = true;
                peer.answered = peer.answered.max(round);
                peer.confirmed_round = peer.confirmed_round.max(round);
                if let Some(ack) = ack {
                    peer.acked = peer.acked.max(ack.blocks);
                    self.ack_tracker.record(from, ack);
                }
            }
        }
    }

    /// Queues a request for a read index until the next round of heartbeats has been answered.
    pub fn on_read(&mut self, from: ReplicaId, asker: BootId, read: ReadId) {
        if self.reads.len() == MAX_PENDING_READS {
            self.reads.pop_front();
        }
        self.reads.push_back(WaitingRead {
            from,
            asker,
            read,
            round: self.round + 1,
            blocks: self.shared.blocks,
        });
    }

    /// Advances the commit point, sends a heartbeat if one is due, and grants reads. An error is a
    /// reason to resign.
    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) -> Result<(), Reason> {
        common.install(self.view, self.start, log_state);
        common.confirm(self.view, self.start, log_state);
        self.count_acks(common, log_state);
        let head = self.head(log_state);
        // An idle view counts as healthy only if it has enough confirmed replicas to grant a read.
        let confirmed = self
            .reachable(common)
            .filter(|&(id, _)| self.ack_tracker.of(id).is_some())
            .count()
            + 1;
        let is_idle = self.established && common.confirmed && head == self.commit;
        let blocks_a_read = self
            .reads
            .front()
            .is_some_and(|read| read.blocks > self.commit.blocks);
        // Halted writes excuse a lack of commits, but only in an established view. Otherwise
        // another primary might succeed in starting one, and reads need that.
        if log_state.halted && self.established && !blocks_a_read
            || is_idle && confirmed >= common.quorums.witnesses()
        {
            self.progressed_at = common.now;
        }
        // Check before sending the heartbeat. It could overtake the `Resign` message, and the
        // backups would then wait for this primary again.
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
                common.peers(),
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
        }
        self.share_ack(common);
        self.grant_reads(common, log_state);
        Ok(())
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
            common.confirmed || self.ack_tracker.of(common.me).is_none(),
            "a suspect primary counts its own ack"
        );
        assert!(
            self.reads.len() <= MAX_PENDING_READS,
            "too many reads are queued"
        );
    }

    /// When the next heartbeat is due. Waiting reads bring it forward.
    pub fn deadline(&self, common: &Common) -> Instant {
        let reads_wait = self
            .reads
            .back()
            .is_some_and(|read| read.round > self.round);
        self.round_began
            + if reads_wait {
                common.timing.read_gap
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

    /// The backups that last reported at least this many blocks. Briefly silent ones are included,
    /// or they would miss batches and have to pull them.
    pub fn backups_with(&self, common: &Common, blocks: u64) -> ReplicaSet {
        common
            .peers()
            .iter()
            .filter(|peer| self.peers[peer.index()].received >= blocks)
            .collect()
    }

    /// Commits what a majority has acked (rule 12). Only confirmed replicas that have installed
    /// this view ack.
    fn count_acks(&mut self, common: &mut Common, log_state: &LogState) {
        if let Some(own) = log_state.held_in(self.view).filter(|_| common.confirmed) {
            self.ack_tracker.record(common.me, own);
        }
        let Some(head) = self.ack_tracker.majority_ack(common) else {
            return;
        };
        if head.blocks >= self.start.blocks
            && (!self.established || head.blocks > self.commit.blocks)
        {
            self.established = true;
            self.commit = self.commit.max(head);
            self.progressed_at = common.now;
            common.failed_view_changes = 0;
            common.effects.push(Effect::Commit(head));
        }
    }

    /// Broadcasts the primary's own ack if the backups are far away, which tells them to count
    /// acks.
    fn share_ack(&mut self, common: &mut Common) {
        let confirmations = |round| {
            self.peers
                .iter()
                .filter(|peer| peer.confirmed_round >= round)
                .count()
        };
        self.quorum_rtt.observe(common, |round| {
            confirmations(round) + 1 >= common.quorums.majority()
        });
        let is_new = |own: &Head| own.blocks > self.shared.blocks.max(self.commit.blocks);
        if let Some(head) = self.ack_tracker.of(common.me).filter(is_new)
            && self.established
            && self.quorum_rtt.is_far(common)
        {
            self.shared = head;
            common.broadcast(
                common.peers(),
                Message::Ack {
                    view: self.view,
                    head,
                },
            );
        }
    }

    /// Answers requests for a read index with the commit point (rule 12).
    ///
    /// If a quorum was still in this view after a request arrived, no later view had committed
    /// anything by then. So the commit point covers every acknowledged write, provided that it has
    /// caught up with whatever a backup can have committed by counting acks.
    fn grant_reads(&mut self, common: &mut Common, log_state: &LogState) {
        while let Some(&WaitingRead {
            from,
            asker,
            read,
            round,
            blocks,
        }) = self.reads.front()
        {
            if !self.established || !common.confirmed || !self.has_read_quorum(common, round) {
                return;
            }
            if self.commit.blocks < blocks && self.backup_may_be_ahead(common, round) {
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

    /// Whether enough replicas have answered a round of heartbeats to show that no later view had
    /// started.
    ///
    /// Three confirmed replicas of six would do if each replica were one process. But they may
    /// share only one replica with the majority of a later view, and a clone of that one could be
    /// in both. So a majority must answer.
    fn has_read_quorum(&self, common: &Common, round: u64) -> bool {
        let backups = || common.peers().iter().map(|peer| &self.peers[peer.index()]);
        let confirmed = 1 + backups()
            .filter(|peer| peer.confirmed_round >= round)
            .count();
        let answered = 1 + backups().filter(|peer| peer.answered >= round).count();
        confirmed >= common.quorums.witnesses() && answered >= common.quorums.majority()
    }

    /// Whether a backup may have committed more than the primary has, by the time that a round
    /// began. It cannot have if every majority includes a backup that answered the round without
    /// acking more. That keeps reads going when full disks have left a batch uncommitted.
    fn backup_may_be_ahead(&self, common: &Common, round: u64) -> bool {
        let short =
            |peer: &&Peer| peer.confirmed_round >= round && peer.acked <= self.commit.blocks;
        self.peers.iter().filter(short).count() < common.quorums.witnesses()
    }

    /// Returns a reason to resign, if there is one (rule 15).
    fn check_progress(&self, common: &Common) -> Result<(), Reason> {
        if self.reachable(common).count() + 1 < common.quorums.majority() {
            Err(Reason::QuorumLost)
        } else if self
            .reachable(common)
            .filter(|(_, peer)| peer.counts)
            .count()
            + 1
            < common.quorums.witnesses()
        {
            Err(Reason::TooFewConfirmed)
        } else if common.now - self.progressed_at > common.timeout_for_steps(NO_PROGRESS_STEPS) {
            Err(Reason::NoProgress)
        } else {
            Ok(())
        }
    }

    /// Whether a majority has been silent for the suspicion timeout. The primary only reports that
    /// and does not resign: if every link has just become slow, a view change would cost more than
    /// waiting. The backups' pre-vote decides, since it can finish before the next heartbeat only
    /// if their own links are fast.
    fn is_isolated(&self, common: &Common) -> bool {
        common.suspicion_timeout.is_some_and(|timeout| {
            let heard = self
                .reachable(common)
                .filter(|(_, peer)| common.now - peer.heard_at < timeout);
            heard.count() + 1 < common.quorums.majority()
        })
    }

    /// The backups that have been heard within the timeout.
    fn reachable(&self, common: &Common) -> impl Iterator<Item = (ReplicaId, Peer)> {
        let now = common.now;
        let step_timeout = common.step_timeout();
        let peers = common.peers().iter().map(|id| (id, self.peers[id.index()]));
        peers.filter(move |(_, peer)| now - peer.heard_at < step_timeout)
    }
}
