//! Reads the anchors' register for a plan.

use mendlog_archive::{Reading, Register};
use mendlog_store::LedgerId;

use super::{RestoreError, Sources};

/// The incarnation that the anchors allow to start, and the name of its last cold start if it has had
/// one. It is `None` if they have no record.
pub(super) type LastStart = Option<(u64, Option<u64>)>;

/// Reads every store, and the third anchor if it answers. An anchor that gives no answer is left out
/// of the set if the operator has declared it gone.
pub(super) fn read(sources: &Sources, ledger: LedgerId) -> Result<Register, RestoreError> {
    let mut readings = Vec::new();
    for store in &sources.buckets {
        readings.push(Reading::read(store.clone(), ledger)?);
    }
    let third = sources.anchor.iter();
    readings.extend(third.flat_map(|it| Reading::read(it.clone(), ledger)));
    let mut register = Register::new(ledger, readings);
    for url in register.missing() {
        if sources.is_gone(&url) {
            register.declare_lost(&url);
        }
    }
    Ok(register)
}

/// What a token must cover of the register. A daily record or a change of the set leaves it as it is.
pub(super) fn last_start(register: &Register) -> LastStart {
    register.latest().map(|it| (it.incarnation, it.start))
}

/// Every incarnation that a record shows may be running.
pub(super) fn incarnations(register: &Register) -> impl Iterator<Item = u64> {
    let records = register.records();
    records.flat_map(|it| it.unsettled.iter().copied().chain([it.incarnation]))
}

/// A URL of each store in the set that was not read at any of its URLs.
pub(super) fn unread_stores(register: &Register) -> Vec<String> {
    let is_read = |url: &String| register.readings().iter().any(|it| it.url() == url);
    let mut anchors = register.anchors();
    anchors.retain(|it| it.is_store && !it.urls.iter().any(is_read));
    let urls = anchors.into_iter().map(|it| it.urls.into_iter().next());
    urls.flatten().collect()
}

/// Whether a record shows that this incarnation has had a cold start.
pub(super) fn has_started(register: &Register, incarnation: u64) -> bool {
    let mut records = register.records();
    records.any(|it| it.incarnation == incarnation && it.start.is_some())
}
