//! An AIMD controller (additive increase, multiplicative decrease) for background work. Its limit
//! rises while commit latency stays near a baseline, and falls when latency rises.
//!
//! The primary reports its slowest commit ten times a second. Single reports are noisy, so the
//! controller uses the median of the last few.
//!
//! The baseline rises only while the background work cannot be the cause, because little of it is
//! running or the limit is at its minimum. Otherwise the baseline would creep up to whatever
//! latency the work causes.

use std::collections::VecDeque;
use std::time::Duration;

/// How many reports the median is taken over.
const MEDIAN_REPORTS: usize = 5;

/// The controller's settings.
#[derive(Clone, Copy)]
pub(crate) struct AimdConfig {
    /// The lowest limit.
    pub floor: f64,
    /// The highest limit.
    pub ceiling: f64,
    /// What is added to the limit after each report of normal latency.
    pub step: f64,
    /// The factor by which the limit is multiplied after each report of high latency.
    pub decrease: f64,
    /// The fraction of the limit that is added as well, for a limit with no known ceiling.
    pub growth: f64,
    /// Latency counts as high only if it exceeds the baseline by more than this fraction.
    pub tolerance: f64,
    /// It must also exceed the baseline by more than this duration.
    pub headroom: Duration,
}

/// The controller's state.
pub(crate) struct Aimd {
    config: AimdConfig,
    limit: f64,
    reports: VecDeque<Duration>,
    /// The baseline: an estimate of what the commit latency would be, at the present client load,
    /// with no background work.
    baseline: Option<Duration>,
    is_congested: bool,
}

impl Aimd {
    /// Creates a controller whose limit starts at its minimum, `config.floor`.
    pub fn new(config: AimdConfig) -> Self {
        Self {
            config,
            limit: config.floor,
            reports: VecDeque::new(),
            baseline: None,
            is_congested: false,
        }
    }

    /// Creates a controller with a given first limit, whose baseline is known.
    pub fn starting_at(config: AimdConfig, limit: f64, baseline: Duration) -> Self {
        Self {
            limit,
            baseline: Some(baseline),
            ..Self::new(config)
        }
    }

    /// Adjusts the limit, given a latency report and `used`: how much of the limit the background
    /// work consumed since the last report. Returns the new limit.
    pub fn adjust(&mut self, latency: Duration, used: f64) -> f64 {
        let AimdConfig {
            floor,
            ceiling,
            step,
            decrease,
            growth,
            tolerance,
            headroom,
        } = self.config;
        let Some(median) = self.median(latency) else {
            return self.limit;
        };
        let baseline = self.baseline.get_or_insert(median);
        self.is_congested = median > *baseline + headroom.max(baseline.mul_f64(tolerance));
        if median < *baseline {
            *baseline -= (*baseline - median) / 16;
        } else if used.min(self.limit) <= floor {
            *baseline += (median - *baseline).min(*baseline) / 32;
        }
        self.limit = (if self.is_congested {
            self.limit * decrease
        } else {
            self.limit * (1.0 + growth) + step
        })
        .clamp(floor, ceiling);
        self.limit
    }

    /// Changes the settings, and keeps what has been learned.
    pub fn configure(&mut self, config: AimdConfig) {
        self.config = config;
    }

    /// The present limit.
    pub fn limit(&self) -> f64 {
        self.limit
    }

    /// Whether the last reports showed high latency.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Lowers the limit to `most`, if the floor allows.
    pub fn cap(&mut self, most: f64) -> f64 {
        self.limit = self.limit.min(most.max(self.config.floor));
        self.limit
    }

    /// Adds a report and returns the median, or `None` until there are enough reports.
    fn median(&mut self, latency: Duration) -> Option<Duration> {
        self.reports.truncate(MEDIAN_REPORTS - 1);
        self.reports.push_front(latency);
        let mut sorted: [Duration; MEDIAN_REPORTS] =
            (*self.reports.make_contiguous()).try_into().ok()?;
        Some(*sorted.select_nth_unstable(MEDIAN_REPORTS / 2).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AIMD_CONFIG: AimdConfig = AimdConfig {
        floor: 10.0,
        ceiling: 100.0,
        step: 5.0,
        decrease: 0.75,
        growth: 0.0,
        tolerance: 0.5,
        headroom: Duration::from_millis(2),
    };

    /// Simulates ten minutes of background work that always uses its whole limit, and returns the
    /// mean limit in the last minute. `millis` is given each report's number and the current limit,
    /// and returns the latency to report.
    fn settles_at(millis: impl Fn(u32, f64) -> f64) -> f64 {
        let mut aimd = Aimd::new(AIMD_CONFIG);
        let mut limit = 0.0;
        let limits = (0..6000).map(|nth| {
            limit = aimd.adjust(Duration::from_secs_f64(millis(nth, limit) / 1e3), limit);
            limit
        });
        limits.collect::<Vec<_>>()[5400..].iter().sum::<f64>() / 600.0
    }

    #[test]
    fn occasional_slow_commits_do_not_lower_the_limit() {
        assert_eq!(
            settles_at(|nth, _| if nth % 3 == 2 { 40.0 } else { 4.0 }),
            AIMD_CONFIG.ceiling
        );
    }

    #[test]
    fn latency_caused_by_the_work_never_enters_the_baseline() {
        // In this model, a limit of 50 adds 2 ms of latency, which is exactly the headroom.
        let limit = settles_at(|_, limit| 4.0 + (limit - 30.0).max(0.0) / 10.0);
        assert!((30.0..=50.0).contains(&limit), "{limit}");
    }

    #[test]
    fn work_is_held_down_for_only_seconds_when_the_load_steps_up() {
        let mut aimd = Aimd::new(AIMD_CONFIG);
        let mut report = |millis| aimd.adjust(Duration::from_millis(millis), AIMD_CONFIG.ceiling);
        (0..100).for_each(|_| _ = report(5));
        // There are ten reports a second.
        let limits: Vec<f64> = (0..200).map(|_| report(30)).collect();
        assert!(
            limits
                .iter()
                .filter(|&&limit| limit < AIMD_CONFIG.ceiling / 2.0)
                .count()
                < 80
        );
        assert_eq!(limits[100], AIMD_CONFIG.ceiling);
    }

    #[test]
    fn the_baseline_follows_a_lasting_rise_in_load() {
        assert_eq!(
            settles_at(|nth, _| if nth < 100 { 4.0 } else { 30.0 }),
            AIMD_CONFIG.ceiling
        );
    }
}
