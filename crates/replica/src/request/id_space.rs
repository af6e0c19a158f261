//! [`IdSpace`], the owner of what a replica knows about the room for more transfer IDs.
//!
//! It outlives any one sequencer, so that a backup which becomes primary goes on with the same
//! reservations. [`WindowRoom`] and [`IdRoom`] make the decisions.

use std::sync::Arc;

use mendlog_base::{Level, ReplicaId, Timestamp};
use mendlog_ledger::Request;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Division;
use mendlog_state::StateMachine;

use super::window_room::WindowReservations;
use super::{IdRoom, WindowRoom};
use crate::Rejection;

/// The peers' memory for the ID window, the banks' reservations in it, and this disk's free space.
#[derive(Default)]
pub(crate) struct IdSpace {
    /// How many entries each peer last said that it has memory for in the ID window. That of a peer
    /// which is down still counts, since it must be able to come back.
    window_capacities: [Option<u64>; ReplicaId::LIMIT as usize],
    reservations: WindowReservations,
    /// The free space on the disk, when it was last measured.
    free_bytes: Option<u64>,
    /// When that was, by this replica's own clock.
    measured_at: Option<Timestamp>,
}

impl IdSpace {
    /// Notes how many entries of the ID window a peer has memory for.
    pub fn on_window_capacity(&mut self, peer: ReplicaId, entries: u64) {
        self.window_capacities[peer.index()] = Some(entries);
    }

    /// Notes the free space on this replica's disk, at `time` by its own clock.
    pub fn on_free_bytes(&mut self, free_bytes: Option<u64>, time: Timestamp) {
        self.measured_at = Some(time);
        self.free_bytes = free_bytes;
    }

    /// The free space on this replica's disk, when it was last measured.
    pub fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// Returns `None` below level 3, where banks' entries are not counted. Every replica holds the
    /// whole window, so the lowest of their capacities applies.
    pub fn window_room(
        &self,
        state_machine: &StateMachine,
        cx: &Context,
    ) -> Option<WindowRoom<'_>> {
        let own = WindowRoom::own_capacity(state_machine, &cx.tuning);
        let capacities = self.window_capacities.into_iter().flatten();
        (state_machine.stats().level >= Level::SAFEGUARDS).then(|| {
            let capacity = capacities.fold(own, u64::min);
            WindowRoom::new(state_machine.window_use(), capacity, &self.reservations)
        })
    }

    /// The room for undated IDs, from level 6.
    pub fn undated_room(&self, state_machine: &StateMachine, cx: &Context) -> Option<IdRoom> {
        IdRoom::of(state_machine, cx, self.free_bytes)
    }

    /// See [`IdRoom::rejection`].
    pub fn undated_rejection(
        &self,
        state_machine: &StateMachine,
        cx: &Context,
        request: &Request,
    ) -> Option<Rejection> {
        IdRoom::rejection(
            state_machine,
            cx,
            self.free_bytes,
            self.measured_at,
            request,
        )
    }

    /// How the window's free room is divided. It has no banks unless the window is tight.
    pub fn division(&self) -> &Division {
        &self.reservations.division
    }

    /// How many entries the window had when the reservations were last brought up to date.
    pub fn divided_entries(&self) -> u64 {
        self.reservations.as_of.entries
    }

    /// Brings the reservations up to date. Backups do so too, so that they outlast a failover.
    pub fn reserve(&mut self, state_machine: &StateMachine, cx: &Context) {
        if let Some(room) = self.window_room(state_machine, cx) {
            self.reservations = room.next_reservations();
        }
    }

    /// Like [`Self::reserve`], but does nothing unless the window has been measured again.
    pub fn reserve_if_changed(&mut self, state_machine: &StateMachine, cx: &Context) {
        if !Arc::ptr_eq(&state_machine.window_use(), &self.reservations.as_of) {
            self.reserve(state_machine, cx);
        }
    }

    /// Takes another division, if [`WindowRoom::adopted`] allows it.
    pub fn adopt(
        &mut self,
        state_machine: &StateMachine,
        cx: &Context,
        entries: u64,
        division: Division,
    ) {
        let room = self.window_room(state_machine, cx);
        if let Some(adopted) = room.and_then(|it| it.adopted(entries, division)) {
            self.reservations = adopted;
        }
    }
}
