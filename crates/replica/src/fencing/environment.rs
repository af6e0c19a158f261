//! Finds a disk whose log was last written in another *environment* than its cluster's (rule 17).
//!
//! A copy of the cluster that only extends an idle cluster's log has the same bytes as the last
//! holder of entries that old disks have lost. But a copy nearly always runs with other addresses
//! or another CA. So each disk notes a digest of the environment in which it last followed a view,
//! and the same for each of its peers.
//!
//! A replica has *moved* if it was started in another environment than its disk's last. That is
//! ordinary, since addresses do change. It is *doubted* only if its peers know nothing of that last
//! one either. A doubted log never wins a view change. If it has entries that the others lack, no
//! view forms, since it may still be their last holder. See `docs/design/start-up.md`.

use std::io;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, Timestamp};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_datadir::note::{KnownEnvironments, Move, read_environments};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, EnvironmentClaim};
use mendlog_replica_api::note::Note;
use mendlog_store::{LedgerId, NoteKind};
use mendlog_vsr::BootId;

use crate::Lane;

#[derive(Clone, Copy)]
struct Heard {
    claim: EnvironmentClaim,
    boot: BootId,
    at: Instant,
}

/// What this replica knows of where it and its peers run, and have run.
pub(crate) struct Environments {
    /// The digest of this process's environment.
    current: u64,
    /// The contents of the note, which include this replica's own.
    known: KnownEnvironments,
    note: Note,
    /// This replica's own entry in the note, as far as that is known to be on the disk.
    last: Option<u64>,
    /// The last change of that entry, for the superblock.
    last_move: Option<Move>,
    /// Whether the note has this process's environment, or could not be written.
    is_noted: bool,
    peers: [Option<Heard>; ReplicaId::LIMIT as usize],
    sent_at: Option<Instant>,
}

impl Environments {
    /// Reads the note, if the disk holds a `ledger`. `wall` is the time by this machine's clock.
    pub fn open(
        cx: &Context,
        current: u64,
        ledger: LedgerId,
        last_move: Option<Move>,
        wall: Timestamp,
    ) -> Self {
        let (mut note, known) = if Note::are_kept(cx) && ledger != LedgerId::NONE {
            let (found, known) =
                read_environments(&cx.found_notes, (cx.member, ledger), cx.me, last_move);
            (Note::resume(NoteKind::Environment, found), known)
        } else {
            (Note::absent(NoteKind::Environment), Default::default())
        };
        let last = known[cx.me.index()];
        // An earlier release erases the superblock's record of a move, so make it again.
        let sequence = note.sequence();
        let last_move = last_move.or(last.map(|to| Move { sequence, to }));
        // A rebuilt disk cannot know how far its lost notes were numbered, and one of them may come back.
        if last != Some(current) {
            note.skip_to(wall.0);
        }
        Self {
            current,
            known,
            note,
            last,
            last_move: last_move.filter(|_| Note::are_kept(cx)),
            is_noted: last == Some(current) || !Note::are_kept(cx),
            peers: Default::default(),
            sent_at: None,
        }
    }

    /// Whether the log may change in a view. Until then, the disk could come to hold entries
    /// without saying where it got them.
    pub fn is_noted(&self) -> bool {
        self.is_noted
    }

    /// Whether each of these peers has said where it runs, and the note has that or could not be
    /// written.
    pub fn has_noted(&self, peers: ReplicaSet) -> bool {
        let is_known = |peer: ReplicaId| {
            self.peers[peer.index()].is_some_and(|Heard { claim, .. }| {
                claim.has_moved() || claim.last.is_none() || claim.last == self.known[peer.index()]
            })
        };
        peers.iter().all(is_known) && !self.note.is_pending()
    }

    /// The disk's last change of environment, once its note has been flushed.
    pub fn last_move(&self) -> Option<Move> {
        self.last_move
    }

    /// Brings the note up to date. Call it only once a view's log is known to continue this disk's,
    /// so that a disk of a copy keeps the evidence against it.
    pub fn poll(&mut self, cx: &mut Context) {
        if !Note::are_kept(cx) {
            return;
        }
        let mut known = self.known;
        for (heard, known) in self.peers.iter().zip(&mut known) {
            let settled = heard.filter(|it| !it.claim.has_moved());
            *known = settled.and_then(|it| it.claim.last).or(*known);
        }
        known[cx.me.index()] = Some(self.current);
        if std::mem::replace(&mut self.known, known) != known {
            self.note.change();
        }
        self.note.poll(cx, Lane::Read, &self.known);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        if result.is_ok() {
            let earlier = [self.last, self.last_move.map(|it| it.to)];
            if earlier.into_iter().any(|it| it != Some(self.current)) {
                self.last_move = Some(Move {
                    sequence: self.note.sequence(),
                    to: self.current,
                });
            }
            self.last = Some(self.current);
        }
        self.note.on_written(cx, result);
        if !std::mem::replace(&mut self.is_noted, true) {
            self.announce(cx, false);
        }
    }

    /// Tells the peers this replica's environment. While `is_steady`, no view change needs to know
    /// it, and it is sent less often.
    pub fn announce(&mut self, cx: &mut Context, is_steady: bool) {
        let is_due = |at| !is_steady || cx.now - at >= cx.tuning.note_period();
        if Note::are_kept(cx) && self.sent_at.is_none_or(is_due) {
            self.sent_at = Some(cx.now);
            cx.broadcast(cx.audience(), Body::Environment(Box::new(self.claim())));
        }
    }

    /// Records what a peer's process says of its environment.
    ///
    /// A peer that does not know this replica's environment is told it at once. If that peer has
    /// been rebuilt at new addresses, it would otherwise deny the old ones when this replica moves.
    pub fn on_claim(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        claim: EnvironmentClaim,
    ) {
        let at = cx.now;
        let earlier = self.peers[from.index()].replace(Heard { claim, boot, at });
        let is_settled = self.last == Some(self.current);
        if is_settled && opinion_of(&claim, cx.me, self.current) != Opinion::Knows {
            self.sent_at = None;
            // Two replicas that cannot note each other yet must not answer each other for ever.
            if earlier.is_none_or(|it| it.boot != boot || it.claim.last != claim.last) {
                cx.send(from, Body::Environment(Box::new(self.claim())));
            }
        }
    }

    /// Which of the processes in a view change are doubted. `voters` are those apart from this
    /// one. What one has yet to say is assumed to be the worst.
    pub fn doubted_voters(&self, cx: &Context, voters: &[(ReplicaId, BootId)]) -> Vec<BootId> {
        let has_said = |&(voter, boot): &(ReplicaId, BootId)| {
            self.peers[voter.index()].is_some_and(|it| it.boot == boot)
        };
        let silent = voters.iter().filter(|it| !has_said(it));
        let silent: ReplicaSet = silent.map(|it| it.0).collect();
        let voting: ReplicaSet = voters.iter().map(|it| it.0).collect();
        let doubted = self.doubted_beside(cx, voting, silent);
        let all = voters.iter().copied().chain([(cx.me, cx.boot)]);
        all.filter(|&(it, _)| silent.contains(it) || doubted.contains(it))
            .map(|(_, boot)| boot)
            .collect()
    }

    /// The replicas that have moved, from an environment which at least as many replicas deny as
    /// know. Those that are `voting` count however long ago they spoke, and the `silent` deny all.
    fn doubted_beside(&self, cx: &Context, voting: ReplicaSet, silent: ReplicaSet) -> ReplicaSet {
        let heard = cx.peers().minus(silent).iter().filter_map(|peer| {
            let heard = self.peers[peer.index()]?;
            (voting.contains(peer) || is_recent(cx, heard.at)).then_some((peer, heard.claim))
        });
        let claims: Vec<_> = heard.chain([(cx.me, self.claim())]).collect();
        let is_doubted = |replica: ReplicaId, last: u64| {
            let count = |opinion| {
                let opinions = claims.iter().map(|(_, it)| opinion_of(it, replica, last));
                opinions.filter(|it| *it == opinion).count()
            };
            count(Opinion::Denies) + silent.len() >= count(Opinion::Knows)
        };
        let moved = claims.iter().filter(|(_, claim)| claim.has_moved());
        moved
            .filter(|(replica, claim)| claim.last.is_some_and(|it| is_doubted(*replica, it)))
            .map(|it| it.0)
            .collect()
    }

    /// What the peers are told. They must not note an environment that this disk may never show,
    /// since they would then deny the one that it does.
    fn claim(&self) -> EnvironmentClaim {
        EnvironmentClaim {
            current: self.current,
            last: self.last,
            known: self.known,
        }
    }
}

/// What one replica says about the environment that another has moved from.
#[derive(Clone, Copy, PartialEq)]
enum Opinion {
    Knows,
    Denies,
    None,
}

/// Whether a `witness` knows the `last` environment of `replica`. Replicas may be given different
/// lists of addresses, so it is enough either to have seen that replica there, or to share it.
fn opinion_of(witness: &EnvironmentClaim, replica: ReplicaId, last: u64) -> Opinion {
    let seen = witness.known[replica.index()];
    if [seen, witness.last, Some(witness.current)].contains(&Some(last)) {
        Opinion::Knows
    } else if seen.is_some() || witness.last == Some(witness.current) {
        Opinion::Denies
    } else {
        Opinion::None
    }
}
