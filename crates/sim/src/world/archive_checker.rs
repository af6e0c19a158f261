//! Checks what replicas put in the archive, and what the log says about it.
//!
//! It reads the buckets' real contents, bypassing any injected faults, and compares them with the
//! committed log that the world has observed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{Archive, Identity, Reader, incarnations};
use mendlog_ledger::{Control, Operation};
use mendlog_state::{Checkpoint, Manifest};
use mendlog_store::{Block, BlockRef, Damage, LogBlock, MemoryDisk, Store, Table};

use super::World;
use crate::Mark;
use crate::check::{Guarantee, ensure};

/// The checker's progress through the committed log and through each bucket's puts.
#[derive(Default)]
pub(crate) struct ArchiveChecker {
    /// How many committed blocks have been searched for `Archived` entries.
    blocks: usize,
    /// How many epochs the latest committed `Archived` entry declares to be archived.
    pub(super) archived: u32,
    /// For each bucket, how many of its puts have been checked.
    puts: Vec<usize>,
}

impl World {
    /// Checks the puts and the `Archived` entries that are new since the last call.
    pub(crate) fn check_archive(&mut self) {
        self.archive_checker.puts.resize(self.buckets.len(), 0);
        for nth in 0..self.buckets.len() {
            self.check_puts(nth);
        }
        let committed = self.truth.committed();
        let unseen = committed
            .get(self.archive_checker.blocks..)
            .filter(|_| !self.buckets.is_empty());
        let archived = unseen
            .unwrap_or_default()
            .iter()
            .filter_map(archived_epochs)
            .max();
        self.archive_checker.blocks = committed.len();
        if let Some(epochs) = archived {
            self.coverage.reach(Mark::ArchivedLogged);
            for nth in (0..self.buckets.len()).filter(|&nth| !self.buckets[nth].service().is_harmed)
            {
                if let Err(flaw) = self.audit_epochs(nth, self.archive_checker.archived, epochs) {
                    Guarantee::Durable.broken(format_args!(
                        "the log calls {epochs} epochs archived, but in bucket {nth} {flaw}"
                    ));
                }
            }
            self.archive_checker.archived = epochs;
        }
    }

    /// Call this after an operator's tool has used the buckets. It keeps the tool's calls from
    /// being checked as a replica's uploads, and their duration from being added to a replica's
    /// job.
    pub(crate) fn ignore_operators_calls(&mut self) {
        self.archive_checker.puts.clear();
        for bucket in &self.buckets {
            let mut service = bucket.service();
            service.time_spent = Duration::ZERO;
            self.archive_checker.puts.push(service.puts.len());
        }
    }

    /// Recomputes the checker's state from the committed log, because a restore may have discarded
    /// some `Archived` entries.
    pub(crate) fn restart_archive_checker(&mut self) {
        let committed = self.truth.committed();
        self.archive_checker.blocks = committed.len();
        self.archive_checker.archived = committed
            .iter()
            .filter_map(archived_epochs)
            .max()
            .unwrap_or(0);
    }

    /// Checks the new puts to bucket `nth`. Only committed blocks may be uploaded, and only by a
    /// replica of this ledger.
    fn check_puts(&mut self, nth: usize) {
        let service = self.buckets[nth].service();
        let checked = std::mem::replace(&mut self.archive_checker.puts[nth], service.puts.len());
        for (replica, key, _) in service.puts.get(checked..).unwrap_or_default() {
            ensure!(
                !self.machines[replica.index()].foreign,
                Guarantee::Wary,
                "replica {replica} has another ledger on its disk, and wrote {key}"
            );
            // Check that no replica has changed a bucket that belongs to another ledger. Compare
            // the contents instead of counting puts: after a false "not found", a replica may try a
            // create-only put, which the bucket rejects without changing anything.
            let is_changed = |before| {
                self.buckets[nth]
                    .objects
                    .with_objects(|objects| objects != before)
            };
            ensure!(
                !service.foreign_objects.as_ref().is_some_and(is_changed),
                Guarantee::Wary,
                "replica {replica} wrote {key} to another ledger's bucket"
            );
            if key.contains("/log/") {
                let mut fields = key.trim_end_matches(".packed").rsplit('-');
                let (hash, end) = (
                    fields.next(),
                    fields.next().and_then(|end| end.parse::<usize>().ok()),
                );
                let last = end.and_then(|end| self.truth.committed().get(end - 1));
                ensure!(
                    last.map(|block| block.block().hash().to_string())
                        .as_deref()
                        == hash,
                    Guarantee::Durable,
                    "replica {replica} uploaded {key}, which is not committed"
                );
            }
        }
    }

    /// Opens the real contents of bucket `nth` as the archive of its newest incarnation. Returns
    /// `None` if the bucket has no identity object.
    pub fn archive(&self, nth: usize) -> Option<Archive> {
        let objects = self.buckets[nth].objects.clone();
        let identity = Identity::read(&*objects).ok()?;
        let newest = incarnations(&*objects).ok()?.pop()?;
        Some(Archive::new(
            objects,
            identity.ledger,
            newest.incarnation,
            identity.geometry,
        ))
    }

    /// How many committed blocks, counted from the start of the log, bucket `nth` holds without a
    /// gap.
    pub fn archived_blocks(&self, nth: usize) -> usize {
        let present = self.is_archived(nth).into_iter();
        present.take_while(|&is_present| is_present).count()
    }

    /// For each committed block, whether bucket `nth` holds it.
    pub fn is_archived(&self, nth: usize) -> Vec<bool> {
        let Some(archive) = self.archive(nth) else {
            return vec![false; self.truth.committed().len()];
        };
        let parts = self
            .truth
            .committed()
            .chunks(archive.part_blocks() as usize)
            .zip(0..);
        let present = parts.flat_map(|(blocks, part)| {
            let found = archive.log_part(part).expect("the objects are in memory");
            let found: BTreeSet<BlockRef> = found.iter().map(Block::name).collect();
            blocks
                .iter()
                .map(move |block| found.contains(&block.block().name()))
        });
        present.collect()
    }

    /// Checks that bucket `nth` alone has all that a restore needs. It must have an end-of-epoch
    /// checkpoint that covers at least `epochs` epochs, and that two replicas (or the only replica)
    /// have verified by reading it back. It must also have all of that checkpoint's tables, and the
    /// history from epoch `from` on.
    pub fn audit_epochs(&self, nth: usize, from: u32, epochs: u32) -> Result<(), String> {
        let archive = self.archive(nth).ok_or("there is no identity")?;
        let geometry = self.setup.geometry;
        let epoch_markers = archive
            .epoch_markers(epochs * geometry.epoch_segments())
            .expect("the objects are in memory");
        let readers = usize::from(self.setup.replicas).min(2);
        // Find the replicas that have read a checkpoint back, identifying the checkpoint by its
        // root hash and looking across all incarnations of the log. After a restore, one replica
        // may have read the checkpoint back in the old incarnation, and another in the new one.
        let readers_of = |root| {
            let same = epoch_markers.iter().filter(|marker| marker.root == root);
            same.flat_map(|marker| marker.readers.iter())
                .collect::<BTreeSet<_>>()
        };
        let listed = epoch_markers
            .iter()
            .rfind(|marker| readers_of(marker.root).len() >= readers)
            .ok_or("they have not been read back")?;
        let marker = archive
            .read_epoch_marker(listed)
            .map_err(|error| format!("the epoch marker cannot be read: {error}"))?;

        let ledger = self.truth.committed()[0].block().ledger();
        let empty = Store::new(Arc::new(MemoryDisk::default()), ledger, geometry, 0);
        let store = empty.read_through(Arc::new(Reader::new(vec![archive])), 600);
        let base = Checkpoint {
            head: marker.head,
            manifest: marker.manifest,
        };
        self.read_history(&store, base, from)
            .map_err(|damage| damage.to_string())
    }

    fn read_history(&self, store: &Store, base: Checkpoint, from: u32) -> Result<(), Damage> {
        let read = |table: Table| {
            store
                .read_all(&table.names(store, 0..table.blocks())?)
                .map(drop)
        };
        let manifest = Manifest::read_listing(store, base)?;
        manifest
            .tables()
            .chain(manifest.epochs.iter().filter_map(|epoch| epoch.run))
            .try_for_each(read)?;
        for epoch in manifest.epochs.iter().skip(from as usize) {
            read(epoch.table)?;
            epoch
                .segments(store)?
                .iter()
                .flat_map(|segment| segment.tables())
                .try_for_each(read)?;
            let log =
                &self.truth.committed()[epoch.start.blocks as usize..epoch.end.blocks as usize];
            store.read_all(
                &log.iter()
                    .map(|block| block.block().name())
                    .collect::<Vec<_>>(),
            )?;
        }
        Ok(())
    }
}

/// If the block holds an `Archived` entry, returns the number of epochs that it declares archived.
/// Such an entry is alone in its batch, and belongs to no request.
fn archived_epochs(block: &LogBlock) -> Option<u32> {
    const CLUSTER_WRITTEN: u8 = 2;
    let entry = block.entries().next()?;
    match Operation::decode(entry.payload.strip_prefix(&[CLUSTER_WRITTEN])?)? {
        Operation::Control(Control::Archived { epochs }) => Some(epochs),
        _ => None,
    }
}
