//! Formats commands' output: tables for people, or with `--json` one object per line for scripts.
//!
//! Results go to standard output. Progress, advice and errors go to standard error.

use std::fmt::Display;
use std::fs::{DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use comfy_table::{CellAlignment, Table, presets};
use indicatif::{ProgressBar, ProgressStyle};
use mendlog_client::{AccountState, Transfer, TransferKind};
use serde::Serialize;

use crate::error::{Context, Error, Exit, Result};

/// The exit code that a shell reports for a program killed by SIGPIPE, as in `mendlog log | head`.
const EXIT_BROKEN_PIPE: i32 = 141;

/// The flag that chooses between text and JSON.
#[derive(clap::Args, Clone, Copy)]
#[command(next_help_heading = "Output")]
pub struct Format {
    /// Print JSON, one object to a line
    #[arg(long)]
    pub json: bool,
}

impl Format {
    /// Prints `values` as JSON lines with `--json`, and otherwise as the text that `for_people`
    /// returns. Prints nothing if `values` is empty.
    pub fn print<T: Serialize>(
        self,
        values: &[T],
        for_people: impl FnOnce(&[T]) -> String,
    ) -> Result {
        if values.is_empty() {
            return Ok(());
        }
        print(self.text(values, for_people)?)
    }

    /// Like [`Self::print`], for one value.
    pub fn print_one<T: Serialize>(self, value: &T, for_people: impl FnOnce() -> String) -> Result {
        self.print(&[value], |_| for_people())
    }

    /// Like [`Self::print`], for the results of a write. If they cannot be printed, the error has
    /// them instead, with an exit code that does not say that nothing ran.
    pub fn print_written<T: Serialize>(
        self,
        values: &[T],
        for_people: impl FnOnce(&[T]) -> String,
    ) -> Result {
        let text = self.text(values, for_people)?;
        let written = std::io::stdout().write_all(format!("{text}\n").as_bytes());
        written.map_err(|error| {
            Error::new(format!("cannot write to standard output: {error}"))
                .help(format!("the command has run, and its result is: {text}"))
                .exit(Exit::NoAnswer)
        })
    }

    /// Like [`Self::print_written`], for one value.
    pub fn print_one_written<T: Serialize>(
        self,
        value: &T,
        for_people: impl FnOnce() -> String,
    ) -> Result {
        self.print_written(&[value], |_| for_people())
    }

    fn text<T: Serialize>(
        self,
        values: &[T],
        for_people: impl FnOnce(&[T]) -> String,
    ) -> Result<String> {
        if !self.json {
            return Ok(for_people(values));
        }
        let lines = values
            .iter()
            .map(json_line)
            .collect::<serde_json::Result<Vec<_>>>()?;
        Ok(lines.join("\n"))
    }
}

/// Formats a value as JSON that is safe to write to a terminal. JSON itself escapes only the controls below
/// U+0020. The others can occur only within a string, so escaping them changes no value.
fn json_line<T: Serialize>(value: &T) -> serde_json::Result<String> {
    let json = serde_json::to_string(value)?;
    Ok(escape(&json, |c| format!("\\u{:04x}", u32::from(c))))
}

/// Prints a line. Unlike `println!`, this exits quietly instead of panicking if the pipe is closed.
pub fn print(text: impl Display) -> Result {
    match std::io::stdout().write_all(format!("{text}\n").as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => std::process::exit(EXIT_BROKEN_PIPE),
        written => written.context("cannot write to standard output"),
    }
}

/// Formats a table. A heading that starts with `>` marks a right-aligned column.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table
        .set_header(headings.map(|heading| heading.trim_start_matches('>')))
        .add_rows(rows);
    for (column, heading) in table.column_iter_mut().zip(headings) {
        column.set_padding((0, 2));
        if heading.starts_with('>') {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// Formats named values, one to a line. Empty values are left out.
pub fn card<'a>(values: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let values = values.into_iter().filter(|(_, value)| !value.is_empty());
    let lines = values.map(|(name, value)| format!("{name:11}{value}"));
    lines.collect::<Vec<_>>().join("\n")
}

/// A progress bar on standard error. It is drawn only on a terminal, and is erased when dropped.
pub fn progress(doing: &'static str, total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(
        "{prefix} {wide_bar} {human_pos}/{human_len}, {eta} left {msg}",
    );
    ProgressBar::new(total)
        .with_prefix(doing)
        .with_style(style.expect("the template is well formed"))
}

/// Formats accounts and their balances as a table.
pub fn accounts(states: &[AccountState]) -> String {
    let rows = states.iter().map(|state| {
        let account = &state.account;
        [
            account.id.to_string(),
            account.bank.to_string(),
            account.currency.clone(),
            state.balance.to_string(),
            state.held.to_string(),
            account.overdraft_limit.to_string(),
            state.available().to_string(),
        ]
    });
    let mut text = table(
        [
            ">ACCOUNT",
            ">BANK",
            "CURRENCY",
            ">BALANCE",
            ">HELD",
            ">OVERDRAFT LIMIT",
            ">AVAILABLE",
        ],
        rows,
    );
    for state in states {
        let restriction = match (state.debits_frozen, state.credits_frozen) {
            _ if state.closed => "closed",
            (true, true) => "frozen",
            (true, false) => "frozen for debits",
            (false, true) => "frozen for credits",
            (false, false) => continue,
        };
        text += &format!("\naccount {} is {restriction}", state.account.id);
    }
    text
}

/// Formats nanoseconds since 1970 as an RFC 3339 time. It has every digit, because an entry's time
/// is passed back to flags such as `--to-time`, and a rounded time would name another entry.
pub fn time(nanoseconds: u64) -> String {
    humantime::format_rfc3339_nanos(UNIX_EPOCH + Duration::from_nanos(nanoseconds)).to_string()
}

/// Formats a duration in the largest unit, from minutes to years, of which it has at least two. A
/// duration under two minutes is shown in seconds.
pub fn span(length: Duration) -> String {
    let units = [
        ("years", 365.0 * 86_400.0),
        ("days", 86_400.0),
        ("hours", 3600.0),
        ("minutes", 60.0),
    ];
    let seconds = length.as_secs_f64();
    match units.into_iter().find(|&(_, size)| seconds >= 2.0 * size) {
        Some((unit, size)) => format!("{:.0} {unit}", seconds / size),
        None => format!("{seconds:.1} s"),
    }
}

/// The `up_to` of a sweep that takes all that there is.
pub const ALL: u64 = i64::MAX as u64;

/// Says in a few words that a transfer is a sweep or passes a freeze, if it is or does.
pub fn terms(transfer: &Transfer) -> Option<String> {
    let most = transfer.up_to.map(|most| match most {
        ALL => "up to all".to_owned(),
        most => format!("up to {most}"),
    });
    let freeze = transfer
        .despite_freeze
        .then(|| "despite a freeze".to_owned());
    most.into_iter()
        .chain(freeze)
        .reduce(|a, b| format!("{a}, {b}"))
}

/// Like [`kind`], but tells funding from a payment.
pub fn kind_of(transfer: &Transfer) -> &'static str {
    if transfer.funding {
        "fund"
    } else {
        kind(transfer.kind)
    }
}

/// Who made an entry, if an operator sent it over TLS.
pub fn author(entry: &mendlog_client::Entry) -> Option<String> {
    let serial = Some(&entry.certificate_serial).filter(|it| !it.is_empty())?;
    let mut text = match &entry.operator_name {
        Some(name) => format!("{name}, serial={serial}"),
        None => format!("serial={serial}"),
    };
    if let Some((proposer, position)) = entry.proposed_by.as_ref().zip(entry.proposal_position) {
        text += &format!(", as {proposer} proposed at position {position}");
    }
    Some(text)
}

/// The command line's word for a kind of transfer.
pub fn kind(kind: TransferKind) -> &'static str {
    match kind {
        TransferKind::Immediate => "pay",
        TransferKind::Hold { .. } => "hold",
        TransferKind::Post { .. } => "post",
        TransferKind::Void { .. } => "void",
        TransferKind::Expire { .. } => "expire",
        TransferKind::Return { .. } => "return",
        TransferKind::Note => "note",
    }
}

/// A transfer's reference with control characters escaped. It is another bank's text, and must not
/// be able to move the cursor, forge a line, or reverse the text that follows it.
pub fn reference(transfer: &Transfer) -> String {
    printable(&transfer.reference)
}

/// Another bank's text, with the characters escaped that could change a terminal's layout.
pub fn printable(text: &str) -> String {
    escape(text, |c| c.escape_default().to_string())
}

/// Replaces each character that could change a terminal's layout with what `spell` gives for it.
fn escape(text: &str, spell: fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for c in text.chars() {
        // These are Unicode's line and paragraph separators, and its controls for the direction of
        // text.
        let changes_layout = matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if c.is_control() || changes_layout {
            escaped += &spell(c);
        } else {
            escaped.push(c);
        }
    }
    escaped
}

/// Creates a directory and any missing parents, so that they survive a power cut. `mode` gives
/// their permissions, before the umask is applied.
pub fn create_directory(path: &Path, mode: u32) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let absent = path.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    if absent == 0 {
        // An earlier run may have died before its flush. But we may not be allowed to read the parent.
        flush_name(&path).ok();
    }
    path.ancestors().take(absent).try_for_each(flush_name)
}

/// Makes the name of a new file or directory survive a power cut.
pub fn flush_name(path: &Path) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Replaces a file atomically and durably, so that neither a concurrent reader nor a crash finds
/// part of it. `mode` gives the new file's permissions, before the umask is applied.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result {
    let write = || -> Result {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(flush_name(&path)?)
    };
    write().context(format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_escapes_what_the_plain_output_escapes_and_keeps_its_value() {
        let every = String::from_iter('\0'..=char::MAX);
        let format = Format { json: true };
        let json = format.text(&[&every], |_| String::new()).unwrap();
        assert!(printable(&json) == json, "a control code is not escaped");
        assert!(serde_json::from_str::<String>(&json).unwrap() == every);
    }
}
