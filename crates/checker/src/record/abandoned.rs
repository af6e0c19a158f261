//! Recognizes what is left of a restore that ended before it was published.

use mendlog_archive::MetadataError;
use mendlog_state::is_cut_from;

use super::excuses::restored_in;
use super::is_in;
use crate::kept::Kept;
use crate::list::{Loss, LossKind};
use crate::read_disk::Found;
use crate::sources::CheckError;

/// Whether a loss is only the entries that an unpublished plan added to the kept log. No client was
/// ever told of those, and the cluster that the plan was to replace may go on without them.
pub(super) fn is_abandoned_plan(loss: &Loss, kept: &Kept) -> Result<bool, CheckError> {
    let own = kept.prefixes().iter().find(|it| is_in(loss, it));
    let Some(own) = own.filter(|it| loss.kind == LossKind::Branch && it.incarnation != 0) else {
        return Ok(false);
    };
    for store in kept.prefixes().chunk_by(|a, b| a.store() == b.store()) {
        match store[0].archive_of(own.incarnation).origin() {
            Err(MetadataError::Absent) => continue,
            Err(MetadataError::Unavailable(outage)) => store[0].allow_damage(outage)?,
            Ok(_) | Err(_) => {}
        }
        return Ok(false);
    }
    let read = |index: u64, hash| {
        let mut copies = own.read_log(index..index + 1)?.into_iter();
        Ok::<_, CheckError>(copies.find_map(|it| match it {
            Found::Intact(block) if block.block().hash() == hash => Some(block),
            Found::Intact(_) | Found::Damaged(..) => None,
        }))
    };
    // No primary has the view of a `Restored` entry, so every block of that view is the plan's.
    let mut view = None;
    let mut hash = loss.id;
    for index in (0..loss.blocks.end).rev() {
        let block = read(index, hash)?;
        let block = block.filter(|it| *view.get_or_insert(it.stamp().view) == it.stamp().view);
        let Some(block) = block else { break };
        hash = block.block().parent();
        if restored_in(&block).is_none_or(|it| it.incarnation != own.incarnation) {
            continue;
        }
        if let Some(last) = index.checked_sub(1)
            && !kept.has(index, hash)?
        {
            // A restore to a position may have cut the last block short.
            let both = read(last, hash)?.zip(kept.block(last)?);
            return Ok(both.is_some_and(|(cut, whole)| is_cut_from(&cut, &whole)));
        }
        return Ok(true);
    }
    Ok(false)
}
