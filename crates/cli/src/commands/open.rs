//! `mendlog open`: opens a restored ledger to writes.

use std::collections::BTreeSet;

use mendlog_client::Control;
use serde_json::json;

use super::status;
use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::output::Format;

/// Open a restored ledger to writes and expiries; only the operator may
///
/// After `mendlog restore` the cluster answers reads, refuses writes and lets no hold expire, so
/// that you can check it and tell the banks. Holds whose time ran out meanwhile expire as soon as
/// it is opened.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog open`.
pub async fn run(args: Args) -> Result {
    let client = args.cluster.client()?;
    // Make a linearizable read, so that at least one replica's status reflects the `Restored`
    // entry.
    client.limits(None).await?;
    let reports = status::ask(&args.cluster.replicas()?).await;
    let statuses = reports.iter().flat_map(|report| &report.status);
    let foundings: BTreeSet<_> = statuses
        .clone()
        .map(|it| &it.founding)
        .filter(|it| !it.is_empty())
        .collect();
    if foundings.len() > 1 {
        return Err(
            Error::new("--addresses names replicas of more than one cluster")
                .help("give the restored cluster's only; `mendlog status` shows which those are"),
        );
    }
    let Some(latest) = statuses.max_by_key(|status| status.applied_position) else {
        return Err(Error::new("no replica gave its status").help("run this again"));
    };
    let incarnation = latest.incarnation;
    if !latest.closed {
        let unchanged = json!({"incarnation": incarnation, "position": null});
        return args
            .format
            .print_one(&unchanged, || "The ledger is already open.".to_owned());
    }
    let position = client
        .apply_controls(vec![Control::Open { incarnation }])
        .await?
        .all_accepted()?;
    args.format.print_one_written(
        &json!({"incarnation": incarnation, "position": position}),
        || format!("Opened the ledger at position {position}, in incarnation {incarnation}."),
    )
}
