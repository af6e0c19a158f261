//! Tests that the caches save reads of the device, and never cause a wrong block to be returned.

use mendlog_base::Head;
use mendlog_store::{Block, BlockRef, Damage, FileName, Flaw, TableWriter};

use crate::{SNAPSHOT, TestStore, batch, blocks_of, flip};

impl TestStore {
    fn put_in_page_cache(&self, name: BlockRef, block: &Block) {
        self.disk.page_cache.lock().insert(
            self.store.geometry().place(name.address),
            block.bytes().clone(),
        );
    }
}

#[test]
fn a_wrong_block_in_the_page_cache_is_passed_over_for_the_medium() {
    let test_store = TestStore::new();
    let log = test_store.log(&batch(Head::GENESIS, 2, 120));
    let names: Vec<BlockRef> = log.iter().map(Block::name).collect();
    let of_an_older_view = blocks_of(&batch(Head::GENESIS, 1, 120));
    test_store.put_in_page_cache(names[0], &of_an_older_view[0]);
    test_store.put_in_page_cache(names[1], &log[2]);
    test_store.put_in_page_cache(names[2], &log[2]);

    assert!(
        test_store
            .store
            .read_scattered(&names)
            .unwrap()
            .iter()
            .map(Block::name)
            .eq(names.clone())
    );
    assert_eq!(test_store.disk.memory.blocks_read(), names.len() - 1);
    assert!(
        names
            .iter()
            .all(|&name| test_store.store.read(name).unwrap().name() == name)
    );
}

#[test]
fn the_page_cache_serves_look_ups_but_hides_nothing_from_a_check() {
    let test_store = TestStore::new();
    let block = test_store.log(&batch(Head::GENESIS, 1, 1)).remove(0);
    test_store.put_in_page_cache(block.name(), &block);
    test_store.tamper(block.address(), |bytes| flip(bytes, 999));

    assert!(test_store.store.read(block.name()).is_ok());
    let damage = Damage {
        block: block.name(),
        flaw: Flaw::Garbled,
    };
    assert_eq!(
        test_store.store.check(&[block.name()])[0].as_ref().err(),
        Some(&damage)
    );
}

#[test]
fn scattered_blocks_are_asked_for_a_few_at_once() {
    let test_store = TestStore::new();
    let names: Vec<BlockRef> = test_store
        .log(&batch(Head::GENESIS, 1, 800))
        .iter()
        .map(Block::name)
        .collect();
    test_store.store.read_scattered(&names[..12]).unwrap();

    let read_before: Vec<usize> = test_store
        .disk
        .prefetches
        .lock()
        .iter()
        .map(|&(_, read)| read)
        .collect();
    assert_eq!(read_before, [0, 0, 0, 0, 0, 0, 0, 0, 8, 8, 8, 8]);
}

#[test]
fn every_block_on_the_way_to_a_cold_leaf_is_asked_for_before_any_is_read() {
    let test_store = TestStore::with_cache(1024);
    let table = test_store.table(SNAPSHOT, 600);
    assert!(!table.is_name_cached(&test_store.store, 3));
    table.prefetch(&test_store.store, &[3, 550]);
    assert_eq!(
        *test_store.disk.prefetches.lock(),
        [3, 550, 600, 602, 603].map(|block| (block, 0))
    );

    table.block(&test_store.store, 3).unwrap();
    assert_eq!(
        [4, 550].map(|leaf| table.is_name_cached(&test_store.store, leaf)),
        [true, false]
    );
}

#[test]
fn neither_the_log_nor_a_flood_of_leaves_evicts_a_tree() {
    let test_store = TestStore::with_cache(768);
    let table = test_store.table(SNAPSHOT, 1000);
    let names = table.names(&test_store.store, 0..1000).unwrap();
    names
        .iter()
        .for_each(|&name| _ = test_store.store.read(name).unwrap());
    let mut head = Head::GENESIS;
    for _ in 0..10 {
        let batch = batch(head, 1, 4000);
        head = batch.head();
        blocks_of(&batch)
            .iter()
            .for_each(|block| test_store.store.unpin(block));
    }

    let before = test_store.disk.memory.blocks_read();
    table.names(&test_store.store, 0..1000).unwrap();
    assert_eq!(test_store.disk.memory.blocks_read(), before);
}

#[test]
fn the_blocks_of_a_removed_table_leave_the_cache() {
    let small = TestStore::new().store;
    let store = &small.for_ledger(small.ledger(), 4096);
    let mut writer = TableWriter::new(store, SNAPSHOT);
    (0..3).for_each(|leaf| writer.push(&[leaf]));
    writer.finish().unwrap().block(store, 1).unwrap();
    let cached = store.cached_bytes();
    assert!(cached > 0);

    store.evict_tables(&[FileName::LogFile(0)].into());
    assert_eq!(store.cached_bytes(), cached);
    store.evict_tables(&[FileName::Table(SNAPSHOT)].into());
    assert_eq!(store.cached_bytes(), 0);
}
