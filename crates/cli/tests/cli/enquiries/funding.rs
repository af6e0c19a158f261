//! Tests of funding, which stays out of the net figures, and of the metric of each bank's headroom.

use std::process::Command;

use serde_json::json;

use crate::cluster::{Cluster, eventually};
use crate::metrics::scrape;
use crate::operating::sample;
use crate::payments::{balance, json_of};
use crate::roles::{run_as, with_holders};

async fn wait_for_headroom(cluster: &Cluster, expected: f64) {
    eventually(async || {
        let page = scrape(cluster, 0);
        let is_right = page.contains("mendlog_bank_headroom{")
            && sample(&page, "bank_headroom", r#"bank="2",currency="GBP""#) == expected;
        is_right.then_some(()).ok_or(page)
    })
    .await;
}

#[tokio::test]
async fn funding_changes_balances_but_no_net_figure_or_headroom() {
    let mut cluster = Cluster::of(1).await;
    let opening = "kind,from,to,amount\nfund,1,2,5000\n";
    std::fs::write(cluster.root().join("opening.csv"), opening).unwrap();
    for line in [
        "account create 1 --bank 1 --currency GBP --overdraft-limit 9000000",
        "account create 2 --bank 2 --currency GBP",
        "bank cap 2 --currency GBP --amount 1000",
        "import opening.csv --name opening",
        "pay --from 2 --to 1 --amount 300",
        "pay --funding --from 2 --to 1 --amount 2000",
    ] {
        cluster.run(line).assert_ok();
    }
    let top_up = json_of(&cluster, "pay --funding --from 1 --to 2 --amount 1000000");

    cluster.kill([0]).start([0]).settle().await;
    assert_eq!(balance(&cluster, 2), 1_002_700);
    wait_for_headroom(&cluster, 700.0).await;
    (cluster.run("pay --from 2 --to 1 --amount 701")).assert_fails(3, "cap");
    cluster
        .run("hold --from 2 --to 1 --amount 200 --timeout 1h")
        .assert_ok();
    wait_for_headroom(&cluster, 500.0).await;
    let back = cluster.run(&format!("return {}", top_up["id"].as_str().unwrap()));
    assert_eq!(back.code, Some(4), "{back:?}");

    cluster.run("cycle close 1").assert_ok();
    wait_for_headroom(&cluster, 800.0).await;
    let totals = cluster.client().cycle(Some(1), None).await.unwrap().totals;
    assert_eq!(Vec::from_iter(totals.iter().map(|it| it.net)), [300, -300]);
    assert_eq!(
        cluster
            .run("cycle export --bank 2")
            .assert_ok()
            .lines()
            .count(),
        2
    );
    cluster.run("export --to books --format csv").assert_ok();
    let entries = std::fs::read_to_string(cluster.root().join("books/cycle-1/entries.csv"));
    assert_eq!(entries.unwrap().matches(r#""fund","accepted""#).count(), 3);
}

#[tokio::test]
async fn a_bank_cannot_get_round_its_cap_by_funding() {
    let cluster = with_holders(1).await;
    for bank in [1, 2] {
        let line =
            format!("account create 9{bank} --bank {bank} --currency GBP --overdraft-limit 100");
        run_as(&cluster, "operator", &line).assert_ok();
    }
    let fund = "pay --funding --from 91 --to 92 --amount 5";

    run_as(&cluster, "bank-1", fund).assert_fails(3, "only the operator");

    run_as(&cluster, "operator", fund).assert_ok();
}

#[tokio::test]
async fn funding_is_sent_and_read_as_json_and_only_on_an_immediate_transfer() {
    let cluster = Cluster::of(1).await;
    crate::load::open_accounts(&cluster.client()).await;
    let call = |method: &str, request| {
        let url = format!(
            "http://{}/mendlog.v1.LedgerService/{method}",
            cluster.address(0)
        );
        crate::curl::call(Command::new("curl"), &url, &request)
    };
    let id = mendlog_client::new_transfer_id();
    let mut transfer =
        json!({"id": id, "debitAccount": 1, "creditAccount": 2, "amount": 5, "funding": true});
    let write = |number: u64, transfer| json!({"clientId": id, "requestNumber": number, "transfers": [transfer]});

    call("CreateTransfers", write(1, transfer.clone())).unwrap();

    let found = call("GetTransfers", json!({"ids": [id]})).unwrap();
    assert_eq!(found["entries"][0]["outcome"], "OUTCOME_ACCEPTED");
    assert_eq!(found["entries"][0]["transfer"]["funding"], true);
    transfer["kind"] = json!("TRANSFER_KIND_HOLD");
    transfer["timeoutSeconds"] = json!(5);
    let refusal = call("CreateTransfers", write(2, transfer));
    assert_eq!(refusal, Err("invalid_argument".into()));
}
