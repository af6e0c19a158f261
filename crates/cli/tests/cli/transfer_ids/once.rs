//! One ID is one payment: whoever sends it, however late, and across a raise of the level.

use std::fs;
use std::time::{Duration, SystemTime};

use mendlog_client::{Account, AccountId, Change, Error, Outcome, Search, Sender, Transfer, Uuid};

use super::{banks, hold, outcome, pay};
use crate::cluster::{Cluster, Ran};
use crate::id_window::{choose_id_with_date, forget};
use crate::load::pay_all;
use crate::roles::run_as;

/// One replica with TLS, an archive and an ID window of two seconds, which offers up to `level`.
pub async fn at_level(level: u8) -> Cluster {
    let mut cluster = Cluster::unformatted(1, &["--geometry=tiny"]);
    cluster.certify();
    let mut format = cluster.member("format", 0);
    Ran::of(format.args(["--replicas=1", "--id-window=2s,1000"])).assert_ok();
    let archive = cluster.root().join("archive");
    fs::create_dir(&archive).unwrap();
    cluster.add_flags([
        format!("--archive=file://{}", archive.display()),
        format!("--max-level={level}"),
    ]);
    let cluster = cluster.start_with_banks().await;
    cluster.certs("--dir certs --issue operator-alice,operator-bob");
    let filler = Account::new(AccountId(4), 3, "GBP");
    cluster
        .client()
        .create_accounts(vec![filler])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    cluster
}

pub async fn balance(cluster: &Cluster, account: u64) -> i64 {
    let account = cluster.client().account(AccountId(account)).await;
    account.unwrap().unwrap().balance
}

/// The same at level 5, where the operator and bank 1 have chosen that a random ID with a date is forgotten.
async fn forgetting_dated_ids() -> Cluster {
    let cluster = at_level(5).await;
    choose_id_with_date(&cluster, None).await;
    choose_id_with_date(&cluster, Some(1)).await;
    cluster
}

#[tokio::test]
async fn a_forgotten_id_is_neither_paid_again_by_a_proposal_nor_hidden_by_another_sender() {
    let cluster = forgetting_dated_ids().await;
    let [payer, _, hostile] = banks(&cluster);
    let dated = |amount| pay(1, 2, amount).with_id_and_date(Uuid::new_v4(), SystemTime::now());
    let (operators, payers) = (dated(5000), dated(70_000));
    cluster.client().pay(operators.clone()).await.unwrap();
    payer.pay(payers.clone()).await.unwrap();
    forget(&cluster).await;

    let propose = |amount| {
        let line = format!(
            "pay --from 1 --to 2 --amount {amount} --id {} --propose",
            operators.id
        );
        run_as(&cluster, "operator-alice", &line)
    };
    let said = propose(5000).assert_ok();
    assert!(said.starts_with("already paid"), "{said}");
    propose(5001).assert_fails(5, "do not pay under a new ID");
    let again = Change::Transfers(vec![pay(1, 2, 5000).with_id(operators.id)]);
    let alice = cluster.client_as("certs/operator-alice");
    let position = alice.propose(again).await.unwrap().first_position;
    run_as(
        &cluster,
        "operator-bob",
        &format!("approval grant {position}"),
    )
    .assert_fails(6, "already used");
    assert_eq!(balance(&cluster, 2).await, 75_000);

    hostile.pay(pay(3, 2, 1).with_id(payers.id)).await.unwrap();
    for holder in ["bank-1", "bank-2", "operator"] {
        let shown = run_as(&cluster, holder, &format!("lookup {} --json", payers.id)).assert_ok();
        assert!(shown.contains(r#""amount":70000"#), "{holder}: {shown}");
    }
}

/// Whether a library's approval at `level` pays an ID that was forgotten at level 5.
async fn approval_pays_a_forgotten_id(level: u8) -> bool {
    let mut cluster = forgetting_dated_ids().await;
    let payment = pay(1, 2, 5).with_id(Uuid::new_v4());
    let [payer, _, _] = banks(&cluster);
    payer.pay(dated_now(&payment)).await.unwrap();
    forget(&cluster).await;
    if level > 5 {
        raise(&mut cluster, level).await;
    }

    let [alice, bob] =
        ["alice", "bob"].map(|it| cluster.client_as(&format!("certs/operator-{it}")));
    let proposed = alice.propose(Change::Transfers(vec![payment])).await;
    assert_eq!(proposed.unwrap().outcomes, [Outcome::Proposed]);
    let proposal = bob.proposals().await.unwrap().proposals.pop().unwrap();
    let approved = bob.approve(&proposal).await;
    assert!(
        matches!(&approved, Err(Error::Precondition(why)) if why.contains("already used")),
        "{approved:?}"
    );
    if level == 5 {
        let new = vec![pay(3, 4, 1).with_id(Uuid::new_v4())];
        let proposed = alice.propose(Change::Transfers(new)).await;
        assert_eq!(proposed.unwrap().outcomes, [Outcome::Proposed]);
        let proposal = bob.proposals().await.unwrap().proposals.pop().unwrap();
        let approved = bob.approve(&proposal).await.unwrap();
        assert_eq!(approved.outcomes, [Outcome::Accepted]);
    }
    balance(&cluster, 2).await != 5
}

#[tokio::test]
async fn a_librarys_approval_pays_no_forgotten_id_at_level_6() {
    assert!(!approval_pays_a_forgotten_id(6).await);
}

#[tokio::test]
async fn a_librarys_approval_pays_no_forgotten_id_at_level_5() {
    let was_paid = approval_pays_a_forgotten_id(5).await;
    assert!(!was_paid, "the approval paid it again");
}

#[tokio::test]
async fn an_import_names_lines_by_their_dates_and_an_export_shows_that() {
    let cluster = at_level(6).await;
    let run = |holder, line: &str| run_as(&cluster, holder, line);
    run("operator", "limits set --bank 1 --undated-ids 0").assert_ok();
    let file = cluster.root().join("uetrs.csv");
    let write = |id: &str, date: &str| {
        let text = format!("id,from,to,amount,created_at,named_by_date\n{id},1,2,5,{date},true\n");
        fs::write(&file, text).unwrap();
    };
    let id = Uuid::new_v4().to_string();
    let now = || humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let date = now();
    for (id, date) in [("", &*date), (&id, "")] {
        write(id, date);
        run("bank-1", "import uetrs.csv --name x").assert_fails(2, "own id and created_at");
    }

    write(&id, &date);
    let said = run("bank-1", "import uetrs.csv").assert_ok();
    assert!(said.contains("1 accepted,"), "{said}");
    forget(&cluster).await;
    for holder in ["bank-1", "operator"] {
        let said = run(holder, "import uetrs.csv").assert_ok();
        assert!(said.contains("1 accepted earlier"), "{said}");
    }
    assert_eq!(balance(&cluster, 2).await, 5);

    run("operator", "cycle close 1").assert_ok();
    run("operator", "export --cycle 1 --format csv --to exported").assert_ok();
    let entries = fs::read_to_string(cluster.root().join("exported/cycle-1/entries.csv")).unwrap();
    assert!(
        entries
            .lines()
            .next()
            .unwrap()
            .ends_with(r#","named_by_date""#)
    );
    let row = entries.lines().find(|it| it.contains(&id)).unwrap();
    assert!(row.trim_end_matches('"').ends_with("true"), "{row}");
}

#[tokio::test]
async fn a_post_or_void_of_one_senders_hold_never_closes_anothers() {
    let cluster = at_level(6).await;
    let [payer, _, stranger] = banks(&cluster);
    let held = hold(1, 2, 100);
    assert_eq!(
        outcome(&stranger, held.clone()).await,
        Outcome::NotPermitted
    );
    payer.pay(held.clone()).await.unwrap();

    let run = |line: &str| run_as(&cluster, "operator", &format!("{line} {}", held.id));
    for verb in ["post", "void"] {
        run(&format!("{verb} --sender 3")).assert_fails(4, "nothing was sent");
    }
    run("post --sender 1").assert_ok();
}

#[tokio::test]
async fn a_proposed_post_does_not_close_a_hold_that_was_placed_after_it() {
    let cluster = at_level(6).await;
    let [payer, ..] = banks(&cluster);
    let id = Uuid::new_v4();
    let named_hold = |amount| hold(1, 2, amount).named_by_date(id, SystemTime::now());
    let propose = || {
        let line = format!("post {id} --sender 1 --propose --json");
        let said = run_as(&cluster, "operator-alice", &line).assert_ok();
        let said: serde_json::Value = serde_json::from_str(&said).unwrap();
        format!("approval grant {}", said["position"])
    };
    let meant = named_hold(10);
    payer.pay(meant.clone()).await.unwrap();
    let grant = propose();
    payer.pay(meant.void()).await.unwrap();
    forget(&cluster).await;
    payer.pay(named_hold(999)).await.unwrap();

    run_as(&cluster, "operator-bob", &grant).assert_fails(6, "since the proposal");
    assert_eq!(balance(&cluster, 2).await, 0);
}

/// Bug W149.
#[tokio::test]
async fn a_search_from_its_date_finds_both_payments_under_a_reused_id() {
    let cluster = at_level(6).await;
    let [payer, ..] = banks(&cluster);
    let (id, date) = (Uuid::new_v4(), SystemTime::now());
    let first = payer.pay(pay(1, 2, 5).named_by_date(id, date)).await;
    forget(&cluster).await;
    let second = cluster.client().pay(pay(1, 3, 7).with_id(id)).await;
    let both = [first.unwrap(), second.unwrap()];

    let since_then = Search {
        sender: Some(Sender::Own),
        since: Some(date - Duration::from_secs(3600)),
        ..Search::default()
    };
    let found = payer.search_transfers(since_then, &[id]).await.unwrap();
    let accepted = payer.accepted_uses(Sender::Own, id).await.unwrap();
    for entries in [found.entries, accepted] {
        assert_eq!(Vec::from_iter(entries.iter().map(|it| it.position)), both);
    }
}

/// Bugs S200, S201 and S202.
#[tokio::test]
async fn a_refusal_that_a_command_reports_has_been_made_final() {
    let cluster = at_level(6).await;
    let [payer, ..] = banks(&cluster);
    let ids = [(); 5].map(|()| Uuid::new_v4());
    let long_ago = SystemTime::now();
    for id in &ids[..4] {
        outcome(&payer, pay(1, 99, 5).named_by_date(*id, long_ago)).await;
    }
    let first_leg = pay(3, 4, 5).named_by_date(ids[4], long_ago);
    cluster.client().pay(first_leg).await.unwrap();
    let date = humantime::format_rfc3339_seconds(long_ago + Duration::from_secs(600));
    let text = format!(
        "id,from,to,amount,created_at,named_by_date\n{},1,2,5,{date},true\n",
        ids[2]
    );
    fs::write(cluster.root().join("redated.csv"), text).unwrap();
    let pay_line = "pay --from 1 --to 2 --amount 5 --id";
    let lines = [
        (
            "bank-1",
            format!("{pay_line} {} --original-date {date}", ids[0]),
        ),
        ("bank-1", format!("{pay_line} {}", ids[1])),
        ("bank-1", "import redated.csv".to_owned()),
        ("operator", format!("{pay_line} {}", ids[4])),
    ];
    for (holder, line) in &lines {
        let end = cluster.replica(0).status().await.unwrap().commit_position;
        assert_eq!(run_as(&cluster, holder, line).code, Some(6), "{line}");
        let status = cluster.replica(0).status().await.unwrap();
        assert!(status.commit_position > end, "{line} logged nothing");
    }
    let banks_copy = pay(1, 2, 5).with_id(ids[4]);
    assert_eq!(outcome(&payer, banks_copy).await, Outcome::DuplicateId);

    let unnamed = pay(1, 2, 5).with_id(ids[3]);
    run_as(&cluster, "operator", "limits set --bank 1 --undated-ids 0").assert_ok();
    assert_eq!(
        outcome(&payer, unnamed.clone()).await,
        Outcome::TooManyUndatedIds
    );
    run_as(
        &cluster,
        "operator",
        "limits set --bank 1 --undated-ids 100",
    )
    .assert_ok();
    assert_eq!(outcome(&payer, unnamed).await, Outcome::DuplicateId);
    assert_eq!(balance(&cluster, 2).await, 0);
}

pub fn dated_now(transfer: &Transfer) -> Transfer {
    transfer
        .clone()
        .with_id_and_date(transfer.id, SystemTime::now())
}

#[tokio::test]
async fn a_random_id_is_kept_whatever_its_date_unless_the_operator_has_chosen_otherwise() {
    let cluster = at_level(5).await;
    let [payer, _, chosen] = banks(&cluster);
    choose_id_with_date(&cluster, None).await;
    choose_id_with_date(&cluster, Some(3)).await;
    let [kept, forgotten] = [pay(1, 2, 5), pay(3, 2, 70)].map(|it| it.with_id(Uuid::new_v4()));
    payer.pay(dated_now(&kept)).await.unwrap();
    chosen.pay(dated_now(&forgotten)).await.unwrap();
    let tomorrow = SystemTime::now() + Duration::from_secs(86_400);
    let early = pay(3, 2, 900).with_id_and_date(Uuid::new_v4(), tomorrow);
    assert_eq!(outcome(&chosen, early.clone()).await, Outcome::TooOld);
    forget(&cluster).await;

    payer.pay(dated_now(&kept)).await.unwrap();
    assert_eq!(outcome(&chosen, dated_now(&early)).await, Outcome::TooOld);
    assert_eq!(balance(&cluster, 2).await, 75);
    chosen.pay(dated_now(&forgotten)).await.unwrap();
    assert_eq!(balance(&cluster, 2).await, 145);
}

#[tokio::test]
async fn a_bank_and_the_operator_make_one_payment_under_one_id() {
    let mut cluster = at_level(5).await;
    let [payer, _, other] = banks(&cluster);
    let operator = cluster.client();
    let [first, second] = [5, 70].map(|amount| pay(1, 2, amount).with_id(Uuid::new_v4()));
    let by_bank = payer.pay(first.clone()).await.unwrap();
    let by_operator = operator.pay(second.clone()).await.unwrap();
    let racing = pay(1, 2, 900);
    let (one, another) = tokio::join!(payer.pay(racing.clone()), operator.pay(racing.clone()));
    assert_eq!(one.unwrap(), another.unwrap());

    for is_in_window in [true, false] {
        assert_eq!(operator.pay(first.clone()).await.unwrap(), by_bank);
        assert_eq!(payer.pay(second.clone()).await.unwrap(), by_operator);
        let changed = operator.pay(pay(1, 2, 6).with_id(first.id)).await;
        assert!(matches!(changed, Err(Error::IdConflict(_))), "{changed:?}");
        assert_eq!(balance(&cluster, 2).await, 975);
        if is_in_window {
            forget(&cluster).await;
            cluster.kill([0]).start([0]).settle().await;
        }
    }
    other.pay(pay(3, 1, 1).with_id(second.id)).await.unwrap();
}

#[tokio::test]
async fn the_command_does_not_pay_again_under_the_other_senders_forgotten_id() {
    // The operator's ID is kept for good unless its bank has made the same choice, so only that conflict is final.
    for (whose, first, second, (code, why)) in [
        (
            Some(1),
            "bank-1",
            "operator",
            (5, "do not pay under a new ID"),
        ),
        (None, "operator", "bank-1", (6, "already used")),
    ] {
        let cluster = at_level(5).await;
        choose_id_with_date(&cluster, whose).await;
        let id = Uuid::new_v4();
        let payer = cluster.client_as(&format!("certs/{first}"));
        payer
            .pay(dated_now(&pay(1, 2, 5).with_id(id)))
            .await
            .unwrap();
        forget(&cluster).await;

        let line = |amount, id| format!("pay --from 1 --to 2 --amount {amount} --id {id}");
        let said = run_as(&cluster, second, &line(5, id)).assert_ok();
        assert!(said.starts_with("already paid"), "{second}: {said}");
        run_as(&cluster, second, &line(6, id)).assert_fails(code, why);
        run_as(&cluster, second, &line(70, Uuid::new_v4())).assert_ok();
        let onward = format!("pay --from 2 --to 3 --amount 1 --id {id}");
        run_as(&cluster, "bank-2", &onward).assert_ok();
        assert_eq!(balance(&cluster, 2).await, 74);
    }
}

#[tokio::test]
async fn the_commands_say_what_became_of_a_payment_from_before_the_window() {
    let cluster = forgetting_dated_ids().await;
    choose_id_with_date(&cluster, Some(1)).await;
    let [payer, payee, _] = banks(&cluster);
    let (held, retried, reused) = (
        hold(1, 2, 100),
        pay(1, 2, 5),
        pay(1, 2, 70).with_id(Uuid::new_v4()),
    );
    pay_all(
        &payer,
        vec![held.clone(), retried.clone(), dated_now(&reused)],
    )
    .await;
    forget(&cluster).await;
    let run = |line: String| run_as(&cluster, "bank-2", &format!("{line} --sender 1"));

    payer.pay(dated_now(&reused)).await.unwrap();
    run(format!("return {}", reused.id)).assert_fails(2, "more than once");

    assert_eq!(outcome(&payer, retried.clone()).await, Outcome::Accepted);
    run(format!("receipt get {}", retried.id)).assert_fails(4, "--position");

    let posted = payee.pay(held.post(100)).await.unwrap();
    run(format!("void {}", held.id)).assert_fails(3, "has been posted");
    run(format!("return {} --position {posted} --amount 1", held.id)).assert_ok();
    run(format!("return --position {posted} --amount 1")).assert_ok();
}

#[tokio::test]
async fn a_closed_account_is_not_reported_as_already_open() {
    let cluster = Cluster::of(1).await;
    let create = "account create 7 --bank 1 --currency GBP";
    cluster.run(create).assert_ok();
    cluster.run("account close 7").assert_ok();
    cluster.run(create).assert_fails(3, "never used again");
}

#[tokio::test]
async fn the_operators_choice_of_id_with_date_lets_no_bank_pay_twice() {
    let cluster = at_level(5).await;
    choose_id_with_date(&cluster, None).await;
    let payment = pay(1, 2, 5).with_id(Uuid::new_v4());
    let first = cluster.client().pay(dated_now(&payment)).await.unwrap();
    forget(&cluster).await;
    assert_eq!(
        banks(&cluster)[0].pay(dated_now(&payment)).await.unwrap(),
        first
    );
}

#[tokio::test]
async fn a_chain_that_meets_the_limit_of_undated_ids_can_be_sent_again() {
    let cluster = at_level(5).await;
    forget(&cluster).await;
    let set_limit = |limit| {
        let line = format!("limits set --default --undated-ids {limit}");
        run_as(&cluster, "operator", &line).assert_ok()
    };
    for sender in [cluster.client_as("certs/bank-1"), cluster.client()] {
        let undated = pay(1, 2, 70).with_id(Uuid::new_v4());
        let chain = vec![pay(1, 2, 5).linked(), undated.linked(), pay(1, 2, 900)];
        set_limit(0);
        let request = [&chain[..], &[pay(1, 2, 1)]].concat();
        let outcomes = sender.submit(request).await.unwrap().outcomes;
        set_limit(9);
        pay_all(&sender, chain).await;
        assert_eq!(outcomes[..3], [Outcome::TooManyUndatedIds; 3]);
    }
    assert_eq!(balance(&cluster, 2).await, 2 * 976);
}

#[tokio::test]
async fn a_new_id_that_looks_like_a_forgotten_version_7_one_is_refused() {
    let cluster = at_level(5).await;
    forget(&cluster).await;
    let id = Uuid::from_u128(0x00ab_cdef_0123_7456_89ab_cdef_0123_4567);
    let outcome = outcome(&cluster.client(), dated_now(&pay(1, 2, 5).with_id(id))).await;
    assert_eq!(outcome, Outcome::TooOld);
}

#[tokio::test]
async fn the_search_before_a_write_finds_what_the_other_sender_has_paid_within_the_window() {
    let cluster = at_level(5).await;
    let payment = pay(1, 2, 5).with_id(Uuid::new_v4());
    let position = banks(&cluster)[0].pay(payment.clone()).await.unwrap();
    let found = cluster.client().earlier_receipts(&[payment]).await.unwrap();
    assert_eq!(found[0].map(|it| it.position), Some(position));
}

#[tokio::test]
async fn the_operators_look_up_finds_a_shared_id_under_its_bank_after_the_window() {
    let cluster = at_level(5).await;
    let payment = pay(1, 2, 5);
    let paid = banks(&cluster)[0].pay(payment.clone()).await.unwrap();
    forget(&cluster).await;
    let operator = cluster.client();
    assert_eq!(operator.pay(payment.clone()).await.unwrap(), paid);
    let found = operator
        .find_transfers(Some(mendlog_client::Sender::Bank(1)), &[payment.id])
        .await
        .unwrap();
    assert!(
        found
            .entries
            .iter()
            .any(|it| it.outcome == Some(Outcome::Accepted)),
        "the bank's payment was not found"
    );
}

#[tokio::test]
async fn a_banks_repeat_of_the_operators_refused_payment_gets_its_outcome() {
    let cluster = at_level(5).await;
    let payment = pay(2, 1, 1 << 55).with_attachment(b"<Document/>".to_vec());
    let first = outcome(&cluster.client(), payment.clone()).await;
    assert_eq!(
        outcome(&banks(&cluster)[1], payment).await,
        first,
        "the bank got another outcome"
    );
}

#[tokio::test]
async fn an_operator_at_its_limit_gets_the_outcome_of_a_banks_payment() {
    let cluster = at_level(5).await;
    forget(&cluster).await;
    let payment = pay(1, 2, 5).with_id(Uuid::new_v4());
    banks(&cluster)[0].pay(payment.clone()).await.unwrap();
    run_as(&cluster, "operator", "limits set --default --undated-ids 0").assert_ok();
    assert_eq!(
        outcome(&cluster.client(), payment).await,
        Outcome::Accepted,
        "a paid ID was called unused"
    );
}

#[tokio::test]
async fn an_id_that_an_operator_at_its_limit_loses_is_taken_for_the_rest_of_that_request() {
    let cluster = at_level(5).await;
    forget(&cluster).await;
    let [payer, ..] = banks(&cluster);
    let [random, dated] = [Uuid::new_v4(), pay(1, 2, 5).id];
    payer.pay(pay(1, 2, 5).with_id(random)).await.unwrap();
    let paid = payer.pay(pay(1, 2, 5).with_id(dated)).await.unwrap();
    run_as(&cluster, "operator", "limits set --default --undated-ids 0").assert_ok();
    let request = vec![
        pay(1, 2, 5).with_id(random),
        pay(3, 2, 7).with_id(random),
        pay(1, 2, 5).with_id(dated).linked(),
        pay(1, 2, 1).with_id(Uuid::new_v4()),
        pay(3, 2, 7).with_id(dated),
    ];
    let operator = cluster.client();
    let answer = operator.submit(request).await;
    // The client replaces a duplicate's outcome with that of the first use, so read the log.
    let mut log = operator.read_log(paid);
    let mut outcomes = Vec::new();
    while outcomes.len() < 5 {
        let entries = log.next().await.unwrap().unwrap();
        let transfers = entries.iter().filter(|it| it.transfer().is_some());
        outcomes.extend(transfers.map(|it| it.outcome.unwrap()));
    }
    let (taken, unused) = (Outcome::DuplicateId, Outcome::TooManyUndatedIds);
    assert_eq!(outcomes, [taken, taken, taken, unused, taken], "{answer:?}");
    assert_eq!(balance(&cluster, 2).await, 10);
}

/// Restarts the replica so that it offers exactly `level`, and raises the ledger to that.
pub async fn raise(cluster: &mut Cluster, level: u8) {
    let mut flags = (cluster.flags)(0);
    flags.retain(|it| !it.starts_with("--max-level"));
    flags.push(format!("--max-level={level}"));
    cluster.flags = Box::new(move |_| flags.clone());
    cluster.kill([0]).start([0]).settle().await;
    run_as(cluster, "operator", &format!("level raise {level}")).assert_ok();
}
