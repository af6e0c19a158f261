//! Sends transfers whose IDs the caller has chosen, and may have used at any time before.
//!
//! The ledger refuses only the IDs that it remembers. So everything that sends or proposes such a
//! transfer first asks [`Client::judge`] what history says about its ID, from either sender that
//! can debit its account.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::find::Wanted;
use crate::idempotency::{Owners, chains};
use crate::transfer::date_now;
use crate::validation::check_transfers;
use crate::{Client, Entry, Found, Outcome, Period, Receipt, Result, Sender, Transfer};

/// What history says about some transfers that are about to be sent.
struct Verdict {
    /// For each transfer, its receipt if it must not be sent. A chain has all or none.
    receipts: Vec<Option<Receipt>>,
    /// Whether the ledger keeps new undated IDs for good.
    keeps_undated: bool,
}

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
        self.send_unless_found(transfers, &ids_and_dates(transfers))
            .await
    }

    /// Like [`resubmit`](Self::resubmit), but does not trust `created_at`: an ID that has been used
    /// with any date, by the debit account's bank or by the operator, is not paid again.
    /// This may fail with [`Error::SearchTooLong`].
    pub async fn resubmit_by_id(&self, transfers: &[Transfer]) -> Result<Vec<Receipt>> {
        self.send_unless_found(transfers, &ids_alone(transfers))
            .await
    }

    /// Makes the search of [`resubmit_by_id`](Self::resubmit_by_id), and sends nothing. A transfer
    /// gets `None` if it is safe to send, propose or approve. Otherwise it gets its original receipt,
    /// or [`DuplicateId`](Outcome::DuplicateId) if a different transfer has used its ID and the
    /// ledger has forgotten that, or has paid it from the same account.
    pub async fn earlier_receipts(&self, transfers: &[Transfer]) -> Result<Vec<Option<Receipt>>> {
        Ok(self.judge(transfers, &ids_alone(transfers)).await?.receipts)
    }

    async fn judge(&self, transfers: &[Transfer], wanted: &[Wanted]) -> Result<Verdict> {
        check_transfers(transfers)?;
        let mut uses = self
            .find(Some(Sender::Own), Period::default(), wanted)
            .await?;
        if self.has_tls {
            let own = Owners::new([&uses.in_use.found.entries[..], &uses.archived].concat());
            // A date that the caller vouches for makes the ledger refuse a late repeat by itself.
            let unpaid = transfers.iter().zip(wanted).filter(|&(it, &(_, date))| {
                date.is_none() && it.kind.hold_id().is_none() && !own.has_paid_leg(it)
            });
            let unpaid = Vec::from_iter(unpaid.map(|(it, _)| it));
            uses.archived.extend(self.uses_by_others(&unpaid).await?);
            uses.archived.sort_by_key(|it| it.position);
        }
        let keeps_undated = uses.in_use.keeps_undated;
        let mut archived = Owners::new(uses.archived.clone());
        archived.extend(unguarded(&uses.in_use.found, transfers, wanted));
        let owners = Owners::new(uses.whole().entries);

        let mut receipts = Vec::with_capacity(transfers.len());
        for chain in chains(transfers) {
            let members = &transfers[chain];
            let found = owners.first_receipts(members);
            if !found.contains(&None) {
                receipts.extend(found);
                continue;
            }
            // The ledger would not detect the reuse of an ID that has left the ID window, so
            // detect it here. The chain's other IDs may have owners in the window.
            match archived.conflict(members).and(owners.conflict(members)) {
                Some(conflict) => receipts.extend(conflict.into_iter().map(Some)),
                None => receipts.extend(members.iter().map(|_| None)),
            }
        }
        Ok(Verdict {
            receipts,
            keeps_undated,
        })
    }

    /// Asks the cluster whether the caller is a bank.
    pub async fn is_bank(&self) -> Result<bool> {
        // Only the operator is shown the default limits, which belong to no bank.
        let limits = self.limits(None).await?;
        Ok(limits.iter().all(|it| it.bank.is_some()))
    }

    /// An account can be debited by its bank and by the operator. Finds the entries in which the one that
    /// is not the caller used a transfer's ID and debit account. Those that the ledger remembers count
    /// too, since it may forget them before the write arrives.
    async fn uses_by_others(&self, transfers: &[&Transfer]) -> Result<Vec<Entry>> {
        if transfers.is_empty() {
            return Ok(Vec::new());
        }
        let is_bank = self.is_bank().await?;
        let debited = BTreeSet::from_iter(transfers.iter().map(|it| it.debit));
        let accounts = self.accounts(&Vec::from_iter(debited)).await?;
        let banks: HashMap<_, _> = accounts
            .iter()
            .map(|it| (it.account.id, it.account.bank))
            .collect();
        let mut by_bank = BTreeMap::<u32, Vec<Wanted>>::new();
        for transfer in transfers {
            if let Some(&bank) = banks.get(&transfer.debit) {
                by_bank.entry(bank).or_default().push((transfer.id, None));
            }
        }
        let mut entries = Vec::new();
        for (bank, wanted) in by_bank {
            let other = match is_bank {
                true => Sender::Operator,
                false => Sender::Bank(bank),
            };
            let uses = self.find(Some(other), Period::default(), &wanted).await?;
            entries.extend(uses.whole().entries);
        }
        // A payment that is passed on keeps its UETR, but debits another account.
        let debits: HashSet<_> = transfers.iter().map(|it| (it.id, it.debit)).collect();
        let is_shared = |it: &Transfer| debits.contains(&(it.id, it.debit));
        entries.retain(|it| it.transfer().is_some_and(is_shared));
        Ok(entries)
    }

    async fn send_unless_found(
        &self,
        transfers: &[Transfer],
        wanted: &[Wanted],
    ) -> Result<Vec<Receipt>> {
        // Read the clock before searching. If the searches do not find an ID, the ID is then known
        // to have been unused at the time `searched_at`.
        let searched_at = date_now();
        let Verdict {
            mut receipts,
            keeps_undated,
        } = self.judge(transfers, wanted).await?;
        // A date would let the ledger forget an ID that it would otherwise keep for good.
        let default_date = (!keeps_undated).then_some(searched_at);
        let unsent = Vec::from_iter((0..receipts.len()).filter(|&it| receipts[it].is_none()));
        if !unsent.is_empty() {
            let dated = |&index: &usize| Transfer {
                created_at: transfers[index].created_at.or(default_date),
                ..transfers[index].clone()
            };
            let sent = self.submit(unsent.iter().map(dated).collect()).await?;
            unsent
                .into_iter()
                .zip(sent.iter())
                .for_each(|(index, receipt)| receipts[index] = Some(receipt));
        }
        Ok(receipts
            .into_iter()
            .map(|receipt| receipt.expect("each transfer was found or sent"))
            .collect())
    }

    /// Finds the entries with which you have already used the IDs of from 1 to 10,000 transfers,
    /// and sends nothing. It searches as [`resubmit`](Self::resubmit) does, and reads only each
    /// transfer's ID and date. An ID that was used again after the ID window has several entries.
    pub async fn earlier_uses(&self, transfers: &[Transfer]) -> Result<Found> {
        let wanted = ids_and_dates(transfers);
        Ok(self
            .find(Some(Sender::Own), Period::default(), &wanted)
            .await?
            .whole())
    }
}

/// The uses among `in_use` for which the ledger may not refuse `transfers`. The replicas give
/// forgotten uses beside a remembered leg, and may forget a payment before the write arrives.
fn unguarded(in_use: &Found, transfers: &[Transfer], wanted: &[Wanted]) -> Vec<Entry> {
    let by_id_alone = transfers.iter().zip(wanted).filter(|it| it.1.1.is_none());
    let legs: HashSet<_> = by_id_alone.map(|(it, _)| (it.id, it.debit)).collect();
    let is_unguarded = |entry: &&Entry| {
        let leg = entry.transfer().map(|it| (it.id, it.debit));
        leg.is_some_and(|it| legs.contains(&it))
            && (entry.time <= in_use.window_start || entry.outcome == Some(Outcome::Accepted))
    };
    Vec::from_iter(in_use.entries.iter().filter(is_unguarded).cloned())
}

fn ids_and_dates(transfers: &[Transfer]) -> Vec<Wanted> {
    transfers.iter().map(|it| (it.id, it.created_at)).collect()
}

fn ids_alone(transfers: &[Transfer]) -> Vec<Wanted> {
    transfers.iter().map(|it| (it.id, None)).collect()
}
