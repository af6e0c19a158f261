//! Keeps the anchors' record up to date while the cluster serves, and says what is wrong with them.
//!
//! | The primary finds | It writes |
//! |---|---|
//! | A store that every peer has, and that has agreed with the log, or a third bucket | A set with that bucket, under a new ID |
//! | An anchor that has lost its records | The same, if a majority of the others answers |
//! | A store that has been dropped, or an anchor that has been declared lost | A set without it, and without the third if a dropped store leaves only one |
//! | Other URLs, machines or addresses, or a record that is a day old | A record with the present ones |
//! | An anchor that has missed the newest record, or has been put back from a backup | That record, to that anchor alone |

use mendlog_archive::{Anchor, BucketId, Record, Register};
use mendlog_base::{Instant, MemberId, ReplicaSet, Timestamp};
use mendlog_ledger::{StoreName, StoreSet, StoreState};
use mendlog_replica_api::config::{
    ANCHOR_RECORD_PERIOD, ANCHOR_WARNING_DELAY, MAX_BUCKET_RETRY_WAIT,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Verdict;

use super::writing::Change;
use super::{AnchorFacts, Anchors, Hosts};

const ANOTHERS: &str = "the anchors say that this ledger runs on other machines, so this cluster may be a copy; \
    stop it, and give a copy no real store";

/// What a replica that is serving knows, beyond its archive.
pub(crate) struct Serving<'a> {
    pub is_primary: bool,
    /// What each other voter has said of its stores, if it has said anything.
    pub peers_stores: Vec<Option<&'a [(String, Verdict)]>>,
    pub hosts: Hosts,
    pub time: Timestamp,
}

/// What the archiver knows of one store in the settings.
pub(in crate::archive) struct StoreFacts {
    /// Its ID, if a majority of the replicas uses it and it has agreed with the log.
    pub agreed: Option<BucketId>,
    /// Whether every peer in reach has it too, or the log records it.
    pub is_everywhere: bool,
    /// Whether the log says that it has been dropped.
    pub is_dropped: bool,
    /// Whether it cannot be used, as when it is down or holds another log.
    pub is_failing: bool,
}

/// Whether the anchors could vouch for a cold start at level 6.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Readiness {
    Ready,
    /// The stores are being compared, or the record is being written.
    #[default]
    Soon,
    /// The operator must mend a store or an anchor first.
    Never,
}

/// What the last review found.
#[derive(Default)]
pub(super) struct State {
    pub review_at: Instant,
    readiness: Readiness,
    /// What is wrong with the anchors, and since when something has been.
    trouble: Option<(String, Instant)>,
}

impl Anchors {
    /// Whether [`Self::review`] has anything to do.
    pub fn is_review_due(&self, cx: &mut Context) -> bool {
        cx.due(self.upkeep.review_at)
    }

    /// Has the next poll review the anchors, because a store has been compared.
    pub fn review_soon(&mut self, cx: &Context) {
        self.upkeep.review_at = cx.now;
    }

    /// Whether the anchors could vouch for a cold start at level 6.
    pub fn readiness(&self) -> Readiness {
        self.upkeep.readiness
    }

    /// What to tell the operator, if an anchor has needed attention for a while.
    pub fn warning(&self, cx: &Context) -> Option<String> {
        let (trouble, since) = self.upkeep.trouble.as_ref()?;
        (cx.now - *since > ANCHOR_WARNING_DELAY).then(|| trouble.clone())
    }

    /// Writes a record if the last is out of date. `serving` is `None` unless the replica is up to date
    /// in a cleared view.
    pub fn review(
        &mut self,
        cx: &mut Context,
        serving: Option<Serving>,
        log: &StoreSet,
        stores: &[StoreFacts],
    ) {
        let Some(serving) = serving.filter(|_| cx.founding.is_some()) else {
            self.upkeep = State::default();
            self.upkeep.review_at = cx.now + MAX_BUCKET_RETRY_WAIT / 10;
            return;
        };
        self.upkeep.review_at = cx.now + MAX_BUCKET_RETRY_WAIT;
        let mut facts = self.facts(cx, Some(log), true);
        self.allow_new_urls(&mut facts, stores);
        let (record, added) = self.wanted(cx, &facts, &serving, log, stores);
        let is_current = facts.own_record().is_some_and(|it| {
            let time = it.time;
            let is_recent = serving.time < time + ANCHOR_RECORD_PERIOD;
            is_recent
                && *it
                    == Record {
                        time,
                        ..record.clone()
                    }
        });
        let is_done = is_current && added.is_empty() && !facts.register.is_changing();
        // With no record in reach, a set is founded only where the log shows that there has been none.
        let may_found = cx.levels.in_force() < mendlog_base::Level::V6
            || log.required().all(|it| facts.is_lost(it.name.as_str()));
        let is_all_read = facts.unread.is_empty() || log.required().count() == 0;
        let is_anothers = facts.lists_other_machines(&serving.hosts.machines);
        let may_write = facts.register.has_majority()
            && !is_anothers
            && serving.hosts.has_majority
            && stores.iter().any(|it| it.agreed.is_some())
            && (facts.register.latest().is_some() || may_found && is_all_read)
            && (record.anchors.iter().any(|it| it.is_store) || added.iter().any(|it| it.1));

        let trouble = match is_anothers {
            true => Some(ANOTHERS.to_owned()),
            false => self.trouble(cx, &facts, log, stores, may_found),
        };
        // The verdict is kept for a second, in which the last replicas may start and the raise be sent. A
        // cold start at level 5 could not use a record that left them out.
        let listed = record.machines.iter().chain(&record.addresses);
        let places: ReplicaSet = listed.filter_map(|it| cx.roster.place_of(it.0)).collect();
        let lists_every_voter = cx.members.voters().minus(places).is_empty();
        let have_all_agreed = stores.iter().all(|it| it.agreed.is_some() || it.is_dropped);
        let has_every_store = facts.stores.len() >= log.required().count();
        self.upkeep.readiness = match trouble {
            _ if facts.stores.is_empty() && has_every_store
                || self.slots(cx).len() < self.slots.len() =>
            {
                Readiness::Ready
            }
            _ if stores.iter().any(|it| it.is_failing && !it.is_dropped) || !has_every_store => {
                Readiness::Never
            }
            None if is_done && lists_every_voter && have_all_agreed => Readiness::Ready,
            _ if self.warning(cx).is_some() => Readiness::Never,
            _ => Readiness::Soon,
        };
        let since = self.upkeep.trouble.take().map_or(cx.now, |it| it.1);
        self.upkeep.trouble = trouble.map(|it| (it, since));
        if is_done && serving.is_primary && may_write {
            for slot in &mut self.slots {
                slot.missed = facts.register.missed_by(slot.bucket.name());
            }
        }
        if is_done || !serving.is_primary {
            self.failure = None;
        } else if may_write {
            let register = facts.register;
            self.write(
                cx,
                None,
                Change {
                    register,
                    record,
                    added,
                },
            );
        }
    }

    /// Counts a store whose URL a rolling restart has changed, if it has the newest record.
    fn allow_new_urls(&self, facts: &mut AnchorFacts, stores: &[StoreFacts]) {
        let register = &mut facts.register;
        for (url, _) in facts
            .stores
            .iter()
            .zip(stores)
            .filter(|it| it.1.agreed.is_some())
        {
            let readings = register.readings();
            let is_sole_holder = readings
                .iter()
                .find(|it| it.url() == url)
                .is_some_and(|own| {
                    own.record() == register.latest()
                        && readings.iter().filter(|it| it.id() == own.id()).count() == 1
                });
            if is_sole_holder {
                register.allow_url(url);
            }
        }
    }

    /// The record that the anchors should have, without the buckets that are to be added to its set.
    fn wanted(
        &self,
        cx: &Context,
        facts: &AnchorFacts,
        serving: &Serving,
        log: &StoreSet,
        stores: &[StoreFacts],
    ) -> (Record, Vec<(String, bool)>) {
        let mut record = facts.next_record(serving.time);
        let is_outdated = |(member, _): &(MemberId, u64)| {
            facts.has_level_5_move()
                || cx.roster.place_of(*member).is_none()
                || serving.hosts.machines.iter().any(|it| it.0 == *member)
        };
        record.machines.retain(|it| !is_outdated(it));
        record.addresses.retain(|it| !is_outdated(it));
        record.machines.extend(&serving.hosts.machines);
        record.machines.sort();
        serving.hosts.record_addresses(&mut record);

        let mut added = Vec::new();
        let keeps_a_store = stores
            .iter()
            .any(|it| !it.is_dropped && it.agreed.is_some());
        for (nth, slot) in self.slots(cx).iter().enumerate() {
            let url = slot.url();
            let own = facts.register.anchor_at(url).map(|it| it.id);
            let is_wanted = match stores.get(nth) {
                Some(store) => store.agreed.is_some() && store.is_everywhere && !store.is_dropped,
                None => record.anchors.iter().filter(|it| it.is_store).count() + added.len() > 1,
            };
            if stores
                .get(nth)
                .is_some_and(|it| it.is_dropped && keeps_a_store)
            {
                record.anchors.retain(|it| Some(it.id) != own);
            } else if let Some(anchor) = record.anchors.iter_mut().find(|it| Some(it.id) == own) {
                if slot.is_store {
                    anchor.urls = urls_in_use(anchor, nth, facts, serving, stores);
                }
            } else if is_wanted && slot.answer(cx.now).is_some() {
                // It takes the place of an anchor that has lost its records, or of another third.
                record
                    .anchors
                    .retain(|it| !it.is_at(url) && (slot.is_store || it.is_store));
                added.push((url.to_owned(), slot.is_store));
            }
        }
        // `--anchor` needs two stores, so the third must leave the set while the replicas still reach it.
        let kept = record.anchors.iter().filter(|it| it.is_store).count() + added.len();
        if kept == 1 && log.records().iter().any(|it| it.state != StoreState::InUse) {
            record.anchors.retain(|it| it.is_store);
        }
        (record, added)
    }

    /// What the operator must put right. A store that is down is left to its own health.
    fn trouble(
        &self,
        cx: &Context,
        facts: &AnchorFacts,
        log: &StoreSet,
        stores: &[StoreFacts],
        may_found: bool,
    ) -> Option<String> {
        let is_down = |url: &String| {
            let mut own = facts.stores.iter().zip(stores);
            own.any(|it| it.0 == url && (it.1.is_failing || it.1.is_dropped))
        };
        let register: &Register = &facts.register;
        let mut missing = register.missing();
        if register.latest().is_none() && !may_found {
            missing.extend(
                facts
                    .stores
                    .iter()
                    .filter(|it| log.named(it).is_some())
                    .cloned(),
            );
        }
        let third = self
            .slots(cx)
            .iter()
            .filter(|it| !it.is_store && it.answer(cx.now).is_none());
        missing.extend(third.map(|it| it.url().to_owned()));
        if let Some(url) = missing.iter().find(|it| !is_down(it)) {
            return Some(format!(
                "the anchor {url} {}; a start of the whole cluster needs most of the anchors, so if it is \
                 destroyed, run `mendlog anchor drop '{url}'`",
                facts.problem(url)
            ));
        }
        if let Some((why, _)) = &self.failure {
            return Some(format!("the anchors cannot be brought up to date: {why}"));
        }
        let mut own = self.slots(cx).iter().zip(stores);
        let (unnamed, _) = own.find(|(slot, store)| {
            !slot.is_named
                && store.agreed.is_some()
                && store.is_everywhere
                && log.named(slot.url()).is_none()
        })?;
        Some(format!(
            "the store {} takes no uploads until most of the anchors have recorded it; bring them back, or run \
             `mendlog anchor drop` for one that is destroyed",
            unnamed.url()
        ))
    }
}

/// The URLs by which the voters reach the anchor that is this replica's `nth` store.
fn urls_in_use(
    anchor: &Anchor,
    nth: usize,
    facts: &AnchorFacts,
    serving: &Serving,
    stores: &[StoreFacts],
) -> Vec<String> {
    let own = &facts.stores[nth];
    let is_named = |peer: &[(String, Verdict)], url: &str| {
        peer.iter().any(|it| it.0 == StoreName::of(url).as_str())
    };
    let mut urls = anchor.urls.clone();
    urls.retain(|url| {
        serving
            .peers_stores
            .iter()
            .any(|it| it.is_none_or(|it| is_named(it, url)))
    });
    urls.push(own.clone());
    // A store that began as a copy of the other has its ID, and then no ID shows which one a peer means.
    let id = stores[nth]
        .agreed
        .filter(|&id| stores.iter().filter(|it| it.agreed == Some(id)).count() == 1);
    let is_taken = |url: &String| {
        facts.stores.contains(url)
            || facts
                .set
                .iter()
                .any(|it| it.id != anchor.id && it.is_at(url))
    };
    for peer in serving
        .peers_stores
        .iter()
        .flatten()
        .filter(|it| !is_named(it, own))
    {
        let mut same = peer
            .iter()
            .filter(|it| id.is_some_and(|id| it.1 == Verdict::Agrees(id)));
        if let (Some((url, _)), None) = (same.next(), same.next()) {
            urls.extend((!is_taken(url)).then(|| url.clone()));
        }
    }
    urls.sort();
    urls.dedup();
    urls
}
