//! `mendlog level`: the last step of an upgrade, which turns on what the new release has added.

use clap::Subcommand;
use mendlog_client::Control;

use super::controls::Controlling;
use super::{early_ids, status};
use crate::error::{Error, Result};

/// Finish an upgrade by raising the ledger's level; only the operator may
///
/// `mendlog status` shows the ledger's level, and the level that each replica offers.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Raise the ledger to a level that every replica offers. This cannot be undone
    ///
    /// Until this is run, any replica can go back to the previous release. Afterwards, releases
    /// that do not offer the level refuse to start. Every replica must be running. Running it again
    /// does no harm.
    #[command(after_help = "\
Examples:
  mendlog level raise 7")]
    Raise {
        /// The new level
        #[arg(value_parser = clap::value_parser!(u8).range(1..))]
        level: u8,
        /// Do not read the history from below level 4. An ID that was paid then, far ahead of the date in it, can be
        /// paid again on that date
        #[arg(long)]
        skip_early_ids: bool,
        #[command(flatten)]
        controlling: Controlling,
    },
}

/// Runs `mendlog level`.
pub async fn run(args: Args) -> Result {
    let Action::Raise {
        level,
        skip_early_ids,
        controlling,
    } = args.action;
    let level = level.into();
    // The ledger accepts a raise to a lower level and ignores it. Refuse it here, so that an
    // operator who is trying to go back to the old release does not see a success.
    let reports = status::ask(&controlling.cluster.replicas()?).await;
    let statuses = reports.iter().flat_map(|report| &report.status);
    let members = statuses.filter(|status| !status.founding.is_empty());
    let current = members.map(|it| it.level).max();
    if let Some(current) = current.filter(|&it| it > level) {
        return Err(Error::new(format!(
            "the ledger is at level {current}, and a level cannot be lowered"
        ))
        .help("docs/operations.md says how to go back, under \"Upgrading\""));
    }
    // The replicas' notices say who is affected by the rules of each level that the ledger passes.
    let statuses = reports.iter().flat_map(|report| &report.status);
    let notices = statuses.flat_map(|status| &status.notices);
    let passed = current.unwrap_or(0) + 1..=level;
    let openings = Vec::from_iter(passed.map(|it| format!("at level {it},")));
    let notices = notices.filter(|it| openings.iter().any(|opening| it.starts_with(opening)));
    for notice in std::collections::BTreeSet::from_iter(notices) {
        eprintln!("note: {notice}");
    }
    let raise = Control::RaiseLevel { level };
    let client = controlling.cluster.client()?;
    if level < 6 || controlling.proposes() || !client.has_unchecked_early_ids().await? {
        return controlling.send([raise]).await;
    }
    let check = async {
        let early = match skip_early_ids {
            true => Vec::new(),
            false => early_ids::find(&client).await?,
        };
        early_ids::log_again(&client, &early).await
    };
    check.await.map_err(|cause| {
        cause
            .during("the level was not raised, because the history from below level 4 could not be checked")
            .help("run this again; if that history is lost for good, add --skip-early-ids")
    })?;
    let receipts = early_ids::raise_as_checked(&client, level).await?;
    controlling.report(vec![raise], &receipts)
}
