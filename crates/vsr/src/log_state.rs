//! What the protocol needs to know of this replica's own disk and log.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, View};

/// The protocol's part of the superblock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HardState {
    /// The highest view promised or followed.
    pub view: View,
    /// The latest view whose starting log this replica has wholly held.
    pub log_view: View,
    /// Rule 2: this disk was found blank or unable to vouch for itself, and has not been confirmed
    /// since.
    pub empty: bool,
    /// Rule 14: it is empty only in that it has lost its head, which was at no more than this many
    /// blocks.
    pub ceiling: Option<u64>,
}

/// What the last flushed superblock says. Promises, reports and acks are made from this and from
/// nothing newer, which is rule 13.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Durable {
    pub hard_state: HardState,
    pub head: Head,
}

/// How much of a view's log this replica is known to hold intact.
#[derive(Clone, Copy, Debug)]
pub struct Matched {
    pub view: View,
    /// In memory, at least.
    pub head: Head,
    /// With its blocks flushed, though perhaps not yet its superblock.
    pub flushed: Head,
}

#[derive(Clone, Copy, Debug)]
pub struct LogState {
    pub durable: Durable,
    /// Nothing is on its way to the disk that would change `durable.head`.
    pub quiet: bool,
    pub commit: Head,
    /// For the view of the last [`Effect::InstallView`](crate::Effect::InstallView) carried out.
    pub matched: Option<Matched>,
    /// It holds a whole checkpoint, and has checked as much of its log as a replica must before it
    /// counts.
    pub checked: bool,
    /// It would make a poor primary just now, so others should stand first.
    pub unfit_to_lead: bool,
    /// It has just started, and is making progress in loading its state. It votes, but does not
    /// stand.
    pub loading: bool,
    /// Writes are stopped for a reason that no new view would cure.
    pub halted: bool,
}

impl LogState {
    pub(crate) fn matched_in(&self, view: View) -> Option<Matched> {
        self.matched.filter(|matched| matched.view == view)
    }

    /// How much of a view's log could be acknowledged: `None` until the view is durably installed.
    pub(crate) fn held_in(&self, view: View) -> Option<Head> {
        let matched = self
            .matched_in(view)
            .filter(|_| self.durable.hard_state.log_view == view)?;
        Some(matched.flushed.min(self.durable.head))
    }
}
