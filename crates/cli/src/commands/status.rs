//! `mendlog status`: prints a table of all replicas' roles, progress and health.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use futures::future::join_all;
use mendlog_client::Cause;
use mendlog_client::Replica;
use mendlog_client::api::{GetStatusResponse, MemberStatus, Role, StoreStatus};
use mendlog_server::{ReplicaReport, Verdict};
use serde::Serialize;

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format, table};

/// How long to wait for a replica's status. It answers from memory, so one that takes longer is
/// shown as silent.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// How often `--wait` asks the replicas again.
const WAIT_PERIOD: Duration = Duration::from_millis(200);

/// How many entries a replica may have yet to apply, and still be up to date for `--wait`. A replica
/// that is further behind would delay payments if it had to take over as primary.
const MAX_LAG: u64 = 20_000;

/// For `--wait`, each replica must have heard from every other this recently.
const MAX_SILENCE: Duration = Duration::from_millis(500);

const MISMATCH_SECTION: &str = "A disk with another ledger";

/// Show whether the cluster serves, what a restore would lose, and each replica's health
///
/// It exits with 0 if a primary is among those that answer, and with 5 if not.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog status
  mendlog status --addresses a:7400,b:7400,c:7400 --json
  mendlog status --wait 10m && systemctl restart mendlog")]
pub struct Args {
    /// Wait this long for it to be safe to stop a replica: all are serving, up to date and
    /// undamaged. Exit with 5 if they are not by then
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// One replica's answer to a status request.
#[derive(Serialize)]
pub struct Report {
    /// The address that was asked.
    pub address: String,
    /// The replica's status, if it answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<GetStatusResponse>,
    /// Why the replica did not answer, if it did not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The cause of that error.
    #[serde(skip)]
    pub cause: Cause,
}

impl Report {
    /// The replica's status, unless it is the minimal one, whose role, positions and lists say nothing. A replica that
    /// may have missed a denial shows only that to all but the operator.
    fn full_status(&self) -> Option<&GetStatusResponse> {
        self.status.as_ref().filter(|it| !it.version.is_empty())
    }
}

/// One line of `--json`. Each has the same verdict, so that a script can read any of them.
#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    report: &'a Report,
    verdict: &'a Verdict,
}

/// Runs `mendlog status`.
pub async fn run(args: Args) -> Result {
    let (reports, reason_not_to_stop) = await_spare(&args.cluster.replicas()?, args.wait).await;
    let verdict = &verdict(&reports);
    let lines: Vec<_> = reports
        .iter()
        .map(|report| Line { report, verdict })
        .collect();
    args.format.print(&lines, |_| describe(verdict, &reports))?;
    if let Some(reason) = args.wait.and(reason_not_to_stop) {
        let error = Error::new(format!("it is not safe to stop a replica: {reason}"));
        return Err(error
            .help("stop no replica until this succeeds; --addresses must give all of them")
            .exit(Exit::NoAnswer));
    }
    let mut statuses = reports.iter().flat_map(|report| &report.status).peekable();
    let error = if statuses.peek().is_none() {
        Error::new("no replica answered")
            .hint(reports.iter().map(|it| it.cause))
            .help("check --addresses, or start a local cluster with `mendlog dev`")
    } else if !statuses.any(|status| status.role == Role::ROLE_PRIMARY) {
        let help = match reports
            .iter()
            .flat_map(|report| &report.status)
            .any(|it| !it.trouble.is_empty())
        {
            true => {
                "they say why above; docs/troubleshooting.md has more, under \"When writes are refused\""
            }
            false => {
                "if --addresses gives all of them, they are choosing one: ask again in a moment"
            }
        };
        let is_minimal = |it: &Report| it.status.is_some() && it.full_status().is_none();
        match reports.iter().any(is_minimal) {
            true => Error::new("none of these replicas says that it is the primary")
                .help("ask again in a moment, or with the operator's certificate"),
            false => Error::new("none of these replicas is the primary").help(help),
        }
    } else {
        return Ok(());
    };
    Err(error.exit(Exit::NoAnswer))
}

/// Asks the replicas for their status, and with `wait`, goes on for that long until it is safe to stop
/// one. Returns the last answers, and why it is not safe if it is not.
pub async fn await_spare(
    replicas: &[Replica],
    wait: Option<Duration>,
) -> (Vec<Report>, Option<String>) {
    let deadline = Instant::now() + wait.unwrap_or_default();
    let mut reports = ask(replicas).await;
    let mut committed = commit_position(&reports);
    // Under load some replica always trails the primary, so each answer is compared with what had
    // been committed at the previous one. That takes at least two answers.
    let mut is_first = wait.is_some();
    while (is_first || Instant::now() < deadline)
        && reason_not_to_stop(&reports, committed).is_some()
    {
        is_first = false;
        committed = commit_position(&reports);
        tokio::time::sleep(WAIT_PERIOD).await;
        reports = ask(replicas).await;
    }
    drop_surplus(&mut reports);
    let reason = reason_not_to_stop(&reports, committed);
    (reports, reason)
}

/// The verdict on the cluster that has given these answers.
pub fn verdict(reports: &[Report]) -> Verdict {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let seats = statuses.clone().map(|it| it.replicas).max().unwrap_or(0);
    // A minimal status has a replica's trouble, but does not show that it is not the primary.
    let telling = reports.iter().filter_map(|report| {
        let in_trouble = report.status.as_ref().filter(|it| !it.trouble.is_empty());
        report.full_status().or(in_trouble)
    });
    let telling = Vec::from_iter(telling.map(ReplicaReport::from));
    let mut verdict = Verdict::of(seats, &telling);
    if telling.is_empty() && statuses.count() > 0 {
        verdict.summary = "not known: no replica has shown its full status".into();
    }
    verdict
}

/// The highest position that any replica knows to be committed.
fn commit_position(reports: &[Report]) -> u64 {
    let statuses = reports.iter().flat_map(|report| &report.status);
    statuses.map(|it| it.commit_position).max().unwrap_or(0)
}

/// Why stopping a replica now could interrupt payments, if it could. A replica can stand in for
/// another only if the primary gets its durable acks. So it must have flushed the log up to
/// `committed`, and every replica must hear it, since any may be the next primary.
fn reason_not_to_stop(reports: &[Report], committed: u64) -> Option<String> {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let Some(primary) = statuses.clone().find(|it| it.role == Role::ROLE_PRIMARY) else {
        return Some("none of the replicas that answered is the primary".into());
    };
    let unfit = (0..primary.replicas).find_map(|replica| {
        let Some(status) = statuses.clone().find(|it| it.replica == replica) else {
            return Some(format!("replica {replica} did not answer"));
        };
        let is_serving = status.role == Role::ROLE_PRIMARY || status.role == Role::ROLE_BACKUP;
        let lag = primary
            .applied_position
            .saturating_sub(status.applied_position);
        let problem =
            if !is_serving || status.view != primary.view || status.founding != primary.founding {
                "is not serving"
            } else if status.catch_up.is_set() || lag > MAX_LAG {
                "is catching up"
            } else if status.damaged_blocks > 0 || !status.trouble.is_empty() {
                "is damaged or in trouble"
            } else if status.durable_position < committed {
                "has not flushed the committed log"
            } else if !hears(primary, replica) {
                "is not heard by the primary"
            } else if !status.warnings.is_empty() {
                "has a warning"
            } else if !status.receipt_key_error.is_empty() {
                "cannot use its receipt key"
            } else {
                return None;
            };
        Some(format!("replica {replica} {problem}"))
    });
    let mut seated = statuses.filter(|it| it.replica < primary.replicas);
    unfit.or_else(|| {
        seated.find_map(|status| {
            let unheard = (0..primary.replicas).find(|&it| !hears(status, it))?;
            Some(format!(
                "replica {unheard} is not heard by replica {}",
                status.replica
            ))
        })
    })
}

fn hears(status: &GetStatusResponse, replica: u32) -> bool {
    let mut peers = status.peers.iter().filter(|it| it.replica == replica);
    replica == status.replica
        || peers.any(|it| it.silent_milliseconds <= MAX_SILENCE.as_millis() as u64)
}

/// Asks all `replicas` for their status, concurrently.
pub async fn ask(replicas: &[Replica]) -> Vec<Report> {
    join_all(replicas.iter().map(async |replica| {
        let answer = tokio::time::timeout(STATUS_TIMEOUT, replica.status()).await;
        let why = answer.as_ref().ok().and_then(|it| it.as_ref().err()?.why());
        let cause = why.map(|it| it.cause()).unwrap_or_default();
        let answer = match answer {
            Ok(answer) => answer.map_err(|error| match error {
                mendlog_client::Error::Unavailable(why) => why.to_string(),
                error => error.to_string(),
            }),
            Err(_) => Err(format!(
                "{} was silent for {STATUS_TIMEOUT:?}",
                replica.address()
            )),
        };
        Report {
            address: replica.address().into(),
            error: answer.as_ref().err().cloned(),
            cause,
            status: answer.ok(),
        }
    }))
    .await
}

/// Drops the last reports if their addresses did not answer and there are more addresses than
/// replicas. The default `--addresses` has six, but `mendlog dev` may be running fewer replicas.
fn drop_surplus(reports: &mut Vec<Report>) {
    if let Some(replicas) = reports
        .iter()
        .flat_map(|report| &report.status)
        .map(|status| status.members.len().max(status.replicas as usize))
        .max()
    {
        while reports.len() > replicas
            && reports.last().is_some_and(|report| report.status.is_none())
        {
            reports.pop();
        }
    }
}

fn describe(verdict: &Verdict, reports: &[Report]) -> String {
    let headings = [
        "ADDRESS",
        ">REPLICA",
        "ROLE",
        ">VIEW",
        ">COMMIT",
        ">APPLIED",
        ">DAMAGED",
        ">MISSING",
        ">REPAIRED",
        ">STORED",
        ">FREE",
    ];
    let remarks = reports.iter().flat_map(|report| match &report.status {
        Some(status) => remarks(status),
        None => report.error.iter().cloned().collect(),
    });
    let table = table(headings, reports.iter().map(row));
    [verdict.summary.clone(), verdict.restore.clone(), table]
        .into_iter()
        .chain(remarks)
        .chain(members(reports))
        .chain(rehearsal(reports))
        .chain(archive_lines(reports))
        .chain(disk_forecast(reports))
        .chain(versions(reports))
        .chain(level(reports))
        .chain(incarnation(reports))
        .chain(receipts(reports))
        .chain(mismatches(reports))
        .collect::<Vec<_>>()
        .join("\n")
}

/// One line that says which members are not in their founding places, if any are.
fn members(reports: &[Report]) -> Option<String> {
    let status = best_informed(reports)?;
    let changed = status
        .members
        .iter()
        .filter(|it| it.member != it.replica || it.replica >= status.replicas);
    let parts: Vec<_> = changed
        .map(|it| {
            format!(
                "{} is replica {} ({})",
                it.member,
                it.replica,
                place(status, it)
            )
        })
        .collect();
    (!parts.is_empty()).then(|| format!("members: {}", parts.join(", ")))
}

/// The status whose list of members is likeliest to be current.
pub fn best_informed(reports: &[Report]) -> Option<&GetStatusResponse> {
    let statuses = reports
        .iter()
        .flat_map(|it| &it.status)
        .filter(|it| !it.members.is_empty());
    statuses.max_by_key(|it| (it.role == Role::Primary, it.members_serial, it.view))
}

/// The kind of place that a member has.
pub fn place(status: &GetStatusResponse, member: &MemberStatus) -> &'static str {
    match member.retired {
        true => "retired",
        false if member.replica < status.replicas => "seat",
        false => "standby",
    }
}

/// One line for each build that the replicas run, with its wire versions and the level that it
/// offers. The replicas are listed only if their builds differ.
fn versions(reports: &[Report]) -> Vec<String> {
    let mut builds = BTreeMap::<String, BTreeSet<u32>>::new();
    for status in reports.iter().filter_map(Report::full_status) {
        let wire = match (status.oldest_wire_version, status.newest_wire_version) {
            (oldest, newest) if oldest == newest => format!("wire version {newest}"),
            (oldest, newest) => format!("wire versions {oldest} and {newest}"),
        };
        let build = format!(
            "{}, with {wire} and level {}",
            status.version, status.offered_level
        );
        builds.entry(build).or_default().insert(status.replica);
    }
    let line = |(build, replicas)| match builds.len() {
        1 => format!("version: {build}"),
        _ => format!("version: {build}, on replicas {replicas:?}"),
    };
    builds.iter().map(line).collect()
}

/// A line with the incarnation of a ledger that has been restored, which senders name to pass the fence.
fn incarnation(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let newest = statuses.max_by_key(|it| it.applied_position)?;
    (newest.incarnation != 0).then(|| format!("incarnation: {}", newest.incarnation))
}

/// A line with the ledger's level, which also says whether the level can be raised.
fn level(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let members = statuses.filter(|status| !status.founding.is_empty());
    let level = members.clone().map(|it| it.level).max()?;
    let offered = members.clone().map(|it| it.offered_level).min()?;
    let replicas: BTreeSet<u32> = members.clone().map(|it| it.replica).collect();
    let have_all_answered = members
        .clone()
        .all(|it| (0..it.replicas).all(|seat| replicas.contains(&seat)));
    let raising = members.map(|it| it.required_level).max()?;
    let line = if raising > level {
        format!("level: {level}; a raise to {raising} is in a log, and has not taken effect")
    } else if have_all_answered && offered > level {
        format!(
            "level: {level}; every replica offers {offered}, so `mendlog level raise {offered}` would finish the upgrade"
        )
    } else {
        format!("level: {level}")
    };
    Some(line + risks(level))
}

/// A line that says what can go wrong until the ledger is raised from `level`.
fn risks(level: u32) -> &'static str {
    match level {
        ..6 => {
            "\n  risk below level 6: a start of the whole cluster needs the previous release or \
             `mendlog recover`. Take the steps in CHANGELOG.md, and then raise the level"
        }
        _ => "",
    }
}

/// Formats a line with the range of positions that have receipts. Returns `None` if nothing has
/// been signed.
fn receipts(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let newest = statuses.max_by_key(|status| status.signed_position)?;
    let (first, last) = (newest.first_receipt_position, newest.signed_position);
    (last > 0).then(|| format!("receipts: signed from position {first} to {last}"))
}

/// One line for each store of the archive, and one for each distinct error that replicas report
/// about that store. Further lines name the replicas that were started without a store that other
/// replicas have.
fn archive_lines(reports: &[Report]) -> Vec<String> {
    let mut stores = BTreeMap::<&str, Vec<(u32, &StoreStatus)>>::new();
    let mut without = BTreeSet::new();
    let mut with = BTreeSet::new();
    for status in reports.iter().filter_map(Report::full_status) {
        match status.archive.stores.is_empty() {
            true => without.insert(status.replica),
            false => with.insert(status.replica),
        };
        for store in &status.archive.stores {
            stores
                .entry(&store.url)
                .or_default()
                .push((status.replica, store));
        }
    }
    let mut lines = Vec::new();
    for (url, views) in &stores {
        // Replicas take turns to upload, so show the store's status from the replica that reports
        // the highest uploaded position.
        let best = views.iter().map(|(_, store)| store);
        let best = best.max_by_key(|store| (store.uploaded_position, store.lag_milliseconds));
        lines.extend(best.map(|store| {
            let lag = output::span(Duration::from_millis(store.lag_milliseconds));
            format!(
                "archive {url}: has position {}, and is {lag} behind",
                store.uploaded_position
            )
        }));
        let statuses = reports.iter().flat_map(|report| &report.status);
        let newest = statuses.max_by_key(|it| it.applied_position);
        let mut records = newest.iter().flat_map(|it| &it.archive.recorded_stores);
        if records.any(|it| it.name == *url && it.state == mendlog_client::api::StoreState::Dropped)
        {
            lines.push(format!(
                "archive {url}: it has been dropped; restart the replicas without it, or keep it with `mendlog archive drop '{url}' --cancel`"
            ));
        }
        let users = views.iter().map(|&(replica, _)| replica).collect();
        let others: BTreeSet<_> = with.difference(&users).collect();
        if !others.is_empty() {
            lines.push(format!(
                "archive {url}: replicas {others:?} were started without this store; give all the same --archive"
            ));
        }
        let mut failures = BTreeMap::<_, BTreeSet<u32>>::new();
        for (replica, store) in views.iter().filter(|(_, store)| !store.detail.is_empty()) {
            failures
                .entry((&store.health, &store.detail))
                .or_default()
                .insert(*replica);
        }
        for ((health, detail), replicas) in failures {
            lines.push(format!(
                "archive {url}: {health} for replicas {replicas:?}: {detail}"
            ));
        }
    }
    if !stores.is_empty() && !without.is_empty() {
        lines.push(format!(
            "replicas {without:?} were started without --archive"
        ));
    }
    lines
}

/// A line that says so, if the cluster was restored as a rehearsal.
fn rehearsal(reports: &[Report]) -> Option<String> {
    let mut statuses = reports.iter().flat_map(|report| &report.status);
    let is_rehearsal = statuses.any(|it| {
        it.founding
            .parse()
            .is_ok_and(mendlog_replica::Founding::is_rehearsal)
    });
    is_rehearsal.then(|| {
        "This is a rehearsal: it writes to no store, and no restore will keep its entries".into()
    })
}

/// A line that says when the first disk will be full, if any is filling.
fn disk_forecast(reports: &[Report]) -> Option<String> {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let (seconds, replica) = statuses
        .filter_map(|it| Some((it.disk_seconds_left?, it.replica)))
        .min()?;
    let left = output::span(Duration::from_secs(seconds));
    Some(format!(
        "disks: at the recent rate, the first to fill will be replica {replica}'s, in {left}"
    ))
}

/// One line for each sign that the replicas do not all hold the same ledger. Empty if they do.
pub fn mismatches(reports: &[Report]) -> Vec<String> {
    let statuses = reports.iter().flat_map(|report| &report.status);
    let mut members = BTreeMap::<&str, BTreeSet<u32>>::new();
    let mut foreign = BTreeMap::<u32, BTreeSet<u32>>::new();
    let mut diverged = BTreeMap::<u32, BTreeSet<u32>>::new();
    for status in statuses.filter(|status| !status.founding.is_empty()) {
        members
            .entry(&status.founding)
            .or_default()
            .insert(status.replica);
        for &peer in &status.diverged_replicas {
            diverged.entry(peer).or_default().insert(status.replica);
        }
        for &peer in &status.foreign_replicas {
            foreign.entry(peer).or_default().insert(status.replica);
        }
    }
    let mut lines = Vec::new();
    if members.len() > 1 {
        let groups = members
            .iter()
            .map(|(founding, replicas)| format!("{replicas:?} are of founding {founding}"));
        let groups = groups.collect::<Vec<_>>().join(", and ");
        lines.push(format!(
            "the replicas hold different ledgers under one name: {groups}"
        ));
    }
    // If the replicas have split into two groups that ignore each other, each group reports the
    // other as foreign. List a replica only if at least as many replicas ignore it as are in its
    // own group, so that the larger group is not blamed.
    let size_of_side = |replica| {
        members
            .values()
            .find(|side| side.contains(replica))
            .map_or(0, BTreeSet::len)
    };
    for (peer, others) in foreign
        .iter()
        .filter(|(peer, others)| size_of_side(peer) <= others.len())
    {
        lines.push(format!(
            "replica {peer}: replicas {others:?} ignore it, as its disk is of another founding"
        ));
    }
    for (peer, others) in diverged {
        lines.push(format!(
            "replica {peer}: replicas {others:?} ignore it, as it has committed other entries"
        ));
    }
    if !lines.is_empty() {
        lines.push(format!(
            "erase no disk; docs/troubleshooting.md says what to do, under {MISMATCH_SECTION:?}"
        ));
    }
    lines
}

fn row(report: &Report) -> [String; 11] {
    let Some(status) = report.full_status() else {
        let mut row = std::array::from_fn(|_| "-".into());
        (row[0], row[2]) = (report.address.clone(), "no answer".into());
        if let Some(minimal) = &report.status {
            (row[1], row[2]) = (minimal.replica.to_string(), "not shown".into());
        }
        return row;
    };
    let role = match status.role.as_known() {
        Some(Role::ROLE_PRIMARY) => "primary",
        Some(Role::ROLE_BACKUP) if status.replica >= status.replicas => "standby",
        Some(Role::ROLE_BACKUP) => "backup",
        Some(Role::ROLE_CHANGING_VIEW) => "changing view",
        Some(Role::ROLE_RECOVERING) => "recovering",
        _ => "unknown",
    };
    [
        report.address.clone(),
        status.replica.to_string(),
        role.into(),
        status.view.to_string(),
        status.commit_position.to_string(),
        status.applied_position.to_string(),
        status.damaged_blocks.to_string(),
        status.missing_blocks.to_string(),
        status.repaired_blocks.to_string(),
        ByteSize(status.stored_bytes).to_string(),
        ByteSize(status.free_bytes).to_string(),
    ]
}

fn remarks(status: &GetStatusResponse) -> Vec<String> {
    let catch_up = status.catch_up.as_option().map(|catch_up| {
        let left = catch_up
            .seconds_left
            .map(|left| humantime::format_duration(Duration::from_secs(left)));
        let left = left
            .map(|left| format!(", about {left} left"))
            .unwrap_or_default();
        format!(
            "catching up, {:.0}% done{left}",
            (100.0 * catch_up.progress).floor()
        )
    });
    let trouble = Some(status.trouble.clone()).filter(|trouble| !trouble.is_empty());
    let key_error = (!status.receipt_key_error.is_empty())
        .then(|| format!("cannot use its receipt key: {}", status.receipt_key_error));
    let is_minimal = status.version.is_empty().then(|| {
        "it shows its full status only to the operator, until it has heard from a majority"
            .to_owned()
    });
    catch_up
        .into_iter()
        .chain(is_minimal)
        .chain(trouble)
        .chain(status.warnings.iter().chain(&status.notices).cloned())
        .chain(key_error)
        .map(|remark| format!("replica {}: {remark}", status.replica))
        .collect()
}

#[cfg(test)]
mod tests {
    use mendlog_client::api::PeerStatus;

    use super::*;

    /// The reports of three replicas that have all applied position 9. Replica 0 is the primary.
    fn reports(durable_at_2: u64, silence_of_2: u64) -> Vec<Report> {
        let peer = |replica, silent_milliseconds| PeerStatus {
            replica,
            silent_milliseconds,
            ..Default::default()
        };
        let report = |replica, role: Role, durable_position| Report {
            address: String::new(),
            error: None,
            cause: Cause::Other,
            status: Some(GetStatusResponse {
                replica,
                replicas: 3,
                version: "0.7.0".into(),
                role: role.into(),
                applied_position: 9,
                durable_position,
                peers: vec![peer(0, 0), peer(1, 0), peer(2, silence_of_2)],
                ..Default::default()
            }),
        };
        vec![
            report(0, Role::ROLE_PRIMARY, 9),
            report(1, Role::ROLE_BACKUP, 9),
            report(2, Role::ROLE_BACKUP, durable_at_2),
        ]
    }

    #[test]
    fn a_minimal_status_is_not_read_as_a_full_one() {
        let mut reports = reports(9, 0);
        for status in reports.iter_mut().flat_map(|it| &mut it.status) {
            status.archive.get_or_insert_default().stores = vec![StoreStatus::default()];
        }
        let mut hide = |replica: u32| {
            reports[replica as usize].status = Some(GetStatusResponse {
                replica,
                replicas: 3,
                role: Role::ROLE_RECOVERING.into(),
                ..Default::default()
            });
            describe(&verdict(&reports), &reports)
        };
        for (replica, summary) in [(2, "serving"), (0, "not known"), (1, "not known")] {
            let said = hide(replica);
            assert!(said.starts_with(summary), "{said}");
            assert!(said.contains("only to the operator"), "{said}");
            for untrue in [
                "--archive",
                "version: ,",
                "recovering",
                "no replica answered",
            ] {
                assert!(!said.contains(untrue), "{said}");
            }
        }
    }

    #[test]
    fn no_replica_can_be_spared_unless_the_backups_hear_each_other() {
        let mut reports = reports(9, 0);
        reports[1].status.as_mut().unwrap().peers[2].silent_milliseconds = 1000;
        assert_eq!(
            reason_not_to_stop(&reports, 9).unwrap(),
            "replica 2 is not heard by replica 1"
        );
    }

    #[test]
    fn no_replica_can_be_spared_unless_the_primary_gets_every_durable_ack() {
        assert_eq!(reason_not_to_stop(&reports(9, 0), 9), None);
        assert_eq!(
            reason_not_to_stop(&reports(8, 0), 9).unwrap(),
            "replica 2 has not flushed the committed log"
        );
        assert_eq!(
            reason_not_to_stop(&reports(9, 1000), 9).unwrap(),
            "replica 2 is not heard by the primary"
        );
    }
}
