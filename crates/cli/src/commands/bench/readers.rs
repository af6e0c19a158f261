//! Callers that read accounts as fast as they are answered, beside the load of transfers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mendlog_client::{AccountId, Client, Options};
use tokio::runtime::{self, Runtime};
use tokio::task::JoinSet;

use super::Args;
use super::expected_balances::ExpectedBalances;
use super::tally::Tally;
use crate::error::Result;

/// The running readers. Each returns how many answers it had, or the first that was wrong.
pub struct Readers {
    runtime: Option<Runtime>,
    tasks: JoinSet<Result<u64, String>>,
    is_over: Arc<AtomicBool>,
}

impl Readers {
    /// Starts `--readers` callers, on threads of their own.
    pub fn start(args: &Args, expected: &Arc<ExpectedBalances>) -> Result<Self> {
        let mut readers = Self {
            runtime: None,
            tasks: JoinSet::new(),
            is_over: Arc::default(),
        };
        if args.readers == 0 {
            return Ok(readers);
        }
        let mut builder = runtime::Builder::new_multi_thread();
        let runtime = builder
            .worker_threads(2)
            .thread_name("read")
            .enable_all()
            .build()?;
        let inside = readers.runtime.insert(runtime).enter();
        for nth in 0..args.readers {
            let options = Options {
                in_order: true,
                ..args.cluster.options()?
            };
            let client = Client::new(args.read_addresses_for(nth.into()), options)?;
            readers.tasks.spawn(read(
                client,
                expected.clone(),
                args.accounts,
                readers.is_over.clone(),
            ));
        }
        drop(inside);
        Ok(readers)
    }

    /// Stops the readers, and adds what they found to `tally`.
    pub async fn finish(mut self, tally: &mut Tally) {
        self.is_over.store(true, Relaxed);
        for result in std::mem::take(&mut self.tasks).join_all().await {
            match result {
                Ok(reads) => tally.reads += reads,
                Err(wrong) => {
                    tally.wrong += 1;
                    tally.first_wrong.get_or_insert(wrong);
                }
            }
        }
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn read(
    client: Client,
    expected: Arc<ExpectedBalances>,
    accounts: u32,
    is_over: Arc<AtomicBool>,
) -> Result<u64, String> {
    let (mut reads, mut position) = (0, 0);
    while !is_over.load(Relaxed) {
        let id = AccountId(expected.first_account + u64::from(rand::random_range(..accounts)));
        let Ok(statement) = client.statement(id, None, 1).await else {
            continue;
        };
        let account = &statement.account.account;
        if (account.id, Some(account.bank)) != (id, expected.bank_of(id))
            || statement.position < position
        {
            return Err(format!(
                "after position {position}, account {} had {statement:?}",
                id.0
            ));
        }
        (reads, position) = (reads + 1, statement.position);
    }
    Ok(reads)
}
