//! The file, away from the data disk, that names the founding which a replica belongs to.
//!
//! A disk cannot vouch for itself: four disks of another ledger would form a working cluster. With
//! this file, a replica refuses such a disk, is not recruited by peers that have them, and founds no
//! second ledger after a mistaken `format`.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_replica::Founding;
use mendlog_server::Handle;
use tempfile::NamedTempFile;

use crate::error::{Error, Exit, Result};

/// How often a starting replica is asked whether it is serving yet.
const POLL_PERIOD: Duration = Duration::from_millis(50);

/// The pause before a failed write is tried again.
pub const RETRY_PERIOD: Duration = Duration::from_secs(10);

/// Waits until the replica serves, and returns its founding.
pub async fn served_founding(replica: &Handle) -> Founding {
    loop {
        match replica.status().await.served {
            Some(founding) => return founding,
            None => tokio::time::sleep(POLL_PERIOD).await,
        }
    }
}

/// A founding file, and what it said at the start.
#[derive(Clone)]
pub struct FoundingFile {
    path: PathBuf,
    expected: Option<Founding>,
}

impl FoundingFile {
    /// Reads the file. It may be absent, provided that it can be created later.
    pub fn open(path: &Path, data: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let shown = path.display().to_string();
        let usage = |message: String, help: &str| Error::new(message).help(help).exit(Exit::Usage);
        if path.starts_with(std::path::absolute(data)?) {
            return Err(usage(
                format!("{shown} is inside --data, so it would come and go with the disk"),
                "give --founding-file a path on another disk",
            ));
        }
        let mut file = Self {
            path,
            expected: None,
        };
        match std::fs::read_to_string(&file.path) {
            Ok(text) => {
                let text = text.trim_start_matches('\u{feff}').trim();
                file.expected = Some(text.parse().map_err(|_| {
                    usage(
                        format!("{shown} does not name a founding"),
                        "copy that file from another replica, or write in it the `founding` from `mendlog status --json`",
                    )
                })?);
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                NamedTempFile::new_in(file.directory()).map_err(|error| {
                    usage(
                        format!("{shown} is absent, and cannot be created: {}", error.kind()),
                        "give --founding-file a path that this replica can write, and that is not on the data disk",
                    )
                })?;
            }
            Err(error) => return Err(Error::new(format!("cannot read {shown}: {error}"))),
        }
        Ok(file)
    }

    /// The founding that the file names, if it exists.
    pub fn expected(&self) -> Option<Founding> {
        self.expected
    }

    /// Waits until the replica serves, and then records its founding if that is new. It is new after
    /// the first start, and after a recovery or a restore.
    pub async fn keep(self, replica: Handle) {
        let founding = served_founding(&replica).await;
        if self.expected == Some(founding) {
            return;
        }
        loop {
            let file = self.clone();
            let Ok(Err(error)) = tokio::task::spawn_blocking(move || file.write(founding)).await
            else {
                return;
            };
            tracing::warn!(%error, "cannot write {}, and will try again", self.path.display());
            tokio::time::sleep(RETRY_PERIOD).await;
        }
    }

    /// The path of this file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn directory(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    fn write(&self, founding: Founding) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(self.directory())?;
        writeln!(file, "{founding}")?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        File::open(self.directory())?.sync_all()
    }
}
