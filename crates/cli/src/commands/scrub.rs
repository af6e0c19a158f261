//! `mendlog scrub`: has running replicas verify their disks now, instead of waiting for the
//! background scrubber.

use std::time::Duration;

use futures::future::join_all;
use mendlog_client::api::Role;
use mendlog_client::{AccountId, Replica};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::coverage::Coverage;
use super::status;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};

/// How long a replica may take to get what was committed before the scrub began.
const LAG_WAIT: Duration = Duration::from_secs(5);

/// Have running replicas read back all that they store, and repair what is damaged
#[derive(clap::Args)]
#[command(after_help = "\
It waits for as long as the reading takes, and exits 1 if any damage is left, if a replica has yet to
fetch part of the ledger, if none is serving, if the replicas do not all hold the same ledger, or if a load
balancer may have hidden some of them. Only the operator may scrub.

Examples:
  mendlog scrub
  mendlog scrub --addresses ledger-3:7400")]
pub struct Args {
    #[command(flatten)]
    coverage: Coverage,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct Scrubbed<'a> {
    address: &'a str,
    checked_blocks: u64,
    damaged_blocks: u64,
    repaired_blocks: u64,
}

/// Runs `mendlog scrub`.
pub async fn run(args: Args) -> Result {
    let replicas = args.cluster.replicas()?;
    let before = status::ask(&replicas).await;
    let statuses = before.iter().flat_map(|it| &it.status);
    // A replica's own commit position is no further than its log, so its peers' word counts too.
    let of_peers = statuses
        .clone()
        .flat_map(|it| &it.peers)
        .map(|it| it.applied_position);
    let committed = statuses
        .map(|it| it.commit_position)
        .chain(of_peers)
        .max()
        .unwrap_or(0);
    let mut scrubbed = Vec::new();
    let mut failures = Vec::new();
    for (replica, result) in replicas
        .iter()
        .zip(join_all(replicas.iter().map(Replica::scrub)).await)
    {
        match result {
            Ok(result) => scrubbed.push(Scrubbed {
                address: replica.address(),
                checked_blocks: result.checked_blocks,
                damaged_blocks: result.damaged_blocks,
                repaired_blocks: result.repaired_blocks,
            }),
            Err(error) => failures.push(error),
        }
    }
    args.format.print(&scrubbed, table)?;

    let last_failure = failures.pop();
    failures
        .iter()
        .for_each(|error| eprintln!("error: {error}"));
    let left: u64 = scrubbed
        .iter()
        .map(|result| result.damaged_blocks.saturating_sub(result.repaired_blocks))
        .sum();
    if left > 0 {
        last_failure.inspect(|error| eprintln!("error: {error}"));
        return Err(
            Error::new(format!("{left} damaged blocks are not yet repaired"))
                .help(
                    "replicas keep looking for intact copies; `mendlog status` says what they lack",
                )
                .exit(Exit::Failed),
        );
    }
    // A scrub checks each disk only against its own hashes, so also check that all replicas hold
    // the same ledger.
    let reports = reports_at(&replicas, committed).await;
    let mismatches = status::mismatches(&reports);
    if !mismatches.is_empty() {
        last_failure.inspect(|error| eprintln!("error: {error}"));
        return Err(mismatches.into_iter().fold(
            Error::new("not every disk holds the same ledger"),
            Error::help,
        ));
    }
    // A replica waits for its rebuild before it scrubs, but not for one that cannot go on.
    let statuses = reports.iter().flat_map(|report| &report.status);
    let rebuilding = statuses.filter(|status| {
        // An empty replica learns what it lacks only from a view.
        let lacks_blocks = status.missing_blocks > 0 || status.durable_position == 0;
        status.durable_position < committed
            || status.catch_up.is_set()
            || status.role == Role::ROLE_RECOVERING && lacks_blocks
    });
    let rebuilding: Vec<u32> = rebuilding.map(|status| status.replica).collect();
    if !rebuilding.is_empty() {
        last_failure.inspect(|error| eprintln!("error: {error}"));
        return Err(Error::new(format!(
            "replicas {rebuilding:?} have yet to fetch part of the ledger, so it was not checked"
        ))
        .help("`mendlog status` says what they wait for; scrub again once they have caught up"));
    }
    if let Some(error) = last_failure {
        return Err(error.into());
    }
    if let Some(why) = reports.iter().find_map(|it| it.error.as_deref()) {
        return Err(
            Error::new(format!("a replica did not say how much it holds: {why}"))
                .exit(Exit::NoAnswer),
        );
    }
    // A connection that broke may have been made again to another replica.
    let mut answers = Vec::new();
    for (first, last) in before.iter().zip(&reports) {
        let last = last.status.as_ref().expect("every replica has answered");
        if first
            .status
            .as_ref()
            .is_some_and(|it| it.member != last.member)
        {
            let address = &first.address;
            return Err(Error::new(format!(
                "{address} has led to two replicas, so neither may have been checked"
            ))
            .help("give --addresses each replica's own address, and not a load balancer's"));
        }
        answers.push((&*first.address, last));
    }
    args.coverage.check(&answers).await?;
    // Disks that were all rolled back agree with each other. Only a view shows where the log ends,
    // and only an answer shows that the view has passed the checks of a cold start.
    let client = args.cluster.client()?;
    let has_view = is_any_in_a_view(&before) || is_any_in_a_view(&reports);
    if !has_view || client.account(AccountId(1)).await.is_err() {
        return Err(Error::new(
            "none of these replicas is serving, so their disks may lack part of the ledger",
        )
        .help("`mendlog status` says what they wait for; scrub again once they serve"));
    }
    Ok(())
}

fn is_any_in_a_view(reports: &[status::Report]) -> bool {
    let mut statuses = reports.iter().flat_map(|it| &it.status);
    statuses.any(|it| it.role == Role::ROLE_PRIMARY || it.role == Role::ROLE_BACKUP)
}

/// The replicas' reports, once one is in a view and all hold `position`, or after [`LAG_WAIT`].
async fn reports_at(replicas: &[Replica], position: u64) -> Vec<status::Report> {
    let deadline = Instant::now() + LAG_WAIT;
    loop {
        let reports = status::ask(replicas).await;
        let mut statuses = reports.iter().flat_map(|it| &it.status);
        let all_hold = statuses.all(|it| it.durable_position >= position);
        if all_hold && is_any_in_a_view(&reports) || Instant::now() >= deadline {
            return reports;
        }
        sleep(LAG_WAIT / 50).await;
    }
}

fn table(scrubbed: &[Scrubbed]) -> String {
    let rows = scrubbed.iter().map(|result| {
        let [checked, damaged, repaired] = [
            result.checked_blocks,
            result.damaged_blocks,
            result.repaired_blocks,
        ]
        .map(|count| count.to_string());
        [result.address.to_owned(), checked, damaged, repaired]
    });
    output::table(
        ["REPLICA", ">BLOCKS CHECKED", ">DAMAGED", ">REPAIRED"],
        rows,
    )
}
