//! Decides which `file://` stores a starting replica may create.
//!
//! A store that the ledger has used, and whose directory is missing, is probably not mounted. If a replica
//! created it, the cluster would fill it and call it healthy, although it is on the wrong disk.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use mendlog_server::{ArchiveUrl, FileDisk};
use mendlog_store::Disk;

use crate::archive::ArchiveFlags;
use crate::error::Result;

/// Those of `urls` with which this replica did not last run. A replica with an empty disk cannot tell, and so
/// leaves them all to its peers, unless it `may_found` the cluster.
pub fn new_stores(
    mut urls: Vec<ArchiveUrl>,
    data: &Path,
    may_found: impl FnOnce() -> Result<bool>,
) -> Result<Vec<ArchiveUrl>> {
    urls.retain(|it| it.directory().is_some());
    if let Some(noted) = ArchiveFlags::remembered(data) {
        let used = noted.urls()?;
        urls.retain(|url| used.iter().all(|it| it.directory() != url.directory()));
    } else if !urls.is_empty() && !has_files(data) && !may_found()? {
        urls.clear();
    }
    Ok(urls)
}

fn has_files(data: &Path) -> bool {
    FileDisk::peek(data).is_ok_and(|disk| disk.list().is_ok_and(|files| !files.is_empty()))
}

/// Creates the new stores' directories now, since a replica that is restarted before its first upload
/// no longer would. A share may hang, so nothing waits for that. A failure shows in the store's health.
pub fn create(new_stores: Vec<ArchiveUrl>) {
    for url in new_stores {
        std::thread::spawn(move || {
            let path = url.directory()?;
            let mut builder = DirBuilder::new();
            builder.recursive(true).mode(0o750).create(path).ok()
        });
    }
}
