//! Tools for the attacks: raw connections, and HTTP/2 frames that no well-behaved library would
//! send.

use std::convert::Infallible;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mendlog_client::Client;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::cluster::{Cluster, host};

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;
pub const UNKNOWN: u8 = 0xee;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;

pub const MAX_FRAME: usize = 16 << 10;

/// The attackers' source address. Honest callers use 127.0.0.1.
pub const SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// One hostile bank, and the addresses of the replica that it attacks.
pub struct Attacker {
    pub bank: u32,
    pub client_port: SocketAddr,
    pub peer_port: SocketAddr,
    pub http_port: SocketAddr,
    /// An ordinary client of that replica, with this bank's certificate.
    pub client: Client,
    /// A client with the operator's certificate, for attacks that change a bank's limit or that
    /// need a sender with no limits.
    pub operator: Client,
    tls: Arc<ClientConfig>,
}

/// How an attacking connection treats the replica's responses.
#[derive(Clone, Copy, PartialEq)]
pub enum Answers {
    Read,
    /// Reads its socket, but gives responses no flow control window.
    NoWindow,
    /// Never reads its socket.
    Stalled,
}

impl Attacker {
    pub fn new(cluster: &Cluster, replica: usize, bank: u32) -> Self {
        let holder = format!("certs/bank-{bank}");
        let [ca, cert, key] = cluster.files_of(&holder);
        let mut roots = RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_file(ca).unwrap())
            .unwrap();
        #[allow(deprecated, reason = "it is what the replicas use")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider
            .kx_groups
            .retain(|group| group.name() == rustls::NamedGroup::X25519);
        let tls = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(
                vec![CertificateDer::from_pem_file(cert).unwrap()],
                PrivateKeyDer::from_pem_file(key).unwrap(),
            )
            .unwrap();
        Self {
            bank,
            client_port: cluster.address(replica).parse().unwrap(),
            peer_port: cluster.peer_address(replica).parse().unwrap(),
            http_port: cluster.http_address(replica).parse().unwrap(),
            operator: cluster.client(),
            client: Client::new([cluster.address(replica)], cluster.options_of(&holder)).unwrap(),
            tls: tls.into(),
        }
    }

    /// A TLS ClientHello. It needs no certificate, and can be replayed any number of times.
    pub fn hello(&self) -> Vec<u8> {
        let mut hello = Vec::new();
        ClientConnection::new(self.tls.clone(), host().into())
            .unwrap()
            .write_tls(&mut hello)
            .unwrap();
        hello
    }

    pub async fn connect(&self) -> io::Result<TlsStream<TcpStream>> {
        let socket = dial(SOURCE, self.client_port).await?;
        TlsConnector::from(self.tls.clone())
            .connect(host().into(), socket)
            .await
    }

    /// Keeps `connections` HTTP/2 connections open. Each connection calls `frames` with `streams`
    /// successive stream IDs and sends the results. It then waits until the replica closes it, and
    /// is reopened.
    pub async fn http2(
        &self,
        connections: usize,
        streams: u32,
        answers: Answers,
        frames: impl Fn(u32) -> Vec<u8>,
    ) {
        let window: u32 = if answers == Answers::NoWindow {
            0
        } else {
            1 << 30
        };
        let preface = [
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
            frame(
                SETTINGS,
                0,
                0,
                &[&[0, 4][..], &window.to_be_bytes()].concat(),
            ),
            frame(WINDOW_UPDATE, 0, 0, &(1_u32 << 30).to_be_bytes()),
        ]
        .concat();
        keep_up(connections, |_| async {
            let mut wire = self.connect().await?;
            wire.write_all(&preface).await?;
            wire.flush().await?;
            // Wait for the first byte of the replica's SETTINGS frame, and acknowledge that frame.
            // The replica's larger flow control windows apply only after the acknowledgment.
            wire.read_u8().await?;
            wire.write_all(&frame(SETTINGS, ACK, 0, &[])).await?;
            let (mut reader, mut writer) = tokio::io::split(wire);
            let write = async {
                for stream in 0..streams.min(1 << 30) {
                    writer.write_all(&frames(2 * stream + 1)).await?;
                    writer.flush().await?;
                }
                // Keep writing empty frames. A write fails once the replica has closed the
                // connection, so even an attacker that never reads notices the close.
                loop {
                    sleep(Duration::from_millis(100)).await;
                    writer.write_all(&frame(UNKNOWN, 0, 0, &[])).await?;
                    writer.flush().await?;
                }
            };
            let mut sink = tokio::io::sink();
            tokio::select! {
                ended = write => ended,
                ended = tokio::io::copy(&mut reader, &mut sink), if answers != Answers::Stalled => ended.map(drop),
            }
        })
        .await
    }

    /// Keeps `connections` HTTP/1 connections open. Each resends `request` whenever it is answered.
    pub async fn http1(&self, connections: usize, request: &[u8]) {
        keep_up(connections, |_| async {
            let mut wire = self.connect().await?;
            loop {
                wire.write_all(request).await?;
                wire.flush().await?;
                if wire.read(&mut [0; 4096]).await? == 0 {
                    return Ok(());
                }
            }
        })
        .await
    }
}

/// Connects from `source`. Closing the socket resets it, so that it leaves no port in TIME_WAIT.
pub async fn dial(source: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    // Without `SO_REUSEADDR`, thousands of these sockets would block ports that other tests are
    // about to listen on.
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind((source, 0).into())?;
    socket.connect(address).await
}

/// Runs `copies` copies of `connection` for ever, passing each its number and restarting it when it
/// ends.
pub async fn keep_up<F: Future<Output = io::Result<()>>>(
    copies: usize,
    connection: impl Fn(usize) -> F,
) {
    let connection = &connection;
    let copy = |number| async move {
        loop {
            let pause = if connection(number).await.is_ok() {
                1
            } else {
                20
            };
            sleep(Duration::from_millis(pause)).await;
        }
    };
    let _: Option<Infallible> = (0..copies)
        .map(copy)
        .collect::<FuturesUnordered<_>>()
        .next()
        .await;
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [
        &(payload.len() as u32).to_be_bytes()[1..],
        &[kind, flags],
        &stream.to_be_bytes(),
        payload,
    ]
    .concat()
}

/// Encodes a header as an HPACK literal that is not added to the table.
pub fn field(name: &str, value: &str) -> Vec<u8> {
    let length = match value.len().checked_sub(127) {
        None => vec![value.len() as u8],
        Some(rest) => vec![127, rest as u8 | 128, (rest >> 7) as u8],
    };
    [
        &[0, name.len() as u8],
        name.as_bytes(),
        &length,
        value.as_bytes(),
    ]
    .concat()
}

/// The HEADERS frame of a call, with the extra HPACK bytes `more` appended.
pub fn head(stream: u32, method: &str, content_type: &str, more: &[u8]) -> Vec<u8> {
    let path = format!("/{method}");
    let fields = [
        (":method", "POST"),
        (":scheme", "https"),
        (":authority", "x"),
        (":path", &path),
    ];
    let block = [
        fields.map(|(name, value)| field(name, value)).concat(),
        field("content-type", content_type),
    ];
    frame(
        HEADERS,
        END_HEADERS,
        stream,
        &[&block.concat(), more].concat(),
    )
}

/// DATA frames for part of a call's body.
pub fn data(stream: u32, bytes: &[u8]) -> Vec<u8> {
    bytes
        .chunks(MAX_FRAME)
        .map(|chunk| frame(DATA, 0, stream, chunk))
        .collect::<Vec<_>>()
        .concat()
}

/// All the frames of one call.
pub fn call(stream: u32, method: &str, content_type: &str, body: &[u8]) -> Vec<u8> {
    [
        head(stream, method, content_type, &[]),
        data(stream, body),
        frame(DATA, END_STREAM, stream, &[]),
    ]
    .concat()
}

/// Adds gRPC's length prefix to a message.
pub fn prefixed(message: &[u8]) -> Vec<u8> {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat()
}

/// An HTTP/1 request that announces `length` bytes of body, and contains `body`.
pub fn post(method: &str, content_type: &str, length: usize, body: &[u8]) -> Vec<u8> {
    let head = format!("POST /{method} HTTP/1.1\r\nhost: x\r\ncontent-type: {content_type}\r\n");
    [
        format!("{head}content-length: {length}\r\n\r\n").as_bytes(),
        body,
    ]
    .concat()
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}
