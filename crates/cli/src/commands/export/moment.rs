//! Exports every balance as of one moment.

use std::time::{SystemTime, UNIX_EPOCH};

use mendlog_client::Client;
use serde_json::json;

use super::Args;
use super::balances::{Balance, Books};
use super::partial::Partial;
use super::source::{PART_ENTRIES, Source, restored};
use super::table::Field::{Signed, Unsigned, Word};
use super::table::{Columns, Table};
use crate::error::Result;
use crate::output;

const BALANCES: Columns<Balance> = &[
    ("account", Unsigned(|it| it.account)),
    ("bank", Signed(|it| it.owner.bank.into())),
    ("currency", Word(|it| it.owner.currency.as_str().into())),
    ("balance", Signed(|it| it.closing)),
];

/// The moment that `--at` names.
#[derive(Clone, Copy)]
pub enum Moment {
    /// The end of the log, whatever this machine's clock says.
    Now,
    /// The last entry that was logged at or before a time.
    Time(SystemTime),
}

/// Parses the value of `--at`.
pub fn parse_moment(text: &str) -> Result<Moment, &'static str> {
    match text {
        "now" => Ok(Moment::Now),
        time => crate::times::parse_time(time).map(Moment::Time),
    }
}

/// Writes the directory of a moment's balances.
pub async fn run(args: &Args, source: &Source, moment: Moment) -> Result {
    let client = source.client();
    let incarnation = client.incarnation().await?;
    let (position, time) = match moment {
        Moment::Now => {
            let position = client.positions(None).await?.position;
            (position, logged_at(client, position).await?)
        }
        // The replica answers only once no more can be logged with such a time.
        Moment::Time(time) => {
            let nanos = time.duration_since(UNIX_EPOCH)?.as_nanos();
            (client.position_at(time).await?, u64::try_from(nanos)?)
        }
    };
    let target = args.to.join(format!("balances-{position}"));
    let partial = Partial::beside(&args.to, &target)?;

    let balances = balances(source, incarnation, position).await?;
    let name = args.format.file_name("balances");
    let mut table = Table::create(&partial.path().join(&name), args.format, BALANCES)?;
    balances
        .chunks(PART_ENTRIES)
        .try_for_each(|it| table.write(it))?;
    table.finish()?;

    let accounts = balances.len();
    let at = output::time(time);
    let summary =
        json!({"at": at, "position": position, "incarnation": incarnation, "accounts": accounts});
    // Two moments have one position, and so one directory, if nothing was logged between them.
    if partial.repeats(&name)? {
        return args.output.print_one(&summary, || {
            format!(
                "{} has these {accounts} balances already, as of position {position}.",
                target.display()
            )
        });
    }
    partial.finish("balances.json", &summary)?;
    args.output.print_one(&summary, || {
        format!(
            "Wrote {accounts} balances, as of position {position}, to {}.\nEvery currency sums to zero.",
            target.display()
        )
    })
}

/// When the entry at `position` was logged. No later time is known to be final.
async fn logged_at(client: &Client, position: u64) -> Result<u64> {
    let page = client.read_log(position.saturating_sub(1)).next().await?;
    let entry = page.iter().flatten().find(|it| it.position == position);
    Ok(entry.map_or(0, |it| it.loaded_at.unwrap_or(it.time)))
}

/// Every account that had been opened by `position`, in order, with its balance then.
pub async fn balances(source: &Source, incarnation: u64, position: u64) -> Result<Vec<Balance>> {
    let books = Books::list(source, incarnation).await?;
    let balances = books.close(position + 1..=position).await?;
    // The lists of accounts do not say which incarnation they are of.
    if source.client().incarnation().await? != incarnation {
        return Err(restored());
    }
    Ok(balances)
}
