//! Where the primary has put a door's writes, so that a door far from it can answer from its own books.
//!
//! A batch is known by its hash, so a placing can be late, lost or from a dead view and do no harm. The
//! primary answers as well, a round trip later, and the first answer counts.

use std::collections::VecDeque;

use mendlog_base::Head;
use mendlog_books::{Receipt, Verdict};

use super::CallId;

/// A door whose books are this many batches behind is better answered by the primary.
const MOST_BATCHES: usize = 256;

/// For some of a batch's requests: which it is, and the call that waits for it.
pub(crate) type Places = Vec<(u32, CallId)>;

#[derive(Default)]
pub(super) struct Placings(VecDeque<(Head, Places)>);

impl Placings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, head: Head, places: Places) {
        while self.0.pop_back_if(|(last, _)| last.blocks >= head.blocks).is_some() {}
        if self.0.len() == MOST_BATCHES {
            self.0.pop_front();
        }
        self.0.push_back((head, places));
    }

    /// The answers that a batch has brought. One that was a repeat is left for the primary to look up.
    pub fn conclude(&mut self, head: Head, verdicts: &[Verdict]) -> Vec<(CallId, Receipt)> {
        let mut answers = Vec::new();
        while let Some((placed, places)) = self.0.pop_front_if(|(placed, _)| placed.blocks <= head.blocks) {
            for (nth, call) in places.into_iter().filter(|_| placed == head) {
                if let Some(Verdict::Ran(receipt)) = verdicts.get(nth as usize) {
                    answers.push((call, receipt.clone()));
                }
            }
        }
        answers
    }
}
