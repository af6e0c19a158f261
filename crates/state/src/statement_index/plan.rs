//! Decides which file of the statement index to build or give up next.
//!
//! The index keeps the newest history that fits in its room. To keep it from building and removing
//! the same file in turn, it grows into older history only while a quarter of the room is free, and
//! no merge takes more than an eighth.

use std::ops::Range;

use mendlog_store::Geometry;

/// The segments that a file covers, and its size in bytes.
pub(super) type Extent = (Range<u32>, u64);

/// What to do next.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Task {
    /// Index this segment.
    Sort(u32),
    /// Merge the files of these segments into one.
    Merge(Range<u32>),
    RemoveOldest,
}

/// Chooses the next task. `files` are in order, and may take `room` bytes in all. `segments` are those
/// that can be read, newest first, each with the likely size of its file.
pub(super) fn next_task(
    files: &[Extent],
    mut segments: impl Iterator<Item = (u32, u64)>,
    room: u64,
    geometry: Geometry,
) -> Option<Task> {
    let used: u64 = files.iter().map(|file| file.1).sum();
    let with_room = |bytes: u64, task| {
        if used + bytes > room {
            Some(Task::RemoveOldest)
        } else {
            task
        }
    };

    for parts in files.windows(geometry.merge_width.into()).rev() {
        let span = parts[0].0.start..parts[parts.len() - 1].0.end;
        let length = span.end - span.start;
        let bytes: u64 = parts.iter().map(|part| part.1).sum();
        let is_whole = parts
            .iter()
            .all(|part| part.0.len() * parts.len() == span.len());
        let is_aligned = span.start.is_multiple_of(length) && length <= geometry.epoch_segments();
        if is_whole && is_aligned && bytes <= room / 8 {
            return with_room(bytes, Some(Task::Merge(span)));
        }
    }

    let is_indexed = |segment: u32| {
        let file = files.get(files.partition_point(|file| file.0.end <= segment));
        file.is_some_and(|file| file.0.contains(&segment))
    };
    let Some((segment, bytes)) = segments.find(|&(it, bytes)| !is_indexed(it) && bytes <= room / 8)
    else {
        return with_room(0, None);
    };
    let newer = files.iter().filter(|file| file.0.start > segment);
    if newer.map(|file| file.1).sum::<u64>() + bytes > room - room / 4 {
        return with_room(0, None);
    }
    with_room(bytes, Some(Task::Sort(segment)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Does tasks until there are none, for `count` segments of 10 bytes. Returns the sorted segments.
    fn settle(files: &mut Vec<Extent>, count: u32, room: u64) -> Vec<u32> {
        let mut sorted = Vec::new();
        let segments = (0..count).rev().map(|segment| (segment, 10));
        while let Some(task) = next_task(files, segments.clone(), room, Geometry::STANDARD) {
            let span = match task {
                Task::RemoveOldest => {
                    files.remove(0);
                    continue;
                }
                Task::Sort(segment) => {
                    assert!(!sorted.contains(&segment));
                    sorted.push(segment);
                    segment..segment + 1
                }
                Task::Merge(span) => span,
            };
            let bytes = 10 * span.len() as u64;
            assert!(files.iter().map(|file| file.1).sum::<u64>() + bytes <= room);
            files.retain(|file| !span.contains(&file.0.start));
            files.push((span, bytes));
            files.sort_by_key(|file| file.0.start);
        }
        sorted
    }

    #[test]
    fn files_are_merged_up_to_an_epoch() {
        let mut files = Vec::new();
        settle(&mut files, 8 * 512 + 64 + 8 + 2, u64::MAX);
        let lengths = Vec::from_iter(files.iter().map(|file| file.0.len()));
        assert_eq!(lengths, [&[512; 8][..], &[64, 8, 1, 1]].concat());
    }

    #[test]
    fn a_full_index_follows_the_log_and_builds_nothing_twice() {
        for room in [80, 700, 5200, 9000] {
            let mut files = Vec::new();
            settle(&mut files, 1000, room);
            for count in 1001..3000 {
                assert_eq!(settle(&mut files, count, room), [count - 1]);
                assert!(files.iter().map(|file| file.1).sum::<u64>() >= room * 3 / 4);
            }
            settle(&mut files, 3000, 0);
            assert_eq!(files, []);
        }
    }
}
