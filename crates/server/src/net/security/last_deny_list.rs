//! A copy of the deny list that is in force, in the data directory.
//!
//! While `--deny-list` is unusable, a running replica keeps every entry that it had. This copy lets
//! a replica that restarts do the same. Without it, the replica would have to choose between not
//! starting, and letting in a caller whose line has been mistyped.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use mendlog_base::Hash;
use rustix::fs::{AtFlags, Mode, OFlags};

use super::deny_list::DenyList;

/// The copy's name in a data directory, and the name under which it is first written.
pub const LAST_DENY_LIST_FILES: [&str; 2] = ["last-deny-list", "last-deny-list.new"];

/// Begins the comment that says which certificate a copy was made under.
const CERTIFICATE: &str = "# certificate ";

/// The contents of a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastDenyList {
    /// The entries that were in force.
    pub list: DenyList,
    /// The hash of the replica's own certificate then. The first copies did not record it.
    pub certificate: Option<String>,
}

/// Reads the copy in a data directory. `None` unless there is one, and it is intact.
pub fn read(data: &Path) -> Option<LastDenyList> {
    let text = fs::read_to_string(data.join(LAST_DENY_LIST_FILES[0])).ok()?;
    let mut list = DenyList::default();
    list.update(&text).ok()?;
    let certificate = text.lines().find_map(|line| line.strip_prefix(CERTIFICATE));
    let certificate = certificate.map(str::to_owned);
    let copy = LastDenyList { list, certificate };
    (text == encode(&copy)).then_some(copy)
}

/// Replaces the copy in an open data directory, atomically and durably.
pub fn write(directory: &File, copy: &LastDenyList) -> io::Result<()> {
    let [name, new] = LAST_DENY_LIST_FILES;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
    let mode = Mode::RUSR | Mode::WUSR | Mode::RGRP;
    let mut file = File::from(rustix::fs::openat(directory, new, flags, mode)?);
    file.write_all(encode(copy).as_bytes())?;
    file.sync_all()?;
    rustix::fs::renameat(directory, new, directory, name)?;
    directory.sync_all()
}

/// Removes the copy from an open data directory, durably.
pub fn remove(directory: &File) -> io::Result<()> {
    rustix::fs::unlinkat(directory, LAST_DENY_LIST_FILES[0], AtFlags::empty())?;
    directory.sync_all()
}

/// The copy's lines, and then their hash as a comment, so that damage is not taken for a shorter
/// list.
fn encode(copy: &LastDenyList) -> String {
    let mut lines = copy.list.to_string();
    if let Some(certificate) = &copy.certificate {
        lines += &format!("{CERTIFICATE}{certificate}\n");
    }
    format!("{lines}# {}\n", Hash::of(lines.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_read_back_only_if_it_is_whole() {
        let data = tempfile::tempdir().unwrap();
        let mut list = DenyList::default();
        list.update("bank-17\noperator\nreplica-2\nserial=000A1b\nserial=00")
            .unwrap();
        for certificate in [None, Some("0a1b".to_owned())] {
            let list = list.clone();
            let copy = LastDenyList { list, certificate };
            write(&File::open(data.path()).unwrap(), &copy).unwrap();
            assert_eq!(read(data.path()), Some(copy));
        }

        let path = data.path().join(LAST_DENY_LIST_FILES[0]);
        let text = fs::read_to_string(&path).unwrap();
        for damaged in ["", &text.replace("bank-17", "bank-16")] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(read(data.path()), None);
        }
    }
}
