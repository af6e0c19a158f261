//! Remembers how far unfinished searches of the archive have come.
//!
//! A search stops when its call ends. If the caller sends the same query again, the search goes on
//! from here, so one that is too long for a single call still finishes. Forgetting a search is
//! always safe: it then starts from the beginning. The memos of statements and other look-ups
//! are kept here too, but a caller's memos never push out its own searches.

use std::collections::BTreeMap;

use mendlog_base::{Hash, Instant};
use mendlog_ledger::Caller;
use mendlog_replica_api::config::{MAX_SAVED_SEARCHES, SAVED_SEARCH_BYTES, SAVED_SEARCH_LIFETIME};
use mendlog_state::{SearchProgress, SearchStep};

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
    is_memo: bool,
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
    /// searches first, so that one bank cannot keep another's from finishing. Its memos go before
    /// the rest.
    pub fn advance(&mut self, now: Instant, caller: Caller, key: Hash, step: SearchStep) {
        let mut progress = self.remove(caller, key).unwrap_or_default();
        let is_memo = step.is_memo();
        progress.advance(step);
        self.bytes += progress.bytes();
        let own = self.callers.entry(caller).or_default();
        own.push(Saved {
            key,
            is_memo,
            progress,
            advanced_at: now,
        });
        let alike = own.iter().rev().filter(|saved| saved.is_memo == is_memo);
        if let Some(oldest) = alike.map(|saved| saved.key).nth(MAX_SAVED_SEARCHES) {
            self.remove(caller, oldest);
        }
        while self.bytes > SAVED_SEARCH_BYTES {
            let held = |own: &[Saved]| own.iter().map(|it| it.progress.bytes()).sum::<usize>();
            let largest = self.callers.iter().max_by_key(|(_, own)| held(own));
            let (&caller, own) = largest.expect("somebody holds the bytes");
            let holding = own.iter().filter(|saved| saved.progress.bytes() > 0);
            let oldest = holding.min_by_key(|saved| !saved.is_memo);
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_base::Timestamp;
    use mendlog_ledger::{AccountId, TransferId};
    use mendlog_state::{Query, StateMachine};
    use mendlog_store::{Geometry, LedgerId, MemoryDisk, Store};

    use super::*;

    #[test]
    fn a_callers_unfinished_statements_do_not_push_out_its_search() {
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk, LedgerId(7), Geometry::default(), 0);
        let state_machine = StateMachine::open(&store, None, 1).finish().unwrap().reader;
        let caller = Caller::Operator;
        let search = Query::TransfersDuring {
            sender: None,
            ids: vec![TransferId(1)],
            times: Timestamp(0)..=Timestamp(1),
        };
        let statement = |limit| Query::Statement {
            account: AccountId(1),
            before: None,
            limit,
        };
        let mut saved = SavedSearches::default();
        let statements = (0..=MAX_SAVED_SEARCHES).map(statement);
        for query in [search.clone()].into_iter().chain(statements) {
            let (step, _) = state_machine.continue_search(caller, &query, &Default::default());
            saved.advance(
                Instant::default(),
                caller,
                query.search_key().unwrap(),
                step,
            );
        }

        let is_kept = [search, statement(0), statement(1)]
            .map(|query| saved.remove(caller, query.search_key().unwrap()).is_some());
        assert_eq!(is_kept, [true, false, true]);
    }
}
