//! The client reports what a replica says of a repeat. If none says anything, it does not guess.

use std::time::Duration;

use mendlog_client::api::{Repeat, RepeatKind, WriteResponse};
use mendlog_client::{Error, Outcome, Uuid};

use crate::fake::{FIRST_POSITION, Fake, SENT_BEFORE};
use crate::{SOON, long_timeouts, of};

#[tokio::test]
async fn a_repeat_costs_one_call() {
    let fake = Fake::start(&[&[]]).await;
    fake.set_repeat(0, RepeatKind::Same);
    let client = fake.client(long_timeouts());

    let (new, repeated) = tokio::join!(biased; client.pay(of(1)), client.pay(of(SENT_BEFORE)));

    assert_eq!((new.unwrap(), repeated.unwrap()), (1, FIRST_POSITION));
    assert_eq!(fake.received().len(), 1);
    assert!(fake.shared.look_ups.lock().is_empty());
}

#[tokio::test]
async fn a_repeat_is_unknown_until_some_replica_can_explain_it() {
    // Replica 0 is of release 0.5.
    let fake = Fake::start(&[&[], &[], &[]]).await;
    fake.set_repeat(1, RepeatKind::Unknown);
    fake.set_repeat(2, RepeatKind::Unspecified);
    let client = fake.client(long_timeouts());
    let hasty = client.with_deadline(SOON);

    let (new, repeated) = tokio::join!(biased; hasty.pay(of(1)), hasty.pay(of(SENT_BEFORE)));
    new.unwrap();
    let Err(Error::Unknown(write)) = repeated else {
        panic!("{repeated:?}")
    };

    fake.set_repeat(2, RepeatKind::Same);
    let resolved = client.resolve(&write).await.unwrap();
    let receipt = resolved.iter().next().unwrap();
    assert_eq!((receipt.position, receipt.earlier), (FIRST_POSITION, true));
    assert_eq!(fake.amounts(), [1, SENT_BEFORE]);
}

#[tokio::test]
async fn nothing_is_resubmitted_unless_some_replica_can_check_it() {
    let fake = Fake::start(&[&[], &[]]).await;
    let client = fake.client(long_timeouts());
    let unchecked = client.with_deadline(SOON).resubmit(&[of(1)]).await;
    assert!(
        matches!(unchecked, Err(Error::Unavailable(_))),
        "{unchecked:?}"
    );

    fake.set_repeat(1, RepeatKind::Same);
    assert!(client.resubmit(&[of(1)]).await.unwrap()[0].earlier);
    assert!(fake.amounts().is_empty());
}

#[tokio::test]
async fn a_search_that_would_outlast_the_deadline_is_not_begun() {
    let fake = Fake::start(&[&[]]).await;
    fake.set_repeat(0, RepeatKind::Same);
    *fake.shared.unsearched.lock() = 6500;
    let client = fake.client(long_timeouts());
    let transfers = [of(1)];

    let hasty = client.with_deadline(Duration::from_secs(10));
    let refused = hasty.resubmit_by_id(&transfers).await;
    let Err(Error::SearchTooLong { needs }) = refused else {
        panic!("{refused:?}")
    };

    let patient = client.with_deadline(needs);
    assert!(patient.resubmit_by_id(&transfers).await.unwrap()[0].earlier);
    assert!(fake.amounts().is_empty());
}

#[tokio::test]
async fn a_repeat_that_is_in_doubt_is_not_final_and_is_not_sent_again() {
    let fake = Fake::start(&[&[]]).await;
    fake.set_repeat_at(0, RepeatKind::Unknown, FIRST_POSITION);
    let client = fake.client(long_timeouts());

    let checked = client.resubmit(&[of(1).linked(), of(2)]).await.unwrap();
    let outcomes = Vec::from_iter(checked.iter().map(|it| it.outcome));
    assert_eq!(outcomes, [Outcome::InDoubt, Outcome::NotSent]);
    assert!(fake.amounts().is_empty());
    for receipt in checked {
        assert!(matches!(receipt.accepted(), Err(Error::Precondition(_))));
    }

    let written = client.pay(of(SENT_BEFORE)).await;
    assert!(
        matches!(written, Err(Error::Precondition(_))),
        "{written:?}"
    );
    assert_eq!(fake.received().len(), 1);
}

#[tokio::test]
async fn an_answer_to_another_request_is_no_answer() {
    let faults: [fn(&mut WriteResponse); 5] = [
        |it| it.client_id = Uuid::max().to_string(),
        |it| it.request_number += 1,
        |it| it.outcomes.clear(),
        |it| it.moved = vec![1, 1],
        |it| {
            it.repeats.push(Repeat {
                index: 1,
                ..Default::default()
            })
        },
    ];
    for fault in faults {
        let fake = Fake::start(&[&[]]).await;
        *fake.shared.spoils_answers.lock() = Some(fault);
        let client = fake.client(long_timeouts());
        let paid = client.with_deadline(SOON).pay(of(1)).await;
        let Err(Error::Unknown(write)) = paid else {
            panic!("{paid:?}")
        };
        *fake.shared.spoils_answers.lock() = None;
        let resolved = client.resolve(&write).await.unwrap();
        assert_eq!(resolved.all_accepted().unwrap(), 1);
    }
}
