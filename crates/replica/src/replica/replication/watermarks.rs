//! Keeps a cold start from choosing a log that its own machines know to be old, or know nothing of.
//!
//! Each host keeps a [`Watermark`] away from the data disk. Every right log includes every watermark,
//! so a start on right disks never waits for one. The check comes before a view is installed: a short
//! log that had a later view would make the true holders stop. See `docs/design/start-up.md#when-a-cluster-may-serve`.

use std::io;

use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_datadir::{Shortfall, Watermark};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, WatermarkClaim};
use mendlog_replica_api::note::Note;
use mendlog_store::{LedgerId, NoteKind};
use mendlog_vsr::{BootId, Report};

use crate::fencing::{Divergence, Inclusion, OwnLog};
use crate::{Lane, Message, WatermarkFile};

/// What this machine and its peers remember apart from their disks.
pub(in crate::replica) struct Watermarks {
    own: WatermarkFile,
    has_founding_file: bool,
    /// Whether the watermark that this process found has been compared with a cleared view's log.
    is_compared: bool,
    /// What each peer has last said. It still counts once the peer is down.
    claims: [Option<(BootId, WatermarkClaim)>; ReplicaId::LIMIT as usize],
    /// The watermark that the last log which this replica examined as a candidate has left.
    contradicted: Option<Head>,
    note: Note,
    /// A watermark that this disk lacks. The replica passes it on, since the machine that had it may go
    /// down. Otherwise a restart, or a candidate that never heard that machine, would end the wait.
    noted: Option<Shortfall>,
}

impl Watermarks {
    /// Takes what the host has read from its files.
    pub fn open(
        cx: &Context,
        ledger: LedgerId,
        own: WatermarkFile,
        has_founding_file: bool,
    ) -> Self {
        let (note, noted) = Note::read(&cx.found_notes, (cx.member, ledger), NoteKind::Shortfall);
        let noted: Option<Shortfall> = noted.flatten();
        Self {
            own,
            has_founding_file,
            is_compared: false,
            claims: Default::default(),
            contradicted: noted.filter(|it| it.is_forked).map(|it| it.head),
            note,
            noted,
        }
    }

    /// What the host's file should say.
    pub fn file(&self) -> WatermarkFile {
        self.own
    }

    /// Records what an accepted message says about its sender's machine.
    pub fn hear(&mut self, from: ReplicaId, message: &Message) {
        if let Body::Watermark(claim) = &message.body {
            self.claims[from.index()] = Some((message.boot, **claim));
        }
    }

    /// Records the watermark of a process that does not hear this one, but is on its member's machine.
    /// It is no copy, so its watermark counts like any other, however long it then stays silent.
    pub fn hear_listed_caller(&mut self, from: ReplicaId, message: &Message) {
        let Body::Watermark(claim) = &message.body else {
            return;
        };
        // Nothing shows that the message is recent, so it may only raise what is known.
        let reach = |it: &WatermarkClaim| it.head.iter().chain(&it.heard).map(|it| it.blocks).max();
        let known = &mut self.claims[from.index()];
        if reach(claim) > known.and_then(|it| reach(&it.1)) {
            *known = Some((message.boot, **claim));
        }
    }

    /// Tells these peers what this machine remembers.
    pub fn announce(&self, cx: &mut Context, to: ReplicaSet) {
        if self.are_in_use() {
            cx.broadcast(to, Body::Watermark(Box::new(self.claim(cx))));
        }
    }

    /// Whether this machine or any peer keeps a watermark.
    fn are_in_use(&self) -> bool {
        self.own != WatermarkFile::NotKept
            || self.noted.is_some()
            || self.claims.iter().any(Option::is_some)
    }

    fn current(&self, cx: &Context) -> Option<Watermark> {
        self.own.get().filter(|it| Some(it.founding) == cx.founding)
    }

    fn claim(&self, cx: &Context) -> WatermarkClaim {
        let head = self.current(cx).map(|it| it.head);
        let noted = self.noted.filter(|it| Some(it.founding) == cx.founding);
        WatermarkClaim {
            head,
            heard: noted.map(|it| it.head),
            is_new_machine: self.own != WatermarkFile::NotKept
                && !self.has_founding_file
                && head.is_none(),
        }
    }

    fn all(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, WatermarkClaim)> {
        let peers = cx.peers().iter();
        let heard = peers.filter_map(|peer| Some((peer, self.claims[peer.index()]?.1)));
        heard.chain([(cx.me, self.claim(cx))])
    }

    /// The furthest watermark that has been heard of, and the replica whose machine has it, or else one
    /// that passes it on.
    pub fn highest(&self, cx: &Context) -> Option<(ReplicaId, Head)> {
        let passed_on = self.all(cx).filter_map(|it| Some((it.0, it.1.heard?)));
        passed_on.chain(self.heads(cx)).max_by_key(|it| it.1.blocks)
    }

    /// Each machine's own watermark, by its replica.
    pub fn heads(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, Head)> {
        self.all(cx).filter_map(|it| Some((it.0, it.1.head?)))
    }

    /// Whether one of these voters has yet to say what its machine remembers.
    pub fn awaits_claim(&self, cx: &Context, voters: &[(ReplicaId, Report)]) -> bool {
        let owes = |&(voter, report): &(ReplicaId, Report)| {
            voter != cx.me && self.claims[voter.index()].is_none_or(|it| it.0 != report.boot)
        };
        self.are_in_use() && voters.iter().any(owes)
    }

    /// Whether no machine of `present` has ever served this ledger, and one that is absent may know of
    /// another. The disks may then have been mounted by mistake.
    pub fn are_strangers(&self, cx: &Context, present: ReplicaSet) -> bool {
        let claimants: ReplicaSet = self.all(cx).map(|it| it.0).collect();
        present != cx.members.voters()
            && present.minus(claimants).is_empty()
            && self.all(cx).all(|it| it.1.is_new_machine)
    }

    /// Records the watermark that a candidate's latest log has left, if it has left one.
    pub fn set_contradicted(&mut self, watermark: Option<Head>) {
        self.contradicted = watermark;
    }

    /// The watermark that no log of at most `longest` blocks can start from, and whose it is.
    pub fn shortfall(&self, cx: &Context, longest: u64) -> Option<(ReplicaId, Shortfall)> {
        let (replica, head) = self.highest(cx)?;
        let shortfall = Shortfall {
            founding: cx.founding?,
            head,
            is_forked: self.contradicted == Some(head),
        };
        (head.blocks > longest || shortfall.is_forked).then_some((replica, shortfall))
    }

    /// Brings the note up to date. A shortfall stays in it until the replica has served.
    pub fn poll_note(&mut self, cx: &mut Context, shortfall: Option<Shortfall>, is_serving: bool) {
        let wanted = shortfall.or(self.noted).filter(|_| !is_serving);
        if std::mem::replace(&mut self.noted, wanted) != wanted {
            self.note.change();
        }
        self.note.poll(cx, Lane::Read, &self.noted);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }

    /// Raises the watermark to `recording`, the commit point that this replica has been asked to record.
    /// A payment is answered once a majority has recorded it, which a backup may hear only a heartbeat later.
    ///
    /// Call it only while the replica is caught up in a cleared view, and a majority has recorded all
    /// that it has applied.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        divergence: &mut Divergence,
        own: OwnLog,
        recording: Head,
    ) {
        let Some(founding) = cx.founding.filter(|_| self.own != WatermarkFile::NotKept) else {
            return;
        };
        let head = own.log.commit();
        let last = self.current(cx);
        let mut lost = last.and_then(|it| it.lost);
        if let Some(found) = last.map(|it| it.head).filter(|_| !self.is_compared) {
            let reach = own.log.head().max(own.log.heard_commit());
            let is_lost = if found.blocks > reach.blocks {
                true
            } else if found.blocks > head.blocks {
                return;
            } else {
                match divergence.compare_watermark(cx, found, own) {
                    Inclusion::Pending => return,
                    Inclusion::Known(is_included) => !is_included,
                    Inclusion::Unknown => false,
                }
            };
            lost = lost.or(is_lost.then_some(found));
        }
        self.is_compared = true;
        self.own = WatermarkFile::Kept(Some(Watermark {
            founding,
            head: head.max(recording),
            lost,
            roster: cx.roster,
        }));
    }

    /// What to tell the operator if the cluster runs without entries that this machine saw committed.
    pub fn warning(&self, cx: &Context) -> Option<String> {
        let position = self.current(cx)?.lost?.position;
        Some(format!(
            "this machine saw entries up to position {position} committed that the ledger now lacks, so the cluster \
             has been started on old disks; erase no disk or snapshot, and see \"Old disks\" in docs/troubleshooting.md"
        ))
    }
}
