//! Which seat each stopped disk has. Only a disk with a seat is a witness, or stands for a stopped
//! replica. A retired member's disk may not know that it has none, so the latest roster decides.

use mendlog_base::{MemberId, ReplicaId, Roster};

use super::Survey;
use super::metadata::Metadata;

/// The roster of the latest incarnation among these disks, as far as any of them knows it.
pub(super) fn latest<'a>(seats: u8, disks: impl Iterator<Item = &'a Metadata>) -> Roster {
    let newest = disks.max_by_key(|it| {
        let founding = it.founding().map(|it| (it.generation(), it.incarnation));
        (founding, it.roster.map(|it| it.serial))
    });
    let roster = newest.and_then(|it| it.roster);
    roster.unwrap_or(Roster::founders(seats, 0))
}

/// The same roster, with any replacement that was under way finished.
pub(super) fn completed<'a>(seats: u8, disks: impl Iterator<Item = &'a Metadata>) -> Roster {
    let roster = latest(seats, disks);
    roster.seated().unwrap_or(roster)
}

/// A member's seat in a roster, if it has one.
pub(super) fn seat_in(roster: &Roster, member: MemberId) -> Option<ReplicaId> {
    roster.place_of(member).filter(|&it| roster.is_seat(it))
}

/// A disk's seat in its own incarnation, according to `all` the disks.
pub(super) fn seat_among<'a>(
    all: impl Iterator<Item = &'a Survey>,
    disk: &'a Survey,
) -> Option<ReplicaId> {
    let own = disk.evidence.metadata.founding();
    let all = all.chain([disk]).map(|it| &it.evidence.metadata);
    let fellows = all.filter(|it| own.is_none() || it.founding() == own);
    seat_in(&latest(disk.cluster().replicas, fellows), disk.replica())
}
