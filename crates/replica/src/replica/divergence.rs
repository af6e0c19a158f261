//! Detects peers of the same cluster whose committed log has forked from this replica's (rule 17).
//!
//! The protocol never commits two entries at one position, but an operator can cause a fork. Copies
//! of a cluster's disks that are started elsewhere have the same identity, and grow their own log.
//! Blocks are chained by hash, so comparing one block compares both logs up to that block.
//!
//! Many messages carry their sender's commit point. The replica with the longer committed log
//! compares that point with its own hash at the same index, and sends its hash back if the sender
//! needs it. A peer whose log differs is ignored. If so many peers differ that this replica could
//! never be in a majority, this replica stops.
//!
//! Detection takes a moment, so safety does not depend on it alone: see `Ancestry` in
//! [`log`](crate::log).
//!
//! The numbered rules are in `docs/design/protocol.md`.

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet};
use mendlog_store::{Address, BlockRef, Store};
use mendlog_vsr::BootId;

use crate::apply::CheckpointSet;
use crate::cluster::failure_detector::is_recent;
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::log::Log;
use crate::message::{Body, CommitHash, Gossip};
use crate::walk::last_block;
use crate::{Event, Lane, StopReason};

/// One block of a peer's committed log, to be compared with the local log.
#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    peer: ReplicaId,
    theirs: BlockRef,
    source: Source,
    /// Whether the local hash was looked up in the archive.
    is_pruned: bool,
}

impl Comparison {
    fn new(peer: ReplicaId, theirs: BlockRef, source: Source) -> Self {
        Self {
            peer,
            theirs,
            source,
            is_pruned: false,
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
    /// replica has forked. Only a reply with a matching hash can correct that belief.
    Gossip { needs_reply: bool },
    /// A `CommitHash` from the peer's process with this boot ID, in reply to this replica's gossip.
    Reply(BootId),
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
    /// from the disk. It is remembered so that the read is not repeated.
    looked_up: Option<BlockRef>,
}

/// Compares this replica's committed log with each peer's.
#[derive(Default)]
pub(crate) struct Divergence {
    peers: [Peer; ReplicaId::LIMIT as usize],
}

/// The places where the hashes of the local committed log can be found.
#[derive(Clone, Copy)]
pub(crate) struct OwnLog<'a> {
    pub log: &'a Log,
    pub checkpoints: &'a CheckpointSet,
    /// The archive, for pruned history, if it is reachable.
    pub archive: Option<&'a Store>,
}

impl Divergence {
    /// The peers whose committed log differs from this replica's. Their messages are ignored.
    pub fn peers(&self, cx: &Context) -> ReplicaSet {
        cx.peers()
            .iter()
            .filter(|&peer| self.has_diverged(peer))
            .collect()
    }

    /// Whether a peer's committed log has been seen to fork from this replica's.
    pub fn has_diverged(&self, peer: ReplicaId) -> bool {
        self.peers[peer.index()].differs.is_some()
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
            _ => (
                last_block(body.commit().unwrap_or(Head::GENESIS)),
                Source::Protocol,
            ),
        };
        self.compare(cx, Comparison::new(from, theirs, source), own);
    }

    /// Compares a voter's commit point with the local committed log. Returns false while the local
    /// hash is still being read.
    pub fn compare_promise(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        commit: Head,
        own: OwnLog,
    ) -> bool {
        let theirs = last_block(commit);
        self.peers[peer.index()].looked_up == Some(theirs)
            || self.compare(cx, Comparison::new(peer, theirs, Source::DoViewChange), own)
    }

    /// When the oldest running job that reads a hash from the local disk began, if one is running.
    pub fn looking_up_since(&self) -> Option<Instant> {
        self.peers
            .iter()
            .filter_map(|peer| peer.looking_up_since)
            .min()
    }

    /// Handles the result of a job that read the hash of an old local log block, to compare it with
    /// a peer's. `ours` is `None` if the hash could not be read.
    pub fn on_looked_up(
        &mut self,
        cx: &mut Context,
        comparison: Comparison,
        ours: Option<BlockRef>,
    ) {
        let peer = &mut self.peers[comparison.peer.index()];
        if comparison.is_pruned {
            peer.looking_up_pruned = false;
        } else {
            peer.looking_up_since = None;
        }
        if comparison.source == Source::DoViewChange {
            self.peers[comparison.peer.index()].looked_up = Some(comparison.theirs);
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
    }

    /// Returns a reason to stop if every majority includes a peer whose log has recently been seen
    /// to differ.
    pub fn reason_to_stop(&self, cx: &Context) -> Option<StopReason> {
        let lately = |peer: &ReplicaId| {
            self.peers[peer.index()]
                .differs
                .is_some_and(|(_, at)| is_recent(cx, at))
        };
        let peers: ReplicaSet = cx.peers().iter().filter(lately).collect();
        let indexes = peers
            .iter()
            .filter_map(|peer| self.peers[peer.index()].differs);
        let (block, _) = indexes
            .max()
            .filter(|_| peers.len() >= cx.quorums.witnesses())?;
        Some(StopReason::Diverged { peers, block })
    }

    fn on_gossip(&mut self, cx: &mut Context, from: ReplicaId, gossip: &Gossip, own: OwnLog) {
        // Forget a known difference if the peer's commit point is now before the block that
        // differed. A commit point never moves back, so the peer must have been given another disk.
        self.peers[from.index()]
            .differs
            .take_if(|(index, _)| gossip.commit.blocks <= *index);
        let source = Source::Gossip {
            needs_reply: gossip.diverged.contains(cx.me),
        };
        self.compare(
            cx,
            Comparison::new(from, last_block(gossip.commit), source),
            own,
        );
    }

    /// Compares one block of a peer's log with the local committed log. Returns false if the local
    /// hash is not available yet.
    fn compare(&mut self, cx: &mut Context, comparison: Comparison, own: OwnLog) -> bool {
        let Comparison {
            peer,
            theirs,
            source,
            ..
        } = comparison;
        let index = theirs.address.index();
        if index >= own.log.commit().blocks {
            return true;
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
            return true;
        }
        if index < own.checkpoints.floor.blocks {
            self.compare_pruned(cx, comparison, own);
            return true;
        }
        let Some(&segment) = own.checkpoints.segment_of(index) else {
            return own.checkpoints.knows_tail();
        };
        let looking_up_since = &mut self.peers[peer.index()].looking_up_since;
        if source != Source::Protocol && looking_up_since.is_none() {
            *looking_up_since = Some(cx.now);
            cx.run(Lane::Read, "look up hash", move |store| {
                let names = segment.log_blocks(store, index..index + 1);
                Finished::HashLookedUp(
                    Payload::new(comparison),
                    names.ok().and_then(|names| names.first().copied()),
                )
            });
        }
        false
    }

    /// Compares a block that has been pruned locally, by reading its hash from the archive. If the
    /// read fails, the peer is told that this replica cannot tell. Only hashes from gossip are
    /// compared this way, so a view change never waits for the archive.
    fn compare_pruned(&mut self, cx: &mut Context, comparison: Comparison, own: OwnLog) {
        let Source::Gossip { .. } = comparison.source else {
            return;
        };
        let index = comparison.theirs.address.index();
        let epochs = own.checkpoints.epochs();
        let epoch = epochs
            .get(epochs.partition_point(|epoch| epoch.end.blocks <= index))
            .copied();
        let Some((epoch, archive)) = epoch.zip(own.archive.cloned()) else {
            return reply(cx, comparison, None);
        };
        if std::mem::replace(
            &mut self.peers[comparison.peer.index()].looking_up_pruned,
            true,
        ) {
            return;
        }
        cx.run(Lane::OldRead, "look up old hash", move |_| {
            let look_up = || {
                let segments = epoch.segments(&archive).ok()?;
                let segment = segments.iter().find(|segment| index < segment.end.blocks)?;
                segment.log_blocks(&archive, index..index + 1).ok()?.pop()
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
