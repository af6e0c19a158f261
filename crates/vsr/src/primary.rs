//! Leading a view: counting acks, vouching for reads, and knowing when to go.
//!
//! A primary judges its own health (rule 15). If it cannot hear enough replicas, or hears them but
//! nothing commits, it says so and stops, and a deaf primary is replaced as fast as a dead one.

use std::collections::VecDeque;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::ack_tracker::{AckTracker, QuorumRtt};
use crate::candidate::Election;
use crate::common::Common;
use crate::config::{MAX_PENDING_READS, NO_PROGRESS_STEPS};
use crate::{BootId, Effect, LogState, Message, Progress, ReadId, Reason};

pub(crate) struct Primary {
    pub view: View,
    pub start: Head,
    pub commit: Head,
    counted: Vec<BootId>,
    peers: [Peer; ReplicaId::LIMIT as usize],
    ack_tracker: AckTracker,
    pub quorum_rtt: QuorumRtt,
    /// Our own last ack to the backups. One of them may have committed this far without our
    /// knowing.
    shared: Head,
    /// Every heartbeat begins a round.
    round: u64,
    round_began: Instant,
    /// What the last heartbeat said of [`is_isolated`](Self::is_isolated).
    isolated: bool,
    reads: VecDeque<WaitingRead>,
    /// When we last had no cause for complaint.
    progressed_at: Instant,
    /// Whether a majority has acked the starting log in this view.
    pub established: bool,
}

#[derive(Clone, Copy)]
struct Peer {
    heard_at: Instant,
    received: u64,
    /// Confirmed, or sure to be once it has the starting log.
    counts: bool,
    /// The latest round that it has answered, whether confirmed or not.
    answered: u64,
    acked_round: u64,
    /// The most blocks that any boot of it has acked. Unlike the tally, this is never forgotten.
    acked: u64,
}

struct WaitingRead {
    from: ReplicaId,
    asker: BootId,
    read: ReadId,
    /// The first round begun after it arrived.
    round: u64,
    /// What we had shared by then.
    blocks: u64,
}

impl Primary {
    pub fn become_primary(common: &mut Common, view: View, election: Election) -> Self {
        let Election {
            start,
            commit,
            counted,
            cold_start,
        } = election;
        common.copy(view, start);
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
            acked_round: 0,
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

    pub fn on_prepare_ok(
        &mut self,
        common: &Common,
        from: ReplicaId,
        received: u64,
        progress: Progress,
    ) {
        let peer = &mut self.peers[from.index()];
        // A backup that is still copying what is committed may be the one that the next commit
        // needs.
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
                peer.acked_round = peer.acked_round.max(round);
                if let Some(ack) = ack {
                    peer.acked = peer.acked.max(ack.blocks);
                    self.ack_tracker.note(from, ack);
                }
            }
        }
    }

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

    /// Gives the reason to resign, if there is one.
    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) -> Result<(), Reason> {
        common.install(self.view, self.start, log_state);
        common.confirm(self.view, self.start, log_state);
        self.count_acks(common, log_state);
        let head = self.head(log_state);
        // With nothing to commit, a view is still of no use if it could not vouch for a read.
        let confirmed = self
            .in_touch(common)
            .filter(|&(id, _)| self.ack_tracker.of(id).is_some())
            .count()
            + 1;
        let is_idle = self.established && common.confirmed && head == self.commit;
        let holds_up_a_read = self
            .reads
            .front()
            .is_some_and(|read| read.blocks > self.commit.blocks);
        // A halt excuses no view that has yet to be installed: another primary may be able to give
        // its log.
        if log_state.halted && self.established && !holds_up_a_read
            || is_idle && confirmed >= common.quorums.witnesses()
        {
            self.progressed_at = common.now;
        }
        // Before the heartbeat, which could overtake a resignation and make the backups wait on us
        // again.
        self.judge(common)?;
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

    pub fn head(&self, log_state: &LogState) -> Head {
        log_state
            .matched_in(self.view)
            .map_or(self.start, |matched| matched.head.max(self.start))
    }

    /// The backups that last had at least this many blocks, and so could use the next batch. One
    /// that is silent for a moment is not left out, or it would come back needing to pull.
    pub fn audience(&self, common: &Common, blocks: u64) -> ReplicaSet {
        common
            .peers()
            .iter()
            .filter(|peer| self.peers[peer.index()].received >= blocks)
            .collect()
    }

    /// Rule 12: a majority of acks, all from confirmed replicas that have installed this view.
    fn count_acks(&mut self, common: &mut Common, log_state: &LogState) {
        if let Some(own) = log_state.held_in(self.view).filter(|_| common.confirmed) {
            self.ack_tracker.note(common.me, own);
        }
        let Some(head) = self.ack_tracker.agreed(common) else {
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

    fn share_ack(&mut self, common: &mut Common) {
        let vouchers = |round| {
            self.peers
                .iter()
                .filter(|peer| peer.acked_round >= round)
                .count()
        };
        self.quorum_rtt.observe(common, |round| {
            vouchers(round) + 1 >= common.quorums.majority()
        });
        let is_news = |own: &Head| own.blocks > self.shared.blocks.max(self.commit.blocks);
        if let Some(head) = self.ack_tracker.of(common.me).filter(is_news)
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

    /// Rule 12: if enough confirmed replicas were still in this view after a read arrived, no later
    /// view had committed anything by then, so our commit point covers every acknowledged write,
    /// once it has caught up with any that a backup can have counted.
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
            if self.commit.blocks < blocks && self.may_be_outrun(common, round) {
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
        let confirmed = 1 + backups().filter(|peer| peer.acked_round >= round).count();
        let answered = 1 + backups().filter(|peer| peer.answered >= round).count();
        confirmed >= common.quorums.witnesses() && answered >= common.quorums.majority()
    }

    /// Whether a majority can have acked more than we know to be committed, by the time that a
    /// round began. Not if enough have answered it with no such ack, as those with full disks would
    /// for ever.
    fn may_be_outrun(&self, common: &Common, round: u64) -> bool {
        let short = |peer: &&Peer| peer.acked_round >= round && peer.acked <= self.commit.blocks;
        self.peers.iter().filter(short).count() < common.quorums.witnesses()
    }

    fn judge(&self, common: &Common) -> Result<(), Reason> {
        if self.in_touch(common).count() + 1 < common.quorums.majority() {
            Err(Reason::QuorumLost)
        } else if self
            .in_touch(common)
            .filter(|(_, peer)| peer.counts)
            .count()
            + 1
            < common.quorums.witnesses()
        {
            Err(Reason::TooFewConfirmed)
        } else if common.now - self.progressed_at > common.timeout_for(NO_PROGRESS_STEPS) {
            Err(Reason::NoProgress)
        } else {
            Ok(())
        }
    }

    /// Whether a majority has been silent for the suspicion timeout. That is too little to resign
    /// on: if every link has just become slow, a view change would cost more than the wait. The
    /// backups' pre-vote decides, as it finishes before the next heartbeat only if their own links
    /// are quick.
    fn is_isolated(&self, common: &Common) -> bool {
        common.suspicion_timeout.is_some_and(|timeout| {
            let heard = self
                .in_touch(common)
                .filter(|(_, peer)| common.now - peer.heard_at < timeout);
            heard.count() + 1 < common.quorums.majority()
        })
    }

    fn in_touch(&self, common: &Common) -> impl Iterator<Item = (ReplicaId, Peer)> {
        let (now, patience) = (common.now, common.patience());
        let peers = common.peers().iter().map(|id| (id, self.peers[id.index()]));
        peers.filter(move |(_, peer)| now - peer.heard_at < patience)
    }
}
