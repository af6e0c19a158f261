//! The write timeout for a bank's connection whose client has stopped reading.
//!
//! Unsent answers are charged to the bank's memory quota, and are freed only when the client reads
//! them. Without this timeout, one stuck client process could keep the whole quota, and all the
//! bank's other connections would be refused for ever. The keep-alive does not detect this case,
//! because a client can go on sending while it reads nothing.
//!
//! [`Metered`](super::metered::Metered) creates a [`WriteStall`] when a write would block, and
//! drops it when a flush completes.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::time::{Instant, Sleep, sleep};

use crate::config::{STALL_CHECK_PERIOD, WRITE_TIMEOUT, WRITE_TIMEOUT_UNDER_PRESSURE};
use crate::quota::{MemoryQuota, Reservation};

/// The memory charged for a bank's connection whose socket is not being read. It covers what TLS,
/// HTTP/2 and the kernel queue besides response bodies, which is mostly the headers of finished
/// calls.
const STALLED_BYTES: usize = 512 << 10;

/// The state of a connection whose writes are blocked.
pub struct WriteStall {
    quota: Arc<MemoryQuota>,
    last_progress: Instant,
    /// How many charges the quota had refused at `last_progress`. An increase since then shows that
    /// the bank is short of memory.
    refusals: usize,
    next_check: Pin<Box<Sleep>>,
    _queued: Reservation,
}

impl WriteStall {
    /// Starts timing a blocked write, and charges `quota` [`STALLED_BYTES`] for what TLS, HTTP/2
    /// and the kernel queue meanwhile.
    pub fn new(quota: Arc<MemoryQuota>) -> Self {
        Self {
            last_progress: Instant::now(),
            refusals: quota.refusals(),
            next_check: Box::pin(sleep(STALL_CHECK_PERIOD)),
            _queued: quota.overdraw(STALLED_BYTES),
            quota,
        }
    }

    /// Restarts the write timeout, because the socket has accepted some bytes.
    pub fn on_progress(&mut self) {
        self.last_progress = Instant::now();
        self.refusals = self.quota.refusals();
    }

    /// Ready once the connection must be closed, with the reason for `mendlog_refusals_total`.
    pub fn poll_expired(&mut self, context: &mut Context) -> Poll<&'static str> {
        loop {
            ready!(self.next_check.as_mut().poll(context));
            let stalled_for = self.last_progress.elapsed();
            let is_short_of_memory =
                !self.quota.has_room() || self.quota.refusals() != self.refusals;
            if is_short_of_memory && stalled_for >= WRITE_TIMEOUT_UNDER_PRESSURE {
                return Poll::Ready("memory_reclaimed");
            }
            if stalled_for >= WRITE_TIMEOUT {
                return Poll::Ready("write_timeout");
            }
            self.next_check
                .as_mut()
                .reset(Instant::now() + STALL_CHECK_PERIOD);
        }
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{BankId, Caller};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
    use tokio::task::JoinHandle;

    use super::super::CallerContext;
    use super::super::metered::Metered;
    use super::*;

    const BANK: Caller = Caller::Bank(BankId(1));
    const SOCKET_BUFFER: usize = 1000;

    /// Returns the client's end of a connection, and a task that writes to it until the write
    /// fails.
    async fn connect(caller_context: &CallerContext) -> (DuplexStream, JoinHandle<()>) {
        let (mut client, server) = tokio::io::duplex(SOCKET_BUFFER);
        client.write_all(b"POST").await.unwrap();
        let (mut server, _) = Metered::open(Box::new(server), caller_context.clone())
            .await
            .unwrap();
        let writer =
            tokio::spawn(async move { while server.write_all(&[0; 100]).await.is_ok() {} });
        (client, writer)
    }

    fn fill(quota: &Arc<MemoryQuota>) -> Reservation {
        quota.overdraw(60 << 20)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_connection_is_closed_soon_if_its_bank_is_short_of_memory_without_being_overdrawn()
     {
        let caller_context = CallerContext::alone(BANK);
        let _held = fill(&caller_context.quota);
        let (_client, writer) = connect(&caller_context).await;
        assert!(!caller_context.quota.is_overdrawn());

        sleep(WRITE_TIMEOUT_UNDER_PRESSURE - STALL_CHECK_PERIOD).await;
        assert!(!writer.is_finished());
        sleep(2 * STALL_CHECK_PERIOD).await;
        assert!(writer.is_finished());
        assert_eq!(
            caller_context.quota.metrics().refusals(),
            [("memory_reclaimed", 1)]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_connection_is_closed_once_its_bank_is_refused() {
        let caller_context = CallerContext::alone(BANK);
        let (_client, writer) = connect(&caller_context).await;
        sleep(WRITE_TIMEOUT / 2).await;
        assert!(!writer.is_finished());

        assert!(caller_context.quota.charge(100 << 20).is_none());
        sleep(2 * STALL_CHECK_PERIOD).await;
        assert!(writer.is_finished());
        assert_eq!(caller_context.quota.used(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_connection_is_closed_in_the_end_though_memory_is_plentiful() {
        let caller_context = CallerContext::alone(BANK);
        let (_client, writer) = connect(&caller_context).await;

        sleep(WRITE_TIMEOUT - STALL_CHECK_PERIOD).await;
        assert!(!writer.is_finished());
        sleep(2 * STALL_CHECK_PERIOD).await;
        assert!(writer.is_finished());
        assert_eq!(
            caller_context.quota.metrics().refusals(),
            [("write_timeout", 1)]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_stays_connected_though_its_bank_is_short_of_memory() {
        let caller_context = CallerContext::alone(BANK);
        let _held = fill(&caller_context.quota);
        let (mut client, writer) = connect(&caller_context).await;

        for _ in 0..100 {
            sleep(WRITE_TIMEOUT_UNDER_PRESSURE - STALL_CHECK_PERIOD).await;
            client.read_u8().await.unwrap();
        }
        assert!(!writer.is_finished());
    }
}
