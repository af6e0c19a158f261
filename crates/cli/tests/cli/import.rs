//! Tests of `mendlog import`: each line runs once, however the import is interrupted.

use std::fmt::Write;
use std::fs;

use mendlog_client::AccountId;

use crate::cluster::{Cluster, eventually};
use crate::payments::{balance, json_of, with_accounts};

fn write(cluster: &Cluster, name: &str, text: &str) {
    fs::write(cluster.root().join(name), text).unwrap();
}

#[tokio::test]
async fn an_import_that_is_killed_with_the_primary_is_finished_by_running_it_again() {
    const LINES: i64 = 100_000;
    let mut cluster = with_accounts(3).await;
    let mut file = "from,to,amount,linked\n".to_owned();
    // Link the lines in chains of three, so that a request of 2,000 lines would end inside a chain.
    // Many lines are identical, and each of them must be paid.
    for line in 1..=LINES {
        writeln!(
            file,
            "1,2,{},{}",
            line % 10 + 1,
            line % 3 != 0 && line < LINES
        )
        .unwrap();
    }
    write(&cluster, "pay.csv", &file);
    let total = LINES / 10 * 55;
    let primary = cluster.settle().await;
    let client = cluster.client();

    let mut import = cluster
        .command()
        .args(["import", "pay.csv", "--name", "may"])
        .spawn()
        .unwrap();
    let begun = async || {
        client
            .account(AccountId(2))
            .await
            .unwrap()
            .is_some_and(|state| state.balance > 0)
    };
    eventually(async || {
        begun()
            .await
            .then_some(())
            .ok_or("nothing is paid yet".to_owned())
    })
    .await;
    cluster.kill([primary]);
    import.kill().unwrap();
    import.wait().unwrap();
    assert!(
        balance(&cluster, 2) < total,
        "it finished before it could be interrupted"
    );

    let second = json_of(&cluster, "import pay.csv --name may");
    let [now, earlier] =
        ["accepted", "accepted_earlier"].map(|count| second[count].as_i64().unwrap());
    assert!(now > 0 && earlier > 0 && now + earlier == LINES, "{second}");
    assert_eq!(balance(&cluster, 2), total);

    let end = || json_of(&cluster, "statement 2 --limit 1")["position"].take();
    let end_before = end();
    assert_eq!(
        json_of(&cluster, "import pay.csv --name may")["accepted_earlier"],
        LINES
    );
    assert_eq!(
        end(),
        end_before,
        "a run with nothing to do wrote to the log"
    );
}

#[tokio::test]
async fn malformed_lines_stop_everything_and_refused_lines_only_themselves() {
    let cluster = Cluster::of(1).await;
    write(
        &cluster,
        "accounts.csv",
        "id,bank,currency,overdraft_limit\n1,1,GBP,100\n2,2,GBP,\n3,2,GBP,\n",
    );
    cluster.run("import accounts.csv").assert_ok();

    write(
        &cluster,
        "pay.csv",
        "from,to,amount\n1,2,60\n1,2,x\n1,9,5\n2,3,10\n",
    );
    cluster
        .run("import pay.csv --name may")
        .assert_fails(2, "line 3: amount \"x\"");
    assert_eq!(balance(&cluster, 2), 0);

    write(
        &cluster,
        "pay.csv",
        "from,to,amount\n1,2,60\n1,2,50\n1,9,5\n2,3,10\n",
    );
    for _ in 0..2 {
        let ran = cluster
            .run("import pay.csv --name may")
            .assert_fails(3, "2 of 4 lines were refused");
        ran.assert_fails(3, "line 3: refused: insufficient funds")
            .assert_fails(3, "line 4: refused: no such");
        assert_eq!(
            [1, 2, 3].map(|account| balance(&cluster, account)),
            [-60, 50, 10]
        );
    }

    // After the refused lines are corrected, a second import pays only those.
    write(
        &cluster,
        "pay.csv",
        "from,to,amount\n1,2,60\n1,2,30\n1,3,5\n2,3,10\n",
    );
    cluster.run("import pay.csv --name may").assert_ok();
    assert_eq!(
        [1, 2, 3].map(|account| balance(&cluster, account)),
        [-95, 80, 15]
    );
}
