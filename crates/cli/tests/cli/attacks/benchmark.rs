//! Measures the effect of each attack on six replicas with TLS. `make attacks` runs it.
//!
//! The attackers target the primary, where an honest bank also pays, places holds, and opens new
//! connections. These environment variables change the run:
//!
//! - `ATTACKS`: comma-separated names. The default is `none`, a baseline, and then all attacks.
//! - `ATTACK_BANKS`: how many banks attack at once. The default is 8.
//! - `ATTACK_SECONDS`: how long the honest bank is measured under each attack. The default is 10.
//! - `TEST_CLUSTERS_DIR`: where the replicas keep their data.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use mendlog_client::{AccountId, Client, Options, Transfer, TransferKind};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::archive_searches::{self, History};
use super::catalog::{ALL, Attack};
use super::wire::Attacker;
use super::{HONEST, Running, cluster_of, evidence, get, ledger_floods, peak_memory, samples};

const MAX_MEMORY_MIB: u64 = 1024;
const MAX_P99: Duration = Duration::from_millis(50);
const MAX_LATENESS: Duration = Duration::from_secs(1);

const HOLD_TIMEOUT: Duration = Duration::from_secs(1);

/// An honest call that takes longer than this has failed.
const DEADLINE: Duration = Duration::from_secs(2);

const NO_ATTACK: Attack = Attack {
    name: "none",
    has_certificate: false,
    reasons: &[],
    run: |_| Box::pin(async {}),
};

/// The latencies of one kind of call, each measured from when the call was due.
struct Waits {
    sorted: Vec<Duration>,
    /// The 99th percentile of the calls that were due in each second.
    p99_by_second: Vec<Duration>,
    failed: usize,
}

impl Waits {
    /// Makes calls at a steady rate, whether or not earlier ones have been answered.
    async fn measure<F>(per_second: u32, seconds: u32, call: impl Fn(u32) -> F) -> Self
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let began = Instant::now();
        let mut calls = JoinSet::new();
        for number in 0..per_second * seconds {
            let due = began + Duration::from_secs(number.into()) / per_second;
            sleep_until(due).await;
            let call = timeout(DEADLINE, call(number));
            calls
                .spawn(async move { (number / per_second, call.await == Ok(true), due.elapsed()) });
        }
        let mut calls = calls.join_all().await;
        calls.sort_by_key(|&(second, _, wait)| (second, wait));
        let seconds = calls.chunks(per_second as usize);
        let p99_by_second = seconds
            .map(|calls| calls[calls.len() * 99 / 100].2)
            .collect();
        let mut sorted: Vec<_> = calls.iter().map(|&(.., wait)| wait).collect();
        sorted.sort();
        Self {
            sorted,
            p99_by_second,
            failed: calls
                .iter()
                .filter(|&&(_, succeeded, _)| !succeeded)
                .count(),
        }
    }

    fn percentile(&self, percent: usize) -> Duration {
        self.sorted[self.sorted.len() * percent / 100]
    }
}

/// Makes the honest bank's call `number`, and returns whether it was accepted. Most calls are a
/// single payment, but one in twenty is a hold and one in fifty is a batch of 300 payments.
async fn pay(client: Client, number: u32) -> bool {
    let from = AccountId(1);
    let to = AccountId(2);
    let transfers = match number % 100 {
        1 | 51 => (0..300).map(|_| Transfer::new(from, to, 1)).collect(),
        n if n % 20 == 0 => vec![Transfer::hold(from, to, 1, HOLD_TIMEOUT)],
        _ => vec![Transfer::new(from, to, 1)],
    };
    client
        .submit(transfers)
        .await
        .is_ok_and(|receipts| receipts.all_accepted().is_ok())
}

/// The longest delay in expiring one of the honest bank's holds, by the log's timestamps. `None` if
/// a hold has not expired, or if the log could not be read.
async fn worst_lateness(client: &Client) -> Option<Duration> {
    let mut feed = client.read_log(0);
    let mut open = HashMap::new();
    let mut worst = Duration::ZERO;
    while let Some(page) = feed.next().await.ok()? {
        for entry in page {
            let Some(transfer) = entry.transfer() else {
                continue;
            };
            if let TransferKind::Hold { .. } = transfer.kind
                && transfer.debit == AccountId(1)
            {
                open.insert(transfer.id, entry.time);
            } else if let Some(placed) = transfer.kind.hold_id().and_then(|hold| open.remove(&hold))
            {
                worst = worst
                    .max(Duration::from_nanos(entry.time - placed).saturating_sub(HOLD_TIMEOUT));
            }
        }
    }
    open.is_empty().then_some(worst)
}

/// One attack's row of the results table, and whether it met every limit.
struct Row {
    text: String,
    passed: bool,
}

/// Measures one attack. If the measurement panics, as it does when a replica dies, this attack's
/// row is marked as failed and the other attacks still run.
async fn row_of(attack: &Attack, banks: u32, seconds: u32) -> Row {
    eprintln!("measuring {} for {seconds} s", attack.name);
    let row = AssertUnwindSafe(measure(attack, banks, seconds))
        .catch_unwind()
        .await;
    row.unwrap_or_else(|_| Row {
        text: format_row([
            attack.name,
            "-",
            "-",
            "-",
            "-",
            "-",
            "-",
            "FAILED",
            "it panicked: see above",
        ]),
        passed: false,
    })
}

async fn measure(attack: &Attack, banks: u32, seconds: u32) -> Row {
    let (mut cluster, history) = if attack.name == archive_searches::ATTACK.name {
        let (cluster, history) = History::start(1 + banks).await;
        (cluster, Some(history))
    } else {
        (cluster_of(6, 1 + banks).await, None)
    };
    let primary = cluster.settle().await;
    let address = cluster.address(primary);
    let http = cluster.http_address(primary);
    let options = Options {
        deadline: DEADLINE,
        ..cluster.options_of(HONEST)
    };
    let connect = || Client::new([&address], options.clone()).unwrap();
    let honest = connect();
    assert!(pay(honest.clone(), 2).await);

    let running = Running::start(attack, &cluster, primary, 2..=1 + banks);
    let failed_old_reads = async {
        let Some(history) = &history else { return 0 };
        let read = |_| history.is_served(Attacker::new(&cluster, primary, 1));
        let reads = Waits::measure(1, seconds, read).await;
        let waits = Vec::from_iter(reads.p99_by_second.iter().map(Duration::as_millis));
        eprintln!("{} old reads failed; in ms: {waits:?}", reads.failed);
        reads.failed
    };
    let (failed_old_reads, mut payments, connections, probes) = tokio::join!(
        failed_old_reads,
        Waits::measure(1000, seconds, |number| pay(honest.clone(), number)),
        Waits::measure(10, seconds, |_| pay(connect(), 2)),
        Waits::measure(20, seconds, |_| {
            let http = http.clone();
            async move { get(&http, "/livez").await.is_ok() }
        }),
    );
    sleep(HOLD_TIMEOUT + MAX_LATENESS).await;
    let page = get(&http, "/metrics").await.unwrap_or_default();
    drop(running);
    payments.failed += failed_old_reads;
    if let Some(history) = &history {
        history.store.delay_reads(0);
    }

    let named: Result<Vec<_>, _> = (2..=1 + banks)
        .map(|bank| evidence(&page, attack, bank))
        .collect();
    let lateness = worst_lateness(&cluster.client_as(HONEST)).await;
    let memory = cluster
        .all()
        .map(|replica| peak_memory(cluster.pid(replica)))
        .max()
        .unwrap();
    let failed = payments.failed + connections.failed + probes.failed;
    let passed = memory < MAX_MEMORY_MIB
        && payments.percentile(99) < MAX_P99
        && failed == 0
        && lateness.is_some_and(|lateness| lateness < MAX_LATENESS)
        && named.is_ok();
    let millis = |wait: Duration| format!("{:.1}", wait.as_secs_f64() * 1e3);
    let mut text = format_row([
        attack.name,
        &memory.to_string(),
        &millis(payments.percentile(50)),
        &millis(payments.percentile(99)),
        &millis(connections.percentile(99)),
        &format!(
            "{}/{}/{}",
            payments.failed, connections.failed, probes.failed
        ),
        &lateness.map_or("never".to_owned(), millis),
        if passed { "ok" } else { "FAILED" },
        &named.map_or_else(|why| why, |mut all| all.remove(0)),
    ]);
    if payments.percentile(99) >= MAX_P99 {
        let by_second = Vec::from_iter(payments.p99_by_second.iter().map(Duration::as_millis));
        text += &format!("\n    p99 by second: {by_second:?}");
    }
    Row { text, passed }
}

fn format_row(
    [
        name,
        memory,
        p50,
        p99,
        connect,
        failed,
        late,
        verdict,
        named,
    ]: [&str; 9],
) -> String {
    format!(
        "{name:36} {memory:>5} {p50:>7} {p99:>7} {connect:>8} {failed:>10} {late:>7}  {verdict:7} {named}"
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a benchmark: run it with `make attacks`"]
async fn all_attacks() {
    let number =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().expect(name));
    let banks = number("ATTACK_BANKS", 8);
    let seconds = number("ATTACK_SECONDS", 10);
    let chosen = std::env::var("ATTACKS").unwrap_or_default();
    let is_chosen =
        |attack: &&Attack| chosen.is_empty() || chosen.split(',').any(|name| name == attack.name);

    if let Some(parent) = std::env::var_os("TEST_CLUSTERS_DIR") {
        std::fs::create_dir_all(parent).unwrap();
    }

    let mut rows = Vec::new();
    for attack in [&NO_ATTACK]
        .into_iter()
        .chain(ALL)
        .chain([&archive_searches::ATTACK])
        .filter(is_chosen)
    {
        rows.push(row_of(attack, banks, seconds).await);
    }
    let mut flood_rows = Vec::new();
    for attack in ledger_floods::ALL.iter().filter(is_chosen) {
        flood_rows.push(row_of(attack, 1, ledger_floods::SECONDS).await);
    }

    // Print the table last and all at once, so that panics and replicas' logs do not interleave
    // with it.
    println!(
        "\n{banks} hostile banks, {seconds} s each. Memory is the largest replica's peak, and times are in ms."
    );
    println!("Failures are of payments and old reads, of new connections, and of /livez.\n");
    let titles = [
        "attack",
        "MiB",
        "p50",
        "p99",
        "connect",
        "failures",
        "expiry",
        "",
        "named in the metrics",
    ];
    println!("{}", format_row(titles));
    rows.iter().for_each(|row| println!("{}", row.text));
    println!(
        "\nOne hostile bank against its limits, {} s each.\n",
        ledger_floods::SECONDS
    );
    flood_rows.iter().for_each(|row| println!("{}", row.text));
    let failures = rows
        .iter()
        .chain(&flood_rows)
        .filter(|row| !row.passed)
        .count();
    assert_eq!(failures, 0, "some rows failed");
}

// These two depend on the machine's speed, so CI does not run them.

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a benchmark: run it with `make attacks`"]
async fn the_metrics_name_every_bank_that_floods_with_idle_connections() {
    let name = "idle_connections";
    let row = row_of(ALL.iter().find(|it| it.name == name).unwrap(), 8, 10).await;
    assert!(row.passed, "the row failed: {}", row.text);
}

#[test]
#[ignore = "a benchmark: run it with `make attacks`"]
fn a_flood_of_holds_does_not_delay_a_bank_that_has_one_connection() {
    let checks = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../testing/black-box/checks"
    );
    let output = std::process::Command::new("python3")
        .arg(format!("{checks}/hostile.py"))
        .env("MENDLOG", env!("CARGO_BIN_EXE_mendlog"))
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(
        said.contains("held    [P132] holds"),
        "the honest bank was delayed: {said}"
    );
}

/// Honest banks must not hit the limits, even if all of them connect to one replica at the same
/// moment.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "it needs 10,000 descriptors: run it with `make attacks`"]
async fn nine_hundred_honest_banks_fit_on_one_replica() {
    const BANKS: u32 = 900;
    let cluster = cluster_of(1, BANKS).await;
    let mut banks = JoinSet::new();
    let options: Vec<_> = (1..=BANKS)
        .map(|bank| cluster.options_of(&format!("certs/bank-{bank}")))
        .collect();
    let began = Instant::now();
    for (bank, options) in (1..).zip(options) {
        let clients = [(); 3].map(|()| Client::new([cluster.address(0)], options.clone()).unwrap());
        banks.spawn(async move {
            let payee = AccountId(bank % u64::from(BANKS) + 1);
            let mut feed = clients[0].read_log(0).follow();
            for client in &clients {
                client
                    .pay(Transfer::new(AccountId(bank), payee, 1))
                    .await
                    .unwrap();
            }
            // Wait until the bank's feed has shown its account, its own payments, and the payments
            // that it receives from the previous bank.
            let mut seen = 0;
            while seen < 1 + 2 * clients.len() {
                seen += feed.next().await.unwrap().unwrap().len();
            }
            (clients, feed)
        });
    }
    let _connected = banks.join_all().await;

    let took = began.elapsed();
    let page = get(&cluster.http_address(0), "/metrics").await.unwrap();
    let total = |metric| {
        (1..=BANKS)
            .flat_map(|bank| samples(&page, metric, &bank.to_string()).into_values())
            .sum::<f64>()
    };
    println!(
        "\n{} connections in {took:.1?}: {:.0} MiB charged, {} MiB resident, and {} KiB of metrics",
        total("bank_connections"),
        total("bank_memory_bytes") / f64::from(1 << 20),
        peak_memory(cluster.pid(0)),
        page.len() >> 10,
    );
    let is_limit = |line: &&str| {
        ["memory_", "_connections\"", "open_calls\"", "_rate\""]
            .iter()
            .any(|it| line.contains(it))
    };
    let refusals = page
        .lines()
        .filter(|line| line.starts_with("mendlog_refusals_total"))
        .filter(is_limit);
    assert_eq!(refusals.collect::<Vec<_>>(), [""; 0]);
}
