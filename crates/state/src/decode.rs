//! Decodes a batch into its requests and their operations, once for all the stages that read it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::{Level, Position, x86_v3};
use mendlog_ledger::{
    AccountIndex, Annex, Author, Caller, JointRequest, KeySeed, Operation, Prepared, PreparedBatch,
    RequestId, Transfer, TransferId,
};
use mendlog_store::{Batch, LogBlock};

use crate::payload::{Label, Parser, Payload, prefetched, visit_whole};

/// Accounts are looked up after this many operations, which are then still in the processor's cache.
const FOUND_TOGETHER: usize = 256;

/// A batch, decoded into requests and operations.
pub(crate) struct Decoded {
    pub batch: Batch,
    /// The batch's requests and expiries, in order. A malformed entry is in no group, and becomes a
    /// placeholder.
    pub groups: Vec<Group>,
    pub prepared: PreparedBatch,
    pub unknown_entry: Option<Position>,
    /// The first seed for the ledger's secret key that is logged in the batch, if any.
    pub key_seed: Option<KeySeed>,
    /// The requests that propose or approve, by their first positions.
    pub joint: BTreeMap<Position, JointRequest>,
    /// The first positions of the requests of transfers that an operator sent over TLS, unless they are loaded.
    pub authored: BTreeSet<Position>,
    /// The positions, in order, of the entries that have more than `prepared` and `groups` keep: all
    /// but the transfers that have no author, no annex and no terms, and are not loaded.
    pub unusual: Vec<Position>,
}

/// A group of operations that are applied together: one client request, or one entry that the
/// primary logged on its own initiative, such as an expiry.
pub(crate) struct Group {
    pub request: Option<RequestId>,
    /// How many requests were sealed before it in its batch, counting those that are malformed.
    pub nth: u32,
    pub first: Position,
    /// The indexes of the group's operations in [`Decoded::prepared`].
    pub operations: Range<usize>,
}

/// A batch that is being decoded.
struct Decoder {
    decoded: Decoded,
    /// The request that is being decoded, if all its entries so far are valid.
    group: Option<Group>,
    /// The label that the next entry must have.
    expected: Option<Label>,
    /// How many requests have begun.
    requests: u32,
}

impl Decoder {
    #[inline(always)]
    fn add_block(&mut self, block: &LogBlock) {
        let mut parser = Parser::new(block);
        let mut entries = block.entries();
        let mut next = entries.next();
        while let Some(entry) = &next {
            let payload = parser.parse(entry);
            self.add(&payload);
            next = entries.next();
            // The request's other items are nearly always bare transfers, whose labels need no look.
            if let (Some(group), Some(mut label), []) =
                (&mut self.group, payload.label, payload.author)
            {
                while label.index + 1 < label.count
                    && let Some(entry) = &next
                    && let Some((bytes, around)) = parser.bare_transfer(entry)
                    && self.decoded.prepared.push_compact(bytes, around)
                {
                    label.index += 1;
                    next = entries.next();
                }
                group.operations.end = self.decoded.prepared.operations().len();
                parser.skip_through(label);
                self.expected = label.next();
            }
            if self.expected.is_none() {
                self.decoded.groups.extend(self.group.take());
            }
        }
    }

    #[inline(always)]
    fn add(&mut self, payload: &Payload) {
        let decoded = &mut self.decoded;
        if let Some(&seed) = payload.key_seed {
            decoded.key_seed.get_or_insert(KeySeed(seed));
        }
        let label = payload.label;
        if label.is_none_or(|label| label.index == 0) {
            let start = decoded.prepared.operations().len();
            self.group = Some(Group {
                request: label.map(|label| label.request),
                nth: self.requests,
                first: payload.position,
                operations: start..start,
            });
            self.requests += u32::from(label.is_some());
        } else if label != self.expected {
            self.group = None;
        }
        self.expected = label.and_then(Label::next);
        // Nearly every entry is a compact transfer of a bank's request, with no annex.
        if let (Some(group), Some((bytes, around))) = (&mut self.group, payload.compact())
            && label.is_some()
            && payload.author.is_empty()
            && payload.long_reference.len() + payload.piece.end() == 0
            && decoded.prepared.push_compact(bytes, around)
        {
            group.operations.end += 1;
        } else {
            // A copy, so that the usual entry need not be put in memory for this call.
            self.add_any(*payload);
        }
    }

    #[inline(never)]
    fn add_any(&mut self, payload: Payload) {
        let decoded = &mut self.decoded;
        // An entry that raises the ledger to a level that this build does not implement can be
        // decoded, but must be treated as an entry of an unknown kind.
        let operation = payload.decode();
        let operation = operation
            .as_ref()
            .filter(|it| it.raises_level().is_none_or(|level| level <= Level::NEWEST))
            .filter(|it| is_cluster_written(it) == payload.label.is_none());
        let is_loaded = matches!(operation, Some(Operation::Transfer(it)) if it.loaded);
        let (Some(group), Some(operation)) = (&mut self.group, operation) else {
            self.group = None;
            let unknown = payload.is_of_unknown_kind().then_some(payload.position);
            decoded.unknown_entry = decoded.unknown_entry.or(unknown);
            return;
        };
        let has_author = !payload.author.is_empty();
        let is_transfer = operation.as_transfer().is_some();
        if has_author && payload.position == group.first && is_transfer && !is_loaded {
            decoded.authored.insert(group.first);
        }
        if has_author
            && add_joint(&mut decoded.joint, group, &payload).is_some_and(JointRequest::is_proposal)
        {
            decoded.prepared.push_proposed();
        } else {
            decoded.prepared.push(operation);
        }
        group.operations.end += 1;
        let is_ordinary = (operation.as_transfer())
            .is_some_and(|it| it.terms == mendlog_ledger::Terms::NONE && !it.loaded);
        if !is_ordinary || has_author || payload.long_reference.len() + payload.piece.end() > 0 {
            decoded.unusual.push(payload.position);
        }
    }
}

impl Decoded {
    /// Decodes a batch, and looks its transfers' accounts up.
    pub fn new(batch: Batch, accounts: &AccountIndex) -> Self {
        let entries = (batch.head().position - batch.stamp().first + 1) as usize;
        let mut decoder = Decoder {
            decoded: Self {
                batch: batch.clone(),
                groups: Vec::new(),
                prepared: PreparedBatch::with_capacity(entries),
                unknown_entry: None,
                key_seed: None,
                joint: BTreeMap::new(),
                authored: BTreeSet::new(),
                unusual: Vec::new(),
            },
            group: None,
            expected: None,
            requests: 0,
        };
        let mut found = 0;
        for block in prefetched(batch.blocks()) {
            x86_v3!(decoder.add_block(block));
            let prepared = &mut decoder.decoded.prepared;
            if prepared.operations().len() >= found + FOUND_TOGETHER {
                accounts.find_slots(prepared, found);
                found = prepared.operations().len();
            }
        }
        let mut decoded = decoder.decoded;
        if !decoded.joint.is_empty() {
            add_annexes(&mut decoded.joint, &decoded.groups, &batch);
        }
        for group in decoded
            .groups
            .iter()
            .filter(|it| decoded.authored.contains(&it.first))
        {
            decoded.prepared.note_author(group.operations.clone());
        }
        accounts.find_slots(&mut decoded.prepared, found);
        decoded
    }

    /// Whether no entry is malformed, so that an entry's offset is the index of its operation.
    pub fn is_well_formed(&self) -> bool {
        let grouped = self.groups.iter().map(|it| it.operations.len());
        grouped.sum::<usize>() == self.entries()
    }

    /// Whether a group is a request of [loaded transfers](Transfer::loaded).
    #[inline]
    pub fn is_loaded(&self, group: &Group) -> bool {
        let operations = &self.prepared.operations()[group.operations.clone()];
        let is_loaded = |it: &Prepared| it.as_transfer().is_some_and(|it| it.is_loaded());
        self.prepared.has_loaded() && operations.iter().all(is_loaded)
    }

    /// Marks each group that has the same request ID as an earlier one in this batch.
    pub fn mark_inner_repeats(&self, repeated: &mut [bool]) {
        let named = self
            .groups
            .iter()
            .enumerate()
            .filter_map(|(nth, group)| Some((group.request?, nth)));
        let mut names: Vec<_> = named.collect();
        names.sort_unstable_by_key(|&(id, nth)| (id.number, id, nth));
        names
            .array_windows()
            .for_each(|[(before, _), (id, nth)]| repeated[*nth] |= id == before);
    }

    /// The position, sender and ID of each transfer in the batch's requests, in order. Expiries are
    /// left out, since they belong to no request.
    pub fn transfer_ids(&self) -> impl Iterator<Item = (Position, Caller, TransferId)> {
        self.groups.iter().flat_map(|group| {
            let operations = self.prepared.operations()[group.operations.clone()]
                .iter()
                .zip(0..);
            operations.filter_map(|(operation, nth)| {
                Some((
                    group.first + nth,
                    group.request?.caller,
                    operation.as_transfer()?.id,
                ))
            })
        })
    }

    /// Returns the number of entries in the batch.
    pub fn entries(&self) -> usize {
        self.offset(self.batch.head().position) + 1
    }

    /// How many of the batch's entries come before `position`.
    #[inline]
    pub fn offset(&self, position: Position) -> usize {
        (position - self.batch.stamp().first) as usize
    }
}

/// Adds an entry to its request and returns that, if the request proposes or approves.
#[inline(never)]
fn add_joint<'a>(
    joint: &'a mut BTreeMap<Position, JointRequest>,
    group: &Group,
    payload: &Payload,
) -> Option<&'a JointRequest> {
    if payload.position == group.first {
        joint.insert(
            group.first,
            JointRequest::of(Author::decode(payload.author)?)?,
        );
    }
    let request = joint.get_mut(&group.first)?;
    let mut long_form = Vec::new();
    payload.put_long_form(&mut long_form);
    request.push(&long_form);
    Some(request)
}

/// Adds their entries' annexes to the requests that propose or approve.
#[cold]
fn add_annexes(joint: &mut BTreeMap<Position, JointRequest>, groups: &[Group], batch: &Batch) {
    visit_whole(batch.blocks(), |payload, attachment| {
        let begun = &groups[..groups.partition_point(|it| it.first <= payload.position)];
        let group = begun
            .last()
            .filter(|it| payload.position < it.first + it.operations.len() as u64);
        if let Some(request) = group.and_then(|it| joint.get_mut(&it.first)) {
            request.push_annex(Annex {
                long_reference: payload.long_reference,
                attachment: &attachment,
            });
        }
    });
}

/// Whether an operation is logged outside any request: an expiry, or one of the cluster's own
/// controls.
fn is_cluster_written(operation: &Operation) -> bool {
    match operation {
        Operation::Transfer(Transfer { id, .. }) => *id == TransferId::NIL,
        Operation::Control(control) => control.is_cluster_written(),
        Operation::Account(_) => false,
    }
}
