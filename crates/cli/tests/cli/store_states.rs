//! Crosses the operator's steps after a disaster with the states that a store may be in meanwhile.
//!
//! The disks and store A go back to before two payments, which only store B still holds. The operator
//! takes a step while B is away, and agrees to whatever the product asks. Then B returns. One rule must
//! hold: the ledger has the payments, or a confirmed plan has named B, or the cluster halts.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use mendlog_client::Control;
use serde_json::Value;

use crate::cluster::{Cluster, Ran, eventually};
use crate::s3::{Fault, S3Server};

const PAY: &str = "pay --from 1 --to 2 --amount 1";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start,
    StartAndDrop,
    Recover,
    /// The disks are from before B was added, so nothing tells the recovery of it.
    RecoverUnaware,
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Down,
    /// Its URL leads to a bare mount point.
    Empty,
    /// It is down, and returns at another URL.
    Moved,
    /// The replicas are given an old copy of it.
    Copied,
    Full,
    /// It has not listed the payments yet.
    Lagging,
}

/// Store B: some named places, in a directory or on an S3 server.
struct Places {
    root: PathBuf,
    s3: Option<S3Server>,
}

fn replace_directory(from: &Path, to: &Path) {
    fs::create_dir_all(from).unwrap();
    let scratch = tempfile::tempdir_in(to.parent().unwrap()).unwrap();
    let [new, old] = ["new", "old"].map(|it| scratch.path().join(it));
    Ran::of(Command::new("cp").arg("-aT").args([from, &new])).assert_ok();
    if to.exists() {
        fs::rename(to, old).unwrap();
    }
    fs::rename(new, to).unwrap();
}

impl Places {
    fn url(&self, place: &str) -> String {
        match &self.s3 {
            Some(s3) => s3.own_url().replace("/prefix?", &format!("/{place}?")),
            None => format!("file://{}/{place}", self.root.display()),
        }
    }

    fn copy(&self, from: &str, to: &str) {
        match &self.s3 {
            Some(s3) => s3.copy(from, to),
            None => replace_directory(&self.root.join(from), &self.root.join(to)),
        }
    }

    fn fail(&self, fault: Fault) {
        if let Some(s3) = &self.s3 {
            return s3.set_fault(Some(fault));
        }
        // A file in a directory's place stops even root.
        let path = match fault {
            Fault::Full => self.root.join("store-b/.incoming"),
            _ => self.root.join("store-b"),
        };
        fs::remove_dir_all(&path).unwrap();
        fs::write(path, "").unwrap();
    }

    /// Puts B in `state`, and returns the URL that the operator has for it.
    fn take_away(&self, state: State, copied_at: SystemTime) -> String {
        self.copy("store-b", "moved-b");
        match state {
            State::Down | State::Moved => self.fail(Fault::Down),
            State::Empty => self.copy("nothing", "store-b"),
            State::Copied => return self.url("backup"),
            State::Full => self.fail(Fault::Full),
            State::Lagging => self.fail(Fault::ListsUntil(copied_at)),
        }
        self.url("store-b")
    }

    /// Ends `state`, and returns B's URL.
    fn bring_back(&self, state: State) -> String {
        if state == State::Empty || self.s3.is_none() && state != State::Moved {
            self.copy("moved-b", "store-b");
        }
        if let Some(s3) = &self.s3 {
            if state == State::Moved {
                s3.copy("nothing", "store-b");
            }
            s3.set_fault(None);
        }
        self.url(if state == State::Moved {
            "moved-b"
        } else {
            "store-b"
        })
    }
}

fn url_of_a(cluster: &Cluster) -> String {
    format!("file://{}/store-a", cluster.root().display())
}

fn set_stores(cluster: &mut Cluster, b: &str) {
    let flags = [&url_of_a(cluster), b].map(|url| format!("--archive={url}"));
    cluster.flags = Box::new(|_| vec!["--insecure".into()]);
    cluster.add_flags(flags);
}

async fn archived(cluster: &mut Cluster) {
    let primary = cluster.settle().await;
    eventually(async || {
        let status = cluster.replica(primary).status().await.unwrap();
        let archive = &status.archive;
        let is_done = archive.recorded_stores.len() == archive.stores.len()
            && archive.uploaded_position >= status.commit_position;
        is_done.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
}

/// Makes three payments, and takes the disks and store A back to the first. Returns when that was.
async fn lose_two_payments(cluster: &mut Cluster, b: &Places, step: Step) -> SystemTime {
    let all = cluster.all();
    if step == Step::RecoverUnaware {
        cluster.add_flags([format!("--archive={}", url_of_a(cluster))]);
    } else {
        set_stores(cluster, &b.url("store-b"));
    }
    cluster.start(all.clone()).settle().await;
    cluster
        .run("account create 1 2 --bank 1 --currency GBP --overdraft-limit 100")
        .assert_ok();
    cluster.run(PAY).assert_ok();
    archived(cluster).await;
    cluster.stop(all.clone());
    let paths = all.clone().map(|it| cluster.data(it));
    let paths = Vec::from_iter(paths.chain([cluster.root().join("store-a")]));
    for path in &paths {
        replace_directory(path, &path.with_extension("old"));
    }
    b.copy("store-b", "backup");
    let copied_at = SystemTime::now();
    set_stores(cluster, &b.url("store-b"));
    cluster.start(all.clone()).run(PAY).assert_ok();
    cluster.run(PAY).assert_ok();
    archived(cluster).await;
    cluster.kill(all);
    for path in &paths {
        replace_directory(&path.with_extension("old"), path);
    }
    copied_at
}

/// Confirms a plan, and declares gone whatever it asks about. Returns whether that included B, or
/// `None` if the command refuses.
fn carry_out(cluster: &Cluster, command: &str) -> Option<bool> {
    let mut gone = String::new();
    loop {
        let mut ran = cluster.run(&format!("{command}{gone} --json"));
        let plan = serde_json::from_str::<Value>(ran.stdout.lines().next().unwrap_or_default());
        if let Some(token) = plan.unwrap_or_default()["token"].as_str() {
            ran = cluster.run(&format!("{command}{gone} --confirm {token}"));
            if ran.code == Some(0) {
                return Some(gone.contains("store-b"));
            }
        }
        println!("{}", ran.stderr);
        let names = ran.stderr.split_once("add --gone ")?.1.lines().next()?;
        let flag = format!(" --gone {}", names.replace('\'', ""));
        assert!(!gone.contains(&flag), "{ran:?}");
        gone += &flag;
    }
}

/// What the cluster does now.
#[derive(Debug, PartialEq)]
enum Outcome {
    Halted,
    /// It stays closed until B has been compared.
    Waiting,
    /// It was opened with a token that lists B's payments.
    Listed,
    Balance(i64),
}

/// Drops any anchor that the cluster waits for, and opens it if it is closed.
async fn insist(cluster: &Cluster, may_drop: bool) -> Result<Outcome, String> {
    let status = cluster
        .replica(0)
        .status()
        .await
        .map_err(|it| it.to_string())?;
    match status.wait.kind.as_str() {
        "old_disks" => return Ok(Outcome::Halted),
        "store" if may_drop => _ = cluster.run(&format!("anchor drop {}", status.wait.subject)),
        _ if status.closed => {
            let refusal = cluster.run("open --deadline 2s").stderr;
            if let Some((_, token)) = refusal.split_once("--confirm ") {
                cluster.run(&format!("open --confirm {}", &token[..32]));
                if refusal
                    .lines()
                    .any(|it| it.contains("store-b") && it.contains(": positions"))
                {
                    return Ok(Outcome::Listed);
                }
            } else if may_drop && status.warnings.concat().contains("does not list an object") {
                return Ok(Outcome::Waiting);
            }
        }
        _ => {
            let ran = cluster.run("account show 2 --json --deadline 2s");
            if let Ok(account) = serde_json::from_str::<Value>(&ran.stdout) {
                return Ok(Outcome::Balance(account["balance"].as_i64().unwrap()));
            }
        }
    }
    Err(format!("{status:?}"))
}

async fn check(step: Step, state: State, s3: Option<S3Server>) {
    println!("{step:?} beside a store that is {state:?}");
    let mut cluster = Cluster::formatted_with(3, &["--geometry=tiny"]);
    let root = cluster.root().to_owned();
    let b = Places { root, s3 };
    let copied_at = lose_two_payments(&mut cluster, &b, step).await;
    let url = b.take_away(state, copied_at);

    if matches!(step, Step::Recover | Step::RecoverUnaware | Step::Restore) {
        let mut command = "recover --data 0 1 2 --replica 0,1,2";
        if step == Step::Restore {
            cluster
                .all()
                .for_each(|it| fs::remove_dir_all(cluster.data(it)).unwrap());
            command = "restore --data 0 1 2";
        }
        let without_b = format!("{command} --archive={}", url_of_a(&cluster));
        let names_b = match step {
            Step::RecoverUnaware => None,
            _ => carry_out(&cluster, &format!("{without_b} --archive={url}")),
        };
        if names_b
            .or_else(|| carry_out(&cluster, &without_b))
            .or_else(|| {
                carry_out(
                    &cluster,
                    &format!("{without_b} --gone {}", b.url("store-b")),
                )
                .and(Some(true))
            })
            .expect("no plan can be carried out")
        {
            return println!("the plan named it");
        }
    }
    set_stores(&mut cluster, &url);
    cluster.start(0..3);
    let outcome = eventually(async || insist(&cluster, true).await).await;
    match outcome {
        Outcome::Halted | Outcome::Listed | Outcome::Balance(3) => return,
        Outcome::Balance(balance) => assert_eq!(balance, 1),
        Outcome::Waiting => {}
    }
    if step == Step::StartAndDrop {
        // The primary may rename the record meanwhile.
        eventually(async || {
            let status = cluster.replica(0).status().await.unwrap();
            let mut names = status
                .archive
                .recorded_stores
                .iter()
                .map(|it| it.name.clone());
            let name = names.find(|it| *it != url_of_a(&cluster)).unwrap();
            let drop = Control::DropStore {
                name,
                cancel: false,
            };
            let receipts = cluster.client().apply_controls(vec![drop]).await.unwrap();
            receipts.all_accepted().map_err(|it| it.to_string())
        })
        .await;
    }

    let new_url = b.bring_back(state);
    if new_url != url {
        set_stores(&mut cluster, &new_url);
        cluster.stop([2]).start([2]);
    }
    eventually(async || match insist(&cluster, false).await? {
        Outcome::Halted | Outcome::Listed => Ok(()),
        other => Err(format!(
            "the ledger goes on without B's payments: {other:?}"
        )),
    })
    .await;
    println!("the cluster halted when it returned");
}

const STATES: [State; 5] = [
    State::Down,
    State::Empty,
    State::Moved,
    State::Copied,
    State::Full,
];

macro_rules! cross {
    ($($name:ident: $step:expr),*) => {$(
        mod $name {
            use super::*;

            #[tokio::test]
            async fn loses_no_payment_of_a_directory_in_silence() {
                for state in STATES {
                    check($step, state, None).await;
                }
            }

            #[tokio::test]
            async fn loses_no_payment_of_a_bucket_in_silence() {
                for state in STATES.into_iter().chain([State::Lagging]) {
                    check($step, state, Some(S3Server::start())).await;
                }
            }
        }
    )*};
}

cross! {
    a_start: Step::Start,
    a_drop: Step::StartAndDrop,
    a_recovery: Step::Recover,
    an_unaware_recovery: Step::RecoverUnaware,
    a_restore: Step::Restore
}
