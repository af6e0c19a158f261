//! When to put the books away and start from another checkpoint.
//!
//! | Trouble | Remedy |
//! |---|---|
//! | The log is so far behind that a snapshot is the shorter way | take a peer's checkpoint |
//! | Our checkpoint differs from a majority's | take theirs, and check all history against it |
//! | Nobody has a block of a snapshot or run, and peers have moved on | take a peer's checkpoint |
//! | Nobody has a block of a roster, and our books work | keep them, and write it again from memory |
//! | Nobody has a derived block at all | replay the log from before it was made |
//!
//! Replaying writes the same files again, so it needs no code of its own. It takes this replica's books
//! out of service, though not its vote, so only one replica does it and the others mend from that one.

use mendlog_base::{Head, Instant, ReplicaId, View};
use mendlog_books::Checkpoint;
use mendlog_store::{Address, BlockRef, VolumeKind, VolumeName};

use super::{Gap, Keeper, Shelf, chapters_in, lists};
use crate::Note;
use crate::context::Context;
use crate::log::Log;
use crate::mend::Mender;
use crate::peers::{Gossip, Peers};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remedy {
    Adopt(Checkpoint),
    Conform(Checkpoint),
    Recompute(Option<Checkpoint>),
}

impl Remedy {
    pub fn checkpoint(self) -> Option<Checkpoint> {
        match self {
            Self::Adopt(checkpoint) | Self::Conform(checkpoint) => Some(checkpoint),
            Self::Recompute(checkpoint) => checkpoint,
        }
    }

    pub fn head(self) -> Head {
        self.checkpoint().map_or(Head::GENESIS, |checkpoint| checkpoint.head)
    }

    pub(super) fn note(self) -> Note {
        let position = self.head().position;
        match self {
            Self::Adopt(_) => Note::Adopting(position),
            Self::Conform(_) => Note::Diverged(position),
            Self::Recompute(_) => Note::Recomputing(position),
        }
    }

    /// The shelf to start again from: what it keeps of the old one, and what it has yet to fetch.
    pub(super) fn applied_to(self, old: &Shelf) -> Shelf {
        let (checkpoint, until) = (self.checkpoint(), chapters_in(self.checkpoint()));
        let lacking = |from| Some(Gap { checkpoint: true, from, until, tail: 0 });
        match self {
            Self::Adopt(_) => {
                let previous = if old.has_whole_checkpoint() { old.current } else { old.previous };
                Shelf::unread(checkpoint, previous, lacking(old.gap.map_or(old.chapters(), |gap| gap.from)))
            }
            Self::Conform(_) => Shelf::unread(checkpoint, None, lacking(0)),
            Self::Recompute(_) => {
                let end = old.current.map_or(0, |current| current.head.blocks);
                let gap = old.gap.map(|gap| Gap {
                    checkpoint: false,
                    from: gap.from.min(until),
                    until: gap.until.min(until),
                    tail: if gap.until > until { gap.tail.max(end) } else { gap.tail },
                });
                let previous = old.previous.filter(|_| checkpoint == old.current);
                Shelf::unread(checkpoint, previous, gap.filter(|gap| gap.from < gap.until || gap.tail > 0))
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Remedies {
    /// When a peer was last seen to be recomputing.
    peer_recomputed_at: Instant,
    /// A lost block that we took a newer checkpoint to be rid of, and the chapters that we had then.
    adopted_for: Option<(BlockRef, u32)>,
    /// The roster that was last written again, and when.
    rewrote: Option<(VolumeName, Instant)>,
}

/// What the choice of a remedy for a lost block depends on, apart from the block.
pub(crate) struct Situation {
    pub primary: ReplicaId,
    pub has_working_books: bool,
    /// How much of the log is both committed and flushed here. No checkpoint beyond it can be taken yet.
    pub held: Head,
}

impl Remedies {
    /// For a backup. A peer that has seen a later view may have committed what is not in this one's log.
    /// `is_ours` says whether a peer's log continues our own log.
    pub fn for_lag(
        cx: &Context,
        peers: &Peers,
        view: View,
        log: &Log,
        starved: bool,
        is_ours: impl Fn(ReplicaId, &Gossip) -> bool,
    ) -> Option<Remedy> {
        let donors = peers.gossip(cx).filter(|&(peer, gossip)| is_ours(peer, gossip));
        let offers = donors.filter(|(_, gossip)| gossip.view <= view).filter_map(|(_, gossip)| {
            let worth =
                if starved { 0 } else { cx.tuning.window_blocks.max(gossip.load_blocks.saturating_mul(2)) };
            gossip.checkpoints[0].filter(|offer| offer.head.blocks > log.head().blocks.saturating_add(worth))
        });
        offers.max_by_key(|offer| offer.head.blocks).map(Remedy::Adopt)
    }

    pub fn for_divergence(cx: &Context, peers: &Peers, shelf: &Shelf) -> Option<Remedy> {
        let theirs = peers.gossip(cx).flat_map(|(_, gossip)| gossip.checkpoints).flatten();
        let rivals = |other: &Checkpoint| {
            let mut ours = [shelf.current, shelf.previous].into_iter().flatten();
            // With another head it is not our books that are wrong, but the log itself, which is never overwritten.
            ours.any(|own| own.head == other.head && own != *other)
        };
        let agreed =
            |other: &Checkpoint| theirs.clone().filter(|it| it == other).count() >= cx.quorums.majority();
        theirs.clone().filter(rivals).find(agreed).map(Remedy::Conform)
    }

    /// A roster is usually older than both checkpoints, so a replay would have to begin at the start of the log.
    /// Each loss gets one try at sparing that, in case it is our memory that is wrong.
    pub fn for_lost_roster(&mut self, cx: &Context, mender: &Mender) -> Option<VolumeName> {
        let (name, since) = match mender.summary().lost_derived? {
            (BlockRef { address: Address::Volume(name, _), .. }, since)
                if name.kind == VolumeKind::Roster =>
            {
                (name, since)
            }
            _ => return None,
        };
        if self.rewrote.is_some_and(|(last, at)| last == name && at >= since) {
            return None;
        }
        self.rewrote = Some((name, cx.now));
        Some(name)
    }

    pub fn for_loss(
        &mut self,
        cx: &Context,
        peers: &Peers,
        keeper: &Keeper,
        mender: &Mender,
        Situation { primary, has_working_books, held }: Situation,
    ) -> Option<Remedy> {
        let shelf = &keeper.shelf;
        if peers.gossip(cx).any(|(_, gossip)| gossip.alarms.recomputing) {
            self.peer_recomputed_at = cx.now;
        }
        let (block @ BlockRef { address: Address::Volume(name, _), .. }, since) =
            mender.summary().lost_derived?
        else {
            return None;
        };
        if keeper.is_recomputing() {
            // The others are waiting for us, and a newer checkpoint would only bring the first loss back.
            return Some(Remedy::Recompute(before(shelf, name)));
        }
        let tried =
            self.adopted_for.is_some_and(|(lost, chapters)| lost == block && chapters < shelf.chapters());
        // A peer that gives nothing could go on offering newer checkpoints for ever.
        let donors = peers.gossip(cx).filter(|&(peer, _)| !mender.mute(cx).contains(peer));
        let offers = donors.filter_map(|(_, gossip)| gossip.checkpoints[0]);
        // Prefer one that can be taken now. The commit point may not move again until this replica counts.
        let newer = offers
            .filter(|&offer| chapters_in(Some(offer)) > shelf.chapters())
            .max_by_key(|offer| (offer.head.blocks <= held.blocks, offer.head.blocks));
        let is_permanent = matches!(name.kind, VolumeKind::Chapter | VolumeKind::Epoch | VolumeKind::Roster);
        if let Some(newer) = newer.filter(|_| !is_permanent && !tried) {
            self.adopted_for = Some((block, shelf.chapters()));
            return Some(Remedy::Adopt(newer));
        }
        let rewrote = self.rewrote.filter(|&(last, _)| last == name);
        let since = rewrote.map_or(since, |(_, at)| since.max(at + cx.tuning.timeout * 4));
        // In turn, the primary last, and with time to fetch from one that has just finished.
        let turn = u32::from(cx.quorums.turn(primary, cx.me));
        // Books that do not work are no loss, and the cluster may need this replica sooner than that peer is done.
        let longest = if has_working_books { Instant(u64::MAX) } else { since + cx.tuning.timeout * 4 };
        let at = self.peer_recomputed_at.clamp(since, longest) + cx.tuning.gossip_period() * (6 + 3 * turn);
        (cx.now >= at).then(|| Remedy::Recompute(before(shelf, name)))
    }
}

/// Our newest checkpoint that does not include a volume.
fn before(shelf: &Shelf, name: VolumeName) -> Option<Checkpoint> {
    let Some(manifests) = &shelf.manifests else { return shelf.previous };
    let current = manifests.current.as_ref().filter(|_| shelf.has_whole_checkpoint());
    current
        .into_iter()
        .chain(&manifests.previous)
        .find(|manifest| !lists(manifest, name))
        .map(|it| it.checkpoint)
}
