//! Finding peers of this founding whose committed log differs from ours (rule 17).
//!
//! The protocol never commits two entries at one position, but an operator can: copies of a
//! cluster's disks that are started elsewhere have the same founding and a log of their own. Blocks
//! are chained, so one hash at one index compares the whole of two logs up to there.
//!
//! Many messages name their sender's commit point. Whichever replica has the longer committed log
//! looks up its own hash at that index, and sends it back if the other needs it. A peer that
//! differs is ignored. A replica that differs from so many that it could never be in a majority
//! stops.
//!
//! This takes a moment, so safety does not rest on it alone: see `Ancestry` in [`log`](crate::log).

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

/// One block of a peer's committed log, to be compared with ours.
#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    peer: ReplicaId,
    theirs: BlockRef,
    source: Source,
    /// Whether our hash was sought in the archive.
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

/// How a peer's block came to be known.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// It is the commit point in a message of the protocol. These are too many to read history for.
    Protocol,
    /// It is the commit point in its promise to this replica, which is a candidate.
    Promise,
    /// It is the commit point in its gossip. If it holds us for diverged, it `needs_reply` to learn
    /// otherwise.
    Gossip { needs_reply: bool },
    /// It is the reply of this boot of the peer to our gossip.
    Reply(BootId),
}

/// What a peer has lately replied about our commit point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Agreement {
    /// Its log includes it.
    Includes,
    /// It cannot tell.
    Unknown,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The lowest index at which its committed log has been seen to differ, and when it last was.
    differs: Option<(u64, Instant)>,
    agreement: Option<(Agreement, BootId, Instant)>,
    /// Whether a job is reading our history for it.
    looking_up: bool,
    /// Whether one is reading the archive for it, which may take long and must not hold up the
    /// other.
    looking_up_pruned: bool,
    /// The last block of a promise that history has been read for.
    looked_up: Option<BlockRef>,
}

/// Compares this replica's committed log with each peer's.
#[derive(Default)]
pub(crate) struct Divergence {
    peers: [Peer; ReplicaId::LIMIT as usize],
}

/// Where the hashes of our own committed log are.
#[derive(Clone, Copy)]
pub(crate) struct OwnLog<'a> {
    pub log: &'a Log,
    pub checkpoints: &'a CheckpointSet,
    /// For pruned history, while the archive is in reach.
    pub archive: Option<&'a Store>,
}

impl Divergence {
    /// The peers whose committed log differs from ours. Their messages are not acted on.
    pub fn peers(&self, cx: &Context) -> ReplicaSet {
        cx.peers()
            .iter()
            .filter(|&peer| self.has_diverged(peer))
            .collect()
    }

    /// Whether a peer's committed log differs from ours.
    pub fn has_diverged(&self, peer: ReplicaId) -> bool {
        self.peers[peer.index()].differs.is_some()
    }

    /// What this boot of a peer has lately said of our commit point. It replies only while that is
    /// in its history.
    pub fn agreement(&self, cx: &Context, peer: ReplicaId, boot: BootId) -> Option<Agreement> {
        let (agreement, said_by, at) = self.peers[peer.index()].agreement?;
        (said_by == boot && is_recent(cx, at)).then_some(agreement)
    }

    /// Compares whatever a message shows of its sender's committed log.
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

    /// Compares the commit point in a peer's promise with our own committed log. False while the
    /// hash that it needs is still being read.
    pub fn compare_promise(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        commit: Head,
        own: OwnLog,
    ) -> bool {
        let theirs = last_block(commit);
        self.peers[peer.index()].looked_up == Some(theirs)
            || self.compare(cx, Comparison::new(peer, theirs, Source::Promise), own)
    }

    /// Takes the result of the job that read our history. `ours` is `None` if that could not be
    /// read.
    pub fn on_looked_up(
        &mut self,
        cx: &mut Context,
        comparison: Comparison,
        ours: Option<BlockRef>,
    ) {
        let peer = &mut self.peers[comparison.peer.index()];
        *if comparison.is_pruned {
            &mut peer.looking_up_pruned
        } else {
            &mut peer.looking_up
        } = false;
        if comparison.source == Source::Promise {
            self.peers[comparison.peer.index()].looked_up = Some(comparison.theirs);
        }
        if let Some(ours) = ours {
            self.conclude(cx, comparison, ours);
        }
        // A peer that is so far behind may want to take our checkpoint, and must know first that it
        // leads there.
        if let Source::Gossip { .. } = comparison.source {
            reply(cx, comparison, ours);
        }
    }

    /// Gives a reason if every majority has a replica that has lately been seen to differ from this
    /// one.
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
        // Its commit point has gone back, so it has been given another disk.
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

    /// Gives whether all has been done that can be.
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
        if source != Source::Protocol
            && !std::mem::replace(&mut self.peers[peer.index()].looking_up, true)
        {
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

    /// A peer that is so far behind must take a checkpoint. It is told whether that leads on from
    /// its own log if the archive can say so, and otherwise that we cannot tell. No view change
    /// waits for this.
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

    fn conclude(&mut self, cx: &mut Context, comparison: Comparison, ours: BlockRef) {
        let (peer, index) = (
            &mut self.peers[comparison.peer.index()],
            ours.address.index(),
        );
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
    let (index, hash) = (
        comparison.theirs.address.index(),
        ours.map(|ours| ours.hash),
    );
    cx.send(
        comparison.peer,
        Body::CommitHash(CommitHash {
            boot: cx.boot,
            index,
            hash,
        }),
    );
}
