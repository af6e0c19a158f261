//! `mendlog open`: opens a restored or loaded ledger to writes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use mendlog_client::Cause;
use mendlog_client::api::reason::Reason;
use mendlog_client::{Client, Control, Error as ClientError, Transfer};
use mendlog_server::STAYS_CLOSED;
use serde_json::json;

use super::{early_ids, status};
use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::output::Format;

/// Open a restored or loaded ledger to writes and expiries; only the operator may
///
/// After `mendlog load`, this ends the loading phase for good: nothing can be backdated afterwards. So
/// it is refused unless the last run of `mendlog load` has succeeded.
///
/// After `mendlog restore` the cluster answers reads, refuses writes and lets no hold expire, so
/// that you can check it and tell the banks. Holds whose time ran out meanwhile expire as soon as
/// it is opened.
///
/// A replica first compares its stores with the log, which takes minutes with a large archive. The
/// ledger stays closed if a store does not answer, or holds entries that the restore neither kept
/// nor listed as given up.
#[derive(clap::Args)]
pub struct Args {
    /// Give up the entries that an earlier attempt listed, with the token that it printed
    #[arg(long, value_name = "TOKEN")]
    confirm: Option<String>,
    /// Open the ledger although its load has not finished. The rest can never be loaded
    #[arg(long)]
    unfinished_load: bool,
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
    let replicas = args.cluster.replicas()?;
    let began = Instant::now();
    let mut reports = status::ask(&replicas).await;
    while reports.iter().all(|it| it.status.is_none()) && began.elapsed() < args.cluster.deadline {
        tokio::time::sleep(Duration::from_millis(200)).await;
        reports = status::ask(&replicas).await;
    }
    let statuses = reports.iter().flat_map(|report| &report.status);
    let foundings: BTreeSet<_> = statuses
        .map(|it| &it.founding)
        .filter(|it| !it.is_empty())
        .collect();
    if foundings.len() > 1 {
        return Err(
            Error::new("--addresses names replicas of more than one cluster")
                .help("give the restored cluster's only; `mendlog status` shows which those are"),
        );
    }
    let answered = reports
        .iter()
        .filter_map(|it| Some((&it.address, it.status.as_ref()?)));
    let Some((address, latest)) = answered.max_by_key(|it| it.1.applied_position) else {
        return Err(Error::new("no replica gave its status").help("run this again"));
    };
    let incarnation = latest.incarnation;
    let was_closed = latest.closed;
    let is_loading = latest.loading.is_set();
    if latest.loading.unfinished && !args.unfinished_load {
        return Err(super::load::unfinished(&latest.loading));
    }
    if is_loading && !was_closed {
        let position = end_loading(&client).await?;
        return args.format.print_one_written(
            &json!({"incarnation": incarnation, "position": position}),
            || format!("Opened the ledger at position {position}. Nothing more can be loaded."),
        );
    }
    // A migration has not made this check, and a restore may have undone it.
    let mut early = Vec::new();
    if latest.level >= 6 && client.has_unchecked_early_ids().await? {
        early = early_ids::find(&client).await.map_err(|cause| {
            cause
                .during("nothing was changed, because the history from below level 4 could not be checked")
                .help(format!("run this again; if that history is lost for good, first run `mendlog level raise {} --skip-early-ids`", latest.level))
        })?;
        // A closed ledger takes no transfers, so any that were found must wait for the opening.
        if early.is_empty() || !was_closed {
            finish_check(&client, &std::mem::take(&mut early)).await?;
        }
    }
    if !was_closed && (args.confirm.is_none() || incarnation == 0) {
        let unchanged = json!({"incarnation": incarnation, "position": null});
        return args
            .format
            .print_one(&unchanged, || "The ledger is already open.".to_owned());
    }
    let control = match args.confirm {
        Some(token) => Control::OpenGivingUp { incarnation, token },
        None => Control::Open { incarnation },
    };
    // Each replica that is asked lists the whole archive, so ask the others only if this one fails.
    let one = Client::new([address], args.cluster.options()?)?;
    let opened = match open(&one, &control).await {
        Err(error) if refusal(&error).is_none() => open(&client, &control).await,
        result => result,
    };
    let mut position = opened.map_err(|error| match refusal(&error) {
        Some(why) if was_closed => Error::new(why).help(
            "docs/disaster-recovery.md says what to do, under \"If the ledger stays closed\"",
        ),
        Some(why) => Error::new(why.replace(STAYS_CLOSED, "the token was refused")),
        None => error.into(),
    })?;
    if is_loading {
        position = end_loading(&client).await?;
    }
    args.format.print_one_written(
        &json!({"incarnation": incarnation, "position": position}),
        || match was_closed {
            true => {
                format!("Opened the ledger at position {position}, in incarnation {incarnation}.")
            }
            false => {
                "The ledger is already open. `mendlog archive verify` shows what is now given up."
                    .to_owned()
            }
        },
    )?;
    match early.is_empty() {
        true => Ok(()),
        false => finish_check(&client, &early).await,
    }
}

/// Logs the `early` transfers again, and tells the ledger that it may take version 7 IDs.
async fn finish_check(client: &Client, early: &[Transfer]) -> Result {
    let finish = async {
        early_ids::log_again(client, early).await?;
        early_ids::raise_as_checked(client, 6)
            .await?
            .all_accepted()?;
        Ok::<_, Error>(())
    };
    finish.await.map_err(|cause| {
        cause
            .during("version 7 IDs are refused until the IDs from below level 4 have been checked")
            .help("run this again")
    })
}

/// Ends the loading phase, and returns the position of that entry.
async fn end_loading(client: &Client) -> Result<u64> {
    let receipts = client.apply_controls(vec![Control::EndLoading]).await?;
    // It is refused only if another call has just ended the phase.
    Ok(receipts.first_position)
}

/// A replica's reason for keeping the ledger closed, if `error` has one. After a retry, the client
/// reports it as the cause of an unknown outcome.
fn refusal(error: &ClientError) -> Option<String> {
    let why = error
        .why()
        .filter(|_| has_reason(error, Reason::StaysClosed))?;
    // The replica's address may come first.
    Some(why[why.find(STAYS_CLOSED).unwrap_or(0)..].to_owned())
}

fn has_reason(error: &ClientError, reason: Reason) -> bool {
    error.why().map(|it| it.cause()) == Some(Cause::Replica(Some(reason)))
}

/// Logs an `Open`, and returns its position. The deadline does not run while a replica says that it
/// is comparing the stores.
async fn open(client: &Client, control: &Control) -> std::result::Result<u64, ClientError> {
    let mut was_comparing = false;
    loop {
        match client.apply_controls(vec![control.clone()]).await {
            Err(error) if has_reason(&error, Reason::ComparingStores) => {
                eprintln!("Waiting: the stores are still being compared with the log.");
                was_comparing = true;
            }
            // The deadline may have passed in the middle of an attempt.
            Err(error) if was_comparing && refusal(&error).is_none() => was_comparing = false,
            receipts => return receipts?.all_accepted(),
        }
    }
}
