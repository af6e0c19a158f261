//! A model of a congested line between two sites, and of the TCP connections that share it.
//!
//! TCP hides lost packets, so no message is lost here. Loss and a full line show as delay.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_replica::LinkClass;

use crate::{Rng, millis};

const PACKET_BYTES: usize = 1448;
/// The headers of TLS, TCP and IP.
const PACKET_OVERHEAD: usize = 74;
/// How long the line takes to empty its router's full buffer. The rest of a connection's backlog
/// waits at its sender, where it delays no other connection.
const ROUTER_BUFFER: Duration = millis(50);

/// A sender, a receiver, and which of the connections between them is meant.
pub(super) type Connection = (ReplicaId, ReplicaId, LinkClass);

/// One direction of the line between two sites.
#[derive(Clone, Debug)]
pub(super) struct Trunk {
    bytes_per_second: f64,
    packet_loss: f64,
    /// When the line will have carried all that it has been given.
    busy_until: Duration,
    connections: BTreeMap<Connection, Progress>,
}

/// When a connection's last message leaves its sender, and when it arrives.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    sent: Duration,
    arrival: Duration,
}

impl Trunk {
    /// A line of `megabits` a second, which loses each packet with the probability `packet_loss`.
    pub fn new(megabits: f64, packet_loss: f64) -> Self {
        Self {
            bytes_per_second: megabits * 1e6 / 8.0,
            packet_loss,
            busy_until: Duration::ZERO,
            connections: BTreeMap::new(),
        }
    }

    /// Queues a message of `bytes`, and returns when it arrives. `latency` is the time that it would
    /// take on an empty line.
    pub(super) fn carry(
        &mut self,
        now: Duration,
        connection: Connection,
        bytes: usize,
        latency: Duration,
        rng: &mut Rng,
    ) -> Duration {
        let packets = bytes.div_ceil(PACKET_BYTES);
        let on_line = (bytes + packets * PACKET_OVERHEAD) as f64 / self.bytes_per_second;
        self.busy_until = self.busy_until.max(now) + Duration::from_secs_f64(on_line);
        // A short message on a connection without a backlog waits only for the router's buffer.
        let mut crossed = self.busy_until;
        if packets == 1 {
            crossed = crossed.min(now + ROUTER_BUFFER);
        }

        // Mathis and others, 1997: a connection sends 1.22 / √loss packets in a round trip.
        let round_trip = latency * 2;
        let round_trips = bytes as f64 / PACKET_BYTES as f64 * self.packet_loss.sqrt() / 1.22;
        let progress = self.connections.entry(connection).or_default();
        progress.sent = progress.sent.max(now) + round_trip.mul_f64(round_trips);

        let mut arrival = crossed.max(progress.sent) + latency;
        // Later packets reveal a loss within a round trip, even that of a retransmission (RFC 8985).
        let mut risk = 1.0 - (1.0 - self.packet_loss).powi(packets as i32);
        while rng.chance(risk) {
            arrival += round_trip;
            risk = self.packet_loss;
        }
        progress.arrival = progress.arrival.max(arrival);
        progress.arrival
    }
}
