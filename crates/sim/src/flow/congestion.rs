//! A steady load on three sites, for tests of narrow and lossy lines between them.

use std::ops::Range;
use std::time::Duration;

use mendlog_replica::{Event, Tuning};

use super::traffic::{Offer, Traffic};
use crate::{Cluster, Setup, Trace, micros, millis, seconds};

const BANKS: u32 = 12;

/// Six replicas with the server's default settings, led by replica 0, and banks that send requests of
/// 50 transfers through all of them. The first two sites are 10 ms apart.
pub struct LoadedSites {
    traffic: Traffic,
    rate: f64,
}

/// What the banks got during some time.
#[derive(Clone, Debug)]
pub struct Service {
    /// The transfers that were answered, as a share of those that were offered.
    pub served: f64,
    /// How many replicas became the primary.
    pub view_changes: usize,
    /// How long the oldest unanswered request had waited at the end.
    pub backlog: Duration,
}

impl LoadedSites {
    /// Starts the cluster, and runs a load of `rate` transfers a second for a moment. The replicas
    /// in `down` are crashed first.
    pub fn start(rate: f64, down: Range<u8>) -> Self {
        Self::start_with(Tuning::default(), rate, down)
    }

    /// The same, with other settings.
    pub fn start_with(tuning: Tuning, rate: f64, down: Range<u8>) -> Self {
        let setup = Setup {
            tuning,
            site_latency: millis(5),
            disk_latency: micros(500),
            trace: Trace::Off,
            encoded: 0.0,
            ..Setup::of(6)
        };
        let mut traffic = Traffic::new(Cluster::led_by(0, setup), BANKS);
        let up: Vec<u8> = (0..6).filter(|it| !down.contains(it)).collect();
        traffic.cluster.crash(down);
        traffic.offer((1..=BANKS).map(|bank| Offer {
            bank,
            mix: vec![(50, 1.0)],
            rate: Some(rate / f64::from(BANKS)),
            replicas: vec![up[bank as usize % up.len()]],
        }));
        traffic.run_for(seconds(1));
        Self { traffic, rate }
    }

    /// The cluster, for injecting faults.
    pub fn cluster(&mut self) -> &mut Cluster {
        &mut self.traffic.cluster
    }

    /// Sets the rate and the loss of every line between two sites.
    pub fn set_lines(&mut self, megabits: f64, packet_loss: f64) -> &mut Self {
        self.cluster()
            .world
            .network
            .set_trunks(megabits, packet_loss);
        self
    }

    /// Runs the load for a while.
    pub fn run_for(&mut self, span: Duration) -> Service {
        let views = self.views();
        let span = self.traffic.run_for(span);
        let oldest = self.traffic.oldest_unanswered().unwrap_or(span.end);
        Service {
            served: self.traffic.rate(&span, |_| true) / self.rate,
            view_changes: self.views() - views,
            backlog: span.end.saturating_sub(oldest),
        }
    }

    /// Stops the load, waits for every answer, and checks them all.
    pub fn finish(mut self) {
        self.traffic.finish();
        self.cluster().assert_guarantees_hold();
    }

    fn views(&self) -> usize {
        let events = (0..6).flat_map(|replica| self.traffic.cluster.replica_events(replica));
        events
            .filter(|event| matches!(event, Event::Leading { .. }))
            .count()
    }
}
