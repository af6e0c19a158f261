//! Decides when the start of the ID window (its *horizon*) may advance.
//!
//! The ledger stores the window's minimum size and its horizon (see
//! [`WindowState`]). This module adds what only the state machine
//! knows: where epochs end, and which epochs have a searchable index in the archive.
//! `docs/design/transfer-ids.md` has the whole design.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Horizon, Ledger, UndatedIds, WindowState};
use mendlog_store::Geometry;

use crate::catalog::Catalog;
use crate::index::{IndexFootprint, schedule};
use crate::{ArchiveMarks, StateMachine};

/// How full the ID window is, and whose entries fill it.
#[derive(Debug, Default)]
pub struct WindowUse {
    /// The number of entries in the window.
    pub entries: u64,
    /// How many of them each bank has sent since the ledger reached level 3.
    pub by_bank: BTreeMap<BankId, u64>,
}

impl WindowUse {
    /// Measures the window of a ledger that has applied the log up to `position`.
    pub(crate) fn of(ledger: &Ledger, position: Position) -> Self {
        Self {
            entries: position
                .0
                .saturating_sub(ledger.window().horizon.position.0),
            by_bank: ledger.window_shares(),
        }
    }
}

impl StateMachine {
    /// Returns each sender's count of undated IDs, if it has any. It does not block: while a batch
    /// is being applied, it repeats its previous answer.
    pub fn undated_ids(&self) -> Arc<[UndatedIds]> {
        let (position, last) = self.shared.counts.lock().undated_ids.clone();
        let state = self.shared.state.try_read();
        let Some(state) = state.filter(|state| state.position != position) else {
            return last;
        };
        let counts: Arc<[UndatedIds]> = state.ledger.undated_ids().collect();
        self.shared.counts.lock().undated_ids = (state.position, counts.clone());
        counts
    }

    /// How many epochs have ended, as of the last flush. This does no I/O.
    pub fn ended_epochs(&self) -> u32 {
        self.catalog().epochs.len() as u32
    }

    /// Returns what the ID index's runs cost, as of the last flush. It does not block.
    pub fn index_footprint(&self) -> IndexFootprint {
        let catalog = self.catalog();
        let start = catalog.end_of_epochs(catalog.horizon_epochs);
        let end = catalog.open_segments[0].start.position;
        let entries = start.map_or(0, |start| end.0.saturating_sub(start.position.0));
        let last = &mut self.shared.counts.lock().index_footprint;
        if last.0 != end || last.1.entries != entries {
            let bytes = catalog
                .live_runs()
                .map(|run| run.lasting_memory() as u64)
                .sum();
            *last = (end, IndexFootprint { entries, bytes });
        }
        last.1
    }

    /// Returns the furthest point to which an entry at `position` and `time` may advance the start
    /// of the ID window, or `None` if the start may not advance yet. This does no I/O.
    pub fn next_horizon(&self, position: Position, time: Timestamp) -> Option<Horizon> {
        let stats = self.stats();
        let geometry = self.shared.store.geometry();
        let candidates = stats.window.horizon.epochs + 1..=forgettable(stats.archive, geometry);
        if candidates.is_empty() {
            return None;
        }
        let catalog = self.catalog();
        let horizons = candidates.map_while(|it| horizon_after(&catalog, stats.window, it));
        horizons
            .take_while(|&horizon| stats.window.allows(horizon, position, time))
            .last()
    }
}

/// How many epochs may leave the ID window, given how much has been archived. A late retry is
/// looked up in the single compacted index run of its epoch. So an epoch may leave only once an
/// archived checkpoint lists that run.
fn forgettable(archive: ArchiveMarks, geometry: Geometry) -> u32 {
    let segments = archive
        .archived_epochs
        .saturating_mul(geometry.epoch_segments());
    schedule::compacted_epochs(segments, geometry)
}

fn horizon_after(catalog: &Catalog, window: WindowState, epochs: u32) -> Option<Horizon> {
    let end = catalog.end_of_epochs(epochs)?;
    Some(window.horizon_after(epochs, end.position, end.time))
}

/// Whether a proposed start of the ID window is valid. It must be the end of an epoch that may
/// leave the window, and its time must equal that epoch's end time plus the lead of its dates.
/// No transfer that leaves has a later `created_at` date, so a resent one is refused as too old.
/// The time is rechecked here because a transfer that was logged after the proposal may have raised
/// that lead.
pub(crate) fn is_sound(
    proposed: Horizon,
    catalog: &Catalog,
    window: WindowState,
    archive: ArchiveMarks,
) -> bool {
    let compacted = schedule::compacted_epochs(catalog.open().number, catalog.geometry);
    proposed.epochs <= forgettable(archive, catalog.geometry).min(compacted)
        && horizon_after(catalog, window, proposed.epochs) == Some(proposed)
}
