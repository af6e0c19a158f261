//! The offload thread, which decodes and encodes a client thread's large messages.
//!
//! Decoding 10,000 transfers takes a millisecond, and encoding as many entries takes several. Doing
//! this work on the client thread would delay all its other connections. So each client thread has
//! a second thread, where large calls wait only for each other. A call's size is unknown until its
//! body has arrived, so every call starts on the client thread and may move later.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tokio::runtime;

use super::time_slice::TimeSlicer;
use crate::config::OFFLOAD_LONGEST_POLL;
use crate::metrics::CallerMetrics;
use crate::threads;

/// A handle to one offload thread.
#[derive(Clone)]
pub struct OffloadThread {
    runtime: runtime::Handle,
    /// The bank's time slicer for this thread, if the handle belongs to a bank.
    time_slicer: Option<Arc<TimeSlicer>>,
}

impl OffloadThread {
    /// Starts the offload thread of client thread `number`.
    pub fn open(number: usize) -> io::Result<Self> {
        let runtime = threads::spawn_runtime(
            format!("offload-{number}"),
            threads::ThreadPriority::Background,
        )?;
        Ok(Self {
            runtime,
            time_slicer: None,
        })
    }

    /// A handle to the same thread for one bank, whose work is time-sliced with that of other
    /// banks.
    pub fn for_bank(&self, metrics: Arc<CallerMetrics>) -> Self {
        Self {
            runtime: self.runtime.clone(),
            time_slicer: Some(TimeSlicer::new(OFFLOAD_LONGEST_POLL, metrics)),
        }
    }

    /// Runs `work` on the offload thread. Dropping the returned handle cancels it.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (work, handle) = work.remote_handle();
        match self.time_slicer.clone() {
            Some(time_slicer) => self
                .runtime
                .spawn(async move { time_slicer.run(pin!(work), || ()).await }),
            None => self.runtime.spawn(work),
        };
        handle
    }

    /// Runs `call` on the current thread, but moves it to the offload thread if `is_large` returns
    /// true at a moment when the call is pending.
    pub async fn run_if<Call>(&self, is_large: impl Fn() -> bool, mut call: Call) -> Call::Output
    where
        Call: Future<Output: Send> + Send + Unpin + 'static,
    {
        let here = poll_fn(|context| match call.poll_unpin(context) {
            Poll::Pending if is_large() => Poll::Ready(None),
            poll => poll.map(Some),
        });
        match here.await {
            Some(output) => output,
            None => self.run(call).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[tokio::test]
    async fn only_a_bulky_call_ends_on_another_thread() {
        let offload = OffloadThread::open(0).unwrap();
        for large in [false, true] {
            let call = Box::pin(tokio::task::yield_now().map(|()| thread::current().id()));
            assert_eq!(
                offload.run_if(|| large, call).await != thread::current().id(),
                large
            );
        }
    }
}
