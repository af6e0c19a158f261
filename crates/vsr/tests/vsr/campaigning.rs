//! Tests of the pre-vote and of the candidate's role.

use crate::*;

fn gives_up(rig: &mut Rig) -> bool {
    rig.role_info() == RoleInfo::None
}

#[test]
fn a_node_campaigns_only_with_recent_pre_votes_from_a_majority() {
    let mut rig = Rig::new();
    assert_eq!(
        rig.supported_by([2, 3], head(0))
            .wait(TIMEOUT)
            .supported_by([4, 5], head(0))
            .role_info(),
        RoleInfo::None
    );
    assert_eq!(
        rig.wait(TIMEOUT - 1).supported_by([0], head(0)).role_info(),
        RoleInfo::Candidate
    );
}

#[test]
fn a_node_that_is_too_far_behind_does_not_campaign() {
    assert_eq!(
        Rig::new()
            .supported_by([2, 3, 4], head(5 + REACH))
            .role_info(),
        RoleInfo::Candidate
    );
    assert_eq!(
        Rig::new()
            .supported_by([2, 3, 4], head(6 + REACH))
            .role_info(),
        RoleInfo::None
    );

    let far = |replica| Report {
        commit: head(6 + REACH),
        ..report(replica, 6 + REACH)
    };
    assert_eq!(
        Rig::candidate().promised(OURS, far).role_info(),
        RoleInfo::None
    );
}

#[test]
fn a_node_asks_for_pre_votes_in_its_turn_and_later_if_it_is_unfit_to_lead() {
    let asks_for_pre_votes = |rig: &mut Rig| !rig.sent("pre-vote").is_empty();
    // In the order of turns to campaign, replicas 3, 4, 5 and 0 come between the primary (replica
    // 2) and this one.
    assert_eq!(
        Rig::backup().time_until(asks_for_pre_votes),
        TIMEOUT + 4 * HEARTBEAT
    );

    let mut rig = Rig::backup();
    rig.log_state.unfit_to_lead = true;
    assert_eq!(
        rig.time_until(asks_for_pre_votes),
        7 * TIMEOUT + 4 * HEARTBEAT
    );
    assert_eq!(rig.time_until(asks_for_pre_votes), HEARTBEAT);
    assert_eq!(rig.wait(3).poll(), Duration::from_millis(HEARTBEAT - 3));
}

#[test]
fn answers_about_another_view_count_in_neither_round() {
    let mut rig = Rig::candidate();
    let same = |replica| report(replica, 5);
    assert!(
        rig.promised(View(1), same)
            .sent("confirm-view-change")
            .is_empty()
    );
    assert_eq!(
        rig.promised(OURS, same)
            .confirmations(View(1), same)
            .role_info(),
        RoleInfo::Candidate
    );

    assert!(matches!(
        rig.confirmations(OURS, same).role_info(),
        RoleInfo::Primary { .. }
    ));
    assert!(rig.effects.contains(&Effect::Leading {
        view: OURS,
        start: head(5),
        cold_start: false
    }));
}

#[test]
fn a_report_that_has_changed_by_round_two_ends_the_attempt_even_its_own() {
    let same = |replica| report(replica, 5);
    let longer = |replica| report(replica, 6);
    assert!(gives_up(
        Rig::candidate()
            .promised(OURS, same)
            .confirmations(OURS, longer)
    ));

    let mut rig = Rig::candidate();
    rig.promised(OURS, same).log_state.durable.head = head(6);
    assert!(gives_up(rig.confirmations(OURS, same)));
}

/// In a whole cluster, the commit points that voters have recorded usually decide this first.
#[test]
fn rule_8_a_view_starts_from_the_log_of_the_latest_view_and_not_from_the_longest() {
    let one_is_longer_but_earlier = |replica| match replica {
        2 => Report {
            log_view: View(5),
            ..report(2, 9)
        },
        _ => report(replica, 5),
    };
    let role = Rig::candidate()
        .elect(one_is_longer_but_earlier)
        .role_info();
    assert!(
        matches!(role, RoleInfo::Primary { start, .. } if start == head(5)),
        "{role:?}"
    );
}

#[test]
fn a_view_never_starts_from_less_than_a_voters_commit_point() {
    let later_but_short = |replica| match replica {
        2 => Report {
            commit: head(5),
            ..report(2, 5)
        },
        _ => Report {
            log_view: View(7),
            ..report(replica, 4)
        },
    };
    assert_eq!(
        Rig::candidate().elect(later_but_short).role_info(),
        RoleInfo::Candidate
    );
}

#[test]
fn a_view_change_lasts_a_timeout_and_with_a_majority_the_grace_period_too() {
    assert_eq!(Rig::candidate().time_until(gives_up), TIMEOUT);

    let empty = |replica| Report {
        trust_level: TrustLevel::Empty,
        ..report(replica, 0)
    };
    assert_eq!(
        Rig::candidate().promised(OURS, empty).time_until(gives_up),
        GRACE + TIMEOUT
    );
}

#[test]
fn a_slow_fetch_is_waited_for_but_not_for_ever() {
    let mut rig = Rig::candidate();
    for peer in 2..5 {
        rig.node.receive(
            ReplicaId(peer),
            Message::DoViewChange {
                asker: ME,
                view: OURS,
                report: report(peer, 5),
            },
            &rig.log_state,
        );
    }
    rig.node.poll(&rig.log_state);
    let fetch = Effect::Fetch {
        head: head(5),
        is_cold: false,
    };
    assert!(rig.node.take_effects().contains(&fetch));

    assert_eq!(rig.time_until(gives_up), 16 * TIMEOUT);
}

#[test]
fn a_refusal_of_its_own_view_ends_the_attempt_and_the_next_is_higher_than_any_seen() {
    let mut rig = Rig::candidate();
    assert!(!gives_up(rig.hear(
        2,
        Message::Refuse {
            view: View(1),
            seen: View(20)
        }
    )));
    assert!(gives_up(rig.hear(
        2,
        Message::Refuse {
            view: OURS,
            seen: OURS
        }
    )));

    assert_eq!(
        rig.wait(TIMEOUT)
            .supported_by([2, 3, 4], head(0))
            .node
            .hard_state()
            .view,
        View(25)
    );
}

#[test]
fn the_timeout_grows_as_view_changes_fail_until_one_succeeds() {
    let mut rig = Rig::new();
    let lengths = [0; 5].map(|_| {
        rig.wait(10 * TIMEOUT)
            .supported_by([2, 3, 4], head(0))
            .time_until(gives_up)
    });
    assert_eq!(lengths, [1, 1, 2, 2, 4].map(|times| times * TIMEOUT));

    rig.hear(2, lead(View(62))).wait(10 * TIMEOUT);
    assert_eq!(
        rig.supported_by([2, 3, 4], head(0)).time_until(gives_up),
        TIMEOUT
    );
}

#[test]
fn a_node_that_has_retired_resigns_and_never_campaigns_again() {
    let mut rig = Rig::primary();
    rig.node.retire();

    assert_eq!(
        rig.wait(10 * TIMEOUT)
            .supported_by([2, 3, 4], head(0))
            .role_info(),
        RoleInfo::None
    );
    assert_eq!(rig.sent("resign"), [Message::Resign { view: OURS }]);
    assert_eq!(rig.poll(), Duration::from_millis(HEARTBEAT));
}
