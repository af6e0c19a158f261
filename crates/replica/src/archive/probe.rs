//! The job that probes a bucket. A probe checks which ledger the bucket belongs to, claims the
//! bucket if it is unused, and lists any new epoch markers.

use std::collections::BTreeSet;
use std::ops::Range;

use mendlog_archive::{
    Archive, BucketId, Fork, Identity, Incarnation, ListedEpochMarker, MetadataError, Origin,
    Outage, Roster,
};
use mendlog_base::{Hash, Head};
use mendlog_state::Checkpoint;
use mendlog_store::{Address, LogBlock, Store};

use super::succession::{self, Standing};
use crate::Founding;
use crate::message::LogEnd;

/// What a probe found.
pub(super) enum Probed {
    /// The bucket has no intact identity object, or no record of this incarnation, and this replica
    /// may not write either yet.
    Unclaimed,
    Superseded(u64),
    /// See [`Standing::Undecided`].
    Undecided,
    Ours {
        id: BucketId,
        /// The field `epoch_markers` lists only the markers that cover at least this many epochs.
        from: u32,
        epoch_markers: Vec<ListedEpochMarker>,
        /// How far the bucket's log goes. It is looked up only if the bucket's ID has changed since
        /// the last probe.
        log_end: Option<LogEnd>,
        /// Whether the bucket has been emptied: its ID has changed, and it now holds less than it
        /// did. A new ID is not enough to show that, since the ID also changes if only the identity
        /// object was lost, or if two replicas both wrote one.
        was_emptied: bool,
        /// Log blocks that were uploaded earlier but must be checked again. The range starts at the
        /// first block that is missing from the bucket's listing.
        unlisted: Option<Range<u64>>,
    },
}

/// What a probe's job needs.
pub(super) struct ProbeRequest {
    /// The identity object to write if the bucket has none.
    pub identity: Identity,
    pub incarnation: u64,
    /// This replica's lineage, if it is known. See [`succession`].
    pub lineage: Option<u64>,
    pub may_write: bool,
    /// The bucket's ID at the last probe.
    pub known: Option<BucketId>,
    /// How many epochs the newest verified epoch marker covered at the last probe.
    pub verified: u32,
    /// How many log blocks the bucket is known to have held before this probe.
    pub uploaded: u64,
    /// Log blocks that were uploaded earlier. The probe checks that the bucket still lists them.
    pub relist: Option<Range<u64>>,
    /// This replica's base checkpoints, oldest first, for finding the parent incarnation. The list
    /// is empty once the bucket's ID is known.
    pub bases: Vec<Checkpoint>,
}

impl ProbeRequest {
    /// Probes the bucket. This blocks until the bucket answers or its calls time out.
    pub fn run(self, store: &Store, archive: &Archive) -> Result<Probed, Outage> {
        let bucket = archive.bucket();
        let found = if self.may_write {
            self.identity.claim(bucket)?
        } else {
            match Identity::read(bucket) {
                Err(MetadataError::Absent | MetadataError::Damaged) => {
                    return Ok(Probed::Unclaimed);
                }
                other => other?.require(self.identity.ledger)?,
            }
        };
        let is_new = self.known != Some(found.bucket);
        if is_new {
            archive.clear_cache();
        }
        let roster = Roster::read(bucket)?;
        let founding = Founding {
            ledger: found.ledger,
            incarnation: self.incarnation,
        };
        match succession::check(archive, &roster, founding, self.lineage, self.may_write)? {
            Standing::Current => {}
            Standing::Superseded(by) => return Ok(Probed::Superseded(by)),
            Standing::Undecided => return Ok(Probed::Undecided),
        }
        let listed = roster.incarnations();
        let ours = listed
            .iter()
            .find(|it| (it.ledger, it.incarnation) == (found.ledger, self.incarnation));
        match ours {
            None if self.may_write => {
                let parent = self.find_parent(archive, &listed)?;
                let identity = found.clone();
                archive.put_origin(Origin { parent, identity })?;
            }
            None if is_new => return Ok(Probed::Unclaimed),
            _ => {}
        }
        let from = if is_new { 0 } else { self.verified };
        let epoch_markers =
            archive.epoch_markers(from.saturating_mul(found.geometry.epoch_segments()))?;
        let log_end = if is_new {
            Some(find_log_end(store, archive, &epoch_markers)?)
        } else {
            None
        };
        let marked = epoch_markers.last().map_or(0, |marker| marker.segments);
        let was_emptied = log_end.is_some_and(|end| {
            end.blocks < self.uploaded || marked / found.geometry.epoch_segments() < self.verified
        });
        let unlisted = match self.relist.filter(|_| !is_new) {
            Some(blocks) => {
                Some(archive.log_end(blocks.start)?..blocks.end).filter(|it| !it.is_empty())
            }
            None => None,
        };
        Ok(Probed::Ours {
            id: found.bucket,
            from,
            epoch_markers,
            log_end,
            was_emptied,
            unlisted,
        })
    }

    /// Finds where this incarnation forked from an earlier one: the newest epoch marker of any
    /// earlier incarnation that matches one of this replica's base checkpoints.
    ///
    /// `mendlog recover` starts a new incarnation without touching the archive. Recording the
    /// parent lets the new incarnation inherit the archived history. Otherwise all of that history
    /// would have to be uploaded again before any more could be pruned.
    fn find_parent(
        &self,
        archive: &Archive,
        listed: &[Incarnation],
    ) -> Result<Option<Fork>, Outage> {
        let mut best: Option<Fork> = None;
        let earlier = listed
            .iter()
            .filter(|it| it.ledger == self.identity.ledger && it.incarnation < self.incarnation);
        for &Incarnation { incarnation, .. } in earlier {
            let epoch_markers = archive.for_incarnation(incarnation).epoch_markers(0)?;
            let roots: BTreeSet<Hash> = epoch_markers.iter().map(|marker| marker.root).collect();
            let shared = self
                .bases
                .iter()
                .rfind(|base| roots.contains(&base.manifest.root));
            if let Some(base) =
                shared.filter(|base| best.is_none_or(|best| best.head.blocks <= base.head.blocks))
            {
                best = Some(Fork {
                    incarnation,
                    head: base.head,
                });
            }
        }
        Ok(best)
    }
}

/// Finds where the bucket's log ends, by listing it from the newest epoch marker on, or from this
/// replica's prune floor if that is later.
fn find_log_end(
    store: &Store,
    archive: &Archive,
    epoch_markers: &[ListedEpochMarker],
) -> Result<LogEnd, Outage> {
    let uploaded = match epoch_markers
        .last()
        .map(|marker| archive.read_epoch_marker(marker))
    {
        Some(Ok(marker)) => marker.head,
        Some(Err(MetadataError::Unavailable(outage))) => return Err(outage),
        _ => Head::GENESIS,
    };
    let blocks = archive.log_end(uploaded.blocks.max(store.floor().blocks))?;
    // Read these local blocks without verifying their hashes. They supply only the position and
    // time that the status reports.
    let own = |index| {
        store
            .survey(Address::Log(index), 1)
            .remove(0)
            .ok()
            .and_then(LogBlock::parse)
    };
    let last = blocks
        .checked_sub(1)
        .and_then(own)
        .map_or(uploaded, |block| block.head());
    let time = own(blocks).map_or(last.time, |block| block.stamp().time);
    Ok(LogEnd {
        blocks,
        position: last.position,
        time,
    })
}
