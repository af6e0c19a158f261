//! Runs small jobs directly on the driver's thread (*inline*), when that is faster than using a
//! thread pool.
//!
//! Running a job inline saves two wake-ups. But everything on the commit path waits while the job
//! runs, and the driver's work cannot be spread over more threads. So jobs go to their pools when
//! the driver is busy. They also go to their pools when recent inline attempts were abandoned
//! because they would have blocked, as happens when most batches have an old transfer ID that must
//! be read from the disk.
//!
//! A job's result is the same wherever it runs. The simulator makes the choice at random.

use std::collections::BTreeMap;

use mendlog_replica::{Done, Job, Lane};

use crate::config::INLINE_MAX_SKIPS;

/// The jobs that will be attempted on the driver's thread.
#[derive(Default)]
pub struct InlineJobs {
    queued: Vec<Job>,
    backoffs: BTreeMap<Lane, Backoff>,
}

impl InlineJobs {
    /// Keeps `job` for [`run`](Self::run), or returns it if it should go to its pool.
    pub fn offer(&mut self, job: Job) -> Option<Job> {
        if !job.may_run_inline() {
            return Some(job);
        }
        let should_attempt = self.backoffs.entry(job.lane()).or_default().take_attempt();
        if !should_attempt {
            return Some(job);
        }
        self.queued.push(job);
        None
    }

    /// Whether no job is queued.
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    /// Attempts each queued job. Yields its result, or the job itself if it would have blocked.
    pub fn run(&mut self) -> impl Iterator<Item = Result<Done, Job>> {
        self.queued.drain(..).map(|job| {
            let backoff = self.backoffs.entry(job.lane()).or_default();
            let result = job.try_inline();
            backoff.record(result.is_ok());
            result
        })
    }
}

/// Exponential back-off for running jobs inline. After an attempt fails, a growing number of later
/// jobs go straight to their thread pools.
#[derive(Default)]
struct Backoff {
    skips: u32,
    /// How many later jobs will go straight to their thread pool if the next attempt to run one
    /// inline fails.
    penalty: u32,
}

impl Backoff {
    /// Counts a job, and returns whether to attempt it inline.
    fn take_attempt(&mut self) -> bool {
        let attempts = self.skips == 0;
        self.skips = self.skips.saturating_sub(1);
        attempts
    }

    fn record(&mut self, succeeded: bool) {
        if succeeded {
            self.penalty /= 2;
        } else {
            self.skips = self.penalty;
            self.penalty = INLINE_MAX_SKIPS.min(2 * self.penalty + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempts_become_rare_while_they_fail_and_resume_when_they_succeed() {
        let mut backoff = Backoff::default();
        let mut attempts_in_1000 = |succeeded| {
            let mut attempts = 0;
            for _ in 0..1000 {
                if backoff.take_attempt() {
                    backoff.record(succeeded);
                    attempts += 1;
                }
            }
            attempts
        };
        assert!((30..40).contains(&attempts_in_1000(false)));
        assert!(attempts_in_1000(true) >= 1000 - INLINE_MAX_SKIPS);
    }
}
