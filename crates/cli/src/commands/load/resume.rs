//! Finds how many of a run's transfers an earlier run has loaded.
//!
//! The ledger loads transfers strictly in order, so those are always the first few. They are compared
//! with the log one by one. So no progress file is needed, and a file that has changed is noticed.

use std::time::{Duration, UNIX_EPOCH};

use mendlog_client::{Client, Entry, Transfer};

use super::files::{Files, Line};
use crate::error::{Error, Exit, Result};
use crate::output;

/// Returns how many transfers are loaded already. Nothing else may be loading.
pub async fn loaded_earlier(client: &Client, files: &Files) -> Result<usize> {
    let Some(first) = files.transfers.first() else {
        return Ok(0);
    };
    let just_before = UNIX_EPOCH + Duration::from_nanos(first.time - 1);
    let mut feed = client.read_log(client.position_at(just_before).await?);
    let bar = output::progress("comparing", files.transfers.len() as u64);
    let mut done = 0;
    while let Some(entries) = feed.next().await? {
        for entry in entries.iter().filter(|it| it.loaded_at.is_some()) {
            let (Some(loaded), Some(line)) = (entry.transfer(), files.transfers.get(done)) else {
                return Ok(done);
            };
            // An earlier file may have ended at the very time at which these begin.
            let is_earlier_files =
                done == 0 && entry.time == first.time && files.find(loaded.id).is_none();
            if *loaded == line.transfer() {
                done += 1;
            } else if !is_earlier_files {
                return Err(difference(files, line, entry, loaded));
            }
        }
        bar.set_position(done as u64);
    }
    bar.finish_and_clear();
    Ok(done)
}

/// The error for a ledger that has `loaded` where the files have `line`.
fn difference(files: &Files, line: &Line, entry: &Entry, loaded: &Transfer) -> Error {
    let name = files.name(line.place);
    let at = format!(
        "{}, of {} from {} to {} at {}",
        loaded.id,
        loaded.amount,
        loaded.debit,
        loaded.credit,
        output::time(entry.time)
    );
    let error = if loaded.id == line.id {
        Error::new(format!(
            "line {name} differs from what was loaded under its ID: {at}"
        ))
    } else {
        Error::new(format!(
            "line {name}, dated {}, would come where the ledger has already loaded transfer {at}",
            output::time(line.time)
        ))
    };
    error
        .during("no transfer was loaded")
        .help("what has been loaded cannot change, and nothing can go before it; to resume, give the same files in the same order")
        .help("to add a line, date it no earlier than the last that is loaded; a hold keeps its expires_at")
        .help("to replace what has been loaded, begin again with a new cluster")
        .exit(Exit::Usage)
}
