//! Refuses a denial of certificates that would leave too few voters connected to undo it.
//!
//! The check holds only for one revision of the denials, so the frontend stops forwarding the request
//! if another denial comes first. Two denials that are each harmless could otherwise both be logged.

use std::collections::BTreeSet;

use mendlog_base::Roster;
use mendlog_ledger::{Denials, Request, Subject};
use mendlog_replica_api::{NoQuorum, Presented};

/// Fails unless a majority of the voters present certificates that neither `denials` nor `request`
/// denies. A lone replica has no peer to lose.
pub(crate) fn check(
    roster: &Roster,
    denials: &Denials,
    request: &Request,
    presented: &Presented,
) -> Result<(), NoQuorum> {
    let is_denied = |serial| denials.subjects().contains(&Subject::Certificate(serial));
    let new = BTreeSet::from_iter(request.denied_certificates().filter(|&it| !is_denied(it)));
    if roster.seats() == 1 || new.is_empty() {
        return Ok(());
    }
    let voters = roster.members().filter(|&(place, _)| roster.is_seat(place));
    let connected = voters
        .filter_map(|(_, member)| Some((member, *presented.get(&member)?)))
        .filter(|&(_, serial)| !is_denied(serial));
    let (in_use, left): (Presented, Presented) = connected.partition(|it| new.contains(&it.1));
    let needed = usize::from(roster.seats()) / 2 + 1;
    if left.len() >= needed {
        return Ok(());
    }
    Err(NoQuorum {
        in_use,
        left: left.len(),
        needed,
    })
}
