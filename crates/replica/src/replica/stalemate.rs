//! Tells the operator why no log can be chosen for a view, and what ends the wait.
//! `docs/troubleshooting.md` quotes these messages.

use std::time::{Duration, UNIX_EPOCH};

use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_vsr::{Cause, Part, Report, Stalemate, TrustLevel, Witness};

use crate::{Decision, Wait, WaitKind};

const STOP_COPIES: &str =
    "if a disk is from a copy of the cluster, stop its replica and move its directory aside";

/// The wait that `mendlog accept-log` can end, if any log is acceptable.
pub(super) fn wait(stalemate: &Stalemate) -> Option<Wait> {
    if !stalemate.is_confirmed {
        return None;
    }
    let decision = Decision {
        kind: WaitKind::Log,
        subject: log_name(stalemate.doubt.acceptable?),
    };
    let doubt = describe(stalemate);
    Some(Wait { doubt, decision })
}

/// The name by which `mendlog accept-log` knows a log: its last position, and part of its hash.
fn log_name(head: Head) -> String {
    format!("{}-{:016x}", head.position, head.hash.short())
}

/// Says what is in doubt, and lists the logs. If there is an acceptable log, the text ends with the
/// condition on which the operator may accept it.
pub(super) fn describe(stalemate: &Stalemate) -> String {
    let doubt = stalemate.doubt;
    let suspects = doubt.suspects;
    let is_sound_suspect =
        |it: &Witness| suspects.contains(it.replica) && it.report.trust_level.is_sound();
    let has_sound_suspect = stalemate.witnesses.iter().any(is_sound_suspect);
    let behind = behind_a_commit(&stalemate.witnesses);
    let cause = match doubt.cause {
        Cause::Conflict => format!(
            "some disk is old or is a copy's, and replicas {suspects:?} may have acknowledged \
             entries that another log would replace"
        ),
        Cause::LacksCommit => format!(
            "replica {} has the latest view but lacks entries that another has committed",
            suspects.iter().next().unwrap_or(ReplicaId(0))
        ),
        // The cause has no variant of its own, since peers and notes at level 5 could not read one.
        Cause::UnknownStart if !has_denied_start(stalemate) && !behind.is_empty() => format!(
            "replicas {suspects:?} have committed entries that replicas {behind:?} lack and that no \
             machine remembers, so either their disks are a copy's, or the others are old or have \
             lost their last writes"
        ),
        Cause::UnknownStart if has_denied_start(stalemate) => format!(
            "replicas {suspects:?} have entries from after a start that the rest know nothing of, \
             so either their disks are a copy's, or others are old"
        ),
        Cause::OtherEnvironment | Cause::UnknownStart => format!(
            "the disks of replicas {suspects:?} last ran with other addresses or another CA than \
             the rest know of, and may have entries that the rest lack"
        ),
        Cause::BareMajority if has_sound_suspect => format!(
            "the logs of replicas {suspects:?} end in a block that is intact nowhere, and the rest \
             are too few to show that it was never acknowledged, since one of their disks may be old"
        ),
        Cause::BareMajority => format!(
            "replicas {suspects:?} have lost their state, and the rest are too few to show that \
             none of their own disks is old"
        ),
        Cause::LostTail => format!(
            "the logs of replicas {suspects:?} have lost their last blocks, and too few replicas \
             have the later view that dropped those blocks"
        ),
    };
    let advice = match (doubt.acceptable, doubt.is_bare_majority) {
        (None, _) => "erase no disk".to_string(),
        (Some(head), true) => format!(
            "if no disk is a copy's or has been rolled back, the log that ends at position {} has \
             every acknowledged entry",
            head.position
        ),
        (Some(head), false) => format!(
            "if no running replica has a copy's disk, and all that have this cluster's are up, the \
             log that ends at position {} is the latest",
            head.position
        ),
    };
    let logs = list_logs(&stalemate.witnesses);
    format!("{cause} ({logs}); start any replica that is down; {STOP_COPIES}; {advice}")
}

/// Whether a suspect has been through a cold start that at least half of the witnesses lack.
fn has_denied_start(stalemate: &Stalemate) -> bool {
    let witnesses = &stalemate.witnesses;
    let suspects = stalemate.doubt.suspects;
    let suspects = witnesses.iter().filter(|it| suspects.contains(it.replica));
    suspects.flat_map(|it| it.lineage.names()).any(|name| {
        let deniers = witnesses.iter().filter(|it| it.lineage.lacks(name));
        deniers.count() * 2 >= witnesses.len()
    })
}

/// The sound replicas whose logs end before another's commit point.
fn behind_a_commit(witnesses: &[Witness]) -> ReplicaSet {
    let committed = witnesses.iter().map(|it| it.report.commit.blocks).max();
    let sound = witnesses
        .iter()
        .filter(|it| it.report.trust_level.is_sound());
    let behind = sound.filter(|it| Some(it.report.head.blocks) < committed);
    behind.map(|it| it.replica).collect()
}

/// Describes each distinct log, and names its holders.
fn list_logs(witnesses: &[Witness]) -> String {
    let mut logs: Vec<(String, ReplicaSet)> = Vec::new();
    for &Witness {
        replica,
        report,
        part,
        ..
    } in witnesses
    {
        let Report { log_view, head, .. } = report;
        let mut log = match report.trust_level {
            TrustLevel::Empty if head.blocks == 0 => "empty".to_string(),
            _ => format!(
                "view {log_view}, log {}, last entry at {}",
                log_name(head),
                humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(head.time.0))
            ),
        };
        if part == Part::Departed {
            log += ", now down";
        }
        match logs.iter_mut().find(|it| it.0 == log) {
            Some((_, holders)) => holders.insert(replica),
            None => logs.push((log, [replica].into_iter().collect())),
        }
    }
    let lines = logs
        .iter()
        .map(|(log, holders)| format!("{holders:?}: {log}"));
    lines.collect::<Vec<_>>().join("; ")
}
