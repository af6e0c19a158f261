//! The queue of encoded frames that are waiting to be written to one peer connection.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_replica::WireVersion;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::config::{PEER_OUTBOX_AGE, PEER_OUTBOX_BYTES};
use crate::metrics::QueueMeter;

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
    frame: Bytes,
    /// The first wire version in which the frame can be decoded.
    needs: WireVersion,
}

impl Queue {
    fn pop(&mut self) -> Option<Queued> {
        let queued = self.frames.pop_front()?;
        self.bytes -= queued.frame.len();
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
    pub fn push(&self, frame: Bytes, needs: WireVersion) {
        let mut queue = self.queue.lock();
        let now = Instant::now();
        queue.bytes += frame.len();
        self.meter.enter(frame.len());
        queue.frames.push_back(Queued {
            at: now,
            frame,
            needs,
        });
        while queue.bytes > PEER_OUTBOX_BYTES || now - queue.frames[0].at > PEER_OUTBOX_AGE {
            self.meter
                .discard(queue.pop().map_or(0, |it| it.frame.len()));
        }
        self.filled.notify_one();
    }

    /// Removes the oldest frame, for sending on a connection that has negotiated `wire`. Frames
    /// that need a newer version are discarded. They are discarded here and not when they are
    /// queued, because the peer may have been rolled back in between.
    pub fn pop(&self, wire: WireVersion) -> Option<Bytes> {
        loop {
            let Queued { at, frame, needs } = self.queue.lock().pop()?;
            self.meter.leave(frame.len(), at.elapsed());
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
    use mendlog_replica::Message;

    use super::*;

    const WIRE: WireVersion = WireVersion::OLDEST;

    #[tokio::test]
    async fn a_frame_is_not_sent_to_a_peer_that_could_not_decode_it() {
        let outbox = Outbox::default();
        let next = WireVersion(WIRE.0 + 1);
        for (wire, first) in [(WIRE, "old"), (next, "new")] {
            outbox.push("new".into(), next);
            outbox.push("old".into(), WIRE);
            assert_eq!(outbox.pop(wire).unwrap(), first);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_takes_nothing_costs_a_bounded_number_of_bytes_and_seconds() {
        let outbox = Outbox::default();
        let large = Bytes::from(vec![0; Message::MAX_SIZE]);
        outbox.push("oldest".into(), WIRE);
        (0..10).for_each(|_| outbox.push(large.clone(), WIRE));
        assert_eq!(outbox.queue.lock().frames.len(), 4);

        tokio::time::advance(2 * PEER_OUTBOX_AGE).await;
        outbox.push("newest".into(), WIRE);
        assert_eq!(outbox.pop(WIRE).unwrap(), "newest");
        assert_eq!(outbox.pop(WIRE), None);
        assert_eq!(outbox.meter.status().items, 0);
        assert_eq!(
            outbox.meter.dropped() as usize,
            "oldest".len() + 10 * Message::MAX_SIZE
        );
    }
}
