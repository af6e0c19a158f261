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
use mendlog_replica::Role;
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
    /// Why the receipt key of the data directory cannot be retired, if it cannot.
    key_failure: Arc<Mutex<Option<String>>>,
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
            key_failure: Arc::default(),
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
            if status.level >= Level::FINALITY {
                *own.key_failure.lock() =
                    receipt_key.erase_replaced().err().map(|it| it.to_string());
            }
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
        let failure = self.key_failure.lock().clone()?;
        Some(format!(
            "a copy of the data directory may have this replica's receipt key, which it cannot replace: {failure}; \
             let it write there, or give it a new --receipt-key"
        ))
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
