//! Leading a view: counting acks, vouching for reads, and knowing when to go.
//!
//! A primary judges its own health (rule 15). If it cannot hear enough replicas, or hears them but
//! nothing commits, it says so and stops, and a deaf primary is replaced as fast as a dead one.

use std::collections::VecDeque;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::candidate::Election;
use crate::seat::Seat;
use crate::tally::{Distance, Tally};
use crate::{BootId, Effect, Local, Message, Progress, ReadId, Reason};

/// How many timeouts the log may stand uncommitted, with the backups in touch, before the primary goes.
/// Their disks are the likely cause, which a new view would only add to.
const STALL: u32 = 6;
/// Beyond this many waiting reads, the oldest are dropped. Their askers ask again.
const WAITING_READS: usize = 4096;

pub(crate) struct Primary {
    pub view: View,
    pub start: Head,
    pub commit: Head,
    counted: Vec<BootId>,
    peers: [Peer; ReplicaId::LIMIT as usize],
    tally: Tally,
    pub distance: Distance,
    /// Our own last ack to the backups. One of them may have committed this far without our knowing.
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
    vouched: u64,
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
    pub fn take_office(seat: &mut Seat, view: View, election: Election) -> Self {
        let Election { start, commit, counted, cold_start } = election;
        seat.copy(view, start);
        seat.effects.extend([Effect::Commit(commit), Effect::Leading { view, start, cold_start }]);
        let peer = Peer {
            heard_at: seat.now,
            received: start.blocks,
            counts: true,
            answered: 0,
            vouched: 0,
            acked: 0,
        };
        Self {
            view,
            start,
            commit,
            counted,
            peers: [peer; ReplicaId::LIMIT as usize],
            tally: Tally::default(),
            distance: Distance::new(seat),
            shared: Head::GENESIS,
            round: 0,
            round_began: seat.now,
            isolated: false,
            reads: VecDeque::new(),
            progressed_at: seat.now,
            established: false,
        }
    }

    pub fn on_follow(&mut self, seat: &Seat, from: ReplicaId, received: u64, progress: Progress) {
        let peer = &mut self.peers[from.index()];
        // A backup that is still copying what is committed may be the one that the next commit needs.
        if received > peer.received && peer.received < self.commit.blocks {
            self.progressed_at = seat.now;
        }
        peer.heard_at = seat.now;
        peer.received = received;
        match progress {
            Progress::Suspect { boot, round } => {
                peer.counts = self.counted.contains(&boot);
                peer.answered = peer.answered.max(round);
                self.tally.forget(from);
            }
            Progress::Confirmed { round, ack } => {
                peer.counts = true;
                peer.answered = peer.answered.max(round);
                peer.vouched = peer.vouched.max(round);
                if let Some(ack) = ack {
                    peer.acked = peer.acked.max(ack.blocks);
                    self.tally.note(from, ack);
                }
            }
        }
    }

    pub fn on_read(&mut self, from: ReplicaId, asker: BootId, read: ReadId) {
        if self.reads.len() == WAITING_READS {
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
    pub fn poll(&mut self, seat: &mut Seat, local: &Local) -> Result<(), Reason> {
        seat.install(self.view, self.start, local);
        seat.confirm(self.view, self.start, local);
        self.count_acks(seat, local);
        let head = self.head(local);
        // With nothing to commit, a view is still of no use if it could not vouch for a read.
        let confirmed = self.in_touch(seat).filter(|&(id, _)| self.tally.of(id).is_some()).count() + 1;
        let is_idle = self.established && seat.confirmed && head == self.commit;
        let holds_up_a_read = self.reads.front().is_some_and(|read| read.blocks > self.commit.blocks);
        // A halt excuses no view that has yet to be installed: another primary may be able to give its log.
        if local.halted && self.established && !holds_up_a_read
            || is_idle && confirmed >= seat.quorums.witnesses()
        {
            self.progressed_at = seat.now;
        }
        // Before the heartbeat, which could overtake a resignation and make the backups wait on us again.
        self.judge(seat)?;
        let isolated = self.is_isolated(seat);
        if self.round == 0 || seat.now >= self.deadline(seat) || isolated != self.isolated {
            self.isolated = isolated;
            self.round += 1;
            self.round_began = seat.now;
            self.distance.on_round(seat, self.round);
            let Self { view, start, commit, round, .. } = *self;
            let counted = self.counted.clone();
            seat.broadcast(
                seat.peers(),
                Message::Lead { view, start, counted, head, commit, round, isolated },
            );
        }
        self.share_ack(seat);
        self.grant_reads(seat, local);
        Ok(())
    }

    pub fn deadline(&self, seat: &Seat) -> Instant {
        let reads_wait = self.reads.back().is_some_and(|read| read.round > self.round);
        self.round_began + if reads_wait { seat.timing.read_gap } else { seat.timing.heartbeat }
    }

    pub fn head(&self, local: &Local) -> Head {
        local.matched_in(self.view).map_or(self.start, |matched| matched.head.max(self.start))
    }

    /// The backups that last had at least this many blocks, and so could use the next batch. One that
    /// is silent for a moment is not left out, or it would come back needing to pull.
    pub fn audience(&self, seat: &Seat, blocks: u64) -> ReplicaSet {
        seat.peers().iter().filter(|peer| self.peers[peer.index()].received >= blocks).collect()
    }

    /// Rule 12: a majority of acks, all from confirmed replicas that have installed this view.
    fn count_acks(&mut self, seat: &mut Seat, local: &Local) {
        if let Some(own) = local.held_in(self.view).filter(|_| seat.confirmed) {
            self.tally.note(seat.me, own);
        }
        let Some(head) = self.tally.agreed(seat) else { return };
        if head.blocks >= self.start.blocks && (!self.established || head.blocks > self.commit.blocks) {
            self.established = true;
            self.commit = self.commit.max(head);
            self.progressed_at = seat.now;
            seat.setbacks = 0;
            seat.effects.push(Effect::Commit(head));
        }
    }

    fn share_ack(&mut self, seat: &mut Seat) {
        let vouchers = |round| self.peers.iter().filter(|peer| peer.vouched >= round).count();
        self.distance.observe(seat, |round| vouchers(round) + 1 >= seat.quorums.majority());
        let is_news = |own: &Head| own.blocks > self.shared.blocks.max(self.commit.blocks);
        if let Some(head) = self.tally.of(seat.me).filter(is_news)
            && self.established
            && self.distance.is_far(seat)
        {
            self.shared = head;
            seat.broadcast(seat.peers(), Message::Ack { view: self.view, head });
        }
    }

    /// Rule 12: if enough confirmed replicas were still in this view after a read arrived, no later
    /// view had committed anything by then, so our commit point covers every acknowledged write, once
    /// it has caught up with any that a backup can have counted.
    fn grant_reads(&mut self, seat: &mut Seat, local: &Local) {
        while let Some(&WaitingRead { from, asker, read, round, blocks }) = self.reads.front() {
            if !self.established || !seat.confirmed || !self.has_read_quorum(seat, round) {
                return;
            }
            if self.commit.blocks < blocks && self.may_be_outrun(seat, round) {
                return;
            }
            if local.halted {
                self.progressed_at = seat.now;
            }
            seat.send(from, Message::GrantRead { asker, read, view: self.view, commit: self.commit });
            self.reads.pop_front();
        }
    }

    /// Whether enough replicas have answered a round of heartbeats to show that no later view had started.
    ///
    /// Three confirmed replicas of six would do if each replica were one process. But they may share only one replica
    /// with the majority of a later view, and a clone of that one could be in both. So a majority must answer.
    fn has_read_quorum(&self, seat: &Seat, round: u64) -> bool {
        let backups = || seat.peers().iter().map(|peer| &self.peers[peer.index()]);
        let confirmed = 1 + backups().filter(|peer| peer.vouched >= round).count();
        let answered = 1 + backups().filter(|peer| peer.answered >= round).count();
        confirmed >= seat.quorums.witnesses() && answered >= seat.quorums.majority()
    }

    /// Whether a majority can have acked more than we know to be committed, by the time that a round began.
    /// Not if enough have answered it with no such ack, as those with full disks would for ever.
    fn may_be_outrun(&self, seat: &Seat, round: u64) -> bool {
        let short = |peer: &&Peer| peer.vouched >= round && peer.acked <= self.commit.blocks;
        self.peers.iter().filter(short).count() < seat.quorums.witnesses()
    }

    fn judge(&self, seat: &Seat) -> Result<(), Reason> {
        if self.in_touch(seat).count() + 1 < seat.quorums.majority() {
            Err(Reason::QuorumLost)
        } else if self.in_touch(seat).filter(|(_, peer)| peer.counts).count() + 1 < seat.quorums.witnesses() {
            Err(Reason::TooFewConfirmed)
        } else if seat.now - self.progressed_at > seat.patience_for(STALL) {
            Err(Reason::NoProgress)
        } else {
            Ok(())
        }
    }

    /// Whether a majority has been silent for the suspicion timeout. That is too little to resign on: if every link
    /// has just become slow, a view change would cost more than the wait. The backups' pre-vote decides, as it
    /// finishes before the next heartbeat only if their own links are quick.
    fn is_isolated(&self, seat: &Seat) -> bool {
        seat.suspicion_timeout.is_some_and(|timeout| {
            let heard = self.in_touch(seat).filter(|(_, peer)| seat.now - peer.heard_at < timeout);
            heard.count() + 1 < seat.quorums.majority()
        })
    }

    fn in_touch(&self, seat: &Seat) -> impl Iterator<Item = (ReplicaId, Peer)> {
        let (now, patience) = (seat.now, seat.patience());
        let peers = seat.peers().iter().map(|id| (id, self.peers[id.index()]));
        peers.filter(move |(_, peer)| now - peer.heard_at < patience)
    }
}
