//! Watches for history that a bucket has lost since it was verified, as to an expiry rule.
//!
//! The scrub downloads everything, so it needs months for a large archive. A *survey* only lists the
//! objects of one epoch. Each replica surveys one epoch after another at a slow pace, and has any
//! epoch that looks incomplete *mended* by a pass. A bucket that has lost one object has probably
//! lost more. So it then counts as incomplete, and the surveys run without a pause, until every
//! epoch in a row has been found whole. That is a *sweep*.

use std::collections::BTreeSet;

use mendlog_archive::Outage;
use mendlog_base::Instant;
use mendlog_replica_api::config::{
    BUCKET_PROBE_PERIOD, IDLE_SURVEY_ROUND, SURVEY_REST_PER_LISTING,
};
use mendlog_replica_api::context::Context;
use mendlog_store::Address;

use super::draw;
use super::task::{EpochContents, Tools};

/// How far each replica's cursor moves at a step. Each is a prime above any count of epochs, so the
/// cursor visits every epoch once in a round. They differ so that the replicas share the mending,
/// instead of following one another.
const STRIDES: [u64; 6] = [
    4_294_967_311,
    4_294_967_357,
    4_294_967_371,
    4_294_967_377,
    4_294_967_387,
    4_294_967_389,
];

/// One replica's surveys of one bucket.
#[derive(Default)]
pub(super) struct Inventory {
    /// The epoch that the rounds reached last, or `None` until a random start has been chosen.
    cursor: Option<u64>,
    sweep: Option<Sweep>,
    /// An epoch to survey out of turn.
    urgent: Option<u32>,
    state: State,
    /// `None` until the first survey has been scheduled.
    due_at: Option<Instant>,
    /// When the last survey ended, if it left nothing in doubt.
    rested_at: Option<Instant>,
    /// The epochs with blocks that no bucket has and that were given up. Mending them is futile.
    given_up: BTreeSet<u32>,
}

#[derive(Clone, Copy)]
struct Sweep {
    /// How many epochs it covers. Later ones have been read back since it began.
    epochs: u32,
    /// How many of them have yet to be surveyed.
    left: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Surveying(u32),
    Mending(u32),
}

impl Inventory {
    /// Begins a sweep of the first `epochs` epochs, or begins it again.
    pub fn begin_sweep(&mut self, epochs: u32) {
        self.sweep = (epochs > 0).then_some(Sweep {
            epochs,
            left: epochs,
        });
        self.due_at = Some(Instant(0));
    }

    /// Whether a sweep is under way.
    pub fn is_sweeping(&self) -> bool {
        self.sweep.is_some()
    }

    /// Has this epoch surveyed next, and at once.
    pub fn suspect(&mut self, epoch: u32) {
        self.urgent.get_or_insert(epoch);
        self.due_at = Some(Instant(0));
    }

    /// The epoch that is to be mended, if any.
    pub fn to_mend(&self) -> Option<u32> {
        match self.state {
            State::Mending(epoch) => Some(epoch),
            _ => None,
        }
    }

    /// The epoch to survey now, of the first `verified`, if a survey is due. While the ledger `is_idle`,
    /// a small archive is not listed again and again.
    pub fn next(&mut self, cx: &Context, verified: u32, is_idle: bool) -> Option<u32> {
        let due_at = *self
            .due_at
            .get_or_insert(cx.now + cx.tuning.first_survey_delay);
        if self.state != State::Idle || cx.now < due_at || verified == 0 {
            return None;
        }
        let is_routine = self.sweep.is_none() && self.urgent.is_none();
        let has_rested =
            (self.rested_at).is_none_or(|at| cx.now - at >= IDLE_SURVEY_ROUND / verified);
        if is_idle && is_routine && !has_rested {
            return None;
        }
        let epoch = match self.urgent.take().filter(|&it| it < verified) {
            Some(epoch) => epoch,
            None => self.advance(cx, verified)?,
        };
        self.state = State::Surveying(epoch);
        Some(epoch)
    }

    fn advance(&mut self, cx: &Context, verified: u32) -> Option<u32> {
        self.sweep.take_if(|it| it.left == 0);
        let mut epochs = verified;
        if let Some(sweep) = &mut self.sweep {
            epochs = Some(sweep.epochs).filter(|&it| it <= verified)?;
            sweep.left -= 1;
        }
        let last = self
            .cursor
            .unwrap_or_else(|| draw(cx, 0) % u64::from(epochs));
        let next = (last + STRIDES[cx.me.index() % STRIDES.len()]) % u64::from(epochs);
        self.cursor = Some(next);
        Some(next as u32)
    }

    /// Handles the result of a survey.
    pub fn on_surveyed(&mut self, now: Instant, epoch: u32, result: Result<Surveyed, Outage>) {
        if self.state != State::Surveying(epoch) {
            return;
        }
        self.state = State::Idle;
        let Ok(surveyed) = result else {
            self.urgent = Some(epoch);
            self.due_at = Some(now + BUCKET_PROBE_PERIOD);
            return;
        };
        if self.sweep.is_none() && self.urgent.is_none() {
            self.rested_at = Some(now);
            self.due_at = Some(now + SURVEY_REST_PER_LISTING * surveyed.listings);
        }
        if !surveyed.is_whole && !self.given_up.contains(&epoch) {
            self.state = State::Mending(epoch);
        } else if !surveyed.has_first_block && !self.given_up.contains(&0) {
            self.state = State::Mending(0);
        }
    }

    /// Handles the end of the pass that mended an epoch.
    pub fn on_mended(&mut self, has_given_up: bool) {
        self.given_up
            .extend(self.to_mend().filter(|_| has_given_up));
        self.state = State::Idle;
    }
}

/// What a survey found.
pub(super) struct Surveyed {
    is_whole: bool,
    /// Every survey looks for the log's first block too, since an expiry rule takes that first.
    has_first_block: bool,
    listings: u32,
}

/// Lists the objects of an epoch. This blocks until the bucket answers or its calls time out.
pub(super) fn survey(contents: EpochContents, tools: &Tools) -> Result<Surveyed, Outage> {
    let first = tools.archive.list_stock(&[(Address::Log(0), 1)])?;
    let stock = contents.list(tools)?;
    // A bucket that has been emptied or unmounted is left to the probes.
    tools.archive.expect_bucket(tools.id)?;
    Ok(Surveyed {
        is_whole: stock.is_complete,
        has_first_block: first.is_complete,
        listings: first.calls + stock.calls,
    })
}
