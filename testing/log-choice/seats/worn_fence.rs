//! The history in which two rebuilt members forget a change, and start the earlier membership again
//! with a lost site. Random histories seldom reach it.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_vsr::TrustLevel;

use super::Rule;
use super::cluster::{Cluster, World};
use super::member::Member;
use super::start::Start;
use crate::tally::{Outcome, Tally};

fn set(members: &[u8]) -> ReplicaSet {
    members.iter().copied().map(ReplicaId).collect()
}

fn cold_start<'a>(cluster: &Cluster, world: &'a World, up: &[u8]) -> Start<'a> {
    let restarted = |id: ReplicaId| cluster.members[id.index()].restarted();
    Start {
        world,
        up: set(up).iter().map(restarted).collect(),
        destroyed: None,
    }
}

fn commit(cluster: &mut Cluster, world: &World, touch: ReplicaSet) {
    touch
        .iter()
        .for_each(|id| cluster.follow(world, 0, id, touch));
    touch.iter().for_each(|id| cluster.record(world, 0, id));
}

fn play(without: Option<Rule>) -> Vec<Outcome> {
    let world = &mut World::new(6, without);
    let mut cluster = Cluster::found(world);
    let start = cold_start(&cluster, world, &[0, 1, 2, 3, 4, 5]);
    cluster.begin_view(world, ReplicaId(2), start.campaign(&start.up[2]).unwrap());
    commit(&mut cluster, world, ReplicaSet::all(6));

    // Members 4 and 5 are lost, and their seats go to 6 and 7.
    let stayers = set(&[0, 1, 2, 3]);
    for _ in 0..2 {
        cluster.change(world, 0, set(&[4, 5]));
        commit(&mut cluster, world, stayers);
        for id in stayers.iter() {
            cluster.apply(world, id);
            cluster.flush(world, id);
        }
        commit(
            &mut cluster,
            world,
            stayers.with(ReplicaId(6)).with(ReplicaId(7)),
        );
    }

    for id in [0, 1].map(ReplicaId) {
        cluster.members[id.index()] = Member::blank(id, TrustLevel::Empty, world.rosters.0[0]);
        commit(&mut cluster, world, stayers);
    }
    cluster.order(world, 0);
    commit(&mut cluster, world, set(&[2, 3, 6, 7]));
    assert_eq!(world.blocks.length(cluster.acknowledged), 3);

    let mut tally = Tally::default();
    let start = cold_start(&cluster, world, &[0, 1, 4, 5]);
    start.check(
        &start.campaign(&start.up[0]).unwrap(),
        cluster.acknowledged,
        &mut tally,
    );
    tally.within.into_keys().collect()
}

#[test]
fn an_entry_is_lost_if_members_catch_up_without_the_membership() {
    assert_eq!(play(Some(Rule::HoldToCatchUp)), [Outcome::Lost]);
    assert_eq!(play(None), [Outcome::Waited]);
}
