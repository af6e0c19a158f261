//! Shares the [recheck](crate::archive::removal) of an epoch among the replicas.
//!
//! They all prune an epoch at about the same time, and six downloads of the same bytes show no more
//! than one. So they take turns. A replica whose peer has just downloaded the epoch only checks
//! that it sees every object listed. If it hears of no such download, it makes its own.

use std::collections::BTreeMap;

use mendlog_base::Instant;
use mendlog_state::Epoch;

use super::Target;
use crate::archive::news::{self, BucketNews};
use crate::archive::task::{Goal, Work};
use crate::config::RECHECK_SHARED_FOR;
use crate::context::Context;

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
    announce_at: Instant,
    /// Until when a peer counts as downloading each epoch.
    under_way: BTreeMap<u32, Instant>,
    /// Until when a peer's finished download of each epoch counts.
    finished: BTreeMap<u32, Instant>,
}

impl Rechecks {
    /// Handles a peer's news that it is downloading an epoch, or has found it whole.
    pub fn on_news(&mut self, cx: &Context, epoch: u32, is_finished: bool) {
        if is_finished {
            self.finished.insert(epoch, cx.now + RECHECK_SHARED_FOR);
        } else {
            self.under_way
                .insert(epoch, cx.now + cx.tuning.pass_takeover());
        }
    }

    /// The step with which a recheck of `epoch` would begin now, or `None` if it is a peer's turn.
    fn first_step(&mut self, cx: &Context, epoch: Epoch) -> Option<Work> {
        let (number, since) = *self.wanted.get_or_insert((epoch.number, cx.now));
        let Some(rank) = self.rank else {
            return Some(Work::ListEpoch(epoch));
        };
        if self.finished.contains_key(&number) {
            return Some(Work::ListObjects(epoch));
        }
        let is_due = cx.now >= since + cx.tuning.gossip_period() * rank;
        (is_due && !self.under_way.contains_key(&number)).then_some(Work::ListEpoch(epoch))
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
        state.finished.retain(|_, until| cx.now < *until);

        let is_finished = self.passes.keep_recheck(number, is_verified);
        if let Some(&epoch) = epoch.filter(|_| is_verified && !is_finished)
            && let Some(work) = state.first_step(cx, epoch)
        {
            let is_download = matches!(work, Work::ListEpoch(_));
            if self.passes.begin_recheck(cx, epoch, work) {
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
            let news = BucketNews::Recheck { epoch, is_finished };
            news::tell(cx, id, news);
        }
        is_finished
    }
}
