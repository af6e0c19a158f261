//! Silences that turned out to mean nothing, and the slack that they call for in the timeout.
//!
//! When every machine or link stalls now and then, the next primary is no better than the last, and
//! replacing it only adds to the work. A minority that stalls gets no slack, and is replaced as ever.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId};

use crate::Tuning;
use crate::context::Context;

/// For how many timeouts a silence is remembered.
const MEMORY: u32 = 256;
/// So many make a habit. If each replica fails in turn, every link falls silent twice: once at either end.
const HABIT: usize = 4;

/// For each peer, its recent silences: when each ended, and how long it was.
#[derive(Default)]
pub(crate) struct Hiccups([Vec<(Instant, Duration)>; ReplicaId::LIMIT as usize]);

impl Tuning {
    /// A silence this long is no hiccup.
    pub(crate) fn outage(&self) -> Duration {
        self.timeout * 16
    }

    pub(crate) fn most_slack(&self) -> Duration {
        self.timeout * 7
    }
}

impl Hiccups {
    /// A peer has spoken after this long, with no break in its connection.
    pub fn note(&mut self, cx: &Context, peer: ReplicaId, silence: Duration) {
        // One that has nothing else to say is heard only when it gossips.
        if (cx.tuning.gossip_period() + cx.tuning.timeout / 2..cx.tuning.outage()).contains(&silence) {
            self.0[peer.index()].push((cx.now, silence));
        }
    }

    pub fn forget_old(&mut self, cx: &Context) {
        for recent in &mut self.0 {
            recent.retain(|&(ended, _)| cx.now - ended < cx.tuning.timeout * MEMORY);
        }
    }

    /// Enough for twice the silence that has lately, again and again, kept us from hearing a majority.
    pub fn wanted_slack(&self, cx: &Context) -> Duration {
        let of_each =
            self.0.iter().map(|recent| nth_longest(HABIT, recent.iter().map(|&(_, silence)| silence)));
        (nth_longest(cx.quorums.witnesses(), of_each) * 2).saturating_sub(cx.tuning.timeout)
    }
}

/// Counts from one, and gives zero if there are too few.
pub(crate) fn nth_longest(nth: usize, spans: impl Iterator<Item = Duration>) -> Duration {
    let mut spans: Vec<_> = spans.collect();
    spans.sort_unstable();
    spans.into_iter().nth_back(nth - 1).unwrap_or_default()
}
