//! Remembers where in each batch the primary has put this frontend's writes. A replica far from the
//! primary can then answer its callers from its own state machine, a round trip sooner.
//!
//! The primary's notice identifies the batch by its hash, so a notice that is late, lost or from an
//! old view does no harm. The primary also sends its own answers, and whichever answer is ready
//! first is used.

use std::collections::VecDeque;

use mendlog_base::Head;
use mendlog_replica_api::config::MAX_TRACKED_BATCHES;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, SlotList};

use super::{ByFrontend, Origin};

/// On the primary, tells each other frontend which requests of the batch that ends at `head` are its own.
pub(super) fn announce(cx: &mut Context, head: Head, origins: &[Origin]) {
    let mut frontends = ByFrontend::default();
    for (nth, &origin) in (0..).zip(origins) {
        if origin.replica != cx.me {
            frontends.push(origin, (nth, origin.call));
        }
    }
    for (replica, frontend, slots) in frontends.0 {
        cx.send(
            replica,
            Body::BatchSlots {
                frontend,
                head,
                slots,
            },
        );
    }
}

/// The unapplied batches that the primary has said contain this frontend's writes, oldest first.
#[derive(Default)]
pub(super) struct BatchSlots(VecDeque<(Head, SlotList)>);

impl BatchSlots {
    /// Whether no batch that is known to contain this frontend's writes is waiting to be applied.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records where this frontend's writes are in the batch that ends at `head`. Any recorded
    /// batch that ends at or after `head` is dropped, since it must be from an earlier view.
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

    /// Returns this frontend's writes in the batch that ends at `head`, which has just been applied.
    /// Earlier batches are forgotten.
    pub fn take(&mut self, head: Head) -> SlotList {
        let mut taken = SlotList::new();
        while let Some((placed, slots)) = self
            .0
            .pop_front_if(|(placed, _)| placed.blocks <= head.blocks)
        {
            if placed == head {
                taken = slots;
            }
        }
        taken
    }
}
