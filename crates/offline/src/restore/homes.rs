//! Finds the disks that their members have left, by the stores' records of moves.
//!
//! Such a disk says nothing of what its member has acknowledged since, so it is no witness.

use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, Homes};
use mendlog_datadir::note::{self, HomesNote};
use mendlog_store::NoteKind;

use super::{RestoreError, Survey};

/// Where a store last saw the disk's member, if the disk has no note of that stay. A saved survey
/// carries no such note, and is no witness anyway.
pub(super) fn unknown_to(
    survey: &Survey,
    buckets: &[Arc<dyn Bucket>],
) -> Result<Option<String>, RestoreError> {
    let founding = survey.evidence.metadata.founding();
    let Some(founding) = founding.filter(|_| !survey.is_saved) else {
        return Ok(None);
    };
    let notes = note::Notes::load(&*survey.disk, survey.owner())?;
    let (_, noted) = note::read::<HomesNote>(&notes, survey.owner(), NoteKind::Homes);
    let noted = noted.filter(|it| it.incarnation == founding.incarnation);
    let noted = noted.unwrap_or_default();
    for bucket in buckets.iter().cloned() {
        let geometry = survey.cluster().geometry;
        let archive = Archive::new(bucket, founding.ledger, founding.incarnation, geometry);
        match Homes::list(&archive)?.latest(survey.replica().0)? {
            (_, Some(home)) if !noted.homes.contains(&home) => {
                return Ok(Some(home.place.addresses.peer));
            }
            (number @ 1.., None) if noted.held.iter().all(|it| it.1 != number) => {
                return Ok(Some("an address whose record is damaged".into()));
            }
            _ => {}
        }
    }
    Ok(None)
}
