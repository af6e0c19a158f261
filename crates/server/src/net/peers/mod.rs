//! The TCP links between replicas, which carry the replication protocol's messages.
//!
//! Each replica dials the members that its core names, and sends only on the connections that it dialed. An address is
//! only a way to reach a peer: the [`hello`] establishes identity. There is one connection to
//! each peer for each [`Class`], so that an ack never waits behind a batch, nor a batch behind a
//! state transfer. Until the control link is connected, the live one carries its messages.
//!
//! The protocol retransmits whatever matters, so a link simply drops messages when its queue is
//! full or its peer is down. After the hello, a connection carries frames: a four-byte big-endian
//! length, a one-byte kind, and then a protocol message, which may be [packed](packing), or a status
//! sample for the web console.

mod address_book;
mod dial;
mod hello;
mod listen;
mod outbox;
mod packing;
mod socket;

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use mendlog_base::{Addresses, MemberId, MemberSet, Roster};
use mendlog_replica::{Config, LinkClass as Class, Message, WireVersion};
use tokio::net::TcpListener;
use tokio::runtime;
use tokio::sync::{mpsc, watch};

use crate::Security;
use crate::config::PEER_ENCODE_QUEUE;
use crate::inbox::Handle;
use crate::metrics::{Metrics, QueueName};
use crate::threads::{OverflowThread, ThreadPriority, spawn_runtime_that_blocks};
pub use address_book::AddressBook;
use dial::Link;
use hello::Speaker;
pub(super) use hello::answers_hello;
use outbox::Frame;

const LENGTH_SIZE: usize = 4;

/// The kinds of frame. A frame of an unknown kind is skipped.
const MESSAGE: u8 = 0;
const CONSOLE_SAMPLE: u8 = 1;
/// From wire version 14.
const PACKED_MESSAGE: u8 = 2;

/// Receives the console samples that peers send.
pub type SampleHandler = Box<dyn Fn(MemberId, &[u8]) + Send + Sync>;

/// What all of one replica's links share.
struct PeerLinks {
    speaker: Speaker,
    security: Security,
    inbox: Handle,
    metrics: Arc<Metrics>,
    on_sample: SampleHandler,
    /// The latest roster that the replica is sure of, once it has been polled.
    roster: parking_lot::Mutex<Option<Roster>>,
    /// The links to each member that has ever been a contact, by number.
    peers: [OnceLock<Arc<Peer>>; Roster::MEMBER_LIMIT as usize],
}

impl PeerLinks {
    /// Whether a member has been removed. Its links then carry only the news of that.
    fn is_removed(&self, member: MemberId) -> bool {
        self.roster.lock().is_some_and(|it| it.is_removed(member))
    }

    fn peer(&self, member: MemberId) -> Option<&Arc<Peer>> {
        self.peers.get(member.index())?.get()
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Peer>> {
        self.peers.iter().filter_map(OnceLock::get)
    }
}

/// The outgoing links to one member.
struct Peer {
    member: MemberId,
    target: watch::Sender<Target>,
    links: [Link; Class::ALL.len()],
}

/// Whether a member is dialed, and where.
#[derive(Clone, PartialEq, Eq)]
enum Target {
    Unwanted,
    Unknown,
    At(String),
}

impl Peer {
    fn link(&self, class: Class) -> &Link {
        &self.links[class as usize]
    }

    /// Queues a frame on the link that carries messages of `class`.
    fn push(&self, class: Class, frame: impl Into<Frame>, since: WireVersion) {
        let has_no_link = class == Class::Control && self.link(class).wire.borrow().is_none();
        if matches!(*self.target.borrow(), Target::At(_)) {
            let link = self.link(if has_no_link { Class::Live } else { class });
            link.outbox.push(frame, since);
        }
    }
}

/// The single-threaded runtimes on which peers' connections run.
#[derive(Clone)]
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
type Batch = Vec<(Recipients, Message)>;

/// The members that a message is for.
#[derive(Clone, Copy)]
pub struct Recipients {
    /// All of them.
    pub all: MemberSet,
    /// The members for which it should be packed, if they are among those.
    pub packed: MemberSet,
}

/// The driver's handle for sending to peers. It collects the messages from one poll of the replica,
/// and hands them to each link's thread in one step.
pub struct Links {
    peer_links: Arc<PeerLinks>,
    batches: BTreeMap<Class, (Batch, mpsc::Sender<Batch>)>,
    runtimes: Runtimes,
    addresses: AddressBook,
    /// The contacts, the roster, and the revision of the log's addresses, that the links last followed.
    followed: Option<(MemberSet, Roster, u64)>,
}

impl Links {
    /// Starts accepting on `listener`, which must belong to the handshake runtime. Nobody is dialed
    /// until [`Self::follow`].
    #[allow(
        clippy::too_many_arguments,
        reason = "it is called once, to wire the server together"
    )]
    pub fn start(
        config: &Config,
        addresses: AddressBook,
        security: Security,
        listener: TcpListener,
        runtimes: Runtimes,
        inbox: Handle,
        metrics: Arc<Metrics>,
        on_sample: SampleHandler,
    ) -> Self {
        let peer_links = Arc::new(PeerLinks {
            speaker: Speaker {
                cluster: config.cluster.id(),
                me: config.me,
                wire: WireVersion::NEWEST,
            },
            security,
            inbox: inbox.clone(),
            metrics,
            on_sample,
            roster: None.into(),
            peers: std::array::from_fn(|_| OnceLock::new()),
        });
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
            runtimes.clone(),
            inbox,
        ));
        Self {
            peer_links,
            batches,
            runtimes,
            addresses,
            followed: None,
        }
    }

    /// Keeps links to `contacts`, and to nobody else. It is cheap if nothing has changed.
    pub fn follow(&mut self, contacts: MemberSet, roster: Roster, logged: &Addresses) {
        let wanted = (contacts, roster, logged.revision);
        if self.followed.replace(wanted) == Some(wanted) {
            return;
        }
        *self.peer_links.roster.lock() = Some(roster);
        self.addresses.learn(&logged.by_member);
        let me = self.peer_links.speaker.me;
        for member in contacts.iter().filter(|&it| it != me) {
            self.peer_links.peers[member.index()].get_or_init(|| self.start_peer(member));
        }
        for peer in self.peer_links.all() {
            let target = match self.addresses.get(peer.member) {
                _ if !contacts.contains(peer.member) => Target::Unwanted,
                None => Target::Unknown,
                Some(address) => Target::At(address),
            };
            if *peer.target.borrow() != target {
                peer.target.send_replace(target);
            }
        }
    }

    fn start_peer(&self, member: MemberId) -> Arc<Peer> {
        let link = |class: Class| {
            let name = QueueName::Outbox(member, class.label());
            Link::new(self.peer_links.metrics.queues.meter(name))
        };
        let peer = Arc::new(Peer {
            member,
            target: watch::Sender::new(Target::Unwanted),
            links: Class::ALL.map(link),
        });
        for class in Class::ALL {
            let task = dial::follow_target(self.peer_links.clone(), peer.clone(), class);
            self.runtimes.spawn(class, &self.runtimes.sending, task);
        }
        peer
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
            for peer in peer_links
                .all()
                .filter(|it| !peer_links.is_removed(it.member))
            {
                peer.push(wanted, frame.clone(), WireVersion::OLDEST);
            }
        }
    }

    /// Queues a message for the replicas in `to`. Nothing is sent until [`Self::flush`].
    pub fn push(&mut self, to: Recipients, message: Message) {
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
                meter.count(frame.len() * to.all.len());
            }
            let (class, since) = (message.link(), message.since());
            let is_packed = |member| to.packed.contains(member);
            let to_pack = to.all.iter().any(is_packed).then(|| Arc::new(message));
            for peer in to.all.iter().filter_map(|it| peer_links.peer(it)) {
                let frame = Frame {
                    bytes: frame.clone(),
                    to_pack: to_pack.clone().filter(|_| is_packed(peer.member)),
                };
                peer.push(class, frame, since);
            }
        }
    }
}

fn frame(buffer: &mut Vec<u8>, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    write_frame(buffer, kind, fill);
    Bytes::copy_from_slice(buffer)
}

/// Replaces the contents of `buffer` with a frame.
fn write_frame(buffer: &mut Vec<u8>, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) {
    buffer.clear();
    buffer.extend([0; LENGTH_SIZE]);
    buffer.push(kind);
    fill(buffer);
    let length = (buffer.len() - LENGTH_SIZE) as u32;
    buffer[..LENGTH_SIZE].copy_from_slice(&length.to_be_bytes());
}
