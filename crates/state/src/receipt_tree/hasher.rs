//! Adds applied batches to the receipt tree, in the background.
//!
//! The queue holds each batch and its outcomes in memory, so hashing reads nothing and cannot fail.
//! The replica bounds the queue, by applying nothing while it is long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mendlog_base::memory::Burst;
use mendlog_base::{Head, Level};
use mendlog_ledger::MacKey;
use mendlog_receipt::{Frontier, TreeHash};
use mendlog_store::Batch;

use super::segment::STORED_LEVEL;
use super::{ReceiptSecret, TreeHead, TreeStart, TreeState};
use crate::Entry;
use crate::leaf::LeafHasher;
use crate::open_segment::OpenSegment;
use crate::outcome::OutcomeRecord;
use crate::payload::payloads;
use crate::work::STEP_BLOCKS;

/// A task starts once this many blocks are queued, or sooner if a tree head is wanted or a segment
/// has ended. Fewer, longer tasks wake a thread less often.
const MIN_TASK_BLOCKS: usize = 128;
/// How many of the newest tree heads are kept for the replica to sign.
const UNSIGNED_HEADS: usize = 2;
/// While the log's time stands still, the tree is signed once in this many log blocks, instead of
/// once a second.
const SIGNING_BLOCKS: u64 = 256;
const CACHE_LINE_SIZE: usize = 64;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// One item of work for the hasher.
enum Step {
    /// Add a batch, which is part of this segment.
    Batch(Batch, Vec<OutcomeRecord>, Arc<OpenSegment>),
    /// Produce a [`TreeHead`] to be signed.
    Sign,
    /// The segment with this number has ended.
    EndSegment(u32),
}

impl Step {
    /// Gives `leaves` each entry that this step adds to the tree.
    fn push_entries(&self, leaves: &mut LeafHasher) {
        let Self::Batch(batch, records, _) = self else {
            return;
        };
        let mut records = records.iter();
        for block in batch.blocks() {
            // Another core read the block last, and some time ago.
            let lines = block.block().bytes().iter().step_by(CACHE_LINE_SIZE);
            Burst::of(|burst| lines.for_each(|byte| burst.add(byte)));
            for (payload, record) in payloads(block).zip(&mut records) {
                leaves.push(&Entry::new(&payload, record.outcome()));
            }
        }
    }
}

/// The work that waits to be hashed, and the results that wait to be signed.
pub(crate) struct TreeQueue {
    /// `None` until the tree has begun.
    start: Option<TreeStart>,
    /// The tree's right edge. A running task takes it, so that only one task runs at a time.
    frontier: Option<Frontier>,
    steps: VecDeque<Step>,
    /// How many blocks the batches in `steps` have.
    blocks: usize,
    /// How many of `steps` are not batches. While there is such a step, a task is due however few
    /// blocks are queued.
    urgent: usize,
    /// How many segments are complete, in that all their nodes are known.
    hashed_segments: u32,
    heads: Vec<TreeHead>,
}

/// Some steps that have been taken from the queue, and the tree that they extend.
pub(crate) struct Task {
    tree: TreeState,
    steps: Vec<Step>,
}

/// The result of a [`Task`].
pub(crate) struct Hashed {
    frontier: Frontier,
    heads: Vec<TreeHead>,
    /// The tree at the end of each segment that ended during the task. The key is the segment's
    /// number plus one, which is how many segments the log then had.
    pub ended: BTreeMap<u32, TreeState>,
}

impl TreeQueue {
    /// An empty queue for a state machine that starts after `segments` segments, with the tree that
    /// its checkpoint has.
    pub fn new(tree: Option<TreeState>, segments: u32) -> Self {
        Self {
            start: tree.as_ref().map(|tree| tree.start),
            frontier: Some(tree.map(|tree| tree.frontier).unwrap_or_default()),
            steps: VecDeque::new(),
            blocks: 0,
            urgent: 0,
            hashed_segments: segments,
            heads: Vec::new(),
        }
    }

    /// Where the tree begins, or `None` if it has not begun.
    pub fn start(&self) -> Option<TreeStart> {
        self.start
    }

    /// Whether segment `number` has all its nodes, so that its table can be written.
    pub fn has_hashed(&self, number: u32) -> bool {
        number < self.hashed_segments
    }

    /// Whether at least `blocks` blocks wait, and enough that a task is due however long no more
    /// are queued.
    pub fn has_backlog(&self, blocks: u64) -> bool {
        self.blocks as u64 >= blocks && self.blocks >= MIN_TASK_BLOCKS
    }

    /// Queues a batch that has just been applied after `parent`. If the tree has not begun, it
    /// begins with this batch, and its salts are derived from the ledger's `key`.
    pub fn push(
        &mut self,
        parent: Head,
        batch: &Batch,
        records: Vec<OutcomeRecord>,
        segment: &Arc<OpenSegment>,
        key: MacKey,
        level: Level,
    ) {
        let start = self.start.get_or_insert_with(|| TreeStart {
            first: parent.position + 1,
            secret: ReceiptSecret(key.receipt_secret()),
            masked_from: None,
        });
        if level >= Level::FINALITY {
            start.masked_from.get_or_insert(parent.position + 1);
        }
        self.blocks += batch.blocks().len();
        self.steps
            .push_back(Step::Batch(batch.clone(), records, segment.clone()));
        if is_signing_point(parent, batch.head()) {
            self.request_head();
        }
    }

    /// Asks for a [`TreeHead`] that covers every batch that has been queued.
    pub fn request_head(&mut self) {
        if self.start.is_some() {
            self.urgent += 1;
            self.steps.push_back(Step::Sign);
        }
    }

    /// Records that the last queued batch ended segment `number`.
    pub fn end_segment(&mut self, number: u32) {
        if self.start.is_some() {
            self.urgent += 1;
            self.steps.push_back(Step::EndSegment(number));
        } else {
            self.hashed_segments = number + 1;
        }
    }

    /// Takes the next steps, if there are enough for a task and no task is running.
    pub fn next_task(&mut self) -> Option<Task> {
        let is_due = self.urgent > 0 || self.blocks >= MIN_TASK_BLOCKS;
        let tree = TreeState {
            start: self.start.filter(|_| is_due)?,
            frontier: self.frontier.take()?,
        };
        let mut steps = Vec::new();
        let blocks_left = self.blocks.checked_sub(STEP_BLOCKS);
        while Some(self.blocks) > blocks_left
            && let Some(step) = self.steps.pop_front()
        {
            match &step {
                Step::Batch(batch, ..) => self.blocks -= batch.blocks().len(),
                Step::Sign | Step::EndSegment(_) => self.urgent -= 1,
            }
            steps.push(step);
        }
        Some(Task { tree, steps })
    }

    /// Stores the result of the running task, which lets the next task start.
    pub fn finish(&mut self, hashed: Hashed) {
        self.frontier = Some(hashed.frontier);
        if let Some(&segments) = hashed.ended.keys().next_back() {
            self.hashed_segments = segments;
        }
        self.heads.extend(hashed.heads);
        self.heads
            .drain(..self.heads.len().saturating_sub(UNSIGNED_HEADS));
    }

    /// Takes the newest tree heads that have not been taken yet, oldest first.
    pub fn take_heads(&mut self) -> Vec<TreeHead> {
        std::mem::take(&mut self.heads)
    }
}

/// Whether every replica signs the tree after the batch that extends the log from `parent` to
/// `head`. The choice depends only on the log, so replicas sign the same sizes with no coordination.
///
/// The first batch of each second is chosen. The log's time stands still if it is ahead of the
/// cluster's clock, and a batch is then chosen if it takes the log's length to or past a multiple
/// of [`SIGNING_BLOCKS`].
fn is_signing_point(parent: Head, head: Head) -> bool {
    if head.time == parent.time {
        return head.blocks / SIGNING_BLOCKS != parent.blocks / SIGNING_BLOCKS;
    }
    head.time.0 / NANOS_PER_SECOND != parent.time.0 / NANOS_PER_SECOND
}

impl Task {
    /// Hashes the task's batches, and appends the nodes that are to be stored to their segments.
    pub fn run(mut self) -> Hashed {
        let mut leaves = LeafHasher::new(self.tree.start.encoder());
        let mut heads = Vec::new();
        let mut ended = BTreeMap::new();
        // Consecutive batches are hashed together. They are all in one segment, because a step
        // that ends the segment would come between them.
        let are_batches = |a: &Step, b: &Step| matches!((a, b), (Step::Batch(..), Step::Batch(..)));
        for steps in self.steps.chunk_by(are_batches) {
            match &steps[0] {
                Step::Batch(batch, _, segment) => {
                    let frontier = &mut self.tree.frontier;
                    let mut nodes = Vec::new();
                    if batch.start() == segment.start.blocks {
                        nodes.extend_from_slice(frontier.hashes());
                    }
                    steps.iter().for_each(|step| step.push_entries(&mut leaves));
                    nodes.extend(add_leaves(frontier, leaves.take_hashes()));
                    segment.append_tree_nodes(&nodes);
                }
                Step::Sign => heads.push(TreeHead {
                    position: self.tree.last(),
                    frontier: self.tree.frontier.clone(),
                }),
                Step::EndSegment(number) => {
                    ended.insert(number + 1, self.tree.clone());
                }
            }
        }
        Hashed {
            frontier: self.tree.frontier,
            heads,
            ended,
        }
    }
}

/// Adds `leaves` to `frontier`. Returns the hash of each subtree at [`STORED_LEVEL`] or above that
/// they complete, in the order in which one leaf at a time would complete them.
fn add_leaves(frontier: &mut Frontier, leaves: Vec<TreeHash>) -> impl Iterator<Item = TreeHash> {
    let mut nodes = Vec::new();
    frontier.extend(leaves, |node, hash| {
        if node.level >= STORED_LEVEL {
            nodes.push((node, *hash));
        }
    });
    nodes.sort_by_key(|(node, _)| (node.leaves().end, node.level));
    nodes.into_iter().map(|(_, hash)| hash)
}

#[cfg(test)]
mod tests {
    use mendlog_base::Timestamp;

    use super::*;

    #[test]
    fn the_tree_is_signed_once_a_second_or_by_blocks_while_time_stands_still() {
        let points = |nanos_per_block: u64| {
            let head = |blocks| Head {
                blocks,
                time: Timestamp(blocks * nanos_per_block),
                ..Head::GENESIS
            };
            let is_chosen = |&blocks: &u64| is_signing_point(head(blocks - 1), head(blocks));
            (1..=1000).filter(is_chosen).collect::<Vec<_>>()
        };
        assert_eq!(points(3_000_000), [334, 667, 1000]);
        assert_eq!(points(0), [256, 512, 768]);
    }
}
