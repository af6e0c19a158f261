//! Tests that a replica judges its own certificate as clients would.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mendlog_client::{AccountId, Transfer};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use serde_json::json;

use crate::cluster::{Cluster, NAME, eventually, host};
use crate::metrics::scrape;
use crate::operating::sample;

/// A CA, and the intermediate certificates that follow each one that it issues.
struct Authority {
    issuer: Issuer<'static, KeyPair>,
    chain: String,
}

impl Authority {
    fn root(cluster: &Cluster) -> Self {
        let key = KeyPair::from_pem(&read(cluster, "certs/ca.key")).unwrap();
        Self {
            issuer: Issuer::from_ca_cert_pem(&read(cluster, "certs/ca.pem"), key).unwrap(),
            chain: String::new(),
        }
    }

    fn intermediate(&self, change: impl FnOnce(&mut CertificateParams)) -> Self {
        let (mut params, key) = (CertificateParams::default(), p256());
        params
            .distinguished_name
            .push(DnType::CommonName, "issuing");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        change(&mut params);
        Self {
            chain: params.signed_by(&key, &self.issuer).unwrap().pem(),
            issuer: Issuer::new(params, key),
        }
    }

    /// Replaces replica 0's certificate and key.
    fn install(&self, cluster: &Cluster, params: &CertificateParams, key: &KeyPair) {
        self.issue(cluster, "replica-0", params, key);
    }

    fn issue(&self, cluster: &Cluster, holder: &str, params: &CertificateParams, key: &KeyPair) {
        let chain = params.signed_by(key, &self.issuer).unwrap().pem() + &self.chain;
        write(
            cluster,
            &format!("certs/{holder}.key"),
            &key.serialize_pem(),
        );
        write(cluster, &format!("certs/{holder}.pem"), &chain);
    }
}

fn read(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.root().join(name)).unwrap()
}

fn write(cluster: &Cluster, name: &str, text: &str) {
    fs::write(cluster.root().join(name), text).unwrap();
}

fn p256() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap()
}

fn for_hosts(hosts: &[&str]) -> CertificateParams {
    let hosts: Vec<_> = hosts.iter().map(|it| it.to_string()).collect();
    let mut params = CertificateParams::new(hosts).unwrap();
    let uri = format!("urn:mendlog:{NAME}:replica-0").try_into().unwrap();
    params.subject_alt_names.push(SanType::URI(uri));
    params.extended_key_usages = vec![ClientAuth, ServerAuth];
    params
}

fn sound() -> CertificateParams {
    for_hosts(&[&host().to_string()])
}

fn sound_but(change: impl FnOnce(&mut CertificateParams)) -> CertificateParams {
    let mut params = sound();
    change(&mut params);
    params
}

async fn assert_logs(cluster: &Cluster, words: &str, times: usize) {
    eventually(async || {
        let log = cluster.log(0);
        let is_logged = log.matches(words).count() >= times;
        is_logged
            .then_some(())
            .ok_or(format!("no {words:?}: {log}"))
    })
    .await;
}

async fn assert_metric(cluster: &Cluster, name: &str, value: u64) {
    eventually(async || {
        let found = sample(&scrape(cluster, 0), name, "");
        (found == value as f64)
            .then_some(())
            .ok_or(format!("{name} is {found}, not {value}"))
    })
    .await;
}

fn assert_a_bank_connects(cluster: &Cluster) {
    cluster
        .curl("certs/bank-1", "ReplicaService/GetStatus", &json!({}))
        .unwrap();
}

/// Checks that the installed renewal is refused for `cause`, and that a sound one is then taken.
async fn assert_refused(cluster: &Cluster, cause: &str) {
    assert_logs(cluster, cause, 1).await;
    assert_logs(cluster, "replica-0.pem: clients would refuse it", 1).await;
    assert_metric(cluster, "tls_files_usable", 0).await;
    assert!(!cluster.log(0).contains("CertificatesChanged"));
    assert_a_bank_connects(cluster);

    Authority::root(cluster).install(cluster, &sound(), &p256());
    assert_logs(cluster, "CertificatesChanged", 1).await;
    assert_metric(cluster, "tls_files_usable", 1).await;
    assert_a_bank_connects(cluster);
}

async fn assert_leaf_refused(params: CertificateParams, key: KeyPair, cause: &str) {
    let cluster = Cluster::secure(1).await;
    Authority::root(&cluster).install(&cluster, &params, &key);
    assert_refused(&cluster, cause).await;
}

#[tokio::test]
async fn a_renewal_without_server_auth_is_refused() {
    let params = sound_but(|it| it.extended_key_usages = vec![ClientAuth]);
    assert_leaf_refused(params, p256(), "without serverAuth").await;
}

#[tokio::test]
async fn a_renewal_from_an_intermediate_without_server_auth_is_refused() {
    let cluster = Cluster::secure(1).await;
    Authority::root(&cluster)
        .intermediate(|it| it.extended_key_usages = vec![ClientAuth])
        .install(&cluster, &sound(), &p256());
    assert_refused(&cluster, "without serverAuth").await;
}

#[tokio::test]
async fn a_renewal_without_a_valid_host_is_refused() {
    for hosts in [&[][..], &["ledger-0:7400"]] {
        assert_leaf_refused(for_hosts(hosts), p256(), "no valid DNS name or IP").await;
    }
}

#[tokio::test]
async fn a_renewal_whose_key_may_not_sign_is_refused() {
    let params = sound_but(|it| it.key_usages = vec![KeyUsagePurpose::KeyAgreement]);
    assert_leaf_refused(params, p256(), "without digitalSignature").await;
}

#[tokio::test]
async fn a_renewal_that_changes_to_ed25519_is_refused() {
    let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    assert_leaf_refused(sound(), key, "its key is Ed25519").await;
}

#[tokio::test]
async fn a_renewal_that_drops_a_host_is_taken_with_a_warning_that_names_it() {
    let cluster = Cluster::secure(1).await;
    let (root, own) = (Authority::root(&cluster), host().to_string());
    root.install(
        &cluster,
        &for_hosts(&[&own, "a.ledger.test", "old.test", "::1"]),
        &p256(),
    );
    assert_logs(&cluster, "CertificatesChanged", 1).await;

    let mut params = for_hosts(&[&own, "*.ledger.test"]);
    params.extended_key_usages.clear();
    root.install(&cluster, &params, &p256());
    assert_logs(&cluster, "CertificatesChanged", 2).await;
    assert_logs(&cluster, "clients that dial old.test or ::1 will", 1).await;
    assert_a_bank_connects(&cluster);

    root.install(&cluster, &params, &p256());
    assert_logs(&cluster, "clients that dial old.test or ::1 will", 2).await;
    assert_metric(&cluster, "certificate_fits_clients", 0).await;
    let every_host = for_hosts(&[&own, "*.ledger.test", "old.test", "::1"]);
    root.install(&cluster, &every_host, &p256());
    assert_metric(&cluster, "certificate_fits_clients", 1).await;
}

#[tokio::test]
async fn a_flaw_in_the_certificate_in_use_stops_no_start_renewal_or_change_of_ca() {
    let mut cluster = Cluster::certified(1);
    cluster.certs("--dir next --replicas 1");
    let (root, mut flawed) = (Authority::root(&cluster), for_hosts(&[]));
    flawed.extended_key_usages = vec![ClientAuth];
    root.install(&cluster, &flawed, &p256());
    cluster.start([0]);
    assert_logs(&cluster, "CertificateUnfitForClients", 1).await;
    assert_logs(&cluster, "without serverAuth, and it has no valid DNS", 1).await;

    let both = read(&cluster, "certs/ca.pem") + &read(&cluster, "next/ca.pem");
    write(&cluster, "certs/ca.pem", &both);
    assert_logs(&cluster, "CertificatesChanged", 1).await;
    root.install(&cluster, &flawed, &p256());
    assert_logs(&cluster, "CertificatesChanged", 2).await;
    assert_metric(&cluster, "certificate_fits_clients", 0).await;
    root.install(&cluster, &sound(), &p256());
    assert_logs(&cluster, "CertificatesChanged", 3).await;
    cluster.settle().await;
    assert_a_bank_connects(&cluster);
}

#[tokio::test]
async fn the_expiry_is_the_earliest_in_the_chain() {
    const EXPIRY: &str = "certificate_expiry_timestamp_seconds";
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let day = |days: u64| now.as_secs() + days * 86_400;
    let date = |days| (UNIX_EPOCH + Duration::from_secs(day(days))).into();
    let mut cluster = Cluster::certified(1);
    let root = Authority::root(&cluster);
    let install = |cluster: &Cluster, intermediate, leaf| {
        root.intermediate(|it| it.not_after = date(intermediate))
            .install(cluster, &sound_but(|it| it.not_after = date(leaf)), &p256());
    };

    install(&cluster, 1, 365);
    cluster.start([0]).settle().await;
    assert_metric(&cluster, EXPIRY, day(1)).await;
    install(&cluster, 2, 365);
    assert_metric(&cluster, EXPIRY, day(2)).await;

    // A trusted CA counts only once it has issued the replica's certificate.
    let mut other = root.intermediate(|it| {
        it.distinguished_name.push(DnType::CommonName, "other");
        it.not_after = date(3);
    });
    let both = read(&cluster, "certs/ca.pem") + &std::mem::take(&mut other.chain);
    write(&cluster, "certs/ca.pem", &both);
    install(&cluster, 365, 4);
    assert_metric(&cluster, EXPIRY, day(4)).await;
    other.install(&cluster, &sound(), &p256());
    assert_metric(&cluster, EXPIRY, day(3)).await;
}

#[tokio::test]
async fn a_connection_does_not_outlive_its_intermediate_certificate() {
    let cluster = Cluster::secure(1).await;
    let expiry = SystemTime::now() + Duration::from_secs(10);
    let authority = Authority::root(&cluster).intermediate(|it| it.not_after = expiry.into());
    let name = format!("urn:mendlog:{NAME}:bank-1").try_into().unwrap();
    let params = sound_but(|it| it.subject_alt_names = vec![SanType::URI(name)]);
    authority.issue(&cluster, "bank-1", &params, &p256());
    let bank = cluster.client_as("certs/bank-1");
    let mut feed = bank.read_log(0).follow();
    feed.next().await.unwrap();

    assert_logs(&cluster, "whose certificate has expired", 1).await;
}

/// A running cluster that also trusts a CA with this `expiry`, which has issued bank 1's certificate.
async fn with_second_root(expiry: SystemTime) -> Cluster {
    let cluster = Cluster::certified(1);
    let (mut root, key) = (CertificateParams::default(), p256());
    root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    root.not_after = expiry.into();
    let bundle = read(&cluster, "certs/ca.pem") + &root.self_signed(&key).unwrap().pem();
    write(&cluster, "certs/ca.pem", &bundle);
    let expired = Authority {
        issuer: Issuer::new(root, key),
        chain: String::new(),
    };
    let name = format!("urn:mendlog:{NAME}:bank-1").try_into().unwrap();
    let params = sound_but(|it| it.subject_alt_names = vec![SanType::URI(name)]);
    expired.issue(&cluster, "bank-1", &params, &p256());
    cluster.start_with_banks().await
}

#[tokio::test]
async fn a_connection_does_not_outlive_its_root() {
    let cluster = with_second_root(SystemTime::now() + Duration::from_secs(30)).await;
    let mut feed = cluster.client_as("certs/bank-1").read_log(0).follow();
    feed.next().await.unwrap();

    assert_logs(&cluster, "whose certificate has expired", 1).await;
}

#[tokio::test]
async fn a_chain_whose_root_has_expired_is_refused() {
    let cluster = with_second_root(SystemTime::now() - Duration::from_secs(86_400)).await;
    let payment = Transfer::new(AccountId(1), AccountId(2), 1);
    let paid = cluster.client_as("certs/bank-1").pay(payment).await;
    assert!(paid.is_err(), "a bank paid under an expired root");
}
