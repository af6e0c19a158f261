//! Finds out whether a restore has replaced this cluster.
//!
//! A restore writes a `superseded` object for every incarnation that the archive lists. But
//! `mendlog recover` starts an incarnation without the archive, so a cluster that was recovered
//! from the replaced disks has no such object. It is recognized by its *lineage*: the incarnation
//! of the last `Restored` entry in its log, or 0. Every restore logs such an entry, so a cluster
//! whose lineage is superseded does not descend from the newest restore. A recovery that may have
//! given up entries logs such an entry too, and so does a restore without the archive. Those do not
//! count, since they have told no other cluster to stop. Their incarnation numbers show which they are.

use mendlog_archive::{Archive, Incarnation, Outage, Roster};

use super::ReplicaContext;
use crate::Founding;

/// Works out this replica's lineage from its log.
#[derive(Clone, Default)]
pub(super) struct Lineage {
    known: Option<u64>,
    /// The length of a log that has every `Restored` entry. An earlier state could show a lineage
    /// that has since been rightly superseded.
    whole_at: Option<u64>,
    /// A later ancestor than the lineage, whose own entry was cut off by a restore to a point.
    pub unlogged_ancestor: Option<u64>,
    /// The incarnations after the lineage, newest first. Their numbers say they replaced no cluster.
    pub passed_over: Vec<u64>,
}

impl Lineage {
    /// Learns the lineage, if enough of the log has been applied.
    pub fn observe(&mut self, founding: Founding, replica: ReplicaContext) {
        if self.known.is_some() {
            return;
        }
        if replica.has_whole_log {
            let head = replica.log.head().blocks;
            self.whole_at = Some(self.whole_at.map_or(head, |it| it.min(head)));
        }
        let state_machine = replica.checkpoints.state_machine();
        let logged = state_machine.map_or(0, |it| it.stats().incarnation);
        let [last, previous] = state_machine.map_or([0; 2], |it| it.stats().last_restores);
        let applied = replica.applied.filter(|_| state_machine.is_some());
        let is_whole = applied
            .zip(self.whole_at)
            .is_some_and(|(it, end)| it.blocks >= end);
        if last == founding.incarnation && replica.follows_lossy_recovery {
            self.known = Some(previous);
        } else if logged == founding.incarnation || is_whole {
            self.known = Some(last);
            self.unlogged_ancestor = state_machine.and_then(|it| it.stats().unlogged_ancestor);
            self.passed_over = state_machine.map_or(Vec::new(), |it| it.stats().passed_over);
        }
    }

    /// The lineage, once it is known.
    pub fn get(&self) -> Option<u64> {
        self.known
    }
}

/// What a bucket says about this cluster's right to go on.
pub(super) enum Succession {
    /// Nothing says that the cluster has been replaced.
    Current,
    /// The incarnation with this number has replaced the cluster.
    Superseded(u64),
    /// The ledger has been restored, and only the lineage can show whether this cluster descends
    /// from that restore. Until then it must not add its incarnation to the bucket.
    Undecided,
}

/// The incarnation that has replaced this cluster, if any has. `listed` is the ledger's incarnations
/// in a bucket, and `superseded_by` gives what the bucket says has replaced one of them.
fn replacement<E>(
    listed: &[Incarnation],
    founding: Founding,
    lineage: Option<u64>,
    unlogged_ancestor: Option<u64>,
    passed_over: &[u64],
    superseded_by: impl Fn(u64) -> Result<Option<u64>, E>,
    has_started: impl Fn(u64) -> bool,
) -> Result<Option<u64>, E> {
    // An incarnation in this cluster's own log is no rival. An earlier build may have recorded the
    // start of a recovery, as if it were a restore.
    let has_started = |it| !passed_over.contains(&it) && has_started(it);
    let judge = |lineage, ancestor| {
        replacement_of_lineage(
            listed,
            founding,
            lineage,
            ancestor,
            &superseded_by,
            has_started,
        )
    };
    let found = judge(lineage, unlogged_ancestor)?;
    if found.is_none() {
        return Ok(found);
    }
    // An older release's number may seem to have flags by chance. If the bucket says that it has
    // replaced a cluster, it has none, and it is the true lineage.
    for it in listed.iter().rev().filter(|it| it.is_superseded) {
        if let Some(by) = superseded_by(it.incarnation)?
            && (by == founding.incarnation || Some(&by) == passed_over.last())
        {
            return judge(Some(by), unlogged_ancestor.filter(|&it| it > by));
        }
    }
    Ok(found)
}

fn replacement_of_lineage<E>(
    listed: &[Incarnation],
    founding: Founding,
    lineage: Option<u64>,
    unlogged_ancestor: Option<u64>,
    superseded_by: impl Fn(u64) -> Result<Option<u64>, E>,
    has_started: impl Fn(u64) -> bool,
) -> Result<Option<u64>, E> {
    let generation = |incarnation| {
        Founding {
            incarnation,
            ..founding
        }
        .generation()
    };
    let ancestor = unlogged_ancestor.filter(|&it| listed.iter().any(|x| x.incarnation == it));
    let descends_from = |by: u64| {
        unlogged_ancestor == Some(by) || ancestor.is_some_and(|it| generation(it) > generation(by))
    };
    for it in listed.iter().filter(|it| it.is_superseded) {
        let is_own = it.incarnation == founding.incarnation;
        if (is_own || [lineage, ancestor].contains(&Some(it.incarnation)))
            && let Some(by) = superseded_by(it.incarnation)?
            && (is_own || !descends_from(by))
        {
            return Ok(Some(by));
        }
    }
    // Two restores that were given different stores have not told each other to stop. A restore is
    // of a later generation than any that it knew of, so the one that is not the newer stops.
    let is_rival = |other: u64| {
        let is_rehearsal = |incarnation| {
            Founding {
                incarnation,
                ..founding
            }
            .is_rehearsal()
        };
        lineage.is_some_and(|own| other != own && generation(other) >= generation(own))
            && ![founding.incarnation, other].into_iter().any(is_rehearsal)
            && other != founding.incarnation
            && !descends_from(other)
            && has_started(other)
    };
    let mut standing = listed.iter().filter(|it| !it.is_superseded);
    let rival = standing.find(|it| is_rival(it.incarnation));
    Ok(rival.map(|it| it.incarnation))
}

/// Judges whether the cluster has been replaced. If it has not been replaced, this also tells any restore that
/// the cluster is running.
pub(super) fn check(
    archive: &Archive,
    roster: &Roster,
    founding: Founding,
    lineage: Option<u64>,
    unlogged_ancestor: Option<u64>,
    passed_over: &[u64],
    is_trusted: bool,
) -> Result<Succession, Outage> {
    let mut listed = roster.incarnations();
    listed.retain(|it| it.ledger == founding.ledger);
    let by_of = |it| archive.for_incarnation(it).superseded_by();
    let has_started = |it| roster.has_started(&archive.for_incarnation(it));
    if let Some(by) = replacement(
        &listed,
        founding,
        lineage,
        unlogged_ancestor,
        passed_over,
        by_of,
        has_started,
    )? {
        return Ok(Succession::Superseded(by));
    }
    // Ignore a failure of these writes, since a bucket that refuses writes can still be read. The
    // next probe tries again.
    if !founding.is_rehearsal() {
        _ = roster.answer_calls(archive);
        if is_trusted && founding.incarnation != 0 && lineage == Some(founding.incarnation) {
            _ = roster.record_start(archive);
        }
    }
    let is_listed = listed
        .iter()
        .any(|it| it.incarnation == founding.incarnation);
    let was_restored = listed.iter().any(|it| it.is_superseded);
    Ok(if lineage.is_none() && was_restored && !is_listed {
        Succession::Undecided
    } else {
        Succession::Current
    })
}
