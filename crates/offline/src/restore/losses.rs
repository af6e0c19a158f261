//! Decides what a plan may claim about the entries that it loses.
//!
//! [`Plan::assess`] is the only place that does so. It says that nothing is lost only with a proof,
//! and turns everything that was passed over or could not be read into a [`Warning`].

use mendlog_base::Position;
use mendlog_store::FileName;

use super::search::Findings;
use super::source::{Contents, Sources};
use super::{Plan, RestoreError, Target, salvage};

/// Which acknowledged entries a restored ledger lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lost {
    /// None, as this many disks prove, unless they are old copies.
    Nothing(u8),
    /// None after the base checkpoint, as this many disks prove. The history before it is unread.
    NothingRecent(u8),
    /// Exactly those after the target.
    AfterTarget,
    /// Any that had not reached the archive. The plan keeps all that the archive has.
    Unarchived,
    /// Perhaps others too. The warnings say why.
    Unknown,
    /// The plan was made by an earlier run, which showed what it loses.
    AsConfirmed,
}

/// Something that a person must read before a plan is carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    /// The log is known to go on beyond a block that has no intact copy.
    #[error(
        "the log has a hole after position {after}, and up to {blocks} blocks after it cannot be \
         restored; give the other store, or more disks with --salvage, if you have them"
    )]
    Hole {
        /// The last position that is kept.
        after: Position,
        /// How many blocks are known to follow it.
        blocks: u64,
    },
    /// This many log blocks before the base checkpoint have no intact copy.
    #[error(
        "{0} blocks of history have no intact copy; the balances are right, but those entries are \
         lost; give every store, and more disks with --salvage, if you have them"
    )]
    LostHistory(u64),
    /// The archived log up to this position, that of the base checkpoint, has not been read.
    #[error(
        "the history up to position {0} has not been read, so some of it may be lost; no balance \
         depends on reading it; go on and then run `mendlog archive verify`, or add \
         --read-history, which can take days"
    )]
    UnreadHistory(Position),
    /// The operator limited the search for a second log, and there is more history than that.
    #[error(
        "the older history has not been searched for a second log; if a copy of the cluster ever \
         wrote to the store, this plan may keep the copy's log, with wrong balances and without \
         acknowledged payments; leave out --quick-search, or keep the old stores and disks until \
         you have checked the restored ledger against the banks' receipts"
    )]
    UnsearchedHistory,
    /// The newest epoch marker cannot be read, so it is not known how far the log went.
    #[error(
        "the archive's newest epoch marker cannot be read, so the log may have gone further; run \
         `mendlog archive verify`, and give the other store or --salvage if you can"
    )]
    UnreadableMarker,
    /// The log that was found ends, at this position, before the time that was asked for.
    #[error(
        "no entry after --to-time was found, so entries after position {0} may be lost although \
         they are earlier than that; give the old disks with --salvage"
    )]
    TimeNotReached(Position),
    /// The salvaged disks are too few, too old or too damaged for a proof, which takes this many.
    #[error(
        "the salvaged disks do not prove where the log ended, which takes {0} sound and current \
         ones; acknowledged entries may be lost, and the last ones kept may not have been committed"
    )]
    Unproven(u8),
    /// Another incarnation has archived entries that the plan does not keep.
    #[error(
        "incarnation {0} has archived entries that this plan does not keep; see them with \
         `mendlog archive verify --incarnation {0}`, and if that is the ledger, give \
         --from-incarnation {0}"
    )]
    OtherLog(u64),
    /// A later incarnation than the one that the operator named has a log, and has lost its origin.
    #[error(
        "incarnation {0} has archived entries that this plan does not keep, and has lost its origin \
         object, so it is not told to stop; `mendlog archive verify` says how to put that back"
    )]
    LostOrigin(u64),
    /// The salvaged disks go on to this position, beyond a plan that was made earlier.
    #[error(
        "the salvaged disks have gone on to position {0} since this plan was made; to keep those \
         entries, see \"Undoing a restore\" in docs/archive.md"
    )]
    DisksAhead(Position),
    /// A copy of the cluster has written a log of its own to the archive.
    #[error(
        "a copy of the cluster has written to the archive, so check in a rehearsal that this plan \
         keeps the real log; blocks that seem to follow a hole may be the other log's"
    )]
    TwoLogs,
    /// The salvaged disks end in other entries than the archive has there, and none of the disks
    /// knows whether they were committed.
    #[error(
        "the salvaged disks end in other entries than the archive has at those positions; they \
         were abandoned, or else a copy of the cluster has written to the archive and they may \
         have been acknowledged; give more disks with --salvage, or check in a rehearsal that \
         this plan keeps the real log"
    )]
    OtherTail,
    /// The salvaged disks lack the target's block, and any later one that could be compared.
    #[error(
        "the salvaged disks have no intact block that shows whether they have the archive's log at \
         the target; give more disks with --salvage, or check in a rehearsal that this plan keeps \
         the real log"
    )]
    UncomparedDisks,
    /// A salvaged disk records that the restore to this incarnation replaced its cluster, and there
    /// is no store in which to find that one's log.
    #[error(
        "a restore has replaced the cluster of these disks with incarnation {0}, whose entries this \
         plan lacks and which it cannot stop; give that cluster's stores, or its disks"
    )]
    ReplacedDisks(u64),
    /// A store holds nothing.
    #[error(
        "one of the stores is empty; if it should not be, check its URL, and that it is mounted"
    )]
    EmptyStore,
    /// The incarnation to restore was itself made by a restore, and has not been used. An operator
    /// who ran the same command on six machines would otherwise make six successive restores.
    #[error(
        "incarnation {0} is itself a restore, and has logged nothing since; to go on with that one \
         and not replace it, run this command with --confirm {0}"
    )]
    UnusedRestore(u64),
}

/// What a plan loses, and what a person must read before it is carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assessment {
    /// Which acknowledged entries the restored ledger lacks.
    pub lost: Lost,
    /// Without any, the plan keeps every acknowledged entry within its target that a source holds.
    pub warnings: Vec<Warning>,
}

impl Plan {
    /// Works out what the plan loses.
    pub fn assess(&self, sources: &Sources) -> Result<Assessment, RestoreError> {
        let proof = self.salvage.filter(|it| it.is_complete);
        let mut warnings = Vec::new();
        if self.stranded_blocks > 0 {
            warnings.push(Warning::Hole {
                after: self.kept.position,
                blocks: self.stranded_blocks,
            });
        }
        match &self.findings {
            Some(findings) => warnings.extend(self.doubts(findings)),
            None => warnings.extend(self.overtaken_by_disks(sources)?),
        }
        for disk in &sources.disks {
            for file in disk.list()? {
                if let FileName::Superseded(by) = file
                    && !warnings.contains(&Warning::ReplacedDisks(by))
                    && !self.knows_of(sources, by)?
                {
                    warnings.push(Warning::ReplacedDisks(by));
                }
            }
        }
        if sources.without_unused_stores()?.buckets.len() < sources.buckets.len() {
            warnings.push(Warning::EmptyStore);
        }
        let is_explained = |it: &Warning| *it == Warning::EmptyStore && proof.is_some();
        let lost = match (self.target, proof, &self.findings) {
            (Target::End, Some(proof), _)
                if matches!(warnings[..], [Warning::UnreadHistory(_)]) =>
            {
                Lost::NothingRecent(proof.witnesses)
            }
            _ if !warnings.iter().all(is_explained) => Lost::Unknown,
            // A stored plan does not say what was found of the history before its checkpoint.
            (_, _, None) if self.base.is_some() => Lost::AsConfirmed,
            (Target::End, Some(proof), _) => Lost::Nothing(proof.witnesses),
            (_, _, None) => Lost::AsConfirmed,
            (Target::End, None, _) => Lost::Unarchived,
            (Target::Position(_) | Target::Time(_), ..) => Lost::AfterTarget,
        };
        if let Some(earlier) = Plan::published(sources, self.parent)?
            && (self.target, self.is_rehearsal) == (Target::End, false)
            && earlier.head() == self.kept
            && earlier.cluster == self.cluster
        {
            warnings.push(Warning::UnusedRestore(self.parent));
        }
        Ok(Assessment { lost, warnings })
    }

    /// Whether the plan's stores have heard of the restore to an incarnation. A store that was out of
    /// reach at the time has not.
    fn knows_of(&self, sources: &Sources, incarnation: u64) -> Result<bool, RestoreError> {
        if !self.has_archive || sources.buckets.is_empty() {
            return Ok(false);
        }
        let listed = Contents::read(&sources.buckets)?.incarnations;
        Ok(listed.iter().any(|it| it.incarnation == incarnation)
            || Self::published(sources, incarnation)?.is_some())
    }

    /// The warnings that follow from the search for the log.
    fn doubts(&self, findings: &Findings) -> Vec<Warning> {
        let mut warnings = Vec::new();
        warnings.extend(findings.has_two_logs.then_some(Warning::TwoLogs));
        warnings.extend(findings.lost_origin.map(Warning::LostOrigin));
        warnings.extend(findings.has_other_tail.then_some(Warning::OtherTail));
        warnings.extend((findings.has_uncompared_disks).then_some(Warning::UncomparedDisks));
        warnings.extend((findings.has_unsearched_history).then_some(Warning::UnsearchedHistory));
        // A second log can hide where these are, so they are more than unread.
        if let (None, lost @ 1..) = (findings.lost_history, findings.known_lost) {
            warnings.push(Warning::LostHistory(lost));
        }
        match (findings.lost_history, self.base) {
            (Some(lost @ 1..), _) => warnings.push(Warning::LostHistory(lost)),
            (None, Some(base)) => warnings.push(Warning::UnreadHistory(base.head.position)),
            _ => {}
        }
        let is_proven = findings.is_end_proven;
        if !is_proven && !findings.reaches_target {
            if findings.has_unreadable_marker {
                warnings.push(Warning::UnreadableMarker);
            }
            if matches!(self.target, Target::Time(_)) {
                warnings.push(Warning::TimeNotReached(self.kept.position));
            }
        }
        let is_all_committed = self.kept.position <= findings.committed.position;
        if let Some(salvage) = self.salvage
            && !(is_proven || findings.reaches_target && is_all_committed)
        {
            warnings.push(Warning::Unproven(salvage.witnesses_needed));
        }
        warnings.extend(findings.other_logs.iter().map(|&it| Warning::OtherLog(it)));
        warnings
    }

    /// For a stored plan: a warning if the old cluster has run on the salvaged disks since.
    fn overtaken_by_disks(&self, sources: &Sources) -> Result<Option<Warning>, RestoreError> {
        if sources.disks.is_empty() {
            return Ok(None);
        }
        let end = salvage::survey(&sources.disks, Some(self.cluster.clone()))?
            .report
            .kept;
        let is_ahead = self.stranded_blocks == 0
            && end.position > self.kept.position
            && self.target.keeps(end);
        Ok(is_ahead.then_some(Warning::DisksAhead(end.position)))
    }
}
