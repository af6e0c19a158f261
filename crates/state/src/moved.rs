//! What a request's sweeps moved, as its answer says it.

use borsh::{BorshDeserialize, BorshSerialize};

/// The index in their request of some accepted sweeps, each with the amount that it moved, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moved(Box<[(u16, u64)]>);

impl Moved {
    /// Whether it lists no sweep.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What the item with this index moved, or 0 if it is not listed.
    pub fn get(&self, index: usize) -> u64 {
        let found = self.0.binary_search_by_key(&index, |it| it.0.into());
        found.map_or(0, |nth| self.0[nth].1)
    }
}

impl FromIterator<(usize, u64)> for Moved {
    fn from_iter<I: IntoIterator<Item = (usize, u64)>>(sweeps: I) -> Self {
        let narrow = |(index, amount): (usize, u64)| {
            (index.try_into().expect("a request has few items"), amount)
        };
        Self(sweeps.into_iter().map(narrow).collect())
    }
}
