//! The scrubber, which looks for damage before a reader meets it. It runs four kinds of [`Sweep`]:
//! a slow background pass over every block, a fast pass when an operator asks for one, a check of
//! the blocks around any damage that is found, and a check of the blocks that any of these skipped.

use std::collections::BTreeSet;

use mendlog_base::Instant;
use mendlog_replica_api::config::{MAX_NEARBY_SCRUB_BLOCKS, MAX_SCRUB_JOBS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replication::log::Log;
use mendlog_replication::repair::{Repairer, StepId};
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_store::{Address, BLOCK_SIZE, BlockRef};

use crate::apply::{CheckpointSet, ScanRange, Sweep, Swept};
use crate::budget::{Budget, RateLimit};
use crate::{CallToken, Effect, Lane, Reply, ScrubReport};

/// What the superblock has in place of a segment while some blocks have been skipped. The next
/// process does not know which, so it scrubs everything. To an earlier release it ends the pass.
const SCRUB_AFTER_RESTART: u32 = u32::MAX;

/// The state of all four kinds of scrub.
pub(crate) struct Scrubber {
    round: Round,
    /// The segment that the background pass has reached. It is kept in the superblock, so that the
    /// pass resumes after a restart.
    reached: u32,
    pace: RateLimit,
    nearby: Sweep,
    skipped: Skipped,
    /// The calls that are waiting for the next requested scrub to start. A call cannot share a
    /// scrub that began before it arrived. `None` stands for an internal request that needs no
    /// reply.
    waiting: Vec<Option<CallToken>>,
    pass: Option<ScrubPass>,
    /// How many jobs are checking the notes. Each pass starts one.
    note_checks: usize,
}

/// The stage of the background scrub, with the time at which the scrub starts or started.
enum Round {
    NotBefore(Instant),
    Segments(Sweep, Instant),
    /// Scrubbing the remaining tables, and the log after the checkpoint. These change often, so
    /// they are listed only once the segments have been scrubbed.
    Rest(Sweep, Instant),
}

/// A scrub that was requested.
struct ScrubPass {
    tokens: Vec<Option<CallToken>>,
    /// The sweep over all blocks. It is `None` until the checkpoint's manifest has been read, since
    /// the blocks cannot be listed before then.
    sweep: Option<Sweep>,
    report: ScrubReport,
    /// The totals of the superblock checks when this scrub began, so that the report can count only
    /// later checks.
    superblock_before: ScrubReport,
}

/// Checks the blocks that a sweep skipped because their hashes were in a block that could not be
/// repaired then. That block may be repaired a moment later, such as when the archive answers.
/// Without this check, the rest of a missing table would stay missing until the next pass.
#[derive(Default)]
struct Skipped {
    /// The blocks that held the hashes. Each stays here until its table has been checked again.
    hash_blocks: BTreeSet<BlockRef>,
    /// The check that is under way, and which of `hash_blocks` it is for.
    recheck: Option<(Sweep, Vec<BlockRef>)>,
}

impl Skipped {
    /// Records what `sweep` has skipped since the last call.
    fn take_from(&mut self, sweep: &mut Sweep) {
        self.hash_blocks.extend(sweep.unreadable_hashes.drain(..));
    }

    /// Advances the check, or starts one for the hash blocks whose repairs have ended.
    fn poll(
        &mut self,
        cx: &mut Context,
        repairer: &Repairer,
        checkpoints: &CheckpointSet,
        log: &Log,
        budget: &mut Budget,
    ) {
        if let Some((sweep, _)) = &mut self.recheck {
            sweep.poll(cx, repairer, checkpoints, 1, &mut budget.sweeps);
        }
        if let Some((mut sweep, repaired)) = self.recheck.take_if(|(sweep, _)| sweep.is_done()) {
            self.hash_blocks.retain(|block| !repaired.contains(block));
            self.take_from(&mut sweep);
        }
        if self.recheck.is_some() {
            return;
        }
        let hash_blocks = self.hash_blocks.iter().copied();
        let repaired: Vec<_> = hash_blocks.filter(|it| !repairer.wants(it)).collect();
        if repaired.is_empty() {
            return;
        }
        // List the ranges afresh, since the checkpoint may have changed since they were skipped.
        let was_skipped = |range: &ScanRange| {
            range.table().is_some_and(|table| {
                let is_in_table = |it: &BlockRef| matches!(it.address, Address::Table(name, _) if name == table.name);
                repaired.iter().any(is_in_table)
            })
        };
        let sweep = Sweep::over(checkpoints.all_ranges(log).filter(was_skipped));
        self.recheck = Some((sweep, repaired));
        cx.wake = cx.now;
    }
}

impl Scrubber {
    /// A scrubber that goes on from what [`Self::hint`] last gave.
    pub fn new(cx: &Context, hint: u32) -> Self {
        let round = Round::NotBefore(cx.now + cx.tuning.first_scrub_delay());
        let (reached, waiting) = match hint {
            SCRUB_AFTER_RESTART => (0, vec![None]),
            reached => (reached, Vec::new()),
        };
        Self {
            round,
            reached,
            pace: RateLimit::default(),
            nearby: Sweep::default(),
            skipped: Skipped::default(),
            waiting,
            pass: None,
            note_checks: 0,
        }
    }

    /// What to keep in the superblock: the segment at which the background pass is to resume,
    /// unless skipped blocks or an unfinished internal request call for a full scrub.
    pub fn hint(&self) -> u32 {
        let running = self.pass.iter().flat_map(|pass| &pass.tokens);
        let is_requested = running.chain(&self.waiting).any(Option::is_none);
        if is_requested || self.has_skipped_blocks() {
            SCRUB_AFTER_RESTART
        } else {
            self.reached
        }
    }

    /// Requests a full scrub. If `token` is given, that call is answered when the scrub ends.
    pub fn request(&mut self, token: Option<CallToken>) {
        self.waiting.push(token);
    }

    /// Restarts every sweep. The state machine is being rebuilt, so tables that a sweep was going to
    /// check may have been deleted.
    pub fn restart(&mut self, cx: &Context) {
        self.round = Round::NotBefore(cx.now);
        self.nearby = Sweep::default();
        self.skipped.recheck = None;
        if let Some(pass) = &mut self.pass {
            // The new sweep's report will replace the old one's, so carry over the damage already
            // found, and count it as repaired. If rebuilding the state machine does not in fact
            // repair a block, the new sweep will find and count it again.
            let report = pass
                .sweep
                .take()
                .map(|sweep| sweep.report)
                .unwrap_or_default();
            pass.report += ScrubReport {
                repaired: report.damaged,
                ..report
            };
        }
    }

    /// How far the background pass has got, from 0 to 1.
    pub fn progress(&self, checkpoints: &CheckpointSet) -> f64 {
        // For the progress figure, treat all the blocks that are in no segment (the remaining
        // tables and the newest log) as one extra segment.
        let rest = match &self.round {
            Round::Rest(sweep, _) => {
                sweep.blocks_passed() as f64
                    / (sweep.blocks_passed() + sweep.blocks_left()).max(1) as f64
            }
            _ => 0.0,
        };
        let above_floor =
            |segments: u32| f64::from(segments.saturating_sub(checkpoints.floor.segments));
        (above_floor(self.reached) + rest)
            / (above_floor(checkpoints.segments().max(self.reached)) + 1.0)
    }

    /// Whether no requested scrub is reading blocks yet. Either none has been requested, or the
    /// blocks to read have not been listed.
    pub fn is_beginning(&self) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.sweep.is_none())
    }

    /// Whether some blocks have yet to be checked because their hashes were damaged.
    pub fn has_skipped_blocks(&self) -> bool {
        !self.skipped.hash_blocks.is_empty()
    }

    /// Advances the requested scrub, and replies when it is done.
    pub fn poll_requests(
        &mut self,
        cx: &mut Context,
        repairer: &Repairer,
        checkpoints: &CheckpointSet,
        log: &Log,
        superblock_writer: &mut SuperblockWriter,
        budget: &mut Budget,
    ) {
        if self.pass.is_none() && !self.waiting.is_empty() {
            superblock_writer.check_soon();
            self.scrub_notes(cx);
            let tokens = std::mem::take(&mut self.waiting);
            self.pass = Some(ScrubPass {
                tokens,
                sweep: None,
                report: ScrubReport::default(),
                superblock_before: superblock_writer.checked,
            });
        }
        let Some(pass) = &mut self.pass else { return };
        if pass.sweep.is_none() && checkpoints.can_list() {
            pass.sweep = Some(Sweep::over(checkpoints.all_ranges(log)));
        }
        let Some(sweep) = &mut pass.sweep else { return };
        sweep.poll(
            cx,
            repairer,
            checkpoints,
            MAX_SCRUB_JOBS,
            &mut budget.sweeps,
        );
        self.skipped.take_from(sweep);
        if !sweep.is_done() || superblock_writer.is_checking() || self.note_checks > 0 {
            return;
        }
        let mut report = superblock_writer.checked - pass.superblock_before;
        report += pass.report;
        report += sweep.report;
        cx.counters.scrubbed_blocks += report.checked;
        let tokens = pass.tokens.iter().flatten();
        cx.effects
            .extend(tokens.map(|&token| Effect::Reply(token, Ok(Reply::Scrubbed(report)))));
        self.pass = None;
        cx.wake = cx.now;
    }

    /// Advances the background pass, the checks around recent damage, and those of skipped blocks.
    pub fn poll_background(
        &mut self,
        cx: &mut Context,
        repairer: &mut Repairer,
        checkpoints: &CheckpointSet,
        log: &Log,
        budget: &mut Budget,
    ) {
        let recent_damage = std::mem::take(&mut repairer.recent_damage);
        if !checkpoints.can_list() {
            return;
        }
        if self.pass.is_none() {
            self.queue_nearby_blocks(cx, &recent_damage, checkpoints, log);
        }
        self.nearby
            .poll(cx, repairer, checkpoints, 1, &mut budget.sweeps);
        self.skipped.take_from(&mut self.nearby);
        self.skipped.poll(cx, repairer, checkpoints, log, budget);

        let (sweep, began) = match &mut self.round {
            Round::NotBefore(at) if cx.due(*at) => {
                self.round = Round::Segments(
                    Sweep::over(checkpoints.segment_ranges(self.reached)),
                    cx.now,
                );
                self.scrub_notes(cx);
                return self.set_pace(cx, checkpoints, log);
            }
            Round::NotBefore(_) => return,
            Round::Segments(sweep, began) | Round::Rest(sweep, began) => (sweep, *began),
        };
        let before = sweep.report.checked;
        sweep.poll(cx, repairer, checkpoints, 1, &mut self.pace);
        self.skipped.take_from(sweep);
        cx.counters.scrubbed_blocks += sweep.report.checked - before;
        match &self.round {
            Round::Segments(sweep, _) if sweep.is_done() => {
                self.round = Round::Rest(Sweep::over(checkpoints.other_ranges(log)), began);
                self.reached = checkpoints.segments();
            }
            Round::Segments(sweep, _) => self.reached = sweep.segment().unwrap_or(self.reached),
            // Wait before starting the next pass. Normally the rate limit spreads a pass over most
            // of the scrub period, so this wait matters only on a nearly empty replica, which would
            // otherwise scrub continuously.
            Round::Rest(sweep, _) if sweep.is_done() => {
                self.round = Round::NotBefore(began + cx.tuning.min_scrub_interval());
                self.reached = 0;
            }
            _ => {}
        }
    }

    fn scrub_notes(&mut self, cx: &mut Context) {
        self.note_checks += 1;
        let notes = cx.stored_notes.clone();
        let owner = (cx.member, cx.store.ledger());
        cx.run(Lane::Background, "scrub notes", move |store| {
            Finished::NotesScrubbed(notes.scrub(store.disk(), owner))
        });
    }

    /// Counts what a check of the notes has found and mended.
    pub fn on_notes_scrubbed(&mut self, cx: &mut Context, report: ScrubReport) {
        self.note_checks -= 1;
        cx.counters.found_damaged_blocks += report.damaged;
        cx.counters.repaired_blocks += report.repaired;
        if let Some(pass) = &mut self.pass {
            pass.report += report;
        }
    }

    /// Passes the result of a step to whichever sweep started it.
    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        repairer: &mut Repairer,
        checkpoints: &CheckpointSet,
    ) {
        let round = match &mut self.round {
            Round::Segments(sweep, _) | Round::Rest(sweep, _) => Some(sweep),
            Round::NotBefore(_) => None,
        };
        let pass = self.pass.as_mut().and_then(|pass| pass.sweep.as_mut());
        let recheck = self.skipped.recheck.as_mut().map(|(sweep, _)| sweep);
        for sweep in [round, pass, Some(&mut self.nearby), recheck]
            .into_iter()
            .flatten()
        {
            sweep.on_swept(cx, id, swept, repairer, checkpoints);
        }
    }

    /// Sets the background pass's rate so that it finishes within the scrub period.
    fn set_pace(&mut self, cx: &Context, checkpoints: &CheckpointSet, log: &Log) {
        let blocks = (checkpoints.stored_blocks() + log.head().blocks - checkpoints.floor.blocks)
            .max(cx.tuning.stride_blocks);
        self.pace =
            RateLimit::of((blocks * BLOCK_SIZE as u64) as f64 / cx.tuning.scrub_target_seconds());
    }

    /// Queues the blocks around each damaged block for checking. Damage is often local:
    /// neighbouring sectors tend to fail together, and a misdirected write damages both its
    /// intended and its actual place.
    fn queue_nearby_blocks(
        &mut self,
        cx: &Context,
        recent_damage: &[Address],
        checkpoints: &CheckpointSet,
        log: &Log,
    ) {
        let reach = cx.tuning.stride_blocks.div_ceil(2);
        let mut covered = None;
        for &hit in recent_damage {
            let window = hit.at(hit.index() / reach);
            if covered.replace(window) == Some(window)
                || self.nearby.blocks_left() > MAX_NEARBY_SCRUB_BLOCKS
            {
                continue;
            }
            let around = hit.index().saturating_sub(reach)..hit.index().saturating_add(reach + 1);
            let Some(range) = checkpoints.range_around(hit, around.clone(), log) else {
                continue;
            };
            let all = range.indexes();
            let indexes = if let ScanRange::Tail(_) = range {
                all
            } else {
                around.start.max(all.start)..around.end.min(all.end)
            };
            self.nearby.add(indexes, range);
        }
    }
}
