//! The *watermark*: a point that the log is known to have committed, which a machine keeps away from
//! its data disk. See `docs/design/start-up.md#when-a-cluster-may-serve`.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Roster};

use crate::Founding;

/// What a machine remembers of its ledger's log, whichever disk it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    /// The only founding to which it applies. A plan begins another.
    pub founding: Founding,
    /// A commit point that a majority has recorded.
    pub head: Head,
    /// An earlier watermark that a running cluster's log was found to lack.
    pub lost: Option<Head>,
    /// The members at that point.
    pub roster: Roster,
}

impl Watermark {
    /// The size of each of the two slots in a watermark file.
    pub const SLOT_SIZE: usize = 4096;

    /// The slot that holds this as its file's write number `sequence`.
    pub fn to_slot(self, sequence: u64) -> Vec<u8> {
        let contents = borsh::to_vec(&(sequence, self)).expect("a watermark can be encoded");
        let mut slot = [&Hash::of(&contents).0[..], &contents].concat();
        slot.resize(Self::SLOT_SIZE, 0);
        slot
    }

    /// The sequence number and the contents of a file's newest intact slot.
    pub fn newest_in(file: &[u8]) -> Option<(u64, Self)> {
        let decode = |mut slot: &[u8]| {
            let (checksum, contents) = <(Hash, (u64, Self))>::deserialize(&mut slot).ok()?;
            (Hash::of(&borsh::to_vec(&contents).ok()?) == checksum).then_some(contents)
        };
        let slots = file.chunks(Self::SLOT_SIZE).filter_map(decode);
        slots.max_by_key(|it| it.0)
    }
}

/// The contents of the `shortfall` note: a watermark for which a cold start is waiting. Through it a
/// plan that is made on another machine learns that the disk is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shortfall {
    /// The founding whose start is waiting.
    pub founding: Founding,
    /// The watermark.
    pub head: Head,
    /// Whether a log goes that far, but with other entries.
    pub is_forked: bool,
}
