//! The client's errors. They are classified by whether the call may have run, since that decides
//! what a caller can safely do next.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::request::Request;
use crate::{Outcome, Receipt, Receipts, Why};

/// What the client's calls return.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call did not succeed. Only [`Error::Unknown`] leaves any doubt about what this call did.
///
/// `Unavailable`, `Invalid` and `Denied` mean that this call did nothing, but an earlier call with
/// the same transfer ID may still have moved money. Only after `Refused` is it safe to send a
/// payment again with a new ID. After any answer to a post, its hold must be closed first.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The ledger refused the item, now or when it was first sent. No money has moved under its ID.
    /// This is final, and the ID cannot be used again.
    #[error("refused at position {}: {}{}", .0.position, .0.outcome, .0.about_its_hold())]
    Refused(Receipt),
    /// You have sent a different transfer with this ID, or an account with this ID exists. This
    /// item did not run, but the other transfer may have moved money, so look it up before you pay
    /// again.
    #[error("the ID is already used by a different transfer or an open account (logged at position {})", .0.position)]
    IdConflict(Receipt),
    /// The transfer's date is outside the ID window (the recent history in which IDs are
    /// remembered), and it has never run. Send it again with a new ID and date.
    #[error("the transfer's date is outside the ID window, and it has never run (logged at position {}); if it is a post, void its hold before you pay in another way", .0.position)]
    TooOld(Receipt),
    /// The write may have run, or may still run. Either no answer came, or the write's ID was
    /// already used or too old, and no replica could say what became of it. Do not resend the write with
    /// new IDs. Pass the [`Unresolved`] to [`Client::resolve`](crate::Client::resolve) to learn the
    /// outcome.
    #[error("the outcome is unknown: {}", .0.cause)]
    Unknown(Unresolved),
    /// No answer came by the deadline. If the call was a write, it was never sent, so retry it with
    /// the same ID.
    #[error("no answer from the cluster: {0}")]
    Unavailable(Why),
    /// The request or the options are malformed. Nothing ran.
    #[error("{0}")]
    Invalid(String),
    /// The caller may not do this, or one side did not accept the other's certificate. Nothing ran.
    #[error("access denied: {0}")]
    Denied(Why),
    /// A read names something that does not exist, such as the account of a statement.
    #[error("{0}")]
    NotFound(String),
    /// The ledger has been restored to a point before a feed's cursor, so some of the entries that
    /// were read are no longer in the log. See [`last_kept_position`](crate::Client::last_kept_position).
    #[error("{0}")]
    StaleCursor(String),
    /// The cluster is not in a state that allows the call, for example because not every replica
    /// offers a level. Nothing ran. The message says what must change first.
    #[error("{0}")]
    Precondition(Why),
    /// Earlier uses of IDs could be ruled out only by a search of the archive that would
    /// outlast the deadline. Nothing ran. Allow a longer deadline.
    #[error("an ID may have been used before the ID window, and searching the archive for it can take {} s", .needs.as_secs() + 1)]
    SearchTooLong {
        /// The deadline that the search needs.
        needs: Duration,
    },
}

impl Error {
    /// Whether every replica gives this error for the same request, so that no attempt can have run it.
    pub(crate) fn is_invalid_everywhere(&self) -> bool {
        matches!(self, Self::Invalid(_)) && !self.is_from_older_release()
    }

    /// Whether a replica has called a request invalid that one of a later release may take.
    pub(crate) fn is_from_older_release(&self) -> bool {
        matches!(self, Self::Invalid(why) if why.ends_with(mendlog_api::reason::UNKNOWN_FIELD))
    }

    /// Why the call got no answer, or was turned away. `None` for an error of any other kind.
    pub fn why(&self) -> Option<&Why> {
        match self {
            Self::Unavailable(why) | Self::Denied(why) | Self::Precondition(why) => Some(why),
            Self::Unknown(unresolved) => Some(&unresolved.cause),
            _ => None,
        }
    }
}

/// A write whose outcome is unknown. It holds the whole request, so that the identical request can
/// be resent.
#[derive(Clone)]
pub struct Unresolved {
    pub(crate) request: Arc<Request>,
    /// This caller's items within the request. The request may also hold other callers' items.
    pub(crate) items: Range<usize>,
    pub(crate) cause: Why,
}

impl fmt::Debug for Unresolved {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            request,
            items,
            cause,
        } = self;
        write!(
            f,
            "items {items:?} of request {} from {}: {cause}",
            request.number, request.client_id
        )
    }
}

/// Fails with [`Error::Invalid`] and the text `rule` unless `holds` is true.
pub(crate) fn require(holds: bool, rule: &str) -> Result<()> {
    if holds {
        Ok(())
    } else {
        Err(Error::Invalid(rule.to_owned()))
    }
}

impl Request {
    /// Returns the error to give the caller whose items are `items`, when the request failed with
    /// `error` after an attempt that may have run. The result is [`Error::Unknown`] unless the request
    /// is invalid at every replica.
    pub fn in_doubt(self: &Arc<Self>, items: Range<usize>, error: Error) -> Error {
        let cause = match error {
            _ if error.is_invalid_everywhere() => return error,
            Error::Unavailable(cause) => cause,
            // Any other error leaves the outcome unknown. For example, after `Denied`, an earlier
            // attempt may have run before the caller's permission was withdrawn.
            other => Why::new(
                other.to_string(),
                other.why().map(Why::cause).unwrap_or_default(),
            ),
        };
        Error::Unknown(Unresolved {
            request: self.clone(),
            items,
            cause,
        })
    }
}

impl Receipt {
    /// The end of the message of a refusal, if it is that of a post or a void.
    fn about_its_hold(&self) -> String {
        let mut text = (self.why_not_open).map_or(String::new(), |why| format!(": {why}"));
        if self.hold_may_be_open {
            text += "; the hold may still be posted, so void it before you pay in another way";
        }
        text
    }

    /// Returns the position if the item was accepted, and otherwise [`Error::IdConflict`],
    /// [`Error::TooOld`] or [`Error::Refused`]. An outcome that is not
    /// [final](Outcome::is_final) gives [`Error::Precondition`].
    pub fn accepted(self) -> Result<u64> {
        match self.outcome {
            Outcome::Accepted => Ok(self.position),
            Outcome::DuplicateId => Err(Error::IdConflict(self)),
            Outcome::TooOld => Err(Error::TooOld(self)),
            Outcome::IdUnverifiable
            | Outcome::TooManyUndatedIds
            | Outcome::InDoubt
            | Outcome::NotSent => Err(Error::Precondition(self.outcome.to_string().into())),
            Outcome::AccountNotFound
            | Outcome::NotPermitted
            | Outcome::CurrencyMismatch
            | Outcome::HoldNotOpen
            | Outcome::HoldMismatch
            | Outcome::InsufficientFunds
            | Outcome::Overflow
            | Outcome::ChainFailed
            | Outcome::TooManyHolds
            | Outcome::HoldIdInUse
            | Outcome::AccountClosed
            | Outcome::AccountFrozen
            | Outcome::BankSuspended
            | Outcome::CounterpartyUnavailable
            | Outcome::ReturnTooLate
            | Outcome::OriginalNotFound
            | Outcome::ReturnExceedsOriginal
            | Outcome::NetDebitCapExceeded
            | Outcome::TooManyReturns
            | Outcome::TooManyAccounts
            | Outcome::AccountNotEmpty
            | Outcome::ReleaseInProgress
            | Outcome::Proposed
            | Outcome::NeedsApproval
            | Outcome::ProposalNotOpen
            | Outcome::DeadlinePassed
            | Outcome::PayeeSignedOff
            | Outcome::TooManyUnsettledCycles
            | Outcome::Unknown => Err(Error::Refused(self)),
        }
    }
}

impl Receipts {
    /// Returns the first item's position if all items were accepted.
    ///
    /// Otherwise, if any item is a conflict, undecided or too old, the error is that of
    /// [`Receipt::accepted`] for that item, in this order. If none is, the error is [`Error::Refused`] for the
    /// first item whose outcome is a refusal other than `ChainFailed`. Items outside the refused
    /// item's chain may have been accepted, so do not resend all the items with new IDs.
    pub fn all_accepted(&self) -> Result<u64> {
        let decisive = self.iter().min_by_key(|receipt| match receipt.outcome {
            Outcome::DuplicateId => 0,
            outcome if !outcome.is_final() => 1,
            Outcome::TooOld => 2,
            Outcome::ChainFailed => 4,
            Outcome::Accepted => 5,
            _ => 3,
        });
        decisive.map_or(Ok(self.first_position), Receipt::accepted)
    }
}

/// The error for a search of the archive that has failed.
pub(crate) fn search_failed(why: Why) -> Error {
    Error::Unavailable(why.reworded(|cause| {
        format!("the archive could not be searched for earlier uses of these IDs, so nothing was sent: {cause}")
    }))
}
