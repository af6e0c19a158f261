//! Adds applied batches to the receipt tree, in the background.
//!
//! The queue holds each batch and its outcomes in memory, so hashing reads nothing and cannot fail.
//! The replica bounds the queue, by applying nothing while it is long.
//!
//! Several tasks hash consecutive ranges of entries at once. Their results join the tree in order,
//! which takes a few hashes for each task.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mendlog_base::{Head, Level, x86_v3};
use mendlog_ledger::MacKey;
use mendlog_receipt::{CompactRange, Frontier, Subtree, TreeHash};

use super::segment::STORED_LEVEL;
use super::{ReceiptSecret, TreeHead, TreeStart, TreeState};
use crate::applied_batch::AppliedBatch;
use crate::leaf::LeafHasher;
use crate::open_segment::OpenSegment;
use crate::plain_entry::EntrySink;
use crate::work::STEP_BLOCKS;

/// A task starts once this many blocks are queued, or sooner if a tree head is wanted or a segment
/// has ended. Fewer, longer tasks wake a thread less often.
const MIN_TASK_BLOCKS: usize = 128;
/// How many tasks may have begun and not yet joined the tree. One thread hashes about five million
/// entries a second.
const MAX_TASKS: usize = 4;
/// How many of the newest tree heads are kept for the replica to sign.
const UNSIGNED_HEADS: usize = 2;
/// While the log's time stands still, the tree is signed once in this many log blocks, instead of
/// once a second.
const SIGNING_BLOCKS: u64 = 256;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// One item of work for the hasher.
enum Step {
    /// Add a batch, which is part of this segment.
    Batch(Arc<AppliedBatch>, Arc<OpenSegment>),
    /// Produce a [`TreeHead`] to be signed.
    Sign,
    /// The segment with this number has ended.
    EndSegment(u32),
}

impl Step {
    /// Gives `leaves` each entry that this step adds to the tree.
    fn push_entries(&self, leaves: &mut LeafHasher) {
        if let Self::Batch(applied, _) = self {
            x86_v3!(applied.visit(
                #[inline(always)]
                |view| leaves.applied(view),
            ));
        }
    }
}

/// The work that waits to be hashed, and the results that wait to be signed.
pub(crate) struct TreeQueue {
    /// `None` until the tree has begun.
    start: Option<TreeStart>,
    /// The tree's right edge, after the tasks that have joined it.
    frontier: Frontier,
    /// How many tasks have joined the tree.
    joined: u64,
    /// The later tasks, in order.
    begun: VecDeque<BegunTask>,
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

struct BegunTask {
    blocks: usize,
    result: Option<Vec<Piece>>,
}

/// Some steps that have been taken from the queue.
pub(crate) struct Task {
    number: u64,
    start: TreeStart,
    steps: Vec<Step>,
}

/// The result of a [`Task`].
pub(crate) struct Hashed {
    number: u64,
    pieces: Vec<Piece>,
}

/// What is left to do for one or more [`Step`]s once their entries have been hashed.
enum Piece {
    Leaves {
        range: CompactRange,
        /// The nodes within `range` that the segment stores.
        nodes: StoredNodes,
        segment: Arc<OpenSegment>,
        begins_segment: bool,
    },
    Sign,
    EndSegment(u32),
}

/// Subtrees at [`STORED_LEVEL`] or above, with their hashes.
#[derive(Default)]
struct StoredNodes(Vec<(Subtree, TreeHash)>);

impl StoredNodes {
    fn add(&mut self, node: Subtree, hash: &TreeHash) {
        if node.level >= STORED_LEVEL {
            self.0.push((node, *hash));
        }
    }

    /// Puts the nodes in the order in which one leaf at a time would complete them.
    fn sort(&mut self) {
        self.0
            .sort_by_key(|(node, _)| (node.leaves().end, node.level));
    }
}

impl TreeQueue {
    /// An empty queue for a state machine that starts after `segments` segments, with the tree that
    /// its checkpoint has.
    pub fn new(tree: Option<TreeState>, segments: u32) -> Self {
        Self {
            start: tree.as_ref().map(|tree| tree.start),
            frontier: tree.map(|tree| tree.frontier).unwrap_or_default(),
            joined: 0,
            begun: VecDeque::new(),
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

    /// Whether at least `blocks` blocks wait behind the oldest task, and enough that a task is due
    /// or running however long no more are queued.
    pub fn has_backlog(&self, blocks: u64) -> bool {
        let in_later_tasks: usize = self.begun.iter().skip(1).map(|task| task.blocks).sum();
        let waiting = self.blocks + in_later_tasks;
        waiting as u64 >= blocks && waiting >= MIN_TASK_BLOCKS
    }

    /// Queues a batch that has just been applied after `parent`. If the tree has not begun, it
    /// begins with this batch, and its salts are derived from the ledger's `key`.
    pub fn push(
        &mut self,
        parent: Head,
        applied: Arc<AppliedBatch>,
        segment: &Arc<OpenSegment>,
        key: MacKey,
        level: Level,
    ) {
        let start = self.start.get_or_insert_with(|| TreeStart {
            first: parent.position + 1,
            secret: ReceiptSecret(key.receipt_secret()),
            masked_from: None,
            public_from: None,
        });
        if level >= Level::V4 {
            start.masked_from.get_or_insert(parent.position + 1);
        }
        if level >= Level::V7 {
            start.public_from.get_or_insert(parent.position + 1);
        }
        let head = applied.batch().head();
        self.blocks += applied.batch().blocks().len();
        self.steps.push_back(Step::Batch(applied, segment.clone()));
        if is_signing_point(parent, head) {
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

    /// Takes the next steps, if there are enough for a task and too many tasks have not begun.
    pub fn next_task(&mut self) -> Option<Task> {
        let is_due = self.urgent > 0 || self.blocks >= MIN_TASK_BLOCKS;
        let start = self
            .start
            .filter(|_| is_due && self.begun.len() < MAX_TASKS)?;
        let number = self.joined + self.begun.len() as u64;
        let queued = self.blocks;
        let mut steps = Vec::new();
        let blocks_left = self.blocks.checked_sub(STEP_BLOCKS);
        while Some(self.blocks) > blocks_left
            && let Some(step) = self.steps.pop_front()
        {
            match &step {
                Step::Batch(applied, _) => self.blocks -= applied.batch().blocks().len(),
                Step::Sign | Step::EndSegment(_) => self.urgent -= 1,
            }
            steps.push(step);
        }
        self.begun.push_back(BegunTask {
            blocks: queued - self.blocks,
            result: None,
        });
        Some(Task {
            number,
            start,
            steps,
        })
    }

    /// Takes a task's result, and adds to the tree every result that no longer waits for an earlier
    /// one. Returns the tree at the end of each segment that this completes. The key is the
    /// segment's number plus one, which is how many segments the log then had.
    pub fn finish(&mut self, hashed: Hashed) -> BTreeMap<u32, TreeState> {
        self.begun[(hashed.number - self.joined) as usize].result = Some(hashed.pieces);
        let mut ended = BTreeMap::new();
        while let Some(pieces) = self
            .begun
            .pop_front_if(|it| it.result.is_some())
            .and_then(|it| it.result)
        {
            self.joined += 1;
            pieces
                .into_iter()
                .for_each(|piece| self.join(piece, &mut ended));
        }
        self.heads
            .drain(..self.heads.len().saturating_sub(UNSIGNED_HEADS));
        ended
    }

    fn join(&mut self, piece: Piece, ended: &mut BTreeMap<u32, TreeState>) {
        match piece {
            Piece::Leaves {
                range,
                mut nodes,
                segment,
                begins_segment,
            } => {
                if begins_segment {
                    segment.append_tree_nodes(self.frontier.hashes());
                }
                self.frontier
                    .append(range, |node, hash| nodes.add(node, hash));
                nodes.sort();
                let hashes: Vec<_> = nodes.0.iter().map(|&(_, hash)| hash).collect();
                segment.append_tree_nodes(&hashes);
            }
            Piece::Sign => {
                let tree = self.tree();
                self.heads.push(TreeHead {
                    position: tree.last(),
                    frontier: tree.frontier,
                });
            }
            Piece::EndSegment(number) => {
                self.hashed_segments = number + 1;
                ended.insert(number + 1, self.tree());
            }
        }
    }

    fn tree(&self) -> TreeState {
        TreeState {
            start: self.start.expect("the tree has begun"),
            frontier: self.frontier.clone(),
        }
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
    /// Hashes the task's batches.
    pub fn run(self) -> Hashed {
        let mut leaves = LeafHasher::new(self.start.encoder());
        // Consecutive batches are hashed together. They are all in one segment, because a step
        // that ends the segment would come between them.
        let are_batches = |a: &Step, b: &Step| matches!((a, b), (Step::Batch(..), Step::Batch(..)));
        let hash = |steps: &[Step]| match &steps[0] {
            Step::Batch(applied, segment) => {
                let batch = applied.batch();
                steps.iter().for_each(|step| step.push_entries(&mut leaves));
                let first = batch.stamp().first - self.start.first;
                let mut nodes = StoredNodes::default();
                let range = CompactRange::new(first, leaves.take_hashes(), |node, hash| {
                    nodes.add(node, hash)
                });
                // Sorting here makes it quick to sort again while the queue is locked.
                nodes.sort();
                Piece::Leaves {
                    range,
                    nodes,
                    segment: segment.clone(),
                    begins_segment: batch.start() == segment.start.blocks,
                }
            }
            Step::Sign => Piece::Sign,
            &Step::EndSegment(number) => Piece::EndSegment(number),
        };
        Hashed {
            number: self.number,
            pieces: self.steps.chunk_by(are_batches).map(hash).collect(),
        }
    }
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
