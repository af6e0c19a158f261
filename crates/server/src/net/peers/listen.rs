//! The receiving end of the links between replicas. It accepts connections on the peer port,
//! identifies the sender, decodes its messages, and passes them to the driver's inbox.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use mendlog_base::ReplicaId;
use mendlog_replica::Message;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::hello::{self, Mismatch};
use super::{CONSOLE_SAMPLE, Class, LENGTH_SIZE, MESSAGE, Mesh, Runtimes, watch_for_death};
use crate::log_rate_limiter::LogRateLimiter;
use crate::net::handshakes::{HandshakePermit, HandshakeQueue};
use crate::net::security::{ConnectionGrant, Wire};
use crate::runtime::{Handle, Input};

/// The size of the peer port's handshake queue. Each peer needs two entries. The rest absorbs a
/// flood, so that peers are not evicted before they authenticate.
const PENDING_HANDSHAKES: usize = 512;
/// The initial size of the read buffer on a connection from a peer.
const READ_BUFFER: usize = 128 << 10;

/// The most bytes from one peer connection that may wait for the driver. Beyond that the socket is
/// not read, so TCP slows the sender.
const ROOM: usize = 2 * Message::MAX_SIZE;

/// The most incoming connections that stay open for one peer and class. A replica of a separately
/// formatted cluster with the same name passes the hello, and only the core can tell it from the
/// real peer. So a new connection must not displace the old one.
const CONNECTIONS_PER_LINK: usize = 3;

/// The open incoming connections of one link, oldest first. Dropping a connection's sender closes
/// it.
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
    mesh: Arc<Mesh>,
    runtimes: Runtimes,
    inbox: Handle,
    open: Mutex<BTreeMap<(ReplicaId, Class), Connections>>,
    complaints: Mutex<LogRateLimiter<Discriminant<Mismatch>>>,
}

/// Accepts and serves peers' connections on `socket`. Never returns.
pub async fn accept(mesh: Arc<Mesh>, socket: TcpListener, runtimes: Runtimes, inbox: Handle) {
    let complaints = Mutex::new(LogRateLimiter::new(2, Duration::from_secs(30)));
    let listener = Arc::new(Listener {
        mesh,
        runtimes,
        inbox,
        open: Mutex::default(),
        complaints,
    });
    let anonymous = listener.mesh.monitor.callers.anonymous.clone();
    let mut queue = HandshakeQueue::new(socket, PENDING_HANDSHAKES, anonymous);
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
            Some(Ok((wire, pass, peer, class))) => {
                self.runtimes
                    .of(class)
                    .spawn(self.clone().serve(wire, pass, address, peer, class));
            }
            Some(Err(mismatch)) => self.complain(address, &mismatch),
            None => {}
        }
    }

    async fn identify(
        &self,
        socket: TcpStream,
    ) -> Result<(impl Wire + use<>, ConnectionGrant, ReplicaId, Class), Mismatch> {
        watch_for_death(&socket)?;
        let (mut wire, proved, pass) = self.mesh.security.accept_peer(socket).await?;
        let (peer, class) = hello::answer(&mut wire, self.mesh.cluster, self.mesh.me).await?;
        if proved.is_some_and(|proved| proved != peer)
            || !self.mesh.links.contains_key(&(peer, class))
        {
            return Err(Mismatch::Impostor(peer.0));
        }
        Ok((wire, pass, peer, class))
    }

    async fn serve(
        self: Arc<Self>,
        wire: impl Wire,
        pass: ConnectionGrant,
        address: SocketAddr,
        peer: ReplicaId,
        class: Class,
    ) {
        let displaced = self.open.lock().entry((peer, class)).or_default().add();
        self.mesh.links[&(peer, class)].seen.notify_one();
        tokio::select! {
            biased;
            _ = displaced => return,
            () = pass.withdrawn() => return,
            ended = self.receive(wire, peer) => {
                if let Err(error) = ended {
                    self.complain(address, &error.into());
                }
            }
        }
        if class == Class::Live && self.open.lock()[&(peer, class)].have_all_ended() {
            self.inbox.send(Input::Disconnected(peer));
        }
    }

    async fn receive(&self, wire: impl Wire, from: ReplicaId) -> io::Result<()> {
        let codec = LengthDelimitedCodec::builder()
            .length_field_length(LENGTH_SIZE)
            .max_frame_length(1 + Message::MAX_SIZE)
            .new_codec();
        let mut frames = FramedRead::with_capacity(wire, codec, READ_BUFFER);
        let room = Arc::new(Semaphore::new(ROOM));
        while let Some(frame) = frames.next().await.transpose()? {
            let bytes = match frame.split_first() {
                Some((&MESSAGE, bytes)) => bytes,
                Some((&CONSOLE_SAMPLE, bytes)) => {
                    self.mesh.monitor.hear(from, bytes);
                    continue;
                }
                _ => continue,
            };
            let message = Message::decode(self.mesh.cluster, bytes)
                .map_err(|malformed| io::Error::new(io::ErrorKind::InvalidData, malformed))?;
            let room = room
                .clone()
                .acquire_many_owned(frame.len() as u32)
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
    fn complain(&self, address: SocketAddr, mismatch: &Mismatch) {
        if matches!(mismatch, Mismatch::Io(error) if error.kind() != io::ErrorKind::InvalidData) {
            return;
        }
        self.mesh.monitor.peer_refused();
        if let Some(skipped) = self
            .complaints
            .lock()
            .admit(discriminant(mismatch), Instant::now())
        {
            tracing::warn!(event = "PeerRefused", %address, skipped, "closed a connection to the peer port: {mismatch}");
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
