//! Spares the bucket most of its routine requests while the ledger is idle.
//!
//! One replica still probes as often as ever, so that it answers a restore's roll call, and finds
//! a successor or an outage. Its peers see it stop or become unfit, and that wakes them all, as a new
//! entry does. Whatever they had put off is then due at once.

use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_replica_api::config::{BUCKET_PROBE_PERIOD, IDLE_AFTER, IDLE_BUCKET_PERIOD};

use super::ReplicaContext;
use super::turns::{BucketPeers, LOG_TURN};

/// How closely this replica follows one bucket.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Attention {
    #[default]
    Full,
    /// The ledger is idle, and this is the replica that keeps probing.
    Watching,
    /// The ledger is idle, and a peer keeps probing.
    Resting,
}

impl Attention {
    /// How much later than usual a probe is due.
    pub fn probe_delay(self) -> Duration {
        match self {
            Self::Full | Self::Watching => Duration::ZERO,
            Self::Resting => IDLE_BUCKET_PERIOD - BUCKET_PROBE_PERIOD,
        }
    }

    /// How much later than usual a read of the bucket's anchor is due.
    pub fn anchor_delay(self) -> Duration {
        match self {
            Self::Full => Duration::ZERO,
            Self::Watching | Self::Resting => IDLE_BUCKET_PERIOD - BUCKET_PROBE_PERIOD,
        }
    }
}

/// Tracks when anything last happened that concerns one bucket.
#[derive(Default)]
pub(super) struct Idleness {
    committed: u64,
    committed_at: Instant,
    /// The replicas that were fit to upload, and the primary.
    roles: (ReplicaSet, Option<ReplicaId>),
    disturbed_at: Instant,
    attention: Attention,
}

impl Idleness {
    /// Whether nothing has been committed for [`IDLE_AFTER`].
    pub fn is_log_idle(&self, now: Instant) -> bool {
        now - self.committed_at >= IDLE_AFTER
    }

    /// How closely the bucket is followed, as of the last review.
    pub fn attention(&self) -> Attention {
        self.attention
    }

    /// Takes note of any change. `is_sound` says whether the bucket has the whole log, and no trouble.
    pub fn review(
        &mut self,
        now: Instant,
        replica: ReplicaContext,
        peers: &BucketPeers,
        is_sound: bool,
    ) {
        let committed = replica.log.commit().blocks;
        if std::mem::replace(&mut self.committed, committed) != committed {
            self.committed_at = now;
        }
        let roles = (peers.fit(), replica.primary);
        if std::mem::replace(&mut self.roles, roles) != roles || !is_sound {
            self.disturbed_at = now;
        }
        self.attention = if !self.is_log_idle(now) || now - self.disturbed_at < IDLE_AFTER {
            Attention::Full
        } else if peers.rank(LOG_TURN, ReplicaSet::NONE) == 0 {
            Attention::Watching
        } else {
            Attention::Resting
        };
    }
}
