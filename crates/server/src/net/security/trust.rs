//! Certificate verification and the rustls configurations, built from one reading of the TLS files.
//!
//! One function, [`CertVerifier::check`], decides every handshake: a client's, and a peer's in
//! either direction. It calls [`Keys::verify`], which is also used to check the replica's own
//! certificate and to recheck open connections. Host names are not checked, because a peer's
//! address is not its identity.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mendlog_text::pem::{certificates, private_key};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore,
    ServerConfig, SignatureScheme,
};
use x509_parser::prelude::{FromDer, ParsedExtension, X509Certificate};

use super::deny_list::DenyList;
use super::identity::{CertIdentity, Identity};
use super::{TlsError, TlsFiles};
use crate::config::{MAX_CHAIN_BYTES, MAX_CHAIN_CERTIFICATES};

/// Why a certificate is rejected.
#[derive(Debug, thiserror::Error)]
pub enum CertRejection {
    /// The chain is not valid, or not from a trusted CA.
    #[error(transparent)]
    Chain(#[from] rustls::Error),
    /// Only a CA whose own certificate has expired vouches for the chain.
    #[error("the certificate of its CA has expired")]
    ExpiredCa,
    /// The chain exceeds the limits on its size.
    #[error(
        "its chain has more than {MAX_CHAIN_CERTIFICATES} certificates or {MAX_CHAIN_BYTES} bytes"
    )]
    LongChain,
    /// The certificate has no valid identity in this cluster.
    #[error("{0}")]
    InvalidIdentity(String),
    /// The certificate or its holder is on the deny list.
    #[error("{} (serial={}) is on the deny list", .0.identity, .0.serial)]
    DenyList(CertIdentity),
    /// A client's certificate was presented on the peer port, or a replica's on the client port.
    #[error("it is {0}'s, which is not allowed on this port")]
    WrongPort(Identity),
}

/// The parsed CA certificates, and this replica's certificate chain with its matching key.
#[derive(Debug)]
pub struct Keys {
    cluster: String,
    ca: Vec<CertificateDer<'static>>,
    authority: Arc<dyn ClientCertVerifier>,
    /// Each CA by itself, with its expiry. `authority` ignores the dates of its roots.
    roots: Vec<(SystemTime, Arc<dyn ClientCertVerifier>)>,
    mine: Arc<CertifiedKey>,
}

impl Keys {
    /// Parses the contents of the three PEM files. `files` is used only for error messages.
    pub fn parse(
        files: &TlsFiles,
        [ca, cert, key]: &[Vec<u8>; 3],
        cluster: &str,
    ) -> Result<Self, TlsError> {
        let ca = certificates(ca).map_err(TlsError::about(&files.ca))?;
        let roots = ca.iter().map(dated_authority).collect::<Result<_, _>>();
        let roots = roots.map_err(TlsError::about(&files.ca))?;
        let authority = authority(&ca).map_err(TlsError::about(&files.ca))?;
        let chain = certificates(cert).map_err(TlsError::about(&files.cert))?;
        let key = private_key(key).map_err(TlsError::about(&files.key))?;
        let mine = CertifiedKey::from_der(chain, key, &provider())
            .map_err(|error| format!("it does not go with {}: {error}", files.cert.display()))
            .map_err(TlsError::about(&files.key))?;
        Ok(Self {
            cluster: cluster.into(),
            ca,
            authority,
            roots,
            mine: Arc::new(mine),
        })
    }

    /// Verifies this replica's own certificate as its peers would, and returns its parsed identity.
    pub fn own_identity(&self) -> Result<CertIdentity, CertRejection> {
        self.verify(&self.mine.cert)
    }

    /// This replica's certificate, followed by any intermediate ones.
    pub fn own_chain(&self) -> &[CertificateDer<'static>] {
        &self.mine.cert
    }

    /// The certificates of the trusted CAs.
    pub fn ca(&self) -> &[CertificateDer<'static>] {
        &self.ca
    }

    /// A digest of each trusted CA's public key, which outlasts a renewal of its certificate.
    pub fn ca_digests(&self) -> BTreeSet<String> {
        let digest = |ca: &X509Certificate| mendlog_base::Hash::of(ca.public_key().raw).to_string();
        parse_all(&self.ca).iter().map(digest).collect()
    }

    /// The times at which `chain` may stop being valid: its certificates' expiries, and the CAs'.
    pub fn expiries(&self, chain: &[CertificateDer]) -> Vec<SystemTime> {
        let of_roots = self.roots.iter().map(|it| it.0);
        parse_all(chain)
            .iter()
            .map(expiry)
            .chain(of_roots)
            .collect()
    }

    /// Verifies `chain` against the trusted CAs, and returns the identity in its leaf certificate.
    pub fn verify(&self, chain: &[CertificateDer]) -> Result<CertIdentity, CertRejection> {
        let (leaf, rest) = chain
            .split_first()
            .ok_or(rustls::Error::NoCertificatesPresented)?;
        let bytes: usize = chain.iter().map(|certificate| certificate.len()).sum();
        if chain.len() > MAX_CHAIN_CERTIFICATES || bytes > MAX_CHAIN_BYTES {
            return Err(CertRejection::LongChain);
        }
        let now = UnixTime::now();
        self.authority.verify_client_cert(leaf, rest, now)?;
        let this_second = SystemTime::UNIX_EPOCH + Duration::from_secs(now.as_secs());
        let mut unexpired = self.roots.iter().filter(|it| it.0 >= this_second);
        if unexpired.clone().count() < self.roots.len()
            && !unexpired.any(|(_, root)| root.verify_client_cert(leaf, rest, now).is_ok())
        {
            return Err(CertRejection::ExpiredCa);
        }
        CertIdentity::read(leaf, &self.cluster).map_err(CertRejection::InvalidIdentity)
    }

    /// Parses the identity in a chain's leaf certificate without verifying it. Use this only for a
    /// chain that a handshake has just verified.
    pub fn cert_identity(&self, chain: &[CertificateDer]) -> Option<CertIdentity> {
        CertIdentity::read(chain.first()?, &self.cluster).ok()
    }
}

/// The public keys of those CAs in `ca` that may have issued `chain`, or of them all if none seems
/// to have. Both are in PEM form. The result does not change when other CAs come and go.
pub(super) fn issuer_keys(ca: &[u8], chain: &[u8]) -> Vec<u8> {
    let [ca, chain] = [ca, chain].map(|pem| certificates(pem).unwrap_or_default());
    let issuers = issuers(parse_all(&ca), &parse_all(&chain));
    let keys: BTreeSet<_> = issuers.iter().map(|it| it.public_key().raw).collect();
    keys.into_iter().flatten().copied().collect()
}

/// The last second in which a certificate is valid.
pub(super) fn expiry(certificate: &X509Certificate) -> SystemTime {
    let seconds = certificate.validity().not_after.timestamp().max(0) as u64;
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

/// Parses DER certificates, leaving out any that are malformed.
pub(super) fn parse_all<'a>(all: &'a [CertificateDer]) -> Vec<X509Certificate<'a>> {
    let parsed = all.iter().map(|it| X509Certificate::from_der(it));
    parsed.flatten().map(|it| it.1).collect()
}

/// Those of `issuers` that may have issued `chain`, or all of them if none seems to have.
pub(super) fn issuers<'a>(
    mut issuers: Vec<X509Certificate<'a>>,
    chain: &[X509Certificate],
) -> Vec<X509Certificate<'a>> {
    let is_issuer = |ca: &X509Certificate| chain.iter().any(|it| it.issuer() == ca.subject());
    if issuers.iter().any(is_issuer) {
        issuers.retain(is_issuer);
    }
    // A CA may get a new key and keep its name.
    let named: Vec<_> = chain.iter().flat_map(|it| it.extensions()).collect();
    let named = named.iter().filter_map(|it| match it.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(id) => id.key_identifier.clone(),
        _ => None,
    });
    let named: Vec<_> = named.map(ParsedExtension::SubjectKeyIdentifier).collect();
    let is_named = |ca: &X509Certificate| {
        let mut extensions = ca.extensions().iter();
        extensions.any(|it| named.contains(it.parsed_extension()))
    };
    if issuers.iter().any(is_named) {
        issuers.retain(is_named);
    }
    // A certificate need not name its CA's key.
    let has_signed = |ca: &X509Certificate| {
        let key = Some(ca.public_key());
        chain.iter().any(|it| it.verify_signature(key).is_ok())
    };
    if issuers.len() > 1 && issuers.iter().any(has_signed) {
        issuers.retain(has_signed);
    }
    issuers
}

fn dated_authority(
    root: &CertificateDer,
) -> Result<(SystemTime, Arc<dyn ClientCertVerifier>), Box<dyn std::error::Error>> {
    let (_, parsed) = X509Certificate::from_der(root)?;
    Ok((expiry(&parsed), authority(std::slice::from_ref(root))?))
}

fn authority(
    ca: &[CertificateDer],
) -> Result<Arc<dyn ClientCertVerifier>, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    ca.iter().try_for_each(|root| roots.add(root.clone()))?;
    Ok(WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build()?)
}

/// The cryptography of every TLS connection to a replica.
pub fn provider() -> Arc<CryptoProvider> {
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but builds anywhere"
    )]
    let mut provider = ring::default_provider();
    // Disable the P-384 key exchange. When both sides support it, rustls insists on it, even at the
    // cost of an extra round trip, and it then takes most of the handshake's processor time.
    // Handshakes must be cheap, because a sixth of the banks reconnect at once when a replica
    // fails.
    provider
        .kx_groups
        .retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    Arc::new(provider)
}

/// The TLS configuration for new connections. It is replaced as a whole when a file changes.
pub struct Trust {
    /// The CAs and this replica's own key.
    pub keys: Arc<Keys>,
    /// The callers to refuse.
    pub deny_list: Arc<DenyList>,
    /// For accepting connections on the client port.
    pub for_clients: Arc<ServerConfig>,
    /// For accepting connections on the peer port.
    pub for_peers: Arc<ServerConfig>,
    /// For connecting to peers.
    pub for_dialling: Arc<ClientConfig>,
}

impl Trust {
    /// Builds the configurations. Session resumption is off, so that every connection presents its
    /// certificate and is verified again.
    pub fn new(keys: Arc<Keys>, deny_list: Arc<DenyList>) -> Self {
        let verifier = |port| {
            Arc::new(CertVerifier {
                keys: keys.clone(),
                deny_list: deny_list.clone(),
                port,
            })
        };
        let mine = Arc::new(SingleCertAndKey::from(keys.mine.clone()));
        let listening = |port, protocols: &[&str]| {
            let mut config = ServerConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&TLS13])
                .expect("ring has TLS 1.3")
                .with_client_cert_verifier(verifier(port))
                .with_cert_resolver(mine.clone());
            config.alpn_protocols = protocols
                .iter()
                .map(|name| name.as_bytes().to_vec())
                .collect();
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Arc::new(config)
        };
        let mut dialling = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier(Port::Peers))
            .with_client_cert_resolver(mine.clone());
        dialling.resumption = Resumption::disabled();
        dialling.enable_sni = false;
        Self {
            for_clients: listening(Port::Clients, &["h2", "http/1.1"]),
            for_peers: listening(Port::Peers, &[]),
            for_dialling: Arc::new(dialling),
            keys,
            deny_list,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Port {
    Clients,
    Peers,
}

/// Checks certificates during the handshake, so that a refused caller receives a TLS alert.
#[derive(Debug)]
struct CertVerifier {
    keys: Arc<Keys>,
    deny_list: Arc<DenyList>,
    port: Port,
}

impl CertVerifier {
    fn check(&self, leaf: &CertificateDer, rest: &[CertificateDer]) -> Result<(), CertRejection> {
        let cert_identity = self
            .keys
            .verify(&[std::slice::from_ref(leaf), rest].concat())?;
        if self.deny_list.covers(&cert_identity) {
            Err(CertRejection::DenyList(cert_identity))
        } else if matches!(cert_identity.identity, Identity::Replica(_))
            != (self.port == Port::Peers)
        {
            Err(CertRejection::WrongPort(cert_identity.identity))
        } else {
            Ok(())
        }
    }
}

impl From<CertRejection> for rustls::Error {
    fn from(rejection: CertRejection) -> Self {
        match rejection {
            CertRejection::Chain(error) => error,
            CertRejection::ExpiredCa => CertificateError::Expired.into(),
            ours => CertificateError::Other(rustls::OtherError(Arc::new(ours))).into(),
        }
    }
}

/// Implements the signature checks that both of rustls's verifier traits require, by delegating to
/// the standard verifier. These checks prove that the other end holds the certificate's private
/// key.
macro_rules! leave_signatures_to_the_authority {
    ($($method:ident),*) => {
        $(fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.keys.authority.$method(message, certificate, signature)
        })*

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.keys.authority.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for CertVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.keys.authority.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        rest: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check(leaf, rest)?;
        Ok(ClientCertVerified::assertion())
    }

    leave_signatures_to_the_authority!(verify_tls12_signature, verify_tls13_signature);
}

impl ServerCertVerifier for CertVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        rest: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.check(leaf, rest)?;
        Ok(ServerCertVerified::assertion())
    }

    leave_signatures_to_the_authority!(verify_tls12_signature, verify_tls13_signature);
}
