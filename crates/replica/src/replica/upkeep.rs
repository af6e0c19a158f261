//! [`Upkeep`], the owner of the background work that keeps history intact: repair, scrubbing, the
//! archive and pruning, and the budget that they share.

mod statement_indexing;

use mendlog_base::{Head, ReplicaId, View};
use mendlog_cluster::gossip::Peers;
use mendlog_cluster::health::Health;
use mendlog_datadir::superblock::{Critical, State};
use mendlog_replica_api::config::{MAX_BLOCK_INDEX, MAX_UPLOAD_CACHE_BLOCKS, UPLOAD_CACHE_TIME};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::{Body, RequestBlocks};
use mendlog_replication::log::{BlockServer, Log, Wanted};
use mendlog_replication::repair::{BucketSource, Repairer, StepId};
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_state::Epoch;
use mendlog_store::Address;
use mendlog_vsr::Node;

use self::statement_indexing::StatementIndexing;
use super::apply::Apply;
use super::cluster::Cluster;
use crate::apply::{CheckpointSet, ReloadAction, Swept};
use crate::archive::{Archiver, Conditions, Discovery, Pruner, ReplicaContext};
use crate::budget::{Budget, Period, RateLimit};
use crate::fencing::Fencing;
use crate::permits::Permits;
use crate::scrub::Scrubber;
use crate::{CallToken, PruneReason, StopReason};

/// Owns repair, scrubbing, the archive and pruning.
pub(super) struct Upkeep {
    repairer: Repairer,
    block_server: BlockServer,
    scrubber: Scrubber,
    archiver: Archiver,
    pruner: Pruner,
    statement_indexing: StatementIndexing,
    budget: Budget,
}

/// What the archiver is told about whether this replica may serve.
pub(super) struct ServingFacts {
    /// Whether the cluster is cleared to serve.
    pub is_cleared: bool,
    /// The log to compare the stores with, if any.
    pub start_to_check: Option<Head>,
    /// Whether the state machine has applied that log.
    pub can_judge_start: bool,
    /// Whether the state machine may be closed for a while.
    pub can_be_spared: bool,
    pub is_shedding: bool,
    /// The time on this replica's own clock.
    pub wall: mendlog_base::Timestamp,
}

impl Upkeep {
    /// Resumes the scrub, and the search for whatever the superblock records as lost.
    pub fn new(cx: &mut Context, state: &State, mut archiver: Archiver) -> Self {
        archiver.resume_loss(state.lost_in_archive);
        let mut repairer = Repairer::default();
        let mut scrubber = Scrubber::new(cx, state.scrubbed);
        if let Some(loss) = state.critical.loss {
            repairer.resume_lost_search(cx, loss);
            if loss.more {
                scrubber.request(None);
            }
        }
        Self {
            repairer,
            block_server: BlockServer::default(),
            scrubber,
            pruner: Pruner::new(archiver.keep()),
            archiver,
            statement_indexing: StatementIndexing::new(),
            budget: Budget::new(cx),
        }
    }

    /// The blocks that are being repaired.
    pub fn repairer(&self) -> &Repairer {
        &self.repairer
    }

    /// The same, for whoever finds damage or needs a block from the peers.
    pub fn repairer_mut(&mut self) -> &mut Repairer {
        &mut self.repairer
    }

    /// The progress of the scrub.
    pub fn scrubber(&self) -> &Scrubber {
        &self.scrubber
    }

    /// The state of the archive.
    pub fn archiver(&self) -> &Archiver {
        &self.archiver
    }

    /// The state of the statement index.
    pub fn statement_indexing(&self) -> &StatementIndexing {
        &self.statement_indexing
    }

    /// The share of the disk that background work may use.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// The pace at which this replica may pull the log, given whether it `is_left_out` of commits.
    pub fn pull_pace(&mut self, cx: &Context, is_left_out: bool) -> &mut RateLimit {
        self.budget.pull_pace(cx, is_left_out)
    }

    /// What loading and applying wait for: repairs, and the pace of a catch-up.
    pub fn for_applying(&mut self) -> (&Repairer, &mut Budget) {
        (&self.repairer, &mut self.budget)
    }

    /// The two sources of the blocks that a candidate needs.
    pub fn for_candidacy(&mut self) -> (&Archiver, &mut Repairer) {
        (&self.archiver, &mut self.repairer)
    }

    /// Has the archive checked for a block that a read could not get from it.
    pub fn suspect_archive(&mut self, checkpoints: &CheckpointSet, address: Address) {
        self.archiver.suspect(checkpoints, address);
    }

    /// Starts a scrub of the disk and the archive for an operator.
    pub fn request_scrub(&mut self, token: CallToken) {
        self.scrubber.request(Some(token));
        self.archiver.request_scrub();
    }

    /// Restarts the scrub, which used the state machine that has just been closed.
    pub fn forget_state_machine(&mut self, cx: &Context) {
        self.scrubber.restart(cx);
    }

    /// The archive, for whoever tells it what to write to the anchors.
    pub fn archiver_mut(&mut self) -> &mut Archiver {
        &mut self.archiver
    }

    /// Adjusts the budget to the latest commit latency.
    pub fn observe_period(&mut self, cx: &mut Context, period: &Period, log: &Log) {
        self.budget.observe(cx, period, log);
        if self.archiver.is_configured() {
            let blocks = self.budget.log_blocks_in(UPLOAD_CACHE_TIME);
            cx.store
                .keep_recent_log(blocks.min(MAX_UPLOAD_CACHE_BLOCKS));
        }
    }

    /// Limits applying to this many bytes of the log in a second, until the next period ends.
    pub fn limit_replay(&mut self, rate: f64) {
        self.budget.replay.set_to_keep(Some(rate));
    }

    /// Tells the budget how many scans are running.
    pub fn observe_scans(&mut self, jobs: usize, look_ups: usize) {
        self.budget.observe_scans(jobs, look_ups);
    }

    /// Handles a peer's request for blocks, its answer to one, or its news of the archive.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        body: Body,
        log: &Log,
        peers: &mut Peers,
    ) {
        match body {
            Body::BucketNews(id, news) => self.archiver.on_news(cx, id, news),
            Body::RequestBlocks(request) => self.on_request_blocks(cx, log, peers, from, request),
            Body::Blocks(response) if response.asker == cx.boot => {
                self.repairer
                    .on_blocks(cx, from, response, &mut peers.detector)
            }
            // It is addressed to this replica's previous process.
            Body::Blocks(_) => {}
            _ => unreachable!("a message went to the wrong owner"),
        }
    }

    /// Queues a peer's request for batches of `view`.
    pub fn on_pull(
        &mut self,
        from: ReplicaId,
        view: View,
        wanted: Wanted,
        node: &Node,
        log: &Log,
        apply: &Apply,
    ) {
        self.block_server.on_pull(
            from,
            view,
            wanted,
            node.hard_state().view,
            log,
            apply.checkpoints().history(),
            apply.checkpoints().floor,
        );
    }

    /// Queues a peer's request for blocks. If the peer has lost entries, this replica also helps to
    /// search for them.
    fn on_request_blocks(
        &mut self,
        cx: &mut Context,
        log: &Log,
        peers: &Peers,
        from: ReplicaId,
        mut request: RequestBlocks,
    ) {
        request
            .blocks
            .retain(|block| block.address.index() < MAX_BLOCK_INDEX);
        if peers
            .gossip(cx)
            .any(|(peer, gossip)| peer == from && gossip.alarms.lacks_entries())
        {
            self.repairer.check_own_copies(&request.blocks);
            for &block in &request.blocks {
                if matches!(block.address, Address::Log(index) if index >= log.commit().blocks) {
                    self.repairer
                        .search_for_peer(cx, from, request.asker, block);
                }
            }
        }
        self.block_server.on_request_blocks(from, request);
    }

    /// Handles the result of one of this owner's jobs. Returns why the replica must stop, if it must.
    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        finished: Finished,
        log: &Log,
        apply: &mut Apply,
        peers: &Peers,
        recorded: Option<&Critical>,
    ) -> Option<StopReason> {
        let repairer = &mut self.repairer;
        match finished {
            Finished::Served(served) => {
                if let Some(damage) = self.block_server.on_served(cx, served.unpack()) {
                    apply.checkpoints().report(cx, repairer, damage);
                }
            }
            Finished::Examined(examined) => {
                let pruned = apply.checkpoints().head_at_floor();
                repairer.on_examined(cx, examined.unpack(), pruned, |it| log.tail().is_guess(it))
            }
            Finished::FetchedFromArchive(fetched) => {
                repairer.on_fetched_from_archive(cx, fetched.unpack())
            }
            Finished::Archive(job) => {
                match self
                    .archiver
                    .on_finished(cx, job.unpack(), apply.checkpoints())
                {
                    Some(Discovery::Damage(damage)) => {
                        apply.checkpoints().report(cx, repairer, damage)
                    }
                    Some(Discovery::Superseded(by)) => return Some(StopReason::Superseded(by)),
                    _ => {}
                }
            }
            Finished::Repaired(blocks, result) => repairer.on_written(cx, &blocks, result),
            Finished::NotesScrubbed(report) => self.scrubber.on_notes_scrubbed(cx, report),
            Finished::Swept(step) => {
                let (id, swept): (StepId, Swept) = step.unpack();
                apply.on_swept(cx, id, &swept, repairer);
                self.scrubber
                    .on_swept(cx, id, &swept, repairer, apply.checkpoints());
            }
            Finished::StatementsIndexed(step) => {
                let rate = self.budget.indexing_rate;
                self.statement_indexing.on_step(cx, step.unpack(), rate)
            }
            Finished::Listed(files) => {
                self.statement_indexing
                    .on_listed(files.as_deref().unwrap_or_default());
                apply.on_listed(cx, files, recorded, peers, &mut self.archiver)
            }
            _ => unreachable!("a result went to the wrong owner"),
        }
        None
    }

    /// Advances uploads to the archive, and checks of it.
    pub fn poll_archive(
        &mut self,
        cx: &mut Context,
        node: &Node,
        log: &Log,
        apply: &Apply,
        peers: &Peers,
        serving: ServingFacts,
    ) {
        let hard_state = node.hard_state();
        let replica_context = ReplicaContext {
            log,
            checkpoints: apply.checkpoints(),
            peers,
            primary: node.active_view().map(|view| cx.members.primary_of(view)),
            is_trusted: node.is_caught_up() && log.is_proven_unforked() && serving.is_cleared,
            is_up_to_date: false,
            follows_lossy_recovery: crate::Founding::follows_loss(hard_state.view),
            has_whole_log: node.is_caught_up() && hard_state.log_view == hard_state.view,
            epoch_of_local_loss: self.epoch_of_local_loss(apply).map(|it| it.number),
            applied: apply.applied(),
            uncleared_start: serving.start_to_check,
            can_judge_start: serving.can_judge_start,
            would_prune: self.pruner.would_prune(apply.checkpoints()),
            can_be_spared: serving.can_be_spared,
            is_shedding: serving.is_shedding,
            wall: serving.wall,
            rate: self.budget.archive_rate,
            is_disk_strained: self.budget.is_strained(),
        };
        self.archiver.poll(cx, replica_context);
    }

    /// Asks for damaged blocks, and serves the peers' requests for blocks.
    pub fn poll_repair(
        &mut self,
        cx: &mut Context,
        node: &Node,
        apply: &mut Apply,
        peers: &mut Peers,
    ) {
        let primary = node.active_view().map(|view| cx.members.primary_of(view));
        let buckets = self
            .archiver
            .buckets()
            .map(|(archive, is_healthy)| BucketSource {
                archive,
                is_healthy,
            });
        let epochs = apply.checkpoints().epochs();
        self.repairer.poll(cx, peers, primary, epochs, buckets);
        apply.poll_check(cx, &self.repairer);
        self.block_server.poll(cx, self.budget.disk_load());
    }

    /// Lets state transfer, maintenance, file deletion and the statement index use the budget.
    pub fn poll_growth(
        &mut self,
        cx: &mut Context,
        log: &Log,
        superblock_writer: &SuperblockWriter,
        apply: &mut Apply,
        health: &Health,
    ) {
        apply.poll_growth(
            cx,
            log,
            superblock_writer.state(),
            health,
            &self.repairer,
            &mut self.budget,
        );
        apply.poll_file_gc(cx, superblock_writer.critical(), &self.archiver);
        if let Some(state_machine) = apply.state_machine()
            && apply.checkpoints().gap.is_none()
        {
            self.statement_indexing.poll(cx, state_machine);
        }
    }

    /// Advances the background scrub, and any that has been requested.
    pub fn poll_scrub(
        &mut self,
        cx: &mut Context,
        log: &Log,
        superblock_writer: &mut SuperblockWriter,
        checkpoints: &CheckpointSet,
        cluster: &Cluster,
        permits: &Permits,
    ) {
        self.scrubber
            .poll_background(cx, &mut self.repairer, checkpoints, log, &mut self.budget);
        // Delay a requested scrub until state transfer has finished. A scrub that started now would
        // skip every range that the transfer has not completed, including blocks that are already
        // on the disk.
        let is_catching_up = checkpoints.gap.is_some()
            && permits.halt().is_none()
            && !cluster.alarms().full
            && cluster.peers().detector.has_majority(cx);
        if is_catching_up && self.scrubber.is_beginning() {
            return;
        }
        self.scrubber.poll_requests(
            cx,
            &self.repairer,
            checkpoints,
            log,
            superblock_writer,
            &mut self.budget,
        );
    }

    /// Lets `apply` decide what to do about the tables that repair could not mend.
    pub fn review_losses(
        &mut self,
        cx: &mut Context,
        node: &Node,
        log: &Log,
        apply: &mut Apply,
        cluster: &Cluster,
    ) -> Option<ReloadAction> {
        apply.choose_reload(
            cx,
            cluster,
            node,
            log,
            &mut self.repairer,
            &mut self.archiver,
        )
    }

    /// Raises the prune floor if the pruner decides that more history may be deleted.
    pub fn prune(
        &mut self,
        cx: &mut Context,
        apply: &mut Apply,
        cluster: &Cluster,
        fencing: &mut Fencing,
    ) {
        let conditions = Conditions {
            verified_epochs: self.archiver.verified_epochs(),
            rechecked_epochs: self.archiver.removable_epochs(),
            // The statement index gives its space up, so no history is deleted early for its sake.
            free_bytes: cluster
                .health()
                .free_bytes()
                .map(|free| free.saturating_add(self.statement_indexing.bytes())),
            time: cluster.clocks().own_wall(),
        };
        if let Some((epoch, reason)) =
            self.pruner
                .decide(cx, apply.applier(), cluster.peers(), conditions)
        {
            let checkpoints = apply.checkpoints();
            if fencing.prepare_to_prune(cx, checkpoints, epoch.end.blocks) {
                apply.prune_through(cx, &mut self.repairer, epoch, reason);
            }
        }
    }

    /// The epoch of the first entry that this replica has lost, if that epoch has been archived. No
    /// balance depends on such an entry any more, so the operator may accept its loss.
    pub fn epoch_of_local_loss(&self, apply: &Apply) -> Option<Epoch> {
        let (loss, _) = self.repairer.summary().loss?;
        let checkpoints = apply.checkpoints();
        let logged = checkpoints.state_machine()?.stats().archive.archived_epochs;
        let archived = logged.max(self.archiver.verified_epochs());
        let epoch = checkpoints.epoch_of(loss.block.address)?;
        (self.archiver.is_configured() && epoch.number < archived).then_some(*epoch)
    }

    /// Raises the prune floor past an entry whose loss the operator has accepted, so that the entry
    /// is no longer this replica's to repair, and no longer halts writes.
    pub fn prune_accepted_loss(&mut self, cx: &mut Context, apply: &mut Apply) {
        let checkpoints = apply.checkpoints();
        if let Some(epoch) = self.epoch_of_local_loss(apply)
            && checkpoints.is_loss_accepted(Address::Log(epoch.start.blocks))
            && epoch.floor_after() > checkpoints.floor
        {
            apply.prune_through(cx, &mut self.repairer, epoch, PruneReason::Loss);
        }
    }
}
