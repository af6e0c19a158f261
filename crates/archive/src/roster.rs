//! The objects through which a restore and a running cluster learn of each other.
//!
//! They lie under `incarnations/`, which every replica lists in each probe.
//!
//! - A restore writes a *roll call* before it replaces a cluster. Any running replica of the ledger
//!   answers it. This shows that a cluster is running even if it is idle, and needs no clock.
//!   Calls are numbered in series, so that a replica finds them although its listings lag.
//! - Each replica records its *addresses*, at which a restore asks it directly. That finds one that
//!   can no longer write to the bucket.
//! - A restored cluster writes a *started* object as soon as it has formed a view. From then on
//!   its plan must not be carried out on any more disks.
//! - A confirmed plan stores its *nonce*, its report, and the last start that its token covers.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Position};
use mendlog_store::LedgerId;

use crate::bucket::list_all;
use crate::key::{self, Prefix};
use crate::metadata::{self, MetadataError};
use crate::{Archive, Bucket, Incarnation, Outage};

const CALL: &str = "-call-";
const ANSWERED: &str = "-answered";
const STARTED: &str = "-started";
const OPENED: &str = "-opened";
const REPORT: &str = "-report";
const FOLLOWS: &str = "-follows";
const AT: &str = "-at-";

/// Where a replica listens. Each address is a `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Addresses {
    /// The replica's number.
    pub replica: u8,
    /// Its address for its peers.
    pub peer: String,
    /// Its address for clients, if that is known.
    pub client: Option<String>,
}

impl Addresses {
    /// A hash that differs if any of the addresses does.
    pub fn digest(&self) -> Hash {
        Hash::of(&borsh::to_vec(self).expect("a Vec takes any write"))
    }
}

/// One listing of a bucket's objects under `incarnations/`.
pub struct Roster {
    keys: Vec<String>,
}

impl Roster {
    /// Lists the objects.
    pub fn read(bucket: &dyn Bucket) -> Result<Self, Outage> {
        let keys = list_all(bucket, key::INCARNATIONS, "")?;
        Ok(Self { keys })
    }

    /// The incarnations that are listed, oldest first.
    pub fn incarnations(&self) -> Vec<Incarnation> {
        metadata::parse_incarnations(&self.keys)
    }

    /// The incarnations that have a plan, whether or not they have an origin yet.
    pub fn planned(&self) -> impl Iterator<Item = u64> {
        let origins = self.keys.iter().filter_map(|key| key.strip_suffix("-plan"));
        origins.filter_map(Prefix::parse).map(|it| it.0.incarnation)
    }

    /// The ledger's incarnation in each key, except the two that are stored just before a plan. A run
    /// that left only those has fenced nothing and written no disk, so there is no such cluster.
    pub fn named(&self, ledger: LedgerId) -> impl Iterator<Item = u64> {
        let is_trace = |key: &&String| !key.ends_with(FOLLOWS) && !key.ends_with(REPORT);
        let owners = self
            .keys
            .iter()
            .filter(is_trace)
            .filter_map(|key| owner(key));
        owners
            .filter(move |it| it.ledger == ledger)
            .map(|it| it.incarnation)
    }

    /// Answers each roll call that has no answer yet.
    pub fn answer_calls(&self, archive: &Archive) -> Result<(), Outage> {
        let is_call = |key: &&String| {
            key.split_once(CALL).is_some_and(|(origin, number)| {
                let is_ours = |(it, _): (Prefix, bool)| it.ledger == archive.prefix().ledger;
                Prefix::parse(origin).is_some_and(is_ours) && number.parse::<u64>().is_ok()
            })
        };
        let unlisted = self.unlisted_calls(archive)?;
        for call in self.keys.iter().chain(&unlisted).filter(is_call) {
            self.add(archive, format!("{call}{ANSWERED}"))?;
        }
        Ok(())
    }

    /// The keys of the calls whose notices this listing does not show yet.
    fn unlisted_calls(&self, archive: &Archive) -> Result<Vec<String>, Outage> {
        let mut calls = Vec::new();
        let notices = (0..).map(|nth| archive.notice_key(nth));
        for key in notices.filter(|it| !self.keys.contains(it)) {
            if !metadata::is_found(archive.bucket(), &key)? {
                break;
            }
            calls.extend(MetadataError::allow_lost(metadata::read(
                archive.bucket(),
                &key,
            ))?);
        }
        Ok(calls)
    }

    /// Like [`Self::read`], but it also seeks by name the object that tells `archive`'s cluster to stop.
    pub fn read_for(archive: &Archive) -> Result<Self, Outage> {
        let bucket = archive.bucket();
        let key = archive.prefix().superseded();
        let mut listed = Ok(Vec::new());
        let mut is_superseded = Ok(false);
        bucket.run_concurrently(vec![
            Box::new(|| listed = list_all(bucket, key::INCARNATIONS, "")),
            Box::new(|| is_superseded = metadata::is_found(bucket, &key)),
        ]);
        let mut keys = listed?;
        if is_superseded? && let Err(place) = keys.binary_search(&key) {
            keys.insert(place, key);
        }
        Ok(Self { keys })
    }

    /// Records that the cluster of `archive`'s incarnation has started, unless that is listed.
    pub fn record_start(&self, archive: &Archive) -> Result<(), Outage> {
        self.add(archive, archive.started_key())
    }

    /// Whether the listing shows what [`record_start`](Self::record_start) writes.
    pub fn has_started(&self, archive: &Archive) -> bool {
        self.keys.contains(&archive.started_key())
    }

    /// Records where a replica of `archive`'s incarnation listens, unless that is listed.
    pub fn record_addresses(&self, archive: &Archive, addresses: &Addresses) -> Result<(), Outage> {
        let key = archive.addresses_key(addresses);
        if self.keys.contains(&key) {
            return Ok(());
        }
        metadata::write(archive.bucket(), &key, addresses).map(drop)
    }

    /// Whether the bucket knows this replica only by addresses that it has left. A restore would then
    /// take it for stopped.
    pub fn has_moved(&self, archive: &Archive, addresses: &Addresses) -> Result<bool, Outage> {
        if self.keys.contains(&archive.addresses_key(addresses)) {
            return Ok(false);
        }
        let own = (archive.prefix().incarnation, addresses.replica);
        let recorded = self.addresses(archive.bucket())?;
        Ok(recorded.iter().any(|it| (it.0, it.1.replica) == own))
    }

    /// Reads every intact record of a replica's addresses, each with the incarnation that made it.
    pub fn addresses(&self, bucket: &dyn Bucket) -> Result<Vec<(u64, Addresses)>, Outage> {
        let mut found = Vec::new();
        for key in self.keys.iter().filter(|key| key.contains(AT)) {
            let addresses = MetadataError::allow_lost(metadata::read(bucket, key))?;
            found.extend(owner(key).map(|it| it.incarnation).zip(addresses));
        }
        Ok(found)
    }

    fn add(&self, archive: &Archive, key: String) -> Result<(), Outage> {
        if self.keys.contains(&key) {
            return Ok(());
        }
        metadata::write(archive.bucket(), &key, &archive.prefix().incarnation).map(drop)
    }
}

/// The incarnation whose origin's key a roster's key begins with.
fn owner(key: &str) -> Option<Prefix> {
    let end = key.match_indices('-').nth(1).map_or(key.len(), |it| it.0);
    Some(Prefix::parse(&key[..end])?.0)
}

impl Archive {
    /// Asks every running replica of the ledger to answer. `number` must be freshly random.
    pub fn call_roll(&self, number: u64) -> Result<(), Outage> {
        let call = self.call_key(number);
        metadata::write(self.bucket(), &call, &number)?;
        let mut nth = 0;
        while metadata::write(self.bucket(), &self.notice_key(nth), &call)? != call {
            nth += 1;
        }
        Ok(())
    }

    /// Whether any replica has answered the roll call that this incarnation's handle made.
    pub fn is_call_answered(&self, number: u64) -> Result<bool, Outage> {
        self.exists(&(self.call_key(number) + ANSWERED))
    }

    /// The nonce of the plan that has this token. It is `nonce`, unless another was written first.
    pub fn agree_on_nonce(&self, token: Hash, nonce: u64) -> Result<u64, Outage> {
        let key = self.nonce_key(token);
        metadata::write(self.bucket(), &key, &nonce)
    }

    /// The nonce that [`agree_on_nonce`](Self::agree_on_nonce) has written, if any.
    pub fn nonce(&self, token: Hash) -> Result<Option<u64>, Outage> {
        MetadataError::allow_lost(metadata::read(self.bucket(), &self.nonce_key(token)))
    }

    /// Whether this incarnation's cluster has recorded that it has started.
    pub fn has_started(&self) -> Result<bool, Outage> {
        self.exists(&self.started_key())
    }

    /// Notes that this incarnation's ledger is about to be opened.
    pub fn note_opening(&self) -> Result<(), Outage> {
        let key = self.prefix().origin() + OPENED;
        metadata::write(self.bucket(), &key, &self.prefix().incarnation).map(drop)
    }

    /// Whether the bucket has the note of [`note_opening`](Self::note_opening).
    pub fn may_have_opened(&self) -> Result<bool, Outage> {
        self.exists(&(self.prefix().origin() + OPENED))
    }

    /// Stores the incarnation and the cold start that the anchors last recorded before this
    /// incarnation's plan was made.
    pub fn put_last_start(&self, start: Option<(u64, Option<u64>)>) -> Result<(), Outage> {
        metadata::write(self.bucket(), &(self.prefix().origin() + FOLLOWS), &start).map(drop)
    }

    /// Reads what [`put_last_start`](Self::put_last_start) stored.
    pub fn last_start(&self) -> Result<Option<(u64, Option<u64>)>, MetadataError> {
        metadata::read(self.bucket(), &(self.prefix().origin() + FOLLOWS))
    }

    /// Gives a seat of this restored incarnation to `owner`, unless it has one. Returns its owner.
    pub fn take_seat(&self, seat: u8, owner: u64) -> Result<u64, Outage> {
        // A damaged object would be overwritten, and it may have been another owner's.
        match self.seat_owner(seat)? {
            Some(earlier) => Ok(earlier),
            None => metadata::write(self.bucket(), &self.seat_key(seat), &owner),
        }
    }

    /// The owner that [`take_seat`](Self::take_seat) has stored, which is 0 if its object is damaged.
    pub fn seat_owner(&self, seat: u8) -> Result<Option<u64>, Outage> {
        match metadata::read(self.bucket(), &self.seat_key(seat)) {
            Err(MetadataError::Damaged) => Ok(Some(0)),
            read => MetadataError::allow_lost(read),
        }
    }

    fn seat_key(&self, seat: u8) -> String {
        format!("{}-seat-{seat}", self.prefix().origin())
    }

    /// Notes that the log has `GaveUp` entries from `position` on, although the ledger was open by then.
    pub fn put_late_record(&self, position: Position) -> Result<(), Outage> {
        let mut number = 0;
        while metadata::write(self.bucket(), &self.prefix().late_record(number), &position)?
            != position
        {
            number += 1;
        }
        Ok(())
    }

    /// The positions given to [`put_late_record`](Self::put_late_record), up to the first that is lost.
    pub fn late_records(&self) -> Result<Vec<Position>, Outage> {
        let mut positions = Vec::new();
        let read = |number| metadata::read(self.bucket(), &self.prefix().late_record(number));
        while let Some(position) = MetadataError::allow_lost(read(positions.len()))? {
            positions.push(position);
        }
        Ok(positions)
    }

    /// Stores the list of what this incarnation's plan gives up, unless one is stored already.
    pub fn put_report<R: BorshSerialize + BorshDeserialize>(
        &self,
        report: &R,
    ) -> Result<(), Outage> {
        metadata::write(self.bucket(), &(self.prefix().origin() + REPORT), report).map(drop)
    }

    /// Reads what [`put_report`](Self::put_report) stored.
    pub fn report<R: BorshDeserialize>(&self) -> Result<R, MetadataError> {
        metadata::read(self.bucket(), &(self.prefix().origin() + REPORT))
    }

    fn addresses_key(&self, addresses: &Addresses) -> String {
        format!("{}{AT}{}", self.prefix().origin(), addresses.digest())
    }

    fn call_key(&self, number: u64) -> String {
        format!("{}{CALL}{number}", self.prefix().origin())
    }

    /// The key of the object that names the ledger's `nth` roll call, whatever its incarnation.
    fn notice_key(&self, nth: u64) -> String {
        format!("{}{}-notice-{nth}", key::INCARNATIONS, self.prefix().ledger)
    }

    fn nonce_key(&self, token: Hash) -> String {
        format!(
            "{}{}-nonce-{token}",
            key::INCARNATIONS,
            self.prefix().ledger
        )
    }

    fn started_key(&self) -> String {
        self.prefix().origin() + STARTED
    }

    /// Whether there is an object with this key. A damaged one counts, since its key says it all.
    fn exists(&self, key: &str) -> Result<bool, Outage> {
        match metadata::read::<u64>(self.bucket(), key) {
            Ok(_) | Err(MetadataError::Damaged) => Ok(true),
            Err(MetadataError::Absent) => Ok(false),
            Err(other) => Err(other.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use bytes::Bytes;
    use mendlog_store::Geometry;

    use super::*;
    use crate::{BucketError, MemoryBucket, PutMode};

    #[derive(Default)]
    struct ListsNothing(MemoryBucket);

    impl Bucket for ListsNothing {
        fn name(&self) -> &str {
            self.0.name()
        }

        fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
            self.0.put(key, bytes, mode)
        }

        fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
            self.0.get(key, range)
        }

        fn list(&self, _: &str, _: &str, _: usize) -> Result<Vec<String>, BucketError> {
            Ok(Vec::new())
        }
    }

    #[test]
    fn roll_calls_and_the_order_to_stop_are_found_although_no_listing_shows_them() {
        let plan = Archive::new(
            Arc::new(ListsNothing::default()),
            LedgerId(1),
            0,
            Geometry::TINY,
        );
        let replica = plan.for_incarnation(7);
        for number in [901, 17] {
            plan.call_roll(number).unwrap();
            assert!(!plan.is_call_answered(number).unwrap());
            Roster::read_for(&replica)
                .unwrap()
                .answer_calls(&replica)
                .unwrap();
            assert!(plan.is_call_answered(number).unwrap());
        }

        replica.supersede(8).unwrap();
        assert!(Roster::read_for(&replica).unwrap().incarnations()[0].is_superseded);
    }
}
