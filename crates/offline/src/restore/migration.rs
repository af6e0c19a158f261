//! Brings a ledger of an earlier level to the newest, as part of a recovery or a restore.
//!
//! No block is rewritten. The kept log is replayed under its own rules, and the plan appends a raise
//! after its `Restored` entry. See "Migrating" in `docs/design/upgrades.md`.

use mendlog_base::{Head, Level};
use mendlog_datadir::Founding;
use mendlog_ledger::Control;
use mendlog_store::Batch;

use super::{Caution, Report, entry};

/// Adds to a report what a raise from `kept_level` means, if the plan makes one.
///
/// The ledger then stays closed, because a later level's rules can stop a bank that has been paying.
pub(super) fn disclose(report: &mut Report, kept_level: Level) {
    if kept_level < Level::NEWEST {
        report.cautions.push(Caution::Migration(kept_level));
        report.leaves_closed = true;
    }
}

/// The level at the end of the log that a report's plan keeps.
pub(super) fn kept_level(report: &Report) -> Level {
    let migrated = report.cautions.iter().find_map(|it| match it {
        Caution::Migration(level) => Some(*level),
        _ => None,
    });
    migrated.unwrap_or(Level::NEWEST)
}

/// Builds the batches of a plan's `controls`, which begin with `Restored`, after a log at `kept_level`.
///
/// `Restored` stays first, since its position is where the old incarnation's cursors end. A raise must
/// be alone in its batch, and the controls that `kept_level` would refuse come after it.
pub(super) fn seal(
    founding: Founding,
    kept: Head,
    kept_level: Level,
    controls: Vec<Control>,
) -> Vec<Batch> {
    let (before, after) = controls
        .into_iter()
        .partition(|it| it.level() <= kept_level);
    let raise = (kept_level < Level::NEWEST).then_some(Control::RaiseLevel(Level::NEWEST));
    let requests = [before, Vec::from_iter(raise), after];
    let mut batches: Vec<Batch> = Vec::new();
    for (controls, number) in requests.into_iter().filter(|it| !it.is_empty()).zip(1..) {
        let parent = batches.last().map_or(kept, Batch::head);
        batches.push(entry::seal(founding, parent, number, controls));
    }
    batches
}
