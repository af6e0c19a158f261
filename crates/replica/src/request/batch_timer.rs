//! Decides when the primary *seals* (closes and sends) a batch that is not full.
//!
//! A batch that is sealed while the disks are busy would only wait for them, so it is better left
//! open to grow. The rule is therefore to seal as soon as the primary's own disk is free. There are
//! three exceptions:
//!
//! - Each batch is padded to a whole block, so on a very fast disk the log would be mostly padding.
//!   Batches are therefore kept far enough apart for the padding to average at most one block per
//!   [`linger`](Tuning::linger).
//! - A batch of several blocks has little padding, so it waits for a linger at most. The disks are not
//!   in step, and it may be in time for a backup's next write.
//! - The backups can commit without the primary's disk, so the wait for that disk is limited. The
//!   limit is longer for a disk that is always slow than for one that has just stalled, because the
//!   backups' disks are then probably just as slow. While the replication window is full, the
//!   backups' disks are certainly slow. The limit is then longer still, so that the disks spend
//!   less time writing the padding of tiny batches.
//!
//! Between distant sites, batches are also kept a small part of a round trip apart. Each batch costs
//! every replica messages, wake-ups and durable writes, and the wait is little beside the round trips.
//!
//! While the primary's thread is busy, batches are a whole linger apart. A batch brings that thread some
//! thirty messages, and every payment waits behind them at each step of its commit.

use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica_api::config::{FULL_BATCH_TRANSFERS, MAX_BATCH_TRANSFERS};
use mendlog_replication::log::Log;
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_store::{BLOCK_SIZE, BODY_SIZE, Batch};

use crate::Tuning;

/// How many batches the moving average of padding covers, approximately. The gap between batches is
/// computed from that average. Even gaps give shorter waits than gaps that depend on each batch's
/// own padding.
const SMOOTHING: usize = 8;

/// The primary's disk counts as stalled once a log write has taken this many times its usual
/// duration. The factor is above 2 because a batch may first have to wait for a superblock write.
/// A superblock gets this many lingers.
const STALL_FACTOR: u32 = 3;

/// While the replication window is full, partly filled batches are sealed at least this fraction of
/// a log write's duration apart. Batches that were closer together would mostly share a write, so
/// they would add padding and be committed no sooner.
const SATURATED_GAP: f64 = 2.0 / 3.0;

/// A batch of this many transfers has five blocks or so, and a tenth of that is padding.
const SEVERAL_BLOCKS: usize = 400;

/// How far the primary's own disk has got with writing the batches that have been sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskActivity {
    /// Every sealed batch is flushed, and recorded in a flushed superblock.
    Idle,
    /// Some sealed batches have yet to be flushed to the log. The value is how long recent log
    /// writes took.
    Appending(Duration),
    /// Every sealed batch is flushed to the log, but the superblock does not record them all yet.
    Recording,
}

impl DiskActivity {
    /// Derives the activity from the state of the log and of the superblock writer.
    pub fn of(log: &Log, superblock_writer: &SuperblockWriter) -> Self {
        if !log.is_idle() {
            Self::Appending(log.usual_write_time())
        } else if superblock_writer.durable().head != log.head() {
            Self::Recording
        } else {
            Self::Idle
        }
    }
}

/// Works out when the next batch is due.
#[derive(Default)]
pub(super) struct BatchTimer {
    sealed_at: Instant,
    /// A moving average of the bytes of padding in a batch.
    padding: usize,
    pub is_thread_busy: bool,
}

impl BatchTimer {
    /// When the next batch that is not full should be sealed, if `waiting` transfers are ready for it.
    pub fn due_at(
        &self,
        tuning: &Tuning,
        disk: DiskActivity,
        waiting: usize,
        is_saturated: bool,
        round_trip: Duration,
    ) -> Instant {
        let mut gap = self.gap(tuning, disk, is_saturated);
        if waiting >= SEVERAL_BLOCKS && !is_saturated {
            gap = gap.min(tuning.linger);
        }
        self.sealed_at + gap.max(tuning.distant_batch_gap(round_trip))
    }

    /// How many transfers make a batch that is sealed at once.
    pub fn full_batch(tuning: &Tuning, round_trip: Duration) -> usize {
        if tuning.distant_batch_gap(round_trip) > tuning.linger {
            MAX_BATCH_TRANSFERS
        } else {
            FULL_BATCH_TRANSFERS
        }
    }

    /// Records when a batch was sealed, and adds its padding to the moving average.
    pub fn on_sealed(&mut self, now: Instant, batch: &Batch) {
        let used = batch
            .blocks()
            .last()
            .expect("a batch has a block")
            .block()
            .body()
            .len();
        self.padding = (self.padding * (SMOOTHING - 1) + BODY_SIZE - used) / SMOOTHING;
        self.sealed_at = now;
    }

    /// The time to leave between the last batch and the next one that is not full.
    fn gap(&self, tuning: &Tuning, disk: DiskActivity, is_saturated: bool) -> Duration {
        match disk {
            DiskActivity::Idle if self.is_thread_busy => tuning.linger,
            DiskActivity::Idle => tuning.linger * self.padding as u32 / BLOCK_SIZE as u32,
            DiskActivity::Recording if is_saturated => tuning.busy_linger(),
            DiskActivity::Recording => (tuning.linger * STALL_FACTOR).min(tuning.busy_linger()),
            DiskActivity::Appending(usual) => {
                let gap = (usual * STALL_FACTOR).clamp(tuning.linger, tuning.busy_linger());
                if is_saturated {
                    gap.max(usual.mul_f64(SATURATED_GAP))
                } else {
                    gap
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_keeps_batches_a_linger_apart_however_little_padding_they_have() {
        let tuning = Tuning::default();
        let gaps = [false, true].map(|is_thread_busy| {
            let timer = BatchTimer {
                sealed_at: Instant(0),
                padding: BLOCK_SIZE / 2,
                is_thread_busy,
            };
            timer.due_at(&tuning, DiskActivity::Idle, 100, false, Duration::ZERO) - Instant(0)
        });
        assert_eq!(gaps, [tuning.linger / 2, tuning.linger]);
    }
}
