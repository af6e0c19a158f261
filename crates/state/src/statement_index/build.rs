//! Builds one file of the statement index in short steps, by sorting a segment or by merging files.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use mendlog_base::Position;
use mendlog_ledger::{Link, Operation, Outcome, PackedLink, Side};
use mendlog_store::{Damage, Store};

use super::file::{FileWriter, IndexFile, MAX_READ_PAGES, Span};
use super::line::{Line, LineKey, encode_entry};
use crate::payload::payloads;
use crate::reader::LogReader;

/// How many blocks one step writes. A commit that shares the disk waits for no more than these.
const STEP_BLOCKS: usize = 64;
/// How many entries of the log one step reads.
const STEP_ENTRIES: u64 = 4096;
/// About how many bytes are read for each of them.
const ENTRY_BYTES: u64 = 100;

/// A file that is being built. After a failed step, it must be given up.
pub(super) struct Build {
    pub writer: FileWriter,
    source: Source,
}

enum Source {
    Segment(Sorter),
    Files(Merger),
}

/// The result of a step.
pub(super) enum Progress {
    /// There is more to do. The step read and wrote about this many bytes.
    Moved(u64),
    Finished(IndexFile),
}

impl Build {
    /// Builds the file of a span of one segment, from the log.
    pub fn sort(span: Span) -> Self {
        Self {
            source: Source::Segment(Sorter {
                unread: span.positions.clone(),
                entries: Vec::new(),
                lines: Vec::with_capacity(2 * (span.positions.end - span.positions.start) as usize),
            }),
            writer: FileWriter::new(span),
        }
    }

    /// Builds the file of a span from the files of its parts.
    pub fn merge(span: Span, parts: impl Iterator<Item = Arc<IndexFile>>) -> Self {
        let cursor = |file| Cursor {
            file,
            next_page: 0,
            bodies: VecDeque::new(),
        };
        Self {
            source: Source::Files(Merger {
                cursors: parts.map(cursor).collect(),
                heads: BinaryHeap::new(),
            }),
            writer: FileWriter::new(span),
        }
    }

    /// Does one step.
    pub fn step(&mut self, reader: &LogReader) -> io::Result<Progress> {
        let writer = &mut self.writer;
        let before = writer.bytes();
        let (has_more, passes) = match &mut self.source {
            Source::Segment(sorter) if !sorter.unread.is_empty() => {
                let entries = sorter.read(reader).map_err(io::Error::other)?;
                return Ok(Progress::Moved(entries * ENTRY_BYTES));
            }
            Source::Segment(sorter) => (sorter.fill(writer), 1),
            Source::Files(merger) => (merger.fill(reader.store, writer)?, 2),
        };
        if !has_more {
            return writer.finish(reader.store).map(Progress::Finished);
        }
        writer.drain(reader.store)?;
        Ok(Progress::Moved(passes * (writer.bytes() - before)))
    }
}

/// Sorts one segment's lines in memory.
struct Sorter {
    unread: Range<Position>,
    /// The encoded entries, each of which two lines share.
    entries: Vec<u8>,
    /// Once the whole segment has been read, these are in descending order.
    lines: Vec<SortedLine>,
}

struct SortedLine {
    key: LineKey,
    previous: u64,
    entry: Range<u32>,
}

impl Sorter {
    /// Reads the next entries, and returns how many. After the last, it sorts the lines.
    fn read(&mut self, reader: &LogReader) -> Result<u64, Damage> {
        let mut stretch = reader.stretch(self.unread.start, STEP_ENTRIES)?;
        let blocks = reader.stretch_blocks(&mut stretch, STEP_BLOCKS)?;
        let records = reader.records(stretch.clone())?;
        let payloads = blocks.iter().flat_map(payloads);
        for payload in payloads.filter(|it| stretch.contains(&it.position)) {
            let position = payload.position;
            let record = records[(position - stretch.start) as usize];
            let start = self.entries.len() as u32;
            if record.outcome() == Some(Outcome::Accepted)
                && let Some(entry) = encode_entry(&payload, &mut self.entries)
                && let Some((Operation::Transfer(transfer), _)) = &entry.result
            {
                let sides = [
                    (transfer.debit, Side::Debit),
                    (transfer.credit, Side::Credit),
                ];
                self.lines.extend(sides.map(|(account, side)| SortedLine {
                    key: LineKey::new(account, Link { position, side }),
                    previous: PackedLink::of(record.previous(side)).0,
                    entry: start..self.entries.len() as u32,
                }));
            }
        }
        self.unread.start = stretch.end;
        if self.unread.is_empty() {
            self.lines.sort_unstable_by_key(|line| Reverse(line.key));
        }
        Ok(stretch.end - stretch.start)
    }

    /// Gives `writer` a step's worth of lines, and returns whether there are more.
    fn fill(&mut self, writer: &mut FileWriter) -> bool {
        let mut bytes = Vec::new();
        while writer.buffered() < STEP_BLOCKS
            && let Some(SortedLine {
                key,
                previous,
                entry,
            }) = self.lines.pop()
        {
            let entry = &self.entries[entry.start as usize..entry.end as usize];
            bytes.clear();
            Line {
                key,
                previous,
                entry,
            }
            .encode(&mut bytes);
            writer.push(key, &bytes);
        }
        !self.lines.is_empty()
    }
}

/// Merges files. Lines are copied as they are.
struct Merger {
    cursors: Vec<Cursor>,
    /// The key and length of each cursor's next line, with the cursor's index. It is empty before the
    /// first step and after the last.
    heads: BinaryHeap<Reverse<((LineKey, usize), usize)>>,
}

impl Merger {
    /// Gives `writer` a step's worth of lines, and returns whether there are more.
    fn fill(&mut self, store: &Store, writer: &mut FileWriter) -> io::Result<bool> {
        if self.heads.is_empty() {
            for (nth, cursor) in self.cursors.iter_mut().enumerate() {
                self.heads
                    .extend(cursor.peek(store)?.map(|it| Reverse((it, nth))));
            }
        }
        while writer.buffered() < STEP_BLOCKS
            && let Some(mut head) = self.heads.peek_mut()
        {
            let Reverse(((key, length), nth)) = *head;
            let cursor = &mut self.cursors[nth];
            writer.push(key, &cursor.bodies[0][..length]);
            cursor.bodies[0].advance(length);
            match cursor.peek(store)? {
                Some(next) => *head = Reverse((next, nth)),
                None => _ = PeekMut::pop(head),
            }
        }
        Ok(!self.heads.is_empty())
    }
}

/// Reads a file's lines in order.
struct Cursor {
    file: Arc<IndexFile>,
    next_page: usize,
    /// What is left of the pages that have been read.
    bodies: VecDeque<Bytes>,
}

impl Cursor {
    /// The key and the length of the next line, which is then at the front of the first body.
    fn peek(&mut self, store: &Store) -> io::Result<Option<(LineKey, usize)>> {
        loop {
            while let Some(body) = self.bodies.front() {
                let mut rest = &body[..];
                if let Some(line) = Line::take(&mut rest) {
                    return Ok(Some((line.key, body.len() - rest.len())));
                }
                self.bodies.pop_front();
            }
            let pages = self.next_page..self.file.pages().min(self.next_page + MAX_READ_PAGES);
            if pages.is_empty() {
                return Ok(None);
            }
            self.next_page = pages.end;
            let bodies = self.file.read_lines(store, pages);
            self.bodies = bodies.ok_or(io::ErrorKind::InvalidData)?.into();
        }
    }
}
