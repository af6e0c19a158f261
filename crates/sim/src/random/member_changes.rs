//! The operator who changes the members in a random run.

use std::time::Duration;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::{Call, MemberChange};

use crate::{Cluster, Rng, World, millis};

/// An operator who asks for changes at random, and does not wait for them.
pub(super) struct MemberChanges {
    pub rng: Rng,
    pub due: Duration,
}

impl MemberChanges {
    /// Asks for a change, if one is due. Returns whether it is a replacement.
    pub fn act(&mut self, cluster: &mut Cluster) -> bool {
        if cluster.world.now() < self.due {
            return false;
        }
        self.due = cluster.world.now() + self.rng.about(millis(150));
        let Some(primary) = cluster.leader().map(ReplicaId) else {
            return false;
        };
        let world = &mut cluster.world;
        let roster = world.roster();
        let change = match self.rng.below(8) {
            0 => {
                let standbys = roster.standbys().iter().filter_map(|it| roster.holder(it));
                let is_wanted = self.rng.one_in(4);
                self.rng
                    .pick(standbys.filter(|&it| is_wanted || roster.is_retired(it)))
                    .map(MemberChange::Remove)
            }
            1..=4 if roster.next_member().index() < world.machines.len() => {
                Some(MemberChange::Add(roster.next_member()))
            }
            _ => self.draw_replacement(world, primary),
        };
        let is_replacement = matches!(change, Some(MemberChange::Replace { .. }));
        if let Some(change) = change {
            world.call(primary, Call::ChangeMembers(change));
        }
        is_replacement
    }

    /// A replacement after which the voters' disks are still within the guarantees. A successor
    /// counts as an empty disk.
    fn draw_replacement(&mut self, world: &mut World, primary: ReplicaId) -> Option<MemberChange> {
        let roster = world.roster();
        if world.rosters.requested.is_empty() && roster.successors().next().is_none() {
            let count = self.rng.of(&[1, 1, 2]);
            let standbys = roster.standbys().iter().filter_map(|it| roster.holder(it));
            let is_ready = |it: &ReplicaId| {
                !roster.is_retired(*it) && world.machines[it.index()].is_caught_up()
            };
            let successors = self.rng.several(count, standbys.filter(is_ready));
            let mut leavers = self
                .rng
                .several(usize::MAX, world.staying_voters().without(primary).iter());
            if self.rng.one_in(2) {
                leavers.sort_by_key(|it| world.machines[it.index()].votes());
            }
            let pairs: Vec<_> = leavers.into_iter().zip(successors).collect();
            let leavers: ReplicaSet = pairs.iter().map(|it| it.0).collect();
            let sound = world
                .staying_voters()
                .minus(leavers)
                .minus(world.those(|it| it.condition.empty));
            if sound.len() >= world.setup.cold_start_quorum() && world.can_spare(leavers) {
                world.rosters.requested = pairs;
            }
        }
        let pairs = world.rosters.requested.clone();
        let is_forced = self.rng.one_in(2);
        (!pairs.is_empty()).then_some(MemberChange::Replace { pairs, is_forced })
    }
}
