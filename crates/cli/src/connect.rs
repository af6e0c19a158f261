//! The flags that every client command uses to find a cluster and to authenticate.

use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_client::{Client, Options, Replica, Tls};

use crate::error::Result;

/// The client addresses of a default `mendlog dev` cluster.
const DEV_ADDRESSES: &str =
    "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405";

/// How to connect to a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Cluster {
    /// Where replicas listen for clients [default: those of `mendlog dev`]
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        env = "MENDLOG_ADDRESSES",
        value_delimiter = ','
    )]
    #[arg(default_value = DEV_ADDRESSES, hide_default_value = true, hide_env_values = true)]
    pub addresses: Vec<String>,
    /// How long to keep trying for an answer
    #[arg(
        long,
        value_name = "TIME",
        env = "MENDLOG_DEADLINE",
        default_value = "10s"
    )]
    #[arg(value_parser = humantime::parse_duration)]
    pub deadline: Duration,
    /// The cluster's CA certificate. With it, connections use mutual TLS
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_CA", requires_all = ["tls_cert", "tls_key"])]
    tls_ca: Option<PathBuf>,
    /// Your certificate, such as a bank's or an operator's
    #[arg(
        long,
        value_name = "FILE",
        env = "MENDLOG_TLS_CERT",
        requires = "tls_ca"
    )]
    tls_cert: Option<PathBuf>,
    /// Your certificate's private key
    #[arg(
        long,
        value_name = "FILE",
        env = "MENDLOG_TLS_KEY",
        requires = "tls_ca"
    )]
    tls_key: Option<PathBuf>,
}

impl Cluster {
    /// Whether connections use TLS.
    pub fn has_tls(&self) -> bool {
        self.tls_ca.is_some()
    }

    /// The cluster at other addresses. `certs` is a directory that `mendlog certs` has written for
    /// it, with a certificate for `holder`. Without one the same certificates are used.
    pub fn elsewhere(&self, addresses: &[String], certs: Option<&Path>, holder: &str) -> Self {
        let file =
            |name: &str, own: &Option<PathBuf>| certs.map(|it| it.join(name)).or(own.clone());
        Self {
            addresses: addresses.into(),
            deadline: self.deadline,
            tls_ca: file("ca.pem", &self.tls_ca),
            tls_cert: file(&format!("{holder}.pem"), &self.tls_cert),
            tls_key: file(&format!("{holder}.key"), &self.tls_key),
        }
    }

    /// The client options that the flags give.
    pub fn options(&self) -> Result<Options> {
        let tls = match (&self.tls_ca, &self.tls_cert, &self.tls_key) {
            (Some(ca), Some(cert), Some(key)) => Some(Tls::from_files(ca, cert, key)?),
            _ => None,
        };
        Ok(Options {
            deadline: self.deadline,
            tls,
            ..Options::default()
        })
    }

    /// Like [`options`](Self::options), but with the certificate and key in the files
    /// `<holder>.pem` and `<holder>.key`.
    pub fn options_as(&self, holder: &Path) -> Result<Options> {
        let tls = |ca| {
            Tls::from_files(
                ca,
                holder.with_extension("pem"),
                holder.with_extension("key"),
            )
        };
        Ok(Options {
            deadline: self.deadline,
            tls: self.tls_ca.as_ref().map(tls).transpose()?,
            ..Options::default()
        })
    }

    /// A client of the whole cluster.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(&self.addresses, self.options()?)?)
    }

    /// One client for each replica, in the order of `--addresses`, for calls that concern a single
    /// replica.
    pub fn replicas(&self) -> Result<Vec<Replica>> {
        let options = self.options()?;
        self.addresses
            .iter()
            .map(|address| Ok(Replica::new(address, &options)?))
            .collect()
    }
}
