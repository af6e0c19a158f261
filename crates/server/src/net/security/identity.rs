//! The identity in a certificate: the replica or the client that it belongs to.
//!
//! The identity is one URI among the subject alternative names, such as
//! `urn:mendlog:harrowgate:bank-17`. Any CA can issue that, and the subject name stays free for the
//! CA's owner to use.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use mendlog_base::{ReplicaId, Roster};
use mendlog_ledger::{CertificateSerial, Holder};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

const PREFIX: &str = "urn:mendlog:";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');

/// The holder of a certificate. It is written `replica-3`, `bank-17` or `operator` in certificates,
/// in their file names and in the deny list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Identity {
    /// A replica, which may connect only to the peer port.
    Replica(ReplicaId),
    /// A client, which may connect only to the client port.
    Client(Holder),
}

impl Identity {
    /// The operator with no name.
    pub const OPERATOR: Self = Self::Client(Holder::OPERATOR);

    /// The URI that a certificate must carry to have this identity in `cluster`.
    pub fn uri(self, cluster: &str) -> String {
        format!("{PREFIX}{}:{self}", utf8_percent_encode(cluster, ESCAPED))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Replica(replica) => write!(f, "replica-{}", replica.0),
            Self::Client(holder) => holder.fmt(f),
        }
    }
}

impl FromStr for Identity {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some(number) = text.strip_prefix("replica-") else {
            return text.parse().map(Self::Client);
        };
        let number = number.parse().ok().filter(|&at| at < Roster::MEMBER_LIMIT);
        number
            .map(|at| Self::Replica(ReplicaId(at)))
            .filter(|identity| identity.to_string() == text)
            .ok_or_else(|| {
                format!(
                    "{text:?} is not replica-I, with I below {}",
                    ReplicaId::LIMIT
                )
            })
    }
}

/// The identity, serial number and expiry parsed from a certificate. Parsing does not verify the
/// certificate.
#[derive(Clone, Debug)]
pub struct CertIdentity {
    /// The certificate's holder.
    pub identity: Identity,
    /// The certificate's serial number.
    pub serial: CertificateSerial,
    /// The end of the certificate's validity.
    pub expires: SystemTime,
}

impl CertIdentity {
    /// Parses a DER certificate. Fails unless it has exactly one identity, and that is in
    /// `cluster`.
    pub fn read(certificate: &[u8], cluster: &str) -> Result<Self, String> {
        let (_, certificate) =
            X509Certificate::from_der(certificate).map_err(|error| error.to_string())?;
        let names = certificate
            .subject_alternative_name()
            .map_err(|error| error.to_string())?;
        let uris = names
            .iter()
            .flat_map(|names| &names.value.general_names)
            .filter_map(|name| match name {
                GeneralName::URI(uri) => Some(*uri),
                _ => None,
            });
        let expires =
            Duration::from_secs(certificate.validity().not_after.timestamp().max(0) as u64);
        Ok(Self {
            identity: identify(uris, cluster)?,
            serial: certificate.raw_serial_as_string().parse()?,
            expires: SystemTime::UNIX_EPOCH + expires,
        })
    }
}

/// Whether a DER certificate claims to be that of a replica, of any cluster.
pub fn names_a_replica(certificate: &[u8]) -> bool {
    let Ok((_, certificate)) = X509Certificate::from_der(certificate) else {
        return false;
    };
    let is_replica = |name: &GeneralName| matches!(name, GeneralName::URI(uri) if uri.starts_with(PREFIX) && uri.contains(":replica-"));
    let names = certificate.subject_alternative_name().ok().flatten();
    names.is_some_and(|names| names.value.general_names.iter().any(is_replica))
}

fn identify<'a>(uris: impl Iterator<Item = &'a str>, cluster: &str) -> Result<Identity, String> {
    let uris: Vec<_> = uris.filter(|uri| uri.starts_with(PREFIX)).collect();
    let [uri] = uris[..] else {
        let count = uris.len();
        let example = Identity::OPERATOR.uri(cluster);
        return Err(format!(
            "it has {count} alternative names like {example}, and must have one"
        ));
    };
    let identity: Identity = uri.rsplit(':').next().unwrap_or_default().parse()?;
    if identity.uri(cluster) != uri {
        return Err(format!(
            "it is for {uri:?}, which is not in the cluster {cluster:?}"
        ));
    }
    Ok(identity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identity_has_one_spelling() {
        for name in ["replica-0", "bank-4294967295", "operator"] {
            assert_eq!(name.parse::<Identity>().unwrap().to_string(), name);
        }
        for name in [
            "",
            "bank-0",
            "bank-017",
            "bank-+17",
            "bank-4294967296",
            "replica-200",
            "Operator",
            "x-1",
        ] {
            assert!(name.parse::<Identity>().is_err(), "{name}");
        }
    }

    #[test]
    fn a_certificate_names_one_holder_in_one_cluster() {
        let bank = "bank-17".parse::<Identity>().unwrap();
        let cluster = "north:eu é";
        let ours = bank.uri(cluster);
        let operator = Identity::OPERATOR.uri(cluster);
        let identify = |uris: &[&str], cluster| identify(uris.iter().copied(), cluster).ok();

        assert_eq!(ours, "urn:mendlog:north%3Aeu%20%C3%A9:bank-17");
        assert_eq!(
            identify(&["https://bank.example", &ours], cluster),
            Some(bank)
        );
        assert_eq!(identify(&[&ours], "north"), None);
        assert_eq!(identify(&["urn:mendlog:north:eu:bank-17"], "north"), None);
        assert_eq!(identify(&[&ours, &operator], cluster), None);
        assert_eq!(identify(&[], cluster), None);
    }
}
