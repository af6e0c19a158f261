//! The soak test's steady load, and a check that the log holds every transfer that the cluster
//! acknowledged.
//!
//! There are too many transfers to remember, so the payers and the log are each summarized as a
//! count and a sum of hashes. The two summaries agree only if the log's accepted transfers are
//! exactly the acknowledged transfers, each at its acknowledged position.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use mendlog_client::{Account, AccountId, Client, Outcome, Transfer};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::cluster::Cluster;

const ACCOUNTS: u64 = 200_000;
/// The account that every request pays.
const SHOP: AccountId = AccountId(1);
/// The number of payers. Each sends `BATCH` transfers every `PERIOD`, which makes 20,000 transfers
/// a second in all.
const PAYERS: u64 = 50;
const BATCH: u64 = 40;
const PERIOD: Duration = Duration::from_millis(100);
/// Each payer replaces its client ID after this many requests, so that idle clients accumulate as
/// they would in production.
const REQUESTS_PER_CLIENT: u64 = 300;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Digest {
    transfers: u64,
    hashes: u64,
    /// The total amount that has been paid to the `SHOP` account.
    takings: u64,
}

impl Digest {
    fn add(&mut self, position: u64, transfer: &Transfer) {
        let fields = (
            position,
            transfer.id,
            transfer.debit.0,
            transfer.credit.0,
            transfer.amount,
        );
        self.merge(Self {
            transfers: 1,
            hashes: BuildHasherDefault::<DefaultHasher>::default().hash_one(fields),
            takings: if transfer.credit == SHOP {
                transfer.amount
            } else {
                0
            },
        });
    }

    fn merge(&mut self, other: Self) {
        self.transfers += other.transfers;
        self.hashes = self.hashes.wrapping_add(other.hashes);
        self.takings += other.takings;
    }
}

pub struct Payers {
    tasks: JoinSet<Digest>,
    ending: Arc<AtomicBool>,
    /// A hold, with its log position. It stays open for the whole run, long after its ID has left
    /// the ID window.
    hold: (u64, Transfer),
    /// The log positions of the first ten payments to the `SHOP` account, oldest first.
    first_takings: Vec<u64>,
    before_load: Digest,
}

impl Payers {
    pub async fn start(cluster: &Cluster) -> Self {
        let client = cluster.client();
        let ids: Vec<u64> = (1..=ACCOUNTS).collect();
        for ids in ids.chunks(10_000) {
            let open = |&id| Account::new(AccountId(id), 1, "GBP").with_overdraft_limit(1 << 50);
            client
                .create_accounts(ids.iter().map(open).collect())
                .await
                .unwrap()
                .all_accepted()
                .unwrap();
        }
        let mut before_load = Digest::default();
        let hold = Transfer::hold(
            AccountId(2),
            AccountId(3),
            7,
            Duration::from_secs(7 * 24 * 3600),
        );
        let hold = (client.pay(hold.clone()).await.unwrap(), hold);
        before_load.add(hold.0, &hold.1);
        let mut first_takings = Vec::new();
        for transfer in (1..=10).map(|amount| Transfer::new(AccountId(2), SHOP, amount)) {
            let position = client.pay(transfer.clone()).await.unwrap();
            before_load.add(position, &transfer);
            first_takings.push(position);
        }

        let ending = Arc::new(AtomicBool::new(false));
        let addresses = cluster.addresses();
        let options = cluster.options.clone();
        let connect = move || Client::new(addresses.clone(), options.clone()).unwrap();
        let tasks = (0..PAYERS)
            .map(|payer| pay(connect.clone(), payer, ending.clone()))
            .collect();
        Self {
            tasks,
            ending,
            hold,
            first_takings,
            before_load,
        }
    }

    /// Ends the load, reads the whole log, and asserts that each acknowledged transfer was accepted
    /// exactly once. By now nearly all of the log is in the archive.
    pub async fn assert_nothing_lost_or_repeated(self, cluster: &Cluster) {
        self.ending.store(true, Relaxed);
        let mut paid = self.before_load;
        self.tasks
            .join_all()
            .await
            .into_iter()
            .for_each(|digest| paid.merge(digest));
        let client = cluster.client();
        let post = self.hold.1.post(7);
        paid.add(client.pay(post.clone()).await.unwrap(), &post);

        let mut logged = Digest::default();
        let mut feed = client.read_log(0);
        while let Some(page) = feed.next().await.unwrap() {
            for entry in page
                .iter()
                .filter(|entry| entry.outcome == Some(Outcome::Accepted))
            {
                entry
                    .transfer()
                    .inspect(|transfer| logged.add(entry.position, transfer));
            }
        }
        assert_eq!(logged, paid);
        assert_eq!(
            client.account(SHOP).await.unwrap().unwrap().balance,
            paid.takings as i64
        );

        let before = self.first_takings.last().map(|last| last + 1);
        let oldest = client.statement(SHOP, before, 100).await.unwrap().entries;
        assert!(
            oldest
                .iter()
                .rev()
                .map(|entry| entry.position)
                .eq(self.first_takings)
        );
    }
}

async fn pay(connect: impl Fn() -> Client, payer: u64, ending: Arc<AtomicBool>) -> Digest {
    let mut paid = Digest::default();
    let mut client = connect();
    tokio::time::sleep(PERIOD * payer as u32 / PAYERS as u32).await;
    let mut ticks = interval(PERIOD);
    // After a fault, send the delayed requests in a burst, so that every ID window has the same
    // number of transfers.
    ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
    for request in payer * REQUESTS_PER_CLIENT / PAYERS.. {
        ticks.tick().await;
        if ending.load(Relaxed) {
            break;
        }
        if request % REQUESTS_PER_CLIENT == 0 {
            client = connect();
        }
        let transfers: Vec<_> = (0..BATCH).map(transfer).collect();
        let receipts = client.submit(transfers.clone()).await.unwrap();
        receipts.all_accepted().unwrap();
        (receipts.first_position..)
            .zip(&transfers)
            .for_each(|(position, it)| paid.add(position, it));
    }
    paid
}

/// Generates one transfer of a request. One transfer in each request pays the `SHOP` account, and
/// the others are between an even-numbered and an odd-numbered account.
fn transfer(nth: u64) -> Transfer {
    let even = || 2 * rand::random_range(1..ACCOUNTS / 2);
    let credit = if nth == 0 {
        SHOP
    } else {
        AccountId(even() + 1)
    };
    Transfer::new(AccountId(even()), credit, rand::random_range(1..1000))
}
