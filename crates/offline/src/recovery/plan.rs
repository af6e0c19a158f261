//! Chooses the log to keep, and works out what is proven about it. Planning does no I/O, so the
//! same surveys give the same plan on every machine.
//!
//! The plan chooses as a view change does: it takes the complete log that ranks highest by view and
//! then by length. There are three differences from a view change. A log is considered even if no
//! superblock mentions it. A damaged log is kept up to the damage. And if too few disks survive to
//! prove that the choice loses nothing, the plan reports that fact instead of refusing.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet, View};
use mendlog_datadir::{Cluster, Founding};
use mendlog_ledger::IncarnationFlags;
use mendlog_store::{Block, LogBlock};
use mendlog_vsr::Quorums;

use super::chain::{BlockTree, tip};
use super::entry;
use super::survey::{DamagedBlock, Evidence, Link, Survey};
use super::{DiskReport, Dropped, RecoveryError, Report, SuperblockStatus, Verdict};

/// What to do with some disks so that their cluster can form a view again.
#[derive(Clone, Debug)]
pub struct Plan {
    report: Report,
    token: Token,
    pub(super) steps: BTreeMap<ReplicaId, Step>,
    /// The hashes of the kept log, by length in blocks, as far back as the surveys show.
    pub(super) prefixes: BTreeMap<u64, Hash>,
    /// The disks whose commit points are too far back for the surveys to place in the kept log.
    pub(super) unplaced: ReplicaSet,
    /// The block with the `Restored` entry, if one is to follow the kept log.
    pub(super) entry: Option<LogBlock>,
}

/// A hash that identifies a plan and the state of the disks that it was made from. The operator
/// passes the token back to confirm the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token(u64);

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a plan does to one disk.
#[derive(Clone, Debug)]
pub(super) struct Step {
    /// The disk's state when it was surveyed. The step is applied only if the disk is still in this
    /// state.
    pub evidence: Evidence,
    /// Where the disk's log will end: the longest prefix of the kept log that the disk is known to
    /// have reached.
    pub head: Head,
    /// The intact blocks that the plan drops. These and the `damaged` blocks are copied to a backup
    /// file, since the recovered cluster will overwrite them.
    pub intact: Vec<Link>,
    pub damaged: Vec<DamagedBlock>,
    /// The disk's [hidden](Evidence::hidden) blocks that the plan drops. They are copied too.
    pub hidden: Vec<Link>,
    /// How many of the `intact` and `hidden` blocks may be in the kept log all the same.
    unsure_blocks: u64,
    /// The index of the first log block for which the backup file has a place.
    pub first_copy: u64,
}

/// A log that the plan could keep. It is known to be a prefix of the log of `view`, and to include
/// the log that `view` started from.
#[derive(Clone, Copy)]
struct Candidate {
    view: View,
    head: Head,
}

impl Candidate {
    fn rank(&self) -> (View, u64) {
        (self.view, self.head.blocks)
    }
}

type Disks<'a> = BTreeMap<ReplicaId, &'a Evidence>;

impl Plan {
    /// Plans the recovery of the cluster that these disks belong to. Their order does not matter.
    pub fn new(surveys: &[Survey]) -> Result<Self, RecoveryError> {
        Self::with_unchecked(surveys, ReplicaSet::NONE)
    }

    /// Like [`new`](Self::new), if the operator accepts that the logs of the `unchecked` disks cannot
    /// be compared with the kept log. Those disks are not witnesses.
    pub fn with_unchecked(
        surveys: &[Survey],
        unchecked: ReplicaSet,
    ) -> Result<Self, RecoveryError> {
        let (cluster, disks) = select_evidence(surveys)?;
        let quorums = Quorums::of(cluster.replicas);
        let newest = find_newest(&disks)?;
        let ledger = newest.metadata.ledger;
        // Treat a disk of another founding (ledger or incarnation) as blank. Such a disk holds no
        // entries, since `find_newest` would have returned an error if it did.
        let mut ours = disks.clone();
        ours.retain(|_, disk| {
            disk.metadata
                .founding()
                .is_none_or(|founding| belongs_to(newest, founding))
        });
        let evidence: Vec<&Evidence> = ours.values().copied().collect();

        let committed = evidence
            .iter()
            .map(|disk| disk.metadata.commit())
            .fold(Head::GENESIS, Head::max);
        let tree = BlockTree::new(ledger, committed, &evidence);
        let candidates = candidates(&evidence, &tree);
        // A full disk may know of a commit beyond its own log. No other branch may outrank that.
        let complete = tree.extensions(committed);
        let vouched = evidence.iter().map(|disk| disk.metadata.vouched_commit);
        let base = vouched
            .filter(|&it| complete.contains(&tip(it)))
            .fold(committed, Head::max);
        let best = best_extension(&tree, &candidates, base, base.blocks).unwrap_or(Candidate {
            view: View(0),
            head: base,
        });

        // As in a view change, a later view does not drop what a witness set holds beyond it, or what
        // any disk does if too few have that view, since it may be a copy's (rule 17). Those disks
        // are witnesses only if it is all kept. But a few disks' tail may itself be a copy's, unless
        // it is from the view that wrote the end of the best log. Nor may it bring back a raise.
        let holds_more = |disk: &Evidence, than: Head| {
            disk.metadata.commit().blocks >= best.head.blocks
                && disk.metadata.state.head.blocks > than.blocks
        };
        let holders = evidence.iter().filter(|disk| holds_more(disk, best.head));
        let log_view = |disk: &Evidence| disk.metadata.state.critical.hard_state.log_view;
        let in_view = evidence.iter().filter(|disk| log_view(disk) >= best.view);
        let many_hold_more = holders.count() >= quorums.witnesses();
        let few_have_view =
            in_view.count() < quorums.witnesses() && !may_drop_raise(&evidence, best);
        let last_view = entry::last_view(&evidence, best.head);
        let raised = tree.raised_after(best.head.blocks);
        let is_tail = |head| {
            let few_have_view = few_have_view && !raised.contains(&tip(head));
            let views = last_view.zip(tree.view_of(head));
            many_hold_more || few_have_view && views.is_none_or(|it| it.0 == it.1)
        };
        let mut tails = candidates.clone();
        tails.retain(|it| is_tail(it.head));
        let mut kept = best_extension(&tree, &tails, best.head, best.head.blocks + 1)
            .map_or(best.head, |longer| longer.head);

        // Nothing proves a log that lacks what a full disk has recorded as committed.
        let lacks_vouched = evidence
            .iter()
            .map(|disk| disk.metadata.vouched_commit)
            .any(|it| it.blocks > committed.blocks && !is_prefix(&tree.prefixes(kept), it));
        let witnesses: ReplicaSet = ours
            .iter()
            .filter(|_| !lacks_vouched)
            // Nor one that drops a better log only because its last hash is destroyed.
            .filter(|_| tree.nameless.is_none_or(|it| it <= best.rank()))
            .filter(|(_, disk)| is_covered(disk, best, committed))
            .filter(|(_, disk)| !(is_tail(disk.metadata.state.head) && holds_more(disk, kept)))
            .map(|(&id, _)| id)
            .filter(|&id| !unchecked.contains(id))
            .collect();
        let verdict = match witnesses.len().checked_sub(quorums.witnesses()) {
            Some(old_disks_tolerated) => Verdict::Proven {
                old_disks_tolerated,
            },
            None => Verdict::NotProven,
        };
        // If too few disks survive to prove that the best log holds every acknowledged entry, then
        // a longer log that extends it may have been acknowledged too. So extend it as far as the
        // disks allow.
        while verdict == Verdict::NotProven
            && let Some(longer) = best_extension(&tree, &candidates, kept, kept.blocks + 1)
        {
            kept = longer.head;
        }

        let prefixes = tree.prefixes(kept);
        check_commits(&ours, &prefixes, committed)?;
        check_later_views(&ours, committed, quorums)?;
        let is_placed = |commit| commit == Head::GENESIS || is_prefix(&prefixes, commit);
        let unplaced = ours
            .iter()
            .filter(|(_, disk)| !is_placed(disk.metadata.commit()))
            .map(|(&replica, _)| replica)
            .collect();
        let steps: BTreeMap<_, _> = disks
            .iter()
            .map(|(&replica, disk)| {
                (
                    replica,
                    Step::new(disk, &evidence, &tree, &prefixes, committed),
                )
            })
            .collect();
        check_environments(surveys, &steps)?;
        let token = Token(
            Hash::of(&borsh::to_vec(&(cluster, &disks, unchecked)).expect("a Vec takes any write"))
                .short(),
        );
        // Choose a generation (recovery count) higher than that of any earlier recovery that left a
        // trace on any disk. Otherwise a disk from an earlier recovery, left out of this one, could
        // be mistaken for a member of the new cluster.
        let traces = |disk: &&Evidence| {
            Founding::generation_of(disk.highest_view()).max(disk.metadata.marked_generation)
        };
        let generation = evidence.iter().map(traces).max().unwrap_or(0) + 1;
        let previous = newest.metadata.founding();
        // In such views an earlier recovery may not have got as far as logging its entry.
        let refuses_old_cursors = verdict == Verdict::NotProven
            || evidence
                .iter()
                .any(|it| Founding::follows_loss(it.highest_view()));
        let mut founding = Founding::recovered(
            ledger,
            generation,
            token.0,
            previous.map_or(newest.metadata.is_marked_rehearsal, Founding::is_rehearsal),
        );
        if refuses_old_cursors {
            let last = entry::last_generation(&evidence, kept);
            let flags = flags(verdict, previous, committed, kept, last);
            founding = founding.with_flags(flags, kept);
        } else {
            founding.incarnation = IncarnationFlags::clear(founding.incarnation);
        }
        let report = Report {
            cluster: cluster.clone(),
            founding,
            previous,
            previous_generation: generation_of(newest),
            recovered_before: generation_of(newest) > 0,
            kept,
            holders: steps
                .iter()
                .filter(|(_, step)| step.head == kept)
                .map(|(&replica, _)| replica)
                .collect(),
            committed,
            witnesses,
            unchecked,
            refuses_old_cursors,
            leaves_closed: refuses_old_cursors
                && !entry::is_open(&evidence, kept, generation_of(newest)),
            witnesses_needed: quorums.witnesses(),
            verdict,
            disks: steps
                .iter()
                .map(|(&replica, step)| {
                    step.report(replica, ours.contains_key(&replica), &prefixes, committed)
                })
                .collect(),
            left_out: quorums.everyone().minus(disks.keys().copied().collect()),
            missing_blocks: missing_blocks(&evidence, &tree, committed),
            disks_needed: quorums.majority().saturating_sub(disks.len()),
        };
        Ok(Self {
            entry: refuses_old_cursors.then(|| entry::seal(&report)),
            report,
            token,
            steps,
            prefixes,
            unplaced,
        })
    }

    /// The plan's report, which the operator must read before confirming the plan.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// The plan's token. It changes if a disk is added, left out, started, or altered in any place
    /// that was surveyed.
    pub fn token(&self) -> Token {
        self.token
    }
}

/// What the incarnation number must say, if a `Restored` entry follows `kept`. The last kept block
/// is of generation `last`, if that is known.
fn flags(
    verdict: Verdict,
    previous: Option<Founding>,
    committed: Head,
    kept: Head,
    last: Option<u64>,
) -> IncarnationFlags {
    let unproven = match verdict {
        Verdict::NotProven => kept.position.0.saturating_sub(committed.position.0),
        Verdict::Proven { .. } => 0,
    };
    // If the previous recovery's entry came after the kept log, it is lost, and its doubts still hold.
    let next = kept.position + 1;
    let lost = IncarnationFlags::read(previous.map_or(0, |it| it.incarnation), next);
    let cut_off = previous.filter(|it| last.is_some_and(|last| last < it.generation()));
    let vouched =
        cut_off.and_then(|it| IncarnationFlags::vouched_for(it.incarnation, next.0..u64::MAX));
    let unproven = unproven.max(vouched.map_or(0, |it| kept.position - it));
    IncarnationFlags {
        unproven: lost.unproven.max(unproven.try_into().unwrap_or(u32::MAX)),
        is_unpublished: true,
    }
}

/// Checks that the surveys are of distinct replicas of one cluster, and picks the state of each
/// disk to plan from.
///
/// If an earlier plan was applied to a disk but no view has formed since, the disk's state from
/// before that plan is used. That lets the earlier plan be finished or replaced.
fn select_evidence(surveys: &[Survey]) -> Result<(&Cluster, Disks<'_>), RecoveryError> {
    let first = surveys.first().ok_or(RecoveryError::NoLedger)?;
    let has_run = |founding| {
        let mut disks = surveys.iter().map(|survey| &survey.current);
        disks.any(|disk| disk.metadata.founding() == founding && has_installed_view(disk))
    };
    let mut disks = Disks::new();
    for survey in surveys {
        if survey.cluster != first.cluster {
            let both = [first, survey].map(|survey| (survey.replica, survey.cluster.clone()));
            return Err(RecoveryError::OtherCluster(Box::new(both)));
        }
        let original = survey
            .original
            .as_ref()
            .filter(|_| !has_run(survey.current.metadata.founding()));
        if disks
            .insert(survey.replica, original.unwrap_or(&survey.current))
            .is_some()
        {
            return Err(RecoveryError::Duplicate(survey.replica));
        }
    }
    Ok((&first.cluster, disks))
}

/// Whether a disk has installed a view later than its incarnation's first, which shows that the
/// incarnation's replicas have actually run.
fn has_installed_view(disk: &Evidence) -> bool {
    disk.metadata
        .founding()
        .is_some_and(|it| disk.metadata.state.critical.hard_state.log_view > it.first_view())
}

/// How many recoveries a disk's log has been through, as far as the disk shows.
fn generation_of(disk: &Evidence) -> u64 {
    disk.metadata.founding().map_or(
        Founding::generation_of(disk.highest_view()),
        Founding::generation,
    )
}

/// Whether a disk could belong to `founding`. A disk without a superblock shows only its ledger ID
/// and its number of recoveries, so only those are compared.
fn belongs_to(disk: &Evidence, founding: Founding) -> bool {
    let shown = (disk.metadata.ledger, generation_of(disk));
    disk.metadata
        .founding()
        .map_or(shown == (founding.ledger, founding.generation()), |own| {
            own == founding
        })
}

/// The disk that best shows which founding is to be recovered: of the disks with entries, the one
/// that has been through the most recoveries. Fails if another disk with entries belongs to a
/// different founding.
fn find_newest<'a>(disks: &Disks<'a>) -> Result<&'a Evidence, RecoveryError> {
    let holders = || disks.iter().filter(|(_, disk)| disk.has_entries());
    let (&current, &newest) = holders()
        .max_by_key(|(_, disk)| (generation_of(disk), disk.metadata.founding().is_some()))
        .ok_or(RecoveryError::NoLedger)?;
    for (&replica, disk) in holders() {
        if disk.metadata.ledger != newest.metadata.ledger {
            return Err(RecoveryError::OtherFounding(replica, current));
        }
        if generation_of(disk).max(disk.metadata.marked_generation) < generation_of(newest) {
            return Err(RecoveryError::LeftOut {
                stale: replica,
                current,
            });
        }
        if disk
            .metadata
            .founding()
            .is_some_and(|founding| !belongs_to(newest, founding))
        {
            return Err(RecoveryError::OtherFounding(replica, current));
        }
    }
    Ok(newest)
}

/// The logs to choose from. Each superblock gives one candidate, and so does each intact or spliced
/// block that ends a batch. Such a block is ranked as if its view were a log view. That is valid because a
/// primary appends a block only after the whole log that its view started from.
fn candidates(disks: &[&Evidence], tree: &BlockTree) -> Vec<Candidate> {
    let recorded = disks.iter().map(|disk| &disk.metadata.state);
    let recorded = recorded.map(|state| Candidate {
        view: state.critical.hard_state.log_view,
        head: state.head,
    });
    let batch_ends = disks
        .iter()
        .flat_map(|disk| disk.links.iter().copied().chain(tree.spliced_on(disk)))
        .filter(|link| link.ends_batch);
    recorded
        .chain(batch_ends.map(|link| Candidate {
            view: link.view,
            head: link.head,
        }))
        .collect()
}

/// The highest-ranking complete log that extends `base` and is at least `least_blocks` long.
fn best_extension(
    tree: &BlockTree,
    candidates: &[Candidate],
    base: Head,
    least_blocks: u64,
) -> Option<Candidate> {
    let complete = tree.extensions(base);
    let eligible = candidates
        .iter()
        .filter(|it| it.head.blocks >= least_blocks && complete.contains(&tip(it.head)));
    eligible.max_by_key(|candidate| candidate.rank()).copied()
}

/// Whether a disk from before the `best` log's view has logged a raise that the disks of that view
/// know nothing of. The view may have told the operator that the raise was refused.
fn may_drop_raise(disks: &[&Evidence], best: Candidate) -> bool {
    let required = |is_in_view: bool| {
        let states = disks.iter().map(|disk| &disk.metadata.state.critical);
        let states = states.filter(|it| (it.hard_state.log_view >= best.view) == is_in_view);
        states.map(|it| it.levels.required).max()
    };
    required(true).is_some_and(|in_view| required(false) > Some(in_view))
}

/// Whether a disk is a *witness*: its superblock shows that the best log contains every committed
/// entry that the disk's replica acknowledged.
fn is_covered(disk: &Evidence, best: Candidate, committed: Head) -> bool {
    let state = &disk.metadata.state;
    let most_blocks = match disk.metadata.superblock_status() {
        SuperblockStatus::Intact => state.head.blocks,
        SuperblockStatus::HeadLost => state
            .critical
            .hard_state
            .max_acked_blocks
            .unwrap_or(u64::MAX),
        SuperblockStatus::Empty | SuperblockStatus::Unused | SuperblockStatus::Missing => {
            return false;
        }
    };
    most_blocks <= committed.blocks
        || (state.critical.hard_state.log_view, most_blocks) <= best.rank()
}

/// Fails if two disks' commit points are not on the same hash chain. A commit point that is too far
/// behind to appear in `prefixes` is checked later, by [`Plan::verify`].
fn check_commits(
    disks: &Disks,
    prefixes: &BTreeMap<u64, Hash>,
    committed: Head,
) -> Result<(), RecoveryError> {
    let commits = || {
        disks
            .iter()
            .map(|(&replica, disk)| (replica, disk.metadata.commit()))
    };
    let differs = |commit: &Head| {
        prefixes
            .get(&commit.blocks)
            .is_some_and(|&hash| hash != commit.hash)
    };
    let vouched = disks
        .iter()
        .map(|(&replica, disk)| (replica, disk.metadata.vouched_commit));
    match commits()
        .chain(vouched.filter(|(_, it)| it.blocks <= committed.blocks))
        .find(|(_, commit)| differs(commit))
        .zip(commits().find(|&(_, it)| it == committed))
    {
        Some(((replica, commit), (other, _))) => {
            Err(RecoveryError::Conflict(replica, other, commit.position))
        }
        None => Ok(()),
    }
}

/// Fails if disks have installed a later view than those with the furthest commit point, and yet lack
/// what those have committed. A view starts with every committed entry, so one side is from a copy
/// of the cluster, although no hash differs.
fn check_later_views(
    disks: &Disks,
    committed: Head,
    quorums: Quorums,
) -> Result<(), RecoveryError> {
    let hard_state = |disk: &Evidence| disk.metadata.state.critical.hard_state;
    let intact = disks
        .iter()
        .filter(|(_, disk)| disk.metadata.superblock_status() == SuperblockStatus::Intact);
    let (long, short): (Vec<_>, Vec<_>) =
        intact.partition(|(_, disk)| disk.metadata.state.head.blocks >= committed.blocks);
    let Some(&(&holder, _)) = long.iter().find(|it| it.1.metadata.commit() == committed) else {
        return Ok(());
    };
    let log_view = long.iter().map(|(_, disk)| hard_state(disk).log_view).max();
    let later: Vec<_> = short
        .iter()
        .filter(|(_, disk)| Some(hard_state(disk).log_view) > log_view)
        .collect();
    // A replica that crashed while it copied a view's log has a commit point from beyond its log
    // view, and a replica that was down may lie between the two. But a majority cannot.
    match later.first() {
        Some(&&(&other, _)) if later.len() >= quorums.majority() => {
            Err(RecoveryError::Conflict(other, holder, committed.position))
        }
        _ => Ok(()),
    }
}

/// Fails if the end of the kept log is only on disks that last ran in an environment which at least
/// as many disks deny as know. They may be from a copy of the cluster (rule 17).
fn check_environments(
    surveys: &[Survey],
    steps: &BTreeMap<ReplicaId, Step>,
) -> Result<(), RecoveryError> {
    let last = |survey: &Survey| survey.environments[survey.replica.index()];
    let is_doubted = |survey: &Survey| {
        let witnesses = surveys.iter().filter(|it| last(it).is_some());
        let (know, deny): (Vec<_>, Vec<_>) = witnesses.partition(|it| {
            [last(it), it.environments[survey.replica.index()]].contains(&last(survey))
        });
        last(survey).is_some() && deny.len() >= know.len()
    };
    let held = |survey: &Survey| steps[&survey.replica].head.blocks;
    let most = surveys.iter().map(held).max();
    let mut holders = surveys.iter().filter(|it| Some(held(it)) == most);
    let numbers: ReplicaSet = holders.clone().map(|it| it.replica).collect();
    if numbers.len() < surveys.len() && holders.all(is_doubted) {
        return Err(RecoveryError::OtherEnvironment(numbers));
    }
    Ok(())
}

/// The committed blocks that no disk appears to hold intact. Blocks that some disk has pruned are
/// not included, since the archive has them.
///
/// A block beyond its own disk's commit point may have been abandoned, so it counts only if a chain
/// of hashes leads to it from a committed block.
fn missing_blocks(disks: &[&Evidence], tree: &BlockTree, committed: Head) -> Vec<Range<u64>> {
    let lacking = disks.iter().flat_map(|disk| &disk.lacking);
    let known = lacking.map(|&(index, hash)| (index + 1, hash));
    let commits = disks.iter().map(|disk| tip(disk.metadata.commit()));
    let confirmed = tree.ancestors(known.chain(commits));
    let links = disks
        .iter()
        .flat_map(|disk| &disk.links)
        .filter(|link| confirmed.contains(&tip(link.head)));
    let mut held: Vec<Range<u64>> = links.map(|link| link.index()..link.head.blocks).collect();
    held.extend(disks.iter().flat_map(|disk| disk.held.iter().cloned()));
    held.push(committed.blocks..u64::MAX);
    held.sort_by_key(|blocks| blocks.start);
    let mut missing = Vec::new();
    let mut next = 0;
    for blocks in held {
        if blocks.start > next {
            missing.push(next..blocks.start);
        }
        next = next.max(blocks.end);
    }
    missing
}

fn is_prefix(prefixes: &BTreeMap<u64, Hash>, head: Head) -> bool {
    prefixes.get(&head.blocks) == Some(&head.hash)
}

/// Whether a block from beyond its own disk's commit point is in the kept log, if the surveys show it.
///
/// They have few hashes from before the furthest commit point, but they have views. One view's primary
/// builds one log, so a block is committed if a later block of its view is, and is not if its place
/// has gone to a block of another view.
fn is_kept(
    link: &Link,
    disks: &[&Evidence],
    prefixes: &BTreeMap<u64, Hash>,
    committed: Head,
) -> Option<bool> {
    if link.index() >= committed.blocks || prefixes.contains_key(&link.head.blocks) {
        return Some(is_prefix(prefixes, link.head));
    }
    let last_blocks = disks.iter().filter_map(|disk| {
        let end = disk.metadata.commit().blocks;
        Some((end.checked_sub(1)?..end, disk.openness.committed_in?))
    });
    let runs = disks.iter().flat_map(|disk| disk.views.iter().cloned());
    runs.chain(last_blocks).find_map(|(blocks, view)| {
        let is_other = match view.cmp(&link.view) {
            Ordering::Less => link.index() < blocks.end,
            Ordering::Equal => return (link.index() < blocks.end).then_some(true),
            Ordering::Greater => link.index() >= blocks.start,
        };
        is_other.then_some(false)
    })
}

impl Step {
    /// Plans the change to one of `disks`. A block counts as dropped unless it is known to be kept.
    fn new(
        disk: &Evidence,
        disks: &[&Evidence],
        tree: &BlockTree,
        prefixes: &BTreeMap<u64, Hash>,
        committed: Head,
    ) -> Self {
        let batch_ends = disk
            .links
            .iter()
            .copied()
            .chain(tree.spliced_on(disk))
            .filter(|link| link.ends_batch)
            .map(|link| link.head);
        let reached = batch_ends
            .chain([disk.metadata.state.head])
            .filter(|&head| is_prefix(prefixes, head));
        let head = reached.fold(disk.metadata.commit(), Head::max);
        let is_kept = |link: &Link| is_kept(link, disks, prefixes, committed);
        let mut intact = disk.links.clone();
        intact.retain(|link| is_kept(link) != Some(true));
        let mut hidden = disk.hidden.clone();
        hidden.retain(|link| is_kept(link) != Some(true));
        let dropped = intact.iter().chain(&hidden);
        let indexes = intact.iter().map(Link::index);
        // A damaged block that shares its place with a kept one need not be a copy of it.
        let is_displaced = |block: &DamagedBlock| {
            let mut links = disk.links.iter();
            links.any(|it| it.index() == block.index && is_prefix(prefixes, it.head))
        };
        let is_unexplained = |block: &&DamagedBlock| {
            block.index >= committed.blocks && (block.index >= head.blocks || is_displaced(block))
        };
        Self {
            evidence: disk.clone(),
            head,
            unsure_blocks: dropped.filter(|it| is_kept(it).is_none()).count() as u64,
            first_copy: indexes.fold(committed.blocks, u64::min),
            intact,
            hidden,
            damaged: disk
                .damaged
                .iter()
                .filter(is_unexplained)
                .cloned()
                .collect(),
        }
    }

    fn report(
        &self,
        replica: ReplicaId,
        is_ours: bool,
        prefixes: &BTreeMap<u64, Hash>,
        committed: Head,
    ) -> DiskReport {
        let Evidence {
            metadata, links, ..
        } = &self.evidence;
        let recorded = metadata.state.head;
        let intact = self.intact.iter().chain(&self.hidden);
        let first = intact.clone().map(|link| link.first).min();
        let last = intact.clone().map(|link| link.head.position).max();
        let ends = links
            .iter()
            .chain(&self.hidden)
            .map(|link| link.head)
            .chain([recorded, metadata.commit()]);
        // An interrupted run may have torn a place in the kept log. So what is there counts as
        // dropped only if its header names a block that the disk does not have intact.
        let names_another = |block: &DamagedBlock| {
            Block::claimed(&block.bytes).is_some_and(|header| {
                let mut known = links.iter().chain(&self.evidence.hidden);
                header.ledger == metadata.ledger && known.all(|it| it.head.hash != header.hash)
            })
        };
        let damaged =
            (self.damaged.iter()).filter(|it| it.index >= self.head.blocks || names_another(it));
        DiskReport {
            replica,
            superblock: if is_ours {
                metadata.superblock_status()
            } else {
                SuperblockStatus::Unused
            },
            log_view: metadata.state.critical.hard_state.log_view,
            last: ends.map(|head| head.position).max().unwrap_or_default(),
            committed: metadata.commit().position,
            first_copy: self.first_copy,
            dropped: Dropped {
                positions: first.zip(last).map(|(first, last)| first..=last),
                intact_blocks: intact.count() as u64,
                unsure_blocks: self.unsure_blocks,
                damaged_blocks: damaged.clone().count() as u64,
                unreadable_blocks: damaged.filter(|block| block.unreadable).count() as u64,
                recorded_end: (recorded.blocks > committed.blocks
                    && !is_prefix(prefixes, recorded))
                .then_some(recorded.position),
            },
        }
    }
}
