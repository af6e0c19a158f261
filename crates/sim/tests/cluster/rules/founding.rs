//! Rule 16: founding a cluster, and keeping the disks of different foundings apart.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use bytes::Bytes;
use mendlog_base::ReplicaId;
use mendlog_replica::{Call, Event, Lane, StopReason};
use mendlog_sim::{
    Cluster, Medium, Messages, Setup, is_superblock, micros, millis, replicas, seconds, transfer,
};
use mendlog_store::{BLOCK_SIZE, FileName, Flaw};

use crate::fixtures::*;

/// The contents of every file on a disk.
fn contents(medium: &Medium) -> Vec<(FileName, Bytes)> {
    let read = |file| {
        (
            file,
            medium
                .read(file, 0, medium.length(file) as usize / BLOCK_SIZE)
                .unwrap(),
        )
    };
    medium.list().into_iter().map(read).collect()
}

fn has_joined(cluster: &Cluster, replica: u8) -> bool {
    cluster.status(replica).founding.is_some()
}

#[track_caller]
fn assert_stops(cluster: &mut Cluster, replica: u8) {
    cluster.run_until("the foreign replica stops", |cluster| {
        cluster.status(replica).stopped.is_some()
    });
    assert!(matches!(
        cluster.status(replica).stopped,
        Some(StopReason::Foreign { .. })
    ));
    assert!(
        cluster
            .status(replica)
            .trouble
            .contains("another cluster with the same name")
    );
}

#[test]
fn rule_16_each_founding_has_an_identity_of_its_own_which_all_its_replicas_share() {
    let found = |seed| {
        let cluster = Cluster::with(Setup {
            seed,
            ..Setup::of(6)
        });
        let foundings = ALL.map(|replica| cluster.status(replica).founding.unwrap());
        assert_eq!(foundings, [cluster.verify(A).founding.unwrap(); 6]);
        foundings[0]
    };
    assert_ne!(found(1), found(2));
}

#[test]
fn rule_16_a_disk_of_an_earlier_founding_is_refused_and_left_as_it_was() {
    for mut cluster in [six(), six_tiny()] {
        let earlier = cluster.earlier_founding(30);
        let x = cluster.commit(transfer(1, 2, 100));
        let view = cluster.status(A).view;

        cluster.mount_foreign([E], &earlier).start([E]);
        for call in [
            Call::StateHash,
            Call::Scrub,
            Call::Write(cluster.request(transfer(1, 2, 1))),
        ] {
            assert!(cluster.ask(E, call).is_err());
        }
        assert_stops(&mut cluster, E);
        assert!(
            contents(&cluster.disk_image(E).medium) == contents(&earlier[usize::from(E)].medium)
        );
        assert_eq!(
            (cluster.status(A).view, cluster.status(A).foreign_peers),
            (view, replicas([E]))
        );
        assert_ne!(cluster.verify(E).founding, cluster.verify(A).founding);

        // The foreign disk must also do no harm in the next view change.
        cluster
            .reboot([E, A])
            .assert_served_by(cluster_without(E))
            .stop([E])
            .assert_holds(x);
        cluster
            .wipe([E])
            .start([E])
            .assert_converges()
            .assert_holds(x);
        assert!(cluster.status(A).foreign_peers.is_empty());
    }
}

fn cluster_without(replica: u8) -> impl Iterator<Item = u8> {
    ALL.into_iter().filter(move |&other| other != replica)
}

#[test]
fn rule_16_a_foreign_disk_that_started_alone_is_ignored_when_the_others_come_back() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(30);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster
        .crash(ALL)
        .mount_foreign([B], &earlier)
        .start([B])
        .run_for(seconds(2));
    cluster.start([A, C, D, E]).assert_served_by([A, C, D, E]);
    assert_stops(&mut cluster, B);
    cluster.stop([B]).assert_holds(x);
}

#[test]
fn rule_16_foreign_disks_do_not_make_up_the_four_of_a_cold_start() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(30);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster
        .crash(ALL)
        .mount_foreign([A, B], &earlier)
        .start([A, B, C, D, E]);
    cluster.assert_refuses_writes().assert_refuses_reads();
    assert!(
        cluster
            .status(C)
            .trouble
            .contains("replicas {0, 1} have disks of another founding")
    );

    cluster.start([F]).assert_served_by([C, D, E, F]);
    for replica in [A, B] {
        assert_stops(&mut cluster, replica);
        assert!(
            contents(&cluster.disk_image(replica).medium)
                == contents(&earlier[usize::from(replica)].medium)
        );
    }
    cluster.stop([A, B]).assert_holds(x);
}

#[test]
fn rule_16_an_empty_replica_does_not_join_the_first_founding_that_it_hears_of() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(30);
    let x = cluster.commit(transfer(1, 2, 100));

    cluster
        .mount_foreign([D, E], &earlier)
        .wipe([F])
        .partition([D, E, F])
        .start([D, E, F]);
    assert!(!has_joined(cluster.run_for(seconds(3)), F) && cluster.files(F).is_empty());

    cluster
        .heal()
        .run_until_caught_up(F)
        .stop([D, E])
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn rule_16_a_foreign_disk_that_has_lost_its_superblock_is_not_overwritten() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(5);
    cluster.mount_foreign([E], &earlier).tamper([E], |drive| {
        drive
            .medium
            .list()
            .into_iter()
            .filter(|&it| is_superblock(it))
            .for_each(|it| drive.medium.lose_file(it));
    });
    let before = contents(&cluster.disk_image(E).medium);

    assert_stops(cluster.start([E]), E);
    assert!(contents(&cluster.disk_image(E).medium) == before);
}

#[test]
fn rule_16_files_copied_from_an_earlier_founding_are_damage() {
    let mut cluster = six_tiny();
    let earlier = cluster.earlier_founding(12);
    let x = cluster.commit_blocks(11).commit(transfer(1, 2, 100));

    cluster.assert_converges().settle().stop([E]);
    cluster.tamper([E], |drive| {
        drive
            .medium
            .roll_back(&earlier[usize::from(E)].medium, |file| !is_superblock(file))
    });
    assert!(
        cluster
            .verify(E)
            .damage
            .iter()
            .any(|finding| finding.what.contains("another founding"))
    );

    cluster.start([E]).assert_repairs().assert_holds(x);
    assert!(cluster.has_event(
        |event| matches!(event, Event::Damaged(damage) if damage.flaw == Flaw::Foreign)
    ));
}

#[test]
fn rule_16_up_to_three_replicas_that_are_formatted_by_mistake_rebuild() {
    for formatted in [&[A][..], &[E, F], &[A, B, C]] {
        let mut cluster = six_tiny();
        let x = cluster.commit_blocks(8).commit(transfer(1, 2, 100));

        cluster
            .assert_converges()
            .format(formatted.to_vec())
            .start(ALL)
            .assert_converges()
            .assert_holds(x);
        assert!(
            cluster
                .replica_events(formatted[0])
                .any(|event| *event == Event::FormattedTooLate)
        );
    }
}

#[test]
fn rule_16_a_formatted_replica_is_no_evidence_that_nothing_was_committed() {
    let mut cluster = six();
    let x = super::commit_on_four(&mut cluster);

    // The guarantees tolerate one rolled-back disk, and B's will be that one. So the newly
    // formatted disks of C and D must be treated as empty. If they were trusted, they would act
    // like two more rolled-back disks.
    cluster
        .format([C, D])
        .start([C, D, E, F])
        .assert_refuses_writes();
    let before_x = {
        let mut copy = six();
        copy.crash(ALL).disk_image(B)
    };
    cluster
        .roll_back(B, &before_x)
        .start([B])
        .assert_refuses_writes();
    assert!(has_joined(&cluster, C) && has_joined(&cluster, D));

    cluster.start([A]).assert_converges().assert_holds(x);
}

#[test]
fn rule_16_a_formatted_majority_founds_no_second_ledger_wherever_the_survivors_are() {
    let fates: [fn(&mut Cluster, Vec<u8>); 3] = [
        |_, _| {},
        |cluster, survivors| _ = cluster.crash(survivors),
        |cluster, survivors| _ = cluster.partition(survivors),
    ];
    for (formatted, fate) in [4, 5]
        .into_iter()
        .flat_map(|count| fates.map(|fate| (&ALL[..count], fate)))
    {
        let mut cluster = six();
        let x = cluster.commit(transfer(1, 2, 100));
        let disks = ALL.map(|replica| cluster.assert_converges().disk_image(replica));
        let survivors = cluster.all_but(formatted.to_vec());

        fate(&mut cluster, survivors);
        cluster
            .format(formatted.to_vec())
            .start(formatted.to_vec())
            .assert_refuses_writes();
        cluster
            .heal()
            .start(ALL)
            .assert_refuses_writes()
            .assert_refuses_reads();
        assert!(
            formatted
                .iter()
                .all(|&replica| !has_joined(&cluster, replica))
        );
        for replica in ALL {
            let trouble = cluster.status(replica).trouble;
            assert!(
                trouble.contains("hold a ledger, and must be left as they are"),
                "{trouble}"
            );
        }

        // Once four replicas have their own disks back, the other two rebuild.
        formatted[2..]
            .iter()
            .for_each(|&replica| _ = cluster.roll_back(replica, &disks[usize::from(replica)]));
        cluster.start(ALL).assert_converges().assert_holds(x);
    }
}

#[test]
fn rule_16_messages_from_the_real_founding_do_not_help_to_found_another() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    cluster
        .tap(Messages::of("announce").from([F]))
        .start(ALL)
        .assert_converges()
        .heal();
    let mut old = cluster.take_held(Messages::all());
    old.retain(|packet| packet.message.founding().is_none());

    let formatted = [A, B, C, D, E];
    let disks =
        |cluster: &Cluster| formatted.map(|replica| contents(&cluster.disk_image(replica).medium));
    let before = disks(cluster.stop([F]).format(formatted));
    cluster.start(formatted).settle();
    for packet in old {
        cluster.deliver([packet]).run_for(millis(30));
    }
    assert!(
        disks(&cluster) == before,
        "they have recorded a proposal to found a cluster"
    );
}

#[test]
fn rule_16_founding_survives_a_power_cut_at_any_moment() {
    for (victims, step) in [&ALL[..], &[A], &[B, C, D, E]]
        .into_iter()
        .flat_map(|it| (0..24).map(move |n| (it, n)))
    {
        let mut cluster = Cluster::formatted(Setup {
            seed: step,
            ..Setup::of(6)
        });
        cluster
            .start(ALL)
            .run_for(micros(400) * step as u32)
            .reboot(victims.to_vec())
            .assert_converges();
        assert!(
            !cluster.has_event(|event| matches!(event, Event::Joined(_))),
            "a founder was taken for empty"
        );
    }
}

#[test]
fn rule_16_founders_that_crash_after_one_has_finished_still_count() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    cluster
        .start(ALL)
        .run_until_event(F, "has founded it", |event| {
            matches!(event, Event::Founded(_))
        });
    let others = cluster.all_but([F]);
    cluster
        .stall(others.clone(), Lane::Superblock)
        .settle()
        .crash(ALL)
        .unstall(others, Lane::Superblock);
    assert!(cluster.verify(F).founding.is_some());

    // Once one replica has become a member of the new cluster, the founding can complete without
    // every replica being up.
    cluster.wipe([A]).start([C, D, E, F]).assert_converges();
    cluster.start(ALL).assert_converges();
}

#[test]
fn rule_16_founding_waits_for_every_replica_and_never_takes_an_empty_or_foreign_one() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    let earlier = cluster.earlier_founding(1);
    let assert_waits = |cluster: &mut Cluster, because: &str| {
        let trouble = cluster.run_for(seconds(2)).status(A).trouble;
        assert!(
            !has_joined(cluster, A) && trouble.contains(because),
            "{trouble}"
        );
        assert!(!trouble.contains("format "), "{trouble}");
    };

    assert_waits(cluster.start([A, B, C, D, E]), "it takes all of them");
    assert_waits(
        cluster.wipe([F]).start([F]),
        "replicas {5} were started on empty directories",
    );
    assert_waits(
        cluster.mount_foreign([F], &earlier).start([F]),
        "replicas {5} hold a ledger",
    );
    cluster.format([F]).start([F]).assert_converges();
    assert_ne!(cluster.status(F).founding, None);
}

#[test]
fn rule_16_a_disk_that_is_rolled_back_to_its_formatting_counts_as_empty() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    let formatted = cluster.disk_image(A);
    cluster
        .start(ALL)
        .assert_converges()
        .roll_back(A, &formatted)
        .may_be_empty([A]);

    cluster.start([A]).assert_converges();
    assert!(
        cluster
            .world
            .replica_events
            .contains(&(ReplicaId(A), Event::FormattedTooLate))
    );
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        rule_16_a_formatted_replica_is_no_evidence_that_nothing_was_committed,
    ]);
}

#[test]
fn rule_16_a_slow_founding_is_not_taken_for_a_loss() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    cluster.start(cluster_without(F)).run_for(seconds(5));

    cluster.start([F]).run_until("all have joined", |cluster| {
        for replica in ALL {
            let trouble = cluster.status(replica).trouble;
            mendlog_sim::assert_no_last_resort(&trouble);
            assert!(!trouble.contains("own disks back"), "{trouble}");
        }
        ALL.iter().all(|&replica| has_joined(cluster, replica))
    });
}
