//! The job that writes one record to the anchors.

use mendlog_archive::{Record, Register, RegisterError};

/// Why a write failed, and the URL of the anchor that was the cause, if that is known.
pub(super) type Failure = (String, Option<String>);

/// A record to write.
pub(super) struct Change {
    pub register: Register,
    /// The record, with the anchors that stay.
    pub record: Record,
    /// The URL of each bucket that is to become an anchor, and whether it is a store.
    pub added: Vec<(String, bool)>,
}

impl Change {
    /// Writes the record. The error is `None` if another writer came first. A bucket that cannot become
    /// an anchor is left out, unless nothing else would change, or no store would be left.
    pub fn run(mut self, nonce: u64) -> Result<(), Option<Failure>> {
        let mut refusal = None;
        for (url, is_store) in &self.added {
            match self.register.enrol(url, *is_store, nonce) {
                Ok(anchor) => self.record.anchors.push(anchor),
                Err(RegisterError::Outrun) => return Err(None),
                Err(error) => {
                    refusal.get_or_insert((
                        format!("{url} cannot become one: {error}"),
                        Some(url.clone()),
                    ));
                }
            }
        }
        let is_same = |it: &Record| {
            Record {
                time: self.record.time,
                ..it.clone()
            } == self.record
        };
        let has_no_store = self.record.anchors.iter().all(|it| !it.is_store);
        if has_no_store || refusal.is_some() && self.register.latest().is_some_and(is_same) {
            return Err(refusal.or(Some(("no store can be one".into(), None))));
        }
        self.register
            .write(self.record, nonce)
            .map_err(|error| match &error {
                RegisterError::Outrun | RegisterError::Fenced(_) => None,
                RegisterError::Refused(url, _) => Some((error.to_string(), Some(url.clone()))),
                _ => Some((error.to_string(), None)),
            })
    }
}
