//! Runs requests of [loaded transfers](mendlog_ledger::Loading), and claims their IDs.
//!
//! Any other transfer claims its ID before it runs, whatever its outcome. A loaded one claims it
//! afterwards, and only if it was accepted. It takes the ID among the operator's and, unless it closes a
//! hold, among those of the debited bank. Both keys are kept for good, so that bank's copy is a
//! duplicate however late it comes.

use std::collections::BTreeSet;

use mendlog_base::Position;
use mendlog_ledger::{
    BankId, Caller, EntryContext, Ledger, Lookahead, PreparedTransfer, RequestId,
};
use mendlog_store::Damage;

use super::results::Results;
use super::shared_ids::{opening, opening_banks};
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::decode::{Decoded, Group};
use crate::index::Key;
use crate::open_segment::OpenSegment;

/// The keys of a batch's loaded transfers.
#[derive(Clone, Default)]
pub(crate) struct LoadedIds {
    /// For each operation, its key among the debited bank's IDs, if its account was open before the batch.
    bank_keys: Vec<Option<Key>>,
    /// The keys that the finished segments have. There is nearly always none.
    owned: BTreeSet<Key>,
}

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
        let operations = decoded.prepared.operations();
        let (_, banks) = state_machine.with_ledger(|it| it.debited_banks(operations));
        let opening = opening(decoded);
        let mut bank_keys = vec![None; operations.len()];
        let mut keys = Vec::with_capacity(2 * operations.len());
        let groups = decoded.groups.iter().filter(|it| decoded.is_loaded(it));
        for (index, transfer) in groups.flat_map(|it| transfers(decoded, it)) {
            bank_keys[index] = banks[index].and_then(|it| bank_key(it, transfer));
            keys.push(Key::transfer(Caller::Operator, transfer.id));
            keys.extend(bank_keys[index]);
            let opened = opening_banks(&opening, transfer.debit);
            keys.extend(opened.filter_map(|it| bank_key(it, transfer)));
        }
        let owners = catalog.look_up_finished(&state_machine.shared.store, &keys)?;
        let owned = keys.into_iter().zip(owners).filter(|it| it.1.is_some());
        let owned = owned.map(|it| it.0).collect();
        Ok(Self { bank_keys, owned })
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
        for ((index, transfer), nth) in transfers(decoded, group).zip(0..) {
            let own = Key::transfer(Caller::Operator, transfer.id);
            let opened_since = || bank_key(ledger.bank_of(transfer.debit)?, transfer);
            let keys = [Some(own), self.bank_keys[index].or_else(opened_since)];
            claims.extend(
                keys.into_iter()
                    .flatten()
                    .map(|key| (key, group.first + nth)),
            );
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
        let owned = owned.find(|((key, _), owner)| owner.is_some() || self.owned.contains(key));
        let mut sorted = claims.to_vec();
        sorted.sort_unstable();
        let repeated = sorted.array_windows().filter(|[a, b]| a.0 == b.0);
        let repeated = repeated.map(|[_, later]| later.1);
        repeated.chain(owned.map(|(claim, _)| claim.1)).min()
    }
}

/// A request's transfers, each with its index among the batch's operations.
fn transfers<'a>(
    decoded: &'a Decoded,
    group: &Group,
) -> impl Iterator<Item = (usize, &'a PreparedTransfer)> + use<'a> {
    let operations = decoded.prepared.operations();
    let indexes = group.operations.clone();
    indexes.filter_map(|index| Some((index, operations[index].as_transfer()?)))
}

/// The key that a loaded transfer takes if `bank` owns its debit account.
fn bank_key(bank: BankId, transfer: &PreparedTransfer) -> Option<Key> {
    (!transfer.closes_hold()).then(|| Key::transfer(Caller::Bank(bank), transfer.id))
}
