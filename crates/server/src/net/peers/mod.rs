//! The TCP links between replicas, which carry the replication protocol's messages.
//!
//! Each replica dials every other, and sends only on the connections that it dialed. An address is
//! only a way to reach a peer: the [`hello`] establishes identity. There is one connection to
//! each peer for each [`Class`], so that an ack never waits behind a batch, nor a batch behind a
//! state transfer. A peer of wire version 11 has no control link, and gets those messages on the live one.
//!
//! The protocol retransmits whatever matters, so a link simply drops messages when its queue is
//! full or its peer is down. After the hello, a connection carries frames: a four-byte big-endian
//! length, a one-byte kind, and then a protocol message, a status sample for the web console, or
//! the sender's deny list, for a peer of wire version 11.

mod dial;
mod hello;
mod listen;
mod outbox;
mod socket;

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::{Config, LinkClass as Class, Message, WireVersion};
use tokio::net::TcpListener;
use tokio::runtime;
use tokio::sync::mpsc;

use crate::Security;
use crate::config::PEER_ENCODE_QUEUE;
use crate::inbox::Handle;
use crate::metrics::{Metrics, QueueName};
use crate::threads::{OverflowThread, ThreadPriority, spawn_runtime_that_blocks};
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

impl PeerLinks {
    /// The link that carries messages of `class` to `peer`.
    fn carrying(&self, peer: ReplicaId, class: Class) -> Option<&Link> {
        let link = self.links.get(&(peer, class))?;
        if class == Class::Control && link.wire.borrow().is_none() {
            return self.links.get(&(peer, Class::Live));
        }
        Some(link)
    }
}

/// The single-threaded runtimes on which peers' connections run.
pub struct Runtimes {
    /// Runs the control links, and the live links while their traffic is light. The driver shares this
    /// thread.
    pub live: runtime::Handle,
    /// Runs the incoming live links, and decodes their messages.
    receiving: Arc<OverflowThread>,
    /// Encodes messages for the outgoing live links, and runs those.
    sending: Arc<OverflowThread>,
    /// Runs the bulk links.
    pub bulk: runtime::Handle,
    /// Runs each incoming connection until it has authenticated.
    pub handshakes: runtime::Handle,
}

impl Runtimes {
    /// Starts the threads.
    pub fn start() -> io::Result<Self> {
        let live = spawn_runtime_that_blocks("live".into(), ThreadPriority::Commit)?;
        Ok(Self {
            receiving: OverflowThread::start("links-in", &live)?,
            sending: OverflowThread::start("links-out", &live)?,
            live,
            bulk: spawn_runtime_that_blocks("bulk".into(), ThreadPriority::Background)?,
            handshakes: spawn_runtime_that_blocks("handshakes".into(), ThreadPriority::Background)?,
        })
    }

    /// Starts a task of a link of this class. A live link's task goes to `direction`.
    fn spawn(
        &self,
        class: Class,
        direction: &Arc<OverflowThread>,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        match class {
            Class::Control => drop(self.live.spawn(task)),
            Class::Live => direction.spawn(Box::pin(task)),
            Class::Bulk => drop(self.bulk.spawn(task)),
        }
    }
}

/// The messages from one poll of the replica, each with its recipients.
type Batch = Vec<(ReplicaSet, Message)>;

/// The driver's handle for sending to peers. It collects the messages from one poll of the replica,
/// and hands them to each link's thread in one step.
pub struct Links {
    peer_links: Arc<PeerLinks>,
    batches: BTreeMap<Class, (Batch, mpsc::Sender<Batch>)>,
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
        let link = |peer: ReplicaId, class: Class| {
            let name = QueueName::Outbox(peer, class.label());
            Link::new(&addresses[peer.index()], metrics.queues.meter(name))
        };
        let links = ReplicaSet::all(config.cluster.replicas)
            .without(config.me)
            .iter()
            .flat_map(|peer| Class::ALL.map(|class| ((peer, class), link(peer, class))))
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
            runtimes.spawn(
                class,
                &runtimes.sending,
                dial::maintain(peer_links.clone(), peer, class),
            );
        }
        let batches = BTreeMap::from(Class::ALL.map(|class| {
            let (sender, batches) = mpsc::channel(PEER_ENCODE_QUEUE);
            let meter = (class == Class::Live).then(|| runtimes.sending.clone());
            runtimes.spawn(
                class,
                &runtimes.sending,
                encode(peer_links.clone(), batches, meter),
            );
            (class, (Batch::new(), sender))
        }));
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
        let (batch, _) = self
            .batches
            .get_mut(&message.link())
            .expect("each class has one");
        batch.push((to, message));
    }

    /// Hands the queued messages to the links' threads. The messages are dropped if a thread is too
    /// far behind.
    pub fn flush(&mut self) {
        for (batch, sender) in self
            .batches
            .values_mut()
            .filter(|(batch, _)| !batch.is_empty())
        {
            sender.try_send(take(batch)).ok();
        }
    }
}

/// Encodes each message into a frame once, and pushes that to the outbox of every recipient.
/// The bytes are counted by `meter`, if there is one.
async fn encode(
    peer_links: Arc<PeerLinks>,
    mut batches: mpsc::Receiver<Batch>,
    meter: Option<Arc<OverflowThread>>,
) {
    let mut buffer = Vec::new();
    while let Some(batch) = batches.recv().await {
        for (to, message) in batch {
            let frame = frame(&mut buffer, MESSAGE, |buffer| {
                message.encode(peer_links.speaker.cluster, buffer)
            });
            if let Some(meter) = &meter {
                meter.count(frame.len() * to.len());
            }
            for link in to
                .iter()
                .filter_map(|peer| peer_links.carrying(peer, message.link()))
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
