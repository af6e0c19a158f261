//! The replica itself: it routes each input to the part that it concerns, and polls the parts in turn.

mod condition;
mod inputs;
mod standby;
mod trouble;
#[cfg(test)]
mod unknown_entry_tests;
mod unreadable;

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::{Head, Instant, ReplicaId, Timestamp, View};
use mendlog_store::record::{DirectoryId, Doubt, Writer};
use mendlog_store::{Disk, Store};
use mendlog_vsr::{self as vsr, BootId, Local, Node, Office, Quorums, Reason, Timing};

pub(crate) use unreadable::Attempt;
use unreadable::Unreadable;

use crate::budget::Budget;
use crate::clocks::Clocks;
use crate::context::Context;
use crate::divergence::{Agreement, Divergence, OwnLog};
use crate::failure_detector::FailureDetector;
use crate::founding::Founder;
use crate::health::Health;
use crate::log::{Audience, Donor, Fetch, Follower, Log, Misses, Router};
use crate::mend::{Cause, Mender, Scrubber};
use crate::message::Body;
use crate::peers::{Alarms, Gossip, Peers};
use crate::record::{Hints, Record, Recorder, Recovered, State, Terms, recover};
use crate::service::{Desk, DiskActivity, Door, Lead, Reader, TailReader};
use crate::shelf::{Keeper, Need, Remedies, Remedy};
use crate::{
    Call, Config, Counters, Effect, Note, Now, OpenError, Refusal, StopReason, Ticket, Unavailability,
};

pub struct Replica {
    cx: Context,
    clocks: Clocks,
    /// Set while the start is waiting to read its disk. All the other parts are then idle stand-ins.
    unreadable: Option<Unreadable>,
    founder: Founder,
    divergence: Divergence,
    /// Scrubs and state hashes that were asked for during [standby](standby), and when each runs out of time.
    deferred: VecDeque<(Instant, Ticket, Call)>,
    stopped: Option<StopReason>,
    node: Node,
    recorder: Recorder,
    log: Log,
    router: Router,
    misses: Misses,
    follower: Follower,
    fetch: Option<Fetch>,
    donor: Donor,
    keeper: Keeper,
    remedies: Remedies,
    mender: Mender,
    scrubber: Scrubber,
    budget: Budget,
    door: Door,
    /// While this replica is the primary.
    desk: Option<Desk>,
    reader: Reader,
    tail_reader: TailReader,
    peers: Peers,
    detector: FailureDetector,
    health: Health,
    alarms: Alarms,
    /// Why no write may be ordered, if none may.
    halt: Option<Refusal>,
    /// Since when its own disk has been full, or too many of the cluster's have.
    cramped_since: Option<Instant>,
    /// The working view, or the lack of one, as of the last poll; and since when that has been so.
    working: Option<View>,
    working_since: Instant,
    retiring: bool,
    /// Whether its own disk or links have failed it as a candidate, since a view last worked.
    fetch_hung: bool,
}

impl Replica {
    /// Reads the record, briefly blocking, and writes nothing; all else happens in jobs. On a blank disk it
    /// rebuilds from its peers, and on one that it cannot read it waits. `seed` must be fresh randomness: it gives
    /// the boot ID.
    pub fn open(config: Config, disk: Arc<dyn Disk>, seed: u64, now: Now) -> Result<Self, OpenError> {
        let cause = match recover(&disk, &config.cluster, config.me) {
            Ok(Recovered { obstacle: Some(cause), .. }) => cause,
            Ok(found) => return Ok(Self::boot(config, disk, found, seed, now)),
            Err(OpenError::Io(error)) => error.to_string(),
            Err(error) => return Err(error),
        };
        let mut replica = Self::boot(config.clone(), disk.clone(), Recovered::unknown(), seed, now);
        replica.cx.effects.clear();
        replica.unreadable = Some(Unreadable::new(&mut replica.cx, config, disk, cause));
        Ok(replica)
    }

    /// Makes a replica that starts from what was found on its disk.
    fn boot(config: Config, disk: Arc<dyn Disk>, found: Recovered, seed: u64, now: Now) -> Self {
        let Config { cluster, me, tuning, archive: _ } = config;
        let Recovered { has_record, state, reading, debris_end, logged, .. } = found;
        let membership = state.terms.membership;
        let store = Store::new(disk, membership.ledger(), cluster.geometry, tuning.cache_blocks);
        let mut cx = Context {
            me,
            boot: BootId(seed),
            founding: membership.founding(),
            quorums: Quorums::of(cluster.replicas),
            tuning,
            store,
            now: now.instant,
            wake: now.instant,
            started: now.instant,
            counters: Counters::default(),
            steps: 0,
            effects: Vec::new(),
            loopback: Default::default(),
        };
        let writer = Writer::resume(&reading, DirectoryId(seed));
        let mut recorder = Recorder::new(Record { cluster, me, state }, writer, now.instant);
        if has_record {
            recorder.note_damage(&mut cx, &reading);
        }
        if state.terms.oath.empty {
            cx.note(Note::Empty);
        } else if reading.doubt == Doubt::Growth {
            cx.note(Note::RecordRebuilt);
        }
        Self::assemble(cx, recorder, Founder::new(membership, logged), debris_end, now.wall)
    }

    fn assemble(
        mut cx: Context,
        recorder: Recorder,
        founder: Founder,
        debris_end: u64,
        wall: Timestamp,
    ) -> Self {
        let (state, tuning) = (*recorder.state(), &cx.tuning);
        let (heartbeat, timeout, grace) = (tuning.heartbeat, tuning.timeout, tuning.grace);
        let timing = Timing {
            heartbeat,
            timeout,
            grace,
            read_gap: tuning.linger * 2,
            far: heartbeat / 8,
            far_after_timeouts: tuning.far_after_timeouts,
            reach: tuning.window_blocks,
        };
        let log = Log::open(&mut cx, &state, debris_end);
        let (mut mender, mut scrubber) = (Mender::default(), Scrubber::new(&cx, state.hints.scrubbed));
        if let Some(loss) = state.terms.loss {
            mender.remember(&mut cx, loss);
            if loss.more {
                scrubber.request(None);
            }
        }
        Self {
            clocks: Clocks::new(Now { instant: cx.now, wall }),
            unreadable: None,
            founder,
            divergence: Divergence::default(),
            deferred: VecDeque::new(),
            stopped: None,
            node: Node::new(cx.me, cx.quorums, timing, cx.boot, state.terms.oath, cx.now),
            recorder,
            keeper: Keeper::new(&state.terms, &log, cx.boot.0.rotate_left(29)),
            log,
            router: Router::default(),
            misses: Misses::default(),
            follower: Follower::default(),
            fetch: None,
            donor: Donor::default(),
            remedies: Remedies::default(),
            mender,
            scrubber,
            budget: Budget::new(),
            door: Door::default(),
            desk: None,
            reader: Reader::default(),
            tail_reader: TailReader::default(),
            peers: Peers::default(),
            detector: FailureDetector::default(),
            health: Health::default(),
            alarms: Alarms::default(),
            halt: None,
            cramped_since: None,
            working: None,
            working_since: cx.now,
            retiring: false,
            fetch_hung: false,
            cx,
        }
    }

    /// Does all that can be done now. Call it after any number of the other methods, and again by the
    /// time that it gives.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) -> Instant {
        self.tick(now);
        self.cx.wake = Instant(u64::MAX);
        if self.poll_standby() {
            self.poll_parts();
        }
        effects.append(&mut self.cx.effects);
        self.cx.wake
    }

    fn poll_parts(&mut self) {
        self.poll_mending();
        // Before any ack, so that a primary hears of a lost entry no later than that it may commit.
        self.poll_condition();
        self.poll_log();
        self.steer();
        self.poll_service();
        self.poll_background();
        self.poll_disk();
    }

    /// The random number that tells this start of the replica from every other.
    pub fn boot_id(&self) -> u64 {
        self.cx.boot.0
    }

    /// The most that this replica knows to be committed, and holds.
    pub fn committed(&self) -> Head {
        self.log.commit()
    }

    fn tick(&mut self, now: Now) {
        let due = self.cx.wake.max(self.cx.now);
        self.cx.now = self.cx.now.max(now.instant);
        self.clocks.tick(Now { instant: self.cx.now, ..now });
        self.node.tick(self.cx.now);
        self.detector.tick(&self.cx, due, self.node.working_view());
        self.node.set_suspicion_timeout(self.detector.suspicion_timeout(&self.cx));
    }

    fn poll_mending(&mut self) {
        let cx = &mut self.cx;
        let primary = self.node.working_view().map(|view| cx.quorums.owner(view));
        self.mender.poll(cx, &self.peers, primary);
        self.keeper.poll_check(cx, &self.mender);
        self.donor.poll(cx);
    }

    /// Brings in the blocks that the office calls for.
    fn poll_log(&mut self) {
        let Office::Backup { view, goal, .. } = self.node.office() else { return };
        self.log.hear_head(&mut self.cx, goal);
        // A full disk takes only what little it needs to join the view, so that reads go on.
        let joining = (1..=self.cx.tuning.window_blocks).contains(&self.log.short_of_start());
        if self.health.must_not_grow(&self.cx) && !joining {
            return;
        }
        let starved = self.follower.is_starved(&self.cx);
        // Rule 17: a leap overwrites our log, so it must be to a log that includes ours. A peer that cannot tell
        // whether its own does is believed only when there is no other way to catch up.
        let is_ours = |peer, gossip: &Gossip| {
            let agreement = self.divergence.agreement(&self.cx, peer, gossip.boot);
            let includes_ours = self.log.commit() == Head::GENESIS
                || agreement.is_some_and(|agreement| agreement == Agreement::Includes || starved);
            includes_ours && gossip.may_be_copied
        };
        match Remedies::for_lag(&self.cx, &self.peers, view, &self.log, starved, is_ours) {
            Some(remedy) if self.log.is_idle() => {
                self.log.leap(&mut self.cx, remedy.head());
                self.start_over(remedy);
            }
            Some(_) => {}
            None => self.follower.poll(&mut self.cx, &mut self.log, &self.peers, view, goal),
        }
    }

    fn start_over(&mut self, remedy: Remedy) {
        self.keeper.start_over(&mut self.cx, remedy, &mut self.log, &mut self.mender);
        self.reader.abandon(&mut self.cx, &mut self.door);
        self.scrubber.restart(&self.cx);
        self.cx.wake = self.cx.now;
    }

    /// Lets the protocol act, until it has seen the results of all that it has done.
    fn steer(&mut self) {
        if self
            .fetch
            .as_ref()
            .is_some_and(|fetch| fetch.is_hung(&self.cx, &self.mender, self.node.patience() * 2))
        {
            self.node.give_up(Reason::FetchTimeout);
            self.fetch_hung = true;
        }
        loop {
            self.poll_fetch();
            let deadline = self.node.poll(&self.local());
            if !self.carry_out() {
                self.cx.wake = self.cx.wake.min(deadline);
                return;
            }
        }
    }

    /// Lets a candidate's fetch go on. Rule 17: the log that it ends with must include, by hash, what each voter holds
    /// for committed. Up to our own commit point that is our log, and from there on it is what has been fetched.
    fn poll_fetch(&mut self) {
        let Some(fetch) = &mut self.fetch else { return };
        let own = OwnLog { log: &self.log, shelf: &self.keeper.shelf };
        let commits = self.node.voters_commits();
        let mut are_compared = true;
        for &(voter, commit) in &commits {
            are_compared &= self.divergence.compare_promise(&mut self.cx, voter, commit, own);
        }
        let fetched = if are_compared { fetch.poll(&mut self.cx, &mut self.mender) } else { None };
        let has_forked = |&(voter, commit): &(ReplicaId, Head)| {
            self.divergence.has_diverged(voter) || fetched.is_some() && fetch.contradicts(commit)
        };
        if commits.iter().any(has_forked) {
            self.node.give_up(Reason::ForkedLog);
        } else if let Some((head, intact)) = fetched {
            self.node.fetched(head, intact);
        }
    }

    fn local(&self) -> Local {
        let (recorded, booted) = (self.recorder.state(), self.recorder.has_booted());
        Local {
            durable: self.recorder.durable(),
            quiet: booted
                && self.log.is_idle()
                && (recorded.head, recorded.terms.cuts) == (self.log.head(), self.log.cuts()),
            commit: self.log.commit(),
            matched: self.log.matched().filter(|_| booted && self.log.is_anchored()),
            checked: self.keeper.may_count(&self.cx, self.node.oath().empty),
            reluctant: self.defers() || self.fetch_hung,
            loading: self.alarms.loading,
            halted: self.halt.is_some(),
        }
    }

    /// Carries out the protocol's effects. True if that changed anything that it looks at.
    fn carry_out(&mut self) -> bool {
        let (mut changed, mut to_self) = (false, Vec::new());
        for effect in self.node.take_effects() {
            let cx = &mut self.cx;
            changed |= matches!(effect, vsr::Effect::Fetch(_) | vsr::Effect::Copy { .. });
            match effect {
                vsr::Effect::Send(to, message) if to.contains(cx.me) => to_self.push(message),
                vsr::Effect::Send(to, message) => cx.broadcast(to, Body::Protocol(message)),
                vsr::Effect::Fetch(head) => {
                    self.mender.retain(|_, cause| cause != Cause::Candidacy);
                    self.fetch = Some(Fetch::new(head, self.log.commit(), cx.now));
                }
                vsr::Effect::Copy { view, start, installed } => self.begin_copy(view, start, installed),
                vsr::Effect::Commit(head) => self.log.hear_commit(cx, head),
                vsr::Effect::Leading { view, start, cold_start } => {
                    self.desk = Some(Desk::new(view));
                    cx.note(Note::Leading { view, start, cold_start });
                }
                vsr::Effect::Resigned { view, reason } => {
                    self.desk = None;
                    cx.counters.resignations.add(reason);
                    cx.note(Note::Resigned { view, reason });
                }
                vsr::Effect::Withdrew { view, reason } => {
                    cx.counters.abandoned_candidacies.add(reason);
                    cx.note(Note::Withdrew { view, reason });
                }
                vsr::Effect::Confirmed(view) => cx.note(Note::Confirmed(view)),
                vsr::Effect::SetAside(replica) => cx.note(Note::SetAside(replica)),
            }
        }
        if self.node.office() != Office::Candidate && self.fetch.take().is_some() {
            self.mender.retain(|_, cause| cause != Cause::Candidacy);
        }
        for message in to_self {
            self.node.receive(self.cx.me, message, &self.local());
            changed = true;
        }
        changed
    }

    /// Rule 9. A backup copies the view's log from its peers, and the primary from what it fetched as a candidate.
    fn begin_copy(&mut self, view: View, start: Head, installed: bool) {
        let (primary, cx) = (self.cx.quorums.owner(view), &mut self.cx);
        self.keeper.drop_uncommitted(self.log.commit());
        if let Some(fetch) = self.fetch.as_ref().filter(|_| primary == cx.me) {
            self.log.distrust(cx, fetch.borrowed());
        }
        self.log.begin_copy(cx, view, start, installed);
        self.mender.forget_unobtainable();
        self.follower = Follower::default();
        cx.counters.views += 1;
        if primary == cx.me {
            let fetched = self.fetch.take().map(Fetch::into_batches).unwrap_or_default();
            fetched.iter().for_each(|batch| _ = self.log.accept(cx, batch));
        } else {
            cx.note(Note::Following { view, primary });
        }
    }

    fn poll_service(&mut self) {
        let cause = self.unavailability();
        self.door.expire(&mut self.cx, self.halt, cause, false);
        if let Some(view) = self.node.working_view() {
            self.door.forward(&mut self.cx, view, self.halt);
        }
        self.deliver_loopback();
        self.lead();
        let durable = self.recorder.durable().head;
        let need = if self.desk.is_some() || self.door.expects_verdicts() {
            Need::Answers
        } else {
            Need::ToKeepUp { durable }
        };
        self.keeper.poll_books(&mut self.cx, &mut self.log, &self.mender, need);
        let applied = self.keeper.applied().filter(|_| self.node.is_confirmed() && self.log.is_anchored());
        self.tail_reader.poll(&mut self.cx, self.keeper.shelf.books().zip(applied), self.keeper.edition());
        self.door.release_reads(&mut self.cx, &self.node, applied, &mut self.reader);
        if let Some(books) = self.keeper.shelf.books() {
            self.reader.poll(
                &mut self.cx,
                books,
                self.keeper.edition(),
                &self.mender,
                &mut self.door,
                self.budget.scan_jobs(),
            );
            self.budget.observe_scans(self.reader.running_scans());
        }
        self.deliver_loopback();
    }

    /// The reason to give for a call that cannot be answered at present.
    fn unavailability(&self) -> Unavailability {
        if self.node.working_view().is_some() {
            return if self.keeper.applied().is_some() {
                Unavailability::Deadline
            } else {
                Unavailability::Reloading
            };
        }
        // Callers are sent elsewhere only if the replicas that this one cannot hear are enough to serve them.
        // One that has just started, and so is not confirmed, has had no time to hear anyone.
        if self.node.is_confirmed() && self.peers.could_do_without_us(&self.cx, self.node.slack()) {
            Unavailability::CutOff
        } else {
            Unavailability::NoPrimary
        }
    }

    /// Seals what is waiting into batches, and sends them to the backups.
    fn lead(&mut self) {
        let (cx, Some(desk)) = (&mut self.cx, &mut self.desk) else { return };
        if let Some(refusal) = self.halt {
            return desk.refuse(cx, refusal);
        }
        let (Office::Primary { view, start, established: true }, Some(books), Some(applied)) =
            (self.node.office(), self.keeper.shelf.books(), self.keeper.applied())
        else {
            return desk.shed(cx, false);
        };
        let Some(time) = self.clocks.time(cx, self.peers.in_touch(cx), self.log.head().time) else {
            return desk.shed(cx, false);
        };
        if let Some(round_trip) = self.node.round_trip() {
            desk.on_round_trip(cx, round_trip);
        }
        let (window, commit) = (cx.tuning.window_blocks, self.log.commit());
        while self.log.head().blocks - applied.blocks < window
            && self.log.unwritten_blocks() < window * 2
            && let Some(batch) = desk.seal(
                cx,
                &Lead {
                    books,
                    start,
                    head: self.log.head(),
                    applied,
                    time,
                    disk: DiskActivity::of(&self.log, &self.recorder),
                },
            )
        {
            // To the backups first, as their flushes begin a hop later than ours.
            let audience = Audience {
                all: self.node.audience(batch.start().saturating_sub(window * 2)),
                abreast: self.node.audience(commit.blocks),
            };
            if self.node.backups_count() {
                desk.tell_doors(cx);
            }
            self.router.send(cx, &self.peers, audience, (view, commit), &batch);
            assert!(self.log.accept(cx, &batch), "a primary's own batch follows its log");
        }
        desk.shed(cx, true);
    }

    fn poll_background(&mut self) {
        let (cx, keeper) = (&mut self.cx, &mut self.keeper);
        // History goes where our own log was, so a catch-up waits until the record has admitted the leap.
        let has_leapt = keeper.shelf.gap.is_some() && self.recorder.state().terms.cuts != self.log.cuts();
        if !self.health.must_not_grow(cx) && !has_leapt {
            keeper.poll_growth(cx, &self.mender, &mut self.budget);
        }
        keeper.poll_tidy(cx, self.recorder.terms());
        self.scrubber.poll_background(cx, &mut self.mender, &keeper.shelf, &self.log, &mut self.budget);
        // A scrub leaves out the gap, though some of it is on the disk by now, so it lets a catch-up end first.
        let is_catching_up = keeper.shelf.gap.is_some()
            && self.halt.is_none()
            && !self.alarms.full
            && self.peers.has_majority(cx);
        if is_catching_up && self.scrubber.is_beginning() {
            return;
        }
        self.scrubber.poll_requests(
            cx,
            &self.mender,
            &keeper.shelf,
            &self.log,
            &mut self.recorder,
            &mut self.budget,
        );
    }

    fn poll_disk(&mut self) {
        let applied = self.keeper.applied().map_or(0, |applied| applied.blocks);
        // The record and the log take turns. The record goes first, as acknowledgments are waiting for it.
        let wanted = self.wanted_record();
        self.recorder.poll(&mut self.cx, wanted, &self.log);
        let recorded = self.recorder.terms().filter(|_| !self.recorder.is_writing());
        self.log.poll(&mut self.cx, recorded.map(|terms| terms.cuts), applied);
    }

    fn wanted_record(&self) -> State {
        let shelf = &self.keeper.shelf;
        let terms = Terms {
            oath: self.node.oath(),
            cuts: self.log.cuts(),
            checkpoint: shelf.current,
            previous: shelf.previous,
            gap: shelf.gap,
            loss: self.mender.summary().loss.map(|(loss, _)| loss),
            membership: self.founder.membership(),
        };
        let hints =
            Hints { commit: self.log.commit().min(self.log.flushed()), scrubbed: self.scrubber.reached };
        State { terms, head: self.log.recordable(), hints }
    }
}
