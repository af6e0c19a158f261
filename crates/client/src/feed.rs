//! [`Feed`], a stream of log entries that survives the failure of any replica.
//!
//! A feed remembers its position, and after a failure continues from there at the next replica. A
//! stream that delivers nothing has not necessarily failed, because the log may just be idle. So
//! the feed probes a silent replica with a linearizable read, which the replica can answer only if
//! it is up to date and can reach a quorum. A bank's feed rarely needs probing, because a healthy
//! replica keeps reporting its position even when the bank has no entries.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use connectrpc::client::ServerStream;
use hyper::body::Incoming;
use mendlog_api as api;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::link::{Failure, Link};
use crate::route::{AnswerLatency, Retries, Route};
use crate::silence::answer_by;
use crate::transfer::{IdForm, nanos_since_1970};
use crate::{Entry, Error, Result};

/// How long a feed may be silent before its replica is probed with a read.
const QUIET: Duration = Duration::from_millis(500);

type Stream = ServerStream<Incoming, api::ReadLogResponseView<'static>>;

/// A range of time by the cluster's clock, with both ends included. The default is unbounded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Period {
    /// Inclusive start of the range. `None` for no lower bound.
    pub since: Option<SystemTime>,
    /// Inclusive end of the range. `None` for no upper bound.
    pub until: Option<SystemTime>,
}

/// A stream of committed entries, in order and without repeats.
/// [`Client::read_log`](crate::Client::read_log) creates one.
pub struct Feed {
    route: Arc<Route>,
    deadline: Duration,
    after: u64,
    incarnation: u64,
    remaining: Option<u64>,
    follow: bool,
    bank: Option<u32>,
    period: Period,
    last: Option<u64>,
    interruptions: u64,
    open: Option<(Arc<Link>, Stream)>,
}

impl Feed {
    pub(crate) fn new(route: Arc<Route>, deadline: Duration, after: u64) -> Self {
        Self {
            route,
            deadline,
            after,
            incarnation: 0,
            remaining: None,
            follow: false,
            bank: None,
            period: Period::default(),
            last: None,
            interruptions: 0,
            open: None,
        }
    }

    /// Makes the feed wait for new entries at the end of the log, instead of ending there.
    pub fn follow(self) -> Self {
        Self {
            follow: true,
            open: None,
            ..self
        }
    }

    /// Makes the feed end after this many more entries.
    pub fn limit(self, entries: u64) -> Self {
        Self {
            remaining: Some(entries),
            open: None,
            ..self
        }
    }

    /// Limits the feed to the entries that were logged during `period`. With
    /// [`follow`](Self::follow), the period must have no `until`.
    pub fn during(self, period: Period) -> Self {
        Self {
            period,
            open: None,
            ..self
        }
    }

    /// Makes the feed end at `position` at the latest. This cannot be combined with
    /// [`follow`](Self::follow).
    pub fn through(self, position: u64) -> Self {
        Self {
            last: Some(position),
            open: None,
            ..self
        }
    }

    /// Reads one bank's feed, exactly as that bank sees it. Only the operator may name a bank other
    /// than itself.
    pub fn of_bank(self, bank: u32) -> Self {
        Self {
            bank: Some(bank),
            open: None,
            ..self
        }
    }

    /// Sets the [`incarnation`](Self::incarnation) of the log from which the starting position was
    /// read. The default is 0, the incarnation before any restore. If a restore has discarded the
    /// starting position, reading fails with [`Error::StaleCursor`].
    pub fn in_incarnation(self, incarnation: u64) -> Self {
        Self {
            incarnation,
            open: None,
            ..self
        }
    }

    /// The incarnation of the log that has been read, which changes only when the ledger is
    /// restored. Store it with the [`position`](Self::position).
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// How many times an open stream broke or fell silent, and had to be replaced.
    pub fn interruptions(&self) -> u64 {
        self.interruptions
    }

    /// The position up to which all of this feed's entries have been returned. Store this position
    /// after processing the entries, so that a later feed can resume after it. For a bank's feed,
    /// the position is usually beyond the bank's last entry.
    pub fn position(&self) -> u64 {
        self.after
    }

    /// Returns the next entries, at least one, or `None` at the end of the feed.
    ///
    /// This waits indefinitely while the cluster is healthy but has nothing new. It fails if the
    /// client's deadline passes without any replica being healthy, or on an error that retrying
    /// cannot cure. After an error, or after dropping the future, you can call this again without
    /// losing any entry.
    pub async fn next(&mut self) -> Result<Option<Vec<Entry>>> {
        loop {
            match self.next_or_progress().await? {
                Some(entries) if entries.is_empty() => {}
                entries => return Ok(entries),
            }
        }
    }

    /// Like [`next`](Self::next), but also returns an empty list when the replica only reports its
    /// position. A bank with few entries should use this and store [`position`](Self::position)
    /// each time, so that a restart does not rescan the log from the bank's last entry.
    pub async fn next_or_progress(&mut self) -> Result<Option<Vec<Entry>>> {
        let mut watch = StallDetector {
            retries: Retries::default(),
            healthy_at: Instant::now(),
        };
        let mut first_failure = None;
        while self.remaining != Some(0) && self.last.is_none_or(|last| self.after < last) {
            let link = self
                .open
                .as_ref()
                .map_or_else(|| self.route.link(), |(link, _)| link.clone());
            let route = self.route.clone();
            let deadline = self.deadline;
            let failure = tokio::select! {
                biased;
                read = self.read(&link) => match read {
                    Ok(entries) => return Ok(entries),
                    Err(Failure::Final(Error::Precondition(text))) => return Err(Error::StaleCursor(text.to_string())),
                    Err(failure) => failure,
                },
                failure = watch.until_unhealthy(&route, &link, deadline) => failure,
            };
            self.interruptions += u64::from(self.open.take().is_some());
            // A healthy replica can refuse the feed slowly, as when its archive hangs. Only a feed
            // that follows the log has a reason to wait on that replica's health alone.
            let first_failure = *first_failure.get_or_insert_with(Instant::now);
            let deadline = if self.follow {
                watch.healthy_at + deadline
            } else {
                watch.healthy_at.min(first_failure) + deadline
            };
            sleep_until(watch.retries.after(failure, &link, &route)?.min(deadline)).await;
            if Instant::now() >= deadline {
                return Err(watch.retries.cause());
            }
        }
        Ok(None)
    }

    async fn read(&mut self, link: &Arc<Link>) -> Result<Option<Vec<Entry>>, Failure> {
        if self.bank == Some(0) {
            return Err(Failure::Final(Error::Invalid(
                "banks are numbered from 1".to_owned(),
            )));
        }
        let (_, stream) = match &mut self.open {
            Some(open) => open,
            closed => {
                let services = link.open().await?;
                let request = api::ReadLogRequest {
                    compact: services.id_form() == IdForm::Bytes,
                    after_position: self.after,
                    incarnation: self.incarnation,
                    limit: self.remaining.unwrap_or(0),
                    follow: self.follow,
                    bank: self.bank.unwrap_or(0),
                    since: self.period.since.map(nanos_since_1970),
                    until: self.period.until.map(nanos_since_1970),
                    last_position: self.last.unwrap_or(0),
                    ..Default::default()
                };
                closed.insert((link.clone(), services.ledger.read_log(request).await?))
            }
        };
        if let Some(message) = stream.message().await? {
            let page = message.view();
            let entries = Entry::all_from_wire(&page.entries).ok_or_else(Failure::bad_answer)?;
            self.after = entries
                .last()
                .map_or(self.after, |last| last.position)
                .max(page.through_position);
            self.incarnation = page.incarnation;
            self.remaining = self
                .remaining
                .map(|count| count.saturating_sub(entries.len() as u64));
            return Ok(Some(entries));
        }
        if self.follow {
            Err(Failure::Unreachable("it ended the feed".into()))
        } else {
            Ok(None)
        }
    }
}

/// Detects that the feed's replica is frozen or partitioned, which would otherwise look the same as
/// a log with no new entries.
struct StallDetector {
    retries: Retries,
    healthy_at: Instant,
}

impl StallDetector {
    async fn until_unhealthy(&mut self, route: &Route, link: &Link, deadline: Duration) -> Failure {
        loop {
            sleep(QUIET.min(deadline / 2)).await;
            let began = Instant::now();
            let limit = began
                + QUIET
                + self
                    .retries
                    .attempt_timeout(route, &AnswerLatency::default(), 0);
            let probed = answer_by(limit, link.probe());
            match timeout_at(self.healthy_at + deadline, probed).await {
                Ok(Some(Ok(()))) => {
                    *self = Self {
                        retries: Retries::default(),
                        healthy_at: Instant::now(),
                    }
                }
                Ok(Some(Err(failure))) => return failure,
                Ok(None) | Err(_) => return Failure::Silent(began.elapsed()),
            }
        }
    }
}
