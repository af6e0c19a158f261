//! `mendlog init`, and the machines that start from its files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Child;

use base64::prelude::{BASE64_STANDARD, Engine};
use tempfile::TempDir;

use crate::cluster::{BINARY, Ran, eventually, host, mendlog, ports, tied_to_the_test};
use crate::s3::{Fault, S3Server};

const NOT_FORMATTED: &str = "is empty, and is not formatted, since";

const ANOTHER_MACHINE: &str = "another machine has been allowed to found";

const THREE_MACHINES: &str = "\
cluster = \"harrowgate\"
hosts = [\"ledger-0\", \"ledger-1\", \"ledger-2\"]
archive = [\"s3://ledger?credentials=keys\", \"file:///mnt/archive\"]
banks = \"1-2\"
";

/// An operator's directory, with a description in `c.toml`, and the replicas that run from `c/`.
pub struct Site {
    root: TempDir,
    running: BTreeMap<usize, Child>,
}

impl Site {
    fn new(description: impl AsRef<[u8]>) -> Self {
        let site = Self {
            root: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            running: BTreeMap::new(),
        };
        fs::write(site.path("c.toml"), description).unwrap();
        let keys = "aws_access_key_id = it's $HOME\naws_secret_access_key = dummy\n";
        fs::write(site.path("keys"), keys).unwrap();
        site
    }

    /// A site whose replicas run on this machine, after `init`.
    pub fn local(seats: usize) -> Self {
        let site = Self::new(format!(
            "cluster = 'c'\nrun-on = 'this-machine'\nhosts = {:?}\nport = {}\nbanks = [1, 2]\n\
             geometry = 'tiny'\nreserve = '32MiB'\nid-window = '48h'\n",
            vec![host().to_string(); seats],
            ports()
        ));
        site.init().assert_ok();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Where replica 0 listens for clients, or with an offset of 200, for HTTP.
    pub fn address(&self, offset: u16) -> String {
        let description = self.read("c.toml");
        let port = description
            .lines()
            .find_map(|it| it.strip_prefix("port = "));
        let port: u16 = port.unwrap().parse().unwrap();
        format!("{}:{}", host(), port + offset)
    }

    fn describe(&self, more: &str) {
        fs::write(self.path("c.toml"), self.read("c.toml") + more).unwrap();
    }

    fn init(&self) -> Ran {
        Ran::of(mendlog().arg("init").arg(self.path("c.toml")))
    }

    /// Runs a command as the operator.
    pub fn run(&self, line: &str) -> Ran {
        let mut command = mendlog();
        command.env("MENDLOG_CONFIG", self.path("c/operator.toml"));
        command.env("MENDLOG_DEADLINE", "60s");
        Ran::of(command.current_dir(&self.root).args(line.split(' ')))
    }

    pub fn start(&mut self, replicas: impl IntoIterator<Item = usize>) -> &mut Self {
        for replica in replicas {
            let log = File::create(self.path(&format!("{replica}.log"))).unwrap();
            let settings = self.path(&format!("c/replica-{replica}/replica.toml"));
            let mut command = mendlog();
            command.args(["start", "--config"]).arg(settings);
            let child = command.stderr(log).spawn().unwrap();
            self.running.insert(replica, child);
        }
        self
    }

    pub fn kill(&mut self, replicas: impl IntoIterator<Item = usize>) -> &mut Self {
        for mut child in replicas.into_iter().flat_map(|it| self.running.remove(&it)) {
            child.kill().unwrap();
            child.wait().unwrap();
        }
        self
    }

    /// Empties the directory `name` of each of these replicas.
    fn empty(&mut self, replicas: impl IntoIterator<Item = usize>, name: &str) -> &mut Self {
        for replica in replicas {
            let path = self.path(&format!("c/replica-{replica}/{name}"));
            fs::remove_dir_all(&path).unwrap();
            fs::create_dir(&path).unwrap();
        }
        self
    }

    /// Deletes the operator's record of the founders, as only a new ledger may.
    fn forget_founders(&mut self) -> &mut Self {
        fs::remove_dir_all(self.path("c/founders")).unwrap();
        self
    }

    async fn logs(&self, replicas: impl IntoIterator<Item = usize>, text: &str) {
        for replica in replicas {
            eventually(async || match self.read(&format!("{replica}.log")) {
                log if log.contains(text) => Ok(()),
                log => Err(format!("replica {replica} has not logged {text:?}: {log}")),
            })
            .await;
        }
    }

    /// Waits until every replica serves and has its founding file, and then pays 7 to account 2.
    pub async fn open_and_pay(&self) {
        self.run("status --wait 60s").assert_ok();
        for replica in self.running.keys() {
            let file = self.path(&format!("c/replica-{replica}/state/replica.founding"));
            eventually(async || fs::read(&file).map_err(|it| it.to_string())).await;
        }
        for bank in 1..=2 {
            let flags = format!("--bank {bank} --currency GBP --overdraft-limit 9");
            self.run(&format!("account create {bank} {flags}"))
                .assert_ok();
        }
        let as_bank = "--tls-cert c/certs/bank-1.pem --tls-key c/certs/bank-1.key";
        self.run(&format!("pay --from 1 --to 2 --amount 7 {as_bank}"))
            .assert_ok();
    }

    fn assert_has_the_payment(&self) {
        self.run("status --wait 60s").assert_ok();
        let account = self.run("account show 2").assert_ok();
        assert!(account.contains(" 7 "), "{account}");
    }

    /// Waits until all replicas are in touch and say that they have no ledger.
    async fn assert_founds_nothing(&self) {
        eventually(async || {
            let status = self.run("status");
            let troubles = status
                .stdout
                .lines()
                .filter(|it| it.starts_with("replica "));
            let says_so = |it: &&str| {
                it.contains("no replica holds a ledger") || it.contains("no replica in touch holds")
            };
            let without = troubles.filter(says_so).count();
            match without >= self.running.len() {
                true => Ok(()),
                false => Err(format!("{status:?}")),
            }
        })
        .await;
        for replica in self.running.keys() {
            let superblock = self.path(&format!("c/replica-{replica}/data/superblock"));
            assert!(!superblock.exists());
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill(0..10);
    }
}

/// Every file below `directory`, with its contents.
fn tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap() {
        match entry.unwrap().path() {
            path if path.is_dir() => files.extend(tree(&path)),
            path => _ = files.insert(path.clone(), fs::read(path).unwrap()),
        }
    }
    files
}

#[tokio::test]
async fn one_command_founds_six_replicas_restarts_them_and_rebuilds_a_replaced_disk() {
    let mut site = Site::local(6);
    site.start(0..5).logs(0..5, "{5} have yet to claim").await;
    site.kill([2]).start([2, 5]).open_and_pay().await;
    assert!(site.read("3.log").contains("for a new cluster"));
    let first = site.run("log --limit 1").assert_ok();
    assert!(first.contains("172800 s"), "{first}");
    let limits = site.run("limits show").assert_ok();
    assert!(limits.contains("30 may be unsettled"), "{limits}");

    site.init().assert_ok();
    site.kill(0..6).empty([3], "data").start(0..6);

    site.assert_has_the_payment();
    assert!(!site.read("3.log").contains("for a new cluster"));
    site.run("archive verify").assert_ok();
}

#[tokio::test]
async fn machines_that_come_back_empty_with_the_same_files_found_no_second_ledger() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    let identity = site.path("c/store-1/mendlog-identity");
    eventually(async || fs::read(&identity).map_err(|it| it.to_string())).await;

    site.kill(0..3).empty(0..3, "data").start(0..3);
    site.run("found").assert_fails(3, "has served a ledger");
    site.assert_founds_nothing().await;

    site.kill(0..3).empty(0..3, "state").start(0..3);
    site.assert_founds_nothing().await;
    site.run("found").assert_fails(3, ANOTHER_MACHINE);
    let ran = site.forget_founders().run("found");
    ran.assert_fails(3, "holds a ledger");
    site.logs(0..3, NOT_FORMATTED).await;
    site.assert_founds_nothing().await;

    site.kill(0..3).empty(0..3, "state");
    fs::remove_dir_all(site.path("c/store-0")).unwrap();
    site.forget_founders().init().assert_ok();
    site.start(0..3).logs(0..3, "store-1 holds a ledger").await;
    site.assert_founds_nothing().await;
}

/// Bug S371.
#[tokio::test]
async fn repeating_every_step_after_the_loss_of_every_machine_and_store_founds_no_second_ledger() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    site.kill(0..3).empty(0..3, "data").empty(0..3, "state");
    for store in ["c/store-0", "c/store-1"] {
        fs::remove_dir_all(site.path(store)).unwrap();
    }
    site.init().assert_ok();
    site.start(0..3).assert_founds_nothing().await;
    site.run("found").assert_fails(3, ANOTHER_MACHINE);
    site.assert_founds_nothing().await;

    // Only the operator can allow another founding, which waits for every machine.
    let ran = site.forget_founders().kill([2]).run("found --wait 1s");
    ran.assert_fails(5, "not founded yet");
    site.kill([0]).start([0, 2]).run("found").assert_ok();
    site.open_and_pay().await;
    site.run("found").assert_ok();
    site.assert_has_the_payment();
}

/// Bug S481.
#[tokio::test]
async fn a_permission_that_was_refused_or_was_for_other_stores_founds_nothing() {
    let mut site = Site::local(3);
    site.start(0..3).open_and_pay().await;
    site.kill(0..3).empty(0..3, "data").empty(0..3, "state");
    site.start(0..3).assert_founds_nothing().await;
    let refused = site.forget_founders().run("found");
    refused.assert_fails(3, "holds a ledger");
    site.logs(0..3, NOT_FORMATTED).await;
    site.kill(0..3);
    for store in ["c/store-0", "c/store-1"] {
        fs::remove_dir_all(site.path(store)).unwrap();
    }
    site.start(0..3).assert_founds_nothing().await;
    assert!(!site.read("0.log").contains("waiting to found"));

    let ran = site.kill([1, 2]).run("found --wait 1s");
    ran.assert_fails(5, "not founded yet");
    site.logs([0], "waiting to found").await;
    site.describe(&format!(
        "archive = 'file://{}'\n",
        site.path("other").display()
    ));
    site.kill([0]).init().assert_ok();
    site.start(0..3).assert_founds_nothing().await;
    assert!(!site.path("other/mendlog-founders").exists());

    site.run("found").assert_ok();
}

/// Bug S480.
#[test]
fn certificates_that_the_ca_has_not_signed_are_issued_again() {
    let site = Site::new(THREE_MACHINES);
    site.init().assert_ok();
    site.run("init c.toml --dir next").assert_ok();
    let take = |name| {
        fs::copy(
            site.path("next/certs").join(name),
            site.path("c/certs").join(name),
        )
    };
    let both = site.read("c/certs/ca.pem") + &site.read("next/certs/ca.pem");
    fs::write(site.path("c/certs/ca.pem"), both).unwrap();
    assert!(site.init().assert_ok().contains("issued 0 "));

    take("ca.pem").unwrap();
    site.init()
        .assert_fails(1, "no certificate in ca.pem is for ca.key");
    take("ca.key").unwrap();
    assert!(site.init().assert_ok().contains("issued 6 "));
}

/// Bug S340, where no script stands between `init`'s files and the replica.
#[tokio::test]
async fn a_replica_refuses_files_with_a_new_ca_and_takes_each_step_of_a_change() {
    let mut site = Site::local(1);
    site.start([0]).open_and_pay().await;
    site.run("init c.toml --dir other").assert_ok();
    let install = |site: &Site, from: &str, names: &[&str]| {
        for name in names {
            let text = site.read(&format!("{from}/certs/{name}"));
            fs::write(site.path(&format!("c/replica-0/{name}")), text).unwrap();
        }
    };
    let all = ["ca.pem", "replica-0.pem", "replica-0.key"];
    install(&site, "other", &all);
    site.logs([0], "none of the CAs in force").await;
    site.run("account show 2").assert_ok();
    site.kill([0]).start([0]);
    site.logs([0], "none of the CAs that this replica last")
        .await;

    let both = site.read("c/certs/ca.pem") + &site.read("other/certs/ca.pem");
    fs::write(site.path("c/replica-0/ca.pem"), both).unwrap();
    site.kill([0]).start([0]);
    let known = "c/replica-0/state/replica.founding.cas-0";
    eventually(async || match site.read(known) {
        text if text.lines().count() == 2 => Ok(()),
        text => Err(text),
    })
    .await;
    install(&site, "other", &all);
    site.logs([0], "CertificatesChanged").await;
    site.kill([0]).start([0]);
    site.run("account show 2 --config other/operator.toml")
        .assert_ok();
}

#[tokio::test]
async fn a_founding_waits_until_its_s3_store_works() {
    let s3 = S3Server::start();
    let mut site = Site::local(1);
    fs::copy(s3.keys(), site.path("keys")).unwrap();
    let url = s3.own_url().replace(s3.keys().to_str().unwrap(), "keys");
    site.describe(&format!("archive = '{url}'\n"));
    site.init().assert_ok();

    s3.set_fault(Some(Fault::Down));
    site.start([0]).logs([0], "waiting to found").await;
    s3.set_fault(Some(Fault::Overwrites));
    for _ in 0..2 {
        site.kill([0]).start([0]);
        site.logs([0], "ignores If-None-Match").await;
    }
    assert!(!site.path("c/replica-0/data/superblock").exists());

    s3.set_fault(None);
    site.kill([0]).start([0]).open_and_pay().await;
    site.kill([0]).empty([0], "data").empty([0], "state");
    site.forget_founders().init().assert_ok();
    site.start([0]).logs([0], NOT_FORMATTED).await;
}

/// A ledger can answer a moment before it has written its founding files, or anything in a store.
#[tokio::test]
async fn a_ledger_that_is_lost_in_its_first_moment_is_not_founded_again() {
    let mut site = Site::local(1);
    site.start([0]).open_and_pay().await;
    site.kill([0]).empty([0], "data");
    fs::remove_file(site.path("c/replica-0/state/replica.founding")).unwrap();
    for store in ["c/store-0", "c/store-1"] {
        let mut objects = tree(&site.path(store));
        objects.retain(|path, _| !path.ends_with("mendlog-founders/0"));
        objects.keys().for_each(|it| fs::remove_file(it).unwrap());
    }

    site.start([0]).logs([0], "says that it has had one").await;
    site.assert_founds_nothing().await;

    site.kill([0]).empty([0], "state");
    site.forget_founders().init().assert_ok();
    site.start([0]);
    site.logs([0], "another machine has been given").await;
    site.assert_founds_nothing().await;
}

#[tokio::test]
async fn a_machine_that_has_lost_its_state_is_replaced_by_a_new_member_of_the_description() {
    let mut site = Site::local(5);
    site.start(0..5).open_and_pay().await;
    site.kill([4]).empty([4], "data").empty([4], "state");
    site.start([4]).logs([4], "replace").await;
    assert!(!site.read("4.log").contains("for a new cluster"));
    site.kill([4]);

    site.describe(&format!("standbys = ['5={}']\n", host()));
    site.init().assert_ok();
    let settings = site.read("c/replica-5/replica.toml");
    let (_, rest) = settings.split_once("peer-address = \"").unwrap();
    let (address, _) = rest.split_once('"').unwrap();
    let replace = format!("member replace 4=5@{address} --wait 60s --proofs .");
    site.start([5]).run(&replace).assert_ok();

    let seated = site.read("c.toml").replace("standbys", "# standbys");
    let seated = seated.replace(&format!("\"{}\"]", host()), &format!("'5={}']", host()));
    fs::write(site.path("c.toml"), seated).unwrap();
    site.init().assert_ok();
    site.kill([5]).start([5]).assert_has_the_payment();
}

#[test]
fn another_run_changes_only_what_the_description_does() {
    let site = Site::new(THREE_MACHINES);
    site.init().assert_ok();
    let changed_by = |run: &dyn Fn() -> Ran| {
        let before = tree(&site.path("c"));
        run().assert_ok();
        let mut after = tree(&site.path("c"));
        after.retain(|path, bytes| before.get(path) != Some(bytes));
        let name = |it: &PathBuf| it.file_name().unwrap().to_str().unwrap().to_owned();
        let mut names: Vec<_> = after.keys().map(name).collect();
        names.sort();
        names.dedup();
        names.join(" ")
    };

    fs::rename(site.path("c/certs/ca.key"), site.path("ca.key")).unwrap();
    assert_eq!(changed_by(&|| site.init()), "");
    fs::rename(site.path("ca.key"), site.path("c/certs/ca.key")).unwrap();

    site.describe("callers = 'bank-9'\n");
    assert_eq!(changed_by(&|| site.init()), "bank-9.key bank-9.pem");

    let renewed = changed_by(&|| site.run("init c.toml --renew"));
    assert!(renewed.split(' ').all(|it| it.starts_with("replica-")));
    assert_eq!(renewed.split(' ').count(), 9, "{renewed}");

    let renamed = site.read("c.toml").replace("ledger-1", "ledger-9");
    fs::write(site.path("c.toml"), renamed).unwrap();
    let reissued = changed_by(&|| site.init());
    assert!(reissued.contains("replica-1.pem") && !reissued.contains("replica-0.pem"));

    let other = THREE_MACHINES.replace("harrowgate", "harrogate");
    fs::write(site.path("c.toml"), other).unwrap();
    site.init().assert_fails(2, "not in the cluster");
}

#[test]
fn a_description_means_the_same_however_it_is_saved() {
    let site = Site::new(THREE_MACHINES);
    site.describe("keep = \"12h\"\nid-window = \"48h\"\n");
    let plain = site.read("c.toml");
    site.init().assert_ok();
    let expected = tree(&site.path("c"));

    let windows = format!("\u{feff}{}", plain.replace('\n', "\r\n"));
    let utf_16 = windows.encode_utf16().flat_map(u16::to_le_bytes);
    let typed = plain
        .replace(
            "[\"ledger-0\", \"ledger-1\", \"ledger-2\"]",
            "' Ledger-0, ledger-1,ledger-2, '",
        )
        .replace("banks = \"1-2\"", "Banks = [1, 2]  # the first two")
        .replace("id-window", "id_window");
    for saved in [
        utf_16.collect(),
        windows.clone().into_bytes(),
        plain.replace('\n', "\r").into_bytes(),
        typed.into_bytes(),
    ] {
        fs::write(site.path("c.toml"), saved).unwrap();
        site.init().assert_ok();
        assert!(tree(&site.path("c")) == expected);
    }
}

#[test]
fn a_mistake_in_a_description_is_named_and_nothing_is_written() {
    let kubernetes = "run-on = 'kubernetes'\nimage = 'i'\n";
    for (old, new, saying) in [
        ("hosts", "hots", "did you mean hosts?"),
        (
            "banks",
            "geometri = 'tiny'\nbanks",
            "did you mean geometry?",
        ),
        (
            "banks",
            "geometry = 'huge'\nbanks",
            "'huge' for '--geometry",
        ),
        ("banks", "timeout = '1ms'\nbanks", "--timeout"),
        ("banks", "insecure = true\nbanks", "insecure is not for"),
        ("banks", "[more]\nbanks", "[more] is a table"),
        (
            "banks",
            "anchor = 'file:///mnt/archive'\nbanks",
            "is a store",
        ),
        ("banks", "standbys = 'ledger-3'\nbanks", "6=ledger-6"),
        ("banks", "standbys = '2=ledger-3'\nbanks", "member 2"),
        (
            "banks",
            "prefer-primary = 'ledger-7'\nbanks",
            "not in hosts",
        ),
        ("banks", "run-on = 'docker'\nbanks", "containers"),
        ("banks", "image = 'i'\nbanks", "needs run-on"),
        ("banks", "run-on = 'kubernetes'\nbanks", "no image"),
        (
            "banks",
            &format!("{kubernetes}memory = '32GB'\nbanks"),
            "memory has",
        ),
        (
            "banks",
            &format!("{kubernetes}namespace = 'A'\nbanks"),
            "namespace has",
        ),
        ("archive", "# archive", "it has no archive"),
        ("cluster", "# cluster", "it has no cluster"),
        ("\"harrowgate\"", "“harrowgate”", "line 1"),
        ("ledger-1", "ledger-0", "ledger-0 is given twice"),
        ("ledger-1", "ledger-1:7400", "without a port"),
        ("\"1-2\"", "900", "\"1-900\" for that many"),
        ("banks", "valid-for = '1m'\nbanks", "1min or 1months"),
        ("banks", "id-window = '6M,9'\nbanks", "is ambiguous"),
        (
            "banks",
            "anchor = 'file:///mnt/archive/a'\nbanks",
            "is inside",
        ),
        (
            "file:///mnt/archive",
            "s3://ledger/inner",
            "is inside s3://ledger",
        ),
        (
            "/mnt/archive",
            "/var/lib/mendlog/a",
            "is inside /var/lib/mendlog,",
        ),
        (
            "/mnt/archive",
            "/etc/mendlog/state",
            "is inside /etc/mendlog",
        ),
        ("1-2", "2-1", "banks has \"2-1\""),
        ("1-2", "1-4000000000", "more than 100000"),
        ("=keys", "=hunter2", "its credentials file: cannot read"),
        ("s3://", "s3://id:hunter2@", "keys do not belong"),
    ] {
        let site = Site::new(THREE_MACHINES.replacen(old, new, 1));
        let ran = site.init().assert_fails(2, saying);
        assert!(!site.path("c").exists() && !ran.stderr.contains("hunter2"));
    }
}

#[test]
fn a_machines_script_installs_its_files_and_refuses_another_machine() {
    let site = Site::new(THREE_MACHINES);
    site.init().assert_ok();
    let stubs = site.path("bin");
    fs::create_dir(&stubs).unwrap();
    symlink(BINARY, stubs.join("mendlog")).unwrap();
    for name in ["getent", "chgrp"] {
        symlink("/bin/true", stubs.join(name)).unwrap();
    }
    symlink("/bin/echo", stubs.join("systemctl")).unwrap();
    fs::create_dir_all(site.path("machine/etc/mendlog")).unwrap();
    let install_with = |replica: usize, options: &[&str]| {
        let script = File::open(site.path(&format!("c/replica-{replica}.sh")));
        let mut sh = tied_to_the_test(&["sh", "-s", "--"]);
        sh.env("PATH", format!("{}:/usr/bin:/bin", stubs.display()));
        sh.env("DESTDIR", site.path("machine"));
        Ran::of(sh.args(options).stdin(script.unwrap()))
    };
    let install = |replica| install_with(replica, &[]);

    assert!(
        !install_with(1, &["--no-start"])
            .assert_ok()
            .contains("enable")
    );
    assert!(install(1).assert_ok().contains("enable --now mendlog"));

    for (path, bytes) in tree(&site.path("c/replica-1")) {
        let name = path.strip_prefix(site.path("c/replica-1")).unwrap();
        let installed = site.path("machine/etc/mendlog").join(name);
        assert_eq!(fs::read(&installed).unwrap(), bytes);
        let mode = installed.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o640);
    }
    let keys = site.read("machine/etc/mendlog/store-0-credentials");
    assert_eq!(keys, site.read("keys"));
    let unit = site.read("machine/etc/systemd/system/mendlog.service.d/stores.conf");
    assert!(unit.contains("ReadWritePaths=\"-/mnt/archive\""), "{unit}");

    fs::write(site.path("machine/etc/mendlog/deny-list"), "bank-2\n").unwrap();
    let installed = tree(&site.path("machine"));
    let said = install(1).assert_ok();
    assert!(!said.contains("restart") && said.contains("already running"));
    install(2).assert_fails(1, "another replica's");
    assert!(tree(&site.path("machine")) == installed);

    site.describe("keep = '1h'\n");
    site.init().assert_ok();
    assert!(install(1).assert_ok().contains("next restart"));

    let installed = tree(&site.path("machine"));
    fs::remove_dir_all(site.path("c")).unwrap();
    assert!(site.init().assert_ok().contains("new CA"));
    install(1).assert_fails(1, "another CA");
    assert!(tree(&site.path("machine")) == installed);

    let both = site.read("c/certs/ca.pem") + &site.read("machine/etc/mendlog/tls/ca.pem");
    fs::write(
        site.path("machine/etc/mendlog/tls/ca.pem"),
        both.replace('\n', "\r\n"),
    )
    .unwrap();
    install(1).assert_ok();
}

#[test]
fn a_second_run_refuses_to_change_what_a_cluster_cannot() {
    let site = Site::new(THREE_MACHINES);
    site.init().assert_ok();
    let (description, written) = (site.read("c.toml"), tree(&site.path("c")));

    site.describe("geometry = 'small'\n");
    site.init().assert_fails(2, "cannot be changed");
    let more = description.replace("hosts = [", "hosts = ['one', 'two', ");
    fs::write(site.path("c.toml"), more).unwrap();
    site.init().assert_fails(2, "cannot be changed");
    assert!(tree(&site.path("c")) == written);

    fs::write(site.path("c.toml"), description + "geometry = 'standard'\n").unwrap();
    assert!(!site.init().assert_ok().contains("new CA"));
}

#[test]
fn each_pod_gets_its_own_key_and_no_other() {
    let site = Site::new(THREE_MACHINES);
    site.describe("run-on = 'kubernetes'\nimage = 'example.com/mendlog:1'\n");
    site.init().assert_ok();

    let manifest = site.read("c/kubernetes.yaml");
    assert!(!manifest.contains("${") && !manifest.contains("storageClassName"));
    let secrets = manifest
        .split("---")
        .filter(|it| it.contains("kind: Secret"));
    let secrets: Vec<_> = secrets.collect();
    assert_eq!(secrets.len(), 3);
    for (replica, secret) in secrets.iter().enumerate() {
        let key = BASE64_STANDARD.encode(site.read(&format!("c/certs/replica-{replica}.key")));
        assert!(secret.contains(&key) && secret.contains(&format!("\"ledger-{replica}\"")));
        assert_eq!(secret.matches(".key:").count(), 1);
    }
}

/// Bug K209.
#[tokio::test]
async fn found_with_a_banks_certificate_blames_the_certificate() {
    let mut site = Site::local(3);
    site.start([0]);
    let tls = "--tls-cert c/certs/bank-1.pem --tls-key c/certs/bank-1.key";
    let ran = site.run(&format!("found --wait 1m {tls}"));
    ran.assert_fails(1, "only to an operator");
}
