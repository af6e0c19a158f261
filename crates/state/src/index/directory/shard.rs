//! One shard of a directory: several runs' fingerprints, interleaved bucket by bucket.

use std::ops::Range;
use std::sync::Weak;

use mendlog_base::memory::{HUGE_PAGE, HugeArray, prefetch};

use super::grid::Fingerprint;
use super::part::{Buckets, Part};
use super::{Grid, MemberId};
use crate::index::near_linear::NearLinear;

/// How many remainders fill a cache line. That many are compared or copied at once.
const LINE: usize = 32;
/// How many cells fill a huge page.
const PAGE_CELLS: usize = HUGE_PAGE / size_of::<u16>();
/// A directory with at most this many shards rounds each up to whole huge pages, which wastes little.
const FEW_SHARDS: usize = 16;

/// An immutable shard.
///
/// A bucket has the remainders of the first member, then those of the second, and so on. A search
/// reads only those, and nearly always finds nothing. Nothing beside a remainder says whose it is:
/// after a match, the members' own [`Buckets`] give that.
pub(super) struct Shard {
    /// The distances of `starts`, the remainders, and at least [`LINE`] of padding. Every probe reads
    /// the distances, and only the array's end may be in small pages.
    cells: HugeArray,
    grid: Grid,
    /// Where each bucket begins among the remainders, and where the last ends.
    starts: NearLinear,
    members: Vec<Member>,
}

#[derive(Clone)]
struct Member {
    /// Alive for as long as anything can still search the run.
    run: Weak<()>,
    buckets: Buckets,
}

impl Member {
    fn is_dropped(&self) -> bool {
        self.run.strong_count() == 0
    }
}

/// The cache lines that hold one bucket's remainders. There is at least one, and seldom more than two.
#[derive(Clone, Copy)]
pub(super) struct BucketLines<'a>(&'a [[u16; LINE]]);

impl<'a> BucketLines<'a> {
    /// Stands for a bucket of a shard that has no members.
    pub const NONE: Self = Self(&[[0; LINE]]);

    /// A cell of the first line, and one of the last. It prefetches the lines between them.
    #[inline(always)]
    pub fn outer_lines(self) -> [&'a u16; 2] {
        for nth in 2..self.0.len() {
            prefetch(&self.0[nth - 1]);
        }
        [&self.0[0][0], &self.0[self.0.len() - 1][0]]
    }

    /// Whether `remainder` may be in the bucket. It compares whole lines, and so a few cells that are
    /// beside the bucket, to save branches.
    #[inline(always)]
    pub fn may_have(self, remainder: u16) -> bool {
        let has = |line: &[u16; LINE]| line.iter().fold(false, |any, &it| any | (it == remainder));
        let mut found = has(&self.0[0]) | has(&self.0[self.0.len() - 1]);
        for nth in 2..self.0.len() {
            found |= has(&self.0[nth - 1]);
        }
        found
    }
}

impl Shard {
    /// Creates a shard with no members.
    pub fn empty(grid: Grid) -> Self {
        Self {
            cells: HugeArray::zeroed(LINE + grid.buckets() + 1),
            grid,
            starts: NearLinear::encode(&[], &mut []),
            members: Vec::new(),
        }
    }

    #[inline(always)]
    fn remainders(&self) -> &[u16] {
        &self.cells[self.grid.buckets() + 1..]
    }

    /// How many of the first members a rewrite takes out of the buckets. It puts the live ones back.
    ///
    /// Runs are dropped oldest first, so this is usually just the dropped ones. A dropped member
    /// behind many live ones, as a run of kept IDs can be, stays until it reaches the front or such
    /// members waste a sixteenth of the shard. So the work for each key does not grow with the shard.
    pub fn members_to_cut(&self) -> usize {
        let mut live = 0;
        let mut dropped = 0;
        let mut cut = 0;
        let mut freed = 0;
        for (member, count) in self.members.iter().zip(1..) {
            if !member.is_dropped() {
                live += member.buckets.len();
                continue;
            }
            dropped += member.buckets.len();
            if live <= dropped {
                cut = count;
                freed = dropped;
            }
        }
        if 15 * (dropped - freed) > live {
            self.members.len()
        } else {
            cut
        }
    }

    /// The cells that [`Self::lines_of`] reads. One pair in [`LINE`] is split between two cache lines.
    #[inline(always)]
    pub fn ends_of(&self, bucket: usize) -> [&u16; 2] {
        let cells = &self.cells[bucket..bucket + 2];
        [&cells[0], &cells[1]]
    }

    #[inline(always)]
    fn start(&self, bucket: usize) -> u32 {
        self.starts.get(&self.cells, bucket)
    }

    /// Where a bucket's remainders are.
    #[inline(always)]
    fn bucket(&self, bucket: usize) -> Range<usize> {
        self.start(bucket) as usize..self.start(bucket + 1) as usize
    }

    /// The cache lines that hold a bucket's remainders.
    #[inline(always)]
    pub fn lines_of(&self, bucket: usize) -> BucketLines<'_> {
        let Range { start, end } = self.bucket(bucket);
        let line_of = |nth: usize| (self.grid.buckets() + 1 + nth) / LINE;
        let last = line_of(end.max(start + 1) - 1);
        BucketLines(&self.cells.as_chunks().0[line_of(start)..last + 1])
    }

    /// Calls `found` with each member that has this fingerprint.
    #[cold]
    pub fn members_with(&self, print: Fingerprint, mut found: impl FnMut(MemberId)) {
        let Fingerprint {
            bucket, remainder, ..
        } = print;
        let mut rest = &self.remainders()[self.bucket(bucket)];
        // Recent IDs are the likeliest to be repeated, so start with the newest member.
        let mut members = self.members.iter().rev();
        while let Some(index) = rest.iter().rposition(|&it| it == remainder) {
            let owner = members.find(|member| {
                rest = &rest[..rest.len() - member.buckets.count_in(bucket)];
                rest.len() <= index
            });
            found(MemberId::of(
                &owner.expect("each remainder is a member's").run,
            ));
        }
    }

    /// Returns a copy with the `added` members and fewer dropped ones, unless it is empty.
    pub fn rewritten(&self, added: Vec<(Weak<()>, Part)>) -> Option<Self> {
        let (cut, staying) = self.members.split_at(self.members_to_cut());
        let old_starts: Vec<u32> = (0..=self.grid.buckets()).map(|it| self.start(it)).collect();
        let mut cursors = old_starts.clone();
        let moved = cut
            .iter()
            .filter_map(|it| self.take_front(it, &mut cursors));
        let appended: Vec<_> = moved.chain(added).collect();

        let mut members = staying.to_vec();
        let mut starts = vec![0; old_starts.len()];
        for (run, part) in &appended {
            part.buckets.for_each(|_, bucket| starts[bucket] += 1);
            members.push(Member {
                run: run.clone(),
                buckets: part.buckets.clone(),
            });
        }
        let len: usize = members.iter().map(|it| it.buckets.len()).sum();
        assert!(u32::try_from(len).is_ok(), "one shard has {len} keys");
        if len == 0 {
            return None;
        }
        let mut cell_count = starts.len() + len + LINE;
        if self.grid.shards() <= FEW_SHARDS && 2 * cell_count >= PAGE_CELLS {
            cell_count = cell_count.next_multiple_of(PAGE_CELLS);
        }
        let mut cells = HugeArray::zeroed(cell_count);
        let (distances, remainders) = cells.split_at_mut(starts.len());
        self.copy_buckets(&old_starts[1..], &mut cursors, &mut starts, remainders);
        starts[old_starts.len() - 1] = len as u32;
        for (_, part) in &appended {
            part.buckets.for_each(|nth, bucket| {
                remainders[cursors[bucket] as usize] = part.remainder(nth);
                cursors[bucket] += 1;
            });
        }
        Some(Self {
            starts: NearLinear::encode(&starts, distances),
            cells,
            grid: self.grid,
            members,
        })
    }

    /// Moves each bucket's cursor past the remainders of `member`. Returns those if it is alive.
    fn take_front(&self, member: &Member, cursors: &mut [u32]) -> Option<(Weak<()>, Part)> {
        if member.is_dropped() {
            member.buckets.for_each(|_, bucket| cursors[bucket] += 1);
            return None;
        }
        let mut remainders = Vec::with_capacity(member.buckets.len());
        member.buckets.for_each(|_, bucket| {
            remainders.push(self.remainders()[cursors[bucket] as usize]);
            cursors[bucket] += 1;
        });
        let part = Part::new(member.buckets.clone(), &remainders);
        Some((member.run.clone(), part))
    }

    /// Copies each bucket, from its cursor to its end, into `copy`, and leaves as much room after it
    /// as its place in `starts` says. That place then has its start, and its cursor is at the room.
    fn copy_buckets(
        &self,
        ends: &[u32],
        cursors: &mut [u32],
        starts: &mut [u32],
        copy: &mut [u16],
    ) {
        let remainders = self.remainders();
        let mut next = 0;
        for ((&end, cursor), start) in ends.iter().zip(cursors).zip(starts) {
            let from = *cursor as usize;
            let len = (end - *cursor) as usize;
            // A copy of fixed length is quicker. Whatever it takes too much is overwritten later.
            if len <= LINE {
                copy[next..next + LINE].copy_from_slice(&remainders[from..from + LINE]);
            } else {
                copy[next..next + len].copy_from_slice(&remainders[from..from + len]);
            }
            let room = std::mem::replace(start, next as u32);
            *cursor = (next + len) as u32;
            next += len + room as usize;
        }
    }

    /// The bytes of memory used.
    pub fn memory(&self) -> usize {
        let members = self.members.iter();
        let buckets: usize = members
            .map(|it| size_of::<Member>() + it.buckets.memory())
            .sum();
        self.starts.memory() + size_of_val(&self.cells[..]) + buckets
    }
}
