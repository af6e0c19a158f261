//! A background load of payments that continues while a test injects faults, and a check that the
//! log holds every payment that the cluster acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use mendlog_client::{Account, AccountId, Client, Outcome, Transfer};
use tokio::task::JoinSet;

use crate::cluster::{Cluster, eventually};

const PAYERS: u64 = 12;

/// The account that every payer pays.
const SHOP: AccountId = AccountId(PAYERS + 1);

/// Acknowledged transfers, by position.
type Paid = BTreeMap<u64, Transfer>;

pub struct Load {
    payers: JoinSet<Paid>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    acknowledged: AtomicUsize,
    ending: AtomicBool,
    is_marked: AtomicBool,
}

/// Opens accounts 1 to 13, each with a large overdraft.
pub async fn open_accounts(client: &Client) {
    let accounts =
        (1..=SHOP.0).map(|id| Account::new(AccountId(id), 1, "GBP").with_overdraft_limit(1 << 50));
    client
        .create_accounts(accounts.collect())
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
}

/// Submits the transfers in one call, and asserts that every one is accepted.
pub async fn pay_all(client: &Client, transfers: Vec<Transfer>) {
    let receipts = client.submit(transfers).await.unwrap();
    receipts.all_accepted().unwrap();
}

impl Load {
    pub async fn start(cluster: &Cluster) -> Self {
        open_accounts(&cluster.client()).await;
        let progress = Arc::new(Progress::default());
        let payers = (1..=PAYERS)
            .map(|payer| pay(cluster.client(), payer, progress.clone()))
            .collect();
        let load = Self { payers, progress };
        load.assert_goes_on().await;
        load
    }

    /// Waits for more acknowledgments than can already have been in flight, which shows that the
    /// cluster is still committing.
    pub async fn assert_goes_on(&self) {
        let goal = self.progress.acknowledged.load(Relaxed) + 10 * PAYERS as usize;
        eventually(async || match self.progress.acknowledged.load(Relaxed) {
            count if count < goal => Err(format!("payments stalled at {count}")),
            _ => Ok(()),
        })
        .await;
    }

    /// Says that the senders have been marked after a restore, so that no later attempt may have to wait.
    pub fn note_marks(&self) {
        self.progress.is_marked.store(true, Relaxed);
    }

    /// Stops the load. Asserts that the transfers in the log are exactly the acknowledged payments,
    /// and that the replicas agree.
    pub async fn assert_nothing_lost(self, cluster: &mut Cluster) {
        self.progress.ending.store(true, Relaxed);
        let mut paid = Paid::new();
        for (position, transfer) in self.payers.join_all().await.into_iter().flatten() {
            assert_eq!(
                paid.insert(position, transfer),
                None,
                "position {position} was given twice"
            );
        }

        let client = cluster.client();
        let mut logged = Paid::new();
        let mut feed = client.read_log(0);
        while let Some(page) = feed.next().await.unwrap() {
            for entry in page.iter().filter(|entry| entry.transfer().is_some()) {
                assert_eq!(entry.outcome, Some(Outcome::Accepted), "{entry:?}");
                logged.insert(entry.position, entry.transfer().unwrap().clone());
            }
        }
        assert_eq!(
            paid.iter()
                .find(|&(position, transfer)| logged.get(position) != Some(transfer)),
            None
        );
        assert_eq!(logged.len(), paid.len());

        let takings = paid
            .values()
            .map(|transfer| transfer.amount as i64)
            .sum::<i64>();
        assert_eq!(
            client.account(SHOP).await.unwrap().unwrap().balance,
            takings
        );
        cluster.assert_converges().await;
    }
}

/// Stops and starts each replica in turn, under a load that must continue throughout and lose
/// nothing.
pub async fn assert_restarts_in_turn(cluster: &mut Cluster) {
    let load = Load::start(cluster).await;
    for replica in cluster.all() {
        cluster.stop([replica]);
        load.assert_goes_on().await;
        cluster.start([replica]).settle().await;
    }
    load.assert_nothing_lost(cluster).await;
}

/// Returns the position of the first transfer. A payer whose transfers were never refused sends them again
/// after a restore: it names the incarnation, and waits for the marks.
async fn submit_past_the_fence(
    client: &Client,
    transfers: &[Transfer],
    progress: &Progress,
) -> u64 {
    let mut sender = client.clone();
    let mut is_named = false;
    loop {
        let was_marked = progress.is_marked.load(Relaxed);
        let refusal = match sender.submit(transfers.to_vec()).await {
            Ok(receipts) => return receipts.first_position,
            Err(error) => error.to_string(),
        };
        let must_name = !is_named && refusal.contains("naming the incarnation");
        let must_wait = !was_marked && refusal.contains("a transfer must wait until");
        assert!(must_name || must_wait, "{refusal}");
        let incarnation = client.incarnation().await.unwrap();
        assert_ne!(incarnation, 0, "fenced with no restore: {refusal}");
        if must_name {
            sender = client.in_incarnation(incarnation);
            is_named = true;
        } else {
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    }
}

async fn pay(client: Client, payer: u64, progress: Arc<Progress>) -> Paid {
    let mut paid = Paid::new();
    while !progress.ending.load(Relaxed) {
        // Make one payer's requests large enough to span several blocks.
        let count = if payer == 1 { 200 } else { 1 };
        let transfers: Vec<_> = (1..=count)
            .map(|n| Transfer::new(AccountId(payer), SHOP, payer * n))
            .collect();
        let first = submit_past_the_fence(&client, &transfers, &progress).await;
        assert!(
            paid.last_key_value().is_none_or(|(&last, _)| last < first),
            "the log went backward"
        );
        paid.extend((first..).zip(transfers));
        progress.acknowledged.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(count.clamp(2, 20))).await;
    }
    paid
}
