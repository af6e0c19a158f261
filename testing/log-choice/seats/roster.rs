//! The membership, which is a function of the log.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_vsr::StartName;

use crate::blocks::{Blocks, Log};

/// How many members a history can use.
pub const MEMBERS: u8 = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Roster {
    pub serial: u8,
    /// The log that ends with the entry which made this membership.
    pub since: Log,
    /// The last cold start before that entry.
    pub start: Option<StartName>,
    seats: [Option<ReplicaId>; 6],
    /// The lowest number that has never had a seat.
    unused: u8,
}

impl Roster {
    pub fn founding(seats: u8) -> Self {
        let vacant = Self {
            serial: 0,
            since: Log::default(),
            start: None,
            seats: [None; 6],
            unused: 0,
        };
        vacant.fill(seats.into())
    }

    pub fn seated(self) -> ReplicaSet {
        self.seats.into_iter().flatten().collect()
    }

    pub fn seat_of(self, member: ReplicaId) -> Option<usize> {
        self.seats.iter().position(|&it| it == Some(member))
    }

    /// The members that have a seat, or have had one.
    pub fn veterans(self) -> ReplicaSet {
        ReplicaSet::all(self.unused)
    }

    pub fn has_retired_any(self, members: ReplicaSet) -> bool {
        members.minus(self.veterans().minus(self.seated())) != members
    }

    pub fn vacate(mut self, leavers: ReplicaSet) -> Self {
        for seat in &mut self.seats {
            seat.take_if(|it| leavers.contains(*it));
        }
        self
    }

    pub fn fill(mut self, seats: usize) -> Self {
        for seat in self.seats[..seats].iter_mut().filter(|it| it.is_none()) {
            *seat = Some(ReplicaId(self.unused));
            self.unused += 1;
        }
        self
    }

    /// Takes another membership if it is later.
    pub fn learn(&mut self, other: Self) {
        if other.serial > self.serial {
            *self = other;
        }
    }
}

/// Every membership that either cluster has logged, in that order.
pub struct Rosters(pub Vec<Roster>);

impl Rosters {
    pub fn after(&self, blocks: &Blocks, log: Log) -> Roster {
        let last = self.0.iter().rfind(|it| blocks.includes(log, it.since));
        *last.expect("every log includes the founding")
    }
}
