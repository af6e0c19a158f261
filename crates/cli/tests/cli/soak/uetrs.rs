//! `make soak-uetrs`: 900 banks of very different sizes send only version 4 IDs, each named by its
//! date, through many ID windows. The cluster has TLS and the default limits.
//!
//! No payment may be refused, no repeat may be paid, and disk use, memory and restart time must not
//! grow. `SOAK_WINDOWS`, `SOAK_WINDOW_PAYMENTS` and `SOAK_REPLICAS` change the size. The archive takes
//! about 125 bytes for each payment, under `TEST_CLUSTERS_DIR` if that is set.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use mendlog_client::{Account, AccountId, Client, Outcome, Transfer, Uuid};

use super::report::{self, Window};
use super::{RESTARTS_PER_WINDOW, STEADY, bucket, measure, setting, time_restart};
use crate::cluster::{Cluster, Ran};
use crate::curl;
use crate::operating::sample;

const BANKS: u64 = 900;
/// The account that every bank pays. No bank's own is paid, so that no two errors can cancel.
const PAYEE: AccountId = AccountId(BANKS + 1);
/// The most payments in one request.
const REQUEST_PAYMENTS: u64 = 1000;
/// The windows that the last ones are compared with. Memory takes 15 windows to reach its level. A
/// window is a tenth longer than an epoch, so disk use rises and falls every ten or eleven windows,
/// and a group that did not span whole rounds would measure only its place in one.
const EARLY_WINDOWS: Range<usize> = 15..36;

/// A bank, which has the account with its own number.
struct Bank {
    number: u64,
    client: Client,
    /// How many payments it sends in each window.
    share: u64,
    /// How many it has sent in all. Each pays 1 into [`PAYEE`].
    paid: u64,
    /// Its first payment in each window, and where that was logged.
    firsts: Vec<(Transfer, u64)>,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "sends 126 million payments; run it with `make soak-uetrs`"]
async fn uetrs_are_never_refused_or_paid_twice_and_take_no_more_room_with_age() {
    let count = setting("SOAK_WINDOWS", 126);
    let payments = setting("SOAK_WINDOW_PAYMENTS", 1_000_000);
    assert!(count as usize >= EARLY_WINDOWS.end + EARLY_WINDOWS.len());
    let mut cluster = secure_cluster(setting("SOAK_REPLICAS", 6) as usize, payments).await;
    let mut banks = open_banks(&cluster, payments).await;

    let mut windows = Vec::new();
    let mut span = Duration::from_secs(1);
    for number in 0..count {
        let metrics_url = format!("http://{}/metrics", cluster.http_address(STEADY));
        let disks = Vec::from_iter(cluster.all().map(|it| cluster.data(it)));
        let (pid, url) = (cluster.pid(STEADY), metrics_url.clone());
        let measuring = tokio::task::spawn_blocking(move || measure(pid, &url, &disks, span));
        let began = Instant::now();
        join_all(banks.iter_mut().map(|it| it.pass_window(number))).await;
        span = began.elapsed();
        let samples = measuring.await.unwrap();

        let mut restarts = Vec::new();
        for nth in 0..RESTARTS_PER_WINDOW {
            let replica = 1 + nth % (cluster.all().len() - 1);
            restarts.push(time_restart(&mut cluster, replica).await);
            cluster.settle().await;
        }
        let metrics = curl::get(&metrics_url).unwrap().1;
        let window = Window {
            number: number as usize + 1,
            fault: "none",
            entries: sample(&metrics, "commit_position", "") as u64,
            pruned_epochs: sample(&metrics, "pruned_epochs", "") as u64,
            horizon: sample(&metrics, "id_window_horizon_position", "") as u64,
            samples,
            restarts,
        };
        println!("{window}");
        windows.push(window);
        assert_balances(&cluster, &banks).await;
        assert_eq!(sample(&metrics, "undated_ids_used_ratio", ""), 0.0);
    }

    let paid: u64 = banks.iter().map(|it| it.paid).sum();
    println!(
        "{paid} payments, of which the largest bank sent {}",
        banks[0].paid
    );
    cluster.assert_converges().await;
    let output = std::env::var_os("SOAK_OUTPUT").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
    report::write(Path::new(&output), &windows);
    report::assert_flat(&windows, EARLY_WINDOWS);
}

/// A cluster with an ID window of `entries` entries, which deletes history as early as it may.
async fn secure_cluster(replicas: usize, entries: u64) -> Cluster {
    let mut cluster = Cluster::unformatted(replicas, &["--geometry=small"]);
    cluster.certify();
    let other_banks = Vec::from_iter((4..=BANKS).map(|it| format!("bank-{it}")));
    cluster.certs(&format!("--dir certs --issue {}", other_banks.join(",")));
    for replica in cluster.all() {
        let sizes = [
            format!("--replicas={replicas}"),
            format!("--id-window=1s,{entries}"),
        ];
        Ran::of(cluster.member("format", replica).args(sizes)).assert_ok();
    }
    let store = bucket(&cluster, 0);
    fs::create_dir(&store).unwrap();
    cluster.add_flags([
        format!("--archive=file://{}", store.display()),
        "--keep=0s".into(),
        "--prune-with-one-store".into(),
    ]);
    cluster.start(0..replicas).settle().await;
    cluster
}

/// Opens the banks' accounts, and divides each window's payments among them by Zipf's law.
async fn open_banks(cluster: &Cluster, payments: u64) -> Vec<Bank> {
    let account = |number| Account {
        overdraft_limit: 1 << 40,
        ..Account::new(AccountId(number), number as u32, "GBP")
    };
    let accounts = Vec::from_iter((1..=PAYEE.0).map(account));
    let opened = cluster.client().create_accounts(accounts).await;
    opened.unwrap().all_accepted().unwrap();
    let weights: f64 = (1..=BANKS).map(|it| 1.0 / it as f64).sum();
    let bank = |number| Bank {
        number,
        client: cluster.client_as(&format!("certs/bank-{number}")),
        share: (payments as f64 / weights / number as f64).ceil() as u64,
        paid: 0,
        firsts: Vec::new(),
    };
    (1..=BANKS).map(bank).collect()
}

impl Bank {
    async fn pass_window(&mut self, window: u64) {
        let end = self.paid + self.share;
        let mut first = None;
        while self.paid < end {
            let count = REQUEST_PAYMENTS.min(end - self.paid);
            let payments = Vec::from_iter((0..count).map(|_| self.new_payment()));
            let leading = payments[0].clone();
            let receipts = self.client.submit(payments).await.unwrap();
            first.get_or_insert((leading, receipts.all_accepted().unwrap()));
            self.paid += count;
        }
        self.firsts.extend(first);

        // These are in the window, at its edge, and long before it.
        for window in [window, window.saturating_sub(2), 0] {
            let (payment, position) = self.firsts[window as usize].clone();
            let receipts = self.client.submit(vec![payment]).await.unwrap();
            let receipt = receipts.iter().next().unwrap();
            let is_first_answer =
                (receipt.outcome, receipt.position) == (Outcome::Accepted, position);
            assert!(
                is_first_answer || receipt.outcome == Outcome::TooOld,
                "{receipt:?}"
            );
        }
    }

    fn new_payment(&self) -> Transfer {
        Transfer::new(AccountId(self.number), PAYEE, 1)
            .named_by_date(Uuid::new_v4(), SystemTime::now())
    }
}

async fn assert_balances(cluster: &Cluster, banks: &[Bank]) {
    let ids = Vec::from_iter(banks.iter().map(|it| AccountId(it.number)));
    let accounts = cluster.client().accounts(&ids).await.unwrap();
    let expected = banks.iter().map(|it| -(it.paid as i64));
    assert_eq!(
        Vec::from_iter(accounts.iter().map(|it| it.balance)),
        Vec::from_iter(expected)
    );
}
