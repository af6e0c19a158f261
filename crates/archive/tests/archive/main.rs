//! Tests of the archive's objects, using a bucket in memory. The simulator tests the archive under
//! faults.

mod anchors;

use std::sync::Arc;

use mendlog_archive::{
    Archive, Bucket, BucketId, EpochMarker, Fork, Identity, MemoryBucket, Miss, Origin,
    OutageCause, PutMode, Reader,
};
use mendlog_base::{Hash, Head, ReplicaId};
use mendlog_store::{Address, Block, BlockRef, Geometry, LedgerId, Table, TableKind, TableName};

const LEDGER: LedgerId = LedgerId(0xabc);

/// A geometry in which a part has four blocks.
fn geometry() -> Geometry {
    Geometry {
        log_file_blocks: 4,
        ..Geometry::default()
    }
}

fn identity(ledger: LedgerId) -> Identity {
    Identity {
        ledger,
        bucket: BucketId(1),
        cluster: "test".into(),
        replicas: 3,
        geometry: geometry(),
    }
}

fn claimed_bucket() -> Arc<MemoryBucket> {
    let bucket = Arc::new(MemoryBucket::default());
    identity(LEDGER).claim(&*bucket).unwrap();
    bucket
}

fn open(bucket: &Arc<MemoryBucket>, incarnation: u64, parent: Option<Fork>) -> Archive {
    let archive = Archive::new(bucket.clone(), LEDGER, incarnation, geometry());
    let identity = identity(LEDGER);
    archive.put_origin(Origin { parent, identity }).unwrap();
    archive
}

/// A log that begins with the blocks in `start`, and is extended to `length` blocks. Each new
/// block's body is `body`.
fn log(start: &[Block], length: usize, body: &[u8]) -> Vec<Block> {
    let mut blocks = start.to_vec();
    for index in start.len()..length {
        let parent = blocks.last().map_or(Hash::ZERO, Block::hash);
        blocks.push(Block::seal(
            LEDGER,
            Address::Log(index as u64),
            parent,
            body,
        ));
    }
    blocks
}

fn names(blocks: &[Block]) -> Vec<BlockRef> {
    blocks.iter().map(Block::name).collect()
}

fn read(archive: &Archive, blocks: &[Block]) -> Result<Vec<BlockRef>, Miss> {
    archive
        .read(&names(blocks))
        .into_iter()
        .map(|block| Ok(block?.name()))
        .collect()
}

fn marker(blocks: u64, segments: u32) -> EpochMarker {
    let name = TableName {
        kind: TableKind::Manifest,
        first: 0,
        end: segments,
    };
    EpochMarker {
        head: Head {
            blocks,
            ..Head::GENESIS
        },
        manifest: Table {
            name,
            leaves: 1,
            root: Hash([7; 16]),
        },
    }
}

fn keys(bucket: &MemoryBucket) -> Vec<String> {
    bucket.with_objects(|objects| objects.keys().cloned().collect())
}

fn damage(bucket: &MemoryBucket, key: &str, at: usize) {
    let mut bytes = bucket.get(key, None).unwrap().to_vec();
    bytes[at] ^= 1;
    bucket.put(key, bytes.into(), PutMode::Overwrite).unwrap();
}

#[test]
fn the_keys_are_as_documented() {
    let bucket = claimed_bucket();
    let archive = open(&bucket, 5, None);
    let blocks = log(&[], 7, b"a");
    let name = TableName {
        kind: TableKind::Run,
        first: 1000,
        end: 1008,
    };
    let leaf = Block::seal(LEDGER, Address::Table(name, 0), Hash::ZERO, b"b");

    archive.put_blocks(&blocks[5..]).unwrap();
    archive.put_blocks(std::slice::from_ref(&leaf)).unwrap();
    archive.put_epoch_marker(marker(4, 512)).unwrap();
    archive.put_read_back(marker(4, 512), ReplicaId(2)).unwrap();
    archive.supersede(6).unwrap();

    let prefix = "0000000000000abc-0000000000000005";
    let root = "07".repeat(16);
    let expected = [
        format!("{prefix}/epochs/0000000512-{root}"),
        format!("{prefix}/epochs/0000000512-{root}-read-by-2"),
        format!(
            "{prefix}/log/0000000000/001/0000000000005-0000000000007-{}",
            blocks[6].hash()
        ),
        format!(
            "{prefix}/tables/run/0000001/run-00001000-00001008/0000000000000-0000000000001-{}",
            leaf.hash()
        ),
        format!("incarnations/{prefix}"),
        format!("incarnations/{prefix}-superseded"),
        "mendlog-identity".to_owned(),
    ];
    assert_eq!(keys(&bucket), expected);
}

#[test]
fn overlapping_objects_make_up_for_each_others_damage() {
    let bucket = claimed_bucket();
    let archive = open(&bucket, 0, None);
    let blocks = log(&[], 4, b"a");
    archive.put_blocks(&blocks[..3]).unwrap();
    archive.put_blocks(&blocks[1..]).unwrap();
    let objects = keys(&bucket);

    damage(&bucket, &objects[0], 4096 + 100);
    damage(&bucket, &objects[1], 4096 + 100);
    assert_eq!(read(&archive, &blocks), Ok(names(&blocks)));

    damage(&bucket, &objects[1], 100);
    assert_eq!(
        archive.intact(&names(&blocks)),
        Ok(vec![true, false, true, true])
    );
    assert_eq!(read(&archive, &blocks), Err(Miss::Missing));
}

#[test]
fn a_sound_archived_block_with_another_hash_is_not_accepted() {
    let archive = open(&claimed_bucket(), 0, None);
    let ours = log(&[], 4, b"a");

    archive.put_blocks(&log(&[], 4, b"b")).unwrap();

    assert_eq!(read(&archive, &ours), Err(Miss::Missing));
    assert_eq!(archive.listed(&names(&ours)), Ok(vec![false; 4]));
}

#[test]
fn the_log_ends_at_the_first_hole_however_many_pages_it_takes_to_list() {
    let archive = open(&claimed_bucket(), 0, None);
    let blocks = log(&[], 1300, b"a");
    for (index, block) in blocks.chunks(1).enumerate() {
        if index != 1200 {
            archive.put_blocks(block).unwrap();
        }
    }

    assert_eq!(
        [0, 1200, 1201].map(|from| archive.log_end(from).unwrap()),
        [1200, 1200, 1300]
    );
}

#[test]
fn an_incarnation_inherits_its_parents_log_and_epoch_markers_only_up_to_the_fork() {
    let bucket = claimed_bucket();
    let parent = open(&bucket, 0, None);
    let old = log(&[], 12, b"a");
    old.chunks(4)
        .for_each(|part| parent.put_blocks(part).unwrap());
    parent.put_epoch_marker(marker(4, 512)).unwrap();
    parent.put_epoch_marker(marker(8, 1024)).unwrap();

    let child = open(
        &bucket,
        1,
        Some(Fork {
            incarnation: 0,
            head: Head {
                blocks: 6,
                ..Head::GENESIS
            },
        }),
    );
    assert_eq!(child.log_end(0), Ok(6));
    let new = log(&old[..6], 7, b"b");
    child.put_blocks(&new[6..]).unwrap();

    assert_eq!(child.log_end(0), Ok(7));
    assert_eq!(names(&child.log_part(1).unwrap()), names(&new[4..]));
    assert_eq!(
        child
            .epoch_markers(0)
            .unwrap()
            .iter()
            .map(|it| it.segments)
            .collect::<Vec<_>>(),
        [512]
    );
    assert_eq!(read(&child, &new), Ok(names(&new)));
}

#[test]
fn after_two_restores_only_the_history_that_both_kept_is_inherited() {
    const FIRST_FORK: usize = 9;
    for second_fork in 1..=12 {
        let bucket = claimed_bucket();
        let restored = |incarnation: u64, blocks: usize| {
            let fork = Fork {
                incarnation: incarnation - 1,
                head: Head {
                    blocks: blocks as u64,
                    ..Head::GENESIS
                },
            };
            open(&bucket, incarnation, Some(fork))
        };
        let upload = |archive: &Archive, blocks: &[Block]| {
            for block in blocks.chunks(1) {
                archive.put_blocks(block).unwrap();
            }
        };
        let founded = open(&bucket, 0, None);
        let first_log = log(&[], 12, b"a");
        upload(&founded, &first_log);
        for blocks in [4, 8, 12] {
            let marker = marker(blocks, blocks as u32);
            founded.put_epoch_marker(marker).unwrap();
        }
        let second_log = log(&first_log[..FIRST_FORK], 12, b"b");
        upload(&restored(1, FIRST_FORK), &second_log[FIRST_FORK..]);

        let newest = restored(2, second_fork);
        let parts = (0..3).flat_map(|part| names(&newest.log_part(part).unwrap()));
        assert_eq!(parts.collect::<Vec<_>>(), names(&second_log[..second_fork]));
        assert_eq!(newest.log_end(0), Ok(second_fork as u64));
        assert_eq!(newest.last_listed(0..12), Ok(second_fork as u64));
        let markers = newest.epoch_markers(0).unwrap();
        assert_eq!(markers.len(), second_fork.min(FIRST_FORK) / 4);
    }
}

#[test]
fn a_block_is_missing_only_if_every_bucket_shows_its_identity() {
    let blocks = log(&[], 1, b"a");
    let unmounted = Archive::new(Arc::new(MemoryBucket::default()), LEDGER, 0, geometry());
    let empty = || open(&claimed_bucket(), 0, None);
    let read = |archives| {
        Reader::new(archives)
            .read(&names(&blocks))
            .remove(0)
            .map(drop)
    };

    assert_eq!(read(vec![empty(), empty()]), Err(Miss::Missing));
    assert!(matches!(
        read(vec![unmounted.clone(), empty()]),
        Err(Miss::Unavailable(_))
    ));
    let holder = empty();
    holder.put_blocks(&blocks).unwrap();
    assert_eq!(read(vec![unmounted, holder]), Ok(()));
}

#[test]
fn a_damaged_identity_is_rewritten_only_by_the_ledger_that_the_other_keys_name() {
    let bucket = claimed_bucket();
    open(&bucket, 0, None);
    damage(&bucket, "mendlog-identity", 30);

    assert_eq!(
        identity(LedgerId(9)).claim(&*bucket).unwrap_err().cause,
        OutageCause::Foreign
    );
    assert_eq!(identity(LEDGER).claim(&*bucket), Ok(identity(LEDGER)));
}

#[test]
fn a_listing_of_stock_finds_one_missing_object_on_any_page() {
    let bucket = claimed_bucket();
    let archive = open(&bucket, 0, None);
    for block in log(&[], 2400, b"a").chunks(1).skip(1) {
        archive.put_blocks(block).unwrap();
    }
    let parts = (1..600).map(|part| (Address::Log(part * 4), 4));
    let wanted: Vec<_> = parts.chain([(Address::Log(1), 3)]).collect();
    let stock = archive.list_stock(&wanted).unwrap();
    assert_eq!((stock.is_complete, stock.calls), (true, 3));

    for nth in [0, 999, 1000, 1001, 2398] {
        let key = keys(&bucket).remove(nth);
        let bytes = bucket.with_objects(|all| all.remove(&key)).unwrap();
        assert!(!archive.list_stock(&wanted).unwrap().is_complete, "{key}");
        bucket.put(&key, bytes, PutMode::Create).unwrap();
    }
}

/// Bug S31.
#[test]
fn a_bucket_that_has_only_another_ledgers_log_is_not_claimed() {
    let bucket = claimed_bucket();
    open(&bucket, 0, None)
        .put_blocks(&log(&[], 2, b"x"))
        .unwrap();
    bucket.with_objects(|all| all.retain(|key, _| key.contains("/log/")));

    let refusal = identity(LedgerId(LEDGER.0 + 1))
        .claim(&*bucket)
        .unwrap_err();

    assert_eq!(refusal.cause, OutageCause::Foreign);
    identity(LEDGER).claim(&*bucket).unwrap();
}
