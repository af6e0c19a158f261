//! A power cut during the first write of a note.

use mendlog_replica::WaitKind;
use mendlog_sim::{Cluster, seconds, transfer};
use mendlog_store::{FileName, NoteKind};

use crate::fixtures::*;

/// Bug W269. The replica used to wait for three sound peers, which five replicas with two empty
/// disks never have.
#[test]
fn a_wait_that_was_never_fully_noted_does_not_keep_a_replica_from_starting() {
    let mut cluster = Cluster::of(5);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(A..=E).wipe([D, E]);
    cluster.start(A..=E).assert_waits(WaitKind::Log);

    cluster.run_for(seconds(2)).crash([A]).tamper([A], |drive| {
        let copy = |nth| FileName::Note(NoteKind::Wait, nth);
        drive.medium.make_unreadable((copy(0), 0));
        drive.medium.lose_file(copy(1));
    });

    let trouble = cluster.start([A]).run_for(seconds(30)).status(A).trouble;
    assert!(!trouble.contains("cannot read wait-"), "{trouble}");
    cluster.accept_log().assert_converges().assert_holds(paid);
}
