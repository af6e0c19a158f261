//! The loss checker: shows that every log block in some disks and stores is either in a *kept log*
//! or on a [`LossList`].
//!
//! `mendlog recover` and `mendlog restore` use it on the log that they have chosen, a replica uses
//! it before it opens a restored ledger, and so does `mendlog archive verify`. It shares no logic
//! with the code that chooses a log, so a source that the choice overlooked still shows up here.
//! Views, commit points and incarnations excuse no block: only its hash does. All calls block.
//!
//! | Module | Contents |
//! |---|---|
//! | `sources` | What a check is given |
//! | `read_disk`, `read_store` | Reading whatever a source holds, with no expected hashes |
//! | `pool` | Taking a block by its hash from whichever source has it |
//! | `kept` | The kept log's hashes, derived from its head |
//! | `disk_losses`, `store_losses` | Comparing one source with those hashes |
//! | `names`, `census` | The clusters and stores that the sources name, and which of them were not read |
//! | `list` | The result, and its token |
//! | `record` | Which losses the log records as deliberate |
//!
//! `docs/design/recovery.md#the-checker` has the argument and the costs.

#![warn(missing_docs)]

mod census;
mod disk_losses;
mod kept;
mod list;
mod names;
mod pool;
mod read_disk;
mod read_store;
mod record;
mod sources;
mod store_losses;

use mendlog_base::View;

pub use census::{Census, EarlierPlan, Facts, NamedCluster, Unknown, UsedDisk};
use kept::Kept;
pub use list::{Entries, Loss, LossKind, LossList, MalformedToken, Token};
pub use names::named_incarnations;
pub use record::Review;
pub use record::excuses::were_given_up;
pub use sources::{CheckError, KeptLog, SourceDisk, Sources};

/// Lists everything in `sources` that is not shown to be in the kept log. It writes nothing.
pub fn check(sources: &Sources, log: &KeptLog) -> Result<LossList, CheckError> {
    list_losses(sources, &Kept::follow(sources, log)?)
}

/// Like [`check`], but also returns those of the losses that were accepted when the kept log's
/// `incarnation` began. `first_view` is that incarnation's lowest view.
pub fn check_with_record(
    sources: &Sources,
    log: &KeptLog,
    incarnation: u64,
    first_view: View,
) -> Result<(LossList, Vec<Loss>), CheckError> {
    let kept = Kept::follow(sources, log)?;
    let list = list_losses(sources, &kept)?;
    let review = Review::of(list.losses.clone(), &kept, incarnation, first_view)?;
    Ok((list, review.recorded))
}

/// Checks a log that a cluster is already using, and tells the losses that it records as deliberate
/// from the others. `first_view` is the lowest view of the log's present `incarnation`.
///
/// That cluster may still be uploading, so its own objects beyond the head are not losses.
pub fn review(
    sources: &Sources,
    log: &KeptLog,
    incarnation: u64,
    first_view: View,
) -> Result<Review, CheckError> {
    let kept = Kept::follow(sources, log)?;
    let losses = find_losses(sources, &kept, Some(incarnation))?;
    Review::of(losses, &kept, incarnation, first_view)
}

fn list_losses(sources: &Sources, kept: &Kept) -> Result<LossList, CheckError> {
    let mut losses = find_losses(sources, kept, None)?;
    losses.extend(kept.holes().iter().cloned().map(Loss::hole));
    Ok(LossList::new(sources.ledger, kept.head, losses))
}

fn find_losses(
    sources: &Sources,
    kept: &Kept,
    growing: Option<u64>,
) -> Result<Vec<Loss>, CheckError> {
    let mut losses: Vec<Loss> = sources.gone.iter().map(|it| Loss::gone(it)).collect();
    for (source, disk) in sources.disks.iter().zip(kept.disks()) {
        losses.extend(disk_losses::find(source, disk, kept)?);
    }
    for prefix in kept.prefixes() {
        let is_growing = growing == Some(prefix.incarnation);
        losses.extend(store_losses::find(
            prefix,
            kept,
            is_growing,
            sources.compares_old_history,
        )?);
    }
    Ok(losses)
}
