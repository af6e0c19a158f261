//! `mendlog approval`: the two-person rule, and the proposals that wait for a second person.

use clap::Subcommand;
use mendlog_client::{Cause, Change, Client, Control, Entry, Outcome, Proposal, Proposals};

use super::{controls, log, lookup};
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::payment::has_later_hold;
use crate::proposing::propose;
use crate::refusals::VOID_THE_HOLD_FIRST;

/// Require a second operator for moving money and changing caps, and approve what others propose
#[derive(clap::Args)]
#[command(after_help = "\
This needs level 4, and a certificate with a name for each person, such as operator-alice.

Examples:
  mendlog approval require
  mendlog pay --from 1 --to 2 --amount 1250 --propose     # as alice
  mendlog approval show 88                                # as bob
  mendlog approval grant 88")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Bring the two-person rule into force
    Require(Common),
    /// Propose to lift the two-person rule
    Lift(Common),
    /// Say whether the rule is in force, and list the open proposals
    List(Common),
    /// Show all that an open proposal would do
    Show(One),
    /// Approve another operator's proposal, which runs it
    Grant(Seen),
    /// Close a proposal, yours or another's, without running it
    Withdraw(Seen),
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
struct One {
    /// The proposal's position
    proposal: u64,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Seen {
    #[command(flatten)]
    one: One,
    /// The incarnation that `mendlog approval show` gives, if the ledger has been restored
    #[arg(long, default_value_t = 0, value_name = "N")]
    incarnation: u64,
}

/// Runs `mendlog approval`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Require(args) => {
            args.apply(Control::RequireApproval { required: true })
                .await
        }
        Action::Lift(args) => {
            let change = Change::Controls(vec![Control::RequireApproval { required: false }]);
            propose(&args.cluster.client()?, change, args.format).await
        }
        Action::List(args) => {
            let found = args.cluster.client()?.proposals().await?;
            args.format.print_one(&found, || table(&found))
        }
        Action::Show(One { proposal, common }) => {
            let (proposal, entries) = find(&common.cluster.client()?, proposal).await?;
            common.format.print(&entries, |it| lines(&proposal, it))
        }
        Action::Grant(args) => grant(args).await,
        Action::Withdraw(seen) => {
            let One {
                proposal,
                ref common,
            } = seen.one;
            let (present, client) = common.cluster.client()?.until_restored().await?;
            seen.check(present)?;
            let controls = vec![Control::WithdrawProposal { proposal }];
            controls::apply(&client, controls, common.format).await
        }
    }
}

impl Seen {
    /// Fails unless the proposal was seen in the ledger's `present` incarnation.
    fn check(&self, present: u64) -> Result {
        if present == self.incarnation {
            return Ok(());
        }
        Err(Error::new(
            "a restore uses positions again, so this may be another proposal than the one you saw",
        )
        .help(format!(
            "nothing was changed: `mendlog approval show {}` gives the --incarnation",
            self.one.proposal
        ))
        .exit(Exit::Usage))
    }
}

impl Common {
    async fn apply(self, control: Control) -> Result {
        controls::apply(&self.cluster.client()?, vec![control], self.format).await
    }
}

/// Reads an open proposal and its entries.
async fn find(client: &Client, position: u64) -> Result<(Proposal, Vec<Entry>)> {
    let mut open = client.proposals().await?.proposals.into_iter();
    let Some(proposal) = open.find(|it| it.position == position) else {
        return Err(
            Error::new(format!("no proposal is open at position {position}"))
                .help("`mendlog approval list` shows those that are")
                .help(format!(
                    "it may already have been approved, and have run: see `mendlog log --after {}`",
                    position.saturating_sub(1)
                ))
                .exit(Exit::NotFound),
        );
    };
    let mut feed = client
        .read_log(position - 1)
        .in_incarnation(proposal.incarnation)
        .limit(proposal.count.into());
    let mut entries = Vec::new();
    while let Some(page) = feed.next().await? {
        entries.extend(page);
    }
    for entry in &mut entries {
        set_swept(&mut entry.operation, 0);
    }
    Ok((proposal, entries))
}

/// Sets the amount of an operation that is a sweep.
fn set_swept(operation: &mut Option<mendlog_client::Operation>, moved: u64) {
    if let Some(mendlog_client::Operation::Transfer(sweep)) = operation
        && sweep.up_to.is_some()
    {
        sweep.amount = moved;
    }
}

/// Fails if a proposed post or void would close a hold that was placed after it was proposed.
async fn check_same_holds(client: &Client, proposed: &[Entry]) -> Result {
    for entry in proposed {
        if let Some(id) = entry.transfer().and_then(|it| it.kind.hold_id())
            && has_later_hold(client, id, entry).await?
        {
            return Err(Error::new(format!("a hold {id} has been placed since the proposal, so it may not be the one that was meant"))
                .help(format!("nothing was approved: see `mendlog lookup {id}`, and withdraw the proposal"))
                .exit(Exit::IdConflict));
        }
    }
    Ok(())
}

async fn grant(seen: Seen) -> Result {
    let common = &seen.one.common;
    let client = common.cluster.client()?;
    let (proposal, mut entries) = find(&client, seen.one.proposal).await?;
    seen.check(proposal.incarnation)?;
    check_same_holds(&client, &entries).await?;
    let receipts = match client.approve(&proposal).await {
        // The replica gives no reason of its own when the ledger has forgotten a use of one of the IDs.
        Err(mendlog_client::Error::Precondition(why)) if why.cause() == Cause::Replica(None) => {
            return Err(Error::new(why).exit(Exit::IdConflict));
        }
        receipts => receipts?,
    };
    for (entry, receipt) in entries.iter_mut().zip(receipts.iter()) {
        set_swept(&mut entry.operation, receipt.moved.unwrap_or(0));
    }
    let has_refused_post = entries.iter().zip(receipts.iter()).any(|(entry, receipt)| {
        let is_post = (entry.transfer()).is_some_and(|it| it.may_leave_hold_open(None));
        is_post && receipt.outcome != Outcome::Accepted
    });
    let results = entries
        .iter_mut()
        .zip(receipts.iter())
        .map(|(entry, receipt)| Granted {
            position: receipt.position,
            outcome: receipt.outcome,
            earlier: receipt.earlier,
            operation: entry.operation.take(),
        });
    common
        .format
        .print_written(&results.collect::<Vec<_>>(), |all| {
            let line = |it: &Granted| {
                format!(
                    "{:>8}  {}: {}{}",
                    it.position,
                    log::operation(it.operation.as_ref()),
                    log::verdict(it.operation.as_ref(), it.outcome),
                    if it.earlier { ", earlier" } else { "" }
                )
            };
            all.iter().map(line).collect::<Vec<_>>().join("\n")
        })?;
    let error = Error::new("not every item of the proposal was accepted");
    let error = match receipts.all_accepted() {
        Ok(_) => return Ok(()),
        Err(mendlog_client::Error::IdConflict(_) | mendlog_client::Error::TooOld(_)) => {
            error.exit(Exit::IdConflict)
        }
        Err(mendlog_client::Error::Precondition(why)) => error
            .help(format!(
                "do not pay under a new ID, since this is no final refusal: {why}"
            ))
            .exit(Exit::NoAnswer),
        Err(_) if receipts.outcomes.contains(&Outcome::Accepted) => error.exit(Exit::PartlyRefused),
        Err(_) => error.exit(Exit::Refused),
    };
    Err(match has_refused_post {
        true => error.help(format!(
            "a post was not accepted, and {VOID_THE_HOLD_FIRST}"
        )),
        false => error,
    })
}

#[derive(serde::Serialize)]
struct Granted {
    position: u64,
    outcome: Outcome,
    earlier: bool,
    #[serde(flatten)]
    operation: Option<mendlog_client::Operation>,
}

/// Each entry's line in the log, and each transfer's card. The line alone omits terms that an
/// approver must see, such as a hold's timeout.
fn lines(proposal: &Proposal, entries: &[Entry]) -> String {
    let Proposal {
        position,
        incarnation,
        ..
    } = *proposal;
    let command = (incarnation != 0).then(|| {
        format!("to approve it: mendlog approval grant {position} --incarnation {incarnation}")
    });
    let parts = entries
        .iter()
        .flat_map(|entry| [Some(log::line(entry)), lookup::card(entry, None)]);
    parts
        .flatten()
        .chain(command)
        .collect::<Vec<_>>()
        .join("\n")
}

fn table(found: &Proposals) -> String {
    let rule = match found.approval_required {
        true => "the two-person rule is in force",
        false => "the two-person rule is not in force",
    };
    if found.proposals.is_empty() {
        return format!("{rule}, and no proposal is open");
    }
    let rows = found.proposals.iter().map(|it| {
        [
            it.position.to_string(),
            it.count.to_string(),
            it.proposed_by.clone(),
            output::time(it.lapses_at),
        ]
    });
    format!(
        "{rule}\n{}",
        output::table([">PROPOSAL", ">ITEMS", "BY", "LAPSES"], rows)
    )
}
