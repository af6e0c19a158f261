//! Writes, lists and reads the markers of archived epochs.

use mendlog_base::{Hash, ReplicaId, ReplicaSet};

use super::Archive;
use crate::bucket::list_all;
use crate::key::{EpochKey, Prefix};
use crate::metadata::{self, MetadataError};
use crate::{EpochMarker, Outage};

/// An [`EpochMarker`] as a listing shows it: what can be learned from the epoch marker's key and
/// from the keys of its read-back statements, without reading any object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedEpochMarker {
    /// The incarnation that wrote the epoch marker.
    pub incarnation: u64,
    /// How many segments the uploaded checkpoint covers.
    pub segments: u32,
    /// The root hash of the checkpoint's manifest.
    pub root: Hash,
    /// The replicas that have read the uploaded history back from this bucket.
    pub readers: ReplicaSet,
}

impl Archive {
    /// Writes an epoch marker. The caller must have uploaded the checkpoint and all the history
    /// before it.
    pub fn put_epoch_marker(&self, marker: EpochMarker) -> Result<(), Outage> {
        metadata::write(self.bucket(), &self.epoch_key(marker, None), &marker).map(drop)
    }

    /// Writes a read-back statement. The statement records that `reader` has downloaded and
    /// verified everything that `marker` covers, except the parts already covered by an earlier
    /// verified epoch marker.
    pub fn put_read_back(&self, marker: EpochMarker, reader: ReplicaId) -> Result<(), Outage> {
        metadata::write(
            self.bucket(),
            &self.epoch_key(marker, Some(reader)),
            &marker,
        )
        .map(drop)
    }

    fn epoch_key(&self, marker: EpochMarker, reader: Option<ReplicaId>) -> String {
        self.prefix.epoch(EpochKey {
            count: marker.manifest.name.end,
            root: marker.manifest.root,
            reader,
        })
    }

    /// The epoch markers that cover at least `from` segments, oldest first. They include this
    /// incarnation's own epoch markers, and its ancestors' epoch markers for the history that this
    /// incarnation shares with them.
    pub fn epoch_markers(&self, from: u32) -> Result<Vec<ListedEpochMarker>, Outage> {
        let mut epoch_markers: Vec<ListedEpochMarker> = Vec::new();
        for ancestor in self.ancestry()? {
            let mut listed = self.listed_epoch_markers(ancestor.prefix, from)?;
            while ancestor.prefix != self.prefix
                && let Some(last) = listed.last()
            {
                match self.read_epoch_marker(last) {
                    Ok(marker) if marker.head.blocks <= ancestor.shared_blocks => break,
                    Err(MetadataError::Unavailable(outage)) => return Err(outage),
                    _ => listed.pop(),
                };
            }
            epoch_markers.extend(listed);
        }
        epoch_markers.sort_by_key(|marker| marker.segments);
        Ok(epoch_markers)
    }

    /// The epoch markers under one incarnation's `prefix` that cover at least `from` segments, with
    /// their readers.
    pub(super) fn listed_epoch_markers(
        &self,
        prefix: Prefix,
        from: u32,
    ) -> Result<Vec<ListedEpochMarker>, Outage> {
        let mut epoch_markers: Vec<ListedEpochMarker> = Vec::new();
        let keys = list_all(self.bucket(), &prefix.epochs(), &prefix.epochs_from(from))?;
        for EpochKey {
            count: segments,
            root,
            reader,
        } in keys.iter().filter_map(|key| EpochKey::parse(key))
        {
            // An epoch marker's key sorts just before the keys of its read-back statements, so a
            // statement belongs to the last epoch marker seen.
            let marker = epoch_markers
                .last_mut()
                .filter(|marker| (marker.segments, marker.root) == (segments, root));
            match (reader, marker) {
                (Some(reader), Some(marker)) => marker.readers = marker.readers.with(reader),
                (Some(_), None) => {}
                (None, _) => {
                    let incarnation = prefix.incarnation;
                    epoch_markers.push(ListedEpochMarker {
                        incarnation,
                        segments,
                        root,
                        readers: ReplicaSet::NONE,
                    });
                }
            }
        }
        Ok(epoch_markers)
    }

    /// Reads a listed epoch marker. Each read-back statement holds a copy of the epoch marker,
    /// which is used if the epoch marker itself is damaged or absent.
    pub fn read_epoch_marker(
        &self,
        listed: &ListedEpochMarker,
    ) -> Result<EpochMarker, MetadataError> {
        let prefix = Prefix {
            incarnation: listed.incarnation,
            ..self.prefix
        };
        for reader in [None].into_iter().chain(listed.readers.iter().map(Some)) {
            let key = prefix.epoch(EpochKey {
                count: listed.segments,
                root: listed.root,
                reader,
            });
            match metadata::read::<EpochMarker>(self.bucket(), &key) {
                Ok(marker)
                    if (marker.manifest.name.end, marker.manifest.root)
                        == (listed.segments, listed.root) =>
                {
                    return Ok(marker);
                }
                Err(MetadataError::Unavailable(outage)) => return Err(outage.into()),
                _ => {}
            }
        }
        Err(MetadataError::Damaged)
    }
}
