//! Tests that a restore keeps all that its sources hold, or else lists it, or asks which log to keep.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, Identity, OutageCause, PutMode};
use mendlog_base::{Position, ReplicaId, Timestamp};
use mendlog_ledger::Operation;
use mendlog_offline::restore::{
    ArchiveCheck, Caution, Destination, History, Installed, Loss, Plan, RestoreError, RollCall,
    Sequential, Settings, Sources, Target,
};
use mendlog_replica::{Founding, ROLL_CALL_WAIT};
use mendlog_sim::{
    ANCHOR_KEYS, Cluster, Corruption, CrashKind, Image, Paid, Setup, SimulatedBucket, millis,
    replicas, seconds, transfer,
};
use mendlog_state::{Found, Query};
use mendlog_store::{BLOCK_SIZE, Block, Disk, FileName, LogBlock, MemoryDisk, TableKind};

use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs, prune};

fn with_bucket() -> Cluster {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    Cluster::led_by(A, setup)
}

fn with_epochs(keep: u64) -> Cluster {
    let setup = Setup {
        buckets: 1,
        keep: seconds(keep),
        ..Setup::of(6).tiny()
    };
    Cluster::led_by(A, setup)
}

fn pay(cluster: &mut Cluster, count: u64) -> Vec<Paid> {
    (1..=count)
        .map(|amount| cluster.commit(transfer(1, 2, amount)))
        .collect()
}

/// The gravest thing that a plan tells the operator about the sources that it has read.
#[derive(Debug, PartialEq)]
enum Told {
    /// It keeps all that they hold within its target.
    Nothing,
    /// It lists blocks within its target that it gives up.
    GivesUp,
    Caution(Caution),
    /// There is no plan until the operator names a log.
    TwoLogs,
}

fn told_of(sources: &Sources, settings: &Settings) -> Told {
    let plan = match Plan::new(sources, settings, &Sequential) {
        Err(RestoreError::TwoLogs(_)) => return Told::TwoLogs,
        plan => plan.unwrap(),
    };
    let report = plan.report();
    let is_wanted = |it: &Loss| match settings.target {
        Target::End => true,
        Target::Time(time) if it.entries.is_some_and(|it| it.time <= time) => true,
        _ => it.blocks.start < plan.kept.blocks,
    };
    let told = match report.cautions.first() {
        Some(caution) => Told::Caution(caution.clone()),
        None if report.given_up().any(is_wanted) => Told::GivesUp,
        None => Told::Nothing,
    };
    assert!(
        told == Told::Nothing || report.may_lose_entries(),
        "a script may confirm {told:?}"
    );
    told
}

fn to(target: Target) -> Settings {
    Settings {
        target,
        ..Settings::default()
    }
}

fn told(cluster: &Cluster, target: Target, salvaged: &[Image]) -> Told {
    told_of(&cluster.restore_sources(salvaged), &to(target))
}

fn assess(cluster: &Cluster, target: Target, salvaged: &[Image]) -> (Plan, Told) {
    let plan = Plan::new(&cluster.restore_sources(salvaged), &to(target), &Sequential);
    (plan.unwrap(), told(cluster, target, salvaged))
}

/// Asserts that a restore to before a fork keeps exactly the shared part, whichever log is named.
#[track_caller]
fn assert_either_log_reaches(cluster: &Cluster, shared: Position, salvaged: &[Image]) {
    let sources = cluster.restore_sources(salvaged);
    let mut settings = to(Target::Position(shared));
    let branches = match Plan::new(&sources, &settings, &Sequential) {
        Err(RestoreError::TwoLogs(branches)) => branches.iter().map(|it| Some(it.hash)).collect(),
        _ => vec![None],
    };
    for branch in branches {
        settings.branch = branch;
        let kept = Plan::new(&sources, &settings, &Sequential).unwrap().kept;
        let mut log = cluster.world.truth.committed().iter();
        assert!(kept.position == shared && log.any(|it| it.head() == kept));
        assert_eq!(told_of(&sources, &settings), Told::Nothing);
    }
}

/// Asserts that all six disks are witnesses, and that nothing is given up.
#[track_caller]
fn assert_loses_nothing(cluster: &Cluster, salvaged: &[Image]) {
    let (plan, _) = assess(cluster, Target::End, salvaged);
    let report = plan.report();
    assert!(
        report.witnesses.len() == 6 && report.losses.is_empty() && report.cautions.is_empty(),
        "{report:?}"
    );
    assert_eq!(report.may_lose_entries(), !plan.has_archive);
}

fn is_intact(cluster: &Cluster) -> bool {
    let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
    check.check_newest(&Sequential).unwrap().0.is_intact() && lacks_nothing(&check)
}

fn lacks_nothing(check: &ArchiveCheck) -> bool {
    check
        .review(&Sequential)
        .is_ok_and(|it| it.unrecorded.is_empty())
}

/// Makes one payment, waits for it to be archived, and returns the keys of its log objects.
fn pay_into_own_object(cluster: &mut Cluster) -> Vec<String> {
    let before = cluster.assert_archived().bucket(0).keys("/log/");
    pay(cluster, 1);
    let mut keys = cluster.assert_archived().bucket(0).keys("/log/");
    keys.retain(|key| !before.contains(key));
    keys
}

#[test]
fn a_running_cluster_answers_a_roll_call_even_if_it_is_idle() {
    let mut cluster = with_bucket();
    cluster.assert_archived().run_for(seconds(10));
    let (plan, _) = assess(&cluster, Target::Position(Position(1)), &[]);
    let sources = cluster.restore_sources([]);

    for (number, is_running) in [(1, true), (2, true), (3, false)] {
        if !is_running {
            cluster.crash(ALL);
        }
        let call = RollCall::begin(&plan, &sources, number).unwrap();
        cluster.run_for(ROLL_CALL_WAIT);
        assert_eq!(call.is_answered().unwrap(), is_running);
    }
}

#[test]
fn a_plan_that_was_begun_and_not_published_goes_stale_if_the_old_cluster_runs() {
    let mut cluster = with_bucket();
    cluster.assert_archived().stop(ALL);
    let (plan, _) = assess(&cluster, Target::End, &[]);
    let sources = cluster.restore_sources([]);
    let destination = Destination {
        disk: Arc::new(MemoryDisk::default()),
        replica: ReplicaId(0),
        seed: 1,
        machine: None,
    };
    plan.claim(&sources, std::slice::from_ref(&destination))
        .unwrap();
    let begun = Plan::on_disk(&*destination.disk).unwrap().remove(0);
    begun.expect_current(&sources).unwrap();

    let last = pay(cluster.start(ALL), 3)[2];
    cluster.assert_archived().stop(ALL);
    assert_is_stale(&begun, &sources, last);
}

#[track_caller]
fn assert_is_stale(plan: &Plan, sources: &Sources, last: Paid) {
    let Err(RestoreError::StalePlan(loss)) = plan.expect_current(sources) else {
        panic!("the plan is carried out")
    };
    assert!(loss.entries.unwrap().last >= last.position);
}

#[test]
fn a_published_plan_does_not_claim_to_lose_nothing_once_the_old_disks_have_gone_on() {
    let mut cluster = with_bucket();
    cluster.assert_archived().assert_converges().stop(ALL);
    let images = |cluster: &Cluster| ALL.map(|it| cluster.disk_image(it));
    let (plan, assessment) = assess(&cluster, Target::End, &images(&cluster));
    assert!(assessment == Told::Nothing && !plan.report().may_lose_entries());
    let backup = std::sync::Arc::<mendlog_archive::MemoryBucket>::default();
    backup.with_objects(|it| *it = cluster.bucket(0).objects.with_objects(|it| it.clone()));
    let sources = cluster.restore_sources(&images(&cluster));
    cluster
        .carry_out_restore(&plan, &sources, [], History::Recent)
        .unwrap();

    cluster.bucket(0).divert_to(ALL, backup);
    let last = pay(cluster.start(ALL), 1)[0];
    cluster.stop(ALL).bucket(0).end_diversions();
    let sources = cluster.restore_sources(&images(&cluster));
    let stored = Plan::published(&sources, &plan.report().token.to_string());
    assert_is_stale(&stored.unwrap().unwrap(), &sources, last);
}

#[test]
fn epochs_that_were_passed_over_are_damage_and_a_warning() {
    let mut cluster = with_epochs(0);
    pay(&mut cluster, 30);
    cluster.assert_archived().destroy_all_disks();
    assert!(is_intact(&cluster));
    let (whole, _) = assess(&cluster, Target::End, &[]);

    // With no tables the log can still be replayed from its start, and nothing is lost.
    cluster.bucket(0).remove("/tables/");
    assert!(!is_intact(&cluster));
    let (plan, assessment) = assess(&cluster, Target::End, &[]);
    assert_eq!((plan.kept, assessment), (whole.kept, Told::Nothing));

    // A copy that went in the order of the keys, and was cut short.
    let keys = cluster.bucket(0).keys("/log/");
    for key in keys.iter().filter(|key| !key.contains("/000/")) {
        cluster.bucket(0).remove(key);
    }
    let assessment = told(&cluster, Target::End, &[]);
    assert!(matches!(assessment, Told::Caution(Caution::Hole(_))));

    cluster.bucket(0).corrupt("/epochs/");
    assert!(!is_intact(&cluster));
    let assessment = told(&cluster, Target::End, &[]);
    assert_eq!(assessment, Told::GivesUp);
}

#[test]
fn a_time_beyond_the_end_of_the_archive_is_a_warning_unless_disks_prove_the_end() {
    let mut cluster = with_bucket();
    cluster.run_until("the store is recorded", |it| {
        !it.archive_status(A).recorded.is_empty()
    });
    let archived = pay(&mut cluster, 2);
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Full);
    let last = pay(cluster.run_for(seconds(1)), 2)[1];
    let log = cluster.read_log();
    let time_of = |paid: Paid| Target::Time(log[paid.position.0 as usize - 1].time);
    let old = cluster.destroy_all_disks();
    cluster.bucket(0).heal();

    let assessment = told(&cluster, time_of(last), &[]);
    assert_eq!(
        assessment,
        Told::Caution(Caution::TimeNotReached(archived[1].position))
    );
    for (target, salvaged, kept) in [
        (time_of(archived[0]), &old[..0], archived[0]),
        (Target::Time(Timestamp(u64::MAX)), &old[..], last),
    ] {
        let (plan, assessment) = assess(&cluster, target, salvaged);
        assert_eq!(plan.kept.position, kept.position);
        assert_eq!(assessment, Told::Nothing);
    }
}

#[test]
fn a_script_may_confirm_only_a_plan_from_a_majority_of_the_disks_and_the_rest_are_listed() {
    let mut cluster = with_bucket();
    let old = cluster.assert_archived().destroy_all_disks();

    for count in 0..=6 {
        let (plan, _) = assess(&cluster, Target::End, &old[..count]);
        let report = plan.report();
        assert_eq!(report.losses.len(), 6 - count);
        assert_eq!(report.old_disks_tolerated(), count.checked_sub(3));
        assert_eq!(report.may_lose_entries(), count < 4);
        // A salvaged disk may be a snapshot, so it shows no replica to have stopped.
        let gone_from = |first| plan.expect_stopped(|it| it.1.0 >= first);
        assert!(gone_from(D).is_err() && gone_from(C).is_ok());
    }
}

/// The anchors' records name the stores too, so this deletes them.
#[test]
fn the_log_alone_puts_a_store_on_the_list_if_it_is_left_out_or_only_its_copy_is_read() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::MAX));
    let cluster = cluster.run_for(seconds(10)).assert_archived();
    cluster.destroy_all_disks();
    (0..2).for_each(|nth| _ = cluster.bucket(nth).remove(ANCHOR_KEYS));
    let mut sources = cluster.restore_sources([]);
    let real = sources.buckets.pop().unwrap().name().to_owned();
    let unread = |sources: &Sources| {
        let plan = Plan::new(sources, &Settings::default(), &Sequential).unwrap();
        plan.report().census.unread_stores.clone()
    };
    assert_eq!(unread(&sources), [real.as_str()]);

    let copy = Arc::new(SimulatedBucket::new(7, 0));
    let objects = cluster.bucket(1).objects.with_objects(|it| it.clone());
    copy.objects.with_objects(|it| *it = objects);
    sources.buckets.push(copy.link(ReplicaId(0)));

    assert_eq!(unread(&sources), [real]);
}

#[test]
fn a_store_that_the_log_records_is_read_or_declared_gone() {
    for is_emptied in [false, true] {
        let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
        let old = cluster
            .run_for(seconds(10))
            .assert_archived()
            .destroy_all_disks();
        let mut sources = cluster.restore_sources(&old);
        let name = sources.buckets[1].name().to_owned();
        match is_emptied {
            true => _ = cluster.bucket(1).remove(""),
            false => sources.buckets.truncate(1),
        }

        let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
        assert!(
            plan.report().may_lose_entries() && plan.report().losses[0].source == name,
            "{:?}",
            plan.report()
        );
        assert!(matches!(
            plan.expect_stores_declared(&sources),
            Err(RestoreError::UnreadStore(_))
        ));
        sources.gone.push(name);
        plan.expect_stores_declared(&sources).unwrap();
    }
}

/// A disk whose log files can be opened only so many times.
struct RunsOutOfDescriptors(Arc<dyn Disk>, std::sync::atomic::AtomicI64);

impl Disk for RunsOutOfDescriptors {
    fn read(&self, file: FileName, first: u64, blocks: usize) -> std::io::Result<Bytes> {
        let take = || self.1.fetch_sub(1, std::sync::atomic::Ordering::Relaxed);
        if matches!(file, FileName::LogFile(_)) && take() <= 0 {
            return Err(std::io::Error::other("too many open files"));
        }
        self.0.read(file, first, blocks)
    }

    fn write(&self, _: FileName, _: u64, _: &[Bytes]) -> std::io::Result<()> {
        unreachable!()
    }

    fn flush(&self, _: FileName) -> std::io::Result<()> {
        unreachable!()
    }

    fn remove(&self, _: FileName) -> std::io::Result<()> {
        unreachable!()
    }

    fn list(&self) -> std::io::Result<Vec<FileName>> {
        self.0.list()
    }

    fn free_bytes(&self) -> std::io::Result<u64> {
        self.0.free_bytes()
    }
}

#[test]
fn a_file_that_cannot_be_opened_is_not_taken_for_lost_entries() {
    let mut cluster = Cluster::with(Setup::of(1));
    let last = pay(&mut cluster, 5)[4];
    let old = cluster.run_for(seconds(2)).destroy_all_disks();

    for opens in 0.. {
        let disk = cluster.restore_sources(&old).disks.remove(0);
        let sources = Sources {
            disks: vec![Arc::new(RunsOutOfDescriptors(disk, opens.into()))],
            ..Sources::default()
        };
        match Plan::new(&sources, &Settings::default(), &Sequential) {
            Ok(plan) => return assert_eq!(plan.kept.position, last.position),
            Err(RestoreError::Io(_) | RestoreError::Salvage(0, _)) => {}
            Err(error) => panic!("{error}"),
        }
    }
}

/// Recovers the stopped cluster, runs it until its origin is in the archive, and stops it.
fn recover_and_run(cluster: &mut Cluster, payments: u64) -> u64 {
    let incarnation = cluster.recover(ALL).founding.incarnation;
    pay(cluster.start(ALL), payments);
    cluster.assert_archived().stop(ALL);
    incarnation
}

#[test]
fn a_restore_soon_after_a_recovery_keeps_what_the_earlier_incarnation_archived() {
    let mut cluster = with_epochs(0);
    let last = pay(&mut cluster, 21)[20];
    cluster.assert_archived().stop(ALL);
    let recovered = recover_and_run(&mut cluster, 0);
    let not_yet_uploaded = cluster.bucket(0).remove(&format!("{recovered:016x}/log/"));
    assert!(!not_yet_uploaded.is_empty());
    cluster.destroy_all_disks();

    assert_eq!(told(&cluster, Target::End, &[]), Told::Nothing);
    let plan = cluster.restore(&Settings::default(), &[]);
    assert!(plan.kept.position >= last.position);
    let superseded = cluster
        .bucket(0)
        .keys(&format!("{recovered:016x}-superseded"));
    assert!(!superseded.is_empty(), "the recovered cluster may run on");
    cluster.start(ALL).open(&plan).assert_holds(last);
    assert_eq!(cluster.assert_archived().verify_archive(0), []);
}

#[test]
fn a_restore_does_not_take_an_abandoned_recovery_for_the_ledger() {
    for payments in [0, 1] {
        // The two clusters share a seed, so they are the same until one of them is recovered.
        let [mut real, mut hasty] = [(); 2].map(|()| with_bucket());
        for cluster in [&mut real, &mut hasty] {
            cluster.assert_archived();
        }
        recover_and_run(hasty.stop(ALL), payments);
        let last = pay(real.run_for(seconds(60)), 5)[4];
        real.assert_archived().destroy_all_disks();
        let abandoned = hasty.bucket(0).objects.with_objects(|it| it.clone());
        (real.bucket(0).objects).with_objects(|objects| objects.extend(abandoned));

        assert!(!is_intact(&real));
        assert_eq!(told(&real, Target::End, &[]), Told::TwoLogs);
        // The recovery opened its ledger, so the operator must say that it may be passed over.
        let settings = Settings {
            brings_back: true,
            ..Settings::default()
        };
        assert_real_log_is_offered(real.restore_sources([]), &settings, last);
    }
}

#[test]
fn a_restore_goes_back_to_the_archive_once_a_disk_has_filled_a_hole() {
    let mut cluster = with_bucket();
    let lost = pay_into_own_object(&mut cluster);
    cluster.run_for(seconds(2)).stop([F]);
    let last = pay(&mut cluster, 5)[4];
    let old = cluster.assert_archived().destroy_all_disks();
    lost.iter()
        .for_each(|key| _ = cluster.bucket(0).remove(key));

    let plan = cluster.restore(&Settings::default(), &old[5..]);
    assert_eq!(
        (plan.kept.position, plan.stranded_blocks),
        (last.position, 0)
    );
    cluster.start(ALL).open(&plan).assert_holds(last);
    assert_eq!(cluster.assert_archived().verify_archive(0), []);
}

/// Leaves an uncommitted payment on the stopped primary A, and has the others commit other
/// payments in its place. Returns those.
fn depose_primary(cluster: &mut Cluster) -> Vec<Paid> {
    cluster
        .assert_converges()
        .run_for(seconds(2))
        .partition([A]);
    let phantom = cluster.request(transfer(1, 2, 1_000_000));
    cluster.call(A, mendlog_replica::Call::Write(phantom));
    cluster.run_for(millis(20)).crash([A]).heal();
    let paid = pay(cluster, 4);
    cluster.run_for(seconds(2));
    paid
}

#[test]
fn a_salvage_does_not_put_a_deposed_primarys_entry_in_a_lost_ones_place() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    let paid = depose_primary(&mut cluster);
    cluster.stop([B, C, D, E, F]);
    cluster
        .damage([B], paid[0].position)
        .damage([B], paid[1].position);
    let old = cluster.destroy_all_disks();

    let (plan, _) = assess(&cluster, Target::End, &old[..2]);
    assert_eq!(plan.kept.position + 1, paid[0].position);
}

#[test]
fn a_deposed_primarys_entry_does_not_hide_the_archive_beyond_a_hole() {
    let mut cluster = with_bucket();
    let lost = pay_into_own_object(&mut cluster);
    let paid = depose_primary(&mut cluster);
    let old = cluster.destroy_all_disks();
    lost.iter()
        .for_each(|key| _ = cluster.bucket(0).remove(key));

    let (plan, _) = assess(&cluster, Target::End, &old[..1]);
    assert_eq!(plan.kept.position, paid[3].position);
}

#[test]
fn a_plan_fills_no_more_disks_once_its_cluster_has_started_even_if_no_log_is_archived() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    let before = cluster.bucket(0).keys("/log/");
    pay(cluster.start(ALL).open(&plan), 1);
    cluster.assert_archived().wipe([A]);
    for key in cluster.bucket(0).keys("/log/") {
        if !before.contains(&key) {
            cluster.bucket(0).remove(&key);
        }
    }

    let sources = cluster.restore_sources([]);
    let again = cluster.carry_out_restore(&plan, &sources, [A], History::Recent);
    assert!(matches!(again, Err(RestoreError::HasRun)));
}

#[test]
fn a_plan_fills_no_more_disks_after_its_cluster_ran_cut_off_from_the_archive() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    pay(cluster.start(ALL).lend_stores_to_the_start().open(&plan), 1);
    cluster.crash(ALL).wipe([A]).bucket(0).heal();

    let sources = cluster.restore_sources([]);
    let again = cluster.carry_out_restore(&plan, &sources, [A], History::Recent);
    assert!(matches!(again, Err(RestoreError::HasRun)));
    assert_eq!(cluster.files(A), []);
}

fn destination(cluster: &Cluster, replica: u8) -> Destination {
    Destination {
        disk: cluster.world.machines[usize::from(replica)].disk.clone(),
        replica: ReplicaId(replica),
        seed: replica.into(),
        machine: None,
    }
}

/// Restores one stopped replica's disk.
fn fill(cluster: &Cluster, plan: &Plan, replica: u8) -> Result<Installed, RestoreError> {
    let sources = cluster.restore_sources([]);
    let destinations = [destination(cluster, replica)];
    plan.fence(&sources, replica.into())?;
    plan.claim(&sources, &destinations)?;
    plan.publish(&sources, &Sequential)?;
    plan.install(&sources, &destinations, History::Recent, &Sequential)
}

#[test]
fn a_disk_that_is_filled_after_a_majority_cannot_make_a_cut_off_cluster_lose_a_payment() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let (plan, _) = assess(&cluster, Target::End, &[]);
    for replica in [A, B, C, D] {
        assert_eq!(fill(&cluster, &plan, replica).unwrap().late, []);
    }
    // Two more directories are being filled while their replicas run on others.
    let sources = cluster.restore_sources([]);
    (plan.claim(&sources, &[E, F].map(|it| destination(&cluster, it)))).unwrap();
    let begun = [E, F].map(|it| (it, cluster.disk_image(it)));
    cluster.wipe([E, F]);
    cluster.accept_restore(&plan, replicas([A, B, C, D]), &[]);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster.start(ALL).lend_stores_to_the_start();
    cluster.open(&plan).assert_converges();
    let paid = pay(cluster.crash([C, D]), 1)[0];
    cluster.crash(ALL).wipe([E, F]).bucket(0).heal();

    for (replica, image) in &begun {
        assert!(matches!(
            fill(&cluster, &plan, *replica),
            Err(RestoreError::HasRun)
        ));
        let disk = [destination(cluster.roll_back(*replica, image), *replica)];
        (plan.install(&sources, &disk, History::Recent, &Sequential)).unwrap();
    }
    cluster.may_be_empty([E, F]);
    cluster.start([C, D, E, F]).assert_refuses_writes();
    cluster.start([A, B]).assert_serves().assert_holds(paid);
}

#[test]
fn a_cluster_of_any_size_starts_on_disks_filled_one_by_one_with_a_crash_at_each_step() {
    for size in 1..=6 {
        let setup = Setup {
            buckets: 1,
            ..Setup::of(size)
        };
        let mut cluster = Cluster::with(setup);
        let paid = pay(&mut cluster, 1)[0];
        cluster.assert_archived().destroy_all_disks();
        let (plan, _) = assess(&cluster, Target::End, &[]);
        for replica in 0..size {
            let id = ReplicaId(replica);
            for operations in 0.. {
                cluster.wipe([replica]);
                cluster.world.drive(id).crash_after_ops = Some(operations);
                let is_finished = fill(&cluster, &plan, replica).is_ok();
                cluster.world.end(id, CrashKind::PowerCut);
                let again = fill(&cluster, &plan, replica).unwrap();
                assert_eq!(again.late, []);
                if is_finished {
                    break;
                }
            }
        }
        cluster.accept_restore(&plan, replicas(0..size), &[]);
        cluster.start(0..size);
        cluster.open(&plan).assert_holds(paid);
        cluster.assert_converges();
    }
}

#[test]
fn a_restored_cluster_starts_although_its_first_directory_is_lost() {
    let mut cluster = with_bucket();
    let paid = pay(&mut cluster, 1)[0];
    cluster.assert_archived().destroy_all_disks();
    let (plan, _) = assess(&cluster, Target::End, &[]);
    for replica in ALL {
        fill(&cluster, &plan, replica).unwrap();
    }
    cluster.accept_restore(&plan, replicas(ALL), &[]);

    cluster.wipe([A]).start([B, C, D, E, F]);

    cluster.open(&plan).assert_holds(paid);
}

#[test]
fn a_cursor_of_a_recovered_cluster_is_refused_among_entries_that_its_recovery_gave_up() {
    // The checkers follow one log, so the recovery is made on a twin with the same seed.
    let [mut cluster, mut twin] = [(); 2].map(|()| with_bucket());
    for each in [&mut cluster, &mut twin] {
        each.assert_archived();
    }
    let given_up = pay(&mut cluster, 8)[7];
    cluster.assert_archived().destroy_all_disks();
    let recovered = recover_and_run(twin.crash(ALL).wipe([A, B, C, D]), 0);
    let read = pay(twin.start(ALL), 1)[0];
    assert!(read.position < given_up.position);
    twin.bucket(0).remove(&format!("{recovered:016x}/log/"));
    let objects = twin.bucket(0).objects.with_objects(|it| it.clone());
    (cluster.bucket(0).objects).with_objects(|it| it.extend(objects));

    let plan = cluster.restore(&Settings::default(), &[]);
    assert_eq!(plan.kept.position, given_up.position);
    let restores = restores(cluster.start(ALL));
    assert!(restores.check_cursor(recovered, read.position).is_err());
    assert!(restores.check_cursor(0, given_up.position).is_ok());
}

#[test]
fn a_restore_to_a_time_warns_of_earlier_entries_that_an_abandoned_recovery_lacks() {
    let [mut real, mut hasty] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut hasty] {
        cluster.assert_archived();
    }
    let shared = real.world.truth.commit_position();
    recover_and_run(hasty.run_for(seconds(60)).stop(ALL), 1);
    pay(&mut real, 5);
    real.assert_archived().destroy_all_disks();
    let abandoned = hasty.bucket(0).objects.with_objects(|it| it.clone());
    (real.bucket(0).objects).with_objects(|objects| objects.extend(abandoned));

    let time = real.world.truth.committed().last().unwrap().stamp().time;
    let assessment = told(&real, Target::Time(time), &[]);
    assert_eq!(assessment, Told::TwoLogs);
    assert_eq!(told(&real, Target::Position(shared), &[]), Told::TwoLogs);
    assert_either_log_reaches(&real, shared, &[]);
}

#[test]
fn a_restore_to_a_point_warns_if_the_salvaged_disks_have_another_log_than_the_store() {
    let [mut real, mut copy] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut copy] {
        cluster.assert_archived();
    }
    let shared = real.world.truth.commit_position();
    pay(copy.run_for(seconds(60)), 9);
    real.bucket(0).service().outage = Some(OutageCause::Unreachable);
    let last = pay(&mut real, 5)[4].position;
    let time = real.world.truth.committed().last().unwrap().stamp().time;
    let old = real.run_for(seconds(1)).destroy_all_disks();
    let uploads = copy
        .assert_archived()
        .bucket(0)
        .objects
        .with_objects(|it| it.clone());
    real.bucket(0).heal();
    (real.bucket(0).objects).with_objects(|objects| objects.extend(uploads));

    for target in [Target::Position(last), Target::Time(time)] {
        assert_eq!(told(&real, target, &old), Told::TwoLogs);
    }
    assert_eq!(told(&real, Target::Position(shared), &old), Told::TwoLogs);
    assert_either_log_reaches(&real, shared, &old);
}

#[test]
fn a_restore_to_a_point_warns_of_another_payment_that_no_salvaged_disk_knows_to_be_committed() {
    restore_beside_another_tail(Cluster::commit_and_crash, &[1..2, 1..6]);
    restore_beside_another_tail(Cluster::ack_and_crash, &[1..2, 1..6]);
    // This release has answered the client, and the salvaged disks are those that did not hear of it.
    let pay: PayAndCrash = |real, _, transfer| real.hide_commits_from([B, C]).commit(transfer);
    restore_beside_another_tail(pay, &[1..2, 1..3]);
}

fn restore_beside_another_tail(pay_and_crash: PayAndCrash, salvages: &[std::ops::Range<usize>]) {
    let [mut real, mut copy] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut copy] {
        cluster.assert_archived();
    }
    let shared = real.world.truth.commit_position();
    pay(copy.run_for(seconds(60)), 9);
    real.bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = pay_and_crash(&mut real, A, transfer(1, 2, 100));
    let time = real.world.truth.time_of(paid.position);
    let old = real.destroy_all_disks();
    let uploads = copy.assert_archived().bucket(0).objects.clone();
    let uploads = uploads.with_objects(|it| it.clone());
    real.bucket(0).heal();
    (real.bucket(0).objects).with_objects(|objects| objects.extend(uploads));

    for disks in salvages.iter().map(|it| &old[it.clone()]) {
        for target in [Target::Position(paid.position), Target::Time(time)] {
            let told = told(&real, target, disks);
            assert!(matches!(told, Told::TwoLogs | Told::GivesUp), "{told:?}");
        }
        assert_either_log_reaches(&real, shared, disks);
    }
}

#[test]
fn a_restore_that_was_cut_short_as_it_published_hides_no_other_log_from_the_next() {
    let [mut real, mut hasty] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut hasty] {
        cluster.assert_archived();
    }
    recover_and_run(hasty.stop(ALL), 1);
    pay(real.run_for(seconds(60)), 5);
    real.assert_archived().destroy_all_disks();
    let abandoned = hasty.bucket(0).objects.with_objects(|it| it.clone());
    (real.bucket(0).objects).with_objects(|objects| objects.extend(abandoned));
    let sources = real.restore_sources([]);
    let settings = Settings {
        from: Some(0),
        brings_back: true,
        ..Settings::default()
    };
    let first = Plan::new(&sources, &settings, &Sequential).unwrap();
    first.publish(&sources, &Sequential).unwrap();
    let Founding {
        ledger,
        incarnation,
    } = first.founding;
    let origins = [
        format!("incarnations/{ledger}-{incarnation:016x}"),
        format!("{ledger}-{incarnation:016x}/origin"),
    ];
    (real.bucket(0).objects).with_objects(|it| it.retain(|key, _| !origins.contains(key)));

    let (plan, _) = assess(&real, Target::End, &[]);
    assert!(plan.kept == first.head() && plan.report().given_up().eq(first.report().given_up()));
    assert!(plan.report().given_up().next().is_some());
}

#[test]
fn a_salvage_without_the_archive_that_was_abandoned_does_not_hide_the_real_log() {
    let [mut real, mut hasty] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut hasty] {
        cluster.assert_archived();
    }
    let old = hasty.destroy_all_disks();
    let mut sources = hasty.restore_sources(&old);
    sources.buckets.clear();
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    (hasty.carry_out_restore(&plan, &sources, ALL, History::All)).unwrap();
    hasty.accept_restore(&plan, replicas(ALL), &old);
    hasty.start(ALL).open(&plan).assert_archived();
    pay(real.run_for(seconds(60)), 5);
    real.assert_archived().destroy_all_disks();
    let abandoned = hasty.bucket(0).objects.with_objects(|it| it.clone());
    (real.bucket(0).objects).with_objects(|objects| objects.extend(abandoned));

    assert!(!is_intact(&real));
    let assessment = told(&real, Target::End, &[]);
    assert_eq!(assessment, Told::TwoLogs);
}

#[test]
fn a_salvage_alone_warns_of_old_history_that_no_disk_has() {
    let mut cluster = Cluster::led_by(A, Setup::of(6).tiny());
    pay(&mut cluster, 60);
    cluster.run_for(seconds(3)).stop(ALL);
    let mut old = cluster.destroy_all_disks();
    assert_loses_nothing(&cluster, &old);
    for image in &mut old {
        image.medium.lose_file(FileName::LogFile(1));
    }

    let assessment = told(&cluster, Target::End, &old);

    assert!(matches!(assessment, Told::Caution(Caution::LostHistory(_))));
}

#[test]
fn a_plan_warns_of_pruned_history_that_the_archive_has_lost() {
    let mut cluster = with_epochs(0);
    prune(&mut cluster, ALL, Position(64));
    let old = cluster.assert_archived().destroy_all_disks();
    assert!(!cluster.bucket(0).remove("/log/0000000000/000/").is_empty());

    assert!(matches!(
        told(&cluster, Target::End, &old),
        Told::Caution(Caution::LostHistory(_))
    ));
}

#[test]
fn a_plan_reads_archived_history_by_hash_and_takes_no_lost_index_for_lost_entries() {
    for index in ["/segment-00000000-", "/epoch-00000000-"] {
        let mut cluster = with_epochs(0);
        prune(&mut cluster, ALL, Position(64));
        let old = cluster.assert_archived().destroy_all_disks();

        assert!(!cluster.bucket(0).remove(index).is_empty());
        assert_loses_nothing(&cluster, &old);

        assert!(cluster.bucket(0).corrupt("/log/0000000000/000/") > 0);
        let assessment = told(&cluster, Target::End, &old);

        assert!(matches!(assessment, Told::Caution(Caution::LostHistory(_))));
    }
}

#[test]
fn a_restore_to_an_early_position_needs_none_of_the_older_checkpoints_own_tables() {
    let mut cluster = with_epochs(0);
    let paid = pay(&mut cluster, 60);
    cluster.assert_archived().destroy_all_disks();
    let target = Target::Position(paid[30].position);
    let (whole, _) = assess(&cluster, target, &[]);
    let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
    let older = &check.epochs()[..check.epochs().len() - 1];
    for epoch in older {
        let name = FileName::Table(epoch.base.manifest.name);
        assert!(!cluster.bucket(0).remove(&format!("/{name}/")).is_empty());
    }

    assert_eq!(cluster.verify_archive(0), []);
    let (plan, assessment) = assess(&cluster, target, &[]);
    assert!(whole.base.is_some() && plan.base.is_none());
    assert_eq!((plan.kept, assessment), (whole.kept, Told::Nothing));
}

#[test]
fn a_stray_key_far_beyond_the_log_costs_a_restore_nothing() {
    let mut cluster = with_bucket();
    cluster.forbid_last_resorts();
    cluster.assert_archived().destroy_all_disks();
    let (whole, _) = assess(&cluster, Target::End, &[]);
    let key = cluster.bucket(0).keys("/log/").remove(0);
    let (directory, _) = key.rsplit_once('/').unwrap();
    let (log, _) = key.split_once("/log/").unwrap();
    let part_blocks = mendlog_archive::part_blocks(cluster.world.setup.geometry);
    let put = |cluster: &Cluster, directory: &str, first: u64| {
        let key = format!("{directory}/{first:013}-{:013}-{:032}", first + 1, 0);
        let objects = &cluster.bucket(0).objects;
        objects.put(&key, Bytes::new(), PutMode::Create).unwrap();
    };

    // No reader would look for this block in this directory.
    put(&cluster, directory, 1 << 62);
    let (plan, assessment) = assess(&cluster, Target::End, &[]);
    assert_eq!((plan.kept, assessment), (whole.kept, Told::Nothing));
    assert!(is_intact(&cluster));

    let put_in_place = |first: u64| {
        let part = first / part_blocks;
        let distant = format!("{log}/log/{:010}/{:03}", part / 1000, part % 1000);
        put(&cluster, &distant, first);
    };
    // This index has more digits than a key has room for, so no log can have written it.
    put_in_place(1 << 62);
    assert_eq!(assess(&cluster, Target::End, &[]).0.kept, whole.kept);

    // This key may be all that is left of a longer log.
    put_in_place(1 << 40);
    let (plan, assessment) = assess(&cluster, Target::End, &[]);
    assert_eq!((plan.kept, assessment), (whole.kept, Told::GivesUp));
    assert!(!is_intact(&cluster));
}

fn restores(cluster: &mut Cluster) -> Arc<mendlog_ledger::Restores> {
    match cluster.read(Query::Restores) {
        Found::Restores(restores) => restores,
        _ => panic!("it asked for restores"),
    }
}

/// Restores from a deposed primary's disk alone, and returns whether the restored ledger accepts a
/// cursor from the position where that disk has another entry than the one that was committed.
fn accepts_cursor_at_uncommitted_entry(mut cluster: Cluster) -> bool {
    let replaced = depose_primary(&mut cluster)[0].position;
    let old = cluster.destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &old[..1]);
    assert_eq!(plan.kept.position, replaced);
    let restores = restores(cluster.start(ALL));
    assert!(restores.check_cursor(0, Position(replaced.0 - 1)).is_ok());
    restores.check_cursor(0, replaced).is_ok()
}

#[test]
fn a_cursor_is_refused_among_restored_entries_that_may_never_have_been_committed() {
    assert!(!accepts_cursor_at_uncommitted_entry(six()));
}

#[test]
fn a_restore_to_an_entry_that_may_never_have_been_committed_still_refuses_cursors_there() {
    let setup = || Setup {
        buckets: 1,
        ..Setup::of(6)
    };
    for (is_migrated, is_salvaged) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = match is_migrated {
            true => before_the_raise(setup()),
            false => Cluster::led_by(A, setup()),
        };
        cluster.assert_archived().run_for(millis(200));
        cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
        let replaced = cluster.write_uncommitted(A, [], transfer(2, 1, 7)).position;
        cluster.crash([A]).heal().commit(transfer(1, 2, 100));
        cluster.crash(ALL).bucket(0).heal();
        if is_salvaged {
            let old = cluster.destroy_all_disks();
            let plan = cluster.restore(&Settings::default(), &old[..1]);
            cluster.start(ALL).open(&plan);
        } else {
            cluster.wipe([B, C, D, E, F]).recover(ALL);
            cluster.start(ALL);
        }
        cluster.commit_blocks(5).crash(ALL).recover(ALL);
        cluster.start(ALL).commit_blocks(5).assert_archived();

        cluster.destroy_all_disks();
        let settings = Settings {
            target: Target::Position(replaced),
            ..Settings::default()
        };
        cluster.restore(&settings, &[]);
        let restores = restores(cluster.start(ALL));
        assert!(restores.check_cursor(0, Position(replaced.0 - 1)).is_ok());
        assert!(restores.check_cursor(0, replaced).is_err());
    }
}

/// Destroys some of the committed log's blocks in the store.
pub fn destroy_archived(cluster: &mut Cluster, is_lost: impl Fn(&&LogBlock) -> bool) {
    let log = cluster.world.truth.committed();
    let lost: Vec<_> = log.iter().filter(is_lost).cloned().collect();
    cluster.bucket(0).service().is_harmed = true;
    cluster.bucket(0).objects.with_objects(|objects| {
        objects.retain(|key, bytes| {
            let is_block = |it: &LogBlock| {
                let header = &it.block().bytes()[..64];
                bytes.windows(64).position(|found| found == header)
            };
            let found: Vec<_> = lost.iter().filter_map(is_block).collect();
            let mut damaged = bytes.to_vec();
            for &start in found.iter().filter(|_| key.contains("/log/")) {
                let end = damaged.len().min(start + BLOCK_SIZE);
                damaged[start..end].fill(0xff);
            }
            *bytes = damaged.into();
            true
        });
    });
}

#[test]
fn a_restore_keeps_a_doubt_whose_entry_was_lost_with_thousands_before_it() {
    let mut cluster = with_bucket();
    let first = cluster.commit(transfer(1, 2, 1)).position;
    cluster.commit_all((0..5000).map(|_| Operation::Transfer(transfer(1, 2, 1))));
    cluster.lose_superblocks(ALL).recover(ALL);
    assert!(restores(cluster.start(ALL)).check_cursor(0, first).is_err());
    cluster.assert_archived().destroy_all_disks();

    destroy_archived(&mut cluster, |it| it.stamp().first > first);
    cluster.restore(&Settings::default(), &[]);
    let checked = restores(cluster.start(ALL)).check_cursor(0, first);
    assert!(
        checked.is_err(),
        "a cursor that the recovery refused is accepted"
    );
}

#[test]
fn a_restore_keeps_a_doubt_even_if_the_entry_that_recorded_it_is_lost() {
    for (is_salvaged, is_last) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = with_bucket();
        cluster.assert_archived().run_for(millis(200));
        cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
        let replaced = cluster.write_uncommitted(A, [], transfer(2, 1, 7)).position;
        cluster.crash([A]).heal().commit(transfer(1, 2, 100));
        cluster.crash(ALL).bucket(0).heal();
        if is_salvaged {
            let old = cluster.destroy_all_disks();
            let plan = cluster.restore(&Settings::default(), &old[..1]);
            cluster.start(ALL).open(&plan);
        } else {
            cluster.wipe([B, C, D, E, F]).recover(ALL);
            cluster.start(ALL);
        }
        cluster.commit_blocks(5).assert_archived();
        cluster.destroy_all_disks();

        destroy_archived(&mut cluster, |it| match is_last {
            true => it.stamp().first > replaced,
            false => it.stamp().first == replaced + 1,
        });
        let plan = cluster.restore(&Settings::default(), &[]);
        assert_eq!(plan.kept.position, replaced);
        let restores = restores(cluster.start(ALL));
        assert!(restores.check_cursor(0, Position(replaced.0 - 1)).is_ok());
        let checked = restores.check_cursor(0, replaced);
        assert!(checked.is_err(), "a cursor at a replaced entry is accepted");
    }
}

#[test]
fn a_disk_with_no_superblock_can_be_salvaged_after_a_recovery_was_abandoned_on_it() {
    let mut cluster = with_bucket();
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Full);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(ALL).bucket(0).heal();
    let abandoned = cluster.plan_recovery(ALL).unwrap();
    cluster.apply_recovery(&abandoned, A).unwrap();

    let old = cluster.lose_superblocks([A]).destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &old[..1]);
    assert_eq!(plan.kept.position, paid.position);
}

#[test]
fn a_disk_with_no_superblock_can_be_salvaged_after_a_recovery_that_never_reached_the_archive() {
    let mut cluster = with_bucket();
    cluster.assert_archived().crash(ALL).recover(ALL);
    cluster.bucket(0).service().outage = Some(OutageCause::Full);
    let paid = cluster
        .start(ALL)
        .lend_stores_to_the_start()
        .commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(ALL).bucket(0).heal();

    let old = cluster.lose_superblocks([A]).destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &old[..1]);
    cluster.start(ALL).open(&plan).assert_holds(paid);
}

#[test]
fn a_cursor_from_a_restore_that_was_redone_stands_as_far_as_the_logs_are_the_same() {
    for (first, second) in [(2, 5), (5, 2)] {
        let mut cluster = with_epochs(0);
        let paid = pay(&mut cluster, 8);
        cluster.assert_archived().destroy_all_disks();
        let to = |nth: usize| Settings {
            target: Target::Position(paid[nth].position),
            from: Some(0),
            ..Settings::default()
        };
        let sources = cluster.restore_sources([]);
        let abandoned = Plan::new(&sources, &to(first), &Sequential).unwrap();
        cluster
            .carry_out_restore(&abandoned, &sources, [], History::Recent)
            .unwrap();
        let plan = cluster.restore(&to(second), &[]);
        // Load the answer from a snapshot.
        pay(cluster.start(ALL).open(&plan), 12);
        let restores = restores(cluster.crash(ALL).start(ALL));

        let shared = paid[2].position;
        let check = |after| restores.check_cursor(abandoned.founding.incarnation, after);
        assert_eq!(check(shared), Ok(()));
        assert_eq!(check(shared + 1).unwrap_err().shared_through, Some(shared));
    }
}

#[test]
fn a_salvage_puts_back_the_history_that_only_the_old_disks_have() {
    let mut cluster = with_epochs(3600);
    let paid = pay(&mut cluster, 1);
    pass_epochs(&mut cluster, 4);
    let old = cluster.assert_archived().destroy_all_disks();
    assert!(!cluster.bucket(0).remove("/log/0000000000/000/").is_empty());

    let plan = cluster.restore(&Settings::default(), &old[..3]);
    assert!(!cluster.files(A).contains(&FileName::LogFile(0)));
    assert_eq!(cluster.verify_archive(0), []);
    cluster.start(ALL).open(&plan).assert_holds(paid[0]);
}

#[test]
fn history_is_found_under_an_ancestor_that_has_lost_its_origin() {
    let mut cluster = with_epochs(0);
    let paid = pay(&mut cluster, 1);
    prune(&mut cluster, ALL, paid[0].position)
        .assert_archived()
        .stop(ALL);
    recover_and_run(&mut cluster, 1);
    let origin = cluster.bucket(0).keys("incarnations/").remove(0);
    // The key is a prefix of the note that it is superseded, and of the six addresses.
    assert_eq!(cluster.bucket(0).remove(&origin).len(), 8);

    cluster.start(ALL).assert_holds(paid[0]);
}

#[test]
fn a_damaged_origin_hides_nothing_from_a_restore_and_is_mended_by_its_cluster() {
    let mut cluster = with_epochs(0);
    pass_epochs(&mut cluster, 2);
    cluster.assert_archived().destroy_all_disks();
    let first = cluster.restore(&Settings::default(), &[]);
    let last = pay(cluster.start(ALL).open(&first), 1)[0];
    cluster.assert_archived().stop(ALL);
    let Founding {
        ledger,
        incarnation,
    } = first.founding;
    let key = format!("incarnations/{ledger}-{incarnation:016x}");
    let objects = cluster.bucket(0).objects.clone();
    let intact = objects.get(&key, None).unwrap();
    objects
        .put(&key, intact.slice(1..), PutMode::Overwrite)
        .unwrap();

    let (plan, assessment) = assess(&cluster, Target::End, &[]);
    assert!(plan.kept.position >= last.position && assessment == Told::Nothing);
    cluster.start(ALL).run_for(seconds(4));
    assert_eq!(objects.get(&key, None).unwrap(), intact);
}

#[test]
fn a_salvage_replaces_archived_history_that_is_listed_but_damaged() {
    let mut cluster = with_epochs(3600);
    pass_epochs(&mut cluster, 4);
    let old = cluster.assert_archived().destroy_all_disks();
    assert!(cluster.bucket(0).corrupt("/log/0000000000/000/") > 0);

    let plan = cluster.restore(&Settings::default(), &old[..3]);
    assert_ne!(cluster.verify_archive(0), []);
    let sources = cluster.restore_sources(&old[..3]);
    plan.secure_history(&sources, &Sequential).unwrap();
    assert_eq!(cluster.verify_archive(0), []);
}

#[test]
fn a_pruned_disk_from_a_copy_of_the_cluster_gives_no_plan_without_a_warning() {
    let mut copy = with_epochs(0);
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(32)).crash(ALL);
    let mut cluster = with_epochs(0);
    cluster.commit(transfer(1, 2, 100));
    let mut old = cluster
        .assert_archived()
        .run_for(seconds(3))
        .destroy_all_disks();
    old[5] = copy.disk_image(F);

    for buckets in [1, 0] {
        let mut sources = cluster.restore_sources(&old);
        sources.buckets.truncate(buckets);
        assert_eq!(told_of(&sources, &Settings::default()), Told::TwoLogs);
    }
}

/// A cluster with two stores that has lost every disk, and its last payment. It could not reach the
/// store at index `nth`, to which a copy of the cluster has written `payments` of its own.
fn with_a_copys_log_in_one_store(nth: usize, payments: u64) -> (Cluster, Paid) {
    let [mut real, mut copy] = [(); 2].map(|()| Cluster::led_by(A, archived(6, seconds(0))));
    for cluster in [&mut real, &mut copy] {
        cluster.assert_archived();
    }
    pay(copy.run_for(seconds(60)), payments);
    real.bucket(nth).service().outage = Some(OutageCause::Unreachable);
    let last = pay(&mut real, 5)[4];
    real.run_for(seconds(5)).destroy_all_disks();
    let uploads = copy.assert_archived().bucket(nth).objects.clone();
    real.bucket(nth).heal();
    (real.bucket(nth).objects).with_objects(|it| it.extend(uploads.with_objects(|it| it.clone())));
    (real, last)
}

#[test]
fn a_restore_does_not_choose_between_two_stores_that_hold_different_logs() {
    for (nth, payments) in [(0, 9), (0, 40), (1, 40), (0, 2), (1, 2), (1, 9)] {
        let (mut cluster, last) = with_a_copys_log_in_one_store(nth, payments);
        let sources = cluster.restore_sources([]);
        let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
        assert!(!lacks_nothing(&check));
        let plan = assert_real_log_is_offered(sources.clone(), &Settings::default(), last);
        (cluster.carry_out_restore(&plan, &sources, ALL, History::Recent)).unwrap();
        cluster.accept_restore(&plan, replicas(ALL), &[]);
        cluster.start(ALL).open(&plan).assert_holds(last);
    }
}

#[test]
fn a_checkpoint_that_is_passed_over_shows_how_far_the_log_went() {
    let mut cluster = with_epochs(0);
    pay(&mut cluster, 30);
    cluster.assert_archived().destroy_all_disks();

    // All that is left of the newest epoch is its marker and its manifest.
    let (whole, _) = assess(&cluster, Target::End, &[]);
    for key in cluster.bucket(0).keys("/tables/") {
        if !key.contains("manifest") {
            cluster.bucket(0).remove(&key);
        }
    }
    let keys = cluster.bucket(0).keys("/log/");
    for key in keys.iter().filter(|key| !key.contains("/000/")) {
        cluster.bucket(0).remove(key);
    }

    let (plan, assessment) = assess(&cluster, Target::End, &[]);
    assert!(plan.kept.blocks < whole.base.unwrap().head.blocks);
    assert!(
        matches!(assessment, Told::Caution(Caution::Hole(_))),
        "{assessment:?}"
    );
}

#[test]
fn a_lost_origin_does_not_make_a_check_pass_on_the_replaced_incarnation() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&Settings::default(), &[]);
    let last = pay(cluster.start(ALL).open(&plan), 3)[2];
    cluster
        .assert_archived()
        .run_for(seconds(5))
        .destroy_all_disks();
    let Founding {
        ledger,
        incarnation,
    } = plan.founding;
    let objects = cluster.bucket(0).objects.clone();
    let buckets = cluster.restore_sources([]).buckets;
    let checked = || ArchiveCheck::open(&buckets, None).map(|it| it.founding().incarnation);

    let origin = format!("incarnations/{ledger}-{incarnation:016x}");
    objects.with_objects(|it| it.remove(&origin).unwrap());
    assert!(matches!(checked(), Err(RestoreError::MissingOrigin(it)) if it == incarnation));

    // The way out that the error gives.
    let copy = objects.get(&format!("{ledger}-{incarnation:016x}/origin"), None);
    (objects.put(&origin, copy.unwrap(), PutMode::Create)).unwrap();
    assert_eq!(checked().unwrap(), incarnation);
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.start(ALL).open(&plan).assert_holds(last);
    assert_eq!(cluster.assert_archived().verify_archive(0), []);
}

#[test]
fn a_salvage_splices_a_long_row_of_blocks_with_no_header() {
    for blocks in [30, 2_200] {
        let mut cluster = Cluster::with(Setup {
            buckets: 1,
            ..Setup::of(1)
        });
        let first = cluster.assert_archived().world.truth.commit_position().0 + 1;
        cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
        cluster.commit_blocks(blocks).run_for(seconds(1)).crash([A]);
        let last = cluster.world.truth.commit_position();
        for position in (first..=last.0).map(Position) {
            cluster
                .damage_with([A], position, Corruption::Zero)
                .put_back([A], position);
        }
        let old = cluster.destroy_all_disks();
        cluster.bucket(0).heal();

        let (plan, assessment) = assess(&cluster, Target::End, &old);
        assert_eq!((plan.kept.position, assessment), (last, Told::Nothing));
        let plan = cluster.restore(&Settings::default(), &old);
        cluster.start([A]).open(&plan).assert_serves();
    }
}

fn warnings(sources: &Sources) -> Told {
    told_of(sources, &Settings::default())
}

fn refusal(sources: &Sources) -> RestoreError {
    Plan::new(sources, &Settings::default(), &Sequential).unwrap_err()
}

#[track_caller]
fn assert_two_logs_are_seen(sources: &Sources) {
    assert_eq!(warnings(sources), Told::TwoLogs);
    let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
    assert!(!lacks_nothing(&check));
}

#[test]
fn damage_at_the_end_of_the_shorter_log_does_not_hide_that_two_stores_differ() {
    for nth in [0, 1] {
        let (cluster, _) = with_a_copys_log_in_one_store(nth, 40);
        let real = cluster.bucket(1 - nth);
        // Each round damages one more object, until none of the real payments is intact.
        for key in real.keys("/log/").into_iter().rev() {
            (real.objects).with_objects(|it| it.insert(key, Bytes::new()));

            assert_two_logs_are_seen(&cluster.restore_sources([]));
        }
    }
}

/// A bucket that does not find a log object the first time that it is asked for.
struct MissesOnce(Arc<dyn Bucket>, Mutex<BTreeSet<String>>);

impl Bucket for MissesOnce {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.0.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if key.contains("/log/") && self.1.lock().unwrap().insert(key.into()) {
            return Err(BucketError::NotFound);
        }
        self.0.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.0.list(prefix, after, limit)
    }
}

#[test]
fn one_wrong_read_does_not_hide_that_two_stores_differ() {
    for (nth, flaky) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (cluster, _) = with_a_copys_log_in_one_store(nth, 40);
        let mut sources = cluster.restore_sources([]);
        let bucket = sources.buckets[flaky].clone();
        sources.buckets[flaky] = Arc::new(MissesOnce(bucket, Mutex::default()));

        assert_two_logs_are_seen(&sources);
    }
}

/// Two clusters with the same beginning. The first has lost its disks. Its last `payments` are
/// only in the second store, since it could not reach the first. Nor can the other reach the second.
fn parted_between_two_stores(payments: u64) -> [Cluster; 2] {
    let [mut real, mut copy] = [(); 2].map(|()| Cluster::led_by(A, archived(6, seconds(0))));
    for (cluster, nth) in [(&mut real, 0), (&mut copy, 1)] {
        cluster.assert_archived().bucket(nth).service().outage = Some(OutageCause::Unreachable);
    }
    pay(real.run_for(seconds(200)), payments);
    real.run_for(seconds(5)).destroy_all_disks();
    real.bucket(0).heal();
    [real, copy]
}

fn first_store_of(first: &Cluster, second: &Cluster) -> Sources {
    let mut sources = second.restore_sources([]);
    sources.buckets[0] = first.restore_sources([]).buckets.remove(0);
    sources
}

#[test]
fn an_epoch_marker_shows_that_two_stores_differ_if_the_shorter_log_is_lost() {
    let [real, mut copy] = parted_between_two_stores(20);
    pay(&mut copy, 60);
    copy.run_for(seconds(10));
    real.bucket(1).remove("/log/");

    assert_two_logs_are_seen(&first_store_of(&copy, &real));
}

#[test]
fn a_recovered_copy_in_one_store_does_not_hide_the_real_payments_in_the_other() {
    for payments in [2, 40] {
        let [real, mut copy] = parted_between_two_stores(5);
        pay(&mut copy, payments);
        let plan = copy.run_for(seconds(5)).crash(ALL).recover(ALL);
        copy.start(ALL).open(&plan);
        copy.assert_serves().run_for(seconds(10));

        let sources = first_store_of(&copy, &real);

        assert_eq!(warnings(&sources), Told::TwoLogs);
        let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
        assert!(!lacks_nothing(&check));
    }
}

#[test]
fn a_restore_that_never_saw_a_store_has_not_given_up_the_payments_in_it() {
    let [real, mut other] = parted_between_two_stores(5);
    other.destroy_all_disks();
    let mut first = other.restore_sources([]);
    first.buckets.truncate(1);
    let plan = Plan::new(&first, &Settings::default(), &Sequential).unwrap();
    (other.carry_out_restore(&plan, &first, ALL, History::Recent)).unwrap();
    other.accept_restore(&plan, replicas(ALL), &[]);
    pay(other.start(ALL).open(&plan), 1);
    other.run_for(seconds(10)).destroy_all_disks();

    let sources = first_store_of(&other, &real);
    assert_eq!(warnings(&sources), Told::TwoLogs);
    let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
    assert!(!lacks_nothing(&check));

    // A store that is merely behind has nothing to warn of.
    other.bucket(1).heal();
    let sources = other.restore_sources([]);
    assert_eq!(warnings(&sources), Told::Nothing);
    let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
    assert_eq!(check.review(&Sequential).unwrap().unrecorded, []);
}

#[test]
fn two_stores_of_one_log_give_no_warning_if_one_lags_is_damaged_or_has_lost_its_history() {
    for (nth, lag) in [(0, 0), (0, 3), (0, 40), (1, 0), (1, 3), (1, 40)] {
        let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
        pass_epochs(&mut cluster, 2).assert_archived();
        cluster.bucket(nth).service().outage = Some(OutageCause::Unreachable);
        pay(&mut cluster, lag);
        let last = cluster.world.truth.commit_position();
        cluster.run_for(seconds(10)).destroy_all_disks();
        let store = cluster.bucket(nth);
        store.heal();
        let keys = store.keys("/log/");
        let harms: [&dyn Fn(); 6] = [
            &|| {},
            &|| _ = store.corrupt(keys.last().unwrap()),
            &|| _ = store.remove("/log/000/"),
            &|| _ = store.corrupt("/log/"),
            &|| _ = store.remove("/log/"),
            &|| _ = store.remove("/tables/"),
        ];
        for harm in harms {
            harm();

            let (plan, assessment) = assess(&cluster, Target::End, &[]);
            assert_eq!(assessment, Told::Nothing, "{nth} {lag}");
            assert!(plan.kept.position >= last);
            let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
            assert_eq!(check.review(&Sequential).unwrap().unrecorded, []);
        }
    }
}

#[test]
fn a_damaged_header_in_the_longer_log_does_not_hide_that_two_stores_differ() {
    let [real, mut copy] = parted_between_two_stores(1);
    pay(&mut copy, 40);
    copy.run_for(seconds(10));
    let store = copy.bucket(0);
    // The real payment is in block 1. The copy's can still be read there, by its hash.
    for key in store.keys("/log/") {
        let mut bytes = store.objects.get(&key, None).unwrap().to_vec();
        for block in bytes.chunks_mut(BLOCK_SIZE) {
            let intact = Block::verify(Bytes::copy_from_slice(block)).unwrap();
            block[0] ^= u8::from(intact.address().index() == 1);
        }
        (store.objects).with_objects(|it| it.insert(key, bytes.into()));
    }

    assert_two_logs_are_seen(&first_store_of(&copy, &real));
}

/// A cluster that was restored from the first store alone and has taken a payment, and the cluster
/// that it replaced, whose last payments are only in the second.
fn restored_without_the_second_store() -> [Cluster; 2] {
    let [real, mut other] = parted_between_two_stores(5);
    other.destroy_all_disks();
    let mut first = other.restore_sources([]);
    first.buckets.truncate(1);
    let plan = Plan::new(&first, &Settings::default(), &Sequential).unwrap();
    (other.carry_out_restore(&plan, &first, ALL, History::Recent)).unwrap();
    other.accept_restore(&plan, replicas(ALL), &[]);
    pay(other.start(ALL).open(&plan), 1);
    other.run_for(seconds(10));
    [real, other]
}

#[test]
fn a_store_that_has_lost_its_small_objects_still_shows_the_payments_that_a_restore_never_saw() {
    let [real, other] = restored_without_the_second_store();
    for pattern in ["incarnations/", "mendlog-identity"] {
        real.bucket(1).remove(pattern);

        let warned = warnings(&first_store_of(&other, &real));

        assert_eq!(warned, Told::TwoLogs, "{pattern}");
    }
}

#[test]
fn a_lost_origin_does_not_hide_the_real_payments_behind_a_recovered_copy() {
    for is_real_recovered in [false, true] {
        let [mut real, mut copy] = [(); 2].map(|()| with_bucket());
        for cluster in [&mut real, &mut copy] {
            cluster.assert_archived().crash(ALL);
        }
        if is_real_recovered {
            real.recover(ALL);
            copy.recover(ALL);
            copy.start(ALL).assert_serves().crash(ALL);
        }
        copy.recover(ALL);
        copy.start(ALL).assert_serves().assert_archived();
        let last = pay(real.start(ALL).run_for(seconds(200)), 5)[4];
        real.assert_archived().destroy_all_disks();
        let store = real.bucket(0);
        let origin = store.keys("incarnations/").into_iter();
        let origin = origin.filter(|it| it.matches('-').count() == 1).max();
        let origin = origin.unwrap();
        let incarnation = u64::from_str_radix(origin.rsplit('-').next().unwrap(), 16).unwrap();
        let uploads = copy.bucket(0).objects.with_objects(|it| it.clone());
        store.objects.with_objects(|it| it.extend(uploads));
        store.remove(&origin);

        let sources = real.restore_sources([]);
        let warned = warnings(&sources);
        assert_eq!(warned, Told::TwoLogs);

        // The way out that the warning gives.
        let settings = Settings {
            from: Some(incarnation),
            brings_back: true,
            ..Settings::default()
        };
        let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
        assert!(plan.kept.position >= last.position);
    }
}

#[test]
fn a_store_that_has_lost_its_small_objects_is_not_taken_for_an_empty_one() {
    for (nth, lagging) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
        cluster.assert_archived().bucket(lagging).service().outage = Some(OutageCause::Unreachable);
        let last = pay(&mut cluster, 20)[19];
        cluster.run_for(seconds(10)).destroy_all_disks();
        cluster.bucket(lagging).heal();
        cluster.bucket(nth).remove("incarnations/");
        cluster.bucket(nth).remove("mendlog-identity");

        assert_eq!(warnings(&cluster.restore_sources([])), Told::Nothing);
        let plan = cluster.restore(&Settings::default(), &[]);
        cluster.start(ALL).open(&plan).assert_holds(last);
    }
}

#[test]
fn payments_can_be_restored_from_stores_that_have_lost_every_copy_of_their_identity() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
        let last = pay(&mut cluster, 40)[39];
        cluster.assert_archived().destroy_all_disks();
        let sources = cluster.restore_sources([]);
        let identity = Identity::read(&*sources.buckets[0]).unwrap();
        for store in [0, 1].map(|nth| cluster.bucket(nth)) {
            for pattern in ["mendlog-identity", "incarnations/"] {
                store.corrupt(pattern);
                if is_removed {
                    store.remove(pattern);
                }
            }
        }
        let error = refusal(&sources);
        assert_eq!(
            error.to_string().split(',').next(),
            Some("the archive holds a ledger")
        );

        // What `mendlog archive identify` does.
        let ledger = Identity::ledger_of_objects(&*sources.buckets[0]).unwrap();
        assert_eq!(ledger, Some(identity.ledger));
        identity.claim(&*sources.buckets[0]).unwrap();

        assert_eq!(warnings(&sources), Told::Nothing);
        let plan = cluster.restore(&Settings::default(), &[]);
        cluster.start(ALL).open(&plan).assert_holds(last);
    }
}

#[test]
fn an_empty_object_stands_in_for_a_lost_origin_that_has_no_copy() {
    let mut cluster = with_bucket();
    cluster.assert_archived().crash(ALL).recover(ALL);
    let last = pay(cluster.start(ALL).assert_serves(), 3)[2];
    cluster.assert_archived().destroy_all_disks();
    let store = cluster.bucket(0);
    let origins = store.keys("incarnations/").into_iter();
    let origin = origins.filter(|it| it.matches('-').count() == 1).max();
    let origin = origin.unwrap();
    store.remove(&origin);
    let sources = cluster.restore_sources([]);
    assert_eq!(warnings(&sources), Told::Nothing);

    (store.objects).with_objects(|it| it.insert(origin, Bytes::new()));

    assert_eq!(warnings(&sources), Told::Nothing);
    let plan = cluster.restore(&Settings::default(), &[]);
    cluster.start(ALL).open(&plan).assert_holds(last);
}

#[test]
fn a_cluster_uploads_nothing_under_an_identity_with_another_geometry() {
    let mut cluster = with_bucket();
    let store = cluster.assert_archived().restore_sources([]).buckets[0].clone();
    let mut identity = Identity::read(&*store).unwrap();
    identity.geometry.log_file_blocks = 7;
    cluster.crash(ALL).bucket(0).remove("mendlog-identity");
    identity.claim(&*store).unwrap();
    let before = cluster.bucket(0).keys("/log/");
    assert!(!before.is_empty());

    pay(cluster.start(ALL).assert_serves(), 3);

    assert_eq!(cluster.run_for(seconds(10)).bucket(0).keys("/log/"), before);
    cluster.bucket(0).remove("mendlog-identity");
    cluster.run_for(seconds(60)).assert_archived();
}

/// Adds the objects of `from`'s first store to `to`'s.
fn add_uploads(to: &Cluster, from: &Cluster) {
    let uploads = from.bucket(0).objects.with_objects(|it| it.clone());
    (to.bucket(0).objects).with_objects(|it| it.extend(uploads));
}

/// Whether `mendlog archive verify` would pass the first store.
fn passes_a_check(cluster: &Cluster) -> bool {
    let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets[..1], None).unwrap();
    let epochs = check.epochs().iter();
    let epochs = epochs.map(|it| check.check_epoch(it, &Sequential));
    let newest = check.check_newest(&Sequential).map(|it| it.0);
    (epochs.chain([newest])).all(|it| it.is_ok_and(|it| it.is_intact())) && lacks_nothing(&check)
}

/// A cluster that has lost its disks, a copy that has written a longer log to its store, and the
/// real cluster's last payment.
fn with_two_logs_in_one_store() -> (Cluster, Cluster, Paid) {
    let [mut real, mut copy] = [(); 2].map(|()| with_epochs(0));
    for cluster in [&mut real, &mut copy] {
        cluster.assert_archived();
    }
    pay(copy.run_for(seconds(60)), 50);
    let last = pay(&mut real, 5)[4];
    add_uploads(real.assert_archived(), copy.assert_archived());
    real.run_for(seconds(70)).destroy_all_disks();
    assert_eq!(real.bucket(0).keys("-forked").len(), 1);
    (real, copy, last)
}

/// Asserts that a restore asks which log to keep, and returns the plan for the one with `last`.
#[track_caller]
fn assert_real_log_is_offered(sources: Sources, settings: &Settings, last: Paid) -> Plan {
    let branches = match Plan::new(&sources, settings, &Sequential) {
        Err(RestoreError::TwoLogs(branches)) => branches,
        other => panic!("a log was chosen: {other:?}"),
    };
    let real = branches
        .iter()
        .filter(|it| it.position >= last.position)
        .min_by_key(|it| it.time);
    let settings = Settings {
        branch: Some(real.unwrap().hash),
        ..settings.clone()
    };
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    assert_eq!(plan.kept.position, last.position);
    assert!(plan.report().given_up().next().is_some());
    plan.expect_current(&sources).unwrap();
    plan
}

#[test]
fn two_logs_in_one_store_are_found_without_a_record_of_the_fork() {
    let (real, _, last) = with_two_logs_in_one_store();
    for fault in ["damaged", "lost"] {
        match fault {
            "damaged" => _ = real.bucket(0).corrupt("-forked"),
            _ => _ = real.bucket(0).remove("-forked"),
        }

        assert_real_log_is_offered(real.restore_sources([]), &Settings::default(), last);
        assert!(!passes_a_check(&real), "{fault}");
    }
}

#[test]
fn a_cluster_that_was_restored_to_an_earlier_time_can_be_recovered_with_its_archive() {
    for payments in [0, 40] {
        let mut cluster = with_epochs(1);
        let target = pay(&mut cluster, 40)[4].position;
        cluster.assert_archived().destroy_all_disks();
        let settings = Settings {
            target: Target::Position(target),
            ..Settings::default()
        };
        let plan = cluster.restore(&settings, &[]);
        pay(cluster.start(ALL).open(&plan), payments);
        cluster.assert_archived().stop(ALL);
        for _ in 0..2 {
            assert_eq!(
                cluster.plan_recovery(ALL).unwrap().kept.position,
                cluster.world.truth.commit_position()
            );
            recover_and_run(&mut cluster, payments);
        }
    }
}

#[test]
fn a_cluster_that_was_restored_from_one_of_two_logs_can_be_recovered_with_that_store() {
    let (mut real, _, last) = with_two_logs_in_one_store();
    let sources = real.restore_sources([]);
    let plan = assert_real_log_is_offered(sources.clone(), &Settings::default(), last);
    (real.carry_out_restore(&plan, &sources, ALL, History::Recent)).unwrap();
    real.accept_restore(&plan, real.world.setup.everyone(), &[]);
    for payments in [0, 1, 60] {
        pay(real.start(ALL).open(&plan), payments);
        real.run_for(seconds(5)).stop(ALL);
        assert_eq!(
            real.plan_recovery(ALL).unwrap().kept.position,
            real.world.truth.commit_position()
        );
    }
}

#[test]
fn a_copy_that_was_recovered_after_it_wrote_to_the_store_does_not_hide_the_real_log() {
    for (length, has_fork_record) in [(40, true), (80, false)] {
        let (real, mut copy, last) = with_two_logs_in_one_store();
        recover_and_run(copy.stop(ALL), length);
        add_uploads(&real, &copy);
        if !has_fork_record {
            real.bucket(0).remove("-forked");
        }

        let sources = real.restore_sources([]);
        assert_eq!(warnings(&sources), Told::TwoLogs);
        assert!(!passes_a_check(&real));

        // The way out that the warning gives.
        let settings = Settings {
            from: Some(0),
            brings_back: true,
            ..Settings::default()
        };
        assert_real_log_is_offered(sources, &settings, last);
    }
}

#[test]
fn a_disk_that_is_damaged_just_at_the_target_still_shows_that_the_store_has_another_log() {
    for nth in [0, 2] {
        let [mut real, mut copy] = [(); 2].map(|()| with_bucket());
        for cluster in [&mut real, &mut copy] {
            cluster.assert_archived();
        }
        pay(copy.run_for(seconds(60)), 9);
        let own = real.bucket(0).objects.with_objects(|it| it.clone());
        let target = pay(&mut real, 5)[nth].position;
        real.assert_archived().run_for(seconds(1)).crash(ALL);
        let old = (real.damage_with([B], target, Corruption::Zero)).destroy_all_disks();
        let warned = |real: &Cluster| told(real, Target::Position(target), &old[1..2]);
        assert_eq!(warned(&real), Told::Nothing);

        real.bucket(0).objects.with_objects(|it| *it = own);
        add_uploads(&real, copy.assert_archived());

        assert_eq!(warned(&real), Told::TwoLogs);
    }
}

/// A cluster that has lost its disks, and the keys of its last four payments. Its store also has
/// one payment of an abandoned recovery, which was made `delay` seconds after the two parted.
fn with_an_abandoned_recovery(delay: u64) -> (Cluster, Vec<String>) {
    let [mut real, mut hasty] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut hasty] {
        cluster.assert_archived();
    }
    recover_and_run(hasty.run_for(seconds(delay)).stop(ALL), 1);
    real.run_for(seconds(30));
    let keys = (0..4).flat_map(|_| pay_into_own_object(&mut real));
    let keys = keys.collect();
    real.destroy_all_disks();
    add_uploads(&real, &hasty);
    (real, keys)
}

#[test]
fn damage_just_at_the_target_does_not_hide_another_incarnations_earlier_entries() {
    let (real, keys) = with_an_abandoned_recovery(120);
    let time = real.world.truth.committed().last().unwrap().stamp().time;

    real.bucket(0).remove(&keys[0]);

    let assessment = told(&real, Target::Time(time), &[]);
    assert_eq!(assessment, Told::TwoLogs);
}

#[test]
fn damage_at_the_end_of_another_incarnations_log_does_not_make_a_check_pass() {
    let (real, mut keys) = with_an_abandoned_recovery(0);
    assert!(!passes_a_check(&real));

    let last = keys.pop().unwrap();
    (real.bucket(0).objects).with_objects(|it| it.insert(last, Bytes::new()));

    assert!(!passes_a_check(&real));
}

#[test]
fn a_restore_from_a_named_incarnation_warns_of_a_later_one_that_has_lost_its_origin() {
    let mut cluster = with_bucket();
    cluster.assert_archived().destroy_all_disks();
    let restored = cluster.restore(&Settings::default(), &[]);
    pay(cluster.start(ALL).open(&restored), 3);
    cluster.assert_archived().destroy_all_disks();
    let Founding {
        ledger,
        incarnation,
    } = restored.founding;
    let origin = format!("incarnations/{ledger}-{incarnation:016x}");
    (cluster.bucket(0).objects).with_objects(|it| it.remove(&origin).unwrap());

    let settings = Settings {
        from: Some(0),
        ..Settings::default()
    };
    let sources = cluster.restore_sources([]);
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();

    assert!(
        plan.report()
            .given_up()
            .any(|it| it.incarnation == Some(incarnation))
    );
}

#[test]
fn a_restore_does_not_choose_between_two_stores_geometries() {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
    pay(&mut cluster, 9);
    cluster.assert_archived().destroy_all_disks();
    let sources = cluster.restore_sources([]);
    let mut identity = Identity::read(&*sources.buckets[0]).unwrap();
    identity.geometry.log_file_blocks *= 4;
    cluster.bucket(0).remove("mendlog-identity");
    identity.claim(&*sources.buckets[0]).unwrap();

    let refused = refusal(&sources);
    assert!(refused.to_string().contains("different geometries"));

    // The way out that the error gives.
    cluster.bucket(0).remove("mendlog-identity");
    assert_eq!(warnings(&sources), Told::Nothing);
}

#[test]
fn a_salvage_puts_back_history_that_has_lost_its_index_too() {
    for index in ["/segment-00000002-", "/epoch-00000000-"] {
        let mut cluster = with_epochs(1_000_000);
        pass_epochs(&mut cluster, 4).assert_archived().crash(ALL);
        // The runbook lets an operator copy only the superblock, the manifests and the log.
        for file in cluster.files(A) {
            if matches!(file, FileName::Table(it) if it.kind != TableKind::Manifest) {
                cluster.tamper([A], |drive| drive.medium.lose_file(file));
            }
        }
        let old = cluster.destroy_all_disks();
        for pattern in [index, "/log/0000000000/001/"] {
            assert!(!cluster.bucket(0).remove(pattern).is_empty());
        }
        let lost = |cluster: &Cluster, salvaged| {
            matches!(
                told(cluster, Target::End, salvaged),
                Told::TwoLogs | Told::Caution(Caution::LostHistory(_))
            )
        };
        assert!(lost(&cluster, &[]));
        assert!(!lost(&cluster, &old[..1]));

        let (plan, _) = assess(&cluster, Target::End, &old[..1]);
        let sources = cluster.restore_sources(&old[..1]);
        plan.publish(&sources, &Sequential).unwrap();
        plan.secure_history(&sources, &Sequential).unwrap();

        assert!(!lost(&cluster, &[]), "{index}");
    }
}

/// Like [`with_two_logs_in_one_store`], but the fork has no record, and the copy has gone on for
/// three more epochs. Also returns a position from the first of those.
fn with_an_old_fork_that_has_no_record() -> (Cluster, Cluster, Paid, Position) {
    let (real, mut copy, last) = with_two_logs_in_one_store();
    let soon_after = copy.commit(transfer(1, 2, 1)).position;
    pass_epochs(&mut copy, 3).assert_archived();
    add_uploads(&real, &copy);
    real.bucket(0).remove("-forked");
    (real, copy, last, soon_after)
}

#[test]
fn a_fork_without_a_record_is_found_anywhere_in_the_last_epoch() {
    let [mut real, mut copy] = [(); 2].map(|()| with_epochs(0));
    for cluster in [&mut real, &mut copy] {
        cluster.assert_archived();
    }
    pass_epochs(copy.run_for(seconds(60)), 1);
    let last = pay(&mut real, 5)[4];
    real.assert_archived().destroy_all_disks();
    add_uploads(&real, copy.assert_archived());

    let sources = real.restore_sources([]);
    let plan = Plan::new(&sources, &Settings::default(), &Sequential);

    assert!(matches!(plan, Err(RestoreError::TwoLogs(_))));
    assert_real_log_is_offered(sources, &Settings::default(), last);
}

#[test]
fn a_restore_to_a_point_looks_for_a_fork_before_its_own_checkpoint() {
    let (real, _, _, soon_after) = with_an_old_fork_that_has_no_record();
    let settings = Settings {
        target: Target::Position(soon_after),
        ..Settings::default()
    };
    let sources = real.restore_sources([]);

    let plan = Plan::new(&sources, &settings, &Sequential);

    assert!(matches!(plan, Err(RestoreError::TwoLogs(_))));
}

#[test]
fn a_plan_finds_an_old_fork_that_has_no_record() {
    let (real, ..) = with_an_old_fork_that_has_no_record();
    let sources = real.restore_sources([]);

    assert_eq!(warnings(&sources), Told::TwoLogs);
}

#[test]
fn the_logs_of_an_old_fork_are_offered_with_no_record_or_an_empty_one() {
    let (real, _, last, _) = with_an_old_fork_that_has_no_record();
    let sources = real.restore_sources([]);

    assert_real_log_is_offered(sources.clone(), &Settings::default(), last);

    assert!(!passes_a_check(&real));
    let check = ArchiveCheck::open(&sources.buckets, None).unwrap();
    let record = format!("incarnations/{}-{:016x}-forked", check.founding().ledger, 0);
    (real.bucket(0).objects).with_objects(|it| it.insert(record, Bytes::new()));
    assert_real_log_is_offered(sources, &Settings::default(), last);
}

#[test]
fn a_recorded_fork_under_an_earlier_incarnation_is_found_however_old_it_is() {
    let (real, mut copy, _) = with_two_logs_in_one_store();
    recover_and_run(copy.stop(ALL), 80);
    add_uploads(&real, &copy);
    let sources = real.restore_sources([]);

    assert_eq!(warnings(&sources), Told::TwoLogs);
}

#[test]
fn a_record_under_an_earlier_incarnation_counts_although_the_other_log_is_lost() {
    let (real, mut copy, _) = with_two_logs_in_one_store();
    recover_and_run(copy.stop(ALL), 80);
    real.bucket(0).remove("/log/");
    add_uploads(&real, &copy);

    let warned = warnings(&real.restore_sources([]));

    assert_eq!(warned, Told::Caution(Caution::RecordedFork(0)));
}

fn doubts_a_long_history(cluster: &Cluster) -> bool {
    told(cluster, Target::End, &[]) != Told::Nothing
}

#[test]
fn no_lost_index_hides_an_old_fork_or_makes_one_log_look_like_two() {
    let (real, copy, ..) = with_an_old_fork_that_has_no_record();
    let real_keys = real.bucket(0).keys("/log/");
    let copys_keys = copy.bucket(0).keys("/log/");
    let all = real.bucket(0).objects.with_objects(|it| it.clone());
    let tables = real.bucket(0).keys("/tables/");
    let indexes = tables
        .iter()
        .filter(|it| it.contains("/segment-") || it.contains("/epoch-"));
    assert!(indexes.clone().count() > 3);
    for index in indexes {
        let without = |logs: &[&String]| {
            real.bucket(0).objects.with_objects(|it| {
                *it = all.clone();
                it.retain(|key, _| key != index && !logs.contains(&key));
            });
            doubts_a_long_history(&real)
        };
        assert!(without(&[]), "{index}");
        let only_real = real_keys.iter().filter(|it| !copys_keys.contains(it));
        assert!(!without(&Vec::from_iter(only_real)), "{index}");
        // The copy's blocks, which would give the lost hashes, are lost too.
        let early = &copys_keys[..copys_keys.len() / 2];
        assert!(without(&Vec::from_iter(early)), "{index}");
    }
}

#[test]
fn a_restore_to_a_point_warns_if_no_block_of_the_disks_can_be_compared() {
    let [mut real, mut copy] = [(); 2].map(|()| with_bucket());
    for cluster in [&mut real, &mut copy] {
        cluster.assert_archived();
    }
    pay(copy.run_for(seconds(60)), 5);
    let own = real.bucket(0).objects.with_objects(|it| it.clone());
    let paid = pay(&mut real, 12);
    real.assert_archived().run_for(seconds(1)).crash(ALL);
    for it in &paid[..9] {
        real.damage_with([B], it.position, Corruption::Zero);
    }
    let old = real.destroy_all_disks();
    let target = Target::Position(paid[2].position);
    let warned = |real: &Cluster| told(real, target, &old[1..2]);
    assert_eq!(warned(&real), Told::Nothing);

    real.bucket(0).objects.with_objects(|it| *it = own);
    add_uploads(&real, copy.assert_archived());

    assert!(matches!(warned(&real), Told::Caution(Caution::Hole(_))));
}

#[test]
fn a_lost_manifest_does_not_hide_an_old_fork() {
    let (real, ..) = with_an_old_fork_that_has_no_record();
    let all = real.bucket(0).objects.with_objects(|it| it.clone());
    let manifests = real.bucket(0).keys("/manifest-");
    assert!(manifests.len() > 2);
    for manifest in manifests {
        real.bucket(0).objects.with_objects(|it| {
            *it = all.clone();
            it.remove(&manifest);
        });
        assert!(doubts_a_long_history(&real), "{manifest}");
    }
}

#[test]
fn a_restore_to_a_checkpoint_compares_the_disks_although_its_last_block_is_lost() {
    let [mut real, mut copy] = [(); 2].map(|()| with_epochs(1_000_000));
    pay(copy.run_for(seconds(60)), 1);
    pass_epochs(&mut copy, 1);
    pay(&mut copy, 3);
    pass_epochs(&mut real, 2).assert_archived().crash(ALL);
    let old = real.destroy_all_disks();
    let own = real.bucket(0).objects.with_objects(|it| it.clone());
    let copys = copy.assert_archived().bucket(0);
    let copys = copys.objects.with_objects(|it| it.clone());

    for (objects, is_real) in [(own, true), (copys, false)] {
        real.bucket(0).objects.with_objects(|it| *it = objects);
        let check = ArchiveCheck::open(&real.restore_sources([]).buckets, None).unwrap();
        let head = check.epochs()[0].base.head;
        let ends_there = format!("-{:013}-", head.blocks);
        let mut keys = real.bucket(0).keys("/log/");
        keys.retain(|it| it.contains(&ends_there));
        assert!(!keys.is_empty());
        keys.iter().for_each(|it| _ = real.bucket(0).remove(it));
        let settings = Settings {
            target: Target::Position(head.position),
            ..Settings::default()
        };
        let sources = real.restore_sources(&old[..1]);

        assert_eq!(told_of(&sources, &settings) == Told::Nothing, is_real);
    }
}

#[test]
fn a_refusal_that_a_restore_gave_up_still_holds_its_id() {
    let mut cluster = with_bucket();
    let kept = cluster.commit(transfer(1, 2, 1));
    cluster.commit_all([Operation::Control(mendlog_ledger::Control::FreezeAccount {
        account: mendlog_ledger::AccountId(1),
        debits: true,
        credits: false,
    })]);
    let request = cluster.request(transfer(1, 2, 5));
    let first = cluster.write(&request).outcomes;
    let paid = transfer(2, 1, 1);
    cluster.commit(paid);
    cluster.assert_archived().destroy_all_disks();

    let plan = cluster.restore(&to(Target::Position(kept.position)), &[]);

    let second = cluster.start(ALL).open(&plan).write(&request).outcomes;
    assert_eq!(*second, [mendlog_ledger::Outcome::DuplicateId]);
    let mut results = cluster.read_log().into_iter().filter_map(|it| it.result);
    let owner = results.find(|it| request.operations().eq([it.0]));
    assert_eq!(owner.unwrap().1, first[0]);
    assert_eq!(plan.kept_refusals(), 1);
    cluster.commit(paid);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_restore_keeps_a_refusal_from_epochs_after_its_target() {
    let setup = mendlog_sim::Setup::of(6).tiny();
    let mut cluster = mendlog_sim::Cluster::with(mendlog_sim::Setup {
        buckets: 1,
        ..setup
    });
    let kept = cluster.commit(transfer(1, 2, 1));
    let request = cluster.commit_blocks(300).request(transfer(1, 9, 5));
    cluster.write(&request);
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&to(Target::Position(kept.position)), &[]);
    assert_eq!(plan.kept_refusals(), 1);
}

#[test]
fn a_restore_from_the_archive_alone_lacks_what_the_stores_lagged_and_says_that_it_may() {
    let mut cluster = with_bucket();
    cluster.assert_archived().bucket(0).service().outage = Some(OutageCause::Unreachable);
    let paid = cluster.commit(transfer(1, 2, 1));
    cluster.run_for(seconds(60)).destroy_all_disks();
    cluster.bucket(0).heal();

    let (plan, _) = assess(&cluster, Target::End, &[]);

    assert!(plan.report().may_lose_entries() && plan.report().leaves_closed);
    assert_eq!(plan.kept.position + 1, paid.position);
}
