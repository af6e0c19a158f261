//! [`Cluster`], the owner of what a replica knows about its members: who is alive, which alarms
//! each has raised, whether this one is fit to lead, and what time it is.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_cluster::acks::{AckMonitor, Written};
use mendlog_cluster::clock::Clocks;
use mendlog_cluster::crowding::{Crowding, Work};
use mendlog_cluster::fitness::{Condition, Fitness};
use mendlog_cluster::gossip::Peers;
use mendlog_cluster::health::Health;
use mendlog_cluster::placement::Placement;
use mendlog_cluster::slow_disks::{PendingWrites, SlowDisks};
use mendlog_cluster::straggling::{LeftBehind, OwnProgress, Straggling};
use mendlog_cluster::time_note::TimeNote;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::{Alarms, Body, LinkClass};
use mendlog_replication::log::Log;
use mendlog_replication::repair::Repairer;
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_store::NoteKind;
use mendlog_vsr::{Node, Reason};

use crate::apply::Applier;
use crate::archive::Archiver;
use crate::fencing::Fencing;
use crate::permits::Permits;
use crate::{Blocked, Message, Now, Role, Uptime, Wait};

/// Owns the table of members, this replica's health and alarms, and the cluster clock.
pub(super) struct Cluster {
    peers: Peers,
    clocks: Clocks,
    time_note: TimeNote,
    health: Health,
    fitness: Fitness,
    placement: Placement,
    straggling: Straggling,
    crowding: Crowding,
    acks: AckMonitor,
    slow_disks: SlowDisks,
    alarms: Alarms,
    /// The active view as of the last poll, or `None` if no view was active.
    active: Option<View>,
    /// When `active` last changed.
    active_since: Instant,
    retiring: bool,
}

impl Cluster {
    /// Reads what the disk remembers of the time.
    pub fn open(cx: &Context, now: Now, uptime: Option<Uptime>) -> Self {
        let (time_note, noted_time) = TimeNote::open(cx, uptime);
        Self {
            peers: Peers::default(),
            clocks: Clocks::new(now, noted_time),
            time_note,
            health: Health::default(),
            fitness: Fitness::default(),
            placement: Placement::default(),
            straggling: Straggling::default(),
            crowding: Crowding::default(),
            acks: AckMonitor::default(),
            slow_disks: SlowDisks::default(),
            alarms: Alarms::default(),
            active: None,
            active_since: cx.now,
            retiring: false,
        }
    }

    /// The peers' gossip, and the failure detector.
    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    /// The same, for sending gossip, and for repair to record how fast each peer answers.
    pub fn peers_mut(&mut self) -> &mut Peers {
        &mut self.peers
    }

    /// The cluster clock.
    pub fn clocks(&self) -> &Clocks {
        &self.clocks
    }

    /// The free space on this replica's disk.
    pub fn health(&self) -> &Health {
        &self.health
    }

    /// Whether this replica is fit to lead.
    pub fn fitness(&self) -> &Fitness {
        &self.fitness
    }

    /// Why this replica's acks do not count, if they do not.
    pub fn acks(&self) -> &AckMonitor {
        &self.acks
    }

    /// Which replicas' disks are slow.
    pub fn slow_disks(&self) -> &SlowDisks {
        &self.slow_disks
    }

    /// Times this replica's writes, and works out what slow disks add to a commit.
    pub fn observe_writes(&mut self, cx: &mut Context, pending: PendingWrites) {
        self.slow_disks.observe_writes(cx, pending);
        cx.disk_delay = self.slow_disks.delay(cx, &self.peers);
    }

    /// This replica's alarms, as of the last poll.
    pub fn alarms(&self) -> Alarms {
        self.alarms
    }

    /// The active view, as of the last poll.
    pub fn active(&self) -> Option<View> {
        self.active
    }

    /// When a view last became active, or ceased to be.
    pub fn active_since(&self) -> Instant {
        self.active_since
    }

    /// Whether the process is about to shut down.
    pub fn is_retiring(&self) -> bool {
        self.retiring
    }

    /// Notes that the process is about to shut down.
    pub fn retire(&mut self) {
        self.retiring = true;
    }

    /// Advances the clock and the failure detector. The replica had asked to be polled at `due`.
    pub fn tick(&mut self, cx: &Context, wall: Timestamp, due: Instant, active: Option<View>) {
        self.clocks.tick(Now {
            instant: cx.now,
            wall,
        });
        self.peers.detector.tick(cx, due, active);
        self.placement.on_tick(cx, due);
    }

    /// Notes that a peer is alive.
    pub fn hear(&mut self, cx: &Context, from: ReplicaId, message: &Message) {
        self.peers
            .hear(cx, from, message.levels.offered, message.stamp);
        let primary = self.active.map(|view| cx.members.primary_of(view));
        // A standby gets its batches from a backup.
        if message.link() == LinkClass::Live && (primary == Some(from) || !cx.is_voter()) {
            self.straggling.on_delivery(from);
        }
    }

    /// Marks a peer as unreachable, so that its gossip is no longer used.
    pub fn disconnect(&mut self, peer: ReplicaId) {
        self.peers.detector.disconnected(peer);
    }

    /// Notes that a peer has refused this replica's certificate.
    pub fn on_certificate_refused(&mut self, cx: &Context, peer: ReplicaId) {
        self.placement.on_refusal(cx, peer);
    }

    /// Handles gossip or a reading of a clock.
    pub fn on_message(&mut self, cx: &mut Context, log: &Log, from: ReplicaId, body: Body) {
        let reachable = self.peers.detector.reachable(cx);
        let logged = log.head().time;
        match body {
            Body::Gossip(gossip) => {
                self.clocks.on_clock_sample(cx, from, gossip.clock_sample);
                if cx.peers().contains(from) {
                    self.straggling
                        .on_gossip(cx, from, &gossip, self.active.is_some());
                }
                self.peers.on_gossip(cx, from, *gossip);
            }
            Body::Place(place) => {
                self.peers.sites.on_report(from, place.neighbours);
                self.placement.on_place(cx, from, place);
            }
            Body::DiskPace(pace) => self.slow_disks.on_report(cx, from, pace),
            Body::Lateness { micros } => self.crowding.on_report(cx, from, micros),
            Body::Clock {
                sample,
                wants_reply,
            } => {
                self.clocks.on_clock_sample(cx, from, *sample);
                if wants_reply {
                    cx.send(from, self.clocks.reply(cx, reachable, logged));
                }
            }
            Body::KnownTime { earliest } => {
                self.clocks.on_known_time(cx, reachable, logged, earliest)
            }
            Body::ClockWithBound {
                sample,
                upper_bound,
            } => self
                .clocks
                .on_clock_with_bound(cx, from, *sample, upper_bound),
            Body::AcceptedTime(time) => self.clocks.on_accepted_time(cx, from, time),
            _ => unreachable!("a message went to the wrong owner"),
        }
    }

    /// Handles the result of one of this owner's jobs.
    pub fn on_finished(&mut self, cx: &mut Context, finished: Finished) {
        match finished {
            Finished::FreeSpace(free) => self.health.on_measured(cx, free),
            Finished::NoteWritten(NoteKind::Time, result) => self.time_note.on_written(cx, result),
            _ => unreachable!("a result went to the wrong owner"),
        }
    }

    /// Measures the free space, if that is due.
    pub fn poll_health(&mut self, cx: &mut Context) {
        self.health.poll(cx);
    }

    /// Notes that this replica, as a candidate, could not fetch the log that it chose.
    pub fn on_fetch_stalled(&mut self) {
        self.fitness.on_fetch_stalled();
    }

    /// On the primary, notes that a backup has had to ask for batches.
    pub fn on_pull(&mut self, from: ReplicaId) {
        self.fitness.on_pull(from);
    }

    /// Records how well this replica keeps up. A primary that `is_saturated` is late through no
    /// fault of its own.
    pub fn observe_progress(
        &mut self,
        cx: &Context,
        commit: Head,
        durable: Head,
        applied: Head,
        is_saturated: bool,
    ) {
        let progress = OwnProgress {
            commit: commit.position,
            applied: applied.position,
        };
        self.straggling.observe(cx, progress);
        self.fitness.observe_progress(cx, commit, durable, applied);
        self.fitness.observe_backups(cx, &self.peers);
        if is_saturated {
            self.fitness.excuse_lateness(cx);
        }
    }

    /// Records which view is active.
    pub fn observe_view(&mut self, cx: &Context, node: &Node) {
        self.slow_disks.set_backed_off(node.is_backed_off());
        if self.active != node.active_view() {
            self.active = node.active_view();
            self.active_since = cx.now;
            if self.active.is_some() {
                self.fitness.on_view_active();
                self.straggling.on_view_active();
            }
        }
        let is_fresh = cx.now - self.active_since < cx.tuning.vain_resignation_memory();
        let promises = node.late_promises().filter(|_| is_fresh);
        let on_disk = promises.map(|it| it.saturating_sub(self.placement.lowest_round_trip()));
        self.slow_disks
            .set_promise_time(on_disk.unwrap_or_default());
    }

    /// Works out this replica's alarms afresh.
    pub fn update_alarms(
        &mut self,
        cx: &Context,
        applier: &Applier,
        repairer: &Repairer,
        archiver: &Archiver,
        condition: Condition,
    ) {
        let full = self.health.is_full(cx);
        self.alarms = Alarms {
            // Raise the `lost` alarm only while a majority is reachable. A replica that is cut off
            // cannot know whether another replica has the block.
            lost: repairer.summary().loss.is_some() && self.peers.detector.has_majority(cx),
            awaiting_archive: repairer.summary().awaiting_archive.is_some()
                && self.peers.detector.has_majority(cx),
            archive_lost: archiver.lost_block().is_some(),
            full,
            // If this replica's replay of the log is stuck, stop telling the peers that it is
            // recomputing a table. Otherwise they would keep waiting for it instead of recomputing
            // the table themselves.
            recomputing: applier.is_recomputing()
                && !applier.is_stuck(cx)
                && !self.health.must_not_grow(cx),
            fetching: (!applier.checkpoints.has_whole_checkpoint())
                .then(|| applier.checkpoints.segments()),
            unfit_to_lead: self.fitness.reason_not_to_lead(cx, condition).is_some(),
            loading: applier.is_loading(cx),
        };
        if !self.awaited_loaders(cx).is_empty() {
            // Restart the timer that measures how long there has been no active view. Waiting for
            // replicas to load their state is normal, and should not be reported to the operator as
            // a problem.
            self.active_since = cx.now;
        }
    }

    /// Records whether full disks, here or elsewhere, keep this replica from writing.
    pub fn observe_permits(&mut self, cx: &Context, permits: &Permits) {
        self.fitness
            .observe_disk_full(cx, self.alarms.full || permits.is_cluster_full());
    }

    /// Whether gossip is due, because its period has ended or an alarm has changed.
    pub fn is_gossip_due(&self, cx: &mut Context) -> bool {
        self.peers.is_gossip_due(cx, self.alarms)
    }

    /// Ends a gossip period. On the primary, `latency` is the longest commit in it.
    pub fn end_period(&mut self, cx: &mut Context, log: &Log, latency: Option<Duration>) {
        self.clocks
            .poll(cx, self.peers.detector.reachable(cx), log.head().time);
        let awaited_write = self.slow_disks.awaited_write(cx, &self.peers);
        self.fitness
            .end_period(cx, &self.peers, latency, awaited_write);
    }

    /// Why writes must be refused, if they must: a committed entry is lost, too few replicas have
    /// disk space, or the log has used all its positions.
    pub fn reason_to_halt(&self, cx: &Context, log: &Log, repairer: &Repairer) -> Option<Blocked> {
        let alarms = self
            .peers
            .gossip(cx)
            .map(|(_, gossip)| gossip.alarms)
            .chain([self.alarms]);
        let full = alarms.clone().filter(|it| it.full).count();
        let with_room = self.alarmed(cx, |it| !it.full);
        if repairer.summary().loss.is_some() || alarms.clone().any(|it| it.lost) {
            Some(Blocked::EntryLost)
        } else if full > 0 && !cx.members.is_majority(with_room) {
            Some(Blocked::DisksFull)
        } else if log.head().position >= cx.tuning.last_position
            || log.head().is_near_end(cx.levels.in_force())
        {
            Some(Blocked::LogFull)
        } else {
            None
        }
    }

    /// Whether archived entries are lost. While that is so, only control entries are logged.
    ///
    /// A replica that hears of a missing block looks for it too. So the alarm counts only if more
    /// replicas raise it than can use all their buckets and miss nothing. Otherwise one replica
    /// with a bad view of the archive would stop a healthy cluster. For the same reason, a loss
    /// that is only remembered, and cannot be checked now, needs half of the replicas in reach.
    pub fn archive_loss_halts(&self, cx: &Context, archiver: &Archiver) -> bool {
        let alarmed = self.alarmed(cx, |alarms| alarms.archive_lost);
        if !archiver.is_configured() || alarmed.is_empty() {
            return false;
        }
        let peers = self.peers.gossip(cx).map(|(peer, it)| (peer, it.archive));
        let all = peers.chain([(cx.me, archiver.gossip(cx))]);
        let mut alarms = all.clone().filter(|it| alarmed.contains(it.0));
        if alarms.all(|(_, it)| it.has_unchecked_loss()) && alarmed.len() * 2 < all.clone().count()
        {
            return false;
        }
        let content =
            all.filter(|(replica, it)| !alarmed.contains(*replica) && it.misses_nothing());
        alarmed.len() > content.count()
    }

    /// The replicas that are still loading their state machines, and will campaign when they
    /// finish. The set is empty if a view is active or no majority is reachable.
    pub fn awaited_loaders(&self, cx: &Context) -> ReplicaSet {
        if self.active.is_some() || !self.peers.detector.has_majority(cx) {
            return ReplicaSet::NONE;
        }
        self.alarmed(cx, |alarms| alarms.loading)
    }

    /// The replicas, including this one, that have raised the alarm that `alarm` selects.
    pub fn alarmed(&self, cx: &Context, alarm: fn(&Alarms) -> bool) -> ReplicaSet {
        let peers = self
            .peers
            .gossip(cx)
            .filter(|(_, gossip)| alarm(&gossip.alarms));
        peers
            .map(|(peer, _)| peer)
            .chain(alarm(&self.alarms).then_some(cx.me))
            .collect()
    }

    /// Records whether this replica's writes finish, and whether its primary hears it.
    pub fn observe_acks(
        &mut self,
        cx: &Context,
        node: &Node,
        log: &Log,
        superblock_writer: &SuperblockWriter,
    ) {
        let durable = superblock_writer.durable();
        let written = Written {
            log: log.flushed(),
            superblock: (durable.head, durable.hard_state),
        };
        let has_more_to_write = log.unwritten_blocks() > 0
            || written.superblock != (log.recordable(), node.hard_state());
        self.acks.observe_disk(cx, written, has_more_to_write);

        let is_unheard = self
            .peers
            .gossip(cx)
            .any(|(_, gossip)| gossip.role == Role::Primary && !gossip.hears.contains(cx.me));
        self.acks.observe_primary(cx, is_unheard && cx.is_voter());
    }

    /// The lower bound on the time, once enough clocks have been read.
    pub fn earliest_time(&self, cx: &Context, log: &Log) -> Option<Timestamp> {
        let reachable = self.peers.detector.reachable(cx);
        let time = self.clocks.time(cx, reachable, log.head().time);
        time.map(|it| it.earliest)
    }

    /// Takes the operator's word that the clocks are right.
    pub fn accept_time(&mut self, cx: &Context, log: &Log) {
        let reachable = self.peers.detector.reachable(cx);
        self.clocks.accept_leap(cx, reachable, log.head().time);
    }

    /// Takes the operator's word that clocks which have stepped are right. Returns whether any have.
    pub fn accept_step(&mut self, cx: &Context, log: &Log) -> bool {
        let reachable = self.peers.detector.reachable(cx);
        self.clocks.accept_step(cx, reachable, log.head().time)
    }

    /// The wait that a leap of the clocks causes, if they show one.
    pub fn time_wait(&self, cx: &Context, log: &Log) -> Option<Wait> {
        let reachable = self.peers.detector.reachable(cx);
        self.clocks.wait(cx, reachable, log.head().time)
    }

    /// The upper bound on the time, which goes with forwarded writes.
    pub fn latest_time(&self, cx: &Context, log: &Log) -> Option<Timestamp> {
        let reachable = self.peers.detector.reachable(cx);
        self.clocks.upper_bound(cx, reachable, log.head().time)
    }

    /// Keeps the last known time up to date, on the disk too.
    pub fn note_time(&mut self, cx: &mut Context, log: &Log, applier: &Applier, fencing: &Fencing) {
        if !fencing.is_cleared() || !log.is_prefix_verified() {
            return;
        }
        self.clocks.accept_present(cx, log.head().time);
        if !self.alarms.full {
            let state_machine = applier.checkpoints.state_machine();
            let has_open_holds = state_machine.is_some_and(|it| it.stats().open_holds > 0);
            self.time_note
                .poll(cx, &self.clocks, log.head().time, has_open_holds);
        }
    }

    /// Tells the peers what this replica remembers of the time, if the clocks no longer show it.
    pub fn report_known_time(&mut self, cx: &mut Context) {
        let reachable = self.peers.detector.reachable(cx);
        if let Some(earliest) = self.clocks.remembered(cx, reachable) {
            cx.broadcast(cx.peers(), Body::KnownTime { earliest });
        }
    }

    /// Gathers the facts from which fitness to lead is judged.
    pub fn condition(
        &self,
        cx: &Context,
        node: &Node,
        log: &Log,
        applier: &Applier,
        permits: &Permits,
    ) -> Condition {
        Condition {
            is_retiring: self.retiring,
            is_disk_full: self.health.is_full(cx),
            is_cluster_full: permits.is_cluster_full(),
            is_shedding: self.crowding.is_shedding(),
            is_remote: node.is_remote(),
            commit: log.heard_commit(),
            applied: applier.applied().filter(|_| applier.skipped().is_none()),
            read_lane_wait: self.health.probe_wait(cx),
            awaited_write: self.slow_disks.awaited_write(cx, &self.peers),
        }
    }

    pub fn has_working_state_machine(&self, cx: &Context, applier: &Applier) -> bool {
        self.fitness
            .has_working_state_machine(cx, applier.applied())
    }

    /// The calls that should go to another replica, because others serve them much better.
    pub fn left_behind(&self, cx: &Context) -> Option<LeftBehind> {
        let leads = self
            .active
            .is_some_and(|view| cx.members.primary_of(view) == cx.me);
        let shed = self.crowding.is_shedding().then_some(LeftBehind::AllCalls);
        shed.or_else(|| self.straggling.left_behind(cx))
            .filter(|_| !leads)
    }

    /// Whether this replica is short of processor time, and what it sheds.
    pub fn crowding(&self) -> &Crowding {
        &self.crowding
    }

    /// Notes that this replica has just been kept from running for this long.
    pub fn note_lateness(&mut self, lateness: Duration) {
        self.crowding.note_lateness(lateness);
    }

    /// Judges whether it is crowded. Call it once in each gossip period.
    pub fn measure_crowding(&mut self, cx: &mut Context, work: Work) {
        self.crowding.end_period(cx, &self.peers, work);
    }

    /// Whether the state machine is known to be out of date.
    pub fn lags(&self, cx: &Context) -> bool {
        self.straggling.lags(cx)
    }

    /// Measures how well this replica is placed to lead. Call it once in each gossip period.
    pub fn measure_place(&mut self, cx: &mut Context, log_rate: f64) {
        let reachable = self.peers.detector.reachable(cx);
        let mut timed = self.clocks.peer_statuses();
        timed.retain(|it| reachable.contains(it.replica));
        for peer in &timed {
            self.peers
                .sites
                .on_round_trip(cx, peer.replica, peer.round_trip);
        }
        let primary = self.active.map(|view| cx.members.primary_of(view));
        self.peers.sites.end_period(cx, primary);
        let round_trips = timed.iter().map(|it| it.round_trip).collect();
        self.placement
            .end_period(cx, &self.peers, self.active, round_trips, log_rate);
        if let Some(majority) = self.placement.latest_round_trip() {
            self.straggling.on_round_trips(cx, &timed, majority);
        }
    }

    /// Which replica is best placed to lead.
    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// On the primary: the better placed backup to hand over to now, if any, and why. Beside a slow
    /// disk that every primary needs, a better place gains too little to pay for a view change.
    pub fn due_successor(&self, cx: &Context) -> Option<(ReplicaId, Reason)> {
        let less_crowded = self.crowding.successors(cx, &self.peers);
        let successor = self.placement.due_successor(cx, &self.peers, less_crowded);
        successor.filter(|_| self.slow_disks.awaited_write(cx, &self.peers) < cx.tuning.timeout)
    }

    /// Why this replica should hand over, if it is the primary.
    pub fn reason_to_resign(
        &self,
        cx: &Context,
        condition: Condition,
        is_cleared: bool,
    ) -> Option<Reason> {
        if !self.alarms.unfit_to_lead {
            return None;
        }
        if !is_cleared && (self.fitness).is_stranded(cx, &self.peers, condition, self.active_since)
        {
            return Some(Reason::Lagging);
        }
        self.fitness
            .reason_to_resign(cx, &self.peers, condition, self.active_since)
    }
}
