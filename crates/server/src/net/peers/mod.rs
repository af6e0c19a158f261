//! The links between replicas.
//!
//! Each replica dials every other, and sends only on the connections that it dialled. So an address
//! is just a way to reach someone, and who is speaking is settled by the [`hello`]. There are two
//! connections to each peer, on two threads, so that a megabyte of catch-up is never ahead of an
//! acknowledgment.
//!
//! The protocol repeats whatever matters, which lets a link be simple: when a queue is full or a
//! peer is down, messages are dropped. After the hello, a connection carries frames: a length of
//! four bytes, big end first, and then a byte for what follows, which is a message or a replica's
//! vitals for the console.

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
use mendlog_replica::{Config, Message};
use mendlog_store::ClusterId;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;
use tokio::sync::mpsc;

use crate::Security;
use crate::observe::{Monitor, QueueName};
use crate::runtime::Handle;
use dial::Link;

/// How many of the driver's turns may be waiting to be encoded.
const TURNS: usize = 4096;

/// A connection is given up when its bytes go unacknowledged for this long. TCP alone would back
/// off for minutes, and stay silent long after a partition had healed.
const DEAD_AFTER: Duration = Duration::from_secs(2);

const LENGTH_SIZE: usize = 4;

/// What a frame holds. One of an unknown kind is skipped.
const MESSAGE: u8 = 0;
const CONSOLE_SAMPLE: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Live = 0,
    Bulk = 1,
}

/// What all of one replica's links share.
struct Mesh {
    cluster: ClusterId,
    me: ReplicaId,
    security: Security,
    monitor: Arc<Monitor>,
    links: BTreeMap<(ReplicaId, Class), Link>,
}

/// The threads that the two classes of link run on, and the one that runs a connection until it has
/// authenticated.
pub struct Runtimes {
    pub live: runtime::Handle,
    pub bulk: runtime::Handle,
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

type Turn = Vec<(ReplicaSet, Message)>;

/// The driver's end of the links. For each class, it gathers a turn's messages and hands them over
/// at once.
pub struct Links {
    mesh: Arc<Mesh>,
    turns: [(Turn, mpsc::Sender<Turn>); 2],
}

impl Links {
    /// `listener` must belong to the handshake runtime.
    pub fn start(
        config: &Config,
        addresses: &[String],
        security: Security,
        listener: TcpListener,
        runtimes: Runtimes,
        inbox: Handle,
        monitor: Arc<Monitor>,
    ) -> Self {
        let classes = [Class::Live, Class::Bulk];
        let link = |peer: ReplicaId, class| {
            let name = QueueName::Outbox(peer, if class == Class::Live { "live" } else { "bulk" });
            Link::new(&addresses[peer.index()], monitor.queues.meter(name))
        };
        let links = ReplicaSet::all(config.cluster.replicas)
            .without(config.me)
            .iter()
            .flat_map(|peer| classes.map(|class| ((peer, class), link(peer, class))))
            .collect();
        let mesh = Arc::new(Mesh {
            cluster: config.cluster.id(),
            me: config.me,
            security,
            monitor,
            links,
        });
        for &(peer, class) in mesh.links.keys() {
            runtimes
                .of(class)
                .spawn(dial::keep_up(mesh.clone(), peer, class));
        }
        let turns = classes.map(|class| {
            let (sender, turns) = mpsc::channel(TURNS);
            runtimes.of(class).spawn(encode(mesh.clone(), class, turns));
            (Turn::new(), sender)
        });
        runtimes
            .handshakes
            .clone()
            .spawn(listen::accept(mesh.clone(), listener, runtimes, inbox));
        Self { mesh, turns }
    }

    /// The monitor that the links report to.
    pub fn monitor(&self) -> &Monitor {
        &self.mesh.monitor
    }

    /// A way to send this replica's vitals to all the others.
    pub fn broadcast_status(&self) -> impl Fn(&[u8]) + use<> {
        let mesh = self.mesh.clone();
        move |console_sample| {
            let frame = frame(&mut Vec::new(), CONSOLE_SAMPLE, |buffer| {
                buffer.extend(console_sample)
            });
            for (_, link) in mesh
                .links
                .iter()
                .filter(|((_, class), _)| *class == Class::Bulk)
            {
                link.outbox.push(frame.clone());
            }
        }
    }

    pub fn push(&mut self, to: ReplicaSet, message: Message) {
        let class = if message.is_bulk() {
            Class::Bulk
        } else {
            Class::Live
        };
        self.turns[class as usize].0.push((to, message));
    }

    pub fn flush(&mut self) {
        for (turn, sender) in self.turns.iter_mut().filter(|(turn, _)| !turn.is_empty()) {
            sender.try_send(take(turn)).ok();
        }
    }
}

/// Makes each message into a frame, once however many peers it is for.
async fn encode(mesh: Arc<Mesh>, class: Class, mut turns: mpsc::Receiver<Turn>) {
    let mut buffer = Vec::new();
    while let Some(turn) = turns.recv().await {
        for (to, message) in turn {
            let frame = frame(&mut buffer, MESSAGE, |buffer| {
                message.encode(mesh.cluster, buffer)
            });
            for link in to.iter().filter_map(|peer| mesh.links.get(&(peer, class))) {
                link.outbox.push(frame.clone());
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

/// Has the kernel notice when the other end has vanished, even while there is nothing to say.
fn watch_for_death(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(socket, DEAD_AFTER.as_millis() as u32)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, Duration::from_secs(1))?;
    Ok(sockopt::set_tcp_keepintvl(socket, Duration::from_secs(1))?)
}
