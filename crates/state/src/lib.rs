//! The replicated state machine: everything that is computed from the log, namely balances,
//! outcomes, the ID index and checkpoints.
//!
//! All of this state is a deterministic function of the log. Files are cut at log positions and
//! never by time, so replicas hold identical blocks and can repair each other's. Calls block, and
//! are made from jobs on many threads at once. A call that finds damage changes nothing and returns
//! the block's name; the replica repairs the block and calls again.
//!
//! [`seal`] encodes requests into a batch of log blocks. The batch is
//! [resolved](StateMachine::resolve), which looks its IDs up on disk, and then
//! [applied](Writer::apply) in memory. The outcomes go into the open segment, which becomes a
//! [`SegmentIndex`] when it is full. Background [`MaintenanceTask`]s flush finished segments and
//! account tables, compact the index's runs, and write [`Checkpoint`]s.

#![warn(missing_docs)]

mod annotations;
mod answer_size;
mod applied_batch;
mod archive_marks;
mod bank_index;
mod catalog;
mod checkpoint;
mod client_table;
mod cycles;
mod decode;
mod early_claims;
mod entry;
mod epoch;
pub mod feed;
mod feed_pages;
mod first_use;
mod id_hashes;
pub mod index;
mod kept_ids;
mod leaf;
mod log_search;
mod manifest;
mod memo;
mod moved;
mod open_segment;
mod outcome;
mod packed_outcomes;
mod payload;
mod plain_entry;
mod protobuf;
mod query;
mod reader;
mod receipt_tree;
mod recent_batches;
mod redaction;
#[cfg(test)]
mod round_trip_tests;
mod segment_index;
mod sent_transfers;
mod snapshot;
mod state_machine;
mod statement;
mod statement_index;
mod work;

pub use answer_size::ReadSize;
pub use archive_marks::{ArchiveMarks, LossConsent};
pub use checkpoint::Checkpoint;
pub use cycles::CycleSpan;
pub use entry::Entry;
pub use epoch::Epoch;
pub use first_use::{FirstOutcomes, FirstUse, Repeat, Stage};
pub use leaf::LeafEncoder;
pub use log_search::{LogSearch, TransferFilter};
pub use manifest::Manifest;
pub use moved::Moved;
pub use payload::{
    MAX_BATCH_WEIGHT, MAX_EXPIRIES, Sealing, controls, has_only_controls, is_cut_from, operations,
    packed, raised_level, seal, seal_control, seal_prefix, seal_with, unproposed_controls, weight,
};
pub use query::{
    Answer, BankLimits, ForgottenIds, Found, HoldStatus, LimitValue, NoProof, NotFinal, Query,
    ReceiptOf, Returnable,
};
pub use receipt_tree::{SignedHead, TreeHead};
pub use segment_index::SegmentIndex;
pub use sent_transfers::sent_transfers;
pub use snapshot::Unparsed;
pub use state_machine::{
    Deadline, Handles, HoldCounts, KnownDuplicates, MAX_SEARCH_ENTRIES, Maintainer,
    MaintenanceKind, MaintenanceTask, Published, RequestResult, Resolved, RetryLookup,
    SearchProgress, SearchStep, StateMachine, Stats, WindowUse, WriteAnswer, Writer,
};
pub use statement_index::StatementIndexer;
pub use work::{BoxedWork, Work};
