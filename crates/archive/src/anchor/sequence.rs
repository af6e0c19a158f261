//! One anchor's numbered objects. Only the last counts, and the next is created only if it is absent.
//! So a writer that has missed an object, as a stale listing allows, loses its write.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_store::LedgerId;

use super::{Anchor, AnchorId, Record, RegisterError};
use crate::bucket::list_all;
use crate::key::{self, ANCHOR};
use crate::metadata::{self, MetadataError};
use crate::{Bucket, BucketError, Outage, OutageCause, PutMode, generation};

/// How many puts one append makes before the bucket counts as silent.
const PUTS_TO_TRY: usize = 3;

/// The contents of one object: the state of one acceptor, in the terms of Paxos.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub ledger: LedgerId,
    pub anchor: AnchorId,
    /// Tells this object from another writer's.
    pub nonce: u64,
    /// The highest ballot that a writer has begun here.
    pub promised: u64,
    /// It is `None` in a *blank* anchor, which has an ID but has never been given a record.
    pub accepted: Option<Accepted>,
}

/// A record, with its place among the others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Accepted {
    /// Its writer's ballot, and how many records that writer had written under it.
    pub version: (u64, u8),
    /// During a change of the set, the anchors that the record's own are replacing.
    pub previous: Option<Vec<Anchor>>,
    pub record: Record,
}

/// The newest record, for an anchor that has an older one. See [`Reading::catch_up`].
#[derive(Clone, Debug)]
pub struct Missed(pub(super) AnchorId, pub(super) Accepted);

/// What one bucket has answered about its last object.
#[derive(Clone, Debug)]
pub struct Reading {
    bucket: Arc<dyn Bucket>,
    /// The number of the last object, or 0 if there is none.
    number: u64,
    /// That object, unless it is damaged. The one before is never used, since this may be a fence.
    pub(super) last: Option<Entry>,
}

impl Reading {
    /// Reads a bucket's last object. Fails with [`OutageCause::Foreign`] if that is another ledger's.
    pub fn read(bucket: Arc<dyn Bucket>, ledger: LedgerId) -> Result<Self, Outage> {
        let mut number = last_listed(&*bucket, 0)?;
        while metadata::is_taken(&*bucket, &object_key(number + 1))? {
            number += 1;
        }
        let last: Option<Entry> = match number {
            0 => None,
            _ => MetadataError::allow_lost(metadata::read(&*bucket, &object_key(number)))?,
        };
        if let Some(other) = last.as_ref().filter(|it| it.ledger != ledger) {
            let detail = format!("it is an anchor of ledger {}", other.ledger);
            return Err(Outage::new(OutageCause::Foreign, detail));
        }
        Ok(Self {
            bucket,
            number,
            last,
        })
    }

    /// The bucket's URL.
    pub fn url(&self) -> &str {
        self.bucket.name()
    }

    /// The bucket.
    pub fn bucket(&self) -> &Arc<dyn Bucket> {
        &self.bucket
    }

    /// How many objects the bucket has been given. It goes down only if the bucket has lost some.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The ID of the anchor that this bucket holds, if it holds one.
    pub fn id(&self) -> Option<AnchorId> {
        Some(self.last.as_ref()?.anchor)
    }

    /// The last record that this bucket was given. Only a [`Register`](super::Register) knows if it is in force.
    pub fn record(&self) -> Option<&Record> {
        Some(&self.accepted()?.record)
    }

    /// Whether the last object cannot be read.
    pub fn is_damaged(&self) -> bool {
        self.number > 0 && self.last.is_none()
    }

    /// How many moves of members the release of level 5 has recorded in this bucket. That release
    /// ignores the anchors, so a record's machines are out of date if this has grown since.
    pub fn level_5_moves(&self) -> Result<u32, Outage> {
        let keys = list_all(&*self.bucket, key::INCARNATIONS, "")?;
        let is_move = |key: &&String| key.contains("-home-") && !key.ends_with("-1");
        Ok(keys.iter().filter(is_move).count() as u32)
    }

    /// Gives the anchor a record that it has missed, as its writer's own put would have if it had come
    /// late. So nothing is written if the anchor has promised a later ballot, or has been emptied.
    pub fn catch_up(&mut self, missed: Missed, nonce: u64) -> Result<(), RegisterError> {
        let Missed(anchor, accepted) = missed;
        let ballot = accepted.version.0;
        let is_older = |it: &Accepted| {
            it.version < accepted.version
                && generation(it.record.incarnation) <= generation(accepted.record.incarnation)
        };
        let takes_it = |it: &Entry| {
            it.anchor == anchor
                && it.promised <= ballot
                && it.accepted.as_ref().is_some_and(is_older)
        };
        match self.last.clone().filter(takes_it) {
            Some(last) => self.append(Entry {
                nonce,
                promised: ballot,
                accepted: Some(accepted),
                ..last
            }),
            None => Ok(()),
        }
    }

    pub(super) fn accepted(&self) -> Option<&Accepted> {
        self.last.as_ref()?.accepted.as_ref()
    }

    /// Creates the object directly after the one that was read.
    pub(super) fn append(&mut self, entry: Entry) -> Result<(), RegisterError> {
        let bucket = &*self.bucket;
        let bytes = metadata::encode(&entry);
        let mut number = self.number + 1;
        let mut failure = None;
        for _ in 0..PUTS_TO_TRY {
            // No answer to a put is believed: a timeout may have stored it, and a conflict may be with itself.
            let put = bucket.put(&object_key(number), bytes.clone(), PutMode::Create);
            match metadata::read::<Entry>(bucket, &object_key(number)) {
                Ok(found) if found == entry && last_listed(bucket, number)? == number => {
                    self.number = number;
                    self.last = Some(entry);
                    return Ok(());
                }
                Ok(_) => return Err(RegisterError::Outrun),
                // This put made that object, so it hides no other writer's.
                Err(MetadataError::Damaged) if put.is_ok() => number += 1,
                Err(MetadataError::Absent) => failure = put.err().map(BucketError::into_outage),
                Err(other) => return Err(Outage::from(other).into()),
            }
        }
        let lost = || Outage::new(OutageCause::Unreliable, "it does not keep what it accepts");
        Err(failure.unwrap_or_else(lost).into())
    }

    /// Fails unless the bucket refuses to create its last object a second time.
    pub(super) fn expect_conditional_puts(&self) -> Result<(), Outage> {
        let bytes = metadata::encode(self.last.as_ref().expect("an object has been written"));
        let key = object_key(self.number);
        for _ in 0..PUTS_TO_TRY {
            match self.bucket.put(&key, bytes.clone(), PutMode::Create) {
                Err(BucketError::AlreadyExists) => return Ok(()),
                Err(other) => return Err(other.into_outage()),
                Ok(()) => {}
            }
        }
        let detail = "it ignores conditional writes (If-None-Match), so it cannot be an anchor";
        Err(Outage::new(OutageCause::Unreliable, detail))
    }
}

fn object_key(number: u64) -> String {
    format!("{ANCHOR}{number:010}")
}

/// The highest number that the bucket lists, or `after` if it lists no higher one.
fn last_listed(bucket: &dyn Bucket, after: u64) -> Result<u64, Outage> {
    let keys = list_all(bucket, ANCHOR, &object_key(after))?;
    let parse = |key: &String| {
        let number: u32 = key.strip_prefix(ANCHOR)?.parse().ok()?;
        (object_key(number.into()) == *key).then_some(number.into())
    };
    Ok(keys.iter().filter_map(parse).fold(after, u64::max))
}
