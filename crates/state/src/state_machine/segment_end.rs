//! What the writer does when a batch fills the open segment.

use mendlog_base::{Head, Level};

use super::Shared;
use super::maintenance::{Capture, Cut, Unpacked};
use super::snapshot::{CheckpointMark, Scan};
use crate::client_table::Flush;
use crate::{Writer, open_segment};

/// The memory budget for caching the newest index runs, in bytes per account in the ledger. The
/// cache is worthwhile because retries, duplicates and look-ups usually concern recent IDs, and a
/// duplicate that misses the cache costs a disk read on every replica. The budget fits within the
/// overall target of 128 bytes per account, of which the account's record and indexes use 87.
const FRESH_RUN_BYTES: usize = 16;

impl Writer {
    /// Flushes the in-memory client table if the segment that just ended also ends an epoch, or if
    /// too many clients are in memory. The flushed rows are queued to be written to the client
    /// tables on disk.
    pub(super) fn flush_clients_if_due(&self, segments: u32, horizon: u32) {
        let epoch_segments = self.shared.store.geometry().epoch_segments();
        // Hold the lock until the flushed rows are in the catalog. Otherwise a reader could find a
        // client neither in memory nor in the catalog.
        let mut clients = self.shared.clients.write();
        if segments.is_multiple_of(epoch_segments) || clients.is_crowded() {
            let epoch = (segments - 1) / epoch_segments;
            let flush = Flush::new(segments, epoch, clients.flush(epoch, horizon));
            self.shared.maintenance.lock().add_client_flush(flush);
        }
    }

    /// Opens the next segment, and begins a checkpoint if one is due.
    pub(super) fn end_segment(&self, segments: u32, head: Head, account_tables: u32) {
        let state = self.shared.state.read();
        self.shared
            .store
            .keep_fresh_runs(state.ledger.account_count() * FRESH_RUN_BYTES);
        let archive = state.archive;
        let stores = state.stores.clone();
        let level = state.level;
        let cycle = state.ledger.open_cycle().number;
        drop(state);

        let capture = self.shared.capture(segments, head, account_tables);
        let catalog = self.shared.catalog();
        let open = catalog.open();
        let is_packed = open_segment::is_packed(segments, level, open.is_packed, catalog.geometry);
        let next = open.successor(cycle, self.shared.seed, is_packed);
        drop(catalog);
        self.shared
            .maintenance
            .lock()
            .begin_segment(next, capture, archive, stores, level);
    }
}

impl Shared {
    /// Hands a segment that has just ended to the checkpoints, and begins one if it is due and
    /// [not skipped](super::maintenance::Maintenance::admit_checkpoint). One is always due at the end of an epoch.
    fn capture(&self, segments: u32, head: Head, account_tables: u32) -> Option<Capture> {
        let geometry = self.store.geometry();
        let mut state = self.state.write();
        let now = CheckpointMark::new(head, &state.ledger, &self.clients.read());
        let has_parts = state.level >= Level::V4;
        let ends_epoch = segments.is_multiple_of(geometry.epoch_segments());
        let is_due = ends_epoch
            || now.is_due_after(state.last_due)
            || has_parts && now.is_far_from(state.last_due, geometry, state.level);
        if is_due {
            state.last_due = now;
        }
        let is_required = ends_epoch || has_parts;
        let begins = is_due
            && self
                .maintenance
                .lock()
                .admit_checkpoint(head.position, is_required);
        if !has_parts {
            drop(state);
            return begins.then(|| Capture::Scan(Scan::begin(self, account_tables)));
        }
        if !begins && !state.ledger.is_recording() {
            return None;
        }

        let changes = state.ledger.swap_changes();
        let cut = begins.then(|| Cut {
            accounts: state.ledger.account_count() as u32,
            rest: state.ledger.rest(),
            clients: self.clients.read().begin_scan(),
        });
        drop(state);
        let changes = match changes {
            Some(changes) => Unpacked::Changes(Box::new(changes)),
            None => Unpacked::Everything(Scan::begin(self, 0)),
        };
        Some(Capture::Changes(changes, cut.map(Box::new)))
    }
}
