//! `ReadLog`: the log as a stream of pages.
//!
//! A page is read only when HTTP/2 has room for it, and nothing is kept between pages but a position. So
//! a slow consumer holds one page of memory, which is charged to its quota, and slows nobody else.

use std::sync::Arc;
use std::time::Duration;

use connectrpc::ConnectError;
use futures::{Stream, stream};
use mendlog_api as api;
use mendlog_base::Position;
use mendlog_books::{Entry, Found, Query};
use mendlog_ledger::Caller;
use mendlog_replica::{Call, Overload, Refusal};

use super::dispatch::Dispatcher;
use super::quota::Charge;
use super::{Visitor, encode, ledger};

/// In positions. An entry is under 500 bytes even as JSON, so a page is well under 4 MiB.
const LARGE_PAGE: usize = 4096;

/// For a follower at the end of the log, of which there may be hundreds, each charged for a whole page.
const SMALL_PAGE: usize = 1024;

/// A follower that has caught up lets this much gather, rather than reading after every batch.
const GATHER: Duration = Duration::from_millis(5);

pub struct Feed {
    dispatcher: Arc<Dispatcher>,
    visitor: Visitor,
    after: Position,
    /// How many more entries may be sent.
    wanted: usize,
    follow: bool,
    /// Without `follow`: where the log ended when the first page was read.
    end: Option<Position>,
    caught_up: bool,
    /// For the page that the consumer has yet to take.
    charge: Option<Charge>,
}

impl Feed {
    pub(super) fn new(
        dispatcher: Arc<Dispatcher>,
        visitor: Visitor,
        request: &api::ReadLogRequestView,
    ) -> Self {
        let wanted = usize::try_from(request.limit).ok().filter(|&limit| limit > 0).unwrap_or(usize::MAX);
        let after = Position(request.after_position);
        Self {
            dispatcher,
            visitor,
            after,
            wanted,
            follow: request.follow,
            end: None,
            caught_up: false,
            charge: None,
        }
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<api::ReadLogResponse, ConnectError>> {
        stream::try_unfold(self, |mut feed| async {
            while feed.wanted > 0 && feed.end.is_none_or(|end| feed.after < end) {
                let entries = encode::entries(feed.next_page().await?);
                if !entries.is_empty() {
                    return Ok(Some((api::ReadLogResponse { entries, ..Default::default() }, feed)));
                }
            }
            Ok(None)
        })
    }

    async fn next_page(&mut self) -> Result<Vec<Entry>, ConnectError> {
        self.charge = None;
        let mut limit = LARGE_PAGE;
        if self.caught_up {
            tokio::time::sleep(GATHER).await;
            self.dispatcher.call(&self.visitor, Call::Await(self.after)).await.map_err(encode::refusal)?;
            limit = SMALL_PAGE;
        }
        // A bank is shown only some positions, so its limit says nothing of how far to look.
        if self.visitor.caller == Caller::Operator {
            limit = limit.min(self.wanted);
        }
        let answer =
            ledger::read(&self.dispatcher, &self.visitor, Query::Log { after: self.after, limit }).await?;
        let Found::Log { mut entries, through } = answer.found else { return Err(encode::mismatch()) };
        if !self.follow {
            let end = *self.end.get_or_insert(answer.position);
            entries.retain(|entry| entry.position <= end);
        }
        entries.truncate(self.wanted);
        let charge = self.visitor.quota.charge(size_of_val(&entries[..]));
        self.charge = Some(charge.ok_or_else(|| encode::refusal(Refusal::Overloaded(Overload::Memory)))?);
        self.wanted -= entries.len();
        self.after = self.after.max(through);
        self.caught_up = self.after >= answer.position;
        Ok(entries)
    }
}
