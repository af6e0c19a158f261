//! `mendlog start`: runs one replica until it is told to stop.

use std::io::ErrorKind;
use std::sync::Arc;

use mendlog_replica::{Cluster, Config};
use mendlog_server::{Options, Security, Server, StartError};

use crate::data::{self, Member};
use crate::error::{Error, Exit, Result};
use crate::logging::Logging;
use crate::signals;
use crate::tuning::TuningFlags;

/// Run one replica in the foreground, until SIGTERM or SIGINT
///
/// On an empty or absent directory it rebuilds from its peers. It never founds a cluster: see `format`.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog start --data /var/lib/mendlog --cluster harrowgate --replica 0 \\
      --peers a:7500,b:7500,c:7500,d:7500,e:7500,f:7500 --listen 0.0.0.0:7400 --insecure")]
pub struct Args {
    #[command(flatten)]
    member: Member,
    /// Where each replica listens for its peers, in order, this one included
    #[arg(long, value_name = "HOST:PORT,...", env = "MENDLOG_PEERS", value_delimiter = ',', required = true)]
    #[arg(value_parser = address)]
    peers: Vec<String>,
    /// Where to listen for peers [default: this replica's item of --peers]
    #[arg(long, value_name = "HOST:PORT", env = "MENDLOG_PEER_LISTEN", value_parser = address)]
    peer_listen: Option<String>,
    /// Where to listen for clients
    #[arg(long, value_name = "HOST:PORT", env = "MENDLOG_LISTEN", value_parser = address)]
    listen: String,
    /// Turn TLS and authorization off: anyone who can reach a port can move anyone's money
    #[arg(long, env = "MENDLOG_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
    #[command(flatten)]
    tuning: TuningFlags,
    #[command(flatten)]
    logging: Logging,
}

pub async fn run(args: Args) -> Result {
    let options = args.options()?;
    let cluster = options.config.cluster.clone();
    let stop = signals::stop()?;
    let _log = args.logging.start();

    let server = Server::start(options).await.map_err(|error| explain(&args.member, &cluster, error))?;
    let (version, listen) = (env!("CARGO_PKG_VERSION"), server.address());
    tracing::info!(cluster = cluster.name, replica = args.member.replica, %listen, version, "started");

    stop.await;
    server.retire().await;
    tracing::info!("stopped");
    Ok(())
}

impl Args {
    fn options(&self) -> Result<Options> {
        let (cluster, me) = (self.member.cluster(self.peers.len(), "--peers")?, self.member.id());
        Ok(Options {
            config: Config { cluster, me, tuning: self.tuning.tuning() },
            data: self.member.data.clone(),
            peers: self.peers.clone(),
            peer_listen: self.peer_listen.as_ref().unwrap_or(&self.peers[me.index()]).clone(),
            listen: self.listen.clone(),
            security: self.security()?,
            observer: Arc::new(()),
        })
    }

    fn security(&self) -> Result<Security> {
        if self.insecure {
            return Ok(Security::Insecure);
        }
        Err(Error::new("no certificates were given")
            .help("to run without TLS and authorization, on a network that you trust, pass --insecure")
            .exit(Exit::Usage))
    }
}

fn address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("an address is HOST:PORT, such as 127.0.0.1:7400"),
    }
}

fn explain(member: &Member, cluster: &Cluster, error: StartError) -> Error {
    match error {
        StartError::Directory(error) => data::unusable(&member.data, error),
        StartError::Open(error) => member.explain(cluster, error),
        StartError::Listen { whom, ref source, .. } => {
            let flag = if whom == "clients" { "--listen" } else { "--peer-listen" };
            let help = match source.kind() {
                ErrorKind::AddrInUse => format!("stop whatever is using that port, or give {flag} another"),
                _ => format!("give {flag} an address of this machine, or 0.0.0.0:PORT for all of them"),
            };
            Error::new(error).help(help)
        }
        StartError::System(error) => error.into(),
    }
}
