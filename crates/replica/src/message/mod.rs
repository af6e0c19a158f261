//! What replicas send one another, and the one place where a peer's bytes become a message.

mod gossip;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet, View};
use mendlog_ledger::Request;
use mendlog_state::Receipt;
use mendlog_store::{Batch, Block, BlockRef, ClusterId};
use mendlog_vsr::BootId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use gossip::{
    Alarms, ArchiveGossip, BucketGossip, ClockSample, Gossip, LogEnd, Ping, WantedTimeouts,
};

use crate::{Founding, Rejection};

/// What one replica sends another.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub(crate) body: Body,
    /// The sender's founding, if it has joined one. A replica acts only on messages of its own.
    pub(crate) founding: Option<Founding>,
    /// The sender's boot ID. A replica acts only on messages from a process that has shown that it
    /// hears the replica.
    pub(crate) boot: BootId,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    Protocol(mendlog_vsr::Message),
    Gossip(Box<Gossip>),

    /// From a frontend to the primary, and back.
    Forward {
        frontend: BootId,
        requests: Vec<(CallId, Request)>,
    },
    Answer {
        frontend: BootId,
        answers: Vec<(CallId, Result<Receipt, Rejection>)>,
    },

    /// From the primary, as it seals each batch.
    Prepare {
        view: View,
        commit: Head,
        batch: Batch,
        /// The backups that it is to be passed on to.
        onward: ReplicaSet,
    },
    /// From the primary to those backups, in the batch's stead.
    Expect {
        view: View,
        commit: Head,
        relay: ReplicaId,
        start: u64,
        head: Head,
    },
    /// From the relay to them.
    Passed {
        view: View,
        batch: Batch,
    },
    /// For the part of a view's log that a backup has missed, from block `from` on.
    Pull {
        view: View,
        from: u64,
    },
    Pulled {
        view: View,
        from: u64,
        batches: Vec<Batch>,
    },

    RequestBlocks(RequestBlocks),
    Blocks(Blocks),

    /// From the primary to a frontend that is far away, ahead of the batch with this head.
    BatchSlots {
        frontend: BootId,
        head: Head,
        places: SlotList,
    },

    Announce(Announcement),
    CommitHash(CommitHash),
}

impl Body {
    /// What its sender holds for committed, if it says.
    pub fn commit(&self) -> Option<Head> {
        match self {
            Self::Protocol(message) => message.commit(),
            Self::Prepare { commit, .. } | Self::Expect { commit, .. } => Some(*commit),
            _ => None,
        }
    }
}

/// "Do you have these blocks?"
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RequestBlocks {
    pub asker: BootId,
    pub number: u64,
    pub blocks: Vec<BlockRef>,
    /// How many of the log blocks before the first are wanted too. Their hashes are not known yet.
    pub ancestors: u16,
    /// Whether damaged copies are wanted too, for splicing.
    pub damaged_copies: bool,
}

/// What was asked for and is not here, the source peer does not have.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Blocks {
    pub asker: BootId,
    pub number: u64,
    pub blocks: Vec<Block>,
    /// Newest first.
    pub ancestors: Vec<Block>,
    /// For each block that is not intact here, what is in its place and its ancestors', by index.
    pub damaged_copies: Vec<(BlockRef, Vec<(u64, Bytes)>)>,
}

/// What a replica says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Claim {
    /// It belongs to no founding, and may have lost one's data, so it cannot help to found another.
    Empty,
    Formatted,
    Proposed(Founding),
    Member(Founding),
}

/// Sent to every peer by a replica on standby. A running replica sends one in reply, or to verify a
/// process.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Announcement {
    pub claim: Claim,
    /// The receiver's boot ID, as the sender last heard it. It shows that the claim was made after
    /// the receiver started, and is not a delayed message from the time when the cluster was really
    /// founded.
    pub echo: Option<BootId>,
    /// Whether the receiver should send its own announcement back.
    pub wants_reply: bool,
}

/// The hash of one block of the sender's committed log, at the index where the receiver's commit
/// point was.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommitHash {
    pub boot: BootId,
    pub index: u64,
    /// `None` if the part of its history that has the hash is damaged, or has yet to be fetched.
    pub hash: Option<Hash>,
}

/// A call's number at its frontend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CallId(pub u64);

/// For some of a batch's requests: which it is, and the call that waits for it.
pub(crate) type SlotList = Vec<(u32, CallId)>;

#[derive(Debug, thiserror::Error)]
#[error("not a message of this cluster")]
pub struct Malformed;

impl Message {
    /// No encoding is longer.
    pub const MAX_SIZE: usize = 8 << 20;

    /// Appends its bytes, which end in a checksum keyed by the cluster.
    pub fn encode(&self, cluster: ClusterId, out: &mut Vec<u8>) {
        let start = out.len();
        self.serialize(out).expect("a Vec takes any write");
        out.extend(xxh3_64_with_seed(&out[start..], cluster.0).to_le_bytes());
    }

    /// Checks everything, blocks' hashes included, so it is best called where the bytes arrive.
    pub fn decode(cluster: ClusterId, bytes: &[u8]) -> Result<Self, Malformed> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(Malformed)?;
        if u64::from_le_bytes(*checksum) != xxh3_64_with_seed(body, cluster.0) {
            return Err(Malformed);
        }
        Self::try_from_slice(body).map_err(|_| Malformed)
    }

    /// The founding of the replica that sent it, if that has joined one.
    pub fn founding(&self) -> Option<Founding> {
        self.founding
    }

    /// Whether it is catch-up or repair, which should travel apart from live traffic.
    pub fn is_bulk(&self) -> bool {
        matches!(self.body, Body::Pulled { .. } | Body::Blocks(_))
    }

    /// A short name, for traces, metrics and tests that drop one kind.
    pub fn kind(&self) -> &'static str {
        match &self.body {
            Body::Protocol(message) => message.kind(),
            Body::Gossip(_) => "gossip",
            Body::Forward { .. } => "forward",
            Body::Answer { .. } => "answer",
            Body::BatchSlots { .. } => "batch-slots",
            Body::Prepare { .. } => "prepare",
            Body::Expect { .. } => "expect",
            Body::Passed { .. } => "passed",
            Body::Pull { .. } => "pull",
            Body::Pulled { .. } => "pulled",
            Body::RequestBlocks(_) => "request-blocks",
            Body::Blocks(_) => "blocks",
            Body::Announce(_) => "announce",
            Body::CommitHash(_) => "commit-hash",
        }
    }
}

impl fmt::Debug for Message {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.body {
            Body::Protocol(message) => message.fmt(f),
            Body::Forward { requests, .. } => write!(f, "Forward of {}", requests.len()),
            Body::Answer { answers, .. } => write!(f, "Answer to {}", answers.len()),
            Body::Blocks(give) => write!(
                f,
                "Give {:?} and {} remains",
                give.blocks,
                give.damaged_copies.len()
            ),
            other => other.fmt(f),
        }
    }
}
