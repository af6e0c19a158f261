//! Tests that a batch gives back the requests that it was sealed from, in both forms.

use bytes::Bytes;
use fastrand::Rng;
use mendlog_base::View;
use mendlog_ledger::compact::{Packer, Unpacker};
use mendlog_ledger::{
    AccountId, Annex, BankId, Caller, ClientId, KeySeed, MAX_AMOUNT, MAX_TIMEOUT_SECONDS, Reason,
    Reference, Request, RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_store::{LedgerId, splice};

use super::*;

const LEDGER: LedgerId = LedgerId(7);
pub(crate) const NOW: Timestamp = Timestamp(1_800_000_000_123_456_789);
const SECOND: u64 = 1_000_000_000;

pub(crate) fn seal_at(level: Level, now: Timestamp, requests: &[Request]) -> Batch {
    let sealing = Sealing {
        level,
        key_seed: Some(&KeySeed([9; 32])),
    };
    seal_with(LEDGER, Head::GENESIS, View(1), now, requests, &[], sealing)
}

/// A number of any width, often at the edge of one.
fn number(rng: &mut Rng) -> u64 {
    let pattern = [rng.u64(..), u64::MAX, 1 << 63][rng.usize(..3)];
    (pattern >> rng.u32(..64)).max(1)
}

/// A number at any distance from `base`, on either side.
fn near(rng: &mut Rng, base: u64) -> u64 {
    match rng.bool() {
        true => base.saturating_add(number(rng)),
        false => base.saturating_sub(number(rng)),
    }
}

fn id(rng: &mut Rng, now: Timestamp) -> TransferId {
    let timed = u128::from(near(rng, now.0 / 1_000_000)) << 80 | rng.u128(1..1 << 80);
    TransferId([timed, rng.u128(1..), number(rng).into()][rng.usize(..3)])
}

fn transfer(rng: &mut Rng, now: Timestamp, accounts: &[u64]) -> Transfer {
    let unit = [1, 1_000, 1_000_000, SECOND][rng.usize(..4)];
    let date = Timestamp((near(rng, now.0) / unit * unit).max(1));
    let timeout_seconds = (rng.u32(1..70) * [1, 60, 3_600, 86_400][rng.usize(..4)])
        .min(MAX_TIMEOUT_SECONDS - rng.u32(..2));
    let hold = id(rng, now);
    let reason = Reason::new(["", "AC01", "X"][rng.usize(..3)]).unwrap();
    let kinds = [
        TransferKind::Immediate,
        TransferKind::Hold { timeout_seconds },
        TransferKind::FirmHold { timeout_seconds },
        TransferKind::Post { hold },
        TransferKind::Void { hold, reason },
        TransferKind::Funding,
    ];
    let kind = rng.choice(kinds).unwrap();
    let created_at = (kind.is_firm() || rng.bool()).then_some(date);
    let named_by_date = created_at.is_some() && rng.bool();
    let debit = *rng.choice(accounts).unwrap();
    let credit = *rng.choice(accounts).unwrap();
    Transfer {
        id: id(rng, now),
        kind,
        debit: AccountId(debit),
        credit: AccountId(if credit == debit { !debit | 2 } else { credit }),
        amount: number(rng).min(MAX_AMOUNT),
        linked: rng.u8(..4) == 0,
        reference: Reference::new(&"£".repeat(rng.usize(..3) * 8)).unwrap(),
        created_at,
        named_by_date,
        id_checked: !named_by_date && rng.u8(..16) == 0,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    }
}

/// Requests of every shape, whose clients and accounts often recur.
fn requests(rng: &mut Rng, now: Timestamp) -> Vec<Request> {
    let accounts = Vec::from_iter((0..rng.usize(2..300)).map(|_| number(rng)));
    let long_reference = "💷".repeat(rng.usize(9..=35));
    let attachment = vec![rng.u8(..); rng.usize(1..=4096)];
    let annex_odds = rng.choice([3, 100, 10_000]).unwrap();
    let request = |_| {
        let id = RequestId {
            caller: match rng.u32(..4) {
                0 => Caller::Operator,
                bank => Caller::Bank(BankId(bank * 100)),
            },
            client: ClientId(rng.u128(1..4) << (rng.u32(..2) * 64)),
            number: number(rng),
        };
        let count = [1, 1, 2, rng.usize(1..200)][rng.usize(..4)];
        let mut operations = Vec::new();
        let mut annexes = Vec::new();
        for index in 1..=count {
            let mut transfer = transfer(rng, now, &accounts);
            transfer.linked &= index < count;
            let mut annex = Annex::NONE;
            if rng.u32(..annex_odds) == 0 {
                transfer.reference = Reference::EMPTY;
                annex.long_reference = &long_reference;
            }
            if rng.u32(..annex_odds.max(30)) == 0 {
                annex.attachment = &attachment;
            }
            operations.push(Operation::Transfer(transfer));
            annexes.push(annex);
        }
        let certificate = (rng.u8(..3) == 0).then_some(CertificateSerial([3; 20]));
        let request = Request::with_annexes(id, &operations, annexes).unwrap();
        request.with_certificate(certificate)
    };
    (0..20).map(request).collect()
}

/// Checks that `blocks` hold the items of `requests`, and nothing else.
pub(crate) fn assert_holds(blocks: &[LogBlock], requests: &[Request]) {
    let mut expected = requests.iter().flat_map(|request| {
        let items = request.annexed_items().zip(0..);
        items.map(move |(item, index)| (request, item, index))
    });
    visit_whole(blocks, |payload, attachment| {
        let (request, (item, annex), index) = expected.next().unwrap();
        let label = Label {
            request: request.id(),
            index,
            count: request.count() as u16,
        };
        assert_eq!(payload.label, Some(label));
        assert_eq!(payload.decode(), Operation::decode(item));
        let mut long_form = Vec::new();
        payload.put_long_form(&mut long_form);
        assert_eq!(long_form, item);
        assert_eq!(payload.long_reference, annex.long_reference);
        assert_eq!(attachment, annex.attachment);
        assert_eq!(Author::decode(payload.author).as_ref(), request.author());
        let is_restore = matches!(
            payload.decode(),
            Some(Operation::Control(mendlog_ledger::Control::Restored(_)))
        );
        assert!(is_restore || !payload.is_of_unknown_kind());
    });
    assert!(expected.next().is_none());
}

#[test]
fn every_request_comes_back_from_its_batch_at_any_time_and_level() {
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let now = Timestamp([NOW.0, NOW.0, 0, u64::MAX, number(rng)][rng.usize(..5)]);
        let requests = requests(rng, now);
        for level in [Level::V5, Level::V6] {
            let batch = seal_at(level, now, &requests);
            assert_holds(batch.blocks(), &requests);
            let has_compact =
                (batch.blocks().iter().flat_map(payloads)).any(|it| it.earlier.is_some());
            assert_eq!(has_compact, level == Level::V6, "seed {seed}");
        }
    }
}

#[test]
fn a_compact_batch_that_is_cut_keeps_its_first_requests() {
    for seed in 0..100 {
        let rng = &mut Rng::with_seed(seed);
        let requests = requests(rng, NOW);
        let whole = seal_at(Level::V6, NOW, &requests);
        let kept = &requests[..rng.usize(1..requests.len())];
        let through = Position(kept.iter().map(|it| it.count() as u64).sum());
        let cut = seal_prefix(Head::GENESIS, whole.blocks(), through).unwrap();
        assert_holds(cut.blocks(), kept);
        let last = cut.blocks().len() - 1;
        assert!(is_cut_from(&cut.blocks()[last], &whole.blocks()[last]));
    }
}

#[test]
fn a_compact_block_is_spliced_from_copies_that_each_lack_every_other_entry() {
    let requests = requests(&mut Rng::with_seed(1), NOW);
    for block in seal_at(Level::V6, NOW, &requests).blocks() {
        let copies = [0, 1].map(|parity| {
            let mut bytes = block.block().bytes().to_vec();
            for entry in block.entries().skip(parity).step_by(2) {
                bytes[entry.span].fill(0xaa);
            }
            Bytes::from(bytes)
        });
        let spliced = splice(LEDGER, block.block().name(), &copies, &[]).unwrap();
        assert_eq!(spliced.bytes(), block.block().bytes());
    }
}

/// A hold with a UETR, then its post with a version 7 ID, and a second request of the same client.
fn example() -> [Request; 2] {
    let hold = Transfer {
        id: TransferId(0xeb63_05c9_1f7f_49de_aed0_1648_7c27_b42d),
        kind: TransferKind::Hold {
            timeout_seconds: 3_600,
        },
        debit: AccountId(0x1122_3344_5566_7788),
        credit: AccountId(31_926_819),
        amount: 2_500,
        linked: false,
        reference: Reference::new("rent").unwrap(),
        created_at: Some(Timestamp(1_800_000_000_100_000_000)),
        named_by_date: true,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    };
    let post = Transfer {
        id: TransferId(1_800_000_000_120 << 80 | 0x7abc_8def_0123_4567_89ab),
        kind: TransferKind::Post { hold: hold.id },
        reference: Reference::EMPTY,
        created_at: Some(Timestamp(1_800_000_000 * SECOND)),
        named_by_date: false,
        ..hold
    };
    let request = |number, transfers: &[Transfer]| {
        let id = RequestId {
            caller: Caller::Bank(BankId(1)),
            client: ClientId(u128::from_be_bytes([0xcc; 16])),
            number,
        };
        let operations = Vec::from_iter(transfers.iter().copied().map(Operation::Transfer));
        Request::new(id, &operations).unwrap()
    };
    [request(8, &[hold, post]), request(9, &[post])]
}

#[test]
fn the_compact_form_has_the_bytes_that_the_format_describes() {
    let batch = seal_at(Level::V6, NOW, &example());
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
    let logged = Vec::from_iter(batch.blocks()[0].entries().map(|it| hex(it.payload)));
    let expected = [
        "0c 02 cccccccccccccccccccccccccccccccc 08 00 02 \
         99 eb6305c91f7f49deaed016487c27b42d 8877665544332211 1b51390f c413 ed02 05 72656e74",
        "be 0a 7abc8def0123456789ab 1004 9804 c413 00 eb6305c91f7f49deaed016487c27b42d",
        "0f 1c00 09 \
         be 0a 7abc8def0123456789ab 1004 9804 c413 00 eb6305c91f7f49deaed016487c27b42d",
    ];
    assert_eq!(logged, expected.map(|it| it.replace(' ', "")));
}

#[test]
fn a_flag_of_a_later_level_is_an_unknown_kind_and_a_bad_reference_is_not() {
    let parse = |payload: &[&[u8]]| {
        let mut writer = BatchWriter::new(LEDGER, Head::GENESIS, View(1), NOW, 1);
        writer.push(payload);
        let batch = writer.finish();
        let payload = payloads(&batch.blocks()[0]).next().unwrap();
        (payload.decode().is_some(), payload.is_of_unknown_kind())
    };
    let label = [[13, 2].as_slice(), &[0xcc; 16], &[1]].concat();
    let id = [0xee; 16];
    let movement = [0x09, 0, 0x11, 0, 5];
    assert_eq!(parse(&[&label, &[0xcc, 1], &id, &movement]), (true, false));
    for flag in [2, 4, 8, 16, 32, 64, 128] {
        assert_eq!(
            parse(&[&label, &[0xcc, flag], &id, &movement]),
            (false, true)
        );
    }
    // A back reference may not point into its own entry, nor past it.
    let forward = [0xb0, 0x02, 0x11, 0, 5];
    assert_eq!(parse(&[&label, &[0x8c], &id, &forward]), (false, false));
    assert_eq!(
        parse(&[&[15, 0, 0, 1, 0x8c], &id, &movement]),
        (false, false)
    );
}

/// Requests that post or void the holds among `earlier`, in order or not, some with other fields.
fn closings(rng: &mut Rng, earlier: &[Request]) -> Vec<Request> {
    let close = |request: &Request| {
        let mut closings = Vec::new();
        for operation in request.operations() {
            let &hold = operation.as_transfer()?;
            let other = transfer(rng, NOW, &[7, 1 << 40, u64::MAX]);
            closings.push(Operation::Transfer(Transfer {
                id: other.id,
                kind: TransferKind::Post { hold: hold.id },
                amount: [hold.amount, other.amount][rng.usize(..2)],
                linked: false,
                ..[hold, hold, other][rng.usize(..3)]
            }));
        }
        if rng.bool() {
            rng.shuffle(&mut closings);
        }
        Request::new(request.id(), &closings).ok()
    };
    earlier.iter().filter_map(close).collect()
}

fn bytes_of(batch: &Batch) -> Vec<u8> {
    borsh::to_vec(batch).unwrap()
}

#[test]
fn a_connection_gives_back_the_very_blocks_that_were_packed() {
    let (mut packer, mut unpacker) = <(Packer, Unpacker)>::default();
    let mut unpackable = 0;
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let holds = requests(rng, NOW);
        let level = [Level::V6, Level::V6, Level::V5][rng.usize(..3)];
        for requests in [&holds, &closings(rng, &holds)] {
            let batch = seal_at(level, NOW, requests);
            if !packed::is_packable(&batch) {
                unpackable += 1;
                continue;
            }
            let mut bytes = Vec::new();
            packed::pack(&mut packer, &batch, &mut bytes);
            let rest = &mut &bytes[..];
            let unpacked = packed::unpack(&mut unpacker, rest).expect("it has its hash");
            assert!(rest.is_empty() && bytes_of(&unpacked) == bytes_of(&batch));
        }
    }
    assert!((1..150).contains(&unpackable));
}

/// A batch of 1,000 holds with random IDs and accounts, and a batch of their posts.
fn holds_and_posts(rng: &mut Rng) -> [Batch; 2] {
    let [sample, _] = example();
    let &hold = sample.operations().next().unwrap().as_transfer().unwrap();
    let holds = Vec::from_iter((0..1_000).map(|_| Transfer {
        id: TransferId(rng.u128(1..)),
        debit: AccountId(rng.u64(1..)),
        credit: AccountId(rng.u64(1..)),
        reference: Reference::EMPTY,
        ..hold
    }));
    let posts = Vec::from_iter(holds.iter().map(|&hold| Transfer {
        id: TransferId(rng.u128(1..)),
        kind: TransferKind::Post { hold: hold.id },
        ..hold
    }));
    [holds, posts].map(|transfers| {
        let operations = Vec::from_iter(transfers.into_iter().map(Operation::Transfer));
        seal_at(
            Level::V6,
            NOW,
            &[Request::new(sample.id(), &operations).unwrap()],
        )
    })
}

#[test]
fn a_post_takes_little_more_than_its_id_however_long_the_connection_has_been_open() {
    let rng = &mut Rng::with_seed(1);
    let (mut packer, mut unpacker) = <(Packer, Unpacker)>::default();
    // That is more holds than a connection remembers.
    for _ in 0..600 {
        let mut bytes = Vec::new();
        for batch in holds_and_posts(rng) {
            bytes.clear();
            packed::pack(&mut packer, &batch, &mut bytes);
            let unpacked = packed::unpack(&mut unpacker, &mut &bytes[..]).unwrap();
            assert_eq!(unpacked.head(), batch.head());
        }
        assert!(bytes.len() < 20_000, "{}", bytes.len());
    }
}

#[test]
fn a_batch_that_refers_to_another_history_is_refused() {
    let rng = &mut Rng::with_seed(1);
    let pack_all = |batches: [Batch; 2]| {
        let mut packer = Packer::default();
        batches.map(|batch| {
            let mut bytes = Vec::new();
            packed::pack(&mut packer, &batch, &mut bytes);
            bytes
        })
    };
    let [_, posts] = pack_all(holds_and_posts(rng));
    let [other_holds, _] = pack_all(holds_and_posts(rng));

    let mut unpacker = Unpacker::default();
    assert!(packed::unpack(&mut unpacker, &mut &other_holds[..]).is_some());
    assert!(packed::unpack(&mut unpacker, &mut &posts[..]).is_none());
}
