//! Denials: the holders and certificates that the log says must be refused.
//!
//! The ledger only keeps the set. Replicas enforce it, before a request is logged or a read is run.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use crate::{BankId, Caller, CertificateSerial, Holder};

/// A holder, with all its certificates, or one certificate of any holder. It is written as the holder
/// is, or `serial=HEX`.
///
/// A certificate is not named by its fingerprint, because ECDSA signatures are malleable: its holder
/// can make a valid copy with a different fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A bank, with its read-only certificates too.
    Bank(BankId),
    /// The certificate with this serial number.
    Certificate(CertificateSerial),
    /// Any holder but a [`Holder::Bank`].
    Holder(Holder),
}

impl From<Holder> for Subject {
    fn from(holder: Holder) -> Self {
        match holder {
            Holder::Bank(bank) => Self::Bank(bank),
            other => Self::Holder(other),
        }
    }
}

/// Who made a call, and with which certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// The certificate's holder.
    pub holder: Holder,
    /// `None` without TLS.
    pub certificate: Option<CertificateSerial>,
}

impl Credentials {
    /// Those of the replica's own calls, which nothing can deny.
    pub const OPERATOR: Self = Self {
        holder: Holder::OPERATOR,
        certificate: None,
    };

    /// The subjects whose denial refuses a call with these credentials.
    pub fn subjects(self) -> impl Iterator<Item = Subject> {
        let bank = match self.holder.caller() {
            Caller::Bank(bank) => Some(Subject::Bank(bank)),
            Caller::Operator => None,
        };
        let certified = move |serial| [Subject::Certificate(serial), self.holder.into()];
        self.certificate.into_iter().flat_map(certified).chain(bank)
    }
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
        !self.subjects.is_empty() && credentials.subjects().any(|it| self.subjects.contains(&it))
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
            Self::Holder(holder) => holder.fmt(f),
        }
    }
}

impl FromStr for Subject {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(serial) = text.strip_prefix("serial=") {
            return serial.parse().map(Self::Certificate);
        }
        let holder = text.parse::<Holder>().map(Self::from);
        holder.map_err(|why| format!("{why}. One certificate is serial=HEX"))
    }
}
