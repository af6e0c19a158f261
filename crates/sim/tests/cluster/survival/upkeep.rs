//! Full disks, the background scrub, and long rebuilds.

use mendlog_replica::{Call, Event, Rejection};
use mendlog_sim::{Cluster, Messages, Setup, SimulatedDisk, millis, seconds, transfer};

use super::six_with_history;
use crate::cast::*;

fn make_room(cluster: &mut Cluster, whom: impl IntoIterator<Item = u8>) -> &mut Cluster {
    cluster.tamper(whom, |drive| drive.capacity = SimulatedDisk::ROOMY)
}

#[test]
fn full_disks_refuse_writes_while_reads_and_repair_go_on_and_resume_when_there_is_room() {
    let (mut cluster, x) = six_with_history();
    let request = cluster
        .leave_room([A, B, C], 1 << 20)
        .run_for(seconds(1))
        .request(transfer(1, 2, 7));

    assert_eq!(
        cluster.ask(D, Call::Write(request.clone())),
        Err(Rejection::DisksFull)
    );
    assert!(cluster.status(D).trouble.contains("full"));
    cluster.damage([B], x.position).assert_holds(x);
    assert_eq!(cluster.status(B).counters.repaired_blocks, 1);

    make_room(&mut cluster, [C]).write(&request);
    make_room(&mut cluster, [A, B])
        .assert_mends()
        .assert_holds(x);
}

#[test]
fn a_primary_that_is_first_to_hear_of_full_disks_stays_to_vouch_for_reads() {
    for (full, pause) in [[A, B, C], [D, E, F]]
        .into_iter()
        .flat_map(|full| (0..8).map(move |it| (full, it)))
    {
        // Restart the replicas one by one, so that they measure their free space at different
        // moments. If the primary resigned, no new view would have room for the uncommitted batch.
        let mut cluster = six();
        for replica in full {
            cluster
                .reboot([replica].into_iter().filter(|&it| it != A))
                .run_for(millis(330));
        }
        let write = cluster
            .run_for(millis(25) * pause)
            .leave_room(full, 0)
            .submit(A, transfer(1, 2, 1));

        assert_eq!(cluster.response(write), Err(Rejection::DisksFull));
        assert_eq!(cluster.balance(2), 0);
    }
}

#[test]
fn one_full_replica_does_not_stop_the_other_five_even_if_it_leads() {
    for full in [A, F] {
        let (mut cluster, _) = six_with_history();
        let x = cluster
            .leave_room([full], 0)
            .pass_blocks(20)
            .run_for(seconds(1))
            .commit(transfer(1, 2, 100));
        assert!(cluster.status(full).trouble.contains("full") && cluster.primary() != full);

        make_room(&mut cluster, [full])
            .assert_mends()
            .assert_holds(x);
    }
}

fn six_scrubbing_every(period: u64) -> Cluster {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.scrub_period = seconds(period);
    Cluster::led_by(A, setup)
}

#[test]
fn the_background_scrub_finds_within_its_period_what_nobody_reads() {
    let mut cluster = six_scrubbing_every(4);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .pass_blocks(20)
        .run_for(seconds(4))
        .damage([F], x.position);
    let before = cluster.status(F).counters.scrubbed_blocks;

    let after = cluster.run_for(seconds(4)).assert_verifies(F).status(F);
    let (scrubbed, stored) = (
        after.counters.scrubbed_blocks - before,
        after.stored_bytes / 4096,
    );
    assert!(
        (stored..stored * 2).contains(&scrubbed),
        "{scrubbed} blocks scrubbed, of {stored}"
    );
}

#[test]
fn the_background_scrub_resumes_where_it_was_after_a_restart() {
    let mut cluster = six_scrubbing_every(8);
    cluster.pass_blocks(40).run_until("F is half way", |it| {
        (0.5..0.8).contains(&it.status(F).scrub_progress)
    });
    let reached = cluster.run_for(millis(100)).status(F).scrub_progress;

    let resumed = cluster
        .reboot([F])
        .run_for(seconds(1))
        .status(F)
        .scrub_progress;
    assert!(
        resumed > reached,
        "it had reached {reached}, and is at {resumed}"
    );
}

#[test]
fn the_background_scrub_reaches_the_end_of_the_log_and_its_progress_only_grows_until_then() {
    let mut setup = Setup::of(6);
    setup.tuning.scrub_period = seconds(4);
    setup.tuning.stride_blocks = 2;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster.pass_blocks(20).commit(transfer(1, 2, 100));
    cluster.assert_converges().damage([F], x.position);

    let mut progress = vec![0.0];
    while cluster
        .run_for(millis(50))
        .status(F)
        .counters
        .repaired_blocks
        == 0
    {
        assert!(cluster.world.now() < seconds(5), "it was not found in time");
        progress.push(cluster.status(F).scrub_progress);
    }
    assert!(
        progress.is_sorted() && (0.8..=1.0).contains(progress.last().unwrap()),
        "{progress:?}"
    );
}

#[test]
fn a_read_that_meets_damage_has_the_blocks_around_it_checked() {
    let mut setup = Setup::of(6);
    setup.tuning.stride_blocks = 6;
    let mut cluster = Cluster::led_by(A, setup);
    let [before, x, after] =
        [1, 2, 3].map(|amount| cluster.pass_blocks(2).commit(transfer(1, 2, amount)));
    cluster
        .assert_converges()
        .damage([F], before.position)
        .damage([F], x.position)
        .damage([F], after.position);

    let read = cluster.look_up(F, x.transfer.id);
    assert!(cluster.response(read).is_ok());
    cluster.run_for(millis(100)).assert_verifies(F);
}

/// Starts six replicas of which F has been wiped, has taken a peer's checkpoint, and has begun to
/// fetch a long history.
fn six_with_one_rebuilding() -> (Cluster, mendlog_sim::Paid) {
    let (mut cluster, x) = six_with_history();
    cluster
        .pass_blocks(100)
        .begin_rebuild(F)
        .run_until_confirmed(F);
    assert!(
        cluster
            .status(F)
            .catch_up
            .is_some_and(|catch_up| catch_up.progress < 0.5)
    );
    (cluster, x)
}

#[test]
fn a_rebuild_goes_on_through_the_death_of_its_sources() {
    let (mut cluster, x) = six_with_one_rebuilding();
    let awaited = Messages::of("blocks").from([B, C]);

    cluster
        .hold(awaited.clone())
        .run_until_held(awaited)
        .crash([B, C]);
    cluster
        .assert_converges()
        .assert_verifies(F)
        .assert_holds(x);
}

#[test]
fn a_rebuild_goes_on_across_new_checkpoints_and_a_restart() {
    let (mut cluster, x) = six_with_one_rebuilding();
    let adopted = cluster.status(F).checkpoint;
    cluster
        .lose(Messages::of("blocks"))
        .pass_blocks(20)
        .settle();
    assert!(cluster.status(F).checkpoint > adopted && cluster.status(F).missing_blocks > 0);

    cluster
        .heal()
        .pass_blocks(4)
        .reboot([F])
        .pass_blocks(4)
        .assert_converges();
    cluster.assert_verifies(F).assert_holds(x);
    assert!(
        cluster
            .replica_events(F)
            .any(|event| matches!(event, Event::CaughtUp(_)))
    );
}

#[test]
fn the_background_scrub_counts_as_done_the_tables_that_were_dropped_before_it_came_to_them() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.scrub_period = seconds(8);
    let mut cluster = Cluster::led_by(A, setup);
    cluster
        .pass_blocks(24)
        .run_until("F is past its 12 chapters", |it| {
            it.status(F).scrub_progress > 12.0 / 13.0
        });

    // There are now 24 segments. Compaction has removed every other table that the scrub had
    // listed, so only the log's last block is left to read.
    cluster.pass_blocks(24).run_for(millis(20));
    let most = (0..2000)
        .map(|_| cluster.run_for(millis(1)).status(F).scrub_progress)
        .take_while(|&it| it > 0.0)
        .fold(0.0, f64::max);
    assert!((12.9..13.0).contains(&(most * 25.0)), "{most}");
}
