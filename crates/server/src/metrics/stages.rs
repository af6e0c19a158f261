//! How long after a batch reaches this replica it passes each stage. Compared between replicas, the
//! times show which stage and which machine a payment waits for.

use std::collections::VecDeque;

use mendlog_base::Instant;
use mendlog_replica::Progress;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

const STAGES: [&str; 5] = [
    "flushed",
    "acknowledged",
    "recorded",
    "committed",
    "applied",
];
/// The most arrivals that are timed at once for a stage. Later ones go untimed until it moves on.
const MAX_TIMED: usize = 4096;

/// A histogram for each stage.
pub struct Stages(Family<[(&'static str, &'static str); 1], Histogram>);

impl Default for Stages {
    fn default() -> Self {
        // From a quarter of a millisecond to about two seconds.
        let histogram = || Histogram::new(exponential_buckets(0.00025, 1.5, 23));
        Self(Family::new_with_constructor(histogram))
    }
}

impl Stages {
    /// Adds the histograms to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        let help = "From a batch's arrival at this replica until it has passed a stage";
        registry.register("stage_seconds", help, self.0.clone());
    }

    /// A timer that fills the histograms.
    pub fn timer(&self) -> StageTimer {
        let histogram = |stage| self.0.get_or_create_owned(&[("stage", stage)]);
        StageTimer {
            last: None,
            stages: STAGES.map(|stage| (histogram(stage), VecDeque::new())),
        }
    }
}

/// Follows a replica's [`Progress`] from one poll to the next.
pub struct StageTimer {
    last: Option<Progress>,
    /// Each stage's histogram, and the arrivals that have yet to pass it: the log's length, and when.
    stages: [(Histogram, VecDeque<(u64, Instant)>); STAGES.len()],
}

impl StageTimer {
    /// Notes the progress after a poll.
    pub fn observe(&mut self, now: Instant, progress: Progress) {
        let last = self.last.replace(progress).unwrap_or(progress);
        if last == progress {
            return;
        }
        let passed = [
            progress.flushed,
            progress.acknowledged,
            progress.recorded,
            progress.committed,
            progress.applied,
        ];
        for ((histogram, waiting), passed) in self.stages.iter_mut().zip(passed) {
            if progress.arrived < last.arrived {
                // A view change has cut the log's tail off.
                waiting.retain(|&(blocks, _)| blocks <= progress.arrived);
            } else if progress.arrived > last.arrived && waiting.len() < MAX_TIMED {
                waiting.push_back((progress.arrived, now));
            }
            while let Some((_, since)) = waiting.pop_front_if(|(blocks, _)| *blocks <= passed) {
                histogram.observe((now - since).as_secs_f64());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_arrival_is_timed_to_each_stage_unless_it_is_cut_off() {
        let stages = Stages::default();
        let mut timer = stages.timer();
        // The second, the log's length, and how much of it is flushed. Block 7 arrives twice.
        let polls = [(0, 5, 5), (1, 6, 5), (2, 7, 5), (4, 7, 6), (5, 6, 6)];
        for (second, arrived, flushed) in polls.into_iter().chain([(20, 7, 6), (21, 7, 7)]) {
            let progress = Progress {
                arrived,
                flushed,
                ..Progress::default()
            };
            timer.observe(Instant(0) + Duration::from_secs(second), progress);
        }

        let (mut registry, mut page) = (Registry::default(), String::new());
        stages.register(&mut registry);
        prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
        for line in [
            "stage_seconds_count{stage=\"flushed\"} 2\n",
            "stage_seconds_sum{stage=\"flushed\"} 4.0\n",
            "stage_seconds_count{stage=\"applied\"} 0\n",
        ] {
            assert!(page.contains(line), "{page}");
        }
    }
}
