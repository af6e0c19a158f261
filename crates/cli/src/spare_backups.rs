//! Chooses the replicas from which a command reads much of the log.

use std::time::Duration;

use futures::future::join_all;
use mendlog_client::{Client, api};

use crate::connect::Cluster;
use crate::error::Result;

/// How long a replica has to say that it is a backup.
const STATUS_WAIT: Duration = Duration::from_millis(500);

/// At least one client. Each prefers another backup, and can fall back on any replica.
pub async fn spare_backups(cluster: &Cluster) -> Result<Vec<Client>> {
    let replicas = cluster.replicas()?;
    let ask = |it| tokio::time::timeout(STATUS_WAIT, mendlog_client::Replica::status(it));
    let statuses = join_all(replicas.iter().map(ask)).await;
    let mut clients = Vec::new();
    for (nth, status) in statuses.iter().enumerate() {
        let Ok(Ok(status)) = status else { continue };
        // A majority is left alone, so that no commit has to wait for a replica that is being read.
        let spare = (status.replicas as usize).saturating_sub(1) / 2;
        if status.role == api::Role::ROLE_BACKUP && clients.len() < spare {
            let mut addresses = cluster.addresses.clone();
            addresses.rotate_left(nth);
            let mut options = cluster.options()?;
            options.in_order = true;
            clients.push(Client::new(&addresses, options)?);
        }
    }
    if clients.is_empty() {
        clients.push(cluster.client()?);
    }
    Ok(clients)
}
