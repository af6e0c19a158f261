//! Splicing: rebuilding a log block from several copies, all of which are damaged.
//!
//! Every replica lays out a block in the same way. So each entry is looked for at the same offset
//! in all the copies, and taken from any copy in which its checksum is valid. The header is
//! recomputed. The checksums only guide the search: the result is accepted only if it has the
//! expected hash.

use std::ops::Range;

use bytes::Bytes;
use mendlog_base::{Hash, Head, Position, View};

use crate::block::{HEADER_SIZE, Header};
use crate::entry::{Frame, chain_start};
use crate::{Address, Block, BlockRef, LedgerId, LogBlock};

/// Rebuilds the block `wanted` from damaged `copies`, if each entry is intact in at least one.
/// `parents` are candidates for the previous block's hash, which are tried along with those in the
/// copies' headers.
pub fn splice(
    ledger: LedgerId,
    wanted: BlockRef,
    copies: &[Bytes],
    parents: &[Hash],
) -> Option<Block> {
    let claimed = copies
        .iter()
        .filter_map(|copy| Header::claimed(copy))
        .map(|header| header.parent);
    let mut parents: Vec<Hash> = claimed.chain(parents.iter().copied()).collect();
    parents.sort();
    parents.dedup();
    bodies(ledger, wanted.address.index(), copies)
        .iter()
        .flat_map(|body| {
            parents
                .iter()
                .map(|&parent| Block::seal(ledger, wanted.address, parent, body))
        })
        .find(|block| block.hash() == wanted.hash)
}

/// How many bytes of a computed hash must survive in a header to confirm it.
const CONFIRMING_BYTES: usize = 4;

/// The entries of log block `index` that survive in its `copies`, from the first one's first entry
/// on, sealed after `parent`. Nothing verifies the result's hash, or that no entry is missing.
pub fn seal_remains(
    ledger: LedgerId,
    index: u64,
    copies: &[Bytes],
    parent: Hash,
) -> Option<LogBlock> {
    let own = copies.get(..1).filter(|_| index < Block::INDEX_LIMIT)?;
    bodies(ledger, index, own).first()?;
    let body = bodies(ledger, index, copies).into_iter().next()?;
    LogBlock::parse(Block::seal(ledger, Address::Log(index), parent, &body))
}

/// Rebuilds the block after `parent` although its hash is destroyed and nothing else names it. It
/// must be known to follow `parent`: either its header says so, or `follows` accepts its view.
/// The result is whole if it ends a batch, or if the next block's entries follow on from it.
pub fn reseal(
    ledger: LedgerId,
    copies: &[Bytes],
    parent: Head,
    follows: impl Fn(View) -> bool,
) -> Option<LogBlock> {
    let block = seal_remains(ledger, parent.blocks, copies, parent.hash)?;
    let stamp = block.stamp();
    let is_named = Header::claimed(&copies[0])?.parent == parent.hash;
    let is_next = stamp.first == parent.position + 1
        && stamp.time >= parent.time
        && !block.continues_another_block();
    (is_next && (is_named || follows(stamp.view))).then_some(block)
}

/// The view and the head of the batch that ends in this copy of log block `index`, if its entries
/// are intact. The hash is only the likeliest: the one that the header's parent gives, if the
/// header's own is blank or partly agrees, and otherwise the header's own.
pub fn likely_head(ledger: LedgerId, index: u64, copy: &Bytes) -> Option<(View, Head)> {
    let header = Header::claimed(copy)?;
    let block = seal_remains(ledger, index, std::slice::from_ref(copy), header.parent)?;
    let mut head = block.head();
    let pairs = head.hash.0.iter().zip(&header.hash.0);
    if header.hash != Hash::ZERO && pairs.filter(|it| it.0 == it.1).count() < CONFIRMING_BYTES {
        head.hash = header.hash;
    }
    block.ends_batch().then_some((block.stamp().view, head))
}

/// Returns the position of the last entry that can be recovered from these copies. If splicing
/// fails, the entry after that one is lost.
pub(crate) fn intact_through(ledger: LedgerId, index: u64, copies: &[Bytes]) -> Option<Position> {
    let bodies = bodies(ledger, index, copies);
    let blocks = bodies
        .iter()
        .map(|body| Block::seal(ledger, Address::Log(index), Hash::ZERO, body));
    blocks
        .filter_map(LogBlock::parse)
        .map(|block| block.last())
        .max()
}

/// Locates the entry at `position` in one damaged copy of its block. Returns the byte range that
/// the entry occupies, or occupied before it was damaged.
pub fn find_entry(
    ledger: LedgerId,
    index: u64,
    copy: &[u8],
    position: Position,
) -> Option<Range<usize>> {
    let body = copy.get(HEADER_SIZE..)?;
    let padding = body.iter().rposition(|&byte| byte != 0)? + 1;
    let chained_at = |offset: usize| {
        let before = body
            .get(..offset)?
            .last_chunk()
            .map(|&checksum| u32::from_le_bytes(checksum));
        Frame::at(body, offset)?.follows(before.unwrap_or(chain_start(ledger, index)))
    };
    // Each entry's checksum is chained to the previous entry's, so an entry that follows a damaged
    // one cannot be verified directly. Accept it if the next entry's checksum chains to it, or if
    // only padding follows.
    let span_of = |position: Position| {
        let tagged = |offset| Frame::at(body, offset).filter(|frame| frame.is_tagged(position));
        let mut spans =
            (0..body.len()).filter_map(|offset| Some(offset..offset + tagged(offset)?.bytes.len()));
        spans.find(|span| {
            chained_at(span.start).or(chained_at(span.end)).is_some() || span.end == padding
        })
    };
    let between = || match (
        span_of(Position(position.0.checked_sub(1)?)),
        span_of(position + 1),
    ) {
        (None, None) => None,
        (before, after) => {
            Some(before.map_or(0, |span| span.end)..after.map_or(padding, |span| span.start))
        }
    };
    let span = span_of(position)
        .or_else(between)
        .filter(|span| !span.is_empty())?;
    Some(HEADER_SIZE + span.start..HEADER_SIZE + span.end)
}

/// Returns the candidate bodies: for each intact first entry, the longest chain of intact entries
/// that follows it. There can be several, because a replica may hold a block from an abandoned view
/// at the same index.
pub(crate) fn bodies(ledger: LedgerId, index: u64, copies: &[Bytes]) -> Vec<Vec<u8>> {
    let copies: Vec<&[u8]> = copies
        .iter()
        .filter_map(|copy| copy.get(HEADER_SIZE..crate::BLOCK_SIZE))
        .collect();
    let entry_in = |copy: &[u8], body: &mut Vec<u8>, chain: u32| {
        let frame = Frame::at(copy, body.len())?;
        frame
            .follows(chain)
            .inspect(|_| body.extend_from_slice(frame.bytes))
    };
    let mut bodies = Vec::new();
    for first in &copies {
        let mut body = Vec::new();
        let mut chain = entry_in(first, &mut body, chain_start(ledger, index));
        while let Some(last) = chain {
            chain = copies
                .iter()
                .find_map(|copy| entry_in(copy, &mut body, last));
        }
        if !body.is_empty() && !bodies.contains(&body) {
            bodies.push(body);
        }
    }
    bodies
}
