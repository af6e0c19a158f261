//! Metrics and log lines for feeds (`ReadLog` calls): how many subscribers follow the log, how late
//! their entries are, and why a feed was ended.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use mendlog_ledger::Caller;
use mendlog_replica::Rejection;
use mendlog_state::feed::PageSummary;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::log_rate_limiter::{LogPermit, LogRateLimiter};

/// The bucket bounds of the feed lag histogram, in seconds.
const LAG_BUCKETS: [f64; 10] = [0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.1, 0.2, 0.5, 1.0];

type Counters = Family<[(&'static str, &'static str); 1], Counter>;

/// Where a page of a feed was read from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PageSource {
    /// The shared in-memory tail of the log.
    Tail,
    /// An ordinary query of the stored log.
    History,
    /// Older entries that followers share while they catch up.
    Backlog,
}

/// The metrics of all of a replica's feeds.
pub struct FeedMetrics {
    /// The number of open `ReadLog` calls with `follow` set.
    pub subscribers: Gauge,
    /// The bytes that the shared in-memory tail of the log uses.
    pub tail_bytes: Gauge,
    /// The time for which the link has been seen to have a queue.
    pub link_queued: Counter<f64, AtomicU64>,
    lag: Histogram,
    fallbacks: Counter,
    cut_offs: Counters,
    pages: Counters,
    entries: Counters,
    /// The members of `pages` and `entries`, indexed by [`PageSource`], so that a page needs no
    /// label look-up.
    by_source: [(Counter, Counter); 3],
    log_limiter: Mutex<LogRateLimiter<&'static str>>,
}

impl Default for FeedMetrics {
    fn default() -> Self {
        let [cut_offs, pages, entries] = <[Counters; 3]>::default();
        // Create each series at 0, because Prometheus's `rate` ignores a series' first value.
        for refusal in Rejection::ALL {
            if matches!(
                refusal,
                Rejection::Overloaded(_) | Rejection::Unavailable(_) | Rejection::DataLoss
            ) {
                cut_offs.get_or_create_owned(&[("reason", refusal.reason())]);
            }
        }
        cut_offs.get_or_create_owned(&[("reason", Self::LINK_FULL)]);
        let by_source = ["tail", "history", "backlog"].map(|source| {
            let label = [("source", source)];
            (
                pages.get_or_create_owned(&label),
                entries.get_or_create_owned(&label),
            )
        });
        Self {
            subscribers: Gauge::default(),
            tail_bytes: Gauge::default(),
            link_queued: Counter::default(),
            lag: Histogram::new(LAG_BUCKETS),
            fallbacks: Counter::default(),
            cut_offs,
            pages,
            entries,
            by_source,
            log_limiter: Mutex::new(LogRateLimiter::new(5, Duration::from_secs(10))),
        }
    }
}

impl FeedMetrics {
    /// The reason for ending a feed that this replica's link has no room for.
    pub const LINK_FULL: &str = "link_full";

    /// Counts a page that is about to be sent. `previous` is the source of the same feed's previous
    /// page.
    pub fn sent(&self, page: PageSummary, source: PageSource, previous: PageSource) {
        let (pages, entries) = &self.by_source[source as usize];
        pages.inc();
        entries.inc_by(page.entries as u64);
        if previous == PageSource::Tail && source != PageSource::Tail {
            self.fallbacks.inc();
        }
        if let (PageSource::Tail, Some(oldest)) = (source, page.oldest) {
            let logged_at = UNIX_EPOCH + Duration::from_nanos(oldest.0);
            self.lag.observe(
                SystemTime::now()
                    .duration_since(logged_at)
                    .unwrap_or_default()
                    .as_secs_f64(),
            );
        }
    }

    /// Counts and logs a feed that is being ended with an error.
    pub fn cut_off(&self, caller: Caller, reason: &'static str) {
        self.cut_offs.get_or_create(&[("reason", reason)]).inc();
        if let Some(LogPermit { skipped }) = self.log_limiter.lock().admit(reason, Instant::now()) {
            let bank = if let Caller::Bank(bank) = caller {
                Some(bank.0)
            } else {
                None
            };
            tracing::warn!(
                event = "FeedCutOff",
                bank,
                reason,
                skipped,
                "ended a feed with an error"
            );
        }
    }

    /// Adds these metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "feed_followers",
            "Open ReadLog calls that follow the log",
            self.subscribers.clone(),
        );
        registry.register(
            "feed_lag_seconds",
            "For each page from the tail, the age of its oldest entry when it was sent",
            self.lag.clone(),
        );
        registry.register(
            "feed_link_queued_seconds",
            "Time for which this replica's link had a queue while feeds were busy",
            self.link_queued.clone(),
        );
        registry.register(
            "feed_fallbacks",
            "Times that a follower fell out of the tail, and went back to reading history",
            self.fallbacks.clone(),
        );
        registry.register(
            "feed_cut_offs",
            "Feeds that were ended with an error",
            self.cut_offs.clone(),
        );
        registry.register(
            "feed_pages",
            "Pages read for feeds, empty ones too",
            self.pages.clone(),
        );
        registry.register(
            "feed_entries",
            "Entries sent in feeds",
            self.entries.clone(),
        );
    }
}
