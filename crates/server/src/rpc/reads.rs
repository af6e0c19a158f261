//! Runs a query for a caller, and turns its refusals into errors.

use connectrpc::ConnectError;
use mendlog_replica::{Call, Reply};
use mendlog_state::{Answer, Found, NotFinal, Query};

use super::dispatch::{Answered, Dispatcher};
use super::{CallerContext, encode};
use crate::quota::Reservation;

/// Makes a linearizable read.
pub(super) async fn read(
    dispatcher: &Dispatcher,
    caller_context: &CallerContext,
    query: Query,
) -> Result<Answer, ConnectError> {
    Ok(charged_read(dispatcher, caller_context, query).await?.0)
}

/// Like [`read`], and also returns the reservation of the answer's memory.
pub(super) async fn charged_read(
    dispatcher: &Dispatcher,
    caller_context: &CallerContext,
    query: Query,
) -> Result<(Answer, Reservation), ConnectError> {
    let call = Call::Read(caller_context.caller, query);
    let answered = dispatcher.charged_call(caller_context, call).await;
    let Answered { reply, charge } = answered.map_err(encode::refusal)?;
    match reply.map_err(encode::refusal)? {
        Reply::Read(Answer {
            found: Found::NotFinal(why),
            ..
        }) => Err(ConnectError::invalid_argument(not_final(why))),
        Reply::Read(answer) => Ok((answer, charge)),
        _ => Err(encode::mismatch()),
    }
}

fn not_final(why: NotFinal) -> String {
    let cause = match why {
        NotFinal::Ahead(ahead) => format!(
            "that time has not come yet: it is {} s ahead of the ledger's clock",
            ahead.as_secs()
        ),
        NotFinal::Loading => {
            "the ledger is new or not opened yet, so transfers from that time can still be loaded"
                .to_owned()
        }
    };
    format!("{cause}; ask again later, or give no end to read what there is so far")
}
