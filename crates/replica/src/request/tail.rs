//! Reads the newest applied entries for this replica's feed subscribers. The subscribers share the
//! result through a [`Tail`](mendlog_state::feed::Tail).
//!
//! The server makes at most two such calls at a time, however many subscribers there are: one for the
//! tail, and one for the [`Backlog`](mendlog_state::feed::Backlog) of those that are behind it. So a call
//! gets its own job, and never queues behind clients' reads. The call needs no read index, since a
//! feed is allowed to lag and every applied entry is committed.

use mendlog_base::{Head, Instant, Position};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Generation};
use mendlog_state::StateMachine;
use mendlog_state::feed::TailChunk;
use mendlog_store::Damage;

use crate::{CallToken, Effect, Lane, Rejection, Reply, Unavailability};

/// The [`Call::Tail`](crate::Call::Tail)s that have not been answered.
#[derive(Default)]
pub(crate) struct TailReader {
    calls: Vec<TailCall>,
}

struct TailCall {
    token: CallToken,
    after: Option<Position>,
    deadline: Instant,
    reading: bool,
}

impl TailReader {
    /// Queues a call for the entries after a position.
    pub fn request(&mut self, cx: &Context, token: CallToken, after: Option<Position>) {
        let deadline = cx.now + cx.tuning.tail_wait();
        self.calls.push(TailCall {
            token,
            after,
            deadline,
            reading: false,
        });
    }

    /// Starts a read for each call that has new entries, and answers those that have waited long
    /// enough. `state` is `None` while this replica may not answer from its own state machine.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        state: Option<(&StateMachine, Head)>,
        generation: Generation,
    ) {
        self.calls.retain_mut(|call| {
            if cx.due(call.deadline) {
                cx.effects
                    .push(Effect::Reply(call.token, Ok(Reply::Tail(None))));
                return false;
            }
            if let Some((state_machine, applied)) = state
                && !call.reading
                && call.after.is_none_or(|after| after < applied.position)
            {
                call.reading = true;
                let TailCall { token, after, .. } = *call;
                let state_machine = state_machine.clone();
                cx.run(Lane::Read, "read tail", move |_| {
                    Finished::TailRead(generation, token, state_machine.read_tail(after))
                });
            }
            true
        });
    }

    /// Answers a call with the result of its job, if the call is still waiting. `read` is `None` if
    /// the state machine has been reloaded since the job began.
    ///
    /// If the read met damage, the call is simply rejected. Feed subscribers then fall back to
    /// ordinary reads of history, which wait for repairs and report any loss.
    pub fn on_read(
        &mut self,
        cx: &mut Context,
        token: CallToken,
        read: Option<Result<TailChunk, Damage>>,
    ) {
        let Some(nth) = self.calls.iter().position(|call| call.token == token) else {
            return;
        };
        self.calls.remove(nth);
        let reply = match read {
            Some(Ok(chunk)) => Ok(Reply::Tail(Some(chunk))),
            Some(Err(_)) | None => Err(Rejection::Unavailable(Unavailability::Reloading)),
        };
        cx.effects.push(Effect::Reply(token, reply));
    }
}
