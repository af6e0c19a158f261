//! How much a primary may have on its way to the backups.
//!
//! Heartbeats and acks share their links with batches. If large batches were sealed as fast as they came,
//! they would queue on a full link until the replicas took one another for dead. So no more is left
//! uncommitted than has lately been committed in half a timeout, and the rest waits at the desk, where it
//! can be overtaken by small requests, or refused.

use mendlog_base::Instant;

use crate::context::Context;

/// So many parts make a window, and one may always be uncommitted, so that the allowance can grow.
const PARTS: u64 = 8;

#[derive(Default)]
pub(super) struct Pace {
    /// When the present period began, and how many blocks were committed then.
    period: Option<(Instant, u64)>,
    /// The blocks committed in the period before.
    before: u64,
}

impl Pace {
    /// Whether another large batch may be sealed, given how many blocks are sealed and committed.
    pub fn has_room(&mut self, cx: &Context, sealed: u64, committed: u64) -> bool {
        let (began, then) = self.period.get_or_insert((cx.now, committed));
        let periods = (cx.now - *began).div_duration_f64(cx.tuning.timeout / 2);
        if periods >= 1.0 {
            self.before = ((committed - *then) as f64 / periods) as u64;
            *began = cx.now;
            *then = committed;
        }
        sealed - committed < self.before.max(committed - *then).max(cx.tuning.window_blocks.div_ceil(PARTS))
    }
}
