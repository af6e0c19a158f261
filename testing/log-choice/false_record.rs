//! The history in which a record that rests only on flushes loses a later payment. Random histories
//! seldom reach it.

use mendlog_base::ReplicaId;
use mendlog_vsr::{Quorums, TrustLevel};

use crate::blocks::Blocks;
use crate::cluster::{Cluster, RecordRule};
use crate::election::{Election, Origin, Replica, Withheld};
use crate::tally::Tally;

const ALL: [u8; 6] = [0, 1, 2, 3, 4, 5];

/// Plays the history, and checks a last start of five witnesses, of which three have right disks.
pub fn play(rule: RecordRule) -> Tally {
    let blocks = &mut Blocks::default();
    let mut real = Cluster::found(Quorums::of(6), rule);
    start(&mut real, blocks, &ALL, 0);

    // Four replicas flush a payment, and the power fails when one has written its superblock.
    real.order(blocks);
    let [a, b, c, d, ..] = ALL.map(ReplicaId);
    assert!([a, b, c, d].into_iter().all(|id| real.flush(blocks, id)));
    real.follow(blocks, c, 0);
    real.record(blocks, c);
    for (id, is_intact) in [(a, false), (b, false), (d, true)] {
        real.restart_after_flush(id, is_intact);
    }

    // A copy keeps that payment. The real cluster drops it, as it may, and acknowledges another.
    let mut copy = Cluster::copy(Quorums::of(6), real.replicas.clone());
    start(&mut copy, blocks, &ALL, 5);
    start(&mut real, blocks, &[0, 1, 4, 5], 0);
    real.order(blocks);
    commit(&mut real, blocks, &[0, 1, 4, 5]);
    assert_eq!(blocks.show(real.acknowledged), "[2]");

    for id in [a, b] {
        real.replicas[id.index()] = Replica {
            origin: Origin::Copy,
            ..copy.replicas[id.index()].clone()
        };
    }
    let mut tally = Tally::default();
    let election = cold_election(&real, blocks, &[2, 0, 1, 3, 4]);
    tally.check(&election, real.acknowledged, true);
    tally
}

fn start(cluster: &mut Cluster, blocks: &Blocks, up: &[u8], failures: u64) {
    let election = cold_election(cluster, blocks, up);
    cluster.begin_view(&election, election.run(None), failures);
    commit(cluster, blocks, up);
}

fn commit(cluster: &mut Cluster, blocks: &Blocks, up: &[u8]) {
    for &id in up {
        cluster.follow(blocks, ReplicaId(id), 0);
    }
    for &id in up {
        cluster.record(blocks, ReplicaId(id));
    }
}

/// The first of `up` is the candidate.
fn cold_election<'a>(cluster: &Cluster, blocks: &'a Blocks, up: &[u8]) -> Election<'a> {
    let restarted = |&id: &u8| Replica {
        trust_level: TrustLevel::Suspect,
        ..cluster.replicas[usize::from(id)].clone()
    };
    Election {
        blocks,
        quorums: Quorums::of(6),
        up: up.iter().map(restarted).collect(),
        candidate: 0,
        destroyed: None,
        withheld: Withheld::Nothing,
    }
}
