//! Who made an operator's request, as each of its entries records.

use mendlog_base::{Position, varint};

use crate::codec::{put_short_text, take_array, take_short_text};
use crate::{CertificateSerial, Name};

/// The certificate that an operator's request was sent with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Author {
    /// The certificate's serial number.
    pub certificate: CertificateSerial,
    /// The name in the certificate. Only an author with a name may propose or approve.
    pub name: Option<Name>,
    /// What the author asked for.
    pub step: Step,
}

/// A request's part in a change that two operators make together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It has none.
    Alone,
    /// Its operations are logged, and do not run.
    Proposes,
    /// It repeats the operations of a proposal, so that they run.
    Approves {
        /// The position of the proposal's first entry.
        proposal: Position,
        /// Who made the proposal.
        proposer: Name,
    },
}

const ALONE: u8 = 0;
const PROPOSES: u8 = 1;
const APPROVES: u8 = 2;

impl Author {
    /// The size in bytes of the longest encoding.
    pub const MAX_SIZE: usize = 20 + 2 * (1 + Name::MAX_LENGTH) + 1 + varint::MAX_SIZE;

    /// The author whose certificate has no name.
    pub fn unnamed(certificate: CertificateSerial) -> Self {
        Self {
            certificate,
            name: None,
            step: Step::Alone,
        }
    }

    /// Appends the serial number and, if there is a name, the name and the step.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.certificate.0);
        let Some(name) = self.name else { return };
        put_short_text(out, name.as_str());
        match self.step {
            Step::Alone => out.push(ALONE),
            Step::Proposes => out.push(PROPOSES),
            Step::Approves { proposal, proposer } => {
                out.push(APPROVES);
                varint::put(out, proposal.0);
                put_short_text(out, proposer.as_str());
            }
        }
    }

    /// Returns `None` unless the bytes are exactly what [`Self::encode`] writes.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let mut author = Self::unnamed(CertificateSerial(take_array(bytes)?));
        if !bytes.is_empty() {
            author.name = Some(take_name(bytes)?);
            author.step = match *bytes.split_off_first()? {
                ALONE => Step::Alone,
                PROPOSES => Step::Proposes,
                APPROVES => Step::Approves {
                    proposal: Position(varint::take(bytes)?),
                    proposer: take_name(bytes)?,
                },
                _ => return None,
            };
        }
        bytes.is_empty().then_some(author)
    }
}

pub(crate) fn take_name(bytes: &mut &[u8]) -> Option<Name> {
    Name::new(take_short_text(bytes)?)
}
