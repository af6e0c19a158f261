//! Adds their first outcomes to the answer to transfers that were duplicates, or too old.
//!
//! The primary's answer says only that such a transfer did not run now. So the frontend keeps the
//! call open, and asks its own state machine. It first asks for what can be read at once, and then
//! once more, with the archive, if that left anything unknown. The write has run, so whatever stops
//! those reads, the caller gets its receipt with as much as is known by then.
//!
//! New payments in the same request wait meanwhile, so the first answer to such a request gives the
//! archive only a short time. Nor does its first read wait a round trip for a read index. It is about
//! entries up to the write's own, so any state that includes the write can answer it.

use mendlog_base::Position;
use mendlog_ledger::{Caller, Request};
use mendlog_state::{
    Answer, FirstOutcomes, FirstUse, Found, Moved, Query, Repeat, Stage, WriteAnswer,
};

use crate::{Rejection, Reply, Unavailability};

/// A write that the frontend holds without forwarding it, and what is known of its repeats.
pub(super) struct Repeats {
    request: Request,
    /// Set once the write has been answered.
    known: Option<(WriteAnswer, Vec<Repeat>)>,
    /// What the repeated sweeps in `known` moved.
    moved: Moved,
    has_waited: bool,
}

/// What the frontend does next with the call.
pub(super) enum Next {
    /// Ends it.
    Reply(Result<Reply, Rejection>),
    /// Runs this read for it. The position is that of the write's last entry.
    Ask(Caller, Query, Position),
    /// Goes on waiting for the read that it has begun.
    Wait,
}

impl Repeats {
    pub fn of(request: &Request) -> Box<Self> {
        Box::new(Self {
            request: request.clone(),
            known: None,
            moved: Moved::default(),
            has_waited: false,
        })
    }

    /// The write's request.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// Whether the write's receipt has come.
    pub fn is_answered(&self) -> bool {
        self.known.is_some()
    }

    /// Whether the request has a transfer whose answer needs no read.
    pub fn delays_others(&self) -> bool {
        let known = self.known.as_ref();
        known.is_some_and(|(receipt, repeats)| repeats.len() < receipt.outcomes.len())
    }

    /// Takes the answer to the write, or to the last read.
    pub fn on_reply(&mut self, reply: Result<Reply, Rejection>) -> Next {
        let Some((receipt, repeats)) = &mut self.known else {
            return self.on_write_answered(reply);
        };
        match reply {
            Ok(Reply::Written(_)) => return Next::Wait,
            Err(Rejection::Unavailable(Unavailability::Denied)) => return Next::Reply(reply),
            Ok(Reply::Read(Answer {
                found:
                    Found::FirstOutcomes {
                        repeats: found,
                        moved,
                        ..
                    },
                ..
            })) => {
                *repeats = found;
                self.moved = moved;
                if !self.has_waited && repeats.iter().any(|it| it.1 == FirstUse::Unknown) {
                    self.has_waited = true;
                    let receipt = receipt.clone();
                    return self.ask(receipt);
                }
            }
            Ok(_) | Err(_) => {}
        }
        let repeats = std::mem::take(repeats);
        let moved = std::mem::take(&mut self.moved);
        Next::Reply(Ok(Reply::Repeated(receipt.clone(), repeats, moved)))
    }

    fn on_write_answered(&mut self, reply: Result<Reply, Rejection>) -> Next {
        match reply {
            Ok(Reply::Written(receipt))
                if receipt.repeats().next().is_some() && self.request.has_transfers() =>
            {
                let unknown = receipt.repeats().map(|it| (it, FirstUse::Unknown));
                self.known = Some((receipt.clone(), unknown.collect()));
                self.ask(receipt)
            }
            reply => Next::Reply(reply),
        }
    }

    fn ask(&self, receipt: WriteAnswer) -> Next {
        let question = FirstOutcomes {
            request: self.request.clone(),
            stage: Stage::Logged(receipt.first, receipt.outcomes.to_vec()),
            may_wait: self.has_waited,
        };
        let caller = self.request.id().caller;
        let last = receipt.first + (receipt.outcomes.len() as u64 - 1);
        Next::Ask(caller, Query::FirstOutcomes(Box::new(question)), last)
    }
}
