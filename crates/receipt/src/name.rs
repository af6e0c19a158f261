//! The names of a log and of its replicas' keys.

use std::fmt;

/// The name of one log, which is the first line of its checkpoints: `mendlog/` and then the
/// ledger's ID, followed by its incarnation unless that is 0, as `mendlog status` shows it.
///
/// A restore gives the log a new origin, because the restored log may put other entries at
/// positions that have already been signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The ledger's ID, which never changes.
    pub ledger: u64,
    /// The ledger's incarnation, which is 0 until its first restore or recovery.
    pub incarnation: u64,
}

impl Origin {
    /// Parses exactly what `Display` writes.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let founding = text.strip_prefix("mendlog/")?;
        let (ledger, incarnation) = founding.split_once('-').unwrap_or((founding, "0"));
        let origin = Self {
            ledger: u64::from_str_radix(ledger, 16).ok()?,
            incarnation: u64::from_str_radix(incarnation, 16).ok()?,
        };
        (origin.to_string() == text).then_some(origin)
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "mendlog/{:016x}", self.ledger)?;
        match self.incarnation {
            0 => Ok(()),
            incarnation => write!(f, "-{incarnation:x}"),
        }
    }
}

/// The name of a replica's key, such as `mendlog/5d1c0e7a9b3f2468/replica-2-of-6`.
///
/// The name includes the origin and the size of the cluster, so a verifier learns both from the
/// keys that it trusts. Leaving keys out of a list therefore cannot lower the number of signatures
/// that the verifier requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyName {
    /// The only log for which the key's signatures count.
    pub origin: Origin,
    /// The replica's number, counting from 0.
    pub replica: u8,
    /// How many replicas the cluster has.
    pub replicas: u8,
}

impl KeyName {
    /// How many replicas must sign a checkpoint: a majority, such as four of six.
    pub fn quorum(self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }

    /// Parses exactly what `Display` writes.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (origin, numbers) = text.split_once("/replica-")?;
        let (replica, replicas) = numbers.split_once("-of-")?;
        let name = Self {
            origin: Origin::parse(origin)?,
            replica: replica.parse().ok()?,
            replicas: replicas.parse().ok()?,
        };
        (name.replica < name.replicas && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for KeyName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            origin,
            replica,
            replicas,
        } = self;
        write!(f, "{origin}/replica-{replica}-of-{replicas}")
    }
}
