//! Tells one unreadable object from an outage of its whole bucket.
//!
//! A file system that finds a bad checksum gives an I/O error, and an object store that cannot
//! rebuild an object gives a server error, for as long as the damage lasts. Such an object must be
//! read around and rewritten. But unlike an absent one it may come back, so it is never a loss.

use std::ops::Range;

use bytes::Bytes;

use crate::bucket::LIST_PAGE;
use crate::key;
use crate::{Bucket, BucketError, Outage, OutageCause};

/// How many objects must fail before the whole bucket counts as failing. Damage comes in clusters.
const SAMPLE_SIZE: usize = 24;

/// Like [`Bucket::get`], but an object that fails both before and after another has been read gives
/// an outage with the cause [`OutageCause::Unreadable`]. Every other outage is the whole bucket's.
pub fn get(
    bucket: &dyn Bucket,
    key: &str,
    range: Option<Range<u64>>,
) -> Result<Bytes, BucketError> {
    match bucket.get(key, range.clone()) {
        Err(BucketError::Unreadable(_)) if can_read_another(bucket, key) => {}
        Err(BucketError::Unreadable(outage)) => return Err(outage.into()),
        other => return other,
    }
    bucket.get(key, range).map_err(|error| match error {
        BucketError::Unreadable(outage) => {
            let detail = format!("the object {key} cannot be read: {}", outage.detail);
            Outage::new(OutageCause::Unreadable, detail).into()
        }
        other => other,
    })
}

/// Whether some object other than `key` can be read: the identity, or else one of a sample.
fn can_read_another(bucket: &dyn Bucket, key: &str) -> bool {
    let try_one = |other: &str| match (other != key).then(|| bucket.get(other, Some(0..1)))? {
        Ok(_) => Some(true),
        Err(BucketError::Unavailable(_)) => Some(false),
        Err(_) => None,
    };
    let try_sample = || {
        let keys = bucket.list("", "", LIST_PAGE).ok()?;
        let mut sample = keys.iter().step_by(keys.len().div_ceil(SAMPLE_SIZE).max(1));
        sample.find_map(|other| try_one(other))
    };
    try_one(key::IDENTITY).or_else(try_sample) == Some(true)
}
