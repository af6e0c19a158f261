//! Tasks that run on the driver's thread while their traffic is light, and on a thread of their own
//! while it is heavy.
//!
//! Handing a message to another thread costs a wake-up, which takes longer than reading or writing
//! a small message. But the work for each byte grows with the load, and every commit waits behind
//! it if it stays on the driver's thread. `journal/the-commit-thread.md` has the measurements.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::{ThreadPriority, spawn_runtime_that_blocks};
use crate::config::{OVERFLOW_BYTES_PER_SECOND, OVERFLOW_PERIOD};

/// A spare thread, and the measure of traffic that decides whether tasks run there.
pub struct OverflowThread {
    home: Handle,
    spare: Handle,
    is_in_use: AtomicBool,
    /// The bytes that the tasks have handled in this period.
    bytes: AtomicUsize,
}

impl OverflowThread {
    /// Starts a spare thread for tasks that usually run on `home`.
    pub fn start(name: &str, home: &Handle) -> io::Result<Arc<Self>> {
        let thread = Arc::new(Self {
            home: home.clone(),
            spare: spawn_runtime_that_blocks(name.into(), ThreadPriority::Commit)?,
            is_in_use: false.into(),
            bytes: 0.into(),
        });
        thread.spare.spawn(thread.clone().follow_traffic());
        Ok(thread)
    }

    /// Counts bytes that a task has handled.
    pub fn count(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
    }

    /// Runs `task`, which changes threads only when it is woken. Its sockets must follow it, as
    /// those of [`Security`](crate::Security) do.
    pub fn spawn(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let is_in_use = self.is_in_use.load(Relaxed);
        let runtime = if is_in_use { &self.spare } else { &self.home };
        let thread = self.clone();
        runtime.spawn(async move {
            let must_move = poll_fn(|context| {
                if thread.is_in_use.load(Relaxed) != is_in_use {
                    return Poll::Ready(true);
                }
                task.as_mut().poll(context).map(|()| false)
            });
            if must_move.await {
                thread.spawn(task);
            }
        });
    }

    /// Decides where the tasks run, once in each period. They return only at half the traffic at
    /// which they left, so that a steady load does not keep them moving.
    async fn follow_traffic(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            sleep(OVERFLOW_PERIOD).await;
            let rate = self.bytes.swap(0, Relaxed) as f64 / began.elapsed().as_secs_f64();
            let share = if self.is_in_use.load(Relaxed) {
                0.5
            } else {
                1.0
            };
            self.is_in_use
                .store(rate >= OVERFLOW_BYTES_PER_SECOND * share, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_task_leaves_under_heavy_traffic_returns_afterwards_and_keeps_its_state() {
        let thread = OverflowThread::start("spare", &Handle::current()).unwrap();
        let (sender, mut reports) = mpsc::channel(1);
        thread.spawn(Box::pin(async move {
            for number in 0.. {
                let is_away = std::thread::current().name() == Some("spare");
                if sender.send((number, is_away)).await.is_err() {
                    return;
                }
            }
        }));

        let mut numbers = 0..;
        for (bytes, should_be_away) in [(0, false), (1 << 40, true), (0, false)] {
            loop {
                thread.count(bytes);
                let (number, is_away) = reports.recv().await.unwrap();
                assert_eq!(Some(number), numbers.next());
                if is_away == should_be_away {
                    break;
                }
                sleep(OVERFLOW_PERIOD / 10).await;
            }
        }
    }
}
