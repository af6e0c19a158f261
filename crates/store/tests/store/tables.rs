//! Tests that one root hash verifies every block of a table, whatever its size.

use mendlog_base::Hash;
use mendlog_store::{
    Address, BLOCK_SIZE, Block, Damage, FileName, Flaw, Table, TableKind, TableName, TableWriter,
};

use crate::{LEDGER, SNAPSHOT, TestStore};

#[test]
fn every_block_can_be_named_and_read_on_each_side_of_a_new_level() {
    for (leaves, tree) in [
        (1, 0),
        (2, 1),
        (252, 1),
        (253, 2 + 1),
        (252 * 252 + 1, 253 + 2 + 1),
    ] {
        let test_store = TestStore::with_cache(1024);
        let store = &test_store.store;
        let table = test_store.table(SNAPSHOT, leaves);
        assert_eq!(
            (u64::from(table.leaves), table.blocks()),
            (leaves, leaves + tree)
        );
        let length = test_store
            .disk
            .memory
            .edit(FileName::Table(SNAPSHOT), |bytes| bytes.len());
        assert_eq!(length, table.blocks() as usize * BLOCK_SIZE);

        let names = table.names(store, 0..u64::MAX).unwrap();
        assert!(
            names
                .iter()
                .map(|name| name.address.index())
                .eq(0..table.blocks())
        );
        assert_eq!(names.last().unwrap().hash, table.root);
        assert!(
            names
                .chunks(1000)
                .flat_map(|names| store.check(names))
                .all(|found| found.is_ok())
        );

        let from = leaves.saturating_sub(300);
        assert_eq!(
            table.names(store, from..leaves + 1).unwrap(),
            names[from as usize..names.len().min(leaves as usize + 1)]
        );
        let last = table.read_leaves(store, from..u64::MAX).unwrap();
        assert!(
            last.iter()
                .map(Block::body)
                .eq((from..leaves).map(u64::to_le_bytes))
        );
        assert!(
            table.block(store, table.blocks()).is_err() && table.block(store, u64::MAX).is_err()
        );
    }
}

#[test]
fn a_table_of_nothing_has_one_empty_leaf() {
    let test_store = TestStore::new();
    let table = test_store.table(SNAPSHOT, 0);
    assert_eq!((table.leaves, table.blocks()), (1, 1));
    assert_eq!(table.block(&test_store.store, 0).unwrap().body(), b"");
}

#[test]
fn a_sound_leaf_of_another_table_with_the_same_name_is_stale() {
    let ours = TestStore::new();
    let theirs = TestStore::new();
    let table = ours.table(SNAPSHOT, 3);
    let mut writer = TableWriter::new(&theirs.store, SNAPSHOT);
    writer.push(b"something else");
    let impostor = writer.finish().unwrap().block(&theirs.store, 0).unwrap();

    ours.plant(impostor.address(), &impostor);
    assert_eq!(table.block(&ours.store, 0).unwrap_err().flaw, Flaw::Stale);
    assert_eq!(table.read_leaves(&ours.store, 1..3).unwrap().len(), 2);
}

#[test]
fn what_a_failed_flush_lost_is_written_again() {
    let test_store = TestStore::new();
    let mut writer = TableWriter::new(&test_store.store, SNAPSHOT);
    (0..100u64).for_each(|leaf| writer.push(&leaf.to_le_bytes()));
    test_store.disk.faults.lock().flushes = 2;
    writer.drain().unwrap_err();
    (100..300u64).for_each(|leaf| writer.push(&leaf.to_le_bytes()));
    writer.finish().unwrap_err();

    let table = writer.finish().unwrap();
    assert_eq!(table, TestStore::new().table(SNAPSHOT, 300));
    assert_eq!(
        table.read_leaves(&test_store.store, 0..300).unwrap().len(),
        300
    );
}

#[test]
fn a_tree_with_too_few_hashes_is_damage() {
    let test_store = TestStore::new();
    let root = Block::seal(
        LEDGER,
        Address::Table(SNAPSHOT, 5),
        Hash::ZERO,
        &[1; 4 * Hash::SIZE],
    );
    test_store.store.write(std::slice::from_ref(&root)).unwrap();

    let table = Table {
        name: SNAPSHOT,
        leaves: 5,
        root: root.hash(),
    };
    assert_eq!(
        table.names(&test_store.store, 0..5),
        Err(Damage {
            block: root.name(),
            flaw: Flaw::Garbled
        })
    );
    for leaves in [0, u32::MAX] {
        assert!(
            Table { leaves, ..table }
                .block(&test_store.store, 0)
                .is_err()
        );
    }
}

#[test]
fn a_merge_takes_only_the_right_blocks_from_the_page_cache_and_a_check_takes_none() {
    let test_store = TestStore::with_cache(0);
    let store = &test_store.store;
    let table = test_store.table(SNAPSHOT, 3);
    let names = table.names(store, 0..3).unwrap();
    let leaves = store.read_all(&names).unwrap();
    let file = FileName::Table(SNAPSHOT);
    for (index, nth) in [(0, 0), (1, 2), (2, 2)] {
        let mut page_cache = test_store.disk.page_cache.lock();
        page_cache.insert((file, index), leaves[nth].bytes().clone());
    }
    (test_store.disk.memory).edit(file, |bytes| bytes[..BLOCK_SIZE].fill(0));

    let read = store.read_all(&names).unwrap();
    assert_eq!(Vec::from_iter(read.iter().map(|it| it.name())), names);
    assert!(store.check(&names)[0].is_err());
}

#[test]
fn the_newest_short_runs_are_read_from_memory_but_checked_on_the_disk() {
    let test_store = TestStore::with_cache(0);
    test_store.store.keep_fresh_runs(640 * BLOCK_SIZE);
    let run = |first, end| TableName {
        kind: TableKind::Run,
        first,
        end,
    };
    let [old, _, new] = [(0, 10), (1, 2000), (2, 10)]
        .map(|(nth, leaves)| test_store.table(run(nth, nth + 1), leaves));
    let [long, other] = [run(0, 64), SNAPSHOT].map(|name| test_store.table(name, 10));
    for table in [old, new, long, other] {
        test_store
            .disk
            .memory
            .edit(FileName::Table(table.name), |bytes| bytes.fill(0));
    }

    let is_kept = |table: Table| table.block(&test_store.store, 3).is_ok();
    assert_eq!(
        [old, new, long, other].map(is_kept),
        [false, true, false, false]
    );
    assert!(
        test_store
            .store
            .check(&new.names(&test_store.store, 3..4).unwrap())[0]
            .is_err()
    );
}
