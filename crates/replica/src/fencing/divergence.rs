//! Detects peers of the same cluster whose committed log has forked from this replica's (rule 17).
//!
//! The protocol never commits two entries at one position, but an operator can cause a fork. Copies
//! of a cluster's disks that are started elsewhere have the same identity, and grow their own log.
//! Blocks are chained by hash, so comparing one block compares both logs up to that block.
//!
//! Many messages carry their sender's commit point. The replica with the longer committed log
//! compares that point with its own hash at the same index, and sends its hash back if the sender
//! needs it. A peer whose log differs is ignored, except as a witness in a view change. If so many
//! peers differ that this replica's disk must be the wrong one, this replica stops.
//!
//! A hash may be out of reach, because that part of the history is pruned or damaged. That is never
//! taken for agreement: the voter is not counted, and the checkpoint is not taken.
//!
//! No hash differs if the copy's log only extends the cluster's. The replica on the copy's disk then
//! stops when its peers' gossip shows that the cluster never committed what its disk says.
//!
//! Detection takes a moment, so safety does not depend on it alone: see `Ancestry` in
//! [`log`](mendlog_replication::log).
//!
//! The numbered rules are in `docs/design/protocol.md`.

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_datadir::superblock::State;
use mendlog_datadir::walk::last_block;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replica_api::message::{Body, CommitHash, Gossip};
use mendlog_replica_api::note::Note;
use mendlog_replication::log::Log;
use mendlog_store::{Address, BlockRef, Damage, Flaw, TableKind};
use mendlog_vsr::{BootId, TrustLevel};

use super::fork_points::ForkPointHashes;
use crate::apply::CheckpointSet;
use crate::archive::Archiver;
use crate::{Event, Lane, StopReason};

/// One block of a peer's committed log, to be compared with the local log.
#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    peer: ReplicaId,
    theirs: BlockRef,
    source: Source,
    /// Whether the local hash was looked up in the archive.
    is_pruned: bool,
    /// Whether the local log had been shown not to have forked when the look-up began.
    is_proven_unforked: bool,
}

impl Comparison {
    fn new(peer: ReplicaId, theirs: BlockRef, source: Source) -> Self {
        Self {
            peer,
            theirs,
            source,
            is_pruned: false,
            is_proven_unforked: false,
        }
    }
}

/// The kind of message in which the peer's block hash arrived.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The commit point in a protocol message. These messages are too frequent to justify reading
    /// the disk, so only hashes in memory are compared.
    Protocol,
    /// The commit point in the peer's `DoViewChange` to this replica.
    DoViewChange,
    /// The commit point in the peer's gossip. `needs_reply` is set if the peer believes that this
    /// replica has forked. Only a reply with a matching hash can correct that belief. It is also
    /// set if the peer's disk is full, since it then cannot compare the logs by copying.
    Gossip { needs_reply: bool },
    /// A `CommitHash` from the peer's process with this boot ID, in reply to this replica's gossip.
    Reply(BootId),
    /// An `EarlierHash`, in reply to this replica's gossip.
    Earlier,
    /// The end of the log in the peer's `DoViewChange`. It may not be committed, so a difference
    /// does not show that the peer has forked.
    Head,
    /// A machine's watermark, which says nothing of any peer's disk.
    Watermark,
}

/// What a peer has recently replied about this replica's commit point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Agreement {
    /// The peer's committed log includes this replica's commit point.
    Includes,
    /// The peer cannot tell, because the part of its history that contains the block is missing or
    /// damaged.
    Unknown,
}

/// How far the comparison of a peer's block with the local log has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    /// The hashes have been compared, or the block is beyond the local commit point.
    Done,
    /// The local hash is being read from the disk.
    Pending,
    /// The local hash is damaged, or is pruned and has not been read from the archive.
    Impossible,
}

/// Whether the local committed log includes another log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Inclusion {
    Known(bool),
    /// The local hash is being read from the disk.
    Pending,
    /// The other log is longer, or the local hash is damaged, or is pruned and has not been read.
    Unknown,
}

/// What a peer's gossip says about its log.
#[derive(Clone, Copy)]
struct Claim {
    trust_level: TrustLevel,
    /// The peer's log view, and the length of its log in blocks.
    rank: (View, u64),
    /// How many blocks the peer has committed.
    commit: u64,
    heard_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The lowest block index at which the peer's committed log has been seen to differ, and when a
    /// difference was last seen.
    differs: Option<(u64, Instant)>,
    agreement: Option<(Agreement, BootId, Instant)>,
    /// When a job began to read a hash from the local disk, to compare with this peer's. It is
    /// `None` if no such job is running.
    looking_up_since: Option<Instant>,
    /// Whether a job is reading a hash from the archive, to compare with this peer's. This is
    /// separate from `looking_up_since` so that a slow archive does not block look-ups on the local
    /// disk.
    looking_up_pruned: bool,
    /// The last commit point from this peer's `DoViewChange` for which the local hash has been read
    /// from the disk, and whether it matched. It is remembered so that the read is not repeated.
    /// A full disk reports an earlier commit point than it gossips, so `matched` would not do.
    looked_up: Option<(BlockRef, bool)>,
    /// The last end of this peer's log that was compared, and the result.
    compared_head: Option<(BlockRef, Inclusion)>,
    /// In this replica's own entry: the last watermark that was compared, and the result.
    compared_watermark: Option<(BlockRef, Inclusion)>,
    /// The peer's last commit point that matched a hash from the disk or the archive.
    matched: Option<BlockRef>,
    /// The peer's latest gossip that is known to have been sent after this replica started.
    claim: Option<Claim>,
    /// When the peer's commit point was last found to lie in history that this replica has pruned,
    /// and that its archive does not have.
    unarchived_at: Option<Instant>,
}

impl Peer {
    /// Where the result of a comparison is kept, if it is one that cannot show a fork.
    fn result_for(&mut self, source: Source) -> Option<&mut Option<(BlockRef, Inclusion)>> {
        match source {
            Source::Head => Some(&mut self.compared_head),
            Source::Watermark => Some(&mut self.compared_watermark),
            Source::Protocol
            | Source::DoViewChange
            | Source::Gossip { .. }
            | Source::Reply(_)
            | Source::Earlier => None,
        }
    }
}

/// Compares this replica's committed log with each peer's.
pub(crate) struct Divergence {
    peers: [Peer; ReplicaId::LIMIT as usize],
    /// How many blocks the disk showed to be committed when this replica started.
    found_commit: u64,
    /// The disk's log view and the length of its log when this replica started.
    found_rank: (View, u64),
    /// Stands in for the archive when that cannot give a pruned hash.
    pub fork_points: ForkPointHashes,
}

/// The places where the hashes of the local committed log can be found.
#[derive(Clone, Copy)]
pub(crate) struct OwnLog<'a> {
    pub log: &'a Log,
    pub checkpoints: &'a CheckpointSet,
    /// The archive, for pruned history.
    pub archiver: &'a Archiver,
}

impl Divergence {
    /// Starts with the state that was `found` on the disk.
    pub fn open(cx: &Context, found: &State, has_archive: bool) -> Self {
        Self {
            peers: Default::default(),
            found_commit: found.commit.blocks,
            found_rank: (found.critical.hard_state.log_view, found.head.blocks),
            fork_points: ForkPointHashes::open(cx, found, has_archive),
        }
    }

    /// The peers that have recently replied that they cannot check this replica's commit point.
    pub fn unsure_peers(&self, cx: &Context) -> ReplicaSet {
        self.those(
            cx,
            |peer| matches!(peer.agreement, Some((Agreement::Unknown, _, at)) if is_recent(cx, at)),
        )
    }

    /// The peers whose committed log differs from this replica's. Their messages are ignored.
    pub fn peers(&self, cx: &Context) -> ReplicaSet {
        cx.peers()
            .iter()
            .filter(|&peer| self.has_diverged(peer))
            .collect()
    }

    /// Like [`Self::peers`], with the standbys.
    pub fn forked(&self, cx: &Context) -> ReplicaSet {
        cx.audience()
            .iter()
            .filter(|&it| self.has_diverged(it))
            .collect()
    }

    /// Whether a peer's committed log has been seen to fork from this replica's.
    pub fn has_diverged(&self, peer: ReplicaId) -> bool {
        self.peers[peer.index()].differs.is_some()
    }

    /// The lowest block index at which a peer's committed log is known to differ, if a difference has
    /// been seen after `since`.
    pub fn fork_seen_after(&self, peer: ReplicaId, since: Instant) -> Option<u64> {
        let (index, seen_at) = self.peers[peer.index()].differs?;
        (seen_at > since).then_some(index)
    }

    /// Whether the peer's committed log includes this replica's commit point, according to a recent
    /// reply from the peer's process with this `boot` ID. Returns `None` if there is no such reply.
    /// A peer normally replies only if this replica's commit point is before the peer's checkpoint.
    pub fn agreement(&self, cx: &Context, peer: ReplicaId, boot: BootId) -> Option<Agreement> {
        let (agreement, said_by, at) = self.peers[peer.index()].agreement?;
        (said_by == boot && is_recent(cx, at)).then_some(agreement)
    }

    /// Compares whatever a message shows of its sender's committed log with the local log.
    pub fn observe(&mut self, cx: &mut Context, from: ReplicaId, body: &Body, own: OwnLog) {
        let (theirs, source) = match *body {
            Body::Gossip(ref gossip) => return self.on_gossip(cx, from, gossip, own),
            Body::CommitHash(CommitHash {
                boot,
                index,
                hash: Some(hash),
            }) => (
                BlockRef {
                    address: Address::Log(index),
                    hash,
                },
                Source::Reply(boot),
            ),
            Body::CommitHash(CommitHash {
                boot, hash: None, ..
            }) => {
                self.peers[from.index()].agreement = Some((Agreement::Unknown, boot, cx.now));
                return;
            }
            Body::EarlierHash(block) if matches!(block.address, Address::Log(_)) => {
                (block, Source::Earlier)
            }
            _ => (
                last_block(body.commit().unwrap_or(Head::GENESIS)),
                Source::Protocol,
            ),
        };
        self.compare(cx, Comparison::new(from, theirs, source), own);
    }

    /// Like [`Self::observe`], for a member that has another roster. Only its hashes are used, since
    /// the rest of its gossip is about a place that it may not have.
    pub fn observe_hashes(&mut self, cx: &mut Context, from: ReplicaId, body: &Body, own: OwnLog) {
        match body {
            Body::Gossip(gossip) => self.compare_gossip(cx, from, gossip, own),
            Body::CommitHash(_) | Body::EarlierHash(_) => self.observe(cx, from, body, own),
            _ => {}
        }
    }

    /// Compares a voter's commit point with the local committed log.
    pub fn compare_promise(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        commit: Head,
        own: OwnLog,
    ) -> Check {
        let theirs = last_block(commit);
        let known = &self.peers[peer.index()];
        if known.matched == Some(theirs) || known.looked_up == Some((theirs, true)) {
            return Check::Done;
        }
        let has_failed = known.looked_up == Some((theirs, false));
        if has_failed && own.log.name(theirs.address.index()).is_none() {
            return Check::Impossible;
        }
        self.compare(cx, Comparison::new(peer, theirs, Source::DoViewChange), own)
    }

    /// Compares the end of a replica's log with the local committed log.
    pub fn compare_head(
        &mut self,
        cx: &mut Context,
        replica: ReplicaId,
        head: Head,
        own: OwnLog,
    ) -> Inclusion {
        let theirs = last_block(head);
        let result = |it: &Self| {
            let (compared, inclusion) = it.peers[replica.index()].compared_head?;
            (compared == theirs).then_some(inclusion)
        };
        result(self).unwrap_or_else(|| {
            match self.compare(cx, Comparison::new(replica, theirs, Source::Head), own) {
                Check::Pending => Inclusion::Pending,
                Check::Done | Check::Impossible => result(self).unwrap_or(Inclusion::Unknown),
            }
        })
    }

    /// Compares a watermark with the local committed log. It never waits for the archive.
    pub fn compare_watermark(&mut self, cx: &mut Context, head: Head, own: OwnLog) -> Inclusion {
        if head.blocks == 0 {
            return Inclusion::Known(true);
        }
        let comparison = Comparison::new(cx.me, last_block(head), Source::Watermark);
        let result = |it: &Self| {
            let (compared, inclusion) = it.peers[comparison.peer.index()].compared_watermark?;
            (compared == comparison.theirs).then_some(inclusion)
        };
        result(self).unwrap_or_else(|| match self.compare(cx, comparison, own) {
            Check::Pending => Inclusion::Pending,
            Check::Done | Check::Impossible => result(self).unwrap_or(Inclusion::Unknown),
        })
    }

    /// Lets the comparisons of heads that have failed be tried again, in another view change.
    pub fn retry_heads(&mut self) {
        for peer in &mut self.peers {
            peer.compared_head.take_if(|it| it.1 == Inclusion::Unknown);
            peer.compared_watermark
                .take_if(|it| it.1 == Inclusion::Unknown);
        }
    }

    /// When the oldest running job that reads a hash from the local disk began, if one is running.
    pub fn looking_up_since(&self) -> Option<Instant> {
        self.peers
            .iter()
            .filter_map(|peer| peer.looking_up_since)
            .min()
    }

    /// Handles the result of a job that read the hash of an old local log block, to compare it with
    /// a peer's. Returns any damage on the local disk that kept the hash from being read.
    pub fn on_looked_up(
        &mut self,
        cx: &mut Context,
        comparison: Comparison,
        found: Result<BlockRef, Option<Damage>>,
    ) -> Option<Damage> {
        let damage = found.err().flatten();
        let peer = &mut self.peers[comparison.peer.index()];
        if comparison.is_pruned {
            peer.looking_up_pruned = false;
            let is_absent = damage.is_some_and(|damage| {
                let is_epoch_table = matches!(damage.block.address,
                    Address::Table(name, _) if name.kind == TableKind::Epoch);
                is_epoch_table && damage.flaw == Flaw::Absent
            });
            peer.unarchived_at = is_absent.then_some(cx.now);
        } else {
            peer.looking_up_since = None;
        }
        let kept = || {
            comparison
                .is_pruned
                .then(|| self.kept_hash(cx, comparison))?
        };
        let ours = found.ok().or_else(kept);
        let peer = &mut self.peers[comparison.peer.index()];
        if let Some(result) = peer.result_for(comparison.source) {
            let inclusion = ours.map_or(Inclusion::Unknown, |it| {
                Inclusion::Known(it == comparison.theirs)
            });
            *result = Some((comparison.theirs, inclusion));
            return damage;
        }
        if comparison.source == Source::DoViewChange {
            peer.looked_up = Some((comparison.theirs, ours == Some(comparison.theirs)));
        } else if ours == Some(comparison.theirs) {
            // The damage that failed that read may have been repaired, so let it be tried again.
            peer.looked_up.take_if(|(_, has_matched)| !*has_matched);
        }
        if ours == Some(comparison.theirs) && comparison.source != Source::Earlier {
            peer.matched = ours;
        }
        if let Some(ours) = ours {
            self.conclude(cx, comparison, ours);
        }
        // If the peer's hash came in its gossip, always send the local hash back. The hash had to
        // be read from the disk, so the peer's commit point is before the local checkpoint. Such a
        // peer may want a state transfer from this replica, and must first know that the checkpoint
        // extends its own log.
        if let Source::Gossip { .. } = comparison.source {
            reply(cx, comparison, ours);
        }
        damage.filter(|_| !comparison.is_pruned)
    }

    /// The kept hash with which to compare a pruned block, since the archive has not given one.
    ///
    /// A copy that extends the cluster's log has the same hashes, and only the archive shows that
    /// it has pruned elsewhere. So a replica that has not been in a view since it started agrees
    /// with a peer only if the archive does not object, and it is not outnumbered in having got
    /// that far. A majority holds whatever the cluster has pruned.
    fn kept_hash(&self, cx: &Context, comparison: Comparison) -> Option<BlockRef> {
        let index = comparison.theirs.address.index();
        let ours = self.fork_points.name(index)?;
        let floor = cx.store.floor().blocks;
        let ahead = self.claiming(cx, |claim| claim.commit >= floor);
        let behind = self.claiming(cx, |claim| {
            claim.trust_level.is_sound() && claim.commit < floor
        });
        // The archive cannot object until it has been opened.
        let is_supported = cx.now - cx.started >= cx.tuning.joining_timeout()
            && !ahead.is_empty()
            && ahead.len() + 1 >= behind.len()
            && self.peers[comparison.peer.index()].unarchived_at.is_none();
        (ours != comparison.theirs || comparison.is_proven_unforked || is_supported).then_some(ours)
    }

    /// Returns a reason to stop if the peers show that this disk's committed log is not the
    /// cluster's.
    pub fn reason_to_stop(&self, cx: &Context) -> Option<StopReason> {
        self.differs_from_witnesses(cx)
            .or_else(|| self.is_ahead_of_witnesses(cx))
            .or_else(|| self.is_ahead_of_later_view(cx))
            .or_else(|| self.has_pruned_elsewhere(cx))
    }

    /// A reason to stop if a witness set of caught-up peers lacks what the disk says is committed.
    /// Had this cluster committed it, one of them would have acknowledged it, and would hold it.
    fn is_ahead_of_witnesses(&self, cx: &Context) -> Option<StopReason> {
        let peers = self.claiming(cx, |claim| {
            claim.trust_level == TrustLevel::CaughtUp && claim.rank.1 < self.found_commit
        });
        cx.members
            .is_witness_set(peers)
            .then(|| self.stop_as_ahead_of(peers))
    }

    /// A reason to stop if a majority has installed a later view than this disk, without what the
    /// disk says is committed, and no better log has turned up. No view could start while this
    /// replica reports its commit point (rule 8).
    fn is_ahead_of_later_view(&self, cx: &Context) -> Option<StopReason> {
        let peers = self.claiming(cx, |claim| claim.rank > self.found_rank);
        let claims = peers.iter().filter_map(|it| self.peers[it.index()].claim);
        let ranks = claims.map(|it| (it.trust_level, it.rank));
        let has_waited = cx.now - cx.started > cx.tuning.normal_view_change();
        (has_waited
            && cx
                .quorums
                .have_passed_over(ranks, self.found_rank, self.found_commit))
        .then(|| self.stop_as_ahead_of(peers))
    }

    fn stop_as_ahead_of(&self, peers: ReplicaSet) -> StopReason {
        let block = self.found_commit - 1;
        StopReason::Diverged { peers, block }
    }

    /// A reason to stop if this disk has pruned an epoch that no other replica has finished, and
    /// that the archive says it does not have. The cluster prunes only what it has archived.
    fn has_pruned_elsewhere(&self, cx: &Context) -> Option<StopReason> {
        let peers = self.those(cx, |peer| {
            peer.unarchived_at.is_some_and(|at| is_recent(cx, at))
        });
        (!peers.is_empty() && peers == cx.peers()).then_some(StopReason::PrunedElsewhere)
    }

    fn those(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> ReplicaSet {
        let passes = |peer: &ReplicaId| test(&self.peers[peer.index()]);
        cx.peers().iter().filter(passes).collect()
    }

    /// The peers whose recent gossip passes `test`.
    fn claiming(&self, cx: &Context, test: impl Fn(Claim) -> bool) -> ReplicaSet {
        self.those(cx, |peer| {
            peer.claim
                .is_some_and(|claim| is_recent(cx, claim.heard_at) && test(claim))
        })
    }

    /// A reason to stop if the logs of a majority have recently been seen to differ, or those of a
    /// witness set of which one is caught up. Three suspects may all have wrong disks, and this
    /// replica must then stay up to keep them from starting a view without its entries (rule 8).
    fn differs_from_witnesses(&self, cx: &Context) -> Option<StopReason> {
        let lately = |peer: &ReplicaId| {
            self.peers[peer.index()]
                .differs
                .is_some_and(|(_, at)| is_recent(cx, at))
        };
        let peers: ReplicaSet = cx.peers().iter().filter(lately).collect();
        let indexes = peers
            .iter()
            .filter_map(|peer| self.peers[peer.index()].differs);
        let caught_up = self.claiming(cx, |claim| claim.trust_level == TrustLevel::CaughtUp);
        let are_enough = if peers.iter().any(|peer| caught_up.contains(peer)) {
            cx.members.is_witness_set(peers)
        } else {
            cx.members.is_majority(peers)
        };
        let (block, _) = indexes.max().filter(|_| are_enough)?;
        Some(StopReason::Diverged { peers, block })
    }

    fn on_gossip(&mut self, cx: &mut Context, from: ReplicaId, gossip: &Gossip, own: OwnLog) {
        self.fork_points.on_peer_commit(from, gossip.commit.blocks);
        // Delayed gossip from before this replica started could lack entries that the cluster has
        // since committed. Gossip that echoes this process's ping was sent later.
        let echo = gossip.clock_sample.echoes[cx.me.index()];
        if echo.is_some_and(|(ping, _)| ping.boot == cx.boot) {
            self.peers[from.index()].claim = Some(Claim {
                trust_level: gossip.trust_level,
                rank: gossip.rank,
                commit: gossip.commit.blocks,
                heard_at: cx.now,
            });
        }
        self.compare_gossip(cx, from, gossip, own);
    }

    fn compare_gossip(&mut self, cx: &mut Context, from: ReplicaId, gossip: &Gossip, own: OwnLog) {
        // Forget a known difference if the peer's commit point is now before the block that
        // differed. A commit point never moves back, so the peer must have been given another disk.
        self.peers[from.index()]
            .differs
            .take_if(|(index, _)| gossip.commit.blocks <= *index);
        let source = Source::Gossip {
            needs_reply: gossip.diverged.contains(cx.me) || gossip.alarms.full,
        };
        self.compare(
            cx,
            Comparison::new(from, last_block(gossip.commit), source),
            own,
        );
    }

    /// Compares one block of a peer's log with the local committed log.
    fn compare(&mut self, cx: &mut Context, comparison: Comparison, own: OwnLog) -> Check {
        let Comparison {
            peer,
            theirs,
            source,
            ..
        } = comparison;
        let index = theirs.address.index();
        if index >= own.log.commit().blocks {
            return Check::Done;
        }
        let checkpoint = own
            .checkpoints
            .current
            .map(|checkpoint| last_block(checkpoint.head));
        if let Some(ours) = own
            .log
            .name(index)
            .or(checkpoint.filter(|it| it.address == theirs.address))
        {
            self.conclude(cx, comparison, ours);
            if let Source::Gossip { needs_reply } = source
                && (needs_reply || ours != theirs)
            {
                reply(cx, comparison, Some(ours));
            }
            return Check::Done;
        }
        if index < own.checkpoints.floor.blocks {
            self.compare_pruned(cx, comparison, own);
            return Check::Impossible;
        }
        let Some(&segment) = own.checkpoints.segment_of(index) else {
            return if own.checkpoints.knows_tail() {
                Check::Impossible
            } else {
                Check::Pending
            };
        };
        let looking_up_since = &mut self.peers[peer.index()].looking_up_since;
        if source != Source::Protocol && looking_up_since.is_none() {
            *looking_up_since = Some(cx.now);
            cx.run(Lane::Read, "look up hash", move |store| {
                let names = segment.log_blocks(store, index..index + 1);
                Finished::HashLookedUp(Payload::new(comparison), only(names))
            });
        }
        Check::Pending
    }

    /// Compares a block that has been pruned locally, by reading its hash from the archive. If the
    /// read fails and the hash is not remembered, the peer is told that this replica cannot tell.
    /// A voter counts as empty meanwhile, so a view change waits for the archive only if it needs
    /// that voter. Its report is compared too, since that may name another block than its gossip.
    fn compare_pruned(&mut self, cx: &mut Context, comparison: Comparison, own: OwnLog) {
        let is_gossip = matches!(comparison.source, Source::Gossip { .. });
        if !is_gossip && !matches!(comparison.source, Source::DoViewChange | Source::Head) {
            return;
        }
        let comparison = Comparison {
            is_proven_unforked: own.log.is_proven_unforked(),
            ..comparison
        };
        let index = comparison.theirs.address.index();
        let epochs = own.checkpoints.epochs();
        let (before, from) = epochs.split_at(epochs.partition_point(|it| it.end.blocks <= index));
        // This disk may be from a copy of the cluster, and the peer can tell by an earlier block.
        let epoch_end = before.last().map(|epoch| last_block(epoch.end));
        let earlier = self
            .fork_points
            .landmark(index)
            .into_iter()
            .chain(epoch_end);
        if let Some(block) = earlier.max_by_key(|block| block.address.index())
            && is_gossip
            && !comparison.is_proven_unforked
            && Note::are_kept(cx)
        {
            cx.send(comparison.peer, Body::EarlierHash(block));
        }
        let epoch = from.first().copied();
        let Some((epoch, archive)) = epoch.zip(own.archiver.reads().cloned()) else {
            self.peers[comparison.peer.index()].unarchived_at =
                (!own.archiver.is_configured()).then_some(cx.now);
            let ours = self.kept_hash(cx, comparison);
            if let Some(ours) = ours {
                let peer = &mut self.peers[comparison.peer.index()];
                if is_gossip {
                    peer.matched = Some(ours);
                } else if comparison.source == Source::DoViewChange {
                    peer.looked_up = Some((comparison.theirs, ours == comparison.theirs));
                }
                self.conclude(cx, comparison, ours);
            }
            if is_gossip {
                reply(cx, comparison, ours);
            }
            return;
        };
        if std::mem::replace(
            &mut self.peers[comparison.peer.index()].looking_up_pruned,
            true,
        ) {
            return;
        }
        cx.run(Lane::OldRead, "look up old hash", move |_| {
            let look_up = || {
                let segments = epoch.segments(&archive)?;
                let segment = segments.iter().find(|segment| index < segment.end.blocks);
                only(segment.ok_or(None)?.log_blocks(&archive, index..index + 1))
            };
            Finished::HashLookedUp(
                Payload::new(Comparison {
                    is_pruned: true,
                    ..comparison
                }),
                look_up(),
            )
        });
    }

    /// Records whether the peer's hash matched the local hash `ours`, and reports a newly found
    /// fork.
    fn conclude(&mut self, cx: &mut Context, comparison: Comparison, ours: BlockRef) {
        let peer = &mut self.peers[comparison.peer.index()];
        if let Some(result) = peer.result_for(comparison.source) {
            *result = Some((
                comparison.theirs,
                Inclusion::Known(ours == comparison.theirs),
            ));
            return;
        }
        let index = ours.address.index();
        if ours == comparison.theirs {
            peer.differs.take_if(|(lowest, _)| *lowest <= index);
            if let Source::Reply(boot) = comparison.source {
                peer.agreement = Some((Agreement::Includes, boot, cx.now));
            }
            return;
        }
        if peer.differs.is_none() {
            cx.event(Event::DivergedPeer {
                peer: comparison.peer,
                block: index,
            });
        }
        peer.differs = Some((
            peer.differs.map_or(index, |(lowest, _)| lowest.min(index)),
            cx.now,
        ));
        peer.agreement = None;
    }
}

/// The one block that a look-up asked for, or any damage that kept it from being found.
fn only(found: Result<Vec<BlockRef>, Damage>) -> Result<BlockRef, Option<Damage>> {
    found?.pop().ok_or(None)
}

fn reply(cx: &mut Context, comparison: Comparison, ours: Option<BlockRef>) {
    let index = comparison.theirs.address.index();
    let hash = ours.map(|ours| ours.hash);
    cx.send(
        comparison.peer,
        Body::CommitHash(CommitHash {
            boot: cx.boot,
            index,
            hash,
        }),
    );
}
