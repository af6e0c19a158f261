//! The [`Replica`], which owns every other module. It routes each input to the module concerned
//! (`inputs`), and polls the modules in a fixed order (`Replica::poll_parts`).

mod candidacy;
mod condition;
mod divergence;
mod environment;
#[cfg(test)]
mod hash_seed_tests;
mod inputs;
mod invariants;
mod lineage;
mod parting;
mod serving;
mod stalemate;
mod standby;
mod trouble;
#[cfg(test)]
mod unknown_entry_tests;
mod unknown_log;
mod unreadable;

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::{Head, Instant, Level, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_datadir::RecordedLevels;
use mendlog_datadir::superblock::{
    Critical, Hints, Recovered, Remnants, State, Superblock, UsedBlocks, recover,
};
use mendlog_ledger::{IdWindow, WindowState};
use mendlog_state::Query;
use mendlog_store::superblock::{DirectoryId, Doubt, Writer};
use mendlog_store::{Disk, LedgerId, Store};
use mendlog_vsr::{self as vsr, BootId, LogState, Node, Quorums, Reason, RoleInfo};

use candidacy::Candidacy;
use divergence::{Agreement, Divergence, OwnLog};
use environment::Environments;
use lineage::Lineages;
use unknown_log::UnknownLogNote;
use unreadable::Unreadable;

use crate::apply::{Applier, Need, ReloadAction, ReloadActions};
use crate::archive::{Archiver, Pruner, ReplicaContext, removable};
use crate::budget::Budget;
use crate::cluster::acks::AckMonitor;
use crate::cluster::clock::Clocks;
use crate::cluster::failure_detector::is_recent;
use crate::cluster::fitness::Fitness;
use crate::cluster::founder::Founder;
use crate::cluster::gossip::Peers;
use crate::cluster::health::Health;
use crate::cluster::time_note::TimeNote;
use crate::config::FETCH_STALL_STEPS;
use crate::context::Context;
use crate::fencing::Fencing;
use crate::levels::Levels;
use crate::log::{
    Audience, BlockServer, CommitRecorder, Fetch, Log, LogPuller, Overflow, RelayPicker,
};
use crate::message::{Alarms, Gossip};
use crate::notary::Notary;
use crate::note::Note;
use crate::permits::Permits;
use crate::repair::{BucketSource, Cause, Repairer};
use crate::request::{
    Capacity, DiskActivity, DivisionNote, Frontend, Lookup, PrimaryState, QueryScheduler,
    Sequencer, TailReader, unlogged_recovery,
};
use crate::scrub::Scrubber;
use crate::superblock_writer::SuperblockWriter;
use crate::{
    Blocked, Call, CallToken, Config, Counters, Effect, Event, Now, OpenError, PruneReason,
    Rejection, Role, StopReason, Unavailability, Uptime,
};

/// One replica of the cluster.
///
/// Pass it calls, messages and finished jobs with [`call`](Self::call), [`receive`](Self::receive)
/// and [`finish`](Self::finish). Then call [`poll`](Self::poll), and carry out the effects.
pub struct Replica {
    cx: Context,
    clocks: Clocks,
    time_note: TimeNote,
    division_note: DivisionNote,
    /// Set while startup is waiting for an unreadable disk. Until it is cleared, all the other
    /// fields are idle placeholders.
    unreadable: Option<Unreadable>,
    /// What is left of the log, if this replica started as empty.
    remnants: Remnants,
    /// The ID window that was given to `mendlog format`. It is kept in the superblock.
    formatted_id_window: Option<IdWindow>,
    /// The ID window as of the last poll, so that changes can be reported.
    reported_id_window: Option<WindowState>,
    divergence: Divergence,
    environments: Environments,
    lineages: Lineages,
    unknown_log: UnknownLogNote,
    /// The calls for a scrub or a state hash that arrived while this replica was on [`standby`],
    /// each with its deadline.
    deferred: VecDeque<(Instant, CallToken, Call)>,
    stopped: Option<StopReason>,
    pending_mark: Option<standby::PendingMark>,
    node: Node,
    superblock_writer: SuperblockWriter,
    commit_recorder: CommitRecorder,
    log: Log,
    relay_picker: RelayPicker,
    puller: LogPuller,
    candidacy: Candidacy,
    overflow: Overflow,
    block_server: BlockServer,
    applier: Applier,
    reload_actions: ReloadActions,
    repairer: Repairer,
    scrubber: Scrubber,
    archiver: Archiver,
    fencing: Fencing,
    pruner: Pruner,
    notary: Notary,
    budget: Budget,
    frontend: Frontend,
    /// Present only while this replica is the primary.
    sequencer: Option<Sequencer>,
    queries: QueryScheduler,
    tail_reader: TailReader,
    peers: Peers,
    health: Health,
    fitness: Fitness,
    acks: AckMonitor,
    alarms: Alarms,
    permits: Permits,
    /// The active view as of the last poll, or `None` if no view was active.
    active: Option<View>,
    /// When `active` last changed.
    active_since: Instant,
    retiring: bool,
    /// The commit point when the invariants were last checked.
    checked_commit: Head,
}

impl Replica {
    /// Starts a replica on a disk. This call blocks briefly to read the superblock, and all other
    /// I/O is done in jobs. If the disk is blank, the replica rebuilds from its peers. If the disk
    /// is unreadable, the replica keeps retrying it.
    ///
    /// `seed` must be freshly random, as it becomes the boot ID.
    pub fn open(
        config: Config,
        disk: Arc<dyn Disk>,
        seed: u64,
        now: Now,
    ) -> Result<Self, OpenError> {
        config
            .tuning
            .validate()
            .map_err(|it| OpenError::Tuning(it.to_string()))?;
        let cause = match recover(&disk, &config.startup()) {
            Ok(Recovered {
                obstacle: Some(cause),
                ..
            }) => cause,
            Ok(found) => return Ok(Self::boot(config, disk, found, seed, now)),
            Err(OpenError::Io(error)) => error.to_string(),
            Err(error) => return Err(error),
        };
        let mut replica = Self::boot(
            config.clone(),
            disk.clone(),
            Recovered::unknown(),
            seed,
            now,
        );
        replica.cx.effects.clear();
        replica.unreadable = Some(Unreadable::new(&mut replica.cx, config, disk, cause));
        Ok(replica)
    }

    /// Builds a replica from what was found on its disk.
    fn boot(
        config: Config,
        disk: Arc<dyn Disk>,
        mut found: Recovered,
        seed: u64,
        now: Now,
    ) -> Self {
        let Config {
            cluster,
            me,
            expected_founding,
            environment,
            uptime,
            tuning,
            archive,
            key_seed,
            hash_seed,
            receipt_key,
            offered,
        } = config;
        let archiver = Archiver::new(archive, cluster.clone());
        found.doubt_pruning(|epoch| {
            archiver.is_configured() && now.wall - epoch.end.time >= archiver.keep()
        });
        let Recovered {
            has_superblock,
            state,
            reading,
            used,
            logged,
            remnants,
            absent,
            ..
        } = found;
        let membership = state.critical.membership;
        let store = Store::new(
            disk,
            membership.ledger(),
            cluster.geometry,
            tuning.cache_blocks,
        );
        store.set_floor(state.critical.floor);
        let mut cx = Context {
            me,
            boot: BootId(seed),
            founding: membership.founding(),
            offered,
            levels: Levels::new(offered, state.critical.levels, state.head),
            quorums: Quorums::of(cluster.replicas),
            tuning,
            window_capacities: Default::default(),
            window_reservations: Default::default(),
            key_seed,
            hash_seed,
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
        let mut superblock_writer =
            SuperblockWriter::new(Superblock { cluster, me, state }, writer, now.instant);
        if has_superblock {
            superblock_writer.note_damage(&mut cx, &reading);
        }
        if state.critical.hard_state.lost_state {
            cx.event(Event::Empty);
        } else if reading.doubt == Doubt::Growth {
            cx.event(Event::SuperblockRebuilt);
        }
        if let Some(epoch) = absent.map(|it| it.epoch) {
            cx.event(Event::Pruned {
                through: epoch.end.position,
                epochs: epoch.number + 1,
                reason: PruneReason::Absent,
            });
        }
        let ledger = (membership.founding()).map_or(logged.ledger(), |it| it.ledger);
        let environments = Environments::open(&cx, environment, ledger, state.last_move);
        let founder = Founder::new(membership, logged, expected_founding);
        let mut replica = Self::assemble(
            cx,
            superblock_writer,
            (founder, environments, ledger),
            archiver,
            Notary::new(receipt_key),
            used,
            (now.wall, uptime),
        );
        replica.remnants = remnants;
        replica.recall_remnant();
        replica
    }

    /// Tells the protocol what is left of this ledger's log, once the ledger is known.
    fn recall_remnant(&mut self) {
        if let Some(remnant) = self.remnants.of(self.cx.store.ledger()) {
            self.node.recall(remnant);
        }
    }

    /// Learns from a voter's report what this empty replica's garbled blocks follow, and so their
    /// hashes. This replica's own report changes, so it takes the next view change to use them.
    fn place_remnant(&mut self, message: &vsr::Message) {
        if let vsr::Message::DoViewChange { report, .. } = message
            && report.trust_level.is_sound()
            && self.node.trust_level() == vsr::TrustLevel::Empty
            && (self.remnants).follow(self.cx.store.ledger(), report.log_view, report.head)
        {
            self.recall_remnant();
        }
    }

    fn assemble(
        mut cx: Context,
        superblock_writer: SuperblockWriter,
        (founder, environments, ledger): (Founder, Environments, LedgerId),
        mut archiver: Archiver,
        notary: Notary,
        used: UsedBlocks,
        (wall, uptime): (Timestamp, Option<Uptime>),
    ) -> Self {
        let state = *superblock_writer.state();
        let (time_note, noted_time) = TimeNote::open(&cx, uptime);
        let now = Now {
            instant: cx.now,
            wall,
        };
        let log = Log::open(&mut cx, &state, used);
        archiver.resume_loss(state.lost_in_archive);
        let mut repairer = Repairer::default();
        let mut scrubber = Scrubber::new(&cx, state.hints.scrubbed);
        if let Some(loss) = state.critical.loss {
            repairer.resume_lost_search(&mut cx, loss);
            if loss.more {
                scrubber.request(None);
            }
        }
        Self {
            clocks: Clocks::new(now, noted_time),
            time_note,
            division_note: DivisionNote::open(&cx),
            unreadable: None,
            remnants: Remnants::default(),
            formatted_id_window: state.critical.id_window,
            reported_id_window: None,
            divergence: Divergence::open(&cx, &state, archiver.is_configured()),
            environments,
            lineages: Lineages::open(&cx, ledger, superblock_writer.durable().reported().0),
            unknown_log: UnknownLogNote::open(&cx, ledger, &state, used),
            candidacy: Candidacy::open(&cx, ledger),
            deferred: VecDeque::new(),
            stopped: None,
            pending_mark: None,
            node: Node::new(
                cx.me,
                cx.quorums,
                cx.tuning.protocol_timing(),
                cx.boot,
                state.critical.hard_state,
                cx.now,
            ),
            superblock_writer,
            commit_recorder: CommitRecorder::new(&log),
            applier: Applier::new(&state.critical, &log, cx.hash_seed.0),
            log,
            relay_picker: RelayPicker::default(),
            puller: LogPuller::default(),
            overflow: Overflow::default(),
            block_server: BlockServer::default(),
            reload_actions: ReloadActions::default(),
            repairer,
            scrubber,
            fencing: Fencing::new(founder, state.continued_from),
            pruner: Pruner::new(archiver.keep()),
            archiver,
            notary,
            budget: Budget::new(),
            frontend: Frontend::default(),
            sequencer: None,
            queries: QueryScheduler::default(),
            tail_reader: TailReader::default(),
            peers: Peers::default(),
            health: Health::default(),
            fitness: Fitness::default(),
            acks: AckMonitor::default(),
            alarms: Alarms::default(),
            permits: Permits::NONE,
            active: None,
            active_since: cx.now,
            retiring: false,
            checked_commit: state.hints.commit,
            cx,
        }
    }

    /// Does everything that can be done now, and appends the resulting effects to `effects`.
    /// Returns the time by which the replica must be polled again. Also poll it after passing it
    /// any inputs, which may be batched.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) -> Instant {
        self.tick(now);
        self.cx.wake = Instant(u64::MAX);
        if self.poll_standby() {
            self.poll_parts();
            self.check_invariants();
        }
        effects.append(&mut self.cx.effects);
        self.cx.wake
    }

    /// Polls every module once. The order lets most work reach the disk and the network in the poll
    /// that caused it:
    ///
    /// 1. The archive and repairs, whose results the later steps may be waiting for.
    /// 2. Alarms and gossip.
    /// 3. The log takes new batches, and the protocol then acks and commits them.
    /// 4. Clients' calls are forwarded, sealed, applied and answered.
    /// 5. Receipts, and other background work.
    /// 6. Disk writes come last, so that they include all of the above.
    fn poll_parts(&mut self) {
        self.poll_archive();
        self.poll_repair();
        // Send gossip before the protocol sends any ack. If this replica has found that an entry is
        // lost, the gossip then makes the primary halt writes before the ack lets it commit more.
        self.poll_condition();
        self.poll_log();
        self.poll_overflow();
        self.poll_protocol();
        self.poll_notes();
        self.poll_fencing();
        self.poll_requests();
        self.poll_receipts();
        self.poll_background();
        self.poll_disk();
    }

    /// The random number that identifies this start of the replica.
    pub fn boot_id(&self) -> u64 {
        self.cx.boot.0
    }

    /// The end of the longest prefix of the log that this replica holds and knows to be committed.
    pub fn committed(&self) -> Head {
        self.log.commit()
    }

    /// The end of the log that this replica has durably vouched for, if its disk had no room for it.
    pub fn vouched(&self) -> Option<Head> {
        let hard_state = self.superblock_writer.durable().hard_state;
        hard_state.vouched_log().map(|it| it.head)
    }

    /// The highest level that this replica knows the ledger to have reached.
    pub fn level(&self) -> Level {
        self.cx.levels.in_force()
    }

    /// The level that a process must offer to start on this replica's disk, which the superblock
    /// may have yet to record. It is above [`level`](Self::level) while a raise is in the log and
    /// has not been applied.
    pub fn required_level(&self) -> Level {
        self.recorded_levels().required
    }

    /// Passes the current time to every module that keeps time, and gives the protocol the failure
    /// detector's latest suspicion timeout.
    fn tick(&mut self, now: Now) {
        let due = self.cx.wake.max(self.cx.now);
        self.cx.now = self.cx.now.max(now.instant);
        self.clocks.tick(Now {
            instant: self.cx.now,
            ..now
        });
        self.node.tick(self.cx.now);
        self.peers
            .detector
            .tick(&self.cx, due, self.node.active_view());
        self.node
            .set_suspicion_timeout(self.peers.detector.suspicion_timeout(&self.cx));
    }

    /// Brings the notes that help to detect forks up to date.
    fn poll_notes(&mut self) {
        self.divergence.parting.poll(&mut self.cx, &self.log);
        self.candidacy.poll_note(&mut self.cx);
        if self.log.is_anchored() {
            self.environments.poll(&mut self.cx);
        }
        let is_whole = self.node.is_caught_up()
            && self.applier.checkpoints.gap.is_none()
            && self.applier.has_removed_to_floor();
        let verified = is_whole.then(|| self.log.flushed().blocks);
        self.unknown_log.poll(&mut self.cx, verified);
    }

    /// Adds the current view's cold starts to this disk's (rule 19). Call it only if that view's log
    /// is known to continue this disk's.
    fn poll_lineages(&mut self) {
        let (log_view, _) = self.superblock_writer.durable().reported();
        self.lineages.poll(&mut self.cx, log_view);
    }

    fn poll_archive(&mut self) {
        let is_restored = self.cx.founding.is_some_and(|it| it.incarnation != 0);
        self.applier.checkpoints.is_self_contained = is_restored && !self.archiver.is_configured();
        let hard_state = self.node.hard_state();
        let replica_context = ReplicaContext {
            log: &self.log,
            checkpoints: &self.applier.checkpoints,
            peers: &self.peers,
            primary: self
                .node
                .active_view()
                .map(|view| self.cx.quorums.owner(view)),
            is_trusted: self.node.is_caught_up()
                && self.log.is_proven_unforked()
                && self.fencing.is_cleared(),
            follows_lossy_recovery: crate::Founding::follows_loss(hard_state.view),
            has_whole_log: self.node.is_caught_up() && hard_state.log_view == hard_state.view,
            applied: self.applier.applied(),
            uncleared_start: self.start_to_check(),
            can_judge_start: self.state_at_start().is_some(),
            would_prune: self.pruner.would_prune(),
            can_be_spared: self.can_be_spared(),
            rate: self.budget.archive_rate,
        };
        self.archiver.poll(&mut self.cx, replica_context);
        if !self.archiver.needs_state_memory() {
            self.applier.resume(&mut self.cx);
        } else if !self.applier.is_suspended() {
            self.applier.suspend(&mut self.cx);
            self.forget_state_machine();
        }
    }

    /// Whether this replica is a sound backup, and a majority serves without counting it. Its state
    /// machine may then be closed for a while.
    fn can_be_spared(&self) -> bool {
        let is_serving = |gossip: &Gossip| {
            matches!(gossip.role, Role::Primary | Role::Backup)
                && !gossip.alarms.full
                && !gossip.alarms.archive_lost
        };
        let serving = self.peers.gossip(&self.cx).filter(|it| is_serving(it.1));
        self.active.is_some()
            && self.sequencer.is_none()
            && self.permits.halt().is_none()
            && !self.alarms.full
            && !self.alarms.archive_lost
            && self.applier.can_suspend()
            && serving.count() >= self.cx.quorums.majority()
    }

    fn poll_repair(&mut self) {
        let cx = &mut self.cx;
        let primary = self.node.active_view().map(|view| cx.quorums.owner(view));
        let buckets = self
            .archiver
            .buckets()
            .map(|(archive, is_healthy)| BucketSource {
                archive,
                is_healthy,
            });
        let epochs = self.applier.checkpoints.epochs();
        self.repairer
            .poll(cx, &mut self.peers, primary, epochs, buckets);
        self.applier.poll_check(cx, &self.repairer);
        self.block_server.poll(cx);
    }

    /// On a backup: brings the log up to the primary's, by accepting and pulling batches or by
    /// starting a state transfer.
    fn poll_log(&mut self) {
        let RoleInfo::Backup { view, target, .. } = self.node.role_info() else {
            return;
        };
        self.log.on_primary_head(&mut self.cx, target);
        if self.has_stopped_copying(target) || !self.unknown_log.is_noted() {
            return;
        }
        let starved = self.puller.is_starved(&self.cx);
        // A state transfer overwrites the local log, so take a checkpoint only from a peer whose
        // log is known to extend the local committed log (rule 17). A peer that cannot check this
        // is not used, even if there is no other way to catch up. The status then says so.
        let is_ours = |peer, gossip: &Gossip| {
            let agreement = self.divergence.agreement(&self.cx, peer, gossip.boot);
            let includes_ours =
                self.log.commit() == Head::GENESIS || agreement == Some(Agreement::Includes);
            includes_ours && gossip.is_proven_unforked
        };
        match ReloadActions::for_lag(&self.cx, &self.peers, view, &self.log, starved, is_ours) {
            Some(reload_action) if self.log.is_idle() => {
                self.log
                    .skip_to_checkpoint(&mut self.cx, reload_action.head());
                self.commit_recorder.on_skip(&self.log);
                self.start_over(reload_action);
            }
            Some(_) => {}
            None => self
                .puller
                .poll(&mut self.cx, &mut self.log, &self.peers, view, target),
        }
    }

    /// On a backup: whether the disk is too full to copy the primary's log, which ends at `target`.
    fn has_stopped_copying(&self, target: Head) -> bool {
        // Stop copying the log if the disk is nearly full, unless only a few blocks are needed to
        // join the view. Joining the view lets reads continue.
        let joining = (1..=self.cx.tuning.window_blocks).contains(&self.log.short_of_start());
        // While full disks halt writes, the log grows only by the entry that lets history be pruned.
        // Take that too, or it could not commit, and the disks would stay full.
        let finishing = self.is_cluster_full()
            && self.health.has_room_for_controls(&self.cx)
            && target.blocks <= self.log.head().blocks + self.cx.tuning.window_blocks;
        self.health.must_not_grow(&self.cx) && !joining && !finishing
    }

    /// Rejects the reads that this replica cannot answer until its disk has room.
    fn reject_reads_without_room(&mut self) {
        let RoleInfo::Backup { target, .. } = self.node.role_info() else {
            return;
        };
        if self.has_stopped_copying(target) {
            // A state transfer cannot finish either.
            let has_checkpoint = self.applier.checkpoints.has_whole_checkpoint();
            let reach = has_checkpoint.then(|| self.log.head());
            self.frontend.reject_reads_beyond(&mut self.cx, reach);
        }
    }

    /// If the disk has no room for the current view's starting log, stores its uncommitted end in
    /// the overflow area, so that this replica can vouch for the view and reads can continue.
    fn poll_overflow(&mut self) {
        let (RoleInfo::Backup { view, .. } | RoleInfo::Primary { view, .. }) =
            self.node.role_info()
        else {
            return self.abandon_overflow();
        };
        let cx = &self.cx;
        let is_too_far = self.log.short_of_start() > cx.tuning.window_blocks;
        let lacks_room = self.log.is_out_of_room() || is_too_far && self.health.must_not_grow(cx);
        let hard_state = self.node.hard_state();
        if !lacks_room
            || hard_state.lost_state
            || hard_state.log_view == view
            || !self.is_prefix_of(view)
        {
            return self.abandon_overflow();
        }
        // The disk is about to hold entries, so it must first say where it got them (rule 17).
        self.environments.poll(&mut self.cx);
        self.poll_lineages();
        if self.environments.is_noted() && self.lineages.is_noted() {
            let commit = self.log.heard_commit();
            let required = self.superblock_writer.state().critical.levels.required;
            self.overflow
                .poll(&mut self.cx, &mut self.repairer, commit, required);
        }
    }

    /// The levels that the superblock should record. A disk that vouches for a view requires the
    /// level that allows it, even if its log lacks the raise.
    fn recorded_levels(&self) -> RecordedLevels {
        let mut levels = self.cx.levels.recorded();
        if self.node.hard_state().vouched.is_some() {
            levels.required = levels.required.max(Level::SAFEGUARDS);
        }
        levels
    }

    /// Whether a hash has shown that the log of `view`, which this replica is in, extends its own
    /// committed log (rule 17).
    fn is_prefix_of(&self, view: View) -> bool {
        let primary = self.cx.quorums.owner(view);
        let agrees = |(peer, gossip): (ReplicaId, &Gossip)| {
            let agreement = self.divergence.agreement(&self.cx, peer, gossip.boot);
            peer == primary && agreement == Some(Agreement::Includes)
        };
        self.log.is_anchored() || self.peers.gossip(&self.cx).any(agrees)
    }

    /// Ends any fetch for the overflow area.
    fn abandon_overflow(&mut self) {
        if self.overflow.fetch.take().is_some() && self.candidacy.fetch.is_none() {
            self.repairer.retain(|_, cause| cause != Cause::Candidacy);
        }
    }

    /// Reloads the state machine from another checkpoint, and resets the queries and the scrub that
    /// used the old state.
    fn start_over(&mut self, reload_action: ReloadAction) {
        // Learn the ledger's level from the peers that offer this checkpoint. The superblock that
        // names the checkpoint must also record the checkpoint's level, so that an older release
        // refuses to start on this disk.
        let offers_it = |gossip: &Gossip| {
            let mut checkpoints = gossip.checkpoints.iter().flatten();
            checkpoints.any(|checkpoint| checkpoint.head == reload_action.head())
        };
        let donors = self.peers.gossip(&self.cx).filter(|it| offers_it(it.1));
        if let Some(level) = donors.map(|(_, gossip)| gossip.level).min() {
            self.learn_level(level);
        }
        self.applier.start_over(
            &mut self.cx,
            reload_action,
            &mut self.log,
            &mut self.repairer,
        );
        self.forget_state_machine();
    }

    /// Resets whatever used the state machine that has just been closed.
    fn forget_state_machine(&mut self) {
        self.queries.abandon(&mut self.cx, &mut self.frontend);
        self.notary.forget_heads(&self.cx);
        self.scrubber.restart(&self.cx);
        self.cx.wake = self.cx.now;
    }

    /// Polls the protocol and carries out its effects. An effect can change the state of the log,
    /// so this repeats until the effects make no further change.
    fn poll_protocol(&mut self) {
        if self.candidacy.fetch.as_ref().is_some_and(|fetch| {
            fetch.is_hung(
                &self.cx,
                &self.peers.detector,
                self.node.step_timeout() * FETCH_STALL_STEPS,
            )
        }) {
            self.node.give_up(Reason::FetchTimeout);
            self.fitness.on_fetch_stalled();
        }
        loop {
            if self.log.is_anchored() {
                self.poll_lineages();
            }
            self.poll_candidacy();
            self.poll_commit_recorder();
            let deadline = self.node.poll(&self.log_state());
            if !self.run_protocol_effects() && !self.poll_commit_recorder() {
                self.cx.wake = self.cx.wake.min(deadline);
                return;
            }
        }
    }

    /// Has commit points recorded before they take effect, where that is needed (rule 17). Returns
    /// whether the protocol must be polled again.
    fn poll_commit_recorder(&mut self) -> bool {
        let durable = self.superblock_writer.state();
        self.commit_recorder
            .poll(&mut self.cx, &mut self.node, &self.log, durable)
    }

    /// On a candidate, gives the protocol the facts from which it chooses a log (rule 8).
    fn poll_candidacy(&mut self) {
        let cx = &mut self.cx;
        let reports = self.node.reports();
        let Some(findings) = self.node.findings() else {
            return;
        };
        if Note::are_kept(cx) {
            let voters = reports.iter().filter(|it| it.0 != cx.me);
            let voters: Vec<_> = voters
                .map(|(voter, report)| (*voter, report.boot))
                .collect();
            findings.doubted = self.environments.doubted_voters(cx, &voters);
        }
        if Lineages::are_kept(cx) {
            findings
                .lineages
                .insert(cx.boot.0, self.lineages.own().clone());
        }
        let own = OwnLog {
            log: &self.log,
            checkpoints: &self.applier.checkpoints,
            archiver: &self.archiver,
        };
        self.candidacy.poll(
            cx,
            &mut self.node,
            &mut self.divergence,
            &mut self.repairer,
            own,
            self.applier.checking_log_since(),
        );
    }

    /// What the protocol needs to know about the local log and superblock.
    fn log_state(&self) -> LogState {
        let recorded = self.superblock_writer.state();
        let has_flushed = self.superblock_writer.has_flushed();
        LogState {
            durable: self.superblock_writer.durable(),
            // Do not wait for a write that a full disk refuses. If it succeeds after a promise, its
            // blocks are not acked in the old view, so the report need not have covered them.
            quiet: has_flushed
                && (self.log.is_idle() || self.log.is_out_of_room())
                && (recorded.head, recorded.critical.truncations)
                    == (self.log.recordable(), self.log.truncations()),
            // A report includes what has only been recorded, as it would after a restart (rule 17).
            commit: (self.log.commit()).max(self.commit_recorder.commit(&self.log)),
            matched: self
                .log
                .matched()
                .filter(|_| has_flushed && self.log.is_anchored())
                .filter(|_| self.environments.is_noted() && self.lineages.is_noted()),
            overflowed: self.overflow.stored().filter(|_| has_flushed),
            checked: self.applier.may_count(
                &self.cx,
                self.node.hard_state().lost_state,
                self.health.must_not_grow(&self.cx),
            ) && !self.awaits_environments(),
            unfit_to_lead: self.fitness.should_delay_campaign(
                &self.cx,
                &self.peers,
                self.alarms.unfit_to_lead,
                self.is_cluster_full(),
            ),
            may_lack_pruned_blocks: self.has_peer_pruned_past_checkpoint(),
            loading: self.alarms.loading,
            halted: self.permits.halt().is_some(),
        }
    }

    /// Whether this replica is being rebuilt, and has yet to note where its peers run. It must not
    /// count until then, since it would deny their addresses if they moved (rule 17).
    fn awaits_environments(&self) -> bool {
        let cx = &self.cx;
        if !self.node.hard_state().lost_state || !Note::are_kept(cx) {
            return false;
        }
        // A peer's first gossip may be on its way. But one that has stopped itself sends none.
        let in_touch: ReplicaSet = if is_recent(cx, self.active_since) {
            self.peers.detector.reachable(cx)
        } else {
            self.peers.gossip(cx).map(|it| it.0).collect()
        };
        let awaited = in_touch.iter().filter(|&peer| peer != cx.me);
        !self.environments.has_noted(awaited.collect())
    }

    /// Whether some peer's latest gossip says that it has pruned an epoch that ends after this
    /// replica's newest checkpoint.
    fn has_peer_pruned_past_checkpoint(&self) -> bool {
        let ended = self.applier.checkpoints.segments() / self.cx.store.geometry().epoch_segments();
        self.peers.most_pruned_epochs() > ended
    }

    /// Carries out the protocol's effects. Returns whether they changed the protocol's inputs, so
    /// that it must be polled again.
    fn run_protocol_effects(&mut self) -> bool {
        let mut changed = false;
        let mut to_self = Vec::new();
        for effect in self.node.take_effects() {
            let cx = &mut self.cx;
            changed |= matches!(
                effect,
                vsr::Effect::Fetch { .. } | vsr::Effect::InstallView { .. }
            );
            match effect {
                vsr::Effect::Send(to, message) if to.contains(cx.me) => to_self.push(message),
                vsr::Effect::Send(to, message) => self.lineages.send(cx, to, message),
                vsr::Effect::Fetch { head, is_cold } => {
                    self.repairer.retain(|_, cause| cause != Cause::Candidacy);
                    self.candidacy.fetch =
                        Some(Fetch::new(head, self.log.commit(), is_cold, cx.now));
                }
                vsr::Effect::InstallView {
                    view,
                    start,
                    installed,
                    voters,
                    lineage,
                } => {
                    self.lineages.on_view(view, lineage);
                    self.candidacy.on_view(view);
                    self.begin_install(view, start, installed, voters);
                }
                vsr::Effect::Commit(head) => self.log.on_commit(cx, head),
                vsr::Effect::Leading {
                    view,
                    start,
                    cold_start,
                } => {
                    self.sequencer = Some(Sequencer::new(view, self.fitness.was_overdue(cx)));
                    cx.event(Event::Leading {
                        view,
                        start,
                        cold_start,
                    });
                }
                vsr::Effect::Resigned { view, reason } => {
                    self.sequencer = None;
                    cx.counters.resignations.add(reason);
                    cx.event(Event::Resigned { view, reason });
                }
                vsr::Effect::Withdrew { view, reason } => {
                    cx.counters.abandoned_candidacies.add(reason);
                    cx.event(Event::Withdrew { view, reason });
                }
                vsr::Effect::CaughtUp(view) => {
                    self.candidacy.on_settled();
                    cx.event(Event::Rejoined(view));
                }
                vsr::Effect::Stalemate(stalemate) => self.candidacy.on_stalemate(stalemate),
                vsr::Effect::SetAside(replica) => cx.event(Event::SetAside(replica)),
            }
        }
        if self.node.role_info() != RoleInfo::Candidate && self.candidacy.fetch.take().is_some() {
            self.repairer.retain(|_, cause| cause != Cause::Candidacy);
        }
        for message in to_self {
            self.node.receive(self.cx.me, message, &self.log_state());
            changed = true;
        }
        changed
    }

    /// Starts installing a view (rule 9). A backup copies the view's log from its peers. The
    /// primary copies it from the batches that it fetched as a candidate.
    fn begin_install(&mut self, view: View, start: Head, installed: bool, voters: Vec<BootId>) {
        let primary = self.cx.quorums.owner(view);
        self.abandon_overflow();
        self.overflow.begin_view(view, start);
        self.commit_recorder.on_view(&self.log, start);
        self.fencing.on_view(&self.cx, view, start, voters);
        let cx = &mut self.cx;
        self.applier.drop_uncommitted(self.log.commit());
        if let Some(fetch) = self.candidacy.fetch.as_ref().filter(|_| primary == cx.me) {
            self.log.mark_hole(cx, fetch.borrowed());
        }
        let log_view = self.node.hard_state().log_view;
        self.log.begin_install(cx, view, log_view, start, installed);
        self.repairer.forget_unobtainable();
        self.puller.begin_view();
        self.divergence.parting.on_view(start);
        cx.counters.views += 1;
        if primary == cx.me {
            let fetched = self
                .candidacy
                .fetch
                .take()
                .map(Fetch::into_batches)
                .unwrap_or_default();
            for batch in &fetched {
                self.log.accept(cx, batch);
            }
        } else {
            cx.event(Event::Following { view, primary });
        }
    }

    /// Advances clients' calls: forwards writes, forms and applies batches, and runs reads.
    fn poll_requests(&mut self) {
        if let Some(state_machine) = self.applier.checkpoints.state_machine() {
            self.frontend.enforce(&mut self.cx, state_machine.denials());
        }
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.note_denials(&mut self.cx, self.frontend.denials().revision());
        }
        self.update_permits();
        let cause = self.unavailability();
        let refusal = self.permits.refusal();
        self.frontend.expire(&mut self.cx, refusal, cause, false);
        if let Some(view) = self.node.active_view()
            && self.permits.forwarding.is_ok()
        {
            self.frontend.forward(&mut self.cx, view, refusal);
        }
        self.deliver_loopback();
        self.admit_holds();
        self.seal_batches();
        self.answer_refused();
        let durable = self.superblock_writer.durable().head;
        let need = if self.sequencer.is_some() || self.frontend.expects_results() {
            Need::Answers
        } else {
            Need::ToKeepUp { durable }
        };
        self.applier
            .poll_state_machine(&mut self.cx, &mut self.log, &self.repairer, need);
        let applied = self
            .applier
            .applied()
            .filter(|_| self.permits.reads.is_ok());
        self.tail_reader.poll(
            &mut self.cx,
            self.applier.checkpoints.state_machine().zip(applied),
            self.applier.generation(),
        );
        let readable = self.applier.checkpoints.state_machine().zip(applied);
        while let Some(read) = self
            .frontend
            .next_ready_read(&mut self.cx, &self.node, readable)
        {
            match read {
                // The server keeps the list of restores for as long as it runs, so it must not get
                // one that is about to grow.
                Lookup::Query(call, _, Query::Restores) if self.has_unlogged_recovery() => {
                    let rejection = Rejection::Unavailable(Unavailability::Reloading);
                    self.frontend.answer(&mut self.cx, call, Err(rejection));
                }
                _ => self.queries.submit(&self.cx, read),
            }
        }
        self.reject_reads_without_room();
        if let Some(state_machine) = self.applier.checkpoints.state_machine() {
            let capacity = Capacity {
                scan_jobs: self.budget.scan_jobs(),
                archive: self.archiver.reads().cloned(),
                hold: self.permits.lookup_refusal(),
            };
            self.queries.poll(
                &mut self.cx,
                state_machine,
                self.applier.generation(),
                &self.repairer,
                &mut self.frontend,
                capacity,
            );
            self.budget.observe_scans(self.queries.running_scans());
        }
        self.deliver_loopback();
    }

    fn has_unlogged_recovery(&self) -> bool {
        let view = self.node.hard_state().view;
        let state_machine = self.applier.checkpoints.state_machine();
        state_machine.is_some_and(|it| unlogged_recovery(&self.cx, view, it).is_some())
    }

    /// The reason to give for a call that times out now.
    fn unavailability(&self) -> Unavailability {
        if self.node.active_view().is_some() {
            return if self.applier.applied().is_some() {
                Unavailability::Deadline
            } else {
                Unavailability::Reloading
            };
        }
        // `CutOff` tells callers to try another replica. Report it only if the replicas that this
        // one cannot hear are a majority, and so may be serving. Do not report it until this
        // replica has caught up after a restart, since it may not have had time to hear any peer.
        if self.node.is_caught_up() && self.peers.detector.is_cut_off(&self.cx) {
            Unavailability::CutOff
        } else {
            Unavailability::NoPrimary
        }
    }

    /// On the primary, admits the requests with holds that can now be stamped.
    fn admit_holds(&mut self) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        let state_machine = self.applier.checkpoints.state_machine();
        let state_machine = state_machine.filter(|_| self.node.is_caught_up());
        let reachable = self.peers.detector.reachable(&self.cx);
        let logged = self.log.head().time;
        for lookup in
            sequencer.admit_holds(&mut self.cx, &self.clocks, reachable, logged, state_machine)
        {
            self.queries.submit(&self.cx, lookup);
        }
    }

    /// On the primary, answers the writes that cannot be logged now, or looks up their first answers.
    fn answer_refused(&mut self) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        let state_machine = self.applier.checkpoints.state_machine();
        let state_machine = state_machine.filter(|_| self.node.is_caught_up());
        for lookup in sequencer.answer_refused(&mut self.cx, state_machine) {
            self.queries.submit(&self.cx, lookup);
        }
    }

    /// On the primary, seals queued writes into batches and sends them to the backups.
    fn seal_batches(&mut self) {
        let (cx, Some(sequencer)) = (&mut self.cx, &mut self.sequencer) else {
            return;
        };
        let control = self
            .archiver
            .control(cx, &self.peers, &self.applier.checkpoints);
        let control = control.filter(|_| self.permits.pruning_marks.is_ok());
        let halt = self.permits.halt().and_then(Blocked::rejection);
        if self.permits.controls.is_err() {
            match halt {
                Some(rejection) => sequencer.refuse(cx, rejection),
                None => sequencer.shed(cx, false),
            }
            if control.is_none() && !self.fencing.is_acceptance_due() {
                return;
            }
        }
        // After a loss in the archive, refuse payments but still log control entries, since the
        // operator accepts the loss by submitting a control entry.
        let blocked = self.permits.payments.as_ref().err();
        // The refusal of a wait is never sent to a peer, which may not know it.
        let standby = Rejection::Unavailable(Unavailability::Standby);
        let refusal = |it: &Blocked| {
            it.rejection()
                .filter(|_| self.permits.forwarding.is_ok())
                .unwrap_or(standby)
        };
        let controls_only = halt.or(blocked.map(refusal));
        let (
            RoleInfo::Primary {
                view,
                start,
                established: true,
            },
            Some(state_machine),
            Some(applied),
        ) = (
            self.node.role_info(),
            self.applier.checkpoints.state_machine(),
            self.applier.applied(),
        )
        else {
            return sequencer.shed(cx, false);
        };
        let Some(time) =
            self.clocks
                .time(cx, self.peers.detector.reachable(cx), self.log.head().time)
        else {
            return sequencer.shed(cx, false);
        };
        if let Some(round_trip) = self.node.round_trip() {
            sequencer.on_round_trip(cx, round_trip);
        }
        let stamp = time.latest.unwrap_or(time.earliest);
        let control = self
            .fencing
            .acceptance(cx.levels.in_force(), stamp)
            .or(control);
        let window = cx.tuning.window_blocks;
        let commit = self.log.commit();
        let apply_lag = self.fitness.apply_lag(cx);
        while self.log.head().blocks - applied.blocks < window
            && self.log.unwritten_blocks() < cx.tuning.max_lag_blocks()
            && let Some(batch) = sequencer.seal(
                cx,
                &PrimaryState {
                    state_machine,
                    start,
                    head: self.log.head(),
                    applied,
                    flushed: self.log.flushed().max(commit),
                    apply_lag,
                    time,
                    disk: DiskActivity::of(&self.log, &self.superblock_writer),
                    control,
                    controls_only,
                    id_window: self.formatted_id_window,
                    peers: &self.peers,
                },
            )
        {
            // Send the batch to the backups before writing it locally, since the backups can start
            // their flushes only after a network hop.
            let backups_with = Audience {
                all: self
                    .node
                    .backups_with(batch.start().saturating_sub(cx.tuning.max_lag_blocks())),
                caught_up: self.node.backups_with(commit.blocks),
                is_far: self.node.are_backups_far(),
            };
            self.relay_picker
                .send(cx, &self.peers, backups_with, (view, commit), &batch);
            assert!(
                self.log.accept(cx, &batch),
                "a primary's own batch follows its log"
            );
        }
        sequencer.shed(cx, true);
    }

    /// Hashes applied batches into the receipt tree, and signs the tree.
    fn poll_receipts(&mut self) {
        if self.cx.levels.in_force() < Level::RECEIPTS {
            return;
        }
        // Sign only while this replica may answer reads. Until then its disk may be a fork of the
        // ledger that no peer has yet contradicted (rule 17).
        let is_trusted = self.permits.reads.is_ok();
        let state_machine = self.applier.checkpoints.state_machine();
        if let Some((state_machine, applied)) = state_machine.zip(self.applier.applied())
            && is_trusted
        {
            self.notary
                .poll(&mut self.cx, state_machine, applied.position);
        }
        self.applier.poll_receipt_tree(&mut self.cx, &self.repairer);
    }

    /// Advances state transfer, maintenance, file deletion and scrubbing.
    fn poll_background(&mut self) {
        let cx = &mut self.cx;
        let applier = &mut self.applier;
        // Do not advance a state transfer until the superblock records that the head has moved to
        // the new checkpoint. The transfer overwrites log blocks, and after a crash the old
        // superblock would still refer to those blocks.
        let is_skip_unrecorded = applier.checkpoints.gap.is_some()
            && self.superblock_writer.state().critical.truncations != self.log.truncations();
        if !self.health.must_not_grow(cx) && !is_skip_unrecorded {
            applier.poll_growth(cx, &self.repairer, &mut self.budget);
        } else if !is_skip_unrecorded {
            applier.poll_stalling_tasks(cx, &self.repairer, &mut self.budget, self.log.commit());
        }
        let removable = removable(&applier.checkpoints, self.archiver.removable_epochs());
        applier.poll_file_gc(cx, self.superblock_writer.critical(), removable);
        self.scrubber.poll_background(
            cx,
            &mut self.repairer,
            &applier.checkpoints,
            &self.log,
            &mut self.budget,
        );
        // Delay a requested scrub until state transfer has finished. A scrub that started now would
        // skip every range that the transfer has not completed, including blocks that are already
        // on the disk.
        let is_catching_up = applier.checkpoints.gap.is_some()
            && self.permits.halt().is_none()
            && !self.alarms.full
            && self.peers.detector.has_majority(cx);
        if is_catching_up && self.scrubber.is_beginning() {
            return;
        }
        self.scrubber.poll_requests(
            cx,
            &self.repairer,
            &applier.checkpoints,
            &self.log,
            &mut self.superblock_writer,
            &mut self.budget,
        );
    }

    /// Starts the next write of the superblock or the log.
    fn poll_disk(&mut self) {
        let applied = self.applier.applied().map_or(0, |applied| applied.blocks);
        // The superblock and the log take turns on the disk. The superblock goes first, since acks
        // are waiting for it.
        let wanted = self.wanted_superblock();
        if (self.commit_recorder).is_awaited(self.superblock_writer.state(), &wanted) {
            self.superblock_writer.write_hints_soon();
        }
        self.superblock_writer
            .poll(&mut self.cx, wanted, self.log.activity());
        let recorded = self
            .superblock_writer
            .critical()
            .filter(|_| !self.superblock_writer.is_writing())
            // Note the environment before writing any block that was received in it (rule 17).
            .filter(|_| self.environments.is_noted() || !self.log.is_anchored())
            // The same goes for the names of its cold starts (rule 19).
            .filter(|_| self.lineages.is_noted())
            // Record a view before writing any of its blocks. Startup takes an end mark of a later
            // view as a sign that a superblock is lost (rule 14).
            .filter(|critical| critical.hard_state.view >= wanted.critical.hard_state.view)
            // Write an entry that raises the level to the log only after the superblock says that
            // the disk requires that level (rule 18). Otherwise an older release could start on
            // this disk after a crash, find the entry, and acknowledge it.
            .filter(|critical| critical.levels.required >= wanted.critical.levels.required);
        self.log.poll(
            &mut self.cx,
            recorded.map(|critical| critical.truncations),
            applied,
        );
    }

    /// The state that the superblock should record now.
    fn wanted_superblock(&self) -> State {
        let checkpoints = &self.applier.checkpoints;
        let critical = Critical {
            levels: self.recorded_levels(),
            hard_state: self.node.hard_state(),
            truncations: self.log.truncations(),
            checkpoint: checkpoints.current,
            previous: checkpoints.previous,
            gap: checkpoints.gap,
            floor: checkpoints.floor,
            loss: self.repairer.summary().loss.map(|(loss, _)| loss),
            membership: self.fencing.founder().membership(),
            id_window: self.formatted_id_window,
        };
        let hints = Hints {
            commit: self.commit_recorder.commit(&self.log),
            scrubbed: self.scrubber.hint(),
        };
        State {
            critical,
            head: self.log.recordable(),
            hints,
            lost_in_archive: self.archiver.lost_block(),
            continued_from: self.fencing.halted_at(),
            last_move: self.environments.last_move(),
        }
    }
}
