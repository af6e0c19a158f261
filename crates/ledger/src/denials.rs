//! Denials: the banks and certificates that the log says must be refused.
//!
//! The ledger only keeps the set. Replicas enforce it, before a request is logged or a read is run.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use crate::{BankId, Caller, CertificateSerial};

/// A bank, with all its certificates, or one certificate of any holder. It is written `bank-17` or
/// `serial=HEX`.
///
/// A certificate is not named by its fingerprint, because ECDSA signatures are malleable: its holder
/// can make a valid copy with a different fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A bank.
    Bank(BankId),
    /// The certificate with this serial number.
    Certificate(CertificateSerial),
}

/// Who made a call, and with which certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// The certificate's holder.
    pub caller: Caller,
    /// `None` without TLS.
    pub certificate: Option<CertificateSerial>,
}

impl Credentials {
    /// Those of the replica's own calls, which nothing can deny.
    pub const OPERATOR: Self = Self {
        caller: Caller::Operator,
        certificate: None,
    };
}

/// The subjects that are denied access, as of some log position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Denials {
    pub(crate) revision: u64,
    pub(crate) subjects: BTreeSet<Subject>,
}

impl Denials {
    /// How many times the set has changed. Of two sets of one ledger, the later has the higher.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The subjects that are denied.
    pub fn subjects(&self) -> &BTreeSet<Subject> {
        &self.subjects
    }

    /// Whether the caller or its certificate is denied.
    #[inline]
    pub fn covers(&self, credentials: Credentials) -> bool {
        let bank = match credentials.caller {
            Caller::Bank(bank) => Some(Subject::Bank(bank)),
            Caller::Operator => None,
        };
        let certificate = credentials.certificate.map(Subject::Certificate);
        let mut subjects = bank.into_iter().chain(certificate);
        subjects.any(|subject| self.subjects.contains(&subject))
    }

    pub(crate) fn set_access(&mut self, subject: Subject, is_allowed: bool) {
        let has_changed = if is_allowed {
            self.subjects.remove(&subject)
        } else {
            self.subjects.insert(subject)
        };
        self.revision += u64::from(has_changed);
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Bank(bank) => write!(f, "bank-{}", bank.0),
            Self::Certificate(serial) => write!(f, "serial={serial}"),
        }
    }
}

impl FromStr for Subject {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(serial) = text.strip_prefix("serial=") {
            return serial.parse().map(Self::Certificate);
        }
        let number = text.strip_prefix("bank-").and_then(|it| it.parse().ok());
        let bank = number.filter(|&it| it > 0).map(BankId).map(Self::Bank);
        bank.filter(|bank| bank.to_string() == text)
            .ok_or_else(|| format!("{text:?} is neither bank-N (from 1) nor serial=HEX"))
    }
}
