//! An immutable list that stores a few items inline, without allocating.
//!
//! Most requests hold one transfer and get one outcome. Each such list is created on one thread and
//! dropped on another, which is the allocator's slowest path: it took a fifth of the primary's
//! processor time.

use std::io::{self, Read};
use std::ops::Deref;
use std::sync::Arc;

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::memory::{Line, prefetch_all};

/// An immutable list. Up to `N` items are stored inline; longer lists are reference-counted, so
/// clones are cheap. It has the same encoding as a `Vec`.
#[derive(Clone)]
pub struct Few<T, const N: usize>(Storage<T, N>);

#[derive(Clone)]
enum Storage<T, const N: usize> {
    InPlace(ArrayVec<T, N>),
    Shared(Arc<Vec<T>>),
}

impl<T, const N: usize> Few<T, N> {
    /// Starts bringing a shared list's header into the cache. Cloning, dropping and reading it all need that.
    #[inline]
    pub fn prefetch_header(&self) {
        if let Storage::Shared(items) = &self.0 {
            Line::of(Arc::as_ptr(items)).fetch();
        }
    }

    /// Starts bringing up to `count` of a shared list's first items into the cache. This waits for the header.
    #[inline]
    pub fn prefetch_items(&self, count: usize) {
        if let Storage::Shared(items) = &self.0 {
            prefetch_all(&items[..items.len().min(count)]);
        }
    }
}

impl<T, const N: usize> Deref for Few<T, N> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match &self.0 {
            Storage::InPlace(items) => items,
            Storage::Shared(items) => items,
        }
    }
}

impl<T: Clone, const N: usize> From<Vec<T>> for Few<T, N> {
    fn from(items: Vec<T>) -> Self {
        Self(
            ArrayVec::try_from(&items[..])
                .map_or_else(|_| Storage::Shared(items.into()), Storage::InPlace),
        )
    }
}

impl<T, const N: usize> FromIterator<T> for Few<T, N> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let items = items.into_iter();
        if items.size_hint().0 > N {
            return Self(Storage::Shared(Arc::new(items.collect())));
        }
        let mut items = items.fuse();
        let first: ArrayVec<T, N> = items.by_ref().take(N).collect();
        Self(match items.next() {
            None => Storage::InPlace(first),
            Some(next) => Storage::Shared(Arc::new(
                first.into_iter().chain([next]).chain(items).collect(),
            )),
        })
    }
}

impl<T: Eq, const N: usize> PartialEq for Few<T, N> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&**self, &**other) || **self == **other
    }
}

impl<T: Eq, const N: usize> Eq for Few<T, N> {}

impl<T: std::fmt::Debug, const N: usize> std::fmt::Debug for Few<T, N> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        (**self).fmt(f)
    }
}

impl<T: BorshSerialize, const N: usize> BorshSerialize for Few<T, N> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (**self).serialize(writer)
    }
}

impl<T: BorshDeserialize, const N: usize> BorshDeserialize for Few<T, N> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        if count as usize > N {
            let items = Vec::deserialize_reader(&mut (&count.to_le_bytes()[..]).chain(reader))?;
            return Ok(Self(Storage::Shared(items.into())));
        }
        let mut items = ArrayVec::new();
        for _ in 0..count {
            items.push(T::deserialize_reader(reader)?);
        }
        Ok(Self(Storage::InPlace(items)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_it_is_made_and_however_long_it_is_it_holds_and_encodes_what_a_vec_would() {
        for length in 0..8 {
            let items: Vec<u16> = (0..length).collect();
            let bytes = borsh::to_vec(&items).unwrap();
            let ways: [Few<u16, 3>; 3] = [
                items.clone().into(),
                (0..length).collect(),
                borsh::from_slice(&bytes).unwrap(),
            ];
            for few in ways {
                assert_eq!(*few, *items);
                assert_eq!(borsh::to_vec(&few).unwrap(), bytes);
                assert_eq!(matches!(few.0, Storage::InPlace(_)), length <= 3);
            }
            assert!(borsh::from_slice::<Few<u16, 3>>(&bytes[..bytes.len() - 1]).is_err());
        }
    }
}
