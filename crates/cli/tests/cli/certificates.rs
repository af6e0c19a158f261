//! Tests of certificates between peers and over time: renewal, expiry, the deny list, and replacing
//! the CA.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_client::{AccountId, Client, Error, Transfer};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned,
};
use serde_json::json;

use crate::cluster::{Cluster, NAME, Ran, TEST_TIMEOUT, eventually, host};
use crate::denials::{operate, wait_for_denial};
use crate::load::{Load, assert_restarts_in_turn};

type Wire = StreamOwned<ClientConnection, TcpStream>;

#[allow(deprecated, reason = "it is what the replicas use")]
fn ring() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn keys(cluster: &Cluster, holder: &str) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let [_, cert, key] = cluster.files_of(holder);
    (
        vec![CertificateDer::from_pem_file(cert).unwrap()],
        PrivateKeyDer::from_pem_file(key).unwrap(),
    )
}

/// Opens a TLS connection and completes its handshake, without sending anything else.
fn dial(cluster: &Cluster, holder: &str, address: &str) -> Wire {
    let (mut roots, (chain, key)) = (RootCertStore::empty(), keys(cluster, holder));
    roots.add_parsable_certificates(
        CertificateDer::pem_file_iter(&cluster.files_of(holder)[0])
            .unwrap()
            .flatten(),
    );
    let config = ClientConfig::builder_with_provider(ring())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)
        .unwrap();
    let connection =
        ClientConnection::new(Arc::new(config), std::net::IpAddr::from(host()).into()).unwrap();
    let mut wire = StreamOwned::new(connection, TcpStream::connect(address).unwrap());
    wire.sock.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    wire.conn.complete_io(&mut wire.sock).unwrap();
    wire
}

/// Asks for the status over HTTP/1.1, which leaves the connection open.
fn assert_served(wire: &mut Wire) {
    let head = "POST /mendlog.v1.ReplicaService/GetStatus HTTP/1.1\r\nhost: x\r\ncontent-type: application/json";
    write!(wire, "{head}\r\ncontent-length: 2\r\n\r\n{{}}").unwrap();
    let mut answer = [0; 4096];
    let length = wire.read(&mut answer).unwrap();
    assert!(
        answer[..length].starts_with(b"HTTP/1.1 200"),
        "{}",
        String::from_utf8_lossy(&answer[..length])
    );
}

fn assert_closed(mut wire: Wire) {
    let ended = io::copy(&mut wire, &mut io::sink());
    assert!(
        !ended.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock),
        "it was left open"
    );
}

async fn assert_logs(cluster: &Cluster, replica: usize, words: &str) {
    eventually(async || {
        cluster
            .log(replica)
            .contains(words)
            .then_some(())
            .ok_or(format!("no {words:?}"))
    })
    .await;
}

async fn pay(client: &Client, bank: u64) -> Result<u64, Error> {
    client
        .pay(Transfer::new(AccountId(bank), AccountId(3), 1))
        .await
}

/// Connects to replica 0's peer port, claims to be replica `claim`, and sends a frame that is not a
/// valid message.
fn pose_as_peer(cluster: &Cluster, holder: &str, claim: u8) {
    let id = mendlog_replica::Cluster {
        name: NAME.into(),
        replicas: 3,
        geometry: Default::default(),
    }
    .id();
    let mut wire = dial(cluster, holder, &cluster.peer_address(0));
    let hello = [
        &b"mendlog"[..],
        &[mendlog_replica::WireVersion::NEWEST.0],
        &id.0.to_le_bytes(),
        &[claim, 0, 0],
        &[0],
    ]
    .concat();
    wire.write_all(&[&hello[..], &[0, 0, 0, 2, 0, 0]].concat())
        .ok();
    assert_closed(wire);
}

#[tokio::test]
async fn only_a_replicas_own_certificate_lets_anyone_speak_as_it() {
    let refusals = [
        ("certs/bank-1", "bank-1's, which is not allowed"),
        ("certs/operator", "operator's, which is not allowed"),
        ("certs/replica-2", "claims to be replica 1"),
        ("foreign/replica-1", "UnknownIssuer"),
    ];
    let mut cluster = Cluster::certified(3);
    cluster.certs("--dir foreign --replicas 3");
    // Only a connection with the real replica's certificate is accepted, so only that connection
    // may cause this error about the invalid frame to be logged.
    let read = mendlog_replica::Message::decode(mendlog_store::ClusterId(0), &[])
        .unwrap_err()
        .to_string();
    for (holder, logged) in refusals.into_iter().chain([("certs/replica-1", &*read)]) {
        assert!(!cluster.log(0).contains(&read));
        // Restart the replica each time, because one process would soon rate-limit these log lines.
        cluster.kill([0]).start([0]);
        eventually(async || {
            cluster
                .replica(0)
                .status()
                .await
                .map_err(|error| error.to_string())
        })
        .await;
        pose_as_peer(&cluster, holder, 1);
        assert_logs(&cluster, 0, logged).await;
    }

    cluster.copy("certs/replica-2", "certs/replica-1");
    Ran::of(&mut cluster.start_command(1))
        .assert_fails(1, "replica-2's certificate, and this is replica-1");
}

#[test]
fn a_replica_says_nothing_to_an_impostor_at_its_peers_address() {
    let mut cluster = Cluster::certified(3);
    cluster.certs("--dir foreign --replicas 3");
    let listener = TcpListener::bind(cluster.peer_address(1)).unwrap();
    cluster.start([0]);

    let hears_hello = |holder| {
        let (chain, key) = keys(&cluster, holder);
        let config = ServerConfig::builder_with_provider(ring())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .unwrap();
        let socket = listener.accept().unwrap().0;
        StreamOwned::new(ServerConnection::new(Arc::new(config)).unwrap(), socket)
            .read_exact(&mut [0])
            .is_ok()
    };
    for impostor in [
        "certs/bank-1",
        "certs/operator",
        "certs/replica-2",
        "foreign/replica-1",
    ] {
        assert!(!hears_hello(impostor), "{impostor}");
    }
    assert!((0..10).any(|_| hears_hello("certs/replica-1")));
}

#[tokio::test]
async fn a_bank_is_denied_and_let_back_in_while_the_others_stay_connected() {
    let cluster = Cluster::secure(3).await;
    let [suspect, other] = ["certs/bank-1", "certs/bank-2"].map(|bank| cluster.client_as(bank));
    let [mut open, mut bystander] =
        ["certs/bank-1", "certs/bank-2"].map(|it| dial(&cluster, it, &cluster.address(0)));
    assert_served(&mut open);
    pay(&suspect, 1).await.unwrap();
    let mut feed = suspect.read_log(0).follow();
    feed.next().await.unwrap();

    cluster.set_deny_list("bank-1 # suspended\n");
    for replica in cluster.all() {
        assert_logs(&cluster, replica, "DenyListChanged").await;
    }
    assert_logs(&cluster, 0, "whose certificate is on the deny list").await;
    assert_closed(open);
    assert!(matches!(feed.next().await, Err(Error::Denied(_))));
    assert!(matches!(
        suspect.account(AccountId(1)).await,
        Err(Error::Denied(_))
    ));
    assert_served(&mut bystander);
    pay(&other, 2).await.unwrap();

    cluster.set_deny_list("");
    eventually(async || {
        // A replica that has yet to reread its file denies the bank again.
        operate(&cluster, "access allow bank-1");
        pay(&suspect, 1).await.map_err(|error| error.to_string())
    })
    .await;
}

#[tokio::test]
async fn a_connection_does_not_outlive_its_certificate() {
    let cluster = Cluster::secure(1).await;
    cluster.certs("--dir certs --issue bank-1 --valid-for 5s");
    let mut wire = dial(&cluster, "certs/bank-1", &cluster.address(0));
    assert_served(&mut wire);

    assert_logs(&cluster, 0, "whose certificate has expired").await;
    assert_closed(wire);
}

#[tokio::test]
async fn a_broken_renewal_changes_nothing_and_does_not_delay_the_deny_list() {
    let cluster = Cluster::secure(1).await;
    fs::copy(
        cluster.root().join("certs/bank-1.key"),
        cluster.root().join("certs/replica-0.key"),
    )
    .unwrap();
    assert_logs(&cluster, 0, "does not go with").await;
    let mut wire = dial(&cluster, "certs/bank-2", &cluster.address(0));
    assert_served(&mut wire);

    cluster.set_deny_list("bank-2");
    assert_logs(&cluster, 0, "whose certificate is on the deny list").await;
    assert_closed(wire);
}

#[tokio::test]
async fn a_file_whose_read_hangs_delays_neither_the_deny_list_nor_an_expiry() {
    let cluster = Cluster::secure(1).await;
    // Opening a named pipe waits for a writer, as a read waits for a dead file server.
    let hang = |name: &str| {
        let pipe = cluster.root().join("pipe");
        Ran::of(Command::new("mkfifo").arg(&pipe)).assert_ok();
        fs::rename(pipe, cluster.root().join(name)).unwrap();
    };
    let mut denied = dial(&cluster, "certs/bank-2", &cluster.address(0));
    assert_served(&mut denied);

    hang("certs/replica-0.key");
    assert_logs(&cluster, 0, "replica-0.key: a read of it has hung").await;
    cluster.set_deny_list("bank-2");
    assert_logs(&cluster, 0, "whose certificate is on the deny list").await;
    assert_closed(denied);

    hang("deny-list");
    cluster.certs("--dir certs --issue bank-1 --valid-for 8s");
    let mut expiring = dial(&cluster, "certs/bank-1", &cluster.address(0));
    assert_served(&mut expiring);
    assert_logs(&cluster, 0, "whose certificate has expired").await;
    assert_closed(expiring);
}

/// Puts a named pipe in place of the deny list, so that a read of it hangs.
fn hang_deny_list(cluster: &Cluster) {
    let pipe = cluster.root().join("pipe");
    Ran::of(Command::new("mkfifo").arg(&pipe)).assert_ok();
    fs::rename(pipe, cluster.root().join("deny-list")).unwrap();
}

#[tokio::test]
async fn a_deny_list_that_replaces_one_whose_read_hangs_takes_effect() {
    let cluster = Cluster::secure(1).await;
    hang_deny_list(&cluster);
    assert_logs(&cluster, 0, "deny-list: a read of it has hung").await;

    let next = cluster.root().join("next");
    fs::write(&next, "bank-2\n").unwrap();
    fs::rename(next, cluster.root().join("deny-list")).unwrap();
    wait_for_denial(&cluster, "bank-2").await;
}

#[tokio::test]
async fn a_first_start_waits_for_a_deny_list_that_is_slow_to_read() {
    let mut cluster = Cluster::certified(1);
    hang_deny_list(&cluster);
    cluster.start([0]);
    tokio::time::sleep(Duration::from_secs(7)).await;

    let next = cluster.root().join("next");
    fs::write(&next, "bank-2\n").unwrap();
    fs::rename(next, cluster.root().join("deny-list")).unwrap();
    cluster.settle().await;
    wait_for_denial(&cluster, "bank-2").await;
}

#[tokio::test]
async fn a_replica_restarts_with_a_deny_list_whose_read_hangs_and_lets_nobody_back_in() {
    let mut cluster = Cluster::secure(3).await;
    cluster.set_deny_list("bank-1\n");
    wait_for_denial(&cluster, "bank-1").await;
    hang_deny_list(cluster.kill([0]));

    cluster.start([0]).assert_converges().await;
    for (bank, is_served) in [(1, false), (2, true)] {
        let options = cluster.options_of(&format!("certs/bank-{bank}"));
        let replica = mendlog_client::Replica::new(&cluster.address(0), &options).unwrap();
        assert_eq!(replica.status().await.is_ok(), is_served, "bank {bank}");
    }
    cluster.assert_no_last_resort();
}

#[tokio::test]
async fn the_ca_and_every_certificate_are_replaced_under_load_without_a_restart() {
    let mut cluster = Cluster::certified(3);
    cluster.certs("--dir next --replicas 3 --banks 1");
    cluster.start(cluster.all()).settle().await;
    let [trusted, next] = ["certs/ca.pem", "next/ca.pem"].map(|file| cluster.root().join(file));
    let taken_up = async |cluster: &Cluster, times| {
        let changes = |replica| cluster.log(replica).matches("CertificatesChanged").count();
        eventually(async || {
            cluster
                .all()
                .all(|it| changes(it) >= times)
                .then_some(())
                .ok_or("not yet".into())
        })
        .await
    };

    fs::write(
        &trusted,
        [fs::read(&trusted).unwrap(), fs::read(&next).unwrap()].concat(),
    )
    .unwrap();
    taken_up(&cluster, 1).await;
    cluster.options = cluster.options_of("next/operator");
    let load = Load::start(&cluster).await;

    cluster.all().for_each(|it| {
        cluster.copy(
            &format!("next/replica-{it}"),
            &format!("certs/replica-{it}"),
        )
    });
    taken_up(&cluster, 2).await;
    let mut laggard = dial(&cluster, "certs/bank-1", &cluster.address(0));
    assert_served(&mut laggard);

    fs::copy(&next, &trusted).unwrap();
    taken_up(&cluster, 3).await;
    assert_logs(&cluster, 0, "no longer trusted").await;
    assert_closed(laggard);
    assert!(
        cluster
            .curl("certs/bank-1", "ReplicaService/GetStatus", &json!({}))
            .is_err()
    );
    load.assert_goes_on().await;
    load.assert_nothing_lost(&mut cluster).await;
}

/// After two changes of environment a cold start may wait, so the three steps must make only one.
#[tokio::test]
async fn replacing_the_ca_changes_a_replicas_environment_once() {
    let mut cluster = Cluster::certified(3);
    cluster.certs("--dir next --replicas 3 --banks 1");
    let [trusted, next] = ["certs/ca.pem", "next/ca.pem"].map(|file| cluster.root().join(file));
    let noted = async |cluster: &mut Cluster| {
        cluster.start(0..3).settle().await;
        cluster.stop(0..3);
        // The first replica's digest follows the header and a tag (docs/design/format.md).
        fs::read(cluster.data(0).join("environment-0")).unwrap()[29..37].to_vec()
    };
    let first = noted(&mut cluster).await;

    let both = [&next, &trusted].map(|path| fs::read(path).unwrap());
    fs::write(&trusted, both.concat()).unwrap();
    assert_eq!(noted(&mut cluster).await, first);

    for name in ["replica-0", "replica-1", "replica-2"] {
        cluster.copy(&format!("next/{name}"), &format!("certs/{name}"));
    }
    cluster.options = cluster.options_of("next/operator");
    let second = noted(&mut cluster).await;
    assert_ne!(second, first);

    fs::copy(&next, &trusted).unwrap();
    assert_eq!(noted(&mut cluster).await, second);
}

#[test]
fn trusting_a_second_ca_of_the_same_name_does_not_change_a_replicas_environment() {
    let authority = || {
        let mut params = rcgen::CertificateParams::default();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let key = rcgen::KeyPair::generate().unwrap();
        let pem = params.self_signed(&key).unwrap().pem();
        (pem, rcgen::Issuer::new(params, key))
    };
    let (own, issuer) = authority();
    let (next, _) = authority();
    let mut params = rcgen::CertificateParams::default();
    params.use_authority_key_identifier_extension = true;
    let leaf = params.signed_by(&rcgen::KeyPair::generate().unwrap(), &issuer);
    let directory = tempfile::tempdir().unwrap();
    let [ca, cert] = ["ca.pem", "cert.pem"].map(|name| directory.path().join(name));
    fs::write(&cert, leaf.unwrap().pem()).unwrap();
    let issuer_among = |trusted: String| {
        fs::write(&ca, trusted).unwrap();
        mendlog_server::TlsFiles::issuer(&ca, &cert)
    };

    assert_eq!(issuer_among(next + &own), issuer_among(own));
}

#[tokio::test]
async fn idle_connections_with_or_without_a_certificate_crowd_out_neither_banks_nor_peers() {
    let mut cluster = Cluster::certified(3);
    cluster.open_files = Some(300);
    cluster.start([0]);
    eventually(async || {
        cluster
            .replica(0)
            .status()
            .await
            .map_err(|error| error.to_string())
    })
    .await;
    let mut modest = dial(&cluster, "certs/bank-1", &cluster.address(0));
    assert_served(&mut modest);

    // The test needs the connection `modest` to stay open while 300 others are dialed. A replica
    // closes an HTTP/1 connection after 20 s idle, and on a busy machine the dialing can take
    // longer, so make a call on `modest` every 8 s.
    let mut last_call = Instant::now();
    let mut _greedy = Vec::new();
    for _ in 0..300 {
        _greedy.push(dial(&cluster, "certs/bank-2", &cluster.address(0)));
        if last_call.elapsed() > Duration::from_secs(8) {
            assert_served(&mut modest);
            last_call = Instant::now();
        }
    }
    let half_a_handshake = |address| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(&[0x16, 3, 1]).map(|()| socket).unwrap()
    };
    let ports = [cluster.address(0), cluster.peer_address(0)];
    let _strangers: Vec<_> = ports
        .iter()
        .cycle()
        .take(600)
        .map(half_a_handshake)
        .collect();

    assert_served(&mut modest);
    assert_served(&mut dial(&cluster, "certs/bank-3", &cluster.address(0)));
    cluster.start([1, 2]).settle().await;
    cluster.stop([2]).settle().await;
    crate::load::open_accounts(&cluster.client_of(0)).await;
    assert!(!cluster.log(0).contains("open files"), "{}", cluster.log(0));
}

#[tokio::test]
async fn all_six_are_restarted_in_turn_under_load() {
    let mut cluster = Cluster::certified(6);
    cluster.start(cluster.all()).settle().await;
    assert_restarts_in_turn(&mut cluster).await;
}

#[tokio::test]
async fn the_documented_recipe_for_ones_own_ca_works() {
    let mut cluster = Cluster::certified(1);
    let recipe = include_str!("../../../../docs/security.md")
        .split("## Using your own CA")
        .nth(1)
        .unwrap();
    let recipe = recipe
        .split("```sh")
        .nth(1)
        .unwrap()
        .split("```")
        .next()
        .unwrap();
    let recipe = recipe
        .replace("harrowgate", NAME)
        .replace("10.0.1.5", &host().to_string());
    let own_ca =
        "rm *; openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=ours";
    let script = format!("{own_ca}\n{recipe}");
    Ran::of(
        Command::new("bash")
            .args(["-ec", &script])
            .current_dir(cluster.root().join("certs")),
    )
    .assert_ok();

    cluster.options = cluster.options_of("certs/operator");
    cluster.start([0]).settle().await;
    cluster.replica(0).scrub().await.unwrap();
    assert_eq!(
        cluster.curl("certs/bank-17", "ReplicaService/Scrub", &json!({})),
        Err("permission_denied".into())
    );
}

#[test]
fn a_replicas_own_ca_is_told_from_one_of_the_same_name_without_a_key_identifier() {
    let [(own, issuer), (next, _)] = [(); 2].map(|()| {
        let mut params = rcgen::CertificateParams::default();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let key = rcgen::KeyPair::generate().unwrap();
        let pem = params.self_signed(&key).unwrap().pem();
        (pem, rcgen::Issuer::new(params, key))
    });
    let key = rcgen::KeyPair::generate().unwrap();
    let leaf = rcgen::CertificateParams::default().signed_by(&key, &issuer);
    let directory = tempfile::tempdir().unwrap();
    let [ca, cert] = ["ca.pem", "cert.pem"].map(|name| directory.path().join(name));
    fs::write(&cert, leaf.unwrap().pem()).unwrap();
    let issuer_among = |trusted: String| {
        fs::write(&ca, trusted).unwrap();
        mendlog_server::TlsFiles::issuer(&ca, &cert)
    };

    assert_eq!(issuer_among(next + &own), issuer_among(own));
}
