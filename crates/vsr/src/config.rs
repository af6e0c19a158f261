//! Every timeout and limit of the protocol. The caller supplies a [`Timing`], and the other waits
//! are derived from it here.

use std::time::Duration;

/// The most [`ReadIndex`](crate::Message::ReadIndex) requests that a primary queues. When the queue
/// is full, the oldest request is dropped, and its sender will ask again.
pub(crate) const MAX_PENDING_READS: usize = 4096;

/// A majority counts as distant if it answers so many of a view's first timed heartbeats slowly. The
/// very first may be slow only because the backups are installing the view.
pub(crate) const FAR_AFTER_FIRST_ROUNDS: u32 = 3;

/// The most uncommitted heads that a backup remembers. Beyond that it leaves the oldest to the primary.
pub(crate) const MAX_UNRECORDED_HEADS: usize = 1024;

/// How long a primary that hears its backups may go without a commit before it resigns, as a
/// multiple of the timeout for one step of a view change. Time in which it waits for a slow disk
/// that every majority needs does not count.
pub(crate) const NO_PROGRESS_STEPS: u32 = 6;

/// Each time that a primary has resigned for lack of progress, it waits four times as long the next
/// time: once, or up to this many times over for a backup that is catching up. With the default timeout
/// that is 50 s, in which the largest batch crosses a link of 400 kbit/s.
pub(crate) const MAX_CATCH_UP_BACKOFFS: u32 = 3;

/// How long a candidate allows for fetching the chosen log, as a multiple of the timeout for one
/// step of a view change. A fetch normally succeeds or fails sooner, so this limit matters only if
/// the candidate's own disk hangs.
pub(crate) const FETCH_STEPS: u32 = 16;

/// For how many timeouts a candidate waits for a voter that has taken its view, but does not report a slow
/// disk. That covers the promise and the write before it, on the slowest disk that still lets a call be answered.
pub(crate) const PROMISE_TIMEOUTS: u32 = 40;

/// A candidate that may have forgotten a view of its own skips at least this many views. It skips up
/// to as many again at random, in case it has also forgotten such a skip.
pub(crate) const SKIPPED_VIEWS: u64 = 10_000;

/// The most blocks that a replica which vouches for a view stores outside its log.
pub(crate) const MAX_VOUCHED_BLOCKS: u64 = 8192;

/// After this many failed view changes, a candidate fetches that many more blocks than usual.
pub(crate) const FAILURES_BEFORE_LONG_FETCH: u32 = 4;

/// The most cold starts that a [`Lineage`](crate::Lineage) names, so that it fits in one block.
pub(crate) const MAX_COLD_STARTS: usize = 200;

/// How many multiples of [`Timing::timeout`] a replica that is unfit to lead waits before it
/// campaigns, so that a fitter replica can win first.
const UNFIT_DELAY_TIMEOUTS: u32 = 6;

/// How many turns to campaign the others leave to a successor whom the primary has named.
pub(crate) const SUCCESSORS_LEAD: u8 = 6;

/// The timeout of a view change step doubles at most this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;

/// The protocol's settings. Safety depends on none of them, and replicas need not agree on them.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How often a primary sends a heartbeat, and how often an unanswered message is repeated.
    pub heartbeat: Duration,
    /// How long a backup waits for a silent primary, and a primary for a silent majority.
    pub timeout: Duration,
    /// How long a candidate waits for more reports before it relies on *suspect* replicas: those
    /// that have restarted and not yet caught up (rule 3).
    pub grace: Duration,
    /// The shortest time between two rounds of heartbeats that are sent to serve reads. Reads that
    /// arrive within this time share a round.
    pub read_gap: Duration,
    /// The round trip above which a majority counts as distant.
    pub far: Duration,
    /// How many multiples of `timeout` must pass without a round trip shorter than `far` before
    /// a majority counts as distant.
    pub far_after_timeouts: u32,
    /// A replica whose log is more than this many blocks behind the commit point does not campaign.
    pub max_lag_blocks: u64,
}

impl Timing {
    /// The timeout for one step of a view change. It doubles after every second failed view change,
    /// at most [`MAX_BACKOFF_DOUBLINGS`] times, to allow for disks and links that are slower than
    /// the configured timeout.
    pub(crate) fn step_timeout(&self, failed_view_changes: u32) -> Duration {
        self.timeout * (1 << (failed_view_changes / 2).min(MAX_BACKOFF_DOUBLINGS))
    }

    /// How long a replica that is unfit to lead delays its campaign.
    pub(crate) fn unfit_delay(&self) -> Duration {
        self.timeout * UNFIT_DELAY_TIMEOUTS
    }

    /// How long a candidate that has failed waits before it campaigns again: one timeout for each
    /// failed view change, up to the delay of a replica that is unfit to lead.
    pub(crate) fn campaign_backoff(&self, failed_view_changes: u32) -> Duration {
        self.timeout * failed_view_changes.min(UNFIT_DELAY_TIMEOUTS)
    }

    /// How long a replica delays its campaign if `turn` other replicas come before it. Staggering
    /// the campaigns usually leaves only one candidate.
    pub(crate) fn campaign_stagger(&self, turn: u8) -> Duration {
        self.heartbeat * u32::from(turn)
    }

    /// A replica starts granting its peers' pre-votes this long before it would itself suspect the
    /// primary, since a peer's timer may run slightly ahead of its own. The margin must be well
    /// below a heartbeat period, or the normal gap between two heartbeats could look like a
    /// failure.
    pub(crate) fn early_pre_vote_margin(&self) -> Duration {
        self.heartbeat / 4
    }

    /// The most that the protocol's clock advances in one tick. A longer gap between ticks means
    /// that this process was paused, and that time must not count toward its peers' timeouts.
    pub(crate) fn max_tick(&self) -> Duration {
        self.heartbeat * 2
    }

    /// How long a replica waits for a read index before it asks again.
    pub(crate) fn read_index_retry(&self) -> Duration {
        self.heartbeat * 2
    }

    /// How long heartbeats must have been answered slowly before a majority counts as distant.
    pub(crate) fn far_after(&self) -> Duration {
        self.timeout * self.far_after_timeouts
    }

    /// How long every heartbeat must have taken more than a timeout to answer before the primary
    /// blames its own links.
    pub(crate) fn remote_after(&self) -> Duration {
        self.timeout * 12
    }
}
