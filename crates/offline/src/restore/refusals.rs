//! Keeps the refusals among the entries that a plan cuts off, so that their IDs stay used.
//!
//! The log has no outcomes, so the plan replays it from its checkpoint. Like a replica, that keeps the accounts
//! in memory and the tables on a disk. The plan then logs each refused chain again, in a request that the ledger
//! gives the same refusals.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Head, Position};
use mendlog_datadir::Founding;
use mendlog_ledger::{
    Author, Caller, Operation, Outcome, Request, RequestId, Step, Transfer, TransferId, Withheld,
};
use mendlog_state::{Entry, Epoch, MAX_BATCH_WEIGHT, weight};
use mendlog_store::Batch;

use super::chain::{Chain, Target};
use super::choice::Chosen;
use super::extent::Extent;
use super::replayer::Replayer;
use super::walk::Walk;
use super::{Caution, PARTS_AT_ONCE, Plan, RestoreError, Stage, map_all, unless_missing};

/// The most bytes of refusals that are kept. Every machine reads the whole plan, which may have 128 MiB.
const MAX_KEPT_BYTES: usize = 96 << 20;
/// What a transfer counts toward that, beside its annex.
const TRANSFER_BYTES: usize = 128;
/// The most transfers in a request, unless one chain has more. With the longest attachments, they fit
/// in one batch.
const REQUEST_TRANSFERS: usize = 200;

/// The refused transfers of the chosen log that `plan` cuts off, in order, and a caution unless those are all.
/// Each is linked only if the next is of its chain.
pub(super) fn cut_off(
    walk: Walk,
    plan: &Plan,
    chosen: &Chosen,
) -> Result<(Vec<Entry>, Option<Caution>), RestoreError> {
    let mut found = Found {
        read: plan.kept.position,
        entries: Vec::new(),
        bytes: 0,
    };
    let mut shortfall = None;
    if plan.target != Target::End && plan.kept.position < chosen.tip.position {
        shortfall = match replay(walk, plan, chosen, &mut found) {
            Err(RestoreError::Missing(_)) => Some(Caution::UnreadRefusals(found.read)),
            Err(RestoreError::Io(error)) => return Err(RestoreError::Scratch(error)),
            result => result?,
        };
    }
    found.end_chain();
    let mut refused = found.entries;
    remove_markers(&mut refused);
    Ok((refused, shortfall))
}

/// Adds the refusals to `found`. Returns a caution if it has stopped before the end of the log.
fn replay(
    walk: Walk,
    plan: &Plan,
    chosen: &Chosen,
    found: &mut Found,
) -> Result<Option<Caution>, RestoreError> {
    let source = walk.source;
    let manifest = chosen
        .base
        .map(|it| source.manifest(it))
        .transpose()?
        .flatten();
    let tables = manifest
        .iter()
        .flat_map(|it| Extent::of_tables(source, it.tables()));
    let table_blocks: u64 = tables.map(|it| it.blocks()).sum();
    let start = chosen.chain.start().blocks;
    let log_blocks = chosen.tip.blocks - start;
    let scratch = walk.host.scratch(table_blocks + log_blocks)?;
    // An earlier epoch may have lost its index, which the replay does not need.
    let floor = manifest.and_then(|it| it.epochs.last().map(Epoch::floor_after));
    let mut replayer = Replayer::open(source, chosen.base, floor, scratch, 0, walk.host)?;
    // The chosen chain may stop at the end of the target's epoch.
    let rest = as_far_as_a_hole(walk, chosen.chain.end(), chosen.tip)?;
    let runs = [chosen.chain.runs(0), rest.runs(0)].concat();
    let mut reached = start;
    'log: for wave in runs.chunks(PARTS_AT_ONCE) {
        let parts = map_all(walk.host, wave, |run| unless_missing(run.read(source)))?;
        for (run, blocks) in wave.iter().zip(parts) {
            let Some(blocks) = blocks.filter(|_| !found.is_full()) else {
                break 'log;
            };
            let applied = unless_missing(replayer.apply(blocks))?;
            found.read = visit_after(&replayer, found.read, |it| found.add(it))?;
            if applied.is_none() {
                break 'log;
            }
            reached = run.end.blocks;
            replayer.remove_tables(|name| !replayer.state.reader.needs(name))?;
        }
        (walk.host).progress(Stage::Replaying, reached - start, log_blocks);
    }
    found.remove_late_retries(&replayer, plan.kept.position)?;
    Ok(
        (reached < chosen.tip.blocks).then(|| match found.is_full() {
            true => Caution::TooManyRefusals(found.read),
            false => Caution::UnreadRefusals(found.read),
        }),
    )
}

/// The log from `start` toward `tip`, up to its first hole.
fn as_far_as_a_hole(walk: Walk, start: Head, tip: Head) -> Result<Chain, RestoreError> {
    // The earliest checkpoint that has been passed. Its index leads across the holes before it.
    let passed = Cell::new(None);
    let note = |checkpoint| {
        if walk.source.manifest(checkpoint)?.is_some() {
            passed.set(Some(checkpoint));
        }
        Ok(false)
    };
    let mut end = tip;
    // The hole after `end`, if the index of the blocks between them is lost too.
    let mut unindexed = None;
    let mut chain = loop {
        let chain = walk.back_from(end, start.blocks, note, |_| {})?.chain;
        if chain.start().hash == start.hash {
            break Chain { start, ..chain };
        }
        let Some(base) = passed.get().filter(|_| chain.start().blocks > start.blocks) else {
            break Chain::at(start);
        };
        let hole = chain.start().blocks - 1;
        let indexed = walk.indexed_before(base, hole)?;
        unindexed = indexed.is_none().then_some(hole);
        let epochs = walk.source.manifest(base)?.map(|it| it.epochs);
        let mut ends = epochs.iter().flatten().map(|it| it.end);
        end = indexed
            .or_else(|| ends.rfind(|it| it.blocks <= hole))
            .unwrap_or(start);
    };
    if let Some(hole) = unindexed {
        match Chain::follow(walk.source, walk.host, chain.end(), Target::End, hole) {
            Ok((rest, _)) => chain.waypoints.extend(rest.waypoints),
            Err(RestoreError::TwoLogs(_)) => {}
            Err(other) => return Err(other),
        }
    }
    Ok(chain)
}

/// Shows `visit` the applied entries after `read`, and returns how far it has read.
fn visit_after(
    replayer: &Replayer,
    mut read: Position,
    mut visit: impl FnMut(Entry),
) -> Result<Position, RestoreError> {
    while read < replayer.applied.position {
        for entry in replayer.entries_after(read)? {
            read = entry.position;
            visit(entry);
        }
    }
    Ok(read)
}

/// The final refusals that a replay has met.
struct Found {
    /// The last position that has been looked at.
    read: Position,
    entries: Vec<Entry>,
    bytes: usize,
}

impl Found {
    fn is_full(&self) -> bool {
        self.bytes >= MAX_KEPT_BYTES
    }

    /// Takes the log's next entry.
    fn add(&mut self, entry: Entry) {
        match entry.request.and(entry.result) {
            // A loaded transfer's refusal has not used its ID.
            Some((Operation::Transfer(Transfer { loaded: true, .. }), _)) => self.end_chain(),
            Some((Operation::Transfer(_), outcome)) if outcome.is_final_refusal() => {
                self.bytes += TRANSFER_BYTES + entry.annex.get().size();
                self.entries.push(entry);
            }
            Some((Operation::Transfer(Transfer { linked: true, .. }), _)) => {}
            _ => self.end_chain(),
        }
    }

    /// Ends a chain whose last member is left out.
    fn end_chain(&mut self) {
        if let Some(last) = self.entries.last_mut()
            && let Some((Operation::Transfer(transfer), _)) = &mut last.result
        {
            transfer.linked = false;
        }
    }

    /// Leaves out each `TooOld` whose ID an earlier entry after `kept` had used. It would own the ID in
    /// that entry's place, and so stop an accepted payment from being sent again.
    fn remove_late_retries(
        &mut self,
        replayer: &Replayer,
        kept: Position,
    ) -> Result<(), RestoreError> {
        let mut too_old = BTreeMap::<TransferId, Vec<&Entry>>::new();
        for entry in &self.entries {
            if let (transfer, Outcome::TooOld) = result_of(entry) {
                too_old.entry(transfer.id).or_default().push(entry);
            }
        }
        if too_old.is_empty() {
            return Ok(());
        }
        let mut retries = BTreeSet::new();
        visit_after(replayer, kept, |first| {
            if let Some((Operation::Transfer(transfer), outcome)) = first.result
                && (outcome == Outcome::Accepted || outcome.is_final_refusal())
                && let Some(later) = too_old.get_mut(&transfer.id)
            {
                let repeats = later.extract_if(.., |it| repeats(it, &first));
                retries.extend(repeats.map(|it| it.position));
            }
        })?;
        for entry in std::mem::take(&mut self.entries) {
            if !retries.contains(&entry.position) {
                self.entries.push(entry);
            } else if !result_of(&entry).0.linked {
                self.end_chain();
            }
        }
        Ok(())
    }
}

/// Whether `later` means the same ID as `first`, whose ID is equal to its own.
fn repeats(later: &Entry, first: &Entry) -> bool {
    let is_shared = [later, first]
        .map(Entry::sender)
        .contains(&Some(Caller::Operator))
        && result_of(later).0.debit == result_of(first).0.debit;
    first.position < later.position && (later.sender() == first.sender() || is_shared)
}

fn result_of(entry: &Entry) -> (Transfer, Outcome) {
    match entry.result {
        Some((Operation::Transfer(transfer), outcome)) => (transfer, outcome),
        _ => unreachable!("only transfers are kept or compared"),
    }
}

/// Leaves out the markers of `mendlog import`, which describe a run and must go when its payments do.
/// Those with an amount over 1 describe lines, and stay, since such a line may be in the kept log. Without
/// a count of identical lines, an undone line could take another's ID unnoticed. Without the record of a
/// refusal, the refused line could take a new ID.
fn remove_markers(refused: &mut Vec<Entry>) {
    let mut is_in_chain = false;
    refused.retain(|entry| {
        let (transfer, _) = result_of(entry);
        let is_marker = transfer.credit.0 == u64::MAX && !transfer.linked && !is_in_chain;
        is_in_chain = transfer.linked;
        !is_marker || transfer.kind.closes().is_none() || transfer.amount > 1
    });
}

/// Builds the batches that log what [`cut_off`] found, after `head`.
pub(super) fn seal(founding: Founding, mut head: Head, refused: &[Entry]) -> Vec<Batch> {
    let mut by_first_id = BTreeMap::<_, Vec<&[Entry]>>::new();
    for chain in refused.split_inclusive(|it| !result_of(it).0.linked) {
        let caller = chain[0].sender().expect("it is a client's transfer");
        let refusal = Withheld::of_chain(&Vec::from_iter(chain.iter().map(result_of)));
        let first = RequestId::for_kept_refusals(caller, refusal, founding.incarnation);
        by_first_id.entry(first).or_default().push(chain);
    }
    let mut requests = Vec::new();
    for (first, chains) in by_first_id {
        let by_author = chains.chunk_by(|a, b| a[0].author == b[0].author);
        let packed = by_author.flat_map(|it| pack(it, |chain| chain.len(), REQUEST_TRANSFERS));
        for (chains, number) in packed.zip(first.number..) {
            requests.push(request_of(RequestId { number, ..first }, &chains.concat()));
        }
    }
    let view = founding.first_view();
    let mut batches = Vec::new();
    for requests in pack(&requests, weight, MAX_BATCH_WEIGHT) {
        let batch = mendlog_state::seal(founding.ledger, head, view, head.time, requests, &[]);
        head = batch.head();
        batches.push(batch);
    }
    batches
}

/// Splits `items` into runs whose sizes come to at most `limit`, or that have only one item.
fn pack<T>(
    mut items: &[T],
    size: impl Fn(&T) -> usize,
    limit: usize,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut total = 0;
        let fitting = items.iter().take_while(|it| {
            total += size(it);
            total <= limit
        });
        items.split_off(..fitting.count().max(1))
    })
}

/// The request that has the transfers of one author's `entries`.
fn request_of(id: RequestId, entries: &[Entry]) -> Request {
    let operations = Vec::from_iter(
        entries
            .iter()
            .map(|it| Operation::Transfer(result_of(it).0)),
    );
    let mut request =
        Request::with_annexes(id, &operations, entries.iter().map(|it| it.annex.get()));
    if let Some(author) = &entries[0].author {
        request = request.and_then(|it| {
            it.with_author(Author {
                step: Step::Alone,
                ..**author
            })
        });
    }
    request.expect("each transfer has been logged before")
}
