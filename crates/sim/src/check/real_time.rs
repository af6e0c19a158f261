//! Checks the log's timestamps against the simulator's true time, which no replica can know.
//!
//! A hold can last its full timeout by the log's timestamps and still expire early in real time, if
//! the log's time stood still and then jumped. This checker detects such early expiries. The
//! guarantee requires a quorum of replicas whose clocks are right (four of six), so the checker
//! stops once too many clocks have been wrong at one time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_ledger::{BankStatus, Control, Operation, Outcome, RequestId, TransferKind};
use mendlog_state::Entry;

use super::model::{HoldName, deadline_of, hold_name};
use super::{Guarantee, ensure};
use crate::{Clock, Coverage, Mark, Setup, millis, seconds};

/// A clock whose error is greater than this counts as wrong.
const MAX_RIGHT_ERROR: Duration = millis(250);
/// How much too early a hold may expire in real time. The check adds to this twice the largest
/// error of any clock that is within [`MAX_RIGHT_ERROR`] of real time.
const TOLERANCE: Duration = millis(50);
/// How far an entry's timestamp may be ahead of the real time at which the entry was committed. The
/// check adds to this the largest error of any clock that is within [`MAX_RIGHT_ERROR`].
const MAX_AHEAD: Duration = seconds(2);

/// Records when requests were really sent and committed, and which clocks have been wrong.
#[derive(Default)]
pub(crate) struct RealTimeChecker {
    /// The replicas that are running with a wrong clock, or recently were.
    pub(crate) wrong: ReplicaSet,
    /// When each replica last ran with a wrong clock.
    wrong_at: BTreeMap<ReplicaId, Duration>,
    /// The most clocks that have been wrong at one time.
    most_wrong: usize,
    /// The largest error seen on any clock that counts as right. A clock counts as right if its
    /// error is within [`MAX_RIGHT_ERROR`].
    error: Duration,
    first_sent: BTreeMap<RequestId, Duration>,
    /// When each commit position was first reached. Recording stops once too many clocks have been
    /// wrong.
    committed: BTreeMap<Position, Duration>,
}

impl RealTimeChecker {
    /// Whether few enough clocks have been wrong for the guarantee on expiry to apply.
    pub(crate) fn is_running(&self, setup: &Setup) -> bool {
        usize::from(setup.replicas) >= setup.quorum() + self.most_wrong
    }

    /// A clock that has been corrected still counts as wrong for this long, since its peers use their
    /// readings of it for sixteen timeouts.
    pub(crate) fn correction_delay(setup: &Setup) -> Duration {
        setup.tuning.timeout * 17
    }

    pub(crate) fn observe_clock(
        &mut self,
        setup: &Setup,
        replica: ReplicaId,
        clock: Clock,
        now: Duration,
    ) {
        let error = Duration::from_nanos(clock.skew.unsigned_abs());
        if error > MAX_RIGHT_ERROR {
            self.wrong_at.insert(replica, now);
        } else {
            self.error = self.error.max(error);
        }
        self.wrong_at
            .retain(|_, at| now - *at < Self::correction_delay(setup));
        self.wrong = self.wrong_at.keys().copied().collect();
        self.most_wrong = self.most_wrong.max(self.wrong.len());
    }

    pub(crate) fn observe_sent(&mut self, request: RequestId, now: Duration) {
        self.first_sent.entry(request).or_insert(now);
    }

    /// When a request was first sent, unless any clock has been wrong.
    pub(crate) fn sent_with_right_clocks(&self, request: RequestId) -> Option<Duration> {
        let sent = self.first_sent.get(&request).copied();
        sent.filter(|_| self.most_wrong == 0)
    }

    pub(crate) fn observe_commit(&mut self, setup: &Setup, position: Position, now: Duration) {
        if self.is_running(setup) {
            self.committed.entry(position).or_insert(now);
        }
    }

    /// Forgets the commits from position `lost` on. An offline recovery or a restore has discarded
    /// those entries, and their positions will be reused.
    pub(crate) fn forget_from(&mut self, lost: Position) {
        self.committed.split_off(&lost);
    }

    /// Checks that no entry's time is too far ahead of real time, that no hold expired early unless
    /// the operator released it, and that no firm hold's post was sent late.
    /// Entries that were committed after too many clocks had been
    /// wrong are not checked.
    pub(crate) fn check(&self, log: &[Entry], coverage: &mut Coverage) {
        let mut deadlines = BTreeMap::<HoldName, Duration>::new();
        let mut banks = BTreeMap::new();
        let mut firm = BTreeSet::new();
        for entry in log {
            let Some((_, &committed)) = self.committed.range(entry.position..).next() else {
                return;
            };
            let lead = entry.time - Clock::TRUE.wall(committed);
            ensure!(
                lead <= MAX_AHEAD + self.error,
                Guarantee::Ledger,
                "{entry:?} is {lead:?} ahead of real time"
            );

            let transfer = match entry.result {
                Some((Operation::Transfer(transfer), Outcome::Accepted)) => transfer,
                Some((Operation::Account(account), Outcome::Accepted)) => {
                    banks.insert(account.id, account.bank);
                    continue;
                }
                Some((
                    Operation::Control(Control::SetBankStatus {
                        bank,
                        status: BankStatus::Releasing,
                    }),
                    Outcome::Accepted,
                )) => {
                    let released = deadlines
                        .iter_mut()
                        .filter(|((_, debit, _), _)| banks[debit] == bank);
                    released.for_each(|(_, deadline)| *deadline = Duration::ZERO);
                    continue;
                }
                _ => continue,
            };
            match (transfer.kind, entry.request) {
                (TransferKind::Hold { .. }, _) if transfer.loaded => {
                    firm.remove(&hold_name(transfer));
                    let deadline = deadline_of(transfer, entry.time).expect("it has a date");
                    let deadline = deadline - Clock::TRUE.wall(Duration::ZERO);
                    deadlines.insert(hold_name(transfer), deadline);
                }
                (TransferKind::Hold { timeout_seconds }, Some(request)) => {
                    firm.remove(&hold_name(transfer));
                    deadlines.insert(
                        hold_name(transfer),
                        self.first_sent[&request] + seconds(timeout_seconds.into()),
                    );
                }
                (TransferKind::FirmHold { .. }, _) => {
                    let deadline = deadline_of(transfer, entry.time).expect("it has a date")
                        - Clock::TRUE.wall(Duration::ZERO);
                    deadlines.insert(hold_name(transfer), deadline);
                    firm.insert(hold_name(transfer));
                }
                (TransferKind::Post { .. }, Some(request))
                    if firm.contains(&hold_name(transfer)) && !transfer.loaded =>
                {
                    let late =
                        self.first_sent[&request].saturating_sub(deadlines[&hold_name(transfer)]);
                    ensure!(
                        late <= TOLERANCE + self.error * 2,
                        Guarantee::Ledger,
                        "entry {} posted a firm hold, although it was sent {late:?} after the deadline",
                        entry.position
                    );
                }
                (TransferKind::Expire { .. }, _) => {
                    let early = deadlines[&hold_name(transfer)].saturating_sub(committed);
                    ensure!(
                        early <= TOLERANCE + self.error * 2,
                        Guarantee::Ledger,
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
