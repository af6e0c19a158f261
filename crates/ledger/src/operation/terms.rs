//! The terms on which an immediate transfer, funding or a return may be made from level 6: as a
//! *sweep*, which moves up to an amount, and despite a freeze of its debit account.
//!
//! A sweep's [`Transfer::amount`] is never what was asked. It is 0 in a request, and what moved in an
//! entry that has been read back. So code that knows nothing of sweeps cannot report too much as paid.

use std::num::NonZeroU64;

use super::{Operation, Outcome, Transfer};

/// A transfer's terms. With either, it never draws on an overdraft.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// Makes the transfer a sweep. It moves the lesser of this and the debit account's balance that is not
    /// held. A return also moves no more than remains of its payment.
    pub up_to: Option<NonZeroU64>,
    /// Whether the transfer passes a freeze of its debit account. Only the operator may send it.
    pub despite_freeze: bool,
}

impl Terms {
    /// The terms of an ordinary transfer.
    pub const NONE: Self = Self {
        up_to: None,
        despite_freeze: false,
    };

    /// The bit, in the log and in a [`PreparedTransfer`](crate::PreparedTransfer), of [`Self::up_to`].
    pub(crate) const UP_TO: u8 = 1;
    /// The same for [`Self::despite_freeze`].
    pub(crate) const DESPITE_FREEZE: u8 = 2;

    /// The bits of the terms that are set.
    #[inline(always)]
    pub(crate) fn bits(self) -> u8 {
        (u8::from(self.up_to.is_some()) * Self::UP_TO)
            | (u8::from(self.despite_freeze) * Self::DESPITE_FREEZE)
    }
}

impl Transfer {
    /// Whether the transfer moves [up to](Terms::up_to) an amount.
    #[inline(always)]
    pub fn is_sweep(&self) -> bool {
        self.terms.up_to.is_some()
    }

    /// The amount, or the most that a sweep may move. This is what the log holds.
    #[inline(always)]
    pub(crate) fn asked_amount(&self) -> u64 {
        self.terms.up_to.map_or(self.amount, NonZeroU64::get)
    }

    /// The transfer as its sender wrote it, without what a sweep moved.
    pub fn as_sent(self) -> Self {
        Self {
            amount: if self.is_sweep() { 0 } else { self.amount },
            ..self
        }
    }

    /// The transfer as the API shows it with `outcome`. A proposed sweep has the most that it may move as its
    /// amount, or an approver whose program knows nothing of sweeps would see a payment of 0.
    pub fn as_shown(self, outcome: Outcome) -> Self {
        match outcome {
            Outcome::Proposed => Self {
                amount: self.asked_amount(),
                ..self
            },
            _ => self,
        }
    }

    /// Gives the terms in `bits` to a transfer whose amount is its [asked](Self::asked_amount) one.
    #[inline]
    pub(crate) fn with_terms(self, bits: u8) -> Self {
        let terms = Terms {
            up_to: NonZeroU64::new(self.amount).filter(|_| bits & Terms::UP_TO != 0),
            despite_freeze: bits & Terms::DESPITE_FREEZE != 0,
        };
        Self { terms, ..self }.as_sent()
    }
}

impl Operation {
    /// The operation as its sender wrote it. See [`Transfer::as_sent`].
    pub fn as_sent(self) -> Self {
        match self {
            Self::Transfer(transfer) => Self::Transfer(transfer.as_sent()),
            other => other,
        }
    }
}
