//! The table of calls that the replica has yet to answer, indexed by [`CallToken`].

use mendlog_replica::CallToken;

/// The number of low bits of a token that hold its slot index. Memory quotas keep the number of
/// open calls far below 2^`SLOT_BITS`.
const SLOT_BITS: u32 = 26;

/// A slab of open calls. The most recently freed slot is reused first, so it is usually in the
/// processor's cache. A token's high bits are a serial number, so no token repeats for 2^38 calls.
pub struct Waiters<T> {
    slots: Vec<Option<(CallToken, T)>>,
    free: Vec<usize>,
    serial: u64,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            free: Vec::new(),
            serial: 0,
        }
    }
}

impl<T> Waiters<T> {
    /// Stores a waiter, and returns the token for its call.
    pub fn insert(&mut self, waiter: T) -> CallToken {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        assert!(slot < 1 << SLOT_BITS, "too many calls are open");
        self.serial += 1;
        let token = CallToken(self.serial << SLOT_BITS | slot as u64);
        self.slots[slot] = Some((token, waiter));
        token
    }

    /// The waiter for `token`. `None` if its call has been answered.
    pub fn get(&self, token: CallToken) -> Option<&T> {
        let (owner, waiter) = self.slots.get(slot_of(token))?.as_ref()?;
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

fn slot_of(token: CallToken) -> usize {
    (token.0 % (1 << SLOT_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_token_does_not_find_the_call_that_now_has_its_slot() {
        let mut waiters = Waiters::default();
        let first = waiters.insert("first");
        assert_eq!(waiters.remove(first), Some("first"));
        let second = waiters.insert("second");

        assert_eq!(slot_of(first), slot_of(second));
        assert_eq!(waiters.get(first), None);
        assert_eq!(waiters.remove(first), None);
        assert_eq!(waiters.remove(second), Some("second"));
    }
}
