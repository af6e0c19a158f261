//! Runs one request's operations in order.
//!
//! Every transfer goes through the same [rules](super::rules). They are compiled once more for each
//! common kind of transfer, where the tests and the steps that other kinds need fall away.

use mendlog_base::Position;

use super::rules::Attempt;
use super::{Applied, EntryContext, Lookahead, UnusedIds, are_linked, outcome_of};
use crate::id_use::{Dating, NewIds};
use crate::prepared::Kind;
use crate::{BankId, Control, Ledger, Outcome, Posting, Prepared, PreparedTransfer};

/// A request that is being applied.
struct Run<'a, 'b, E> {
    batch: &'a mut Lookahead<'b>,
    /// The index of the request's first operation in its batch.
    start: usize,
    first: EntryContext,
    is_duplicate: &'a [bool],
    /// Whether each operation is a duplicate, or has a refusal in `unused`.
    taken: &'a [bool],
    unused: &'a UnusedIds,
    ids: NewIds,
    emit: E,
}

impl<E> Run<'_, '_, E> {
    #[inline(always)]
    fn context(&self, nth: usize) -> EntryContext {
        EntryContext {
            position: Position(self.first.position.0 + nth as u64),
            ..self.first
        }
    }
}

impl Ledger {
    /// Like [`Self::apply`], for a request whose operations begin at index `start` of a larger
    /// batch. Each operation's result is passed to `emit`, in order.
    #[inline]
    pub fn apply_from(
        &mut self,
        batch: &mut Lookahead,
        start: usize,
        first: EntryContext,
        taken: &[bool],
        emit: impl FnMut(Applied),
    ) {
        let operations = &batch.prepared.operations[start..][..taken.len()];
        self.begin_request(first, operations.len());
        let unused = self.unused_ids(first.caller, operations, first.time);
        let with_unused = unused.added_to(taken);
        let run = &mut Run {
            batch,
            start,
            first,
            is_duplicate: taken,
            taken: with_unused.as_deref().unwrap_or(taken),
            unused: &unused,
            ids: NewIds::default(),
            emit,
        };
        let mut nth = 0;
        while let Some(operation) = operations.get(nth) {
            let Prepared::Transfer(transfer) = operation else {
                nth = self.run_other(run, nth, operation);
                continue;
            };
            nth = match transfer.kind {
                _ if transfer.linked || transfer.has_terms() => {
                    self.run_links(run, nth, operations)
                }
                Kind::Immediate => self.run_alike(run, nth, operations, |_| Kind::Immediate),
                Kind::Hold => self.run_alike(run, nth, operations, |_| Kind::Hold),
                Kind::FirmHold => self.run_alike(run, nth, operations, |_| Kind::FirmHold),
                Kind::Post => self.run_alike(run, nth, operations, |_| Kind::Post),
                Kind::Note => self.run_other(run, nth, operation),
                _ => self.run_alike(run, nth, &operations[..=nth], |its_own| its_own),
            };
        }
        self.note_request_ids(first, operations, std::mem::take(&mut run.ids));
        self.applied = Position(first.position.0 - 1) + operations.len() as u64;
    }

    /// Does the upkeep that is due before a request of `count` operations.
    #[inline(always)]
    pub(super) fn begin_request(&mut self, first: EntryContext, count: usize) {
        assert!(
            first.position > self.applied,
            "position {} was applied after position {}",
            first.position,
            self.applied
        );
        self.returns.forget_old(first.time, &self.limits);
        self.note_end_of_old_holds(first.time);
        while let Some(limit) = self.holds.begin_request(first.position, count) {
            self.queue_holds_before(limit);
        }
        self.copy_changes_if_due();
    }

    /// Runs the operations from `nth` on, for as long as they are unlinked transfers of the `expected` kind
    /// with no terms. Returns the index of the next.
    #[inline(never)]
    fn run_alike(
        &mut self,
        run: &mut Run<impl FnMut(Applied)>,
        mut nth: usize,
        operations: &[Prepared],
        expected: impl Fn(Kind) -> Kind,
    ) -> usize {
        while let Some(operation @ Prepared::Transfer(transfer)) = operations.get(nth)
            && transfer.kind == expected(transfer.kind)
            && !transfer.linked
            && !transfer.has_terms()
        {
            run.batch.reach(self, run.start + nth + 1);
            let context = run.context(nth);
            let attempt = Attempt {
                transfer,
                kind: expected(transfer.kind),
                taken: run.taken[nth],
                dating: self.dating_of(context.caller, transfer, context.time),
                chain_total: 0,
                terms: 0,
                hold_hint: run.batch.hold_hint(run.start + nth),
                is_loaded: false,
            };
            match self.check_transfer(context, attempt, &run.batch.prepared.originals) {
                Ok(change) => {
                    let mut posting = self.accept(&change, context.position);
                    // An accepted transfer is not too old, so its dating lasts.
                    posting.keeps_id =
                        self.note_id_in(run, transfer, posting.outcome, attempt.dating);
                    self.emit(run, nth, operation, posting);
                }
                Err(refusal) => self.finish(run, nth, operation, refusal.into()),
            }
            nth += 1;
        }
        nth
    }

    /// Runs the chain that begins at `first`, and returns the index of the operation after it.
    #[inline(never)]
    fn run_links(
        &mut self,
        run: &mut Run<impl FnMut(Applied)>,
        first: usize,
        operations: &[Prepared],
    ) -> usize {
        let links = operations[first..].chunk_by(are_linked).next();
        let links = links.unwrap_or_default();
        run.batch.reach(self, run.start + first + links.len());
        let originals = &run.batch.prepared.originals;
        let mut room = std::mem::take(&mut self.chain_room);
        self.run_chain(
            run.context(first),
            links,
            originals,
            &run.taken[first..],
            &mut room,
        );
        assert_eq!(room.postings.len(), links.len(), "each link has a posting");
        for (nth, (link, &posting)) in links.iter().zip(&room.postings).enumerate() {
            self.finish(run, first + nth, link, posting);
        }
        self.chain_room = room;
        first + links.len()
    }

    /// Runs an operation that moves and holds nothing, and returns the index of the next.
    #[inline(never)]
    fn run_other(
        &mut self,
        run: &mut Run<impl FnMut(Applied)>,
        nth: usize,
        operation: &Prepared,
    ) -> usize {
        run.batch.reach(self, run.start + nth + 1);
        let is_taken = run.taken[nth];
        let outcome = match (operation, run.batch.prepared.control(operation)) {
            (Prepared::Account(account), _) => {
                outcome_of(self.open_account(run.first.caller, *account))
            }
            (Prepared::Transfer(note), _) => {
                outcome_of(self.check_note(run.context(nth), note, is_taken))
            }
            (_, None) => Outcome::Proposed,
            (
                _,
                Some(Control::MoveHorizon(_) | Control::RecordStore(_) | Control::DropStore { .. }),
            ) if is_taken => Outcome::NotPermitted,
            (_, Some(control)) if is_taken && control.needs_approval() => Outcome::NeedsApproval,
            (_, Some(&control)) => self.run_control(run.context(nth), control),
        };
        self.finish(run, nth, operation, outcome.into());
        nth + 1
    }

    /// Notes the ID of an operation that has run, and emits its result.
    #[inline(never)]
    fn finish(
        &mut self,
        run: &mut Run<impl FnMut(Applied)>,
        nth: usize,
        operation: &Prepared,
        mut posting: Posting,
    ) {
        if let Prepared::Transfer(transfer) = operation {
            if run.taken[nth] && !run.is_duplicate[nth] {
                posting.outcome = run.unused.refusal(nth).expect("that is why it was stopped");
            }
            let lasting = self.lasting_dating(run.first.caller, transfer, run.first.time);
            posting.keeps_id = self.note_id_in(run, transfer, posting.outcome, lasting);
        }
        self.emit(run, nth, operation, posting);
    }

    #[inline(always)]
    fn note_id_in<E>(
        &mut self,
        run: &mut Run<E>,
        transfer: &PreparedTransfer,
        outcome: Outcome,
        lasting: Dating,
    ) -> bool {
        let is_at_limit = run.unused.is_at_limit;
        self.note_id(
            transfer,
            run.first,
            outcome,
            lasting,
            is_at_limit,
            &mut run.ids,
        )
    }

    #[inline(always)]
    fn emit(
        &self,
        run: &mut Run<impl FnMut(Applied)>,
        nth: usize,
        operation: &Prepared,
        posting: Posting,
    ) {
        let applied = Applied {
            position: run.context(nth).position,
            operation,
            posting,
            owners: self.owners(operation, &posting),
        };
        (run.emit)(applied);
    }

    /// See [`Applied::owners`].
    #[inline(always)]
    pub(super) fn owners(&self, operation: &Prepared, posting: &Posting) -> [Option<BankId>; 2] {
        if let Some((debit, credit)) = posting.debit.zip(posting.credit) {
            return [Some(debit.bank), Some(credit.bank)];
        }
        let owner = |id, hint| {
            let slot = self.accounts.find_at(id, hint)?;
            Some(self.accounts.records[slot].account.bank)
        };
        match operation {
            Prepared::Transfer(it) => [owner(it.debit, it.hints[0]), owner(it.credit, it.hints[1])],
            Prepared::Account(it) => [
                owner(it.id, self.accounts.records.len().wrapping_sub(1)),
                None,
            ],
            Prepared::Control(_) | Prepared::Proposed => [None; 2],
        }
    }
}
