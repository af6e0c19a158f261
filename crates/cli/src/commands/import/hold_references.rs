//! Gives a post or void that has no reference its hold's, as the clients do.
//!
//! The line's ID has been derived by then, and does not change. A line that has been logged keeps the
//! reference that it had, which is none if an earlier release sent it. Otherwise a rerun would call it
//! a conflict.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use mendlog_client::{
    AccountId, Client, Entry, MAX_REQUEST_SIZE, Outcome, Result, Search, Transfer, TransferKind,
    Uuid,
};

use super::LINES_PER_REQUEST;
use super::uses::{Uses, time};

/// How long a look-up may take. An old hold may be only in an archive that is down, and could expire
/// if its post waited for that.
const LONGEST_LOOK_UP: Duration = Duration::from_secs(5);

/// The references of some holds, posts and voids, by their IDs, their accounts and the holds that they close.
#[derive(Default)]
struct References(HashMap<(Uuid, AccountId, AccountId, Option<Uuid>), String>);

impl References {
    fn add(&mut self, it: &Transfer) {
        let closes = it.kind.hold_id();
        if closes.is_some() || matches!(it.kind, TransferKind::Hold { .. }) {
            let key = (it.id, it.debit, it.credit, closes);
            self.0.insert(key, it.reference.clone());
        }
    }

    fn add_accepted(&mut self, entries: &[Entry]) {
        let accepted = entries
            .iter()
            .filter(|it| it.outcome == Some(Outcome::Accepted));
        for transfer in accepted.filter_map(Entry::transfer) {
            self.add(transfer);
        }
    }

    fn of(&self, line: &Transfer) -> Option<&String> {
        let hold = line.kind.hold_id()?;
        let get = |id, closes| self.0.get(&(id, line.debit, line.credit, closes));
        get(line.id, Some(hold)).or_else(|| get(hold, None))
    }

    /// Finds the holds of `lines`. It finds the lines too, since the last request of an interrupted run
    /// may have closed an old hold just now.
    async fn look_up(&mut self, client: &Client, lines: &[&mut Transfer]) -> Result<()> {
        let holds = lines.iter().filter_map(|it| it.kind.hold_id());
        let ids = Vec::from_iter(holds.chain(lines.iter().map(|it| it.id)));
        let found = client.search_transfers(Search::default(), &ids).await?;
        self.add_accepted(&found.entries);

        self.look_behind(client, lines, &found.entries, found.window_start)
            .await?;

        // Another sender's hold can stay open after it has left the window.
        let old = self.unfound(lines);
        if !old.is_empty() {
            let found = client.find_transfers(None, &old).await?;
            self.add_accepted(&found.entries);
            self.look_behind(client, lines, &found.entries, 0).await?;
        }
        Ok(())
    }

    /// Looks `after` a time for the holds whose IDs are among `found`. The caller's own use of an ID
    /// hides other senders', except from a search by time.
    async fn look_behind(
        &mut self,
        client: &Client,
        lines: &[&mut Transfer],
        found: &[Entry],
        after: u64,
    ) -> Result<()> {
        let used = BTreeSet::from_iter(found.iter().filter_map(|it| Some(it.transfer()?.id)));
        let mut hidden = self.unfound(lines);
        hidden.retain(|it| used.contains(it));
        if !hidden.is_empty() {
            let search = Search {
                since: Some(time(after + 1)),
                ..Search::default()
            };
            self.add_accepted(&client.search_transfers(search, &hidden).await?.entries);
        }
        Ok(())
    }

    /// The holds of those `lines` that have no reference yet.
    fn unfound(&self, lines: &[&mut Transfer]) -> Vec<Uuid> {
        let unfound = lines.iter().filter(|it| self.of(it).is_none());
        Vec::from_iter(unfound.filter_map(|it| it.kind.hold_id()))
    }
}

/// Fills in the references of the posts and voids among the lines of one request.
pub async fn fill(client: &Client, uses: &Uses, lines: &mut [Transfer]) {
    let mut references = References::default();
    for line in lines.iter().filter(|it| it.kind.hold_id().is_none()) {
        references.add(line);
    }
    let size: usize = lines.iter().map(Transfer::size).sum();
    let mut unsent = Vec::new();
    for line in lines {
        if line.kind.hold_id().is_some() && line.reference.is_empty() {
            match uses.transfer(line.id) {
                Some(logged) => line.reference.clone_from(&logged.reference),
                None => unsent.push(line),
            }
        }
    }
    let client = client.with_deadline(LONGEST_LOOK_UP);
    for lines in unsent.chunks(LINES_PER_REQUEST) {
        if let Err(error) = references.look_up(&client, lines).await {
            eprintln!("note: some posts and voids go without their holds' references: {error}");
            break;
        }
    }
    let found = unsent.iter().filter_map(|it| references.of(it));
    if size + found.map(String::len).sum::<usize>() > MAX_REQUEST_SIZE {
        eprintln!(
            "note: a long chain goes without its holds' references, for which a request has no room"
        );
        return;
    }
    for line in unsent {
        if let Some(reference) = references.of(line) {
            line.reference.clone_from(reference);
        }
    }
}
