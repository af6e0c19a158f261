//! Which member of a cluster acts as which replica.
//!
//! A *member* is one machine's identity, with a number that is never used again. A *replica* is a
//! place in the cluster. The first few places are *seats*, whose holders vote, and the rest are for
//! standbys. Each founder of a cluster holds the seat that has its own number.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Position, ReplicaId, ReplicaSet, View};

/// The number in a member's certificate and data directory.
pub type MemberId = ReplicaId;

/// A set of members, stored as a bitmap.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct MemberSet(u128);

impl MemberSet {
    /// Returns whether `member` is in the set.
    pub fn contains(self, member: MemberId) -> bool {
        member.0 < Roster::MEMBER_LIMIT && self.0 >> member.0 & 1 == 1
    }

    /// Returns the number of members in the set.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether the set has no members.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the members in ascending order.
    pub fn iter(self) -> impl Iterator<Item = MemberId> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let first = (rest != 0).then(|| ReplicaId(rest.trailing_zeros() as u8));
            rest &= rest.wrapping_sub(1);
            first
        })
    }
}

impl FromIterator<MemberId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |all, it| all | 1 << it.0))
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|it| it.0)).finish()
    }
}

/// Where the members that the operator has given addresses listen for their peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Addresses {
    /// How often the log has changed them.
    pub revision: u64,
    /// Each member's host and port.
    pub by_member: BTreeMap<MemberId, String>,
}

/// The members of one incarnation of a cluster, and the place of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// The incarnation that the roster belongs to. It means nothing in any other.
    pub incarnation: u64,
    /// How many changes have led to it.
    pub serial: u32,
    /// The position of the entry that logged it, or 0 if none did.
    pub since: Position,
    /// The name of the last cold start before that entry: its view, and its candidate's boot ID.
    pub start: Option<(View, u64)>,
    seats: u8,
    /// The number that the next standby gets.
    next_member: MemberId,
    holders: [Option<MemberId>; ReplicaId::LIMIT as usize],
    /// The places of the standbys that once had a seat.
    retired: ReplicaSet,
    /// The vacant seats, each with the standby that is to take it.
    successors: [Option<(ReplicaId, MemberId)>; Self::MAX_REPLACED],
}

/// Why a roster cannot be changed in some way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// The cluster is too small for the change.
    #[error("it takes a cluster of three replicas to have standbys")]
    TooFewSeats,
    /// A seat is vacant.
    #[error("a replacement is under way; wait until it has finished")]
    Replacing,
    /// The cluster has [`Roster::MAX_STANDBYS`] standbys.
    #[error(
        "a cluster has at most {} standbys, retired members included; remove one",
        Roster::MAX_STANDBYS
    )]
    TooManyStandbys,
    /// Every number below [`Roster::MEMBER_LIMIT`] has been used.
    #[error("the cluster has used all {} members' numbers", Roster::MEMBER_LIMIT)]
    OutOfNumbers,
    /// The number is no member's.
    #[error("there is no member {0}")]
    Unknown(MemberId),
    /// The member is a standby.
    #[error("member {0} has no seat")]
    NotSeated(MemberId),
    /// The member is not a standby.
    #[error("member {0} has a seat")]
    Seated(MemberId),
    /// The member has had a seat.
    #[error("member {0} is retired, and can never have a seat again")]
    Retired(MemberId),
    /// The member is named twice.
    #[error("member {0} is named twice")]
    Repeated(MemberId),
    /// Those who stay would not be a majority. The value is how many may be replaced at once.
    #[error("replace at least one member at a time, and at most {0}")]
    Count(usize),
}

impl Roster {
    /// The fewest seats in a cluster that has standbys.
    pub const MIN_SEATS: u8 = 3;
    /// The most standbys that a cluster can have.
    pub const MAX_STANDBYS: usize = 8;
    /// Every member's number is below this.
    pub const MEMBER_LIMIT: u8 = 128;
    const MAX_REPLACED: usize = 2;

    /// The roster of an incarnation that has had no change.
    pub fn founders(seats: u8, incarnation: u64) -> Self {
        Self {
            incarnation,
            serial: 0,
            since: Position(0),
            start: None,
            seats,
            next_member: ReplicaId(seats),
            holders: std::array::from_fn(|it| Some(ReplicaId(it as u8)).filter(|it| it.0 < seats)),
            retired: ReplicaSet::NONE,
            successors: [None; _],
        }
    }

    /// Whether the fields are consistent. Check it after decoding a roster.
    pub fn is_sane(&self) -> bool {
        let successors = || self.successors.iter().flatten();
        let awaited = |seat| successors().filter(|it| it.0 == seat).count();
        let is_once = |(place, member): (ReplicaId, MemberId)| {
            member < self.next_member && self.place_of(member) == Some(place)
        };
        (1..=ReplicaId::LIMIT).contains(&self.seats)
            && self.next_member.0 <= Self::MEMBER_LIMIT
            && self.members().all(is_once)
            && (ReplicaSet::all(self.seats).iter())
                .all(|seat| awaited(seat) == usize::from(self.holder(seat).is_none()))
            && successors().all(|&(seat, member)| {
                let is_alone = successors().filter(|it| it.1 == member).count() == 1;
                self.is_seat(seat) && self.standby_place(member).is_ok() && is_alone
            })
    }

    /// How many replicas vote.
    pub fn seats(&self) -> u8 {
        self.seats
    }

    /// Whether the holder of a place votes.
    pub fn is_seat(&self, place: ReplicaId) -> bool {
        place.0 < self.seats
    }

    /// The number that the next standby gets.
    pub fn next_member(&self) -> MemberId {
        self.next_member
    }

    /// The member that acts as a replica, if any does.
    pub fn holder(&self, place: ReplicaId) -> Option<MemberId> {
        *self.holders.get(place.index())?
    }

    /// The replica that a member acts as, if it is a member.
    pub fn place_of(&self, member: MemberId) -> Option<ReplicaId> {
        let place = self.holders.iter().position(|&it| it == Some(member))?;
        Some(ReplicaId(place as u8))
    }

    /// Each place that is held, with its holder.
    pub fn members(&self) -> impl Iterator<Item = (ReplicaId, MemberId)> + Clone + use<> {
        let holders = (0..).map(ReplicaId).zip(self.holders);
        holders.filter_map(|(place, holder)| Some((place, holder?)))
    }

    /// The places that standbys hold.
    pub fn standbys(&self) -> ReplicaSet {
        let places = self.members().map(|it| it.0);
        places.filter(|&it| !self.is_seat(it)).collect()
    }

    /// Whether a member is a standby that once had a seat.
    pub fn is_retired(&self, member: MemberId) -> bool {
        self.place_of(member)
            .is_some_and(|it| self.retired.contains(it))
    }

    /// Whether a number was once a member's, and no longer is.
    pub fn is_removed(&self, member: MemberId) -> bool {
        member < self.next_member && self.place_of(member).is_none()
    }

    /// The vacant seats, each with the standby that is to take it.
    pub fn successors(&self) -> impl Iterator<Item = (ReplicaId, MemberId)> + use<> {
        self.successors.into_iter().flatten()
    }

    /// The next roster, in which [`next_member`](Self::next_member) is a standby.
    pub fn with_standby(&self) -> Result<Self, RosterError> {
        let mut next = self.begin_change()?;
        let free = self.free_places();
        if self.standbys().len() >= Self::MAX_STANDBYS || free.len() <= Self::MAX_REPLACED {
            return Err(RosterError::TooManyStandbys);
        }
        if self.next_member.0 == Self::MEMBER_LIMIT {
            return Err(RosterError::OutOfNumbers);
        }
        next.stand_by(self.next_member)?;
        next.next_member.0 += 1;
        Ok(next)
    }

    /// The next roster, which lacks a standby.
    pub fn without(&self, member: MemberId) -> Result<Self, RosterError> {
        let mut next = self.begin_change()?;
        let place = self.standby_place(member)?;
        next.holders[place.index()] = None;
        next.retired = next.retired.without(place);
        Ok(next)
    }

    /// The first step of a replacement. In each pair, the first member is retired, and its seat is
    /// kept for the second.
    pub fn vacated(&self, pairs: &[(MemberId, MemberId)]) -> Result<Self, RosterError> {
        let mut next = self.begin_change()?;
        // Those who stay must be enough for a cold start, which takes a witness set and one more. In
        // a cluster of three they never are, so its primary replaces only a member that is gone for good.
        let most = usize::from(self.seats / 2 - 1).clamp(1, Self::MAX_REPLACED);
        if !(1..=most).contains(&pairs.len()) {
            return Err(RosterError::Count(most));
        }
        for (nth, &(leaver, successor)) in pairs.iter().enumerate() {
            let seat = self.place_of(leaver).ok_or(RosterError::Unknown(leaver))?;
            if !self.is_seat(seat) {
                return Err(RosterError::NotSeated(leaver));
            }
            if self.retired.contains(self.standby_place(successor)?) {
                return Err(RosterError::Retired(successor));
            }
            if next.successors().any(|it| it.1 == successor) {
                return Err(RosterError::Repeated(successor));
            }
            next.holders[seat.index()]
                .take()
                .ok_or(RosterError::Repeated(leaver))?;
            next.successors[nth] = Some((seat, successor));
            let place = next.stand_by(leaver)?;
            next.retired.insert(place);
        }
        Ok(next)
    }

    /// The second step, in which the successors take the vacant seats. It is `None` if there are none.
    pub fn seated(&self) -> Option<Self> {
        self.successors().next()?;
        let mut next = Self {
            serial: self.serial.saturating_add(1),
            successors: [None; _],
            ..*self
        };
        for (seat, member) in self.successors() {
            next.holders
                .swap(seat.index(), self.place_of(member)?.index());
        }
        Some(next)
    }

    /// The same members as the next roster, if only a recovery has made this one, so that no entry has it.
    pub fn restated(&self) -> Option<Self> {
        let is_unlogged = self.serial > 0 && self.since == Position(0);
        self.begin_change().ok().filter(|_| is_unlogged)
    }

    fn begin_change(&self) -> Result<Self, RosterError> {
        if self.seats < Self::MIN_SEATS {
            return Err(RosterError::TooFewSeats);
        }
        if self.successors().next().is_some() {
            return Err(RosterError::Replacing);
        }
        let serial = self.serial.saturating_add(1);
        Ok(Self { serial, ..*self })
    }

    fn standby_place(&self, member: MemberId) -> Result<ReplicaId, RosterError> {
        match self.place_of(member) {
            None => Err(RosterError::Unknown(member)),
            Some(place) if self.is_seat(place) => Err(RosterError::Seated(member)),
            Some(place) => Ok(place),
        }
    }

    fn free_places(&self) -> ReplicaSet {
        let places = ReplicaSet::all(ReplicaId::LIMIT).minus(ReplicaSet::all(self.seats));
        places.minus(self.standbys())
    }

    fn stand_by(&mut self, member: MemberId) -> Result<ReplicaId, RosterError> {
        let place = self
            .free_places()
            .iter()
            .next()
            .ok_or(RosterError::TooManyStandbys)?;
        self.holders[place.index()] = Some(member);
        Ok(place)
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let those = |has_seat| -> MemberSet {
            let members = self.members().filter(|it| self.is_seat(it.0) == has_seat);
            members.map(|it| it.1).collect()
        };
        write!(
            f,
            "voters {:?} and standbys {:?}",
            those(true),
            those(false)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_standbys(seats: u8, standbys: usize) -> Roster {
        (0..standbys).fold(Roster::founders(seats, 0), |it, _| {
            it.with_standby().unwrap()
        })
    }

    fn vacate(roster: &Roster, pairs: &[(u8, u8)]) -> Result<Roster, RosterError> {
        let pairs = pairs.iter().map(|it| (ReplicaId(it.0), ReplicaId(it.1)));
        roster.vacated(&pairs.collect::<Vec<_>>())
    }

    #[test]
    fn a_seat_is_vacant_between_the_two_steps() {
        let vacated = vacate(&with_standbys(6, 8), &[(4, 6), (5, 13)]).unwrap();
        assert_eq!(vacated.holder(ReplicaId(4)), None);
        assert_eq!(vacated.with_standby(), Err(RosterError::Replacing));
        let seated = vacated.seated().unwrap();
        assert!(vacated.is_sane() && seated.is_sane());
        assert_eq!(seated.place_of(ReplicaId(13)), Some(ReplicaId(5)));
        assert_eq!((seated.standbys().len(), seated.seated()), (8, None));
    }

    #[test]
    fn a_retired_member_never_has_a_seat_again() {
        let old = ReplicaId(4);
        let roster = vacate(&with_standbys(6, 1), &[(4, 6)])
            .unwrap()
            .seated()
            .unwrap();
        assert_eq!(vacate(&roster, &[(6, 4)]), Err(RosterError::Retired(old)));
        let roster = roster.without(old).unwrap().with_standby().unwrap();
        assert!(roster.is_removed(old) && !roster.is_retired(ReplicaId(7)));
        assert_eq!(vacate(&roster, &[(6, 4)]), Err(RosterError::Unknown(old)));
    }

    #[test]
    fn impossible_changes_are_refused() {
        use RosterError::*;
        let cases = [
            (6, &[][..], Count(2)),
            (6, &[(0, 6), (1, 7), (2, 8)], Count(2)),
            (5, &[(0, 5), (1, 6)], Count(1)),
            (3, &[(0, 3), (1, 4)], Count(1)),
            (6, &[(6, 7)], NotSeated(ReplicaId(6))),
            (6, &[(0, 1)], Seated(ReplicaId(1))),
            (6, &[(200, 6)], Unknown(ReplicaId(200))),
            (6, &[(0, 6), (1, 6)], Repeated(ReplicaId(6))),
            (6, &[(0, 6), (0, 7)], Repeated(ReplicaId(0))),
        ];
        for (seats, pairs, error) in cases {
            assert_eq!(vacate(&with_standbys(seats, 3), pairs), Err(error));
        }
        assert_eq!(with_standbys(2, 0).with_standby(), Err(TooFewSeats));
        assert_eq!(with_standbys(6, 8).with_standby(), Err(TooManyStandbys));
    }

    #[test]
    fn every_number_can_be_used_once() {
        let mut roster = Roster::founders(6, 0);
        for member in 6..Roster::MEMBER_LIMIT {
            let added = roster.with_standby().unwrap();
            let seated = vacate(&added, &[(member - 1, member)])
                .unwrap()
                .seated()
                .unwrap();
            roster = seated.without(ReplicaId(member - 1)).unwrap();
            assert!(roster.is_sane());
        }
        assert_eq!(roster.with_standby(), Err(RosterError::OutOfNumbers));
    }
}
