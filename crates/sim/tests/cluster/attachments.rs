//! Attachments, long references and notes, in all that depends on the sizes of entries.

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{
    Annex, BankId, Caller, Control, Limit, Operation, Outcome, Request, RequestId, SetLimit,
    Transfer, TransferKind,
};
use mendlog_offline::restore::{Settings, Target};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_sim::{Cluster, Setup, seconds, transfer};
use mendlog_state::{Found, Query};

use crate::fixtures::*;

fn attachment(size: usize) -> Vec<u8> {
    (0..size).map(|it| (it * 7 % 251) as u8).collect()
}

fn note() -> Transfer {
    Transfer {
        kind: TransferKind::Note,
        amount: 0,
        ..transfer(1, 2, 1)
    }
}

/// A request from bank 1, with a copy of `transfer` for each size of attachment.
fn request(cluster: &mut Cluster, transfer: Transfer, sizes: &[usize]) -> Request {
    let plain = cluster.request_all(vec![Operation::Transfer(transfer); sizes.len()]);
    let id = RequestId {
        caller: Caller::Bank(BankId(1)),
        ..plain.id()
    };
    let bytes = attachment(4096);
    let annexes = sizes.iter().map(|&size| Annex::new("", &bytes[..size]));
    Request::with_annexes(id, &Vec::from_iter(plain.operations()), annexes).unwrap()
}

fn pay(cluster: &mut Cluster, sizes: &[usize]) -> Position {
    let request = request(cluster, transfer(1, 2, 1), sizes);
    cluster.write(&request).first
}

fn attachment_at(cluster: &mut Cluster, position: Position) -> Vec<u8> {
    cluster.read_log()[position.0 as usize - 1]
        .attachment()
        .to_vec()
}

#[test]
fn a_block_in_the_middle_of_an_attachment_is_repaired_or_reported_as_its_entrys_loss() {
    let mut cluster = six();
    let paid = pay(&mut cluster, &[3850, 4096, 1]) + 1;
    cluster.assert_converges();
    let log = cluster.world.truth.committed();
    let middle = log.iter().find(|it| it.entries().count() == 0).unwrap();
    let location = cluster.world.truth.location(middle);
    let flip = |cluster: &mut Cluster, whom: &[u8]| {
        cluster.tamper(whom.iter().copied(), |drive| {
            drive.medium.edit(location, |it| it[2000] ^= 1)
        });
    };

    cluster.stop(ALL);
    flip(&mut cluster, &ALL);
    cluster
        .start(ALL)
        .run_for(seconds(5))
        .assert_refuses_writes();
    let names_it =
        |replica| format!("{:?}", cluster.status(replica).trouble).contains(&format!("{paid}"));
    assert!(ALL.into_iter().any(names_it));

    flip(&mut cluster, &[E]);
    cluster.assert_serves().assert_repairs();
    assert_eq!(attachment_at(&mut cluster, paid), attachment(4096));
    let (_, span) = cluster.world.find_entry(ReplicaId(A), paid).unwrap();
    assert_eq!(
        cluster.stop([A]).inspect(A, paid).unwrap().length as usize,
        span.len()
    );
}

#[test]
fn a_retry_is_told_from_a_request_that_differs_in_one_byte_of_an_attachment() {
    let mut cluster = six();
    let sent = request(&mut cluster, note(), &[4096]);
    let receipt = cluster.write(&sent);
    cluster.crash(ALL).start(ALL);
    assert_eq!(cluster.write(&sent), receipt);

    for changed in [0, 4095] {
        let mut bytes = attachment(4096);
        bytes[changed] ^= 1;
        let operations = Vec::from_iter(sent.operations());
        let other = Request::with_annexes(sent.id(), &operations, [Annex::new("", &bytes)]);
        assert_eq!(
            cluster.settle().ask(F, Call::Write(other.unwrap())),
            Err(Rejection::NumberUsed)
        );
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn the_largest_requests_and_a_crowd_of_small_ones_fit_in_batches_and_in_pages() {
    let mut cluster = with_open_windows(3);
    let mut requests = vec![
        request(&mut cluster, note(), &[4096; 379]),
        request(&mut cluster, note(), &[35; 10_000]),
    ];
    requests.extend((0..600).map(|_| request(&mut cluster, note(), &[4096])));
    for request in &requests {
        cluster.call(A, Call::Write(request.clone()));
    }
    for request in &requests {
        assert_eq!(cluster.write(request).outcomes[0], Outcome::Accepted);
    }

    let end = cluster.world.truth.commit_position();
    for caller in [Caller::Operator, Caller::Bank(BankId(1))] {
        let (mut after, mut total) = (Position(0), 0);
        while after < end {
            let reply = cluster.ask(A, Call::Read(caller, Query::Log { after, limit: 4096 }));
            let Ok(Reply::Read(answer)) = reply else {
                panic!("{reply:?}")
            };
            let Found::Log { entries, through } = answer.found else {
                panic!()
            };
            let bytes: usize = entries.iter().map(|it| it.attachment().len()).sum();
            assert!(bytes <= 1 << 20, "a page has {bytes} bytes");
            (after, total) = (through, total + bytes);
        }
        assert_eq!(total, 979 * 4096 + 350_000);
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn a_bank_over_its_rate_of_attachments_can_still_pay_and_retry() {
    let mut cluster = six();
    let set = |cluster: &mut Cluster, value| {
        let change = SetLimit {
            bank: None,
            limit: Limit::AttachmentBytesPerSecond,
            value: Some(value),
        };
        cluster.commit_all([Operation::Control(Control::SetLimit(change))]);
    };
    let send = |cluster: &mut Cluster, transfer, size| {
        let request = request(cluster, transfer, &[size]);
        cluster.ask(F, Call::Write(request)).map(drop)
    };
    set(&mut cluster, 5000);
    let first = request(&mut cluster, transfer(1, 2, 1), &[4000]);
    let receipt = cluster.write(&first);
    assert_eq!(
        send(&mut cluster, transfer(1, 2, 1), 4000),
        Err(Rejection::AttachmentRateLimit)
    );
    assert_eq!(send(cluster.run_for(seconds(1)), note(), 4000), Ok(()));

    set(&mut cluster, 0);
    assert_eq!(
        send(&mut cluster, note(), 0),
        Err(Rejection::AttachmentRateLimit)
    );
    assert_eq!(send(&mut cluster, transfer(1, 2, 1), 0), Ok(()));
    assert_eq!(cluster.write(&first), receipt);
    assert_eq!(cluster.balance(2), 2);
}

#[test]
fn a_restore_to_a_position_inside_a_batch_keeps_whole_attachments() {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            buckets: 1,
            ..Setup::of(6)
        },
    );
    cluster.run_until("the store is recorded", |it| {
        !it.archive_status(A).recorded.is_empty()
    });
    let start = cluster.world.truth.commit_position();
    for _ in 0..6 {
        let request = request(&mut cluster, transfer(1, 2, 1), &[3850, 4096]);
        cluster.call(A, Call::Write(request));
    }
    cluster.settle().assert_archived().destroy_all_disks();
    let last = start + 8;
    let log = cluster.world.truth.committed();
    assert!(!log.iter().any(|it| it.ends_batch() && it.last() == last));

    let plan = cluster.restore(
        &Settings {
            target: Target::Position(last),
            ..Settings::default()
        },
        &[],
    );
    assert_eq!(plan.kept.position, last);
    cluster.start(ALL).open(&plan);
    assert_eq!(attachment_at(&mut cluster, last), attachment(4096));
    cluster.assert_guarantees_hold();
}

#[test]
fn clusters_keep_every_guarantee_while_payments_carry_messages() {
    let mut coverage = mendlog_sim::Coverage::default();
    for seed in (100_000..100_102).filter(|seed| seed % 17 >= 13) {
        coverage.add(&mendlog_sim::simulate(seed, 6, mendlog_sim::Trace::Off).coverage);
    }
    assert!(coverage.reached(mendlog_sim::Mark::AttachmentSpannedBlocks) > 0);
}

#[test]
fn a_time_is_found_among_blocks_that_have_no_entry() {
    let mut cluster = six();
    let positions = [(); 9].map(|()| pay(&mut cluster, &[4096]));
    let log = cluster.read_log();
    for position in positions {
        let time = log[position.0 as usize - 1].time;
        assert_eq!(
            cluster.read(Query::PositionAt(time)),
            Found::Position(position)
        );
    }
}

#[test]
fn a_first_entry_that_spans_two_blocks_is_repaired_once_it_is_put_back() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    // From level 6, the first entry cannot be a transfer.
    cluster.install(ALL, mendlog_base::Level::V5);
    assert_eq!(pay(cluster.start(ALL), &[4096]), Position(1));
    cluster.assert_converges().run_for(seconds(1)).crash(ALL);
    let log = mendlog_store::FileName::LogFile(0);
    cluster.tamper(ALL, |drive| drive.medium.lose_file(log));
    cluster.damage_block(ALL, (log, 0), mendlog_sim::Corruption::Zero);

    for loss in (cluster.world).committed_losses(cluster.world.setup.everyone()) {
        cluster.world.put_back(ReplicaId(A), &loss);
    }
    cluster.start(ALL).assert_serves().assert_repairs();
}
