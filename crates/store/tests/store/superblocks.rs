//! Tests that reading the superblock gives either its last version, or a bound on what may have
//! been lost.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use mendlog_store::superblock::{self, Change, DirectoryId, Doubt, Writer};
use mendlog_store::{BLOCK_SIZE, Disk, FileName};

use crate::{FallibleDisk, flip};

type Place = (FileName, u64);

const SECTOR: usize = 512;
const EVEN: [Place; 2] = [(FileName::Superblock, 0), (FileName::Superblock, 256)];
const ODD: [Place; 2] = [(FileName::Superblock, 1), (FileName::Superblock, 257)];
const SPARE: [Place; 2] = [
    (FileName::SpareSuperblock, 0),
    (FileName::SpareSuperblock, 256),
];

/// Returns a disk on which superblock versions 0 to 3 were critical changes, followed by one
/// version for each change in `later`. The contents of each version are its own number.
fn disk_after(later: &[Change]) -> FallibleDisk {
    let disk = FallibleDisk::default();
    for (&change, sequence) in [Change::Critical; 4].iter().chain(later).zip(0..) {
        superblock::write(&disk, sequence, &[sequence as u8; 100], change).unwrap();
    }
    assert_eq!(disk.faults.lock().unflushed, []);
    disk
}

impl FallibleDisk {
    fn destroy(self, places: &[Place]) -> Self {
        places
            .iter()
            .for_each(|&place| self.tamper(place, |bytes| bytes.fill(0)));
        self
    }

    fn copy_of(&self, place: Place) -> Vec<u8> {
        self.tamper(place, |bytes| bytes.to_vec())
    }

    fn says(&self) -> (Option<u64>, Doubt) {
        let reading = superblock::read(self);
        if let Some(copy) = &reading.newest {
            let mut contents = vec![copy.sequence as u8; 100];
            contents.resize(superblock::CONTENTS_SIZE, 0);
            assert_eq!(copy.contents, contents);
        }
        (reading.newest.map(|copy| copy.sequence), reading.doubt)
    }
}

#[test]
fn an_empty_disk_could_have_said_anything() {
    assert_eq!(FallibleDisk::default().says(), (None, Doubt::Anything));
}

#[test]
fn any_flipped_bit_of_a_sector_spoils_that_copy_and_is_reported() {
    let disk = disk_after(&[Change::AppendOnly]);
    assert_eq!(superblock::read(&disk).damaged, []);
    for bit in 0..SECTOR * 8 {
        let bit = bit % 8 * SECTOR * 8 + bit;
        disk.tamper(EVEN[1], |bytes| flip(bytes, bit));
        assert_eq!(
            (disk.says(), superblock::read(&disk).damaged),
            ((Some(4), Doubt::None), vec![EVEN[1]])
        );
        disk.tamper(EVEN[1], |bytes| flip(bytes, bit));
    }
}

#[test]
fn one_sector_of_the_sixteen_is_enough() {
    let disk = disk_after(&[Change::AppendOnly]).destroy(&[EVEN[0]]);
    disk.tamper(EVEN[1], |bytes| bytes[..BLOCK_SIZE - SECTOR].fill(0xff));
    assert_eq!(disk.says(), (Some(4), Doubt::None));
}

#[test]
fn the_doubt_depends_on_which_pairs_are_gone() {
    // Version 3 is the last critical change, so the spare file holds it. The log then grew three
    // times, so the two pairs of slots in the main file hold versions 6 and 5.
    for (gone, newest, doubt) in [
        (vec![], Some(6), Doubt::None),
        (vec![SPARE], Some(6), Doubt::None),
        (vec![EVEN], Some(5), Doubt::Growth),
        (vec![ODD], Some(6), Doubt::Growth),
        (vec![EVEN, ODD], Some(3), Doubt::Growth),
        (vec![EVEN, SPARE], Some(5), Doubt::Anything),
        (vec![ODD, SPARE], Some(6), Doubt::Anything),
        (vec![EVEN, ODD, SPARE], None, Doubt::Anything),
    ] {
        assert_eq!(
            disk_after(&[Change::AppendOnly; 3])
                .destroy(&gone.concat())
                .says(),
            (newest, doubt),
            "{gone:?}"
        );
    }
}

#[test]
fn whatever_blocks_are_destroyed_the_doubt_covers_all_that_is_forgotten() {
    let places = [EVEN, ODD, SPARE].concat();
    for history in 0..8 {
        let later = [0, 1, 2].map(|nth| {
            if history >> nth & 1 == 1 {
                Change::Critical
            } else {
                Change::AppendOnly
            }
        });
        let last_promise = later
            .iter()
            .rposition(|&change| change == Change::Critical)
            .map_or(3, |nth| 4 + nth);
        for chosen in 0..64 {
            let gone: Vec<Place> = (0..6)
                .filter(|nth| chosen >> nth & 1 == 1)
                .map(|nth| places[nth])
                .collect();
            let disk = disk_after(&later).destroy(&gone);
            assert_eq!(superblock::read(&disk).damaged, gone);
            match disk.says() {
                (newest, Doubt::None) => assert_eq!(newest, Some(6)),
                (newest, Doubt::Growth) => assert!(newest >= Some(last_promise as u64)),
                (_, Doubt::Anything) => assert!(gone.len() >= 4),
            }
        }
    }
}

#[test]
fn a_write_torn_at_any_sectors_leaves_the_new_superblock_or_the_last_without_doubt() {
    let before = disk_after(&[]);
    let after = disk_after(&[Change::AppendOnly]);
    let torn = disk_after(&[]);
    for (first, second) in (0..=255u8).flat_map(|kept| [(kept, 0), (0, kept), (kept, !kept)]) {
        for (place, kept) in EVEN.into_iter().zip([first, second]) {
            let old = before.copy_of(place);
            let new = after.copy_of(place);
            let byte = |at: usize| {
                if kept >> (at / SECTOR) & 1 == 1 {
                    new[at]
                } else {
                    old[at]
                }
            };
            torn.tamper(place, |bytes| {
                bytes
                    .iter_mut()
                    .enumerate()
                    .for_each(|(at, place)| *place = byte(at))
            });
        }
        assert_eq!(
            torn.says(),
            (Some(if first | second == 0 { 3 } else { 4 }), Doubt::None)
        );
    }
}

#[test]
fn a_write_torn_within_every_sector_costs_only_the_superblock_being_written() {
    let torn = disk_after(&[]);
    let after = disk_after(&[Change::Critical]);
    for place in EVEN {
        let new = after.copy_of(place);
        torn.tamper(place, |bytes| {
            bytes
                .chunks_mut(SECTOR)
                .for_each(|sector| sector[..40].copy_from_slice(&new[..40]))
        });
    }
    assert_eq!(torn.says(), (Some(3), Doubt::Growth));
}

#[test]
fn an_old_superblock_that_landed_on_the_newest_is_not_taken_for_its_predecessor() {
    let disk = disk_after(&[Change::AppendOnly]);
    let stray = disk.copy_of(ODD[0]);
    EVEN.into_iter()
        .for_each(|place| disk.tamper(place, |bytes| bytes.copy_from_slice(&stray)));
    assert_eq!(disk.says(), (Some(3), Doubt::Growth));
}

#[test]
fn a_failed_flush_is_reported_and_harms_no_earlier_superblock() {
    let disk = disk_after(&[]);
    disk.faults.lock().flushes = 1;
    superblock::write(&disk, 4, &[4; 100], Change::Critical).unwrap_err();
    assert_eq!(disk.says().0, Some(3));

    superblock::write(&disk, 4, &[4; 100], Change::Critical).unwrap();
    disk.remove(FileName::Superblock).unwrap();
    assert_eq!(disk.says(), (Some(4), Doubt::Growth));
}

#[test]
fn a_read_that_fails_once_is_no_damage() {
    let disk = disk_after(&[]);
    disk.faults.lock().reads = 1;
    assert_eq!(superblock::read(&disk).damaged, []);
}

/// A failed flush of the test disk destroys the blocks that it covered, which simulates a power cut
/// during the write.
#[test]
fn no_series_of_destroyed_writes_costs_more_than_one_pair() {
    const CUTS: u32 = 4;
    for history in 0..5usize.pow(CUTS) {
        let disk = disk_after(&[]);
        disk.faults.lock().flushes = 1;
        superblock::write(&disk, 4, &[4; 100], Change::AppendOnly).unwrap_err();

        for good_flushes in (0..CUTS).map(|cut| history / 5usize.pow(cut) % 5) {
            let mut writer = Writer::resume(&superblock::read(&disk), DirectoryId(1));
            disk.faults.lock().good_flushes = good_flushes;
            disk.faults.lock().flushes = 1;
            while writer.write(&disk, &[9; 100], Change::Critical).is_ok() {}

            let reading = superblock::read(&disk);
            // A cut destroys one pair, or else the stamp, which has a flush of its own.
            let slots = reading
                .damaged
                .iter()
                .filter(|&&it| it != superblock::STAMP);
            let lacks_stamp = disk.copy_of(superblock::STAMP) == [0; BLOCK_SIZE];
            let slots = slots.count();
            let is_one = slots == 2 || slots == 0 && lacks_stamp;
            assert!(is_one && reading.doubt != Doubt::Anything, "{history}");
        }
    }
}

/// A disk that loses power at a flush, which destroys some of the slots that were being written.
struct CutDisk<'a> {
    disk: &'a FallibleDisk,
    /// How many flushes succeed first.
    good_flushes: AtomicUsize,
    /// Which slots are destroyed: 1 for the first of a pair, 2 for the second, or 3 for both.
    destroys: usize,
}

impl Disk for CutDisk<'_> {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.disk.read(file, first_block, blocks)
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let is_chosen = self.destroys & if first_block < 256 { 1 } else { 2 } != 0;
        if is_chosen && self.good_flushes.load(Relaxed) == 0 {
            let garbage = vec![0xa5; BLOCK_SIZE].into();
            return self.disk.write(file, first_block, &[garbage]);
        }
        self.disk.write(file, first_block, blocks)
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        if self.good_flushes.fetch_sub(1, Relaxed) == 0 {
            return Err(io::Error::other("the power has failed"));
        }
        self.disk.flush(file)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.disk.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.disk.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

#[test]
fn no_series_of_power_cuts_that_spare_some_slots_damages_more_than_one_pair() {
    const CUTS: u32 = 3;
    for history in 0..12usize.pow(CUTS) {
        let disk = disk_after(&[]);
        for fate in (0..CUTS).map(|cut| history / 12usize.pow(cut) % 12) {
            let cut = CutDisk {
                disk: &disk,
                good_flushes: AtomicUsize::new(fate / 3),
                destroys: fate % 3 + 1,
            };
            let mut writer = Writer::resume(&superblock::read(&disk), DirectoryId(1));
            while writer.write(&cut, &[9; 100], Change::Critical).is_ok() {}

            let mut damaged = superblock::read(&disk).damaged;
            damaged.retain(|&it| it != superblock::STAMP);
            let pair = |&(file, block): &(FileName, u64)| (file, block % 256);
            let is_one_pair = damaged.iter().all(|it| pair(it) == pair(&damaged[0]));
            assert!(is_one_pair, "{history}: {damaged:?}");
        }
    }
}

#[test]
fn the_stamp_stands_in_for_a_destroyed_slot_only_if_it_is_recent_and_not_newer() {
    for (stamped, is_proof) in [(1, false), (2, true), (3, true), (4, false)] {
        let source = FallibleDisk::default();
        superblock::write(&source, stamped, &[], Change::Critical).unwrap();
        let stamp = source.copy_of(superblock::STAMP);
        let disk = disk_after(&[]).destroy(&[EVEN[0]]);
        disk.tamper(superblock::STAMP, |bytes| bytes.copy_from_slice(&stamp));

        let silent = superblock::read(&disk).silent_slot();
        assert_eq!(silent.is_none(), is_proof, "{stamped}");
    }
}

#[test]
fn a_later_stamp_shows_that_a_destroyed_spare_pair_may_have_held_a_promise() {
    use Change::{AppendOnly, Critical};
    for (stamped, change, is_lost) in [
        (3, Critical, false),
        (4, AppendOnly, false),
        (4, Critical, true),
        (5, AppendOnly, true),
    ] {
        let source = FallibleDisk::default();
        superblock::write(&source, stamped, &[], change).unwrap();
        let stamp = source.copy_of(superblock::STAMP);
        let disk = disk_after(&[]).destroy(&SPARE);
        disk.tamper(superblock::STAMP, |bytes| bytes.copy_from_slice(&stamp));

        let reading = superblock::read(&disk);
        assert_eq!(reading.may_have_lost_a_critical_version(), is_lost);
    }
}

fn long_contents(length: usize, version: u8) -> Vec<u8> {
    let mut contents: Vec<u8> = (2..=250).cycle().take(length).collect();
    contents[length - 1] = version;
    contents
}

#[test]
fn contents_of_any_length_read_back_although_any_sector_of_the_only_slot_is_bad() {
    let lengths = [454, 470, 471, 472, 908, 909, superblock::MAX_CONTENTS_SIZE];
    for length in lengths {
        for sector in 0..BLOCK_SIZE / SECTOR {
            let disk = disk_after(&[]);
            let contents = long_contents(length, 2);
            superblock::write(&disk, 4, &contents, Change::AppendOnly).unwrap();
            assert_eq!(superblock::read(&disk).damaged, []);
            let disk = disk.destroy(&[EVEN[0]]);
            disk.tamper(EVEN[1], |bytes| flip(bytes, sector * SECTOR * 8 + 999));

            let reading = superblock::read(&disk);
            assert_eq!(reading.damaged, EVEN);
            let read = reading.newest.unwrap().contents;
            assert_eq!(read[..length], contents);
            assert!(read[length..].iter().all(|&byte| byte == 0));
        }
    }
}

/// A process that restarts may write other contents under the number of a write that was torn.
#[test]
fn a_torn_write_never_mixes_two_long_versions_even_under_one_number() {
    let mut versions = [1, 2].map(|it| long_contents(superblock::MAX_CONTENTS_SIZE, it));
    versions[1][500] = 0;
    let [old, new] = versions.clone().map(|contents| {
        let disk = disk_after(&[]);
        superblock::write(&disk, 4, &contents, Change::AppendOnly).unwrap();
        disk.copy_of(EVEN[1])
    });
    let disk = disk_after(&[]).destroy(&EVEN);
    for written in 0..=u8::MAX {
        disk.tamper(EVEN[1], |bytes| {
            for (nth, sector) in bytes.chunks_mut(SECTOR).enumerate() {
                let source = if written >> nth & 1 == 1 { &new } else { &old };
                sector.copy_from_slice(&source[nth * SECTOR..][..SECTOR]);
            }
        });
        let reading = superblock::read(&disk);
        let newest = reading.newest.unwrap();
        if newest.sequence == 4 {
            assert!(versions.contains(&newest.contents));
        } else {
            assert_eq!(reading.doubt, Doubt::Growth);
        }
    }
}

/// Bug S143.
#[test]
fn a_long_version_that_is_torn_between_sectors_is_told_from_damage() {
    let disk = disk_after(&[]);
    let write = |version: u8| {
        let contents = long_contents(superblock::CONTENTS_SIZE + 1, version);
        superblock::write(&disk, version.into(), &contents, Change::AppendOnly).unwrap();
        disk.copy_of(EVEN[0])
    };
    let old = write(4);
    write(6);

    disk.tamper(EVEN[0], |it| it[..SECTOR].copy_from_slice(&old[..SECTOR]));
    let reading = superblock::read(&disk);
    assert_eq!(
        (reading.damaged, reading.torn),
        (vec![EVEN[0]], vec![EVEN[0]])
    );

    disk.tamper(EVEN[0], |it| it[100] ^= 1);
    assert_eq!(superblock::read(&disk).torn, []);
}
