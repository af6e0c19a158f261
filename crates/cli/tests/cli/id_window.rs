//! Payments that are repeated after their IDs have left the window, on a real replica.

use std::fs;
use std::time::{Duration, SystemTime};

use mendlog_client::{AccountId, Error, Search, Transfer, Uuid};

use crate::cluster::{Cluster, Ran, eventually};
use crate::load::pay_all;
use crate::payments::{balance, json_of};

/// One replica with an archive, an ID window of two seconds and 1,000 entries, and accounts 1 to 4.
async fn with_short_window() -> Cluster {
    let mut cluster = Cluster::unformatted(1, &["--geometry=tiny"]);
    let mut format = cluster.member("format", 0);
    Ran::of(format.args(["--replicas=1", "--id-window=2s,1000"])).assert_ok();
    let archive = cluster.root().join("archive");
    fs::create_dir(&archive).unwrap();
    cluster.add_flags([
        format!("--archive=file://{}", archive.display()),
        "--keep=0s".into(),
    ]);
    cluster.start([0]).settle().await;
    for account in 1..=4 {
        let open =
            format!("account create {account} --bank 1 --currency GBP --overdraft-limit 99999999");
        cluster.run(&open).assert_ok();
    }
    cluster
}

/// Makes payments from account 3 to account 4, which the tests do not check, until everything
/// logged so far has left the ID window.
async fn forget(cluster: &Cluster) {
    let client = cluster.client();
    let marker = Transfer::new(AccountId(3), AccountId(4), 1);
    let start = client.pay(marker.clone()).await.unwrap();
    eventually(async || {
        let filling = (0..10_000).map(|_| Transfer::new(AccountId(3), AccountId(4), 1));
        let position = cluster.replica(0).status().await.unwrap().commit_position;
        // Stop sending in bulk after about four epochs of entries. From then on the ID window only
        // needs time to pass.
        if position < start + 350_000 {
            pay_all(&client, filling.collect()).await;
        }
        match client.transfer(marker.id).await {
            Ok(None) => Ok(()),
            found => Err(format!("{found:?}")),
        }
    })
    .await;
}

#[tokio::test]
async fn commands_that_are_run_again_after_the_window_pay_nothing_twice() {
    let cluster = with_short_window().await;
    let before = SystemTime::now();
    let date = humantime::format_rfc3339(before);
    let [undated, dated, hold] = [(); 3].map(|()| Uuid::new_v4());
    fs::write(
        cluster.root().join("pay.csv"),
        "from,to,amount\n1,2,100\n1,2,100\n",
    )
    .unwrap();
    let commands = [
        format!("pay --from 1 --to 2 --amount 1 --id {undated}"),
        format!("pay --from 1 --to 2 --amount 10 --id {dated} --created-at {date}"),
        format!("hold --from 1 --to 2 --amount 5000 --timeout 1h --id {hold}"),
        "import pay.csv --name may".to_owned(),
        format!("import pay.csv --name june --created-at {date}"),
    ];
    for command in &commands {
        cluster.run(command).assert_ok();
    }
    let client = cluster.client();
    let minted = Transfer::new(AccountId(1), AccountId(2), 1000);
    client.pay(minted.clone()).await.unwrap();
    assert_eq!(balance(&cluster, 2), 1411);
    forget(&cluster).await;

    for command in &commands {
        let said = cluster.run(command).assert_ok();
        assert!(
            said.contains("already") || said.contains("2 accepted earlier"),
            "{command}: {said}"
        );
    }
    let other = format!("pay --from 1 --to 2 --amount 2 --id {undated}");
    cluster.run(&other).assert_fails(6, "already used");
    assert!(matches!(
        client.pay(minted.clone()).await,
        Err(Error::TooOld(_))
    ));
    assert!(
        client.resubmit(&[minted]).await.unwrap()[0]
            .accepted()
            .is_ok()
    );
    assert_eq!(balance(&cluster, 2), 1411);

    cluster
        .run(&format!("lookup {undated}"))
        .assert_fails(4, "not in the ID window");
    let found = json_of(&cluster, &format!("lookup {undated} --since {date}"));
    assert_eq!(found["outcome"], "accepted");
    let too_early = Search {
        until: Some(before - Duration::from_secs(1)),
        ..Search::default()
    };
    let found = client
        .search_transfers(too_early, &[undated])
        .await
        .unwrap();
    assert!(found.entries.is_empty() && found.not_in_window.is_empty());

    // A payment with a new ID is still accepted if it has no date or a current one, but is refused
    // if its date is before the ID window. The old hold can still be posted.
    let new = || format!("pay --from 1 --to 2 --amount 10000 --id {}", Uuid::new_v4());
    cluster.run(&new()).assert_ok();
    cluster
        .run("pay --from 1 --to 2 --amount 10000")
        .assert_ok();
    cluster
        .run(&format!("{} --created-at {date}", new()))
        .assert_fails(6, "ID window");
    cluster.run(&format!("post {hold}")).assert_ok();
    assert_eq!(balance(&cluster, 2), 26_411);
}

#[test]
fn a_malformed_window_formats_nothing() {
    let cluster = Cluster::unformatted(1, &[]);
    for window in ["0s", "1500ms", "24", "1h,many"] {
        let mut format = cluster.member("format", 0);
        Ran::of(format.args(["--replicas=1", "--id-window", window])).assert_fails(2, "48h");
    }
    assert!(!cluster.data(0).exists());
}
