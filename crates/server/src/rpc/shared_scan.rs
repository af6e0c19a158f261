//! Synchronized scans: keeps banks that are catching up on their feeds close together in the log,
//! so that they share disk reads.
//!
//! A log block holds entries of dozens of banks. If those banks read the block at about the same
//! time, it comes from the disk once and then from the cache. After an outage, however, banks
//! reconnect at different moments, and so read different parts of the log. So a bank that is
//! slightly ahead of a group of banks waits for the group. Waiting affects only when a page is
//! read, never its content. Distances are measured in windows of [`WINDOW_POSITIONS`] positions.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_ledger::BankId;
use mendlog_state::feed::WINDOW_POSITIONS;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::config::{SCAN_MAX_LEAD_WINDOWS, SCAN_MAX_WAIT, SCAN_MIN_GROUP_BANKS, SCAN_POLL_PERIOD};
use crate::metrics::QueueMeter;

/// Tracks the reads of old feed pages that are in progress. Banks wait only for reads in progress,
/// so a slow consumer, which is usually between reads, delays nobody.
#[derive(Default)]
pub struct SharedScan {
    /// The number of reads in progress, by scan window (a range of log positions) and by bank.
    reads: Mutex<BTreeMap<(u64, BankId), usize>>,
    meter: Arc<QueueMeter>,
}

/// A guard that counts a read as being in progress.
pub struct ScanRead<'a> {
    shared_scan: &'a SharedScan,
    key: (u64, BankId),
}

impl SharedScan {
    /// Creates a scan that reports the number of delayed feeds to `meter`.
    pub fn new(meter: Arc<QueueMeter>) -> Self {
        Self {
            meter,
            ..Self::default()
        }
    }

    /// Registers a read of the page after position `after` for `bank`. If a group of banks is
    /// reading slightly behind that position, first waits for them to catch up.
    pub async fn begin_read(&self, bank: BankId, after: Position) -> ScanRead<'_> {
        let window = after.0.saturating_add(1) / WINDOW_POSITIONS;
        let deadline = Instant::now() + SCAN_MAX_WAIT;
        let _waiting = self.meter.wait();
        while self.has_group_behind(window) && Instant::now() < deadline {
            sleep(SCAN_POLL_PERIOD).await;
        }
        let key = (window, bank);
        *self.reads.lock().entry(key).or_default() += 1;
        ScanRead {
            shared_scan: self,
            key,
        }
    }

    fn has_group_behind(&self, window: u64) -> bool {
        let behind = (window.saturating_sub(SCAN_MAX_LEAD_WINDOWS), BankId(0))..(window, BankId(0));
        let mut banks = HashSet::new();
        self.reads.lock().range(behind).any(|(&(_, bank), _)| {
            banks.insert(bank);
            banks.len() >= SCAN_MIN_GROUP_BANKS
        })
    }
}

impl Drop for ScanRead<'_> {
    fn drop(&mut self) {
        let mut reads = self.shared_scan.reads.lock();
        let count = reads
            .get_mut(&self.key)
            .expect("it was counted when it began");
        *count -= 1;
        if *count == 0 {
            reads.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    async fn reads_at(
        shared_scan: &SharedScan,
        reads: impl Iterator<Item = (u32, u64)>,
    ) -> Vec<ScanRead<'_>> {
        join_all(reads.map(|(bank, window)| {
            shared_scan.begin_read(BankId(bank), Position(window * WINDOW_POSITIONS))
        }))
        .await
    }

    async fn wait_at(shared_scan: &SharedScan, window: u64) -> Duration {
        let began = Instant::now();
        reads_at(shared_scan, [(900, window)].into_iter()).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_bank_that_is_a_little_ahead_of_a_group_waits_and_not_for_long() {
        let shared_scan = SharedScan::default();
        let group = reads_at(&shared_scan, (1..=8).map(|bank| (bank, 10))).await;

        assert_eq!(wait_at(&shared_scan, 11).await, SCAN_MAX_WAIT);
        for window in [9, 10, 11 + SCAN_MAX_LEAD_WINDOWS] {
            assert_eq!(wait_at(&shared_scan, window).await, Duration::ZERO);
        }
        drop(group);
        assert_eq!(wait_at(&shared_scan, 11).await, Duration::ZERO);
        assert!(shared_scan.reads.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn one_bank_with_many_feeds_is_not_a_group() {
        let shared_scan = SharedScan::default();
        let _reads = reads_at(&shared_scan, (0..32).map(|window| (1, window))).await;

        assert_eq!(wait_at(&shared_scan, 32).await, Duration::ZERO);
    }
}
