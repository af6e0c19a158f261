//! The TCP links between replicas, which carry the replication protocol's messages.
//!
//! Each replica dials every other, and sends only on the connections that it dialed. An address is
//! only a way to reach a peer: the [`hello`] establishes identity. There are two connections to
//! each peer, on separate threads, so that a megabyte of state transfer is never queued ahead of a
//! `PrepareOk`.
//!
//! The protocol retransmits whatever matters, so a link simply drops messages when its queue is
//! full or its peer is down. After the hello, a connection carries frames: a four-byte big-endian
//! length, a one-byte kind, and then a protocol message, a status sample for the web console, or
//! the sender's deny list, for a peer of wire version 11.

mod dial;
mod hello;
mod listen;
mod outbox;

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::{Config, Message, WireVersion};
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;
use tokio::sync::mpsc;

use crate::Security;
use crate::config::{PEER_ENCODE_QUEUE, PEER_TIMEOUT};
use crate::inbox::Handle;
use crate::metrics::{Metrics, QueueName};
use dial::Link;
use hello::Speaker;
pub(super) use hello::answers_hello;

const LENGTH_SIZE: usize = 4;

/// The kinds of frame. A frame of an unknown kind is skipped.
const MESSAGE: u8 = 0;
const CONSOLE_SAMPLE: u8 = 1;
const DENY_LIST: u8 = 2;
/// Wire version 11 sends some kinds of message in this frame. It means the same as [`MESSAGE`].
const LATE_MESSAGE: u8 = 3;

/// Which of the two links to a peer: `Live` for latency-sensitive messages, and `Bulk` for repair,
/// state transfer and console samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Live = 0,
    Bulk = 1,
}

/// Receives the console samples that peers send.
pub type SampleHandler = Box<dyn Fn(ReplicaId, &[u8]) + Send + Sync>;

/// What all of one replica's links share.
struct PeerLinks {
    speaker: Speaker,
    security: Security,
    metrics: Arc<Metrics>,
    on_sample: SampleHandler,
    links: BTreeMap<(ReplicaId, Class), Link>,
}

/// The single-threaded runtimes on which peers' connections run.
pub struct Runtimes {
    /// Runs the live links. The driver shares this thread.
    pub live: runtime::Handle,
    /// Runs the bulk links.
    pub bulk: runtime::Handle,
    /// Runs each incoming connection until it has authenticated.
    pub handshakes: runtime::Handle,
}

impl Runtimes {
    fn of(&self, class: Class) -> &runtime::Handle {
        if class == Class::Live {
            &self.live
        } else {
            &self.bulk
        }
    }
}

/// The messages from one poll of the replica, each with its recipients.
type Batch = Vec<(ReplicaSet, Message)>;

/// The driver's handle for sending to peers. It collects the messages from one poll of the replica,
/// and hands them to each class's thread in one step.
pub struct Links {
    peer_links: Arc<PeerLinks>,
    batches: [(Batch, mpsc::Sender<Batch>); 2],
}

impl Links {
    /// Starts dialing every peer, and accepting on `listener`, which must belong to the handshake
    /// runtime.
    #[allow(
        clippy::too_many_arguments,
        reason = "it is called once, to wire the server together"
    )]
    pub fn start(
        config: &Config,
        addresses: &[String],
        security: Security,
        listener: TcpListener,
        runtimes: Runtimes,
        inbox: Handle,
        metrics: Arc<Metrics>,
        on_sample: SampleHandler,
    ) -> Self {
        let classes = [Class::Live, Class::Bulk];
        let link = |peer: ReplicaId, class| {
            let name = QueueName::Outbox(peer, if class == Class::Live { "live" } else { "bulk" });
            Link::new(&addresses[peer.index()], metrics.queues.meter(name))
        };
        let links = ReplicaSet::all(config.cluster.replicas)
            .without(config.me)
            .iter()
            .flat_map(|peer| classes.map(|class| ((peer, class), link(peer, class))))
            .collect();
        let peer_links = Arc::new(PeerLinks {
            speaker: Speaker {
                cluster: config.cluster.id(),
                me: config.me,
                wire: WireVersion::NEWEST,
            },
            security,
            metrics,
            on_sample,
            links,
        });
        for &(peer, class) in peer_links.links.keys() {
            runtimes
                .of(class)
                .spawn(dial::maintain(peer_links.clone(), peer, class));
        }
        let batches = classes.map(|class| {
            let (sender, batches) = mpsc::channel(PEER_ENCODE_QUEUE);
            runtimes
                .of(class)
                .spawn(encode(peer_links.clone(), class, batches));
            (Batch::new(), sender)
        });
        runtimes.handshakes.clone().spawn(listen::accept(
            peer_links.clone(),
            listener,
            runtimes,
            inbox,
        ));
        Self {
            peer_links,
            batches,
        }
    }

    /// Returns a function that sends this replica's console sample to all its peers.
    pub fn broadcast_status(&self) -> impl Fn(&[u8]) + use<> {
        self.broadcast_on(Class::Bulk)
    }

    /// Like [`Self::broadcast_status`], for the last sample of a process that is about to exit. It
    /// uses the live links, because the bulk links' thread may not run again in time.
    pub fn broadcast_last_status(&self) -> impl Fn(&[u8]) + use<> {
        self.broadcast_on(Class::Live)
    }

    fn broadcast_on(&self, wanted: Class) -> impl Fn(&[u8]) + use<> {
        let peer_links = self.peer_links.clone();
        move |console_sample| {
            let frame = frame(&mut Vec::new(), CONSOLE_SAMPLE, |buffer| {
                buffer.extend(console_sample)
            });
            for (_, link) in peer_links
                .links
                .iter()
                .filter(|((_, class), _)| *class == wanted)
            {
                link.outbox.push(frame.clone(), WireVersion::OLDEST);
            }
        }
    }

    /// Queues a message for the replicas in `to`. Nothing is sent until [`Self::flush`].
    pub fn push(&mut self, to: ReplicaSet, message: Message) {
        let class = if message.is_bulk() {
            Class::Bulk
        } else {
            Class::Live
        };
        self.batches[class as usize].0.push((to, message));
    }

    /// Hands the queued messages to the links' threads. The messages are dropped if a thread is too
    /// far behind.
    pub fn flush(&mut self) {
        for (batch, sender) in self
            .batches
            .iter_mut()
            .filter(|(batch, _)| !batch.is_empty())
        {
            sender.try_send(take(batch)).ok();
        }
    }
}

/// Encodes each message into a frame once, and pushes that to the outbox of every recipient.
async fn encode(peer_links: Arc<PeerLinks>, class: Class, mut batches: mpsc::Receiver<Batch>) {
    let mut buffer = Vec::new();
    while let Some(batch) = batches.recv().await {
        for (to, message) in batch {
            let frame = frame(&mut buffer, MESSAGE, |buffer| {
                message.encode(peer_links.speaker.cluster, buffer)
            });
            for link in to
                .iter()
                .filter_map(|peer| peer_links.links.get(&(peer, class)))
            {
                link.outbox.push(frame.clone(), message.since());
            }
        }
    }
}

fn frame(buffer: &mut Vec<u8>, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    buffer.clear();
    buffer.extend([0; LENGTH_SIZE]);
    buffer.push(kind);
    fill(buffer);
    let length = (buffer.len() - LENGTH_SIZE) as u32;
    buffer[..LENGTH_SIZE].copy_from_slice(&length.to_be_bytes());
    Bytes::copy_from_slice(buffer)
}

/// Sets TCP keep-alive and a user timeout, so that the kernel detects a vanished peer even on an
/// idle connection.
fn enable_keepalive(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(socket, PEER_TIMEOUT.as_millis() as u32)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, Duration::from_secs(1))?;
    Ok(sockopt::set_tcp_keepintvl(socket, Duration::from_secs(1))?)
}
