//! `make soak`: six replicas run through many ID windows under load and faults, and their disk use,
//! memory and restart time must not grow.
//!
//! Each window has the same load, one fault, a few timed restarts, and a retry of the very first
//! request. The last five windows are then compared with windows 6 to 10. Replica 0 is never
//! restarted, since a restart would hide a leak, and only its memory is measured.
//!
//! `SOAK_WINDOWS` and `SOAK_WINDOW_SECONDS` make the run longer. It writes `soak.csv` and
//! `soak.svg` to `SOAK_OUTPUT`.

mod payers;
mod report;
mod uetrs;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use mendlog_client::Uuid;
use mendlog_client::api::Role;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::sleep;

use self::payers::Payers;
use self::report::{Restart, Sample, Window};
use crate::cluster::{Cluster, NAME, TEST_TIMEOUT, eventually};
use crate::curl;
use crate::operating::sample;

const REPLICAS: usize = 6;
/// The replica that is never restarted.
const STEADY: usize = 0;
/// How many restarts are timed in each ID window. Their median is reported as that window's restart
/// time.
const RESTARTS_PER_WINDOW: usize = 5;
/// How long a pause or an outage lasts.
const FAULT_TIME: Duration = Duration::from_secs(2);
/// The fewest ID windows in a run, so that the two groups that are compared (windows 6 to 10, and
/// the last five) are well apart.
const MIN_WINDOWS: u64 = 20;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect(name))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes about ten minutes; run it with `make soak`"]
async fn disk_memory_and_restart_time_stay_flat_through_many_id_windows() {
    let count = setting("SOAK_WINDOWS", 25);
    let span = Duration::from_secs(setting("SOAK_WINDOW_SECONDS", 20));
    assert!(count >= MIN_WINDOWS);
    let mut cluster = archived_cluster(span).await;
    let first_answer = first_request(&cluster, STEADY).await;
    let payers = Payers::start(&cluster).await;

    let mut windows = Vec::new();
    for number in 0..count as usize {
        let window = pass_window(&mut cluster, number, span).await;
        println!("{window}");
        windows.push(window);
        assert_eq!(
            first_request(&cluster, number % REPLICAS).await,
            first_answer
        );
    }

    payers.assert_nothing_lost_or_repeated(&cluster).await;
    cluster.assert_converges().await;
    for replica in cluster.all() {
        assert_eq!(first_request(&cluster, replica).await, first_answer);
    }
    let output = std::env::var_os("SOAK_OUTPUT").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
    report::write(Path::new(&output), &windows);
    report::assert_flat(&windows, 5..10);
}

/// A cluster with two archive stores and short epochs, which deletes history as early as it may.
async fn archived_cluster(window: Duration) -> Cluster {
    let mut cluster = Cluster::unformatted(REPLICAS, &["--geometry=tiny"]);
    for replica in cluster.all() {
        let member =
            format!("--data {replica} --cluster {NAME} --replica {replica} --replicas {REPLICAS}");
        let sizes = format!("--geometry tiny --id-window {}s,1000", window.as_secs());
        cluster.run(&format!("format {member} {sizes}")).assert_ok();
    }
    for bucket in [0, 1].map(|nth| bucket(&cluster, nth)) {
        cluster.add_flags([format!("--archive=file://{}", bucket.display())]);
        fs::create_dir(bucket).unwrap();
    }
    cluster.add_flags(["--keep=0s".into()]);
    cluster.start(0..REPLICAS).settle().await;
    cluster
}

fn bucket(cluster: &Cluster, nth: usize) -> PathBuf {
    cluster.root().join(format!("bucket-{nth}"))
}

/// Sends a fixed request to one replica, until the replica answers. The first call makes this the
/// ledger's very first request, and each later call is a retry of it. The request opens two
/// accounts, so if it wrongly ran a second time, its outcomes would differ as well as its position.
async fn first_request(cluster: &Cluster, replica: usize) -> Value {
    let account = |id: u64| json!({"id": id, "bank": 1, "currency": "GBP"});
    let accounts = [account(1 << 40), account(1 << 41)];
    let request =
        json!({"client_id": Uuid::from_u128(1), "request_number": 1, "accounts": accounts});
    let url = format!(
        "http://{}/mendlog.v1.LedgerService/CreateAccounts",
        cluster.address(replica)
    );
    eventually(
        async || match curl::call(Command::new("curl"), &url, &request) {
            Err(code) if code != "unavailable" => panic!("the first request got {code}"),
            answer => answer,
        },
    )
    .await
}

async fn pass_window(cluster: &mut Cluster, number: usize, span: Duration) -> Window {
    let pid = cluster.pid(STEADY);
    let disks: Vec<_> = cluster.all().map(|it| cluster.data(it)).collect();
    let metrics_url = format!("http://{}/metrics", cluster.http_address(STEADY));
    let url = metrics_url.clone();
    let measuring = tokio::task::spawn_blocking(move || measure(pid, &url, &disks, span));
    let fault = inject_fault(cluster, number).await;
    cluster.settle().await;
    let mut restarts = Vec::new();
    for nth in 0..RESTARTS_PER_WINDOW {
        // Pause before each restart, so that the restarts fall in different parts of an epoch.
        sleep(span / (4 * RESTARTS_PER_WINDOW as u32)).await;
        restarts.push(time_restart(cluster, 1 + nth % (REPLICAS - 1)).await);
        cluster.settle().await;
    }
    let samples = measuring.await.unwrap();
    let metrics = curl::get(&metrics_url).unwrap().1;
    Window {
        number: number + 1,
        fault,
        entries: sample(&metrics, "commit_position", "") as u64,
        pruned_epochs: sample(&metrics, "pruned_epochs", "") as u64,
        horizon: sample(&metrics, "id_window_horizon_position", "") as u64,
        samples,
        restarts,
    }
}

/// Samples the size of the replicas' directories, and the memory of process `pid`, for the duration
/// `span`.
fn measure(pid: u32, metrics_url: &str, disks: &[PathBuf], span: Duration) -> Vec<Sample> {
    let began = Instant::now();
    let mut samples = Vec::new();
    while began.elapsed() < span {
        let blocks: u64 = disks
            .iter()
            .flat_map(|it| files(it))
            .map(|(_, file)| file.blocks())
            .sum();
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let resident = status
            .lines()
            .find_map(|line| line.strip_prefix("VmRSS:"))
            .unwrap();
        let resident_kib: f64 = resident.trim().trim_end_matches(" kB").parse().unwrap();
        let metrics = curl::get(metrics_url).unwrap().1;
        samples.push(Sample {
            disk_bytes: (blocks * 512) as f64 / disks.len() as f64,
            resident_bytes: resident_kib * 1024.0,
            index_bytes: sample(&metrics, "memory_bytes", "id_index"),
        });
        std::thread::sleep(Duration::from_millis(250));
    }
    samples
}

/// The files of a directory, skipping any that are deleted meanwhile.
fn files(directory: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)))
}

/// Kills and restarts a replica. Returns the time from its start until it has reapplied its log and
/// rejoined the view.
async fn time_restart(cluster: &mut Cluster, replica: usize) -> Restart {
    let applied = cluster
        .replica(replica)
        .status()
        .await
        .unwrap()
        .applied_position;
    cluster.kill([replica]);
    let began = Instant::now();
    cluster.start([replica]);
    loop {
        let status = cluster.replica(replica).status().await.ok();
        let serving =
            status.filter(|it| it.role == Role::ROLE_BACKUP || it.role == Role::ROLE_PRIMARY);
        if serving.is_some_and(|status| status.applied_position >= applied) {
            return Restart {
                elapsed: began.elapsed(),
                processor: processor_time(cluster.pid(replica)),
            };
        }
        assert!(
            began.elapsed() < TEST_TIMEOUT,
            "replica {replica} did not come back"
        );
        sleep(Duration::from_millis(2)).await;
    }
}

/// The processor time that a process has used. Other load on the machine affects this less than it
/// does elapsed time.
fn processor_time(pid: u32) -> Duration {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let user_and_system = stat
        .rsplit(") ")
        .next()
        .unwrap()
        .split(' ')
        .skip(11)
        .take(2);
    let ticks: u64 = user_and_system
        .map(|ticks| ticks.parse::<u64>().unwrap())
        .sum();
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// Injects the fault for window `number`, and returns its name. Five faults are used in rotation,
/// so that any five consecutive windows have the same ones.
async fn inject_fault(cluster: &mut Cluster, number: usize) -> &'static str {
    let primary = cluster.settle().await;
    let victim = 1 + number / 5 % (REPLICAS - 1);
    match number % 5 {
        0 => {
            cluster.signal(primary, Signal::STOP);
            sleep(FAULT_TIME).await;
            cluster.signal(primary, Signal::CONT);
            "primary paused"
        }
        1 => {
            cluster.kill([victim]);
            fs::remove_dir_all(cluster.data(victim)).unwrap();
            cluster.start([victim]);
            "disk wiped"
        }
        2 => {
            let here = bucket(cluster, number % 2);
            let away = cluster.root().join("unmounted");
            fs::rename(&here, &away).unwrap();
            sleep(FAULT_TIME).await;
            fs::rename(&away, &here).unwrap();
            "bucket away"
        }
        3 => {
            flip_bits(&cluster.data(victim));
            cluster.replica(victim).scrub().await.unwrap();
            "bits flipped"
        }
        _ => {
            let site = [victim, 1 + victim % (REPLICAS - 1)];
            cluster.kill(site);
            sleep(FAULT_TIME).await;
            cluster.start(site);
            "two killed"
        }
    }
}

/// Flips a bit in every seventh file of a data directory, not counting the superblock's files.
fn flip_bits(directory: &Path) {
    let is_superblock = |path: &Path| path.to_string_lossy().contains("superblock");
    for (path, metadata) in files(directory)
        .filter(|(path, _)| !is_superblock(path))
        .step_by(7)
    {
        let Ok(file) = File::options().read(true).write(true).open(path) else {
            continue;
        };
        let offset = metadata.len() / 3;
        let mut byte = [0];
        if file.read_exact_at(&mut byte, offset).is_ok() {
            file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        }
    }
}
