//! Tests of real replicas under attack from hostile banks and from callers without a certificate.
//!
//! [`catalog`] lists the attacks. Each runs here as a quick test, which checks that the metrics
//! identify the attacker, and that the replica's memory stays bounded while it keeps serving.
//! [`benchmark`] runs the same attacks for longer, and measures them.

mod archive_searches;
mod benchmark;
mod catalog;
mod ledger_floods;
mod wire;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::process::Command;
use std::time::{Duration, Instant};

use mendlog_client::{Account, AccountId, Transfer};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

use crate::cluster::{Cluster, eventually};
use crate::curl;
use catalog::Attack;
use wire::Attacker;

/// The honest bank's certificate. Attackers are banks 2 and up, and bank N owns account N.
const HONEST: &str = "certs/bank-1";

/// How much a replica's memory may grow under attack. A bank may use up to 96 MiB before it is
/// disconnected, and the rest of this allowance covers decoding and the allocator's overhead.
const MOST_GROWTH_MIB: u64 = 200;

/// A started cluster with TLS, and certificates and accounts for banks 1 to `banks`. Banks 1 to 3
/// always exist.
async fn cluster_of(replicas: usize, banks: u32) -> Cluster {
    start_with_banks(Cluster::certified(replicas), banks).await
}

/// Like [`cluster_of`], for a cluster that has been formatted and given certificates.
async fn start_with_banks(cluster: Cluster, banks: u32) -> Cluster {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .ok();
    let cluster = cluster.start_with_banks().await;
    for bank in 4..=banks {
        cluster
            .run(&format!(
                "certs --cluster {} --dir certs --issue bank-{bank}",
                crate::cluster::NAME
            ))
            .assert_ok();
        let account =
            Account::new(AccountId(bank.into()), bank, "GBP").with_overdraft_limit(1 << 40);
        cluster
            .client()
            .create_accounts(vec![account])
            .await
            .unwrap()
            .all_accepted()
            .unwrap();
    }
    cluster
}

/// A running attack, on its own threads. Dropping this stops it.
struct Running(Option<Runtime>);

impl Running {
    fn start(
        attack: &Attack,
        cluster: &Cluster,
        replica: usize,
        banks: RangeInclusive<u32>,
    ) -> Self {
        let threads = banks.clone().count().min(4);
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()
            .unwrap();
        let _inside = runtime.enter();
        // An attack without a certificate runs once, however many banks were requested.
        for bank in banks.take(if attack.has_certificate {
            usize::MAX
        } else {
            1
        }) {
            runtime.spawn((attack.run)(Attacker::new(cluster, replica, bank)));
        }
        Self(Some(runtime))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

/// The body of a page on a replica's `--http` port, if its status is 200.
async fn get(address: &str, path: &str) -> Result<String, String> {
    let fetch = async {
        let mut socket = TcpStream::connect(address).await?;
        let mut answer = String::new();
        socket
            .write_all(format!("GET {path} HTTP/1.1\r\nhost: x\r\n\r\n").as_bytes())
            .await?;
        socket.read_to_string(&mut answer).await.map(|_| answer)
    };
    let answer = fetch.await.map_err(|error| error.to_string())?;
    let body = answer
        .strip_prefix("HTTP/1.1 200")
        .and_then(|rest| rest.split_once("\r\n\r\n"));
    body.map(|(_, body)| body.to_owned()).ok_or(answer.clone())
}

/// One metric's values for a bank, by their `reason` label. The key is empty for a metric without
/// that label.
fn samples(page: &str, metric: &str, bank: &str) -> BTreeMap<String, f64> {
    let name = format!("mendlog_{metric}{{");
    let label = format!("bank=\"{bank}\"");
    let sample = |line: &str| {
        let reason = line
            .split_once("reason=\"")
            .map_or("", |(_, rest)| rest.split('"').next().unwrap());
        (
            reason.to_owned(),
            line.rsplit(' ').next().unwrap().parse().unwrap(),
        )
    };
    page.lines()
        .filter(|line| line.starts_with(&name) && line.contains(&label))
        .map(sample)
        .collect()
}

/// Checks that the metrics show the attack, and returns the evidence. An attack with a certificate
/// must be attributed to `bank`, and one without to the label `none`. An attack with neither a
/// certificate nor a refusal reason needs no evidence.
fn evidence(page: &str, attack: &Attack, bank: u32) -> Result<String, String> {
    let label = if attack.has_certificate {
        bank.to_string()
    } else {
        "none".to_owned()
    };
    let refusals = samples(page, "refusals_total", &label);
    let busy = |bank: &str| {
        samples(page, "bank_busy_seconds_total", bank)
            .values()
            .sum::<f64>()
    };
    match attack
        .reasons
        .iter()
        .find(|&&reason| refusals.contains_key(reason))
    {
        Some(reason) => Ok(format!("bank={label} {reason}")),
        None if !attack.reasons.is_empty() => {
            Err(format!("none of {:?} in {refusals:?}", attack.reasons))
        }
        None if !attack.has_certificate => Ok("-".to_owned()),
        None if busy(&label) > 0.05 + busy("1") => Ok(format!("bank={label} busy_seconds")),
        None => Err(format!("bank {label} does not stand out")),
    }
}

/// Whether the attack is a flood of handshakes that has run for at least ten seconds and made at
/// least 100 of them, and yet has stayed within the documented limit of 256 connections at once and
/// then 50 a second. A badly overloaded machine may be unable to complete handshakes faster than
/// that limit, and the replica is then right to refuse none of them.
fn is_within_connection_rate(page: &str, attack: &Attack, elapsed: Duration) -> bool {
    let handshakes: f64 = samples(page, "bank_handshakes_total", "2").values().sum();
    let allowed = 256.0 + 50.0 * elapsed.as_secs_f64();
    attack.reasons == ["handshake_rate"]
        && elapsed >= Duration::from_secs(10)
        && (100.0..=allowed).contains(&handshakes)
}

/// The peak resident memory of a process, in MiB.
fn peak_memory(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

/// Runs one attack against a single replica. The replica must show the attack in its metrics (see
/// [`evidence`]), keep its memory bounded, and serve an honest bank that connects meanwhile.
async fn assert_withstands(attack: &Attack) {
    let cluster = cluster_of(1, 2).await;
    let http = cluster.http_address(0);
    let before = peak_memory(cluster.pid(0));
    let began = Instant::now();
    let _attack = Running::start(attack, &cluster, 0, 2..=2);

    tokio::time::sleep(Duration::from_millis(500)).await;
    let assert_small = || {
        let growth = peak_memory(cluster.pid(0)) - before;
        assert!(growth < MOST_GROWTH_MIB, "the replica grew by {growth} MiB");
    };
    let (page, is_identified) = eventually(async || {
        assert_small();
        let page = get(&http, "/metrics").await?;
        match evidence(&page, attack, 2) {
            Ok(_) => Ok((page, true)),
            Err(_) if is_within_connection_rate(&page, attack, began.elapsed()) => {
                Ok((page, false))
            }
            Err(missing) => Err(missing),
        }
    })
    .await;
    for _ in 0..5 {
        cluster
            .client_as(HONEST)
            .pay(Transfer::new(AccountId(1), AccountId(2), 1))
            .await
            .unwrap();
        get(&http, "/livez").await.unwrap();
    }
    assert_small();
    assert_eq!(samples(&page, "refusals_total", "1"), BTreeMap::new());
    if is_identified && attack.has_certificate && !attack.reasons.is_empty() {
        let lines = || {
            cluster
                .log(0)
                .lines()
                .filter(|line| line.contains("bank=2 reason="))
                .count()
        };
        eventually(async || {
            (lines() > 0)
                .then_some(())
                .ok_or("no log line names the bank".into())
        })
        .await;
        assert!(lines() < 50, "the attacker fills the log");
    }
}

/// Runs an attack until the metrics page satisfies `has_run_its_course`, and checks throughout that
/// the replica's memory stays bounded. [`assert_withstands`] stops at the first evidence, and a
/// slow attack shows in the metrics before it has made the replica use much memory.
async fn assert_stays_small(attack: &Attack, has_run_its_course: impl Fn(&str) -> bool) {
    let cluster = cluster_of(1, 2).await;
    let before = peak_memory(cluster.pid(0));
    let _attack = Running::start(attack, &cluster, 0, 2..=2);

    eventually(async || {
        let page = get(&cluster.http_address(0), "/metrics").await?;
        let growth = peak_memory(cluster.pid(0)) - before;
        assert!(growth < MOST_GROWTH_MIB, "the replica grew by {growth} MiB");
        let seen = ["refusals_total", "bank_received_bytes_total"]
            .map(|metric| samples(&page, metric, "2"));
        has_run_its_course(&page)
            .then_some(())
            .ok_or(format!("{seen:?}"))
    })
    .await;
}

fn is_out_of_memory(page: &str) -> bool {
    samples(page, "refusals_total", "2")
        .keys()
        .any(|reason| reason.starts_with("memory_"))
}

#[tokio::test]
async fn headers_that_are_let_through_slowly_still_fill_the_banks_quota() {
    assert_stays_small(
        &catalog::header_references_within_the_limit::ATTACK,
        is_out_of_memory,
    )
    .await;
}

#[tokio::test]
async fn answers_with_attachments_do_not_fill_the_memory() {
    let has_had_many_answers = |page: &str| {
        let sent = samples(page, "bank_sent_bytes_total", "2");
        is_out_of_memory(page) && sent.values().sum::<f64>() > 30e6
    };
    for attack in [
        catalog::statements_with_attachments::ATTACK,
        catalog::searches_with_attachments::ATTACK,
        catalog::feed_pages_with_attachments::ATTACK,
        catalog::look_ups_of_one_attachment::ATTACK,
    ] {
        assert_stays_small(&attack, has_had_many_answers).await;
    }
}

#[tokio::test]
async fn stalled_connections_end_in_a_disconnection() {
    let is_settled = |page: &str| {
        let refusals = samples(page, "refusals_total", "2");
        ["memory_overdraft", "memory_reclaimed"]
            .iter()
            .any(|reason| refusals.contains_key(*reason))
    };
    assert_stays_small(&catalog::stalled_connections::ATTACK, is_settled).await;
}

#[tokio::test]
async fn buffers_are_not_pinned_by_more_bytes_than_the_replica_may_grow() {
    let has_sent_enough = |page: &str| {
        let received: f64 = samples(page, "bank_received_bytes_total", "2")
            .values()
            .sum();
        is_out_of_memory(page) || received as u64 >> 20 > MOST_GROWTH_MIB * 3 / 2
    };
    assert_stays_small(&catalog::buffer_pinning::ATTACK, has_sent_enough).await;
}

#[tokio::test]
async fn errors_that_are_never_read_do_not_fill_the_memory() {
    // Each attack ends when it has sent this much, or earlier if its bank runs out of memory.
    let attacks = [
        (catalog::unread_errors_of_json::ATTACK, 16e6),
        (catalog::unread_errors_of_health_checks::ATTACK, 40e6),
        (catalog::unread_errors_of_unknown_methods::ATTACK, 60e6),
    ];
    for (attack, bytes) in attacks {
        let has_sent_enough = |page: &str| {
            let received = samples(page, "bank_received_bytes_total", "2");
            is_out_of_memory(page) || received.values().sum::<f64>() > bytes
        };
        assert_stays_small(&attack, has_sent_enough).await;
    }
}

#[tokio::test]
async fn nothing_is_compressed_in_either_direction_whatever_the_dependencies_turn_on() {
    let cluster = Cluster::of(1).await;
    crate::load::open_accounts(&cluster.client()).await;
    let url = format!(
        "http://{}/mendlog.v1.LedgerService/GetAccounts",
        cluster.address(0)
    );
    let request = serde_json::json!({"ids": vec![1; 1000]}).to_string();
    let post = |header: &str, body: &[u8]| {
        let mut curl = Command::new("curl");
        curl.args([
            "-H",
            "content-type: application/json",
            "-H",
            header,
            "--data-binary",
            "@-",
            &url,
        ]);
        curl::fetch(&mut curl, body).unwrap()
    };

    for encoding in ["gzip", "zstd", "br", "deflate"] {
        let (status, _) = post(
            &format!("content-encoding: {encoding}"),
            &wire::gzip(request.as_bytes()),
        );
        assert_eq!(status, 501, "{encoding}");
        let (status, answer) = post(&format!("accept-encoding: {encoding}"), request.as_bytes());
        assert_eq!((status, answer[0]), (200, b'{'), "{encoding}");
    }
}

#[tokio::test]
async fn hellos_cost_no_time_on_the_threads_that_serve_banks_and_peers() {
    let cluster = cluster_of(1, 2).await;
    let time_on = |threads: &[&str]| -> u64 {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.pid(0)))
            .unwrap()
            .flatten();
        let stats = tasks.filter_map(|task| std::fs::read_to_string(task.path().join("stat")).ok());
        let named = stats.filter(|stat| {
            threads
                .iter()
                .any(|name| stat.contains(&format!("({name}")))
        });
        // The 14th and 15th fields of `/proc`'s `stat` file are the clock ticks spent in user mode
        // and in the kernel.
        named
            .map(|stat| {
                stat.split(' ')
                    .skip(13)
                    .take(2)
                    .map(|it| it.parse::<u64>().unwrap())
                    .sum::<u64>()
            })
            .sum()
    };
    let serving = ["live", "bulk", "clients-"];
    let all = [""];
    let before = (time_on(&serving), time_on(&all));
    let _attack = Running::start(&catalog::hello_flood::ATTACK, &cluster, 0, 2..=2);

    let total = eventually(async || match time_on(&all) - before.1 {
        ticks @ 50.. => Ok(ticks),
        ticks => Err(format!("the flood has cost only {ticks} ticks")),
    })
    .await;
    let on_serving_threads = time_on(&serving) - before.0;
    assert!(
        on_serving_threads < total / 4,
        "{on_serving_threads} of {total} ticks"
    );
}

/// While the kernel grows that table, the replica cannot open a file, and payments wait.
#[tokio::test]
async fn silent_sockets_do_not_make_the_table_of_descriptors_grow() {
    let cluster = cluster_of(1, 2).await;
    let table_size = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:"));
        size.unwrap().trim().to_owned()
    };
    let before = table_size();
    let attack = &catalog::silent_sockets::ATTACK;
    let _attack = Running::start(attack, &cluster, 0, 2..=2);

    eventually(async || evidence(&get(&cluster.http_address(0), "/metrics").await?, attack, 2))
        .await;
    assert_eq!(table_size(), before);
}

#[tokio::test]
async fn a_peer_joins_while_strangers_flood_its_port() {
    let mut cluster = Cluster::secure(3).await;
    cluster.kill([1, 2]);
    let _attacks = [
        &catalog::hello_flood::ATTACK,
        &catalog::silent_sockets::ATTACK,
    ]
    .map(|attack| Running::start(attack, &cluster, 0, 2..=2));
    tokio::time::sleep(Duration::from_millis(300)).await;

    // After a restart, a view needs all three, so both must get through to replica 0.
    cluster.start([1, 2]).settle().await;
    cluster
        .client_as(HONEST)
        .pay(Transfer::new(AccountId(1), AccountId(2), 1))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_probe_is_answered_though_silent_sockets_arrive_while_it_is_being_sent() {
    let cluster = cluster_of(1, 2).await;
    let address = cluster.http_address(0);
    let mut probe = TcpStream::connect(&address).await.unwrap();
    probe.write_all(b"GET /livez HTTP/1.1\r\n").await.unwrap();

    let _silent: Vec<_> = (0..300)
        .map(|_| std::net::TcpStream::connect(&address).unwrap())
        .collect();
    // Connections are accepted in order, so an answer here shows that all the silent ones have been
    // accepted.
    get(&address, "/livez").await.unwrap();

    let mut answer = String::new();
    probe.write_all(b"host: x\r\n\r\n").await.unwrap();
    probe.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
}

/// One connection must be allowed nearly all of a bank's calls. A client queues the calls beyond
/// its connection's limit, so a low limit would cap its rate.
#[tokio::test]
async fn one_connection_carries_nearly_all_the_calls_that_a_bank_may_have_open() {
    const CALLS: u32 = 2_000;
    let cluster = cluster_of(1, 2).await;
    let bank = Attacker::new(&cluster, 0, 2);
    let watch = |stream| {
        let method = "grpc.health.v1.Health/Watch";
        wire::call(stream, method, "application/grpc", &wire::prefixed(&[]))
    };
    let all_are_open = eventually(async || {
        let page = get(&cluster.http_address(0), "/metrics").await?;
        let open: f64 = samples(&page, "bank_open_calls", "2").values().sum();
        (open == f64::from(CALLS))
            .then_some(page)
            .ok_or(format!("{open} calls are open"))
    });
    tokio::select! {
        page = all_are_open => assert_eq!(samples(&page, "refusals_total", "2"), BTreeMap::new()),
        () = bank.http2(1, CALLS, wire::Answers::Read, watch) => panic!("the connection ended"),
    }
}
