//! Converts the cluster's members, and requests to change them, to and from the API's messages.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_api::reason::Reason;
use mendlog_base::{MachineId, RosterError};
use mendlog_replica::{MemberChange, MemberRefusal, Status};

use super::Shared;
use super::controls::decode_member;
use crate::status::in_touch;

pub fn decode(request: &api::ChangeMembersRequestView) -> Result<MemberChange, ConnectError> {
    let pairs = request
        .replace
        .iter()
        .map(|it| (decode_member(it.leaver), decode_member(it.successor)));
    match (request.add, request.remove, request.replace.len()) {
        (Some(member), None, 0) => Ok(MemberChange::Add(decode_member(member))),
        (None, Some(member), 0) => Ok(MemberChange::Remove(decode_member(member))),
        (None, None, 1..) => Ok(MemberChange::Replace {
            pairs: pairs.collect(),
            is_forced: request.force,
        }),
        _ => Err(ConnectError::invalid_argument(
            "exactly one of add, remove and replace must be set",
        )),
    }
}

/// A machine ID as the API has it, which is empty for none.
pub fn encode_machine(id: Option<MachineId>) -> String {
    id.map(|it| it.to_string()).unwrap_or_default()
}

pub fn refusal(refusal: MemberRefusal) -> ConnectError {
    match refusal {
        MemberRefusal::NotLeading
        | MemberRefusal::Busy
        | MemberRefusal::Checking
        | MemberRefusal::Roster(RosterError::Replacing) => {
            ConnectError::unavailable(refusal.to_string())
        }
        MemberRefusal::LevelTooLow => {
            Reason::Level.mark(ConnectError::failed_precondition(refusal.to_string()))
        }
        _ => ConnectError::failed_precondition(refusal.to_string()),
    }
}

pub fn statuses(shared: &Shared, status: &Status) -> Vec<api::MemberStatus> {
    let in_touch = in_touch(status, &shared.config);
    let members = status
        .roster
        .members()
        .map(|(replica, member)| api::MemberStatus {
            member: member.0.into(),
            replica: replica.0.into(),
            retired: status.roster.is_retired(member),
            peer_address: shared.peers.get(member).unwrap_or_default(),
            whole: status.whole_standbys.contains(member),
            key_position: status.key_entries.get(&member).map_or(0, |it| it.0),
            in_touch: in_touch.contains(replica),
            machine: encode_machine(status.machines.get(member)),
            ..Default::default()
        });
    members.collect()
}
