//! The part of a snapshot that follows the holds: the open settlement cycle, the key that
//! authenticates returnable payments, banks' shares of the ID window, their statuses and settlement
//! positions, their debts, the denials, the members, the proposals, the loading phase, amended accounts,
//! and the totals of returned payments.
//!
//! Two things are left out: each bank's total on hold, and whether it has an account in a currency.
//! The loader recomputes both from the holds and the accounts.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::hash_table::Slot;
use mendlog_base::{Position, Timestamp, varint};

use super::id_use::{IdUseReader, put_id_use};
use crate::accounts::Amendment;
use crate::banks::{BankStanding, take_count};
use crate::chunked_map::ChunkedMap;
use crate::chunks::{BadSnapshot, require};
use crate::codec::{
    put_account_range, put_optional, take_array, take_flag, take_optional, take_u32,
};
use crate::id_use::IdUse;
use crate::returns::{PaymentKey, Returned};
use crate::{
    AccountRange, AccountStatus, Approvals, BankId, BankStatus, Caller, Currency, CycleStart, Debt,
    Ledger, MAX_AMOUNT, MAX_UNSETTLED_CYCLES, MacKey, Proposal, Receiving, Subject, Totals,
};

/// The typical size of the record of an amendment or of a returned payment, in bytes.
pub(super) const USUAL_RECORD_SIZE: u64 = 16;

/// The flag, in a standing's status byte, which says that the record ends with a range of account
/// numbers. No bank has a range before level 3, so earlier snapshots never have the flag.
const HAS_ACCOUNT_RANGE: u8 = 128;
/// The flags, in the same byte, for a bank's [`Receiving`]. Neither is set before level 4.
const FIRM_ONLY: u8 = 64;
const SIGNED_OFF: u8 = 32;

/// The header's flag which says that the key follows.
const HAS_KEY: u8 = 1;
/// The header's flag which says that banks' shares of the ID window follow. They are not counted
/// before level 3, so earlier snapshots never have the flag.
const HAS_SHARES: u8 = 2;
/// The header's flag which says that the cluster's members follow, from level 4.
const HAS_MEMBERS: u8 = 64;
/// The header's flag which says that the denials follow. There are none before level 4.
const HAS_DENIALS: u8 = 8;
/// The header's flag which says that the senders' use of transfer IDs follows, from level 4.
const HAS_ID_USE: u8 = 4;
/// The header's flag which says that the state of the two-person rule follows, from level 4.
const HAS_APPROVALS: u8 = 128;
/// The header's flag which says that a time follows, before which no payment can be returned. There
/// is none until the period for returns has been changed, from level 4.
const HAS_RETURNS_CLOSED: u8 = 16;
/// The header's flag which says that a second byte of flags follows, from level 6. That is never 0.
const HAS_MORE_FLAGS: u8 = 32;
/// The flag, in that second byte, which says that banks' debts follow.
const HAS_DEBTS: u8 = 1;
/// The flag, in that second byte, which says that the loading phase follows.
const HAS_LOADING: u8 = 2;

/// Writes the payment scheme's part of a snapshot, as it was when the scan began.
pub(super) struct SchemeScan {
    /// The encoded open cycle, MAC key, counts and per-bank records. They are small, so they are
    /// all encoded when the scan begins.
    header: Vec<u8>,
    amendments: ChunkedMap<Slot, Amendment>,
    last_amendment: Option<Slot>,
    returns: ChunkedMap<PaymentKey, Returned>,
    last_return: Option<PaymentKey>,
}

impl SchemeScan {
    /// Takes a consistent view of the ledger as it is now.
    pub fn begin(ledger: &Ledger) -> Self {
        let banks = &ledger.banks;
        let positions: Vec<_> = banks
            .positions()
            .filter(|position| !position.totals.is_zero() || position.cap.is_some())
            .collect();
        let amendments = ledger.accounts.amendments.clone();
        let returns = ledger.returns.totals.clone();

        let mut header = Vec::new();
        banks.cycle.encode(&mut header);
        let shares = ledger.window_shares.rows().count();
        let denials = &ledger.denials;
        let has_denials = if denials.revision > 0 { HAS_DENIALS } else { 0 };
        let approvals = &ledger.approvals;
        let has_approvals = if *approvals == Approvals::default() {
            0
        } else {
            HAS_APPROVALS
        };
        let has_key = ledger.returns.key.map_or(0, |_| HAS_KEY);
        let has_id_use = ledger.id_use != IdUse::default();
        let has_loading = ledger.loading != Arc::default();
        let has_members = if ledger.members == Arc::default() {
            0
        } else {
            HAS_MEMBERS
        };
        let flags = has_key | has_members | has_denials | if has_id_use { HAS_ID_USE } else { 0 };
        let closed_before = Some(ledger.returns.closed_before.0).filter(|&time| time > 0);
        let flags = flags | has_approvals | closed_before.map_or(0, |_| HAS_RETURNS_CLOSED);
        let flags = flags | if shares > 0 { HAS_SHARES } else { 0 };
        let debts = banks.debts.iter().count();
        let more_flags = (u8::from(debts > 0) * HAS_DEBTS) | (u8::from(has_loading) * HAS_LOADING);
        match more_flags {
            0 => header.push(flags),
            _ => header.extend([flags | HAS_MORE_FLAGS, more_flags]),
        }
        if debts > 0 {
            varint::put(&mut header, debts as u64);
        }
        header.extend(ledger.returns.key.iter().flat_map(|key| key.0));
        if let Some(time) = closed_before {
            varint::put(&mut header, time);
        }
        if has_denials != 0 {
            varint::put(&mut header, denials.revision);
            varint::put(&mut header, denials.subjects.len() as u64);
        }
        if has_approvals != 0 {
            header.push(approvals.is_required.into());
            varint::put(&mut header, approvals.proposals.len() as u64);
        }
        for count in [
            banks.standings.len(),
            positions.len(),
            amendments.len(),
            returns.len(),
        ] {
            varint::put(&mut header, count as u64);
        }
        if shares > 0 {
            varint::put(&mut header, shares as u64);
        }
        if has_id_use {
            put_id_use(&mut header, &ledger.id_use);
        }
        for (bank, epoch, entries) in ledger.window_shares.rows() {
            for number in [bank.0.into(), epoch.into(), entries] {
                varint::put(&mut header, number);
            }
        }
        for (bank, standing) in &banks.standings {
            varint::put(&mut header, bank.0.into());
            let flags = standing.account_range.map_or(0, |_| HAS_ACCOUNT_RANGE)
                | (u8::from(standing.receiving.firm_only) * FIRM_ONLY)
                | (u8::from(standing.receiving.signed_off) * SIGNED_OFF);
            header.push(standing.status as u8 | flags);
            varint::put(&mut header, standing.own_accounts);
            if standing.account_range.is_some() {
                put_account_range(&mut header, standing.account_range);
            }
        }
        for position in positions {
            position.totals.encode(&mut header);
            put_optional(&mut header, position.cap);
        }
        for debt in banks.debts.iter() {
            debt.encode(&mut header);
        }
        for subject in &denials.subjects {
            subject.encode(&mut header);
        }
        if has_members != 0 {
            ledger.members.encode(&mut header);
        }
        for proposal in approvals.proposals.values() {
            proposal.encode(&mut header);
        }
        if has_loading {
            ledger.loading.encode(&mut header);
        }
        Self {
            header,
            amendments,
            last_amendment: None,
            returns,
            last_return: None,
        }
    }

    /// Appends records until `is_enough` says so, given `out` and the last record's place or position.
    /// Returns true when all have been written.
    pub fn write(&mut self, out: &mut Vec<u8>, is_enough: impl Fn(&[u8], u64) -> bool) -> bool {
        out.append(&mut self.header);
        for (slot, amendment) in self.amendments.after(self.last_amendment) {
            varint::put(out, slot.into());
            out.push(amendment.status.to_bits());
            varint::put(out, amendment.overdraft_limit);
            self.last_amendment = Some(slot);
            if is_enough(out, slot.into()) {
                return false;
            }
        }
        for ((time, position), returned) in self.returns.after(self.last_return) {
            varint::put(out, time.0 - self.last_return.map_or(0, |(last, _)| last.0));
            varint::put(out, position.0);
            varint::put(out, returned.amount);
            varint::put(out, returned.sender.number());
            self.last_return = Some((time, position));
            if is_enough(out, position.0) {
                return false;
            }
        }
        true
    }
}

/// How many records of each kind are still to be read.
struct Left {
    shares: u32,
    standings: u32,
    positions: u32,
    debts: u32,
    denials: u32,
    proposals: u32,
    /// It is `None` until the members' own header has been read.
    members: Option<u8>,
    /// It is `None` until the loading phase's own header has been read.
    stretches: Option<u32>,
    amendments: u32,
    returns: u32,
}

/// Reads the payment scheme's part of a snapshot into a ledger that already has all its accounts
/// and holds.
#[derive(Default)]
pub(super) struct SchemeReader {
    /// How many accounts there are, if the ledger was given none. Their amendments are not kept.
    pub unloaded_accounts: u32,
    /// How many records of each kind are still to be read. `None` until the header has been read.
    left: Option<Left>,
    /// The reader of the senders' use of transfer IDs, while some of that is still to be read.
    id_use: Option<IdUseReader>,
    last_share: Option<(BankId, u32)>,
    last_bank: Option<BankId>,
    last_position: Option<(BankId, Currency)>,
    last_debt: Option<(u64, BankId, Currency)>,
    last_denial: Option<Subject>,
    last_proposal: Option<Position>,
    last_amendment: Option<Slot>,
    last_return: Option<PaymentKey>,
}

impl SchemeReader {
    /// Whether the last record has been read.
    pub fn is_done(&self) -> bool {
        self.id_use.is_none()
            && matches!(
                self.left,
                Some(Left {
                    shares: 0,
                    standings: 0,
                    positions: 0,
                    debts: 0,
                    denials: 0,
                    proposals: 0,
                    members: Some(0),
                    stretches: Some(0),
                    amendments: 0,
                    returns: 0
                })
            )
    }

    /// Reads the next record.
    pub fn read(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        if let Some(reader) = &mut self.id_use {
            let read = reader.read(&mut ledger.id_use, bytes);
            self.id_use.take_if(|reader| reader.is_done());
            return read.ok_or(BadSnapshot::UNREADABLE);
        }
        let read = match &mut self.left {
            None => self.read_header(ledger, bytes),
            Some(Left {
                shares: left @ 1.., ..
            }) => {
                *left -= 1;
                self.read_share(ledger, bytes)
            }
            Some(Left {
                standings: left @ 1..,
                ..
            }) => {
                *left -= 1;
                self.read_standing(ledger, bytes)
            }
            Some(Left {
                positions: left @ 1..,
                ..
            }) => {
                *left -= 1;
                self.read_position(ledger, bytes)
            }
            Some(Left {
                debts: left @ 1.., ..
            }) => {
                *left -= 1;
                self.read_debt(ledger, bytes)
            }
            Some(Left {
                denials: left @ 1..,
                ..
            }) => {
                *left -= 1;
                self.read_denial(ledger, bytes)
            }
            Some(Left {
                members: left @ None,
                ..
            }) => {
                *left = Arc::make_mut(&mut ledger.members).take_header(bytes);
                left.map(drop)
            }
            Some(Left {
                members: Some(left @ 1..),
                ..
            }) => {
                *left -= 1;
                Arc::make_mut(&mut ledger.members).take_record(bytes)
            }
            Some(Left {
                proposals: left @ 1..,
                ..
            }) => {
                *left -= 1;
                self.read_proposal(ledger, bytes)
            }
            Some(Left {
                stretches: left @ None,
                ..
            }) => {
                *left = Arc::make_mut(&mut ledger.loading).take_header(bytes);
                left.map(drop)
            }
            Some(Left {
                stretches: Some(left @ 1..),
                ..
            }) => {
                *left -= 1;
                Arc::make_mut(&mut ledger.loading).take_stretch(bytes)
            }
            Some(Left {
                amendments: left @ 1..,
                ..
            }) => {
                *left -= 1;
                self.read_amendment(ledger, bytes)
            }
            Some(left) => {
                left.returns -= 1;
                self.read_return(ledger, bytes)
            }
        };
        read.ok_or(BadSnapshot::UNREADABLE)
    }

    /// Checks that the banks' net positions sum to zero in each currency.
    pub fn check_positions(ledger: &Ledger) -> Result<(), BadSnapshot> {
        let mut sums = BTreeMap::<Currency, i128>::new();
        for position in ledger.banks.positions() {
            let sum = sums.entry(position.totals.currency).or_default();
            *sum = sum.wrapping_add(position.totals.net());
        }
        require(
            sums.values().all(|&sum| sum == 0),
            "the banks' positions do not sum to zero",
        )
    }

    fn read_header(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        ledger.banks.cycle = CycleStart::take(bytes)?;
        let [flags] = take_array(bytes)?;
        let [more_flags] = match flags & HAS_MORE_FLAGS {
            0 => [0],
            _ => take_array(bytes)
                .filter(|&[more]| more != 0 && more & !(HAS_DEBTS | HAS_LOADING) == 0)?,
        };
        let debts = match more_flags & HAS_DEBTS {
            0 => 0,
            _ => take_u32(bytes).filter(|&count| count > 0)?,
        };
        self.id_use = (flags & HAS_ID_USE != 0).then(IdUseReader::default);
        if flags & HAS_KEY != 0 {
            ledger.returns.key = Some(MacKey(take_array(bytes)?));
        }
        if flags & HAS_RETURNS_CLOSED != 0 {
            ledger.returns.closed_before = Timestamp(varint::take(bytes).filter(|&it| it > 0)?);
        }
        let mut denials = 0;
        if flags & HAS_DENIALS != 0 {
            Arc::make_mut(&mut ledger.denials).revision = take_count(bytes).filter(|&it| it > 0)?;
            denials = take_u32(bytes)?;
        }
        let mut proposals = 0;
        if flags & HAS_APPROVALS != 0 {
            ledger.approvals.is_required = take_flag(bytes)?;
            proposals = take_u32(bytes).filter(|&it| it > 0 || ledger.approvals.is_required)?;
        }
        self.left = Some(Left {
            debts,
            proposals,
            denials,
            members: (flags & HAS_MEMBERS == 0).then_some(0),
            stretches: (more_flags & HAS_LOADING == 0).then_some(0),
            standings: take_u32(bytes)?,
            positions: take_u32(bytes)?,
            amendments: take_u32(bytes)?,
            returns: take_u32(bytes)?,
            shares: match flags & HAS_SHARES {
                0 => 0,
                _ => take_u32(bytes).filter(|&count| count > 0)?,
            },
        });
        Some(())
    }

    fn read_share(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let bank = BankId(take_u32(bytes)?);
        let epoch = take_u32(bytes)?;
        advance(&mut self.last_share, (bank, epoch))?;
        ledger.window_shares.add(bank, epoch, take_count(bytes)?);
        Some(())
    }

    fn read_standing(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let bank = BankId(take_u32(bytes)?);
        let status = *bytes.split_off_first()?;
        let mut standing = BankStanding {
            status: BankStatus::from_number(
                status & !(HAS_ACCOUNT_RANGE | FIRM_ONLY | SIGNED_OFF),
            )?,
            own_accounts: take_count(bytes)?,
            account_range: None,
            receiving: Receiving {
                firm_only: status & FIRM_ONLY != 0,
                signed_off: status & SIGNED_OFF != 0,
            },
        };
        if status & HAS_ACCOUNT_RANGE != 0 {
            let range = AccountRange::from_ends(varint::take(bytes)?, varint::take(bytes)?);
            standing.account_range = Some(range.filter(|range| range.is_well_formed())?);
        }
        advance(&mut self.last_bank, bank).filter(|()| standing != BankStanding::default())?;
        ledger.banks.set_standing(bank, standing);
        ledger.set_bank_status(bank, standing.status).ok()
    }

    fn read_position(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let totals = Totals::take(bytes)?;
        let cap = take_optional(bytes)?;
        advance(&mut self.last_position, (totals.bank, totals.currency))?;
        let position = ledger.banks.position_mut(totals.bank, totals.currency);
        position.totals = totals;
        position.cap = cap;
        (!totals.is_zero() || cap.is_some()).then_some(())
    }

    fn read_debt(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let closed = 1..ledger.banks.cycle.number;
        let debt = Debt::take(bytes).filter(|it| closed.contains(&it.cycle))?;
        advance(&mut self.last_debt, debt.key())?;
        ledger.banks.add_debt(debt);
        // The bound keeps the sum of a bank's debts from overflowing.
        (ledger.banks.debts.cycles() <= MAX_UNSETTLED_CYCLES).then_some(())
    }

    fn read_denial(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let subject = Subject::take(bytes)?;
        Arc::make_mut(&mut ledger.denials).subjects.insert(subject);
        advance(&mut self.last_denial, subject)
    }

    fn read_proposal(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let proposal = Proposal::take(bytes)?;
        ledger.approvals.add(proposal);
        advance(&mut self.last_proposal, proposal.position)
    }

    fn read_amendment(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let loaded = ledger.accounts.records.len();
        let slot = take_u32(bytes).filter(|&slot| slot < loaded + self.unloaded_accounts)?;
        advance(&mut self.last_amendment, slot)?;
        let status = AccountStatus::from_bits(*bytes.split_off_first()?)?;
        let overdraft_limit = varint::take(bytes).filter(|&limit| limit <= MAX_AMOUNT)?;
        if slot < loaded {
            let amendment = Amendment {
                status,
                overdraft_limit,
                ..ledger.accounts.amendment(slot)
            };
            ledger.accounts.amend(slot, amendment);
        }
        Some(())
    }

    fn read_return(&mut self, ledger: &mut Ledger, bytes: &mut &[u8]) -> Option<()> {
        let last_time = self.last_return.map_or(0, |(time, _)| time.0);
        let time = Timestamp(last_time.checked_add(varint::take(bytes)?)?);
        let payment = (time, Position(varint::take(bytes)?));
        let returned = Returned {
            amount: varint::take(bytes).filter(|amount| (1..=MAX_AMOUNT).contains(amount))?,
            sender: Caller::from_number(varint::take(bytes)?)?,
        };
        advance(&mut self.last_return, payment)?;
        ledger.returns.insert(payment, returned);
        Some(())
    }
}

/// Replaces `last` with `next`. Returns `None` unless `next` is greater than the previous key.
fn advance<K: Copy + Ord>(last: &mut Option<K>, next: K) -> Option<()> {
    (last.replace(next) < Some(next)).then_some(())
}

#[cfg(test)]
mod tests;
