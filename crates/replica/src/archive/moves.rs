//! Numbers this member's moves in the stores, so that only one machine can stand for it.
//!
//! A cold start needs a majority that is at its latest [`Home`]s. Two majorities share a member, so
//! machines that the cluster has left, or a second site with the same plan, cannot serve. A disk may
//! move on only from a home whose token it has. See `docs/design/cold-start.md`.

mod appeal;
mod visit;

use std::io;

use mendlog_archive::{BucketId, Home, Place};
use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_datadir::note::HomesNote;
use mendlog_ledger::{StoreName, StoreState};
use mendlog_store::NoteKind;

use appeal::Appeal;
pub(super) use visit::Visited;
use visit::{Errand, Seen};

use super::target::Target;
use super::{ArchiveJob, JobResult, NewStores, ReplicaContext, draw};
use crate::config::{BUCKET_PROBE_PERIOD, MAX_BUCKET_RETRY_WAIT, ROLL_CALL_WAIT};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::message::{Body, BucketNews, Verdict, Whereabouts};
use crate::note::Note;
use crate::{ArchiveConfig, Lane};

/// A rival may need two probes and a visit to answer, which make as many calls as this many visits.
/// The waits for it grow by that much, so that a slow store does not hide it.
const VISITS_TO_ANSWER: u32 = 5;

/// Why this replica does not count toward a cold start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unsettled {
    /// It is recording a move, which ends by itself.
    Moving,
    /// This store says that it would have to move, and only the operator can say that it is no copy.
    Unconfirmed(StoreName),
    /// This store says that the member lives elsewhere, on a disk from which this one does not descend.
    Displaced(StoreName),
    /// It would have to move, and this store says that the cluster is serving without it.
    Copied(StoreName),
}

/// This member's homes, on its disk and in each bucket.
pub(super) struct Moves {
    place: Place,
    note: Note,
    noted: HomesNote,
    buckets: Vec<BucketState>,
    /// Whether the replica was in a view that is not cleared, at the last poll.
    is_starting: bool,
    /// Whether the last poll found that only this replica's claims remain to be made.
    is_claiming: bool,
    /// Whether the operator has confirmed the move, during the present start.
    is_accepted: bool,
    /// See [`ReplicaContext::displaced_by`].
    displaced_by: Option<StoreName>,
    /// The home for which this process has drawn a token.
    drawn: Option<Home>,
}

struct BucketState {
    name: StoreName,
    seen: Option<Seen>,
    /// Whether `seen` is from the last visit, and that was made for the present start.
    is_fresh: bool,
    /// It is `Some` while the replica serves, and the bucket has a later record than its own.
    appeal: Option<Appeal>,
    enquiry: Enquiry,
    /// When a rival that was cleared just before this replica's claim will have seen it.
    settles_at: Instant,
    is_visiting: bool,
    visit_began: Instant,
    has_failed: bool,
    visited_at: Option<Instant>,
}

/// How far this process has got in asking whether the cluster is serving elsewhere.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Enquiry {
    NotMade,
    Made {
        number: u64,
        until: Instant,
    },
    Unanswered,
    /// Nobody answered, and nobody vouched for the move. It is made again once somebody does.
    Unconfirmed,
    Answered,
}

/// Where a bucket's records leave this replica.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    AtHome,
    /// There is no record, and no sign of another machine. One is written once the cluster serves.
    Unnumbered,
    /// This is a plan's first start, and another site may have carried out the same plan.
    New,
    Moved,
    Displaced,
}

impl Moves {
    /// Reads the note. Returns `None` if the replica has no addresses to record.
    pub fn open(cx: &Context, config: &ArchiveConfig) -> Option<Self> {
        let addresses = config.addresses.clone()?;
        let owner = (cx.member, cx.store.ledger());
        let (note, noted) = Note::read(&cx.found_notes, owner, NoteKind::Homes);
        let names = config.buckets.iter().map(|it| StoreName::of(it.name()));
        Some(Self {
            place: Place {
                addresses,
                machine: config.machine,
            },
            note,
            noted: noted.unwrap_or_default(),
            buckets: names.map(BucketState::new).collect(),
            is_starting: false,
            is_claiming: false,
            is_accepted: false,
            displaced_by: None,
            drawn: None,
        })
    }

    /// A bucket's answer to a cold start, given what the comparison with the log has found.
    pub fn verdict(&self, now: Instant, nth: usize, compared: Verdict) -> Verdict {
        if !matches!(compared, Verdict::Agrees(_) | Verdict::Uncompared) {
            return compared;
        }
        let bucket = &self.buckets[nth];
        match self.standing(bucket) {
            Some(Standing::New | Standing::Moved | Standing::Displaced) => Verdict::Unrecorded,
            _ if bucket.is_fresh && now >= bucket.settles_at => compared,
            _ => Verdict::Asking,
        }
    }

    /// Why this replica does not count toward a cold start, whatever is waived.
    pub fn unsettled(&self, now: Instant) -> Option<Unsettled> {
        let mut buckets = self.buckets.iter();
        let objection = buckets.clone().find_map(|it| match self.standing(it)? {
            Standing::Displaced => Some(Unsettled::Displaced(it.name)),
            Standing::Moved if it.enquiry == Enquiry::Answered => Some(Unsettled::Copied(it.name)),
            Standing::AtHome | Standing::Unnumbered | Standing::New | Standing::Moved => None,
        });
        let unconfirmed = buckets.clone().find(|it| {
            it.enquiry == Enquiry::Unconfirmed && self.standing(it) == Some(Standing::Moved)
        });
        let objection = objection
            .or(self.displaced_by.map(Unsettled::Displaced))
            .or(unconfirmed.map(|it| Unsettled::Unconfirmed(it.name)));
        let is_moving = self.is_claiming || buckets.any(|it| now < it.settles_at);
        objection.or(is_moving.then_some(Unsettled::Moving))
    }

    /// Takes the operator's word that this replica has moved. Returns false if it has no move to make.
    pub fn accept(&mut self) -> bool {
        let mut buckets = self.buckets.iter();
        let is_moving = self.is_starting
            && buckets.clone().all(|it| it.enquiry != Enquiry::Answered)
            && buckets.any(|it| self.standing(it) == Some(Standing::Moved));
        self.is_accepted |= is_moving;
        is_moving
    }

    /// What to tell the peers in a cold start, since they may not reach the same stores.
    pub fn whereabouts(&self) -> Whereabouts {
        let homes =
            |it: &BucketState| Some((it.name.to_string(), it.seen.as_ref()?.voters.clone()));
        Whereabouts {
            place: Some(self.place.clone()),
            tokens: self.noted.homes.iter().map(|it| it.token).collect(),
            homes: self.buckets.iter().filter_map(homes).collect(),
        }
    }

    fn standing(&self, bucket: &BucketState) -> Option<Standing> {
        let seen = bucket.seen.as_ref()?;
        Some(match (&seen.home, seen.knows_addresses) {
            (Some(home), _) if home.place.matches(&self.place) => Standing::AtHome,
            (Some(home), _) if self.noted.homes.contains(home) => Standing::Moved,
            (Some(_), _) => Standing::Displaced,
            (None, Some(false)) => Standing::Moved,
            (None, None) if self.noted.incarnation != 0 => Standing::New,
            (None, _) => Standing::Unnumbered,
        })
    }

    /// Starts the visits that are due. `compared` gives each bucket's comparison with a start's log.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        targets: &[Target],
        compared: impl Fn(usize) -> Verdict,
    ) {
        let incarnation = cx.founding.map_or(0, |it| it.incarnation);
        if std::mem::replace(&mut self.noted.incarnation, incarnation) != incarnation {
            self.noted.homes.clear();
            self.noted.held.clear();
        }
        let is_starting = replica.uncleared_start.is_some();
        if !std::mem::replace(&mut self.is_starting, is_starting) && is_starting {
            self.is_accepted = false;
            for bucket in &mut self.buckets {
                bucket.is_fresh = false;
                bucket.visited_at = None;
                bucket.enquiry = Enquiry::NotMade;
                bucket.appeal = None;
            }
        }
        self.is_claiming = false;
        self.displaced_by = replica.displaced_by;
        if is_starting {
            self.poll_start(cx, replica, targets, compared);
        } else if replica.is_trusted {
            for (nth, target) in targets.iter().enumerate() {
                self.poll_running(cx, replica, nth, target);
            }
        }
        self.note.poll(cx, Lane::Read, &self.noted);
    }

    fn poll_start(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        targets: &[Target],
        compared: impl Fn(usize) -> Verdict,
    ) {
        // Silence does not show that the machines which this one has left will stay stopped.
        let is_confirmed = self.is_accepted || replica.are_peers_at_home;
        let is_waived = |name: StoreName| replica.waived.iter().any(|it| it == name.as_str());
        for bucket in &mut self.buckets {
            bucket.enquiry = match (bucket.enquiry, is_confirmed || is_waived(bucket.name)) {
                (Enquiry::Unanswered, false) => Enquiry::Unconfirmed,
                (Enquiry::Unconfirmed, true) => Enquiry::NotMade,
                (unchanged, _) => unchanged,
            };
        }
        // A claim displaces other machines, so none is made for a log that may yet prove to be old.
        let mut may_claim =
            !replica.is_halted && matches!(self.unsettled(cx.now), None | Some(Unsettled::Moving));
        // A peer may know a store by another URL, so only the log says which ones must have agreed.
        let has_agreed = |id| {
            replica.agreed_elsewhere.contains(&id)
                || (0..targets.len()).any(|nth| compared(nth) == Verdict::Agrees(id))
        };
        let stores = replica.stores();
        let mut required = stores
            .records()
            .iter()
            .filter(|it| it.state != StoreState::Dropped)
            .peekable();
        let have_all_agreed =
            required.peek().is_some() && required.all(|it| has_agreed(BucketId(it.id)));
        let mut unclaimed = Vec::new();
        for nth in 0..self.buckets.len() {
            let name = self.buckets[nth].name;
            if is_waived(name) {
                continue;
            }
            match (compared(nth), self.standing(&self.buckets[nth])) {
                (Verdict::Agrees(id), Some(Standing::New | Standing::Moved)) => {
                    unclaimed.push((id, nth))
                }
                (Verdict::Agrees(_), Some(_)) => {}
                (Verdict::Empty, _) if replica.new_stores != NewStores::Ignored => {
                    may_claim = false
                }
                (Verdict::Empty, _) if replica.stores().named(name.as_str()).is_none() => {}
                // Two sites that each claimed in one store would not see each other's claims.
                (Verdict::Failing | Verdict::Empty, _)
                    if have_all_agreed && replica.are_peers_at_home => {}
                _ => may_claim = false,
            }
        }
        if !may_claim {
            unclaimed.clear();
        }
        // Rivals take the buckets in the same order, so the loser of the first takes none.
        unclaimed.sort();
        let mut is_unopposed = true;
        for &(_, nth) in &unclaimed {
            is_unopposed &= self.enquire(cx, nth, &targets[nth]);
        }
        if let Some(&(_, nth)) = unclaimed.first() {
            if is_unopposed {
                self.claim(cx, nth, &targets[nth]);
            }
            let is_note_stuck = self.note.is_dirty() && !self.note.is_pending();
            self.is_claiming =
                !is_note_stuck && !unclaimed.iter().any(|it| self.buckets[it.1].has_failed);
        }
        for (nth, target) in targets.iter().enumerate() {
            if unclaimed.iter().all(|it| it.1 != nth) && self.buckets[nth].is_due(cx, false) {
                self.visit(cx, nth, target, Errand::Look);
            }
        }
    }

    /// Advances the enquiry that precedes a move. Returns whether nobody has objected.
    fn enquire(&mut self, cx: &mut Context, nth: usize, target: &Target) -> bool {
        let bucket = &self.buckets[nth];
        let errand = match bucket.enquiry {
            _ if self.standing(bucket) == Some(Standing::New) => return true,
            Enquiry::Unanswered => return true,
            Enquiry::NotMade => Errand::Enquire,
            Enquiry::Made { number, until } if cx.due(until) => Errand::Listen(number),
            Enquiry::Made { .. } | Enquiry::Unconfirmed | Enquiry::Answered => return false,
        };
        if bucket.is_due(cx, true) {
            self.visit(cx, nth, target, errand);
        }
        false
    }

    /// A cluster that is serving vouches for its member, which therefore claims without asking.
    fn poll_running(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        nth: usize,
        target: &Target,
    ) {
        let Some(id) = target.id() else { return };
        let is_serving = replica.primary.is_some();
        let is_appealing = self.appeal(cx, nth, id, is_serving);
        let bucket = &self.buckets[nth];
        let listed = target.listed_homes;
        let is_known =
            (bucket.seen.as_ref()).is_some_and(|it| it.id == id && it.number >= listed.latest);
        if is_serving && listed.has_open_enquiry && bucket.has_rested(cx, MAX_BUCKET_RETRY_WAIT) {
            self.visit(cx, nth, target, Errand::Answer);
        } else if !is_known || is_appealing {
            if bucket.has_rested(cx, MAX_BUCKET_RETRY_WAIT) {
                self.visit(cx, nth, target, Errand::Look);
            }
        } else if is_serving && target.is_admitted && !self.is_recorded(bucket) {
            // Another bucket may miss this claim, and must then let this disk follow the same home.
            if let Some(earlier) = bucket.seen.as_ref().and_then(|it| it.home.clone())
                && self.drawn.is_some()
            {
                self.remember(earlier);
            }
            self.claim(cx, nth, target);
        }
    }

    /// Asks the peers if the replica is overtaken. Returns whether they have yet to vouch for it.
    fn appeal(&mut self, cx: &mut Context, nth: usize, id: BucketId, is_serving: bool) -> bool {
        if !is_serving || !self.is_overtaken(&self.buckets[nth]) {
            self.buckets[nth].appeal = None;
            return false;
        }
        let appeal = self.buckets[nth]
            .appeal
            .get_or_insert_with(|| Appeal::new(cx));
        appeal.poll(cx, id);
        !appeal.is_won(cx)
    }

    /// Whether the bucket's latest record says all that this replica knows of its place.
    fn is_recorded(&self, bucket: &BucketState) -> bool {
        let home = bucket.seen.as_ref().and_then(|it| it.home.as_ref());
        home.is_some_and(|it| {
            it.place.matches(&self.place)
                && (it.place.machine.is_some() || self.place.machine.is_none())
        })
    }

    /// Creates the next record, once the disk has its token.
    fn claim(&mut self, cx: &mut Context, nth: usize, target: &Target) {
        let bucket = &self.buckets[nth];
        // The disk that displaced this one may descend from it, and so have all its tokens.
        let may_reuse = self.standing(bucket) != Some(Standing::Displaced);
        let last = self.noted.homes.last();
        let reused = last.filter(|it| may_reuse && it.place == self.place);
        let Some(home) = self.drawn.as_ref().or(reused).cloned() else {
            let home = Home {
                place: self.place.clone(),
                token: draw(cx, nth),
            };
            self.drawn = Some(home.clone());
            return self.remember(home);
        };
        let Some((id, latest)) = bucket.seen.as_ref().map(|it| (it.id, it.number)) else {
            return;
        };
        // A process may end between the claim and any later note of it.
        self.hold(id, latest.saturating_add(1));
        if self.note.is_flushed() && self.buckets[nth].is_due(cx, true) {
            self.visit(cx, nth, target, Errand::Claim(id, latest, home));
        }
    }

    fn hold(&mut self, id: BucketId, number: u64) {
        let record = (id, number, self.place.clone());
        if !self.noted.held.contains(&record) {
            self.noted.held.push(record);
            self.note.change();
        }
    }

    fn remember(&mut self, home: Home) {
        if !self.noted.homes.contains(&home) {
            self.noted.homes.push(home);
            self.note.change();
        }
    }

    fn visit(&mut self, cx: &mut Context, nth: usize, target: &Target, errand: Errand) {
        self.buckets[nth].is_visiting = true;
        self.buckets[nth].visit_began = cx.now;
        let archive = target.archive().clone();
        let addresses = self.place.addresses.clone();
        let is_for_start = self.is_starting;
        let seats = cx.members.voters().iter().filter(|_| is_for_start);
        let voters = Vec::from_iter(seats.filter_map(|it| Some(cx.roster.holder(it)?.0)));
        cx.run(Lane::Archive, "visit homes", move |_| {
            let seen = errand.run(&archive, &addresses, &voters);
            let result = JobResult::Visited(
                nth,
                Visited {
                    errand,
                    is_for_start,
                    seen,
                },
            );
            Finished::Archive(Payload::new(ArchiveJob(result)))
        });
    }

    /// Handles the result of a visit. Returns whether the replica must stop, because it has been
    /// serving and another machine has taken its place.
    pub fn on_visited(&mut self, cx: &Context, nth: usize, visited: Visited) -> bool {
        let bucket = &mut self.buckets[nth];
        bucket.is_visiting = false;
        bucket.visited_at = Some(cx.now);
        bucket.has_failed = visited.seen.is_err();
        bucket.is_fresh = !bucket.has_failed && visited.is_for_start;
        let Ok(seen) = visited.seen else { return false };
        let until = cx.now + ROLL_CALL_WAIT + (cx.now - bucket.visit_began) * VISITS_TO_ANSWER;
        match visited.errand {
            Errand::Enquire => {
                let number = seen.enquiry;
                bucket.enquiry = Enquiry::Made { number, until };
            }
            Errand::Listen(_) if seen.is_enquiry_answered => bucket.enquiry = Enquiry::Answered,
            Errand::Listen(_) => bucket.enquiry = Enquiry::Unanswered,
            Errand::Claim(..) if bucket.enquiry == Enquiry::Unanswered => {
                bucket.settles_at = until;
                bucket.enquiry = Enquiry::NotMade;
            }
            Errand::Look | Errand::Answer | Errand::Claim(..) => {}
        }
        let earlier = bucket.seen.replace(seen.clone());
        let earlier = earlier.filter(|it| it.id == seen.id).and_then(|it| it.home);
        let was_at_home = earlier.is_some_and(|it| it.place.matches(&self.place));
        if let Some(home) = seen.home.filter(|it| it.place.matches(&self.place)) {
            self.hold(seen.id, seen.number);
            self.remember(home);
        }
        let bucket = &self.buckets[nth];
        let has_lost = was_at_home || bucket.appeal.as_ref().is_some_and(|it| it.is_lost(cx));
        !self.is_starting && self.is_overtaken(bucket) && has_lost
    }

    /// Whether another disk has followed a record that this one held here. A bucket that has been put
    /// back from a backup shows an earlier record, which is no rival's.
    fn is_overtaken(&self, bucket: &BucketState) -> bool {
        let Some(seen) = &bucket.seen else {
            return false;
        };
        let here =
            (self.noted.held.iter()).filter(|it| it.0 == seen.id && it.2.matches(&self.place));
        self.standing(bucket) == Some(Standing::Displaced)
            && here.map(|it| it.1).max().is_some_and(|it| it < seen.number)
    }

    /// Handles what a peer says about its home in the bucket with this ID.
    pub fn on_news(&mut self, cx: &mut Context, from: ReplicaId, id: BucketId, is_at_home: bool) {
        let has_id = |it: &BucketState| it.seen.as_ref().is_some_and(|it| it.id == id);
        for bucket in self.buckets.iter_mut().filter(|it| has_id(it)) {
            match &mut bucket.appeal {
                Some(appeal) if is_at_home => appeal.at_home.insert(from),
                Some(appeal) => appeal.overtaken.insert(from),
                None => {}
            }
        }
        let mut own = self.buckets.iter().filter(|it| has_id(it)).peekable();
        if !is_at_home
            && own.peek().is_some()
            && own.all(|it| self.standing(it) == Some(Standing::AtHome))
        {
            cx.broadcast(
                ReplicaSet::NONE.with(from),
                Body::BucketNews(id, BucketNews::AtHome),
            );
        }
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }
}

impl BucketState {
    fn new(name: StoreName) -> Self {
        Self {
            name,
            seen: None,
            is_fresh: false,
            appeal: None,
            enquiry: Enquiry::NotMade,
            settles_at: Instant(0),
            is_visiting: false,
            visit_began: Instant(0),
            has_failed: false,
            visited_at: None,
        }
    }

    /// Whether a visit may begin. One that `is_urgent` waits only after a failure.
    fn is_due(&self, cx: &mut Context, is_urgent: bool) -> bool {
        match (self.has_failed, is_urgent) {
            (true, _) => self.has_rested(cx, MAX_BUCKET_RETRY_WAIT),
            (false, true) => !self.is_visiting,
            (false, false) => self.has_rested(cx, BUCKET_PROBE_PERIOD),
        }
    }

    fn has_rested(&self, cx: &mut Context, pause: std::time::Duration) -> bool {
        !self.is_visiting && self.visited_at.is_none_or(|at| cx.due(at + pause))
    }
}
