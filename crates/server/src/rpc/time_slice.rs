//! Time slicing: shares a thread equally among banks, however many connections and calls each has.
//!
//! Tokio is fair among tasks, but a bank can have thousands of tasks. So all of a bank's tasks on
//! one thread run through one [`TimeSlicer`]. When they have together run for [`TIME_SLICE`], they
//! all yield to the thread's other tasks. No call is refused, and a bank that is alone on a thread
//! still gets all of the thread's time.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::sync::Mutex as FifoMutex;

use crate::config::TIME_SLICE;
use crate::metrics::CallerMetrics;

/// Accounts for one bank's time on one thread.
pub struct TimeSlicer {
    /// The time that the bank's tasks have spent being polled, and have not yet paid for by
    /// yielding. Each yield subtracts one [`TIME_SLICE`].
    used: FifoMutex<Duration>,
    longest_step: Duration,
    metrics: Arc<CallerMetrics>,
}

impl TimeSlicer {
    /// Creates a time slicer. A poll that takes more than `longest_step` is charged as only that
    /// long, because the thread was probably preempted, which is not the bank's fault.
    pub fn new(longest_step: Duration, metrics: Arc<CallerMetrics>) -> Arc<Self> {
        Arc::new(Self {
            used: FifoMutex::default(),
            longest_step,
            metrics,
        })
    }

    /// Runs one of the bank's tasks, and calls `after_step` after each poll of it.
    pub async fn run<Task: Future>(
        &self,
        mut task: Pin<&mut Task>,
        after_step: impl Fn(),
    ) -> Task::Output {
        loop {
            let mut used = self.used.lock().await;
            while *used >= TIME_SLICE {
                tokio::task::yield_now().await;
                *used -= TIME_SLICE;
            }
            let began = Instant::now();
            let poll = futures::poll!(&mut task);
            let step = began.elapsed().min(self.longest_step);
            *used += step;
            drop(used);
            self.metrics
                .busy_nanoseconds
                .fetch_add(step.as_nanos() as u64, Relaxed);
            after_step();
            if let Poll::Ready(output) = poll {
                return output;
            }
            futures::pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[tokio::test]
    async fn a_bank_with_a_thousand_busy_tasks_delays_another_by_only_a_few() {
        let [greedy, modest] = [(); 2].map(|()| TimeSlicer::new(TIME_SLICE, Arc::default()));
        let done = Arc::new(AtomicUsize::new(0));
        for _ in 0..1000 {
            let greedy = greedy.clone();
            let done = done.clone();
            let work = async move {
                std::thread::sleep(TIME_SLICE);
                done.fetch_add(1, Relaxed);
            };
            tokio::spawn(async move { greedy.run(pin!(work), || ()).await });
        }

        let last =
            tokio::spawn(
                async move { modest.run(pin!(async { done.load(Relaxed) }), || ()).await },
            );
        assert!(last.await.unwrap() < 50);
    }
}
