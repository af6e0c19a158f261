//! The sending end of a link to a peer. A task connects, exchanges the [`hello`], writes the link's
//! [`Outbox`] until the connection breaks, and reconnects with exponential back-off.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_base::ReplicaId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::hello::{self, Mismatch};
use super::outbox::Outbox;
use super::{Class, DEAD_AFTER, Mesh, watch_for_death};
use crate::net::security::{ConnectionGrant, Wire};
use crate::observe::QueueMeter;

/// The initial delay before redialing a peer. It doubles after each failure.
const FIRST_REST: Duration = Duration::from_millis(10);
/// The longest delay before redialing a peer.
const LONGEST_REST: Duration = Duration::from_millis(320);

/// The timeout for connecting to each of a peer's addresses. TCP would retransmit its SYN after
/// this long anyway.
const CONNECT_WITHIN: Duration = Duration::from_secs(1);

/// How long a peer must be unreachable before a warning is logged. Peers start and restart at
/// different moments, which is not worth a warning.
const COMPLAIN_AFTER: Duration = Duration::from_secs(3);

/// The size of the write buffer on a link to a peer. Smaller frames are combined into one write.
const WRITE_BUFFER: usize = 32 << 10;

/// The state of the outgoing link of one class to one peer.
pub struct Link {
    address: String,
    /// The frames that are waiting to be sent.
    pub outbox: Outbox,
    /// Signaled when the peer connects to us. It is then up, so the dialer skips its back-off.
    pub seen: Notify,
}

impl Link {
    /// A link to `address` whose outbox reports to `meter`.
    pub fn new(address: &str, meter: Arc<QueueMeter>) -> Self {
        Self {
            address: address.into(),
            outbox: Outbox::new(meter),
            seen: Notify::new(),
        }
    }
}

/// Keeps the link of `class` to `peer` connected, and sends its frames. Never returns.
pub async fn keep_up(mesh: Arc<Mesh>, peer: ReplicaId, class: Class) {
    let link = &mesh.links[&(peer, class)];
    let (mut rest, mut down_since, mut logged_as_outage) = (FIRST_REST, Instant::now(), None);
    loop {
        match dial(&mesh, &link.address, peer, class).await {
            Ok((wire, pass)) => {
                if logged_as_outage.take().is_some() {
                    tracing::info!(event = "PeerReached", %peer, address = link.address, "reached a peer again");
                }
                let error = tokio::select! {
                    biased;
                    () = pass.withdrawn() => None,
                    ended = send(wire, &link.outbox) => ended.err(),
                };
                tracing::debug!(%peer, ?class, ?error, "a link closed");
                rest = FIRST_REST;
                down_since = Instant::now();
            }
            Err(error) => {
                link.outbox.clear();
                let is_outage = matches!(error, Mismatch::Io(_));
                let is_brief = is_outage && down_since.elapsed() < COMPLAIN_AFTER;
                // Log once for an outage, and once more if the cause turns out to be a
                // configuration error. The bulk link would only repeat the live link's warning.
                if class == Class::Live && !is_brief && logged_as_outage != Some(is_outage) {
                    logged_as_outage = Some(is_outage);
                    tracing::warn!(event = "PeerUnreachable", %peer, address = link.address, "cannot reach a peer: {error}");
                }
            }
        }
        timeout(rest, link.seen.notified()).await.ok();
        rest = LONGEST_REST.min(2 * rest);
    }
}

async fn dial(
    mesh: &Mesh,
    address: &str,
    peer: ReplicaId,
    class: Class,
) -> Result<(impl Wire, ConnectionGrant), Mismatch> {
    let socket = connect(address).await?;
    socket.set_nodelay(true)?;
    watch_for_death(&socket)?;
    let greet = async {
        let (mut wire, pass) = mesh.security.connect_peer(socket, peer).await?;
        hello::offer(&mut wire, mesh.cluster, mesh.me, peer, class).await?;
        Ok((wire, pass))
    };
    timeout(DEAD_AFTER, greet).await.map_err(io::Error::from)?
}

/// Connects to `address`. The name is resolved on every attempt, because a replaced machine keeps
/// its name but not its IP address.
async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in tokio::net::lookup_host(address).await? {
        match timeout(CONNECT_WITHIN, TcpStream::connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => failure = error,
            Err(elapsed) => failure = elapsed.into(),
        }
    }
    Err(failure)
}

async fn send(wire: impl Wire, outbox: &Outbox) -> io::Result<()> {
    let mut wire = BufWriter::with_capacity(WRITE_BUFFER, wire);
    loop {
        while let Some(frame) = outbox.pop() {
            wire.write_all(&frame).await?;
        }
        wire.flush().await?;
        tokio::select! {
            () = outbox.filled() => {}
            // The listener sends nothing after its hello, so a completed read means that the
            // connection has closed.
            ended = wire.read_u8() => return ended.map(drop),
        }
    }
}
