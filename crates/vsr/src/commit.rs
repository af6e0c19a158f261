//! The commit rule (rules 12 and 17). A batch commits in two steps:
//!
//! 1. A majority acks it. Every later view will then keep it, so it may be recorded as committed.
//! 2. A majority records that commit point in its superblocks. Only then may anyone be shown it.
//!
//! Without the second step, a power cut could leave no disk that says the batch was committed. A
//! later view on a disk from a copy of the cluster would then seem to have rightly dropped it.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::collections::VecDeque;

use mendlog_base::{Head, ReplicaId};

use crate::Membership;

/// How far one replica's current process has got in the primary's view.
#[derive(Clone, Copy, Debug, Default)]
struct Reached {
    /// The highest head that it has acked. A replica acks only once it has caught up, and has
    /// installed the view.
    ack: Option<Head>,
    /// How many blocks its superblock says are committed.
    recorded: u64,
}

/// The two steps of the commit rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct CommitPoint {
    /// The highest head that a majority has acked.
    acked: Head,
    /// How many blocks a majority has recorded.
    recorded: u64,
}

/// Applies the commit rule. Returns `None` until a majority has acked `start`, the view's starting log.
fn commit_point(members: Membership, start: Head, replicas: &[Reached]) -> Option<CommitPoint> {
    let acked = reached_by_majority(members, replicas, |it| Some(it.ack?.blocks))?;
    let acked = replicas
        .iter()
        .find_map(|it| it.ack.filter(|ack| ack.blocks == acked))?;
    let recorded = if members.voters().len() == 1 {
        // A lone replica has no peers whose disks could be mixed with a copy's.
        acked.blocks
    } else {
        // A record counts only from a replica that has acked, since any other's may be of another log.
        reached_by_majority(members, replicas, |it| it.ack.map(|_| it.recorded))?
    };
    (acked.blocks >= start.blocks).then_some(CommitPoint { acked, recorded })
}

fn reached_by_majority(
    members: Membership,
    replicas: &[Reached],
    blocks: fn(&Reached) -> Option<u64>,
) -> Option<u64> {
    let is_reached = |&least: &u64| {
        let has_it = |voter: &ReplicaId| blocks(&replicas[voter.index()]) >= Some(least);
        members.is_majority(members.voters().iter().filter(has_it).collect())
    };
    replicas.iter().filter_map(blocks).filter(is_reached).max()
}

/// The acks and records that the primary of one view has heard of.
pub(crate) struct CommitTracker {
    members: Membership,
    start: Head,
    replicas: Vec<Reached>,
    /// The highest head that a majority has acked.
    acked: Option<Head>,
    /// The heads that a majority has acked and has yet to record, oldest first.
    unrecorded: VecDeque<Head>,
    /// The highest head that a majority has recorded.
    committed: Option<Head>,
}

impl CommitTracker {
    /// Begins a view whose log starts as `start`.
    pub fn new(members: Membership, start: Head) -> Self {
        Self {
            members,
            start,
            replicas: vec![Reached::default(); members.voters().len()],
            acked: None,
            unrecorded: VecDeque::new(),
            committed: None,
        }
    }

    /// The highest head that a replica has acked since it last started.
    pub fn ack_of(&self, replica: ReplicaId) -> Option<Head> {
        self.replicas[replica.index()].ack
    }

    /// Notes an ack. An older one that arrives late changes nothing.
    pub fn on_ack(&mut self, from: ReplicaId, ack: Head) {
        let known = &mut self.replicas[from.index()].ack;
        *known = Some(known.map_or(ack, |earlier| earlier.max(ack)));
    }

    /// Drops a replica's ack, because the replica has restarted and its disk may have been rolled
    /// back since the ack.
    pub fn forget_ack(&mut self, replica: ReplicaId) {
        self.replicas[replica.index()].ack = None;
    }

    /// Notes how many blocks a replica's current process has recorded. Returns whether that is news.
    pub fn set_recorded(&mut self, replica: ReplicaId, blocks: u64) -> bool {
        std::mem::replace(&mut self.replicas[replica.index()].recorded, blocks) != blocks
    }

    /// Brings [`acked`](Self::acked) and [`committed`](Self::committed) up to date.
    pub fn advance(&mut self) {
        let Some(point) = commit_point(self.members, self.start, &self.replicas) else {
            return;
        };
        if self.acked.is_none_or(|it| it.blocks < point.acked.blocks) {
            self.acked = Some(point.acked);
            self.unrecorded.push_back(point.acked);
        }
        while let Some(head) = self
            .unrecorded
            .pop_front_if(|it| it.blocks <= point.recorded)
        {
            self.committed = Some(head);
        }
    }

    /// The highest head that a majority has acked in this view, and so may be recorded.
    pub fn acked(&self) -> Option<Head> {
        self.acked
    }

    /// The highest head that a majority has recorded in this view.
    pub fn committed(&self) -> Option<Head> {
        self.committed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn head(blocks: u64) -> Head {
        Head {
            blocks,
            ..Head::GENESIS
        }
    }

    #[test]
    fn each_step_is_the_fourth_highest_of_six_in_every_small_case() {
        let acks = [None, Some(0), Some(1), Some(2)];
        let states = acks.map(|ack| [0, 2].map(|recorded| (ack, recorded)));
        let states = states.as_flattened();
        for case in 0..states.len().pow(6) {
            let state = |nth| states[case / states.len().pow(nth) % states.len()];
            let replicas = [0, 1, 2, 3, 4, 5].map(state);
            let mut acks = replicas.map(|(ack, _)| ack);
            let mut records = replicas.map(|(ack, recorded)| ack.and(Some(recorded)));
            acks.sort();
            records.sort();
            let expected = acks[2].filter(|&it| it >= 1).zip(records[2]);

            let replicas = replicas.map(|(ack, recorded)| Reached {
                ack: ack.map(head),
                recorded,
            });
            let point = commit_point(Membership::of(6), head(1), &replicas);
            assert_eq!(point.map(|it| (it.acked.blocks, it.recorded)), expected);
        }
    }
}
