//! Decides which of the superblocks in a directory's slots is the directory's own.
//!
//! Misdirected writes can leave sectors of a peer's superblock in the slots, or of an earlier use
//! of the disk, and damage can destroy the directory's own. So a superblock that fills only a few
//! slots is believed only if the directory's mark and the log support it. See
//! `docs/design/start-up.md#reading-the-disk`.

use std::io;

use mendlog_base::ReplicaId;
use mendlog_store::superblock::{self, DirectoryId, Reading};
use mendlog_store::{Disk, FileName, LedgerId};

use super::directory_mark::is_marked_as;
use super::misplaced::find_misplaced_copies;
use super::origin::ledgers_in_log;
use super::{LogOrigin, Superblock};
use crate::Cluster;

/// The cluster and the replica that a directory should belong to.
type Owner<'a> = (&'a Cluster, ReplicaId);

/// Reads the superblock's slots, leaving out any that were copied in from another replica's or
/// another cluster's disk. `owner` is the cluster and replica that the directory should belong to,
/// if known.
pub fn read_own_superblock(disk: &dyn Disk, owner: Option<Owner>) -> io::Result<Reading> {
    let mut reading = read_superblock(disk)?;
    let mut strays = Vec::new();
    while let Some(newest) = &reading.newest {
        strays.push(newest.directory);
        let judge = Judge {
            disk,
            reading: &reading,
            without: &strays,
        };
        let Some(rest) = judge.rest_if_stray(owner)? else {
            break;
        };
        reading = rest;
    }
    find_misplaced_copies(disk, &mut reading);
    Ok(reading)
}

/// Whether a superblock fills so few slots that it may be made of stray sectors. A power cut alone
/// leaves a directory's own superblock at least four.
pub(super) fn has_few_slots(reading: &Reading) -> bool {
    reading.owned_slots <= 3
}

/// Reads the superblock's slots. It fails if one of their files cannot be opened, since that file's
/// contents may be intact.
fn read_superblock(disk: &dyn Disk) -> io::Result<Reading> {
    let reading = superblock::read(disk);
    reading
        .unreadable
        .iter()
        .try_for_each(|&(file, _)| disk.check_access(file))?;
    Ok(reading)
}

/// Names a slot of the superblock whose read failed, if any did.
pub fn first_error(reading: &Reading) -> Option<String> {
    reading
        .unreadable
        .first()
        .map(|(file, error)| format!("cannot read {file}: {error}"))
}

/// Judges the superblock that has the most sectors in `reading`.
struct Judge<'a> {
    disk: &'a dyn Disk,
    reading: &'a Reading,
    /// The IDs of that superblock, and of those that have been found to be strays before it.
    without: &'a [DirectoryId],
}

impl Judge<'_> {
    /// If the superblock is a stray, returns a reading of the slots without it.
    fn rest_if_stray(&self, owner: Option<Owner>) -> io::Result<Option<Reading>> {
        if !has_few_slots(self.reading) && !self.reading.has_strays && !self.is_alone_and_new() {
            return Ok(None);
        }
        let newest = self.reading.newest.as_ref();
        let is_marked = match newest.filter(|_| has_few_slots(self.reading)) {
            Some(copy) => is_marked_as(self.disk, copy.directory)?,
            None => None,
        };
        let rightful = owner.filter(|&owner| is_of(self.reading, owner) == Some(false));
        match (is_marked, rightful) {
            (Some(false), _) => Ok(Some(self.rest())),
            // The directory really is another replica's, however little is left of its superblock.
            (Some(true), Some(_)) => Ok(None),
            (None, Some(owner)) => self.judge_by_name(owner),
            (_, None) => self.judge_by_log(is_marked.is_some()),
        }
    }

    /// Whether the superblock is that of a lone replica with no entries. Such a replica would serve
    /// at once, and overwrite whatever log is there, with no peer to contradict it.
    fn is_alone_and_new(&self) -> bool {
        Superblock::decode(self.reading)
            .is_ok_and(|(it, _)| it.cluster.replicas == 1 && it.state.head.blocks == 0)
    }

    fn rest(&self) -> Reading {
        superblock::read_without(self.disk, self.without)
    }

    /// Judges a superblock that names another replica or cluster, in a directory that an earlier
    /// release has left without a mark. It is a stray if it fills one slot, as one misdirected write
    /// can. It is also one if it fills a few slots, and either the rightful owner has a slot too, or
    /// it is only the pair that one update writes.
    fn judge_by_name(&self, owner: Owner) -> io::Result<Option<Reading>> {
        if !has_few_slots(self.reading) {
            return Ok(None);
        }
        let rest = self.rest();
        // If the other slots hold no superblock and some are unreadable, they may name the other
        // replica too, in which case the directory really is that replica's.
        if rest.newest.is_none() && !rest.unreadable.is_empty() {
            return Ok(None);
        }
        let is_stray = match self.reading.owned_slots {
            1 => true,
            _ if is_of(&rest, owner) == Some(true) => true,
            // A pair is all that the other replica's own directory has, if its main file is gone.
            2 => self.disk.list()?.contains(&FileName::Superblock),
            _ => false,
        };
        Ok(is_stray.then_some(rest))
    }

    /// Judges a superblock by whether the log's blocks name the same ledger. If none does, it is a
    /// stray if it fills only a few slots, or if a superblock of the log's own ledger fills two.
    /// One whose ID the directory `is_marked` with needs no support from a log that shows nothing.
    fn judge_by_log(&self, is_marked: bool) -> io::Result<Option<Reading>> {
        let is_weak = has_few_slots(self.reading);
        if !has_log(self.disk)? {
            // Nothing shows whose the superblock is. The disk holds no entries, so it loses none by
            // counting as empty.
            let is_stray = is_weak && !is_marked && self.reading.unreadable.is_empty();
            return Ok(is_stray.then(|| self.rest()));
        }
        let Ok((superblock, _)) = Superblock::decode(self.reading) else {
            return Ok(None);
        };
        let Some(claimed) = ledger(self.reading) else {
            return Ok(None);
        };
        let (mut logged, _) = ledgers_in_log(self.disk)?;
        if (is_weak || self.is_alone_and_new()) && !logged.contains(&claimed) {
            let (origin, failure) = LogOrigin::read(self.disk, superblock.cluster.geometry)?;
            logged = origin.into_ledgers();
            let has_failed = failure.is_some() || !self.reading.unreadable.is_empty();
            if logged.is_empty() && (is_marked || has_failed) {
                return Ok(None);
            }
        }
        if logged.contains(&claimed) {
            return Ok(None);
        }
        let rest = self.rest();
        // Fail if ignoring the foreign superblock has also meant ignoring slots that could not be
        // read. Those slots may hold the superblock that really belongs to this disk.
        if let Some(cause) = first_error(self.reading)
            .filter(|_| !logged.is_empty() && rest.unreadable.len() < self.reading.unreadable.len())
        {
            return Err(io::Error::other(format!(
                "it is not clear whose directory this is, as {cause}"
            )));
        }
        let has_rival =
            rest.owned_slots > 1 && ledger(&rest).is_some_and(|it| logged.contains(&it));
        let would_overwrite = self.is_alone_and_new() && !logged.is_empty();
        Ok((has_rival || is_weak || would_overwrite).then_some(rest))
    }
}

/// Whether the superblock in a reading names this owner, or `None` if there is no superblock.
fn is_of(reading: &Reading, owner: Owner) -> Option<bool> {
    let (superblock, _) = Superblock::decode(reading).ok()?;
    Some((&superblock.cluster, superblock.me) == owner)
}

/// The ledger that the superblock in a reading names, if any.
fn ledger(reading: &Reading) -> Option<LedgerId> {
    let (superblock, _) = Superblock::decode(reading).ok()?;
    Some(superblock.state.critical.membership.founding()?.ledger)
}

/// Whether the disk has any log file.
pub(super) fn has_log(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk
        .list()?
        .iter()
        .any(|file| matches!(file, FileName::LogFile(_))))
}
