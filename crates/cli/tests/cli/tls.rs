//! Harness extensions for clusters with TLS certificates.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use mendlog_client::{Account, AccountId, Client, Options, Tls};
use serde_json::Value;

use crate::cluster::{Cluster, NAME, host};
use crate::curl;

/// Replicas with TLS are given this flag, so that a test can read each bank's metrics on `--http`,
/// even while it attacks the client port.
pub const BANK_METRICS: &str = "--bank-metrics";

/// A *holder* is a certificate's path under the cluster's root, without its extension, such as
/// `certs/bank-1`.
impl Cluster {
    /// A formatted cluster with certificates for banks 1 to 3 in `certs`, and an empty `deny-list`.
    /// It is not started.
    pub fn certified(replicas: usize) -> Self {
        let mut cluster = Self::formatted(replicas);
        cluster.certify();
        cluster
    }

    /// Gives a cluster what [`certified`](Self::certified) does, and replaces its flags.
    pub fn certify(&mut self) {
        let cluster = self;
        let replicas = cluster.all().len();
        cluster.certs(&format!("--dir certs --replicas {replicas} --banks 1,2-3"));
        cluster.set_deny_list("");
        let root = cluster.root().display().to_string();
        cluster.flags = Box::new(move |replica| {
            let holder = format!("{root}/certs/replica-{replica}");
            let files = [
                format!("{root}/certs/ca.pem"),
                format!("{holder}.pem"),
                format!("{holder}.key"),
            ];
            let files = ["tls-ca", "tls-cert", "tls-key", "deny-list"]
                .iter()
                .zip(files.into_iter().chain([format!("{root}/deny-list")]));
            files
                .map(|(flag, file)| format!("--{flag}={file}"))
                .chain([BANK_METRICS.to_owned()])
                .collect()
        });
        cluster.options = cluster.options_of("certs/operator");
    }

    /// A healthy cluster with TLS, in which banks 1, 2 and 3 own accounts 1, 2 and 3 respectively.
    pub async fn secure(replicas: usize) -> Self {
        Self::certified(replicas).start_with_banks().await
    }

    /// Starts a [`certified`](Self::certified) cluster, and opens an account for each of three banks.
    pub async fn start_with_banks(self) -> Self {
        let mut cluster = self;
        cluster.start(cluster.all()).settle().await;
        let accounts = (1..=3).map(|bank| {
            Account::new(AccountId(bank.into()), bank, "GBP").with_overdraft_limit(1 << 40)
        });
        // A request that is sent again may leave placeholders, and tests count positions from here.
        let patient = mendlog_client::Options {
            attempt_timeout: crate::cluster::TEST_TIMEOUT,
            ..cluster.options.clone()
        };
        mendlog_client::Client::new(cluster.addresses(), patient)
            .unwrap()
            .create_accounts(accounts.collect())
            .await
            .unwrap()
            .all_accepted()
            .unwrap();
        cluster
    }

    pub fn certs(&self, flags: &str) -> String {
        self.run(&format!(
            "certs --cluster {NAME} --hosts {} {flags}",
            host()
        ))
        .assert_ok()
    }

    pub fn set_deny_list(&self, list: &str) {
        fs::write(self.root().join("deny-list"), list).unwrap();
    }

    pub fn files_of(&self, holder: &str) -> [PathBuf; 3] {
        [
            "certs/ca.pem",
            &format!("{holder}.pem"),
            &format!("{holder}.key"),
        ]
        .map(|file| self.root().join(file))
    }

    /// Copies one holder's certificate and key over another's, to keep an old certificate or
    /// install a new one.
    pub fn copy(&self, from: &str, to: &str) {
        for (from, to) in self.files_of(from).iter().zip(self.files_of(to)).skip(1) {
            fs::create_dir_all(Path::parent(&to).unwrap()).unwrap();
            fs::copy(from, to).unwrap();
        }
    }

    pub fn options_of(&self, holder: &str) -> Options {
        let [ca, cert, key] = self.files_of(holder);
        Options {
            tls: Some(Tls::from_files(ca, cert, key).unwrap()),
            ..self.options.clone()
        }
    }

    pub fn client_as(&self, holder: &str) -> Client {
        Client::new(self.addresses(), self.options_of(holder)).unwrap()
    }

    /// Makes a call such as `LedgerService/GetAccounts` on replica 0. An empty `holder` presents no
    /// certificate.
    pub fn curl(&self, holder: &str, call: &str, request: &Value) -> Result<Value, String> {
        let ([ca, cert, key], mut curl) = (self.files_of(holder), Command::new("curl"));
        curl.arg("--cacert").arg(ca);
        if !holder.is_empty() {
            curl.arg("--cert").arg(cert).arg("--key").arg(key);
        }
        curl::call(
            curl,
            &format!("https://{}/mendlog.v1.{call}", self.address(0)),
            request,
        )
    }
}

#[tokio::test]
async fn a_tls_session_that_breaks_after_a_control_is_sent_leaves_its_outcome_unknown() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    // A proxy for one connection. Once it is told to, it follows the client's bytes with a record
    // that cannot be decrypted, and the replica then ends the session with an alert.
    static IS_BREAKING: AtomicBool = AtomicBool::new(false);
    const LONGEST_PING: usize = 80;
    const BAD_RECORD: [u8; 37] = *b"\x17\x03\x03\x00\x20................................";
    let cluster = Cluster::secure(1).await;
    let address = format!("{}:{}", crate::cluster::host(), crate::cluster::ports());
    let listener = TcpListener::bind(&address).await.unwrap();
    let replica = TcpStream::connect(cluster.address(0)).await.unwrap();
    tokio::spawn(async move {
        let (client, _) = listener.accept().await?;
        drop(listener);
        let (mut from_client, mut to_client) = client.into_split();
        let (mut from_replica, mut to_replica) = replica.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_replica, &mut to_client).await });
        let mut buffer = vec![0; 65536];
        while let length @ 1.. = from_client.read(&mut buffer).await? {
            let mut bytes = buffer[..length].to_vec();
            if IS_BREAKING.load(SeqCst) && length > LONGEST_PING {
                bytes.extend(BAD_RECORD);
            }
            to_replica.write_all(&bytes).await?;
        }
        std::io::Result::Ok(())
    });
    let options = mendlog_client::Options {
        attempt_timeout: crate::cluster::TEST_TIMEOUT,
        ..cluster.options.clone()
    };
    let client = mendlog_client::Client::new([address], options).unwrap();
    client.limits(None).await.unwrap();

    IS_BREAKING.store(true, SeqCst);
    let freeze = mendlog_client::Control::FreezeAccount {
        account: mendlog_client::AccountId(2),
        debits: true,
        credits: true,
    };
    let hasty = client.with_deadline(std::time::Duration::from_secs(5));
    let answer = hasty.apply_controls(vec![freeze]).await;
    let is_honest = matches!(answer, Ok(_) | Err(mendlog_client::Error::Unknown(_)));
    assert!(is_honest, "{answer:?}");
}
