//! Where the primary has put a frontend's writes, so that a frontend far from it can answer from
//! its own state machine.
//!
//! A batch is known by its hash, so a placing can be late, lost or from a dead view and do no harm.
//! The primary answers as well, a round trip later, and the first answer counts.

use std::collections::VecDeque;

use mendlog_base::Head;
use mendlog_state::{Receipt, RequestResult};

use crate::config::MAX_TRACKED_BATCHES;
use crate::message::{CallId, SlotList};

#[derive(Default)]
pub(super) struct BatchSlots(VecDeque<(Head, SlotList)>);

impl BatchSlots {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, head: Head, places: SlotList) {
        while self
            .0
            .pop_back_if(|(last, _)| last.blocks >= head.blocks)
            .is_some()
        {}
        if self.0.len() == MAX_TRACKED_BATCHES {
            self.0.pop_front();
        }
        self.0.push_back((head, places));
    }

    /// The answers that a batch has brought. One that was a repeat is left for the primary to look
    /// up.
    pub fn conclude(&mut self, head: Head, verdicts: &[RequestResult]) -> Vec<(CallId, Receipt)> {
        let mut answers = Vec::new();
        while let Some((placed, places)) = self
            .0
            .pop_front_if(|(placed, _)| placed.blocks <= head.blocks)
        {
            for (nth, call) in places.into_iter().filter(|_| placed == head) {
                if let Some(RequestResult::Ran(receipt)) = verdicts.get(nth as usize) {
                    answers.push((call, receipt.clone()));
                }
            }
        }
        answers
    }
}
