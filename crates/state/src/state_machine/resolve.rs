//! Resolving: the work that can be done for a batch before it is applied, namely decoding the batch
//! and searching the index for its IDs.
//!
//! A sender's transfer ID is used up by the first entry that carries it, whether that entry was
//! accepted or refused. So searching the finished segments for duplicates does not depend on any
//! balance, and many batches can be resolved in parallel. [`apply`](crate::Writer::apply), which
//! takes one batch at a time, only has to search the segments that were not yet finished when the
//! batch was resolved.
//!
//! The search's result depends on where the ID window starts, which epoch is open, and which clients are
//! in memory. If any of those has changed by the time the batch is applied, `apply` repeats the search.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use mendlog_base::memory::prefetch_later;
use mendlog_base::{Level, Position};
use mendlog_ledger::{BankId, Caller, Clients, Operation, RequestId, Seen, TransferId};
use mendlog_store::{Batch, Damage};
use parking_lot::RwLockReadGuard;

use super::Shared;
use super::loading::LoadedIds;
use super::shared_ids::{SharedIds, possible_keys, taken_before_raise};
use super::spent_names::{Among, Names};
use super::unshared_ids::UnsharedIds;
use crate::StateMachine;
use crate::catalog::Catalog;
use crate::client_table::ClientHistory;
use crate::decode::{Decoded, Group};
use crate::id_hashes::{LANES, hash_ids};
use crate::index::Key;

/// A decoded batch whose IDs have already been looked up on disk.
pub struct Resolved {
    pub(crate) decoded: Arc<Decoded>,
    pub(crate) search_result: IdSearchResult,
}

impl Resolved {
    /// Returns the batch.
    pub fn batch(&self) -> &Batch {
        &self.decoded.batch
    }

    /// Returns the position of the first entry of a kind that this version does not know. A batch
    /// with such an entry must not be applied: a newer version would give the entry an effect, and
    /// every later outcome could depend on that effect.
    pub fn unknown_entry(&self) -> Option<Position> {
        self.decoded.unknown_entry
    }
}

/// A request that the in-memory client table cannot classify as new or repeated, so that the disk
/// must be searched. The fields are the index of its [`Group`], its ID, and what the client table
/// did know.
type Unsure = (usize, RequestId, Seen);

/// The result of searching history for a batch's transfer IDs and request IDs, as far as the search
/// has got.
#[derive(Clone)]
pub(crate) struct IdSearchResult {
    /// The state machine that was searched. A state transfer replaces the state machine with a new
    /// one, possibly at a different position, and this result is not valid for the new one.
    pub state_machine: Weak<Shared>,
    /// How many segments, counted from the start of the log, the search has covered.
    pub segments: u32,
    /// How many epochs had left the ID window when the search was made. The search must be repeated
    /// if this changes.
    pub horizon: u32,
    /// The ledger's level when the search was made. The search must be repeated after a raise.
    pub level: Level,
    /// How many segments the log had when the in-memory client table was last flushed to disk
    /// before the search. The search must be repeated after another flush.
    pub clients_flushed_through: u32,
    /// Maps a group's index to its client's highest request number in the client tables on disk.
    /// Only groups whose clients had to be looked up on disk are included.
    pub highest_flushed: BTreeMap<usize, u64>,
    /// For each group, whether its request ID is known to have been used.
    pub repeated: Vec<bool>,
    /// The transfer IDs that have not been found in history, as index keys, each with the position
    /// of its entry in this batch. `apply` inserts these keys into the index.
    pub claims: Arc<Vec<(Key, Position)>>,
    /// For each entry of the batch, whether an earlier entry has already used its transfer ID.
    pub taken: Vec<bool>,
    /// It depends on the accounts, so `apply` checks that it is complete.
    pub shared_ids: SharedIds,
    /// Filled in just before the batch is applied, because it depends on the accounts.
    pub loaded_ids: LoadedIds,
    /// The names that earlier duplicates have spent, and the owners of this batch's duplicates.
    pub names: Names,
    /// The banks' IDs that the operator may have used without naming a bank.
    pub unshared_ids: UnsharedIds,
}

impl StateMachine {
    /// Decodes a batch and looks its IDs up on disk. Resolving changes nothing, so it can run for
    /// many batches at once, well ahead of `apply`, and even for a batch that is never committed.
    pub fn resolve(&self, batch: Batch) -> Result<Resolved, Damage> {
        let decoded = Arc::new(Decoded::new(batch, &self.shared.accounts));
        let search_result = self.with_catalog(|catalog| self.search(catalog, &decoded))?;
        Ok(Resolved {
            decoded,
            search_result,
        })
    }

    /// Like [`resolve`](Self::resolve), but returns `None` instead of reading the disk or waiting
    /// for `apply`.
    pub fn try_resolve(&self, batch: Batch) -> Option<Resolved> {
        let decoded = Arc::new(Decoded::new(batch, &self.shared.accounts));
        let catalog = self.catalog();
        let look_up = |among, keys: &[Key]| match among {
            Among::InUse => catalog
                .look_up_finished_cached(&self.shared.store, keys)
                .ok_or(()),
            Among::Kept => Err(()),
        };
        let search_result = self
            .search_with(
                &catalog,
                &decoded,
                self.shared.clients.try_read()?,
                look_up,
                |_| Err(()),
                |_| Err(()),
            )
            .ok()?;
        Some(Resolved {
            decoded,
            search_result,
        })
    }

    /// Searches every finished segment in the catalog.
    pub(crate) fn search(
        &self,
        catalog: &Catalog,
        decoded: &Decoded,
    ) -> Result<IdSearchResult, Damage> {
        let look_up = |among, keys: &[Key]| self.look_up_unknown(catalog, among, keys);
        let history = |id| catalog.clients.history(&self.shared.store, id);
        let mut search_result = self.search_with(
            catalog,
            decoded,
            self.shared.clients.read(),
            look_up,
            history,
            |id| self.first_use_by_a_bank(catalog, id),
        )?;
        // These depend on the accounts, which seldom change before the batch is applied.
        if !decoded.authored.is_empty() {
            let batch = (decoded, &search_result.repeated[..]);
            let (_, keys) = self.with_ledger(|it| possible_keys(it, catalog.level, batch));
            let names = &mut search_result.names;
            search_result.shared_ids = SharedIds::search(self, catalog, batch, &keys, names)?;
        }
        Ok(search_result)
    }

    /// Searches for the batch's request IDs and transfer IDs. `look_up` searches the ID index, and
    /// `history` reads a client's rows from the client tables on disk.
    fn search_with<E>(
        &self,
        catalog: &Catalog,
        decoded: &Decoded,
        clients: RwLockReadGuard<Clients>,
        look_up_among: impl Fn(Among, &[Key]) -> Result<Vec<Option<Position>>, E>,
        history: impl Fn(RequestId) -> Result<ClientHistory, E>,
        first_use_by_a_bank: impl Fn(TransferId) -> Result<Option<Position>, E>,
    ) -> Result<IdSearchResult, E> {
        let look_up = |keys: &[Key]| look_up_among(Among::InUse, keys);
        let groups = &decoded.groups;
        let mut repeated = vec![false; decoded.groups.len()];
        // Find the requests that have already run. `apply` checks again, but checking here gets the
        // disk reads done early, and lets the code below skip those requests.
        let mut highest_flushed = BTreeMap::new();
        let mut unsure = Vec::new();
        for (nth, id, seen) in Self::mark_used(clients, groups, &mut repeated) {
            if seen == Seen::AskTables {
                let history = history(id)?;
                repeated[nth] = id.number <= history.request_floor(catalog.horizon_epochs);
                highest_flushed.insert(nth, history.highest());
            }
            if !repeated[nth] {
                unsure.push((nth, id, seen));
            }
        }
        Self::mark_spilled(&unsure, &mut repeated, look_up)?;
        decoded.mark_inner_repeats(&mut repeated);

        // Collect the transfer IDs to look up, leaving out repeated requests. A repeated request's
        // IDs are all in the index, so looking them up could cost a disk read each.
        let claims = claims_of(decoded, &repeated);
        let mut taken = vec![false; decoded.entries()];
        for position in taken_before_raise(catalog, decoded, look_up)? {
            taken[decoded.offset(position)] = true;
        }
        let unshared_ids = match catalog.level >= Level::V6 {
            true => UnsharedIds::search(
                catalog,
                (decoded, &repeated),
                self.unshared_through(),
                look_up,
                first_use_by_a_bank,
            )?,
            false => UnsharedIds::default(),
        };
        let state_machine = Arc::downgrade(&self.shared);
        let segments = catalog.open().number;
        let mut search_result = IdSearchResult {
            state_machine,
            segments,
            horizon: catalog.horizon_epochs,
            level: catalog.level,
            clients_flushed_through: catalog.clients.flushed_through(),
            highest_flushed,
            repeated,
            claims: Arc::new(claims),
            taken,
            shared_ids: SharedIds::default(),
            loaded_ids: LoadedIds::default(),
            names: Names::default(),
            unshared_ids,
        };
        let owned = search_result.drop_owned_claims(decoded, look_up)?;
        let spent = (search_result.names).search_batch(catalog, decoded, &owned, &look_up_among)?;
        if !spent.is_empty() {
            let is_spent = |position: &Position| spent.binary_search(position).is_ok();
            Arc::make_mut(&mut search_result.claims).retain(|it| !is_spent(&it.1));
            for position in spent {
                search_result.taken[decoded.offset(position)] = true;
            }
        }
        Ok(search_result)
    }

    /// Sets `repeated` for each group whose request ID the in-memory client table knows to be used.
    /// Returns the groups that cannot be decided without reading the disk.
    pub(crate) fn mark_used(
        clients: RwLockReadGuard<Clients>,
        groups: &[Group],
        repeated: &mut [bool],
    ) -> Vec<Unsure> {
        let mut ids = Vec::with_capacity(groups.len());
        ids.extend(groups.iter().filter_map(|group| group.request));
        let mut seen = clients.check_all(&ids).into_iter();
        drop(clients);
        let mut unsure = Vec::new();
        for (nth, (group, repeated)) in groups.iter().zip(repeated).enumerate() {
            match group
                .request
                .and_then(|id| Some((id, seen.next()?)))
                .filter(|_| !*repeated)
            {
                Some((_, Seen::Used)) => *repeated = true,
                Some((id, seen @ (Seen::AskIndex | Seen::AskTables))) => {
                    unsure.push((nth, id, seen))
                }
                Some((_, Seen::New)) | None => {}
            }
        }
        unsure
    }

    /// Looks up the request ID of each `unsure` group in the ID index, with `look_up`. Sets
    /// `repeated` for each group whose ID is found there.
    pub(crate) fn mark_spilled<E>(
        unsure: &[Unsure],
        repeated: &mut [bool],
        look_up: impl FnOnce(&[Key]) -> Result<Vec<Option<Position>>, E>,
    ) -> Result<(), E> {
        if unsure.is_empty() {
            return Ok(());
        }
        let keys: Vec<Key> = unsure.iter().map(|&(_, id, _)| Key::request(id)).collect();
        for (&(nth, ..), found) in unsure.iter().zip(look_up(&keys)?) {
            repeated[nth] = found.is_some();
        }
        Ok(())
    }
}

impl IdSearchResult {
    /// Looks up each key in `claims`. If a key is found, its ID is a duplicate: the key is removed
    /// from `claims`, and its entry is marked in `taken`. Returns those entries, each with its owner.
    pub fn drop_owned_claims<E>(
        &mut self,
        decoded: &Decoded,
        look_up: impl FnOnce(&[Key]) -> Result<Vec<Option<Position>>, E>,
    ) -> Result<Vec<(Position, Position)>, E> {
        let mut owned = Vec::new();
        let mut owners =
            look_up(&self.claims.iter().map(|&(key, _)| key).collect::<Vec<_>>())?.into_iter();
        Arc::make_mut(&mut self.claims).retain(|&(_, position)| {
            let Some(owner) = owners.next().flatten() else {
                return true;
            };
            self.taken[decoded.offset(position)] = true;
            owned.push((position, owner));
            false
        });
        Ok(owned)
    }
}

/// Returns the index key of an operation's transfer ID, or `None` if the operation has no transfer
/// ID.
pub(crate) fn claim_of(sender: Caller, operation: &Operation) -> Option<Key> {
    let id = operation.as_transfer()?.id;
    (id != TransferId::NIL).then(|| Key::transfer(sender, id))
}

/// Returns what [`claim_of`] gives for each operation of the requests that are not `repeated`, with
/// the operation's position. [Loaded transfers](super::loading) are left out.
fn claims_of(decoded: &Decoded, repeated: &[bool]) -> Vec<(Key, Position)> {
    let mut claims = Vec::with_capacity(decoded.prepared.operations().len());
    let mut unhashed = UnhashedIds::NONE;
    for (group, &is_repeated) in decoded.groups.iter().zip(repeated) {
        let claims_now = !is_repeated && !decoded.is_loaded(group);
        let Some(request) = group.request.filter(|_| claims_now) else {
            continue;
        };
        for (operation, nth) in decoded.prepared.operations()[group.operations.clone()]
            .iter()
            .zip(0..)
        {
            prefetch_later(operation);
            let Some(id) = operation.as_transfer().map(|it| it.id) else {
                continue;
            };
            if unhashed.len == LANES || request.caller == Caller::Operator {
                unhashed.hash_into(&mut claims);
            }
            match request.caller {
                Caller::Operator => {
                    claims.push((Key::transfer(Caller::Operator, id), group.first + nth))
                }
                Caller::Bank(bank) => {
                    unhashed.ids[unhashed.len] = id;
                    unhashed.entries[unhashed.len] = (bank, group.first + nth);
                    unhashed.len += 1;
                }
            }
        }
    }
    unhashed.hash_into(&mut claims);
    claims
}

/// Banks' transfer IDs that wait to be hashed together.
struct UnhashedIds {
    ids: [TransferId; LANES],
    entries: [(BankId, Position); LANES],
    len: usize,
}

impl UnhashedIds {
    const NONE: Self = Self {
        ids: [TransferId::NIL; LANES],
        entries: [(BankId(0), Position(0)); LANES],
        len: 0,
    };

    #[inline(always)]
    fn hash_into(&mut self, claims: &mut Vec<(Key, Position)>) {
        if self.len == 0 {
            return;
        }
        let ids = &self.ids[..std::mem::take(&mut self.len)];
        let hashes = hash_ids(ids);
        for ((&id, &(bank, position)), &hash) in ids.iter().zip(&self.entries).zip(&hashes) {
            claims.push((Key::bank_transfer_with_hash(bank, id, hash), position));
        }
    }
}
