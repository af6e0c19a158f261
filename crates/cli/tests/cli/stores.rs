//! Tests of `mendlog archive drop`, and of reaching a store through a proxy.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;

use mendlog_client::{AccountId, Transfer};

use crate::cluster::{Cluster, Ran, eventually, host, mendlog};
use crate::load::{open_accounts, pay_all};
use crate::s3::{ACCESS_KEY, SECRET_KEY, files_under};

/// Bug S670.
#[tokio::test]
async fn a_store_whose_directory_has_gone_is_not_made_again_by_a_restart() {
    let mut cluster = Cluster::formatted(3);
    let [store, aside] = ["store", "aside"].map(|it| cluster.root().join(it));
    cluster.add_flags([format!("--archive=file://{}", store.display())]);
    cluster.start(0..3).settle().await;
    eventually(async || {
        let has_noted = |it| {
            cluster
                .data(it)
                .join(mendlog_server::ARCHIVE_URLS_FILE)
                .exists()
        };
        (0..3).all(has_noted).then_some(()).ok_or("no note".into())
    })
    .await;
    fs::rename(&store, &aside).unwrap();

    fs::remove_dir_all(cluster.stop([0]).data(0)).unwrap();
    for replica in 0..3 {
        cluster.stop([replica]).start([replica]);
        eventually(async || {
            let status = format!("{:?}", cluster.replica(replica).status().await);
            let is_serving = cluster
                .client_of(replica)
                .account(AccountId(1))
                .await
                .is_ok();
            let is_reported = status.contains("the directory does not exist");
            (is_serving && is_reported).then_some(()).ok_or(status)
        })
        .await;
    }

    assert!(!store.exists());
    fs::rename(&aside, &store).unwrap();
    cluster.run("status --wait 60s").assert_ok();
}

#[tokio::test]
async fn dropping_a_store_first_mends_the_one_that_stays() {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    let [stays, goes] = ["a", "b"].map(|it| format!("file://{}/{it}", cluster.root().display()));
    cluster.add_flags([format!("--archive={stays},{goes}"), "--keep=0s".into()]);
    cluster.start([0]).settle().await;
    let client = cluster.client();
    open_accounts(&client).await;
    eventually(async || {
        pay_all(
            &client,
            (0..5000)
                .map(|_| Transfer::new(AccountId(1), AccountId(2), 1))
                .collect(),
        )
        .await;
        match cluster.data(0).join("log-00000000").exists() {
            true => Err("nothing has been pruned".to_owned()),
            false => Ok(()),
        }
    })
    .await;
    for (file, bytes) in files_under(&cluster.root().join("a")) {
        if file.to_string_lossy().contains("/log/0000000000/000/") {
            fs::write(&file, vec![0; bytes.len()]).unwrap();
        }
    }
    let verify = || cluster.run(&format!("archive verify --archive {stays}"));
    verify().assert_fails(1, "");

    cluster
        .run("archive drop s3://elsewhere")
        .assert_fails(2, &stays);
    let said = cluster.run(&format!("archive drop {goes}/")).assert_ok();

    assert!(said.contains("Dropped"), "{said}");
    verify().assert_ok();
    cluster
        .run(&format!("archive drop {stays}"))
        .assert_fails(1, "the only store");
    cluster
        .run(&format!("archive drop {goes} --cancel"))
        .assert_ok();
}

#[test]
fn an_https_store_is_reached_through_the_proxy_unless_it_is_excepted() {
    let listen = || {
        let listener = TcpListener::bind((host(), crate::cluster::ports())).unwrap();
        let address = listener.local_addr().unwrap();
        let (sender, first_bytes) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let bytes = BufReader::new(&socket).fill_buf().unwrap().to_vec();
                _ = sender.send(String::from_utf8_lossy(&bytes).into_owned());
            }
        });
        (address, first_bytes)
    };
    for is_excepted in [false, true] {
        let (proxy, at_proxy) = listen();
        let (store, at_store) = listen();
        let mut command = mendlog();
        command
            .args([
                "archive",
                "verify",
                "--archive",
                &format!("s3://b?endpoint=https://{store}"),
            ])
            .env("AWS_ACCESS_KEY_ID", ACCESS_KEY)
            .env("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
            .env("HTTPS_PROXY", format!("http://user:hunter2@{proxy}"))
            .env(
                "NO_PROXY",
                if is_excepted {
                    host().to_string()
                } else {
                    String::new()
                },
            );

        let ran = Ran::of(&mut command);

        assert_eq!(at_store.try_recv().is_ok(), is_excepted);
        if !is_excepted {
            ran.assert_fails(5, &format!("the proxy http://{proxy}"));
            assert!(
                at_proxy
                    .try_recv()
                    .unwrap()
                    .starts_with(&format!("CONNECT {store} "))
            );
        }
    }
}
