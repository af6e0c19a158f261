//! Tests that the caches save reads of the device, and never cause a wrong block to be returned.

use mendlog_base::Head;
use mendlog_store::{Block, BlockRef, Damage, Flaw};

use crate::{Bench, SNAPSHOT, batch, blocks_of, flip};

impl Bench {
    fn put_in_page_cache(&self, name: BlockRef, block: &Block) {
        self.disk.page_cache.lock().insert(
            self.store.geometry().place(name.address),
            block.bytes().clone(),
        );
    }
}

#[test]
fn a_wrong_block_in_the_page_cache_is_passed_over_for_the_medium() {
    let bench = Bench::new();
    let log = bench.log(&batch(Head::GENESIS, 2, 120));
    let names: Vec<BlockRef> = log.iter().map(Block::name).collect();
    let of_an_older_view = blocks_of(&batch(Head::GENESIS, 1, 120));
    bench.put_in_page_cache(names[0], &of_an_older_view[0]);
    bench.put_in_page_cache(names[1], &log[2]);
    bench.put_in_page_cache(names[2], &log[2]);

    assert!(
        bench
            .store
            .read_scattered(&names)
            .unwrap()
            .iter()
            .map(Block::name)
            .eq(names.clone())
    );
    assert_eq!(bench.disk.memory.blocks_read(), names.len() - 1);
    assert!(
        names
            .iter()
            .all(|&name| bench.store.read(name).unwrap().name() == name)
    );
}

#[test]
fn the_page_cache_serves_look_ups_but_hides_nothing_from_a_check() {
    let bench = Bench::new();
    let block = bench.log(&batch(Head::GENESIS, 1, 1)).remove(0);
    bench.put_in_page_cache(block.name(), &block);
    bench.tamper(block.address(), |bytes| flip(bytes, 999));

    assert!(bench.store.read(block.name()).is_ok());
    let damage = Damage {
        block: block.name(),
        flaw: Flaw::Garbled,
    };
    assert_eq!(
        bench.store.check(&[block.name()])[0].as_ref().err(),
        Some(&damage)
    );
}

#[test]
fn scattered_blocks_are_asked_for_a_few_at_once() {
    let bench = Bench::new();
    let names: Vec<BlockRef> = bench
        .log(&batch(Head::GENESIS, 1, 800))
        .iter()
        .map(Block::name)
        .collect();
    bench.store.read_scattered(&names[..12]).unwrap();

    let read_before: Vec<usize> = bench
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
    let bench = Bench::with_cache(1024);
    let table = bench.table(SNAPSHOT, 600);
    assert!(!table.is_name_cached(&bench.store, 3));
    table.prefetch(&bench.store, &[3, 550]);
    assert_eq!(
        *bench.disk.prefetches.lock(),
        [3, 550, 600, 602, 603].map(|block| (block, 0))
    );

    table.block(&bench.store, 3).unwrap();
    assert_eq!(
        [4, 550].map(|leaf| table.is_name_cached(&bench.store, leaf)),
        [true, false]
    );
}

#[test]
fn neither_the_log_nor_a_flood_of_leaves_evicts_a_tree() {
    let bench = Bench::with_cache(768);
    let table = bench.table(SNAPSHOT, 1000);
    let names = table.names(&bench.store, 0..1000).unwrap();
    names
        .iter()
        .for_each(|&name| _ = bench.store.read(name).unwrap());
    let mut head = Head::GENESIS;
    for _ in 0..10 {
        let batch = batch(head, 1, 4000);
        head = batch.head();
        blocks_of(&batch)
            .iter()
            .for_each(|block| bench.store.unpin(block));
    }

    let before = bench.disk.memory.blocks_read();
    table.names(&bench.store, 0..1000).unwrap();
    assert_eq!(bench.disk.memory.blocks_read(), before);
}
