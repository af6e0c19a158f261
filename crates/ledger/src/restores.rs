//! The history of restores from the archive, and whether the ledger is still closed to writes after
//! the last restore.
//!
//! `mendlog restore` appends a [`Restored`] entry to the restored log. The cluster that was
//! replaced may have had different entries at the positions from that entry on. So each restore
//! begins a new *incarnation* of the log, and a feed cursor names the incarnation that it was read
//! from. The history of restores is part of the replicated state and of snapshots.

mod lost_voids;

use std::time::Duration;

use mendlog_base::{Level, Position, Timestamp, varint};

use self::lost_voids::LostVoids;
use crate::date_leads::{DateLead, DateLeads};
use crate::{BankId, IncarnationFlags, Outcome, Restored, TransferId};

/// For how long after its opening a restore counts as [recent](Fence::is_recent).
const RECENT: Duration = Duration::from_secs(7 * 24 * 3600);

// In a snapshot, these stand for the position in a row that is no restore.
const PAST_DOUBTS_ROW: Position = Position(u64::MAX - 6);
const LOST_VOID_ROW: Position = Position(u64::MAX - 5);
const VOIDING_BANK_ROW: Position = Position(u64::MAX - 4);
const EARLIER_FENCE_ROW: Position = Position(u64::MAX - 3);
const WAITS_ROW: Position = Position(u64::MAX - 2);
const OLD_HOLDS_ROW: Position = Position(u64::MAX - 1);
const LEAD_ROW: Position = Position(u64::MAX);

/// One restore, as the ledger remembers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fork {
    /// The position of the [`Restored`] entry. All earlier entries were restored from the parent
    /// incarnation.
    pub position: Position,
    pub incarnation: u64,
    /// The incarnation that was restored. It is `incarnation` itself if the entry says that a
    /// recovery logged it, since a recovery's parent is always the incarnation before it.
    pub parent: u64,
}

/// The last restore that may have given up refusals, from level 6. See [`fence`](crate::fence).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fence {
    /// The position of its [`Restored`] entry.
    pub restored_at: Position,
    /// When the operator first opened the ledger afterwards.
    pub opened_at: Option<Timestamp>,
}

impl Fence {
    /// Whether senders may still be reconciling with this restore. Without a limit, a bank that never needed
    /// a mark would be sent back to this restore by every later one.
    pub fn is_recent(&self, now: Timestamp) -> bool {
        self.opened_at.is_none_or(|it| now <= it + RECENT)
    }
}

/// What decides which transfers [wait for marks](crate::fence). A ledger has this once its fence has
/// been opened at level 7.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Waits {
    /// [`Restores::doubts`] at the last opening.
    pub doubts: u64,
    /// The position of the last restore after which a failed transfer may have stood as paid.
    pub doubted_at: Option<Position>,
    /// The latest deadline of the holds that were open at the last opening, until it has passed.
    pub old_holds_until: Option<Timestamp>,
}

/// The history of restores. A ledger that has never been restored is open, in incarnation 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restores {
    /// One item for each restore, oldest first.
    pub(crate) forks: Vec<Fork>,
    /// Incarnations that share less with this log than `forks` suggests, or that `forks` does not
    /// name, each with the last position that it shares. See [`CursorLimits`](crate::CursorLimits).
    pub(crate) limits: Vec<(u64, Position)>,
    pub(crate) fence: Option<Fence>,
    /// From level 7, those that were recent when the last was raised, oldest first.
    pub(crate) earlier_fences: Vec<Fence>,
    pub(crate) waits: Option<Waits>,
    /// [`Self::doubts`] at the raise to level 7, if the ledger was open then.
    pub(crate) past_doubts: u64,
    pub(crate) leads: DateLeads,
    pub(crate) lost_voids: LostVoids,
    pub(crate) closed: bool,
}

/// The error for a feed cursor from another incarnation, whose consumer may have read entries that
/// this log does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StaleCursor {
    /// The last position that is known to be the same in the cursor's incarnation and in this one.
    /// It is `None` if this log knows nothing of that incarnation.
    pub shared_through: Option<Position>,
    /// The incarnation that the log is in now.
    pub current: u64,
}

impl Restores {
    /// The incarnation that the last restore began, or 0.
    pub fn incarnation(&self) -> u64 {
        self.forks.last().map_or(0, |fork| fork.incarnation)
    }

    /// The incarnations of the last two [`Restored`] entries, newest first, or 0 for want of one.
    /// Those of a recovery, or of a restore without the archive, are left out.
    pub fn last_restores(&self) -> [u64; 2] {
        let mut restores = self.forks.iter().rev().filter(|it| it.is_published());
        [(); 2].map(|()| restores.next().map_or(0, |fork| fork.incarnation))
    }

    /// The newest incarnation that this log descends from although it has no entry of that one's,
    /// if that is later than [`last_restores`](Self::last_restores). A restore to a point leaves out
    /// its parent's entry if the point is before that.
    pub fn unlogged_ancestor(&self) -> Option<u64> {
        let unpublished = self.forks.iter().rev().take_while(|it| !it.is_published());
        let is_logged = |it: u64| it == 0 || self.forks.iter().any(|fork| fork.incarnation == it);
        let mut parents = unpublished.map(|fork| fork.parent);
        parents.find(|&it| !is_logged(it))
    }

    /// The incarnations of the entries after the newest of [`last_restores`](Self::last_restores),
    /// newest first. If an older release logged the oldest, its number only seems to have flags, and
    /// it is the last restore.
    pub fn passed_over(&self) -> Vec<u64> {
        let unpublished = self.forks.iter().rev().take_while(|it| !it.is_published());
        unpublished.map(|fork| fork.incarnation).collect()
    }

    /// The incarnation in which the entry at `position` was logged.
    pub fn incarnation_at(&self, position: Position) -> u64 {
        let fork = self.forks.iter().rfind(|fork| fork.position <= position);
        fork.map_or(0, |fork| fork.incarnation)
    }

    /// The incarnation that the seal of a payment at `position` covers, from level 3. It is a later
    /// one than [`incarnation_at`](Self::incarnation_at) if that one could not vouch for the position.
    pub(crate) fn sealed_in(&self, position: Position) -> u64 {
        let fork = self.forks.iter().rfind(|fork| {
            let voided = || IncarnationFlags::voided_seals(fork.incarnation, fork.position);
            fork.position <= position || fork.position - position <= voided()
        });
        fork.map_or(0, |fork| fork.incarnation)
    }

    /// The position of the last [`Restored`] entry.
    pub fn restored_at(&self) -> Option<Position> {
        self.forks.last().map(|fork| fork.position)
    }

    /// Whether the ledger has been restored and the operator has not opened it yet. While the
    /// ledger is closed, the primary logs only controls.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.closed
    }

    /// Checks that a feed consumer who has read incarnation `incarnation` through position `after`
    /// has seen no entry that a restore has since discarded.
    pub fn check_cursor(&self, incarnation: u64, after: Position) -> Result<(), StaleCursor> {
        let current = self.incarnation();
        if incarnation == current {
            return Ok(());
        }
        let shared_through = self.shared_with(incarnation);
        if after <= shared_through.unwrap_or_default() {
            Ok(())
        } else {
            Err(StaleCursor {
                shared_through,
                current,
            })
        }
    }

    /// The last position up to `end` at which every answer stands, for a sender that last knew of `incarnation`.
    ///
    /// A write's answer names no incarnation. So the sender may also have been answered by a later one, which
    /// has a higher number, and which a restore has since given up.
    pub fn last_kept(&self, incarnation: u64, end: Position) -> Option<Position> {
        if incarnation == self.incarnation() {
            return Some(end);
        }
        let later = self.limits.iter().filter(|it| it.0 > incarnation);
        let shared = self.shared_with(incarnation)?.min(end);
        Some(later.map(|it| it.1).fold(shared, Position::min))
    }

    /// The last position through which a consumer in an earlier incarnation is known to have read
    /// only this log's entries.
    ///
    /// Each later restore can lower it, since that restore may have found a fork that the earlier
    /// ones did not know of. A consumer may have carried its cursor from that fork into any
    /// incarnation in between.
    fn shared_with(&self, incarnation: u64) -> Option<Position> {
        let first_limit = self.first_limit(incarnation)?;
        let mut limit = Some(first_limit);
        let mut previous = 0;
        for fork in &self.forks {
            if fork.incarnation == incarnation {
                limit = Some(first_limit);
            } else if fork.position > first_limit {
                // The largest count stands for any larger one too.
                let is_unbounded = fork.flags().unproven == u32::MAX;
                let vouched_for = self.first_limit(previous).filter(|_| !is_unbounded);
                limit = limit.min(vouched_for);
            }
            previous = fork.incarnation;
        }
        limit
    }

    /// The limit that an incarnation's cursors got from the first restore that knew of it.
    fn first_limit(&self, incarnation: u64) -> Option<Position> {
        if let Some(&(_, limit)) = self.limits.iter().find(|it| it.0 == incarnation) {
            return Some(limit);
        }
        let mut previous = 0;
        for fork in &self.forks {
            // Check both `previous` and `fork.parent`. They differ if this restore rewound the log
            // to before the `Restored` entry that began its parent incarnation, which removed that
            // entry from `forks`.
            if incarnation == previous || incarnation == fork.parent && !fork.is_recovery() {
                let unproven = u64::from(fork.flags().unproven);
                return Some(Position(fork.position.0.saturating_sub(1 + unproven)));
            }
            previous = fork.incarnation;
        }
        None
    }

    /// Applies the [`Restored`] entry at `position`, which closes the ledger.
    pub fn restore(&mut self, position: Position, restored: Restored) {
        let previous = self.incarnation();
        let mut limits = Vec::new();
        if restored.cursors.unproven > 0 {
            let unproven = u64::from(restored.cursors.unproven);
            let proven = Position(position.0.saturating_sub(1 + unproven));
            limits.extend([previous, restored.parent].map(|it| (it, proven)));
        }
        let abandoned = restored.cursors.abandoned.into_iter();
        limits.extend(abandoned.filter(|it| ![0, previous, restored.parent].contains(&it.0)));
        for (incarnation, limit) in limits {
            if self.first_limit(incarnation).is_none() {
                self.limits.push((incarnation, limit));
            }
        }
        self.forks.push(Fork {
            position,
            incarnation: restored.incarnation,
            parent: match restored.cursors.is_recovery {
                true => restored.incarnation,
                false => restored.parent,
            },
        });
        self.closed = true;
    }

    /// Records that a plan has left the ledger closed. One that gives nothing up opens it in the same
    /// request instead.
    pub(crate) fn raise_fence(&mut self, level: Level, time: Timestamp) {
        let replaced = (self.fence).filter(|it| Some(it.restored_at) != self.restored_at());
        if level >= Level::V7 {
            self.earlier_fences.extend(replaced);
            self.earlier_fences.retain(|it| it.is_recent(time));
        }
        self.fence = self.restored_at().map(|restored_at| Fence {
            restored_at,
            opened_at: None,
        });
    }

    /// Applies an `Open` control. It must name the current incarnation, so that a late retry of an
    /// old `Open` cannot open the ledger after a second restore.
    pub(crate) fn open(&mut self, incarnation: u64, time: Timestamp) -> Outcome {
        if incarnation != self.incarnation() {
            return Outcome::NotPermitted;
        }
        self.closed = false;
        for fence in self.earlier_fences.iter_mut().chain(&mut self.fence) {
            fence.opened_at.get_or_insert(time);
        }
        self.leads.open(time);
        Outcome::Accepted
    }

    /// Makes old transfers wait for marks, from the first opening after a fence was raised.
    pub(crate) fn begin_waits(&mut self, old_holds_until: Option<Timestamp>) {
        let doubts = self.doubts();
        let doubted_at = match doubts > self.waits.map_or(self.past_doubts, |it| it.doubts) {
            true => self.fence.map(|it| it.restored_at),
            false => self.waits.and_then(|it| it.doubted_at),
        };
        self.waits = Some(Waits {
            doubts,
            doubted_at,
            old_holds_until,
        });
    }

    /// Notes the raise to level 7. An open ledger has been paying despite its doubts, so a later restore
    /// gains nothing by making every bank wait for them.
    pub(crate) fn note_raise(&mut self) {
        if !self.closed {
            self.past_doubts = self.doubts();
        }
    }

    /// A number that grows with each plan that keeps an unproven tail, or that undoes another plan.
    /// Only such a plan can keep a payment whose sender was told that it had failed.
    fn doubts(&self) -> u64 {
        let tails = self.forks.iter().filter(|it| it.flags().unproven > 0);
        // A restore that only went back beyond another has kept nothing that the other lacked.
        let is_undone = |&&(other, shared): &&(u64, Position)| {
            let mut forks = self.forks.iter();
            !forks.any(|it| it.incarnation > other && it.position <= shared + 1)
        };
        (tails.count() + self.limits.iter().filter(is_undone).count()) as u64
    }

    /// Appends the last part of a snapshot: the number of restores with the `closed` flag in the
    /// low bit, and then each restore. Each limit follows, and is counted, as a restore to
    /// incarnation 0. Any fence follows as a restore at position 0, and then the rows of level 7.
    /// Appends nothing if there is no row.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let limits = self.limits.iter().map(|&(parent, position)| Fork {
            position,
            incarnation: 0,
            parent,
        });
        let mut rows = Vec::from_iter(self.forks.iter().copied().chain(limits));
        let mut add = |position, incarnation, parent| {
            rows.push(Fork {
                position,
                incarnation,
                parent,
            })
        };
        if let Some(fence) = self.fence {
            let opened_at = fence.opened_at.unwrap_or_default();
            add(Position(0), fence.restored_at.0, opened_at.0);
        }
        if let Some(waits) = self.waits {
            add(
                WAITS_ROW,
                waits.doubts,
                waits.doubted_at.unwrap_or_default().0,
            );
            if let Some(until) = waits.old_holds_until {
                add(OLD_HOLDS_ROW, 0, until.0);
            }
        }
        for (bank, lead) in &self.leads.0 {
            let bank_and_seconds = u64::from(bank.0) << 32 | u64::from(lead.seconds);
            add(LEAD_ROW, bank_and_seconds, lead.seen_at.0);
        }
        for fence in &self.earlier_fences {
            let opened_at = fence.opened_at.unwrap_or_default();
            add(EARLIER_FENCE_ROW, fence.restored_at.0, opened_at.0);
        }
        for ((bank, restored_at), holds) in &self.lost_voids.0 {
            add(VOIDING_BANK_ROW, bank.0.into(), restored_at.0);
            for hold in holds.iter() {
                add(LOST_VOID_ROW, (hold.0 >> 64) as u64, hold.0 as u64);
            }
        }
        if self.past_doubts > 0 {
            add(PAST_DOUBTS_ROW, self.past_doubts, 0);
        }
        if rows.is_empty() {
            return;
        }
        varint::put(out, (rows.len() as u64) << 1 | u64::from(self.closed));
        for fork in rows {
            for number in [fork.position.0, fork.incarnation, fork.parent] {
                varint::put(out, number);
            }
        }
    }

    /// Adds the next row that [`Self::encode`] wrote. Returns false if the row cannot come there.
    pub(crate) fn add_row(&mut self, row: Fork) -> bool {
        let has_only_forks_and_limits = self.fence.is_none() && self.leads.0.is_empty();
        let is_next_fork = self.limits.is_empty() && Some(row.position) > self.restored_at();
        let last = (row.parent > 0).then_some(row.parent);
        match (row.position, &mut self.waits) {
            (LEAD_ROW, _) => {
                let lead = DateLead {
                    seconds: row.incarnation as u32,
                    seen_at: Timestamp(row.parent),
                };
                let bank = BankId((row.incarnation >> 32) as u32);
                self.leads.0.insert(bank, lead);
            }
            (EARLIER_FENCE_ROW, _) if self.fence.is_some() => self.earlier_fences.push(Fence {
                restored_at: Position(row.incarnation),
                opened_at: last.map(Timestamp),
            }),
            (VOIDING_BANK_ROW, Some(_)) => {
                let key = (BankId(row.incarnation as u32), Position(row.parent));
                self.lost_voids.0.insert(key, Default::default());
            }
            (LOST_VOID_ROW, _) => {
                let Some((&(bank, restored_at), _)) = self.lost_voids.0.last_key_value() else {
                    return false;
                };
                let hold = u128::from(row.incarnation) << 64 | u128::from(row.parent);
                self.lost_voids.add(bank, restored_at, TransferId(hold));
            }
            (PAST_DOUBTS_ROW, _) => self.past_doubts = row.incarnation,
            (OLD_HOLDS_ROW, Some(waits)) => waits.old_holds_until = last.map(Timestamp),
            (WAITS_ROW, None) if self.fence.is_some() => {
                self.waits = Some(Waits {
                    doubts: row.incarnation,
                    doubted_at: last.map(Position),
                    old_holds_until: None,
                })
            }
            _ if row.position >= PAST_DOUBTS_ROW || !has_only_forks_and_limits => return false,
            _ if row.incarnation == 0 => self.limits.push((row.parent, row.position)),
            (Position(0), _) => {
                self.fence = Some(Fence {
                    restored_at: Position(row.incarnation),
                    opened_at: last.map(Timestamp),
                })
            }
            _ if is_next_fork => self.forks.push(row),
            _ => return false,
        }
        true
    }
}

impl Fork {
    fn is_recovery(&self) -> bool {
        self.parent == self.incarnation
    }

    fn flags(&self) -> IncarnationFlags {
        IncarnationFlags::read(self.incarnation, self.position)
    }

    /// Whether a restore told the archive that this incarnation replaces the earlier ones.
    fn is_published(&self) -> bool {
        !self.is_recovery() && !self.flags().is_unpublished
    }

    /// Decodes one restore from the front of a snapshot's bytes.
    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            position: Position(varint::take(bytes)?),
            incarnation: varint::take(bytes)?,
            parent: varint::take(bytes)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::Hash;

    use super::*;
    use crate::CursorLimits;

    fn restored(history: &[(u64, u64, u64)]) -> Restores {
        let mut restores = Restores::default();
        for &(position, incarnation, parent) in history {
            restores.restore(
                Position(position),
                Restored {
                    incarnation,
                    parent,
                    parent_hash: Hash::ZERO,
                    cursors: CursorLimits::NONE,
                },
            );
        }
        restores
    }

    /// Returns the highest position, up to 1,000, at which a feed cursor from this incarnation is
    /// accepted.
    fn accepted_through(restores: &Restores, incarnation: u64) -> u64 {
        let accepted = |&after: &u64| restores.check_cursor(incarnation, Position(after)).is_ok();
        (0..=1000).take_while(accepted).last().unwrap()
    }

    #[test]
    fn a_cursor_is_accepted_only_as_far_as_its_incarnation_was_kept() {
        let twice = restored(&[(101, 7, 0), (201, 8, 7)]);
        assert_eq!(
            [0, 7, 8, 9].map(|it| accepted_through(&twice, it)),
            [100, 200, 1000, 0]
        );

        // In this history, a second restore has rewound the log to before the first restore, so
        // only the second is recorded.
        let undone = restored(&[(51, 8, 7)]);
        assert_eq!(
            [0, 7, 8].map(|it| accepted_through(&undone, it)),
            [50, 50, 1000]
        );

        // A ledger that was never restored shares no position with a restored copy's incarnation.
        assert_eq!(
            [0, 7].map(|it| accepted_through(&restored(&[]), it)),
            [1000, 0]
        );
    }

    #[test]
    fn a_later_restores_doubt_reaches_the_cursors_of_every_earlier_incarnation() {
        let doubting = |unproven, position| {
            let flags = IncarnationFlags {
                unproven,
                is_unpublished: false,
            };
            flags.write(2 << 48, Position(position))
        };
        let second = doubting(10, 26);
        let history = restored(&[(21, 7, 0), (26, second, 7), (41, 9, second)]);
        assert_eq!(
            [0, 7, second, 9].map(|it| accepted_through(&history, it)),
            [15, 15, 40, 1000]
        );

        // The fork may be further back than the count can say.
        let far = 1 << 40;
        let history = restored(&[(21, 7, 0), (far, doubting(u32::MAX, far), 7)]);
        assert_eq!([0, 7].map(|it| accepted_through(&history, it)), [0, 0]);
    }

    /// Bug S430.
    #[test]
    fn a_sender_that_missed_a_restore_which_was_undone_keeps_no_answer_from_after_it() {
        let mut restores = Restores::default();
        let undo = Restored {
            incarnation: 2,
            parent: 0,
            parent_hash: Hash::ZERO,
            cursors: CursorLimits {
                abandoned: [(1, Position(8)), (0, Position(0))],
                ..CursorLimits::NONE
            },
        };
        restores.restore(Position(31), undo);
        let kept = |restores: &Restores| [0, 1, 2].map(|it| restores.last_kept(it, Position(60)));
        assert_eq!(kept(&restores), [8, 8, 60].map(|it| Some(Position(it))));
        assert_eq!(accepted_through(&restores, 0), 30);

        let next = Restored {
            incarnation: 3,
            parent: 2,
            ..undo
        };
        restores.restore(Position(51), next);
        assert_eq!(kept(&restores), [8, 8, 50].map(|it| Some(Position(it))));
    }

    /// Bugs U23 and U25.
    #[test]
    fn a_sender_keeps_no_answer_from_after_a_recent_restore_until_it_is_marked() {
        let day = |nth: u64| Timestamp(nth * 24 * 3600 * 1_000_000_000);
        let mut restores = Restores::default();
        for (position, incarnation, time) in [(101, 7, day(1)), (201, 8, day(3))] {
            let entry = Restored {
                incarnation,
                parent: restores.incarnation(),
                parent_hash: Hash::ZERO,
                cursors: CursorLimits::NONE,
            };
            restores.restore(Position(position), entry);
            restores.raise_fence(Level::V7, time);
            restores.open(incarnation, time);
        }
        let kept = |now| {
            let marks = [None, Some(7), Some(8)];
            marks.map(|mark| Some(restores.last_kept_unreconciled(mark, now)?.0))
        };
        assert_eq!(kept(day(4)), [Some(100), Some(200), None]);
        assert_eq!(kept(day(9)), [Some(200), Some(200), None]);
        assert_eq!(kept(day(11)), [None; 3]);
    }

    #[test]
    fn a_cursor_of_an_unknown_incarnation_is_given_no_position_to_go_back_to() {
        let stale = restored(&[(91, 8, 0)]).check_cursor(7, Position(60));
        assert_eq!(stale.unwrap_err().shared_through, None);
    }

    #[test]
    fn a_recovery_is_not_counted_as_a_restore_and_its_cursors_stand() {
        let mut restores = restored(&[(101, 7, 0)]);
        for (position, incarnation) in [(201, 8), (301, 9)] {
            let mut cursors = crate::CursorLimits::NONE;
            cursors.is_recovery = true;
            let entry = Restored {
                incarnation,
                parent: incarnation - 1,
                parent_hash: Hash::ZERO,
                cursors,
            };
            restores.restore(Position(position), entry);
        }
        assert_eq!(restores.last_restores(), [7, 0]);
        assert_eq!(
            [0, 7, 8, 9].map(|it| accepted_through(&restores, it)),
            [100, 200, 300, 1000]
        );
    }

    #[test]
    fn a_snapshot_keeps_the_restores() {
        let mut ledger = crate::Ledger::new(1);
        let mut restores = restored(&[(101, 7, 0), (201, u64::MAX, 7)]);
        restores.raise_fence(Level::V6, Timestamp(0));
        restores.open(u64::MAX, Timestamp(5));
        let in_doubt = Waits {
            doubts: 3,
            doubted_at: Some(Position(101)),
            old_holds_until: Some(Timestamp(9)),
        };
        let ordinary = Waits {
            doubts: 0,
            doubted_at: None,
            old_holds_until: None,
        };
        let with = |waits| Restores {
            waits,
            ..restores.clone()
        };
        let mut cases = vec![with(None), with(Some(ordinary)), with(Some(in_doubt))];
        for mut with_lead in [Restores::default(), with(Some(in_doubt))] {
            let lead = DateLead {
                seconds: 1024,
                seen_at: Timestamp(3),
            };
            with_lead.leads.0.insert(BankId(u32::MAX), lead);
            cases.push(with_lead);
        }
        let mut with_the_rest = with(Some(ordinary));
        for (bank, hold) in [(1, u128::MAX), (1, 5), (2, 5)] {
            (with_the_rest.lost_voids).add(BankId(bank), Position(201), TransferId(hold));
        }
        with_the_rest.earlier_fences.push(Fence {
            restored_at: Position(101),
            opened_at: Some(Timestamp(2)),
        });
        with_the_rest.past_doubts = 2;
        cases.push(with_the_rest);
        for restores in cases {
            ledger.restores = restores.into();
            let scan = ledger.begin_scan(0);
            let mut bytes = Vec::new();
            assert!(ledger.scan(scan, &mut bytes, usize::MAX));
            let mut loader = crate::SnapshotLoader::new(2);
            loader.feed(&bytes).unwrap();
            assert_eq!(loader.finish().unwrap().restores, ledger.restores);
        }
    }

    #[test]
    fn only_an_open_of_the_present_incarnation_opens_the_ledger() {
        let mut restores = restored(&[(101, 7, 0), (201, 8, 7)]);
        assert_eq!(
            (restores.open(7, Timestamp(1)), restores.is_closed()),
            (Outcome::NotPermitted, true)
        );
        assert_eq!(
            (restores.open(8, Timestamp(1)), restores.is_closed()),
            (Outcome::Accepted, false)
        );
    }

    /// Whether new payments wait after two restores with these unproven tails, of which only the second
    /// is opened at level 7.
    fn do_new_payments_wait(tails: [u32; 2], is_raised_by_the_plan: bool) -> bool {
        let mut restores = Restores::default();
        for (position, unproven) in [101, 201].into_iter().zip(tails) {
            let flags = IncarnationFlags {
                unproven,
                is_unpublished: false,
            };
            let incarnation = flags.write(position << 48, Position(position));
            let restored = Restored {
                incarnation,
                parent: restores.incarnation(),
                parent_hash: Hash::ZERO,
                cursors: CursorLimits {
                    unproven,
                    ..CursorLimits::NONE
                },
            };
            if position == 201 && !is_raised_by_the_plan {
                restores.note_raise();
            }
            restores.restore(Position(position), restored);
            restores.raise_fence(Level::V6, Timestamp(0));
            if position == 201 && is_raised_by_the_plan {
                restores.note_raise();
            }
            restores.open(incarnation, Timestamp(position));
        }
        restores.begin_waits(None);
        restores.waits.unwrap().doubted_at.is_some()
    }

    #[test]
    fn only_a_doubt_since_the_raise_to_level_7_makes_new_payments_wait() {
        assert!(!do_new_payments_wait([5, 0], false));
        for tails in [[5, 5], [0, 5]] {
            assert!(do_new_payments_wait(tails, false) && do_new_payments_wait(tails, true));
        }
    }

    #[test]
    #[should_panic(expected = "an ordinary restore makes new payments wait")]
    fn known_bug_s606_a_doubt_from_below_level_7_is_not_dated_at_a_later_restore() {
        assert!(
            !do_new_payments_wait([5, 0], true),
            "an ordinary restore makes new payments wait"
        );
    }
}
