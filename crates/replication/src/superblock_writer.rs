//! Writes the superblock, one write at a time, and regularly reads it back to find damage.
//!
//! At each poll the replica passes in the state that it wants recorded. All the changes made while
//! one write is in flight go into the next write, so under load one superblock write covers many
//! batches.

mod overlap;
mod side;

use std::io;
use std::time::Duration;

use mendlog_base::{Head, Instant};
use mendlog_datadir::superblock::{
    Critical, State, Superblock, mark_directory, record_incarnation,
};
use mendlog_replica_api::config::SUPERBLOCK_CHECK_PERIOD;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Purpose};
use mendlog_replica_api::{Event, Lane, ScrubReport};
use mendlog_store::superblock::{Change, Reading, Writer};
use mendlog_vsr::Durable;
use overlap::OverlapJudge;
use side::SideRecorder;

/// What the writer must know about the log before it starts a write.
#[derive(Clone, Copy)]
pub struct LogActivity {
    /// Whether a write to the log is in flight.
    pub is_writing: bool,
    /// The number of blocks after which the log's files hold end marks and nothing else, if they do.
    pub marked_end: Option<u64>,
}

/// One write of the superblock.
#[derive(Clone, Copy)]
struct Attempt {
    state: State,
    change: Change,
    is_end_marked: bool,
    /// Whether the log may be written meanwhile.
    overlaps: bool,
    /// When it was first tried.
    began: Instant,
}

/// Keeps the superblock on the disk up to date.
pub struct SuperblockWriter {
    /// The last flushed superblock, with the last flushed side record added.
    durable: Superblock,
    /// Its commit point without the side record.
    own_commit: Head,
    side: SideRecorder,
    overlap: OverlapJudge,
    /// Whether the last superblock that this process flushed says that end marks follow its head.
    was_end_marked: bool,
    writer: Writer,
    /// The sequence number of the last superblock that was written to the spare file too.
    spare: Option<u64>,
    /// The superblock state that is being written, or whose write has failed and will be retried.
    attempt: Option<Attempt>,
    busy: bool,
    writing_since: Instant,
    not_before: Instant,
    hints_at: Instant,
    /// How many more superblock writes to make even if the state does not change, in order to
    /// overwrite damaged or out-of-date copies. Each write updates only some of the copies, and two
    /// writes in a row update them all.
    forced_writes: u8,
    /// Whether this process has flushed a superblock. The superblock that was read at startup may
    /// never have been flushed, so the replica makes no promise until this is true.
    has_flushed: bool,
    check_at: Instant,
    checking: bool,
    /// The totals from all the finished checks, in which the superblock is read back from the disk.
    /// A check counts as finished once any damage that it found has been repaired.
    pub checked: ScrubReport,
    found_damaged: Option<u64>,
}

impl SuperblockWriter {
    /// Creates a writer whose first two writes replace every copy on the disk with the superblock
    /// that was `found` at startup.
    pub fn new(found: Superblock, writer: Writer, now: Instant) -> Self {
        Self {
            own_commit: found.state.commit,
            durable: found,
            side: SideRecorder::new(writer.directory()),
            overlap: OverlapJudge::default(),
            was_end_marked: false,
            writer,
            spare: None,
            attempt: None,
            busy: false,
            writing_since: now,
            not_before: now,
            hints_at: now,
            forced_writes: 2,
            has_flushed: false,
            check_at: now + SUPERBLOCK_CHECK_PERIOD,
            checking: false,
            checked: ScrubReport::default(),
            found_damaged: None,
        }
    }

    /// Whether this process has flushed a superblock.
    pub fn has_flushed(&self) -> bool {
        self.has_flushed
    }

    /// The state in the last superblock that was flushed, or that was read at startup.
    pub fn state(&self) -> &State {
        &self.durable.state
    }

    /// The critical fields that are durable on the disk, or `None` until this process has flushed a
    /// superblock.
    pub fn critical(&self) -> Option<&Critical> {
        self.has_flushed.then_some(&self.state().critical)
    }

    /// Whether a check, in which the superblock is read back from the disk, has been requested, is
    /// running, or has found damage that is not repaired yet.
    pub fn is_checking(&self) -> bool {
        self.check_at == Instant(0) || self.checking || self.found_damaged.is_some()
    }

    /// The flushed hard state and head, which are what the protocol may rely on for promises and
    /// acks.
    pub fn durable(&self) -> Durable {
        let state = self.state();
        let vouched = state.critical.hard_state.vouched_commit();
        Durable {
            hard_state: state.critical.hard_state,
            head: state.head,
            recorded: state.commit.max(vouched).blocks,
        }
    }

    /// Reads the superblock back at the next opportunity.
    pub fn check_soon(&mut self) {
        self.check_at = Instant(0);
    }

    /// Whether a superblock that must not overlap a write to the log is being written, or has failed
    /// and so left the copies that it was updating in an unknown state.
    pub fn excludes_appends(&self) -> bool {
        self.attempt.as_ref().is_some_and(|it| !it.overlaps)
    }

    /// When the write began that is in flight, or has failed and will be retried.
    pub fn pending_since(&self) -> Option<Instant> {
        self.attempt.as_ref().map(|it| it.began)
    }

    /// Whether a write to the log should start, if there is one to make.
    pub fn allows_append(&self) -> bool {
        (self.attempt.as_ref()).is_none_or(|it| it.overlaps && self.busy && self.overlap.pays())
    }

    /// Notes how long recent appends took, where the log ends with the batches that are waiting, and the
    /// round trip to a majority.
    pub fn observe_log(
        &mut self,
        cx: &Context,
        append_time: Duration,
        head: Head,
        round_trip: Duration,
    ) {
        let unrecorded = head.blocks.saturating_sub(self.state().head.blocks);
        self.overlap
            .observe_log(&cx.tuning, append_time, unrecorded, round_trip);
    }

    /// Like [`poll`](Self::poll), while the primary is waiting for a commit point to be recorded. It is
    /// written as a side record if possible. A majority has already `acked` that much of the log, so
    /// every later superblock will record it too.
    pub fn poll_to_record(
        &mut self,
        cx: &mut Context,
        wanted: State,
        log: LogActivity,
        acked: Head,
    ) {
        let has_only_grown = self.has_flushed
            && !is_critical(self.state(), &wanted)
            && self.state().last_move == wanted.last_move;
        if !has_only_grown || !self.side.is_usable(cx) {
            self.hints_at = Instant(0);
            return self.poll(cx, wanted, log);
        }
        self.poll(cx, wanted, log);
        let durable = &self.durable.state;
        let next = self.attempt.as_ref().map_or(durable, |it| &it.state);
        let commit = acked.min(durable.head);
        if commit.blocks > durable.commit.max(next.commit).blocks && !is_critical(durable, next) {
            self.side.begin(cx, durable, next.head, commit);
        }
    }

    /// Handles the result of writing a side record.
    pub fn on_side_record(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.side.on_written(cx, result);
        self.side.add_to(&mut self.durable.state);
    }

    /// Starts a write or a check, if one is due.
    ///
    /// If a power cut destroys a superblock while it is being written, the restarted replica must
    /// take its head from the log. That gives the exact head only if the log ends cleanly. So unless
    /// end marks follow the head, and the log is left alone meanwhile, the superblock is first written
    /// to the spare file, so that a copy survives.
    pub fn poll(&mut self, cx: &mut Context, wanted: State, log: LogActivity) {
        if self.busy || !cx.due(self.not_before) {
            return;
        }
        let mut writer = self.writer;
        if self.attempt.is_none() && self.forced_writes == 0 && cx.due(self.check_at) {
            self.busy = true;
            self.checking = true;
            self.check_at = cx.now + SUPERBLOCK_CHECK_PERIOD;
            return cx.run(Lane::Superblock, "check superblock", move |store| {
                let reading = writer.check(store.disk());
                Finished::SuperblockChecked(writer, reading)
            });
        }
        if log.is_writing && !self.overlap.pays() {
            return;
        }
        let attempt = self.attempt.or_else(|| self.plan(cx, wanted, log));
        let Some(attempt) = attempt.filter(|it| it.overlaps || !log.is_writing) else {
            return;
        };
        let Attempt { state, change, .. } = attempt;
        self.writing_since = cx.now;
        self.attempt = Some(attempt);
        self.busy = true;
        let superblock = Superblock {
            state,
            ..self.durable.clone()
        };
        assert!(
            superblock.is_sane(),
            "a start would refuse this superblock: {superblock:?}"
        );
        let contents = superblock.encode(attempt.is_end_marked);
        if change == Change::AppendOnly {
            let data = writer.begin_append_only(&contents);
            return cx.write(data, Purpose::Superblock(writer));
        }
        // This change must be written to the spare file as well as the main file. That takes
        // several writes in sequence, so it runs as a job and not as a single `Write`.
        let membership = state.critical.membership;
        let is_new = !self.has_flushed || membership != self.state().critical.membership;
        let joined = membership.founding().filter(|_| is_new);
        let unmarked = (!self.has_flushed).then(|| writer.directory());
        cx.run(Lane::Superblock, "write superblock", move |store| {
            let result = joined
                .map_or(Ok(()), |it| record_incarnation(store.disk(), it))
                .and_then(|()| unmarked.map_or(Ok(()), |it| mark_directory(store.disk(), it)))
                .and_then(|()| writer.write(store.disk(), &contents, change));
            Finished::SuperblockWritten(writer, result)
        });
    }

    /// The write that records `wanted`, or `None` if no write is due.
    fn plan(&self, cx: &mut Context, wanted: State, log: LogActivity) -> Option<Attempt> {
        let change = self.change(cx, &wanted)?;
        let overlaps = self.overlap.pays()
            && change == Change::AppendOnly
            && self.forced_writes == 0
            && wanted.head != self.state().head;
        let is_end_marked = !overlaps && log.marked_end == Some(wanted.head.blocks);
        // The superblock after an unmarked one goes to the spare file too. A start that finds an
        // unmarked superblock then needs no marks to tell that there was no later one.
        let relies_on_marks = is_end_marked && self.was_end_marked;
        Some(Attempt {
            state: wanted,
            change: if relies_on_marks {
                change
            } else {
                Change::Critical
            },
            is_end_marked,
            overlaps,
            began: cx.now,
        })
    }

    /// The kind of write that is needed to record `wanted`, or `None` if no write is due.
    fn change(&self, cx: &mut Context, wanted: &State) -> Option<Change> {
        let have = self.state();
        if is_critical(have, wanted) || self.forced_writes == 2 {
            Some(Change::Critical)
        } else if wanted.head != have.head
            || self.forced_writes > 0
            || (wanted.commit, wanted.scrubbed) != (self.own_commit, have.scrubbed)
                && cx.due(self.hints_at)
        {
            Some(Change::AppendOnly)
        } else {
            None
        }
    }

    /// Handles the result of a superblock write. A failed write is retried after a pause.
    pub fn on_written(&mut self, cx: &mut Context, writer: Writer, result: io::Result<()>) {
        let took = cx.now - self.writing_since;
        cx.counters.superblock_flushes.observe(took);
        self.busy = false;
        self.writer = writer;
        if let Err(error) = result {
            self.not_before = cx.write_failed(&error);
            return;
        }
        let attempt = self.attempt.take().expect("a superblock was being written");
        self.durable.state = attempt.state;
        self.own_commit = attempt.state.commit;
        self.side.add_to(&mut self.durable.state);
        self.overlap.on_written(attempt.change, took);
        self.was_end_marked = attempt.is_end_marked;
        self.spare = (attempt.change == Change::Critical)
            .then_some(writer.sequence())
            .or(self.spare);
        self.has_flushed = true;
        self.hints_at = cx.now + cx.tuning.hint_write_period();
        self.forced_writes = self.forced_writes.saturating_sub(1);
        // A copy counts as repaired only once it reads back.
        if self.damaged_blocks() > 0 {
            self.check_soon();
        } else {
            self.conclude_check(cx);
        }
    }

    /// Handles the result of reading the superblock's copies back from the disk. If any copy is
    /// damaged, or is older than it should be, this schedules writes that replace them all.
    pub fn on_checked(&mut self, cx: &mut Context, writer: Writer, reading: &Reading) {
        self.busy = false;
        self.writer = writer;
        self.checking = false;
        if self.damaged_blocks() > 0 && !reading.damaged.is_empty() {
            self.not_before = cx.now + cx.tuning.timeout;
        }
        self.note_damage(cx, reading);
        let stale = reading
            .newest
            .as_ref()
            .is_none_or(|copy| copy.sequence != writer.sequence())
            || reading.spare != self.spare;
        self.forced_writes = if stale || reading.uneven || !reading.damaged.is_empty() {
            2
        } else {
            0
        };
        self.conclude_check(cx);
    }

    /// Reports each copy of the superblock that was found to be damaged when it was read back.
    pub fn note_damage(&mut self, cx: &mut Context, reading: &Reading) {
        reading
            .damaged
            .iter()
            .for_each(|&(file, block)| cx.event(Event::SuperblockDamaged(file, block)));
        cx.counters.found_damaged_blocks += reading.damaged.len() as u64;
        self.found_damaged = Some(self.damaged_blocks().max(reading.damaged.len() as u64));
    }

    /// How many of the superblock's slots (the blocks that hold its copies) are known to be
    /// damaged.
    pub fn damaged_blocks(&self) -> u64 {
        self.found_damaged.unwrap_or(0)
    }

    /// Adds a read-back of the superblock to the scrub totals, once any copies that it found
    /// damaged have been rewritten and found intact.
    fn conclude_check(&mut self, cx: &mut Context) {
        if let Some(damaged) = self.found_damaged.take_if(|_| self.forced_writes == 0) {
            cx.counters.repaired_blocks += damaged;
            self.checked += ScrubReport {
                checked: Reading::BLOCKS,
                damaged,
                repaired: damaged,
            };
        }
    }
}

/// Whether two states differ in something that could not be worked out from the log.
fn is_critical(have: &State, wanted: &State) -> bool {
    wanted.critical != have.critical
        || wanted.lost_in_archive != have.lost_in_archive
        || wanted.continued_from != have.continued_from
}
