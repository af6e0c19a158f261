//! An operator's questions about a whole cluster: its verdict, whether its archive or a drill has its
//! state, whether it can be upgraded, and whether a check has reached all of it.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use mendlog_client::{AccountId, Client, Options, Replica, Tls, Transfer};
use serde_json::Value;

use crate::cluster::{Cluster, Ran, TEST_TIMEOUT, eventually, host, mendlog, ports};
use crate::init::Site;
use crate::load::{open_accounts, pay_all};
use crate::recover::copy_directory;

/// Waits until `status` begins with this verdict, says this of a restore, and has this exit code.
async fn await_verdict(site: &Site, verdict: &str, restore: &str, code: i32) {
    eventually(async || {
        let ran = site.run("status");
        let second = ran.stdout.lines().nth(1).unwrap_or_default();
        match ran.stdout.starts_with(verdict) && second.contains(restore) && ran.code == Some(code)
        {
            true => Ok(()),
            false => Err(format!("{ran:#?}")),
        }
    })
    .await;
}

/// Runs a command until it succeeds. A busy machine can cause a view change at any time.
async fn await_ok(site: &Site, line: &str) -> String {
    eventually(async || match site.run(line) {
        ran if ran.code == Some(0) => Ok(ran.stdout),
        ran => Err(format!("{ran:#?}")),
    })
    .await
}

#[test]
fn a_comparison_looks_for_a_replica_until_its_deadline() {
    let (site, began) = (Site::local(3), std::time::Instant::now());
    site.run("compare --deadline 3s")
        .assert_fails(5, "no replica is serving");
    assert!(began.elapsed().as_secs() >= 3);
}

#[tokio::test]
async fn the_verdict_counts_the_spare_replicas_and_an_upgrade_needs_them_all() {
    let mut site = Site::local(6);
    site.start(0..6).open_and_pay().await;
    await_verdict(
        &site,
        "serving, with 2 replicas to spare",
        "would lose nothing",
        0,
    )
    .await;
    let ready = await_ok(&site, "check-upgrade --replay").await;
    assert!(
        ready.contains("cluster agree") && ready.contains("is ready"),
        "{ready}"
    );

    let statuses = site.run("status --json").assert_ok();
    let backup = statuses.lines().find_map(|line| {
        let report: serde_json::Value = serde_json::from_str(line).unwrap();
        let address = report["address"].as_str().map(String::from);
        address.filter(|_| report["status"]["role"] == "ROLE_BACKUP")
    });
    let alone = site.run(&format!("check-upgrade --addresses {}", backup.unwrap()));
    assert!(
        alone.stdout.contains("that answered is the primary"),
        "{alone:?}"
    );

    site.kill([5]);
    await_verdict(&site, "serving, with 1 replica to spare", "would lose", 0).await;
    let refused = site.run("check-upgrade").assert_fails(1, "not ready");
    assert!(refused.stdout.contains("replicas  FAILED"), "{refused:?}");

    site.kill([4]);
    eventually(async || {
        let json = site.run("status --json").stdout;
        let line: Value = serde_json::from_str(json.lines().last().unwrap()).unwrap();
        let url = format!("http://{}/console.json", site.address(200));
        let page = Ran::of(Command::new("curl").args(["-s", "--noproxy", "*", &url]));
        let console: Value = serde_json::from_str(&page.assert_ok()).unwrap();
        let verdict = &line["verdict"];
        match *verdict == console["verdict"] && verdict["spare_replicas"] == 0 {
            true => Ok(()),
            false => Err(format!("{verdict} and {}", console["verdict"])),
        }
    })
    .await;
    await_verdict(&site, "serving, with no replica to spare", "would lose", 0).await;

    site.kill([3]);
    await_verdict(&site, "not serving: ", "is not known", 5).await;
    site.kill(0..3);
    await_verdict(&site, "not known: no replica answered", "is not known", 5).await;
    site.run("check-upgrade")
        .assert_fails(5, "no replica answered");
}

#[tokio::test]
async fn a_failing_store_shows_in_the_verdict_and_stops_an_upgrade() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    await_ok(&site, "check-upgrade").await;
    let unmount = |store: &str| {
        fs::rename(site.path(store), site.path(store).with_extension("away")).unwrap()
    };

    unmount("c/store-0");
    site.run("pay --from 2 --to 1 --amount 1").assert_ok();
    eventually(async || match site.run("check-upgrade") {
        ran if ran.stdout.contains("store 0 is unreachable") && ran.code == Some(1) => Ok(()),
        ran => Err(format!("{ran:#?}")),
    })
    .await;
    await_verdict(&site, "serving", "would lose nothing", 0).await;

    unmount("c/store-1");
    site.run("pay --from 2 --to 1 --amount 1").assert_ok();
    await_verdict(&site, "serving", "no store is known to be healthy", 0).await;
}

#[tokio::test]
async fn a_ledger_from_init_can_be_loaded_and_does_not_serve_until_it_is_opened() {
    let mut site = Site::local(3);
    site.start(0..3).run("status --wait 60s").assert_ok();
    let accounts = "id,bank,currency,overdraft_limit\n1,1,GBP,9\n2,2,GBP,0\n";
    fs::write(site.path("accounts.csv"), accounts).unwrap();
    let transfers = "from,to,amount,created_at\n1,2,7,2020-06-30T12:00:00Z\n";
    fs::write(site.path("transfers.csv"), transfers).unwrap();

    site.run("load accounts.csv transfers.csv").assert_ok();
    await_verdict(
        &site,
        "not serving: the ledger is being loaded",
        "would lose",
        0,
    )
    .await;
    site.run("compare").assert_ok();

    site.run("open").assert_ok();
    await_verdict(&site, "serving, with 1 replica", "would lose", 0).await;
}

/// A rehearsal's one replica, which is killed when this is dropped.
struct Drill(Child);

impl Drill {
    fn start(mut command: Command, address: &str, flags: &str) -> Self {
        let peers = format!("--peers={}:{}", host(), ports());
        command.args([
            "start",
            "--data=drill",
            "--replica=0",
            "--geometry=tiny",
            &peers,
        ]);
        command.args(["--listen", address]).args(flags.split(' '));
        Self(command.stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Drill {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_and_a_drill_agree_with_a_cluster_that_goes_on_paying() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    await_verdict(&site, "serving", "would lose nothing", 0).await;
    copy_directory(&site.path("c/store-0"), &site.path("stale"));
    let [ca, cert, key] =
        ["ca.pem", "operator.pem", "operator.key"].map(|it| site.path("c/certs").join(it));
    let options = Options {
        tls: Some(Tls::from_files(ca, cert, key).unwrap()),
        deadline: TEST_TIMEOUT,
        ..Options::default()
    };
    let first = Replica::new(&site.address(0), &options).unwrap();
    let client = Client::new((0..3).map(|it| site.address(it)), options).unwrap();
    site.run("account create 3 --bank 1 --currency GBP --overdraft-limit 1000000000000")
        .assert_ok();
    let payments = |count| {
        Vec::from_iter((1..=count).map(|it| Transfer::new(AccountId(3), AccountId(1 + it % 2), it)))
    };
    // Enough for an epoch to end, so that the replay begins at a checkpoint.
    eventually(async || {
        let status = first.status().await.unwrap();
        let is_waiting = status.commit_position > 300_000;
        pay_all(&client, payments(if is_waiting { 200 } else { 10_000 })).await;
        match status.archive.archived_epochs {
            0 => Err(format!("{:?}", status.archive)),
            _ => Ok(()),
        }
    })
    .await;
    let load = tokio::spawn(async move {
        loop {
            pay_all(&client, payments(20)).await;
        }
    });

    for _ in 0..3 {
        assert!(
            site.run("compare")
                .assert_ok()
                .contains("the archive and the cluster agree")
        );
    }
    let stale = format!("compare --archive file://{}", site.path("stale").display());
    site.run(&stale)
        .assert_fails(1, "the archive ends at position");

    site.run("restore --rehearsal --replicas 1 --data drill --yes")
        .assert_ok();
    let certs = format!("certs --dir drill-certs --replicas 1 --hosts {}", host());
    site.run(&certs).assert_ok();
    let address = format!("{}:{}", host(), ports());
    let mut command = mendlog();
    command.current_dir(site.path(""));
    let flags = "--cluster=c --allow-no-archive --tls-ca=drill-certs/ca.pem --tls-cert=drill-certs/replica-0.pem --tls-key=drill-certs/replica-0.key";
    let _drill = Drill::start(command, &address, flags);
    let compare = format!("compare --drill {address} --drill-certs drill-certs --json");
    let found: Value = serde_json::from_str(&await_ok(&site, &compare).await).unwrap();
    assert!(
        found["accounts"] == 3 && found["different_accounts"] == 0,
        "{found}"
    );
    assert!(found["position"].as_u64() > Some(10_000) && found["later_entries"].as_u64() > Some(0));

    let itself = format!("compare --drill {}", site.address(0));
    site.run(&itself).assert_fails(2, "must be a rehearsal");
    assert!(!load.is_finished());
    load.abort();
}

#[tokio::test]
async fn a_drill_is_compared_although_the_ledger_denies_the_shared_operator() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    site.run("certs --dir c/certs --issue operator-alice")
        .assert_ok();
    let alice = "--tls-cert c/certs/operator-alice.pem --tls-key c/certs/operator-alice.key";
    await_ok(&site, &format!("access deny operator {alice}")).await;
    await_ok(&site, &format!("compare {alice}")).await;
    site.run("restore --rehearsal --replicas 1 --data drill --yes")
        .assert_ok();
    let certs = format!("certs --dir drill-certs --replicas 1 --hosts {}", host());
    site.run(&certs).assert_ok();
    let address = format!("{}:{}", host(), ports());
    let mut command = mendlog();
    command.current_dir(site.path(""));
    let flags = "--cluster=c --allow-no-archive --tls-ca=drill-certs/ca.pem --tls-cert=drill-certs/replica-0.pem --tls-key=drill-certs/replica-0.key";
    let _drill = Drill::start(command, &address, flags);

    await_ok(
        &site,
        &format!("compare --drill {address} --drill-certs drill-certs {alice}"),
    )
    .await;

    assert!(site.path("drill-certs/operator-drill.pem").exists());
}

#[tokio::test]
async fn a_drill_or_an_archive_with_other_payments_differs() {
    let store = tempfile::tempdir().unwrap();
    let url = format!("file://{}", store.path().display());
    let mut cluster = Cluster::archiving(1, &url).await;
    open_accounts(&cluster.client()).await;
    let kept = cluster.replica(0).status().await.unwrap().commit_position;
    cluster.run("pay --from 1 --to 2 --amount 5").assert_ok();
    cluster.run(&format!("compare --archive {url}")).assert_ok();
    copy_directory(store.path(), &cluster.root().join("before"));
    cluster
        .run(&format!(
            "restore --archive {url} --rehearsal --data drill --yes"
        ))
        .assert_ok();
    let address = format!("{}:{}", host(), ports());
    let _drill = Drill::start(cluster.command(), &address, "--cluster=test --insecure");

    cluster.destroy();
    cluster.confirm_restore(&format!("--archive {url} --to-position {kept} --data 0"));
    cluster.start_and_open().await;

    let found = eventually(
        async || match cluster.run(&format!("compare --drill {address}")) {
            ran if ran.code == Some(5) => Err(format!("{ran:?}")),
            ran => Ok(ran
                .assert_fails(1, "the drill and the cluster differ")
                .stdout),
        },
    )
    .await;
    assert!(
        found.contains("2 accounts differ") && found.contains("-5 GBP"),
        "{found}"
    );
    let before = format!(
        "compare --archive file://{}/before",
        cluster.root().display()
    );
    cluster
        .run(&before)
        .assert_fails(1, "would continue founding");
    cluster.run(&format!("compare --archive {url}")).assert_ok();
}

/// The address of a load balancer that sends every connection to `target`.
fn balancer(target: String) -> String {
    let listener = TcpListener::bind((host(), ports())).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(&target).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
                std::thread::spawn(move || {
                    std::io::copy(&mut from, &mut to).ok();
                    to.shutdown(std::net::Shutdown::Both).ok();
                });
            }
        }
    });
    address
}

#[tokio::test]
async fn a_check_through_a_load_balancer_does_not_pass_for_the_whole_cluster() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    let [first, second, third] = [0, 1, 2].map(|it| balancer(site.address(it)));
    for command in ["scrub", "receipt keys"] {
        await_ok(&site, command).await;
        let through = |addresses: &str| site.run(&format!("{command} --addresses {addresses}"));

        through(&first).assert_fails(1, "reach only replicas {0} of 3");
        through(&format!("{first},{first},{second}")).assert_fails(1, "load balancer");

        through(&format!("{first} --partial")).assert_ok();
        through(&format!("{first},{second},{third}")).assert_ok();
        through(&site.address(1)).assert_ok();
    }
}
