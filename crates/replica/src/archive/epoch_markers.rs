//! Tracks which base checkpoints one bucket holds, and which of them have been read back.
//!
//! An *epoch marker* is an object which says that a base checkpoint and all the history before it
//! have been uploaded. An epoch marker is *verified* once two different replicas have each
//! downloaded all of that data and checked it against their own hashes.
//!
//! Two readers are needed so that each block is checked by a replica that did not upload it, since
//! any replica may have. A reader's download of a log block may be the one that followed its upload.

use std::collections::BTreeMap;

use mendlog_archive::ListedEpochMarker;
use mendlog_base::{Hash, ReplicaSet};
use mendlog_replica_api::config::EPOCH_READERS;
use mendlog_replica_api::context::Context;
use mendlog_state::Epoch;

/// The epoch markers that listings of one bucket have shown. Each is identified by the number of
/// epochs that it covers.
#[derive(Default)]
pub(super) struct EpochMarkers {
    /// The epoch markers that match this replica's own base checkpoints, each with the replicas
    /// that have read it back.
    matched: BTreeMap<u32, ReplicaSet>,
    /// The epoch markers that have not been compared with this replica's base checkpoints yet,
    /// usually because it has not reached their epochs. The key is the number of epochs that the
    /// marker covers and its root hash, and the value is its readers.
    ahead: BTreeMap<(u32, Hash), ReplicaSet>,
    verified: u32,
    /// The newest of this replica's base checkpoints that a marker has matched, by its number of epochs.
    matched_base: Option<(u32, Hash)>,
    /// How many listings in a row have left out the newest verified epoch marker.
    omissions: u32,
}

impl EpochMarkers {
    /// How many different replicas must read an epoch marker back for it to count as verified.
    pub fn readers_needed(cx: &Context) -> usize {
        EPOCH_READERS.min(cx.members.voters().len())
    }

    /// Handles the result of listing the bucket's epoch markers that cover at least `from` epochs.
    /// The newest verified marker covered exactly `from` epochs when the listing began, so a
    /// listing that lacks it counts as an omission.
    pub fn on_listed(&mut self, cx: &Context, from: u32, listed: &[ListedEpochMarker]) {
        let per_epoch = cx.store.geometry().epoch_segments();
        let is_there = from == 0
            || listed
                .iter()
                .any(|marker| marker.segments / per_epoch == from);
        self.omissions = if is_there { 0 } else { self.omissions + 1 };
        for marker in listed
            .iter()
            .filter(|marker| marker.segments > 0 && marker.segments % per_epoch == 0)
        {
            self.add(marker.segments / per_epoch, marker.root, marker.readers);
        }
    }

    /// Records an epoch marker, and adds `readers` to the replicas known to have read it back.
    pub fn add(&mut self, epochs: u32, root: Hash, readers: ReplicaSet) {
        let known = self.ahead.entry((epochs, root)).or_default();
        *known = known.iter().chain(readers.iter()).collect();
    }

    /// Compares the new epoch markers with this replica's own base checkpoints. An epoch marker
    /// whose root hash differs from the local checkpoint's is ignored: it was written by a copy of
    /// the cluster, or by a replica whose state had diverged.
    pub fn match_with(&mut self, cx: &Context, own: &[Epoch]) {
        while let Some(entry) = self
            .ahead
            .first_entry()
            .filter(|entry| entry.key().0 as usize <= own.len())
        {
            let ((epochs, root), readers) = entry.remove_entry();
            if own[epochs as usize - 1].base.manifest.root != root {
                continue;
            }
            self.matched_base = self.matched_base.max(Some((epochs, root)));
            let known = self.matched.entry(epochs).or_default();
            *known = known.iter().chain(readers.iter()).collect();
            if known.len() >= Self::readers_needed(cx) {
                self.verified = self.verified.max(epochs);
            }
        }
    }

    /// Whether this replica has taken other base checkpoints from its peers since the markers were matched. The
    /// markers then say nothing of its tables. Each base's hash covers all the earlier ones.
    pub fn are_for_other_bases(&self, own: &[Epoch]) -> bool {
        self.matched_base.is_some_and(|(epochs, root)| {
            let epoch = own.get(epochs as usize - 1);
            epoch.is_some_and(|it| it.base.manifest.root != root)
        })
    }

    /// How many epochs the newest epoch marker covers, or 0 if there is none. Only markers that
    /// match this replica's own checkpoints count.
    pub fn uploaded(&self) -> u32 {
        self.before(u32::MAX)
    }

    /// How many epochs the newest verified epoch marker covers, or 0 if there is none.
    pub fn verified(&self) -> u32 {
        self.verified
    }

    /// How many listings in a row have left out the newest verified epoch marker.
    pub fn omissions(&self) -> u32 {
        self.omissions
    }

    /// Whether the bucket has a marker for an epoch that this replica's own checkpoints have not
    /// reached yet, and that covers at most `epochs` epochs.
    pub fn has_later(&self, epochs: u32) -> bool {
        self.ahead.keys().next().is_some_and(|key| key.0 <= epochs)
    }

    /// How many epochs are covered by the newest epoch marker that covers fewer than `epochs`.
    /// Returns 0 if there is no such marker.
    pub fn before(&self, epochs: u32) -> u32 {
        self.matched
            .range(..epochs)
            .next_back()
            .map_or(0, |(&epochs, _)| epochs)
    }

    /// The epoch markers that cover more than this many epochs, oldest first, with their readers.
    pub fn after(&self, epochs: u32) -> impl DoubleEndedIterator<Item = (u32, ReplicaSet)> + Clone {
        self.matched
            .range(epochs.saturating_add(1)..)
            .map(|(&epochs, &readers)| (epochs, readers))
    }
}
