//! Makes sure that a caller gets only the answer to its own request.
//!
//! A write whose result does not match it gets no answer, and raises an alert. Its frontend goes on sending
//! it, so the caller gets its true first answer or, at the deadline, an unknown outcome.

use mendlog_base::{Head, Position};
use mendlog_ledger::Request;
use mendlog_replica_api::context::Context;
use mendlog_state::{RequestResult, WriteAnswer};

use crate::Event;

/// The result of `request`, which was sealed as the `nth` of the batch that ends at `head`.
pub(super) fn result_of<'a>(
    cx: &mut Context,
    head: Head,
    results: &'a [RequestResult],
    nth: usize,
    request: &Request,
) -> Option<&'a RequestResult> {
    let result = RequestResult::find(results, nth, request);
    if result.is_none() {
        report(cx, head.position);
    }
    result
}

/// Checks that an answer which another replica has sent has an outcome for each item of `request`.
pub(super) fn fits(cx: &mut Context, answer: &WriteAnswer, request: &Request) -> bool {
    let fits = answer.outcomes.len() == request.count();
    if !fits {
        report(cx, answer.first);
    }
    fits
}

#[cold]
fn report(cx: &mut Context, position: Position) {
    cx.counters.mismatched_results += 1;
    cx.event(Event::ResultMismatch(position));
}
