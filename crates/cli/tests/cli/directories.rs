//! Tests of starting on data directories that cannot be read, or whose superblock has sectors from
//! another directory.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

use mendlog_client::{AccountId, Transfer};
use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::cluster::{Cluster, Ran, eventually};
use crate::load::{open_accounts, pay_all};

/// Commits a payment.
async fn pay(cluster: &Cluster) -> Transfer {
    let payment = Transfer::new(AccountId(1), AccountId(2), 1);
    pay_all(&cluster.client(), vec![payment.clone()]).await;
    payment
}

/// A file that is temporarily impossible to open, even for root, because a symbolic link has
/// replaced it.
struct Hidden {
    path: PathBuf,
    aside: PathBuf,
}

impl Hidden {
    fn behind_link(cluster: &Cluster, replica: usize, file: &str, target: &Path) -> Self {
        let path = cluster.data(replica).join(file);
        let aside = cluster.root().join(format!("{replica}-{file}"));
        fs::rename(&path, &aside).unwrap();
        symlink(target, &path).unwrap();
        Self { path, aside }
    }

    /// Hides a file behind a link that points to itself.
    fn new(cluster: &Cluster, replica: usize, file: &str) -> Self {
        Self::behind_link(cluster, replica, file, Path::new(file))
    }

    fn put_back(self) {
        fs::rename(self.aside, self.path).unwrap();
    }
}

#[tokio::test]
async fn replicas_that_cannot_open_their_files_at_a_start_wait_and_lose_nothing() {
    let mut cluster = Cluster::of(3).await;
    open_accounts(&cluster.client()).await;
    let payment = pay(&cluster).await;
    cluster.kill(cluster.all());
    let files = ["superblock", "superblock-spare", "log-00000000"];
    let unmounted = cluster.root().join("unmounted/file");
    let looped = files.map(|file| Hidden::new(&cluster, 0, file));
    let dangling = files.map(|file| Hidden::behind_link(&cluster, 1, file, &unmounted));

    cluster.start(cluster.all());
    for replica in [0, 1] {
        eventually(async || {
            let status = cluster
                .replica(replica)
                .status()
                .await
                .map_err(|error| error.to_string())?;
            assert!(
                !cluster.log(replica).contains("\"Empty\""),
                "it took its disk for an empty one"
            );
            if status.trouble.contains("cannot open superblock") {
                Ok(())
            } else {
                Err(status.trouble)
            }
        })
        .await;
    }
    looped
        .into_iter()
        .chain(dangling)
        .for_each(Hidden::put_back);

    cluster.assert_converges().await;
    assert!(
        cluster
            .client()
            .transfer(payment.id)
            .await
            .unwrap()
            .is_some()
    );
}

#[tokio::test]
async fn the_offline_tools_say_that_a_file_cannot_be_opened_and_not_that_it_is_damaged_or_absent() {
    let mut cluster = Cluster::of(1).await;
    open_accounts(&cluster.client()).await;
    cluster.stop([0]);

    for file in ["superblock", "log-00000000"] {
        let hidden = Hidden::new(&cluster, 0, file);
        for line in ["verify --data 0", "inspect --data 0 --position 1"] {
            cluster
                .run(line)
                .assert_fails(2, &format!("cannot open {file}"));
        }
        cluster
            .run("format --data 0 --cluster test --replica 0 --replicas 1")
            .assert_fails(1, "already holds");
        hidden.put_back();
    }
    cluster.run("verify --data 0").assert_ok();
}

#[tokio::test]
async fn something_else_with_a_files_name_is_not_taken_for_a_damaged_file() {
    let mut cluster = Cluster::of(1).await;
    open_accounts(&cluster.client()).await;
    cluster.stop([0]);
    let pipe = cluster.root().join("pipe");
    mknodat(CWD, &pipe, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();

    for target in [cluster.root(), Path::new("/dev/null"), &pipe] {
        let hidden = Hidden::behind_link(&cluster, 0, "log-00000000", target);
        cluster
            .run("verify --data 0")
            .assert_fails(2, "cannot open log-00000000: it is not a regular file");
        hidden.put_back();
    }
}

fn copy_first_sector(from: &Path, to: &Path) {
    let sector = &fs::read(from.join("superblock")).unwrap()[..512];
    File::options()
        .write(true)
        .open(to.join("superblock"))
        .unwrap()
        .write_all_at(sector, 0)
        .unwrap();
}

#[tokio::test]
async fn a_stray_sector_of_a_peers_superblock_is_repaired_but_a_peers_directory_is_refused() {
    let mut cluster = Cluster::of(3).await;
    open_accounts(&cluster.client()).await;
    cluster.kill([2]);
    for _ in 0..10 {
        pay(&cluster).await;
    }
    cluster.kill([1]);
    let own = cluster.data(2);
    let peers = cluster.data(1);
    let aside = cluster.root().join("aside");

    // Give the replica a peer's directory that contains one sector of the replica's own superblock.
    // The replica must refuse to start on it.
    fs::rename(&own, &aside).unwrap();
    fs::rename(&peers, &own).unwrap();
    let intact = fs::read(own.join("superblock")).unwrap();
    copy_first_sector(&aside, &own);
    let before = fs::read(own.join("superblock")).unwrap();
    Ran::of(&mut cluster.start_command(2)).assert_fails(1, "belongs to replica 1");
    assert!(fs::read(own.join("superblock")).unwrap() == before);
    fs::write(own.join("superblock"), intact).unwrap();
    fs::rename(&own, &peers).unwrap();
    fs::rename(&aside, &own).unwrap();

    // Give the replica its own directory, with one sector from the peer's superblock, which has a
    // higher sequence number. The replica must start, and repair that sector.
    copy_first_sector(&peers, &own);
    cluster.run("verify --data 2").assert_fails(1, "is damaged");
    cluster.start([1, 2]).assert_converges().await;
    cluster.stop([2]).run("verify --data 2").assert_ok();
}
