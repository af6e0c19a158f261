//! Sends the operator's controls for the commands that freeze accounts, suspend banks and so on, and
//! reports what became of each.

use mendlog_client::{Change, Client, Control, Limit, Outcome, Receipts, StoreState};
use serde::Serialize;

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::proposing::{HOW_TO_PROPOSE, Proposing, propose};

/// The output and connection flags of the commands that use [`Controlling::send`].
#[derive(clap::Args)]
pub struct Controlling {
    #[command(flatten)]
    proposing: Proposing,
    /// How the results are printed.
    #[command(flatten)]
    pub format: Format,
    /// The cluster that the controls are sent to.
    #[command(flatten)]
    pub cluster: Cluster,
}

#[derive(Serialize)]
struct Applied {
    #[serde(flatten)]
    control: Control,
    position: u64,
    outcome: Outcome,
}

impl Controlling {
    /// Whether the controls are only to be proposed.
    pub fn proposes(&self) -> bool {
        self.proposing.propose
    }

    /// Prints the results of controls that the command has sent itself.
    pub fn report(self, controls: Vec<Control>, receipts: &Receipts) -> Result {
        report(controls, receipts, self.format)
    }

    /// [Applies](apply) the controls, or proposes them.
    pub async fn send(self, controls: impl IntoIterator<Item = Control>) -> Result {
        let client = self.cluster.client()?;
        let controls = controls.into_iter().collect();
        match self.proposing.propose {
            true => propose(&client, Change::Controls(controls), self.format).await,
            false => apply(&client, controls, self.format).await,
        }
    }
}

/// Sends the controls in one request, and prints each one's result. Fails if any was refused.
pub async fn apply(client: &Client, controls: Vec<Control>, format: Format) -> Result {
    let receipts = client.apply_controls(controls.clone()).await?;
    report(controls, &receipts, format)
}

/// Prints each control's result. Fails if any was refused.
fn report(controls: Vec<Control>, receipts: &Receipts, format: Format) -> Result {
    let applied = controls
        .into_iter()
        .zip(receipts.iter())
        .map(|(control, receipt)| Applied {
            control,
            position: receipt.position,
            outcome: receipt.outcome,
        });
    let applied: Vec<_> = applied.collect();
    format.print_written(&applied, |all| {
        all.iter()
            .map(Applied::sentence)
            .collect::<Vec<_>>()
            .join("\n")
    })?;
    let Some(refused) = applied.iter().find(|it| it.outcome != Outcome::Accepted) else {
        return Ok(());
    };
    let help = match refused.outcome {
        Outcome::NeedsApproval => HOW_TO_PROPOSE,
        Outcome::ProposalNotOpen => "see `mendlog approval list`",
        Outcome::AccountNotEmpty => "move its balance out, and void the holds that debit it",
        Outcome::ReleaseInProgress => "the holds expire within seconds; run this again",
        _ if matches!(refused.control, Control::SetAccountRange { .. }) => {
            "the range overlaps another bank's; `mendlog bank show` lists them"
        }
        _ => "see `mendlog account show`",
    };
    Err(Error::new(format!("refused: {}", refused.outcome))
        .help(help)
        .exit(Exit::Refused))
}

impl Applied {
    fn sentence(&self) -> String {
        let change = describe(&self.control);
        match self.outcome {
            Outcome::Accepted => format!("set {change} at position {}", self.position),
            refusal => format!("did not set {change}: {refusal}"),
        }
    }
}

/// Describes a control in a few words, to follow the word "set".
pub fn describe(control: &Control) -> String {
    match *control {
        Control::SetLimit { bank, limit, value } => describe_limit(bank, limit, value),
        Control::Restored {
            incarnation,
            parent_incarnation,
            ..
        } => {
            format!(
                "the ledger closed: restored from incarnation {parent_incarnation} as {incarnation}"
            )
        }
        Control::GaveUp {
            ref token,
            last_position: 0,
            ..
        } => format!("the plan {token} as confirmed"),
        Control::GaveUp {
            ref token,
            ref last_block_hash,
            first_position,
            last_position,
        } if *last_block_hash == mendlog_ledger::GaveUp::RESTRICTIONS.to_string() => format!(
            "the restrictions at positions {first_position} to {last_position} of another log as undone, by the plan {token}"
        ),
        Control::GaveUp {
            ref last_block_hash,
            first_position: bank,
            last_position: seconds,
            ..
        } if *last_block_hash == mendlog_ledger::GaveUp::DATE_LEAD.to_string() => match bank {
            0 => format!("every bank's dates as up to {seconds} s ahead"),
            _ => format!("bank {bank}'s dates as up to {seconds} s ahead"),
        },
        Control::GaveUp {
            ref token,
            first_position,
            last_position,
            ..
        } => format!(
            "positions {first_position} to {last_position} of another log as given up, by the plan {token}"
        ),
        Control::Archived { epochs } => format!("the first {epochs} epochs as archived"),
        Control::AcceptArchiveLoss { epochs } => {
            format!("losses in the first {epochs} archived epochs as accepted")
        }
        Control::RecordStore { record: None, .. } => "a dropped store as forgotten".to_owned(),
        Control::RecordStore {
            record: Some(ref record),
            ..
        } => {
            let state = match record.state {
                StoreState::InUse if record.incomplete => "incomplete",
                StoreState::InUse => "in use",
                StoreState::Dropping => "being dropped",
                StoreState::Dropped => "dropped",
            };
            format!("the store {:?} as {state}", record.name)
        }
        Control::Members { ref places, .. } => {
            let places = places
                .iter()
                .map(|(member, replica)| format!("{member} as replica {replica}"));
            format!("the members to {}", places.collect::<Vec<_>>().join(", "))
        }
        Control::Machines { ref members, .. } => {
            let members = members
                .iter()
                .map(|(member, id)| format!("member {member} as machine {id}"));
            members.collect::<Vec<_>>().join(", ")
        }
        Control::MemberAddress {
            member,
            ref address,
        } => format!("the address of member {member} to {address:?}"),
        Control::MemberKey {
            member, replica, ..
        } => format!("the receipt key of member {member}, as replica {replica}"),
        Control::AcceptDisks { .. } => {
            "that the operator accepted the disks, and gave up the archive's other entries"
                .to_owned()
        }
        Control::DropStore { ref name, cancel } => {
            let fate = if cancel { "kept" } else { "dropped" };
            format!("the store {name:?} to be {fate}")
        }
        Control::SetIdWindow { seconds, entries } => {
            format!("the ID window to at least {seconds} s and {entries} entries")
        }
        Control::MoveHorizon { position, time, .. } => {
            format!(
                "the ID window to begin after position {position} and {}",
                output::time(time)
            )
        }
        Control::AllowDates { until: 0 } => "the log's time, for a read by time".to_owned(),
        Control::AllowDates { until } => {
            format!("the latest allowed date to {}", output::time(until))
        }
        Control::BeginLoading { client_id } => format!("the ledger loading, by client {client_id}"),
        Control::EndLoading => "the ledger open, after loading".to_owned(),
        Control::RaiseLevel { level } => format!("the level to at least {level}"),
        Control::Open { incarnation } | Control::OpenGivingUp { incarnation, .. } => {
            format!("the ledger open, in incarnation {incarnation}")
        }
        Control::FreezeAccount {
            account,
            debits,
            credits,
        } => match (debits, credits) {
            (true, true) => format!("account {account} frozen"),
            (true, false) => format!("account {account} frozen for debits only"),
            (false, true) => format!("account {account} frozen for credits only"),
            (false, false) => format!("account {account} unfrozen"),
        },
        Control::SetFrozen {
            account,
            debits,
            credits,
        } => {
            let describe = |side, is_frozen| match is_frozen {
                true => format!("frozen for {side}"),
                false => format!("unfrozen for {side}"),
            };
            let debits = debits.map(|it| describe("debits", it));
            let credits = credits.map(|it| describe("credits", it));
            let sides = Vec::from_iter(debits.into_iter().chain(credits));
            format!("account {account} {}", sides.join(", and "))
        }
        Control::CloseAccount { account } => format!("account {account} closed"),
        Control::SetOverdraftLimit {
            account,
            overdraft_limit,
        } => {
            format!("account {account}'s overdraft limit to {overdraft_limit}")
        }
        Control::SetReceiving {
            bank,
            firm_only,
            signed_off,
        } => {
            let bank = bank.map_or("this bank".to_owned(), |bank| format!("bank {bank}"));
            let takes = firm_only.map(|it| match it {
                true => "to take only firm holds and returns",
                false => "to take every kind of transfer",
            });
            let presence = signed_off.map(|it| if it { "signed off" } else { "signed on" });
            format!(
                "{bank} {}",
                Vec::from_iter(presence.into_iter().chain(takes)).join(", and ")
            )
        }
        Control::SetBankStatus { bank, status } => format!("bank {bank} {status}"),
        Control::SetNetDebitCap {
            bank,
            ref currency,
            cap,
        } => {
            let cap = cap.map_or("none".to_owned(), |cap| cap.to_string());
            format!("bank {bank}'s net debit cap in {currency} to {cap}")
        }
        Control::SetAccountRange { bank, first: 0, .. } => {
            format!("bank {bank}'s account numbers to none")
        }
        Control::SetAccountRange { bank, first, last } => {
            format!("bank {bank}'s account numbers to {first} through {last}")
        }
        Control::CloseCycle { cycle: Some(cycle) } => format!("cycle {cycle} closed"),
        Control::CloseCycle { cycle: None } => "the open cycle closed".to_owned(),
        Control::SettleCycle {
            cycle,
            bank,
            ref currency,
        } => {
            let bank = bank.map_or(String::new(), |bank| format!(" by bank {bank}"));
            let currency = currency
                .as_ref()
                .map_or(String::new(), |it| format!(" in {it}"));
            format!("cycle {cycle} settled{bank}{currency}")
        }
        Control::SetAccess {
            bank,
            ref certificate_serial,
            ref holder,
            allowed,
        } => {
            let serial = certificate_serial.as_deref().unwrap_or_default();
            let subject = bank.map_or(format!("serial={serial}"), |bank| format!("bank-{bank}"));
            let subject = holder.as_ref().unwrap_or(&subject);
            format!("{subject} {}", if allowed { "allowed" } else { "denied" })
        }
        Control::RequireApproval { required: true } => "the two-person rule in force".to_owned(),
        Control::RequireApproval { required: false } => "the two-person rule lifted".to_owned(),
        Control::WithdrawProposal { proposal } => format!("proposal {proposal} withdrawn"),
        Control::Unknown => "something that only a newer mendlog can show".to_owned(),
    }
}

fn describe_limit(bank: Option<u32>, limit: Limit, value: Option<u64>) -> String {
    match (bank, value) {
        (Some(bank), Some(value)) => format!("bank {bank}'s limit of {limit} to {value}"),
        (Some(bank), None) => format!("bank {bank}'s limit of {limit} to the default"),
        (None, Some(value)) => format!("the default limit of {limit} to {value}"),
        (None, None) => format!("the default limit of {limit} to its built-in value"),
    }
}
