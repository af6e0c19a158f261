//! Pre-zeroing: writing zeros ahead of the end of the log, to make commits cheaper.
//!
//! A write that extends a file must allocate space, and its flush must also save the inode and the
//! allocation bitmaps. That is three more device writes per commit. So a small append that extends
//! a log file is followed by a stretch of zeros, and the next few dozen appends only overwrite.
//! Unwritten space reads as zeros anyway, so higher layers see no difference.
//!
//! The zeros double the bytes that the log writes, so they stop while most of the log comes in large
//! appends. A few small appends among those would otherwise cause zeros for them all. Space is then only
//! allocated ahead. That moves no data, halves what each append costs in the file system's journal, and
//! lets the [ring](super::ring) send an append's extents to the device together.

use std::hash::{BuildHasher, RandomState};

use mendlog_store::BLOCK_SIZE;

/// An append of at least this many bytes amortizes the cost of allocation.
const LARGE: u64 = 8 * BLOCK_SIZE as u64;
/// An append of at least this many bytes gets no zeros even among small ones.
const HUGE: u64 = 4 * LARGE;
/// The size of appends is averaged over about this many that extend the file.
const SMOOTHING: u64 = 8;
/// The minimum number of zero blocks written ahead of the log. The actual number is random, up to
/// twice this.
const SHORTEST_BLOCKS: u64 = 64;
/// The least and the most space that is allocated at a time. A file is lengthened to a multiple of it,
/// so that none is left over at the end of a full one.
const ALLOCATION_STEPS: (u64, u64) = (1 << 20, 4 << 20);

/// What to put after a write that extends a log file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ahead {
    /// This many bytes of zeros, which may be none.
    Zeros(usize),
    /// Unwritten space, until the file has this length.
    Space(u64),
}

/// What is known of how one log file has grown.
#[derive(Default)]
pub struct Growth {
    /// The file's last known length.
    pub length: u64,
    /// A moving average of the appends that have extended the file.
    usual_bytes: Option<u64>,
    /// The offset at which the last of them ended, if it got no zeros.
    bare_end: Option<u64>,
    /// Whether space was allocated after the last of them.
    has_allocated: bool,
}

impl Growth {
    /// What should follow a write that extends the file. An append ends with a separate write of one
    /// end mark, which gets no zeros if the rest of the append got none.
    pub fn plan(&mut self, start: u64, bytes: u64) -> Ahead {
        if self.bare_end.take() == Some(start) {
            return Ahead::Zeros(0);
        }
        // A bulk request must deprive only a few of the small appends after it.
        let counted = bytes.min(HUGE);
        let usual = self.usual_bytes.get_or_insert(counted);
        // The first append to pass allocated space stands for all those that fitted in it.
        let smoothing = if std::mem::take(&mut self.has_allocated) {
            2
        } else {
            SMOOTHING
        };
        *usual = (*usual * (smoothing - 1) + counted) / smoothing;
        let end = start + bytes;
        if bytes >= HUGE || *usual >= LARGE {
            self.bare_end = Some(end);
            let (least, most) = ALLOCATION_STEPS;
            // One bulk request at the start of a file says nothing of the appends after it.
            if *usual < LARGE || start < least {
                return Ahead::Zeros(0);
            }
            return Ahead::Space(end.next_multiple_of(most.min(1 << start.ilog2())));
        }
        // The length is random, so that replicas extend their files at different batches, and a quorum
        // can commit without waiting for the replica that is extending its file.
        let blocks = SHORTEST_BLOCKS + RandomState::new().hash_one(bytes) % SHORTEST_BLOCKS;
        Ahead::Zeros(blocks as usize * BLOCK_SIZE)
    }

    /// Notes that space has been allocated until the file has this length.
    pub fn on_allocated(&mut self, length: u64) {
        self.length = length;
        self.has_allocated = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes 3,000 appends, whose sizes in blocks repeat `sizes`, each with its two end marks. Returns
    /// the zeros for each byte of log, and the share of the small appends that extended the file.
    fn append(sizes: &[u64]) -> (f64, f64) {
        const BLOCK: u64 = BLOCK_SIZE as u64;
        let mut growth = Growth::default();
        let mut end = 0;
        let mut zeros = 0;
        let mut slow = 0;
        for size in sizes.iter().cycle().take(3000).map(|it| it * BLOCK) {
            let before = growth.length;
            for (start, bytes) in [(end, size + BLOCK), (end + size + BLOCK, BLOCK)] {
                if start + bytes > growth.length {
                    match growth.plan(start, bytes) {
                        Ahead::Zeros(added) => {
                            growth.length = start + bytes + added as u64;
                            zeros += added as u64;
                        }
                        Ahead::Space(length) => growth.on_allocated(length),
                    }
                }
            }
            slow += u32::from(size < LARGE && growth.length > before);
            end += size;
        }
        (zeros as f64 / end as f64, f64::from(slow) / 3000.0)
    }

    #[test]
    fn a_few_small_appends_among_large_ones_cause_no_zeros() {
        assert!(append(&[20, 40, 3, 15, 30, 1]).0 < 0.01);
        assert!(append(&[60, 2, 1, 3, 2, 40]).0 < 0.01);
    }

    #[test]
    fn small_appends_seldom_extend_the_file_even_beside_bulk_requests() {
        assert!(append(&[1, 2, 3, 4]).1 < 0.05);
        assert!(append(&[[2; 99].as_slice(), &[120]].concat()).1 < 0.1);
    }

    #[test]
    fn zeros_come_back_within_a_few_steps_once_appends_are_small() {
        let mut growth = Growth::default();
        assert_eq!(growth.plan(0, HUGE), Ahead::Zeros(0));
        assert_eq!(growth.plan(5 << 20, HUGE), Ahead::Space(8 << 20));
        let plans = [8, 12, 16].map(|mebibytes| {
            growth.on_allocated(mebibytes << 20);
            growth.plan(mebibytes << 20, BLOCK_SIZE as u64)
        });
        assert!(matches!(plans[2], Ahead::Zeros(1..)), "{plans:?}");
    }
}
