//! Runs each fuzz target on fixed inputs, and checks that they reach the states that the target is
//! meant to cover.

use std::collections::BTreeSet;
use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use mendlog_fuzz::{FURTHER_KINDS, MESSAGE_KINDS, Target};
use mendlog_sim::Rng;

fn fuzz(name: &str, inputs: u64, expected: &[&str]) {
    let target = Target::named(name).unwrap();
    let mut reached = BTreeSet::new();
    let mut failed = Vec::new();
    for seed in 0..inputs {
        let mut bytes = [0; 256];
        Rng::new(seed).fork().fill(&mut bytes);
        match catch_unwind(|| target.run(&bytes)) {
            Ok(more) => reached.extend(more),
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "{name} failed on seeds {failed:?}");
    let missed: Vec<_> = expected
        .iter()
        .filter(|&&what| !reached.contains(what))
        .collect();
    assert!(missed.is_empty(), "{name} never reached {missed:?}");
}

#[test]
fn a_request_is_refused_or_read_exactly() {
    fuzz("requests", 20_000, &["request"]);
}

#[test]
fn a_compact_transfer_is_refused_or_comes_back_from_both_forms() {
    fuzz("compact", 50_000, &["refused", "dated", "undated"]);
}

#[test]
fn an_edited_packed_batch_is_refused_or_is_the_one_that_was_sent() {
    fuzz("packed", 2_000, &["refused", "batch"]);
}

#[test]
fn corrupted_blocks_splice_into_the_original_or_into_nothing() {
    fuzz("blocks", 1_000, &["batch", "spliced", "lost"]);
}

#[test]
fn edited_attachments_are_refused_or_read() {
    fuzz(
        "messages",
        3_000,
        &["request", "spliced", "lost", "entries"],
    );
}

#[test]
fn an_edited_receipt_or_consistency_proof_is_refused() {
    fuzz("receipts", 3_000, &["receipt", "consistency"]);
}

#[test]
fn any_log_can_be_applied_and_checkpointed() {
    fuzz("log", 500, &["entries"]);
}

#[test]
fn a_corrupted_checkpoint_with_valid_hashes_causes_no_panic() {
    fuzz(
        "tables",
        2_000,
        &[
            "Manifest",
            "Snapshot",
            "Run",
            "SegmentIndex",
            "AccountTable",
        ],
    );
}

#[test]
fn forged_messages_and_superblocks_panic_no_replica_in_any_role() {
    let others = [
        "superblock",
        "Primary",
        "Backup",
        "ChangingView",
        "Recovering",
    ];
    let reached = [&MESSAGE_KINDS[..], &others].concat();
    fuzz("cluster", 600, &reached);
}

#[test]
fn forged_messages_about_stores_machines_clocks_and_records_panic_no_replica() {
    fuzz("equipped", 150, &FURTHER_KINDS);
}

/// Each file in `regressions/` is an input that once failed. The file's name starts with the name
/// of its fuzz target.
#[test]
fn inputs_that_once_failed_pass() {
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions")).unwrap() {
        let path = file.unwrap().path();
        let name = path.file_name().unwrap().to_str().unwrap();
        println!("{name}");
        Target::named(name.split('-').next().unwrap())
            .unwrap()
            .run(&fs::read(&path).unwrap());
    }
}
