//! Tests with damaged blocks, failed writes and malformed entries.

use std::collections::BTreeSet;

use mendlog_base::{Position, View};
use mendlog_ledger::{Caller, TransferId};
use mendlog_state::{Found, Query};
use mendlog_store::{Address, BLOCK_SIZE, BatchWriter, Disk, Fault, FileName, TableKind};

use crate::model::transfer_of;
use crate::rig::{Rig, TINY};
use crate::traffic::Traffic;

fn flip(rig: &Rig, address: Address) {
    let (file, block) = TINY.place(address);
    rig.disk
        .edit(file, |bytes| bytes[block as usize * BLOCK_SIZE + 70] ^= 1);
}

fn every_block(rig: &Rig) -> Vec<Address> {
    let tables = rig.disk.list().unwrap().into_iter().flat_map(|file| {
        let blocks = rig.disk.edit(file, |bytes| bytes.len() / BLOCK_SIZE) as u64;
        (0..blocks).filter_map(move |index| match file {
            FileName::Table(name) => Some(Address::Table(name, index)),
            _ => None,
        })
    });
    tables
        .chain((0..rig.head().blocks).map(Address::Log))
        .collect()
}

/// Repeats `call` until it succeeds, repairing each block that it reports as damaged.
fn retry_with_repairs<T>(
    rig: &mut Rig,
    damaged: &mut BTreeSet<Address>,
    mut call: impl FnMut(&mut Rig) -> Result<T, Fault>,
) -> T {
    loop {
        match call(rig) {
            Ok(result) => return result,
            Err(Fault::Damage(damage)) if damaged.remove(&damage.block.address) => {
                flip(rig, damage.block.address)
            }
            Err(fault) => panic!("{fault}"),
        }
    }
}

#[test]
fn with_every_block_damaged_each_call_names_one_until_it_can_give_the_right_answer() {
    let traffic = &mut Traffic::new(6);
    let mut rig = Rig::after(traffic, 60);
    let checkpoint = rig.checkpoints.values().last().copied();
    let mut repaired = BTreeSet::new();
    let mut batches = Vec::new();
    let mut with_damage = |rig: &mut Rig, call: &mut dyn FnMut(&mut Rig) -> Result<(), Fault>| {
        let all = every_block(rig);
        all.iter().for_each(|&address| flip(rig, address));
        let mut damaged = all.iter().copied().collect();
        retry_with_repairs(rig, &mut damaged, call);
        damaged.iter().for_each(|&address| flip(rig, address));
        repaired.extend(
            all.into_iter()
                .filter(|it| !damaged.contains(it))
                .map(|address| match address {
                    Address::Log(_) => None,
                    Address::Table(name, _) => Some(name.kind),
                }),
        );
    };
    with_damage(&mut rig, &mut |rig| {
        rig.reopen(checkpoint, 2).map(|later| batches = later)
    });
    batches.iter().for_each(|batch| rig.replay(batch).unwrap());
    for _ in 0..60 {
        // Resolve several batches before applying any. Maintenance then flushes the segment that
        // was in memory when they were resolved, so `apply` must repeat its search on the disk.
        let batches = [(); 3].map(|()| rig.seal(&traffic.requests()));
        let mut resolved = Vec::new();
        for batch in batches {
            with_damage(&mut rig, &mut |rig| {
                Ok(rig
                    .state_machine
                    .resolve(batch.clone())
                    .map(|it| resolved.push(it))?)
            });
        }
        for resolved in resolved {
            with_damage(&mut rig, &mut |rig| Ok(rig.apply(&resolved)?));
            with_damage(&mut rig, &mut |rig| {
                while rig.step_task(&mut traffic.rng)? {}
                Ok(())
            });
        }
        rig.remove_unneeded_files();
        let query = traffic.query(rig.model.log.len());
        let retry = traffic.rng.choice(&traffic.sent).unwrap();
        with_damage(&mut rig, &mut |rig| {
            Ok(rig
                .check_query(Caller::Operator, &query)
                .and(rig.check_retry_lookup(retry))?)
        });
    }
    let kinds = [
        TableKind::SegmentIndex,
        TableKind::Run,
        TableKind::Snapshot,
        TableKind::Manifest,
        TableKind::AccountTable,
    ];
    assert!(repaired.contains(&None) && kinds.iter().all(|&kind| repaired.contains(&Some(kind))));

    // Replay the whole log with no damage. The rig checks that the checkpoints are identical to
    // those that were written while blocks were being damaged.
    for batch in rig.reopen(None, 3).unwrap() {
        rig.replay(&batch).unwrap();
        rig.finish_maintenance();
    }
}

#[test]
fn a_lost_table_is_recomputed_by_replaying_the_log() {
    let mut rig = Rig::after(&mut Traffic::new(7), 50);
    let contents = |rig: &Rig| -> Vec<_> {
        let files = rig.disk.list().unwrap().into_iter();
        files
            .map(|file| (file, rig.disk.edit(file, |bytes| bytes.clone())))
            .collect()
    };
    let before = contents(&rig);
    for (file, _) in before
        .iter()
        .filter(|(file, _)| matches!(file, FileName::Table(_)))
    {
        rig.disk.remove(*file).unwrap();
    }
    for batch in rig.reopen(None, 2).unwrap() {
        rig.replay(&batch).unwrap();
        rig.finish_maintenance();
    }
    assert!(contents(&rig) == before);
}

#[test]
fn maintenance_tasks_whose_writes_fail_go_on_later_and_write_the_same() {
    let traffic = &mut Traffic::new(8);
    let mut rig = Rig::after(traffic, 60);
    let expected = std::mem::take(&mut rig.checkpoints);
    let mut failures = 0;
    for batch in rig.reopen(None, 2).unwrap() {
        rig.replay(&batch).unwrap();
        loop {
            rig.disk.set_full(traffic.rng.bool());
            match rig.step_task(&mut traffic.rng) {
                Ok(true) => {}
                Ok(false) => break,
                Err(fault) => failures += usize::from(matches!(fault, Fault::Write(_))),
            }
        }
    }
    assert!(failures > 50);
    assert_eq!(rig.checkpoints, expected);
}

#[test]
fn a_committed_entry_that_makes_no_sense_only_holds_its_place() {
    let traffic = &mut Traffic::new(9);
    let source = Rig::after(traffic, 300);
    let mut rig = Rig::new(TINY);
    for (batch, _) in &source.log {
        let payloads: Vec<_> = batch
            .blocks()
            .iter()
            .flat_map(|it| it.entries())
            .map(|it| it.payload)
            .collect();
        let mut garbled = Vec::new();
        for payload in &payloads {
            let rng = &mut traffic.rng;
            let mut payload = payload.to_vec();
            let place = rng.usize(..payload.len());
            match rng.u8(..24) {
                0 => payload.truncate(place),
                1 => payload[place] = rng.u8(..),
                2 => payload[0] = rng.u8(..4),
                3 => payload = rng.choice(&payloads).unwrap().to_vec(),
                _ => {}
            }
            garbled.push(payload);
        }
        // Some garbled payloads look like entries of an unknown kind, at which a replica would
        // stop. Replace those with empty payloads.
        let resolved = loop {
            let mut writer = BatchWriter::new(
                rig.store.ledger(),
                rig.head(),
                View(1),
                batch.stamp().time,
                garbled.len(),
            );
            garbled
                .iter()
                .for_each(|payload| _ = writer.push(&[payload]));
            let resolved = rig.state_machine.resolve(writer.finish()).unwrap();
            let Some(position) = resolved.unknown_entry() else {
                break resolved;
            };
            garbled[(position - batch.stamp().first) as usize].clear();
        };
        let request_results = rig.writer.apply(&resolved).unwrap();
        rig.append(resolved.batch().clone(), request_results);
        rig.finish_maintenance();
    }

    let mut log = Vec::new();
    while log.len() < source.model.log.len() {
        let query = Query::Log {
            after: Position(log.len() as u64),
            limit: 100,
        };
        let Found::Log { entries, .. } = rig
            .state_machine
            .query(Caller::Operator, &query)
            .unwrap()
            .found
        else {
            panic!()
        };
        log.extend(entries);
    }
    assert!(
        log.iter()
            .map(|entry| entry.position.0)
            .eq(1..=log.len() as u64)
    );
    let ids: Vec<_> = log
        .iter()
        .filter_map(transfer_of)
        .map(|it| it.id)
        .filter(|&id| id != TransferId::NIL)
        .collect();
    assert!(ids.len() > 100 && log.iter().filter(|entry| entry.result.is_none()).count() > 100);
    rig.model.log = log;
    rig.check_query(Caller::Operator, &Query::Transfers(ids))
        .unwrap();
}
