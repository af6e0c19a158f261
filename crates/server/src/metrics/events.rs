//! Recent events for the console: view changes, repairs, and what happens to the archive.
//!
//! Each replica records its own and sends them to its peers, which merge them. So a replica's
//! events outlast its restart, for as long as one of its peers keeps running. The console needs no
//! certificate, so no event here names a bank, an account or a store's URL.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use mendlog_replica::{Config, Event, Reason};
use serde::{Deserialize, Serialize};

use crate::config::{CONSOLE_CLOCK_SKEW, CONSOLE_EVENTS};
use crate::event_names;

/// One line of the console's list of events. Events are ordered by time.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct ConsoleEvent {
    /// Microseconds since 1970, by the clock of the replica that reported it.
    pub time: u64,
    /// The replica that reported it.
    pub replica: u8,
    /// The event's name, as in the `event` field of its log line.
    pub name: String,
    /// What happened, in words.
    pub text: String,
    /// Whether the event reports a problem.
    pub is_warning: bool,
    /// If the event reports a new primary: the previous view that this replica was in, and that
    /// view's primary.
    pub replaces: Option<(u64, u8)>,
    /// If the event reports that a primary chose to step down: its view number, and the reason in
    /// words.
    pub resigns: Option<(u64, String)>,
}

/// A bounded set of events.
#[derive(Default)]
pub struct EventHistory(BTreeSet<ConsoleEvent>);

impl EventHistory {
    /// Adds an event, if it is new. When the set is full, this drops the oldest event of the most
    /// common kind, so that a run of repairs does not push out an earlier view change.
    pub fn insert(&mut self, event: ConsoleEvent) {
        self.0.insert(event);
        if self.0.len() <= CONSOLE_EVENTS {
            return;
        }
        let mut counts = BTreeMap::<&str, usize>::new();
        for event in &self.0 {
            *counts.entry(&event.name).or_default() += 1;
        }
        let most = counts.values().max();
        let oldest = self.0.iter().find(|it| counts.get(&*it.name) == most);
        let oldest = oldest.expect("the set is not empty").clone();
        self.0.remove(&oldest);
    }

    /// The events, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &ConsoleEvent> {
        self.0.iter()
    }

    /// Explains why the view changed, if `event` reports a new primary.
    ///
    /// Only the old primary knows whether it chose to step down, so the history must include both
    /// the old and the new primary's events.
    pub fn cause_of(&self, event: &ConsoleEvent) -> Option<String> {
        let (view, primary) = event.replaces?;
        // Ignore resignations from after the new primary started. A paused primary resigns when it
        // wakes and finds that it has been replaced, so such a resignation is a result of the view
        // change and not its cause.
        let latest = event
            .time
            .saturating_add(CONSOLE_CLOCK_SKEW.as_micros() as u64);
        let earlier = self.0.iter().filter(|it| it.time <= latest);
        let mut resignations = earlier.filter_map(|it| it.resigns.as_ref());
        Some(
            match resignations.rfind(|(resigned, _)| *resigned == view) {
                Some((_, why)) => format!("replica {primary} stepped down, as {why}"),
                None if primary == event.replica => "it had lost its earlier view".to_owned(),
                None => format!("the backups stopped hearing from replica {primary}"),
            },
        )
    }
}

/// Turns this replica's [`Event`]s into [`ConsoleEvent`]s.
#[derive(Default)]
pub struct EventRecorder {
    /// This replica's own events.
    pub history: EventHistory,
    me: u8,
    /// The names of the archive's stores, in the order of `--archive`.
    stores: Vec<String>,
    /// The last view that this replica was in, and its primary.
    last_view: Option<(u64, u8)>,
}

impl EventRecorder {
    /// Records the start of the process. Call this before [`Self::record`].
    pub fn start(&mut self, config: &Config, version: &str) {
        self.me = config.me.0;
        let stores = config.archive.buckets.iter();
        self.stores = stores.map(|store| store.name().to_owned()).collect();
        let started = self.event("Started", format!("started, with mendlog {version}"));
        self.history.insert(started);
    }

    /// Records an event for the console's list. Routine events are skipped. So is `Following`: every
    /// backup emits it for the same view change, which the new primary records as `Leading`.
    pub fn record(&mut self, event: &Event) {
        match event {
            Event::Following { view, primary } => {
                self.last_view = Some((view.0, primary.0));
                return;
            }
            // The console needs no certificate, and must not show who has paid.
            Event::SlowWrite(_) => return,
            Event::DiskStrained(_) => return,
            Event::Rejoined(_) | Event::Checkpointed(_) | Event::EpochReadBack { .. } => return,
            _ => {}
        }
        let mut recorded = self.event(event_names::name_of(event), self.describe(event));
        recorded.is_warning = event.is_warning();
        match event {
            Event::Leading { view, .. } => {
                recorded.replaces = self.last_view.replace((view.0, self.me));
            }
            // Do not record these two reasons as voluntary resignations. They are the result of
            // losing contact with the backups.
            Event::Resigned {
                reason: Reason::LaterView | Reason::QuorumLost,
                ..
            } => {}
            Event::Resigned { view, reason } => {
                recorded.resigns = Some((view.0, reason.to_string()))
            }
            _ => {}
        }
        self.history.insert(recorded);
    }

    fn event(&self, name: &str, text: String) -> ConsoleEvent {
        let time = SystemTime::now().duration_since(UNIX_EPOCH);
        ConsoleEvent {
            time: time.unwrap_or_default().as_micros() as u64,
            replica: self.me,
            name: name.to_owned(),
            text,
            ..ConsoleEvent::default()
        }
    }

    /// The event's text, in which an archive store is named by its index in `--archive` instead of
    /// its URL.
    fn describe(&self, event: &Event) -> String {
        let store = |name: &String| match self.stores.iter().position(|it| it == name) {
            Some(nth) => format!("store {nth} of the archive"),
            None => "a store of the archive".to_owned(),
        };
        match event {
            Event::BucketFailing { bucket, outage } => {
                format!(
                    "{} cannot be used ({})",
                    store(bucket),
                    outage.cause.label()
                )
            }
            Event::BucketRecovered(bucket) => format!("{} can be used again", store(bucket)),
            Event::BucketEmptied(bucket) => {
                format!(
                    "{} has lost its contents, and will be filled again",
                    store(bucket)
                )
            }
            Event::BucketRepaired { bucket, blocks, .. } => {
                format!(
                    "uploaded {blocks} lost or damaged blocks to {} again",
                    store(bucket)
                )
            }
            Event::ObjectUnreadable { bucket, .. } => {
                format!("an object in {} cannot be read", store(bucket))
            }
            Event::EpochUploaded { bucket, epochs } => {
                format!("{} has the first {epochs} epochs", store(bucket))
            }
            _ => event.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(time: u64, name: &str) -> ConsoleEvent {
        ConsoleEvent {
            time,
            name: name.into(),
            ..ConsoleEvent::default()
        }
    }

    #[test]
    fn a_run_of_repairs_does_not_push_out_a_view_change() {
        let mut history = EventHistory::default();
        history.insert(event(0, "BecamePrimary"));
        for time in (1..=1000).chain(1..=1000) {
            history.insert(event(time, "Repaired"));
        }
        let times: Vec<_> = history.iter().map(|it| it.time).collect();
        assert_eq!(times.len(), CONSOLE_EVENTS);
        assert_eq!(times[..2], [0, 1002 - CONSOLE_EVENTS as u64]);
    }
}
