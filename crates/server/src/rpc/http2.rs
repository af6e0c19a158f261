//! Serves one HTTP/2 connection, so that every buffered request byte is charged to the memory
//! quota.
//!
//! This module uses the `h2` library directly. With `hyper`, request data that a call has not read
//! yet would be buffered where it cannot be charged, up to the whole flow control window, and each
//! frame would keep its read buffer allocated. Here a call's task takes its frames as they arrive,
//! and copies and charges any data that the call does not read at once. The flow control window is
//! released only when the call reads the data, so back-pressure works as usual.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{FlowControl, Ping, PingPong, Reason, RecvStream, SendStream};
use hyper::body::{Body, Frame};
use hyper::header::CONTENT_LENGTH;
use hyper::{Request, Response};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Session;
use super::metered::Metered;
use super::response_body::Unsent;
use crate::config::{
    BANK_MAX_FRAME, BANK_MAX_STREAMS, CLIENT_IDLE_TIMEOUT, CONNECTION_WINDOW, MAX_HEADER_BYTES,
    OPERATOR_MAX_FRAME, OPERATOR_MAX_STREAMS, STREAM_WINDOW,
};
use crate::quota::{MemoryQuota, Reservation};

/// The bytes of bookkeeping that are charged for each buffered chunk of a request body, in addition
/// to the chunk's own length.
const CHUNK_OVERHEAD: usize = 128;

/// How many chunks a call's queue keeps capacity for. The call's fixed memory charge covers this
/// capacity.
const USUAL_CHUNKS: usize = 64;

/// Serves HTTP/2 on a connection until it closes, with one task per call.
pub(super) async fn serve(session: &Arc<Session>, transport: Metered) -> Result<(), h2::Error> {
    let heard = transport.heard.clone();
    let is_limited = session.caller_context.is_limited();
    let handshake = h2::server::Builder::new()
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(if is_limited {
            BANK_MAX_FRAME
        } else {
            OPERATOR_MAX_FRAME
        })
        .max_concurrent_streams(if is_limited {
            BANK_MAX_STREAMS
        } else {
            OPERATOR_MAX_STREAMS
        })
        // The library rejects headers above this limit without reporting it. Set the limit above
        // `MAX_HEADER_BYTES`, so that most oversized headers reach this server's own check and are
        // counted as refusals.
        .max_header_list_size(2 * MAX_HEADER_BYTES as u32)
        .handshake(transport);
    let Ok(connection) = timeout(CLIENT_IDLE_TIMEOUT, handshake).await else {
        return Ok(());
    };
    let mut connection = connection?;
    let pings = connection
        .ping_pong()
        .expect("it has not been taken before");
    let accept = async {
        while let Some((mut request, respond)) = connection.accept().await.transpose()? {
            let (session, admission) = (session.clone(), session.admit(&mut request));
            tokio::spawn(async move {
                let (head, stream) = request.into_parts();
                let (mut receiver, body) = Receiver::new(stream, &session);
                let call = pin!(answer(
                    respond,
                    session.route(admission, Request::from_parts(head, body))
                ));
                session.run(pin!(receiver.feed(call))).await.ok();
            });
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = accept => ended,
        () = keep_alive(pings, &heard) => Ok(()),
    }
}

/// Pings the other end when it has been silent, and returns if it then stays silent. `heard` is set
/// by every read.
async fn keep_alive(mut pings: PingPong, heard: &AtomicBool) {
    loop {
        sleep(CLIENT_IDLE_TIMEOUT).await;
        if !heard.swap(false, Relaxed) {
            let mut pong = pin!(pings.ping(Ping::opaque()));
            while timeout(CLIENT_IDLE_TIMEOUT, &mut pong).await.is_err() {
                if !heard.swap(false, Relaxed) {
                    return;
                }
            }
        }
    }
}

/// Runs a call and sends its response. The call is dropped as soon as the caller cancels it.
async fn answer<B: Body<Data = Unsent> + Unpin>(
    mut respond: SendResponse<Unsent>,
    response: impl Future<Output = Response<B>>,
) -> Result<(), h2::Error> {
    let (mut head, mut body) = tokio::select! {
        biased;
        response = response => response.into_parts(),
        reset = poll_fn(|context| respond.poll_reset(context)) => return Err(reset?.into()),
    };
    let mut has_ended = body.is_end_stream();
    if let Some(length) = body.size_hint().exact().filter(|_| !has_ended) {
        head.headers.insert(CONTENT_LENGTH, length.into());
    }
    let mut stream = respond.send_response(Response::from_parts(head, ()), has_ended)?;
    while !has_ended {
        let next = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(reset) => {
                Poll::Ready(Err(reset.map_or_else(|error| error, h2::Error::from)))
            }
            Poll::Pending => Pin::new(&mut body)
                .poll_frame(context)
                .map(|frame| frame.transpose().map_err(|_| Reason::INTERNAL_ERROR.into())),
        });
        match next.await?.map(Frame::into_data) {
            Some(Ok(data)) => {
                has_ended = body.is_end_stream();
                wait_for_window(&mut stream).await?;
                stream.send_data(data, has_ended)?;
            }
            Some(Err(trailers)) => {
                return stream.send_trailers(trailers.into_trailers().unwrap_or_default());
            }
            None => return stream.send_data(Unsent::default(), true),
        }
    }
    Ok(())
}

/// Waits until the stream has flow control window to send. Only one byte is reserved, so that other
/// streams can use the connection's window in the meantime. `send_data` later reserves the rest.
async fn wait_for_window(stream: &mut SendStream<Unsent>) -> Result<(), h2::Error> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        poll_fn(|context| stream.poll_capacity(context))
            .await
            .ok_or(Reason::CANCEL)??;
    }
    Ok(())
}

/// The part of a request body that has arrived and has not been read by its call.
struct Received {
    chunks: VecDeque<Bytes>,
    /// How many chunks at the front of `chunks` have been copied out of the connection's read
    /// buffers.
    copies: usize,
    /// The memory that the copied chunks use, in bytes.
    copied_bytes: usize,
    /// The memory reserved for the copied chunks, and for the chunk that the call read last.
    charge: Reservation,
    end: Option<End>,
    reader: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq)]
enum End {
    Complete,
    Broken,
}

/// The producing half of a request body, which takes frames from the connection.
struct Receiver {
    stream: RecvStream,
    received: Arc<Mutex<Received>>,
    is_limited: bool,
}

/// The consuming half of a request body, which the call reads, possibly on another task or thread.
pub struct RequestBody {
    window: FlowControl,
    received: Arc<Mutex<Received>>,
}

impl Receiver {
    fn new(mut stream: RecvStream, session: &Session) -> (Self, RequestBody) {
        let received = Arc::new(Mutex::new(Received::new(&session.caller_context.quota)));
        let body = RequestBody {
            window: stream.flow_control().clone(),
            received: received.clone(),
        };
        (
            Self {
                stream,
                received,
                is_limited: session.caller_context.is_limited(),
            },
            body,
        )
    }

    /// Runs `call`, and receives its request body meanwhile.
    async fn feed<Call: Future>(&mut self, mut call: Pin<&mut Call>) -> Call::Output {
        poll_fn(|context| {
            self.receive(context);
            let poll = call.as_mut().poll(context);
            if self.is_limited && poll.is_pending() {
                self.received.lock().copy_unread();
            }
            poll
        })
        .await
    }

    fn receive(&mut self, context: &mut Context) {
        let mut received = self.received.lock();
        let before = (received.chunks.len(), received.end);
        while received.end.is_none()
            && let Poll::Ready(next) = self.stream.poll_data(context)
        {
            match next {
                Some(Ok(chunk)) => received.chunks.push_back(chunk),
                Some(Err(_)) => received.end = Some(End::Broken),
                None => {
                    // Discard request trailers. No call uses them, and they would stay in the
                    // library's buffer.
                    drop(self.stream.poll_trailers(context));
                    received.end = Some(End::Complete);
                }
            }
        }
        if before != (received.chunks.len(), received.end)
            && let Some(reader) = received
                .reader
                .take_if(|reader| !reader.will_wake(context.waker()))
        {
            reader.wake();
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let mut received = self.received.lock();
        received.end = Some(End::Broken);
        received.chunks.clear();
        received.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Received {
    fn new(quota: &Arc<MemoryQuota>) -> Self {
        Self {
            chunks: VecDeque::new(),
            copies: 0,
            copied_bytes: 0,
            charge: quota.unread(),
            end: None,
            reader: None,
        }
    }

    /// Replaces the newly arrived chunks with a single copy that is charged to the quota. The
    /// original chunks are slices of the connection's read buffers, which can then be freed.
    fn copy_unread(&mut self) {
        if self.chunks.len() > self.copies {
            let copy = Vec::from(self.chunks.split_off(self.copies)).concat();
            let bytes = copy.len() + CHUNK_OVERHEAD;
            self.chunks.push_back(copy.into());
            self.copies += 1;
            self.copied_bytes += bytes;
            self.charge.set(self.charge.bytes() + bytes);
        }
        self.chunks
            .shrink_to(USUAL_CHUNKS.max(3 * self.chunks.len()));
    }

    fn poll_chunk(&mut self, context: &mut Context) -> Poll<Option<io::Result<Bytes>>> {
        // Release the memory that was reserved for the chunk that the call read last. The call is
        // asking for more, so it has either finished with that chunk or reserved memory for it
        // separately.
        self.charge.set(self.copied_bytes);
        if let Some(chunk) = self.chunks.pop_front() {
            if self.copies > 0 {
                self.copies -= 1;
                self.copied_bytes -= chunk.len() + CHUNK_OVERHEAD;
            }
            return Poll::Ready(Some(Ok(chunk)));
        }
        match self.end {
            Some(End::Complete) => Poll::Ready(None),
            Some(End::Broken) => Poll::Ready(Some(Err(io::ErrorKind::ConnectionReset.into()))),
            None => {
                self.reader
                    .get_or_insert_with(|| context.waker().clone())
                    .clone_from(context.waker());
                Poll::Pending
            }
        }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let chunk = ready!(self.received.lock().poll_chunk(context));
        Poll::Ready(chunk.map(|chunk| {
            let chunk = chunk?;
            self.window.release_capacity(chunk.len()).ok();
            Ok(Frame::data(chunk))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_data_is_charged_keeps_its_order_and_lets_go_of_the_connections_buffer() {
        let quota = MemoryQuota::alone();
        let buffer = Bytes::from(b"abcdef".repeat(1000));
        let mut received = Received::new(&quota);
        for unread in [[0..1, 1..2], [2..3, 3..5]] {
            received
                .chunks
                .extend(unread.map(|range| buffer.slice(range)));
            received.copy_unread();
        }
        assert!(buffer.is_unique());
        assert_eq!(quota.used(), 5 + 2 * CHUNK_OVERHEAD);

        received.chunks.push_back(buffer.slice(5..6));
        received.end = Some(End::Complete);
        let mut read = Vec::new();
        while let Poll::Ready(Some(chunk)) =
            received.poll_chunk(&mut Context::from_waker(Waker::noop()))
        {
            read.extend(chunk.unwrap());
        }
        assert_eq!((&read[..], quota.used()), (&b"abcdef"[..], 0));
    }
}
