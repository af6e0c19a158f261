//! From level 6, no checkpoint waits for a long merge of the IDs that are kept for good.

use fastrand::Rng;
use mendlog_base::Level;
use mendlog_ledger::{Control, Operation, Outcome};
use mendlog_state::MaintenanceTask;
use mendlog_store::{Disk, FileName, TableKind};

use crate::id_window::{Archived, GEOMETRY};
use crate::traffic::{request, transfer};

/// The merge that is held back covers this many epochs.
const LONG: u32 = 16;

fn horizon(archived: &Archived) -> u32 {
    archived.rig.model.horizon().epochs
}

/// Logs a transfer with an undated ID, and moves the horizon if it may move.
fn advance(archived: &mut Archived) {
    archived.fill();
    archived.log_archived();
    if let Some(to) = archived.next_horizon() {
        archived.commit_control(Control::MoveHorizon(to));
    }
}

fn has_long_run(archived: &Archived) -> bool {
    archived.rig.disk.list().unwrap().into_iter().any(|file| {
        matches!(file, FileName::Table(name)
            if name.kind == TableKind::KeptIds && name.end - name.first == LONG * GEOMETRY.epoch_segments())
    })
}

/// A ledger whose first transfer has the ID 1.
fn ledger(level: Level) -> Archived {
    let mut archived = Archived::at_level(GEOMETRY, level);
    assert_eq!(archived.outcome(1, 1, transfer(1, 1, 2)), Outcome::Accepted);
    archived
}

/// The next task, for which the log grows as far as it must.
fn next_task(archived: &mut Archived) -> MaintenanceTask {
    loop {
        match archived.rig.maintainer.next_task() {
            Some(task) => return task,
            None => advance(archived),
        }
    }
}

fn run_next_task(archived: &mut Archived) {
    let mut task = next_task(archived);
    while task.work.step().unwrap().is_none() {}
}

/// A ledger that has run every task before the long merge, and that merge. A task does not say what
/// it will write, so an identical ledger finds out first.
fn at_long_merge(level: Level) -> (Archived, MaintenanceTask) {
    let [mut ahead, mut archived] = [level; 2].map(ledger);
    loop {
        run_next_task(&mut ahead);
        if has_long_run(&ahead) {
            let merge = next_task(&mut archived);
            return (archived, merge);
        }
        run_next_task(&mut archived);
    }
}

/// How many epochs have left the window when a checkpoint first waits for the long merge.
fn horizon_at_first_wait(level: Level) -> u32 {
    let (mut archived, merge) = at_long_merge(level);
    let paid = transfer(1, 1, 2);
    assert_eq!(horizon(&archived), LONG);
    archived.rig.finish_maintenance();
    while archived.rig.state_machine.checkpoint_delay().is_zero() {
        advance(&mut archived);
        archived.rig.finish_maintenance();
    }
    let at_first_wait = horizon(&archived);
    assert!(!has_long_run(&archived));

    assert_eq!(archived.outcome(1, 2, paid), Outcome::DuplicateId);
    archived.rig.maintenance.push(merge);
    archived.rig.finish_maintenance();
    assert!(archived.rig.state_machine.checkpoint_delay().is_zero());
    archived.rig.remove_unneeded_files();
    archived.restart();
    assert_eq!(archived.outcome(1, 3, paid), Outcome::DuplicateId);
    at_first_wait
}

#[test]
fn checkpoints_go_on_for_as_many_epochs_as_a_merge_of_kept_ids_covers() {
    // A wait shows only once the log's time has passed the next checkpoint's.
    assert!(horizon_at_first_wait(Level::V5) <= LONG + 2);
    assert!(horizon_at_first_wait(Level::V6) >= 2 * LONG - 1);
}

#[test]
fn every_pace_and_restart_gives_the_same_checkpoints_across_the_raise() {
    for seed in 0..12 {
        let mut rng = Rng::with_seed(seed);
        let mut archived = Archived::at_level(GEOMETRY, Level::V5);
        let raise_at = rng.u32(..18);
        while horizon(&archived) < raise_at {
            advance(&mut archived);
            archived.rig.finish_maintenance();
        }
        let raise = Operation::Control(Control::RaiseLevel(Level::V6));
        archived.send(&request(999, 1, [raise])).unwrap();
        while horizon(&archived) < 40 {
            advance(&mut archived);
            for _ in 0..rng.usize(..60) {
                archived.rig.step_task(&mut rng).unwrap();
            }
            if rng.u8(..30) == 0 {
                archived.rig.remove_unneeded_files();
                archived.restart();
            }
        }
        archived.rig.finish_maintenance();

        // The rig asserts that a checkpoint which is written again has the same hash.
        let rig = &mut archived.rig;
        for batch in rig.reopen(None, 5).unwrap() {
            rig.replay(&batch).unwrap();
        }
        rig.finish_maintenance();
        assert!(rig.state_machine.checkpoint_delay().is_zero());
    }
}
