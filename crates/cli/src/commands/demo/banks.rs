//! The demo's customers: they pay all the time, remember each answer, and hold the cluster to them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_client::{Account, AccountId, Client, MAX_ITEMS, Outcome, Transfer};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::error::{Error, Result};

const ACCOUNTS: u64 = 1000;
const PAYERS: usize = 64;

/// Each payer rests this long between payments, which leaves a small machine room for six replicas.
const REST: Duration = Duration::from_millis(5);

pub struct Banks {
    client: Client,
    memory: Arc<Mutex<Memory>>,
    payers: JoinSet<Result>,
}

struct Memory {
    /// In the order acknowledged, each with its position.
    paid: Vec<(Transfer, u64)>,
    last_answer: Instant,
    longest_pause: Duration,
    closing: bool,
}

fn account_ids() -> impl Iterator<Item = AccountId> {
    (1..=ACCOUNTS).map(AccountId)
}

impl Banks {
    pub async fn open(client: Client) -> Result<Self> {
        let accounts =
            account_ids().map(|id| Account::new(id, 1, "GBP").with_overdraft_limit(1 << 50));
        client
            .create_accounts(accounts.collect())
            .await?
            .all_accepted()?;
        let memory = Memory {
            paid: Vec::new(),
            last_answer: Instant::now(),
            longest_pause: Duration::ZERO,
            closing: false,
        };
        let memory = Arc::new(Mutex::new(memory));
        let payers = (0..PAYERS)
            .map(|_| keep_paying(client.clone(), memory.clone()))
            .collect();
        Ok(Self {
            client,
            memory,
            payers,
        })
    }

    pub fn acknowledged(&self) -> usize {
        self.memory.lock().paid.len()
    }

    /// The position of the payment that is this share of the way through those acknowledged.
    pub fn settled_position(&self, share: f64) -> Result<u64> {
        let paid = &self.memory.lock().paid;
        let payment = paid.get((paid.len() as f64 * share) as usize);
        payment
            .map(|&(_, position)| position)
            .ok_or_else(|| Error::new("no payment has been acknowledged"))
    }

    /// The longest time without an answer since this was last asked.
    pub fn take_longest_pause(&self) -> Duration {
        let mut memory = self.memory.lock();
        std::mem::take(&mut memory.longest_pause).max(memory.last_answer.elapsed())
    }

    /// Stops paying, once the payments that are under way have been answered.
    pub async fn close(self) -> Result<Payments> {
        self.memory.lock().closing = true;
        self.payers
            .join_all()
            .await
            .into_iter()
            .collect::<Result>()?;
        let paid = std::mem::take(&mut self.memory.lock().paid);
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
    /// Looks up every payment and every balance. Gives the number of payments.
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

async fn keep_paying(client: Client, memory: Arc<Mutex<Memory>>) -> Result {
    while !memory.lock().closing {
        let debit = rand::random_range(0..ACCOUNTS);
        let credit = (debit + rand::random_range(1..ACCOUNTS)) % ACCOUNTS;
        let transfer = Transfer::new(
            AccountId(debit + 1),
            AccountId(credit + 1),
            rand::random_range(1..100_000),
        );
        let position = client.pay(transfer.clone()).await?;
        memory.lock().remember(transfer, position);
        tokio::time::sleep(REST).await;
    }
    Ok(())
}

impl Memory {
    fn remember(&mut self, transfer: Transfer, position: u64) {
        self.paid.push((transfer, position));
        self.longest_pause = self.longest_pause.max(self.last_answer.elapsed());
        self.last_answer = Instant::now();
    }
}
