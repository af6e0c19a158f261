//! The numbered records of where each member has lived. See `docs/design/cold-start.md`.
//!
//! A record is created and never replaced, so of two machines that both follow a member's latest
//! home, one wins.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bucket::list_all;
use crate::metadata::{self, MetadataError};
use crate::{Addresses, Archive, Outage, Roster, key};

/// Where a member runs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    /// Where it listens.
    pub addresses: Addresses,
    /// Tells apart machines that have the same addresses on different networks, if this one has an ID.
    pub machine: Option<u64>,
}

impl Place {
    /// Whether nothing shows the two places to differ.
    pub fn matches(&self, other: &Self) -> bool {
        let machines = self.machine.zip(other.machine);
        self.addresses == other.addresses && machines.is_none_or(|it| it.0 == it.1)
    }
}

/// One stay of a member at one place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Home {
    /// Where the member runs.
    pub place: Place,
    /// A random number, which only the member's disk and its later copies have.
    pub token: u64,
}

/// What a listing shows of a member's homes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListedHomes {
    /// The number of its latest record, or 0.
    pub latest: u64,
    /// Whether some machine is asking if the cluster is running, and has had no answer.
    pub has_open_enquiry: bool,
}

/// One listing of an incarnation's homes and enquiries.
pub struct Homes<'a> {
    archive: &'a Archive,
    keys: Vec<String>,
}

impl<'a> Homes<'a> {
    /// Lists the objects.
    pub fn list(archive: &'a Archive) -> Result<Self, Outage> {
        let keys = list_all(archive.bucket(), key::INCARNATIONS, "")?;
        Ok(Self { archive, keys })
    }

    /// What this listing shows of a member's homes.
    pub fn of(&self, member: u8) -> ListedHomes {
        let numbers = self.numbers_after(self.archive.home_prefix(member));
        ListedHomes {
            latest: numbers.max().unwrap_or(0),
            has_open_enquiry: self.missing_answers().next().is_some(),
        }
    }

    /// The number of a member's latest record, and the record unless it is absent or damaged. Later
    /// ones are sought by name, because a listing can be stale.
    pub fn latest(&self, member: u8) -> Result<(u64, Option<Home>), Outage> {
        let listed = self.of(member).latest;
        let mut latest = (listed, None);
        for number in listed.max(1)..u64::MAX {
            let key = format!("{}{number}", self.archive.home_prefix(member));
            match metadata::read(self.archive.bucket(), &key) {
                Err(MetadataError::Absent) if number > listed => break,
                read => latest = (number, MetadataError::allow_lost(read)?),
            }
        }
        Ok(latest)
    }

    /// Tells each machine that has asked that the cluster is running.
    pub fn answer_enquiries(&self) -> Result<(), Outage> {
        self.missing_answers()
            .try_for_each(|key| metadata::write(self.archive.bucket(), &key, &0u64).map(drop))
    }

    fn missing_answers(&self) -> impl Iterator<Item = String> {
        let numbers = self.numbers_after(self.archive.enquiry_prefix());
        let answers = numbers.map(|number| self.archive.answer_key(number));
        answers.filter(|key| !self.keys.contains(key))
    }

    fn numbers_after(&self, prefix: String) -> impl Iterator<Item = u64> {
        (self.keys.iter()).filter_map(move |key| key.strip_prefix(&prefix)?.parse().ok())
    }
}

impl Archive {
    /// Creates a member's record with this number. It does nothing if another machine has been first.
    pub fn claim_home(&self, number: u64, home: &Home) -> Result<(), Outage> {
        let member = home.place.addresses.replica;
        let key = format!("{}{number}", self.home_prefix(member));
        metadata::write(self.bucket(), &key, home).map(drop)
    }

    /// Asks whether this incarnation's cluster is serving. Unlike a roll call, this is not answered
    /// by replicas that are only waiting to start. `number` must be freshly random.
    pub fn enquire(&self, number: u64) -> Result<(), Outage> {
        let key = format!("{}{number}", self.enquiry_prefix());
        metadata::write(self.bucket(), &key, &number).map(drop)
    }

    /// Whether a serving replica has answered that enquiry.
    pub fn is_enquiry_answered(&self, number: u64) -> Result<bool, Outage> {
        let answer = metadata::read::<u64>(self.bucket(), &self.answer_key(number));
        let is_absent = matches!(answer, Err(MetadataError::Absent));
        MetadataError::allow_lost(answer).map(|_| !is_absent)
    }

    /// Whether these are among the unnumbered addresses of their replica, if it has any.
    pub fn knows_addresses(&self, addresses: &Addresses) -> Result<Option<bool>, Outage> {
        let roster = Roster::read(self.bucket())?;
        let own = (self.prefix().incarnation, addresses.replica);
        let recorded = roster.addresses(self.bucket())?;
        if recorded.iter().all(|it| (it.0, it.1.replica) != own) {
            return Ok(None);
        }
        Ok(Some(!roster.has_moved(self, addresses)?))
    }

    fn home_prefix(&self, member: u8) -> String {
        format!("{}-home-{member}-", self.prefix().origin())
    }

    fn enquiry_prefix(&self) -> String {
        format!("{}-enquiry-", self.prefix().origin())
    }

    fn answer_key(&self, number: u64) -> String {
        format!("{}{number}-answered", self.enquiry_prefix())
    }
}
