//! What a host tells a replica about the voters' certificates, so that the replica can refuse a denial
//! that would leave too few of them connected to undo it.

use std::collections::BTreeMap;

use mendlog_base::MemberId;
use mendlog_ledger::CertificateSerial;

/// The certificate that each member presented when the host dialled it, after the call arrived.
pub type Presented = BTreeMap<MemberId, CertificateSerial>;

/// Why a denial was refused: no quorum is known to be left after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NoQuorum {
    /// The voters that present one of the certificates to be denied.
    pub in_use: Presented,
    /// How many voters present a certificate that would still be good.
    pub left: usize,
    /// How many it takes to undo a denial.
    pub needed: usize,
}

impl NoQuorum {
    /// Whether other certificates than this one are known to have caused the refusal.
    pub fn spares(&self, serial: CertificateSerial) -> bool {
        !self.in_use.is_empty() && self.in_use.values().all(|&it| it != serial)
    }
}
