//! The state of one HTTP/2 connection, with no I/O: frames go in, calls take turns, and bytes come out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::BoxFuture;
use hyper::body::Body;
use hyper::{HeaderMap, Request, Response, StatusCode};

use super::frame::{self, ErrorCode, Frame, MAX_WINDOW};
use super::head::{BadHead, HeadReader};
use super::hpack::Decoder;
use super::inbox::{Inbox, RequestBody, Woken};
use super::stream::{Pause, ReceiveWindow, Sender, Stream};
use crate::config::{
    CONNECTION_WINDOW, MAX_HEADER_BLOCK, REFUSED_CALL_FRAMES, STREAM_WINDOW, USUAL_HEADERS,
};
use crate::quota::MemoryQuota;

/// The size of every window until a setting or an update changes it.
const DEFAULT_WINDOW: u32 = 65_535;

/// What answers a connection's calls.
pub trait Service {
    type Body: Body + Unpin;

    /// Begins a call whose head has just arrived.
    fn call(&self, request: Request<RequestBody>) -> BoxFuture<'static, Response<Self::Body>>;
}

/// What a client has sent that carries no part of a request, and so counts toward a bank's rate of
/// control frames.
#[derive(Default)]
pub struct ControlFrames {
    pub count: u32,
    /// The refusal reason to report if the bank is over that rate. It names the last thing counted.
    pub reason: &'static str,
}

/// The streams of one connection, and its windows.
pub struct Connection<S: Service> {
    service: S,
    quota: Arc<MemoryQuota>,
    max_streams: u32,
    pub woken: Arc<Woken>,
    streams: BTreeMap<u32, Box<Stream<S::Body>>>,
    /// The highest ID that the client has used.
    last_stream: u32,
    /// The streams that are due a turn, those that wait for the socket, and those that wait for the
    /// connection's window. Some may have closed since.
    ready: VecDeque<u32>,
    without_room: VecDeque<u32>,
    without_window: VecDeque<u32>,
    receive_window: ReceiveWindow,
    send_window: i64,
    /// The client's setting for the window of each new stream.
    initial_send_window: u32,
    has_sent_headers: bool,
    decoder: Decoder,
    pub control_frames: ControlFrames,
}

type Result<T> = std::result::Result<T, ErrorCode>;

impl<S: Service> Connection<S> {
    /// Creates a connection, and writes the server's first frames to `out`. Unread parts of requests
    /// are charged to `quota`.
    pub fn new(
        service: S,
        quota: Arc<MemoryQuota>,
        max_streams: u32,
        max_frame: u32,
        out: &mut Vec<u8>,
    ) -> Self {
        let settings = [
            (frame::MAX_CONCURRENT_STREAMS, max_streams),
            (frame::INITIAL_WINDOW_SIZE, STREAM_WINDOW),
            (frame::MAX_FRAME_SIZE, max_frame),
            (frame::MAX_HEADER_LIST_SIZE, MAX_HEADER_BLOCK as u32),
        ];
        let settings =
            settings.map(|(id, value)| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat());
        frame::write(out, frame::SETTINGS, 0, 0, &settings.concat());
        let increment = (CONNECTION_WINDOW - DEFAULT_WINDOW).to_be_bytes();
        frame::write(out, frame::WINDOW_UPDATE, 0, 0, &increment);
        Self {
            service,
            quota,
            max_streams,
            woken: Arc::default(),
            streams: BTreeMap::new(),
            last_stream: 0,
            ready: VecDeque::new(),
            without_room: VecDeque::new(),
            without_window: VecDeque::new(),
            receive_window: ReceiveWindow::new(CONNECTION_WINDOW),
            send_window: DEFAULT_WINDOW.into(),
            initial_send_window: DEFAULT_WINDOW,
            has_sent_headers: false,
            decoder: Decoder::default(),
            control_frames: ControlFrames::default(),
        }
    }

    /// Creates an inbox whose wake-ups come to this connection.
    pub fn inbox(&self, id: u32) -> Arc<Inbox> {
        Inbox::new(id, &self.woken, self.quota.unread())
    }

    /// Queues the streams that have been woken. Any other ID, which is even, goes to `other`.
    #[inline]
    pub fn collect_woken(&mut self, mut other: impl FnMut(u32)) {
        self.woken.drain(|id| match id % 2 {
            0 => other(id),
            _ => self.ready.push_back(id),
        });
    }

    /// Handles a frame. After an error, the connection must be closed with [`go_away`](Self::go_away).
    #[inline]
    pub fn on_frame(&mut self, frame: Frame, out: &mut Vec<u8>) -> Result<()> {
        let reason = match frame {
            Frame::Data {
                stream,
                bytes,
                padding,
                ends,
            } => {
                self.on_data(stream, bytes, padding, ends, out)?;
                if !bytes.is_empty() || ends {
                    return Ok(());
                }
                "control_frame_rate"
            }
            Frame::Headers {
                stream,
                block,
                ends,
            } => return self.on_headers(stream, block, ends, out),
            Frame::Reset { stream } => {
                self.check_was_opened(stream)?;
                self.close(stream, out);
                "reset_rate"
            }
            Frame::Settings { initial_window } => {
                initial_window.map_or(Ok(()), |size| self.set_initial_window(size))?;
                frame::write(out, frame::SETTINGS, frame::ACK, 0, &[]);
                "control_frame_rate"
            }
            Frame::Ping(payload) => {
                frame::write(out, frame::PING, frame::ACK, 0, payload);
                "ping_rate"
            }
            Frame::WindowUpdate { stream, bytes } => {
                self.on_window_update(stream, bytes, out)?;
                "control_frame_rate"
            }
            Frame::Ignored { kind: frame::PING } => "ping_rate",
            Frame::Ignored { .. } => "control_frame_rate",
        };
        self.count(1, reason);
        Ok(())
    }

    /// Writes the frame that tells the client why the connection is being closed.
    pub fn go_away(&self, code: ErrorCode, out: &mut Vec<u8>) {
        let payload = [self.last_stream, code as u32].map(u32::to_be_bytes);
        frame::write(out, frame::GOAWAY, 0, 0, payload.as_flattened());
    }

    fn count(&mut self, frames: u32, reason: &'static str) {
        self.control_frames.count += frames;
        self.control_frames.reason = reason;
    }

    #[inline]
    fn check_was_opened(&self, id: u32) -> Result<()> {
        let was_opened = id % 2 == 1 && id <= self.last_stream;
        was_opened.then_some(()).ok_or(ErrorCode::Protocol)
    }

    #[inline]
    fn on_data(
        &mut self,
        id: u32,
        bytes: &[u8],
        padding: usize,
        ends: bool,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        self.check_was_opened(id)?;
        self.receive_window.spend(bytes.len() + padding)?;
        let mut discarded = bytes.len() + padding;
        // Frames of a stream that has closed may have been sent before the client knew.
        if let Some(stream) = self.streams.get_mut(&id) {
            match receive(id, stream, bytes, padding, ends, out) {
                Ok(()) => {
                    discarded = padding;
                    self.ready.extend(stream.inbox.mark_queued().then_some(id));
                }
                Err(code) => self.refuse(id, code, out),
            }
        }
        self.receive_window.release(discarded, 0, out);
        Ok(())
    }

    fn on_headers(&mut self, id: u32, block: &[u8], ends: bool, out: &mut Vec<u8>) -> Result<()> {
        let mut head = HeadReader::default();
        let decoded = self.decoder.decode(block, |field| head.add(field));
        decoded.ok_or(ErrorCode::Compression)?;
        if head.fields > USUAL_HEADERS {
            self.count((head.fields - USUAL_HEADERS) as u32, "header_rate");
        }
        if id.is_multiple_of(2) {
            return Err(ErrorCode::Protocol);
        }
        if id <= self.last_stream {
            // No call uses a request's trailers.
            return match self.streams.get(&id).map(|it| it.receive_window.is_some()) {
                None if head.has_pseudo_header() => Err(ErrorCode::Protocol),
                Some(true) if !(ends && head.is_trailers()) => {
                    self.refuse(id, ErrorCode::Protocol, out);
                    Ok(())
                }
                Some(true) => self.on_data(id, &[], 0, true, out),
                _ => {
                    self.count(1, "control_frame_rate");
                    self.on_data(id, &[], 0, true, out)
                }
            };
        }
        self.last_stream = id;
        match head.into_request() {
            _ if self.streams.len() >= self.max_streams as usize => {
                self.quota.metrics().refused("open_calls");
                self.refuse(id, ErrorCode::RefusedStream, out);
            }
            Ok((request, length)) if !ends || length.unwrap_or(0) == 0 => {
                self.open(id, request, length, ends);
            }
            Ok(_) | Err(BadHead::Malformed) => self.refuse(id, ErrorCode::Protocol, out),
            Err(BadHead::TooLarge) => {
                self.quota.metrics().refused("headers_too_large");
                let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
                let mut sender = Sender {
                    out,
                    limit: usize::MAX,
                    window: &mut self.send_window,
                    has_sent_headers: &mut self.has_sent_headers,
                };
                sender.headers(id, Some(status), &HeaderMap::new(), true);
                if !ends {
                    self.reset(id, ErrorCode::NoError, out);
                }
            }
        }
        Ok(())
    }

    fn open(&mut self, id: u32, request: Request<()>, length: Option<u64>, ends: bool) {
        let inbox = self.inbox(id);
        inbox.push(&[], ends);
        inbox.mark_queued();
        self.ready.push_back(id);
        let call = self
            .service
            .call(request.map(|()| RequestBody(inbox.clone())));
        let mut stream = Box::new(Stream::new(inbox, call, self.initial_send_window));
        stream.receive_window = (!ends).then(|| ReceiveWindow::new(STREAM_WINDOW));
        stream.unreceived = length;
        self.streams.insert(id, stream);
    }

    fn on_window_update(&mut self, id: u32, bytes: u32, out: &mut Vec<u8>) -> Result<()> {
        let widen = |window: &mut i64| {
            *window += i64::from(bytes);
            match bytes {
                0 => Err(ErrorCode::Protocol),
                _ if *window > MAX_WINDOW.into() => Err(ErrorCode::FlowControl),
                _ => Ok(()),
            }
        };
        if id == 0 {
            return widen(&mut self.send_window);
        }
        self.check_was_opened(id)?;
        if let Some(stream) = self.streams.get_mut(&id) {
            if let Err(code) = widen(&mut stream.send_window) {
                self.refuse(id, code, out);
            } else if stream.has_unsent() && stream.inbox.mark_queued() {
                self.ready.push_back(id);
            }
        }
        Ok(())
    }

    fn set_initial_window(&mut self, size: u32) -> Result<()> {
        let change = i64::from(size) - i64::from(self.initial_send_window);
        self.initial_send_window = size;
        // Visiting the streams takes longer than a control frame should.
        self.count((self.streams.len() / 16) as u32, "control_frame_rate");
        for (&id, stream) in &mut self.streams {
            stream.send_window += change;
            if stream.send_window > MAX_WINDOW.into() {
                return Err(ErrorCode::FlowControl);
            }
            if stream.has_unsent() && stream.inbox.mark_queued() {
                self.ready.push_back(id);
            }
        }
        Ok(())
    }

    /// Gives one stream its turn, and returns false if none is due. No stream sends while `out` has
    /// `limit` bytes.
    #[inline]
    pub fn run_next(&mut self, out: &mut Vec<u8>, limit: usize) -> bool {
        let has_room = out.len() < limit;
        // A stream that has been waiting goes after one that has just been woken, so that an answer
        // passes a long download. A connection that always has such answers delays only itself.
        let (id, was_blocked) = if let Some(id) = self.ready.pop_front() {
            (id, false)
        } else if let Some(id) = self.without_room.pop_front_if(|_| has_room) {
            (id, true)
        } else if let Some(id) =
            (self.without_window).pop_front_if(|_| has_room && self.send_window > 0)
        {
            (id, true)
        } else {
            return false;
        };
        let Some(stream) = self.streams.get_mut(&id) else {
            return true;
        };
        match was_blocked {
            true => stream.is_blocked = false,
            false => stream.inbox.begin_turn(),
        }
        let mut sender = Sender {
            out,
            limit,
            window: &mut self.send_window,
            has_sent_headers: &mut self.has_sent_headers,
        };
        // A blocked stream keeps its place in its queue.
        let pause = match stream.is_blocked {
            true => Pause::Waiting,
            false => stream.take_turn(id, &mut sender),
        };
        let read = stream.inbox.take_read();
        stream.unreleased -= read;
        self.receive_window.release(read, 0, out);
        if let Some(window) = &mut stream.receive_window {
            window.release(read, id, out);
        }
        match pause {
            Pause::Waiting => {}
            Pause::NoRoom => {
                stream.is_blocked = true;
                self.without_room.push_back(id);
            }
            Pause::NoWindow => {
                stream.is_blocked = true;
                self.without_window.push_back(id);
            }
            Pause::Ended(ErrorCode::NoError) if stream.receive_window.is_none() => {
                self.close(id, out)
            }
            Pause::Ended(code) => self.reset(id, code, out),
        }
        true
    }

    /// Resets a stream because of something that the client did.
    fn refuse(&mut self, id: u32, code: ErrorCode, out: &mut Vec<u8>) {
        self.count(REFUSED_CALL_FRAMES, "http2_abuse");
        self.reset(id, code, out);
    }

    fn reset(&mut self, id: u32, code: ErrorCode, out: &mut Vec<u8>) {
        frame::write(out, frame::RST_STREAM, 0, id, &(code as u32).to_be_bytes());
        self.close(id, out);
    }

    fn close(&mut self, id: u32, out: &mut Vec<u8>) {
        let Some(stream) = self.streams.remove(&id) else {
            return;
        };
        self.receive_window.release(stream.unreleased, 0, out);
        // Without this, a client that never reads could fill the queues with closed streams.
        for queue in [&mut self.without_room, &mut self.without_window] {
            if queue.len() > 2 * self.streams.len() {
                queue.retain(|id| self.streams.contains_key(id));
            }
        }
    }
}

/// Gives a stream the next part of its request. An error is the stream's alone.
#[inline]
fn receive<B: Body>(
    id: u32,
    stream: &mut Stream<B>,
    bytes: &[u8],
    padding: usize,
    ends: bool,
    out: &mut Vec<u8>,
) -> Result<()> {
    let window = stream.receive_window.as_mut();
    let window = window.ok_or(ErrorCode::StreamClosed)?;
    window.spend(bytes.len() + padding)?;
    if let Some(left) = &mut stream.unreceived {
        let rest = left.checked_sub(bytes.len() as u64);
        let rest = rest.filter(|&rest| rest == 0 || !ends);
        *left = rest.ok_or(ErrorCode::Protocol)?;
    }
    match ends {
        true => stream.receive_window = None,
        false => window.release(padding, id, out),
    }
    stream.unreleased += bytes.len();
    stream.inbox.push(bytes, ends);
    Ok(())
}
