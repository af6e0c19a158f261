//! [`Apply`], the owner of the state machine: feeding it the committed log, maintaining and
//! reloading it, and signing what it has applied.

use std::io;
use std::sync::Arc;

use mendlog_base::{Head, Level, Position, ReplicaId};
use mendlog_cluster::gossip::Peers;
use mendlog_cluster::health::Health;
use mendlog_datadir::superblock::{Critical, State};
use mendlog_ledger::{IdWindow, UndatedIds, WindowState};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::{Body, Gossip};
use mendlog_replication::log::Log;
use mendlog_replication::repair::{Repairer, StepId};
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_state::{Epoch, StateMachine};
use mendlog_store::{Address, FileName};
use mendlog_vsr::Node;

use super::cluster::Cluster;
use crate::apply::{
    Applied, Applier, CheckpointSet, Need, ReloadAction, ReloadActions, Situation, Split, Swept,
};
use crate::archive::{Archiver, removable};
use crate::budget::Budget;
use crate::notary::Notary;
use crate::permits::Permits;
use crate::request::unlogged_recovery;
use crate::{CallToken, Event, KeySource, PruneReason};

/// Owns the state machine, its checkpoints and the notary.
pub(super) struct Apply {
    applier: Applier,
    reload_actions: ReloadActions,
    split: Split,
    notary: Notary,
    /// The ID window that was given to `mendlog format`. It is kept in the superblock.
    formatted_id_window: Option<IdWindow>,
    /// The ID window as of the last poll, so that changes can be reported.
    reported_id_window: Option<WindowState>,
}

impl Apply {
    /// Prepares to load the checkpoint that the superblock names.
    pub fn new(
        cx: &Context,
        critical: &Critical,
        log: &Log,
        receipt_key: Arc<dyn KeySource>,
    ) -> Self {
        Self {
            applier: Applier::new(critical, log, cx.hash_seed.0),
            reload_actions: ReloadActions::default(),
            split: Split::default(),
            notary: Notary::new(receipt_key),
            formatted_id_window: critical.id_window,
            reported_id_window: None,
        }
    }

    /// The progress of loading, applying and state transfer.
    pub fn applier(&self) -> &Applier {
        &self.applier
    }

    /// The signatures of the receipt tree.
    pub fn notary(&self) -> &Notary {
        &self.notary
    }

    /// What is being done about lost tables.
    pub fn reload_actions(&self) -> &ReloadActions {
        &self.reload_actions
    }

    /// What is known of peers that have other checkpoints.
    pub fn split(&self) -> &Split {
        &self.split
    }

    /// The ID window that was given to `mendlog format`.
    pub fn formatted_id_window(&self) -> Option<IdWindow> {
        self.formatted_id_window
    }

    /// The checkpoints on this disk.
    pub fn checkpoints(&self) -> &CheckpointSet {
        &self.applier.checkpoints
    }

    /// The state machine, if it is open.
    pub fn state_machine(&self) -> Option<&StateMachine> {
        self.applier.checkpoints.state_machine()
    }

    /// The end of what the state machine has applied, if it is open.
    pub fn applied(&self) -> Option<Head> {
        self.applier.applied()
    }

    /// Queues an operator's call for the hash of the state.
    pub fn request_hash(&mut self, token: CallToken) {
        self.applier.request_hash(token);
    }

    /// Forgets the work done on batches after `commit`, which a new view may replace.
    pub fn drop_uncommitted(&mut self, commit: Head) {
        self.applier.drop_uncommitted(commit);
    }

    /// Handles a peer's signature or digests, or the primary's count of archived epochs.
    pub fn on_message(&mut self, cx: &mut Context, from: ReplicaId, body: Body) {
        match body {
            Body::TreeRoot(root) => {
                let state_machine = self.applier.checkpoints.state_machine();
                self.notary.on_root(cx, from, *root, state_machine);
            }
            Body::LedgerDigests(digests) => self.split.on_digests(from, *digests),
            Body::Archived { epochs } => self.applier.checkpoints.archived_at_primary = epochs,
            _ => unreachable!("a message went to the wrong owner"),
        }
    }

    /// Handles the result of one of this owner's jobs. Returns the batches that it has applied.
    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        finished: Finished,
        log: &mut Log,
        repairer: &mut Repairer,
    ) -> Vec<Applied> {
        match finished {
            Finished::KeyLoaded(loaded) => self.notary.on_key_loaded(cx, loaded),
            Finished::Removed => self.applier.on_removed(),
            Finished::StateMachine(generation, _) if generation != self.applier.generation() => {}
            Finished::StateMachine(_, finished) => {
                return self
                    .applier
                    .on_finished(cx, finished.unpack(), log, repairer);
            }
            _ => unreachable!("a result went to the wrong owner"),
        }
        Vec::new()
    }

    /// Takes the result of a step of a sweep, if it is one of state transfer's.
    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        repairer: &mut Repairer,
    ) {
        self.applier.on_swept(cx, id, swept, repairer);
    }

    /// Deletes those of the listed files that neither a peer nor the archive still needs.
    pub fn on_listed(
        &mut self,
        cx: &mut Context,
        files: io::Result<Vec<FileName>>,
        recorded: Option<&Critical>,
        peers: &Peers,
        archiver: &mut Archiver,
    ) {
        let applier = &mut self.applier;
        let mut wanted = peers.fetching(cx);
        if archiver.is_configured() {
            wanted.extend(applier.checkpoints.unarchived_bases());
            wanted.extend(archiver.bases_in_use(cx));
        }
        if let Ok(files) = &files {
            archiver.on_listed(cx, files, &applier.checkpoints);
        }
        let removable = removable(&applier.checkpoints, archiver.removable_epochs());
        applier.on_listed(cx, files, recorded, &wanted, removable);
    }

    /// Notes whether this disk must hold all that a replay needs, as a restored cluster's must if it
    /// has no archive.
    pub fn note_archive(&mut self, cx: &Context, archiver: &Archiver) {
        let is_restored = cx.founding.is_some_and(|it| it.incarnation != 0);
        let checkpoints = &mut self.applier.checkpoints;
        checkpoints.is_self_contained = is_restored && !archiver.is_configured();
        let marked = checkpoints.manifest().map(|it| it.archive.archived_epochs);
        checkpoints.awaits_stores =
            is_restored && marked.is_none_or(|it| archiver.verified_epochs() < it);
    }

    /// Closes the state machine while the archiver needs its memory, and reopens it afterwards.
    /// Returns whether it has just been closed.
    pub fn lend_memory(&mut self, cx: &mut Context, archiver: &Archiver) -> bool {
        if !archiver.needs_state_memory() {
            self.applier.resume(cx);
        } else if !self.applier.is_suspended() {
            self.applier.suspend(cx);
            return true;
        }
        false
    }

    /// Advances the check of the log that follows a start.
    pub fn poll_check(&mut self, cx: &mut Context, repairer: &Repairer) {
        self.applier.poll_check(cx, repairer);
    }

    /// Loads the state machine, and feeds it the log.
    pub fn poll_state_machine(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        repairer: &Repairer,
        budget: &mut Budget,
        need: Need,
    ) {
        self.applier
            .poll_state_machine(cx, log, repairer, budget, need);
    }

    /// Hashes applied batches into the receipt tree, and signs the tree.
    pub fn poll_receipts(&mut self, cx: &mut Context, repairer: &Repairer, permits: &Permits) {
        // Sign only while this replica may answer reads. Until then its disk may be a fork of the
        // ledger that no peer has yet contradicted (rule 17).
        let is_trusted = permits.reads.is_ok();
        let state_machine = self.applier.checkpoints.state_machine();
        if let Some((state_machine, applied)) = state_machine.zip(self.applier.applied())
            && is_trusted
        {
            self.notary.poll(cx, state_machine, applied.position);
        }
        self.applier.poll_receipt_tree(cx, repairer);
    }

    /// Advances state transfer and maintenance. `recorded` is what the superblock holds.
    pub fn poll_growth(
        &mut self,
        cx: &mut Context,
        log: &Log,
        recorded: &State,
        health: &Health,
        repairer: &Repairer,
        budget: &mut Budget,
    ) {
        let applier = &mut self.applier;
        // Do not advance a state transfer until the superblock records that the head has moved to
        // the new checkpoint. The transfer overwrites log blocks, and after a crash the old
        // superblock would still refer to those blocks.
        let is_skip_unrecorded =
            applier.checkpoints.gap.is_some() && recorded.critical.truncations != log.truncations();
        applier.set_disk_full(health.must_not_grow(cx));
        if cx.may_write && !health.must_not_grow(cx) && !is_skip_unrecorded {
            applier.poll_growth(cx, repairer, budget);
        } else if !is_skip_unrecorded {
            applier.poll_stalling_tasks(cx, repairer, budget, log.commit());
        }
    }

    /// Looks for files that the `recorded` superblock no longer needs.
    pub fn poll_file_gc(
        &mut self,
        cx: &mut Context,
        recorded: Option<&Critical>,
        archiver: &Archiver,
    ) {
        if !cx.may_write {
            return;
        }
        let removable = removable(self.checkpoints(), archiver.removable_epochs());
        self.applier.poll_file_gc(cx, recorded, removable);
    }

    /// Decides what to do about lost or diverged tables. Returns the checkpoint to start over from,
    /// if that is needed and can be done.
    pub fn choose_reload(
        &mut self,
        cx: &mut Context,
        cluster: &Cluster,
        node: &Node,
        log: &Log,
        repairer: &mut Repairer,
        archiver: &mut Archiver,
    ) -> Option<ReloadAction> {
        if cluster.has_working_state_machine(cx, &self.applier)
            && let Some(account_table) = self.reload_actions.for_lost_account_table(cx, repairer)
        {
            self.applier.write_again(cx, account_table);
        }
        let checkpoints = &self.applier.checkpoints;
        repairer.retain(|block, _| !matches!(block.address, Address::Table(name, _) if !checkpoints.is_in_use(name)));

        let primary = cx.members.primary_of(node.hard_state().view);
        let has_working_state_machine = cluster.has_working_state_machine(cx, &self.applier);
        let held = log.commit().min(log.flushed());
        let situation = Situation {
            primary,
            has_working_state_machine,
            has_archived_history: archiver.has_history(),
            is_recomputing: self.applier.is_recomputing(),
            held,
        };
        let awaited = self.reload_actions.awaiting_archive;
        let kept = self.split.poll(cx, cluster.peers(), checkpoints, primary);
        let reload_action = kept
            .map(ReloadAction::ReplaceDiverged)
            .or_else(|| {
                self.reload_actions
                    .for_loss(cx, cluster.peers(), checkpoints, repairer, situation)
            })
            .or_else(|| {
                let may_switch = !cluster.alarms().full && !self.applier.is_recomputing();
                let skipped = self.applier.skipped().filter(|_| may_switch)?;
                ReloadActions::for_skipped(cx, cluster.peers(), log, checkpoints, skipped)
            });
        if let Some(block) = self
            .reload_actions
            .awaiting_archive
            .filter(|&it| Some(it) != awaited)
        {
            cx.event(Event::AwaitingArchive(block.address));
        }
        if let Some(search) = self.reload_actions.wanted_base {
            self.reload_actions.found_base = archiver.find_base(cx, search);
        }
        // Do not start a recomputation on a full disk while the state machine still works. The
        // replay would close a state machine that answers most reads, and then have no room to
        // write its tables.
        let has_room = !cluster.alarms().full || !has_working_state_machine;
        let can_be_done = |reload_action: &ReloadAction| {
            reload_action.head().blocks <= held.blocks
                && !log.contradicts(reload_action.head())
                && (has_room || !matches!(reload_action, ReloadAction::Recompute(_)))
        };
        reload_action.filter(can_be_done)
    }

    /// Reloads the state machine from another checkpoint.
    pub fn start_over(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        log: &mut Log,
        repairer: &mut Repairer,
        reload_action: ReloadAction,
    ) {
        // Learn the ledger's level from the peers that offer this checkpoint. The superblock that
        // names the checkpoint must also record the checkpoint's level, so that an older release
        // refuses to start on this disk.
        let offers_it = |gossip: &Gossip| {
            let mut checkpoints = gossip.checkpoints.iter().flatten();
            checkpoints.any(|checkpoint| checkpoint.head == reload_action.head())
        };
        let donors = peers.gossip(cx).filter(|it| offers_it(it.1));
        if let Some(level) = donors.map(|(_, gossip)| gossip.level).min() {
            learn_level(cx, level);
        }
        self.applier.start_over(cx, reload_action, log, repairer);
    }

    /// Notes that the commit point has skipped from `from` to `to`. The blocks between may hold a
    /// raise, so the superblock that names them must record the ledger's `level` (rule 18).
    pub fn on_skip(&mut self, cx: &mut Context, from: Head, to: Head, level: Level) {
        learn_level(cx, level);
        self.applier.on_skip(from, to);
    }

    /// Forgets the signatures that belong to the state machine that has just been closed.
    pub fn forget_state_machine(&mut self, cx: &Context) {
        self.notary.forget_heads(cx);
    }

    /// Raises the prune floor to the end of `epoch`.
    pub fn prune_through(
        &mut self,
        cx: &mut Context,
        repairer: &mut Repairer,
        epoch: Epoch,
        reason: PruneReason,
    ) {
        self.applier.raise_floor(cx, epoch.floor_after(), repairer);
        cx.event(Event::Pruned {
            through: epoch.end.position,
            epochs: epoch.number + 1,
            reason,
        });
    }

    /// Whether the log has yet to record the recovery that this cluster began with.
    pub fn has_unlogged_recovery(&self, cx: &Context, node: &Node) -> bool {
        let view = node.hard_state().view;
        let state_machine = self.applier.checkpoints.state_machine();
        state_machine.is_some_and(|it| unlogged_recovery(cx, view, it).is_some())
    }

    /// Emits an event when entries leave the ID window, or when the log's ID window differs from
    /// the one that the disk was formatted with.
    pub fn report_id_window(&mut self, cx: &mut Context) {
        let state_machine = self.applier.checkpoints.state_machine();
        let Some(state_machine) = state_machine
            .filter(|_| self.applier.applied().unwrap_or(Head::GENESIS).position > Position(0))
        else {
            return;
        };
        let now = state_machine.stats().window;
        let before = self.reported_id_window.replace(now);
        if before.is_some_and(|before| before.horizon < now.horizon) {
            cx.event(Event::HorizonMoved(now.horizon.position));
        }
        if let Some(formatted) = self.formatted_id_window
            && formatted != now.policy
            && before.is_none_or(|before| before.policy != now.policy)
        {
            cx.event(Event::IdWindowDiffers {
                formatted,
                logged: now.policy,
            });
        }
    }

    /// Learns the ledger's level from the checkpoint and the state machine. Also lowers the level
    /// that the disk requires, once the log can hold no unapplied raise, and lacks no entry that a
    /// recovery has called for.
    pub fn track_level(
        &mut self,
        cx: &mut Context,
        node: &Node,
        log: &Log,
        superblock_writer: &SuperblockWriter,
    ) {
        if let Some(manifest) = self.applier.checkpoints.manifest() {
            learn_level(cx, manifest.level);
        }
        // Read the applied head before the level. The state machine runs on another thread, so in
        // this order the level is at least as recent as the head.
        let applied = self.applier.applied();
        if let Some(state_machine) = self.applier.checkpoints.state_machine() {
            learn_level(cx, state_machine.stats().level);
            if let Some(applied) = applied.filter(|_| !self.has_unlogged_recovery(cx, node)) {
                let durable = superblock_writer.durable().head;
                cx.levels.settle(applied.min(durable).min(log.flushed()));
            }
        }
    }

    /// On the primary, tells the backups how many epochs the log marks as archived.
    pub fn report_archived_epochs(&self, cx: &mut Context) {
        let state_machine = self.applier.checkpoints.state_machine();
        let epochs = state_machine.map_or(0, |it| it.stats().archive.archived_epochs);
        if epochs > 0 {
            cx.broadcast(cx.audience(), Body::Archived { epochs });
        }
    }

    /// Each sender's count of undated IDs. Below level 6 no limit applies without an archive, so
    /// none is reported then.
    pub fn undated_ids(&self, archiver: &Archiver) -> Arc<[UndatedIds]> {
        let state_machine = self.applier.checkpoints.state_machine();
        let state_machine =
            state_machine.filter(|it| archiver.is_configured() || it.id_budget().is_some());
        state_machine.map(|it| it.undated_ids()).unwrap_or_default()
    }
}

/// Records that the ledger has reached `level`, and emits an event if that was not known yet.
fn learn_level(cx: &mut Context, level: Level) {
    if cx.levels.learn(level) {
        cx.event(Event::LevelRaised(level));
    }
}
