//! `mendlog certs`: a small certificate authority, for operators who do not have their own.

use std::fs;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use mendlog_base::ReplicaId;
use mendlog_ledger::{BankId, Holder};
use mendlog_server::{CertIdentity, Identity, is_valid_for};
use mendlog_text::pem;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rustls_pki_types::CertificateDer;

use crate::data::cluster_name;
use crate::error::{Context, Error, Exit, Result};
use crate::output::{print, replace_file, table};

/// The signature algorithm. The library's default, P-384, makes handshakes so slow that banks time
/// out when many connect together.
const ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

/// How long a certificate is good for, unless the operator says otherwise: a year.
pub const DEFAULT_LIFE: Duration = Duration::from_secs(31_557_600);

const CA_LIFE: Duration = Duration::from_secs(3653 * 24 * 3600);

/// How far a certificate's validity starts in the past, so that it is valid at once on a machine
/// whose clock is behind.
const BACKDATE: Duration = Duration::from_secs(3600);

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// Make a CA, and certificates for the replicas, the banks and the operator; or issue more
///
/// It writes ca.pem and ca.key, and a .pem and a .key for each replica-I, each bank-N and operator.
/// Whoever has ca.key can be anyone, so keep it off the replicas.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog certs --dir certs --cluster harrowgate --replicas 6 --hosts a,b,c,d,e,f --banks 1-900
  mendlog certs --dir certs --cluster harrowgate --issue bank-901
  mendlog certs --dir certs --cluster harrowgate --issue operator-alice,operator-bob,auditor,monitor
  mendlog certs --dir certs --cluster harrowgate --issue replica-2 --hosts c,10.0.1.7")]
pub struct Args {
    /// Where to write the certificates and keys
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The cluster's name
    #[arg(long, value_name = "NAME", env = "MENDLOG_CLUSTER", value_parser = cluster_name)]
    cluster: String,
    /// How many replicas the cluster has
    #[arg(long, value_name = "N", required_unless_present = "issue")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(ReplicaId::LIMIT)))]
    replicas: Option<u8>,
    /// The names and IP addresses by which clients dial replicas. Each replica's certificate has
    /// them all
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    hosts: Vec<String>,
    /// The banks' numbers, or ranges of them such as 1-900
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = banks)]
    banks: Vec<RangeInclusive<u32>>,
    /// Use the CA that is in DIR to issue or renew only these: replica-I, bank-N, bank-N-readonly,
    /// operator, auditor or monitor. The last three may have a name, as in operator-alice
    #[arg(long, value_name = "HOLDER,...", value_delimiter = ',', conflicts_with_all = ["replicas", "banks"])]
    issue: Vec<Identity>,
    /// How long the certificates are good for. A new CA is good for ten years
    #[arg(long, value_name = "TIME", default_value = "1year", value_parser = life)]
    valid_for: Duration,
}

/// Parses a bank's number, or a range of them.
pub fn banks(text: &str) -> Result<RangeInclusive<u32>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first @ 1..), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("it must be a number from 1, or a range such as 1-900"),
    }
}

/// Parses a name or an address for a certificate.
pub fn host(text: &str) -> Result<String, &'static str> {
    let name = rustls_pki_types::ServerName::try_from(text.strip_prefix("*.").unwrap_or(text));
    name.map(|_| text.into())
        .map_err(|_| "it must be a DNS name or an IP address, without a port")
}

/// Parses how long a certificate is good for.
pub fn life(text: &str) -> Result<Duration, String> {
    let life = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if life > CA_LIFE {
        Err("it must be at most 10years".into())
    } else {
        Ok(life)
    }
}

/// Runs `mendlog certs`.
pub fn run(args: Args) -> Result {
    let holders = args.holders();
    if args.hosts.is_empty()
        && holders
            .iter()
            .any(|holder| matches!(holder, Identity::Replica(_)))
    {
        return Err(Error::new("a replica's certificate needs --hosts")
            .help(
                "give the names or IP addresses that clients dial, as in --hosts ledger-0,10.0.1.5",
            )
            .exit(Exit::Usage));
    }
    args.check_cluster()?;
    let ca = if args.issue.is_empty() {
        args.create_ca()?
    } else {
        args.open_ca()?
    };
    let mut rows = Vec::new();
    for holder in holders {
        let path = args.dir.join(format!("{holder}.pem"));
        let old =
            first_certificate(&path).and_then(|old| CertIdentity::read(&old, &args.cluster).ok());
        let new = args.issue(&ca, holder, &path)?;
        let expires = humantime::format_rfc3339_seconds(new.expires).to_string();
        let replaces = old.map_or("-".into(), |old| format!("serial={}", old.serial));
        rows.push([
            path.display().to_string(),
            format!("serial={}", new.serial),
            expires,
            replaces,
        ]);
    }
    print(table(["FILE", "CERTIFICATE", "EXPIRES", "REPLACES"], rows))
}

/// Makes sure that `dir` has a CA and a certificate for each of `holders`, for a local cluster at
/// `host`. Replica certificates are always reissued, since the host may have changed. Unless the CA
/// is new, existing client certificates are kept, since they may have been copied elsewhere.
pub fn provide(dir: &Path, cluster: &str, host: IpAddr, holders: &[Identity]) -> Result {
    let args = Args {
        dir: dir.into(),
        cluster: cluster.into(),
        replicas: None,
        hosts: vec![host.to_string(), "localhost".into()],
        banks: Vec::new(),
        issue: Vec::new(),
        valid_for: CA_LIFE,
    };
    let is_new = !dir.join("ca.pem").exists();
    let ca = if is_new {
        args.create_ca()?
    } else {
        args.open_ca()?
    };
    for &holder in holders {
        let path = dir.join(format!("{holder}.pem"));
        if is_new || matches!(holder, Identity::Replica(_)) || !path.exists() {
            args.issue(&ca, holder, &path)?;
        }
    }
    Ok(())
}

/// A certificate that [`complete`] provides.
pub struct Wanted {
    /// Whose it is.
    pub holder: Identity,
    /// The names and addresses that a replica's certificate must list.
    pub hosts: Vec<String>,
    /// Whether to replace one that would do.
    pub renews: bool,
}

/// Issues those of the `wanted` certificates that `dir` lacks, after making a CA if it has none.
/// Returns how many it issued. If that is none, the CA's key is not needed.
pub fn complete(
    dir: &Path,
    cluster: &str,
    wanted: &[Wanted],
    valid_for: Duration,
) -> Result<usize> {
    let mut args = Args {
        dir: dir.into(),
        cluster: cluster.into(),
        replicas: None,
        hosts: Vec::new(),
        banks: Vec::new(),
        issue: Vec::new(),
        valid_for,
    };
    args.check_cluster()?;
    let is_new = !dir.join("ca.pem").exists();
    let path = |it: &Wanted| dir.join(format!("{}.pem", it.holder));
    let cas = certificates(&dir.join("ca.pem"));
    let is_due = |it: &&Wanted| {
        let old = first_certificate(&path(it));
        let covers = |old| it.hosts.iter().all(|host| is_valid_for(&old, host));
        is_new || it.renews || !old.is_some_and(covers) || !is_issued_by(&path(it), &cas)
    };
    let due: Vec<_> = wanted.iter().filter(is_due).collect();
    if due.is_empty() {
        return Ok(0);
    }
    let ca = match is_new {
        true => args.create_ca()?,
        false => args.open_ca()?,
    };
    for it in &due {
        args.hosts = it.hosts.clone();
        args.issue(&ca, it.holder, &path(it))?;
    }
    Ok(due.len())
}

/// The certificates in a file. There are none if it cannot be read.
fn certificates(path: &Path) -> Vec<CertificateDer<'static>> {
    let chain = fs::read(path)
        .ok()
        .and_then(|it| pem::certificates(&it).ok());
    chain.unwrap_or_default()
}

fn first_certificate(path: &Path) -> Option<CertificateDer<'static>> {
    certificates(path).into_iter().next()
}

/// Whether a certificate of the chain in this file names one of `cas` as its issuer. Each CA that
/// mendlog makes has a name of its own.
fn is_issued_by(path: &Path, cas: &[CertificateDer]) -> bool {
    let names = |der: &CertificateDer| {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
        Some([parsed.subject(), parsed.issuer()].map(|it| it.as_raw().to_vec()))
    };
    let chain = certificates(path);
    let mut issuers = chain.iter().filter_map(names).map(|[_, issuer]| issuer);
    issuers.any(|issuer| cas.iter().filter_map(names).any(|[ca, _]| ca == issuer))
}

impl Args {
    fn holders(&self) -> Vec<Identity> {
        let Some(replicas) = self.replicas else {
            return self.issue.clone();
        };
        let replicas = (0..replicas).map(ReplicaId).map(Identity::Replica);
        let banks = self
            .banks
            .iter()
            .cloned()
            .flatten()
            .map(BankId)
            .map(|bank| Identity::Client(Holder::Bank(bank)));
        replicas.chain(banks).chain([Identity::OPERATOR]).collect()
    }

    /// Checks `--cluster` against the operator's certificate in `--dir`, if there is one. A typo
    /// would replace a good certificate with one that no replica accepts.
    fn check_cluster(&self) -> Result {
        let path = self.dir.join(format!("{}.pem", Identity::OPERATOR));
        let Some(earlier) = first_certificate(&path) else {
            return Ok(());
        };
        CertIdentity::read(&earlier, &self.cluster)
            .map(drop)
            .map_err(|why| {
                Error::new(format!(
                    "{} does not go with --cluster: {why}",
                    path.display()
                ))
                .help("check --cluster; another cluster needs a --dir of its own")
                .exit(Exit::Usage)
            })
    }

    fn create_ca(&self) -> Result<Issuer<'static, KeyPair>> {
        let path = self.dir.join("ca.pem");
        if path.exists() || path.with_extension("key").exists() {
            return Err(Error::new(format!("{} holds a CA already", self.dir.display())).help(
                "to issue or renew a certificate with it, use --issue; for a new CA, give --dir another",
            ));
        }
        crate::output::create_directory(&self.dir, 0o777)
            .context(format!("cannot make {}", self.dir.display()))?;
        // Give each CA a unique name. During a rotation two are trusted, and some TLS libraries
        // distinguish them only by name.
        let name = format!("mendlog CA {:08x}", rand::random::<u32>());
        let key = KeyPair::generate_for(ALGORITHM)?;
        let mut params = self.params(&name, Vec::new(), CA_LIFE)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        save(&path, &params.self_signed(&key)?.pem(), &key)?;
        Ok(Issuer::new(params, key))
    }

    fn open_ca(&self) -> Result<Issuer<'static, KeyPair>> {
        let open = || -> Result<_> {
            let key = pem::private_key(&fs::read(self.dir.join("ca.key"))?).context("ca.key")?;
            let chain = pem::certificates(&fs::read(self.dir.join("ca.pem"))?).context("ca.pem")?;
            let key = KeyPair::try_from(&key)?;
            // While the CA is being changed, the file has both CAs.
            let public = key.public_key_raw();
            let own = (chain.iter())
                .find(|der| der.windows(public.len()).any(|it| it == public))
                .ok_or_else(|| Error::new("no certificate in ca.pem is for ca.key"))?;
            Ok(Issuer::from_ca_cert_der(own, key)?)
        };
        open()
            .context(format!(
                "cannot use ca.pem and ca.key in {}",
                self.dir.display()
            ))
            .map_err(|error| {
                error.help("issuing a certificate needs the directory in which the CA was made, with its key")
            })
    }

    fn issue(&self, ca: &Issuer<KeyPair>, holder: Identity, path: &Path) -> Result<CertIdentity> {
        let serves = matches!(holder, Identity::Replica(_));
        let hosts = if serves {
            self.hosts.clone()
        } else {
            Vec::new()
        };
        let key = KeyPair::generate_for(ALGORITHM)?;
        let mut params = self.params(&holder.to_string(), hosts, self.valid_for)?;
        params
            .subject_alt_names
            .push(SanType::URI(holder.uri(&self.cluster).try_into()?));
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        params
            .extended_key_usages
            .extend(serves.then_some(ExtendedKeyUsagePurpose::ServerAuth));
        let certificate = params.signed_by(&key, ca)?;
        save(path, &certificate.pem(), &key)?;
        CertIdentity::read(certificate.der(), &self.cluster).map_err(Error::new)
    }

    fn params(&self, name: &str, hosts: Vec<String>, life: Duration) -> Result<CertificateParams> {
        let mut params = CertificateParams::new(hosts)?;
        let now = SystemTime::now();
        params.not_before = (now - BACKDATE).into();
        params.not_after = (now + life).into();
        params.distinguished_name = DistinguishedName::new();
        params
            .distinguished_name
            .push(DnType::OrganizationName, self.cluster.as_str());
        params.distinguished_name.push(DnType::CommonName, name);
        Ok(params)
    }
}

fn save(path: &Path, certificate: &str, key: &KeyPair) -> Result {
    replace_file(&path.with_extension("key"), &key.serialize_pem(), SECRET)?;
    replace_file(path, certificate, PUBLIC)
}
