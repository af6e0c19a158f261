//! Finds how many of a run's transfers an earlier run has loaded.
//!
//! The ledger loads transfers strictly in order, so those are always the first few. Every loaded transfer is
//! compared with the files, apart from those that `--after` names. So no progress file is needed, and
//! nothing has to guess whether a line is new or an altered copy of one that is loaded.

use mendlog_client::{Client, Entry, Transfer};

use super::files::{Files, Line};
use crate::error::{Error, Exit, Result};
use crate::output;

/// How far a load has got.
#[derive(Clone, Copy)]
pub struct Loaded {
    /// How many of the files' transfers the ledger has.
    pub count: usize,
    /// The position of the last of them. If there is none, it is the run's `--after`.
    pub through: u64,
}

/// Compares the files with what has been loaded after position `after`. Nothing else may be loading.
pub async fn loaded_earlier(client: &Client, files: &Files, after: u64) -> Result<Loaded> {
    let mut loaded = Loaded {
        count: 0,
        through: after,
    };
    let mut trimmed = 0;
    let mut feed = client.read_log(after);
    let bar = output::progress("comparing", files.transfers.len() as u64);
    while let Some(entries) = feed.next().await? {
        for entry in entries.iter().filter(|it| it.loaded_at.is_some()) {
            let transfer = entry.transfer().expect("only a transfer is loaded");
            let Some(line) = files.transfers.get(loaded.count) else {
                return Err(surplus(entry, transfer));
            };
            let mut due = line.transfer();
            // Release 0.6.0 loaded references trimmed. The ledger ignores that difference in a repeat.
            if transfer.reference != due.reference
                && transfer.reference == due.reference.trim_ascii()
            {
                due.reference.clone_from(&transfer.reference);
                trimmed += 1;
            }
            if *transfer != due {
                return Err(difference(files, line, entry, transfer));
            }
            loaded.count += 1;
            loaded.through = entry.position;
        }
        bar.set_position(loaded.count as u64);
    }
    bar.finish_and_clear();
    if trimmed > 0 {
        eprintln!(
            "note: an earlier run loaded {trimmed} of the references without the spaces around them"
        );
    }
    Ok(loaded)
}

/// Fails if any transfer has been loaded after position `after`, as by a rival run.
pub async fn check_none_after(client: &Client, after: u64) -> Result {
    loaded_earlier(client, &Files::default(), after)
        .await
        .map(drop)
}

/// The error for a ledger that has `loaded` after the last line of the files.
fn surplus(entry: &Entry, loaded: &Transfer) -> Error {
    mismatch(format!(
        "the ledger has loaded more than the files have, beginning at position {}: {}",
        entry.position,
        describe(entry, loaded)
    ))
}

/// The error for a ledger that has `loaded` where the files have `line`.
fn difference(files: &Files, line: &Line, entry: &Entry, loaded: &Transfer) -> Error {
    mismatch(format!(
        "no transfer was loaded, because line {} differs from what an earlier run loaded in its place: {}",
        files.name(line.place),
        describe(entry, loaded)
    ))
}

fn describe(entry: &Entry, loaded: &Transfer) -> String {
    format!(
        "{} from {} to {} at {}, with ID {} and reference {:?}",
        loaded.amount,
        loaded.debit,
        loaded.credit,
        output::time(entry.time),
        loaded.id,
        loaded.reference
    )
}

fn mismatch(problem: String) -> Error {
    Error::new(problem)
    .help("to resume, give the same files in the same order, and the same --created-at and --after")
    .help("if the files have only further transfers, give the --after that the last complete run printed")
    .help("what has been loaded cannot change; to replace it, begin again with a new cluster")
    .exit(Exit::Usage)
}
