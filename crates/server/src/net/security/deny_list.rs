//! The deny list: callers that are refused although their certificates are valid.
//!
//! It has two sources: the log's denials, and the lines of the file `--deny-list`. A line applies at
//! this replica at once. From level 4 the replica also logs each line that names a client or a
//! certificate. The lines `operator` and `replica-I` are never logged, since nobody might be left to
//! undo such a denial.
//!
//! A replica that starts has read neither source yet. So the entries that were in force when it
//! stopped are *remembered*, each until its source has been read.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use mendlog_ledger::{Credentials, Denials, Holder, Subject};

use super::identity::{CertIdentity, Identity};
use crate::logged_denials::LoggedDenials;

/// Marks the log's entries in [`DenyList::to_remember`].
const LOGGED: &str = "logged ";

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
    remembered_lines: BTreeSet<Line>,
    remembered_logged: BTreeSet<Subject>,
    /// Whether the file has been usable at some time.
    has_read_file: bool,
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
            let line = entry_in(line);
            match line.parse::<Line>() {
                Ok(line) => drop(lines.insert(line)),
                Err(_) if line.is_empty() => {}
                Err(why) => result = result.and(Err(format!("line {number}: {why}"))),
            }
        }
        if let Some(appended) = ascii_after_utf_16(file.as_ref()) {
            lines.extend(appended);
            result = result.and(Err("it mixes UTF-16 with ASCII; save it as UTF-8".into()));
        }
        if result.is_ok() {
            self.lines.clear();
            self.has_read_file = true;
            self.remembered_lines.clear();
        }
        self.lines.extend(lines);
        result
    }

    /// Replaces the log's entries.
    pub fn set_logged(&mut self, logged: LoggedDenials) {
        self.logged = logged.denials;
        if logged.is_caught_up {
            self.forget_logged();
        }
    }

    /// Drops the entries that an earlier process had from the log.
    pub fn forget_logged(&mut self) {
        self.remembered_logged.clear();
    }

    /// The entries with their sources, one to a line. An entry that both sources have appears twice.
    pub fn to_remember(&self) -> String {
        let lines = self.lines.union(&self.remembered_lines);
        let logged = self.all_logged().map(|it| format!("{LOGGED}{it}\n"));
        lines.map(|it| format!("{it}\n")).chain(logged).collect()
    }

    /// Adds what an earlier process had [to remember](Self::to_remember). Call this before [`Self::set_logged`].
    pub fn remember(&mut self, entries: &str) {
        let logged = entries.lines().filter_map(|it| it.strip_prefix(LOGGED));
        self.remembered_logged = logged.filter_map(|it| it.parse().ok()).collect();
        if !self.has_read_file {
            self.remembered_lines = entries.lines().filter_map(|it| it.parse().ok()).collect();
        }
    }

    fn all_logged(&self) -> impl Iterator<Item = Subject> {
        self.remembered_logged
            .union(self.logged.subjects())
            .copied()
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
        let has_line = |line| self.lines.contains(&line) || self.remembered_lines.contains(&line);
        let is_listed = |subject| {
            has_line(Line::Loggable(subject))
                || self.remembered_logged.contains(&subject)
                || self.logged.subjects().contains(&subject)
        };
        let certificate = Some(cert_identity.serial);
        has_line(Line::Local(cert_identity.identity))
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
        let mut all = &self.lines | &self.remembered_lines;
        all.extend(self.all_logged().map(Line::Loggable));
        all.iter().map(Line::to_string).collect()
    }
}

/// A line without its comment and spaces, or the byte order mark of a second file that was appended.
fn entry_in(line: &str) -> &str {
    let line = line.trim_start_matches(['\u{feff}', char::REPLACEMENT_CHARACTER]);
    line.split('#').next().unwrap_or_default().trim()
}

/// If ASCII has been appended to a UTF-16 file, as by `echo`, returns the entries in that. They decode
/// as valid UTF-16, but unlike any entry in UTF-16, they have no NULs between their letters.
fn ascii_after_utf_16(file: &[u8]) -> Option<Vec<Line>> {
    let ([0xff, 0xfe, rest @ ..] | [0xfe, 0xff, rest @ ..]) = file else {
        return None;
    };
    let text = String::from_utf8_lossy(rest);
    let lines = text.split('\0').flat_map(mendlog_text::lines);
    let entries = Vec::from_iter(lines.filter_map(|line| entry_in(line).parse().ok()));
    let tail = text.rsplit('\0').next().unwrap_or_default();
    let has_ascii_line = tail.len() > "bank-1".len() && tail.is_ascii() && tail.ends_with('\n');
    (has_ascii_line || !entries.is_empty()).then_some(entries)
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
    fn a_remembered_entry_lasts_until_its_own_source_has_been_read() {
        let mut first = DenyList::default();
        first.remember("bank-1\nbank-2\nlogged bank-2\nlogged bank-3\n");
        let mut list = DenyList::default();
        list.remember(&first.to_remember());
        let mut caught_up = list.clone();
        caught_up.set_logged(LoggedDenials {
            denials: Arc::default(),
            is_caught_up: true,
        });
        assert_eq!(caught_up.entries(), ["bank-1", "bank-2"]);
        list.update("").unwrap();
        assert_eq!(list.entries(), ["bank-2", "bank-3"]);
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
    fn a_line_that_is_appended_in_another_encoding_is_in_force_or_reported() {
        type Encode = fn(&str) -> Vec<u8>;
        let encodings: [Encode; 3] = [
            |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            |text| text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            |text| text.into(),
        ];
        for encode in encodings {
            let saved = encode("\u{feff}bank-1 # 上海 bank-3\r\n");
            let appended = encode("\u{feff}bank-17\r\n");
            let files = [
                [&saved[..], b"bank-17\n"].concat(),
                [&saved[..], b"bank-17\r\n"].concat(),
                [&saved[..], &appended].concat(),
                [b"bank-1\n", &appended[..]].concat(),
            ];
            DenyList::default().update(&saved).unwrap();
            for file in files {
                let mut list = DenyList::default();
                list.update(&file).ok();
                assert_eq!(list.entries(), ["bank-1", "bank-17"], "{file:?}");
            }
        }
        for encode in &encodings[..2] {
            let file = [&encode("\u{feff}# No line end")[..], b"bank-17\n"].concat();
            assert!(DenyList::default().update(file).is_err());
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
