//! Replicas of an older release, and ledgers whose level has not been raised.

use connectrpc::ErrorCode::{FailedPrecondition, Unavailable};
use mendlog_client::{Error, Transfer};

use crate::fake::{Fake, Step};
use crate::{long_timeouts, of};

fn with_attachment() -> Transfer {
    of(7).with_attachment(b"<Document/>".to_vec())
}

#[tokio::test]
async fn an_older_release_is_sent_no_field_that_it_would_drop() {
    let fake = Fake::start(&[&[]]).await;
    fake.set_levels(0, 3, 3);
    let client = fake.client(long_timeouts());

    let (before, newer, after) =
        tokio::join!(biased; client.pay(of(1)), client.pay(with_attachment()), client.pay(of(2)));
    assert!(matches!(newer, Err(Error::Precondition(_))), "{newer:?}");
    before.and(after).unwrap();
    assert_eq!(fake.shared.log.borrow().len(), 2);

    let incoming = client.incoming_holds(Some(1), None, 10).await;
    assert!(
        matches!(incoming, Err(Error::Precondition(_))),
        "{incoming:?}"
    );
}

#[tokio::test]
async fn payments_that_need_a_level_share_a_request_with_others_only_once_the_ledger_has_it() {
    for (level, requests) in [(3, 2), (4, 1)] {
        let fake = Fake::start(&[&[]]).await;
        fake.set_levels(0, 4, level);
        let client = fake.client(long_timeouts());
        tokio::try_join!(biased; client.pay(of(1)), client.pay(with_attachment())).unwrap();
        assert_eq!(fake.received().len(), requests);
    }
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
