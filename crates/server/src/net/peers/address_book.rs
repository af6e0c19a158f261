//! Where each member listens for its peers.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::MemberId;
use parking_lot::Mutex;

/// The members' addresses, each as `host:port`. Clones share what they learn.
///
/// The settings take precedence over the log. A copy of the cluster has the real members' addresses
/// in its log, and must dial its own machines instead.
#[derive(Clone)]
pub struct AddressBook {
    given: Arc<BTreeMap<MemberId, String>>,
    logged: Arc<Mutex<BTreeMap<MemberId, String>>>,
}

impl AddressBook {
    /// A book with the addresses in this replica's settings.
    pub fn new(given: BTreeMap<MemberId, String>) -> Self {
        Self {
            given: Arc::new(given),
            logged: Arc::default(),
        }
    }

    /// A member's address, if it is known.
    pub fn get(&self, member: MemberId) -> Option<String> {
        let logged = self.logged.lock();
        self.given.get(&member).or(logged.get(&member)).cloned()
    }

    /// Adds addresses from the log. None is forgotten, since a state machine that is being loaded
    /// has none.
    pub fn learn(&self, logged: &BTreeMap<MemberId, String>) {
        self.logged.lock().extend(logged.clone());
    }

    /// All that has been learnt.
    pub fn logged(&self) -> BTreeMap<MemberId, String> {
        self.logged.lock().clone()
    }
}
