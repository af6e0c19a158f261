//! The cluster's members, as the log records them from level 4.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{
    Addresses, MachineId, Machines, MemberId, MemberSet, Position, ReplicaId, Roster,
};

use crate::StoreName;

/// The host and port at which a member listens for its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberAddress(StoreName);

impl MemberAddress {
    /// Returns `None` if the text is too long for a log entry.
    pub fn new(text: &str) -> Option<Self> {
        StoreName::exact(text).map(Self)
    }

    /// The address as text. It is empty in a control that forgets an address.
    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }

    /// Whether it is `HOST:PORT`, or empty.
    pub fn is_well_formed(&self) -> bool {
        let is_host = |it: char| it.is_ascii_alphanumeric() || "-_.:[]%".contains(it);
        match self.as_str().rsplit_once(':') {
            Some((host, port)) => {
                !host.is_empty()
                    && host.chars().all(is_host)
                    && port.parse().is_ok_and(|it: u16| it > 0)
            }
            None => self.as_str().is_empty(),
        }
    }
}

/// The public key with which a member that has taken a seat signs receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberKey {
    /// The member.
    pub member: MemberId,
    /// Its seat, after which the key is named.
    pub replica: ReplicaId,
    /// The incarnation in which it has that seat.
    pub incarnation: u64,
    /// The Ed25519 key.
    pub key: [u8; 32],
}

/// The machines that one entry lists. That is enough for a cold start of the largest cluster.
pub type NewMachines = Machines<9>;

/// All that the log says about the members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Members {
    /// The last roster that was logged.
    pub roster: Option<Roster>,
    /// Where the members listen. They outlast a restore, because a recovery keeps its members.
    pub addresses: Arc<Addresses>,
    /// The entry that has each seated successor's [`MemberKey`].
    pub key_entries: BTreeMap<MemberId, Position>,
    /// The members' machines in the last incarnation that has logged any, from level 6.
    pub machines: Option<Machines>,
}

/// One member's part of a snapshot.
type Record = (MemberId, Option<String>, Option<Position>);

/// A machine's part of a snapshot: its member's number with [`MACHINE_FLAG`], the incarnation, and its ID.
type MachineRecord = (u8, u64, MachineId);

/// Tells the two kinds of record apart, since no member's number has this bit.
const MACHINE_FLAG: u8 = Roster::MEMBER_LIMIT;

impl Members {
    /// Returns false if the roster is out of date.
    pub(crate) fn set_roster(&mut self, roster: Roster) -> bool {
        let is_stale =
            |it: Roster| it.incarnation == roster.incarnation && it.serial >= roster.serial;
        let is_new = !self.roster.is_some_and(is_stale);
        if is_new {
            self.roster = Some(roster);
            let is_seated = |member| roster.place_of(member).is_some_and(|it| roster.is_seat(it));
            self.key_entries.retain(|&member, _| is_seated(member));
            let machines = self.machines.as_mut();
            if let Some(machines) = machines.filter(|it| it.incarnation() == roster.incarnation) {
                machines.retain(|member| !roster.is_removed(member));
            }
            self.machines.take_if(|it| it.is_empty());
        }
        is_new
    }

    /// Returns false, and changes nothing, if a member already has another machine in that incarnation.
    pub(crate) fn add_machines(&mut self, new: &NewMachines) -> bool {
        let incarnation = new.incarnation();
        let known = self.machines.filter(|it| it.incarnation() == incarnation);
        let mut machines = known.unwrap_or(Machines::none(incarnation));
        let is_consistent = machines.conflict(new).is_none();
        if is_consistent {
            machines.extend(new.iter());
            self.machines = Some(machines);
        }
        is_consistent
    }

    pub(crate) fn set_address(&mut self, member: MemberId, address: MemberAddress) {
        let addresses = Arc::make_mut(&mut self.addresses);
        addresses.revision += 1;
        match address.as_str() {
            "" => addresses.by_member.remove(&member),
            address => addresses.by_member.insert(member, address.to_owned()),
        };
    }

    /// Returns false unless the member has been given that seat, and has no key in the log yet. So
    /// the operator's certificate alone cannot make banks trust a majority of new keys.
    pub(crate) fn add_key(&mut self, position: Position, key: MemberKey) -> bool {
        let is_successor = |it: Roster| {
            it.incarnation == key.incarnation
                && it.is_seat(key.replica)
                && it.holder(key.replica) == Some(key.member)
                && key.member != key.replica
        };
        let is_new =
            self.roster.is_some_and(is_successor) && !self.key_entries.contains_key(&key.member);
        if is_new {
            self.key_entries.insert(key.member, position);
        }
        is_new
    }

    /// Appends a header, one record for each member that has an address or a key, and one for each machine.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let addresses = &self.addresses.by_member;
        let members: MemberSet = addresses
            .keys()
            .chain(self.key_entries.keys())
            .copied()
            .collect();
        let machines = self.machines.unwrap_or(Machines::none(0));
        let records = (members.len() + machines.len()) as u8;
        let header = (self.roster, self.addresses.revision, records);
        header.serialize(out).expect("a Vec takes any write");
        for member in members.iter() {
            let record = (
                member,
                addresses.get(&member),
                self.key_entries.get(&member),
            );
            record.serialize(out).expect("a Vec takes any write");
        }
        for (member, id) in machines.iter() {
            let record: MachineRecord = (member.0 | MACHINE_FLAG, machines.incarnation(), id);
            record.serialize(out).expect("a Vec takes any write");
        }
    }

    /// Reads the header, and returns how many records follow.
    pub(crate) fn take_header(&mut self, bytes: &mut &[u8]) -> Option<u8> {
        let records;
        let revision = &mut Arc::make_mut(&mut self.addresses).revision;
        (self.roster, *revision, records) = BorshDeserialize::deserialize(bytes).ok()?;
        self.roster.is_none_or(|it| it.is_sane()).then_some(records)
    }

    pub(crate) fn take_record(&mut self, bytes: &mut &[u8]) -> Option<()> {
        if bytes.first()? & MACHINE_FLAG != 0 {
            let (number, incarnation, id) = MachineRecord::deserialize(bytes).ok()?;
            let machines = self.machines.get_or_insert(Machines::none(incarnation));
            let is_new = machines.insert(ReplicaId(number & !MACHINE_FLAG), id);
            return (is_new && machines.incarnation() == incarnation).then_some(());
        }
        let (member, address, key_entry) = Record::deserialize(bytes).ok()?;
        let addresses = &mut Arc::make_mut(&mut self.addresses).by_member;
        addresses.extend(address.map(|it| (member, it)));
        self.key_entries.extend(key_entry.map(|it| (member, it)));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(member: u8, replica: u8, incarnation: u64) -> MemberKey {
        MemberKey {
            member: ReplicaId(member),
            replica: ReplicaId(replica),
            incarnation,
            key: [1; 32],
        }
    }

    /// Member 6 has replaced member 2.
    fn replaced() -> Members {
        let roster = Roster::founders(6, 0).with_standby().unwrap();
        let vacated = roster.vacated(&[(ReplicaId(2), ReplicaId(6))]).unwrap();
        let mut members = Members::default();
        assert!(members.set_roster(vacated.seated().unwrap()) && !members.set_roster(vacated));
        members
    }

    #[test]
    fn only_a_successor_gets_a_key_and_only_once() {
        let mut members = replaced();
        let keys = [
            key(1, 1, 0),
            key(2, 7, 0),
            key(6, 3, 0),
            key(6, 2, 9),
            key(6, 2, 0),
            key(6, 2, 0),
        ];
        assert_eq!(
            keys.map(|it| members.add_key(Position(5), it)),
            [false, false, false, false, true, false]
        );
        assert!(members.set_roster(Roster::founders(6, 9).with_standby().unwrap()));
        assert!(members.key_entries.is_empty());
    }

    fn machine(incarnation: u64, member: u8, name: &str) -> NewMachines {
        let mut new = Machines::none(incarnation);
        new.insert(ReplicaId(member), MachineId::of(name.as_bytes()));
        new
    }

    #[test]
    fn a_member_has_one_machine_until_it_is_removed_or_the_incarnation_ends() {
        let mut members = replaced();
        let listed = |it: &Members| it.machines.map(|it| it.len());
        let entries = [(2, "a"), (2, "b"), (6, "c"), (2, "a")];
        let outcomes = entries.map(|it| members.add_machines(&machine(0, it.0, it.1)));
        assert_eq!(outcomes, [true, false, true, true]);
        assert_eq!(listed(&members), Some(2));

        members.set_roster(members.roster.unwrap().without(ReplicaId(2)).unwrap());
        assert_eq!(listed(&members), Some(1));
        assert!(members.add_machines(&machine(9, 6, "d")));
        assert_eq!(listed(&members), Some(1));
    }

    #[test]
    fn a_snapshot_keeps_the_members() {
        let mut members = replaced();
        members.add_key(Position(5), key(6, 2, 0));
        members.add_machines(&machine(0, 6, "a"));
        members.add_machines(&machine(0, 127, "b"));
        members.set_address(ReplicaId(127), MemberAddress::new("g:7500").unwrap());
        let mut bytes = Vec::new();
        members.encode(&mut bytes);

        let (mut read, mut rest) = (Members::default(), &bytes[..]);
        for _ in 0..read.take_header(&mut rest).unwrap() {
            read.take_record(&mut rest).unwrap();
        }
        assert_eq!((read, rest.len()), (members, 0));
    }
}
