//! One HTTP/2 stream: runs its call, and sends the response as far as the windows and the socket allow.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Buf;
use futures::future::BoxFuture;
use hyper::body::Body;
use hyper::header::CONTENT_LENGTH;
use hyper::{HeaderMap, Response, StatusCode};

use super::frame::{self, ErrorCode, MAX_SENT_PAYLOAD};
use super::inbox::Inbox;
use super::{head, hpack};

/// The window through which a client sends, on one stream or on the whole connection.
pub struct ReceiveWindow {
    /// How many more bytes the client may send.
    open: usize,
    /// How many have been read, and not yet been given back to the client.
    released: usize,
}

impl ReceiveWindow {
    pub fn new(size: u32) -> Self {
        Self {
            open: size as usize,
            released: 0,
        }
    }

    /// Counts bytes that have arrived. It is an error if the client had no room for them.
    #[inline]
    pub fn spend(&mut self, bytes: usize) -> Result<(), ErrorCode> {
        self.open = self.open.checked_sub(bytes).ok_or(ErrorCode::FlowControl)?;
        Ok(())
    }

    /// Counts bytes that have been read or discarded. They are given back once they are many beside
    /// what the client has left, so a client with no room never waits for more to be read.
    #[inline]
    pub fn release(&mut self, bytes: usize, stream: u32, out: &mut Vec<u8>) {
        self.released += bytes;
        if self.released > self.open / 2 {
            let increment = (self.released as u32).to_be_bytes();
            frame::write(out, frame::WINDOW_UPDATE, 0, stream, &increment);
            self.open += std::mem::take(&mut self.released);
        }
    }
}

/// What all of a connection's streams send through.
pub struct Sender<'a> {
    /// The bytes for the socket.
    pub out: &'a mut Vec<u8>,
    /// No stream sends while `out` has this many bytes.
    pub limit: usize,
    /// The connection's flow control window.
    pub window: &'a mut i64,
    /// Whether a header block has been sent on the connection.
    pub has_sent_headers: &'a mut bool,
}

impl Sender<'_> {
    /// Sends a response's head, or its trailers if there is no status.
    pub fn headers(
        &mut self,
        id: u32,
        status: Option<StatusCode>,
        headers: &HeaderMap,
        ends: bool,
    ) {
        let mut block = Vec::with_capacity(128);
        if !std::mem::replace(self.has_sent_headers, true) {
            block.push(hpack::NO_TABLE);
        }
        head::encode(&mut block, status, headers);
        match block[..] {
            [] => frame::write(self.out, frame::DATA, frame::END_STREAM, id, &[]),
            _ => frame::write_headers(self.out, id, &block, ends),
        }
    }
}

/// An open stream. Dropping it cancels its call.
pub struct Stream<B: Body> {
    pub inbox: Arc<Inbox>,
    waker: Waker,
    /// `None` once the request has ended.
    pub receive_window: Option<ReceiveWindow>,
    /// How many bytes of the request have not been given back to the connection's window.
    pub unreleased: usize,
    /// How many more bytes the request has, if its head gave a length.
    pub unreceived: Option<u64>,
    /// It is negative if the client has lowered its setting.
    pub send_window: i64,
    /// Whether the stream is in a queue of those that wait for room to send.
    pub is_blocked: bool,
    call: Call<B>,
    /// What must be sent before the response is polled again. It holds its charge until then.
    unsent: Option<Part<B::Data>>,
}

enum Call<B> {
    Running(BoxFuture<'static, Response<B>>),
    Responding(B),
}

/// A part of a response, and for two of them whether the response ends with it.
enum Part<Data> {
    Head(StatusCode, Box<HeaderMap>, bool),
    Data(Data, bool),
    Trailers(Box<HeaderMap>),
}

/// Why a stream's turn ended.
pub enum Pause {
    /// Its waker will be woken, or its own window must open.
    Waiting,
    /// It must wait until the socket has taken the bytes that are there.
    NoRoom,
    /// It must wait until the connection's window opens.
    NoWindow,
    /// Its response is complete, or with `Internal` has failed.
    Ended(ErrorCode),
}

impl<B: Body + Unpin> Stream<B> {
    /// Creates the stream of a call, whose request is given to `inbox`.
    pub fn new(inbox: Arc<Inbox>, call: BoxFuture<'static, Response<B>>, send_window: u32) -> Self {
        Self {
            waker: inbox.clone().into(),
            inbox,
            receive_window: None,
            unreleased: 0,
            unreceived: None,
            send_window: send_window.into(),
            is_blocked: false,
            call: Call::Running(call),
            unsent: None,
        }
    }

    /// Whether the stream has something to send that did not fit.
    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }

    /// Runs the call, and sends its response until it must pause.
    #[inline]
    pub fn take_turn(&mut self, id: u32, sender: &mut Sender) -> Pause {
        loop {
            let part = match self.unsent.take() {
                Some(part) => part,
                None => match self.poll_part() {
                    Poll::Ready(Some(part)) => part,
                    Poll::Ready(None) => return Pause::Ended(ErrorCode::Internal),
                    Poll::Pending => return Pause::Waiting,
                },
            };
            if sender.out.len() >= sender.limit {
                self.unsent = Some(part);
                return Pause::NoRoom;
            }
            let has_ended = match part {
                Part::Head(status, headers, ends) => {
                    sender.headers(id, Some(status), &headers, ends);
                    ends
                }
                Part::Trailers(trailers) => {
                    sender.headers(id, None, &trailers, true);
                    true
                }
                Part::Data(mut data, ends) => {
                    if let Err(pause) = self.send_frame(id, &mut data, ends, sender) {
                        self.unsent = Some(Part::Data(data, ends));
                        return pause;
                    }
                    self.unsent = data.has_remaining().then(|| Part::Data(data, ends));
                    ends && self.unsent.is_none()
                }
            };
            if has_ended {
                return Pause::Ended(ErrorCode::NoError);
            }
        }
    }

    /// Polls for the next part of the response. `None` if its body has failed.
    #[inline]
    fn poll_part(&mut self) -> Poll<Option<Part<B::Data>>> {
        let context = &mut Context::from_waker(&self.waker);
        match &mut self.call {
            Call::Running(call) => {
                let (mut head, body) = std::task::ready!(call.as_mut().poll(context)).into_parts();
                let ends = body.is_end_stream();
                if let Some(length) = body.size_hint().exact().filter(|_| !ends) {
                    head.headers.insert(CONTENT_LENGTH, length.into());
                }
                self.call = Call::Responding(body);
                Poll::Ready(Some(Part::Head(head.status, head.headers.into(), ends)))
            }
            Call::Responding(body) => Pin::new(&mut *body).poll_frame(context).map(|next| {
                let Some(frame) = next else {
                    return Some(Part::Trailers(Box::default()));
                };
                Some(match frame.ok()?.into_data() {
                    Ok(data) => Part::Data(data, body.is_end_stream()),
                    Err(other) => Part::Trailers(other.into_trailers().unwrap_or_default().into()),
                })
            }),
        }
    }

    /// Sends as much of `data` as fits in one frame.
    #[inline]
    fn send_frame(
        &mut self,
        id: u32,
        data: &mut B::Data,
        ends: bool,
        sender: &mut Sender,
    ) -> Result<(), Pause> {
        let window = self.send_window.min(*sender.window).max(0) as usize;
        let length = data.chunk().len().min(MAX_SENT_PAYLOAD).min(window);
        if data.has_remaining() && window == 0 {
            return Err(match self.send_window {
                ..=0 => Pause::Waiting,
                _ => Pause::NoWindow,
            });
        }
        let is_last = ends && length == data.remaining();
        if length > 0 || is_last {
            let flags = if is_last { frame::END_STREAM } else { 0 };
            frame::write(sender.out, frame::DATA, flags, id, &data.chunk()[..length]);
        }
        data.advance(length);
        self.send_window -= length as i64;
        *sender.window -= length as i64;
        Ok(())
    }
}

impl<B: Body> Drop for Stream<B> {
    fn drop(&mut self) {
        self.inbox.close();
    }
}
