//! Silences that turned out to mean nothing, and the timeout that they call for.
//!
//! When every machine or link stalls now and then, the next primary is no better than the last, and
//! replacing it only adds to the work. One that stalls alone changes no timeout but its own, and is replaced.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId};

use crate::Tuning;

/// These are in timeouts, as tuned. A longer silence than this is an outage, which no timeout should sit out.
const OUTAGE: u32 = 16;
const LONGEST_TIMEOUT: u32 = 8;
const MEMORY: u32 = 256;

/// For each peer, its recent silences: when each ended, and how long it was.
#[derive(Default)]
pub(crate) struct Hiccups([VecDeque<(Instant, Duration)>; ReplicaId::LIMIT as usize]);

impl Hiccups {
    /// A peer has spoken after this long, with no break in its connection.
    pub fn note(&mut self, tuning: &Tuning, now: Instant, peer: ReplicaId, silence: Duration) {
        // One that has nothing else to say is heard only when it gossips.
        if (tuning.gossip_period() + tuning.timeout / 2..tuning.timeout * OUTAGE).contains(&silence) {
            self.0[peer.index()].push_back((now, silence));
        }
    }

    /// Twice the silence that `enough` peers have each fallen into more than once lately.
    pub fn timeout(&mut self, tuning: &Tuning, now: Instant, enough: usize) -> Duration {
        let usual = self.0.iter_mut().map(|recent| {
            recent.retain(|&(ended, _)| now - ended < tuning.timeout * MEMORY);
            nth_longest(2, recent.iter().map(|&(_, silence)| silence))
        });
        (nth_longest(enough, usual) * 2).clamp(tuning.timeout, tuning.timeout * LONGEST_TIMEOUT)
    }
}

/// Counts from one, and gives zero if there are too few.
fn nth_longest(nth: usize, spans: impl Iterator<Item = Duration>) -> Duration {
    let mut spans: Vec<_> = spans.collect();
    spans.sort_unstable();
    spans.into_iter().nth_back(nth - 1).unwrap_or_default()
}
