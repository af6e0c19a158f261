//! Keeps the names of this disk's cold starts in a note, and tells the peers of them (rule 19).
//!
//! A voter's lineage goes with its promise, and a view's goes with its heartbeats. A replica flushes
//! a view's names before it stores any of the view's blocks. Most views bring no new name, and then
//! nothing waits for the note.

use std::io;

use mendlog_base::{Instant, Level, ReplicaId, ReplicaSet, View};
use mendlog_datadir::note::{LineageNote, read_lineage};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, DiskReport, Message};
use mendlog_replica_api::note::Note;
use mendlog_store::{LedgerId, NoteKind};
use mendlog_vsr::{self as vsr, BootId, Lineage, Report};

use crate::Lane;

/// This replica's lineage, and that of the view which it follows.
pub(super) struct Lineages {
    own: Lineage,
    note: Note,
    /// The last view whose names `own` is sure to have.
    noted_view: View,
    /// Whether the note has `own` as it is now.
    is_flushed: bool,
    /// Whether the names have changed, and the note is still being written.
    has_unflushed_names: bool,
    following: Option<Following>,
    /// The lineage that came with the last heartbeat to have one, and its view.
    heard: Option<(View, Lineage)>,
    /// The peers that this process has heard from.
    heard_peers: ReplicaSet,
    /// For each peer: the view whose lineage it has said that it has, and which process said so.
    informed: [Option<(View, BootId)>; ReplicaId::LIMIT as usize],
    /// When the peers were last sent a disk report, unless there has been news for them since.
    reported_at: Option<Instant>,
}

struct Following {
    view: View,
    /// It is `None` if none came with the view.
    lineage: Option<Lineage>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// No hash has shown yet that the view's log continues this disk's. The view may be a copy's.
    Unproven,
    /// The view's names have been added to this replica's.
    Installing,
    /// The other names have been dropped.
    Installed,
}

impl Lineages {
    /// Reads the note of a disk whose log is that of `log_view`.
    pub fn open(cx: &Context, ledger: LedgerId, log_view: View) -> Self {
        let (found, own) = read_lineage(
            &cx.found_notes,
            (cx.member, ledger),
            cx.founding.map(|it| it.incarnation),
            log_view,
            cx.levels.in_force(),
        );
        Self {
            own,
            note: Note::resume(NoteKind::Lineage, found),
            noted_view: log_view,
            is_flushed: !found.needs_writing,
            has_unflushed_names: false,
            following: None,
            heard: None,
            heard_peers: ReplicaSet::NONE,
            informed: Default::default(),
            reported_at: None,
        }
    }

    /// The cold starts that this replica knows of.
    pub fn own(&self) -> &Lineage {
        &self.own
    }

    /// Whether the disk has the names of every block that the log has accepted, so that those blocks
    /// may be written and the view installed. A note that cannot be written holds nothing up.
    pub fn is_noted(&self) -> bool {
        !self.has_unflushed_names
    }

    /// Keeps the lineage that has come with a heartbeat of `view`.
    pub fn on_heartbeat(&mut self, view: View, lineage: Lineage) {
        self.heard = Some((view, lineage));
    }

    /// Notes that this replica has begun to install a view. Only its primary has `chosen` a lineage.
    pub fn on_view(&mut self, view: View, chosen: Option<Lineage>) {
        let heard = self.heard.take().filter(|it| it.0 == view);
        let lineage = chosen.or(heard.map(|it| it.1));
        self.following = Some(Following {
            view,
            lineage,
            stage: Stage::Unproven,
        });
        self.reported_at = None;
    }

    /// Brings the note up to date. Call it once the view's log is known to continue this disk's, and
    /// before relying on [`is_noted`](Self::is_noted). `log_view` is the one that the disk reports.
    pub fn poll(&mut self, cx: &mut Context, log_view: View) {
        let Some(following) = self.following.as_mut().filter(|_| Note::are_kept(cx)) else {
            return;
        };
        let stage = if log_view == following.view {
            Stage::Installed
        } else {
            Stage::Installing
        };
        if std::mem::replace(&mut following.stage, stage) != stage {
            let mut next = self.own.clone();
            match &following.lineage {
                Some(lineage) if stage == Stage::Installed => next.install(lineage),
                Some(lineage) => next.follow(lineage),
                None => next.doubt_through(following.view),
            }
            // An earlier release would install views and leave the note as it is. While one may
            // still run on this disk, the note has to say which view it was written for.
            let is_new_view =
                std::mem::replace(&mut self.noted_view, following.view) != following.view;
            if is_new_view && cx.levels.in_force() < Level::V4 {
                self.note.change();
            }
            self.replace(next);
        }
        self.write(cx);
    }

    /// Writes the names that an earlier view has added. Call it while the present view's log is not
    /// known to continue this disk's. Accepted blocks wait for those names, and until they are written
    /// the log may have no room for the batch that would show it.
    pub fn flush_names(&mut self, cx: &mut Context) {
        if self.has_unflushed_names {
            self.write(cx);
        }
    }

    fn write(&mut self, cx: &mut Context) {
        if self.note.is_dirty() {
            let contents = LineageNote {
                incarnation: cx.founding.map_or(0, |it| it.incarnation),
                view: self.noted_view,
                lineage: self.own.clone(),
            };
            self.note.poll(cx, Lane::Read, &contents);
        }
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
        self.has_unflushed_names &= self.note.is_pending();
        self.is_flushed = !self.note.is_dirty();
        self.reported_at = None;
    }

    /// Notes which process of a peer is running. A new one must be sent the view's lineage again.
    pub fn hear(&mut self, from: ReplicaId, message: &Message) {
        self.informed[from.index()].take_if(|it| it.1 != message.boot);
        self.heard_peers = self.heard_peers.with(from);
    }

    /// Puts a peer on the rolls of the names that it has flushed.
    pub fn on_disk_report(&mut self, from: ReplicaId, boot: BootId, disk_report: &DiskReport) {
        self.informed[from.index()] = Some((disk_report.following, boot));
        // Leave the note alone while a view waits for it. The peer will report again.
        if disk_report.is_flushed && self.is_noted() {
            let mut next = self.own.clone();
            next.enrol(from, &disk_report.lineage);
            self.replace(next);
        }
    }

    /// Starts a disk report, if one is due. While the cluster `is_steady`, no view change needs one,
    /// and it is sent less often.
    pub fn begin_disk_report(
        &mut self,
        cx: &Context,
        report: Report,
        is_steady: bool,
    ) -> Option<DiskReport> {
        let is_due = |at| !is_steady || cx.now - at >= cx.tuning.note_period();
        if !Note::are_kept(cx) || !self.reported_at.is_none_or(is_due) {
            return None;
        }
        self.reported_at = Some(cx.now);
        Some(DiskReport {
            lineage: self.own.clone(),
            is_flushed: self.is_flushed,
            following: self.following.as_ref().map_or(View(0), |it| it.view),
            report,
            diverged: ReplicaSet::NONE,
            stalemate: None,
        })
    }

    /// The view of a heartbeat that has come without the lineage which its sender has. The sender
    /// adds it once it has heard this process, and the view must not be followed until then.
    pub fn withheld_view(cx: &Context, message: &Message) -> Option<View> {
        let Body::Protocol(vsr::Message::Heartbeat { view, .. }) = message.body else {
            return None;
        };
        Note::are_kept(cx).then_some(view)
    }

    /// Whether this replica has begun to install `view`, or a later one.
    pub fn has_reached(&self, view: View) -> bool {
        self.following.as_ref().is_some_and(|it| it.view >= view)
    }

    /// Sends a message of the protocol, with a lineage for each receiver that needs one.
    pub fn send(&self, cx: &mut Context, to: ReplicaSet, message: vsr::Message) {
        let (lineage, view) = match (&message, &self.following) {
            (vsr::Message::DoViewChange { view, .. }, _) => (Some(&self.own), *view),
            (vsr::Message::Heartbeat { view, .. }, Some(it)) => (it.lineage.as_ref(), *view),
            _ => return cx.broadcast(to, Body::Protocol(message)),
        };
        let needs_it = |peer: &ReplicaId| {
            let has_it = self.informed[peer.index()].is_some_and(|it| it.0 == view);
            Note::are_kept(cx) && self.heard_peers.contains(*peer) && !has_it
        };
        let uninformed: ReplicaSet = to.iter().filter(needs_it).collect();
        if let Some(lineage) = lineage.filter(|_| !uninformed.is_empty()) {
            let body = Body::WithLineage(Box::new((message.clone(), lineage.clone())));
            cx.broadcast(uninformed, body);
        }
        cx.broadcast(to.minus(uninformed), Body::Protocol(message));
    }

    fn replace(&mut self, next: Lineage) {
        if next != self.own {
            if !next.names().eq(self.own.names()) {
                self.has_unflushed_names = true;
                self.is_flushed = false;
            }
            self.own = next;
            self.note.change();
        }
    }
}
