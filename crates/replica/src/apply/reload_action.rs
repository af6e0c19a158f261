//! Decides when to close the state machine and reload it from another checkpoint.
//!
//! | Problem | Action |
//! |---|---|
//! | The log is so far behind that fetching a checkpoint is quicker than pulling the log | State transfer from a peer's checkpoint |
//! | The same is true of a part of the log that was skipped, or no peer still has that part | The same |
//! | The local checkpoint differs from [the one to keep](super::split) | Fetch that one, and verify all history against it |
//! | A block of a snapshot or index run is lost, and the peers have a newer checkpoint | State transfer from that checkpoint |
//! | A block of an account table is lost, and the state machine works | Rewrite the table from memory |
//! | Any other block of a table is lost | Replay the log from before the table was written |
//!
//! A replay starts at a local checkpoint if possible, and otherwise at the beginning of the log. If
//! the beginning has been pruned, the replay starts at a base checkpoint (one that ends an epoch)
//! from the archive. The prune floor is lowered to that checkpoint if necessary.
//!
//! Replaying writes the same tables again, so recomputing needs no code of its own. A replica still
//! acks while it replays, but answers no reads. To keep reads available, only one replica replays,
//! and the others then copy the table from it.

use std::ops::Range;

use mendlog_base::{Head, Instant, ReplicaId, View};
use mendlog_cluster::gossip::Peers;
use mendlog_datadir::superblock::Gap;
use mendlog_replica_api::config::MAX_WAIT_FOR_OTHER_BUCKET;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Gossip;
use mendlog_replication::log::Log;
use mendlog_replication::repair::Repairer;
use mendlog_state::Checkpoint;
use mendlog_store::{Address, BlockRef, PruneFloor, TableKind, TableName};

use super::{CheckpointSet, lists, segments_in};
use crate::Event;

/// A way to restart the state machine from another checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReloadAction {
    /// Fetch a peer's newer checkpoint. This is state transfer.
    StateTransfer(Checkpoint),
    /// Replace this replica's checkpoint with the different one that its peers keep at the same
    /// position.
    ReplaceDiverged(Checkpoint),
    /// Recompute the state by replaying the log from an earlier checkpoint, or from the beginning
    /// if the value is `None`.
    Recompute(Option<Checkpoint>),
}

impl ReloadAction {
    /// The checkpoint to restart from, or `None` for the empty log.
    pub fn checkpoint(self) -> Option<Checkpoint> {
        match self {
            Self::StateTransfer(checkpoint) | Self::ReplaceDiverged(checkpoint) => Some(checkpoint),
            Self::Recompute(checkpoint) => checkpoint,
        }
    }

    /// The end of the log that the checkpoint covers.
    pub fn head(self) -> Head {
        self.checkpoint()
            .map_or(Head::GENESIS, |checkpoint| checkpoint.head)
    }

    /// The event that reports this action.
    pub(super) fn event(self) -> Event {
        let position = self.head().position;
        match self {
            Self::StateTransfer(_) => Event::StateTransferStarted(position),
            Self::ReplaceDiverged(_) => Event::Diverged(position),
            Self::Recompute(_) => Event::Recomputing(position),
        }
    }

    /// Builds the checkpoint set to restart with. The new set keeps what is still usable from
    /// `old`, and its `gap` lists what must be fetched.
    pub(super) fn applied_to(self, old: &CheckpointSet) -> CheckpointSet {
        let checkpoint = self.checkpoint();
        let until = segments_in(self.checkpoint());
        let tail = old.gap.map(|gap| gap.tail);
        let lacking = |from| {
            Some(Gap {
                lacks_checkpoint_tables: true,
                from,
                until,
                tail: tail.filter(|&end| end > self.head().blocks).unwrap_or(0),
            })
        };
        match self {
            Self::StateTransfer(_) => {
                let previous = if old.has_whole_checkpoint() {
                    old.current
                } else {
                    old.previous
                };
                CheckpointSet::unread(
                    checkpoint,
                    previous,
                    lacking(old.gap.map_or(old.segments(), |gap| gap.from)),
                    old.floor,
                )
            }
            Self::ReplaceDiverged(_) => {
                CheckpointSet::unread(checkpoint, None, lacking(old.floor.segments), old.floor)
            }
            Self::Recompute(_) => {
                let end = old.current.map_or(0, |current| current.head.blocks);
                let gap = old.gap.map(|gap| Gap {
                    lacks_checkpoint_tables: false,
                    from: gap.from.min(until),
                    until: gap.until.min(until),
                    tail: if gap.until > until {
                        gap.tail.max(end)
                    } else {
                        gap.tail
                    },
                });
                let mut gap = gap.unwrap_or(Gap {
                    lacks_checkpoint_tables: false,
                    from: until,
                    until,
                    tail: 0,
                });
                // If the replay starts from a checkpoint other than this replica's two, that
                // checkpoint is in the archive. Its tables must be fetched from there, and so must
                // any pruned log that follows it.
                gap.lacks_checkpoint_tables =
                    checkpoint.is_some() && checkpoint != old.current && checkpoint != old.previous;
                let floor = old.floor.min(PruneFloor {
                    segments: until,
                    blocks: self.head().blocks,
                });
                if floor < old.floor {
                    gap.tail = gap.tail.max(old.floor.blocks);
                }
                let previous = old.previous.filter(|_| checkpoint == old.current);
                let is_open = gap.lacks_checkpoint_tables || gap.from < gap.until || gap.tail > 0;
                CheckpointSet::unread(checkpoint, previous, is_open.then_some(gap), floor)
            }
        }
    }
}

/// Decides when the state machine must be reloaded and from which checkpoint, and remembers what
/// has been tried for each lost table.
#[derive(Default)]
pub(crate) struct ReloadActions {
    /// When a peer last reported that it was replaying the log to recompute a table.
    peer_recomputed_at: Instant,
    /// The last lost block for which this replica started a state transfer to a newer checkpoint,
    /// and the local checkpoint's segment count at the time. Only one state transfer is tried for
    /// each lost block.
    transferred_for: Option<(BlockRef, u32)>,
    /// The account table that was last rewritten, and when.
    rewrote: Option<(TableName, Instant)>,
    /// The archived base checkpoints, oldest first, saved when a table is lost. If the checkpoint
    /// that a replay starts from turns out to be missing from the archive, this list supplies the
    /// previous one. By then there is no readable manifest to look it up in.
    bases: Vec<Checkpoint>,
    /// A lost block whose table has not been recomputed yet, because the replay would need the
    /// archive and the archive is not answering.
    pub awaiting_archive: Option<BlockRef>,
    /// The search that the archiver must make before a replay can begin, if any.
    pub wanted_base: Option<BaseSearch>,
    /// The last such search that has ended, and what it found.
    pub found_base: Option<(BaseSearch, Option<Checkpoint>)>,
}

/// A search of the buckets' epoch markers, by a replica that has no manifest in which to look up a
/// base checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BaseSearch {
    /// The base must cover fewer segments than this.
    pub limit: u32,
    /// The end of a committed log, of which the base's log must be the beginning.
    pub descendant: Head,
}

/// The facts, apart from the block itself, that decide what to do about a lost block of a table.
pub(crate) struct Situation {
    pub primary: ReplicaId,
    pub has_working_state_machine: bool,
    /// Whether some bucket can be read, and holds archived epochs.
    pub has_archived_history: bool,
    /// Whether this replica is already replaying the log to recompute a table.
    pub is_recomputing: bool,
    /// How much of the local log is both committed and flushed. The state machine cannot yet be
    /// reloaded from a checkpoint beyond this point.
    pub held: Head,
}

impl ReloadActions {
    /// Chooses a state transfer for a backup that has fallen behind. It does so if a peer's
    /// checkpoint is so far ahead that fetching it is quicker than pulling the log, or if no peer
    /// can supply the log (`starved`). Otherwise it must save more blocks than are `worth_replaying`.
    ///
    /// `is_ours` says whether a peer's log extends this replica's log. Peers in a later view are
    /// not used, since they may have committed entries that this view does not have.
    pub fn for_lag(
        cx: &Context,
        peers: &Peers,
        view: View,
        log: &Log,
        starved: bool,
        worth_replaying: u64,
        is_ours: impl Fn(ReplicaId, &Gossip) -> bool,
    ) -> Option<ReloadAction> {
        let sources = peers
            .gossip(cx)
            .filter(|&(peer, gossip)| is_ours(peer, gossip));
        let offers = sources
            .filter(|(_, gossip)| gossip.view <= view)
            .filter_map(|(_, gossip)| {
                let offer = gossip.checkpoints[0]?;
                let worth = if starved {
                    0
                } else {
                    break_even(cx, gossip).max(worth_replaying)
                };
                (offer.head.blocks > log.head().blocks.saturating_add(worth)).then_some(offer)
            });
        offers
            .max_by_key(|offer| offer.head.blocks)
            .map(ReloadAction::StateTransfer)
    }

    /// Chooses a state transfer for a replica that has yet to fetch the `skipped` blocks of its log.
    /// It does so if that is quicker, or if it passes blocks that are pruned or lost.
    ///
    /// A peer is used only if a hash shows its committed log to be a prefix of this replica's.
    pub fn for_skipped(
        cx: &Context,
        peers: &Peers,
        log: &Log,
        checkpoints: &CheckpointSet,
        skipped: Range<u64>,
    ) -> Option<ReloadAction> {
        let ended_epochs = checkpoints.segments() / cx.store.geometry().epoch_segments();
        // A check that has blocks left settles only at a lost one.
        let is_last_lost = checkpoints.knows_tail();
        let sources = peers.gossip(cx).filter(|it| log.tail().has(it.1.commit));
        let offers = sources.filter_map(|(_, gossip)| {
            let offer = gossip.checkpoints[0]?;
            let saved = (offer.head.blocks.min(skipped.end)).saturating_sub(skipped.start);
            let is_worthwhile = saved > break_even(cx, gossip)
                || saved > 0 && gossip.pruned_epochs > ended_epochs
                || is_last_lost && offer.head.blocks >= skipped.end;
            (is_worthwhile && segments_in(Some(offer)) > checkpoints.segments()).then_some(offer)
        });
        offers
            .max_by_key(|offer| offer.head.blocks)
            .map(ReloadAction::StateTransfer)
    }

    /// Returns the name of a lost account table that should be rewritten from memory.
    ///
    /// Rewriting avoids a long replay: an account table is usually older than both checkpoints, so
    /// the replay would have to start from the beginning of the log. Each loss gets only one
    /// rewrite, because a second would not help if the accounts in memory are wrong.
    pub fn for_lost_account_table(
        &mut self,
        cx: &Context,
        repairer: &Repairer,
    ) -> Option<TableName> {
        let (name, since) = match repairer.summary().lost_derived? {
            (
                BlockRef {
                    address: Address::Table(name, _),
                    ..
                },
                since,
            ) if name.kind == TableKind::AccountTable => (name, since),
            _ => return None,
        };
        if self
            .rewrote
            .is_some_and(|(last, at)| last == name && at >= since)
        {
            return None;
        }
        self.rewrote = Some((name, cx.now));
        Some(name)
    }

    /// Decides what to do about a block of a table that no replica has: start a state transfer of a
    /// newer checkpoint that does not need the block, or recompute the table.
    pub fn for_loss(
        &mut self,
        cx: &Context,
        peers: &Peers,
        checkpoints: &CheckpointSet,
        repairer: &Repairer,
        Situation {
            primary,
            has_working_state_machine,
            has_archived_history,
            is_recomputing,
            held,
        }: Situation,
    ) -> Option<ReloadAction> {
        self.awaiting_archive = None;
        self.wanted_base = None;
        if peers
            .gossip(cx)
            .any(|(_, gossip)| gossip.alarms.recomputing)
        {
            self.peer_recomputed_at = cx.now;
        }
        let (
            block @ BlockRef {
                address: Address::Table(name, _),
                ..
            },
            since,
        ) = repairer.summary().lost_derived?
        else {
            return None;
        };
        let risk = ReplayRisk {
            archive_may_have_it: !repairer.is_lost_everywhere(&block),
            has_working_state_machine,
            has_waited_enough: !has_working_state_machine
                && has_archived_history
                && cx.now - since >= MAX_WAIT_FOR_OTHER_BUCKET,
        };
        if is_recomputing {
            // A replay is already under way, so recompute this table too instead of starting a
            // state transfer. The other replicas are waiting for the table that the replay will
            // recreate, so none of their checkpoints could supply it.
            return self.recompute(checkpoints, block, name, risk);
        }
        let tried = self
            .transferred_for
            .is_some_and(|(lost, segments)| lost == block && segments < checkpoints.segments());
        // Skip unresponsive peers, which could go on offering newer checkpoints that they never
        // supply.
        let sources = peers
            .gossip(cx)
            .filter(|&(peer, _)| !peers.detector.unresponsive(cx).contains(peer));
        let offers = sources.filter_map(|(_, gossip)| gossip.checkpoints[0]);
        // Prefer a checkpoint within the log that this replica has already committed and flushed
        // (`held`). A later checkpoint cannot be used until the commit point reaches it, and
        // commits may stall until this replica counts in quorums again.
        let newer = offers
            .filter(|&offer| segments_in(Some(offer)) > checkpoints.segments())
            .max_by_key(|offer| (offer.head.blocks <= held.blocks, offer.head.blocks));
        let is_permanent = matches!(
            name.kind,
            TableKind::SegmentIndex | TableKind::Epoch | TableKind::AccountTable
        );
        if let Some(newer) = newer.filter(|_| !is_permanent && !tried) {
            self.transferred_for = Some((block, checkpoints.segments()));
            return Some(ReloadAction::StateTransfer(newer));
        }
        let rewrote = self.rewrote.filter(|&(last, _)| last == name);
        let since = rewrote.map_or(since, |(_, at)| {
            since.max(at + cx.tuning.table_rewrite_timeout())
        });
        // Replicas take turns to recompute, each after a longer delay, with the primary last. The
        // delay also leaves time to copy the table from a peer that has just recomputed it.
        let turn = u32::from(cx.members.turn(primary, cx.me));
        // While a peer is recomputing, wait for its result. But limit the wait if the local state
        // machine is not working anyway, since the cluster may need this replica before the peer
        // finishes.
        let longest = if has_working_state_machine {
            Instant(u64::MAX)
        } else {
            since + cx.tuning.max_wait_for_peer_recompute()
        };
        let at = self.peer_recomputed_at.clamp(since, longest) + cx.tuning.recompute_delay(turn);
        if cx.now < at {
            return None;
        }
        self.recompute(checkpoints, block, name, risk)
    }

    /// Chooses a replay that recreates a lost table. Returns `None` if the replay must wait for the
    /// archive.
    ///
    /// The replay starts at a local checkpoint if possible, and otherwise at the beginning of the
    /// log. If the beginning is pruned, the replay starts at an archived base checkpoint.
    ///
    /// A replay from the archive would stall while a bucket is not answering, and that bucket may
    /// have the lost table anyway. So during an outage the replay is postponed if starting it would
    /// close a working state machine or lower the prune floor. A replica with no working state
    /// machine waits only briefly if the other bucket has the history.
    fn recompute(
        &mut self,
        checkpoints: &CheckpointSet,
        block: BlockRef,
        name: TableName,
        risk: ReplayRisk,
    ) -> Option<ReloadAction> {
        if let Some(later) = checkpoints.archived_epochs().get(self.bases.len()..) {
            self.bases.extend(later.iter().map(|epoch| epoch.base));
        }
        let own = own_before(checkpoints, name);
        if own.is_some() || checkpoints.floor == PruneFloor::default() {
            return Some(ReloadAction::Recompute(own));
        }
        // Choose an archived checkpoint from before the table was written, so that the replay
        // writes the table again. An account table's name does not say when it was written, so for
        // an account table the choice is the newest base before this replica's own checkpoints. The
        // replay makes that base this replica's checkpoint, so a further attempt goes back another
        // epoch.
        let made_at = if name.kind == TableKind::AccountTable {
            u32::MAX
        } else {
            name.end
        };
        let limit = made_at.min(segments_in(checkpoints.previous.or(checkpoints.current)));
        let base = self
            .bases
            .iter()
            .copied()
            .rfind(|&base| segments_in(Some(base)) < limit);
        let is_costly =
            risk.has_working_state_machine || segments_in(base) < checkpoints.floor.segments;
        let must_wait = risk.archive_may_have_it && is_costly && !risk.has_waited_enough;
        self.awaiting_archive = must_wait.then_some(block);
        if must_wait {
            return None;
        }
        // With every manifest lost, ask the buckets. A replay from the beginning would need room
        // for the whole log.
        let oldest = checkpoints.previous.or(checkpoints.current);
        let Some(oldest) = oldest.filter(|_| self.bases.is_empty()) else {
            return Some(ReloadAction::Recompute(base));
        };
        let descendant = oldest.head;
        let search = BaseSearch { limit, descendant };
        let found = self.found_base.filter(|it| it.0 == search);
        self.wanted_base = found.is_none().then_some(search);
        found.map(|(_, base)| ReloadAction::Recompute(base))
    }
}

/// How many log blocks a peer's newest checkpoint must save to be worth fetching.
fn break_even(cx: &Context, gossip: &Gossip) -> u64 {
    // Estimate the blocks that a state transfer would fetch: those needed to load the checkpoint,
    // plus the manifest, which grows with the number of epochs. The manifest's last leaf block is
    // not counted, so a small manifest adds nothing.
    let leaves = gossip.checkpoints[0].map_or(0, |offer| offer.manifest.leaves);
    let cost = (gossip.load_blocks).saturating_add(u64::from(leaves.saturating_sub(1)));
    cx.tuning.window_blocks.max(cost.saturating_mul(2))
}

/// The facts that decide whether a replay from the archive may begin now.
#[derive(Clone, Copy)]
struct ReplayRisk {
    archive_may_have_it: bool,
    has_working_state_machine: bool,
    /// Whether this replica serves nothing, and could replay from a bucket that answers.
    has_waited_enough: bool,
}

/// The newest usable local checkpoint that does not include the table `name`, so that a replay from
/// it would write the table again. If the manifests are unreadable, only the previous checkpoint is
/// considered.
fn own_before(checkpoints: &CheckpointSet, name: TableName) -> Option<Checkpoint> {
    let Some(manifests) = &checkpoints.manifests else {
        let is_history = matches!(name.kind, TableKind::SegmentIndex | TableKind::Epoch);
        return checkpoints
            .previous
            .filter(|&previous| !is_history || segments_in(Some(previous)) < name.end);
    };
    let current = manifests
        .current
        .as_ref()
        .filter(|_| checkpoints.has_whole_checkpoint());
    // A run that has left the ID window is in no manifest's list, but is older than the manifest.
    let is_old_run = checkpoints.is_among_old_runs(name);
    current
        .into_iter()
        .chain(&manifests.previous)
        .filter(|manifest| !is_old_run || segments_in(Some(manifest.checkpoint)) < name.end)
        .find(|manifest| !lists(manifest, name))
        .map(|it| it.checkpoint)
}
