//! `mendlog check-upgrade`: says whether a running cluster can be moved to this binary's release, one
//! replica at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_base::Level;
use mendlog_client::api::GetStatusResponse;
use mendlog_replica::WireVersion;
use serde::Serialize;

use super::compare::ReplayFlags;
use super::status::{self, Report};
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};

/// How long the replicas have to show that one of them can be stopped.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// A store that is further behind than this would lose too much if the upgrade went wrong.
const MAX_ARCHIVE_LAG: Duration = Duration::from_secs(60);

/// Check that the cluster can be upgraded to this release while it serves
///
/// Run it with the new binary, before you install that on any replica. It changes nothing, and prints a
/// line for each check. It exits with 0 if all pass, with 1 if one fails, and with 5 if no replica answers.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  ./mendlog check-upgrade
  ./mendlog check-upgrade --replay --archive s3://harrowgate-ledger")]
pub struct Args {
    /// Also check that this release, given the archive, works out the same state as the replicas have.
    /// It takes as much memory as a replica
    #[arg(long)]
    replay: bool,
    #[command(flatten)]
    replay_flags: ReplayFlags,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// The result of one check.
#[derive(Serialize)]
struct Check {
    check: &'static str,
    passed: bool,
    detail: String,
}

/// What a check found: a fact if it passed, and what to do if it failed.
type Finding = std::result::Result<String, String>;

/// Runs `mendlog check-upgrade`.
pub async fn run(args: Args) -> Result {
    let (reports, reason_not_to_stop) =
        status::await_spare(&args.cluster.replicas()?, Some(SETTLING_TIME)).await;
    let statuses: Vec<_> = reports.iter().flat_map(|it| &it.status).collect();
    if statuses.is_empty() {
        let said = reports.iter().find_map(|it| it.error.clone());
        let said = said.unwrap_or_default();
        let error = Error::new(format!("no replica answered: {said}"))
            .hint(reports.iter().map(|it| it.cause));
        return Err(error.exit(Exit::NoAnswer));
    }
    let mut findings = vec![
        ("replicas", replicas(&reports, reason_not_to_stop)),
        ("standbys", standbys(&reports)),
        ("level", level(&statuses)),
        ("wire", wire(&statuses)),
        ("archive", archive(&statuses)),
    ];
    if args.replay {
        let compared = args.replay_flags.compare(&args.cluster).await;
        let finding = match compared {
            Err(error) if error.code() == Exit::Usage => return Err(error),
            compared => compared
                .map(|it| it.to_string())
                .map_err(|it| it.message().into()),
        };
        findings.push(("state", finding));
    }
    let to_check = |(check, finding): (_, Finding)| Check {
        check,
        passed: finding.is_ok(),
        detail: finding.unwrap_or_else(|it| it),
    };
    let checks: Vec<_> = findings.into_iter().map(to_check).collect();
    let version = crate::VERSION;
    let is_ready = checks.iter().all(|it| it.passed);
    args.format.print(&checks, |checks| {
        let result = |it: &Check| if it.passed { "ok" } else { "FAILED" };
        let line = |it: &Check| format!("{:8}  {:6}  {}", it.check, result(it), it.detail);
        let ready = is_ready.then(|| {
            format!("The cluster is ready for mendlog {version}. First take the steps in its CHANGELOG.md, which this cannot check.")
        });
        Vec::from_iter(checks.iter().map(line).chain(ready)).join("\n")
    })?;
    if is_ready {
        return Ok(());
    }
    Err(
        Error::new(format!("the cluster is not ready for mendlog {version}"))
            .help("docs/operations.md has the procedure, under \"Upgrading\""),
    )
}

fn replicas(reports: &[Report], reason_not_to_stop: Option<String>) -> Finding {
    if let Some(why) = status::mismatches(reports)
        .into_iter()
        .next()
        .or(reason_not_to_stop)
    {
        return Err(format!("{why}; see `mendlog status`"));
    }
    match status::verdict(reports) {
        verdict if verdict.spare_replicas > Some(0) => Ok(verdict.summary),
        verdict => Err(format!(
            "it is {}, so a restart stops payments; see \"Migrating a stopped cluster\"",
            verdict.summary
        )),
    }
}

/// A standby that is left on the old release holds up the raise, and a change of members must end first.
fn standbys(reports: &[Report]) -> Finding {
    let Some(informed) = status::best_informed(reports) else {
        return Ok("there are none".into());
    };
    let has_answered = |member| {
        reports
            .iter()
            .flat_map(|it| &it.status)
            .any(|it| it.member == member)
    };
    let members = informed.members.iter();
    let standbys: Vec<_> = members
        .filter(|it| it.replica >= informed.replicas)
        .collect();
    for standby in &standbys {
        let member = standby.member;
        if standby.retired {
            return Err(format!(
                "member {member} is retired; finish its replacement with `mendlog member remove {member}`"
            ));
        }
        if !has_answered(member) || !standby.whole {
            return Err(format!(
                "member {member} did not answer, or is not whole; add it to --addresses, start it, or remove it"
            ));
        }
    }
    Ok(match standbys.len() {
        0 => "there are none".into(),
        count => format!("all {count} are whole, and must be upgraded too"),
    })
}

fn level(statuses: &[&GetStatusResponse]) -> Finding {
    let level = statuses.iter().map(|it| it.level).max().unwrap_or(0);
    let required = statuses
        .iter()
        .map(|it| it.required_level)
        .max()
        .unwrap_or(0);
    let [oldest, newest] = [Level::OLDEST_SERVED, Level::NEWEST].map(|it| u32::from(it.0));
    if required > level {
        Err(format!(
            "a raise to level {required} has not finished; run `mendlog level raise {required}` again"
        ))
    } else if level < oldest {
        Err(format!(
            "the ledger is at level {level}, and this release serves none below {oldest}; first raise it with the release that offers level {oldest}"
        ))
    } else if level > newest {
        Err(format!(
            "the ledger is at level {level}, and this release offers only {newest}; a level cannot be lowered"
        ))
    } else if level < newest {
        Ok(format!(
            "the ledger is at level {level}, and you can go back until you raise it to {newest}"
        ))
    } else {
        Ok(format!(
            "the ledger is at level {level}, which needs no raise"
        ))
    }
}

fn wire(statuses: &[&GetStatusResponse]) -> Finding {
    let [oldest, newest] = [WireVersion::OLDEST, WireVersion::NEWEST].map(|it| u32::from(it.0));
    let is_deaf = |it: &&&GetStatusResponse| {
        it.newest_wire_version < oldest || it.oldest_wire_version > newest
    };
    match statuses.iter().find(is_deaf) {
        Some(it) => Err(format!(
            "replica {} runs {}, which cannot talk to this release; go one release at a time",
            it.replica, it.version
        )),
        None => {
            let versions = BTreeSet::from_iter(statuses.iter().map(|it| &*it.version));
            Ok(format!(
                "this release can talk to {}",
                Vec::from_iter(versions).join(" and ")
            ))
        }
    }
}

fn archive(statuses: &[&GetStatusResponse]) -> Finding {
    let urls =
        |it: &GetStatusResponse| Vec::from_iter(it.archive.stores.iter().map(|it| it.url.clone()));
    for status in statuses {
        let replica = status.replica;
        if urls(status) != urls(statuses[0]) {
            return Err(format!(
                "replicas {} and {replica} have different stores; give all the same --archive",
                statuses[0].replica
            ));
        }
        for (nth, store) in status.archive.stores.iter().enumerate() {
            let lag = Duration::from_millis(store.lag_milliseconds);
            let problem = match &*store.health {
                "healthy" if lag > MAX_ARCHIVE_LAG => format!("{} behind", output::span(lag)),
                "healthy" => continue,
                health => health.into(),
            };
            return Err(format!(
                "store {nth} is {problem} for replica {replica}; see `mendlog status`"
            ));
        }
        if !status.archive.warning.is_empty() {
            return Err(format!(
                "replica {replica} says: {}",
                status.archive.warning
            ));
        }
    }
    Ok(match urls(statuses[0]).is_empty() {
        true => "there is none, so nothing could be restored without the disks".into(),
        false => "every store is healthy and up to date".into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ledger_or_a_replica_that_this_release_cannot_join_fails_its_check() {
        let at = |level, required_level| GetStatusResponse {
            level,
            required_level,
            ..Default::default()
        };
        let newest = u32::from(Level::NEWEST.0);
        for (status, passes) in [
            (at(4, 4), false),
            (at(5, 5), true),
            (at(5, 6), false),
            (at(newest, newest), true),
            (at(newest + 1, 0), false),
        ] {
            assert_eq!(level(&[&status]).is_ok(), passes, "{status:?}");
        }
        let speaking = |version: u8| GetStatusResponse {
            oldest_wire_version: version.into(),
            newest_wire_version: version.into(),
            ..Default::default()
        };
        let [oldest, newest] = [WireVersion::OLDEST.0, WireVersion::NEWEST.0];
        assert!(wire(&[&speaking(oldest), &speaking(newest)]).is_ok());
        assert!(wire(&[&speaking(oldest), &speaking(oldest - 1)]).is_err());
        assert!(wire(&[&speaking(newest + 1)]).is_err());
    }

    #[test]
    fn an_archive_whose_stores_are_healthy_fails_its_check_if_an_anchor_is_lost() {
        let mut status = GetStatusResponse::default();
        status.archive.get_or_insert_default().warning = "the anchor has lost its records".into();
        assert!(archive(&[&status]).is_err());
    }
}
