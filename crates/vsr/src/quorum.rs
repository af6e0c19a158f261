//! Quorum sizes.

use mendlog_base::{ReplicaId, ReplicaSet, View};

use crate::TrustLevel;

/// The quorums of a cluster of a given size.
#[derive(Clone, Copy, Debug)]
pub struct Quorums {
    replicas: u8,
}

impl Quorums {
    /// The quorums for this many replicas.
    pub fn of(replicas: u8) -> Self {
        assert!((1..=ReplicaId::LIMIT).contains(&replicas));
        Self { replicas }
    }

    /// All the replicas.
    pub fn everyone(self) -> ReplicaSet {
        ReplicaSet::all(self.replicas)
    }

    /// The size of a majority, which is four in a cluster of six. That many acks commit an entry,
    /// and that many promises are needed for a view change.
    pub fn majority(self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }

    /// The size of a *witness set*: the fewest replicas that are sure to include a member of every
    /// majority. That is three in a cluster of six.
    pub fn witnesses(self) -> usize {
        usize::from(self.replicas) - self.majority() + 1
    }

    /// How many reports it takes if some are from suspect replicas: a witness set, and one more in
    /// case one of the disks is old. That is a majority in a cluster of even size. At an odd size
    /// it is one more than a majority, since two majorities may share nothing but the old disk. A
    /// lone replica has nobody else to ask.
    pub fn cold_start(self) -> usize {
        (self.witnesses() + 1).min(usize::from(self.replicas))
    }

    /// Whether at least one of these replicas is sure to report every acknowledged entry (rule 3).
    ///
    /// A caught-up replica has forgotten nothing, so a witness set of caught-up replicas is enough.
    /// A suspect replica may have an old disk, so relying on suspect replicas takes
    /// [one more](Self::cold_start), and is allowed only after a grace period in which more
    /// replicas can answer. An empty or unsure replica does not count.
    pub fn trust(
        self,
        trust_levels: impl Iterator<Item = TrustLevel> + Clone,
        grace_over: bool,
    ) -> bool {
        let caught_up = trust_levels
            .clone()
            .filter(|&trust_level| trust_level == TrustLevel::CaughtUp)
            .count();
        let non_empty = trust_levels.filter(|it| it.is_sound()).count();
        caught_up >= self.witnesses() || grace_over && non_empty >= self.cold_start()
    }

    /// Like [`trust`](Self::trust), for when every replica has answered and these are the ones that
    /// still have their logs. A majority is then enough at any size. It can lack an acknowledged
    /// entry only if every other replica that acknowledged the entry has lost it, and then there
    /// is nobody left to wait for.
    pub fn trust_without_others(self, trust_levels: impl Iterator<Item = TrustLevel>) -> bool {
        trust_levels.filter(|it| it.is_sound()).count() >= self.majority()
    }

    /// Whether a majority of `others` have installed a later view than a disk of this `rank`, without
    /// the blocks that it says are `committed`, and no better log has them. That disk is a copy's.
    /// A rank is a log view and a length in blocks.
    pub fn have_passed_over(
        self,
        others: impl Iterator<Item = (TrustLevel, (View, u64))> + Clone,
        rank: (View, u64),
        committed: u64,
    ) -> bool {
        let later = others.filter(|it| it.1 > rank);
        // A replica that crashed while it copied a view's log also has a commit point from a later
        // view than its log view. But then a peer has that later log.
        later.clone().all(|(_, (_, blocks))| blocks < committed)
            && later.filter(|it| it.0.is_sound()).count() >= self.majority()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use TrustLevel::{CaughtUp, Empty, Suspect};

    #[test]
    fn every_set_of_witnesses_meets_every_majority() {
        let sizes = [1, 3, 5, 6]
            .map(Quorums::of)
            .map(|quorums| (quorums.majority(), quorums.witnesses()));
        assert_eq!(sizes, [(1, 1), (2, 2), (3, 3), (4, 3)]);
    }

    #[test]
    fn a_cold_start_shares_two_replicas_with_every_majority() {
        for replicas in 2..=ReplicaId::LIMIT {
            let quorums = Quorums::of(replicas);
            let shared = quorums.cold_start() + quorums.majority() - usize::from(replicas);
            assert_eq!(shared, 2);
        }
    }

    #[test]
    fn a_trusted_set_is_three_caught_up_or_after_the_grace_four_that_are_not_empty() {
        let trust = |trust_levels: &[TrustLevel], grace_over| {
            Quorums::of(6).trust(trust_levels.iter().copied(), grace_over)
        };
        assert!(trust(&[CaughtUp, CaughtUp, CaughtUp], false));
        assert!(!trust(
            &[CaughtUp, CaughtUp, Suspect, Suspect, Suspect],
            false
        ));
        assert!(trust(&[Suspect, Suspect, Suspect, CaughtUp], true));
        assert!(!trust(
            &[Suspect, CaughtUp, CaughtUp, Empty, Empty, Empty],
            true
        ));
    }
}
