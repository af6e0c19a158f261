//! Reads an attachment from a file, and writes one out.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::Path;

use mendlog_client::{Entry, MAX_ATTACHMENT};

use crate::error::{Error, Exit, Result};

/// Reads the attachment in a file, or on standard input if `path` is `-`.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    let source: io::Result<Box<dyn Read>> = match path.to_str() {
        Some("-") => Ok(Box::new(io::stdin())),
        _ => File::open(path).map(|file| Box::new(file) as _),
    };
    let mut bytes = Vec::new();
    let read = source.and_then(|it| it.take(MAX_ATTACHMENT as u64 + 1).read_to_end(&mut bytes));
    let problem = match read {
        Ok(1..=MAX_ATTACHMENT) => return Ok(bytes),
        Ok(0) => "is empty".to_owned(),
        Ok(_) => format!("has more than {MAX_ATTACHMENT} bytes"),
        Err(error) => format!("cannot be read: {error}"),
    };
    let error = Error::new(format!("the attachment {} {problem}", path.display()));
    Err(error.help("nothing was sent").exit(Exit::Usage))
}

/// Writes to standard output the attachment of the only entry in `entries`.
pub fn print(entries: &[Entry]) -> Result {
    let [entry] = entries else {
        let error = Error::new(format!("{} transfers match", entries.len()));
        return Err(error
            .help("give one ID, and --sender or a range of time")
            .exit(Exit::Usage));
    };
    let attachment = entry.transfer().map_or(&[][..], |it| &it.attachment);
    if attachment.is_empty() {
        let error = format!(
            "the entry at position {} has no attachment to show",
            entry.position
        );
        return Err(Error::new(error).exit(Exit::NotFound));
    }
    let mut out = io::stdout().lock();
    if out.is_terminal() {
        // Another bank wrote these bytes, and must not be able to control the terminal.
        for line in String::from_utf8_lossy(attachment).lines() {
            writeln!(out, "{}", crate::output::printable(line))?;
        }
    } else {
        out.write_all(attachment)?;
    }
    Ok(out.flush()?)
}
