//! `mendlog format`: creates the data directory of one replica of a new cluster.

use mendlog_ledger::IdWindow;
use mendlog_replica::Cluster;

use crate::data::{Member, parse_id_window};
use crate::error::Result;
use crate::output::print;

/// Make the data directory of one founding member of a new cluster
///
/// A cluster is founded by formatting and starting all of its replicas, and then gets a random
/// identity. Never format again: to replace a disk, start the replica on an empty directory, and it
/// rebuilds from its peers. The machines that `mendlog init` sets up use `mendlog found` instead.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog format --data /var/lib/mendlog --cluster harrowgate --replica 0 --replicas 6")]
pub struct Args {
    #[command(flatten)]
    member: Member,
    /// How many replicas the cluster has. Six survive the loss of one site in three
    #[arg(long, value_name = "N", env = "MENDLOG_REPLICAS")]
    replicas: usize,
    #[command(flatten)]
    founding: FoundingFlags,
}

/// The choices that are written to a disk when it is formatted.
#[derive(clap::Args)]
pub struct FoundingFlags {
    /// The ID window: how long a transfer's ID is remembered for detecting duplicates, if there is
    /// an archive. Give a time, and optionally a count of entries, which is otherwise 4 billion for
    /// each 24h. An ID is forgotten only when that time has passed and that many newer entries have
    /// been logged. Use the same value on all replicas [default: 24h]
    #[arg(long, value_name = "TIME[,ENTRIES]", env = "MENDLOG_ID_WINDOW", value_parser = parse_id_window)]
    id_window: Option<IdWindow>,
}

impl FoundingFlags {
    /// Formats the member's data directory with these choices.
    pub fn format(&self, member: &Member, cluster: &Cluster) -> Result {
        member.format(cluster, self.id_window)
    }
}

/// Runs `mendlog format`.
pub fn run(
    Args {
        member,
        replicas,
        founding,
    }: Args,
) -> Result {
    founding.format(&member, &member.cluster(replicas, "--replicas")?)?;
    let Member {
        data,
        cluster,
        replica,
        ..
    } = member;
    print(format!(
        "Formatted {} for replica {replica} of {cluster:?}, a cluster of {replicas}.",
        data.display()
    ))
}
