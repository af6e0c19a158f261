//! Reads attachments, which may begin in the blocks before their entries.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_store::{Address, BlockRef, Damage, LogBlock, Piece};

use super::{Caching, LogReader};
use crate::Entry;

impl LogReader<'_> {
    /// Reads the attachments that are left out of `entries`.
    pub fn attach<'e>(
        &self,
        entries: impl IntoIterator<Item = &'e mut Entry>,
        caching: Caching,
    ) -> Result<(), Damage> {
        let mut unread = Vec::new();
        for entry in entries.into_iter().filter(|it| it.annex.omitted() > 0) {
            let memo = self.memo_for(entry.position);
            match memo.and_then(|it| it.attachments.get(&entry.position)) {
                Some(known) => entry.attach(known),
                None => unread.push(entry),
            }
        }
        unread.sort_by_key(|entry| entry.position);
        // A read of the archive may be cut short, and only finished groups are in the memo.
        let group = if self.store.is_read_through() {
            16
        } else {
            usize::MAX
        };
        for entries in unread.chunks_mut(group) {
            let positions = Vec::from_iter(entries.iter().map(|entry| entry.position));
            let attachments = self.attachments(&positions, caching)?;
            for (entry, attachment) in entries.iter_mut().zip(attachments) {
                if let Some(memo) = self.memo_for(entry.position) {
                    memo.attachments.insert(entry.position, attachment.clone());
                }
                entry.attach(attachment);
            }
        }
        Ok(())
    }

    /// Reads the attachments of the entries at some ascending positions.
    fn attachments(
        &self,
        positions: &[Position],
        caching: Caching,
    ) -> Result<Vec<Vec<u8>>, Damage> {
        let homes = self.locate_all(positions)?;
        let mut blocks = BTreeMap::<u64, LogBlock>::new();
        let mut wanted = Vec::from_iter(homes.iter().copied().zip(positions.iter().copied()));
        while !wanted.is_empty() {
            let mut names = Vec::from_iter(wanted.iter().map(|it| it.0));
            names.dedup();
            names.retain(|name| !blocks.contains_key(&name.address.index()));
            blocks.extend(
                self.blocks(&names, caching)?
                    .into_iter()
                    .map(|it| (it.index(), it)),
            );
            let further = |(name, position): (BlockRef, Position)| {
                Some((
                    continued_from(&blocks[&name.address.index()], position)?,
                    position,
                ))
            };
            wanted = wanted.into_iter().filter_map(further).collect();
        }
        let join = |(home, &position): (&BlockRef, _)| {
            let index = home.address.index();
            piece_of(&blocks[&index], position).joined(blocks.range(..index).rev().map(|it| it.1))
        };
        Ok(homes.iter().zip(positions).map(join).collect())
    }
}

/// The previous block, if it has some of the attachment of the entry at `position`.
pub(crate) fn continued_from(block: &LogBlock, position: Position) -> Option<BlockRef> {
    let previous = BlockRef {
        address: Address::Log(block.index().checked_sub(1)?),
        hash: block.block().parent(),
    };
    (block.stamp().first == position && piece_of(block, position).offset > 0).then_some(previous)
}

/// What `block` has of the attachment of the entry at `position`, which ends there or is the next.
fn piece_of(block: &LogBlock, position: Position) -> Piece<'_> {
    let entry = block.entries().find(|it| it.position == position);
    let unfinished = || block.last_piece().unwrap_or_default().0;
    entry.map_or_else(unfinished, |it| it.piece)
}
