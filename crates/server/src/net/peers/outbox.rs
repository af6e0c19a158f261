//! The queue of encoded frames that are waiting to be written to one peer connection.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_replica::{Message, WireVersion};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::config::{PEER_OUTBOX_AGE, PEER_OUTBOX_BYTES};
use crate::metrics::QueueMeter;

/// An encoded frame.
pub struct Frame {
    /// The whole frame, in the form that any peer can take.
    pub bytes: Bytes,
    /// The frame's message, if the connection should try to [pack](super::packing) it instead.
    pub to_pack: Option<Arc<Message>>,
}

impl From<Bytes> for Frame {
    fn from(bytes: Bytes) -> Self {
        Self {
            bytes,
            to_pack: None,
        }
    }
}

/// A queue of frames that is bounded in bytes and in age. The oldest frames are dropped first,
/// since the newest reflect the sender's current state.
#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    meter: Arc<QueueMeter>,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Queued>,
    bytes: usize,
}

struct Queued {
    at: Instant,
    frame: Frame,
    /// The first wire version in which the frame can be decoded.
    needs: WireVersion,
}

impl Queue {
    fn pop(&mut self) -> Option<Queued> {
        let queued = self.frames.pop_front()?;
        self.bytes -= queued.frame.bytes.len();
        Some(queued)
    }
}

impl Outbox {
    /// An empty outbox that reports its depth and delay to `meter`.
    pub fn new(meter: Arc<QueueMeter>) -> Self {
        Self {
            meter,
            ..Self::default()
        }
    }

    /// Adds a frame that can be sent only on a link of wire version `needs` or later, and drops the
    /// oldest frames until the queue is within its limits on bytes and on age.
    pub fn push(&self, frame: impl Into<Frame>, needs: WireVersion) {
        let frame = frame.into();
        let mut queue = self.queue.lock();
        let now = Instant::now();
        queue.bytes += frame.bytes.len();
        self.meter.enter(frame.bytes.len());
        queue.frames.push_back(Queued {
            at: now,
            frame,
            needs,
        });
        while queue.bytes > PEER_OUTBOX_BYTES || now - queue.frames[0].at > PEER_OUTBOX_AGE {
            self.meter
                .discard(queue.pop().map_or(0, |it| it.frame.bytes.len()));
        }
        self.filled.notify_one();
    }

    /// Removes the oldest frame, for sending on a connection that has negotiated `wire`. Frames
    /// that need a newer version are discarded. They are discarded here and not when they are
    /// queued, because the peer may have been rolled back in between.
    pub fn pop(&self, wire: WireVersion) -> Option<Frame> {
        loop {
            let Queued { at, frame, needs } = self.queue.lock().pop()?;
            self.meter.leave(frame.bytes.len(), at.elapsed());
            if needs <= wire {
                return Some(frame);
            }
        }
    }

    /// Drops all frames, because the peer is unreachable.
    pub fn clear(&self) {
        self.meter
            .discard(std::mem::take(&mut *self.queue.lock()).bytes);
    }

    /// Waits until a frame has been pushed since the last call.
    pub async fn filled(&self) {
        self.filled.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIRE: WireVersion = WireVersion::OLDEST;

    #[tokio::test]
    async fn a_frame_is_not_sent_to_a_peer_that_could_not_decode_it() {
        let outbox = Outbox::default();
        let next = WireVersion(WIRE.0 + 1);
        for (wire, first) in [(WIRE, "old"), (next, "new")] {
            outbox.push(Bytes::from("new"), next);
            outbox.push(Bytes::from("old"), WIRE);
            assert_eq!(outbox.pop(wire).unwrap().bytes, first);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_takes_nothing_costs_a_bounded_number_of_bytes_and_seconds() {
        let outbox = Outbox::default();
        let large = Bytes::from(vec![0; Message::MAX_SIZE]);
        outbox.push(Bytes::from("oldest"), WIRE);
        (0..10).for_each(|_| outbox.push(large.clone(), WIRE));
        assert_eq!(outbox.queue.lock().frames.len(), 4);

        tokio::time::advance(2 * PEER_OUTBOX_AGE).await;
        outbox.push(Bytes::from("newest"), WIRE);
        assert_eq!(outbox.pop(WIRE).unwrap().bytes, "newest");
        assert!(outbox.pop(WIRE).is_none());
        assert_eq!(outbox.meter.status().items, 0);
        assert_eq!(
            outbox.meter.dropped() as usize,
            "oldest".len() + 10 * Message::MAX_SIZE
        );
    }
}
