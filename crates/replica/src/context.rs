//! What every part of the replica has to hand: the time, the settings, and the way out.

use std::collections::VecDeque;
use std::io;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_store::{DurableWrite, Store};
use mendlog_vsr::{BootId, Quorums};

use crate::job::{Finished, Purpose};
use crate::message::Body;
use crate::{Counters, Effect, Event, Founding, Job, Lane, Message, Tuning, Write};

pub(crate) struct Context {
    pub me: ReplicaId,
    pub boot: BootId,
    /// The founding that the superblock says this replica belongs to.
    pub founding: Option<Founding>,
    pub quorums: Quorums,
    pub tuning: Tuning,
    pub store: Store,
    pub started: Instant,
    pub now: Instant,
    /// The earliest time that any part has said it is waiting for, in this poll.
    pub wake: Instant,
    pub counters: Counters,
    /// Numbers the steps of all sweeps, and the jobs of look-ups.
    pub steps: u64,
    pub effects: Vec<Effect>,
    /// What this replica has sent to itself, as a primary's own frontend does.
    pub loopback: VecDeque<Body>,
}

impl Context {
    pub fn peers(&self) -> ReplicaSet {
        self.quorums.everyone().without(self.me)
    }

    /// Whether a time has come. If not, the replica will be polled again when it does.
    pub fn due(&mut self, at: Instant) -> bool {
        if self.now < at {
            self.wake = self.wake.min(at);
        }
        self.now >= at
    }

    /// Has the replica polled again by this time, if there is one.
    pub fn wake_by(&mut self, at: Option<Instant>) {
        self.wake = at.map_or(self.wake, |at| self.wake.min(at));
    }

    pub fn send(&mut self, to: ReplicaId, body: Body) {
        self.broadcast(ReplicaSet::NONE.with(to), body);
    }

    pub fn broadcast(&mut self, to: ReplicaSet, body: Body) {
        let others = to.without(self.me);
        if others.is_empty() {
            return self.loopback.extend(to.contains(self.me).then_some(body));
        }
        assert!(!to.contains(self.me));
        let message = Message {
            body,
            founding: self.founding,
            boot: self.boot,
        };
        self.effects.push(match others.iter().next() {
            Some(only) if others.len() == 1 => Effect::Send(only, message),
            _ => Effect::Broadcast(others, message),
        });
    }

    pub fn run(
        &mut self,
        lane: Lane,
        name: &'static str,
        work: impl FnOnce(&Store) -> Finished + Send + 'static,
    ) {
        let store = self.store.clone();
        self.effects
            .push(Effect::Run(Job::new(lane, name, move || work(&store))));
    }

    /// Asks for a durable write.
    pub fn write(&mut self, data: DurableWrite, purpose: Purpose) {
        self.effects.push(Effect::Write(Write { data, purpose }));
    }

    pub fn event(&mut self, event: Event) {
        self.effects.push(Effect::Event(event));
    }

    /// Notes a failed write, and says when to try it again.
    pub fn write_failed(&mut self, error: &io::Error) -> Instant {
        self.event(Event::WriteFailed(error.to_string()));
        self.now + self.tuning.heartbeat
    }
}
