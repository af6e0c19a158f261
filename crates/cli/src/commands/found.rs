//! `mendlog found`: allows a new cluster's machines to format their disks.
//!
//! The machines' side is in `start/first_start.rs`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use mendlog_base::{MachineId, ReplicaId};
use mendlog_client::Replica;
use tokio::time::{Instant, sleep};

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::founders;
use crate::output::print;

/// The pause between attempts to reach a machine, or to see whether it has formatted its disk.
const RETRY_PERIOD: Duration = Duration::from_millis(200);

/// Found a cluster on the machines that `mendlog init` has set up
///
/// Each machine formats its disk once all have been allowed to, and have found the archive unused. It is
/// safe to run again: it records the machines, and never allows another in the place of one.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog found --config harrowgate/operator.toml")]
pub struct Args {
    /// The directory that records the machines. Always give the same one, as `mendlog init` does
    #[arg(long, value_name = "DIR", env = "MENDLOG_FOUNDERS")]
    founders: PathBuf,
    /// How long to wait for the machines to start, and to format their disks
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = humantime::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    cluster: Cluster,
}

/// How far one machine has got.
enum Progress {
    Formatted,
    /// It is not a founding member, and needs no permission.
    Bystander,
    /// It has the permission, or does not answer.
    Waiting(Error),
}

/// Runs `mendlog found`.
pub async fn run(args: Args) -> Result {
    let replicas = args.cluster.replicas()?;
    let deadline = Instant::now() + args.wait;
    let mut said = String::new();
    loop {
        let steps = join_all(replicas.iter().map(|it| allow(it, &args.founders))).await;
        let steps: Vec<Progress> = steps.into_iter().collect::<Result<_>>()?;
        let mut waiting = steps.into_iter().filter_map(|it| match it {
            Progress::Waiting(why) => Some(why),
            Progress::Formatted | Progress::Bystander => None,
        });
        let Some(why) = waiting.next() else {
            return print(
                "Each machine has its disk. `mendlog status --wait 5m` shows when the cluster serves.",
            );
        };
        if Instant::now() >= deadline {
            let error = why.during("the cluster is not founded yet");
            return Err(error
                .help("the machines that answered keep their permission, and this is safe to run again")
                .exit(Exit::NoAnswer));
        }
        if said != why.message() {
            said = why.message().into();
            eprintln!("waiting: {said}");
        }
        sleep(RETRY_PERIOD).await;
    }
}

/// Allows one machine to found the cluster, unless another has been allowed in its seat.
async fn allow(replica: &Replica, record: &Path) -> Result<Progress> {
    let address = replica.address();
    let status = match replica.status().await {
        Err(error @ mendlog_client::Error::Unavailable(_)) => {
            return Ok(Progress::Waiting(error.into()));
        }
        status => status?,
    };
    if status.member >= status.replicas {
        return Ok(Progress::Bystander);
    }
    // Only the minimal status lists no member.
    if status.members.is_empty() {
        let error = format!("{address} shows its full status only to an operator");
        return Err(Error::new(error).help("use the operator's certificate"));
    }
    let member = ReplicaId(status.member.try_into()?);
    let machine: MachineId = status.machine.parse().map_err(|_| {
        Error::new(format!("{address} shows no machine ID"))
            .help("a replica with no founding file needs `mendlog format`")
    })?;
    if founders::claim(record, member, machine)? != machine {
        return Err(Error::new(format!(
            "another machine has been allowed to found this cluster as member {member}, so {address} may not"
        ))
        .help("if the cluster has ever served, use `mendlog member replace`, or if it has lost its disks, `mendlog restore`")
        .help(format!("only to begin a new ledger, with none of any old one's payments, delete {}", record.display()))
        .exit(Exit::Refused));
    }
    match replica.allow_founding(&status.machine).await {
        Ok(None) => Ok(Progress::Formatted),
        Ok(Some(why)) => Ok(Progress::Waiting(Error::new(format!("{address}: {why}")))),
        Err(error @ mendlog_client::Error::Unavailable(_)) => Ok(Progress::Waiting(error.into())),
        Err(error @ mendlog_client::Error::Precondition(_)) => Err(Error::from(error)
            .during(address)
            .help("see \"If the cluster is not founded\" in docs/deploying.md")
            .exit(Exit::Refused)),
        Err(error) => Err(error.into()),
    }
}
