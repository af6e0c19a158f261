//! The benchmark's own books: what each balance must be, if every acknowledgment was true.
//!
//! No account can run short, so every transfer must be accepted whatever the order. A transfer that was
//! lost, or that ran twice, leaves two balances different from these.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use mendlog_client::{Account, AccountId, Client, MAX_ITEMS, Outcome, Transfer, TransferKind};

use super::tally::Tally;
use crate::error::{Context, Error, Result};
use crate::output;

const REQUESTS_AT_ONCE: usize = 4;
/// Each is a read from disk.
const LOOK_UPS_AT_ONCE: usize = 500;

pub struct Books {
    pub first_account: u64,
    balances: Vec<AtomicI64>,
    /// Accounts with holds that an earlier, interrupted run left open.
    already_holding: HashSet<AccountId>,
}

impl Books {
    /// Opens the accounts that are not yet open, and notes the balances of those that are.
    pub async fn open(client: &Client, first_account: Option<u64>, accounts: u32) -> Result<Self> {
        let mut books = Self {
            first_account: first_account.unwrap_or_else(|| rand::random_range(100..400) * 10_000_000_000 + 1),
            balances: (0..accounts).map(|_| AtomicI64::new(0)).collect(),
            already_holding: HashSet::new(),
        };
        let bar = output::progress("opening accounts", accounts.into());
        let pages = stream::iter(books.pages()).map(|page| {
            bar.inc(page.end - page.start);
            books.open_page(client, page)
        });
        let holding: Vec<_> = pages.buffered(REQUESTS_AT_ONCE).try_concat().await?;
        books.already_holding.extend(holding);
        Ok(books)
    }

    /// Returns the accounts of the page that have open holds.
    async fn open_page(&self, client: &Client, page: Range<u64>) -> Result<Vec<AccountId>> {
        let ours = |id| Account::new(id, 1, "XTS").with_overdraft_limit(i64::MAX as u64 / 2);
        let ids: Vec<_> = page.map(AccountId).collect();
        let found = client.accounts(&ids).await?;
        if let Some(other) = found.iter().find(|state| state.account != ours(state.account.id)) {
            return Err(Error::new(format!(
                "account {} is open, and is not a benchmark's",
                other.account.id
            ))
            .help("choose another --first-account"));
        }
        found.iter().for_each(|state| self.balance(state.account.id).store(state.balance, Relaxed));

        let open: HashSet<_> = found.iter().map(|state| state.account.id).collect();
        let new: Vec<_> = ids.into_iter().filter(|id| !open.contains(id)).map(ours).collect();
        if !new.is_empty() {
            client.create_accounts(new).await?.all_accepted().context("cannot open an account")?;
        }
        Ok(found.iter().filter(|state| state.held > 0).map(|state| state.account.id).collect())
    }

    pub fn record_accepted(&self, transfer: &Transfer) {
        if let TransferKind::Immediate | TransferKind::Post { .. } = transfer.kind {
            self.balance(transfer.debit).fetch_sub(transfer.amount as i64, Relaxed);
            self.balance(transfer.credit).fetch_add(transfer.amount as i64, Relaxed);
        }
    }

    /// Compares every account, and the sampled transfers, with what the cluster now says.
    pub async fn check(&self, client: &Client, tally: &mut Tally) -> Result {
        let bar = output::progress("checking balances", self.balances.len() as u64);
        let pages = stream::iter(self.pages()).map(|page| async {
            let ids: Vec<_> = page.map(AccountId).collect();
            client.accounts(&ids).await.map(|states| (ids, states))
        });
        let mut pages = pages.buffered(REQUESTS_AT_ONCE);
        while let Some((ids, states)) = pages.try_next().await? {
            for (index, &id) in ids.iter().enumerate() {
                let balance = self.balance(id).load(Relaxed);
                match states.get(index).filter(|state| state.account.id == id) {
                    Some(state) if state.balance == balance && self.may_hold(id, state.held, tally) => {}
                    state => tally.wrong(format!("account {id} should have {balance}, but is {state:?}")),
                }
            }
            bar.inc(ids.len() as u64);
        }

        for page in tally.sample.clone().chunks(LOOK_UPS_AT_ONCE) {
            let entries = client.transfers(&page.iter().map(|sent| sent.1.id).collect::<Vec<_>>()).await?;
            for (index, (position, transfer)) in page.iter().enumerate() {
                let entry = entries.get(index);
                let found = entry.map(|entry| (entry.position, entry.transfer(), entry.outcome));
                if found != Some((*position, Some(transfer), Some(Outcome::Accepted))) {
                    tally.wrong(format!("{transfer:?} was acknowledged at {position}, but is now {entry:?}"));
                }
            }
        }
        Ok(())
    }

    fn may_hold(&self, id: AccountId, held: u64, tally: &Tally) -> bool {
        held == 0 || self.already_holding.contains(&id) || tally.left_holding.contains(&id)
    }

    fn balance(&self, id: AccountId) -> &AtomicI64 {
        &self.balances[(id.0 - self.first_account) as usize]
    }

    fn pages(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let end = self.first_account + self.balances.len() as u64;
        (self.first_account..end)
            .step_by(MAX_ITEMS)
            .map(move |start| start..end.min(start + MAX_ITEMS as u64))
    }
}
