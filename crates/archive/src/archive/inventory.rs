//! Finds out from listings alone whether a bucket lacks any of a large set of blocks.

use std::collections::BTreeSet;
use std::ops::Range;

use mendlog_store::{Address, TableName};

use super::Archive;
use crate::bucket::LIST_PAGE;
use crate::{Bucket, BucketError, Object, Outage};

/// What [`Archive::list_stock`] found.
#[derive(Clone, Copy, Debug)]
pub struct Stock {
    /// Whether some object's key covers each block.
    pub is_complete: bool,
    /// How many listing calls were made.
    pub calls: u32,
}

/// The blocks of each object in one directory.
type ListedBlocks = Vec<Range<u64>>;

impl Archive {
    /// Checks that this incarnation or its ancestors list an object for every block of `wanted`. Each
    /// item is a first block and a count, within one table or one part of the log. One call covers
    /// up to a thousand objects, however many directories they are in.
    pub fn list_stock(&self, wanted: &[(Address, u64)]) -> Result<Stock, Outage> {
        let mut wanted = wanted.to_vec();
        wanted.sort_by_cached_key(|it| self.prefix.directory(self.geometry, it.0));
        wanted.dedup();
        let (listed, calls) = self.list_directories(&wanted)?;
        let is_complete = (wanted.into_iter().zip(listed))
            .all(|((first, count), listed)| reach(first.index(), listed) >= first.index() + count);
        Ok(Stock { is_complete, calls })
    }

    /// Those of these tables of which no object is listed, by the same few calls.
    pub fn absent_tables(&self, tables: &[TableName]) -> Result<BTreeSet<TableName>, Outage> {
        let mut wanted = Vec::from_iter(tables.iter().map(|&it| (Address::Table(it, 0), 1)));
        wanted.sort_by_cached_key(|it| self.prefix.directory(self.geometry, it.0));
        wanted.dedup();
        let (listed, _) = self.list_directories(&wanted)?;
        let absent = wanted.into_iter().zip(listed).filter_map(|it| match it {
            ((Address::Table(name, _), _), listed) if listed.is_empty() => Some(name),
            _ => None,
        });
        Ok(absent.collect())
    }

    /// The blocks that are listed in the directory of each item of `wanted`, which must be in the
    /// order of those directories, and how many calls that took.
    fn list_directories(
        &self,
        wanted: &[(Address, u64)],
    ) -> Result<(Vec<ListedBlocks>, u32), Outage> {
        let mut listed: Vec<ListedBlocks> = vec![Vec::new(); wanted.len()];
        let mut calls = 0;
        for ancestor in self.ancestry()? {
            let prefix = match wanted[..] {
                [(only, _)] => ancestor.prefix.directory(self.geometry, only),
                _ => ancestor.prefix.name() + "/",
            };
            let mut pages = Pages::new(self.bucket(), prefix);
            for (&(first, _), listed) in wanted.iter().zip(&mut listed) {
                let limit = match first {
                    Address::Log(_) => ancestor.shared_blocks,
                    Address::Table(..) => u64::MAX,
                };
                let keys = pages.keys_in(&ancestor.prefix.directory(self.geometry, first))?;
                let objects = keys.into_iter().filter_map(Object::parse);
                listed.extend(objects.map(|it| it.blocks.start..it.blocks.end.min(limit)));
            }
            calls += pages.calls;
        }
        Ok((listed, calls))
    }
}

/// The first index from `start` on that none of `ranges` covers.
fn reach(start: u64, mut ranges: Vec<Range<u64>>) -> u64 {
    ranges.sort_by_key(|it| it.start);
    let extend = |end, it: &Range<u64>| if it.contains(&end) { it.end } else { end };
    ranges.iter().fold(start, extend)
}

/// Lists directories in ascending order, and asks for a new page only when the last one ends too soon.
struct Pages<'a> {
    bucket: &'a dyn Bucket,
    prefix: String,
    page: Vec<String>,
    is_last: bool,
    calls: u32,
}

impl<'a> Pages<'a> {
    fn new(bucket: &'a dyn Bucket, prefix: String) -> Self {
        Self {
            bucket,
            prefix,
            page: Vec::new(),
            is_last: false,
            calls: 0,
        }
    }

    fn keys_in(&mut self, directory: &str) -> Result<Vec<String>, Outage> {
        let mut keys = Vec::new();
        loop {
            let rest = &self.page[self.page.partition_point(|it| it.as_str() < directory)..];
            let inside = rest.partition_point(|it| it.starts_with(directory));
            keys.extend_from_slice(&rest[..inside]);
            if inside < rest.len() || self.is_last {
                return Ok(keys);
            }
            let after = rest.last().map_or(directory, String::as_str);
            let page = self.bucket.list(&self.prefix, after, LIST_PAGE);
            let page = page.map_err(BucketError::into_outage)?;
            // A faulty bucket could otherwise be asked for the same page for ever.
            let has_advanced = page.last().is_some_and(|it| it.as_str() > after);
            self.is_last = page.len() < LIST_PAGE || !has_advanced;
            self.page = page;
            self.calls += 1;
        }
    }
}
