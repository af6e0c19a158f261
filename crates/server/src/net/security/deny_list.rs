//! The deny list: callers that are refused although their certificates are valid.
//!
//! It has two sources: the log's denials, and the lines of the file `--deny-list`. A line applies at
//! this replica at once. From level 4 the replica also logs each line that names a client or a
//! certificate. The lines `operator` and `replica-I` are never logged, since nobody might be left to
//! undo such a denial.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use mendlog_ledger::{Credentials, Denials, Holder, Subject};

use super::identity::{CertIdentity, Identity};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Line {
    Loggable(Subject),
    /// The operator with no name, or a replica.
    Local(Identity),
}

/// The parsed entries of the deny list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DenyList {
    lines: BTreeSet<Line>,
    logged: Arc<Denials>,
}

impl DenyList {
    /// Replaces the file's entries with those in `file`. If a line or the encoding is invalid, the
    /// valid lines are added and nothing is removed, because what could not be read may be an entry
    /// that should still apply.
    pub fn update(&mut self, file: impl AsRef<[u8]>) -> Result<(), String> {
        let mut lines = BTreeSet::new();
        let (text, flaw) = mendlog_text::decode_leniently(file.as_ref());
        let mut result = flaw.map_err(|it| it.to_string());
        // Entries are ASCII, which in UTF-16 differs only by its NULs.
        for (line, number) in mendlog_text::lines(&text.replace('\0', "")).zip(1..) {
            // An editor may show these as line breaks, and a comment would hide what follows them.
            if line.contains(['\x0b', '\x0c', '\u{85}', '\u{2028}', '\u{2029}']) {
                let why = format!("line {number}: it has a line break other than LF, CRLF or CR");
                result = result.and(Err(why));
            }
            let line = line.split('#').next().unwrap_or_default().trim();
            match line.parse::<Line>() {
                Ok(line) => drop(lines.insert(line)),
                Err(_) if line.is_empty() => {}
                Err(why) => result = result.and(Err(format!("line {number}: {why}"))),
            }
        }
        if result.is_ok() {
            self.lines.clear();
        }
        self.lines.extend(lines);
        result
    }

    /// Replaces the log's entries.
    pub fn set_logged(&mut self, logged: Arc<Denials>) {
        self.logged = logged;
    }

    /// The file's entries that belong in the log, and are not there.
    pub fn unlogged(&self) -> impl Iterator<Item = Subject> {
        self.lines.iter().filter_map(|line| match line {
            Line::Loggable(subject) if !self.logged.subjects().contains(subject) => Some(*subject),
            _ => None,
        })
    }

    /// Whether the certificate or its holder is on the list.
    pub fn covers(&self, cert_identity: &CertIdentity) -> bool {
        let is_listed = |subject| {
            self.lines.contains(&Line::Loggable(subject))
                || self.logged.subjects().contains(&subject)
        };
        let certificate = Some(cert_identity.serial);
        self.lines.contains(&Line::Local(cert_identity.identity))
            || match cert_identity.identity {
                Identity::Replica(_) => is_listed(Subject::Certificate(cert_identity.serial)),
                Identity::Client(holder) => Credentials {
                    holder,
                    certificate,
                }
                .subjects()
                .any(is_listed),
            }
    }

    /// The entries of both sources, as the file would spell them.
    pub fn entries(&self) -> Vec<String> {
        let mut all = self.lines.clone();
        all.extend(self.logged.subjects().iter().copied().map(Line::Loggable));
        all.iter().map(Line::to_string).collect()
    }
}

impl From<Identity> for Line {
    fn from(holder: Identity) -> Self {
        match holder {
            Identity::Client(Holder::OPERATOR) | Identity::Replica(_) => Self::Local(holder),
            Identity::Client(client) => Self::Loggable(client.into()),
        }
    }
}

impl FromStr for Line {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.starts_with("serial=") {
            text.parse().map(Self::Loggable)
        } else {
            text.parse::<Identity>().map(Self::from)
        }
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Loggable(subject) => subject.fmt(f),
            Self::Local(holder) => holder.fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    fn covers(list: &DenyList, holder: &str, serial: &str) -> bool {
        let identity = holder.parse().unwrap();
        let serial = serial.parse().unwrap();
        list.covers(&CertIdentity {
            identity,
            serial,
            expires: SystemTime::UNIX_EPOCH,
        })
    }

    #[test]
    fn a_mistake_in_the_list_lets_nobody_back_in_and_keeps_nobody_off_it() {
        let mut list = DenyList::default();
        list.update("# Suspended\nbank-1  # since Monday\n\nserial=0A1b\n")
            .unwrap();
        assert!(covers(&list, "bank-1", "05") && covers(&list, "operator", "00:0a:1b"));
        assert!(!covers(&list, "bank-2", "05"));

        assert!(
            list.update("bank 1\nbank-2")
                .unwrap_err()
                .starts_with("line 1")
        );
        assert!(covers(&list, "bank-1", "05") && covers(&list, "bank-2", "05"));

        list.update("bank-2").unwrap();
        assert!(!covers(&list, "bank-1", "0a1b"));
    }

    #[test]
    fn no_kind_of_line_break_lets_a_comment_hide_an_entry() {
        for ending in ["\n", "\r\n", "\r", "\x0c", "\u{85}", "\u{2028}"] {
            let mut list = DenyList::default();
            let result = list.update(format!("# Shut out{ending}bank-1{ending}"));
            assert_eq!(result.is_ok(), covers(&list, "bank-1", "05"), "{ending:?}");
        }
    }

    #[test]
    fn the_operator_and_replicas_are_denied_only_locally() {
        let mut list = DenyList::default();
        list.update("operator\nreplica-2\nbank-3").unwrap();
        assert!(covers(&list, "operator", "05") && covers(&list, "replica-2", "05"));
        assert_eq!(
            list.unlogged().collect::<Vec<_>>(),
            ["bank-3".parse().unwrap()]
        );
    }
}
