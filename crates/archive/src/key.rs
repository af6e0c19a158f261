//! The keys of the archive's objects.
//!
//! ```text
//! mendlog-identity                             whose bucket this is
//! mendlog-anchor/N                             the Nth state of the anchor that this bucket is
//! mendlog-founders/R                           the one machine that may be formatted as replica R
//! incarnations/L-I                             where incarnation I of ledger L came from
//! incarnations/L-I-forked                      two clusters have written different logs under it
//! incarnations/L-I-superseded                  a restore has replaced it
//! incarnations/L-I-plan                        the plan of the restore that made it
//! incarnations/L-I-started                     the restored cluster has formed a view
//! incarnations/L-I-opened                      the restored ledger may have been opened
//! incarnations/L-I-call-N[-answered]           a restore's roll call, and a replica's answer
//! incarnations/L-notice-N                      the key of the ledger's Nth roll call
//! incarnations/L-I-at-HASH                     where one of its replicas listens
//! L-I/origin                                   a copy of incarnations/L-I, if it names a parent
//! L-I/gave-up-N                                where the log gives up entries after its `Open`
//! L-I/lost/PART-N                              log blocks whose loss the operator has accepted
//! L-I/twin-N                                   shows whether two URLs lead to one bucket, or listings lag
//! L-I/compared-H                               the earlier incarnations here have been compared with it
//! L-I/log/GROUP/PART/FIRST-END-HASH[.packed]   log blocks FIRST..END
//! L-I/tables/KIND/GROUP/NAME/FIRST-END-HASH    blocks FIRST..END of a table
//! L-I/epochs/COUNT-ROOT                        the epoch marker of a base checkpoint
//! L-I/epochs/COUNT-ROOT-read-by-R              replica R has read that epoch back
//! ```
//!
//! The directory of a block follows from its address, so one listing finds the objects that may
//! hold it. Numbers are padded so that keys sort in numeric order. Groups keep each directory small
//! when the bucket is a file system.

use std::ops::Range;

use mendlog_base::{Hash, ReplicaId};
use mendlog_store::{Address, Block, FileName, Geometry, LedgerId};

/// The key of the bucket's identity object.
pub(crate) const IDENTITY: &str = "mendlog-identity";
/// The key prefix of the objects that describe incarnations.
pub(crate) const INCARNATIONS: &str = "incarnations/";
/// The key prefix of an anchor's numbered objects.
pub(crate) const ANCHOR: &str = "mendlog-anchor/";
/// The key prefix of the claims that new machines make before a founding.
pub(crate) const FOUNDERS: &str = "mendlog-founders/";
const SUPERSEDED: &str = "-superseded";
const PACKED: &str = ".packed";
const READ_BY: &str = "-read-by-";

/// The most blocks in an object (4 MiB). This size keeps the overhead of each request small, while
/// a few objects can still be in flight without using much memory.
const MAX_PART_BLOCKS: u32 = 1024;
/// How many subdirectories are grouped under one `GROUP` directory. See the key layout at the top
/// of this module.
const GROUP_SIZE: u64 = 1000;

/// The size of a *part*, in blocks. Parts are aligned ranges of blocks, and no object spans two of
/// them.
pub fn part_blocks(geometry: Geometry) -> u64 {
    geometry.log_file_blocks.min(MAX_PART_BLOCKS).into()
}

/// Whether the archive of any ledger could have an object with this key, or under this prefix.
pub fn is_archive_key(key: &str) -> bool {
    key == IDENTITY
        || key.starts_with(INCARNATIONS)
        || key.starts_with(ANCHOR)
        || Prefix::of_object(key).is_some_and(|it| key.starts_with(&it.name()))
}

/// The key prefix of one incarnation's objects: the ledger ID and the incarnation number, shown as
/// `L-I` at the top of this module.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Prefix {
    pub ledger: LedgerId,
    pub incarnation: u64,
}

impl Prefix {
    /// The text with which each of this incarnation's own keys begins.
    pub fn name(self) -> String {
        format!("{}-{:016x}", self.ledger, self.incarnation)
    }

    /// The key of the object that says where this incarnation came from.
    pub fn origin(self) -> String {
        format!("{INCARNATIONS}{}", self.name())
    }

    /// The key of the copy of the origin. Only an incarnation that has a parent has one.
    pub fn origin_copy(self) -> String {
        format!("{}/origin", self.name())
    }

    /// The key of an object that is written to one bucket, and looked for in the other.
    pub fn twin(self, number: u64) -> String {
        format!("{}/twin-{number}", self.name())
    }

    /// The key of the object that says that the earlier incarnations have been compared with this one.
    pub fn compared(self, ends: Hash) -> String {
        format!("{}/compared-{ends}", self.name())
    }

    /// The key of one of the objects that say where the log gives up entries after its `Open`.
    pub fn late_record(self, number: usize) -> String {
        format!("{}/gave-up-{number}", self.name())
    }

    /// The key of one of the objects that name the accepted losses in a part of the log.
    pub fn loss_note(self, part: u64, number: usize) -> String {
        format!("{}/lost/{part}-{number}", self.name())
    }

    /// The key of the plan of the restore that made this incarnation.
    pub fn plan(self) -> String {
        self.origin() + "-plan"
    }

    /// The key of the object that says that this incarnation's objects hold two different logs.
    pub fn forked(self) -> String {
        self.origin() + "-forked"
    }

    /// The key of the object that says that a restore has replaced this incarnation.
    pub fn superseded(self) -> String {
        self.origin() + SUPERSEDED
    }

    /// Parses the key of an origin object or a `-superseded` object, under [`INCARNATIONS`]. The
    /// returned flag is true for the latter, which says that a restore has replaced the
    /// incarnation.
    pub fn parse(key: &str) -> Option<(Self, bool)> {
        let name = key.strip_prefix(INCARNATIONS)?;
        let unmarked = name.strip_suffix(SUPERSEDED);
        Some((
            Self::from_name(unmarked.unwrap_or(name))?,
            unmarked.is_some(),
        ))
    }

    /// The prefix of a data object's or an epoch marker's key.
    pub fn of_object(key: &str) -> Option<Self> {
        Self::from_name(key.split_once('/')?.0)
    }

    fn from_name(name: &str) -> Option<Self> {
        let (ledger, incarnation) = name.split_once('-')?;
        Some(Self {
            ledger: LedgerId(u64::from_str_radix(ledger, 16).ok()?),
            incarnation: u64::from_str_radix(incarnation, 16).ok()?,
        })
    }

    /// A key that sorts after every key under this prefix, and before every key under a higher
    /// incarnation's prefix. The character `0` is the one after `/`.
    pub fn end(self) -> String {
        self.name() + "0"
    }

    /// The key prefix of this incarnation's log objects.
    pub fn log(self) -> String {
        format!("{}/log/", self.name())
    }

    /// Parses the key of one of this incarnation's log objects. Returns `None` if the key is not in
    /// the directory of its blocks, since no reader would look there.
    pub fn log_object(self, geometry: Geometry, key: String) -> Option<Object> {
        Object::parse(key).filter(|object| {
            let directory = |index| self.directory(geometry, Address::Log(index));
            let mut ends = [object.blocks.start, object.blocks.end - 1].into_iter();
            ends.all(|index| object.key.starts_with(&directory(index)))
        })
    }

    /// The directory of the objects that may hold a block.
    pub fn directory(self, geometry: Geometry, address: Address) -> String {
        match address {
            Address::Log(index) => {
                let part = index / part_blocks(geometry);
                format!(
                    "{}{:010}/{:03}/",
                    self.log(),
                    part / GROUP_SIZE,
                    part % GROUP_SIZE
                )
            }
            Address::Table(name, _) => {
                let file = FileName::Table(name).to_string();
                let kind = file.split('-').next().unwrap_or_default();
                let group = u64::from(name.end) / GROUP_SIZE;
                format!("{}/tables/{kind}/{group:07}/{file}/", self.name())
            }
        }
    }

    /// The key prefix of this incarnation's epoch markers and read-back statements.
    pub fn epochs(self) -> String {
        format!("{}/epochs/", self.name())
    }

    /// Returns the key after which to start a listing, to get the epoch markers that cover `count`
    /// or more segments. It sorts before those epoch markers, and after the ones that cover fewer.
    pub fn epochs_from(self, count: u32) -> String {
        format!("{}{count:010}", self.epochs())
    }

    /// The key of an epoch marker, or of a replica's statement that it has read that epoch back.
    pub fn epoch(self, name: EpochKey) -> String {
        let marker = format!("{}-{}", self.epochs_from(name.count), name.root);
        match name.reader {
            Some(reader) => format!("{marker}{READ_BY}{}", reader.0),
            None => marker,
        }
    }
}

/// What the key of an object under `epochs/` says.
#[derive(Clone, Copy)]
pub(crate) struct EpochKey {
    /// How many segments the checkpoint covers.
    pub count: u32,
    /// The root hash of the checkpoint's manifest.
    pub root: Hash,
    /// For a read-back statement, the replica that wrote it. `None` for the epoch marker itself.
    pub reader: Option<ReplicaId>,
}

impl EpochKey {
    /// Parses the key of an epoch marker or read-back statement. Returns `None` for any other key.
    pub fn parse(key: &str) -> Option<Self> {
        let name = key.rsplit('/').next()?;
        let (marker, reader) = match name.split_once(READ_BY) {
            Some((marker, reader)) => (
                marker,
                Some(reader.parse().ok().filter(|&it| it < ReplicaId::LIMIT)?),
            ),
            None => (name, None),
        };
        let (count, root) = marker.split_once('-')?;
        Some(Self {
            count: count.parse().ok()?,
            root: parse_hash(root)?,
            reader: reader.map(ReplicaId),
        })
    }
}

/// A data object, as described by its key. A data object holds consecutive blocks of the log or of
/// one table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The object's full key.
    pub key: String,
    /// The indexes of the object's blocks. There is at least one.
    pub blocks: Range<u64>,
    /// The hash of the object's last block. Each block holds the hash of the previous block, so
    /// this one hash verifies the whole object.
    pub root: Hash,
}

impl Object {
    /// The object that holds these consecutive blocks.
    pub(crate) fn of(directory: &str, blocks: &[Block], is_packed: bool) -> Self {
        let suffix = if is_packed { PACKED } else { "" };
        let first = blocks[0].address().index();
        let end = first + blocks.len() as u64;
        let root = blocks[blocks.len() - 1].hash();
        Self {
            key: format!("{directory}{first:013}-{end:013}-{root}{suffix}"),
            blocks: first..end,
            root,
        }
    }

    /// Parses the key of a data object. Returns `None` for a key that mendlog would not have
    /// written.
    pub fn parse(key: String) -> Option<Self> {
        let name = key.rsplit('/').next()?;
        let mut fields = name.strip_suffix(PACKED).unwrap_or(name).split('-');
        let first: u64 = fields.next()?.parse().ok()?;
        let end: u64 = fields.next()?.parse().ok()?;
        let root = parse_hash(fields.next()?)?;
        let is_sane =
            fields.next().is_none() && first < end && end - first <= MAX_PART_BLOCKS.into();
        is_sane.then_some(Self {
            key,
            blocks: first..end,
            root,
        })
    }

    /// Whether the object holds its blocks [`packed`](mendlog_store::packed).
    pub(crate) fn is_packed(&self) -> bool {
        self.key.ends_with(PACKED)
    }
}

fn parse_hash(text: &str) -> Option<Hash> {
    Some(Hash(u128::from_str_radix(text, 16).ok()?.to_be_bytes()))
}
