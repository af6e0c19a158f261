//! Lets a test ask what a replica would say about itself, if it started on a disk.

use std::sync::Arc;

use mendlog_base::{Head, View};
use mendlog_store::Disk;

use super::{OpenError, Startup, recover};

/// What a replica that has just started believes about its own past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The highest view that it remembers promising.
    pub view: View,
    /// The log view that it reports.
    pub log_view: View,
    /// The head that it reports.
    pub head: Head,
    /// Whether it admits that it may have forgotten something, and so is empty or unsure.
    pub lost_state: bool,
    /// If it is unsure, the most blocks that it can have acknowledged.
    pub ceiling: Option<u64>,
}

impl Claim {
    /// Judges a disk exactly as `Replica::open` does. If the replica would
    /// first wait for unreadable sectors, this is what it starts with when it gives up on them.
    pub fn of(disk: &Arc<dyn Disk>, config: &Startup) -> Result<Self, OpenError> {
        let found = recover(disk, config)?;
        let hard_state = found.state.critical.hard_state;
        Ok(Self {
            view: hard_state.view,
            log_view: hard_state.log_view,
            head: found.state.head,
            lost_state: hard_state.lost_state,
            ceiling: hard_state.max_acked_blocks,
        })
    }
}
