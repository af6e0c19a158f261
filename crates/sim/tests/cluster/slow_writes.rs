//! A slow write is reported with the stage that held it up.

use mendlog_replica::{Event, Lane, SlowWrite};
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};

use crate::fixtures::*;

#[test]
fn the_report_of_a_slow_write_blames_the_stage_that_stalled() {
    let lanes = [Lane::Superblock, Lane::Apply];
    for (stage, lane, kind) in [
        ("a primary", None, Some("pre-vote")),
        ("its batch", None, Some("forward")),
        ("the commit", Some(lanes[0]), None),
        ("the answer", Some(lanes[1]), None),
    ] {
        let mut setup = Setup::of(6);
        setup.tuning.slow_write = millis(200);
        let mut cluster = Cluster::led_by(A, setup);
        cluster.run_for(seconds(1)).commit(transfer(1, 2, 1));
        match (lane, kind) {
            (Some(lane), _) => cluster.stall(ALL, lane),
            (_, kind) => cluster.hold(Messages::of(kind.unwrap())),
        };
        if stage == "a primary" {
            cluster.crash([A]);
        }

        let call = cluster.submit(C, transfer(1, 2, 1));
        cluster.run_for(millis(400)).heal().release(Messages::all());
        for lane in lanes {
            cluster.unstall(ALL, lane);
        }
        assert!(cluster.response(call).is_ok());

        let Some(Event::SlowWrite(report)) = cluster.replica_events(C).last() else {
            panic!("no report of a wait for {stage}");
        };
        let nth = SlowWrite::STAGES.iter().position(|&it| it == stage);
        assert!(report.stages[nth.unwrap()] > millis(350), "{report}");
    }
}
