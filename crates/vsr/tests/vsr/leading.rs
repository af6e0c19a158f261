//! Tests of the primary's role.

use crate::*;

fn has_resigned(rig: &mut Rig) -> bool {
    rig.role_info() == RoleInfo::None
}

/// Runs a primary that has an uncommitted sixth block. Returns how many milliseconds pass until it
/// resigns, or `None` if it does not resign. Each millisecond, three backups send it a `PrepareOk`,
/// with the block count and progress that `follow` returns for the elapsed time.
fn tenure(mut rig: Rig, follow: impl Fn(u64) -> (u64, Progress)) -> Option<u64> {
    rig.hold(OURS, head(rig.log_state.durable.head.blocks.max(6)));
    (1..20 * TIMEOUT).find(|&elapsed| {
        let (received, progress) = follow(elapsed);
        (2..5).for_each(|peer| {
            _ = rig.hear(
                peer,
                Message::PrepareOk {
                    view: OURS,
                    received,
                    progress,
                },
            )
        });
        has_resigned(rig.wait(1))
    })
}

fn acking(blocks: u64) -> Progress {
    Progress::CaughtUp {
        round: 0,
        ack: Some(head(blocks)),
    }
}

#[test]
fn acks_for_another_view_commit_nothing() {
    let mut rig = Rig::primary();
    rig.hold(OURS, head(6));

    assert!(!rig.acked_by([2, 3, 4], View(1), 6).has_committed(6));
    assert!(rig.acked_by([2, 3, 4], OURS, 6).has_committed(6));
}

#[test]
fn a_batch_commits_once_four_that_have_acked_in_the_view_have_recorded_it() {
    let mut rig = Rig::primary();
    rig.hold(OURS, head(6));
    rig.only_acked_by([2, 3, 4], OURS, 6);

    assert!(!rig.recorded_by([0, 1, 2, 3, 5]).has_committed(6));
    assert!(rig.recorded_by([4]).has_committed(6));
}

#[test]
fn a_view_is_established_once_its_starting_log_is_acked_and_its_primary_is_caught_up() {
    let established = |rig: &Rig| {
        matches!(
            rig.role_info(),
            RoleInfo::Primary {
                established: true,
                ..
            }
        )
    };
    let mut rig = Rig::candidate();
    assert!(!established(
        rig.elect(|replica| report(replica, 5))
            .acked_by([2, 3, 4, 5], OURS, 4)
    ));

    let mut rig = Rig::candidate();
    rig.log_state.checked = false;
    assert!(
        !rig.elect(|replica| report(replica, 5))
            .acked_by([2, 3, 4], OURS, 5)
            .has_committed(5)
    );
    assert!(!established(rig.acked_by([5], OURS, 5)) && rig.has_committed(5));
}

#[test]
fn a_primary_resigns_when_it_hears_no_majority() {
    let mut rig = Rig::primary();
    assert_eq!(
        rig.time_until(|rig| has_resigned(rig.acked_by([2, 3], OURS, 5))),
        TIMEOUT
    );
}

#[test]
fn a_primary_resigns_when_too_few_are_caught_up_for_the_rest_to_rejoin() {
    let restarted = Message::PrepareOk {
        view: OURS,
        received: 5,
        progress: Progress::Suspect {
            boot: BootId(99),
            round: 0,
        },
    };
    let mut rig = Rig::primary();

    assert!(!has_resigned(
        [0, 2, 3]
            .into_iter()
            .fold(&mut rig, |rig, peer| rig.hear(peer, restarted.clone()))
    ));
    assert!(has_resigned(rig.hear(4, restarted)));
}

#[test]
fn a_primary_resigns_when_nothing_commits_unless_writes_are_halted_or_backups_are_catching_up() {
    assert_eq!(
        tenure(Rig::primary(), |_| (5, acking(5))),
        Some(6 * TIMEOUT + 1)
    );
    assert_eq!(
        tenure(Rig::primary(), |elapsed| (5 + elapsed / TIMEOUT, acking(5))),
        Some(6 * TIMEOUT + 1)
    );

    let mut halted = Rig::primary();
    halted.log_state.halted = true;
    assert_eq!(tenure(halted, |_| (5, acking(5))), None);

    let copying = |elapsed| (elapsed / (5 * TIMEOUT), acking(5));
    assert_eq!(tenure(Rig::primary(), copying), None);
    assert_eq!(
        tenure(Rig::primary(), |_| (2, acking(5))),
        Some(6 * TIMEOUT + 1)
    );
}

#[test]
fn a_refusal_deposes_a_primary_only_if_its_sender_has_seen_a_later_view() {
    let mut rig = Rig::primary();
    assert!(!has_resigned(rig.hear(
        2,
        Message::Refuse {
            view: OURS,
            seen: OURS
        }
    )));
    assert!(has_resigned(rig.hear(
        2,
        Message::Refuse {
            view: OURS,
            seen: THEIRS
        }
    )));
}

#[test]
fn a_primary_sends_batches_only_to_backups_that_could_use_them() {
    let mut rig = Rig::primary();
    rig.wait(TIMEOUT - 1)
        .acked_by([2, 3], OURS, 5)
        .acked_by([4], OURS, 3)
        .wait(1);

    // Replicas 0 and 5 are silent, but were not behind when last heard. Replica 4 is too far behind
    // to use the next batch.
    assert_eq!(
        rig.node.backups_with(5),
        [0, 2, 3, 5].map(ReplicaId).into_iter().collect()
    );
}

#[test]
fn a_read_brings_the_next_round_forward_once() {
    let mut rig = Rig::primary();
    let read = rig.node.begin_read();
    let rounds = |rig: &mut Rig| rig.sent("heartbeat").len();
    rig.hear(
        2,
        Message::ReadIndex {
            asker: BootId(2),
            read,
        },
    );

    assert_eq!(
        (rounds(&mut rig), rig.poll()),
        (1, Duration::from_millis(1))
    );
    assert_eq!(rounds(rig.wait(1)), 1);
    assert_eq!(rig.time_until(|rig| rounds(rig) > 0), HEARTBEAT);
}
