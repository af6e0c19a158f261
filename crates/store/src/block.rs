//! The block: 4 KiB that name their ledger and their place, and carry their own hash and their
//! parent's.
//!
//! Nothing in the header is original. It can all be worked out from the body and the block's
//! surroundings, which is why an entry survives the loss of every copy of its block's header.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::Hash;

use crate::{Address, LedgerId, TableKind, TableName};

pub const FORMAT_VERSION: u8 = 3;
pub const BLOCK_SIZE: usize = 4096;
pub const BODY_SIZE: usize = BLOCK_SIZE - HEADER_SIZE;
pub(crate) const HEADER_SIZE: usize = 64;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// Of all the block's other bytes, padding included.
    pub(crate) hash: Hash,
    pub(crate) parent: Hash,
    ledger: u64,
    version: u8,
    /// 0 for the log, or else a `TableKind`.
    kind: u8,
    used: u16,
    reserved: u32,
    first_segment: u32,
    end_segment: u32,
    index: u64,
}

impl Header {
    /// What some bytes claim, unverified.
    pub(crate) fn claimed(bytes: &[u8]) -> Option<Self> {
        Self::try_from_slice(bytes.get(..HEADER_SIZE)?).ok()
    }

    fn address(&self) -> Option<Address> {
        if self.kind == 0 {
            return Some(Address::Log(self.index));
        }
        let kind = TableKind::ALL
            .into_iter()
            .find(|&kind| kind as u8 == self.kind)?;
        Some(Address::Table(
            TableName {
                kind,
                first: self.first_segment,
                end: self.end_segment,
            },
            self.index,
        ))
    }
}

/// A block that agrees with its own hash. That does not make it the *right* block: a lost write
/// leaves one just as sound. Only a [`BlockRef`] from elsewhere can say that.
#[derive(Clone)]
pub struct Block {
    name: BlockRef,
    parent: Hash,
    ledger: LedgerId,
    used: u16,
    bytes: Bytes,
}

impl Block {
    /// Beyond any real block, and far enough from `u64::MAX` that arithmetic on indexes cannot
    /// overflow.
    const INDEX_LIMIT: u64 = 1 << 48;

    pub fn seal(ledger: LedgerId, address: Address, parent: Hash, body: &[u8]) -> Self {
        assert!(body.len() <= BODY_SIZE);
        let (kind, first_segment, end_segment) = match address {
            Address::Log(_) => (0, 0, 0),
            Address::Table(name, _) => (name.kind as u8, name.first, name.end),
        };
        let used = body.len() as u16;
        let header = Header {
            hash: Hash::ZERO,
            parent,
            ledger: ledger.0,
            version: FORMAT_VERSION,
            kind,
            used,
            reserved: 0,
            first_segment,
            end_segment,
            index: address.index(),
        };
        let mut bytes = Vec::with_capacity(BLOCK_SIZE);
        header.serialize(&mut bytes).expect("a Vec takes any write");
        bytes.extend_from_slice(body);
        bytes.resize(BLOCK_SIZE, 0);
        let hash = Hash::of(&bytes);
        bytes[..Hash::SIZE].copy_from_slice(&hash.0);
        Self {
            name: BlockRef { address, hash },
            parent,
            ledger,
            used,
            bytes: bytes.into(),
        }
    }

    /// The one place where bytes from a disk or a peer become a block.
    pub fn verify(bytes: Bytes) -> Result<Self, Flaw> {
        let mut unhashed: [u8; BLOCK_SIZE] = bytes[..].try_into().map_err(|_| Flaw::Absent)?;
        let header = Header::claimed(&unhashed).ok_or(Flaw::Garbled)?;
        unhashed[..Hash::SIZE].fill(0);
        if header.hash == Hash::ZERO && unhashed == [0; BLOCK_SIZE] {
            return Err(Flaw::Absent);
        }
        let sound = header.version == FORMAT_VERSION
            && usize::from(header.used) <= BODY_SIZE
            && header.index < Self::INDEX_LIMIT
            && header.hash == Hash::of(&unhashed);
        let address = header.address().filter(|_| sound).ok_or(Flaw::Garbled)?;
        let (name, ledger) = (
            BlockRef {
                address,
                hash: header.hash,
            },
            LedgerId(header.ledger),
        );
        Ok(Self {
            name,
            parent: header.parent,
            ledger,
            used: header.used,
            bytes,
        })
    }

    pub fn name(&self) -> BlockRef {
        self.name
    }

    pub fn address(&self) -> Address {
        self.name.address
    }

    pub fn hash(&self) -> Hash {
        self.name.hash
    }

    /// The hash of the block before it in the log or its table, or zero for the first.
    pub fn parent(&self) -> Hash {
        self.parent
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn body(&self) -> &[u8] {
        &self.bytes[HEADER_SIZE..][..usize::from(self.used)]
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// A copy that does not keep alive the whole batch or read that this block came in.
    pub(crate) fn detached(&self) -> Self {
        Self {
            bytes: Bytes::copy_from_slice(&self.bytes),
            ..*self
        }
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.fmt(f)
    }
}

/// Between replicas a block goes without its trailing zeros: a small batch is mostly padding.
impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let words = self.bytes.as_chunks::<16>().0;
        let length = words
            .iter()
            .rposition(|word| *word != [0; 16])
            .map_or(0, |last| (last + 1) * 16);
        (length as u16).serialize(writer)?;
        writer.write_all(&self.bytes[..length])
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; BLOCK_SIZE];
        let sent = bytes.get_mut(..usize::from(u16::deserialize_reader(reader)?));
        reader.read_exact(sent.ok_or_else(|| io::Error::other("it is longer than a block"))?)?;
        Self::verify(bytes.into()).map_err(io::Error::other)
    }
}

/// Exactly one block: where it belongs, and the hash that it must have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockRef {
    pub address: Address,
    pub hash: Hash,
}

impl fmt::Debug for BlockRef {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {:?}", self.address, self.hash)
    }
}

/// What was found in a block's place instead of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("nothing is there")]
    Absent,
    #[error("it cannot be read")]
    Unreadable,
    #[error("its bytes do not match their hash")]
    Garbled,
    #[error("a block that belongs elsewhere is in its place")]
    Misplaced,
    #[error("a block of another founding is in its place")]
    Foreign,
    #[error("an older block is in its place")]
    Stale,
    /// Only a [read-through](crate::Store::read_through) store reports this. It is an outage, and
    /// not a loss.
    #[error("it is not on this disk, and the archive cannot be reached")]
    Unreachable,
}

/// A block that was needed and is not intact here. Mend it, and try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is damaged: {flaw}", block.address)]
pub struct Damage {
    pub block: BlockRef,
    pub flaw: Flaw,
}

/// Why work that both reads and writes could not go on. In either case it can be tried again.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Damage(#[from] Damage),
    #[error("a write failed: {0}")]
    Write(#[from] io::Error),
}
