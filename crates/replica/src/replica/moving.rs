//! How a member takes another place, as when a standby is seated or a voter is retired.
//!
//! It ends all its work, and opens its disk again under a new boot ID. So to its peers, and to every
//! rule of the protocol, that place's replica has merely restarted.

use std::sync::Arc;

use mendlog_base::Hash;
use mendlog_replica_api::job::Ticket;
use mendlog_store::Disk;
use mendlog_vsr::BootId;

use super::Replica;
use super::life_cycle::Stage;
use super::unreadable::Unreadable;
use crate::{Call, CallToken, Config, Effect, Lane, Rejection, Unavailability};

/// What a process needs in order to open its disk again.
pub(super) struct Reopener {
    config: Config,
    disk: Arc<dyn Disk>,
    /// How many jobs and writes may still change the disk.
    busy: usize,
    /// The unanswered calls that no deadline will end.
    calls: Vec<CallToken>,
}

impl Reopener {
    pub fn new(config: Config, disk: Arc<dyn Disk>) -> Self {
        Self {
            config,
            disk,
            busy: 0,
            calls: Vec::new(),
        }
    }

    /// Notes a call that has been given to an owner.
    pub fn on_call(&mut self, token: CallToken, call: &Call) {
        if let Call::Tail(_) | Call::Scrub | Call::StateHash = call {
            self.calls.push(token);
        }
    }

    /// Gives each job and write its ticket, and notes the replies.
    pub fn on_effects(&mut self, boot: BootId, effects: &mut [Effect]) {
        for effect in effects {
            let (ticket, is_awaited) = match effect {
                // These only read the disk, and a store may keep them for a long time.
                Effect::Run(job) if matches!(job.lane(), Lane::Archive | Lane::OldRead) => {
                    (&mut job.ticket, false)
                }
                Effect::Run(job) => (&mut job.ticket, true),
                Effect::Write(write) => (&mut write.ticket, true),
                Effect::Reply(token, _) => {
                    self.calls.retain(|it| it != token);
                    continue;
                }
                _ => continue,
            };
            *ticket = Ticket {
                boot: boot.0,
                is_awaited,
            };
            self.busy += usize::from(is_awaited);
        }
    }

    /// Notes that a job or a write has ended. Returns whether it is of the process's current `boot`.
    pub fn on_done(&mut self, boot: BootId, ticket: Ticket) -> bool {
        self.busy -= usize::from(ticket.is_awaited);
        ticket.boot == boot.0
    }
}

impl Replica {
    /// Stops acting as the present replica. The results of running jobs will be dropped.
    pub(super) fn begin_move(&mut self) {
        self.stage = Stage::Moving;
        self.cx.wake = self.cx.now;
    }

    /// Starts to read the disk again, once nothing can write to it.
    pub(super) fn poll_move(&mut self) {
        // This poll's effects have not been counted yet.
        if !self.cx.effects.is_empty() {
            self.cx.wake = self.cx.now;
        } else if self.reopener.busy == 0 {
            self.refuse_open_calls();
            self.cx.boot = BootId(Hash::of(&self.cx.boot.0.to_le_bytes()).short());
            self.reopener.config.watermark = self.watermark();
            let Reopener { config, disk, .. } = &self.reopener;
            let reading = Unreadable::at_once(&self.cx, config.clone(), disk.clone());
            self.stage = Stage::Opening(Box::new(reading));
            self.cx.wake = self.cx.now;
        }
    }

    /// Ends the calls that no deadline will. Their owners must not be polled again.
    pub(super) fn refuse_open_calls(&mut self) {
        self.requests.forget_tail_calls();
        let refusal = Err(Rejection::Unavailable(Unavailability::Joining));
        // Replies since the last poll have not been noted yet.
        for effect in &self.cx.effects {
            if let Effect::Reply(token, _) = effect {
                self.reopener.calls.retain(|it| it != token);
            }
        }
        let calls = self.reopener.calls.drain(..);
        self.cx
            .effects
            .extend(calls.map(|token| Effect::Reply(token, refusal.clone())));
    }
}
