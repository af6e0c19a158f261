//! A replica's estimate of the queue on its own link, by which its feeds give way to commits.

use std::time::Duration;

use mendlog_replica::{Call, Reply};
use mendlog_sim::{Cluster, millis, seconds};

use crate::fixtures::*;

/// Measures for a tenth of a second, as the server does while feeds are behind.
fn link_delay(cluster: &mut Cluster, replica: u8) -> Duration {
    for _ in 0..5 {
        cluster.ask(replica, Call::LinkDelay).unwrap();
        cluster.run_for(millis(20));
    }
    match cluster.ask(replica, Call::LinkDelay) {
        Ok(Reply::LinkDelay(delay)) => delay,
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_the_replica_whose_link_has_a_queue_reports_one_and_only_while_it_lasts() {
    for queued in [A, C] {
        let mut cluster = six();
        let others = cluster.all_but([queued]);
        cluster
            .run_for(seconds(1))
            .delay([queued], others.clone(), millis(15));
        assert!((millis(13)..millis(17)).contains(&link_delay(&mut cluster, queued)));
        assert!(link_delay(&mut cluster, B) < millis(2));

        cluster.delay([queued], others, Duration::ZERO);
        assert!(link_delay(&mut cluster, queued) < millis(2));
    }
}

#[test]
fn a_silent_site_does_not_hide_a_queue() {
    let mut cluster = six();
    cluster.run_for(seconds(1)).partition([E, F]);
    cluster
        .run_for(millis(100))
        .delay([A], [B, C, D], millis(15));
    assert!(link_delay(&mut cluster, A) > millis(13));
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue_for_ever() {
    let mut cluster = six();
    cluster
        .run_for(seconds(1))
        .delay([C], [A, B, D, E, F], millis(15));
    assert!(link_delay(cluster.run_for(seconds(61)), C) < millis(2));
}

#[test]
fn a_batch_is_packed_for_a_neighbour_only_after_a_queue_that_lasts() {
    let mut cluster = six();
    for site in [[A, B], [C, D], [E, F]] {
        let others = cluster.all_but(site);
        cluster.delay(site, others, millis(10));
    }
    cluster.run_for(seconds(61));
    let mut packed_after = |queue, time| {
        cluster
            .delay([A], [B], queue)
            .delay([A], [C, D, E, F], millis(10) + queue);
        cluster.run_for(time).world.machines[usize::from(A)].packed_links()
    };
    assert_eq!(packed_after(millis(8), millis(100)), Some(4));
    assert_eq!(packed_after(Duration::ZERO, seconds(1)), Some(4));
    assert_eq!(packed_after(millis(8), seconds(1)), Some(5));
    assert_eq!(packed_after(Duration::ZERO, seconds(30)), Some(5));
    assert_eq!(packed_after(Duration::ZERO, seconds(31)), Some(4));
}
