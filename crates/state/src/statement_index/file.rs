//! One file of the statement index.
//!
//! A file is a row of pages. Page 0 has the number of pages of lines, and is written last. Those
//! pages follow, and then pages of *fences*: the first key of each page of lines. The fences stay in
//! memory, so finding an account's lines takes one read. So does a bitmap of the entries that have
//! lines, which comes last. Those were accepted, so a look-up of one need not read its outcome.
//!
//! Each page carries its own hash, its number, and the *seal* of its span. The seal depends on the
//! whole log up to the span's end, so a page that passes these checks holds only facts of this log.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes};
use mendlog_base::{Hash, Position};
use mendlog_ledger::PackedLink;
use mendlog_store::{BLOCK_SIZE, FileName, Store};

use super::line::{Line, LineKey};
use crate::catalog::Catalog;

/// Part of every seal. Change it with the layout, and older files are built again.
const LAYOUT: u8 = 2;
/// A device reads four blocks almost as quickly as one, and the fences take a quarter of the memory.
const PAGE_BLOCKS: usize = 4;
/// The size of a page in bytes.
pub(super) const PAGE_SIZE: usize = PAGE_BLOCKS * BLOCK_SIZE;
/// The bytes of a page that follow its hash, its seal, its number and the length of its body.
const BODY_SIZE: usize = PAGE_SIZE - 2 * Hash::SIZE - 8 - 2;
const FENCE_SIZE: usize = 16;
/// About how many lines a page holds, for guessing how many pages a statement needs.
const USUAL_LINES_PER_PAGE: usize = 150;
/// The most pages in one read.
pub(super) const MAX_READ_PAGES: usize = 16;

/// The consecutive segments that one file covers.
#[derive(Clone)]
pub(super) struct Span {
    pub segments: Range<u32>,
    pub positions: Range<Position>,
    seal: Hash,
}

impl Span {
    /// Returns `None` unless the catalog lists all of `segments`.
    pub fn of(catalog: &Catalog, segments: Range<u32>) -> Option<Self> {
        let listed = catalog.segments_in(segments.start..segments.end.max(segments.start));
        let (first, last) = listed.first().zip(listed.last())?;
        let sealed = (LAYOUT, segments.start, last.end.hash, last.table);
        (listed.len() == segments.len()).then(|| Self {
            positions: first.start.position + 1..last.end.position + 1,
            seal: Hash::of(&borsh::to_vec(&sealed).expect("a Vec takes any write")),
            segments,
        })
    }

    /// The name of the span's file.
    pub fn name(&self) -> FileName {
        FileName::Statements {
            first: self.segments.start,
            end: self.segments.end,
        }
    }

    fn bitmap_bytes(&self) -> usize {
        (self.positions.end - self.positions.start).div_ceil(8) as usize
    }

    /// The index of an entry's byte in the bitmap, and its bit there.
    fn bit_of(&self, position: Position) -> (usize, u8) {
        let offset = position - self.positions.start;
        ((offset / 8) as usize, 1 << (offset % 8))
    }

    /// Reads `length` bytes that were stored from page `first` on.
    fn read_array(&self, store: &Store, first: usize, length: usize) -> Option<Vec<u8>> {
        let end = first + length.div_ceil(BODY_SIZE);
        let mut bytes = Vec::with_capacity(length);
        for page in (first..end).step_by(MAX_READ_PAGES) {
            for body in self.read(store, page..end.min(page + MAX_READ_PAGES))? {
                bytes.extend_from_slice(&body);
            }
        }
        (bytes.len() == length).then_some(bytes)
    }

    /// The blocks of a page.
    fn seal_page(&self, number: usize, body: &[u8]) -> impl Iterator<Item = Bytes> + use<> {
        let mut page = Vec::with_capacity(PAGE_SIZE);
        page.put_slice(&Hash::ZERO.0);
        page.put_slice(&self.seal.0);
        page.put_u64_le(number as u64);
        page.put_u16_le(body.len() as u16);
        page.put_slice(body);
        page.resize(PAGE_SIZE, 0);
        let hash = Hash::of(&page[Hash::SIZE..]);
        page[..Hash::SIZE].copy_from_slice(&hash.0);
        let mut page = Bytes::from(page);
        (0..PAGE_BLOCKS).map(move |_| page.split_to(BLOCK_SIZE))
    }

    /// Reads the bodies of some pages. Returns `None` unless all are intact.
    fn read(&self, store: &Store, pages: Range<usize>) -> Option<Vec<Bytes>> {
        let first_block = pages.start.checked_mul(PAGE_BLOCKS)? as u64;
        let read_once = || {
            let blocks = pages.len() * PAGE_BLOCKS;
            let mut bytes = store.disk().read(self.name(), first_block, blocks).ok()?;
            if bytes.len() != blocks * BLOCK_SIZE {
                return None;
            }
            let verify = |number| self.verify(number, bytes.split_to(PAGE_SIZE));
            pages.clone().map(verify).collect()
        };
        // The read itself may have been at fault.
        read_once().or_else(read_once)
    }

    fn verify(&self, number: usize, mut page: Bytes) -> Option<Bytes> {
        let hash = page.split_to(Hash::SIZE);
        let is_intact = hash[..] == Hash::of(&page).0;
        let is_of_span = page.split_to(Hash::SIZE)[..] == self.seal.0;
        let is_in_place = page.get_u64_le() == number as u64;
        let length = page.get_u16_le();
        page.truncate(length.into());
        (is_intact && is_of_span && is_in_place).then_some(page)
    }
}

/// A finished file.
pub(super) struct IndexFile {
    pub span: Span,
    fences: Vec<LineKey>,
    bitmap: Vec<u8>,
    is_damaged: AtomicBool,
}

impl IndexFile {
    /// Reads the fences of a span's file. Returns `None` if the file is unfinished or damaged, or was
    /// made from another log.
    pub fn open(store: &Store, span: Span) -> Option<Self> {
        let count = span.read(store, 0..1)?[0].try_get_u64_le().ok()? as usize;
        let fences = span.read_array(store, 1 + count, count * FENCE_SIZE)?;
        let fences = fences.chunks_exact(FENCE_SIZE).map(|mut fence| LineKey {
            account: fence.get_u64_le(),
            link: fence.get_u64_le(),
        });
        let bitmap = span.read_array(store, first_bitmap_page(count), span.bitmap_bytes())?;
        Some(Self::new(span, fences.collect(), bitmap))
    }

    fn new(span: Span, mut fences: Vec<LineKey>, bitmap: Vec<u8>) -> Self {
        fences.shrink_to_fit();
        Self {
            span,
            fences,
            bitmap,
            is_damaged: AtomicBool::new(false),
        }
    }

    /// How many pages of lines the file has.
    pub fn pages(&self) -> usize {
        self.fences.len()
    }

    /// The file's size.
    pub fn bytes(&self) -> u64 {
        let pages = first_bitmap_page(self.pages()) + self.bitmap.len().div_ceil(BODY_SIZE);
        (pages * PAGE_SIZE) as u64
    }

    /// Whether an entry of the span has lines.
    pub fn has(&self, position: Position) -> bool {
        let (byte, bit) = self.span.bit_of(position);
        self.bitmap[byte] & bit != 0
    }

    /// Whether any read of the file has failed.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Reads pages of lines, which are counted from 0. A failure marks the file as damaged.
    pub fn read_lines(&self, store: &Store, pages: Range<usize>) -> Option<Vec<Bytes>> {
        let bodies = self.span.read(store, pages.start + 1..pages.end + 1);
        if bodies.is_none() {
            self.is_damaged.store(true, Relaxed);
        }
        bodies
    }

    /// Visits the lines of `from`'s account, newest first, starting at `from`. It makes one read, and
    /// stops after `most` lines at the latest.
    pub fn visit_backward(
        &self,
        store: &Store,
        from: LineKey,
        most: usize,
        visit: impl FnMut(Line),
    ) {
        let end = self.fences.partition_point(|&fence| fence <= from);
        let pages = (1 + most.div_ceil(USUAL_LINES_PER_PAGE)).min(MAX_READ_PAGES);
        let lowest = end.saturating_sub(pages);
        let starts_before_account = |&page: &usize| self.fences[page].account < from.account;
        let first = (lowest..end).rfind(starts_before_account).unwrap_or(lowest);

        let bodies = self.read_lines(store, first..end).unwrap_or_default();
        let lines = bodies.iter().flat_map(|body| {
            let mut rest = &body[..];
            std::iter::from_fn(move || Line::take(&mut rest))
        });
        let own: Vec<Line> = lines
            .skip_while(|line| line.key.account < from.account)
            .take_while(|line| line.key <= from)
            .collect();
        own.into_iter().rev().take(most).for_each(visit);
    }
}

fn first_bitmap_page(pages_of_lines: usize) -> usize {
    1 + pages_of_lines + (pages_of_lines * FENCE_SIZE).div_ceil(BODY_SIZE)
}

/// Writes a file from lines that are given in order.
pub(super) struct FileWriter {
    span: Span,
    fences: Vec<LineKey>,
    bitmap: Vec<u8>,
    /// The lines of the page that is being filled.
    body: Vec<u8>,
    /// The number of that page.
    page: usize,
    /// The blocks of the pages just before it that are still to be written.
    unwritten: Vec<Bytes>,
}

impl FileWriter {
    /// Starts the file of `span`.
    pub fn new(span: Span) -> Self {
        Self {
            bitmap: vec![0; span.bitmap_bytes()],
            span,
            fences: Vec::new(),
            body: Vec::new(),
            page: 1,
            unwritten: Vec::new(),
        }
    }

    /// The span that is being written.
    pub fn span(&self) -> &Span {
        &self.span
    }

    /// The file's size so far.
    pub fn bytes(&self) -> u64 {
        (self.page * PAGE_SIZE) as u64
    }

    /// How many blocks the next [`drain`](Self::drain) would write.
    pub fn buffered(&self) -> usize {
        self.unwritten.len()
    }

    /// Adds an encoded line, unless it is too long for any page.
    pub fn push(&mut self, key: LineKey, line: &[u8]) {
        if line.len() > BODY_SIZE {
            return;
        }
        if self.body.len() + line.len() > BODY_SIZE {
            self.end_page();
        }
        if self.body.is_empty() {
            self.fences.push(key);
        }
        self.body.extend_from_slice(line);
        let (byte, bit) = self.span.bit_of(PackedLink(key.link).position());
        self.bitmap[byte] |= bit;
    }

    fn end_page(&mut self) {
        self.unwritten
            .extend(self.span.seal_page(self.page, &self.body));
        self.body.clear();
        self.page += 1;
    }

    /// Writes and flushes the full pages.
    pub fn drain(&mut self, store: &Store) -> io::Result<()> {
        let blocks = std::mem::take(&mut self.unwritten);
        self.write(store, self.page * PAGE_BLOCKS - blocks.len(), &blocks)
    }

    fn write(&self, store: &Store, first_block: usize, blocks: &[Bytes]) -> io::Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        store
            .disk()
            .write(self.span.name(), first_block as u64, blocks)?;
        store.disk().flush(self.span.name())
    }

    /// Writes the rest of the file.
    pub fn finish(&mut self, store: &Store) -> io::Result<IndexFile> {
        if !self.body.is_empty() {
            self.end_page();
        }
        let fences = std::mem::take(&mut self.fences);
        let bitmap = std::mem::take(&mut self.bitmap);
        let words = fences.iter().flat_map(|fence| [fence.account, fence.link]);
        let fence_bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        for body in fence_bytes
            .chunks(BODY_SIZE)
            .chain(bitmap.chunks(BODY_SIZE))
        {
            self.body.extend_from_slice(body);
            self.end_page();
        }
        self.drain(store)?;
        let header = self.span.seal_page(0, &(fences.len() as u64).to_le_bytes());
        self.write(store, 0, &Vec::from_iter(header))?;
        Ok(IndexFile::new(self.span.clone(), fences, bitmap))
    }
}
