//! The report of a write that took long, and of where its time went.

use std::fmt;
use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::{Caller, RequestId, TransferId};

/// A write that this replica answered after more than [`Tuning::slow_write`](crate::Tuning::slow_write).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlowWrite {
    /// Who sent it, and under which number.
    pub request: RequestId,
    /// The ID of its first item, if that is a transfer.
    pub transfer: Option<TransferId>,
    /// The position of its first item, or the label of its refusal.
    pub answer: Result<Position, &'static str>,
    /// How long it spent in each of [`Self::STAGES`].
    pub stages: [Duration; 5],
}

impl SlowWrite {
    /// What a write waits for, in order.
    pub const STAGES: [&str; 5] = [
        "a primary",
        "admission",
        "its batch",
        "the commit",
        "the answer",
    ];
}

impl fmt::Display for SlowWrite {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let RequestId {
            caller,
            client,
            number,
        } = self.request;
        write!(
            f,
            "request {number} of client {}",
            uuid::Uuid::from_u128(client.0)
        )?;
        if let Caller::Bank(bank) = caller {
            write!(f, " of bank {}", bank.0)?;
        }
        if let Some(transfer) = self.transfer {
            write!(f, ", with transfer {},", uuid::Uuid::from_u128(transfer.0))?;
        }
        match self.answer {
            Ok(position) => write!(f, " got position {position}")?,
            Err(label) => write!(f, " was refused as {label}")?,
        }
        let total: Duration = self.stages.iter().sum();
        write!(f, " after {} ms; it waited", total.as_millis())?;
        for (nth, (stage, time)) in Self::STAGES.iter().zip(self.stages).enumerate() {
            let comma = if nth == 0 { "" } else { "," };
            write!(f, "{comma} {} ms for {stage}", time.as_millis())?;
        }
        Ok(())
    }
}
