//! Tests of the real disk layer, alone and under real replicas, on storage that loses whatever was
//! not flushed.
//!
//! The simulator replaces the disk layer, and killing a process loses no writes. So these are the
//! only tests that fail if a flush is missing, or if its error is ignored.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use mendlog_server::FileDisk;
use mendlog_store::{BLOCK_SIZE, Disk, FileName, TableKind, TableName};
use tempfile::TempDir;

use crate::cluster::{Cluster, Ran, eventually};
use crate::load::Load;
use crate::volatile_storage::VolatileStorage;

/// One file for each of the disk layer's write paths.
const FILES: [FileName; 4] = [
    FileName::LogFile(0),
    FileName::Superblock,
    FileName::SpareSuperblock,
    run(0),
];

const fn run(segment: u32) -> FileName {
    FileName::Table(TableName {
        kind: TableKind::Run,
        first: segment,
        end: segment + 1,
    })
}

fn block(byte: u8) -> Bytes {
    vec![byte; BLOCK_SIZE].into()
}

/// The first byte of each of a file's first `BLOCKS` blocks, read through the disk layer. The byte
/// is 0 for a block that does not exist.
fn first_bytes<const BLOCKS: usize>(disk: &FileDisk, file: FileName) -> [u8; BLOCKS] {
    let contents = disk.read(file, 0, BLOCKS).unwrap();
    std::array::from_fn(|index| contents.get(index * BLOCK_SIZE).copied().unwrap_or(0))
}

/// A path for a data directory that does not exist yet, and the directory that holds it.
fn new_path() -> (TempDir, PathBuf) {
    let root = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = root.path().join("data");
    (root, path)
}

fn after_power_cut(storage: &VolatileStorage, disk: FileDisk, path: &Path) -> FileDisk {
    drop(disk);
    storage.cut_power(path);
    FileDisk::open(path).unwrap()
}

#[test]
fn a_flush_makes_a_files_contents_durable() {
    VolatileStorage::run(|storage| {
        for file in FILES {
            let (_root, path) = new_path();
            let disk = FileDisk::open(&path).unwrap();
            disk.write(file, 0, &[block(1), block(1)]).unwrap();
            disk.flush(file).unwrap();
            disk.write(file, 1, &[block(2), block(2)]).unwrap();
            disk.flush(file).unwrap();

            let disk = after_power_cut(storage, disk, &path);

            assert_eq!(first_bytes(&disk, file), [1, 2, 2], "{file}");
        }
    });
}

#[test]
fn a_flush_makes_a_files_name_durable() {
    VolatileStorage::run(|storage| {
        let (_root, path) = new_path();
        let mut disk = FileDisk::open(&path).unwrap();
        for file in FILES {
            disk.write(file, 0, &[block(1)]).unwrap();
            disk.flush(file).unwrap();
            disk = after_power_cut(storage, disk, &path);
            assert!(disk.list().unwrap().contains(&file), "{file} is gone");
        }

        // The process that created a file may have been killed before it flushed the directory, so
        // a later process must flush the directory.
        disk.write(FileName::LogFile(1), 0, &[block(2)]).unwrap();
        drop(disk);
        disk = FileDisk::open(&path).unwrap();
        disk.flush(FileName::LogFile(1)).unwrap();
        disk = after_power_cut(storage, disk, &path);
        assert_eq!(first_bytes(&disk, FileName::LogFile(1)), [2]);

        // A new table that reuses a recycled file gets its name by a rename, which must be made
        // durable too.
        disk.remove(run(0)).unwrap();
        disk.write(run(1), 0, &[block(3)]).unwrap();
        disk.flush(run(1)).unwrap();
        disk = after_power_cut(storage, disk, &path);
        assert_eq!(first_bytes(&disk, run(1)), [3]);
    });
}

#[test]
fn a_flush_that_loses_its_writes_is_reported_and_they_can_be_made_again() {
    VolatileStorage::run(|storage| {
        for file in FILES {
            let (_root, path) = new_path();
            let disk = FileDisk::open(&path).unwrap();
            let write_durably = |byte| {
                disk.write(file, 0, &[block(byte)])
                    .and_then(|()| disk.flush(file))
            };
            write_durably(1).unwrap();

            storage.fail_flushes(0);
            assert!(
                write_durably(2).is_err(),
                "a write to {file} was lost, and called durable"
            );
            assert_eq!(first_bytes(&disk, file), [1], "{file}");

            write_durably(3).unwrap();
            assert_eq!(
                first_bytes(&after_power_cut(storage, disk, &path), file),
                [3],
                "{file}"
            );
        }
    });
}

#[test]
fn a_run_that_is_written_through_the_page_cache_is_flushed_and_checked_like_any_other() {
    VolatileStorage::run(|storage| {
        let (_root, path) = new_path();
        let disk = FileDisk::open(&path).unwrap();
        let write_durably = |byte| {
            disk.write_table(run(0), 0, &vec![block(byte); 100], true)
                .and_then(|()| disk.flush(run(0)))
        };
        storage.fail_flushes(0);
        write_durably(1).unwrap_err();
        write_durably(2).unwrap();
        storage.corrupt_medium(&path.join(run(0).to_string()), BLOCK_SIZE);
        assert_eq!(first_bytes(&disk, run(0)), [2, !2]);

        let disk = after_power_cut(storage, disk, &path);
        assert_eq!(first_bytes::<100>(&disk, run(0))[2..], [2; 98]);
    });
}

/// If reads came from the page cache, a scrub would miss corruption on the device.
#[test]
fn a_read_comes_from_the_medium_and_not_from_the_page_cache() {
    VolatileStorage::run(|storage| {
        let (_root, path) = new_path();
        let disk = FileDisk::open(&path).unwrap();
        for file in FILES {
            disk.write(file, 0, &[block(1), block(1)]).unwrap();
            disk.flush(file).unwrap();
            assert_eq!(first_bytes(&disk, file), [1, 1]);

            storage.corrupt_medium(&path.join(file.to_string()), BLOCK_SIZE);

            assert_eq!(first_bytes(&disk, file), [1, !1], "{file}");
        }
    });
}

#[test]
fn the_overflow_area_is_read_from_the_device() {
    VolatileStorage::run(|storage| {
        let (_root, path) = new_path();
        let disk = FileDisk::open(&path).unwrap();
        disk.write_overflow(&[(0, block(1))]).unwrap();
        assert_eq!(disk.read_overflow(0), Some(block(1)));

        storage.corrupt_medium(&path.join("overflow"), 0);

        assert_eq!(disk.read_overflow(0).unwrap()[0], !1);
    });
}

#[test]
fn what_a_command_has_saved_survives_a_power_cut() {
    with_replicas(Io::Fallback, async |storage| {
        let mut cluster = Cluster::of(1).await;
        cluster.run("cycle close 1").assert_ok();
        cluster.run("export --to new/books").assert_ok();
        cluster
            .run("certs --dir pki/ca --cluster test --replicas 1 --hosts localhost")
            .assert_ok();
        std::fs::create_dir(cluster.root().join("surveys")).unwrap();
        let save = "recover --data 0 --save surveys/0.survey";
        cluster.kill([0]).run(save).assert_ok();

        for path in ["new", "new/books", "pki/ca", "surveys/0.survey"] {
            assert!(storage.has_name(&cluster.root().join(path)), "{path}");
        }
    });
}

/// How a test's replicas write their logs and superblocks.
#[derive(Clone, Copy, PartialEq)]
enum Io {
    /// The replicas choose for themselves, and use io_uring if this machine allows it.
    Uring,
    /// The kernel refuses io_uring to the replicas, so they fall back to blocking writes on a
    /// thread.
    Fallback,
}

/// Runs an asynchronous test in which every process uses volatile storage.
fn with_replicas(io: Io, test: impl AsyncFnOnce(&VolatileStorage) + Send) {
    let expects_ring = io == Io::Uring && machine_has_io_uring();
    VolatileStorage::run(|storage| {
        if io == Io::Fallback {
            storage.forbid_io_uring();
        }
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        runtime.block_on(test(storage));
        assert_eq!(
            storage.ring_writes() > 0,
            expects_ring,
            "the wrong kind of I/O was tested"
        );
    });
}

/// Whether the kernel allows io_uring. This makes a setup call with a null pointer, which fails
/// with `EFAULT` if io_uring is allowed, and with another error if it is not.
fn machine_has_io_uring() -> bool {
    // SAFETY: the kernel validates the null pointer, and returns an error.
    unsafe {
        libc::syscall(
            libc::SYS_io_uring_setup,
            1_usize,
            std::ptr::null_mut::<u8>(),
        )
    };
    std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
}

fn cut_power_to_all(storage: &VolatileStorage, cluster: &mut Cluster) {
    cluster.kill(cluster.all());
    cluster
        .all()
        .for_each(|replica| storage.cut_power(&cluster.data(replica)));
}

#[test]
fn a_power_cut_of_every_replica_loses_no_acknowledged_payment() {
    cut_power_under_load(Io::Fallback);
}

#[test]
fn a_power_cut_of_every_replica_loses_no_acknowledged_payment_on_io_uring() {
    cut_power_under_load(Io::Uring);
}

fn cut_power_under_load(io: Io) {
    with_replicas(io, async |storage| {
        for replicas in [1, 6] {
            let mut cluster = Cluster::formatted(replicas);
            cut_power_to_all(storage, &mut cluster);
            cluster.start(cluster.all()).settle().await;
            let load = Load::start(&cluster).await;

            for _ in 0..2 {
                cut_power_to_all(storage, &mut cluster);
                for replica in cluster.all() {
                    cluster.run(&format!("verify --data {replica}")).assert_ok();
                }
                cluster.start(cluster.all());
                load.assert_goes_on().await;
            }
            load.assert_nothing_lost(&mut cluster).await;
        }
    });
}

#[test]
fn failing_flushes_and_then_a_power_cut_lose_no_acknowledged_payment() {
    fail_flushes_and_cut_power(Io::Fallback);
}

#[test]
fn failing_flushes_and_then_a_power_cut_lose_no_acknowledged_payment_on_io_uring() {
    fail_flushes_and_cut_power(Io::Uring);
}

fn fail_flushes_and_cut_power(io: Io) {
    /// The test makes one flush in this many fail, which is rare enough that payments still commit.
    /// Flushes alternate between the log and the superblock, so an odd number makes the failures
    /// hit both.
    const FAILURE_PERIOD: u32 = 23;
    const FAILURES: u32 = 10;

    with_replicas(io, async |storage| {
        for replicas in [1, 3] {
            let mut cluster = Cluster::of(replicas).await;
            let load = Load::start(&cluster).await;

            let goal = storage.failed_flushes() + FAILURES;
            storage.fail_flushes(FAILURE_PERIOD);
            eventually(async || match storage.failed_flushes() {
                failed if failed < goal => Err(format!("only {failed} flushes have failed")),
                _ => Ok(()),
            })
            .await;
            cut_power_to_all(storage, &mut cluster);
            storage.stop_failing_flushes();

            for replica in cluster.all() {
                cluster.run(&format!("verify --data {replica}")).assert_ok();
            }
            cluster.start(cluster.all());
            load.assert_goes_on().await;
            load.assert_nothing_lost(&mut cluster).await;
        }
    });
}

#[test]
fn the_kind_of_io_can_be_chosen_and_a_fallback_is_logged() {
    with_replicas(Io::Fallback, async |_| {
        let mut cluster = Cluster::formatted(1);
        Ran::of(cluster.start_command(0).env("MENDLOG_IO", "uring"))
            .assert_fails(1, "io_uring is unavailable");

        cluster.start([0]).settle().await;
        // The replica may answer before it has logged that it has started.
        crate::cluster::eventually(async || {
            let log = cluster.log(0);
            log.contains("thread, since io_uring is unavailable")
                .then_some(())
                .ok_or(log)
        })
        .await;
    });
    VolatileStorage::run(|storage| {
        let mut cluster = Cluster::formatted(1);
        cluster.flags = Box::new(|_| ["--insecure", "--io", "thread"].map(String::from).into());
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        runtime.block_on(async {
            cluster.start([0]).settle().await;
            Load::start(&cluster)
                .await
                .assert_nothing_lost(&mut cluster)
                .await;
        });
        assert_eq!(storage.ring_writes(), 0);
    });
}
