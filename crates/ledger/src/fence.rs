//! Keeps a queued retry from paying a transfer whose refusal a restore has given up.
//!
//! A refusal is final, so its sender may have paid under a new ID since. If no source has the refusal,
//! the restored ledger cannot tell that transfer from one that was accepted and lost, or that never
//! arrived. Only the sender can. So a transfer that may be older than the restore runs only if its
//! request names the new incarnation, which nothing that was queued before the restore can do.
//!
//! A fenced request is not logged, and so uses no ID. But the replica lets it through if the ledger is sure to
//! refuse its old transfers as repeats.

use std::time::Duration;

use mendlog_base::Timestamp;

use crate::{Caller, Limit, Limits, MAX_DATE_LEAD, Request, Restores, Step, Transfer};

/// A date further ahead of the clock than this shows nothing, since it may have been as far ahead when
/// the transfer was first sent.
const TOLERATED_LEAD: Duration = Duration::from_secs(1);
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
        let opened_at = self.fenced_until();
        let bank = match request.id().caller {
            Caller::Bank(bank) => Some(bank),
            Caller::Operator => None,
        };
        let reconciled = limits.setting(bank, Limit::Reconciled);
        let has_reconciled = reconciled.is_some_and(|it| self.has_lost_nothing_since(it));
        let is_new = move |transfer: &Transfer| {
            let named_date = transfer.created_at.filter(|_| transfer.named_by_date);
            let date = transfer.id.date().or(named_date);
            // Any such date was too far ahead for the old ledger to run the transfer.
            let is_beyond_doubt = |date| opened_at.is_some_and(|it| date > it + MAX_DATE_LEAD);
            match date.filter(|&it| it <= now + TOLERATED_LEAD || is_beyond_doubt(it)) {
                Some(date) => opened_at.is_some_and(|it| date + ID_DATE_GRAIN > it),
                None => has_reconciled,
            }
        };
        let operations = self.fence.into_iter().flat_map(|_| request.operations());
        let transfers = operations.filter_map(|it| it.as_transfer().copied());
        transfers.filter(move |it| !is_new(it))
    }

    /// Whether `incarnation` is the present one, or only recoveries that gave nothing up have followed it.
    fn has_lost_nothing_since(&self, incarnation: u64) -> bool {
        let mut forks = self.forks.iter();
        incarnation == self.incarnation()
            || self.fence.is_some_and(|fence| {
                forks.any(|it| it.position >= fence.restored_at && it.incarnation == incarnation)
            })
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Hash, Position};

    use super::*;
    use crate::{
        AccountId, BankId, ClientId, CursorLimits, Operation, Reference, RequestId, Restored,
        SetLimit, TransferId, TransferKind,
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
            restores.raise_fence();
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
