//! `mendlog archive drop`: has the cluster prove its other stores whole, and then give one up.

use std::time::Duration;

use mendlog_client::api::{GetStatusResponse, StoreRecord, StoreState};
use mendlog_client::{Control, Replica};
use mendlog_ledger::StoreName;
use mendlog_server::ArchiveUrl;
use serde_json::json;

use crate::commands::status;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::Format;

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// Stop relying on one of the archive's stores, once the others are shown to be whole
///
/// The cluster downloads all the history from the stores that stay, and copies to them whatever they
/// lack. That can take days. This command waits for it. If it is interrupted the cluster goes on,
/// and running it again resumes the wait. When it succeeds, restart the replicas one at a time
/// without the store. Delete nothing from the store before then.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog archive drop s3://old-ledger
  mendlog archive drop s3://old-ledger --cancel")]
pub struct Args {
    /// The store's URL, as `mendlog status` shows it
    #[arg(value_name = "URL")]
    store: String,
    /// Keep the store after all
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog archive drop`.
pub async fn run(args: Args) -> Result {
    let url = args.store.parse::<ArchiveUrl>();
    let name = StoreName::of(&url.map_or(args.store, |it| it.to_string())).to_string();
    let cancel = args.cancel;
    let replicas = args.cluster.replicas()?;
    let before = newest_status(&replicas).await.ok_or_else(|| {
        Error::new("no replica answered")
            .help("check --addresses with `mendlog status`")
            .exit(Exit::NoAnswer)
    })?;
    check(&before.archive.recorded_stores, &name)?;

    let control = Control::DropStore {
        name: name.clone(),
        cancel,
    };
    let receipts = args.cluster.client()?.apply_controls(vec![control]).await?;
    let position = receipts.all_accepted()?;
    if !cancel {
        wait_for_proof(&replicas, &before, &name, position).await?;
    }
    let result = json!({"store": name, "dropped": !cancel, "position": position});
    args.format.print_one_written(&result, || match cancel {
        true => format!("The store {name} stays in use."),
        false => format!(
            "Dropped {name}: the ledger is whole without it. \
             Restart the replicas one at a time without it, and delete nothing from it until then."
        ),
    })
}

/// Explains a request that the ledger would refuse. What was typed is neither logged nor quoted
/// unless it names a store, since it may hold a key.
fn check(recorded: &[StoreRecord], name: &str) -> Result {
    let error = if recorded.is_empty() {
        Error::new("the ledger records no stores")
            .help("it records them from level 4, and a replica shows them only to the operator, if it has --archive")
    } else if recorded.iter().all(|it| it.name != name) {
        let names: Vec<&str> = recorded.iter().map(|it| it.name.as_str()).collect();
        Error::new("the ledger has no such store").help(format!("it has {}", names.join(" and ")))
    } else {
        return Ok(());
    };
    Err(error.exit(Exit::Usage))
}

/// Waits until the drop that was logged at `position` has ended, and prints its progress.
async fn wait_for_proof(
    replicas: &[Replica],
    before: &GetStatusResponse,
    name: &str,
    position: u64,
) -> Result {
    let mut shown = String::new();
    loop {
        tokio::time::sleep(POLL_PERIOD).await;
        let status = newest_status(replicas).await;
        let line = match status
            .filter(|it| it.applied_position >= position && !it.archive.recorded_stores.is_empty())
        {
            None => "waiting for a replica to answer".to_owned(),
            Some(status) if status.founding != before.founding => {
                let error =
                    Error::new("the ledger was recovered or restored before the proof ended");
                return Err(error.help("keep the store, and run this command again"));
            }
            Some(status) => {
                let [before, now] = [before, &status].map(|it| &it.archive.recorded_stores[..]);
                match undropped(before, now, name) {
                    None => return Ok(()),
                    Some(it) if it.state == StoreState::Dropping => progress(&status, it),
                    Some(_) => return Err(Error::new(format!("{name} stays in use")).help("unless the drop was cancelled, it is the only store of archived history; first add another to --archive")),
                }
            }
        };
        if line != shown {
            eprintln!("{line}");
            shown = line;
        }
    }
}

/// The present record of the store that had `name` in `before`, unless it has been dropped.
///
/// A new primary may rename the record, so it is also followed by its ID, which a copy of the store
/// shares. Within one incarnation, the ledger removes a record only once it is dropped.
fn undropped<'a>(
    before: &[StoreRecord],
    now: &'a [StoreRecord],
    name: &str,
) -> Option<&'a StoreRecord> {
    let is_kept = |it: &&StoreRecord| it.state != StoreState::Dropped;
    let id = before.iter().find(|it| it.name == name).map(|it| it.id);
    let kept_before = before.iter().filter(is_kept);
    let copies = kept_before.filter(|it| Some(it.id) == id && it.name != name);
    let mut kept = now.iter().filter(is_kept);
    let mut with_id = Vec::from_iter(kept.clone().filter(|it| Some(it.id) == id));
    with_id.sort_by_key(|it| (it.state == StoreState::Dropping, !before.contains(it)));
    let renamed = with_id
        .last()
        .filter(|it| it.state == StoreState::Dropping || with_id.len() > copies.count());
    kept.find(|it| it.name == name).or(renamed.copied())
}

/// How far the proof has got, and whatever may be holding it up.
fn progress(status: &GetStatusResponse, record: &StoreRecord) -> String {
    let total = status.archive.archived_epochs.max(record.proven_epochs);
    let mut lines = vec![format!(
        "read back {} of {total} epochs from the other stores",
        record.proven_epochs
    )];
    let failing = status
        .archive
        .stores
        .iter()
        .filter(|it| !it.detail.is_empty());
    lines.extend(failing.map(|it| format!("{} is {}: {}", it.url, it.health, it.detail)));
    lines.extend(status.warnings.iter().cloned());
    lines.extend(Some(status.trouble.clone()).filter(|it| !it.is_empty()));
    lines.join("\n  ")
}

/// The status of the replica that has applied the most.
async fn newest_status(replicas: &[Replica]) -> Option<GetStatusResponse> {
    let statuses = status::ask(replicas)
        .await
        .into_iter()
        .flat_map(|it| it.status);
    statuses.max_by_key(|it| {
        (
            it.applied_position,
            it.role == mendlog_client::api::Role::ROLE_PRIMARY,
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renamed_record_is_not_taken_for_a_dropped_one() {
        let record = |name: &str, id, state: StoreState| StoreRecord {
            id,
            name: name.into(),
            state: state.into(),
            ..Default::default()
        };
        // The other store may be a copy, with the same ID.
        for other_id in [1, 2] {
            let other = record("b", other_id, StoreState::InUse);
            let before = [record("a", 1, StoreState::InUse), other.clone()];
            for name in ["a", "another URL"] {
                for state in [StoreState::InUse, StoreState::Dropping, StoreState::Dropped] {
                    let now = [record(name, 1, state), other.clone()];
                    let expected = (state != StoreState::Dropped).then_some(&now[0]);
                    assert_eq!(undropped(&before, &now, "a"), expected);
                }
            }
            assert_eq!(undropped(&before, &[other], "a"), None);
        }
    }
}
