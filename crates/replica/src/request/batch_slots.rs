//! Remembers where in each batch the primary has put this frontend's writes. A frontend far from
//! the primary can then answer from its own state machine, a round trip sooner.
//!
//! A batch is identified by its hash, so a notice that is late, lost or from an old view does no
//! harm. The primary answers as well, and the first answer is used.

use std::collections::VecDeque;

use mendlog_base::Head;
use mendlog_state::{Receipt, RequestResult};

use crate::config::MAX_TRACKED_BATCHES;
use crate::message::{CallId, SlotList};

/// The announced batches that have not been applied yet, oldest first.
#[derive(Default)]
pub(super) struct BatchSlots(VecDeque<(Head, SlotList)>);

impl BatchSlots {
    /// Whether no batch is awaited.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records a batch. It replaces any announced batches that are not before it, since those were
    /// from an earlier view.
    pub fn add(&mut self, head: Head, slots: SlotList) {
        while self
            .0
            .pop_back_if(|(last, _)| last.blocks >= head.blocks)
            .is_some()
        {}
        if self.0.len() == MAX_TRACKED_BATCHES {
            self.0.pop_front();
        }
        self.0.push_back((head, slots));
    }

    /// The answers that an applied batch gives. A request that was a retry is left for the primary
    /// to look up.
    pub fn conclude(&mut self, head: Head, results: &[RequestResult]) -> Vec<(CallId, Receipt)> {
        let mut answers = Vec::new();
        while let Some((placed, slots)) = self
            .0
            .pop_front_if(|(placed, _)| placed.blocks <= head.blocks)
        {
            for (nth, call) in slots.into_iter().filter(|_| placed == head) {
                if let Some(RequestResult::Ran(receipt)) = results.get(nth as usize) {
                    answers.push((call, receipt.clone()));
                }
            }
        }
        answers
    }
}
