//! The log's times against real time, which no replica can know.
//!
//! A hold can be right by the times in the log and still be cut short, if those stood still and
//! then leapt. This holds the cluster to what it promises for as long as only a minority of the
//! clocks have ever been wrong.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_ledger::{Operation, Outcome, RequestId, TransferKind};
use mendlog_state::Entry;

use super::model::hold_name;
use super::{Promise, ensure};
use crate::{Clock, Coverage, Mark, Setup, millis, seconds};

/// A clock that is further out than this is wrong.
const RIGHT: Duration = millis(250);
/// A hold may be early by this, and by as much as right clocks differ.
const TOLERANCE: Duration = millis(50);
/// How far the log's time may be ahead of a right clock.
const LEAD: Duration = seconds(2);

#[derive(Default)]
pub(crate) struct Stopwatch {
    /// The clocks that a replica has ever run by while they were wrong.
    pub(crate) wrong: ReplicaSet,
    /// The most by which any other has been out.
    error: Duration,
    first_sent: BTreeMap<RequestId, Duration>,
    /// When the log was first committed so far. It stops once too many clocks have been wrong.
    committed: BTreeMap<Position, Duration>,
}

impl Stopwatch {
    /// Whether there are still few enough wrong clocks for anything to be promised.
    pub(crate) fn is_running(&self, setup: &Setup) -> bool {
        setup.everyone().minus(self.wrong).len() >= setup.quorum()
    }

    pub(crate) fn observe_clock(&mut self, replica: ReplicaId, clock: Clock) {
        match Duration::from_nanos(clock.skew.unsigned_abs()) {
            error if error > RIGHT => self.wrong.insert(replica),
            error => self.error = self.error.max(error),
        }
    }

    pub(crate) fn observe_sent(&mut self, request: RequestId, now: Duration) {
        self.first_sent.entry(request).or_insert(now);
    }

    pub(crate) fn observe_commit(&mut self, setup: &Setup, position: Position, now: Duration) {
        if self.is_running(setup) {
            self.committed.entry(position).or_insert(now);
        }
    }

    /// An operator has given up the entries from this position on, and the positions will be used
    /// again.
    pub(crate) fn forget_from(&mut self, lost: Position) {
        self.committed.split_off(&lost);
    }

    pub(crate) fn check(&self, log: &[Entry], coverage: &mut Coverage) {
        let mut deadlines = BTreeMap::new();
        for entry in log {
            let Some((_, &committed)) = self.committed.range(entry.position..).next() else {
                return;
            };
            let lead = entry.time - Clock::TRUE.wall(committed);
            ensure!(
                lead <= LEAD + self.error,
                Promise::Ledger,
                "{entry:?} is {lead:?} ahead of real time"
            );

            let Some((Operation::Transfer(transfer), Outcome::Accepted)) = entry.result else {
                continue;
            };
            match (transfer.kind, entry.request) {
                (TransferKind::Hold { timeout_seconds }, Some(request)) => {
                    deadlines.insert(
                        hold_name(transfer),
                        self.first_sent[&request] + seconds(timeout_seconds.into()),
                    );
                }
                (TransferKind::Expire { .. }, _) => {
                    let early = deadlines[&hold_name(transfer)].saturating_sub(committed);
                    ensure!(
                        early <= TOLERANCE + self.error * 2,
                        Promise::Ledger,
                        "entry {} expired a hold {early:?} early in real time",
                        entry.position
                    );
                    coverage.reach(Mark::ExpiryTimed);
                }
                _ => {}
            }
        }
    }
}
