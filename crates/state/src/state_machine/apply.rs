//! Applies a committed batch to the state machine. This is the only stage that cannot be spread
//! over several cores.
//!
//! Applying has two phases. The first finishes the index search that
//! [`resolve`](StateMachine::resolve) began. It may fail on a damaged block, but changes nothing.
//! The second phase changes the state in memory, and cannot fail.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use mendlog_base::{Head, Level};
use mendlog_ledger::{
    Caller, Clients, Control, EntryContext, Ledger, Lookahead, Operation, Outcome, TrackedBy,
};
use mendlog_store::Damage;
use parking_lot::{Mutex, RwLockWriteGuard};

use super::id_window::WindowUse;
use super::late_claims::LateClaims;
use super::loading::LoadedIds;
use super::resolve::IdSearchResult;
use super::results::{RequestResult, Results};
use super::shared_ids::{self, SharedIds};
use super::spent_names::Among;
use super::unshared_ids::UnsharedIds;
use super::{Shared, State};
use super::{account_table, id_window};
use crate::applied_batch::AppliedBatch;
use crate::catalog::Catalog;
use crate::decode::Decoded;
use crate::index::Key;
use crate::open_segment::OpenSegment;
use crate::{Published, Resolved, StateMachine};

/// How many requests ahead a request's sender is prefetched.
const PREFETCH_REQUESTS: usize = 4;

/// The handle that applies the log to a state machine.
pub struct Writer {
    pub(super) shared: Arc<Shared>,
    /// Repeats a batch's search if that has become invalid.
    reader: StateMachine,
    published: Mutex<Arc<Published>>,
}

impl Writer {
    pub(super) fn new(reader: StateMachine) -> Self {
        Self {
            shared: reader.shared.clone(),
            published: Mutex::new(reader.published.clone()),
            reader,
        }
    }

    /// Returns the summary of the ledger after the last batch applied.
    pub fn published(&self) -> Arc<Published> {
        self.published.lock().clone()
    }

    /// Whether `batch` directly follows the last batch applied.
    pub fn is_next(&self, batch: &Resolved) -> bool {
        batch.batch().follows(self.reader.catalog().open().end())
    }

    /// Applies the next committed batch, and returns a result for each of its requests. Calls must
    /// not overlap.
    ///
    /// The batch must have no [unknown entry](Resolved::unknown_entry).
    pub fn apply(&self, batch: &Resolved) -> Result<Vec<RequestResult>, Damage> {
        assert_eq!(
            batch.unknown_entry(),
            None,
            "an entry of an unknown kind cannot be applied"
        );
        let (catalog, search_result) = self.reader.with_catalog(|catalog| {
            let mut search_result = self.refresh(catalog, batch)?;
            let requests = (&*batch.decoded, &search_result.repeated[..]);
            let shared_keys = Self::shared_keys(&self.shared.state.read(), requests);
            // An account may have been opened since the batch was resolved.
            if !search_result.shared_ids.has_all(&shared_keys) {
                let names = &mut search_result.names;
                search_result.shared_ids =
                    SharedIds::search(&self.reader, catalog, requests, &shared_keys, names)?;
            }
            search_result.loaded_ids = LoadedIds::search(&self.reader, catalog, &batch.decoded)?;
            Ok((catalog.clone(), search_result))
        })?;
        Ok(self.execute(&catalog, &batch.decoded, search_result, None))
    }

    fn shared_keys(state: &State, requests: (&Decoded, &[bool])) -> Vec<Key> {
        shared_ids::possible_keys(&state.ledger, state.level, requests)
    }

    /// Claims a committed batch's transfer IDs ahead of its turn, if those of every earlier batch have
    /// been claimed. That saves [`apply`](Self::apply) up to a fifth of its time. It changes no result, so
    /// any thread may call it at any time.
    pub fn claim_early(&self, resolved: &Resolved) {
        let catalog = self.reader.catalog();
        let (open, batch, search) = (catalog.open(), resolved.batch(), &resolved.search_result);
        if batch.start() < open.start.blocks + self.shared.segment_blocks(open)
            && search.segments == open.number
            && self.is_current(&catalog, search)
            && resolved.decoded.authored.is_empty()
            && !resolved.decoded.prepared.has_loaded()
        {
            open.claim_early(batch, &search.claims);
        }
    }

    /// Like [`apply`](Self::apply), but only if applying takes a short, bounded time. Returns
    /// `None` and changes nothing if the batch would have to read the disk, wait for a query or a
    /// snapshot, or end a segment. It also declines any operation other than a transfer, because
    /// opening an account can fault in a huge page, which takes milliseconds.
    pub fn try_apply(&self, batch: &Resolved) -> Option<Vec<RequestResult>> {
        let catalog = self.reader.catalog();
        let requests = (&*batch.decoded, &batch.search_result.repeated[..]);
        let is_quick = batch.unknown_entry().is_none()
            && self.is_current(&catalog, &batch.search_result)
            && !self.ends_segment(catalog.open(), batch.batch().head())
            && batch.decoded.prepared.has_only_transfers()
            && batch.decoded.authored.is_empty()
            && !batch.decoded.prepared.has_loaded()
            && Self::shared_keys(&*self.shared.state.try_read()?, requests).is_empty();
        if !is_quick {
            return None;
        }
        // This function must not block, and `refresh` takes a read lock on the client table. That
        // is safe because only applying takes the write lock, and batches are applied one at a
        // time.
        let search_result = self.refresh(&catalog, batch).ok()?;
        let locks = (
            self.shared.state.try_write()?,
            self.shared.clients.try_write()?,
        );
        Some(self.execute(&catalog, &batch.decoded, search_result, Some(locks)))
    }

    /// Applies a batch whose index search is complete. This phase cannot fail. If the caller does
    /// not pass in `locks`, each lock is taken here and held as briefly as possible.
    fn execute(
        &self,
        catalog: &Catalog,
        decoded: &Arc<Decoded>,
        mut search_result: IdSearchResult,
        locks: Option<(RwLockWriteGuard<State>, RwLockWriteGuard<Clients>)>,
    ) -> Vec<RequestResult> {
        let open = catalog.open();
        let parent = open.end();
        let head = decoded.batch.head();
        assert!(
            decoded.batch.follows(parent),
            "{:?} does not follow {parent:?}",
            decoded.batch
        );
        let late = match &locks {
            Some((state, _)) => LateClaims::take(&state.ledger, decoded, &mut search_result),
            None => LateClaims::take(
                &self.shared.state.read().ledger,
                decoded,
                &mut search_result,
            ),
        };
        let are_all = late.is_empty()
            && search_result.shared_ids.is_empty()
            && !decoded.prepared.has_loaded();
        for lost in open.claim_batch(&decoded.batch, &search_result.claims, are_all) {
            search_result.taken[decoded.offset(lost)] = true;
        }

        // Readers get the applied position under the state lock. So the batch's index keys,
        // outcomes and annotations must all be stored before this lock is released.
        let (state, clients) = locks.unzip();
        let mut state = state.unwrap_or_else(|| self.shared.state.write());
        let mut results = self.run(&mut state, catalog, decoded, &mut search_result, late);
        let clients = clients.unwrap_or_else(|| self.shared.clients.write());
        Self::note_requests(clients, decoded, &search_result, &mut results);
        open.claim(&results.keys);
        open.keep(&results.kept);
        open.annotate(&results.annotations);
        open.append(&decoded.batch, &results.records, &results.recipients);
        open.append_cycles(&state.ledger.take_closed_cycles());
        let applied = AppliedBatch::new(
            decoded.clone(),
            results.records,
            results.recipients,
            results.sweeps,
        );
        let applied = Arc::new(applied);
        self.shared.recent_batches.push(&applied);
        if state.level >= Level::RECEIPTS
            && let Some(key) = state.ledger.key()
        {
            let tree = &mut self.shared.maintenance.lock().tree;
            tree.push(parent, applied, open, key, state.level);
        }
        self.shared.change_trackers.note_changes(&decoded.prepared);
        state.position = head.position;
        let unshared_through = state.ledger.unshared_through();
        (self.shared.unshared_through).store(unshared_through.0, Ordering::Release);
        let horizon = state.ledger.window().horizon.epochs;
        if !catalog.follows(&state.ledger, state.level) {
            self.shared
                .maintenance
                .lock()
                .follow(&state.ledger, state.level);
        }
        let ends_segment = self.ends_segment(open, head);
        if ends_segment {
            // Flush the client table before releasing the state's lock. The flush changes the state
            // hash, so otherwise a replica's hash at this position would depend on whether it was
            // computed before or after the flush.
            self.flush_clients_if_due(open.number + 1, horizon);
        }
        let window_use = if ends_segment || horizon != catalog.horizon_epochs {
            Arc::new(WindowUse::of(&state.ledger, head.position))
        } else {
            self.published.lock().window_use.clone()
        };
        *self.published.lock() = Arc::new(Published::of(&mut state, window_use));
        let account_tables = account_table::count(&state.ledger, self.shared.store.geometry());
        drop(state);

        self.shared
            .maintenance
            .lock()
            .note_full_account_tables(account_tables);
        if ends_segment {
            self.end_segment(open.number + 1, head, account_tables);
        }
        results.request_results
    }

    /// Whether the open segment is full once it reaches `head`.
    fn ends_segment(&self, open: &OpenSegment, head: Head) -> bool {
        head.blocks - open.start.blocks >= self.shared.segment_blocks(open)
    }

    /// Whether the search that was made when the batch was resolved is still valid, and covers
    /// every segment that is on disk. If so, only in-memory segments remain to be searched. A
    /// search becomes invalid when the start of the ID window moves, when an epoch ends, when the
    /// client table is flushed, or when a state transfer replaces the state machine.
    fn is_current(&self, catalog: &Catalog, search_result: &IdSearchResult) -> bool {
        self.is_mostly_current(catalog, search_result)
            && (search_result.unshared_ids).is_current(self.reader.unshared_through())
    }

    /// Like [`Self::is_current`], apart from the operator's unshared IDs, which can be searched for by themselves.
    fn is_mostly_current(&self, catalog: &Catalog, search_result: &IdSearchResult) -> bool {
        let epoch_of = |segment| segment / catalog.geometry.epoch_segments();
        search_result.state_machine.as_ptr() == Arc::as_ptr(&self.shared)
            && epoch_of(search_result.segments) == epoch_of(catalog.open().number)
            && search_result.segments >= catalog.written()
            && search_result.horizon == catalog.horizon_epochs
            && search_result.level == catalog.level
            && search_result.clients_flushed_through == catalog.clients.flushed_through()
    }

    /// Brings a batch's ID search up to date with the batches that have been applied since it was
    /// resolved. Transfer IDs are not checked against the open segment here: `execute` checks them
    /// as it inserts them.
    fn refresh(
        &self,
        catalog: &Catalog,
        Resolved {
            decoded,
            search_result,
        }: &Resolved,
    ) -> Result<IdSearchResult, Damage> {
        let mut search_result = if self.is_current(catalog, search_result) {
            search_result.clone()
        } else if self.is_mostly_current(catalog, search_result) {
            let unshared_ids = UnsharedIds::search(
                catalog,
                (decoded, &search_result.repeated),
                self.reader.unshared_through(),
                |keys| self.reader.look_up_unknown(catalog, Among::InUse, keys),
                |id| self.reader.first_use_by_a_bank(catalog, id),
            )?;
            IdSearchResult {
                unshared_ids,
                ..search_result.clone()
            }
        } else {
            self.reader.search(catalog, decoded)?
        };
        let unsearched =
            &catalog.open_segments[(search_result.segments - catalog.written()) as usize..];
        let look_up = |open_segments: &[Arc<OpenSegment>], keys: &[Key]| {
            let mut found = vec![None; keys.len()];
            open_segments
                .iter()
                .for_each(|open_segment| open_segment.look_up(keys, &mut found));
            Ok::<_, Damage>(found)
        };
        let known = search_result.repeated.clone();
        // The search has already read the client tables on disk, so only the in-memory client table
        // and the newest segments are left to check.
        let unsure = StateMachine::mark_used(
            self.shared.clients.read(),
            &decoded.groups,
            &mut search_result.repeated,
        );
        StateMachine::mark_spilled(&unsure, &mut search_result.repeated, |keys| {
            look_up(unsearched, keys)
        })?;
        if search_result.repeated != known {
            Arc::make_mut(&mut search_result.claims).retain(|&(_, position)| {
                !search_result.repeated[decoded
                    .groups
                    .partition_point(|group| group.first <= position)
                    - 1]
            });
        }
        if let [finished @ .., _open] = unsearched
            && !finished.is_empty()
        {
            search_result.drop_owned_claims(decoded, |keys| look_up(finished, keys))?;
            search_result.shared_ids.search_also(finished);
        }
        Ok(search_result)
    }

    /// Runs the batch's requests and expiries on the ledger.
    fn run(
        &self,
        state: &mut State,
        catalog: &Catalog,
        decoded: &Decoded,
        search_result: &mut IdSearchResult,
        mut late: LateClaims,
    ) -> Results {
        let State {
            ledger,
            archive,
            loss_accepted_in_drop,
            loss_consent,
            stores,
            level,
            ..
        } = state;
        let mut results = Results::new(decoded, catalog);
        let time = decoded.batch.stamp().time;
        let batch = &mut Lookahead::new(&decoded.prepared);
        let epoch = catalog.open().number / catalog.geometry.epoch_segments();
        for (nth, group) in decoded.groups.iter().enumerate() {
            let later = decoded.groups.get(nth + PREFETCH_REQUESTS);
            if let Some(id) = later.and_then(|group| group.request) {
                ledger.prefetch_sender(id.caller);
            }
            if let Some(id) = group.request {
                ledger.count_entries(id.caller, epoch, group.operations.len());
            }
            if search_result.repeated[nth] {
                results.conclude(group, None);
                continue;
            }
            let operations = &decoded.prepared.operations()[group.operations.clone()];
            let control = |operation| decoded.prepared.control(operation);
            let first_control = control(&operations[0]);
            let offset = decoded.offset(group.first);
            let caller = group.request.map_or(Caller::Operator, |id| id.caller);
            let taken = &mut search_result.taken[offset..][..operations.len()];
            let open = catalog.open();
            let unshared = &search_result.unshared_ids;
            if !unshared.is_empty() {
                ledger.doubt_ids(unshared.in_doubt(ledger, catalog, decoded, group));
            }
            let claim_own = late.claimer(ledger, open, decoded, group);
            search_result
                .shared_ids
                .claim(ledger, open, decoded, group, taken, claim_own);
            // The ledger cannot see the index or the archive, so it takes one `taken` flag for each
            // operation to learn what they rule out. For a transfer, the flag means that its ID is
            // in use. A move of the horizon has no ID, so the same flag tells the ledger that the
            // new horizon is invalid and must be refused.
            if let (Some(&Control::MoveHorizon(to)), 1) = (first_control, operations.len()) {
                taken[0] = !id_window::is_sound(to, catalog, ledger.window(), *archive);
            }
            let is_controls = caller == Caller::Operator && first_control.is_some();
            if is_controls && *level >= Level::V4 {
                for (operation, is_refused) in operations.iter().zip(&mut *taken) {
                    if let Some(control) = control(operation) {
                        *is_refused |= !Arc::make_mut(stores).apply(control);
                    }
                }
            }
            let has_duplicates = taken.contains(&true);
            let spend_names = |ledger: &mut Ledger, results: &mut Results| {
                if ledger.take_unkept_id() || has_duplicates {
                    (search_result.names).spend(ledger, catalog, decoded, group, results);
                }
            };
            // The request that a restore logs has no seed and a public client ID, so the ledger's
            // secret key must not be derived from that request.
            let is_restore = matches!(first_control, Some(Control::Restored(_)));
            if let Some(id) = group.request.filter(|_| !is_restore) {
                ledger.note_request(id, time, decoded.key_seed.as_ref());
            }
            let first = EntryContext {
                caller,
                time,
                position: group.first,
            };
            if ledger.restores().is_closed()
                && *level >= Level::V5
                && first_control.is_none()
                && let Some(id) = group.request
                && let Some(refusal) = id.kept_refusal(ledger.restores().incarnation())
            {
                ledger.withhold(operations, first, taken, refusal, |it| results.add(it));
                spend_names(ledger, &mut results);
                results.answer(group);
                continue;
            }
            if let Some(id) = group.request.filter(|_| decoded.is_loaded(group)) {
                let loaded_ids = &search_result.loaded_ids;
                let batch = (decoded, &mut *batch);
                taken[0] = !loaded_ids.run(ledger, open, batch, (id, group), first, &mut results);
                results.answer(group);
                continue;
            }
            // The primary logs no such request, unless it follows `BeginLoading` in the same batch.
            if ledger.loading().is_closed()
                && (caller != Caller::Operator || operations[0].as_transfer().is_some())
            {
                let refusal = Outcome::NotPermitted;
                ledger.withhold(operations, first, taken, refusal, |it| results.add(it));
                spend_names(ledger, &mut results);
                results.answer(group);
                continue;
            }
            if caller == Caller::Operator && group.request.is_some() {
                let joint = decoded.joint.get(&group.first);
                let range = group.operations.clone();
                if let Some(outcome) = ledger.review(&decoded.prepared, range, first, joint, taken)
                {
                    ledger.withhold(operations, first, taken, outcome, |it| results.add(it));
                    spend_names(ledger, &mut results);
                    results.answer(group);
                    continue;
                }
            }
            ledger.apply_from(
                batch,
                group.operations.start,
                first,
                taken,
                #[inline(always)]
                |applied| results.add(applied),
            );
            spend_names(ledger, &mut results);
            let records = &mut results.records[offset..];
            search_result
                .shared_ids
                .note_payers_outcomes(ledger, decoded, group, records);
            if is_controls {
                for &control in operations.iter().filter_map(control) {
                    archive.apply(&Operation::Control(control));
                    if let Some(epochs) = archive.consented_epochs(control, *level) {
                        *loss_consent = Some(crate::LossConsent {
                            position: group.first,
                            time,
                            epochs,
                        });
                    }
                    if !stores.is_dropping() {
                        *loss_accepted_in_drop = 0;
                    } else if let Control::AcceptArchiveLoss { epochs } = control {
                        *loss_accepted_in_drop = epochs.min(archive.archived_epochs);
                    }
                }
                if let Some(&Control::RaiseLevel(raised)) = first_control {
                    *level = raised.max(*level);
                    ledger.set_level(*level);
                    if let Some(id) = group.request {
                        ledger.note_raise_by(id.client, raised);
                    }
                }
            }
            if group.request.is_some() {
                results.answer(group);
            }
        }
        ledger.doubt_ids(Default::default());
        let returns = ledger.take_accepted_returns();
        if *level >= Level::V4 {
            let keys = returns
                .iter()
                .map(|it| (Key::payment_return(it.payment, it.earlier), it.position));
            results.keys.extend(keys);
        }
        results
    }

    /// Records each request that ran in the client table. A request's ID is also added to the
    /// keys for the ID index, in two cases: the client table had no room for the request, or a retry
    /// could not find the request through its first transfer's ID.
    fn note_requests(
        mut clients: RwLockWriteGuard<Clients>,
        decoded: &Decoded,
        search_result: &IdSearchResult,
        results: &mut Results,
    ) {
        for (nth, group) in decoded.groups.iter().enumerate() {
            let Some(id) = group.request.filter(|_| !search_result.repeated[nth]) else {
                continue;
            };
            let flushed = search_result
                .highest_flushed
                .get(&nth)
                .copied()
                .unwrap_or(0);
            let offset = decoded.offset(group.first);
            let is_transfer = decoded.prepared.has_only_transfers()
                || decoded.prepared.operations()[group.operations.start]
                    .as_transfer()
                    .is_some();
            let owns_first_id = is_transfer
                && !search_result.taken[offset]
                && !(results.records[offset].outcome()).is_some_and(Outcome::leaves_id_unused);
            if clients.insert(id, flushed) == TrackedBy::IdIndex || !owns_first_id {
                results.keys.push((Key::request(id), group.first));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Timestamp, View};
    use mendlog_ledger::{
        AccountId, ClientId, Reference, Request, RequestId, Transfer, TransferId, TransferKind,
    };
    use mendlog_store::{Geometry, LedgerId, MemoryDisk, Store};

    use super::*;
    use crate::{Handles, seal};

    #[test]
    fn attempts_give_up_while_a_lock_is_held_and_leave_the_transfer_id_unused() {
        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            LedgerId(7),
            Geometry::default(),
            0,
        );
        let Handles {
            writer,
            reader: state_machine,
            ..
        } = StateMachine::open(&store, None, 1).finish().unwrap();
        let transfer = Transfer {
            id: TransferId(1),
            kind: TransferKind::Immediate,
            debit: AccountId(1),
            credit: AccountId(2),
            amount: 3,
            linked: false,
            created_at: None,
            named_by_date: false,
            id_checked: false,
            terms: mendlog_ledger::Terms::NONE,
            loaded: false,
            reference: Reference::EMPTY,
        };
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: 1,
        };
        let request = Request::new(id, &[Operation::Transfer(transfer)]).unwrap();
        let batch = seal(
            store.ledger(),
            Head::GENESIS,
            View(1),
            Timestamp(1),
            &[request],
            &[],
        );

        let applying = state_machine.shared.clients.write();
        assert!(state_machine.try_resolve(batch.clone()).is_none());
        drop(applying);
        let resolved = state_machine.try_resolve(batch).unwrap();

        state_machine.with_ledger(|_| assert_eq!(writer.try_apply(&resolved), None));
        let resolving = state_machine.shared.clients.read();
        assert_eq!(writer.try_apply(&resolved), None);
        drop(resolving);

        let results = writer.try_apply(&resolved).unwrap();
        let receipt = results[0].answer.as_ref().expect("it is new");
        assert_ne!(receipt.outcomes[0], Outcome::DuplicateId);
    }
}
