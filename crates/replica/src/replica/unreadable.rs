//! What a replica does while it cannot read its own superblock or notes at startup.
//!
//! A failed read may be a bad sector, which only a write will fix. But it may also be wrong
//! permissions, a lack of file descriptors or a disconnected disk, and then a write would destroy
//! an intact superblock. So the replica stays up, rejects calls, tells its peers only that it is
//! opening, and keeps rereading the disk until one of these holds:
//!
//! - The reads succeed, or those that still fail cannot affect the result. The replica then starts
//!   as usual.
//! - Reads have kept failing for [`UNREADABLE_TIMEOUT`], although the files open and the disk
//!   accepts a write. The replica then starts with what it can read.
//!
//! In the second case the replica may have forgotten what it promised or acknowledged, so it also
//! waits until the cluster does not depend on it. If it would count as empty, it waits until its
//! peers could form a view without it (rule 3). If it has lost only the exact end of its log, it
//! waits for one peer whose log ranks at least as high as the longest log that this replica could
//! have had (rule 14). If it may have been waiting for a log, it waits for a peer that would know
//! (rule 8).
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, MemberId, ReplicaId, View};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_datadir::note::Notes;
use mendlog_datadir::superblock::{Recovered, recover};
use mendlog_replica_api::config::{
    UNREADABLE_MAX_ATTEMPT, UNREADABLE_RETRY_PERIOD, UNREADABLE_TIMEOUT, UNREADABLE_TURN,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replica_api::message::Body;
use mendlog_store::{Disk, superblock};
use mendlog_vsr::{HardState, TrustLevel};

use crate::{Config, Event, Lane, Message, OpenError};

/// What a start has read from the disk.
pub(super) struct Found {
    pub recovered: Recovered,
    pub notes: Notes,
}

impl Found {
    /// Reads the superblock, the end of the log and the notes.
    pub fn read(disk: &Arc<dyn Disk>, config: &Config) -> Result<Self, OpenError> {
        let recovered = recover(disk, &config.startup())?;
        let founding = recovered.state.critical.membership.founding();
        let ledger = founding.map_or(recovered.logged.ledger(), |it| it.ledger);
        let notes = Notes::load(&**disk, (config.me, ledger))?;
        Ok(Self { recovered, notes })
    }

    /// A placeholder for a disk that cannot be read yet.
    pub fn unknown() -> Self {
        Self {
            recovered: Recovered::unknown(),
            notes: Notes::default(),
        }
    }

    /// The error from a failed read that could change what the replica starts with.
    pub fn obstacle(&self) -> Option<String> {
        let obstacle = self.recovered.obstacle.as_ref();
        obstacle.or(self.notes.bad_sector.as_ref()).cloned()
    }
}

/// The state of a replica that is waiting at startup for its disk to become readable.
pub(super) struct Unreadable {
    config: Config,
    disk: Arc<dyn Disk>,
    /// Why the last attempt to read the disk failed.
    cause: String,
    /// How long sectors have stayed unreadable while the files themselves could be opened.
    bad_for: Duration,
    /// The longest attempt in that time, which may have been a pause of the process.
    longest_attempt: Duration,
    /// Whether the cluster could do without this replica when the last attempt ended. Only a read
    /// that began after that is final, since an outage may have ended for all of them meanwhile.
    was_safe: bool,
    /// When the last attempt to read the disk ended.
    attempted_at: Instant,
    /// When the next attempt to read the disk is due, or `None` while one is under way.
    retry_at: Option<Instant>,
    peers: [Option<Peer>; ReplicaId::LIMIT as usize],
}

/// What a peer's last gossip said.
#[derive(Clone, Copy)]
struct Peer {
    trust_level: TrustLevel,
    rank: (View, u64),
    heard_at: Instant,
}

/// The result of one more attempt to read the disk.
pub(crate) struct Attempt {
    found: Result<Found, OpenError>,
    /// Whether `UNREADABLE_TIMEOUT` had passed, and the disk accepted a write just before this
    /// attempt. If so, sectors that still fail are taken to be permanently bad.
    is_final: bool,
}

impl Unreadable {
    /// Starts waiting, after a first attempt has failed for this `cause`.
    pub fn new(cx: &mut Context, config: Config, disk: Arc<dyn Disk>, cause: String) -> Self {
        cx.event(Event::Unreadable(cause.clone()));
        Self {
            cause,
            retry_at: Some(cx.now + UNREADABLE_RETRY_PERIOD),
            ..Self::at_once(cx, config, disk)
        }
    }

    /// Starts with a first attempt.
    pub fn at_once(cx: &Context, config: Config, disk: Arc<dyn Disk>) -> Self {
        Self {
            config,
            disk,
            cause: "it is taking another place in the cluster".into(),
            bad_for: Duration::ZERO,
            longest_attempt: Duration::ZERO,
            was_safe: false,
            attempted_at: cx.now,
            retry_at: Some(cx.now),
            peers: Default::default(),
        }
    }

    /// Starts another attempt to read the disk, if one is due.
    pub fn poll(&mut self, cx: &mut Context) {
        if self.retry_at.take_if(|&mut at| cx.due(at)).is_none() {
            return;
        }
        let disk = self.disk.clone();
        let config = self.config.clone();
        let pause = self.longest_attempt.saturating_sub(UNREADABLE_MAX_ATTEMPT);
        let timeout = UNREADABLE_TIMEOUT + pause + UNREADABLE_TURN * self.turn(cx);
        let has_timed_out = self.was_safe && self.bad_for >= timeout;
        cx.run(Lane::Superblock, "recover", move |_| {
            let is_final = has_timed_out && superblock::probe(&*disk).is_ok();
            Finished::Recovered(Payload::new(Attempt {
                found: Found::read(&disk, &config),
                is_final,
            }))
        });
    }

    /// How many other replicas may be about to give up their superblocks, and go first. While fewer
    /// than a majority have their logs, one more restart would leave those that have given up
    /// unable to catch up. Those that still wait can end that, if their sectors come back.
    fn turn(&self, cx: &Context) -> u32 {
        let is_sound = |peer: &&Option<Peer>| {
            peer.is_some_and(|it| is_recent(cx, it.heard_at) && it.trust_level.is_sound())
        };
        if self.peers.iter().filter(is_sound).count() >= cx.quorums.majority() {
            return 0;
        }
        let earlier = self.peers[..cx.me.index().min(cx.members.voters().len())].iter();
        earlier.filter(|peer| !is_sound(peer)).count() as u32
    }

    /// Answers a peer's gossip, and records its trust level and its log's rank. All other messages are
    /// ignored. The roster is on the disk, so each peer is believed about its own place.
    pub fn observe(&mut self, cx: &mut Context, member: MemberId, message: &Message) {
        if let Body::Gossip(_) = message.body {
            cx.send_to_member(member, Body::Opening);
        }
        let from = message.place_of(member);
        if let Body::Gossip(gossip) = &message.body
            && cx.members.voters().contains(from)
        {
            self.peers[from.index()] = Some(Peer {
                trust_level: gossip.trust_level,
                rank: gossip.rank,
                heard_at: cx.now,
            });
        }
    }

    /// The text for the status's `trouble` field.
    pub fn trouble(&self) -> String {
        format!(
            "this replica is waiting to read its own disk, and has changed nothing: {}; check the files' owner and \
             permissions, and the disk; if sectors stay bad, it rebuilds once enough of its peers are up",
            self.cause
        )
    }

    /// Whether it is safe to give up on the unreadable sectors and start with `hard_state`. It is
    /// safe if the replica would still count in quorums, or if its peers could form a view without
    /// its log, once every replica has answered. Replicas that wait here do not gossip, so they must
    /// not wait for each other.
    ///
    /// Starting cannot be undone: `hard_state` soon overwrites the superblock, even if the old one
    /// would later have become readable.
    fn is_safe_to_start(&self, cx: &Context, hard_state: HardState) -> bool {
        let reachable = self.reachable(cx);
        let is_covered = |max_acked_blocks| {
            reachable
                .clone()
                .any(|peer| peer.rank >= (hard_state.log_view, max_acked_blocks))
        };
        let trust_levels = reachable.clone().map(|peer| peer.trust_level);
        !hard_state.lost_state
            || hard_state.max_acked_blocks.is_some_and(is_covered)
            || cx.quorums.trust(trust_levels.clone(), true)
            || cx.quorums.trust_without_others(trust_levels)
    }

    /// Whether a wait for a log would outlive this replica's note of it. A majority took part in any
    /// wait, so one of these peers did, unless a running view has ended it.
    fn may_forget_wait(&self, cx: &Context) -> bool {
        let sound = self.reachable(cx).filter(|it| it.trust_level.is_sound());
        sound
            .clone()
            .any(|it| it.trust_level == TrustLevel::CaughtUp)
            || sound.count() + cx.quorums.majority() > cx.members.voters().len()
    }

    fn reachable(&self, cx: &Context) -> impl Iterator<Item = &Peer> + Clone {
        let peers = self.peers.iter().flatten();
        peers.filter(|peer| is_recent(cx, peer.heard_at))
    }

    /// The settings and the disk that the replica was opened with.
    pub fn start_with(&self) -> (Config, Arc<dyn Disk>) {
        (self.config.clone(), self.disk.clone())
    }

    /// Returns the state to start with, or `None` if the disk must be read again.
    pub fn conclude(
        &mut self,
        cx: &mut Context,
        attempt: Attempt,
    ) -> Result<Option<Found>, OpenError> {
        let cause = match attempt.found {
            Ok(found) => {
                self.was_safe = self
                    .is_safe_to_start(cx, found.recovered.state.critical.hard_state)
                    && (!found.notes.may_hide_wait || self.may_forget_wait(cx));
                let may_give_up = attempt.is_final && self.was_safe;
                let Some(cause) = found.obstacle().filter(|_| !may_give_up) else {
                    return Ok(Some(found));
                };
                let took = cx.now - self.attempted_at;
                self.bad_for += took;
                self.longest_attempt = self.longest_attempt.max(took);
                cause
            }
            Err(OpenError::Io(error)) => {
                self.bad_for = Duration::ZERO;
                self.longest_attempt = Duration::ZERO;
                error.to_string()
            }
            Err(error) => return Err(error),
        };
        if cause != self.cause {
            cx.event(Event::Unreadable(cause.clone()));
        }
        self.cause = cause;
        self.attempted_at = cx.now;
        self.retry_at = Some(cx.now + UNREADABLE_RETRY_PERIOD);
        Ok(None)
    }
}
