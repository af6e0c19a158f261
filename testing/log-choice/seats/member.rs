//! A replica, and what it knows of the membership.

use mendlog_base::{ReplicaId, ReplicaSet, View};
use mendlog_vsr::{Lineage, TrustLevel};

use super::roster::Roster;
use crate::blocks::Log;
use crate::election::{Origin, Replica};

#[derive(Clone, Debug)]
pub struct Member {
    pub replica: Replica,
    /// The membership in its superblock.
    pub held: Roster,
    /// The membership in its memory, by which it counts.
    pub known: Roster,
    /// The index of the view in whose election it was counted, since it last started.
    pub voted_in: Option<usize>,
}

impl Member {
    pub fn blank(id: ReplicaId, trust_level: TrustLevel, founding: Roster) -> Self {
        Self {
            replica: Replica {
                id,
                origin: Origin::Right,
                trust_level,
                promised: View(0),
                log_view: View(0),
                log: Log::default(),
                commit: Log::default(),
                lineage: Lineage::unknown_through(View(0)),
            },
            held: founding,
            known: founding,
            voted_in: None,
        }
    }

    pub fn restarted(&self) -> Self {
        let mut member = Self {
            known: self.held,
            voted_in: None,
            ..self.clone()
        };
        if self.is_caught_up() {
            member.replica.trust_level = TrustLevel::Suspect;
        }
        member
    }

    pub fn id(&self) -> ReplicaId {
        self.replica.id
    }

    pub fn is_caught_up(&self) -> bool {
        self.replica.trust_level == TrustLevel::CaughtUp
    }

    pub fn is_witness(&self) -> bool {
        self.replica.trust_level != TrustLevel::Empty
    }

    pub fn is_seated_in(&self, roster: Roster) -> bool {
        roster.seat_of(self.id()).is_some()
    }
}

pub fn ids<'a>(members: impl Iterator<Item = &'a Member>) -> ReplicaSet {
    members.map(Member::id).collect()
}
