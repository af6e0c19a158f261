//! Keeps a restore that never took effect from outranking the log of the cluster that it left running.
//!
//! A restore of 0.5.0 wrote no fence, and uploaded its own entries before it told the old cluster to stop.
//! If it ended in between, those entries look like a later incarnation's log. The checker still lists them.

use mendlog_archive::MetadataError;
use mendlog_base::Head;
use mendlog_datadir::Founding;
use mendlog_state::is_cut_from;

use super::pool::{Claim, Pool};
use super::walk::Walk;
use super::{RestoreError, register};

/// The pool's claims, without those that leave another one's log only for an abandoned plan's entries.
pub(super) fn standing_claims(pool: &Pool, walk: Walk) -> Result<Vec<Claim>, RestoreError> {
    let claims = pool.claims()?;
    let mut standing = Vec::new();
    for claim in &claims {
        if !is_abandoned(pool, walk, claim, &claims)? {
            standing.push(claim.clone());
        }
    }
    Ok(standing)
}

fn is_abandoned(
    pool: &Pool,
    walk: Walk,
    claim: &Claim,
    all: &[Claim],
) -> Result<bool, RestoreError> {
    let founding = pool.founding(claim.incarnation);
    if !claim.is_archived || claim.incarnation == 0 || may_have_taken_effect(pool, founding)? {
        return Ok(false);
    }
    let mut kept = claim.head;
    while let Some(last) = pool.source.last_block(kept.blocks, kept.hash)?
        && last.stamp().view == founding.first_view()
    {
        kept = Head {
            blocks: last.index(),
            hash: last.block().parent(),
            ..kept
        };
    }
    let mut ends = pool.disks.iter().map(|it| it.survey.evidence.last());
    let is_a_disk_longer = ends.any(|it| it.blocks > kept.blocks);
    let last = pool.source.last_block(kept.blocks, kept.hash)?;
    for other in all.iter().filter(|it| it.incarnation < claim.incarnation) {
        let goes_on = is_a_disk_longer || other.head.blocks > kept.blocks;
        if goes_on && walk.compare(other.head, [kept])?.includes(kept) == Some(true) {
            return Ok(true);
        }
        // A restore to a position may have cut the last block short.
        if let Some(cut) = &last
            && let Some(whole) = walk.block_within(other.head, kept.blocks)?
            && cut.last() < whole.last()
            && is_cut_from(cut, &whole)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a source shows that an incarnation was published, has replaced another, or has a disk.
fn may_have_taken_effect(pool: &Pool, founding: Founding) -> Result<bool, RestoreError> {
    let is_fenced =
        (pool.register.latest()).is_some_and(|it| it.incarnation == founding.incarnation);
    if is_fenced || register::has_started(&pool.register, founding.incarnation) {
        return Ok(true);
    }
    for (owner, archive) in pool.archives() {
        let shows_it = match owner == founding {
            true => archive.origin().map(|_| true),
            false => (archive.superseded_by()).map(|it| it == Some(founding.incarnation)),
        };
        match shows_it {
            Ok(true) | Err(MetadataError::Damaged) => return Ok(true),
            Err(MetadataError::Absent) if archive.has_started()? => return Ok(true),
            Ok(false) | Err(MetadataError::Absent) => {}
            Err(other) => return Err(other.into()),
        }
    }
    Ok((pool.disks.iter()).any(|it| it.survey.founding() == Some(founding)))
}
