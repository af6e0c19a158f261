//! Collects the incarnations and stores that the sources name, in keys, files, checkpoints and entries.

use std::collections::BTreeSet;

use mendlog_archive::{Archive, MetadataError, Roster};
use mendlog_base::{Head, MemberId, ReplicaId};
use mendlog_ledger::{Control, StoreName, StoreRecord, StoreSet};
use mendlog_state::{Checkpoint, controls};
use mendlog_store::FileName;

use crate::kept::{Kept, WINDOW_PARTS};
use crate::list::Loss;
use crate::read_disk::Found;
use crate::read_store::{Prefix, READ_ATTEMPTS};
use crate::sources::{CheckError, KeptLog, Sources};

/// The bit that is set in the incarnation of a rehearsal, which takes no real payment.
const REHEARSAL_BIT: u64 = 1 << 47;

/// All that the sources name.
#[derive(Default)]
pub(crate) struct Names {
    pub incarnations: BTreeSet<u64>,
    /// Each store, with its ID if the source gives that.
    pub stores: BTreeSet<(StoreName, Option<u64>)>,
    /// The stores that the other sources record, each with its ID and the end of a log that has the record.
    pub recorded_in: Vec<(StoreName, u64, Head)>,
    /// Whether the kept log ends with a record of any store.
    pub records_a_store: bool,
    /// The incarnations that a store lists, as it does once their plans are published in full.
    pub published: BTreeSet<u64>,
    /// The rosters of members, of any incarnation and age.
    pub rosters: Vec<mendlog_base::Roster>,
    /// The members that have recorded their addresses in a store, each with its incarnation.
    pub members: BTreeSet<(u64, MemberId)>,
}

/// The incarnations that the stores' rosters and the names of the disks' files show. It reads no log.
pub fn named_incarnations(sources: &Sources) -> Result<BTreeSet<u64>, CheckError> {
    let mut names = Names::default();
    names.read_listings(sources)?;
    Ok(names.incarnations)
}

impl Names {
    /// Reads the listings, and each source of `losses`. The kept log speaks for every other source.
    pub fn read_others(
        &mut self,
        sources: &Sources,
        kept: &Kept,
        losses: &[&Loss],
    ) -> Result<(), CheckError> {
        for (source, disk) in sources.disks.iter().zip(kept.disks()) {
            if losses.iter().any(|it| it.source == source.name) {
                let start = self.read_newest(disk.checkpoints.clone(), kept)?;
                disk.loose.iter().for_each(|it| self.add_block(it));
                let read = disk.read_log(start..u64::MAX, |it| self.add_block(&it));
                read.map_err(CheckError::of_disk(&source.name))?;
            }
        }
        for prefix in kept.prefixes() {
            self.add_incarnations([prefix.incarnation]);
            let place = (prefix.store(), Some(prefix.incarnation));
            if (losses.iter()).any(|it| (&*it.source, it.incarnation) == place) {
                self.read_prefix(prefix, kept)?;
            }
        }
        for store in (0..READ_ATTEMPTS).flat_map(|_| &sources.stores) {
            let recorded = Roster::read(&**store).and_then(|it| it.addresses(&**store));
            let recorded = recorded.map_err(CheckError::of_store(&**store))?;
            (self.members).extend(recorded.iter().map(|it| (it.0, ReplicaId(it.1.replica))));
        }
        self.read_listings(sources)
    }

    /// An incarnation's latest roster.
    pub fn roster(&self, incarnation: u64) -> Option<mendlog_base::Roster> {
        let own = self
            .rosters
            .iter()
            .filter(|it| it.incarnation == incarnation);
        own.max_by_key(|it| it.serial).copied()
    }

    /// Adds stores that are known only by their URLs.
    pub fn add_stores(&mut self, urls: &[String]) {
        (self.stores).extend(urls.iter().map(|it| (StoreName::of(it), None)));
    }

    fn add_incarnations(&mut self, named: impl IntoIterator<Item = u64>) {
        (self.incarnations).extend(named.into_iter().filter(|it| it & REHEARSAL_BIT == 0));
    }

    /// A dropped store counts while it has a record, since replicas may still upload to it.
    fn add_records<'a>(&mut self, records: impl IntoIterator<Item = &'a StoreRecord>) {
        (self.stores).extend(records.into_iter().map(|it| (it.name, Some(it.id))));
    }

    fn add_control(&mut self, control: Control) {
        match control {
            Control::Restored(it) => self.add_incarnations([it.incarnation, it.parent]),
            Control::Members(it) => self.rosters.push(it),
            Control::RecordStore(it) => self.add_records(&it.record),
            Control::SetLimit(_)
            | Control::GaveUp(_)
            | Control::Open { .. }
            | Control::BeginLoading { .. }
            | Control::EndLoading
            | Control::Archived { .. }
            | Control::AcceptArchiveLoss { .. }
            | Control::AcceptDisks { .. }
            | Control::DropStore { .. }
            | Control::MemberAddress { .. }
            | Control::MemberKey(_)
            | Control::Machines(_)
            | Control::SetIdWindow(_)
            | Control::MoveHorizon(_)
            | Control::SetAccess { .. }
            | Control::RequireApproval { .. }
            | Control::WithdrawProposal(_)
            | Control::FreezeAccount { .. }
            | Control::SetFrozen { .. }
            | Control::CloseAccount(_)
            | Control::SetOverdraftLimit { .. }
            | Control::SetBankStatus { .. }
            | Control::SetReceiving { .. }
            | Control::SetNetDebitCap { .. }
            | Control::CloseCycle { .. }
            | Control::SettleCycle(_)
            | Control::RaiseLevel(_)
            | Control::SetAccountRange { .. }
            | Control::AllowDates { .. } => {}
        }
    }

    fn add_block(&mut self, found: &Found) {
        let Found::Intact(block) = found else { return };
        for control in controls(block) {
            if let Control::RecordStore(change) = control {
                let record = change.record.map(|it| (it.name, it.id, block.head()));
                self.recorded_in.extend(record);
            }
            self.add_control(control);
        }
    }

    fn read_listings(&mut self, sources: &Sources) -> Result<(), CheckError> {
        for source in &sources.disks {
            let files = source.disk.list();
            for file in files.map_err(CheckError::of_disk(&source.name))? {
                if let FileName::Recovery(named) | FileName::Superseded(named) = file {
                    self.add_incarnations([named]);
                }
            }
        }
        // One listing may be stale.
        for store in (0..READ_ATTEMPTS).flat_map(|_| &sources.stores) {
            let roster = Roster::read(&**store).map_err(CheckError::of_store(&**store))?;
            self.add_incarnations(roster.named(sources.ledger));
            let listed = roster.incarnations();
            (self.published).extend(listed.iter().map(|it| it.incarnation));
            for old in listed.iter().filter(|it| it.is_superseded) {
                let old = old.incarnation;
                let archive = Archive::new(store.clone(), sources.ledger, old, sources.geometry);
                let by = MetadataError::allow_lost(archive.superseded_by());
                let by = by.map_err(CheckError::of_store(&**store))?.flatten();
                self.add_incarnations(by);
            }
        }
        Ok(())
    }

    /// Reads the kept log. Only its own entries can take a store off its record.
    pub fn read_kept(&mut self, sources: &Sources, log: &KeptLog) -> Result<Kept, CheckError> {
        let mut newest_first = Vec::new();
        let kept = Kept::follow_and(sources, log, |block| {
            newest_first.extend(Vec::from_iter(controls(block)).into_iter().rev());
        })?;
        if let Some(base) = kept.base() {
            self.rosters.extend(kept.roster(base)?);
        }
        let base = kept.base().map(|it| StoreSet::clone(&it.stores));
        let mut recorded = base.unwrap_or_default();
        for control in newest_first.into_iter().rev() {
            // After a hole, the set refuses changes that the ledger accepted.
            if !recorded.apply(&control)
                || matches!(control, Control::Restored(_) | Control::Members(_))
            {
                self.add_control(control);
            }
        }
        self.add_records(recorded.records());
        self.records_a_store = !self.stores.is_empty();
        Ok(kept)
    }

    /// Reads the newest of a source's checkpoints that can be read. Returns how many blocks it covers.
    fn read_newest(&mut self, mut all: Vec<Checkpoint>, kept: &Kept) -> Result<u64, CheckError> {
        all.sort_by_key(|it| it.head.blocks);
        while let Some(checkpoint) = all.pop() {
            if let Some(manifest) = kept.manifest(checkpoint)? {
                let records = manifest.stores.records();
                self.add_records(records);
                let placed = records.iter().map(|it| (it.name, it.id, checkpoint.head));
                self.recorded_in.extend(placed);
                self.rosters.extend(kept.roster(&manifest)?);
                return Ok(checkpoint.head.blocks);
            }
        }
        Ok(0)
    }

    fn read_prefix(&mut self, prefix: &Prefix, kept: &Kept) -> Result<(), CheckError> {
        let checkpoints = prefix.markers.iter().filter_map(|it| it.checkpoint);
        let start = self.read_newest(checkpoints.collect(), kept)?;
        let objects = prefix.objects_from(start / prefix.archive.part_blocks());
        let mut objects = objects.collect::<Result<Vec<_>, _>>()?;
        objects.retain(|it| it.blocks.end > start);
        for wave in objects.chunks(WINDOW_PARTS as usize) {
            let found = prefix.concurrently(wave, |it| {
                prefix.read(it, it.blocks.start.max(start)..it.blocks.end)
            })?;
            found.iter().flatten().for_each(|it| self.add_block(it));
        }
        Ok(())
    }
}
