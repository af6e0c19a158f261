//! Short descriptions of calls and responses, for traces and failure messages.

use std::fmt::{self, Display, Formatter};

use mendlog_ledger::RequestId;
use mendlog_replica::{Call, Reply};
use mendlog_state::Query;

use crate::Response;

/// Displays a value in a few words, where its `Debug` output could take pages.
pub(crate) struct Brief<'a, T>(pub(crate) &'a T);

impl Display for Brief<'_, RequestId> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(
            f,
            "request {:04x}/{}",
            self.0.client.0 as u16, self.0.number
        )
    }
}

impl Display for Brief<'_, Call> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.0 {
            Call::Write(request) => write!(
                f,
                "{}, of {} entries",
                Brief(&request.id()),
                request.count()
            ),
            Call::Read(_, Query::Accounts(ids)) => write!(f, "look up {} accounts", ids.len()),
            Call::Read(
                _,
                Query::Transfers(ids)
                | Query::TransfersFrom(_, ids)
                | Query::TransfersOrKept { ids, .. }
                | Query::TransfersDuring { ids, .. },
            ) => {
                write!(f, "look up {} transfers", ids.len())
            }
            Call::Read(_, query) => write!(f, "{query:?}"),
            other => write!(f, "{other:?}"),
        }
    }
}

impl Display for Brief<'_, Response> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.0 {
            Ok(Reply::Written(receipt) | Reply::Repeated(receipt, ..)) => {
                write!(f, "a receipt from position {}", receipt.first)
            }
            Ok(Reply::Read(answer)) => write!(f, "an answer as of position {}", answer.position),
            Ok(Reply::Tail(Some(chunk))) => {
                write!(f, "the tail through position {}", chunk.through())
            }
            Ok(other) => write!(f, "{other:?}"),
            Err(refusal) => write!(f, "{refusal:?}"),
        }
    }
}
