//! Side records, which move the superblock's commit point without a write of the superblock.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Head;
use mendlog_store::Store;
use mendlog_store::superblock::{Reading, read_side_records};

use super::State;
use crate::Founding;
use crate::walk::last_block;

/// A record of the commit point (rule 17) that is stored beside the superblock, from level 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SideRecord {
    /// The founding that the disk belonged to.
    pub founding: Founding,
    /// The head of the flushed superblock, and that of the one being written, which may be the same.
    /// Both logs begin with `commit`, and their hashes keep the record from being added to any other.
    pub heads: [Head; 2],
    /// A majority has acked this much of the log.
    pub commit: Head,
}

impl SideRecord {
    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory cannot fail")
    }

    /// Decodes stored bytes, which may be padded.
    pub fn decode(mut contents: &[u8]) -> Option<Self> {
        Self::deserialize(&mut contents).ok()
    }

    /// Moves the commit point of `state` forward, if this record was made for its log.
    pub fn add_to(&self, state: &mut State) {
        if self.is_of(state) && self.heads.contains(&state.head) {
            state.commit = state.commit.max(self.commit);
        }
    }

    fn is_of(&self, state: &State) -> bool {
        state.critical.membership.founding() == Some(self.founding)
    }
}

/// The commit point of the superblock that has `state`, with the disk's side records added.
///
/// The log has been found to go on to `head`. So the superblock that a record was made for may have
/// been lost, and the record still counts if the log has that superblock's head.
///
/// Also returns the error from a sector that cannot be read, and may hold a later record.
pub(super) fn recorded_commit(
    store: &Store,
    reading: &Reading,
    mut state: State,
    head: Head,
) -> io::Result<(Head, Option<String>)> {
    let Some(newest) = &reading.newest else {
        return Ok((state.commit, None));
    };
    let (stored, bad_sector) = read_side_records(store.disk(), newest.directory)?;
    for record in stored.iter().filter_map(|it| SideRecord::decode(it)) {
        record.add_to(&mut state);
        let [base, _] = record.heads;
        if record.is_of(&state)
            && (state.head.blocks + 1..=head.blocks).contains(&base.blocks)
            && store.read(last_block(base)).is_ok()
        {
            state.commit = state.commit.max(record.commit);
        }
    }
    let is_behind = state.commit.blocks < head.blocks;
    Ok((state.commit, bad_sector.filter(|_| is_behind)))
}
