//! Decides whether a restored ledger may be opened. It stays closed while a store holds entries that
//! its log lacks and that nobody has given up.
//!
//! The host [prepares](StoreCheck::prepare) a check from the replica's status, [runs](StoreCheck::run)
//! it where it may block for minutes, and passes the result to [`decide`]. If that allows the `Open`, the
//! host [notes it in the stores](StoreCheck::note_opening) before it logs it.

use std::fmt::Write;
use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, BucketId, Outage, OutageCause};
use mendlog_base::Position;
use mendlog_checker::{CheckError, KeptLog, Loss, LossKind, Review, Sources, Token};
use mendlog_ledger::{Control, GaveUp, LoadingPhase, Operation, Restores, StoreName, StoreState};
use mendlog_state::Entry;
use mendlog_store::{Disk, Geometry};

use crate::{BucketHealth, BucketStatus, Founding, LackedStore, Status};

/// How the message begins with which an `Open` is refused.
pub const STAYS_CLOSED: &str = "the ledger stays closed";
/// How many of the entries after `Restored` [`undone_restrictions`] needs. A raise may come first.
pub const PLAN_ENTRIES: usize = 2;

/// No token can give up every store. If they came back, a plan would take the lack of a note in them for
/// proof that the restore can still be undone.
const NEEDS_A_STORE: &str =
    "One store must record the opening, so bring one back, or add a new one";

/// The most losses that a refusal lists. A gRPC error must fit in a header.
const MAX_LISTED: usize = 10;

/// Why the ledger stays closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The stores are still being compared with the log, which may take long.
    Comparing,
    /// Asking again may be enough.
    NotYet(String),
    /// The operator must act.
    Refused(String),
}

/// A comparison of one replica's stores with its log.
#[derive(Clone)]
pub struct StoreCheck {
    sources: Sources,
    known: Vec<BucketStatus>,
    log: KeptLog,
    founding: Founding,
}

/// What to do about an `Open`.
pub struct Verdict {
    /// What opening the ledger gives up.
    pub losses: Vec<Loss>,
    /// The controls to log before the `Open`, which record that, or why it is refused.
    pub ruling: Result<Vec<Control>, Refusal>,
}

impl StoreCheck {
    /// The check for the replica that has this status, disk and stores. It is `None` if there is no store.
    pub fn prepare(
        status: &Status,
        disk: Arc<dyn Disk>,
        stores: Vec<Arc<dyn Bucket>>,
        geometry: Geometry,
    ) -> Result<Option<Self>, Refusal> {
        if !status.founding.is_some_and(|it| it.is_rehearsal()) {
            expect_every_store(status)?;
        }
        let Some(founding) = status.founding.filter(|_| !stores.is_empty()) else {
            return Ok(None);
        };
        // Its payments would look archived, and no restore would keep them.
        if founding.is_rehearsal() {
            return Err(Refusal::Refused(format!(
                "{STAYS_CLOSED}, since it is a rehearsal with an archive; to make test payments, \
                 start it without --archive"
            )));
        }
        Ok(Some(Self {
            known: known_stores(status)?,
            sources: Sources {
                ledger: founding.ledger,
                geometry,
                disks: Vec::new(),
                stores,
                gone: Vec::new(),
                compares_old_history: false,
            },
            log: KeptLog {
                head: status.durable_commit,
                blocks: Vec::new(),
                disks: vec![disk],
            },
            founding,
        }))
    }

    /// Reviews the stores. One that does not answer, or is not mounted, is passed to `on_outage` and
    /// listed as gone, so that the operator can give it up like any other loss.
    pub fn run(mut self, on_outage: impl Fn(&str, &Outage)) -> Result<Review, CheckError> {
        loop {
            match self.review() {
                Err(CheckError::Store { name, outage }) => {
                    on_outage(&name, &outage);
                    self.sources.stores.retain(|it| it.name() != name);
                    self.sources.gone.push(name);
                }
                result => return result,
            }
        }
    }

    /// Tells the stores that the ledger is about to be opened, so that a later plan knows it even if the `Open`
    /// never reaches them. It skips a store that `review` could not read, which the operator has given up.
    /// One store is enough, since a plan that cannot read them all assumes the worst. With none, the ledger
    /// stays closed.
    pub fn note_opening(&self, review: &Review) -> Result<(), Refusal> {
        let Founding {
            ledger,
            incarnation,
        } = self.founding;
        let mut result = Err(Refusal::Refused(format!("{STAYS_CLOSED}. {NEEDS_A_STORE}")));
        let stores = self.sources.stores.iter();
        for store in stores.filter(|it| !is_gone(review, it.name())) {
            let archive = Archive::new(store.clone(), ledger, incarnation, self.sources.geometry);
            let Err(outage) = archive.note_opening() else {
                return Ok(());
            };
            result = Err(Refusal::NotYet(format!(
                "{STAYS_CLOSED}, since {} has not taken the note that it is being opened: {outage}",
                store.name()
            )));
        }
        result
    }

    fn review(&self) -> Result<Review, CheckError> {
        expect_ids(&self.sources, &self.known)?;
        let first_view = self.founding.first_view();
        let incarnation = self.founding.incarnation;
        let review = mendlog_checker::review(&self.sources, &self.log, incarnation, first_view)?;
        expect_ids(&self.sources, &self.known)?;
        Ok(review)
    }
}

/// Whether `review` could not read the store with this name.
fn is_gone(review: &Review, name: &str) -> bool {
    let mut losses = review.unrecorded.iter().chain(&review.recorded);
    losses.any(|it| it.kind == LossKind::Gone && it.source == name)
}

/// A plan's record that it gave up restrictions, among the entries that follow its `Restored` entry.
pub fn undone_restrictions(entries: &[Entry]) -> Option<GaveUp> {
    let first = entries.iter().take(PLAN_ENTRIES);
    first.filter_map(|it| it.result).find_map(|it| match it.0 {
        Operation::Control(Control::GaveUp(it)) if it.loss == GaveUp::RESTRICTIONS => Some(it),
        _ => None,
    })
}

/// Rules on an `Open` that carries the token `confirm`. `undone` is from [`undone_restrictions`].
pub fn decide(
    mut review: Review,
    status: &Status,
    restores: &Restores,
    undone: Option<GaveUp>,
    confirm: &str,
) -> Verdict {
    if let Some(LackedStore::OfSilentMembers(members)) = &status.lacked_store {
        let names = members
            .iter()
            .map(|it| format!("another store that member {it} had when it was last heard"));
        review.unrecorded.extend(names.map(|it| Loss::gone(&it)));
    }
    Verdict {
        ruling: rule(&review, status, restores, undone, confirm),
        losses: review.unrecorded,
    }
}

fn rule(
    review: &Review,
    status: &Status,
    restores: &Restores,
    undone: Option<GaveUp>,
    confirm: &str,
) -> Result<Vec<Control>, Refusal> {
    // No bank has seen the loaded transfers in its feed, so none would notice that some are lost.
    let is_load_cut = status.closed && status.loading.phase() == LoadingPhase::Interrupted;
    let token = match undone {
        None if review.unrecorded.is_empty() && is_load_cut => review.token(status.incarnation),
        None if review.unrecorded.is_empty() => return Ok(Vec::new()),
        Some(undone) if review.unrecorded.is_empty() => Token(undone.token),
        _ => {
            expect_no_fork(review, restores)?;
            review.token(status.incarnation)
        }
    };
    let is_confirmed = confirm.parse() == Ok(token);
    let mut stores = status.archive.iter().flat_map(|it| &it.buckets).peekable();
    let needs_a_store =
        status.closed && stores.peek().is_some() && stores.all(|it| is_gone(review, &it.name));
    if is_confirmed && !needs_a_store {
        return Ok(review.controls(status.incarnation, status.level));
    }
    let mut text = format!("{STAYS_CLOSED}, since opening it would give up:");
    if is_load_cut {
        _ = write!(
            text,
            "\n  the rest of a load, which was cut off after {} transfers; unless `mendlog reconcile` shows that \
             those are all, load a new cluster",
            status.loading.count()
        );
    }
    if let Some(GaveUp { first, last, .. }) = undone {
        _ = write!(
            text,
            "\n  the denials, freezes, settlements or other controls that the plan named, at positions {first} \
                 to {last}; first do again any that should stand"
        );
    }
    for loss in review.unrecorded.iter().take(MAX_LISTED) {
        _ = write!(text, "\n  {loss}");
    }
    if let more @ 1.. = review.unrecorded.len().saturating_sub(MAX_LISTED) {
        _ = write!(text, "\n  and {more} more, which this replica's log lists");
    }
    _ = match needs_a_store {
        true => write!(text, "\n{NEEDS_A_STORE}"),
        false => write!(
            text,
            "\nTo give that up, run `mendlog open --confirm {token}`"
        ),
    };
    Err(Refusal::Refused(text))
}

/// Fails if the cluster may have a store that this replica would not read.
fn expect_every_store(status: &Status) -> Result<(), Refusal> {
    let text = |why| format!("{STAYS_CLOSED}, since {why}");
    match &status.lacked_store {
        Some(LackedStore::Certain(why)) => Err(Refusal::Refused(text(why))),
        Some(LackedStore::Possible(why)) => Err(Refusal::NotYet(text(why))),
        Some(LackedStore::OfSilentMembers(_)) | None => Ok(()),
    }
}

/// Fails if a store has a fork of any earlier incarnation, and the ledger would accept a cursor from
/// it. No token can allow that, since only a plan's `Restored` entry makes a feed go back.
fn expect_no_fork(review: &Review, restores: &Restores) -> Result<(), Refusal> {
    let restored_at = restores.restored_at().unwrap_or_default();
    let parent = restores.incarnation_at(Position(restored_at.0.saturating_sub(1)));
    let accepted = review.forks.iter().filter(|it| it.is_accepted_by(restores));
    match accepted.map(|it| it.position).min() {
        Some(first) => Err(Refusal::Refused(format!(
            "{STAYS_CLOSED}, since a store has other entries than this log from position {first} \
             on, and feeds may have read them; stop this cluster, and restore again with every \
             store and --from-incarnation {parent}"
        ))),
        None => Ok(()),
    }
}

/// What the replica knows of its stores, once each has either shown the cluster's ID or failed.
fn known_stores(status: &Status) -> Result<Vec<BucketStatus>, Refusal> {
    let mut stores = Vec::from_iter(status.archive.iter().flat_map(|it| &it.buckets).cloned());
    let is_known =
        |it: &BucketStatus| it.id.is_some() || matches!(it.health, BucketHealth::Failing(_));
    if !stores.iter().all(is_known) {
        return Err(Refusal::Comparing);
    }
    // Its listings may lag, and hide entries from this check as they did from the plan.
    let is_uncompared = |it: &&BucketStatus| !it.is_compared && it.health == BucketHealth::Healthy;
    if let Some(store) = stores.iter().find(is_uncompared) {
        return Err(Refusal::NotYet(format!(
            "{STAYS_CLOSED}, since {} has not been compared with the log yet; check `mendlog status`, and try again",
            store.name
        )));
    }
    for store in &mut stores {
        let mut records = status.archive.iter().flat_map(|it| &it.recorded);
        let record = records.find(|it| it.name == StoreName::of(&store.name));
        if let Some(record) = record.filter(|it| it.state != StoreState::Dropped) {
            store.id = Some(BucketId(record.id));
        }
    }
    Ok(stores)
}

/// Fails unless each store shows the ID that the cluster has for it. An empty mount point lists
/// nothing, and so would agree with any log.
fn expect_ids(sources: &Sources, known: &[BucketStatus]) -> Result<(), CheckError> {
    for store in &sources.stores {
        let name = store.name().to_owned();
        let archive = Archive::new(store.clone(), sources.ledger, 0, sources.geometry);
        let result = match known.iter().find(|it| it.name == name).and_then(|it| it.id) {
            Some(id) => archive.expect_bucket(id),
            None => Err(Outage::new(
                OutageCause::Unshared,
                "it has not shown the cluster's ID for it",
            )),
        };
        result.map_err(|outage| CheckError::Store { name, outage })?;
    }
    Ok(())
}
