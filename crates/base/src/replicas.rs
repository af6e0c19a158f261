//! Replica numbers, sets of replicas, and view numbers.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A replica's number in its cluster, from 0.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ReplicaId(pub u8);

impl ReplicaId {
    /// The most replicas that a cluster can have.
    pub const LIMIT: u8 = 16;

    /// Returns the number as an index into a per-replica array.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of replicas, stored as a bitmap.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaSet(u16);

impl ReplicaSet {
    /// The empty set.
    pub const NONE: Self = Self(0);

    /// Returns the set of all members of a cluster of `replicas` replicas.
    pub fn all(replicas: u8) -> Self {
        Self(((1u32 << replicas) - 1) as u16)
    }

    /// Returns this set with `replica` added.
    pub fn with(self, replica: ReplicaId) -> Self {
        Self(self.0 | 1 << replica.0)
    }

    /// Returns this set with `replica` removed.
    pub fn without(self, replica: ReplicaId) -> Self {
        Self(self.0 & !(1 << replica.0))
    }

    /// Returns the members of this set that are not in `others`.
    pub fn minus(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    /// Returns the replicas that are in either set.
    pub fn union(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    /// Adds `replica` to the set.
    pub fn insert(&mut self, replica: ReplicaId) {
        *self = self.with(replica);
    }

    /// Returns whether `replica` is in the set. A number at or above [`ReplicaId::LIMIT`] never is.
    pub fn contains(self, replica: ReplicaId) -> bool {
        replica.0 < ReplicaId::LIMIT && self.0 >> replica.0 & 1 == 1
    }

    /// Returns the number of replicas in the set.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether the set has no members.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    /// Iterates over the members in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ReplicaId> + Clone {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let first = (rest != 0).then(|| ReplicaId(rest.trailing_zeros() as u8));
            rest &= rest.wrapping_sub(1);
            first
        })
    }
}

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(replicas: I) -> Self {
        replicas.into_iter().fold(Self::NONE, Self::with)
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set()
            .entries(self.iter().map(|replica| replica.0))
            .finish()
    }
}

/// A VSR view number (a term, in Raft). Each view has at most one primary. View 0 is never started.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct View(pub u64);

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
