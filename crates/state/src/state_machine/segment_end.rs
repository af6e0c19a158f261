//! What the writer does when a batch fills the open segment.

use mendlog_base::Head;

use super::snapshot::{CheckpointMark, Scan};
use crate::Writer;
use crate::client_table::Flush;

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

    /// Opens the next segment, and begins a checkpoint if one is due and
    /// [`admit_checkpoint`](super::maintenance::Maintenance::admit_checkpoint) does not skip it. A
    /// checkpoint is always due at the end of an epoch.
    pub(super) fn end_segment(&self, segments: u32, head: Head, account_tables: u32) {
        let mut state = self.shared.state.write();
        let now = CheckpointMark::new(head, &state.ledger, &self.shared.clients.read());
        self.shared
            .store
            .keep_fresh_runs(state.ledger.account_count() * FRESH_RUN_BYTES);
        let ends_epoch = segments.is_multiple_of(self.shared.store.geometry().epoch_segments());
        let due = ends_epoch || now.is_due_after(state.last_due);
        if due {
            state.last_due = now;
        }
        let archive = state.archive;
        let stores = state.stores.clone();
        let level = state.level;
        let cycle = state.ledger.open_cycle().number;
        drop(state);

        let scan = (due
            && self
                .shared
                .maintenance
                .lock()
                .admit_checkpoint(head.position, ends_epoch))
        .then(|| Scan::begin(&self.shared, account_tables));
        let next = self
            .shared
            .catalog()
            .open()
            .successor(cycle, self.shared.seed);
        self.shared
            .maintenance
            .lock()
            .begin_segment(next, scan, archive, stores, level);
    }
}
