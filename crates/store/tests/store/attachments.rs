//! Entries whose attachments reach over several blocks.

use bytes::Bytes;
use mendlog_base::{Head, Position, Timestamp, View};
use mendlog_store::{Batch, BatchWriter, Block, ChainSplicer, LogBlock, reseal, splice};

use crate::LEDGER;

fn attachment(size: usize) -> Vec<u8> {
    (0..size).map(|it| (it * 7 % 251) as u8).collect()
}

fn batch_with(sizes: &[usize]) -> Batch {
    let mut writer = BatchWriter::new(LEDGER, Head::GENESIS, View(1), Timestamp(1), sizes.len());
    for &size in sizes {
        writer.push_attached(&[b"payload"], &attachment(size));
    }
    writer.finish()
}

fn damaged(block: &LogBlock, range: std::ops::Range<usize>) -> Bytes {
    let mut bytes = block.block().bytes().to_vec();
    bytes[range].iter_mut().for_each(|byte| *byte ^= 0x55);
    bytes.into()
}

#[test]
fn an_attachment_comes_back_whole_and_takes_no_position_wherever_the_blocks_end() {
    let mut blocks_with_no_entry = 0;
    for first in 0..=4096 {
        let sizes = [first, 4096, 0, 4096 - first, 1];
        let sent = borsh::to_vec(&batch_with(&sizes)).unwrap();
        let batch: Batch = borsh::from_slice(&sent).unwrap();

        let mut found = Vec::new();
        for (nth, block) in batch.blocks().iter().enumerate() {
            blocks_with_no_entry += usize::from(block.last() < block.stamp().first);
            for entry in block.entries() {
                found.push(entry.piece.joined(batch.blocks()[..nth].iter().rev()));
                assert_eq!(entry.position, Position(found.len() as u64));
                assert_eq!(entry.payload, b"payload");
            }
        }
        assert_eq!(found, sizes.map(attachment));
    }
    assert!(blocks_with_no_entry > 0);
}

#[test]
fn a_piece_is_spliced_from_any_copy_and_its_loss_is_that_of_its_own_entry() {
    let batch = batch_with(&[10, 4096]);
    let block = &batch.blocks()[0];
    let name = block.block().name();
    let lacks_entry = damaged(block, block.entries().next().unwrap().span);
    let lacks_piece = damaged(block, block.last_piece().unwrap().1);

    assert!(splice(LEDGER, name, &[lacks_entry, lacks_piece.clone()], &[]).is_some());
    let mut splicer = ChainSplicer::of(LEDGER, name);
    splicer.add(0, lacks_piece);
    assert!(splicer.splice().is_empty());
    assert_eq!(splicer.intact_through(), Some(Position(1)));
}

#[test]
fn blocks_with_no_hashes_are_not_resealed_around_a_missing_piece() {
    let batch = batch_with(&[10, 4096]);
    let [first, second] = batch.blocks() else {
        panic!("it takes two blocks")
    };
    let after = |copy: Bytes| {
        let head = reseal(LEDGER, &[copy], Head::GENESIS, |_| true)?.head();
        Some(reseal(LEDGER, &[damaged(second, 0..64)], head, |_| true)?.head())
    };

    assert_eq!(after(damaged(first, 0..64)), Some(batch.head()));
    assert_eq!(after(damaged(first, first.last_piece().unwrap().1)), None);
}

#[test]
fn blocks_whose_pieces_do_not_join_are_no_batch() {
    let [one, other] = [[10, 4096], [20, 4096]].map(|sizes| batch_with(&sizes));
    let first = one.blocks()[0].block();
    let with_end_of = |batch: &Batch| {
        let end = batch.blocks()[1].block();
        let end = Block::seal(LEDGER, end.address(), first.hash(), end.body());
        Batch::split([first.clone(), end]).len()
    };

    assert_eq!([&one, &other].map(with_end_of), [1, 0]);
}
