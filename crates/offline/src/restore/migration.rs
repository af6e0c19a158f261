//! Brings a ledger of an earlier level to the newest, as part of a recovery or a restore.
//!
//! No block is rewritten. The kept log is replayed under its own rules, and the plan appends a raise
//! after its `Restored` entry. See "Migrating" in `docs/design/upgrades.md`.

use mendlog_base::{Head, Level};
use mendlog_datadir::Founding;
use mendlog_ledger::Control;
use mendlog_store::Batch;

use super::{Caution, Report, entry};

/// Returns the level at which a plan leaves a ledger that is at `kept_level`, and adds any raise to the report.
///
/// A plan that may lose entries raises it, since the newest level protects the banks best afterwards. The ledger
/// then stays closed, because a later level's rules can stop a bank that has been paying. A recovery that
/// `is_proven` to lose nothing must stop nobody, so it raises only a ledger from before the anchors.
pub(super) fn choose_level(report: &mut Report, kept_level: Level, is_proven: bool) -> Level {
    if kept_level == Level::NEWEST || is_proven && kept_level >= Level::V6 {
        return kept_level;
    }
    report.cautions.push(Caution::Migration(kept_level));
    report.leaves_closed = true;
    Level::NEWEST
}

/// The level at the end of the log that a report's plan keeps, if that plan leaves the ledger at `level`.
pub(super) fn kept_level(report: &Report, level: Level) -> Level {
    let migrated = report.cautions.iter().find_map(|it| match it {
        Caution::Migration(level) => Some(*level),
        _ => None,
    });
    migrated.unwrap_or(level)
}

/// Builds the batches of a plan's `controls`, which begin with `Restored`, after a log at `kept_level`,
/// with a raise if `level` is higher.
///
/// `Restored` stays first, since its position is where the old incarnation's cursors end. A raise must
/// be alone in its batch, and the controls that `kept_level` would refuse come after it.
pub(super) fn seal(
    founding: Founding,
    kept: Head,
    kept_level: Level,
    level: Level,
    controls: Vec<Control>,
) -> Vec<Batch> {
    let (before, after) = controls
        .into_iter()
        .partition(|it| it.level() <= kept_level);
    let raise = (kept_level < level).then_some(Control::RaiseLevel(level));
    let requests = [before, Vec::from_iter(raise), after];
    let mut batches: Vec<Batch> = Vec::new();
    for (controls, number) in requests.into_iter().filter(|it| !it.is_empty()).zip(1..) {
        let parent = batches.last().map_or(kept, Batch::head);
        batches.push(entry::seal(founding, parent, number, controls));
    }
    batches
}
