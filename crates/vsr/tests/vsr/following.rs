//! Tests of the voter's and backup's roles, and of requests for a read index.

use crate::*;

const CANDIDATE: BootId = BootId(2);

#[test]
fn only_a_views_owner_can_start_it_or_lead_it() {
    let mut rig = Rig::new();
    rig.hear(
        3,
        Message::StartViewChange {
            asker: CANDIDATE,
            view: THEIRS,
        },
    )
    .hear(3, lead(THEIRS));

    assert_eq!(rig.node.hard_state().view, View(6));
}

#[test]
fn a_promise_is_repeated_and_confirmed_only_for_the_process_that_got_it() {
    let mut rig = Rig::new();
    let start_view_change = Message::StartViewChange {
        asker: CANDIDATE,
        view: THEIRS,
    };
    assert_eq!(
        rig.hear(2, start_view_change.clone())
            .wait(HEARTBEAT)
            .sent("do-view-change")
            .len(),
        1
    );
    assert_eq!(
        rig.hear(2, start_view_change).sent("do-view-change").len(),
        1
    );

    for (asker, view) in [(BootId(9), THEIRS), (CANDIDATE, View(2))] {
        for request in [
            Message::StartViewChange { asker, view },
            Message::ConfirmViewChange { asker, view },
        ] {
            assert_eq!(
                rig.hear(2, request).sent("refuse"),
                [Message::Refuse { view, seen: THEIRS }]
            );
        }
    }
    assert_eq!(
        rig.hear(
            2,
            Message::ConfirmViewChange {
                asker: CANDIDATE,
                view: THEIRS
            }
        )
        .sent("confirm-view-change-ok")
        .len(),
        1
    );
}

#[test]
fn a_promise_waits_for_its_flush_and_for_pending_log_writes() {
    let mut rig = Rig::new();
    rig.node.receive(
        ReplicaId(2),
        Message::StartViewChange {
            asker: CANDIDATE,
            view: THEIRS,
        },
        &rig.log_state,
    );
    rig.node.poll(&rig.log_state);
    rig.effects = rig.node.take_effects();
    rig.log_state.quiet = false;
    assert!(rig.wait(1).sent("do-view-change").is_empty());

    rig.log_state.quiet = true;
    assert_eq!(rig.wait(1).sent("do-view-change").len(), 1);
}

#[test]
fn a_backup_ignores_earlier_views_and_follows_later_ones() {
    let mut rig = Rig::backup();
    assert!(
        !rig.node.on_prepare(View(6), head(9), head(9))
            && rig.node.on_prepare(THEIRS, head(7), head(6))
    );
    let read = rig.node.begin_read();
    rig.hear(
        0,
        Message::ReadIndexOk {
            asker: ME,
            read,
            view: View(6),
            commit: head(8),
        },
    );
    let stale = Message::Heartbeat {
        view: View(6),
        start: head(5),
        counted: vec![],
        head: head(9),
        commit: head(9),
        round: 1,
        isolated: false,
    };
    rig.hear(0, stale);

    assert!(rig.has_committed(6) && !rig.has_committed(8) && !rig.has_committed(9));
    assert_eq!(
        rig.role_info(),
        RoleInfo::Backup {
            view: THEIRS,
            primary: ReplicaId(2),
            target: head(7)
        }
    );
    assert_eq!(rig.hear(3, lead(View(9))).node.active_view(), Some(View(9)));
}

#[test]
fn a_backup_suspects_its_primary_after_a_timeout_or_at_once_if_it_disconnects() {
    let lost = |rig: &mut Rig| rig.node.active_view().is_none();
    assert_eq!(Rig::backup().time_until(lost), TIMEOUT);

    let mut rig = Rig::backup();
    rig.node.disconnected(ReplicaId(3));
    assert!(!lost(rig.hear(0, Message::Resign { view: View(6) })));
    assert!(lost(rig.hear(2, Message::Resign { view: THEIRS })));

    rig.hear(2, lead(THEIRS)).node.disconnected(ReplicaId(2));
    assert!(lost(&mut rig));
}

#[test]
fn a_backup_grants_no_pre_vote_until_its_primary_is_nearly_overdue() {
    let pre_vote = || Message::PreVote {
        asker: CANDIDATE,
        sent: 0,
    };
    let supports = |rig: &mut Rig| !rig.hear(3, pre_vote()).sent("pre-vote-ok").is_empty();

    assert_eq!(Rig::backup().time_until(supports), TIMEOUT - HEARTBEAT);
    assert!(!supports(&mut Rig::primary()));
}

#[test]
fn time_that_a_node_spent_paused_does_not_count_toward_its_timeout() {
    let mut rig = Rig::backup();
    rig.now = rig.now + Duration::from_secs(60);

    assert_eq!(
        rig.time_until(|rig| rig.node.active_view().is_none()),
        TIMEOUT - 2 * HEARTBEAT + 1
    );
}

#[test]
fn an_empty_node_is_caught_up_only_once_its_superblock_no_longer_says_empty() {
    let mut rig = Rig::new();
    rig.log_state.durable.hard_state = HardState {
        view: THEIRS,
        log_view: THEIRS,
        lost_state: true,
        max_acked_blocks: None,
        vouched: None,
    };
    rig.hold(THEIRS, head(5));
    rig.node.receive(ReplicaId(2), lead(THEIRS), &rig.log_state);
    rig.node.poll(&rig.log_state);
    assert!(!rig.node.is_caught_up());

    assert!(rig.wait(1).node.is_caught_up());
}

#[test]
fn reads_share_a_read_index_request_which_is_repeated_until_it_is_answered() {
    let mut rig = Rig::backup();
    let read = rig.wait(5).node.begin_read();
    assert_eq!(rig.node.begin_read(), read);
    assert_eq!(
        rig.wait(1).sent("read-index"),
        [Message::ReadIndex { asker: ME, read }]
    );
    assert_eq!(
        rig.time_until(|rig| !rig.sent("read-index").is_empty()),
        2 * HEARTBEAT
    );
    assert_eq!(
        rig.hear(3, lead(View(9))).sent("read-index").len(),
        1,
        "a new primary is asked at once"
    );

    // An answer to a request that has not been sent, and a repeated answer, change nothing.
    let later = rig.node.begin_read();
    let grant = |read, blocks| Message::ReadIndexOk {
        asker: ME,
        read,
        view: View(9),
        commit: head(blocks),
    };
    rig.hear(3, grant(later, 3))
        .hear(3, grant(read, 5))
        .hear(3, grant(read, 4));
    assert_eq!(
        (rig.node.read_index(read), rig.node.read_index(later)),
        (Some(head(5)), None)
    );

    assert_eq!(rig.poll(), Duration::from_millis(1));
    assert!(
        rig.wait(1)
            .hear(3, grant(later, 5))
            .sent("read-index")
            .len()
            == 1
    );
    assert!(rig.wait(3 * HEARTBEAT).sent("read-index").is_empty());
}
