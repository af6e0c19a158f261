//! The register that a set of anchors holds: single-value Paxos, with each anchor as an acceptor.
//!
//! A writer first *promises* a higher ballot in a majority, directly after the objects that it has read,
//! and then appends its record directly after its promises. So of two writers, at most one succeeds
//! without having read the other's record, and a record that reached only a minority never outranks one
//! that succeeded later.
//!
//! The set is changed as in Raft's joint consensus. A *joint* record names both sets and needs a majority
//! of each. The record that follows it names only the new set. Any writer finishes a joint record that it finds.

use mendlog_base::Hash;
use mendlog_store::LedgerId;

use super::sequence::{Accepted, Entry, Missed};
use super::{Anchor, AnchorId, Reading, Record, RegisterError};
use crate::metadata::MetadataError;
use crate::{Identity, Outage, OutageCause, Task, generation};

/// How far a writer raises the ballot when it goes on without a majority. An anchor that was declared
/// lost may return, and its records must then be older than the others'.
const BALLOTS_AFTER_LOSS: u64 = 1 << 16;

/// What some buckets have answered, and the right to write one record directly after that.
#[derive(Clone, Debug)]
pub struct Register {
    ledger: LedgerId,
    readings: Vec<Reading>,
    /// The URLs that have been declared lost.
    lost: Vec<String>,
    /// The URLs that count as their anchors' although no record names them.
    aliases: Vec<String>,
    /// The URLs that count toward no majority.
    excluded: Vec<String>,
    /// See [`Self::for_incarnation`].
    generation: u64,
}

impl Register {
    /// The register as these buckets show it. Leave out those that could not be read.
    pub fn new(ledger: LedgerId, readings: Vec<Reading>) -> Self {
        Self {
            ledger,
            readings,
            lost: Vec::new(),
            aliases: Vec::new(),
            excluded: Vec::new(),
            generation: 0,
        }
    }

    /// The register for a cluster of this incarnation. If any bucket has reached its generation, the
    /// records of earlier ones are ignored, since they may be in anchors that its plan declared lost.
    pub fn for_incarnation(mut self, incarnation: u64) -> Self {
        let own = generation(incarnation);
        if self.records().any(|it| generation(it.incarnation) >= own) {
            self.generation = own;
        }
        self
    }

    /// Takes the operator's word that the anchor at this URL is destroyed, and leaves it out of the set.
    pub fn declare_lost(&mut self, url: &str) {
        self.lost.push(url.to_owned());
    }

    /// Counts the bucket at this URL as the anchor whose ID it has. Only a cluster that is serving may.
    pub fn allow_url(&mut self, url: &str) {
        self.aliases.push(url.to_owned());
    }

    /// Counts the bucket at this URL toward no majority. Its records are still heeded.
    pub fn exclude(&mut self, url: &str) {
        self.excluded.push(url.to_owned());
    }

    /// What each bucket has answered.
    pub fn readings(&self) -> &[Reading] {
        &self.readings
    }

    /// Each bucket's last record, whether or not it is in force.
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.readings.iter().filter_map(Reading::record)
    }

    /// The newest record. If there [is a majority](Self::has_majority), no newer one has succeeded.
    pub fn latest(&self) -> Option<&Record> {
        Some(&self.newest()?.record)
    }

    /// Whether the newest record is of a change of the set that its writer has not finished.
    pub fn is_changing(&self) -> bool {
        self.newest().is_some_and(|it| it.previous.is_some())
    }

    /// The set that the newest record names, without the anchors that have been declared lost.
    pub fn anchors(&self) -> Vec<Anchor> {
        self.newest()
            .map_or(Vec::new(), |it| self.without_lost(&it.record.anchors))
    }

    /// Whether a majority of the set has answered, and of the one before if it is being changed. With no
    /// record in any bucket there is no set, and only a damaged object, which may name one, is in the way.
    pub fn has_majority(&self) -> bool {
        match self.newest() {
            Some(_) => self.sets().iter().all(|it| self.is_majority(it)),
            None => self.missing().is_empty(),
        }
    }

    /// A URL of each anchor that has not answered.
    pub fn missing(&self) -> Vec<String> {
        let sets = self.sets().concat();
        let silent = sets.iter().filter(|it| self.answer_of(it).is_none());
        let mut urls = Vec::from_iter(silent.filter_map(|it| it.urls.first().cloned()));
        if self.newest().is_none() {
            let damaged = self.readings.iter().filter(|it| it.is_damaged());
            urls.extend(damaged.map(|it| it.url().to_owned()));
            urls.retain(|it| !self.lost.contains(it));
        }
        urls.sort();
        urls.dedup();
        urls
    }

    /// The anchor of the set that the bucket at this URL has answered for.
    pub fn anchor_at(&self, url: &str) -> Option<Anchor> {
        let mut all = self.anchors().into_iter();
        all.find(|it| self.answers(it).any(|nth| self.readings[nth].url() == url))
    }

    /// The newest record, if the bucket at this URL is an anchor of its set and has an older one.
    pub fn missed_by(&self, url: &str) -> Option<Missed> {
        let newest = self.newest().filter(|it| it.previous.is_none())?;
        let reading = self.readings.iter().find(|it| it.url() == url)?;
        let anchor = self.anchor_at(url)?;
        (reading.accepted() != Some(newest)).then(|| Missed(anchor.id, newest.clone()))
    }

    /// Gives the bucket at this URL an ID, which grants nothing until [`Self::write`] puts it in the set.
    /// The bucket must have been read. `nonce` must be freshly random.
    pub fn enrol(
        &mut self,
        url: &str,
        is_store: bool,
        nonce: u64,
    ) -> Result<Anchor, RegisterError> {
        self.expect_majority()?;
        let nth = self.readings.iter().position(|it| it.url() == url);
        let nth = nth.ok_or_else(|| RegisterError::NoMajority(vec![url.to_owned()]))?;
        let identity = MetadataError::allow_lost(Identity::read(&**self.readings[nth].bucket()))?;
        identity.map(|it| it.require(self.ledger)).transpose()?;
        if self.readings[nth].record().is_none() {
            // This may be a bucket that has just been enrolled under another URL.
            let fresh = Reading::read(self.readings[nth].bucket().clone(), self.ledger)?;
            if fresh.record().is_some() {
                // Keeping this reading would let the caller write after a record that it has not seen.
                return Err(RegisterError::Outrun);
            }
            self.readings[nth] = fresh;
        }
        self.expect_no_other_anchor(nth, nonce)?;

        // Keep a blank bucket's ID, which another writer may be about to use, unless a set has it already.
        let reading = &self.readings[nth];
        let is_unused = |id: &AnchorId| self.sets().concat().iter().all(|it| it.id != *id);
        let blank = reading.id().filter(|_| reading.record().is_none());
        let drawn = AnchorId(Hash::of(&[&nonce.to_le_bytes(), url.as_bytes()].concat()).short());
        let id = blank.filter(is_unused).unwrap_or(drawn);
        let entry = Entry {
            ledger: self.ledger,
            anchor: id,
            nonce,
            promised: self.promised(),
            accepted: None,
        };
        self.readings[nth].append(entry)?;
        self.readings[nth].expect_conditional_puts()?;
        let urls = vec![url.to_owned()];
        Ok(Anchor { id, urls, is_store })
    }

    /// Fails if a new ID in the `nth` bucket could destroy an anchor that is known by another URL.
    fn expect_no_other_anchor(&mut self, nth: usize, nonce: u64) -> Result<(), RegisterError> {
        let Some(last) = self.readings[nth].last.clone() else {
            return Ok(());
        };
        let duplicate = |url: &str| {
            let detail = format!("it is the anchor {url}, under another URL");
            Err(Outage::new(OutageCause::Duplicate, detail).into())
        };
        // Of two URLs of one bucket that is no anchor yet, the first is taken.
        let is_prior =
            |it: usize| it < nth || it > nth && self.anchor_at(self.readings[it].url()).is_some();
        let has_same_id = |&it: &usize| is_prior(it) && self.readings[it].id() == Some(last.anchor);
        let Some(other) = (0..self.readings.len()).find(has_same_id) else {
            let url = self.readings[nth].url();
            let sets = self.sets().concat();
            let namesake = sets
                .iter()
                .find(|it| it.id == last.anchor && !it.is_at(url));
            return namesake.map_or(Ok(()), |it| duplicate(&it.urls.join(" or ")));
        };
        // A copy has the same ID too, but does not get what is written here.
        let nonce = !nonce;
        self.readings[nth].append(Entry { nonce, ..last })?;
        self.readings[other] =
            match Reading::read(self.readings[other].bucket().clone(), self.ledger)? {
                it if it.last == self.readings[other].last => it,
                it if it.last == self.readings[nth].last => {
                    self.readings[other] = it;
                    return duplicate(self.readings[other].url());
                }
                _ => return Err(RegisterError::Outrun),
            };
        Ok(())
    }

    /// Puts `record` in force, unless anything has been written since the buckets were read. If its
    /// anchors differ from [the present ones](Self::anchors), the set is changed too, and each new one must
    /// have been [enrolled](Self::enrol). `nonce` must be freshly random.
    pub fn write(self, record: Record, nonce: u64) -> Result<(), RegisterError> {
        assert!(!record.anchors.is_empty(), "a record names no anchor");
        let own = generation(record.incarnation);
        if let Some(later) = self.records().find(|it| generation(it.incarnation) > own) {
            return Err(RegisterError::Fenced(later.incarnation));
        }
        self.expect_majority()?;
        let present = self.anchors();
        let previous = self.sets().into_iter().nth(1);
        let ballot = match self.newest() {
            None => self.promised().max(own << 32),
            Some(it) if it.record.anchors != present => self.promised() + BALLOTS_AFTER_LOSS,
            Some(_) => self.promised(),
        };
        let ballot = ballot.saturating_add(1);

        let mut steps = Vec::new();
        if previous.is_some() && !present.is_empty() {
            steps.push((previous.clone(), present.clone()));
        }
        if record.anchors != present {
            steps.push((Some(present.clone()), record.anchors.clone()));
        }
        steps.push((None, record.anchors.clone()));

        let sets = [
            previous.unwrap_or_default(),
            present,
            record.anchors.clone(),
        ];
        let mut writers = Writers::new(self, &sets, nonce);
        writers.append(&sets, ballot, None)?;
        for (step, (previous, anchors)) in steps.into_iter().enumerate() {
            let sets = [previous.clone().unwrap_or_default(), anchors.clone()];
            let accepted = Accepted {
                version: (ballot, step as u8),
                previous,
                record: Record {
                    anchors,
                    ..record.clone()
                },
            };
            writers.append(&sets, ballot, Some(accepted))?;
        }
        Ok(())
    }

    fn expect_majority(&self) -> Result<(), RegisterError> {
        match self.has_majority() {
            true => Ok(()),
            false => Err(RegisterError::NoMajority(self.missing())),
        }
    }

    fn newest(&self) -> Option<&Accepted> {
        let all = self.readings.iter().filter_map(Reading::accepted);
        all.filter(|it| generation(it.record.incarnation) >= self.generation)
            .max_by_key(|it| it.version)
    }

    fn promised(&self) -> u64 {
        let entries = self.readings.iter().filter_map(|it| it.last.as_ref());
        entries.map(|it| it.promised).max().unwrap_or(0)
    }

    /// The newest record's set, and the one that it is replacing if there is one.
    fn sets(&self) -> Vec<Vec<Anchor>> {
        let newest = self.newest().into_iter();
        let sets = newest.flat_map(|it| [&it.record.anchors].into_iter().chain(&it.previous));
        sets.map(|it| self.without_lost(it)).collect()
    }

    fn without_lost(&self, set: &[Anchor]) -> Vec<Anchor> {
        let is_lost = |anchor: &Anchor| self.lost.iter().any(|it| anchor.is_at(it));
        set.iter().filter(|it| !is_lost(it)).cloned().collect()
    }

    fn is_majority(&self, set: &[Anchor]) -> bool {
        is_majority(set, |it| self.answer_of(it).is_some())
    }

    fn answer_of(&self, anchor: &Anchor) -> Option<usize> {
        self.answers(anchor).next()
    }

    /// The buckets that answer for an anchor. A blank one does so only while the anchor is being added.
    /// After that it may have lost a fence.
    fn answers(&self, anchor: &Anchor) -> impl Iterator<Item = usize> {
        let previous = self.newest().and_then(|it| it.previous.as_ref());
        let is_new = previous.is_some_and(|set| set.iter().all(|it| it.id != anchor.id));
        self.holders(anchor)
            .filter(move |&nth| is_new || self.readings[nth].record().is_some())
    }

    /// The buckets that have an anchor's ID, and are at one of its URLs.
    fn holders(&self, anchor: &Anchor) -> impl Iterator<Item = usize> {
        (0..self.readings.len()).filter(move |&nth| {
            let url = self.readings[nth].url();
            let is_among = |urls: &[String]| urls.iter().any(|it| it == url);
            self.readings[nth].id() == Some(anchor.id)
                && (anchor.is_at(url) || is_among(&self.aliases))
                && !is_among(&self.excluded)
        })
    }
}

/// Whether more than half of a set pass `test`. An empty set asks for nothing.
fn is_majority(set: &[Anchor], test: impl Fn(&Anchor) -> bool) -> bool {
    set.is_empty() || set.iter().filter(|it| test(it)).count() * 2 > set.len()
}

/// The anchors that have taken each of one writer's objects so far.
struct Writers {
    readings: Vec<Reading>,
    nonce: u64,
    failure: Option<RegisterError>,
}

impl Writers {
    /// One bucket for each anchor of `sets` that has answered, or has just been enrolled.
    fn new(register: Register, sets: &[Vec<Anchor>], nonce: u64) -> Self {
        let known = register.sets().concat();
        let find = |anchor: &Anchor| match known.iter().find(|it| it.id == anchor.id) {
            Some(known) => register.answer_of(known),
            None => register.holders(anchor).next(),
        };
        let mut places = Vec::from_iter(sets.iter().flatten().filter_map(find));
        places.sort_by_key(|&nth| register.readings[nth].id());
        places.dedup_by_key(|nth| register.readings[*nth].id());
        Self {
            readings: Vec::from_iter(places.iter().map(|&nth| register.readings[nth].clone())),
            nonce,
            failure: None,
        }
    }

    /// Appends a record, or else a promise, to the anchors of `sets`. Fails unless a majority of each takes it.
    fn append(
        &mut self,
        sets: &[Vec<Anchor>],
        ballot: u64,
        accepted: Option<Accepted>,
    ) -> Result<(), RegisterError> {
        let is_member = |it: &Reading| sets.iter().flatten().any(|x| Some(x.id) == it.id());
        let mut results = vec![Ok(()); self.readings.len()];
        let runner = self.readings.first().map(|it| it.bucket().clone());
        let mut tasks: Vec<Task> = Vec::new();
        for (reading, result) in self.readings.iter_mut().zip(&mut results) {
            if let Some(last) = reading.last.clone().filter(|_| is_member(reading)) {
                let entry = Entry {
                    nonce: self.nonce,
                    promised: ballot,
                    accepted: accepted.clone().or(last.accepted),
                    ..last
                };
                tasks.push(Box::new(move || {
                    *result = reading.append(entry).map_err(|error| match error {
                        RegisterError::Unavailable(it) => {
                            RegisterError::Refused(reading.url().into(), it)
                        }
                        other => other,
                    })
                }));
            }
        }
        match runner {
            Some(runner) => runner.run_concurrently(tasks),
            None => drop(tasks),
        }
        let mut results = results.into_iter();
        self.readings.retain(|_| match results.next() {
            Some(Err(error)) => {
                let is_outrun = self.failure == Some(RegisterError::Outrun);
                self.failure = Some(if is_outrun {
                    RegisterError::Outrun
                } else {
                    error
                });
                false
            }
            _ => true,
        });
        let has_taken = |anchor: &Anchor| self.readings.iter().any(|it| it.id() == Some(anchor.id));
        let Some(short) = sets.iter().find(|it| !is_majority(it, has_taken)) else {
            return Ok(());
        };
        let silent = short.iter().filter(|it| !has_taken(it));
        let urls = silent.filter_map(|it| it.urls.first().cloned()).collect();
        Err(self
            .failure
            .take()
            .unwrap_or(RegisterError::NoMajority(urls)))
    }
}
