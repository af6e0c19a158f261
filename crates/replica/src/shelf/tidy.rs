//! Removing the volumes that two checkpoints have left behind.
//!
//! A checkpoint that a peer is fetching stays, or that peer could be outrun by new ones for ever.

use std::io;

use mendlog_base::Instant;
use mendlog_books::index::schedule;
use mendlog_store::{FileName, Geometry, VolumeKind, VolumeName};

use super::{Shelf, lists};
use crate::Lane;
use crate::context::Context;
use crate::job::Finished;
use crate::record::Terms;

#[derive(Default)]
pub(super) struct Tidy {
    /// The number of chapters in the checkpoint that it last tidied up after.
    after: u32,
    listing: bool,
    /// When a listing that failed may be tried again.
    not_before: Instant,
    pub removing: bool,
}

impl Tidy {
    pub fn poll(&mut self, cx: &mut Context, shelf: &Shelf, recorded: Option<&Terms>) {
        if self.after != shelf.chapters()
            && !self.listing
            && !self.removing
            && is_safe(shelf, recorded)
            && cx.due(self.not_before)
        {
            self.listing = true;
            cx.run(Lane::Background, "list files", |store| Finished::Listed(store.disk().list()));
        }
    }

    pub fn on_listed(
        &mut self,
        cx: &mut Context,
        files: io::Result<Vec<FileName>>,
        shelf: &Shelf,
        recorded: Option<&Terms>,
        fetching: &[u32],
    ) {
        self.listing = false;
        if !is_safe(shelf, recorded) {
            return;
        }
        let Ok(mut files) = files else {
            self.not_before = cx.now + cx.tuning.timeout;
            return;
        };
        let geometry = cx.store.geometry();
        let is_fetched = |name| fetching.iter().any(|&chapters| is_part(name, chapters, geometry));
        files.retain(
            |&file| matches!(file, FileName::Volume(name) if is_spent(cx, shelf, name) && !is_fetched(name)),
        );
        self.after = shelf.chapters();
        self.removing = true;
        cx.run(Lane::Background, "remove files", move |store| {
            // If a removal fails, the next checkpoint is another chance.
            files.into_iter().for_each(|file| _ = store.disk().remove(file));
            Finished::Removed
        });
    }
}

/// Not until the record on the disk has stopped speaking of them.
fn is_safe(shelf: &Shelf, recorded: Option<&Terms>) -> bool {
    let agrees = |terms: &Terms| (terms.checkpoint, terms.previous) == (shelf.current, shelf.previous);
    shelf.books.is_some() && recorded.is_some_and(agrees)
}

fn is_spent(cx: &Context, shelf: &Shelf, name: VolumeName) -> bool {
    let previous = shelf.manifests.as_ref().and_then(|manifests| manifests.previous.as_ref());
    // A checkpoint that has been written, but not yet reported, may list what the books have let go.
    let may_be_listed = match name.kind {
        VolumeKind::Chapter | VolumeKind::Epoch | VolumeKind::Roster => true,
        VolumeKind::Run => {
            schedule::is_needed(&(name.first..name.end), shelf.chapters(), cx.store.geometry())
        }
        VolumeKind::Snapshot | VolumeKind::Manifest => name.end > shelf.chapters(),
    };
    // A manifest that could not be read is not known to be lost, so what it must list is kept.
    let is_previous = match previous {
        Some(manifest) => lists(manifest, name),
        None => shelf.previous.is_some_and(|it| is_part(name, it.manifest.name.end, cx.store.geometry())),
    };
    !(may_be_listed || shelf.keeps(name) || is_previous)
}

/// Whether a run, snapshot or manifest is part of the checkpoint with so many chapters.
fn is_part(name: VolumeName, chapters: u32, geometry: Geometry) -> bool {
    match name.kind {
        VolumeKind::Run => schedule::is_listed(&(name.first..name.end), chapters, geometry),
        _ => name.end == chapters,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To list its runs, for each file, would hold up the replica's loop for many seconds.
    #[test]
    fn a_peer_that_claims_to_be_fetching_billions_of_chapters_costs_no_more_than_any_other() {
        let run = VolumeName { kind: VolumeKind::Run, first: 0, end: 512 };
        let bytes = |chapters| {
            allocation_counter::measure(|| assert!(is_part(run, chapters, Geometry::STANDARD))).bytes_total
        };

        assert_eq!(bytes(u32::MAX), bytes(4000));
    }
}
