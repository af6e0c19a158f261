//! Shares the [recheck](crate::archive::removal) of an epoch among the replicas.
//!
//! They all prune an epoch at about the same time, and six downloads of the same bytes show no more
//! than one. So they take turns. A replica whose peer has just downloaded the epoch only checks
//! that it sees every object listed. If it hears of no such download, it makes its own.
//!
//! The peer may have read a copy of the bucket, which has the same ID. So each download leaves a new
//! object behind, and counts only for the replicas that find it.

use std::collections::BTreeMap;

use mendlog_base::Instant;
use mendlog_replica_api::config::RECHECK_SHARED_FOR;
use mendlog_replica_api::context::Context;
use mendlog_state::Epoch;

use super::Target;
use crate::archive::draw;
use crate::archive::news::{self, BucketNews};
use crate::archive::task::{Goal, Work};

/// What this replica knows of the rechecks of one bucket. Each epoch is given by its number.
#[derive(Default)]
pub(super) struct Rechecks {
    /// This replica's place in the order of turns, or `None` if the peers' news may be of another
    /// bucket with the same ID.
    pub rank: Option<u32>,
    /// The epoch that this replica wants rechecked, and since when.
    wanted: Option<(u32, Instant)>,
    /// Whether this replica's recheck is a download, whose end it has yet to announce.
    is_downloading: bool,
    /// The number of the twin object that this download leaves, if any.
    twin: Option<u64>,
    announce_at: Instant,
    /// Until when a peer counts as downloading each epoch.
    under_way: BTreeMap<u32, Instant>,
    /// Until when a peer's finished download of each epoch counts, and its twin object's number.
    finished: BTreeMap<u32, (Instant, u64)>,
}

impl Rechecks {
    /// Handles a peer's news that it is downloading an epoch, or has finished.
    pub fn on_download(&mut self, cx: &Context, epoch: u32, is_finished: bool) {
        if is_finished {
            self.under_way.remove(&epoch);
        } else {
            self.under_way
                .insert(epoch, cx.now + cx.tuning.pass_takeover());
        }
    }

    /// Handles a peer's news that it has found an epoch whole.
    pub fn on_whole(&mut self, cx: &Context, epoch: u32, twin: u64) {
        self.finished
            .insert(epoch, (cx.now + RECHECK_SHARED_FOR, twin));
    }

    /// The first and last steps of a recheck of `epoch` that began now, or `None` if it is a peer's turn.
    fn steps(&mut self, cx: &Context, epoch: Epoch, nth: usize) -> Option<[Work; 2]> {
        let (number, since) = *self.wanted.get_or_insert((epoch.number, cx.now));
        // A rehearsal must write nothing.
        let is_rehearsal = cx.founding.is_some_and(|it| it.is_rehearsal());
        let Some(rank) = self.rank.filter(|_| !is_rehearsal) else {
            return Some([Work::ListEpoch(epoch), Work::Identify]);
        };
        if let Some(&(_, twin)) = self.finished.get(&number) {
            return Some([
                Work::ListObjects {
                    epoch,
                    twin: Some(twin),
                },
                Work::Identify,
            ]);
        }
        let is_due = cx.now >= since + cx.tuning.gossip_period() * rank;
        (is_due && !self.under_way.contains_key(&number))
            .then(|| [Work::ListEpoch(epoch), Work::LeaveTwin(draw(cx, nth))])
    }
}

impl Target {
    /// Rechecks the epoch that is to be removed next, if any, and returns whether that is done.
    /// `is_verified` says whether every bucket is healthy and has that epoch verified. If not, no
    /// recheck begins, and a finished one is forgotten, since it would be old when it was used.
    pub fn recheck(&mut self, cx: &mut Context, epoch: Option<&Epoch>, is_verified: bool) -> bool {
        let number = epoch.map(|it| it.number);
        let state = &mut self.rechecks;
        state
            .wanted
            .take_if(|it| Some(it.0) != number || !is_verified);
        state.under_way.retain(|_, until| cx.now < *until);
        state.finished.retain(|_, (until, _)| cx.now < *until);

        let is_finished = self.passes.keep_recheck(number, is_verified);
        if let Some(&epoch) = epoch.filter(|_| is_verified && !is_finished)
            && let Some(steps) = state.steps(cx, epoch, self.nth)
        {
            let is_download = matches!(steps[0], Work::ListEpoch(_));
            let twin = match steps[1] {
                Work::LeaveTwin(twin) => Some(twin),
                _ => None,
            };
            if self.passes.begin_recheck(cx, epoch, steps) {
                state.twin = twin;
                state.is_downloading = is_download;
                state.announce_at = cx.now;
            }
        }
        let is_working = self.passes.working_on(cx.now, Goal::Recheck).is_some();
        if let Some((id, epoch)) = self.id.zip(number)
            && state.is_downloading
            && (is_finished || is_working && cx.now >= state.announce_at)
        {
            state.is_downloading = !is_finished;
            state.announce_at = cx.now + cx.tuning.gossip_period() * 2;
            if let Some(twin) = state.twin.filter(|_| is_finished) {
                news::tell(cx, id, BucketNews::Whole { epoch, twin });
            }
            let news = BucketNews::Recheck { epoch, is_finished };
            news::tell(cx, id, news);
        }
        is_finished
    }
}
