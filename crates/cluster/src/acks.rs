//! Judges whether the primary is getting this replica's durable acks.
//!
//! A backup applies the log from memory, so it can look up to date while its disk is dead or its
//! messages are lost. It then adds nothing to a quorum. Readiness and `mendlog status --wait` must
//! not count it, or the operator would stop a replica that the cluster cannot spare.

use mendlog_base::{Head, Instant};
use mendlog_replica_api::context::Context;
use mendlog_vsr::HardState;

/// Why the primary gets no durable acks from this replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AckFailure {
    /// Writes to the disk fail, or do not finish.
    DiskStalled,
    /// This replica hears the primary, but the primary does not hear it.
    Unheard,
}

/// What has reached the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Written {
    /// The end of the flushed log.
    pub log: Head,
    /// The head and the protocol's state in the flushed superblock.
    pub superblock: (Head, HardState),
}

/// Times the conditions that keep this replica's acks from the primary.
#[derive(Default)]
pub struct AckMonitor {
    /// While writes are waiting: what had been written when one last finished, and when that was.
    waiting: Option<(Written, Instant)>,
    unheard_since: Option<Instant>,
}

impl AckMonitor {
    /// Records what is on the disk, and whether more should be.
    pub fn observe_disk(&mut self, cx: &Context, written: Written, has_more_to_write: bool) {
        let unchanged = self.waiting.filter(|&(before, _)| before == written);
        self.waiting = has_more_to_write.then(|| unchanged.unwrap_or((written, cx.now)));
    }

    /// Records whether the primary's gossip says that it does not hear this replica.
    pub fn observe_primary(&mut self, cx: &Context, is_unheard: bool) {
        self.unheard_since = is_unheard.then(|| self.unheard_since.unwrap_or(cx.now));
    }

    /// The failure that has lasted too long to be a passing stall, if any has.
    pub fn failure(&self, cx: &Context) -> Option<AckFailure> {
        let has_lasted = |since: Instant| cx.now - since > cx.tuning.ack_trouble_delay();
        if self.waiting.is_some_and(|(_, since)| has_lasted(since)) {
            Some(AckFailure::DiskStalled)
        } else if self.unheard_since.is_some_and(has_lasted) {
            Some(AckFailure::Unheard)
        } else {
            None
        }
    }
}
