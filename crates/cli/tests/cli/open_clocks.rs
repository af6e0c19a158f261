//! Open bugs that take a wrong clock on a real replica. Each test is expected to fail.

use std::fs::File;
use std::process::{Child, Command};
use std::time::Duration;

use mendlog_client::{AccountId, Transfer};

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;

/// Gives a command a wrong wall clock. The `faketime` command would not do: killing it leaves its child
/// running, and it fails if a killed process with the same ID has left its semaphore behind.
pub fn skew<'a>(command: &'a mut Command, offset: &str) -> &'a mut Command {
    command
        .env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
        .env("FAKETIME", offset)
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
}

/// A replica whose wall clock is wrong. It is killed when this is dropped.
struct Skewed(Child);

impl Skewed {
    fn start(cluster: &Cluster, replica: usize, offset: &str) -> Self {
        let mut command = cluster.start_command(replica);
        skew(&mut command, offset)
            .stderr(File::create(cluster.data(replica).with_extension("log")).unwrap());
        Self(command.spawn().unwrap())
    }
}

impl Drop for Skewed {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[tokio::test]
async fn a_replica_whose_clock_is_before_1970_serves_or_says_why_not() {
    let cluster = Cluster::certified(1);
    let mut replica = Skewed::start(&cluster, 0, "@1960-01-01 00:00:00");
    eventually(async || {
        let is_over =
            replica.0.try_wait().unwrap().is_some() || cluster.replica(0).status().await.is_ok();
        is_over.then_some(()).ok_or("it is still starting".into())
    })
    .await;
    let log = cluster.log(0);
    assert!(!log.contains("panicked"), "the replica panicked: {log}");
    assert!(log.contains("clock is before 1970"), "{log}");
}

#[tokio::test]
async fn a_hold_that_two_wrong_clocks_refuse_delays_no_payment_of_its_client() {
    let mut cluster = Cluster::of(6).await;
    open_accounts(&cluster.client()).await;
    cluster.assert_converges().await;
    cluster.stop(0..6).start([0, 1]);
    let _fast = [2, 3].map(|replica| Skewed::start(&cluster, replica, "+10m"));
    let payment = || Transfer::new(AccountId(1), AccountId(2), 1);
    cluster.client().pay(payment()).await.unwrap();

    let client = cluster.client();
    let hurried = client.clone().with_deadline(Duration::from_secs(5));
    let hold = Transfer::hold(AccountId(1), AccountId(2), 1, Duration::from_secs(60));
    tokio::select! {
        biased;
        held = client.pay(hold) => panic!("the time is not in doubt: {held:?}"),
        paid = hurried.pay(payment()) => paid.expect("the payment waited behind the hold"),
    };
}
