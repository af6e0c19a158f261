//! Tests of how many disk reads a bank's feed costs, and of whether a cursor gets its pages from
//! the in-memory tail or from the disk. The simulator's tests check the pages' contents.

use std::sync::Arc;

use mendlog_base::Position;
use mendlog_ledger::{Account, AccountId, BankId, Caller, Currency, Operation};
use mendlog_state::feed::{Backlog, Cursor, Page, Tail};
use mendlog_state::{Manifest, StateMachine};
use mendlog_store::{Disk, Geometry, LedgerId, Store};

use crate::rig::Rig;
use crate::traffic::{payment, request};

const BANKS: u64 = 50;
/// A bank that has an account, and is paid only occasionally.
const QUIET_BANK: u64 = BANKS + 1;

fn bank(number: u64) -> Caller {
    Caller::Bank(BankId(number as u32))
}

/// Creates a rig in which bank N owns account N.
fn rig_with_banks() -> Rig {
    rig_with_banks_in(Geometry::default())
}

fn rig_with_banks_in(geometry: Geometry) -> Rig {
    let mut rig = Rig::new(geometry);
    let open = |id| Account {
        id: AccountId(id),
        bank: BankId(id as u32),
        currency: Currency(*b"GBP"),
        overdraft_limit: 1 << 40,
    };
    rig.commit(&[request(
        1,
        1,
        (1..=QUIET_BANK).map(open).map(Operation::Account),
    )]);
    rig
}

/// Commits one request of `count` transfers, the first of which pays [`QUIET_BANK`].
fn pay(rig: &mut Rig, count: u64) {
    pay_without_maintenance(rig, count);
    rig.finish_maintenance();
}

fn pay_without_maintenance(rig: &mut Rig, count: u64) {
    let first = rig.head().position.0 + 1;
    let credit = |nth| {
        if nth == first {
            QUIET_BANK
        } else {
            (nth + 7) % BANKS + 1
        }
    };
    let transfers =
        (first..first + count).map(|nth| payment(nth.into(), nth % BANKS + 1, credit(nth)));
    rig.commit(&[request(1, first, transfers)]);
}

fn read_history(state_machine: &StateMachine, cursor: &mut Cursor) -> Page {
    cursor
        .on_answer(state_machine.query(cursor.feed(), &cursor.query()).unwrap())
        .unwrap()
}

fn fill(tail: &mut Tail, state_machine: &StateMachine) -> bool {
    tail.push(state_machine.read_tail(tail.next_after()).unwrap())
        .follows
}

#[test]
fn a_bank_that_is_far_behind_reads_only_the_blocks_with_its_own_entries() {
    let mut rig = rig_with_banks();
    (0..20).for_each(|_| pay(&mut rig, 10_000));
    let mut cursor = Cursor::new(bank(QUIET_BANK), Position(0), None, false);

    let mut page = None;
    let reads = rig.reads_during(|| page = Some(read_history(&rig.state_machine, &mut cursor)));

    assert_eq!(
        page.map(|page| (page.entries.len(), page.through)),
        Some((21, rig.head().position))
    );
    assert!(cursor.is_finished());
    // The store has no cache, so each entry in the feed costs reads of its log block, of its row in
    // the segment index, and of the index's Merkle tree nodes above that row.
    assert!(
        rig.head().blocks > 1500 && reads < 150,
        "{reads} reads in {} blocks",
        rig.head().blocks
    );
}

#[test]
fn banks_that_catch_up_together_share_their_reads_of_a_log_that_is_larger_than_the_cache() {
    const CACHE_BLOCKS: usize = 2400;
    let mut rig = rig_with_banks();
    (0..40).for_each(|_| pay(&mut rig, 10_000));
    let blocks = rig.head().blocks as usize;
    assert!(blocks > CACHE_BLOCKS);
    let disk: Arc<dyn Disk> = rig.disk.clone();
    let store = Store::new(disk, LedgerId(7), Geometry::default(), CACHE_BLOCKS);
    let checkpoint = rig.checkpoints.values().last().copied();
    let manifest = checkpoint.map(|checkpoint| Manifest::read(&store, checkpoint).unwrap());
    rig.adopt(StateMachine::open(&store, manifest, 1).finish().unwrap());
    let log = rig.log.clone();
    let unapplied = log
        .iter()
        .filter(|(batch, _)| checkpoint.is_none_or(|it| batch.start() >= it.head.blocks));
    unapplied.for_each(|(batch, _)| rig.replay(batch).unwrap());

    // Each of these banks has an entry in every block.
    let mut cursors: Vec<_> = (1..=10)
        .map(|number| Cursor::new(bank(number), Position(0), None, false))
        .collect();
    let reads = rig.reads_during(|| {
        while !cursors.is_empty() {
            cursors
                .iter_mut()
                .for_each(|cursor| _ = read_history(&rig.state_machine, cursor));
            cursors.retain(|cursor| !cursor.is_finished());
        }
    });
    assert!(reads < blocks * 3 / 2, "{reads} reads of {blocks} blocks");
}

#[test]
fn the_first_page_is_never_from_the_tail_which_may_be_behind() {
    let mut rig = rig_with_banks();
    let mut tail = Tail::default();
    fill(&mut tail, &rig.state_machine);
    let mut cursor = Cursor::new(bank(QUIET_BANK), rig.head().position, None, true);
    pay(&mut rig, 10);

    assert_eq!(cursor.read_tail(&tail), None);
    assert_eq!(
        read_history(&rig.state_machine, &mut cursor).entries.len(),
        1
    );
    // The cursor is now ahead of the newest entry in the in-memory tail, so reading the tail must
    // not move the cursor back.
    assert_eq!(
        cursor.read_tail(&tail),
        Some(Page {
            entries: Vec::new(),
            through: rig.head().position
        })
    );
}

#[test]
fn a_tail_keeps_only_its_capacity_and_says_when_it_cannot_answer() {
    let mut rig = rig_with_banks();
    let mut tail = Tail::with_capacity(25);
    assert!(!fill(&mut tail, &rig.state_machine));
    let mut slow = Cursor::new(bank(QUIET_BANK), Position(0), None, true);
    read_history(&rig.state_machine, &mut slow);

    for _ in 0..2 {
        pay(&mut rig, 10);
        assert!(fill(&mut tail, &rig.state_machine));
    }
    assert_eq!(slow.clone().read_tail(&tail).unwrap().entries.len(), 2);
    pay(&mut rig, 10);
    fill(&mut tail, &rig.state_machine);
    assert_eq!(slow.read_tail(&tail), None);
    assert_eq!(read_history(&rig.state_machine, &mut slow).entries.len(), 3);
    assert!(slow.read_tail(&tail).is_some());
}

#[test]
fn a_tail_keeps_the_last_seconds_of_a_busy_log_and_then_shrinks() {
    let mut rig = rig_with_banks();
    let mut tail = Tail::default();
    fill(&mut tail, &rig.state_machine);
    let mut stalled = Cursor::new(bank(QUIET_BANK), Position(0), None, true);
    read_history(&rig.state_machine, &mut stalled);

    // The rig's batches are 200 ms apart.
    for _ in 0..16 {
        pay_without_maintenance(&mut rig, 10_000);
        while tail.through() < Some(rig.head().position) {
            assert!(fill(&mut tail, &rig.state_machine));
        }
    }
    assert!(rig.head().position.0 > Tail::CAPACITY as u64);
    assert_eq!(stalled.clone().read_tail(&tail).unwrap().entries.len(), 16);

    for _ in 0..20 {
        pay(&mut rig, 1);
        fill(&mut tail, &rig.state_machine);
    }
    assert_eq!(stalled.read_tail(&tail), None);
    assert!(tail.bytes() < 32 << 20);
}

/// Logs 400,000 transfers, most of which are then in segments on the disk.
fn pay_through_several_segments(rig: &mut Rig) {
    (0..40).for_each(|_| pay(rig, 10_000));
    assert!(rig.head().blocks > u64::from(SHORT_SEGMENTS.segment_blocks) * 3);
}

const SHORT_SEGMENTS: Geometry = Geometry {
    segment_blocks: 512,
    ..Geometry::STANDARD
};

#[test]
fn a_tail_that_was_not_read_while_segments_were_written_keeps_its_followers() {
    let mut rig = rig_with_banks_in(SHORT_SEGMENTS);
    let mut tail = Tail::default();
    fill(&mut tail, &rig.state_machine);
    let mut cursor = Cursor::new(bank(QUIET_BANK), Position(0), None, true);
    read_history(&rig.state_machine, &mut cursor);
    pay_through_several_segments(&mut rig);

    let mut entries = 0;
    while tail.through() < Some(rig.head().position) {
        assert!(fill(&mut tail, &rig.state_machine));
        entries += cursor.read_tail(&tail).unwrap().entries.len();
    }
    assert_eq!(entries, 40);
}

#[test]
fn a_tail_that_falls_too_far_behind_starts_again_and_skips_nothing() {
    let mut rig = rig_with_banks_in(SHORT_SEGMENTS);
    let mut tail = Tail::with_capacity(300_000);
    fill(&mut tail, &rig.state_machine);
    let mut cursor = Cursor::new(bank(QUIET_BANK), Position(0), None, true);
    read_history(&rig.state_machine, &mut cursor);
    pay_through_several_segments(&mut rig);

    assert!(fill(&mut tail, &rig.state_machine));
    assert_eq!(tail.next_after(), None);
    // Whatever the reason for a gap, nothing from before it stays.
    let mut roomy = Tail::default();
    roomy.push(
        rig.state_machine
            .read_tail(Some(cursor.position()))
            .unwrap(),
    );
    assert!(
        !roomy
            .push(rig.state_machine.read_tail(None).unwrap())
            .follows
    );
    assert_eq!(cursor.read_tail(&roomy), None);
}

#[test]
fn followers_behind_the_tail_share_chunks_and_get_what_history_gives() {
    let mut rig = rig_with_banks_in(SHORT_SEGMENTS);
    pay_through_several_segments(&mut rig);
    let machine = &rig.state_machine;
    let mut tail = Tail::default();
    fill(&mut tail, machine);
    let mut backlog = Backlog::default();
    let mut loads = 0;

    // The first follower leaves a gap in the backlog for the others.
    for (feed, after) in [(bank(3), 300_001), (bank(QUIET_BANK), 5), (bank(9), 70_000)] {
        let mut cursor = Cursor::new(feed, Position(after), None, true);
        read_history(machine, &mut cursor);
        let mut alone = cursor.clone();
        let mut expected = Vec::new();
        while !alone.is_caught_up() {
            expected.extend(read_history(machine, &mut alone).entries);
        }
        let mut entries = Vec::new();
        while !cursor.is_caught_up() {
            while let Some(start) = backlog.missing(cursor.position()) {
                backlog.insert(machine.read_tail(Some(start)).unwrap());
                loads += 1;
            }
            entries.extend(cursor.read_backlog(&backlog, &tail).unwrap().entries);
        }
        assert!(entries.len() > 10 && entries == expected);
    }
    assert!(loads < 30, "{loads}");
}

#[test]
fn a_feed_that_does_not_follow_ends_where_the_log_did_when_it_began() {
    let mut rig = rig_with_banks();
    pay(&mut rig, 500);
    let end = rig.head().position;
    let mut cursor = Cursor::new(Caller::Operator, Position(0), None, false);
    let first = read_history(&rig.state_machine, &mut cursor);
    pay(&mut rig, 500);

    let second = read_history(&rig.state_machine, &mut cursor);
    assert!(cursor.is_finished());
    assert_eq!(
        (first.entries.len() + second.entries.len(), second.through),
        (end.0 as usize, end)
    );
}
