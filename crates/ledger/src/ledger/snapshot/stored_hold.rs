//! What snapshots and checkpoints keep of an open hold. The rest follows from its accounts.

use mendlog_base::hash_table::Slot;
use mendlog_base::{Position, Timestamp, varint};

use crate::expiry::{ExpiryKey, QueueId};
use crate::holds::Hold;
use crate::{BankId, Caller, TransferId};

/// An open hold, as it is stored.
#[derive(Clone, Copy)]
pub(super) struct StoredHold {
    pub position: Position,
    pub deadline: Timestamp,
    pub placement: Placement,
    pub id: TransferId,
    pub debit: Slot,
    pub credit: Slot,
    pub amount: u64,
}

impl StoredHold {
    /// The hold's key, given the bank that owns its debit account.
    #[inline]
    pub fn expiry_key(&self, payer: BankId) -> ExpiryKey {
        ExpiryKey {
            queue: QueueId::of(self.placement.sender(), payer),
            deadline: self.deadline,
            position: self.position,
        }
    }
}

impl From<&Hold> for StoredHold {
    #[inline]
    fn from(hold: &Hold) -> Self {
        Self {
            position: hold.expiry_key.position,
            deadline: hold.expiry_key.deadline,
            placement: Placement::of(hold),
            id: hold.id,
            debit: hold.debit,
            credit: hold.credit,
            amount: hold.amount,
        }
    }
}

/// Who placed a hold, and whether it is firm, in one number.
#[derive(Clone, Copy)]
pub(super) struct Placement(u64);

impl Placement {
    /// Above every [`Caller::number`]. No hold is firm before level 4.
    const FIRM: u64 = 1 << 33;

    #[inline]
    pub fn of(hold: &Hold) -> Self {
        Self(hold.sender().number() | if hold.is_firm { Self::FIRM } else { 0 })
    }

    #[inline]
    pub fn sender(self) -> Caller {
        Caller::from_number(self.0 & !Self::FIRM).expect("it was checked when it was made")
    }

    #[inline]
    pub fn is_firm(self) -> bool {
        self.0 & Self::FIRM != 0
    }

    #[inline]
    pub fn put(self, out: &mut Vec<u8>) {
        varint::put(out, self.0);
    }

    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let number = varint::take(bytes)?;
        Caller::from_number(number & !Self::FIRM).map(|_| Self(number))
    }
}
