//! The benchmark's model of the ledger: what each balance and each feed must be, given the
//! acknowledged transfers.
//!
//! The accounts cannot run out of money, so every transfer must be accepted in any order. A
//! transfer that was lost, or that ran twice, leaves two balances different from the model.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use mendlog_client::{
    Account, AccountId, Client, Entry, MAX_ITEMS, Outcome, Receipt, Receipts, Search, Transfer,
    TransferKind, Uuid,
};
use parking_lot::Mutex;

use super::Args;
use super::tally::Tally;
use crate::error::{Context, Error, Result};
use crate::output;

/// How many requests are in flight while accounts are opened or checked.
const REQUESTS_AT_ONCE: usize = 4;
/// How many transfer IDs are looked up per request. Each costs the replica a disk read.
const LOOK_UPS_AT_ONCE: usize = 500;
/// How many entries are read from the log at once. Each may wait for the archive.
const LOG_READS_AT_ONCE: usize = 16;

/// The expected state of the benchmark's accounts.
pub struct ExpectedBalances {
    /// The number of the first account. The others follow it.
    pub first_account: u64,
    /// The number of banks. Accounts are assigned to them round-robin.
    pub banks: u32,
    /// The number of the first bank.
    pub first_bank: u32,
    /// For each bank, the digest of what its feed must contain, and the position of the last entry
    /// that the feed must contain. Empty without `--followers`.
    feeds: Vec<Mutex<(FeedDigest, u64)>>,
    /// The reference time for holds. Each hold's `reference` text carries its scheduled send time,
    /// in microseconds since this instant. The text is set only with `--payee-posts`.
    epoch: Instant,
    balances: Vec<AtomicI64>,
    /// Accounts with holds that an earlier, interrupted run left open.
    already_holding: HashSet<AccountId>,
}

/// An order-independent digest of a set of entries.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct FeedDigest {
    /// The number of entries.
    pub entries: u64,
    sum: u64,
}

impl FeedDigest {
    /// The digest of one entry.
    pub fn of(position: u64, transfer: &Transfer, outcome: Option<Outcome>) -> Self {
        let Transfer {
            id,
            kind,
            debit,
            credit,
            amount,
            reference,
            ..
        } = transfer;
        let mut hasher = DefaultHasher::new();
        (position, outcome, id, debit, credit, amount, reference).hash(&mut hasher);
        (std::mem::discriminant(kind), kind.hold_id()).hash(&mut hasher);
        Self {
            entries: 1,
            sum: hasher.finish(),
        }
    }

    /// Adds the entries of `other` to this digest.
    pub fn add(&mut self, other: Self) {
        self.entries += other.entries;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

impl ExpectedBalances {
    /// Opens the accounts that do not exist yet, and records the balances of those that do.
    pub async fn open(client: &Client, args: &Args) -> Result<Self> {
        let Args {
            first_account,
            accounts,
            first_bank,
            ..
        } = *args;
        let followed = if args.followers > 0 { args.banks() } else { 0 };
        let mut expected = Self {
            first_account: first_account
                .unwrap_or_else(|| rand::random_range(100..400) * 10_000_000_000 + 1),
            banks: args.banks(),
            first_bank,
            feeds: (0..followed).map(|_| Mutex::default()).collect(),
            epoch: Instant::now(),
            balances: (0..accounts).map(|_| AtomicI64::new(0)).collect(),
            already_holding: HashSet::new(),
        };
        let bar = output::progress("opening accounts", accounts.into());
        let pages = stream::iter(expected.pages()).map(|page| {
            bar.inc(page.end - page.start);
            expected.open_page(client, page)
        });
        let holding: Vec<_> = pages.buffered(REQUESTS_AT_ONCE).try_concat().await?;
        expected.already_holding.extend(holding);
        Ok(expected)
    }

    /// Opens the accounts in `page` that do not exist yet, and records the balances of the rest.
    /// Returns the accounts that already have open holds.
    async fn open_page(&self, client: &Client, page: Range<u64>) -> Result<Vec<AccountId>> {
        let bank = |id| self.bank_of(id).expect("the page is of our accounts");
        let ours = |id| Account::new(id, bank(id), "XTS").with_overdraft_limit(i64::MAX as u64 / 2);
        let ids: Vec<_> = page.map(AccountId).collect();
        let found = client.accounts(&ids).await?;
        if let Some(other) = found
            .iter()
            .find(|state| state.account != ours(state.account.id))
        {
            return Err(Error::new(format!(
                "account {} is open, and is not a benchmark's",
                other.account.id
            ))
            .help("choose another --first-account, or give the earlier run's --banks and --first-bank"));
        }
        found
            .iter()
            .for_each(|state| self.balance(state.account.id).store(state.balance, Relaxed));

        let open: HashSet<_> = found.iter().map(|state| state.account.id).collect();
        let new: Vec<_> = ids
            .into_iter()
            .filter(|id| !open.contains(id))
            .map(ours)
            .collect();
        if !new.is_empty() {
            client
                .create_accounts(new)
                .await?
                .all_accepted()
                .context("cannot open an account")?;
        }
        Ok(found
            .iter()
            .filter(|state| state.held > 0)
            .map(|state| state.account.id)
            .collect())
    }

    /// The bank of one of the benchmark's accounts. `None` for any other account.
    pub fn bank_of(&self, account: AccountId) -> Option<u32> {
        let index = account
            .0
            .checked_sub(self.first_account)
            .filter(|&index| index < self.balances.len() as u64)?;
        Some(self.first_bank + (index % u64::from(self.banks)) as u32)
    }

    /// Returns the index of one of `bank`'s accounts that is close to `index`. Accounts with nearby
    /// indexes are about equally busy, so this preserves the workload's skew.
    pub fn nearby_index_of(&self, bank: u32, index: u64) -> u64 {
        let banks = u64::from(self.banks);
        let nearby = index - index % banks + u64::from(bank - self.first_bank);
        if nearby < self.balances.len() as u64 {
            nearby
        } else {
            nearby - banks
        }
    }

    /// Records that a transfer, accepted or not, must appear in the feeds of its two banks.
    pub fn record_logged(&self, transfer: &Transfer, receipt: Receipt) {
        if self.feeds.is_empty() {
            return;
        }
        let digest = FeedDigest::of(receipt.position, transfer, Some(receipt.outcome));
        let payer = self.bank_of(transfer.debit);
        let payee = self
            .bank_of(transfer.credit)
            .filter(|&payee| Some(payee) != payer);
        for bank in payer.into_iter().chain(payee) {
            let (expected, last) = &mut *self.feeds[(bank - self.first_bank) as usize].lock();
            expected.add(digest);
            *last = receipt.position.max(*last);
        }
    }

    /// The digest of everything that [`record_logged`](Self::record_logged) has recorded for
    /// `bank`.
    pub fn expected_feed(&self, bank: u32) -> FeedDigest {
        self.feeds[(bank - self.first_bank) as usize].lock().0
    }

    /// The highest position that [`record_logged`](Self::record_logged) has recorded.
    pub fn last_position(&self) -> u64 {
        self.feeds
            .iter()
            .map(|feed| feed.lock().1)
            .max()
            .unwrap_or(0)
    }

    /// Writes the time at which a hold is due to be sent into its `reference`, for the payee to
    /// read with [`due_time`](Self::due_time).
    pub fn with_due_time(&self, hold: Transfer, due: Instant) -> Transfer {
        hold.with_reference((due - self.epoch).as_micros().to_string())
    }

    /// The time at which a hold was due to be sent.
    pub fn due_time(&self, hold: &Transfer) -> Option<Instant> {
        self.epoch
            .checked_add(Duration::from_micros(hold.reference.parse().ok()?))
    }

    /// Applies an accepted transfer to the expected balances.
    pub fn record_accepted(&self, transfer: &Transfer) {
        if let TransferKind::Immediate | TransferKind::Post { .. } = transfer.kind {
            self.balance(transfer.debit)
                .fetch_sub(transfer.amount as i64, Relaxed);
            self.balance(transfer.credit)
                .fetch_add(transfer.amount as i64, Relaxed);
        }
    }

    /// Compares every account, and the sampled transfers, with what the cluster reports.
    /// Differences are recorded in `tally`.
    pub async fn check(&self, client: &Client, incarnation: u64, tally: &mut Tally) -> Result {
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
                    Some(state)
                        if state.balance == balance && self.may_hold(id, state.held, tally) => {}
                    state => tally.wrong(format!(
                        "account {id} should have {balance}, but is {state:?}"
                    )),
                }
            }
            bar.inc(ids.len() as u64);
        }

        for page in tally.sample.clone().chunks(LOOK_UPS_AT_ONCE) {
            let entries = look_up(client, page, incarnation).await?;
            for ((position, transfer), entry) in page.iter().zip(&entries) {
                let entry = entry.as_ref();
                let found = entry.map(|entry| (entry.position, entry.transfer(), entry.outcome));
                if found != Some((*position, Some(transfer), Some(Outcome::Accepted))) {
                    tally.wrong(format!(
                        "{transfer:?} was acknowledged at {position}, but is now {entry:?}"
                    ));
                }
            }
        }

        if let Some(date) = tally.latest_too_old {
            tally.check_too_old(date, window_start(client).await?);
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

async fn window_start(client: &Client) -> Result<u64> {
    let any_id = [Uuid::new_v4()];
    let found = client.search_transfers(Search::default(), &any_id).await?;
    Ok(found.window_start)
}

/// Where the ID window begins, if `answer` has a `TooOld`. It is read at once, because by the end of
/// a long run the window has passed nearly every date, and would excuse a wrong refusal.
pub async fn window_start_after(
    client: &Client,
    answer: &mendlog_client::Result<Receipts>,
) -> Option<u64> {
    if !answer.as_ref().ok()?.outcomes.contains(&Outcome::TooOld) {
        return None;
    }
    // Box this rare path, or it would make every request's future larger.
    Box::pin(window_start(client)).await.ok()
}

/// Finds each of the sampled transfers by its ID. One that has left the ID window is read from the
/// log at its position, because a search of the archive for hundreds of IDs outlasts any deadline.
async fn look_up(
    client: &Client,
    sample: &[(u64, Transfer)],
    incarnation: u64,
) -> Result<Vec<Option<Entry>>> {
    let ids: Vec<_> = sample.iter().map(|sent| sent.1.id).collect();
    let found = client.search_transfers(Search::default(), &ids).await?;
    let entry_of = async |(position, transfer): &(u64, Transfer)| {
        if !found.not_in_window.contains(&transfer.id) {
            let has_id = |entry: &&Entry| entry.transfer().is_some_and(|it| it.id == transfer.id);
            return Ok(found.entries.iter().find(has_id).cloned());
        }
        let feed = client.read_log(position - 1).in_incarnation(incarnation);
        Ok(feed.limit(1).next().await?.and_then(|mut page| page.pop()))
    };
    let entries = stream::iter(sample).map(entry_of);
    entries.buffered(LOG_READS_AT_ONCE).try_collect().await
}
