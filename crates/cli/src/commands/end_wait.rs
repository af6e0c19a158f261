//! The commands that end a wait, and the code that sends such a decision.

use futures::future::join_all;
use mendlog_replica::WaitKind;
use mendlog_server::ArchiveUrl;

use super::status;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::print;

/// Change the anchors, the buckets that say which incarnation of the ledger may start
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog anchor drop s3://harrowgate-ledger")]
pub struct Anchor {
    #[command(subcommand)]
    command: AnchorCommand,
}

#[derive(clap::Subcommand)]
enum AnchorCommand {
    /// Declare that an anchor is destroyed, and go on with the others
    ///
    /// A start of the whole cluster needs every store and most of the anchors, so a lost store holds it up.
    /// Such a start must keep half of the anchors. A cluster that is serving may drop any. If the anchor is only
    /// out of reach, payments that no other copy has are lost, and a plan that reads only that anchor
    /// makes a second ledger. If the bucket answers again, it is compared with the log and added anew.
    #[command(after_help = "\
Examples:
  mendlog anchor drop s3://harrowgate-ledger")]
    Drop {
        /// The anchor, as `mendlog status` names it
        url: String,
        #[command(flatten)]
        cluster: Cluster,
    },
}

/// Runs `mendlog anchor`.
pub async fn anchor(args: Anchor) -> Result {
    let AnchorCommand::Drop { url, cluster } = args.command;
    // A URL from the settings may have options that are no part of the anchor's name.
    let name = url.parse::<ArchiveUrl>().map_or(url, |it| it.to_string());
    send(&cluster, WaitKind::Store, &name).await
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
    let mut errors = answers.iter().filter_map(|it| it.as_ref().err());
    if let Some(refusal) = errors.find(|it| matches!(it, mendlog_client::Error::Precondition(_))) {
        return Err(refusal.clone().into());
    }
    if answers.iter().all(|it| it.is_err())
        && let Some(Err(error)) = answers.into_iter().next()
    {
        return Err(error.into());
    }
    let reports = status::ask(&replicas).await;
    let mut statuses = reports.iter().flat_map(|report| &report.status);
    let help = match statuses.find_map(|status| status.wait.as_option()) {
        Some(wait) if kind == WaitKind::Store && wait.subject == subject && !subject.is_empty() => {
            "only the primary can drop an anchor; give --addresses every replica, and try again".to_owned()
        }
        Some(wait) if wait.command.is_empty() => wait.doubt.clone(),
        Some(wait) => format!("{}; the command for that is `{}`", wait.doubt, wait.command),
        None if kind == WaitKind::Store => {
            "only the primary can drop an anchor, and only one that gives it no answer; `mendlog archive drop` removes a store that works".to_owned()
        }
        None => "none of the replicas that answered is waiting for a decision".to_owned(),
    };
    let error = Error::new("no replica is waiting for that decision, so nothing has changed");
    Err(error.help(help).exit(Exit::Failed))
}
