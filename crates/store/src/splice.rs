//! Putting a log block together from copies that are all damaged.
//!
//! Every replica lays a block out in the same way, so each entry is looked for at one offset in all
//! the copies, and taken from any in which its checksum holds. The header is made anew. Checksums only
//! guide the search: the result is kept if it has the expected hash, and for no other reason.

use bytes::Bytes;
use mendlog_base::Hash;

use crate::block::{HEADER_SIZE, Header};
use crate::entry::{Frame, chain_start};
use crate::{Block, BlockRef, ClusterId};

/// `parents` are guesses at the hash of the block before, tried along with what the copies claim.
pub fn splice(cluster: ClusterId, wanted: BlockRef, copies: &[Bytes], parents: &[Hash]) -> Option<Block> {
    let claimed = copies.iter().filter_map(|copy| Header::claimed(copy)).map(|header| header.parent);
    let mut parents: Vec<Hash> = claimed.chain(parents.iter().copied()).collect();
    parents.sort();
    parents.dedup();
    bodies(cluster, wanted.address.index(), copies)
        .iter()
        .flat_map(|body| parents.iter().map(|&parent| Block::seal(cluster, wanted.address, parent, body)))
        .find(|block| block.hash() == wanted.hash)
}

/// The longest row of intact entries from each intact first entry. There can be several, because one
/// replica may hold an abandoned view's block in this place.
pub(crate) fn bodies(cluster: ClusterId, index: u64, copies: &[Bytes]) -> Vec<Vec<u8>> {
    let copies: Vec<&[u8]> =
        copies.iter().filter_map(|copy| copy.get(HEADER_SIZE..crate::BLOCK_SIZE)).collect();
    let entry_in = |copy: &[u8], body: &mut Vec<u8>, chain: u32| {
        let frame = Frame::at(copy, body.len())?;
        frame.follows(chain).inspect(|_| body.extend_from_slice(frame.bytes))
    };
    let mut bodies = Vec::new();
    for first in &copies {
        let mut body = Vec::new();
        let mut chain = entry_in(first, &mut body, chain_start(cluster, index));
        while let Some(last) = chain {
            chain = copies.iter().find_map(|copy| entry_in(copy, &mut body, last));
        }
        if !body.is_empty() && !bodies.contains(&body) {
            bodies.push(body);
        }
    }
    bodies
}
