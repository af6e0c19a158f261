//! The data behind the web console: each replica's latest [`ConsoleSample`], ten minutes of the
//! cluster's throughput and latency, its recent events, and each bank's figures.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use mendlog_base::{MemberId, ReplicaId, Roster};
use mendlog_replica::Config;
use serde::Serialize;
use serde_json::json;

use super::console_banks::{self, BankTable};
use super::console_sample::ConsoleSample;
use crate::config::CONSOLE_DETAIL_PERIOD;
use crate::metrics::{ConsoleEvent, EventHistory, latency_histogram};
use crate::verdict::Verdict;

/// How many points of history the console keeps, at one per second. Longer history belongs in
/// Prometheus.
const POINTS: usize = 600;

/// A replica's console sample that is older than this is left out of the next point on the
/// throughput and latency charts, because the previous point has already counted it.
const FRESH: Duration = Duration::from_millis(1250);

/// A replica whose last sample is older than this is silent. `console.js` has the same time.
const SILENT: Duration = Duration::from_secs(3);

/// The latest sample from each replica, and the history that is plotted from them.
pub struct ConsoleState {
    /// The members, as this replica last knew them.
    pub roster: Roster,
    /// By member.
    latest: Vec<Option<(Instant, ConsoleSample)>>,
    history: VecDeque<Point>,
    events: EventHistory,
    /// Each replica's latest table of banks, and when it arrived. The tables are stored apart from
    /// the samples, because anyone may read a sample but only the operator may see banks.
    banks: Vec<Option<(Instant, BankTable)>>,
}

/// One second of traffic, over all replicas that sent a sample. Latencies are in microseconds.
#[derive(Debug, PartialEq, Serialize)]
struct Point {
    time: u64,
    entries: u64,
    p50: u64,
    p99: u64,
}

impl ConsoleState {
    /// An empty state for a cluster of `replicas` replicas.
    pub fn new(replicas: u8) -> Self {
        Self {
            latest: vec![None; Roster::MEMBER_LIMIT.into()],
            roster: Roster::founders(replicas, 0),
            history: VecDeque::new(),
            events: EventHistory::default(),
            banks: vec![None; Roster::MEMBER_LIMIT.into()],
        }
    }

    /// Stores the latest sample of `member`.
    pub fn post(&mut self, now: Instant, member: MemberId, mut console_sample: ConsoleSample) {
        let Some(latest) = self.latest.get_mut(member.index()) else {
            return;
        };
        for event in std::mem::take(&mut console_sample.events) {
            self.events.insert(event);
        }
        if let Some(banks) = console_sample.banks.take() {
            self.banks[member.index()] = Some((now, banks));
        }
        *latest = Some((now, console_sample));
    }

    /// Combines the latest samples into a point for `time`, in seconds since 1970.
    pub fn plot(&mut self, now: Instant, time: u64) {
        let mut latencies = latency_histogram();
        for (_, console_sample) in self
            .latest
            .iter()
            .flatten()
            .filter(|(heard, _)| now - *heard < FRESH)
        {
            // Cap the counts, which come from the network, so that their sum cannot overflow.
            console_sample
                .latencies
                .iter()
                .for_each(|&(wait, count)| latencies.saturating_record_n(wait, count.min(1 << 32)));
        }
        let [p50, p99] = [0.5, 0.99].map(|share| {
            if latencies.is_empty() {
                0
            } else {
                latencies.value_at_quantile(share)
            }
        });
        if self.history.len() == POINTS {
            self.history.pop_front();
        }
        self.history.push_back(Point {
            time,
            entries: latencies.len(),
            p50,
            p99,
        });
    }

    /// Each bank's traffic statistics, summed over the replicas that have reported them recently.
    pub fn banks(&self, now: Instant) -> BankTable {
        let tables = self.banks.iter().flatten();
        let recent = tables.filter(|(heard, _)| now - *heard < 2 * CONSOLE_DETAIL_PERIOD);
        console_banks::sum(recent.map(|(_, table)| table))
    }

    /// The verdict on the cluster, from the members whose samples are recent.
    fn verdict(&self, now: Instant) -> Verdict {
        let report = |(replica, member): (ReplicaId, MemberId)| {
            let (heard, sample) = self.latest[member.index()].as_ref()?;
            (now - *heard <= SILENT).then(|| sample.report(replica.0))
        };
        let all: Vec<_> = self.roster.members().filter_map(report).collect();
        Verdict::of(self.roster.seats().into(), &all)
    }

    /// The body of `/console.json`. Anyone may read this page, so it has no figures about
    /// individual banks.
    pub fn to_json(&self, now: Instant, config: &Config, version: &str, tls: bool) -> String {
        let event = |event: &ConsoleEvent| {
            json!({
                "time": event.time,
                "replica": event.replica,
                "name": event.name,
                "text": event.text,
                "is_warning": event.is_warning,
                "cause": self.events.cause_of(event),
            })
        };
        let replica = |(heard, console_sample): &(Instant, ConsoleSample)| json!({"silent_seconds": (now - *heard).as_secs_f64(), "sample": console_sample});
        let sample_of = |member: MemberId| self.latest[member.index()].as_ref().map(replica);
        let places = self
            .roster
            .members()
            .map(|it| it.0.0 + 1)
            .fold(self.roster.seats(), u8::max);
        let holders = (0..places).map(|it| self.roster.holder(ReplicaId(it)));
        let member = |it: MemberId| json!({"member": it.0, "retired": self.roster.is_retired(it)});
        json!({
            "cluster": config.cluster.name,
            "replica": self.roster.place_of(config.me).map(|it| it.0),
            "verdict": self.verdict(now),
            "seats": self.roster.seats(),
            "holders": holders.clone().map(|it| it.map(member)).collect::<Vec<_>>(),
            "events": self.events.iter().rev().map(event).collect::<Vec<_>>(),
            "version": version,
            "tls": tls,
            "replicas": holders.map(|it| it.and_then(sample_of)).collect::<Vec<_>>(),
            "history": self.history,
        })
        .to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_is_of_all_the_entries_that_were_acknowledged_anywhere_in_its_second() {
        let mut console_state = ConsoleState::new(3);
        let start = Instant::now();
        let now = start + Duration::from_secs(2);
        let console_sample = |wait, count| ConsoleSample {
            latencies: vec![(wait, count)],
            ..ConsoleSample::default()
        };
        console_state.post(start, ReplicaId(0), console_sample(1, 5000));
        console_state.post(now, ReplicaId(1), console_sample(10, 980));
        console_state.post(now, ReplicaId(2), console_sample(30, 20));

        console_state.plot(now, 7);
        assert_eq!(
            console_state.history,
            [Point {
                time: 7,
                entries: 1000,
                p50: 10,
                p99: 30
            }]
        );
    }
}
