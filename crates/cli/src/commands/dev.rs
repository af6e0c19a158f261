//! `mendlog dev`: runs a cluster on this machine, for development and experiments.

use std::fs;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_ledger::{BankId, Holder};
use mendlog_server::Identity;

use super::certs;
use crate::archive::ArchiveFlags;
use crate::error::{Context, Error, Result};
use crate::local::{LocalCluster, Ports, accept_time};
use crate::output::{print, table};
use crate::own_archive;
use crate::signals;

const CLUSTER: &str = "dev";
const DEFAULT_LISTEN: &str = "127.0.0.1:7400";
const DEFAULT_REPLICAS: u8 = 6;
const DEFAULT_BANKS: u32 = 3;

/// The holders that `--tls` makes certificates for, besides the operator and the banks.
const OTHER_HOLDERS: [&str; 5] = [
    "operator-alice",
    "operator-bob",
    "auditor",
    "monitor",
    "bank-1-readonly",
];
const PEER_PORTS_ABOVE: u16 = 100;
const HTTP_PORTS_ABOVE: u16 = 200;

/// How long a stopped replica stays down, which is long enough to watch the others continue without
/// it.
const RESTART_AFTER: Duration = Duration::from_secs(5);

/// How often a leap of the clocks is accepted. A machine that sleeps for a weekend causes one.
const ACCEPT_TIME_PERIOD: Duration = Duration::from_secs(5);

/// Run a cluster on this machine until Ctrl-C
///
/// Its data is kept between runs. A replica that you kill is started again after five seconds.
/// Without --tls, every client is the operator.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog dev
  mendlog dev --tls
  mendlog dev --replicas 1 --data small")]
pub struct Args {
    /// How many replicas to run [default: as many as last time, or 6]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=16))]
    replicas: Option<u8>,
    /// Where to keep the replicas' data and logs
    #[arg(long, value_name = "DIR", default_value = "mendlog-data")]
    data: PathBuf,
    /// Where replica 0 listens for clients. The other replicas take the next ports. Each replica's
    /// peer port is 100 above its client port, and its console's is 200 above
    #[arg(long, value_name = "IP:PORT", default_value = DEFAULT_LISTEN, value_parser = listen)]
    listen: SocketAddr,
    /// Use mutual TLS, so that each bank has only its real rights. It writes certificates, and a
    /// --config file for the operator and for each bank, in --data
    #[arg(long)]
    tls: bool,
    /// With --tls, issue certificates to banks 1 to N [default: 3]
    #[arg(long, value_name = "N", requires = "tls", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    banks: Option<u32>,
    #[command(flatten)]
    archive: ArchiveFlags,
    /// Run without an archive. Otherwise it is the directory `archive` in --data, unless --archive is given
    #[arg(long)]
    no_archive: bool,
}

fn listen(text: &str) -> Result<SocketAddr, &'static str> {
    let address = text
        .parse::<SocketAddr>()
        .ok()
        .filter(|address| address.port() > 0);
    address.ok_or("it must be an IP address and a port from 1, such as 127.0.0.1:8400")
}

/// Runs `mendlog dev`.
pub async fn run(args: Args) -> Result {
    let stop = signals::stop()?;
    let mut cluster = args.open()?;
    let result = tokio::select! {
        () = stop => Ok(()),
        result = serve(&args, &mut cluster) => result,
    };
    cluster.stop_all().await;
    result?;
    print(format!(
        "\nStopped. The data is kept in {}.",
        args.data.display()
    ))
}

impl Args {
    /// Prepares the cluster, and formats its directories if this is the first run.
    fn open(&self) -> Result<LocalCluster> {
        // This file holds the number of replicas, and is written once all of them are formatted.
        // From then on, an empty directory means a lost disk, and must not be formatted again.
        let founded = self.data.join("replicas");
        let last_time = match fs::read_to_string(&founded) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                None
            }
            text => text
                .context(format!("cannot read {}", founded.display()))?
                .trim()
                .parse()
                .ok(),
        };
        let replicas = self.replicas.or(last_time).unwrap_or(DEFAULT_REPLICAS);
        let afresh = format!(
            "delete {} to start afresh, or give --data another directory",
            self.data.display()
        );
        if let Some(last_time) = last_time.filter(|&last_time| last_time != replicas) {
            let error = format!(
                "{} holds a cluster of {last_time}, not {replicas}",
                self.data.display()
            );
            return Err(Error::new(error).help(afresh));
        }
        let ports = (0..replicas.into()).map(|replica| {
            Ok(Ports {
                clients: self.port(replica)?,
                peers: self.port(replica + PEER_PORTS_ABOVE)?,
                http: self.port(replica + HTTP_PORTS_ABOVE)?,
            })
        });
        let mut cluster =
            LocalCluster::new(CLUSTER, self.data.clone(), ports.collect::<Result<_>>()?)?;
        match (self.no_archive, self.archive.urls()?.is_empty()) {
            (true, _) => {}
            (false, true) => cluster.archive_locally()?,
            (false, false) => cluster.archive.clone_from(&self.archive.archive),
        }
        if last_time.is_none() {
            cluster
                .format()
                .map_err(|error| error.help("or give --data another directory"))?;
            fs::write(&founded, format!("{replicas}\n"))
                .context(format!("cannot write {}", founded.display()))?;
        } else if !(0..replicas.into()).any(|replica| cluster.data(replica).exists()) {
            let error = format!(
                "{} has lost the directories of all its replicas",
                self.data.display()
            );
            let restore = "to get the ledger back from its archive, see `mendlog restore --help`";
            return Err(Error::new(error).help(afresh).help(restore));
        }
        if !self.no_archive && self.archive.urls()?.is_empty() {
            let url = cluster.archive[0].parse().map_err(Error::new)?;
            own_archive::anchor_here(&url)?;
        }
        if self.no_archive || self.archive.urls()?.is_empty() {
            cluster.forget_peer_names()?;
        }
        if self.tls {
            self.set_up_tls(&mut cluster)?;
        }
        Ok(cluster)
    }

    fn banks(&self) -> u32 {
        self.banks.unwrap_or(DEFAULT_BANKS)
    }

    /// Issues new certificates to the replicas and to any client that has none, writes each
    /// client's `--config` file, and makes `cluster` use TLS.
    fn set_up_tls(&self, cluster: &mut LocalCluster) -> Result {
        // The paths are absolute, so that the files work from any directory.
        let directory = std::path::absolute(cluster.certs_directory())?;
        let banks = (1..=self.banks()).map(|bank| Identity::Client(Holder::Bank(BankId(bank))));
        let others = OTHER_HOLDERS.map(|it| it.parse().expect("each is a holder"));
        let clients: Vec<_> = banks.chain([Identity::OPERATOR]).chain(others).collect();
        let replicas = (0..cluster.replicas().len() as u8).map(ReplicaId);
        let holders: Vec<_> = replicas
            .map(Identity::Replica)
            .chain(clients.clone())
            .collect();
        certs::provide(&directory, CLUSTER, self.listen.ip(), &holders)?;

        // A JSON string or array of strings is also valid TOML.
        let addresses = serde_json::to_string(&addresses(cluster))?;
        let file = |name: String| serde_json::to_string(&directory.join(name));
        for client in clients {
            let settings = format!(
                "addresses = {addresses}\ntls-ca = {}\ntls-cert = {}\ntls-key = {}\n",
                file("ca.pem".into())?,
                file(format!("{client}.pem"))?,
                file(format!("{client}.key"))?,
            );
            let path = self.data.join(format!("{client}.toml"));
            fs::write(&path, settings).context(format!("cannot write {}", path.display()))?;
        }
        cluster.use_tls(directory)
    }

    fn port(&self, above: u16) -> Result<SocketAddr> {
        let port = self
            .listen
            .port()
            .checked_add(above)
            .ok_or_else(|| Error::new("--listen's port is too high"))?;
        let address = SocketAddr::new(self.listen.ip(), port);
        TcpListener::bind(address).map_err(|error| {
            Error::new(format!("cannot listen on {address}: {error}")).help(match error.kind() {
                ErrorKind::AddrInUse => {
                    "if `mendlog dev` is already running, use that one; or give --listen another port"
                }
                _ => "give --listen an address of this machine, and a port from 1024",
            })
        })?;
        Ok(address)
    }
}

async fn serve(args: &Args, cluster: &mut LocalCluster) -> Result {
    cluster.start_all().await?;
    cluster.until_banks_see_roles().await?;
    print(welcome(args, cluster))?;
    loop {
        let Ok(replica) = tokio::time::timeout(ACCEPT_TIME_PERIOD, cluster.next_exit()).await
        else {
            // A paused replica must not keep the others from being restarted.
            let accepting = accept_time(cluster.replicas());
            tokio::time::timeout(ACCEPT_TIME_PERIOD / 5, accepting)
                .await
                .ok();
            continue;
        };
        print(format!(
            "Replica {replica} stopped. Starting it again in {RESTART_AFTER:?}."
        ))?;
        tokio::time::sleep(RESTART_AFTER).await;
        cluster.start(replica)?;
        print(format!(
            "Replica {replica} is now process {}.",
            cluster.process(replica).unwrap_or_default()
        ))?;
    }
}

fn addresses(cluster: &LocalCluster) -> Vec<&str> {
    let replicas = cluster.replicas().iter();
    replicas.map(|replica| replica.address()).collect()
}

fn welcome(args: &Args, cluster: &LocalCluster) -> String {
    let addresses = addresses(cluster);
    let rows = addresses.iter().enumerate().map(|(replica, address)| {
        let process = cluster.process(replica).unwrap_or_default();
        [
            replica.to_string(),
            address.to_string(),
            process.to_string(),
            cluster.log(replica).display().to_string(),
        ]
    });
    let suggestions = match args.tls {
        true => suggestions_with_tls(args),
        false => suggestions_without_tls(args, &addresses),
    };
    format!(
        "{}

The cluster is ready, and its console is at {}
{suggestions}

Press Ctrl-C to stop it.",
        table([">REPLICA", "ADDRESS", ">PROCESS", "LOG"], rows),
        cluster.console(0),
    )
}

fn suggestions_without_tls(args: &Args, addresses: &[&str]) -> String {
    let export = match args.listen.to_string() == DEFAULT_LISTEN {
        true => String::new(),
        false => format!("  export MENDLOG_ADDRESSES={}\n", addresses.join(",")),
    };
    let listen = args.listen;
    format!(
        "In another terminal, try:

{export}  mendlog account create 1 2 --bank 1 --currency GBP --overdraft-limit 10000
  mendlog pay --from 1 --to 2 --amount 2500
  mendlog status
  curl -H 'content-type: application/json' -d '{{\"ids\": [1, 2]}}' \\
      http://{listen}/mendlog.v1.LedgerService/GetAccounts"
    )
}

fn suggestions_with_tls(args: &Args) -> String {
    let data = args.data.display();
    let listen = args.listen;
    let banks = args.banks();
    format!(
        "With the operator's certificate, the console at https://{listen}/ also shows the banks.

Each caller has a file with the addresses and its certificate. Give it as --config, or in MENDLOG_CONFIG:
{data}/operator.toml for the operator, and {data}/bank-N.toml for bank N, from 1 to {banks}.
Other clients need ca.pem, and the caller's own .pem and .key, from {data}/certs.

In another terminal in this directory, try:

  export MENDLOG_CONFIG={data}/operator.toml
  mendlog account create 1 --bank 1 --currency GBP --overdraft-limit 10000
  mendlog account create 2 --bank 2 --currency GBP
  export MENDLOG_CONFIG={data}/bank-1.toml
  mendlog pay --from 1 --to 2 --amount 2500
  curl --cacert {data}/certs/ca.pem --cert {data}/certs/bank-1.pem --key {data}/certs/bank-1.key \\
      -H 'content-type: application/json' -d '{{\"ids\": [1]}}' \\
      https://{listen}/mendlog.v1.LedgerService/GetAccounts"
    )
}
