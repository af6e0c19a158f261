//! The `Restored` entry that a recovery without a proof appends to the kept log.
//!
//! The entry makes the ledger refuse cursors and returns from the entries that were given up. It is
//! written to the disks before they start, so it comes first whichever release leads.

use std::collections::BTreeMap;

use mendlog_base::{Head, View};
use mendlog_datadir::Founding;
use mendlog_ledger::{Control, CursorLimits, Operation, Request, Restored};
use mendlog_store::LogBlock;

use super::Report;
use super::survey::Evidence;

/// Whether the ledger is known to be open at the end of `kept`. A restore closes it only at the start
/// of a generation, so it is enough that it was open in the generation of the log's last block. If that
/// block is not to be found, `generation` is the latest that it can be of.
pub(super) fn is_open(disks: &[&Evidence], kept: Head, generation: u64) -> bool {
    let last = last_generation(disks, kept).unwrap_or(generation);
    disks.iter().any(|disk| disk.openness.opened_in >= last)
}

/// The generation of the last block of `kept`, if the surveys show it.
pub(super) fn last_generation(disks: &[&Evidence], kept: Head) -> Option<u64> {
    last_view(disks, kept).map(Founding::generation_of)
}

/// The view that wrote the last block of `kept`, if the surveys show it.
pub(super) fn last_view(disks: &[&Evidence], kept: Head) -> Option<View> {
    let mut views = BTreeMap::new();
    for disk in disks {
        views.extend(disk.links.iter().map(|link| (link.head.hash, link.view)));
        let commit = disk.metadata.commit();
        views.extend(disk.openness.committed_in.map(|view| (commit.hash, view)));
    }
    let last = views.get(&kept.hash).copied();
    // A survey does not give the view of an abandoned plan's entry.
    last.filter(|&view| view > View(0))
}

/// Builds the block with the entry. It gets the time of the entry before it, so that every machine
/// computes the same bytes.
pub(super) fn seal(report: &Report) -> LogBlock {
    let founding = report.founding;
    let incarnation = founding.incarnation;
    let restored = Control::Restored(Restored {
        incarnation,
        parent: report.previous.map_or(0, |it| it.incarnation),
        parent_hash: report.kept.hash,
        cursors: CursorLimits::NONE,
    });
    let open = (!report.leaves_closed).then_some(Control::Open { incarnation });
    let controls = [restored].into_iter().chain(open);
    let controls: Vec<_> = controls.map(Operation::Control).collect();
    let request = Request::new(founding.restore_request(), &controls);
    let batch = mendlog_state::seal(
        founding.ledger,
        report.kept,
        founding.first_view(),
        report.kept.time,
        &[request.expect("a recovered incarnation is not 0")],
        &[],
    );
    batch.blocks()[0].clone()
}
