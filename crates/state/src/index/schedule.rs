//! The compaction schedule of the ID index: which of the index's runs exist, as a function of only
//! the number of segments and the geometry.
//!
//! Compaction is size-tiered. Each segment produces a run of the lowest tier, and each aligned
//! group of `merge_width` runs of one tier is merged into one run of the next, so a key is written
//! once for each tier.
//!
//! A compaction may *start* once its segments are complete. Its output becomes *due*, meaning that
//! checkpoints list the output in place of the inputs, only after the log has grown by a further
//! half of the output's length. So checkpoints are identical however fast each replica compacts,
//! and seldom have to wait for a compaction.

use std::ops::Range;

use mendlog_store::Geometry;

/// The range of segment numbers that a run covers, which identifies the run.
pub type Span = Range<u32>;

/// The largest output, in segments, of a compaction that may start as soon as its inputs are
/// complete. A compaction needs extra memory, because the filters of both its inputs and its output
/// are loaded. So a larger compaction is delayed until the whole index is several times as large as
/// its output.
const MAX_UNDELAYED_COMPACTION_SEGMENTS: u64 = 128;

/// The first delayed compaction starts once the log has this many times as many segments as the
/// compaction's output covers. A compaction briefly holds a second copy of one epoch's filter. The
/// memory budget allows 2 bytes for each entry and the index takes 1.76, so the spare memory is
/// enough for that copy only once the index is about this large.
const FIRST_DELAYED_COMPACTION_AFTER: u64 = 5;

/// One compaction, which merges several consecutive runs into one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compaction {
    /// The run that the compaction produces.
    pub output: Span,
    /// The runs that the compaction replaces, oldest first.
    pub inputs: Vec<Span>,
}

/// The runs listed by a checkpoint that is taken when the log has `segments` segments, oldest
/// first. They cover each segment once.
pub fn runs(segments: u32, geometry: Geometry) -> Vec<Span> {
    runs_after(0, segments, geometry)
}

/// The [`runs`] that come after the first `epochs` epochs. `epochs` must be no more than
/// [`compacted_epochs`].
pub fn runs_after(epochs: u32, segments: u32, geometry: Geometry) -> Vec<Span> {
    let mut spans = Vec::new();
    let mut first = u64::from(epochs) * u64::from(geometry.epoch_segments());
    for size in sizes(geometry).into_iter().rev() {
        while (Group { first, size }).due() <= u64::from(segments) {
            spans.push(Group { first, size }.span());
            first += size;
        }
    }
    spans
}

/// How many epochs have each been compacted into a single run, in a checkpoint that is taken when
/// the log has `segments` segments.
pub fn compacted_epochs(segments: u32, geometry: Geometry) -> u32 {
    let size = u64::from(geometry.epoch_segments());
    let is_due = |epoch: &u32| {
        let first = u64::from(*epoch) * size;
        Group { first, size }.due() <= u64::from(segments)
    };
    let last = (0..segments / geometry.epoch_segments()).rfind(is_due);
    last.map_or(0, |epoch| epoch + 1)
}

/// The compactions that may be under way when the log has `segments` segments, smallest
/// first. Each input is one of [`runs`], or the output of a compaction earlier in the list.
pub fn compactions(segments: u32, geometry: Geometry) -> Vec<Compaction> {
    let listed = runs_after(compacted_epochs(segments, geometry), segments, geometry);
    let mut compactions = Vec::new();
    for &[part, size] in sizes(geometry).array_windows() {
        let uncompacted = listed.iter().find(|span| (span.len() as u64) < size);
        let Some(mut first) = uncompacted.map(|span| u64::from(span.start)) else {
            continue;
        };
        while (Group { first, size }).start() <= u64::from(segments) {
            let parts = (first..first + size).step_by(part as usize);
            let inputs = parts
                .map(|first| Group { first, size: part }.span())
                .collect();
            compactions.push(Compaction {
                output: Group { first, size }.span(),
                inputs,
            });
            first += size;
        }
    }
    compactions
}

/// The segment counts from which the compaction that produces `output` may start, and from which
/// checkpoints list that run.
pub fn under_way(output: &Span) -> Range<u32> {
    let group = Group {
        first: output.start.into(),
        size: output.len() as u64,
    };
    group.start() as u32..group.due() as u32
}

/// Whether the run `span` appears in the checkpoint at `segments` segments, or in any later
/// checkpoint. Once this returns false for a run, it stays false as the log grows.
pub fn is_needed(span: &Span, segments: u32, geometry: Geometry) -> bool {
    let first = u64::from(span.start);
    let size = span.len() as u64;
    let sizes = sizes(geometry);
    if !sizes.contains(&size) || first % size != 0 {
        return false;
    }
    let parent = sizes.into_iter().find(|&bigger| bigger > size);
    parent.is_none_or(|size| {
        u64::from(segments)
            < Group {
                first: first - first % size,
                size,
            }
            .due()
    })
}

/// Returns whether `span` is in the list that [`runs`] would return. The list is not built, because
/// `segments` may come from a peer and be huge.
pub fn is_listed(span: &Span, segments: u32, geometry: Geometry) -> bool {
    let group = Group {
        first: span.start.into(),
        size: span.len() as u64,
    };
    is_needed(span, segments, geometry) && group.due() <= u64::from(segments)
}

/// The runs of kept IDs that a checkpoint lists when `epochs` epochs have left the ID window, oldest
/// first. Each covers an aligned power of two of epochs, and there are at most two of each size.
///
/// A run [waits](kept_run_due) before it replaces its two halves, so that no checkpoint waits for the
/// merge. Below level 6 it did not, which still shapes the first `undelayed` epochs.
pub fn kept_runs(epochs: u32, undelayed: u32, geometry: Geometry) -> Vec<Span> {
    let segments = |epochs: u64| (epochs as u32).saturating_mul(geometry.epoch_segments());
    let mut spans = Vec::new();
    let mut first = 0;
    for size in (0..u32::BITS).rev().map(|bit| 1u64 << bit) {
        while first + size <= epochs.min(undelayed).into()
            || kept_run_due(first, size) <= epochs.into()
        {
            spans.push(segments(first)..segments(first + size));
            first += size;
        }
    }
    spans
}

/// How many epochs must have left the ID window before checkpoints list the run of the kept IDs of
/// `size` epochs. That is half its length after its second half is due, which gives the merge as
/// much time for each key as a compaction has.
fn kept_run_due(first: u64, size: u64) -> u64 {
    first + size + (size - 1)
}

/// Whether `span` can be among the [`kept_runs`] of `epochs` epochs, or of more.
pub fn is_kept_run_needed(span: &Span, epochs: u32, geometry: Geometry) -> bool {
    let epoch = u64::from(geometry.epoch_segments());
    let first = u64::from(span.start) / epoch;
    let size = span.len() as u64 / epoch;
    size.is_power_of_two()
        && (first * epoch, size * epoch) == (span.start.into(), span.len() as u64)
        && first.is_multiple_of(size)
        && u64::from(epochs) < kept_run_due(first - first % (2 * size), 2 * size)
}

/// How many segments a run of each tier covers, from the lowest tier up. A run of the highest tier
/// covers an epoch.
fn sizes(geometry: Geometry) -> Vec<u64> {
    (0..=geometry.epoch_tiers)
        .map(|tier| u64::from(geometry.merge_width).pow(tier.into()))
        .collect()
}

#[derive(Clone, Copy)]
struct Group {
    first: u64,
    size: u64,
}

impl Group {
    fn span(self) -> Span {
        self.first as u32..(self.first + self.size) as u32
    }

    /// The segment count at which the compaction that produces this run may start.
    fn start(self) -> u64 {
        let end = self.first + self.size;
        // Delay the compactions that produce long runs, so that their extra memory is small
        // compared with the whole index. After the first, one starts each time the log grows by
        // half of such a run. So each is delayed less than the one before, until the delay is zero.
        if self.size > MAX_UNDELAYED_COMPACTION_SEGMENTS {
            end.max(FIRST_DELAYED_COMPACTION_AFTER * self.size + self.first / 2)
        } else {
            end
        }
    }

    /// The segment count from which checkpoints list this run in place of its inputs.
    fn due(self) -> u64 {
        self.start() + self.size / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The geometry with this merge width whose epochs are as long as possible, up to 512 segments.
    fn of_width(merge_width: u8) -> Geometry {
        Geometry {
            merge_width,
            epoch_tiers: 512_u32.ilog(merge_width.into()) as u8,
            ..Geometry::STANDARD
        }
    }

    #[test]
    fn a_run_is_known_to_be_listed_without_the_list() {
        for (width, segments) in [2, 3, 8]
            .into_iter()
            .flat_map(|it| (0..2600).step_by(7).map(move |n| (it, n)))
        {
            let groups = |size: u64| {
                (0..2700)
                    .step_by(size as usize)
                    .map(move |first| Group { first, size })
            };
            let all = sizes(of_width(width))
                .into_iter()
                .rev()
                .flat_map(groups)
                .map(Group::span);
            let listed: Vec<Span> = all
                .filter(|span| is_listed(span, segments, of_width(width)))
                .collect();
            assert_eq!(listed, runs(segments, of_width(width)));
        }
    }

    #[test]
    fn eight_runs_give_way_to_one_four_segments_after_the_last() {
        let singles = |segments: Span| segments.map(|first| first..first + 1).collect::<Vec<_>>();
        assert_eq!(compactions(7, Geometry::STANDARD), []);
        assert_eq!(
            compactions(8, Geometry::STANDARD),
            [Compaction {
                output: 0..8,
                inputs: singles(0..8)
            }]
        );
        assert_eq!(runs(11, Geometry::STANDARD), singles(0..11));
        assert_eq!(
            runs(12, Geometry::STANDARD),
            [0..8, 8..9, 9..10, 10..11, 11..12]
        );
        assert_eq!(compactions(12, Geometry::STANDARD), []);
    }

    #[test]
    fn every_listed_run_was_made_in_time_from_runs_that_were_still_kept() {
        for width in [2, 3, 4, 8, 23, 255] {
            let mut kept: Vec<Span> = Vec::new();
            for segments in 1..4200 {
                kept.push(segments - 1..segments);
                let listed = runs(segments, of_width(width));
                assert!(
                    listed.iter().all(|span| kept.contains(span)),
                    "{listed:?} from {kept:?}"
                );
                assert!(listed.is_sorted_by(|a, b| a.end == b.start));
                assert_eq!(
                    (listed[0].start, listed[listed.len() - 1].end),
                    (0, segments)
                );

                // A replica that restarts here has only the runs that the checkpoint lists. The
                // scheduled compactions must produce every other run that it needs.
                let mut restarted = listed;
                for Compaction { output, inputs } in compactions(segments, of_width(width)) {
                    assert!(inputs.iter().all(|input| restarted.contains(input)));
                    assert!(inputs.iter().cloned().flatten().eq(output.clone()));
                    kept.extend((!kept.contains(&output)).then_some(output.clone()));
                    restarted.push(output);
                }
                kept.retain(|span| is_needed(span, segments, of_width(width)));
                assert!(
                    kept.len() == restarted.len()
                        && kept.iter().all(|span| restarted.contains(span))
                );
            }
        }
    }

    #[test]
    fn a_run_is_needed_until_it_is_last_listed_and_never_again() {
        for span in [0..1, 7..8, 8..16, 56..64, 64..128, 448..512] {
            let last = (0..4000)
                .rfind(|&segments| runs(segments, Geometry::STANDARD).contains(&span))
                .unwrap();
            assert!((0..4000).all(
                |segments| is_needed(&span, segments, Geometry::STANDARD) == (segments <= last)
            ));
        }
        assert!(is_needed(&(0..512), u32::MAX, Geometry::STANDARD));
        assert!([0..0, 0..3, 4..12, 0..4096].iter().all(|span| !is_needed(
            span,
            0,
            Geometry::STANDARD
        )));
    }

    #[test]
    fn runs_of_kept_ids_are_few_and_only_ever_merge_whenever_the_level_is_raised() {
        let geometry = Geometry::TINY;
        for undelayed in [0, 1, 16, 23, 64, u32::MAX] {
            let mut before = Vec::new();
            for epochs in 1..300u32 {
                let listed = kept_runs(epochs, undelayed, geometry);
                let all = 0..epochs * geometry.epoch_segments();
                assert!(listed.iter().cloned().flatten().eq(all));
                assert!(listed.len() as u32 <= 2 * epochs.ilog2() + 1);
                assert!(epochs > undelayed || listed.len() as u32 == epochs.count_ones());
                assert!(
                    listed
                        .iter()
                        .all(|it| is_kept_run_needed(it, epochs, geometry))
                );
                let is_whole = |old: &Span| {
                    listed
                        .iter()
                        .any(|it| it.start <= old.start && old.end <= it.end)
                };
                assert!(before.iter().all(is_whole));
                before = listed;
            }
        }
    }

    #[test]
    fn a_full_disk_has_few_runs_and_one_small_part_of_them_is_being_compacted() {
        for segments in 0..20_000 {
            assert!(runs(segments, Geometry::STANDARD).len() <= 72);
            let long: Vec<_> = compactions(segments, Geometry::STANDARD)
                .into_iter()
                .filter(|compaction| compaction.output.len() > 64)
                .collect();
            assert!(long.len() <= usize::from(segments >= 5 * 512));
        }
    }
}
