//! One [`Lookup`]: which queue it belongs in, how a job runs it, and who is told what it has found.

use mendlog_base::Hash;
use mendlog_ledger::Caller;
use mendlog_replica_api::config::MAX_POINT_READ_ITEMS;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::CallId;
use mendlog_state::{RetryLookup, StateMachine};
use mendlog_store::Damage;

use super::{Finding, Kind};
use crate::request::fair_queue::Tenant;
use crate::request::validation::validate;
use crate::request::{Answers, Frontend, Lookup, Origin};
use crate::{Rejection, Reply, Unavailability};

impl Lookup {
    pub(super) fn items(&self) -> usize {
        match self {
            Self::Query(_, _, query) => query.items(),
            Self::Retry(_, request)
            | Self::OverLimit(_, request, _)
            | Self::FirstAnswer(_, request)
            | Self::Refused(_, request, _)
            | Self::Fenced(_, request, ..)
            | Self::Validate(_, request) => request.count(),
        }
    }

    pub(super) fn tenant(&self) -> Tenant {
        match self {
            Self::Query(_, caller, _) => Tenant::of_reader(*caller),
            Self::Retry(_, request)
            | Self::OverLimit(_, request, _)
            | Self::FirstAnswer(_, request)
            | Self::Refused(_, request, _)
            | Self::Fenced(_, request, ..)
            | Self::Validate(_, request) => Tenant::of(request),
        }
    }

    /// The queue that this look-up starts in.
    pub(super) fn kind(&self) -> Kind {
        match self {
            Self::Query(_, _, query) => Kind::of(query),
            _ if self.items() > MAX_POINT_READ_ITEMS => Kind::Scan,
            Self::Validate(..) | Self::Fenced(..) => Kind::Entries,
            _ => Kind::Point,
        }
    }

    pub(super) fn search(&self) -> Option<(Caller, Hash)> {
        match self {
            Self::Query(_, caller, query) => Some((*caller, query.search_key()?)),
            _ => None,
        }
    }

    pub(super) fn is_cancelled(&self, frontend: &Frontend) -> bool {
        self.call().is_some_and(|it| !frontend.is_awaited(it))
    }

    /// The call at this replica without which the look-up is pointless.
    pub(super) fn call(&self) -> Option<CallId> {
        match *self {
            Self::Query(call, ..) | Self::Validate(call, _) | Self::Fenced(call, ..) => Some(call),
            _ => None,
        }
    }

    pub(super) fn run(&self, state_machine: &StateMachine) -> Result<Finding, Damage> {
        match self {
            Self::Query(_, caller, query) => {
                state_machine.query(*caller, query).map(Finding::Answer)
            }
            Self::Retry(_, request)
            | Self::OverLimit(_, request, _)
            | Self::FirstAnswer(_, request)
            | Self::Refused(_, request, _) => {
                state_machine.look_up_retry(request).map(Finding::Retry)
            }
            Self::Validate(_, request) | Self::Fenced(_, request, ..) => {
                match state_machine.look_up_retry(request)? {
                    RetryLookup::NeverRan
                        if let Self::Fenced(.., check) = self
                            && let Some(refusal) = check.refusal(request, state_machine)? =>
                    {
                        Ok(Finding::Invalid(refusal))
                    }
                    RetryLookup::NeverRan => Ok(validate(request, state_machine)?
                        .map_or(Finding::Retry(RetryLookup::NeverRan), Finding::Invalid)),
                    retry => Ok(Finding::Retry(retry)),
                }
            }
        }
    }

    /// Answers the call that this look-up is for, given the look-up's result.
    pub(super) fn conclude(
        self,
        cx: &mut Context,
        finding: Result<Finding, Rejection>,
        frontend: &mut Frontend,
        answers: &mut Answers,
    ) {
        match (self, finding) {
            (Self::Query(call, ..), Ok(Finding::Answer(answer))) => {
                frontend.answer(cx, call, Ok(Reply::Read(answer)))
            }
            (Self::OverLimit(origin, _, rejection), Ok(Finding::Retry(RetryLookup::NeverRan))) => {
                answers.add(origin, Err(rejection))
            }
            // After a restart, look-ups wait for a lost entry. Its refusal leaves open whether the write has run,
            // so a new write need not be told less because it could not be told from a retry.
            (
                Self::OverLimit(origin, _, Rejection::DataLoss),
                Err(Rejection::Unavailable(Unavailability::Reloading)),
            ) => answers.add(origin, Err(Rejection::DataLoss)),
            (Self::OverLimit(origin, request, _), finding) => {
                Self::Retry(origin, request).conclude(cx, finding, frontend, answers)
            }
            (Self::Refused(call, _, rejection), Ok(Finding::Retry(RetryLookup::NeverRan))) => {
                frontend.answer(cx, call, Err(rejection))
            }
            (Self::FirstAnswer(call, _), Ok(Finding::Retry(RetryLookup::NeverRan))) => {
                frontend.answer(cx, call, Ok(Reply::NeverRan))
            }
            (Self::Fenced(call, request, ..), finding) => {
                Self::Validate(call, request).conclude(cx, finding, frontend, answers)
            }
            (Self::Validate(call, request), Ok(Finding::Retry(RetryLookup::NeverRan))) => {
                frontend.release(cx, call, request)
            }
            (Self::Validate(call, _), Ok(Finding::Invalid(rejection))) => {
                frontend.answer(cx, call, Err(rejection))
            }
            (
                Self::Refused(call, request, _)
                | Self::FirstAnswer(call, request)
                | Self::Validate(call, request),
                finding,
            ) => Self::Retry(Origin::local(cx, call), request)
                .conclude(cx, finding, frontend, answers),
            (Self::Query(call, ..), Err(rejection)) => frontend.answer(cx, call, Err(rejection)),
            (Self::Retry(origin, _), Ok(Finding::Retry(RetryLookup::Same(receipt)))) => {
                answers.add(origin, Ok(receipt))
            }
            (Self::Retry(origin, _), Ok(Finding::Retry(RetryLookup::OtherContents))) => {
                answers.add(origin, Err(Rejection::NumberUsed))
            }
            // This look-up was started because the request was known to have run, yet the state
            // machine does not show it. The state machine must have been reloaded from a checkpoint
            // since then, and its replay has not reached the request yet.
            (Self::Retry(origin, _), Ok(Finding::Retry(RetryLookup::NeverRan))) => answers.add(
                origin,
                Err(Rejection::Unavailable(Unavailability::Reloading)),
            ),
            (Self::Retry(origin, _), Err(rejection)) => answers.add(origin, Err(rejection)),
            _ => unreachable!("a look-up returns its own kind of result"),
        }
    }

    pub(super) fn refuse(self, cx: &mut Context, rejection: Rejection, frontend: &mut Frontend) {
        let mut answers = Answers::default();
        self.conclude(cx, Err(rejection), frontend, &mut answers);
        answers.send(cx);
    }
}
