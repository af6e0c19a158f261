//! Formats a restore's plan and result as text and as JSON.

use std::path::Path;

use mendlog_base::ReplicaId;
use mendlog_offline::restore::{Installed, Lost, Plan};
use mendlog_store::Geometry;
use serde_json::{Value, json};

use crate::data::GeometryName;
use crate::output;

/// The plan as text.
pub fn describe(plan: &Plan, lost: Lost, concerns: &[String]) -> String {
    let kept = match plan.kept.position.0 {
        0 => "none".to_owned(),
        last => format!(
            "positions 1 to {last}, the last logged at {}",
            output::time(plan.kept.time.0)
        ),
    };
    let base = plan.base.map_or("the start of the log".to_owned(), |base| {
        format!("the checkpoint at position {}", base.head.position)
    });
    let old_cluster = if plan.is_rehearsal {
        "goes on: this is a rehearsal, and writes nothing to the archive"
    } else if plan.has_archive {
        "is told to stop. Replicas that cannot reach the archive will not hear, so stop them yourself"
    } else {
        "must never be started again. With no archive, nothing can tell it to stop"
    };
    let mut lines = vec![
        format!(
            "Restore of ledger {}, from incarnation {}",
            plan.founding.ledger, plan.parent
        ),
        format!("  New incarnation  {}", plan.founding.incarnation),
        format!(
            "  New cluster      {:?}, of {} replicas",
            plan.cluster.name, plan.cluster.replicas
        ),
        format!("  Entries kept     {kept}"),
        format!("  Entries lost     {}", losses(lost)),
        format!("  Replayed from    {base}"),
        format!("  The old cluster  {old_cluster}"),
    ];
    lines.extend(concerns.iter().map(|concern| format!("warning: {concern}")));
    lines.join("\n")
}

fn losses(lost: Lost) -> String {
    match lost {
        Lost::Nothing(witnesses) => format!(
            "none that was acknowledged, as {witnesses} disks show, provided that they are not old copies"
        ),
        Lost::NothingRecent(witnesses) => format!(
            "none after the checkpoint, as {witnesses} disks show, provided that they are not old copies"
        ),
        Lost::AfterTarget => "all after those, as you asked".to_owned(),
        Lost::Unarchived => {
            "any that had not reached the archive; surviving disks can supply them, with --salvage"
                .to_owned()
        }
        Lost::Unknown => "perhaps some that were acknowledged: see the warnings".to_owned(),
        Lost::AsConfirmed => "any after those, as was shown when the plan was confirmed".to_owned(),
    }
}

/// The plan as JSON.
pub fn to_json(plan: &Plan, lost: Lost, concerns: &[String]) -> Value {
    json!({
        "ledger": plan.founding.ledger.to_string(),
        "parent_incarnation": plan.parent,
        "incarnation": plan.founding.incarnation,
        "cluster": plan.cluster.name,
        "replicas": plan.cluster.replicas,
        "rehearsal": plan.is_rehearsal,
        "kept_position": plan.kept.position.0,
        "kept_time": output::time(plan.kept.time.0),
        "checkpoint_position": plan.base.map_or(0, |base| base.head.position.0),
        "nothing_acknowledged_is_lost": matches!(lost, Lost::Nothing(_)),
        "warnings": concerns,
    })
}

/// What was restored, and what to do next, as text.
pub fn describe_installed(
    plan: &Plan,
    directories: &[(&Path, ReplicaId)],
    installed: &Installed,
) -> String {
    let mut lines = vec![String::new()];
    for (path, replica) in directories {
        lines.push(match installed.already.contains(replica) {
            true => format!(
                "{} was restored earlier as replica {replica}, and was left alone.",
                path.display()
            ),
            false if installed.late.contains(replica) => format!(
                "Restored {} as replica {replica}. The cluster could have started without it, so it counts as \
                 empty until it has caught up.",
                path.display()
            ),
            false => format!("Restored {} as replica {replica}.", path.display()),
        });
    }
    if let Some(first) = installed.lost_blocks.first() {
        lines.push(format!(
            "warning: {} blocks of history, from block {first} of the log, have no intact copy. The balances are \
             right, but the cluster will treat those entries as lost",
            installed.lost_blocks.len()
        ));
    }
    if directories.len() < plan.cluster.replicas.into() {
        let incarnation = plan.founding.incarnation;
        lines.push(format!(
            "For the other replicas, run `mendlog restore` with --confirm {incarnation}."
        ));
    }
    let geometry = GeometryName::flag_for(plan.cluster.geometry)
        .filter(|_| plan.cluster.geometry != Geometry::STANDARD);
    let geometry = geometry
        .map(|name| format!(" --geometry {name}"))
        .unwrap_or_default();
    let archive = if plan.has_archive && !plan.is_rehearsal {
        " and the same --archive"
    } else {
        ""
    };
    lines.push(format!(
        "Start the replicas with --cluster {}{geometry}{archive}. Check the ledger, and then run `mendlog open`.",
        plan.cluster.name
    ));
    lines.join("\n")
}

/// What was restored, as JSON.
pub fn installed_json(
    plan: &Plan,
    directories: &[(&Path, ReplicaId)],
    installed: &Installed,
) -> Value {
    let directory = |(path, replica): &(&Path, ReplicaId)| json!({"data": path.to_string_lossy(), "replica": replica.0, "already": installed.already.contains(replica)});
    json!({
        "incarnation": plan.founding.incarnation,
        "restored": directories.iter().map(directory).collect::<Vec<_>>(),
        "lost_blocks": installed.lost_blocks,
    })
}
