//! Finds a base checkpoint to replay from, for a replica that has pruned and has lost its manifests.
//!
//! Only a manifest lists the base checkpoints, but each epoch marker in a bucket names one. A copy
//! of the cluster may have written the marker. So it counts only if the replica's own log, followed
//! back by its hashes, passes through the marker's head.

use mendlog_archive::{Archive, MetadataError, Miss, Outage, OutageCause};
use mendlog_base::Instant;
use mendlog_datadir::walk::{last_block, walk_back};
use mendlog_replica_api::config::{BASE_SEARCH_ATTEMPTS, BUCKET_PROBE_PERIOD};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_state::{Checkpoint, Manifest};
use mendlog_store::{Address, BlockRef, Damage, Flaw, Store};

use super::{ArchiveJob, JobResult};
use crate::Lane;
use crate::apply::BaseSearch;

/// Why a search has no result yet.
pub(super) struct Failure {
    miss: Miss,
    /// A block of the replica's own log that stopped the search, since no bucket supplied it either.
    damage: Option<Damage>,
}

impl<T: Into<Miss>> From<T> for Failure {
    fn from(miss: T) -> Self {
        Self {
            miss: miss.into(),
            damage: None,
        }
    }
}

/// Runs one search at a time, and keeps the last result.
#[derive(Default)]
pub(super) struct BaseFinder {
    is_running: bool,
    retry_at: Instant,
    /// How many attempts since the last result have found objects missing.
    misses: u32,
    found: Option<(BaseSearch, Option<Checkpoint>)>,
}

impl BaseFinder {
    /// Starts `search` if it is due, and returns the last result. `store` must fall back to the
    /// buckets for blocks that are not on the disk.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        search: BaseSearch,
        archives: Vec<Archive>,
        store: &Store,
    ) -> Option<(BaseSearch, Option<Checkpoint>)> {
        let has_ended = self.found.is_some_and(|it| it.0 == search);
        if !has_ended && !self.is_running && cx.now >= self.retry_at {
            self.is_running = true;
            let store = store.clone();
            cx.run(Lane::Archive, "find base checkpoint", move |_| {
                let result = JobResult::Base(search, find(&store, &archives, search));
                Finished::Archive(Payload::new(ArchiveJob(result)))
            });
        }
        self.found
    }

    /// Records the result of a search. One that met an outage is made again later. So is one that
    /// found objects missing, a few times, since a bucket may say that wrongly.
    ///
    /// Returns the damage that stopped the search, which must be repaired. Nothing else may read that
    /// block while there is no manifest, and only a repair asks the peers or splices it.
    pub fn on_finished(
        &mut self,
        cx: &Context,
        search: BaseSearch,
        result: Result<Option<Checkpoint>, Failure>,
    ) -> Option<Damage> {
        self.is_running = false;
        let damage = result.as_ref().err().and_then(|it| it.damage);
        let result = result.map_err(|it| it.miss);
        self.misses += u32::from(result == Err(Miss::Missing));
        if result.is_ok() || self.misses >= BASE_SEARCH_ATTEMPTS {
            self.misses = 0;
            self.found = Some((search, result.unwrap_or(None)));
        } else {
            self.retry_at = cx.now + BUCKET_PROBE_PERIOD;
        }
        damage
    }
}

/// The newest base checkpoint that is within the search's limit, and is on the replica's own log.
fn find(
    store: &Store,
    archives: &[Archive],
    search: BaseSearch,
) -> Result<Option<Checkpoint>, Failure> {
    let mut markers = Vec::new();
    let mut outage = None;
    for archive in archives {
        match archive.epoch_markers(0) {
            Ok(listed) => markers.extend(listed.into_iter().map(|it| (it, archive))),
            Err(error) => outage = Some(error),
        }
    }
    // One bucket that has the history is enough. There was a marker, or nothing had been pruned.
    if markers.is_empty() {
        return Err(outage.map_or(Miss::Missing, Miss::Unavailable).into());
    }
    markers.retain(|(it, _)| it.segments < search.limit);
    markers.sort_by_key(|(it, _)| it.segments);
    let mut own = last_block(search.descendant);
    // If a marker or its manifest cannot be read, the bucket may be saying that wrongly.
    let mut if_none = Ok::<_, Miss>(None);
    for (listed, archive) in markers.into_iter().rev() {
        let Some(marker) = MetadataError::allow_lost(archive.read_epoch_marker(&listed))? else {
            if_none = Err(Miss::Missing);
            continue;
        };
        let theirs = last_block(marker.head);
        own = follow_back(store, own, theirs.address.index())?;
        if own != theirs {
            continue;
        }
        let base = Checkpoint {
            head: marker.head,
            manifest: marker.manifest,
        };
        match Manifest::read_listing(store, base) {
            Err(damage) if damage.flaw == Flaw::Absent => if_none = Err(Miss::Missing),
            _ => return Ok(Some(base)),
        }
    }
    Ok(if_none?)
}

/// Follows the log back from the block `name`, and returns the name of its block at `index`. If that
/// is not before `name`, it returns `name`.
fn follow_back(store: &Store, mut name: BlockRef, index: u64) -> Result<BlockRef, Failure> {
    while let Some(count @ 1..) = name.address.index().checked_sub(index) {
        let walked = walk_back(store, name, count, drop);
        name = walked.next;
        if let Some(damage) = walked.damage() {
            let fetched = store.read_all(&[name]).map_err(|it| Failure {
                miss: match it.flaw {
                    Flaw::Unreachable => {
                        Outage::new(OutageCause::Unreachable, "it does not answer").into()
                    }
                    _ => Miss::Missing,
                },
                damage: Some(damage),
            })?;
            name = BlockRef {
                address: Address::Log(name.address.index() - 1),
                hash: fetched[0].parent(),
            };
        }
    }
    Ok(name)
}
