//! The context that is passed to every module of the replica: its identity, the time, the settings,
//! the block store, and the queue of effects.

use std::collections::VecDeque;
use std::io;

use mendlog_base::{
    Instant, Level, MachineId, Machines, MemberId, MemberSet, ReplicaId, ReplicaSet, Roster,
};
use mendlog_ledger::KeySeed;
use mendlog_store::{DurableWrite, Store};
use mendlog_vsr::{BootId, Membership, Quorums};

use crate::job::{Finished, Purpose};
use crate::levels::Levels;
use crate::message::{Body, Stamp};
use crate::{Counters, Effect, Event, Founding, HashSeed, Job, Lane, Message, Tuning, Write};

/// The state that all modules of a replica share.
pub struct Context {
    /// The place that this process has, by which all its owners and peers know it.
    pub me: ReplicaId,
    /// The identity of its machine and its disk.
    pub member: MemberId,
    /// The roster that is in effect, which gives the member in each place.
    pub roster: Roster,
    pub stamp: Stamp,
    /// The machine that this process runs on, if it has a state directory.
    pub machine: Option<MachineId>,
    /// The members' machines in this incarnation, as far as this process knows them.
    pub machines: Machines,
    pub boot: BootId,
    /// The founding (ledger ID and incarnation) that this replica belongs to, according to its
    /// superblock.
    pub founding: Option<Founding>,
    /// The highest level that this process offers to its peers.
    pub offered: Level,
    pub levels: Levels,
    pub members: Membership,
    /// The sizes of its quorums.
    pub quorums: Quorums,
    pub tuning: Tuning,
    /// How long even the smallest batch may take, because the cluster needs a very slow disk. It is
    /// usually zero.
    pub disk_delay: std::time::Duration,
    pub key_seed: KeySeed,
    pub hash_seed: HashSeed,
    pub store: Store,
    /// The notes that the disk had at the start. They are dropped once every owner has been opened.
    pub found_notes: mendlog_datadir::note::Notes,
    /// What the notes' files should hold.
    pub stored_notes: crate::stored_notes::StoredNotes,
    /// Whether the disk may be changed. A replica that hears too few peers only loads its state, since
    /// its disk may be one that was mounted by mistake, or that a recovery has left out.
    pub may_write: bool,
    /// When this process started.
    pub started: Instant,
    pub now: Instant,
    /// The earliest time at which any module has asked to be polled again.
    pub wake: Instant,
    pub counters: Counters,
    /// The last [`StepId`](crate::repair::StepId) that was given out.
    pub steps: u64,
    pub effects: Vec<Effect>,
    /// Messages that this replica has sent to itself. For example, on the primary the frontend
    /// forwards writes to the local sequencer this way.
    pub loopback: VecDeque<Body>,
}

impl Context {
    /// Whether this replica has a seat. If not, it is a standby.
    pub fn is_voter(&self) -> bool {
        self.members.voters().contains(self.me)
    }

    /// The standbys that this replica deals with. One standby has no dealings with another.
    pub fn standbys(&self) -> ReplicaSet {
        if self.is_voter() {
            self.members.standbys()
        } else {
            ReplicaSet::NONE
        }
    }

    /// The peers and the standbys.
    pub fn audience(&self) -> ReplicaSet {
        self.peers().union(self.standbys())
    }

    /// Every voter but this replica.
    pub fn peers(&self) -> ReplicaSet {
        self.members.voters().without(self.me)
    }

    /// Whether the time `at` has come. If not, this also schedules a poll for `at`.
    pub fn due(&mut self, at: Instant) -> bool {
        if self.now < at {
            self.wake = self.wake.min(at);
        }
        self.now >= at
    }

    /// Asks for a poll by this time, if one is given.
    pub fn wake_by(&mut self, at: Option<Instant>) {
        self.wake = at.map_or(self.wake, |at| self.wake.min(at));
    }

    /// Sends a message to one replica, which may be this one.
    pub fn send(&mut self, to: ReplicaId, body: Body) {
        self.broadcast(ReplicaSet::NONE.with(to), body);
    }

    /// Sends a message to some peers, or to this replica alone.
    pub fn broadcast(&mut self, to: ReplicaSet, body: Body) {
        let others = to.without(self.me);
        if others.is_empty() {
            if to.contains(self.me) {
                self.loopback.push_back(body);
            }
            return;
        }
        assert!(!to.contains(self.me));
        let members: MemberSet = others
            .iter()
            .filter_map(|it| self.roster.holder(it))
            .filter(|&it| it != self.member)
            .collect();
        match members.iter().next() {
            None => {}
            Some(only) if members.len() == 1 => self.send_to_member(only, body),
            Some(_) => self
                .effects
                .push(Effect::Broadcast(members, self.message(body))),
        }
    }

    /// Sends a message to another member, whatever its place.
    pub fn send_to_member(&mut self, to: MemberId, body: Body) {
        self.effects.push(Effect::Send(to, self.message(body)));
    }

    fn message(&self, body: Body) -> Message {
        Message {
            body,
            founding: self.founding,
            boot: self.boot,
            levels: self.levels.claim(),
            stamp: Some(self.stamp).filter(|it| it.serial > 0 || it.place != self.member),
        }
    }

    /// Starts a job, which gets a handle to the block store.
    pub fn run(
        &mut self,
        lane: Lane,
        name: &'static str,
        work: impl FnOnce(&Store) -> Finished + Send + 'static,
    ) {
        self.run_yielding(lane, name, false, work);
    }

    /// Like [`run`](Self::run), for a job that may [have time to spare](Job::has_time_to_spare).
    pub fn run_yielding(
        &mut self,
        lane: Lane,
        name: &'static str,
        has_time_to_spare: bool,
        work: impl FnOnce(&Store) -> Finished + Send + 'static,
    ) {
        let store = self.store.clone();
        let job = Job::new(lane, name, move || work(&store));
        let job = job.with_time_to_spare(has_time_to_spare);
        self.effects.push(Effect::Run(job));
    }

    /// Asks the host to write `data` and flush it.
    pub fn write(&mut self, data: DurableWrite, purpose: Purpose) {
        self.effects.push(Effect::Write(Write {
            data,
            purpose,
            ticket: Default::default(),
        }));
    }

    /// Queues an event for the host to log.
    pub fn event(&mut self, event: Event) {
        self.effects.push(Effect::Event(event));
    }

    /// Reports a failed write, and returns when to retry it.
    pub fn write_failed(&mut self, error: &io::Error) -> Instant {
        self.event(Event::WriteFailed(error.to_string()));
        self.now + self.tuning.heartbeat
    }
}
