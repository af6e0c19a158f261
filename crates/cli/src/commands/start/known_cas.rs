//! `--keep-ca`: the file in the state directory that names the CAs which the replica last trusted.
//!
//! Files from an `init` that has made a new CA would lock every bank out. Each step of a real change of
//! CA keeps one of the last step's.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_server::Security;
use tokio::task::spawn_blocking;

use crate::error::{Context, Error, Exit, Result};
use crate::output::replace_file;

/// How often the file is compared with the CAs in force.
const CHECK_PERIOD: Duration = Duration::from_millis(250);

/// Fails if the file at `path` names CAs, and `security` trusts none of them.
pub fn check(path: &Path, security: &Security) -> Result {
    let known = match mendlog_text::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => read.context(path.display())?,
    };
    let trusted = security.ca_digests();
    if known.lines().any(|it| trusted.contains(it)) {
        return Ok(());
    }
    Err(Error::new("--tls-ca has none of the CAs that this replica last trusted, so it would lock every bank out")
        .help("run `mendlog init` with the directory that it first wrote, and install those files")
        .help(format!("if the banks and the other replicas do have this CA, delete {}", path.display()))
        .exit(Exit::Usage))
}

/// Keeps the file up to date.
pub async fn keep(path: PathBuf, security: Security) {
    let mut tried = String::new();
    loop {
        let text = String::from_iter(security.ca_digests().iter().map(|it| format!("{it}\n")));
        if text != tried {
            tried.clone_from(&text);
            let path = path.clone();
            if let Ok(Err(error)) = spawn_blocking(move || replace_file(&path, &text, 0o644)).await
            {
                tracing::warn!("{}", error.message());
            }
        }
        tokio::time::sleep(CHECK_PERIOD).await;
    }
}
