//! What the owners say of themselves, put together: the status for operators, and the gossip for
//! peers.

use std::time::Duration;

use mendlog_base::{Head, Position};
use mendlog_cluster::crowding::Work;
use mendlog_replica_api::message::Gossip;
use mendlog_replication::log::CommitRecorder;
use mendlog_state::Manifest;
use mendlog_store::BLOCK_SIZE;

use super::Replica;
use crate::budget::{Period, SweepMode};
use crate::{MemoryStatus, Role, Status};

impl Replica {
    /// A snapshot of the replica's condition, for operators.
    pub fn status(&self) -> Status {
        let checkpoints = self.support.apply.checkpoints();
        let ledger = checkpoints
            .state_machine()
            .map(|state_machine| state_machine.stats())
            .unwrap_or_default();
        let id_budget = checkpoints
            .state_machine()
            .and_then(|it| Some(self.requests.id_space().undated_room(it, &self.cx)?.budget));
        let pruned = checkpoints
            .epochs()
            .iter()
            .rfind(|epoch| epoch.floor_after() <= checkpoints.floor);
        let lacked_store = || {
            let peers = self.support.cluster.peers();
            (self.support.upkeep.archiver()).lacked_store(&self.cx, peers, checkpoints)
        };
        Status {
            place: self.cx.me,
            roster: self.roster(),
            machine: self.cx.machine,
            machines: self.cx.machines,
            served: self.served(),
            whole_standbys: self.support.members.whole_standbys(&self.cx),
            key_entries: (self.support.apply.state_machine())
                .map(|it| it.members().key_entries.clone())
                .unwrap_or_default(),
            view: self.replication.node().hard_state().view,
            role: self.shown_role(),
            is_voting: self.cx.is_voter() && self.replication.node().is_caught_up(),
            durable: self.replication.superblock_writer().durable().head.position,
            commit: self.replication.log().commit().position,
            durable_commit: (self.replication.log().commit())
                .min(self.replication.superblock_writer().durable().head),
            applied: self
                .support
                .apply
                .applied()
                .unwrap_or(Head::GENESIS)
                .position,
            checkpoint: checkpoints
                .current
                .map_or(Position(0), |checkpoint| checkpoint.head.position),
            checkpoint_delay: checkpoints
                .state_machine()
                .map(|state_machine| state_machine.checkpoint_delay())
                .unwrap_or_default(),
            pruned: pruned.map_or(Position(0), |epoch| epoch.end.position),
            pruned_epochs: checkpoints.floor.epochs(self.cx.store.geometry()),
            id_window: ledger.window,
            accounts: ledger.accounts,
            open_holds: ledger.open_holds,
            undated_ids: self
                .support
                .apply
                .undated_ids(self.support.upkeep.archiver()),
            id_budget,
            id_budget_lasts: id_budget
                .and_then(|it| it.time_left(self.replication.log().head().time)),
            capped_positions: checkpoints
                .state_machine()
                .map(|state_machine| state_machine.capped_positions())
                .unwrap_or_default(),
            holds_by_bank: checkpoints
                .state_machine()
                .map(|state_machine| state_machine.hold_counts())
                .unwrap_or_default(),
            damaged_blocks: self.damaged_blocks(),
            missing_blocks: self.missing_blocks(),
            trouble: self.trouble().unwrap_or_default(),
            blocked: self.support.permits.blocked().cloned(),
            wait: self
                .support
                .permits
                .wait()
                .cloned()
                .or_else(|| self.time_wait()),
            warnings: self.warnings(),
            notices: self.notices(),
            maintenance: self.support.apply.applier().maintenance(),
            catch_up: self.support.apply.applier().catch_up(&self.cx),
            scrub_progress: self.support.upkeep.scrubber().progress(checkpoints),
            stored_bytes: (checkpoints.stored_blocks() + self.replication.log().head().blocks)
                .saturating_sub(checkpoints.floor.blocks + self.missing_blocks())
                * BLOCK_SIZE as u64,
            statement_index_bytes: self.support.upkeep.statement_indexing().bytes(),
            statement_index_entries: self.support.upkeep.statement_indexing().entries(),
            free_bytes: self.support.cluster.health().free_bytes().unwrap_or(0),
            counters: self.cx.counters,
            flow: self
                .requests
                .flow_status(&self.cx, self.support.upkeep.budget()),
            memory: MemoryStatus {
                accounts: ledger.account_bytes,
                holds: ledger.hold_bytes,
                id_index: checkpoints
                    .state_machine()
                    .map_or(0, |state_machine| state_machine.index_bytes()),
                block_caches: self.cx.store.cached_bytes(),
            },
            archive: self.support.upkeep.archiver().status(
                &self.cx,
                checkpoints,
                self.support
                    .cluster
                    .archive_loss_halts(&self.cx, self.support.upkeep.archiver()),
            ),
            receipts: self
                .support
                .apply
                .notary()
                .status(self.cx.now, checkpoints.state_machine()),
            clock: self.support.cluster.clocks().bounds(
                &self.cx,
                self.support.cluster.peers().detector.reachable(&self.cx),
                self.replication.log().head().time,
            ),
            peer_clocks: self.support.cluster.clocks().peer_statuses(),
            peers: self.support.cluster.peers().statuses(&self.cx),
            founding: self.cx.founding,
            level: self.level(),
            required_level: self.required_level(),
            incarnation: ledger.incarnation,
            restored_at: ledger.restored_at,
            closed: ledger.closed,
            loading: (checkpoints.state_machine().map(|it| it.loading().clone()))
                .unwrap_or_default(),
            has_fresh_denials: self.requests.has_fresh_denials(&self.cx),
            lacked_store: ledger.closed.then(lacked_store).flatten(),
            foreign_peers: self.support.fencing.founder().foreign_peers(&self.cx),
            neighbours: self.support.cluster.peers().sites.neighbours(&self.cx),
            rival_checkpoints: self.support.apply.split().rivals(),
            diverged_peers: self.support.fencing.divergence().peers(&self.cx),
            stopped: self.stage.reason_to_exit(),
        }
    }

    /// Sends this replica's gossip, and updates the background I/O budget from the latest commit
    /// latency.
    pub(super) fn gossip(&mut self) {
        let checkpoints = self.support.apply.checkpoints();
        let whole = checkpoints
            .manifest()
            .filter(|_| checkpoints.has_whole_checkpoint());
        let own_latency = self.requests.take_worst_latency();
        self.support
            .cluster
            .end_period(&mut self.cx, self.replication.log(), own_latency);
        let (log_view, head) = self.replication.superblock_writer().durable().reported();
        let gossip = Gossip {
            boot: self.cx.boot,
            view: self.replication.node().hard_state().view,
            role: self.role(),
            trust_level: self.replication.node().trust_level(),
            alarms: self.support.cluster.alarms(),
            hears: self.support.cluster.peers().detector.reachable(&self.cx),
            diverged: self.support.fencing.divergence().peers(&self.cx),
            commit: self.replication.log().commit(),
            rank: (log_view, head.blocks),
            is_proven_unforked: self.replication.log().is_proven_unforked(),
            applied: self
                .support
                .apply
                .applied()
                .unwrap_or(Head::GENESIS)
                .position,
            checkpoints: whole.map_or([None; 2], |_| [checkpoints.current, checkpoints.previous]),
            pruned_epochs: checkpoints.floor.epochs(self.cx.store.geometry()),
            load_blocks: whole.map_or(0, Manifest::load_blocks),
            damaged_blocks: self.damaged_blocks(),
            missing_blocks: self.missing_blocks(),
            clock_sample: self.support.cluster.clocks().clock_sample(&self.cx),
            latency_micros: own_latency.unwrap_or_default().as_micros() as u64,
            timeouts: self
                .support
                .cluster
                .peers_mut()
                .detector
                .update(&self.cx, self.replication.node().round_trip()),
            archive: self.support.upkeep.archiver().gossip(&self.cx),
            level: self.cx.levels.in_force(),
        };
        self.support
            .cluster
            .peers_mut()
            .send_gossip(&mut self.cx, gossip);
        CommitRecorder::announce(&mut self.cx, self.replication.superblock_writer().state());
        let is_serving = |role| matches!(role, Role::Primary | Role::Backup);
        let is_steady = is_serving(gossip.role)
            && (self.support.cluster.peers().gossip(&self.cx)).all(|(_, it)| is_serving(it.role));
        self.replication
            .begin_disk_report(&mut self.cx, &mut self.support, is_steady);
        let sent_alarms = self
            .support
            .cluster
            .peers()
            .gossip(&self.cx)
            .map(|(_, gossip)| Duration::from_micros(gossip.latency_micros))
            .max();
        let latency = own_latency.or(sent_alarms).unwrap_or_default();
        let peers = self.support.cluster.peers().gossip(&self.cx);
        let serving = peers.filter(|(_, it)| is_serving(it.role));
        let is_spare = (self.cx.members).is_majority(serving.clone().map(|it| it.0).collect());
        let hears_primary = serving.clone().any(|(_, it)| it.role == Role::Primary);
        let backups = serving.clone().filter(|(_, it)| it.role == Role::Backup);
        let sites = &self.support.cluster.peers().sites;
        let link_queue = backups.map(|(peer, _)| sites.queue(peer)).max();
        let commits = serving.map(|(_, it)| it.commit);
        let served = commits.chain(is_serving(gossip.role).then_some(gossip.commit));
        // Without the primary's, the furthest may be that of a neighbour which was cut off too.
        let served = served.filter(|_| hears_primary || gossip.role == Role::Primary);
        let mode = if self.support.apply.checkpoints().gap.is_some() {
            SweepMode::Transfer
        } else if is_spare || self.cx.members.voters().len() == 1 {
            SweepMode::Scrub
        } else {
            SweepMode::NoneToSpare
        };
        let is_behind =
            gossip.role == Role::Recovering || self.support.cluster.left_behind(&self.cx).is_some();
        let period = Period {
            latency,
            link_queue: link_queue.unwrap_or_default(),
            applied: self.support.apply.applied().unwrap_or(Head::GENESIS),
            served: served.max_by_key(|it| it.blocks).unwrap_or(Head::GENESIS),
            hears_primary,
            mode,
            is_spare_and_behind: is_spare && is_behind
                || self.replication.is_left_out(&self.cx, &self.support),
        };
        let log = self.replication.log();
        self.support
            .upkeep
            .observe_period(&mut self.cx, &period, log);
        let work = Work {
            log_rate: self.support.upkeep.budget().log_rate(),
            applied: period.applied.blocks * BLOCK_SIZE as u64,
            committed: log.commit().blocks * BLOCK_SIZE as u64,
            lags: self.support.cluster.lags(&self.cx),
            role: gossip.role,
        };
        self.support.cluster.measure_crowding(&mut self.cx, work);
        // Commits do not wait for a spare replica, so it may as well use what processor time it has.
        if let Some(pace) = self.support.cluster.crowding().pace().filter(|_| !is_spare) {
            self.support.upkeep.limit_replay(pace);
        }
    }

    /// The role to show operators. A process counts as recovering until it has served or has a wait,
    /// so that nobody takes it for one that can stand in for another.
    fn shown_role(&self) -> Role {
        if self.support.fencing.has_served() || self.support.permits.wait().is_some() {
            self.role()
        } else {
            Role::Recovering
        }
    }

    pub(super) fn role(&self) -> Role {
        match self.replication.node().active_view() {
            _ if self.stage.stopped().is_some() => Role::Recovering,
            _ if !self.replication.node().is_caught_up()
                || self.support.apply.applied().is_none()
                || self.support.apply.applier().skipped().is_some() =>
            {
                Role::Recovering
            }
            Some(_) if self.replication.leadership().is_some() => Role::Primary,
            Some(_) => Role::Backup,
            None => Role::ChangingView,
        }
    }

    pub(super) fn damaged_blocks(&self) -> u64 {
        // A repaired block still counts until the blocks whose hashes it holds have been checked.
        // Otherwise a replica that lacks the rest of a table would briefly report no damage.
        let at_least = u64::from(self.support.upkeep.scrubber().has_skipped_blocks());
        self.support
            .upkeep
            .repairer()
            .summary()
            .damaged
            .max(at_least)
            + self.replication.superblock_writer().damaged_blocks()
            + u64::from(self.replication.log().hole().is_some())
    }

    fn missing_blocks(&self) -> u64 {
        self.support.apply.applier().missing_blocks()
            + self
                .replication
                .log()
                .heard_commit()
                .blocks
                .saturating_sub(self.replication.log().head().blocks)
    }
}
