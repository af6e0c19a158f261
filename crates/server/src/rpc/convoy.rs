//! Synchronized scans: keeps banks that are catching up on their feeds close together in the log,
//! so that they share disk reads.
//!
//! A log block holds entries of dozens of banks. If they read it at about the same time, it comes
//! from the disk once and then from the cache. After an outage banks reconnect at different
//! moments, and would stay that far apart. So a bank that is slightly ahead of a group waits for
//! the group. This affects only when a page is read, never its content. Distances are measured in
//! windows of [`WINDOW_POSITIONS`] positions.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::BankId;
use mendlog_state::feed::WINDOW_POSITIONS;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::observe::QueueMeter;

/// The fewest banks that a catching-up feed waits for. Fewer would share few blocks. Banks are
/// counted, not feeds, so one bank cannot delay another by opening many.
const CROWD_BANKS: usize = 8;

/// A catching-up feed does not wait for banks that are more windows behind than this. It is half a
/// minute of the log at peak load.
const MAX_LEAD_WINDOWS: u64 = 64;

/// The longest that one page of a catching-up feed is delayed for other banks.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// How often a delayed feed checks whether the banks behind it have caught up. They need several
/// times this long per window.
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// The reads of old feed pages that are in progress. A slow consumer rarely has one in progress, so
/// it delays nobody.
#[derive(Default)]
pub struct Convoy {
    /// The number of reads in progress, by window of the log and by bank.
    reads: Mutex<BTreeMap<(u64, BankId), usize>>,
    meter: Arc<QueueMeter>,
}

/// A guard that counts a read as being in progress.
pub struct ConvoyRead<'a> {
    convoy: &'a Convoy,
    key: (u64, BankId),
}

impl Convoy {
    /// Creates a scan that reports the number of delayed feeds to `meter`.
    pub fn new(meter: Arc<QueueMeter>) -> Self {
        Self {
            meter,
            ..Self::default()
        }
    }

    /// Waits, if a group of banks is slightly behind, until `bank` should read the page that
    /// follows position `after`.
    pub async fn begin_read(&self, bank: BankId, after: Position) -> ConvoyRead<'_> {
        let window = after.0.saturating_add(1) / WINDOW_POSITIONS;
        let deadline = Instant::now() + MAX_WAIT;
        let _waiting = self.meter.wait();
        while self.has_crowd_behind(window) && Instant::now() < deadline {
            sleep(POLL_PERIOD).await;
        }
        let key = (window, bank);
        *self.reads.lock().entry(key).or_default() += 1;
        ConvoyRead { convoy: self, key }
    }

    fn has_crowd_behind(&self, window: u64) -> bool {
        let behind = (window.saturating_sub(MAX_LEAD_WINDOWS), BankId(0))..(window, BankId(0));
        let mut banks = HashSet::new();
        self.reads.lock().range(behind).any(|(&(_, bank), _)| {
            banks.insert(bank);
            banks.len() >= CROWD_BANKS
        })
    }
}

impl Drop for ConvoyRead<'_> {
    fn drop(&mut self) {
        let mut reads = self.convoy.reads.lock();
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
    use futures::future::join_all;

    use super::*;

    async fn reads_at(
        convoy: &Convoy,
        reads: impl Iterator<Item = (u32, u64)>,
    ) -> Vec<ConvoyRead<'_>> {
        join_all(reads.map(|(bank, window)| {
            convoy.begin_read(BankId(bank), Position(window * WINDOW_POSITIONS))
        }))
        .await
    }

    async fn wait_at(convoy: &Convoy, window: u64) -> Duration {
        let began = Instant::now();
        reads_at(convoy, [(900, window)].into_iter()).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_bank_that_is_a_little_ahead_of_a_crowd_waits_and_not_for_long() {
        let convoy = Convoy::default();
        let crowd = reads_at(&convoy, (1..=8).map(|bank| (bank, 10))).await;

        assert_eq!(wait_at(&convoy, 11).await, MAX_WAIT);
        for window in [9, 10, 11 + MAX_LEAD_WINDOWS] {
            assert_eq!(wait_at(&convoy, window).await, Duration::ZERO);
        }
        drop(crowd);
        assert_eq!(wait_at(&convoy, 11).await, Duration::ZERO);
        assert!(convoy.reads.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn one_bank_with_many_feeds_is_not_a_crowd() {
        let convoy = Convoy::default();
        let _reads = reads_at(&convoy, (0..32).map(|window| (1, window))).await;

        assert_eq!(wait_at(&convoy, 32).await, Duration::ZERO);
    }
}
