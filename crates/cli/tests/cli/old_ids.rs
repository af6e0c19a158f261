//! The IDs that a ledger used, and forgot, at levels 3 and 4 still stop a second payment once it has
//! been migrated. `testing/golden/0.5.0/capture-ids.sh` says what that ledger holds.

use std::fs;
use std::time::{Duration, SystemTime};

use mendlog_client::{AccountId, Control, Entry, Error, Outcome, Sender, Transfer, Uuid};

use crate::after_restore::resending;
use crate::cluster::{Cluster, Ran};
use crate::id_window::forget;
use crate::members::operate;
use crate::migration::{carry_out, start_late, unpack};
use crate::roles::run_as;

/// A transfer of 5 from account 1 to account 2, which the release accepted.
#[derive(Debug)]
pub struct OldPayment {
    /// `level-3`, `forgotten` or `recent`. Only the last was in the ID window at the migration.
    pub stage: String,
    /// `bank-1` or `operator`.
    pub sender: String,
    /// `version-7`, `undated`, `dated`, `far-ahead` or `hold`.
    pub kind: String,
    pub transfer: Transfer,
}

/// One replica with TLS and an ID window of two seconds, restored from that ledger's archive and opened.
pub async fn migrated() -> (Cluster, Vec<OldPayment>) {
    let (cluster, payments) = migrated_and_closed().await;
    operate(&cluster, "open").assert_ok();
    reconcile(&cluster).await;
    (cluster, payments)
}

async fn migrated_and_closed() -> (Cluster, Vec<OldPayment>) {
    let mut cluster = unpack("ids", 1);
    let archive = "--archive=file:///proc/self/cwd/archive";
    carry_out(&cluster, &format!("restore --data 0 --gone 0 {archive}"));
    cluster.certify();
    start_late(cluster.add_flags([archive.into()]), operate).await;
    let listed = fs::read_to_string(cluster.root().join("said/payments.txt")).unwrap();
    (cluster, listed.lines().map(parse).collect())
}

async fn reconcile(cluster: &Cluster) {
    let incarnation = cluster.client().incarnation().await.unwrap();
    for sender in ["--default", "--bank 1", "--bank 2"] {
        let word = format!("limits set {sender} --reconciled {incarnation}");
        operate(cluster, &word).assert_ok();
    }
}

/// The one of `payments` with this stage, sender and kind.
pub fn find(payments: &[OldPayment], name: [&str; 3]) -> Transfer {
    let is_named = |it: &&OldPayment| [&it.stage, &it.sender, &it.kind] == name;
    payments.iter().find(is_named).unwrap().transfer.clone()
}

fn parse(line: &str) -> OldPayment {
    let words = Vec::from_iter(line.split_whitespace());
    let (from, to) = (AccountId(1), AccountId(2));
    let transfer = match words[2] {
        "hold" => Transfer::hold(from, to, 5, Duration::from_secs(30 * 86_400)),
        _ => Transfer::new(from, to, 5),
    };
    let id: Uuid = words[3].parse().unwrap();
    let date = |it: &&str| SystemTime::UNIX_EPOCH + Duration::from_secs(it.parse().unwrap());
    OldPayment {
        stage: words[0].into(),
        sender: words[1].into(),
        kind: words[2].into(),
        transfer: match words.get(4).map(date) {
            Some(date) => transfer.with_id_and_date(id, date),
            None => transfer.with_id(id),
        },
    }
}

/// What has been paid from account 1.
pub async fn spent(cluster: &Cluster) -> i64 {
    let account = cluster.client().account(AccountId(1)).await.unwrap();
    -account.unwrap().balance
}

/// Waits for the release's holds to expire, and asserts that no other has been placed.
async fn assert_holds_nothing(cluster: &Cluster) {
    crate::cluster::eventually(async || {
        let account = cluster.client().account(AccountId(1)).await.unwrap();
        let held = account.unwrap().held;
        (held == 0).then_some(()).ok_or(format!("{held} is held"))
    })
    .await;
}

#[tokio::test]
async fn the_commands_pay_no_old_id_again_for_either_sender() {
    let (cluster, payments) = migrated().await;
    let incarnation = cluster.client().incarnation().await.unwrap();
    let resent = format!("--incarnation {incarnation}");
    let before = spent(&cluster).await;
    for is_after_window in [false, true] {
        if is_after_window {
            forget(&cluster).await;
        }
        for payment in &payments {
            let verb = match payment.kind.as_str() {
                "hold" => "hold --timeout 30days",
                _ => "pay",
            };
            let id = payment.transfer.id;
            for sender in ["bank-1", "operator"] {
                let line = format!("{verb} --from 1 --to 2 --amount 5 --id {id} {resent}");
                let ran = run_as(&cluster, sender, &line);
                let what = format!("{sender} repeats {payment:?}: {ran:?}");
                assert!(matches!(ran.code, Some(0 | 6)), "{what}");
                assert_eq!(spent(&cluster).await, before, "{what}");
            }
        }
        assert_holds_nothing(&cluster).await;
    }
}

/// Bug S60. The state machine's tests show that such an entry refuses a repeat on the ID's own date.
#[tokio::test]
async fn the_ids_that_were_forgotten_before_their_own_dates_are_in_use_again() {
    let (cluster, payments) = migrated().await;
    let end = cluster.replica(0).status().await.unwrap().commit_position;
    operate(&cluster, "level raise 7").assert_ok();
    let incarnation = cluster.client().incarnation().await.unwrap();
    let mut feed = cluster.client().read_log(end).in_incarnation(incarnation);
    let since = feed.next().await.unwrap().unwrap();
    assert!(
        since
            .iter()
            .all(|it| it.transfer().is_none_or(|it| it.id.is_nil()))
    );
    forget(&cluster).await;

    let bank = resending(&cluster.client_as("certs/bank-1")).await;
    for sender in ["bank-1", "operator"] {
        let payment = find(&payments, ["level-3", sender, "far-ahead"]);
        let in_use = bank
            .transfers_in_use(Some(Sender::Own), &[payment.id])
            .await;
        assert_eq!(in_use.unwrap().entries.len(), 1, "{sender}");
        let receipts = bank.submit(vec![payment]).await.unwrap();
        let receipt = receipts.iter().next().unwrap();
        assert!(
            receipt.outcome == Outcome::Accepted && receipt.earlier,
            "{receipt:?}"
        );
    }
}

/// Bug S60.
#[tokio::test]
async fn a_ledger_that_is_opened_through_the_api_takes_no_version_7_id_until_the_check() {
    let (cluster, payments) = migrated_and_closed().await;
    let operator = cluster.client();
    let incarnation = operator.incarnation().await.unwrap();
    for control in [
        Control::Open { incarnation },
        Control::RaiseLevel { level: 7 },
    ] {
        let client = operator.with_deadline(Duration::from_secs(600));
        let receipts = client.apply_controls(vec![control]).await.unwrap();
        receipts.all_accepted().unwrap();
    }
    reconcile(&cluster).await;
    let before = spent(&cluster).await;
    let bank = resending(&cluster.client_as("certs/bank-1")).await;
    let early = find(&payments, ["level-3", "bank-1", "far-ahead"]);
    let new = Transfer::new(AccountId(1), AccountId(2), 1);
    for transfer in [&early, &new] {
        let answer = bank.pay(transfer.clone()).await;
        assert!(matches!(answer, Err(Error::Precondition(_))), "{answer:?}");
    }
    let notices = cluster.replica(0).status().await.unwrap().notices;
    assert!(notices.concat().contains("run `mendlog level raise 7`"));

    operate(&cluster, "open").assert_ok();
    for transfer in [early, new] {
        bank.pay(transfer).await.unwrap();
    }
    assert_eq!(spent(&cluster).await, before + 1);
}

/// Bug S60.
#[tokio::test]
async fn only_the_command_raises_a_ledger_that_has_forgotten_history_from_below_level_4() {
    let mut cluster = unpack("ids-at-5", 1);
    start_late(&mut cluster, Cluster::run).await;
    let client = cluster.client();
    crate::cluster::eventually(async || {
        let answer = client.apply_controls(vec![Control::RaiseLevel { level: 6 }]);
        let refusal = answer.await.unwrap_err().to_string();
        let names_command = refusal.contains("run `mendlog level raise 6`");
        names_command.then_some(()).ok_or(refusal)
    })
    .await;
    let before = spent(&cluster).await;
    let id_with_date = |value| Control::SetLimit {
        bank: None,
        limit: mendlog_client::Limit::IdWithDate,
        value,
    };
    let set = client
        .apply_controls(vec![id_with_date(Some(1))])
        .await
        .unwrap();
    let set = *set.iter().collect::<Vec<_>>().first().unwrap();
    assert_eq!(set.outcome, Outcome::Accepted);

    let raise = cluster.run("level raise 7");
    assert!(raise.stderr.contains("note: at level 6,"), "{raise:?}");
    raise.assert_ok();

    // The old IDs must be kept for good before the raise, since the command may be killed just after it.
    let incarnation = client.incarnation().await.unwrap();
    let mut feed = client.read_log(set.position).in_incarnation(incarnation);
    let since = feed.next().await.unwrap().unwrap();
    let cleared = since.iter().position(|it| {
        it.operation == Some(mendlog_client::Operation::Control(id_with_date(None)))
    });
    let logged = since
        .iter()
        .position(|it| it.outcome == Some(Outcome::TooOld));
    assert!(cleared.unwrap() < logged.unwrap());
    let listed = fs::read_to_string(cluster.root().join("said/payments.txt")).unwrap();
    let payments = Vec::from_iter(listed.lines().map(parse));
    let early = find(&payments, ["level-3", "operator", "far-ahead"]);
    for transfer in [early, Transfer::new(AccountId(1), AccountId(2), 1)] {
        client.pay(transfer).await.unwrap();
    }
    assert_eq!(spent(&cluster).await, before + 1);
}

#[tokio::test]
async fn a_program_that_sends_an_old_transfer_again_pays_nothing() {
    let (cluster, payments) = migrated().await;
    let before = spent(&cluster).await;
    for is_after_window in [false, true] {
        if is_after_window {
            forget(&cluster).await;
        }
        for payment in &payments {
            for sender in ["bank-1", "operator"] {
                let client = resending(&cluster.client_as(&format!("certs/{sender}"))).await;
                let answer = client.pay(payment.transfer.clone()).await;
                if payment.stage == "recent" && ["dated", "hold"].contains(&&*payment.kind) {
                    let again = payment.transfer.clone();
                    let id = again.id;
                    let _any = client
                        .pay(again.with_id_and_date(id, SystemTime::now()))
                        .await;
                }
                let what = format!("{sender} repeats {payment:?}: {answer:?}");
                assert_eq!(spent(&cluster).await, before, "{what}");
                let is_firsts_repeat = payment.stage == "recent" && payment.sender == sender;
                assert!(
                    answer.is_ok() || is_after_window || !is_firsts_repeat,
                    "{what}"
                );
            }
        }
        assert_holds_nothing(&cluster).await;
    }
}

#[tokio::test]
async fn only_a_party_is_shown_the_operators_old_transfer() {
    let (cluster, payments) = migrated().await;
    let uses = async |bank: u32, id| {
        let client = cluster.client_as(&format!("certs/bank-{bank}"));
        let found = client.find_transfers(Some(Sender::Own), &[id]).await;
        found.unwrap().entries.len()
    };
    for stage in ["forgotten", "recent"] {
        let id = find(&payments, [stage, "operator", "dated"]).id;
        assert_eq!([uses(1, id).await, uses(3, id).await], [1, 0], "{stage}");
    }

    let id = find(&payments, ["recent", "operator", "undated"]).id;
    let changed = Transfer::new(AccountId(1), AccountId(2), 6).with_id(id);
    let answer = cluster.client_as("certs/bank-1").pay(changed).await;
    assert!(matches!(answer, Err(Error::Precondition(_))), "{answer:?}");
    let line = format!("pay --from 1 --to 2 --amount 6 --id {id}");
    run_as(&cluster, "bank-1", &line).assert_fails(6, "already used");
}

#[tokio::test]
async fn a_post_or_void_of_a_closed_hold_never_closes_another_senders() {
    let (cluster, payments) = migrated().await;
    assert_holds_nothing(&cluster).await;
    let later = Transfer {
        id_checked: true,
        created_at: None,
        ..find(&payments, ["recent", "operator", "hold"])
    };
    let id = later.id;
    cluster.client_as("certs/bank-1").pay(later).await.unwrap();

    for verb in ["post", "void"] {
        let line = format!("{verb} {id} --sender operator");
        run_as(&cluster, "bank-2", &line).assert_fails(4, "another has since been placed");
    }
    run_as(&cluster, "bank-2", &format!("post {id} --sender 1")).assert_ok();
}

/// Bugs K25 and W210.
#[tokio::test]
async fn a_random_id_that_the_ledger_cannot_verify_is_paid_once_the_command_has_searched_for_it() {
    let (cluster, payments) = migrated().await;
    let operators = find(&payments, ["recent", "operator", "undated"]).id;
    for id in [Uuid::new_v4(), operators] {
        let onward = Transfer::new(AccountId(2), AccountId(1), 1).with_id(id);
        let answer = cluster.client_as("certs/bank-2").pay(onward).await;
        assert!(matches!(answer, Err(Error::Precondition(_))), "{answer:?}");

        let line = format!("pay --from 2 --to 1 --amount 1 --id {id}");
        let [first, again] = [(); 2].map(|()| run_as(&cluster, "bank-2", &line).assert_ok());
        assert!(first.starts_with("paid"), "{first}");
        assert!(again.starts_with("already paid"), "{again}");
    }
}

/// Below level 4 a leaf has the exact reason for a refusal.
#[tokio::test]
async fn a_payee_gets_no_receipt_that_shows_the_payers_lack_of_funds() {
    let (cluster, _) = migrated().await;
    let mut feed = cluster.client().read_log(0);
    let entries = feed.next().await.unwrap().unwrap();
    let is_refused = |it: &&Entry| it.outcome == Some(Outcome::InsufficientFunds);
    let position = entries.iter().find(is_refused).unwrap().position;

    let get = format!("receipt get --position {position}");
    run_as(&cluster, "bank-3", &get).assert_ok();
    assert_eq!(run_as(&cluster, "bank-2", &get).code, Some(4));
}

fn import(cluster: &Cluster, holder: &str, flags: &str, lines: &str) -> Ran {
    let text = format!("from,to,amount,reference\n{lines}");
    fs::write(cluster.root().join("file.csv"), text).unwrap();
    run_as(cluster, holder, &format!("import file.csv {flags}"))
}

/// The line `1,2,5,000417`, as a spreadsheet saves it.
const RESAVED: &str = "1,2,5,\"417\"\n";

#[tokio::test]
async fn a_file_that_was_imported_at_level_3_pays_nothing_again() {
    let (cluster, _) = migrated().await;
    let before = spent(&cluster).await;
    let lines = "1,2,5,000417\n1,2,7,Rent\n";
    for holder in ["bank-1", "operator"] {
        let flags = "--name May-2027 --deadline 1h";
        let said = import(&cluster, holder, flags, lines).assert_ok();
        assert!(said.contains("0 accepted, 2 accepted earlier"), "{said}");
        import(&cluster, holder, flags, RESAVED).assert_fails(2, "it resembles");
    }
    import(&cluster, "bank-1", "--name May-2027 --new", lines).assert_fails(2, "leave out --new");
    assert_eq!(spent(&cluster).await, before);
}

#[tokio::test]
async fn an_altered_file_is_noticed_although_its_first_run_left_no_marker() {
    let (cluster, _) = migrated().await;
    let before = spent(&cluster).await;
    for holder in ["bank-1", "operator"] {
        let ran = import(&cluster, holder, "--name may --deadline 1h", RESAVED);
        assert_eq!(spent(&cluster).await, before, "it was paid twice");
        ran.assert_fails(2, "line 2: it resembles");
    }

    // There are too many lines to search the archive for each, and the first is new.
    let longer = format!("{}1,2,5,000417\n", "1,3,1,Fee\n".repeat(1999));
    let ran = import(&cluster, "bank-1", "--name may --deadline 40s", &longer);
    assert_eq!(spent(&cluster).await, before, "paid twice below new lines");
    ran.assert_fails(6, "with --deadline ");
    let said = import(&cluster, "operator", "--name may --deadline 1h", &longer).assert_ok();
    assert!(said.contains("1999 accepted, 1 accepted earlier"), "{said}");
    import(&cluster, "bank-1", "--name june --deadline 1h", RESAVED).assert_ok();
    assert_eq!(spent(&cluster).await, before + 1999 + 5);
}

#[tokio::test]
async fn a_new_name_that_cannot_be_checked_in_time_runs_with_a_longer_deadline() {
    let (cluster, _) = migrated().await;
    let before = spent(&cluster).await;
    let lines = String::from_iter((1..=1500).map(|it| format!("1,2,1,Salary {it}\n")));
    let run = |flags: &str| {
        import(
            &cluster,
            "bank-1",
            &format!("{flags} --deadline 30s"),
            &lines,
        )
    };

    run("--name june").assert_fails(6, "with --deadline ");
    run("--name salaries").assert_fails(6, "with --deadline ");
    assert_eq!(spent(&cluster).await, before);
    import(&cluster, "bank-1", "--name june --deadline 10h", &lines).assert_ok();
    assert_eq!(spent(&cluster).await, before + 1500);
}
