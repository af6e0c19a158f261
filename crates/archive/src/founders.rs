//! Decides whether a new machine may format its own disk, to found a ledger.
//!
//! A machine with no disk and no state cannot tell a first start from the loss of everything, and
//! its settings are the same in both. So the buckets remember. Each machine claims its seat in
//! every bucket, with an object that can be created only once, and formats when it sees a claim of
//! every seat in every bucket. A founding needs all seats formatted, so:
//!
//! - no second set of machines founds a ledger, even if the first has yet to upload anything;
//! - a directory that is not mounted does not pass for an unused store, since only one machine
//!   writes to it.

use mendlog_base::{MachineId, ReplicaId, ReplicaSet};

use crate::metadata::{encode, read};
use crate::{Bucket, BucketError, Identity, MetadataError, Outage, PutMode, key};

/// A new machine that would take one seat of a new cluster.
#[derive(Clone, Copy, Debug)]
pub struct Founder {
    /// The seat that the machine's settings give it.
    pub seat: ReplicaId,
    /// How many seats the cluster has.
    pub seats: u8,
    /// The machine's ID, which a machine that comes back without its state does not have.
    pub machine: MachineId,
}

/// Why a machine may not format its disk. Each reason names a bucket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotEnrolled {
    /// A ledger has been founded with this bucket.
    #[error("{0} holds a ledger")]
    Used(String),
    /// Another machine has claimed the seat, by the object with this key.
    #[error("another machine has been given this seat, by the object {1} in {0}")]
    Taken(String, String),
    /// The bucket cannot be read or written.
    #[error("cannot use {0}: {1}")]
    Unavailable(String, Outage),
    /// These seats have no claim in the bucket.
    #[error(
        "replicas {1:?} have yet to claim their seats in {0}; start them, and if they are running, check that it is the same store on every machine"
    )]
    Awaited(String, ReplicaSet),
}

impl NotEnrolled {
    /// Whether the machine must never format, and so has nothing to wait for.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Used(_) | Self::Taken(..))
    }
}

impl Founder {
    /// Claims the seat in each of `buckets`, unless one of them rules that out. Succeeds if the
    /// machine may now format its disk. It may be called any number of times.
    pub fn enrol(&self, buckets: &[&dyn Bucket]) -> Result<(), NotEnrolled> {
        assert!(!buckets.is_empty(), "only a bucket can allow a founding");
        // One bucket that rules the machine out is enough, whatever the others do.
        let objections = buckets.iter().filter_map(|it| self.check(*it).err());
        if let Some(objection) = objections.min_by_key(|it| !it.is_final()) {
            return Err(objection);
        }
        buckets.iter().try_for_each(|it| self.claim(*it))?;
        buckets.iter().try_for_each(|it| self.await_peers(*it))
    }

    /// Fails if the bucket has a ledger, or another machine's claim of this seat.
    fn check(&self, bucket: &dyn Bucket) -> Result<(), NotEnrolled> {
        if holds_a_ledger(bucket).map_err(|it| unavailable(bucket, it))? {
            return Err(NotEnrolled::Used(bucket.name().into()));
        }
        self.has_claimed(bucket, self.seat).map(drop)
    }

    /// Creates the claim. It does so at every attempt, since a store that would overwrite it keeps
    /// the object although the put fails.
    fn claim(&self, bucket: &dyn Bucket) -> Result<(), NotEnrolled> {
        match bucket.put(&key_of(self.seat), encode(&self.machine), PutMode::Create) {
            // The claim is read back with the others.
            Ok(()) | Err(BucketError::AlreadyExists) => Ok(()),
            Err(error) => Err(unavailable(bucket, error.into_outage())),
        }
    }

    fn await_peers(&self, bucket: &dyn Bucket) -> Result<(), NotEnrolled> {
        let mut missing = Vec::new();
        for seat in (0..self.seats).map(ReplicaId) {
            if !self.has_claimed(bucket, seat)? {
                missing.push(seat);
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        let missing = missing.into_iter().collect();
        Err(NotEnrolled::Awaited(bucket.name().into(), missing))
    }

    /// Whether `seat` has a claim. Fails if this machine's seat has one that is not its own.
    fn has_claimed(&self, bucket: &dyn Bucket, seat: ReplicaId) -> Result<bool, NotEnrolled> {
        match read::<MachineId>(bucket, &key_of(seat)) {
            Err(MetadataError::Absent) => Ok(false),
            Err(MetadataError::Unavailable(outage)) => Err(unavailable(bucket, outage)),
            Ok(machine) if machine == self.machine => Ok(true),
            _ if seat != self.seat => Ok(true),
            _ => Err(NotEnrolled::Taken(bucket.name().into(), key_of(seat))),
        }
    }
}

/// Whether the bucket has any sign of a ledger, as a store or as an anchor.
fn holds_a_ledger(bucket: &dyn Bucket) -> Result<bool, Outage> {
    match Identity::read(bucket) {
        Err(MetadataError::Absent) => {}
        Err(MetadataError::Unavailable(outage)) => return Err(outage),
        _ => return Ok(true),
    }
    for prefix in [key::ANCHOR, key::INCARNATIONS] {
        let keys = bucket.list(prefix, "", 1);
        if !keys.map_err(BucketError::into_outage)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(Identity::ledger_of_objects(bucket)?.is_some())
}

fn key_of(seat: ReplicaId) -> String {
    format!("{}{}", key::FOUNDERS, seat.0)
}

fn unavailable(bucket: &dyn Bucket, outage: Outage) -> NotEnrolled {
    NotEnrolled::Unavailable(bucket.name().into(), outage)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use bytes::Bytes;

    use super::*;
    use crate::{MemoryBucket, OutageCause};

    /// One of two seats, on a machine of the given set.
    fn founder(set: u8, seat: u8) -> Founder {
        Founder {
            seat: ReplicaId(seat),
            seats: 2,
            machine: MachineId::of(&[set, seat]),
        }
    }

    /// A bucket that runs `before` ahead of each call, which fails if that does.
    struct Hooked<'a> {
        bucket: &'a MemoryBucket,
        before: &'a (dyn Fn() -> Result<(), BucketError> + Sync),
    }

    impl Bucket for Hooked<'_> {
        fn name(&self) -> &str {
            "hooked"
        }

        fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
            (self.before)().and_then(|()| self.bucket.put(key, bytes, mode))
        }

        fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
            (self.before)().and_then(|()| self.bucket.get(key, range))
        }

        fn list(&self, prefix: &str, after: &str, n: usize) -> Result<Vec<String>, BucketError> {
            (self.before)().and_then(|()| self.bucket.list(prefix, after, n))
        }
    }

    fn down() -> Result<(), BucketError> {
        Err(Outage::new(OutageCause::Unreachable, "down").into())
    }

    #[test]
    fn the_first_machines_enrol_together_and_no_later_one_does() {
        let [a, b] = [(); 2].map(|()| MemoryBucket::default());
        let waits = founder(0, 0).enrol(&[&a, &b]).unwrap_err();
        assert!(matches!(waits, NotEnrolled::Awaited(_, seats) if seats.len() == 1));
        for seat in [1, 0, 1] {
            assert_eq!(founder(0, seat).enrol(&[&a, &b]), Ok(()));
        }
        let emptied = MemoryBucket::default();
        for seat in 0..2 {
            let refused = founder(1, seat).enrol(&[&emptied, &b]);
            assert!(matches!(refused, Err(NotEnrolled::Taken(..))));
        }
        assert!(emptied.with_objects(|it| it.is_empty()));
    }

    #[test]
    fn directories_that_are_not_mounted_found_nothing() {
        let private = [(); 2].map(|()| MemoryBucket::default());
        for seat in [0, 1, 0, 1] {
            let waits = founder(0, seat).enrol(&[&private[usize::from(seat)]]);
            assert!(matches!(waits, Err(NotEnrolled::Awaited(..))));
        }
    }

    #[test]
    fn any_sign_of_a_ledger_is_final_even_while_another_bucket_is_down() {
        let bucket = &MemoryBucket::default();
        let silent = Hooked {
            bucket,
            before: &down,
        };
        for key in [
            "mendlog-identity",
            "mendlog-anchor/00000001",
            "incarnations/x",
            "0000000000000001-0000000000000000/log/0",
        ] {
            let used = MemoryBucket::default();
            used.put(key, Bytes::new(), PutMode::Create).unwrap();
            let refused = founder(0, 0).enrol(&[&silent, &used]);
            assert!(matches!(refused, Err(NotEnrolled::Used(_))), "{key}");
            assert_eq!(used.with_objects(|it| it.len()), 1);
        }
        let waits = founder(0, 0).enrol(&[&MemoryBucket::default(), &silent]);
        assert!(matches!(waits, Err(NotEnrolled::Unavailable(..))));
    }

    /// A rival runs in the middle of the first machine's attempt, or that attempt fails there.
    #[test]
    fn at_most_one_machine_enrols_for_a_seat_wherever_it_is_interrupted() {
        let mut winners_seen = BTreeSet::new();
        for (step, fails) in (0..100).flat_map(|step| [(step, false), (step, true)]) {
            let [a, b] = [(); 2].map(|()| MemoryBucket::default());
            founder(0, 1).enrol(&[&a, &b]).unwrap_err();
            let calls = AtomicUsize::new(0);
            let rival_wins = AtomicUsize::new(0);
            let before = || {
                if calls.fetch_add(1, Relaxed) != step {
                    return Ok(());
                }
                let wins = founder(1, 0).enrol(&[&a, &b]).is_ok();
                rival_wins.store(wins.into(), Relaxed);
                if fails { down() } else { Ok(()) }
            };
            let before = &before;
            let [first, second] = [&a, &b].map(|bucket| Hooked { bucket, before });
            let enrol = || founder(0, 0).enrol(&[&first, &second]).is_ok();
            let wins = usize::from(enrol() | enrol());
            assert_eq!(wins + rival_wins.load(Relaxed), 1, "at call {step}");
            winners_seen.insert(wins);
        }
        assert_eq!(winners_seen.len(), 2);
    }
}
