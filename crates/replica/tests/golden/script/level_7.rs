//! The part of the script that uses what level 7 adds. It has three banks of its own. The leaves of level 6's
//! sweeps also have their new form.

use mendlog_base::Timestamp;
use mendlog_ledger::{
    AccountId, BankId, Caller, ClientId, Control, Limit, Operation, Outcome, Reason, Request,
    RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::{Found, Query};

use super::level_6::{NANOS_PER_SECOND, dated_id, days_ago, limit};
use super::{Script, finality, transfer};

/// A bank that marks itself after the restore.
pub const MARKED: BankId = BankId(10);
/// A bank that does not.
pub const SILENT: BankId = BankId(11);
const LAST: BankId = BankId(12);
/// The ID of both legs of a loaded payment.
pub const SHARED_ID: u128 = 80;

/// A transfer of 10 from a bank's account to the next bank's.
pub fn leg(bank: BankId, id: u128) -> Transfer {
    Transfer {
        debit: AccountId(bank.0.into()),
        credit: AccountId(u64::from(bank.0) + 1),
        ..transfer(id, TransferKind::Immediate)
    }
}

/// The request in which a bank marks itself as reconciled with an incarnation.
pub fn mark(bank: BankId, client: u128, incarnation: u64) -> Request {
    let id = RequestId {
        caller: Caller::Bank(bank),
        client: ClientId(client),
        number: 1,
    };
    let control = limit(Some(bank), Limit::Reconciled, incarnation);
    Request::new(id, &[Operation::Control(control)]).unwrap()
}

impl Script {
    /// Begins the load with two legs of one payment, and then lengthens the period for returns.
    pub(super) fn load_legs(&mut self) {
        let client = ClientId(80);
        self.control(&[Control::BeginLoading { client }]);
        self.open_accounts([MARKED.0, SILENT.0, LAST.0]);
        let legs = [MARKED, SILENT].map(|bank| Transfer {
            created_at: Some(days_ago(60)),
            loaded: true,
            ..leg(bank, SHARED_ID)
        });
        self.load_as(client, &legs, &[Outcome::Accepted; 2]);
        self.control(&[limit(None, Limit::ReturnDays, 180)]);
    }

    /// Returns the first leg, which is older than the built-in period allows.
    pub(super) fn return_leg(&mut self) {
        let first = self.host.replica.status().loading.stretches()[0].first;
        let Found::Returnable(Some(returnable)) = self.host.read(Query::Returnable(first)) else {
            panic!("the first leg cannot be returned");
        };
        let paid = leg(MARKED, SHARED_ID);
        let back = Transfer {
            id: TransferId(81),
            kind: TransferKind::Return {
                original: returnable.original,
                reason: Reason::new("AC04").unwrap(),
            },
            debit: paid.credit,
            credit: paid.debit,
            ..paid
        };
        self.send(SILENT, &[back], &[Outcome::Accepted]);
    }

    /// Sends transfers whose dates are ahead of the clock, and one with a version 8 ID.
    pub(super) fn date_ahead(&mut self, nth: u128) {
        let soon = Timestamp(self.host.now.wall.0 + 30 * NANOS_PER_SECOND);
        let named = Transfer {
            created_at: Some(soon),
            named_by_date: true,
            ..leg(MARKED, 90 + nth)
        };
        let version_8 = 8 << 76 | 2 << 62 | nth;
        let transfers = [
            leg(MARKED, dated_id(soon, nth)),
            named,
            leg(MARKED, version_8),
        ];
        self.send(MARKED, &transfers, &[Outcome::Accepted; 3]);
    }

    /// Has the operator and most banks mark themselves after the restore.
    pub(super) fn mark_after_restore(&mut self) {
        let incarnation = self.host.replica.status().founding.unwrap().incarnation;
        self.mark_by_two(None);
        let others = [BankId(1), finality::PAYER, finality::PAYEE, MARKED];
        let marks = others.map(|bank| (bank, incarnation, Outcome::Accepted));
        let wrong = (SILENT, incarnation + 1, Outcome::NotPermitted);
        for (bank, incarnation, outcome) in marks.into_iter().chain([wrong]) {
            self.requests += 1;
            let request = mark(bank, self.requests.into(), incarnation);
            assert_eq!(*self.host.write(request).outcomes, [outcome]);
        }
    }
}
