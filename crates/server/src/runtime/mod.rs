//! The driver: the task that owns the deterministic [`Replica`], and connects it to real clocks,
//! disks and sockets.
//!
//! In each iteration the driver passes the replica all queued inputs, polls it once, hands the
//! effects to the components that perform them, and sleeps until there is more input or the
//! replica's deadline arrives. It never blocks on a disk or a socket. On a busier machine each
//! iteration finds more input, so batches grow by themselves. When it has time to spare, the driver
//! also runs small non-blocking jobs [inline]. Under load, its [pace] decides what it does before it sleeps.

mod clock;
mod events;

mod inline;
mod lateness;
mod pace;
mod pool;
mod timer;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, MemberSet};
use mendlog_replica::{Effect, Message, Now, Replica};
use tokio::runtime;
use tokio::sync::oneshot;
use tokio::task::yield_now;

use crate::config::MAX_CALL_DELAY;
use crate::disk::Writer;
use crate::inbox::{Handle, Input};
use crate::logged_denials::LoggedDenials;
use crate::metrics::{Metrics, StageTimer};
use crate::net::peers::{Links, Recipients};
use crate::net::security::Security;
use crate::rpc::{BUFFERED_CALLS, Replies};
use crate::threads::{offer_core, processor_time};

pub use clock::Clock;
use events::EventLog;

use inline::InlineJobs;
use lateness::LatenessProbe;
use pace::{Pace, Rest};
use pool::Pools;
use timer::Timer;

/// The replica, and everything that performs its effects.
pub struct Driver {
    replica: Replica,
    clock: Clock,
    inbox: Handle,
    links: Links,
    replies: Replies,
    pools: Pools,
    writer: Writer,
    events: EventLog,
    inline_jobs: InlineJobs,
    pace: Pace,
    stages: StageTimer,

    retiring: Option<oneshot::Sender<()>>,
}

impl Driver {
    /// Assembles a driver. Nothing runs until [`Self::spawn`].
    pub fn new(
        replica: Replica,
        clock: Clock,
        inbox: Handle,
        links: Links,
        replies: Replies,
        writer: Writer,
        metrics: &Arc<Metrics>,
    ) -> io::Result<Self> {
        Ok(Self {
            replica,
            clock,
            writer,
            pools: Pools::new(&inbox, &metrics.queues)?,
            inbox,
            links,
            replies,
            events: EventLog::new(metrics.clone()),
            inline_jobs: InlineJobs::default(),
            pace: Pace::default(),
            stages: metrics.stages.timer(),

            retiring: None,
        })
    }

    /// Starts the driver on `runtime`, where it runs until the process ends. It tells `security` of
    /// each change to the log's denials.
    pub fn spawn(self, runtime: &runtime::Handle, security: Security) -> io::Result<()> {
        let _inside = runtime.enter();
        runtime.spawn(self.run(Timer::new()?, security));
        Ok(())
    }

    async fn run(mut self, mut timer: Timer, security: Security) {
        let mut logged = LoggedDenials::default();
        let mut watermark = None;
        let mut probe = LatenessProbe::default();
        let mut inputs = Vec::new();
        let mut calls = Vec::new();
        let mut effects = Vec::new();
        loop {
            let now = self.clock.now();
            if let Some(lateness) = probe.measure(now.instant, self.replica.wants_lateness()) {
                self.replica.note_lateness(lateness);
            }
            let taken = inputs.len() + usize::from(!calls.is_empty());
            inputs.drain(..).for_each(|input| self.take(now, input));
            if !calls.is_empty() {
                self.replica.call_all(now, calls.drain(..));
                calls.shrink_to(BUFFERED_CALLS);
            }

            let deadline = self.replica.poll(now, &mut effects);
            self.links.follow(
                self.replica.contacts(),
                self.replica.roster(),
                self.replica.addresses(),
            );
            let denials = self.replica.denials();
            let is_caught_up = self.replica.has_caught_up_with_denials();
            // A replica that moves to another place loads its state again, and forgets no denial meanwhile.
            if denials.revision() > logged.denials.revision()
                || is_caught_up && !logged.is_caught_up
            {
                logged.denials = denials.clone();
                logged.is_caught_up |= is_caught_up;
                security.set_logged_denials(logged.clone());
                self.inbox.publish_denials(logged.clone());
            }
            self.perform(&mut effects);
            self.stages.observe(now.instant, self.replica.progress());
            if self.replica.watermark().get() != watermark {
                watermark = self.replica.watermark().get();
                self.inbox.publish_watermark(watermark);
            }
            if let Some(retired) = self.retiring.take_if(|_| self.replica.has_retired()) {
                retired.send(()).ok();
            }
            let committed = self.replica.committed().position;
            (self.pace).on_turn(now.instant, taken, committed, processor_time);
            self.replica.set_busy(self.pace.is_busy());
            let deadline = deadline.min(probe.deadline().unwrap_or(deadline));
            self.wait(&mut timer, now.instant, deadline).await;
            self.inbox.collect(&mut inputs, &mut calls);
        }
    }

    /// Waits for input or for the replica's `deadline`, after a turn that `began` then. The peer links
    /// on this thread always get to send and receive meanwhile.
    async fn wait(&mut self, timer: &mut Timer, began: Instant, deadline: Instant) {
        let patience = self.replica.patience();
        self.inbox.publish_patience(patience);
        let takes_calls_at = self.replica.takes_calls_at();
        let deadline = deadline.min(takes_calls_at.unwrap_or(deadline));
        let wait = deadline.max(began) - began;
        let defers_calls = takes_calls_at.is_some() || wait <= MAX_CALL_DELAY;
        if wait.is_zero() || !self.inline_jobs.is_empty() {
            yield_now().await;
            return self.run_inline_jobs();
        }
        match self.pace.rest(began, patience) {
            Rest::Sleep if self.inbox.is_ready(defers_calls) => yield_now().await,
            Rest::Sleep => {}
            Rest::Pause(pause) => {
                yield_now().await;
                if self.inbox.pause(self.clock.when(began + pause.min(wait))) {
                    yield_now().await;
                }
            }
            Rest::Poll(longest) => self.poll_inbox(longest, deadline, defers_calls).await,
        }
        if self.clock.instant() >= deadline {
            return yield_now().await;
        }
        tokio::select! {
            biased;
            () = self.inbox.arrival(defers_calls) => {}
            () = timer.wait_until(self.clock.when(deadline)) => {}
        }
    }

    /// Looks at the sockets and the inbox until there is input, for the `longest` time or until the
    /// `deadline`. Any other thread that waits for this core gets it, which ends the polling.
    async fn poll_inbox(&mut self, longest: Duration, deadline: Instant, defers_calls: bool) {
        yield_now().await;
        let began = self.clock.instant();
        let until = deadline.min(began + longest);
        let mut polled = Duration::ZERO;
        let mut displaced = Duration::ZERO;
        while displaced.is_zero() && !self.inbox.is_ready(defers_calls) {
            let now = self.clock.instant();
            polled = now - began;
            if now >= until {
                break;
            }
            displaced = offer_core();
            yield_now().await;
        }
        self.pace.on_polled(polled, displaced);
    }

    fn run_inline_jobs(&mut self) {
        for result in self.inline_jobs.run() {
            match result {
                Ok(done) => self.replica.finish(self.clock.now(), done),
                Err(job) => self.pools.run(job),
            }
        }
    }

    fn take(&mut self, now: Now, input: Input) {
        match input {
            Input::Message {
                from,
                message,
                room: _room,
            } => self.replica.receive(now, from, message),
            Input::Done(done) => self.replica.finish(now, done),
            Input::Disconnected(peer) => self.replica.disconnected(now, peer),
            Input::CertificateRefused(peer) => self.replica.certificate_refused(now, peer),
            Input::Abandoned(reads) => self.replica.cancel_reads(&reads),
            Input::Status(asker) => drop(asker.send(self.replica.status())),
            Input::Retire(retired) => {
                self.replica.retire(now);
                self.retiring = Some(retired);
            }
        }
    }

    /// Queues a message. A new batch is packed for the members whose links are short of room.
    fn send(&mut self, all: MemberSet, message: Message) {
        let packed = message
            .prepared_bytes()
            .map(|_| self.replica.members_to_pack_for());
        let packed = packed.unwrap_or_default();
        self.links.push(Recipients { all, packed }, message);
    }

    fn perform(&mut self, effects: &mut Vec<Effect>) {
        for effect in effects.drain(..) {
            match effect {
                Effect::Send(peer, message) => self.send(MemberSet::from_iter([peer]), message),
                Effect::Broadcast(peers, message) => self.send(peers.iter().collect(), message),
                Effect::Reply(token, reply) => self.replies.push(token, reply),
                Effect::Run(job) if !self.pace.has_time_for_jobs() => self.pools.run(job),
                Effect::Run(job) => {
                    if let Some(job) = self.inline_jobs.offer(job) {
                        self.pools.run(job);
                    }
                }
                Effect::Write(write) => self.writer.submit(write),
                Effect::Event(event) => self.events.log(&event),
            }
        }
        self.links.flush();
        self.replies.flush();
    }
}
