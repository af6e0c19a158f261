//! The life of the books: read the manifest, fetch what of the checkpoint is missing, load it, and from
//! then on apply the log and keep each new checkpoint.

use std::io;

use mendlog_base::{Hash, Head, Instant, Position};
use mendlog_books::{Books, Manifest};
use mendlog_store::{Address, BlockRef, FileName, VolumeName};

use super::catch_up::Filler;
use super::chores::Chores;
use super::pipeline::{Need, Pipeline};
use super::stepper::Stepper;
use super::tidy::Tidy;
use super::{Applied, Manifests, Remedy, Shelf, chapters_in};
use crate::budget::Budget;
use crate::context::Context;
use crate::job::{BooksFinished, Edition, Finished};
use crate::log::{Check, Log};
use crate::mend::{Cause, Mender, StepId, Swept};
use crate::record::Terms;
use crate::{CatchUp, Effect, Lane, Note, Reply, Ticket};

/// A start skips a checkpoint that would slow its replay, unless no more than so many entries would follow it.
/// Those are replayed in a moment, even beside a snapshot.
const SHORT_REPLAY: u64 = 1_000_000;

pub(crate) struct Keeper {
    pub shelf: Shelf,
    edition: Edition,
    seed: u64,
    stage: Stage,
    check: Check,
    filler: Filler,
    tidy: Tidy,
    /// While recomputing, the blocks that must be applied again.
    replay_through: Option<u64>,
    /// The blocks that were committed at the start, unless the books have been put away since.
    load_through: Option<u64>,
    /// When a job last came back, or the books were put away.
    worked_at: Instant,
    /// Calls for the state hash that the scan under way, if any, began too early for.
    hash_calls: Vec<Ticket>,
    hashing_for: Vec<Ticket>,
}

enum Stage {
    /// The manifest is to be read, once this block has been mended.
    Unread(Option<BlockRef>),
    Reading,
    Read,
    Opening(Stepper<Books>),
    Open(Box<Open>),
}

struct Open {
    books: Books,
    pipeline: Pipeline,
    chores: Chores,
    /// A checkpoint that is written, but is ahead of our own log's flushes.
    pending: Option<Manifest>,
    hashing: Option<Stepper<(Position, Hash)>>,
}

impl Keeper {
    pub fn new(terms: &Terms, log: &Log, seed: u64) -> Self {
        let (current, previous, gap) = (terms.checkpoint, terms.previous, terms.gap);
        Self {
            shelf: Shelf::unread(current, previous, gap),
            edition: Edition::default(),
            seed,
            stage: Stage::Unread(None),
            check: Check::new(log.commit(), log.tail(), gap.is_some()),
            filler: Filler::default(),
            tidy: Tidy::default(),
            replay_through: None,
            load_through: Some(log.commit().blocks),
            worked_at: Instant(0),
            hash_calls: Vec::new(),
            hashing_for: Vec::new(),
        }
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// `None` until the books are open.
    pub fn applied(&self) -> Option<Head> {
        if let Stage::Open(open) = &self.stage { Some(open.pipeline.applied()) } else { None }
    }

    /// See [`Pipeline::unknown_entry`].
    pub fn unknown_entry(&self, commit: Head) -> Option<Position> {
        if let Stage::Open(open) = &self.stage { open.pipeline.unknown_entry(commit) } else { None }
    }

    /// Whether the books are still being opened and replayed after a start, and that is getting somewhere.
    pub fn is_loading(&self, cx: &Context) -> bool {
        let is_behind = |blocks| self.applied().is_none_or(|applied| applied.blocks < blocks);
        self.load_through.is_some_and(is_behind) && !self.is_stuck(cx)
    }

    /// Whether enough has been checked for this replica to count. One that is rebuilding, because its disk
    /// `was_empty` or it has a gap, must have the whole log after its checkpoint. Any other had that already, and
    /// need only check the end: bad blocks before that are damage like any other, and change nothing that it
    /// acknowledges or reports.
    pub fn may_count(&self, cx: &Context, was_empty: bool) -> bool {
        let is_rebuilding = was_empty || self.shelf.gap.is_some();
        self.shelf.is_checked() || !is_rebuilding && self.check.has_checked_end(cx)
    }

    pub fn is_recomputing(&self) -> bool {
        self.replay_through.is_some()
    }

    /// For books that have work to do: whether none has been done for far longer than a step takes.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        cx.now - self.worked_at > cx.tuning.timeout * 8
    }

    pub fn missing_blocks(&self) -> u64 {
        self.filler.missing_blocks(&self.shelf)
    }

    pub fn chores(&self) -> usize {
        if let Stage::Open(open) = &self.stage { open.chores.count() } else { 0 }
    }

    pub fn catch_up(&self, cx: &Context) -> Option<CatchUp> {
        self.filler.status(cx, &self.shelf)
    }

    pub fn request_hash(&mut self, ticket: Ticket) {
        self.hash_calls.push(ticket);
    }

    pub fn drop_uncommitted(&mut self, commit: Head) {
        if let Stage::Open(open) = &mut self.stage {
            open.pipeline.drop_uncommitted(commit);
        }
    }

    pub fn poll_check(&mut self, cx: &mut Context, mender: &Mender) {
        self.check.poll(cx, mender, self.edition);
        self.shelf.log_checked = self.check.is_settled(mender);
        if let Some(gap) = self.shelf.gap.as_mut().filter(|_| self.check.is_done()) {
            gap.tail = 0;
        }
    }

    /// What a client may be waiting for.
    pub fn poll_books(&mut self, cx: &mut Context, log: &mut Log, mender: &Mender, need: Need) {
        let (edition, shelf) = (self.edition, &self.shelf);
        match &mut self.stage {
            Stage::Unread(blocked) if blocked.is_none_or(|block| !mender.wants(&block)) => {
                let (current, previous) = (shelf.current, shelf.previous);
                self.stage = Stage::Reading;
                cx.run(Lane::Background, "read manifest", move |store| {
                    Finished::Books(
                        edition,
                        BooksFinished::Manifests(Manifests::read(store, current, previous)),
                    )
                });
            }
            // Replay may write a file anew that is being removed.
            Stage::Read if shelf.has_whole_checkpoint() && !self.tidy.removing => {
                self.stage = Stage::Opening(Stepper::new(Books::open(
                    &cx.store,
                    shelf.manifest().cloned(),
                    self.seed,
                )));
                cx.wake = cx.now;
            }
            Stage::Opening(opening) if opening.is_ready(cx, mender) => {
                opening.step(cx, "open books", edition, BooksFinished::Opening);
            }
            Stage::Open(open) => {
                open.pipeline.poll(cx, log, mender, need);
                if let Some(manifest) =
                    open.pending.take_if(|it| it.checkpoint.head.blocks <= log.flushed().blocks)
                {
                    self.keep(cx, manifest, log);
                }
                self.poll_hash(cx, mender);
            }
            _ => {}
        }
    }

    /// What takes up room on the disk.
    pub fn poll_growth(&mut self, cx: &mut Context, mender: &Mender, budget: &mut Budget) {
        self.filler.poll(cx, &mut self.shelf, mender, &mut budget.sweeps);
        if let Stage::Open(open) = &mut self.stage {
            open.chores.poll(cx, &open.books, self.edition, mender, budget);
            self.replay_through
                .take_if(|blocks| open.pipeline.applied().blocks >= *blocks && open.chores.count() == 0);
        }
    }

    pub fn poll_tidy(&mut self, cx: &mut Context, recorded: Option<&Terms>) {
        self.tidy.poll(cx, &self.shelf, recorded);
    }

    /// Gives the batches that have been applied.
    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        finished: BooksFinished,
        log: &mut Log,
        mender: &mut Mender,
    ) -> Vec<Applied> {
        // New batches keep being resolved for books that will never apply them.
        if !matches!(&finished, BooksFinished::Pipeline(progress) if !progress.has_applied()) {
            self.worked_at = cx.now;
        }
        let shelf = &mut self.shelf;
        match (finished, &mut self.stage) {
            (BooksFinished::LogChecked(walked), _) => {
                self.check.on_walked(cx, &walked, log.tail_mut(), shelf, mender)
            }
            (BooksFinished::Manifests(Ok(manifests)), _) => {
                shelf.previous = manifests.previous.as_ref().map(|manifest| manifest.checkpoint);
                shelf.manifests = Some(manifests);
                self.stage = Stage::Read;
            }
            (BooksFinished::Manifests(Err(damage)), _) => {
                damage.iter().for_each(|&damage| shelf.report(cx, mender, damage));
                self.stage = Stage::Unread(damage.first().map(|damage| damage.block));
            }
            (BooksFinished::Opening(stepped), Stage::Opening(opening)) => {
                if let Some(books) = opening.on_stepped(cx, stepped, shelf, mender) {
                    self.open(books, log.commit());
                }
            }
            (BooksFinished::Pipeline(progress), Stage::Open(open)) => {
                let applied = open.pipeline.on_progress(cx, progress, shelf, mender);
                open.chores.collect(&open.books);
                return applied;
            }
            (BooksFinished::Chore(number, stepped), Stage::Open(open)) => {
                // Jobs end in any order, and what an older checkpoint lists may already have been removed.
                let made = open.chores.on_stepped(cx, number, stepped, shelf, mender);
                let chapters = |manifest: &Manifest| chapters_in(Some(manifest.checkpoint));
                let newest = made.into_iter().chain(open.pending.take()).max_by_key(chapters);
                open.pending = newest.filter(|newest| chapters(newest) > shelf.chapters());
            }
            (BooksFinished::Hashing(stepped), Stage::Open(open)) => {
                if let Some((position, hash)) =
                    open.hashing.as_mut().and_then(|it| it.on_stepped(cx, stepped, shelf, mender))
                {
                    open.hashing = None;
                    let replies = self
                        .hashing_for
                        .drain(..)
                        .map(|ticket| Effect::Reply(ticket, Ok(Reply::StateHash(position, hash))));
                    cx.effects.extend(replies);
                }
            }
            _ => unreachable!("the stage moves on only when its job has come back, or with a new edition"),
        }
        Vec::new()
    }

    pub fn on_swept(&mut self, cx: &mut Context, id: StepId, swept: &Swept, mender: &mut Mender) {
        self.filler.on_swept(cx, id, swept, mender, &self.shelf);
    }

    pub fn on_listed(
        &mut self,
        cx: &mut Context,
        files: io::Result<Vec<FileName>>,
        recorded: Option<&Terms>,
        fetching: &[u32],
    ) {
        self.tidy.on_listed(cx, files, &self.shelf, recorded, fetching);
    }

    pub fn on_removed(&mut self) {
        self.tidy.removing = false;
    }

    /// The mender finds what this writes when it next reads our own disk.
    pub fn write_again(&mut self, cx: &mut Context, roster: VolumeName) {
        if let Stage::Open(open) = &mut self.stage
            && let Some(chore) = open.books.write_again(roster)
        {
            cx.note(Note::Rewriting(FileName::Volume(roster)));
            open.chores.add(chore);
            cx.wake = cx.now;
        }
    }

    /// Puts the books away, and begins again from a checkpoint that the log has reached.
    pub fn start_over(&mut self, cx: &mut Context, remedy: Remedy, log: &mut Log, mender: &mut Mender) {
        cx.note(remedy.note());
        self.worked_at = cx.now;
        self.load_through = None;
        self.replay_through = matches!(remedy, Remedy::Recompute(_)).then_some(log.commit().blocks);
        let shelf = remedy.applied_to(&self.shelf);
        let put_away = (
            std::mem::replace(&mut self.shelf, shelf),
            std::mem::replace(&mut self.stage, Stage::Unread(None)),
        );
        cx.run(Lane::Background, "close books", move |_| {
            drop(put_away);
            Finished::Nothing
        });
        log.tail_mut().rebase(remedy.head().blocks);
        self.edition.0 += 1;
        self.check = Check::new(log.commit(), log.tail(), true);
        self.hash_calls.append(&mut self.hashing_for);
        self.filler.restart(self.shelf.gap.is_some());
        mender.retain(|block, cause| {
            matches!((block.address, cause), (Address::Log(_), Cause::Damage | Cause::Candidacy))
        });
    }

    fn open(&mut self, books: Books, commit: Head) {
        if !self.is_recomputing() {
            books.hurry_to(Position(commit.position.0.saturating_sub(SHORT_REPLAY)));
        }
        let applied = self.shelf.current.map_or(Head::GENESIS, |checkpoint| checkpoint.head);
        let (pipeline, mut chores) = (Pipeline::new(books.clone(), self.edition, applied), Chores::default());
        chores.collect(&books);
        self.shelf.books = Some(books.clone());
        self.stage = Stage::Open(Box::new(Open { books, pipeline, chores, pending: None, hashing: None }));
    }

    fn keep(&mut self, cx: &mut Context, manifest: Manifest, log: &mut Log) {
        let (shelf, checkpoint) = (&mut self.shelf, manifest.checkpoint);
        let previous = shelf.manifests.take().and_then(|manifests| manifests.current);
        shelf.manifests = Some(Manifests { current: Some(manifest), previous });
        shelf.previous = shelf.current.replace(checkpoint);
        log.tail_mut().rebase(checkpoint.head.blocks);
        cx.counters.checkpoints += 1;
        cx.note(Note::Checkpointed(checkpoint.head.position));
    }

    fn poll_hash(&mut self, cx: &mut Context, mender: &Mender) {
        let Stage::Open(open) = &mut self.stage else { return };
        if open.hashing.is_none() && !self.hash_calls.is_empty() && self.replay_through.is_none() {
            self.hashing_for = std::mem::take(&mut self.hash_calls);
            open.hashing = Some(Stepper::new(open.books.state_hash()));
        }
        if let Some(hashing) = open.hashing.as_mut().filter(|hashing| hashing.is_ready(cx, mender)) {
            hashing.step(cx, "hash state", self.edition, BooksFinished::Hashing);
        }
    }
}
