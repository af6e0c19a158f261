//! The metrics of replication, receipts and clocks.

use mendlog_replica::{Blocked, Role, Status, WireVersion};

use super::Page;
use crate::observe::Monitor;
use crate::observe::console_sample::role_name;
use crate::status::{lag, readiness};

pub(super) fn replication(page: &mut Page, monitor: &Monitor, status: &Status) {
    let roles = [
        Role::Primary,
        Role::Backup,
        Role::ChangingView,
        Role::Recovering,
    ];
    let in_touch = crate::status::in_touch(status, &monitor.config).iter();
    let in_touch = in_touch.filter(|&it| status.roster.is_seat(it)).count();
    page.labelled(
        "version",
        "1 for the version that is running",
        [(monitor.version, true)],
    );
    let offered = monitor.config.offered;
    let blocked = status.blocked.as_ref().map(Blocked::label);
    page.gauges(
        "blocked",
        "1 for the reason, if any, why this replica may not serve payments or reads",
        Blocked::labels().map(|it| ([("reason", it.to_owned())], f64::from(blocked == Some(it)))),
    );
    page.level(
        "waiting",
        "1 while this replica serves nothing, or no holds, because something is in doubt; its status names the command that ends the wait",
        status.wait.is_some(),
    );
    page.level(
        "level",
        "The ledger's level, as far as this replica knows",
        status.level.0,
    );
    page.level(
        "offered_level",
        "The highest level that this replica can run at",
        offered.0,
    );
    page.level(
        "oldest_wire_version",
        "The oldest wire version that this replica speaks",
        WireVersion::OLDEST.0,
    );
    page.level(
        "newest_wire_version",
        "The newest wire version that this replica speaks",
        WireVersion::NEWEST.0,
    );
    page.labelled(
        "role",
        "1 for this replica's role",
        roles.map(|role| (role_name(role), role == status.role)),
    );
    page.level(
        "voting",
        "1 if this replica counts in quorums",
        status.is_voting,
    );
    page.level("ready", "1 if /readyz succeeds", readiness(status).is_ok());
    page.level(
        "replicas",
        "Replicas in the cluster",
        monitor.config.cluster.replicas,
    );
    page.level(
        "replicas_in_touch",
        "Voters heard from lately, this one included",
        in_touch as u64,
    );
    let roster = status.roster;
    let successors = roster
        .members()
        .filter(|it| !roster.is_seat(it.0) && !roster.is_retired(it.1));
    page.level(
        "seated",
        "1 if this member votes, and 0 if it is a standby",
        roster.is_seat(status.place),
    );
    page.level(
        "members_serial",
        "Changes of members that this one knows of",
        roster.serial,
    );
    page.level(
        "vacant_seats",
        "Seats that are between two members",
        roster.successors().count() as u64,
    );
    page.level(
        "standbys",
        "Standbys that have never had a seat",
        successors.clone().count() as u64,
    );
    page.level(
        "whole_standbys",
        "Standbys that could take a seat now",
        successors
            .filter(|it| status.whole_standbys.contains(it.1))
            .count() as u64,
    );
    page.level("view", "The view that this replica is in", status.view.0);
    page.level(
        "durable_position",
        "The end of the log that is durable here",
        status.durable.0,
    );
    page.level(
        "commit_position",
        "The last position known here to be committed",
        status.commit.0,
    );
    page.level(
        "applied_position",
        "The last position applied here",
        status.applied.0,
    );
    page.level(
        "checkpoint_position",
        "The position of the newest checkpoint",
        status.checkpoint.0,
    );
    page.gauge(
        "checkpoint_age_seconds",
        "The age of the oldest checkpoint that is due and unfinished, by the log's time, or 0",
        status.checkpoint_delay.as_secs_f64(),
    );
    page.level(
        "pruned_position",
        "Entries up to here are only in the archive",
        status.pruned.0,
    );
    page.level(
        "pruned_epochs",
        "Epochs that have been deleted from this disk",
        status.pruned_epochs,
    );
    page.level(
        "id_window_horizon_position",
        "Entries up to here have left the ID window",
        status.id_window.horizon.position.0,
    );
    page.level(
        "id_window_min_seconds",
        "The least time for which a transfer ID stays in use",
        status.id_window.policy.seconds,
    );
    page.level(
        "id_window_min_entries",
        "The least number of entries for which a transfer ID stays in use",
        status.id_window.policy.entries,
    );
    page.counter(
        "old_reads",
        "Reads and retries answered from the archive",
        status.counters.old_reads,
    );
    page.level(
        "lag_entries",
        "Committed entries that are not applied here",
        lag(status),
    );
    page.counter(
        "view_changes",
        "Views that this replica has joined",
        status.counters.views,
    );
    let resignations = &status.counters.resignations;
    let abandoned = &status.counters.abandoned_candidacies;
    page.counter_by_reason(
        "resignations",
        "Views that this replica has stopped leading",
        resignations,
    );
    page.counter_by_reason(
        "abandoned_candidacies",
        "View changes in which this replica was the candidate and did not become primary",
        abandoned,
    );
    let early =
        "Writes that this backup answered from its own state, sooner than a distant primary could";
    page.counter("early_answers", early, status.counters.early_answers);
    page.counter(
        "mismatched_results",
        "Results of writes that were withheld, because they were missing or did not match their requests",
        status.counters.mismatched_results,
    );
    page.counter(
        "batches",
        "Batches sealed as the primary",
        status.counters.batches,
    );
    page.counter(
        "pushed_blocks",
        "Copies of new log blocks sent or relayed to backups",
        status.counters.pushed_blocks,
    );
    page.counter(
        "checkpoints",
        "Checkpoints made",
        status.counters.checkpoints,
    );
}

pub(super) fn receipts(page: &mut Page, status: &Status) {
    let receipts = &status.receipts;
    page.level(
        "receipts_signed_position",
        "The last entry that this replica knows a majority of the replicas to have signed",
        receipts.signed.0,
    );
    page.gauge(
        "receipts_unsigned_seconds",
        "How long that position has stood still while there were applied entries beyond it",
        receipts.unsigned_for.as_secs_f64(),
    );
    page.level(
        "receipts_key_failing",
        "1 if the file of the key that signs receipts cannot be read or written",
        receipts.key_error.is_some(),
    );
    page.gauges(
        "receipts_key_info",
        "Always 1. The label has the public key with which this replica signs receipts",
        receipts.key.map(|key| ([("key", key.to_string())], 1.0)),
    );
    page.counter(
        "receipts_root_mismatches",
        "Roots of the receipt tree, reported by peers, that differed from this replica's",
        status.counters.receipt_root_mismatches,
    );
}

pub(super) fn clocks(page: &mut Page, status: &Status) {
    let peers = status
        .peer_clocks
        .iter()
        .map(|peer| ([("peer", peer.replica.0.to_string())], peer));
    let round_trips = peers
        .clone()
        .map(|(labels, peer)| (labels, peer.round_trip.as_secs_f64()));
    page.gauges(
        "peer_round_trip_seconds",
        "The last round trip to a peer, queues included",
        round_trips,
    );
    let offsets = peers.map(|(labels, peer)| (labels, peer.offset));
    page.gauges(
        "peer_clock_offset_seconds",
        "How far a peer's clock is ahead of this replica's",
        offsets,
    );

    let bounds = status
        .clock
        .into_iter()
        .flat_map(|it| [("earliest", Some(it.earliest)), ("latest", it.latest)]);
    let known = bounds.filter_map(|(bound, seconds)| Some(([("bound", bound.into())], seconds?)));
    page.gauges(
        "clock_bound_seconds",
        "How far a bound on the cluster's time is ahead of this replica's clock",
        known,
    );
    let in_doubt = status.clock.is_some_and(|bounds| bounds.latest.is_none());
    page.level(
        "clock_in_doubt",
        "1 if the clocks in reach disagree, so that holds cannot be timed",
        in_doubt,
    );
}
