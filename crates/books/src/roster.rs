//! Rosters: the accounts' terms, written once.
//!
//! An account's ID, currency, bank and limit never change, and would be most of every snapshot. So each time that
//! the geometry's number of accounts have been opened, their terms go in a roster, which every later checkpoint
//! lists. A snapshot has terms only for the accounts that have not yet filled one.

use mendlog_ledger::Ledger;
use mendlog_store::{BODY_SIZE, Geometry, Volume, VolumeKind, VolumeName};

use crate::books::Shared;
use crate::work::{self, BoxedWork, STEP_BLOCKS};

/// How many leaves are filled at one hold of the ledger's lock: some 2,000 accounts.
const SLICE_LEAVES: usize = 8;

pub(crate) fn name(number: u32) -> VolumeName {
    VolumeName { kind: VolumeKind::Roster, first: number, end: number + 1 }
}

/// How many rosters the ledger's accounts fill.
pub(crate) fn count(ledger: &Ledger, geometry: Geometry) -> u32 {
    ledger.account_count() as u32 / geometry.roster_accounts
}

/// Writes one that they do.
pub(crate) fn write(books: &Shared, number: u32) -> BoxedWork<Volume> {
    let (state, size) = (books.state.clone(), books.store.geometry().roster_accounts);
    let mut places = number * size..(number + 1) * size;
    work::write_volume(&books.store, name(number), move |writer| {
        for _ in 0..STEP_BLOCKS / SLICE_LEAVES {
            let state = state.read();
            let pages = [(); SLICE_LEAVES].map(|()| state.ledger.roster_page(&mut places, BODY_SIZE));
            drop(state);
            pages.iter().filter(|page| !page.is_empty()).for_each(|page| writer.push(page));
            if places.is_empty() {
                return true;
            }
        }
        false
    })
}
