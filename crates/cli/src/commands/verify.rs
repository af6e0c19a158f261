//! `mendlog verify`: checks a stopped replica's disk for damage.

use std::path::PathBuf;
use std::sync::Arc;

use mendlog_offline::Verification;
use mendlog_server::{DirectoryError, FileDisk};
use serde_json::json;

use crate::data;
use crate::error::{Error, Exit, Result};
use crate::output::{Format, table};

/// Check all that a stopped replica stores, and list the damage
///
/// It changes nothing. It exits with 0 if there is no damage, 1 if there is some, and 2 if the
/// directory or a file in it cannot be opened. For a running replica, use `mendlog scrub`, which
/// also repairs what it finds.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog verify --data /var/lib/mendlog")]
pub struct Args {
    /// The replica's data directory
    #[arg(long, value_name = "DIR", env = "MENDLOG_DATA")]
    data: PathBuf,
    #[command(flatten)]
    format: Format,
}

/// Runs `mendlog verify`.
pub fn run(Args { data, format }: Args) -> Result {
    let disk = FileDisk::open_stopped(&data).map_err(|error| match error {
        DirectoryError::InUse => Error::new(format!("cannot use {}: {error}", data.display()))
            .help(
                "stop the replica first, or have it check itself as it runs, with `mendlog scrub`",
            ),
        _ => data::unusable(&data, error),
    });
    let disk = disk.map_err(|error| error.exit(Exit::Usage))?;
    let found =
        mendlog_offline::verify(Arc::new(disk)).map_err(|error| data::unreadable(&data, error))?;

    let damage = found
        .damage
        .iter()
        .map(|at| json!({"file": at.file.to_string(), "offset": at.offset, "what": at.what}));
    let report = json!({
        "founding": found.founding.map(|founding| founding.to_string()),
        "checked_blocks": found.checked_blocks,
        "missing_blocks": found.missing_blocks,
        "pruned_blocks": found.pruned_blocks,
        "damage": damage.collect::<Vec<_>>(),
        "torn_notes": Vec::from_iter(found.torn_notes.iter().map(ToString::to_string)),
    });
    format.print_one(&report, || describe(&found))?;

    if found.damage.is_empty() {
        return Ok(());
    }
    Err(Error::new(format!("{} is damaged", data.display())).help(
        "start the replica and run `mendlog scrub`, and it will repair itself from its peers",
    ))
}

fn describe(
    Verification {
        founding,
        checked_blocks,
        missing_blocks,
        pruned_blocks,
        damage,
        torn_notes,
    }: &Verification,
) -> String {
    let mut lines = Vec::new();
    if !damage.is_empty() {
        let rows = damage
            .iter()
            .map(|at| [at.file.to_string(), at.offset.to_string(), at.what.clone()]);
        lines.push(table(["FILE", ">OFFSET", "DAMAGE"], rows));
    }
    lines.push(format!(
        "Checked {checked_blocks} blocks: {} damaged.",
        damage.len()
    ));
    lines.push(match founding {
        Some(founding) => {
            format!("It belongs to founding {founding}, which must be the same on every replica.")
        }
        None => "It has not yet joined a founding, and holds no ledger.".into(),
    });
    lines.extend(torn_notes.iter().map(|file| {
        format!("{file} is not intact. A crash can leave one copy of a note so, and the replica mends it.")
    }));
    if *missing_blocks > 0 {
        lines.push(format!(
            "It has yet to fetch {missing_blocks} more, which is a gap and not damage."
        ));
    }
    if *pruned_blocks > 0 {
        lines.push(format!("The first {pruned_blocks} blocks of the log are only in the archive; `mendlog archive verify` checks those."));
    }
    lines.join("\n")
}
