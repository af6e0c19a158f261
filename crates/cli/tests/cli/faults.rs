//! Fault tests: real processes are killed, frozen, wiped and corrupted under load, and nothing
//! acknowledged may be lost.
//!
//! The simulator explores the protocol far more widely. These tests check that real sockets, files
//! and signals behave as the simulator assumes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use mendlog_client::{AccountId, Client, Options, Transfer};
use rustix::process::Signal;

use crate::cluster::{Cluster, TEST_TIMEOUT, eventually};
use crate::load::{Load, assert_restarts_in_turn, open_accounts};

#[tokio::test]
async fn clusters_of_every_size_outlive_the_killing_of_all_their_replicas() {
    for replicas in [1, 3, 5, 6] {
        let mut cluster = Cluster::of(replicas).await;
        let load = Load::start(&cluster).await;

        cluster.kill(cluster.all());
        for replica in cluster.all() {
            cluster.run(&format!("verify --data {replica}")).assert_ok();
        }
        cluster.start(cluster.all());

        load.assert_goes_on().await;
        load.assert_nothing_lost(&mut cluster).await;
    }
}

#[tokio::test]
async fn four_carry_on_when_two_primaries_in_turn_are_killed() {
    let mut cluster = Cluster::of(6).await;
    let load = Load::start(&cluster).await;

    let mut killed = Vec::new();
    for _ in 0..2 {
        let primary = cluster.settle().await;
        cluster.kill([primary]);
        killed.push(primary);
        load.assert_goes_on().await;
    }

    cluster.start(killed).settle().await;
    load.assert_nothing_lost(&mut cluster).await;
}

#[tokio::test]
async fn a_frozen_primary_is_replaced_and_gives_no_stale_answer_when_it_wakes() {
    // Of three replicas, two that have restarted could not form a view (rule 3).
    let mut cluster = Cluster::of(6).await;
    let load = Load::start(&cluster).await;
    let primary = cluster.settle().await;
    let reader = cluster.client_of(primary);
    let payment = Transfer::new(AccountId(1), AccountId(2), 1);
    assert_eq!(reader.transfer(payment.id).await.unwrap(), None);

    cluster.signal(primary, Signal::STOP);
    load.assert_goes_on().await;
    let newcomer = mendlog_client::Account::new(AccountId(99), 1, "GBP");
    cluster
        .client()
        .create_accounts(vec![newcomer])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    cluster.signal(primary, Signal::CONT);

    assert!(reader.account(AccountId(99)).await.unwrap().is_some());

    // In the case above, the old primary found messages from the new view waiting in its sockets
    // when it resumed. Now test a primary that has no such warning, and whose only input on
    // resuming is the read.
    let primary = cluster.settle().await;
    let backups: Vec<_> = cluster
        .all()
        .filter(|&replica| replica != primary)
        .collect();
    let patient = Options {
        attempt_timeout: TEST_TIMEOUT,
        ..cluster.options.clone()
    };
    let reader = Client::new([cluster.address(primary)], patient).unwrap();
    assert_eq!(reader.account(AccountId(100)).await.unwrap(), None);

    // Restart the backups, so that they cannot send to the frozen primary: a new peer connection
    // carries no messages until the primary has answered its handshake.
    cluster.signal(primary, Signal::STOP);
    cluster.kill(backups.clone()).start(backups.clone());
    let newcomer = mendlog_client::Account::new(AccountId(100), 1, "GBP");
    cluster
        .client_of(backups[0])
        .create_accounts(vec![newcomer])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    backups
        .iter()
        .for_each(|&backup| cluster.signal(backup, Signal::STOP));

    let wake_in_turn = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.signal(primary, Signal::CONT);
        tokio::time::sleep(Duration::from_millis(300)).await;
        backups
            .iter()
            .for_each(|&backup| cluster.signal(backup, Signal::CONT));
    };
    let (answer, ()) = tokio::join!(reader.account(AccountId(100)), wake_in_turn);
    assert!(
        answer.unwrap().is_some(),
        "the replaced primary answered from its own stale state"
    );
    load.assert_nothing_lost(&mut cluster).await;
}

/// Replies carry the boot ID of the process that asked. If an ID were repeated, a replica could
/// accept a reply meant for an earlier process, and a rolled-back disk could then count in a
/// quorum.
#[tokio::test]
async fn every_start_has_a_new_boot_id_even_from_the_same_copy_of_the_disk() {
    let mut cluster = Cluster::of(1).await;
    cluster.stop([0]);
    let files = fs::read_dir(cluster.data(0))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let copy: Vec<_> = files.map(|path| (fs::read(&path).unwrap(), path)).collect();

    for _ in 0..2 {
        copy.iter()
            .for_each(|(contents, path)| fs::write(path, contents).unwrap());
        cluster.start([0]).settle().await;
        cluster.stop([0]);
    }

    let log = cluster.log(0);
    let boot_ids: BTreeSet<_> = log
        .split_whitespace()
        .filter(|word| word.starts_with("boot_id="))
        .collect();
    assert_eq!(boot_ids.len(), 3, "{boot_ids:?}");
}

#[tokio::test]
async fn each_replica_in_turn_is_stopped_and_started_under_load() {
    assert_restarts_in_turn(&mut Cluster::of(3).await).await;
}

#[tokio::test]
async fn a_wiped_replica_rebuilds_and_can_then_be_relied_on() {
    let mut cluster = Cluster::of(3).await;
    let load = Load::start(&cluster).await;

    cluster.kill([0]);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start([0]).settle().await;

    cluster.kill([1]);
    load.assert_goes_on().await;
    load.assert_nothing_lost(&mut cluster).await;
    cluster.stop([0]).run("verify --data 0").assert_ok();
}

/// The file and offset of an entry's first byte.
fn locate(cluster: &Cluster, replica: usize, position: u64) -> (PathBuf, u64) {
    let place = cluster
        .run(&format!(
            "inspect --data {replica} --position {position} --json"
        ))
        .assert_ok();
    let place: serde_json::Value = serde_json::from_str(&place).unwrap();
    (
        cluster.data(replica).join(place["file"].as_str().unwrap()),
        place["offset"].as_u64().unwrap(),
    )
}

/// Flips one bit of a file. A second call undoes it.
fn flip_bit((path, offset): &(PathBuf, u64)) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, *offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], *offset).unwrap();
}

/// A stopped cluster of three, and the location on each replica of one payment from the middle of
/// the log.
async fn stopped_with_history() -> (Cluster, Vec<(PathBuf, u64)>) {
    let mut cluster = Cluster::of(3).await;
    Load::start(&cluster)
        .await
        .assert_nothing_lost(&mut cluster)
        .await;
    cluster.stop(cluster.all());
    let places = cluster
        .all()
        .map(|replica| locate(&cluster, replica, 50))
        .collect();
    (cluster, places)
}

#[tokio::test]
async fn a_scrub_repairs_an_entry_from_the_one_intact_copy_and_fetches_little_else() {
    let (mut cluster, places) = stopped_with_history().await;
    cluster.start(cluster.all()).assert_converges().await;

    places[..2].iter().for_each(flip_bit);
    for replica in [0, 1].map(|replica| cluster.replica(replica)) {
        replica.scrub().await.unwrap();
        let status = replica.status().await.unwrap();
        assert_eq!((status.repaired_blocks, status.damaged_blocks), (1, 0));
        assert!(status.repair_bytes <= 8192, "{status:?}");
    }

    cluster.stop(cluster.all());
    for replica in cluster.all() {
        cluster.run(&format!("verify --data {replica}")).assert_ok();
    }
}

#[tokio::test]
async fn with_no_intact_copy_the_status_says_so_until_one_is_put_back() {
    let (mut cluster, places) = stopped_with_history().await;
    places.iter().for_each(flip_bit);
    let report = cluster
        .run("verify --data 0")
        .assert_fails(1, "is damaged")
        .stdout;
    assert!(
        report.contains(places[0].0.file_name().unwrap().to_str().unwrap()),
        "{report}"
    );

    cluster.start(cluster.all());
    eventually(async || {
        let status = cluster
            .replica(0)
            .status()
            .await
            .map_err(|error| error.to_string())?;
        if status.damaged_blocks > 0 && !status.trouble.is_empty() {
            Ok(())
        } else {
            Err(format!("{status:?}"))
        }
    })
    .await;

    flip_bit(&places[2]);
    cluster
        .client()
        .pay(Transfer::new(AccountId(1), AccountId(2), 1))
        .await
        .unwrap();
    cluster.assert_converges().await;
}

#[tokio::test]
async fn a_scrub_does_not_pass_a_replica_whose_rebuild_cannot_go_on() {
    let mut cluster = Cluster::formatted_with(3, &["--geometry=tiny"]);
    cluster.start(0..3).settle().await;
    let client = cluster.client();
    open_accounts(&client).await;
    let payment = |_| Transfer::new(AccountId(1), AccountId(2), 1);
    for _ in 0..4 {
        crate::load::pay_all(&client, (0..10_000).map(payment).collect()).await;
    }
    cluster.assert_converges().await;

    cluster.stop(0..3);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    (0..2).for_each(|replica| flip_bit(&locate(&cluster, replica, 1)));
    crate::foundings::accept_log(cluster.start(0..3)).await;
    eventually(async || {
        let status = cluster.replica(2).status().await;
        let status = status.map_err(|error| error.to_string())?;
        let is_stuck = status.catch_up.is_set() && status.trouble.contains("intact copy");
        is_stuck.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;

    let scrub = format!("scrub --addresses {}", cluster.address(2));
    cluster.run(&scrub).assert_fails(1, "yet to fetch");
}

#[tokio::test]
async fn a_scrub_does_not_pass_a_backup_that_has_had_no_room_for_a_payment() {
    let mut cluster = Cluster::of(3).await;
    open_accounts(&cluster.client()).await;
    cluster.assert_converges().await;
    cluster
        .stop([2])
        .add_flags(["--reserve=1000TiB".into()])
        .start([2]);
    let payment = |_| Transfer::new(AccountId(1), AccountId(2), 1);
    for _ in 0..4 {
        crate::load::pay_all(&cluster.client(), (0..10_000).map(payment).collect()).await;
    }
    eventually(async || {
        cluster
            .replica(2)
            .status()
            .await
            .map_err(|it| it.to_string())
    })
    .await;

    cluster
        .run("scrub")
        .assert_fails(1, "replicas [2] have yet to fetch");
    let alone = format!("scrub --addresses {}", cluster.address(2));
    cluster.run(&alone).assert_fails(1, "yet to fetch");
}

#[tokio::test]
async fn a_scrub_does_not_pass_an_empty_replica_that_has_no_view_to_rebuild_from() {
    let mut cluster = Cluster::of(6).await;
    open_accounts(&cluster.client()).await;
    cluster.assert_converges().await;
    cluster.stop(0..6);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start(0..4);
    eventually(async || {
        let status = cluster.replica(0).status().await;
        let trouble = status.map_err(|error| error.to_string())?.trouble;
        let has_joined = trouble.contains("have not been able to form a view");
        has_joined.then_some(()).ok_or(trouble)
    })
    .await;

    let scrub = format!("scrub --addresses {}", cluster.address(0));
    cluster.run(&scrub).assert_fails(1, "yet to fetch");
}

#[tokio::test]
async fn a_log_file_that_is_deleted_under_a_running_replica_is_fetched_again() {
    let mut cluster = Cluster::of(3).await;
    let load = Load::start(&cluster).await;

    fs::remove_file(cluster.data(1).join("log-00000000")).unwrap();
    load.assert_goes_on().await;
    cluster.replica(1).scrub().await.unwrap();

    load.assert_nothing_lost(&mut cluster).await;
    cluster.stop([1]).run("verify --data 1").assert_ok();
}

#[tokio::test]
async fn garbage_and_silence_on_every_port_keep_neither_banks_nor_peers_out() {
    let mut cluster = Cluster::formatted(3);
    cluster.start([0]);
    eventually(async || {
        cluster
            .replica(0)
            .status()
            .await
            .map_err(|error| error.to_string())
    })
    .await;

    let noise: Vec<u8> = (0..20_000_u32)
        .map(|n| (n.wrapping_mul(0x9e37_79b9) >> 24) as u8)
        .collect();
    let http2 = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &noise[..]].concat();
    let mut held_open = Vec::new();
    for address in [cluster.address(0), cluster.peer_address(0)] {
        let samples = [
            &noise[..],
            &noise[..3],
            &[0xff; 4096],
            &[0; 4096],
            b"mendlog\x09",
            &http2,
        ];
        for sample in samples.into_iter().chain([&[][..]; 300]) {
            let mut socket = TcpStream::connect(&address).unwrap();
            socket.write_all(sample).ok();
            held_open.push(socket);
        }
    }

    cluster.start([1, 2]).settle().await;
    open_accounts(&cluster.client_of(0)).await;
    let complaints = cluster.log(0).matches("peer protocol").count();
    assert!((1..5).contains(&complaints), "{}", cluster.log(0));
}

#[tokio::test]
async fn invalid_frames_after_a_good_hello_harm_nobody() {
    const HELLO_SIZE: usize = 19;
    const WIRE: u8 = mendlog_replica::WireVersion::NEWEST.0;
    let mut cluster = Cluster::formatted(3);
    cluster.start(cluster.all()).settle().await;
    cluster.stop([2]).settle().await;
    let greet = |cluster_id: &[u8]| {
        let mut socket = TcpStream::connect(cluster.peer_address(0)).unwrap();
        let mut answer = [0; HELLO_SIZE];
        socket
            .write_all(&[&b"mendlog"[..], &[WIRE], cluster_id, &[2, 0, 0]].concat())
            .unwrap();
        socket.read_exact(&mut answer).unwrap();
        (socket, answer)
    };
    let (_, answer) = greet(&[0; 8]);

    // Send every kind of frame with each of these bodies, each on a new connection. Follow each
    // frame with the length prefix of an oversized frame, which makes the replica close the
    // connection.
    let most = u64::MAX;
    let sample = format!(
        r#"{{"lag":{most},"scrub_progress":-1e308,"latencies":[[{most},{most}],[0,{most}]]}}"#
    );
    let bodies = [
        &b""[..],
        &[0; 9],
        &[0xff; 5000],
        &[b'['; 5000],
        sample.as_bytes(),
    ];
    let frames = (0..4)
        .flat_map(|kind| bodies.map(|body| [&[kind], body].concat()))
        .chain([Vec::new()]);
    for frame in frames {
        let (mut socket, _) = greet(&answer[8..16]);
        let length = (frame.len() as u32).to_be_bytes();
        socket
            .write_all(&[&[0], &length[..], &frame, &[0xff; 4]].concat())
            .unwrap();
        socket.read_to_end(&mut Vec::new()).ok();
    }
    // One of the bodies above is a status sample with extreme values. Give the console time to
    // process that sample, which it does once a second.
    tokio::time::sleep(Duration::from_millis(1200)).await;

    open_accounts(&cluster.client_of(0)).await;
    assert!(
        cluster.log(0).contains("frame size too big") || cluster.log(0).contains("not a message")
    );
}
