//! Finds the disks that their members have left, by the stores' records of moves.
//!
//! Such a disk says nothing of what its member has acknowledged since, so it is no witness.

use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, Home, Homes};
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
    let Some(founding) = founding.filter(|_| !survey.is_saved()) else {
        return Ok(None);
    };
    let notes = note::Notes::load(&*survey.disk, survey.owner())?;
    let (_, noted) = note::read::<HomesNote>(&notes, survey.owner(), NoteKind::Homes);
    let noted = noted.filter(|it| it.incarnation == founding.incarnation);
    let noted = noted.unwrap_or_default();
    let member = survey.replica().0;
    let geometry = survey.cluster().geometry;
    let open = |bucket| Archive::new(bucket, founding.ledger, founding.incarnation, geometry);
    let archives = Vec::from_iter(buckets.iter().cloned().map(open));
    let stores = archives
        .iter()
        .map(Homes::list)
        .collect::<Result<Vec<_>, _>>()?;
    // A store that was dropped or down has missed moves. Another may show that its latest record came
    // before this disk's stay.
    let is_outdated = |home: &Home| {
        for store in &stores {
            let latest = store.latest(member)?.1;
            if latest.is_some_and(|it| noted.homes.contains(&it)) && store.has_left(member, home)? {
                return Ok(true);
            }
        }
        Ok::<_, RestoreError>(false)
    };
    for store in &stores {
        match store.latest(member)? {
            (_, Some(home)) if !noted.homes.contains(&home) && !is_outdated(&home)? => {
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
