//! The commands that end a wait, and the code that sends such a decision.

use futures::future::join_all;
use mendlog_replica::WaitKind;

use super::status;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::print;

/// Let a cluster that has just started serve without an answer from one store of its archive
///
/// Only the stores can show that the disks are old copies, or that a restore has replaced the
/// cluster. So waive a store only if you know that neither is so. The waiver is for this start only.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog waive-store s3://harrowgate-ledger")]
pub struct WaiveStore {
    /// The store, as `mendlog status` names it
    store: String,
    #[command(flatten)]
    cluster: Cluster,
}

/// Let a cluster start from the latest log, when its disks disagree and none is from a copy
///
/// The replicas cannot tell old disks from those of a copy of the cluster, such as a staging one.
/// A copy's entries could replace real ones. So first start every replica that is down, and stop any
/// whose disk is a copy's. If the status says that too few replicas have kept their state, you must
/// also be sure that no disk has been rolled back, or acknowledged payments can be lost.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog accept-log 81234-5f0c9a7e21d4b386")]
pub struct AcceptLog {
    /// The log, as `mendlog status` names it
    log: String,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog accept-log`.
pub async fn accept_log(args: AcceptLog) -> Result {
    send(&args.cluster, WaitKind::Log, &args.log).await
}

/// Confirm that the clocks are right, when they have jumped forward, or moved on by more than a day
///
/// Check the date on the replicas' machines first. Holds whose deadlines have passed by those clocks
/// will expire, and the log's time never goes back.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog accept-time")]
pub struct AcceptTime {
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog accept-time`.
pub async fn accept_time(args: AcceptTime) -> Result {
    send(&args.cluster, WaitKind::Time, "").await
}

/// Confirm that a stopped cluster has moved to these machines
///
/// The archive cannot tell a move from a copy, such as a staging system, that was given the real
/// stores. So confirm only if the old replicas were stopped before their directories were copied,
/// and have not run since. They can never serve again.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog accept-move")]
pub struct AcceptMove {
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog accept-move`.
pub async fn accept_move(args: AcceptMove) -> Result {
    send(&args.cluster, WaitKind::Move, "").await
}

/// Runs `mendlog waive-store`.
pub async fn waive_store(args: WaiveStore) -> Result {
    send(&args.cluster, WaitKind::Store, &args.store).await
}

/// Sends a decision to every replica. It fails unless at least one of them was waiting for it.
pub async fn send(cluster: &Cluster, kind: WaitKind, subject: &str) -> Result {
    let replicas = cluster.replicas()?;
    let calls = replicas.iter().map(|it| it.end_wait(kind.label(), subject));
    let answers = join_all(calls).await;
    let accepted = answers.iter().filter(|it| matches!(it, Ok(true))).count();
    if accepted > 0 {
        return print(
            "The cluster has taken the decision. `mendlog status` shows whether it waits for anything else.",
        );
    }
    if answers.iter().all(|it| it.is_err())
        && let Some(Err(error)) = answers.into_iter().next()
    {
        return Err(error.into());
    }
    let reports = status::ask(&replicas).await;
    let mut statuses = reports.iter().flat_map(|report| &report.status);
    let help = match statuses.find_map(|status| status.wait.as_option()) {
        Some(wait) => format!("{}; the command for that is `{}`", wait.doubt, wait.command),
        None => "none of the replicas that answered is waiting for a decision".to_owned(),
    };
    let error = Error::new("no replica is waiting for that decision, so nothing has changed");
    Err(error.help(help).exit(Exit::Failed))
}
