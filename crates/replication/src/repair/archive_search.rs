//! Tracks which of the archive's buckets have been asked for one block, and what each has answered.
//! The requests themselves are made in `from_archive`.

use mendlog_archive::Archive;
use mendlog_base::Instant;
use mendlog_replica_api::ArchiveConfig;
use mendlog_replica_api::config::ARCHIVE_FETCH_PERIOD;
use mendlog_replica_api::context::Context;
use mendlog_store::{Address, BlockRef};

/// One flag for each bucket.
pub(super) type PerBucket = [bool; ArchiveConfig::MAX_BUCKETS];

/// One of the archive's buckets, as a source of blocks.
#[derive(Clone, Copy)]
pub struct BucketSource<'a> {
    pub archive: &'a Archive,
    /// Whether the bucket's calls are succeeding, so that a repair should wait for its answer.
    pub is_healthy: bool,
}

/// How far the search of the archive for one block has got.
#[derive(Clone, Copy)]
pub(super) struct ArchiveSearch {
    /// The buckets that have yet to be asked in this round.
    pub to_ask: PerBucket,
    /// The buckets whose answers the repair should wait for, because they are healthy.
    pub awaited: PerBucket,
    /// The buckets that may have a copy, because they have not yet answered that they lack one.
    pub undecided: PerBucket,
    asked_at: Option<Instant>,
}

impl ArchiveSearch {
    /// A search in which no bucket has been asked yet.
    pub const NEW: Self = Self {
        to_ask: [false; _],
        awaited: [false; _],
        undecided: [true; _],
        asked_at: None,
    };

    /// A search in which every bucket has already answered that it lacks the block. This is the
    /// initial state for a block that was known to be lost before a restart.
    pub const CONCLUDED: Self = Self {
        undecided: [false; _],
        ..Self::NEW
    };

    /// Marks the buckets to be asked again, unless they were asked within `ARCHIVE_FETCH_PERIOD`.
    pub fn begin_round(&mut self, now: Instant, buckets: &[BucketSource]) {
        let mut configured = PerBucket::default();
        let is_due = self
            .asked_at
            .is_none_or(|at| now - at >= ARCHIVE_FETCH_PERIOD);
        for (nth, &BucketSource { is_healthy, .. }) in buckets.iter().enumerate() {
            configured[nth] = true;
            self.to_ask[nth] |= is_due;
            self.awaited[nth] = is_due && is_healthy && self.undecided[nth];
        }
        if is_due {
            self.asked_at = Some(now);
        }
        self.undecided = std::array::from_fn(|nth| self.undecided[nth] && configured[nth]);
    }

    /// Whether the repair should keep waiting for a healthy bucket's answer, rather than go on to
    /// splice the block from damaged copies.
    pub fn is_awaited(&self, cx: &Context, block: BlockRef) -> bool {
        let wait = match block.address {
            Address::Log(_) => cx.tuning.archive_wait_for_log(),
            Address::Table(..) => cx.tuning.archive_wait_for_table(),
        };
        self.awaited.contains(&true) && self.asked_at.is_some_and(|at| cx.now - at < wait)
    }

    /// Whether every bucket has said that it has no intact copy.
    pub fn has_failed(&self) -> bool {
        !self.undecided.contains(&true)
    }
}
