//! `mendlog format`: makes a founding member.

use crate::data::Member;
use crate::error::Result;
use crate::output::print;

/// Make the data directory of one founding member of a new cluster
///
/// A cluster is founded by formatting and starting all of its replicas, and then gets a random
/// identity. Never format again: to replace a disk, start the replica on an empty directory, and it
/// rebuilds from its peers.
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
}

pub fn run(Args { member, replicas }: Args) -> Result {
    member.format(&member.cluster(replicas, "--replicas")?)?;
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
