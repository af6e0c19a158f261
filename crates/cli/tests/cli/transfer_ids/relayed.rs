//! The commands and the client say of a repeat only what the replica has decided.

use std::fs;
use std::time::SystemTime;

use mendlog_client::{Change, Outcome, Uuid, new_transfer_id};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};

use super::once::{at_level, balance};
use super::{banks, hold, pay};
use crate::cluster::{Cluster, Ran, host};
use crate::id_window::forget;
use crate::roles::run_as;

fn import(cluster: &Cluster, holder: &str, flags: &str, text: &str) -> Ran {
    fs::write(cluster.root().join("lines.csv"), text).unwrap();
    run_as(cluster, holder, &format!("import lines.csv {flags}"))
}

/// Runs `during` while nothing can be paid into account 2.
fn while_frozen<T>(cluster: &Cluster, during: impl FnOnce() -> T) -> T {
    run_as(cluster, "operator", "account freeze 2").assert_ok();
    let result = during();
    run_as(cluster, "operator", "account unfreeze 2").assert_ok();
    result
}

fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

#[tokio::test]
async fn an_approval_of_a_paid_transfer_gets_its_first_outcome() {
    let cluster = at_level(6).await;
    let [alice, bob] =
        ["alice", "bob"].map(|it| cluster.client_as(&format!("certs/operator-{it}")));
    let payment = pay(1, 2, 5);
    let paid_at = alice.pay(payment.clone()).await.unwrap();
    for _ in ["in the ID window", "after it"] {
        let proposed = alice.propose(Change::Transfers(vec![payment.clone()]));
        assert_eq!(proposed.await.unwrap().outcomes, [Outcome::Proposed]);
        let proposal = bob.proposals().await.unwrap().proposals.remove(0);
        let receipts = bob.approve(&proposal).await.unwrap();
        assert_eq!(receipts.all_accepted().unwrap(), paid_at);
        forget(&cluster).await;
    }
}

#[tokio::test]
async fn an_approval_that_meets_the_limit_of_undated_ids_is_no_refusal() {
    let cluster = at_level(6).await;
    run_as(&cluster, "operator", "limits set --default --undated-ids 0").assert_ok();
    let change = Change::Transfers(vec![pay(1, 2, 5).with_id(Uuid::new_v4())]);
    let alice = cluster.client_as("certs/operator-alice");
    let position = alice.propose(change).await.unwrap().first_position;
    run_as(
        &cluster,
        "operator-bob",
        &format!("approval grant {position}"),
    )
    .assert_fails(5, "no final refusal");
}

#[tokio::test]
async fn a_line_beside_a_conflict_is_not_sent_and_not_refused() {
    let cluster = at_level(6).await;
    let taken = pay(1, 3, 1);
    banks(&cluster)[0].pay(taken.clone()).await.unwrap();
    let header = "id,from,to,amount,linked\n";
    let invoice = format!("{},1,2,500,\n", new_transfer_id());
    let both = format!("{header}{},1,3,7,true\n{invoice}", taken.id);

    let ran = import(&cluster, "bank-1", "--json", &both).assert_fails(6, "can still pay them");

    let summary: Value = serde_json::from_str(&ran.stdout).unwrap();
    assert_eq!(summary["refused"].as_array().unwrap().len(), 1);
    assert_eq!(summary["undecided"][0]["outcome"], "not_sent");
    import(&cluster, "bank-1", "", &format!("{header}{invoice}")).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 500);
}

#[tokio::test]
async fn a_line_that_repeats_a_named_payment_under_a_later_date_is_not_called_paid() {
    let cluster = at_level(6).await;
    let id = Uuid::new_v4();
    let file = || {
        format!(
            "id,from,to,amount,created_at,named_by_date\n{id},1,2,5,{},true\n",
            now()
        )
    };
    let first = file();
    import(&cluster, "bank-1", "", &first).assert_ok();
    import(&cluster, "bank-1", "", &file()).assert_fails(2, "it has run with the date");
    import(&cluster, "bank-1", "", &first).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_is_held_up_for_a_whole_window_does_not_blame_the_clock() {
    let cluster = at_level(6).await;
    let proxy = TcpListener::bind((host(), 0)).await.unwrap();
    let text = "from,to,amount\n1,2,5\n";
    fs::write(cluster.root().join("lines.csv"), text).unwrap();
    let mut command = cluster.command();
    command.args("import lines.csv --name may --deadline 5m --tls-ca certs/ca.pem --tls-cert certs/bank-1.pem --tls-key certs/bank-1.key".split(' '));
    command.env("MENDLOG_ADDRESSES", proxy.local_addr().unwrap().to_string());
    let held_up = tokio::task::spawn_blocking(move || Ran::of(&mut command));

    // The import takes its date before it connects.
    drop(proxy.accept().await.unwrap());
    forget(&cluster).await;
    let replica = cluster.address(0);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut replica = TcpStream::connect(&replica).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut replica).await },
            );
        }
    });

    held_up.await.unwrap().assert_fails(5, "was held up");
    import(&cluster, "bank-1", "--name may", text).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 5);
}

#[tokio::test]
async fn a_refused_post_says_that_its_hold_must_be_voided() {
    let cluster = at_level(6).await;
    let held = hold(1, 2, 5);
    banks(&cluster)[0].pay(held.clone()).await.unwrap();
    let file = format!("from,to,amount,kind,hold_id\n1,2,5,post,{}\n", held.id);
    let advice = "before you pay in another way, void it";
    while_frozen(&cluster, || {
        run_as(&cluster, "bank-1", &format!("post {}", held.id)).assert_fails(3, advice);
        import(&cluster, "bank-1", "--name may", &file).assert_fails(3, advice);
    });
}

#[tokio::test]
async fn a_chain_that_is_too_large_for_a_request_stops_the_whole_file() {
    let cluster = at_level(6).await;
    let chain = format!("1,2,1,{},true\n", "я".repeat(34)).repeat(9000);
    let file = format!("from,to,amount,reference,linked\n1,2,7,,\n{chain}1,2,9,,\n");
    import(&cluster, "bank-1", "--name may", &file).assert_fails(2, "too large for one request");
    assert_eq!(balance(&cluster, 2).await, 0);
}

#[tokio::test]
async fn a_banks_import_suspects_only_those_of_the_operators_payments_that_it_imported() {
    let cluster = at_level(6).await;
    let run = |holder, lines: &str| {
        let file = format!("id,from,to,amount,reference\n{lines}");
        import(&cluster, holder, "--name bills", &file)
    };
    run("operator", &format!("{},1,2,100,water\n", Uuid::new_v4())).assert_ok();
    run_as(&cluster, "operator", "pay --from 1 --to 2 --amount 555").assert_ok();

    run("bank-1", ",1,2,555,rent\n").assert_ok();
    run("bank-1", ",1,2,100,water\n").assert_fails(2, "resembles a paid line");
}

#[tokio::test]
async fn an_import_of_posts_reports_what_any_other_sender_of_them_got() {
    let cluster = at_level(6).await;
    let senders = ["bank-1", "bank-2", "operator"];
    for (first, second) in senders
        .into_iter()
        .flat_map(|it| senders.map(|other| (it, other)))
    {
        for is_refused in [true, false] {
            let held = hold(1, 2, 5);
            banks(&cluster)[0].pay(held.clone()).await.unwrap();
            let file = format!("from,to,amount,kind,hold_id\n1,2,5,post,{}\n", held.id);
            let flags = format!("--name {}", held.id);
            let run = |holder| import(&cluster, holder, &flags, &file);
            if is_refused {
                while_frozen(&cluster, || run(first)).assert_fails(3, "void it");
                run(second).assert_fails(3, "void it");
            } else {
                run(first).assert_ok();
                assert!(run(second).assert_ok().contains("1 accepted earlier"));
            }
        }
    }
    assert_eq!(balance(&cluster, 2).await, 45);
}

#[tokio::test]
async fn a_post_that_another_sender_paid_before_the_window_is_reported_as_paid() {
    let cluster = at_level(6).await;
    let held = hold(1, 2, 5);
    banks(&cluster)[0].pay(held.clone()).await.unwrap();
    let line = format!("post {} --sender 1 --id {}", held.id, new_transfer_id());
    run_as(&cluster, "bank-2", &line).assert_ok();
    forget(&cluster).await;
    for holder in ["bank-1", "operator"] {
        let said = run_as(&cluster, holder, &line).assert_ok();
        assert!(said.starts_with("already posted"), "{said}");
    }
}

#[tokio::test]
async fn a_forgotten_refusal_is_in_doubt_until_it_is_asked_about_with_its_first_date() {
    let cluster = at_level(6).await;
    let id = Uuid::new_v4();
    let undated = format!("pay --from 1 --to 2 --amount 5 --id {id}");
    let named = format!("{undated} --original-date {}", now());
    while_frozen(&cluster, || run_as(&cluster, "bank-1", &named)).assert_fails(3, "refused");
    forget(&cluster).await;

    run_as(&cluster, "bank-1", &undated).assert_fails(5, "ask again with its first date");
    let file = format!(
        "id,from,to,amount\n{id},1,2,5\n{},1,2,70\n",
        new_transfer_id()
    );
    let ran = import(&cluster, "bank-1", "", &file).assert_fails(5, "line 2: undecided");
    assert!(
        ran.stdout
            .contains("1 accepted, 0 accepted earlier, 0 refused, 1 undecided")
    );

    run_as(&cluster, "bank-1", &named).assert_fails(3, "refused");
    assert_eq!(balance(&cluster, 2).await, 70);
}

/// Places a hold, and returns a file that posts it under a derived ID.
async fn file_of_a_post(cluster: &Cluster) -> String {
    let held = hold(1, 2, 5);
    banks(cluster)[0].pay(held.clone()).await.unwrap();
    format!("from,to,amount,kind,hold_id\n1,2,5,post,{}\n", held.id)
}

#[tokio::test]
async fn an_import_finds_the_other_banks_post_after_the_id_window() {
    let cluster = at_level(6).await;
    let file = file_of_a_post(&cluster).await;
    import(&cluster, "bank-2", "--name may", &file).assert_ok();
    forget(&cluster).await;

    let ran = import(&cluster, "bank-1", "--name may", &file);

    assert_eq!(balance(&cluster, 2).await, 5);
    assert!(ran.assert_ok().contains("1 accepted earlier"));
}

/// Bug S694.
#[tokio::test]
async fn the_operator_repeats_a_file_of_posts_that_both_banks_have_run() {
    let cluster = at_level(6).await;
    let file = file_of_a_post(&cluster).await;
    for bank in ["bank-2", "bank-1"] {
        import(&cluster, bank, "--name may", &file).assert_ok();
    }

    let ran = import(&cluster, "operator", "--name may", &file);

    assert!(
        !ran.stderr.contains("it had not run"),
        "a paid post is said not to have run: {ran:?}"
    );
    assert!(ran.assert_ok().contains("1 accepted earlier"));
}

/// A file that pays these invoices from account 1, each under a new ID.
fn invoices(numbers: impl IntoIterator<Item = u32>) -> String {
    let line = |number| format!("{},1,2,1,Invoice {number}\n", new_transfer_id());
    let lines = String::from_iter(numbers.into_iter().map(line));
    format!("id,from,to,amount,reference\n{lines}")
}

/// Bug K207.
#[tokio::test]
async fn a_file_with_no_name_is_not_paid_again_under_new_ids() {
    let cluster = at_level(6).await;
    for (first, number) in [("bank-1", 88), ("operator", 89)] {
        let file = invoices([number]);
        import(&cluster, first, "", &file).assert_ok();
        for sender in ["bank-1", "operator"] {
            import(&cluster, sender, "", &invoices([number])).assert_fails(2, "a new --name");
            import(&cluster, sender, "", &file).assert_ok();
        }
    }
    assert_eq!(balance(&cluster, 2).await, 2);
    import(&cluster, "bank-1", "--name again", &invoices([88])).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 3);
}

#[tokio::test]
async fn a_file_with_no_name_is_known_although_it_was_edited_but_may_share_a_few_lines() {
    let cluster = at_level(7).await;
    import(&cluster, "bank-1", "", &invoices(0..60)).assert_ok();
    let corrected = (0..60).map(|it| if it == 3 { 1000 } else { it });
    let edited = [
        invoices((0..60).rev()),
        invoices(0..600),
        invoices(corrected),
    ];
    for file in edited {
        import(&cluster, "bank-1", "", &file).assert_fails(2, "a new --name");
    }
    import(&cluster, "bank-1", "", &invoices([0, 2001, 2002])).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 63);
}

#[tokio::test]
async fn a_refused_line_is_paid_once_under_a_new_id() {
    let cluster = at_level(7).await;
    run_as(&cluster, "operator", "account freeze 1").assert_ok();
    import(&cluster, "bank-1", "", &invoices([88])).assert_fails(3, "frozen");
    run_as(&cluster, "operator", "account unfreeze 1").assert_ok();
    import(&cluster, "bank-1", "", &invoices([88])).assert_ok();
    import(&cluster, "bank-1", "", &invoices([88])).assert_fails(2, "was accepted");
    assert_eq!(balance(&cluster, 2).await, 1);
}

/// Bug S800.
#[tokio::test]
async fn any_long_part_of_a_file_with_no_name_is_known_wherever_lines_are_added() {
    let cluster = at_level(7).await;
    import(&cluster, "bank-1", "", &invoices(0..200)).assert_ok();
    import(&cluster, "bank-1", "", &invoices(500..503)).assert_ok();
    let edited = [
        invoices((1000..1020).chain(0..200)),
        invoices((1000..6000).chain(0..200)),
        invoices(100..200),
        invoices(60..90),
        invoices((1000..1020).chain(500..503)),
    ];
    for file in edited {
        for sender in ["bank-1", "operator"] {
            import(&cluster, sender, "", &file).assert_fails(2, "a new --name");
        }
    }
    import(&cluster, "bank-1", "", &invoices(1000..1020)).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 223);
}

#[tokio::test]
async fn the_refused_lines_of_a_long_file_can_be_paid_under_new_ids() {
    let cluster = at_level(7).await;
    let file = |numbers| invoices(numbers).replace(",1,2,1,Invoice 1", ",1,77,1,Invoice 1");
    import(&cluster, "bank-1", "", &file(100..500)).assert_fails(7, "");
    run_as(
        &cluster,
        "operator",
        "account create 77 --bank 2 --currency GBP",
    )
    .assert_ok();
    import(&cluster, "bank-1", "", &file(100..500)).assert_fails(2, "a new --name");
    import(&cluster, "bank-1", "", &file(100..200)).assert_ok();
    assert_eq!(balance(&cluster, 77).await, 100);
}

/// Bug S802.
#[tokio::test]
async fn a_line_that_was_refused_many_times_is_still_paid_once() {
    let cluster = at_level(7).await;
    run_as(&cluster, "operator", "account freeze 1").assert_ok();
    for _ in 0..65 {
        import(&cluster, "bank-1", "", &invoices([88])).assert_fails(3, "frozen");
    }
    run_as(&cluster, "operator", "account unfreeze 1").assert_ok();
    import(&cluster, "bank-1", "", &invoices([88])).assert_ok();
    import(&cluster, "bank-1", "", &invoices([88])).assert_fails(2, "was accepted");
    assert_eq!(balance(&cluster, 2).await, 1);
}

#[tokio::test]
async fn copies_of_a_file_that_run_at_once_pay_once() {
    let cluster = at_level(7).await;
    for round in 0..5 {
        let runs = [(0, "bank-1"), (1, "bank-1"), (2, "operator")].map(|(nth, sender)| {
            fs::write(cluster.root().join(format!("{nth}.csv")), invoices([round])).unwrap();
            let line = format!(
                "import {nth}.csv --tls-ca certs/ca.pem --tls-cert certs/{sender}.pem --tls-key certs/{sender}.key"
            );
            cluster.command().args(line.split(' ')).spawn().unwrap()
        });
        let mut codes = runs.map(|mut it| it.wait().unwrap().code());
        codes.sort_unstable();
        assert_eq!(codes, [0, 2, 2].map(Some));
    }
    assert_eq!(balance(&cluster, 2).await, 5);
}

/// Bug S698.
#[tokio::test]
async fn an_import_refuses_an_empty_name() {
    let cluster = at_level(6).await;
    let ran = import(&cluster, "bank-1", "--name=", "from,to,amount\n1,2,5\n");
    ran.assert_fails(2, "--name is empty");
    assert_eq!(balance(&cluster, 2).await, 0);
}
