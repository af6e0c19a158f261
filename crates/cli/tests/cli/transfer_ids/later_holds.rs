//! What a post, void or return is told when several holds or payments have one ID.

use std::fs;
use std::time::{Duration, SystemTime};

use mendlog_client::{Error, Outcome, Transfer, Uuid};

use super::once::{at_level, balance};
use super::{banks, hold, outcome};
use crate::cluster::Cluster;
use crate::id_window::forget;
use crate::roles::run_as;

fn held_now(debit: u64, credit: u64, id: Uuid) -> Transfer {
    hold(debit, credit, 5).named_by_date(id, SystemTime::now())
}

#[tokio::test]
async fn an_earlier_holds_closing_is_not_reported_as_that_of_a_later_one() {
    let cluster = at_level(7).await;
    let [payer, payee, _] = banks(&cluster);
    let [voided, posted, void_id] = [(); 3].map(|()| Uuid::new_v4());
    let void = held_now(1, 2, voided).void().with_id(void_id);
    let post = held_now(1, 2, posted).post(5).with_id(posted);
    let hold_both = async || {
        for id in [voided, posted] {
            payer.pay(held_now(1, 2, id)).await.unwrap();
        }
    };
    hold_both().await;
    let voided_at = payer.pay(void.clone()).await.unwrap();
    payee.pay(post.clone()).await.unwrap();
    forget(&cluster).await;
    assert_eq!(payer.pay(void.clone()).await.unwrap(), voided_at);

    hold_both().await;
    let command = format!("void {voided} --sender own --id {void_id}");
    run_as(&cluster, "bank-1", &command).assert_fails(5, "a new --id");
    assert_eq!(outcome(&payer, void.clone()).await, Outcome::IdUnverifiable);
    assert_eq!(outcome(&payee, post).await, Outcome::IdUnverifiable);

    // Nor is the payer freed once the later hold has been posted.
    run_as(&cluster, "bank-2", &format!("post {voided} --sender 1")).assert_ok();
    run_as(&cluster, "bank-1", &command).assert_fails(5, "a new --id");
    assert_eq!(outcome(&payer, void).await, Outcome::IdUnverifiable);
    assert_eq!(balance(&cluster, 2).await, 10);
}

/// Bug S701.
#[tokio::test]
async fn the_first_closings_date_does_not_release_a_later_hold() {
    let cluster = at_level(7).await;
    let [payer, payee, _] = banks(&cluster);
    let id = Uuid::new_v4();
    let void = held_now(1, 2, id).void();
    let void = void.named_by_date(Uuid::new_v4(), SystemTime::now());
    payer.pay(held_now(1, 2, id)).await.unwrap();
    let voided_at = payer.pay(void.clone()).await.unwrap();
    forget(&cluster).await;
    assert_eq!(payer.pay(void.clone()).await.unwrap(), voided_at);

    payer.pay(held_now(1, 2, id)).await.unwrap();
    assert_eq!(outcome(&payer, void.clone()).await, Outcome::IdUnverifiable);
    payee.pay(held_now(1, 2, id).post(5)).await.unwrap();
    assert_eq!(outcome(&payer, void).await, Outcome::IdUnverifiable);
}

/// Bug S706.
#[tokio::test]
async fn a_void_is_not_told_that_an_old_posted_hold_was_released() {
    let cluster = at_level(7).await;
    let [payer, payee, _] = banks(&cluster);
    let id = Uuid::new_v4();
    let void = held_now(1, 2, id).void().with_id(Uuid::new_v4());
    payer.pay(held_now(1, 2, id)).await.unwrap();
    payer.pay(void.clone()).await.unwrap();
    forget(&cluster).await;
    payer.pay(held_now(1, 2, id)).await.unwrap();
    payee.pay(held_now(1, 2, id).post(5)).await.unwrap();
    forget(&cluster).await;
    assert_eq!(outcome(&payer, void).await, Outcome::IdUnverifiable);
}

#[tokio::test]
async fn post_and_void_do_not_guess_among_holds_from_before_the_window() {
    let cluster = at_level(7).await;
    let [payer, between, _] = banks(&cluster);
    let id = Uuid::new_v4();
    payer.pay(held_now(1, 2, id)).await.unwrap();
    between.pay(held_now(2, 3, id)).await.unwrap();
    between.pay(held_now(2, 3, id).void()).await.unwrap();
    forget(&cluster).await;
    for (holder, verb) in [("operator", "void"), ("bank-2", "post")] {
        run_as(&cluster, holder, &format!("{verb} {id}")).assert_fails(2, "--sender");
    }
    let post = |sender| run_as(&cluster, "bank-2", &format!("post {id} --sender {sender}"));
    post("own").assert_fails(3, "has been voided");
    post("1").assert_ok();
}

#[tokio::test]
async fn a_post_that_is_too_old_says_that_its_hold_must_be_voided() {
    let cluster = at_level(7).await;
    let [payer, ..] = banks(&cluster);
    let held = hold(1, 2, 5);
    payer.pay(held.clone()).await.unwrap();
    forget(&cluster).await;
    let long_ago = SystemTime::now() - Duration::from_secs(86_400);
    let post = held.post(5).named_by_date(Uuid::new_v4(), long_ago);
    let error = payer.pay(post).await.unwrap_err();
    assert!(matches!(error, Error::TooOld(_)), "{error:?}");
    assert!(error.to_string().contains("void its hold"), "{error}");
}

#[tokio::test]
async fn the_advice_on_senders_tells_loaded_legs_apart() {
    let cluster = Cluster::of(1).await;
    let [paid, held] = [(); 2].map(|()| Uuid::new_v4());
    let accounts = "id,bank,currency,overdraft_limit\n1,1,GBP,9000\n2,2,GBP,9000\n3,3,GBP,0\n";
    let ago = |it| humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(it));
    let (first, second, void) = (ago(120), ago(60), Uuid::new_v4());
    let transfers = format!(
        "id,from,to,amount,kind,timeout_seconds,hold_id,created_at
{paid},1,2,600,,,,{first}
{paid},2,3,500,,,,{first}
{held},1,2,60,hold,3600,,{first}
{void},1,2,60,void,,{held},{first}
{held},2,3,50,hold,3600,,{second}
"
    );
    fs::write(cluster.root().join("a.csv"), accounts).unwrap();
    fs::write(cluster.root().join("t.csv"), transfers).unwrap();
    cluster.run("load a.csv t.csv").assert_ok();
    cluster.run("open").assert_ok();

    for (command, amount) in [
        (format!("return {paid}"), 500),
        (format!("post {held}"), 50),
    ] {
        let advice = format!("--sender 2 for {amount} from 2 to 3");
        for flag in ["", " --sender operator"] {
            cluster
                .run(&format!("{command}{flag}"))
                .assert_fails(2, &advice);
        }
        cluster.run(&format!("{command} --sender 2")).assert_ok();
    }
    assert_eq!(balance(&cluster, 1).await, -600);
    assert_eq!(balance(&cluster, 3).await, 50);
}
