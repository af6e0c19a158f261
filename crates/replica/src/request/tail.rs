//! Reads the newest applied entries for this replica's feed subscribers. The subscribers share the
//! result through a [`Tail`](mendlog_state::feed::Tail).
//!
//! The server makes only a few such calls at a time, however many subscribers there are: one for the
//! tail, and some for the [`Backlog`](mendlog_state::feed::Backlog) of those that are behind it. So a call
//! gets its own job, and never queues behind clients' reads. Those for old entries run no more at once
//! than scans may, so they give way to commits. The call needs no read index, since a
//! feed is allowed to lag and every applied entry is committed.

use mendlog_base::{Head, Instant, Position};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Generation};
use mendlog_state::StateMachine;
use mendlog_state::feed::{Tail, TailChunk};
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
    /// Whether it is reading entries that a tail would no longer need.
    is_old: bool,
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
            is_old: false,
        });
    }

    /// How many jobs are reading old entries.
    pub fn old_reads(&self) -> usize {
        self.calls.iter().filter(|it| it.is_old).count()
    }

    /// Starts a read for each call that has new entries, and answers those that have waited long
    /// enough. `state` is `None` while this replica may not answer from its own state machine.
    /// At most `scan_jobs` read old entries.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        state: Option<(&StateMachine, Head)>,
        generation: Generation,
        scan_jobs: usize,
    ) {
        let mut room = scan_jobs.saturating_sub(self.old_reads());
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
                let behind = call.after.map_or(0, |after| applied.position - after);
                let is_old = behind > Tail::CAPACITY as u64;
                if is_old && room == 0 {
                    return true;
                }
                room -= usize::from(is_old);
                call.is_old = is_old;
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
