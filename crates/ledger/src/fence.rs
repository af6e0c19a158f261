//! Keeps an invoice from being paid twice when a restore has given up a transfer's failure.
//!
//! A refusal is final, so its sender may have paid under a new ID since. If no source has the refusal,
//! the restored ledger cannot tell that transfer from one that was accepted and lost, or that never
//! arrived. Only the sender can. So the fence makes two tests of a transfer that may be older than the restore:
//!
//! - **Its request must name the new incarnation,** which nothing that was queued before the restore can do.
//! - From level 7, **it waits until the operator and the debited bank are marked** as
//!   [reconciled](Limit::Reconciled), which each does once it has cancelled its failures. Either may have
//!   been told of the failure, while the other holds an unanswered copy. A post of an old hold waits too,
//!   since the hold's void or expiry may be lost.
//!
//! After an unproven tail or an undo, a failure may already stand as paid. Its replacement may be new, so
//! every transfer then waits for the marks. `ledger/waiting.rs` has the parts that need accounts and holds.
//!
//! A fenced request is not logged, and so uses no ID. But the replica lets it through if the ledger is sure to
//! refuse its old transfers as repeats.

use std::time::Duration;

use mendlog_base::{Position, Timestamp};

use crate::date_leads::TOLERATED_LEAD;
use crate::{
    BankId, Caller, Limit, Limits, MAX_DATE_LEAD, Request, Restores, Step, Transfer, TransferKind,
};

/// How much of its time a version 7 ID leaves out.
const ID_DATE_GRAIN: Duration = Duration::from_millis(1);

/// Whether a request may be logged on a ledger with this history of restores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// It may.
    Free,
    /// It has transfers, and the ledger is closed.
    Closed,
    /// It may have been made before a restore, and has not named the incarnation.
    Fenced,
}

impl Restores {
    /// Decides whether `request` may be logged at about the time `now`. `named` is the incarnation
    /// that it names, if any.
    pub fn passage(
        &self,
        request: &Request,
        named: Option<u64>,
        limits: &Limits,
        now: Timestamp,
    ) -> Passage {
        let is_free = match named {
            Some(named) => self.has_lost_nothing_since(named),
            // A restore ends every proposal, so two operators have seen this one since.
            None if request.step() != Step::Alone => return Passage::Free,
            None => self.old_transfers(request, limits, now).next().is_none(),
        };
        if self.closed && request.has_transfers() {
            Passage::Closed
        } else if is_free {
            Passage::Free
        } else {
            Passage::Fenced
        }
    }

    /// When the ledger was opened after the last restore that may have given anything up.
    pub fn fenced_until(&self) -> Option<Timestamp> {
        self.fence?.opened_at
    }

    /// Those of a request's transfers that can have been refused before the fence was raised.
    pub fn old_transfers(
        &self,
        request: &Request,
        limits: &Limits,
        now: Timestamp,
    ) -> impl Iterator<Item = Transfer> {
        let fence = self.fence.map(|it| it.restored_at);
        let is_marked = fence.is_some_and(|it| self.is_marked(request.id().caller, limits, it));
        let operations = self.fence.into_iter().flat_map(|_| request.operations());
        let transfers = operations.filter_map(|it| it.as_transfer().copied());
        transfers.filter(move |it| !self.is_new(it, now).unwrap_or(is_marked))
    }

    /// Whether some of a request might have to wait for marks. If so, only the ledger can tell.
    pub fn may_wait(&self, request: &Request, limits: &Limits, now: Timestamp) -> bool {
        if self.waits.is_none() || request.step() == Step::Proposes {
            return false;
        }
        let bank = bank_of(request.id().caller);
        let mut since = None;
        for transfer in request
            .operations()
            .filter_map(|it| it.as_transfer().copied())
        {
            let needed = self.needs_marks_since(&transfer, bank, now);
            if needed.is_some() && transfer.kind.closes().is_some() {
                return true;
            }
            since = since.max(needed);
        }
        since.is_some_and(|since| bank.is_none_or(|it| self.awaited(it, limits, since).is_some()))
    }

    /// The restore since which the operator and the debited `bank` must have been marked, if they must.
    /// A post needs that only if its hold is old. Without `bank`, the answer is the strictest for any bank.
    pub(crate) fn needs_marks_since(
        &self,
        transfer: &Transfer,
        bank: Option<BankId>,
        now: Timestamp,
    ) -> Option<Position> {
        let (waits, fence) = self.waits.zip(self.fence)?;
        let opened_at = fence.opened_at.unwrap_or_default();
        let latest_old_date = || match bank {
            Some(bank) => self.leads.latest_date(bank, opened_at),
            None => self.leads.latest_of_any(opened_at),
        };
        // The ledger runs a version 7 ID that is further ahead than it allows as an undated one.
        let is_trusted =
            |date| date + ID_DATE_GRAIN > latest_old_date() && date <= now + MAX_DATE_LEAD;
        let is_new = || {
            self.is_new(transfer, now) == Some(true) && transfer.name_date().is_some_and(is_trusted)
        };
        match transfer.kind {
            TransferKind::Void { .. } | TransferKind::Expire { .. } | TransferKind::Note => None,
            TransferKind::Post { .. } => waits.old_holds_until.map(|_| fence.restored_at),
            _ if is_new() => waits.doubted_at,
            _ => Some(fence.restored_at),
        }
    }

    /// Which of `bank` and the operator has not been marked since the restore at `since`, if either.
    pub(crate) fn awaited(&self, bank: BankId, limits: &Limits, since: Position) -> Option<Caller> {
        let mut senders = [Caller::Bank(bank), Caller::Operator].into_iter();
        senders.find(|&it| !self.is_marked(it, limits, since))
    }

    /// Whether `sender` has been marked since the restore at `since`.
    pub(crate) fn is_marked(&self, sender: Caller, limits: &Limits, since: Position) -> bool {
        let mark = limits.setting(bank_of(sender), Limit::Reconciled);
        mark.is_some_and(|it| self.began_since(it, since))
    }

    /// The last position that stands for a sender whose mark is `mark`, whichever incarnation it asks about.
    /// It is `None` if the sender has been marked since every recent restore.
    ///
    /// A sender that takes its feed's incarnation for that of its answers would otherwise never learn that
    /// a payment was lost.
    pub fn last_kept_unreconciled(&self, mark: Option<u64>, now: Timestamp) -> Option<Position> {
        let fences = self.earlier_fences.iter().chain(&self.fence);
        let recent = fences.filter(|it| it.is_recent(now));
        let mut restores = recent.map(|it| it.restored_at);
        let first = restores.find(|&at| !mark.is_some_and(|it| self.began_since(it, at)))?;
        let before = Position(first.0.saturating_sub(1));
        self.last_kept(self.incarnation_at(before), before)
    }

    /// Whether a transfer was made after the opening, or `None` if its name does not show that.
    fn is_new(&self, transfer: &Transfer, now: Timestamp) -> Option<bool> {
        let opened_at = self.fenced_until();
        let date = transfer.name_date()?;
        // The log's time may be ahead of the clocks, so such a date can be later than `now`.
        if opened_at.is_some_and(|it| date + ID_DATE_GRAIN <= it) {
            return Some(false);
        }
        // Any such date was too far ahead for the old ledger to run the transfer.
        let is_beyond_doubt = opened_at.is_some_and(|it| date > it + MAX_DATE_LEAD);
        // A date that is ahead of the clock may have been as far ahead when it was first sent.
        let is_telling = date <= now + TOLERATED_LEAD || is_beyond_doubt;
        is_telling.then_some(opened_at.is_some())
    }

    /// Whether `incarnation` is the present one, or only recoveries that gave nothing up have followed it.
    pub(crate) fn has_lost_nothing_since(&self, incarnation: u64) -> bool {
        incarnation == self.incarnation()
            || (self.fence).is_some_and(|fence| self.began_since(incarnation, fence.restored_at))
    }

    /// Whether this log's entry at `position`, or a later one, began `incarnation`.
    fn began_since(&self, incarnation: u64, position: Position) -> bool {
        let mut later = self
            .forks
            .iter()
            .rev()
            .take_while(|it| it.position >= position);
        later.any(|it| it.incarnation == incarnation)
    }
}

fn bank_of(sender: Caller) -> Option<BankId> {
    match sender {
        Caller::Bank(bank) => Some(bank),
        Caller::Operator => None,
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::Hash;

    use super::*;
    use crate::{
        AccountId, ClientId, CursorLimits, Operation, Reference, RequestId, Restored, SetLimit,
        TransferId,
    };

    const SECOND: u64 = 1_000_000_000;
    const OPENED: u64 = 1000;
    const NOW: u64 = 2000;
    const BANK: Option<BankId> = Some(BankId(1));

    /// Logs a plan. Unless it is complete, the operator opens the ledger in a later request.
    fn restore(restores: &mut Restores, incarnation: u64, is_complete: bool) {
        let entry = Restored {
            incarnation,
            parent: restores.incarnation(),
            parent_hash: Hash::ZERO,
            cursors: CursorLimits::NONE,
        };
        restores.restore(Position(incarnation * 100), entry);
        if !is_complete {
            restores.raise_fence(mendlog_base::Level::V6, Timestamp(0));
        }
        restores.open(incarnation, Timestamp(OPENED * SECOND));
    }

    fn random() -> Transfer {
        Transfer {
            id: TransferId(1),
            kind: TransferKind::Immediate,
            debit: AccountId(1),
            credit: AccountId(2),
            amount: 5,
            linked: false,
            created_at: Some(Timestamp(NOW * SECOND)),
            named_by_date: false,
            id_checked: false,
            terms: crate::Terms::NONE,
            loaded: false,
            reference: Reference::EMPTY,
        }
    }

    /// A transfer of each kind whose name has a date in it.
    fn dated(seconds: u64) -> [Transfer; 2] {
        let version_7 = Transfer {
            id: TransferId(u128::from(seconds * 1000) << 80 | 7 << 76 | 2 << 62),
            ..random()
        };
        let named_by_date = Transfer {
            created_at: Some(Timestamp(seconds * SECOND)),
            named_by_date: true,
            ..random()
        };
        [version_7, named_by_date]
    }

    fn passes(
        restores: &Restores,
        transfer: Transfer,
        named: Option<u64>,
        reconciled: Option<(Option<BankId>, u64)>,
    ) -> bool {
        let id = RequestId {
            caller: Caller::Bank(BankId(1)),
            client: ClientId(1),
            number: 1,
        };
        let transfers = [dated(NOW)[0], transfer].map(Operation::Transfer);
        let request = Request::new(id, &transfers).unwrap();
        let mut limits = Limits::default();
        if let Some((bank, incarnation)) = reconciled {
            limits.set(SetLimit {
                bank,
                limit: Limit::Reconciled,
                value: Some(incarnation),
            });
        }
        restores.passage(&request, named, &limits, Timestamp(NOW * SECOND)) == Passage::Free
    }

    #[test]
    fn a_transfer_passes_by_its_date_by_naming_the_incarnation_or_if_undated_by_its_senders_word() {
        let mut restores = Restores::default();
        restore(&mut restores, 7, false);
        restore(&mut restores, 8, false);
        let cases = [
            (dated(OPENED), [true, true]),
            (dated(OPENED - 1), [false, false]),
            (dated(NOW + 2), [false, true]),
            (dated(OPENED + 3601), [true, true]),
            ([random(); 2], [false, true]),
        ];
        for (transfers, [alone, with_word]) in cases {
            for it in transfers {
                assert_eq!(passes(&restores, it, None, None), alone, "{it:?}");
                assert_eq!(passes(&restores, it, None, Some((BANK, 8))), with_word);
                assert_eq!(passes(&restores, it, None, Some((BANK, 7))), alone);
                assert_eq!(passes(&restores, it, None, Some((None, 8))), alone);
                assert!(passes(&restores, it, Some(8), None));
                assert!(!passes(&restores, it, Some(7), Some((BANK, 8))));
                assert!(!passes(&restores, it, Some(0), None));
            }
        }
    }

    /// Bug S823.
    #[test]
    fn a_date_before_the_opening_is_old_although_it_is_ahead_of_the_clocks() {
        let mut restores = Restores::default();
        restore(&mut restores, 7, false);
        let fence = restores.fence.as_mut().unwrap();
        fence.opened_at = Some(Timestamp((NOW + 100) * SECOND));
        let mut limits = Limits::default();
        limits.set(SetLimit {
            bank: BANK,
            limit: Limit::Reconciled,
            value: Some(7),
        });
        let id = RequestId {
            caller: Caller::Bank(BankId(1)),
            client: ClientId(1),
            number: 1,
        };
        for it in dated(NOW + 50) {
            let request = Request::new(id, &[Operation::Transfer(it)]).unwrap();
            let passage =
                |named| restores.passage(&request, named, &limits, Timestamp(NOW * SECOND));
            assert_eq!(passage(None), Passage::Fenced);
            assert_eq!(passage(Some(7)), Passage::Free);
        }
    }

    #[test]
    fn a_recovery_that_gives_nothing_up_neither_raises_a_fence_nor_lifts_one() {
        let mut restores = Restores::default();
        restore(&mut restores, 7, true);
        assert!(passes(&restores, random(), None, None));

        restore(&mut restores, 8, false);
        restore(&mut restores, 9, true);
        assert!(!passes(&restores, random(), None, None));
        assert!(passes(&restores, random(), None, Some((BANK, 8))));
        let named = [7, 8, 9].map(|it| passes(&restores, random(), Some(it), None));
        assert_eq!(named, [false, true, true]);
    }
}
