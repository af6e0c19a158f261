//! Tells one unreadable object from an outage of its whole bucket.
//!
//! A file system that finds a bad checksum gives an I/O error, and an object store that cannot
//! rebuild an object gives a server error, for as long as the damage lasts. Such an object must be
//! read around and rewritten. But unlike an absent one it may come back, so it is never a loss.

use std::ops::Range;

use bytes::Bytes;

use crate::key;
use crate::{Bucket, BucketError, Outage, OutageCause};

/// Like [`Bucket::get`], but an object that fails both before and after another has been read gives
/// an outage with the cause [`OutageCause::Unreadable`]. Every other outage is the whole bucket's.
pub(crate) fn get(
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

/// Whether some object other than `key` can be read: the identity, or else an incarnation's.
fn can_read_another(bucket: &dyn Bucket, key: &str) -> bool {
    if key != key::IDENTITY && bucket.get(key::IDENTITY, None).is_ok() {
        return true;
    }
    let origins = bucket.list(key::INCARNATIONS, "", 2).unwrap_or_default();
    let other = origins.iter().find(|it| *it != key);
    other.is_some_and(|it| bucket.get(it, None).is_ok())
}
