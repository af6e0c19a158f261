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

/// What a probe finds of a member's homes.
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

    /// What a serving replica must know of a member's homes.
    pub fn of(&self, member: u8) -> Result<ListedHomes, Outage> {
        Ok(ListedHomes {
            latest: self.last_number(&self.archive.home_prefix(member))?,
            has_open_enquiry: self.open_enquiry()?.is_some(),
        })
    }

    /// The number of a member's latest record, and the record unless it is absent or damaged.
    pub fn latest(&self, member: u8) -> Result<(u64, Option<Home>), Outage> {
        let prefix = self.archive.home_prefix(member);
        let number = self.last_number(&prefix)?;
        Ok((number, self.record(member, number)?))
    }

    /// Whether a member has left `home`: one of its earlier records is that one, and its latest is another.
    pub fn has_left(&self, member: u8, home: &Home) -> Result<bool, Outage> {
        let (last, latest) = self.latest(member)?;
        if latest.is_none_or(|it| it == *home) {
            return Ok(false);
        }
        for number in (1..last).rev() {
            match self.record(member, number)? {
                Some(it) if it == *home => return Ok(true),
                Some(_) => {}
                // A stray key can have any number, so do not search beyond a gap.
                None => break,
            }
        }
        Ok(false)
    }

    fn record(&self, member: u8, number: u64) -> Result<Option<Home>, Outage> {
        let key = format!("{}{number}", self.archive.home_prefix(member));
        MetadataError::allow_lost(metadata::read(self.archive.bucket(), &key))
    }

    /// Asks whether this incarnation's cluster is serving, and returns the enquiry's number. Unlike a
    /// roll call, this is not answered by replicas that are only waiting to start.
    pub fn enquire(&self) -> Result<u64, Outage> {
        let prefix = self.archive.enquiry_prefix();
        let number = self.last_number(&prefix)?.saturating_add(1);
        // If another machine takes this number first, its enquiry is as fresh.
        metadata::write(self.archive.bucket(), &format!("{prefix}{number}"), &number)?;
        Ok(number)
    }

    /// Whether a serving replica has answered that enquiry, or a later one.
    pub fn is_answered(&self, number: u64) -> Result<bool, Outage> {
        let last = self.last_number(&self.archive.enquiry_prefix())?;
        for number in number..=last.max(number) {
            if self.exists(&self.archive.answer_key(number))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Tells the machines that have asked that the cluster is running.
    pub fn answer_enquiries(&self) -> Result<(), Outage> {
        if let Some(number) = self.open_enquiry()? {
            metadata::write(
                self.archive.bucket(),
                &self.archive.answer_key(number),
                &number,
            )?;
        }
        Ok(())
    }

    fn open_enquiry(&self) -> Result<Option<u64>, Outage> {
        let last = self.last_number(&self.archive.enquiry_prefix())?;
        let is_open = last > 0 && !self.exists(&self.archive.answer_key(last))?;
        Ok(is_open.then_some(last))
    }

    /// The last number in a series, or 0. Later ones are sought by name, because a listing can be stale.
    fn last_number(&self, prefix: &str) -> Result<u64, Outage> {
        let listed = (self.keys.iter()).filter_map(|key| key.strip_prefix(prefix)?.parse().ok());
        let mut last: u64 = listed.max().unwrap_or(0);
        while let Some(next) = last.checked_add(1)
            && self.exists(&format!("{prefix}{next}"))?
        {
            last = next;
        }
        Ok(last)
    }

    /// Whether an object exists, intact or not.
    fn exists(&self, key: &String) -> Result<bool, Outage> {
        if self.keys.contains(key) {
            return Ok(true);
        }
        match metadata::read::<()>(self.archive.bucket(), key) {
            Err(MetadataError::Absent) => Ok(false),
            Err(MetadataError::Unavailable(outage)) => Err(outage),
            _ => Ok(true),
        }
    }
}

impl Archive {
    /// Creates a member's record with this number. It does nothing if another machine has been first.
    pub fn claim_home(&self, number: u64, home: &Home) -> Result<(), Outage> {
        let member = home.place.addresses.replica;
        let key = format!("{}{number}", self.home_prefix(member));
        metadata::write(self.bucket(), &key, home).map(drop)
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_store::{Geometry, LedgerId};

    use super::*;
    use crate::MemoryBucket;

    #[test]
    fn enquiries_and_later_homes_are_found_although_no_listing_shows_them() {
        let bucket = Arc::new(MemoryBucket::default());
        let archive = Archive::new(bucket, LedgerId(1), 0, Geometry::TINY);
        let keys = Vec::new();
        let stale = Homes {
            archive: &archive,
            keys,
        };
        let first = stale.enquire().unwrap();
        stale.enquire().unwrap();
        assert!(stale.of(0).unwrap().has_open_enquiry);

        stale.answer_enquiries().unwrap();
        assert!(stale.is_answered(first).unwrap() && !stale.of(0).unwrap().has_open_enquiry);
        assert!(!stale.is_answered(stale.enquire().unwrap()).unwrap());

        let addresses = Addresses {
            replica: 0,
            peer: "a:1".into(),
            client: None,
        };
        let place = Place {
            addresses,
            machine: None,
        };
        archive.claim_home(1, &Home { place, token: 7 }).unwrap();
        assert_eq!(stale.of(0).unwrap().latest, 1);
    }
}
