//! Works out which logs can be assembled from the blocks of all the surveyed disks.
//!
//! Each block holds its parent's hash, so the blocks beyond the commit point form a tree whose root
//! is the commit point. A log is *complete* if every block between its head and the root is intact
//! on some disk, or can be spliced from damaged copies.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use mendlog_base::{Hash, Head, View};
use mendlog_store::{
    Address, Block, BlockRef, ChainSplicer, LedgerId, LogBlock, OVERFLOW_BLOCKS,
    damaged_overflow_index, likely_head, reseal, seal_remains,
};

use super::SuperblockStatus;

use super::survey::{DamagedBlock, Evidence, Link};

/// How many of the damaged blocks just before a wanted block are spliced along with it. If the
/// wanted block's header is damaged in every copy, the header is rebuilt from those earlier blocks.
const SPLICE_REACH: u64 = 24;

/// A log's length in blocks and its last block's hash, which together identify the log.
pub(super) type Tip = (u64, Hash);

/// The tip of the log that ends at this head.
pub(super) fn tip(head: Head) -> Tip {
    (head.blocks, head.hash)
}

/// The blocks of several disks, joined by their hashes.
pub(super) struct BlockTree {
    root: Head,
    links: BTreeMap<Tip, Link>,
    /// The hashes that were computed for damaged copies, each by its index and the hash of its bytes.
    resealed: BTreeMap<(u64, Hash), Hash>,
    /// The highest view and length of a batch whose last block has all its entries, but no hash.
    pub nameless: Option<(View, u64)>,
    /// The blocks that were put together from damaged copies.
    pub rebuilt: Vec<LogBlock>,
}

impl BlockTree {
    /// Joins the blocks of these disks, splicing damaged ones where it can. `root` is the furthest
    /// point that is known to be committed, and `root_view` wrote its last block.
    pub fn new(ledger: LedgerId, root: Head, root_view: Option<View>, disks: &[&Evidence]) -> Self {
        let links = disks
            .iter()
            .flat_map(|disk| &disk.links)
            .map(|&link| (tip(link.head), link))
            .collect();
        let mut tree = Self {
            root,
            links,
            resealed: BTreeMap::new(),
            nameless: None,
            rebuilt: Vec::new(),
        };
        let heads = disks.iter().map(|disk| tip(disk.metadata.state.head));
        // Nothing names the last block of a log whose superblock is lost, except its own header.
        let damaged = disks.iter().flat_map(|disk| &disk.damaged);
        let claimed = damaged.filter_map(|copy| {
            let header = Block::claimed(&copy.bytes)?;
            let is_plausible = header.ledger == ledger
                || header.index == copy.index
                || seal_remains(ledger, copy.index, &[bytes_of(copy)], Hash::ZERO).is_some();
            is_plausible.then_some((copy.index + 1, header.hash))
        });
        let parents = tree.links.values().map(parent);
        let mut wanted: BTreeSet<Tip> = heads.chain(claimed).chain(parents).collect();
        while let Some(next) = wanted
            .pop_last()
            .filter(|&(blocks, _)| blocks > root.blocks)
        {
            if tree.links.contains_key(&next) {
                continue;
            }
            for block in tree
                .splice(ledger, next, disks)
                .into_iter()
                .filter_map(LogBlock::parse)
            {
                let link = Link::of(&block);
                wanted.insert(parent(&link));
                tree.links.insert(tip(link.head), link);
                tree.rebuilt.push(block);
            }
        }
        tree.add_unnamed(ledger, root_view, disks);
        tree
    }

    /// Adds the blocks whose hashes are destroyed and that nothing names, if their parents are known.
    /// Only disks that do not know their own heads count, since any other names what it has acked.
    fn add_unnamed(&mut self, ledger: LedgerId, root_view: Option<View>, disks: &[&Evidence]) {
        let mut copies = BTreeMap::<u64, Vec<Bytes>>::new();
        for copy in disks.iter().flat_map(|disk| &disk.damaged) {
            copies.entry(copy.index).or_default().push(bytes_of(copy));
        }
        let unsure = disks
            .iter()
            .filter(|it| it.metadata.superblock_status() != SuperblockStatus::Intact);
        let mut unnamed: Vec<_> = unsure.flat_map(|disk| &disk.damaged).collect();
        unnamed.retain(|it| it.index >= self.root.blocks && self.link_of(it).is_none());
        unnamed.sort_by_key(|it| it.index);
        // A survey that knew no ledger could not find the indexes of its overflow area's blocks.
        let unknown = disks
            .iter()
            .filter(|it| it.metadata.ledger == LedgerId::NONE);
        for copy in unknown.flat_map(|disk| &disk.damaged) {
            let (at, bytes) = (copy.index % OVERFLOW_BLOCKS, bytes_of(copy));
            let index = damaged_overflow_index(ledger, at, &bytes, self.root.blocks.max(1));
            let found = index.and_then(|index| likely_head(ledger, index, &bytes));
            self.nameless = self.nameless.max(found.map(|it| (it.0, it.1.blocks)));
        }

        let states = disks.iter().map(|it| it.metadata.state.critical.hard_state);
        let written = self.links.values().map(|link| link.view);
        let newest_view = states.map(|it| it.log_view).chain(written).max();
        for copy in unnamed {
            let index = copy.index;
            let copies = [&[bytes_of(copy)], &copies[&index][..]].concat();
            let before = self
                .links
                .range((index, Hash::ZERO)..(index + 1, Hash::ZERO));
            let mut before = before.map(|(_, link)| link);
            // A later view starts from what is committed, unless a rival shows that it may not have.
            let has_rival = before.clone().any(|it| it.head != self.root);
            // The rival may be overwritten, if the root was committed in a still later view.
            let is_newest = |view| root_view == Some(view) || newest_view <= Some(view);
            let follows_root =
                |view| !has_rival && root_view.is_some_and(|it| it <= view) && is_newest(view);
            let after_root = || reseal(ledger, &copies, self.root, follows_root);
            // A view has one log, so its blocks follow one another.
            let found = before
                .find_map(|it| reseal(ledger, &copies, it.head, |view| view == it.view))
                .or_else(|| (index == self.root.blocks).then(after_root)?);
            if let Some(link) = found.as_ref().map(Link::of) {
                self.links.entry(tip(link.head)).or_insert(link);
                let key = (index, Hash::of(&copy.bytes));
                self.resealed.insert(key, link.head.hash);
                self.rebuilt.extend(found);
            } else if let Some((view, head)) = likely_head(ledger, index, &copies[0]) {
                self.nameless = self.nameless.max(Some((view, head.blocks)));
            }
        }
    }

    /// The blocks of the tree of which a disk has a damaged copy, with the right hash in its header
    /// or one that has been computed.
    pub fn spliced_on(&self, disk: &Evidence) -> impl Iterator<Item = Link> {
        disk.damaged.iter().filter_map(|copy| self.link_of(copy))
    }

    fn link_of(&self, copy: &DamagedBlock) -> Option<Link> {
        let hash = match self.resealed.get(&(copy.index, Hash::of(&copy.bytes))) {
            Some(&computed) => computed,
            None => Block::claimed(&copy.bytes)?.hash,
        };
        self.links.get(&(copy.index + 1, hash)).copied()
    }

    /// The view that wrote the last block of the log that ends at `head`, if the tree has it.
    pub fn view_of(&self, head: Head) -> Option<View> {
        self.links.get(&tip(head)).map(|link| link.view)
    }

    /// The logs in the tree that have a raise of the level after their first `blocks` blocks.
    pub fn raised_after(&self, blocks: u64) -> BTreeSet<Tip> {
        let mut raised = BTreeSet::new();
        for (&child, link) in &self.links {
            if link.is_raise && link.index() >= blocks || raised.contains(&parent(link)) {
                raised.insert(child);
            }
        }
        raised
    }

    /// The complete logs that extend `base`, including `base` itself.
    pub fn extensions(&self, base: Head) -> BTreeSet<Tip> {
        let mut complete = BTreeSet::from([tip(base)]);
        // `links` is ordered by block index, so each block is visited after its parent.
        for (&child, link) in &self.links {
            if complete.contains(&parent(link)) {
                complete.insert(child);
            }
        }
        complete
    }

    /// The prefixes of the log that ends at `head`, as far back as the surveys show. Each key is a
    /// prefix's length in blocks, and its value is the hash of the prefix's last block.
    pub fn prefixes(&self, head: Head) -> BTreeMap<u64, Hash> {
        std::iter::successors(Some(tip(head)), |child| self.links.get(child).map(parent)).collect()
    }

    /// Rebuilds a block in memory from its damaged copies, to prove that it can be done. The
    /// recovered replicas will splice the block again when they run.
    fn splice(&self, ledger: LedgerId, (blocks, hash): Tip, disks: &[&Evidence]) -> Vec<Block> {
        let index = blocks - 1;
        let damaged = disks.iter().flat_map(|disk| &disk.damaged);
        let nearby: Vec<_> = damaged
            .filter(|it| it.index <= index && index - it.index <= SPLICE_REACH)
            .collect();
        // Splice forward from each nearby block whose hash is known, nearest first. No header need
        // survive between that block and the wanted one.
        let earliest = index.saturating_sub(SPLICE_REACH);
        let intact = self
            .links
            .range((earliest, Hash::ZERO)..(blocks, Hash::ZERO));
        let starts = intact.rev().map(|(_, link)| link.head).chain([self.root]);
        let wanted = BlockRef {
            address: Address::Log(index),
            hash,
        };
        let mut attempts = starts.map(|start| {
            let mut chain_splicer = ChainSplicer::of(ledger, wanted).knowing(start);
            for copy in nearby.iter().filter(|copy| copy.index >= start.blocks) {
                chain_splicer.add(copy.index, Bytes::copy_from_slice(&copy.bytes));
            }
            chain_splicer.splice()
        });
        attempts
            .find(|blocks| !blocks.is_empty())
            .unwrap_or_default()
    }
}

fn parent(link: &Link) -> Tip {
    (link.index(), link.parent)
}

fn bytes_of(copy: &DamagedBlock) -> Bytes {
    Bytes::copy_from_slice(&copy.bytes)
}
