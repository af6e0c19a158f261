//! The layer between a client's socket and HTTP, which counts bytes and enforces a bank's
//! connection limits.
//!
//! The HTTP/2 library handles pings, resets and other control frames internally, and reads for as
//! long as there is input, so a flood of them could occupy a thread. For a bank, [`Metered`]
//! therefore scans the frames as they pass (see [`frames`](super::frames)), and pauses reading when
//! there are too many control frames. It also closes a connection whose client has stopped reading
//! (see [`stall`](super::stall)).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;
use tokio::time::Sleep;

use super::CallerContext;
use super::frames::FrameScanner;
use super::stall::WriteStall;
use crate::config::TIME_SLICE;
use crate::net::security::Transport;
use crate::quota::Reservation;

/// The first bytes of every HTTP/2 connection. No HTTP/1 request starts with them.
const HTTP2_START: [u8; 4] = *b"PRI ";

/// A client's connection, wrapped to count and limit its traffic.
pub struct Metered {
    transport: Box<dyn Transport>,
    caller_context: CallerContext,
    /// The first bytes, which were read to detect the protocol and must still be passed to HTTP.
    start: Vec<u8>,
    /// Set whenever something is read, and cleared by the HTTP/2 keep-alive.
    pub heard: Arc<AtomicBool>,
    /// The frame scanner. `None` unless the caller is a bank that speaks HTTP/2.
    scanner: Option<FrameScanner>,
    /// When a bank's current uninterrupted run of reads began.
    reading_since: Option<Instant>,
    /// An empty task, for which reading waits once it has used its time slice. Returning `Pending`
    /// once would not do, because HTTP/2 reads again after each call that it accepts.
    yielding: Option<JoinHandle<()>>,
    /// Pauses reading until the bank is back within its rate of control frames.
    pause: Option<Pin<Box<Sleep>>>,
    header_table: Reservation,
    /// Set while a bank's socket accepts no more bytes.
    stall: Option<WriteStall>,
}

impl Metered {
    /// Waits for the connection's first bytes. Also returns whether the protocol is HTTP/2.
    pub(super) async fn open(
        mut transport: Box<dyn Transport>,
        caller_context: CallerContext,
    ) -> io::Result<(Self, bool)> {
        let mut start = [0; HTTP2_START.len()];
        transport.read_exact(&mut start).await?;
        let is_http2 = start == HTTP2_START;
        let metered = Self {
            transport,
            start: start.into(),
            heard: Arc::default(),
            scanner: (is_http2 && caller_context.is_limited()).then(FrameScanner::default),
            reading_since: None,
            yielding: None,
            pause: None,
            header_table: caller_context.quota.overdraw(0),
            stall: None,
            caller_context,
        };
        Ok((metered, is_http2))
    }

    /// Ready when the connection may read. A bank's connection yields after reading for one time
    /// slice, and pauses while the bank is over its rate of control frames.
    fn poll_may_read(&mut self, context: &mut Context) -> Poll<()> {
        while self.caller_context.is_limited() {
            if let Some(task) = &mut self.yielding {
                ready!(Pin::new(task).poll(context)).ok();
                self.yielding = None;
            }
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(context));
            }
            let now = Instant::now();
            if now - *self.reading_since.get_or_insert(now) >= TIME_SLICE {
                self.reading_since = None;
                self.yielding = Some(tokio::spawn(async {}));
                continue;
            }
            let paused_until = self.caller_context.limits.spend_control_frames(0, now);
            self.pause = paused_until.map(|until| Box::pin(tokio::time::sleep_until(until.into())));
            if self.pause.is_none() {
                break;
            }
        }
        Poll::Ready(())
    }

    fn poll_transport(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.start.is_empty() {
            let count = self.start.len().min(buffer.remaining());
            buffer.put_slice(self.start.drain(..count).as_slice());
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_may_read(context));
        Pin::new(&mut self.transport).poll_read(context, buffer)
    }

    fn on_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        let metrics = self.caller_context.quota.metrics();
        metrics
            .received_bytes
            .fetch_add(bytes.len() as u64, Relaxed);
        self.heard.store(true, Relaxed);
        let Some(scanner) = &mut self.scanner else {
            return Ok(());
        };

        let seen = scanner.scan(bytes).map_err(|reason| {
            metrics.refused(reason);
            io::Error::other(reason)
        })?;
        self.header_table.set(scanner.header_table_bytes());
        if seen.rate_limited > 0
            && self
                .caller_context
                .limits
                .spend_control_frames(seen.rate_limited, Instant::now())
                .is_some()
        {
            metrics.refused(seen.refusal_reason);
        }
        Ok(())
    }

    fn on_write(
        &mut self,
        context: &mut Context,
        poll: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Poll::Ready(bytes) = poll? else {
            return self.poll_stall(context).map(Err);
        };
        self.caller_context
            .quota
            .metrics()
            .sent_bytes
            .fetch_add(bytes as u64, Relaxed);
        if let Some(stall) = &mut self.stall {
            stall.on_progress();
        }
        Poll::Ready(Ok(bytes))
    }

    /// Called when a write or a flush would block. Ready with an error once the connection must be
    /// closed.
    fn poll_stall(&mut self, context: &mut Context) -> Poll<io::Error> {
        if !self.caller_context.is_limited() {
            return Poll::Pending;
        }
        let quota = &self.caller_context.quota;
        let stall = self
            .stall
            .get_or_insert_with(|| WriteStall::new(quota.clone()));
        let reason = ready!(stall.poll_expired(context));
        quota.metrics().refused(reason);
        Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, reason))
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        if self.poll_transport(cx, buffer)?.is_pending() {
            self.reading_since = None;
            return Poll::Pending;
        }
        Poll::Ready(self.on_read(&buffer.filled()[before..]))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.transport).poll_write(cx, bytes);
        self.on_write(cx, poll)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.transport).poll_write_vectored(cx, slices);
        self.on_write(cx, poll)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.transport).poll_flush(cx);
        if poll.is_pending() {
            return self.poll_stall(cx).map(Err);
        }
        self.stall = None;
        poll
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use mendlog_ledger::{BankId, Caller};
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_that_has_used_its_time_slice_reads_no_more_until_its_task_has_yielded() {
        let (mut client, server) = tokio::io::duplex(100);
        client.write_all(b"POST /more").await.unwrap();
        let bank = CallerContext::alone(Caller::Bank(BankId(1)));
        let (mut server, _) = Metered::open(Box::new(server), bank).await.unwrap();
        server.read_exact(&mut [0; 5]).await.unwrap();
        std::thread::sleep(TIME_SLICE);

        for _ in 0..3 {
            assert!(server.read_u8().now_or_never().is_none());
        }
        assert_eq!(server.read_u8().await.unwrap(), b'/');
    }
}
