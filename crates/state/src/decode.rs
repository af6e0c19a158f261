//! Decodes a batch into its requests and their operations, once for all the stages that read it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::{Level, Position};
use mendlog_ledger::{
    AccountIndex, Annex, Author, Caller, JointRequest, KeySeed, Operation, PreparedBatch,
    RequestId, Transfer, TransferId,
};
use mendlog_store::Batch;

use crate::payload::{Label, Payload, payloads, prefetched, visit_whole};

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
    /// The first positions of the requests of transfers that an operator sent over TLS.
    pub authored: BTreeSet<Position>,
    /// The positions, in order, of the entries that have more than `prepared` and `groups` keep: all
    /// but the transfers that have no author and no annex.
    pub unusual: Vec<Position>,
}

/// A group of operations that are applied together: one client request, or one entry that the
/// primary logged on its own initiative, such as an expiry.
pub(crate) struct Group {
    pub request: Option<RequestId>,
    pub first: Position,
    /// The indexes of the group's operations in [`Decoded::prepared`].
    pub operations: Range<usize>,
}

impl Decoded {
    pub fn new(batch: Batch, accounts: &AccountIndex) -> Self {
        let entries = (batch.head().position - batch.stamp().first + 1) as usize;
        let mut groups = Vec::<Group>::new();
        let mut prepared = PreparedBatch::with_capacity(entries);
        // `group` is the request being decoded, if all its entries so far are valid. `expected` is
        // the label that the next entry must have.
        let mut group = None::<Group>;
        let mut expected = None::<Label>;
        let mut unknown_entry = None;
        let mut key_seed = None;
        let mut authored = BTreeSet::new();
        let mut joint = BTreeMap::new();
        let mut unusual = Vec::new();
        prefetched(batch.blocks())
            .flat_map(payloads)
            .for_each(|payload| {
                if let Some(&seed) = payload.key_seed {
                    key_seed.get_or_insert(KeySeed(seed));
                }
                let label = payload.label;
                if label.is_none_or(|label| label.index == 0) {
                    let request = label.map(|label| label.request);
                    let start = prepared.operations().len();
                    group = Some(Group {
                        request,
                        first: payload.position,
                        operations: start..start,
                    });
                } else if label != expected {
                    group = None;
                }
                expected = label.and_then(Label::next);
                // Nearly every entry is a compact transfer of a bank's request, with no annex.
                if let (Some(open), Some((bytes, around))) = (&mut group, payload.compact())
                    && label.is_some()
                    && payload.author.is_empty()
                    && payload.long_reference.len() + payload.piece.end() == 0
                    && prepared.push_compact(bytes, around)
                {
                    open.operations.end += 1;
                    if expected.is_none() {
                        groups.extend(group.take());
                    }
                    return;
                }
                // An entry that raises the ledger to a level that this build does not implement can be
                // decoded, but must be treated as an entry of an unknown kind.
                let decoded = payload.decode();
                let operation = decoded
                    .as_ref()
                    .filter(|it| it.raises_level().is_none_or(|level| level <= Level::NEWEST));
                match (&mut group, operation) {
                    (Some(group), Some(operation))
                        if is_cluster_written(operation) == label.is_none() =>
                    {
                        if !payload.author.is_empty()
                            && payload.position == group.first
                            && operation.as_transfer().is_some()
                        {
                            authored.insert(group.first);
                        }
                        if !payload.author.is_empty()
                            && add_joint(&mut joint, group, &payload)
                                .is_some_and(JointRequest::is_proposal)
                        {
                            prepared.push_proposed();
                        } else {
                            prepared.push(operation);
                        }
                        group.operations.end += 1;
                        if operation.as_transfer().is_none()
                            || !payload.author.is_empty()
                            || !payload.long_reference.is_empty()
                            || payload.piece.end() > 0
                        {
                            unusual.push(payload.position);
                        }
                    }
                    _ => {
                        group = None;
                        unknown_entry = unknown_entry
                            .or(payload.is_of_unknown_kind().then_some(payload.position));
                    }
                }
                if expected.is_none() {
                    groups.extend(group.take());
                }
            });
        if !joint.is_empty() {
            add_annexes(&mut joint, &groups, &batch);
        }
        for group in groups.iter().filter(|it| authored.contains(&it.first)) {
            prepared.note_author(group.operations.clone());
        }
        accounts.find_slots(&mut prepared);
        Self {
            batch,
            groups,
            prepared,
            unknown_entry,
            key_seed,
            joint,
            authored,
            unusual,
        }
    }

    /// Whether no entry is malformed, so that an entry's offset is the index of its operation.
    pub fn is_well_formed(&self) -> bool {
        let grouped = self.groups.iter().map(|it| it.operations.len());
        grouped.sum::<usize>() == self.entries()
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
