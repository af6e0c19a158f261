//! What the anchors have answered, and which of them the operator may declare lost.

use mendlog_archive::{Anchor, Outage, Record, Register};
use mendlog_base::{MemberId, Timestamp};
use mendlog_ledger::StoreName;

/// Where the members run, as far as one replica knows.
pub(crate) struct Hosts {
    /// Each member's machine ID.
    pub machines: Vec<(MemberId, u64)>,
    /// A digest of the addresses of each member that is in touch.
    pub addresses: Vec<(MemberId, u64)>,
    /// Whether a majority is in touch, without the members whose word of their machines is overdue. Otherwise
    /// no record is written, since at level 5 no cold start could use one that lists too few.
    pub has_majority: bool,
}

impl Hosts {
    /// Brings a record's addresses up to date. A member whose machine it lists needs none, since that
    /// machine remembers its own name.
    pub(super) fn record_addresses(&self, record: &mut Record) {
        let lacks = |table: &[(MemberId, u64)], member| table.iter().all(|it| it.0 != member);
        record.addresses.retain(|it| lacks(&self.addresses, it.0));
        record.addresses.extend(&self.addresses);
        record.addresses.retain(|it| lacks(&record.machines, it.0));
        record.addresses.sort();
    }
}

/// A snapshot of what one replica knows of the anchors.
pub(crate) struct AnchorFacts {
    pub(super) incarnation: u64,
    /// What the buckets have answered, without the anchors that are lost.
    pub register: Register,
    /// The set of anchors, with those that are lost.
    pub(super) set: Vec<Anchor>,
    /// The URL of each store in this replica's settings.
    pub stores: Vec<String>,
    /// Those that have given no answer, and are not lost.
    pub unread: Vec<String>,
    /// Why each bucket that has failed did so.
    pub(super) outages: Vec<(String, Outage)>,
    pub(super) level_5_moves: u32,
    /// Whether no anchor is needed as evidence: the cluster is serving, or its log records no store.
    pub(super) may_drop_any: bool,
    /// The store that the log records, if it records just one.
    pub(super) sole_store: Option<StoreName>,
    /// The [names](StoreName) of the anchors that have been declared lost.
    pub lost: Vec<String>,
    /// The cold start that this process has last recorded.
    pub recorded_start: Option<u64>,
    /// Why its last write failed, and the URL of the anchor that was the cause, if that is known.
    pub write_failure: Option<(String, Option<String>)>,
}

impl AnchorFacts {
    /// The newest record, if it is this incarnation's.
    pub fn own_record(&self) -> Option<&Record> {
        (self.register.latest()).filter(|it| it.incarnation == self.incarnation)
    }

    /// Whether the settings name a store that has not been declared lost.
    pub fn has_stores(&self) -> bool {
        self.stores.iter().any(|it| !self.is_lost(it))
    }

    /// Whether this is the URL or name of a store in the settings.
    pub fn is_store(&self, url: &str) -> bool {
        self.stores
            .iter()
            .any(|it| StoreName::of(it) == StoreName::of(url))
    }

    /// Whether the release of level 5 has recorded a move since this incarnation's record was written.
    pub fn has_level_5_move(&self) -> bool {
        (self.own_record()).is_some_and(|it| it.level_5_moves < self.level_5_moves)
    }

    /// Whether the record puts most of its members on other machines than these, and so is another cluster's.
    pub(super) fn lists_other_machines(&self, machines: &[(MemberId, u64)]) -> bool {
        let listed = self.own_record().map_or(&[][..], |it| &it.machines);
        let differs =
            |it: &&(MemberId, u64)| machines.iter().any(|own| own.0 == it.0 && own.1 != it.1);
        listed.iter().filter(differs).count() * 2 > listed.len() && !self.has_level_5_move()
    }

    /// Whether the operator's word is enough to go on without the anchor with this URL or name.
    ///
    /// A cold start must keep half of the set, and a store that the log records. It then still meets any plan that has not
    /// made the opposite declaration.
    pub fn may_drop(&self, url: &str) -> bool {
        let is_it = |it: &String| StoreName::of(it) == StoreName::of(url);
        let kept = self.register.anchors().into_iter();
        let kept = Vec::from_iter(kept.filter(|it| !it.urls.iter().any(is_it)));
        let missing = self.register.missing();
        let answering = kept
            .iter()
            .filter(|it| !missing.iter().any(|url| it.is_at(url)));
        // A drop that left no majority would only use up the operator's one word.
        let would_help = answering.count() * 2 > kept.len();
        let keeps_enough = kept.len() * 2 >= self.set.len() && kept.iter().any(|it| it.is_store);
        let is_sole_store = self.sole_store == Some(StoreName::of(url));
        self.may_drop_any || keeps_enough && would_help && !is_sole_store
    }

    /// Whether the anchor or store with this URL or name gives no answer that counts.
    pub fn is_missing(&self, url: &str) -> bool {
        let is_it = |it: &String| StoreName::of(it) == StoreName::of(url);
        self.register.latest().is_none() || self.register.missing().iter().any(is_it)
    }

    /// What is wrong with the anchor at this URL, and what would settle that.
    pub fn problem(&self, url: &str) -> String {
        let reading = self.register.readings().iter().find(|it| it.url() == url);
        match (reading, self.outages.iter().find(|it| it.0 == url)) {
            (Some(it), _) if it.is_damaged() => "has a damaged last record in mendlog-anchor/".into(),
            (Some(_), _) if self.register.anchor_at(url).is_some() => {
                "has not been compared with the log".into()
            }
            (Some(_), _) => "has lost its records in mendlog-anchor/, or is another bucket; check that it is mounted".into(),
            (None, Some((_, outage))) => format!("cannot be read ({outage}); bring it back"),
            (None, None) if self.stores.iter().any(|it| it == url) => "has not answered; bring it back".into(),
            (None, None) => "has not answered at that URL; bring it back, and give it to --archive or --anchor \
                 as the anchors know it, since a copy does not count".into(),
        }
    }

    pub(super) fn is_lost(&self, url: &str) -> bool {
        self.lost.iter().any(|it| it == StoreName::of(url).as_str())
    }

    /// Goes on without the anchor with this name, if that is [allowed](Self::may_drop).
    pub(super) fn declare_lost(&mut self, name: &str) {
        if !self.may_drop(name) {
            return;
        }
        self.lost.push(name.to_owned());
        let known = self.set.iter().flat_map(|it| it.urls.clone());
        let urls = known.chain(self.register.missing());
        for url in Vec::from_iter(urls.filter(|it| self.is_lost(it))) {
            self.register.declare_lost(&url);
        }
        self.unread.retain(|it| StoreName::of(it).as_str() != name);
    }

    /// The record that changes nothing but the time, and leaves out the anchors that are lost.
    pub(super) fn next_record(&self, time: Timestamp) -> Record {
        let own = self.own_record().cloned().unwrap_or_default();
        Record {
            incarnation: self.incarnation,
            anchors: self.register.anchors(),
            time,
            level_5_moves: own.level_5_moves.max(self.level_5_moves),
            ..own
        }
    }
}
