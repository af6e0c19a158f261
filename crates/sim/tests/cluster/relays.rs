//! Replicating large batches: relaying them through a backup, and limiting how many are uncommitted
//! at once.

use std::time::Duration;

use mendlog_ledger::Operation;
use mendlog_replica::Call;
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};

use crate::fixtures::*;

/// Starts six replicas that relay every batch, however small.
fn six_relaying() -> Cluster {
    relaying_across(Duration::ZERO)
}

fn relaying_across(site_latency: Duration) -> Cluster {
    let mut setup = Setup::of(6);
    setup.tuning.relay_blocks = 1;
    // This keeps each link in order, as TCP does.
    setup.link_bytes_per_second = Some(1 << 30);
    setup.site_latency = site_latency;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.run_for(seconds(1));
    cluster
}

/// Makes ten payments, and returns how many log blocks each replica pushed to its peers meanwhile.
/// Each payment is one block.
fn copies_for_ten(cluster: &mut Cluster) -> [u64; 6] {
    let pushed =
        |cluster: &Cluster| ALL.map(|replica| cluster.status(replica).counters.pushed_blocks);
    let before = pushed(cluster);
    for _ in 0..10 {
        cluster.commit(transfer(1, 2, 1));
        cluster.settle();
    }
    let after = pushed(cluster);
    std::array::from_fn(|replica| after[replica] - before[replica])
}

/// Makes 15 payments, which is enough for each backup to be the relay for some. Returns how many
/// took longer than 25 ms, and asserts that none took longer than 65 ms.
fn slow_payments(cluster: &mut Cluster) -> usize {
    let is_slow = |_: &u32| {
        let token = cluster.submit(A, transfer(1, 2, 1));
        let slow = !cluster.run_for(millis(25)).is_answered(token);
        assert!(
            cluster.run_for(millis(40)).is_answered(token),
            "it waited for more than one relay"
        );
        slow
    };
    (0..15).filter(is_slow).count()
}

#[test]
fn the_primary_sends_one_copy_and_the_backups_share_the_rest() {
    let mut cluster = six_relaying();
    cluster.hold(Messages::of("pull"));

    assert_eq!(copies_for_ten(&mut cluster), [10, 8, 8, 8, 8, 8]);
    assert_eq!(cluster.held(&Messages::of("pull")), 0);
    cluster.assert_converges();
}

#[test]
fn a_batch_crosses_each_line_between_sites_once() {
    let mut cluster = relaying_across(millis(5));
    cluster.run_for(seconds(1)).tap(Messages::of("passed"));
    assert_eq!(copies_for_ten(&mut cluster), [30, 0, 5, 5, 5, 5]);
    let passed = cluster.take_held(Messages::of("passed"));
    assert!(passed.iter().all(|it| it.from.0 / 2 == it.to.0 / 2));
}

#[test]
fn a_frozen_backup_is_sent_no_batches_and_pulls_them_when_it_returns() {
    let mut cluster = six();
    cluster
        .pause([F])
        .run_for(millis(200))
        .commit(transfer(1, 2, 1));
    assert_eq!(copies_for_ten(&mut cluster)[0], 40);
    cluster.resume([F]).assert_converges();
}

#[test]
fn a_relay_that_stops_hearing_the_primary_holds_up_its_neighbour_only_briefly() {
    let mut cluster = relaying_across(millis(5));
    cluster.crash([E]).run_for(seconds(1)).cut([A], [C]);
    for _ in 0..4 {
        let token = cluster.submit(A, transfer(1, 2, 1));
        let began = cluster.world.now();
        cluster.response(token).unwrap();
        let waited = cluster.world.now() - began;
        assert!(waited < millis(300), "{waited:?}");
    }
}

/// Sends a payment through `via` every 5 ms for two seconds. Returns for how long any of the
/// `watched` replicas turned callers away.
fn time_refusing(cluster: &mut Cluster, via: u8, watched: &[u8]) -> Duration {
    let refuses = |_: &u32| {
        cluster.submit(via, transfer(1, 2, 1));
        cluster.run_for(millis(5));
        let mut troubles = watched.iter().map(|&it| cluster.status(it).trouble);
        troubles.any(|it| it.contains("turns callers away"))
    };
    millis(5) * (0..400).filter(refuses).count() as u32
}

fn three_sites(setup: Setup) -> Cluster {
    let setup = Setup {
        link_bytes_per_second: Some(1 << 30),
        site_latency: millis(10),
        ..setup
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.run_for(seconds(2));
    cluster
}

#[test]
fn a_backup_with_a_slow_link_does_not_take_its_neighbour_out_of_service() {
    for (slow, neighbour, relay_blocks) in [(C, D, 16), (F, E, 16), (E, F, 1)] {
        let mut setup = Setup::of(6);
        setup.tuning.relay_blocks = relay_blocks;
        let mut cluster = three_sites(setup);
        let others = cluster.all_but([slow]);
        for delay in [50, 100, 200] {
            cluster.delay(others.clone(), [slow], millis(delay));
            let refusing = time_refusing(&mut cluster, A, &[neighbour]);
            assert_eq!(refusing, Duration::ZERO, "{slow} is {delay} ms late");
        }
    }
}

#[test]
fn standbys_go_on_serving_through_a_change_of_primary() {
    let mut refusals = Vec::new();
    for seed in 0..3 {
        let mut cluster = three_sites(Setup {
            seed,
            spares: 3,
            ..Setup::of(6)
        });
        time_refusing(cluster.add_standbys([6, 7, 8]), D, &[]);
        cluster.run_for(millis(35 * seed)).crash([A]);
        refusals.push(time_refusing(&mut cluster, D, &[6, 7, 8]));
    }
    assert_eq!(refusals, [Duration::ZERO; 3]);
}

#[test]
fn a_backup_whose_batches_are_held_up_for_140_ms_turns_nobody_away() {
    assert_hold_ups_turn_nobody_away(28, 62, 400);
}

/// The hold-ups begin at every phase of the peers' gossip.
#[test]
fn a_backup_whose_batches_are_held_up_for_170_ms_now_and_then_turns_nobody_away() {
    assert_hold_ups_turn_nobody_away(34, 122, 1300);
}

/// Holds C's batches for `held` steps of 5 ms in every `period`.
fn assert_hold_ups_turn_nobody_away(held: u32, period: u32, steps: u32) {
    let mut cluster = three_sites(Setup::of(6));
    for step in 0..steps {
        cluster.submit(A, transfer(1, 2, 1));
        if step % period == 0 {
            for kind in ["prepare", "expect", "passed", "sent"] {
                cluster.hold(Messages::of(kind).to([C]));
            }
        } else if step % period == held {
            cluster.heal().release(Messages::all());
        }
        assert_eq!(cluster.run_for(millis(5)).status(C).trouble, "");
    }
}

#[test]
fn a_backup_whose_batches_all_come_140_ms_late_turns_callers_away() {
    let mut cluster = three_sites(Setup::of(6));
    cluster.delay([A, B], [E, F], millis(140));
    let refusing = time_refusing(&mut cluster, A, &[F]);
    assert!(refusing > seconds(1), "{refusing:?}");
}

#[test]
fn a_small_batch_goes_straight_to_all() {
    assert_eq!(copies_for_ten(&mut six()), [50, 0, 0, 0, 0, 0]);
}

#[test]
fn a_frozen_backup_delays_one_batch_and_only_if_its_turn_is_next() {
    let mut slow = [B, C, D, E, F].map(|frozen| slow_payments(six_relaying().pause([frozen])));
    slow.sort_unstable();
    assert_eq!(slow, [0, 0, 0, 0, 1]);
}

#[test]
fn a_relay_that_is_known_to_be_dead_delays_nothing() {
    assert_eq!(
        [B, C, D, E, F].map(|dead| slow_payments(six_relaying().stop([dead]).settle())),
        [0; 5]
    );
}

#[test]
fn a_relay_that_acks_but_passes_nothing_on_is_waited_for_once() {
    let mut cluster = six_relaying();
    assert_eq!(
        slow_payments(cluster.lose(Messages::of("passed").from([B]))),
        1
    );
    cluster.assert_converges();
}

#[test]
fn backups_that_cannot_hear_one_another_get_their_own_copies() {
    let mut cluster = six_relaying();
    cluster
        .cut([B, C, D, E, F], [B, C, D, E, F])
        .run_for(seconds(1));

    assert_eq!(copies_for_ten(&mut cluster), [50, 0, 0, 0, 0, 0]);
}

#[test]
fn a_batch_passed_on_in_an_old_view_is_not_taken_into_a_new_one() {
    let mut cluster = six_relaying();
    cluster
        .hold(Messages::of("passed"))
        .submit(A, transfer(1, 2, 7));
    let late = cluster
        .run_until_held(Messages::of("passed"))
        .settle()
        .take_held(Messages::of("passed"));
    let relay = late[0].from.0;
    cluster.crash([A, relay]).heal();
    let primary = cluster.run_for(seconds(2)).primary();
    let end = cluster.status(primary).durable;

    cluster.deliver(late).run_for(millis(100));
    for replica in cluster.all_but([A, relay]) {
        assert_eq!(cluster.status(replica).durable, end);
    }
    cluster.start([A, relay]).assert_serves().assert_converges();
}

#[test]
fn large_requests_wait_at_the_sequencer_while_the_links_are_full_and_small_ones_do_not() {
    let mut cluster = with_open_windows(6);
    let before = cluster
        .hold(Messages::of("prepare-ok"))
        .status(A)
        .counters
        .batches;
    let large = [(); 12].map(|()| {
        let request = cluster.request_all(vec![Operation::Transfer(transfer(1, 2, 1)); 10_000]);
        cluster.call(A, Call::Write(request))
    });
    let sealed = cluster.run_for(millis(50)).status(A).counters.batches - before;
    assert_eq!(sealed, 2, "the window has room for two");

    cluster.submit(A, transfer(1, 2, 1));
    assert_eq!(
        cluster.run_for(millis(5)).status(A).counters.batches - before,
        sealed + 1
    );
    cluster.heal().release(Messages::all());
    assert!(
        large
            .into_iter()
            .all(|token| cluster.response(token).is_ok())
    );
}
