//! Keeps banks that are catching up on their feeds together, so that they share their reads of the
//! log.
//!
//! A log block holds entries of dozens of banks. If they read it at about the same time, it is read
//! from the disk once and is then in the cache. But after an outage they reconnect at different
//! moments, and would stay that far apart. So a bank that is a little ahead of a crowd lets the
//! crowd catch up. This changes only when a page is read.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::BankId;
use mendlog_state::feed::WINDOW_POSITIONS;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::observe::QueueMeter;

/// How many banks make a crowd. Fewer share few blocks, and one bank cannot hold up another however
/// many feeds it opens.
const CROWD_BANKS: usize = 8;

/// A crowd that is more windows behind than this is not waited for. It is half a minute of the log
/// at the peak.
const MAX_LEAD_WINDOWS: u64 = 64;

/// The longest that one page is held back.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// How often a bank that is waiting looks again. A crowd needs several times this for a window.
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// The pages of banks' history that are being read at this moment. A slow consumer is rarely among
/// them, and so holds up nobody.
#[derive(Default)]
pub struct Convoy {
    /// How many reads there are, by window of the log and by bank.
    reads: Mutex<BTreeMap<(u64, BankId), usize>>,
    meter: Arc<QueueMeter>,
}

/// Counts a read as under way, until it is dropped.
pub struct ConvoyRead<'a> {
    convoy: &'a Convoy,
    key: (u64, BankId),
}

impl Convoy {
    /// Reports the banks that are held back to `meter`.
    pub fn new(meter: Arc<QueueMeter>) -> Self {
        Self {
            meter,
            ..Self::default()
        }
    }

    /// Waits until a bank should read the page after `after`.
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
