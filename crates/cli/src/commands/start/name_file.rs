//! The file in the state directory that says under which peer name a member last served.
//!
//! A snapshot of a state volume keeps the machine ID, so only its name tells a staging copy from the
//! real machine. See `docs/design/start-up.md#machines`.

use std::io::ErrorKind;
use std::path::PathBuf;

use mendlog_replica::Founding;
use mendlog_server::Handle;

use crate::founding_file::{RETRY_PERIOD, served_founding};
use crate::output::replace_file;
use crate::state_directory::StateDirectory;

/// The file, and the name that it should have once this process has served.
pub struct NameFile {
    path: PathBuf,
    name: String,
}

impl NameFile {
    /// `name` is the `HOST:PORT` at which the peers reach this member.
    pub fn new(state: &StateDirectory, name: &str) -> Self {
        Self {
            path: state.member_file("name"),
            name: name.to_ascii_lowercase(),
        }
    }

    /// The founding in which the member last served, if that was under another name. A file that is
    /// damaged may have had any name, so the answer is then the `expected` founding.
    pub fn renamed_since(&self, expected: Option<Founding>) -> Option<Founding> {
        let text = match std::fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            text => text.unwrap_or_default(),
        };
        match text.trim().split_once(' ') {
            Some((_, name)) if name == self.name => None,
            Some((founding, _)) => founding.parse().ok().or(expected),
            None => expected,
        }
    }

    /// Waits until the replica serves, and then records its name.
    pub async fn keep(self, replica: Handle) {
        let text = format!("{} {}\n", served_founding(&replica).await, self.name);
        loop {
            let (path, text) = (self.path.clone(), text.clone());
            let write = move || match std::fs::read_to_string(&path) {
                Ok(written) if written == text => Ok(()),
                _ => replace_file(&path, &text, 0o644),
            };
            let Ok(Err(_)) = tokio::task::spawn_blocking(write).await else {
                return;
            };
            tracing::warn!("cannot write {}, and will try again", self.path.display());
            tokio::time::sleep(RETRY_PERIOD).await;
        }
    }
}
