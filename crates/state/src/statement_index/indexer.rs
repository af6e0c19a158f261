//! Keeps the statement index up to date, one short step at a time.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use mendlog_store::{BLOCK_SIZE, FileName};

use super::StatementIndex;
use super::build::{Build, Progress};
use super::file::{IndexFile, PAGE_SIZE, Span};
use super::plan::{Task, next_task};
use crate::SegmentIndex;
use crate::reader::LogReader;

/// What a step counts as, in bytes, if it moves little data.
const SMALL_STEP: u64 = PAGE_SIZE as u64;

/// The state of the work on the statement index. Only one may be in use on a disk.
#[derive(Default)]
pub struct StatementIndexer {
    /// The index that the rest of this state is about, once the disk has been listed.
    index: Option<Arc<StatementIndex>>,
    /// Files that were on the disk at the start, with the next to be opened last.
    unopened: Vec<Span>,
    /// Files that no statement will read any more.
    obsolete: Vec<FileName>,
    build: Option<Build>,
    /// Segments that could not be indexed. They are tried again when nothing else is left to do.
    postponed: BTreeSet<u32>,
}

impl StatementIndexer {
    /// The size of the finished files, and how many entries of the log they cover.
    pub fn coverage(&self) -> (u64, u64) {
        let files = self.files();
        let entries = |file: &Arc<IndexFile>| file.span.positions.end - file.span.positions.start;
        (
            files.iter().map(|file| file.bytes()).sum(),
            files.iter().map(entries).sum(),
        )
    }

    fn files(&self) -> Vec<Arc<IndexFile>> {
        self.index
            .as_ref()
            .map_or_else(Vec::new, |it| it.0.lock().clone())
    }

    /// See [`StateMachine::index_statements`](crate::StateMachine::index_statements).
    pub(crate) fn step(
        &mut self,
        index: &Arc<StatementIndex>,
        reader: &LogReader,
        limit: u64,
        reserve: u64,
    ) -> io::Result<Option<u64>> {
        let disk = reader.store.disk();
        if !self.index.as_ref().is_some_and(|it| Arc::ptr_eq(it, index)) {
            *self = Self::from_disk(index, reader)?;
        } else if let Some(&name) = self.obsolete.last() {
            disk.remove(name)?;
            self.obsolete.pop();
        } else if let Some(span) = self.unopened.pop() {
            let is_covered = index.file_at(span.positions.start).is_some();
            let name = span.name();
            match IndexFile::open(reader.store, span).filter(|_| !is_covered) {
                Some(file) => self.publish(index, file),
                None => self.obsolete.push(name),
            }
        } else {
            let used = self.coverage().0 + self.build.as_ref().map_or(0, |it| it.writer.bytes());
            let spare = disk
                .free_bytes()?
                .saturating_add(used)
                .saturating_sub(reserve);
            let room = limit.min(spare / 2);
            return match self.build.take() {
                Some(build) if used > room && self.files().is_empty() => {
                    self.abandon(&build);
                    Ok(None)
                }
                Some(build) if used > room => {
                    self.abandon(&build);
                    self.retire_oldest(index);
                    Ok(Some(SMALL_STEP))
                }
                Some(build) => self.advance(index, reader, build).map(Some),
                None => Ok(self.plan(index, reader, room).then_some(SMALL_STEP)),
            };
        }
        Ok(Some(SMALL_STEP))
    }

    fn from_disk(index: &Arc<StatementIndex>, reader: &LogReader) -> io::Result<Self> {
        let mut indexer = Self {
            index: Some(index.clone()),
            ..Self::default()
        };
        for name in reader.store.disk().list()? {
            if let FileName::Statements { first, end } = name {
                match Span::of(reader.catalog, first..end) {
                    Some(span) => indexer.unopened.push(span),
                    None => indexer.obsolete.push(name),
                }
            }
        }
        indexer.unopened.sort_by_key(|span| span.segments.len());
        Ok(indexer)
    }

    fn advance(
        &mut self,
        index: &StatementIndex,
        reader: &LogReader,
        mut build: Build,
    ) -> io::Result<u64> {
        match build.step(reader).inspect_err(|_| self.abandon(&build))? {
            Progress::Moved(bytes) => {
                self.build = Some(build);
                Ok(bytes)
            }
            Progress::Finished(file) => {
                self.publish(index, file);
                Ok(SMALL_STEP)
            }
        }
    }

    fn abandon(&mut self, build: &Build) {
        let span = build.writer.span();
        self.obsolete.push(span.name());
        self.postponed.insert(span.segments.start);
    }

    /// Decides what the next steps will do. Returns false if there is nothing.
    fn plan(&mut self, index: &StatementIndex, reader: &LogReader, room: u64) -> bool {
        let floor = reader.store.floor().segments;
        self.retire(index, |it| it.is_damaged() || it.span.segments.end <= floor);
        if !self.obsolete.is_empty() {
            return true;
        }
        let files = self.files();
        let extents = Vec::from_iter(
            files
                .iter()
                .map(|it| (it.span.segments.clone(), it.bytes())),
        );
        let segments = reader.catalog.segments_in(floor..u32::MAX).iter().rev();
        let segments = segments
            .filter(|segment| !self.postponed.contains(&segment.number()))
            .map(|segment| (segment.number(), most_bytes(segment)));
        match next_task(&extents, segments, room, reader.store.geometry()) {
            Some(Task::Sort(segment)) => {
                self.build = Span::of(reader.catalog, segment..segment + 1).map(Build::sort);
            }
            Some(Task::Merge(segments)) => {
                let parts = files
                    .into_iter()
                    .filter(|it| segments.contains(&it.span.segments.start));
                let span = Span::of(reader.catalog, segments.clone());
                self.build = span.map(|span| Build::merge(span, parts));
            }
            Some(Task::RemoveOldest) => self.retire_oldest(index),
            None => self.postponed.clear(),
        }
        self.build.is_some() || !self.obsolete.is_empty()
    }

    /// Lets statements read `file`, in place of the files that it covers.
    fn publish(&mut self, index: &StatementIndex, file: IndexFile) {
        let mut files = index.0.lock();
        let place = |segment| files.partition_point(|it| it.span.segments.start < segment);
        let covered = place(file.span.segments.start)..place(file.span.segments.end);
        let parts = files.splice(covered, [Arc::new(file)]);
        self.obsolete.extend(parts.map(|part| part.span.name()));
    }

    fn retire(&mut self, index: &StatementIndex, is_unwanted: impl Fn(&IndexFile) -> bool) {
        let mut files = index.0.lock();
        let unwanted = files.extract_if(.., |file| is_unwanted(file));
        self.obsolete.extend(unwanted.map(|file| file.span.name()));
    }

    fn retire_oldest(&mut self, index: &StatementIndex) {
        let oldest = self.files().first().map(|file| file.span.name());
        self.retire(index, |file| Some(file.span.name()) == oldest);
    }
}

/// A generous estimate of the size of a segment's file. Each entry is stored twice, and each copy has
/// its own time, request and links.
fn most_bytes(segment: &SegmentIndex) -> u64 {
    let log = (segment.end.blocks - segment.start.blocks) * BLOCK_SIZE as u64;
    let entries = segment.end.position - segment.start.position;
    2 * (log + 50 * entries) + 4 * PAGE_SIZE as u64
}
