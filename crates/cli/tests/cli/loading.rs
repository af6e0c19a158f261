//! `mendlog load` and `mendlog reconcile`: moving another system's ledger in.

use std::fmt::Write;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use mendlog_client::{
    AccountId, Client, Error, LogSearch, Outcome, Period, Transfer, TransferKind, Uuid,
};
use serde_json::Value;

use crate::cluster::{Cluster, eventually};
use crate::id_window::{empty_with_short_window, forget};
use crate::roles::run_as;

const ACCOUNTS: u64 = 100;
/// Enough for the command to print its progress.
const TRANSFERS: u64 = 100_000;
const LOAD: &str = "load accounts.csv transfers.csv holds.csv";
/// 2024-01-01, in seconds since 1970.
const START: u64 = 1_704_067_200;

fn write(cluster: &Cluster, name: &str, text: impl AsRef<[u8]>) {
    fs::write(cluster.root().join(name), text).unwrap();
}

fn id(nth: u64) -> Uuid {
    uuid::Builder::from_random_bytes(u128::from(nth + 1).to_be_bytes()).into_uuid()
}

/// The old system's `nth` payment. There is one each minute. Odd accounts are bank 2's, and even ones bank 1's.
fn payment(nth: u64) -> Transfer {
    let [from, to] = [nth, nth + 1 + nth / ACCOUNTS % 7].map(|it| AccountId(1 + it % ACCOUNTS));
    Transfer::new(from, to, 1 + nth % 997).with_id(id(nth))
}

/// Writes the files as PostgreSQL would, an hour east of UTC and in no useful order.
fn export_old_system(cluster: &Cluster) {
    let mut accounts = String::from("id,bank,currency\n");
    (1..=ACCOUNTS).for_each(|it| writeln!(accounts, "{it},{},GBP", 1 + it % 2).unwrap());
    let mut balances = [0; ACCOUNTS as usize + 1];
    let mut transfers = String::from("\u{feff}id,from,to,amount,created_at\r\n");
    for nth in (0..TRANSFERS).rev() {
        let it = payment(nth);
        let local = chrono::DateTime::from_timestamp((START + 60 * nth + 3600) as i64, 0);
        let local = local.unwrap().naive_utc();
        let (from, to) = (it.debit, it.credit);
        write!(
            transfers,
            "{},{from},{to},{},{local}+01\r\n",
            it.id, it.amount
        )
        .unwrap();
        balances[from.0 as usize] -= it.amount as i64;
        balances[to.0 as usize] += it.amount as i64;
    }
    let holds = format!(
        "id,from,to,amount,kind,created_at,expires_at\n\
         {},2,1,500,hold,2024-01-15 00:00:00+00,2124-01-15 00:00:00+00\n\
         {},2,1,70,hold,2024-01-16 00:00:00+00,2024-06-01 00:00:00+00\n",
        id(TRANSFERS),
        id(TRANSFERS + 1)
    );
    let mut expected = String::from("account,balance,held\n");
    for (account, balance) in balances.iter().enumerate().skip(1) {
        let held = if account == 2 { "570" } else { "" };
        writeln!(expected, "{account},{balance},{held}").unwrap();
    }
    write(cluster, "accounts.csv", accounts);
    write(cluster, "transfers.csv", transfers);
    write(cluster, "holds.csv", holds);
    write(cluster, "balances.csv", expected);
}

fn operate(cluster: &Cluster, line: &str) -> String {
    run_as(cluster, "operator", line).assert_ok()
}

fn json(cluster: &Cluster, holder: &str, line: &str) -> Value {
    serde_json::from_str(&run_as(cluster, holder, &format!("{line} --json")).assert_ok()).unwrap()
}

/// Starts the load, and returns once it has reported some progress.
fn start_loading(cluster: &Cluster) -> Child {
    let tls = "--tls-ca certs/ca.pem --tls-cert certs/operator.pem --tls-key certs/operator.key";
    let mut command = cluster.command();
    command.args(LOAD.split(' ')).args(tls.split(' '));
    let command = command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut load = command.spawn().unwrap();
    let mut line = String::new();
    let mut progress = BufReader::new(load.stderr.as_mut().unwrap());
    progress.read_line(&mut line).unwrap();
    assert!(line.ends_with("of 100002 transfers\n"), "{line}");
    load
}

async fn whole_feed(client: &Client) -> Vec<mendlog_client::Entry> {
    let mut feed = client.read_log(0);
    let mut entries = Vec::new();
    while let Some(page) = feed.next().await.unwrap() {
        entries.extend(page);
    }
    entries
}

#[tokio::test]
async fn a_migration_survives_kills_keeps_its_dates_and_pays_nothing_again() {
    let mut cluster = Cluster::certified(3);
    cluster.start(cluster.all()).settle().await;
    export_old_system(&cluster);
    let mut first = start_loading(&cluster);
    first.kill().unwrap();
    cluster.kill(cluster.all());
    first.wait().unwrap();
    cluster.start(cluster.all()).settle().await;
    let resumed = json(&cluster, "operator", LOAD);
    assert!(resumed["transfers_earlier"].as_u64() >= Some(TRANSFERS / 10));
    assert_eq!(
        json(&cluster, "operator", LOAD)["transfers_earlier"],
        TRANSFERS + 2
    );
    assert_eq!(
        operate(&cluster, "reconcile balances.csv"),
        "All 100 accounts agree.\n"
    );

    let pay = "pay --from 2 --to 1 --amount 1 --deadline 2s";
    assert_eq!(run_as(&cluster, "bank-1", pay).code, Some(5));
    assert!(operate(&cluster, "open").contains("Nothing more can be loaded"));
    run_as(&cluster, "operator", LOAD).assert_fails(3, "this ledger is open, so");
    run_as(&cluster, "bank-1", "load accounts.csv").assert_fails(1, "only the operator");

    // The hold that was overdue expires now. The other is posted by its payee, in the first cycle.
    let bank = |number: u32| cluster.client_as(&format!("certs/bank-{number}"));
    eventually(
        async || match bank(1).account(AccountId(2)).await.unwrap() {
            Some(account) if account.held == 500 => Ok(()),
            other => Err(format!("{other:?}")),
        },
    )
    .await;
    let hold_id = id(TRANSFERS);
    let post = Transfer {
        kind: TransferKind::Post { hold_id },
        ..Transfer::new(AccountId(2), AccountId(1), 400)
    };
    bank(2).pay(post).await.unwrap();
    let again = bank(2).submit(vec![payment(0)]).await.unwrap();
    let again = again.iter().next().unwrap();
    assert!(again.earlier && again.outcome == Outcome::Accepted);

    let log = whole_feed(&cluster.client()).await;
    let loaded = Vec::from_iter(log.iter().filter(|it| it.loaded_at.is_some()));
    assert_eq!(loaded.len() as u64, TRANSFERS + 2);
    assert!(loaded.is_sorted_by_key(|it| it.time));
    let refusals = log.iter().filter_map(|it| it.outcome);
    let refusals = Vec::from_iter(refusals.filter(|&it| it != Outcome::Accepted));
    assert_eq!(refusals, [Outcome::NotPermitted, Outcome::DuplicateId]);
    let feed = whole_feed(&bank(2)).await;
    let payments = Vec::from_iter(feed.iter().filter_map(|it| Some(it.payment()?.amount)));
    assert_eq!(payments, [400]);

    let day = json(
        &cluster,
        "bank-2",
        "statement 1 --since 2024-01-02 --until 2024-01-03T00:00:00Z --limit 999",
    );
    let touches = |it: &u64| [payment(*it).debit, payment(*it).credit].contains(&AccountId(1));
    let change = |it: Transfer| it.amount as i64 * if it.debit.0 == 1 { -1 } else { 1 };
    let entries = day["entries"].as_array().unwrap();
    let times = Vec::from_iter(entries.iter().rev().map(|it| it["time"].to_string()));
    let due = (1440..=2880)
        .filter(touches)
        .map(|it| (START + 60 * it) * 1_000_000_000);
    assert_eq!(times, Vec::from_iter(due.map(|it| it.to_string())));
    let closing: i64 = (0..=2880).filter(touches).map(payment).map(change).sum();
    assert_eq!(day["closing_balance"], closing);
    let range = "--since 2024-01-01T00:00:00Z --until 2024-01-01T00:00:59Z";
    assert_eq!(
        json(&cluster, "operator", &format!("find {range}"))["transfer"]["id"],
        id(0).to_string()
    );
    run_as(&cluster, "bank-2", &format!("find {range}")).assert_fails(4, "what was loaded");
    run_as(&cluster, "bank-2", &format!("lookup {} {range}", id(0))).assert_ok();
    let at = json(
        &cluster,
        "operator",
        "export --at 2024-01-03T00:00:00Z --to past --format csv",
    );
    let past = format!("past/balances-{}/balances.csv", at["position"]);
    let past = fs::read_to_string(cluster.root().join(past)).unwrap();
    assert!(
        past.lines()
            .nth(1)
            .unwrap()
            .ends_with(&format!(",{closing}")),
        "{past}"
    );

    let keys = eventually(
        async || match run_as(&cluster, "operator", "receipt keys") {
            ran if ran.code == Some(0) => Ok(ran.stdout),
            ran => Err(ran.stderr),
        },
    );
    write(&cluster, "keys", keys.await);
    let get = format!("receipt get {} --keys keys --output receipt", id(0));
    run_as(&cluster, "bank-2", &get).assert_ok();
    let shown = cluster
        .run("receipt verify receipt --keys keys")
        .assert_ok();
    assert!(
        shown.contains("2024-01-01T00:00:00") && shown.contains("loaded"),
        "{shown}"
    );

    // Both exports check their entries against the cycle's totals.
    operate(&cluster, "cycle close 1");
    let cycle = run_as(&cluster, "bank-2", "cycle export 1").assert_ok();
    assert_eq!(cycle.lines().count(), 2, "{cycle}");
    operate(&cluster, "export --to books --format csv");
    let rows = fs::read_to_string(cluster.root().join("books/cycle-1/entries.csv")).unwrap();
    let row = rows
        .lines()
        .find(|it| it.contains(&id(0).to_string()))
        .unwrap();
    assert!(
        row.contains(",\"2024-01-01T00:00:00") && !row.ends_with(",0,\"false\""),
        "{row}"
    );
}

#[tokio::test]
async fn a_bad_line_is_named_and_the_load_goes_on_once_it_is_corrected() {
    let cluster = Cluster::of(1).await;
    write(
        &cluster,
        "accounts.csv",
        "id,bank,currency\n1,1,GBP\n2,2,GBP\n3,2,EUR\n",
    );
    let load_with = |flags: &str, lines: &[&str]| {
        let text = format!("id,from,to,amount,created_at\n{}\n", lines.join("\n"));
        write(&cluster, "t.csv", text.replace("ID", &id(1).to_string()));
        cluster.run(&format!("load accounts.csv t.csv {flags}"))
    };
    let load = |lines: &[&str]| load_with("", lines);
    let [first, last] = [",1,2,5,2024-01-01T00:00:00Z", ",2,1,1,2024-01-03T00:00:00Z"];
    let second = "ID,1,2,70,2024-01-02T00:00:00Z";
    load(&[first, "ID,1,9,70,2024-01-02T00:00:00Z", last])
        .assert_fails(2, "line 3 of t.csv: there is no account 9");
    load(&[first, "ID,1,3,70,2024-01-02T00:00:00Z", last])
        .assert_fails(3, "line 3 of t.csv: the accounts' currencies differ");
    cluster
        .run("open")
        .assert_fails(3, "its load has not finished");
    let log = cluster.run("log").assert_ok();
    assert!(
        log.contains("its load had stopped at an earlier line"),
        "{log}"
    );
    write(&cluster, "other.csv", "id,bank,currency\n1,7,GBP\n");
    let other = cluster.run("load other.csv");
    other.assert_fails(3, "account 1 is open already, for bank 1 in GBP");
    let said = load(&[first, second, last]).assert_ok();
    assert!(said.contains("had loaded 3 and 1"), "{said}");

    // What has been loaded cannot be changed, left out or preceded. Bugs S322 and S341.
    let changed_ids = second.replace(",70,", ",71,");
    load(&[first, &changed_ids, last]).assert_fails(2, "line 3 of t.csv differs");
    load(&[first, last]).assert_fails(2, "line 3 of t.csv differs");
    load(&[first, second]).assert_fails(2, "has loaded more than the files have");
    load(&[]).assert_fails(2, "has loaded more than the files have");
    cluster.run("load accounts.csv").assert_ok();
    cluster
        .run("open")
        .assert_fails(3, "its load has not finished");
    for altered in [
        ",1,2,500,2024-01-01T00:00:00Z",
        ",1,2,5,2024-02-01T00:00:00Z",
    ] {
        load(&[altered]).assert_fails(2, "line 2 of t.csv differs");
    }
    let after = &said[said.find("--after").unwrap()..];
    let add = |line| load_with(after.split('.').next().unwrap(), &[line]);
    add(",1,2,9,2023-01-01T00:00:00Z")
        .assert_fails(2, "line 2 of t.csv: it is from before 2024-01-03");
    add("ID,1,2,70,2024-01-04T00:00:00Z")
        .assert_fails(3, "line 2 of t.csv: the transfer at position");
    add("ID,1,2,8,2024-01-04T00:00:00Z").assert_fails(3, "line 2 of t.csv: the ID is already used");
    // A later file may begin at the very time at which the last one ended.
    for _ in 0..2 {
        add(",2,1,4,2024-01-03T00:00:00Z").assert_ok();
    }

    write(&cluster, "b.csv", "account,balance\n1,-70\n2,70\n");
    cluster.run("reconcile b.csv").assert_ok();
    write(
        &cluster,
        "b.csv",
        "account,balance,currency\n2,71,GBP\n3,0,USD\n4,0,GBP\n",
    );
    let ran = cluster
        .run("reconcile b.csv --json")
        .assert_fails(1, "4 of 4 accounts differ");
    assert_eq!(
        ran.stdout,
        r#"{"account":1,"line":null,"field":"balance","file":null,"ledger":"-70"}
{"account":2,"line":2,"field":"balance","file":"71","ledger":"70"}
{"account":3,"line":3,"field":"currency","file":"USD","ledger":"EUR"}
{"account":4,"line":4,"field":"balance","file":"0","ledger":null}
"#
    );
}

/// Bug S370.
#[tokio::test]
async fn a_loaded_hold_of_over_30_days_can_be_repeated_and_a_new_one_cannot_be_placed() {
    let cluster = Cluster::of(1).await;
    let hold = |nth| format!("{},1,2,5,hold,7776000\n", id(nth));
    let header = "id,from,to,amount,kind,timeout_seconds\n";
    write(&cluster, "a.csv", "id,bank,currency\n1,1,GBP\n2,2,GBP\n");
    write(&cluster, "old.csv", [header, &hold(1)].concat());
    write(&cluster, "new.csv", [header, &hold(1), &hold(2)].concat());
    let load = "load a.csv old.csv --created-at 2024-01-01T00:00:00Z";
    cluster.run(load).assert_ok();
    cluster.run("open").assert_ok();

    let client = cluster.client();
    let long = Transfer::hold(
        AccountId(1),
        AccountId(2),
        5,
        Duration::from_secs(7_776_000),
    );
    let (again, new) = tokio::join!(client.pay(long.clone().with_id(id(1))), client.pay(long));
    assert!(again.is_ok(), "{again:?}");
    assert!(matches!(new, Err(Error::Invalid(_))), "{new:?}");

    let command = "hold --from 1 --to 2 --amount 5 --timeout 90days";
    cluster.run(command).assert_fails(2, "30 days");
    cluster
        .run(&format!("{command} --id {}", id(1)))
        .assert_ok();
    let said = cluster.run("import old.csv").assert_ok();
    assert!(said.contains("1 accepted earlier"), "{said}");
    cluster
        .run("import new.csv")
        .assert_fails(2, "line 3: a hold's timeout");
}

#[tokio::test]
async fn searches_and_feeds_keep_to_their_times_among_a_loads_accounts_and_refusals() {
    let cluster = Cluster::of(1).await;
    let accounts = "id,bank,currency\n1,1,GBP\n2,2,GBP\n3,2,EUR\n";
    write(&cluster, "a.csv", accounts);
    for (payee, code) in [(3, 3), (2, 0)] {
        let lines = [(2, 1), (payee, 2), (2, 3)];
        let lines = lines.map(|(to, day)| format!("1,{to},{day},2024-01-0{day}T00:00:00Z\n"));
        write(
            &cluster,
            "t.csv",
            format!("from,to,amount,created_at\n{}", lines.concat()),
        );
        assert_eq!(cluster.run("load a.csv t.csv").code, Some(code));
    }
    let early = cluster.run("position-at 2024-02-01");
    early.assert_fails(2, "can still be loaded");
    cluster.run("open").assert_ok();

    let positions = |line: &str| {
        let text = cluster.run(&format!("{line} --json")).assert_ok();
        let entries = text
            .lines()
            .map(|it| serde_json::from_str::<Value>(it).unwrap());
        Vec::from_iter(entries.map(|it| it["position"].as_u64().unwrap()))
    };
    let log = whole_feed(&cluster.client()).await;
    let those = |test: fn(&mendlog_client::Entry) -> bool| {
        Vec::from_iter(log.iter().filter(|it| test(it)).map(|it| it.position))
    };
    let loaded = those(|it| it.loaded_at.is_some());
    let refused = those(|it| it.loaded_at.is_none() && it.transfer().is_some());
    assert_eq!((loaded.len(), refused.len()), (3, 2));
    for command in ["find", "log"] {
        let range = "--since 2024-01-01 --until 2024-02-01";
        assert_eq!(positions(&format!("{command} {range}")), loaded);
    }
    assert_eq!(positions("find --since 1h"), refused);
    let others = those(|it| it.loaded_at.is_none());
    assert_eq!(positions("log --since 2025-01-01"), others);
}

#[tokio::test]
async fn a_quiet_ledger_exports_two_moments_and_refuses_one_that_has_not_come() {
    let cluster = Cluster::of(1).await;
    write(&cluster, "a.csv", "id,bank,currency\n1,1,GBP\n2,2,GBP\n");
    write(&cluster, "t.csv", "from,to,amount\n1,2,5\n");
    cluster
        .run("load a.csv t.csv --created-at 2024-01-01")
        .assert_ok();
    cluster.run("open").assert_ok();
    let export = |time: &str| cluster.run(&format!("export --at {time} --to books"));
    assert!(export("2024-02-01").assert_ok().contains("Wrote 2"));
    assert!(export("2024-02-02").assert_ok().contains("already"));
    let soon = std::time::SystemTime::now() + Duration::from_secs(1);
    export(&humantime::format_rfc3339(soon).to_string()).assert_ok();
    assert!(std::time::SystemTime::now() > soon);
    export("2200-01-01").assert_fails(2, "that time has not come yet");
    // A replica of 0.6.0 gives the same answer for a past time on a quiet ledger.
    let ahead = cluster.run("position-at 2200-01-01");
    ahead.assert_fails(2, "or the replica runs 0.6.0");
}

#[tokio::test]
async fn open_refuses_after_a_load_that_failed_before_it_sent_a_line() {
    let cluster = Cluster::of(1).await;
    let assert_stays_closed = || {
        let ran = cluster.run("open");
        ran.assert_fails(3, "its load has not finished");
    };
    let transfers = |name, line: &str| {
        write(
            &cluster,
            name,
            format!("from,to,amount,created_at\n{line}\n"),
        );
    };
    write(&cluster, "a.csv", "id,bank,currency\n1,1,GBP\n2,2,GBP\n");
    transfers("history.csv", "1,2,5,2024-01-01T00:00:00Z");
    transfers("no-account.csv", "1,9,5,2024-01-02T00:00:00Z");
    transfers("malformed.csv", "1,2,five,2024-01-02T00:00:00Z");
    // On a new ledger, after accounts, and after transfers.
    for good in ["load a.csv", "load history.csv", "load a.csv history.csv"] {
        cluster.run("load malformed.csv").assert_fails(2, "line 2");
        assert_stays_closed();
        cluster.run(good).assert_ok();
    }
    for bad in ["no-account.csv", "missing.csv"] {
        assert_ne!(cluster.run(&format!("load {bad}")).code, Some(0));
        assert_stays_closed();
        let said = cluster.run("load a.csv").assert_ok();
        assert!(said.contains("repeat the last load of transfers"), "{said}");
        assert_stays_closed();
        cluster.run("load history.csv").assert_ok();
    }
    // Neither of these undoes a finished load.
    cluster.run("load a.csv").assert_ok();
    let dry = cluster.run("load malformed.csv --dry-run");
    dry.assert_fails(2, "line 2");
    cluster.run("open").assert_ok();
}

/// How many transfers a search finds from `since` on, if only its first page has that time, as in the clients of 0.6.0.
fn found_by_old_paging(
    cluster: &Cluster,
    since: u64,
    accepted_only: bool,
    limit: u32,
) -> Result<usize, String> {
    let url = format!(
        "http://{}/mendlog.v1.LedgerService/SearchLog",
        cluster.address(0)
    );
    let mut request = serde_json::json!({"since": (since * 1_000_000_000).to_string()});
    let mut found = 0;
    loop {
        request["acceptedOnly"] = accepted_only.into();
        request["limit"] = limit.into();
        let page = crate::curl::call(std::process::Command::new("curl"), &url, &request)?;
        found += page["entries"].as_array().map_or(0, Vec::len);
        let [through, last] = ["throughPosition", "lastPosition"].map(|it| &page[it]);
        if through == last {
            return Ok(found);
        }
        request = serde_json::json!({"afterPosition": through, "lastPosition": last});
    }
}

/// Loads a payment for each of these minutes after `START`. The earlier runs' must be among them.
fn load_minutes(cluster: &Cluster, minutes: std::ops::Range<u64>) {
    let mut text = String::from("from,to,amount,created_at\n");
    for nth in minutes {
        let time = std::time::UNIX_EPOCH + Duration::from_secs(START + 60 * nth);
        writeln!(text, "1,2,1,{}", humantime::format_rfc3339(time)).unwrap();
    }
    write(cluster, "a.csv", "id,bank,currency\n1,1,GBP\n2,2,GBP\n");
    write(cluster, "t.csv", text);
    cluster.run("load a.csv t.csv").assert_ok();
}

#[tokio::test]
async fn a_searchs_first_page_passes_the_older_transfers_of_every_run_of_a_load() {
    let cluster = Cluster::of(1).await;
    load_minutes(&cluster, 0..3_000);
    load_minutes(&cluster, 0..6_000);
    cluster.run("open").assert_ok();
    for accepted_only in [true, false] {
        let found = found_by_old_paging(&cluster, START + 60 * 5_990, accepted_only, 100);
        assert_eq!(found, Ok(10));
    }
}

/// Bug S711.
#[tokio::test]
async fn old_paging_keeps_to_its_range_after_a_load_of_many_accounts() {
    let cluster = Cluster::of(1).await;
    // More than one page of a search reads.
    let accounts = String::from_iter((3..300_000).map(|it| format!("{it},1,GBP\n")));
    write(
        &cluster,
        "many.csv",
        format!("id,bank,currency\n{accounts}"),
    );
    cluster.run("load many.csv").assert_ok();
    load_minutes(&cluster, 0..5);
    cluster.run("open").assert_ok();
    for accepted_only in [true, false] {
        let found = found_by_old_paging(&cluster, START + 60 * 4, accepted_only, 100);
        assert_eq!(found, Ok(1));
    }
}

/// Bug S711.
#[tokio::test]
async fn old_paging_is_refused_if_refused_lines_fill_its_first_page() {
    let cluster = Cluster::of(1).await;
    write(&cluster, "a.csv", "id,bank,currency\n1,1,GBP\n2,2,GBP\n");
    let closing = |nth| format!("1,2,5,post,{},2020-01-01T00:00:00Z\n", id(nth));
    let closings = closing(1) + &closing(2);
    write(
        &cluster,
        "bad.csv",
        format!("from,to,amount,kind,hold_id,created_at\n{closings}"),
    );
    assert_ne!(cluster.run("load a.csv bad.csv").code, Some(0));
    load_minutes(&cluster, 0..5);
    cluster.run("open").assert_ok();
    let since = START + 60 * 4;

    assert_eq!(found_by_old_paging(&cluster, since, false, 100), Ok(3));
    assert_eq!(found_by_old_paging(&cluster, since, true, 1), Ok(1));
    let refusal = Err("failed_precondition".to_owned());
    assert_eq!(found_by_old_paging(&cluster, since, false, 1), refusal);

    let since = Some(std::time::UNIX_EPOCH + Duration::from_secs(since));
    let mut next = Some(LogSearch {
        period: Period { since, until: None },
        limit: 1,
        ..LogSearch::default()
    });
    let (client, mut found) = (cluster.client(), 0);
    while let Some(search) = next {
        let page = client.search_log(&search).await.unwrap();
        found += page.entries.len();
        next = search.after(&page);
    }
    assert_eq!(found, 3);
}

/// Bug S713.
#[tokio::test]
async fn a_load_is_resumed_although_an_earlier_run_trimmed_its_references() {
    let cluster = Cluster::of(1).await;
    write(&cluster, "a.csv", "id,bank,currency\n1,1,GBP\n2,2,GBP\n");
    let load = |references: &[&str]| {
        let line = |it| format!("1,2,5,2024-01-01T00:00:00Z,\"{it}\"\n");
        let lines = String::from_iter(references.iter().map(line));
        write(
            &cluster,
            "t.csv",
            format!("from,to,amount,created_at,reference\n{lines}"),
        );
        cluster.run("load a.csv t.csv")
    };
    load(&["Invoice 88"]).assert_ok();
    let ran = load(&["Invoice 88 ", "Invoice 89 "]);
    assert!(ran.stderr.contains("1 of the references"), "{ran:?}");
    ran.assert_ok();
    load(&["Invoice 88 ", "Invoice 89"]).assert_fails(2, "line 3");
    load(&["Invoice 87 ", "Invoice 89 "]).assert_fails(2, "line 2");
    let paid = cluster.client().account(AccountId(2)).await.unwrap();
    assert_eq!(paid.unwrap().balance, 10);
}

#[tokio::test]
async fn a_cursor_beyond_the_log_is_refused_whatever_else_the_request_has() {
    let cluster = Cluster::of(1).await;
    write(&cluster, "a.csv", "id,bank,currency\n1,1,GBP\n");
    cluster.run("import a.csv").assert_ok();
    for line in [
        format!("log --after {}", u64::MAX),
        "log --after 500 --until 2024-01-01".to_owned(),
        "find --after 500 --since 1h".to_owned(),
    ] {
        let ran = cluster.run(&line);
        assert!(
            ran.stderr.contains("beyond the end of the log"),
            "{line}: {}",
            ran.stderr
        );
    }
}

#[tokio::test]
async fn the_post_of_a_long_loaded_hold_can_be_repeated_after_the_id_window() {
    let cluster = empty_with_short_window([]).await;
    let accounts = (1..=4).map(|it| format!("{it},1,GBP,99999999\n"));
    let accounts = String::from_iter(accounts);
    write(
        &cluster,
        "a.csv",
        format!("id,bank,currency,overdraft_limit\n{accounts}"),
    );
    let (hold, post) = (id(1), id(2));
    let lines = format!(
        "id,from,to,amount,kind,timeout_seconds,hold_id,created_at\n\
         {hold},1,2,5,hold,9000000,,2024-01-01T00:00:00Z\n\
         {post},1,2,5,post,,{hold},2024-03-01T00:00:00Z\n"
    );
    write(&cluster, "t.csv", lines);
    cluster.run("load a.csv t.csv").assert_ok();
    cluster.run("open").assert_ok();
    forget(&cluster).await;
    let said = cluster.run(&format!("post {hold} --id {post}")).assert_ok();
    assert!(said.contains("already posted 5"), "{said}");
}

/// Bug U31.
#[tokio::test]
async fn an_import_repeats_a_loaded_payment_whose_reference_has_spaces_around_it() {
    let cluster = Cluster::of(1).await;
    let accounts = "id,bank,currency,overdraft_limit\n1,1,GBP,100\n2,2,GBP,0\n";
    write(&cluster, "accounts.csv", accounts);
    let line = format!("{},1,2,5,2024-01-15 00:00:00+00,\" Invoice 88 \"", id(0));
    let file = format!("id,from,to,amount,created_at,reference\n{line}\n");
    write(&cluster, "transfers.csv", file);
    cluster.run("load accounts.csv transfers.csv").assert_ok();
    cluster.run("open").assert_ok();

    let said = cluster.run("import transfers.csv").assert_ok();

    assert!(said.contains("1 accepted earlier"), "{said}");
}
