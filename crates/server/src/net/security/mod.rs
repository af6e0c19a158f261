//! Mutual TLS: authenticates every connection, from clients and from peers, before any of its data
//! is used.
//!
//! A certificate names its holder ([`identity`]). The handshake verifies it ([`trust`]), and the
//! [`cert_reloader`] checks it again for as long as the connection is open. Authorization is left
//! to the API and the ledger. `docs/security.md` describes the whole model.

mod cert_reloader;
mod client_view;
mod deny_list;
mod identity;
mod socket;
mod trust;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use mendlog_base::ReplicaId;
use mendlog_ledger::{CertificateSerial, Holder, Subject};
use rustls::pki_types::ServerName;
use rustls::{CertificateError, InvalidMessage, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use cert_reloader::CertReloader;
pub(crate) use cert_reloader::{CertStats, ConnectionGrant};
pub use client_view::is_valid_for;
pub(super) use identity::names_a_replica;
pub use identity::{CertIdentity, Identity};
use socket::Socket;
use trust::Trust;
pub(super) use trust::provider;

use crate::config::{BANK_READ_BUFFER, BANK_UNSENT_BYTES, REFUSAL_LINGER, TLS_READ_BUFFER};
use crate::logged_denials::LoggedDenials;

/// An established connection: a TLS stream, or a plain socket with `--insecure`.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Transport for T {}

/// The paths of a replica's TLS files. All of them are reread every second.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The PEM certificates of the trusted CAs.
    pub ca: PathBuf,
    /// This replica's PEM certificate chain.
    pub cert: PathBuf,
    /// This replica's PEM private key.
    pub key: PathBuf,
    /// The deny list, if there is one.
    pub deny_list: Option<PathBuf>,
    /// Whether a changed file of CAs is ignored unless it has one of those in force.
    pub keeps_a_ca: bool,
}

impl TlsFiles {
    /// Bytes that identify which of the CAs in the file `ca` issued the chain in the file `cert`.
    /// A file that cannot be read counts as empty.
    pub fn issuer(ca: &Path, cert: &Path) -> Vec<u8> {
        let [ca, cert] = [ca, cert].map(|path| std::fs::read(path).unwrap_or_default());
        trust::issuer_keys(&ca, &cert)
    }
}

/// A TLS file that is missing or invalid, and the reason.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use {}: {why}", path.display())]
pub struct TlsError {
    path: PathBuf,
    why: String,
}

impl TlsError {
    fn about<Why: Display>(path: &Path) -> impl FnOnce(Why) -> Self {
        |why| Self {
            path: path.into(),
            why: why.to_string(),
        }
    }
}

/// How a replica authenticates connections: by mutual TLS, or not at all. Clones share their state.
#[derive(Clone)]
pub struct Security(Option<Arc<CertReloader>>);

impl Security {
    /// No TLS. Every client is treated as the operator, and a peer's claimed replica number is
    /// believed.
    pub const INSECURE: Self = Self(None);

    /// Mutual TLS as replica `me` of `cluster`. Fails if the certificates or the key are unusable.
    pub fn tls(files: TlsFiles, cluster: &str, me: ReplicaId) -> Result<Self, TlsError> {
        Ok(Self(Some(CertReloader::start(files, cluster, me)?)))
    }

    /// Why one of the TLS files or the deny list is unusable, if one is.
    pub(crate) fn problem(&self) -> Option<String> {
        self.0.as_ref()?.problem()
    }

    /// A digest of the public key of each CA in force.
    pub fn ca_digests(&self) -> BTreeSet<String> {
        let of_keys = self.0.as_ref().map(|it| it.trust().keys.ca_digests());
        of_keys.unwrap_or_default()
    }

    /// Why some clients would refuse this replica's certificate.
    pub fn unfitness(&self) -> Vec<String> {
        Vec::from_iter(self.0.iter().flat_map(|it| it.unfitness()))
    }

    /// Fails if there is a `--deny-list`, and it has not been usable since the start.
    pub(crate) async fn require_deny_list(&self) -> Result<(), TlsError> {
        match &self.0 {
            Some(cert_reloader) => cert_reloader.require_deny_list().await,
            None => Ok(()),
        }
    }

    /// The entries of the deny list that is in force, from the file and from the log.
    pub fn denied(&self) -> Vec<String> {
        self.0
            .as_ref()
            .map(|it| it.trust().deny_list.entries())
            .unwrap_or_default()
    }

    /// The deny list that is in force, as text for the next process's [`Self::remember_denied`].
    pub fn denials_to_remember(&self) -> String {
        self.0
            .as_ref()
            .map(|it| it.trust().deny_list.to_remember())
            .unwrap_or_default()
    }

    /// Enforces an earlier process's [`Self::denials_to_remember`] until this
    /// one has read the file and caught up with the log. Call it before the server starts.
    pub fn remember_denied(&self, entries: &str) {
        if let Some(cert_reloader) = &self.0 {
            cert_reloader.edit_deny_list(|it| it.remember(entries));
        }
    }

    /// Stops enforcing what an earlier process had from the log.
    pub fn forget_logged_denials(&self) {
        if let Some(cert_reloader) = &self.0 {
            cert_reloader.edit_deny_list(deny_list::DenyList::forget_logged);
        }
    }

    /// The entries of `--deny-list` that belong in the log, and are not there.
    pub(crate) fn unlogged_denials(&self) -> Vec<Subject> {
        self.0
            .as_ref()
            .map(|it| it.trust().deny_list.unlogged().collect())
            .unwrap_or_default()
    }

    /// Has the log's denials applied to new and open connections. This does not block.
    pub(crate) fn set_logged_denials(&self, denials: LoggedDenials) {
        if let Some(cert_reloader) = &self.0 {
            cert_reloader.set_logged(denials);
        }
    }

    /// The serial number of this replica's own certificate, if that is valid.
    pub(crate) fn own_serial(&self) -> Option<CertificateSerial> {
        Some(self.0.as_ref()?.trust().keys.own_identity().ok()?.serial)
    }

    /// Why the peers refuse this replica, if its own certificate is on its deny list.
    pub(crate) fn own_denial(&self) -> Option<String> {
        let trust = self.0.as_ref()?.trust();
        let own = trust.keys.own_identity().ok()?;
        trust.deny_list.covers(&own).then(|| {
            format!(
                "this replica's own certificate, serial={}, is denied, so its peers refuse it; issue it a \
                 new one, which needs no restart",
                own.serial
            )
        })
    }

    /// The state of the TLS files, or `None` without TLS.
    pub(crate) fn cert_stats(&self) -> Option<CertStats> {
        self.0.as_deref().map(CertReloader::cert_stats)
    }

    /// Performs the handshake on a connection to the client port, and returns who is calling.
    pub(crate) async fn accept_client(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Box<dyn Transport>, Holder, ConnectionGrant)> {
        let (transport, identity, grant) = self.accept(socket, |trust| &trust.for_clients).await?;
        match identity {
            None => Ok((transport, Holder::OPERATOR, grant)),
            Some(Identity::Client(holder)) => Ok((transport, holder, grant)),
            Some(replica) => Err(refusal(format!("{replica} is not a client"))),
        }
    }

    /// Performs the handshake on a connection to the peer port. Returns the replica number in the
    /// peer's certificate, or `None` without TLS.
    pub(crate) async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Box<dyn Transport>, Option<ReplicaId>, ConnectionGrant)> {
        let (transport, identity, grant) = self.accept(socket, |trust| &trust.for_peers).await?;
        match identity {
            None => Ok((transport, None, grant)),
            Some(Identity::Replica(replica)) => Ok((transport, Some(replica), grant)),
            Some(client) => Err(refusal(format!("{client} is not a replica"))),
        }
    }

    /// Performs the dialer's handshake, and checks that the certificate at the other end is that of
    /// replica `to`.
    pub(crate) async fn connect_peer(
        &self,
        socket: TcpStream,
        to: ReplicaId,
    ) -> io::Result<(Box<dyn Transport>, ConnectionGrant)> {
        let host = ServerName::from(socket.peer_addr()?.ip());
        let socket = Socket::new(socket);
        let Some(cert_reloader) = &self.0 else {
            return Ok((Box::new(socket), ConnectionGrant::default()));
        };
        let trust = cert_reloader.trust();
        let transport = TlsConnector::from(trust.for_dialling.clone())
            .connect(host, socket)
            .await
            .map_err(explain)?;
        match cert_reloader.issue(&trust, transport.get_ref().1.peer_certificates())? {
            (found, grant) if found == Identity::Replica(to) => Ok((Box::new(transport), grant)),
            (found, _) => Err(refusal(format!(
                "it has {found}'s certificate; check the order of --peers"
            ))),
        }
    }

    /// The serial number of the certificate that member `of` now presents at `address`, even if it
    /// is denied. A link cannot tell, since it keeps the certificate that it was made with.
    pub(crate) async fn present_serial(
        &self,
        address: &str,
        of: ReplicaId,
    ) -> Option<CertificateSerial> {
        let trust = Trust::new(self.0.as_ref()?.trust().keys.clone(), Arc::default());
        let socket = TcpStream::connect(address).await.ok()?;
        let host = ServerName::from(socket.peer_addr().ok()?.ip());
        let connector = TlsConnector::from(trust.for_dialling);
        let transport = connector.connect(host, socket).await.ok()?;
        let found = trust
            .keys
            .cert_identity(transport.get_ref().1.peer_certificates()?)?;
        (found.identity == Identity::Replica(of)).then_some(found.serial)
    }

    async fn accept(
        &self,
        socket: TcpStream,
        config: fn(&Trust) -> &Arc<ServerConfig>,
    ) -> io::Result<(Box<dyn Transport>, Option<Identity>, ConnectionGrant)> {
        let socket = Socket::new(socket);
        let Some(cert_reloader) = &self.0 else {
            return Ok((Box::new(socket), None, ConnectionGrant::default()));
        };
        // Use a one-byte read buffer during the handshake, so that unauthenticated connections cost
        // no buffer memory. Reads larger than the buffer bypass it, so this is no slower. A
        // full-sized buffer replaces it after authentication.
        let trust = cert_reloader.trust();
        let socket = BufReader::with_capacity(1, socket);
        match TlsAcceptor::from(config(&trust).clone())
            .accept(socket)
            .into_fallible()
            .await
        {
            Ok(mut transport) => {
                let (identity, grant) =
                    cert_reloader.issue(&trust, transport.get_ref().1.peer_certificates())?;
                let mut socket = std::mem::take(transport.get_mut().0.get_mut());
                let mut buffer = TLS_READ_BUFFER;
                if matches!(identity, Identity::Client(holder) if !holder.is_operator()) {
                    buffer = BANK_READ_BUFFER;
                    socket.limit_unsent(BANK_UNSENT_BYTES)?;
                }
                *transport.get_mut().0 = BufReader::with_capacity(buffer, socket);
                Ok((Box::new(transport), Some(identity), grant))
            }
            Err((error, socket)) => {
                drain_before_close(socket.into_inner()).await;
                Err(explain(error))
            }
        }
    }
}

/// Reads and discards input for a moment before closing. Closing with unread bytes resets the
/// connection, and the other end might then miss the TLS alert that says why it was refused.
async fn drain_before_close(mut socket: Socket) {
    socket.shutdown().await.ok();
    tokio::time::timeout(
        REFUSAL_LINGER,
        tokio::io::copy(&mut socket, &mut tokio::io::sink()),
    )
    .await
    .ok();
}

/// Creates the error for a refused handshake. Its kind is `InvalidData`, as for rustls's own
/// refusals, so that callers can tell a refusal from a broken connection.
fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// Whether the other end has sent the alert with which a replica refuses a certificate that is on its deny list.
pub(crate) fn is_denial(error: &io::Error) -> bool {
    let alert = rustls::Error::AlertReceived(rustls::AlertDescription::CertificateUnknown);
    error.get_ref().and_then(|inner| inner.downcast_ref()) == Some(&alert)
}

/// Rewords handshake errors for the log. rustls would print our own rejection reasons in their
/// `Debug` form.
fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(CertificateError::Other(why))) => {
            refusal(format!("invalid peer certificate: {why}"))
        }
        Some(rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType)) => {
            refusal("it does not speak TLS, and this replica does".into())
        }
        _ => error,
    }
}
