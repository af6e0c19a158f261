//! A whole instant payment, through the command and through JSON.

use mendlog_client::{Uuid, new_transfer_id};
use serde_json::json;

use crate::cluster::Cluster;
use crate::scheme::run_as;

#[tokio::test]
async fn a_firm_payment_is_decided_by_its_payee_and_returned_by_its_first_id_across_a_restart() {
    let mut cluster = Cluster::secure(1).await;
    let [paid, rejected] = [(); 2].map(|()| new_transfer_id());
    let hold = "hold --from 1 --to 2 --amount 500 --firm";
    run_as(&cluster, "bank-2", "bank firm-only").assert_ok();
    for id in [paid, rejected] {
        run_as(&cluster, "bank-1", &format!("{hold} --id {id}")).assert_ok();
    }
    run_as(&cluster, "bank-2", "bank sign-off").assert_ok();
    cluster.kill(cluster.all()).start(0..1).settle().await;
    let payer = |line: &str| run_as(&cluster, "bank-1", line);
    let payee = |line: &str| run_as(&cluster, "bank-2", line);
    let operator = |line: &str| run_as(&cluster, "operator", line);

    payer(hold).assert_fails(3, "has signed off");
    assert!(
        payee("bank show")
            .assert_ok()
            .contains("bank 2 has signed off")
    );
    payer("bank sign-on 2").assert_fails(1, "only the operator");
    cluster.certs("--dir certs --issue bank-2-readonly");
    run_as(&cluster, "bank-2-readonly", "bank sign-on").assert_fails(1, "only the operator");
    operator("bank sign-on").assert_fails(2, "bank must be set");
    payee("bank sign-on").assert_ok();
    payer("pay --from 1 --to 2 --amount 5").assert_fails(3, "--firm");
    let random = format!("{hold} --id {}", Uuid::new_v4());
    payer(&random).assert_fails(2, "needs a date");
    payer(&format!("{random} --created-at 2020-01-01")).assert_fails(3, "deadline has passed");

    assert_eq!(
        payee("holds --incoming")
            .assert_ok()
            .matches("(firm)")
            .count(),
        2
    );
    assert_eq!(payer("holds --incoming --json").assert_ok(), "");
    payer(&format!("post {paid}")).assert_fails(3, "only the payee's bank");
    payee(&format!("void {rejected}")).assert_fails(3, "--reason");
    payee(&format!("void {rejected} --reason AC04")).assert_ok();
    payee(&format!("post {rejected}")).assert_fails(3, "it has been voided");
    payee(&format!("return {paid}")).assert_fails(4, "must have been posted");
    payee(&format!("post {paid}")).assert_ok();

    let once = format!(
        "return {paid} --sender 1 --amount 20 --id {}",
        new_transfer_id()
    );
    assert!(payee(&once).assert_ok().starts_with("returned 20"));
    assert!(payee(&once).assert_ok().starts_with("already returned 20"));
    payee(&format!("return {paid} --amount 1")).assert_ok();
    let story = payer(&format!("lookup {paid} --returns")).assert_ok();
    assert_eq!(
        story.matches(&format!("return of payment {paid}")).count(),
        2,
        "{story}"
    );
    operator("limits set --default --return-days 0").assert_ok();
    payee(&format!("return {paid} --amount 1")).assert_fails(3, "too old to return");
}

#[tokio::test]
async fn firm_holds_and_their_returns_work_through_json() {
    let cluster = Cluster::secure(1).await;
    let call = |bank: u32, method: &str, request| {
        cluster.curl(
            &format!("certs/bank-{bank}"),
            &format!("LedgerService/{method}"),
            &request,
        )
    };
    let send = |bank, transfer| {
        call(
            bank,
            "CreateTransfers",
            json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "transfers": [transfer]}),
        )
    };
    let id = Uuid::new_v4();
    let mut hold =
        json!({"id": id, "debitAccount": 1, "creditAccount": 2, "amount": 9, "firm": true});
    assert_eq!(send(1, hold.clone()).unwrap_err(), "invalid_argument");
    hold["kind"] = json!("TRANSFER_KIND_HOLD");
    hold["timeoutSeconds"] = json!(3600);
    assert_eq!(send(1, hold.clone()).unwrap_err(), "invalid_argument");
    hold["createdAt"] = json!(
        std::time::UNIX_EPOCH
            .elapsed()
            .unwrap()
            .as_nanos()
            .to_string()
    );
    let position = send(1, hold).unwrap()["firstPosition"].clone();

    let controls = json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "controls": [{"setReceiving": {"signedOff": true}}]});
    assert_eq!(
        call(2, "ApplyControls", controls).unwrap()["outcomes"][0],
        "OUTCOME_ACCEPTED"
    );
    assert_eq!(
        call(2, "GetPositions", json!({})).unwrap()["banks"][0]["signedOff"],
        true
    );
    let listed = call(2, "ListOpenHolds", json!({"incoming": true})).unwrap();
    assert_eq!(
        [&listed["holds"][0]["position"], &listed["holds"][0]["firm"]],
        [&position, &json!(true)]
    );
    assert_eq!(
        call(3, "ListOpenHolds", json!({"incoming": true, "bank": 2})).unwrap_err(),
        "permission_denied"
    );

    // A post may have its hold's ID, since each bank has its own.
    run_as(&cluster, "bank-2", &format!("post {id} --id {id}")).assert_ok();
    run_as(&cluster, "bank-2", &format!("return {id} --amount 2")).assert_ok();
    let returns = |count| {
        call(
            1,
            "GetReturnable",
            json!({"paymentPosition": position, "listReturns": count}),
        )
    };
    assert_eq!(
        returns(100).unwrap()["returns"][0]["transfer"]["original"]["id"],
        json!(id)
    );
    assert_eq!(returns(101).unwrap_err(), "invalid_argument");
}
