//! The commit rule (rules 12 and 17). A batch commits in two steps:
//!
//! 1. A majority acks it. Every later view will then keep it, so it may be recorded as committed.
//! 2. A majority records that commit point in its superblocks. Only then may anyone be shown it.
//!
//! Without the second step, a power cut could leave no disk that says the batch was committed. A
//! later view on a disk from a copy of the cluster would then seem to have rightly dropped it.
//!
//! Neither step depends on who counts. The primary always does. Between distant sites the backups
//! do too, which saves a round trip.
//!
//! The numbered rules are in `docs/design/protocol.md`.

mod tracker;

use mendlog_base::{Head, ReplicaId, ReplicaSet};

use crate::Membership;

pub(crate) use tracker::CommitTracker;

/// How far one replica's current process has got in a view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Reached {
    /// The highest head that it has acked. A replica acks only once it has caught up, and has
    /// installed the view.
    pub ack: Option<Head>,
    /// How many blocks its superblock says are committed.
    pub recorded: u64,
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

/// The highest head that a majority will have acked once `replica` has. The superblock that acks
/// that head may also record it as committed, since the ack and the record become durable together.
fn lacks_only_ack_of(
    members: Membership,
    replica: ReplicaId,
    replicas: &[Reached],
) -> Option<Head> {
    let ack_of = |id: ReplicaId| replicas[id.index()].ack;
    let others = || members.voters().without(replica).iter();
    let is_enough = |head: &Head| {
        let has_it = |&id: &ReplicaId| ack_of(id).is_some_and(|ack| ack.blocks >= head.blocks);
        let holders: ReplicaSet = others().filter(has_it).collect();
        members.is_majority(holders.with(replica))
    };
    others()
        .filter_map(ack_of)
        .filter(is_enough)
        .reduce(Head::max)
}

/// How many blocks a backup may commit by its own count. It goes no further than the ack that the
/// primary has sent it, so that the primary knows how much a read must cover.
fn limit_of_backup(primary: Reached) -> u64 {
    primary.ack.map_or(0, |ack| ack.blocks)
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

            // Counting its own ack in advance gives a replica just what that ack then gives it.
            for flushed in [1, 2] {
                let early = lacks_only_ack_of(Membership::of(6), ReplicaId(0), &replicas);
                let mut later = replicas;
                later[0].ack = Some(head(flushed));
                let later = commit_point(Membership::of(6), head(0), &later);
                assert_eq!(
                    early.map(|it| it.blocks.min(flushed)),
                    later.map(|it| it.acked.blocks.min(flushed))
                );
            }
        }
    }
}
