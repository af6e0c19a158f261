//! Sends the rest of a file while some of its lines wait for marks after a restore.
//!
//! One transfer that waits stops its whole request, so a fenced request is halved until the chain that waits
//! is found. That chain is held back, and so are the later debits of its bank. A refusal is final, so a later
//! line is also held back if it could be refused for want of those lines, or take the money that they need.

use std::collections::{BTreeSet, HashMap, HashSet};

use mendlog_client::api::reason::Reason;
use mendlog_client::{AccountId, AccountState, Cause, Client, Transfer, Uuid};

use super::LINES_PER_REQUEST;
use crate::error::{Error, Result};
use crate::once::WriteResult;

/// What limits the debits from an account.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Purse {
    /// The account's own funds.
    Account(AccountId),
    /// Its bank's net debit cap, in its currency.
    Cap(u32, String),
}

/// What the lines that have been held back would have changed.
#[derive(Clone, Default)]
struct Effects {
    /// The banks whose debits wait.
    banks: HashSet<u32>,
    /// The holds that those lines place.
    holds: HashSet<Uuid>,
    /// Each purse that they pay into or out of, and how much they need from it.
    purses: HashMap<Purse, i128>,
}

/// The accounts of some lines, as far as the caller may see them, and the room in their purses.
#[derive(Default)]
struct Books {
    accounts: HashMap<AccountId, AccountState>,
    room: HashMap<Purse, i128>,
}

/// The lines of one run that have been held back.
#[derive(Default)]
pub struct HeldBack {
    effects: Effects,
    lines: usize,
    /// What the ledger said of the first chain that waits.
    reason: Option<String>,
}

impl HeldBack {
    /// Sends those of `lines` that can run now, in order, and returns a result for each.
    pub async fn submit(
        &mut self,
        client: &Client,
        lines: &[Transfer],
    ) -> Result<Vec<WriteResult>> {
        let chains = Vec::from_iter(lines.split_inclusive(|it| !it.linked));
        let mut results = Vec::new();
        let mut parts = vec![&chains[..]];
        while let Some(part) = parts.pop() {
            let mut books = match self.reason {
                Some(_) => Books::read(client, &part.concat()).await?,
                None => Books::default(),
            };
            let mut effects = self.effects.clone();
            let is_sent = Vec::from_iter(part.iter().map(|it| effects.admit(it, &mut books)));
            let sent = part.iter().zip(&is_sent).filter(|it| *it.1);
            let sent = Vec::from_iter(sent.flat_map(|it| it.0.iter().cloned()));
            let answer = match sent.is_empty() {
                true => Ok(Vec::new()),
                false => (client.submit(sent).await).map(|it| Vec::from_iter(it.iter())),
            };
            match (answer, part) {
                (Ok(receipts), _) => {
                    self.effects = effects;
                    let mut receipts = receipts.into_iter().map(WriteResult::from);
                    for (chain, is_sent) in part.iter().zip(is_sent) {
                        match is_sent {
                            true => results.extend(receipts.by_ref().take(chain.len())),
                            false => self.report(chain, &mut results),
                        }
                    }
                }
                (Err(error), _) if !is_fenced(&error) => return Err(error.into()),
                (Err(error), [chain]) => {
                    self.reason.get_or_insert(error.to_string());
                    let books = Books::read(client, chain).await?;
                    self.effects.add_waiting(chain, &books);
                    self.report(chain, &mut results);
                }
                (Err(_), _) => {
                    let (first, second) = part.split_at(part.len() / 2);
                    parts.extend([second, first]);
                }
            }
        }
        Ok(results)
    }

    fn report(&mut self, chain: &[Transfer], results: &mut Vec<WriteResult>) {
        self.lines += chain.len();
        results.extend(chain.iter().map(|_| WriteResult::HELD_BACK));
    }

    /// Fails if any line has been held back.
    pub fn expect_none(&self) -> Result {
        let Some(reason) = &self.reason else {
            return Ok(());
        };
        Err(Error::new(format!("{} lines were held back: {reason}", self.lines))
            .help("they wait for marks, or depend on lines that do; see \"After a restore\" in docs/clients.md")
            .help("unless you have done so, cancel your failed transfers and run `mendlog limits set --reconciled INCARNATION`"))
    }
}

impl Effects {
    /// Takes what `chain` needs from `books` if it may be sent, and otherwise adds its effects.
    /// Returns whether it may be sent.
    fn admit(&mut self, chain: &[Transfer], books: &mut Books) -> bool {
        let mut is_free = true;
        for line in chain {
            let waits = (books.bank_of(line.debit)).is_some_and(|it| self.banks.contains(&it));
            let lacks_hold = (line.kind.hold_id()).is_some_and(|it| self.holds.contains(&it));
            is_free &= !waits && !lacks_hold;
            for purse in books.purses_of(line.debit) {
                if let Some(room) = books.room.get_mut(&purse).filter(|_| need(line) > 0) {
                    *room -= need(line);
                    is_free &= self.purses.get(&purse).is_none_or(|kept| *room >= *kept);
                }
            }
        }
        if !is_free {
            for line in chain {
                for purse in books.purses_of(line.debit) {
                    books.room.entry(purse).and_modify(|it| *it += need(line));
                }
            }
            self.add(chain, books);
        }
        is_free
    }

    /// Adds a chain that the ledger has made wait. If it debits several banks, which of them waits is not known.
    fn add_waiting(&mut self, chain: &[Transfer], books: &Books) {
        let banks = BTreeSet::from_iter(chain.iter().map(|it| books.bank_of(it.debit)));
        // A post's wait says nothing of the bank's other transfers.
        if banks.len() == 1 && chain.iter().all(|it| it.kind.hold_id().is_none()) {
            self.banks.extend(banks.into_iter().flatten());
        }
        self.add(chain, books);
    }

    fn add(&mut self, chain: &[Transfer], books: &Books) {
        for line in chain {
            self.holds.insert(line.id);
            for (account, needed) in [(line.debit, need(line)), (line.credit, 0)] {
                for purse in books.purses_of(account) {
                    *self.purses.entry(purse).or_default() += needed;
                }
            }
        }
    }
}

impl Books {
    async fn read(client: &Client, lines: &[Transfer]) -> Result<Self> {
        let mut books = Self::default();
        let named = BTreeSet::from_iter(lines.iter().flat_map(|it| [it.debit, it.credit]));
        for accounts in Vec::from_iter(named).chunks(LINES_PER_REQUEST) {
            for state in client.accounts(accounts).await? {
                let id = state.account.id;
                books.room.insert(Purse::Account(id), state.available());
                books.accounts.insert(id, state);
            }
        }
        for bank in client.positions(None).await?.banks {
            for position in bank.positions {
                let Some(cap) = position.net_debit_cap else {
                    continue;
                };
                // A hold must fit without what the bank has received.
                let used =
                    (position.held + position.unsettled) as i128 - position.totals.net.min(0);
                let purse = Purse::Cap(bank.bank, position.totals.currency);
                books.room.insert(purse, i128::from(cap) - used);
            }
        }
        Ok(books)
    }

    fn bank_of(&self, account: AccountId) -> Option<u32> {
        self.accounts.get(&account).map(|it| it.account.bank)
    }

    fn purses_of(&self, account: AccountId) -> Vec<Purse> {
        let Some(AccountState { account, .. }) = self.accounts.get(&account) else {
            return Vec::new();
        };
        let cap = Purse::Cap(account.bank, account.currency.to_string());
        vec![Purse::Account(account.id), cap]
    }
}

/// How much a line takes from its purses. A post spends only what its hold has set aside.
fn need(line: &Transfer) -> i128 {
    match line.kind.hold_id() {
        Some(_) => 0,
        None => line.amount.into(),
    }
}

fn is_fenced(error: &mendlog_client::Error) -> bool {
    matches!(error, mendlog_client::Error::Precondition(why)
        if why.cause() == Cause::Replica(Some(Reason::Fenced)))
}
