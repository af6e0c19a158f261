//! Compares one incarnation's objects in one store with the kept log.
//!
//! Blocks form a tree, so it is enough to find the *tips*: the objects that no other continues.
//! Every key is listed, and each key has the hash of its object's last block.
//!
//! Comparing that hash costs a read of the kept log's segment index, which for a year of history
//! comes to a terabyte. So in *old* history an object is passed over if another has the next block,
//! and none has a block in the place of its last. Replicas have read one whole log back from there,
//! so an object of a second log can only lie on top of that one's.

use std::collections::{BTreeMap, VecDeque};

use mendlog_archive::Object;
use mendlog_base::Head;
use mendlog_store::LogBlock;

use crate::kept::{Kept, Verdict};
use crate::list::{Entries, Loss, LossKind};
use crate::read_disk::Found;
use crate::read_store::{GROUP_PARTS, Prefix};
use crate::sources::CheckError;

/// History is old once this many later parts (64 GiB) have been read back too.
const RECENT_PARTS: u64 = 16_384;

/// How many objects are compared with the kept log before their tips are sought.
const COMPARED_AT_ONCE: usize = 2000;

/// An object, and whether another has a block in the place of its last one.
struct Listed {
    object: Object,
    is_covered: bool,
    /// Whether it is kept. That is not asked of old history beforehand.
    is_kept: Option<bool>,
}

struct Comparison<'a> {
    prefix: &'a Prefix,
    kept: &'a Kept,
    part_blocks: u64,
    segment_blocks: u64,
    /// Where old history ends.
    old_end: u64,
    /// Anything that ends beyond this block is left out.
    limit: u64,
}

/// Everything under a prefix that is not shown to be kept. If the kept log `is_growing` there,
/// whatever goes beyond its head is left out.
pub(crate) fn find(
    prefix: &Prefix,
    kept: &Kept,
    is_growing: bool,
    compares_old_history: bool,
) -> Result<Vec<Loss>, CheckError> {
    let read_back = prefix.markers.iter().filter(|it| it.is_read_back);
    let read_back = read_back.filter_map(|it| Some(it.checkpoint?.head.blocks));
    let read_back = read_back.max().unwrap_or(0);
    let comparison = Comparison {
        prefix,
        kept,
        part_blocks: prefix.archive.part_blocks(),
        segment_blocks: prefix.geometry.segment_blocks.into(),
        old_end: match compares_old_history {
            true => 0,
            false => read_back.saturating_sub(RECENT_PARTS * prefix.archive.part_blocks()),
        },
        limit: if is_growing {
            kept.head.blocks
        } else {
            u64::MAX
        },
    };
    let groups = comparison.groups(read_back)?;
    let tips = prefix.concurrently(&groups, |&it| comparison.lost_tips(it))?;
    let tips = tips.into_iter().flatten();
    let tips = BTreeMap::from_iter(tips.map(|it| ((it.blocks.end, it.root), it)));
    let tips = Vec::from_iter(tips.into_values());
    let mut losses = prefix.concurrently(&tips, |it| comparison.describe(it))?;
    comparison.add_markers(&mut losses)?;
    for loss in &mut losses {
        loss.incarnation = Some(prefix.incarnation);
    }
    Ok(losses)
}

impl Comparison<'_> {
    /// The groups that may have objects, so that they can all be listed at once. From the first
    /// object up to block `dense_end`, every group is taken to have some.
    fn groups(&self, dense_end: u64) -> Result<Vec<u64>, CheckError> {
        let group_of = |index: u64| index / self.part_blocks / GROUP_PARTS;
        let mut groups = Vec::new();
        let mut next = 0;
        while let Some(object) = self.prefix.objects_from(next * GROUP_PARTS).next() {
            let first = group_of(object?.blocks.start);
            next = first.max(group_of(dense_end)) + 1;
            groups.extend(first..next);
        }
        Ok(groups)
    }

    /// The tips in a group that are not shown to be kept.
    fn lost_tips(&self, group: u64) -> Result<Vec<Object>, CheckError> {
        let end = (group + 1) * GROUP_PARTS * self.part_blocks;
        let mut tips = Vec::new();
        let mut open: Vec<Listed> = Vec::new();
        // The next group's first objects are needed too, since they continue this one's last.
        let objects = self.prefix.objects_from(group * GROUP_PARTS);
        let mut objects = objects
            .take_while(|it| !it.as_ref().is_ok_and(|it| it.blocks.start > end))
            .filter(|it| !it.as_ref().is_ok_and(|it| it.blocks.end > self.limit));
        let mut compared = VecDeque::new();
        loop {
            if compared.is_empty() {
                let batch = objects.by_ref().take(COMPARED_AT_ONCE);
                compared = self.compare_all(batch.collect::<Result<_, _>>()?)?;
            }
            let Some((object, is_kept)) = compared.pop_front() else {
                break;
            };
            let start = object.blocks.start;
            tips.extend(self.settle(&mut open, start)?);
            let mut is_covered = false;
            for earlier in &mut open {
                let blocks = &earlier.object.blocks;
                earlier.is_covered |= object.blocks.contains(&(blocks.end - 1));
                is_covered |= blocks.contains(&(object.blocks.end - 1));
            }
            open.push(Listed {
                object,
                is_covered,
                is_kept,
            });
        }
        tips.extend(self.settle(&mut open, end + 1)?);
        Ok(tips)
    }

    /// Finds out which of these objects are kept, unless they are old. Each segment's index takes a few
    /// round trips to read, so those are read side by side.
    fn compare_all(
        &self,
        objects: Vec<Object>,
    ) -> Result<VecDeque<(Object, Option<bool>)>, CheckError> {
        let segment = |it: &Object| {
            (it.blocks.end > self.old_end).then(|| it.blocks.end / self.segment_blocks)
        };
        let runs = Vec::from_iter(objects.chunk_by(|a, b| segment(a) == segment(b)));
        let verdicts = self.prefix.concurrently(&runs, |run| {
            let verdict = |it| segment(it).map(|_| self.is_kept(it)).transpose();
            run.iter().map(verdict).collect::<Result<Vec<_>, _>>()
        })?;
        Ok(objects.into_iter().zip(verdicts.concat()).collect())
    }

    /// Removes the objects that end before block `start`, which no later key can continue. Returns
    /// the tips among them that are not kept.
    fn settle(&self, open: &mut Vec<Listed>, start: u64) -> Result<Vec<Object>, CheckError> {
        let mut tips = Vec::new();
        for listed in open.iter().filter(|it| it.object.blocks.end < start) {
            let others = open.iter().map(|it| &it.object);
            let next = others.filter(|it| it.blocks.contains(&listed.object.blocks.end));
            if !self.is_accounted_for(listed, &Vec::from_iter(next))? {
                tips.push(listed.object.clone());
            }
        }
        open.retain(|it| it.object.blocks.end >= start);
        Ok(tips)
    }

    /// Whether an object is kept, or one of those that hold the `next` block stands for it.
    fn is_accounted_for(&self, listed: &Listed, next: &[&Object]) -> Result<bool, CheckError> {
        let object = &listed.object;
        let is_plain = !listed.is_covered && !next.is_empty();
        if object.blocks.end <= self.old_end {
            // One block is cheaper to read than a segment's index.
            return Ok(is_plain || self.is_continued(object, next)? || self.is_kept(object)?);
        }
        // If the next object is not kept either, its loss reaches back over this one.
        Ok(listed.is_kept == Some(true)
            || is_plain && !self.is_kept(next[0])?
            || self.is_continued(object, next)?)
    }

    /// Whether one of `next` has a block whose parent is the last block of `object`.
    fn is_continued(&self, object: &Object, next: &[&Object]) -> Result<bool, CheckError> {
        let index = object.blocks.end;
        for other in next {
            if let [Found::Intact(child)] = &self.prefix.read(other, index..index + 1)?[..]
                && child.block().parent() == object.root
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The loss that reaches from where a tip's log leaves the kept one to that tip.
    fn describe(&self, tip: &Object) -> Result<Loss, CheckError> {
        let oldest = self.oldest_before(tip)?;
        let (start, at_start) = self.read_lost(&oldest)?;
        let at_end = match oldest == *tip {
            true => at_start.clone(),
            false => self.read_lost(tip)?.1,
        };
        let kind = if self.kept.compare(tip.blocks.end, tip.root)? == Verdict::Unknown {
            LossKind::Uncompared
        } else if at_start.is_empty() && at_end.is_empty() {
            LossKind::Unreadable
        } else {
            LossKind::Branch
        };
        let first = at_start.first().filter(|it| it.index() == start);
        let last = at_end.last().filter(|it| it.block().hash() == tip.root);
        let blocks = start.min(tip.blocks.end - 1)..tip.blocks.end;
        Ok(Loss {
            entries: first.zip(last).map(|(first, last)| Entries {
                first: first.stamp().first,
                last: last.last().max(first.stamp().first),
                time: last.stamp().time,
            }),
            ..Loss::new(kind, self.prefix.store(), blocks, tip.root)
        })
    }

    /// The object in which a tip's log leaves the kept one. Every part from there to the tip has an
    /// object that is not kept, so the search can leap. If it lands on a third log, the loss is
    /// overstated.
    fn oldest_before(&self, tip: &Object) -> Result<Object, CheckError> {
        let mut oldest = tip.clone();
        let mut part = tip.blocks.start / self.part_blocks;
        for object in self.not_kept_in(part)?.into_iter().rev() {
            if (object.blocks.start..=object.blocks.end).contains(&oldest.blocks.start) {
                oldest = object;
            }
        }
        let mut leap = u64::from(oldest.blocks.start.is_multiple_of(self.part_blocks));
        while leap > 0 && part > 0 {
            leap = leap.min(part);
            match self.not_kept_in(part - leap)?.into_iter().next() {
                Some(object) => {
                    oldest = object;
                    part -= leap;
                    leap *= 2;
                }
                None => leap /= 2,
            }
        }
        Ok(oldest)
    }

    fn not_kept_in(&self, part: u64) -> Result<Vec<Object>, CheckError> {
        let mut objects = Vec::new();
        for object in self.prefix.objects_in(part)? {
            if !self.is_kept(&object)? {
                objects.push(object);
            }
        }
        Ok(objects)
    }

    /// Reads an object. Returns the index after its last kept block, and its intact blocks from there.
    fn read_lost(&self, object: &Object) -> Result<(u64, Vec<LogBlock>), CheckError> {
        let mut start = object.blocks.start;
        let mut lost = Vec::new();
        for found in self.prefix.read(object, object.blocks.clone())? {
            let Found::Intact(block) = found else {
                continue;
            };
            if self.kept.has(block.index() + 1, block.block().hash())? {
                start = block.index() + 1;
                lost.clear();
            } else {
                lost.push(block);
            }
        }
        Ok((start, lost))
    }

    /// Adds each epoch marker that is not of the kept log, and is all that is left of its own.
    fn add_markers(&self, losses: &mut Vec<Loss>) -> Result<(), CheckError> {
        let store = self.prefix.store();
        for marker in self.prefix.markers.iter().rev() {
            let Some(head) = marker.checkpoint.map(|it| it.head) else {
                if !self.kept.has_base(marker.root) {
                    losses.push(Loss::new(LossKind::Unreadable, store, 0..0, marker.root));
                }
                continue;
            };
            let last = head.blocks.saturating_sub(1);
            if head.blocks > self.limit || losses.iter().any(|it| it.blocks.contains(&last)) {
                continue;
            }
            let kind = match self.kept.compare(head.blocks, head.hash)? {
                Verdict::Kept => continue,
                Verdict::NotKept => LossKind::Unreadable,
                Verdict::Unknown => LossKind::Uncompared,
            };
            if self.is_inherited(head)? {
                continue;
            }
            // A range that reached over the marker before would hide it only until the kept log grew
            // past it, and it would then be a loss that no plan had recorded.
            let ends = heads(self.prefix).map(|it| it.blocks);
            let previous = ends.filter(|&it| it < head.blocks).max().unwrap_or(0);
            let blocks = last.min(self.kept.head.blocks).max(previous)..head.blocks;
            losses.push(Loss::new(kind, store, blocks, head.hash));
        }
        Ok(())
    }

    /// Whether an earlier incarnation in this store has the log that ends at `head`, so that its own
    /// comparison lists that log. A cluster marks the epochs that it inherits, but does not copy them.
    fn is_inherited(&self, head: Head) -> Result<bool, CheckError> {
        let earlier = self.kept.prefixes().iter().filter(|it| {
            it.store() == self.prefix.store() && it.incarnation < self.prefix.incarnation
        });
        let is_last =
            |it: &Found| matches!(it, Found::Intact(it) if it.block().hash() == head.hash);
        for prefix in earlier {
            let last = head.blocks.saturating_sub(1)..head.blocks;
            if heads(prefix).any(|it| it == head) || prefix.read_log(last)?.iter().any(is_last) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_kept(&self, object: &Object) -> Result<bool, CheckError> {
        self.kept.has(object.blocks.end, object.root)
    }
}

/// Where the epochs end whose markers under `prefix` can be read.
fn heads(prefix: &Prefix) -> impl Iterator<Item = Head> {
    (prefix.markers.iter()).filter_map(|it| Some(it.checkpoint?.head))
}
