//! The order of a seat's keys in a list, whose last is the current one.
//!
//! A proof shows that a key was current at some position, but not that it still is. So a list also
//! says, in comments that other readers skip, at which position a key is known to have been current.

use std::collections::BTreeMap;
use std::fmt;

use crate::PublicKey;

/// Keys in their order, and the latest position at which each was current, if that is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct KeyOrder {
    pub keys: Vec<PublicKey>,
    /// By the key's ID.
    positions: BTreeMap<u32, u64>,
}

impl KeyOrder {
    /// `comments` are the list's lines that are no keys.
    pub fn new<'a>(keys: Vec<PublicKey>, comments: impl IntoIterator<Item = &'a str>) -> Self {
        let mut positions = BTreeMap::new();
        for (id, position) in comments.into_iter().filter_map(parse_comment) {
            if keys.iter().any(|key| id_of(key) == id) {
                let known = positions.entry(id).or_default();
                *known = position.max(*known);
            }
        }
        Self { keys, positions }
    }

    /// The latest position at which `key` was current, or 0 if none is known.
    pub fn position_of(&self, key: &PublicKey) -> u64 {
        self.positions.get(&id_of(key)).copied().unwrap_or(0)
    }

    /// Records that `key` was current at `position`. A new key goes before its seat's later keys. A
    /// listed key moves only to pass those that are known to be earlier.
    pub fn insert(&mut self, key: PublicKey, position: u64) {
        let position = position.max(self.position_of(&key));
        self.positions.insert(id_of(&key), position);
        let of_seat = |it: &PublicKey| {
            if it.name == key.name {
                self.position_of(it)
            } else {
                0
            }
        };
        match self.keys.iter().rposition(|it| *it == key) {
            None => {
                let later = self.keys.iter().position(|it| of_seat(it) > position);
                self.keys.insert(later.unwrap_or(self.keys.len()), key);
            }
            Some(at) => {
                let earlier = self
                    .keys
                    .iter()
                    .rposition(|it| (1..position).contains(&of_seat(it)));
                self.keys[at..=earlier.unwrap_or(0).max(at)].rotate_left(1);
            }
        }
    }
}

fn id_of(key: &PublicKey) -> u32 {
    u32::from_be_bytes(key.id())
}

fn comment(id: u32, position: u64) -> String {
    format!("# key {id:08x} was current at position {position}")
}

fn parse_comment(line: &str) -> Option<(u32, u64)> {
    let (id, position) = line
        .strip_prefix("# key ")?
        .split_once(" was current at position ")?;
    let id = u32::from_str_radix(id, 16).ok()?;
    let position = position.parse().ok().filter(|&it| it < 1 << 63)?;
    (comment(id, position) == line).then_some((id, position))
}

impl PublicKey {
    /// The comment with which a list says that this key was its seat's current one at `position`.
    pub fn position_comment(&self, position: u64) -> String {
        comment(id_of(self), position)
    }
}

impl fmt::Display for KeyOrder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.keys.iter().try_for_each(|key| writeln!(f, "{key}"))?;
        let mut positions = self.positions.iter();
        positions.try_for_each(|(&id, &position)| writeln!(f, "{}", comment(id, position)))
    }
}
