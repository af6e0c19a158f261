//! Tests of the state machine against a simple model, on an in-memory disk. The sizes are so small
//! that a few hundred batches go through many segments, compactions and checkpoints.

mod account_tables;
mod answers;
mod checkpoints;
mod early_and_late;
mod enquiries;
mod epochs;
mod faults;
mod feeds;
mod id_histories;
mod id_window;
mod inline;
mod kept_ids;
mod kept_merges;
mod model;
mod old_ids;
mod rig;
mod shared_id_reads;
mod snapshots;
mod statement_index;
mod traffic;
mod verdicts;
