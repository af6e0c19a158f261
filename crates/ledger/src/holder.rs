//! The holders of clients' certificates, and how they are spelled.

use std::fmt;
use std::str::FromStr;

use crate::{BankId, Caller};

/// The name of a person or a service, such as `alice` in `operator-alice`. It has no capitals, so
/// that two names cannot differ by case alone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name([u8; Self::MAX_LENGTH]);

impl Name {
    /// The most characters in a name.
    pub const MAX_LENGTH: usize = 24;

    /// Returns `None` unless `text` has only small ASCII letters, digits, `.` and `-`, and begins
    /// and ends with a letter or a digit.
    pub fn new(text: &[u8]) -> Option<Self> {
        let is_plain = |it: &u8| it.is_ascii_lowercase() || it.is_ascii_digit();
        let is_valid = is_plain(text.first()?)
            && is_plain(text.last()?)
            && text.iter().all(|it| is_plain(it) || b".-".contains(it));
        let mut padded = [0; Self::MAX_LENGTH];
        padded.get_mut(..text.len())?.copy_from_slice(text);
        is_valid.then_some(Self(padded))
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        let padded = str::from_utf8(&self.0).expect("a name is ASCII");
        padded.trim_end_matches('\0')
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

/// The holder of a client's certificate. The holder decides which calls it may make, and
/// [its caller](Self::caller) decides which accounts and entries those calls reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Holder {
    /// `operator` or `operator-NAME`, who may make any call.
    Operator(Option<Name>),
    /// `auditor` or `auditor-NAME`, who reads all that an operator can, and changes nothing.
    Auditor(Option<Name>),
    /// `monitor` or `monitor-NAME`, who sees the status and the metrics, but no account or entry.
    Monitor(Option<Name>),
    /// `bank-N`.
    Bank(BankId),
    /// `bank-N-readonly`, who reads all that the bank can, and changes nothing.
    BankReader(BankId),
}

impl Holder {
    /// The operator with no name. Without TLS, every client is this holder.
    pub const OPERATOR: Self = Self::Operator(None);

    /// The caller whose view of the ledger this holder has.
    #[inline]
    pub fn caller(&self) -> Caller {
        match *self {
            Self::Operator(_) | Self::Auditor(_) | Self::Monitor(_) => Caller::Operator,
            Self::Bank(bank) | Self::BankReader(bank) => Caller::Bank(bank),
        }
    }

    /// Whether this is an operator, with or without a name.
    #[inline]
    pub fn is_operator(&self) -> bool {
        matches!(self, Self::Operator(_))
    }

    fn parse(text: &str) -> Option<Self> {
        let (kind, rest) = text.split_once('-').unwrap_or((text, ""));
        let name = Name::new(rest.as_bytes());
        let bank = |number: &str| number.parse().ok().filter(|&it| it > 0).map(BankId);
        match (kind, rest.strip_suffix("-readonly")) {
            // Whoever issues `operator-readonly` does not mean to give away every right.
            ("operator", _) if text.ends_with("readonly") || text.ends_with("read-only") => None,
            ("operator", _) => Some(Self::Operator(name)),
            ("auditor", _) => Some(Self::Auditor(name)),
            ("monitor", _) => Some(Self::Monitor(name)),
            ("bank", Some(number)) => bank(number).map(Self::BankReader),
            ("bank", None) => bank(rest).map(Self::Bank),
            _ => None,
        }
    }
}

/// The holder that has all the caller's rights, and no name.
impl From<Caller> for Holder {
    fn from(caller: Caller) -> Self {
        match caller {
            Caller::Operator => Self::OPERATOR,
            Caller::Bank(bank) => Self::Bank(bank),
        }
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (kind, name) = match self {
            Self::Operator(name) => ("operator", name),
            Self::Auditor(name) => ("auditor", name),
            Self::Monitor(name) => ("monitor", name),
            Self::Bank(bank) => return write!(f, "bank-{}", bank.0),
            Self::BankReader(bank) => return write!(f, "bank-{}-readonly", bank.0),
        };
        f.write_str(kind)?;
        name.map_or(Ok(()), |name| write!(f, "-{name}"))
    }
}

impl FromStr for Holder {
    type Err = String;

    /// Accepts only the canonical spelling, so that a certificate issued for `bank-017` cannot act
    /// as `bank-17`, nor one with an invalid name as the holder with no name.
    fn from_str(text: &str) -> Result<Self, String> {
        let holder = Self::parse(text).filter(|it| it.to_string() == text);
        holder.ok_or_else(|| {
            format!(
                "{text:?} is not a holder. Clients are bank-N (from 1), bank-N-readonly, operator, \
                 auditor (who only reads) and monitor. The last three may have a name, as in \
                 operator-alice, of up to {} small letters, digits, dots and hyphens",
                Name::MAX_LENGTH
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_has_one_spelling() {
        let valid = "operator operator-a operator-anne-marie.o2 auditor auditor-kpi monitor \
            monitor-1 bank-4294967295 bank-7-readonly operator-abcdefghijklmnopqrstuvwx";
        for text in valid.split(' ') {
            assert_eq!(text.parse::<Holder>().unwrap().to_string(), text);
        }
        let invalid = " operator- operator-Alice operator-alice. operator--alice operator-zoë \
            operator-a\0 operator-a/b operator-abcdefghijklmnopqrstuvwxy operator-readonly \
            operator-bo-read-only Auditor bank bank-0 bank-07 bank-+7 bank-07-readonly bank-7-read \
            bank-readonly replica-1";
        for text in invalid.split(' ') {
            assert!(text.parse::<Holder>().is_err(), "{text}");
        }
    }
}
