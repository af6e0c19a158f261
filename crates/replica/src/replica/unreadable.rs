//! What a replica does while it cannot read its own superblock at a start.
//!
//! A failed read may be a bad sector, which only a write will mend. It may as well be a wrong
//! owner, a lack of descriptors or a path to the disk that is down, and then a write would destroy
//! an intact superblock. So the replica stays up, refuses calls, sends nothing, and reads the disk
//! again until one of these holds:
//!
//! - The failed reads no longer matter. It starts as usual.
//! - They have gone on for [`UNREADABLE_TIMEOUT`], though the files open and the disk takes a
//!   write. It then starts on what it can read. If that leaves it empty, its peers must also be a
//!   trusted set without it (rule 3), so that the cluster never depends on a superblock that was
//!   given up. If it is only unsure of its head, a peer whose log is at least as good as its own
//!   could have been will do, since it counts beside that one (rule 14).

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, View};
use mendlog_store::{Disk, superblock};
use mendlog_vsr::{HardState, TrustLevel};

use super::Replica;
use crate::cluster::failure_detector::is_recent;
use crate::config::{UNREADABLE_MAX_ATTEMPT, UNREADABLE_RETRY_PERIOD, UNREADABLE_TIMEOUT};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::message::Body;
use crate::superblock::{Recovered, recover};
use crate::{Config, Event, Lane, Message, Now, OpenError, StopReason};

/// The state of a start that is waiting for its disk.
pub(super) struct Unreadable {
    config: Config,
    disk: Arc<dyn Disk>,
    /// What the last attempt could not do.
    cause: String,
    /// For how long the files have opened, and some of their sectors have not been readable.
    bad_for: Duration,
    /// When the last attempt ended.
    attempted_at: Instant,
    /// When the next attempt is due, or `None` while one is under way.
    retry_at: Option<Instant>,
    peers: [Option<Peer>; ReplicaId::LIMIT as usize],
}

/// What a peer last said of itself.
#[derive(Clone, Copy)]
struct Peer {
    trust_level: TrustLevel,
    rank: (View, u64),
    heard_at: Instant,
}

/// The result of one more attempt to read the disk.
pub(crate) struct Attempt {
    found: Result<Recovered, OpenError>,
    /// Whether patience had run out, and the disk took a write just before it was read.
    is_final: bool,
}

impl Unreadable {
    pub fn new(cx: &mut Context, config: Config, disk: Arc<dyn Disk>, cause: String) -> Self {
        cx.event(Event::Unreadable(cause.clone()));
        let retry_at = Some(cx.now + UNREADABLE_RETRY_PERIOD);
        Self {
            config,
            disk,
            cause,
            bad_for: Duration::ZERO,
            attempted_at: cx.now,
            retry_at,
            peers: Default::default(),
        }
    }

    /// Starts an attempt if one is due.
    pub fn poll(&mut self, cx: &mut Context) {
        if self.retry_at.take_if(|&mut at| cx.due(at)).is_none() {
            return;
        }
        let (disk, cluster, me) = (self.disk.clone(), self.config.cluster.clone(), cx.me);
        let is_out_of_patience = self.bad_for >= UNREADABLE_TIMEOUT;
        cx.run(Lane::Superblock, "recover", move |_| {
            let is_final = is_out_of_patience && superblock::probe(&*disk).is_ok();
            Finished::Recovered(Payload::new(Attempt {
                found: recover(&disk, &cluster, me),
                is_final,
            }))
        });
    }

    /// Notes how far a peer's word counts. No message is acted on otherwise.
    pub fn observe(&mut self, now: Instant, from: ReplicaId, message: &Message) {
        if let Body::Gossip(gossip) = &message.body {
            self.peers[from.index()] = Some(Peer {
                trust_level: gossip.trust_level,
                rank: gossip.rank,
                heard_at: now,
            });
        }
    }

    /// For the status.
    pub fn trouble(&self) -> String {
        format!(
            "this replica is waiting to read its own disk, and has changed nothing: {}; check the files' owner and \
             permissions, and the disk; if sectors stay bad, it rebuilds once enough of its peers are up",
            self.cause
        )
    }

    /// Whether a replica that started with this oath would count, or its peers could form a view
    /// without it. The oath is soon written down, and stays however well the disk reads afterwards.
    fn can_afford(&self, cx: &Context, hard_state: HardState) -> bool {
        let in_touch = self
            .peers
            .iter()
            .flatten()
            .filter(|peer| is_recent(cx, peer.heard_at));
        let is_covered = |ceiling| {
            in_touch
                .clone()
                .any(|peer| peer.rank >= (hard_state.log_view, ceiling))
        };
        !hard_state.empty
            || hard_state.ceiling.is_some_and(is_covered)
            || cx
                .quorums
                .trust(in_touch.map(|peer| peer.trust_level), true)
    }

    /// Gives the state to start on, if the attempt has settled that.
    fn conclude(
        &mut self,
        cx: &mut Context,
        attempt: Attempt,
    ) -> Result<Option<Recovered>, OpenError> {
        let cause = match attempt.found {
            Ok(found) => {
                let may_give_up =
                    attempt.is_final && self.can_afford(cx, found.state.critical.hard_state);
                let Some(cause) = found.obstacle.clone().filter(|_| !may_give_up) else {
                    return Ok(Some(found));
                };
                self.bad_for += (cx.now - self.attempted_at).min(UNREADABLE_MAX_ATTEMPT);
                cause
            }
            Err(OpenError::Io(error)) => {
                self.bad_for = Duration::ZERO;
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

impl Replica {
    /// Starts in earnest if the disk has at last been read. No other job can be under way, as
    /// nothing else is polled.
    pub(super) fn on_recovered(&mut self, now: Now, attempt: Attempt) {
        let Some(unreadable) = &mut self.unreadable else {
            return;
        };
        match unreadable.conclude(&mut self.cx, attempt) {
            Ok(None) => {}
            Ok(Some(found)) => {
                let (config, disk) = (unreadable.config.clone(), unreadable.disk.clone());
                let mut started = Self::boot(
                    config,
                    disk,
                    found,
                    self.cx.boot.0,
                    Now {
                        instant: self.cx.now,
                        ..now
                    },
                );
                started.cx.effects.splice(..0, self.cx.effects.drain(..));
                if self.retiring {
                    started.retire(now);
                }
                *self = started;
            }
            Err(error) => {
                self.cx.event(Event::Unreadable(error.to_string()));
                self.stop(StopReason::WrongDirectory);
            }
        }
    }
}
