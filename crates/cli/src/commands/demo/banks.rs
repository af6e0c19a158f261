//! The demo's load: tasks that make payments continuously and record each acknowledgment, so that
//! the ledger can be checked afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_client::{Account, AccountId, Client, MAX_ITEMS, Outcome, Transfer};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::error::{Error, Result};

const ACCOUNTS: u64 = 1000;
const PAYERS: usize = 64;

/// The pause between one payer's payments, which leaves a small machine enough time for six
/// replicas.
const PAYER_PAUSE: Duration = Duration::from_millis(5);

/// The running payers.
pub struct Banks {
    client: Client,
    history: Arc<Mutex<History>>,
    payers: JoinSet<Result>,
}

struct History {
    /// The acknowledged payments in order of acknowledgment, each with its position.
    paid: Vec<(Transfer, u64)>,
    last_answer: Instant,
    longest_pause: Duration,
    closing: bool,
}

fn account_ids() -> impl Iterator<Item = AccountId> {
    (1..=ACCOUNTS).map(AccountId)
}

impl Banks {
    /// Opens the accounts, and starts the payers.
    pub async fn open(client: Client) -> Result<Self> {
        let accounts =
            account_ids().map(|id| Account::new(id, 1, "GBP").with_overdraft_limit(1 << 50));
        client
            .create_accounts(accounts.collect())
            .await?
            .all_accepted()?;
        let history = History {
            paid: Vec::new(),
            last_answer: Instant::now(),
            longest_pause: Duration::ZERO,
            closing: false,
        };
        let history = Arc::new(Mutex::new(history));
        let payers = (0..PAYERS)
            .map(|_| keep_paying(client.clone(), history.clone()))
            .collect();
        Ok(Self {
            client,
            history,
            payers,
        })
    }

    /// How many payments have been acknowledged.
    pub fn acknowledged(&self) -> usize {
        self.history.lock().paid.len()
    }

    /// The log position of an acknowledged payment, chosen by `share`: 0 is the first to be
    /// acknowledged, and 0.5 is the middle one.
    pub fn settled_position(&self, share: f64) -> Result<u64> {
        let paid = &self.history.lock().paid;
        let payment = paid.get((paid.len() as f64 * share) as usize);
        payment
            .map(|&(_, position)| position)
            .ok_or_else(|| Error::new("no payment has been acknowledged"))
    }

    /// The longest time without an answer since this method was last called, including the time
    /// since the latest answer.
    pub fn take_longest_pause(&self) -> Duration {
        let mut history = self.history.lock();
        std::mem::take(&mut history.longest_pause).max(history.last_answer.elapsed())
    }

    /// Stops the payers, after their current payments have been answered.
    pub async fn close(self) -> Result<Payments> {
        self.history.lock().closing = true;
        self.payers
            .join_all()
            .await
            .into_iter()
            .collect::<Result>()?;
        let paid = std::mem::take(&mut self.history.lock().paid);
        Ok(Payments {
            client: self.client,
            paid,
        })
    }
}

/// Every payment that was acknowledged, with its position.
pub struct Payments {
    client: Client,
    paid: Vec<(Transfer, u64)>,
}

impl Payments {
    /// Checks every payment and every balance against the cluster. Returns the number of payments.
    pub async fn check(&self) -> Result<usize> {
        let paid = &self.paid;
        let mut balances: BTreeMap<_, i64> = account_ids().map(|id| (id, 0)).collect();
        for page in paid.chunks(MAX_ITEMS) {
            let ids: Vec<_> = page.iter().map(|(transfer, _)| transfer.id).collect();
            let mut entries = self.client.transfers(&ids).await?.into_iter();
            for (transfer, position) in page {
                let entry = entries
                    .next()
                    .filter(|entry| entry.outcome == Some(Outcome::Accepted));
                if !entry.is_some_and(|entry| {
                    entry.position == *position && entry.transfer() == Some(transfer)
                }) {
                    return Err(Error::new(format!(
                        "payment {} is not at position {position}",
                        transfer.id
                    )));
                }
                *balances.entry(transfer.debit).or_default() -= transfer.amount as i64;
                *balances.entry(transfer.credit).or_default() += transfer.amount as i64;
            }
        }
        let states = self
            .client
            .accounts(&account_ids().collect::<Vec<_>>())
            .await?;
        if !states
            .iter()
            .map(|state| (state.account.id, state.balance))
            .eq(balances)
        {
            return Err(Error::new(
                "the balances are not the sums of the acknowledged payments",
            ));
        }
        Ok(paid.len())
    }
}

async fn keep_paying(client: Client, history: Arc<Mutex<History>>) -> Result {
    while !history.lock().closing {
        let debit = rand::random_range(0..ACCOUNTS);
        let credit = (debit + rand::random_range(1..ACCOUNTS)) % ACCOUNTS;
        let transfer = Transfer::new(
            AccountId(debit + 1),
            AccountId(credit + 1),
            rand::random_range(1..100_000),
        );
        let position = client.pay(transfer.clone()).await?;
        history.lock().record(transfer, position);
        tokio::time::sleep(PAYER_PAUSE).await;
    }
    Ok(())
}

impl History {
    fn record(&mut self, transfer: Transfer, position: u64) {
        self.paid.push((transfer, position));
        self.longest_pause = self.longest_pause.max(self.last_answer.elapsed());
        self.last_answer = Instant::now();
    }
}
