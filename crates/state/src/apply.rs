//! Running a committed batch. This is the one stage that cannot be spread over cores.
//!
//! It first finishes the search that [`resolve`](StateMachine::resolve) began, which may meet
//! damage but changes nothing. From there on it works in memory and cannot fail.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Few, Head, Position};
use mendlog_ledger::{Caller, Clients, Operation, Outcome, Posting, TrackedBy};
use mendlog_store::Damage;
use parking_lot::RwLockWriteGuard;

use crate::catalog::Catalog;
use crate::feed::Recipients;
use crate::index::Key;
use crate::open_segment::OpenSegment;
use crate::outcome::OutcomeRecord;
use crate::resolve::{Decoded, Findings, Group};
use crate::snapshot::{Mark, Scan};
use crate::state_machine::{State, Stats};
use crate::{Resolved, StateMachine, account_table};

/// The first segment's blocks. Each is twice the last up to the geometry's limit, so that a small
/// ledger has segments, runs and checkpoints too, and a fault in them does not lie hidden until it
/// is large.
const FIRST_SEGMENT_BLOCKS: u64 = 64;
/// For each account, the memory that goes to the newest part of the index. A retry, a duplicate or
/// a look-up is most often of something recent, and a duplicate costs a read on every replica. It
/// comes out of the 128 bytes that an account is allowed, of which it uses 83.
const FRESH_RUN_BYTES: usize = 16;
/// Requests smaller than this are prefetched together. The ledger sees to larger ones itself.
const PREFETCH_WINDOW: usize = 32;

/// Where a request's entries are, and what came of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub first: Position,
    pub outcomes: Few<Outcome, 8>,
}

/// What came of one request in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestResult {
    Ran(Receipt),
    /// Its number had been used, so its entries only hold their places. See
    /// [`StateMachine::look_up_retry`].
    Repeated,
}

/// What running a batch leaves behind.
struct Results {
    verdicts: Vec<RequestResult>,
    records: Vec<OutcomeRecord>,
    recipients: Vec<Recipients>,
    /// Milestones, and the names of requests that could not otherwise be found.
    keys: Vec<(Key, Position)>,
}

impl StateMachine {
    /// Runs the next committed batch, and gives a verdict for each of its requests. One call at a
    /// time.
    ///
    /// The batch must have no [unknown entry](Resolved::unknown_entry).
    pub fn apply(&self, batch: &Resolved) -> Result<Vec<RequestResult>, Damage> {
        assert_eq!(
            batch.unknown_entry(),
            None,
            "an entry of an unknown kind cannot be applied"
        );
        let (catalog, findings) =
            self.with_catalog(|catalog| Ok((catalog.clone(), self.refresh(catalog, batch)?)))?;
        Ok(self.execute(catalog.open(), &batch.decoded, findings, None))
    }

    /// [`apply`](Self::apply), if that takes a short time which depends only on the size of the
    /// batch. Otherwise it changes nothing: if it would have to read the disk, wait for a query or
    /// a snapshot, end a segment, or grow the table of accounts, whose huge pages can take
    /// milliseconds to fault in.
    pub fn try_apply(&self, batch: &Resolved) -> Option<Vec<RequestResult>> {
        let catalog = self.catalog();
        let is_quick = batch.unknown_entry().is_none()
            && self.is_current(&catalog, &batch.findings)
            && !self.ends_segment(catalog.open(), batch.batch().head())
            && batch
                .decoded
                .operations
                .iter()
                .all(|operation| operation.as_transfer().is_some());
        if !is_quick {
            return None;
        }
        // Only `apply` writes to the table of clients, so this does not wait for it.
        let findings = self.refresh(&catalog, batch).ok()?;
        let locks = (self.0.state.try_write()?, self.0.clients.try_write()?);
        Some(self.execute(catalog.open(), &batch.decoded, findings, Some(locks)))
    }

    /// The part that cannot fail. Without `locks`, it waits for each one and holds it as briefly as
    /// it can.
    fn execute(
        &self,
        open: &OpenSegment,
        decoded: &Decoded,
        mut findings: Findings,
        locks: Option<(RwLockWriteGuard<State>, RwLockWriteGuard<Clients>)>,
    ) -> Vec<RequestResult> {
        let head = decoded.batch.head();
        assert!(
            decoded.batch.follows(open.end()),
            "{:?} does not follow {:?}",
            decoded.batch,
            open.end()
        );
        open.claim(&findings.claims, |lost| {
            findings.taken[decoded.offset(lost)] = true
        });

        // Readers learn the position under this lock, so all that they may look for is in place by
        // then.
        let (state, clients) = locks.unzip();
        let mut state = state.unwrap_or_else(|| self.0.state.write());
        let mut results = self.run(&mut state, decoded, &findings);
        let clients = clients.unwrap_or_else(|| self.0.clients.write());
        Self::note_requests(clients, decoded, &findings, &mut results.keys);
        open.claim(&results.keys, |_| {});
        open.append(&decoded.batch, &results.records, &results.recipients);
        self.0.watches.tell(&decoded.operations);
        state.position = head.position;
        let stats = Stats::at(&state.ledger, state.archive);
        self.0
            .published
            .lock()
            .limits
            .clone_from(state.ledger.limits());
        let account_tables = account_table::count(&state.ledger, self.0.store.geometry());
        drop(state);

        *self.0.stats.lock() = stats;
        self.0.maintenance.lock().account_tables_full = account_tables;
        if self.ends_segment(open, head) {
            self.end_segment(open.number + 1, head, account_tables);
        }
        results.verdicts
    }

    /// Whether the open segment is full once it reaches `head`.
    fn ends_segment(&self, open: &OpenSegment, head: Head) -> bool {
        let limit = u64::from(self.0.store.geometry().segment_blocks);
        head.blocks - open.start.blocks >= limit.min(FIRST_SEGMENT_BLOCKS << open.number.min(32))
    }

    /// Whether these findings cover every segment that is on disk, so that the rest of the search
    /// is in memory.
    fn is_current(&self, catalog: &Catalog, findings: &Findings) -> bool {
        findings.state_machine.as_ptr() == Arc::as_ptr(&self.0)
            && findings.segments >= catalog.written()
    }

    /// Brings a batch's findings up to date, but for the transfer IDs in the open segment.
    fn refresh(
        &self,
        catalog: &Catalog,
        Resolved { decoded, findings }: &Resolved,
    ) -> Result<Findings, Damage> {
        let usable = self.is_current(catalog, findings);
        let mut findings = if usable {
            findings.clone()
        } else {
            self.search(catalog, decoded)?
        };
        let unsearched = &catalog.open_segments[(findings.segments - catalog.written()) as usize..];
        let look_up = |open_segments: &[Arc<OpenSegment>], keys: &[Key]| {
            let mut found = vec![None; keys.len()];
            open_segments
                .iter()
                .for_each(|open_segment| open_segment.look_up(keys, &mut found));
            Ok::<_, Damage>(found)
        };
        let known = findings.repeated.clone();
        Self::mark_repeats(
            self.0.clients.read(),
            &decoded.groups,
            &mut findings.repeated,
            |keys| look_up(unsearched, keys),
        )?;
        if findings.repeated != known {
            findings.claims.retain(|&(_, position)| {
                !findings.repeated[decoded
                    .groups
                    .partition_point(|group| group.first <= position)
                    - 1]
            });
        }
        if let [finished @ .., _open] = unsearched
            && !finished.is_empty()
        {
            findings.strike_owned(decoded, |keys| look_up(finished, keys))?;
        }
        Ok(findings)
    }

    fn run(&self, state: &mut State, decoded: &Decoded, findings: &Findings) -> Results {
        let State {
            ledger, archive, ..
        } = state;
        let gap = u64::from(self.0.store.geometry().skip_key_gap);
        let mut results = Results {
            verdicts: Vec::with_capacity(decoded.groups.len()),
            records: vec![OutcomeRecord::PLACEHOLDER; decoded.entries()],
            recipients: vec![Recipients::NONE; decoded.entries()],
            keys: Vec::new(),
        };
        let (time, mut postings, mut prefetched) = (decoded.batch.stamp().time, Vec::new(), 0);
        for (group, &repeated) in decoded.groups.iter().zip(&findings.repeated) {
            if repeated {
                results.verdicts.push(RequestResult::Repeated);
                continue;
            }
            let (operations, offset) = (
                &decoded.operations[group.operations.clone()],
                decoded.offset(group.first),
            );
            if operations.len() < PREFETCH_WINDOW && group.operations.end > prefetched {
                ledger.prefetch(
                    decoded.operations[group.operations.start..]
                        .iter()
                        .take(PREFETCH_WINDOW),
                );
                prefetched = group.operations.start + PREFETCH_WINDOW;
            }
            let caller = group.request.map_or(Caller::Operator, |id| id.caller);
            let taken = &findings.taken[offset..][..operations.len()];
            postings.clear();
            ledger.apply(caller, time, group.first, operations, taken, &mut postings);
            if caller == Caller::Operator && matches!(operations[0], Operation::Control(_)) {
                operations
                    .iter()
                    .for_each(|operation| archive.apply(operation));
            }
            results.add(group, offset, operations, &postings, gap);
            for (nth, (operation, posting)) in operations.iter().zip(&postings).enumerate() {
                results.recipients[offset + nth] = Recipients::of(ledger, operation, posting);
            }
        }
        results
    }

    /// Sees to it that each request that ran will be known to have, and can be found again.
    fn note_requests(
        mut clients: RwLockWriteGuard<Clients>,
        decoded: &Decoded,
        findings: &Findings,
        keys: &mut Vec<(Key, Position)>,
    ) {
        for (group, _) in decoded
            .groups
            .iter()
            .zip(&findings.repeated)
            .filter(|(_, repeated)| !**repeated)
        {
            let Some(id) = group.request else { continue };
            let owns_first_id = matches!(
                decoded.operations[group.operations.start],
                Operation::Transfer(_)
            ) && !findings.taken[decoded.offset(group.first)];
            if clients.insert(id) == TrackedBy::Spilled || !owns_first_id {
                keys.push((Key::request(id), group.first));
            }
        }
    }

    /// Opens the next segment, and begins a checkpoint if one is due. One always is at the end of
    /// an epoch.
    fn end_segment(&self, segments: u32, head: Head, account_tables: u32) {
        let mut state = self.0.state.write();
        let now = Mark::new(head, &state.ledger, &self.0.clients.read());
        self.0
            .store
            .keep_fresh_runs(state.ledger.account_count() * FRESH_RUN_BYTES);
        let ends_epoch = segments.is_multiple_of(self.0.store.geometry().epoch_segments());
        let due = ends_epoch || now.is_due_after(state.last_due);
        if due {
            state.last_due = now;
        }
        let archive = state.archive;
        drop(state);

        let scan = (due
            && self
                .0
                .maintenance
                .lock()
                .admit_checkpoint(head.position, ends_epoch))
        .then(|| Scan::begin(&self.0, account_tables));
        let next = OpenSegment::new(segments, head, self.0.seed);
        self.0.maintenance.lock().begin_segment(next, scan, archive);
    }
}

impl Results {
    fn add(
        &mut self,
        group: &Group,
        offset: usize,
        operations: &[Operation],
        postings: &[Posting],
        skip_key_gap: u64,
    ) {
        for (nth, (operation, posting)) in operations.iter().zip(postings).enumerate() {
            self.records[offset + nth] = OutcomeRecord::of(posting);
            let Operation::Transfer(transfer) = operation else {
                continue;
            };
            for (account, trail) in [
                (transfer.debit, posting.debit),
                (transfer.credit, posting.credit),
            ] {
                if let Some(trail) =
                    trail.filter(|trail| trail.ordinal.is_multiple_of(skip_key_gap))
                {
                    self.keys.push((
                        Key::skip_key(account, trail.ordinal),
                        group.first + nth as u64,
                    ));
                }
            }
        }
        if group.request.is_some() {
            let outcomes = postings.iter().map(|posting| posting.outcome).collect();
            self.verdicts.push(RequestResult::Ran(Receipt {
                first: group.first,
                outcomes,
            }));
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
    use crate::seal;

    #[test]
    fn attempts_give_up_while_a_lock_is_held_and_leave_the_transfer_id_unused() {
        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            LedgerId(7),
            Geometry::default(),
            0,
        );
        let state_machine = StateMachine::open(&store, None, 1).finish().unwrap();
        let transfer = Transfer {
            id: TransferId(1),
            kind: TransferKind::Immediate,
            debit: AccountId(1),
            credit: AccountId(2),
            amount: 3,
            linked: false,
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

        let applying = state_machine.0.clients.write();
        assert!(state_machine.try_resolve(batch.clone()).is_none());
        drop(applying);
        let resolved = state_machine.try_resolve(batch).unwrap();

        state_machine.with_ledger(|_| assert_eq!(state_machine.try_apply(&resolved), None));
        let resolving = state_machine.0.clients.read();
        assert_eq!(state_machine.try_apply(&resolved), None);
        drop(resolving);

        let [RequestResult::Ran(receipt)] = &state_machine.try_apply(&resolved).unwrap()[..] else {
            panic!("it is new")
        };
        assert_ne!(receipt.outcomes[0], Outcome::DuplicateId);
    }
}
