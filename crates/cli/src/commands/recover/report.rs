//! Formats a recovery plan as text and as JSON.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_offline::recovery::{
    Applied, DiskReport, Dropped, Pending, Plan, Report, SuperblockStatus, Verdict,
};
use mendlog_store::{Address, FileName};
use serde_json::{Value, json};

use crate::output::{table, time};

/// The directory or survey file that each disk was read from.
type Sources = BTreeMap<ReplicaId, PathBuf>;

/// The most ranges of missing blocks that are listed. The rest are only counted.
const MISSING_LISTED: usize = 10;

/// The plan as text: the disks, the log that is kept, whether that is proven complete, and what is
/// dropped.
pub fn describe(plan: &Plan, pending: &Pending, sources: &Sources) -> String {
    let report = plan.report();
    let row = |disk: &DiskReport| {
        [
            disk.replica.to_string(),
            sources[&disk.replica].display().to_string(),
            superblock_name(disk.superblock).replace('_', " "),
            disk.log_view.to_string(),
            disk.committed.to_string(),
            disk.last.to_string(),
            if report.witnesses.contains(disk.replica) {
                "yes"
            } else {
                "no"
            }
            .into(),
        ]
    };
    let headings = [
        ">REPLICA",
        "FROM",
        "SUPERBLOCK",
        ">LOG VIEW",
        ">COMMITTED",
        ">LAST ENTRY",
        "WITNESS",
    ];
    let mut sections = vec![
        format!(
            "Ledger {} of {:?}, a cluster of {}.",
            report.founding.ledger, report.cluster.name, report.cluster.replicas
        ),
        table(headings, report.disks.iter().map(row)),
        format!(
            "KEPT: the log through {}, as on {}.",
            place(report.kept),
            replicas(report.holders)
        ),
        verdict(report, pending),
        dropped(report),
    ];
    if pending.archive {
        sections.push(
            "NOT COMPARED YET: the archive may hold other entries than the kept log, which these surveys cannot show.\n  \
             That is checked on the machines that KEPT names. Begin with one of those, and give it the same stores."
                .into(),
        );
    }
    sections.extend(missing(report));
    if report.leaves_closed {
        sections.push(
            "CLOSED: no disk shows that the ledger has been opened since it was last restored or recovered.\n  \
             Once the replicas have started, run `mendlog open`."
                .into(),
        );
    }
    if !report.unchecked.is_empty() {
        sections.push(format!(
            "UNCHECKED: {}.\n  If the kept log does not continue theirs, it lacks what they have committed.",
            replicas(report.unchecked)
        ));
    }
    if !report.left_out.is_empty() {
        sections.push(format!(
            "LEFT OUT: {}.\n  A disk that is left out cannot rejoin. Its replica will stop, and must be given an empty \
             directory.\n  If the disk still exists, give it now: it may hold more of the log.",
            replicas(report.left_out)
        ));
    }
    sections.push(match report.disks_needed {
        0 => format!("TOKEN: {}", plan.token()),
        needed => format!(
            "This plan cannot be applied, as it has too few disks to form a view. Add {needed} more, which may be \
             empty directories."
        ),
    });
    sections.join("\n\n")
}

fn verdict(report: &Report, pending: &Pending) -> String {
    let count = report.witnesses.len();
    let needed = report.witnesses_needed;
    let witnesses = "A witness is a disk whose superblock rules out that its replica acknowledged an entry that is not kept.";
    let mut lines = match report.verdict {
        Verdict::Proven { old_disks_tolerated } => vec![
            match old_disks_tolerated {
                _ if pending.archive => "PROVEN, IF THE ARCHIVE AGREES: every acknowledged entry is then in the kept log.".into(),
                0 => "PROVEN, IF NO DISK IS OLD: every acknowledged entry is in the kept log.".into(),
                _ => "PROVEN: every acknowledged entry is in the kept log.".into(),
            },
            witnesses.into(),
            format!(
                "Any {needed} replicas include one that acknowledged each entry, and the witnesses are {count}."
            ),
            match old_disks_tolerated {
                0 => {
                    "The proof fails if any of them is an old copy: restored, rolled back, or once replaced."
                        .into()
                }
                most => {
                    format!("The proof stands even if {most} of them should be old copies of their disks.")
                }
            },
        ],
        Verdict::NotProven => vec![
            format!("NOT PROVEN: acknowledged entries after {} could be lost.", place(report.committed)),
            "All acknowledged entries up to there are kept.".into(),
            witnesses.into(),
            format!(
                "A proof takes {needed} witnesses, and the witnesses are {count}. The others do not count:"
            ),
        ],
    };
    if report.verdict == Verdict::NotProven {
        let others = report
            .disks
            .iter()
            .filter(|disk| !report.witnesses.contains(disk.replica));
        lines.extend(others.map(|disk| {
            format!(
                "  replica {}: {}",
                disk.replica,
                if report.unchecked.contains(disk.replica) {
                    "its log was not compared with the kept one"
                } else {
                    why_no_witness(disk.superblock)
                }
            )
        }));
        lines.extend(
            report
                .left_out
                .iter()
                .map(|replica| format!("  replica {replica}: its disk was not given")),
        );
        lines.push("Positions after the kept log will be used again. Reconcile with the banks before they send more.".into());
    }
    if report.recovered_before {
        lines.push(
            "This ledger has been recovered before. Whatever was lost that time stays lost.".into(),
        );
    }
    lines.join("\n  ")
}

fn why_no_witness(superblock: SuperblockStatus) -> &'static str {
    match superblock {
        SuperblockStatus::Intact => {
            "its superblock names a later log than the kept one, and no intact copy of that was found"
        }
        SuperblockStatus::HeadLost => {
            "it has lost track of where its log ended, which may be after the kept log"
        }
        SuperblockStatus::Empty => {
            "it lost its disk or its superblock earlier, and had not caught up"
        }
        SuperblockStatus::Unused => "it was formatted, and has not held this ledger since",
        SuperblockStatus::Missing => "it has no superblock",
    }
}

fn dropped(report: &Report) -> String {
    let disks: Vec<_> = report
        .disks
        .iter()
        .filter(|disk| !disk.dropped.is_empty())
        .collect();
    if disks.is_empty() {
        return "DROPPED: nothing. None of these disks shows any entry beyond the kept log.".into();
    }
    let mut lines = vec![match report.verdict {
        Verdict::Proven { .. } => {
            "DROPPED: these. By that proof, no acknowledged entry goes with them.".to_string()
        }
        Verdict::NotProven => {
            "DROPPED: these, which MAY BE THE ONLY COPIES of acknowledged entries.".to_string()
        }
    }];
    for DiskReport {
        replica, dropped, ..
    } in disks
    {
        let Dropped {
            positions,
            intact_blocks,
            unsure_blocks,
            damaged_blocks,
            unreadable_blocks,
            recorded_end,
        } = dropped;
        let mut parts = Vec::new();
        if let Some(positions) = positions {
            let first = positions.start();
            let last = positions.end();
            parts.push(format!(
                "entries at positions {first} to {last}, in {}",
                blocks(*intact_blocks, "intact")
            ));
        }
        if *unsure_blocks > 0 {
            parts.push(format!(
                "{unsure_blocks} of those may also be in the kept log, which is too far ahead to compare"
            ));
        }
        if damaged_blocks > unreadable_blocks {
            parts.push(blocks(damaged_blocks - unreadable_blocks, "damaged"));
        }
        if *unreadable_blocks > 0 {
            parts.push(format!(
                "{}, which cannot be copied",
                blocks(*unreadable_blocks, "unreadable")
            ));
        }
        parts.extend(
            recorded_end
                .map(|end| format!("its superblock says that its log went to position {end}")),
        );
        lines.push(format!("replica {replica}: {}", parts.join("; ")));
    }
    lines.push(format!(
        "The blocks are first copied to {} in each directory.",
        backup_file(report)
    ));
    lines.join("\n  ")
}

fn missing(report: &Report) -> Option<String> {
    let count: u64 = report
        .missing_blocks
        .iter()
        .map(|range| range.end - range.start)
        .sum();
    let file = |index| report.cluster.geometry.place(Address::Log(index)).0;
    let stretches = report.missing_blocks.iter().take(MISSING_LISTED);
    let stretches = stretches.map(|it| {
        format!(
            "\n  blocks {} to {}, from {}",
            it.start,
            it.end - 1,
            file(it.start)
        )
    });
    (count > 0).then(|| {
        format!(
            "MISSING: no intact copy was found of {} of the kept log.{}\n  Unless the replicas can splice them, the \
             cluster will refuse writes until the bytes are put back.",
            blocks(count, "committed"),
            stretches.collect::<String>()
        )
    })
}

/// The plan as JSON.
pub fn to_json(plan: &Plan, pending: &Pending, sources: &Sources) -> Value {
    let report = plan.report();
    let numbers = |set: ReplicaSet| set.iter().map(|replica| replica.0).collect::<Vec<_>>();
    let head = |head: Head| json!({"position": head.position.0, "time": time(head.time.0), "hash": head.hash.to_string()});
    let disk = |disk: &DiskReport| {
        let dropped = &disk.dropped;
        json!({
            "replica": disk.replica.0,
            "from": sources[&disk.replica].to_string_lossy(),
            "superblock": superblock_name(disk.superblock),
            "log_view": disk.log_view.0,
            "committed_position": disk.committed.0,
            "last_position": disk.last.0,
            "dropped": (!dropped.is_empty()).then(|| json!({
                "first_position": dropped.positions.as_ref().map(|positions| positions.start().0),
                "last_position": dropped.positions.as_ref().map(|positions| positions.end().0),
                "intact_blocks": dropped.intact_blocks,
                "unsure_blocks": dropped.unsure_blocks,
                "damaged_blocks": dropped.damaged_blocks,
                "unreadable_blocks": dropped.unreadable_blocks,
                "recorded_end": dropped.recorded_end.map(|end| end.0),
            })),
        })
    };
    let (verdict, old_disks_tolerated) = match report.verdict {
        Verdict::Proven {
            old_disks_tolerated: 0,
        } => ("proven_if_no_disk_is_old", Some(0)),
        Verdict::Proven {
            old_disks_tolerated,
        } => ("proven", Some(old_disks_tolerated)),
        Verdict::NotProven => ("not_proven", None),
    };
    let missing = report
        .missing_blocks
        .iter()
        .map(|it| json!({"first": it.start, "last": it.end - 1}));
    json!({
        "cluster": report.cluster.name,
        "replicas": report.cluster.replicas,
        "new_founding": report.founding.to_string(),
        "recovered_before": report.recovered_before,
        "kept": head(report.kept),
        "holders": numbers(report.holders),
        "committed": head(report.committed),
        "leaves_closed": report.leaves_closed,
        "verdict": verdict,
        "old_disks_tolerated": old_disks_tolerated,
        "witnesses": numbers(report.witnesses),
        "unchecked": numbers(report.unchecked),
        "not_compared_yet": {"replicas": numbers(pending.disks), "archive": pending.archive},
        "witnesses_needed": report.witnesses_needed,
        "disks": report.disks.iter().map(disk).collect::<Vec<_>>(),
        "left_out": numbers(report.left_out),
        "missing_blocks": missing.collect::<Vec<_>>(),
        "backup_file": backup_file(report).to_string(),
        "disks_needed": report.disks_needed,
        "token": (report.disks_needed == 0).then(|| plan.token().to_string()),
    })
}

/// A line that says whether the plan was applied to a directory now or earlier.
pub fn describe_applied(replica: ReplicaId, path: &Path, applied: Applied) -> String {
    match applied {
        Applied::Now => format!(
            "Applied the plan to replica {replica}, in {}.",
            path.display()
        ),
        Applied::Already => format!(
            "Replica {replica}, in {}, already has this plan.",
            path.display()
        ),
    }
}

/// The same as [`describe_applied`], as JSON.
pub fn applied_json(replica: ReplicaId, path: &Path, applied: Applied) -> Value {
    let applied = if applied == Applied::Now {
        "now"
    } else {
        "already"
    };
    json!({"replica": replica.0, "data": path.to_string_lossy(), "applied": applied})
}

fn superblock_name(superblock: SuperblockStatus) -> &'static str {
    match superblock {
        SuperblockStatus::Intact => "intact",
        SuperblockStatus::HeadLost => "head_lost",
        SuperblockStatus::Empty => "marked_empty",
        SuperblockStatus::Unused => "formatted",
        SuperblockStatus::Missing => "none",
    }
}

fn backup_file(report: &Report) -> FileName {
    FileName::Recovery(report.founding.incarnation)
}

fn place(head: Head) -> String {
    match head.blocks {
        0 => "position 0".into(),
        _ => format!("position {} ({})", head.position, time(head.time.0)),
    }
}

fn replicas(set: ReplicaSet) -> String {
    let numbers: Vec<_> = set.iter().map(|replica| replica.to_string()).collect();
    format!(
        "replica{} {}",
        if set.len() == 1 { "" } else { "s" },
        numbers.join(", ")
    )
}

fn blocks(count: u64, kind: &str) -> String {
    format!("{count} {kind} block{}", if count == 1 { "" } else { "s" })
}
