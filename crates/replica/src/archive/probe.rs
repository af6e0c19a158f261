//! The job that probes a bucket. A probe checks which ledger the bucket belongs to, claims the
//! bucket if it is unused, and lists any new epoch markers.

use std::collections::BTreeSet;

use mendlog_archive::{
    Addresses, Archive, BucketId, Fork, Identity, Incarnation, ListedEpochMarker, MetadataError,
    Origin, Outage, OutageCause, Roster,
};
use mendlog_base::{Hash, Head};
use mendlog_state::Checkpoint;
use mendlog_store::Store;

use super::succession::{self, Succession};
use crate::Founding;

/// What a probe found.
pub(super) enum Probed {
    /// The bucket has no intact identity object, or no record of this incarnation, and this replica
    /// may not write either yet.
    Unclaimed,
    Superseded(u64),
    /// See [`Succession::Undecided`].
    Undecided,
    Ours {
        id: BucketId,
        /// The field `epoch_markers` lists all the markers that cover at least this many epochs.
        from: u32,
        epoch_markers: Vec<ListedEpochMarker>,
        /// Whether the bucket's ID has changed since the last probe.
        is_new: bool,
        /// Whether the bucket has been emptied: its ID has changed, and it now holds less than it
        /// did. A new ID is not enough to show that, since the ID also changes if only the identity
        /// object was lost, or if two replicas both wrote one.
        was_emptied: bool,
        /// Whether this replica has moved, and the bucket would not record that.
        has_old_addresses: bool,
    },
}

/// What a probe does about a bucket that has no intact identity object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IfUnused {
    /// Write one.
    Claim,
    /// Nothing, because this replica's disk may be of another ledger.
    Wait,
    /// Fail, because the peers are using a bucket in its place. If this replica claimed a bare
    /// mount point, it would believe that the history is not in the archive.
    Refuse,
}

/// Why a probe failed.
pub(super) struct ProbeFailure {
    pub outage: Outage,
    /// Whether the bucket had already shown that it is this ledger's, and can be read.
    pub is_readable: bool,
}

/// What a probe's job needs.
pub(super) struct ProbeRequest {
    /// The identity object to write if the bucket has none.
    pub identity: Identity,
    pub incarnation: u64,
    /// This replica's lineage, if it is known. See [`succession`].
    pub lineage: Option<u64>,
    pub unlogged_ancestor: Option<u64>,
    pub passed_over: Vec<u64>,
    pub may_write: bool,
    /// Where this replica listens, to be recorded if it may write.
    pub addresses: Option<Addresses>,
    /// What to do if the bucket has no identity object.
    pub if_unused: IfUnused,
    /// The bucket's ID at the last probe.
    pub known: Option<BucketId>,
    /// How many epochs the newest verified epoch marker covered at the last probe.
    pub verified: u32,
    /// How many log blocks the bucket is known to have held before this probe.
    pub uploaded: u64,
    /// This replica's base checkpoints, oldest first, for finding the parent incarnation. The list
    /// is empty once the bucket's ID is known.
    pub bases: Vec<Checkpoint>,
}

impl ProbeRequest {
    /// Probes the bucket. This blocks until the bucket answers or its calls time out.
    pub fn run(self, store: &Store, archive: &Archive) -> Result<Probed, ProbeFailure> {
        let failure = |is_readable| {
            move |outage| ProbeFailure {
                outage,
                is_readable,
            }
        };
        match self.identify(archive).map_err(failure(false))? {
            // A restore would trust that geometry, and miss most of what is uploaded.
            Some(found) if found.geometry != self.identity.geometry => {
                let detail = "its mendlog-identity gives another geometry; delete that object";
                Err(failure(false)(Outage::new(OutageCause::Foreign, detail)))
            }
            Some(found) => self.survey(store, archive, found).map_err(failure(true)),
            None => Ok(Probed::Unclaimed),
        }
    }

    /// The bucket's identity, or `None` if it has none and may not be given one yet.
    fn identify(&self, archive: &Archive) -> Result<Option<Identity>, Outage> {
        if self.if_unused == IfUnused::Claim {
            return self.identity.claim(archive.bucket()).map(Some);
        }
        match MetadataError::allow_lost(Identity::read(archive.bucket()))? {
            Some(found) => found.require(self.identity.ledger).map(Some),
            None if self.if_unused == IfUnused::Wait => Ok(None),
            None => Err(Outage::new(
                OutageCause::Unshared,
                "it is empty here, and the other replicas are using a store that is not",
            )),
        }
    }

    /// Lists what is new in a bucket that has the identity `found`.
    fn survey(&self, store: &Store, archive: &Archive, found: Identity) -> Result<Probed, Outage> {
        let is_new = self.known != Some(found.bucket);
        if is_new {
            archive.clear_cache();
        }
        let roster = Roster::read_for(archive)?;
        let founding = Founding {
            ledger: found.ledger,
            incarnation: self.incarnation,
        };
        match succession::check(
            archive,
            &roster,
            founding,
            self.lineage,
            self.unlogged_ancestor,
            &self.passed_over,
            self.may_write,
        )? {
            Succession::Current => {}
            Succession::Superseded(by) => return Ok(Probed::Superseded(by)),
            Succession::Undecided => return Ok(Probed::Undecided),
        }
        let listed = roster.incarnations();
        let ours = listed
            .iter()
            .find(|it| (it.ledger, it.incarnation) == (found.ledger, self.incarnation));
        let has_origin = !self.may_write || self.incarnation == 0 || archive.mend_origin()?;
        match ours.filter(|_| has_origin) {
            None if self.may_write => {
                let parent = self.find_parent(archive, &listed)?;
                let identity = found.clone();
                archive.put_origin(Origin { parent, identity })?;
            }
            None if is_new => return Ok(Probed::Unclaimed),
            _ => {}
        }
        let mut has_old_addresses = false;
        if let Some(addresses) = &self.addresses
            && self.may_write
            && !founding.is_rehearsal()
            && roster.record_addresses(archive, addresses).is_err()
        {
            // A bucket that refuses writes can still be read. The next probe tries again.
            has_old_addresses = roster.has_moved(archive, addresses).unwrap_or(true);
        }
        let from = if is_new { 0 } else { self.verified };
        let first = from.saturating_mul(found.geometry.epoch_segments());
        let epoch_markers = archive.epoch_markers(first)?;
        let marked = epoch_markers.last().map_or(0, |marker| marker.segments);
        let was_emptied = is_new
            && (marked / found.geometry.epoch_segments() < self.verified
                || self.uploaded > 0
                    && listed_log_end(store, archive, &epoch_markers)? < self.uploaded);
        Ok(Probed::Ours {
            id: found.bucket,
            from,
            epoch_markers,
            is_new,
            was_emptied,
            has_old_addresses,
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

/// How far the bucket's log seems to go, by listing it from the newest epoch marker on, or from this
/// replica's prune floor if that is later. No hash is compared, so this is good only for a log line.
fn listed_log_end(
    store: &Store,
    archive: &Archive,
    epoch_markers: &[ListedEpochMarker],
) -> Result<u64, Outage> {
    let uploaded = match epoch_markers
        .last()
        .map(|marker| archive.read_epoch_marker(marker))
    {
        Some(Ok(marker)) => marker.head,
        Some(Err(MetadataError::Unavailable(outage))) => return Err(outage),
        _ => Head::GENESIS,
    };
    archive.log_end(uploaded.blocks.max(store.floor().blocks))
}
