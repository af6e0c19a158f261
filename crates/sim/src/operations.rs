//! Constructors for the accounts and transfers that tests and simulated clients send.

use mendlog_ledger::{
    Account, AccountId, BankId, Currency, Reference, Transfer, TransferId, TransferKind,
};

/// An account at bank 1, with an overdraft limit that no test reaches.
pub fn account(id: u64) -> Account {
    Account {
        id: AccountId(id),
        bank: BankId(1),
        currency: Currency(*b"GBP"),
        overdraft_limit: 1 << 50,
    }
}

/// An immediate transfer. It is given a fresh ID when it is put in a request.
pub fn transfer(debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer {
        id: TransferId::NIL,
        kind: TransferKind::Immediate,
        debit: AccountId(debit),
        credit: AccountId(credit),
        amount,
        linked: false,
        created_at: None,
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
        reference: Reference::EMPTY,
    }
}

/// A hold. It is given a fresh ID when it is put in a request.
pub fn hold(debit: u64, credit: u64, amount: u64, timeout_seconds: u32) -> Transfer {
    Transfer {
        kind: TransferKind::Hold { timeout_seconds },
        ..transfer(debit, credit, amount)
    }
}
