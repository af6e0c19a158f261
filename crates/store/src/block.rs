//! Blocks: the 4 KiB unit of reading, writing, verification and repair. A block's header holds its
//! ledger ID, its address, its own hash and the previous block's hash.
//!
//! Every header field can be recomputed from the body and from neighbouring blocks. That is why an
//! entry survives even if its block's header is destroyed on every replica.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, Level, View};

use crate::{Address, FORMAT_VERSION, LedgerId, TableKind, TableName};

/// The size of a block in bytes.
pub const BLOCK_SIZE: usize = 4096;
/// The bytes of a block that are available for its body.
pub const BODY_SIZE: usize = BLOCK_SIZE - HEADER_SIZE;
/// The size of a block's header in bytes.
pub(crate) const HEADER_SIZE: usize = 64;

/// The first [`HEADER_SIZE`] bytes of a block.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// The hash of the whole block, including padding, computed with this field set to zero.
    pub(crate) hash: Hash,
    pub(crate) parent: Hash,
    ledger: u64,
    version: u8,
    /// What the block belongs to: 0 for the log, or else the number of a `TableKind`.
    kind: u8,
    used: u16,
    reserved: u32,
    first_segment: u32,
    end_segment: u32,
    index: u64,
}

impl Header {
    /// Parses a header without verifying the block's hash.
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

/// The unverified fields of a block's header.
#[derive(Clone, Copy, Debug)]
pub struct ClaimedHeader {
    /// The block's own hash.
    pub hash: Hash,
    /// The hash of the block before it.
    pub parent: Hash,
    /// The ledger that the block belongs to.
    pub ledger: LedgerId,
    /// The block's index in the log, or in its table.
    pub index: u64,
}

/// A block whose bytes match the hash in its own header. It may still be the wrong block: a lost
/// write leaves an older one that is just as valid. Only comparison with a [`BlockRef`] from a
/// trusted source shows that it is the right one.
#[derive(Clone)]
pub struct Block {
    name: BlockRef,
    parent: Hash,
    ledger: LedgerId,
    used: u16,
    bytes: Bytes,
}

impl Block {
    /// An upper limit on block indexes, so that arithmetic on an index from a disk or a peer cannot
    /// overflow.
    pub(crate) const INDEX_LIMIT: u64 = 1 << 48;

    /// Builds a block from its body, and computes its hash.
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

    /// What the header of a possibly damaged block says. Nothing is verified.
    pub fn claimed(bytes: &[u8]) -> Option<ClaimedHeader> {
        Header::claimed(bytes).map(|header| ClaimedHeader {
            hash: header.hash,
            parent: header.parent,
            ledger: LedgerId(header.ledger),
            index: header.index,
        })
    }

    /// Parses a block, and verifies it against the hash in its own header. This is the only place
    /// where a whole block from a disk or a peer becomes a `Block`.
    ///
    /// An [`EndMark`] counts as absent, since it only stands in unused space.
    pub fn verify(bytes: Bytes) -> Result<Self, Flaw> {
        let block = Self::verify_block_or_mark(bytes)?;
        EndMark::parse(&block).map_or(Ok(block), |_| Err(Flaw::Absent))
    }

    /// The log block that these bytes would be but for their padding and one flipped bit in the
    /// header, if any.
    pub(crate) fn with_header_mended(bytes: &[u8]) -> Option<Self> {
        // Spare the search on zeros and on noise.
        Header::claimed(bytes).filter(|it| it.version == FORMAT_VERSION && it.kind == 0)?;
        (0..HEADER_SIZE * 8).find_map(|bit| {
            let mut bytes = bytes.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let used = usize::from(Header::claimed(&bytes)?.used);
            bytes.get_mut(HEADER_SIZE + used..)?.fill(0);
            Self::verify(bytes.into()).ok()
        })
    }

    /// Like [`verify`](Self::verify), but also returns an end mark as a block.
    pub fn verify_block_or_mark(bytes: Bytes) -> Result<Self, Flaw> {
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
        let name = BlockRef {
            address,
            hash: header.hash,
        };
        let ledger = LedgerId(header.ledger);
        Ok(Self {
            name,
            parent: header.parent,
            ledger,
            used: header.used,
            bytes,
        })
    }

    /// Returns the block's address and hash.
    pub fn name(&self) -> BlockRef {
        self.name
    }

    /// Returns the address in the block's header.
    pub fn address(&self) -> Address {
        self.name.address
    }

    /// Returns the block's hash.
    pub fn hash(&self) -> Hash {
        self.name.hash
    }

    /// Returns the hash of the previous block in the log or table, or zero for the first block.
    pub fn parent(&self) -> Hash {
        self.parent
    }

    /// Returns the ID of the ledger that the block belongs to.
    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// Returns the body, without the header or padding.
    pub fn body(&self) -> &[u8] {
        &self.bytes[HEADER_SIZE..][..usize::from(self.used)]
    }

    /// Returns all [`BLOCK_SIZE`] bytes, as they are stored on disk.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Copies the block into its own allocation, so that keeping it does not keep alive the larger
    /// buffer that it was read into.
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

/// Encodes a block for sending to a peer. Its trailing zeros are left out, because a small batch is
/// mostly padding.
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

/// One of the two blocks that an append leaves just past the end of the log.
///
/// A replica that has lost its newest superblock must find the end of its log in the log itself.
/// Zeros cannot show it, because damage leaves zeros too. An end mark can: the next append
/// overwrites it, so the log has not grown past a mark that is still intact. A mark also says how
/// far its own append went, even if that append's blocks are gone.
///
/// A mark is laid out as a [`Block`] whose body is too short to be that of a log block. So a
/// release that knows nothing of marks takes one for the remains of an interrupted write. In this
/// release only startup looks for marks, and every other reader sees them as blank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndMark {
    /// How many blocks the log had after the append.
    pub blocks: u64,
    /// The view that ordered the last of them.
    pub view: View,
}

impl EndMark {
    /// How many marks follow the log.
    pub const COPIES: u64 = 2;
    /// The first bytes of a mark's body.
    const MAGIC: &[u8] = b"end";

    /// Returns the mark that a block holds, if it is one.
    pub fn parse(block: &Block) -> Option<Self> {
        let Address::Log(index) = block.address() else {
            return None;
        };
        let mark = Self::try_from_slice(block.body().strip_prefix(Self::MAGIC)?).ok()?;
        (index.checked_sub(mark.blocks)? < Self::COPIES).then_some(mark)
    }

    /// Whether these bytes are an intact end mark.
    pub fn is_in(bytes: &Bytes) -> bool {
        let has_magic = bytes
            .get(HEADER_SIZE..)
            .is_some_and(|it| it.starts_with(Self::MAGIC));
        has_magic
            && Block::verify_block_or_mark(bytes.clone()).is_ok_and(|it| Self::parse(&it).is_some())
    }

    /// Builds the block for one of the mark's copies.
    pub(crate) fn seal(self, ledger: LedgerId, copy: u64) -> Block {
        let mut body = Self::MAGIC.to_vec();
        self.serialize(&mut body).expect("a Vec takes any write");
        Block::seal(ledger, Address::Log(self.blocks + copy), Hash::ZERO, &body)
    }
}

/// Identifies exactly one block, by its address and its expected hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockRef {
    /// Where the block is stored.
    pub address: Address,
    /// The hash that the block must have.
    pub hash: Hash,
}

impl fmt::Debug for BlockRef {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {:?}", self.address, self.hash)
    }
}

/// Why the bytes at an address are not the expected block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// The file is missing or too short, or the block is all zeros or an end mark.
    #[error("nothing is there")]
    Absent,
    /// The disk returned an error.
    #[error("it cannot be read")]
    Unreadable,
    /// The bytes do not match the hash in their own header, or cannot be parsed.
    #[error("its bytes do not match their hash")]
    Garbled,
    /// A valid block with another address is there, as after a misdirected write.
    #[error("a block that belongs elsewhere is in its place")]
    Misplaced,
    /// A valid block of another ledger is there.
    #[error("a block of another founding is in its place")]
    Foreign,
    /// A valid block with the right address and another hash is there, as after a lost write.
    #[error("an older block is in its place")]
    Stale,
    /// The block is not on this disk, and the archive did not answer, so the block may still exist
    /// there. Only a [read-through](crate::Store::read_through) store reports this.
    #[error("it is not on this disk, and the archive cannot be reached")]
    Unreachable,
    /// The block is intact, but belongs to a checkpoint of a level that this build does not
    /// implement. Only the offline tools get this error, because a replica never accepts such a
    /// checkpoint.
    #[error("it is at level {0}, which needs a newer mendlog")]
    NewerLevel(Level),
    /// The block's table has the right hashes, and is not a snapshot that this build can read. Every
    /// copy has the same bytes, so no repair helps.
    #[error(
        "its table matches its hashes but cannot be parsed, which is a fault of mendlog and not of the disk"
    )]
    Unparsable,
}

/// The error from reading a block that is not intact on this disk. The caller should have the block
/// repaired, and then try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is damaged: {flaw}", block.address)]
pub struct Damage {
    /// The block that was needed.
    pub block: BlockRef,
    /// What was found instead.
    pub flaw: Flaw,
}

/// The error from an operation that both reads and writes. In either case the operation can be
/// retried.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// A block that the operation had to read is damaged.
    #[error(transparent)]
    Damage(#[from] Damage),
    /// A write or a flush failed.
    #[error("a write failed: {0}")]
    Write(#[from] io::Error),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_mark_counts_as_blank() {
        let mark = EndMark {
            blocks: 7,
            view: View(3),
        };
        for copy in 0..EndMark::COPIES {
            let bytes = mark.seal(LedgerId(1), copy).bytes().clone();
            assert_eq!(Block::verify(bytes.clone()).unwrap_err(), Flaw::Absent);
            let block = Block::verify_block_or_mark(bytes).unwrap();
            assert_eq!(EndMark::parse(&block), Some(mark));
        }
        assert_eq!(EndMark::parse(&mark.seal(LedgerId(1), 2)), None);
    }
}
