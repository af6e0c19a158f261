//! Fuzz targets for decoders in isolation. Each decoder must either reject its input, or return a
//! value that encodes back to the same bytes.

use borsh::BorshDeserialize;
use bytes::Bytes;
use mendlog_base::{Head, Level, Position, Timestamp, View};
use mendlog_ledger::compact::{self, Compactor, Packer, Surroundings, Unpacker};
use mendlog_ledger::{Operation, Request};
use mendlog_state::{Sealing, packed, seal_with};
use mendlog_store::{BLOCK_SIZE, Batch, Block, ChainSplicer, FileName, LogBlock, find_entry};

use crate::Input;
use crate::sample::{self, LEDGER};

/// The `requests` target: decodes an edited request, and then tries to decode the rest of the input
/// as an operation and as a file name.
pub fn requests(input: &mut Input) {
    let mut bytes =
        borsh::to_vec(&sample::request(input.below(3) as u64)).expect("a Vec takes any write");
    input.edits().apply(&mut bytes);
    if let Ok(request) = Request::try_from_slice(&bytes) {
        let operations: Vec<Operation> = request.operations().collect();
        assert_eq!(
            Request::with_annexes(
                request.id(),
                &operations,
                request.annexed_items().map(|it| it.1)
            )
            .as_ref(),
            Ok(&request)
        );
        input.reach("request");
    }
    let raw = input.rest();
    if let Some(operation) = Operation::decode(raw) {
        let mut again = Vec::new();
        operation.encode(&mut again);
        assert_eq!(again, raw, "an operation has one encoding");
    }
    if let Some((text, name)) = str::from_utf8(raw)
        .ok()
        .and_then(|it| Some((it, it.parse::<FileName>().ok()?)))
    {
        assert_eq!(name.to_string(), text);
    }
}

/// The `compact` target: edits a transfer's compact form and the bytes that it refers to. Whatever
/// decodes must be a well-formed operation, which comes back from both of its forms.
pub fn compact_transfers(input: &mut Input) {
    let request = sample::request(1);
    let mut long = request
        .items()
        .nth(input.below(6))
        .expect("it has six")
        .to_vec();
    let mut earlier = long.clone();
    input.edits().apply(&mut earlier);
    let around = Surroundings {
        time: Timestamp(input.edge()),
        earlier: &earlier,
    };
    let mut compactor = Compactor::default();
    let mut bytes = compactor
        .shorten(&long, around)
        .expect("it is of a common kind")
        .to_vec();
    input.edits().apply(&mut bytes);
    if input.one_in(2) {
        bytes.splice(..bytes.len().min(1), [input.byte()]);
    }
    let Some(operation) = compact::decode(&bytes, around) else {
        return input.reach("refused");
    };
    assert!(!compact::is_of_unknown_kind(&bytes));
    long.clear();
    operation.encode(&mut long);
    assert_eq!(Operation::decode(&long), Some(operation));
    if let Some(again) = compactor.shorten(&long, around) {
        assert_eq!(compact::decode(again, around), Some(operation));
        let is_dated = operation
            .as_transfer()
            .is_some_and(|it| it.created_at.is_some());
        input.reach(if is_dated { "dated" } else { "undated" });
    }
}

/// The `packed` target: any payload must come back from a connection, and an edited batch must be
/// refused or be the one that was packed.
pub fn packed_batches(input: &mut Input) {
    let (mut packer, mut unpacker) = <(Packer, Unpacker)>::default();
    let sealing = Sealing {
        level: Level::NEWEST,
        key_seed: None,
    };
    let requests = Vec::from_iter((0..5).map(sample::request));
    let batch = seal_with(
        LEDGER,
        Head::GENESIS,
        View(1),
        Timestamp(1),
        &requests,
        &[],
        sealing,
    );
    for entry in batch.blocks()[0].entries().skip(input.below(20)).take(10) {
        let mut payload = entry.payload.to_vec();
        input.edits().apply(&mut payload);
        let mut bytes = Vec::new();
        packer.pack([(&payload[..], payload.len())].into_iter(), &mut bytes);
        bytes.extend([0xff; 8]);
        let rest = &mut &bytes[..];
        assert_eq!(unpacker.unpack(rest).map(|it| it.concat()), Some(payload));
        assert_eq!(rest.len(), 8);
    }
    let mut bytes = Vec::new();
    packed::pack(&mut packer, &batch, &mut bytes);
    if !input.one_in(8) {
        input.edits().apply(&mut bytes);
    }
    let unpacked = packed::unpack(&mut unpacker, &mut &bytes[..]);
    input.reach(if unpacked.is_some() {
        "batch"
    } else {
        "refused"
    });
    assert!(unpacked.is_none_or(|it| it.head() == batch.head()));
}

/// The `blocks` target: makes three copies of a batch of several blocks, and corrupts about half of
/// the blocks in each. It then parses the copies, and tries to splice the original blocks together
/// from them.
pub fn blocks(input: &mut Input) {
    let requests: Vec<Request> = (0..30).map(sample::request).collect();
    let batch = mendlog_state::seal(LEDGER, Head::GENESIS, View(1), Timestamp(1), &requests, &[]);
    splice_copies(input, &batch);
}

/// Does what [`blocks`] does, for any batch at the start of the log.
pub fn splice_copies(input: &mut Input, batch: &Batch) {
    let originals: Vec<&Block> = batch.blocks().iter().map(LogBlock::block).collect();
    let mut chain_splicer = ChainSplicer::of(LEDGER, originals[originals.len() - 1].name());
    for _ in 0..3 {
        let copies: Vec<Bytes> = originals
            .iter()
            .map(|block| corrupt(input, block))
            .collect();
        for (copy, index) in copies.iter().zip(0..) {
            let span = find_entry(LEDGER, index, copy, Position(input.below(200) as u64));
            assert!(span.is_none_or(|span| span.end <= copy.len()));
            chain_splicer.add(index, copy.clone());
        }
        for batch in Batch::split(
            copies
                .into_iter()
                .map_while(|copy| Block::verify(copy).ok()),
        ) {
            let entries = batch.blocks().iter().flat_map(LogBlock::entries).count() as u64;
            assert_eq!(batch.stamp().first + (entries - 1), batch.head().position);
            input.reach("batch");
        }
    }
    let spliced = chain_splicer.splice();
    assert!(
        spliced
            .iter()
            .zip(originals.iter().rev())
            .all(|(block, original)| block.bytes() == original.bytes())
    );
    input.reach(if spliced.is_empty() {
        "lost"
    } else {
        "spliced"
    });
    _ = (
        chain_splicer.intact_through(),
        chain_splicer.needs_more_than(1),
    );
}

fn corrupt(input: &mut Input, block: &Block) -> Bytes {
    let mut bytes = block.bytes().to_vec();
    if input.one_in(2) {
        return bytes.into();
    }
    input.edits().apply(&mut bytes);
    if input.one_in(2) {
        bytes.resize(BLOCK_SIZE, 0);
        sample::rehash(&mut bytes);
    } else if bytes != block.bytes()[..] {
        assert!(
            Block::verify(bytes.clone().into()).is_err(),
            "a changed block kept its hash"
        );
    }
    bytes.into()
}
