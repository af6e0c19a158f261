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

/// How many times an object must fail again, each time just after another has been read. A store
/// that fails calls at random then rarely passes for one with a damaged object.
const CONFIRMATIONS: usize = 3;

/// Like [`Bucket::get`], but an object that keeps failing while another keeps being read gives an
/// outage with the cause [`OutageCause::Unreadable`]. Every other outage is the whole bucket's.
pub fn get(
    bucket: &dyn Bucket,
    key: &str,
    range: Option<Range<u64>>,
) -> Result<Bytes, BucketError> {
    let mut outage = match bucket.get(key, range.clone()) {
        Err(BucketError::Unreadable(outage)) => outage,
        other => return other,
    };
    let Some(readable) = find_readable(bucket, key) else {
        return Err(outage.into());
    };
    for round in 0..CONFIRMATIONS {
        if round > 0 && bucket.get(&readable, Some(0..1)).is_err() {
            return Err(outage.into());
        }
        outage = match bucket.get(key, range.clone()) {
            Err(BucketError::Unreadable(outage)) => outage,
            other => return other,
        };
    }
    let detail = format!("the object {key} cannot be read: {}", outage.detail);
    Err(Outage::new(OutageCause::Unreadable, detail).into())
}

/// Some object other than `key` that can be read: the identity, or else one of a sample.
fn find_readable(bucket: &dyn Bucket, key: &str) -> Option<String> {
    let listed = std::iter::once_with(|| bucket.list("", "", LIST_PAGE).unwrap_or_default());
    let sample = listed.flat_map(|keys| {
        let step = keys.len().div_ceil(SAMPLE_SIZE).max(1);
        keys.into_iter().step_by(step)
    });
    let candidates = std::iter::once(key::IDENTITY.to_owned()).chain(sample);
    for other in candidates.filter(|it| it != key) {
        match bucket.get(&other, Some(0..1)) {
            Ok(_) => return Some(other),
            Err(BucketError::Unavailable(_)) => return None,
            Err(_) => {}
        }
    }
    None
}
