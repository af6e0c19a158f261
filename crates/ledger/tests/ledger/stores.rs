//! The log's set of the archive's stores.

use mendlog_ledger::{
    Control, Operation, RecordStore, StoreName, StoreRecord, StoreSet, StoreState, Transfer,
};

fn store(name: &str, state: StoreState) -> StoreRecord {
    StoreRecord {
        id: u64::MAX,
        name: StoreName::of(name),
        state,
        is_incomplete: false,
    }
}

fn change(set: &StoreSet, index: u8, record: Option<StoreRecord>) -> Control {
    Control::RecordStore(RecordStore {
        revision: set.revision(),
        index,
        record,
    })
}

fn drop_store(name: &str, cancel: bool) -> Control {
    let name = StoreName::of(name);
    Control::DropStore { name, cancel }
}

fn dropping(proven_epochs: u32) -> StoreState {
    StoreState::Dropping { proven_epochs }
}

fn two_stores() -> StoreSet {
    let mut set = StoreSet::default();
    for (index, name) in [(0, "a"), (1, "b")] {
        assert!(set.apply(&change(&set, index, Some(store(name, StoreState::InUse)))));
    }
    set
}

#[test]
fn long_urls_get_distinct_names_that_can_be_typed_and_logged() {
    let url = |end| format!("file:///{}/{end}", "é".repeat(200));
    let name = StoreName::of(&url("a"));
    assert_ne!(name, StoreName::of(&url("b")));
    assert_eq!(name, StoreName::of(name.as_str()));

    let longest = store(&"x".repeat(500), dropping(u32::MAX));
    for control in [
        change(&two_stores(), 1, Some(longest)),
        drop_store(&url("a"), true),
    ] {
        let mut bytes = Vec::new();
        Operation::Control(control).encode(&mut bytes);
        assert!(bytes.len() <= Operation::MAX_SIZE);
        assert!(!Operation::is_of_unknown_kind(&bytes));
        assert_eq!(Operation::decode(&bytes), Some(Operation::Control(control)));
    }
    assert_eq!(size_of::<Operation>(), size_of::<Transfer>());
}

#[test]
fn a_drop_must_name_a_recorded_store_and_does_not_itself_remove_it() {
    let mut set = two_stores();
    assert!(!set.apply(&drop_store("c", false)));
    assert!(set.apply(&drop_store("a", false)));
    assert!(!set.apply(&change(&set, 0, None)));
    assert_eq!(set.required().count(), 2);
}

#[test]
fn a_cancelled_drop_is_not_completed_by_an_entry_that_was_on_its_way() {
    let mut set = two_stores();
    set.apply(&drop_store("a", false));
    let completion = change(&set, 0, Some(store("a", StoreState::Dropped)));
    assert!(set.apply(&drop_store("a", true)));
    assert!(!set.apply(&completion));
    assert_eq!(set.named("a").unwrap().state, StoreState::InUse);
}

#[test]
fn a_proof_survives_a_repeated_command_but_not_a_loss_in_the_store_that_stays() {
    let mut set = two_stores();
    set.apply(&change(&set, 0, Some(store("a", dropping(7)))));
    set.apply(&drop_store("a", false));
    assert_eq!(set.named("a").unwrap().state, dropping(7));
    let incomplete = StoreRecord {
        is_incomplete: true,
        ..store("b", StoreState::InUse)
    };
    set.apply(&change(&set, 1, Some(incomplete)));
    assert_eq!(set.named("a").unwrap().state, dropping(0));
}
