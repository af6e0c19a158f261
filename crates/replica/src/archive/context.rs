//! The archiver's view of the rest of the replica, and of the blocks that it can read.

use std::sync::Arc;

use mendlog_archive::Reader;
use mendlog_base::{Head, ReplicaId, Timestamp};
use mendlog_cluster::gossip::Peers;
use mendlog_ledger::StoreSet;
use mendlog_replica_api::context::Context;
use mendlog_replication::log::Log;
use mendlog_state::{ArchiveMarks, Epoch};
use mendlog_store::Store;

use crate::apply::CheckpointSet;

/// What the archiver needs to know of the rest of the replica.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaContext<'a> {
    pub log: &'a Log,
    pub checkpoints: &'a CheckpointSet,
    pub peers: &'a Peers,
    pub primary: Option<ReplicaId>,
    /// The time on this replica's own clock.
    pub wall: Timestamp,
    /// Whether this replica counts in quorums, its log has been shown not to have forked from the
    /// cluster's, and its view is cleared to serve. Until then, it writes nothing to a bucket.
    pub is_trusted: bool,
    /// Whether it has also applied all that was committed when it became trusted. The archiver sets this.
    pub is_up_to_date: bool,
    /// Whether the log holds everything that was committed before the present view.
    pub has_whole_log: bool,
    /// Whether this incarnation was made by a recovery that may have given up entries.
    pub follows_lossy_recovery: bool,
    /// The archived epoch, if any, with an entry that is not pruned, and of which no copy can be found.
    pub epoch_of_local_loss: Option<u32>,
    /// How far the log has been applied, if the state machine is loaded.
    pub applied: Option<Head>,
    /// The log that the present view started from, until the view is cleared to serve.
    pub uncleared_start: Option<Head>,
    /// Whether enough of that log has been applied to compare the buckets with it.
    pub can_judge_start: bool,
    /// Whether the prune floor would rise, if the next epoch had been rechecked.
    pub would_prune: bool,
    /// Whether the cluster would serve as it should with this replica's state machine closed.
    pub can_be_spared: bool,
    /// Whether this replica is so short of processor time that its peers should do the uploads.
    pub is_shedding: bool,
    /// The rate limit for passes and for uploading a backlog, in bytes a second. There is no limit
    /// (`None`) while there is no client traffic.
    pub rate: Option<f64>,
    /// Whether the log needs the local disk, so that passes should read little of it at once.
    pub is_disk_strained: bool,
}

impl<'a> ReplicaContext<'a> {
    pub(super) fn epochs(&self) -> &'a [Epoch] {
        self.checkpoints.epochs()
    }

    /// Whether the log is near enough to the commit point for this replica to take a turn at uploading it.
    /// One that `has_turn` keeps it through a longer lag, since each change of turn duplicates uploads.
    pub(super) fn has_newest_blocks(&self, cx: &Context, has_turn: bool) -> bool {
        let lag = (self.log.heard_commit().blocks).saturating_sub(self.log.commit().blocks);
        lag <= cx.tuning.window_blocks / if has_turn { 1 } else { 16 }
    }

    pub(super) fn marks(&self) -> ArchiveMarks {
        marks(self.checkpoints)
    }

    /// The stores that the applied log records, or else the newest checkpoint.
    pub(super) fn stores(&self) -> Arc<StoreSet> {
        let applied = self.checkpoints.state_machine().map(|it| it.stores());
        applied
            .or_else(|| Some(self.checkpoints.manifest()?.stores.clone()))
            .unwrap_or_default()
    }
}

/// The archive's state according to the applied log: how many epochs are marked as archived, and
/// for how many the operator has accepted losses.
pub(super) fn marks(checkpoints: &CheckpointSet) -> ArchiveMarks {
    let applied = checkpoints.state_machine().map(|it| it.stats().archive);
    applied
        .or(checkpoints.manifest().map(|manifest| manifest.archive))
        .unwrap_or_default()
}

/// The sources from which archive passes read the blocks that they upload.
pub(super) struct Sources {
    pub reader: Arc<Reader>,
    /// A store that reads from the local disk, and falls back to the buckets.
    pub store: Store,
}
