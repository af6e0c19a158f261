//! Looking keys up in runs: the filter, then the fences, then one leaf.

use std::cmp::Ordering;
use std::ops::Range;

use mendlog_base::Position;
use mendlog_store::{Damage, Store};

use super::{AnyBankKey, Key, Run};

/// The position of each key in the first of the runs that has it, so list them oldest first.
pub fn look_up(store: &Store, runs: &[Run], keys: &[Key]) -> Result<Vec<Option<Position>>, Damage> {
    let mut found = vec![None; keys.len()];
    let mut candidates = Vec::new();
    for run in runs {
        run.summary.filter.sift(keys, |nth| candidates.push(nth));
        for nth in candidates.drain(..) {
            if found[nth].is_none() {
                found[nth] = run.find(store, keys[nth])?;
            }
        }
    }
    Ok(found)
}

/// The positions of all the keys that any of `wanted` stands for, in no order.
pub fn look_up_any_bank(store: &Store, runs: &[Run], wanted: &[AnyBankKey]) -> Result<Vec<Position>, Damage> {
    let keys: Vec<Key> = wanted.iter().map(|wanted| wanted.last).collect();
    let mut found = Vec::new();
    let mut candidates = Vec::new();
    for run in runs {
        run.summary.filter.sift(&keys, |nth| candidates.push(nth));
        for nth in candidates.drain(..) {
            run.find_any_bank(store, wanted[nth], &mut found)?;
        }
    }
    Ok(found)
}

impl Run {
    /// A fence is half a key, so keys that share that half can leave several leaves to choose from.
    fn leaves_for(&self, key: Key) -> Range<usize> {
        let fences = &self.summary.fences;
        let end = fences.partition_point(|&fence| fence <= key.high);
        let start = fences[..end].partition_point(|&fence| fence < key.high).saturating_sub(1);
        start..end
    }

    fn find_any_bank(
        &self,
        store: &Store,
        wanted: AnyBankKey,
        found: &mut Vec<Position>,
    ) -> Result<(), Damage> {
        for leaf in self.leaves_for(wanted.last) {
            let leaf = self.volume.block(store, leaf as u64)?;
            let pairs = self.summary.shape.pairs(&leaf)?;
            for nth in 0..pairs.len {
                let pair = pairs.get(nth)?;
                if wanted.matches(pair.key()) {
                    found.push(pair.position());
                }
            }
        }
        Ok(())
    }

    fn find(&self, store: &Store, key: Key) -> Result<Option<Position>, Damage> {
        bisect(self.leaves_for(key), |leaf| {
            let leaf = self.volume.block(store, leaf as u64)?;
            let pairs = self.summary.shape.pairs(&leaf)?;
            if key < pairs.get(0)?.key() {
                return Ok(Look::Earlier);
            }
            if key > pairs.get(pairs.len - 1)?.key() {
                return Ok(Look::Later);
            }
            let position = bisect(0..pairs.len, |nth| {
                let pair = pairs.get(nth)?;
                Ok(match key.cmp(&pair.key()) {
                    Ordering::Less => Look::Earlier,
                    Ordering::Equal => Look::NoFurther(Some(pair.position())),
                    Ordering::Greater => Look::Later,
                })
            });
            position.map(Look::NoFurther)
        })
    }
}

enum Look {
    Earlier,
    Later,
    NoFurther(Option<Position>),
}

fn bisect(
    mut range: Range<usize>,
    mut look: impl FnMut(usize) -> Result<Look, Damage>,
) -> Result<Option<Position>, Damage> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match look(middle)? {
            Look::Earlier => range.end = middle,
            Look::Later => range.start = middle + 1,
            Look::NoFurther(found) => return Ok(found),
        }
    }
    Ok(None)
}
