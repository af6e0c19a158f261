//! Keeps a client thread's feeds from delaying its answers.
//!
//! Hundreds of feeds can be woken at once, and the thread runs its tasks in the order in which they
//! were woken. So a feed waits here before each page. Only [`PAGES_PER_TURN`] are let through before
//! the thread looks for calls and replies again. If the thread is short of time, the feeds send
//! fewer and larger pages.

use tokio::runtime;
use tokio::sync::{mpsc, oneshot};

use crate::config::PAGES_PER_TURN;

/// One client thread's queue of feeds that have a page to send.
#[derive(Clone)]
pub struct PagePacer(mpsc::UnboundedSender<oneshot::Sender<()>>);

impl PagePacer {
    /// Starts the pacer of the thread that runs `runtime`.
    pub fn start(runtime: &runtime::Handle) -> Self {
        let (sender, mut waiting) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        runtime.spawn(async move {
            let mut turn = Vec::new();
            while waiting.recv_many(&mut turn, PAGES_PER_TURN).await > 0 {
                for feed in turn.drain(..) {
                    feed.send(()).ok();
                }
                tokio::task::yield_now().await;
            }
        });
        Self(sender)
    }

    /// Waits until the caller may send a page.
    pub async fn wait(&self) {
        let (sender, turn) = oneshot::channel();
        self.0.send(sender).ok();
        turn.await.ok();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_task_waits_for_only_a_few_of_a_thousand_pages() {
        let pacer = PagePacer::start(&runtime::Handle::current());
        let sent = Arc::new(AtomicUsize::new(0));
        for _ in 0..1000 {
            let pacer = pacer.clone();
            let sent = sent.clone();
            tokio::spawn(async move {
                pacer.wait().await;
                sent.fetch_add(1, Relaxed);
            });
        }

        let answers = tokio::spawn(async move {
            let mut before = 0;
            while before < 1000 {
                let now = sent.load(Relaxed);
                assert!(now - before <= 3 * PAGES_PER_TURN, "{before} to {now}");
                before = now;
                tokio::task::yield_now().await;
            }
        });
        answers.await.unwrap();
    }
}
