//! The `messages` target: attachments, long references and notes, in requests and in the log.

use borsh::BorshDeserialize;
use mendlog_base::{Head, Position, Timestamp, View};
use mendlog_ledger::{Annex, Operation, Reference, Request, Transfer, TransferKind};
use mendlog_state::{seal, seal_prefix};
use mendlog_store::{BODY_SIZE, Batch, Block};

use crate::sample::{self, LEDGER};
use crate::state_machine::Harness;
use crate::{Input, decoders};

/// Edits a request, and then its batch. What is left of either must be refused or read without a
/// panic, and damaged copies of the batch must splice into the original or into nothing.
pub fn run(input: &mut Input) {
    let mut request = sample(input);
    let mut bytes = borsh::to_vec(&request).expect("a Vec takes any write");
    input.edits().apply(&mut bytes);
    if let Ok(edited) = Request::try_from_slice(&bytes) {
        let annexes = edited.annexed_items().map(|it| it.1);
        let again =
            Request::with_annexes(edited.id(), &Vec::from_iter(edited.operations()), annexes);
        assert_eq!(again.as_ref(), Ok(&edited), "a request has one encoding");
        input.reach("request");
        request = edited;
    }

    let batch = seal(
        LEDGER,
        Head::GENESIS,
        View(1),
        Timestamp(1),
        &[sample::request(0), request],
        &[],
    );
    decoders::splice_copies(input, &batch);

    let mut harness = Harness::blank();
    if let Some(edited) =
        edit_and_rehash(input, &batch).filter(|it| it.follows(Head::GENESIS) && harness.knows(it))
    {
        input.reach("entries");
        _ = seal_prefix(Head::GENESIS, edited.blocks(), Position(9));
        harness.commit(edited).expect("the disk is sound");
        harness.ask().expect("the disk is sound");
    }
}

/// A sample request whose first transfer is a note, with attachments of sizes that `input` gives.
fn sample(input: &mut Input) -> Request {
    let plain = sample::request(1);
    let mut transfers = Vec::from_iter(
        plain
            .operations()
            .filter_map(|it| it.as_transfer().copied()),
    );
    transfers[0] = Transfer {
        kind: TransferKind::Note,
        amount: 0,
        reference: Reference::EMPTY,
        ..transfers[0]
    };
    let reference = "€".repeat(35);
    let annex = |nth| {
        let size = if input.one_in(4) {
            4096 - input.below(200)
        } else {
            input.below(20)
        };
        Annex::new(
            if nth == 0 { &reference } else { "" },
            &[0xff; 4096][..size],
        )
    };
    let operations = Vec::from_iter(transfers.into_iter().map(Operation::Transfer));
    Request::with_annexes(plain.id(), &operations, (0..).map(annex)).expect("it is well-formed")
}

/// Edits the start of one block's body or all of it, and chains the blocks again.
fn edit_and_rehash(input: &mut Input, batch: &Batch) -> Option<Batch> {
    let victim = input.below(batch.blocks().len());
    let mut parent = Head::GENESIS.hash;
    let blocks = batch.blocks().iter().enumerate().map(|(nth, block)| {
        let mut body = block.block().body().to_vec();
        if nth == victim {
            let rest = body.split_off(if input.one_in(2) { 40 } else { body.len() });
            input.edits().apply(&mut body);
            body.extend(rest);
            body.truncate(BODY_SIZE);
        }
        let block = Block::seal(LEDGER, block.block().address(), parent, &body);
        parent = block.hash();
        block
    });
    Batch::split(blocks).into_iter().next()
}
