//! Answers `SearchLog`: turns its range of time into positions, and reads one page.
//!
//! A caller may leave the times out after its first page, which is the one with no `last_position`. On a ledger that
//! was loaded, transfers from before `since` can lie within the range of positions. So a first page must pass them all.

use std::sync::Arc;
use std::time::Duration;

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, Loading};
use mendlog_state::{Answer, Found, LogSearch, Query, TransferFilter};
use tokio::time::Instant;

use super::{encode, enquiries, feed};

type Result<T> = std::result::Result<T, ConnectError>;

/// The most characters in a reference.
const MAX_REFERENCE: usize = 35;

const CANNOT_PASS: &str = "on this loaded ledger, a search that includes the time of the load needs its times on every page; \
    upgrade the client, or give the first page a last_position, such as 9223372036854775807, and keep the times";

/// The response to `request`. `read` runs a query for its caller, and `loading` is awaited only after one has run.
/// A first page reads on for at most `patience`.
pub async fn page<F: Future<Output = Result<Answer>>>(
    request: &api::SearchLogRequestView<'_>,
    read: impl Fn(Query) -> F,
    loading: impl Future<Output = Arc<Loading>>,
    patience: Duration,
) -> Result<api::SearchLogResponse> {
    let deadline = Instant::now() + patience;
    let mut search = decode(request)?;
    let cursor = search.after;
    let times = search.filter.times.clone();
    let range_after = |after| {
        let times = times.clone();
        read(Query::FeedRange { times, after })
    };
    if request.since.is_some() || request.until.is_some() {
        let (after, last) = range(range_after(cursor).await?)?;
        search.after = after;
        search.last = search.last.min(last);
    }
    let mut page = api::SearchLogResponse::default();
    search.after = read_into(&mut page, &mut search, cursor, &read).await?;
    if request.since.is_none() || request.last_position.is_some() || search.after >= search.last {
        return Ok(page);
    }
    for stretch in loading.await.stretches() {
        if stretch.last <= search.after {
            continue;
        }
        let start = search.after.max(Position(stretch.first.0 - 1));
        let (last_older, _) = range(range_after(start).await?)?;
        // Kept times never fall, so no later stretch has an older transfer either.
        if start >= search.last || last_older <= start {
            break;
        }
        // What lies before a stretch is accounts, controls and refused transfers.
        while search.after < start && !search.filter.accepted_only {
            if search.limit == 0 || Instant::now() >= deadline {
                return Err(ConnectError::failed_precondition(CANNOT_PASS));
            }
            let last = std::mem::replace(&mut search.last, start);
            search.after = read_into(&mut page, &mut search, cursor, &read).await?;
            search.last = last;
        }
        search.after = last_older.min(search.last);
    }
    page.through_position = search.after.0;
    page.last_position = search.last.0;
    Ok(page)
}

/// Adds one read's worth of `search` to `page`, and takes that from its limit. Returns how far it has got.
async fn read_into<F: Future<Output = Result<Answer>>>(
    page: &mut api::SearchLogResponse,
    search: &mut LogSearch,
    cursor: Position,
    read: &impl Fn(Query) -> F,
) -> Result<Position> {
    let answer = read(Query::SearchLog(Box::new(search.clone()))).await?;
    feed::check_within_log(cursor, answer.position)?;
    let Found::Searched {
        entries,
        through,
        incarnation,
    } = answer.found
    else {
        return Err(encode::mismatch());
    };
    search.last = search.last.min(answer.position);
    search.limit = search.limit.saturating_sub(entries.len());
    page.entries.extend(encode::entries(entries));
    page.through_position = through.0;
    page.last_position = search.last.0;
    page.incarnation = incarnation;
    Ok(through)
}

/// The two positions in the answer to a [`Query::FeedRange`].
fn range(answer: Answer) -> Result<(Position, Position)> {
    match answer.found {
        Found::Range { after, last } => Ok((after, last)),
        _ => Err(encode::mismatch()),
    }
}

/// The search that `request` asks for.
fn decode(request: &api::SearchLogRequestView) -> Result<LogSearch> {
    let amounts = request.min_amount..=request.max_amount.unwrap_or(u64::MAX);
    let is_too_long = |text: &str| text.chars().count() > MAX_REFERENCE;
    let flaw = if amounts.is_empty() {
        "min_amount must not be above max_amount"
    } else if request.since > request.until.or(request.since) {
        "since must not be after until"
    } else if is_too_long(request.reference) || is_too_long(request.reference_contains) {
        "reference and reference_contains must be at most 35 characters"
    } else {
        return Ok(LogSearch {
            filter: TransferFilter {
                account: (request.account != 0).then_some(AccountId(request.account)),
                reference: request.reference.to_owned(),
                reference_part: request.reference_contains.to_owned(),
                amounts,
                accepted_only: request.accepted_only,
                times: Timestamp(request.since.unwrap_or(0))
                    ..=Timestamp(request.until.unwrap_or(u64::MAX)),
            },
            after: Position(request.after_position),
            last: Position(request.last_position.unwrap_or(u64::MAX)),
            limit: enquiries::page_size(request.limit)?,
        });
    };
    Err(ConnectError::invalid_argument(flaw))
}
