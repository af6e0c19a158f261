//! The replies that wait for one `StreamTransfers` call to take them.
//!
//! A channel would allocate and walk through 4 KiB for each call. This queue usually holds one
//! reply, in memory that the last one has left in the processor's cache.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

/// How many items an empty queue keeps capacity for.
const USUAL_ITEMS: usize = 32;

/// An unbounded queue with one consumer.
pub struct AnswerQueue<T>(Mutex<State<T>>);

struct State<T> {
    items: VecDeque<T>,
    consumer: Waker,
}

impl<T> Default for AnswerQueue<T> {
    fn default() -> Self {
        Self(Mutex::new(State {
            items: VecDeque::new(),
            consumer: Waker::noop().clone(),
        }))
    }
}

impl<T> AnswerQueue<T> {
    /// Adds an item, and wakes the consumer if it may be waiting.
    pub fn push(&self, item: T) {
        let mut state = self.0.lock();
        state.items.push_back(item);
        if state.items.len() == 1 {
            state.consumer.wake_by_ref();
        }
    }

    /// Takes the oldest item.
    pub fn poll_pop(&self, context: &Context) -> Poll<T> {
        let mut state = self.0.lock();
        if let Some(item) = state.items.pop_front() {
            return Poll::Ready(item);
        }
        // This moves the next item back to the start of the buffer.
        state.items.clear();
        state.items.shrink_to(USUAL_ITEMS);
        state.consumer.clone_from(context.waker());
        Poll::Pending
    }
}
