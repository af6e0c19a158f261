//! Paginated listings of a bank's accounts and of its open holds. A page takes time in proportion
//! to its length, however large the ledger is. Incoming holds must first be searched for.

use mendlog_base::{Position, Timestamp};

use crate::expiry::{ExpiryKey, QueueId};
use crate::holds::Hold;
use crate::{AccountId, AccountState, BankId, Caller, Ledger, TransferId};

/// An accepted hold, as it was placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlacedHold {
    /// The position of the entry that placed it.
    pub position: Position,
    /// The bank or operator that placed the hold.
    pub sender: Caller,
    /// The hold's transfer ID, in its sender's namespace.
    pub id: TransferId,
    /// The account on which the funds are reserved.
    pub debit: AccountId,
    /// The account that is paid if the hold is posted.
    pub credit: AccountId,
    /// The amount reserved.
    pub amount: u64,
    /// When the hold times out.
    pub deadline: Timestamp,
    /// Whether only the credit account's bank may close it.
    pub is_firm: bool,
}

impl Ledger {
    /// Returns up to `limit` accounts of `bank`, or of all banks if `bank` is `None`, in the order
    /// of opening. The page starts with the account that follows `after`. Returns `None` if the
    /// account `after` does not exist or belongs to a different bank.
    pub fn list_accounts(
        &self,
        bank: Option<BankId>,
        after: Option<AccountId>,
        limit: usize,
    ) -> Option<Vec<AccountState>> {
        let accounts = &self.accounts;
        let existing = |slot| (slot < accounts.records.len()).then_some(slot);
        let next = |slot| match bank {
            Some(_) => accounts.by_bank.next(slot),
            None => existing(slot + 1),
        };
        let is_listed = |id| bank.is_none_or(|bank| self.bank_of(id) == Some(bank));
        let first = match (after, bank) {
            (Some(id), _) => next(accounts.find(id).filter(|_| is_listed(id))?),
            (None, Some(bank)) => accounts.by_bank.first(bank),
            (None, None) => existing(0),
        };
        let slots = std::iter::successors(first, |&slot| next(slot)).take(limit);
        let states = slots.map(|slot| accounts.records[slot].account_head().state);
        Some(states.collect())
    }

    /// Returns up to `limit` open holds that debit a bank's accounts, in order of deadline and then
    /// of position, starting with the first hold whose deadline and position sort after `after`.
    pub fn list_open_holds(
        &mut self,
        bank: BankId,
        after: (Timestamp, Position),
        limit: usize,
    ) -> Vec<PlacedHold> {
        self.queue_all_holds();
        let (deadline, position) = after;
        let placed_by = |sender| {
            let queue = QueueId::of(sender, bank);
            let start = ExpiryKey {
                queue,
                deadline,
                position,
            };
            let holds = self.holds.after(start);
            holds
                .take_while(move |hold| hold.expiry_key.queue == queue)
                .take(limit)
        };
        let mut holds: Vec<&Hold> = placed_by(Caller::Bank(bank))
            .chain(placed_by(Caller::Operator))
            .collect();
        holds.sort_by_key(|hold| (hold.expiry_key.deadline, hold.expiry_key.position));
        holds.truncate(limit);
        holds.into_iter().map(|hold| self.placed(hold)).collect()
    }

    /// Like [`Self::list_open_holds`], for the holds that credit a bank's accounts. If they must be
    /// searched for first, this takes one short turn of that search, and may return `None`. Call it
    /// again, with any entries applied in between.
    pub fn list_incoming_holds(
        &mut self,
        bank: BankId,
        after: (Timestamp, Position),
        limit: usize,
    ) -> Option<Vec<PlacedHold>> {
        self.holds.search_incoming(bank);
        let holds = self.holds.incoming_after(bank, after)?.take(limit);
        Some(holds.map(|hold| self.placed(hold)).collect())
    }

    fn placed(&self, hold: &Hold) -> PlacedHold {
        PlacedHold {
            position: hold.expiry_key.position,
            sender: hold.sender(),
            id: hold.id,
            debit: self.accounts.records[hold.debit].account.id,
            credit: self.accounts.records[hold.credit].account.id,
            amount: hold.amount,
            deadline: hold.expiry_key.deadline,
            is_firm: hold.is_firm,
        }
    }
}
