//! Keeps a command that asks each replica from passing for a check of the whole cluster, when its
//! addresses lead through a load balancer to only a few of them.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use mendlog_client::api::GetStatusResponse;

use crate::error::{Error, Result};

/// The flag that accepts whichever replicas answer.
#[derive(clap::Args)]
pub struct Coverage {
    /// Succeed although the addresses may lead to a load balancer, and reach only some of the replicas
    #[arg(long)]
    partial: bool,
}

impl Coverage {
    /// Fails if these answers leave out some seats, unless the caller has evidently chosen them. It
    /// has if no member answered twice, and they are a majority or each was dialled at its own address.
    pub async fn check(&self, answers: &[(&str, &GetStatusResponse)]) -> Result {
        let seats = answers.iter().map(|it| it.1.replicas).max().unwrap_or(0);
        let reached = BTreeSet::from_iter(answers.iter().map(|it| it.1.replica));
        let missed: Vec<_> = (0..seats).filter(|it| !reached.contains(it)).collect();
        if missed.is_empty() || self.partial {
            return Ok(());
        }
        let mut are_all_direct = true;
        for (address, status) in answers {
            are_all_direct &= is_direct(address, status).await;
        }
        let is_majority = missed.len() * 2 < seats as usize;
        if reached.len() == answers.len() && (is_majority || are_all_direct) {
            return Ok(());
        }
        Err(Error::new(format!(
            "the addresses reach only replicas {reached:?} of {seats}, and may lead to a load balancer"
        ))
        .help("give --addresses each replica's own address; if only these are meant, add --partial"))
    }
}

/// Whether `address` can lead only to the socket on which the replica took the call.
async fn is_direct(address: &str, status: &GetStatusResponse) -> bool {
    let Ok(accepted) = status.accepted_at.parse::<SocketAddr>() else {
        return false;
    };
    let Ok(resolved) = tokio::net::lookup_host(address).await else {
        return false;
    };
    // One machine may have an address of each family.
    let of_its_family = resolved.filter(|it| it.is_ipv4() == accepted.is_ipv4());
    BTreeSet::from_iter(of_its_family) == BTreeSet::from([accepted])
}
