//! The server's side of HTTP/2 (RFC 9113), with one task for a connection and all its calls.
//!
//! A replica has thousands of connections, and most wake for one small request. Their state is then
//! not in the processor's cache, so the time goes by how much memory a request touches. Here a
//! connection has no buffers of its own unless its socket is full, and no call has a task.
//! `journal/own-http2.md` compares this with the `h2` library.
//!
//! | Module | Does |
//! |---|---|
//! | This one | Reads and writes the socket, yields to other connections, and pings a silent client |
//! | [`frame`], [`hpack`], [`huffman`], [`head`] | Parse and write the protocol's bytes |
//! | [`connection`] | Opens and closes streams, gives them turns, and keeps the windows |
//! | [`stream`] | Runs one call, and sends its response |
//! | [`inbox`] | Holds a request's unread data, which is charged to the memory quota, and wakes the task |
//!
//! A request's window opens only as its call reads it, and a response is polled only when its last
//! part has been sent. So back-pressure works in both directions.

mod connection;
mod frame;
mod head;
mod hpack;
mod huffman;
mod inbox;
mod stream;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;
use tokio::time::{Interval, MissedTickBehavior};

use super::CallerContext;
use super::metered::Metered;
use crate::config::{
    BANK_MAX_FRAME, BANK_MAX_STREAMS, CLIENT_IDLE_TIMEOUT, OPERATOR_MAX_FRAME,
    OPERATOR_MAX_STREAMS, TIME_SLICE,
};
use connection::Connection;
pub use connection::Service;
use frame::{ErrorCode, FrameReader};
use inbox::Inbox;
pub use inbox::RequestBody;

/// About the most bytes in one read or one write.
const BUFFER_BYTES: usize = 64 << 10;

/// A connection is not read while this many bytes wait for its socket. Responses stop long before,
/// so it takes a client that sends control frames and reads none of the replies.
const MAX_UNWRITTEN_BYTES: usize = 2 * BUFFER_BYTES;

/// The IDs of the inboxes that wake a connection for its socket and for its timer.
const SOCKET: u32 = 0;
const TIMER: u32 = 2;

thread_local! {
    /// What a connection reads into, and what it writes from. Nothing stays in them after its turn.
    static BUFFERS: RefCell<(Box<[u8]>, Vec<u8>)> = RefCell::new((vec![0; BUFFER_BYTES].into(), Vec::new()));
}

/// Serves a connection until it closes. If the client broke the protocol, returns the reason to
/// count.
pub(super) async fn serve(
    service: impl Service,
    caller_context: &CallerContext,
    transport: Metered,
) -> Option<&'static str> {
    let (max_streams, max_frame) = match caller_context.is_limited() {
        true => (BANK_MAX_STREAMS, BANK_MAX_FRAME),
        false => (OPERATOR_MAX_STREAMS, OPERATOR_MAX_FRAME),
    };
    let mut unwritten = Vec::new();
    let quota = caller_context.quota.clone();
    let connection = Connection::new(service, quota, max_streams, max_frame, &mut unwritten);
    let first_check = tokio::time::Instant::now() + CLIENT_IDLE_TIMEOUT;
    let mut idle_timer = tokio::time::interval_at(first_check, CLIENT_IDLE_TIMEOUT);
    idle_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut task = Task {
        socket: Event::new(connection.inbox(SOCKET)),
        timer: Event::new(connection.inbox(TIMER)),
        connection,
        transport,
        reader: FrameReader::new(max_frame),
        unwritten,
        is_blocked: false,
        idle_timer,
        silent_periods: 0,
    };
    loop {
        match poll_fn(|context| task.poll(context)).await {
            Ok(()) => tokio::task::yield_now().await,
            Err(Closed::Quietly) => return None,
            Err(Closed::For(ErrorCode::Excessive)) => return Some("headers_too_large"),
            Err(Closed::For(_)) => return Some("http_protocol_error"),
        }
    }
}

/// Why a connection ends.
enum Closed {
    /// The client has gone, or the socket has failed.
    Quietly,
    For(ErrorCode),
}

/// Something that is polled only when it has been woken.
struct Event {
    inbox: Arc<Inbox>,
    waker: Waker,
    is_due: bool,
}

impl Event {
    fn new(inbox: Arc<Inbox>) -> Self {
        Self {
            waker: inbox.clone().into(),
            inbox,
            is_due: true,
        }
    }

    fn on_woken(&mut self) {
        self.inbox.begin_turn();
        self.is_due = true;
    }
}

struct Task<S: Service> {
    connection: Connection<S>,
    transport: Metered,
    reader: FrameReader,
    socket: Event,
    timer: Event,
    /// What the transport has not taken.
    unwritten: Vec<u8>,
    /// Whether the last write or flush would have blocked.
    is_blocked: bool,
    idle_timer: Interval,
    /// How often that timer has fired since the client was last heard.
    silent_periods: u8,
}

impl<S: Service> Task<S> {
    /// Works until there is nothing to do. It is ready with `Ok` if it must first yield.
    fn poll(&mut self, context: &mut Context) -> Poll<Result<(), Closed>> {
        let yield_at = Instant::now() + TIME_SLICE;
        BUFFERS.with_borrow_mut(|(input, out)| {
            loop {
                out.clear();
                let has_more = self.step(input, out, yield_at)?;
                if !has_more && self.connection.woken.sleep(context) {
                    return Poll::Pending;
                }
                if must_yield(yield_at) {
                    return Poll::Ready(Ok(()));
                }
            }
        })
    }

    /// Reads, runs the calls that are due, and writes. Returns whether there may be more to do.
    fn step(
        &mut self,
        input: &mut [u8],
        out: &mut Vec<u8>,
        yield_at: Instant,
    ) -> Result<bool, Closed> {
        self.connection.collect_woken(|id| match id {
            SOCKET => self.socket.on_woken(),
            _ => self.timer.on_woken(),
        });
        if self.socket.is_due && (self.is_blocked || !self.unwritten.is_empty()) {
            self.is_blocked = false;
            let unwritten = std::mem::take(&mut self.unwritten);
            self.write(&unwritten)?;
        }
        if self.socket.is_due
            && let Err(closed) = self.read(input, out)
        {
            if let Closed::For(code) = closed {
                self.connection.go_away(code, out);
                self.write(out).ok();
            }
            return Err(closed);
        }
        if std::mem::take(&mut self.timer.is_due) {
            self.check_silence(out)?;
        }

        let limit = if self.is_blocked { 0 } else { BUFFER_BYTES };
        let mut turns = 0_usize;
        let mut is_cut_short = false;
        while !is_cut_short && self.connection.run_next(out, limit) {
            turns += 1;
            is_cut_short = turns > 1 && must_yield(yield_at);
        }
        let was_full = limit > 0 && out.len() >= limit;
        if !out.is_empty() {
            self.write(out)?;
        }
        Ok(self.socket.is_due || is_cut_short || was_full)
    }

    /// Reads and handles what has arrived, up to about a buffer's worth.
    fn read(&mut self, input: &mut [u8], out: &mut Vec<u8>) -> Result<(), Closed> {
        let context = &mut Context::from_waker(&self.socket.waker);
        let mut total = 0;
        // The socket's waker is woken when a blocked write can go on, so reading resumes too.
        self.socket.is_due = self.unwritten.len() < MAX_UNWRITTEN_BYTES;
        while self.socket.is_due && total < BUFFER_BYTES / 4 {
            let mut buffer = ReadBuf::new(input);
            match Pin::new(&mut self.transport).poll_read(context, &mut buffer) {
                Poll::Pending => self.socket.is_due = false,
                Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                    total += buffer.filled().len();
                    self.silent_periods = 0;
                    let on_frame = |frame: frame::Frame| self.connection.on_frame(frame, out);
                    let read = self.reader.read(buffer.filled(), on_frame);
                    let counted = std::mem::take(&mut self.connection.control_frames);
                    self.transport
                        .count_control_frames(counted.count, counted.reason);
                    read.map_err(Closed::For)?;
                }
                Poll::Ready(_) => return Err(Closed::Quietly),
            }
        }
        Ok(())
    }

    /// Writes `bytes`, and keeps whatever the transport does not take.
    fn write(&mut self, mut bytes: &[u8]) -> Result<(), Closed> {
        if !self.is_blocked {
            let write = poll_fn(|context| {
                let mut transport = Pin::new(&mut self.transport);
                while !bytes.is_empty() {
                    match std::task::ready!(transport.as_mut().poll_write(context, bytes))? {
                        0 => return Poll::Ready(Err(std::io::ErrorKind::WriteZero.into())),
                        written => bytes = &bytes[written..],
                    }
                }
                transport.poll_flush(context)
            });
            // A write that Tokio put off for fairness would look like a client that does not read.
            let context = &mut Context::from_waker(&self.socket.waker);
            let poll = pin!(coop::unconstrained(write)).poll(context);
            self.is_blocked = poll.is_pending();
            if let Poll::Ready(Err(_)) = poll {
                return Err(Closed::Quietly);
            }
        }
        self.unwritten.extend_from_slice(bytes);
        Ok(())
    }

    /// Pings a client that has been silent for a period, and leaves it after another.
    fn check_silence(&mut self, out: &mut Vec<u8>) -> Result<(), Closed> {
        let context = &mut Context::from_waker(&self.timer.waker);
        while self.idle_timer.poll_tick(context).is_ready() {
            self.silent_periods += 1;
            match self.silent_periods {
                1 if self.reader.has_begun() => {}
                2 => frame::write(out, frame::PING, 0, 0, &[0; 8]),
                _ => return Err(Closed::Quietly),
            }
        }
        Ok(())
    }
}

fn must_yield(yield_at: Instant) -> bool {
    !coop::has_budget_remaining() || Instant::now() >= yield_at
}
