//! Drives `mendlog_vsr`: tells it the state of the disk, and carries out its effects.

use mendlog_base::{Head, ReplicaSet, View};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::config::FETCH_STALL_STEPS;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::note::Note;
use mendlog_replication::log::{Audience, Fetch};
use mendlog_replication::repair::Cause;
use mendlog_store::Batch;
use mendlog_vsr::{self as vsr, LogState, Reason, RoleInfo};

use super::Leadership;
use super::Replication;
use crate::Event;
use crate::fencing::{Fencing, OwnLog};
use crate::members::Members;
use crate::replica::support::Support;

impl Replication {
    /// Polls the protocol and carries out its effects. An effect can change the state of the log,
    /// so this repeats until the effects make no further change.
    pub fn poll_protocol(&mut self, cx: &mut Context, support: &mut Support) {
        let cluster = &support.cluster;
        self.node
            .set_busy_disks(cluster.slow_disks().busy(cx, cluster.peers()));
        if self.candidacy.fetch.as_ref().is_some_and(|fetch| {
            fetch.is_hung(
                cx,
                &support.cluster.peers().detector,
                self.node.step_timeout() * FETCH_STALL_STEPS,
            )
        }) {
            self.node.give_up(Reason::FetchTimeout);
            support.cluster.on_fetch_stalled();
        }
        loop {
            if self.log.is_prefix_verified() {
                self.poll_lineages(cx, &mut support.fencing);
            } else {
                support.fencing.flush_lineage(cx);
            }
            self.poll_candidacy(cx, support);
            self.poll_commit_recorder(cx);
            let deadline = self.node.poll(&self.log_state(cx, support));
            self.has_been_whole |= self.node.is_caught_up() && self.is_whole(cx, support);
            if !self.run_protocol_effects(cx, support) && !self.poll_commit_recorder(cx) {
                cx.wake = cx.wake.min(deadline);
                return;
            }
        }
    }

    /// On the primary, sends a sealed batch to the backups and appends it to the log. `commit` is
    /// the commit point to send with it.
    pub fn append(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        (view, commit): (View, Head),
        batch: &Batch,
    ) {
        self.relay_picker
            .sample(cx, peers, &self.node, batch.head());
        // Send the batch to the backups before writing it locally, since the backups can start
        // their flushes only after a network hop.
        let backups_with = Audience {
            all: self
                .node
                .backups_with(batch.start().saturating_sub(cx.tuning.max_lag_blocks())),
            caught_up: self.node.backups_with(commit.blocks),
            keeping_up: self
                .node
                .backups_with(self.relay_picker.due_blocks(cx, batch.head())),
        };
        self.relay_picker
            .send(cx, peers, backups_with, (view, commit), batch);
        assert!(
            self.log.accept(cx, batch),
            "a primary's own batch follows its log"
        );
    }

    /// Brings the notes that help to detect forks up to date.
    pub fn poll_notes(&mut self, cx: &mut Context, support: &mut Support) {
        support.fencing.note_fork_points(cx, &self.log);
        self.candidacy.poll_note(cx);
        if self.log.is_prefix_verified() {
            support.fencing.note_environment(cx);
        }
        let is_whole = self.node.is_caught_up()
            && support.apply.checkpoints().gap.is_none()
            && support.apply.applier().has_removed_to_floor();
        let verified = is_whole.then(|| self.log.flushed().blocks);
        support.fencing.note_verified(cx, verified);
    }

    /// Raises this machine's watermark, or notes on the disk why no view may start.
    pub fn poll_watermarks(&mut self, cx: &mut Context, support: &mut Support) {
        let is_serving = support.fencing.is_cleared()
            && support.cluster.active().is_some()
            && self.node.is_caught_up()
            && self.has_been_whole
            && self.log.is_prefix_verified()
            && self.is_commit_confirmed(cx);
        // A plan may be given only this disk, so note what it lacks whether or not a peer has that.
        let is_starting = support.cluster.active().is_none() && !self.node.is_caught_up();
        let shortfall = is_starting.then(|| self.watermarks.shortfall(cx, self.log.head().blocks));
        let shortfall = shortfall.flatten().map(|it| it.1);
        self.watermarks.poll_note(cx, shortfall, is_serving);
        if is_serving {
            let own = OwnLog {
                log: &self.log,
                checkpoints: support.apply.checkpoints(),
                archiver: support.upkeep.archiver(),
            };
            let recording = self.commit_recorder.commit(&self.log);
            self.watermarks
                .advance(cx, support.fencing.divergence_mut(), own, recording);
        }
    }

    /// Adds the current view's cold starts to this disk's (rule 19). Call it only if that view's log
    /// is known to continue this disk's.
    pub(super) fn poll_lineages(&self, cx: &mut Context, fencing: &mut Fencing) {
        let (log_view, _) = self.superblock_writer.durable().reported();
        fencing.note_lineage(cx, log_view);
    }

    /// Tells the peers what a candidate needs to know of this disk even if it gets no vote from it.
    pub fn begin_disk_report(&self, cx: &mut Context, support: &mut Support, is_steady: bool) {
        let report = self.node.report(&self.log_state(cx, support));
        let stalemate = self.candidacy.stalemate_to_share(cx);
        support
            .fencing
            .begin_disk_report(cx, report, stalemate, is_steady);
        if !is_steady {
            self.watermarks.announce(cx, cx.peers());
        }
    }

    /// Has commit points recorded before they take effect, where that is needed (rule 17). Returns
    /// whether the protocol must be polled again.
    fn poll_commit_recorder(&mut self, cx: &mut Context) -> bool {
        let durable = self.superblock_writer.state();
        self.commit_recorder
            .poll(cx, &mut self.node, &self.log, durable)
    }

    /// On a candidate, gives the protocol the facts from which it chooses a log (rule 8).
    fn poll_candidacy(&mut self, cx: &mut Context, support: &mut Support) {
        let reports = self.node.reports();
        let view = self.node.hard_state().view;
        let Some(findings) = self.node.findings() else {
            return;
        };
        let gossip = support.cluster.peers().gossip(cx);
        findings.in_view = gossip
            .filter(|it| it.1.view == view)
            .map(|it| it.0)
            .collect();
        if Note::are_kept(cx) {
            let voters = reports.iter().filter(|it| it.0 != cx.me);
            let voters: Vec<_> = voters
                .map(|(voter, report)| (*voter, report.boot))
                .collect();
            findings.doubted = support.fencing.environments().doubted_voters(cx, &voters);
        }
        if let Some(lineage) = support.fencing.lineage(cx) {
            findings.lineages.insert(cx.boot.0, lineage.clone());
        }
        let watermarks = &mut self.watermarks;
        findings.watermark = watermarks.highest(cx).map(|it| it.1);
        findings.awaits_watermark =
            watermarks.awaits_claim(cx, &reports) || self.callers.awaits_commit(cx);
        let committed = reports.iter().map(|it| it.1.commit.blocks).max();
        let caller = self.callers.commit_beyond(cx, committed.unwrap_or(0));
        findings.unreached_commit = caller.map(|it| it.1);
        findings.own_watermarks = watermarks.heads(cx).collect();
        let are_strangers = watermarks.are_strangers(cx, reports.iter().map(|it| it.0).collect());
        let unvouched = cx.founding.filter(|_| are_strangers);
        findings.newest_unvouched_view = unvouched.map(|it| it.first_view());
        if let Some(is_contradicted) = findings.is_watermark_contradicted() {
            watermarks.set_contradicted(findings.watermark.filter(|_| is_contradicted));
        }
        let (archiver, repairer) = support.upkeep.for_candidacy();
        let own = OwnLog {
            log: &self.log,
            checkpoints: support.apply.checkpoints(),
            archiver,
        };
        self.candidacy.poll(
            cx,
            &mut self.node,
            support.fencing.divergence_mut(),
            repairer,
            own,
            support.apply.applier().checking_log_since(),
        );
    }

    /// What the protocol needs to know about the local log and superblock.
    pub(super) fn log_state(&self, cx: &Context, support: &Support) -> LogState {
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
                .filter(|_| has_flushed && self.log.is_prefix_verified())
                .filter(|_| support.fencing.has_noted_origin()),
            overflowed: self.overflow.stored().filter(|_| has_flushed),
            checked: support.apply.applier().may_count(
                cx,
                self.node.hard_state().lost_state,
                support.cluster.health().must_not_grow(cx),
            ) && !self.awaits_environments(cx, support)
                && Members::is_stored(
                    cx,
                    recorded.critical.roster.as_ref(),
                    self.log.heard_commit().position,
                ),
            withholds_acks: !self.is_whole(cx, support)
                && !self.log.is_out_of_room()
                && !support.cluster.health().must_not_grow(cx),
            unfit_to_lead: support.cluster.fitness().should_delay_campaign(
                cx,
                support.cluster.peers(),
                support.cluster.alarms().unfit_to_lead,
                self.condition(cx, support),
            ),
            may_lack_pruned_blocks: self.has_peer_pruned_past_checkpoint(cx, support),
            loading: support.cluster.alarms().loading,
            halted: support.permits.halt().is_some(),
        }
    }

    /// Whether this replica has held a checkpoint and the log after it at some time since it started.
    /// Until then it takes no part in committing a payment, since its disk may be old.
    pub fn is_whole(&self, cx: &Context, support: &Support) -> bool {
        let hard_state = self.node.hard_state();
        let applier = support.apply.applier();
        self.has_been_whole
            || hard_state.vouched_log().is_none()
                && applier.may_count(cx, hard_state.lost_state, false)
    }

    /// Whether this replica is being rebuilt, and has yet to note where its peers run. It must not
    /// count until then, since it would deny their addresses if they moved (rule 17).
    fn awaits_environments(&self, cx: &Context, support: &Support) -> bool {
        if !self.node.hard_state().lost_state || !Note::are_kept(cx) {
            return false;
        }
        // A peer's first gossip may be on its way. But one that has stopped itself sends none.
        let in_touch: ReplicaSet = if is_recent(cx, support.cluster.active_since()) {
            support.cluster.peers().detector.reachable(cx)
        } else {
            support.cluster.peers().gossip(cx).map(|it| it.0).collect()
        };
        let awaited = in_touch.iter().filter(|&peer| peer != cx.me);
        !support.fencing.environments().has_noted(awaited.collect())
    }

    /// Whether some peer's latest gossip says that it has pruned an epoch that ends after this
    /// replica's newest checkpoint.
    fn has_peer_pruned_past_checkpoint(&self, cx: &Context, support: &Support) -> bool {
        let ended = support.apply.checkpoints().segments() / cx.store.geometry().epoch_segments();
        support.cluster.peers().most_pruned_epochs() > ended
    }

    /// Carries out the protocol's effects. Returns whether they changed the protocol's inputs, so
    /// that it must be polled again.
    pub(super) fn run_protocol_effects(&mut self, cx: &mut Context, support: &mut Support) -> bool {
        let mut changed = false;
        let mut to_self = Vec::new();
        for effect in self.node.take_effects() {
            changed |= matches!(
                effect,
                vsr::Effect::Fetch { .. } | vsr::Effect::InstallView { .. }
            );
            match effect {
                vsr::Effect::Send(to, message) if to.contains(cx.me) => to_self.push(message),
                vsr::Effect::Send(to, message) => {
                    if matches!(message, vsr::Message::DoViewChange { .. }) {
                        self.watermarks.announce(cx, to);
                    }
                    support.fencing.send(cx, to, message);
                }
                vsr::Effect::Fetch { head, is_cold } => {
                    support
                        .upkeep
                        .repairer_mut()
                        .retain(|_, cause| cause != Cause::Candidacy);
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
                    support.fencing.on_view(cx, view, start, voters, lineage);
                    self.candidacy.on_view(view);
                    self.begin_install(cx, support, view, start, installed);
                }
                vsr::Effect::Commit(head) => self.log.on_commit(cx, head),
                vsr::Effect::Leading {
                    view,
                    start,
                    cold_start,
                } => {
                    let was_overdue = support.cluster.fitness().was_overdue(cx);
                    self.leadership = Some(Leadership { view, was_overdue });
                    cx.event(Event::Leading {
                        view,
                        start,
                        cold_start,
                    });
                }
                vsr::Effect::Resigned { view, reason } => {
                    self.leadership = None;
                    cx.counters.resignations.add(reason);
                    cx.event(Event::Resigned { view, reason });
                }
                vsr::Effect::Withdrew { view, reason } => {
                    cx.counters.abandoned_candidacies.add(reason);
                    cx.event(Event::Withdrew { view, reason });
                }
                vsr::Effect::CaughtUp(view) => {
                    self.candidacy.on_settled();
                    self.watermarks.set_contradicted(None);
                    cx.event(Event::Rejoined(view));
                }
                vsr::Effect::Stalemate(stalemate) => self.candidacy.on_stalemate(stalemate),
                vsr::Effect::SetAside(replica) => cx.event(Event::SetAside(replica)),
            }
        }
        if self.node.role_info() != RoleInfo::Candidate && self.candidacy.fetch.take().is_some() {
            support
                .upkeep
                .repairer_mut()
                .retain(|_, cause| cause != Cause::Candidacy);
        }
        for message in to_self {
            self.node
                .receive(cx.me, message, &self.log_state(cx, support));
            changed = true;
        }
        changed
    }

    /// Starts installing a view (rule 9). A backup copies the view's log from its peers. The
    /// primary copies it from the batches that it fetched as a candidate.
    fn begin_install(
        &mut self,
        cx: &mut Context,
        support: &mut Support,
        view: View,
        start: Head,
        installed: bool,
    ) {
        let primary = cx.members.primary_of(view);
        self.abandon_overflow(support.upkeep.repairer_mut());
        self.overflow.begin_view(view, start);
        self.commit_recorder.on_view(&self.log, start);
        support.apply.drop_uncommitted(self.log.commit());
        if let Some(fetch) = self.candidacy.fetch.as_ref().filter(|_| primary == cx.me) {
            self.log.mark_hole(cx, fetch.borrowed());
        }
        let log_view = self.node.hard_state().log_view;
        self.log.begin_install(cx, view, log_view, start, installed);
        support.upkeep.repairer_mut().forget_unobtainable();
        self.puller.begin_view();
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
}
