//! Tests of `mendlog restore` and `mendlog archive verify`. The checkers compare every restore plan
//! with the log that was really committed.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::{
    Archive, Bucket, BucketError, Fork, Identity, Origin, Outage, OutageCause, PutMode,
};
use mendlog_base::ReplicaId;
use mendlog_ledger::{Control, Operation, Outcome};
use mendlog_offline::restore::{History, Plan, RestoreError, Sequential, Settings, Target};
use mendlog_replica::{Call, Event, Lane, Rejection, StopReason, Unavailability};
use mendlog_sim::{
    BucketLie, Cluster, CrashKind, Paid, Setup, account, hold, millis, replicas, seconds, transfer,
};
use mendlog_state::{Found, Query};
use mendlog_store::{Address, BLOCK_SIZE, FileName};

use crate::checkpoints::forge_checkpoint;
use crate::fixtures::*;

/// Starts six replicas that end an epoch every few payments, and that delete local history as soon
/// as it is archived.
fn with_epochs(buckets: u8) -> Cluster {
    Cluster::led_by(
        A,
        Setup {
            buckets,
            keep: seconds(0),
            ..Setup::of(6).tiny()
        },
    )
}

/// Starts six replicas with one bucket and the server's default sizes, so that no epoch ends during
/// a test.
pub fn with_bucket() -> Cluster {
    Cluster::led_by(
        A,
        Setup {
            buckets: 1,
            ..Setup::of(6)
        },
    )
}

fn pay(cluster: &mut Cluster, count: u64) -> Vec<Paid> {
    (1..=count)
        .map(|amount| cluster.commit(transfer(1, 2, amount)))
        .collect()
}

/// Makes the bucket unreachable, and then commits `count` payments, which are therefore not
/// archived. Afterwards it crashes every replica and makes the bucket reachable again.
fn pay_unarchived(cluster: &mut Cluster, count: u64) -> Vec<Paid> {
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = pay(cluster, count);
    cluster.crash(ALL).bucket(0).heal();
    paid
}

/// On every disk, zeroes the first `archived` log blocks and the headers of the next two.
fn destroy_log_and_next_two_headers(cluster: &mut Cluster, archived: u64) {
    cluster.tamper(ALL, |drive| {
        for index in 0..archived + 2 {
            let destroyed = if index < archived { BLOCK_SIZE } else { 64 };
            let location = (FileName::LogFile(0), index);
            drive.medium.edit(location, |it| it[..destroyed].fill(0));
        }
    });
}

pub fn to(target: Target) -> Settings {
    Settings {
        target,
        ..Settings::default()
    }
}

fn plan(cluster: &Cluster, settings: &Settings) -> Result<Plan, RestoreError> {
    Plan::new(&cluster.restore_sources([]), settings, &Sequential)
}

/// Starts and opens the restored cluster, which must then serve and archive as any other does.
fn assert_goes_on(cluster: &mut Cluster, plan: &Plan) {
    cluster.start(ALL).open(plan);
    pay(cluster, 12);
    cluster
        .assert_archived()
        .assert_repairs()
        .assert_guarantees_hold();
}

#[test]
fn all_disks_lost_under_load_cost_less_than_two_seconds_of_payments() {
    for offset in 0..10 {
        let mut cluster = with_bucket();
        cluster.bucket(0).service().latency = millis(50);
        let mut paid = Vec::new();
        for _ in 0..150 + 7 * offset {
            paid.push((
                cluster.commit(transfer(1, 2, 1)),
                cluster.run_for(millis(20)).world.now(),
            ));
        }
        cluster.destroy_all_disks();

        let plan = cluster.restore(&Settings::default(), &[]);
        let first_lost = paid
            .iter()
            .find(|(paid, _)| paid.position > plan.kept.position);
        assert!(first_lost.is_none_or(|&(_, at)| cluster.world.now() - at < seconds(2)));
        assert_goes_on(&mut cluster, &plan);
    }
}

#[test]
fn a_restored_cluster_reads_its_ancestors_history_through_any_number_of_restores() {
    let mut cluster = with_epochs(2);
    let mut paid = Vec::new();
    for _ in 0..3 {
        paid.extend(pay(&mut cluster, 30));
        paid.extend(pay(cluster.assert_archived().run_for(seconds(3)), 20));
        cluster.assert_archived().destroy_all_disks();
        let uploaded = cluster.bucket(0).keys("/log/").len();

        let plan = cluster.restore(&Settings::default(), &[]);
        assert!(plan.base.is_some() && !cluster.files(A).contains(&FileName::LogFile(0)));
        cluster.start(ALL).open(&plan).assert_archived();
        assert!(
            cluster.bucket(0).keys("/log/").len() < uploaded + 10,
            "history was uploaded again"
        );
        paid.iter().for_each(|&paid| _ = cluster.assert_holds(paid));
    }
    cluster.assert_converges().assert_guarantees_hold();
    assert_eq!(cluster.verify_archive(1), []);
    assert_eq!(
        cluster.replay_archive(1, 0).unwrap(),
        cluster.world.truth.commit_position()
    );
}

#[test]
fn any_three_sound_disks_supply_all_that_the_archive_lacks() {
    for survivors in [[A, B, C], [D, E, F], [B, E, F]] {
        let mut cluster = with_epochs(1);
        pay(&mut cluster, 10);
        // Only four replicas have the last payments.
        cluster.stop([E, F]);
        let paid = pay_unarchived(&mut cluster, 9);
        let old = cluster.destroy_all_disks();

        let plan = cluster.restore(
            &Settings::default(),
            &survivors.map(|it| old[usize::from(it)].clone()),
        );
        assert!(plan.salvage.unwrap().is_complete && plan.fork.position < paid[0].position);
        assert_goes_on(&mut cluster, &plan);
        cluster.assert_holds(paid[8]);
    }
}

#[test]
fn two_disks_do_not_prove_that_a_restore_loses_nothing() {
    let mut cluster = with_bucket();
    cluster.stop([E, F]);
    let paid = pay_unarchived(&mut cluster, 3);
    let old = cluster.destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old[4..]);
    assert!(!plan.salvage.unwrap().is_complete && plan.kept.position < paid[0].position);
}

#[test]
fn disks_that_are_behind_the_archive_prove_nothing() {
    let mut cluster = with_bucket();
    let old: Vec<_> = cluster
        .assert_archived()
        .world
        .machines
        .iter()
        .map(|it| it.image())
        .collect();
    let archived = pay(&mut cluster, 3)[2];
    pay_unarchived(&mut cluster, 3);
    cluster.destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old);
    assert!(!plan.salvage.unwrap().is_complete && plan.kept.position == archived.position);
}

#[test]
fn salvage_splices_a_block_that_is_damaged_on_every_disk() {
    let mut cluster = with_bucket();
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Unreachable);
    let first = cluster
        .commit_all((1..=2).map(|it| Operation::Transfer(transfer(1, 2, it))))
        .first;
    cluster.assert_converges().crash(ALL).bucket(0).heal();
    cluster
        .damage([A, B, C], first)
        .damage([D, E, F], first + 1);
    let old = cluster.destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old);
    assert_eq!(plan.kept.position, first + 1);
    assert_goes_on(&mut cluster, &plan);
}

/// Splicing rebuilds a block from several damaged copies, and needs the hash of the previous block.
/// In this test no disk has that previous block, so its hash must come from the archive. The same
/// is true of the first block after pruned history.
#[test]
fn salvage_splices_blocks_with_no_header_left_whose_parent_is_on_no_disk() {
    let mut cluster = with_bucket();
    let archived = cluster.assert_archived().world.truth.committed().len() as u64;
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = pay(&mut cluster, 2);
    cluster.assert_converges().run_for(seconds(1));
    cluster.stop(ALL).bucket(0).heal();
    destroy_log_and_next_two_headers(&mut cluster, archived);
    let old = cluster.destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old);
    assert_eq!(plan.kept.position, paid[1].position);
    assert_goes_on(&mut cluster, &plan);
}

/// The planner leaves out an empty bucket, and carrying out the plan does not. A bucket that is
/// only behind is used by both.
#[test]
fn salvage_splices_from_a_block_that_only_one_store_has() {
    for (lacking, removed) in [(0, ""), (1, ""), (0, "/log"), (1, "/log")] {
        let setup = Setup {
            buckets: 2,
            ..Setup::of(6)
        };
        let mut cluster = Cluster::led_by(A, setup);
        let archived = cluster.assert_archived().world.truth.committed().len() as u64;
        for nth in 0..2 {
            cluster.bucket(nth).service().outage = Some(OutageCause::Unreachable);
        }
        let paid = pay(&mut cluster, 2);
        cluster.assert_converges().run_for(seconds(1)).stop(ALL);
        for nth in 0..2 {
            cluster.bucket(nth).heal();
        }
        cluster.bucket(lacking).remove(removed);
        destroy_log_and_next_two_headers(&mut cluster, archived);
        let old = cluster.destroy_all_disks();

        let plan = cluster.restore(&Settings::default(), &old);
        assert_eq!(plan.kept.position, paid[1].position);
    }
}

#[test]
fn disks_alone_can_be_restored_from() {
    let mut cluster = Cluster::led_by(A, Setup::of(6).tiny());
    let paid = pay(&mut cluster, 20);
    let old = cluster.destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old[1..4]);
    assert!(plan.base.is_some() && plan.salvage.unwrap().is_complete);
    cluster
        .start(ALL)
        .open(&plan)
        .assert_holds(paid[0])
        .assert_holds(paid[19]);
    cluster.assert_repairs().assert_guarantees_hold();
}

#[test]
fn a_restore_to_a_position_keeps_whole_requests_even_inside_a_batch() {
    let mut cluster = with_bucket();
    cluster.run_until("the store is recorded", |it| {
        !it.archive_status(A).recorded.is_empty()
    });
    let start = cluster.world.truth.commit_position();
    // Send six requests of 60 entries at the same moment, so that some share a batch and span
    // blocks.
    for _ in 0..6 {
        let request =
            cluster.request_all((1..=60).map(|it| Operation::Transfer(transfer(1, 2, it))));
        cluster.call(A, Call::Write(request));
    }
    cluster.settle().assert_archived().destroy_all_disks();
    let batches = cluster
        .world
        .truth
        .committed()
        .iter()
        .filter(|it| it.ends_batch() && it.last() > start);
    assert!(batches.count() < 4);

    for past in [0, 1, 59, 60, 61, 179, 180, 299, 359, 360] {
        let plan = plan(&cluster, &to(Target::Position(start + past))).unwrap();
        assert_eq!(plan.kept.position, start + past / 60 * 60);
        // The only kept entries on the list of losses are those that the plan says it writes again.
        let listed = plan.report().given_up().filter_map(|it| it.entries);
        if let Some(first) = listed.map(|it| it.first).min()
            && first <= plan.kept.position
        {
            assert!(plan.first_rewritten().is_some_and(|it| it <= first));
        }
    }
    let beyond = plan(&cluster, &to(Target::Position(start + 361)));
    assert!(matches!(beyond, Err(RestoreError::BeyondEnd(end)) if end == start + 360));

    let plan = cluster.restore(&to(Target::Position(start + 250)), &[]);
    cluster.start(ALL);
    assert_eq!(cluster.balance(2), 4 * (1..=60).sum::<i64>());
    assert_goes_on(&mut cluster, &plan);
}

#[test]
fn a_restore_to_an_earlier_epoch_takes_nothing_from_the_abandoned_history() {
    let mut cluster = with_epochs(1);
    let paid = pay(&mut cluster, 40);
    let time = cluster.read_log()[paid[17].position.0 as usize - 1].time;
    cluster.assert_archived().destroy_all_disks();

    let first = cluster.restore(&to(Target::Time(time)), &[]);
    assert!(first.kept.position >= paid[17].position && first.kept.position < paid[18].position);
    assert_goes_on(&mut cluster, &first);

    // The new incarnation has now written tables with the same names as its parent's, but with
    // different contents.
    cluster.destroy_all_disks();
    let second = cluster.restore(&Settings::default(), &[]);
    assert_goes_on(&mut cluster, &second);
    assert_eq!(cluster.verify_archive(0), []);
    cluster.replay_archive(0, 1).unwrap();

    // The history that the first restore abandoned is still in the archive, and can be restored.
    let back = plan(
        &cluster,
        &Settings {
            from: Some(0),
            brings_back: true,
            ..Settings::default()
        },
    )
    .unwrap();
    assert!(back.kept.position >= paid[39].position && back.founding.generation() == 3);
}

/// A closed ledger adds nothing to the plan's log but the record of its stores.
#[track_caller]
fn assert_took_no_write(cluster: &mut Cluster, plan: &Plan) {
    for entry in &cluster.read_log()[plan.head().position.0 as usize..] {
        assert!(matches!(
            entry.result,
            Some((Operation::Control(Control::RecordStore { .. }), _))
        ));
    }
}

#[test]
fn a_restored_primary_takes_no_write_before_it_has_applied_its_log_although_the_bucket_is_down() {
    let mut cluster = with_bucket();
    cluster.commit(transfer(1, 2, 5));
    cluster.assert_archived().destroy_all_disks();
    cluster.run_for(seconds(30));
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);

    let request = Call::Write(cluster.request(transfer(1, 2, 1)));
    cluster.start(ALL).stall(ALL, Lane::Resolve);
    cluster.assert_refused(replicas(ALL), &request);
    cluster
        .unstall(ALL, Lane::Resolve)
        .lend_stores_to_the_start();
    assert_took_no_write(cluster.run_for(seconds(3)), &plan);
    cluster.assert_refused(replicas(ALL), &request);
    assert_took_no_write(&mut cluster, &plan);
}

#[test]
fn a_later_primary_takes_no_write_before_it_has_applied_the_restored_entry() {
    let mut cluster = with_bucket();
    cluster.commit(transfer(1, 2, 5));
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    // The others end the cold start's wait, which would also refuse the write.
    cluster.nominate(A).start(ALL).stall([B], Lane::Resolve);
    cluster.run_until_leading(A).run_for(seconds(1)).heal();

    // Not a transfer, which the frontend's fence would refuse before the primary saw it.
    let request = Call::Write(cluster.request_all([Operation::Account(account(9))]));
    cluster.nominate(B).stop([A]);
    cluster.run_until_event(B, "leads", |it| matches!(it, Event::Leading { .. }));
    // The primary's own frontend would hold the write until it knew the denials.
    cluster.call(C, request.clone());
    cluster.call(B, request);
    cluster
        .run_for(millis(300))
        .unstall([B], Lane::Resolve)
        .heal();
    assert_took_no_write(cluster.run_for(seconds(3)), &plan);
}

#[test]
fn a_restored_ledger_takes_no_write_and_expires_no_hold_until_it_is_opened() {
    let mut cluster = with_bucket();
    cluster.commit(hold(1, 2, 5, 20));
    cluster.assert_archived().destroy_all_disks();
    cluster.run_for(seconds(30));
    let plan = cluster.restore(&Settings::default(), &[]);

    // A restored ledger accepts no write until it is opened, not even at a primary that has yet to
    // apply the `Restored` entry.
    let request = Call::Write(cluster.request(transfer(1, 2, 1)));
    cluster.start(ALL);
    cluster.stall(ALL, Lane::Resolve);
    cluster.assert_refused(replicas(ALL), &request);
    cluster.unstall(ALL, Lane::Resolve);
    let primary = cluster.run_for(seconds(3)).primary();
    assert_eq!(
        cluster.ask(primary, request),
        Err(Rejection::Unavailable(Unavailability::Closed))
    );
    assert_took_no_write(&mut cluster, &plan);

    // A late retry of an `Open` from before the restore must not open the ledger.
    let late = cluster.commit_all([Operation::Control(Control::Open { incarnation: 0 })]);
    assert_eq!(late.outcomes[..], [Outcome::NotPermitted]);
    cluster
        .crash(ALL)
        .start(ALL)
        .run_for(seconds(3))
        .assert_refuses_writes();

    cluster.open(&plan).run_for(seconds(1));
    assert_eq!(cluster.status(A).open_holds, 0);
    cluster.assert_serves().assert_guarantees_hold();
}

#[test]
fn a_cursor_from_beyond_the_fork_is_refused_even_after_a_checkpoint() {
    let mut cluster = with_epochs(1);
    let fork = pay(&mut cluster, 5)[2].position;
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&to(Target::Position(fork)), &[]);
    assert_goes_on(&mut cluster, &plan);

    cluster.crash(ALL).start(ALL);
    assert!(cluster.status(A).checkpoint > plan.head().position);
    let Found::Restores(restores) = cluster.read(Query::Restores) else {
        panic!("it asked for restores")
    };
    assert!(restores.check_cursor(0, fork).is_ok());
    assert!(restores.check_cursor(0, fork + 1).is_err());
    assert!(
        restores
            .check_cursor(plan.founding.incarnation, fork + 1)
            .is_ok()
    );
}

#[test]
fn a_restore_stops_the_old_cluster_and_a_rehearsal_does_not() {
    let mut cluster = with_bucket();
    cluster.assert_archived();
    let sources = cluster.restore_sources([]);
    let rehearsal = plan(
        &cluster,
        &Settings {
            is_rehearsal: true,
            ..Settings::default()
        },
    )
    .unwrap();
    let keys = cluster.bucket(0).keys("");
    cluster
        .carry_out_restore(&rehearsal, &sources, [], History::All)
        .unwrap();
    assert_eq!(cluster.bucket(0).keys(""), keys);
    cluster
        .run_for(seconds(20))
        .assert_serves()
        .assert_archived();

    let real = plan(&cluster, &Settings::default()).unwrap();
    cluster
        .carry_out_restore(&real, &sources, [], History::Recent)
        .unwrap();
    // The anchors' fence stops them too, but a store that is no anchor has only this.
    let keys = cluster.bucket(0).keys("incarnations/");
    assert!(keys.iter().any(|it| it.ends_with("-superseded")));
    cluster.run_until("all have stopped", |cluster| {
        ALL.into_iter().all(|it| {
            matches!(
                cluster.status(it).stopped,
                Some(StopReason::Superseded { .. })
            )
        })
    });
    assert!(cluster.has_event(|event| matches!(event, Event::Stopped(_))));
}

#[test]
fn a_running_rehearsal_writes_nothing_and_is_not_taken_for_the_ledger() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let puts = cluster.bucket(0).service().puts.len();
    let rehearsal = cluster.restore(
        &Settings {
            is_rehearsal: true,
            ..Settings::default()
        },
        &[],
    );
    cluster.start(ALL).open(&rehearsal);
    cluster.assert_serves().run_for(seconds(10));

    assert_eq!(cluster.bucket(0).service().puts.len(), puts);
    assert_eq!(plan(&cluster, &Settings::default()).unwrap().parent, 0);

    // A rehearsal that ran an earlier release has uploaded its log.
    let sources = cluster.restore_sources([]);
    let bucket = sources.buckets[0].clone();
    let (ledger, incarnation) = (rehearsal.founding.ledger, rehearsal.founding.incarnation);
    let archive = Archive::new(
        bucket.clone(),
        ledger,
        incarnation,
        rehearsal.cluster.geometry,
    );
    for block in &cluster.world.truth.committed()[rehearsal.fork.blocks as usize..] {
        archive
            .put_blocks(std::slice::from_ref(block.block()))
            .unwrap();
    }
    let origin = Origin {
        parent: Some(Fork {
            incarnation: 0,
            head: rehearsal.fork,
        }),
        identity: Identity::read(&*bucket).unwrap(),
    };
    archive.put_origin(origin).unwrap();
    let next = plan(&cluster, &Settings::default()).unwrap();
    assert_eq!((next.parent, next.kept), (0, rehearsal.kept));
}

#[test]
fn a_stale_listing_does_not_hide_an_earlier_restore_from_the_next_plan() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let earlier = cluster.restore(&Settings::default(), &[]);

    cluster.bucket(0).service().lies = vec![(BucketLie::StaleList, 1.0)];
    let plans = (0..200).filter_map(|_| plan(&cluster, &Settings::default()).ok());
    // Such a listing can also make a hole, and what precedes that is the first incarnation's log.
    let (whole, short): (Vec<_>, Vec<_>) = plans.partition(|it| it.stranded_blocks == 0);
    let mut parents: Vec<_> = whole.iter().map(|plan| plan.parent).collect();
    parents.dedup();
    assert_eq!(parents, [earlier.founding.incarnation]);
    for plan in short {
        assert_eq!(
            plan.kept.blocks + plan.stranded_blocks,
            earlier.head().blocks
        );
        crate::restore_slips::assert_lists_and_fences(&plan, earlier.founding.incarnation);
    }
}

/// A bucket whose listings never show the keys that contain any of some texts, and whose
/// `superseded` objects cannot be read.
struct HidesKeys(Arc<dyn Bucket>, Vec<String>);

impl Bucket for HidesKeys {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.0.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if key.ends_with("superseded") {
            return Err(Outage::new(OutageCause::Unreachable, "the call timed out").into());
        }
        self.0.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        let mut keys = self.0.list(prefix, after, limit)?;
        keys.retain(|key| !self.1.iter().any(|text| key.contains(text)));
        Ok(keys)
    }
}

#[test]
fn a_superseded_object_that_cannot_be_read_is_not_taken_to_be_absent() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let earlier = cluster.restore(&Settings::default(), &[]).founding;

    // If the object itself is not listed, the search for a successor is all that reads it.
    let successor = format!("-{:016x}", earlier.incarnation);
    for hidden in [
        vec![successor.clone()],
        vec![successor, "superseded".into()],
    ] {
        let mut sources = cluster.restore_sources([]);
        sources.buckets = vec![Arc::new(HidesKeys(sources.buckets[0].clone(), hidden))];
        let parent = Plan::new(&sources, &Settings::default(), &Sequential).map(|plan| plan.parent);
        assert!(
            matches!(parent, Err(RestoreError::Unavailable(_))),
            "{parent:?}"
        );
    }
}

#[test]
fn an_incarnation_that_has_lost_its_origin_is_not_passed_over_for_its_parent() {
    for are_all_lost in [true, false] {
        let mut cluster = with_bucket();
        let paid = pay(&mut cluster, 2);
        cluster.assert_archived().destroy_all_disks();
        let earlier = cluster.restore(&to(Target::Position(paid[0].position)), &[]);
        let incarnation = earlier.founding.incarnation;
        let origin = format!(
            "incarnations/{}-{incarnation:016x}",
            earlier.founding.ledger
        );
        let lost = if are_all_lost {
            "incarnations/"
        } else {
            &origin
        };

        let removed = cluster.bucket(0).remove(lost);
        assert_eq!(
            plan(&cluster, &Settings::default()).unwrap().kept,
            earlier.head()
        );
        let objects = &cluster.bucket(0).objects;
        objects.with_objects(|objects| objects.extend(removed));

        assert_goes_on(&mut cluster, &earlier);
        cluster.assert_archived().destroy_all_disks();
        cluster.bucket(0).remove(lost);
        let kept = plan(&cluster, &Settings::default()).unwrap().kept;
        assert_eq!(kept.position, cluster.world.truth.commit_position());

        let from_first = Settings {
            from: Some(0),
            brings_back: true,
            ..Settings::default()
        };
        assert_eq!(plan(&cluster, &from_first).unwrap().parent, 0);
    }
}

#[test]
fn of_two_restores_that_were_planned_together_only_one_is_carried_out() {
    let mut cluster = with_bucket();
    let paid = pay(&mut cluster, 2);
    cluster.assert_archived().destroy_all_disks();
    let [first, second] =
        [0, 1].map(|nth| plan(&cluster, &to(Target::Position(paid[nth].position))).unwrap());

    let sources = cluster.restore_sources([]);
    cluster
        .carry_out_restore(&first, &sources, [A], History::Recent)
        .unwrap();
    let result = cluster.carry_out_restore(&second, &sources, [B], History::Recent);
    assert!(matches!(result, Err(RestoreError::Overtaken(by)) if by == first.founding.incarnation));
    assert!(!cluster.files(B).contains(&FileName::Superblock));

    // The anchors refused that one. The stores must too, since two plans may share no anchor.
    let result = second.publish(&sources, &Sequential);
    assert!(matches!(result, Err(RestoreError::Overtaken(by)) if by == first.founding.incarnation));
}

#[test]
fn a_restore_can_be_cut_short_at_any_write_and_run_again() {
    for writes in 0.. {
        let mut cluster = with_epochs(1);
        pay(&mut cluster, 6);
        cluster.assert_archived().destroy_all_disks();
        let (plan, sources) = (
            plan(&cluster, &Settings::default()).unwrap(),
            cluster.restore_sources([]),
        );
        cluster
            .carry_out_restore(&plan, &sources, [B, C, D], History::Recent)
            .unwrap();

        cluster.world.drive(ReplicaId(A)).crash_after_ops = Some(writes);
        let has_finished = cluster
            .carry_out_restore(&plan, &sources, [A], History::Recent)
            .is_ok();
        cluster.world.end(
            ReplicaId(A),
            [CrashKind::PowerCut, CrashKind::Kill][writes as usize % 2],
        );
        cluster
            .carry_out_restore(&plan, &sources, [A], History::Recent)
            .unwrap();

        // Only four disks are restored, so the cluster has no quorum unless A's disk is usable.
        cluster.accept_restore(&plan, replicas([A, B, C, D]), &[]);
        cluster.assert_verifies(A).start([A, B, C, D]).open(&plan);
        if has_finished {
            return assert!(writes > 10);
        }
    }
}

#[test]
fn a_restore_overwrites_no_disk_that_holds_anything_else() {
    let mut cluster = with_bucket();
    cluster.assert_archived().crash(ALL).wipe([A, B]);
    let (plan, sources) = (
        plan(&cluster, &Settings::default()).unwrap(),
        cluster.restore_sources([]),
    );
    let keys = cluster.bucket(0).keys("");

    // The restore must refuse to overwrite an old replica's disk (C), even one that has lost its
    // superblock (D).
    cluster.lose_superblocks([D]);
    for other in [C, D] {
        let result = cluster.carry_out_restore(&plan, &sources, [A, other], History::Recent);
        assert!(matches!(result, Err(RestoreError::NotEmpty(it)) if it == ReplicaId(other)));
        assert!(cluster.files(A).is_empty() && cluster.bucket(0).keys("") == keys);
    }
}

#[test]
fn running_a_restore_again_never_makes_an_old_disk() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    assert_goes_on(&mut cluster, &plan);
    let sources = cluster.restore_sources([]);

    cluster.stop([A]).lose_superblocks([B]).wipe([C]);
    let mut again =
        |replica| cluster.carry_out_restore(&plan, &sources, [replica], History::Recent);
    assert_eq!(again(A).unwrap().already, [ReplicaId(A)]);
    assert!(matches!(again(B), Err(RestoreError::NotEmpty(_))));
    assert!(matches!(again(C), Err(RestoreError::HasRun)));
    cluster
        .start([A, B, C])
        .assert_serves()
        .assert_converges()
        .assert_guarantees_hold();
}

#[test]
fn disks_from_before_a_restore_do_not_stand_for_the_restored_cluster() {
    let mut cluster = with_bucket();
    let old = cluster.assert_archived().destroy_all_disks();
    let first = cluster.restore(&Settings::default(), &[]);
    assert_goes_on(&mut cluster, &first);

    let result = Plan::new(
        &cluster.restore_sources(&old),
        &Settings::default(),
        &Sequential,
    );
    let plan = result.unwrap();
    assert_eq!(plan.kept.position, cluster.world.truth.commit_position());
    assert!(plan.report().witnesses.is_empty() && plan.report().losses.len() == 6);
    assert!(matches!(
        plan.expect_stopped(|it| it.0 == 0),
        Err(RestoreError::NotStopped(..))
    ));
}

#[test]
fn a_store_that_does_not_answer_is_not_taken_to_have_no_more_of_the_log() {
    let mut cluster = with_epochs(2);
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Full);
    let last = pay(&mut cluster, 9)[8];
    cluster.run_for(seconds(3)).destroy_all_disks();
    cluster.bucket(0).heal();

    cluster.bucket(1).service().outage = Some(OutageCause::Refused);
    assert!(matches!(
        plan(&cluster, &Settings::default()),
        Err(RestoreError::Unavailable(_))
    ));
    cluster.bucket(1).heal();
    let plan = cluster.restore(&Settings::default(), &[]);
    assert!(plan.kept.position >= last.position);
    assert_goes_on(&mut cluster, &plan);
}

#[test]
fn a_hole_in_the_archived_log_is_reported_and_not_jumped() {
    let mut cluster = with_bucket();
    let before = cluster.assert_archived().bucket(0).keys("/log/");
    let lost = cluster.commit(transfer(1, 2, 1));
    let keys = cluster.assert_archived().bucket(0).keys("/log/");
    cluster.commit(transfer(1, 2, 2));
    cluster.assert_archived().destroy_all_disks();
    keys.iter()
        .filter(|key| !before.contains(key))
        .for_each(|key| _ = cluster.bucket(0).corrupt(key));

    assert_eq!(cluster.verify_archive(0).len(), 1);
    let plan = cluster.restore(&Settings::default(), &[]);
    assert!(plan.kept.position + 1 == lost.position && plan.stranded_blocks == 2);
    assert_goes_on(&mut cluster, &plan);
}

#[test]
fn a_damaged_checkpoint_costs_a_restore_only_a_longer_replay() {
    let mut cluster = with_epochs(1);
    pay(&mut cluster, 30);
    cluster.assert_archived().destroy_all_disks();
    let whole = plan(&cluster, &Settings::default()).unwrap();
    let segments = whole.base.unwrap().manifest.name.end;
    assert!(
        cluster
            .bucket(0)
            .corrupt(&format!("snapshot-00000000-{segments:08}"))
            > 0
    );

    assert!(
        matches!(cluster.verify_archive(0)[..], [it] if matches!(it.first, Address::Table(..)))
    );
    let plan = cluster.restore(&Settings::default(), &[]);
    assert!(plan.kept == whole.kept && plan.base.unwrap().manifest.name.end < segments);
    cluster
        .start(ALL)
        .open(&plan)
        .assert_serves()
        .assert_guarantees_hold();
}

#[test]
fn verify_finds_a_flipped_bit_anywhere_in_history() {
    let mut cluster = with_epochs(1);
    pay(&mut cluster, 30);
    cluster.assert_archived().stop(ALL);
    let bucket = cluster.bucket(0);
    for pattern in [
        "/log/0000000000/000/",
        "/log/0000000000/003/",
        "/tables/epoch/",
        "-00000002-00000003/",
    ] {
        let intact = bucket.objects.with_objects(|objects| objects.clone());
        assert!(bucket.corrupt(pattern) > 0, "{pattern}");
        assert_ne!(cluster.verify_archive(0), [], "{pattern}");
        bucket.objects.with_objects(|objects| *objects = intact);
    }
    assert_eq!(cluster.verify_archive(0), []);
}

#[test]
fn a_replay_finds_an_outcome_that_the_log_does_not_give() {
    let mut cluster = Cluster::with(Setup {
        buckets: 1,
        ..Setup::of(1).tiny()
    });
    pay(&mut cluster, 6);
    forge_checkpoint(cluster.run_for(millis(100)).crash([A]), A);
    cluster.start([A]);
    pay(&mut cluster, 20);
    cluster.assert_archived();

    assert_eq!(cluster.verify_archive(0), []);
    assert!(matches!(
        cluster.replay_archive(0, 0),
        Err(RestoreError::Diverged(_))
    ));
}

#[test]
fn salvage_keeps_the_entries_before_one_that_is_lost_everywhere() {
    let mut cluster = with_bucket();
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = pay(&mut cluster, 5);
    cluster.assert_converges().stop(ALL).bucket(0).heal();
    let old = cluster.damage(ALL, paid[3].position).destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old);
    assert_eq!(
        (plan.kept.position, plan.stranded_blocks),
        (paid[2].position, 2)
    );
    assert!(!plan.salvage.unwrap().is_complete);
    assert_goes_on(&mut cluster, &plan);
}

#[test]
fn an_empty_store_does_not_keep_a_restore_from_passing_over_a_damaged_checkpoint() {
    let mut cluster = with_epochs(2);
    pay(&mut cluster, 30);
    cluster.assert_archived().destroy_all_disks();
    let whole = plan(&cluster, &Settings::default()).unwrap();
    let segments = whole.base.unwrap().manifest.name.end;
    cluster.bucket(0).remove("");
    cluster
        .bucket(1)
        .corrupt(&format!("snapshot-00000000-{segments:08}"));

    assert_eq!(cluster.restore(&Settings::default(), &[]).kept, whole.kept);
}

/// Every replica is gone, so nothing will write the bucket's missing identity object again. The
/// restore must manage without it.
#[test]
fn a_store_that_lost_its_identity_does_not_keep_a_restore_from_using_the_other() {
    for is_removed in [true, false] {
        let mut cluster = with_epochs(2);
        pay(&mut cluster, 30);
        cluster.assert_archived().destroy_all_disks();
        let whole = plan(&cluster, &Settings::default()).unwrap();
        let segments = whole.base.unwrap().manifest.name.end;
        for nth in 0..2 {
            cluster
                .bucket(nth)
                .remove(&format!("snapshot-00000000-{segments:08}"));
        }
        if is_removed {
            cluster.bucket(0).remove("identity");
        } else {
            cluster.bucket(0).corrupt("identity");
        }

        assert_eq!(cluster.restore(&Settings::default(), &[]).kept, whole.kept);
    }
}

#[test]
fn the_only_store_is_restored_from_after_losing_its_identity_or_its_origin() {
    for (key, is_removed) in [
        ("identity", true),
        ("identity", false),
        ("incarnations/", true),
        ("incarnations/", false),
    ] {
        let mut cluster = with_epochs(1);
        let paid = pay(&mut cluster, 30);
        cluster.assert_archived().destroy_all_disks();
        if is_removed {
            cluster.bucket(0).remove(key);
        } else {
            cluster.bucket(0).corrupt(key);
        }

        assert_eq!(cluster.verify_archive(0), []);
        // Such a plan records no store, so disks that a later run filled would count as empty.
        let sources = cluster.restore_sources([]);
        let mut plan =
            Plan::new(&sources, &Settings::default(), &Sequential).expect("a plan can be made");
        cluster.confirm(&mut plan, &sources).unwrap();
        let installed = cluster.carry_out_restore(&plan, &sources, ALL, History::Recent);
        assert_eq!(installed.unwrap(), Default::default());
        let everyone = cluster.world.setup.everyone();
        cluster.accept_restore(&plan, everyone, &[]);
        assert_goes_on(&mut cluster, &plan);
        cluster.assert_holds(paid[0]).assert_holds(paid[29]);
    }
}

/// The second run of the restore finds the marker file that the killed first run wrote. That file
/// may not be durable yet, so a power cut could still remove it.
#[test]
fn a_restore_that_is_killed_and_then_loses_power_can_be_run_again() {
    let mut cluster = with_epochs(1);
    pay(&mut cluster, 6);
    cluster.assert_archived().destroy_all_disks();
    let (plan, sources) = (
        plan(&cluster, &Settings::default()).unwrap(),
        cluster.restore_sources([]),
    );
    for (first, second) in (0..4).flat_map(|first| (0..12).map(move |second| (first, second))) {
        cluster.wipe([A]);
        for (writes, crash_kind) in [(first, CrashKind::Kill), (second, CrashKind::PowerCut)] {
            cluster.world.drive(ReplicaId(A)).crash_after_ops = Some(writes);
            _ = cluster.carry_out_restore(&plan, &sources, [A], History::Recent);
            cluster.world.end(ReplicaId(A), crash_kind);
        }
        cluster
            .carry_out_restore(&plan, &sources, [A], History::Recent)
            .unwrap();
        cluster.assert_verifies(A);
    }
}
