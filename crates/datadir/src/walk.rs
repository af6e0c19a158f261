//! Reads the log backward. Each block holds its parent's hash, so one trusted hash verifies every
//! block before it. Reading forward would be unsafe, since it could accept blocks that an abandoned
//! view had left behind.

use std::collections::BTreeMap;

use mendlog_base::{Hash, Head};
use mendlog_store::{Address, Block, BlockRef, Damage, Flaw, Store};

use crate::limits::FLUSH_ATTEMPTS;

/// The most blocks in one read of a backward walk. Reads start small and grow, so that little is
/// wasted if the walk soon stops at a damaged block.
const STRIDE: u64 = 256;

/// The result of a backward walk.
pub struct Walked<T> {
    /// The index of the block at which the walk started.
    pub from: u64,
    /// The value that the walk's `keep` function returned for each intact block, newest first.
    pub found: Vec<T>,
    /// How many of the first values are only what damaged headers agree on, and so may be wrong.
    pub guessed: usize,
    /// The next block that the walk would have read: the parent of the oldest intact one.
    pub next: BlockRef,
    /// What is wrong with the block `next`, if a bad block is why the walk stopped.
    pub flaw: Option<Flaw>,
}

impl<T> Walked<T> {
    /// The damage that stopped the walk, if any.
    pub fn damage(&self) -> Option<Damage> {
        self.flaw.map(|flaw| Damage {
            block: self.next,
            flaw,
        })
    }
}

/// The address and hash of a log's last block. For the empty log, the address is one that no block
/// has, and the hash is the one that the log's first block will name as its parent.
pub fn last_block(head: Head) -> BlockRef {
    BlockRef {
        address: Address::Log(head.blocks.wrapping_sub(1)),
        hash: head.hash,
    }
}

/// Like [`walk_back`], but if `from` is damaged, starts at its parent. That needs the header of each
/// damaged block down to an intact one, and each header must have the hash that its child names. The
/// result then has the hashes of the damaged blocks in between too.
pub fn walk_past_damage(store: &Store, from: BlockRef, count: u64) -> Walked<Hash> {
    // Each block that may come next, with the hashes from the parent of `from` down to it.
    let mut paths = BTreeMap::from([(from, Vec::new())]);
    for left in (1..=count).rev() {
        for (start, path) in std::mem::take(&mut paths) {
            let mut walked = walk_back(store, start, left, |block| block.hash());
            if !walked.found.is_empty() {
                let between = &path[..path.len().saturating_sub(1)];
                walked.from += between.len() as u64;
                walked.guessed = between.len();
                walked.found.splice(..0, between.iter().copied());
                return walked;
            }
            for parent in claimed_parents(store, start) {
                paths.insert(parent, [&path[..], &[parent.hash]].concat());
            }
        }
    }
    walk_back(store, from, count, |block| block.hash())
}

/// The parents that the copies of a damaged log block name, if their headers have its hash.
fn claimed_parents(store: &Store, damaged: BlockRef) -> Vec<BlockRef> {
    let Some(parent) = damaged.address.index().checked_sub(1) else {
        return Vec::new();
    };
    let copies = store.raw_blocks_through(parent + 1, 0, 1);
    let headers = copies.filter_map(|(_, bytes)| Block::claimed(&bytes));
    headers
        .filter(|it| it.hash == damaged.hash)
        .map(|it| BlockRef {
            address: Address::Log(parent),
            hash: it.parent,
        })
        .collect()
}

/// Verifies `count` blocks from `from` backward, and stops at the first that is not intact.
pub fn walk_back<T>(
    store: &Store,
    from: BlockRef,
    count: u64,
    keep: impl Fn(Block) -> T,
) -> Walked<T> {
    let mut walked = Walked {
        from: from.address.index(),
        found: Vec::new(),
        guessed: 0,
        next: from,
        flaw: None,
    };
    let mut ahead = Vec::new();
    let mut stride = 4;
    for left in (1..=count.min(walked.from.wrapping_add(1))).rev() {
        let index = walked.next.address.index();
        let cached = store.cached(walked.next);
        if ahead.is_empty() && cached.is_none() {
            stride = (stride * 4).min(STRIDE).min(left);
            ahead = store.survey(Address::Log(index + 1 - stride), stride as usize);
        }
        let read = ahead.pop().unwrap_or(Err(Flaw::Absent));
        match cached.map_or(read, Ok) {
            Ok(block) if block.name() == walked.next => {
                walked.next = BlockRef {
                    address: Address::Log(index.wrapping_sub(1)),
                    hash: block.parent(),
                };
                walked.found.push(keep(block));
            }
            other => {
                walked.flaw = Some(other.err().unwrap_or(Flaw::Stale));
                break;
            }
        }
    }
    walked
}

/// Reads up to `count` blocks from `from` backward in the overflow area, as far as they are intact.
pub fn walk_overflow(store: &Store, mut from: BlockRef, count: u64) -> Vec<Block> {
    let read = |_| {
        let block = store.read_overflow(from)?;
        from = BlockRef {
            address: Address::Log(from.address.index().wrapping_sub(1)),
            hash: block.parent(),
        };
        Some(block)
    };
    (0..count).map_while(read).collect()
}

/// Like [`walk_back`], but also flushes the blocks, since an earlier process may have been killed
/// between writing and flushing them. If the flush fails, it may have dropped the blocks, so the
/// walk is repeated.
pub fn walk_durably(store: &Store, from: BlockRef, count: u64) -> Walked<Hash> {
    let attempt = |_| {
        let walked = walk_back(store, from, count, |block| block.hash());
        store
            .flush_log((0..=walked.from).rev().take(walked.found.len()))
            .is_ok()
            .then_some(walked)
    };
    let unknown = Walked {
        from: from.address.index(),
        found: Vec::new(),
        guessed: 0,
        next: from,
        flaw: Some(Flaw::Unreadable),
    };
    (0..FLUSH_ATTEMPTS).find_map(attempt).unwrap_or(unknown)
}

/// Decides how many preceding blocks (*ancestors*) to request along with a damaged log block. The
/// log is checked from newest to oldest, so this reads ahead *backward*, toward the start of the
/// log. The number starts at zero, so that repairing one bad block transfers only one block. It
/// grows each time that the block just before the previous request turns out to be damaged too.
#[derive(Clone, Copy, Default)]
pub struct ReadAhead {
    /// The index of the oldest block in the last request, and how many ancestors that request had.
    last: Option<(u64, u16)>,
}

impl ReadAhead {
    /// How many ancestors to request along with block `damaged`, going no lower than block index
    /// `floor`.
    pub fn ancestors(&mut self, damaged: u64, floor: u64) -> u16 {
        let adjoining = self.last.filter(|&(oldest, _)| oldest == damaged + 1);
        let wish = adjoining.map_or(0, |(_, ancestors)| u64::from(ancestors) * 4 + 3);
        let ancestors = wish.min(STRIDE).min(damaged.saturating_sub(floor));
        self.last = Some((damaged - ancestors, ancestors as u16));
        ancestors as u16
    }
}
