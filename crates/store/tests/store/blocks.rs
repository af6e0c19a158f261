//! Tests that a read either returns the right bytes, or says which block is wrong and how.

use mendlog_base::{Hash, Head};
use mendlog_store::{
    Address, BLOCK_SIZE, Block, BlockRef, Damage, Disk, FileName, Flaw, LedgerId, TableKind,
    TableName,
};

use crate::{LEDGER, SNAPSHOT, TestStore, batch, blocks_of, flip};

impl TestStore {
    /// Returns the flaw, if any, of each of `blocks` on this disk.
    fn flaws(&self, blocks: &[Block]) -> Vec<Option<Flaw>> {
        let names: Vec<BlockRef> = blocks.iter().map(Block::name).collect();
        self.store
            .check(&names)
            .into_iter()
            .map(|found| Some(found.err()?.flaw))
            .collect()
    }

    fn assert_notices_every_bit(&self, block: BlockRef, read: impl Fn() -> Result<Block, Damage>) {
        for bit in 0..BLOCK_SIZE * 8 {
            self.tamper(block.address, |bytes| flip(bytes, bit));
            assert_eq!(
                read().unwrap_err(),
                Damage {
                    block,
                    flaw: Flaw::Garbled
                },
                "bit {bit}"
            );
            self.tamper(block.address, |bytes| flip(bytes, bit));
        }
        read().unwrap();
    }
}

#[test]
fn any_flipped_bit_of_a_log_block_is_noticed_even_in_its_padding() {
    let test_store = TestStore::new();
    let name = test_store.log(&batch(Head::GENESIS, 1, 20))[0].name();
    test_store.assert_notices_every_bit(name, || test_store.store.read(name));
}

#[test]
fn any_flipped_bit_of_a_leaf_or_of_the_tree_above_it_is_blamed_on_that_block() {
    let test_store = TestStore::new();
    let table = test_store.table(SNAPSHOT, 253);
    let names = table.names(&test_store.store, 0..u64::MAX).unwrap();
    for index in [7, 253, 255] {
        test_store.assert_notices_every_bit(names[index], || table.block(&test_store.store, 7));
    }
}

#[test]
fn a_write_that_landed_in_the_wrong_place_is_misplaced() {
    let test_store = TestStore::new();
    let log = test_store.log(&batch(Head::GENESIS, 1, 100));
    let table = test_store.table(SNAPSHOT, 2);
    let leaf = table.block(&test_store.store, 1).unwrap();

    for stray in [&log[2], &leaf] {
        test_store.plant(Address::Log(1), stray);
        assert_eq!(test_store.flaws(&log), [None, Some(Flaw::Misplaced), None]);
    }
    for name in [
        TableName { end: 4, ..SNAPSHOT },
        TableName {
            kind: TableKind::Run,
            ..SNAPSHOT
        },
    ] {
        test_store.plant(
            leaf.address(),
            &test_store
                .table(name, 2)
                .block(&test_store.store, 1)
                .unwrap(),
        );
        assert_eq!(
            table.block(&test_store.store, 1).unwrap_err().flaw,
            Flaw::Misplaced
        );
    }
}

#[test]
fn another_clusters_block_is_refused_even_when_nothing_vouches_for_ours() {
    let test_store = TestStore::new();
    let ours = test_store.log(&batch(Head::GENESIS, 1, 5));
    test_store.plant(
        Address::Log(0),
        &Block::seal(
            LedgerId(LEDGER.0 + 1),
            Address::Log(0),
            Hash::ZERO,
            ours[0].body(),
        ),
    );

    assert_eq!(test_store.flaws(&ours), [Some(Flaw::Foreign)]);
    assert_eq!(
        test_store
            .store
            .survey(Address::Log(0), 1)
            .remove(0)
            .unwrap_err(),
        Flaw::Foreign
    );
}

#[test]
fn a_lost_write_leaves_a_sound_block_that_is_stale() {
    let test_store = TestStore::with_cache(1024);
    let abandoned = test_store.log(&batch(Head::GENESIS, 1, 5));
    test_store.store.read(abandoned[0].name()).unwrap();
    let wanted = blocks_of(&batch(Head::GENESIS, 2, 5));

    assert!(test_store.store.survey(Address::Log(0), 1)[0].is_ok());
    assert_eq!(
        test_store.store.read(wanted[0].name()).unwrap_err().flaw,
        Flaw::Stale
    );
}

#[test]
fn blocks_that_were_zeroed_cut_off_or_removed_are_absent() {
    let test_store = TestStore::new();
    let log = test_store.log(&batch(Head::GENESIS, 1, 400));
    assert_eq!(
        test_store.disk.list().unwrap(),
        [0, 1, 2].map(FileName::LogFile)
    );
    assert_eq!(test_store.disk.faults.lock().unflushed, []);

    test_store.tamper(Address::Log(1), |bytes| bytes.fill(0));
    test_store.disk.memory.edit(FileName::LogFile(1), |bytes| {
        bytes.truncate(3 * BLOCK_SIZE - 1)
    });
    test_store.disk.remove(FileName::LogFile(2)).unwrap();
    let absent = (0..10).map(|index| (index == 1 || index >= 6).then_some(Flaw::Absent));
    assert_eq!(test_store.flaws(&log), absent.collect::<Vec<_>>());
}

#[test]
fn a_read_that_finds_nothing_once_is_not_believed() {
    let test_store = TestStore::new();
    let log = test_store.log(&batch(Head::GENESIS, 1, 100));
    test_store.disk.faults.lock().stray_reads = 1;
    assert_eq!(test_store.flaws(&log), [None; 3]);

    test_store.tamper(Address::Log(1), |bytes| bytes[100] ^= 1);
    test_store.disk.faults.lock().stray_reads = 1;
    assert_eq!(test_store.flaws(&log), [None, Some(Flaw::Garbled), None]);
}

#[test]
fn a_read_that_fails_once_is_no_damage_and_a_bad_sector_spares_its_neighbours() {
    let test_store = TestStore::new();
    let log = test_store.log(&batch(Head::GENESIS, 1, 100));
    test_store.disk.faults.lock().reads = 1;
    assert_eq!(test_store.flaws(&log), [None; 3]);

    test_store.disk.faults.lock().bad_block = Some((FileName::LogFile(0), 1));
    assert_eq!(test_store.flaws(&log), [None, Some(Flaw::Unreadable), None]);
}

#[test]
fn the_cache_serves_readers_but_hides_nothing_from_a_check() {
    let test_store = TestStore::with_cache(1024);
    let log = test_store.log(&batch(Head::GENESIS, 1, 100));
    let names: Vec<BlockRef> = log.iter().map(Block::name).collect();
    test_store.store.read(names[1]).unwrap();
    test_store.tamper(Address::Log(1), |bytes| flip(bytes, 999));

    assert!(
        test_store
            .store
            .read_all(&names)
            .unwrap()
            .iter()
            .map(Block::name)
            .eq(names)
    );
    assert_eq!(test_store.flaws(&log), [None, Some(Flaw::Garbled), None]);
}

#[test]
fn a_pinned_block_can_be_read_before_it_is_written() {
    let test_store = TestStore::new();
    let block = blocks_of(&batch(Head::GENESIS, 1, 1)).remove(0);
    test_store.store.pin(&block);
    assert_eq!(
        test_store.store.read(block.name()).unwrap().bytes(),
        block.bytes()
    );
    test_store.store.unpin(&block);
    assert_eq!(
        test_store.store.read(block.name()).unwrap_err().flaw,
        Flaw::Absent
    );
}

#[test]
fn a_header_that_no_replica_would_write_is_garbled_whatever_its_hash() {
    let block = Block::seal(LEDGER, Address::Log(0), Hash::ZERO, b"body");
    let forge = |offset: usize, value: u8| {
        let mut bytes = block.bytes().to_vec();
        bytes[..Hash::SIZE].fill(0);
        bytes[offset] = value;
        let hash = Hash::of(&bytes);
        bytes[..Hash::SIZE].copy_from_slice(&hash.0);
        Block::verify(bytes.into())
    };
    assert_eq!(forge(64, b'B').unwrap().body(), b"Body");
    for (field, offset) in [("version", 40), ("kind", 41), ("length", 43), ("index", 63)] {
        assert_eq!(forge(offset, 0x10).unwrap_err(), Flaw::Garbled, "{field}");
    }
}

#[test]
fn only_our_own_file_names_are_recognized() {
    for file in [
        FileName::Superblock,
        FileName::SpareSuperblock,
        FileName::LogFile(1 << 40),
        FileName::Table(SNAPSHOT),
    ] {
        assert_eq!(file.to_string().parse(), Ok(file));
    }
    for name in [
        "",
        "log-1",
        "log-+0000001",
        "log-00000001.bak",
        "run-00000001",
        "lost+found",
    ] {
        assert!(name.parse::<FileName>().is_err(), "{name}");
    }
}
