//! Feeds: the log in order, whole for the operator and filtered for a bank.
//!
//! `bank_index::Recipients` decides which banks get an entry, once, when the entry is applied. Every way of
//! reading a feed uses that one decision:
//!
//! - `bank_index` stores it by bank in each segment's table, and `feed_pages` reads pages through that
//!   index.
//! - [`Tail`] holds the newest entries decoded and sorted by bank, for all of a replica's followers
//!   to share.
//! - [`Cursor`] is one consumer's position. It chooses between the two, and joins their pages
//!   without a gap.
//!
//! `docs/design/feeds.md` describes the whole.

mod cursor;
mod tail;

pub use cursor::Cursor;
pub use tail::{Tail, TailChunk};

pub use crate::feed_pages::{Page, WINDOW_POSITIONS};
