//! Tests of standbys and `mendlog member`, on real processes with TLS and an archive.

use std::fs;
use std::ops::Range;

use mendlog_client::api::Role;
use mendlog_client::{AccountId, Transfer};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ran, eventually};
use crate::curl;
use crate::load::{Load, open_accounts};
use crate::metrics::scrape;
use crate::recover::copy_directory;
use crate::roles::run_as;

/// Six founders, with certificates and addresses for `members` in all.
pub async fn founded(members: usize) -> Cluster {
    let mut cluster = Cluster::formatted(6);
    cluster.make_room_for(members);
    cluster.certify();
    cluster.add_flags([archive(&cluster)]);
    cluster.start(0..6).settle().await;
    cluster
}

fn archive(cluster: &Cluster) -> String {
    format!("--archive=file://{}/store", cluster.root().display())
}

pub fn operate(cluster: &Cluster, line: &str) -> Ran {
    run_as(cluster, "operator", line)
}

pub fn add(cluster: &mut Cluster, members: Range<usize>) {
    for member in members {
        let address = cluster.peer_address(member);
        operate(cluster, &format!("member add {member} {address}")).assert_ok();
        cluster.start([member]);
    }
}

/// Waits until the members that have this place are exactly these, and each is in one of `states`.
async fn expect(cluster: &Cluster, place: &str, members: &[u64], states: &[&str]) {
    eventually(async || {
        let text = operate(cluster, "member list --json").stdout;
        let listing: Value = serde_json::from_str(&text).map_err(|it| it.to_string())?;
        let rows = listing["members"].as_array().unwrap().iter();
        let mut rows = rows.filter(|it| it["place"] == place);
        let mut found: Vec<_> = rows
            .clone()
            .filter_map(|it| it["member"].as_u64())
            .collect();
        found.sort();
        let is_so =
            found == members && rows.all(|it| states.iter().any(|state| it["state"] == *state));
        is_so.then_some(()).ok_or(text)
    })
    .await;
}

const SERVING: &[&str] = &["primary", "backup"];

pub async fn pay(cluster: &Cluster) -> u64 {
    let paid = cluster
        .client()
        .submit(vec![Transfer::new(AccountId(1), AccountId(2), 5)])
        .await
        .unwrap();
    paid.iter().next().unwrap().position
}

async fn balance(cluster: &Cluster) -> i64 {
    cluster
        .client()
        .account(AccountId(2))
        .await
        .unwrap()
        .unwrap()
        .balance
}

/// A cluster in which 6 and 7 have replaced 4 and 5, which are down and do not know. Two payments
/// have been made, one on each side of that.
async fn after_a_lost_site(members: usize) -> Cluster {
    let mut cluster = founded(members).await;
    open_accounts(&cluster.client()).await;
    pay(&cluster).await;
    add(&mut cluster, 6..8);
    cluster.kill([4, 5]);
    operate(&cluster, "member replace 4=6 5=7").assert_ok();
    pay(&cluster).await;
    expect(&cluster, "seat", &[0, 1, 2, 3, 6, 7], SERVING).await;
    cluster.assert_converges().await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standbys_take_a_lost_sites_seats_and_its_return_does_no_harm() {
    let mut cluster = founded(8).await;
    let load = Load::start(&cluster).await;
    add(&mut cluster, 6..8);
    expect(&cluster, "standby", &[6, 7], &["whole"]).await;

    cluster.kill([4, 5]);
    operate(&cluster, "member replace 4=6 5=7").assert_ok();
    for pair in [[0, 1], [2, 6]] {
        cluster.kill(pair);
        load.assert_goes_on().await;
        cluster.start(pair).settle().await;
    }

    cluster.start([4, 5]);
    expect(&cluster, "retired", &[4, 5], &["whole"]).await;
    cluster.kill(0..8).start(0..8);
    load.assert_goes_on().await;
    expect(&cluster, "seat", &[0, 1, 2, 3, 6, 7], SERVING).await;
    load.assert_nothing_lost(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_six_members_move_under_load_and_receipts_verify_from_the_first_keys() {
    let mut cluster = founded(12).await;
    let load = Load::start(&cluster).await;
    let keys = eventually(async || {
        match operate(
            &cluster,
            &format!(
                "receipt keys --addresses {}",
                cluster.addresses()[..6].join(",")
            ),
        ) {
            ran if ran.code == Some(0) => Ok(ran.stdout),
            ran => Err(ran.stderr),
        }
    })
    .await;
    fs::write(cluster.root().join("keys"), keys).unwrap();
    let mut feed = cluster.client().read_log(0);
    let position = loop {
        let page = feed.next().await.unwrap().unwrap();
        if let Some(entry) = page.iter().find(|it| it.payment().is_some()) {
            break entry.position;
        }
    };
    operate(
        &cluster,
        &format!("receipt get --position {position} -o before"),
    )
    .assert_ok();

    add(&mut cluster, 6..12);
    let replace = "member replace 0=11 1=10 2=9 3=8 4=7 5=6 --proofs proofs";
    operate(&cluster, replace).assert_ok();
    operate(&cluster, "member remove 0 1 2 3 4 5").assert_ok();
    for old in 0..6 {
        assert_eq!(cluster.wait_for_exit(old).await.code(), Some(2));
        assert!(cluster.log(old).contains("has been removed"));
    }
    load.assert_goes_on().await;
    operate(&cluster, replace).assert_ok();

    operate(
        &cluster,
        &format!("receipt get --position {position} -o after"),
    )
    .assert_ok();
    cluster
        .run("receipt verify after --keys keys")
        .assert_fails(1, "needs the signatures of 4");
    cluster.run("receipt verify before --keys keys").assert_ok();
    let proofs: Vec<_> = (6..12)
        .map(|it| format!("proofs/member-{it}.tlog-proof"))
        .collect();
    cluster
        .run(&format!(
            "receipt add-keys {} --keys keys -o keys",
            proofs.join(" ")
        ))
        .assert_ok();
    cluster
        .run("receipt add-keys before --keys keys -o keys")
        .assert_fails(1, "gives no member a key");
    cluster
        .run("receipt verify before --keys keys")
        .assert_fails(1, "only retired keys");
    operate(&cluster, "receipt checkpoint --keys keys --trusted before").assert_ok();
    cluster.run("receipt verify after --keys keys").assert_ok();
    let extended = fs::read_to_string(cluster.root().join("keys")).unwrap();
    let fetched = operate(
        &cluster,
        &format!(
            "receipt keys --addresses {}",
            cluster.addresses()[6..].join(",")
        ),
    )
    .assert_ok();
    let (dates, keys): (Vec<_>, Vec<_>) = fetched.lines().partition(|it| it.starts_with('#'));
    assert_eq!(keys.iter().filter(|&it| extended.contains(it)).count(), 6);
    assert_eq!(dates.len(), 6);

    // Each --peers still names only the founders, and one disk is empty.
    let remembered = cluster.root().join("certs/replica-6.founding.peers");
    eventually(
        async || match fs::read_to_string(&remembered).unwrap_or_default() {
            text if text.contains("11=") => Ok(()),
            text => Err(text),
        },
    )
    .await;
    cluster.kill(6..12);
    fs::remove_dir_all(cluster.data(6)).unwrap();
    cluster.start(6..12);
    load.assert_goes_on().await;
    expect(&cluster, "seat", &[6, 7, 8, 9, 10, 11], SERVING).await;
    load.assert_nothing_lost(&mut cluster).await;
}

#[tokio::test]
async fn a_standby_serves_clients_and_is_shown_apart_from_the_voters() {
    let mut cluster = founded(7).await;
    open_accounts(&cluster.client()).await;
    add(&mut cluster, 6..7);
    expect(&cluster, "standby", &[6], &["whole"]).await;

    let standby = cluster.client_of(6);
    crate::load::pay_all(&standby, vec![Transfer::new(AccountId(1), AccountId(2), 3)]).await;
    let query = mendlog_client::ReceiptQuery::position(pay(&cluster).await);
    let receipt = standby.signed_receipt(&query).await.unwrap();
    assert!(receipt.matches("/replica-").count() >= 4, "{receipt}");
    assert_eq!(
        standby
            .account(AccountId(2))
            .await
            .unwrap()
            .unwrap()
            .balance,
        8
    );

    let status = operate(&cluster, "status --wait 60s").assert_ok();
    assert!(
        status.contains("members: 6 is replica 6 (standby)"),
        "{status}"
    );
    let gauge = |member, name: &str| {
        let page = scrape(&cluster, member);
        let line = page
            .lines()
            .find(|it| it.starts_with(&format!("mendlog_{name}{{")));
        line.unwrap()
            .rsplit_once(' ')
            .unwrap()
            .1
            .parse::<f64>()
            .unwrap()
    };
    eventually(async || {
        let console = curl::get(&format!("http://{}/console.json", cluster.http_address(0)))?.1;
        let console: Value = serde_json::from_str(&console).unwrap();
        let found = json!([
            [
                gauge(0, "seated"),
                gauge(6, "seated"),
                gauge(0, "whole_standbys")
            ],
            [gauge(0, "replicas_in_touch"), gauge(6, "replicas_in_touch")],
            [
                console["seats"],
                console["holders"][6]["member"],
                console["replicas"][6]["sample"]["ready"]
            ],
            operate(&cluster, "receipt keys").stdout.lines().count(),
        ]);
        let wanted = json!([[1.0, 0.0, 1.0], [6.0, 6.0], [6, 6, true], 6]);
        (found == wanted).then_some(()).ok_or(found.to_string())
    })
    .await;

    let seen_by_bank = run_as(&cluster, "bank-1", "status --json").assert_ok();
    assert!(!seen_by_bank.contains(&cluster.peer_address(6)));
    let denied = run_as(&cluster, "bank-1", "member remove 6");
    assert!(
        denied.code != Some(0) && denied.stderr.contains("only the operator"),
        "{denied:?}"
    );
}

#[tokio::test]
async fn a_seated_successor_is_neither_added_again_nor_said_to_replace_a_standby() {
    let mut cluster = after_a_lost_site(10).await;
    add(&mut cluster, 8..9);
    operate(&cluster, "member replace 8=6").assert_fails(3, "member 6 has a seat");

    cluster.kill([6]);
    eventually(async || {
        let listing = operate(&cluster, "member list").stdout;
        let is_silent = |it: &str| it.contains("seat") && it.contains("silent");
        listing.lines().any(is_silent).then_some(()).ok_or(listing)
    })
    .await;
    for address in [6, 9].map(|it| cluster.peer_address(it)) {
        operate(&cluster, &format!("member add 6 {address}")).assert_fails(3, "number is 9");
    }
}

#[tokio::test]
async fn a_retired_founder_is_reached_by_a_member_whose_settings_leave_it_out() {
    let mut cluster = after_a_lost_site(8).await;
    let listing: Value =
        serde_json::from_str(&operate(&cluster, "member list --json").assert_ok()).unwrap();
    cluster.peers = listing["peers"].as_str().map(String::from);
    let seated = [0, 1, 2, 3, 6, 7];
    cluster.stop(seated).start(seated).settle().await;

    cluster.peers = None;
    cluster.start([4, 5]);
    expect(&cluster, "retired", &[4, 5], &["whole"]).await;
    operate(&cluster, "member remove 4").assert_ok();
    assert_eq!(cluster.wait_for_exit(4).await.code(), Some(2));
}

#[tokio::test]
async fn impossible_or_risky_changes_are_refused() {
    let mut cluster = founded(8).await;
    let (six, seven) = (cluster.peer_address(6), cluster.peer_address(7));
    operate(&cluster, &format!("member add 6 {seven}")).assert_ok();
    add(&mut cluster, 6..7);
    for (line, code, saying) in [
        (
            format!("add 8 {seven}").as_str(),
            3,
            "the next member's number is 7",
        ),
        (
            &format!("add 3 {seven}"),
            3,
            "the next member's number is 7",
        ),
        (&format!("add 7 {six}"), 3, "member 6 is already at"),
        (
            &format!("add 7 {}:1", "x".repeat(100)),
            3,
            "at most 100 bytes",
        ),
        ("add 128 g:1", 2, "from 0 to 127"),
        ("remove 2", 3, "has a seat"),
        ("remove 7", 3, "there is no member 7"),
        ("replace 0=6 1=7", 3, "there is no member 7"),
        ("replace 0=1", 3, "member 1 has a seat"),
        ("replace 0=6 1=6", 2, "named twice"),
        ("replace 0", 2, "such as 4=6"),
    ] {
        operate(&cluster, &format!("member {line}")).assert_fails(code, saying);
    }
    expect(&cluster, "standby", &[6], &["whole"]).await;

    cluster.kill([5]);
    eventually(async || {
        let primary = cluster.settle().await;
        let status = cluster.replica(primary).status().await.unwrap();
        let is_missed = status.role == Role::Primary && !status.members[5].in_touch;
        is_missed.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    operate(&cluster, "member replace 4=6").assert_fails(3, "would be serving");
    operate(&cluster, "member replace 4=6 --force").assert_ok();
    operate(&cluster, "member replace 5=4").assert_fails(3, "can never have a seat again");
}

#[tokio::test]
async fn a_member_whose_number_is_beyond_every_place_takes_a_seat() {
    let mut cluster = founded(7).await;
    cluster.make_room_for(18);
    for member in 6..17 {
        operate(
            &cluster,
            &format!("member add {member} {}", cluster.peer_address(member)),
        )
        .assert_ok();
        operate(&cluster, &format!("member remove {member}")).assert_ok();
    }
    cluster.certs("--dir certs --issue replica-17");
    add(&mut cluster, 17..18);
    open_accounts(&cluster.client()).await;
    operate(&cluster, "member replace 2=17").assert_ok();
    cluster.kill([0, 1]);
    pay(&cluster).await;

    cluster.kill([2, 3, 4, 5, 17]);
    for member in [3, 4, 5, 17] {
        let file = format!("--founding-file certs/replica-{member}.founding");
        let flags = format!("--data {member} --replica {member} {file}");
        crate::seals::seal_with(&cluster, &flags);
    }
    let plan = plan(&cluster, "recover --data 3 4 5 17");
    assert_eq!(plan["witnesses"], json!([2, 3, 4, 5]));
}

#[test]
fn a_successors_empty_disk_can_be_surveyed_alone() {
    let cluster = Cluster::unformatted(6, &[]);
    fs::create_dir(cluster.data(6)).unwrap();
    let save = "recover --data 6 --cluster test --replica 6 --replicas 6 --save 6.survey";
    assert!(cluster.run(save).assert_ok().contains("replica 6"));
}

fn plan(cluster: &Cluster, line: &str) -> Value {
    let text = cluster
        .run(&format!("{line} {} --json", archive(cluster)))
        .assert_ok();
    serde_json::from_str(text.lines().next().unwrap()).unwrap()
}

fn confirm(cluster: &Cluster, line: &str) -> Ran {
    let plan = plan(cluster, line);
    let token = plan["token"].as_str().unwrap();
    cluster.run(&format!("{line} {} --confirm {token}", archive(cluster)))
}

#[tokio::test]
async fn a_recovery_keeps_the_members_and_gives_no_seat_to_a_retired_disk() {
    let mut cluster = after_a_lost_site(9).await;
    cluster.kill(0..8);
    for member in [0, 7] {
        for file in ["superblock", "superblock-spare"] {
            fs::remove_file(cluster.data(member).join(file)).unwrap();
        }
    }
    cluster
        .run(&format!("recover --data 1 2 3 4 5 {}", archive(&cluster)))
        .assert_fails(1, "member 4 has no seat");

    for member in [1, 2, 3, 6] {
        let file = format!("--founding-file certs/replica-{member}.founding");
        crate::seals::seal_with(
            &cluster,
            &format!("--data {member} --replica {member} {file}"),
        );
    }
    let recover = "recover --data 0 1 2 3 6 7 --replica 0,1,2,3,6,7";
    assert_eq!(plan(&cluster, recover)["witnesses"], json!([1, 2, 3, 4]));
    confirm(&cluster, recover).assert_ok();
    cluster.start([0, 1, 2, 3, 6, 7]);
    expect(&cluster, "seat", &[0, 1, 2, 3, 6, 7], SERVING).await;
    assert_eq!(balance(&cluster).await, 10);

    add(&mut cluster, 8..9);
    operate(&cluster, "member replace 0=8").assert_ok();
    cluster.kill([0, 1, 2]);
    pay(&cluster).await;
    assert_eq!(balance(&cluster).await, 15);
}

#[tokio::test]
async fn a_restore_takes_no_retired_disk_for_a_stopped_replica_and_begins_with_founders() {
    let mut cluster = after_a_lost_site(8).await;
    cluster.kill(0..8);
    let restore = "restore --data new0 new1 new2 new3 new4 new5 --salvage";
    let refused = confirm(&cluster, &format!("{restore} 0 1 4 5"));
    assert!(
        refused.code != Some(0) && refused.stderr.contains("--gone"),
        "{refused:?}"
    );
    let retired = confirm(&cluster, &format!("{restore} 0 1 4 5 6 7 --gone 0,1,4,5"));
    retired.assert_fails(1, "replica 4 is now member 6");
    confirm(&cluster, &format!("{restore} 0 1 4 5 6 7 --gone 0,1,6,7")).assert_ok();

    for member in 0..7 {
        fs::remove_dir_all(cluster.data(member)).unwrap();
    }
    for member in 0..6 {
        fs::rename(
            cluster.root().join(format!("new{member}")),
            cluster.data(member),
        )
        .unwrap();
    }
    cluster.start(0..6);
    expect(&cluster, "seat", &[0, 1, 2, 3, 4, 5], SERVING).await;
    assert_eq!(balance(&cluster).await, 10);
    operate(&cluster, "open").assert_ok();
    add(&mut cluster, 6..7);
    operate(&cluster, "member replace 1=6").assert_ok();
}

fn plan_of(cluster: &Cluster, command: &str) -> String {
    cluster
        .run(&format!("{command} {}", archive(cluster)))
        .assert_ok()
}

#[tokio::test]
async fn retired_disks_that_know_nothing_of_their_successors_stand_for_no_seat() {
    let mut cluster = after_a_lost_site(8).await;
    crate::opening::uploaded(&cluster).await;
    cluster.kill(0..8);
    let restore = "restore --data new0 new1 new2 new3 new4 new5 --salvage 4 5";

    let plan = plan_of(&cluster, restore);
    for unread in ["replica 4", "replica 5", "member 6", "member 7"] {
        assert!(
            plan.contains(&format!("{unread}: whatever it holds")),
            "{plan}"
        );
    }

    // Now no source shows the replacement.
    let store = cluster.root().join("store");
    fs::remove_dir_all(&store).unwrap();
    let restore = format!("{restore} --gone file://{},0,1", store.display());
    assert!(plan_of(&cluster, &restore).contains("has added or replaced members"));
    confirm(&cluster, &restore).assert_fails(1, "replicas {2, 3, 4, 5} of incarnation 0");
}

#[tokio::test]
async fn a_standby_is_listed_if_it_is_not_read_and_its_disk_brings_a_replaced_cluster_back() {
    let mut cluster = founded(7).await;
    open_accounts(&cluster.client()).await;
    add(&mut cluster, 6..7);
    pay(&cluster).await;
    cluster.assert_converges().await;
    crate::opening::uploaded(&cluster).await;
    cluster.kill(0..7);
    let new = "new0 new1 new2 new3 new4 new5";
    let from_store = format!("restore --data {new} --gone 0,1,2,3,4,5");
    let from_voters = format!("{from_store} --salvage 0 1 2 3 4 5");
    for command in [&from_store, &from_voters] {
        let plan = plan_of(&cluster, command);
        assert!(plan.contains("member 6: whatever it holds"), "{plan}");
    }
    confirm(&cluster, &from_voters).assert_ok();

    let plan = plan_of(&cluster, &format!("restore --salvage {new} 6"));

    assert!(
        plan.contains("replica 0 of incarnation 0: whatever"),
        "{plan}"
    );
}

#[tokio::test]
async fn a_voter_that_heard_only_a_serving_copy_has_its_seat_again_after_a_restart() {
    start_a_voter_beside_a_serving_copy(false).await;
}

#[tokio::test]
async fn an_idle_clusters_voter_takes_nothing_from_a_serving_copy_that_extends_its_log() {
    start_a_voter_beside_a_serving_copy(true).await;
}

async fn start_a_voter_beside_a_serving_copy(is_idle: bool) {
    let mut cluster = Cluster::formatted(6);
    cluster.make_room_for(10);
    cluster.certify();
    cluster.start(0..6).settle().await;
    open_accounts(&cluster.client()).await;
    add(&mut cluster, 6..10);
    pay(&cluster).await;
    cluster.assert_converges().await;
    cluster.stop(0..10);
    let root = cluster.root().to_owned();
    let real = |member| root.join(format!("real{member}"));
    let copy = |member| root.join(format!("copy{member}"));
    (0..6).for_each(|it| copy_directory(&cluster.data(it), &copy(it)));
    if !is_idle {
        cluster.start(0..6).settle().await;
        pay(&cluster).await;
        cluster.assert_converges().await;
        cluster.stop(0..6);
    }
    (0..6).for_each(|it| copy_directory(&cluster.data(it), &real(it)));
    (0..6).for_each(|it| copy_directory(&copy(it), &cluster.data(it)));
    // The copy stands for other machines, so neither side has the other's watermarks.
    let change_machines = || {
        for member in 0..6 {
            let file = format!("certs/replica-{member}.founding.watermark-{member}");
            std::fs::write(root.join(file), "").unwrap();
        }
    };
    change_machines();

    cluster.start(0..10).settle().await;
    operate(&cluster, "member replace 0=6 1=7 2=8 3=9 --force").assert_ok();
    for _ in 0..2 {
        pay(&cluster).await;
    }
    cluster.assert_converges().await;
    cluster.kill(0..6).settle().await;
    (0..6).for_each(|it| copy_directory(&real(it), &cluster.data(it)));
    change_machines();
    cluster.start([0]);
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.trouble.contains("members have changed") => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;

    cluster.kill([0]).kill(6..10).start(0..6).settle().await;
    expect(&cluster, "seat", &[0, 1, 2, 3, 4, 5], SERVING).await;
    assert_eq!(balance(&cluster).await, if is_idle { 5 } else { 10 });
}

/// Waits until these members have receipt keys, and saves their list as `keys`.
pub async fn save_keys(cluster: &Cluster, members: [usize; 6]) {
    let addresses = members.map(|it| cluster.address(it)).join(",");
    let keys = eventually(async || {
        match operate(cluster, &format!("receipt keys --addresses {addresses}")) {
            ran if ran.code == Some(0) => Ok(ran.stdout),
            ran => Err(ran.stderr),
        }
    });
    fs::write(cluster.root().join("keys"), keys.await).unwrap();
}

#[tokio::test]
async fn a_member_can_be_replaced_after_a_recovery_has_finished_a_replacement() {
    let mut cluster = Cluster::formatted(6);
    cluster.make_room_for(9);
    cluster.certify();
    // The primary must not miss the two members that are about to be frozen.
    cluster.add_flags([archive(&cluster), "--timeout=10s".into()]);
    cluster.start(0..6).settle().await;
    open_accounts(&cluster.client()).await;
    add(&mut cluster, 6..8);
    while cluster.settle().await != 0 {
        operate(&cluster, "hand-over --to 0").assert_ok();
    }
    expect(&cluster, "standby", &[6, 7], &["whole"]).await;
    cluster.assert_converges().await;

    let durable = async || cluster.replica(1).status().await.unwrap().durable_position;
    let before = durable().await;
    for member in [2, 3] {
        cluster.signal(member, Signal::STOP);
    }
    let pairs = [(4, 6), (5, 7)].map(|(old, new)| json!({"leaver": old, "successor": new}));
    let change = json!({"replace": pairs, "force": true});
    cluster
        .curl("certs/operator", "ReplicaService/ChangeMembers", &change)
        .unwrap();
    eventually(async || {
        (durable().await > before)
            .then_some(())
            .ok_or("the change is not logged".into())
    })
    .await;
    cluster.kill(0..8);
    for member in [2, 3] {
        fs::remove_dir_all(cluster.data(member)).unwrap();
        fs::create_dir(cluster.data(member)).unwrap();
    }

    let recover = "recover --data 0 1 2 3 6 7 --replica 0,1,2,3,6,7 --gone 0,1,2,3,4,5";
    confirm(&cluster, recover).assert_ok();
    let seated = [0, 1, 2, 3, 6, 7];
    cluster.start(seated);
    expect(&cluster, "seat", &[0, 1, 2, 3, 6, 7], SERVING).await;
    operate(&cluster, "open").assert_ok();
    cluster.settle().await;
    save_keys(&cluster, seated).await;
    add(&mut cluster, 8..9);
    let replace = "member replace 3=8 --force --proofs proofs --deadline 5s";
    let last_step = eventually(async || match operate(&cluster, replace) {
        ran if ran.code == Some(0) || ran.stderr.contains("have signed it") => Ok(ran),
        ran => Err(ran.stderr),
    });
    last_step.await.assert_ok();
    cluster
        .run("receipt add-keys proofs/member-8.tlog-proof --keys keys -o keys")
        .assert_ok();
}

/// A cluster in which members 6 to 8 have taken three seats while member 5 was down.
async fn replaced_without_member_5() -> Cluster {
    let mut cluster = founded(9).await;
    open_accounts(&cluster.client()).await;
    cluster.assert_converges().await;
    cluster.stop([5]).settle().await;
    add(&mut cluster, 6..9);
    operate(&cluster, "member replace 0=6 1=7 2=8 --force").assert_ok();
    cluster.assert_converges().await;
    cluster
}

/// The same after a cold start, once member 5 has returned to the successors alone.
async fn restarted_without_member_5() -> Cluster {
    let mut cluster = replaced_without_member_5().await;
    cluster.kill(0..5).kill(6..9);
    cluster.start([3, 4, 6, 7, 8]).settle().await;
    cluster.kill([3, 4]).start([5]);
    cluster
}

#[tokio::test]
async fn a_member_that_missed_three_replacements_finds_the_successors() {
    let mut cluster = replaced_without_member_5().await;

    cluster.kill(0..5).start([5]);
    pay(&cluster).await;
    assert_eq!(balance(&cluster).await, 5);
}

#[tokio::test]
async fn a_member_that_missed_a_cold_start_too_is_the_fourth() {
    let cluster = restarted_without_member_5().await;

    pay(&cluster).await;
}
