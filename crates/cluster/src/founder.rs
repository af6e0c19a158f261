//! Founding a cluster, joining one, and detecting a disk of another ledger (rule 16). A
//! [`Founding`] identifies one creation of a cluster, by its ledger ID and incarnation. See
//! `docs/design/start-up.md`.
//!
//! | The superblock says | The replica hears that | So the replica |
//! |---|---|---|
//! | Formatted | Every peer belongs to no founding, in messages sent since this replica started | Records the founding that replica 0 proposes |
//! | Proposed | Every peer has recorded the same proposal, or one is already a member of it | Becomes a founding member |
//! | Anything but member | Enough peers to rebuild from are members of one founding | Joins that founding, and counts as empty |
//! | Member | A majority belongs to another founding, and too few to its own | Stops, having written nothing |
//! | A founding that the expected one does not admit | | Stops, having sent and written nothing |
//! | Anything | Enough peers to deny it a majority are at a level that it does not offer | Stops (rule 18) |
//! | Anything but member | Its peers' ledger is, or would be, below the oldest level that it serves | Waits, having written nothing |
//!
//! Founding a cluster needs every replica. So if replicas are formatted by mistake, a single
//! survivor keeps them from starting a second ledger. Recording the proposal distinguishes a
//! replica that crashed during the founding from one whose disk was formatted later.
//!
//! A copy of the cluster has the same founding, and may be given a real replica's address by
//! mistake. The copy can then send to that replica, but receives nothing from it. So announcements
//! also serve as a handshake: a process is *verified* once it has echoed this replica's boot ID,
//! and all other messages from an unverified process are dropped.
//!
//! [`Founder`] only decides. `replica/life_cycle.rs` applies its decisions, and keeps the rest of the
//! replica idle until it may run.

use mendlog_base::{Instant, Level, ReplicaId, ReplicaSet};
use mendlog_datadir::Membership;
use mendlog_datadir::superblock::LogOrigin;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Announcement, Body, Claim};
use mendlog_replica_api::{Event, Founding, Message, StopReason};
use mendlog_store::LedgerId;
use mendlog_vsr::BootId;

use crate::failure_detector::is_recent;

/// The replica that generates the random identity of a new founding.
const PROPOSER: ReplicaId = ReplicaId(0);

/// How many verified boot IDs are remembered for each peer. If only one were kept, a delayed
/// announcement from before a peer's restart would replace the new process's ID, and the new
/// process's messages would be dropped for a round trip.
const VERIFIED_BOOTS: usize = 4;

/// What [`Founder::poll`] has decided.
pub enum Decision {
    /// The replica is now a member of `founding`. `empty` is set if the replica did not help to
    /// found the cluster, and so must rebuild before it counts in quorums.
    Join {
        founding: Founding,
        empty: bool,
    },
    Stop(StopReason),
}

/// What is known of one peer.
#[derive(Clone, Copy, Default)]
struct Peer {
    /// What the peer last said about the founding of its disk, and when that message arrived.
    claim: Option<(Claim, Instant)>,
    /// Whether `claim` is known to have been sent after this replica started.
    is_fresh: bool,
    /// Whether `claim` is from a process that has echoed this replica's boot ID.
    is_claim_verified: bool,
    /// The boot ID of the process that last announced itself under this peer's number.
    boot: Option<BootId>,
    /// The boot IDs of this peer's processes that have echoed this replica's boot ID, newest first.
    verified: [Option<BootId>; VERIFIED_BOOTS],
    /// When an unverified process may next be asked to echo this replica's boot ID.
    next_challenge_at: Instant,
    /// When this peer last sent a message that showed it to be a member of the same founding as
    /// this replica.
    matched_at: Option<Instant>,
    /// The level that the peer offered in its latest announcement.
    offered: Level,
    /// The level that the sender of `claim` said was in force.
    in_force: Level,
    /// The level that the peer says is in force, and when the peer last said so. It is set only if
    /// this process does not offer that level.
    newer: Option<(Level, Instant)>,
}

impl Peer {
    fn is_verified(&self, boot: BootId) -> bool {
        self.verified.contains(&Some(boot))
    }

    fn add_verified(&mut self, boot: BootId) {
        if !self.is_verified(boot) {
            self.verified.rotate_right(1);
            self.verified[0] = Some(boot);
        }
    }
}

/// Tracks which founding this replica and each peer belong to.
pub struct Founder {
    /// The membership that should be recorded in the superblock.
    membership: Membership,
    /// The ledger and founding that the log blocks on this disk belong to, as read from the blocks.
    /// This is used only if the disk has no superblock.
    logged: LogOrigin,
    /// See [`Config::expected_founding`](mendlog_replica_api::Config::expected_founding).
    expected: Option<Founding>,
    peers: [Peer; ReplicaId::LIMIT as usize],
    /// Whether the replica has joined, and takes part in the protocol.
    running: bool,
    announced: Option<Claim>,
    announce_at: Instant,
    /// When a majority of the replicas was first seen to belong to another founding. It is `None`
    /// if no majority does now.
    foreign_majority_since: Option<Instant>,
}

impl Founder {
    /// Creates the state for a replica that has yet to join. If the disk has no superblock,
    /// `logged` says which ledger its log belongs to. Otherwise `logged` is the default value.
    pub fn new(membership: Membership, logged: LogOrigin, expected: Option<Founding>) -> Self {
        Self {
            membership,
            logged,
            expected,
            peers: Default::default(),
            running: false,
            announced: None,
            announce_at: Instant(0),
            foreign_majority_since: None,
        }
    }

    /// The membership that should be recorded in the superblock.
    pub fn membership(&self) -> Membership {
        self.membership
    }

    /// Whether the disk has a log but no superblock.
    pub fn has_only_a_log(&self) -> bool {
        self.membership.founding().is_none() && self.logged.ledger() != LedgerId::NONE
    }

    /// Whether every other replica is running and in reach, whatever its disk holds.
    pub fn hears_every_peer(&self, cx: &Context) -> bool {
        self.claims(cx).count() == cx.peers().len()
    }

    /// Whether some of the replicas in reach, including this one, hold a ledger and some hold none.
    pub fn hears_blank_and_member(&self, cx: &Context) -> bool {
        let members = self.members(cx).count() + usize::from(self.membership.founding().is_some());
        (1..=self.claims(cx).count()).contains(&members) && !self.is_among_founders(cx)
    }

    /// Whether this replica and all those in reach have agreed to one founding. Any that are not
    /// yet its members have lost nothing, and are about to join.
    fn is_among_founders(&self, cx: &Context) -> bool {
        let (Membership::Proposed(ours) | Membership::Member(ours)) = self.membership else {
            return false;
        };
        self.claims(cx)
            .all(|(_, it)| it == Claim::Proposed(ours) || it == Claim::Member(ours))
    }

    /// Whether the replica has joined, and so may write to its disk and take part in the
    /// protocol.
    pub fn is_running(&self) -> bool {
        self.running
    }

    /// Records what a message shows about its sender's founding and process, and sends an
    /// announcement if one is needed.
    pub fn observe(&mut self, cx: &mut Context, from: ReplicaId, message: &Message) {
        let was_foreign = self.is_foreign(cx, from);
        // A peer at a level that this process does not offer must not count towards joining a
        // founding or starting to run, because either step writes to the disk.
        let is_newer = message.levels.in_force > cx.offered
            && message.founding.is_some_and(|it| !self.excludes(it));
        let peer = &mut self.peers[from.index()];
        if let Body::Announce(announcement) = message.body {
            if announcement.echo == Some(cx.boot) {
                peer.add_verified(message.boot);
            }
            if peer.boot.replace(message.boot) != Some(message.boot) {
                self.announce_at = cx.now;
            }
        }
        // Another cluster may be sending to this address, and this may be one of its disks. Its
        // processes must neither end the wait, nor hide what the real peers say.
        let is_verified = peer.is_verified(message.boot);
        let has_better =
            peer.is_claim_verified && peer.claim.is_some_and(|(_, at)| is_recent(cx, at));
        if is_verified || !has_better {
            peer.is_claim_verified = is_verified;
            peer.in_force = message.levels.in_force;
            if let Some(founding) = message.founding.filter(|_| !is_newer) {
                peer.claim = Some((Claim::Member(founding), cx.now));
                if is_verified && self.membership.founding() == Some(founding) {
                    peer.matched_at = Some(cx.now);
                }
            }
            if let Body::Announce(announcement) = message.body {
                peer.claim = (!is_newer).then_some((announcement.claim, cx.now));
                peer.offered = message.levels.offered;
                peer.is_fresh = announcement.echo == Some(cx.boot);
            }
        }
        // Believe a claim of a higher level only from a process that has echoed this replica's boot
        // ID. Otherwise a copy of the cluster on which an upgrade is being rehearsed could stop a
        // real replica whose address it had been given by mistake.
        if peer.is_verified(message.boot) {
            peer.newer = is_newer.then_some((message.levels.in_force, cx.now));
        }
        if self.running {
            self.answer(cx, from, message);
        }
        if let (Some(ours), Some(theirs)) = (cx.founding, message.founding)
            && !was_foreign
            && self.is_foreign(cx, from)
        {
            cx.event(Event::ForeignPeer {
                peer: from,
                theirs,
                ours,
            });
        }
    }

    /// Whether the process with this `boot` ID has shown that it receives what this replica sends
    /// to `peer`.
    pub fn is_verified(&self, peer: ReplicaId, boot: BootId) -> bool {
        self.peers[peer.index()].is_verified(boot)
    }

    /// Sends an announcement if the sender of a message has asked for one, or has yet to be
    /// verified.
    fn answer(&mut self, cx: &mut Context, from: ReplicaId, message: &Message) {
        let Some(ours) = cx.founding else { return };
        let peer = &mut self.peers[from.index()];
        let is_asked = matches!(
            message.body,
            Body::Announce(Announcement {
                wants_reply: true,
                ..
            })
        );
        let wants_reply =
            !peer.is_verified(message.boot) && (is_asked || cx.now >= peer.next_challenge_at);
        if wants_reply {
            peer.next_challenge_at = cx.now + cx.tuning.heartbeat;
        }
        if is_asked || wants_reply {
            let echo = Some(message.boot);
            cx.send(
                from,
                Body::Announce(Announcement {
                    claim: Claim::Member(ours),
                    echo,
                    wants_reply,
                }),
            );
        }
    }

    /// Announces this replica to its peers, and decides whether it joins a founding, starts to run
    /// or stops. `recorded` is the membership in the flushed superblock. `empty` says whether the
    /// replica must rebuild because its disk was blank or lost its superblock.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        recorded: Membership,
        empty: bool,
    ) -> Option<Decision> {
        if let Some((expected, ours)) = self.expected.zip(self.membership.founding())
            && !expected.admits(ours)
        {
            return Some(Decision::Stop(StopReason::Unexpected { ours, expected }));
        }
        // A replica that has served a ledger founds no other, however its disk was formatted.
        let empty = empty
            || self
                .expected
                .is_some_and(|it| self.membership != Membership::Proposed(it));
        let claim = match recorded {
            Membership::Member(founding) => Claim::Member(founding),
            _ if empty => Claim::Empty,
            Membership::Proposed(founding) => Claim::Proposed(founding),
            Membership::None => Claim::Formatted,
        };
        if self.announced.replace(claim) != Some(claim) || cx.now >= self.announce_at {
            self.announce_at = cx.now + cx.tuning.heartbeat;
            cx.peers()
                .iter()
                .for_each(|peer| self.announce_to(cx, peer, claim));
        }
        cx.due(self.announce_at);

        if self.membership.founding().is_none() {
            if let Some(proposal) = self.proposal(cx).filter(|_| !empty) {
                self.membership = Membership::Proposed(proposal);
            }
            // Check that this process still offers the level of the proposed founding. The replica
            // may have been restarted with an older release since it accepted the proposal.
            if let Membership::Proposed(proposal) = self.membership
                && proposal.ledger.founding_level() > cx.offered
            {
                return Some(Decision::Stop(StopReason::LevelNotOffered {
                    level: proposal.ledger.founding_level(),
                    offered: cx.offered,
                }));
            }
            if let Some((founding, empty)) = self.founding_to_join(cx) {
                self.membership = Membership::Member(founding);
                return Some(Decision::Join { founding, empty });
            }
        }
        self.running = recorded.founding().is_some() && self.may_run(cx);
        if self.running {
            None
        } else {
            self.reason_to_stop(cx).map(Decision::Stop)
        }
    }

    /// The peers whose latest message showed that their disks belong to another founding than this
    /// replica's.
    pub fn foreign_peers(&self, cx: &Context) -> ReplicaSet {
        cx.peers()
            .iter()
            .filter(|&peer| self.is_foreign(cx, peer))
            .collect()
    }

    /// A message for the operator that explains why no view can form, if the cause is that replicas
    /// are blank or hold different ledgers.
    ///
    /// The text must never suggest formatting. A disk that is not mounted looks empty, and
    /// formatting the last replica that holds the ledger would let a second ledger be founded.
    pub fn obstacle(&self, cx: &Context, empty: bool) -> Option<String> {
        let foreign: ReplicaSet = self
            .members(cx)
            .filter(|&(_, it)| self.excludes(it))
            .map(|it| it.0)
            .collect();
        if !foreign.is_empty() {
            return Some(format!(
                "replicas {foreign:?} have disks of another founding than this replica's, and ignore it; check which \
                 disks are mounted, and erase none of them"
            ));
        }
        if let Some((peer, level)) = self.newer_peers(cx).next() {
            return Some(format!(
                "replica {peer} is at level {level}, which this replica does not offer; run the same release of \
                 mendlog as that replica"
            ));
        }
        let is_member = self.membership.founding().is_some();
        let too_old = self.too_old(cx);
        if !is_member && !too_old.is_empty() {
            return Some(format!(
                "replicas {too_old:?} are below level {oldest}, and this mendlog serves no lower level; run their \
                 release here until `mendlog level raise {oldest}` has been run",
                oldest = Level::OLDEST_SERVED
            ));
        }
        let members: ReplicaSet = self
            .members(cx)
            .map(|(peer, _)| peer)
            .chain(is_member.then_some(cx.me))
            .collect();
        let reachable: ReplicaSet = self
            .claims(cx)
            .map(|(peer, _)| peer)
            .chain([cx.me])
            .collect();
        let blank = reachable.minus(members);
        let absent = cx.members.voters().minus(reachable);
        if blank.is_empty() {
            return None;
        }
        if !members.is_empty() && self.is_among_founders(cx) {
            return Some(format!(
                "the cluster is being founded, and replicas {blank:?} have yet to join it"
            ));
        }
        if !members.is_empty() {
            let advice = if absent.is_empty() {
                ""
            } else {
                "start or reconnect the others, or "
            };
            return Some(format!(
                "replicas {members:?} hold a ledger, and must be left as they are; replicas {blank:?} are empty or \
                 newly formatted, and too few others count for them to rebuild; {advice}give them their own disks back"
            ));
        }
        if let Some(expected) = self.expected {
            return Some(format!(
                "no replica in touch holds a ledger, but this one's founding file names founding {expected}; check \
                 --data, mount the disks and start the others; if the disks are lost, `mendlog restore` brings it back \
                 from the archive; only if that ledger is given up for good, delete every replica's founding file"
            ));
        }
        let empty: ReplicaSet = self
            .claiming(cx, Claim::Empty)
            .iter()
            .chain(empty.then_some(cx.me))
            .collect();
        if !absent.is_empty() {
            Some(format!(
                "only replicas {reachable:?} are in touch, and none holds a ledger; start or reconnect the others, as \
                 it takes all of them to found a cluster"
            ))
        } else if !empty.is_empty() {
            Some(format!(
                "no replica holds a ledger, and replicas {empty:?} were started on empty directories, which never \
                 found one; if this cluster has ever run, check --data and that its disks are mounted, or \
                 use `mendlog restore` if they are lost; if it is new, run `mendlog found`, as in \"Founding a cluster\" in docs/deploying.md"
            ))
        } else {
            None
        }
    }

    /// Returns the identity to propose or accept for a new cluster. Returns `None` until every peer
    /// has said, since this replica started, that it belongs to no founding. Those replies also
    /// prove that no cluster has run yet, so this replica cannot have acknowledged anything before
    /// it was formatted. The proposal is for the highest level that all the replicas offer.
    fn proposal(&self, cx: &Context) -> Option<Founding> {
        let is_unfounded = |&(peer, claim): &(ReplicaId, Claim)| {
            self.peers[peer.index()].is_fresh
                && matches!(claim, Claim::Formatted | Claim::Proposed(_))
        };
        if self.claims(cx).filter(is_unfounded).count() < cx.peers().len()
            || !self.too_old(cx).is_empty()
        {
            return None;
        }
        match (self.membership, self.peers[PROPOSER.index()].claim) {
            (Membership::None, _) if cx.me == PROPOSER => {
                let offers = cx.peers().iter().map(|it| self.peers[it.index()].offered);
                Some(Founding::draw(cx.boot, offers.fold(cx.offered, Level::min)))
            }
            (_, Some((Claim::Proposed(founding), _))) => Some(founding),
            _ => None,
        }
    }

    /// The founding that this replica should join, if any, and whether it joins as an empty replica
    /// that must rebuild.
    fn founding_to_join(&self, cx: &Context) -> Option<(Founding, bool)> {
        if let Membership::Proposed(proposal) = self.membership
            && !self.excludes(proposal)
            && (self.claiming(cx, Claim::Proposed(proposal)) == cx.peers()
                || !self.claiming(cx, Claim::Member(proposal)).is_empty())
        {
            return Some((proposal, false));
        }
        // Join only a founding that has at least `witnesses` members, enough to intersect every
        // majority. Fewer members could be disks mounted by mistake, and would be too few to
        // rebuild this replica from. Two foundings cannot both have this many.
        let (founding, peers) = self.founding_with(cx, cx.quorums.witnesses())?;
        // Count only processes that hear this one. A delayed message may be from a founding that a
        // recovery has since replaced, and a replica that joined that would have to be wiped again.
        let verified = peers
            .iter()
            .filter(|peer| self.peers[peer.index()].is_claim_verified);
        let witnesses = verified.collect::<ReplicaSet>().minus(self.too_old(cx));
        let may_join = cx.members.is_witness_set(witnesses) && !self.excludes(founding);
        may_join.then_some((founding, true))
    }

    /// The peers in reach whose ledger is below the oldest level that this build serves, or would be
    /// founded below it.
    fn too_old(&self, cx: &Context) -> ReplicaSet {
        let is_too_old = |&(peer, claim): &(ReplicaId, Claim)| {
            let peer = &self.peers[peer.index()];
            let level = match claim {
                Claim::Member(_) => peer.in_force,
                Claim::Proposed(founding) => founding.ledger.founding_level(),
                Claim::Empty | Claim::Formatted => peer.offered,
            };
            level < Level::OLDEST_SERVED
        };
        self.claims(cx).filter(is_too_old).map(|it| it.0).collect()
    }

    /// Whether this replica and the peers that have shown the same founding are a witness set.
    pub fn is_confirmed(&self, cx: &Context) -> bool {
        let matched = cx
            .peers()
            .iter()
            .filter(|peer| self.peers[peer.index()].matched_at.is_some())
            .count();
        matched + 1 >= cx.quorums.witnesses()
    }

    /// Whether a member may start to run. It first waits to hear from peers of its own founding. If
    /// no peer of another founding or of a higher level is heard, the wait ends after the joining timeout.
    fn may_run(&self, cx: &mut Context) -> bool {
        self.is_confirmed(cx)
            || self.foreign_peers(cx).is_empty()
                && self.newer_peers(cx).next().is_none()
                && cx.due(cx.started + cx.tuning.joining_timeout())
    }

    /// The peers that were recently heard at a level that this process does not offer, each with
    /// its level.
    fn newer_peers(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, Level)> {
        cx.peers().iter().filter_map(move |peer| {
            let (level, at) = self.peers[peer.index()].newer?;
            is_recent(cx, at).then_some((peer, level))
        })
    }

    /// Returns a reason to stop once a majority has belonged to another founding for long enough,
    /// or once too many peers are at a level that this process does not offer. One such peer is not
    /// enough, because its disk may come from a copy of the cluster that was upgraded separately.
    pub fn reason_to_stop(&mut self, cx: &mut Context) -> Option<StopReason> {
        if let Some((_, level)) = self.newer_peers(cx).nth(cx.quorums.witnesses() - 1) {
            return Some(StopReason::LevelNotOffered {
                level,
                offered: cx.offered,
            });
        }
        let majority = self
            .founding_with(cx, cx.quorums.majority())
            .filter(|&(it, _)| self.excludes(it));
        self.foreign_majority_since =
            majority.map(|_| self.foreign_majority_since.unwrap_or(cx.now));
        let ((theirs, peers), since) = majority.zip(self.foreign_majority_since)?;
        let logged = Founding {
            ledger: self.logged.ledger(),
            incarnation: 0,
        };
        let expected = self.expected.filter(|it| !it.admits(theirs));
        let ours = self.membership.founding().or(expected).unwrap_or(logged);
        cx.due(since + cx.tuning.foreign_majority_timeout())
            .then_some(StopReason::Foreign {
                ours,
                theirs,
                peers,
            })
    }

    /// Whether this replica's disk holds data of a founding other than `founding`.
    fn excludes(&self, founding: Founding) -> bool {
        match self.membership {
            Membership::Member(ours) => ours != founding,
            _ => {
                self.logged.excludes(founding)
                    || self.expected.is_some_and(|it| !it.admits(founding))
            }
        }
    }

    fn is_foreign(&self, cx: &Context, peer: ReplicaId) -> bool {
        matches!(self.claim_of(cx, peer), Some((Claim::Member(founding), _)) if self.excludes(founding))
    }

    /// A peer's latest claim about its founding, and when the claim arrived. If two processes use
    /// the same replica number, the claim of the process in this replica's founding takes
    /// precedence.
    fn claim_of(&self, cx: &Context, peer: ReplicaId) -> Option<(Claim, Instant)> {
        let Peer {
            claim, matched_at, ..
        } = self.peers[peer.index()];
        match (claim?, self.membership.founding().zip(matched_at)) {
            ((_, at), Some((ours, matched_at))) if at - matched_at < cx.tuning.peer_timeout() => {
                Some((Claim::Member(ours), matched_at))
            }
            (latest, _) => Some(latest),
        }
    }

    /// The claims of the peers that have been heard recently.
    fn claims(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, Claim)> {
        cx.peers().iter().filter_map(move |peer| {
            let (claim, at) = self.claim_of(cx, peer)?;
            is_recent(cx, at).then_some((peer, claim))
        })
    }

    fn claiming(&self, cx: &Context, claim: Claim) -> ReplicaSet {
        self.claims(cx)
            .filter(|&(_, theirs)| theirs == claim)
            .map(|(peer, _)| peer)
            .collect()
    }

    fn members(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, Founding)> {
        self.claims(cx).filter_map(|(peer, claim)| match claim {
            Claim::Member(founding) => Some((peer, founding)),
            _ => None,
        })
    }

    /// A founding of which at least `least` peers are members, and those peers.
    fn founding_with(&self, cx: &Context, least: usize) -> Option<(Founding, ReplicaSet)> {
        let with_peers = |(_, founding)| (founding, self.claiming(cx, Claim::Member(founding)));
        self.members(cx)
            .map(with_peers)
            .find(|(_, peers)| peers.len() >= least)
    }

    fn announce_to(&self, cx: &mut Context, peer: ReplicaId, claim: Claim) {
        let echo = self.peers[peer.index()].boot;
        cx.send(
            peer,
            Body::Announce(Announcement {
                claim,
                echo,
                wants_reply: true,
            }),
        );
    }
}
