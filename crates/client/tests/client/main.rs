//! Tests of the client against [`fake`] replicas that fail on a script. The `mendlog` crate tests
//! it against real ones.

mod fake;
mod outage;
mod overload;
mod repeats;
mod upgrades;

use std::time::Duration;

use connectrpc::ErrorCode::{PermissionDenied, ResourceExhausted, Unavailable};
use futures::future::join_all;
use mendlog_client::{
    Account, AccountId, Client, Error, MAX_ITEMS, Options, Original, Outcome, Receipt, Transfer,
    TransferKind,
};

use crate::fake::{Fake, INVALID, Step, TOO_MUCH};

const SOON: Duration = Duration::from_millis(600);

fn of(amount: u64) -> Transfer {
    Transfer::new(AccountId(1), AccountId(2), amount)
}

/// Options with a very long attempt timeout, so that a busy machine cannot add retries to a test
/// that counts them.
fn long_timeouts() -> Options {
    Options {
        attempt_timeout: Duration::from_secs(60),
        ..Options::default()
    }
}

#[tokio::test]
async fn concurrent_payments_share_a_request_and_each_gets_its_own_answer() {
    let fake = Fake::start(&[&[]]).await;
    let client = fake.client(long_timeouts());

    let chain = client.submit(vec![of(2).linked(), of(3)]);
    let (first, refused, chain) =
        tokio::join!(biased; client.pay(of(1)), client.pay(of(TOO_MUCH)), chain);

    assert_eq!(fake.received(), [(0, 1)]);
    assert_eq!(first.unwrap(), 1);
    let refusal = Receipt {
        position: 2,
        outcome: Outcome::InsufficientFunds,
        earlier: false,
        moved: None,
        why_not_open: None,
        hold_may_be_open: false,
    };
    assert!(matches!(refused, Err(Error::Refused(receipt)) if receipt == refusal));
    assert_eq!(
        chain
            .unwrap()
            .iter()
            .map(|receipt| receipt.position)
            .collect::<Vec<_>>(),
        [3, 4]
    );
}

/// An `AllowDates` entry lets an ID be logged up to a day before its date, and then be forgotten.
#[tokio::test]
async fn an_old_id_is_absent_only_if_the_day_before_its_date_has_been_searched() {
    const DAY: u64 = 24 * 3600 * 1_000_000_000;
    let id = of(1).id;
    let date = (id.as_u128() >> 80) as u64 * 1_000_000;
    let fake = Fake::start(&[&[]]).await;
    *fake.shared.window_start.lock() = date;
    *fake.shared.forgotten.lock() = Some(mendlog_client::api::ForgottenIds {
        kept_since: Some(0),
        ..Default::default()
    });

    let client = fake.client(long_timeouts());
    client.find_transfers(None, &[id]).await.unwrap();

    let look_ups = fake.shared.look_ups.lock();
    let earliest = look_ups.iter().filter_map(|it| it.since).min();
    assert_eq!(earliest, Some(date - DAY));
}

#[tokio::test]
async fn an_old_id_is_absent_only_if_all_history_below_level_4_has_been_searched() {
    let id = of(1).id;
    let fake = Fake::start(&[&[]]).await;
    let date = (id.as_u128() >> 80) as u64 * 1_000_000;
    *fake.shared.window_start.lock() = date;
    *fake.shared.forgotten.lock() = Some(mendlog_client::api::ForgottenIds {
        until: date,
        epochs: 1,
        kept_since: Some(date),
        ..Default::default()
    });

    let client = fake.client(long_timeouts());
    client.find_transfers(None, &[id]).await.unwrap();

    let look_ups = fake.shared.look_ups.lock();
    assert_eq!(look_ups.iter().filter_map(|it| it.since).min(), Some(0));
}

#[tokio::test]
async fn merging_never_cuts_a_chain_or_overfills_a_request() {
    let fake = Fake::start(&[&[]]).await;
    let client = fake.client(long_timeouts());
    let chain = || vec![of(1).linked(), of(2).linked(), of(3)];

    let answers = join_all((0..4_000).map(|_| client.submit(chain()))).await;

    let amounts = fake.amounts();
    for answer in answers {
        assert_eq!(
            amounts[answer.unwrap().first_position as usize - 1..][..3],
            [1, 2, 3]
        );
    }
    for (_, request) in fake.shared.received.lock().iter() {
        assert!(request.transfers.len() <= MAX_ITEMS && !request.transfers.last().unwrap().linked);
    }
}

#[tokio::test]
async fn an_answer_lost_to_an_error_is_fetched_from_the_next_replica_under_the_same_number() {
    let fake = Fake::start(&[&[Step::RunThenFail(Unavailable)], &[]]).await;

    assert_eq!(fake.client(long_timeouts()).pay(of(5)).await.unwrap(), 1);
    assert_eq!(fake.received(), [(0, 1), (1, 1)]);
    assert_eq!(fake.amounts(), [5]);
}

#[tokio::test]
async fn all_that_is_in_flight_to_a_silent_replica_goes_to_the_next_and_runs_once() {
    let fake = Fake::start(&[&[Step::Answer, Step::RunThenFreeze], &[]]).await;
    let client = fake.client(Options {
        merge: false,
        ..Options::default()
    });

    let positions = join_all((1..=40).map(|amount| client.pay(of(amount)))).await;

    let amounts = fake.amounts();
    assert_eq!(amounts.len(), 40);
    for (amount, position) in (1..).zip(positions) {
        assert_eq!(amounts[position.unwrap() as usize - 1], amount);
    }
}

#[tokio::test]
async fn a_slow_read_is_still_answered_after_the_client_has_moved_on() {
    let never = [Step::AnswerAfter(Duration::MAX); 20];
    let fake = Fake::start(&[
        &[&[Step::AnswerAfter(3 * SOON)], &never[..]].concat(),
        &never,
    ])
    .await;
    let client = fake.client(Options::default());

    client.statement(AccountId(1), None, 1).await.unwrap();
    assert!(client.stats().moves > 0);
}

#[tokio::test]
async fn overload_is_waited_out_where_the_client_is() {
    let fake = Fake::start(&[&[Step::Fail(ResourceExhausted); 3], &[]]).await;
    let client = fake.client(long_timeouts());

    assert_eq!(client.pay(of(5)).await.unwrap(), 1);
    assert_eq!(fake.received(), [(0, 1); 4]);
    assert_eq!((client.stats().overloads, client.stats().moves), (3, 0));
}

#[tokio::test]
async fn a_write_without_an_answer_is_unknown_until_it_is_resolved() {
    let fake = Fake::start(&[&[Step::RunThenFreeze], &[]]).await;
    let client = fake.client(long_timeouts());
    client.account(AccountId(1)).await.unwrap();

    let impatient = client.with_deadline(SOON);
    let (_, second) = tokio::join!(biased; impatient.pay(of(5)), impatient.pay(of(TOO_MUCH)));
    let Err(Error::Unknown(write)) = second else {
        panic!("{second:?}")
    };
    // A failed attempt to resolve the write must still report an unknown outcome.
    assert!(matches!(
        impatient.resolve(&write).await,
        Err(Error::Unknown(_))
    ));

    let receipts = client.resolve(&write).await.unwrap();
    assert_eq!(
        (receipts.first_position, receipts.outcomes),
        (2, vec![Outcome::InsufficientFunds])
    );
    assert_eq!(fake.amounts(), [5, TOO_MUCH]);
}

#[tokio::test]
async fn a_write_whose_deadline_comes_between_two_streams_is_unknown() {
    // The stream fails after the write has run. The replica then freezes, so no new stream can be
    // opened.
    let fake = Fake::start(&[&[Step::RunThenFailAndFreeze]]).await;
    let client = fake.client(long_timeouts());
    client.account(AccountId(1)).await.unwrap();

    let answer = client.with_deadline(SOON).pay(of(5)).await;

    assert_eq!(fake.received(), [(0, 1)]);
    assert_eq!(fake.amounts(), [5]);
    assert!(matches!(answer, Err(Error::Unknown(_))), "{answer:?}");
}

#[tokio::test]
async fn another_client_resolves_each_callers_own_share_of_a_merged_request() {
    let fake = Fake::start(&[&[Step::Answer, Step::RunThenFreeze]]).await;
    let client = fake.client(long_timeouts());
    client.pay(of(1)).await.unwrap();
    let impatient = client.with_deadline(SOON);
    let (first, second) = tokio::join!(biased; impatient.pay(of(5)), impatient.pay(of(TOO_MUCH)));
    assert_eq!(
        fake.amounts(),
        [1, 5, TOO_MUCH],
        "the two payments share one request"
    );

    fake.set_frozen(0, false);
    let other = fake.client(long_timeouts());
    for (answer, position, outcome) in [
        (first, 2, Outcome::Accepted),
        (second, 3, Outcome::InsufficientFunds),
    ] {
        let Err(Error::Unknown(write)) = answer else {
            panic!("{answer:?}")
        };
        let receipts = other.resolve(&write).await.unwrap();
        assert_eq!(
            (receipts.first_position, receipts.outcomes),
            (position, vec![outcome])
        );
    }
    assert_eq!(fake.amounts(), [1, 5, TOO_MUCH]);
}

#[tokio::test]
async fn a_write_that_no_replica_received_is_known_not_to_have_run() {
    // Like a frozen process, this listener accepts connections and never answers.
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [
        mute.local_addr().unwrap().to_string(),
        "127.0.0.1:1".to_owned(),
    ];
    let client = Client::new(
        addresses,
        Options {
            deadline: SOON,
            ..Options::default()
        },
    )
    .unwrap();

    let mut feed = client.read_log(0).follow();
    let account = Account::new(AccountId(1), 1, "GBP");
    let (paid, opened, read, fed) = tokio::join!(
        client.pay(of(5)),
        client.create_accounts(vec![account]),
        client.account(AccountId(1)),
        feed.next()
    );
    for error in [paid.err(), opened.err(), read.err(), fed.err()] {
        assert!(matches!(error, Some(Error::Unavailable(_))), "{error:?}");
    }
}

#[tokio::test]
async fn a_denial_after_a_lost_answer_does_not_claim_that_nothing_ran() {
    let fake = Fake::start(&[
        &[Step::RunThenFail(Unavailable)],
        &[Step::Fail(PermissionDenied); 2],
    ])
    .await;

    let answer = fake.client(long_timeouts()).pay(of(5)).await;

    assert!(matches!(answer, Err(Error::Unknown(_))), "{answer:?}");
    assert_eq!(fake.amounts(), [5]);
}

#[tokio::test]
async fn a_request_that_ends_the_stream_fails_alone() {
    let fake = Fake::start(&[&[]]).await;
    let client = fake.client(Options {
        merge: false,
        ..long_timeouts()
    });

    let answers = join_all([1, INVALID, 3].map(|amount| client.pay(of(amount)))).await;

    assert!(
        matches!(answers[..], [Ok(1), Err(Error::Invalid(_)), Ok(2)]),
        "{answers:?}"
    );
    assert_eq!(client.pay(of(4)).await.unwrap(), 3);
}

#[tokio::test]
async fn an_invalid_payment_does_not_fail_those_that_share_its_request() {
    let fake = Fake::start(&[&[]]).await;
    let client = fake.client(long_timeouts());

    let answers = join_all([1, INVALID, 3].map(|amount| client.pay(of(amount)))).await;

    assert!(
        matches!(answers[..], [Ok(_), Err(Error::Invalid(_)), Ok(_)]),
        "{answers:?}"
    );
    assert_eq!(fake.shared.received.lock()[0].1.transfers.len(), 3);
    let mut amounts = fake.amounts();
    amounts.sort_unstable();
    assert_eq!(amounts, [1, 3]);
}

#[tokio::test]
async fn a_short_deadline_does_not_end_the_wait_of_those_that_share_its_request() {
    let late = Step::AnswerAfter(Duration::from_secs(3));
    let fake = Fake::start(&[&[Step::Fail(connectrpc::ErrorCode::InvalidArgument), late]]).await;
    let patient = fake.client(long_timeouts());
    let hasty = patient.with_deadline(Duration::from_secs(1));

    let (_, answer) = tokio::join!(biased; hasty.pay(of(1)), patient.pay(of(2)));

    answer.unwrap();
}

#[tokio::test]
async fn a_malformed_payment_is_never_sent() {
    let fake = Fake::start(&[&[]]).await;
    let client = fake.client(long_timeouts());

    let hold_for_no_time = Transfer::hold(AccountId(1), AccountId(2), 5, Duration::ZERO);
    let long_reference = of(5).with_reference("é".repeat(36));
    let original = Original {
        id: of(5).id,
        position: 3,
        time: 1,
        amount: 0,
        seal: 1,
    };
    let return_of_nothing = Transfer {
        kind: TransferKind::Return { original },
        ..of(5)
    };
    for transfers in [
        vec![],
        vec![return_of_nothing],
        vec![of(0)],
        vec![of(5).linked()],
        vec![hold_for_no_time],
        vec![long_reference],
    ] {
        assert!(matches!(
            client.submit(transfers).await,
            Err(Error::Invalid(_))
        ));
    }
    assert_eq!(fake.received(), []);
}

#[tokio::test]
async fn a_feed_goes_on_after_an_error_and_a_silence_without_a_gap_or_a_repeat() {
    let fails = [Step::Answer, Step::Answer, Step::Fail(Unavailable)];
    let fake = Fake::start(&[&fails, &[Step::Answer, Step::RunThenFreeze], &[]]).await;
    fake.shared.log.send_replace(vec![Default::default(); 9]);

    let mut feed = fake
        .client(Options::default())
        .read_log(1)
        .follow()
        .limit(6);
    let mut positions = Vec::new();
    while let Some(entries) = feed.next().await.unwrap() {
        positions.extend(entries.iter().map(|entry| entry.position));
    }
    assert_eq!(positions, [2, 3, 4, 5, 6, 7]);
}

#[tokio::test]
async fn a_quiet_log_is_followed_past_the_deadline() {
    let fake = Fake::start(&[&[]]).await;
    let client = fake.client(long_timeouts());
    let mut feed = client.with_deadline(2 * SOON).read_log(0).follow();

    let pay_later = async {
        tokio::time::sleep(4 * SOON).await;
        client.pay(of(5)).await.unwrap();
    };
    let (entries, ()) = tokio::join!(feed.next(), pay_later);
    assert_eq!(entries.unwrap().unwrap()[0].transfer().unwrap().amount, 5);
}

#[test]
fn a_payment_is_unknown_if_its_clients_runtime_shuts_down() {
    let [callers, clients] = [(); 2].map(|()| tokio::runtime::Runtime::new().unwrap());
    let fake = callers.block_on(Fake::start(&[&[Step::Swallow]]));
    let client = clients.block_on(async { fake.client(long_timeouts()) });
    let shut_down = async {
        while fake.received().is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        clients.shutdown_background();
    };

    let (paid, ()) = callers.block_on(async { tokio::join!(client.pay(of(1)), shut_down) });
    assert!(matches!(paid, Err(Error::Unknown(_))), "{paid:?}");
}
