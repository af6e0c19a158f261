//! Reloads the TLS files and the deny list, and applies changes to open connections as well as new
//! ones.
//!
//! A bank's connection may last for months, so checking only at the handshake is not enough. Once a
//! second a thread rereads the files, and then withdraws the [`ConnectionGrant`] of each connection
//! whose certificate has expired, is on the deny list, or is from a CA that is no longer trusted.
//! Another thread does that as soon as the log's denials change.
//!
//! Unusable files are ignored, so a half-copied renewal does no harm. The deny list is reloaded
//! separately, so a broken certificate cannot delay a change to it. Other threads do the reading, so
//! a read that hangs delays neither the other kind of file nor the check for expiry.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, future, io, mem, thread};

use mendlog_base::ReplicaId;
use mendlog_ledger::CertificateSerial;
use parking_lot::Mutex;
use rustls::CertificateError::UnknownIssuer;
use rustls::Error::InvalidCertificate;
use rustls::pki_types::CertificateDer;
use tokio::sync::oneshot;

use super::client_view::{self, ClientView, Unfitness};
use super::deny_list::DenyList;
use super::identity::{CertIdentity, Identity};
use super::trust::{CertRejection, Keys, Trust};
use super::{TlsError, TlsFiles, refusal};
use crate::config::{FIRST_DENY_LIST_TIMEOUT, TLS_READ_TIMEOUT, TLS_RELOAD_PERIOD};
use crate::file_reader::{Contents, FileReader, Unread};
use crate::logged_denials::LoggedDenials;

/// A connection's permission to stay open. The default, which is used without TLS, is never
/// withdrawn.
#[derive(Default)]
pub struct ConnectionGrant {
    held: Option<oneshot::Receiver<()>>,
    /// The serial number of the connection's certificate. `None` without TLS.
    pub certificate: Option<CertificateSerial>,
}

impl ConnectionGrant {
    /// Completes when the permission is withdrawn. The connection must then be closed.
    pub async fn withdrawn(self) {
        match self.held {
            Some(grant) => drop(grant.await),
            None => future::pending().await,
        }
    }
}

/// The reloader's record of one open connection. Dropping it withdraws the connection's
/// [`ConnectionGrant`].
struct GrantEntry {
    cert_identity: CertIdentity,
    chain: Vec<CertificateDer<'static>>,
    verified_by: Arc<Keys>,
    /// When the chain's certificates and the CAs' expire. Not every one need matter, so it is then verified again.
    expiries: Vec<SystemTime>,
    grant: oneshot::Sender<()>,
}

/// The state of the TLS files, for the metrics.
#[derive(Clone, Copy)]
pub struct CertStats {
    /// The earliest expiry in this replica's own chain, including its CA's.
    pub expires: SystemTime,
    /// False while a changed file is being ignored because it is invalid.
    pub files_usable: bool,
    /// False while some clients would refuse the certificate in use.
    pub fits_clients: bool,
    /// The number of entries in the deny list.
    pub deny_list: usize,
}

/// Holds the current [`Trust`], and a record of every open TLS connection.
pub struct CertReloader {
    current: Mutex<(Arc<Trust>, CertStats)>,
    grants: Mutex<Vec<GrantEntry>>,
    /// Why the deny list's file is unusable, if it has been ever since the start.
    never_usable: Mutex<Option<TlsError>>,
    /// How long a start that needs that file waits for it.
    give_up_at: Instant,
    logged: mpsc::Sender<LoggedDenials>,
    /// Held while the trust is changed or enforced, which two threads do.
    changing: Mutex<()>,
    /// Why a file is being ignored, if one is.
    problem: Mutex<Option<String>>,
    unfitness: Mutex<Unfitness>,
}

impl CertReloader {
    /// Reads the files, and starts the thread that rereads them. Fails if they are unusable, or if
    /// the certificate is not replica `me`'s. An unusable deny list is left to
    /// [`Self::require_deny_list`]. A certificate that only clients would refuse gets a warning,
    /// because there is no other to use, and the replica can still vote.
    pub fn start(files: TlsFiles, cluster: &str, me: ReplicaId) -> Result<Arc<Self>, TlsError> {
        let reader = Reader {
            files,
            cluster: cluster.into(),
            me,
        };
        let mut deny_list = DenyList::default();
        let path = reader.files.cert.clone();
        let start_reader = |paths| FileReader::start(paths).map_err(TlsError::about(&path));
        let mut deny_list_thread = start_reader(reader.files.deny_list.as_slice().to_vec())?;
        let keys_thread = start_reader(reader.pem_paths())?;
        let started = Instant::now();
        let read = deny_list_thread
            .wait(TLS_READ_TIMEOUT)
            .map_err(TlsError::from);
        let never_usable = read
            .and_then(|it| reader.deny_list(&it, &mut deny_list))
            .err();
        let problem = never_usable.as_ref().map(TlsError::to_string);
        let has_hung = started.elapsed() >= TLS_READ_TIMEOUT;
        let give_up_at = if has_hung {
            started + FIRST_DENY_LIST_TIMEOUT
        } else {
            started
        };
        let (logged, logged_changes) = mpsc::channel();
        let pems = read_all(&reader.pem_paths())?;
        let (keys, _) = reader.keys(&pems)?;
        let view = reader.client_view(&keys)?;
        let mut unfitness = Unfitness::default();
        let fits_clients = reader.take_into_use(&view, &mut unfitness);
        let cert_stats = CertStats {
            expires: view.expires,
            files_usable: problem.is_none(),
            fits_clients,
            deny_list: deny_list.entries().len(),
        };
        let current = Mutex::new((Arc::new(Trust::new(keys, Arc::new(deny_list))), cert_stats));
        let cert_reloader = Arc::new(Self {
            current,
            grants: Mutex::default(),
            never_usable: Mutex::new(never_usable),
            give_up_at,
            logged,
            changing: Mutex::default(),
            problem: Mutex::new(problem),
            unfitness: Mutex::new(unfitness),
        });

        let reloader = cert_reloader.clone();
        let threads = [deny_list_thread, keys_thread];
        thread::Builder::new()
            .name("cert-reloader".into())
            .spawn(move || reloader.reload_forever(&reader, threads, pems))
            .map_err(TlsError::about(&path))?;
        let reloader = cert_reloader.clone();
        thread::Builder::new()
            .name("denials".into())
            .spawn(move || logged_changes.iter().for_each(|it| reloader.enforce(it)))
            .map_err(TlsError::about(&path))?;
        Ok(cert_reloader)
    }

    /// The TLS configuration from the last successful reading of the files.
    pub fn trust(&self) -> Arc<Trust> {
        self.current.lock().0.clone()
    }

    /// The current state of the TLS files.
    pub fn cert_stats(&self) -> CertStats {
        self.current.lock().1
    }

    /// Why one of the files is unusable, if one is.
    pub fn problem(&self) -> Option<String> {
        self.problem.lock().clone()
    }

    /// Why some clients would refuse the certificate in use.
    pub fn unfitness(&self) -> Vec<String> {
        self.unfitness.lock().reasons.clone()
    }

    /// Fails unless the deny list's file has been usable at some time. If its first read hung,
    /// this waits a while longer.
    pub async fn require_deny_list(&self) -> Result<(), TlsError> {
        loop {
            let never_usable = self.never_usable.lock().clone();
            match never_usable {
                None => return Ok(()),
                Some(error) if Instant::now() >= self.give_up_at => return Err(error),
                Some(_) => tokio::time::sleep(TLS_RELOAD_PERIOD).await,
            }
        }
    }

    /// Has the log's denials applied to new and open connections. This does not block.
    pub fn set_logged(&self, denials: LoggedDenials) {
        let sent = self.logged.send(denials);
        sent.expect("its thread runs for as long as the process");
    }

    /// Changes the deny list that is in force.
    pub fn edit_deny_list(&self, edit: impl FnOnce(&mut DenyList)) {
        let _changing = self.changing.lock();
        let mut deny_list = DenyList::clone(&self.trust().deny_list);
        edit(&mut deny_list);
        self.set_deny_list(deny_list);
    }

    fn enforce(&self, denials: LoggedDenials) {
        let _changing = self.changing.lock();
        let mut deny_list = DenyList::clone(&self.trust().deny_list);
        deny_list.set_logged(denials);
        self.set_deny_list(deny_list);
        self.check_grants();
    }

    /// Registers a connection whose handshake used `trust` and presented `chain`. Returns its
    /// identity and its permission to stay open.
    pub fn issue(
        &self,
        trust: &Trust,
        chain: Option<&[CertificateDer<'static>]>,
    ) -> io::Result<(Identity, ConnectionGrant)> {
        let chain = chain.unwrap_or_default().to_vec();
        let cert_identity = trust
            .keys
            .cert_identity(&chain)
            .ok_or(io::ErrorKind::InvalidData)?;
        let (identity, (grant, held)) = (cert_identity.identity, oneshot::channel());
        let certificate = Some(cert_identity.serial);
        let expiries = trust.keys.expiries(&chain);
        let mut grants = self.grants.lock();
        // The list may have grown during the handshake.
        if self.trust().deny_list.covers(&cert_identity) {
            return Err(refusal(CertRejection::DenyList(cert_identity).to_string()));
        }
        grants.push(GrantEntry {
            cert_identity,
            chain,
            verified_by: trust.keys.clone(),
            expiries,
            grant,
        });
        Ok((
            identity,
            ConnectionGrant {
                held: Some(held),
                certificate,
            },
        ))
    }

    fn reload_forever(&self, reader: &Reader, threads: [FileReader; 2], mut pems: Contents) -> ! {
        let [mut deny_list_thread, mut keys_thread] = threads;
        let mut deny_list_result = Ok(());
        let mut keys_result = Ok(());
        let mut failures = u64::from(self.problem().is_some());
        loop {
            thread::sleep(TLS_RELOAD_PERIOD);
            if let Some(read) = deny_list_thread.read() {
                let read = read.map_err(TlsError::from);
                deny_list_result = read.and_then(|it| self.update_deny_list(reader, &it));
            }
            if let Some(read) = keys_thread.read() {
                let read = read.map_err(TlsError::from);
                keys_result = read.and_then(|it| self.update_keys(reader, it, &mut pems));
            }
            let result = deny_list_result.as_ref().and(keys_result.as_ref());
            failures = if result.is_ok() { 0 } else { failures + 1 };
            // Report the files as unusable only after two failures in a row. A single failure may
            // only mean that a new certificate has been copied into place but its key has not been
            // copied yet.
            self.current.lock().1.files_usable = failures < 2;
            let problem = result.err().filter(|_| failures >= 2);
            *self.problem.lock() = problem.map(TlsError::to_string);
            if let (Err(error), 2) = (result, failures % 600) {
                tracing::error!(
                    event = "TlsFileUnusable",
                    "{error}; until it is fixed, the keys in use are kept, and nothing is removed from the deny list"
                );
            }
            let _changing = self.changing.lock();
            self.check_grants();
        }
    }

    fn update_deny_list(&self, reader: &Reader, read: &Contents) -> Result<(), TlsError> {
        let _changing = self.changing.lock();
        let mut deny_list = DenyList::clone(&self.trust().deny_list);
        let result = reader.deny_list(read, &mut deny_list);
        if result.is_ok() {
            *self.never_usable.lock() = None;
        }
        self.set_deny_list(deny_list);
        result
    }

    fn set_deny_list(&self, deny_list: DenyList) {
        let trust = self.trust();
        if deny_list != *trust.deny_list {
            let entries = deny_list.entries();
            let has_changed = entries != trust.deny_list.entries();
            let lines = entries.len();
            let trust = Trust::new(trust.keys.clone(), Arc::new(deny_list));
            let mut current = self.current.lock();
            current.0 = Arc::new(trust);
            current.1.deny_list = lines;
            if has_changed {
                tracing::info!(
                    event = "DenyListChanged",
                    lines,
                    "the deny list has changed"
                );
            }
        }
    }

    fn update_keys(
        &self,
        reader: &Reader,
        pems: Contents,
        in_use: &mut Contents,
    ) -> Result<(), TlsError> {
        if pems != *in_use {
            let (keys, mine) = reader.keys(&pems)?;
            let view = reader.check_renewal(&self.trust().keys, &keys)?;
            let fits_clients = reader.take_into_use(&view, &mut self.unfitness.lock());
            let _changing = self.changing.lock();
            let trust = Trust::new(keys, self.trust().deny_list.clone());
            let mut current = self.current.lock();
            current.0 = Arc::new(trust);
            current.1.expires = view.expires;
            current.1.fits_clients = fits_clients;
            *in_use = pems;
            tracing::info!(
                event = "CertificatesChanged",
                "now using new certificates; mine has serial={}",
                mine.serial
            );
        }
        Ok(())
    }

    /// Withdraws the grant of each open connection whose certificate is no longer acceptable.
    fn check_grants(&self) {
        // Move the entries out of the mutex while checking them, because verifying chains is slow
        // and new handshakes must not wait for the lock.
        let trust = self.trust();
        let mut grants = mem::take(&mut *self.grants.lock());
        let mut closed = std::collections::BTreeSet::new();
        grants.retain(|grant_entry| !grant_entry.grant.is_closed());
        grants.retain_mut(|grant_entry| {
            let Some(why) = grant_entry.withdrawal_reason(&trust) else {
                return true;
            };
            closed.insert((grant_entry.cert_identity.identity, why));
            false
        });
        self.grants.lock().append(&mut grants);
        for (holder, why) in closed {
            tracing::warn!(event = "CertificateWithdrawn", %holder, "closed connections whose certificate {why}");
        }
    }
}

impl GrantEntry {
    /// Checks the certificate against `trust`, and returns why the connection must be closed, if it
    /// must. The chain is verified again only when the keys have changed, or a part of it has expired.
    fn withdrawal_reason(&mut self, trust: &Trust) -> Option<&'static str> {
        let verified_by = mem::replace(&mut self.verified_by, trust.keys.clone());
        let has_new_keys = !Arc::ptr_eq(&verified_by, &trust.keys);
        if has_new_keys {
            self.expiries = trust.keys.expiries(&self.chain);
        }
        let now = SystemTime::now();
        // A certificate is valid through its last second.
        let has_aged = self
            .expiries
            .extract_if(.., |it| *it + Duration::from_secs(1) <= now)
            .count()
            > 0;
        if trust.deny_list.covers(&self.cert_identity) {
            Some("is on the deny list")
        } else if self.cert_identity.expires < now
            || has_aged && trust.keys.verify(&self.chain).is_err()
        {
            Some("has expired")
        } else if has_new_keys && trust.keys.verify(&self.chain).is_err() {
            Some("is from a CA that is no longer trusted")
        } else {
            None
        }
    }
}

/// Reads and validates the TLS files of one replica.
struct Reader {
    files: TlsFiles,
    cluster: String,
    me: ReplicaId,
}

impl Reader {
    fn pem_paths(&self) -> Vec<PathBuf> {
        let TlsFiles { ca, cert, key, .. } = self.files.clone();
        vec![ca, cert, key]
    }

    fn keys(&self, pems: &Contents) -> Result<(Arc<Keys>, CertIdentity), TlsError> {
        let pems = pems.as_slice().try_into().expect("there are three paths");
        let keys = Keys::parse(&self.files, pems, &self.cluster)?;
        let me = Identity::Replica(self.me);
        let why = match keys.own_identity() {
            Ok(mine) if mine.identity == me => return Ok((Arc::new(keys), mine)),
            Ok(other) => format!("it is {}'s certificate, and this is {me}", other.identity),
            Err(CertRejection::Chain(InvalidCertificate(UnknownIssuer))) => {
                "its peers would refuse it, since --tls-ca is not the CA that issued it".into()
            }
            Err(rejection) => format!("its peers would refuse it: {rejection}"),
        };
        Err(TlsError::about(&self.files.cert)(why))
    }

    fn client_view(&self, keys: &Keys) -> Result<ClientView, TlsError> {
        ClientView::of(keys).map_err(TlsError::about(&self.files.cert))
    }

    /// Fails if `renewal` gives clients a new reason to refuse this replica. A flaw that `in_use`
    /// has too only gets a warning, so that it blocks neither a renewal nor a change of CAs.
    fn check_renewal(&self, in_use: &Keys, renewal: &Keys) -> Result<ClientView, TlsError> {
        if self.files.keeps_a_ca && in_use.ca_digests().is_disjoint(&renewal.ca_digests()) {
            let why = "it has none of the CAs in force, so it would lock every bank out";
            return Err(TlsError::about(&self.files.ca)(why));
        }
        let (old, new) = (self.client_view(in_use)?, self.client_view(renewal)?);
        let added = new.flaws.iter().filter(|flaw| !old.flaws.contains(flaw));
        if let Some(why) = client_view::describe(added) {
            return Err(TlsError::about(&self.files.cert)(why));
        }
        Ok(new)
    }

    /// Records and logs why clients would refuse a certificate. Returns whether none would.
    fn take_into_use(&self, view: &ClientView, unfitness: &mut Unfitness) -> bool {
        unfitness.update(view, &self.files.cert);
        for why in &unfitness.reasons {
            tracing::warn!(event = "CertificateUnfitForClients", "{why}");
        }
        unfitness.reasons.is_empty()
    }

    fn deny_list(&self, read: &Contents, list: &mut DenyList) -> Result<(), TlsError> {
        let Some((path, bytes)) = self.files.deny_list.as_ref().zip(read.first()) else {
            list.update("").expect("an empty list is valid");
            return Ok(());
        };
        list.update(bytes).map_err(TlsError::about(path))
    }
}

impl From<Unread> for TlsError {
    fn from(unread: Unread) -> Self {
        Self::about(&unread.path)(unread.why)
    }
}

fn read_all(paths: &[PathBuf]) -> Result<Contents, TlsError> {
    let read = |path: &PathBuf| fs::read(path).map_err(TlsError::about(path));
    paths.iter().map(read).collect()
}
