//! What the caller tells the protocol about this replica's log and superblock. The superblock is
//! the small record, stored in several copies on each disk, that holds the [`HardState`] and the
//! head of the log.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, View};

/// The protocol state that must survive a restart. The caller stores it in the superblock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HardState {
    /// The highest view that this replica has promised or followed.
    pub view: View,
    /// The latest view that this replica has installed, by storing the whole log that the view
    /// started from. The VSR paper calls it the last normal view.
    pub log_view: View,
    /// Whether the disk was blank or had lost its superblock, and the replica has not caught up
    /// since (rule 2).
    pub lost_state: bool,
    /// An upper bound on how many log blocks the replica may have acked (rule 14). It is set when
    /// the replica has lost only its newest superblock, and with it the exact head of its log.
    /// `lost_state` is then true as well.
    pub max_acked_blocks: Option<u64>,
    /// The starting log of the latest view that this replica has joined without room to install it.
    /// The caller stores it apart from the other fields.
    #[borsh(skip)]
    pub vouched: Option<Vouched>,
}

impl HardState {
    /// The log that this replica reports in place of its own, if there is one.
    pub fn vouched_log(&self) -> Option<Vouched> {
        self.vouched.filter(|it| it.view > self.log_view)
    }

    /// How much of that log is known to be committed.
    pub fn vouched_commit(&self) -> Head {
        self.vouched_log().map_or(Head::GENESIS, |it| it.commit)
    }
}

/// A view's starting log that a replica with a full disk has acked, although its own log is
/// shorter. The replica stores the uncommitted end of that log elsewhere, and reports the log in
/// view changes as if it had installed the view. It lacks only blocks that were already committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouched {
    /// The view.
    pub view: View,
    /// The log that the view started from.
    pub head: Head,
    /// How much of that log the replica has been told is committed (rule 17). The caller stores it
    /// apart from the other fields.
    #[borsh(skip)]
    pub commit: Head,
}

/// A log whose last block an empty replica has found on its disk. The replica does not take it for
/// its own log, but reports it, since it may hold the only copy of an acknowledged entry (rule 3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remnant {
    /// The view in which the last block was written.
    pub log_view: View,
    /// The end of the log.
    pub head: Head,
}

impl Remnant {
    /// The key by which logs are compared (rule 8).
    pub fn rank(self) -> (View, u64) {
        (self.log_view, self.head.blocks)
    }
}

/// What the last flushed superblock says. Promises, reports and acks are based only on this state
/// (rule 13).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Durable {
    /// The flushed hard state.
    pub hard_state: HardState,
    /// The end of the flushed log.
    pub head: Head,
    /// How many blocks are recorded as committed, in the log or in one that the replica vouches for.
    pub recorded: u64,
}

impl Durable {
    /// The log view and head that this replica answers for: its own, or those it has vouched for.
    pub fn reported(&self) -> (View, Head) {
        match self.hard_state.vouched_log() {
            Some(Vouched { view, head, .. }) => (view, head),
            None => (self.hard_state.log_view, self.head),
        }
    }
}

/// The prefix of this replica's log that is known to be intact, and the same as a view's log.
#[derive(Clone, Copy, Debug)]
pub struct Matched {
    /// The view whose log the prefix matches.
    pub view: View,
    /// The end of the prefix, which may still be only in memory.
    pub head: Head,
    /// How much of the prefix is flushed. The superblock may not record it yet.
    pub flushed: Head,
}

/// The state of this replica's log, which the caller passes to each
/// [`Node::poll`](crate::Node::poll) and [`Node::receive`](crate::Node::receive).
#[derive(Clone, Copy, Debug)]
pub struct LogState {
    /// What the superblock on the disk says.
    pub durable: Durable,
    /// Whether no write is pending that would change `durable.head`.
    pub quiet: bool,
    /// The end of the longest prefix that this replica holds and knows to be committed.
    pub commit: Head,
    /// How much of the log matches the view of the last
    /// [`Effect::InstallView`](crate::Effect::InstallView).
    pub matched: Option<Matched>,
    /// The view, if any, whose starting log does not fit on the disk, and of which this process has
    /// flushed every uncommitted block outside the log. The replica may [vouch](Vouched) for it.
    pub overflowed: Option<View>,
    /// Whether the replica has a complete checkpoint, and has reread and verified enough of its log
    /// since it restarted. Until this is true, the replica stays suspect and does not ack.
    pub checked: bool,
    /// Whether the replica must not ack even if it is caught up. A full disk catches up without
    /// all of the log, and must fetch the rest as soon as it has room.
    pub withholds_acks: bool,
    /// Whether the replica would make a poor primary at present, so that others should campaign
    /// first.
    pub unfit_to_lead: bool,
    /// Whether a peer has pruned blocks that this replica may not have. As a candidate, this
    /// replica might have to fetch those blocks from the archive.
    pub may_lack_pruned_blocks: bool,
    /// Whether the replica is still loading its state machine after a restart. While loading, it
    /// votes but does not campaign.
    pub loading: bool,
    /// Whether writes are stopped for a reason that a view change would not cure, such as a lost
    /// entry or full disks.
    pub halted: bool,
}

impl LogState {
    /// The matched prefix, or `None` if the log is being matched to some view other than `view`.
    pub(crate) fn matched_in(&self, view: View) -> Option<Matched> {
        self.matched.filter(|matched| matched.view == view)
    }

    /// How much of a view's log this replica may ack. It is `None` until the superblock says that
    /// the view is installed, or vouched for.
    pub(crate) fn held_in(&self, view: View) -> Option<Head> {
        if let Some(vouched) = self.durable.hard_state.vouched_log() {
            return (vouched.view == view && self.overflowed == Some(view)).then_some(vouched.head);
        }
        let matched = self
            .matched_in(view)
            .filter(|_| self.durable.hard_state.log_view == view)?;
        Some(matched.flushed.min(self.durable.head))
    }
}
