//! Tests that each plan that is carried out makes an incarnation of its own.

use std::process::Stdio;

use crate::cluster::Cluster;
use crate::load::open_accounts;
use crate::opening::uploaded;
use crate::recover::copy_directory;
use crate::restore::{confirmed, new_incarnation};

async fn stopped(store: Option<&str>) -> Cluster {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    let root = cluster.root().display().to_string();
    cluster.add_flags(store.map(|it| format!("--archive=file://{root}/{it}")));
    cluster.start([0]).settle().await;
    open_accounts(&cluster.client()).await;
    if store.is_some() {
        uploaded(&cluster).await;
    }
    cluster.stop([0]);
    cluster
}

fn carry_out(cluster: &Cluster, command: &str) -> u64 {
    new_incarnation(&cluster.run(&confirmed(cluster, command)).assert_ok())
}

#[tokio::test]
async fn plans_from_copies_of_one_disk_make_different_incarnations() {
    let cluster = stopped(None).await;
    let mut numbers = Vec::new();

    for copy in ["a", "b"] {
        for name in ["whole", "surveyed", "salvaged"] {
            let path = cluster.root().join(format!("{copy}-{name}"));
            copy_directory(&cluster.data(0), &path);
        }
        let save = format!("recover --data {copy}-surveyed --save {copy}.survey");
        cluster.run(&save).assert_ok();
        let commands = [
            format!("recover --data {copy}-whole"),
            format!("recover --data {copy}-surveyed --survey {copy}.survey"),
            format!("restore --salvage {copy}-salvaged --data {copy}-new"),
        ];
        numbers.push(commands.map(|it| carry_out(&cluster, &format!("{it} --gone 0"))));
    }

    for (first, second) in numbers[0].iter().zip(&numbers[1]) {
        assert_ne!(first, second, "{numbers:?}");
    }
}

#[tokio::test]
async fn one_token_makes_another_incarnation_from_a_backup_of_the_store() {
    let cluster = stopped(Some("store")).await;
    let [store, backup] = ["store", "backup"].map(|it| cluster.root().join(it));
    copy_directory(&store, &backup);
    let restore = format!("restore --archive file://{} --gone 0", store.display());
    let restore = confirmed(&cluster, &restore);

    let first = cluster.run(&format!("{restore} --data a")).assert_ok();
    copy_directory(&backup, &store);
    let second = cluster.run(&format!("{restore} --data b")).assert_ok();

    assert_ne!(new_incarnation(&first), new_incarnation(&second));
}

#[tokio::test]
async fn machines_that_confirm_one_plan_at_once_agree_on_its_incarnation() {
    let cluster = stopped(Some("store")).await;
    let store = cluster.root().join("store");
    let restore = format!("restore --archive file://{}", store.display());
    let restore = confirmed(&cluster, &format!("{restore} --replicas 3 --gone 0"));

    let machines = [0, 1, 2].map(|replica| {
        let mut command = cluster.command();
        let line = format!("{restore} --data new-{replica} --replica {replica}");
        command.args(line.split_whitespace()).stdout(Stdio::piped());
        command.spawn().unwrap()
    });

    let numbers = machines.map(|it| {
        let output = it.wait_with_output().unwrap();
        assert!(output.status.success());
        new_incarnation(&String::from_utf8_lossy(&output.stdout))
    });
    assert_eq!(numbers, [numbers[0]; 3]);
}
