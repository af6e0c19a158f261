//! The background work that keeps memory bounded and restarts short, and the agenda that keeps track of it.
//!
//! *What* is written depends on the log alone, and *when* is up to the replica: chores may run at any pace
//! and end in any order. None waits for another. One that needs another's result is not handed out until
//! that is there, which is why a checkpoint is two: its snapshot at once, and its manifest last of all.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_store::{Geometry, Volume, VolumeKind, VolumeName};

use crate::catalog::Catalog;
use crate::draft::Draft;
use crate::index::Run;
use crate::index::schedule::{self, Span};
use crate::manifest::Listing;
use crate::snapshot::Scan;
use crate::work::{self, BoxedWork};
use crate::{Books, Chapter, Manifest, roster};

/// Each has a sorted copy of its keys meanwhile.
const CHAPTERS_AT_ONCE: usize = 2;
/// The filter that a merge of so many chapters builds takes more memory than a chapter does.
const LARGE_MERGE: usize = 64;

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
    merge_width: u8,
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
    /// The one that is being made.
    checkpoint: Option<Making>,
    /// The next checkpoint is skipped if it falls due before this.
    hurry_to: Position,
}

#[derive(Default)]
struct Halves {
    chapter: Option<Chapter>,
    run: Option<Run>,
}

struct Making {
    chapters: u32,
    rosters: u32,
    stage: Stage,
    /// Another has fallen due since this one, and was skipped.
    late: bool,
}

enum Stage {
    Begun(Scan),
    HandedOut,
    /// The snapshot is on disk, and the manifest waits for the chapters, runs and rosters that it lists.
    Scanned(Volume),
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
            || agenda.checkpoint.as_ref().is_some_and(|making| making.late);
        let waiting = agenda.catalog.finished().len().saturating_sub(1);
        let is_crowded = waiting > 0 && agenda.merging.iter().any(|output| output.len() >= LARGE_MERGE);
        (waiting + usize::from(is_crowded)).max(usize::from(late))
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
            VolumeKind::Chapter | VolumeKind::Roster => true,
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
            let chapters = self.catalog().chapters.iter().copied().chain([chapter]).collect();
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

    fn checkpoint_chore(&self, agenda: &mut Agenda) -> Option<Chore> {
        let &Making { chapters, rosters, .. } =
            agenda.checkpoint.as_ref().filter(|it| !matches!(it.stage, Stage::HandedOut))?;
        let listed = schedule::runs(chapters, agenda.merge_width);
        let runs: Option<Vec<Volume>> = listed.iter().map(|span| agenda.run(span)).collect();
        let rosters = agenda.rosters.get(..rosters as usize);
        let stage = &mut agenda.checkpoint.as_mut()?.stage;
        match (std::mem::replace(stage, Stage::HandedOut), runs.zip(rosters)) {
            (Stage::Begun(scan), _) => Some(self.snapshot_chore(chapters, scan)),
            (Stage::Scanned(snapshot), Some((runs, rosters))) => {
                Some(self.manifest_chore(chapters, runs, rosters.to_vec(), snapshot))
            }
            (waiting, _) => {
                *stage = waiting;
                None
            }
        }
    }

    fn snapshot_chore(&self, chapters: u32, scan: Scan) -> Chore {
        self.chore(ChoreKind::Checkpoint, scan.write(&self.0.store, chapters), |books, snapshot| {
            books.0.agenda.lock().checkpoint.as_mut()?.stage = Stage::Scanned(snapshot);
            None
        })
    }

    fn manifest_chore(&self, count: u32, runs: Vec<Volume>, rosters: Vec<Volume>, snapshot: Volume) -> Chore {
        let writing = self.lazily(move |books| {
            let chapters =
                books.catalog().chapters[..count as usize].iter().map(|it| (it.end, it.volume)).collect();
            Listing { chapters, runs, rosters, snapshot }.write(&books.0.store)
        });
        self.chore(ChoreKind::Checkpoint, writing, move |books, manifest| {
            let mut agenda = books.0.agenda.lock();
            agenda.checkpoint = None;
            agenda.checkpointed = count;
            agenda.retired =
                agenda.retired.iter().copied().filter(|run| agenda.needs_run(run.name)).collect();
            Some(manifest)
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
            merge_width: geometry.merge_width,
            retired: Vec::new(),
            halves: BTreeMap::new(),
            merging: Vec::new(),
            rosters_full: rosters.len() as u32,
            rosters,
            enrolling: false,
            checkpoint: None,
            hurry_to: Position(0),
        }
    }

    /// Whether a checkpoint that has fallen due can be begun. If the last is unfinished, this one is skipped.
    pub fn admit_checkpoint(&mut self, position: Position) -> bool {
        let in_a_hurry = position < std::mem::take(&mut self.hurry_to);
        self.checkpoint.as_mut().map(|making| making.late = true).is_none() && !in_a_hurry
    }

    /// Finishes the open chapter. The scan is for a checkpoint at its end.
    pub fn open_chapter(&mut self, next: Draft, scan: Option<Scan>) {
        if let Some(scan) = scan {
            let (chapters, rosters) = (next.number, self.rosters_full);
            self.checkpoint = Some(Making { chapters, rosters, stage: Stage::Begun(scan), late: false });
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
            .flat_map(|chapters| schedule::merges(chapters, self.merge_width))
            .filter(|merge| self.merging.iter().all(|other| other.len() != merge.output.len()))
            .find_map(|merge| Some((merge.output, merge.inputs.iter().map(live).collect::<Option<_>>()?)))
    }

    /// Whether all the runs that a checkpoint after so many chapters lists have been made.
    fn has_runs_for(&self, chapters: u32) -> bool {
        schedule::runs(chapters, self.merge_width).iter().all(|span| self.run(span).is_some())
    }

    fn runs(&self) -> impl Iterator<Item = Volume> {
        self.catalog.runs.iter().map(Run::volume).chain(self.retired.iter().copied())
    }

    fn run(&self, span: &Span) -> Option<Volume> {
        self.runs().find(|run| (run.name.first..run.name.end) == *span)
    }

    fn needs_run(&self, name: VolumeName) -> bool {
        schedule::is_needed(&(name.first..name.end), self.checkpointed, self.merge_width)
    }
}
