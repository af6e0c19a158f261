//! Deciding how much history this replica deletes from its own disk.
//!
//! Two things are decided apart. The *floor* says what the replica no longer repairs, scrubs or
//! fetches, and is kept in its superblock. The files below the floor are *removed* only once that
//! record is durable, and only while this replica itself sees their epochs verified in every
//! bucket. So no file is ever removed on a peer's word alone.
//!
//! | The floor rises past an epoch that the log calls archived, when | [`PruneReason`] |
//! |---|---|
//! | the buckets have it, both checkpoints say so, and it is older than `--keep` | `Age` |
//! | the buckets have it, both checkpoints are past it, and the disk is short of room | `Room` |
//! | this replica lacks some of it, and every peer has pruned it | `Peers` |
//!
//! `Room` does not wait for the checkpoints to say so, since a full disk makes no more of them.
//! `Peers` lets an empty or far-behind replica finish catching up without the archive.

use std::time::Duration;

use mendlog_base::{Instant, Timestamp};
use mendlog_state::Epoch;
use mendlog_store::{BLOCK_SIZE, Floor};

use crate::PruneReason;
use crate::apply::{Applier, CheckpointSet};
use crate::cluster::gossip::Peers;
use crate::context::Context;

/// Room is short with less free than the reserve and so many times an epoch's log. An epoch takes
/// about one and a half times its log, and its largest merge a third more, so pruning stays an
/// epoch ahead of a full disk.
const SPARE_EPOCH_LOGS: u64 = 4;

/// What pruning depends on, apart from the checkpoints and the peers.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// How many epochs this replica sees as verified in all of its buckets, at present. Zero if it
    /// has none.
    pub verified_epochs: u32,
    /// `None` until it has been measured.
    pub free_bytes: Option<u64>,
    /// By this replica's own clock. A wrong one can only prune archived history sooner or later
    /// than was asked.
    pub time: Timestamp,
}

/// Decides when the floor rises.
pub(crate) struct Pruner {
    keep: Duration,
    /// When files were last waiting to be removed. Until room has been measured since, it may seem
    /// shorter than it is.
    removing_at: Instant,
}

impl Pruner {
    pub fn new(keep: Duration) -> Self {
        Self {
            keep,
            removing_at: Instant(0),
        }
    }

    /// The last epoch to prune, if the floor should rise.
    pub fn decide(
        &mut self,
        cx: &Context,
        applier: &Applier,
        peers: &Peers,
        conditions: Conditions,
    ) -> Option<(Epoch, PruneReason)> {
        let checkpoints = &applier.checkpoints;
        if !applier.has_removed_to_floor() {
            self.removing_at = cx.now;
        }
        let choices = [
            (self.for_age(checkpoints, conditions), PruneReason::Age),
            (
                self.for_room(cx, checkpoints, conditions),
                PruneReason::Room,
            ),
            (for_peers(cx, checkpoints, peers), PruneReason::Peers),
        ];
        let mut rising = choices
            .into_iter()
            .filter_map(|(epoch, reason)| Some((*epoch?, reason)));
        rising.find(|(epoch, _)| epoch.floor_after() > checkpoints.floor)
    }

    fn for_age<'a>(
        &self,
        checkpoints: &'a CheckpointSet,
        conditions: Conditions,
    ) -> Option<&'a Epoch> {
        let logged = checkpoints.archived_in_both();
        let safe = &checkpoints.epochs()[..logged.min(conditions.verified_epochs) as usize];
        let is_old = |epoch: &Epoch| conditions.time - epoch.end.time >= self.keep;
        safe[..safe.partition_point(is_old)].last()
    }

    /// One epoch at a time, so that no more goes than must.
    fn for_room<'a>(
        &self,
        cx: &Context,
        checkpoints: &'a CheckpointSet,
        conditions: Conditions,
    ) -> Option<&'a Epoch> {
        let oldest = safe_epochs(checkpoints, conditions.verified_epochs)
            .get(checkpoints.floor.epochs(cx.store.geometry()) as usize)?;
        let spare =
            SPARE_EPOCH_LOGS * (oldest.end.blocks - oldest.start.blocks) * BLOCK_SIZE as u64;
        let is_short = conditions.free_bytes? < cx.tuning.reserve_bytes.saturating_add(spare);
        let is_measured = cx.now - self.removing_at > cx.tuning.free_space_settle();
        let is_behind_checkpoints = checkpoints
            .previous
            .is_none_or(|previous| previous.head.blocks >= oldest.end.blocks);
        (is_short && is_measured && is_behind_checkpoints).then_some(oldest)
    }
}

/// As much of the history below the floor as may be removed from the disk at present.
pub(crate) fn removable(checkpoints: &CheckpointSet, verified_epochs: u32) -> Floor {
    let safe = safe_epochs(checkpoints, verified_epochs).last();
    safe.map_or(Floor::default(), Epoch::floor_after)
        .min(checkpoints.floor)
}

/// The epochs before the checkpoint that the committed log calls archived, and that this replica
/// sees in the buckets.
fn safe_epochs(checkpoints: &CheckpointSet, verified_epochs: u32) -> &[Epoch] {
    let logged = checkpoints.state_machine().map_or(0, |state_machine| {
        state_machine.stats().archive.archived_epochs
    });
    let safe = logged.min(verified_epochs) as usize;
    let epochs = checkpoints.epochs();
    &epochs[..safe.min(epochs.len())]
}

fn for_peers<'a>(cx: &Context, checkpoints: &'a CheckpointSet, peers: &Peers) -> Option<&'a Epoch> {
    let first_lacking = checkpoints
        .first_lacking()
        .filter(|_| peers.detector.has_majority(cx))?;
    // A peer that is catching up too has no more to give than this replica has.
    let sources = peers
        .gossip(cx)
        .filter(|(_, gossip)| gossip.checkpoints[0].is_some());
    let pruned = sources.map(|(_, gossip)| gossip.pruned_epochs).min()?;
    let archived = checkpoints.archived_epochs();
    archived[..archived.len().min(pruned as usize)]
        .last()
        .filter(|epoch| epoch.span().end > first_lacking)
}
