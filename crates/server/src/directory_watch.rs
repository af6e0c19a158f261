//! A thread that watches the data directory from outside the store.
//!
//! A replica uses the directory that it opened at the start. If its disk is mounted later, the mount
//! hides that directory, and the replica would never see the disk. So this thread checks what the
//! path names. It also removes the files of earlier releases that are unsafe to keep.

use std::path::PathBuf;
use std::sync::Arc;
use std::{io, thread};

use futures::executor::block_on;
use mendlog_base::Level;
use mendlog_replica::{Role, Status};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, unlinkat};

use crate::config::DIRECTORY_CHECK_PERIOD;
use crate::disk::{AtPath, FileDisk, LAST_DENY_LIST_FILES};
use crate::inbox::Handle;
use crate::receipt_key::ReceiptKeyFile;

/// What the thread has found. Clones share it.
#[derive(Clone)]
pub struct DirectoryWatch {
    found: Arc<Mutex<AtPath>>,
    /// Why a receipt key that a copy of the data directory may have is still in use, if one is.
    key_notice: Arc<Mutex<Option<String>>>,
}

/// Replaces a receipt key that a copy of the data directory may have, and says why if it does not.
///
/// A key from release 0.4.0 waits for the raise to level 6, since banks must be given its successor. A
/// ledger that began at level 5 never ran that release, so such a file there is the operator's own.
fn retire_exposed_key(key: &ReceiptKeyFile, status: &Status) -> Option<String> {
    const EXPOSED: &str = "a copy of the data directory may have this replica's receipt key";
    let is_old_ledger = status
        .founding
        .is_some_and(|it| it.ledger.founding_level() < Level::V5);
    let mut result = key.erase_replaced();
    if is_old_ledger && status.level >= Level::V6 {
        result = result.and_then(|()| key.replace_exposed());
    }
    match result {
        Err(failure) => Some(format!(
            "{EXPOSED}, which it cannot replace: {failure}; let it write there, or give it a new --receipt-key"
        )),
        Ok(()) => (is_old_ledger && key.may_be_exposed()).then(|| {
            format!("{EXPOSED}, which release 0.4.0 wrote; the raise to level 6 replaces it, so publish the keys again then")
        }),
    }
}

impl DirectoryWatch {
    /// Starts watching `path`, at which `disk` was opened.
    pub fn start(
        disk: Arc<FileDisk>,
        path: PathBuf,
        receipt_key: Arc<ReceiptKeyFile>,
        replica: Handle,
    ) -> io::Result<Self> {
        let watch = Self {
            found: Arc::new(Mutex::new(AtPath::Same)),
            key_notice: Arc::default(),
        };
        let own = watch.clone();
        let directory = disk.directory()?;
        let watch_forever = move || loop {
            thread::sleep(DIRECTORY_CHECK_PERIOD);
            if let Ok(now) = disk.at_path(&path)
                && std::mem::replace(&mut *own.found.lock(), now) != now
                && now == AtPath::Nothing
            {
                tracing::warn!(event = "DataDirectoryMoved", "{MOVED}");
            }
            // Until the replica has joined a view, the disk may be another ledger's. After a
            // failure to remove a file, the next round tries again.
            let status = block_on(replica.status());
            if !matches!(status.role, Role::Primary | Role::Backup) {
                continue;
            }
            // This copy is not kept current, so after a rollback it could let a denied caller in.
            for name in LAST_DENY_LIST_FILES {
                unlinkat(&directory, name, AtFlags::empty()).ok();
            }
            *own.key_notice.lock() = retire_exposed_key(&receipt_key, &status);
        };
        thread::Builder::new()
            .name("directory".into())
            .spawn(watch_forever)?;
        Ok(watch)
    }

    /// A warning for the operator, if the path does not name the replica's directory.
    pub fn warning(&self) -> Option<String> {
        (self.at_path() == AtPath::Nothing).then(|| MOVED.to_owned())
    }

    /// A notice for the operator, if the data directory still has a receipt key that it should not.
    pub fn notice(&self) -> Option<String> {
        self.key_notice.lock().clone()
    }

    /// What the path named at the last check.
    pub fn at_path(&self) -> AtPath {
        *self.found.lock()
    }
}

/// What the operator is told while the path names nothing of a replica's. The replica does not exit,
/// since it would then start again without its data.
const MOVED: &str = "--data no longer names the directory that this replica uses, so it would restart without its data; \
     undo the move or the mount, or restart it to rebuild there";
