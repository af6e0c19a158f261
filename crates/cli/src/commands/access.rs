//! `mendlog access`: denies banks and certificates access to the cluster, and allows them again.

use std::collections::BTreeMap;

use clap::Subcommand;
use mendlog_client::{Control, MAX_ITEMS};
use mendlog_ledger::{Holder, Subject};
use serde::Serialize;

use super::controls::Controlling;
use super::spelling::Spelling;
use super::status;
use crate::connect::Cluster;
use crate::error::Result;
use crate::output::Format;

/// Deny a holder or a certificate access to every replica, or allow it again; only the operator may
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Refuse all calls from a holder or with a certificate, and close its connections
    #[command(after_help = "\
The denial is logged, so it also holds at replicas that are down now. It needs level 4.

Examples:
  mendlog access deny bank-17
  mendlog access deny operator-alice
  mendlog access deny \"$(openssl x509 -noout -serial -in certs/bank-17.pem)\"")]
    Deny(Deny),
    /// End a denial
    #[command(after_help = "\
First remove it from every replica's --deny-list, or that replica denies it again.

Examples:
  mendlog access allow bank-17")]
    Allow(Change),
    /// List who is denied, and by which replicas
    #[command(after_help = "\
Examples:
  mendlog access list")]
    List(List),
}

#[derive(clap::Args)]
struct Change {
    /// A holder, such as bank-17, bank-17-readonly or operator-alice, or serial=HEX for one certificate
    #[arg(value_name = "WHOM", required = true)]
    subjects: Vec<Subject>,
    #[command(flatten)]
    controlling: Controlling,
}

#[derive(clap::Args)]
struct Deny {
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    change: Change,
}

#[derive(clap::Args)]
struct List {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct Denial {
    denied: String,
    replicas: Vec<u32>,
}

/// Runs `mendlog access`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Deny(Deny { change, spelling }) => {
            let banks = change.subjects.iter().filter_map(|it| match it {
                Subject::Bank(bank) | Subject::Holder(Holder::BankReader(bank)) => Some(bank.0),
                _ => None,
            });
            let cluster = &change.controlling.cluster;
            spelling
                .check(cluster, &Vec::from_iter(banks), None)
                .await?;
            change.send(false).await
        }
        Action::Allow(change) => {
            change.send(true).await?;
            eprintln!(
                "note: a replica whose --deny-list still names it denies it again; check with `mendlog access list`"
            );
            Ok(())
        }
        Action::List(args) => list(args).await,
    }
}

impl Change {
    async fn send(self, allowed: bool) -> Result {
        let controls = self.subjects.iter().map(|subject| match subject {
            Subject::Bank(bank) => Control::SetAccess {
                bank: Some(bank.0),
                certificate_serial: None,
                holder: None,
                allowed,
            },
            Subject::Certificate(serial) => Control::SetAccess {
                bank: None,
                certificate_serial: Some(serial.to_string()),
                holder: None,
                allowed,
            },
            Subject::Holder(holder) => Control::SetAccess {
                bank: None,
                certificate_serial: None,
                holder: Some(holder.to_string()),
                allowed,
            },
        });
        self.controlling.send(controls).await
    }
}

async fn list(args: List) -> Result {
    // A bank's status has no denials, which would read as if there were none. Only the operator
    // may ask about a bank other than itself.
    let client = args.cluster.client()?;
    for bank in [1, 2] {
        client.limits(Some(bank)).await?;
    }
    let mut denials = BTreeMap::<String, Vec<u32>>::new();
    for report in status::ask(&args.cluster.replicas()?).await {
        let Some(status) = report.status else {
            eprintln!("warning: {}", report.error.unwrap_or_default());
            continue;
        };
        if status.denied.len() >= MAX_ITEMS {
            eprintln!(
                "warning: {} gave only its first {MAX_ITEMS}; `mendlog log` has them all",
                report.address
            );
        }
        for denied in status.denied {
            denials.entry(denied).or_default().push(status.replica);
        }
    }
    let denials = denials
        .into_iter()
        .map(|(denied, replicas)| Denial { denied, replicas });
    args.format.print(&denials.collect::<Vec<_>>(), |all| {
        let lines: Vec<_> = all.iter().map(Denial::line).collect();
        if lines.is_empty() {
            "nobody is denied".to_owned()
        } else {
            lines.join("\n")
        }
    })
}

impl Denial {
    fn line(&self) -> String {
        let replicas: Vec<_> = self.replicas.iter().map(u32::to_string).collect();
        format!("{}  at replicas {}", self.denied, replicas.join(", "))
    }
}
