//! Lets another thread claim batches' transfer IDs while earlier batches are still being applied.
//!
//! An early claim is a guess that the batch will claim just what resolving listed. That fails if a
//! request turns out to be repeated, or a claim must wait for its request's turn. Applying checks the
//! guess, and after a wrong one it takes back every early claim. So no result depends on them.
//! Readers ignore them too, as they do any position that has not been applied.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_store::Batch;

use crate::index::{Key, Memtable};

/// A batch's keys, each with the position of its entry. A list that is shared never changes.
pub(crate) type Claims = Arc<Vec<(Key, Position)>>;

/// The early claims in one segment's memtable.
pub(crate) struct EarlyClaims {
    /// The first block of the one batch that may claim early now.
    next: Option<u64>,
    /// The batches that have claimed and have not been applied, in order.
    made: VecDeque<Made>,
    /// Taking claims back is slow, so after one wrong guess the segment has no more.
    has_failed: bool,
}

struct Made {
    claims: Claims,
    /// The positions whose keys had other owners.
    lost: Vec<Position>,
    /// How many keys the memtable had before.
    mark: usize,
}

impl EarlyClaims {
    /// Starts a segment whose first block is `start`.
    pub fn new(start: u64) -> Self {
        Self {
            next: Some(start),
            made: VecDeque::new(),
            has_failed: false,
        }
    }

    /// Whether all the claims before those of `batch` have been made, and its own have not.
    pub fn is_next(&self, batch: &Batch) -> bool {
        self.next == Some(batch.start())
    }

    /// Makes the claims of the batch that [is next](Self::is_next).
    pub fn make(&mut self, memtable: &mut Memtable, batch: &Batch, claims: &Claims) {
        let mark = memtable.len();
        self.made.push_back(Made {
            claims: claims.clone(),
            lost: memtable.claim_all(claims),
            mark,
        });
        self.next = Some(batch.head().blocks);
    }

    /// If the batch that is being applied has made just these claims, returns those that it lost.
    pub fn confirm(&mut self, claims: &Claims) -> Option<Vec<Position>> {
        let made = self.made.pop_front_if(|it| Arc::ptr_eq(&it.claims, claims));
        Some(made?.lost)
    }

    /// Makes the claims of the batch that is being applied, which were not [confirmed](Self::confirm).
    /// `are_all` is false if the batch will claim more transfer IDs as it runs.
    pub fn make_in_turn(
        &mut self,
        memtable: &mut Memtable,
        batch: &Batch,
        claims: &Claims,
        are_all: bool,
    ) -> Vec<Position> {
        if let Some(first) = self.made.drain(..).next() {
            memtable.take_back(first.mark, batch.stamp().first);
            self.has_failed = true;
        }
        self.next = (are_all && !self.has_failed).then_some(batch.head().blocks);
        memtable.claim_all(claims)
    }
}
