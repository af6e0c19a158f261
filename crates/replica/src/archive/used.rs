//! Remembers which stores this replica has used, for as long as the log cannot record them.
//!
//! Below level 4, a cold start would otherwise know only the stores in its settings. Old disks that
//! were started without the one store that shows them to be old would then serve.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::BucketId;
use mendlog_base::Level;
use mendlog_ledger::StoreName;
use mendlog_store::NoteKind;

use super::target::Target;
use crate::context::Context;
use crate::note::Note;
use crate::{ArchiveConfig, Lane};

/// The `stores` note.
pub(super) struct UsedStores {
    note: Note,
    noted: Noted,
}

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Noted {
    incarnation: u64,
    stores: BTreeMap<String, BucketId>,
}

impl UsedStores {
    /// Reads the note.
    pub fn open(cx: &Context) -> Self {
        let owner = (cx.member, cx.store.ledger());
        let (note, noted) = Note::read(&cx.found_notes, owner, NoteKind::Stores);
        Self {
            note,
            noted: noted.unwrap_or_default(),
        }
    }

    /// The stores with which this replica last served, and that its settings now leave out.
    pub fn left_out(&self, cx: &Context, config: &ArchiveConfig) -> Vec<(String, BucketId)> {
        if cx.founding.map(|it| it.incarnation) != Some(self.noted.incarnation) {
            return Vec::new();
        }
        let stores = self.noted.stores.clone().into_iter();
        stores
            .filter(|it| names(config).all(|name| name != it.0))
            .collect()
    }

    /// Notes the stores of a replica that is serving. So a rolling restart or a waiver still removes one.
    pub fn poll(&mut self, cx: &mut Context, config: &ArchiveConfig, targets: &[Target]) {
        let mut wanted = Noted::default();
        for (name, target) in names(config).zip(targets) {
            let is_new = target.is_admitted && cx.levels.in_force() < Level::FINALITY;
            let known = self.noted.stores.get(&name).copied();
            if let Some(id) = target.id().filter(|_| is_new).or(known) {
                wanted.incarnation = cx.founding.map_or(0, |it| it.incarnation);
                wanted.stores.insert(name, id);
            }
        }
        if wanted != self.noted {
            self.noted = wanted;
            self.note.change();
        }
        self.note.poll(cx, Lane::Read, &self.noted);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }
}

fn names(config: &ArchiveConfig) -> impl Iterator<Item = String> {
    (config.buckets.iter()).map(|it| StoreName::of(it.name()).to_string())
}
