//! The background work that keeps memory bounded and restarts short, and the agenda that keeps track of it.
//!
//! *What* is written depends on the log alone, and *when* is up to the replica: chores may run at any pace
//! and end in any order. None waits for another. One that needs another's result is not handed out until
//! that is there, which is why a checkpoint is two: its snapshot at once, and its manifest last of all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_store::{Geometry, Volume, VolumeKind, VolumeName};

use crate::catalog::Catalog;
use crate::draft::Draft;
use crate::epoch::ChapterRow;
use crate::index::Run;
use crate::index::schedule::{self, Span};
use crate::manifest::{EpochRow, Listing};
use crate::snapshot::Scan;
use crate::work::{self, BoxedWork};
use crate::{Books, Chapter, Epoch, Manifest, roster};

/// Each has a sorted copy of its keys meanwhile.
const CHAPTERS_AT_ONCE: usize = 2;
/// The filter that a merge of so many chapters builds takes more memory than a chapter does.
const LARGE_MERGE: usize = 64;
/// With this many snapshots unwritten, applying waits. Each holds the old balances of the accounts that have changed
/// since it began, and base checkpoints cannot be skipped.
const MAX_OPEN_SNAPSHOTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChoreKind {
    /// Writing a finished chapter's volume, or its run.
    Chapter,
    Merge,
    Roster,
    Checkpoint,
}

/// Background work that the books need done. It installs its own result; the last chore of a checkpoint
/// also gives its manifest, once every volume in that is durable.
pub struct Chore {
    pub kind: ChoreKind,
    pub work: BoxedWork<Option<Manifest>>,
}

pub(crate) struct Agenda {
    pub catalog: Arc<Catalog>,
    geometry: Geometry,
    /// Runs that have been merged, but that a checkpoint yet to be made may list.
    retired: Vec<Volume>,
    /// Two for each chapter, from the first.
    halves_begun: u32,
    /// What has been written of the chapters that are still drafts.
    halves: BTreeMap<u32, Halves>,
    /// The outputs of the merges that are under way.
    merging: Vec<Span>,
    /// The most chapters for which no merge is overdue.
    merged_through: u32,
    /// The rosters that are on disk, how many the accounts fill, and whether the next is being written.
    rosters: Vec<Volume>,
    pub rosters_full: u32,
    enrolling: bool,
    /// How many chapters the newest whole checkpoint has.
    checkpointed: u32,
    /// Those that are being made, oldest first. All but the first are base checkpoints.
    checkpoints: VecDeque<Making>,
    /// The next checkpoint is skipped if it falls due before this.
    hurry_to: Position,
}

#[derive(Default)]
struct Halves {
    chapter: Option<Chapter>,
    run: Option<Run>,
}

/// A checkpoint that has been begun.
struct Making {
    chapters: u32,
    rosters: u32,
    /// Until the chore that writes the snapshot has been handed out.
    scan: Option<Scan>,
    /// Once that is on disk. The manifest then waits for the chapters, runs and rosters that it lists.
    snapshot: Option<Volume>,
    /// Whether the chore that writes the manifest has been handed out.
    is_listing: bool,
    /// Another has fallen due since this one.
    late: bool,
}

impl Books {
    /// Quick. Each chore is handed out once; call until `None` after each batch and each finished chore.
    pub fn next_chore(&self) -> Option<Chore> {
        let agenda = &mut *self.0.agenda.lock();
        self.chapter_chore(agenda)
            .or_else(|| self.roster_chore(agenda))
            .or_else(|| self.checkpoint_chore(agenda))
            .or_else(|| self.merge_chore(agenda))
    }

    /// Skips the next checkpoint, if it falls due before this position. An open scan halves the speed of a
    /// replay. It is never more than one, so that crash after crash cannot make replays ever longer.
    pub fn hurry_to(&self, position: Position) {
        self.0.agenda.lock().hurry_to = position;
    }

    /// Quick. How far behind the chores are, in chapters: 0 while they keep up. From 1 the replica
    /// hurries them, and from 2 it stops applying, which bounds memory. So chores never wait for `apply`.
    pub fn backlog(&self) -> usize {
        let agenda = self.0.agenda.lock();
        // Late merges, rosters and checkpoints are worth hurrying, but hold too little memory to stop payments for.
        let late = agenda.merged_through < agenda.catalog.written()
            || agenda.rosters.len() + 1 < agenda.rosters_full as usize
            || agenda.checkpoints.front().is_some_and(|making| making.late);
        let open_snapshots = agenda.checkpoints.iter().filter(|making| making.snapshot.is_none()).count();
        let waiting = agenda.catalog.finished().len().saturating_sub(1);
        let is_crowded = waiting > 0 && agenda.merging.iter().any(|output| output.len() >= LARGE_MERGE);
        (waiting + usize::from(is_crowded))
            .max(usize::from(late) + usize::from(open_snapshots >= MAX_OPEN_SNAPSHOTS))
    }

    /// Quick. The chapters, and the runs and rosters, that are whole on disk and in use, for the scrubber.
    pub fn volumes(&self) -> (Vec<Chapter>, Vec<Volume>) {
        let agenda = self.0.agenda.lock();
        let chapters = agenda.catalog.chapters.clone();
        let others = agenda.runs().chain(agenda.rosters.iter().copied()).collect();
        drop(agenda);
        (chapters.to_vec(), others)
    }

    /// Quick. Whether a file is in use, or being written, or yet to be. The replica removes those that are
    /// not and are in none of its checkpoints. Once false for a name, it stays false.
    pub fn needs(&self, name: VolumeName) -> bool {
        let agenda = self.0.agenda.lock();
        match name.kind {
            VolumeKind::Chapter | VolumeKind::Epoch | VolumeKind::Roster => true,
            VolumeKind::Run => agenda.needs_run(name),
            VolumeKind::Snapshot | VolumeKind::Manifest => name.end >= agenda.checkpointed,
        }
    }

    /// Quick. A chore that writes a roster once more, from the accounts in memory, if it is one that they have.
    pub fn write_again(&self, roster: VolumeName) -> Option<Chore> {
        let is_written = self.0.agenda.lock().rosters.iter().any(|it| it.name == roster);
        is_written.then(|| self.chore(ChoreKind::Roster, roster::write(&self.0, roster.first), |_, _| None))
    }

    /// A chore waits for the disk at every step, so one at a time could not keep up with full batches. A
    /// chapter's two halves are written side by side, and the next chapter does not wait for them.
    fn chapter_chore(&self, agenda: &mut Agenda) -> Option<Chore> {
        let (number, is_run) = (agenda.halves_begun / 2, agenda.halves_begun.is_multiple_of(2));
        let mut drafts = agenda.catalog.finished().iter().take(CHAPTERS_AT_ONCE);
        let draft = drafts.find(|draft| draft.number == number)?.clone();
        agenda.halves_begun += 1;
        Some(if is_run {
            let writing = self.lazily(move |books| draft.write_run(&books.0.store));
            self.chore(ChoreKind::Chapter, writing, move |books, run| {
                books.enter_half(number, |halves| halves.run = Some(run))
            })
        } else {
            let writing = self.lazily(|books| draft.write_volume(&books.0.store));
            self.chore(ChoreKind::Chapter, writing, move |books, chapter| {
                books.enter_half(number, |halves| halves.chapter = Some(chapter))
            })
        })
    }

    /// Chapters reach the catalog whole and in order, however their halves were finished.
    fn enter_half(&self, number: u32, put: impl FnOnce(&mut Halves)) -> Option<Manifest> {
        put(self.0.agenda.lock().halves.entry(number).or_default());
        loop {
            let (chapter, run) = self.0.agenda.lock().take_next_chapter()?;
            let catalog = self.catalog();
            // Pruned chapters are forgotten, provided that an epoch's table leads to them.
            let listed = catalog.epochs.last().map_or(0, |epoch| epoch.span().end);
            let kept = catalog.chapters_in(self.0.store.floor().chapters.min(listed)..u32::MAX);
            let chapters = kept.iter().copied().chain([chapter]).collect();
            let _old = self.0.agenda.lock().revise_catalog(|catalog| {
                catalog.chapters = chapters;
                catalog.runs.push(run);
                catalog.drafts.remove(0);
            });
        }
    }

    fn merge_chore(&self, agenda: &mut Agenda) -> Option<Chore> {
        let (output, inputs) = agenda.next_merge()?;
        agenda.merging.push(output);
        let merging = self.lazily(|books| Run::merge(&books.0.store, inputs));
        Some(self.chore(ChoreKind::Merge, merging, |books, merged| {
            let (mut agenda, span) = (books.0.agenda.lock(), merged.chapters());
            agenda.merging.retain(|other| *other != span);
            let place = |chapter| agenda.catalog.runs.partition_point(|run| run.chapters().start < chapter);
            let inputs = place(span.start)..place(span.end);
            let retiring: Vec<Volume> = agenda.catalog.runs[inputs.clone()].iter().map(Run::volume).collect();
            agenda.retired.extend(retiring);
            let _old = agenda.revise_catalog(|catalog| drop(catalog.runs.splice(inputs, [merged])));
            drop(agenda);
            None
        }))
    }

    fn roster_chore(&self, agenda: &mut Agenda) -> Option<Chore> {
        let number = agenda.rosters.len() as u32;
        if number >= agenda.rosters_full || std::mem::replace(&mut agenda.enrolling, true) {
            return None;
        }
        Some(self.chore(ChoreKind::Roster, roster::write(&self.0, number), |books, roster| {
            let mut agenda = books.0.agenda.lock();
            agenda.rosters.push(roster);
            agenda.enrolling = false;
            None
        }))
    }

    /// Every snapshot is begun at once. Manifests are written in order, since each names the base checkpoints before it.
    fn checkpoint_chore(&self, agenda: &mut Agenda) -> Option<Chore> {
        if let Some((chapters, scan)) =
            agenda.checkpoints.iter_mut().find_map(|it| Some((it.chapters, it.scan.take()?)))
        {
            return Some(self.snapshot_chore(chapters, scan));
        }
        let making = agenda.checkpoints.front().filter(|making| !making.is_listing)?;
        let (chapters, snapshot) = (making.chapters, making.snapshot?);
        let listed = schedule::runs(chapters, agenda.geometry);
        let runs = listed.iter().map(|span| agenda.run(span)).collect::<Option<_>>()?;
        let rosters = agenda.rosters.get(..making.rosters as usize)?.to_vec();
        let making = agenda.checkpoints.front_mut()?;
        making.is_listing = true;
        let listing = Listing { epochs: Vec::new(), chapters: Vec::new(), runs, rosters, snapshot };
        Some(self.manifest_chore(chapters, listing))
    }

    fn snapshot_chore(&self, chapters: u32, scan: Scan) -> Chore {
        self.chore(ChoreKind::Checkpoint, scan.write(&self.0.store, chapters), move |books, snapshot| {
            books.0.agenda.lock().checkpoints.iter_mut().find(|it| it.chapters == chapters)?.snapshot =
                Some(snapshot);
            None
        })
    }

    fn manifest_chore(&self, count: u32, listing: Listing) -> Chore {
        let writing = self.lazily(move |books| books.write_manifest(count, listing));
        self.chore(ChoreKind::Checkpoint, writing, move |books, mut manifest| {
            let mut agenda = books.0.agenda.lock();
            agenda.checkpoints.pop_front();
            agenda.checkpointed = count;
            if manifest.epochs.len() > agenda.catalog.epochs.len() {
                let epochs = agenda.catalog.epochs.iter().chain(manifest.epochs.last()).copied().collect();
                agenda.revise_catalog(|catalog| catalog.epochs = epochs);
            }
            agenda.retired =
                agenda.retired.iter().copied().filter(|run| agenda.needs_run(run.name)).collect();
            let catalog = agenda.catalog.clone();
            drop(agenda);
            manifest.chapters = catalog.chapters_in(0..count).to_vec();
            Some(manifest)
        })
    }

    /// Adds the history to a listing and writes it. For a base checkpoint, the epoch's table is written first.
    fn write_manifest(&self, count: u32, mut listing: Listing) -> BoxedWork<Manifest> {
        let (store, catalog) = (self.0.store.clone(), self.catalog());
        let geometry = store.geometry();
        // Replicas finish a merge at different times, so only the schedule may decide whether its run is listed.
        let row = |epoch: &Epoch| EpochRow {
            end: epoch.end,
            table: epoch.table,
            base: Some(epoch.base.manifest),
            run: epoch.run.filter(|_| schedule::is_listed(&epoch.span(), count, geometry)),
        };
        listing.epochs = catalog.epochs.iter().map(row).collect();
        let number = catalog.epochs.len() as u32;
        let chapters = catalog.chapters_in(number * geometry.epoch_chapters()..count);
        if chapters.len() < geometry.epoch_chapters() as usize {
            listing.chapters = chapters.iter().map(ChapterRow::of).collect();
            return listing.write(&store, count);
        }
        let end = chapters[chapters.len() - 1].end;
        work::then(Epoch::write_table(&store, number, chapters), move |table| {
            listing.epochs.push(EpochRow { end, table, base: None, run: None });
            listing.write(&store, count)
        })
    }

    fn chore<T: 'static>(
        &self,
        kind: ChoreKind,
        work: BoxedWork<T>,
        install: impl FnOnce(&Self, T) -> Option<Manifest> + Send + 'static,
    ) -> Chore {
        let books = self.clone();
        Chore { kind, work: work::map(work, move |result| install(&books, result)) }
    }

    /// Work that is set up by its first step, and not by the thread that asks for it.
    pub(crate) fn lazily<T: 'static>(
        &self,
        set_up: impl FnOnce(&Self) -> BoxedWork<T> + Send + 'static,
    ) -> BoxedWork<T> {
        let (books, mut set_up, mut work) = (self.clone(), Some(set_up), None);
        work::steps(move || {
            work.get_or_insert_with(|| set_up.take().expect("it is set up once")(&books)).step()
        })
    }
}

impl Agenda {
    /// For books that stand at a checkpoint, or at the start of the log.
    pub fn new(geometry: Geometry, catalog: Catalog, rosters: Vec<Volume>) -> Self {
        Self {
            checkpointed: catalog.written(),
            merged_through: catalog.written(),
            halves_begun: 2 * catalog.written(),
            catalog: Arc::new(catalog),
            geometry,
            retired: Vec::new(),
            halves: BTreeMap::new(),
            merging: Vec::new(),
            rosters_full: rosters.len() as u32,
            rosters,
            enrolling: false,
            checkpoints: VecDeque::new(),
            hurry_to: Position(0),
        }
    }

    /// Whether a checkpoint that has fallen due can be begun. If the last is unfinished, this one is skipped,
    /// unless it is the base checkpoint of an epoch.
    pub fn admit_checkpoint(&mut self, position: Position, is_base: bool) -> bool {
        let in_a_hurry = position < std::mem::take(&mut self.hurry_to);
        self.checkpoints.iter_mut().for_each(|making| making.late = true);
        is_base || self.checkpoints.is_empty() && !in_a_hurry
    }

    /// Finishes the open chapter. The scan is for a checkpoint at its end.
    pub fn open_chapter(&mut self, next: Draft, scan: Option<Scan>) {
        if scan.is_some() {
            self.checkpoints.push_back(Making {
                chapters: next.number,
                rosters: self.rosters_full,
                scan,
                snapshot: None,

                is_listing: false,
                late: false,
            });
        }
        self.revise_catalog(|catalog| catalog.drafts.push(Arc::new(next)));
    }

    /// The oldest draft's halves, if both are written. No other can be taken until it is in the catalog.
    fn take_next_chapter(&mut self) -> Option<(Chapter, Run)> {
        let number = self.catalog.written();
        let halves = self.halves.get(&number)?;
        let whole = halves.chapter.zip(halves.run.clone())?;
        self.halves.remove(&number);
        Some(whole)
    }

    /// Gives the old catalog back, to be dropped once the agenda is unlocked: freeing a draft takes a while.
    fn revise_catalog(&mut self, change: impl FnOnce(&mut Catalog)) -> Arc<Catalog> {
        let mut catalog = Catalog::clone(&self.catalog);
        change(&mut catalog);
        catalog.note_merged_epochs();
        let old = std::mem::replace(&mut self.catalog, Arc::new(catalog));
        while self.has_runs_for(self.merged_through + 1) {
            self.merged_through += 1;
        }
        old
    }

    /// One of each size at a time, so that a long merge does not hold up the short ones.
    fn next_merge(&self) -> Option<(Span, Vec<Run>)> {
        // Merges that are overdue are no longer on the schedule for today, so look back as far as they can be.
        let live = |span: &Span| self.catalog.runs.iter().find(|run| run.chapters() == *span).cloned();
        (self.merged_through..=self.catalog.written())
            .flat_map(|chapters| schedule::merges(chapters, self.geometry))
            .filter(|merge| self.merging.iter().all(|other| other.len() != merge.output.len()))
            .find_map(|merge| Some((merge.output, merge.inputs.iter().map(live).collect::<Option<_>>()?)))
    }

    /// Whether all the runs that a checkpoint after so many chapters lists have been made.
    fn has_runs_for(&self, chapters: u32) -> bool {
        schedule::runs(chapters, self.geometry).iter().all(|span| self.run(span).is_some())
    }

    fn runs(&self) -> impl Iterator<Item = Volume> {
        self.catalog.runs.iter().map(Run::volume).chain(self.retired.iter().copied())
    }

    fn run(&self, span: &Span) -> Option<Volume> {
        self.runs().find(|run| (run.name.first..run.name.end) == *span)
    }

    fn needs_run(&self, name: VolumeName) -> bool {
        schedule::is_needed(&(name.first..name.end), self.checkpointed, self.geometry)
    }
}
