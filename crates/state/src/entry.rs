//! An entry as queries return it. [`redaction`](crate::redaction) says what of it each caller may see.

use std::sync::Arc;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, Annex, Author, Caller, Operation, Outcome, RequestId};

use crate::payload::Payload;

/// A committed entry and its outcome, as returned to a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The entry's position in the log.
    pub position: Position,
    /// The time of the entry's batch. Callers are shown [`Self::shown_time`].
    pub time: Timestamp,
    /// The request that the entry belongs to. `None` if the primary logged the entry on its own
    /// initiative, as it does for an expiry.
    pub request: Option<RequestId>,
    /// The entry's operation and outcome. `None` for a placeholder, such as an entry of a repeated
    /// request.
    pub result: Option<(Operation, Outcome)>,
    /// Who made the entry, if an operator sent it over TLS. Below level 4, only controls have this.
    pub author: Option<Box<Author>>,
    /// What a transfer has besides its operation. See [`Self::reference`] and [`Self::attachment`].
    pub annex: EntryAnnex,
}

/// A transfer's [`Annex`], from which the attachment may have been left out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntryAnnex(Option<Arc<AnnexFields>>);

/// The most bytes in a reference, which has up to 35 characters.
pub(crate) const MAX_REFERENCE_BYTES: usize = 35 * 4;
/// The most that [`EntryAnnex::bytes`] gives besides the attachment.
pub(crate) const MAX_ANNEX_OVERHEAD: usize = size_of::<AnnexFields>() + MAX_REFERENCE_BYTES;

#[derive(Debug, PartialEq, Eq)]
struct AnnexFields {
    long_reference: String,
    attachment: Vec<u8>,
    omitted: usize,
}

impl EntryAnnex {
    #[inline]
    fn new(long_reference: &str, attachment: Vec<u8>, omitted: usize) -> Self {
        let fields = (long_reference.len() + attachment.len() + omitted > 0).then(|| AnnexFields {
            long_reference: long_reference.to_owned(),
            attachment,
            omitted,
        });
        Self(fields.map(Arc::new))
    }

    /// The fields that it has.
    #[inline]
    pub fn get(&self) -> Annex<'_> {
        self.0.as_ref().map_or(Annex::NONE, |fields| Annex {
            long_reference: &fields.long_reference,
            attachment: &fields.attachment,
        })
    }

    /// The size of the attachment that has been left out, or 0.
    #[inline]
    pub fn omitted(&self) -> usize {
        self.0.as_ref().map_or(0, |fields| fields.omitted)
    }

    /// About how many bytes of memory it takes, outside its entry.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.0
            .as_ref()
            .map_or(0, |_| size_of::<AnnexFields>() + self.get().size())
    }
}

impl From<Annex<'_>> for EntryAnnex {
    fn from(annex: Annex) -> Self {
        Self::new(annex.long_reference, annex.attachment.to_vec(), 0)
    }
}

impl Entry {
    /// Decodes an entry's payload, and pairs it with its outcome. Any attachment is left out. A sweep
    /// still needs [what it moved](Self::swept_amount).
    pub(crate) fn new(payload: &Payload, outcome: Option<Outcome>) -> Self {
        Self::with(payload, Vec::new(), payload.piece.end(), outcome)
    }

    #[inline]
    fn with(
        payload: &Payload,
        attachment: Vec<u8>,
        omitted: usize,
        outcome: Option<Outcome>,
    ) -> Self {
        Self {
            position: payload.position,
            time: payload.time,
            annex: match outcome {
                Some(_) => EntryAnnex::new(payload.long_reference, attachment, omitted),
                None => EntryAnnex::default(),
            },
            request: payload.label.map(|label| label.request),
            author: match payload.author {
                [] => None,
                bytes => Author::decode(bytes).map(Box::new),
            },
            result: outcome.and_then(|outcome| Some((payload.decode()?, outcome))),
        }
    }

    /// Like [`new`](Self::new), but with the entry's whole attachment.
    #[inline]
    pub(crate) fn whole(payload: &Payload, attachment: Vec<u8>, outcome: Option<Outcome>) -> Self {
        Self::with(payload, attachment, 0, outcome)
    }

    /// The amount of the entry's transfer, if that is an accepted sweep. The log lacks it, so whoever
    /// decodes an entry must fill it in.
    #[inline]
    pub(crate) fn swept_amount(&mut self) -> Option<&mut u64> {
        match &mut self.result {
            Some((Operation::Transfer(it), Outcome::Accepted)) if it.is_sweep() => {
                Some(&mut it.amount)
            }
            _ => None,
        }
    }

    /// The time that a loaded transfer has kept, if the entry is one and was accepted.
    #[inline]
    pub fn kept_time(&self) -> Option<Timestamp> {
        match &self.result {
            Some((Operation::Transfer(it), Outcome::Accepted)) if it.loaded => it.created_at,
            _ => None,
        }
    }

    /// The API's `time`, by which statements and returns go.
    #[inline]
    pub fn shown_time(&self) -> Timestamp {
        self.kept_time().unwrap_or(self.time)
    }

    /// The reference of the entry's transfer, whatever its length. Other entries have an empty one.
    #[inline]
    pub fn reference(&self) -> &str {
        match (&self.result, self.annex.get().long_reference) {
            (Some((Operation::Transfer(transfer), _)), "") => transfer.reference.as_str(),
            (_, long) => long,
        }
    }

    /// The attachment of the entry's transfer. It is empty if there is none, or if it is left out.
    #[inline]
    pub fn attachment(&self) -> &[u8] {
        self.annex.get().attachment
    }

    /// Replaces the attachment, or the note that one is left out.
    pub(crate) fn attach(&mut self, attachment: Vec<u8>) {
        self.annex = EntryAnnex::new(self.annex.get().long_reference, attachment, 0);
    }

    /// Leaves the attachment out, and keeps its size.
    pub(crate) fn omit_attachment(&mut self) {
        let size = self.attachment().len() + self.annex.omitted();
        self.annex = EntryAnnex::new(self.annex.get().long_reference, Vec::new(), size);
    }

    /// Returns who sent the entry, or `None` if the cluster wrote it itself.
    pub fn sender(&self) -> Option<Caller> {
        self.request.map(|request| request.caller)
    }

    /// Whether the entry is one of the operator's markers of `mendlog import`. Any bank that knows
    /// the ID may look it up, or it would pay again a file that the operator has imported. A marker
    /// has only hashes in it, and names no real account.
    pub(crate) fn is_operators_import_marker(&self) -> bool {
        self.sender() == Some(Caller::Operator) && self.is_import_marker()
    }

    /// Whether the entry is one of the refused voids by which `mendlog import` marks its runs.
    pub fn is_import_marker(&self) -> bool {
        let Some((Operation::Transfer(transfer), outcome)) = &self.result else {
            return false;
        };
        *outcome != Outcome::Accepted
            && transfer.debit == AccountId(u64::MAX - 1)
            && transfer.credit == AccountId(u64::MAX)
            && transfer.reference.as_str() == "marker of mendlog import"
    }
}
