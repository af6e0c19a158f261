//! The parts of a transfer that are too long for a [`Transfer`](crate::Transfer), and that no rule
//! reads. They travel beside it, so a transfer that has none does not pay for them.

use crate::Reference;
use crate::validation::Flaw;

/// The most bytes in an attachment.
pub const MAX_ATTACHMENT: usize = 4096;

/// The most characters in a reference.
const MAX_REFERENCE_CHARACTERS: usize = 35;

/// A transfer's attachment and long reference. Either needs level 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Annex<'a> {
    /// The transfer's reference, if that has too many bytes for a [`Reference`], which is then empty.
    pub long_reference: &'a str,
    /// The sender's opaque message.
    pub attachment: &'a [u8],
}

impl<'a> Annex<'a> {
    /// The annex of a transfer that needs none.
    pub const NONE: Self = Self {
        long_reference: "",
        attachment: &[],
    };

    /// The annex of a transfer that has this reference and this attachment.
    #[inline]
    pub fn new(reference: &'a str, attachment: &'a [u8]) -> Self {
        let is_long = reference.len() > Reference::MAX_LENGTH;
        Self {
            long_reference: if is_long { reference } else { "" },
            attachment,
        }
    }

    /// How many bytes it holds.
    #[inline]
    pub fn size(&self) -> usize {
        self.long_reference.len() + self.attachment.len()
    }

    /// Returns what is invalid about the annex of a transfer that has this `reference`, if anything.
    pub(crate) fn flaw(&self, reference: &Reference) -> Option<Flaw> {
        let long = self.long_reference;
        Some(if self.attachment.len() > MAX_ATTACHMENT {
            "attachment must be at most 4096 bytes"
        } else if long.chars().count() > MAX_REFERENCE_CHARACTERS {
            "reference must be at most 35 characters"
        } else if !long.is_empty()
            && (long.len() <= Reference::MAX_LENGTH || *reference != Reference::EMPTY)
        {
            "reference is not in its one encoding"
        } else {
            return None;
        })
    }

    /// Appends the two lengths, and then the two fields.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.long_reference.len() as u8);
        out.extend((self.attachment.len() as u16).to_le_bytes());
        out.extend_from_slice(self.long_reference.as_bytes());
        out.extend_from_slice(self.attachment);
    }

    /// Decodes an annex that is not empty from the front of `bytes`.
    #[cold]
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let [reference, low, high] = crate::codec::take_array(bytes)?;
        let annex = Self {
            long_reference: str::from_utf8(bytes.split_off(..reference.into())?).ok()?,
            attachment: bytes.split_off(..u16::from_le_bytes([low, high]).into())?,
        };
        (annex.size() > 0).then_some(annex)
    }
}
