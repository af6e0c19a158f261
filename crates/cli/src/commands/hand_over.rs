//! `mendlog hand-over`, which moves the lead to another replica.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mendlog_client::Replica;
use mendlog_client::api::{HandOverResponse, Role};
use tokio::time::{sleep, timeout};

use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::output::print;

/// How long the successor is given to become the primary.
const PATIENCE: Duration = Duration::from_secs(10);

/// Make another replica the primary
///
/// Payments pause for a few round trips, and none fails. The cluster moves the lead again by itself
/// if another replica is much nearer to the rest, or was started with --prefer-primary.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog hand-over
  mendlog hand-over --to 2")]
pub struct Args {
    /// The replica that should lead [default: the best placed backup]
    #[arg(long, value_name = "REPLICA")]
    to: Option<u8>,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog hand-over`.
pub async fn run(args: Args) -> Result {
    let replicas = args.cluster.replicas()?;
    let (primary, number) = find_primary(&replicas).await?;
    if args.to.map(u32::from) == Some(number) {
        return print(format!("Replica {number} is already the primary."));
    }
    let HandOverResponse { successor, .. } = primary.hand_over(args.to).await?;
    let Some(successor) = successor else {
        let whom = args
            .to
            .map_or("any backup".to_owned(), |it| format!("replica {it}"));
        return Err(Error::new(format!(
            "replica {number} cannot hand over to {whom}, so nothing has changed"
        ))
        .help("a successor must be up, caught up and on this release; see `mendlog status`"));
    };
    let leader = async {
        loop {
            if let Some(leader) = leader_known_to(primary).await {
                return leader;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    match timeout(PATIENCE, leader).await {
        Ok(leader) if leader == successor => print(format!("Replica {leader} is now the primary.")),
        _ => Err(Error::new(format!(
            "replica {number} resigned, but replica {successor} has not taken over"
        ))
        .help("`mendlog status` shows which replica leads")),
    }
}

/// The first replica to say that it is the primary, and its number.
async fn find_primary(replicas: &[Replica]) -> Result<(&Replica, u32)> {
    let ask = async |replica| (replica, Replica::status(replica).await);
    let mut answers: FuturesUnordered<_> = replicas.iter().map(ask).collect();
    let mut failures = Vec::new();
    while let Some((replica, answer)) = answers.next().await {
        match answer {
            Ok(status) if status.role == Role::Primary => return Ok((replica, status.replica)),
            Ok(_) => {}
            Err(error) => failures.push(error),
        }
    }
    Err(match failures.len() == replicas.len() {
        true => failures.swap_remove(0).into(),
        false => Error::new("none of the replicas that answered is the primary")
            .help("give every replica's address, and see `mendlog status`"),
    })
}

/// The primary that this replica follows, if it is a backup.
async fn leader_known_to(replica: &Replica) -> Option<u32> {
    let status = replica.status().await.ok()?;
    let mut peers = status.peers.iter();
    let leader = peers.find(|it| it.role == Role::Primary && it.view == status.view)?;
    Some(leader.replica)
}
