//! Keeps the commands that name a bank from confirming a mistyped one, or showing it as empty.

use mendlog_client::{BankStatus, Client};

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};

/// Guards against a mistyped bank or currency. The ledger takes a control for any bank, so it would
/// confirm one that leaves the bank that was meant as it was.
#[derive(clap::Args)]
pub struct Spelling {
    /// Go ahead although the bank has no such account yet
    #[arg(long)]
    in_advance: bool,
}

impl Spelling {
    /// Fails unless the ledger already knows each bank, and knows it in `currency` if one is given.
    pub async fn check(&self, cluster: &Cluster, banks: &[u32], currency: Option<&str>) -> Result {
        if self.in_advance || banks.is_empty() {
            return Ok(());
        }
        let client = cluster.client()?;
        for &bank in banks {
            // A bank that asks about another is shown nothing, and the ledger refuses its control.
            let Some(state) = client.positions(Some(bank)).await?.banks.pop() else {
                continue;
            };
            let positions = state.positions.iter();
            let used: Vec<&str> = positions.map(|it| it.totals.currency.as_str()).collect();
            let problem = match currency {
                None if state.status != BankStatus::Active => continue,
                _ if used.is_empty() => "no account".to_owned(),
                Some(code) if !used.contains(&code) => {
                    format!("no account in {code}, only in {}", used.join(" and "))
                }
                _ => continue,
            };
            return Err(
                Error::new(format!("nothing was changed: bank {bank} has {problem}"))
                    .help("correct it, or add --in-advance if the account will be opened later")
                    .exit(Exit::NotFound),
            );
        }
        Ok(())
    }
}

/// Fails if a command that reads has been given a bank with no account. Its empty answer would otherwise
/// pass for that of the bank that was meant.
pub async fn check_read(client: &Client, bank: Option<u32>) -> Result {
    let Some(bank) = bank else {
        return Ok(());
    };
    // A bank that asks about another is shown nothing, and the ledger refuses its read.
    let shown = client.positions(Some(bank)).await?.banks;
    if shown.iter().any(|it| it.positions.is_empty()) {
        return Err(Error::new(format!("bank {bank} has no account"))
            .help("`mendlog bank show` lists the banks")
            .exit(Exit::NotFound));
    }
    Ok(())
}
