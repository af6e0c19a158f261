//! Seals: proof that a member of one incarnation has stopped for good.
//!
//! A member is one machine. The host seals that machine, which then never runs the incarnation again,
//! and only afterwards puts a mark in the data directory. The mark is what a plan reads. It stays true
//! in any copy or survey of the directory, since the member can acknowledge nothing more anywhere.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use mendlog_base::{MachineId, MemberId};
use mendlog_checker::NamedCluster;
use mendlog_datadir::Founding;
use mendlog_datadir::superblock::write_mark;
use mendlog_store::{Disk, FileName};
use mendlog_vsr::Quorums;

use super::pool::Pool;
use super::register;
use super::{OldReplica, Plan, RestoreError, Sources, Survey, SurveyError};

/// Why a machine cannot seal a disk.
#[derive(Debug, thiserror::Error)]
pub enum SealError {
    /// The disk cannot be read.
    #[error(transparent)]
    Survey(#[from] SurveyError),
    /// The disk is this other member's.
    #[error("it is the directory of member {0}")]
    OtherMember(MemberId),
    /// The disk shows that its member is this other machine.
    #[error("its member is machine {0}, and not this one, so it is a copy or has been moved")]
    OtherMachine(MachineId),
    /// The disk does not show that only one machine can be its member.
    #[error("it does not show which machine its member is, so no seal could prove a stop")]
    Unbound,
}

/// The incarnation that a stopped disk shows `machine` to be `member` of. It is `None` if the disk
/// names no incarnation.
pub fn incarnation_to_seal(
    disk: Arc<dyn Disk>,
    member: MemberId,
    machine: MachineId,
) -> Result<Option<Founding>, SealError> {
    let survey = match Survey::take_for_salvage(disk, None) {
        Err(SurveyError::Unassigned) => return Ok(None),
        survey => survey?,
    };
    if survey.replica() != member {
        return Err(SealError::OtherMember(survey.replica()));
    }
    let Some(founding) = survey.founding() else {
        return Ok(None);
    };
    // A smaller table is a plan's, and other machines may have installed that plan too.
    let majority = Quorums::of(survey.cluster().replicas).majority();
    let table = survey.evidence.current.machines();
    let listed = table.filter(|it| it.len() >= majority);
    match listed.and_then(|it| it.get(member)) {
        None => Err(SealError::Unbound),
        Some(other) if other != machine => Err(SealError::OtherMachine(other)),
        Some(_) => Ok(Some(founding)),
    }
}

/// Marks a disk for which [`incarnation_to_seal`] gave `founding`. The machine's own seal must be
/// durable already.
pub fn mark_sealed(disk: &dyn Disk, founding: Founding) -> io::Result<()> {
    write_mark(disk, FileName::Sealed(founding.incarnation))
}

impl Plan {
    /// Whether the sources show that the ledger's members are known by their machines, and so can be sealed.
    pub fn can_be_sealed(sources: &Sources) -> Result<bool, RestoreError> {
        let pool = Pool::open(sources)?;
        let latest = pool.register.latest();
        Ok(pool.has_bound_disk() || latest.is_some_and(|it| !it.machines.is_empty()))
    }

    /// Each seat of a listed cluster that has changed hands, with the member that now holds it.
    ///
    /// The operator knows machines by their members' numbers. A true word about a member that was
    /// replaced long ago must not be taken for its successor.
    pub fn successors(
        &self,
        sources: &Sources,
    ) -> Result<Vec<(OldReplica, MemberId)>, RestoreError> {
        let pool = Pool::open(sources)?;
        let metadata = pool.disks.iter().map(|it| &it.survey.evidence.metadata);
        let known = Vec::from_iter(metadata.filter_map(|it| it.roster));
        let report = self.report();
        let (read, log) = (pool.for_checker(), self.kept_log());
        let mut found = Vec::new();
        for (incarnation, roster) in report.census.rosters(&read, &log, &report.losses, &known)? {
            for seat in mendlog_base::ReplicaSet::all(roster.seats()).iter() {
                let successor = roster.holder(seat).filter(|&it| it != seat);
                found.extend(successor.map(|it| ((incarnation, seat), it)));
            }
        }
        Ok(found)
    }

    /// The incarnations that can never run again, because a majority of their seats are sealed, as these
    /// sources or an earlier plan's have shown.
    pub(super) fn sealed_incarnations(&self, sources: &Sources) -> Result<Vec<u64>, RestoreError> {
        let seats = self.sealed_replicas(sources)?;
        let is_sealed = |it: &&NamedCluster| {
            let sealed = seats.iter().filter(|seat| seat.0 == it.incarnation);
            BTreeSet::from_iter(sealed).len() >= Quorums::of(it.replicas).majority()
        };
        let clusters = self.report().census.clusters.iter().filter(is_sealed);
        let register = register::read(sources, self.founding.ledger)?;
        let earlier = register.records().flat_map(|it| it.sealed.iter().copied());
        let all = BTreeSet::from_iter(clusters.map(|it| it.incarnation).chain(earlier));
        Ok(Vec::from_iter(all))
    }

    /// The seats that the sources show to be sealed. A standby's or a retired member's seal counts for none.
    pub fn sealed_replicas(&self, sources: &Sources) -> Result<Vec<OldReplica>, RestoreError> {
        if sources.disks.is_empty() && sources.surveys.is_empty() {
            return Ok(Vec::new());
        }
        let pool = Pool::open(sources)?;
        let disks = pool.disks.iter().filter(|it| it.survey.evidence.is_sealed);
        let seats = disks.filter_map(|it| {
            let founding = it.survey.evidence.metadata.founding()?;
            Some((founding.incarnation, it.replica?))
        });
        // The census knows of any later change of members in the log.
        let is_seated = |&(incarnation, seat): &OldReplica| {
            let mut clusters = self.report().census.clusters.iter();
            clusters.any(|it| it.incarnation == incarnation && it.read.contains(seat))
        };
        Ok(seats.filter(is_seated).collect())
    }
}
