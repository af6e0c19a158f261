//! The replica's own condition: its status, its alarms and gossip, and the decisions that follow
//! from them, such as halting writes or resigning.

use std::time::Duration;

use mendlog_base::{Head, Level, Position};
use mendlog_state::{Epoch, Manifest};
use mendlog_store::{Address, BLOCK_SIZE};
use mendlog_vsr::RoleInfo;

use super::Replica;
use crate::apply::{ReloadAction, ReloadActions, Situation};
use crate::archive::Conditions;
use crate::cluster::acks::Written;
use crate::cluster::fitness::Condition;
use crate::log::CommitRecorder;
use crate::message::{Alarms, Body, Gossip};
use crate::request::WindowRoom;
use crate::{Blocked, Event, FlowStatus, MemoryStatus, PruneReason, Role, Status};

impl Replica {
    /// A snapshot of the replica's condition, for operators.
    pub fn status(&self) -> Status {
        let checkpoints = &self.applier.checkpoints;
        let ledger = checkpoints
            .state_machine()
            .map(|state_machine| state_machine.stats())
            .unwrap_or_default();
        let pruned = checkpoints
            .epochs()
            .iter()
            .rfind(|epoch| epoch.floor_after() <= checkpoints.floor);
        Status {
            view: self.node.hard_state().view,
            role: self.shown_role(),
            durable: self.superblock_writer.durable().head.position,
            commit: self.log.commit().position,
            durable_commit: (self.log.commit()).min(self.superblock_writer.durable().head),
            applied: self.applied().position,
            checkpoint: checkpoints
                .current
                .map_or(Position(0), |checkpoint| checkpoint.head.position),
            pruned: pruned.map_or(Position(0), |epoch| epoch.end.position),
            pruned_epochs: checkpoints.floor.epochs(self.cx.store.geometry()),
            id_window: ledger.window,
            accounts: ledger.accounts,
            open_holds: ledger.open_holds,
            undated_ids: self.undated_ids(),
            holds_by_bank: checkpoints
                .state_machine()
                .map(|state_machine| state_machine.hold_counts())
                .unwrap_or_default(),
            damaged_blocks: self.damaged_blocks(),
            missing_blocks: self.missing_blocks(),
            trouble: self.trouble().unwrap_or_default(),
            blocked: self.permits.blocked().cloned(),
            wait: self.permits.wait().cloned(),
            warnings: self.warnings(),
            notices: self.notices(),
            maintenance: self.applier.maintenance(),
            catch_up: self.applier.catch_up(&self.cx),
            scrub_progress: self.scrubber.progress(checkpoints),
            stored_bytes: (checkpoints.stored_blocks() + self.log.head().blocks)
                .saturating_sub(checkpoints.floor.blocks + self.missing_blocks())
                * BLOCK_SIZE as u64,
            free_bytes: self.health.free_bytes().unwrap_or(0),
            counters: self.cx.counters,
            flow: self.flow_status(),
            memory: MemoryStatus {
                accounts: ledger.account_bytes,
                holds: ledger.hold_bytes,
                id_index: checkpoints
                    .state_machine()
                    .map_or(0, |state_machine| state_machine.index_bytes()),
                block_caches: self.cx.store.cached_bytes(),
            },
            archive: self
                .archiver
                .status(&self.cx, checkpoints, self.archive_loss_halts()),
            receipts: self.notary.status(self.cx.now, checkpoints.state_machine()),
            clock: self.clocks.bounds(
                &self.cx,
                self.peers.detector.reachable(&self.cx),
                self.log.head().time,
            ),
            peer_clocks: self.clocks.peer_statuses(),
            peers: self.peers.statuses(&self.cx),
            founding: self.cx.founding,
            level: self.level(),
            required_level: self.required_level(),
            incarnation: ledger.incarnation,
            restored_at: ledger.restored_at,
            closed: ledger.closed,
            foreign_peers: self.fencing.founder().foreign_peers(&self.cx),
            diverged_peers: self.divergence.peers(&self.cx),
            // The process exits when it sees this, and would start again without the mark.
            stopped: self.stopped.filter(|_| self.pending_mark.is_none()),
        }
    }

    fn flow_status(&self) -> FlowStatus {
        let cx = &self.cx;
        let sequencer = self.sequencer.as_ref();
        let (window_used, window_limit) = sequencer
            .map(|sequencer| sequencer.window_status(cx))
            .unwrap_or_default();
        let [point_reads, scans, old_reads] = self.queries.queue_status(cx.now);
        FlowStatus {
            point_reads,
            scans,
            old_reads,
            background_share: self.budget.share(),
            admission: self.frontend.queue_status(cx.now),
            admission_limit: self.frontend.admission_limit(cx) as u64,
            sequencer: sequencer
                .map(|sequencer| sequencer.queue_status(cx.now))
                .unwrap_or_default(),
            window_used: window_used as u64,
            window_limit: window_limit as u64,
        }
    }

    /// Emits an event when entries leave the ID window, or when the log's ID window differs from
    /// the one that the disk was formatted with.
    fn report_id_window(&mut self) {
        let state_machine = self.applier.checkpoints.state_machine();
        let Some(state_machine) = state_machine.filter(|_| self.applied().position > Position(0))
        else {
            return;
        };
        let now = state_machine.stats().window;
        let before = self.reported_id_window.replace(now);
        if before.is_some_and(|before| before.horizon < now.horizon) {
            self.cx.event(Event::HorizonMoved(now.horizon.position));
        }
        if let Some(formatted) = self.formatted_id_window
            && formatted != now.policy
            && before.is_none_or(|before| before.policy != now.policy)
        {
            self.cx.event(Event::IdWindowDiffers {
                formatted,
                logged: now.policy,
            });
        }
    }

    /// Records that the ledger has reached `level`, and emits an event if that was not known yet.
    pub(super) fn learn_level(&mut self, level: Level) {
        if self.cx.levels.learn(level) {
            self.cx.event(Event::LevelRaised(level));
        }
    }

    /// Learns the ledger's level from the checkpoint and the state machine. Also lowers the level
    /// that the disk requires, once the log can hold no unapplied raise, and lacks no entry that a
    /// recovery has called for.
    fn track_level(&mut self) {
        if let Some(manifest) = self.applier.checkpoints.manifest() {
            self.learn_level(manifest.level);
        }
        // Read the applied head before the level. The state machine runs on another thread, so in
        // this order the level is at least as recent as the head.
        let applied = self.applier.applied();
        if let Some(state_machine) = self.applier.checkpoints.state_machine() {
            self.learn_level(state_machine.stats().level);
            if let Some(applied) = applied.filter(|_| !self.has_unlogged_recovery()) {
                let durable = self.superblock_writer.durable().head;
                self.cx
                    .levels
                    .settle(applied.min(durable).min(self.log.flushed()));
            }
        }
    }

    /// Updates the alarms and the reason to halt writes, and sends gossip if it is due.
    pub(super) fn poll_condition(&mut self) {
        self.report_id_window();
        self.track_level();
        self.prune_accepted_loss();
        self.health.poll(&mut self.cx);
        let durable = self.superblock_writer.durable().head;
        self.fitness
            .observe_progress(&self.cx, self.log.commit(), durable, self.applied());
        self.fitness.observe_backups(&self.cx, &self.peers);
        if self
            .sequencer
            .as_ref()
            .is_some_and(|sequencer| sequencer.is_saturated())
        {
            self.fitness.excuse_lateness();
        }
        if self.active != self.node.active_view() {
            self.active = self.node.active_view();
            self.active_since = self.cx.now;
            if self.active.is_some() {
                self.fitness.on_view_active();
            }
        }
        let cx = &self.cx;
        let full = self.health.is_full(cx);
        self.alarms = Alarms {
            // Raise the `lost` alarm only while a majority is reachable. A replica that is cut off
            // cannot know whether another replica has the block.
            lost: self.repairer.summary().loss.is_some() && self.peers.detector.has_majority(cx),
            awaiting_archive: self.repairer.summary().awaiting_archive.is_some()
                && self.peers.detector.has_majority(cx),
            archive_lost: self.archiver.lost_block().is_some(),
            full,
            // If this replica's replay of the log is stuck, stop telling the peers that it is
            // recomputing a table. Otherwise they would keep waiting for it instead of recomputing
            // the table themselves.
            recomputing: self.applier.is_recomputing()
                && !self.applier.is_stuck(cx)
                && !self.health.must_not_grow(cx),
            fetching: (!self.applier.checkpoints.has_whole_checkpoint())
                .then(|| self.applier.checkpoints.segments()),
            unfit_to_lead: self
                .fitness
                .reason_not_to_lead(cx, self.condition())
                .is_some(),
            loading: self.applier.is_loading(cx),
        };
        if !self.awaited_loaders().is_empty() {
            // Restart the timer that measures how long there has been no active view. Waiting for
            // replicas to load their state is normal, and should not be reported to the operator as
            // a problem.
            self.active_since = cx.now;
        }
        self.update_permits();
        self.fitness
            .observe_disk_full(&self.cx, full || self.is_cluster_full());
        if self.peers.is_gossip_due(&mut self.cx, self.alarms) {
            let cx = &self.cx;
            self.clocks.poll(cx, self.peers.detector.reachable(cx));
            self.gossip();
            self.run_periodic_checks();
        }
    }

    /// Why writes must be refused, if they must: a committed entry is lost, too few replicas have
    /// disk space, or the log has used all its positions.
    pub(super) fn reason_to_halt(&self) -> Option<Blocked> {
        let alarms = self
            .peers
            .gossip(&self.cx)
            .map(|(_, gossip)| gossip.alarms)
            .chain([self.alarms]);
        let full = alarms.clone().filter(|it| it.full).count();
        let with_room = alarms.clone().filter(|it| !it.full).count();
        if self.repairer.summary().loss.is_some() || alarms.clone().any(|it| it.lost) {
            Some(Blocked::EntryLost)
        } else if full > 0 && with_room < self.cx.quorums.majority() {
            Some(Blocked::DisksFull)
        } else if self.log.head().position >= self.cx.tuning.last_position {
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
    pub(super) fn archive_loss_halts(&self) -> bool {
        let alarmed = self.alarmed(|alarms| alarms.archive_lost);
        if !self.archiver.is_configured() || alarmed.is_empty() {
            return false;
        }
        let peers = self
            .peers
            .gossip(&self.cx)
            .map(|(peer, it)| (peer, it.archive));
        let all = peers.chain([(self.cx.me, self.archiver.gossip(&self.cx))]);
        let mut alarms = all.clone().filter(|it| alarmed.contains(it.0));
        if alarms.all(|(_, it)| it.has_unchecked_loss()) && alarmed.len() * 2 < all.clone().count()
        {
            return false;
        }
        let content =
            all.filter(|(replica, it)| !alarmed.contains(*replica) && it.misses_nothing());
        alarmed.len() > content.count()
    }

    /// Sends this replica's gossip, and updates the background I/O budget from the latest commit
    /// latency.
    fn gossip(&mut self) {
        let checkpoints = &self.applier.checkpoints;
        let whole = checkpoints
            .manifest()
            .filter(|_| checkpoints.has_whole_checkpoint());
        let own_latency = self
            .sequencer
            .as_mut()
            .map(|sequencer| sequencer.take_worst_latency());
        self.fitness.end_period(&self.cx, own_latency);
        let (log_view, head) = self.superblock_writer.durable().reported();
        let gossip = Gossip {
            boot: self.cx.boot,
            view: self.node.hard_state().view,
            role: self.gossiped_role(),
            trust_level: self.node.trust_level(),
            alarms: self.alarms,
            hears: self.peers.detector.reachable(&self.cx),
            diverged: self.divergence.peers(&self.cx),
            commit: self.log.commit(),
            rank: (log_view, head.blocks),
            is_proven_unforked: self.log.is_proven_unforked(),
            applied: self.applied().position,
            checkpoints: whole.map_or([None; 2], |_| [checkpoints.current, checkpoints.previous]),
            pruned_epochs: checkpoints.floor.epochs(self.cx.store.geometry()),
            load_blocks: whole.map_or(0, Manifest::load_blocks),
            damaged_blocks: self.damaged_blocks(),
            missing_blocks: self.missing_blocks(),
            clock_sample: self.clocks.clock_sample(&self.cx),
            latency_micros: own_latency.unwrap_or_default().as_micros() as u64,
            timeouts: self.peers.detector.update(&self.cx, self.node.round_trip()),
            archive: self.archiver.gossip(&self.cx),
            level: self.cx.levels.in_force(),
        };
        self.peers.send_gossip(&mut self.cx, gossip);
        CommitRecorder::announce(&mut self.cx, self.superblock_writer.state());
        let is_serving = |role| matches!(role, Role::Primary | Role::Backup);
        let is_steady = is_serving(gossip.role)
            && (self.peers.gossip(&self.cx)).all(|(_, it)| is_serving(it.role));
        self.environments.announce(&mut self.cx, is_steady);
        self.testify(is_steady);
        let sent_alarms = self
            .peers
            .gossip(&self.cx)
            .map(|(_, gossip)| Duration::from_micros(gossip.latency_micros))
            .max();
        let latency = own_latency.or(sent_alarms).unwrap_or_default();
        self.budget.observe(
            &self.cx,
            latency,
            gossip.applied,
            self.log.heard_commit().position,
        );
    }

    /// Tells the peers what a candidate needs to know of this disk even if it gets no vote from it.
    fn testify(&mut self, is_steady: bool) {
        let report = self.node.report(&self.log_state());
        let Some(mut testimony) = self.lineages.testify(&self.cx, report, is_steady) else {
            return;
        };
        testimony.diverged = self.divergence.peers(&self.cx);
        testimony.stalemate = self.candidacy.stalemate_to_share(&self.cx).cloned();
        let body = Body::Testimony(Box::new(testimony));
        self.cx.broadcast(self.cx.peers(), body);
    }

    /// Runs the checks that are needed only about once in each gossip period: the extra timeout,
    /// pruning, what to do about lost or diverged tables, and whether to resign.
    fn run_periodic_checks(&mut self) {
        self.adjust_extra_timeout();
        self.observe_acks();
        self.report_archived_epochs();
        self.report_window_capacity();
        self.reserve_window_room();
        self.note_time();
        self.report_known_time();
        self.prune();
        if self.has_working_state_machine()
            && let Some(account_table) = self
                .reload_actions
                .for_lost_account_table(&self.cx, &self.repairer)
        {
            self.applier.write_again(&mut self.cx, account_table);
        }
        let cx = &self.cx;
        let checkpoints = &self.applier.checkpoints;
        self.repairer
            .retain(|block, _| !matches!(block.address, Address::Table(name, _) if !checkpoints.is_in_use(name)));

        let primary = cx.quorums.owner(self.node.hard_state().view);
        let has_working_state_machine = self.has_working_state_machine();
        let held = self.log.commit().min(self.log.flushed());
        let situation = Situation {
            primary,
            has_working_state_machine,
            has_archived_history: self.archiver.has_history(),
            is_recomputing: self.applier.is_recomputing(),
            held,
        };
        let awaited = self.reload_actions.awaiting_archive;
        let reload_action =
            ReloadActions::for_divergence(cx, &self.peers, checkpoints).or_else(|| {
                self.reload_actions.for_loss(
                    cx,
                    &self.peers,
                    checkpoints,
                    &self.repairer,
                    situation,
                )
            });
        if let Some(block) = self
            .reload_actions
            .awaiting_archive
            .filter(|&it| Some(it) != awaited)
        {
            self.cx.event(Event::AwaitingArchive(block.address));
        }
        if let Some(search) = self.reload_actions.wanted_base {
            self.reload_actions.found_base = self.archiver.find_base(&mut self.cx, search);
        }
        // Do not start a recomputation on a full disk while the state machine still works. The
        // replay would close a state machine that answers most reads, and then have no room to
        // write its tables.
        let has_room = !self.alarms.full || !has_working_state_machine;
        let can_be_done = |reload_action: &ReloadAction| {
            reload_action.head().blocks <= held.blocks
                && !self.log.contradicts(reload_action.head())
                && (has_room || !matches!(reload_action, ReloadAction::Recompute(_)))
        };
        if let Some(reload_action) = reload_action.filter(can_be_done) {
            self.start_over(reload_action);
        }
        if matches!(self.node.role_info(), RoleInfo::Primary { .. })
            && self.alarms.unfit_to_lead
            && let Some(reason) = self.fitness.reason_to_resign(
                &self.cx,
                &self.peers,
                self.condition(),
                self.active_since,
            )
        {
            self.node.resign(reason);
        }
    }

    /// Records whether this replica's writes finish, and whether its primary hears it.
    fn observe_acks(&mut self) {
        let cx = &self.cx;
        let durable = self.superblock_writer.durable();
        let written = Written {
            log: self.log.flushed(),
            superblock: (durable.head, durable.hard_state),
        };
        let has_more_to_write = self.log.unwritten_blocks() > 0
            || written.superblock != (self.log.recordable(), self.node.hard_state());
        self.acks.observe_disk(cx, written, has_more_to_write);

        let is_unheard = self
            .peers
            .gossip(cx)
            .any(|(_, gossip)| gossip.role == Role::Primary && !gossip.hears.contains(cx.me));
        self.acks.observe_primary(cx, is_unheard);
    }

    /// On the primary, tells the backups how many epochs the log marks as archived.
    fn report_archived_epochs(&mut self) {
        let state_machine = self.applier.checkpoints.state_machine();
        let epochs = state_machine.map_or(0, |it| it.stats().archive.archived_epochs);
        if epochs > 0 && self.role() == Role::Primary {
            self.cx
                .broadcast(self.cx.peers(), Body::Archived { epochs });
        }
    }

    /// Keeps the lower bound on the time up to date on the disk.
    fn note_time(&mut self) {
        if self.fencing.is_cleared() && self.log.is_anchored() && !self.alarms.full {
            let state_machine = self.applier.checkpoints.state_machine();
            let has_open_holds = state_machine.is_some_and(|it| it.stats().open_holds > 0);
            self.time_note.poll(
                &mut self.cx,
                &self.clocks,
                self.log.head().time,
                has_open_holds,
            );
        }
    }

    /// Tells the peers what this replica remembers of the time, if the clocks no longer show it.
    fn report_known_time(&mut self) {
        let reachable = self.peers.detector.reachable(&self.cx);
        if let Some(earliest) = self.clocks.remembered(&self.cx, reachable) {
            self.cx
                .broadcast(self.cx.peers(), Body::KnownTime { earliest });
        }
    }

    /// Each sender's count of undated IDs. With no archive no limit applies, so none is reported.
    pub(super) fn undated_ids(&self) -> std::sync::Arc<[mendlog_ledger::UndatedIds]> {
        let state_machine = self.applier.checkpoints.state_machine();
        let state_machine = state_machine.filter(|_| self.archiver.is_configured());
        state_machine.map(|it| it.undated_ids()).unwrap_or_default()
    }

    /// Tells the peers how large an ID window this replica has memory for, if it knows.
    fn report_window_capacity(&mut self) {
        let tuning = &self.cx.tuning;
        let is_known = tuning.max_window_entries.is_some() || tuning.memory_bytes > 0;
        if let Some(state_machine) = self.applier.checkpoints.state_machine()
            && is_known
        {
            let entries = WindowRoom::own_capacity(state_machine, tuning);
            self.cx
                .broadcast(self.cx.peers(), Body::WindowCapacity { entries });
        }
    }

    /// Brings the reservations in the ID window up to date, and tells the peers of them, if any.
    fn reserve_window_room(&mut self) {
        let Some(state_machine) = self.applier.checkpoints.state_machine() else {
            return;
        };
        WindowRoom::reserve(state_machine, &mut self.cx);
        if self.log.is_anchored() && self.node.is_caught_up() {
            let applied = self.applied().position;
            let commit = self
                .log
                .commit()
                .position
                .max(self.log.heard_commit().position);
            self.division_note
                .poll(&mut self.cx, state_machine, applied, commit);
        }
        let division = self.cx.window_reservations.division.clone();
        if !division.by_bank.is_empty() {
            let entries = self.cx.window_reservations.as_of.entries;
            self.cx
                .broadcast(self.cx.peers(), Body::WindowDivision { entries, division });
        }
    }

    /// Raises the prune floor if the pruner decides that more history may be deleted.
    pub(super) fn prune(&mut self) {
        let conditions = Conditions {
            verified_epochs: self.archiver.verified_epochs(),
            rechecked_epochs: self.archiver.removable_epochs(),
            free_bytes: self.health.free_bytes(),
            time: self.clocks.own_wall(),
        };
        if let Some((epoch, reason)) =
            self.pruner
                .decide(&self.cx, &self.applier, &self.peers, conditions)
        {
            let checkpoints = &self.applier.checkpoints;
            let parting = &mut self.divergence.parting;
            if parting.prepare(&mut self.cx, checkpoints, epoch.end.blocks) {
                self.prune_through(epoch, reason);
            }
        }
    }

    /// The epoch of the first entry that this replica has lost, if that epoch has been archived. No
    /// balance depends on such an entry any more, so the operator may accept its loss.
    pub(super) fn epoch_of_local_loss(&self) -> Option<Epoch> {
        let (loss, _) = self.repairer.summary().loss?;
        let checkpoints = &self.applier.checkpoints;
        let logged = checkpoints.state_machine()?.stats().archive.archived_epochs;
        let archived = logged.max(self.archiver.verified_epochs());
        let epoch = checkpoints.epoch_of(loss.block.address)?;
        (self.archiver.is_configured() && epoch.number < archived).then_some(*epoch)
    }

    /// Raises the prune floor past an entry whose loss the operator has accepted, so that the entry
    /// is no longer this replica's to repair, and no longer halts writes.
    fn prune_accepted_loss(&mut self) {
        let checkpoints = &self.applier.checkpoints;
        if let Some(epoch) = self.epoch_of_local_loss()
            && checkpoints.is_loss_accepted(Address::Log(epoch.start.blocks))
            && epoch.floor_after() > checkpoints.floor
        {
            self.prune_through(epoch, PruneReason::Loss);
        }
    }

    fn prune_through(&mut self, epoch: Epoch, reason: PruneReason) {
        self.applier
            .raise_floor(&mut self.cx, epoch.floor_after(), &mut self.repairer);
        self.cx.event(Event::Pruned {
            through: epoch.end.position,
            epochs: epoch.number + 1,
            reason,
        });
    }

    /// Passes the failure detector's extra timeout to the protocol, and emits an event when it
    /// starts or stops applying.
    fn adjust_extra_timeout(&mut self) {
        let extra_timeout = self.peers.detector.extra_timeout(&self.cx);
        match (self.node.extra_timeout().is_zero(), extra_timeout.is_zero()) {
            (true, false) => self.cx.event(Event::Unsteady),
            (false, true) => self.cx.event(Event::Steady),
            _ => {}
        }
        self.node.set_extra_timeout(extra_timeout);
    }

    /// Gathers the facts from which fitness to lead is judged.
    fn condition(&self) -> Condition {
        Condition {
            is_retiring: self.retiring,
            is_disk_full: self.health.is_full(&self.cx),
            is_cluster_full: self.is_cluster_full(),
            is_remote: self.node.is_remote(),
            commit: self.log.heard_commit(),
            applied: self.applier.applied(),
            read_lane_wait: self.health.probe_wait(&self.cx),
        }
    }

    /// Whether writes are halted because too few reachable replicas have room.
    pub(super) fn is_cluster_full(&self) -> bool {
        self.permits.halt() == Some(&Blocked::DisksFull)
    }

    fn has_working_state_machine(&self) -> bool {
        self.fitness
            .has_working_state_machine(&self.cx, self.applier.applied())
    }

    fn applied(&self) -> Head {
        self.applier.applied().unwrap_or(Head::GENESIS)
    }

    pub(super) fn role(&self) -> Role {
        match self.node.active_view() {
            _ if self.stopped.is_some() => Role::Recovering,
            _ if !self.node.is_caught_up() || self.applier.applied().is_none() => Role::Recovering,
            Some(_) if self.sequencer.is_some() => Role::Primary,
            Some(_) => Role::Backup,
            None => Role::ChangingView,
        }
    }

    pub(super) fn damaged_blocks(&self) -> u64 {
        // A repaired block still counts until the blocks whose hashes it holds have been checked.
        // Otherwise a replica that lacks the rest of a table would briefly report no damage.
        let at_least = u64::from(self.scrubber.has_skipped_blocks());
        self.repairer.summary().damaged.max(at_least)
            + self.superblock_writer.damaged_blocks()
            + u64::from(self.log.hole().is_some())
    }

    fn missing_blocks(&self) -> u64 {
        self.applier.missing_blocks()
            + self
                .log
                .heard_commit()
                .blocks
                .saturating_sub(self.log.head().blocks)
    }
}
