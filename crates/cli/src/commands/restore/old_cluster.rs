//! Asks the old replicas themselves whether they are running.
//!
//! The roll call in the archive misses a replica that cannot write there, or that is of an earlier
//! release. So each known address is asked for its status, which names the ledger. A replica that
//! is listening and will not give its status, as with TLS and no operator's certificate, counts as
//! running. One that gives it and holds no ledger, another ledger or a rehearsal does not count.
//! An address can only show that a replica may be running, and never that it has stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use mendlog_archive::Addresses;
use mendlog_base::ReplicaSet;
use mendlog_client::api::GetStatusResponse;
use mendlog_client::{Options, Replica, Tls};
use mendlog_replica::Founding;
use mendlog_server::{Listening, knock};

use crate::error::{Error, Result};
use crate::settings;

/// Where to look for old replicas, besides the addresses that they have recorded in the archive.
#[derive(clap::Args)]
#[command(next_help_heading = "Checking that the old cluster has stopped")]
pub struct OldCluster {
    /// Where the old replicas listened for clients
    #[arg(long, value_name = "HOST:PORT,...", env = "MENDLOG_ADDRESSES")]
    #[arg(value_delimiter = ',', hide_env_values = true)]
    addresses: Vec<String>,
    /// Where they listened for their peers, in order
    #[arg(long, value_name = "HOST:PORT,...", env = "MENDLOG_PEERS")]
    #[arg(value_delimiter = ',')]
    peers: Vec<String>,
    /// How long to wait for each to answer
    #[arg(long, value_name = "TIME", env = "MENDLOG_DEADLINE")]
    #[arg(default_value = "10s", value_parser = humantime::parse_duration)]
    deadline: Duration,
    /// The cluster's CA certificate
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_CA")]
    tls_ca: Option<PathBuf>,
    /// The operator's certificate. Without it, any replica that listens with TLS is taken for an old
    /// one, even if its directory is empty
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_CERT")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_KEY")]
    tls_key: Option<PathBuf>,
}

fn still_running(place: String) -> Error {
    Error::new(format!(
        "a replica of the old cluster is still running, {place}, so nothing was changed"
    ))
    .help("stop every old replica; if this is a drill, use `mendlog restore --rehearsal`")
}

impl OldCluster {
    /// Asks at the `recorded` and configured addresses. Fails if a replica that `new` would replace is
    /// running, or one of `new` itself that is among `members`, which would then have two disks.
    pub fn expect_silent(
        &self,
        new: Founding,
        members: ReplicaSet,
        recorded: &[(u64, Addresses)],
    ) -> Result {
        let all = recorded.iter().map(|it| it.1.clone());
        let all: Vec<Addresses> = all.chain(self.configured()).collect();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let found = runtime.block_on(self.ask_all(new, members, &all));
        // Do not wait for a look-up of a name that hangs.
        runtime.shutdown_background();
        found
    }

    /// The addresses of `--peers`. Each is guessed to serve clients on this machine's port for them.
    fn configured(&self) -> impl Iterator<Item = Addresses> {
        let listen = settings::get("MENDLOG_LISTEN").unwrap_or_default();
        self.peers.iter().zip(0..=u8::MAX).map(move |(peer, nth)| {
            let port = listen.rsplit_once(':').map(|(_, port)| port);
            let (member, peer) = peer.split_once('=').unwrap_or(("", peer));
            Addresses {
                replica: member.parse().unwrap_or(nth),
                peer: peer.to_owned(),
                client: port.map(|port| format!("{}:{port}", host(peer))),
            }
        })
    }

    /// Fails if what listens at any address may be a replica that `new` would replace.
    async fn ask_all<'a>(
        &'a self,
        new: Founding,
        members: ReplicaSet,
        replicas: &'a [Addresses],
    ) -> Result {
        let clients = replicas.iter().filter_map(|it| it.client.as_ref());
        let clients: BTreeSet<&String> = clients.chain(&self.addresses).collect();
        let peers = replicas.iter().map(|it| &it.peer);
        let all: BTreeSet<&String> = peers.chain(clients.iter().copied()).collect();
        let ask = async |&address: &&'a String| Some((address, self.status(address).await?));
        let try_port = async |&address: &&String| knock(address, self.deadline).await;
        let (answers, listening) = tokio::join!(
            join_all(clients.iter().map(ask)),
            join_all(all.iter().map(try_port))
        );
        let answers: Vec<(&String, GetStatusResponse)> = answers.into_iter().flatten().collect();
        if let Some((address, _)) = answers.iter().find(|it| is_replaced(&it.1.founding, new)) {
            return Err(still_running(format!("at {address}")));
        }
        let has_a_disk = |status: &GetStatusResponse| {
            founding(&status.founding, new) == Some(new)
                && members.iter().any(|it| u32::from(it.0) == status.replica)
        };
        if let Some((address, status)) = answers.iter().find(|it| has_a_disk(&it.1)) {
            return Err(Error::new(format!(
                "replica {} already runs with this plan, at {address}, so nothing was changed",
                status.replica
            ))
            .help("a second disk for it would lack its payments; keep this one aside"));
        }

        // Every replica that has answered is harmless, and so is its peer port.
        let mut harmless: BTreeSet<&String> = answers.iter().map(|it| it.0).collect();
        for (address, status) in &answers {
            let is_same = |it: &&Addresses| {
                u32::from(it.replica)
                    == if status.members.is_empty() {
                        status.replica
                    } else {
                        status.member
                    }
                    && (it.client.as_ref() == Some(address) || host(&it.peer) == host(address))
            };
            harmless.extend(replicas.iter().filter(is_same).map(|it| &it.peer));
        }
        let found: BTreeMap<&String, Listening> = all.into_iter().zip(listening).collect();
        let mut listeners = found.iter().filter(|it| *it.1 > Listening::NoReplica);
        if let Some((&address, _)) = listeners.find(|it| !harmless.contains(it.0)) {
            return Err(still_running(format!("unless what listens at {address} is not one")).help("it did not say which ledger it holds; if that is another, or none, stop it, or give the operator's --tls-cert and --tls-key"));
        }
        Ok(())
    }

    /// The status of the replica at a client address, asked for with and without TLS.
    async fn status(&self, address: &str) -> Option<GetStatusResponse> {
        let ask = async |tls| {
            let options = Options {
                deadline: self.deadline,
                tls,
                ..Options::default()
            };
            Replica::new(address, &options).ok()?.status().await.ok()
        };
        let (plain, secure) = tokio::join!(ask(None), async { ask(Some(self.tls()?)).await });
        plain.or(secure)
    }

    /// The credentials, if they can be read. A restore must not fail for the lack of them.
    fn tls(&self) -> Option<Tls> {
        let (ca, cert) = self.tls_ca.as_ref().zip(self.tls_cert.as_ref())?;
        Tls::from_files(ca, cert, self.tls_key.as_ref()?).ok()
    }
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// The founding that a status gives as `text`, if it is of the same ledger as `new`.
fn founding(text: &str, new: Founding) -> Option<Founding> {
    let (ledger, incarnation) = text.split_once('-').unwrap_or((text, "0"));
    let incarnation = u64::from_str_radix(incarnation, 16).ok()?;
    (ledger == new.ledger.to_string()).then_some(Founding { incarnation, ..new })
}

/// Whether the restore to `new` replaces a replica whose status gives this founding.
fn is_replaced(text: &str, new: Founding) -> bool {
    founding(text, new).is_some_and(|it| it != new && it.is_rehearsal() == new.is_rehearsal())
}
