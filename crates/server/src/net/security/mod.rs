//! Who is at the other end of a connection. Every socket passes through here before a byte of it is
//! believed.
//!
//! A certificate names its holder ([`identity`]). The handshake decides whether to believe it
//! ([`trust`]), and the [`cert_reloader`] goes on deciding for as long as the connection is open.
//! What a caller may then do is for the API and the ledger to say. `docs/security.md` has the whole
//! picture.

mod cert_reloader;
mod deny_list;
mod identity;
mod socket;
mod trust;

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use mendlog_base::ReplicaId;
use mendlog_ledger::Caller;
use rustls::pki_types::ServerName;
use rustls::{CertificateError, InvalidMessage, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use cert_reloader::CertReloader;
pub(crate) use cert_reloader::{CertStats, ConnectionGrant};
pub use identity::{Claim, Identity};
use socket::Socket;
use trust::Trust;

/// Left to itself, rustls makes a system call for each 4 KiB that it reads.
const READ_BUFFER: usize = 64 << 10;

/// Smaller, because a bank's buffers count against its memory quota.
const BANK_READ_BUFFER: usize = 24 << 10;

/// The most that the kernel keeps for a bank that does not read, besides what is in flight.
const BANK_UNSENT_BYTES: u32 = 128 << 10;

/// A connection, after whatever handshake it needs.
pub trait Wire: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Wire for T {}

/// All of them are read again every second.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
    pub deny_list: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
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

#[derive(Clone)]
pub struct Security(Option<Arc<CertReloader>>);

impl Security {
    /// No TLS. Every client is the operator, and a peer is who it says it is.
    pub const INSECURE: Self = Self(None);

    pub fn tls(files: TlsFiles, cluster: &str, me: ReplicaId) -> Result<Self, TlsError> {
        Ok(Self(Some(CertReloader::start(files, cluster, me)?)))
    }

    pub(crate) fn cert_stats(&self) -> Option<CertStats> {
        self.0.as_deref().map(CertReloader::cert_stats)
    }

    pub(crate) async fn accept_client(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Box<dyn Wire>, Caller, ConnectionGrant)> {
        let (wire, identity, pass) = self.accept(socket, |trust| &trust.for_clients).await?;
        match identity {
            None | Some(Identity::Operator) => Ok((wire, Caller::Operator, pass)),
            Some(Identity::Bank(bank)) => Ok((wire, Caller::Bank(bank), pass)),
            Some(replica) => Err(refusal(format!("{replica} is not a client"))),
        }
    }

    /// Also gives the replica that the other end has proved itself to be, if it had to.
    pub(crate) async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Box<dyn Wire>, Option<ReplicaId>, ConnectionGrant)> {
        let (wire, identity, pass) = self.accept(socket, |trust| &trust.for_peers).await?;
        match identity {
            None => Ok((wire, None, pass)),
            Some(Identity::Replica(replica)) => Ok((wire, Some(replica), pass)),
            Some(client) => Err(refusal(format!("{client} is not a replica"))),
        }
    }

    pub(crate) async fn connect_peer(
        &self,
        socket: TcpStream,
        to: ReplicaId,
    ) -> io::Result<(Box<dyn Wire>, ConnectionGrant)> {
        let Some(cert_reloader) = &self.0 else {
            return Ok((Box::new(socket), ConnectionGrant::default()));
        };
        let (trust, host) = (
            cert_reloader.trust(),
            ServerName::from(socket.peer_addr()?.ip()),
        );
        let wire = TlsConnector::from(trust.for_dialling.clone())
            .connect(host, socket)
            .await
            .map_err(explain)?;
        match cert_reloader.issue(&trust, wire.get_ref().1.peer_certificates())? {
            (found, pass) if found == Identity::Replica(to) => Ok((Box::new(wire), pass)),
            (found, _) => Err(refusal(format!(
                "it has {found}'s certificate; check the order of --peers"
            ))),
        }
    }

    async fn accept(
        &self,
        socket: TcpStream,
        config: fn(&Trust) -> &Arc<ServerConfig>,
    ) -> io::Result<(Box<dyn Wire>, Option<Identity>, ConnectionGrant)> {
        let socket = Socket::new(socket);
        let Some(cert_reloader) = &self.0 else {
            return Ok((Box::new(socket), None, ConnectionGrant::default()));
        };
        // Every read bypasses a buffer of one byte. A connection gets a real one once it has
        // authenticated.
        let (trust, socket) = (cert_reloader.trust(), BufReader::with_capacity(1, socket));
        match TlsAcceptor::from(config(&trust).clone())
            .accept(socket)
            .into_fallible()
            .await
        {
            Ok(mut wire) => {
                let (identity, pass) =
                    cert_reloader.issue(&trust, wire.get_ref().1.peer_certificates())?;
                let mut socket = std::mem::take(wire.get_mut().0.get_mut());
                let mut buffer = READ_BUFFER;
                if let Identity::Bank(_) = identity {
                    buffer = BANK_READ_BUFFER;
                    socket.limit_unsent(BANK_UNSENT_BYTES)?;
                }
                *wire.get_mut().0 = BufReader::with_capacity(buffer, socket);
                Ok((Box::new(wire), Some(identity), pass))
            }
            Err((error, socket)) => {
                hear_out(socket.into_inner()).await;
                Err(explain(error))
            }
        }
    }
}

/// Closing a socket with bytes unread resets it, and the other end might then never see the alert
/// that says why it was refused.
async fn hear_out(mut socket: Socket) {
    const AT_MOST: std::time::Duration = std::time::Duration::from_millis(500);
    socket.shutdown().await.ok();
    tokio::time::timeout(
        AT_MOST,
        tokio::io::copy(&mut socket, &mut tokio::io::sink()),
    )
    .await
    .ok();
}

/// Of the same kind as rustls's own refusals, and unlike a connection that merely broke.
fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// rustls would show our own reasons as their debugging form.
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
