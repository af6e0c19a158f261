//! Packs a whole batch for a link between sites. Only the payloads are sent, [packed](Packer), and the
//! receiver lays out the frames and blocks again. It keeps the batch only if that gives the same hash.

use mendlog_base::{Hash, Head, Position, Timestamp, View, x86_v3};
use mendlog_ledger::compact::{self, Packer, Unpacker};
use mendlog_store::{BODY_SIZE, Batch, BatchWriter, LedgerId, MAX_BATCH_BLOCKS};

use super::label::{self, Label};
use super::prefetched;

/// What comes before a packed batch's payloads: its ledger, parent, view and number of entries. The
/// parent has the batch's own time.
type Heading = (u64, Head, View, u32);

/// The longest payload that is packed. Every payload of a sealed batch is far shorter.
const MAX_PAYLOAD: usize = BODY_SIZE / 2;

/// Whether a batch can be packed. One with attachments cannot, and would gain little.
pub fn is_packable(batch: &Batch) -> bool {
    let mut entries = batch.blocks().iter().flat_map(|block| block.entries());
    entries.all(|it| it.piece.end() == 0 && (1..=MAX_PAYLOAD).contains(&it.payload.len()))
}

/// Appends the packed form of a batch that [is packable](is_packable).
pub fn pack(packer: &mut Packer, batch: &Batch, out: &mut Vec<u8>) {
    let first = batch.blocks()[0].block();
    let stamp = batch.stamp();
    let parent = Head {
        blocks: batch.start(),
        position: Position(stamp.first.0 - 1),
        time: stamp.time,
        hash: first.parent(),
    };
    let count = (batch.head().position - parent.position) as u32;
    let heading: Heading = (first.ledger().0, parent, stamp.view, count);
    borsh::to_writer(&mut *out, &heading).expect("a Vec takes any write");
    for block in prefetched(batch.blocks()) {
        let entries = block.entries();
        let payloads = entries.map(
            #[inline(always)]
            |it| (it.payload, compact_size(it.payload, it.earlier)),
        );
        x86_v3!(packer.pack(payloads, out));
    }
    out.extend_from_slice(&batch.head().hash.0);
}

/// How many of a payload's last bytes are a compact transfer. It is 0 in some rare cases where they are.
#[inline]
fn compact_size(payload: &[u8], earlier: &[u8]) -> usize {
    match *payload {
        [mark, ..] if compact::is_head(mark) => payload.len(),
        [mark, ref rest @ ..] if label::is_short(mark) => {
            let mut rest = rest;
            Label::take_short(mark, &mut rest, earlier).map_or(0, |_| rest.len())
        }
        _ => 0,
    }
}

/// Takes a packed batch from the front of `bytes`. Returns `None` unless it has the hash that was sent.
pub fn unpack(unpacker: &mut Unpacker, bytes: &mut &[u8]) -> Option<Batch> {
    let (ledger, parent, view, count): Heading =
        borsh::BorshDeserialize::deserialize(bytes).ok()?;
    let count = count as usize;
    if !(1..=bytes.len()).contains(&count) || !BatchWriter::can_follow(parent, count) {
        return None;
    }
    let mut writer = BatchWriter::new(LedgerId(ledger), parent, view, Timestamp(0), count);
    x86_v3!(unpack_entries(unpacker, bytes, count, &mut writer))?;
    let batch = writer.finish();
    let hash = Hash(bytes.split_off(..Hash::SIZE)?.try_into().ok()?);
    (batch.head().hash == hash).then_some(batch)
}

#[inline(always)]
fn unpack_entries(
    unpacker: &mut Unpacker,
    bytes: &mut &[u8],
    count: usize,
    writer: &mut BatchWriter,
) -> Option<()> {
    for _ in 0..count {
        let [prefix, fields, rest] = unpacker.unpack(bytes)?;
        if !(1..=MAX_PAYLOAD).contains(&(prefix.len() + fields.len() + rest.len())) {
            return None;
        }
        match (prefix, rest) {
            ([], []) => writer.push(&[fields]),
            _ => writer.push(&[prefix, fields, rest]),
        };
        if writer.blocks() > MAX_BATCH_BLOCKS {
            return None;
        }
    }
    Some(())
}
