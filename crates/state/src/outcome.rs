//! The stored result of one entry: its outcome and its statement links, in twelve bytes.
//!
//! Records have a fixed size in memory, and on the disk until level 6 [packs](crate::packed_outcomes) them.
//! An accepted transfer's record links to the previous transfer on each of its accounts, so a
//! statement's positions are found without reading the log.
//!
//! Twelve bytes hold positions below 2^45. A thirteenth has the four higher bits of each link, and
//! is stored only for a segment that reaches that far.

use mendlog_base::Position;
use mendlog_ledger::{Link, Outcome, PackedLink, Posting, Side, StatementLink};

/// How many low bits of a record hold its tag, which says what the other bits hold. The tag is 0
/// for a placeholder: an entry with no effect, such as one from a repeated request.
const TAG_BITS: u32 = 4;
/// The tag of an accepted entry. The rest of its record holds its two statement links.
const ACCEPTED: u8 = 1;
/// The tag of a refused entry. Such an entry is on no statement, so its record needs no links, and
/// the record's second byte holds the outcome. The third may hold [another](OutcomeRecord::payers_outcome).
const REFUSED: u8 = 2;
/// How many bits a link to an account's previous transfer takes: one for the side (debit or
/// credit), and 45 for the position.
const LINK_BITS: u32 = 46;
const LINK_MASK: u128 = (1 << LINK_BITS) - 1;

/// An entry's outcome and its two statement links, bit-packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OutcomeRecord(pub [u8; Self::SIZE], pub u8);

impl OutcomeRecord {
    /// The size of a record in bytes, without its high bits.
    pub const SIZE: usize = 12;
    /// The record of a placeholder entry, which has no effect and no outcome.
    pub const PLACEHOLDER: Self = Self([0; Self::SIZE], 0);
    /// The first position whose links need high bits.
    pub const FIRST_WIDE: Position = Position(1 << (LINK_BITS - 1));

    /// Packs the result of applying an entry.
    #[inline(always)]
    pub fn of(posting: &Posting) -> Self {
        let link = |link: Option<StatementLink>| link.map_or(PackedLink(0), |it| it.previous);
        let links = [posting.debit, posting.credit].map(link);
        let accepted = Self::accepted(links);
        match posting.outcome {
            Outcome::Accepted => accepted,
            refusal => Self::from_bits(u128::from(REFUSED) | (refusal as u128) << 8, accepted.1),
        }
    }

    /// The record of an accepted entry with these debit and credit links.
    #[inline(always)]
    pub fn accepted(links: [PackedLink; 2]) -> Self {
        let [debit, credit] = links.map(|it| u128::from(it.0));
        let links = debit & LINK_MASK | (credit & LINK_MASK) << LINK_BITS;
        let high = (debit >> LINK_BITS | credit >> LINK_BITS << 4) as u8;
        Self::from_bits(u128::from(ACCEPTED) | links << TAG_BITS, high)
    }

    #[inline(always)]
    fn from_bits(bits: u128, high: u8) -> Self {
        let low = *bits.to_le_bytes().first_chunk().expect("twelve of sixteen");
        Self(low, high)
    }

    /// The inverse of [`Self::accepted`]. Returns `None` for any other record. It reads the record in place,
    /// since words that straddle the pieces of a copy would wait for those.
    #[inline(always)]
    pub fn links(&self) -> Option<[PackedLink; 2]> {
        let word = |at: usize| u64::from_le_bytes(*self.0[at..].first_chunk().expect("a word"));
        let debit = word(0) >> TAG_BITS & LINK_MASK as u64;
        let credit = word(Self::SIZE - 8) >> (u64::BITS - LINK_BITS);
        let high = u64::from(self.1);
        let links = [
            debit | (high & 15) << LINK_BITS,
            credit | high >> 4 << LINK_BITS,
        ];
        self.is_accepted().then_some(links.map(PackedLink))
    }

    /// Whether the entry was accepted.
    #[inline(always)]
    pub fn is_accepted(&self) -> bool {
        self.0[0] & ((1 << TAG_BITS) - 1) == ACCEPTED
    }

    /// Returns the entry's outcome, or `None` for a placeholder.
    #[inline]
    pub fn outcome(self) -> Option<Outcome> {
        match self.0[0] & ((1 << TAG_BITS) - 1) {
            ACCEPTED => Some(Outcome::Accepted),
            REFUSED => Outcome::from_number(self.0[1]),
            _ => None,
        }
    }

    /// From level 5, what the debit account's bank would have been told, if the operator's transfer was
    /// refused for the standing of an account or a bank.
    pub fn payers_outcome(self) -> Option<Outcome> {
        Outcome::from_number(self.0[2]).filter(|_| self.0[0] == REFUSED)
    }

    /// Sets [`Self::payers_outcome`] in the record of a refused entry.
    pub fn set_payers_outcome(&mut self, refusal: Outcome) {
        self.0[2] = refusal as u8;
    }

    /// From level 6, whether the entry is a duplicate, or too old, and the ledger has no means to refuse it for ever.
    pub fn is_provisional(self) -> bool {
        self.0[0] == REFUSED && self.0[3] == 1
    }

    /// Sets [`Self::is_provisional`] in the record of a refused entry.
    pub fn set_provisional(&mut self) {
        self.0[3] = 1;
    }

    /// Returns the previous transfer on the statement of the account on `side`.
    pub fn previous(self, side: Side) -> Option<Link> {
        self.links()?[usize::from(side == Side::Credit)].unpack()
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::BankId;

    use super::*;

    #[test]
    fn every_outcome_is_read_back_with_no_links() {
        for outcome in (0..=u8::MAX).filter_map(Outcome::from_number) {
            let record = OutcomeRecord::of(&outcome.into());
            assert_eq!(record.outcome(), Some(outcome));
            assert_eq!(record.previous(Side::Debit), None);
        }
    }

    #[test]
    fn the_highest_position_does_not_spill_into_its_neighbours() {
        let far = Some(Link {
            position: Position(Position::LIMIT.0 - 1),
            side: Side::Credit,
        });
        let link = |previous| {
            Some(StatementLink {
                previous: PackedLink::of(previous),
                ordinal: 1,
                bank: BankId(1),
                balance: 0,
            })
        };
        for (debit, credit) in [(far, None), (None, far)] {
            let posting = Posting {
                outcome: Outcome::Accepted,
                debit: link(debit),
                credit: link(credit),
                moved: 0,
                closed_hold: None,
                keeps_id: false,
            };
            let record = OutcomeRecord::of(&posting);
            assert_eq!(record.outcome(), Some(Outcome::Accepted));
            assert_eq!(
                (record.previous(Side::Debit), record.previous(Side::Credit)),
                (debit, credit)
            );
        }
    }
}
