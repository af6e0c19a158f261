//! A client's settings, including TLS. The defaults suit a bank that sends payments as they arrive.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use mendlog_text::pem;

use crate::{Error, Result};

/// The settings of a [`Client`](crate::Client).
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call may take, with all its retries. The default is 10 s.
    pub deadline: Duration,
    /// How long to wait for a silent replica before trying another. The client waits longer for
    /// large requests, and when recent answers have been slow. It also waits longer for a payment
    /// if the replica's status shows that the replica is up. A payment that takes this long may also be
    /// sent to a second replica, to see whether that one is faster. The default is 200 ms.
    pub attempt_timeout: Duration,
    /// After a fail-over, roughly how long the client's first-choice replica must be healthy before
    /// the client switches back to it. Switching back rebalances the load. The default is 30 s.
    pub return_after: Duration,
    /// Whether concurrent payments may share a request. The default is true.
    pub merge: bool,
    /// The most requests of transfers that may be unanswered at once. Further payments wait, and
    /// the waiting payments are merged into larger requests. The default is 16. Raise it if `merge`
    /// is off.
    pub max_in_flight: usize,
    /// Whether to try replicas in the order given, for example the nearest first. By default each
    /// client shuffles them, which spreads clients over the cluster.
    pub in_order: bool,
    /// The TLS settings. `None` uses plain text, for replicas that were started with `--insecure`.
    pub tls: Option<Tls>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(10),
            attempt_timeout: Duration::from_millis(200),
            return_after: Duration::from_secs(30),
            merge: true,
            max_in_flight: 16,
            in_order: false,
            tls: None,
        }
    }
}

/// The client's certificate and key, and the CAs that it trusts. A replica's certificate must name
/// the host that was dialed.
#[derive(Clone, Debug)]
pub struct Tls(pub(crate) Arc<rustls::ClientConfig>);

impl Tls {
    /// Reads the cluster's CA, and the caller's certificate and key, from PEM files.
    pub fn from_files(
        ca: impl AsRef<Path>,
        cert: impl AsRef<Path>,
        key: impl AsRef<Path>,
    ) -> Result<Self> {
        let ca = ca.as_ref();
        let cert = cert.as_ref();
        let key = key.as_ref();
        let mut roots = rustls::RootCertStore::empty();
        for root in read(ca, pem::certificates)? {
            roots.add(root).map_err(|error| unusable(ca, error))?;
        }
        let secret = read(key, pem::private_key)?;

        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but builds anywhere"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        // Put X25519 first. The client sends a key share only for its first group, so starting with
        // a group that the replicas do not support would cost an extra round trip.
        provider
            .kx_groups
            .sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
        let mut config = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports the default versions")
            .with_root_certificates(roots)
            .with_client_auth_cert(read(cert, pem::certificates)?, secret)
            .map_err(|error| {
                unusable(
                    key,
                    format!("it does not go with {}: {error}", cert.display()),
                )
            })?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Self(Arc::new(config)))
    }
}

fn read<T>(path: &Path, parse: fn(&[u8]) -> std::result::Result<T, pem::Unusable>) -> Result<T> {
    let file = std::fs::read(path).map_err(|error| unusable(path, error))?;
    parse(&file).map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, why: impl Display) -> Error {
    Error::Invalid(format!("cannot use {}: {why}", path.display()))
}
