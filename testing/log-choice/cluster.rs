//! What one cluster does to its disks. It has no messages: each step happens at once.

use mendlog_base::{ReplicaId, View};
use mendlog_vsr::{BootId, Choice, Lineage, Quorums, StartName, TrustLevel};

use crate::blocks::{Blocks, Log};
use crate::election::{Election, Origin, Replica};

/// What a replica must know before its superblock may say that an entry is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordRule {
    /// A majority has acked it in this view.
    Acks,
    /// The same, counting the ack that this very superblock makes.
    OwnAck,
    /// A majority has flushed it to the log, whatever their superblocks say. This is unsafe.
    Flushes,
}

pub struct Cluster {
    pub replicas: Vec<Replica>,
    /// What clients have been told is committed.
    pub acknowledged: Log,
    is_copy: bool,
    rule: RecordRule,
    quorums: Quorums,
    /// The latest view. Only its primary orders and commits entries.
    view: Option<Term>,
}

struct Term {
    number: View,
    lineage: Lineage,
    start: Log,
    log: Log,
    /// The commit point in the primary's heartbeats, in blocks.
    announced: u64,
    /// How many blocks each replica has acked in this view.
    acked: Vec<Option<u64>>,
    /// How many blocks each replica is taken to hold, by a replica that is about to record.
    counted: Vec<Option<u64>>,
    /// How many blocks each replica has recorded as committed in this view.
    recorded: Vec<Option<u64>>,
}

impl Cluster {
    pub fn found(quorums: Quorums, rule: RecordRule) -> Self {
        let formatted = |id| Replica {
            id,
            origin: Origin::Right,
            trust_level: TrustLevel::Suspect,
            promised: View(0),
            log_view: View(0),
            log: Log::default(),
            commit: Log::default(),
            lineage: Lineage::unknown_through(View(0)),
        };
        Self {
            replicas: quorums.everyone().iter().map(formatted).collect(),
            acknowledged: Log::default(),
            is_copy: false,
            rule,
            quorums,
            view: None,
        }
    }

    /// A second cluster, on copies of the first one's disks.
    pub fn copy(quorums: Quorums, replicas: Vec<Replica>) -> Self {
        Self {
            replicas,
            is_copy: true,
            ..Self::found(quorums, RecordRule::Acks)
        }
    }

    /// Starts a view, if a log has been chosen. `failures` earlier attempts have used up views.
    pub fn begin_view(&mut self, election: &Election, choice: Choice, failures: u64) {
        let Choice::Start {
            head,
            mut lineage,
            is_cold,
        } = choice
        else {
            return;
        };
        let voters = election.up.iter().filter(|it| election.votes(it));
        let promises = voters.clone().map(|it| it.promised);
        let highest = promises.chain(self.view.as_ref().map(|it| it.number)).max();
        let number = View(highest.expect("the candidate votes").0 + 1 + failures);
        let commits = voters.clone().map(|it| election.blocks.length(it.commit));
        let announced = commits.max().expect("the candidate votes");
        for voter in voters {
            self.replicas[voter.id.index()].promised = number;
        }
        if is_cold {
            lineage.begin(StartName {
                view: number,
                candidate: BootId(self.is_copy.into()),
            });
        }
        self.view = Some(Term {
            number,
            lineage,
            start: Blocks::named(head),
            log: Blocks::named(head),
            announced,
            acked: vec![None; self.replicas.len()],
            counted: vec![None; self.replicas.len()],
            recorded: vec![None; self.replicas.len()],
        });
    }

    /// Has the primary order an entry, if a majority has installed its view.
    pub fn order(&mut self, blocks: &mut Blocks) {
        if let Some(view) = &mut self.view
            && reached_by_majority(self.quorums, &view.acked).is_some()
        {
            view.log = blocks.append(view.log, view.number, self.is_copy);
        }
    }

    /// Has a replica copy the view's log, except for its last `lag` blocks. Returns whether the
    /// replica can follow the view.
    pub fn pull(&mut self, blocks: &Blocks, id: ReplicaId, lag: u64) -> bool {
        let replica = &mut self.replicas[id.index()];
        let Some(view) = &self.view else {
            return false;
        };
        // A replica never truncates its log in a view that it has installed.
        let kept = if replica.log_view == view.number {
            replica.log
        } else {
            replica.commit
        };
        if replica.promised > view.number || !blocks.includes(view.log, kept) {
            return false;
        }
        replica.promised = view.number;
        replica.lineage.follow(&view.lineage);
        let pulled = blocks.prefix(view.log, blocks.length(view.log).saturating_sub(lag));
        if !blocks.includes(replica.log, pulled) {
            replica.log = pulled;
        }
        true
    }

    /// Has a replica install the view, and ack if it has caught up.
    pub fn follow(&mut self, blocks: &Blocks, id: ReplicaId, lag: u64) {
        let Some(view) = &self.view else { return };
        let lag = lag.min(blocks.length(view.log) - blocks.length(view.start));
        if !self.pull(blocks, id, lag) {
            return;
        }
        let view = self.view.as_mut().expect("there is a view");
        let replica = &mut self.replicas[id.index()];
        if !blocks.includes(view.log, replica.log) {
            replica.log = blocks.prefix(view.log, blocks.length(replica.log));
        }
        replica.log_view = view.number;
        replica.lineage.install(&view.lineage);
        if replica.log == view.log && replica.trust_level != TrustLevel::CaughtUp {
            // The superblock that has this head also has the commit point of the last heartbeat.
            let length = view.announced.max(blocks.length(replica.commit));
            replica.commit = blocks.prefix(replica.log, length);
            replica.trust_level = TrustLevel::CaughtUp;
            replica.origin = Origin::Right;
        }
        if replica.trust_level == TrustLevel::CaughtUp {
            view.acked[id.index()] = Some(blocks.length(replica.log));
            view.counted[id.index()] = view.acked[id.index()];
        }
    }

    /// Has a replica that acks in the view flush the rest of its log, but write no superblock.
    /// Returns whether it has.
    pub fn flush(&mut self, blocks: &Blocks, id: ReplicaId) -> bool {
        let replica = &self.replicas[id.index()];
        let Some(view) = &mut self.view else {
            return false;
        };
        let is_acking = replica.trust_level == TrustLevel::CaughtUp
            && (replica.promised, replica.log_view) == (view.number, view.number);
        if is_acking && self.rule == RecordRule::Flushes {
            view.counted[id.index()] = Some(blocks.length(view.log));
        }
        is_acking
    }

    /// Restarts a replica after [`flush`](Self::flush). Blocks beyond its superblock's head are kept
    /// if they are intact. If not, they look like a torn write, and the disk is still a right one.
    pub fn restart_after_flush(&mut self, id: ReplicaId, is_intact: bool) {
        let replica = &mut self.replicas[id.index()];
        replica.trust_level = TrustLevel::Suspect;
        if is_intact {
            replica.log = self.view.as_ref().expect("it has flushed").log;
        }
    }

    /// Has a replica record what its rule allows. Clients are told what a majority has recorded, at
    /// once, since any replica may be the first to count those records.
    pub fn record(&mut self, blocks: &Blocks, id: ReplicaId) {
        let replica = &mut self.replicas[id.index()];
        let Some(view) = &mut self.view else { return };
        let Some(acked) = reached_by_majority(self.quorums, &view.counted) else {
            return;
        };
        if replica.promised != view.number || !blocks.includes(view.log, replica.log) {
            return;
        }
        let length = acked.max(blocks.length(replica.commit));
        replica.commit = blocks.prefix(replica.log, length);
        if replica.trust_level == TrustLevel::CaughtUp && replica.log_view == view.number {
            view.recorded[id.index()] = Some(blocks.length(replica.commit));
        }
        if let Some(length) = reached_by_majority(self.quorums, &view.recorded) {
            view.announced = view.announced.max(length);
            if length > blocks.length(self.acknowledged) {
                self.acknowledged = blocks.prefix(view.log, length);
            }
        }
    }

    /// Has the caught-up replicas tell one another which names they have flushed.
    pub fn gossip(&mut self) {
        let is_serving = |it: &Replica| it.trust_level == TrustLevel::CaughtUp;
        for sender in self.replicas.clone().into_iter().filter(is_serving) {
            for replica in self.replicas.iter_mut().filter(|it| is_serving(it)) {
                replica.lineage.enrol(sender.id, &sender.lineage);
            }
        }
    }
}

fn reached_by_majority(quorums: Quorums, lengths: &[Option<u64>]) -> Option<u64> {
    let mut sorted = lengths.to_vec();
    sorted.sort();
    sorted[sorted.len() - quorums.majority()]
}
