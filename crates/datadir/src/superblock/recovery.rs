//! Works out a replica's state from its disk, at startup and in the offline tools (rules 2 and 14).
//! This is ordinary crash recovery, and involves no peer. It is neither VSR's recovery protocol,
//! which is in `mendlog_vsr`, nor the operator's `mendlog recover`, which is in
//! `mendlog_offline::recovery`.
//!
//! Recovery reads the superblock, and then the log beyond the superblock's head. It writes only to
//! make what it finds durable. A read that fails is never mistaken for a blank block or an absent
//! file. If the outcome could depend on a failed read, [`Recovered::obstacle`] is set, and the
//! replica waits (see `replica/unreadable.rs`).
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::io;
use std::sync::Arc;

use mendlog_base::Head;
use mendlog_state::Epoch;
use mendlog_store::superblock::{self, Doubt, Reading};
use mendlog_store::{Address, Block, Disk, LedgerId, Store};
use mendlog_vsr::Quorums;

use super::log_end::{UnrecordedTail, UsedBlocks, is_installed, log_files};
use super::misplaced::holds_next_batch;
use super::owner::{first_error, has_few_slots, has_log, read_own_superblock};
use super::pruned::{AbsentHistory, account_for_pruning};
use super::side_record::recorded_commit;
use super::{
    Critical, LogOrigin, OpenError, Remnants, State, Superblock, checkpoints_on_disk,
    expect_offered,
};
use crate::Cluster;
use crate::limits::{FLUSH_ATTEMPTS, UNRECORDED_BLOCKS};
use crate::walk::last_block;

/// The settings by which a replica judges its disk at a start.
pub struct Startup<'a> {
    /// The cluster that the disk must belong to.
    pub cluster: &'a Cluster,
    /// The replica that the disk must belong to.
    pub me: mendlog_base::ReplicaId,
    /// The highest level that the process offers.
    pub offered: mendlog_base::Level,
    /// The most uncommitted blocks that a primary has in flight.
    pub window_blocks: u64,
}

/// The most times that the disk is read at startup. If the newest superblock may have been lost,
/// the disk is reread until two passes in a row give the same state.
const PASSES: u32 = 6;

/// What a starting replica has found on its disk.
pub struct Recovered {
    /// Whether the disk has a superblock at all.
    pub has_superblock: bool,
    /// The state to start from.
    pub state: State,
    /// What the superblock's slots held.
    pub reading: Reading,
    /// How far the log's files are in use.
    pub used: UsedBlocks,
    /// Which ledger and founding the log's blocks belong to. It is filled in only for a disk that
    /// has no superblock.
    pub logged: LogOrigin,
    /// The logs that an empty replica of three or five can still report.
    pub remnants: Remnants,
    /// The error from a failed read that could change the outcome. Had the read succeeded, it might
    /// have given a newer `state`, or shown that the disk belongs to another replica. The replica
    /// waits while this is set.
    pub obstacle: Option<String>,
    /// The history that `state` treats as pruned only because its files are missing.
    pub absent: Option<AbsentHistory>,
}

impl Recovered {
    /// A placeholder for a disk that cannot be read yet. The replica never writes or promises
    /// anything on the basis of this placeholder.
    pub fn unknown() -> Self {
        let mut state = State::default();
        state.critical.hard_state.lost_state = true;
        let reading = Reading::default();
        Self {
            has_superblock: false,
            state,
            reading,
            used: UsedBlocks::default(),
            logged: LogOrigin::default(),
            remnants: Remnants::default(),
            obstacle: None,
            absent: None,
        }
    }

    /// Treats missing history as damage instead of as pruned, unless `is_expired` says that this
    /// replica would have pruned the history by now, or the remaining files leave no doubt that it
    /// was pruned. Otherwise the loss of two files would make the replica delete all the history
    /// before them, however long the operator has asked to keep it.
    pub fn doubt_pruning(&mut self, is_expired: impl Fn(&Epoch) -> bool) {
        let doubted = self
            .absent
            .take_if(|it| it.if_lost.is_some() && !is_expired(&it.epoch));
        if let Some(recorded) = doubted.and_then(|it| it.if_lost) {
            self.state.critical = Critical {
                hard_state: self.state.critical.hard_state,
                ..recorded
            };
        }
    }

    /// Whether the replica has lost its state, with no bound on what it may have acknowledged. This
    /// is false for a replica that has lost only the exact end of its log, and knows an upper bound
    /// for it.
    pub fn is_empty(&self) -> bool {
        self.state.critical.hard_state.lost_state
            && self.state.critical.hard_state.max_acked_blocks.is_none()
    }
}

/// Reads a replica's own disk at startup, and flushes anything that a killed process may have left
/// unflushed.
///
/// [`OpenError::Io`] means that a file cannot be opened or listed, and the caller should try again.
/// Any other error is final.
pub fn recover(disk: &Arc<dyn Disk>, config: &Startup) -> Result<Recovered, OpenError> {
    super::expect_not_superseded(&disk.list()?)?;
    let mut found = recover_once(disk, config)?;
    // If the newest superblock may have been lost, read the disk again until two passes agree. A
    // read can return wrong bytes without failing, and the result will soon overwrite the
    // superblock.
    for _ in 1..PASSES {
        let reading = &found.reading;
        let is_sure = reading.doubt == Doubt::None
            && reading.silent_slot().is_none()
            && !reading.may_have_lost_a_critical_version();
        if is_sure || found.obstacle.is_some() {
            break;
        }
        let earlier = std::mem::replace(&mut found, recover_once(disk, config)?);
        if (earlier.state, earlier.logged) == (found.state, found.logged.clone()) {
            break;
        }
    }
    let quorums = Quorums::of(config.cluster.replicas);
    if found.is_empty() && quorums.cold_start() > quorums.majority() {
        let leftovers = config.window_blocks + UNRECORDED_BLOCKS;
        let (remnants, failure) = Remnants::read(disk, config.cluster.geometry, leftovers)?;
        found.remnants = remnants;
        found.obstacle = found.obstacle.or(failure);
    }
    Ok(found)
}

/// Reads the disk once, and works out the replica's state from it.
fn recover_once(disk: &Arc<dyn Disk>, config: &Startup) -> Result<Recovered, OpenError> {
    let cluster = &config.cluster;
    let me = config.me;
    let decode = |reading: &Reading| {
        let superblock = Superblock::decode(reading)?.0.expect_owner(cluster, me)?;
        expect_offered(superblock.state.critical.levels.required, config.offered)?;
        superblock.expect_served()?;
        Ok(superblock)
    };
    let reading = read_own_superblock(&**disk, Some((cluster, me)))?;
    let decoded = decode(&reading);
    let is_foreign = !matches!(decoded, Ok(_) | Err(OpenError::NoSuperblock));
    // Misdirected writes can fill a few slots, so those alone do not show whose directory this is,
    // even if they name this replica.
    let is_contested = is_foreign || reading.has_strays || has_few_slots(&reading);
    let unclear_owner = first_error(&reading)
        .filter(|_| reading.could_be_outvoted && is_contested)
        .map(|cause| format!("it is not clear whose directory this is, as {cause}"));
    if let Some(cause) = unclear_owner.clone().filter(|_| is_foreign) {
        return Err(io::Error::other(cause).into());
    }
    match decoded {
        // Ignore a superblock that names no founding if the disk also has a log. A replica writes
        // no log until its superblock names a founding, so this superblock must have been copied in
        // from another disk.
        Ok(superblock)
            if superblock.state.critical.membership.founding().is_none() && has_log(&**disk)? =>
        {
            Ok(recover_without_superblock(disk, cluster, reading)?)
        }
        Ok(superblock) => {
            let store = Store::new(
                disk.clone(),
                superblock.state.critical.membership.ledger(),
                cluster.geometry,
                0,
            );
            store.finish_repairs()?;
            let attempt = || resolve_durably(superblock.state, reading.clone(), &store);
            let found = (1..FLUSH_ATTEMPTS)
                .find_map(|_| attempt().ok())
                .map_or_else(attempt, Ok)?;
            Ok(Recovered {
                obstacle: unclear_owner.or(found.obstacle),
                ..found
            })
        }
        Err(OpenError::NoSuperblock) => Ok(recover_without_superblock(disk, cluster, reading)?),
        Err(error) => Err(error),
    }
}

/// The state of a disk with no superblock, which counts as empty. If the disk has a log, the log's
/// blocks decide which ledger the replica may join.
fn recover_without_superblock(
    disk: &Arc<dyn Disk>,
    cluster: &Cluster,
    reading: Reading,
) -> io::Result<Recovered> {
    let (logged, log_error) = LogOrigin::read(&**disk, cluster.geometry)?;
    let obstacle = first_error(&reading).or(log_error);
    let used = UsedBlocks::find(
        &Store::new(disk.clone(), LedgerId::NONE, cluster.geometry, 0),
        0,
    )?;
    Ok(Recovered {
        reading,
        used,
        logged,
        obstacle,
        ..Recovered::unknown()
    })
}

/// Works out the replica's state, allowing for a newer superblock that may have been lost (rule
/// 14). The result depends on what the lost superblock could have recorded, and on what the log
/// holds beyond the surviving superblock's head:
///
/// | The lost superblock could have recorded | The log beyond the head | So the replica |
/// |---|---|---|
/// | Nothing that the replica acted on | (any) | Takes any whole batches that follow the head |
/// | A longer log | Ends in an end mark | Takes the head from the log |
/// | A longer log | Has bad or blank blocks before an end mark | May have acked those blocks, so reports their end as an upper bound |
/// | A longer log | Has no end mark | Counts as empty, since any amount may be gone |
/// | Anything | (any) | Counts as empty, since it may have promised anything |
///
/// A replica that counts as empty keeps its blocks, and serves them to any peer that asks for them
/// by hash.
pub fn resolve(state: State, reading: Reading, store: &Store) -> io::Result<Recovered> {
    Ok(resolve_with_last_write(state, reading, store)?.0)
}

/// Like [`resolve`], and also returns the blocks that it took from the last write to the log.
fn resolve_with_last_write(
    mut state: State,
    reading: Reading,
    store: &Store,
) -> io::Result<(Recovered, Vec<Block>)> {
    let absent = account_for_pruning(store, &mut state)?;
    let hard_state = state.critical.hard_state;
    // A newer superblock may have been lost. The replica can have acked blocks beyond this
    // superblock's head only if this superblock shows its current view as installed. Installing a
    // view is a critical change, which is also written to the spare file, and a replica acks only
    // in the view that it has installed.
    let may_have_acked_more = may_have_lost_a_version(&reading, store, state.head)
        && is_installed(hard_state)
        && !hard_state.lost_state;

    let was_marked = Superblock::was_end_marked(&reading);
    let tail = UnrecordedTail::scan(
        store,
        state.head,
        hard_state,
        may_have_acked_more,
        was_marked,
    )?;
    if tail.head.blocks - state.head.blocks > UNRECORDED_BLOCKS {
        state.commit = checkpoint_within(store, state.head, tail.head)?.unwrap_or(state.commit);
    }
    let (commit, unread_record) = recorded_commit(store, &reading, state, tail.head)?;
    state.commit = commit;
    state.head = tail.head;
    state.critical.hard_state.log_view = tail.log_view;
    state.critical.hard_state.view = hard_state.view.max(tail.log_view);

    // With the spare pair destroyed, any sign of a newer superblock may mean a forgotten promise.
    let knows_later_view = tail.used.marked_view > state.critical.hard_state.view;
    let may_have_promised =
        reading.may_have_lost_a_critical_version() || !reading.has_spare && knows_later_view;

    let mut obstacle = None;
    if reading.doubt == Doubt::Anything || may_have_promised {
        state.critical.hard_state.lost_state = true;
        state.critical.hard_state.max_acked_blocks = None;
        obstacle = first_error(&reading);
    } else if may_have_acked_more && tail.ceiling() != Some(tail.head.blocks) {
        state.critical.hard_state.lost_state = true;
        state.critical.hard_state.max_acked_blocks = tail.ceiling();
        let unreadable = tail
            .last_unreadable
            .filter(|&index| index >= tail.head.blocks);
        let log_error = unreadable.map(|index| format!("cannot read {}", Address::Log(index)));
        obstacle = first_error(&reading).or(log_error);
    }
    // A replica that has lost its state already says that its report may be too low.
    if !state.critical.hard_state.lost_state {
        obstacle = unread_record;
    }
    let mut last_write = Vec::from(tail.last_write);
    last_write.retain(|it| it.address().index() < state.head.blocks);
    let found = Recovered {
        has_superblock: true,
        state,
        reading,
        used: tail.used,
        logged: LogOrigin::default(),
        remnants: Remnants::default(),
        obstacle,
        absent,
    };
    Ok((found, last_write))
}

/// Whether a superblock that is newer than the one that was read may have been written.
///
/// One slot with an older version is not proof that none was, since the slot may have missed the
/// write. It is enough only after an unmarked superblock, whose successor would be in the spare
/// file as well.
fn may_have_lost_a_version(reading: &Reading, store: &Store, head: Head) -> bool {
    let silent = reading.silent_slot();
    reading.doubt != Doubt::None
        || Superblock::was_end_marked(reading)
            && silent.is_some_and(|slot| !holds_next_batch(store, slot, head))
}

/// The head of the newest checkpoint on the disk that lies in the log between `recorded` and
/// `head`.
///
/// A checkpoint covers only committed entries, so its head can serve as the commit point. The
/// commit point in an old superblock could be much further back. If this replica became a
/// candidate, it would then have to hold all of the log after that point in memory.
fn checkpoint_within(store: &Store, recorded: Head, head: Head) -> io::Result<Option<Head>> {
    let files = store.disk().list()?;
    let mut heads = checkpoints_on_disk(store, &files).map(|checkpoint| checkpoint.head);
    let is_within = |it: &Head| (recorded.blocks..=head.blocks).contains(&it.blocks);
    Ok(heads.find(|it| is_within(it) && store.read(last_block(*it)).is_ok()))
}

/// Calls [`resolve`], flushes the superblock and the log beyond the superblock's head, and writes
/// again the batches that the last write to the log may have added.
///
/// Otherwise the replica could rely on blocks that are not durable, and a power cut could
/// destroy those blocks together with the next superblock. A failed flush may have dropped the
/// blocks, so after an error the caller must read the disk again.
fn resolve_durably(recorded: State, reading: Reading, store: &Store) -> io::Result<Recovered> {
    let (found, last_write) = resolve_with_last_write(recorded, reading, store)?;
    // End marks that follow the recorded head were flushed before the superblock was written.
    let is_recorded = found.used.debris_end == recorded.head.blocks;
    let end = if is_recorded { 0 } else { found.used.end };
    let files = log_files(store, recorded.head.blocks..end)?;
    store.flush_log(files.into_iter().map(|blocks| blocks.start))?;
    superblock::flush(store.disk())?;
    // If a flush has failed, even in another process, these may exist only in a cache.
    store.repair(&last_write, true)?;
    Ok(found)
}
