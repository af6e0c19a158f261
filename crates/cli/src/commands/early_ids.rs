//! Gives the ledger back the version 7 IDs that it forgot before their own dates.
//!
//! Below level 4 nothing checked the date in an ID. One that was used far ahead of that date and then left the
//! ID window looks like a new one. Only the archive has it, so the commands that bring a ledger to level 6
//! read that history, and log each such transfer again with its first time as its date. That is too old to
//! run, but it takes the ID, and leads a repeat to the first outcome. Until they say that they have done so,
//! the ledger refuses the raise, or else every version 7 ID.

use mendlog_client::{
    Client, Control, Entry, Limit, Outcome, Receipts, Transfer, Uuid, new_transfer_id,
};
use mendlog_ledger::ClientId;

use crate::error::{Error, Result};

/// How many transfers are logged together. The answer to each needs a search of the archive.
const TRANSFERS_PER_REQUEST: usize = 20;

/// Reads the history from below level 4, and returns the transfers to log again.
pub async fn find(client: &Client) -> Result<Vec<Transfer>> {
    let ledger = client.transfers_in_use(None, &[new_transfer_id()]).await?;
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
    Ok(early)
}

/// Logs what [`find`] has returned.
pub async fn log_again(client: &Client, early: &[Transfer]) -> Result {
    if early.is_empty() {
        return Ok(());
    }
    let count = early.len() as u64;
    let limits = client.limits(None).await?;
    let own_limits = || limits.iter().filter(|it| it.bank.is_none());
    let has_room = own_limits().all(|own| {
        let limit = own.get(Limit::UndatedIds);
        limit.is_none_or(|it| own.undated_ids + count <= it)
    });
    if !has_room {
        return Err(Error::new(format!(
            "the operator has no room for {count} more undated IDs; raise `mendlog limits set --default --undated-ids`"
        )));
    }
    if own_limits().any(|own| own.get(Limit::IdWithDate) == Some(1)) {
        clear_id_with_date(client).await?;
    }
    eprintln!(
        "note: logging {count} old transfers again as too old, since their IDs are dated ahead"
    );
    for transfers in early.chunks(TRANSFERS_PER_REQUEST) {
        // Each gets its first outcome, whatever that was.
        let _ = client.submit(transfers.to_vec()).await?;
    }
    Ok(())
}

/// Turns off the operator's `id-with-date`, under which level 5 would take these IDs only for the
/// window. The raise clears it anyway, and no bank inherits it.
async fn clear_id_with_date(client: &Client) -> Result {
    let clear = Control::SetLimit {
        bank: None,
        limit: Limit::IdWithDate,
        value: None,
    };
    match client.apply_controls(vec![clear]).await?.all_accepted() {
        Ok(_) => Ok(()),
        Err(refusal) => Err(Error::new(format!(
            "the operator's `id-with-date` must be turned off first ({refusal}); under the two-person rule, propose \
             `mendlog limits set --default --id-with-date 0` with release 0.5.0's command"
        ))),
    }
}

/// Raises the ledger to at least `level`, and tells it that the check has been made.
pub async fn raise_as_checked(client: &Client, level: u32) -> Result<Receipts> {
    let client_id = Uuid::from_u128(ClientId::after_early_ids_check(rand::random()).0);
    let raise = vec![Control::RaiseLevel { level }];
    Ok(client.apply_controls_as(client_id, raise).await?)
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
