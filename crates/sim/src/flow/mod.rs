//! Tests of flow control in simulated time, which has no measurement noise.
//!
//! A [`Scenario`] is drawn from a seed: a mix of request sizes, a number of banks, a distance
//! between sites, and the speeds of disks and links. The replicas use the server's default timeouts
//! and limits. Each [`Requirement`] first measures the *peak throughput* of that hardware, with one
//! bank sending requests of the largest size, and then offers a load that is a fraction or multiple
//! of it.
//!
//! Processors are infinitely fast here, so a disk or a link is always the bottleneck.

mod congestion;
mod traffic;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use mendlog_replica::{Event, Tuning};

use crate::{Cluster, Rng, Setup, Trace, micros, millis, seconds};
pub use congestion::{LoadedSites, Service};
use traffic::requests_per_transfer;
pub use traffic::{Mix, Offer, Traffic};

const REPLICAS: u8 = 6;
/// How long a load runs before it is measured.
const WARM_UP: Duration = millis(500);

/// The hardware and the traffic of one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The speeds of the disks and links.
    pub setup: Setup,
    /// How many banks send transfers.
    pub banks: u32,
    /// The sizes of the banks' requests.
    pub mix: Mix,
}

/// What flow control must achieve in any scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    /// A load of half the hardware's measured peak throughput is served with low latency and no
    /// refusals, whatever the mix of request sizes.
    Rate,
    /// When it is offered twice its measured peak throughput, the cluster still serves 90% of that
    /// peak. Banks that offer too much get equal shares, and those within their share have low
    /// latency and are never refused.
    Overload,
    /// A bank that sends as fast as it can keeps most of its throughput when a small bank also
    /// sends. Meanwhile the small bank's latency is only a little higher than on an idle cluster.
    Flood,
    /// After an outage, the cluster works through the banks' backlog at nearly its measured peak
    /// throughput.
    Drain,
}

impl Requirement {
    /// Every requirement.
    pub const ALL: [Self; 4] = [Self::Rate, Self::Overload, Self::Flood, Self::Drain];
}

impl Scenario {
    /// Draws a scenario. Its hardware has a peak throughput of between about 100,000 and 1,000,000
    /// transfers a second.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::new(seed);
        let setup = Setup {
            seed,
            tuning: Tuning::default(),
            network_latency: rng.span(micros(50), micros(600)),
            site_latency: micros(rng.of(&[0, 0, 500, 2_500, 5_000, 15_000])),
            disk_latency: rng.span(micros(50), millis(1)),
            block_time: rng.span(micros(80), micros(800)),
            link_bytes_per_second: Some(rng.scale(60_000_000..=1_200_000_000)),
            trace: Trace::Off,
            encoded: 0.0,
            ..Setup::of(REPLICAS)
        };
        let sizes = [1..=1, 2..=30, 31..=500, 501..=10_000].map(|range| rng.scale(range) as usize);
        let weights = sizes.map(|_| rng.scale(1..=100) as f64);
        let total: f64 = weights.iter().sum();
        let mix = sizes
            .into_iter()
            .zip(weights.map(|weight| weight / total))
            .collect();
        Self {
            setup,
            banks: rng.scale(6..=900) as u32,
            mix,
        }
    }

    /// About the most memory that a [`check`](Self::check) needs, in bytes. It grows with the transfers
    /// that the disks can log in the few seconds of a run, and with the requests that they come in.
    pub fn memory(&self) -> u64 {
        const TRANSFERS_PER_BLOCK: f64 = 122.0;
        const MOST_PER_SECOND: f64 = 1e6;
        const SECONDS_AT_THE_PEAK: f64 = 4.5;
        const BYTES_PER_TRANSFER: f64 = 2000.0;
        const BYTES_PER_REQUEST: f64 = 2000.0;
        let peak = MOST_PER_SECOND.min(TRANSFERS_PER_BLOCK / self.setup.block_time.as_secs_f64());
        let requests: f64 = requests_per_transfer(&self.mix).map(|it| it.1).sum();
        let bytes = BYTES_PER_TRANSFER + BYTES_PER_REQUEST * requests;
        (peak * SECONDS_AT_THE_PEAK * bytes) as u64
    }

    /// Measures the peak throughput, in transfers a second.
    pub fn peak(&self) -> f64 {
        Run::begin(self).peak
    }

    /// Runs the scenario against one requirement, and returns one line of measurements.
    ///
    /// # Panics
    /// If the requirement is missed, or any answer violates a guarantee.
    pub fn check(&self, requirement: Requirement) -> String {
        let mut run = Run::begin(self);
        let view = run.traffic.cluster.status(0).view;
        let measurements = match requirement {
            Requirement::Rate => run.check_rate(),
            Requirement::Overload => run.check_overload(),
            Requirement::Flood => run.check_flood(),
            Requirement::Drain => run.check_drain(),
        };
        let cluster = &mut run.traffic.cluster;
        let has_kept_view = cluster.status(0).view == view || requirement == Requirement::Drain;
        let resigned: Vec<_> = cluster
            .replica_events(0)
            .filter(|event| matches!(event, Event::Resigned { .. }))
            .collect();
        assert!(has_kept_view, "the load caused a view change: {resigned:?}");
        cluster.assert_guarantees_hold();
        format!("peak {:.0}/s; {measurements}", run.peak)
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Setup {
            site_latency,
            disk_latency,
            block_time,
            link_bytes_per_second,
            ..
        } = self.setup;
        let link = link_bytes_per_second.unwrap_or(0) / 1_000_000;
        write!(
            f,
            "{} banks, sizes {:.2?}, sites {site_latency:?} apart, ",
            self.banks, self.mix
        )?;
        write!(
            f,
            "disks {disk_latency:.0?} + {block_time:.0?} a block, links {link} MB/s"
        )
    }
}

/// The state of one test of a requirement in a scenario, with the peak throughput that was measured
/// on the scenario's hardware.
struct Run<'a> {
    scenario: &'a Scenario,
    traffic: Traffic,
    /// The peak throughput in transfers a second: what one bank gets when it is alone and sends
    /// requests of the largest size.
    peak: f64,
    /// The peak throughput in bytes of log a second.
    peak_bytes: f64,
}

impl<'a> Run<'a> {
    fn begin(scenario: &'a Scenario) -> Self {
        let mut traffic = Traffic::new(Cluster::led_by(0, scenario.setup.clone()), scenario.banks);
        traffic.offer([flood(1)]);
        traffic.run_for(WARM_UP);
        let span = traffic.run_for(seconds(1));
        traffic.abandon_backlogs(|_| true);
        traffic.finish();
        let peak = traffic.rate(&span, |_| true);
        Self {
            scenario,
            peak_bytes: traffic.byte_rate(&span),
            traffic,
            peak,
        }
    }

    fn check_rate(&mut self) -> String {
        self.traffic
            .offer(self.uneven_banks(1..self.scenario.banks + 1, self.peak / 2.0));
        let span = self.traffic.run_for(seconds(2));
        self.traffic.finish();
        let p99 = self.traffic.p99(&span, |_| true);
        // Large requests arrive at random times, so the latency limit must allow for several of
        // them being served one after another.
        let largest = self
            .scenario
            .mix
            .iter()
            .map(|&(size, _)| size)
            .max()
            .unwrap_or(1);
        let limit = self.commit_time() + self.time_for(8 * largest);
        assert_eq!(self.traffic.refusals(&span, |_| true), 0);
        assert!(
            p99 <= limit,
            "p99 is {p99:.1?}, and should be at most {limit:.1?}"
        );
        format!("p99 {p99:.1?} of {limit:.1?}")
    }

    fn check_overload(&mut self) -> String {
        // Three banks together offer 1.9 times the peak throughput, each with different request
        // sizes and through different replicas. The other banks together offer a tenth of the peak.
        let rate = Some(self.peak * 1.9 / 3.0);
        let greedy = [
            Offer {
                bank: 1,
                mix: self.scenario.mix.clone(),
                rate,
                replicas: vec![1],
            },
            Offer {
                bank: 2,
                mix: vec![(2_000, 1.0)],
                rate,
                replicas: (0..REPLICAS).collect(),
            },
            Offer {
                bank: 3,
                mix: vec![(40, 1.0)],
                rate,
                replicas: vec![1, 4],
            },
        ];
        let small = self.uneven_banks(4..self.scenario.banks + 1, self.peak / 10.0);
        let small = small.into_iter().map(|offer| Offer {
            mix: vec![(1, 0.5), (20, 0.5)],
            ..offer
        });
        self.traffic.offer(greedy.into_iter().chain(small));
        let began = self.traffic.run_for(WARM_UP).start;
        let span = self.traffic.run_for(seconds(2));
        self.traffic.abandon_backlogs(|bank| bank <= 3);
        self.traffic.finish();

        let kept = self.traffic.byte_rate(&span) / self.peak_bytes;
        assert!(kept >= 0.9, "it kept only {kept:.2} of its peak throughput");
        let shares = [1, 2, 3].map(|greedy| self.traffic.rate(&span, |bank| bank == greedy));
        let mean = shares.iter().sum::<f64>() / 3.0;
        assert!(
            shares.iter().all(|share| (share / mean - 1.0).abs() < 0.15),
            "unequal shares: {shares:.0?}"
        );
        assert_eq!(
            self.traffic.refusals(&(began..span.end), |bank| bank > 3),
            0
        );
        let p99 = self.traffic.p99(&span, |bank| bank > 3);
        let limit = self.commit_time() * 2 + self.time_for(30_000);
        assert!(
            p99 <= limit,
            "the small banks' p99 is {p99:.1?}, and should be at most {limit:.1?}"
        );
        format!("kept {kept:.2}; shares {shares:.0?}; small banks' p99 {p99:.1?} of {limit:.1?}")
    }

    fn check_flood(&mut self) -> String {
        let small = Offer {
            bank: 2,
            mix: vec![(1, 1.0)],
            rate: Some(2_000.0),
            replicas: vec![1],
        };
        self.traffic.offer([small.clone()]);
        let alone = self.traffic.run_for(seconds(1));
        self.traffic.offer([small, flood(1)]);
        self.traffic.run_for(WARM_UP);
        let span = self.traffic.run_for(seconds(1));
        self.traffic.finish();

        let kept = self.traffic.rate(&span, |bank| bank == 1) / self.peak;
        assert!(kept >= 0.7, "the flood kept only {kept:.2} of its rate");
        let [before, beside] = [alone, span].map(|span| self.traffic.p99(&span, |bank| bank == 2));
        // The latency limit allows for serving three requests of the largest size, because requests
        // cannot be split. The small bank's payment can find two such requests ahead of it in the
        // replication window, and a third on its link to the primary.
        let limit = before * 2 + millis(20).max(self.time_for(30_000));
        assert!(
            beside <= limit,
            "the small bank's p99 went from {before:.1?} to {beside:.1?}, past {limit:.1?}"
        );
        format!(
            "kept {kept:.2}; the small bank's p99 went from {before:.1?} to {beside:.1?} of {limit:.1?}"
        )
    }

    fn check_drain(&mut self) -> String {
        let offered = self.peak / 4.0;
        self.traffic
            .offer(self.uneven_banks(1..self.scenario.banks + 1, offered));
        let before = self.traffic.run_for(WARM_UP);
        let stopped = before.end;
        let bytes_per_transfer =
            self.traffic.byte_rate(&before) / self.traffic.rate(&before, |_| true);
        let best_for_mix = self.peak_bytes / bytes_per_transfer;
        self.traffic.cluster.crash(0..REPLICAS);
        self.traffic.run_for(seconds(3));
        self.traffic.cluster.start(0..REPLICAS);
        let restarted = self.traffic.now();
        while self
            .traffic
            .rate(&(restarted..self.traffic.now() + millis(1)), |_| true)
            == 0.0
        {
            self.traffic.run_for(millis(10));
            assert!(
                self.traffic.now() < stopped + Cluster::RECOVERY,
                "it never served again"
            );
        }
        let resumed = self.traffic.now();
        let usual = self.commit_time() + self.time_for(30_000);
        let backlog = offered * (resumed - stopped).as_secs_f64();
        let limit = Duration::from_secs_f64(backlog / (0.8 * best_for_mix - offered)) + millis(500);
        while self
            .traffic
            .oldest_unanswered()
            .is_some_and(|due| due + usual < self.traffic.now())
        {
            assert!(
                self.traffic.now() < resumed + limit,
                "the backlog has not drained in {limit:.1?}"
            );
            self.traffic.run_for(millis(20));
        }
        let drained = self.traffic.now() - resumed;
        self.traffic.finish();
        format!("a backlog of {backlog:.0} drained in {drained:.1?} of {limit:.1?}")
    }

    /// Builds an offer for each of `banks`. Their rates follow Zipf's law and sum to `rate`
    /// transfers a second. Each bank sends to one replica, and the banks are spread evenly over the
    /// replicas.
    fn uneven_banks(&self, banks: Range<u32>, rate: f64) -> Vec<Offer> {
        let total: f64 = (1..=banks.len()).map(|rank| 1.0 / rank as f64).sum();
        let offer = |(bank, rank): (u32, u32)| Offer {
            bank,
            mix: self.scenario.mix.clone(),
            rate: Some(rate / total / f64::from(rank)),
            replicas: vec![(bank % u32::from(REPLICAS)) as u8],
        };
        banks.zip(1..).map(offer).collect()
    }

    /// A generous limit on the latency of one request on an idle cluster. It allows for five
    /// one-way messages (to the primary, through a relay, and back), twenty disk operations, and a
    /// margin of 10 ms.
    fn commit_time(&self) -> Duration {
        let setup = &self.scenario.setup;
        setup.longest_latency() * 5 + setup.disk_latency * 20 + millis(10)
    }

    /// How long the cluster takes to serve `transfers` transfers at its peak throughput.
    fn time_for(&self, transfers: usize) -> Duration {
        Duration::from_secs_f64(transfers as f64 / self.peak)
    }
}

/// The offer of a bank that sends requests of the largest size through replica 1, as fast as they
/// are answered.
fn flood(bank: u32) -> Offer {
    Offer {
        bank,
        mix: vec![(10_000, 1.0)],
        rate: None,
        replicas: vec![1],
    }
}
