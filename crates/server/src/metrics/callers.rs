//! Per-caller metrics, including every refusal, so that an operator can tell which bank is causing
//! trouble.
//!
//! A connection looks up its caller's [`CallerMetrics`] once, and after that each update is only an
//! atomic addition. Every rule that rejects a connection or a call reports to
//! [`CallerMetrics::refused`], which is the only source of `mendlog_refusals_total` and of
//! `Refused` log lines. `docs/reference.md` lists the reasons.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use mendlog_ledger::{Holder, Outcome};
use mendlog_replica::Reply;
use parking_lot::Mutex;

use crate::config::{MAX_LABELLED_BANKS, REFUSAL_LOG_INTERVAL};
use crate::log_rate_limiter::LogRateLimiter;

/// A limit on `Refused` log lines over all callers: a burst of 20 for each reason, and then one a
/// second. The limit for each caller is not enough, because during an outage every bank is refused
/// for the same reason.
static LINES: LazyLock<Mutex<LogRateLimiter<&'static str>>> =
    LazyLock::new(|| Mutex::new(LogRateLimiter::new(20, Duration::from_secs(1))));

/// The metrics of every caller that has connected since the replica started.
pub struct Callers {
    known: Mutex<HashMap<Holder, Arc<CallerMetrics>>>,
    other: Arc<CallerMetrics>,
    /// The metrics of connections that have not presented a valid certificate.
    pub anonymous: Arc<CallerMetrics>,
}

/// The counters of one bank, or of the operator.
#[derive(Default)]
pub struct CallerMetrics {
    /// The value of the `bank` label.
    pub label: String,
    /// Connections on which the caller has authenticated, whether or not they were then admitted.
    pub handshakes: AtomicU64,
    /// Writes, reads and log pages that the replica has answered for the caller.
    pub answers: AtomicU64,
    /// Entries in the caller's writes that the ledger accepted.
    pub accepted_entries: AtomicU64,
    /// Entries in the caller's writes that were logged but refused by the ledger.
    pub refused_entries: AtomicU64,
    /// Bytes read from the caller's connections, after decryption.
    pub received_bytes: AtomicU64,
    /// Bytes written to the caller's connections, before encryption.
    pub sent_bytes: AtomicU64,
    /// Time that the client threads have spent on the caller's connections. It is measured for
    /// banks only.
    pub busy_nanoseconds: AtomicU64,
    refusals: Mutex<BTreeMap<&'static str, Refusals>>,
}

/// One caller's refusals for one reason.
#[derive(Default)]
struct Refusals {
    count: u64,
    count_at_last_line: u64,
    last_line: Option<Instant>,
}

impl Default for Callers {
    fn default() -> Self {
        Self {
            known: Mutex::default(),
            other: CallerMetrics::new("other"),
            anonymous: CallerMetrics::new("none"),
        }
    }
}

impl Callers {
    /// The metrics of a holder, which all operators share. This takes a lock, so callers should keep
    /// the result.
    pub fn of(&self, holder: Holder) -> Arc<CallerMetrics> {
        let mut known = self.known.lock();
        let holder = if holder.is_operator() {
            Holder::OPERATOR
        } else {
            holder
        };
        let label = match holder {
            Holder::Operator(_) => holder.to_string(),
            _ if known.len() >= MAX_LABELLED_BANKS && !known.contains_key(&holder) => {
                return self.other.clone();
            }
            Holder::Bank(bank) => bank.0.to_string(),
            _ => holder.to_string(),
        };
        known
            .entry(holder)
            .or_insert_with(|| CallerMetrics::new(label))
            .clone()
    }

    /// The metrics of every authenticated caller, in no particular order.
    pub fn all(&self) -> Vec<Arc<CallerMetrics>> {
        let mut all: Vec<_> = self.known.lock().values().cloned().collect();
        if all.len() >= MAX_LABELLED_BANKS {
            all.push(self.other.clone());
        }
        all
    }
}

impl CallerMetrics {
    /// Zeroed counters with the given `bank` label.
    pub fn new(label: impl Into<String>) -> Arc<Self> {
        Arc::new(Self {
            label: label.into(),
            ..Self::default()
        })
    }

    /// Counts a successful reply, and the entries in it if it answers a write.
    pub fn answered(&self, reply: &Reply) {
        self.answers.fetch_add(1, Relaxed);
        if let Some(receipt) = reply.receipt() {
            let accepted = receipt
                .outcomes
                .iter()
                .filter(|&&it| it == Outcome::Accepted)
                .count();
            self.accepted_entries.fetch_add(accepted as u64, Relaxed);
            if accepted < receipt.outcomes.len() {
                self.refused_entries
                    .fetch_add((receipt.outcomes.len() - accepted) as u64, Relaxed);
                if receipt.outcomes.contains(&Outcome::TooManyHolds) {
                    self.refused("open_hold_limit");
                }
            }
        }
    }

    /// Counts a refusal, and logs it unless this caller recently had a line for the same reason.
    ///
    /// `reason` is a `snake_case` label that names the rule which refused. Each rule has its own.
    pub fn refused(&self, reason: &'static str) {
        if let Some(count) = self.count_refusal(reason, Instant::now()) {
            tracing::warn!(event = "Refused", bank = %self.label, %reason, count, "refused a caller");
        }
    }

    /// Counts a refusal. If a log line is due, returns the number of refusals since the last line.
    fn count_refusal(&self, reason: &'static str, now: Instant) -> Option<u64> {
        let mut refusals = self.refusals.lock();
        let refusals = refusals.entry(reason).or_default();
        refusals.count += 1;
        if refusals
            .last_line
            .is_some_and(|last| now < last + REFUSAL_LOG_INTERVAL)
        {
            return None;
        }
        LINES.lock().admit(reason, now)?;
        refusals.last_line = Some(now);
        Some(refusals.count - std::mem::replace(&mut refusals.count_at_last_line, refusals.count))
    }

    /// How often the caller has been refused, by reason.
    pub fn refusals(&self) -> Vec<(&'static str, u64)> {
        self.refusals
            .lock()
            .iter()
            .map(|(&reason, refusals)| (reason, refusals.count))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::BankId;

    use super::*;

    #[test]
    fn a_flood_of_refusals_is_counted_in_full_and_logged_once_for_each_reason() {
        let bank = CallerMetrics::new("7");
        let now = Instant::now();

        assert_eq!(
            (0..100)
                .filter_map(|_| bank.count_refusal("flood", now))
                .collect::<Vec<_>>(),
            [1]
        );
        assert_eq!(bank.count_refusal("rare", now), Some(1));
        assert_eq!(
            bank.count_refusal("flood", now + REFUSAL_LOG_INTERVAL),
            Some(100)
        );
        assert_eq!(bank.refusals(), [("flood", 101), ("rare", 1)]);
    }

    #[test]
    fn a_reason_that_every_bank_meets_does_not_fill_the_log() {
        let now = Instant::now();
        assert_eq!(
            (0..900)
                .filter_map(|_| CallerMetrics::new("7").count_refusal("outage", now))
                .count(),
            20
        );
    }

    #[test]
    fn the_number_of_labels_is_bounded() {
        let callers = Callers::default();
        (1..10_000).for_each(|bank| drop(callers.of(Holder::Bank(BankId(bank)))));

        assert_eq!(callers.all().len(), MAX_LABELLED_BANKS + 1);
        assert_eq!(callers.of(Holder::Bank(BankId(17))).label, "17");
        assert_eq!(callers.of(Holder::Bank(BankId(9_999))).label, "other");
        assert_eq!(callers.of(Holder::OPERATOR).label, "operator");
    }
}
