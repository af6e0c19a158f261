//! Where a client thread has its bulky work done.
//!
//! Decoding 10,000 transfers takes a millisecond and encoding as many entries several, in which the
//! thread's other connections would get no turn. So each has a second thread, where bulky calls
//! wait for one another instead. Nothing says how large a call is until it has arrived, so every
//! call begins on the first.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tokio::runtime;

use super::turns::Turns;
use crate::observe::CallerMetrics;
use crate::threads;

/// A message of more bytes than this is bulky, and so is an answer of more items.
pub const BULKY_BYTES: usize = 16 << 10;
pub const BULKY_ITEMS: usize = 256;

/// About what it takes to decode the largest message.
const LONGEST_STEP: Duration = Duration::from_millis(30);

#[derive(Clone)]
pub struct OffloadThread {
    runtime: runtime::Handle,
    /// Set if this handle is a bank's.
    turns: Option<Arc<Turns>>,
}

impl OffloadThread {
    pub fn open(number: usize) -> io::Result<Self> {
        let runtime = threads::spawn_runtime(
            format!("back-room-{number}"),
            threads::ThreadPriority::Background,
        )?;
        Ok(Self {
            runtime,
            turns: None,
        })
    }

    /// A handle to the same thread, whose work takes turns with that of other banks.
    pub fn for_bank(&self, metrics: Arc<CallerMetrics>) -> Self {
        Self {
            runtime: self.runtime.clone(),
            turns: Some(Turns::new(LONGEST_STEP, metrics)),
        }
    }

    /// The work is dropped if its handle is.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (work, handle) = work.remote_handle();
        match self.turns.clone() {
            Some(turns) => self
                .runtime
                .spawn(async move { turns.run(pin!(work), || ()).await }),
            None => self.runtime.spawn(work),
        };
        handle
    }

    /// Runs a call on this thread, until it pauses and has turned out to be bulky.
    pub async fn run_if<Call>(&self, is_bulky: impl Fn() -> bool, mut call: Call) -> Call::Output
    where
        Call: Future<Output: Send> + Send + Unpin + 'static,
    {
        let here = poll_fn(|context| match call.poll_unpin(context) {
            Poll::Pending if is_bulky() => Poll::Ready(None),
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
        let room = OffloadThread::open(0).unwrap();
        for bulky in [false, true] {
            let call = Box::pin(tokio::task::yield_now().map(|()| thread::current().id()));
            assert_eq!(
                room.run_if(|| bulky, call).await != thread::current().id(),
                bulky
            );
        }
    }
}
