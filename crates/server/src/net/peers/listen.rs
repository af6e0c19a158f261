//! The receiving end of the links between replicas. It accepts connections on the peer port,
//! identifies the sender, decodes its messages, and passes them to the driver's inbox.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use mendlog_base::{ReplicaId, Roster};
use mendlog_replica::Message;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::hello::{self, HelloError};
use super::socket::enable_keepalive;
use super::{
    CONSOLE_SAMPLE, Class, LENGTH_SIZE, MESSAGE, PACKED_MESSAGE, PeerLinks, Runtimes, packing,
};
use crate::config::{
    CONNECTIONS_PER_LINK, PEER_HANDSHAKE_QUEUE, PEER_INBOX_BYTES, PEER_READ_BUFFER,
};
use crate::inbox::{Handle, Input};
use crate::log_rate_limiter::{LogPermit, LogRateLimiter};
use crate::net::handshakes::{HandshakePermit, HandshakeQueue};
use crate::net::security::{ConnectionGrant, Transport};

/// The open incoming connections of one link, oldest first. Each is represented by a channel's
/// sender, and dropping the sender closes the connection.
#[derive(Default)]
struct Connections(VecDeque<oneshot::Sender<()>>);

impl Connections {
    /// Adds a connection. The returned receiver completes if the connection is displaced, and must
    /// be dropped when the connection ends.
    fn add(&mut self) -> oneshot::Receiver<()> {
        self.0.retain(|connection| !connection.is_closed());
        if self.0.len() == CONNECTIONS_PER_LINK {
            self.0.pop_front();
        }
        let (sender, displaced) = oneshot::channel();
        self.0.push_back(sender);
        displaced
    }

    fn have_all_ended(&self) -> bool {
        self.0.iter().all(oneshot::Sender::is_closed)
    }
}

struct Listener {
    peer_links: Arc<PeerLinks>,
    runtimes: Runtimes,
    inbox: Handle,
    open: Mutex<BTreeMap<(ReplicaId, Class), Connections>>,
    log_limiter: Mutex<LogRateLimiter<Discriminant<HelloError>>>,
}

/// Accepts and serves peers' connections on `socket`. Never returns.
pub async fn accept(
    peer_links: Arc<PeerLinks>,
    socket: TcpListener,
    runtimes: Runtimes,
    inbox: Handle,
) {
    let log_limiter = Mutex::new(LogRateLimiter::new(2, Duration::from_secs(30)));
    let listener = Arc::new(Listener {
        peer_links,
        runtimes,
        inbox,
        open: Mutex::default(),
        log_limiter,
    });
    let anonymous = listener.peer_links.metrics.callers.anonymous.clone();
    let mut queue = HandshakeQueue::new(socket, PEER_HANDSHAKE_QUEUE, anonymous);
    loop {
        let (socket, address, permit) = queue.accept().await;
        tokio::spawn(listener.clone().admit(socket, address, permit));
    }
}

impl Listener {
    async fn admit(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        permit: HandshakePermit,
    ) {
        match permit.run(socket, |socket| self.identify(socket)).await {
            Some(Ok((transport, grant, peer, class))) => {
                let serve = self.clone().serve(transport, grant, address, peer, class);
                self.runtimes.spawn(class, &self.runtimes.receiving, serve);
            }
            Some(Err(error)) => self.log_refusal(address, &error),
            None => {}
        }
    }

    async fn identify(
        &self,
        socket: TcpStream,
    ) -> Result<(impl Transport + use<>, ConnectionGrant, ReplicaId, Class), HelloError> {
        enable_keepalive(&socket)?;
        let (mut transport, proved, grant) = self.peer_links.security.accept_peer(socket).await?;
        let (peer, class) = hello::answer(&mut transport, self.peer_links.speaker).await?;
        // Any member is heard, since this replica's roster may be out of date. The core decides whose
        // messages count.
        if proved.is_some_and(|proved| proved != peer)
            || peer == self.peer_links.speaker.me
            || peer.0 >= Roster::MEMBER_LIMIT
        {
            return Err(HelloError::Impostor(peer.0));
        }
        Ok((transport, grant, peer, class))
    }

    async fn serve(
        self: Arc<Self>,
        transport: impl Transport,
        grant: ConnectionGrant,
        address: SocketAddr,
        peer: ReplicaId,
        class: Class,
    ) {
        let displaced = self.open.lock().entry((peer, class)).or_default().add();
        if let Some(peer) = self.peer_links.peer(peer) {
            peer.link(class).seen.notify_one();
        }
        tokio::select! {
            biased;
            _ = displaced => return,
            () = grant.withdrawn() => return,
            ended = self.receive(transport, peer, class) => {
                if let Err(error) = ended {
                    self.log_refusal(address, &error.into());
                }
            }
        }
        // Wait for both links to end, or a last heartbeat could arrive after the news.
        let open = self.open.lock();
        let has_ended = |class| {
            open.get(&(peer, class))
                .is_none_or(Connections::have_all_ended)
        };
        if class != Class::Bulk && has_ended(Class::Live) && has_ended(Class::Control) {
            self.inbox.send(Input::Disconnected(peer));
        }
    }

    async fn receive(
        &self,
        transport: impl Transport,
        from: ReplicaId,
        class: Class,
    ) -> io::Result<()> {
        let codec = LengthDelimitedCodec::builder()
            .length_field_length(LENGTH_SIZE)
            .max_frame_length(1 + Message::MAX_SIZE)
            .new_codec();
        let mut frames = FramedRead::with_capacity(transport, codec, PEER_READ_BUFFER);
        let room = Arc::new(Semaphore::new(PEER_INBOX_BYTES));
        let mut packed = packing::Receiver::default();
        while let Some(frame) = frames.next().await.transpose()? {
            if class == Class::Live {
                self.runtimes.receiving.count(frame.len());
            }
            let cluster = self.peer_links.speaker.cluster;
            let decoded = match frame.split_first() {
                Some((&MESSAGE, bytes)) => {
                    Message::decode(cluster, bytes).map(|it| (it, frame.len()))
                }
                Some((&PACKED_MESSAGE, bytes)) => packed.unpack(cluster, bytes),
                Some((&CONSOLE_SAMPLE, bytes)) if !self.peer_links.is_removed(from) => {
                    (self.peer_links.on_sample)(from, bytes);
                    continue;
                }
                _ => continue,
            };
            let (message, size) = decoded
                .map_err(|malformed| io::Error::new(io::ErrorKind::InvalidData, malformed))?;
            let room = room
                .clone()
                .acquire_many_owned(size.max(frame.len()) as u32)
                .await
                .map_err(io::Error::other)?;
            self.inbox.send(Input::Message {
                from,
                message,
                room,
            });
        }
        Ok(())
    }

    /// Counts and logs a connection that sent invalid data. A connection that merely broke is
    /// logged by its dialer instead.
    fn log_refusal(&self, address: SocketAddr, error: &HelloError) {
        if matches!(error, HelloError::Io(error) if error.kind() != io::ErrorKind::InvalidData) {
            return;
        }
        self.peer_links.metrics.peer_refused();
        if let Some(LogPermit { skipped }) = self
            .log_limiter
            .lock()
            .admit(discriminant(error), Instant::now())
        {
            tracing::warn!(event = "PeerRefused", %address, skipped, "closed a connection to the peer port: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_stray_process_with_a_peers_number_neither_displaces_that_peer_nor_is_taken_for_its_exit() {
        let mut connections = Connections::default();
        let mut real = connections.add();
        for _restart in 0..10 {
            drop(connections.add());
            assert!(real.try_recv() == Err(TryRecvError::Empty) && !connections.have_all_ended());
        }
        drop(real);
        assert!(connections.have_all_ended());
    }

    #[test]
    fn the_oldest_of_too_many_connections_is_closed() {
        let mut connections = Connections::default();
        let mut open: Vec<_> = (0..=CONNECTIONS_PER_LINK)
            .map(|_| connections.add())
            .collect();
        assert_eq!(open[0].try_recv(), Err(TryRecvError::Closed));
        assert_eq!(open[1].try_recv(), Err(TryRecvError::Empty));
    }
}
