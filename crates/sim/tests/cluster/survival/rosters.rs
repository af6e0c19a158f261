//! Rosters are written once and then leant on for ever, so they must outlast all that a chapter does.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Lane, Note};
use mendlog_sim::{Cluster, Harm, Mark, Paid, Setup, account, millis, transfer};
use mendlog_store::{FileName, VolumeKind};

use super::six_with_history;
use crate::cast::*;
use crate::found::volumes;

/// Six with five rosters that are older than both their checkpoints, and a payment between two of those.
fn six_with_rosters() -> (Cluster, Paid, Vec<FileName>) {
    let (mut cluster, _) = six_with_history();
    cluster.commit_all((5..=16).map(|id| Operation::Account(account(id))));
    let x = cluster.commit(transfer(7, 14, 100));
    let rosters = volumes(cluster.pass_blocks(9).assert_converges().settle(), VolumeKind::Roster);
    assert_eq!(rosters.len(), 5);
    (cluster, x, rosters)
}

fn has_recomputed(cluster: &Cluster) -> bool {
    cluster.noted(|note| matches!(note, Note::Recomputing(_)))
}

#[test]
fn a_replica_that_starts_with_a_damaged_roster_mends_that_one_block() {
    let (mut cluster, x, rosters) = six_with_rosters();
    cluster.crash([F]).damage_block([F], (rosters[2], 0), Harm::FlipBit).start([F]).assert_converges();

    assert_eq!(cluster.world.tally.reached(Mark::RosterBlockMended), 1);
    assert!(!has_recomputed(cluster.assert_verifies(F).assert_holds(x)));
}

#[test]
fn a_roster_that_is_lost_on_every_running_replica_is_written_again_with_no_replay() {
    let (mut cluster, x, rosters) = six_with_rosters();
    for roster in [rosters[0], rosters[3], rosters[4]] {
        cluster.damage_block(ALL, (roster, 0), Harm::Zero);
    }
    assert_eq!(cluster.verify(A).damage.len(), 3);

    assert!(!has_recomputed(cluster.assert_mends()));
    cluster.reboot(ALL).assert_serves().assert_holds(x);
}

#[test]
fn a_roster_that_is_lost_on_every_stopped_replica_is_made_again_from_the_log() {
    let (mut cluster, x, rosters) = six_with_rosters();
    cluster.crash(ALL).tamper(ALL, |drive| drive.medium.lose_file(rosters[2])).start(ALL);

    assert!(has_recomputed(cluster.assert_serves().assert_holds(x).assert_mends()));
}

#[test]
fn an_empty_replica_fetches_the_rosters_with_a_checkpoint() {
    let (mut cluster, x, rosters) = six_with_rosters();
    cluster.begin_rebuild(F).assert_converges().assert_verifies(F).assert_holds(x);

    assert!(rosters.iter().all(|roster| cluster.files(F).contains(roster)));
    assert_eq!(cluster.status(F).counters.found_damaged_blocks, 0, "a gap is not damage");
    assert_eq!(cluster.ask(F, Call::StateHash), cluster.ask(A, Call::StateHash));
}

#[test]
fn the_power_may_fail_at_any_write_from_a_roster_to_the_manifest_that_lists_it() {
    for writes in 0.. {
        let mut cluster = Cluster::with(Setup { seed: writes.into(), ..Setup::of(1).tiny() });
        let before = cluster.pass_blocks(5).settle().status(0).checkpoint;
        cluster.stall([0], Lane::Background).commit_all((5..=12).map(|id| Operation::Account(account(id))));
        let x = cluster.commit(transfer(7, 12, 100));
        cluster.crash_after([0], writes).unstall([0], Lane::Background).run_for(millis(200));
        if cluster.world.machine(ReplicaId(0)).is_up() {
            assert!(cluster.status(0).checkpoint > before && writes > 15, "only {writes} writes");
            break;
        }

        cluster.assert_verifies(0).start([0]).assert_holds(x).pass_blocks(4).settle();
        cluster.reboot([0]).assert_holds(x).assert_mends();
        assert!(volumes(&cluster, VolumeKind::Roster).len() == 4 && !has_recomputed(&cluster));
    }
}
