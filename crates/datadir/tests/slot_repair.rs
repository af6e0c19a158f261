//! A power cut during the first superblock of a start, on a disk whose log has lost its end marks to a
//! torn append.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{Level, ReplicaId, View};
use mendlog_datadir::superblock::{Claim, Startup, State, Superblock};
use mendlog_datadir::{Cluster, Founding, Membership};
use mendlog_store::superblock::{self, Change, DirectoryId, Writer};
use mendlog_store::{BLOCK_SIZE, Disk, FileName, Geometry, LedgerId, MemoryDisk};

/// A disk that loses power at its first flush, which destroys every block that was being written.
struct Doomed(Arc<MemoryDisk>);

impl Disk for Doomed {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.0.read(file, first_block, blocks)
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let garbled = blocks.iter().map(|it| Bytes::from(vec![0xee; it.len()]));
        self.0.write(file, first_block, &Vec::from_iter(garbled))
    }

    fn flush(&self, _: FileName) -> io::Result<()> {
        Err(io::Error::other("the power is cut"))
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.0.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.0.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

/// Whether the replica then counts as empty, if this block of `superblock` was damaged before the start.
fn is_given_up(damaged: Option<usize>) -> bool {
    let cluster = Cluster {
        name: "test".into(),
        replicas: 6,
        geometry: Geometry::default(),
    };
    let mut state = State::default();
    state.critical.membership = Membership::Member(Founding {
        ledger: LedgerId(1).founded_at(Level::NEWEST),
        incarnation: 0,
    });
    state.critical.hard_state.view = View(1);
    state.critical.hard_state.log_view = View(1);
    let me = ReplicaId(0);
    let written = Superblock {
        cluster: cluster.clone(),
        me,
        state,
    };
    let disk = Arc::new(MemoryDisk::default());
    let mut writer = Writer::new(DirectoryId(1));
    for _ in 0..3 {
        written
            .write(&*disk, &mut writer, Change::Critical)
            .unwrap();
    }
    if let Some(block) = damaged {
        disk.edit(FileName::Superblock, |it| {
            it[block * BLOCK_SIZE..][..BLOCK_SIZE].fill(0xee)
        });
    }

    let mut writer = Writer::resume(&superblock::read(&*disk), DirectoryId(1));
    let cut = writer.write(
        &Doomed(disk.clone()),
        &written.encode(false),
        Change::Critical,
    );
    assert!(cut.is_err());

    let startup = Startup {
        cluster: &cluster,
        me,
        offered: Level::NEWEST,
        window_blocks: 64,
    };
    Claim::of(&(disk as _), &startup).unwrap().lost_state
}

#[test]
fn a_disk_counts_after_a_torn_append_and_a_power_cut_in_its_next_superblock() {
    assert!(!is_given_up(None));
}

#[test]
#[should_panic(expected = "gave up a sound disk")]
fn known_bug_w223_a_disk_counts_after_a_torn_append_and_a_power_cut_in_a_slots_repair() {
    for slot in [0, 1, 256, 257] {
        assert!(!is_given_up(Some(slot)), "gave up a sound disk");
    }
}
