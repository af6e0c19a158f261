//! The deny list (`--deny-list`): callers that are refused although their certificates are valid.
//!
//! Each line names either a holder, which covers all its certificates, or one certificate by its
//! serial number. Fingerprints are not used, because ECDSA signatures are malleable: the holder of
//! a certificate can make a valid copy with a different fingerprint.

use std::collections::BTreeSet;
use std::fmt;

use super::identity::{CertIdentity, Identity, Serial};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Line {
    Holder(Identity),
    Certificate(Serial),
}

/// The parsed entries of the deny list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DenyList(BTreeSet<Line>);

impl DenyList {
    /// Replaces the list with the entries in `text`. If a line is invalid, the valid lines are
    /// added and nothing is removed, because the invalid line may be a mistyped entry that should
    /// still apply.
    pub fn update(&mut self, text: &str) -> Result<(), String> {
        let mut lines = BTreeSet::new();
        let mut result = Ok(());
        for (line, number) in text.lines().zip(1..) {
            let line = line.split('#').next().unwrap_or_default().trim();
            let parsed = match line.strip_prefix("serial=") {
                Some(serial) => serial.parse().map(Line::Certificate),
                None if line.is_empty() => continue,
                None => line.parse().map(Line::Holder),
            };
            match parsed {
                Ok(line) => drop(lines.insert(line)),
                Err(why) => result = result.and(Err(format!("line {number}: {why}"))),
            }
        }
        if result.is_ok() {
            self.0.clear();
        }
        self.0.extend(lines);
        result
    }

    /// Adds the entries of `other`.
    pub fn add(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }

    /// Removes the entries that name a replica as the holder.
    pub fn remove_replicas(&mut self) {
        self.0
            .retain(|line| !matches!(line, Line::Holder(Identity::Replica(_))));
    }

    /// Whether the certificate or its holder is on the list.
    pub fn covers(&self, cert_identity: &CertIdentity) -> bool {
        self.0.contains(&Line::Holder(cert_identity.identity))
            || self
                .0
                .contains(&Line::Certificate(cert_identity.serial.clone()))
    }

    /// The number of entries.
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl fmt::Display for DenyList {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|line| match line {
            Line::Holder(holder) => writeln!(f, "{holder}"),
            Line::Certificate(serial) => writeln!(f, "{serial}"),
        })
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
}
