//! Finds which ledger the stores hold, and every incarnation of which they have any trace.

use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, Identity, MetadataError, Roster, Task};
use mendlog_datadir::Founding;

use super::RestoreError;
use super::source::ATTEMPTS;

/// The ledger in the archive, and its incarnations.
#[derive(Clone)]
pub(super) struct Contents {
    pub identity: Identity,
    buckets: Vec<Arc<dyn Bucket>>,
    all: BTreeSet<u64>,
    /// The incarnations that have an origin object.
    listed: BTreeSet<u64>,
    superseded: BTreeSet<u64>,
}

impl Contents {
    /// Reads the buckets' identity objects and looks for their incarnations. It is not an error if
    /// one of two buckets is empty.
    pub fn read(buckets: &[Arc<dyn Bucket>]) -> Result<Self, RestoreError> {
        let mut contents = Self {
            identity: identify(buckets)?,
            buckets: buckets.to_vec(),
            all: BTreeSet::from([0]),
            listed: BTreeSet::from([0]),
            superseded: BTreeSet::new(),
        };
        // A listing can be stale, so each bucket is searched several times. If one search finds what
        // another has missed, they all go on from there.
        loop {
            let searched =
                Vec::from_iter(buckets.iter().flat_map(|it| contents.search_repeatedly(it)));
            let mut fewest = usize::MAX;
            for found in searched {
                let found = found?;
                fewest = fewest.min(found.all.len());
                contents.all.extend(found.all);
                contents.listed.extend(found.listed);
                contents.superseded.extend(found.superseded);
            }
            if fewest == contents.all.len() {
                return Ok(contents);
            }
        }
    }

    fn search_repeatedly(&self, bucket: &Arc<dyn Bucket>) -> Vec<Result<Self, RestoreError>> {
        let mut results = Vec::from_iter((0..ATTEMPTS).map(|_| None));
        let tasks =
            (results.iter_mut()).map(|it| Box::new(|| *it = Some(self.search(bucket))) as Task);
        bucket.run_concurrently(tasks.collect());
        results.into_iter().flatten().collect()
    }

    /// These contents, with whatever else one search of a bucket shows. Any object can be lost, so each of
    /// three traces counts.
    fn search(&self, bucket: &Arc<dyn Bucket>) -> Result<Self, RestoreError> {
        let mut contents = self.clone();
        let roster = Roster::read(&**bucket)?;
        for found in roster.incarnations() {
            if found.ledger != contents.identity.ledger {
                return Err(RestoreError::MixedLedgers);
            }
            contents.all.insert(found.incarnation);
            contents.listed.insert(found.incarnation);
            (contents.superseded).extend(found.is_superseded.then_some(found.incarnation));
        }
        contents.all.extend(roster.planned());
        let mut next = Some(0);
        while let Some(incarnation) = next {
            let archive = contents.archive(bucket, incarnation);
            let mut later = Ok(None);
            let mut successor = Ok(None);
            bucket.run_concurrently(vec![
                Box::new(|| later = archive.next_incarnation()),
                Box::new(|| successor = MetadataError::allow_lost(archive.superseded_by())),
            ]);
            contents.all.extend(later?);
            contents.all.extend(successor?.flatten());
            next = contents.all.range(incarnation..).nth(1).copied();
        }
        Ok(contents)
    }

    /// Every incarnation, newest first.
    pub fn foundings(&self) -> impl Iterator<Item = Founding> {
        let ledger = self.identity.ledger;
        let all = self.all.iter().rev();
        all.map(move |&incarnation| Founding {
            ledger,
            incarnation,
        })
    }

    /// The incarnation for `mendlog archive verify` to read back: `wanted`, or else the newest.
    pub fn choose(&self, wanted: Option<u64>) -> Result<Founding, RestoreError> {
        if let Some(wanted) = wanted {
            let found = self.foundings().find(|it| it.incarnation == wanted);
            return found.ok_or(RestoreError::UnknownIncarnation(wanted));
        }
        let mut newest: Vec<Founding> = Vec::new();
        for it in self.foundings().filter(|it| !it.is_rehearsal()) {
            if newest
                .iter()
                .any(|newer| newer.generation() > it.generation())
            {
                break;
            }
            if self.listed.contains(&it.incarnation) {
                newest.push(it);
                continue;
            }
            // An interrupted restore has no origin either, but its cluster has logged nothing.
            for bucket in &self.buckets {
                if self
                    .archive(bucket, it.incarnation)
                    .has_log_after(it.first_view())?
                {
                    return Err(RestoreError::MissingOrigin(it.incarnation));
                }
            }
        }
        let stands = |it: &Founding| !self.superseded.contains(&it.incarnation);
        if newest.iter().any(stands) {
            newest.retain(stands);
        }
        match newest[..] {
            [only] => Ok(only),
            _ => Err(RestoreError::Ambiguous(
                newest.iter().map(|it| it.incarnation).collect(),
            )),
        }
    }

    fn archive(&self, bucket: &Arc<dyn Bucket>, incarnation: u64) -> Archive {
        Archive::new(
            bucket.clone(),
            self.identity.ledger,
            incarnation,
            self.identity.geometry,
        )
    }
}

/// The identity that the buckets share.
fn identify(buckets: &[Arc<dyn Bucket>]) -> Result<Identity, RestoreError> {
    let mut identities = Vec::new();
    let mut ledgers = Vec::new();
    for bucket in buckets {
        match Identity::read_any_copy(&**bucket)? {
            Some(identity) => identities.push(identity),
            None => ledgers.extend(Identity::ledger_of_objects(&**bucket)?),
        }
    }
    let Some(first) = identities.first() else {
        return Err(match ledgers.is_empty() {
            true => RestoreError::EmptyArchive,
            false => RestoreError::LostIdentity,
        });
    };
    ledgers.extend(identities.iter().map(|it| it.ledger));
    if ledgers.iter().any(|&it| it != first.ledger) {
        return Err(RestoreError::MixedLedgers);
    }
    // With the wrong one, a restore would look for the log in the wrong places.
    if identities.iter().any(|it| it.geometry != first.geometry) {
        return Err(RestoreError::MixedGeometries);
    }
    Ok(first.clone())
}
