//! The simulated network: a one-way link between each pair of replicas, random message faults, and
//! rules with which a test can drop or hold chosen messages.

mod trunk;

use std::time::Duration;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::Message;

use trunk::Trunk;

use super::{Input, World, WorldEvent};
use crate::check::{Guarantee, ensure};
use crate::{Fault, millis, replicas, seconds};

/// A message in transit.
#[derive(Clone, Debug)]
pub struct Packet {
    /// The sender.
    pub from: ReplicaId,
    /// The receiver.
    pub to: ReplicaId,
    /// The message.
    pub message: Message,
}

/// The state of the link from one replica to another.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    /// Whether the link drops every message.
    pub cut: bool,
    /// The extra delay of every message.
    pub delay: Duration,
    /// If set, the link alternates between down and up, staying in each state for this long.
    pub flaps: Option<Duration>,
}

/// The probability of each random fault, for any one message.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageFaultRates {
    /// The probability that the message is dropped.
    pub loss: f64,
    /// The probability that the message is delivered twice.
    pub repetition: f64,
    /// The probability that the message is delayed by up to two seconds.
    pub delay: f64,
    /// The probability that the message is corrupted in transit, so that the receiver discards it.
    pub garbling: f64,
}

/// A filter on messages, such as `Messages::of("do-view-change").from([0, 1]).to([5])`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Messages {
    pub(crate) kind: Option<&'static str>,
    from: Option<ReplicaSet>,
    to: Option<ReplicaSet>,
}

impl Messages {
    /// Matches every message.
    pub fn all() -> Self {
        Self::default()
    }

    /// Matches the messages of one [`Message::kind`].
    pub fn of(kind: &'static str) -> Self {
        Self {
            kind: Some(kind),
            ..Self::default()
        }
    }

    /// Narrows the filter to these senders.
    pub fn from(self, senders: impl IntoIterator<Item = u8>) -> Self {
        Self {
            from: Some(replicas(senders)),
            ..self
        }
    }

    /// Narrows the filter to these receivers.
    pub fn to(self, receivers: impl IntoIterator<Item = u8>) -> Self {
        Self {
            to: Some(replicas(receivers)),
            ..self
        }
    }

    /// Whether a packet passes the filter.
    pub fn matches(&self, packet: &Packet) -> bool {
        self.kind.is_none_or(|kind| kind == packet.message.kind())
            && self.from.is_none_or(|from| from.contains(packet.from))
            && self.to.is_none_or(|to| to.contains(packet.to))
    }
}

/// What a network rule does with the messages that it matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuleAction {
    /// The messages are lost.
    Dropped,
    /// The messages are kept in [`Network::held`] until they are released.
    Held,
    /// The messages are delivered, and a copy of each is also held.
    Copied,
    /// The messages are delivered, even over a link that is cut.
    Delivered,
}

const LIMIT: usize = ReplicaId::LIMIT as usize;
const SITES: usize = crate::setup::SITES as usize;

/// The links between the replicas, and the faults and rules that apply to them.
#[derive(Default)]
pub struct Network {
    links: [[Link; LIMIT]; LIMIT],
    /// For each machine, the time at which it will have sent every message that it has queued. This
    /// is used only if bandwidth is limited.
    sending_until: [Duration; LIMIT],
    /// For each sender and receiver, the arrival time of the last message sent between them. This
    /// keeps messages in order, and is used only if bandwidth is limited.
    last_arrival: [[Duration; LIMIT]; LIMIT],
    /// For each sending and receiving site, the line between them, if it is narrow or lossy.
    trunks: [[Option<Trunk>; SITES]; SITES],
    /// The rates of random faults on all links.
    pub fault_rates: MessageFaultRates,
    /// Message filters, each with an action. The last rule that matches a message applies, whatever
    /// the state of the link.
    pub rules: Vec<(Messages, RuleAction)>,
    /// The messages that `Held` and `Copied` rules have kept, until a test releases them.
    pub held: Vec<Packet>,
    /// A few old messages of each kind, which a fault can deliver again long after they were sent.
    pub(crate) old_messages: Vec<Packet>,
}

impl Network {
    /// Makes each line between two sites carry `megabits` a second each way, and lose packets with the
    /// probability `packet_loss`.
    pub fn set_trunks(&mut self, megabits: f64, packet_loss: f64) {
        for (from, lines) in self.trunks.iter_mut().enumerate() {
            for to in (0..SITES).filter(|&to| to != from) {
                lines[to] = Some(Trunk::new(megabits, packet_loss));
            }
        }
    }

    /// Makes the replicas of `site` share `megabits` a second for all that they send each other.
    pub fn narrow_site(&mut self, site: usize, megabits: f64) {
        self.trunks[site][site] = Some(Trunk::new(megabits, 0.0));
    }

    /// The link from one replica to another.
    pub fn link(&mut self, from: ReplicaId, to: ReplicaId) -> &mut Link {
        &mut self.links[from.index()][to.index()]
    }

    /// Changes each link from one of `senders` to one of `receivers`.
    pub fn change(
        &mut self,
        senders: ReplicaSet,
        receivers: ReplicaSet,
        change: impl Fn(&mut Link),
    ) {
        for from in senders.iter() {
            receivers.iter().for_each(|to| change(self.link(from, to)));
        }
    }
}

impl World {
    pub(super) fn send(&mut self, from: ReplicaId, receivers: ReplicaSet, mut message: Message) {
        self.check_signature(from, &message);
        if self.rng.chance(self.setup.encoded) {
            let bytes = self.encode(&message);
            self.tracer.absorb(xxhash_rust::xxh3::xxh3_64(&bytes));
            let decoded = Message::decode(self.cluster, &bytes);
            message = decoded.unwrap_or_else(|_| {
                panic!("replica {from} sent what no peer can read: {message:?}")
            });
        }
        for (to, message) in receivers
            .iter()
            .zip(std::iter::repeat_n(message, receivers.len()))
        {
            assert!(
                to != from && to.index() < self.machines.len(),
                "replica {from} sent {message:?} to {to}"
            );
            self.route(Packet { from, to, message });
        }
    }

    fn route(&mut self, packet: Packet) {
        let rule = self
            .network
            .rules
            .iter()
            .rfind(|(messages, _)| messages.matches(&packet));
        let link = self.network.links[packet.from.index()][packet.to.index()];
        let flapped = link
            .flaps
            .is_some_and(|half| (self.now.as_nanos() / half.as_nanos()).is_multiple_of(2));
        match rule.map(|&(_, action)| action) {
            Some(RuleAction::Dropped) => return,
            Some(RuleAction::Held) => return self.network.held.push(packet),
            Some(RuleAction::Copied) => self.network.held.push(packet.clone()),
            None if link.cut || flapped => return,
            Some(RuleAction::Delivered) | None => {}
        }
        let fault_rates = self.network.fault_rates;
        if self.rng.chance(fault_rates.loss) {
            return self.coverage.inject(Fault::LostMessage);
        }
        if self.rng.chance(fault_rates.garbling) {
            return self.garble(&packet.message);
        }
        if self.rng.chance(fault_rates.repetition) {
            self.coverage.inject(Fault::RepeatedMessage);
            self.remember(&packet);
            let delay = self.rng.span(self.setup.network_latency, seconds(1));
            self.deliver(packet.clone(), delay);
        }
        let mut delay = link.delay;
        if self.rng.chance(fault_rates.delay) {
            self.coverage.inject(Fault::DelayedMessage);
            delay += self.rng.span(millis(1), seconds(2));
        }
        self.deliver(packet, delay);
    }

    /// Delivers a message after the usual latency plus `delay`, to whichever process is running on
    /// the receiving machine by then.
    pub fn deliver(&mut self, packet: Packet, delay: Duration) {
        let distance = self.setup.distance(packet.from, packet.to);
        let mut delay = delay + distance + self.rng.about(self.setup.network_latency);
        if let Some(rate) = self.setup.link_bytes_per_second {
            delay = self.transmit(&packet, rate, delay) - self.now;
        }
        delay = self.cross_trunk(&packet, delay);
        self.schedule(
            delay,
            packet.to,
            WorldEvent::Input(Input::Message(packet.from, packet.message)),
        );
    }

    /// Returns a message's delay on the line between its sites. It is `latency` if that line is perfect.
    fn cross_trunk(&mut self, packet: &Packet, latency: Duration) -> Duration {
        let [from, to] = [packet.from, packet.to].map(|it| self.setup.site(it) as usize);
        let Some(trunk) = self.network.trunks[from][to].as_mut() else {
            return latency;
        };
        let mut bytes = Vec::new();
        packet.message.encode(self.cluster, &mut bytes);
        let connection = (packet.from, packet.to, packet.message.link());
        trunk.carry(self.now, connection, bytes.len(), latency, &mut self.rng) - self.now
    }

    /// Queues a message behind everything that its sender has not sent yet, and returns the time at
    /// which the message arrives.
    fn transmit(&mut self, packet: &Packet, bytes_per_second: u64, latency: Duration) -> Duration {
        let bytes = self.encode(&packet.message).len();
        let sent = &mut self.network.sending_until[packet.from.index()];
        *sent =
            self.now.max(*sent) + Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
        let arrival = &mut self.network.last_arrival[packet.from.index()][packet.to.index()];
        *arrival = (*sent + latency).max(*arrival);
        *arrival
    }

    /// Keeps a message for later replay. A few messages of each kind are kept, because a single
    /// shared sample would consist almost entirely of heartbeats.
    fn remember(&mut self, packet: &Packet) {
        const EACH: usize = 6;
        let old_messages = &mut self.network.old_messages;
        let alike: Vec<usize> = (0..old_messages.len())
            .filter(|&nth| old_messages[nth].message.kind() == packet.message.kind())
            .collect();
        if alike.len() < EACH {
            old_messages.push(packet.clone());
        } else {
            old_messages[self.rng.of(&alike)] = packet.clone();
        }
    }

    /// Corrupts a message's encoding, and checks that the receiver would reject it.
    fn garble(&mut self, message: &Message) {
        self.coverage.inject(Fault::GarbledMessage);
        let mut bytes = self.encode(message);
        let place = self.rng.below(bytes.len());
        if self.rng.one_in(4) {
            bytes.truncate(place);
        } else {
            bytes[place] ^= 1 << self.rng.below(8);
        }
        let refused = Message::decode(self.cluster, &bytes).is_err();
        ensure!(
            refused,
            Guarantee::Verified,
            "{message:?} was garbled at byte {place}, and still accepted"
        );
    }

    fn encode(&self, message: &Message) -> Vec<u8> {
        let mut bytes = Vec::new();
        message.encode(self.cluster, &mut bytes);
        assert!(
            bytes.len() <= Message::MAX_SIZE,
            "a {} of {} bytes",
            message.kind(),
            bytes.len()
        );
        bytes
    }
}
