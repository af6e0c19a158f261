//! Which machine each member of a cluster is. See `docs/design/start-up.md#machines`.
//!
//! A member is one machine for as long as its incarnation lasts. So an entry of [`Machines`] never
//! changes, and two tables of one cluster can differ only in how much they list.

use std::fmt;
use std::io;
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, MemberId, ReplicaId, Roster};

/// The identity of one state volume, which a copy of its files does not share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct MachineId(NonZeroU64);

impl MachineId {
    /// The ID that is the digest of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(NonZeroU64::new(Hash::of(bytes).short()).unwrap_or(NonZeroU64::MAX))
    }

    /// The ID as a number, which is never 0.
    pub fn get(self) -> u64 {
        self.0.get()
    }
}

impl fmt::Display for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::str::FromStr for MachineId {
    type Err = &'static str;

    /// The reverse of `Display`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().and_then(NonZeroU64::new);
        let number = number.filter(|_| text.len() == 16);
        number
            .map(Self)
            .ok_or("a machine ID is 16 hexadecimal digits")
    }
}

/// The machines of some members of one incarnation, in order of members. `N` is how many it can list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Machines<const N: usize = { ReplicaId::LIMIT as usize }> {
    incarnation: u64,
    members: [MemberId; N],
    /// The machine of each of `members`. The unused places come last.
    ids: [Option<MachineId>; N],
}

impl<const N: usize> Machines<N> {
    /// A table that lists nobody.
    pub fn none(incarnation: u64) -> Self {
        Self {
            incarnation,
            members: [ReplicaId(0); N],
            ids: [None; N],
        }
    }

    /// The incarnation that the table belongs to. It means nothing in any other.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Each member that is listed, with its machine.
    pub fn iter(&self) -> impl Iterator<Item = (MemberId, MachineId)> + Clone + '_ {
        let all = self.members.iter().zip(&self.ids);
        all.map_while(|(&member, &id)| Some((member, id?)))
    }

    /// How many members are listed.
    pub fn len(&self) -> usize {
        self.iter().count()
    }

    /// Whether no member is listed.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// A member's machine, if it is listed.
    pub fn get(&self, member: MemberId) -> Option<MachineId> {
        self.iter().find(|it| it.0 == member).map(|it| it.1)
    }

    /// Lists a member. Returns false, and changes nothing, if it is listed already or the table is full.
    pub fn insert(&mut self, member: MemberId, id: MachineId) -> bool {
        let len = self.len();
        if len == N || member.0 >= Roster::MEMBER_LIMIT || self.get(member).is_some() {
            return false;
        }
        let place = self.iter().take_while(|it| it.0 < member).count();
        self.members[len] = member;
        self.ids[len] = Some(id);
        self.members[place..=len].rotate_right(1);
        self.ids[place..=len].rotate_right(1);
        true
    }

    /// Keeps only the members that pass a test.
    pub fn retain(&mut self, keeps: impl Fn(MemberId) -> bool) {
        if !self.iter().all(|it| keeps(it.0)) {
            let earlier = std::mem::replace(self, Self::none(self.incarnation));
            self.extend(earlier.iter().filter(|it| keeps(it.0)));
        }
    }

    /// A member that the two tables put on different machines, if there is one.
    pub fn conflict<const M: usize>(&self, other: &Machines<M>) -> Option<MemberId> {
        let differs = |&(member, id): &_| other.get(member).is_some_and(|it| it != id);
        self.iter().find(differs).map(|it| it.0)
    }
}

impl<const N: usize> Extend<(MemberId, MachineId)> for Machines<N> {
    /// Lists each member that [`insert`](Self::insert) takes.
    fn extend<I: IntoIterator<Item = (MemberId, MachineId)>>(&mut self, entries: I) {
        for (member, id) in entries {
            self.insert(member, id);
        }
    }
}

impl<const N: usize> fmt::Debug for Machines<N> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.iter().map(|(member, id)| (member.0, id));
        f.debug_map().entries(entries).finish()
    }
}

impl<const N: usize> BorshSerialize for Machines<N> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.incarnation, self.len() as u8).serialize(writer)?;
        self.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl<const N: usize> BorshDeserialize for Machines<N> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (incarnation, len) = <(u64, u8)>::deserialize_reader(reader)?;
        let mut table = Self::none(incarnation);
        for _ in 0..len {
            let (member, id) = BorshDeserialize::deserialize_reader(reader)?;
            let is_in_order = table.iter().all(|it| it.0 < member);
            if !is_in_order || !table.insert(member, id) {
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(entries: &[(u8, u8)]) -> Machines<3> {
        let mut table = Machines::none(7);
        let entries = entries.iter();
        table.extend(entries.map(|it| (ReplicaId(it.0), MachineId::of(&[it.1]))));
        table
    }

    #[test]
    fn a_member_keeps_its_first_machine() {
        let full = table(&[(9, 1), (2, 2), (9, 3), (200, 4), (5, 5), (6, 6)]);
        assert_eq!(full, table(&[(2, 2), (5, 5), (9, 1)]));
        assert_eq!(full.conflict(&table(&[(2, 2), (6, 6)])), None);
        assert_eq!(full.conflict(&table(&[(9, 3)])), Some(ReplicaId(9)));
    }

    #[test]
    fn a_table_has_only_one_encoding() {
        let two = table(&[(2, 2), (5, 5)]);
        let bytes = borsh::to_vec(&two).unwrap();
        assert_eq!(borsh::from_slice::<Machines<3>>(&bytes).unwrap(), two);
        assert!(borsh::from_slice::<Machines<1>>(&bytes).is_err());
        let swapped = [&bytes[..9], &bytes[18..], &bytes[9..18]].concat();
        assert!(borsh::from_slice::<Machines<3>>(&swapped).is_err());
    }

    #[test]
    fn an_id_is_read_as_it_is_shown() {
        let id = MachineId::of(b"machine");
        assert_eq!(id.to_string().parse(), Ok(id));
        assert!(id.to_string()[1..].parse::<MachineId>().is_err());
    }
}
