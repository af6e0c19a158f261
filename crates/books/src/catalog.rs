//! Where each chapter and each key can be found at one moment.
//!
//! A catalog is never changed, only replaced. Whoever holds one can go on reading from it, with no lock
//! held across I/O, while chapters are written and runs are merged.

use std::sync::Arc;

use mendlog_base::Position;
use mendlog_store::{Damage, Store};

use crate::Chapter;
use crate::draft::Draft;
use crate::index::{self, Key, Run};

#[derive(Clone)]
pub(crate) struct Catalog {
    /// Those that are on disk, from the first.
    pub chapters: Arc<[Chapter]>,
    /// Between them they index exactly those chapters, oldest first.
    pub runs: Vec<Run>,
    /// The rest. The last is open.
    pub drafts: Vec<Arc<Draft>>,
}

impl Catalog {
    pub fn written(&self) -> u32 {
        self.chapters.len() as u32
    }

    pub fn open(&self) -> &Draft {
        self.drafts.last().expect("one chapter is always open")
    }

    /// The drafts that are waiting to be written.
    pub fn finished(&self) -> &[Arc<Draft>] {
        &self.drafts[..self.drafts.len() - 1]
    }

    /// Looks keys up in all the chapters before the open one.
    pub fn look_up_finished(&self, store: &Store, keys: &[Key]) -> Result<Vec<Option<Position>>, Damage> {
        let mut found = index::look_up(store, &self.runs, keys)?;
        self.finished().iter().for_each(|draft| draft.look_up(keys, &mut found));
        Ok(found)
    }

    /// [`look_up_finished`](Self::look_up_finished), unless it would have to read the disk.
    pub fn look_up_finished_cached(&self, store: &Store, keys: &[Key]) -> Option<Vec<Option<Position>>> {
        let mut found = index::look_up_cached(store, &self.runs, keys)?;
        self.finished().iter().for_each(|draft| draft.look_up(keys, &mut found));
        Some(found)
    }
}
