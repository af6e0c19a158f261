//! Tests that the log is accepted only in whole, hash-chained batches.

use mendlog_base::{Hash, Head, Position, Timestamp, View};
use mendlog_store::{Address, BODY_SIZE, Batch, BatchWriter, Block, LogBlock, MAX_BATCH_BLOCKS};

use crate::{LEDGER, batch, blocks_of, flip};

fn heads(blocks: impl IntoIterator<Item = Block>) -> Vec<Head> {
    Batch::split(blocks).iter().map(Batch::head).collect()
}

/// Builds a log of three batches, which have two, one and three blocks. Returns their heads and all
/// their blocks.
fn three_batches() -> ([Head; 3], Vec<Block>) {
    let first = batch(Head::GENESIS, 1, 41);
    let second = batch(first.head(), 1, 40);
    let third = batch(second.head(), 2, 100);
    let batches = [first, second, third];
    (
        batches.each_ref().map(Batch::head),
        batches.iter().flat_map(blocks_of).collect(),
    )
}

#[test]
fn entries_of_every_length_come_back_in_order_in_blocks_that_are_full() {
    // Each entry is tagged with the low 15 bits of its position. Start at a position where those
    // bits wrap around within the batch.
    let parent = Head {
        blocks: 9,
        position: Position(65_500),
        time: Timestamp(77),
        hash: Hash::of(b"parent"),
    };
    let payloads: Vec<Vec<u8>> = (0..=255)
        .map(|length| vec![length; length.into()])
        .collect();
    let mut writer = BatchWriter::new(LEDGER, parent, View(4), Timestamp(70), payloads.len());
    let written: Vec<_> = payloads
        .iter()
        .map(|payload| (writer.push(&[payload]), &payload[..]))
        .collect();
    let sealed = writer.finish();

    let [batch] = &Batch::split(blocks_of(&sealed))[..] else {
        panic!("it is one batch")
    };
    let entries = batch.blocks().iter().flat_map(LogBlock::entries);
    assert!(
        entries
            .map(|entry| (entry.position, entry.payload))
            .eq(written)
    );
    assert!(batch.follows(parent));
    assert_eq!(
        (batch.head(), batch.head().position),
        (sealed.head(), Position(65_756))
    );
    assert_eq!(batch.stamp().time, parent.time, "time never runs backwards");
    for [block, next] in batch.blocks().array_windows() {
        assert!(
            block.block().body().len() + 7 + next.entries().next().unwrap().payload.len()
                > BODY_SIZE
        );
    }
}

#[test]
fn a_log_cut_anywhere_gives_only_its_whole_batches() {
    let (ends, blocks) = three_batches();
    for (kept, whole) in [0, 0, 1, 2, 2, 2, 3].into_iter().enumerate() {
        assert_eq!(heads(blocks[..kept].to_vec()), ends[..whole]);
    }
}

#[test]
fn nothing_is_taken_from_beyond_a_gap_or_a_block_of_an_abandoned_view() {
    let (ends, blocks) = three_batches();
    let mut gapped = blocks.clone();
    gapped.remove(4);
    assert_eq!(heads(gapped), ends[..2]);

    let mut mixed = blocks.clone();
    let abandoned = blocks_of(&batch(ends[1], 1, 100));
    mixed[4] = abandoned[1].clone();
    assert_eq!(heads(mixed), ends[..2]);

    let mut forked = blocks;
    let rival = batch(ends[0], 0, 40);
    forked[2] = blocks_of(&rival).remove(0);
    assert_eq!(heads(forked), [ends[0], rival.head()]);
}

#[test]
fn a_batch_follows_one_head_and_no_other() {
    let head = batch(Head::GENESIS, 1, 3).head();
    let next = batch(head, 1, 3);
    assert!(next.follows(head));
    for other in [
        Head { blocks: 2, ..head },
        Head {
            position: Position(4),
            ..head
        },
        Head {
            time: Timestamp(1001),
            ..head
        },
        Head {
            hash: Hash::ZERO,
            ..head
        },
    ] {
        assert!(!next.follows(other), "{other:?}");
    }
}

#[test]
fn a_peer_cannot_pass_off_part_of_a_batch_or_two_as_one() {
    let (ends, blocks) = three_batches();
    let receive = |blocks: &[Block]| borsh::from_slice::<Batch>(&borsh::to_vec(blocks).unwrap());
    let whole = receive(&blocks[3..]).unwrap();
    assert_eq!(
        borsh::from_slice::<Batch>(&borsh::to_vec(&whole).unwrap())
            .unwrap()
            .head(),
        ends[2]
    );
    for wrong in [0..0, 3..5, 0..3, 2..4] {
        assert!(receive(&blocks[wrong]).is_err());
    }
}

#[test]
fn the_longest_batch_is_taken_and_a_longer_is_not() {
    let longest = batch(Head::GENESIS, 1, 40 * MAX_BATCH_BLOCKS);
    assert_eq!(heads(blocks_of(&longest)), [longest.head()]);

    let mut blocks = blocks_of(&batch(Head::GENESIS, 1, 41));
    let opening = Head {
        blocks: 1,
        position: Position(40),
        time: Timestamp(1000),
        hash: blocks[0].hash(),
    };
    blocks.splice(1.., blocks_of(&batch(opening, 1, 40 * MAX_BATCH_BLOCKS)));
    assert_eq!(heads(blocks), []);
}

#[test]
fn no_body_however_wrong_makes_parsing_panic() {
    let body = blocks_of(&batch(Head::GENESIS, 1, 3))[0].body().to_vec();
    let parse =
        |body: &[u8]| LogBlock::parse(Block::seal(LEDGER, Address::Log(0), Hash::ZERO, body));
    let whole: Vec<usize> = (0..=body.len())
        .filter(|&length| parse(&body[..length]).is_some())
        .collect();
    assert_eq!(whole, [124, 224, 324]);

    for bit in 0..body.len() * 8 {
        let mut body = body.clone();
        flip(&mut body, bit);
        if let Some(block) = parse(&body) {
            assert_eq!(block.entries().last().unwrap().position, block.last());
        }
    }
}
