//! Formats a restore's plan and result as text and as JSON.

use std::path::Path;

use mendlog_base::ReplicaId;
use mendlog_replica::restore::{Installed, Plan, RestoreError, Sources, Target};
use mendlog_store::Geometry;
use serde_json::{Value, json};

use crate::data::GeometryName;
use crate::output;

/// Warnings that a person must read before the plan is carried out.
pub fn concerns(plan: &Plan, sources: &Sources) -> Result<Vec<String>, RestoreError> {
    let mut concerns = Vec::new();
    if plan.stranded_blocks > 0 {
        concerns.push(format!(
            "the log has a hole after position {}, and up to {} blocks after it cannot be restored; give \
             the other store, or more disks with --salvage, if you have them",
            plan.kept.position, plan.stranded_blocks
        ));
    }
    if sources.without_unused_stores()?.buckets.len() < sources.buckets.len() {
        concerns.push("one of the stores is empty; if it should not be, check its URL, and that it is mounted".to_owned());
    }
    // Warn if the incarnation to restore was itself created by a restore and has not been used.
    // Without the warning, an operator who ran the same command on six machines would make six
    // successive restores.
    if let Some(earlier) = Plan::published(sources, plan.parent)?
        && (plan.target, plan.is_rehearsal) == (Target::End, false)
        && earlier.head() == plan.kept
        && earlier.cluster == plan.cluster
    {
        concerns.push(format!(
            "incarnation {0} is itself a restore, and has logged nothing since; to go on with that one and not \
             replace it, run this command with --confirm {0}",
            plan.parent
        ));
    }
    Ok(concerns)
}

/// The plan as text.
pub fn describe(plan: &Plan, concerns: &[String]) -> String {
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
        format!("  Entries lost     {}", losses(plan)),
        format!("  Replayed from    {base}"),
        format!("  The old cluster  {old_cluster}"),
    ];
    lines.extend(concerns.iter().map(|concern| format!("warning: {concern}")));
    lines.join("\n")
}

fn losses(plan: &Plan) -> String {
    match (plan.target, plan.salvage) {
        (Target::Position(_) | Target::Time(_), _) => "all after those, as you asked".to_owned(),
        (Target::End, None) => {
            "any that had not reached the archive; surviving disks can supply them, with --salvage"
                .to_owned()
        }
        (Target::End, Some(salvage)) if salvage.is_complete => format!(
            "none that was acknowledged, as {} disks show, provided that they are not old copies",
            salvage.witnesses
        ),
        (Target::End, Some(salvage)) => format!(
            "perhaps some: it takes {} sound and current disks to rule that out, and these do not",
            salvage.witnesses_needed
        ),
    }
}

/// The plan as JSON.
pub fn to_json(plan: &Plan, concerns: &[String]) -> Value {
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
        "nothing_acknowledged_is_lost": plan.target == Target::End && plan.salvage.is_some_and(|it| it.is_complete),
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
