//! Serves a feed: one `ReadLog` call, which is a stream of pages of log entries.
//!
//! A [`Cursor`] decides which page comes next. This module fetches the page, either from the
//! in-memory tail that [`Subscribers`] share or with an ordinary query, and waits when there are no
//! new entries. A page is fetched only when HTTP/2 can send it, and only a position is kept between
//! pages. So a stalled consumer holds just one page, which is charged to its quota, and delays no
//! other consumer.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use connectrpc::{ConnectError, PreEncoded};
use futures::{Stream, stream};
use mendlog_api as api;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Caller, StaleCursor};
use mendlog_replica::{Call, Overload, Rejection, Reply};
use mendlog_state::feed::{Cursor, Page, PageEncoder, PageSummary};
use mendlog_state::{Answer, Found, Query};
use tokio::time::{Instant, sleep, timeout_at};

use super::dispatch::Dispatcher;
use super::link_pacer::PacedPage;
use super::offload_thread::OffloadThread;
use super::page_pacer::PagePacer;
use super::subscribers::{CutOff, Subscribers, Subscription};
use super::{CallerContext, decode, encode, reads};
use crate::config::{
    FEED_OVERLOAD_PAUSE, FEED_OVERLOAD_TIMEOUT, MAX_BANK_SUBSCRIPTIONS, OFFLOAD_PAGE_ENTRIES,
    PAGE_WAIT,
};
use crate::metrics::{FeedMetrics, PageSource};
use crate::quota::Reservation;

/// A page's response, with what is known of it.
struct EncodedPage {
    bytes: Vec<u8>,
    summary: PageSummary,
}

/// How the pages of one call are encoded.
#[derive(Clone, Copy)]
struct PageFormat {
    incarnation: u64,
    is_compact: bool,
}

impl PageFormat {
    /// Encodes the entries that `fill` gives the encoder, unless it fails.
    fn encode(
        self,
        fill: impl FnOnce(&mut PageEncoder) -> Option<PageSummary>,
    ) -> Option<EncodedPage> {
        thread_local! {
            static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
        }
        BUFFER.with_borrow_mut(|buffer| {
            let mut encoder = PageEncoder::new(buffer, self.is_compact);
            let summary = fill(&mut encoder)?;
            let bytes = encoder.finish(summary.through, self.incarnation).to_vec();
            Some(EncodedPage { bytes, summary })
        })
    }

    fn encode_page(self, page: &Page) -> EncodedPage {
        let encoded = self.encode(|encoder| {
            page.entries.iter().for_each(|entry| encoder.push(entry));
            Some(page.into())
        });
        encoded.expect("it was given a page")
    }
}

/// Refuses a cursor that is beyond the end of the log. It comes from another ledger, and its consumer
/// would miss every entry up to it.
pub(super) fn check_within_log(cursor: Position, end: Position) -> Result<(), ConnectError> {
    if cursor <= end {
        return Ok(());
    }
    Err(ConnectError::failed_precondition(format!(
        "position {cursor} is beyond the end of the log, which is {end}; check that the cursor comes from this ledger"
    )))
}

/// The state of one `ReadLog` call.
pub struct Feed {
    dispatcher: Arc<Dispatcher>,
    pacer: PagePacer,
    offload_thread: OffloadThread,
    subscribers: Arc<Subscribers>,
    caller_context: CallerContext,
    cursor: Cursor,
    /// The position after which the consumer asked to start.
    start: Position,
    /// The requested time range, until it has been converted to position bounds on the cursor.
    times: Option<RangeInclusive<Timestamp>>,
    /// The incarnation from which the consumer read the entries before the cursor. A restore of the
    /// ledger starts a new incarnation.
    incarnation: u64,
    is_compact: bool,
    /// The feed's subscription to new entries. `None` unless the call set `follow`.
    subscription: Option<Subscription>,
    last_source: PageSource,
    /// The memory reserved for the page that the consumer has not yet taken.
    charge: Option<Reservation>,
}

impl Feed {
    /// Checks that the caller may read the requested feed, and subscribes to it if `follow` is set.
    pub(super) fn open(
        dispatcher: Arc<Dispatcher>,
        pacer: PagePacer,
        offload_thread: OffloadThread,
        subscribers: &Arc<Subscribers>,
        caller_context: CallerContext,
        request: &api::ReadLogRequestView,
    ) -> Result<Self, ConnectError> {
        let feed = match request.bank {
            0 => caller_context.caller,
            bank => Caller::Bank(BankId(bank)),
        };
        if caller_context.caller != Caller::Operator && caller_context.caller != feed {
            return Err(ConnectError::permission_denied(
                "only the operator may read another bank's feed",
            ));
        }
        let times = decode::times(request.since, request.until)?;
        if request.follow && (request.until.is_some() || request.last_position != 0) {
            return Err(ConnectError::invalid_argument(
                "follow must not be set with until or last_position",
            ));
        }
        let too_many = || {
            caller_context.quota.metrics().refused("open_feeds");
            ConnectError::resource_exhausted(format!(
                "a bank may follow its feed {MAX_BANK_SUBSCRIPTIONS} times at once on one replica; close one"
            ))
        };
        let subscription = request
            .follow
            .then(|| {
                subscribers
                    .subscribe(caller_context.holder, feed)
                    .ok_or_else(too_many)
            })
            .transpose()?;
        let limit = usize::try_from(request.limit)
            .ok()
            .filter(|&limit| limit > 0);
        let mut cursor = Cursor::new(
            feed,
            Position(request.after_position),
            limit,
            request.follow,
        );
        if request.last_position != 0 {
            cursor.stop_at(Position(request.last_position));
        }
        let last_source = PageSource::History;
        Ok(Self {
            dispatcher,
            pacer,
            offload_thread,
            subscribers: subscribers.clone(),
            caller_context,
            cursor,
            start: Position(request.after_position),
            times,
            incarnation: request.incarnation,
            is_compact: request.compact,
            subscription,
            last_source,
            charge: None,
        })
    }

    /// The stream of responses.
    pub fn into_stream(
        self,
    ) -> impl Stream<Item = Result<PreEncoded<api::ReadLogResponse>, ConnectError>> {
        stream::try_unfold(self, |mut feed| async {
            feed.prepare().await?;
            while !feed.cursor.is_finished() {
                let after = feed.cursor.position();
                let page = feed.next_checked_page().await?;
                feed.wait_for_link(&page, after).await;
                // Send an empty page only for a bank's feed, where it reports progress past other
                // banks' entries. The operator's feed has an entry at every position, so its empty
                // pages report nothing.
                if page.summary.entries > 0 || feed.cursor.feed() != Caller::Operator {
                    return Ok(Some((PreEncoded::from_bytes_unchecked(page.bytes), feed)));
                }
            }
            Ok(None)
        })
    }

    /// The one response to a `GetLogPage` call: the first page that has entries, or else how far the
    /// feed has got at its end, or after [`PAGE_WAIT`]. Also returns the reservation of its memory.
    pub async fn into_page(
        mut self,
    ) -> Result<(PreEncoded<api::ReadLogResponse>, Option<Reservation>), ConnectError> {
        let give_up_at = Instant::now() + PAGE_WAIT;
        self.prepare().await?;
        let mut page = self.format().encode_page(&Page {
            entries: Vec::new(),
            through: self.start,
        });
        while !self.cursor.is_finished() {
            // A follower that has caught up may otherwise wait for as long as nothing is logged.
            page = match self.cursor.is_caught_up() {
                true => match timeout_at(give_up_at, self.next_checked_page()).await {
                    Ok(next) => next?,
                    Err(_) => break,
                },
                false => self.next_checked_page().await?,
            };
            if page.summary.entries > 0 || Instant::now() >= give_up_at {
                break;
            }
        }
        Ok((PreEncoded::from_bytes_unchecked(page.bytes), self.charge))
    }

    async fn next_checked_page(&mut self) -> Result<EncodedPage, ConnectError> {
        let page = self.next_page().await.map_err(|cut_off| {
            let (reason, error) = match cut_off {
                CutOff::Rejected(refusal) => (refusal.reason(), encode::refusal(refusal)),
                CutOff::LinkFull => (
                    FeedMetrics::LINK_FULL,
                    ConnectError::unavailable(
                        "this replica has too little room for the feed, so continue at another",
                    ),
                ),
            };
            let metrics = &self.subscribers.metrics.feeds;
            metrics.cut_off(self.caller_context.caller, reason);
            error
        })?;
        self.check_start(self.cursor.opened_at())?;
        Ok(page)
    }

    /// Waits until the link has room for `page`, which follows position `after`, unless the feed is
    /// level with the log.
    async fn wait_for_link(&self, page: &EncodedPage, after: Position) {
        let bytes = page.bytes.len();
        let subscription = self.subscription.as_ref();
        let is_level = subscription.is_some_and(|it| it.count(page.summary, bytes));
        let link_pacer = &self.subscribers.link_pacer;
        if is_level || page.summary.entries == 0 {
            return link_pacer.count(bytes);
        }
        let page = PacedPage {
            feed: self.cursor.feed(),
            bytes,
            positions: page.summary.through - after,
            is_followed: subscription.is_some(),
        };
        link_pacer.wait(page).await;
    }

    fn format(&self) -> PageFormat {
        PageFormat {
            incarnation: self.incarnation,
            is_compact: self.is_compact,
        }
    }

    /// Encodes a page of history, on the offload thread if it is large.
    async fn encode(&self, page: Page) -> EncodedPage {
        let format = self.format();
        if page.entries.len() > OFFLOAD_PAGE_ENTRIES {
            let encode = async move { format.encode_page(&page) };
            self.offload_thread.run(encode).await
        } else {
            format.encode_page(&page)
        }
    }

    /// Refuses the call if the consumer has read entries that a restore has since discarded. That
    /// is the case if its cursor is from an earlier incarnation of the log, and beyond the restore
    /// point.
    async fn check_cursor(&mut self) -> Result<(), ConnectError> {
        let restores = match self.subscribers.restores.get() {
            Some(restores) => restores,
            None => {
                let call = Call::Read(self.caller_context.caller, Query::Restores);
                let reply = self
                    .dispatcher
                    .call(&self.caller_context, call)
                    .await
                    .map_err(encode::refusal)?;
                let Reply::Read(Answer {
                    found: Found::Restores(restores),
                    ..
                }) = reply
                else {
                    return Err(encode::mismatch());
                };
                self.subscribers.restores.get_or_init(|| restores)
            }
        };
        let after = self.cursor.position();
        if let Err(StaleCursor {
            shared_through,
            current,
        }) = restores.check_cursor(self.incarnation, after)
        {
            let Some(shared_through) = shared_through else {
                return Err(ConnectError::failed_precondition(format!(
                    "this ledger is in incarnation {current}, and does not know how much of incarnation {} \
                     it has kept; undo nothing yet, but read the entries that you handled again, in \
                     incarnation {current}, and reconcile from the first that differs",
                    self.incarnation
                )));
            };
            return Err(ConnectError::failed_precondition(format!(
                "the ledger has been restored, and position {after} of incarnation {} is not in its log; undo or \
                 reconcile what you read after position {shared_through}, and resume from there in incarnation {current}",
                self.incarnation
            )));
        }
        self.incarnation = restores.incarnation();
        Ok(())
    }

    /// Refuses the call if the cursor is beyond `end`, the end of the log.
    fn check_start(&self, end: Option<Position>) -> Result<(), ConnectError> {
        end.map_or(Ok(()), |end| check_within_log(self.start, end))
    }

    /// Checks the cursor, and converts the requested time range to position bounds on it. It may be
    /// called before every page.
    async fn prepare(&mut self) -> Result<(), ConnectError> {
        self.check_cursor().await?;
        // The first page shows where the log ends. A call that needs no page must still be checked.
        let is_empty = self.cursor.is_finished() && self.cursor.opened_at().is_none();
        if self.times.is_none() && !is_empty {
            return Ok(());
        }
        let times = (self.times.take()).unwrap_or(Timestamp(0)..=Timestamp(u64::MAX));
        let query = Query::FeedRange {
            times: times.clone(),
            after: self.cursor.position(),
        };
        let answer = reads::read(&self.dispatcher, &self.caller_context, query).await?;
        let Found::Range { after, last } = answer.found else {
            return Err(encode::mismatch());
        };
        self.check_start(Some(answer.position))?;
        self.cursor.keep_to_times(times, after);
        self.cursor.stop_at(last);
        Ok(())
    }

    async fn next_page(&mut self) -> Result<EncodedPage, CutOff> {
        self.charge = None;
        match &mut self.subscription {
            Some(subscription) if self.cursor.is_caught_up() => subscription.wait().await?,
            Some(subscription) => subscription.skip_wait()?,
            None => {}
        }
        self.pacer.wait().await;
        let give_up_at = Instant::now() + FEED_OVERLOAD_TIMEOUT;
        loop {
            match self.read_page().await {
                Err(Rejection::Overloaded(_)) if Instant::now() < give_up_at => {
                    self.cursor.shrink_pages();
                    sleep(FEED_OVERLOAD_PAUSE).await;
                }
                result => return Ok(result?),
            }
        }
    }

    /// Reads the next page. The cursor advances only on success, so a failed attempt can be
    /// retried.
    async fn read_page(&mut self) -> Result<EncodedPage, Rejection> {
        let mut cursor = self.cursor.clone();
        let shared = self.read_shared(&mut cursor).await;
        let charge = |bytes| {
            let charge = self.caller_context.quota.charge(bytes);
            charge.ok_or(Rejection::Overloaded(Overload::Memory))
        };
        let (charge, page, source) = match shared {
            Some((page, source)) => (charge(page.bytes.len())?, page, source),
            None => {
                let page = self.read_history(&mut cursor).await?;
                let charge = charge(page.bytes())?;
                (charge, self.encode(page).await, PageSource::History)
            }
        };
        self.charge = Some(charge);
        self.cursor = cursor;
        self.subscribers
            .metrics
            .feeds
            .sent(page.summary, source, self.last_source);
        self.last_source = source;
        Ok(page)
    }

    /// Reads a follower's next page from the tail or the backlog, if one of them has it.
    async fn read_shared(&self, cursor: &mut Cursor) -> Option<(EncodedPage, PageSource)> {
        let subscription = self.subscription.as_ref()?;
        let format = self.format();
        if let Some(page) = format.encode(|encoder| subscription.read(cursor, encoder)) {
            return Some((page, PageSource::Tail));
        }
        let is_ready = subscription.prepare_backlog(cursor).await;
        let page = match is_ready {
            true => format.encode(|encoder| subscription.read_backlog(cursor, encoder))?,
            // Reading through the bank index instead would take the cores that the loader is short of.
            false => format.encode_page(&Page {
                entries: Vec::new(),
                through: cursor.position(),
            }),
        };
        Some((page, PageSource::Backlog))
    }

    async fn read_history(&self, cursor: &mut Cursor) -> Result<Page, Rejection> {
        let _read = match cursor.feed() {
            Caller::Bank(bank) if cursor.is_far_behind() => Some(
                self.subscribers
                    .shared_scan
                    .begin_read(bank, cursor.position())
                    .await,
            ),
            _ => None,
        };
        let began = Instant::now();
        let reply = self
            .dispatcher
            .call(
                &self.caller_context,
                Call::Read(cursor.feed(), cursor.query()),
            )
            .await?;
        let page = if let Reply::Read(answer) = reply {
            cursor.on_answer(answer)
        } else {
            None
        };
        cursor.fit_to_deadline(began.elapsed(), self.dispatcher.call_deadline());
        Ok(page.expect("a query for a page of the log is answered with one"))
    }
}
