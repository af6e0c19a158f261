//! The CA certificates that a store's certificate must chain to. They are read again while the
//! replica runs, since a store that changes its CA would otherwise stop every replica's uploads.

use std::path::{Path, PathBuf};
use std::time::Instant;

use rustls::RootCertStore;

use crate::config::TLS_RELOAD_PERIOD;
use crate::file_reader::{FileReader, read_lazily};

/// Why the file of CA certificates cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use {}: {why}", path.display())]
pub(super) struct UnusableCa {
    path: PathBuf,
    why: String,
}

/// Reads the certificates of a `ca=` file, or else the system's, when that is due.
pub(super) struct Roots {
    path: Option<PathBuf>,
    reader: Option<FileReader>,
    read_at: Option<Instant>,
    /// Whether a connection has failed since then.
    is_doubted: bool,
}

impl Roots {
    pub fn new(path: Option<&Path>) -> Self {
        Self {
            path: path.map(Path::to_owned),
            reader: None,
            read_at: None,
            is_doubted: false,
        }
    }

    /// Notes that a connection has failed, perhaps for lack of a certificate.
    pub fn doubt(&mut self) {
        self.is_doubted = true;
    }

    /// Reads the certificates, unless that was done a moment ago. The system's are many, so they
    /// are read again only after a failure.
    pub fn read_if_due(&mut self) -> Option<Result<RootCertStore, UnusableCa>> {
        let may_have_changed = self.path.is_some() || self.is_doubted;
        let is_due = |at: Instant| may_have_changed && at.elapsed() >= TLS_RELOAD_PERIOD;
        if !self.read_at.is_none_or(is_due) {
            return None;
        }
        let roots = self.read();
        self.read_at = Some(Instant::now());
        self.is_doubted = false;
        Some(roots)
    }

    fn read(&mut self) -> Result<RootCertStore, UnusableCa> {
        let mut roots = RootCertStore::empty();
        let Some(path) = &self.path else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            return Ok(roots);
        };
        let unusable = |why: String| UnusableCa {
            path: path.clone(),
            why,
        };
        let pem = read_lazily(&mut self.reader, path).map_err(unusable)?;
        let certificates = mendlog_text::pem::certificates(&pem);
        roots.add_parsable_certificates(certificates.map_err(|why| unusable(why.to_string()))?);
        if roots.is_empty() {
            return Err(unusable("it holds no CA certificate".into()));
        }
        Ok(roots)
    }
}
