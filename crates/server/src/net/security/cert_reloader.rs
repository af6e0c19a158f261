//! Keeps trust up to date, for connections that are open as well as for new ones.
//!
//! A bank's connection may last for months, so a handshake cannot be the last word. Once a second a
//! thread reads the files again, and then withdraws the [`ConnectionGrant`] of each connection
//! whose certificate has expired, been shut out, or lost its CA. Files that cannot be used change
//! nothing, so a renewal that is half copied does no harm, and a broken certificate does not stand
//! in the way of shutting someone out.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, future, io, mem, thread};

use mendlog_base::ReplicaId;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::oneshot;

use super::deny_list::DenyList;
use super::identity::{Claim, Identity};
use super::trust::{Keys, Trust};
use super::{TlsError, TlsFiles};

const ROUND: Duration = Duration::from_secs(1);

/// A connection's leave to stay open. The default is never withdrawn.
#[derive(Default)]
pub struct ConnectionGrant(Option<oneshot::Receiver<()>>);

impl ConnectionGrant {
    pub async fn withdrawn(self) {
        match self.0 {
            Some(pass) => drop(pass.await),
            None => future::pending().await,
        }
    }
}

/// The certificate reloader's half of a pass. Dropping it withdraws the pass.
struct GrantEntry {
    claim: Claim,
    chain: Vec<CertificateDer<'static>>,
    verified_by: Arc<Keys>,
    pass: oneshot::Sender<()>,
}

/// For the metrics.
#[derive(Clone, Copy)]
pub struct CertStats {
    pub expires: SystemTime,
    pub files_usable: bool,
    pub deny_list: usize,
}

pub struct CertReloader {
    current: Mutex<(Arc<Trust>, CertStats)>,
    stubs: Mutex<Vec<GrantEntry>>,
}

impl CertReloader {
    pub fn start(files: TlsFiles, cluster: &str, me: ReplicaId) -> Result<Arc<Self>, TlsError> {
        let (reader, mut deny_list) = (
            Reader {
                files,
                cluster: cluster.into(),
                me,
            },
            DenyList::default(),
        );
        reader.deny_list(&mut deny_list)?;
        let pems = reader.pems()?;
        let (keys, mine) = reader.keys(&pems)?;
        let cert_stats = CertStats {
            expires: mine.expires,
            files_usable: true,
            deny_list: deny_list.len(),
        };
        let current = Mutex::new((Arc::new(Trust::new(keys, Arc::new(deny_list))), cert_stats));
        let cert_reloader = Arc::new(Self {
            current,
            stubs: Mutex::default(),
        });

        let (path, patrolling) = (reader.files.cert.clone(), cert_reloader.clone());
        let patrol = thread::Builder::new()
            .name("warden".into())
            .spawn(move || patrolling.patrol(&reader, pems));
        patrol.map_err(TlsError::about(&path))?;
        Ok(cert_reloader)
    }

    pub fn trust(&self) -> Arc<Trust> {
        self.current.lock().0.clone()
    }

    pub fn cert_stats(&self) -> CertStats {
        self.current.lock().1
    }

    /// For a connection whose handshake was made with `trust`, and showed `chain`.
    pub fn issue(
        &self,
        trust: &Trust,
        chain: Option<&[CertificateDer<'static>]>,
    ) -> io::Result<(Identity, ConnectionGrant)> {
        let chain = chain.unwrap_or_default().to_vec();
        let claim = trust.keys.claim(&chain).ok_or(io::ErrorKind::InvalidData)?;
        let (identity, (pass, held)) = (claim.identity, oneshot::channel());
        self.stubs.lock().push(GrantEntry {
            claim,
            chain,
            verified_by: trust.keys.clone(),
            pass,
        });
        Ok((identity, ConnectionGrant(Some(held))))
    }

    fn patrol(&self, reader: &Reader, mut pems: [Vec<u8>; 3]) -> ! {
        let mut failures = 0_u64;
        loop {
            thread::sleep(ROUND);
            let result = self
                .reread_deny_list(reader)
                .and(self.reread_keys(reader, &mut pems));
            failures = if result.is_ok() { 0 } else { failures + 1 };
            // One failure may only mean that a certificate has been copied, and its key not yet.
            self.current.lock().1.files_usable = failures < 2;
            if let (Err(error), 2) = (result, failures % 600) {
                tracing::error!(
                    event = "TlsFileUnusable",
                    "{error}; carrying on with what it held before"
                );
            }
            self.check_passes();
        }
    }

    fn reread_deny_list(&self, reader: &Reader) -> Result<(), TlsError> {
        let trust = self.trust();
        let mut deny_list = DenyList::clone(&trust.deny_list);
        let result = reader.deny_list(&mut deny_list);
        if deny_list != *trust.deny_list {
            let (lines, trust) = (
                deny_list.len(),
                Trust::new(trust.keys.clone(), Arc::new(deny_list)),
            );
            let mut current = self.current.lock();
            current.0 = Arc::new(trust);
            current.1.deny_list = lines;
            tracing::info!(
                event = "ShutOutChanged",
                lines,
                "the shut-out list has changed"
            );
        }
        result
    }

    fn reread_keys(&self, reader: &Reader, in_use: &mut [Vec<u8>; 3]) -> Result<(), TlsError> {
        let pems = reader.pems()?;
        if pems != *in_use {
            let (keys, mine) = reader.keys(&pems)?;
            let trust = Trust::new(keys, self.trust().deny_list.clone());
            let mut current = self.current.lock();
            current.0 = Arc::new(trust);
            current.1.expires = mine.expires;
            *in_use = pems;
            tracing::info!(
                event = "CertificatesChanged",
                "now using new certificates; mine has {}",
                mine.serial
            );
        }
        Ok(())
    }

    fn check_passes(&self) {
        // Verifying a chain takes a while, and handshakes must not wait for that.
        let (trust, mut stubs) = (self.trust(), mem::take(&mut *self.stubs.lock()));
        let mut closed = std::collections::BTreeSet::new();
        stubs.retain(|grant_entry| !grant_entry.pass.is_closed());
        stubs.retain_mut(|grant_entry| {
            grant_entry
                .objection(&trust)
                .inspect(|&why| _ = closed.insert((grant_entry.claim.identity, why)))
                .is_none()
        });
        self.stubs.lock().append(&mut stubs);
        for (holder, why) in closed {
            tracing::warn!(event = "PassWithdrawn", %holder, "closed connections whose certificate {why}");
        }
    }
}

impl GrantEntry {
    fn objection(&mut self, trust: &Trust) -> Option<&'static str> {
        let verified_by = mem::replace(&mut self.verified_by, trust.keys.clone());
        if trust.deny_list.covers(&self.claim) {
            Some("is shut out")
        } else if self.claim.expires < SystemTime::now() {
            Some("has expired")
        } else if !Arc::ptr_eq(&verified_by, &trust.keys) && trust.keys.verify(&self.chain).is_err()
        {
            Some("is from a CA that is no longer trusted")
        } else {
            None
        }
    }
}

struct Reader {
    files: TlsFiles,
    cluster: String,
    me: ReplicaId,
}

impl Reader {
    fn pems(&self) -> Result<[Vec<u8>; 3], TlsError> {
        let read = |path: &Path| fs::read(path).map_err(TlsError::about(path));
        Ok([
            read(&self.files.ca)?,
            read(&self.files.cert)?,
            read(&self.files.key)?,
        ])
    }

    fn keys(&self, pems: &[Vec<u8>; 3]) -> Result<(Arc<Keys>, Claim), TlsError> {
        let (keys, me) = (
            Keys::parse(&self.files, pems, &self.cluster)?,
            Identity::Replica(self.me),
        );
        let why = match keys.own_claim() {
            Ok(mine) if mine.identity == me => return Ok((Arc::new(keys), mine)),
            Ok(other) => format!("it is {}'s certificate, and this is {me}", other.identity),
            Err(rejection) => format!("its peers would refuse it: {rejection}"),
        };
        Err(TlsError::about(&self.files.cert)(why))
    }

    fn deny_list(&self, list: &mut DenyList) -> Result<(), TlsError> {
        let Some(path) = &self.files.deny_list else {
            return Ok(());
        };
        let text = fs::read(path).map_err(TlsError::about(path))?;
        list.update(&String::from_utf8_lossy(&text))
            .map_err(TlsError::about(path))
    }
}
