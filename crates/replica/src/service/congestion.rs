//! When a door should take fewer small writes than it has room for.
//!
//! A door's queue is long so as to ride out a fail-over. But if it stays full while the primary is answering,
//! everyone waits seconds, gives up and sends again, and the copies crowd out the work. What tells the two
//! apart is that a fail-over's backlog drains: only under overload is every answer late, for a long time.

use std::time::Duration;

use mendlog_base::Instant;

use crate::context::Context;

/// How much of its queue a congested door uses. At the usual size that is some 5,000 single transfers.
const SHARE: usize = 32;

#[derive(Default)]
pub(super) struct Congestion {
    late_since: Option<Instant>,
    until: Instant,
}

impl Congestion {
    pub fn on_answered(&mut self, cx: &Context, waited: Duration) {
        let timeout = cx.tuning.timeout;
        if waited <= timeout {
            self.late_since = None;
        } else if cx.now - *self.late_since.get_or_insert(cx.now) > timeout * 3 {
            self.prolong(cx);
        }
    }

    /// Whether to refuse a write, with so much weight waiting. It lasts for as long as there is cause to.
    pub fn sheds(&mut self, cx: &Context, waiting: usize) -> bool {
        let sheds = cx.now < self.until && waiting > cx.tuning.queue_bytes / SHARE;
        if sheds {
            self.prolong(cx);
        }
        sheds
    }

    fn prolong(&mut self, cx: &Context) {
        self.until = cx.now + cx.tuning.timeout * 3;
    }
}
