//! The [`Replica`]: a life cycle, seven owners, and the order in which they are polled.
//!
//! | Owner | Decides |
//! |---|---|
//! | [`Requests`] | Which calls are admitted, their order, and their replies |
//! | [`Replication`] | The view, what the log holds, what is committed, and what is written next |
//! | [`Upkeep`](upkeep::Upkeep) | What is repaired, scrubbed, archived and pruned |
//! | [`Apply`](apply::Apply) | What the state machine applies and signs, and when it is reloaded |
//! | [`Cluster`](cluster::Cluster) | Who is alive, who is fit to lead, and what time it is |
//! | [`Members`](crate::members::Members) | Which member acts as which replica |
//! | [`Fencing`](crate::fencing::Fencing) | Whether this disk and its peers hold the right ledger |
//!
//! An owner's fields are private, and it imports only the owners below it in this table. The other
//! modules here are wiring: `open` builds the owners, `inputs` routes to them, `serving` gathers
//! their facts for the permits and `roster` for the members, and `condition` and `trouble` report on them.

mod apply;
mod cluster;
mod condition;
#[cfg(test)]
mod hash_seed_tests;
mod inputs;
mod invariants;
mod life_cycle;
mod moving;
mod open;
mod opening_peers;
pub mod progress;
mod replication;
mod requests;
mod roster;
mod seconding;
mod serving;
mod stalemate;
mod support;
mod trouble;
#[cfg(test)]
mod unknown_entry_tests;
mod unreadable;
mod upkeep;

use std::collections::VecDeque;
use std::time::Duration;

use life_cycle::Stage;
use mendlog_base::{Head, Instant, Level};
use mendlog_replica_api::context::Context;
use replication::Replication;
use requests::Requests;
use support::Support;

use crate::apply::ReloadAction;
use crate::{Call, CallToken, Effect, Now, Role, WatermarkFile};

/// One replica of the cluster.
///
/// Pass it calls, messages and finished jobs with [`call`](Self::call), [`receive`](Self::receive)
/// and [`finish`](Self::finish). Then call [`poll`](Self::poll), and carry out the effects.
pub struct Replica {
    cx: Context,
    stage: Stage,
    reopener: moving::Reopener,
    /// The calls for a scrub or a state hash that arrived while this replica was joining, each with
    /// its deadline.
    deferred: VecDeque<(Instant, CallToken, Call)>,
    opening_peers: opening_peers::OpeningPeers,
    replication: Replication,
    requests: Requests,
    seconding: seconding::Seconding,
    support: Support,
}

impl Replica {
    /// Does everything that can be done now, and appends the resulting effects to `effects`.
    /// Returns the time by which the replica must be polled again. Also poll it after passing it
    /// any inputs, which may be batched.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) -> Instant {
        self.tick(now);
        self.cx.wake = Instant(u64::MAX);
        if self.poll_life_cycle() {
            self.poll_owners();
            self.check_invariants();
        }
        self.opening_peers.soften_refusals(&mut self.cx);
        self.reopener.on_effects(self.cx.boot, &mut self.cx.effects);
        effects.append(&mut self.cx.effects);
        self.cx.wake
    }

    /// Polls every owner once. The order lets most work reach the disk and the network in the poll
    /// that caused it:
    ///
    /// 1. The archive and repairs, whose results the later steps may be waiting for.
    /// 2. Alarms and gossip.
    /// 3. The log takes new batches, and the protocol then acks and commits them.
    /// 4. Clients' calls are forwarded, sealed, applied and answered.
    /// 5. Receipts, and other background work.
    /// 6. Disk writes come last, so that they include all of the above.
    fn poll_owners(&mut self) {
        self.poll_archive_and_repair();
        // Send gossip before the protocol sends any ack. If this replica has found that an entry is
        // lost, the gossip then makes the primary halt writes before the ack lets it commit more.
        self.poll_condition();
        self.poll_replication();
        self.poll_fencing();
        self.replication
            .poll_watermarks(&mut self.cx, &mut self.support);
        self.poll_requests();
        self.poll_background();
        if self.cx.may_write {
            self.replication.poll_disk(&mut self.cx, &mut self.support);
        }
    }

    /// Whether the load is so heavy that the host should [report its lateness](Self::note_lateness).
    pub fn wants_lateness(&self) -> bool {
        self.support.cluster.crowding().is_load_heavy()
    }

    /// Reports that the thread which polls this replica has just been kept from running for this long.
    pub fn note_lateness(&mut self, lateness: Duration) {
        self.support.cluster.note_lateness(lateness);
    }

    /// The random number that identifies this start of the replica.
    pub fn boot_id(&self) -> u64 {
        self.cx.boot.0
    }

    /// The end of the longest prefix of the log that this replica holds and knows to be committed.
    pub fn committed(&self) -> Head {
        self.replication.log().commit()
    }

    /// How long the host may leave messages and calls waiting, so that it takes many in one turn. That
    /// is zero within a site, and otherwise a small part of the round trips that a call waits for anyway.
    pub fn patience(&self) -> Duration {
        let round_trip = self.support.cluster.placement().lowest_round_trip();
        self.cx.tuning.distant_batch_gap(round_trip) / 6
    }

    /// Says whether the thread that polls this replica is so busy that inputs often wait for it. A
    /// primary then seals fewer batches.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.requests.set_busy(is_busy);
    }

    /// What the host should keep away from the data disk, for [`Config::watermark`](crate::Config::watermark).
    pub fn watermark(&self) -> WatermarkFile {
        self.replication.watermarks().file()
    }

    /// The last view that the disk shows this replica to have installed, or vouched for.
    pub fn log_view(&self) -> mendlog_base::View {
        self.replication.superblock_writer().durable().reported().0
    }

    /// The end of the log that this replica has durably vouched for, if its disk had no room for it.
    pub fn vouched(&self) -> Option<Head> {
        let hard_state = self.replication.superblock_writer().durable().hard_state;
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
        self.cx.levels.recorded().required
    }

    /// Passes the current time to every owner that keeps time.
    fn tick(&mut self, now: Now) {
        let due = self.cx.wake.max(self.cx.now);
        self.cx.now = self.cx.now.max(now.instant);
        // The protocol goes first, since whether its view is active depends on the time.
        self.replication.tick(&self.cx);
        let cluster = &mut self.support.cluster;
        cluster.tick(
            &self.cx,
            now.wall,
            due,
            self.replication.node().active_view(),
        );
        self.replication
            .adjust_suspicion_timeout(&self.cx, cluster.peers());
    }

    fn poll_archive_and_repair(&mut self) {
        let serving = self.serving_facts();
        let cx = &mut self.cx;
        let Support {
            cluster,
            apply,
            upkeep,
            ..
        } = &mut self.support;
        let node = self.replication.node();
        let log = self.replication.log();
        apply.note_archive(cx, upkeep.archiver());
        upkeep.poll_archive(cx, node, log, apply, cluster.peers(), serving);
        if apply.lend_memory(cx, upkeep.archiver()) {
            self.forget_state_machine();
        }
        self.support.upkeep.poll_repair(
            &mut self.cx,
            self.replication.node(),
            &mut self.support.apply,
            self.support.cluster.peers_mut(),
        );
    }

    /// Updates the level, the alarms and the permits, and sends gossip if it is due.
    fn poll_condition(&mut self) {
        self.observe_progress();
        let condition = self.replication.condition(&self.cx, &self.support);
        let upkeep = &self.support.upkeep;
        self.support.cluster.update_alarms(
            &self.cx,
            self.support.apply.applier(),
            upkeep.repairer(),
            upkeep.archiver(),
            condition,
        );
        self.update_permits();
        let cluster = &mut self.support.cluster;
        cluster.observe_permits(&self.cx, &self.support.permits);
        if cluster.is_gossip_due(&mut self.cx) {
            self.gossip();
            self.run_periodic_checks();
        }
    }

    fn observe_progress(&mut self) {
        let cx = &mut self.cx;
        let Support {
            cluster,
            apply,
            upkeep,
            ..
        } = &mut self.support;
        let node = self.replication.node();
        let log = self.replication.log();
        let superblock_writer = self.replication.superblock_writer();
        apply.report_id_window(cx);
        apply.track_level(cx, node, log, superblock_writer);
        upkeep.prune_accepted_loss(cx, apply);
        cluster.poll_health(cx);
        let durable = superblock_writer.durable().head;
        let applied = apply.applied().unwrap_or(Head::GENESIS);
        let is_saturated = self.requests.is_saturated();
        cluster.observe_progress(cx, log.commit(), durable, applied, is_saturated);
        cluster.observe_view(cx, node);
    }

    /// Runs the checks that are needed only about once in each gossip period.
    fn run_periodic_checks(&mut self) {
        let is_primary = self.role() == Role::Primary;
        let cx = &mut self.cx;
        let Support {
            cluster,
            apply,
            upkeep,
            fencing,
            ..
        } = &mut self.support;
        self.replication.adjust_extra_timeout(cx, cluster.peers());
        let node = self.replication.node();
        let log = self.replication.log();
        if cx.may_write {
            cluster.observe_acks(cx, node, log, self.replication.superblock_writer());
        }
        if is_primary {
            apply.report_archived_epochs(cx);
        }
        self.requests
            .report_window_capacity(cx, &self.replication, apply);
        self.requests
            .reserve_window_room(cx, &self.replication, apply);
        cluster.note_time(cx, log, apply.applier(), fencing);
        cluster.report_known_time(cx);
        cluster.measure_place(cx, upkeep.budget().log_rate());
        upkeep.prune(cx, apply, cluster, fencing);
        crate::apply::drop_misnamed_search(log, upkeep.repairer_mut());
        if let Some(reload_action) = upkeep.review_losses(cx, node, log, apply, cluster) {
            self.start_over(reload_action);
        }
        self.replication.resign_if_unfit(&self.cx, &self.support);
    }

    fn prune(&mut self) {
        let support = &mut self.support;
        support.upkeep.prune(
            &mut self.cx,
            &mut support.apply,
            &support.cluster,
            &mut support.fencing,
        );
    }

    fn poll_replication(&mut self) {
        if let Some(reload_action) = self.replication.poll_log(&mut self.cx, &mut self.support) {
            self.start_over(reload_action);
        }
        let cx = &mut self.cx;
        self.replication.poll_overflow(cx, &mut self.support);
        self.replication.poll_protocol(cx, &mut self.support);
        self.requests.follow(self.replication.leadership());
        self.replication.poll_notes(cx, &mut self.support);
    }

    fn poll_requests(&mut self) {
        self.requests
            .enforce_denials(&mut self.cx, &self.support.apply);
        self.update_permits();
        self.requests
            .poll(&mut self.cx, &mut self.replication, &mut self.support);
    }

    /// Advances receipts, state transfer, maintenance, file deletion and scrubbing.
    fn poll_background(&mut self) {
        let cx = &mut self.cx;
        let Support {
            cluster,
            apply,
            upkeep,
            permits,
            ..
        } = &mut self.support;
        let (log, superblock) = self.replication.for_scrub();
        apply.poll_receipts(cx, upkeep.repairer(), permits);
        upkeep.poll_growth(cx, log, superblock, apply, cluster.health());
        if cx.may_write {
            upkeep.poll_scrub(cx, log, superblock, apply.checkpoints(), cluster, permits);
        }
    }

    /// Reloads the state machine from another checkpoint.
    fn start_over(&mut self, reload_action: ReloadAction) {
        self.support.apply.start_over(
            &mut self.cx,
            self.support.cluster.peers(),
            self.replication.log_mut(),
            self.support.upkeep.repairer_mut(),
            reload_action,
        );
        self.forget_state_machine();
    }

    /// Resets whatever used the state machine that has just been closed.
    fn forget_state_machine(&mut self) {
        self.requests.forget_state_machine(&mut self.cx);
        self.support.apply.forget_state_machine(&self.cx);
        self.support.upkeep.forget_state_machine(&self.cx);
        self.cx.wake = self.cx.now;
    }
}
