//! [`Fencing`], which keeps a replica from serving a ledger that is foreign, old or replaced.
//!
//! | Question | Answered by | From |
//! |---|---|---|
//! | Is this disk of the cluster's ledger? | [`Founder`] | The peers' announcements, and the expected founding |
//! | Are all our disks old, or has a restore replaced us? | `gate`, from what `start`, `cold_start` and `stores` gather | The anchors and the stores |
//! | Has a store ended this clearance, or an earlier one? | `revocations` | The cold start that a revocation names |
//! | Is this peer's log ours? | `divergence`, `fork_points` | Hashes of the two logs at the same block |
//! | Was a disk last used in a copy of the cluster? | `environment`, `lineage` | Where it has run, and the cold starts that it has seen |
//! | Are all the blocks on this disk our log's? | `unknown_log` | What was there when its superblock was lost |

mod cold_start;
mod divergence;
mod environment;
mod fork_points;
mod forks;
mod gate;
mod lineage;
mod revocations;
mod start;
mod stores;
mod unknown_log;

use mendlog_base::{Head, Instant, ReplicaId, View};
use mendlog_cluster::founder::{self, Founder};
use mendlog_datadir::Membership;
use mendlog_datadir::superblock::UsedBlocks;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, Verdict};
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_store::LedgerId;
use mendlog_vsr::{BootId, Lineage};

pub(crate) use cold_start::StartFacts;
pub(crate) use divergence::{Check, Divergence, Inclusion, OwnLog};
pub(crate) use environment::Environments;
use lineage::Lineages;
pub(crate) use start::Order;
use start::Start;
pub(crate) use stores::Recorded;
use unknown_log::UnknownLogNote;

use crate::archive::Finding;
use crate::permits::Permit;
use crate::{ArchiveConfig, Message, StopReason};

/// How many times a replica says that it withdraws, a gossip period apart, since any message may be lost.
const WITHDRAWALS: u32 = 10;

/// Owns the decisions about whether this replica's cluster may serve at all.
pub(crate) struct Fencing {
    founder: Founder,
    start: Start,
    divergence: Divergence,
    environments: Environments,
    lineages: Lineages,
    unknown_log: UnknownLogNote,
    /// How often this process has told its peers that its disk is a copy's, and when it next does so or stops.
    withdrawal: Option<(u32, Instant)>,
}

impl Fencing {
    /// Reads the notes of a disk that holds `ledger`, and whose log has `used` blocks.
    pub fn open(
        cx: &Context,
        founder: Founder,
        environments: Environments,
        ledger: LedgerId,
        superblock: &SuperblockWriter,
        used: UsedBlocks,
        archive: &ArchiveConfig,
    ) -> Self {
        let state = superblock.state();
        Self {
            founder,
            start: Start::new(state.continued_from),
            divergence: Divergence::open(cx, state, !archive.buckets.is_empty()),
            environments,
            lineages: Lineages::open(cx, ledger, superblock.durable().reported().0),
            unknown_log: UnknownLogNote::open(cx, ledger, state, used),
            withdrawal: None,
        }
    }

    /// What is known of which founding each replica belongs to.
    pub fn founder(&self) -> &Founder {
        &self.founder
    }

    /// Records what a message shows about its sender's founding, before it is accepted.
    pub fn observe(&mut self, cx: &mut Context, from: ReplicaId, message: &Message) {
        self.founder.observe(cx, from, message);
    }

    /// Decides whether to join a founding or to stop. See [`Founder::poll`].
    pub fn poll_joining(
        &mut self,
        cx: &mut Context,
        recorded: Membership,
        empty: bool,
    ) -> Option<founder::Decision> {
        self.founder.poll(cx, recorded, empty)
    }

    /// Why a running replica must stop, if the cluster has turned out to be another.
    pub fn reason_to_stop(&mut self, cx: &mut Context) -> Option<StopReason> {
        if self.withdrawal.is_none() {
            let foreign = self.founder.reason_to_stop(cx);
            let reason = foreign.or_else(|| self.divergence.reason_to_stop(cx));
            if reason != Some(StopReason::PrunedElsewhere) {
                return reason;
            }
        }
        // Only this replica has that evidence. Its peers would go on waiting for its log, unless they
        // hear of it before the process exits.
        let (sent, due_at) = self.withdrawal.get_or_insert((0, cx.now));
        if cx.due(*due_at) {
            if *sent == WITHDRAWALS {
                return Some(StopReason::PrunedElsewhere);
            }
            cx.broadcast(cx.peers(), Body::Withdrawn);
            *sent += 1;
            *due_at = cx.now + cx.tuning.gossip_period();
            cx.wake_by(Some(*due_at));
        }
        None
    }

    /// Records what an accepted message says about clearance, environments and lineages.
    pub fn hear(&mut self, cx: &mut Context, from: ReplicaId, message: &Message) {
        self.lineages.hear(from, message);
        match &message.body {
            Body::Environment(claim) => self.environments.on_claim(cx, from, message.boot, **claim),
            Body::DiskReport(disk_report) => {
                self.lineages
                    .on_disk_report(from, message.boot, disk_report)
            }
            Body::NamedClearance { changes, account } => {
                self.start
                    .on_clearance(cx, from, message.boot, *changes, (**account).clone())
            }
            Body::Clearance { changes, account } => {
                let unnamed = ((**account).clone(), Default::default(), Default::default());
                self.start
                    .on_clearance(cx, from, message.boot, *changes, unnamed)
            }
            _ => {}
        }
    }

    /// Records that this replica has begun to install a view, which is not cleared yet. Only its
    /// primary has `chosen` a lineage.
    pub fn on_view(
        &mut self,
        cx: &Context,
        view: View,
        start: Head,
        voters: Vec<BootId>,
        chosen: Option<Lineage>,
    ) {
        self.lineages.on_view(view, chosen);
        self.divergence.fork_points.on_view(start);
        self.start.on_view(cx, view, start, voters);
    }

    /// Clears the view if it can be, and tells the peers. `facts` must be given while there is an
    /// [uncleared start](Self::uncleared_start). `successor` is what the anchors say has replaced the cluster.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        is_caught_up: bool,
        successor: Option<u64>,
        facts: Option<StartFacts>,
        findings: impl Iterator<Item = Finding> + Clone,
    ) -> Option<Order> {
        assert_eq!(facts.is_some(), self.uncleared_start().is_some());
        let order = self
            .start
            .poll(cx, is_caught_up, successor, facts, findings);
        assert!(
            !self.is_cleared() || self.halted_at().is_none(),
            "a halted replica is cleared"
        );
        order
    }

    /// Whether the cluster has been cleared to serve since its last cold start, as far as this
    /// replica's latest view shows.
    pub fn is_cleared(&self) -> bool {
        self.start.is_cleared()
    }

    /// The processes that voted for the latest view.
    pub fn voters(&self) -> &[BootId] {
        self.start.voters()
    }

    /// What each other voter last said of its stores, if it has said anything in a cleared view.
    pub fn peers_stores(&self, cx: &Context) -> Vec<Option<&[(String, Verdict)]>> {
        self.start.peers_stores(cx)
    }

    /// Whether the latest view can never serve, so that its primary must resign.
    pub fn is_revoked(&self) -> bool {
        self.start.is_over()
    }

    /// Like [`Self::is_cleared`], with the reason.
    pub fn clearance(&self) -> Permit {
        self.start.clearance()
    }

    /// Whether this process has ever been caught up in a cleared view.
    pub fn has_served(&self) -> bool {
        self.start.has_served()
    }

    /// The log that the latest view started from, unless that view is cleared.
    pub fn uncleared_start(&self) -> Option<Head> {
        self.start.uncleared_start()
    }

    /// The length of the longest log that a store has contradicted, for the superblock.
    pub fn halted_at(&self) -> Option<u64> {
        self.start.halted_at()
    }
}
