//! Exports every balance as of one moment.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;

use super::Args;
use super::balances::{Balance, Books};
use super::partial::Partial;
use super::source::{PART_ENTRIES, Source, restored};
use super::table::Field::{Signed, Unsigned, Word};
use super::table::{Columns, Table};
use crate::error::{Error, Exit, Result};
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
        Moment::Now => (client.positions(None).await?.position, SystemTime::now()),
        Moment::Time(time) if time > SystemTime::now() => {
            return Err(Error::new("that time has not come yet")
                .help("a time with no offset is in UTC; for the present balances, give --at now")
                .exit(Exit::Usage));
        }
        Moment::Time(time) => (client.position_at(time).await?, time),
    };
    let target = args.to.join(format!("balances-{position}"));
    let partial = Partial::begin(&args.to, &target)?;

    let balances = balances(source, incarnation, position).await?;
    let path = partial.path().join(args.format.file_name("balances"));
    let mut table = Table::create(&path, args.format, BALANCES)?;
    balances
        .chunks(PART_ENTRIES)
        .try_for_each(|it| table.write(it))?;
    table.finish()?;

    let accounts = balances.len();
    let at = output::time(time.duration_since(UNIX_EPOCH)?.as_nanos() as u64);
    let summary =
        json!({"at": at, "position": position, "incarnation": incarnation, "accounts": accounts});
    partial.finish("balances.json", &summary)?;
    args.output.print_one(&summary, || {
        format!(
            "Wrote {accounts} balances, as of position {position}, to {}.\nEvery currency sums to zero.",
            target.display()
        )
    })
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
