//! Gives the ledger back the version 7 IDs that it forgot before their own dates.
//!
//! Below level 4 nothing checked the date in an ID. One that was used far ahead of that date and then left the
//! ID window looks like a new one. Only the archive has it, so the commands that bring a ledger to level 6
//! read that history, and log each such transfer again with its first time as its date. That is too old to
//! run, but it takes the ID, and leads a repeat to the first outcome.

use mendlog_client::{Client, Entry, Outcome, Result, Transfer, new_transfer_id};

/// How many transfers are logged together. The answer to each needs a search of the archive.
const TRANSFERS_PER_REQUEST: usize = 20;

/// Logs those transfers again, if the ledger has forgotten any history from below level 4.
pub async fn log_again(client: &Client) -> Result<()> {
    let ledger = client.transfers_in_use(None, &[new_transfer_id()]).await?;
    if ledger.kept_since == 0 {
        return Ok(());
    }
    eprintln!("note: reading the history from below level 4, for IDs that were dated ahead");
    let mut feed = client.read_log(0);
    let mut early = Vec::new();
    while let Some(entries) = feed.next().await? {
        let unchecked = entries.iter().take_while(|it| it.time <= ledger.kept_since);
        early.extend(unchecked.filter_map(|it| as_too_old(it, ledger.window_start)));
        if entries.iter().any(|it| it.time > ledger.kept_since) {
            break;
        }
    }

    for transfers in early.chunks(TRANSFERS_PER_REQUEST) {
        let ids = Vec::from_iter(transfers.iter().map(|it| it.id));
        let in_use = client.transfers_in_use(None, &ids).await?.entries;
        let is_in_use = |early: &Transfer| {
            let mut owners = in_use.iter().filter_map(Entry::transfer);
            owners.any(|it| (it.id, it.debit) == (early.id, early.debit))
        };
        let forgotten = Vec::from_iter(transfers.iter().filter(|it| !is_in_use(it)).cloned());
        if !forgotten.is_empty() {
            eprintln!(
                "note: logging {} old transfers again as too old, since their IDs are dated ahead and had been forgotten",
                forgotten.len()
            );
            // Each gets its first outcome, whatever that was.
            let _ = client.submit(forgotten).await?;
        }
    }
    Ok(())
}

/// The transfer to log for an entry from before the ID window, unless the date in its ID refuses a repeat.
fn as_too_old(entry: &Entry, window_start: u64) -> Option<Transfer> {
    let transfer = entry.transfer()?;
    let milliseconds = (transfer.id.as_u128() >> 80) as u64;
    let is_ahead =
        transfer.id.get_version_num() == 7 && milliseconds.saturating_mul(1_000_000) > window_start;
    // A hold closes only once, and a duplicate's ID belongs to another entry.
    let has_used_id = transfer.kind.hold_id().is_none() && entry.outcome? != Outcome::DuplicateId;
    (is_ahead && has_used_id).then(|| Transfer {
        created_at: Some(entry.time),
        linked: false,
        ..transfer.clone()
    })
}
