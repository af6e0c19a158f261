//! The index: from a [`Key`] to the position that first used it, exactly, at any age.
//!
//! IDs are random, so nearly every search is for something absent, and must end without touching
//! the disk. The keys of each segment of the log gather in a [`Memtable`], and are then written out
//! in order as a [`Run`]. A run keeps under two bytes a key in memory: a filter that turns away
//! nearly every key that it lacks, and fences that name the one leaf where any other would be. Runs
//! are merged on a [`schedule`] that depends only on the number of segments, so that there are few
//! to ask and every replica has the same ones. `docs/design/format.md` has the bytes, and
//! `journal/id-index.md` the reasons.

mod build;
mod filter;
mod key;
mod layout;
mod memtable;
mod ribbon;
mod run;
pub mod schedule;
mod search;
#[cfg(test)]
mod tests;

pub use key::{AnyBankKey, Key};
pub use memtable::Memtable;
pub use run::Run;
pub use search::{look_up, look_up_any_bank, look_up_cached};
