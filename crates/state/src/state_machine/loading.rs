//! Runs requests of [loaded transfers](mendlog_ledger::Loading), and claims their IDs.
//!
//! Any other transfer claims its ID before it runs, whatever its outcome. A loaded one claims it
//! afterwards, and only if it was accepted. It takes the ID among the operator's and, unless it closes a
//! hold, among those of the debited bank. Both keys are kept for good, so that bank's copy is a
//! duplicate however late it comes.

use std::collections::BTreeSet;

use mendlog_base::Position;
use mendlog_ledger::{Caller, EntryContext, Ledger, Lookahead, PreparedTransfer, RequestId};
use mendlog_store::Damage;

use super::results::Results;
use super::shared_ids::{opening, possible_banks};
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::decode::{Decoded, Group};
use crate::index::Key;
use crate::open_segment::OpenSegment;

/// Those of a batch's loaded transfers' keys that the finished segments have. It is nearly always empty.
#[derive(Clone, Default)]
pub(crate) struct LoadedIds(BTreeSet<Key>);

impl LoadedIds {
    /// Searches the finished segments. Applying must not have begun.
    pub fn search(
        state_machine: &StateMachine,
        catalog: &Catalog,
        decoded: &Decoded,
    ) -> Result<Self, Damage> {
        if !decoded.prepared.has_loaded() {
            return Ok(Self::default());
        }
        let opening = opening(decoded);
        let mut keys = Vec::with_capacity(2 * decoded.entries());
        state_machine.with_ledger(|ledger| {
            let groups = decoded.groups.iter().filter(|it| decoded.is_loaded(it));
            for transfer in groups.flat_map(|it| transfers(decoded, it)) {
                let banks = possible_banks(ledger, &opening, transfer.debit);
                keys.extend(keys_of(transfer, banks.map(Caller::Bank)));
            }
        });
        let owners = catalog.look_up_finished(&state_machine.shared.store, &keys)?;
        let owned = keys.into_iter().zip(owners).filter(|it| it.1.is_some());
        Ok(Self(owned.map(|it| it.0).collect()))
    }

    /// Runs one request of loaded transfers. Returns whether its first transfer was accepted.
    #[cold]
    pub(super) fn run(
        &self,
        ledger: &mut Ledger,
        open: &OpenSegment,
        (decoded, batch): (&Decoded, &mut Lookahead),
        (id, group): (RequestId, &Group),
        first: EntryContext,
        results: &mut Results,
    ) -> bool {
        let mut claims = Vec::with_capacity(2 * group.operations.len());
        for (transfer, nth) in transfers(decoded, group).zip(0..) {
            let bank = ledger.bank_of(transfer.debit).map(Caller::Bank);
            claims.extend(keys_of(transfer, bank).map(|key| (key, group.first + nth)));
        }
        let duplicate = self.first_duplicate(open, &claims);
        let accepted = ledger.load(
            batch,
            (id, group.operations.clone()),
            first,
            |nth| duplicate == Some(group.first + nth as u64),
            |applied| results.add(applied),
        );
        let end = group.first + accepted as u64;
        open.claim(&claims[..claims.partition_point(|it| it.1 < end)]);
        accepted > 0
    }

    /// The first position among `claims` whose key is in use, or would be if all those before it were made.
    fn first_duplicate(&self, open: &OpenSegment, claims: &[(Key, Position)]) -> Option<Position> {
        let keys = Vec::from_iter(claims.iter().map(|it| it.0));
        let mut owners = vec![None; keys.len()];
        open.look_up(&keys, &mut owners);
        let mut owned = claims.iter().zip(owners);
        let owned = owned.find(|((key, _), owner)| owner.is_some() || self.0.contains(key));
        let mut sorted = claims.to_vec();
        sorted.sort_unstable();
        let repeated = sorted.array_windows().filter(|[a, b]| a.0 == b.0);
        let repeated = repeated.map(|[_, later]| later.1);
        repeated.chain(owned.map(|(claim, _)| claim.1)).min()
    }
}

fn transfers<'a>(
    decoded: &'a Decoded,
    group: &Group,
) -> impl Iterator<Item = &'a PreparedTransfer> + use<'a> {
    let operations = decoded.prepared.operations()[group.operations.clone()].iter();
    operations.filter_map(|it| it.as_transfer())
}

/// The keys that a loaded transfer takes if one of `banks` owns its debit account.
fn keys_of(
    transfer: &PreparedTransfer,
    banks: impl IntoIterator<Item = Caller>,
) -> impl Iterator<Item = Key> {
    let banks = banks.into_iter().filter(|_| !transfer.closes_hold());
    let senders = [Caller::Operator].into_iter().chain(banks);
    senders.map(|sender| Key::transfer(sender, transfer.id))
}
