//! A replica's own certificate as clients see it. They demand more than peers do, which check it
//! only as the certificate of a caller.

use std::net::IpAddr;
use std::path::Path;
use std::time::SystemTime;

use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, RootCertStore};
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use super::trust::{Keys, expiry, issuers, parse_all, provider};

/// A reason for which clients refuse a certificate that peers accept.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Flaw {
    /// The chain is for callers only.
    #[error("it or an intermediate certificate lists extended key usages without serverAuth")]
    NoServerAuth,
    /// It matches no address that a client could dial.
    #[error("it has no valid DNS name or IP address among its subject alternative names")]
    NoHost,
    /// Its key may not sign a handshake.
    #[error("it lists key usages without digitalSignature")]
    NoDigitalSignature,
    /// The gRPC libraries do not offer this algorithm.
    #[error("its key is Ed25519, which the Python and Java clients do not support")]
    Ed25519,
    /// It fails as a server's certificate in another way.
    #[error(transparent)]
    Other(rustls::Error),
}

/// What matters to clients in a replica's certificate chain.
pub struct ClientView {
    /// Why clients would refuse it. Empty if they would not.
    pub flaws: Vec<Flaw>,
    /// The earliest expiry in the chain, including its CA's.
    pub expires: SystemTime,
    leaf: CertificateDer<'static>,
    hosts: Vec<String>,
}

impl ClientView {
    /// Examines the replica's chain as would a client that trusts the same CAs.
    pub fn of(keys: &Keys) -> Result<Self, String> {
        let (chain, ca) = (keys.own_chain(), keys.ca());
        let (leaf, rest) = chain.split_first().ok_or("it has no certificate")?;
        let (_, parsed) = X509Certificate::from_der(leaf).map_err(|error| error.to_string())?;
        let mut hosts = hosts(&parsed);
        hosts.retain(|host| is_valid_for(leaf, host));

        let usage = parsed.key_usage().ok().flatten();
        let cannot_sign = usage.is_some_and(|it| !it.value.digital_signature());
        let is_ed25519 = parsed.public_key().algorithm.algorithm == OID_SIG_ED25519;
        let flaws = [
            verify_as_server(leaf, rest, ca).err(),
            hosts.is_empty().then_some(Flaw::NoHost),
            cannot_sign.then_some(Flaw::NoDigitalSignature),
            is_ed25519.then_some(Flaw::Ed25519),
        ];
        Ok(Self {
            flaws: flaws.into_iter().flatten().collect(),
            expires: earliest_expiry(chain, ca),
            leaf: leaf.clone(),
            hosts,
        })
    }
}

/// Why some clients would refuse the certificate in use.
#[derive(Default)]
pub struct Unfitness {
    /// The hosts of every certificate that this process has used, so that a second renewal
    /// does not hide what the first left out.
    hosts: Vec<String>,
    /// Each cause, with what to do about it.
    pub reasons: Vec<String>,
}

impl Unfitness {
    /// Judges the certificate that is now in use, from the file at `path`.
    pub fn update(&mut self, view: &ClientView, path: &Path) {
        let path = path.display();
        self.hosts.retain(|host| !is_valid_for(&view.leaf, host));
        let dropped = (!self.hosts.is_empty()).then(|| {
            format!(
                "clients that dial {} will refuse the new {path}; issue it again with every host, or restart this replica if none still do",
                self.hosts.join(" or ")
            )
        });
        self.hosts.extend(view.hosts.iter().cloned());
        let flawed = describe(&view.flaws)
            .map(|why| format!("using {path}, although {why}; issue it again"));
        self.reasons = flawed.into_iter().chain(dropped).collect();
    }
}

/// Says that clients would refuse a certificate for these `flaws`, if there are any.
pub fn describe<'a>(flaws: impl IntoIterator<Item = &'a Flaw>) -> Option<String> {
    let causes: Vec<_> = flaws.into_iter().map(Flaw::to_string).collect();
    (!causes.is_empty()).then(|| format!("clients would refuse it: {}", causes.join(", and ")))
}

fn verify_as_server(
    leaf: &CertificateDer,
    rest: &[CertificateDer],
    ca: &[CertificateDer],
) -> Result<(), Flaw> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(ca.iter().cloned());
    let leaf = ParsedCertificate::try_from(leaf).map_err(Flaw::Other)?;
    let algorithms = provider().signature_verification_algorithms.all;
    verify_server_cert_signed_by_trust_anchor(&leaf, &roots, rest, UnixTime::now(), algorithms)
        .map_err(|error| match error {
            rustls::Error::InvalidCertificate(
                CertificateError::InvalidPurpose | CertificateError::InvalidPurposeContext { .. },
            ) => Flaw::NoServerAuth,
            other => Flaw::Other(other),
        })
}

fn hosts(certificate: &X509Certificate) -> Vec<String> {
    let names = certificate.subject_alternative_name().ok().flatten();
    let names = names.iter().flat_map(|it| &it.value.general_names);
    let host = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            let v6 = <[u8; 16]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(v6).ok()?.to_string())
        }
        _ => None,
    };
    names.filter_map(host).collect()
}

/// Whether a client that dials `host` accepts the name in `leaf`. A wildcard is tried with one name
/// that it covers.
pub fn is_valid_for(leaf: &CertificateDer, host: &str) -> bool {
    let name = ServerName::try_from(host.replacen('*', "any-host", 1));
    match (ParsedCertificate::try_from(leaf), name) {
        (Ok(leaf), Ok(name)) => verify_server_name(&leaf, &name).is_ok(),
        _ => false,
    }
}

fn earliest_expiry(chain: &[CertificateDer], ca: &[CertificateDer]) -> SystemTime {
    let chain = parse_all(chain);
    // A CA that was renewed with the same key may be listed twice, and either copy will do.
    let of_ca = issuers(parse_all(ca), &chain).iter().map(expiry).max();
    let earliest = chain.iter().map(expiry).chain(of_ca).min();
    earliest.unwrap_or(SystemTime::UNIX_EPOCH)
}
