//! The operator's record of the machines that have been allowed to found a cluster.
//!
//! If a cluster loses every disk, state directory and store, its machines cannot tell their next
//! start from their first. This record is then all that remembers the ledger. It gives each seat to
//! one machine for good, and a founding needs every seat.

use std::io::{ErrorKind, Write};
use std::path::Path;

use mendlog_base::{MachineId, MemberId};

use crate::error::{Context, Result};
use crate::output::{create_directory, flush_name};

/// Gives `member`'s seat to `machine` in the record at `directory`, unless it has been given already.
/// Returns the machine that has it.
pub fn claim(directory: &Path, member: MemberId, machine: MachineId) -> Result<MachineId> {
    let path = std::path::absolute(directory)?.join(member.to_string());
    let claim = || -> Result<MachineId> {
        if !path.try_exists()? {
            create_directory(directory, 0o700)?;
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            writeln!(file, "{machine}")?;
            file.as_file().sync_all()?;
            match file.persist_noclobber(&path) {
                Err(it) if it.error.kind() != ErrorKind::AlreadyExists => Err(it.error)?,
                _ => flush_name(&path)?,
            }
        }
        let owner = mendlog_text::read(&path)?.trim().parse();
        owner.map_err(crate::error::Error::new)
    };
    claim().context(format!("cannot use {}", path.display()))
}
