//! What the world knows of the roster, and the checks on it (rule 20):
//!
//! - All members agree on the roster that has each serial.
//! - No roster seats a member that an earlier one retired.
//! - Only the holders of seats count toward the quorums that [`GroundTruth`](crate::GroundTruth) demands.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU8, Ordering};

use mendlog_base::{MemberId, ReplicaId, ReplicaSet, Roster};
use mendlog_replica::KeySource;

use super::World;
use crate::check::{Guarantee, ensure, key_of};
use crate::{Mark, Rng};

/// The rosters that members have reported.
#[derive(Default)]
pub(crate) struct Rosters {
    by_serial: BTreeMap<u32, Roster>,
    /// The leavers and successors in requests that may yet be logged, since the roster is unchanged.
    pub requested: Vec<(MemberId, MemberId)>,
}

/// A key for receipts that follows a process's place, so that one list of keys fits a whole run.
#[derive(Debug, Default)]
pub(super) struct KeyOfPlace(AtomicU8);

impl KeySource for KeyOfPlace {
    fn load(&self) -> io::Result<[u8; 32]> {
        key_of(ReplicaId(self.0.load(Ordering::Relaxed))).load()
    }
}

impl World {
    /// The latest roster that any member knows.
    pub fn roster(&self) -> Roster {
        let latest = self.rosters.by_serial.values().next_back();
        latest
            .copied()
            .unwrap_or(Roster::founders(self.setup.replicas, 0))
    }

    /// A member of that roster, chosen at random.
    pub(crate) fn any_member(&self, rng: &mut Rng) -> MemberId {
        let members: Vec<_> = self.roster().members().collect();
        members[rng.below(members.len())].1
    }

    /// The members that have seats, and that nobody has asked to replace.
    pub fn staying_voters(&self) -> ReplicaSet {
        let roster = self.roster();
        let seated: ReplicaSet = roster
            .members()
            .filter(|it| roster.is_seat(it.0))
            .map(|it| it.1)
            .collect();
        seated.minus(self.rosters.requested.iter().map(|it| it.0).collect())
    }

    /// Those of `among` that have not been removed. A removed member stops, so no entry can be had from its disk.
    pub(crate) fn unremoved(&self, among: ReplicaSet) -> ReplicaSet {
        let roster = self.roster();
        among.iter().filter(|&it| !roster.is_removed(it)).collect()
    }

    /// The members that have seats, or may be about to.
    pub fn possible_voters(&self) -> ReplicaSet {
        let requested = self.rosters.requested.iter().flat_map(|it| [it.0, it.1]);
        let successors = self.roster().successors().map(|it| it.1);
        self.staying_voters()
            .union(requested.chain(successors).collect())
    }

    pub(super) fn observe_roster(&mut self, me: MemberId, roster: Roster) {
        let latest = self.roster();
        let known = *self
            .rosters
            .by_serial
            .entry(roster.serial)
            .or_insert(roster);
        ensure!(
            known == roster,
            Guarantee::Wary,
            "member {me} has {roster:?}, and another has {known:?}"
        );
        if roster.serial <= latest.serial {
            return;
        }
        self.rosters.requested.clear();
        for (_, member) in roster.members().filter(|it| roster.is_seat(it.0)) {
            ensure!(
                !latest.is_retired(member) && !latest.is_removed(member),
                Guarantee::Wary,
                "member {member} has a seat again"
            );
        }
        if latest.successors().next().is_some() {
            self.coverage.reach(Mark::StandbySeated);
        }
    }

    /// Treats a process that has taken another place as a new one. Call it before each poll.
    pub(super) fn observe_place(&mut self, me: MemberId) {
        let Some(process) = &mut self.machines[me.index()].process else {
            return;
        };
        process
            .key
            .0
            .store(process.replica.place().0, Ordering::Relaxed);
        let boot = process.replica.boot_id();
        if std::mem::replace(&mut process.boot, boot) != boot {
            process.caught_up = false;
            process.committed_at_start = self.truth.commit_position();
        }
    }
}
