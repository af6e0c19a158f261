//! The sending end of a link to a peer. A task connects, exchanges the [`hello`], writes the link's
//! [`Outbox`] until the connection breaks, and reconnects with exponential back-off.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::OptionFuture;
use mendlog_base::ReplicaId;
use mendlog_replica::WireVersion;
use mendlog_store::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::hello::{self, HelloError};
use super::outbox::Outbox;
use super::socket::{Bbr, enable_keepalive};
use super::{Class, Peer, PeerLinks, Target, packing};
use crate::config::{
    PEER_CONNECT_TIMEOUT, PEER_FIRST_BACKOFF, PEER_MAX_BACKOFF, PEER_TIMEOUT, PEER_WARN_AFTER,
    PEER_WRITE_BUFFER,
};
use crate::inbox::Input;
use crate::metrics::QueueMeter;
use crate::net::security::{ConnectionGrant, Transport, is_denial};

/// The state of the outgoing link of one class to one peer.
pub struct Link {
    /// The frames that are waiting to be sent.
    pub outbox: Outbox,
    /// Signaled when the peer connects to this replica. The peer is then known to be up, so the
    /// dialer skips its back-off.
    pub seen: Notify,
    /// The wire version of the connection, while there is one.
    pub wire: watch::Sender<Option<WireVersion>>,
}

impl Link {
    /// A link whose outbox reports to `meter`.
    pub fn new(meter: Arc<QueueMeter>) -> Self {
        Self {
            outbox: Outbox::new(meter),
            seen: Notify::new(),
            wire: watch::Sender::new(None),
        }
    }
}

/// Runs the link of `class` to `peer`, whenever it is wanted and wherever it is. Never returns.
pub async fn follow_target(peer_links: Arc<PeerLinks>, peer: Arc<Peer>, class: Class) {
    let mut targets = peer.target.subscribe();
    loop {
        let target = targets.borrow_and_update().clone();
        let run = async {
            match &target {
                Target::At(address) => maintain(&peer_links, &peer, address, class).await,
                Target::Unknown if class == Class::Live => {
                    tokio::time::sleep(PEER_WARN_AFTER).await;
                    let peer = peer.member;
                    tracing::warn!(event = "PeerUnreachable", %peer, "cannot reach a peer: its address is unknown; give --peers the members that now have seats");
                }
                Target::Unknown | Target::Unwanted => {}
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = run => {}
            _ = targets.changed() => {}
        }
        peer.link(class).wire.send_replace(None);
        if matches!(target, Target::At(_)) {
            peer.link(class).outbox.clear();
        }
    }
}

/// Keeps a link connected, and sends its frames. Never returns.
async fn maintain(peer_links: &PeerLinks, to: &Peer, address: &str, class: Class) {
    let (peer, link) = (to.member, to.link(class));
    let mut backoff = PEER_FIRST_BACKOFF;
    let mut down_since = Instant::now();
    let mut logged_as_outage = None;
    loop {
        if class == Class::Control {
            let mut live = to.link(Class::Live).wire.subscribe();
            live.wait_for(Option::is_some).await.ok();
        }
        match dial(peer_links, link, address, peer, class).await {
            Ok((transport, grant, wire, bbr)) => {
                link.wire.send_replace(Some(wire));
                if logged_as_outage.take().is_some() {
                    tracing::info!(event = "PeerReached", %peer, address, "reached a peer again");
                }
                let error = tokio::select! {
                    biased;
                    () = grant.withdrawn() => None,
                    ended = send(transport, &link.outbox, peer_links.speaker.cluster, wire) => ended.err(),
                    Some(ended) = OptionFuture::from(bbr.map(Bbr::keep_from_pausing)) => ended.err(),
                };
                link.wire.send_replace(None);
                tracing::debug!(%peer, ?class, ?error, "a link closed");
                backoff = PEER_FIRST_BACKOFF;
                down_since = Instant::now();
            }
            Err(error) => {
                link.outbox.clear();
                let is_outage = matches!(error, HelloError::Io(_));
                let is_brief = is_outage && down_since.elapsed() < PEER_WARN_AFTER;
                // Log once when the peer becomes unreachable, and once more if the cause turns out
                // to be a configuration error. Log only for the live link, since the others
                // would repeat the same warning.
                if class == Class::Live && !is_brief && logged_as_outage != Some(is_outage) {
                    logged_as_outage = Some(is_outage);
                    tracing::warn!(event = "PeerUnreachable", %peer, address, "cannot reach a peer: {error}");
                }
            }
        }
        timeout(backoff, link.seen.notified()).await.ok();
        backoff = PEER_MAX_BACKOFF.min(2 * backoff);
    }
}

async fn dial(
    peer_links: &PeerLinks,
    link: &Link,
    address: &str,
    peer: ReplicaId,
    class: Class,
) -> Result<(impl Transport, ConnectionGrant, WireVersion, Option<Bbr>), HelloError> {
    let socket = connect_again_when_seen(|| connect(address), &link.seen).await?;
    socket.set_nodelay(true)?;
    enable_keepalive(&socket)?;
    let bbr = Bbr::enable(&socket);
    let greet = async {
        let (mut transport, grant) = peer_links.security.connect_peer(socket, peer).await?;
        let wire = hello::offer(&mut transport, peer_links.speaker, peer, class).await;
        // The listener checks this replica's certificate last, so its refusal comes in place of its hello.
        if matches!(&wire, Err(HelloError::Io(error)) if is_denial(error)) {
            peer_links.inbox.send(Input::CertificateRefused(peer));
        }
        Ok((transport, grant, wire?, bbr))
    };
    timeout(PEER_TIMEOUT, greet)
        .await
        .map_err(io::Error::from)?
}

/// Runs `connect`, and runs it again beside that if the peer is `seen` meanwhile. An attempt that
/// began while the peer's machine was off gets no answer for a second, and a view change does not
/// wait that long for a witness (rule 3).
async fn connect_again_when_seen<F: Future>(connect: impl Fn() -> F, seen: &Notify) -> F::Output {
    // An earlier sighting says nothing that the first attempt could have missed.
    seen.notified().now_or_never();
    let again = async {
        seen.notified().await;
        connect().await
    };
    tokio::select! {
        biased;
        first = connect() => first,
        second = again => second,
    }
}

/// Connects to `address`. The name is resolved on every attempt, because a replaced machine keeps
/// its name but not its IP address.
async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in tokio::net::lookup_host(address).await? {
        match timeout(PEER_CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => failure = error,
            Err(elapsed) => failure = elapsed.into(),
        }
    }
    Err(failure)
}

async fn send(
    transport: impl Transport,
    outbox: &Outbox,
    cluster: ClusterId,
    wire: WireVersion,
) -> io::Result<()> {
    let mut sender = packing::Sender::new(cluster);
    let mut transport = BufWriter::with_capacity(PEER_WRITE_BUFFER, transport);
    loop {
        while let Some(frame) = outbox.pop(wire) {
            transport.write_all(sender.bytes_of(&frame)).await?;
        }
        transport.flush().await?;
        tokio::select! {
            () = outbox.filled() => {}
            // The listener sends nothing after its hello, so a completed read means that the
            // connection has closed.
            ended = transport.read_u8() => return ended.map(drop),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use mendlog_replica::Message;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_connects_to_us_is_dialled_without_waiting_for_an_unanswered_attempt() {
        let seen = Notify::new();
        seen.notify_one();
        let is_up = Cell::new(false);
        let connect = || async {
            let was_up = is_up.get();
            if !was_up {
                tokio::time::sleep(PEER_CONNECT_TIMEOUT).await;
            }
            was_up
        };
        let start_peer = async {
            tokio::time::sleep(PEER_CONNECT_TIMEOUT / 10).await;
            is_up.set(true);
            seen.notify_one();
        };

        let (is_connected, ()) = tokio::join!(connect_again_when_seen(connect, &seen), start_peer);
        assert!(is_connected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_stops_reading_in_mid_frame_gets_that_frame_whole_and_then_only_the_newest()
    {
        let large = |nth| bytes::Bytes::from(vec![nth; Message::MAX_SIZE]);
        let meter = Arc::new(QueueMeter::default());
        let outbox = Outbox::new(meter.clone());
        let (ours, mut theirs) = tokio::io::duplex(1024);
        let freeze_and_resume = async {
            for nth in 0..10 {
                outbox.push(large(nth), WireVersion::NEWEST);
                tokio::time::sleep(PEER_FIRST_BACKOFF).await;
            }
            assert_eq!(meter.dropped() as usize, 5 * Message::MAX_SIZE);
            let mut frame = vec![0; Message::MAX_SIZE];
            for nth in [0, 6, 7, 8, 9] {
                theirs.read_exact(&mut frame).await.unwrap();
                assert!(frame == large(nth), "frame {nth} did not come next");
            }
        };
        tokio::select! {
            ended = send(ours, &outbox, ClusterId(1), WireVersion::NEWEST) => panic!("the link ended: {ended:?}"),
            () = freeze_and_resume => {}
        }
    }
}
