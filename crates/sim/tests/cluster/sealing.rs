//! When the primary seals a batch: as soon as its disk is free, subject to a limit on padding.

use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_replica::Lane;
use mendlog_sim::{Cluster, Setup, micros, millis, transfer};
use mendlog_store::{BLOCK_SIZE, BODY_SIZE, Block, Disk, EndMark, FileName};

use crate::fixtures::*;

const SPAN: Duration = millis(150);

/// Sends `per_second` single transfers a second to the primary, for [`SPAN`]. Returns how many
/// batches the primary sealed, and how many bytes of their blocks are padding.
fn batches_and_padding(disk_latency: Duration, per_second: u32) -> (u64, usize) {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            disk_latency,
            ..Setup::of(6)
        },
    );
    let log = FileName::LogFile(0);
    let first_block = cluster.world.truth.committed().len();
    let end = cluster.world.now() + SPAN;
    let earlier_batches = cluster.status(A).counters.batches;
    while cluster.world.now() < end {
        cluster.submit(A, transfer(1, 2, 1));
        cluster.run_for(Duration::from_secs(1) / per_second);
    }
    let bytes = cluster
        .world
        .machine(ReplicaId(A))
        .disk
        .read(log, first_block as u64, 10_000)
        .unwrap();
    let blocks = bytes
        .chunks(BLOCK_SIZE)
        .filter(|block| !EndMark::is_in(&bytes.slice_ref(block)))
        .map(|block| Block::verify(bytes.slice_ref(block)).unwrap());
    let padding = blocks.map(|block| BODY_SIZE - block.body().len()).sum();
    (
        cluster.status(A).counters.batches - earlier_batches,
        padding,
    )
}

/// How many times the batching delay (`linger`) fits in [`SPAN`].
fn lingers() -> u64 {
    SPAN.div_duration_f64(Setup::of(6).tuning.linger) as u64
}

#[test]
fn a_fast_disk_gets_batches_more_often_than_the_linger_and_no_more_padding_than_it_allows() {
    let (batches, padding) = batches_and_padding(micros(5), 60_000);
    assert!(batches > lingers() * 3 / 2, "only {batches} batches");
    // Allow eight extra blocks of padding. The primary limits padding by a moving average, which
    // starts low and takes several batches to catch up with the real rate.
    assert!(
        padding <= (lingers() as usize + 8) * BLOCK_SIZE,
        "{padding} bytes of padding"
    );
}

#[test]
fn a_slow_disk_gets_fewer_and_larger_batches() {
    let (batches, _) = batches_and_padding(millis(1), 20_000);
    assert!(batches < lingers() / 2, "{batches} batches");
}

#[test]
fn the_backups_go_on_committing_while_the_primarys_disk_is_stalled() {
    for lane in [Lane::Log, Lane::Superblock] {
        let mut cluster = six();
        cluster.stall([A], lane);
        let batches = |it: &Cluster| it.status(A).counters.batches;
        let (mut last, mut prompt) = (None, 0);
        // A payment comes every 5 ms, and must be sealed at once. Its random delays on the backups'
        // disks and links come to 4.4 ms on average, and under 7 ms at most.
        for _ in 0..5 {
            let before = batches(&cluster);
            let token = cluster.submit(A, transfer(1, 2, 1));
            assert!(batches(cluster.run_for(micros(200))) > before, "{lane:?}");
            cluster.run_for(micros(1800));
            let earlier = last.replace(token);
            assert!(earlier.is_none_or(|it| cluster.is_answered(it)), "{lane:?}");
            prompt += u32::from(cluster.run_for(millis(3)).is_answered(token));
        }
        assert!(prompt >= 3, "{lane:?}: only {prompt} were answered in 5 ms");
    }
}

#[test]
fn small_batches_that_pile_up_share_writes_as_long_as_startup_allows() {
    let mut cluster = six();
    cluster.settle().stall([C], Lane::Log);
    let appends = |it: &Cluster| it.status(C).counters.log_appends.count();
    let before = appends(&cluster);
    let blocks = cluster.world.truth.committed().len() + 1000;
    while cluster.world.truth.committed().len() < blocks {
        cluster.submit(A, transfer(1, 2, 1));
        cluster.run_for(millis(2));
    }
    cluster
        .settle()
        .unstall([C], Lane::Log)
        .run_for(millis(500));
    // The stalled write, one of 767 blocks, and the rest.
    assert_eq!(appends(&cluster) - before, 3);
}

#[test]
fn a_long_linger_does_not_hold_back_heartbeats_while_a_read_waits() {
    let mut setup = Setup::of(6);
    setup.tuning.linger = setup.tuning.call_timeout / 8;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.forbid_last_resorts();
    let view = cluster.status(A).view;
    for replica in ALL {
        let read = mendlog_state::Query::Accounts(vec![mendlog_ledger::AccountId(1)]);
        let read = mendlog_replica::Call::Read(mendlog_ledger::Caller::Operator, read);
        assert!(cluster.ask(replica, read).is_ok());
    }
    assert_eq!(cluster.status(A).view, view);
}

#[test]
fn batches_are_further_apart_between_distant_sites_and_only_there() {
    let batches = |site_latency| {
        let setup = Setup {
            site_latency,
            disk_latency: micros(20),
            ..Setup::of(6)
        };
        let mut cluster = Cluster::led_by(A, setup);
        cluster.run_for(millis(500));
        let before = cluster.status(A).counters.batches;
        for _ in 0..SPAN.as_micros() / 50 {
            cluster.submit(A, transfer(1, 2, 1));
            cluster.run_for(micros(50));
        }
        cluster.status(A).counters.batches - before
    };
    let [one_site, near, far] = [0, 1, 10].map(|it| batches(millis(it)));
    assert!(near * 10 > one_site * 9, "{near} against {one_site}");
    assert!(
        (30..40).contains(&far) && one_site > 100,
        "{far}, {one_site}"
    );
}
