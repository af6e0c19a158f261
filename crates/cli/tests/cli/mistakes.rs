//! Tests that an operator's mistakes get a clear error, and change no data.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use mendlog_base::Hash;
use mendlog_client::api::Role;
use mendlog_store::FORMAT_VERSION;

use crate::cluster::{Cluster, Ran, eventually};
use crate::curl;

pub fn contents(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    files
        .map(|file| (file.clone(), fs::read(file).unwrap()))
        .collect()
}

/// Runs `mendlog start` on ports that a cluster of up to five replicas does not use.
fn start(cluster: &Cluster, flags: &str, replicas: usize) -> Ran {
    let peers: Vec<_> = (0..replicas)
        .map(|replica| cluster.peer_address(5 + replica))
        .collect();
    cluster.run(&format!(
        "start --peers {} --listen {} {flags}",
        peers.join(","),
        cluster.address(5)
    ))
}

#[test]
fn the_wrong_directory_is_refused_and_left_as_it_was() {
    let cluster = Cluster::formatted(3);
    let before = contents(&cluster.data(2));

    start(
        &cluster,
        "--insecure --data 2 --cluster test --replica 1",
        3,
    )
    .assert_fails(
        1,
        "error: 2 belongs to replica 2 of \"test\", but --replica is 1",
    )
    .assert_fails(1, "help: start it with --replica 2");
    start(
        &cluster,
        "--insecure --data 2 --cluster other --replica 2",
        3,
    )
    .assert_fails(1, "--cluster is \"other\"");
    start(
        &cluster,
        "--insecure --data 2 --cluster test --replica 2",
        5,
    )
    .assert_fails(1, "--peers has 5");
    start(
        &cluster,
        "--insecure --data 2 --cluster test --replica 3",
        3,
    )
    .assert_fails(2, "from 0 to 2");
    start(&cluster, "--data 2 --cluster test --replica 2", 3).assert_fails(2, "--insecure");
    cluster
        .run("format --data 2 --cluster test --replica 2 --replicas 3")
        .assert_fails(1, "only once");
    cluster.run("verify --data 2").assert_ok();
    cluster
        .run("inspect --data 2 --position 1")
        .assert_fails(1, "does not hold position 1");

    assert!(before == contents(&cluster.data(2)));
}

#[test]
fn a_directory_of_other_things_is_not_taken_for_an_empty_disk() {
    let cluster = Cluster::formatted(1);
    fs::create_dir(cluster.root().join("home")).unwrap();
    fs::write(cluster.root().join("home/notes.txt"), "keep").unwrap();

    start(
        &cluster,
        "--insecure --data home --cluster test --replica 0",
        3,
    )
    .assert_fails(1, "notes.txt");
    cluster
        .run("format --data home --cluster test --replica 0 --replicas 3")
        .assert_fails(1, "notes.txt");
    cluster
        .run("verify --data absent")
        .assert_fails(2, "cannot use absent");

    assert_eq!(contents(&cluster.root().join("home")).len(), 1);
    assert!(!cluster.root().join("absent").exists());
}

#[test]
fn a_directory_with_only_recycled_files_left_is_not_formatted_again() {
    let cluster = Cluster::formatted(1);
    fs::create_dir(cluster.root().join("used")).unwrap();
    fs::write(
        cluster.root().join("used/recycled-run-00000000-00000001"),
        "",
    )
    .unwrap();

    cluster
        .run("format --data used --cluster test --replica 0 --replicas 3")
        .assert_fails(1, "only once");
}

#[test]
fn a_directory_of_another_format_version_is_refused_and_left_as_it_was() {
    for (version, advice) in [
        (FORMAT_VERSION - 1, "no upgrade"),
        (FORMAT_VERSION + 1, "or a newer one"),
    ] {
        let cluster = Cluster::formatted(1);
        for (file, mut bytes) in contents(&cluster.data(0)) {
            // Change the format version in each sector of the superblock. A sector starts with a
            // hash of its remaining bytes, then a magic word, and then the version.
            for sector in bytes
                .chunks_mut(512)
                .filter(|sector| sector[Hash::SIZE..].starts_with(b"mendlog"))
            {
                let (hash, rest) = sector.split_at_mut(Hash::SIZE);
                rest[b"mendlog".len()] = version;
                hash.copy_from_slice(&Hash::of(rest).0);
            }
            fs::write(file, bytes).unwrap();
        }
        let before = contents(&cluster.data(0));

        start(
            &cluster,
            "--insecure --data 0 --cluster test --replica 0",
            1,
        )
        .assert_fails(1, &format!("it has format version {version}"))
        .assert_fails(1, advice);
        assert!(before == contents(&cluster.data(0)));
    }
}

#[test]
fn a_directory_with_the_old_file_names_is_refused_and_left_as_it_was() {
    let cluster = Cluster::formatted(1);
    let data = cluster.data(0);
    fs::rename(data.join("superblock"), data.join("record")).unwrap();
    fs::rename(data.join("superblock-spare"), data.join("record-spare")).unwrap();
    fs::write(data.join("log-00000000"), [1; 4096]).unwrap();
    let before = contents(&data);

    for command in [
        "start --insecure --data 0 --cluster test --replica 0 --peers 127.0.0.1:1 \
         --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0",
        "format --data 0 --cluster test --replica 0 --replicas 1",
        "verify --data 0",
        "inspect --data 0 --position 1",
        "recover --data 0",
    ] {
        let ran = cluster.run(command);
        let is_explained =
            ran.stderr.contains("format version 3 or earlier") && ran.stderr.contains("no upgrade");
        assert!(ran.code != Some(0) && is_explained, "{command}: {ran:#?}");
    }
    assert!(before == contents(&data));
}

#[test]
fn a_mistyped_payment_is_explained_before_any_replica_is_asked() {
    let cluster = Cluster::formatted(1);
    cluster
        .run("pay --from 1 --to 2 --amount -5")
        .assert_fails(2, "a positive whole number");
    cluster
        .run("account create 1 --bank 1 --currency GBP --overdraft-limit -5")
        .assert_fails(2, "a positive");
    cluster
        .run("account create 1 --bank Avon --currency GBP")
        .assert_fails(2, "a bank is named by");
    cluster
        .run("statement alice")
        .assert_fails(2, "named by a whole number");
    for command in [
        "pay --from 1 --to 2 --amount 5 --id 12",
        "post 12",
        "void 12",
        "lookup 12",
    ] {
        cluster
            .run(command)
            .assert_fails(2, "ID is a UUID, such as");
    }
    for (header, hint) in [
        ("from;to;amout", "\"amout\" is unknown"),
        ("From,To", "no column \"amount\""),
        ("to,to", "twice"),
    ] {
        fs::write(cluster.root().join("payments.csv"), header).unwrap();
        cluster.run("import payments.csv").assert_fails(2, hint);
    }
}

#[tokio::test]
async fn a_directory_or_a_port_in_use_is_refused() {
    let mut cluster = Cluster::of(1).await;
    start(
        &cluster,
        "--insecure --data 0 --cluster test --replica 0",
        1,
    )
    .assert_fails(1, "in use");
    cluster
        .run("verify --data 0")
        .assert_fails(2, "in use")
        .assert_fails(2, "mendlog scrub");

    let _taken = TcpListener::bind(cluster.address(5)).unwrap();
    start(
        &cluster,
        "--insecure --data new --cluster test --replica 0",
        3,
    )
    .assert_fails(1, "give --listen another");

    let both = cluster.address(6);
    cluster
        .run(&format!(
            "start --insecure --data new --cluster test --replica 0 --peers {both} --listen {both}"
        ))
        .assert_fails(2, "a port of its own");

    assert!(!cluster.root().join("new").exists());
    cluster.settle().await;
}

#[tokio::test]
async fn a_call_that_is_made_in_the_wrong_way_is_told_what_to_change() {
    let plain = Cluster::of(1).await;
    let secure = Cluster::secure(1).await;
    secure.certs("--dir foreign --replicas 1");
    let status = |address: String, tls: Option<(&str, &str)>, saying| {
        let tls = tls.map(|(ca, own)| {
            format!(
                "--tls-ca {ca}/ca.pem --tls-cert {own}/operator.pem --tls-key {own}/operator.key"
            )
        });
        secure
            .run(&format!(
                "status --addresses {address} {}",
                tls.unwrap_or_default()
            ))
            .assert_fails(5, saying);
    };
    status(secure.address(0), None, "help: it seems to want TLS");
    status(
        plain.address(0),
        Some(("certs", "certs")),
        "help: it does not speak TLS",
    );
    status(
        secure.address(0),
        Some(("foreign", "certs")),
        "help: --tls-ca is not the CA",
    );
    status(plain.peer_address(0), None, "not that of --peers");

    let url = format!(
        "http://{}/mendlog.v1.LedgerService/GetAccounts",
        plain.address(0)
    );
    let (code, body) = curl::fetch(Command::new("curl").args(["--data", "{}", &url]), &[]).unwrap();
    assert!(
        code == 415
            && String::from_utf8(body)
                .unwrap()
                .contains("application/json")
    );
    let (_, body) = curl::fetch(
        Command::new("curl").arg(format!("http://{}/", plain.address(0))),
        &[],
    )
    .unwrap();
    assert!(
        String::from_utf8(body)
            .unwrap()
            .contains("<title>mendlog</title>")
    );
}

#[tokio::test]
async fn a_replica_that_was_never_formatted_says_so_in_its_log() {
    let mut cluster = Cluster::formatted(1);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start([0]);
    let says_so = || cluster.log(0).contains("started on empty directories");
    eventually(async || says_so().then_some(()).ok_or(cluster.log(0))).await;
    cluster.run("status").assert_fails(5, "they say why above");
}

#[tokio::test]
async fn a_replica_of_another_cluster_is_kept_out_and_both_logs_say_why() {
    let mut cluster = Cluster::formatted(3);
    cluster
        .run("format --data stranger --cluster other --replica 2 --replicas 3")
        .assert_ok();
    let peers: Vec<_> = cluster
        .all()
        .map(|replica| cluster.peer_address(replica))
        .collect();
    let mut stranger = cluster.command();
    stranger.args("start --data stranger --cluster other --replica 2 --insecure".split(' '));
    stranger.args(["--peers", &peers.join(","), "--listen", &cluster.address(2)]);
    let mut stranger = stranger
        .stderr(fs::File::create(cluster.root().join("2.log")).unwrap())
        .spawn()
        .unwrap();

    cluster.start([0, 1]);
    eventually(async || {
        let logs = [0, 2].map(|replica| cluster.log(replica));
        if logs.iter().all(|log| log.contains("another cluster")) {
            Ok(())
        } else {
            Err(logs.concat())
        }
    })
    .await;

    let status = cluster.replica(2).status().await.unwrap();
    assert!(
        status.peers.is_empty() && status.role != Role::ROLE_BACKUP,
        "{status:?}"
    );
    stranger.kill().unwrap();
    stranger.wait().unwrap();
}

#[tokio::test]
async fn an_unencrypted_store_that_is_not_on_loopback_must_be_allowed() {
    // This address reaches the test's own listener, and is not a loopback address.
    let store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = store.local_addr().unwrap().port();
    let mut cluster = Cluster::formatted(1);
    let keys = cluster.root().join("keys");
    std::fs::write(&keys, "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b\n").unwrap();
    let query = format!(
        "endpoint=http://0.0.0.0:{port}&credentials={}",
        keys.display()
    );
    cluster.add_flags([format!("--archive=s3://ledger?{query}")]);
    let ran = cluster.start_and_exit(0).await;
    assert!(ran.stderr.contains("set AWS_ALLOW_HTTP=true"), "{ran:?}");

    let mut start = cluster.start_command(0);
    start
        .env("AWS_ALLOW_HTTP", "true")
        .stderr(std::process::Stdio::null());
    let mut replica = start.spawn().unwrap();
    store.set_nonblocking(true).unwrap();
    crate::cluster::eventually(async || store.accept().map_err(|it| it.to_string())).await;
    replica.kill().unwrap();
    replica.wait().unwrap();
}
