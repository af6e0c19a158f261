//! The table of a client thread's calls that the replica has yet to answer.

use mendlog_replica::CallToken;

/// The number of low bits of a token that hold its slot index. Memory quotas keep the number of
/// open calls far below 2^`SLOT_BITS`.
const SLOT_BITS: u32 = 26;

/// The number of bits above those, which say whose table the token is from.
const TABLE_BITS: u32 = 9;

/// A slab of open calls. The most recently freed slot is reused first, so it is usually in the
/// processor's cache. A token's high bits are a serial number, so no token repeats for 2^29 calls.
pub struct Waiters<T> {
    slots: Vec<Option<(CallToken, T)>>,
    free: Vec<usize>,
    serial: u64,
    table: u64,
}

impl<T> Waiters<T> {
    /// An empty table, whose tokens name it by the number `table`.
    pub fn new(table: usize) -> Self {
        assert!(table < 1 << TABLE_BITS);
        Self {
            slots: Vec::new(),
            free: Vec::new(),
            serial: 0,
            table: table as u64,
        }
    }

    /// Stores a waiter, and returns the token for its call.
    pub fn insert(&mut self, waiter: T) -> CallToken {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        assert!(slot < 1 << SLOT_BITS, "too many calls are open");
        self.serial += 1;
        let token = CallToken((self.serial << TABLE_BITS | self.table) << SLOT_BITS | slot as u64);
        self.slots[slot] = Some((token, waiter));
        token
    }

    /// The waiter for `token`. `None` if its call has been answered already.
    pub fn get_mut(&mut self, token: CallToken) -> Option<&mut T> {
        let (owner, waiter) = self.slots.get_mut(slot_of(token))?.as_mut()?;
        (*owner == token).then_some(waiter)
    }

    /// Removes the waiter for `token`. `None` if its call has been answered already.
    pub fn remove(&mut self, token: CallToken) -> Option<T> {
        let slot = slot_of(token);
        let (_, waiter) = self
            .slots
            .get_mut(slot)?
            .take_if(|(owner, _)| *owner == token)?;
        self.free.push(slot);
        Some(waiter)
    }
}

/// The number of the table that issued `token`.
pub fn table_of(token: CallToken) -> usize {
    ((token.0 >> SLOT_BITS) % (1 << TABLE_BITS)) as usize
}

fn slot_of(token: CallToken) -> usize {
    (token.0 % (1 << SLOT_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_token_does_not_find_the_call_that_now_has_its_slot() {
        let mut waiters = Waiters::new(3);
        let first = waiters.insert("first");
        assert_eq!(waiters.remove(first), Some("first"));
        let second = waiters.insert("second");

        assert_eq!(slot_of(first), slot_of(second));
        assert_eq!(table_of(second), 3);
        assert_eq!(waiters.remove(first), None);
        assert_eq!(waiters.remove(second), Some("second"));
    }
}
