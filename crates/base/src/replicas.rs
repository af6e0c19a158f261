//! Replicas and views.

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

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Some of a cluster's replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaSet(u16);

impl ReplicaSet {
    pub const NONE: Self = Self(0);

    pub fn all(replicas: u8) -> Self {
        Self(((1u32 << replicas) - 1) as u16)
    }

    pub fn with(self, replica: ReplicaId) -> Self {
        Self(self.0 | 1 << replica.0)
    }

    pub fn without(self, replica: ReplicaId) -> Self {
        Self(self.0 & !(1 << replica.0))
    }

    pub fn minus(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn insert(&mut self, replica: ReplicaId) {
        *self = self.with(replica);
    }

    pub fn contains(self, replica: ReplicaId) -> bool {
        replica.0 < ReplicaId::LIMIT && self.0 >> replica.0 & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn iter(self) -> impl Iterator<Item = ReplicaId> + Clone {
        // A set from a peer may have bits that stand for no replica.
        let mut rest = self.0 & Self::all(ReplicaId::LIMIT).0;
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

/// One primary's term of office. View 0 is never started.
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
