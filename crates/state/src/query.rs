//! Clients' read queries, and the rules for who may see their results.
//!
//! A query locks the ledger once, briefly, to get the position and any account state that it needs.
//! Everything else is read from history up to that position. History never changes, so that part
//! needs no lock.

use std::ops::RangeInclusive;
use std::sync::Arc;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, AccountState, BankId, Caller, Horizon, Operation, Restores, TransferId,
};
use mendlog_store::Damage;

use crate::balances::ITEMS_PER_TURN;
use crate::feed::{Page, history};
use crate::{BankLimits, Entry, StateMachine, limits, statement};

/// The most entries in a page of the log.
const MAX_PAGE: usize = 10_000;

/// A read request. Its sizes must already have been checked against the API's limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// The current state of these accounts.
    Accounts(Vec<AccountId>),
    /// For each ID, the caller's own entry or, if there is none, those of other senders that it may
    /// see.
    Transfers(Vec<TransferId>),
    /// The entries that own these IDs of one sender.
    TransfersFrom(Caller, Vec<TransferId>),
    /// The entries that were logged at these times and have owned these IDs, in the ID window or
    /// before it. Without a sender, they are the caller's own and those of others that it may see.
    TransfersDuring {
        /// Whose IDs are meant.
        sender: Option<Caller>,
        /// In the order in which they are answered.
        ids: Vec<TransferId>,
        /// By the cluster's clock.
        times: RangeInclusive<Timestamp>,
    },
    /// One page of an account's accepted transfers, newest first.
    Statement {
        /// The account.
        account: AccountId,
        /// Only transfers below this position are returned.
        before: Option<Position>,
        /// The most transfers to return.
        limit: usize,
    },
    /// One page of the caller's feed, with at most `limit` entries. It may have fewer, even before
    /// the log's end.
    Log {
        /// The page starts after this position.
        after: Position,
        /// The most entries to return.
        limit: usize,
    },
    /// One bank's limits and usage. With `None` a bank gets its own, and the operator gets the
    /// defaults and every bank that has a limit of its own or an open hold.
    Limits(Option<BankId>),
    /// The restores that the log has been through, against which a feed's cursor is checked.
    Restores,
}

impl Query {
    /// Returns the most items that the answer can hold, unless several senders have used an ID that
    /// is looked up.
    pub fn items(&self) -> usize {
        match self {
            Self::Accounts(ids) => ids.len(),
            Self::Transfers(ids)
            | Self::TransfersFrom(_, ids)
            | Self::TransfersDuring { ids, .. } => ids.len(),
            Self::Statement { limit, .. } | Self::Log { limit, .. } => *limit,
            Self::Limits(_) | Self::Restores => 1,
        }
    }
}

/// The result of a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The position at which the ledger was read. It is always on a request boundary.
    pub position: Position,
    /// What was found there.
    pub found: Found,
}

/// The data that a [`Query`] returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The requested accounts that exist and that the caller may see.
    Accounts(Vec<AccountState>),
    /// With the horizon at the answer's position. Of an ID that a search of the window does not
    /// find, nothing is known before that.
    Transfers(Vec<Entry>, Horizon),
    /// The account's state, and one page of its transfers.
    Statement(AccountState, Vec<Entry>),
    /// For a statement of an account that does not exist, or that the caller may not see.
    NoAccount,
    /// One page of a feed. A bank sees only entries that name its accounts, so there may be fewer
    /// entries than positions.
    Log {
        /// The entries, in log order.
        entries: Vec<Entry>,
        /// How far the log was read. The next page starts after this position.
        through: Position,
    },
    /// Empty if a bank asked about another.
    Limits(Vec<BankLimits>),
    /// The answer to [`Query::Restores`].
    Restores(Arc<Restores>),
}

impl StateMachine {
    /// Runs a query for `caller`, at the applied position.
    pub fn query(&self, caller: Caller, query: &Query) -> Result<Answer, Damage> {
        let (position, found) = match *query {
            Query::Accounts(ref ids) => {
                let (position, mut accounts) = self.accounts(ids);
                accounts.retain(|state| may_see(caller, state));
                (position, Found::Accounts(accounts))
            }
            Query::Transfers(ref ids) => self.transfers(caller, None, ids)?,
            Query::TransfersFrom(sender, ref ids) => self.transfers(caller, Some(sender), ids)?,
            Query::TransfersDuring {
                sender,
                ref ids,
                ref times,
            } => self.transfers_during(caller, sender, ids, times)?,
            Query::Statement {
                account,
                before,
                limit,
            } => {
                match self.with_ledger(|ledger| {
                    ledger
                        .account(account)
                        .filter(|it| may_see(caller, &it.state))
                }) {
                    (position, None) => (position, Found::NoAccount),
                    (position, Some(account_head)) => {
                        let mut page = self.read(position, |reader| {
                            statement::page(reader, account_head, before, limit)
                        })?;
                        page.iter_mut().for_each(|entry| entry.redact_for(caller));
                        (position, Found::Statement(account_head.state, page))
                    }
                }
            }
            Query::Log { after, limit } => {
                let position = self.position();
                let limit = limit.min(MAX_PAGE);
                let Page { entries, through } = self.read(position, |reader| match caller {
                    Caller::Operator => history::whole_page(reader, after, limit),
                    Caller::Bank(bank) => history::bank_page(reader, bank, after, limit),
                })?;
                (position, Found::Log { entries, through })
            }
            Query::Restores => {
                self.with_ledger(|ledger| Found::Restores(ledger.restores().clone()))
            }
            Query::Limits(bank) => {
                self.with_ledger(|ledger| Found::Limits(limits::query(ledger, caller, bank)))
            }
        };
        Ok(Answer { position, found })
    }

    /// Keeps the entries that name one of the caller's accounts, redacted for the caller.
    pub(crate) fn visible_entries(&self, caller: Caller, mut entries: Vec<Entry>) -> Vec<Entry> {
        let Caller::Bank(bank) = caller else {
            return entries;
        };
        let mut visible = Vec::with_capacity(entries.len());
        for entries in entries.chunks(ITEMS_PER_TURN) {
            self.with_ledger(|ledger| {
                let owns = |account| ledger.bank_of(account) == Some(bank);
                visible.extend(entries.iter().map(|entry| match entry.result {
                    Some((Operation::Account(account), _)) => owns(account.id),
                    Some((Operation::Transfer(transfer), _)) => {
                        owns(transfer.debit) || owns(transfer.credit)
                    }
                    Some((Operation::Control(_), _)) | None => false,
                }));
            });
        }
        let mut visible = visible.into_iter();
        entries.retain(|_| visible.next() == Some(true));
        entries
            .iter_mut()
            .for_each(|entry| entry.redact_for(caller));
        entries
    }
}

fn may_see(caller: Caller, state: &AccountState) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(state.account.bank)
}
