//! The state machine against a plain model, on a disk in memory, with sizes so small that a few
//! hundred batches go through many segments, merges and checkpoints.

mod account_tables;
mod answers;
mod checkpoints;
mod enquiries;
mod epochs;
mod faults;
mod feeds;
mod id_window;
mod inline;
mod model;
mod rig;
mod traffic;
