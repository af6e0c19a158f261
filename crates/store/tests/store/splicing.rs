//! Tests that a log block survives as long as each of its entries is intact in some copy.

use std::ops::Range;

use bytes::Bytes;
use mendlog_base::{Hash, Head};
use mendlog_store::{Address, BLOCK_SIZE, Block, ChainSplicer, LogBlock, find_entry, splice};

use crate::{LEDGER, TestStore, batch, flip};

const HEADER: Range<usize> = 0..64;

/// Returns the second block of the log, as the primary of `view` would have written it.
fn block_of_view(view: u64) -> LogBlock {
    batch(batch(Head::GENESIS, 1, 1).head(), view, 30).blocks()[0].clone()
}

fn entry(block: &LogBlock, nth: usize) -> Range<usize> {
    block.entries().nth(nth).unwrap().span
}

fn without(block: &LogBlock, spans: impl IntoIterator<Item = Range<usize>>) -> Bytes {
    let mut bytes = block.block().bytes().to_vec();
    spans.into_iter().for_each(|span| bytes[span].fill(0xa5));
    bytes.into()
}

/// Whether splicing the damaged `copies` rebuilds `block`, byte for byte.
fn mends(block: &LogBlock, copies: &[Bytes], parents: &[Hash]) -> bool {
    let spliced = splice(LEDGER, block.block().name(), copies, parents);
    spliced
        .inspect(|spliced| assert_eq!(spliced.bytes(), block.block().bytes()))
        .is_some()
}

#[test]
fn two_copies_that_lost_different_entries_make_a_whole() {
    let block = block_of_view(1);
    for (a, b) in (0..30).flat_map(|a| (0..30).map(move |b| (a, b))) {
        let copies = [a, b].map(|nth| without(&block, [entry(&block, nth)]));
        assert_eq!(mends(&block, &copies, &[]), a != b, "entries {a} and {b}");
    }
}

#[test]
fn one_intact_copy_of_each_entry_is_enough_and_none_of_one_is_not() {
    let block = block_of_view(1);
    let copies = |lost: Option<usize>| -> Vec<Bytes> {
        let ruined = |replica| (0..30).filter(move |&nth| nth % 6 != replica || Some(nth) == lost);
        (0..6)
            .map(|replica| without(&block, ruined(replica).map(|nth| entry(&block, nth))))
            .collect()
    };
    assert!(mends(&block, &copies(None), &[]));
    assert!((0..30).all(|lost| !mends(&block, &copies(Some(lost)), &[])));
}

#[test]
fn a_lone_copy_survives_any_flipped_bit_outside_its_entries() {
    let block = block_of_view(1);
    let entries = entry(&block, 0).start..entry(&block, 29).end;
    for bit in (0..BLOCK_SIZE * 8).step_by(7) {
        let mut copy = block.block().bytes().to_vec();
        flip(&mut copy, bit);
        assert_eq!(
            mends(&block, &[copy.into()], &[block.block().parent()]),
            !entries.contains(&(bit / 8))
        );
    }
}

#[test]
fn with_every_header_lost_it_needs_only_the_hash_of_the_block_before() {
    let block = block_of_view(1);
    let copies = [0, 17].map(|nth| without(&block, [HEADER, entry(&block, nth)]));
    assert!(!mends(&block, &copies, &[Hash::ZERO]));
    assert!(mends(
        &block,
        &copies,
        &[Hash::ZERO, block.block().parent()]
    ));
}

#[test]
fn an_abandoned_views_block_among_the_copies_neither_hinders_nor_helps() {
    let block = block_of_view(2);
    let stale = block_of_view(1).block().bytes().clone();
    let [first, second] = [0, 9].map(|nth| without(&block, [entry(&block, nth)]));
    assert!(mends(
        &block,
        &[stale.clone(), first.clone(), second.clone()],
        &[]
    ));
    assert!(mends(&block, &[second.clone(), stale.clone(), first], &[]));
    assert!(!mends(&block, &[stale, second], &[]));
}

#[test]
fn copies_that_are_empty_or_cut_short_do_no_harm() {
    let block = block_of_view(1);
    let useless = [
        Bytes::new(),
        block.block().bytes().slice(..70),
        vec![0; BLOCK_SIZE].into(),
    ];
    assert!(!mends(&block, &[], &[]) && !mends(&block, &useless, &[block.block().parent()]));
    assert!(mends(
        &block,
        &[&useless[..], &[without(&block, Some(0..Hash::SIZE))]].concat(),
        &[]
    ));
}

/// Writes a twelve-block log to one disk, destroys the header of block `index`, and applies
/// `damage`. Returns whether that block can still be spliced.
fn presumes_rightly(index: u64, damage: impl Fn(&TestStore)) -> bool {
    let test_store = TestStore::new();
    let wanted = test_store.log(&batch(Head::GENESIS, 1, 480))[index as usize].name();
    ruin(&test_store, index..index + 1, HEADER);
    damage(&test_store);
    let mut chain_splicer = ChainSplicer::of(LEDGER, wanted);
    test_store
        .store
        .raw_blocks_through(index, index, index + 1)
        .for_each(|(index, copy)| chain_splicer.add(index, copy));
    chain_splicer
        .splice()
        .first()
        .is_some_and(|block| block.name() == wanted)
}

fn ruin(test_store: &TestStore, blocks: Range<u64>, span: Range<usize>) {
    blocks.for_each(|index| {
        test_store.tamper(Address::Log(index), |bytes| bytes[span.clone()].fill(0xa5))
    });
}

#[test]
fn a_parent_is_worked_out_across_a_row_of_lost_headers() {
    assert!(presumes_rightly(0, |test_store| ruin(
        test_store,
        0..1,
        HEADER
    )));
    assert!(presumes_rightly(5, |test_store| ruin(
        test_store,
        0..6,
        HEADER
    )));
    assert!(presumes_rightly(11, |test_store| ruin(
        test_store,
        1..12,
        HEADER
    )));
    assert!(!presumes_rightly(11, |test_store| ruin(
        test_store,
        10..11,
        0..BLOCK_SIZE
    )));
}

#[test]
fn a_parent_that_lost_an_entry_is_still_known_by_its_header() {
    assert!(presumes_rightly(11, |test_store| ruin(
        test_store,
        10..11,
        500..501
    )));
}

#[test]
fn a_parent_that_lost_only_its_own_hash_needs_nothing_from_before_it() {
    assert!(presumes_rightly(11, |test_store| {
        ruin(test_store, 9..10, 0..BLOCK_SIZE);
        ruin(test_store, 10..11, 0..Hash::SIZE);
    }));
}

#[test]
fn a_row_of_blocks_with_no_header_and_no_whole_body_anywhere_is_spliced_forward() {
    let log = batch(Head::GENESIS, 1, 480);
    let (log, mut chain_splicer) = (
        log.blocks(),
        ChainSplicer::of(LEDGER, log.blocks()[9].block().name()),
    );
    for (reach, block) in log[4..=9].iter().rev().enumerate() {
        (0..2).for_each(|nth| {
            chain_splicer.add(block.index(), without(block, [HEADER, entry(block, nth)]))
        });
        assert!(chain_splicer.splice().is_empty() && chain_splicer.needs_more_than(reach as u64));
    }

    chain_splicer.add(3, log[3].block().bytes().clone());
    let spliced = chain_splicer.splice();
    assert!(
        spliced
            .iter()
            .map(Block::name)
            .eq(log[4..=9].iter().rev().map(|block| block.block().name()))
    );
    assert!(!chain_splicer.needs_more_than(6));
}

#[test]
fn a_sound_block_of_another_founding_is_not_taken_for_the_parent() {
    let log = batch(Head::GENESIS, 1, 480);
    let (log, mut chain_splicer) = (
        log.blocks(),
        ChainSplicer::of(LEDGER, log.blocks()[5].block().name()),
    );
    let foreign = Block::seal(
        mendlog_store::LedgerId(LEDGER.0 + 1),
        Address::Log(4),
        Hash::ZERO,
        b"other",
    );
    chain_splicer.add(4, foreign.bytes().clone());
    log[4..=5]
        .iter()
        .for_each(|block| chain_splicer.add(block.index(), without(block, [HEADER])));
    assert!(chain_splicer.splice().is_empty() && chain_splicer.needs_more_than(1));

    chain_splicer.add(3, log[3].block().bytes().clone());
    assert_eq!(chain_splicer.splice().len(), 2);
}

#[test]
fn an_abandoned_views_blocks_beside_a_long_row_do_not_crowd_the_right_guess_out() {
    let root = batch(Head::GENESIS, 1, 1);
    let row = |view| {
        let batches =
            std::iter::successors(Some(root.clone()), |last| Some(batch(last.head(), view, 1)));
        batches
            .skip(1)
            .take(40)
            .map(|batch| batch.blocks()[0].clone())
            .collect::<Vec<_>>()
    };
    let abandoned = row(2);
    let kept = row(3);
    let mut chain_splicer = ChainSplicer::of(LEDGER, kept[39].block().name());
    chain_splicer.add(0, root.blocks()[0].block().bytes().clone());
    abandoned
        .iter()
        .for_each(|block| chain_splicer.add(block.index(), block.block().bytes().clone()));
    kept.iter()
        .for_each(|block| chain_splicer.add(block.index(), without(block, [HEADER])));

    assert_eq!(chain_splicer.splice().len(), 40);
}

#[test]
fn an_entrys_place_is_found_in_a_damaged_copy_even_if_it_or_a_neighbour_is_what_is_ruined() {
    let block = block_of_view(1);
    for ruined in block.entries() {
        let copy = without(&block, [HEADER, ruined.span]);
        for entry in block.entries() {
            assert_eq!(
                find_entry(LEDGER, block.index(), &copy, entry.position),
                Some(entry.span)
            );
        }
        assert_eq!(
            find_entry(LEDGER, block.index(), &copy, block.last() + 2),
            None
        );
    }
}

#[test]
fn only_so_many_different_copies_of_a_block_are_kept() {
    let block = block_of_view(1);
    let splices_after = |junk: &[u8]| {
        let mut chain_splicer = ChainSplicer::of(LEDGER, block.block().name());
        junk.iter()
            .for_each(|&byte| chain_splicer.add(1, vec![byte; BLOCK_SIZE].into()));
        chain_splicer.add(1, without(&block, Some(0..Hash::SIZE)));
        !chain_splicer.splice().is_empty()
    };
    let junk: Vec<u8> = (0..16).collect();
    assert!(splices_after(&junk[..15].repeat(2)) && !splices_after(&junk));
}

#[test]
fn raw_blocks_may_be_asked_for_at_the_last_index_that_a_senseless_superblock_could_name() {
    let test_store = TestStore::with_cache(0);
    assert!(
        test_store
            .store
            .raw_blocks_through(u64::MAX, 2, 64)
            .all(|(_, copy)| copy.iter().all(|&byte| byte == 0))
    );
}
