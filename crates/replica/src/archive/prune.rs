//! Decides how much archived history this replica deletes from its own disk.
//!
//! There are two separate decisions. The first is to raise the *prune floor*, which is kept in the
//! superblock. The replica no longer repairs, scrubs or fetches history below the floor. The second
//! is to *remove* the files below the floor. That happens only once the superblock is durable, and
//! only while this replica itself sees the files' epochs verified in every bucket, and has just
//! [checked them again](super::removal). So a peer's report alone never causes a file to be deleted.
//!
//! The floor rises past an epoch only after a log entry has marked the epoch as archived, and then
//! for one of three reasons:
//!
//! | Condition | [`PruneReason`] |
//! |---|---|
//! | The buckets have the epoch, both local checkpoints record it as archived, and it is older than `--keep` | `Age` |
//! | The buckets have the epoch, both local checkpoints are past it, and the disk is short of room | `Room` |
//! | This replica lacks some of the epoch, and every peer has pruned it | `Peers` |
//!
//! It also rises past an entry that is lost everywhere, once the operator has accepted that.
//!
//! Nothing is pruned while a bucket is down, since that could leave one copy. So a disk is short of room
//! well before it is full: once it could not take the growth of `--outage-room`.
//!
//! `Room` does not wait for the checkpoints to record the epoch as archived, since a replica with a
//! full disk makes no more checkpoints. `Peers` lets a replica that is empty or far behind finish
//! catching up without the archive.

use std::time::Duration;

use mendlog_base::{Instant, Timestamp};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::context::Context;
use mendlog_state::Epoch;
use mendlog_store::{BLOCK_SIZE, PruneFloor};

use crate::PruneReason;
use crate::apply::{Applier, CheckpointSet};

/// How many times the size of its log an epoch takes. With its tables that is about 1.5, and its largest
/// compaction temporarily needs a third more.
const ROOM_PER_LOG_BYTE: u64 = 2;

/// The growth during an outage is forecast from this much of the past, so that a quiet night or
/// weekend does not lower it.
const FORECAST_FROM: Duration = Duration::from_secs(7 * 24 * 3600);

/// What pruning depends on, apart from the checkpoints and the peers.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// How many epochs this replica currently sees as verified in all of its buckets. It is zero if
    /// no bucket is configured.
    pub verified_epochs: u32,
    /// How many epochs have just been [checked again](super::removal), or are already gone.
    pub rechecked_epochs: u32,
    /// The disk's free space, or `None` until it has been measured.
    pub free_bytes: Option<u64>,
    /// The time by this replica's own clock. A wrong clock is safe here: it only makes archived
    /// history be pruned earlier or later than `--keep` asks.
    pub time: Timestamp,
}

/// Decides when the prune floor rises.
pub(crate) struct Pruner {
    keep: Duration,
    /// The last time at which pruned files were still waiting to be deleted. Free space measured
    /// before this time does not include those files' space, so it must not trigger more pruning.
    removing_at: Instant,
    /// The last epoch that is old enough to be pruned, or whose room is needed.
    wanted: Option<Epoch>,
    /// How many epochs had ended when the [busiest span](busiest_span) was last sought, and its log blocks.
    forecast: (usize, u64),
}

impl Pruner {
    /// Creates a pruner that keeps archived history on the local disk for `keep`.
    pub fn new(keep: Duration) -> Self {
        Self {
            keep,
            removing_at: Instant(0),
            wanted: None,
            forecast: (0, 0),
        }
    }

    /// Whether the next epoch is old enough, or its room is needed, so that it should be rechecked.
    pub fn would_prune(&self, checkpoints: &CheckpointSet) -> bool {
        self.wanted
            .is_some_and(|epoch| epoch.floor_after() > checkpoints.floor)
    }

    /// Returns the last epoch to prune and the reason, if the prune floor should rise.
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
        let epochs = checkpoints.epochs();
        if self.forecast.0 != epochs.len() {
            self.forecast = (epochs.len(), busiest_span(epochs, cx.tuning.outage_room));
        }
        let for_age = self.for_age(checkpoints, conditions);
        let for_room = self.for_room(cx, checkpoints, conditions);
        let wanted = for_age.into_iter().chain(for_room);
        self.wanted = wanted.max_by_key(|epoch| epoch.number).copied();
        let rechecked = |epoch: &Epoch| {
            let last = conditions.rechecked_epochs.checked_sub(1)?;
            checkpoints.epochs().get(epoch.number.min(last) as usize)
        };
        let choices = [
            (for_age.and_then(rechecked), PruneReason::Age),
            (for_room.and_then(rechecked), PruneReason::Room),
            (
                epoch_pruned_by_all_peers(cx, checkpoints, peers),
                PruneReason::Peers,
            ),
        ];
        let mut rising = choices
            .into_iter()
            .filter_map(|(epoch, reason)| Some((*epoch?, reason)));
        rising.find(|(epoch, _)| epoch.floor_after() > checkpoints.floor)
    }

    /// The newest epoch that is older than `--keep`, verified in the buckets, and marked as
    /// archived in both local checkpoints.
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

    /// The epoch to prune for lack of room, if any. Only one is pruned at a time, so that no more
    /// is deleted than necessary.
    fn for_room<'a>(
        &self,
        cx: &Context,
        checkpoints: &'a CheckpointSet,
        conditions: Conditions,
    ) -> Option<&'a Epoch> {
        let oldest = safe_epochs(checkpoints, conditions.verified_epochs)
            .get(checkpoints.floor.epochs(cx.store.geometry()) as usize)?;
        // The epoch under way needs room too, and pruning starts at least one more before the disk fills.
        let epoch_blocks = oldest.end.blocks - oldest.start.blocks;
        let growth = epoch_blocks + epoch_blocks.max(self.forecast.1);
        let spare = growth * ROOM_PER_LOG_BYTE * BLOCK_SIZE as u64;
        let is_short = conditions.free_bytes? < cx.tuning.reserve_bytes.saturating_add(spare);
        let is_measured = cx.now - self.removing_at > cx.tuning.free_space_settle();
        let is_behind_checkpoints = checkpoints
            .previous
            .is_none_or(|previous| previous.head.blocks >= oldest.end.blocks);
        (is_short && is_measured && is_behind_checkpoints).then_some(oldest)
    }
}

/// The most log blocks in any recent epochs that all ended within less than `span` of one another.
fn busiest_span(epochs: &[Epoch], span: Duration) -> u64 {
    let ended_since = |last: &Epoch, span: Duration| {
        epochs.partition_point(|it| it.end.time + span <= last.end.time)
    };
    let Some(newest) = epochs.last() else {
        return 0;
    };
    let span = span.min(FORECAST_FROM);
    let blocks_up_to = |last: &Epoch| {
        let first = epochs.get(ended_since(last, span))?;
        last.end.blocks.checked_sub(first.start.blocks)
    };
    let recent = &epochs[ended_since(newest, FORECAST_FROM)..];
    recent.iter().filter_map(blocks_up_to).max().unwrap_or(0)
}

/// The boundary below which history may be deleted now: the lower of the prune floor and the end of
/// the last epoch that this replica sees safely archived.
pub(crate) fn removable(checkpoints: &CheckpointSet, verified_epochs: u32) -> PruneFloor {
    let safe = safe_epochs(checkpoints, verified_epochs).last();
    safe.map_or(PruneFloor::default(), Epoch::floor_after)
        .min(checkpoints.floor)
}

/// The epochs that are safe to delete: they end before the checkpoint, the committed log marks them
/// as archived, and this replica sees them verified in the buckets.
fn safe_epochs(checkpoints: &CheckpointSet, verified_epochs: u32) -> &[Epoch] {
    let logged = checkpoints.state_machine().map_or(0, |state_machine| {
        state_machine.stats().archive.archived_epochs
    });
    let logged = logged.max(checkpoints.archived_at_primary);
    let safe = logged.min(verified_epochs) as usize;
    let epochs = checkpoints.epochs();
    &epochs[..safe.min(epochs.len())]
}

/// The newest archived epoch that every reachable peer has pruned, if this replica still lacks a
/// segment up to that epoch's end. No peer can supply such a segment, so this replica prunes it
/// too.
fn epoch_pruned_by_all_peers<'a>(
    cx: &Context,
    checkpoints: &'a CheckpointSet,
    peers: &Peers,
) -> Option<&'a Epoch> {
    let first_lacking = checkpoints
        .first_lacking()
        .filter(|_| peers.detector.has_majority(cx))?;
    // Skip peers without a complete checkpoint: they cannot supply the segments that this replica
    // lacks.
    let sources = peers
        .gossip(cx)
        .filter(|(_, gossip)| gossip.checkpoints[0].is_some());
    let pruned = sources.map(|(_, gossip)| gossip.pruned_epochs).min()?;
    let archived = checkpoints.archived_epochs();
    archived[..archived.len().min(pruned as usize)]
        .last()
        .filter(|epoch| epoch.span().end > first_lacking)
}
