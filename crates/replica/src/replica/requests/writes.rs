//! The primary's part in a write, and the sharing of the ID window.

use mendlog_base::Head;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;
use mendlog_state::StateMachine;

use super::Requests;
use crate::permits::Permits;
use crate::replica::apply::Apply;
use crate::replica::replication::Replication;
use crate::replica::support::Support;
use crate::request::{Forwarded, WindowRoom};

impl Requests {
    /// Queues forwarded writes at the primary. A replica that is not the primary drops them, and
    /// the sender will resend them to the actual primary.
    pub(super) fn on_forward(
        &mut self,
        cx: &mut Context,
        state_machine: Option<&StateMachine>,
        permits: &Permits,
        mut writes: Forwarded,
    ) {
        if self.must_await_the_log(cx, permits) && writes.has_unshared_ids() {
            return self.early_writes.hold(cx, writes);
        }
        if self.has_former_banks {
            writes.share_ids();
        }
        let Forwarded {
            arrival,
            frontend,
            revision,
            requests,
        } = writes;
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
        for lookup in sequencer.admit(
            cx,
            arrival.from,
            frontend,
            requests,
            state_machine,
            &mut self.id_space,
        ) {
            self.queries.submit(cx, lookup);
        }
    }

    /// Whether a primary without TLS has yet to learn whether banks have used the ledger. One that is
    /// halted logs nothing, and must say so at once.
    fn must_await_the_log(&self, cx: &Context, permits: &Permits) -> bool {
        cx.tuning.is_without_tls
            && self.sequencer.is_some()
            && !self.has_caught_up_with_denials()
            && permits.halt().is_none()
    }

    /// Queues the writes that have waited for that.
    pub(super) fn admit_early_writes(
        &mut self,
        cx: &mut Context,
        replication: &Replication,
        support: &Support,
    ) {
        if self.must_await_the_log(cx, &support.permits) {
            return;
        }
        for writes in self.early_writes.take() {
            let state_machine = support.apply.state_machine();
            let state_machine = state_machine.filter(|_| replication.node().is_caught_up());
            self.on_forward(cx, state_machine, &support.permits, writes);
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
            &mut self.id_space,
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
        self.id_space.reserve(state_machine, cx);
        if replication.log().is_prefix_verified() && replication.node().is_caught_up() {
            let applied = apply.applied().unwrap_or(Head::GENESIS).position;
            let commit = replication
                .log()
                .commit()
                .position
                .max(replication.log().heard_commit().position);
            self.division_note
                .poll(cx, state_machine, &mut self.id_space, applied, commit);
        }
        let division = self.id_space.division().clone();
        if !division.by_bank.is_empty() {
            let entries = self.id_space.divided_entries();
            cx.broadcast(cx.peers(), Body::WindowDivision { entries, division });
        }
    }
}
