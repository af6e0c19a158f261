//! The archive's small metadata objects, which say which ledger a bucket belongs to, how
//! incarnations descend from one another, and which checkpoints a restore can start from.
//!
//! Each object consists of a hash of the remaining bytes, the word `mendlog`, the format version,
//! and a Borsh-encoded value.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, Head};
use mendlog_store::{FORMAT_VERSION, Geometry, LedgerId, Table};

use crate::bucket::list_all;
use crate::key::{self, Prefix};
use crate::{Bucket, BucketError, Outage, OutageCause, PutMode, Task, unreadable};

const MAGIC: &[u8] = b"mendlog";
/// How many reads must agree before a metadata object is taken to be absent or damaged.
const READS_TO_CONFIRM: usize = 4;
/// How much of a [large](Size::Large) object one call reads. A store's answer may be twice that.
const RANGE_BYTES: u64 = 4 << 20;
/// The most bytes that are read of a large object, in case a faulty store's answers never end.
const MAX_LARGE_BYTES: u64 = 128 << 20;
/// How many keys are listed to find one that names a ledger, in case stray ones come first.
const KEYS_TO_IDENTIFY: usize = 100;

/// A random number that identifies a bucket, stored in its identity object. Replicas use the ID to
/// refer to the same bucket even if they reach it by different URLs. A bucket that is emptied gets
/// a new ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BucketId(pub u64);

/// The object that says which ledger a bucket belongs to. It is the first object written to a
/// bucket. A replica writes nothing to a bucket whose identity names another ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// The ID of the ledger, which is the same in all its incarnations.
    pub ledger: LedgerId,
    /// The random ID of this bucket.
    pub bucket: BucketId,
    /// The name of the cluster that first wrote to this bucket.
    pub cluster: String,
    /// The number of replicas in the cluster that first wrote to this bucket.
    pub replicas: u8,
    /// The ledger's geometry, which a restore must keep.
    pub geometry: Geometry,
}

impl Identity {
    /// Reads a bucket's identity. An unused bucket gives [`MetadataError::Absent`].
    pub fn read(bucket: &dyn Bucket) -> Result<Self, MetadataError> {
        let identity: Self = read(bucket, key::IDENTITY)?;
        if identity.geometry.is_sane() {
            Ok(identity)
        } else {
            Err(MetadataError::Damaged)
        }
    }

    /// Reads a bucket's identity, or a copy of it if the identity object is absent or damaged.
    /// Returns `None` if no incarnation's [`Origin`] has an intact copy either.
    pub fn read_any_copy(bucket: &dyn Bucket) -> Result<Option<Self>, Outage> {
        if let Some(identity) = MetadataError::allow_lost(Self::read(bucket))? {
            return Ok(Some(identity));
        }
        for listed in incarnations(bucket)? {
            let prefix = Prefix {
                ledger: listed.ledger,
                incarnation: listed.incarnation,
            };
            let origin = MetadataError::allow_lost(read::<Origin>(bucket, &prefix.origin()))?;
            if let Some(origin) = origin.filter(|it| it.identity.geometry.is_sane()) {
                return Ok(Some(origin.identity));
            }
        }
        Ok(None)
    }

    /// The ledger that the bucket's first blocks or epoch markers belong to, by their keys.
    pub fn ledger_of_objects(bucket: &dyn Bucket) -> Result<Option<LedgerId>, Outage> {
        let keys = bucket.list("", "", KEYS_TO_IDENTIFY);
        let keys = keys.map_err(BucketError::into_outage)?;
        // A stray directory such as `01-02` also parses as two numbers.
        let parse = |key: &String| Prefix::of_object(key).filter(|it| key.starts_with(&it.name()));
        Ok(keys.iter().find_map(parse).map(|it| it.ledger))
    }

    /// Returns the bucket's identity, after writing `self` as the identity if the bucket has no
    /// identity object or a damaged one. Fails with [`OutageCause::Foreign`], having written
    /// nothing, if the bucket shows any sign of another ledger.
    pub fn claim(&self, bucket: &dyn Bucket) -> Result<Self, Outage> {
        let found = match Self::read(bucket) {
            Err(error @ (MetadataError::Absent | MetadataError::Damaged)) => {
                self.replace(bucket, &error)?;
                Self::read(bucket)?
            }
            other => other?,
        };
        found.require(self.ledger)
    }

    /// Fails with [`OutageCause::Foreign`] unless this is the identity of the given ledger.
    pub fn require(self, ledger: LedgerId) -> Result<Self, Outage> {
        if self.ledger != ledger {
            let detail = format!(
                "it holds ledger {} of cluster {:?}",
                self.ledger, self.cluster
            );
            return Err(Outage::new(OutageCause::Foreign, detail));
        }
        Ok(self)
    }

    /// Writes this identity in place of an identity object that is absent or damaged. Fails without
    /// writing if the bucket lists an incarnation or an object of another ledger.
    fn replace(&self, bucket: &dyn Bucket, error: &MetadataError) -> Result<(), Outage> {
        let known = incarnations(bucket)?.into_iter().map(|it| it.ledger);
        let mut known = known.chain(Self::ledger_of_objects(bucket)?);
        if let Some(other) = known.find(|&it| it != self.ledger) {
            return Err(Outage::new(
                OutageCause::Foreign,
                format!("it holds ledger {other}"),
            ));
        }
        let mode = match error {
            MetadataError::Absent => PutMode::Create,
            _ => PutMode::Overwrite,
        };
        match bucket.put(key::IDENTITY, encode(self), mode) {
            Err(BucketError::Unavailable(outage)) => Err(outage),
            _ => Ok(()),
        }
    }
}

/// Where an incarnation's history comes from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// The incarnation that this one continues, or `None` if the whole history is under this
    /// incarnation's own prefix.
    pub parent: Option<Fork>,
    /// A copy of the bucket's identity object. A restore needs the ledger's geometry, and takes it
    /// from this copy if the identity object is lost.
    pub identity: Identity,
}

/// The point at which a restore or a recovery branched off an earlier incarnation's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    /// The earlier incarnation.
    pub incarnation: u64,
    /// The head up to which the two incarnations' logs are the same.
    pub head: Head,
}

/// An object which says that a base checkpoint (the checkpoint at the end of an epoch) and all the
/// history before it have been uploaded to this bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochMarker {
    /// The end of the log that the checkpoint covers.
    pub head: Head,
    /// The checkpoint's manifest, whose root hash verifies everything else that the epoch marker
    /// covers.
    pub manifest: Table,
}

/// An incarnation that a bucket lists under `incarnations/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incarnation {
    /// The ledger that the incarnation belongs to.
    pub ledger: LedgerId,
    /// The incarnation's number.
    pub incarnation: u64,
    /// Whether a restore has replaced this incarnation, so that its cluster must stop.
    pub is_superseded: bool,
}

/// The incarnations that a bucket lists, oldest first.
pub fn incarnations(bucket: &dyn Bucket) -> Result<Vec<Incarnation>, Outage> {
    let keys = list_all(bucket, key::INCARNATIONS, "")?;
    Ok(parse_incarnations(&keys))
}

/// The incarnations that these sorted keys name.
pub(crate) fn parse_incarnations(keys: &[String]) -> Vec<Incarnation> {
    let mut found: Vec<Incarnation> = Vec::new();
    for (
        Prefix {
            ledger,
            incarnation,
        },
        is_superseded,
    ) in keys.iter().filter_map(|key| Prefix::parse(key))
    {
        match found.last_mut() {
            Some(last) if (last.ledger, last.incarnation) == (ledger, incarnation) => {
                last.is_superseded |= is_superseded
            }
            _ => found.push(Incarnation {
                ledger,
                incarnation,
                is_superseded,
            }),
        }
    }
    found
}

/// Why a metadata object could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetadataError {
    /// The bucket has no such object.
    #[error("an object is missing")]
    Absent,
    /// The object cannot be read, or its bytes do not match their hash or cannot be decoded.
    #[error("an object is damaged")]
    Damaged,
    /// The object is intact, but was written in another format version. The value is that version.
    #[error("it was written in format version {0}, and this is version {FORMAT_VERSION}")]
    Version(u8),
    /// The bucket gave no answer, or gave answers that contradict each other.
    #[error(transparent)]
    Unavailable(#[from] Outage),
}

impl MetadataError {
    /// Turns the result of a read into `None` if the object is absent or damaged.
    pub fn allow_lost<T>(result: Result<T, Self>) -> Result<Option<T>, Outage> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(Self::Absent | Self::Damaged) => Ok(None),
            Err(other) => Err(other.into()),
        }
    }
}

impl From<MetadataError> for Outage {
    fn from(error: MetadataError) -> Self {
        match error {
            MetadataError::Unavailable(outage) => outage,
            MetadataError::Version(_) => Self::new(OutageCause::Foreign, error.to_string()),
            _ => Self::new(OutageCause::Unreliable, error.to_string()),
        }
    }
}

/// Whether an object always fits in one answer of a store's.
#[derive(Clone, Copy)]
pub(crate) enum Size {
    Small,
    /// It is read a range at a time.
    Large,
}

impl Size {
    fn get(self, bucket: &dyn Bucket, key: &str) -> Result<Bytes, BucketError> {
        if let Self::Small = self {
            return unreadable::get(bucket, key, None);
        }
        let mut bytes = Vec::new();
        for start in (0..MAX_LARGE_BYTES).step_by(RANGE_BYTES as usize) {
            let range = unreadable::get(bucket, key, Some(start..start + RANGE_BYTES))?;
            bytes.extend_from_slice(&range);
            if range.len() as u64 != RANGE_BYTES {
                break;
            }
        }
        Ok(bytes.into())
    }
}

/// Reads a metadata object. The object is reported as absent or damaged only if several reads give
/// the same answer. A single bad read is not enough, because the caller may then overwrite an
/// object that was really intact.
pub(crate) fn read<T: BorshDeserialize>(
    bucket: &dyn Bucket,
    key: &str,
) -> Result<T, MetadataError> {
    read_sized(bucket, key, Size::Small)
}

/// Like [`read`], for an object of any size.
pub(crate) fn read_sized<T: BorshDeserialize>(
    bucket: &dyn Bucket,
    key: &str,
    size: Size,
) -> Result<T, MetadataError> {
    // Many objects are usually absent, so the reads that confirm that share one round trip.
    let confirmations = std::iter::once_with(|| {
        let mut reads = vec![Err(BucketError::NotFound); READS_TO_CONFIRM - 1];
        let tasks = (reads.iter_mut()).map(|it| Box::new(|| *it = size.get(bucket, key)) as Task);
        bucket.run_concurrently(tasks.collect());
        reads
    });
    let mut answers: Vec<Option<Bytes>> = Vec::new();
    for read in std::iter::once(size.get(bucket, key)).chain(confirmations.flatten()) {
        match read {
            Ok(bytes) => match decode(&bytes) {
                Err(MetadataError::Damaged) => answers.push(Some(bytes)),
                other => return other,
            },
            Err(BucketError::NotFound) => answers.push(None),
            Err(BucketError::Unavailable(it)) if it.cause == OutageCause::Unreadable => {
                answers.push(Some(Bytes::new()))
            }
            Err(other) => return Err(other.into_outage().into()),
        }
    }
    answers.dedup();
    Err(match answers[..] {
        [None] => MetadataError::Absent,
        [Some(_)] => MetadataError::Damaged,
        _ => Outage::new(
            OutageCause::Unreliable,
            format!("each read of {key} gives another answer"),
        )
        .into(),
    })
}

/// Whether one read finds an object. That is enough for a caller which looks again every few seconds.
pub(crate) fn is_found(bucket: &dyn Bucket, key: &str) -> Result<bool, Outage> {
    match bucket.get(key, None) {
        Ok(_) => Ok(true),
        Err(BucketError::NotFound | BucketError::Unreadable(_)) => Ok(false),
        Err(other) => Err(other.into_outage()),
    }
}

/// Whether one read finds an object, even one that cannot be read.
pub(crate) fn is_taken(bucket: &dyn Bucket, key: &str) -> Result<bool, Outage> {
    match unreadable::get(bucket, key, None) {
        Ok(_) => Ok(true),
        Err(BucketError::NotFound) => Ok(false),
        Err(BucketError::Unavailable(it)) if it.cause == OutageCause::Unreadable => Ok(true),
        Err(other) => Err(other.into_outage()),
    }
}

/// Writes a metadata object unless an intact one is there, and returns the value that the bucket
/// then holds.
pub(crate) fn write<T>(bucket: &dyn Bucket, key: &str, value: &T) -> Result<T, Outage>
where
    T: BorshSerialize + BorshDeserialize,
{
    write_sized(bucket, key, value, Size::Small)
}

/// Like [`write()`], for an object of any size.
pub(crate) fn write_sized<T>(
    bucket: &dyn Bucket,
    key: &str,
    value: &T,
    size: Size,
) -> Result<T, Outage>
where
    T: BorshSerialize + BorshDeserialize,
{
    if let Err(BucketError::Unavailable(outage)) = bucket.put(key, encode(value), PutMode::Create) {
        return Err(outage);
    }
    match read_sized(bucket, key, size) {
        Err(MetadataError::Damaged) => {
            bucket
                .put(key, encode(value), PutMode::Overwrite)
                .map_err(BucketError::into_outage)?;
            Ok(read_sized(bucket, key, size)?)
        }
        other => Ok(other?),
    }
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Bytes {
    let mut body = [MAGIC, &[FORMAT_VERSION]].concat();
    value.serialize(&mut body).expect("a Vec takes any write");
    [&Hash::of(&body).0[..], &body].concat().into()
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, MetadataError> {
    let (hash, body) = bytes.split_first_chunk().ok_or(MetadataError::Damaged)?;
    if Hash(*hash) != Hash::of(body) {
        return Err(MetadataError::Damaged);
    }
    match body.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
        Some((&FORMAT_VERSION, value)) => {
            T::try_from_slice(value).map_err(|_| MetadataError::Damaged)
        }
        Some((&version, _)) => Err(MetadataError::Version(version)),
        None => Err(MetadataError::Damaged),
    }
}
