//! The part of [`Fencing`] that tells this ledger's log from that of a copy (rules 17 and 19).

use mendlog_base::{ReplicaId, ReplicaSet, View};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::Body;
use mendlog_replica_api::note::Note;
use mendlog_replication::log::Log;
use mendlog_store::{Damage, NoteKind};
use mendlog_vsr::{self as vsr, BootId, Stalemate};

use super::Fencing;
use super::divergence::Agreement;
use super::divergence::Divergence;
use super::divergence::OwnLog;
use super::environment::Environments;
use super::lineage::Lineages;
use crate::Message;
use crate::apply::CheckpointSet;

impl Fencing {
    /// Which peers' logs have been compared with this one, and with what result.
    pub fn divergence(&self) -> &Divergence {
        &self.divergence
    }

    /// The same, for a candidate to start comparisons with.
    pub fn divergence_mut(&mut self) -> &mut Divergence {
        &mut self.divergence
    }

    /// Where this disk and its peers have run.
    pub fn environments(&self) -> &Environments {
        &self.environments
    }

    /// Compares the hashes in a message with the local log. Returns false if its sender has forked.
    pub fn compare_logs(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        body: &Body,
        own: OwnLog,
    ) -> bool {
        self.divergence.observe(cx, from, body, own);
        !self.divergence.has_diverged(from)
    }

    /// Whether a hash has shown that the log of this process of a peer extends the local committed log.
    pub fn includes_ours(&self, cx: &Context, peer: ReplicaId, boot: BootId) -> bool {
        self.divergence.agreement(cx, peer, boot) == Some(Agreement::Includes)
    }

    /// Whether a message must be dropped, because it would start a view without that view's lineage.
    pub fn lacks_lineage(&self, cx: &Context, message: &Message, promised: View) -> bool {
        Lineages::withheld_view(cx, message)
            .is_some_and(|view| view >= promised && !self.lineages.has_reached(view))
    }

    /// This disk's cold starts, unless this is a lone replica.
    pub fn lineage(&self, cx: &Context) -> Option<&vsr::Lineage> {
        Note::are_kept(cx).then(|| self.lineages.own())
    }

    /// Keeps the lineage that has come with a heartbeat of `view`.
    pub fn on_lineage(&mut self, view: View, lineage: vsr::Lineage) {
        self.lineages.on_heartbeat(view, lineage);
    }

    /// Sends a message of the protocol, with a lineage for each receiver that needs one.
    pub fn send(&self, cx: &mut Context, to: ReplicaSet, message: vsr::Message) {
        if matches!(message, vsr::Message::DoViewChange { .. }) {
            self.start.on_vote(cx, to);
        }
        self.lineages.send(cx, to, message);
    }

    /// See [`Lineages::flush_names`].
    pub fn flush_lineage(&mut self, cx: &mut Context) {
        self.lineages.flush_names(cx);
    }

    /// Whether the disk says where it runs, and which cold starts its blocks come from. It must do
    /// so before it vouches for any of them.
    pub fn has_noted_origin(&self) -> bool {
        self.environments.is_noted() && self.lineages.is_noted()
    }

    /// Whether the notes are far enough along for the log's blocks to be written.
    pub fn may_write(&self, log: &Log) -> bool {
        // Note the environment before writing any block that was received in it (rule 17). The same
        // goes for the names of its cold starts (rule 19).
        (self.environments.is_noted() || !log.is_prefix_verified()) && self.lineages.is_noted()
    }

    /// Whether the disk says which of its log blocks are of unknown origin, so that the primary's
    /// may be copied among them.
    pub fn has_noted_unknown_log(&self) -> bool {
        self.unknown_log.is_noted()
    }

    /// Brings the note of the hashes at which peers' logs may part up to date.
    pub fn note_fork_points(&mut self, cx: &mut Context, log: &Log) {
        self.divergence.fork_points.poll(cx, log);
    }

    /// Notes where this disk runs. Call it only if the view's log is known to continue this disk's.
    pub fn note_environment(&mut self, cx: &mut Context) {
        self.environments.poll(cx);
    }

    /// Adds the current view's cold starts to this disk's (rule 19). Call it only if that view's log
    /// is known to continue this disk's.
    pub fn note_lineage(&mut self, cx: &mut Context, log_view: View) {
        self.lineages.poll(cx, log_view);
    }

    /// Notes how many blocks of the log are known to be this ledger's, if all before them are.
    pub fn note_verified(&mut self, cx: &mut Context, verified: Option<u64>) {
        self.unknown_log.poll(cx, verified);
    }

    /// Saves the hashes that must outlive the log up to block `until`. Returns true once they are saved.
    pub fn prepare_to_prune(
        &mut self,
        cx: &mut Context,
        checkpoints: &CheckpointSet,
        until: u64,
    ) -> bool {
        self.divergence.fork_points.prepare(cx, checkpoints, until)
    }

    /// Tells the peers what a candidate needs to know of this disk even if it gets no vote from it.
    pub fn begin_disk_report(
        &mut self,
        cx: &mut Context,
        report: vsr::Report,
        stalemate: Option<&Stalemate>,
        is_steady: bool,
    ) {
        self.environments.announce(cx, is_steady);
        let Some(mut disk_report) = self.lineages.begin_disk_report(cx, report, is_steady) else {
            return;
        };
        disk_report.diverged = self.divergence.peers(cx);
        disk_report.stalemate = stalemate.cloned();
        let body = Body::DiskReport(Box::new(disk_report));
        cx.broadcast(cx.peers(), body);
    }

    /// Handles the result of one of this owner's jobs. Returns the damage that it has found, if any.
    pub fn on_finished(&mut self, cx: &mut Context, finished: Finished) -> Option<Damage> {
        match finished {
            Finished::HashLookedUp(comparison, ours) => {
                return self.divergence.on_looked_up(cx, comparison.unpack(), ours);
            }
            Finished::NoteWritten(NoteKind::Environment, result) => {
                self.environments.on_written(cx, result)
            }
            Finished::NoteWritten(NoteKind::Lineage, result) => {
                self.lineages.on_written(cx, result)
            }
            Finished::NoteWritten(NoteKind::UnknownLog, result) => {
                self.unknown_log.on_written(cx, result)
            }
            Finished::NoteWritten(kind, result) => {
                self.divergence.fork_points.on_written(cx, kind, result)
            }
            Finished::HashesCollected(until, found) => {
                self.divergence.fork_points.on_collected(cx, until, found)
            }
            _ => unreachable!("a result went to the wrong owner"),
        }
        None
    }
}
