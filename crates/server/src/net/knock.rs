//! Finds out, without credentials, whether a replica is listening at an address.
//!
//! `mendlog restore` uses this to notice a cluster that is still running. A replica of any release
//! shows itself on either port by its certificate, which TLS sends before it asks for the caller's.
//! Without TLS it shows itself on the peer port, where it answers even a hello that it will refuse.
//! Nothing here is authenticated, so the result is good only as a reason to stop and ask.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, SignatureScheme};
use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::peers::answers_hello;
use super::security::{names_a_replica, provider};

/// What is listening at an address, in order of how much it may matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Listening {
    /// It is not known, since the connection was neither accepted nor refused.
    Unreachable,
    /// Nothing, or something other than a replica.
    NoReplica,
    /// Something that accepts a connection and says nothing, as a paused replica does.
    Silent,
    /// A replica, of any cluster.
    Replica,
}

/// Tries `address` both with and without TLS. Each step may take up to `patience`.
pub async fn knock(address: &str, patience: Duration) -> Listening {
    let (plain, tls) = tokio::join!(
        ask(address, patience, answers_hello),
        ask(address, patience, shows_certificate)
    );
    match (plain.min(tls), plain.max(tls)) {
        // Some other service may wait for the rest of a request that it does not understand.
        (Listening::NoReplica, Listening::Silent) => Listening::NoReplica,
        (_, most) => most,
    }
}

/// Connects to any address that a name has. One refusal is an answer, since the others may be of a
/// family, such as IPv6, that this machine cannot use.
async fn connect(name: impl ToSocketAddrs) -> Result<TcpStream, Listening> {
    let mut listening = Listening::Unreachable;
    for address in lookup_host(name).await.map_err(|_| listening)? {
        match TcpStream::connect(address).await {
            Ok(socket) => return Ok(socket),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                listening = Listening::NoReplica;
            }
            Err(_) => {}
        }
    }
    Err(listening)
}

async fn ask(
    address: &str,
    patience: Duration,
    is_replica: impl AsyncFnOnce(TcpStream) -> bool,
) -> Listening {
    let socket = match timeout(patience, connect(address)).await {
        Ok(Ok(socket)) => socket,
        Ok(Err(listening)) => return listening,
        Err(_) => return Listening::Unreachable,
    };
    match timeout(patience, is_replica(socket)).await {
        Ok(true) => Listening::Replica,
        Ok(false) => Listening::NoReplica,
        Err(_) => Listening::Silent,
    }
}

/// Begins a TLS handshake, and returns whether the other end showed a replica's certificate.
async fn shows_certificate(socket: TcpStream) -> bool {
    let Ok(address) = socket.peer_addr() else {
        return false;
    };
    let reader = Arc::new(CertReader::default());
    let config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("ring has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(reader.clone())
        .with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(config));
    _ = connector.connect(address.ip().into(), socket).await;
    reader.has_seen_replica.load(Ordering::Relaxed)
}

/// Notes whose certificate it is shown, and accepts none, so the handshake never completes.
#[derive(Debug, Default)]
struct CertReader {
    has_seen_replica: AtomicBool,
}

const REFUSAL: CertificateError = CertificateError::ApplicationVerificationFailure;

impl ServerCertVerifier for CertReader {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.has_seen_replica
            .store(names_a_replica(leaf), Ordering::Relaxed);
        Err(REFUSAL.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(REFUSAL.into())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(REFUSAL.into())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        let algorithms = provider().signature_verification_algorithms;
        algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    #[tokio::test]
    async fn a_refusal_counts_although_the_name_has_another_address_that_cannot_be_used() {
        let addresses = ["127.0.0.1:1", "224.0.0.1:1"].map(|it| it.parse::<SocketAddr>().unwrap());

        let found = connect(&addresses[..]).await.unwrap_err();

        assert_eq!(found, Listening::NoReplica);
    }
}
