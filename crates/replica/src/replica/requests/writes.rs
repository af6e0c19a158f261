//! The primary's part in a write, and the sharing of the ID window.

use mendlog_base::Head;
use mendlog_ledger::Request;
use mendlog_state::StateMachine;
use mendlog_vsr::{BootId, RoleInfo};

use super::Requests;
use crate::cluster::clock::Arrival;
use crate::context::Context;
use crate::message::{Body, CallId};
use crate::replica::apply::Apply;
use crate::replica::replication::Replication;
use crate::replica::support::Support;
use crate::request::{DiskActivity, PrimaryState, WindowRoom};
use crate::{Blocked, Rejection, Unavailability};

impl Requests {
    /// Queues forwarded writes at the primary. A replica that is not the primary drops them, and
    /// the sender will resend them to the actual primary.
    pub(super) fn on_forward(
        &mut self,
        cx: &mut Context,
        state_machine: Option<&StateMachine>,
        arrival: Arrival,
        frontend: BootId,
        revision: u64,
        requests: Vec<(CallId, Request)>,
    ) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        sequencer.note_denials(cx, revision);
        // A frontend that has missed a denial sends its writes again once it has applied that.
        if revision < sequencer.denials_revision() {
            return;
        }
        let requests = sequencer
            .hold_gate
            .divert(cx, arrival, frontend, requests, state_machine);
        for lookup in sequencer.admit(cx, arrival.from, frontend, requests, state_machine) {
            self.queries.submit(cx, lookup);
        }
    }

    /// On the primary, admits the requests with holds that can now be stamped.
    pub(super) fn admit_holds(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        support: &Support,
    ) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        let state_machine = support.apply.state_machine();
        let state_machine = state_machine.filter(|_| replication.node().is_caught_up());
        let reachable = support.cluster.peers().detector.reachable(cx);
        let logged = replication.log().head().time;
        for lookup in sequencer.admit_holds(
            cx,
            support.cluster.clocks(),
            reachable,
            logged,
            state_machine,
        ) {
            self.queries.submit(cx, lookup);
        }
    }

    /// On the primary, answers the writes that cannot be logged now, or looks up their first answers.
    pub(super) fn answer_refused(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        support: &Support,
    ) {
        let Some(sequencer) = &mut self.sequencer else {
            return;
        };
        let state_machine = support.apply.state_machine();
        let state_machine = state_machine.filter(|_| replication.node().is_caught_up());
        for lookup in sequencer.answer_refused(cx, state_machine) {
            self.queries.submit(cx, lookup);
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
        let control = support.upkeep.archiver().control(
            cx,
            support.cluster.peers(),
            support.apply.checkpoints(),
        );
        let control = control.filter(|_| support.permits.pruning_marks.is_ok());
        let halt = support.permits.halt().and_then(Blocked::rejection);
        if support.permits.controls.is_err() {
            match halt {
                Some(rejection) => sequencer.refuse(cx, rejection),
                None => sequencer.shed(cx, false),
            }
            if control.is_none() {
                return;
            }
        }
        // After a loss in the archive, refuse payments but still log control entries, since the
        // operator accepts the loss by submitting a control entry.
        let blocked = support.permits.payments.as_ref().err();
        // The refusal of a wait is never sent to a peer, which may not know it.
        let joining = Rejection::Unavailable(Unavailability::Joining);
        let refusal = |it: &Blocked| {
            it.rejection()
                .filter(|_| support.permits.forwarding.is_ok())
                .unwrap_or(joining)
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
            replication.node().role_info(),
            support.apply.state_machine(),
            support.apply.applied(),
        )
        else {
            return sequencer.shed(cx, false);
        };
        let Some(time) = support.cluster.clocks().time(
            cx,
            support.cluster.peers().detector.reachable(cx),
            replication.log().head().time,
        ) else {
            return sequencer.shed(cx, false);
        };
        if let Some(round_trip) = replication.node().round_trip() {
            sequencer.on_round_trip(cx, round_trip);
        }
        let window = cx.tuning.window_blocks;
        let commit = replication.log().commit();
        let apply_lag = support.cluster.fitness().apply_lag(cx);
        while replication.log().head().blocks - applied.blocks < window
            && replication.log().unwritten_blocks() < cx.tuning.max_lag_blocks()
            && let Some(batch) = sequencer.seal(
                cx,
                &PrimaryState {
                    state_machine,
                    anchors: support.upkeep.archiver().readiness(),
                    start,
                    head: replication.log().head(),
                    commit,
                    applied,
                    flushed: replication.log().flushed().max(commit),
                    apply_lag,
                    first_burst: support.cluster.fitness().first_burst(),
                    time,
                    disk: DiskActivity::of(replication.log(), replication.superblock_writer()),
                    control: control.or_else(|| {
                        let head = replication.log().head();
                        let in_touch = support.cluster.peers().detector.reachable(cx);
                        let machines = support.members.machines();
                        let members = machines.control(cx, state_machine, in_touch).or_else(|| {
                            let lineage = support.fencing.lineage(cx);
                            support
                                .members
                                .control(cx, view, state_machine.roster(), lineage, head)
                        });
                        members.filter(|_| support.permits.controls.is_ok())
                    }),
                    controls_only,
                    id_window: support.apply.formatted_id_window(),
                    peers: support.cluster.peers(),
                },
            )
        {
            if replication.node().are_backups_far() {
                sequencer.tell_frontends(cx, batch.head());
            }
            replication.append(cx, support.cluster.peers(), (view, commit), &batch);
        }
        sequencer.shed(cx, true);
    }

    /// Tells the peers how large an ID window this replica has memory for, if it knows.
    pub fn report_window_capacity(
        &self,
        cx: &mut Context,
        replication: &Replication,
        apply: &Apply,
    ) {
        let Some(state_machine) = apply.state_machine() else {
            return;
        };
        let mut entries = WindowRoom::own_capacity(state_machine, &cx.tuning);
        if cx.tuning.max_window_entries.is_none() {
            if cx.tuning.memory_bytes == 0 || !replication.node().is_caught_up() {
                return;
            }
            // Entries that this replica has yet to apply may take almost no memory. If it counted
            // them as random IDs, rebuilding it could get every bank refused.
            let log = replication.log();
            let commit = log.commit().position.max(log.heard_commit().position);
            let applied = apply.applied().unwrap_or(Head::GENESIS).position;
            entries = entries.saturating_add(commit.0.saturating_sub(applied.0));
        }
        cx.broadcast(cx.peers(), Body::WindowCapacity { entries });
    }

    /// Brings the reservations in the ID window up to date, and tells the peers of them, if any.
    pub fn reserve_window_room(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        apply: &Apply,
    ) {
        let Some(state_machine) = apply.state_machine() else {
            return;
        };
        WindowRoom::reserve(state_machine, cx);
        if replication.log().is_anchored() && replication.node().is_caught_up() {
            let applied = apply.applied().unwrap_or(Head::GENESIS).position;
            let commit = replication
                .log()
                .commit()
                .position
                .max(replication.log().heard_commit().position);
            self.division_note.poll(cx, state_machine, applied, commit);
        }
        let division = cx.window_reservations.division.clone();
        if !division.by_bank.is_empty() {
            let entries = cx.window_reservations.as_of.entries;
            cx.broadcast(cx.peers(), Body::WindowDivision { entries, division });
        }
    }
}
