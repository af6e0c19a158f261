//! Tests of reads from the replicas' records, which a backup makes while sites are distant.

use mendlog_vsr::ReadId;

use crate::*;

/// A distant backup that has committed five blocks, and has asked about one read.
fn reader() -> (Rig, ReadId) {
    let mut rig = Rig::backup();
    rig.log_state.commit = head(5);
    let reached = Message::Reached {
        view: THEIRS,
        ack: Some(head(5)),
        recorded: 5,
    };
    let read = rig.hear(2, reached).wait(5).node.begin_query();
    assert_eq!(rig.wait(1).sent("read-records").len(), 1);
    (rig, read)
}

fn answer(read: ReadId, blocks: u64, is_caught_up: bool) -> Message {
    Message::ReadRecordsOk {
        asker: ME,
        read,
        view: THEIRS,
        blocks,
        is_caught_up,
    }
}

#[test]
fn a_read_needs_the_records_of_four_replicas_of_which_three_have_caught_up() {
    for caught_up in [&[true, true, false][..], &[false, false, true, true]] {
        let (mut rig, read) = reader();
        for (peer, &is_caught_up) in (2..).zip(caught_up) {
            assert_eq!(rig.node.query_bound(read), None);
            let answer = answer(read, 5, is_caught_up);
            rig.hear(peer, answer.clone()).hear(peer, answer);
        }
        assert_eq!(rig.node.query_bound(read), Some(5));
        assert_eq!(rig.node.read_index(read), None);
        let later = rig.node.begin_query();
        assert_eq!(rig.node.query_bound(later), None);
    }
}

#[test]
fn a_read_waits_for_the_furthest_record_or_else_for_the_primarys_index() {
    for is_committed in [true, false] {
        let (mut rig, read) = reader();
        for (peer, blocks) in [(2, 5), (3, 7), (4, 5)] {
            rig.hear(peer, answer(read, blocks, true));
        }
        assert_eq!(rig.node.query_bound(read), None);
        assert!(!rig.wait(2 * HEARTBEAT).sent("read-index").is_empty());
        if is_committed {
            rig.hold(THEIRS, head(7));
            rig.log_state.commit = head(7);
            assert_eq!(rig.wait(1).node.query_bound(read), Some(7));
        } else {
            let index = Message::ReadIndexOk {
                asker: ME,
                read,
                view: THEIRS,
                commit: head(5),
            };
            assert_eq!(rig.hear(2, index).node.query_bound(read), Some(5));
        }
    }
}

#[test]
fn a_restarted_replica_answers_a_read_with_all_that_it_may_have_recorded_before() {
    let (_, read) = reader();
    let mut rig = Rig::backup();
    assert_eq!(rig.log_state.durable.recorded, 0);
    rig.hear(3, Message::ReadRecords { asker: ME, read });
    assert_eq!(rig.sent("read-records-ok"), [answer(read, 5, true)]);
}
