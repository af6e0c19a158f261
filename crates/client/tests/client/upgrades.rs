//! Requests that a ledger refuses as a whole, as when its level has not been raised.

use connectrpc::ErrorCode::{FailedPrecondition, Unavailable};
use mendlog_client::{Error, Transfer};

use crate::fake::{Fake, Step};
use crate::{SOON, long_timeouts, of};

fn with_attachment() -> Transfer {
    of(7).with_attachment(b"<Document/>".to_vec())
}

#[tokio::test]
async fn a_payment_that_the_ledger_is_not_ready_for_does_not_fail_those_merged_with_it() {
    let refuse = Step::Fail(FailedPrecondition);
    // The merged request is refused on the stream and as a call, and then one of its halves is.
    let fake = Fake::start(&[&[refuse, refuse, refuse]]).await;
    let client = fake.client(long_timeouts());

    let (first, second) = tokio::join!(biased; client.pay(of(1)), client.pay(of(2)));

    let refusals = Vec::from_iter([first, second].into_iter().filter_map(Result::err));
    assert!(
        matches!(refusals[..], [Error::Precondition(_)]),
        "{refusals:?}"
    );
    assert_eq!(fake.amounts().len(), 1);
}

#[tokio::test]
async fn a_refusal_for_the_level_is_final_unless_an_earlier_attempt_is_unanswered() {
    let refuse = Step::Fail(FailedPrecondition);
    let fake = Fake::start(&[&[refuse, refuse]]).await;
    let refused = fake.client(long_timeouts()).pay(with_attachment()).await;
    assert!(
        matches!(refused, Err(Error::Precondition(_))),
        "{refused:?}"
    );

    let fake = Fake::start(&[&[Step::Fail(Unavailable), refuse, refuse]]).await;
    let doubtful = fake.client(long_timeouts()).pay(with_attachment()).await;
    assert!(matches!(doubtful, Err(Error::Unknown(_))), "{doubtful:?}");
}

/// Bug S433.
#[tokio::test]
async fn an_older_replicas_refusal_says_nothing_of_an_earlier_attempt() {
    let older = [Step::FailAsOlder; 4];
    let fake = Fake::start(&[&[Step::RunThenFail(Unavailable)], &older]).await;
    let client = fake.client(long_timeouts());
    let paid = match client.pay(of(7)).await {
        Err(Error::Unknown(write)) => client.resolve(&write).await.unwrap().all_accepted(),
        other => other,
    };
    assert!(paid.is_ok(), "{paid:?}");
    assert_eq!(fake.amounts(), [7]);

    let fake = Fake::start(&[&older]).await;
    let refused = fake.client(long_timeouts()).pay(of(7)).await;
    assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
}

#[tokio::test]
async fn a_replica_that_would_ignore_a_field_is_not_sent_it() {
    let fake = Fake::start(&[&[]]).await;
    fake.set_version(0, "0.4.0 (abc)");
    let client = fake.client(long_timeouts());

    let (attached, plain) = tokio::join!(biased; client.pay(with_attachment()), client.pay(of(2)));
    let listed = client.incoming_holds(None, None, 10).await;

    assert!(
        matches!(attached, Err(Error::Precondition(_))),
        "{attached:?}"
    );
    assert!(matches!(listed, Err(Error::Precondition(_))), "{listed:?}");
    plain.unwrap();
    assert_eq!(fake.amounts(), [2]);
}

#[tokio::test]
async fn a_payment_that_another_caller_can_resend_is_not_said_never_to_have_run() {
    let refuse = Step::FailAfter(2 * SOON, FailedPrecondition);
    let fake = Fake::start(&[&[refuse, Step::Fail(FailedPrecondition)]]).await;
    let client = fake.client(long_timeouts());
    let hasty = client.with_deadline(SOON);

    let (first, second) = tokio::join!(biased; hasty.pay(of(1)), client.pay(of(2)));

    assert!(matches!(second, Err(Error::Unknown(_))), "{second:?}");
    let Err(Error::Unknown(write)) = first else {
        panic!("{first:?}")
    };
    // Only the caller's own payment is sent past a restore's fence.
    let named = client.in_incarnation(7);
    named.resolve(&write).await.unwrap().all_accepted().unwrap();
    assert_eq!(fake.amounts(), [1]);
    let received = fake.shared.received.lock();
    assert_eq!(received.last().unwrap().1.incarnation, Some(7));
}
