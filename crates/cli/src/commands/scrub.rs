//! `mendlog scrub`: has running replicas check their disks now, rather than in their own time.

use futures::future::join_all;
use mendlog_client::Replica;
use serde::Serialize;

use super::status;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};

/// Have running replicas read back all that they store, and mend what is damaged
#[derive(clap::Args)]
#[command(after_help = "\
It waits for as long as the reading takes, and exits 1 if any damage is left, or if the replicas do not all
hold the same ledger. Only the operator may scrub.

Examples:
  mendlog scrub
  mendlog scrub --addresses ledger-3:7400")]
pub struct Args {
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

pub async fn run(args: Args) -> Result {
    let replicas = args.cluster.replicas()?;
    let (mut scrubbed, mut failures) = (Vec::new(), Vec::new());
    for (replica, result) in replicas
        .iter()
        .zip(join_all(replicas.iter().map(Replica::scrub)).await)
    {
        match result {
            Ok(pass) => scrubbed.push(Scrubbed {
                address: replica.address(),
                checked_blocks: pass.checked_blocks,
                damaged_blocks: pass.damaged_blocks,
                repaired_blocks: pass.repaired_blocks,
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
        .map(|pass| pass.damaged_blocks.saturating_sub(pass.repaired_blocks))
        .sum();
    if left > 0 {
        last_failure.inspect(|error| eprintln!("error: {error}"));
        return Err(
            Error::new(format!("{left} damaged blocks are not yet mended"))
                .help(
                    "replicas keep looking for intact copies; `mendlog status` says what they lack",
                )
                .exit(Exit::Failed),
        );
    }
    // Each replica checks its disk against its own hashes, which says nothing of whose ledger that
    // is.
    let mismatches = status::mismatches(&status::ask(&replicas).await);
    if !mismatches.is_empty() {
        last_failure.inspect(|error| eprintln!("error: {error}"));
        return Err(mismatches.into_iter().fold(
            Error::new("not every disk holds the same ledger"),
            Error::help,
        ));
    }
    last_failure.map_or(Ok(()), |error| Err(error.into()))
}

fn table(scrubbed: &[Scrubbed]) -> String {
    let rows = scrubbed.iter().map(|pass| {
        let [checked, damaged, repaired] = [
            pass.checked_blocks,
            pass.damaged_blocks,
            pass.repaired_blocks,
        ]
        .map(|count| count.to_string());
        [pass.address.to_owned(), checked, damaged, repaired]
    });
    output::table(["REPLICA", ">BLOCKS CHECKED", ">DAMAGED", ">MENDED"], rows)
}
