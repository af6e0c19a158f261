//! `mendlog inspect`: locates a log entry's bytes on a replica's disk.

use std::path::PathBuf;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_offline::Place;
use mendlog_server::FileDisk;
use serde_json::json;

use crate::data;
use crate::error::{Error, Exit, Result};
use crate::output::Format;

/// Show where an entry's own bytes are in a stopped replica's log
///
/// It changes nothing. It exits with 1 if this replica does not hold the entry, and with 2 if a
/// file that might hold the entry cannot be read.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog inspect --data /var/lib/mendlog --position 1042 --json")]
pub struct Args {
    /// The replica's data directory
    #[arg(long, value_name = "DIR", env = "MENDLOG_DATA")]
    data: PathBuf,
    /// The entry's position in the log, committed or not
    #[arg(long, value_name = "P")]
    position: u64,
    #[command(flatten)]
    format: Format,
}

/// Runs `mendlog inspect`.
pub fn run(
    Args {
        data,
        position,
        format,
    }: Args,
) -> Result {
    let disk =
        FileDisk::peek(&data).map_err(|error| data::unusable(&data, error).exit(Exit::Usage))?;
    let place = mendlog_offline::inspect(Arc::new(disk), Position(position));
    let Some(Place {
        file,
        offset,
        length,
    }) = place.map_err(|error| data::unreadable(&data, error))?
    else {
        return Err(Error::new(format!(
            "{} does not hold position {position}",
            data.display()
        ))
        .help("another replica may; `mendlog status` shows how far each has got. Old entries may be only in the archive, and `mendlog log` reads those"));
    };
    let file = file.to_string();
    format.print_one(
        &json!({"position": position, "file": file, "offset": offset, "length": length}),
        || {
            format!(
                "Position {position} is {length} bytes at offset {offset} of {}.",
                data.join(&file).display()
            )
        },
    )
}
