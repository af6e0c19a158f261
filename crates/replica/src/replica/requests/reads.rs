//! Starts the queries and the reads of the log's tail that may now run.

use std::collections::BTreeSet;

use mendlog_base::Level;
use mendlog_replica_api::context::Context;
use mendlog_state::Query;
use mendlog_vsr::RoleInfo;

use super::Requests;
use crate::replica::replication::Replication;
use crate::replica::support::Support;
use crate::request::{Capacity, Lookup};
use crate::{CallToken, Rejection, Unavailability};

impl Requests {
    /// Rejects these reads instead of running them, since their callers have gone.
    pub fn cancel_reads(&mut self, tokens: &BTreeSet<CallToken>) {
        self.frontend.cancel(tokens);
    }

    /// Interrupts the queries that used the state machine that has just been closed.
    pub fn forget_state_machine(&mut self, cx: &mut Context) {
        self.queries.abandon(cx, &mut self.frontend);
    }

    /// Runs the reads whose read index has been applied.
    pub(super) fn poll_reads(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        support: &mut Support,
    ) {
        let applied = support
            .apply
            .applied()
            .filter(|_| support.permits.reads.is_ok());
        if applied.is_some()
            && replication.node().is_caught_up()
            && let RoleInfo::Backup { target: end, .. } | RoleInfo::Primary { start: end, .. } =
                replication.node().role_info()
        {
            self.first_served = Some(end.blocks.min(self.first_served.unwrap_or(u64::MAX)));
        }
        let gossip = support.cluster.peers().gossip(cx);
        let own = replication.log().commit();
        self.denial_freshness
            .observe(cx, own, gossip, self.enforced);
        self.tail_reader.poll(
            cx,
            support.apply.state_machine().zip(applied),
            support.apply.applier().generation(),
            support.upkeep.budget().scan_jobs(),
        );
        let readable = support.apply.state_machine().zip(applied);
        while let Some(read) = applied.and_then(|it| self.final_times.pop_final(it)) {
            self.queries.submit(cx, read);
        }
        while let Some((read, state)) = self
            .frontend
            .next_ready_read(cx, replication.node(), readable)
            .zip(readable)
        {
            let read_clocks = |cx: &Context| support.cluster.latest_time(cx, replication.log());
            let Some(read) =
                (self.final_times).admit(cx, read, state, &mut self.frontend, read_clocks)
            else {
                continue;
            };
            match read {
                // The server keeps the list of restores for as long as it runs, so it must not get
                // one that is about to grow. That list also decides which seals of payments are valid.
                Lookup::Query(call, _, Query::Restores)
                | Lookup::Validate(call, _)
                | Lookup::Fenced(call, ..)
                    if support.apply.has_unlogged_recovery(cx, replication.node()) =>
                {
                    let rejection = Rejection::Unavailable(Unavailability::Reloading);
                    self.frontend.answer(cx, call, Err(rejection));
                }
                _ => self.queries.submit(cx, read),
            }
        }
        let view = replication.node().active_view();
        let is_older = |cx: &Context, peer| {
            let lacking = support.cluster.peers().not_offering(cx, Level::V7);
            cx.levels.in_force() < Level::V7 && lacking.contains(peer)
        };
        self.final_times
            .poll(cx, view, &mut self.frontend, is_older);
        self.reject_reads_without_room(cx, replication, support);
        if support.cluster.left_behind(cx).is_some() {
            self.frontend
                .reject_reads_beyond(cx, applied, Unavailability::LeftBehind);
        }
        if let Some(state_machine) = support.apply.state_machine() {
            let capacity = Capacity {
                scan_jobs: support.upkeep.budget().scan_jobs(),
                look_up_jobs: support.upkeep.budget().look_up_jobs(),
                may_read_ahead: !support.upkeep.budget().is_strained(),
                archive: support.upkeep.archiver().reads().cloned(),
                hold: support.permits.lookup_refusal(),
            };
            self.queries.poll(
                cx,
                state_machine,
                support.apply.applier().generation(),
                support.upkeep.repairer(),
                &mut self.frontend,
                capacity,
            );
            let (scans, look_ups) = self.queries.running_scans();
            let scans = scans.max(self.tail_reader.old_reads());
            support.upkeep.observe_scans(scans, look_ups);
        }
    }

    /// Rejects the reads that this replica cannot answer until its disk has room.
    fn reject_reads_without_room(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        support: &Support,
    ) {
        let RoleInfo::Backup { target, .. } = replication.node().role_info() else {
            return;
        };
        if replication.has_stopped_copying(cx, support, target) {
            // A state transfer cannot finish either.
            let has_checkpoint = support.apply.checkpoints().has_whole_checkpoint();
            let reach = has_checkpoint.then(|| replication.log().head());
            self.frontend
                .reject_reads_beyond(cx, reach, Unavailability::Joining);
        }
    }
}
