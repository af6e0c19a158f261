//! The background task that sends a client's transfers, over one stream at a time with many
//! requests in flight.
//!
//! While the task waits for a connection, an answer or the end of a back-off, it also accepts new
//! payments and enforces callers' deadlines. The task ends when the last clone of its client is
//! dropped.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture, FutureExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::Error;
use crate::answer_timer::AnswerTimer;
use crate::batcher::{Batcher, Command, InflightRequest};
use crate::link::{Failure, Link, Services};
use crate::outbox;
use crate::request::{Numbering, Request};
use crate::route::{AnswerLatency, Retries, Route};
use crate::silence::answer_by;

/// The least time between two checks for expired deadlines, since each check is a pass over all
/// waiting payments.
const DEADLINE_GRAIN: Duration = Duration::from_millis(10);
/// The duration that the pipeline's timer is set to when no deadline is pending.
const IDLE_TIMER: Duration = Duration::from_secs(3600);

/// Why the pipeline abandoned its current stream or wait.
enum Stop {
    Failed(Failure),
    ClientDropped,
}

impl<F: Into<Failure>> From<F> for Stop {
    fn from(failure: F) -> Self {
        Self::Failed(failure.into())
    }
}

/// The state of the background task.
pub(crate) struct Pipeline {
    route: Arc<Route>,
    /// Commands from the client. The queue is bounded by the number of callers, since each waits
    /// for its answer or its deadline.
    commands: mpsc::UnboundedReceiver<Command>,
    batcher: Batcher,
    numbering: Arc<Numbering>,
    retries: Retries,
    /// The moving average of the time between answers while requests are in flight.
    latency: AnswerLatency,
    /// Timer for request deadlines and for detecting an unresponsive replica. It may fire early but
    /// never late, which avoids resetting it for each payment.
    timer: Pin<Box<Sleep>>,
    /// When callers were last checked for expired deadlines.
    expired_at: Instant,
}

impl Pipeline {
    /// Starts the task, and returns the sender for its commands.
    pub fn spawn(route: Arc<Route>, numbering: Arc<Numbering>) -> mpsc::UnboundedSender<Command> {
        let (sender, commands) = mpsc::unbounded_channel();
        let pipeline = Self {
            batcher: Batcher::new(numbering.clone(), &route.options),
            numbering,
            route,
            commands,
            retries: Retries::default(),
            latency: AnswerLatency::default(),
            timer: Box::pin(sleep(IDLE_TIMER)),
            expired_at: Instant::now(),
        };
        tokio::spawn(pipeline.run());
        sender
    }

    async fn run(mut self) {
        loop {
            if self.batcher.is_empty() {
                let Some(command) = self.commands.recv().await else {
                    return;
                };
                self.batcher.push(command);
            }
            let returns = self.route.returns();
            let link = self.route.link();
            let failure = match self.stream(&link, returns).await {
                Ok(()) => continue,
                Err(Stop::Failed(failure)) => failure,
                Err(Stop::ClientDropped) => return,
            };

            if let Failure::Final(error @ Error::Denied(_)) = &failure {
                self.batcher.fail_first_attempts(error);
            }
            if !failure.proves_nothing_ran() {
                self.batcher.doubt_in_flight();
            }
            self.batcher
                .requeue(matches!(failure, Failure::Overloaded(_)));
            match self.retries.after(failure, &link, &self.route) {
                Ok(resume) => {
                    if self.wait_for(sleep_until(resume)).await.is_err() {
                        return;
                    }
                }
                Err(error) => {
                    let resends = self.batcher.take_resends();
                    if resends.is_empty() {
                        self.batcher.fail_waiting(&error);
                    }
                    resends
                        .into_iter()
                        .for_each(|inflight| self.send_unary(inflight));
                    self.retries = Retries::default();
                }
            }
        }
    }

    /// Opens a stream over `link`, and serves it until it fails, or the client switches to a faster
    /// replica or back to its home (first-choice) one.
    async fn stream(&mut self, link: &Arc<Link>, returns: u64) -> Result<(), Stop> {
        let attempt_timeout = self.attempt_timeout(0);
        let route = self.route.clone();
        let opened = self
            .wait_for(answer_by(
                Instant::now() + attempt_timeout,
                route.open(link),
            ))
            .await?;
        let services = opened.ok_or(Failure::Silent(attempt_timeout))??;
        // Only a unary call is checked by itself. After this failure, each request is sent again as one.
        if let Err(failure) = services.check_understood(|| true) {
            while self.batcher.send_next().is_some() {}
            return Err(failure.into());
        }
        let (outbox, mut answers) = outbox::open(&services).await?;

        let mut silent_since = Instant::now();
        let mut timer = AnswerTimer::default();
        let mut stall_timer = pin!(Fuse::terminated());
        let mut hedge = pin!(Fuse::terminated());
        loop {
            let now = Instant::now();
            if self.batcher.oldest_in_flight().is_none() {
                silent_since = now;
            }
            if self.route.returns() == returns {
                outbox.send(std::iter::from_fn(|| timer.send_next(&mut self.batcher, now)).fuse());
            } else if self.batcher.oldest_in_flight().is_none() {
                // The client has switched back to its home replica, and every request on this
                // stream has been answered, so the stream can be closed without resending anything.
                return Ok(());
            }
            let oldest = self
                .batcher
                .oldest_in_flight()
                .filter(|_| stall_timer.is_terminated());
            let half_timeout = oldest.map(|items| self.attempt_timeout(items) / 2);
            let mut hedge_at = None;
            if let Some((request, sent_at)) = timer.timed().filter(|_| hedge.is_terminated()) {
                let due = *sent_at + route.least_timeout(request.len());
                if now < due {
                    hedge_at = Some(due);
                } else {
                    self.batcher.doubt_in_flight();
                    hedge.set(Box::pin(hedge_transfers(&route, link, request.clone())).fuse());
                }
            }
            self.set_timer(hedge_at);
            self.set_timer(half_timeout.map(|half| silent_since + half));

            tokio::select! {
                biased;
                answer = answers.message() => {
                    let ended = || Failure::Unreachable("it ended the stream".into());
                    let answer = answer?.ok_or_else(ended)?;
                    let now = Instant::now();
                    self.batcher.answer(answer.view())?;
                    if timer.on_answer(answer.view().request_number, now) {
                        hedge.set(Fuse::terminated());
                    }
                    self.latency.record(now - std::mem::replace(&mut silent_since, now));
                    self.retries = Retries::default();
                    stall_timer.set(Fuse::terminated());
                }
                () = &mut hedge => {
                    self.batcher.requeue(false);
                    return Ok(());
                }
                () = &mut stall_timer => return Err(Failure::Silent(silent_since.elapsed()).into()),
                () = &mut self.timer => {
                    let now = self.expire();
                    if let Some(half) = half_timeout.filter(|&half| now >= silent_since + half) {
                        stall_timer.set(Box::pin(route.write_timeout(&services, half)).fuse());
                    }
                }
                command = self.commands.recv() => self.receive_commands(command)?,
            }
        }
    }

    /// Waits for `event`, and meanwhile accepts commands and enforces deadlines.
    async fn wait_for<T>(&mut self, event: impl Future<Output = T>) -> Result<T, Stop> {
        let mut event = pin!(event);
        loop {
            self.set_timer(None);
            tokio::select! {
                biased;
                () = &mut self.timer => { self.expire(); }
                happened = &mut event => return Ok(happened),
                command = self.commands.recv() => self.receive_commands(command)?,
            }
        }
    }

    /// Queues `first` and every other command that is ready, so that they can share a request.
    fn receive_commands(&mut self, first: Option<Command>) -> Result<(), Stop> {
        self.enqueue(first.ok_or(Stop::ClientDropped)?);
        while let Ok(command) = self.commands.try_recv() {
            self.enqueue(command);
        }
        Ok(())
    }

    fn enqueue(&mut self, command: Command) {
        match command {
            // The caller is resolving a request that is still in flight on this stream. The stream
            // has never answered anything, and so may be dead. Resend the request as a unary call,
            // which can try other replicas.
            Command::Resolve(write, caller) if self.batcher.is_on_silent_stream(&write.request) => {
                self.send_unary(InflightRequest::for_one(*write, caller));
            }
            command => self.batcher.push(command),
        }
    }

    fn attempt_timeout(&self, items: usize) -> Duration {
        self.retries
            .attempt_timeout(&self.route, &self.latency, items)
    }

    fn set_timer(&mut self, event: Option<Instant>) {
        let deadline = self
            .batcher
            .next_deadline()
            .map(|next| next.max(self.expired_at + DEADLINE_GRAIN));
        if let Some(due) = deadline.into_iter().chain(event).min()
            && due < self.timer.deadline()
        {
            self.timer.as_mut().reset(due);
        }
    }

    fn expire(&mut self) -> Instant {
        let now = Instant::now();
        self.timer.as_mut().reset(now + IDLE_TIMER);
        if self.batcher.next_deadline().is_some_and(|next| next <= now) {
            self.batcher.expire(now, &self.retries.cause());
            self.expired_at = now;
        }
        now
    }

    /// Resends a request as a unary call, to find out whether this request caused an error. An
    /// error that ends a stream does not say which of the stream's requests caused it.
    fn send_unary(&self, inflight: InflightRequest) {
        spawn_unary(self.route.clone(), self.numbering.clone(), inflight);
    }
}

/// Completes if another replica answers `request` well before `slow` does.
async fn hedge_transfers(route: &Route, slow: &Arc<Link>, request: Arc<Request>) {
    let copy = |rival: Arc<Services>| async move {
        rival.check_understood(|| request.has_newer_field())?;
        rival
            .ledger
            .create_transfers(request.transfers_to_wire(rival.id_form()))
            .await?;
        Ok(())
    };
    route.hedge(slow, copy).await
}

fn spawn_unary(route: Arc<Route>, numbering: Arc<Numbering>, mut inflight: InflightRequest) {
    let Some(deadline) = inflight.last_deadline() else {
        return;
    };
    tokio::spawn(async move {
        let request = inflight.request.clone();
        let mut write = pin!(route.write(&request, deadline));
        // Each caller leaves at its own deadline, and the write goes on for the others.
        let answer = loop {
            let soonest = inflight.deadline().unwrap_or(deadline);
            tokio::select! {
                biased;
                answer = &mut write => break answer,
                () = sleep_until(soonest), if soonest < deadline => {
                    let cause = Error::Unavailable("no replica answered in time".into());
                    inflight.expire(soonest, &cause);
                }
            }
        };
        inflight.may_have_run |= answer.as_ref().is_err_and(|it| it.may_have_run);
        let answer = answer.map_err(|gave_up| gave_up.error);
        let never_runs = match &answer {
            Err(error) if error.is_invalid_everywhere() => true,
            Err(Error::Precondition(_) | Error::Invalid(_)) => !inflight.may_have_run,
            _ => false,
        };
        if never_runs {
            // One transfer can break a rule that this client lacks, or need a higher level. Send each
            // caller's transfers alone, so that only that one fails.
            for alone in inflight.split_off_shared(&numbering) {
                spawn_unary(route.clone(), numbering.clone(), alone);
            }
        }
        inflight.complete(answer);
    });
}
