//! The sending end of a link: dial, greet, write until the connection breaks, and dial again.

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

const FIRST_REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(320);

/// For each of a name's addresses. It is when TCP would send its first packet again anyway.
const CONNECT_WITHIN: Duration = Duration::from_secs(1);

/// Peers start and restart at different moments, which is not worth a warning.
const COMPLAIN_AFTER: Duration = Duration::from_secs(3);

/// Frames smaller than this share a write.
const WRITE_BUFFER: usize = 32 << 10;

pub struct Link {
    address: String,
    pub outbox: Outbox,
    /// The peer has just dialled us, so there is no point in resting before dialling it.
    pub seen: Notify,
}

impl Link {
    pub fn new(address: &str, meter: Arc<QueueMeter>) -> Self {
        Self {
            address: address.into(),
            outbox: Outbox::new(meter),
            seen: Notify::new(),
        }
    }
}

pub async fn keep_up(mesh: Arc<Mesh>, peer: ReplicaId, class: Class) {
    let link = &mesh.links[&(peer, class)];
    let (mut rest, mut down_since, mut complaint) = (FIRST_REST, Instant::now(), None);
    loop {
        match dial(&mesh, &link.address, peer, class).await {
            Ok((wire, pass)) => {
                if complaint.take().is_some() {
                    tracing::info!(%peer, address = link.address, "reached a peer again");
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
                let (brief, error) = (matches!(error, Mismatch::Io(_)), error.to_string());
                let excused =
                    class == Class::Bulk || brief && down_since.elapsed() < COMPLAIN_AFTER;
                // One line for an outage, and another if it turns out to be a mistake in the
                // set-up.
                if !excused && complaint.replace(brief) != Some(brief) {
                    tracing::warn!(%peer, address = link.address, "cannot reach a peer: {error}");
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

/// Looks the name up afresh, since a replaced machine keeps its name and not its address.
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
            // The listener says nothing after its hello, so this is the connection's end.
            ended = wire.read_u8() => return ended.map(drop),
        }
    }
}
