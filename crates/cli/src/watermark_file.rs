//! The file, beside the founding file, in which a machine keeps its replica's [`Watermark`].
//!
//! It has two slots, which are overwritten in turn, so that a power cut leaves one. No payment waits
//! for it.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mendlog_replica::Watermark;
use mendlog_server::{Handle, read_watermark_file};

use crate::error::{Error, Result};

/// The pause after each write. A watermark lags its commit point by this, and the time of a flush.
const WRITE_PERIOD: Duration = Duration::from_millis(50);

/// How long a write may take before it counts as failing.
const HANG_TIMEOUT: Duration = Duration::from_secs(10);

/// How long an exit waits for the last write.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// An open watermark file. Clones share it.
#[derive(Clone)]
pub struct WatermarkWriter(Arc<Mutex<Slots>>);

struct Slots {
    path: PathBuf,
    /// The newest intact slot's sequence number and contents.
    newest: Option<(u64, Watermark)>,
}

impl WatermarkWriter {
    /// Reads the file. One that is absent or damaged says nothing, but one that cannot be read may
    /// be the only evidence that the disks are old.
    pub fn open(path: PathBuf) -> Result<Self> {
        let bytes = read_watermark_file(&path).map_err(|error| {
            Error::new(format!("cannot read {}: {error}", path.display()))
                .help("let this replica read and write that file")
                .help("if both its sectors stay bad, delete it while the other replicas serve")
        })?;
        let newest = Watermark::newest_in(&bytes);
        Ok(Self(Arc::new(Mutex::new(Slots { path, newest }))))
    }

    /// What the file says.
    pub fn get(&self) -> Option<Watermark> {
        let slots = self.0.lock().expect("no writer panics");
        slots.newest.map(|it| it.1)
    }

    /// Writes the replica's watermark whenever it changes.
    pub async fn keep(self, replica: Handle) {
        let mut watermarks = replica.watermarks();
        loop {
            watermarks.mark_unchanged();
            let mut write = pin!(self.write(&replica));
            let failure = loop {
                match tokio::time::timeout(HANG_TIMEOUT, &mut write).await {
                    Ok(result) => break result.err(),
                    Err(_) => replica.set_watermark_failure(Some("a write does not finish".into())),
                }
            };
            replica.set_watermark_failure(failure.as_ref().map(ToString::to_string));
            tokio::time::sleep(WRITE_PERIOD).await;
            if failure.is_none() && watermarks.changed().await.is_err() {
                return;
            }
        }
    }

    /// Writes the watermark of a replica that is about to exit.
    pub async fn finish(&self, replica: &Handle) {
        if let Ok(Err(error)) = tokio::time::timeout(EXIT_TIMEOUT, self.write(replica)).await {
            tracing::warn!(%error, "cannot write the watermark");
        }
    }

    async fn write(&self, replica: &Handle) -> io::Result<()> {
        let watermarks = replica.watermarks();
        let slots = self.0.clone();
        let write = move || {
            let mut slots = slots.lock().expect("no writer panics");
            // Read it under the lock, or a write that began before the exit's could put an older one back.
            let watermark = *watermarks.borrow();
            let result = watermark.map_or(Ok(()), |it| slots.write(it));
            result.map_err(|it| io::Error::other(format!("{}: {it}", slots.path.display())))
        };
        tokio::task::spawn_blocking(write).await?
    }
}

impl Slots {
    fn write(&mut self, watermark: Watermark) -> io::Result<()> {
        if self.newest.is_some_and(|it| it.1 == watermark) {
            return Ok(());
        }
        let sequence = self.newest.map_or(0, |it| it.0 + 1);
        let slot = watermark.to_slot(sequence);
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).open(&self.path)?;
        let is_new = sequence == 0 || file.metadata()?.len() == 0;
        file.write_all_at(&slot, sequence % 2 * Watermark::SLOT_SIZE as u64)?;
        file.sync_data()?;
        if let Some(directory) = self.path.parent().filter(|_| is_new) {
            File::open(directory)?.sync_all()?;
        }
        self.newest = Some((sequence, watermark));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::Head;
    use mendlog_replica::Founding;
    use mendlog_store::LedgerId;

    use super::*;

    #[test]
    fn a_torn_write_leaves_the_watermark_before_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("watermark");
        let open = || WatermarkWriter::open(path.clone()).ok().unwrap();
        let watermark = |incarnation| Watermark {
            founding: Founding {
                ledger: LedgerId(7),
                incarnation,
            },
            head: Head::GENESIS,
            lost: None,
            roster: mendlog_base::Roster::founders(3, incarnation),
        };
        for incarnation in 0..3 {
            let writer = open();
            let mut slots = writer.0.lock().unwrap();
            slots.write(watermark(incarnation)).unwrap();
        }
        assert_eq!(open().get(), Some(watermark(2)));

        let file = OpenOptions::new().write(true).open(&path).unwrap();
        file.write_all_at(b"torn", 44).unwrap();
        assert_eq!(open().get(), Some(watermark(1)));
        file.set_len(Watermark::SLOT_SIZE as u64 + 9).unwrap();
        assert_eq!(open().get(), None);
    }
}
