//! What a replica tells its peers of its first look at a bucket. See `archive::first_look`.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Hash;

/// What one replica has found in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    /// The bucket's index in the configuration.
    pub bucket: u8,
    pub fact: Fact,
}

/// A reason why a cluster perhaps must not take payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// A restore has replaced the cluster. The finder's lineage is given if it is known, since a
    /// backup may never learn its own once the primary has stopped.
    Superseded {
        lineage: Option<u64>,
        unlogged_ancestor: Option<u64>,
    },
    /// A block with the hash `next` follows the log that has this many `blocks` and ends in `last`.
    /// That matters only if the whole cluster starts from that log.
    Continued { blocks: u64, last: Hash, next: Hash },
}
