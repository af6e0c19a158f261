//! Holds a read by time until that time is *final*: until no further entry can have it, or an earlier one.
//!
//! An entry gets its time before it commits, and a new primary's clocks may be behind. So neither a read index nor
//! any clock shows that a time is final. A committed entry with a later time does, since the log's time never
//! goes back. On an idle ledger, the replica asks the primary to log one. A primary of release 0.6.0 ignores that,
//! so it is sent a raise to the level that the ledger already has.

use std::collections::BTreeMap;

use mendlog_base::{Head, Instant, ReplicaId, Timestamp, View};
use mendlog_ledger::{Caller, ClientId, Control, Operation, Request, RequestId};
use mendlog_replica_api::config::TIME_MARK_INTERVAL;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, CallId};
use mendlog_state::{Answer, Found, NotFinal, Query, StateMachine};

use super::{Frontend, Lookup};
use crate::{Rejection, Reply, Unavailability};

/// The reads whose read indexes have been applied, and whose times are not final yet.
#[derive(Default)]
pub(crate) struct FinalTimes {
    /// By their times, and then the numbers of their calls.
    waiting: BTreeMap<(Timestamp, u64), (Caller, Query)>,
    /// A length of the log, in blocks, that covers all their read indexes. A state machine that has
    /// been reloaded may be behind it.
    read_index: u64,
    ask_at: Instant,
    /// When the primary will have had long enough to answer the asking.
    raise_at: Instant,
    /// How many raises have been sent.
    raises: u64,
}

impl FinalTimes {
    /// Returns `read` if it may run now. Otherwise keeps it, or refuses it if it would wait for too long.
    /// `read_clocks` gives the upper bound on the time.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        read: Lookup,
        (state_machine, applied): (&StateMachine, Head),
        frontend: &mut Frontend,
        read_clocks: impl FnOnce(&Context) -> Option<Timestamp>,
    ) -> Option<Lookup> {
        let Lookup::Query(call, caller, query) = read else {
            return Some(read);
        };
        let final_before = match state_machine.can_load() {
            true => state_machine.loading().latest(),
            false => applied.time,
        };
        let Some(time) = query.complete_through().filter(|&it| it >= final_before) else {
            return Some(Lookup::Query(call, caller, query));
        };
        let ahead = read_clocks(cx).map(|now| time - now.max(applied.time));
        let refusal = match ahead.filter(|&it| it > cx.tuning.call_timeout) {
            _ if state_machine.can_load() => NotFinal::Loading,
            // This answer says that it is not final, by giving the end of the log. Clients ask about
            // a hold's deadline to learn whether it has passed.
            Some(_) if matches!(query, Query::PositionAt(_)) => {
                return Some(Lookup::Query(
                    call,
                    caller,
                    Query::PositionAt(Query::NO_END),
                ));
            }
            Some(ahead) => NotFinal::Ahead(ahead),
            None => {
                if self.waiting.is_empty() {
                    self.raise_at = cx.now + 2 * TIME_MARK_INTERVAL;
                }
                self.read_index = self.read_index.max(applied.blocks);
                self.waiting.insert((time, call.0), (caller, query));
                return None;
            }
        };
        let answer = Answer {
            position: applied.position,
            found: Found::NotFinal(refusal),
        };
        frontend.answer(cx, call, Ok(Reply::Read(answer)));
        None
    }

    /// Takes the next read whose time has become final.
    pub fn pop_final(&mut self, applied: Head) -> Option<Lookup> {
        let first = self.waiting.first_entry()?;
        let (time, call) = *first.key();
        if time >= applied.time || applied.blocks < self.read_index {
            return None;
        }
        let (caller, query) = first.remove();
        Some(Lookup::Query(CallId(call), caller, query))
    }

    /// Now and then, drops the reads that nobody waits for, and tells the primary of `view` about the rest.
    /// `is_older` says whether a replica may run the previous release.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        view: Option<View>,
        frontend: &mut Frontend,
        is_older: impl FnOnce(&Context, ReplicaId) -> bool,
    ) {
        if self.waiting.is_empty() || !cx.due(self.ask_at) {
            return;
        }
        self.ask_at = cx.now + cx.tuning.gossip_period();
        cx.wake_by(Some(self.ask_at));
        let is_abandoned = |key: &(_, u64), _: &mut _| !frontend.is_awaited(CallId(key.1));
        for ((_, call), _) in Vec::from_iter(self.waiting.extract_if(.., is_abandoned)) {
            let gone = Rejection::Unavailable(Unavailability::Disconnected);
            frontend.answer(cx, CallId(call), Err(gone));
        }
        let Some((view, &(time, call))) = view.zip(self.waiting.keys().next()) else {
            return;
        };
        let primary = cx.members.primary_of(view);
        let mut requests = Vec::new();
        if cx.now >= self.raise_at && primary != cx.me && is_older(cx, primary) {
            self.raise_at = cx.now + 2 * TIME_MARK_INTERVAL;
            // The frontend drops a write's answer to a read's call.
            requests.push((CallId(call), self.next_raise(cx)));
        }
        let body = Body::ForwardChecked {
            frontend: cx.boot,
            revision: frontend.denials().revision(),
            upper_bound: requests.is_empty().then_some(time),
            requests,
        };
        cx.send(primary, body);
    }

    /// A request that changes nothing, and that every release logs.
    fn next_raise(&mut self, cx: &Context) -> Request {
        self.raises += 1;
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId::marking_time(cx.boot.0),
            number: self.raises,
        };
        let raise = Operation::Control(Control::RaiseLevel(cx.levels.in_force()));
        Request::new(id, &[raise]).expect("a level is not 0")
    }
}
