//! The receiving end of the links: find out who has dialled, and check their messages for the driver.

use std::collections::BTreeMap;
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
use super::{Class, LENGTH_SIZE, MESSAGE, Mesh, Runtimes, VITALS, watch_for_death};
use crate::driver::{Handle, Input};
use crate::handshakes::{HandshakePermit, HandshakeQueue};
use crate::muffler::Muffler;
use crate::security::{Pass, Wire};

/// Peers need two each. The rest is room for a flood, so that it takes long to evict them.
const PENDING_HANDSHAKES: usize = 512;
const READ_BUFFER: usize = 128 << 10;

/// The bytes of one connection that may wait for the driver. Beyond that, TCP holds the sender back.
const ROOM: usize = 2 * Message::MAX_SIZE;

struct Listener {
    mesh: Arc<Mesh>,
    runtimes: Runtimes,
    inbox: Handle,
    /// The newest connection of each link. Dropping one's sender closes it.
    newest: Mutex<BTreeMap<(ReplicaId, Class), oneshot::Sender<()>>>,
    complaints: Mutex<Muffler<Discriminant<Mismatch>>>,
}

pub async fn accept(mesh: Arc<Mesh>, socket: TcpListener, runtimes: Runtimes, inbox: Handle) {
    let complaints = Mutex::new(Muffler::new(2, Duration::from_secs(30)));
    let listener = Arc::new(Listener { mesh, runtimes, inbox, newest: Mutex::default(), complaints });
    let anonymous = listener.mesh.monitor.callers.anonymous.clone();
    let mut queue = HandshakeQueue::new(socket, PENDING_HANDSHAKES, anonymous);
    loop {
        let (socket, address, permit) = queue.accept().await;
        tokio::spawn(listener.clone().admit(socket, address, permit));
    }
}

impl Listener {
    async fn admit(self: Arc<Self>, socket: TcpStream, address: SocketAddr, permit: HandshakePermit) {
        match permit.run(socket, |socket| self.identify(socket)).await {
            Some(Ok((wire, pass, peer, class))) => {
                self.runtimes.of(class).spawn(self.clone().serve(wire, pass, address, peer, class));
            }
            Some(Err(mismatch)) => self.complain(address, &mismatch),
            None => {}
        }
    }

    async fn identify(
        &self,
        socket: TcpStream,
    ) -> Result<(impl Wire + use<>, Pass, ReplicaId, Class), Mismatch> {
        watch_for_death(&socket)?;
        let (mut wire, proved, pass) = self.mesh.security.accept_peer(socket).await?;
        let (peer, class) = hello::answer(&mut wire, self.mesh.cluster, self.mesh.me).await?;
        if proved.is_some_and(|proved| proved != peer) || !self.mesh.links.contains_key(&(peer, class)) {
            return Err(Mismatch::Impostor(peer.0));
        }
        Ok((wire, pass, peer, class))
    }

    async fn serve(
        self: Arc<Self>,
        wire: impl Wire,
        pass: Pass,
        address: SocketAddr,
        peer: ReplicaId,
        class: Class,
    ) {
        let (newest, replaced) = oneshot::channel();
        self.newest.lock().insert((peer, class), newest);
        self.mesh.links[&(peer, class)].seen.notify_one();
        tokio::select! {
            biased;
            _ = replaced => {}
            () = pass.withdrawn() => {}
            ended = self.receive(wire, peer) => {
                if let Err(error) = ended {
                    self.complain(address, &error.into());
                }
                if class == Class::Live {
                    self.inbox.send(Input::Disconnected(peer));
                }
            }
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
                Some((&VITALS, bytes)) => {
                    self.mesh.monitor.hear(from, bytes);
                    continue;
                }
                _ => continue,
            };
            let message = Message::decode(self.mesh.cluster, bytes)
                .map_err(|malformed| io::Error::new(io::ErrorKind::InvalidData, malformed))?;
            let room = room.clone().acquire_many_owned(frame.len() as u32).await.map_err(io::Error::other)?;
            self.inbox.send(Input::Message { from, message, room });
        }
        Ok(())
    }

    /// Logs bad bytes. A connection that merely breaks is the dialler's to report.
    fn complain(&self, address: SocketAddr, mismatch: &Mismatch) {
        if matches!(mismatch, Mismatch::Io(error) if error.kind() != io::ErrorKind::InvalidData) {
            return;
        }
        self.mesh.monitor.peer_refused();
        if let Some(skipped) = self.complaints.lock().admit(discriminant(mismatch), Instant::now()) {
            tracing::warn!(%address, skipped, "closed a connection to the peer port: {mismatch}");
        }
    }
}
