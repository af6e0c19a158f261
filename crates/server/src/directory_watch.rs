//! A thread that watches the data directory from outside the store.
//!
//! A replica uses the directory that it opened at the start. If its disk is mounted later, the mount
//! hides that directory, and the replica would never see the disk. So this thread checks what the
//! path names. It also keeps the directory's copy of the deny list current.

use std::path::PathBuf;
use std::sync::Arc;
use std::{io, thread};

use futures::executor::block_on;
use mendlog_replica::Role;
use parking_lot::Mutex;

use crate::config::DIRECTORY_CHECK_PERIOD;
use crate::disk::{AtPath, FileDisk};
use crate::inbox::Handle;
use crate::net::security::{Security, last_deny_list};
use crate::receipt_key::ReceiptKeyFile;

/// What the thread has found. Clones share it.
#[derive(Clone)]
pub struct DirectoryWatch(Arc<Mutex<AtPath>>);

impl DirectoryWatch {
    /// Starts watching `path`, at which `disk` was opened.
    pub fn start(
        disk: Arc<FileDisk>,
        path: PathBuf,
        security: Security,
        receipt_key: Arc<ReceiptKeyFile>,
        replica: Handle,
    ) -> io::Result<Self> {
        let watch = Self(Arc::new(Mutex::new(AtPath::Same)));
        let found = watch.0.clone();
        let directory = disk.directory()?;
        let mut saved = last_deny_list::read(&path);
        // A copy that was made under another certificate may be another ledger's.
        let certificate = security.deny_list_copy().and_then(|it| it.certificate);
        let inherited = saved
            .clone()
            .filter(|it| it.certificate.is_none() || it.certificate == certificate);
        let mut is_own = false;
        let watch_forever = move || loop {
            thread::sleep(DIRECTORY_CHECK_PERIOD);
            if let Ok(now) = disk.at_path(&path)
                && std::mem::replace(&mut *found.lock(), now) != now
                && now == AtPath::Nothing
            {
                tracing::warn!(event = "DataDirectoryMoved", "{MOVED}");
            }
            // Until the replica has joined a view, the disk may be another ledger's, or an empty one
            // that is about to be formatted. So only add to a copy that seems to be its own.
            let status = block_on(replica.status());
            is_own |= matches!(status.role, Role::Primary | Role::Backup);
            if is_own && status.level >= mendlog_base::Level::FINALITY {
                receipt_key.erase_replaced().ok();
            }
            let Some(mut copy) = security.deny_list_copy() else {
                continue;
            };
            match &inherited {
                _ if is_own => {}
                Some(inherited) => copy.list.add(&inherited.list),
                None => continue,
            }
            if saved.as_ref() != Some(&copy) {
                // After a failure, as on a full disk, the next round tries again. Remove the old
                // copy meanwhile, since a restart from it could let a denied caller back in.
                let written = last_deny_list::write(&directory, &copy)
                    .inspect_err(|_| drop(last_deny_list::remove(&directory)));
                saved = written.is_ok().then_some(copy);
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

    /// What the path named at the last check.
    pub fn at_path(&self) -> AtPath {
        *self.0.lock()
    }
}

/// What the operator is told while the path names nothing of a replica's. The replica does not exit,
/// since it would then start again without its data.
const MOVED: &str = "--data no longer names the directory that this replica uses, so it would restart without its data; \
     undo the move or the mount, or restart it to rebuild there";
