//! The queue of encoded frames that are waiting to be written to one peer connection.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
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
    frames: VecDeque<(Instant, Bytes)>,
    bytes: usize,
}

impl Queue {
    fn pop(&mut self) -> Option<(Instant, Bytes)> {
        let (since, frame) = self.frames.pop_front()?;
        self.bytes -= frame.len();
        Some((since, frame))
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

    /// Adds a frame, and drops the oldest frames until the queue is within its limits on bytes and
    /// on age.
    pub fn push(&self, frame: Bytes) {
        let mut queue = self.queue.lock();
        let now = Instant::now();
        queue.bytes += frame.len();
        self.meter.enter(frame.len());
        queue.frames.push_back((now, frame));
        while queue.bytes > PEER_OUTBOX_BYTES || now - queue.frames[0].0 > PEER_OUTBOX_AGE {
            self.meter
                .discard(queue.pop().map_or(0, |(_, frame)| frame.len()));
        }
        self.filled.notify_one();
    }

    /// Removes the oldest frame, for sending.
    pub fn pop(&self) -> Option<Bytes> {
        let (since, frame) = self.queue.lock().pop()?;
        self.meter.leave(frame.len(), since.elapsed());
        Some(frame)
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

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_takes_nothing_costs_a_bounded_number_of_bytes_and_seconds() {
        let outbox = Outbox::default();
        let large = Bytes::from(vec![0; Message::MAX_SIZE]);
        outbox.push("oldest".into());
        (0..10).for_each(|_| outbox.push(large.clone()));
        assert_eq!(outbox.queue.lock().frames.len(), 4);

        tokio::time::advance(2 * PEER_OUTBOX_AGE).await;
        outbox.push("newest".into());
        assert_eq!(outbox.pop().unwrap(), "newest");
        assert_eq!(outbox.pop(), None);
        assert_eq!(outbox.meter.status().items, 0);
        assert_eq!(
            outbox.meter.dropped() as usize,
            "oldest".len() + 10 * Message::MAX_SIZE
        );
    }
}
