//! Formats a plan as text and as JSON, for `restore` and `recover` alike.

use mendlog_base::ReplicaSet;
use mendlog_offline::restore::{Loss, LossKind, Plan, SuperblockStatus, SurveyedDisk};
use serde_json::{Value, json};

use super::room::CopySize;
use crate::output::{table, time};

/// The plan as text.
pub fn describe(plan: &Plan, size: Option<CopySize>) -> String {
    let report = plan.report();
    let mut sections = vec![summary(plan, size)];
    if !report.disks.is_empty() {
        let row = |disk: &SurveyedDisk| {
            [
                disk.name.clone(),
                superblock_name(disk.superblock).replace('_', " "),
                disk.log_view.to_string(),
                disk.committed.position.to_string(),
                disk.last.position.to_string(),
                if disk.is_witness { "yes" } else { "no" }.into(),
            ]
        };
        let headings = [
            "DISK",
            "SUPERBLOCK",
            ">LOG VIEW",
            ">COMMITTED",
            ">LAST ENTRY",
            "WITNESS",
        ];
        sections.push(table(headings, report.disks.iter().map(row)));
    }
    if report.given_up().next().is_none() {
        sections.push("This plan keeps all that these sources hold.".into());
    }
    let given_up = [LossKind::Branch, LossKind::Uncompared, LossKind::Unreadable];
    for (heading, kinds) in [
        ("GIVEN UP:", &given_up[..]),
        (
            "MISSING, so the cluster will refuse writes until the bytes are put back:",
            &[LossKind::Hole],
        ),
        (
            "NOT READ, and so given up. If any of these still exists, give it now:",
            &[LossKind::Gone],
        ),
    ] {
        let losses = report.losses.iter().filter(|it| kinds.contains(&it.kind));
        let line = |loss| match plan.given_up_earlier.contains(loss) {
            true => format!("\n  {loss} (an earlier plan has already given this up)"),
            false => format!("\n  {loss}"),
        };
        let lines: String = losses.map(line).collect();
        sections.extend((!lines.is_empty()).then(|| format!("{heading}{lines}")));
    }
    sections.extend(plan.first_rewritten().map(|first| {
        let last = plan.kept.position;
        format!(
            "Position {last} is inside a batch, whose positions {first} to {last} the plan writes again, with the same \
             outcomes. Those are NOT given up, although the old blocks that held them may be listed above."
        )
    }));
    let unknowns = report.census.unknowns.iter();
    let unknowns: String = unknowns.map(|it| format!("\n  {it}")).collect();
    sections.push(format!(
        "NOT KNOWN. Any payment that this hides is given up too:{unknowns}"
    ));
    sections.push(match report.old_disks_tolerated() {
        None => "ACKNOWLEDGED PAYMENTS MAY BE LOST that none of these sources holds: too few disks can show where the \
            log ended.\nCheck that the last entry's time is when the cluster stopped, and reconcile with the banks.".into(),
        Some(tolerated) => format!(
            "The witnesses show where the log ended. If {} or more of them are old copies of their disks, \
            payments that none of these sources holds may be lost too.",
            tolerated + 1
        ),
    });
    if report.given_up().next().is_some() || report.old_disks_tolerated().is_none() {
        sections.push(format!(
            "The plan keeps {} of the refusals that it gives up. Any other no longer holds its ID, so the banks must \
            cancel their failures. Entries that were not read may include denials and freezes.",
            plan.kept_refusals()
        ));
    }
    sections.extend(report.cautions.iter().map(|it| format!("warning: {it}")));
    sections.push(match disks_needed(plan) {
        0 => format!("TOKEN: {}", report.token),
        needed => format!("This plan cannot be applied, as it has too few disks to form a view. Add {needed} more, which may be \
            empty directories."),
    });
    sections.join("\n\n")
}

fn summary(plan: &Plan, size: Option<CopySize>) -> String {
    let kept = match plan.kept.position.0 {
        0 => "none".to_owned(),
        last => format!(
            "positions 1 to {last}, the last logged at {}",
            time(plan.kept.time.0)
        ),
    };
    let old_cluster = if plan.is_rehearsal {
        "goes on: this is a rehearsal, which writes to no store, and whose entries no restore will keep"
    } else if plan.has_archive {
        "can never start again. Running replicas that cannot reach the archive will not hear, so stop and seal them"
    } else {
        "must never be started again. With no archive, nothing can tell it to stop"
    };
    let stores = &plan.report().census.stores;
    let mut rows = vec![
        (
            "New incarnation",
            incarnation(plan).map_or("is drawn when you confirm the plan".into(), |it| {
                it.to_string()
            }),
        ),
        (
            "New cluster",
            format!(
                "{:?}, of {} replicas",
                plan.cluster.name, plan.cluster.replicas
            ),
        ),
        ("Entries kept", kept),
        (
            "Stores read",
            if stores.is_empty() {
                "none".into()
            } else {
                stores.join(", ")
            },
        ),
    ];
    rows.extend(plan.base.map(|base| {
        let position = base.head.position;
        ("Checkpoint", format!("at position {position}. To read all the history before it, run `mendlog scrub` and `mendlog archive verify`"))
    }));
    rows.extend(size.map(|it| ("To copy", it.describe())));
    if plan.is_in_place() {
        rows.push((
            "Taken over",
            format!(
                "replicas {:?}. No view forms without one of {:?}, and no other disk can rejoin",
                plan.members(),
                plan.holders()
            ),
        ));
    }
    rows.push(("The old cluster", old_cluster.into()));
    let kind = match (plan.is_in_place(), plan.is_rehearsal) {
        (true, _) => "Recovery",
        (false, true) => "Rehearsal",
        (false, false) => "Restore",
    };
    let rows: String = rows
        .iter()
        .map(|(name, value)| format!("\n  {name:<17}{value}"))
        .collect();
    format!(
        "{kind} of ledger {}, from incarnation {}{rows}",
        plan.founding.ledger,
        plan.kept_incarnation()
    )
}

/// The plan as JSON.
pub fn to_json(plan: &Plan, size: Option<CopySize>) -> Value {
    let report = plan.report();
    let numbers = |set: ReplicaSet| set.iter().map(|it| it.0).collect::<Vec<_>>();
    let disk = |disk: &SurveyedDisk| {
        json!({
            "name": disk.name,
            "superblock": superblock_name(disk.superblock),
            "log_view": disk.log_view.0,
            "committed_position": disk.committed.position.0,
            "last_position": disk.last.position.0,
        })
    };
    let loss = |loss: &Loss| {
        json!({
            "kind": format!("{:?}", loss.kind).to_lowercase(),
            "source": loss.source,
            "incarnation": loss.incarnation,
            "hash": loss.id.to_string(),
            "first_position": loss.entries.map(|it| it.first.0),
            "last_position": loss.entries.map(|it| it.last.0),
        })
    };
    let warnings = report.losses.iter().map(Loss::to_string);
    let warnings = warnings.chain(report.cautions.iter().map(ToString::to_string));
    json!({
        "ledger": plan.founding.ledger.to_string(),
        "parent_incarnation": plan.kept_incarnation(),
        "incarnation": incarnation(plan),
        "cluster": plan.cluster.name,
        "replicas": plan.cluster.replicas,
        "rehearsal": plan.is_rehearsal,
        "kept": {"position": plan.kept.position.0, "time": time(plan.kept.time.0), "hash": plan.kept.hash.to_string()},
        "kept_position": plan.kept.position.0,
        "kept_time": time(plan.kept.time.0),
        "checkpoint_position": plan.base.map_or(0, |base| base.head.position.0),
        "bytes_to_copy": size.map(|it| it.bytes),
        "seconds_to_copy_at_1_gbit": size.map(CopySize::seconds),
        "stores": report.census.stores,
        "disks": report.disks.iter().map(disk).collect::<Vec<_>>(),
        "witnesses": numbers(report.witnesses),
        "old_disks_tolerated": report.old_disks_tolerated(),
        "holders": numbers(plan.holders()),
        "given_up": report.losses.iter().map(loss).collect::<Vec<_>>(),
        "not_known": report.census.unknowns.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "warnings": warnings.collect::<Vec<_>>(),
        "keeps_all_that_these_sources_hold": report.given_up().next().is_none(),
        "may_lose_entries": report.may_lose_entries(),
        "kept_refusals": plan.kept_refusals(),
        "leaves_closed": report.leaves_closed,
        "disks_needed": disks_needed(plan),
        "token": (disks_needed(plan) == 0).then(|| report.token.to_string()),
    })
}

/// The new incarnation, once it has been drawn.
fn incarnation(plan: &Plan) -> Option<u64> {
    plan.is_numbered().then_some(plan.founding.incarnation)
}

/// How many more directories a recovery needs before it can be applied.
pub fn disks_needed(plan: &Plan) -> usize {
    if plan.is_in_place() {
        plan.disks_needed()
    } else {
        0
    }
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
