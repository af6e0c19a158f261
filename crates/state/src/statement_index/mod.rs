//! The statement index: an optional copy of recent history, sorted by account.
//!
//! In the log, each line of a statement costs two scattered reads. Here, one read finds all of an
//! account's lines in a span of segments. Spans are merged like the runs of the ID index, up to an
//! epoch.
//!
//! The index is a cache. Its files belong to one replica, and are in no checkpoint and no archive.
//! A [statement](crate::statement) still follows the links from each transfer to the previous one,
//! and reads the log for any line that the index lacks. So a missing or damaged file can make a
//! statement slow, but never wrong or short.

mod build;
mod file;
mod indexer;
mod line;
mod plan;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_ledger::{AccountId, Link, PackedLink};
use mendlog_store::Store;
use parking_lot::Mutex;

use self::file::IndexFile;
pub use self::indexer::StatementIndexer;
use self::line::LineKey;
use crate::Entry;

/// The files that statements may read, oldest first. Their spans do not overlap.
#[derive(Default)]
pub(crate) struct StatementIndex(Mutex<Vec<Arc<IndexFile>>>);

impl StatementIndex {
    /// Returns true if the entry is known to be an accepted transfer. It reads nothing.
    pub fn shows_accepted(&self, position: Position) -> bool {
        self.file_at(position)
            .is_some_and(|file| file.has(position))
    }

    fn file_at(&self, position: Position) -> Option<Arc<IndexFile>> {
        let files = self.0.lock();
        let file = files.get(files.partition_point(|it| it.span.positions.end <= position))?;
        file.span
            .positions
            .contains(&position)
            .then(|| file.clone())
    }
}

/// A line's entry, and its link to the previous line.
type DecodedLine = (Box<Entry>, Option<Link>);

/// The lines of one account that one query has read from the index.
pub(crate) struct IndexedLines<'a> {
    index: &'a StatementIndex,
    store: &'a Store,
    account: AccountId,
    /// The lines, by their packed links.
    lines: RefCell<BTreeMap<u64, DecodedLine>>,
}

impl<'a> IndexedLines<'a> {
    /// Starts with no lines.
    pub fn new(index: &'a StatementIndex, store: &'a Store, account: AccountId) -> Self {
        Self {
            index,
            store,
            account,
            lines: RefCell::default(),
        }
    }

    /// Returns the account's transfer before `link`, or the result of `from_log` if the index lacks
    /// that line. If a file has to be read, up to `wanted` lines are kept, from `link` backward.
    pub fn previous<E>(
        &self,
        link: Link,
        wanted: usize,
        from_log: impl FnOnce() -> Result<Option<Link>, E>,
    ) -> Result<Option<Link>, E> {
        let key = LineKey::new(self.account, link);
        let mut lines = self.lines.borrow_mut();
        if !lines.contains_key(&key.link)
            && let Some(file) = self.index.file_at(link.position)
        {
            file.visit_backward(self.store, key, wanted, |line| {
                if let Some(entry) = line.entry() {
                    lines.insert(line.key.link, (Box::new(entry), line.previous()));
                }
            });
        }
        lines.get(&key.link).map_or_else(from_log, |it| Ok(it.1))
    }

    /// Takes the entry at `link`, if [`previous`](Self::previous) has come across it.
    pub fn take(&self, link: Link) -> Option<Entry> {
        let packed = PackedLink::of(Some(link)).0;
        self.lines.borrow_mut().remove(&packed).map(|it| *it.0)
    }
}
