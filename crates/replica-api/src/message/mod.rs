//! The messages between replicas, and their encoding. [`Message::decode`] is the only place where a
//! peer's bytes are parsed.
//!
//! The messages of the view change and the read index are defined in `mendlog_vsr`, and wrapped in
//! `Body::Protocol`.
//!
//! The encoding of every message is frozen, and `golden_tests` pins its bytes. To send something
//! new, add a variant to [`Body`] with a new tag (20 and 35 are retired), and give its wire version in [`Body::since`].

mod clearance;
mod disk_pace;
mod gossip;
mod link;
mod machine;
mod members;
mod packed;
mod place;
mod version;

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_archive::BucketId;
use mendlog_base::{Hash, Head, MemberId, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_ledger::{BankId, Request};
use mendlog_receipt::{Signature, TreeHash};
use mendlog_state::{Checkpoint, WriteAnswer};
use mendlog_store::{Batch, Block, BlockRef, ClusterId};
use mendlog_vsr::{BootId, Lineage, Report, Stalemate};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use clearance::{AddressStatus, Clearance, ClearanceNames, ElectionId, Verdict};
pub use disk_pace::DiskPace;
pub use gossip::{
    Alarms, ArchiveGossip, BucketGossip, BucketNews, ClockSample, Gossip, LogEnd, Ping, StoreIds,
    WantedTimeouts,
};
pub use machine::MachineClaim;
pub use members::{RosterClaim, RosterStatus, Stamp, Trust};
pub use packed::{Packer, Unpacker};
pub use place::Place;

use crate::levels::LevelClaim;
use crate::{Founding, Rejection};

pub use link::LinkClass;
pub use version::WireVersion;

/// A message from one replica to another.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub body: Body,
    /// The sender's founding (ledger ID and incarnation), if it has joined one. A replica ignores
    /// messages from any founding other than its own.
    pub founding: Option<Founding>,
    /// The sender's boot ID. The receiver acts on a message only after the process with this ID has
    /// echoed the receiver's own boot ID, which shows that messages flow both ways.
    pub boot: BootId,
    /// The level that the sender offers, and the level that it knows the ledger to be at.
    pub levels: LevelClaim,
    /// It is left out by a founder that knows of no change in the roster.
    #[borsh(skip)]
    pub stamp: Option<Stamp>,
}

/// The contents of a [`Message`]. Each variant's number is its tag on the wire.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Body {
    /// A message of the VSR protocol.
    Protocol(mendlog_vsr::Message) = 0,
    /// The sender's periodic report of its own condition.
    Gossip(Box<Gossip>) = 1,

    /// Clients' writes, from a frontend to the primary. `frontend` is the sender's boot ID.
    Forward {
        frontend: BootId,
        requests: Vec<(CallId, Request)>,
    } = 2,
    /// Like `Forward`, from a frontend that has checked these writes' callers against this revision
    /// of the denials. `Forward` stands for revision 0, with no bound.
    ///
    /// With no requests, it says that a read is waiting for the log's time to pass `upper_bound`.
    ForwardChecked {
        frontend: BootId,
        revision: u64,
        /// The frontend's upper bound on the time, after all these writes had reached it.
        upper_bound: Option<Timestamp>,
        requests: Vec<(CallId, Request)>,
    } = 70,
    /// The primary's answers to forwarded writes. `frontend` is the boot ID of the process that
    /// forwarded them.
    Answer {
        frontend: BootId,
        answers: Vec<(CallId, Result<WriteAnswer, Rejection>)>,
    } = 3,

    /// A new batch, from the primary. This is the VSR paper's Prepare.
    Prepare {
        view: View,
        commit: Head,
        batch: Batch,
        /// The backups to which the receiver should relay the batch.
        onward: ReplicaSet,
    } = 4,
    /// From the primary to a backup: the batch that starts at block `start` will arrive from
    /// `relay`, and not directly.
    Expect {
        view: View,
        commit: Head,
        relay: ReplicaId,
        start: u64,
        head: Head,
    } = 5,
    /// A batch that a relay passes on.
    Passed { view: View, batch: Batch } = 6,
    /// Asks for a view's log from block `from` on, which a backup has missed. This is the paper's
    /// GetState.
    Pull { view: View, from: u64 } = 7,
    /// Like `Pull`, for only the batches that begin in the blocks from `from` to just before `until`.
    PullPart { view: View, from: u64, until: u64 } = 231,
    /// The answer to either, which is empty if the sender has nothing to give. This is the paper's
    /// NewState.
    Pulled {
        view: View,
        from: u64,
        batches: Vec<Batch>,
    } = 8,

    /// Asks for blocks by address and hash, for a repair or a state transfer.
    RequestBlocks(RequestBlocks) = 9,
    /// The answer to `RequestBlocks`.
    Blocks(Blocks) = 10,

    /// Sent by the primary to a distant replica, just before the batch that ends at `head`. It says
    /// which of the batch's requests that replica forwarded, so that the replica can answer their
    /// callers as soon as it has applied the batch itself. `frontend` is that replica's boot ID.
    BatchSlots {
        frontend: BootId,
        head: Head,
        slots: SlotList,
    } = 11,

    /// Says which founding the sender belongs to. It also serves as the handshake in which a
    /// process echoes the receiver's boot ID.
    Announce(Announcement) = 12,
    /// A hash from the sender's committed log, for detecting forks.
    CommitHash(CommitHash) = 13,

    /// The root of the sender's receipt tree at one size, and perhaps its signature of that root.
    TreeRoot(Box<TreeRoot>) = 14,

    /// The ledgers in the sender's checkpoints. It is sent only while a peer has other checkpoints.
    LedgerDigests(Box<LedgerDigests>) = 230,

    /// From the primary: how many epochs the committed log marks as archived. A backup whose disk is
    /// too full to follow the log needs this in order to prune.
    Archived { epochs: u32 } = 15,

    /// A reading of the sender's clock, outside gossip. The primary asks for these before it stamps
    /// a hold.
    Clock {
        sample: Box<ClockSample>,
        /// Whether the receiver should send its own reading back at once.
        wants_reply: bool,
    } = 16,
    /// The reply to `Clock` from a replica that has an upper bound on the true time.
    ClockWithBound {
        sample: Box<ClockSample>,
        upper_bound: Timestamp,
    } = 23,
    /// The last time that the sender knows the cluster to have reached. It is sent while the clocks
    /// show a leap, and in reply to one that is much earlier.
    AcceptedTime(Timestamp) = 24,

    /// The most entries that the sender has memory for in the ID window.
    WindowCapacity { entries: u64 } = 17,

    /// What the sender has found in the bucket with this ID.
    BucketNews(BucketId, BucketNews) = 83,

    /// Where the sender runs, and where its disk has run.
    Environment(Box<EnvironmentClaim>) = 18,
    /// A block of the sender's committed log from before the receiver's commit point, which the
    /// sender has pruned. It can show a fork, but never that there is none.
    EarlierHash(BlockRef) = 19,

    /// A lower bound on the time that the sender remembers, and that the clocks no longer give.
    KnownTime { earliest: Timestamp } = 21,

    /// How the sender has divided a tight ID window, for a peer that has restarted since.
    WindowDivision {
        /// The number of entries in the sender's window, as last measured.
        entries: u64,
        division: Division,
    } = 22,

    /// From the primary: a majority has acked `commit`, and the receiver's superblock should say that
    /// it is committed. Nothing is to be applied yet.
    RecordCommit { view: View, commit: Head } = 30,
    /// To the primary: how many blocks the sender's superblock says are committed.
    CommitRecorded { blocks: u64 } = 31,

    /// Whether the sender's view is cleared to serve, and what the sender knows that bears on that.
    Clearance {
        /// How often the sender's account has changed, so that a late message can be told from a new one.
        changes: u64,
        account: Box<Clearance>,
    } = 50,
    /// A `Clearance`, with the names of what it is about, and its sender's address status.
    NamedClearance {
        changes: u64,
        account: Box<(Clearance, ClearanceNames, AddressStatus)>,
    } = 150,

    /// To the primary: how well the sender is placed to lead.
    Place(Place) = 120,
    /// How long the sender's writes take. It is sent only while they are slow.
    DiskPace(DiskPace) = 220,
    /// How long the sender is usually kept from running. It is sent only while that is noticeable.
    Lateness { micros: u64 } = 221,

    /// A `DoViewChange` with its sender's lineage, or a `Heartbeat` with its view's.
    WithLineage(Box<(mendlog_vsr::Message, Lineage)>) = 60,
    /// The sender's account of its disk, for peers that it does not vote for too.
    DiskReport(Box<DiskReport>) = 61,
    /// Who the sender takes the members to be.
    Roster(Box<RosterClaim>) = 130,
    /// Which machine the sender runs on, and which it takes the members to be.
    Machine(Box<MachineClaim>) = 180,
    /// The sender is about to stop, because the archive shows its disk to be a copy's.
    Withdrawn = 181,

    /// What the sender's machine remembers apart from its data disk.
    Watermark(Box<WatermarkClaim>) = 165,

    /// The reply to gossip from a process that has yet to read its disk, and so knows no founding.
    Opening = 225,
}

impl Body {
    /// The oldest wire version that this build speaks, and that has this kind of message.
    fn since(&self) -> WireVersion {
        match self {
            Self::Lateness { .. } | Self::LedgerDigests(_) | Self::PullPart { .. } => {
                WireVersion::V15
            }
            Self::AcceptedTime(_)
            | Self::Announce(_)
            | Self::Answer { .. }
            | Self::Archived { .. }
            | Self::BatchSlots { .. }
            | Self::Blocks(_)
            | Self::BucketNews(..)
            | Self::Clearance { .. }
            | Self::Clock { .. }
            | Self::ClockWithBound { .. }
            | Self::CommitHash(_)
            | Self::CommitRecorded { .. }
            | Self::EarlierHash(_)
            | Self::Environment(_)
            | Self::Expect { .. }
            | Self::Forward { .. }
            | Self::ForwardChecked { .. }
            | Self::Gossip(_)
            | Self::KnownTime { .. }
            | Self::NamedClearance { .. }
            | Self::Passed { .. }
            | Self::DiskPace(_)
            | Self::Machine(_)
            | Self::Opening
            | Self::Withdrawn
            | Self::Place(_)
            | Self::Prepare { .. }
            | Self::Protocol(_)
            | Self::Pull { .. }
            | Self::Pulled { .. }
            | Self::RecordCommit { .. }
            | Self::RequestBlocks(_)
            | Self::Roster(_)
            | Self::DiskReport(_)
            | Self::TreeRoot(_)
            | Self::Watermark(_)
            | Self::WindowCapacity { .. }
            | Self::WindowDivision { .. }
            | Self::WithLineage(_) => WireVersion::V14,
        }
    }

    /// Whether a voter acts on this message from a standby. Whatever it could count or obey is left
    /// out. The protocol judges its own messages.
    pub fn is_open_to_standbys(&self) -> bool {
        matches!(
            self,
            Self::Protocol(_)
                | Self::Announce(_)
                | Self::Gossip(_)
                | Self::CommitHash(_)
                | Self::DiskReport(_)
                | Self::Environment(_)
                | Self::Clearance { .. }
                | Self::NamedClearance { .. }
                | Self::Forward { .. }
                | Self::ForwardChecked { .. }
                | Self::Pull { .. }
                | Self::PullPart { .. }
                | Self::RequestBlocks(_)
                | Self::Blocks(_)
        )
    }

    /// Whether the message could count toward a view, a commit or a read.
    pub fn is_counted(&self) -> bool {
        matches!(
            self,
            Self::Protocol(_) | Self::WithLineage(_) | Self::CommitRecorded { .. }
        )
    }

    /// The sender's commit point, if the message has it.
    pub fn commit(&self) -> Option<Head> {
        match self {
            Self::Protocol(message) => message.commit(),
            Self::WithLineage(pair) => pair.0.commit(),
            Self::Prepare { commit, .. } | Self::Expect { commit, .. } => Some(*commit),
            _ => None,
        }
    }
}

/// What a replica says of its machine, ahead of each vote and while no view is steady.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct WatermarkClaim {
    /// The machine's watermark, if it has one for the sender's founding.
    pub head: Option<Head>,
    /// A watermark, perhaps another machine's, that the sender's disk lacked when it heard of it.
    pub heard: Option<Head>,
    /// Whether the machine would remember having served this ledger, and does not.
    pub is_new_machine: bool,
}

/// What a replica says of its disk, with its gossip.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DiskReport {
    /// What the sender would report in a view change.
    pub report: Report,
    /// The cold starts that it knows of.
    pub lineage: Lineage,
    /// Whether its disk has all those names.
    pub is_flushed: bool,
    /// The last view whose lineage its process has been given.
    pub following: View,
    /// The peers whose committed log it has found to differ from its own.
    pub diverged: ReplicaSet,
    /// Why no view forms, if it knows of a doubt.
    pub stalemate: Option<Stalemate>,
}

/// A division of the free room in a tight ID window between the banks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Division {
    /// How much room was free. An earlier division had more.
    pub free: u64,
    /// How many entries each bank may have in the window, whatever the others send.
    pub by_bank: BTreeMap<BankId, u64>,
}

/// A request for blocks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RequestBlocks {
    /// The boot ID of the requesting process.
    pub asker: BootId,
    /// Identifies the request. The response repeats it.
    pub number: u64,
    pub blocks: Vec<BlockRef>,
    /// How many log blocks before the first requested block are wanted as well. The requester does
    /// not know their hashes yet.
    pub ancestors: u16,
    /// Whether damaged copies are wanted too, for splicing.
    pub damaged_copies: bool,
}

/// The response to [`RequestBlocks`]. If a requested block is not in the response, the sender has
/// no intact copy of it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Blocks {
    pub asker: BootId,
    pub number: u64,
    pub blocks: Vec<Block>,
    /// The log blocks that precede the requested block, newest first.
    pub ancestors: Vec<Block>,
    /// For each requested block that is damaged at the sender: the raw bytes that the sender has
    /// for that block and for the log blocks just before it, each with its block index.
    pub damaged_copies: Vec<(BlockRef, Vec<(u64, Bytes)>)>,
}

/// What a replica says about its own disk, in an [`Announcement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    /// The replica's disk is blank and belongs to no founding. It may once have held a ledger and
    /// been wiped, so unlike a newly formatted disk, it cannot help to found a new cluster.
    Empty,
    Formatted,
    Proposed(Founding),
    Member(Founding),
}

/// A replica's statement of which founding it belongs to. A joining replica sends one to every
/// peer. A running replica sends one in reply, or to ask a new process to echo its boot ID.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub claim: Claim,
    /// The receiver's boot ID, as the sender last heard it. A correct echo shows that the sender
    /// hears the receiver, and that this message was not sent before the receiver started.
    pub echo: Option<BootId>,
    /// Whether the receiver should send its own announcement back.
    pub wants_reply: bool,
}

/// A reply to gossip, for detecting forks. It gives the hash that the sender's committed log has
/// for the block at the receiver's commit point.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommitHash {
    pub boot: BootId,
    pub index: u64,
    /// The block's hash, or `None` if the sender cannot read it because that part of its history is
    /// damaged or missing.
    pub hash: Option<Hash>,
}

/// What a replica says about its environment. Each number is a digest, as in
/// [`Config::environment`](crate::Config::environment).
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct EnvironmentClaim {
    /// The environment of the sender's process.
    pub current: u64,
    /// The environment in which the sender's disk last followed a view, if it has a note of that.
    pub last: Option<u64>,
    /// The same for each replica, as far as the sender has seen.
    pub known: [Option<u64>; ReplicaId::LIMIT as usize],
}

impl EnvironmentClaim {
    /// Whether the sender's disk last followed a view in another environment.
    pub fn has_moved(&self) -> bool {
        self.last.is_some_and(|last| last != self.current)
    }
}

/// The root that one replica has computed for the receipt tree at one size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TreeRoot {
    /// How many leaves the tree has.
    pub size: u64,
    pub root: TreeHash,
    /// The replica's Ed25519 public key, and its signature of the size, the root and the founding.
    /// This is `None` until the replica has heard that a majority has computed the same root.
    pub signature: Option<([u8; 32], Signature)>,
}

/// A replica's current and previous checkpoints, each with [the digest](mendlog_state::Manifest::ledger_digest) of its
/// ledger.
pub type LedgerDigests = [Option<(Checkpoint, Hash)>; 2];

/// A call's sequence number at the frontend that received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallId(pub u64);

/// A list of pairs: the index of a request in a batch, and the call that is waiting for that
/// request's answer.
pub type SlotList = Vec<(u32, CallId)>;

/// The bytes were not an intact message from this cluster.
#[derive(Debug, thiserror::Error)]
#[error("not a message of this cluster")]
pub struct Malformed;

/// Appends the checksum of the bytes from `start` on.
fn append_checksum(cluster: ClusterId, start: usize, out: &mut Vec<u8>) {
    out.extend(xxh3_64_with_seed(&out[start..], cluster.0).to_le_bytes());
}

/// Checks the checksum that ends `bytes`, and returns what it covers.
fn without_checksum(cluster: ClusterId, bytes: &[u8]) -> Result<&[u8], Malformed> {
    let (body, checksum) = bytes.split_last_chunk().ok_or(Malformed)?;
    let is_intact = u64::from_le_bytes(*checksum) == xxh3_64_with_seed(body, cluster.0);
    is_intact.then_some(body).ok_or(Malformed)
}

impl Message {
    /// The largest size of an encoded message, in bytes.
    pub const MAX_SIZE: usize = 8 << 20;

    /// The first wire version that has this message. The message must not be sent on a link that
    /// has negotiated an older version, because the peer could not decode it.
    pub fn since(&self) -> WireVersion {
        self.body.since()
    }

    /// Appends the message's encoding to `out`. It ends with a checksum that is keyed by the
    /// cluster.
    pub fn encode(&self, cluster: ClusterId, out: &mut Vec<u8>) {
        let start = out.len();
        self.serialize(out).expect("a Vec takes any write");
        if let Some(stamp) = self.stamp {
            stamp.serialize(out).expect("a Vec takes any write");
        }
        append_checksum(cluster, start, out);
    }

    /// Parses and verifies a message, including the hashes of its blocks. Hashing is slow, so call
    /// this on the thread that received the bytes rather than on the replica's thread.
    pub fn decode(cluster: ClusterId, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut rest = without_checksum(cluster, bytes)?;
        let mut message = Self::deserialize(&mut rest).map_err(|_| Malformed)?;
        if !rest.is_empty() {
            message.stamp = Some(Stamp::try_from_slice(rest).map_err(|_| Malformed)?);
        }
        Ok(message)
    }

    /// The replica that the message's `sender` says it acts as.
    pub fn place_of(&self, sender: MemberId) -> ReplicaId {
        self.stamp.map_or(sender, |it| it.place)
    }

    /// The sender's founding, if it has joined one.
    pub fn founding(&self) -> Option<Founding> {
        self.founding
    }

    /// The size and the root of the receipt tree that the message signs, if it has a signature.
    pub fn signed_tree(&self) -> Option<(u64, TreeHash)> {
        match &self.body {
            Body::TreeRoot(tree) => tree.signature.map(|_| (tree.size, tree.root)),
            _ => None,
        }
    }

    /// A short name, for traces, metrics and tests.
    pub fn kind(&self) -> &'static str {
        match &self.body {
            Body::Protocol(message) => message.kind(),
            Body::WithLineage(pair) => pair.0.kind(),
            Body::Place(_) => "place",
            Body::DiskPace(_) => "disk-pace",
            Body::Lateness { .. } => "lateness",
            Body::Roster(_) => "roster",
            Body::Machine(_) => "machine",
            Body::DiskReport(_) => "testimony",
            Body::Gossip(_) => "gossip",
            Body::Forward { .. } | Body::ForwardChecked { .. } => "forward",
            Body::Answer { .. } => "answer",
            Body::BatchSlots { .. } => "batch-slots",
            Body::Prepare { .. } => "prepare",
            Body::Expect { .. } => "expect",
            Body::Passed { .. } => "passed",
            Body::Pull { .. } | Body::PullPart { .. } => "pull",
            Body::Pulled { .. } => "pulled",
            Body::RequestBlocks(_) => "request-blocks",
            Body::Blocks(_) => "blocks",
            Body::Announce(_) => "announce",
            Body::CommitHash(_) => "commit-hash",
            Body::EarlierHash(_) => "earlier-hash",
            Body::RecordCommit { .. } => "record-commit",
            Body::CommitRecorded { .. } => "commit-recorded",
            Body::Environment(_) => "environment",
            Body::Watermark(_) => "watermark",
            Body::Clearance { .. } | Body::NamedClearance { .. } => "clearance",
            Body::TreeRoot(_) => "tree-root",
            Body::Archived { .. } => "archived",
            Body::KnownTime { .. } => "known-time",
            Body::Clock { .. } | Body::ClockWithBound { .. } => "clock",
            Body::AcceptedTime(_) => "accepted-time",
            Body::BucketNews(..) => "bucket-news",
            Body::LedgerDigests(_) => "ledger-digests",
            Body::Opening => "opening",
            Body::Withdrawn => "withdrawn",
            Body::WindowCapacity { .. } => "window-capacity",
            Body::WindowDivision { .. } => "window-division",
        }
    }
}

impl fmt::Debug for Message {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.body {
            Body::Protocol(message) => message.fmt(f),
            Body::Forward { requests, .. } | Body::ForwardChecked { requests, .. } => {
                write!(f, "Forward of {}", requests.len())
            }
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
