//! Keeps a few hashes of the committed log on the disk after their history is pruned.
//!
//! Two logs can be compared only where both have a hash (rule 17). In pruned history that takes the
//! archive, which may be down. So two kinds of hash are kept in [notes](mendlog_replica_api::note):
//!
//! - Those around the point at which each peer was last heard. With them, a peer that was merely
//!   away rejoins.
//! - That of the first block of each recent view. A copy of the cluster begins with a view of its
//!   own, so with them the real replicas find out a copy's disk, however much it has pruned.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Instant, ReplicaId};
use mendlog_datadir::superblock::State;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::note::Note;
use mendlog_replication::log::Log;
use mendlog_store::{BlockRef, NoteKind};

use crate::apply::CheckpointSet;
use crate::{Founding, Lane};

/// How many views' first blocks are kept.
const VIEWS: usize = 1024;

/// The contents of the `landmarks` note, after the founding.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Landmarks {
    /// Each peer's last known commit point in blocks, unless this disk's own is near enough.
    peers: [Option<u64>; ReplicaId::LIMIT as usize],
    /// The first block that was committed in each recent view, in order.
    views: Vec<BlockRef>,
}

/// The hashes that outlast pruning.
pub(crate) struct ForkPointHashes {
    /// Whether this replica has an archive to prune to, and keeps notes.
    is_enabled: bool,
    /// Each peer's last known commit point, in blocks.
    commits: [u64; ReplicaId::LIMIT as usize],
    /// Whether each peer has been heard since this process started.
    is_heard: [bool; ReplicaId::LIMIT as usize],
    /// When the peers' commit points may next be noted.
    note_peers_at: Instant,
    /// The index of the current view's first block, until that is committed.
    view_start: Option<u64>,
    landmarks: Landmarks,
    landmarks_note: Note,
    /// The pruned blocks near the peers' commit points, in order.
    hashes: Vec<BlockRef>,
    hashes_note: Note,
    /// The length of log, in blocks, within which `hashes` has what is to be kept.
    collected: u64,
    is_collecting: bool,
}

impl ForkPointHashes {
    /// Reads the notes of a disk on which this state was `found`.
    pub fn open(cx: &Context, found: &State, has_archive: bool) -> Self {
        let is_enabled = has_archive && Note::are_kept(cx);
        let (landmarks_note, mut landmarks): (_, Landmarks) =
            read(cx, found, NoteKind::Landmarks, is_enabled);
        let (hashes_note, hashes) = read(cx, found, NoteKind::Hashes, is_enabled);
        let is_in_log = |block: &BlockRef| block.address.index() < found.head.blocks;
        landmarks.views.retain(is_in_log);
        Self {
            is_enabled,
            commits: (landmarks.peers).map(|it| it.unwrap_or(found.commit.blocks)),
            is_heard: Default::default(),
            note_peers_at: cx.now,
            view_start: None,
            landmarks,
            landmarks_note,
            hashes,
            hashes_note,
            collected: found.critical.floor.blocks,
            is_collecting: false,
        }
    }

    /// Records the commit point in a peer's gossip.
    pub fn on_peer_commit(&mut self, peer: ReplicaId, commit: u64) {
        self.commits[peer.index()] = commit;
        self.is_heard[peer.index()] = true;
    }

    /// Records that a view starts from this log.
    pub fn on_view(&mut self, start: Head) {
        self.view_start = Some(start.blocks);
    }

    /// Brings the notes up to date. Call it before newly committed blocks can leave the log's tail.
    pub fn poll(&mut self, cx: &mut Context, log: &Log) {
        let Some(founding) = cx.founding.filter(|_| self.is_enabled) else {
            return;
        };
        let commit = log.commit().blocks;
        let views = &mut self.landmarks.views;
        if let Some(index) = self.view_start.take_if(|index| *index < commit)
            && let Some(block) = log.name(index)
            && views.last().is_none_or(|it| it.address.index() < index)
        {
            views.push(block);
            views.drain(..views.len().saturating_sub(VIEWS));
            self.landmarks_note.change();
        }
        if cx.now >= self.note_peers_at && log.is_proven_unforked() {
            self.note_peers(cx, commit);
        }
        let landmarks = (founding, &self.landmarks);
        self.landmarks_note.poll(cx, Lane::Background, &landmarks);
        let hashes = (founding, &self.hashes);
        self.hashes_note.poll(cx, Lane::Background, &hashes);
    }

    /// Notes the peers' commit points that the next start could not take to be its own.
    fn note_peers(&mut self, cx: &Context, own: u64) {
        for peer in cx.peers().iter() {
            let commit = self.commits[peer.index()];
            // The commit point of a peer that is not heard is itself a guess, and the errors of
            // many starts must not add up.
            let slack = match self.is_heard[peer.index()] {
                true => cx.tuning.fork_point_blocks / 4,
                false => 0,
            };
            let wanted = (own.abs_diff(commit) > slack).then_some(commit);
            if std::mem::replace(&mut self.landmarks.peers[peer.index()], wanted) != wanted {
                self.landmarks_note.change();
                self.note_peers_at = cx.now + cx.tuning.note_period();
            }
        }
    }

    /// Whether history may be pruned up to block `until`. If not, this starts to collect the hashes
    /// that are to be kept. A hash that cannot be read or noted does not hold pruning up.
    pub fn prepare(&mut self, cx: &mut Context, checkpoints: &CheckpointSet, until: u64) -> bool {
        if self.is_collecting {
            return false;
        }
        if !self.is_enabled || until <= self.collected {
            return !self.is_enabled || !self.hashes_note.is_pending();
        }
        let mut reads = Vec::new();
        for window in self.windows(cx) {
            let wanted = window.start.max(self.collected)..window.end.min(until);
            let segments = checkpoints.history().iter().copied();
            let overlapping = segments
                .filter(|it| it.start.blocks.max(wanted.start) < it.end.blocks.min(wanted.end));
            reads.extend(overlapping.map(|segment| (segment, wanted.clone())));
        }
        if reads.is_empty() {
            self.collected = until;
            return true;
        }
        self.is_collecting = true;
        cx.run(Lane::Background, "collect hashes", move |store| {
            let read = reads.into_iter();
            let found = read.filter_map(|(segment, wanted)| segment.log_blocks(store, wanted).ok());
            Finished::HashesCollected(until, found.flatten().collect())
        });
        false
    }

    /// Handles the result of the job that [`prepare`](Self::prepare) started.
    pub fn on_collected(&mut self, cx: &Context, until: u64, found: Vec<BlockRef>) {
        self.is_collecting = false;
        self.collected = until;
        let windows = self.windows(cx);
        let is_near = |index| windows.iter().any(|window| window.contains(&index));
        self.hashes.retain(|block| is_near(block.address.index()));
        self.hashes.extend(found);
        self.hashes.sort_by_key(|block| block.address.index());
        self.hashes.dedup();
        self.hashes_note.change();
    }

    /// Handles the result of writing one of the two notes.
    pub fn on_written(&mut self, cx: &mut Context, kind: NoteKind, result: io::Result<()>) {
        match kind {
            NoteKind::Hashes => self.hashes_note.on_written(cx, result),
            _ => self.landmarks_note.on_written(cx, result),
        }
    }

    /// The pruned block at `index`, if its hash was kept.
    pub fn name(&self, index: u64) -> Option<BlockRef> {
        let at = (self.hashes).binary_search_by_key(&index, |block| block.address.index());
        Some(self.hashes[at.ok()?])
    }

    /// The last block up to `index` that is known to be the first of a view.
    pub fn landmark(&self, index: u64) -> Option<BlockRef> {
        let mut views = self.landmarks.views.iter().copied();
        views.rfind(|block| block.address.index() <= index)
    }

    /// The blocks near each peer's last known commit point. The peer may have committed more after
    /// its last gossip, and its disk may record less.
    fn windows(&self, cx: &Context) -> Vec<Range<u64>> {
        let reach = cx.tuning.fork_point_blocks;
        let commits = cx.peers().iter().map(|peer| self.commits[peer.index()]);
        commits
            .map(|commit| commit.saturating_sub(reach)..commit.saturating_add(reach))
            .collect()
    }
}

/// Reads a note of hashes. It is discarded unless it is sure to be of the log that the disk will go
/// on with. A recovery may have replaced entries, and an empty replica takes whatever log its peers
/// have.
fn read<T: BorshDeserialize + Default>(
    cx: &Context,
    found: &State,
    kind: NoteKind,
    is_enabled: bool,
) -> (Note, T) {
    if !is_enabled {
        return (Note::absent(kind), T::default());
    }
    let owner = (cx.member, cx.store.ledger());
    let (mut note, contents) = Note::read::<(Founding, T)>(&cx.found_notes, owner, kind);
    let hard_state = found.critical.hard_state;
    let is_empty = hard_state.lost_state && hard_state.max_acked_blocks.is_none();
    match contents {
        Some((founding, it)) if Some(founding) == cx.founding && !is_empty => return (note, it),
        Some(_) => note.change(),
        None => {}
    }
    (note, T::default())
}
