//! Runs requests of [loaded transfers](mendlog_ledger::Loading), and claims their IDs.
//!
//! Any other transfer claims its ID before it runs, whatever its outcome. A loaded one claims it
//! afterwards, and only if it was accepted. It takes the ID among the operator's, and among those of each
//! bank that can have sent it: the debited bank and, if it closes a hold, the credited one. The keys are
//! kept for good, so a bank's copy is a duplicate however late it comes.
//!
//! From level 7, only the banks' keys must be free. The operator's stays with the first transfer that has the ID.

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
        let groups = decoded.groups.iter().filter(|it| decoded.is_loaded(it));
        let loaded = groups.flat_map(|it| transfers(decoded, it));
        let mut keys = Vec::with_capacity(2 * operations.len());
        let (_, banks) = state_machine.with_ledger(|ledger| {
            keys.extend(loaded.clone().filter_map(|it| payees_key(ledger, it.1)));
            ledger.debited_banks(operations)
        });
        let opening = opening(decoded);
        let mut bank_keys = vec![None; operations.len()];
        for (index, transfer) in loaded {
            bank_keys[index] = banks[index].map(|it| bank_key(it, transfer));
            keys.push(Key::transfer(Caller::Operator, transfer.id));
            keys.extend(bank_keys[index]);
            for account in [transfer.debit, transfer.credit] {
                keys.extend(opening_banks(&opening, account).map(|it| bank_key(it, transfer)));
            }
        }
        let owners = catalog.look_up_finished(&state_machine.shared.store, &keys)?;
        let owned = keys.into_iter().zip(owners).filter(|it| it.1.is_some());
        let owned = owned.map(|it| it.0).collect();
        Ok(Self { bank_keys, owned })
    }

    /// Runs one request of loaded transfers. Returns whether its first transfer has taken the operator's
    /// key, by which a retry then finds the request.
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
            let opened_since = || Some(bank_key(ledger.bank_of(transfer.debit)?, transfer));
            let payers = self.bank_keys[index].or_else(opened_since);
            let payees = payees_key(ledger, transfer).filter(|&it| Some(it) != payers);
            let keys = [Some(own), payers, payees];
            claims.extend(
                keys.into_iter()
                    .flatten()
                    .map(|key| (key, group.first + nth)),
            );
        }
        let first_claim = claims.first().copied();
        let mut taken = self.taken(open, &claims);
        if ledger.loads_ids_by_bank() && !taken.is_empty() {
            let own = transfers(decoded, group).map(|it| Key::transfer(Caller::Operator, it.1.id));
            let own = BTreeSet::from_iter(own);
            let left = BTreeSet::from_iter(taken.extract_if(.., |it| own.contains(&it.0)));
            claims.retain(|it| !left.contains(it));
        }
        let duplicate = taken.iter().map(|it| it.1).min();
        let accepted = ledger.load(
            batch,
            (id, group.operations.clone()),
            first,
            |nth| duplicate == Some(group.first + nth as u64),
            |applied| results.add(applied),
        );
        let end = group.first + accepted as u64;
        open.claim(&claims[..claims.partition_point(|it| it.1 < end)]);
        accepted > 0 && claims.first().copied() == first_claim
    }

    /// Those of `claims` whose keys are in use, or would be if all the claims before them were made.
    fn taken(&self, open: &OpenSegment, claims: &[(Key, Position)]) -> Vec<(Key, Position)> {
        let keys = Vec::from_iter(claims.iter().map(|it| it.0));
        let mut owners = vec![None; keys.len()];
        open.look_up(&keys, &mut owners);
        let owned = claims.iter().zip(owners);
        let owned = owned.filter(|((key, _), owner)| owner.is_some() || self.owned.contains(key));
        let mut sorted = claims.to_vec();
        sorted.sort_unstable();
        let repeated = sorted.array_windows().filter(|[a, b]| a.0 == b.0);
        let repeated = repeated.map(|[_, later]| *later);
        repeated.chain(owned.map(|it| *it.0)).collect()
    }
}

/// A request's transfers, each with its index among the batch's operations.
fn transfers<'a>(
    decoded: &'a Decoded,
    group: &Group,
) -> impl Iterator<Item = (usize, &'a PreparedTransfer)> + Clone + use<'a> {
    let operations = decoded.prepared.operations();
    let indexes = group.operations.clone();
    indexes.filter_map(|index| Some((index, operations[index].as_transfer()?)))
}

fn bank_key(bank: BankId, transfer: &PreparedTransfer) -> Key {
    Key::transfer(Caller::Bank(bank), transfer.id)
}

/// The key that a loaded post or void takes among the credited bank's IDs.
fn payees_key(ledger: &Ledger, transfer: &PreparedTransfer) -> Option<Key> {
    let payee = transfer.closes_hold().then_some(transfer.credit)?;
    Some(bank_key(ledger.bank_of(payee)?, transfer))
}
