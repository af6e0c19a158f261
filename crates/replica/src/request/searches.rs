//! Remembers how far unfinished searches of the archive have come.
//!
//! A search stops when its call ends. If the caller sends the same query again, the search goes on
//! from here, so one that is too long for a single call still finishes. Forgetting a search is
//! always safe: it then starts from the beginning. Statements and look-ups of holds count as
//! searches here.

use std::collections::BTreeMap;

use mendlog_base::{Hash, Instant};
use mendlog_ledger::Caller;
use mendlog_state::{SearchProgress, SearchStep};

use crate::config::{MAX_SAVED_SEARCHES, SAVED_SEARCH_BYTES, SAVED_SEARCH_LIFETIME};

/// The unfinished searches of every caller.
#[derive(Default)]
pub(crate) struct SavedSearches {
    /// Each caller's searches, with the least recently advanced first. No list is empty.
    callers: BTreeMap<Caller, Vec<Saved>>,
    /// The sum of every search's [`SearchProgress::bytes`].
    bytes: usize,
    expire_at: Instant,
}

struct Saved {
    key: Hash,
    progress: SearchProgress,
    advanced_at: Instant,
}

impl SavedSearches {
    /// How far a search has come.
    pub fn progress(&self, caller: Caller, key: Hash) -> SearchProgress {
        let mut own = self.callers.get(&caller).into_iter().flatten();
        own.find(|saved| saved.key == key)
            .map(|saved| saved.progress.clone())
            .unwrap_or_default()
    }

    /// Records a step of a search. If memory is short, the caller that holds the most loses its
    /// searches first, so that one bank cannot keep another's from finishing.
    pub fn advance(&mut self, now: Instant, caller: Caller, key: Hash, step: SearchStep) {
        let mut progress = self.remove(caller, key).unwrap_or_default();
        progress.advance(step);
        self.bytes += progress.bytes();
        let own = self.callers.entry(caller).or_default();
        own.push(Saved {
            key,
            progress,
            advanced_at: now,
        });
        if own.len() > MAX_SAVED_SEARCHES {
            self.bytes -= own.remove(0).progress.bytes();
        }
        while self.bytes > SAVED_SEARCH_BYTES {
            let held = |own: &[Saved]| own.iter().map(|it| it.progress.bytes()).sum::<usize>();
            let largest = self.callers.iter().max_by_key(|(_, own)| held(own));
            let (&caller, own) = largest.expect("somebody holds the bytes");
            let oldest = own.iter().find(|saved| saved.progress.bytes() > 0);
            self.remove(caller, oldest.expect("it holds some").key);
        }
    }

    /// Forgets a search, and returns its progress.
    pub fn remove(&mut self, caller: Caller, key: Hash) -> Option<SearchProgress> {
        let own = self.callers.get_mut(&caller)?;
        let nth = own.iter().position(|saved| saved.key == key)?;
        let progress = own.remove(nth).progress;
        if own.is_empty() {
            self.callers.remove(&caller);
        }
        self.bytes -= progress.bytes();
        Some(progress)
    }

    /// Forgets the searches that nobody has asked for in a long time.
    pub fn expire(&mut self, now: Instant) {
        if now < self.expire_at {
            return;
        }
        self.expire_at = now + SAVED_SEARCH_LIFETIME / 10;
        self.callers.retain(|_, own| {
            let is_old = |saved: &mut Saved| now - saved.advanced_at >= SAVED_SEARCH_LIFETIME;
            for saved in own.extract_if(.., is_old) {
                self.bytes -= saved.progress.bytes();
            }
            !own.is_empty()
        });
    }
}
