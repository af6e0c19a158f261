//! Tests that a client does not make an outage worse with connections or resends, and that it
//! returns to its home replica afterwards.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use connectrpc::ErrorCode::Unavailable;
use futures::future::join_all;
use mendlog_client::{AccountId, Error, Options, ReceiptQuery};
use tokio::time::{sleep, timeout};

use crate::fake::{Fake, Step};
use crate::{SOON, long_timeouts, of};

fn impatient() -> Options {
    Options {
        attempt_timeout: Duration::from_millis(10),
        ..Options::default()
    }
}

#[tokio::test]
async fn going_round_and_round_the_replicas_takes_one_connection_to_each() {
    let script = [Step::Swallow, Step::Fail(Unavailable), Step::Swallow];
    let fake = Fake::start(&[&script, &script]).await;
    let client = fake.client(impatient());

    client.pay(of(5)).await.unwrap();

    assert!(client.stats().moves >= 6);
    assert_eq!(fake.shared.dials.load(Relaxed), 2);
}

#[tokio::test]
async fn a_change_of_primary_is_waited_out_at_a_replica_that_is_up() {
    let attempt_timeout = 3 * SOON;
    let fake = Fake::start(&[&[Step::AnswerAfter(attempt_timeout + SOON)], &[]]).await;
    let client = fake.client(Options {
        attempt_timeout,
        ..Options::default()
    });

    client.pay(of(5)).await.unwrap();

    assert_eq!(fake.received(), [(0, 1)]);
}

#[tokio::test]
async fn a_call_that_waits_for_signatures_does_not_go_round_the_replicas() {
    let fake = Fake::start(&[&[], &[]]).await;
    let client = fake.client(impatient());
    client.account(AccountId(1)).await.unwrap();
    let moves_before = client.stats().moves;
    fake.set_frozen(0, true);
    fake.set_frozen(1, true);

    let within_the_wait = client.with_deadline(Duration::from_secs(1));
    let answer = within_the_wait
        .signed_receipt(&ReceiptQuery::position(1))
        .await;

    assert!(matches!(answer, Err(Error::Unavailable(_))));
    assert!(client.stats().moves <= moves_before + 1);
}

#[tokio::test]
async fn a_second_dead_replica_does_not_take_a_second_timeout() {
    let fake = Fake::start(&[&[Step::Fail(Unavailable)], &[], &[]]).await;
    fake.set_frozen(1, true);
    let attempt_timeout = 12 * SOON;
    let client = fake.client(Options {
        attempt_timeout,
        deadline: 9 * SOON,
        ..Options::default()
    });

    client.pay(of(5)).await.unwrap();

    assert_eq!(fake.received(), [(0, 1), (2, 1)]);
}

#[tokio::test]
async fn callers_that_give_up_on_a_frozen_replica_do_not_each_dial_it() {
    let fake = Fake::start(&[&[]]).await;
    fake.set_frozen(0, true);
    let client = fake.client(Options {
        deadline: SOON,
        ..impatient()
    });

    let answers = join_all((0..50).map(|_| client.account(AccountId(1)))).await;

    assert!(answers.iter().all(Result::is_err));
    assert_eq!(fake.shared.dials.load(Relaxed), 1);
}

#[tokio::test]
async fn the_next_replica_is_dialled_before_a_silent_one_is_left() {
    let fake = Fake::start(&[&[Step::RunThenFreeze], &[]]).await;
    let client = fake.client(Options {
        attempt_timeout: Duration::from_secs(4),
        ..Options::default()
    });
    let moves_at_second_dial = async {
        while fake.shared.dials.load(Relaxed) < 2 {
            sleep(Duration::from_millis(10)).await;
        }
        client.stats().moves
    };

    let (answer, moves) = tokio::join!(client.pay(of(5)), moves_at_second_dial);

    answer.unwrap();
    assert_eq!(moves, 0);
    assert_eq!(fake.shared.dials.load(Relaxed), 2);
}

#[tokio::test]
async fn only_a_few_requests_are_sent_again_until_some_are_answered() {
    let fake = Fake::start(&[&[Step::Swallow], &[Step::Swallow], &[], &[], &[], &[]]).await;
    let client = fake.client(Options {
        merge: false,
        max_in_flight: 1000,
        ..Options::default()
    });

    let answers = join_all((0..300).map(|_| client.pay(of(5)))).await;

    assert!(answers.iter().all(Result::is_ok));
    assert_eq!(fake.amounts().len(), 300);
    let sent_again = fake
        .received()
        .iter()
        .filter(|(replica, _)| *replica == 1)
        .count();
    assert!(sent_again <= 32, "{sent_again}");
}

#[tokio::test]
async fn many_unknown_outcomes_are_resolved_a_few_at_a_time() {
    let fake = Fake::start(&[&[Step::Swallow]]).await;
    let client = fake.client(Options {
        merge: false,
        max_in_flight: 1000,
        ..long_timeouts()
    });
    client.account(AccountId(1)).await.unwrap();
    let brief = client.with_deadline(SOON);
    let unknown = |answer| match answer {
        Err(Error::Unknown(write)) => write,
        answer => panic!("{answer:?}"),
    };
    let writes: Vec<_> = join_all((0..100).map(|_| brief.pay(of(5))))
        .await
        .into_iter()
        .map(unknown)
        .collect();
    let resolve_all = || join_all(writes.iter().map(|write| client.resolve(write)));

    fake.set_frozen(0, true);
    fake.shared.received.lock().clear();
    timeout(SOON, resolve_all()).await.unwrap_err();
    assert!(fake.received().len() <= 32, "{}", fake.received().len());

    fake.set_frozen(0, false);
    assert!(resolve_all().await.iter().all(Result::is_ok));
    assert_eq!(fake.amounts().len(), 100);
}

#[tokio::test]
async fn unknown_outcomes_share_the_stream_and_do_not_each_make_a_call() {
    let fake = Fake::start(&[&[Step::Answer, Step::AnswerAfter(3 * SOON)]]).await;
    let client = fake.client(long_timeouts());
    client.pay(of(1)).await.unwrap();
    let brief = client.with_deadline(SOON);
    let answers = join_all((0..100).map(|_| brief.pay(of(5)))).await;

    // Resolve the writes twice. The first time, the original request is still in flight. The second
    // time it has been answered, so the client must resend it.
    for _ in 0..2 {
        let resolved = join_all(answers.iter().map(async |answer| match answer {
            Err(Error::Unknown(write)) => client.resolve(write).await.unwrap().first_position,
            answer => panic!("{answer:?}"),
        }));
        assert_eq!(resolved.await, Vec::from_iter(2..102));
    }
    assert!(fake.received().len() <= 4, "{:?}", fake.received());
}

#[tokio::test]
async fn a_client_goes_back_to_its_first_replica_once_that_is_healthy_and_not_before() {
    let fake = Fake::start(&[&[Step::RunThenFreeze], &[]]).await;
    let client = fake.client(Options {
        return_after: Duration::from_millis(30),
        ..Options::default()
    });
    client.account(AccountId(1)).await.unwrap();
    let pay_where = async || {
        client.pay(of(5)).await.unwrap();
        fake.received().last().unwrap().0
    };

    assert_eq!(pay_where().await, 1);
    sleep(3 * SOON).await;
    assert_eq!(pay_where().await, 1);
    assert_eq!(
        fake.received()
            .iter()
            .filter(|(replica, _)| *replica == 0)
            .count(),
        1
    );

    fake.set_frozen(0, false);
    let back = async {
        while pay_where().await != 0 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(30), back).await.unwrap();
}

#[tokio::test]
async fn a_read_of_the_log_that_a_healthy_replica_keeps_refusing_slowly_ends_at_its_deadline() {
    let fake = Fake::start(&[&[]]).await;
    *fake.shared.refuses_feeds_after.lock() = Some(Duration::from_millis(900));
    let client = fake.client(Options {
        deadline: Duration::from_secs(2),
        ..long_timeouts()
    });

    let read = timeout(Duration::from_secs(20), client.read_log(0).next()).await;
    let read = read.expect("it outlasted its deadline");
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
}
