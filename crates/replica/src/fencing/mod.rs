//! [`Fencing`], which keeps a replica from serving a ledger that is foreign, old or replaced.
//!
//! | Question | Answered by | From |
//! |---|---|---|
//! | Is this disk of the cluster's ledger? | [`Founder`] | The peers' announcements, and the expected founding |
//! | Are all our disks old, or has a restore replaced us? | `start` | The archive's stores, at a cold start |
//! | Does a store that turns up later hold entries that we lack? | `checked` | Which stores have been compared since then |
//! | Has such a store ended this clearance, or an earlier one? | `revocations` | The cold start that a revocation names |
//! | Is this peer's log ours? | `divergence`, `parting` | Hashes of the two logs at the same block |
//! | Was a disk last used in a copy of the cluster? | `environment`, `lineage` | Where it has run, and the cold starts that it has seen |
//! | Are all the blocks on this disk our log's? | `unknown_log` | What was there when its superblock was lost |

mod checked;
mod divergence;
mod environment;
mod forks;
mod lineage;
mod parting;
mod revocations;
mod start;
mod start_waits;
mod stores;
mod unknown_log;

use mendlog_base::{Head, Level, ReplicaId, View};
use mendlog_datadir::superblock::UsedBlocks;
use mendlog_store::LedgerId;
use mendlog_vsr::{BootId, Lineage};

pub(crate) use divergence::{Check, Divergence, Inclusion, OwnLog};
pub(crate) use environment::Environments;
use lineage::Lineages;
use start::Start;
pub(crate) use start::StartFacts;
pub(crate) use stores::Recorded;
use unknown_log::UnknownLogNote;

use crate::archive::{CheckedStore, Finding, NewStores};
use crate::cluster::founder::{self, Founder};
use crate::cluster::gossip::Peers;
use crate::context::Context;
use crate::message::Body;
use crate::permits::Permit;
use crate::superblock_writer::SuperblockWriter;
use crate::{ArchiveConfig, Decision, Message, StopReason};
use mendlog_datadir::Membership;

/// Owns the decisions about whether this replica's cluster may serve at all.
pub(crate) struct Fencing {
    founder: Founder,
    start: Start,
    divergence: Divergence,
    environments: Environments,
    lineages: Lineages,
    unknown_log: UnknownLogNote,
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
            start: Start::new(state.continued_from, archive.addresses.is_some()),
            divergence: Divergence::open(cx, state, !archive.buckets.is_empty()),
            environments,
            lineages: Lineages::open(cx, ledger, superblock.durable().reported().0),
            unknown_log: UnknownLogNote::open(cx, ledger, state, used),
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
        let foreign = self.founder.reason_to_stop(cx);
        foreign.or_else(|| self.divergence.reason_to_stop(cx))
    }

    /// Records what an accepted message says about clearance, environments and lineages.
    pub fn hear(&mut self, cx: &mut Context, from: ReplicaId, message: &Message) {
        self.lineages.hear(from, message);
        self.start.set_upgraded(
            from,
            message.levels.offered.min(cx.offered) >= Level::EVIDENCE,
        );
        match &message.body {
            Body::Environment(claim) => self.environments.on_claim(cx, from, message.boot, **claim),
            Body::Testimony(testimony) => self.lineages.on_testimony(from, message.boot, testimony),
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
        self.divergence.parting.on_view(start);
        self.start.on_view(cx, view, start, voters);
    }

    /// Clears the view if it can be, and tells the peers. `facts` must be given while there is an
    /// [uncleared start](Self::uncleared_start).
    pub fn poll(
        &mut self,
        cx: &mut Context,
        is_caught_up: bool,
        facts: Option<StartFacts>,
        peers: &Peers,
        findings: impl Iterator<Item = Finding> + Clone,
    ) {
        assert_eq!(facts.is_some(), self.uncleared_start().is_some());
        if let Some(facts) = &facts {
            self.start.review(cx, facts);
        }
        self.start.review_stores(cx, peers, findings);
        if facts.is_some() || self.start.has_news(cx) {
            self.start.announce(cx, is_caught_up, facts);
        }
        assert!(
            !self.is_cleared() || self.halted_at().is_none(),
            "a halted replica is cleared"
        );
    }

    /// Whether the cluster has been cleared to serve since its last cold start, as far as this
    /// replica's latest view shows.
    pub fn is_cleared(&self) -> bool {
        self.start.is_cleared()
    }

    /// Each store that has been checked since the last cold start.
    pub fn checked_stores(&self) -> &[CheckedStore] {
        self.start.checked()
    }

    /// The stores that have agreed with this cold start's log for another member.
    pub fn stores_agreed_elsewhere(&self) -> Vec<mendlog_archive::BucketId> {
        self.start.agreed_elsewhere()
    }

    /// Whether enough peers in this cold start are at home to vouch for this replica's move.
    pub fn are_peers_at_home(&self, cx: &Context) -> bool {
        self.start.are_peers_at_home(cx)
    }

    /// A store in which a peer has found that another machine stands for this member.
    pub fn displaced_by(&self) -> Option<mendlog_ledger::StoreName> {
        self.start.displaced_by()
    }

    /// What this cold start does about stores that are empty.
    pub fn new_stores(&self) -> NewStores {
        self.start.new_stores()
    }

    /// The stores that the operator has waived for this cold start.
    pub fn waived_stores(&self) -> &[String] {
        self.start.waived()
    }

    /// Whether the latest view has lost its clearance, so that its primary must resign.
    pub fn is_revoked(&self) -> bool {
        self.start.is_revoked()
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

    /// Takes the operator's decision. Returns false if this replica is not waiting for it.
    pub fn end_wait(&mut self, decision: &Decision) -> bool {
        self.start.end_wait(decision)
    }
}
