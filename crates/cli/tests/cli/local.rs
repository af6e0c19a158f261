//! Tests of `mendlog dev` and `mendlog demo`, as a new user would run them.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use tempfile::TempDir;

use crate::cluster::{Ran, eventually, host, mendlog, ports, signal};

/// Starts `mendlog dev`, and returns the process and its output up to when it was ready.
pub fn dev(directory: &Path, flags: &[&str]) -> (Child, String) {
    let mut child = mendlog()
        .current_dir(directory)
        .arg("dev")
        .args(flags)
        // What it suggests is run once, so a busy machine must not cause a view change meanwhile.
        .env("MENDLOG_TIMEOUT", "10s")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(child.stdout.as_mut().unwrap())
        .lines()
        .map(Result::unwrap);
    let welcome: Vec<_> = lines.take_while(|line| !line.contains("Ctrl-C")).collect();
    (child, welcome.join("\n"))
}

#[tokio::test]
async fn what_dev_suggests_works_and_its_data_outlasts_it() {
    let directory = TempDir::new().unwrap();
    let listen = format!("{}:{}", host(), ports());
    let (mut first, welcome) = dev(directory.path(), &["--replicas", "3", "--listen", &listen]);

    let suggested = welcome
        .lines()
        .filter(|line| line.starts_with("  mendlog") || line.starts_with("  export"));
    let script = suggested
        .collect::<Vec<_>>()
        .join("\n")
        .replace("  mendlog", env!("CARGO_BIN_EXE_mendlog"));
    let said = Ran::of(Command::new("sh").args(["-ec", &script])).assert_ok();
    assert_eq!(
        (
            said.matches("primary").count(),
            said.matches("backup").count()
        ),
        (1, 2),
        "{said}"
    );

    let again = || {
        Ran::of(
            mendlog()
                .current_dir(&directory)
                .args(["dev", "--listen", &listen]),
        )
    };
    again().assert_fails(1, "already running");
    signal(&first, Signal::INT);
    assert!(first.wait().unwrap().success());
    Ran::of(
        mendlog()
            .current_dir(&directory)
            .args(["dev", "--replicas", "1"]),
    )
    .assert_fails(1, "cluster of 3");

    let (mut second, _) = dev(directory.path(), &["--listen", &listen]);
    let account =
        Ran::of(mendlog().args(["account", "show", "2", "--addresses", &listen])).assert_ok();
    assert!(account.contains("2500"), "{account}");

    // Even when `dev` is killed with no chance to clean up, its replicas must exit.
    second.kill().unwrap();
    second.wait().unwrap();
    eventually(async || {
        TcpStream::connect(&listen)
            .err()
            .ok_or("a replica still listens".into())
    })
    .await;
    Ran::of(mendlog().args(["status", "--addresses", &listen]))
        .assert_fails(5, "no replica answered");

    for replica in 0..3 {
        std::fs::remove_dir_all(
            directory
                .path()
                .join(format!("mendlog-data/replica-{replica}")),
        )
        .unwrap();
    }
    Ran::of(mendlog().current_dir(&directory).args([
        "dev",
        "--listen",
        &format!("{}:{}", host(), ports()),
    ]))
    .assert_fails(1, "help: delete mendlog-data");
}

#[test]
fn dev_with_tls_gives_each_bank_only_its_real_rights() {
    let directory = TempDir::new().unwrap();
    let listen = format!("{}:{}", host(), ports());
    let run = |line: &str| Ran::of(mendlog().current_dir(&directory).args(line.split(' ')));
    let flags = ["--tls", "--replicas", "3", "--listen", &listen];
    let (mut first, welcome) = dev(directory.path(), &flags);

    let (_, script) = welcome.split_once("try:").unwrap();
    let script = script.replace("  mendlog", env!("CARGO_BIN_EXE_mendlog"));
    let mut shell = Command::new("sh");
    shell.current_dir(&directory).env_clear();
    shell
        .env("MENDLOG_DEADLINE", "60s")
        .env("PATH", std::env::var("PATH").unwrap());
    let said = Ran::of(shell.args(["-ec", &script])).assert_ok();
    assert!(said.contains(r#""balance":"-2500""#), "{said}");

    run("pay --from 1 --to 2 --amount 1 --config mendlog-data/bank-2.toml")
        .assert_fails(3, "the certificate of the account's bank");
    run("account show 1 --config mendlog-data/bank-3.toml").assert_fails(4, "no account 1");
    run(&format!("status --addresses {listen}")).assert_fails(5, "want TLS");
    signal(&first, Signal::INT);
    assert!(first.wait().unwrap().success());

    // A second run keeps the certificates that were handed out, and adds those of new banks.
    let certificate = || std::fs::read(directory.path().join("mendlog-data/certs/bank-2.pem"));
    let before = certificate().unwrap();
    let flags = ["--tls", "--banks", "4", "--listen", &listen];
    let (mut second, _) = dev(directory.path(), &flags);
    assert_eq!(certificate().unwrap(), before);
    let account = run("account show 2 --config mendlog-data/bank-2.toml").assert_ok();
    assert!(account.contains("2500"), "{account}");
    run("status --config mendlog-data/bank-4.toml").assert_ok();
    signal(&second, Signal::INT);
    second.wait().unwrap();
}

#[test]
fn the_demo_repairs_all_that_it_breaks_and_leaves_nothing_behind() {
    let directory = TempDir::new().unwrap();
    let said = Ran::of(mendlog().arg("demo").env("TMPDIR", directory.path())).assert_ok();

    assert_eq!(said.matches("repaired it").count(), 6, "{said}");
    assert_eq!(said.matches("has state hash").count(), 6, "{said}");
    assert!(
        said.contains("payments are back at their positions"),
        "{said}"
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

/// Runs `mendlog dev` on new ports, pays from account 1 once it says that it is ready, and stops it.
fn pay_with_dev(directory: &Path, flags: &[&str]) {
    let listen = format!("{}:{}", host(), ports());
    let (mut child, welcome) = dev(directory, &[flags, &["--listen", &listen]].concat());
    assert!(welcome.contains(&listen), "{welcome}");
    let target = match flags.contains(&"--tls") {
        true => "--config=mendlog-data/operator.toml".into(),
        false => format!("--addresses={listen}"),
    };
    let run = |line: &str| {
        let words = line.split(' ').chain([&*target]);
        Ran::of(mendlog().current_dir(directory).args(words))
    };
    run("account create 1 2 --bank 1 --currency GBP --overdraft-limit 10000");
    run("pay --from 1 --to 2 --amount 1").assert_ok();
    // Give the archive time to be recorded in the log.
    std::thread::sleep(std::time::Duration::from_secs(2));
    signal(&child, Signal::INT);
    assert!(child.wait().unwrap().success());
}

#[test]
fn dev_starts_again_on_other_ports_with_no_further_command() {
    let directory = TempDir::new().unwrap();
    let tls = &["--tls"][..];
    for flags in [&["--replicas", "1"], &[][..], tls, tls, &[]] {
        pay_with_dev(directory.path(), flags);
    }
}

/// Bug S127.
#[test]
fn dev_pays_after_its_directory_has_been_renamed() {
    let directory = TempDir::new().unwrap();
    pay_with_dev(directory.path(), &["--replicas", "3"]);

    let [old, new] = ["mendlog-data", "renamed"].map(|it| directory.path().join(it));
    std::fs::rename(old, new).unwrap();

    pay_with_dev(directory.path(), &["--data", "renamed"]);
}

/// Bug S801.
#[test]
fn dev_takes_a_first_store_after_a_run_without_one() {
    for is_own in [true, false] {
        let directory = TempDir::new().unwrap();
        pay_with_dev(directory.path(), &["--replicas", "3", "--no-archive"]);
        let archive = format!("--archive=file://{}/store", directory.path().display());

        pay_with_dev(
            directory.path(),
            &[archive.as_str()][..usize::from(!is_own)],
        );
    }
}

/// Bug S127.
#[test]
fn dev_pays_on_the_data_of_0_5_0() {
    let unpacked = crate::migration::unpack("dev", 0);

    pay_with_dev(unpacked.root(), &[]);
}

#[test]
fn dev_says_why_a_copy_with_the_originals_archive_does_not_serve() {
    let directory = TempDir::new().unwrap();
    let archive = format!("--archive=file://{}/store", directory.path().display());
    pay_with_dev(directory.path(), &["--replicas", "1", &archive]);

    let listen = format!("--listen={}:{}", host(), ports());
    let again = ["dev", &archive, &listen];

    Ran::of(mendlog().current_dir(&directory).args(again)).assert_fails(1, "this may be a copy");
}
