//! Sends transfers whose IDs the caller has chosen, and may have used at any time before.
//!
//! The ledger refuses only the IDs that it remembers, and logs each duplicate. So whatever sends or
//! proposes such a transfer first asks a replica, with `CheckTransfers`, whether it has run.

use std::time::SystemTime;

use mendlog_api as api;

use super::find::{Scope, TIME_PER_EPOCH};
use crate::transfer::nanos_since_1970;
use crate::validation::check_transfers;
use crate::{Client, Error, Found, Outcome, Period, Receipt, Result, Sender, Transfer};

impl Client {
    /// Like [`submit`](Self::submit), for transfers that have probably been sent before. It looks
    /// the transfers up first and sends only the chains that are not found, so that repeating a
    /// large job does not fill the log with duplicates. Each look-up and the write have a deadline
    /// of their own. After [`Error::Unknown`], call this again.
    ///
    /// This never pays twice, however long ago a transfer was first sent, provided that a random ID
    /// has the same `created_at` each time, or none. If a transfer may be older than the ID window
    /// (the recent history in which IDs are remembered), the archive is searched from its date on.
    /// A transfer with no date is looked for as by [`find_transfers`](Self::find_transfers).
    pub async fn resubmit(&self, transfers: &[Transfer]) -> Result<Vec<Receipt>> {
        let request = api::CheckTransfersRequest {
            trust_dates: true,
            ..Default::default()
        };
        self.send_unless_found(transfers, request).await
    }

    /// Like [`resubmit`](Self::resubmit), but does not trust `created_at`: an ID that has been used
    /// with any date, by the debit account's bank or by the operator, is not paid again.
    /// This may fail with [`Error::SearchTooLong`].
    pub async fn resubmit_by_id(&self, transfers: &[Transfer]) -> Result<Vec<Receipt>> {
        self.send_unless_found(transfers, Default::default()).await
    }

    /// Makes the search of [`resubmit_by_id`](Self::resubmit_by_id), and sends nothing. A transfer
    /// gets `None` if it is safe to send, propose or approve. Otherwise it gets its original receipt,
    /// [`DuplicateId`](Outcome::DuplicateId) if a different transfer has used its ID, or one of
    /// [`InDoubt`](Outcome::InDoubt) and [`NotSent`](Outcome::NotSent), which decide nothing.
    pub async fn earlier_receipts(&self, transfers: &[Transfer]) -> Result<Vec<Option<Receipt>>> {
        self.check(transfers, Default::default()).await
    }

    /// Like [`earlier_receipts`](Self::earlier_receipts), for transfers that cannot have been logged
    /// before `since`. That shortens any search of the archive.
    pub async fn earlier_receipts_since(
        &self,
        transfers: &[Transfer],
        since: SystemTime,
    ) -> Result<Vec<Option<Receipt>>> {
        let request = api::CheckTransfersRequest {
            since: nanos_since_1970(since),
            ..Default::default()
        };
        self.check(transfers, request).await
    }

    /// Asks first without the archive, so that a search that would outlast the deadline is not begun.
    async fn check(
        &self,
        transfers: &[Transfer],
        mut request: api::CheckTransfersRequest,
    ) -> Result<Vec<Option<Receipt>>> {
        check_transfers(transfers)?;
        request.transfers = transfers.iter().map(Transfer::to_wire).collect();
        request.skip_archive = true;
        let unsearched = match self.call_check(transfers, &request).await? {
            Ok(receipts) => return Ok(receipts),
            Err(unsearched) => unsearched,
        };
        let needs = TIME_PER_EPOCH.saturating_mul(unsearched.try_into().unwrap_or(u32::MAX));
        if needs > self.deadline {
            return Err(Error::SearchTooLong { needs });
        }
        request.skip_archive = false;
        let cause = match self.call_check(transfers, &request).await {
            Ok(Ok(receipts)) => return Ok(receipts),
            Ok(Err(_)) => "the replica could not tell".into(),
            Err(Error::Unavailable(cause)) => cause,
            Err(error) => return Err(error),
        };
        Err(crate::error::search_failed(cause))
    }

    /// Makes one call. If that leaves anything unknown, the inner error is its `unsearched`.
    async fn call_check(
        &self,
        transfers: &[Transfer],
        request: &api::CheckTransfersRequest,
    ) -> Result<Result<Vec<Option<Receipt>>, u64>> {
        self.read(transfers.len(), |services| async move {
            let answer = services.ledger.check_transfers(request.clone()).await?;
            Ok(receipts_in(answer.view(), transfers).ok_or(answer.view().unsearched))
        })
        .await
    }

    /// Marks random IDs as checked, if the ledger might otherwise refuse them as
    /// [unverifiable](Outcome::IdUnverifiable). Call this only for transfers for which a search such as
    /// [`earlier_receipts`](Self::earlier_receipts) has found nothing, or they may be paid twice.
    pub async fn vouch_for(&self, transfers: &mut [Transfer]) -> Result<()> {
        let is_random = |it: &Transfer| it.id.get_version_num() != 7 && !it.named_by_date;
        if !transfers.iter().any(is_random) {
            return Ok(());
        }
        // Any look-up tells, and that of a new ID reads nothing.
        let unused = [crate::new_transfer_id()];
        let answer = self
            .look_up(Some(Sender::Own), Scope::InUse, &unused)
            .await?;
        for transfer in transfers.iter_mut().filter(|it| is_random(it)) {
            transfer.id_checked = answer.may_need_checks;
        }
        Ok(())
    }

    /// Whether the ledger has forgotten history from below level 4, which `mendlog level raise 6` has yet to check.
    pub async fn has_unchecked_early_ids(&self) -> Result<bool> {
        let unused = [crate::new_transfer_id()];
        let answer = self.look_up(Some(Sender::Own), Scope::InUse, &unused);
        Ok(answer.await?.has_unchecked_early_ids)
    }

    /// Asks the cluster whether the caller is a bank.
    pub async fn is_bank(&self) -> Result<bool> {
        // Only the operator is shown the default limits, which belong to no bank.
        let limits = self.limits(None).await?;
        Ok(limits.iter().all(|it| it.bank.is_some()))
    }

    async fn send_unless_found(
        &self,
        transfers: &[Transfer],
        request: api::CheckTransfersRequest,
    ) -> Result<Vec<Receipt>> {
        let searches_everything = !request.trust_dates;
        let earlier = self.check(transfers, request).await?;
        let unsent = transfers.iter().zip(&earlier).filter(|it| it.1.is_none());
        let mut unsent = Vec::from_iter(unsent.map(|it| it.0.clone()));
        if searches_everything {
            self.vouch_for(&mut unsent).await?;
        }
        let mut sent = Vec::new();
        if !unsent.is_empty() {
            sent.extend(self.submit(unsent).await?.iter());
        }
        let mut sent = sent.into_iter();
        let receipts = earlier.into_iter().map(|it| it.or_else(|| sent.next()));
        Ok(receipts
            .map(|it| it.expect("each transfer was found or sent"))
            .collect())
    }

    /// Finds the entries with which you have already used the IDs of from 1 to 10,000 transfers,
    /// and sends nothing. It searches as [`resubmit`](Self::resubmit) does, and reads only each
    /// transfer's ID and date. An ID that was used again after the ID window has several entries.
    pub async fn earlier_uses(&self, transfers: &[Transfer]) -> Result<Found> {
        let wanted = Vec::from_iter(transfers.iter().map(|it| (it.id, it.created_at)));
        Ok(self
            .find(Some(Sender::Own), Period::default(), &wanted)
            .await?
            .whole())
    }
}

/// The receipt of each transfer that must not be sent, unless a search has not finished.
fn receipts_in(
    answer: &api::CheckTransfersResponseView,
    transfers: &[Transfer],
) -> Option<Vec<Option<Receipt>>> {
    let mut receipts = vec![None; transfers.len()];
    // Only logging such a transfer makes its refusal final.
    let is_decided = |it: &&api::RepeatView| it.kind != api::RepeatKind::Provisional;
    for repeat in answer.repeats.iter().filter(is_decided) {
        let index = repeat.index as usize;
        let mut receipt = Receipt::of_repeat(repeat, Outcome::TooOld)?;
        if receipt.position == 0 {
            receipt.position = answer.position;
        }
        // The replica withholds a post's refusal because its hold is open, and no refused post frees its sender.
        if receipt.outcome == Outcome::InDoubt && transfers.get(index)?.may_leave_hold_open(None) {
            let first = Outcome::from_wire(repeat.first_outcome.as_known()?)?;
            // Those two say that the ID was paid, or used by another transfer.
            if !matches!(first, Outcome::Accepted | Outcome::DuplicateId) {
                receipt.outcome = first;
                receipt.earlier = true;
                receipt.hold_may_be_open = true;
            }
        }
        *receipts.get_mut(index)? = Some(receipt);
    }
    let not_sent = Receipt {
        position: answer.position,
        outcome: Outcome::NotSent,
        earlier: false,
        moved: None,
        why_not_open: None,
        hold_may_be_open: false,
    };
    let mut rest = &mut receipts[..];
    for chain in transfers.split_inclusive(|it| !it.linked) {
        let members = rest.split_off_mut(..chain.len())?;
        if members.iter().any(Option::is_some) {
            for member in members {
                member.get_or_insert(not_sent);
            }
        }
    }
    Some(receipts)
}
