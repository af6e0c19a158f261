//! Keeps the refusals among the entries that a plan cuts off, so that their IDs stay used.
//!
//! The log has no outcomes, so the plan replays it from its checkpoint, in memory. It then logs each
//! refused transfer again, in a request that the ledger gives the same refusal.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::{Head, Level};
use mendlog_datadir::Founding;
use mendlog_ledger::{Author, ClientId, Operation, Request, RequestId, Step, Transfer};
use mendlog_state::Entry;
use mendlog_store::{BLOCK_SIZE, Batch, MemoryDisk};

use super::chain::{Chain, Target};
use super::choice::Chosen;
use super::extent::Extent;
use super::replayer::Replayer;
use super::source::Source;
use super::{Host, Plan, RestoreError};

/// The most blocks of a checkpoint and a log that are replayed, which all stay in memory.
const MAX_REPLAYED_BLOCKS: u64 = (2 << 30) / BLOCK_SIZE as u64;
/// The most bytes of refusals that are kept. Every machine reads the whole plan.
const MAX_KEPT_BYTES: usize = 16 << 20;
/// What a transfer counts toward that, beside its annex.
const TRANSFER_BYTES: usize = 128;
/// The most transfers in a request. With the longest attachments, they fit in one batch.
const REQUEST_TRANSFERS: usize = 200;

/// The refused transfers of the chosen log that `plan` cuts off, in order, as far as the limits allow.
pub(super) fn cut_off(
    source: &Source,
    plan: &Plan,
    chosen: &Chosen,
    host: &dyn Host,
) -> Result<Vec<Entry>, RestoreError> {
    let mut refused = Vec::new();
    if plan.level < Level::EVIDENCE
        || plan.target == Target::End
        || plan.kept.position >= chosen.tip.position
    {
        return Ok(refused);
    }
    let manifest = chosen
        .base
        .map(|it| source.manifest(it))
        .transpose()?
        .flatten();
    let tables = manifest
        .iter()
        .flat_map(|it| Extent::of_tables(source, it.tables()));
    let room = MAX_REPLAYED_BLOCKS.saturating_sub(tables.map(|it| it.blocks()).sum());
    let end = chosen.chain.start().blocks + room;
    if plan.kept.blocks >= end {
        return Ok(refused);
    }

    let mut replayer = Replayer::open(
        source,
        chosen.base,
        None,
        Arc::new(MemoryDisk::default()),
        0,
        host,
    )?;
    // The chosen chain may stop at the end of the target's epoch.
    let whole = Chain::between(source, host, chosen.chain.start(), chosen.tip)?;
    let mut read = plan.kept.position;
    let mut bytes = 0;
    for run in whole.as_ref().unwrap_or(&chosen.chain).runs(0) {
        replayer.apply(run.read(source)?)?;
        while read < replayer.applied.position {
            for entry in replayer.entries_after(read)? {
                read = entry.position;
                if client_of(&entry, 0).is_some() {
                    bytes += TRANSFER_BYTES + entry.annex.get().size();
                    refused.push(entry);
                }
            }
        }
        if bytes >= MAX_KEPT_BYTES || replayer.applied.blocks >= end {
            break;
        }
        replayer.remove_tables(|name| !replayer.state.reader.needs(name))?;
    }
    Ok(refused)
}

/// The client under which an entry is logged again, if it is a transfer whose refusal is final.
fn client_of(entry: &Entry, incarnation: u64) -> Option<ClientId> {
    let (operation, outcome) = entry.request.and(entry.result)?;
    // The markers of `mendlog import` describe a run, and must go when its payments do.
    let is_marker = |it: &&Transfer| it.kind.closes().is_some() && it.credit.0 == u64::MAX;
    operation.as_transfer().filter(|it| !is_marker(it))?;
    ClientId::for_kept_refusals(outcome, incarnation)
}

/// Builds the batches that log what [`cut_off`] found, after `head`.
pub(super) fn seal(founding: Founding, mut head: Head, refused: &[Entry]) -> Vec<Batch> {
    let mut by_client = BTreeMap::<_, Vec<&Entry>>::new();
    for entry in refused {
        let client = entry.sender().zip(client_of(entry, founding.incarnation));
        by_client
            .entry(client.expect("it is a client's refused transfer"))
            .or_default()
            .push(entry);
    }
    let mut batches = Vec::new();
    for ((caller, client), entries) in by_client {
        let by_author = entries.chunk_by(|a, b| a.author == b.author);
        for (entries, number) in by_author
            .flat_map(|it| it.chunks(REQUEST_TRANSFERS))
            .zip(1..)
        {
            let request = request_of(
                RequestId {
                    caller,
                    client,
                    number,
                },
                entries,
            );
            let batch = mendlog_state::seal(
                founding.ledger,
                head,
                founding.first_view(),
                head.time,
                &[request],
                &[],
            );
            head = batch.head();
            batches.push(batch);
        }
    }
    batches
}

/// The request that has the transfers of one author's `entries`. A chain's members had different
/// outcomes, so they are no longer linked.
fn request_of(id: RequestId, entries: &[&Entry]) -> Request {
    let transfers = entries
        .iter()
        .filter_map(|it| it.result?.0.as_transfer().copied());
    let operations = Vec::from_iter(transfers.map(|it| {
        Operation::Transfer(Transfer {
            linked: false,
            ..it
        })
    }));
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
