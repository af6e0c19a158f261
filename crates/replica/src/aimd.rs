//! An AIMD controller (additive increase, multiplicative decrease) for background work. Its limit
//! rises while commit latency stays near a baseline, and falls when latency rises.
//!
//! The primary reports its slowest commit ten times a second. Single reports are noisy, so the
//! controller uses the median of the last few.
//!
//! The baseline rises only while the background work cannot be the cause, because there is little
//! of it or it is held at the floor. Otherwise the baseline would creep up to whatever latency the
//! work causes.

use std::collections::VecDeque;
use std::time::Duration;

/// How many reports the median is taken over.
const REPORTS: usize = 5;
/// The factor by which the limit is multiplied after each report of high latency.
const CUT: f64 = 0.75;

/// The controller's settings.
#[derive(Clone, Copy)]
pub(crate) struct AimdConfig {
    /// The lowest limit.
    pub floor: f64,
    /// The highest limit.
    pub ceiling: f64,
    /// What is added to the limit after each report of normal latency.
    pub step: f64,
    /// Latency counts as high if it exceeds the baseline by half, and by at least this much.
    pub headroom: Duration,
}

/// The controller's state.
pub(crate) struct Aimd {
    critical: AimdConfig,
    limit: f64,
    reports: VecDeque<Duration>,
    /// The baseline: the latency at the present load without background work.
    usual: Option<Duration>,
}

impl Aimd {
    /// A controller whose limit starts at the floor.
    pub fn new(critical: AimdConfig) -> Self {
        Self {
            critical,
            limit: critical.floor,
            reports: VecDeque::new(),
            usual: None,
        }
    }

    /// Takes a latency report and how much of the limit was `used` meanwhile. Returns the new
    /// limit.
    pub fn adjust(&mut self, latency: Duration, used: f64) -> f64 {
        let AimdConfig {
            floor,
            ceiling,
            step,
            headroom,
        } = self.critical;
        let Some(felt) = self.felt(latency) else {
            return self.limit;
        };
        let usual = self.usual.get_or_insert(felt);
        let strained = felt > *usual + headroom.max(*usual / 2);
        if felt < *usual {
            *usual -= (*usual - felt) / 16;
        } else if used.min(self.limit) <= floor {
            *usual += (felt - *usual).min(*usual) / 32;
        }
        self.limit = (if strained {
            self.limit * CUT
        } else {
            self.limit + step
        })
        .clamp(floor, ceiling);
        self.limit
    }

    /// Adds a report and returns the median, or `None` until there are enough reports.
    fn felt(&mut self, latency: Duration) -> Option<Duration> {
        self.reports.truncate(REPORTS - 1);
        self.reports.push_front(latency);
        let mut sorted: [Duration; REPORTS] = (*self.reports.make_contiguous()).try_into().ok()?;
        Some(*sorted.select_nth_unstable(REPORTS / 2).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AIMD_CONFIG: AimdConfig = AimdConfig {
        floor: 10.0,
        ceiling: 100.0,
        step: 5.0,
        headroom: Duration::from_millis(2),
    };

    /// Simulates ten minutes of work that uses its whole limit, and returns the mean limit in the
    /// last minute. `millis` computes each report's latency from its number and the limit.
    fn settles_at(millis: impl Fn(u32, f64) -> f64) -> f64 {
        let (mut aimd, mut limit) = (Aimd::new(AIMD_CONFIG), 0.0);
        let limits = (0..6000).map(|nth| {
            limit = aimd.adjust(Duration::from_secs_f64(millis(nth, limit) / 1e3), limit);
            limit
        });
        limits.collect::<Vec<_>>()[5400..].iter().sum::<f64>() / 600.0
    }

    #[test]
    fn stray_slow_commits_cost_nothing() {
        assert_eq!(
            settles_at(|nth, _| if nth % 3 == 2 { 40.0 } else { 4.0 }),
            AIMD_CONFIG.ceiling
        );
    }

    #[test]
    fn the_harm_that_the_work_does_never_comes_to_be_usual() {
        // The work adds 2 ms, which is the headroom, at a limit of 50.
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
    fn a_busier_cluster_does_come_to_be_usual() {
        assert_eq!(
            settles_at(|nth, _| if nth < 100 { 4.0 } else { 30.0 }),
            AIMD_CONFIG.ceiling
        );
    }
}
