//! The samples of the entries that level 7 adds.

use mendlog_ledger::{AccountId, Control, Operation};

use super::Samples;

impl Samples {
    pub(super) fn add_level_7(&mut self) {
        let operation = Operation::Control(Control::SetFrozen {
            account: AccountId(0x71),
            debits: None,
            credits: Some(true),
        });
        let mut bytes = Vec::new();
        operation.encode(&mut bytes);
        assert_eq!(Operation::decode(&bytes), Some(operation));
        self.add_bytes("operation/set-frozen".to_owned(), &bytes);
    }
}
