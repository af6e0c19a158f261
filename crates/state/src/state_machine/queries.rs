//! Runs clients' read queries, and applies the rules for who may see their results.
//!
//! A query locks the ledger once, briefly, to get the position and any account state that it needs.
//! Everything else is read from history up to that position. History never changes, so reading it
//! needs no lock.

use super::balances::ITEMS_PER_TURN;
use super::limits;
use crate::feed_pages::{self, Page};
use crate::reader::LogReader;
use crate::statement::Bounds;
use crate::{Answer, Found, Query};
use crate::{Entry, StateMachine, StatementIndexer, statement};
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, AccountState, BankId, Caller, Operation, Outcome};
use mendlog_store::Damage;

/// The most entries in a page of the log.
const MAX_PAGE: usize = 10_000;

impl StateMachine {
    /// Runs a query for `caller`, at the applied position.
    pub fn query(&self, caller: Caller, query: &Query) -> Result<Answer, Damage> {
        let (position, found) = match *query {
            Query::Accounts(ref ids) => {
                let (position, mut accounts) = self.accounts(ids);
                accounts.retain(|state| may_see(caller, state));
                (position, Found::Accounts(accounts))
            }
            Query::Transfers(ref ids) => self.transfers(caller, None, ids, false)?,
            Query::TransfersFrom(sender, ref ids) => {
                self.transfers(caller, Some(sender), ids, false)?
            }
            Query::TransfersOrKept { sender, ref ids } => {
                self.transfers(caller, sender, ids, true)?
            }
            Query::TransfersDuring {
                sender,
                ref ids,
                ref times,
            } => self.transfers_during(caller, sender, ids, times)?,
            Query::RepeatedIds(ref ids) => self.repeated_ids(caller, ids)?,
            Query::FirstOutcomes(ref question) => self.first_outcomes(caller, question)?,
            Query::Statement {
                account,
                before,
                limit,
            } => {
                let times = Timestamp(0)..=Timestamp(u64::MAX);
                self.statement(
                    caller,
                    account,
                    &Bounds {
                        before,
                        times,
                        limit,
                    },
                )?
            }
            Query::StatementDuring {
                account,
                before,
                limit,
                ref times,
            } => {
                let times = times.clone();
                self.statement(
                    caller,
                    account,
                    &Bounds {
                        before,
                        times,
                        limit,
                    },
                )?
            }
            Query::Holds(ref positions) => self.holds(caller, positions)?,
            Query::OpenHolds { bank, after, limit } => self.with_ledger_mut(|ledger| {
                let limit = if may_list(caller, bank) { limit } else { 0 };
                Found::OpenHolds(ledger.list_open_holds(bank, after, limit))
            }),
            Query::IncomingHolds { bank, after, limit } if may_list(caller, bank) => {
                self.incoming_holds(bank, after, limit)
            }
            Query::IncomingHolds { .. } => (self.position(), Found::OpenHolds(Vec::new())),
            Query::AccountList { bank, after, limit } => self.with_ledger(|ledger| {
                let bank = match caller {
                    Caller::Operator => bank,
                    Caller::Bank(own) => bank.or(Some(own)),
                };
                if bank.is_some_and(|bank| !may_list(caller, bank)) {
                    return Found::Accounts(Vec::new());
                }
                let page = ledger.list_accounts(bank, after, limit);
                page.map_or(Found::NoAccount, Found::Accounts)
            }),
            Query::PositionAt(time) => {
                let position = self.position();
                let found = self.read(position, |reader| reader.position_at(time))?;
                (position, Found::Position(found))
            }
            Query::FeedRange { ref times, after } => {
                let position = self.position();
                let (after, last) = self.read(position, |reader| reader.range_of(times, after))?;
                (position, Found::Range { after, last })
            }
            Query::Log { after, limit } => {
                let position = self.position();
                let limit = limit.min(MAX_PAGE);
                let Page { entries, through } = self.read(position, |reader| match caller {
                    Caller::Operator => feed_pages::whole_page(reader, after, limit),
                    Caller::Bank(bank) => feed_pages::bank_page(reader, bank, after, limit),
                })?;
                (position, Found::Log { entries, through })
            }
            Query::SearchLog(ref search) => {
                let (position, incarnation) = self.with_ledger(|it| it.restores().incarnation());
                let Page { entries, through } = self.read(position, |reader| {
                    crate::log_search::page(reader, caller, search)
                })?;
                (
                    position,
                    Found::Searched {
                        entries,
                        through,
                        incarnation,
                    },
                )
            }
            Query::Positions(bank) => self.positions(caller, bank),
            Query::Cycle { number, bank } => self.cycle(caller, number, bank)?,
            Query::Returnable(payment) => self.returnable(caller, payment)?,
            Query::Returns {
                payment,
                after,
                limit,
            } => self.returns(caller, payment, after, limit)?,
            Query::Receipt { of, with_request } => self.receipt(caller, of, with_request)?,
            Query::Consistency { old_size, through } => self.consistency(old_size, through)?,
            Query::Approvals => self.approvals(caller)?,
            Query::Restores => {
                self.with_ledger(|ledger| Found::Restores(ledger.restores().clone()))
            }
            Query::Limits(bank) => {
                self.with_ledger(|ledger| Found::Limits(limits::query(ledger, caller, bank)))
            }
        };
        self.answer(position, found)
    }

    /// Does one step of the work on the statement index. Returns about how many bytes it read and
    /// wrote, or `None` if there is nothing to do for now.
    ///
    /// The index takes at most `limit` bytes, and at most half of what the disk would otherwise have
    /// free beyond `reserve`.
    pub fn index_statements(
        &self,
        indexer: &mut StatementIndexer,
        limit: u64,
        reserve: u64,
    ) -> std::io::Result<Option<u64>> {
        let catalog = self.catalog();
        let written = catalog.open_segments[0].start.position;
        let reader = LogReader::new(&self.shared.store, &catalog, written);
        indexer.step(&self.shared.statement_index, &reader, limit, reserve)
    }

    fn statement(
        &self,
        caller: Caller,
        account: AccountId,
        bounds: &Bounds,
    ) -> Result<(Position, Found), Damage> {
        let (position, account_head) = self.with_ledger(|ledger| {
            ledger
                .account(account)
                .filter(|it| may_see(caller, &it.state))
        });
        let Some(account_head) = account_head else {
            return Ok((position, Found::NoAccount));
        };
        let mut page = self.read(position, |reader| {
            statement::page(reader, &self.shared.statement_index, account_head, bounds)
        })?;
        page.entries
            .iter_mut()
            .for_each(|entry| entry.redact_for(caller));
        Ok((
            position,
            Found::Statement(account_head.state, page.entries, page.balances),
        ))
    }

    /// For a bank, keeps only the entries that are in its feed or were loaded on its accounts, and
    /// redacts them for that bank. For the operator, returns all the entries unchanged. No entry may be after `position`.
    pub(crate) fn visible_entries(
        &self,
        position: Position,
        caller: Caller,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<Entry>, Damage> {
        let Caller::Bank(bank) = caller else {
            return Ok(entries);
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
        // A refused entry may name an account that was opened only later. The bank index says who
        // owned its accounts when it was logged.
        for (entry, is_visible) in entries.iter().zip(&mut visible) {
            if *is_visible && !matches!(entry.result, Some((_, Outcome::Accepted))) {
                *is_visible =
                    self.read(position, |reader| reader.is_in_feed(bank, entry.position))?;
            }
        }
        let mut visible = visible.into_iter();
        entries.retain(|_| visible.next() == Some(true));
        entries
            .iter_mut()
            .for_each(|entry| entry.redact_for(caller));
        Ok(entries)
    }
}

fn may_see(caller: Caller, state: &AccountState) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(state.account.bank)
}

/// Whether the caller may list a bank's accounts and holds.
fn may_list(caller: Caller, bank: BankId) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(bank)
}
