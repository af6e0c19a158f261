//! Narrow and lossy lines between sites slow the service, and no outage outlasts its cause.
//!
//! With a site down, 30,000 transfers a second need about 25 Mbit/s, or 15 if each batch crosses
//! the line only once.

use mendlog_replica::Tuning;
use mendlog_sim::flow::{LoadedSites, Service};
use mendlog_sim::{Cluster, millis, seconds};

use crate::fixtures::*;

const RATE: f64 = 30_000.0;

fn with_a_site_down() -> LoadedSites {
    LoadedSites::start(RATE, E..F + 1)
}

fn is_normal(service: &Service) -> bool {
    service.backlog < millis(150)
}

/// Injects a fault for 2 s while the only remaining line has little to spare.
fn resumes_on_a_narrow_line(
    fault: fn(&mut Cluster) -> &mut Cluster,
    cure: fn(&mut Cluster) -> &mut Cluster,
) {
    let mut sites = with_a_site_down();
    let before = sites.set_lines(26.0, 0.0).run_for(millis(500));
    assert!(is_normal(&before), "{before:?}");
    fault(sites.cluster());
    sites.run_for(seconds(2));
    cure(sites.cluster());
    let after = sites.run_for(seconds(12));
    assert!(is_normal(&after) && after.view_changes <= 2, "{after:?}");
    sites.finish();
}

#[test]
fn service_resumes_on_a_narrow_line_after_a_backup_pauses() {
    resumes_on_a_narrow_line(|it| it.pause([C]), |it| it.resume([C]));
}

#[test]
fn service_resumes_on_a_narrow_line_after_the_primary_restarts() {
    resumes_on_a_narrow_line(|it| it.crash([A]), |it| it.start([A]));
}

#[test]
fn service_resumes_on_a_narrow_line_after_it_is_cut() {
    resumes_on_a_narrow_line(|it| it.partition([A, B]), Cluster::heal);
}

/// The path between C and D carries `path` Mbit/s. Every batch is relayed, as under a heavier load.
fn with_a_narrow_path(lines: f64, path: f64) -> LoadedSites {
    let tuning = Tuning {
        relay_blocks: 1,
        ..Tuning::default()
    };
    let mut sites = LoadedSites::start_with(tuning, RATE, E..F + 1);
    sites.set_lines(lines, 0.0).run_for(seconds(1));
    sites.cluster().world.network.narrow_site(1, path);
    sites
}

#[test]
fn a_narrow_path_within_a_site_does_not_limit_the_cluster() {
    for path in [7.0, 4.0] {
        let mut sites = with_a_narrow_path(1000.0, path);
        let after = sites.run_for(seconds(4));
        assert!(is_normal(&after) && after.view_changes == 0, "{after:?}");
        sites.finish();
    }
}

#[test]
fn a_narrow_path_is_still_used_if_the_line_has_no_room_for_two_copies() {
    let mut sites = with_a_narrow_path(14.0, 9.0);
    sites.run_for(seconds(4));
    let later = sites.run_for(seconds(4));
    assert!(later.served >= 0.9 && later.view_changes == 0, "{later:?}");
    sites.finish();
}

/// Checks that a bad line still serves the share `least` of the load without a view change, and that
/// the backlog clears once the line is mended.
fn degrades_gently(mut sites: LoadedSites, megabits: f64, loss: f64, least: f64) {
    let during = sites.set_lines(megabits, loss).run_for(seconds(4));
    assert!(
        during.served >= least && during.view_changes == 0,
        "{during:?}"
    );
    let after = sites.set_lines(1000.0, 0.0).run_for(seconds(2));
    assert!(is_normal(&after) && after.view_changes == 0, "{after:?}");
    sites.finish();
}

#[test]
fn a_line_with_room_for_three_quarters_of_the_load_carries_most_of_that() {
    degrades_gently(with_a_site_down(), 11.0, 0.0, 0.65);
}

#[test]
fn a_line_with_room_for_a_quarter_of_the_load_carries_most_of_that() {
    degrades_gently(with_a_site_down(), 3.7, 0.0, 0.2);
}

#[test]
fn a_lossy_line_causes_no_view_change_with_a_site_down() {
    degrades_gently(with_a_site_down(), 1000.0, 0.02, 0.8);
}

#[test]
fn loss_on_every_line_causes_no_view_change() {
    degrades_gently(LoadedSites::start(RATE, 0..0), 1000.0, 0.02, 0.6);
}
