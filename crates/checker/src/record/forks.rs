//! Finds where a committed log that is given up has other entries than the kept one, within one
//! incarnation. A feed's cursor cannot tell two such logs apart, so the ledger must refuse it.
//!
//! Blocks can differ while their entries agree, since a restore seals a batch again if it cuts it
//! short. So this compares entries. Logs that part at a `Restored` entry are no fork: from there on
//! their cursors name different incarnations.

use mendlog_base::{Hash, Position, Timestamp, View};
use mendlog_ledger::{Control, Operation, Restores};
use mendlog_state::operations;
use mendlog_store::LogBlock;

use crate::kept::Kept;
use crate::list::{Loss, LossKind};
use crate::read_disk::{DiskReader, Found};
use crate::sources::{CheckError, SourceDisk};

/// A place where another log leaves the kept one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The first position that the two are not shown to share.
    pub position: Position,
    /// If the other log's entry there cannot be read, the incarnation that archived it.
    unread_in: Option<u64>,
}

impl Fork {
    /// The last position that the two logs share.
    pub fn shared_through(self) -> Position {
        Position(self.position.0.saturating_sub(1))
    }

    /// Whether a ledger with these restores would accept a cursor from the other log.
    pub fn is_accepted_by(self, restores: &Restores) -> bool {
        let logged_in = restores.incarnation_at(self.shared_through());
        let incarnation = self.unread_in.unwrap_or(logged_in);
        restores.check_cursor(incarnation, self.position).is_ok()
    }
}

/// What a feed shows of an entry, apart from what the entries before it determine.
type Entry = (View, Timestamp, Operation);

/// The forks among those of `losses` that are in a store or on one of `disks`.
pub(crate) fn find(
    losses: &[Loss],
    disks: &[SourceDisk],
    kept: &Kept,
) -> Result<Vec<Fork>, CheckError> {
    let mut forks = Vec::new();
    for loss in losses {
        let is_other_log = matches!(loss.kind, LossKind::Branch | LossKind::Unreadable);
        if is_other_log && loss.id != Hash::ZERO && !loss.blocks.is_empty() {
            let mut disks = disks.iter().zip(kept.disks());
            let disk = disks.find(|it| it.0.name == loss.source).map(|it| it.1);
            compare(loss, disk, kept, &mut forks)?;
        }
    }
    Ok(forks)
}

/// Follows each log that the source of `loss` has from its first block, until an entry differs.
fn compare(
    loss: &Loss,
    disk: Option<&DiskReader>,
    kept: &Kept,
    forks: &mut Vec<Fork>,
) -> Result<(), CheckError> {
    let mut unread = loss.blocks.start..kept.head.blocks;
    let mut next_kept = || unread.next().map_or(Ok(None), |it| kept.block(it));
    let Some(first) = next_kept()? else {
        return Ok(());
    };
    let mut ours = Vec::from_iter(entries(&first));
    let mut our_entry = |nth: usize| {
        while ours.len() <= nth
            && let Some(block) = next_kept()?
        {
            ours.extend(entries(&block));
        }
        Ok::<_, CheckError>(ours.get(nth).cloned().filter(|it| !is_restored(it)))
    };
    let fork_at = |nth: usize, unread_in| Fork {
        position: first.stamp().first + nth as u64,
        unread_in,
    };

    let mut open = vec![(loss.blocks.start, first.block().parent(), 0)];
    while let Some((index, parent, agreed)) = open.pop() {
        let mut children = Vec::new();
        for block in blocks_at(loss, disk, kept, index)? {
            if block.block().parent() == parent && !kept.has(index + 1, block.block().hash())? {
                children.push(block);
            }
        }
        if children.is_empty() && loss.incarnation.is_some() && our_entry(agreed)?.is_some() {
            forks.push(fork_at(agreed, loss.incarnation));
        }
        'children: for child in children {
            let mut nth = agreed;
            for theirs in entries(&child) {
                let ours = our_entry(nth)?;
                if ours.as_ref() != Some(&theirs) {
                    let is_fork = ours.is_some() && !is_restored(&theirs);
                    forks.extend(is_fork.then(|| fork_at(nth, None)));
                    continue 'children;
                }
                nth += 1;
            }
            let next = (index + 1, child.block().hash(), nth);
            if next.0 < loss.blocks.end && !open.contains(&next) {
                open.push(next);
            }
        }
    }
    Ok(())
}

/// The intact blocks that the source of `loss` has at `index`.
fn blocks_at(
    loss: &Loss,
    disk: Option<&DiskReader>,
    kept: &Kept,
    index: u64,
) -> Result<Vec<LogBlock>, CheckError> {
    let mut found = Vec::new();
    for prefix in kept.prefixes() {
        if prefix.store() == loss.source && Some(prefix.incarnation) == loss.incarnation {
            found.extend(prefix.read_log(index..index + 1)?);
        }
    }
    if let Some(disk) = disk {
        let read = disk.read_log(index..index + 1, |it| found.push(it));
        read.map_err(CheckError::of_disk(&loss.source))?;
    }
    let intact = found.into_iter().filter_map(|it| match it {
        Found::Intact(block) => Some(block),
        Found::Damaged(..) => None,
    });
    Ok(intact.collect())
}

fn entries(block: &LogBlock) -> impl Iterator<Item = Entry> {
    let stamp = block.stamp();
    operations(block).map(move |it| (stamp.view, stamp.time, it))
}

fn is_restored(entry: &Entry) -> bool {
    matches!(entry.2, Operation::Control(Control::Restored(_)))
}
