//! The one task that owns the replica.
//!
//! It takes all the inputs that have gathered, polls once, hands the effects to those that will
//! carry them out, and sleeps until there is more or the replica's deadline comes. It never waits for a
//! disk or a socket. The busier the machine, the more each turn finds waiting, so batches grow by themselves.

mod abandoned;
mod alarm;
mod inbox;
mod notes;
mod pool;

use std::collections::HashMap;
use std::io;
use std::time::{Duration, SystemTime};

use mendlog_base::{Instant, ReplicaSet, Timestamp};
use mendlog_replica::{Effect, Now, Replica, Ticket};
use tokio::runtime;
use tokio::sync::oneshot;

use crate::disk::Writer;
use crate::peers::Links;
use crate::rpc::{Replies, Waiter};
use abandoned::OpenReads;
use alarm::Alarm;
pub use inbox::Handle;
pub(crate) use inbox::Input;
use notes::Notes;
use pool::Pools;

#[derive(Clone, Copy)]
pub struct Clock(std::time::Instant);

impl Clock {
    pub fn start() -> Self {
        Self(std::time::Instant::now())
    }

    pub fn now(self) -> Now {
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Now { instant: Instant(0) + self.0.elapsed(), wall: Timestamp(0) + wall }
    }

    fn when(self, instant: Instant) -> std::time::Instant {
        self.0 + Duration::from_nanos(instant.0)
    }
}

pub struct Driver {
    replica: Replica,
    clock: Clock,
    inbox: Handle,
    links: Links,
    replies: Replies,
    pools: Pools,
    writer: Writer,
    notes: Notes,
    next_ticket: u64,
    waiters: HashMap<Ticket, Waiter>,
    open_reads: OpenReads,
    retiring: Option<oneshot::Sender<()>>,
}

impl Driver {
    pub fn new(
        replica: Replica,
        clock: Clock,
        inbox: Handle,
        links: Links,
        replies: Replies,
        writer: Writer,
    ) -> Self {
        Self {
            replica,
            clock,
            writer,
            pools: Pools::new(&inbox, &links.monitor().queues),
            inbox,
            links,
            replies,
            notes: Notes::default(),
            next_ticket: 0,
            waiters: HashMap::new(),
            open_reads: OpenReads::default(),
            retiring: None,
        }
    }

    pub fn spawn(self, runtime: &runtime::Handle) -> io::Result<()> {
        let _inside = runtime.enter();
        runtime.spawn(self.run(Alarm::new()?));
        Ok(())
    }

    async fn run(mut self, mut alarm: Alarm) {
        let (mut inputs, mut effects) = (Vec::new(), Vec::new());
        loop {
            let now = self.clock.now();
            inputs.drain(..).for_each(|input| self.take(now, input));
            self.open_reads.cancel_abandoned(now.instant, &self.waiters, &mut self.replica);
            let deadline = self.replica.poll(now, &mut effects);
            self.carry_out(&mut effects);
            if let Some(retired) = self.retiring.take_if(|_| self.replica.has_retired()) {
                retired.send(()).ok();
            }
            // However much is waiting, the links get their turn to send and receive.
            tokio::task::yield_now().await;
            tokio::select! {
                biased;
                () = self.inbox.arrival() => {}
                () = alarm.ring_by(self.clock.when(deadline)) => {}
            }
            self.inbox.collect(&mut inputs);
        }
    }

    fn take(&mut self, now: Now, input: Input) {
        match input {
            Input::Calls(calls) => {
                for (call, waiter) in calls {
                    self.next_ticket += 1;
                    self.waiters.insert(Ticket(self.next_ticket), waiter);
                    self.open_reads.track(Ticket(self.next_ticket), &call);
                    self.replica.call(now, Ticket(self.next_ticket), call);
                }
            }
            Input::Message { from, message, room: _room } => self.replica.receive(now, from, message),
            Input::Done(done) => self.replica.finish(now, done),
            Input::Disconnected(peer) => self.replica.disconnected(now, peer),
            Input::Status(asker) => drop(asker.send(self.replica.status())),
            Input::Retire(retired) => {
                self.replica.retire(now);
                self.retiring = Some(retired);
            }
        }
    }

    fn carry_out(&mut self, effects: &mut Vec<Effect>) {
        for effect in effects.drain(..) {
            match effect {
                Effect::Send(peer, message) => self.links.push(ReplicaSet::NONE.with(peer), message),
                Effect::Broadcast(peers, message) => self.links.push(peers, message),
                Effect::Reply(ticket, reply) => {
                    let waiter = self.waiters.remove(&ticket).expect("a call gets exactly one reply");
                    self.replies.push(waiter, reply);
                }
                Effect::Run(job) => self.pools.run(job),
                Effect::Write(write) => self.writer.submit(write),
                Effect::Note(note) => self.notes.log(&note),
            }
        }
        self.links.flush();
        self.replies.flush();
    }
}
