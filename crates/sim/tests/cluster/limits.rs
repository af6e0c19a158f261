//! The operator's limits on banks, and fairness between banks when holds expire.

use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Control, IdWindow, Limit, Operation, Outcome,
    Request, RequestId, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_replica::{Call, Lane, Rejection, Reply};
use mendlog_sim::{Cluster, Messages, Response, Setup, account, hold, millis, seconds, transfer};
use mendlog_state::{Answer, Found, Query};

use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive};

/// Opens account 10 for bank 2. Accounts 1 to 4 are bank 1's.
fn with_two_banks(mut cluster: Cluster) -> Cluster {
    cluster.commit_all([Operation::Account(Account {
        bank: BankId(2),
        ..account(10)
    })]);
    cluster
}

fn set_limit(cluster: &mut Cluster, bank: u32, limit: Limit, value: u64) {
    let change = SetLimit {
        bank: Some(BankId(bank)),
        limit,
        value: Some(value),
    };
    let receipt = cluster.commit_all([Operation::Control(Control::SetLimit(change))]);
    assert_eq!(*receipt.outcomes, [Outcome::Accepted]);
    cluster.settle();
}

/// Builds a request from one of a bank's clients, with `count` copies of a transfer.
fn request(
    cluster: &mut Cluster,
    bank: u32,
    client: u128,
    transfer: Transfer,
    count: usize,
) -> Request {
    let numbered = cluster.request_all(vec![Operation::Transfer(transfer); count]);
    let id = RequestId {
        caller: Caller::Bank(BankId(bank)),
        client: ClientId(client),
        ..numbered.id()
    };
    Request::new(id, &numbered.operations().collect::<Vec<_>>()).unwrap()
}

/// Sends `count` payments in one request as a bank, without retrying.
fn pay(cluster: &mut Cluster, bank: u32, client: u128, count: usize) -> Response {
    let request = request(
        cluster,
        bank,
        client,
        transfer(if bank == 1 { 1 } else { 10 }, 2, 1),
        count,
    );
    cluster.ask(F, Call::Write(request))
}

#[test]
fn a_bank_over_its_rate_is_refused_before_anything_is_logged_and_others_are_not() {
    let mut cluster = with_two_banks(six());
    set_limit(&mut cluster, 1, Limit::TransfersPerSecond, 100);
    assert!(pay(&mut cluster, 1, 1, 90).is_ok());

    let end = cluster.settle().status(A).durable;
    let refused = request(&mut cluster, 1, 1, transfer(1, 2, 1), 50);
    assert_eq!(
        cluster.ask(F, Call::Write(refused.clone())),
        Err(Rejection::TransferRateLimit)
    );
    assert_eq!(cluster.settle().status(A).durable, end);
    assert!(pay(&mut cluster, 2, 1, 500).is_ok());
    cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 500]);

    assert!(
        cluster
            .run_for(millis(500))
            .ask(F, Call::Write(refused))
            .is_ok()
    );
}

#[test]
fn a_retry_gets_its_first_answer_though_its_bank_may_send_nothing_more() {
    let mut cluster = six_tiny();
    // The client table has room for three clients, so the last two can be found only in the index
    // on disk.
    let requests =
        [1, 2, 3, 4, 5].map(|client| request(&mut cluster, 1, client, transfer(1, 2, 1), 1));
    let receipts = requests.clone().map(|request| cluster.write(&request));
    set_limit(&mut cluster, 1, Limit::TransfersPerSecond, 0);
    set_limit(&mut cluster, 1, Limit::NewClientsPerHour, 0);

    for _ in 0..2 {
        for (request, receipt) in requests.iter().zip(&receipts) {
            assert_eq!(
                cluster.ask(F, Call::Write(request.clone())),
                Ok(Reply::Written(receipt.clone()))
            );
        }
        assert_eq!(
            pay(&mut cluster, 1, 1, 1),
            Err(Rejection::TransferRateLimit)
        );
        assert_eq!(pay(&mut cluster, 1, 6, 1), Err(Rejection::NewClientLimit));
        // Repeat with a new primary, whose rate limiter has seen none of these clients.
        cluster.crash([A]).commit(transfer(1, 2, 1));
    }
}

/// The replica that was called would look the request up too, but needs a read index for that.
#[test]
fn the_primary_itself_looks_up_a_retry_that_is_over_a_limit() {
    let mut cluster = six_tiny();
    let requests =
        [1, 2, 3, 4, 5].map(|client| request(&mut cluster, 1, client, transfer(1, 2, 1), 1));
    let receipts = requests.clone().map(|request| cluster.write(&request));
    set_limit(&mut cluster, 1, Limit::TransfersPerSecond, 0);
    cluster.lose(Messages::of("read-index"));

    for (request, receipt) in requests.into_iter().zip(receipts) {
        let answer = cluster.ask(F, Call::Write(request));
        assert_eq!(answer, Ok(Reply::Written(receipt)));
    }
}

#[test]
fn only_a_client_id_that_is_new_counts_however_many_requests_it_starts_with() {
    let mut cluster = with_two_banks(six());
    set_limit(&mut cluster, 1, Limit::NewClientsPerHour, 2);
    let together = [(); 5].map(|()| {
        let request = request(&mut cluster, 1, 1, transfer(1, 2, 1), 1);
        cluster.call(F, Call::Write(request))
    });
    assert!(
        together
            .into_iter()
            .all(|call| cluster.response(call).is_ok())
    );
    assert!(pay(&mut cluster, 1, 2, 1).is_ok());
    assert_eq!(pay(&mut cluster, 1, 3, 1), Err(Rejection::NewClientLimit));
    assert!(pay(&mut cluster, 2, 3, 1).is_ok());

    set_limit(&mut cluster, 1, Limit::NewClientsPerHour, 0);
    cluster.crash([A]).commit(transfer(1, 2, 1));
    assert!(pay(&mut cluster, 1, 1, 1).is_ok());
    assert_eq!(pay(&mut cluster, 1, 3, 1), Err(Rejection::NewClientLimit));
}

#[test]
fn limits_and_counts_of_holds_come_back_from_a_checkpoint_and_reach_an_empty_disk() {
    let mut cluster = Cluster::formatted(Setup::of(6).tiny());
    cluster.nominate(A).start(ALL);
    cluster.commit_all((1..=4).map(|id| Operation::Account(mendlog_sim::account(id))));
    cluster.assert_converges().heal();
    set_limit(&mut cluster, 1, Limit::OpenHolds, 3);
    set_limit(&mut cluster, 1, Limit::TransfersPerSecond, 4);
    let first = request(&mut cluster, 1, 1, hold(1, 2, 1, 3600), 2);
    let position = cluster.write(&first).first;
    cluster
        .commit_blocks(12)
        .assert_converges()
        .run_for(seconds(1));
    assert!(
        ALL.into_iter()
            .all(|replica| cluster.status(replica).checkpoint > position)
    );

    cluster.crash(ALL).wipe([F]).start(ALL).assert_converges();
    let second = request(&mut cluster, 1, 1, hold(1, 2, 1, 3600), 3);
    assert_eq!(
        *cluster.write(&second).outcomes,
        [
            Outcome::Accepted,
            Outcome::TooManyHolds,
            Outcome::TooManyHolds
        ]
    );
    assert_eq!(
        pay(&mut cluster, 1, 1, 4),
        Err(Rejection::TransferRateLimit)
    );
    let Found::Limits(banks) = cluster.read(Query::Limits(Some(BankId(1)))) else {
        panic!()
    };
    assert_eq!((banks[0].open_holds, banks[0].limits[0].value), (3, 3));
    assert_eq!(
        *cluster.assert_converges().status(F).holds_by_bank,
        [(BankId(1), 3)]
    );
}

#[test]
fn a_backlog_of_expiries_delays_neither_another_banks_expiry_nor_its_payments() {
    assert!(expire_beside_a_backlog(millis(20), Duration::ZERO) < millis(200));
    // Backups count acks only once the primary has found that they are far away.
    expire_beside_a_backlog(millis(40), Duration::ZERO);
}

#[test]
fn a_payment_beside_a_backlog_of_expiries_takes_under_200_ms_between_far_sites() {
    let slowest = expire_beside_a_backlog(millis(40), millis(700));
    assert!(
        slowest < millis(200),
        "the slowest payment took {slowest:?}"
    );
}

#[test]
fn holds_that_fall_due_together_do_not_take_a_commit_for_each_batch_and_expire_once() {
    const HOLDS: usize = 100_000;
    let mut cluster = with_two_banks(six());
    for _ in 0..HOLDS / 10_000 {
        let holds = request(&mut cluster, 1, 1, hold(1, 2, 1, 5), 10_000);
        cluster.write(&holds);
    }
    cluster.delay(ALL, ALL, millis(30));
    cluster.run_until("some have expired", |cluster| {
        cluster.status(A).open_holds < HOLDS as u64
    });
    let began = cluster.world.now();
    cluster.run_until("all have expired", |cluster| {
        cluster.status(A).open_holds == 0
    });

    // Fifty batches, one after another, would take at least three seconds.
    let took = cluster.world.now() - began;
    assert!(took < seconds(1), "{took:?}");
    let log = cluster.heal().read_log();
    let transfers = log
        .iter()
        .filter_map(|entry| entry.result?.0.as_transfer().copied());
    let expiries = transfers.filter(|it| matches!(it.kind, TransferKind::Expire { .. }));
    assert_eq!(expiries.count(), HOLDS);
}

/// Returns the time of the slowest payment. The links get their `delay` a `notice` before the first.
fn expire_beside_a_backlog(delay: Duration, notice: Duration) -> Duration {
    const FLOOD: usize = 40_000;
    let mut cluster = with_two_banks(six());
    let placing_began = cluster.world.now();
    // Place a flood of holds from two senders: bank 1 and the operator. The operator's holds are on
    // an account of bank 2, the honest bank whose own hold must still expire on time.
    for _ in 0..FLOOD / 20_000 {
        cluster.commit_all(vec![Operation::Transfer(hold(10, 2, 1, 2)); 10_000]);
        let flood = request(&mut cluster, 1, 1, hold(1, 2, 1, 2), 10_000);
        cluster.write(&flood);
    }
    let honest = request(&mut cluster, 2, 1, hold(10, 2, 7, 2), 1);
    let opened = cluster.write(&honest).first;

    // With this delay the floods take several slow commits to expire. The honest hold falls due
    // just after the last of them.
    let placing = cluster.world.now() - placing_began;
    cluster
        .run_for(millis(1900) - placing - notice)
        .delay(ALL, ALL, delay)
        .run_for(notice);
    let mut slowest = Duration::ZERO;
    // One payment follows another from before the first expiry until after the last.
    assert_eq!(cluster.status(A).open_holds, FLOOD as u64 + 1);
    for _ in 0..20 {
        let began = cluster.world.now();
        assert!(pay(&mut cluster, 2, 1, 1).is_ok());
        slowest = slowest.max(cluster.world.now() - began);
    }
    assert_eq!(cluster.status(A).open_holds, 0);

    let log = cluster.heal().read_log();
    let is_expiry = |transfer: &Transfer| matches!(transfer.kind, TransferKind::Expire { .. });
    let expiries = log.iter().filter_map(|entry| {
        Some((
            entry.time,
            *entry.result?.0.as_transfer().filter(|it| is_expiry(it))?,
        ))
    });
    let expiries: Vec<_> = expiries.collect();
    let deadline = log[opened.0 as usize - 1].time + seconds(2);
    let expired = expiries
        .iter()
        .find(|(_, expiry)| expiry.amount == 7)
        .unwrap()
        .0;
    assert!(
        expiries[FLOOD / 2].0 > expired,
        "it waited for half of the floods, or they were over too soon to be in the way"
    );
    assert!(
        expired - deadline < millis(250),
        "it was {:?} late",
        expired - deadline
    );
    // A recorded commit adds three messages to a backup's payment. The backlog may add no more to
    // that than it may to the others.
    assert!(slowest < millis(200) + delay * 3, "a backlog delayed it");
    slowest
}

#[test]
fn a_bank_that_fills_the_id_window_is_refused_until_it_moves_and_other_banks_are_not() {
    const CAPACITY: u64 = 2000;
    let mut setup = Setup {
        id_window: Some(IdWindow {
            seconds: 2,
            entries: 20,
        }),
        ..archived(6, Duration::ZERO)
    };
    setup.tuning.max_window_entries = Some(CAPACITY);
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    cut_off_from_archive(&mut cluster, 0..6);

    // Transfers to an account that does not exist are refused, and still take room.
    let first = request(&mut cluster, 1, 1, transfer(1, 99, 1), 20);
    let receipt = cluster.write(&first);
    let flood = |cluster: &mut Cluster| {
        let request = request(cluster, 1, 1, transfer(1, 99, 1), 20);
        cluster.ask(F, Call::Write(request))
    };
    let refusal = (0..CAPACITY / 20).find_map(|_| flood(&mut cluster).err());
    assert_eq!(refusal, Some(Rejection::IdWindowFull));
    let notices = cluster.status(A).notices.concat();
    assert!(notices.contains("the most are refused"), "{notices}");
    assert!(cluster.status(A).warnings.is_empty(), "restarts must wait");
    assert!((CAPACITY * 7 / 8..CAPACITY).contains(&cluster.status(A).commit.0));
    assert!(pay(&mut cluster, 2, 1, 1).is_ok());
    assert_eq!(
        cluster.ask(F, Call::Write(first)),
        Ok(Reply::Written(receipt))
    );

    // A restart gives the bank no new share.
    cluster
        .run_for(seconds(5))
        .reboot(0..6)
        .lend_stores_to_the_start()
        .assert_converges();
    assert_eq!(flood(&mut cluster), Err(Rejection::IdWindowFull));
    assert!(pay(&mut cluster, 2, 1, 1).is_ok());

    cut_off_from_archive(&mut cluster, []).run_for(seconds(60));
    assert!(flood(&mut cluster).is_ok());
    assert!(cluster.status(A).notices.is_empty());
    cluster.assert_guarantees_hold();
}

/// Builds a request in which bank 1 uses these transfer IDs.
fn with_ids(cluster: &mut Cluster, ids: impl Iterator<Item = u128>) -> Call {
    let id = request(cluster, 1, 1, transfer(1, 99, 1), 1).id();
    let use_id = |id| {
        Operation::Transfer(Transfer {
            id: TransferId(id),
            ..transfer(1, 99, 1)
        })
    };
    Call::Write(Request::new(id, &ids.map(use_id).collect::<Vec<_>>()).unwrap())
}

/// Starts a cluster in which bank 1 has used the IDs from 1 to 100,000, most of which are on disk.
fn with_old_ids(duplicates_per_second: u64) -> Cluster {
    let mut setup = Setup::of(6);
    setup.tuning.duplicates_per_second = duplicates_per_second;
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    for first in (1..100_000).step_by(10_000) {
        let call = with_ids(&mut cluster, first..first + 10_000);
        cluster.ask(A, call).unwrap();
    }
    cluster.run_for(seconds(5));
    cluster
}

/// Builds a request in which bank 1 repeats 500 IDs from all over the index.
fn with_duplicates(cluster: &mut Cluster) -> Call {
    with_ids(cluster, (1..=500).map(|nth| nth * 7919 % 50_000 + 1))
}

#[test]
fn old_ids_are_charged_to_their_bank_which_can_still_send_new_ones() {
    let mut cluster = with_old_ids(200);
    let answers = [(); 4].map(|()| {
        let call = with_duplicates(&mut cluster);
        cluster.ask(A, call).err()
    });
    assert_eq!(answers[0], None);
    assert_eq!(answers[3], Some(Rejection::TransferRateLimit));
    assert!(pay(&mut cluster, 1, 1, 10).is_ok());

    let call = with_duplicates(cluster.run_for(seconds(4)));
    assert!(cluster.ask(A, call).is_ok());
}

#[test]
fn a_payment_does_not_wait_while_another_banks_old_ids_are_looked_up() {
    let mut cluster = with_old_ids(5000);
    let blocks_read =
        |cluster: &mut Cluster| cluster.world.machine(ReplicaId(A)).disk.drive().blocks_read;
    let call = with_duplicates(&mut cluster);
    let before = blocks_read(&mut cluster);
    // The replica that is called reads the duplicates' first outcomes, so call another than the primary.
    let repeated = cluster.stall([A], Lane::Read).call(B, call);
    cluster.run_for(millis(10));
    assert!(pay(&mut cluster, 2, 1, 1).is_ok());
    assert!(
        blocks_read(&mut cluster) - before < 50,
        "the payment waited for the look-ups"
    );

    // The look-ups are not made again once the request is in the log.
    cluster
        .stall([A], Lane::Resolve)
        .unstall([A], Lane::Read)
        .run_for(millis(100));
    let screened = blocks_read(&mut cluster);
    assert!(screened - before > 100);
    let Ok(Reply::Written(receipt)) = cluster.unstall([A], Lane::Resolve).response(repeated) else {
        panic!("the request was refused");
    };
    assert_eq!(*receipt.outcomes, [Outcome::DuplicateId; 500]);
    assert!(blocks_read(&mut cluster) - screened < 50);
}

fn from_client(cluster: &mut Cluster, client: u128, ids: std::ops::Range<u128>) -> Call {
    let Call::Write(request) = with_ids(cluster, ids) else {
        unreachable!()
    };
    let id = RequestId {
        client: ClientId(client),
        ..request.id()
    };
    Call::Write(Request::new(id, &request.operations().collect::<Vec<_>>()).unwrap())
}

/// Two banks, with one client in memory and no block cache.
fn with_room_for_one_client() -> Cluster {
    let mut setup = Setup::of(6);
    setup.geometry.clients = 1;
    setup.geometry.segment_blocks = 64;
    setup.tuning.cache_blocks = 0;
    with_two_banks(Cluster::led_by(A, setup))
}

#[test]
fn a_retry_from_a_client_that_is_only_on_disk_does_not_look_its_old_ids_up_again() {
    let mut cluster = with_room_for_one_client();
    let write_ids = |cluster: &mut Cluster, client, ids: std::ops::Range<u128>| {
        let call = from_client(cluster, client, ids);
        let answer = cluster.ask(A, call.clone()).unwrap();
        cluster.run_for(seconds(2));
        (call, answer)
    };
    write_ids(&mut cluster, 101, 1..10_001);
    write_ids(&mut cluster, 102, 10_001..20_001);
    let (call, answer) = write_ids(&mut cluster, 103, 1..2001);
    // Other clients push that one out of memory.
    write_ids(&mut cluster, 104, 20_001..30_001);
    write_ids(&mut cluster, 105, 30_001..40_001);

    let blocks_read =
        |cluster: &mut Cluster| cluster.world.machine(ReplicaId(A)).disk.drive().blocks_read;
    let before = blocks_read(&mut cluster);
    // The replica that is called reads the duplicates' first outcomes, so call another than the primary.
    assert_eq!(cluster.ask(B, call), Ok(answer));
    let read = blocks_read(&mut cluster) - before;
    assert!(read < 100, "the retry took {read} reads");
}

#[test]
fn a_request_is_screened_although_the_look_up_of_its_original_fails() {
    let mut cluster = with_room_for_one_client();
    let first = cluster.settle().status(A).commit + 1;
    for client in 0..4 {
        let ids = client * 10_000 + 1..client * 10_000 + 10_001;
        let call = from_client(&mut cluster, 101 + client, ids);
        cluster.ask(A, call).unwrap();
        cluster.run_for(seconds(2));
    }

    // The look-up reads the entry that owns the request's first ID. Pruning hides it as damage does.
    let call = from_client(&mut cluster, 105, 1..2001);
    cluster.damage([A], first).stall([A], Lane::Resolve);
    let blocks_read =
        |cluster: &mut Cluster| cluster.world.machine(ReplicaId(A)).disk.drive().blocks_read;
    // The replica that is called reads the duplicates' first outcomes, so call another than the primary.
    let repeated = cluster.call(B, call);
    let screened = blocks_read(cluster.run_for(seconds(1)));
    let Ok(Reply::Written(receipt)) = cluster.unstall([A], Lane::Resolve).response(repeated) else {
        panic!("the request was refused");
    };
    assert_eq!(*receipt.outcomes, [Outcome::DuplicateId; 2000]);
    let read = blocks_read(&mut cluster) - screened;
    assert!(read < 100, "later payments waited for {read} reads");
}

#[test]
fn one_line_statements_from_far_back_take_no_more_than_their_banks_share_of_the_disk() {
    let mut setup = Setup::of(6);
    setup.geometry.segment_blocks = 64;
    setup.tuning.cache_blocks = 0;
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    // Each of account 1's lines is in a block of its own.
    let mut positions = Vec::new();
    for _ in 0..200 {
        let filling = [Operation::Transfer(transfer(3, 4, 1)); 100];
        positions.push(cluster.commit(transfer(1, 2, 1)).position);
        cluster.commit_all(filling);
    }
    cluster.run_for(seconds(2));
    let line_before = |bank, account, before| {
        let query = Query::Statement {
            account: AccountId(account),
            before,
            limit: 1,
        };
        Call::Read(Caller::Bank(BankId(bank)), query)
    };
    let blocks_read =
        |cluster: &mut Cluster| cluster.world.machine(ReplicaId(A)).disk.drive().blocks_read;

    // Jobs take no simulated time for their reads, so count those that go ahead of the other bank's.
    cluster.stall([A], Lane::Read);
    let before = blocks_read(&mut cluster);
    for nth in 0..2000 {
        cluster.call(A, line_before(1, 1, Some(positions[nth % 128])));
    }
    let other = cluster
        .run_for(millis(20))
        .call(A, line_before(2, 10, None));
    cluster.run_for(millis(20)).unstall([A], Lane::Read);
    assert!(cluster.response(other).is_ok());
    let read = blocks_read(&mut cluster) - before;
    assert!(read < 10_000, "it waited for {read} reads");
}

#[test]
fn a_bank_at_its_limit_of_holds_cannot_keep_the_replicas_busy_refusing_more() {
    let mut setup = Setup::of(6);
    setup.tuning.refusals_per_second = 1500;
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    set_limit(&mut cluster, 1, Limit::OpenHolds, 10);
    let before = cluster.status(A).commit;
    for _ in 0..200 {
        let request = request(&mut cluster, 1, 1, hold(1, 2, 1, 3600), 100);
        cluster.call(A, Call::Write(request));
        cluster.run_for(millis(10));
    }
    // In these two seconds it sent 20,000, of which one burst and two seconds' worth were logged.
    let logged = cluster.status(A).commit - before;
    assert!(
        (4000..5000).contains(&logged),
        "{logged} entries were logged"
    );
    assert!(pay(&mut cluster, 2, 1, 1).is_ok());
    assert!(pay(cluster.run_for(seconds(1)), 1, 1, 1).is_ok());
}

#[test]
fn a_flood_that_outruns_the_flushes_does_not_stop_another_banks_payments() {
    let mut setup = Setup::of(6);
    setup.geometry.segment_blocks = 256;
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    cluster.stall([A], Lane::Background);
    let refusal = (0..100).find_map(|_| pay(&mut cluster, 1, 1, 1000).err());
    assert!(refusal.is_some(), "the flood was never held back");

    for count in [1, 300, 300, 300, 300, 1] {
        let flood = request(&mut cluster, 1, 1, transfer(1, 2, 1), 1000);
        cluster.call(A, Call::Write(flood));
        let began = cluster.world.now();
        assert!(pay(&mut cluster, 2, 1, count).is_ok());
        assert!(cluster.world.now() - began < millis(50));
    }
    cluster.unstall([A], Lane::Background);
    assert!(pay(&mut cluster, 1, 1, 1000).is_ok());
}

#[test]
fn a_flood_of_smaller_requests_does_not_stop_another_banks_payments_either() {
    for size in [999, 300] {
        let mut setup = Setup::of(6);
        setup.geometry.segment_blocks = 256;
        let mut cluster = with_two_banks(Cluster::led_by(A, setup));
        cluster.stall([A], Lane::Background);
        let refusal = (0..400).find_map(|_| pay(&mut cluster, 1, 1, size).err());
        assert!(refusal.is_some(), "the flood was never held back");

        let began = cluster.world.now();
        assert!(pay(&mut cluster, 2, 1, 1).is_ok(), "applying has stalled");
        assert!(cluster.world.now() - began < millis(50));
        cluster.unstall([A], Lane::Background);
        assert!(pay(&mut cluster, 1, 1, size).is_ok());
    }
}

#[test]
fn floods_from_eight_banks_do_not_stop_another_banks_payments() {
    for size in [200, 50] {
        let mut setup = Setup::of(6);
        setup.geometry.segment_blocks = 256;
        let mut cluster = with_two_banks(Cluster::led_by(A, setup));
        cluster.stall(ALL, Lane::Background);
        let mut flooders: Vec<u32> = (3..11).collect();
        for _ in 0..150 {
            flooders.retain(|&bank| pay(&mut cluster, bank, 1, size).is_ok());
        }
        assert!(flooders.is_empty(), "the floods were never held back");

        let began = cluster.world.now();
        assert!(pay(&mut cluster, 2, 1, 1).is_ok(), "applying has stalled");
        assert!(cluster.world.now() - began < millis(50));
        cluster.unstall(ALL, Lane::Background);
        assert!(pay(&mut cluster, 3, 1, size).is_ok());
    }
}

/// A cluster with no archive, so that its ID window never moves.
fn with_window_capacity(entries: u64) -> Cluster {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.max_window_entries = Some(entries);
    with_two_banks(Cluster::led_by(A, setup))
}

#[test]
fn the_id_window_is_bounded_by_the_replica_with_the_least_memory() {
    let mut cluster = with_window_capacity(1_000_000);
    cluster.world.setup.tuning.max_window_entries = Some(2000);
    cluster.reboot([E]).assert_converges().run_for(seconds(1));
    // It must still be able to come back.
    cluster.stop([E]).run_for(seconds(5));

    let refusal = (0..100).find_map(|_| pay(&mut cluster, 1, 1, 20).err());
    assert_eq!(refusal, Some(Rejection::IdWindowFull));

    cluster.world.setup.tuning.max_window_entries = Some(1_000_000);
    cluster.start([E]).assert_converges().run_for(seconds(1));
    assert!(pay(&mut cluster, 1, 1, 20).is_ok());
}

#[test]
fn one_banks_flood_does_not_get_the_busiest_bank_refused() {
    // The planned load, to scale: the window is 59% full, and bank 1 has sent four fifths of it.
    let mut cluster = with_window_capacity(10_000);
    for (bank, requests) in [(1, 236), (3, 59)] {
        (0..requests).for_each(|_| assert!(pay(&mut cluster, bank, 1, 20).is_ok()));
    }

    let refusal = (0..250).find_map(|_| pay(&mut cluster, 2, 1, 20).err());
    assert_eq!(refusal, Some(Rejection::IdWindowFull));
    let paid = pay(&mut cluster, 1, 1, 1);
    assert!(paid.is_ok(), "the busiest honest bank is refused: {paid:?}");
}

#[test]
fn the_bound_and_the_reservations_in_the_id_window_outlast_a_failover() {
    let mut cluster = with_window_capacity(1_000_000);
    cluster.world.setup.tuning.max_window_entries = Some(10_000);
    cluster.reboot([E]).assert_converges().run_for(seconds(1));
    cluster.stop([E]);
    for (bank, requests) in [(1, 236), (3, 59)] {
        (0..requests).for_each(|_| assert!(pay(&mut cluster, bank, 1, 20).is_ok()));
    }
    let flood = |cluster: &mut Cluster| {
        (0..250).find_map(|_| pay(cluster.run_for(millis(20)), 2, 1, 20).err())
    };
    assert_eq!(flood(&mut cluster), Some(Rejection::IdWindowFull));

    cluster.stop([A]).assert_serves();
    assert_eq!(flood(&mut cluster), Some(Rejection::IdWindowFull));
    assert!(pay(&mut cluster, 1, 1, 1).is_ok());
}

/// Has bank 2 flood the planned load, and flood again after each of three calls of `restart`.
fn assert_flood_spares_the_busiest_bank_after(restart: impl Fn(&mut Cluster)) {
    let mut cluster = with_window_capacity(10_000);
    for (bank, requests) in [(1, 236), (3, 59)] {
        (0..requests).for_each(|_| assert!(pay(&mut cluster, bank, 1, 20).is_ok()));
    }
    for restarts in 0..=3 {
        if restarts > 0 {
            restart(&mut cluster);
        }
        let refusal = (0..250).find_map(|_| pay(cluster.run_for(millis(20)), 2, 1, 20).err());
        assert_eq!(refusal, Some(Rejection::IdWindowFull));
        let paid = pay(&mut cluster, 1, 1, 1);
        assert!(paid.is_ok(), "the busiest bank is refused: {paid:?}");
    }
}

#[test]
fn the_reservations_in_the_id_window_outlast_rolling_restarts() {
    assert_flood_spares_the_busiest_bank_after(|cluster| {
        for replica in ALL {
            cluster.reboot([replica]).assert_converges();
            cluster.run_for(seconds(1));
        }
    });
}

#[test]
fn the_reservations_in_the_id_window_outlast_restarts_of_half_the_cluster_during_the_flood() {
    assert_flood_spares_the_busiest_bank_after(|cluster| {
        for half in [[A, B, C], [D, E, F]] {
            cluster.reboot(half);
            for _ in 0..20 {
                pay(cluster.run_for(millis(50)), 2, 1, 20).ok();
            }
            cluster.assert_converges();
        }
    });
}

#[test]
fn the_reservations_in_the_id_window_outlast_restarts_of_the_whole_cluster() {
    assert_flood_spares_the_busiest_bank_after(|cluster| {
        cluster.reboot(ALL).assert_converges().run_for(seconds(1));
    });
}

#[test]
fn the_reservations_in_the_id_window_outlast_power_cuts_that_a_flood_follows_at_once() {
    assert_flood_spares_the_busiest_bank_after(|cluster| {
        for _ in 0..3 {
            cluster.crash(ALL).start(ALL).assert_serves();
        }
    });
}

#[test]
fn the_reservations_in_the_id_window_outlast_power_cuts_with_an_empty_disk_and_lost_notes() {
    assert_flood_spares_the_busiest_bank_after(|cluster| {
        cluster.crash(ALL).wipe([A]).tamper([B, C, D, E], |drive| {
            for copy in 0..2 {
                let note = mendlog_store::FileName::Note(mendlog_store::NoteKind::Division, copy);
                drive.medium.lose_file(note);
            }
        });
        cluster.start(ALL).assert_converges().run_for(seconds(1));
    });
}

/// The window was tight under a lower capacity, when bank 2 was the busiest.
#[test]
fn reservations_that_were_noted_in_an_earlier_flood_are_not_used_again() {
    let mut cluster = with_window_capacity(10_000);
    (0..420).for_each(|_| assert!(pay(&mut cluster, 2, 1, 20).is_ok()));
    cluster.run_for(seconds(1));
    cluster.world.setup.tuning.max_window_entries = Some(100_000);
    cluster.reboot(ALL).assert_converges();
    (0..100).for_each(|_| assert!(pay(&mut cluster, 1, 1, 100).is_ok()));

    // Bank 1 would be refused with no reservation of its own.
    cluster.world.setup.tuning.max_window_entries = Some(19_700);
    cluster.reboot(ALL).assert_converges().run_for(seconds(1));
    let paid = pay(&mut cluster, 1, 1, 1);
    assert!(paid.is_ok(), "the busiest bank is refused: {paid:?}");
}

#[test]
fn a_new_primary_that_has_little_room_left_holds_back_floods_that_are_in_flight_at_once() {
    let mut setup = Setup::of(3);
    setup.geometry.segment_blocks = 2048;
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    let payments = |cluster: &mut Cluster, bank, count| {
        Call::Write(request(cluster, bank, 1, transfer(10, 2, 1), count))
    };
    // The first segments are smaller.
    for _ in 0..10 {
        let call = payments(&mut cluster, 2, 10_000);
        cluster.ask(A, call).unwrap();
    }
    cluster
        .run_for(seconds(2))
        .stall([A, B, C], Lane::Background);
    let mut flooders: Vec<u32> = (3..33).collect();
    while !flooders.is_empty() {
        flooders.retain(|&bank| {
            let call = payments(&mut cluster, bank, 1600);
            cluster.ask(A, call).is_ok()
        });
    }

    cluster.stop([A]).run_for(seconds(5));
    // To scale, these are full requests with long references.
    let floods = (3..33).map(|bank| {
        let call = payments(&mut cluster, bank, 6400);
        cluster.call(B, call)
    });
    for flood in floods.collect::<Vec<_>>() {
        cluster.response(flood).ok();
    }
    let call = payments(&mut cluster, 2, 1);
    assert!(cluster.ask(B, call).is_ok(), "applying has stalled");
}

#[test]
fn floods_that_are_all_in_flight_at_once_do_not_stop_another_banks_payments() {
    // To scale, each request is one of 10,000 transfers.
    for (banks, in_flight) in [(30, 1), (8, 4), (8, 12)] {
        let mut setup = Setup::of(1);
        setup.geometry.segment_blocks = 2048;
        let mut cluster = with_two_banks(Cluster::led_by(A, setup));
        let payments = |cluster: &mut Cluster, bank, count| {
            Call::Write(request(cluster, bank, 1, transfer(10, 2, 1), count))
        };
        // The first segments are smaller.
        for _ in 0..10 {
            let call = payments(&mut cluster, 2, 10_000);
            cluster.ask(A, call).unwrap();
        }
        cluster.run_for(seconds(2)).stall([A], Lane::Background);

        let mut is_held_back = false;
        for _ in 0..10 {
            let floods = (0..banks * in_flight).map(|nth| {
                let call = payments(&mut cluster, 3 + nth % banks, 1600);
                cluster.call(A, call)
            });
            for flood in floods.collect::<Vec<_>>() {
                is_held_back |= cluster.response(flood).is_err();
            }
            let call = payments(&mut cluster, 2, 1);
            assert!(cluster.ask(A, call).is_ok(), "applying has stalled");
        }
        assert!(is_held_back);
    }
}

/// One replica with segments of 8 MiB, in a ledger whose first, smaller segments are full.
fn with_full_sized_segments() -> Cluster {
    let mut setup = Setup::of(1);
    setup.geometry.segment_blocks = 2048;
    let mut cluster = with_two_banks(Cluster::led_by(A, setup));
    for _ in 0..10 {
        assert!(send(&mut cluster, 2, transfer(10, 2, 1), 10_000).is_ok());
    }
    cluster
}

fn send(cluster: &mut Cluster, bank: u32, transfer: Transfer, count: usize) -> Response {
    let request = request(cluster, bank, 1, transfer, count);
    cluster.ask(A, Call::Write(request))
}

#[test]
fn one_banks_expiries_do_not_stop_another_banks_payments_while_the_flushes_are_behind() {
    let mut cluster = with_full_sized_segments();
    for _ in 0..10 {
        assert!(send(&mut cluster, 1, hold(1, 2, 1, 20), 10_000).is_ok());
    }
    let due = cluster.world.now() + seconds(20);
    cluster.run_for(seconds(2)).stall([A], Lane::Background);
    while send(&mut cluster, 1, transfer(1, 2, 1), 1600).is_ok() {}

    cluster.run_for(due - cluster.world.now() + seconds(1));
    let held = send(&mut cluster, 2, hold(10, 2, 1, 1), 1);
    assert!(held.is_ok(), "applying has stalled");
    cluster.run_for(seconds(2));
    assert_eq!(
        amount_held(&mut cluster, 10),
        0,
        "the other bank's hold is late"
    );

    cluster.unstall([A], Lane::Background).run_for(seconds(2));
    assert_eq!(amount_held(&mut cluster, 1), 0);
}

/// How much of an account's money is held.
fn amount_held(cluster: &mut Cluster, id: u64) -> u64 {
    let query = Query::Accounts(vec![AccountId(id)]);
    match cluster.ask(A, Call::Read(Caller::Operator, query)) {
        Ok(Reply::Read(Answer {
            found: Found::Accounts(states),
            ..
        })) => states[0].held,
        other => panic!("{other:?}"),
    }
}

/// Lets `count` holds of each of `flooders` fall due while the flushes are behind, and 2,000 of
/// bank 2's a little later. A second after that, there must be room for a payment.
fn pay_beside_backlogs(flooders: std::ops::Range<u32>, count: usize) -> Cluster {
    let mut cluster = with_full_sized_segments();
    let due = cluster.world.now() + seconds(40);
    let hold_until = |cluster: &mut Cluster, bank, id, until: Duration, count| {
        let timeout = (due + until - cluster.world.now()).as_secs() as u32;
        assert!(send(cluster, bank, hold(id, 2, 1, timeout), count).is_ok());
    };
    for flooder in flooders {
        let (id, bank) = (u64::from(flooder), BankId(flooder));
        cluster.commit_all([Operation::Account(Account {
            bank,
            ..account(id)
        })]);
        for _ in 0..count / 10_000 {
            hold_until(&mut cluster, flooder, id, seconds(0), 10_000);
        }
    }
    hold_until(&mut cluster, 2, 10, seconds(3), 2000);
    cluster.run_for(seconds(2)).stall([A], Lane::Background);
    while send(&mut cluster, 1, transfer(1, 2, 1), 1600).is_ok() {}
    assert_eq!(amount_held(&mut cluster, 10), 2000);

    cluster.run_for(due + seconds(4) - cluster.world.now());
    send(&mut cluster, 2, transfer(10, 2, 1), 1).expect("no room is left for a payment");
    cluster
}

/// The same, and bank 2's holds must have expired.
fn check_expiries_beside_backlogs(flooders: std::ops::Range<u32>, count: usize) {
    let mut cluster = pay_beside_backlogs(flooders, count);
    assert_eq!(amount_held(&mut cluster, 10), 0, "the holds are late");
}

#[test]
fn one_banks_expiries_do_not_delay_anothers_many_while_the_flushes_are_behind() {
    check_expiries_beside_backlogs(20..21, 100_000);
}

#[test]
fn four_banks_expiries_do_not_delay_anothers_many_while_the_flushes_are_behind() {
    check_expiries_beside_backlogs(20..24, 30_000);
}

#[test]
fn ten_banks_expiries_stop_no_payment_while_the_flushes_are_behind() {
    check_expiries_beside_backlogs(20..30, 30_000);
}

#[test]
fn seventy_banks_expiries_stop_no_payment_while_the_flushes_are_behind() {
    pay_beside_backlogs(20..90, 10_000);
}

#[test]
fn a_bank_that_floods_the_disks_is_refused_while_the_others_still_have_room() {
    let mut cluster = with_two_banks(six());
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    // The disks are small from the start of the view.
    cluster.stop(ALL).leave_room(ALL, reserve + (24 << 20));
    cluster.start(ALL).assert_serves();

    let mut floods = || {
        cluster.run_for(millis(500));
        pay(&mut cluster, 1, 1, 1000).is_ok()
    };
    let admitted = (0..1000).take_while(|_| floods()).count();
    assert!((100..1000).contains(&admitted), "{admitted}");

    cluster.run_for(seconds(10));
    assert_eq!(pay(&mut cluster, 1, 1, 1), Err(Rejection::DisksFull));
    for _ in 0..20 {
        pay(&mut cluster, 2, 1, 100).expect("the other bank has room");
    }
    cluster.assert_guarantees_hold();
}
