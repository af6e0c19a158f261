//! The levels that decide which fields a replica may be sent.

/// The level of the release that added firm holds, funding, notes, attachments and long references,
/// lists of incoming holds, and finding a payment by its hold.
pub(crate) const FINALITY: u32 = 4;
/// The wire version of that release.
pub(crate) const FINALITY_WIRE_VERSION: u32 = 12;
