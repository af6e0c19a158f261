//! Tests of finding transfers in a range of time, and of exporting the balances at a time.

use mendlog_client::{AccountId, MAX_ITEMS, Transfer};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::roles::{run_as, with_holders};

const ACCOUNTS: [&str; 3] = [
    "account create 91 --bank 1 --currency GBP --overdraft-limit 900000000",
    "account create 92 --bank 2 --currency GBP",
    "account create 93 --bank 3 --currency GBP",
];

fn entries_in(lines: &str) -> Vec<Value> {
    Vec::from_iter(lines.lines().map(|it| serde_json::from_str(it).unwrap()))
}

/// Runs a command that pays, and returns the time of its entry.
fn time_of(cluster: &Cluster, line: &str) -> String {
    let paid = entries_in(&run_as(cluster, "operator", &format!("{line} --json")).assert_ok());
    let before = paid[0]["position"].as_u64().unwrap() - 1;
    let log = run_as(
        cluster,
        "operator",
        &format!("log --after {before} --limit 1 --json"),
    );
    let nanos = entries_in(&log.assert_ok())[0]["time"].as_u64().unwrap();
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(nanos);
    humantime::format_rfc3339_nanos(time).to_string()
}

#[tokio::test]
async fn a_search_of_several_slices_finds_each_match_once_and_a_bank_only_its_own() {
    let cluster = with_holders(1).await;
    for line in ACCOUNTS {
        run_as(&cluster, "operator", line).assert_ok();
    }
    let start = time_of(
        &cluster,
        "pay --from 91 --to 92 --amount 1 --reference Rent",
    );
    let bank = cluster.client_as("certs/bank-1");
    for request in 0..60 {
        let pay = |to, amount| Transfer::new(AccountId(91), AccountId(to), amount);
        let mut transfers = Vec::from_iter((0..MAX_ITEMS).map(|_| pay(92, 7)));
        transfers[request * 101] =
            pay(92 + request as u64 % 2, 100 + request as u64).with_reference("Rent");
        bank.submit(transfers)
            .await
            .unwrap()
            .all_accepted()
            .unwrap();
    }
    let end = time_of(
        &cluster,
        "pay --from 93 --to 92 --up-to 900000 --reference Rental",
    );
    let find = |holder, tests: &str| run_as(&cluster, holder, &format!("find {tests} --json"));
    let amounts = |holder, tests: &str| {
        let found = entries_in(&find(holder, &format!("--since 1h {tests}")).assert_ok());
        Vec::from_iter(
            found
                .iter()
                .map(|it| it["transfer"]["amount"].as_u64().unwrap()),
        )
    };

    let all = Vec::from_iter([1].into_iter().chain(100..160));
    assert_eq!(amounts("auditor", "--reference Rent"), all);
    assert_eq!(amounts("bank-1", "--reference Rent"), all);
    assert_eq!(amounts("auditor", "--reference Rent --limit 40"), all[..40]);
    let swept = (101..160).step_by(2).sum();
    let thirds = Vec::from_iter((101..160).step_by(2).chain([swept]));
    assert_eq!(amounts("bank-3", "--reference-contains rENT"), thirds);
    assert_eq!(amounts("auditor", "--account 93"), thirds);
    assert_eq!(amounts("bank-2", &format!("--amount {swept}")), [swept]);
    assert_eq!(
        amounts("auditor", "--min-amount 158 --max-amount 200"),
        [158, 159]
    );
    assert_eq!(
        amounts("auditor", &format!("--until {start} --account 92")),
        [1]
    );
    assert_eq!(
        entries_in(&find("auditor", &format!("--since {end}")).assert_ok()).len(),
        1
    );

    find("bank-3", "--since 1h --amount 100").assert_fails(4, "no transfer matches");
    find("auditor", "--since 1h --amount 900000").assert_fails(4, "no transfer matches");
    find("auditor", "--since 1h --until 2h").assert_fails(2, "since must not be after until");
}

#[tokio::test]
async fn the_balances_at_a_time_are_the_same_from_either_end_of_the_log() {
    let cluster = with_holders(1).await;
    let run = |line: &str| run_as(&cluster, "operator", line);
    ACCOUNTS.iter().for_each(|line| _ = run(line).assert_ok());
    run("hold --from 91 --to 93 --amount 9 --timeout 1h").assert_ok();
    let moment = time_of(&cluster, "pay --from 91 --to 92 --amount 50");
    run("account create 94 --bank 3 --currency GBP").assert_ok();
    run("pay --from 92 --to 94 --up-to all").assert_ok();
    let export = |to: &str, at: &str| {
        let summary = run(&format!("export --to {to} --at {at} --format csv --json")).assert_ok();
        let name = format!(
            "{to}/balances-{}/balances.csv",
            entries_in(&summary)[0]["position"]
        );
        let table = std::fs::read_to_string(cluster.root().join(name)).unwrap();
        let rows = table.lines().map(|it| it.replace('"', ""));
        Vec::from_iter(rows.filter(|it| it.starts_with('9')))
    };

    let then = ["91,1,GBP,-50", "92,2,GBP,50", "93,3,GBP,0"];
    assert_eq!(export("undone", &moment), then);
    assert_eq!(
        export("present", "now")[1..],
        ["92,2,GBP,0", then[2], "94,3,GBP,50"]
    );
    let more = (0..100).map(|_| Transfer::new(AccountId(91), AccountId(93), 1));
    let bank = cluster.client_as("certs/bank-1");
    bank.submit(more.collect())
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    assert_eq!(export("added", &moment), then);
    assert!(export("before", "1999-01-01").is_empty());

    run("export --to later --at 2200-01-01").assert_fails(2, "has not come");
    run_as(&cluster, "bank-1", "export --to own --at now").assert_fails(1, "auditor");
}
