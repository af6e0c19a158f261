//! Startup on a disk whose superblock is mostly destroyed: what is left of it, and of the end of
//! the log, must never pass for a shorter log or for another replica's directory. See
//! `docs/design/start-up.md#reading-the-disk`. The test `start_enumeration` tries many more combinations on one disk.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_offline::restore::{Assignment, Survey};
use mendlog_replica::{Call, Event, Lane, StopReason};
use mendlog_sim::{Cluster, Corruption, Files, Messages, Outage, Paid, Rng, Setup, is_superblock};
use mendlog_sim::{millis, seconds, transfer};
use mendlog_store::{BLOCK_SIZE, Disk, EndMark, FileName};

use crate::fixtures::*;
use crate::startup::{SLOTS, contents, copy_sectors, next_copies, unmark};

/// The ways in which the end of a log can vanish.
#[derive(Clone, Copy)]
enum Erasure {
    /// Only the blocks of the payments are zeroed.
    Blocks,
    /// All is zeroed from the first of them on.
    ToTheEnd,
    /// The file is cut off before the first of them.
    CutOff,
}

/// Only A to D acknowledge three payments. Then C and D lose those payments' blocks, and all four
/// slots of their main superblock files. Returns the first payment.
fn with_two_ends_erased(erasure: Erasure) -> (Cluster, Paid) {
    let mut cluster = six();
    cluster.commit_blocks(2).run_for(millis(200)).crash([E, F]);
    let [x, ..] = [1, 2, 3].map(|amount| cluster.commit(transfer(1, 2, amount)));
    cluster.settle().crash([A, B, C, D]).may_be_empty([C, D]);
    let ((file, first), _) = cluster.world.find_entry(ReplicaId(C), x.position).unwrap();
    for &slot in &SLOTS[..4] {
        cluster.damage_block([C, D], slot, Corruption::Zero);
    }
    cluster.tamper([C, D], |drive| {
        let medium = &mut drive.medium;
        let zeroed = match erasure {
            Erasure::Blocks => 3,
            Erasure::ToTheEnd => 100,
            Erasure::CutOff => return medium.truncate(file, first * BLOCK_SIZE as u64),
        };
        (first..first + zeroed).for_each(|index| medium.edit((file, index), |it| it.fill(0)));
    });
    (cluster, x)
}

#[test]
fn an_erased_end_of_the_log_is_not_taken_for_a_shorter_log() {
    for erasure in [Erasure::Blocks, Erasure::ToTheEnd, Erasure::CutOff] {
        let (mut cluster, x) = with_two_ends_erased(erasure);

        cluster.start([C, D, E, F]).assert_refuses_writes();
        cluster.start([A, B]).assert_repairs().assert_holds(x);
    }
}

#[test]
fn an_erased_end_of_the_log_proves_nothing_to_a_recovery() {
    for erasure in [Erasure::Blocks, Erasure::ToTheEnd, Erasure::CutOff] {
        let (cluster, _) = with_two_ends_erased(erasure);

        let plan = cluster.plan_recovery([C, D, E, F]).unwrap();
        assert_eq!(plan.report().old_disks_tolerated(), None);
    }
}

/// A log of small batches, which a replica may copy in one write, and one of large batches, which
/// takes several.
fn with_long_logs() -> [Cluster; 2] {
    let [mut small, mut large] = [six(), six()];
    small.commit_blocks(300);
    // One write takes 256 blocks, and the rest of its last batch.
    while large.world.truth.committed().len() < 600 {
        large.commit_all(vec![Operation::Transfer(transfer(3, 4, 1)); 10_000]);
    }
    [small, large]
}

#[test]
fn an_end_mark_is_not_written_over_a_block_that_a_replica_has_forgotten() {
    for mut cluster in with_long_logs() {
        cluster.assert_converges().lose_superblocks([F]);
        let blocks = cluster.world.truth.committed().to_vec();

        // F appends the whole log again. Until then, each of its blocks may be the last intact copy.
        cluster.tamper([F], |drive| drive.journal = Some(vec![Vec::new()]));
        cluster.start([F]).assert_repairs();
        let journal = cluster.world.drive(ReplicaId(F)).journal.take().unwrap();
        let appends = journal
            .iter()
            .flatten()
            .filter(|it| it.file == FileName::LogFile(0));
        assert!(appends.clone().count() > 1, "the log took only one write");
        for extent in appends {
            let committed = blocks.iter().skip(extent.first_block as usize);
            for (written, block) in extent.blocks.iter().zip(committed) {
                assert!(written == block.block().bytes(), "{:?}", block.block());
            }
        }
    }
}

#[test]
fn an_end_mark_is_not_written_over_an_entry_that_is_put_back_beyond_a_rebuilding_replicas_head() {
    for mut cluster in with_long_logs() {
        cluster.assert_converges().crash(ALL);
        let start = cluster.world.truth.committed().len() as u64;

        // Any block of the view's starting log could be put back on F at any moment of its rebuild.
        cluster.wipe([F]);
        cluster.tamper([F], |drive| drive.journal = Some(vec![Vec::new()]));
        cluster.start(ALL).assert_repairs();
        let journal = cluster.world.drive(ReplicaId(F)).journal.take().unwrap();
        let writes = journal.iter().flatten();
        let appends = writes.filter(|it| it.file == FileName::LogFile(0));
        assert!(appends.clone().count() > 2, "the log took only one write");
        let blocks = appends.flat_map(|it| it.blocks.iter().zip(it.first_block..));
        let first_mark = blocks
            .filter(|it| EndMark::is_in(it.0))
            .map(|it| it.1)
            .min();
        assert_eq!(first_mark, Some(start));
    }
}

#[test]
fn a_power_cut_does_not_empty_a_replica_whose_log_has_no_end_marks() {
    let mut cluster = six();
    cluster.assert_converges().crash([F]).tamper([F], |drive| {
        (0..30).for_each(|_| {
            drive
                .medium
                .lengthen(FileName::LogFile(0), &mut Rng::new(1))
        })
    });
    // F appends these blocks over debris, and so without marks.
    cluster.start([F]).commit_blocks(4).assert_converges();
    cluster.run_for(millis(200)).crash([F]);

    // Destroy the pair of slots that was written last, as a power cut during that write could.
    for (file, index) in next_copies(&cluster, F) {
        cluster.damage_block([F], (file, index ^ 1), Corruption::Zero);
    }
    cluster.start([F]).assert_converges();
    assert!(!cluster.has_event(|event| *event == Event::Empty));
}

#[test]
fn power_cuts_after_a_view_change_during_a_check_of_the_superblock_do_not_empty_a_replica() {
    let mut cluster = six();
    // A scrub reads the superblock back, and the new view cannot be recorded until it has finished.
    cluster.run_for(millis(200)).stall([F], Lane::Superblock);
    cluster.call(F, Call::Scrub);
    let before = cluster.settle().disk_image(F).medium.written_in_log();
    cluster.nominate(B).stop([A]).run_until_leading(B).heal();
    let x = cluster.commit(transfer(1, 2, 100));

    // One power cut destroys any blocks that F is appending, but not their end marks. The next
    // destroys the first write of its restart.
    let after = cluster
        .settle()
        .crash([F])
        .disk_image(F)
        .medium
        .written_in_log();
    for &block in &after[before.len() - 2..after.len() - 2] {
        cluster.damage_block([F], block, Corruption::Zero);
    }
    for &slot in &SLOTS[4..] {
        cluster.damage_block([F], slot, Corruption::Zero);
    }
    cluster
        .unstall([F], Lane::Superblock)
        .start([F])
        .assert_repairs()
        .assert_holds(x);
}

/// Zeroes all six slots of a stopped replica's superblock.
fn zero_slots(cluster: &mut Cluster, replica: u8) -> &mut Cluster {
    for slot in SLOTS {
        cluster.damage_block([replica], slot, Corruption::Zero);
    }
    cluster.may_be_empty([replica])
}

#[test]
fn strays_in_two_slots_are_not_believed_on_a_disk_that_has_no_log() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(5).remove(usize::from(E)).medium;
    let x = cluster.commit(transfer(1, 2, 100));
    let own = cluster.settle().crash([E]).disk_image(E).medium;
    zero_slots(&mut cluster, E).tamper([E], |drive| {
        let files = drive.medium.list().into_iter();
        for file in files.filter(|&file| !is_superblock(file)) {
            drive.medium.lose_file(file);
        }
        copy_sectors(&own, &mut drive.medium, SLOTS[4], 8);
        copy_sectors(&earlier, &mut drive.medium, SLOTS[5], 8);
        copy_sectors(&earlier, &mut drive.medium, SLOTS[0], 1);
    });

    cluster.start([E]).assert_repairs().assert_holds(x);
}

#[test]
fn strays_in_a_few_slots_do_not_outweigh_the_log() {
    for is_marked in [true, false] {
        for (slots, damaged_blocks) in [(2, 0), (3, 0), (2, 8)] {
            let mut cluster = six();
            let earlier = cluster.earlier_founding(5).remove(usize::from(E)).medium;
            let x = cluster.commit(transfer(1, 2, 100));
            cluster.commit_blocks(10).assert_converges().crash([E]);
            zero_slots(&mut cluster, E).tamper([E], |drive| {
                if !is_marked {
                    unmark(&mut drive.medium);
                }

                for &slot in &SLOTS[6 - slots..] {
                    copy_sectors(&earlier, &mut drive.medium, slot, 1);
                }
            });
            for index in 0..damaged_blocks {
                cluster.damage_block([E], (FileName::LogFile(0), index), Corruption::Zero);
            }

            cluster.start([E]).assert_repairs().assert_holds(x);
        }
    }
}

#[test]
fn a_survey_does_not_drop_a_superblock_whose_other_slots_failed_to_read_at_first() {
    let mut cluster = six();
    let earlier = cluster.earlier_founding(30).remove(usize::from(E)).medium;
    cluster.settle().crash([E]).tamper([E], |drive| {
        let is_log = |file| matches!(file, FileName::LogFile(_));
        drive.medium.roll_back(&earlier, is_log)
    });

    // Each slot is read twice, so this hides the four slots of the main file once.
    let outage = Outage::Reads {
        files: Files::Superblock,
        failures: 8,
        succeeds_one_in: u64::MAX,
    };
    let assignment = Assignment {
        cluster: cluster.world.setup.cluster(),
        replica: ReplicaId(E),
        label: 1,
    };
    let disk = cluster.world.machine(ReplicaId(E)).disk.clone();
    cluster.outage([E], Some(outage));
    assert!(Survey::take(disk.clone(), Some(&assignment)).is_err());
    assert!(Survey::take(disk, Some(&assignment)).is_ok());
}

#[test]
fn a_lone_replica_does_not_overwrite_its_log_on_the_word_of_stray_sectors() {
    for slots in [2, 4, 6] {
        let mut cluster = Cluster::with(Setup::of(1));
        let mut earlier = Cluster::formatted(Setup {
            seed: 99,
            ..Setup::of(1)
        });
        let earlier = earlier.start([A]).run_for(seconds(1)).disk_image(A).medium;
        cluster.commit_blocks(10).crash([A]);
        zero_slots(&mut cluster, A).tamper([A], |drive| {
            for &slot in &SLOTS[..slots] {
                copy_sectors(&earlier, &mut drive.medium, slot, 1);
            }
        });
        let before = contents(&cluster, A);

        cluster.start([A]).assert_refuses_writes();
        assert!(contents(&cluster, A) == before);
    }
}

/// Damages F's superblock, and asserts that F repairs it. `case` gives for each slot the peer whose
/// copy is there, x for zeros, u if it is unreadable, or . for the replica's own.
fn assert_repairs_slots(case: &str, is_marked: bool) {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash([F]).may_be_empty([F]);
    if !is_marked {
        cluster.tamper([F], |drive| unmark(&mut drive.medium));
    }
    for (slot, what) in SLOTS.into_iter().zip(case.bytes()) {
        match what {
            b'.' => {}
            b'x' => _ = cluster.damage_block([F], slot, Corruption::Zero),
            b'u' => _ = cluster.damage_block([F], slot, Corruption::Unreadable),
            peer => {
                let peers = cluster.disk_image(peer - b'0').medium;
                cluster.tamper([F], |it| copy_sectors(&peers, &mut it.medium, slot, 8));
            }
        }
    }

    cluster.start([F]);
    if case.contains('u') {
        // Startup retries unreadable sectors for ten seconds.
        let applied = cluster.run_for(seconds(15)).status(F).applied;
        assert!(applied >= x.position, "F does not rejoin");
    }
    cluster.assert_repairs().assert_holds(x);
}

#[test]
fn stray_slots_of_peers_do_not_make_a_replica_refuse_its_own_directory() {
    for case in ["11xxx.", "1x2xxx", "11xxxx", "1122xx", "111xx."] {
        assert_repairs_slots(case, true);
        assert_repairs_slots(case, false);
    }
}

#[test]
fn three_stray_slots_do_not_make_a_replica_refuse_its_own_directory() {
    assert_repairs_slots("111xxx", true);
}

#[test]
fn three_stray_slots_and_a_power_cut_do_not_make_a_replica_refuse_its_own_directory() {
    for calls in 0..16 {
        let mut cluster = six();
        let x = cluster.commit(transfer(1, 2, 100));
        cluster.assert_converges().crash([F]).may_be_empty([F]);
        let peers = cluster.disk_image(B).medium;
        for (nth, slot) in SLOTS.into_iter().enumerate() {
            cluster.damage_block([F], slot, Corruption::Zero);
            if nth < 3 {
                cluster.tamper([F], |it| copy_sectors(&peers, &mut it.medium, slot, 8));
            }
        }

        // F draws another directory ID, and changes its mark.
        cluster.start([F]).crash_after([F], calls);
        cluster.run_for(millis(200)).crash([F]).start([F]);
        cluster.assert_repairs().assert_holds(x);
    }
}

#[test]
fn stray_slots_beside_unreadable_ones_do_not_keep_a_replica_waiting() {
    assert_repairs_slots("11xxuu", true);
}

#[test]
fn a_mark_that_names_another_directory_loses_nothing() {
    for left in [2, 3, 4, 6] {
        let mut cluster = six();
        let x = cluster.commit(transfer(1, 2, 100));
        let is_mark = |file| matches!(file, FileName::Directory(_));
        cluster.assert_converges().crash(ALL);
        let mark_of = |it| cluster.files(it).into_iter().find(|&it| is_mark(it));
        let [own, other] = [F, A].map(|it| mark_of(it).unwrap());
        cluster.tamper([F], |drive| unmark(&mut drive.medium));
        let disk = &cluster.world.machines[usize::from(F)].disk;
        disk.write(other, 0, &[vec![0; BLOCK_SIZE].into()]).unwrap();
        disk.flush(other).unwrap();
        for &slot in &SLOTS[left..] {
            cluster.damage_block([F], slot, Corruption::Zero);
        }
        if left <= 3 {
            cluster.may_be_empty([F]);
        }

        cluster.start(ALL).assert_repairs().assert_holds(x);
        let marks = cluster.files(F).into_iter().filter(|&it| is_mark(it));
        assert_eq!(marks.count(), 1);
        assert_eq!(cluster.files(F).contains(&own), left > 3);
    }
}

#[test]
fn an_earlier_foundings_directory_is_refused_with_two_slots_and_no_intact_log() {
    for has_log_file in [true, false] {
        let mut cluster = six();
        let earlier = cluster.earlier_founding(5);
        cluster.mount_foreign([F], &earlier).tamper([F], |drive| {
            drive.medium.lose_file(FileName::Superblock);
            let log = FileName::LogFile(0);
            for index in drive.medium.written(log) {
                drive.medium.edit((log, index), |bytes| bytes.fill(0));
            }
            if !has_log_file {
                drive.medium.lose_file(log);
            }
        });
        let before = contents(&cluster, F);

        let stopped = cluster.start([F]).run_for(seconds(5)).status(F).stopped;
        assert!(matches!(stopped, Some(StopReason::Foreign { .. })));
        assert!(contents(&cluster, F) == before);
    }
}

#[test]
fn a_peers_directory_is_refused_however_few_of_its_slots_are_left() {
    for left in 1..=2 {
        let mut cluster = six();
        let peers = cluster.assert_converges().crash([F]).disk_image(A).medium;
        cluster.tamper([F], |drive| drive.medium = peers.clone());
        for &slot in &SLOTS[left..] {
            cluster.damage_block([F], slot, Corruption::Zero);
        }
        let before = contents(&cluster, F);
        cluster.world.machine(ReplicaId(F)).foreign = true;

        // An outage makes the replica refuse after it has started, where the test can see it.
        cluster.outage([F], Some(Outage::List)).start([F]);
        cluster.outage([F], None).run_for(seconds(2));
        assert_eq!(cluster.status(F).stopped, Some(StopReason::WrongDirectory));
        assert!(contents(&cluster, F) == before);
    }
}

#[test]
fn a_replica_that_joined_after_a_recovery_survives_the_loss_of_its_superblock() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .settle()
        .crash(ALL)
        .wipe([F])
        .recover([A, B, C, D, E]);
    cluster.start(ALL).assert_converges().run_for(millis(200));

    // Damage every block that is later than the recovery, so that none shows F to have joined.
    let end = cluster.world.truth.commit_position();
    cluster.lose_superblocks([F]);
    for position in x.position.0 + 1..=end.0 {
        cluster.damage([F], mendlog_base::Position(position));
    }
    cluster.start([F]).assert_repairs().assert_holds(x);
}

#[test]
fn an_empty_replica_does_not_join_a_founding_on_the_word_of_delayed_messages() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    let to_f = Messages::all().to([F]);
    cluster.hold(to_f.clone()).run_for(millis(200));
    let delayed = cluster.take_held(to_f);
    cluster.crash(ALL).heal().run_for(seconds(1));
    cluster.wipe([F]).recover([A, B, C, D, E]);

    cluster.start([F]).deliver(delayed).run_for(millis(200));
    let has_joined = |event: &Event| matches!(event, Event::Joined(_));
    assert!(!cluster.replica_events(F).any(has_joined));
    cluster.start(ALL).assert_repairs().assert_holds(x);
}

/// Bug S394. The check at a start goes on beyond the checkpoint, and repairs what it finds one block at a time.
#[test]
fn a_cold_start_with_an_archive_does_not_wait_for_repairs_before_the_checkpoint() {
    let mut cluster = Cluster::led_by(A, crate::pruning::archived(6, seconds(3600)));
    let old = cluster.commit(transfer(1, 2, 100));
    cluster.commit_blocks(24).assert_archived();
    cluster.run_for(seconds(1)).crash(ALL);
    cluster.damage(ALL, old.position).world.stalled_job = Some("repair");

    cluster.start(ALL).assert_serves();

    assert_eq!(cluster.status(A).damaged_blocks, 1);
}
