//! A test harness: a ledger with a log position, a clock and the set of transfer IDs in use.

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::*;

/// A new ledger's ID window, as a snapshot encodes it: the default size, starting at the start of
/// the log, with no transfer dated in the future.
pub const UNTOUCHED_WINDOW: [u8; 12] = [0x80, 0xa3, 5, 0x80, 0xd0, 0xac, 0xf3, 14, 0, 0, 0, 0];

/// A new ledger's payment scheme state, as a snapshot encodes it: cycle 1, no MAC key, and no bank
/// standings, positions, amendments or returns.
pub const UNTOUCHED_SCHEME: [u8; 8] = [1, 1, 0, 0, 0, 0, 0, 0];

pub struct World {
    pub ledger: Ledger,
    pub caller: Caller,
    pub time: Timestamp,
    pub next: Position,
    owned: BTreeSet<(Caller, TransferId)>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let ledger = Ledger::new(seed);
        let caller = Caller::Operator;
        Self {
            ledger,
            caller,
            time: Timestamp(0),
            next: Position(1),
            owned: BTreeSet::new(),
        }
    }

    /// Creates a ledger with accounts 1, 2 and so on, which have these overdraft limits.
    pub fn with_limits(limits: impl IntoIterator<Item = u64>) -> Self {
        let mut world = Self::new(1);
        world.open((1..).zip(limits).map(|(id, limit)| account(id, limit)));
        world
    }

    pub fn apply(&mut self, operations: &[Operation]) -> Vec<Posting> {
        let transfers = operations.iter().map(Operation::as_transfer);
        let mut prepared = PreparedBatch::default();
        operations.iter().for_each(|it| prepared.push(it));
        let unused = (self.ledger).unused_ids(self.caller, prepared.operations(), self.time);
        let mut claim = |nth, transfer: &Transfer| {
            if unused.refusal(nth).is_some() {
                return self.owned.contains(&(self.caller, transfer.id));
            }
            !self.owned.insert((self.caller, transfer.id))
        };
        let taken = Vec::from_iter(
            transfers
                .enumerate()
                .map(|(nth, it)| it.is_some_and(|it| claim(nth, it))),
        );
        // Start with one posting in `out`, to check that `apply` only appends.
        let mut out = vec![Outcome::Overflow.into()];
        self.ledger.apply(
            self.caller,
            self.time,
            self.next,
            operations,
            &taken,
            &mut out,
        );
        self.next = self.next + operations.len() as u64;
        assert_eq!(out.remove(0), Outcome::Overflow.into());
        out
    }

    pub fn open(&mut self, accounts: impl IntoIterator<Item = Account>) -> Vec<Outcome> {
        outcomes(self.apply(&Vec::from_iter(
            accounts.into_iter().map(Operation::Account),
        )))
    }

    pub fn request(&mut self, transfers: impl IntoIterator<Item = Transfer>) -> Vec<Outcome> {
        outcomes(self.apply(&Vec::from_iter(
            transfers.into_iter().map(Operation::Transfer),
        )))
    }

    pub fn send(&mut self, transfer: Transfer) -> Outcome {
        self.request([transfer])[0]
    }

    #[track_caller]
    pub fn accept(&mut self, transfer: Transfer) -> Transfer {
        assert_eq!(self.send(transfer), Outcome::Accepted);
        transfer
    }

    pub fn as_bank(&mut self, bank: u32) -> &mut Self {
        self.caller = Caller::Bank(BankId(bank));
        self
    }

    /// Sets a limit as the operator, whoever the caller is. Bank 0 stands for the default.
    pub fn set_limit(&mut self, bank: u32, limit: Limit, value: impl Into<Option<u64>>) {
        let caller = std::mem::replace(&mut self.caller, Caller::Operator);
        assert_eq!(
            self.apply(&[set_limit(bank, limit, value.into())]),
            [Outcome::Accepted.into()]
        );
        self.caller = caller;
    }

    /// Applies a control as the operator, whoever the caller is.
    pub fn control(&mut self, control: Control) -> Outcome {
        let caller = std::mem::replace(&mut self.caller, Caller::Operator);
        let outcome = self.apply(&[Operation::Control(control)])[0].outcome;
        self.caller = caller;
        outcome
    }

    pub fn wait(&mut self, seconds: u64) {
        self.time = self.time + Duration::from_secs(seconds);
    }

    /// An account's balance, and the total of the open holds that debit it.
    pub fn funds(&self, id: u64) -> (i64, u64) {
        let state = self.ledger.account(AccountId(id)).unwrap().state;
        (state.balance, state.held)
    }

    pub fn snapshot(&mut self) -> Vec<u8> {
        self.snapshot_after(0)
    }

    /// Returns the pages of an account table that holds the first `accounts` accounts.
    pub fn account_table(&self, accounts: u32) -> Vec<Vec<u8>> {
        let mut places = 0..accounts;
        std::iter::from_fn(|| {
            (!places.is_empty()).then(|| {
                let mut accounts = places
                    .by_ref()
                    .flat_map(|it| self.ledger.opened_accounts(it..it + 1));
                mendlog_ledger::account_table_page(&mut accounts, 64)
            })
        })
        .collect()
    }

    /// Returns a snapshot that leaves out the attributes of the first `tabled_accounts` accounts.
    pub fn snapshot_after(&mut self, tabled_accounts: u32) -> Vec<u8> {
        let scan = self.ledger.begin_scan(tabled_accounts);
        let mut bytes = Vec::new();
        assert!(self.ledger.scan(scan, &mut bytes, usize::MAX));
        self.ledger.end_scan(scan);
        bytes
    }
}

pub fn restore(bytes: &[u8], chunk: usize, seed: u64) -> Result<Ledger, BadSnapshot> {
    restore_after(&[], bytes, chunk, seed)
}

pub fn restore_after(
    account_table: &[Vec<u8>],
    bytes: &[u8],
    chunk: usize,
    seed: u64,
) -> Result<Ledger, BadSnapshot> {
    let mut restore = SnapshotLoader::new(seed);
    account_table
        .iter()
        .try_for_each(|page| restore.load_account_page(page))?;
    bytes
        .chunks(chunk)
        .try_for_each(|chunk| restore.feed(chunk))?;
    restore.finish()
}

fn outcomes(postings: Vec<Posting>) -> Vec<Outcome> {
    postings.iter().map(|posting| posting.outcome).collect()
}

/// Creates an account in pounds. Its bank has the same number as the account.
pub fn account(id: u64, overdraft_limit: u64) -> Account {
    Account {
        id: AccountId(id),
        bank: BankId(id as u32),
        currency: Currency(*b"GBP"),
        overdraft_limit,
    }
}

/// An immediate transfer with a fresh ID.
pub fn pay(debit: u64, credit: u64, amount: u64) -> Transfer {
    let debit = AccountId(debit);
    let credit = AccountId(credit);
    let kind = TransferKind::Immediate;
    Transfer {
        id: fresh_id(),
        kind,
        debit,
        credit,
        amount,
        linked: false,
        reference: Reference::EMPTY,
        created_at: None,
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    }
}

pub fn hold(debit: u64, credit: u64, amount: u64, timeout_seconds: u32) -> Transfer {
    Transfer {
        kind: TransferKind::Hold { timeout_seconds },
        ..pay(debit, credit, amount)
    }
}

pub fn post(hold: Transfer, amount: u64) -> Transfer {
    Transfer {
        id: fresh_id(),
        kind: TransferKind::Post { hold: hold.id },
        amount,
        linked: false,
        ..hold
    }
}

pub fn void(hold: Transfer) -> Transfer {
    Transfer {
        kind: TransferKind::Void {
            hold: hold.id,
            reason: Reason::NONE,
        },
        ..post(hold, hold.amount)
    }
}

/// A return of `amount`, from the credit account of `payment` back to its debit account.
pub fn return_of(payment: Transfer, original: Original, amount: u64) -> Transfer {
    let reason = Reason::new("AC04").unwrap();
    Transfer {
        kind: TransferKind::Return { original, reason },
        ..pay(payment.credit.0, payment.debit.0, amount)
    }
}

pub fn expire(hold: Transfer) -> Transfer {
    Transfer {
        id: TransferId::NIL,
        kind: TransferKind::Expire { hold: hold.id },
        created_at: None,
        ..void(hold)
    }
}

/// Builds a control that sets a limit. Bank 0 stands for the default.
pub fn set_limit(bank: u32, limit: Limit, value: Option<u64>) -> Operation {
    let bank = (bank != 0).then_some(BankId(bank));
    Operation::Control(Control::SetLimit(SetLimit { bank, limit, value }))
}

pub fn linked(transfer: Transfer) -> Transfer {
    Transfer {
        linked: true,
        ..transfer
    }
}

fn fresh_id() -> TransferId {
    thread_local!(static LAST: std::cell::Cell<u128> = const { std::cell::Cell::new(0) });
    LAST.set(LAST.get() + 1);
    TransferId(LAST.get())
}
