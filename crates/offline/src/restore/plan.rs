//! What the new cluster will hold. A plan is made once and then carried out on any number of
//! machines, so that the machines agree even if the sources change meanwhile.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::generation;
use mendlog_base::{Hash, Head, Level, ReplicaId, View};
use mendlog_checker::{KeptLog, Loss};
use mendlog_datadir::{Cluster, Founding};
use mendlog_ledger::{Control, IncarnationFlags, Operation, RecordStore, Restored, StoreRecord};
use mendlog_state::{Checkpoint, Entry, operations};
use mendlog_store::{Batch, Block, LogBlock};

use super::chain::{Chain, Run, Target};
use super::report::{Report, Step};

/// What the operator asks for.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Whether to take over the disks of [`Sources::surveys`], and not to fill new ones. The target,
    /// the name and the size must then be left as they are.
    pub is_in_place: bool,
    /// How much of the log to keep.
    pub target: Target,
    /// The incarnation whose log to keep, if the operator has named one.
    pub from: Option<u64>,
    /// The [`Branch::hash`](super::Branch::hash) of the log to keep, if the operator has named one.
    pub branch: Option<Hash>,
    /// The new cluster's name, or `None` to keep the old cluster's name.
    pub name: Option<String>,
    /// How many replicas the new cluster has, or `None` for as many as the old cluster.
    pub replicas: Option<u8>,
    /// Whether to make only a copy for a drill. If so, nothing is written to the archive, and the
    /// real cluster keeps running.
    pub is_rehearsal: bool,
    /// Whether the new disks get all the history, so that the cluster need not have the same stores.
    pub is_self_contained: bool,
    /// The stores that the operator has chosen for the new cluster. The plan may also read others,
    /// which only a salvaged disk names.
    pub named_stores: Vec<String>,
    /// Whether to leave the entries after the target unread, and so free the IDs of their refusals.
    pub forgets_refusals: bool,
    /// Whether the plan may bring back entries that a later incarnation gave up, although that one has served.
    pub brings_back: bool,
    /// How to make sure of the base checkpoint.
    pub scrutiny: Scrutiny,
    /// See [`mendlog_checker::Sources::compares_old_history`].
    pub compares_old_history: bool,
}

impl Settings {
    /// The cluster that replaces `old`.
    pub(super) fn cluster(&self, old: &Cluster) -> Cluster {
        Cluster {
            name: self.name.clone().unwrap_or(old.name.clone()),
            replicas: self.replicas.unwrap_or(old.replicas),
            geometry: old.geometry,
        }
    }
}

/// How a plan makes sure that a checkpoint's tables can be had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scrutiny {
    /// It downloads them.
    #[default]
    Download,
    /// If they have more than this many blocks, it is enough that one store lists them all. Every block
    /// is still verified as it is copied, and a copy that meets damage takes an earlier checkpoint.
    ListBeyond(u64),
}

/// What the new cluster will hold. Every release reads this layout from the archive.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// The ledger's level after the plan's own entries.
    pub level: Level,
    /// The new cluster.
    pub cluster: Cluster,
    /// The new cluster's identity: the same ledger ID, with an incarnation made from the token and a nonce.
    pub founding: Founding,
    /// The incarnation whose archived history the new one inherits.
    pub parent: u64,
    /// How much of the log the operator asked to keep.
    pub target: Target,
    /// Whether this is only a rehearsal.
    pub is_rehearsal: bool,
    /// Whether the plan was made with an archive. If not, it depends on the surviving disks alone.
    pub has_archive: bool,
    /// The checkpoint that the replicas will load. `None` if they replay the log from its start.
    pub base: Option<Checkpoint>,
    /// The head of the log at the last entry that is kept, just before the `Restored` entry.
    pub kept: Head,
    /// How much of the kept log is in the archive under `parent`.
    pub fork: Head,
    /// How many blocks of the log come at or after a hole, and so cannot be kept.
    pub stranded_blocks: u64,
    /// What the disks show, or `None` if there were none.
    pub salvage: Option<SalvageReport>,
    /// The whole batches after the base checkpoint that are kept.
    pub(super) chain: Chain,
    /// The batches that the plan creates after `chain`. If the target is inside a batch, the first
    /// holds that batch's requests up to the target. The next holds the `Restored` entry, and the
    /// rest record stores and keep refusals.
    pub(super) new_batches: Vec<Batch>,
    /// This is stored beside the plan. Only an earlier release's plan has none.
    #[borsh(skip)]
    pub(super) report: Option<Report>,
    /// What `new_batches` was made from, until the incarnation has been drawn.
    #[borsh(skip)]
    pub(super) opening: Option<Opening>,
    /// The anchors' [last start](super::register::last_start) when the plan was made. It is stored
    /// beside the plan, and is not read back into this field.
    #[borsh(skip)]
    pub(super) follows: Option<(u64, Option<u64>)>,
    /// Those of the report's losses that an earlier plan gave up. A plan that was read back has none.
    #[borsh(skip)]
    pub given_up_earlier: Vec<Loss>,
}

/// What a plan appends to the kept log, apart from the number of its incarnation.
#[derive(Clone, Debug)]
pub(super) struct Opening {
    pub flags: IncarnationFlags,
    /// The level at the end of the kept log.
    pub kept_level: Level,
    /// The first entry. Its incarnation is not filled in.
    pub restored: Restored,
    pub gave_up: Vec<Control>,
    /// Whether the plan opens the ledger itself.
    pub opens: bool,
    pub records: Vec<RecordStore>,
    /// The refused transfers that the target cuts off.
    pub refused: Vec<Entry>,
}

/// The count of [`Report::witnesses`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvageReport {
    pub(super) witnesses: u8,
    pub(super) witnesses_needed: u8,
    /// Whether the chosen log has every acknowledged entry, provided that no witness is an old copy.
    pub is_complete: bool,
    pub(super) stranded_blocks: u64,
}

impl Plan {
    /// If the target is inside a batch, the first of that batch's entries. The plan keeps those up to the
    /// target in a new batch, so its list of losses may have old blocks that held them.
    pub fn first_rewritten(&self) -> Option<mendlog_base::Position> {
        let whole = self.chain.end().position;
        (whole < self.kept.position).then(|| whole + 1)
    }

    /// What the operator must read before confirming the plan.
    pub fn report(&self) -> &Report {
        self.report
            .as_ref()
            .expect("a plan without a report is never handed out")
    }

    /// Whether some text is the plan's token, or the number of the incarnation that it makes.
    pub fn is_named_by(&self, text: &str) -> bool {
        text.parse() == Ok(self.report().token)
            || self.is_numbered() && text.parse() == Ok(self.founding.incarnation)
    }

    /// The incarnation whose log is kept, as [`Settings::from`] names it.
    pub fn kept_incarnation(&self) -> u64 {
        self.report().census.clusters[0].incarnation
    }

    /// Whether this plan keeps the log that `settings` name, if they name one, and as much of it.
    pub fn keeps_named_log(&self, settings: &Settings) -> bool {
        let is_same_log = match (settings.branch, settings.from) {
            (None, None) => return true,
            (None, Some(from)) => {
                // What precedes a hole may be an earlier incarnation's log.
                let kept = self.kept_incarnation();
                kept == from || generation(kept) < generation(from) && self.stranded_blocks > 0
            }
            // A log that was cut short is itself on the list, but only from the cut on.
            (Some(branch), _) => {
                let is_cut = self.target != Target::End || self.stranded_blocks > 0;
                let cut = self.chain.end().blocks;
                let mut losses = self.report().losses.iter();
                [self.kept.hash, self.report().committed.hash].contains(&branch)
                    || is_cut && !losses.any(|it| it.id == branch && it.blocks.start < cut)
            }
        };
        is_same_log && settings.target == self.target
    }

    /// The end of the restored log, with the entries that the plan adds.
    pub fn head(&self) -> Head {
        self.new_batches.last().map_or(self.kept, Batch::head)
    }

    /// How many of the refused transfers that the plan gives up it logs again.
    pub fn kept_refusals(&self) -> usize {
        let added = self
            .new_blocks()
            .filter(|it| it.index() >= self.kept.blocks);
        added
            .flat_map(operations)
            .filter(|it| it.as_transfer().is_some())
            .count()
    }

    /// The stores that the plan records as the new cluster's.
    pub(super) fn recorded_stores(&self) -> Vec<StoreRecord> {
        let logged = self.new_blocks().flat_map(operations);
        let records = logged.filter_map(|it| match it {
            Operation::Control(Control::RecordStore(it)) => it.record,
            _ => None,
        });
        records.collect()
    }

    /// The log blocks that the restore itself creates.
    pub(super) fn new_blocks(&self) -> impl Iterator<Item = &LogBlock> {
        self.new_batches.iter().flat_map(Batch::blocks)
    }

    /// The kept log of the parent incarnation, with one [`Run`] for each archive part. It starts at
    /// block `from` or at the base checkpoint, whichever is later.
    pub(super) fn runs(&self, from: u64) -> Vec<Run> {
        self.chain.runs(from.max(self.chain.start().blocks))
    }

    pub(super) fn step(&self, replica: ReplicaId) -> Option<Step> {
        let mut steps = self.report().steps.iter();
        steps.find(|it| it.replica == replica).copied()
    }

    /// The kept log, as the checker is given it.
    pub(super) fn kept_log(&self) -> KeptLog {
        let rebuilt = self.report().rebuilt.iter();
        let rebuilt = rebuilt.filter_map(|it| Block::verify(it.clone().into()).ok());
        let created = self.new_blocks().map(|it| it.block().clone());
        KeptLog {
            head: self.kept,
            blocks: rebuilt.chain(created).collect(),
            ..KeptLog::default()
        }
    }
}

/// The `Restored` entry that begins a block, if one does.
pub(super) fn restored_entry(block: &LogBlock) -> Option<Restored> {
    match operations(block).next()? {
        Operation::Control(Control::Restored(restored)) => Some(restored),
        _ => None,
    }
}

/// Whether a plan added a block after its `Restored` entry. No primary has an incarnation's first view.
pub(super) fn is_planned(block: &LogBlock) -> bool {
    let view = block.stamp().view;
    Founding::generation_of(view) > Founding::generation_of(View(view.0.saturating_sub(1)))
}
