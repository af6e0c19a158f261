//! Feeds: streams of the log's entries in order. The operator's feed has every entry, and a bank's
//! feed has the entries that name its accounts.
//!
//! `bank_index::Recipients` decides which banks get an entry, once, when the entry is applied.
//! Every way of reading a feed uses that one decision:
//!
//! - `bank_index` stores the decision by bank in each segment's table, and `feed_pages` reads pages
//!   through that index.
//! - [`Tail`] holds the newest entries, decoded and indexed by bank, for all of a replica's feed
//!   subscribers to share.
//! - [`Backlog`] holds older entries in the same form, while subscribers are catching up.
//!   [`LoadQueue`] decides in what order, and how fast, it is filled.
//! - [`Cursor`] is one consumer's position. It reads each page from either the tail or history,
//!   without gaps between pages.
//! - [`PageEncoder`] writes a page for the API.
//! - [`LinkShare`] decides how fast feeds that are behind may use the replica's link.
//!
//! `docs/design/write-path.md#feeds` describes the design.

mod backlog;
mod chunk;
mod chunk_index;
mod cursor;
mod encoder;
mod link_share;
mod load_pace;
mod load_queue;
mod tail;
mod walk;

pub use backlog::Backlog;
pub use chunk::TailChunk;
pub use cursor::{Cursor, PageSummary};
pub use encoder::PageEncoder;
pub use link_share::{LinkPeriod, LinkShare};
use load_pace::LoadPace;
pub use load_queue::LoadQueue;
pub use tail::{Pushed, Tail};

pub use crate::feed_pages::{Page, WINDOW_POSITIONS};
