//! Which replicas belong to the cluster, which of them count in quorums, and which leads each view.

use mendlog_base::{ReplicaId, ReplicaSet, View};

use crate::Quorums;

/// The members of a cluster. Ask it whether a set of replicas is enough, instead of counting them,
/// so that only voters count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    voters: ReplicaSet,
    standbys: ReplicaSet,
}

impl Membership {
    /// The members of a cluster that was founded with this many replicas, all of which vote.
    pub fn of(replicas: u8) -> Self {
        assert!((1..=ReplicaId::LIMIT).contains(&replicas));
        Self {
            voters: ReplicaSet::all(replicas),
            standbys: ReplicaSet::NONE,
        }
    }

    /// The same voters, with these standbys.
    pub fn with_standbys(self, standbys: ReplicaSet) -> Self {
        assert_eq!(standbys.minus(self.voters), standbys);
        Self { standbys, ..self }
    }

    /// The replicas that follow the log, and count for nothing.
    pub fn standbys(self) -> ReplicaSet {
        self.standbys
    }

    /// The members whose acks and promises count.
    pub fn voters(self) -> ReplicaSet {
        self.voters
    }

    /// The sizes of the quorums.
    pub fn quorums(self) -> Quorums {
        Quorums::of(self.seats())
    }

    /// Whether these replicas include a majority of the voters.
    pub fn is_majority(self, replicas: ReplicaSet) -> bool {
        self.votes(replicas) >= self.quorums().majority()
    }

    /// Whether these replicas include a member of every majority.
    pub fn is_witness_set(self, replicas: ReplicaSet) -> bool {
        self.votes(replicas) >= self.quorums().witnesses()
    }

    /// The only replica that can be the candidate and the primary of a view.
    pub fn primary_of(self, view: View) -> ReplicaId {
        ReplicaId((view.0 % u64::from(self.seats())) as u8)
    }

    /// The lowest view above `view` in which `voter` would be the primary.
    pub(crate) fn next_view(self, view: View, voter: ReplicaId) -> View {
        let turn = self.turn(self.primary_of(view), voter);
        View(view.0.saturating_add(1 + u64::from(turn)))
    }

    /// How many voters come between `last` and `voter` in round-robin order. If `voter` is `last`
    /// itself, all the others come before it.
    pub fn turn(self, last: ReplicaId, voter: ReplicaId) -> u8 {
        (voter.0 + self.seats() - 1 - last.0) % self.seats()
    }

    fn votes(self, replicas: ReplicaSet) -> usize {
        self.voters.len() - self.voters.minus(replicas).len()
    }

    fn seats(self) -> u8 {
        self.voters.len() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_voters_count() {
        let members = Membership::of(6);
        let judge = |replicas: &[u8]| {
            let set = replicas.iter().copied().map(ReplicaId).collect();
            (members.is_witness_set(set), members.is_majority(set))
        };
        assert_eq!(judge(&[0, 1, 6, 7]), (false, false));
        assert_eq!(judge(&[0, 1, 5, 6]), (true, false));
        assert_eq!(judge(&[0, 1, 4, 5]), (true, true));
    }

    #[test]
    fn a_replica_campaigns_for_the_next_view_that_it_owns() {
        let next = |view, voter| Membership::of(6).next_view(View(view), ReplicaId(voter)).0;
        assert_eq!(
            [next(0, 0), next(0, 1), next(7, 1), next(7, 0), next(7, 2)],
            [6, 1, 13, 12, 8]
        );
    }
}
