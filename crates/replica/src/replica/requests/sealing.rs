//! Decides whether the primary may seal batches, and gathers what the sequencer needs to seal them.

use mendlog_base::{Head, View};
use mendlog_cluster::clock::Time;
use mendlog_ledger::Control;
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;
use mendlog_vsr::RoleInfo;

use super::Requests;
use crate::permits::Permits;
use crate::replica::replication::Replication;
use crate::replica::support::Support;
use crate::request::{DiskActivity, PrimaryState};
use crate::{Blocked, Rejection, Unavailability};

/// What an established primary has, and needs before it can seal anything.
struct Footing<'a> {
    view: View,
    start: Head,
    state_machine: &'a StateMachine,
    applied: Head,
    commit: Head,
    time: Time,
}

impl Requests {
    /// See [`Replica::set_busy`](crate::Replica::set_busy).
    pub fn set_busy(&mut self, is_busy: bool) {
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.set_busy(is_busy);
        }
    }

    /// On the primary, seals queued writes into batches and sends them to the backups.
    pub(super) fn seal_batches(
        &mut self,
        cx: &mut Context,
        replication: &mut Replication,
        support: &Support,
    ) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        let permits = &support.permits;
        let archive_control = archive_control(cx, support);
        if permits.controls.is_err() {
            match permits.halt().and_then(Blocked::rejection) {
                Some(rejection) => sequencer.refuse(cx, rejection),
                None => sequencer.shed(cx, false),
            }
            if archive_control.is_none() {
                return;
            }
        }
        let Some(footing) = Footing::of(cx, replication, support) else {
            return sequencer.shed(cx, false);
        };
        if let Some(round_trip) = replication.node().round_trip() {
            sequencer.on_round_trip(cx, round_trip);
        }
        let apply_lag = support.cluster.fitness().apply_lag(cx);
        while footing.has_room(cx, replication) {
            let log = replication.log();
            let primary = PrimaryState {
                state_machine: footing.state_machine,
                anchors: support.upkeep.archiver().readiness(),
                start: footing.start,
                head: log.head(),
                commit: footing.commit,
                applied: footing.applied,
                flushed: log.flushed().max(footing.commit),
                apply_lag,
                first_burst: support.cluster.fitness().first_burst(),
                time: footing.time,
                disk: DiskActivity::of(log, replication.superblock_writer()),
                control: archive_control
                    .or_else(|| footing.members_control(cx, log.head(), support)),
                controls_only: refusal_of_payments(permits),
                id_window: support.apply.formatted_id_window(),
                peers: support.cluster.peers(),
            };
            let Some(batch) = sequencer.seal(cx, &primary) else {
                break;
            };
            if replication.node().are_backups_far() {
                sequencer.tell_frontends(cx, batch.head());
            }
            let stamp = (footing.view, footing.commit);
            replication.append(cx, support.cluster.peers(), stamp, &batch);
        }
        sequencer.shed(cx, true);
    }
}

impl<'a> Footing<'a> {
    /// Returns `None` until the view is established, the state is loaded and the clocks give a time.
    fn of(cx: &Context, replication: &Replication, support: &'a Support) -> Option<Self> {
        let RoleInfo::Primary {
            view,
            start,
            established: true,
        } = replication.node().role_info()
        else {
            return None;
        };
        let log = replication.log();
        let reachable = support.cluster.peers().detector.reachable(cx);
        Some(Self {
            view,
            start,
            state_machine: support.apply.state_machine()?,
            applied: support.apply.applied()?,
            commit: log.commit(),
            time: (support.cluster.clocks()).time(cx, reachable, log.head().time)?,
        })
    }

    /// Whether the log is close enough to what has been applied and written to take another batch.
    fn has_room(&self, cx: &Context, replication: &Replication) -> bool {
        let log = replication.log();
        log.head().blocks - self.applied.blocks < cx.tuning.window_blocks
            && log.unwritten_blocks() < cx.tuning.max_lag_blocks()
    }

    /// The change to the members or their machines that should be logged after `head`, if any.
    fn members_control(&self, cx: &Context, head: Head, support: &Support) -> Option<Control> {
        let members = &support.members;
        let in_touch = support.cluster.peers().detector.reachable(cx);
        let machines = members.machines().control(cx, self.state_machine, in_touch);
        let control = machines.or_else(|| {
            let lineage = support.fencing.lineage(cx);
            members.control(cx, self.view, self.state_machine.roster(), lineage, head)
        });
        control.filter(|_| support.permits.controls.is_ok())
    }
}

/// The entry that the archive wants logged, if there is one and it may be.
fn archive_control(cx: &Context, support: &Support) -> Option<Control> {
    let archiver = support.upkeep.archiver();
    let control = archiver.control(cx, support.cluster.peers(), support.apply.checkpoints());
    control.filter(|_| support.permits.pruning_marks.is_ok())
}

/// Why payments are refused, if they are. Controls are still logged then, since after a loss in the
/// archive the operator accepts the loss by submitting one.
fn refusal_of_payments(permits: &Permits) -> Option<Rejection> {
    // The refusal of a wait is never sent to a peer, which may not know it.
    let refusal = |blocked: &Blocked| {
        let rejection = blocked.rejection().filter(|_| permits.forwarding.is_ok());
        rejection.unwrap_or(Rejection::Unavailable(Unavailability::Joining))
    };
    let halt = permits.halt().and_then(Blocked::rejection);
    halt.or(permits.payments.as_ref().err().map(refusal))
}
