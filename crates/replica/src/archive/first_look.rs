//! Asks each bucket, as the first thing that a process does, whether its cluster may run.
//!
//! Only a bucket can show that a restore has replaced the cluster, or that the disks are old copies,
//! and no payment waits for a bucket. Probes and audits find both, but only after the start, and in
//! a dozen round trips. The *first look* runs while the replica reads its disk and forms a view, so
//! a bucket that answers in that time leaves no moment in which to acknowledge a payment.
//!
//! | Question | Round trips |
//! |---|---|
//! | Is this incarnation superseded? | One |
//! | Is an earlier one, which may turn out to be its [lineage](super::succession)? | Two |
//! | Does a block follow the end of this disk's log? | Two |
//!
//! A replica tells its peers what it finds, since one of them may be slower to reach the bucket, or
//! have a shorter log. The teller may have been given the wrong bucket. So its word only holds
//! payments back until the hearer's own bucket has answered, and never marks a disk as superseded.

use std::collections::BTreeMap;
use std::convert::Infallible;

use mendlog_archive::{Archive, Incarnation, Outage, Roster};
use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet};

use super::succession::{self, Lineage};
use super::{ArchiveJob, ColdStart, JobResult};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::log::Log;
use crate::message::{Body, Fact, Finding};
use crate::{ArchiveConfig, Founding, Lane};

/// The answer to one question.
pub(super) enum Looked {
    /// The incarnation that has replaced this replica's own, if any has.
    Replacement(Option<u64>),
    Incarnations(Incarnations),
    Successor(Option<Fact>),
}

/// The ledger's incarnations in one bucket.
pub(super) struct Incarnations {
    listed: Vec<Incarnation>,
    /// What has replaced each that is superseded.
    replacements: BTreeMap<u64, u64>,
    /// Those whose clusters have recorded that they have started.
    started: Vec<u64>,
}

/// What the first looks of this replica and of its peers have found.
#[derive(Default)]
pub(super) struct FirstLook {
    /// The index of a bucket which says that this incarnation is superseded, and by which.
    replacement: Option<(usize, u64)>,
    incarnations: [Option<Incarnations>; ArchiveConfig::MAX_BUCKETS],
    /// At most one finding of each kind for each replica and bucket, this replica's included.
    findings: Vec<(ReplicaId, Finding)>,
    /// The index and hash of the first block that the cluster committed after its cold start. The
    /// log may drop that hash from memory before a slow bucket answers.
    own_next: Option<(u64, Hash)>,
}

impl FirstLook {
    /// Asks one bucket all the questions at once. `end` is the end of this disk's log.
    pub fn begin(cx: &mut Context, nth: usize, archive: &Archive, founding: Founding, end: Head) {
        let mut ask = |question: fn(&Archive, Founding, Head) -> Result<Looked, Outage>| {
            let archive = archive.clone();
            cx.run(Lane::Archive, "first look", move |_| {
                // A failure is left for the probes to find and report.
                let Ok(looked) = question(&archive, founding, end) else {
                    return Finished::Nothing;
                };
                Finished::Archive(Payload::new(ArchiveJob(JobResult::Look(nth, looked))))
            });
        };
        ask(own_replacement);
        ask(successor);
        ask(all_replacements);
    }

    /// Handles an answer from the bucket at index `nth`.
    pub fn on_looked(&mut self, cx: &mut Context, nth: usize, looked: Looked) {
        let bucket = nth as u8;
        match looked {
            Looked::Replacement(by) => {
                self.replacement = self.replacement.or(by.map(|by| (nth, by)));
            }
            Looked::Incarnations(found) => self.incarnations[nth] = Some(found),
            Looked::Successor(Some(fact)) => self.announce(cx, Finding { bucket, fact }),
            Looked::Successor(None) => {}
        }
    }

    /// Records a finding of this replica's own, and tells the peers.
    pub fn announce(&mut self, cx: &mut Context, finding: Finding) {
        self.record(cx.me, finding);
        self.tell(cx, cx.peers());
    }

    /// Sends this replica's own findings to some peers.
    pub fn tell(&self, cx: &mut Context, peers: ReplicaSet) {
        let me = cx.me;
        for &(_, finding) in self.findings.iter().filter(|it| it.0 == me) {
            cx.broadcast(peers, Body::FirstLook(finding));
        }
    }

    /// Records a finding, in place of any earlier one of its kind.
    pub fn record(&mut self, finder: ReplicaId, finding: Finding) {
        let kind = |it: &Finding| (it.bucket, std::mem::discriminant(&it.fact));
        self.findings
            .retain(|(who, it)| (*who, kind(it)) != (finder, kind(&finding)));
        self.findings.push((finder, finding));
    }

    /// The index of a bucket which shows that the cluster has been replaced, and by which incarnation.
    pub fn replacement(&self, founding: Founding, lineage: &Lineage) -> Option<(usize, u64)> {
        let judge = |(nth, found): (usize, &Option<Incarnations>)| {
            let found = found.as_ref()?;
            let Ok(by) = succession::replacement::<Infallible>(
                &found.listed,
                founding,
                lineage.get(),
                lineage.unlogged_ancestor,
                &lineage.passed_over,
                |it| Ok(found.replacements.get(&it).copied()),
                |it| found.started.contains(&it),
            );
            Some((nth, by?))
        };
        let mut buckets = self.incarnations.iter().enumerate();
        self.replacement.or_else(|| buckets.find_map(judge))
    }

    /// Whether the bucket at index `nth` has said which incarnations are superseded.
    pub fn has_answered(&self, nth: usize) -> bool {
        self.incarnations[nth].is_some()
    }

    /// Each replica that has found the cluster to be superseded, with the index of the bucket.
    pub fn superseded(&self) -> impl Iterator<Item = (ReplicaId, usize)> {
        let all = self.findings.iter();
        all.filter(|(_, it)| matches!(it.fact, Fact::Superseded { .. }))
            .map(|(finder, it)| (*finder, it.bucket.into()))
    }

    /// Notes the block that follows `start` in the committed log, once there is one. Returns whether
    /// it is known.
    pub fn note_own_next(&mut self, start: ColdStart, log: &Log) -> bool {
        self.own_next.take_if(|it| it.0 != start.blocks);
        if self.own_next.is_none() && log.commit().blocks > start.blocks {
            let own = log.tail().name(start.blocks);
            self.own_next = own.map(|it| (start.blocks, it.hash));
        }
        self.own_next.is_some()
    }

    /// Whether a bucket has been found to continue `start` with a block that is not the cluster's
    /// own. `reach` gives the length of the longest log that any replica is known to have.
    pub fn continues(&self, start: ColdStart, log: &Log, reach: impl Fn() -> u64) -> bool {
        self.findings.iter().any(|(_, finding)| {
            let Fact::Continued { blocks, last, next } = finding.fact else {
                return false;
            };
            if start.uncommitted().contains(&blocks) {
                // The finder's log is shorter. Compare only once this one is that of the start.
                let own = |length: u64| Some(log.tail().name(length.checked_sub(1)?)?.hash);
                own(start.blocks) == start.hash
                    && own(blocks) == Some(last)
                    && own(blocks + 1).is_some_and(|it| it != next)
            } else if blocks != start.blocks || start.hash.is_some_and(|it| it != last) {
                false
            } else if let Some((_, own)) = self.own_next.filter(|it| it.0 == blocks) {
                own != next
            } else if log.head().blocks > blocks {
                log.tail().name(blocks).is_some_and(|own| own.hash != next)
            } else {
                reach() <= blocks
            }
        })
    }

    /// Drops the findings about the log in each bucket that this replica has audited and found sound.
    pub fn forget_successors(&mut self, is_sound: impl Fn(usize) -> bool) {
        self.findings.retain(|(_, it)| {
            matches!(it.fact, Fact::Superseded { .. }) || !is_sound(it.bucket.into())
        });
    }
}

fn own_replacement(archive: &Archive, _: Founding, _: Head) -> Result<Looked, Outage> {
    Ok(Looked::Replacement(archive.superseded_by()?))
}

fn all_replacements(archive: &Archive, founding: Founding, _: Head) -> Result<Looked, Outage> {
    let roster = Roster::read(archive.bucket())?;
    let mut listed = roster.incarnations();
    listed.retain(|it| it.ledger == founding.ledger);
    let mut replacements = BTreeMap::new();
    for it in listed.iter().filter(|it| it.is_superseded) {
        let by = archive.for_incarnation(it.incarnation).superseded_by()?;
        replacements.extend(by.map(|by| (it.incarnation, by)));
    }
    let all = listed.iter().map(|it| it.incarnation);
    let started = all.filter(|&it| roster.has_started(&archive.for_incarnation(it)));
    Ok(Looked::Incarnations(Incarnations {
        started: started.collect(),
        listed,
        replacements,
    }))
}

fn successor(archive: &Archive, _: Founding, end: Head) -> Result<Looked, Outage> {
    let found = archive.blocks_at(end.blocks, Some(end.hash))?;
    Ok(Looked::Successor(found.first().map(|&next| {
        Fact::Continued {
            blocks: end.blocks,
            last: end.hash,
            next,
        }
    })))
}
