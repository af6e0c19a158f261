//! Reads the whole log and all the accounts, from the backups where it can.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use mendlog_client::{AccountId, AccountState, Client, Entry, MAX_LIST_ITEMS, Period};
use tokio::sync::Semaphore;

use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::spare_backups::spare_backups;

/// How many parts of the log are worked on at once.
pub const WORKERS: usize = 8;
/// How many calls are made at once.
const READERS: usize = 6;
/// The entries in one part, which becomes one row group.
pub const PART_ENTRIES: usize = 32_768;

/// The cluster that is exported.
pub struct Source {
    /// Each prefers another backup, and can fall back on any replica.
    clients: Vec<Client>,
}

impl Source {
    /// Finds the backups. Fails if the caller is shown only one bank's part of the ledger.
    pub async fn connect(cluster: &Cluster) -> Result<Self> {
        let clients = spare_backups(cluster).await?;
        // A bank is never shown the default limits.
        let limits = clients[0].limits(None).await?;
        if limits.iter().all(|it| it.bank.is_some()) {
            return Err(
                Error::new("an export needs an auditor's or an operator's certificate")
                    .help("a bank can write its own payments with `mendlog cycle export`"),
            );
        }
        Ok(Self { clients })
    }

    /// A client for small reads.
    pub fn client(&self) -> &Client {
        &self.clients[0]
    }

    /// The log's present incarnation. Some entry must have been logged at or after `time`.
    pub async fn incarnation(&self, time: u64) -> Result<u64> {
        let period = Period {
            since: Some(UNIX_EPOCH + Duration::from_nanos(time)),
            until: None,
        };
        let mut feed = self.client().read_log(0).during(period).limit(1);
        feed.next().await?.ok_or_else(restored)?;
        Ok(feed.incarnation())
    }

    /// Calls `visit` with every account that had been opened before this call, and with the position at
    /// which it was read.
    ///
    /// The banks' lists can be read side by side, but each costs a call, however short it is. So the one
    /// list of all accounts is read first, for as long as those calls would take.
    pub async fn each_account(&self, mut visit: impl FnMut(u64, AccountState)) -> Result {
        let banks = self.client().positions(None).await?.banks;
        let mut last_listed = BTreeMap::from_iter(banks.iter().map(|it| (it.bank, None)));
        let mut after = None;
        for _ in 0..last_listed.len().div_ceil(READERS) {
            let page = self.client().list_accounts_at(None, after, MAX_LIST_ITEMS);
            let (position, accounts) = page.await?;
            let is_last = accounts.len() < MAX_LIST_ITEMS as usize;
            for state in accounts {
                after = Some(state.account.id);
                last_listed.insert(state.account.bank, after);
                visit(position, state);
            }
            if is_last {
                return Ok(());
            }
        }
        self.each_later_account(last_listed, visit).await
    }

    /// Visits each bank's accounts after the one that was last listed.
    async fn each_later_account(
        &self,
        last_listed: BTreeMap<u32, Option<AccountId>>,
        mut visit: impl FnMut(u64, AccountState),
    ) -> Result {
        let read = |client: &Client, bank, after| {
            let client = client.clone();
            tokio::spawn(async move {
                let page = client
                    .list_accounts_at(Some(bank), after, MAX_LIST_ITEMS)
                    .await;
                (client, bank, page)
            })
        };
        let mut banks = last_listed.into_iter();
        let first = self.clients.iter().cycle().take(READERS).zip(&mut banks);
        let mut reads = FuturesUnordered::from_iter(
            first.map(|(client, (bank, after))| read(client, bank, after)),
        );
        while let Some((client, bank, page)) = reads.try_next().await? {
            let (position, accounts) = page?;
            let next = match accounts.get(MAX_LIST_ITEMS as usize - 1) {
                Some(last) => Some((bank, Some(last.account.id))),
                None => banks.next(),
            };
            reads.extend(next.map(|(bank, after)| read(&client, bank, after)));
            accounts.into_iter().for_each(|it| visit(position, it));
        }
        Ok(())
    }

    /// Has the workers run `work` on the entries at some positions, a part each. The results are in order.
    pub fn map_parts<T: Send + 'static>(
        &self,
        incarnation: u64,
        positions: RangeInclusive<u64>,
        work: impl Fn(Vec<Entry>) -> Result<T> + Send + Sync + 'static,
    ) -> impl Stream<Item = Result<T>> {
        let shared = Arc::new((work, Semaphore::new(READERS)));
        let last = *positions.end();
        let start = move |(first, client): (u64, Client)| {
            let shared = shared.clone();
            let part = first..=last.min(first + PART_ENTRIES as u64 - 1);
            tokio::spawn(async move {
                let (work, readers) = &*shared;
                let turn = readers.acquire().await?;
                let entries = read_part(client, incarnation, part).await?;
                drop(turn);
                tokio::task::block_in_place(|| work(entries))
            })
        };
        let parts = positions
            .step_by(PART_ENTRIES)
            .zip(self.clients.iter().cloned().cycle());
        stream::iter(parts.map(start))
            .buffered(WORKERS)
            .map(|joined| joined?)
    }
}

async fn read_part(
    client: Client,
    incarnation: u64,
    positions: RangeInclusive<u64>,
) -> Result<Vec<Entry>> {
    let feed = client.read_log(positions.start() - 1);
    let mut feed = feed.in_incarnation(incarnation).through(*positions.end());
    let mut entries = Vec::with_capacity(positions.clone().count());
    while let Some(page) = feed.next().await? {
        entries.extend(page);
    }
    let is_whole = entries.iter().map(|it| it.position).eq(positions);
    match is_whole && feed.incarnation() == incarnation {
        true => Ok(entries),
        false => Err(restored()),
    }
}

/// The error for a log that is no longer the one that was being read.
pub fn restored() -> Error {
    Error::new("the ledger was restored during the export").help("run it again")
}
