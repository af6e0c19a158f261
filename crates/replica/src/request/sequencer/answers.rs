//! Answers the calls whose requests have been applied, or will not be logged.

use mendlog_ledger::Request;
use mendlog_replica_api::context::Context;
use mendlog_state::{RequestResult, StateMachine};

use crate::Rejection;
use crate::request::inflight_dedup::InflightDedup;
use crate::request::{Answers, Lookup, Origin, QueryScheduler};

/// Knows which calls wait for each request, and gives them its result or its refusal.
#[derive(Default)]
pub(super) struct Answerer {
    duplicates: InflightDedup,
    /// The requests that are being refused for the state of the cluster, and have no answer yet.
    refused: Vec<(Origin, Request, Rejection)>,
}

impl Answerer {
    /// Notes a request that has been admitted, so that copies of it can share its answer.
    pub fn expect(&mut self, cx: &Context, request: &Request) {
        self.duplicates.expect(cx, request);
    }

    /// If `request` is a copy of an admitted request, makes its call wait for that request's answer
    /// and returns true.
    pub fn absorb(&mut self, origin: Origin, request: &Request) -> bool {
        self.duplicates.absorb(origin, request)
    }

    /// Refuses a request that has not been admitted. [`Self::answer_refused`] sends the answer.
    pub fn refuse(&mut self, origin: Origin, request: Request, rejection: Rejection) {
        self.refused.push((origin, request, rejection));
    }

    /// Stops tracking requests that will not be logged. Their callers get `rejection`, or no answer
    /// if it is `None`.
    pub fn dismiss(
        &mut self,
        cx: &mut Context,
        requests: impl IntoIterator<Item = (Origin, Request)>,
        rejection: Option<Rejection>,
    ) {
        let mut answers = Answers::default();
        for (origin, request) in requests {
            let origins = self.duplicates.conclude(origin, &request);
            match rejection {
                Some(rejection @ (Rejection::Overloaded(_) | Rejection::LevelNotOffered(_))) => {
                    origins.for_each(|origin| answers.add(origin, Err(rejection)));
                }
                Some(rejection) => {
                    let refused = origins.map(|origin| (origin, request.clone(), rejection));
                    self.refused.extend(refused);
                }
                None => {}
            }
        }
        answers.send(cx);
    }

    /// Answers the requests that have been refused since the last call. One that has run must get
    /// its first answer instead, and only the disk may know whether it has. So this returns
    /// look-ups for those that may have.
    pub fn answer_refused(
        &mut self,
        cx: &mut Context,
        state_machine: Option<&StateMachine>,
    ) -> Vec<Lookup> {
        let mut answers = Answers::default();
        let mut lookups = Vec::new();
        for (origin, request, rejection) in std::mem::take(&mut self.refused) {
            if state_machine.is_some_and(|it| !it.has_never_run(request.id())) {
                lookups.push(Lookup::OverLimit(origin, request, rejection));
            } else {
                answers.add(origin, Err(rejection));
            }
        }
        answers.send(cx);
        lookups
    }

    /// Adds the answers to an applied request's calls to `answers`. A request that had run before is
    /// looked up instead. Without a `result` the calls get no answer.
    pub fn conclude(
        &mut self,
        cx: &Context,
        (origin, request): (Origin, Request),
        result: Option<&RequestResult>,
        answers: &mut Answers,
        queries: &mut QueryScheduler,
    ) {
        for origin in self.duplicates.conclude(origin, &request) {
            match result.map(|it| &it.answer) {
                Some(Some(receipt)) => answers.add(origin, Ok(receipt.clone())),
                Some(None) => queries.submit(cx, Lookup::Retry(origin, request.clone())),
                None => {}
            }
        }
    }
}
