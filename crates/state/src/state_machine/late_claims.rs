//! The transfers whose IDs can be claimed only when their own request's turn comes.
//!
//! `apply` normally claims all of a batch's IDs before it runs any request, because an ID belongs to
//! its first entry whatever the outcome. There are three exceptions, which depend on the ledger:
//!
//! - An open hold owns its ID even after the ID window, but may close partway through the batch.
//! - Some refusals [leave the ID unused](mendlog_ledger::Outcome::leaves_id_unused).
//! - The operator may [take a bank's ID](super::shared_ids), or [load one](super::loading), earlier in the batch.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use mendlog_base::{Level, Position};
use mendlog_ledger::{Caller, Ledger, Prepared, TransferId};

use super::resolve::IdSearchResult;
use super::unshared_ids::UnsharedIds;
use crate::decode::{Decoded, Group};
use crate::index::Key;
use crate::open_segment::OpenSegment;

/// How many transfer IDs are looked up together in the table of open holds: one for each bit of a word.
const IDS_TOGETHER: usize = u64::BITS as usize;

/// One batch's claims that have been put off, in log order.
#[derive(Default)]
pub(super) struct LateClaims(VecDeque<(Key, Position)>);

impl LateClaims {
    /// Takes the claims that must wait out of `search_result`.
    pub fn take(ledger: &Ledger, decoded: &Decoded, search_result: &mut IdSearchResult) -> Self {
        let mut late = reusing_open_holds(ledger, decoded);
        // Put off all the claims of such a sender. Otherwise a dated copy of a transfer could claim
        // the ID ahead of an undated copy that comes before it.
        let senders = senders_with_unused_ids(ledger, decoded, &search_result.unshared_ids);
        if !senders.is_empty() {
            let theirs = decoded.transfer_ids().filter(|it| senders.contains(&it.1));
            late.extend(theirs.map(|(position, ..)| position));
            late.sort_unstable();
        }
        let shared = &search_result.shared_ids;
        if !shared.is_empty() {
            let contested = search_result.claims.iter().filter(|it| shared.has(it.0));
            late.extend(contested.map(|it| it.1));
            late.sort_unstable();
        }
        if decoded.prepared.has_loaded() {
            late = Vec::from_iter(search_result.claims.iter().map(|it| it.1));
        }
        if late.is_empty() {
            return Self::default();
        }
        let is_late = |(_, position): &mut (Key, Position)| late.binary_search(position).is_ok();
        let claims = Arc::make_mut(&mut search_result.claims);
        Self(claims.extract_if(.., is_late).collect())
    }

    /// Whether no claim has been put off.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns a function that makes the claims of the request that is about to run. Given the
    /// `taken` flags of the request's first operations, it makes their remaining claims and sets them.
    #[inline]
    pub fn claimer(
        &mut self,
        ledger: &Ledger,
        open: &OpenSegment,
        decoded: &Decoded,
        group: &Group,
    ) -> impl FnMut(&mut [bool]) {
        let operations = &decoded.prepared.operations()[group.operations.clone()];
        let mut unused = None;
        move |taken| {
            let end = group.first + taken.len() as u64;
            while let Some((key, position)) = self.0.pop_front_if(|claim| claim.1 < end) {
                let nth = (position - group.first) as usize;
                let sender = group.request.expect("only a request claims IDs").caller;
                let unused = unused.get_or_insert_with(|| {
                    ledger.unused_ids(sender, operations, decoded.batch.stamp().time)
                });
                let transfer = operations[nth]
                    .as_transfer()
                    .expect("only a transfer has an ID");
                // No bank may use an ID that the operator has owned since before the raise to level 5.
                // From level 6 the ledger refuses it as unverifiable.
                let operators = ledger
                    .carried_hold(Caller::Operator, transfer.id)
                    .filter(|_| !transfer.closes_hold())
                    .filter(|_| sender == Caller::Operator || ledger.level() < Level::V6);
                taken[nth] |= operators.is_some();
                if ledger.hold_owning(sender, transfer.id).is_some() {
                    taken[nth] = true;
                } else if !taken[nth] && unused.refusal(nth).is_some() {
                    let mut owner = [None];
                    open.look_up(&[key], &mut owner);
                    taken[nth] = owner[0].is_some();
                } else {
                    taken[nth] |= !open.claim(&[(key, position)]).is_empty();
                }
            }
        }
    }
}

/// The positions, in order, of the transfers that have the ID of an open or carried hold. Until the horizon
/// has moved, the index finds those.
fn reusing_open_holds(ledger: &Ledger, decoded: &Decoded) -> Vec<Position> {
    if ledger.window().horizon.epochs == 0 || !ledger.has_owning_holds() {
        return Vec::new();
    }
    let mut held = Vec::new();
    let mut look_up = |ids: &mut Vec<(Position, Caller, TransferId)>| {
        let mut suspects = ledger.may_be_held(ids.iter().map(|&(_, sender, id)| (sender, id)));
        while let Some(&(position, sender, id)) = ids.get(suspects.trailing_zeros() as usize) {
            suspects &= suspects - 1;
            let hold = ledger.hold_owning(sender, id);
            if hold.or(ledger.carried_hold(Caller::Operator, id)).is_some() {
                held.push(position);
            }
        }
        ids.clear();
    };
    let mut ids = Vec::with_capacity(IDS_TOGETHER);
    decoded.transfer_ids().for_each(|id| {
        ids.push(id);
        if ids.len() == IDS_TOGETHER {
            look_up(&mut ids);
        }
    });
    look_up(&mut ids);
    held
}

/// The senders that may have a transfer refused in this batch, without using its ID.
fn senders_with_unused_ids(
    ledger: &Ledger,
    decoded: &Decoded,
    unshared: &UnsharedIds,
) -> BTreeSet<Caller> {
    let time = decoded.batch.stamp().time;
    let operations = |group: &Group| &decoded.prepared.operations()[group.operations.clone()];
    // A control may change the limit, or make it apply, partway through the batch.
    let is_control = |group: &Group| matches!(operations(group)[0], Prepared::Control(_));
    let has_control =
        !decoded.prepared.has_only_transfers() && decoded.groups.iter().any(is_control);
    let may_be_refused = |group: &Group, sender| {
        ledger.may_leave_ids_unused(sender, operations(group), time, decoded.entries())
            || unshared.may_affect(decoded, group)
    };
    let sender = |group: &Group| {
        let sender = group.request?.caller;
        (has_control || may_be_refused(group, sender)).then_some(sender)
    };
    decoded.groups.iter().filter_map(sender).collect()
}
