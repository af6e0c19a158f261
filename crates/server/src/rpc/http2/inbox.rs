//! What a connection shares with the rest of the server: its queue of things to do, and for each
//! stream a waker and the request's body.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use hyper::body::{Body, Frame};
use parking_lot::Mutex;

use crate::quota::Reservation;

/// The bytes of bookkeeping that are charged for each chunk of a request's body, besides its own.
const CHUNK_OVERHEAD: usize = 128;

/// Data that a call has not read is joined into chunks of about this size.
const CHUNK_BYTES: usize = 16 << 10;

/// The IDs of a connection's [`Inbox`]es that have been woken.
pub struct Woken(Mutex<WokenState>);

struct WokenState {
    ids: Vec<u32>,
    /// The connection's task.
    task: Waker,
    is_idle: bool,
}

impl Default for Woken {
    fn default() -> Self {
        Self(Mutex::new(WokenState {
            ids: Vec::new(),
            task: Waker::noop().clone(),
            is_idle: false,
        }))
    }
}

impl Woken {
    /// Passes `visit` the IDs that have been woken since the last call.
    #[inline]
    pub fn drain(&self, visit: impl FnMut(u32)) {
        self.0.lock().ids.drain(..).for_each(visit);
    }

    /// Has the next wake-up wake the connection's task. False if there has already been one.
    #[inline]
    pub fn sleep(&self, context: &Context) -> bool {
        let mut state = self.0.lock();
        state.task.clone_from(context.waker());
        state.is_idle = state.ids.is_empty();
        state.is_idle
    }
}

/// The waker of one stream, and the part of its request's body that its call has not read. A
/// connection also has one for its socket and one for its timer, under IDs that no stream can have.
pub struct Inbox {
    id: u32,
    /// Whether the ID is waiting for its turn, so that a wake-up need not queue it.
    is_queued: AtomicBool,
    woken: Arc<Woken>,
    unread: Mutex<Unread>,
}

struct Unread {
    chunks: VecDeque<Vec<u8>>,
    /// The memory that `chunks` take.
    bytes: usize,
    /// That memory, and the memory of the chunk that the call read last.
    charge: Reservation,
    /// How many bytes the call has read since the connection last asked.
    read: usize,
    end: Option<End>,
    /// The waker of a reader that waits, unless it is the inbox's own.
    reader: Option<Waker>,
}

/// How a request's body ended.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Complete,
    Broken,
}

impl Wake for Inbox {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.mark_queued() {
            let mut state = self.woken.0.lock();
            state.ids.push(self.id);
            if std::mem::take(&mut state.is_idle) {
                state.task.wake_by_ref();
            }
        }
    }
}

impl Inbox {
    /// Creates an inbox, whose unread data will be charged to `charge`.
    pub fn new(id: u32, woken: &Arc<Woken>, charge: Reservation) -> Arc<Self> {
        Arc::new(Self {
            id,
            is_queued: AtomicBool::new(false),
            woken: woken.clone(),
            unread: Mutex::new(Unread {
                chunks: VecDeque::new(),
                bytes: 0,
                charge,
                read: 0,
                end: None,
                reader: None,
            }),
        })
    }

    /// Records that the ID waits for its turn. Returns true if the caller must queue it.
    #[inline]
    pub fn mark_queued(&self) -> bool {
        !self.is_queued.swap(true, Ordering::AcqRel)
    }

    /// Records that the ID's turn has begun, so that a later wake-up gives it another.
    #[inline]
    pub fn begin_turn(&self) {
        self.is_queued.swap(false, Ordering::AcqRel);
    }

    /// Adds to the request's body. The caller must then give the stream a turn.
    #[inline]
    pub fn push(&self, bytes: &[u8], ends: bool) {
        let unread = &mut *self.unread.lock();
        let added = match unread.chunks.back_mut() {
            _ if bytes.is_empty() => 0,
            Some(last) if last.len() + bytes.len() <= CHUNK_BYTES => {
                let before = last.capacity();
                let wanted = (last.len() + bytes.len()).next_power_of_two();
                last.reserve_exact(wanted - last.len());
                last.extend_from_slice(bytes);
                last.capacity() - before
            }
            _ => {
                unread.chunks.push_back(bytes.to_vec());
                bytes.len() + CHUNK_OVERHEAD
            }
        };
        unread.bytes += added;
        unread.charge.set(unread.charge.bytes() + added);
        unread.end = ends.then_some(End::Complete);
        unread.reader.take().into_iter().for_each(Waker::wake);
    }

    /// How many bytes the call has read since this was last called.
    #[inline]
    pub fn take_read(&self) -> usize {
        std::mem::take(&mut self.unread.lock().read)
    }

    /// Drops the unread data of a stream that has closed, and fails any later read.
    pub fn close(&self) {
        let unread = &mut *self.unread.lock();
        unread.chunks = VecDeque::new();
        unread.charge.set(unread.charge.bytes() - unread.bytes);
        unread.bytes = 0;
        unread.end = Some(End::Broken);
        unread.reader.take().into_iter().for_each(Waker::wake);
    }
}

/// A request's body. Its call may read it on another task or thread.
pub struct RequestBody(pub(super) Arc<Inbox>);

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    #[inline]
    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let is_on_connections_task = context.waker().data() == Arc::as_ptr(&self.0).cast();
        let mut unread = self.0.unread.lock();
        // The call is asking for more, so it has either finished with the chunk that it read last or
        // reserved memory for it separately.
        let bytes = unread.bytes;
        unread.charge.set(bytes);
        if let Some(chunk) = unread.chunks.pop_front() {
            unread.bytes -= chunk.capacity() + CHUNK_OVERHEAD;
            unread.read += chunk.len();
            drop(unread);
            if !is_on_connections_task {
                // The connection must return the chunk's share of the windows.
                self.0.wake_by_ref();
            }
            return Poll::Ready(Some(Ok(Frame::data(chunk.into()))));
        }
        match unread.end {
            Some(End::Complete) => Poll::Ready(None),
            Some(End::Broken) => Poll::Ready(Some(Err(io::ErrorKind::ConnectionReset.into()))),
            None => {
                unread.reader = (!is_on_connections_task).then(|| context.waker().clone());
                Poll::Pending
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quota::MemoryQuota;

    #[test]
    fn unread_data_is_charged_and_keeps_its_order() {
        let quota = MemoryQuota::alone();
        let inbox = Inbox::new(1, &Arc::default(), quota.unread());
        let sent = Vec::from_iter((0..100_000).map(|it| (it % 251) as u8));
        let (small, large) = sent.split_at(50_000);
        for piece in small.chunks(7).chain(large.chunks(20_000)) {
            inbox.push(piece, false);
        }
        assert!((sent.len()..2 * sent.len()).contains(&quota.used()));

        inbox.push(&[], true);
        let mut body = RequestBody(inbox.clone());
        let mut read = Vec::new();
        let context = &mut Context::from_waker(Waker::noop());
        while let Poll::Ready(Some(chunk)) = Pin::new(&mut body).poll_frame(context) {
            read.extend(chunk.unwrap().into_data().unwrap());
        }
        assert_eq!((inbox.take_read(), quota.used()), (sent.len(), 0));
        assert_eq!(read, sent);
    }
}
