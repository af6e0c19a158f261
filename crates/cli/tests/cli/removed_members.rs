//! Tests that a removed member's certificate, which still opens a link, can tell the cluster nothing.

use std::time::Duration;

use mendlog_base::{Level, ReplicaId, Roster};
use mendlog_replica::{Message, WireVersion};
use mendlog_replica_api::levels::LevelClaim;
use mendlog_replica_api::message::{Body, RosterClaim, RosterStatus, Trust};
use mendlog_store::ClusterId;
use mendlog_vsr::BootId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::cluster::{Cluster, NAME, eventually, host};
use crate::curl;
use crate::members::{founded, operate};

const MESSAGE: u8 = 0;
const CONSOLE_SAMPLE: u8 = 1;

fn cluster_id() -> ClusterId {
    ClusterId::new(NAME, 6, mendlog_store::Geometry::STANDARD)
}

/// Opens a link to replica 0, as member 6.
async fn link(cluster: &Cluster) -> TlsStream<TcpStream> {
    let [ca, cert, key] = cluster.files_of("certs/replica-6");
    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(ca).unwrap())
        .unwrap();
    let chain = vec![CertificateDer::from_pem_file(cert).unwrap()];
    #[allow(deprecated, reason = "it is what the replicas use")]
    let provider = rustls::crypto::ring::default_provider();
    let tls = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(key).unwrap());
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(tls.unwrap()));
    let socket = TcpStream::connect(cluster.peer_address(0)).await.unwrap();
    let mut link = connector.connect(host().into(), socket).await.unwrap();
    let id = cluster_id().0.to_le_bytes();
    let mut hello = [&b"mendlog"[..], &[WireVersion::NEWEST.0], &id, &[6, 0, 0]].concat();
    link.write_all(&hello).await.unwrap();
    link.read_exact(&mut hello).await.unwrap();
    assert_eq!(hello[8..16], id);
    link.write_u8(0).await.unwrap();
    link
}

async fn send(link: &mut TlsStream<TcpStream>, kind: u8, bytes: &[u8]) -> std::io::Result<()> {
    let length = (1 + bytes.len() as u32).to_be_bytes();
    link.write_all(&[&length[..], &[kind], bytes].concat())
        .await?;
    link.flush().await
}

/// A cluster in which member 6 has been added and removed, as replica 0 knows.
async fn without_member_6() -> Cluster {
    let cluster = founded(7).await;
    operate(
        &cluster,
        &format!("member add 6 {}", cluster.peer_address(6)),
    )
    .assert_ok();
    operate(&cluster, "member remove 6").assert_ok();
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.next_member == 7 && status.members.len() == 6 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    cluster
}

#[tokio::test]
async fn a_removed_member_puts_nothing_on_the_console() {
    let cluster = without_member_6().await;
    let mut link = link(&cluster).await;
    send(
        &mut link,
        CONSOLE_SAMPLE,
        br#"{"events": [{"text": "made up"}]}"#,
    )
    .await
    .unwrap();
    // The replica closes the link at this malformed message, so it has then read the sample.
    send(&mut link, MESSAGE, b"").await.unwrap();
    link.read_u8().await.unwrap_err();

    let (_, console) =
        curl::get(&format!("http://{}/console.json", cluster.http_address(0))).unwrap();
    assert!(!console.contains("made up"), "{console}");
}

#[tokio::test]
async fn a_removed_member_cannot_tell_a_voter_that_it_has_been_removed() {
    let mut cluster = without_member_6().await;
    let log = cluster.log(0);
    let boot = log
        .split_once("boot_id=")
        .unwrap()
        .1
        .split(' ')
        .next()
        .unwrap();
    let [voter, removed, successor] = [0, 6, 7].map(ReplicaId);
    let real = Roster::founders(6, 0)
        .with_standby()
        .unwrap()
        .without(removed)
        .unwrap();
    let replaced = real
        .with_standby()
        .unwrap()
        .vacated(&[(voter, successor)])
        .unwrap();
    let roster = replaced.seated().unwrap().without(voter).unwrap();
    let claim = RosterClaim {
        echo: Some(BootId(boot.parse().unwrap())),
        status: RosterStatus {
            roster,
            stored: roster.serial,
            trust: Trust::Serving,
            is_whole: true,
            feeder: None,
        },
        addresses: Default::default(),
        lineage: None,
    };
    let founding = cluster.replica(0).status().await.unwrap().founding;
    let message = Message {
        body: Body::Roster(Box::new(claim)),
        founding: Some(founding.parse().unwrap()),
        boot: BootId(1),
        levels: LevelClaim {
            offered: Level::NEWEST,
            in_force: Level::NEWEST,
        },
        stamp: None,
    };
    let mut bytes = Vec::new();
    message.encode(cluster_id(), &mut bytes);

    // A voter takes a stranger's word only outside a view, and after its first seconds.
    cluster.kill(1..6);
    let mut link = link(&cluster).await;
    for _ in 0..150 {
        send(&mut link, MESSAGE, &bytes)
            .await
            .expect("the voter has exited");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(cluster.replica(0).status().await.unwrap().next_member, 7);
}
