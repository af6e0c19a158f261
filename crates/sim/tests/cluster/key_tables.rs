//! The ID index from level 6: key tables that outlast the log, and hints that may collide.

use std::time::Duration;

use mendlog_base::Level;
use mendlog_ledger::Outcome;
use mendlog_replica::{Call, Event, Reply};
use mendlog_sim::{Cluster, Corruption, Paid, Setup, seconds, transfer};
use mendlog_state::index::key_table_name;
use mendlog_store::{FileName, TableKind};

use crate::fixtures::*;
use crate::id_window::{forget, outcome, with_window};
use crate::named_by_date::raise;
use crate::pruning::{archived, cut_off_from_archive, pass_epochs, prune};

const THREE: [u8; 3] = [A, B, C];

/// Gives hints so few bits that nearly every ID matches another's.
fn colliding(mut setup: Setup) -> Setup {
    setup.geometry.segment_blocks = 5;
    assert_eq!(setup.geometry.colliding_hint_bits(), Some(5));
    setup
}

fn pay(cluster: &mut Cluster, count: usize) -> Vec<Paid> {
    Vec::from_iter((0..count).map(|_| cluster.commit(transfer(1, 2, 1))))
}

/// Payments that are in the ID window, and whose log every replica has deleted.
fn pruned_payments() -> (Cluster, Vec<Paid>) {
    let mut cluster = Cluster::led_by(A, colliding(archived(3, Duration::ZERO)));
    let paid = pay(&mut cluster, 40);
    prune(pass_epochs(&mut cluster, 3), THREE, paid[39].position);
    (cluster, paid)
}

fn assert_only_these_are_duplicates(cluster: &mut Cluster, paid: &[Paid]) {
    for paid in paid {
        assert_eq!(outcome(cluster, paid.transfer), Outcome::DuplicateId);
        assert_eq!(outcome(cluster, transfer(1, 2, 1)), Outcome::Accepted);
    }
}

/// The segments whose key tables a replica has.
fn key_tables(cluster: &Cluster, replica: u8) -> Vec<u32> {
    let segment = |file| match file {
        FileName::Table(name) if name.kind == TableKind::Keys => Some(name.first),
        _ => None,
    };
    let mut segments = Vec::from_iter(cluster.files(replica).into_iter().filter_map(segment));
    segments.sort_unstable();
    segments
}

#[test]
fn ids_are_told_apart_with_neither_their_log_nor_the_archive() {
    let (mut cluster, paid) = pruned_payments();
    cluster.forbid_last_resorts();
    cluster.stop([C]).wipe([C]).start([C]).assert_converges();
    assert_eq!(key_tables(&cluster, C)[..3], [0, 1, 2]);
    cut_off_from_archive(cluster.reboot([A, B]).assert_converges(), THREE);

    assert_only_these_are_duplicates(&mut cluster, &paid);

    cut_off_from_archive(&mut cluster, []).assert_converges();
    assert_eq!(cluster.balance(2), 80);
}

#[test]
fn a_merged_key_table_that_is_lost_everywhere_is_made_again() {
    let (mut cluster, paid) = pruned_payments();
    let file = FileName::Table(key_table_name(5));
    for bucket in &cluster.world.buckets {
        assert!(!bucket.remove(&format!("{file}/")).is_empty());
    }
    cluster.crash(THREE);
    cluster.damage_block(THREE, (file, 0), Corruption::Zero);
    cluster.start(THREE).assert_serves();

    assert_only_these_are_duplicates(&mut cluster, &paid);

    assert!(cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
    cluster.assert_repairs();
}

#[test]
fn a_key_table_leaves_the_disk_with_its_epoch_and_is_recomputed_if_the_archive_loses_it() {
    let mut cluster = Cluster::led_by(A, colliding(with_window()));
    cluster.forbid_last_resorts();
    let request = cluster.request(transfer(1, 2, 1));
    let receipt = cluster.write(&request);
    forget(&mut cluster);
    cluster.reboot(THREE).assert_archived();
    assert!(key_tables(&cluster, C)[0] >= 8);
    for bucket in &cluster.world.buckets {
        assert!(!bucket.remove("/keys-00000000-00000001/").is_empty());
    }
    let retry = Call::Write(request);
    assert!(cluster.ask(C, retry.clone()).is_err());

    cluster.run_for(seconds(30));

    assert_eq!(cluster.ask(C, retry), Ok(Reply::Written(receipt)));
}

#[test]
fn key_tables_begin_with_the_first_epoch_after_the_raise() {
    let mut cluster = before_the_raise(colliding(Setup::of(3).tiny()));
    let mut paid = pay(&mut cluster, 45);
    assert_eq!(key_tables(&cluster, A), []);

    raise(&mut cluster, Level::V6);
    // A restart must not start the new layout in the middle of an epoch.
    for _ in 0..6 {
        paid.extend(pay(&mut cluster, 10));
        cluster.reboot([B]).assert_converges();
    }

    for replica in THREE {
        assert_eq!(key_tables(&cluster, replica)[..2], [16, 17]);
    }
    assert_only_these_are_duplicates(&mut cluster, &paid);
    paid.iter().for_each(|&it| _ = cluster.assert_holds(it));
    cluster.assert_guarantees_hold();
}
