//! Tests of the snapshots of level 4, which hold only what has changed.

use fastrand::Rng;
use mendlog_base::Level;
use mendlog_ledger::{Control, Operation, Transfer, TransferId, TransferKind};
use mendlog_state::{Manifest, StateMachine};
use mendlog_store::{Disk, Fault, FileName, Geometry};

use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request, transfer};

const ACCOUNTS: u64 = 600;
/// Many parts, of which a segment changes a few.
const WIDE: Geometry = Geometry {
    account_table_accounts: 16,
    clients: 1000,
    ..TINY
};

/// Opens and uses every account, and then pays, holds and posts a little in each batch, each from a
/// new client. If `level` is below 4, it is raised half way.
fn wide_ledger(level: Level, batches: u64) -> Rig {
    let mut rig = Rig::at_level(WIDE, level);
    let mut clients = 1..;
    let mut commit = |operations: Vec<Operation>| {
        if operations[0].raises_level().is_some() {
            rig.model.ledger.set_level(Level::V4);
        }
        rig.commit(&[request(clients.next().unwrap(), 1, operations)]);
        rig.finish_maintenance();
    };
    commit((1..=ACCOUNTS).map(account).collect());
    commit(
        (1..ACCOUNTS)
            .map(|it| payment(it.into(), it, it + 1))
            .collect(),
    );
    let mut rng = Rng::with_seed(1);
    let mut open = Vec::new();
    let mut ids = 1000..;
    for batch in 0..batches {
        if batch == batches / 2 && level < Level::V4 {
            commit(vec![Operation::Control(Control::RaiseLevel(Level::V4))]);
        }
        let mut next = || transfer(ids.next().unwrap(), rng.u64(1..ACCOUNTS), ACCOUNTS);
        let mut transfers = vec![next(), next(), next(), next()];
        for hold in &mut transfers[..2] {
            hold.kind = TransferKind::Hold { timeout_seconds: 9 };
            open.push(*hold);
        }
        let held: Transfer = open.swap_remove(rng.usize(..open.len()));
        transfers[3] = Transfer {
            id: transfers[3].id,
            kind: TransferKind::Post {
                hold: TransferId(held.id.0),
            },
            ..held
        };
        commit(transfers.into_iter().map(Operation::Transfer).collect());
    }
    rig
}

fn manifests(rig: &Rig) -> Vec<Manifest> {
    let read = |&it| Manifest::read(&rig.store, it).unwrap();
    rig.checkpoints.values().map(read).collect()
}

fn assert_any_start_gives_the_same_checkpoints(mut rig: Rig) {
    let hash = rig.state_hash();
    let checkpoints = rig.checkpoints.clone();
    let rng = &mut Rng::with_seed(2);
    for (seed, checkpoint) in (2..).zip(checkpoints.values()) {
        rig.checkpoints
            .retain(|_, it| it.head.blocks <= checkpoint.head.blocks);
        for batch in rig.reopen(Some(*checkpoint), seed).unwrap() {
            rig.replay(&batch).unwrap();
            for _ in 0..rng.u64(..seed % 16 + 1) {
                rig.step_task(rng).unwrap();
            }
        }
        rig.finish_maintenance();
        // Below level 4, a replica that lags skips some.
        for (&segments, &it) in &checkpoints {
            if Manifest::read(&rig.store, it).unwrap().level < Level::V4 {
                rig.checkpoints.entry(segments).or_insert(it);
            }
        }
        assert_eq!((rig.state_hash(), &rig.checkpoints), (hash, &checkpoints));
    }
}

#[test]
fn any_start_and_any_pace_give_the_same_snapshots() {
    let traffic = &mut Traffic::new(2);
    let mut rig = Rig::at_level(TINY, Level::V4);
    for _ in 0..70 {
        rig.commit(&traffic.requests());
        rig.finish_maintenance();
    }
    assert_any_start_gives_the_same_checkpoints(rig);

    let rig = wide_ledger(Level::V4, 120);
    assert!(rig.state_machine.stats().open_holds > 32);
    assert!(
        manifests(&rig)
            .iter()
            .any(|it| it.earlier_snapshots.len() > 2)
    );
    assert_any_start_gives_the_same_checkpoints(rig);
}

#[test]
fn a_ledger_of_level_3_goes_on_in_parts_after_the_raise() {
    let rig = wide_ledger(Level::SAFEGUARDS, 80);
    let (old, new): (Vec<_>, Vec<_>) = manifests(&rig)
        .into_iter()
        .partition(|it| it.level < Level::V4);
    assert!(old.len() > 3 && old.iter().all(|it| it.earlier_snapshots.is_empty()));
    assert!(new[1].earlier_snapshots.contains(&new[0].snapshot));
    assert_any_start_gives_the_same_checkpoints(rig);
}

#[test]
fn old_snapshots_are_merged_away_and_the_rest_load_in_any_order() {
    let mut rig = wide_ledger(Level::V4, 300);
    let hash = rig.state_hash();
    let manifest = manifests(&rig).pop().unwrap();
    assert!((2..rig.checkpoints.len() / 3).contains(&manifest.earlier_snapshots.len()));
    assert_eq!(
        manifest.snapshot.name.first,
        manifest.earlier_snapshots[0].name.end
    );
    rig.remove_unneeded_files();

    for seed in 0..5 {
        let batches = rig.reopen(Some(manifest.checkpoint), seed).unwrap();
        let rng = &mut Rng::with_seed(seed);
        let mut parts = StateMachine::open_in_parts(&rig.store, Some(manifest.clone()), seed);
        while let Some(nth) = rng.choice(0..parts.len()) {
            if let Some(result) = parts[nth].step().unwrap() {
                parts.remove(nth);
                assert_eq!(result.is_some(), parts.is_empty());
                result.into_iter().for_each(|it| rig.adopt(it));
            }
        }
        batches.iter().for_each(|it| rig.replay(it).unwrap());
        assert_eq!(rig.state_hash(), hash);
    }
}

#[test]
fn a_load_names_each_missing_snapshot_and_goes_on_once_it_is_back() {
    let mut rig = wide_ledger(Level::V4, 100);
    let hash = rig.state_hash();
    let manifest = manifests(&rig).pop().unwrap();
    let batches = rig.reopen(Some(manifest.checkpoint), 1).unwrap();
    let mut removed = Vec::new();
    for table in manifest.snapshots().chain([manifest.account_tables[7]]) {
        let names = table.names(&rig.store, 0..table.blocks()).unwrap();
        removed.extend(rig.store.read_all(&names).unwrap());
        rig.disk.remove(FileName::Table(table.name)).unwrap();
    }

    let mut repairs = 0;
    let mut opening = StateMachine::open(&rig.store, Some(manifest), 1);
    let handles = loop {
        match opening.finish() {
            Ok(handles) => break handles,
            Err(Fault::Damage(damage)) => {
                let nth = removed.iter().position(|it| it.name() == damage.block);
                rig.store.write(&[removed.remove(nth.unwrap())]).unwrap();
                repairs += 1;
            }
            Err(other) => panic!("{other:?}"),
        }
    };

    rig.adopt(handles);
    batches.iter().for_each(|it| rig.replay(it).unwrap());
    assert!(repairs > 5 && rig.state_hash() == hash);
}

#[test]
fn applying_must_wait_before_the_replay_gets_long() {
    let mut rig = wide_ledger(Level::V4, 60);
    let mut stalled = Vec::new();
    for batch in rig.reopen(None, 1).unwrap() {
        rig.replay(&batch).unwrap();
        while let Some(mut task) = rig.maintainer.next_task() {
            match task.kind {
                mendlog_state::MaintenanceKind::Checkpoint => stalled.push(task),
                _ => drop(task.work.finish().unwrap()),
            }
        }
    }
    assert_eq!(rig.state_machine.backlog(), 2);

    rig.maintenance = stalled;
    rig.finish_maintenance();
    assert_eq!(rig.state_machine.backlog(), 0);
}

/// The simulator runs each job whole, so only real threads can come between two holds of a lock.
#[test]
#[allow(clippy::disallowed_methods, reason = "threads are its subject")]
fn maintenance_on_other_threads_makes_the_same_checkpoints() {
    let expected = wide_ledger(Level::V4, 60);
    let replay_beside_maintenance = || {
        let mut rig = Rig::at_level(WIDE, Level::V4);
        let rest = &expected.log[rig.log.len()..];
        for (batch, results) in rest {
            rig.append(batch.clone(), results.clone());
        }
        let Rig {
            writer,
            maintainer,
            state_machine,
            ..
        } = &mut rig;
        let mut made = 0;
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| {
                for (batch, _) in rest {
                    writer
                        .apply(&state_machine.resolve(batch.clone()).unwrap())
                        .unwrap();
                    state_machine.advance(writer.published());
                }
            });
            let mut is_last_round = false;
            while !is_last_round {
                is_last_round = writing.is_finished();
                while let Some(mut task) = maintainer.next_task() {
                    let mut steps = std::iter::repeat_with(|| task.work.step().unwrap());
                    if let Some(Manifest { checkpoint, .. }) = steps.find_map(|it| it).flatten() {
                        assert_eq!(
                            checkpoint,
                            expected.checkpoints[&checkpoint.manifest.name.end]
                        );
                        made += 1;
                    }
                }
                std::thread::yield_now();
            }
        });
        assert!(made > 0);
    };
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(replay_beside_maintenance);
        }
    });
}

#[test]
fn an_intact_checkpoint_that_cannot_be_parsed_is_reported_as_that() {
    for level in [Level::SAFEGUARDS, Level::V4] {
        let rig = wide_ledger(level, 80);
        let manifests = manifests(&rig);
        for manifest in &manifests {
            assert_eq!(manifest.parse_state(&rig.store), Ok(()));
        }
        // Each table is intact, and holds something else than its place calls for.
        let sound = manifests.iter().rfind(|it| it.level == level).unwrap();
        let mut wrong_accounts = sound.clone();
        wrong_accounts.account_tables[0] = sound.checkpoint.manifest;
        let mut wrong_snapshot = sound.clone();
        wrong_snapshot.snapshot = sound.checkpoint.manifest;
        // Pruning relies on this check, which loads no ledger.
        let parse_in_pieces = |manifest: &Manifest| {
            let mut left = manifest.pieces(&rig.store, |_| false)?;
            while let Some(pieces) = left {
                left = pieces.step(&rig.store)?;
            }
            Ok::<_, mendlog_store::Damage>(())
        };
        assert_eq!(parse_in_pieces(sound), Ok(()));
        assert!(parse_in_pieces(&wrong_snapshot).is_err());
        for manifest in [wrong_accounts, wrong_snapshot] {
            let damage = manifest.parse_state(&rig.store).unwrap_err();
            assert_eq!(damage.flaw, mendlog_store::Flaw::Unparsable);
        }
    }
}
